"""`seamline backup` of a running cluster, and `seamline restore` into one of another size."""

import itertools
import os
import re
import shutil
import subprocess
import time

import pytest

from harness import Upstream, patiently, refused, until
from harness.bucket import Bucket
from harness.cluster import BINARY
from harness.following import agree
from harness.producer import churn
from shop import WITNESSES, orders


def seamline(*arguments, fails_saying=None, **options):
    """Runs a command, and returns its epoch, the objects that it copied, and those that the epoch needs."""
    done = subprocess.run([BINARY, *map(str, arguments)], capture_output=True, text=True, timeout=120, **options)
    if fails_saying:
        assert done.returncode and fails_saying in done.stderr, done.stderr
        return None
    assert done.returncode == 0, done.stderr
    return tuple(map(int, re.search(r"epoch (\d+): copied (\d+) of its (\d+)", done.stdout).groups()))


def test_a_restored_cluster_equals_the_original_at_the_epoch_of_its_backup(launch, cluster, oracle, tmp_path):
    [feed] = oracle.load(orders(5000))
    oracle.create_views(WITNESSES)
    oracle.create_views({"unfinished": "SELECT sum(id) FROM orders"}, rate=100)
    cluster.await_ready(*WITNESSES)
    back_up = ["backup", "--dir", cluster.folder, "--to", tmp_path / "backups"]
    with churn(feed):
        earlier, _, _ = seamline(*back_up)
        cluster.pass_commits(3)
        cluster.sql("CREATE TABLE later (n int)")
        latest, copied, needed = seamline(*back_up)
        cluster.pass_commits(3)
    # Each acknowledgement names the epoch that first has its batch.
    acknowledgements = [{"offset": 1, "epoch": 0}]
    while acknowledgements[-1]["offset"] < len(feed.sent):
        acknowledgements.append(feed.stream.acknowledgement())
    offsets = {epoch: max(it["offset"] for it in acknowledgements if it["epoch"] <= epoch) for epoch in (earlier, latest)}
    assert 0 < copied < needed, "the second backup is not incremental"

    for epoch, choice, workers in [(earlier, ["--epoch", earlier], 4), (latest, [], 2)]:
        store = tmp_path / f"store-{epoch}"
        assert seamline("restore", "--from", tmp_path / "backups", "--store", store, *choice)[0] == epoch
        oracle.cluster = copy = launch(store=store, workers=workers)
        patiently(copy.set_rate, "DEFAULT", "unfinished")
        copy.await_ready(*oracle.views)
        # The offsets in the copy say which batches PostgreSQL is to be given.
        assert oracle.check()["orders"] == offsets[epoch]
        assert copy.value("SELECT count(*) FROM pg_tables WHERE tablename = 'later'") == (epoch == latest)
        seamline("restore", "--from", tmp_path / "backups", "--store", store, fails_saying="restore into empty ones")
    seamline("backup", "--dir", copy.folder, "--to", tmp_path / "backups", fails_saying="another store")

    for path in (tmp_path / "backups/objects").iterdir():
        path.write_bytes(path.read_bytes()[:-1])
    seamline("restore", "--from", tmp_path / "backups", "--store", tmp_path / "damaged", fails_saying="damaged")


def test_a_backup_that_succeeds_after_the_machine_went_back_to_a_snapshot_can_be_restored(launch, tmp_path):
    """The store then uses its objects' names again. A backup that they stand in the way of is refused, and spoils no other."""
    store, snapshot = tmp_path / "store", tmp_path / "snapshot"
    cluster = launch(store=store, workers=1)
    back_up = ["backup", "--dir", cluster.folder, "--to", tmp_path / "backups"]
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, word text)")
    seamline(*back_up)
    cluster.kill()
    # Links keep the files' inodes and times, as a snapshot does.
    shutil.copytree(store, snapshot, copy_function=os.link)

    def write(word):
        cluster.start()
        cluster.sql(f"INSERT INTO t SELECT n, '{word}' FROM generate_series(1, 1000) AS numbers (n)")
        cluster.sql("CREATE TABLE u (n int)", "INSERT INTO u VALUES (1)")

    def assert_restores(word, backups, epoch):
        seamline("restore", "--from", backups, "--epoch", epoch, "--store", tmp_path / word)
        assert launch(store=tmp_path / word, workers=1).value(f"SELECT count(*) FROM t WHERE word = '{word}'") == 1000

    write("undone")
    earlier, _, _ = seamline(*back_up)
    cluster.kill()
    shutil.rmtree(store)
    snapshot.rename(store)
    cluster.flags["accept_rollback"] = True

    write("kept")
    cluster.pass_commits(20)
    again = subprocess.run([BINARY, *back_up], capture_output=True, text=True)
    if again.returncode:
        assert "choose an empty one" in again.stderr
        back_up[-1] = tmp_path / "new backups"
    assert_restores("kept", back_up[-1], seamline(*back_up)[0])
    assert_restores("undone", tmp_path / "backups", earlier)


@pytest.mark.parametrize("damage", [lambda data: b"", lambda data: bytes(it ^ 1 for it in data)], ids=["emptied", "flipped"])
def test_a_backup_that_succeeds_after_damage_to_an_earlier_one_can_be_restored(launch, tmp_path, damage):
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE t AS SELECT md5(n::text) FROM generate_series(1, 20000) AS numbers (n)")
    back_up = ["backup", "--dir", cluster.folder, "--to", tmp_path / "backups"]
    seamline(*back_up)
    largest = max((tmp_path / "backups/objects").iterdir(), key=lambda path: path.stat().st_size)
    largest.write_bytes(damage(largest.read_bytes()))
    cluster.sql("INSERT INTO t VALUES ('')")
    seamline(*back_up)
    seamline("restore", "--from", tmp_path / "backups", "--store", tmp_path / "store")
    assert launch(store=tmp_path / "store", workers=1).value("SELECT count(DISTINCT md5) FROM t") == 20001


def test_a_backup_succeeds_after_damage_to_the_entry_of_the_latest_one(launch, tmp_path):
    cluster = launch(workers=1)
    back_up = ["backup", "--dir", cluster.folder, "--to", tmp_path / "backups"]
    restore = ["restore", "--from", tmp_path / "backups", "--store", tmp_path / "store"]
    damaged, _, _ = seamline(*back_up)
    entry = tmp_path / f"backups/backups/{damaged}"
    entry.write_bytes(entry.read_bytes()[:-1])
    seamline(*restore, fails_saying=f"backups/{damaged}")
    cluster.sql("CREATE TABLE t (n int)")
    assert seamline(*back_up)[0] == seamline(*restore)[0]


@pytest.mark.parametrize("folder", ["objects", "spares"])
def test_a_backup_mends_one_copy_of_a_vital_object_although_the_other_is_sound(launch, tmp_path, folder):
    """Commits are held, so that both backups need the same objects."""
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE t (n int)", "ALTER SYSTEM SET hold_commits = on")
    back_up = ["backup", "--dir", cluster.folder, "--to", tmp_path / "backups"]
    seamline(*back_up)
    copies = [tmp_path / "backups" / folder / spare.name for spare in (tmp_path / "backups/spares").iterdir()]
    sound = [copy.read_bytes() for copy in copies]
    copies[0].unlink()
    for copy in copies[1:]:
        copy.write_bytes(bytes(it ^ 1 for it in copy.read_bytes()))
    assert seamline(*back_up)[1] == len(copies) > 1
    assert [copy.read_bytes() for copy in copies] == sound


def test_a_backup_copies_all_that_is_missing_before_it_reads_anything_back(stack, launch):
    """Reading back may take longer than its commit is pinned."""
    bucket, cluster, requests = stack.enter_context(Bucket()), launch(workers=1), []
    cluster.sql("CREATE TABLE t AS SELECT md5(n::text) FROM generate_series(1, 20000) AS numbers (n)")
    back_up = ["backup", "--dir", cluster.folder, "--to", "s3://bucket/backups"]
    environment = os.environ | bucket.flags()["environment"]
    seamline(*back_up, env=environment)
    cluster.sql("CREATE TABLE u AS SELECT 1")

    def note(_connection, data, _is_request):
        request = re.match(rb"(GET|PUT) /bucket/backups/objects/(\S+)", data)
        # The latest backup's manifests are read by ranges, and a slow request is repeated.
        if request and b"\r\nrange:" not in data[:2000].lower() and request.groups() not in requests:
            requests.append(request.groups())

    bucket.drops = note
    _, copied, needed = seamline(*back_up, env=environment)
    assert [method for method, _ in itertools.groupby(method for method, _ in requests)] == [b"PUT"] + [b"GET"] * (copied < needed)


def test_a_bucket_without_conditional_puts_can_be_backed_up(stack, launch, tmp_path):
    def refuse_conditions(connection, data, _is_request):
        is_conditional = data.startswith(b"PUT /") and b"\r\nif-none-match:" in data[:2000].lower()
        if is_conditional:
            connection.client.sendall(b"HTTP/1.1 501 Not Implemented\r\nConnection: close\r\nContent-Length: 0\r\n\r\n")
        return is_conditional

    bucket = stack.enter_context(Bucket())
    bucket.drops = refuse_conditions
    cluster = launch(workers=1, **bucket.flags())
    cluster.sql("CREATE TABLE t (n int)")
    seamline("backup", "--dir", cluster.folder, "--to", tmp_path / "backups", env=cluster.environment)


@pytest.mark.parametrize("url", ["gs://backups/prod", "S3://backups/prod", "s3:/backups/prod"])
def test_a_backup_to_an_unknown_kind_of_url_is_refused(launch, tmp_path, url):
    seamline("backup", "--dir", launch(workers=1).folder, "--to", url, cwd=tmp_path, fails_saying="neither a folder")
    assert os.listdir(tmp_path) == []


def test_a_backup_is_of_the_cluster_that_was_named(launch, tmp_path):
    """Neither of the original of a copied folder, nor of another store."""
    one, other = launch(workers=1), launch(workers=1)
    mixed = ["--connect", one.workers[0].sql, "--store", other.folder / "store"]
    seamline("backup", *mixed, "--to", tmp_path / "backups", fails_saying="is it this cluster's?")

    (tmp_path / "copy").mkdir()
    shutil.copy(one.folder / "cluster.json", tmp_path / "copy")
    seamline("backup", "--dir", tmp_path / "copy", "--to", tmp_path / "backups", fails_saying="that of the cluster in")


def test_a_restored_cluster_does_not_read_through_the_workers_of_its_original(launch, tmp_path):
    """Not even for a trailing view's last whole result, whose commit names them."""
    original = launch(workers=2, threads=1)
    original.sql("CREATE TABLE ev (id int PRIMARY KEY, k int, x int)", "INSERT INTO ev VALUES (-1, 0, -1), (-2, 0, 0)")
    pairs = "SELECT a.id, b.id AS other FROM ev a JOIN ev b ON a.k = b.k AND a.x + b.x = -1"
    original.sql(f"CREATE MATERIALIZED VIEW pairs AS {pairs}")
    original.sql("INSERT INTO ev SELECT id, 7, id FROM generate_series(1, 150000) AS ids (id)")
    assert original.view("pairs").trailing
    seamline("backup", "--dir", original.folder, "--to", tmp_path / "backups")
    seamline("restore", "--from", tmp_path / "backups", "--store", tmp_path / "restored")
    original.sql("DROP MATERIALIZED VIEW pairs", "DROP TABLE ev")
    original.pass_commits(10)
    time.sleep(5)

    restored = launch(workers=1, threads=1, store=tmp_path / "restored")
    assert restored.sql("SET allow_stale_reads = on", "SELECT count(*) FROM pairs") == [(2,)]


def test_a_restored_cluster_leaves_the_originals_slot_alone(launch, cluster, tmp_path):
    with Upstream() as upstream:
        upstream.sql("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
        cluster.sql(f"CREATE TABLE t {upstream.source('t')}")
        seamline("backup", "--dir", cluster.folder, "--to", tmp_path / "backups")
        seamline("restore", "--from", tmp_path / "backups", "--store", tmp_path / "store")
        copy = launch(store=tmp_path / "store", workers=1)
        until(lambda: patiently(copy.value, "SELECT state FROM seamline.sources") == "stopped", "the source is detached")
        with refused("55000", "ADOPT SOURCES"):
            copy.sql("SELECT * FROM t")
        upstream.sql("INSERT INTO t VALUES (2)")
        agree(cluster, upstream, "SELECT * FROM t")


def test_a_backup_succeeds_after_the_entry_of_the_latest_one_was_zeroed(launch, tmp_path):
    """Its first bytes then name no format."""
    cluster = launch(workers=1)
    back_up = ["backup", "--dir", cluster.folder, "--to", tmp_path / "backups"]
    damaged, _, _ = seamline(*back_up)
    entry = tmp_path / f"backups/backups/{damaged}"
    entry.write_bytes(bytes(entry.stat().st_size))
    cluster.sql("CREATE TABLE t (n int)")
    assert seamline(*back_up)[0] == seamline("restore", "--from", tmp_path / "backups", "--store", tmp_path / "store")[0]


def test_a_backup_succeeds_after_damage_to_the_version_in_the_entry_of_the_latest_one(launch, tmp_path):
    """It is no number any more."""
    cluster = launch(workers=1)
    back_up = ["backup", "--dir", cluster.folder, "--to", tmp_path / "backups"]
    damaged, _, _ = seamline(*back_up)
    entry = tmp_path / f"backups/backups/{damaged}"
    content = bytearray(entry.read_bytes())
    content[5] ^= 0x80
    entry.write_bytes(content)
    cluster.sql("CREATE TABLE t (n int)")
    assert seamline(*back_up)[0] == seamline("restore", "--from", tmp_path / "backups", "--store", tmp_path / "store")[0]


def test_a_restored_cluster_starts_with_the_key_passed_to_the_restore(launch, tmp_path):
    seamline("backup", "--dir", launch(workers=1).folder, "--to", tmp_path / "backups")
    restore = ["restore", "--from", tmp_path / "backups", "--dir", tmp_path / "copy", "--key-file", tmp_path / "key"]
    (tmp_path / "key").write_text("the original's")
    seamline(*restore)
    (tmp_path / "key").write_text("another")
    seamline(*restore, fails_saying="another key")
    assert (tmp_path / "copy/key").read_text() == "the original's"
