"""`SHOW FAILING ROWS` lists each row on which a view fails, and lists it once."""

import pytest

from harness import known_issue, refused, shows_bug

STEP = "SELECT parts.id, n / per_box FROM r JOIN parts ON parent = r.id"
BOXES = "SELECT parent, sum(100 / per_box) FROM parts GROUP BY"


@pytest.mark.parametrize(
    "query",
    [
        pytest.param(f"WITH r (id, n) AS (VALUES (1, 100), (2, 20)) {STEP}", id="join"),
        pytest.param(f"{BOXES} parent", id="groups"),
        pytest.param(
            f"WITH RECURSIVE r (id, n) AS (SELECT 1, 100 UNION ALL {STEP}) SELECT * FROM r",
            id="recursion",
            marks=known_issue("the list is empty"),
        ),
        pytest.param(f"{BOXES} ROLLUP (parent)", id="rollup", marks=known_issue("the row is listed twice")),
    ],
)
def test_a_failing_row_is_listed_once(launch, query):
    cluster = launch(workers=1)
    cluster.sql(
        "CREATE TABLE parts (id int PRIMARY KEY, parent int, per_box int)",
        "INSERT INTO parts VALUES (1, NULL, 1), (2, 1, 5), (3, 2, 0)",
        f"CREATE MATERIALIZED VIEW boxes AS {query}",
    )
    with refused("22012"):
        cluster.sql("SELECT * FROM boxes")
    listed = [row["parts.id"] for _, _, row in cluster.sql("SHOW FAILING ROWS FROM boxes")]
    with shows_bug():
        assert listed == [3]
