"""A session that starts as JDBC's do, in the time zone of its machine, against one of PostgreSQL's in that zone."""

import os
import time
from datetime import timedelta

import psycopg
import pyarrow as pa
import pytest

from harness import Stream, known_issue, outcome, patiently, refused, shows_bug, until
from harness.clocks import wrong_clock
from harness.oracle import assert_same
from connectors.test_kafka_compaction import other_clock

#: Around both changes of the clocks in New York and on Lord Howe Island, before there were zones, and after their rules end.
TIMES = """2024-03-09 02:30, 2024-03-10 02:30, 2024-03-10 07:00, 2024-04-06 14:45, 2024-10-05 02:15, 2024-11-02 01:30, 2024-11-03 01:30,
    2024-11-03 05:45, 2024-11-03 06:15, 2024-01-31 23:59:59.5, 1850-06-01 00:00, 0044-03-15 12:00 BC, 2400-02-29 12:00,
    9999-07-01 00:00""".split(",")
EXPRESSIONS = """at; at::text; at::varchar(13); at::date; at::timestamp; local::timestamptz; day::timestamptz; written::timestamptz; at > local
    at = day; local IN (at, '2024-11-03 01:30'); coalesce(local, at); greatest(day, at); at - local; at < '2024-03-10 03:30'
    at + interval '1 day'; at - interval '1 month -1 day 1 hour'; interval '24 hours' + at; at + id * interval '12 hours 1 day'
    date_trunc('day', at); date_trunc('hour', at); date_trunc('month', day); date_trunc('day', at, 'Asia/Tokyo')
    extract(hour FROM at); date_part('dow', at); extract(epoch FROM at); date_bin('1 day', at, '2000-01-01')
    age(at, timestamptz '2024-11-03 05:50+00'); to_char(at, 'DD HH24:MI'); to_char(day, 'DD HH24'); at AT TIME ZONE 'UTC'
    day AT TIME ZONE 'UTC'; to_timestamp(to_char(local, 'YYYY-MM-DD HH24'), 'YYYY-MM-DD HH24'); concat(at, ARRAY[at]); at || ''
    format('%s', at); to_json(at)::text; jsonb_build_object('a', ARRAY[at, NULL]); ARRAY[at, NULL]; array_to_string(ARRAY[at], '')
    ARRAY[at]::date[]; ARRAY[local, NULL]::timestamp[]::timestamptz[]; ARRAY[at]::timestamptz[]::timestamp[]
    ('{"' || written || '"}')::timestamptz[]; at = ANY ('{2024-03-10 03:00}'); day = ANY (ARRAY[at])
    local IN (timestamptz '2020-01-01', timestamp '2024-03-10 03:30'); extract(timezone FROM at); extract(timezone_hour FROM at)
    date_part('timezone_minute', at); date_part(CASE WHEN id > 4 THEN 'hour' ELSE 'epoch' END, at)"""
EXPRESSIONS = [expression.strip() for line in EXPRESSIONS.splitlines() for expression in line.split(";")]


@pytest.fixture
def cluster(launch):
    return launch(workers=1)


@pytest.fixture
def zone():
    return "America/New_York"


@pytest.fixture
def sessions(oracle, zone, monkeypatch):
    """Ours and theirs, with a table `t`."""
    oracle.run("CREATE TABLE t (id int PRIMARY KEY, at timestamptz, local timestamp, day date, written text)")
    rows = (f"({id}, '{time}', '{time}', '{time}', '{time.strip()}')" for id, time in enumerate(TIMES))
    oracle.run(f"INSERT INTO t VALUES {', '.join(rows)}, (-1, NULL, NULL, NULL, NULL)")
    oracle.postgres.execute(f"SET TimeZone = '{zone}'")
    with monkeypatch.context() as environment:
        environment.setenv("PGDATESTYLE", "ISO")
        environment.setenv("PGTZ", zone)
        ours = oracle.cluster.connect()
    with ours:
        yield ours, oracle.postgres


def same(sessions, *statements, parameters=None):
    for statement in statements:
        ours, theirs = (outcome(session, statement, parameters) for session in sessions)
        assert theirs.sqlstate is None, theirs.message
        assert_same(ours, theirs, statement)


@pytest.mark.parametrize("zone", ["America/New_York", "Australia/Lord_Howe", "GMT-05:30"])
def test_reads_and_views_are_in_the_sessions_zone(cluster, sessions):
    same(sessions, "SELECT current_setting('TimeZone')", *(f"SELECT id, {expression} AS value FROM t" for expression in EXPRESSIONS))
    same(
        sessions,
        "SELECT date_trunc('day', at), json_agg(at ORDER BY id)::text FROM t GROUP BY date_trunc('day', at)",
        "SELECT at FROM t UNION SELECT local FROM t",
        "SELECT at FROM t JOIN (SELECT local AS at FROM t) u USING (at)",
        "SELECT generate_series(timestamptz '2024-03-10', '2024-03-11', '6 hours')",
        "SELECT localtimestamp - (now() AT TIME ZONE 'UTC'), current_date = localtimestamp::date",
    )
    columns = ", ".join(f"{expression} AS c{place}" for place, expression in enumerate(EXPRESSIONS))
    same(sessions, f"CREATE VIEW plain AS SELECT {columns} FROM t", "SELECT * FROM plain")
    for session in sessions:
        session.execute("CREATE MATERIALIZED VIEW kept AS SELECT * FROM plain")
    # A plain view keeps the literals of its author, and has the operations of its reader.
    same(sessions, "SELECT * FROM kept", "SET TimeZone = 'UTC'", "SELECT * FROM kept", "SELECT * FROM plain")
    assert cluster.sql("VERIFY MATERIALIZED VIEW kept") == []
    sessions[0].execute("RESET TimeZone")
    assert sessions[0].info.parameter_status("TimeZone") != "UTC"


def test_writes_parameters_and_copy_are_in_the_sessions_zone(sessions):
    same(
        sessions,
        "CREATE TABLE u (id int PRIMARY KEY, at timestamptz, local timestamp DEFAULT timestamptz '2024-07-01 00:00+00', times timestamptz[])",
        "INSERT INTO u (id, at) VALUES (1, '2024-03-09 12:00'), (2, date '2024-03-10') RETURNING *, at::text",
        "UPDATE u SET at = at + interval '1 day', local = at WHERE id = 1 RETURNING *",
    )
    same(sessions, "INSERT INTO u (id, at, times) VALUES (3, %s, %s)", parameters=["2024-07-01 12:00", "{2024-01-01,NULL}"])
    copied = []
    for session in sessions:
        with session.cursor().copy("COPY u (id, at, times) FROM STDIN") as copy:
            copy.write("4\t2024-07-01 12:00\t{2024-01-01}\n")
        with session.cursor().copy("COPY u TO STDOUT") as copy:
            copied.append(sorted(map(bytes, copy)))
    assert copied[0] == copied[1]
    same(sessions, "SET TimeZone = 'UTC'", "SELECT * FROM u")


def test_a_view_compares_with_the_time_in_its_authors_zone(sessions):
    recent = "at > now() - interval '1 day' AND now() - at < interval '1 day' AND day < current_date AND local <= localtimestamp"
    for id, hours in [(100, -1), (101, 1)]:
        same(sessions, f"INSERT INTO t VALUES ({id}, now(), now() + interval '{hours} hours', '2000-01-01')")
    for session in sessions:
        session.execute(f"CREATE MATERIALIZED VIEW recent AS SELECT id FROM t WHERE {recent}")
    same(sessions, "SELECT * FROM recent")


@pytest.mark.parametrize("zone", ["America/New_York", "America/Santiago"])
def test_series_and_frames_step_by_the_days_of_the_sessions_zone(sessions):
    """Santiago skips a midnight. The frames' ends go backwards where the clocks do."""
    queries = [
        "SELECT generate_series(date '2024-03-01', date '2024-12-01', '1 day') AS at",
        "SELECT * FROM generate_series(timestamptz '2024-11-05 01:30', '2024-11-01', '-1 day 1 hour') at",
        "SELECT at::date, count(id) FROM generate_series(timestamptz '2024-03-08 02:30', '2024-03-12 03:00', '1 day') at LEFT JOIN t USING (at) GROUP BY 1",
        "SELECT * FROM generate_series(timestamptz '2024-03-08', NULL, '1 day') at",
        "SELECT id, sum(id) OVER (ORDER BY at RANGE BETWEEN '1 day' PRECEDING AND '2 days' FOLLOWING) FROM t",
    ]
    same(sessions, *queries)
    ours, theirs = sessions
    for place, query in enumerate(queries):
        ours.execute(f"CREATE MATERIALIZED VIEW v{place} AS {query}")
        theirs.execute(f"CREATE VIEW v{place} AS {query}")
    for first, day in [(100, 3), (200, 2), (300, 1), (400, 4)]:
        rows = f"SELECT {first} + n, timestamptz '2024-11-0{day} 04:00+00' + n * interval '17 minutes' FROM generate_series(0, 12) n"
        same(sessions, f"INSERT INTO t (id, at) {rows}", "DELETE FROM t WHERE id % 7 = 0", *(f"SELECT * FROM v{place}" for place in range(len(queries))))


def test_a_default_that_is_a_literal_keeps_its_authors_zone(sessions):
    same(
        sessions,
        "CREATE TABLE u (id int, a timestamptz DEFAULT '2024-01-01', b timestamptz DEFAULT timestamptz '2024-07-01', c timestamptz DEFAULT date '2024-01-01')",
        "INSERT INTO u (id) VALUES (1)",
        "ALTER TABLE u ADD d timestamptz[] DEFAULT '{2024-01-01}'::timestamptz[]",
        "SET TimeZone = 'UTC'",
        "INSERT INTO u (id) VALUES (2)",
        "SELECT * FROM u",
    )


@pytest.mark.parametrize("noun", ["VIEW", "MATERIALIZED VIEW"])
def test_show_create_gives_the_same_view_in_any_zone(cluster, sessions, noun):
    with cluster.connect() as in_utc:
        for author, other in [(sessions[0], in_utc), (in_utc, sessions[0])]:
            author.execute(f"CREATE {noun} v AS SELECT id, at::date FROM t WHERE at > '2024-11-03 03:00'")
            [shown], before = other.execute(f"SHOW CREATE {noun} v").fetchone(), outcome(other, "SELECT * FROM v")
            other.execute(f"DROP {noun} v")
            other.execute(shown)
            assert_same(outcome(other, "SELECT * FROM v"), before, shown)
            other.execute(f"DROP {noun} v")
        assert outcome(in_utc, f"CREATE {noun} v WITH (timezone = 'Mars/Olympus') AS SELECT 1").sqlstate == "22023"


def test_what_is_not_built_for_a_zone_is_refused_with_its_cure(sessions):
    ours, _ = sessions
    statements = [
        "CREATE TABLE u (at timestamptz DEFAULT greatest(now(), '2024-01-01'))",
        "ALTER TABLE t ALTER local TYPE timestamptz",
    ]
    for statement in statements:
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="SET TimeZone = 'UTC'"):
            ours.execute(statement)
    for statement in ["SET TimeZone = 'UTC'", *statements]:
        ours.execute(statement)
