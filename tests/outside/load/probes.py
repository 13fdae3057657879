"""Small requests: those whose times are judged, and those that try promises which the other clients don't."""

import contextlib
import itertools
import socket
import time

import psycopg
from harness.kafka import Mock

#: PostgreSQL gives the expected rows.
COMPARED = [
    "SELECT n / 3, n % -3, -n / 2 FROM generate_series(-{0}, {0}, 7) n ORDER BY n",
    "SELECT to_char(date '2024-01-31' + {0}, 'YYYY-MM-DD'), (date '2024-01-31' + interval '{0} months')::text",
    "SELECT round({0} / 7.0, 3)::text, substr(md5('{0}'), 3, 5), NULL::int IS DISTINCT FROM {0}",
    "SELECT n % 3, count(*), sum(sum(n)) OVER (ORDER BY n % 3)::bigint FROM generate_series(1, {0}) n GROUP BY 1 ORDER BY 1",
]
SYSTEM_COLUMNS = {
    "views": "name, state, rows_scanned, rows_total, eta_seconds, throttled_by, error, \"trailing\", staleness_seconds",
    "backfill_partitions": "view_name, upstream, partition_id, worker, scan_position, done, rows_scanned",
    "source_offsets": "table_name, producer, last_offset",
    "nodes": "name, role, state, is_leader, partitions",
    "commits": "epoch, barrier_at, committed_at, row_count",
}
RECENT = "SELECT count(*) AS n FROM aging WHERE at > now() - interval '5 seconds'"


def watcher(client, _):
    """Reads how far a cheap view has come, from which its staleness is judged."""
    with client.call("watch") as call:
        call.reached = dict(client.sql("SELECT * FROM latest"))
    time.sleep(0.1)


def prober(client, _):
    """Makes a call that has next to nothing to do, on any worker."""
    with client.call("probe", statements=[client.random.choice(["FLUSH", "SELECT count(*) FROM counters"])]) as call:
        client.sql(*call.statements)
    client.disconnect()
    time.sleep(0.3)


def pedant(client, _):
    with contextlib.suppress(psycopg.OperationalError):
        query = client.random.choice(COMPARED).format(client.random.randrange(1, 99))
        client.insist("look", query, promise=78, allowed=[client.run.upstream.sql(query)])
    client.insist("look", f"SELECT (SELECT n FROM recent) = ({RECENT})", promise=80, allowed=[[[True]]])
    view, columns = client.random.choice(list(SYSTEM_COLUMNS.items()))
    client.insist("look", f"SELECT {columns} FROM seamline.{view} LIMIT 0", promise=81, allowed=[[]])
    with client.call("look", promise=81, allowed=[[[8, "a"]]], about="a prepared statement in binary") as call:
        cursor = client.connection.execute("SELECT count(*), %b::text FROM counters WHERE id > %b", ["a", 0], binary=True)
        call.rows = [list(row) for row in cursor]
    secret = client.random.choice([client.run.external.with_name("secret"), client.run.external / "../secret"])
    for statement in f"COPY jobs FROM '{secret}'", "COPY jobs TO PROGRAM 'true'", f"SELECT pg_read_file('{secret}')":
        client.insist("refusal", statement, promise=77, expecting=["0A000", "42883", "42501"])
    time.sleep(2)


def vandal(client, _):
    """Sends noise to one of a worker's ports, after the start of a real message."""
    openings = [b"\0\0\0\x40\0\3\0\0", b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", b"POST / HTTP/1.1\r\n", b"\xff" * 4]
    port, at = client.random.choice(client.run.ports), client.random.randrange(4)
    with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port + at), 1) as connection:
        connection.sendall(openings[at] + client.random.randbytes(client.random.randrange(5000)))
        client.recorder.note("noise", port=port)
    time.sleep(1)


def publisher(client):
    """Feeds a topic, whose every tenth message is bad, and reads its table with its offset."""
    with Mock() as broker:
        broker.create("topic", 4)
        client.insist("ddl", f"CREATE TABLE IF NOT EXISTS topic (n bigint) {broker.source('topic', on_error='skip')}")
        for first in itertools.count(0, 10):
            broker.send("topic", [*({"n": n} for n in range(first, first + 9)), b"{bad"])
            with client.call("topic", sent=first + 9) as call:
                client.begin_reading(call)
                offsets = "SELECT coalesce(max(last_offset::bigint), -1) FROM seamline.source_offsets WHERE producer = 'topic/0'"
                [[call.last]] = client.sql(offsets)
                [call.table] = client.sql("SELECT count(*), coalesce(sum(n), 0), (SELECT count(*) FROM topic_rejected) FROM topic")
                client.end_reading(call)
            time.sleep(0.5)
