"""A followed table gives PostgreSQL's answer or an error, whatever its types are and whatever DDL it meets."""

import pytest

from harness import Upstream, refused, until
from harness.following import agree, await_error, catch_up

#: Too large and too random to be stored inline, so the log omits it from an update that keeps it.
TOASTED = "(SELECT string_agg(md5(i::text), '') FROM generate_series(1, 300) i)"


@pytest.fixture
def upstream():
    with Upstream() as database:
        yield database


def follow(cluster, upstream, *tables):
    cluster.sql("SET background_ddl = true", *(f"CREATE TABLE {name} {upstream.source(name)}" for name in tables))
    catch_up(cluster, upstream)


def test_types_that_seamline_lacks_give_postgresqls_answer_or_an_error(cluster, upstream):
    upstream.sql(
        "CREATE TYPE mood AS ENUM ('sad', 'ok', 'happy'); CREATE DOMAIN cents AS int; CREATE DOMAIN price AS cents",
        """CREATE TABLE t (id numeric PRIMARY KEY, c char(5), m mood, p price, w text COLLATE "en-x-icu", ip inet)""",
        "INSERT INTO t VALUES (9, 'US', 'sad', 9, 'a', '::1'), (10, 'DE', 'happy', 10, 'B', '10.0.0.1')",
    )
    follow(cluster, upstream, "t")
    cluster.sql(f"CREATE TABLE listed (id text PRIMARY KEY, m text) {upstream.source('t')}")
    agree(
        cluster,
        upstream,
        "SELECT c, m, p, w FROM t WHERE c = 'US' AND m IN ('sad', 'ok') AND w = 'a'",
        "SELECT c, m, count(*), max(p) FROM t GROUP BY c, m",
        """SELECT max(m::text), min(c::text) || '.' AS c, min(w COLLATE "C") FROM t""",
        "SELECT min(ip::text), max(id::text::int) FROM t",
    )
    for query in ["max(m) FROM t", "max(m) FROM listed", "* FROM t ORDER BY w", "id > '9' FROM t", "c LIKE 'US' FROM t"]:
        with refused("0A000", "is not supported for type upstream_"):
            cluster.sql(f"SELECT {query}")
    cluster.sql(f"CREATE TABLE in_c {upstream.source('t')[:-1]}, collation = 'C')")
    assert cluster.value("SELECT min(w) FROM in_c") == "B"


def test_a_value_that_cannot_be_held_fails_reads_until_it_is_gone(cluster, upstream):
    upstream.sql(
        "CREATE TABLE t (id int PRIMARY KEY, day date, list int[], big text)",
        "CREATE TABLE bag (day date); ALTER TABLE bag REPLICA IDENTITY FULL",
        f"INSERT INTO t VALUES (1, 'infinity', NULL, {TOASTED}), (2, '2024-01-01', NULL, '')",
    )
    follow(cluster, upstream, "t", "bag")
    cluster.create_view("v", "SELECT count(*), count(day) AS days, sum(length(big)) FROM t")
    cluster.await_ready("v")

    def fails(saying, *relations):
        catch_up(cluster, upstream)
        for relation in relations:
            with refused("22000", saying):
                cluster.sql(f"SELECT count(*) FROM {relation}")

    fails('column "day" of the row {"id":"1"}', "t", "v")
    with refused("42809"):
        cluster.sql("DELETE FROM t_rejected")
    cluster.kill()
    cluster.start()
    wide = "(SELECT array_agg(ARRAY[hashint4(i)]) FROM generate_series(1, 3000) i)"
    upstream.sql(f"UPDATE t SET day = NULL, list = {wide} WHERE id = 1", "UPDATE t SET id = 3 WHERE id = 1")
    fails('column "list" of the row {"id":"3"}', "t", "v")
    upstream.sql("UPDATE t SET list = '{1}'", "INSERT INTO bag VALUES ('infinity'), ('infinity'), (NULL)")
    agree(cluster, upstream, "SELECT * FROM t")
    assert cluster.sql("SELECT * FROM v") == [(2, 1, 9600)]

    upstream.sql("DELETE FROM bag WHERE ctid = '(0,1)'")
    fails('column "day" of a row', "bag")
    upstream.sql("UPDATE bag SET day = '2024-01-01' WHERE day = 'infinity'", "UPDATE t SET day = '-infinity'")
    agree(cluster, upstream, "SELECT * FROM bag")
    upstream.sql("TRUNCATE t")
    agree(cluster, upstream, "SELECT * FROM t")


def test_ddl_that_changes_values_behind_the_log_stops_the_table_before_it_moves_on(cluster, upstream):
    changes = {
        "converted": ("ALTER TABLE {} ALTER n TYPE int USING n * 100", "rewritten"),
        "relabeled": ("ALTER TYPE {}_mood RENAME VALUE 'a' TO 'b'", "label"),
        "replaced": ("ALTER TABLE {} DROP n, ADD n int DEFAULT 7", "dropped or renamed"),
        "inherited": ("CREATE TABLE child () INHERITS ({})", "inherit"),
    }
    for name in changes:
        upstream.sql(f"CREATE TYPE {name}_mood AS ENUM ('a'); CREATE TABLE {name} (id int PRIMARY KEY, n int, m {name}_mood)")
        upstream.sql(f"INSERT INTO {name} VALUES (1, 1, 'a')")
    follow(cluster, upstream, *changes)
    for name, (change, saying) in changes.items():
        upstream.sql(f"{change.format(name)}; INSERT INTO {name} VALUES (2)")
        catch_up(cluster, upstream)
        with refused("55000", saying):
            cluster.sql(f"SELECT * FROM {name}")


def test_ddl_that_changes_no_value_stops_nothing(cluster, upstream):
    upstream.sql(
        "CREATE TYPE mood AS ENUM ('a'); CREATE TABLE t (id int PRIMARY KEY, unused int, v varchar(5), m mood)",
        "INSERT INTO t VALUES (1, 1, 'short', 'a'); ALTER TABLE t ADD n int DEFAULT 7",
    )
    cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY, v varchar(5), m text, n int) {upstream.source('t')}")
    for change in [
        "ALTER TABLE t ALTER v TYPE varchar(50); INSERT INTO t (id, v) VALUES (2, 'no longer short')",
        "ALTER TABLE t DROP unused, ALTER v SET NOT NULL",
        "VACUUM FULL t",
        "ALTER TYPE mood ADD VALUE 'b' BEFORE 'a'",
        "UPDATE t SET m = 'b' WHERE id = 1; ALTER TABLE t ADD extra float8 DEFAULT random()",
    ]:
        upstream.sql(change)
        agree(cluster, upstream, "SELECT id, v, m, n FROM t")


def test_a_table_whose_updates_would_fail_is_never_published(cluster, upstream):
    upstream.sql(
        "CREATE TABLE keyless (n int); CREATE TABLE deferred (n int PRIMARY KEY DEFERRABLE)",
        "CREATE TABLE anonymous (n int PRIMARY KEY); ALTER TABLE anonymous REPLICA IDENTITY NOTHING",
        "CREATE TABLE t (n int PRIMARY KEY)",
    )
    for name in ["keyless", "deferred", "anonymous"]:
        with refused("22023", f"ALTER TABLE public.{name} REPLICA IDENTITY FULL"):
            follow(cluster, upstream, name)
        upstream.sql(f"UPDATE {name} SET n = 1")

    follow(cluster, upstream, "t")
    upstream.sql("ALTER TABLE t DROP CONSTRAINT t_pkey")
    assert "has no key" in await_error(cluster, "t", "stopped")
    until(lambda: not upstream.sql("TABLE pg_publication_tables"), "it is no longer published")
    upstream.sql("UPDATE t SET n = 1")
