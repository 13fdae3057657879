"""Makes a released format's sample. In tests/: `SEAMLINE=<that release's binary> python -m stores.make <FORMAT>`."""

import base64
import contextlib
import json
import os
import shutil
import sys
import tarfile
import tempfile
import urllib.request
from pathlib import Path
from xml.etree import ElementTree

import psycopg

from clients.test_subscribe import Subscriber
from harness import Cluster, seamline, until
from harness.bucket import Bucket

from . import contents
from .world import LOG_KEY, PASSWORDS, TOPIC, ask_etcd, send_batches, upstreams


def fill(cluster, world):
    """Leaves a cluster with one view in mid-backfill and one trailing. Returns what `contents.json` is to say of it."""
    cluster.sql(f"CREATE USER seamline PASSWORD '{PASSWORDS['seamline']}' ROLE admin")
    cluster.sql(f"CREATE USER ana PASSWORD '{PASSWORDS['ana']}' ROLE reader", *contents.TABLES, *contents.OWN_TABLES)
    for name, query in contents.VIEWS.items():
        joins = "never" if name.startswith("partitioned_") else "auto"
        cluster.sql(f"SET broadcast_joins = {joins}", f"CREATE MATERIALIZED VIEW {name} AS {query}")
    send_batches(cluster, [1, 2, 3])
    create = "CREATE TABLE from_kafka (n int) "
    try:
        cluster.sql(create + world.broker.source(TOPIC, brokers=world.brokers, on_error="skip"))
    except psycopg.errors.InvalidParameterValue:  # The first release has no such option, and always skips.
        cluster.sql(create + world.broker.source(TOPIC, brokers=world.brokers))
    cluster.sql(
        f"CREATE TABLE from_postgres {world.database.source('followed')}",
        f"CREATE SINK to_postgres FROM sales.totals {world.database.source('totals', primary_key='customer')}",
    )
    until(lambda: cluster.value("SELECT count(*) FROM from_kafka") == 2, "the topic is read")

    subscribers = [Subscriber("orders"), Subscriber("top_n")]
    for subscriber in subscribers:
        subscriber.catch_up(cluster)
    cluster.sql(*contents.CHANGES)

    [(name, query)] = contents.UNFINISHED.items()
    cluster.create_view(name, query, rate=50)
    cluster.await_scanned(name, 50)
    cluster.set_rate(0, name)
    listings = {query: sorted(map(list, cluster.sql(query))) for query in contents.LISTINGS}
    cluster.sql(contents.FLOOD)
    assert cluster.view("trailing_pairs").trailing and cluster.view(name).state == "backfilling"

    views = [f"CREATE VIEW {name} AS {query}" for name, query in (contents.VIEWS | contents.UNFINISHED).items()]
    return {
        "before_subscribing": [*contents.TABLES, *views],
        "subscribed_at": {subscriber.name: subscriber.epoch for subscriber in subscribers},
        "after_subscribing": [*contents.CHANGES, contents.FLOOD],
        "later_changes": contents.LATER_CHANGES,
        "tables": [*contents.COMPARED_TABLES, "large_orders"],
        "views": list(contents.VIEWS),
        "listings": listings,
        "messages": contents.MESSAGES,
        "upstream": contents.UPSTREAM,
    }


@contextlib.contextmanager
def filled(**flags):
    with upstreams(contents.MESSAGES, contents.UPSTREAM) as world, Cluster(workers=2, **flags) as cluster:
        yield cluster, fill(cluster, world)


def crash(cluster, into):
    cluster.kill()
    cluster.nodes.clear()
    into.mkdir()
    shutil.copy(cluster.folder / "key", into)


def download(bucket, into):
    url = f"http://127.0.0.1:{bucket.port}/bucket"
    listing = ElementTree.parse(urllib.request.urlopen(f"{url}?list-type=2&prefix=cluster/"))
    assert listing.findtext("{*}IsTruncated") == "false"
    for key in listing.iterfind("{*}Contents/{*}Key"):
        file = into / key.text.removeprefix("cluster/")
        file.parent.mkdir(parents=True, exist_ok=True)
        urllib.request.urlretrieve(f"{url}/{key.text}", file)


def make(root):
    described = {}
    with filled() as (cluster, described["folder"]):
        seamline("backup", "--dir", cluster.folder, "--to", root / "backup", check=True)
        assert cluster.view("trailing_pairs").trailing
        crash(cluster, root / "folder")
        shutil.copytree(cluster.folder / "store", root / "folder/store", ignore=shutil.ignore_patterns("reserve*"))
    with Bucket() as bucket, filled(**bucket.flags()) as (cluster, described["bucket"]):
        crash(cluster, root / "bucket")
        download(bucket, root / "bucket/objects")
        [entry] = ask_etcd(bucket.etcd_port, "range", key=LOG_KEY)["kvs"]
        (root / "bucket/log").write_bytes(base64.b64decode(entry["value"]))
    (root / "contents.json").write_text(json.dumps(described, indent=1))


if __name__ == "__main__":
    os.environ["PGPASSWORD"] = PASSWORDS["seamline"]
    with tempfile.TemporaryDirectory() as folder:
        make(Path(folder))
        with tarfile.open(Path(__file__).with_name(f"{sys.argv[1]}.tar.xz"), "x:xz") as archive:
            archive.add(folder, ".")
