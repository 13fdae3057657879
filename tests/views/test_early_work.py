"""Work that a view does before its joins, or once for several sinks: its plans, its answers, and its errors."""

import re

import pytest

ROWS = 150_000
#: Its month begins before time does.
FIRST_DAY = "4714-11-24 00:00:00+00 BC"
JOINED = "FROM orders o JOIN customers c ON c.id = o.customer"
PADDED = "FROM orders o LEFT JOIN customers c ON c.id = o.customer"
CHANGES = [
    "DELETE FROM orders WHERE id % 7 = 0 OR customer = 3",
    "UPDATE orders SET customer = (customer + 1) % 60, price = price + 1, at = at + '20 days' WHERE id % 101 = 0",
    "UPDATE customers SET region = 'moved', profile = '{\"tier\": 9}' WHERE id % 5 = 0",
    "DELETE FROM customers WHERE id = 7",
    "INSERT INTO customers VALUES (55, 'new', NULL, NULL)",
]


@pytest.fixture
def shop(cluster, oracle):
    """Orders of the customers 0 to 59, of whom those from 50 on are unknown."""
    oracle.run(
        """CREATE TABLE orders
            (id int PRIMARY KEY, customer int, price int, quantity int, weight float8, at timestamptz, note jsonb)""",
        "CREATE TABLE customers (id int PRIMARY KEY, name text, region text, profile jsonb)",
        f"""INSERT INTO orders SELECT n, nullif(n % 60, 9), nullif(n::bigint * 7919 % 100003, 5), nullif(n % 9, 0),
            n % 1000 / 4.0, to_timestamp(nullif(n % 50021, 8) * 300),
            jsonb_build_object('kind', n % 3, 'parts', jsonb_build_array(n % 5), 'text', md5(n::text))
            FROM generate_series(1, {ROWS}) n""",
        """INSERT INTO customers SELECT n, 'customer ' || n, 'region ' || n % 4, jsonb_build_object('tier', n % 3)
            FROM generate_series(0, 49) n""",
    )
    return cluster


def create(cluster, oracle, query, broadcast_joins="DEFAULT"):
    """Creates the view `v` on both, and returns its plan with the rows that each step has handled."""
    oracle.expect_views({"v": query})
    settings = ["SET share_indexes = off", f"SET broadcast_joins = {broadcast_joins}"]
    cluster.sql(*settings, f"CREATE MATERIALIZED VIEW v AS {query}")
    oracle.run("SELECT * FROM v")
    return "\n".join(line for [line] in cluster.sql("EXPLAIN ANALYZE MATERIALIZED VIEW v"))


def most_rows_stored(plan):
    return max(map(int, re.findall(r"into state.*rows=(\d+)", plan)))


def check_changes(oracle):
    for change in CHANGES:
        oracle.run(change, "SELECT * FROM v")


def check_fails_only_with_a_match(oracle, spoil, mend, sqlstate):
    """The order 58 has no customer until one is added."""
    oracle.run(f"UPDATE orders SET {spoil} WHERE id = 58", "SELECT * FROM v")
    for repair in ["DELETE FROM customers WHERE id = 58", f"UPDATE orders SET {mend} WHERE id = 58"]:
        oracle.run("INSERT INTO customers VALUES (58, 'late', 'region 1', NULL)")
        assert oracle.same("SELECT * FROM v").sqlstate == sqlstate
        oracle.run(repair, "SELECT * FROM v")


@pytest.mark.parametrize(
    "key",
    ["date_trunc('week', at)", "extract(dow FROM at)", "at::date", "upper(note ->> 'kind')", "note #>> '{parts,0}'"],
)
def test_rows_are_summed_before_a_join_by_a_key_that_cannot_fail(shop, oracle, key):
    query = f"SELECT region, {key} AS key, sum(price::bigint * quantity) {JOINED} GROUP BY 1, 2"
    plan = create(shop, oracle, query, broadcast_joins="never")
    assert most_rows_stored(plan) < ROWS / 2, plan
    oracle.run(f"UPDATE orders SET at = '{FIRST_DAY}' WHERE id < 100")
    check_changes(oracle)


def test_a_filter_that_can_fail_serves_several_sinks_and_fails_while_a_bad_row_is_there(shop, oracle):
    distinct = "count(DISTINCT quantity) AS a, count(DISTINCT weight) AS b"
    create(shop, oracle, f"SELECT customer, sum(price), {distinct} FROM orders WHERE price / quantity > 9 GROUP BY 1")
    for bad in ["id = 1", "id % 1000 = 1"]:
        oracle.run(f"UPDATE orders SET quantity = 0 WHERE {bad}")
        assert oracle.same("SELECT * FROM v").sqlstate == "22012"
        oracle.run("UPDATE orders SET quantity = 2 WHERE quantity = 0", "SELECT * FROM v")


@pytest.mark.parametrize("zone", ["UTC", "America/Sao_Paulo"])
def test_rows_are_summed_before_a_join_by_their_month(shop, oracle, zone):
    month = f"date_trunc('month', at AT TIME ZONE '{zone}')"
    plan = create(
        shop, oracle, f"SELECT region, {month} AS month, sum(price) {JOINED} GROUP BY 1, 2", broadcast_joins="never"
    )
    assert most_rows_stored(plan) < ROWS / 10, plan
    check_changes(oracle)
    check_fails_only_with_a_match(oracle, "at = '4714-11-26 00:00:00+00 BC'", "at = NULL", "22008")


def test_a_sum_by_month_still_starts_from_one_by_day(shop):
    query = f"SELECT region, date_trunc('UNIT', at) AS period, sum(price) {JOINED} GROUP BY 1, 2"
    shop.sql("SET broadcast_joins = never", f"CREATE MATERIALIZED VIEW days AS {query.replace('UNIT', 'day')}")
    plan = shop.sql(
        "SET broadcast_joins = never", f"EXPLAIN CREATE MATERIALIZED VIEW v AS {query.replace('UNIT', 'month')}"
    )
    assert "starts from the state of days" in str(plan)


def test_a_left_join_fails_for_a_key_without_a_match(shop, oracle):
    query = f"SELECT region, 9 / quantity AS key, count(*) {PADDED} GROUP BY 1, 2"
    plan = create(shop, oracle, query, broadcast_joins="never")
    assert most_rows_stored(plan) < ROWS / 10, plan
    oracle.run("UPDATE orders SET quantity = 0 WHERE id = 58")
    assert oracle.same("SELECT * FROM v").sqlstate == "22012"
    oracle.run("DELETE FROM orders WHERE id = 58")
    check_changes(oracle)


def test_operands_that_can_fail_are_summed_before_a_join(shop, oracle):
    sums = """sum(price * quantity) AS a, count(price * quantity) AS b, sum(weight * quantity) AS c,
        sum((note ->> 'kind')::numeric) AS d"""
    plan = create(shop, oracle, f"SELECT region, {sums} {JOINED} GROUP BY 1", broadcast_joins="never")
    assert most_rows_stored(plan) < ROWS / 10, plan
    check_changes(oracle)
    check_fails_only_with_a_match(oracle, "price = 2000000000, quantity = 2", "quantity = 1", "22003")


def test_a_sum_that_nothing_reads_raises_no_error(shop, oracle):
    groups = f"SELECT region, count(*) AS n, sum(price / quantity) AS unread {JOINED} GROUP BY 1"
    create(shop, oracle, f"SELECT region, n FROM ({groups}) g", broadcast_joins="never")
    oracle.run("UPDATE orders SET quantity = 0 WHERE id = 1", "SELECT * FROM v")


@pytest.mark.parametrize(
    "query",
    [
        f"SELECT name, max(price), min(weight), count(quantity), sum(price), avg(weight) {JOINED} GROUP BY 1",
        f"SELECT max(at), min(name), count(*) AS n, count(DISTINCT region), sum(DISTINCT quantity) {JOINED}",
        f"SELECT region, date_trunc('month', at) AS month, max(price), count(*) {JOINED} GROUP BY ROLLUP (1, 2)",
        f"SELECT region, max(price), count(*) {PADDED} GROUP BY 1",
        "SELECT region, max(price), count(*) FROM orders o JOIN customers c ON c.id / 2 = o.customer % 25 GROUP BY 1",
    ],
    ids=["by_name", "of_all_rows", "by_month", "left_join", "many_to_many"],
)
def test_extremes_are_taken_before_a_join(shop, oracle, query):
    plan = create(shop, oracle, query)
    assert "join" not in re.search(r"scan orders.*\n(    ->.*\n)+", plan)[0], plan
    assert max(map(int, re.findall(r"into state \d+ \((?:name|region).*rows=(\d+)", plan))) < ROWS / 100, plan
    check_changes(oracle)
    oracle.run("DELETE FROM orders WHERE price > 50000", "SELECT * FROM v", "DELETE FROM orders", "SELECT * FROM v")


def test_a_cast_that_loses_digits_is_not_taken_for_the_order_of_an_as_of_join(cluster, oracle):
    oracle.run(
        "CREATE TABLE asks (id int PRIMARY KEY, day date)", "CREATE TABLE quotes (id int PRIMARY KEY, at timestamp)"
    )
    oracle.run("INSERT INTO asks SELECT n, '2023-12-31'::date + n FROM generate_series(0, 5) n")
    oracle.run(
        "INSERT INTO quotes SELECT n, '2024-01-01'::timestamp + n * interval '7 hours' FROM generate_series(0, 9) n"
    )
    latest = "SELECT q.id AS quote FROM quotes q WHERE q.at::date <= a.day ORDER BY q.at DESC LIMIT 1"
    oracle.same_as_read_and_view(f"SELECT a.id, quote FROM asks a LEFT JOIN LATERAL ({latest}) q ON true")


def test_extremes_wait_for_a_join_that_drops_most_rows_or_guards_their_operand(shop):
    for query in [f"max(price) {JOINED} WHERE name LIKE '% 7'", f"max(price / quantity) {JOINED}"]:
        plan = str(shop.sql(f"EXPLAIN (COSTS OFF) CREATE MATERIALIZED VIEW v AS SELECT region, {query} GROUP BY 1"))
        assert plan.count("aggregate") == 1, plan


def test_a_join_stores_the_members_of_a_document_and_not_the_document(shop, oracle):
    members = """o.id, note ->> 'kind' AS kind, (note -> 'parts' ->> 0)::int AS part, profile ->> 'tier' AS tier,
        profile ? 'tier' AS has"""
    joins = f"{PADDED} WHERE note -> 'kind' IS DISTINCT FROM profile -> 'tier'"
    plan = create(shop, oracle, f"SELECT {members} {joins}", broadcast_joins="never")
    stored = ", ".join(re.findall(r"into state \d+ \((.*?)\)  ", plan)).split(", ")
    assert "f(note)" in stored and "note" not in stored, plan
    check_changes(oracle)


@pytest.mark.parametrize("total", ["sum(price * weight)", "max(quantity)"])
def test_groups_of_a_few_rows_are_not_aggregated_before_a_join(cluster, total):
    """Each user has two orders for the sum, and twenty for the maximum, in only four regions."""
    users = ROWS // (2 if total.startswith("sum") else 20)
    cluster.sql(
        "CREATE TABLE orders (id int PRIMARY KEY, customer int, price int, quantity int, weight float8)",
        "CREATE TABLE customers (id int PRIMARY KEY, region int)",
        f"INSERT INTO orders SELECT n, n % {users}, n, n % 9, n FROM generate_series(1, {ROWS}) n",
        f"INSERT INTO customers SELECT n, n % 4 FROM generate_series(0, {users}) n",
    )
    explain = f"EXPLAIN (COSTS OFF) CREATE MATERIALIZED VIEW v AS SELECT region, {total} {JOINED} GROUP BY 1"
    plan = str(cluster.sql("SET broadcast_joins = never", explain))
    assert plan.count("aggregate") == 1, plan
