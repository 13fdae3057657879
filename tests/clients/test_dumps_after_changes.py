"""A dump can be restored after its tables have gained or lost columns."""

import pytest

from harness import known_issue, shows_bug
from harness.dumps import dump, restore


@pytest.fixture
def cluster(launch):
    return launch(workers=1)


@pytest.mark.parametrize("is_altered", [False, pytest.param(True, marks=known_issue("it samples a WITH query"))])
def test_a_dump_restores_a_sample_of_a_table_that_has_gained_a_column(cluster, launch, is_altered):
    cluster.sql(
        "CREATE TABLE t (id int PRIMARY KEY, n int)",
        "CREATE MATERIALIZED VIEW v AS SELECT * FROM t TABLESAMPLE BERNOULLI (50) REPEATABLE (1)",
    )
    if is_altered:
        cluster.sql("ALTER TABLE t ADD COLUMN note text")
    script, copy = dump(cluster), launch(workers=1)
    with shows_bug():
        restore(copy, script)
    check = "INSERT INTO t (id, n) SELECT i, i FROM generate_series(1, 40) i", "SELECT * FROM v ORDER BY id"
    assert copy.sql(*check) == cluster.sql(*check) != []


@pytest.mark.parametrize("is_dropped", [False, pytest.param(True, marks=known_issue("the option still names it"))])
def test_a_dump_restores_a_kafka_table_that_has_lost_a_column_which_an_option_names(mock, cluster, launch, is_dropped):
    mock.create("t", 1)
    cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY, gone int) {mock.source('t', field_aliases='gone=position.lat')}")
    if is_dropped:
        cluster.sql("ALTER TABLE t DROP COLUMN gone")
    script, copy = dump(cluster), launch(workers=1)
    with shows_bug():
        restore(copy, script)
