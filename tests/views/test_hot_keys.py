"""A key that has a large part of a table's rows: its minimums, top-Ns and joins are spread over all workers."""

from harness import patiently, until
from harness.releases import release_of_format_30

ROWS = 1_200_000
VIEWS = {
    "extremes": "SELECT key, min(n), max(n), count(*) FROM t GROUP BY key",
    "best": "SELECT key, id FROM (SELECT *, rank() OVER (PARTITION BY key ORDER BY n DESC) AS place FROM t) it WHERE place <= 3",
    "joined": "SELECT keys.n, count(*), sum(t.id % (keys.n + 5)) FROM t JOIN keys USING (key) GROUP BY 1",
    "previous": "SELECT key, sum(id - before) FROM (SELECT *, lag(id) OVER (PARTITION BY key ORDER BY id) AS before FROM t) it GROUP BY 1",
}
FIRST = "SELECT key, id FROM (SELECT *, row_number() OVER (PARTITION BY key ORDER BY id) AS place FROM t) it WHERE place <= {}"


def create_tables(cluster, key_type="int"):
    cluster.sql(
        f"CREATE TABLE t (id int PRIMARY KEY, key {key_type}, n int)",
        f"CREATE TABLE keys (key {key_type} PRIMARY KEY, n int)",
    )
    cluster.sql(f"INSERT INTO keys SELECT g::{key_type}, g % 7 FROM generate_series(0, 99) g")


def load(cluster, key_type="int"):
    cluster.sql(
        f"INSERT INTO t SELECT g, (CASE WHEN g % 8 > 0 THEN 0 ELSE g % 101 END)::{key_type}, g / 3 FROM generate_series(1, {ROWS}) g"
    )


def create(cluster, views):
    for name, query in views.items():
        cluster.sql("SET broadcast_joins = never", f"CREATE MATERIALIZED VIEW {name} AS {query}")


def plan_of(cluster, subject):
    return "\n".join(line for [line] in cluster.sql(f"EXPLAIN (COSTS OFF) {subject}"))


def is_spread(cluster, name):
    plan = plan_of(cluster, f"MATERIALIZED VIEW {name}")
    return "hot key" in plan or "exchange by (key, shard)" in plan


def assert_exact(cluster, views, *changes):
    for change in ["FLUSH", *changes]:
        patiently(cluster.sql, change)
        for name, query in views.items():
            rows = [sorted(patiently(cluster.sql, it), key=repr) for it in [f"SELECT * FROM {name}", query]]
            assert rows[0] == rows[1], (name, change)


def test_views_of_a_hot_key_are_spread_and_exact(launch):
    cluster = launch(workers=2, threads=2)
    create_tables(cluster)
    load(cluster)
    cluster.sql("DELETE FROM t WHERE id % 200 = 0")
    create(cluster, VIEWS)
    assert [name for name in VIEWS if is_spread(cluster, name)] == ["extremes", "best", "joined"]
    assert_exact(
        cluster,
        VIEWS,
        f"DELETE FROM t WHERE id <= 40 OR id > {ROWS - 40}",
        "UPDATE t SET key = 5 WHERE id BETWEEN 41 AND 60",
    )


def test_every_kind_of_join_on_a_hot_key_is_exact_as_its_match_comes_and_goes(launch):
    cluster = launch(workers=2, threads=2)
    create_tables(cluster, "text")
    load(cluster, "text")
    cluster.sql("UPDATE t SET key = NULL WHERE id % 1000 = 0")
    views = {
        "padded": "SELECT keys.n, count(*), sum((t.id + coalesce(keys.n, 9)) % 11) FROM t LEFT JOIN keys USING (key) GROUP BY 1",
        "matched": "SELECT count(*), sum(id % 7) FROM t WHERE EXISTS (SELECT FROM keys WHERE keys.key = t.key AND keys.n <= t.n)",
        "unmatched": "SELECT count(*), sum(id % 7) FROM t WHERE NOT EXISTS (SELECT FROM keys WHERE keys.key = t.key)",
        "whole": "SELECT count(t.id) AS ids, count(keys.n), sum(t.id % 7 + keys.n) FROM t FULL JOIN keys USING (key)",
    }
    create(cluster, views)
    assert all(is_spread(cluster, name) for name in ["padded", "matched", "unmatched"])
    changes = [
        "DELETE FROM keys WHERE key = '0'",
        "INSERT INTO keys VALUES ('0', 3)",
        "ALTER TABLE t ADD COLUMN later int DEFAULT 4",
    ]
    assert_exact(cluster, views, *changes, "DELETE FROM t WHERE id < 5000")


def test_views_share_a_salted_index_in_which_reads_find_every_row(launch):
    cluster = launch(workers=2, threads=2)
    create_tables(cluster)
    load(cluster)
    views = {f"first_{limit}": FIRST.format(limit) for limit in [2, 3]}
    create(cluster, views)
    shared = "the shared index, with hot keys spread, of t by (key)"
    until(lambda: all(shared in plan_of(cluster, f"MATERIALIZED VIEW {name}") for name in views), "both read the index")
    assert cluster.value("SELECT count(*) FROM seamline.storage WHERE name LIKE 't by%'") == 1

    assert f"look up 1 key in {shared}" in plan_of(cluster, "SELECT id FROM t WHERE key = 7")
    assert shared in plan_of(cluster, "SELECT id FROM t WHERE key = 0")
    for test in [
        "{} = 0",
        "{} = 7",
        "{} IN (0, 7)",
        "{} IN (7, 8)",
        "{} = 0 AND id < 900",
        "{} = 7 AND id < 9000",
        "{} <= 1",
    ]:
        for query in ["SELECT count(*), sum(id) FROM t WHERE {}", "SELECT id FROM t WHERE {} ORDER BY id DESC LIMIT 5"]:
            assert cluster.sql(query.format(test.format("key"))) == cluster.sql(query.format(test.format("key + 0"))), (
                test
            )
    assert "estimated" in "".join(
        line for [line] in cluster.sql(f"EXPLAIN CREATE MATERIALIZED VIEW v AS {FIRST.format(4)}")
    )
    assert_exact(cluster, views, "ALTER TABLE t ADD COLUMN later int", "DELETE FROM t WHERE id < 100")


def test_views_are_built_again_once_for_a_key_that_turns_hot(launch):
    cluster = launch(workers=4, threads=1)
    create_tables(cluster)
    views = {"earliest": FIRST.format(3), "joined": VIEWS["joined"]}
    create(cluster, views)
    cluster.sql("CREATE MATERIALIZED VIEW above AS SELECT count(*), sum(id) FROM earliest")
    assert not any(is_spread(cluster, name) for name in views)
    load(cluster)
    until(lambda: all(is_spread(cluster, name) for name in views), "the views are spread")
    assert_exact(cluster, views | {"above": "SELECT count(*), sum(id) FROM earliest"}, "DELETE FROM t WHERE id < 100")


def test_the_private_salted_copies_of_format_30_go_on(launch):
    views = {
        "earliest": FIRST.format(3),
        "least": "SELECT key, min(id), count(*) FROM t WHERE n > 5 GROUP BY key",
        "joined": VIEWS["joined"],
    }
    with release_of_format_30():
        cluster = launch(workers=2, threads=2)
        create_tables(cluster)
        load(cluster)
        create(cluster, views)
        plan = plan_of(cluster, "MATERIALIZED VIEW earliest")
        assert "exchange by (key, shard)" in plan
        cluster.kill()
    cluster.start()
    assert_exact(cluster, views, "DELETE FROM t WHERE id < 100")
    assert plan_of(cluster, "MATERIALIZED VIEW earliest") == plan
