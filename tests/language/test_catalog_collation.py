"""The names and other texts of the catalog are in `C`, as PostgreSQL's are."""

import re
from pathlib import Path

import pytest

from harness import patiently
from harness.releases import release_of_format_30

SCHEMA = Path(__file__).parents[2] / "crates/sql/src/introspect/pg_catalog/schema.sql"
TEXTS = {19, 25, 1003, 1009}


@pytest.fixture
def cluster(launch):
    return launch(workers=1)


def shown(text):
    """An expression that is `É` or `é`, by the collation of `text`."""
    return f"right(upper(coalesce(({text})::text, '') || 'é'), 1)"


def test_each_column_of_the_catalog_has_postgresqls_collation(cluster, oracle):
    ours, theirs = {}, {}
    with cluster.connect() as connection:
        for relation in re.findall(r"CREATE (?:TABLE|VIEW) ([\w.]+)", SCHEMA.read_text()):
            if relation == "pg_catalog.pg_table_grants":
                continue
            known = {it.name for it in oracle.postgres.execute(f"SELECT * FROM {relation} LIMIT 0").description}
            columns = connection.execute(f"SELECT * FROM {relation} LIMIT 0").description
            names = [it.name for it in columns if it.type_code in TEXTS and it.name in known]
            values = ", ".join(["1", *(shown(f"max(r.{name}::text)") for name in names)])
            for found, side in (ours, connection), (theirs, oracle.postgres):
                _, *row = side.execute(f"SELECT {values} FROM {relation} r WHERE false GROUP BY ()").fetchone()
                found |= {f"{relation}.{name}": value for name, value in zip(names, row, strict=True)}
    assert (ours["pg_catalog.pg_class.relname"], ours["pg_catalog.pg_class.relkind"]) == ("é", "É")
    assert ours == theirs


@pytest.mark.parametrize(
    "names",
    [
        ["current_user", "session_user", "current_role", "user", "current_schema", "current_schema()"],
        ["current_database()", "current_catalog", "pg_get_userbyid(10)", "pg_encoding_to_char(6)"],
        ["(current_schemas(true))[1]", "(SELECT min(s) FROM unnest(current_schemas(false)) s)"],
        ["version()", "current_setting('search_path')", "format_type(23, NULL)", 'current_user COLLATE "C.utf8"'],
    ],
)
def test_the_functions_that_give_names_are_in_c(oracle, names):
    for name in names:
        oracle.same(f"SELECT {shown(name)} AS shown")


def test_a_tables_name_keeps_its_accented_letters(oracle):
    oracle.run('CREATE TABLE "été" (n int)')
    oracle.same("SELECT upper(relname), relname ILIKE 'ÉT%', relname ~ '^\\w+$' FROM pg_class WHERE relname = 'été'")
    oracle.same("SELECT upper(table_name) FROM information_schema.columns WHERE table_name = 'été'")


def test_a_view_of_format_30_gets_the_collation_and_still_finds_its_users_rows(launch):
    with release_of_format_30():
        cluster = launch(workers=1)
    cluster.sql(
        "CREATE TABLE t (owner text PRIMARY KEY, editor varchar(99), readers text[], writer text)",
        "INSERT INTO t SELECT current_user, current_user, ARRAY[current_user], current_user",
        """CREATE VIEW mine AS SELECT upper(current_user || 'é') AS who FROM t
        WHERE owner = current_user AND editor IN (current_user, 'x') AND current_user = ANY(readers)
            AND readers @> ARRAY[current_user] AND array_position(readers, current_user) = 1""",
    )
    cluster.kill()
    cluster.start()
    assert patiently(cluster.value, "SELECT right(who, 1) FROM mine") == "é"
