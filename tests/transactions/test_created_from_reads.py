"""A serializable `CREATE TABLE AS` rests on the names in its query, as any other read does."""

import pytest

from harness.pipelines import pipeline

SWAPS = {
    "table": ("live", "ALTER TABLE live RENAME TO old; ALTER TABLE staged RENAME TO live"),
    "view": ("shown", "CREATE OR REPLACE VIEW shown AS SELECT * FROM staged"),
}


@pytest.mark.parametrize(("name", "swap"), SWAPS.values(), ids=SWAPS)
def test_a_table_is_not_filled_from_what_its_query_no_longer_names(launch, name, swap):
    cluster = launch(workers=1)
    cluster.sql(
        "CREATE TABLE live (id int); CREATE TABLE staged (id int); CREATE TABLE log (id int)",
        "CREATE VIEW shown AS SELECT * FROM live; INSERT INTO live VALUES (1); INSERT INTO staged VALUES (2)",
    )
    with cluster.connect() as connection:
        connection.execute("SET default_transaction_isolation = serializable")
        statements = [f"CREATE TABLE archive AS SELECT * FROM {name}", "INSERT INTO log VALUES (1)"]
        assert pipeline(connection, statements, {0: lambda: cluster.sql(swap)}) == "40001"
    assert cluster.sql("SELECT to_regclass('archive')::text, count(*) FROM log") == [(None, 0)]
