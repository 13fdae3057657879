"""Schemas and `search_path`, against PostgreSQL."""

import subprocess

import psycopg
import pyarrow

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
