"""A view that an earlier release planned wrongly is right after the upgrade, or has failed and says what to do."""

from harness import Upstream, outcome, patiently, team, until
from harness.following import catch_up
from harness.releases import first_release, previous_release, release_of_format_33


def upgrade(cluster, views):
    for name, query in views.items():
        cluster.sql(f"CREATE MATERIALIZED VIEW {name} AS {query}")
    # If the upgrade built this one again, it would never be ready.
    cluster.sql("ALTER MATERIALIZED VIEW IF EXISTS kept SET backfill_rate_limit = 0")
    cluster.kill()
    cluster.start()
    patiently(cluster.sql, "FLUSH")
    unfinished = "SELECT count(*) FROM seamline.views WHERE state NOT IN ('ready', 'failed')"
    until(lambda: patiently(cluster.value, unfinished) == 0, "all views are built")


def error_of(cluster, view):
    with cluster.connect() as connection:
        return outcome(connection, f"SELECT * FROM {view}").message or ""


def test_a_view_that_lost_a_from(launch):
    with previous_release():
        cluster = launch(workers=1)
    cluster.sql("""CREATE TABLE t ("both" text); CREATE TABLE empty (n int); INSERT INTO t VALUES (' x')""")
    cluster.sql(
        "CREATE VIEW plain AS WITH e AS (SELECT * FROM empty) SELECT * FROM t WHERE EXISTS (SELECT t.both\nFROM e)"
    )
    views = {
        "of_query": "SELECT count(*) FROM plain",
        "of_table": "SELECT * FROM t WHERE EXISTS (SELECT t.both FROM empty)",
        "kept": """SELECT trim(BOTH FROM "both"), "both" FROM t""",
    }
    upgrade(cluster, views)
    assert cluster.value("SELECT * FROM of_query") == 0
    assert cluster.sql("INSERT INTO empty VALUES (1)", "SELECT * FROM of_query") == [(1,)]
    # Nothing has recorded which table that name stood for.
    assert "replace it" in error_of(cluster, "of_table")
    assert cluster.sql(
        f"CREATE OR REPLACE MATERIALIZED VIEW of_table AS {views['of_table']}", "SELECT * FROM of_table"
    ) == [(" x",)]


def test_a_view_whose_function_ordered_text_in_another_collation(launch, stack):
    upstream = stack.enter_context(Upstream())
    upstream.administer(
        "DROP DATABASE app", "CREATE DATABASE app OWNER app TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'tr'"
    )
    upstream.sql('CREATE TABLE t (s text COLLATE "C" PRIMARY KEY)', "INSERT INTO t VALUES ('i')")
    with previous_release():
        cluster = launch(workers=1)
    cluster.sql(
        f"CREATE TABLE t {upstream.source('t')}",
        "CREATE FUNCTION is_early(s text) RETURNS bool RETURN s < 'J'",
        "CREATE FUNCTION twice(s text) RETURNS text RETURN s || s",
    )
    upgrade(
        cluster, {"wrong": "SELECT is_early(s) FROM t", "sound": "SELECT twice(s) FROM t", "kept": "SELECT * FROM t"}
    )
    assert "replace it" in error_of(cluster, "wrong")
    assert cluster.value("SELECT * FROM sound") == "ii"


def test_a_view_of_the_first_release_on_xml_or_on_the_order_of_jsonb(launch, stack):
    upstream = stack.enter_context(Upstream())
    upstream.administer(
        "DROP DATABASE app", "CREATE DATABASE app OWNER app TEMPLATE template0 ENCODING LATIN1 LOCALE 'C'"
    )
    upstream.sql(
        "CREATE TABLE t (id int PRIMARY KEY, x xml, j jsonb)",
        """INSERT INTO t VALUES (1, '<?xml version="1.0"?><a/>', '{"\u00e9": 1, "ab": 2}')""",
    )
    with first_release():
        cluster = launch(workers=1)
    cluster.sql(f"CREATE TABLE t {upstream.source('t')}")
    views = {"as_text": "SELECT x::text FROM t", "ordered": """SELECT j > '{"ab": 1, "c": 1}' FROM t"""}
    upgrade(cluster, views | {"whole": "SELECT x FROM t"})
    catch_up(cluster, upstream)
    assert "list the column as text" in error_of(cluster, "as_text")
    assert "the order of the keys" in error_of(cluster, "ordered")
    assert cluster.value("SELECT * FROM whole") == "<a/>"


def test_the_views_that_format_33_had_wrong(launch):
    with release_of_format_33():
        cluster = launch(workers=1)
    cluster.sql(
        """CREATE TABLE t (id int PRIMARY KEY, n int, s text COLLATE "C", u text, x float8, at timestamptz);
        INSERT INTO t VALUES (1, 1, 'Évry', 'ǅ', 1, '2020-01-01'), (7, 0, '0x10', 'a', 'NaN', '2020-01-01');
        CREATE TABLE keys (k int PRIMARY KEY); INSERT INTO keys VALUES (1), (2)""",
        "CREATE FUNCTION same(a text, b text) RETURNS boolean LANGUAGE sql AS 'SELECT lower(a) = lower(b)'",
    )
    views = {
        "by_or": "SELECT id, k FROM t JOIN keys ON k = id OR k = 2 / n",
        "by_list": "SELECT id FROM t WHERE NOT EXISTS (SELECT FROM keys WHERE k IN (id, 2 / n))",
        "by_clock": "SELECT id FROM (SELECT * FROM t JOIN keys ON k = id) j WHERE at::date + 2 / n < now()",
        "subtotals": "SELECT id, id + 1.5 AS k FROM t GROUP BY ROLLUP (id, id::numeric + 1.5)",
        "of_function": "SELECT id FROM t WHERE same(s, 'Évry')",
        "of_bytes": "SELECT lower(convert_from(convert_to(s, 'UTF8'), 'UTF8')) FROM t",
        "in_polygon": "SELECT id FROM t WHERE point(x, 1) <@ polygon '((0,0),(4,0),(4,3),(0,3))'",
        "on_earth": "SELECT earth_distance(ll_to_earth(x, 1), ll_to_earth(1, 2)) FROM t",
        "by_letter": "SELECT id FROM t WHERE u ~* 'ǅ'",
        "by_pattern": "SELECT id FROM t WHERE u ~* u",
        "of_hex": "SELECT try_cast(s AS float8) FROM t",
        "of_hex_list": "SELECT try_cast('{' || s || '}' AS float8[]) FROM t",
        "of_hex_array": "SELECT try_cast(ARRAY[s] AS real[]) FROM t",
    }
    kept = "SELECT k, x::real, u ~* '^[a-z]', s::int FROM t JOIN keys ON k = n OR k = id WHERE at > now()"

    def differing():
        with cluster.connect() as connection:
            pairs = {
                name: [outcome(connection, it) for it in (f"SELECT * FROM {name}", query)]
                for name, query in views.items()
            }
        answer = lambda it: it.sqlstate or sorted(it.rows, key=str)  # noqa: E731
        return [name for name, (view, read) in pairs.items() if answer(view) != answer(read)]

    upgrade(cluster, views | {"kept": kept})
    assert differing() == []
    cluster.sql("DELETE FROM t WHERE id = 7")
    assert differing() == []


def test_a_restricted_readers_view_no_longer_tests_hidden_rows(launch, monkeypatch):
    monkeypatch.setenv("PGPASSWORD", team.PASSWORD)
    with release_of_format_33():
        cluster = team.set_up(
            launch(workers=1),
            team.TABLES,
            """CREATE TABLE t (id int, pay int); CREATE TABLE shown (id int);
            INSERT INTO t VALUES (1, 1); INSERT INTO shown VALUES (1);
            CREATE VIEW v AS SELECT * FROM t WHERE id IN (SELECT id FROM shown); GRANT SELECT ON v TO ana""",
        )
    long = "repeat('x', pay)"
    team.log_in(cluster, "ana").execute(
        f"CREATE MATERIALIZED VIEW ana.m AS SELECT id FROM v WHERE length({long} || {long} || {long}) > 0"
    )
    upgrade(cluster, {"kept": "SELECT * FROM v"})
    assert cluster.sql("INSERT INTO t VALUES (2, 60000000)", "SELECT * FROM ana.m") == [(1,)]
