"""The tools that analysts have, each shown the same schema here and in PostgreSQL: they must see the same."""

import os
import subprocess
import uuid
from decimal import Decimal
from pathlib import Path
from urllib.parse import urlsplit

import pandas
import psycopg
import pyarrow
import pytest
import sqlalchemy
from psycopg.types import TypeInfo
from psycopg.types.json import Json, Jsonb

from harness import Stream
from harness.dumps import dump, restore
from harness.postgres import Lookalike, newest, program

TOOLS = Path(__file__).parents[1] / "tools"
SCHEMA = """
CREATE TABLE items (shop varchar(10), id int, price numeric(8,2) DEFAULT 0.5, tags text[], token uuid, extra jsonb,
    added timestamptz, PRIMARY KEY (shop, id));
CREATE TABLE "Notes" (n bigint NOT NULL DEFAULT 7, "select" text, day date, weight float8, raw bytea, span interval);
CREATE VIEW cheap AS SELECT id, price FROM items WHERE price < 10;
CREATE MATERIALIZED VIEW totals AS SELECT shop, count(*) FROM items GROUP BY shop;
CREATE INDEX by_price ON items (price, id);
CREATE INDEX by_count ON totals (count);
INSERT INTO items VALUES ('north', 1, 2.50, '{a,"b c"}', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '{"k": [1]}', 'epoch'),
    ('north', 2, 20, '{}', NULL, NULL, NULL), ('south', 3, NULL, NULL, NULL, '7', NULL)
"""


@pytest.fixture
def urls(cluster):
    """Of Seamline and of PostgreSQL, each with the schema."""
    with Lookalike() as postgres:
        both = [cluster.workers[0].sql, postgres.url]
        for url in both:
            with psycopg.connect(url, autocommit=True) as connection:
                connection.execute(SCHEMA)
        yield both


def run(*command, **options):
    result = subprocess.run(command, capture_output=True, text=True, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


@pytest.mark.parametrize("program", [program, newest], ids=["debian", "newest"])
def test_psql_describes_everything(urls, program):
    commands = [r"\d", r"\dt", r"\dm", r"\dv", r"\di", r"\dt *tem?", r"\d items", r"\d+ items", r'\d+ "Notes"']
    commands += [r"\d cheap", r"\d totals", r"\d items_pkey", r"\d by_price", r"\l seamline", r"\df", r"\dT", r"\ds", r"\dp"]
    commands += [r"\dc", r"\dO", r"\dRs", r"\dX", r"\do", r"\dP+", r"\deu", r"\dl", r"\dx none"]
    for command in commands:
        ours, theirs = [run(program("psql"), "-XA", url, "-c", command) for url in urls]
        assert ours == theirs, command
    for command, shown in {r"\dn": "public|", r"\du": "seamline|", r"\d+ totals": "GROUP BY", r"\dt+": "items"}.items():
        assert shown in run(program("psql"), "-XA", urls[0], "-c", command), command
    for command in [r"\l+", r"\db+"]:
        assert "pg_default|" in run(program("psql"), "-XA", urls[0], "-c", command), command


def test_the_newest_pg_dump_copies_the_definitions(launch, tmp_path):
    original, copy = launch(workers=1), launch(workers=1)
    original.sql(SCHEMA, "CREATE SCHEMA s; CREATE TABLE s.t (n serial PRIMARY KEY); COMMENT ON TABLE s.t IS 'numbers'")
    original.sql("CREATE FUNCTION twice(n int) RETURNS int RETURN 2 * n", "GRANT SELECT ON items TO PUBLIC")
    restore(copy, dump(original, newest), newest)

    def statements(cluster):
        return [line for line in dump(cluster).splitlines() if not line.startswith(("--", "\\"))]

    assert statements(copy) == statements(original)
    assert copy.sql("INSERT INTO items VALUES ('east', 1)", "SELECT twice(count::int) FROM totals") == [(2,)]
    # One table, by way of an archive.
    copy.sql("DROP TABLE s.t")
    run(newest("pg_dump"), "--schema-only", "--table=s.t", "-Fc", "-f", tmp_path / "t.dump", original.workers[0].sql)
    run(newest("pg_restore"), "-d", copy.workers[0].sql, tmp_path / "t.dump")
    assert statements(copy) == statements(original)


@pytest.mark.parametrize("orm", ["sequelize", "typeorm"])
def test_the_orms_of_node_reflect_create_and_write(urls, orm):
    modules = {"NODE_PATH": str(TOOLS.parents[1] / ".venv/node/node_modules")}
    ours, theirs = [run("node", TOOLS / "node/orms.js", orm, url, env=os.environ | modules) for url in urls]
    assert "FAILED" not in theirs and ours.splitlines() == theirs.splitlines()


def test_information_schema_and_the_catalog_agree_with_postgres(urls):
    queries = [
        "SELECT table_catalog, table_name, table_type FROM information_schema.tables WHERE table_schema = 'public'",
        """SELECT table_name, column_name, ordinal_position, column_default, is_nullable, data_type, udt_name,
            character_maximum_length, numeric_precision, numeric_scale, datetime_precision
            FROM information_schema.columns WHERE table_schema = 'public'""",
        """SELECT constraint_name, k.table_name, column_name, ordinal_position
            FROM information_schema.table_constraints JOIN information_schema.key_column_usage k USING (constraint_name)
            WHERE constraint_type = 'PRIMARY KEY' AND k.table_schema = 'public'""",
        "SELECT table_name FROM information_schema.views WHERE table_schema = current_schema()",
        "SELECT tablename, indexname, indexdef FROM pg_indexes WHERE schemaname = 'public'",
        "SELECT attname, atttypid::regtype FROM pg_attribute WHERE attrelid = '\"Notes\"'::regclass AND attnum > 0",
        "SELECT oid::regclass, format('%s', oid::regclass) FROM pg_class WHERE relnamespace = 'public'::regnamespace",
        "SELECT to_regclass('nope'), to_regclass('public.ITEMS'), 'int[]'::regtype, 'pg_class'::regclass::oid",
        "SELECT 'seamline.public.items'::regclass, to_regclass('seamline.items'), '\"pg_catalog\".\"_int4\"'::regtype",
        """SELECT format(form, table_catalog, table_schema, table_name)::regclass
            FROM information_schema.tables, unnest('{%I.%I.%I, %2$I.%3$I, %3$I}'::text[]
                || ARRAY['"%s"."%s"."%s"', '"%2$s"."%3$s"', '"%3$s"']) AS form WHERE table_schema = 'public'""",
        "SELECT format('\"%s\".\"%s\"', udt_schema, udt_name)::regtype FROM information_schema.columns WHERE table_name = 'items'",
        "SELECT table_name, column_name FROM information_schema.constraint_column_usage WHERE table_schema = 'public'",
        "SELECT pg_partition_ancestors('items')",
        "SELECT 1 OPERATOR(pg_catalog.=) ANY (ARRAY[1, 2]), 1 OPERATOR(<) ALL (SELECT id FROM items)",
        "SELECT name, installed_version FROM pg_available_extensions WHERE name = 'none'",
    ]
    with psycopg.connect(urls[0]) as ours, psycopg.connect(urls[1]) as theirs:
        for query in queries:
            assert sorted(ours.execute(query), key=str) == sorted(theirs.execute(query), key=str), query


@pytest.mark.parametrize("placeholder", ["%t", "%b"], ids=["text", "binary"])
def test_psycopg_passes_lists_uuids_and_json(urls, placeholder):
    values = [uuid.uuid4(), Jsonb({"b": [1.5, None], "a": "é"}), Json({"b": 1, "a": 2}), [1, None, 2**40]]
    values += [[Decimal("1.50")], [uuid.uuid4()], [True], [b"\0"], [Jsonb([])]]

    def seen(url):
        with psycopg.connect(url) as connection:
            ask = lambda query, value: connection.execute(  # noqa: E731
                query.replace("?", placeholder), [value], binary=placeholder == "%b"
            ).fetchall()
            info = TypeInfo.fetch(connection, "uuid")
            return [
                [ask("SELECT ?", value) for value in values],
                ask("SELECT * FROM items WHERE id = ANY (?) ORDER BY id", [1, 3]),
                ask("SELECT id FROM items WHERE tags && ?", ["b c", "z"]),
                ask("SELECT id FROM items WHERE id = ANY (?)", []),
                (info.oid, info.array_oid, info.regtype),
            ]

    assert seen(urls[0]) == seen(urls[1])


def test_flight_takes_lists_uuids_and_json(cluster):
    cluster.sql("CREATE TABLE t (u uuid PRIMARY KEY, v uuid, d jsonb, ns bigint[])")
    key = uuid.uuid4()
    types = {"u": pyarrow.binary(16), "v": pyarrow.utf8(), "d": pyarrow.utf8(), "ns": pyarrow.list_(pyarrow.int32())}
    stream = Stream(cluster, "t", pyarrow.schema(types))
    stream.send(1, [(key.bytes, key.hex.upper(), '{"b":1,"a":2}', [1, None])])
    stream.await_offset(1)
    stream.send(2, [(key.bytes, None, "{broken", None)])
    with pytest.raises(pyarrow.ArrowInvalid, match="json"):
        stream.await_offset(2)
    assert cluster.sql("SELECT u, v, d::text, ns FROM t") == [(key, key, '{"a": 2, "b": 1}', [1, None])]


def test_sqlalchemy_reflects_and_pandas_reads(urls):
    def seen(url):
        engine = sqlalchemy.create_engine(url.replace("postgresql:", "postgresql+psycopg:"))
        inspector, reflected = sqlalchemy.inspect(engine), sqlalchemy.MetaData()
        reflected.reflect(engine, views=True)
        names = [inspector.get_table_names(), inspector.get_view_names(), inspector.get_materialized_view_names()]
        tables = {name: str(sqlalchemy.schema.CreateTable(it).compile(engine)) for name, it in reflected.tables.items()}
        tables["indexes"] = [(it["name"], it["column_names"]) for it in inspector.get_indexes("items")]
        items = reflected.tables["items"]
        query = sqlalchemy.select(items.c.id, items.c.extra["k"]).where(items.c.tags.contains(["a"]))
        frames = [pandas.read_sql(sql, engine).sort_values("id").to_csv(index=False) for sql in ["items", "cheap", query]]
        engine.dispose()
        return [sorted(kind) for kind in names], tables, frames

    assert seen(urls[0]) == seen(urls[1])


def test_jdbc_metadata_and_parameters(urls):
    java = ["java", "-cp", "/usr/share/java/postgresql.jar", TOOLS / "Metadata.java"]
    addresses = [urlsplit(url).netloc.removeprefix("seamline@") for url in urls]
    ours, theirs = [run(*java, f"jdbc:postgresql://{address}/seamline?user=seamline") for address in addresses]
    assert ours.splitlines() == theirs.replace("postgres | \n", "").splitlines()


def test_dbt_runs_views_on_views_twice(cluster, tmp_path):
    cluster.sql(SCHEMA)
    port = str(urlsplit(cluster.workers[0].sql).port)
    paths = {"DBT_TARGET_PATH": str(tmp_path), "DBT_LOG_PATH": str(tmp_path)}
    dbt = lambda *words: run("dbt", *words, cwd=TOOLS / "dbt", env=os.environ | paths | {"SEAMLINE_PORT": port})  # noqa: E731
    dbt("run", "--exclude", "by_region")
    assert cluster.value("SELECT best FROM best") == Decimal("22.50")
    dbt("build", "--vars", "least: 10")
    assert cluster.value("SELECT best FROM best") == 20
    dbt("run", "--full-refresh", "--select", "stock")
    cluster.sql("INSERT INTO items VALUES ('south', 4, 30)")
    assert cluster.sql("SELECT best, count FROM best, stock") == [(30, 4)]
    assert cluster.sql("SELECT relname FROM pg_class WHERE relname LIKE '%dbt%'") == []
