"""Recursions that have few rows to give are quick to give them."""

import pytest

from harness import known_issue, shows_bug
from harness.loads import USUAL
from harness.marks import long_drill


@long_drill
@pytest.mark.parametrize("today", ["'2020-01-01'", pytest.param("now()", marks=known_issue("it takes minutes", False))])
def test_a_recursive_view_is_readable_soon_after_it_deepens(launch, today):
    """Each contract renews the one before it."""
    cluster = launch(**USUAL, workers=2, threads=1)
    insert = "INSERT INTO contracts SELECT n, nullif(n - 1, 0), '2200-01-01' FROM generate_series({}, {}) n"
    cluster.sql(
        "CREATE TABLE contracts (id int PRIMARY KEY, renews int, expires timestamptz)",
        insert.format(1, 5),
        f"""CREATE MATERIALIZED VIEW v AS WITH RECURSIVE r AS (
            SELECT id, 1 AS depth FROM contracts WHERE renews IS NULL
            UNION ALL SELECT c.id, depth + 1 FROM r JOIN contracts c ON c.renews = r.id AND expires > {today}
        ) SELECT * FROM r""",
        insert.format(6, 100),
    )
    with shows_bug("57014"):
        assert cluster.sql("SET statement_timeout = '30s'", "SELECT count(*) FROM v") == [(100,)]


@known_issue("the join asks for all of the recursion's rows")
def test_a_limit_ends_an_endless_recursion_that_is_joined(launch):
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE docks (id int PRIMARY KEY)", "INSERT INTO docks SELECT generate_series(1, 300)")
    two = "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT count(*) FROM ({} LIMIT 2) two"
    assert cluster.value(two.format("SELECT n FROM r WHERE n <= 300")) == 2
    with shows_bug("57014"):
        assert cluster.sql("SET statement_timeout = '3s'", two.format("SELECT n FROM r JOIN docks ON id = n")) == [(2,)]
