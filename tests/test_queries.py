"""The corners of PostgreSQL's rules for groups, aggregates and clauses, in reads and in views.

crates/sql/tests/postgres/cases has many more forms of each, with recorded answers.
"""

import pytest

from harness import known_issue, outcome

ITEMS = [
    """CREATE TABLE items (id int PRIMARY KEY, name text, price numeric(8,2), quantity int, code text, weight real,
        drift float8, lasts interval, sizes int[], day date)""",
    """INSERT INTO items VALUES (1, 'Bolt', 10.25, 3, '10', 0.1, '-0', '1 day', '{1,2}', '2024-01-31'),
        (2, 'bolt', 7.00, 2, 'n/a', 0.2, 1, '24 hours', '{3}', '2024-02-29'),
        (3, '{3}', 4.50, 0, '30', 0.5, 2, '2 days', NULL, NULL), (4, 'nut', 1.00, NULL, '5', NULL, 3, NULL, NULL, NULL)""",
]


@pytest.fixture
def cluster(launch):
    return launch(workers=2)


@pytest.fixture
def items(oracle):
    oracle.run(*ITEMS)
    return oracle


@pytest.mark.parametrize(
    "call",
    [
        "percentile_cont(0.5) WITHIN GROUP (ORDER BY price / quantity) FILTER (WHERE quantity <> 0)",
        "mode() WITHIN GROUP (ORDER BY code::int) FILTER (WHERE code ~ '^[0-9]+$')",
        "array_agg(DISTINCT code::int) FILTER (WHERE code ~ '^[0-9]+$')",
        "string_agg(name, ',' ORDER BY price / quantity) FILTER (WHERE quantity <> 0)",
        "regr_slope(id, 12 / quantity) FILTER (WHERE quantity <> 0)",
    ],
)
def test_filter_guards_all_of_an_aggregate(items, call):
    """No operand is evaluated for a row that FILTER leaves out."""
    items.same_as_read_and_view(f"SELECT {call} FROM items")


def test_equal_intervals_count_once_in_a_distinct_sum(items):
    query = "SELECT extract(epoch FROM sum(DISTINCT lasts)), extract(epoch FROM avg(DISTINCT lasts)) FROM items"
    items.same_as_read_and_view(query)


def test_variance_and_stddev_take_distinct(items):
    items.same_as_read_and_view("SELECT variance(DISTINCT quantity), stddev(DISTINCT quantity) FROM items")


@pytest.mark.parametrize(
    "call",
    [
        "max((SELECT i.price FROM items i WHERE i.id = o.id))",
        "count(*) FILTER (WHERE EXISTS (SELECT 1 FROM items i WHERE i.id = o.quantity))",
        "string_agg('x', ',' ORDER BY o.id)",
    ],
)
def test_an_aggregate_of_outer_columns_alone_belongs_to_the_outer_query(items, call):
    """It is never computed over the subquery's rows, wherever in it those columns are named."""
    items.same_as_read_and_view(f"SELECT (SELECT {call}) FROM items o", may_refuse=True)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT name FROM items o GROUP BY name HAVING EXISTS (SELECT 1 FROM items i WHERE i.price > sum(o.price))",
        "SELECT name, (SELECT GROUPING(name)) FROM items GROUP BY ROLLUP (name)",
    ],
)
def test_a_subquery_may_read_an_aggregate_of_its_outer_query(items, query):
    """These are valid, so they must not be called mistakes."""
    items.same_as_read_and_view(query, may_refuse=True)


@pytest.mark.parametrize(
    "shown, grouping",
    [
        ("quantity, quantity IN (SELECT id FROM items)", "ROLLUP (quantity, quantity IN (SELECT id FROM items))"),
        ("price, round(price / 3, 2)", "GROUPING SETS ((price), (price / 3))"),
        ("name, name ILIKE 'bolt'", "GROUPING SETS ((name), (lower(name)))"),
        ("day, day + interval '1 day'", "GROUPING SETS ((day), (day::timestamp))"),
        ("quantity, CASE quantity WHEN 2 THEN 'pair' END", "GROUPING SETS ((quantity), (quantity = 2))"),
        ("'all' AS label, quantity", "ROLLUP (label, quantity)"),
        ("0 AS level, 0 AS padding", "ROLLUP (level)"),
    ],
)
def test_grouping_sets_blank_out_the_right_columns(items, shown, grouping):
    """A subtotal has NULL for just the expressions that are written as keys outside its set."""
    items.same_as_read_and_view(f"SELECT {shown}, count(*) FROM items GROUP BY {grouping}", may_refuse="::timestamp" in grouping)


@pytest.mark.parametrize(
    "shown, key",
    [
        ("round(price / 3, 2)", "price / 3"),
        ("CASE WHEN EXISTS (SELECT 1 FROM items i WHERE i.id = items.quantity) THEN 1 END",) * 2,
    ],
)
def test_a_key_that_the_list_repeats_is_found(items, shown, key):
    items.same_as_read_and_view(f"SELECT {shown}, count(*) FROM items GROUP BY {key}")


def test_a_key_in_parentheses_is_still_the_input_column(items):
    items.same_as_read_and_view("SELECT lower(name) AS name, count(*) FROM items GROUP BY (name)")


@pytest.mark.parametrize(
    "query",
    [
        "(SELECT id FROM items ORDER BY id LIMIT 2) OFFSET 1",
        "(SELECT id FROM (SELECT id FROM items ORDER BY id) s LIMIT 2) ORDER BY id DESC",
    ],
)
def test_clauses_after_a_query_in_parentheses_are_its_own(items, query):
    """So the query sorts, skips and only then limits."""
    items.same_as_read_and_view(query)


def test_a_limit_leaves_a_window_all_the_rows_that_it_reads(oracle):
    """Whichever rows a LIMIT without an order keeps, each has the values that it has in the whole result."""
    oracle.run("CREATE TABLE readings (id int PRIMARY KEY, meter int)")
    oracle.run("INSERT INTO readings SELECT n, n % 50 FROM generate_series(1, 1000) n")
    query = "SELECT id, sum(id) OVER (PARTITION BY meter ORDER BY id ROWS BETWEEN CURRENT ROW AND 1 FOLLOWING) FROM readings"
    whole = set(oracle.same(query).rows)
    with oracle.cluster.connect() as connection:
        for limit in range(1, 500):
            assert not set(outcome(connection, f"{query} LIMIT {limit}").rows) - whole, f"LIMIT {limit}"


@pytest.mark.parametrize("test", ["= ANY (ARRAY[0.1, 0.2, 0.5])", "<> ALL ('{0.1,0.2}'::numeric[])"])
def test_any_of_an_array_compares_as_the_operator_does(items, test):
    """A `real` and a numeric meet as doubles, unlike in a list after IN."""
    items.same_as_read_and_view(f"SELECT id FROM items WHERE weight {test}")


def test_a_filter_crosses_an_equality_only_between_values_of_its_type(items):
    items.same_as_read_and_view("SELECT a.id, b.id FROM items a JOIN items b ON a.sizes::text = b.name WHERE a.sizes = '{3}'")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id, (SELECT o.drift::text FROM items i WHERE i.id = o.id) FROM items o",
        "SELECT json_object_agg(DISTINCT lower(name), id)::text FROM items",
        "SELECT name ~ 'o' || '!' FROM items",
        "SELECT NOT EXISTS (SELECT 1 FROM items) IS NULL",
        "SELECT s::text FROM (SELECT name AS value FROM items) s",
        "SELECT price FROM (SELECT 7 AS price) s JOIN (SELECT 7.0 AS price) t USING (price)",
        """SELECT nullif(name::varchar, 'x'::"char")::text FROM items""",
        "SELECT id FROM items WHERE now() - day::timestamptz < interval '9999999 days'",
        "SELECT id, count(*) OVER (ORDER BY id ROWS '1' PRECEDING) FROM items",
        "SELECT interval '-9223372036854775807 us' - interval '1 us'",
        "SELECT trim(LEADING code, '0'), trim(TRAILING code, '13') FROM items",
        "SELECT id FROM ONLY items",
        'SELECT extract("year" FROM day) FROM items',
        "SELECT has_table_privilege(424242, 'SELECT') IS NULL",
    ],
)
def test_small_differences(items, query):
    items.same_as_read_and_view(query, may_refuse=any(part in query for part in ["s::text", "now()", "has_table"]))


@pytest.mark.parametrize(
    "shared, columns",
    [
        ("SELECT id, name FROM items LIMIT 2", "id"),
        ("SELECT id, row_number() OVER (PARTITION BY lower(name)) AS place FROM items", "id, place"),
        ("SELECT DISTINCT ON (lower(name)) id FROM items", "id"),
        ("SELECT string_agg(name, '') AS names, array_agg(id) AS ids FROM items", "names, ids"),
    ],
)
def test_all_references_to_a_with_query_break_its_ties_alike(items, shared, columns):
    items.same_as_read_and_view(f"WITH c AS ({shared}) SELECT count(*) FROM c a JOIN c b USING ({columns})")


def test_a_full_join_whose_padded_rows_are_all_dropped_forms_no_needless_pairs(oracle):
    """As a full join, it would have to form the 27 billion rows of its left side."""
    oracle.run("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 3000)")
    oracle.same_as_read_and_view(
        "SELECT sum(a.id + b.id + c.id) FROM t a CROSS JOIN t b CROSS JOIN t c FULL JOIN t d ON d.id = a.id"
        " WHERE b.id = d.id AND c.id = b.id"
    )


FAILING = "(SELECT max(code::int) FROM items)"
NO_ROW = "(SELECT 12 / i.id FROM items i WHERE i.id = -o.id)"


@known_issue("A subquery that CASE or COALESCE keeps from every row can still raise its error, in four unusual places.")
@pytest.mark.parametrize(
    "query",
    [
        f"SELECT CASE WHEN random() > 2 THEN {FAILING} END FROM items",
        f"SELECT a.id FROM items a LEFT JOIN items b ON a.id = b.id AND CASE WHEN a.id > 9 THEN b.id > {FAILING} END",
        f"SELECT coalesce({', '.join([NO_ROW] * 4)}, (SELECT 12 / i.id FROM items i WHERE i.id = o.id), {FAILING}) FROM items o",
        "SELECT CASE WHEN id > 9 THEN day > now() - interval '9999999 days' END FROM items",
    ],
    ids=["beside random()", "across an outer join", "after five that guard each other", "the time in a view"],
)
def test_a_guard_holds_wherever_it_stands(items, query):
    items.same_as_read_and_view(query, may_refuse=True)
