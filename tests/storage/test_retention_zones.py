"""A retention on a `timestamp` or a `date` goes by the time zones that it names, and guesses none."""

import contextlib
from datetime import timedelta

import psycopg
import pyarrow as pa
import pytest

from harness import Stream, known_issue, patiently, refused, shows_bug, until
from harness.clocks import wrong_clock
from harness.releases import release_of_format_30


def retention(zone=None, after="10 minutes", column="at"):
    named = "" if zone is None else f", retention_timezone = '{zone}'"
    return f"(retention = '{after}', retention_column = '{column}'{named})"


def after_a_pass(cluster, table):
    """The ids that are left once the retention has deleted an old row."""
    cluster.sql(f"INSERT INTO {table} VALUES (0, '2000-01-01')")
    ids = lambda: {id for (id,) in cluster.sql(f"SELECT id FROM {table}")}  # noqa: E731
    until(lambda: 0 not in ids(), "the old row is gone")
    cluster.sql("FLUSH")
    return ids()


def stream_rows(cluster, table, *hours_behind, producer="p"):
    """Streams rows with the ids 1, 2 and so on, whose times are so many hours behind UTC's."""
    stream = Stream(cluster, table, pa.schema({"id": pa.int32(), "at": pa.timestamp("us")}), producer)
    now = cluster.value("SELECT localtimestamp")
    stream.send(1, [(id, now - timedelta(hours=hours)) for id, hours in enumerate(hours_behind, 1)])
    stream.acknowledgement()


def zones(cluster, table):
    return cluster.value(f"SHOW CREATE TABLE {table}").partition("retention_timezone = '")[2].removesuffix("')")


@pytest.mark.parametrize("kind", ["timestamp", "timestamp(3)", "date"])
@pytest.mark.parametrize("session_zone", ["UTC", "America/New_York"])
def test_a_retention_on_local_times_must_name_their_zone(cluster, kind, session_zone):
    cluster.sql(
        f"CREATE TABLE plain (at {kind})", f"CREATE TABLE t (at {kind}, z timestamptz) WITH {retention(column='z')}"
    )
    cluster.sql(f"CREATE TABLE two (at {kind}, other {kind}) WITH {retention('UTC', column='other')}")
    for statement in "CREATE TABLE u (at {}) WITH", "ALTER TABLE plain SET", "ALTER TABLE t SET", "ALTER TABLE two SET":
        with refused("22023", "retention_timezone"):
            cluster.sql(f"SET TIME ZONE '{session_zone}'", f"{statement.format(kind)} {retention()}")
    with refused("42P01"):
        cluster.sql("SELECT * FROM u")


def test_no_other_statement_leaves_local_times_without_a_zone(cluster):
    cluster.sql(
        f"CREATE TABLE t (at timestamptz) WITH {retention()}", f"CREATE TABLE u (at date) WITH {retention('UTC')}"
    )
    for statement, sqlstate in [
        ("ALTER TABLE t ALTER at TYPE timestamp", "0A000"),
        ("ALTER TABLE t ALTER at TYPE date", "0A000"),
        ("ALTER TABLE u RESET (retention_timezone)", "0A000"),
        ("ALTER TABLE u SET (retention_timezone = '')", "22023"),
        ("ALTER TABLE u SET (retention_timezone = 'Mars/Olympus')", "22023"),
        ("CREATE TABLE v (at date) WITH (retention_timezone = 'UTC')", "22023"),
    ]:
        with refused(sqlstate):
            cluster.sql(statement)
    assert zones(cluster, "u") == "UTC"


@pytest.mark.parametrize("zone", ["Pacific/Pago_Pago", "GMT-14:00"])
def test_a_retention_keeps_what_is_recent_in_its_zone_or_in_utc(cluster, zone):
    cluster.sql(f"CREATE TABLE u (id int, at timestamp) WITH {retention(zone)}")
    cluster.sql("CREATE TABLE days (id int, at date)", f"ALTER TABLE days SET {retention(zone)}")
    cluster.sql(cluster.value("SHOW CREATE TABLE u").replace("TABLE u", "TABLE again"))
    for table in "u", "days", "again":
        rows = "(1, now()), (2, now() AT TIME ZONE 'UTC'), (3, now() - interval '3 days')"
        cluster.sql(f"SET TIME ZONE '{zone}'", f"INSERT INTO {table} VALUES {rows}")
        assert after_a_pass(cluster, table) == {1, 2}


@pytest.mark.parametrize(("zone", "kept"), [("UTC", {1}), ("GMT+03:30", {1, 2}), ("UTC, Etc/GMT+11", {1, 2, 3, 4})])
def test_a_retention_keeps_the_recent_rows_of_streams_in_its_zones(cluster, zone, kept):
    cluster.sql(f"CREATE TABLE u (id int, at timestamp) WITH {retention(zone)}")
    stream_rows(cluster, "u", 0, 3.55, 3.75, 11.05, 11.25)
    assert after_a_pass(cluster, "u") == kept


def test_a_retention_that_names_utc_infers_no_other_zone(cluster):
    cluster.sql(f"CREATE TABLE u (id int, at timestamp) WITH {retention('UTC')}")
    stream_rows(cluster, "u", 3)
    cluster.sql("SET TIME ZONE 'America/Lima'", "INSERT INTO u VALUES (2, NULL)")
    assert (after_a_pass(cluster, "u"), zones(cluster, "u")) == ({2}, "UTC")


@pytest.mark.parametrize(("zone", "hours_behind"), [("UTC", 0), ("Etc/GMT+5", 5)])
def test_the_rows_of_a_stream_that_falls_idle_expire_on_time(launch, tmp_path, zone, hours_behind):
    """The cluster is down for two hours, after which only the newest row is within the retention."""
    cluster = launch(workers=1)
    cluster.sql(f"CREATE TABLE u (id int, at timestamp) WITH {retention(zone, '150 minutes')}")
    stream_rows(cluster, "u", hours_behind, hours_behind + 1)
    assert after_a_pass(cluster, "u") == {1, 2}
    cluster.kill()
    cluster.environment |= wrong_clock(tmp_path, 2 * 3600, uptime_s=2 * 3600)
    cluster.start()
    assert patiently(after_a_pass, cluster, "u") >= {1}
    until(lambda: cluster.sql("SELECT id FROM u") == [(1,)], "the older row is gone")


def test_a_retention_keeps_its_zones_until_they_are_replaced_or_it_is_lifted(cluster):
    cluster.sql(f"CREATE TABLE u (id int, at timestamp) WITH {retention('Asia/Tokyo,America/New_York')}")
    cluster.sql("SET TIME ZONE 'America/New_York'", "INSERT INTO u VALUES (1, now()), (2, now() - interval '3 hours')")
    cluster.sql(f"ALTER TABLE u SET {retention(after='20 minutes')}", "ALTER TABLE u RENAME TO v")
    cluster.kill()
    cluster.start()
    assert patiently(after_a_pass, cluster, "v") == {1}
    cluster.sql("ALTER TABLE v ALTER at TYPE timestamptz")
    assert (after_a_pass(cluster, "v"), zones(cluster, "v")) == ({1}, "America/New_York, Asia/Tokyo")
    shown = cluster.value("SHOW CREATE TABLE v")
    cluster.sql("DROP TABLE v", shown)
    assert cluster.value("SHOW CREATE TABLE v") == shown
    cluster.sql("ALTER TABLE v SET (retention_timezone = 'UTC')")
    assert cluster.value("SHOW CREATE TABLE v") == shown.replace("America/New_York, Asia/Tokyo", "UTC")
    cluster.sql("ALTER TABLE v RESET (retention)", f"ALTER TABLE v SET {retention()}")
    assert zones(cluster, "v") == ""


def test_the_upgrade_gives_a_retention_without_a_named_zone_the_westernmost(launch):
    with release_of_format_30():
        cluster = launch(workers=1)
    create = "CREATE TABLE {} (id int, at {}) WITH {}".format
    cluster.sql(create("guessed", "timestamp", retention()), create("days", "date", retention()))
    cluster.sql(create("named", "timestamp", retention("UTC")), create("instants", "timestamptz", retention()))
    cluster.sql(
        create("written", "timestamp", retention()),
        "SET TIME ZONE 'Asia/Tokyo'",
        "INSERT INTO written VALUES (9, NULL)",
    )
    cluster.sql("SET TIME ZONE 'Europe/Paris'", create("authored", "timestamp", retention()))
    # This pass stores its guess among the table's offsets.
    stream_rows(cluster, "guessed", 0, producer="earlier")
    assert after_a_pass(cluster, "guessed") == {1}
    cluster.kill()
    cluster.start()
    patiently(cluster.sql, "FLUSH")
    assert {
        table: zones(cluster, table) for table in ["guessed", "days", "named", "instants", "written", "authored"]
    } == {
        "guessed": "Etc/GMT+12",
        "days": "Etc/GMT+12",
        "named": "UTC",
        "instants": "",
        "written": "Asia/Tokyo, Etc/GMT+12",
        "authored": "Etc/GMT+12, Europe/Paris",
    }
    assert cluster.sql("SELECT producer FROM seamline.source_offsets") == [("earlier",)]
    for table in "guessed", "written", "authored":
        stream_rows(cluster, table, 0, 5, 12, 12.25)
        assert after_a_pass(cluster, table) - {9} == {1, 2, 3}
    cluster.sql(cluster.value("SHOW CREATE TABLE guessed").replace("TABLE guessed", "TABLE again"))
    cluster.sql("ALTER TABLE guessed SET (retention_timezone = 'UTC')")
    assert after_a_pass(cluster, "guessed") == {1}


@known_issue("a retention on local times keeps a row until it is old enough in UTC too")
def test_a_retention_deletes_a_local_time_of_an_easterly_zone_once_it_is_old(cluster):
    cluster.sql(f"CREATE TABLE u (id int, at timestamp) WITH {retention('Asia/Tokyo')}")
    cluster.sql("SET TIME ZONE 'Asia/Tokyo'", "INSERT INTO u VALUES (1, localtimestamp - interval '1 hour')")
    left = after_a_pass(cluster, "u")
    with shows_bug():
        assert not left


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_a_retention_loses_no_new_row_of_a_session_west_of_its_zones(launch, is_upgraded):
    """JDBC takes the session's zone from its machine. The write may be refused, but must not be lost."""
    with release_of_format_30() if is_upgraded else contextlib.nullcontext():
        cluster = launch(workers=1)
    cluster.sql(f"CREATE TABLE u (id int, at timestamp DEFAULT now()) WITH {retention('UTC')}")
    if is_upgraded:
        cluster.kill()
        cluster.start()
    try:
        patiently(cluster.sql, "SET TIME ZONE 'America/New_York'", "INSERT INTO u (id) VALUES (1)")
    except psycopg.Error as error:
        assert "retention_timezone" in str(error)
    else:
        assert after_a_pass(cluster, "u") == {1}


def test_a_western_session_is_refused_only_the_times_of_its_own_zone(cluster):
    columns = "id int PRIMARY KEY, at timestamp DEFAULT now(), other date DEFAULT now()"
    cluster.sql(
        f"CREATE TABLE u ({columns}) WITH {retention('UTC')}",
        f"CREATE TABLE days (id int, at date) WITH {retention('Europe/Paris')}",
        "INSERT INTO u (id) VALUES (1)",
    )
    west = "SET TIME ZONE 'America/New_York'"
    local = [
        "INSERT INTO u VALUES (2, localtimestamp)",
        "INSERT INTO u VALUES (2, DEFAULT)",
        "INSERT INTO u VALUES (2, '2100-01-01 00:00+00'::timestamptz)",
        "INSERT INTO u VALUES (2, to_char(now(), 'YYYY-MM-DD HH24:MI')::timestamp)",
        "INSERT INTO u SELECT 2, now()",
        "INSERT INTO u SELECT * FROM (SELECT 2, localtimestamp) s",
        "INSERT INTO u VALUES (1, NULL) ON CONFLICT (id) DO UPDATE SET at = now()",
        "UPDATE u SET at = now()",
        "UPDATE u SET at = s.at FROM (SELECT localtimestamp AS at) s",
        "INSERT INTO days VALUES (2, current_date)",
    ]
    for statement in local:
        with refused("22023", "America/New_York')"):
            cluster.sql(west, statement)
    with cluster.connect() as connection, refused("22023", "retention_timezone"):
        connection.execute(west)
        with connection.cursor().copy("COPY u (id) FROM STDIN") as copy:
            copy.write("2\n")
    cluster.sql(
        west,
        "INSERT INTO u VALUES (3, '2100-01-01'), (4, now() AT TIME ZONE 'UTC')",
        "INSERT INTO u SELECT 5, at, now() FROM u WHERE id = 3",
        "UPDATE u SET other = current_date WHERE at > current_date",
    )
    cluster.sql("SET TIME ZONE 'Asia/Tokyo'", "INSERT INTO u (id) VALUES (6)")
    assert after_a_pass(cluster, "u") == {1, 3, 4, 5, 6}
    cluster.sql("ALTER TABLE u SET (retention_timezone = 'UTC, America/New_York')")
    cluster.sql("SET TIME ZONE 'America/Toronto'", "INSERT INTO u (id) VALUES (7)")
    assert after_a_pass(cluster, "u") == {1, 3, 4, 5, 6, 7}


ADD_A_ZONE = "SET (retention_timezone = 'America/New_York')"
LENGTHEN = "SET (retention = '90 days', retention_column = 'at')"


@pytest.mark.parametrize(
    ("in_block", "meanwhile"), [(ADD_A_ZONE, "RESET (retention)"), (ADD_A_ZONE, LENGTHEN), (LENGTHEN, ADD_A_ZONE)]
)
def test_a_change_of_a_retention_does_not_undo_one_that_it_overlaps(launch, in_block, meanwhile):
    cluster = launch(workers=1)
    cluster.sql(
        "CREATE TABLE t (at timestamp) WITH (retention = '1 day', retention_column = 'at', retention_timezone = 'UTC')"
    )
    with cluster.connect() as block:
        block.execute(f"BEGIN; ALTER TABLE t {in_block}")
        definition = cluster.sql(f"ALTER TABLE t {meanwhile}", "SHOW CREATE TABLE t")
        with refused("40001", "retention has just been changed"):
            block.execute("COMMIT")
        assert cluster.sql("SHOW CREATE TABLE t") == definition
        block.execute("ALTER TABLE t SET (retention = '1 day', retention_column = 'at', retention_timezone = 'UTC')")
        block.execute(f"BEGIN; ALTER TABLE t {LENGTHEN}; ALTER TABLE t {ADD_A_ZONE}; COMMIT")
    assert all(part in cluster.value("SHOW CREATE TABLE t") for part in ["90 days", "New_York"])
