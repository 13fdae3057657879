"""How a team ships its definitions: with dbt, by swapping schemas, and from a dump. And the SQL that those take."""

import contextlib
import json
import os
import re
import signal
import threading
from decimal import Decimal
from urllib.parse import urlsplit

import psycopg

from clients.test_tools import SCHEMA, TOOLS, run
from harness import in_background, outcome, patiently, refused, until
from harness.oracle import assert_same
from harness.postgres import Lookalike, program

RELATIONS = (
    "SELECT relname FROM pg_class WHERE relnamespace::regnamespace::text NOT IN ('pg_catalog', 'seamline') ORDER BY 1"
)


@contextlib.contextmanager
def always_readable(cluster, query, **login):
    """Repeats a query meanwhile, which must never fail. Gives the list of its answers."""
    answers, is_over = [], threading.Event()

    def read(connection):
        while not is_over.wait(0.01):
            answers.append(connection.execute(query).fetchone())
        answers.append(connection.execute(query).fetchone())

    with psycopg.connect(cluster.workers[1].sql, autocommit=True, **login) as connection:
        answers.append(connection.execute(query).fetchone())
        reading = in_background(read, connection)
        try:
            yield answers
        finally:
            is_over.set()
            reading.result()


def test_dbt_builds_and_rebuilds_every_kind_of_model_as_an_ordinary_user(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("PGPASSWORD", "secret")
    cluster.sql(SCHEMA, "CREATE USER seamline PASSWORD 'secret' ROLE admin")
    cluster.sql("""CREATE ROLE dbt LOGIN PASSWORD 'secret'; CREATE ROLE ana LOGIN PASSWORD 'secret'; CREATE ROLE bob;
        GRANT CREATE ON DATABASE seamline TO dbt; GRANT SELECT ON items TO dbt;
        ALTER DEFAULT PRIVILEGES FOR ROLE dbt GRANT USAGE ON SCHEMAS TO PUBLIC""")
    target = {
        "SEAMLINE_PORT": str(urlsplit(cluster.workers[0].sql).port),
        "SEAMLINE_USER": "dbt",
        "SEAMLINE_SCHEMA": "shop",
    }
    environment = os.environ | target | {"DBT_TARGET_PATH": str(tmp_path), "DBT_LOG_PATH": str(tmp_path)}
    models = ["best", "by_region", "dear", "price_history", "priced", "prices", "regions", "revenue", "stock"]

    def dbt(*words, **variables):
        run("dbt", *words, "--vars", json.dumps(variables), cwd=TOOLS / "dbt", env=environment)

    def readable_by(user):
        own = "SELECT relname FROM pg_class WHERE relnamespace = 'shop'::regnamespace AND relkind <> 'i'"
        return [name for (name,) in cluster.sql(f"{own} AND has_table_privilege('{user}', oid, 'SELECT') ORDER BY 1")]

    dbt("build", readers=["ana", "bob"])
    assert readable_by("bob") == models
    cluster.sql(
        "UPDATE items SET price = 25 WHERE id = 2; DELETE FROM items WHERE id = 3",
        "INSERT INTO items VALUES ('south', 4, 30)",
    )
    dbt("build", readers=["ana"], least=1)
    # dbt revokes nothing on a materialized view that it only refreshes.
    assert (readable_by("ana"), readable_by("bob")) == (models, ["stock"])
    assert cluster.sql("SELECT id, price FROM shop.prices WHERE added IS NULL ORDER BY 1") == [
        (1, Decimal("2.5")),
        (2, 25),
        (3, None),
        (4, 30),
    ]
    history = cluster.sql("SELECT id, price, dbt_valid_to IS NULL FROM shop.price_history WHERE id > 1 ORDER BY 1, 2")
    assert history == [(2, 20, False), (2, 25, True), (3, None, False), (4, 30, True)]

    with always_readable(
        cluster, "SELECT s.count, sum(r.count) FROM shop.stock s, shop.by_region r GROUP BY 1", user="ana"
    ) as answers:
        dbt("build", "--full-refresh", readers=["ana"])
    assert set(answers) == {(3, 3)} and readable_by("seamline") == readable_by("ana") == models
    assert cluster.sql("SELECT tablename FROM pg_indexes WHERE schemaname = 'shop' ORDER BY 1") == [
        ("by_region",),
        ("stock",),
    ]

    dbt("docs", "generate")
    prices = json.loads((tmp_path / "catalog.json").read_text())["nodes"]["model.shop.prices"]
    described = prices["metadata"]["owner"], prices["metadata"]["comment"], prices["columns"]["price"]["comment"]
    assert described == ("dbt", "Each item's latest price", "In pounds")


def test_schemas_are_swapped_with_no_read_failing(cluster):
    cluster.sql("CREATE TABLE t AS SELECT 1 AS n")

    def build(schema, version):
        cluster.sql(f"""CREATE SCHEMA {schema}; SET search_path = {schema}, public;
        CREATE TABLE notes AS SELECT {version} AS a;
            CREATE MATERIALIZED VIEW m AS SELECT n * {version} AS b FROM t; CREATE INDEX ON m (b);
            CREATE VIEW v AS SELECT {schema}.notes.a, b FROM {schema}.notes, m""")

    build("live", 1)
    swap = ["ALTER SCHEMA live RENAME TO old", "ALTER SCHEMA next RENAME TO live"]
    with always_readable(cluster, "SELECT * FROM live.v, live.m") as answers:
        for version, statements in (2, ["BEGIN", *swap, "COMMIT"]), (3, ["; ".join(swap)]):
            build("next", version)
            cluster.sql("BEGIN", *swap, "ROLLBACK", *statements, "DROP SCHEMA old CASCADE")
    assert answers == sorted(answers) and set(answers) == {(n, n, n) for n in (1, 2, 3)}
    assert cluster.sql("INSERT INTO t VALUES (2)", "VERIFY MATERIALIZED VIEW live.m") == []
    assert cluster.sql("ALTER TABLE live.notes SET SCHEMA public", "SELECT sum(a) FROM live.v") == [(6,)]


def test_a_block_builds_its_views_aside_and_commits_all_or_nothing(cluster):
    cluster.sql(
        "CREATE TABLE t AS SELECT generate_series(1, 3) AS n", "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t"
    )
    block = [
        "CREATE MATERIALIZED VIEW next AS SELECT sum(n) FROM t",
        "COMMENT ON MATERIALIZED VIEW next IS 'new'",
        "CREATE INDEX by_sum ON next (sum)",
        "CREATE MATERIALIZED VIEW other AS SELECT max(n) FROM t",
        "DROP MATERIALIZED VIEW v",
        "ALTER MATERIALIZED VIEW next RENAME TO v",
        "CREATE TABLE u AS SELECT * FROM v",
        "CREATE INDEX on_u ON u (sum)",
        "INSERT INTO t VALUES (4)",
    ]
    with cluster.connect() as connection:
        for end, names, value in ("ROLLBACK", "t v", 3), ("COMMIT", "by_sum on_u other t u v", 10):
            for statement in ["BEGIN", *block]:
                connection.execute(statement, binary=end == "COMMIT")
            assert cluster.sql("SELECT *, to_regclass('other') FROM v") == [(3, None)]
            connection.execute(end)
            assert cluster.value("SELECT * FROM v") == value
            until(
                lambda names=names: [name for (name,) in cluster.sql(RELATIONS)] == names.split(),
                "nothing else is left",
            )
        until(lambda: cluster.value("SELECT bool_and(indisvalid) FROM pg_index"), "the indexes are built")
        assert cluster.sql("SELECT * FROM u WHERE sum = 6 UNION ALL SELECT * FROM v WHERE sum = 10 ORDER BY 1") == [
            (6,),
            (10,),
        ]

        connection.execute(
            "BEGIN; DROP MATERIALIZED VIEW v; SET LOCAL backfill_rate_limit = 0; SET LOCAL statement_timeout = '1s'"
        )
        with refused("57014"):
            connection.execute("CREATE MATERIALIZED VIEW v AS SELECT n + 1 FROM t")
        connection.execute("COMMIT")
    until(lambda: len(cluster.sql(RELATIONS)) == 6, "the unfinished view is gone")
    assert cluster.value("SELECT * FROM v") == 10

    paused = "BEGIN", "SET backfill_rate_limit = 0", "DROP MATERIALIZED VIEW v"
    building = in_background(cluster.sql, *paused, "CREATE MATERIALIZED VIEW v AS SELECT n + 2 FROM t", "COMMIT")
    until(lambda: len(cluster.sql(RELATIONS)) == 7, "the view is being built")
    cluster.stop(cluster.workers[2], signal.SIGKILL)
    with refused("57P03"):
        building.result()
    assert len(patiently(cluster.sql, "FLUSH", RELATIONS)) == 6 and cluster.value("SELECT * FROM v") == 10


def test_a_block_conflicts_with_the_drop_of_a_table_that_its_new_view_reads(cluster):
    cluster.sql("CREATE TABLE t AS SELECT 1 AS n", "CREATE TABLE u (n int)")
    paused = "BEGIN", "SET backfill_rate_limit = 0", "DROP TABLE u"
    building = in_background(cluster.sql, *paused, "CREATE MATERIALIZED VIEW v AS SELECT n FROM t", "COMMIT")
    until(lambda: len(cluster.sql(RELATIONS)) == 3, "the view is being built")
    cluster.sql("DROP TABLE t CASCADE")
    with refused("40001"):
        building.result()
    assert cluster.sql(RELATIONS) == [("u",)]


def test_a_block_indexes_the_tables_that_it_creates_and_alters(cluster):
    create = "CREATE TABLE t (id int PRIMARY KEY, a int); INSERT INTO t VALUES (1, 1); CREATE INDEX by_a ON t (a)"
    alter = "ALTER TABLE t ADD b int DEFAULT 5; CREATE INDEX by_b ON t (b); ALTER TABLE t ADD c int"
    undo = "CREATE TABLE u (a int); CREATE INDEX ON u (a); DROP TABLE u; CREATE INDEX i ON t (c); DROP INDEX i"
    for block in create, f"{alter}; INSERT INTO t VALUES (2, 1, 6, 7)", undo:
        cluster.sql(f"BEGIN; {block}; COMMIT")
    until(lambda: cluster.sql("SELECT count(*), bool_and(indisvalid) FROM pg_index") == [(3, True)], "they are built")
    assert cluster.sql("SELECT * FROM t WHERE a = 1 ORDER BY 1") == [(1, 1, 5, None), (2, 1, 6, 7)]
    assert cluster.sql("SELECT id FROM t WHERE b = 5") == [(1,)]
    assert "by_b" in str(cluster.sql("EXPLAIN SELECT id FROM t WHERE b = 5"))


def test_temporary_tables_are_their_sessions_own_and_end_with_it(cluster, oracle):
    oracle.run("CREATE TABLE t AS SELECT 1 AS n")
    script = """CREATE TEMP TABLE t AS SELECT 2 AS n; CREATE TEMPORARY TABLE k (id serial PRIMARY KEY, n int);
        CREATE TEMP TABLE k (a int)
        INSERT INTO k (n) SELECT n FROM t; SELECT * FROM pg_temp.k, t; CREATE INDEX ON k (n);
        CREATE TEMP TABLE public.z (a int)
        BEGIN; CREATE TEMP TABLE gone AS SELECT * FROM k; SELECT * FROM gone; ROLLBACK; SELECT * FROM gone;
        CREATE TABLE kept (a int)
        SELECT relpersistence::text FROM pg_class WHERE oid IN ('t'::regclass, 'kept'::regclass)
        SELECT relname::text FROM pg_class WHERE relnamespace = pg_my_temp_schema() AND relkind = 'r'
        DROP TABLE t; SELECT * FROM t; ALTER TABLE k RENAME TO t; SELECT * FROM t"""
    with cluster.connect() as connection:
        for statement in re.split("[;\n]+", script):
            assert_same(outcome(connection, statement), outcome(oracle.postgres, statement), statement)
        assert cluster.sql("SELECT * FROM t") == [(1,)]
        assert cluster.sql(f"SET search_path = pg_temp_{connection.info.backend_pid}, public", "SELECT * FROM t") == [
            (1,)
        ]
        connection.execute("SET search_path = public, pg_temp")
        assert connection.execute("SELECT * FROM t").fetchall() == [(1,)]
        connection.execute("RESET search_path")
        with refused("0A000", "other sessions"):
            cluster.sql(f"SELECT * FROM pg_temp_{connection.info.backend_pid}.t")
        with refused("0A000", "temporary"):
            connection.execute("CREATE MATERIALIZED VIEW v AS SELECT * FROM t")
        connection.execute("DISCARD ALL")
        assert connection.execute("SELECT * FROM t").fetchall() == [(1,)]
        connection.execute("CREATE TEMP TABLE again (a int)")
        stored = "SELECT name FROM seamline.storage ORDER BY 1"
        assert len(cluster.sql(stored)) == 3
    until(lambda: cluster.sql(stored) == [("kept",), ("t",)], "its tables are dropped")

    with contextlib.closing(cluster.connect()) as connection:
        connection.execute("CREATE TEMP TABLE orphan (a int)")
        cluster.kill()
    cluster.start()
    cluster.sql("FLUSH", "CREATE TEMP TABLE next (a int)")
    until(lambda: cluster.sql(stored) == [("kept",), ("t",)], "a dead worker's tables are swept")


def test_updates_and_deletes_read_other_rows_as_in_postgres(cluster, oracle):
    columns = "n int, note varchar(3), price numeric(6, 2), at timestamptz, tags text[], extra jsonb, weight float8"
    rows = "SELECT g, nullif(g % 7, 0), 'a' FROM generate_series(1, 300) g"
    oracle.run(f"CREATE TABLE keyed (id int PRIMARY KEY, {columns})", f"CREATE TABLE bag (id int, {columns})")
    oracle.run("CREATE TABLE s AS SELECT g * 3 AS id, nullif(g % 5, 0) AS d FROM generate_series(1, 50) g")
    changes = """UPDATE @ SET n = n + d, price = d / 3.0 FROM s WHERE s.id = @.id
        UPDATE @ SET at = '2025-01-01 10:00:00.5+02', weight = d / 7.0 FROM s WHERE s.id = @.id
        UPDATE @ AS x SET tags = ARRAY[d::text, 'a "b", c', ''] FROM s WHERE s.id = x.id + 1
        UPDATE @ AS x SET extra = jsonb_build_object('d', d) FROM s WHERE s.id = x.id + 1
        UPDATE @ SET n = (SELECT max(d) FROM s WHERE s.id < @.id) WHERE id < 20;
        UPDATE @ SET note = 'b' FROM s WHERE d = n
        UPDATE @ SET note = 'too long' FROM s WHERE d = n; UPDATE @ SET n = 1 / (d - 1) FROM s WHERE s.id = @.id;
        UPDATE @ SET n = id FROM s
        UPDATE @ SET id = @.id + 1000 FROM s WHERE s.id = @.id AND d = 2; UPDATE @ SET id = 1 WHERE id = (SELECT 2);
        UPDATE @ SET note = (SELECT 'c')
        DELETE FROM @ WHERE n NOT IN (SELECT d FROM s); DELETE FROM @ WHERE (id, n) IN (SELECT id + 1, d FROM s)
        DELETE FROM @ USING s, s AS z WHERE @.id = s.id AND z.id = s.id * 2;
        DELETE FROM @ a USING @ b WHERE a.n = b.n AND a.id > b.id + 250
        DELETE FROM @ WHERE NOT EXISTS (SELECT FROM s WHERE d = n) AND id > 200;
        DELETE FROM @ WHERE id IN (SELECT id FROM @ ORDER BY id LIMIT 4)"""
    with cluster.connect() as connection:
        for table, copies in ("keyed", 1), ("bag", 2):
            oracle.run(*[f"INSERT INTO {table} {rows}"] * copies)
            for change in re.split("[;\n]+", changes.replace("@", table)):
                own = (
                    f"INSERT INTO {table} VALUES (0, 1)",
                    "INSERT INTO s VALUES (0, 4)",
                    change,
                    f"SELECT * FROM {table}",
                )
                for statement in "BEGIN", *own, "ROLLBACK", change, f"SELECT * FROM {table}":
                    assert_same(outcome(connection, statement), outcome(oracle.postgres, statement), statement)

    oracle.run("CREATE TABLE padded (b bpchar)", "INSERT INTO padded VALUES ('a'), ('a '), (NULL)")
    oracle.run("DELETE FROM padded USING (SELECT 1) s WHERE octet_length(b) = 2")

    cluster.sql("INSERT INTO keyed VALUES (3, 0)")
    increments = ["UPDATE keyed SET n = n + d FROM s WHERE s.id = keyed.id AND s.id = 3"] * 4
    for client in [in_background(cluster.sql, *increments) for _ in range(3)]:
        client.result()
    assert cluster.value("SELECT n FROM keyed WHERE id = 3") == 12


def test_a_dump_recreates_the_definitions_here_and_in_postgres(mock, launch):
    mock.create("events", 1)
    original, copy = launch(workers=1), launch(workers=1)
    roles = 'CREATE ROLE team; CREATE ROLE "Ana B"'
    original.sql(
        roles,
        SCHEMA,
        """CREATE SCHEMA s AUTHORIZATION team;
        CREATE TABLE s.first (id serial CONSTRAINT own PRIMARY KEY, at timestamptz);
        CREATE VIEW s.a_view (x) AS SELECT * FROM s.first, totals; ALTER TABLE s.first RENAME TO log;
        ALTER TABLE s.log ADD n int;
        CREATE MATERIALIZED VIEW s.m AS SELECT count(x) FROM s.a_view;
        CREATE INDEX narrow ON items (added) INCLUDE (price);
        ALTER MATERIALIZED VIEW s.m OWNER TO "Ana B"; GRANT SELECT, INSERT ON items, s.m TO team WITH GRANT OPTION;
        GRANT USAGE ON SCHEMA s TO PUBLIC;
        ALTER DEFAULT PRIVILEGES FOR ROLE team IN SCHEMA s GRANT SELECT ON TABLES TO "Ana B";
        COMMENT ON VIEW cheap IS 'it''s cheap'; COMMENT ON COLUMN s.log.n IS 'n'; COMMENT ON SCHEMA s IS 's'""",
    )

    def dump(url):
        return "\n".join(line for line in run(program("pg_dump"), "-s", url).splitlines() if "restrict " not in line)

    def restore(script, url):
        run(program("psql"), "-X", "-v", "ON_ERROR_STOP=1", url, input=f"{roles};\n{script}")

    def described(url):
        commands = [r"\d s.log", r"\d items", r"\d s.a_view", r"\dp s.m", r"\dp items", r"\dn+ s", r"\ddp", r"\dm s.*"]
        return run(
            program("psql"), "-XA", url, *(f"-c{it}" for it in commands), "-cSELECT obj_description('cheap'::regclass)"
        )

    with Lookalike() as postgres:
        # A serial column has no sequence of its own here.
        restore(
            dump(original.workers[0].sql).replace(
                "CREATE TABLE s.log", "CREATE SEQUENCE s.log_id_seq; CREATE TABLE s.log"
            ),
            postgres.url,
        )
        expected = described(postgres.url)
    assert described(original.workers[0].sql).replace("first_id", "log_id") == expected

    original.sql("ALTER TABLE s.log SET (retention = '90 days', retention_column = 'at')")
    original.sql("CREATE VIEW local WITH (timezone = 'Asia/Tokyo') AS SELECT timestamptz '2025-01-01' AS at")
    original.sql(
        "SET background_ddl = on",
        f"CREATE TABLE feed (n int) {mock.source('events', format='json')}",
    )
    restore(script := dump(original.workers[0].sql), copy.workers[0].sql)
    assert (dump(copy.workers[0].sql), described(copy.workers[0].sql)) == (script, expected)
    for query in "SHOW CREATE TABLE feed", "SELECT * FROM local", "INSERT INTO s.log (n) VALUES (5) RETURNING *":
        assert copy.sql(query) == original.sql(query)
    assert "retention = '90 days'" in copy.value("SHOW CREATE TABLE s.log")
    assert copy.sql("INSERT INTO items VALUES ('north', 1)", "SELECT * FROM s.m") == [(1,)]
