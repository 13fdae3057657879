"""Schemas and `search_path`, against PostgreSQL."""

import subprocess

import psycopg
import pyarrow
import pytest

from harness import Stream, outcome, refused
from harness.postgres import Lookalike, program

SCRIPT = """
CREATE SCHEMA sales; CREATE SCHEMA sales; CREATE SCHEMA IF NOT EXISTS sales; CREATE SCHEMA "Big Co"; CREATE SCHEMA pg_mine
CREATE TABLE nowhere.t (id int); CREATE TABLE t (id int); CREATE TABLE "sales.t" (id int); CREATE TABLE sales.t (id serial PRIMARY KEY, n int)
INSERT INTO t VALUES (1); INSERT INTO "sales.t" VALUES (2); INSERT INTO sales.t (n) VALUES (3), (4) RETURNING t.n
INSERT INTO sales.t VALUES (1, 5) ON CONFLICT ON CONSTRAINT t_pkey DO UPDATE SET n = t.n + 10; UPDATE sales.t SET n = t.n + 1
SELECT * FROM t; SELECT * FROM "sales.t"; SELECT sales.t.n, t.id FROM sales.t; SELECT * FROM nowhere.t
SET search_path = nowhere, sales, public; SELECT current_schema()::text, current_schemas(true)::text; SELECT * FROM t; SELECT * FROM public.t
CREATE VIEW v AS SELECT t.n, p.id FROM t, public.t p; CREATE MATERIALIZED VIEW "Big Co".m AS SELECT sum(n) FROM v; CREATE INDEX ON t (n)
SELECT 't'::regclass::text, 'public.t'::regclass::text, '"Big Co".m'::regclass::text; CREATE TABLE "sales.t" (other text)
RESET search_path; SELECT * FROM v; SELECT * FROM sales.v; SELECT * FROM "Big Co".m; SELECT * FROM "sales.t"; SELECT * FROM sales."sales.t"
ALTER TABLE sales.t RENAME TO u; SELECT * FROM sales.v; SELECT * FROM u; ALTER TABLE sales.u ADD COLUMN extra int; SELECT * FROM sales.u
SELECT table_schema::text, table_name::text FROM information_schema.tables WHERE table_schema IN ('public', 'sales')
SELECT schemaname::text, matviewname::text FROM pg_matviews; SELECT indexdef FROM pg_indexes WHERE indexname = 't_n_idx'
SELECT has_table_privilege('sales.u', 'insert'), has_schema_privilege(current_user, 'sales', 'usage')
CREATE SCHEMA "Big"; CREATE SCHEMA big; CREATE SCHEMA "a,""b"; CREATE TABLE "Big".t AS SELECT 'upper'; CREATE TABLE big.t AS SELECT 'lower'
CREATE VIEW path AS SELECT current_schemas(false)::text, to_regclass('t')::text AS found, 't'::regclass::text AS fixed
SELECT set_config('search_path', 'Big', false); SELECT * FROM t; SELECT * FROM public.path; SET search_path = 'Big'; SELECT * FROM t; SHOW search_path
SELECT set_config('search_path', ' "a,""b" , "Big",BIG, big', false); SELECT * FROM t; SELECT * FROM public.path; SET SCHEMA 'Big'; SELECT * FROM t
SET search_path = "$user", "a,""b", Big; SHOW search_path; SELECT * FROM public.path; SET search_path = 'big, public'; SELECT * FROM t
RESET search_path; DROP VIEW path; DROP SCHEMA "Big", big CASCADE
SET search_path = ''; SELECT * FROM t; CREATE TABLE w (id int); SELECT current_schema()::text; SELECT * FROM sales.v; RESET search_path
""".strip()
DROPS = """DROP SCHEMA sales; DROP SCHEMA nowhere; DROP SCHEMA IF EXISTS nowhere, sales CASCADE; SELECT * FROM "Big Co".m; DROP SCHEMA "Big Co"
SELECT nspname::text FROM pg_namespace WHERE nspname ~ '^(public|sales|Big)'; SELECT * FROM t; SELECT * FROM "sales.t" """


def test_schemas_and_the_search_path_work_as_in_postgres(cluster):
    def compare(script):
        for statement in script.replace("\n", ";").split(";"):
            seen = [outcome(connection, statement) for connection in [ours, theirs]]
            assert seen[0].sqlstate == seen[1].sqlstate, (statement, seen)
            assert sorted(seen[0].rows or [], key=str) == sorted(seen[1].rows or [], key=str), statement

    with Lookalike() as postgres, cluster.connect() as ours, psycopg.connect(postgres.url, autocommit=True) as theirs:
        compare(SCRIPT)
        for command in [r"\dt sales.*", r"\dt", r"\d sales.v"]:
            shown = [subprocess.check_output([program("psql"), "-XA", url, "-c", command]) for url in [cluster.workers[0].sql, postgres.url]]
            assert shown[0] == shown[1], command
        assert cluster.sql('VERIFY MATERIALIZED VIEW "Big Co".m') == []
        compare(DROPS)


@pytest.fixture
def two_schemas(oracle):
    oracle.postgres.execute("DROP SCHEMA IF EXISTS live, archive CASCADE")
    for schema, rows in {"live": "(1, 10), (2, 20), (3, 30)", "archive": "(1, 11), (4, 40)"}.items():
        create = [f"CREATE SCHEMA {schema}", f"CREATE TABLE {schema}.orders (id int PRIMARY KEY, total int)"]
        oracle.run(*create, f"INSERT INTO {schema}.orders VALUES {rows}")
    return oracle


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id FROM live.orders WHERE NOT EXISTS (SELECT 1 FROM archive.orders WHERE archive.orders.id = live.orders.id)",
        "SELECT id, (SELECT max(total) FROM archive.orders WHERE id = live.orders.id) FROM live.orders",
        "SELECT live.orders.total, archive.orders.total FROM live.orders JOIN archive.orders USING (id)",
    ],
    ids=["NOT EXISTS", "a subquery's value", "a join"],
)
def test_a_schema_before_a_column_says_which_table_is_meant(two_schemas, query):
    two_schemas.same_as_read_and_view(query)


def test_a_delete_that_tests_another_schemas_column_is_refused(two_schemas):
    two_schemas.same("DELETE FROM live.orders WHERE archive.orders.id = 1")


def test_a_qualifier_finds_only_what_it_finds_in_postgres(two_schemas, subtests):
    for statement in [
        "SELECT orders.id FROM live.orders, archive.orders",
        "SELECT orders.* FROM live.orders, archive.orders",
        "SELECT archive.orders.*, live.orders.id FROM live.orders, archive.orders",
        "SELECT (SELECT count(*) FROM archive.orders WHERE (id, total - 1) IN (SELECT live.orders.*)) FROM live.orders",
        "SELECT live.orders.id FROM live.orders orders",
        "SELECT live.orders.nothing FROM live.orders",
        "SELECT 1 FROM live.orders, live.orders",
        "SELECT 1 FROM live.orders, archive.orders orders",
        "WITH orders AS (SELECT 1 AS id) SELECT live.orders.id FROM orders",
        "SELECT pg_catalog.pg_namespace.nspname::text FROM pg_namespace WHERE nspname = 'live'",
        "UPDATE live.orders SET total = archive.orders.total",
        "UPDATE live.orders SET total = live.orders.total + 1 RETURNING live.orders.*",
        "DELETE FROM live.orders WHERE id = 1 RETURNING archive.orders.id",
        "INSERT INTO live.orders VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET total = archive.orders.total",
        "INSERT INTO live.orders VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET total = live.orders.total + excluded.id",
        "SELECT * FROM live.orders",
    ]:
        with subtests.test(statement):
            two_schemas.same(statement)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT live.orders.total AS a, archive.orders.total AS b FROM live.orders JOIN archive.orders USING (id)",
        "SELECT count(*) FROM live.orders, archive.orders",
        "SELECT orders.id, (SELECT max(orders.total) FROM archive.orders WHERE id = live.orders.id) AS orders_1 FROM live.orders",
        "SELECT (SELECT live.orders.total FROM archive.orders AS orders LIMIT 1) AS own, live.orders.* FROM live.orders",
    ],
    ids=["a join", "no qualifiers", "a subquery", "an alias"],
)
def test_views_tell_namesakes_apart_after_renames(two_schemas, query):
    two_schemas.run(f"CREATE VIEW plain AS {query}")
    two_schemas.create_views({"kept": query})
    two_schemas.cluster.await_ready("kept")
    for rename in ["live.orders RENAME TO sales", "archive.orders RENAME TO sales", "live.sales RENAME TO orders"]:
        two_schemas.run(f"ALTER TABLE {rename}", "SELECT * FROM plain")
        assert two_schemas.cluster.sql("VERIFY MATERIALIZED VIEW kept") == []
        two_schemas.run(two_schemas.cluster.value("SELECT pg_get_viewdef('plain')"))


@pytest.mark.parametrize(
    "query",
    [
        "SELECT live.orders.total FROM live.orders ORDER BY live.orders.total",
        "SELECT DISTINCT ON (live.orders.id + 1) live.orders.id + 1 AS next FROM live.orders",
        "SELECT id, (SELECT max(id) FROM live.orders) AS last FROM archive.orders ORDER BY (SELECT max(id) FROM live.orders)",
        "SELECT (SELECT max(id) FROM live.orders) AS last FROM archive.orders GROUP BY (SELECT max(id) FROM live.orders)",
        "SELECT (SELECT max(id) FROM live.orders) AS last FROM archive.orders GROUP BY 1 HAVING (SELECT max(id) FROM live.orders) > 0",
    ],
    ids=["ORDER BY", "DISTINCT ON", "a subquery in ORDER BY", "GROUP BY", "HAVING"],
)
def test_an_expression_that_a_view_repeats_follows_a_rename_each_time(two_schemas, query):
    two_schemas.run(f"CREATE VIEW plain AS {query}")
    two_schemas.create_views({"kept": query})
    two_schemas.cluster.await_ready("kept")
    two_schemas.run("ALTER TABLE live.orders RENAME TO sales", "SELECT * FROM plain")
    two_schemas.run("CREATE TABLE live.orders (id int)", "SELECT * FROM plain")
    assert two_schemas.cluster.sql("VERIFY MATERIALIZED VIEW kept") == []


def test_a_regclass_in_a_view_follows_the_rename_of_its_table(oracle):
    oracle.run("CREATE TABLE items (id int)", "CREATE VIEW shown AS SELECT 'items'::regclass::text AS name, 'it''s' AS other")
    oracle.run("ALTER TABLE items RENAME TO \"it's\"", "CREATE TABLE items (id int)", "SELECT * FROM shown")
    assert oracle.same("DROP TABLE \"it's\"").sqlstate == "2BP01"


def test_streams_replacements_and_restarts_keep_to_their_schema(cluster):
    long = "s" * 63
    cluster.sql(f"CREATE SCHEMA {long}", f"SET search_path = {long}", "CREATE TABLE t (id bigint PRIMARY KEY)", "CREATE TABLE public.t (id bigint)")
    stream = Stream(cluster, f"{long}.t", pyarrow.schema({"id": pyarrow.int64()}))
    stream.send(1, [(7,)])
    stream.await_offset(1)
    views = [f"CREATE {how} MATERIALIZED VIEW v AS SELECT {what} FROM t" for how, what in [("", "id"), ("OR REPLACE", "id + 1")]]
    cluster.sql(f"SET search_path = {long}", *views, "CREATE TABLE copy AS SELECT * FROM v")
    cluster.kill()
    cluster.start()
    assert cluster.sql(f"SELECT * FROM {long}.v UNION ALL SELECT * FROM {long}.copy UNION ALL SELECT * FROM t") == [(8,), (8,)]
    assert cluster.view(f"{long}.v").state == "ready"
    with refused("0A000"):
        cluster.sql("DROP SCHEMA public CASCADE")
