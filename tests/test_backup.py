"""`seamline backup` of a running cluster, and `seamline restore` into one of another size."""

import re
import subprocess

from harness import Upstream, patiently, refused, until
from harness.cluster import BINARY
from harness.following import agree
from harness.producer import churn
from shop import WITNESSES, orders


def seamline(*arguments, fails_saying=None):
    """Runs a command, and returns its epoch, the objects that it copied, and those that the epoch needs."""
    done = subprocess.run([BINARY, *map(str, arguments)], capture_output=True, text=True, timeout=120)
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
