"""The sample store of each released format opens whole: from a folder, from a bucket with etcd, and from a backup."""

import json
import os
import random
import shutil
import signal
import tarfile
import time
from collections import Counter
from pathlib import Path
from types import SimpleNamespace

import psycopg
import pytest

import harness.cluster
from clients.test_subscribe import Subscriber
from harness import Cluster, Postgres, outcome, patiently, refused, seamline, until
from harness.bucket import Bucket
from harness.following import await_error
from harness.oracle import assert_same
from harness.processes import is_exiting, is_running, spawn
from stores import contents
from stores.make import fill
from stores.world import LOG_KEY, PASSWORDS, TOPIC, ask_etcd, send_batches, upstreams

ARCHIVES = sorted(Path(__file__).parents[1].glob("stores/*.tar.xz"))

#: The one format without stored plans, whose views may be built again as it is opened.
FIRST_FORMAT = "SEAM0024"
#: The first format that stores who owns a relation.
FIRST_WITH_OWNERS = "SEAM0026"


@pytest.fixture(autouse=True)
def log_in(monkeypatch):
    monkeypatch.setenv("PGPASSWORD", PASSWORDS["seamline"])


@pytest.fixture(params=ARCHIVES, ids=lambda archive: archive.name.partition(".")[0])
def sample(request, tmp_path):
    with tarfile.open(request.param) as archive:
        archive.extractall(tmp_path)
    described = json.loads((tmp_path / "contents.json").read_text())
    may_rebuild = request.param.name.startswith(FIRST_FORMAT)
    return SimpleNamespace(
        has_owners=request.param.name >= FIRST_WITH_OWNERS,
        root=tmp_path,
        **{k: SimpleNamespace(**v, may_rebuild=may_rebuild) for k, v in described.items()},
    )


@pytest.fixture
def reference():
    """A PostgreSQL of the test's own, as the samples have schemas."""
    with Postgres() as server, server.empty_schema() as connection:
        yield connection


class Prepared(Cluster):
    """A cluster whose folder is filled before its first start."""

    def __init__(self, prepare, **flags):
        super().__init__(workers=2, **flags)
        self.preparations = [prepare]

    def start(self):
        while self.preparations:
            self.preparations.pop()(self.folder)
        super().start()


def open_folder(sample, stack):
    cluster = Prepared(lambda folder: shutil.copytree(sample.root / "folder", folder, dirs_exist_ok=True))
    return stack.enter_context(cluster), sample.folder


def open_backup(sample, stack):
    def restore(folder):
        restored = seamline("restore", "--from", sample.root / "backup", "--dir", folder)
        assert restored.returncode == 0, restored.stderr
        shutil.copy(sample.root / "folder/key", folder)

    return stack.enter_context(Prepared(restore)), sample.folder


def open_bucket(sample, stack):
    bucket, objects = stack.enter_context(Bucket()), sample.root / "bucket/objects"
    for file in filter(Path.is_file, objects.rglob("*")):
        assert bucket._put(f"bucket/cluster/{file.relative_to(objects)}", file.read_bytes())
    ask_etcd(bucket.etcd_port, "put", key=LOG_KEY, value=(sample.root / "bucket/log").read_bytes())
    cluster = Prepared(lambda folder: shutil.copy(sample.root / "bucket/key", folder), **bucket.flags())
    return stack.enter_context(cluster), sample.bucket


@pytest.fixture(params=[open_folder, open_bucket, open_backup], ids=["folder", "bucket", "backup"])
def opened(request, sample, stack):
    return request.param(sample, stack)


def compare(cluster, reference, names, may_be_unready=False):
    """The first answer for each relation must be the right one."""
    passing = {"57P03", "55000"} if may_be_unready else {"57P03"}

    def answer(query):
        with cluster.connect() as connection:
            return until(
                lambda: (it := outcome(connection, query)).sqlstate not in passing and it, f"{query} is answered"
            )

    for query in (f"SELECT * FROM {name}" for name in names):
        theirs = outcome(reference, query)
        assert theirs.rows, query
        assert_same(answer(query), theirs, query)


def replay(reference, statements):
    for statement in statements:
        reference.execute(statement)


#: Listings that the first release got wrong. Its statement for this view would take in a column that was added later.
CORRECTED_LISTINGS = {
    "SHOW CREATE MATERIALIZED VIEW on_renamed": [
        [
            "CREATE MATERIALIZED VIEW on_renamed (id, x) AS\n"
            "WITH first_name_1 AS (SELECT id, x FROM public.second_name)\n"
            "SELECT * FROM first_name_1 AS first_name"
        ]
    ]
}


def corrected(query, rows):
    """A listing of an earlier release, as it should have been. None named UTC for a view that computes in its zone."""
    view = query.removeprefix("SHOW CREATE MATERIALIZED VIEW ")
    if view in ("functions", "before_now") and "timezone" not in rows[0][0]:
        return [[rows[0][0].replace(" AS\n", " WITH (timezone = 'UTC') AS\n", 1)]]
    return CORRECTED_LISTINGS.get(query, rows)


def check_rows(cluster, stored, reference):
    """Compares all relations as they were stored, after changes to their old rows, and after a crash."""

    def change(*statements):
        replay(reference, statements)
        for statement in statements:
            patiently(cluster.sql, statement)

    replay(reference, stored.before_subscribing + stored.after_subscribing)
    compare(cluster, reference, stored.tables)
    for query, rows in stored.listings.items():
        assert sorted(map(list, patiently(cluster.sql, query))) == corrected(query, rows), query
    change("DELETE FROM flooded WHERE id > 100")
    compare(cluster, reference, stored.views, stored.may_rebuild)

    change(*stored.later_changes)
    with refused("55000"):
        cluster.sql("SELECT * FROM unfinished")
    cluster.set_rate("DEFAULT", "unfinished")
    cluster.await_ready("unfinished")
    everything = [*stored.tables, *stored.views, "unfinished", "orders WHERE customer = 11"]
    compare(cluster, reference, everything)

    cluster.kill()
    cluster.wipe_node_folders()
    cluster.start()
    compare(cluster, reference, everything)


def check_sources(cluster, world):
    """The topic is read on from its offset, and the followed table follows."""
    world.broker.send(TOPIC, [{"n": 3}])
    world.database.sql("UPDATE followed SET note = 'changed' WHERE id = 1")

    def rows(query):
        with cluster.connect() as connection:
            return outcome(connection, query).rows or []

    if "on_error" not in cluster.value("SHOW CREATE TABLE from_kafka"):
        # The first release had no such option, and served a table beside its rejects.
        with refused("22000", "from_kafka_rejected"):
            cluster.sql("SELECT n FROM from_kafka")
        cluster.sql("DELETE FROM from_kafka_rejected")
    until(lambda: (b"3",) in rows("SELECT n FROM from_kafka"), "the new message is read")
    assert cluster.sql("SELECT n FROM from_kafka ORDER BY n") == [(1,), (2,), (3,)]
    until(
        lambda: rows("SELECT note FROM from_postgres ORDER BY id") == [(b"changed",), (b"b",)], "the update is followed"
    )


def check_sink(cluster, world):
    patiently(cluster.sql, "INSERT INTO orders VALUES (-1, 999, 1, NULL)")
    until(lambda: world.database.sql("SELECT 1 FROM totals WHERE customer = 999"), "the sink has the new row")
    assert world.database.sql("SELECT * FROM totals ORDER BY 1") == cluster.sql("SELECT * FROM sales.totals ORDER BY 1")


def test_the_first_released_format_has_a_sample():
    assert f"{FIRST_FORMAT}.tar.xz" in [archive.name for archive in ARCHIVES]


def test_tables_views_and_definitions_are_whole_and_follow_changes_to_old_rows(opened, reference):
    check_rows(*opened, reference)


def test_users_offsets_counters_and_retention_go_on(opened, sample):
    cluster, _ = opened
    with psycopg.connect(cluster.workers[0].sql, user="ana", password=PASSWORDS["ana"], autocommit=True) as reader:
        assert outcome(reader, "DELETE FROM streamed").sqlstate == "42501"
        readable = "SELECT bool_and(has_table_privilege(oid, 'SELECT')) FROM pg_class"
        assert reader.execute(readable).fetchone() == (True,)
    # Views that had no owner belong to all writers, so that any writer's CASCADE still takes them.
    owner = "seamline" if sample.has_owners else "writer"
    assert cluster.sql("SELECT DISTINCT matviewowner FROM pg_matviews") == [(owner,)]
    with pytest.raises(psycopg.OperationalError, match="password"):
        psycopg.connect(cluster.workers[0].sql, user="ana", password="another")

    send_batches(cluster, [2, 3, 4])
    assert cluster.sql("SELECT n FROM streamed ORDER BY n") == [(1,), (2,), (3,), (4,)]

    highest = cluster.value("SELECT max(id) FROM numbered")
    assert (
        cluster.sql("DELETE FROM numbered", "INSERT INTO numbered (note) VALUES ('new') RETURNING id")[0].id > highest
    )

    cluster.sql("INSERT INTO expiring VALUES (2, '2000-01-01Z')")
    until(lambda: cluster.sql("SELECT id FROM expiring") == [(1,)], "the old row has expired")


def test_sources_go_on_with_their_stored_passwords_and_the_sink_keeps_its_owner(opened):
    cluster, stored = opened
    with upstreams(stored.messages, stored.upstream) as world:
        # An unpacked sample is a store that has moved, and its database has lost the slot.
        await_error(cluster, "from_kafka", "stopped")
        cluster.sql("DELETE FROM flooded WHERE id > 100", "ALTER SYSTEM ADOPT SOURCES")
        assert "slot" in await_error(cluster, "from_postgres", "stopped")
        cluster.sql("REFRESH TABLE from_postgres")
        check_sources(cluster, world)
    until(
        lambda: "a copy of" in (cluster.value("SELECT error FROM seamline.sinks") or ""), "the sink says why it is down"
    )


@pytest.mark.parametrize("name", ["orders", "top_n"])
def test_a_subscriber_resumes_unless_its_view_was_built_again(sample, stack, reference, name):
    cluster, stored = open_folder(sample, stack)
    subscriber = Subscriber(name)
    replay(reference, stored.before_subscribing)
    subscriber.epoch, subscriber.copy = stored.subscribed_at[name], Counter(reference.execute(f"SELECT * FROM {name}"))
    replay(reference, stored.after_subscribing)
    patiently(cluster.sql, "DELETE FROM flooded WHERE id > 100")
    compare(cluster, reference, [name], stored.may_rebuild)
    try:
        assert subscriber.catch_up(cluster) == Counter(reference.execute(f"SELECT * FROM {name}"))
    except psycopg.Error as error:
        assert error.sqlstate == "72000" and stored.may_rebuild and name in stored.views, error


@pytest.mark.parametrize("seed", range(3))
def test_kills_while_a_store_is_first_opened_lose_nothing(sample, stack, reference, seed):
    dice = random.Random(seed)

    def open_and_kill(folder):
        """Kills each start once it has stored a few more files, and so between a migration's writes."""
        shutil.copytree(sample.root / "folder", folder, dirs_exist_ok=True)
        seen = set()

        def count_files():
            seen.update(Path(parent, name) for parent, _, names in os.walk(folder / "store") for name in names)
            return len(seen)

        for start in range(8):
            enough = count_files() + 1 + dice.randrange(3 * start + 3)
            argv = [harness.cluster.BINARY, "up", "--dir", folder, "--port", "0"]
            up = spawn(
                harness.cluster.with_flags(argv, harness.cluster.DEFAULT_FLAGS | {"workers": 2}),
                folder / "up.log",
                start_new_session=True,
            )
            deadline = time.monotonic() + harness.PATIENCE_S
            while count_files() < enough:
                assert up.poll() is None and time.monotonic() < deadline, (folder / "up.log").read_text()
            nodes = [pid for task in Path(f"/proc/{up.pid}/task").iterdir() for pid in children(task)]
            for pid in [up.pid, *nodes]:
                os.kill(pid, signal.SIGKILL)
            up.wait()
            await_exit(nodes, folder)

    check_rows(stack.enter_context(Prepared(open_and_kill)), sample.folder, reference)


def children(task):
    try:
        return list(map(int, (task / "children").read_text().split()))
    except OSError:
        return []


def await_exit(pids, folder):
    until(lambda: not any(is_running(pid, folder) or is_exiting(pid) for pid in pids), "all nodes have exited")


@pytest.mark.skipif(
    "SEAMLINE_RELEASED" not in os.environ, reason="set SEAMLINE_RELEASED to an earlier release's binary"
)
@pytest.mark.parametrize("on_bucket", [False, True], ids=["folder", "bucket"])
def test_an_upgrade_in_place_keeps_rows_sources_and_sinks(stack, reference, monkeypatch, on_bucket):
    world = stack.enter_context(upstreams(contents.MESSAGES, contents.UPSTREAM))
    flags = stack.enter_context(Bucket()).flags() if on_bucket else {}
    with monkeypatch.context() as earlier:
        earlier.setattr(harness.cluster, "BINARY", Path(os.environ["SEAMLINE_RELEASED"]))
        cluster = stack.enter_context(Cluster(**flags))
        stored = SimpleNamespace(**fill(cluster, world), may_rebuild=True)
        cluster.kill()
    cluster.start()
    check_rows(cluster, stored, reference)
    check_sources(cluster, world)
    check_sink(cluster, world)
