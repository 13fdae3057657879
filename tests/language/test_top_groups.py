"""The first few groups of a query, with a window function that reads all of them."""

import pytest


@pytest.mark.parametrize(
    "query",
    [
        "SELECT day, sum(day) OVER (ORDER BY day) FROM sales GROUP BY day ORDER BY day DESC LIMIT 2",
        "SELECT day, min(price), count(*) OVER () FROM sales GROUP BY day ORDER BY 2 LIMIT 2",
        "SELECT day, max(price), count(*) OVER () FROM sales GROUP BY day ORDER BY 2 DESC NULLS LAST LIMIT 2",
    ],
    ids=["running_total", "least", "greatest"],
)
def test_a_window_reads_the_groups_that_a_limit_drops(oracle, query):
    oracle.run(
        "CREATE TABLE sales (id int PRIMARY KEY, day int, price int)",
        "INSERT INTO sales SELECT n, n % 20, n * 7 % 101 FROM generate_series(1, 100) n",
    )
    oracle.same_as_read_and_view(query)
