"""TPC-H's 22 queries as views, created while all its tables change, against PostgreSQL."""

import tpch
from harness import Table, churn

SCALE = 0.02


def changing(name, rows):
    """An even number gives a row as generated. The next gives its key, with a value from some other row."""
    columns, rows = tpch.columns(rows), [tuple(row.values()) for row in rows.to_pylist()]
    others = [index for index, column in enumerate(columns) if column not in tpch.KEYS[name]]

    def row(random, number):
        row = list(rows[number // 2 % len(rows)])
        if number % 2:
            column = random.choice(others)
            row[column] = random.choice(rows)[column]
        return tuple(row)

    return Table(name, columns, tpch.KEYS[name], len(rows), row)


def test_all_queries_are_right_while_the_tables_change_and_after(cluster, oracle, tmp_path):
    feeds = oracle.load(*(changing(name, rows) for name, rows in tpch.generate(SCALE, tmp_path).items()))
    oracle.postgres.execute("CREATE INDEX ON lineitem (l_partkey)")
    with churn(*feeds):
        oracle.create_views(tpch.QUERIES, rate=40_000)
        oracle.check_as_writes_flow(*tpch.QUERIES, epochs=2)

    # With every row put back, no query is right merely by being empty.
    for feed in feeds:
        feed.write(put=range(0, 2 * feed.table.size, 2))
    oracle.check_at_rest(*tpch.QUERIES)
    for name, query in tpch.QUERIES.items():
        assert any(row[0] is not None for row in oracle.same(query, ordered=True).rows), name
