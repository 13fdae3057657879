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
from test_kafka_compaction import other_clock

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


RETENTION = "(retention = '10 minutes', retention_column = 'at')"


def kept_by_a_retention(session, table):
    """Writes the time as the session's clocks show it and as UTC's do, beside an old one. Returns the rows that outlast that."""
    session.execute(f"INSERT INTO {table} VALUES (1, now()), (2, now() AT TIME ZONE 'UTC'), (3, now() - interval '3 days')")
    ids = lambda: {id for (id,) in session.execute(f"SELECT id FROM {table}")}  # noqa: E731
    until(lambda: 3 not in ids(), "the old row is gone")
    session.execute("FLUSH")
    return ids()


@pytest.mark.parametrize("zone", ["Pacific/Pago_Pago", "GMT-14:00"])
def test_a_retention_keeps_what_is_recent_in_its_authors_zone_or_in_utc(cluster, sessions, zone):
    ours, _ = sessions
    ours.execute(f"CREATE TABLE u (id int, at timestamp) WITH {RETENTION}")
    ours.execute(f"CREATE TABLE days (id int, at date); ALTER TABLE days SET {RETENTION}")
    shown = cluster.value("SHOW CREATE TABLE u")
    cluster.sql(shown.replace("TABLE u", "TABLE again"))
    assert [kept_by_a_retention(ours, table) for table in ["u", "days", "again"]] == [{1, 2}] * 3
    with refused("22023"):
        cluster.sql(shown.replace("TABLE u", "TABLE elsewhere").replace(zone, "Mars/Olympus"))


def test_a_retention_keeps_what_is_recent_in_its_writers_zone(cluster, sessions):
    cluster.sql(f"CREATE TABLE u (id int, at timestamp) WITH {RETENTION}")
    assert kept_by_a_retention(sessions[0], "u") == {1, 2}


def after_a_pass(cluster, table):
    """The ids that are left once the retention has deleted an old row, which is written in UTC."""
    cluster.sql(f"INSERT INTO {table} VALUES (0, '2000-01-01')")
    ids = lambda: {id for (id,) in cluster.sql(f"SELECT id FROM {table}")}  # noqa: E731
    until(lambda: 0 not in ids(), "the old row is gone")
    cluster.sql("FLUSH")
    return ids()


def test_every_kind_of_write_gives_a_retention_its_zone(cluster, sessions):
    ours, _ = sessions
    edits = {
        "updated": "UPDATE updated SET at = now()",
        "returned": "UPDATE returned SET at = DEFAULT RETURNING id",
        "upserted": "INSERT INTO upserted VALUES (1) ON CONFLICT (id) DO UPDATE SET at = now()",
        "in_block": "BEGIN; INSERT INTO in_block VALUES (1); SET TimeZone = 'UTC'; COMMIT; RESET TimeZone",
    }
    tables = [*edits, "copied", "piped"]
    for table in tables:
        create = f"CREATE TABLE {table} (id int PRIMARY KEY, at timestamp DEFAULT now()) WITH {RETENTION}"
        cluster.sql(create, f"INSERT INTO {table} VALUES (1, NULL)")
    ours.execute(f"CREATE TABLE instants (at timestamptz) WITH {RETENTION}")
    ours.execute("INSERT INTO instants VALUES (now()); DELETE FROM updated WHERE id = 2")
    assert all("retention_timezone" not in cluster.value(f"SHOW CREATE TABLE {table}") for table in ["instants", "updated"])
    for edit in edits.values():
        ours.execute(edit)
    with ours.cursor().copy("COPY copied (id) FROM STDIN") as copy:
        copy.write_row([1])
    ours.cursor().executemany("INSERT INTO piped VALUES (%s)", [[1]] * 3)
    assert {table: after_a_pass(cluster, table) for table in tables} == dict.fromkeys(tables, {1})


def test_a_retention_keeps_its_writers_zones_until_it_is_lifted(cluster, sessions):
    cluster.sql(f"CREATE TABLE u (id int, at timestamp) WITH {RETENTION[:-1]}, retention_timezone = 'Asia/Tokyo')")
    sessions[0].execute("INSERT INTO u VALUES (1, now()), (2, now() - interval '3 hours')")
    cluster.sql(f"ALTER TABLE u SET {RETENTION.replace('10', '20')}", "ALTER TABLE u RENAME TO v")
    cluster.kill()
    cluster.start()
    assert patiently(after_a_pass, cluster, "v") == {1}
    cluster.sql("ALTER TABLE v ALTER at TYPE timestamptz")
    assert after_a_pass(cluster, "v") == {1}
    shown = cluster.value("SHOW CREATE TABLE v")
    assert "retention_timezone = 'America/New_York, Asia/Tokyo'" in shown
    cluster.sql("DROP TABLE v", shown)
    assert cluster.value("SHOW CREATE TABLE v") == shown
    cluster.sql("ALTER TABLE v RESET (retention)", f"ALTER TABLE v SET {RETENTION}")
    assert "retention_timezone" not in cluster.value("SHOW CREATE TABLE v")


def test_a_retention_keeps_what_was_written_in_another_zone_before_it(cluster, sessions):
    ours, _ = sessions
    ours.execute("CREATE TABLE u (id int, at timestamp); CREATE TABLE widened (id int, at timestamp)")
    cluster.sql(f"CREATE TABLE lifted (id int, at timestamp) WITH {RETENTION}", "CREATE TABLE instants (id int, at timestamptz, day date)")
    for table in ["u", "lifted", "instants", "widened"]:
        ours.execute(f"INSERT INTO {table} VALUES (1, now()), (2, now() - interval '3 hours')")
    ours.execute("CREATE TABLE made AS SELECT 1 AS id, now()::timestamp AS at")
    cluster.sql("ALTER TABLE lifted RESET (retention)", "ALTER TABLE u RENAME TO renamed", "ALTER TABLE widened ALTER at TYPE timestamptz")
    cluster.kill()
    cluster.start()
    tables = ["renamed", "lifted", "instants", "made", "widened"]
    for table in tables:
        patiently(cluster.sql, f"ALTER TABLE {table} SET {RETENTION}")
    assert {table: after_a_pass(cluster, table) for table in tables} == dict.fromkeys(tables, {1})


@pytest.mark.parametrize("hours_behind", [0, 3.5, 11])
def test_a_retention_keeps_what_is_recent_by_the_clocks_of_a_stream(cluster, hours_behind):
    cluster.sql(f"CREATE TABLE u (id int, at timestamp) WITH {RETENTION}")
    stream = Stream(cluster, "u", pa.schema({"id": pa.int32(), "at": pa.timestamp("us")}))
    local = cluster.value("SELECT localtimestamp") - timedelta(hours=hours_behind)
    stream.send(1, [(1, local), (2, local - timedelta(minutes=5)), (3, local - timedelta(minutes=15))])
    stream.acknowledgement()
    assert after_a_pass(cluster, "u") == {1, 2}


@pytest.mark.parametrize("hours_behind", [0, 5])
def test_the_rows_of_a_stream_that_falls_idle_expire_on_time(launch, tmp_path, hours_behind):
    """The cluster is down for two hours, after which only the newest row is within the retention."""
    cluster = launch(workers=1)
    cluster.sql(f"CREATE TABLE u (id int, at timestamp) WITH {RETENTION.replace('10', '150')}")
    stream = Stream(cluster, "u", pa.schema({"id": pa.int32(), "at": pa.timestamp("us")}))
    local = cluster.value("SELECT localtimestamp") - timedelta(hours=hours_behind)
    stream.send(1, [(1, local), (2, local - timedelta(hours=1))])
    stream.acknowledgement()
    assert after_a_pass(cluster, "u") == {1, 2}
    assert cluster.value("SELECT count(*) FROM seamline.source_offsets") == 1
    cluster.kill()
    cluster.environment |= wrong_clock(tmp_path, 2 * 3600, with_uptime=True)
    cluster.start()
    assert patiently(after_a_pass, cluster, "u") >= {1}
    until(lambda: cluster.sql("SELECT id FROM u") == [(1,)], "the older row is gone")


def test_a_retention_keeps_a_streams_new_row_once_slow_clocks_are_set_right(launch, tmp_path):
    """The clocks show New York's time for UTC at first, as the stream's row does."""
    cluster = launch(workers=1)
    cluster.sql(f"CREATE TABLE u (id int, at timestamp) WITH {RETENTION}")
    stream = Stream(cluster, "u", pa.schema({"id": pa.int32(), "at": pa.timestamp("us")}))
    stream.send(1, [(1, cluster.value("SELECT localtimestamp"))])
    stream.acknowledgement()
    assert after_a_pass(cluster, "u") == {1}
    cluster.kill()
    cluster.environment |= wrong_clock(tmp_path, 5 * 3600)
    cluster.start()
    is_right = f"SELECT extract(epoch FROM now()) > {time.time() + 4 * 3600}"
    until(lambda: patiently(cluster.value, is_right), "the clocks are right")
    assert [patiently(after_a_pass, cluster, "u") for _ in range(3)] == [{1}] * 3


def test_a_retention_that_names_utc_infers_no_other_zone(cluster):
    cluster.sql(f"CREATE TABLE u (id int, at timestamp) WITH {RETENTION[:-1]}, retention_timezone = 'UTC')")
    stream = Stream(cluster, "u", pa.schema({"id": pa.int32(), "at": pa.timestamp("us")}))
    stream.send(1, [(1, cluster.value("SELECT localtimestamp") - timedelta(hours=3))])
    stream.acknowledgement()
    assert not after_a_pass(cluster, "u")


@known_issue("beside later times, a new row of an unnamed western zone looks like an old one of UTC")
def test_a_retention_keeps_the_recent_rows_of_streams_in_two_zones(cluster):
    cluster.sql(f"CREATE TABLE u (id int, at timestamp) WITH {RETENTION}")
    stream = Stream(cluster, "u", pa.schema({"id": pa.int32(), "at": pa.timestamp("us")}))
    now = cluster.value("SELECT localtimestamp")
    stream.send(1, [(1, now), (2, now - timedelta(hours=5))])
    stream.acknowledgement()
    left = after_a_pass(cluster, "u")
    with shows_bug():
        assert left == {1, 2}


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


@known_issue("a retention on local times keeps a row until it is old enough in UTC too")
def test_a_retention_deletes_a_local_time_of_an_easterly_zone_once_it_is_old(cluster):
    old = "INSERT INTO u VALUES (1, localtimestamp - interval '1 hour')"
    cluster.sql("SET TIME ZONE 'Asia/Tokyo'", f"CREATE TABLE u (id int, at timestamp) WITH {RETENTION}", old)
    left = after_a_pass(cluster, "u")
    with shows_bug():
        assert not left


@known_issue("where no zone is named, a stream's old row of UTC looks like a new one from the west")
def test_a_retention_deletes_the_rows_of_a_stream_that_brings_only_old_ones(cluster):
    cluster.sql(f"CREATE TABLE u (id int, at timestamp) WITH {RETENTION}")
    stream = Stream(cluster, "u", pa.schema({"id": pa.int32(), "at": pa.timestamp("us")}))
    stream.send(1, [(1, cluster.value("SELECT localtimestamp") - timedelta(hours=3))])
    stream.acknowledgement()
    left = after_a_pass(cluster, "u")
    with shows_bug():
        assert not left


@known_issue("hours for which a machine was off look like the correction of a slow clock")
def test_the_rows_of_an_idle_stream_expire_while_their_machine_is_off(launch, tmp_path):
    cluster = launch(workers=1)
    cluster.sql(f"CREATE TABLE u (id int, at timestamp) WITH {RETENTION}")
    stream = Stream(cluster, "u", pa.schema({"id": pa.int32(), "at": pa.timestamp("us")}))
    stream.send(1, [(1, cluster.value("SELECT localtimestamp"))])
    stream.acknowledgement()
    assert after_a_pass(cluster, "u") == {1}
    cluster.kill()
    cluster.environment |= other_clock(tmp_path / "clock.so", 2 * 3600, has_moved=True)
    cluster.start()
    left = [patiently(after_a_pass, cluster, "u") for _ in range(3)]
    with shows_bug():
        assert not left[-1]
