"""A backup that is confirmed can be restored, and a replica of the store is not taken for the original."""

import re
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

import pytest

from harness import Upstream, in_background, patiently, seamline, until
from harness.bucket import Bucket
from harness.cluster import BINARY
from harness.relay import Relay
from harness.releases import previous_release


def test_of_two_first_backups_to_one_place_only_one_is_confirmed(launch, tmp_path):
    clusters = [launch(workers=1), launch(workers=1)]
    for number, cluster in enumerate(clusters):
        cluster.sql(f"CREATE TABLE t AS SELECT {number} AS owner, generate_series(1, 1000)")
    for attempt in range(10):
        to = tmp_path / f"backups{attempt}"
        running = [in_background(seamline, "backup", "--dir", cluster.folder, "--to", to) for cluster in clusters]
        [epoch] = re.findall(r"Backed up epoch (\d+)", "".join(it.result().stdout for it in running))
        seamline("restore", "--from", to, "--epoch", epoch, "--store", tmp_path / f"store{attempt}", check=True)


def test_a_backup_whose_destination_is_unmounted_for_a_while_can_be_restored(launch, tmp_path):
    """A rename stands in for the unmounting, and a pause for a backup that takes long."""
    cluster, point = launch(workers=2), tmp_path / "mount point"
    cluster.sql(*(f"CREATE TABLE t{n} AS SELECT md5(n::text) FROM generate_series(1, 40000) n" for n in range(20)))
    backup = subprocess.Popen([BINARY, "backup", "--dir", cluster.folder, "--to", point])
    while not (point / "origin/store").exists():
        assert backup.poll() is None
    backup.send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    point.rename(tmp_path / "disk"), point.mkdir()
    backup.send_signal(signal.SIGCONT)
    time.sleep(3)
    point.rename(tmp_path / "beneath"), (tmp_path / "disk").rename(point)
    assert backup.wait() == 0
    seamline("restore", "--from", point, "--store", tmp_path / "store", check=True)


def test_a_command_takes_a_certificate_for_any_host(launch, tmp_path):
    subprocess.run([Path(__file__).parents[2] / "deploy/make-keys", tmp_path, "alpha"], check=True)
    tls = [f"--tls-{name}={tmp_path}/alpha/{name}.pem" for name in ("cert", "key", "ca")]
    seamline("backup", "--dir", launch(workers=1).folder, "--to", tmp_path / "backups", check=True)
    seamline("restore", "--from", tmp_path / "backups", "--store", tmp_path / "store", *tls, check=True)
    seamline("rebuild-log", "--store", tmp_path / "store", *tls, check=True)


def test_only_an_endpoint_that_the_cluster_has_met_has_its_sinks(stack, launch):
    """A replica that keeps the objects' times looks like the same bucket at another endpoint."""
    upstream, bucket = stack.enter_context(Upstream()), stack.enter_context(Bucket())
    gateway, replica = (stack.enter_context(Relay(bucket.port)) for _ in range(2))
    cluster = launch(workers=2, **bucket.flags())
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY)", f"CREATE SINK s FROM t {upstream.source('received')}")
    cluster.restart("worker-1", {"AWS_ENDPOINT": gateway.endpoint})

    def run_at(relay, statement):
        cluster.kill()
        cluster.environment["AWS_ENDPOINT"] = relay.endpoint
        cluster.start()
        patiently(cluster.sql, statement)

    run_at(gateway, "INSERT INTO t VALUES (1)")
    until(lambda: upstream.sql("SELECT * FROM received"), "the sink has sent the row")
    run_at(replica, "DELETE FROM t")
    error = "SELECT error FROM seamline.sinks"
    until(lambda: "this one is a copy of" in (patiently(cluster.value, error) or ""), "the sink is down")
    assert upstream.sql("SELECT * FROM received") == [(1,)]


def create_sink(cluster, upstream):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY)", f"CREATE SINK s FROM t {upstream.source('received')}")
    cluster.sql("INSERT INTO t VALUES (1)")
    until(lambda: upstream.sql("SELECT * FROM received"), "the sink has sent the row")


def owns_the_sink(cluster, upstream):
    def is_refused():
        return "this one is a copy of" in (patiently(cluster.value, "SELECT error FROM seamline.sinks") or "")

    patiently(cluster.sql, "DELETE FROM t")
    until(lambda: is_refused() or not upstream.sql("SELECT * FROM received"), "the sink is down, or has gone on")
    return not upstream.sql("SELECT * FROM received")


def test_a_replica_is_told_whichever_variable_names_its_endpoint(stack, launch):
    upstream, bucket = stack.enter_context(Upstream()), stack.enter_context(Bucket())
    create_sink(cluster := launch(workers=1, **bucket.flags()), upstream)
    cluster.kill()
    cluster.environment["AWS_ENDPOINT_URL_S3"] = stack.enter_context(Relay(bucket.port)).endpoint
    cluster.start()
    assert not owns_the_sink(cluster, upstream)


@pytest.mark.parametrize("is_rehearsal", [True, False], ids=["at a second site", "in place"])
def test_only_an_upgrade_in_place_has_the_sinks(stack, launch, is_rehearsal):
    """Both start with empty folders."""
    upstream, bucket = stack.enter_context(Upstream()), stack.enter_context(Bucket())
    flags = bucket.flags()
    with previous_release():
        create_sink(original := launch(workers=1, **flags), upstream)
    original.kill()
    original.nodes = []
    if is_rehearsal:
        flags["meta"] += "-2"
        flags["environment"]["AWS_ENDPOINT"] = stack.enter_context(Relay(bucket.port)).endpoint
        places = "--store", flags["store"], "--meta", flags["meta"]
        seamline("rebuild-log", *places, "--old-site-is-off", env=flags["environment"], check=True)
    assert owns_the_sink(launch(workers=1, **flags), upstream) != is_rehearsal


def test_a_backup_keeps_its_commit_for_longer_than_a_transaction_may(stack, launch):
    """Otherwise it would start again for as long as objects are replaced faster than it copies them."""
    cluster, bucket = launch(workers=1), stack.enter_context(Bucket())
    cluster.sql("CREATE TABLE t AS SELECT md5(n::text) FROM generate_series(1, 20000) n")
    has_begun, may_go_on = threading.Event(), threading.Event()
    bucket.delay = lambda *_: has_begun.set() or may_go_on.wait()
    cluster.sql("CREATE USER seamline PASSWORD 'secret' ROLE admin")
    url = cluster.workers[0].sql.replace("seamline@", "keeper:secret@")
    cluster.workers[0].sql = url.replace("keeper", "seamline")
    cluster.sql("CREATE USER keeper PASSWORD 'secret' ROLE reader", "ALTER USER keeper SET transaction_timeout = '2s'")
    places = "--connect", url, "--store", cluster.folder / "store", "--to", "s3://bucket/backups"
    backup = in_background(lambda: seamline("backup", *places, env=bucket.flags()["environment"], check=True))
    until(has_begun.is_set, "the backup has pinned a commit")
    before = cluster.value("SELECT current_epoch()")
    cluster.sql("DROP TABLE t")
    time.sleep(7)
    may_go_on.set()
    assert int(re.search(r"Backed up epoch (\d+)", backup.result().stdout)[1]) <= before


def test_a_store_that_has_left_its_backups_history_adds_none_to_them(launch, tmp_path):
    cluster = launch(workers=1)
    store, back_up = cluster.folder / "store", ("backup", "--dir", cluster.folder, "--to", tmp_path / "backups")
    cluster.sql("CREATE TABLE t AS SELECT 1 AS n")
    cluster.kill()
    snapshot = shutil.copytree(store, tmp_path / "snapshot")
    cluster.start()
    patiently(cluster.sql, "UPDATE t SET n = 2")
    seamline(*back_up, check=True)
    cluster.kill()
    cluster.wipe_node_folders()
    for folder in snapshot.glob("*/"):
        shutil.rmtree(store / folder.name)
        shutil.copytree(folder, store / folder.name)
    for _ in range(2):  # Its objects are then of a generation that the backup has no names of.
        cluster.start()
        patiently(cluster.sql, "DROP TABLE IF EXISTS t", "CREATE TABLE t AS SELECT 3 AS n")
        cluster.kill()
    cluster.start()
    done = seamline(*back_up)
    assert done.returncode and "another history" in done.stderr


def test_a_worker_probes_its_idle_clients(launch):
    """Otherwise a backup whose machine has vanished would keep its epoch."""
    with launch(workers=1).connect() as connection:
        port = f":{connection.info.port:04X}"

        def timers():
            sockets = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
            return {it[5][:2] for it in sockets if it[1].endswith(port) and it[3] == "01"}

        until(lambda: timers() == {"02"}, "its keepalive timer runs")
