"""Garbage is deleted although the bucket refuses some kind of request."""

import urllib.request

import pytest

from harness import until
from harness.bucket import Bucket


def refuse_listings(bucket):
    def drops(connection, data, _is_request):
        if data.startswith(b"GET /") and b"list-type=" in data.split()[1]:
            connection.client.sendall(b"HTTP/1.1 503 Slow Down\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
            return True

    bucket.drops = drops


def refuse_bulk_deletions(bucket):
    bucket.change = lambda data: data.replace(b"POST /bucket?delete", b"LOCK /bucket?delete")


@pytest.mark.parametrize("refuse", [refuse_listings, refuse_bulk_deletions])
def test_garbage_is_deleted_although_the_bucket_refuses_some_requests(stack, launch, refuse):
    bucket = stack.enter_context(Bucket())
    cluster = launch(workers=1, **bucket.flags())
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n int)")
    cluster.pass_commits(3)
    refuse(bucket)
    cluster.sql(*(f"INSERT INTO t VALUES (1, {n})" for n in range(300)))
    listing = f"http://127.0.0.1:{bucket.port}/bucket?list-type=2&prefix=cluster/objects/"
    until(lambda: urllib.request.urlopen(listing).read().count(b"<Key>") <= 60, "a table of one row has few objects")
