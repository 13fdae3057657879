"""A broadcast join whose small side is busy finds the large side's rows through an index on each worker's disk."""

from itertools import count
from pathlib import Path

from harness import until

VIEWS = {
    "by_text": "SELECT city, count(*) AS n, sum(amount) AS amount FROM sales LEFT JOIN stores USING (store) GROUP BY 1",
    "chain": "SELECT id, region FROM sales JOIN stores USING (store) JOIN cities USING (city) WHERE amount < 5",
    "computed": "SELECT region, count(*) AS n FROM sales JOIN cities ON city = length(store) GROUP BY 1",
}


def test_views_stay_exact_through_merges_a_new_column_lost_files_and_a_restart(launch):
    cluster, rounds = launch(workers=2, threads=1, memory="256MiB"), count(1)
    cluster.sql(
        "CREATE TABLE sales (id int PRIMARY KEY, store text, amount int)",
        "CREATE TABLE stores (store text PRIMARY KEY, city int)",
        "CREATE TABLE cities (city int PRIMARY KEY, region int)",
        "INSERT INTO sales SELECT i, nullif('s' || i % 1100, 's7'), i % 97 FROM generate_series(1, 400000) i",
        "INSERT INTO stores SELECT 's' || i, i % 100 FROM generate_series(0, 999) i",
        "INSERT INTO cities SELECT i, i % 7 FROM generate_series(0, 99) i",
    )
    for name, query in VIEWS.items():
        cluster.sql("SET broadcast_joins = always", f"CREATE MATERIALIZED VIEW {name} AS {query}")

    def fragments():
        return {file for worker in cluster.workers for file in Path(worker.dir, "cache").glob("0-1-*")}

    def change():
        n = next(rounds)
        cluster.sql(
            f"UPDATE stores SET city = (city + 1) % 100 WHERE store IN ('s{n}', 's{n + 500}')",
            f"UPDATE cities SET region = region + 1 WHERE city = {n % 9}",
            f"UPDATE sales SET store = 's{n + 1}', amount = 1 WHERE id BETWEEN {n * 1000} AND {n * 1000 + 2000}",
        )

    def change_until_indexed():
        old = fragments()
        until(lambda: change() or len(fragments() - old) >= 2, "new fragments are built")
        for _ in range(4):
            change()
        assert [cluster.sql(f"VERIFY MATERIALIZED VIEW {name}") for name in VIEWS] == [[], [], []]

    cluster.pass_commits(2)
    assert not fragments(), "a small side that rests costs nothing"
    change_until_indexed()
    cluster.sql("ALTER TABLE sales ADD COLUMN note text DEFAULT 'no'")
    change_until_indexed()
    for file in fragments():
        file.unlink(missing_ok=True)
    change_until_indexed()
    cluster.restart(cluster.workers[0].name)
    change_until_indexed()
