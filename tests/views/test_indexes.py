"""Indexes, those that views share by themselves and those that users make; and `EXPLAIN`, which shows them."""

import re

import pytest
from harness import churn, patiently, refused, until
from shop import CUSTOMERS, ORDERS

SHARED = "orders by (customer)"


def joined(test="true", columns="o.id"):
    return f"SELECT {columns}, c.region FROM orders o JOIN customers c ON c.id = o.customer WHERE {test}"


def explain(cluster, subject):
    return "\n".join(line for [line] in cluster.sql(f"EXPLAIN (COSTS OFF) {subject}"))


def storage(cluster):
    """The names of the indexes, and those of the views that keep state of their own."""
    rows = patiently(cluster.sql, "FLUSH", "SELECT * FROM seamline.storage ORDER BY name")
    return [row.name for row in rows if row.kind == "index"], [row.name for row in rows if row.state_bytes]


def await_storage(cluster, indexes, keepers=()):
    until(lambda: storage(cluster) == (indexes, list(keepers)), f"the store has just {indexes} and {keepers}")


def create_in_turn(oracle, views):
    for name, query in views.items():
        oracle.create_views({name: query})
        oracle.cluster.await_ready(name)


def drop(oracle, name):
    oracle.cluster.sql(f"DROP MATERIALIZED VIEW {name}")
    oracle.views.remove(name)


def test_a_join_on_the_tables_own_keys_copies_neither(cluster, oracle):
    feeds = oracle.load(ORDERS, CUSTOMERS)
    views = {
        "inner_self": "SELECT a.id, b.price FROM orders a JOIN orders b ON a.id = b.id WHERE a.rush AND b.quantity > 9",
        "left_self": "SELECT a.id, b.status FROM orders a LEFT JOIN orders b ON a.id = b.id AND b.rush",
        "anti": "SELECT id FROM orders a WHERE NOT EXISTS (SELECT FROM orders b WHERE a.id = b.id AND b.rush)",
    }
    with churn(*feeds):
        oracle.create_views(views, rate=1000)
        oracle.check_as_writes_flow()
    assert storage(cluster) == ([], [])


def test_views_share_one_index_whatever_their_filters_and_it_goes_with_the_last(cluster, oracle):
    feeds = oracle.load(ORDERS, CUSTOMERS)
    with churn(*feeds):
        create_in_turn(oracle, {"few": joined("o.quantity > 35"), "first": joined("o.quantity > 0")})
        assert storage(cluster) == ([], ["few", "first"]), "a filtered view pays for all rows only once they are worth it"
        drop(oracle, "few")
        create_in_turn(oracle, {"second": joined("o.quantity < 5")})
        await_storage(cluster, [SHARED], ["first"])
        assert f"scan the shared index of {SHARED}, filtered on (quantity)" in explain(
            cluster, f"CREATE MATERIALIZED VIEW third AS {joined('o.quantity = 7')}"
        )
        apart = cluster.sql("SET share_indexes = off", f"EXPLAIN CREATE MATERIALIZED VIEW v AS {joined()}")
        assert "index" not in str(apart)
        oracle.create_views(
            {
                "third": joined("o.quantity = 7"),
                "wider": joined("o.rush", "o.id, o.price"),
                "padded": "SELECT c.id, o.status FROM customers c LEFT JOIN orders o ON c.id = o.customer AND o.rush",
                "pairs": "SELECT a.id, b.id AS other FROM orders a JOIN orders b USING (customer) WHERE a.quantity = 1",
                "cheapest": "SELECT customer, min(price), count(*) FROM orders GROUP BY customer",
            }
        )
        oracle.check_as_writes_flow()
        # They started together, so no index has yet been built with all that they want.
        create_in_turn(oracle, {"last": joined("o.weight > 400")})
        # A many-to-many join keeps its size and a bound on that, to notice an overflow; that is all the state that "pairs" feeds.
        await_storage(cluster, [SHARED], ["first", "pairs"])
        assert re.findall(r"into state \d+ (.*)", explain(cluster, "MATERIALIZED VIEW pairs")) == ["()", "(bucket)", "(bucket)", "(sum(pairs), count(pairs))"]
        for name in ["second", "last", "wider", "cheapest", "first", "third", "pairs"]:
            drop(oracle, name)
            oracle.check_as_writes_flow(epochs=2)
        assert storage(cluster) == ([SHARED], [])
        drop(oracle, "padded")
        assert storage(cluster) == ([], [])


@pytest.mark.parametrize(
    "query",
    [
        "SELECT customer, min(price) FROM orders WHERE price >= {n}00.5 GROUP BY customer",
        "SELECT customer, max(placed) FROM orders WHERE quantity > {n} GROUP BY customer",
        """SELECT customer, id FROM (SELECT customer, id, row_number() OVER (PARTITION BY customer ORDER BY quantity DESC, id) n
           FROM orders WHERE quantity BETWEEN {n} AND 35) ranked WHERE n <= 2""",
        joined("o.quantity > {n}"),
    ],
    ids=["min", "max", "top", "join"],
)
def test_filtered_views_that_start_together_keep_one_index_and_two_copies_at_most(cluster, oracle, query):
    feeds = oracle.load(ORDERS, CUSTOMERS)
    with churn(*feeds):
        oracle.create_views({f"v{n}": query.format(n=n) for n in range(12)})
        oracle.check_as_writes_flow(epochs=3)
    until(lambda: storage(cluster)[0] == [SHARED], "there is one index")
    assert len(storage(cluster)[1]) <= 2


def test_a_filter_that_fails_on_a_row_without_a_match_still_fails_its_view(cluster):
    cluster.sql("CREATE TABLE a (k int PRIMARY KEY)", "CREATE TABLE b (k int PRIMARY KEY, n int)")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT k FROM a JOIN (SELECT k FROM b WHERE 10 / n > 1) b USING (k)")
    cluster.sql("INSERT INTO b VALUES (1, 0)")
    with refused("22012"):
        cluster.sql("SELECT * FROM v")


def test_no_view_waits_for_a_paused_one_and_a_limit_holds_beside_an_index(cluster, oracle):
    oracle.load(ORDERS, CUSTOMERS)
    oracle.create_views({"paused": joined()}, rate=0)
    create_in_turn(oracle, {"free": joined()})
    await_storage(cluster, [SHARED])
    oracle.create_views({"limited": joined()}, rate=0)
    create_in_turn(oracle, {"borrower": joined(columns="o.customer")})
    assert [cluster.view(name).rows_scanned for name in oracle.views] == [0, ORDERS.size, 0, ORDERS.size]
    assert [row.name for row in cluster.sql("SELECT name FROM seamline.views")] == oracle.views
    assert {(scan.upstream, scan.done) for scan in cluster.scans("limited")} == {("orders", False)}

    cluster.set_rate("DEFAULT", "paused", "limited")
    oracle.check_at_rest()
    await_storage(cluster, [SHARED])
    assert {cluster.view(name).rows_scanned for name in oracle.views} == {ORDERS.size}


def test_indexes_survive_crashes_and_moves(cluster, oracle):
    feeds = oracle.load(ORDERS, CUSTOMERS)
    with churn(*feeds, through_faults=True):
        create_in_turn(oracle, {"builder": joined(columns="o.id, o.quantity")})
        await_storage(cluster, [SHARED])
        oracle.create_views({"reader": joined("o.quantity > 9")})
        cluster.kill()
        cluster.start()
        patiently(drop, oracle, "builder")
    oracle.check_at_rest()
    assert storage(cluster) == ([SHARED], [])


READS = {
    "customer = 7": "look up 1 key in index by_customer",
    "customer IN (7, 9, 1000) AND rush": "look up 3 keys in index by_customer",
    "customer > 230": "scan a range of keys in index by_customer",
    "customer BETWEEN 10 AND 12": "scan a range of keys in index by_customer",
    "3 >= customer": "scan a range of keys in index by_customer",
    "customer > 9 AND customer < 5": "scan a range of keys in index by_customer",
    "customer = 7 AND id = 14": "look up 1 key in orders",
    "id >= 100 AND id < 120": "scan a range of keys in orders",
    "status = 'sent' AND price = 1.5": "look up 1 key in index orders_status_price_idx",
    "status = 'sent' AND price < 900.005": "scan a range of keys in index orders_status_price_idx",
    "status = ''": "scan a range of keys in index orders_status_price_idx",
    "status > 'paid'": "scan a range of keys in index orders_status_price_idx",
    "price > 5000": "scan orders",
    "customer IS NULL": "scan orders",
    "placed < '2026-01-02'": "scan orders",
}


def test_an_index_serves_reads_by_its_key_and_by_ranges(cluster, oracle):
    [feed] = oracle.load(ORDERS)
    with churn(feed):
        oracle.run(
            "CREATE INDEX by_customer ON orders (customer)",
            "CREATE INDEX ON orders USING btree (status, price DESC)",
            "CREATE INDEX narrow ON orders (placed) INCLUDE (id)",
            "CREATE INDEX ON orders (weight)",
        )
    feed.settle()
    oracle.check("orders")
    oracle.run("INSERT INTO orders (id, weight) VALUES (-100, '-0'), (-101, 0), (-102, 'NaN')")
    for test, access in READS.items():
        oracle.same(f"SELECT * FROM orders WHERE {test}")
        assert explain(cluster, f"SELECT * FROM orders WHERE {test}") == access, test
    for test in ["weight = 0", "weight >= 0 AND weight < 1", "weight > 490"]:
        oracle.same(f"SELECT id FROM orders WHERE {test}")
    oracle.same("SELECT id FROM orders WHERE placed < '2026-01-02'")
    assert "index narrow" in explain(cluster, "SELECT count(id) FROM orders WHERE placed < '2026-01-02'")
    oracle.run("UPDATE orders SET customer = 7 WHERE id BETWEEN 100 AND 200", "SELECT * FROM orders WHERE customer = 7")


def test_a_key_with_more_rows_than_a_page_is_read_whole(launch):
    cluster = launch(memory="256MiB")
    cluster.sql("CREATE TABLE t (k int PRIMARY KEY, kind int, pad text)", "CREATE INDEX ON t (kind)")
    for start in range(0, 60_000, 10_000):
        series = f"generate_series({start}, {start + 9_999}) k"
        cluster.sql(f"INSERT INTO t SELECT k, k % 3, k || repeat('x', 500) FROM {series}")
    assert cluster.sql("SELECT count(DISTINCT k), count(pad) AS n FROM t WHERE kind IN (0, 2)") == [(40_000, 40_000)]


def test_an_index_on_a_view_serves_joins_and_stays_for_them_when_dropped(cluster, oracle):
    feeds = oracle.load(ORDERS, CUSTOMERS)
    with churn(*feeds):
        create_in_turn(oracle, {"rushed": "SELECT id, customer, price FROM orders WHERE rush"})
        cluster.sql("CREATE INDEX by_customer ON rushed (customer)")
        create_in_turn(oracle, {"v": "SELECT r.id, tier FROM rushed r JOIN customers c ON c.id = customer WHERE price > 9"})
        assert "scan index by_customer" in explain(cluster, "MATERIALIZED VIEW v")
        assert storage(cluster) == (["by_customer"], [])
        cluster.sql("DROP INDEX by_customer", "CREATE INDEX by_customer ON rushed (price)")
        assert storage(cluster) == (["by_customer", "rushed by (customer)"], [])
        oracle.check_as_writes_flow()
    with refused("2BP01", "materialized view v"):
        cluster.sql("DROP MATERIALIZED VIEW rushed")
    cluster.sql("DROP MATERIALIZED VIEW v, rushed")
    assert storage(cluster) == ([], [])


def test_an_unfinished_index_is_listed_and_not_read(cluster, oracle):
    oracle.load(ORDERS)
    oracle.check("orders")
    cluster.sql("SET background_ddl = true", "SET backfill_rate_limit = 0", "CREATE INDEX i ON orders (customer)")
    assert cluster.view("i").state == "backfilling"
    oracle.same("SELECT * FROM orders WHERE customer = 7")
    cluster.sql("ALTER INDEX i SET backfill_rate_limit = DEFAULT")
    cluster.await_ready("i")
    definition = "CREATE INDEX i ON public.orders USING btree (customer)"
    assert cluster.value("SHOW CREATE INDEX i") == definition
    assert cluster.value("SELECT indexdef FROM pg_indexes WHERE indexname = 'i'") == definition
    oracle.same("SELECT * FROM orders WHERE customer = 7")


def test_statements_about_indexes_fare_as_in_postgres(cluster, oracle):
    for statement in [
        "CREATE TABLE t (k int PRIMARY KEY, n int)",
        "CREATE VIEW plain AS SELECT 1 AS n",
        "CREATE INDEX ON t (n)",
        "CREATE INDEX ON t (n)",
        "CREATE INDEX t_n_idx1 ON t (k)",
        "CREATE INDEX IF NOT EXISTS t_n_idx ON t (k)",
        "CREATE INDEX ON t (nothing)",
        "CREATE INDEX ON nothing (n)",
        "CREATE INDEX ON plain (n)",
        "SELECT * FROM t_n_idx",
        "INSERT INTO t_n_idx VALUES (1)",
        "DROP TABLE t_n_idx",
        "DROP INDEX t",
        "DROP INDEX IF EXISTS nothing",
        "ALTER INDEX t_n_idx1 RENAME TO other",
        "ALTER TABLE t RENAME n TO m",
        "DROP INDEX other",
        "DROP TABLE t",
        "CREATE TABLE t_n_idx (n int)",
    ]:
        oracle.same(statement)
    for statement in [
        "CREATE UNIQUE INDEX ON t_n_idx (n)",
        "CREATE INDEX ON t_n_idx (n) WHERE n > 0",
        "CREATE INDEX ON t_n_idx (abs(n))",
        "CREATE INDEX ON t_n_idx USING gin (n)",
        "EXPLAIN ANALYZE CREATE MATERIALIZED VIEW v AS SELECT 1",
        "EXPLAIN DELETE FROM t_n_idx",
    ]:
        with refused("0A000"):
            cluster.sql(statement)


def test_explain_shows_a_view_without_creating_it(cluster):
    cluster.sql(ORDERS.definition(), CUSTOMERS.definition())
    query = """SELECT region, max(price - tier) AS most FROM orders JOIN customers c ON c.id = customer
        WHERE tier > 1 GROUP BY region"""
    assert explain(cluster, f"CREATE MATERIALIZED VIEW v AS {query}").splitlines() == [
        "stage 0",
        "  scan orders",
        "    -> exchange by (customer) into state 1 (customer, price), an index to be shared",
        "stage 1",
        "  inner join: scan state 1; look up customers, filtered on (tier)",
        "    -> exchange by (region) into state 2 (region, f(price, tier))",
        "stage 2",
        "  aggregate state 2",
        "    -> exchange by (region) into the result (region, most)",
    ]
    assert cluster.view("v") is None


def test_filtered_counts_share_an_index_only_where_groups_are_small(cluster):
    cluster.sql(
        "CREATE TABLE visits (id int PRIMARY KEY, page int, visitor int, ms int)",
        "INSERT INTO visits SELECT n, n % 5, n * 7 % 9001, n % 100 FROM generate_series(1, 30000) n",
        "CREATE INDEX by_visitor ON visits (visitor) INCLUDE (ms)",
        "CREATE INDEX by_page ON visits (page) INCLUDE (ms)",
    )
    kept = lambda query: re.findall(r"into state \d+", explain(cluster, f"CREATE MATERIALIZED VIEW v AS {query}"))
    for query in ["SELECT DISTINCT {} FROM visits WHERE ms > 30", "SELECT {}, min(ms), count(*) FROM visits WHERE ms > 30 GROUP BY 1"]:
        assert not kept(query.format("visitor")) and kept(query.format("page"))
        cluster.sql(f"CREATE MATERIALIZED VIEW counted AS {query.format('visitor')}")
        cluster.sql("UPDATE visits SET ms = 99 - ms WHERE id % 3 = 0")
        assert cluster.sql("SELECT * FROM counted ORDER BY 1") == cluster.sql(f"{query.format('visitor')} ORDER BY 1")
        cluster.sql("DROP MATERIALIZED VIEW counted")

    cluster.sql("CREATE TABLE names (id int PRIMARY KEY, kind int)", "INSERT INTO names SELECT n, n % 3 FROM generate_series(0, 9000) n")
    summed = "SELECT kind, sum(ms) FROM visits v JOIN names n ON n.id = v.{} WHERE ms > 30 GROUP BY 1"
    plan = lambda key: cluster.sql("SET broadcast_joins = never", f"EXPLAIN CREATE MATERIALIZED VIEW v AS {summed.format(key)}")
    assert "by_visitor" in str(plan("visitor")) and "by_page" not in str(plan("page"))


def test_a_small_join_does_not_wait_for_a_backfill_that_builds_its_index(launch):
    cluster = launch(workers=1, threads=2)
    cluster.sql(
        "CREATE TABLE big (n int PRIMARY KEY, k int); INSERT INTO big SELECT n, n % 10 FROM generate_series(1, 1000000) n",
        *(f"CREATE TABLE {table} (id int PRIMARY KEY, k int)" for table in "ab"),
        *(f"INSERT INTO {table} SELECT n, n FROM generate_series(1, 10) n" for table in "ab"),
    )
    cluster.create_view("dear", "SELECT a.id, max(md5(repeat(n::text, 20000))) FROM big JOIN a USING (k) GROUP BY 1")
    cluster.sql("CREATE MATERIALIZED VIEW small AS SELECT a.id FROM a JOIN b USING (k)")
    assert cluster.view("dear").state == "backfilling"
