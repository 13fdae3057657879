"""A `WITH` query that calls `random()` has one result, or is refused."""

from harness import refused

WALK = """WITH RECURSIVE c AS MATERIALIZED (SELECT {} AS g), d AS (SELECT g FROM c),
    r(i, g) AS (SELECT 1, 0::float8 UNION ALL SELECT i + 1, d.g FROM r, d WHERE i < 4)
    SELECT count(DISTINCT g) FROM r"""


def test_no_step_of_a_recursion_computes_a_volatile_with_query_again(oracle):
    with refused("0A000", "by a recursion"):
        oracle.cluster.sql(WALK.format("random()"))
    oracle.run(WALK.format("0.5::float8"))


def test_a_recursion_may_start_from_a_volatile_with_query_and_call_random_itself(oracle):
    oracle.run(
        """WITH RECURSIVE c AS (SELECT random() AS g), later AS (SELECT random()),
        r(i, g, h) AS (SELECT 1, g, 2::float8 FROM c UNION ALL SELECT i + 1, g, random() FROM r WHERE i < 4)
        SELECT count(DISTINCT g), count(DISTINCT h) FROM r, later"""
    )
