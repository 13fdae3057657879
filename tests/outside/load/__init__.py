"""The schema and its clients. A client is a process that repeats one function, with the round's number from 1."""

import itertools
import traceback

from .. import queries
from ..client import Client
from . import alerts, changes, crossings, deployments, files, heavy, neighbours, probes, rebuilds, refusals, streams
from . import lake, scripted, topics, transactions, views, writes

#: Each function, and the names of the clients that run it.
CLIENTS = {
    "producer": (lambda client, _: streams.producer(client), list(queries.PRODUCERS)),
    "subscriber": (lambda client, _: views.subscriber(client), ["subscriber_0", "subscriber_1"]),
    "publisher": (lambda client, _: probes.publisher(client), ["publisher"]),
} | {
    function.__name__: (function, [f"{function.__name__}_{number}" for number in range(count)])
    for count, functions in [
        (4, [writes.inserter]),
        (2, [views.reader, views.analyst, writes.incrementer, writes.consumer]),
        (1, [streams.bad_producer, views.seeder, views.swapper, views.replacer, writes.auditor]),
        (1, [changes.alterer, changes.keeper, changes.copier, changes.shuffler, changes.divider, changes.doorkeeper]),
        (1, [crossings.deepener, crossings.spoiler, crossings.roller, crossings.widener, crossings.archiver]),
        (1, [crossings.usurper, crossings.resumer, crossings.lurker, crossings.resinker]),
        (1, [neighbours.upstream_writer, neighbours.follower, neighbours.receiver, neighbours.archivist]),
        (1, [heavy.hauler, heavy.bulk_subscriber, heavy.bulk_receiver, probes.watcher, probes.pedant, probes.vandal]),
        (2, [heavy.bulk_reader, rebuilds.mason, rebuilds.rebuilder]),
        (4, [rebuilds.surveyor, rebuilds.tower_subscriber]),
        (1, [rebuilds.tower_receiver, neighbours.stager, neighbours.stage_watcher, refusals.gambler]),
        (3, [probes.prober, transactions.banker]),
        (1, [transactions.bank_auditor, transactions.scribbler, files.loader, files.load_watcher, alerts.scraper]),
        (1, [deployments.deployer, deployments.visitor, deployments.stagehand, deployments.grantor]),
        (1, [topics.courier, topics.listener, files.exporter]),
        (1, [scripted.crowd_writer, scripted.graph_writer, scripted.script_reader, scripted.crowd_analyst, scripted.graph_analyst]),
        (1, [lake.lake_reader, lake.freighter, lake.freight_watcher]),
    ]
    for function in functions
}
TOWER_CLIENTS = {"mason", "rebuilder", "surveyor", "tower_subscriber", "tower_receiver"}
FEATURE_CLIENTS = {"banker", "bank_auditor", "scribbler", "loader", "load_watcher", "deployer", "visitor", "stagehand", "grantor", "courier"}
FEATURE_CLIENTS |= {"listener", "exporter"}
LARGE_CLIENTS = {"crowd_writer", "graph_writer", "script_reader", "crowd_analyst", "graph_analyst", "lake_reader", "freighter", "freight_watcher"}
#: All clients together need more than a few cores, so a run takes one of these.
MIXES = {
    "stories": set(CLIENTS) - TOWER_CLIENTS - FEATURE_CLIENTS - LARGE_CLIENTS - {"stager", "stage_watcher"},
    "towers": TOWER_CLIENTS
    | {"stager", "stage_watcher", "gambler", "producer", "subscriber", "reader", "analyst", "replacer", "inserter", "auditor"}
    | {"upstream_writer", "follower", "receiver", "archivist", "watcher", "prober"},
    "features": FEATURE_CLIENTS
    | {"producer", "bad_producer", "subscriber", "reader", "analyst", "replacer", "inserter", "auditor", "scraper"}
    | {"upstream_writer", "follower", "receiver", "archivist", "watcher", "prober"},
    "large": LARGE_CLIENTS
    | {"producer", "subscriber", "reader", "analyst", "replacer", "inserter", "auditor", "scraper"}
    | {"upstream_writer", "follower", "receiver", "archivist", "watcher", "prober"},
    "all": set(CLIENTS),
}


def repeat(run, name, function):
    client = Client(run, name)
    try:
        for number in itertools.count(1):
            function(client, number)
            client.recorder.note("round")
    except Exception:
        client.recorder.note("client_failure", message=traceback.format_exc())


def prepare(client):
    upstream = client.run.upstream
    upstream.administer("ALTER SYSTEM SET max_wal_size = '96MB'", "SELECT pg_reload_conf()")
    upstream.sql(
        "CREATE TABLE moves (number int PRIMARY KEY)",
        "CREATE TABLE accounts (id int PRIMARY KEY, balance bigint)",
        "CREATE TABLE heap (id bigint PRIMARY KEY)",
        "CREATE TABLE tide (id bigint PRIMARY KEY, v bigint, filler text)",
        "CREATE TABLE tide_marks (id int PRIMARY KEY, number bigint, n bigint, s bigint)",
        "INSERT INTO tide_marks VALUES (1, 0, 0, 0)",
        "INSERT INTO accounts SELECT id, 0 FROM generate_series(0, 7) id",
    )
    tables = queries.TABLES | queries.BULK_TABLES | {
        "ballast": "id bigint PRIMARY KEY, word text",
        "costly": "id int PRIMARY KEY, k int",
        "shifting": "seq bigint, part bigint, PRIMARY KEY (seq, part)",
        "aging": "seq bigint, at timestamp",
        "refusals": "id bigint PRIMARY KEY, is_bad boolean",
        "ledger": "id bigserial PRIMARY KEY, tag text, part int",
        "counters": "id int PRIMARY KEY, n bigint",
        "jobs": "job text PRIMARY KEY",
        "divisors": "id int PRIMARY KEY, d int",
        "facts": "id int PRIMARY KEY, a int, b int, d int",
        "kinds": "id int PRIMARY KEY, x int",
        "stakes": "tag text, n bigint, word text, PRIMARY KEY (tag, n)",
        "lurked": "id int PRIMARY KEY, n int",
    }
    standing = {name: queries.VIEWS[name] for name in queries.STANDING} | queries.BULK_VIEWS | {
        "latest": "SELECT producer, max(seq) AS seq FROM events GROUP BY producer",
        "recent": probes.RECENT,
        "heap_size": "SELECT count(*) AS n FROM heap",
        "tide_level": neighbours.TIDE_LEVEL,
        "staked": refusals.STAKED,
        "progress": queries.progress(0),
        "rolled_up": queries.rollup("progress"),
        "extent": changes.EXTENT,
        "aged": "SELECT count(*) AS n FROM aging",
        "tags": "SELECT tag, count(*) AS n, sum(id) AS ids FROM ledger GROUP BY tag",
        "quotients": "SELECT a.id, 1000 / a.d AS q FROM divisors a JOIN counters c ON c.id = a.id",
        "all_kinds": crossings.SHALLOW,
        "balance": "SELECT sum(balance) AS total FROM accounts",
    }
    for statement in [
        *(f"CREATE TABLE IF NOT EXISTS {name} ({columns})" for name, columns in tables.items()),
        *(f"CREATE TABLE IF NOT EXISTS {name} {upstream.source(name)}" for name in ("moves", "accounts", "heap", "tide", "tide_marks")),
        "INSERT INTO counters SELECT id, 0 FROM generate_series(1, 8) id",
        f"INSERT INTO facts SELECT id, id % 10, id % 7, 1 FROM generate_series(1, {crossings.FACTS}) id",
        "INSERT INTO kinds SELECT id, id FROM generate_series(0, 9) id",
        "INSERT INTO lurked SELECT id, 0 FROM generate_series(1, 1000) id",
        f"INSERT INTO bulk_groups SELECT g, g % 4 FROM generate_series(0, {queries.BULK_GROUPS - 1}) g",
        "CREATE INDEX IF NOT EXISTS by_v ON events (v)",
        *(f"CREATE MATERIALIZED VIEW IF NOT EXISTS {name} AS {query}" for name, query in standing.items()),
        f"CREATE SINK out FROM progress {upstream.source('received')}",
        f"CREATE SINK bulk_out FROM bulk_joined {upstream.source('bulk_received')}",
        f"CREATE SINK all_out FROM events {upstream.source('received_events')[:-1]}, primary_key = 'id')",
        *(rebuilds.definitions(upstream) if client.run.mix in ("towers", "all") else []),
        *(transactions.DEFINITIONS + files.DEFINITIONS if client.run.mix in ("features", "all") else []),
        *(scripted.DEFINITIONS + lake.DEFINITIONS if client.run.is_large else []),
    ]:
        call = client.insist("prepare", statement)
        assert call.ok, call
    if client.run.is_large:
        scripted.prepare(client)
