"""Garbage is deleted although the bucket refuses some kind of request."""

import signal
import urllib.request

import pytest

from harness import patiently, until
from harness.bucket import Bucket


def refuse_listings(bucket):
    def drops(connection, data, _is_request):
        if data.startswith(b"GET /") and b"list-type=" in data.split()[1]:
            connection.client.sendall(b"HTTP/1.1 503 Slow Down\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
            return True

    bucket.drops = drops


def refuse_bulk_deletions(bucket):
    bucket.change = lambda data: data.replace(b"POST /bucket?delete", b"LOCK /bucket?delete")


def lack_bulk_deletions(bucket):
    def drops(connection, data, _is_request):
        if data.startswith(b"POST /bucket?delete"):
            connection.client.sendall(b"HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
            return True

    bucket.drops = drops


@pytest.mark.parametrize("refuse", [refuse_listings, refuse_bulk_deletions, lack_bulk_deletions])
def test_garbage_is_deleted_although_the_bucket_refuses_some_requests(stack, launch, refuse):
    bucket = stack.enter_context(Bucket())
    cluster = launch(workers=1, **bucket.flags())
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n int)")
    cluster.pass_commits(3)
    refuse(bucket)
    cluster.sql(*(f"INSERT INTO t VALUES (1, {n})" for n in range(300)))
    listing = f"http://127.0.0.1:{bucket.port}/bucket?list-type=2&prefix=cluster/objects/"
    until(lambda: urllib.request.urlopen(listing).read().count(b"<Key>") <= 60, "a table of one row has few objects")


def test_a_new_leader_deletes_the_garbage_of_its_own_term_while_it_keeps_the_older(launch):
    """A worker that it has yet to hear of may be reading an older commit."""
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE ancient (n int)")
    cluster.kill()
    objects = cluster.folder / "store/objects"
    older = set(objects.iterdir())
    [catalog] = [it for it in older if b"ancient" in it.read_bytes()]
    cluster.start()
    patiently(cluster.sql, "DROP TABLE ancient")
    cluster.sql("CREATE TABLE recent AS SELECT generate_series(1, 1000) AS n")
    newer = [it for it in set(objects.iterdir()) - older if "#" not in it.name]
    cluster.sql("DROP TABLE recent")
    until(lambda: not all(it.exists() for it in newer), "garbage goes")
    cluster.pass_commits(10)
    assert catalog.exists()


def test_a_leader_that_cannot_commit_deletes_the_garbage_that_it_has_inherited(stack, launch):
    """The bucket takes no objects, as if garbage had filled it."""
    bucket = stack.enter_context(Bucket())
    cluster = launch(workers=1, **bucket.flags())
    cluster.sql("CREATE TABLE t AS SELECT generate_series(1, 1000) AS n")
    cluster.stop(leader := cluster.leader(), signal.SIGKILL)
    root = f"http://127.0.0.1:{bucket.port}/bucket"
    urllib.request.urlopen(urllib.request.Request(f"{root}/cluster/objects/1-0-0", b"garbage", method="PUT"))
    bucket.change = lambda data: data.replace(b"PUT /bucket/cluster/spares/", b"LOCK /bucket/cluster/spares/")
    cluster.revive(leader)
    listing = f"{root}?list-type=2&prefix=cluster/objects/1-0-0"
    until(lambda: b"<Key>" not in urllib.request.urlopen(listing).read(), "the garbage is gone")
    bucket.change = lambda data: data
    cluster.kill()
    cluster.wipe_node_folders()
    cluster.start()
    assert patiently(cluster.sql, "FLUSH", "SELECT sum(n) FROM t") == [(500500,)]
