"""A view that an earlier release planned wrongly is right after the upgrade, or has failed and says what to do."""

from harness import Upstream, outcome, patiently, until
from harness.following import catch_up
from harness.releases import first_release, previous_release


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
