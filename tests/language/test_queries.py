"""The corners of PostgreSQL's rules for groups, aggregates and clauses, in reads and in views.

crates/sql/tests/postgres/cases has many more forms of each, with recorded answers.
"""

import random

import pytest

from harness import outcome, refused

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


@pytest.mark.parametrize(
    "shown, key",
    [
        ("CASE WHEN quantity = 2 THEN NULL ELSE quantity END", "nullif(quantity, 2)"),
        ("CASE WHEN quantity = 2 THEN 'pair' END", "CASE quantity WHEN 2 THEN 'pair' END"),
        ("substring(quantity::text, 1, 1)", "substr(quantity::text, 1, 1)"),
        ("(SELECT quantity) + 1", "quantity + 1"),
    ],
)
def test_a_keys_value_in_other_words_is_not_blanked_out_with_it(items, shown, key):
    items.same_as_read_and_view(f"SELECT {shown}, count(*) FROM items GROUP BY ROLLUP (quantity, {key})", may_refuse=True)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT 2 = ANY (ARRAY[id, quantity]) FROM items GROUP BY ROLLUP (id, quantity, ARRAY[id, quantity])",
        "SELECT a.id IN (SELECT 2), b.id IN (SELECT 2) FROM items a JOIN items b ON a.quantity = b.id GROUP BY 1, b.id",
    ],
    ids=["an array after ANY", "another table's column"],
)
def test_a_key_is_told_from_what_looks_like_it(items, query):
    items.same_as_read_and_view(query)


@pytest.mark.parametrize(
    "shown, key",
    [
        ("NOT id = 1", "id <> 1"),
        ("id <> 1", "NOT id = 1"),
        ("NOT (id = 1 OR id > 2)", "id <> 1 AND id <= 2"),
        ("NOT NOT id > 1", "id > 1"),
        ("NOT id IS NULL", "id IS NOT NULL"),
        ("NOT id IN (1, 2)", "id NOT IN (1, 2)"),
        ("NOT id BETWEEN 1 AND 2", "id NOT BETWEEN 1 AND 2"),
        ("(id = 1) = false", "id <> 1"),
        ("(id = 1) = true", "id = 1"),
        ("+id", "+id"),
        ("id, +id, +id + 1", "+id"),
        ("coalesce(id)", "coalesce(id)"),
        ("(SELECT id)", "(SELECT id)"),
        ("(SELECT id) + 1", "id + 1, (SELECT id) + 1"),
        ("substr(id::text, 1, 1)", "substring(id::text, 1, 1), substr(id::text, 1, 1)"),
    ],
)
def test_keys_that_are_nearly_one_are_blanked_out_as_in_postgres(items, shown, key):
    items.same_as_read_and_view(f"SELECT {shown}, count(*) FROM items GROUP BY ROLLUP (id, {key})", may_refuse=True)


@pytest.mark.parametrize(
    "first, second",
    [
        ("- -id", "- -quantity"),
        ("(SELECT 9 - - -id)", "(SELECT 9 - - -quantity)"),
        ("'a''b' || id", "'a''''b' || id"),
        ('"a""b" + 1', '"a""""b" + 1'),
        ("id * 2 + 1", "id OPERATOR(pg_catalog.*) 2 + 1"),
    ],
)
def test_expressions_that_print_alike_are_not_taken_for_one(items, first, second):
    source = 'items AS items (id, name, "a""b", quantity, code, "a""""b")'
    items.same_as_read_and_view(f"SELECT {first}, {second} FROM {source} GROUP BY id, ROLLUP ({second})")
    items.same_as_read_and_view(f"SELECT {first}, {second} FROM {source} ORDER BY {second} DESC, id LIMIT 1")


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
        "SELECT 1*-+2, 1-+-2, 1<>-+2, 1<<-1",
        "SELECT substring(name FOR (id IS DISTINCT FROM 0)::int FROM id), trim(FROM code) FROM items",
        "SELECT by ~ 'o' || '!', s.end ~ 'o' || '!' FROM (SELECT name AS by, name AS end FROM items) s",
        'SELECT extract("year" FROM day) FROM items',
        "SELECT has_table_privilege(424242, 'SELECT') IS NULL",
        "SELECT repeat('x', 70)::varchar IN ('y'::name, repeat('x', 70)::varchar), repeat('x', 63)::name IN (repeat('x', 70), 'y')",
        """SELECT greatest('{b}'::"char"[], '{ab}'::text[]), coalesce(NULL::text[], '{b}'::"char"[])""",
        "SELECT day::timestamp AT TIME ZONE ':Japan' FROM items",
    ],
)
def test_small_differences(items, query):
    items.same_as_read_and_view(query, may_refuse=any(part in query for part in ["s::text", "now()", "has_table"]))


@pytest.mark.parametrize("query", ["SELECT 1 ORDER BY true", "SELECT 1 GROUP BY false", "SELECT DISTINCT ON (true) 1"])
def test_a_truth_value_is_no_place_in_the_list(oracle, query):
    assert oracle.same(query).sqlstate == "42601"


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id FROM items WHERE weight IN (0.1, (SELECT max(weight) FROM items))",
        "SELECT id FROM items WHERE weight NOT IN (0.1, (SELECT max(weight) FROM items))",
        "SELECT id, (SELECT count(*) FROM items i WHERE i.weight IN (0.1, o.weight)) FROM items o",
        "SELECT weight FROM items GROUP BY weight HAVING weight IN (0.1, count(*))",
        "SELECT id, weight IN (0.1, row_number() OVER (ORDER BY id)), weight IN (0.1, sum(id) OVER ()) FROM items",
        "SELECT repeat('x', 62 + id)::name IN ('y', (SELECT repeat('x', 70 + max(id)) FROM items)) FROM items",
        "SELECT id, weight IN (0.1, (SELECT o.id)), weight IN (0.1, CASE WHEN false THEN id ELSE 1 END) FROM items o",
        "SELECT weight IN (0.1, (SELECT max(id) FROM items i WHERE i.id = o.id)) FROM items o GROUP BY weight, (SELECT max(id) FROM items i WHERE i.id = o.id)",
    ],
)
def test_whatever_names_no_column_of_its_query_is_a_constant_after_in(items, query):
    items.same_as_read_and_view(query)


def test_a_list_after_in_may_start_with_a_subquery(items):
    least, most = "(SELECT min(id) FROM items)", "(SELECT max(id) FROM items)"
    lists = [f"{least}, {most}", f"({least}), 3", f"{least} + 1", f"{least}::int8", "(1) + 1, (3)"]
    queries = ["(SELECT id FROM items)", f"{least} UNION {most}", "(SELECT id FROM items) ORDER BY 1 LIMIT 2"]
    tests = [f"id IN ({it}), id NOT IN ({it})" for it in lists + queries] + [f"(id, 1) IN (({most}, 1), (2, 1))"]
    for test in tests:
        items.same_as_read_and_view(f"SELECT id, {test} FROM items")


def test_the_constants_after_in_must_fit_their_common_type(oracle):
    assert oracle.same("SELECT 2::int8 IN (9223372036854775806, 0::oid)").sqlstate == "22003"


@pytest.mark.parametrize(
    "query",
    [
        "SELECT both_sides.id FROM items a JOIN items b USING (id, name) AS both_sides",
        "SELECT id FROM (TABLE items) s",
        "SELECT id FROM items GROUP BY DISTINCT id",
        "SELECT id FROM items GROUP BY ALL id",
        "SELECT DISTINCT ~id FROM items",
        "SELECT a.id FROM items a LEFT JOIN items b CROSS JOIN items c ON a.id = b.id",
        "(TABLE items)",
        "SELECT id OPERATOR(pg_catalog.=) ANY (sizes) FROM items",
        'SELECT name::varchar(3) COLLATE "C" FROM items',
    ],
)
def test_valid_syntax_is_never_called_a_mistake(items, query):
    items.same_as_read_and_view(query, may_refuse=True)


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
ONE_ROW = "(SELECT 12 / i.id FROM items i WHERE i.id = o.id)"


@pytest.mark.parametrize(
    "query",
    [
        f"SELECT a.id FROM items a LEFT JOIN items b ON a.id = b.id AND CASE WHEN a.id > 9 THEN b.id > {FAILING} END",
        f"SELECT a.id FROM items a LEFT JOIN items b ON a.id = b.id AND CASE WHEN a.id > b.id + 9 THEN b.id > {FAILING} END",
        f"SELECT coalesce({', '.join([NO_ROW] * 4)}, {ONE_ROW}, {FAILING}) FROM items o",
        f"SELECT coalesce({', '.join([NO_ROW] * 3)}, {ONE_ROW[:-1]} LIMIT 1), {FAILING}) FROM items o",
        "SELECT CASE WHEN id > 9 THEN day > now() - interval '9999999 days' END FROM items",
    ],
    ids=["across an outer join", "on both sides of one", "after five that guard each other", "after four with a LIMIT", "the time in a view"],
)
def test_a_guard_holds_wherever_it_stands(items, query):
    items.same_as_read_and_view(query, may_refuse=True)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT CASE WHEN random() > 2 THEN (SELECT max({}::int) FROM items) END FROM items",
        "SELECT CASE WHEN id > 9 THEN (SELECT max({}::int) FROM items WHERE random() < 2) END FROM items",
        "SELECT CASE WHEN id > 9 THEN (SELECT max({}::int) FROM items) END FROM items WHERE random() < 2",
        "SELECT 1 FROM items a LEFT JOIN items b ON a.id = b.id AND CASE WHEN a.id > 9 + random() THEN b.id > (SELECT max({}::int) FROM items) END",
    ],
    ids=["in the guard", "in the subquery", "in the outer query", "in an outer join"],
)
def test_a_guard_beside_random_is_refused_only_if_its_subquery_fails(items, query):
    items.run(query.format("price"))
    with refused("0A000", "perhaps for a row that doesn't reach it"):
        items.cluster.sql(query.format("code"))


def test_a_guard_after_25_others_is_refused_only_if_its_subquery_fails(items):
    query = f"SELECT coalesce({', '.join([NO_ROW] * 24)}, {ONE_ROW}, {FAILING}) FROM items o"
    items.same_as_read_and_view(query.replace("code", "price"))
    for statements in [query], [f"CREATE MATERIALIZED VIEW tried AS {query}", "SELECT * FROM tried"]:
        with refused("0A000", "perhaps for a row that doesn't reach it"):
            items.cluster.sql(*statements)


@pytest.mark.parametrize("join", ["LEFT", "RIGHT", "FULL"])
@pytest.mark.parametrize(
    "least, test",
    [
        (9, "b.id IN (SELECT code::int FROM items)"),
        (9, "EXISTS (SELECT 1 FROM items i WHERE i.id = b.id AND code::int > 0)"),
        (2, "b.id > (SELECT min(id + 2) FROM items)"),
    ],
)
def test_one_side_of_an_outer_join_guards_a_subquery_of_the_other(items, join, least, test):
    on = f"a.id = b.id AND CASE WHEN a.id > {least} THEN {test} ELSE b.id > 1 END"
    items.same_as_read_and_view(f"SELECT a.id, b.id FROM items a {join} JOIN items b ON {on}")


@pytest.mark.parametrize("join", ["LEFT", "RIGHT", "FULL"])
def test_the_pairs_of_an_outer_join_guard_a_subquery(items, join):
    """Other pairs than the join's would reach the failures."""
    for guard, test in [
        ("a.id > b.id", "b.id IN (SELECT code::int FROM items)"),
        ("a.id > 1", "(SELECT 6 / (i.id - 1) FROM items i WHERE i.id = b.id) > 4"),
        ("a.id + b.id > 2", "(SELECT 6 / (i.id - 1) FROM items i WHERE i.id = a.id) > (SELECT min(id + 2) FROM items)"),
    ]:
        on = f"a.id = b.id AND CASE WHEN {guard} THEN {test} ELSE b.id < 3 END"
        items.same_as_read_and_view(f"SELECT a.id, b.id FROM items a {join} JOIN items b ON {on}")


@pytest.mark.parametrize("join", ["LEFT", "RIGHT", "FULL"])
def test_a_subquery_of_an_outer_join_guards_another(items, join):
    """The guarded one fails for the first row, which each guard keeps out."""
    risky = "(SELECT 6 / (i.id - 1) FROM items i WHERE i.id = {}.id) > 2".format
    for guard in [
        "EXISTS (SELECT 1 FROM items k WHERE k.id = a.id AND k.price < 10)",
        "a.id IN (SELECT id FROM items WHERE price < 10)",
        "a.id > (SELECT min(id) FROM items)",
        "a.day + 100000 * (a.id - 1) > now()",
        "a.id + (SELECT id FROM items k WHERE k.id = b.id) > 2",
        f"CASE WHEN b.id > (SELECT min(id) FROM items) THEN {risky('a')} END",
    ]:
        on = f"a.id = b.id AND CASE WHEN {guard} THEN {risky('b')} ELSE b.id < 2 END"
        items.same_as_read_and_view(f"SELECT a.id, b.id FROM items a {join} JOIN items b ON {on}")


def test_a_long_chain_of_guards_holds_across_an_outer_join(items):
    chain = [ONE_ROW.replace("o.id", "a.id")] + [f"(SELECT 6 / (i.id - 1) FROM items i WHERE i.id = {side}.id)" for side in "babab"]
    items.same_as_read_and_view(f"SELECT a.id, b.id FROM items a LEFT JOIN items b ON a.id = b.id AND coalesce({', '.join(chain)}) > 4")


@pytest.mark.parametrize("seed", range(3))
def test_no_random_chain_of_guards_in_an_outer_join_raises_a_false_error(items, seed):
    """Each gives PostgreSQL's rows, or is refused. `ONE_ROW` keeps all rows from the subqueries after it."""
    draw, risky = random.Random(seed), "(SELECT 6 / (i.id - 1) FROM items i WHERE i.id = o.id)"
    for _ in range(8):
        chain = [*[NO_ROW] * draw.randint(0, 1), ONE_ROW, *draw.choices([risky, FAILING, f"{ONE_ROW[:-1]} LIMIT 1)"], [1, 3, 1], k=draw.randint(4, 5))]
        chain = ", ".join(subquery.replace("o.id", draw.choice(["a.id", "b.id"])) for subquery in chain)
        query = f"SELECT a.id AS a, b.id FROM items a {draw.choice(['LEFT', 'FULL'])} JOIN items b ON a.id = b.id AND coalesce({chain}) > 4"
        statements = [f"{query} ORDER BY 1, 2", f"CREATE MATERIALIZED VIEW v AS {query}", "SELECT * FROM v ORDER BY 1, 2", "DROP MATERIALIZED VIEW v"]
        with items.cluster.connect() as connection:
            read, creation, view, _ = (outcome(connection, statement) for statement in statements)
        for ours in read, creation if creation.sqlstate else view:
            assert ours.sqlstate in ("0A000", "54001") or ours == outcome(items.postgres, statements[0]), query


def test_each_of_a_long_chain_of_subqueries_is_reached_by_its_own_rows(items):
    """The one for each row would fail for the rows before it."""
    chain = (f"(SELECT 12 / (i.id / {id}) FROM items i WHERE i.id = o.id AND i.id <= {id})" for id in [1, 2, 3, 4])
    items.same_as_read_and_view(f"SELECT coalesce({', '.join([NO_ROW] * 3 + [*chain])}, {ONE_ROW}, {FAILING}) FROM items o")


@pytest.mark.parametrize(
    "late",
    [
        "SELECT 12 / i.id FROM items i WHERE i.id <= o.id ORDER BY 12 / i.id LIMIT 1",
        "SELECT 12 / row_number() OVER (ORDER BY 12 / i.id) FROM items i WHERE i.id = o.id",
        "SELECT max(12 / n) FROM unnest(ARRAY[12 / o.id, 1]) n",
        "SELECT length(string_agg(name, '' ORDER BY 12 / i.id)) FROM items i WHERE i.id = o.id",
        "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY 12 / i.id) FROM items i WHERE i.id <= o.id",
    ],
    ids=["LIMIT", "window", "unnest", "aggregate in order", "percentile"],
)
def test_any_subquery_late_in_a_chain_guards_the_next(items, late):
    items.same_as_read_and_view(f"SELECT coalesce({', '.join([NO_ROW] * 3)}, ({late}), {FAILING}) FROM items o")


@pytest.mark.parametrize("rows", ["i.id <> o.id", "i.id / 9 = o.id / 9", "12 / i.id > 0"])
@pytest.mark.parametrize("parity", [0, 1])
def test_a_guard_late_in_a_chain_sees_ties_broken_as_the_query_does(items, rows, parity):
    """Whether the LIMIT gives NULL depends on the row that it picks. If the guard saw another, the last one would be missing."""
    tied = f"(SELECT nullif(12 / i.id % 4 / 2, {parity}) FROM items i WHERE {rows} LIMIT 1)"
    items.same_as_read_and_view(f"SELECT coalesce({', '.join([NO_ROW] * 3)}, {tied}, {ONE_ROW}) IS NULL FROM items o")


@pytest.mark.parametrize("join", ["LEFT", "RIGHT", "FULL"])
def test_pairs_guard_a_subquery_though_the_joins_only_key_has_another(items, join):
    for key in [
        "a.id = (SELECT max(id) FROM items i WHERE i.id = b.id)",
        "a.id + (SELECT min(id) FROM items) - 1 = b.id",
        "a.id = CASE WHEN b.id > 1 THEN (SELECT max(id + 0 / (id - 1)) FROM items i WHERE i.id = b.id) END",
    ]:
        on = f"{key} AND CASE WHEN a.id > b.id THEN b.id IN (SELECT code::int FROM items) ELSE b.id < 3 END"
        items.same_as_read_and_view(f"SELECT a.id, b.id FROM items a {join} JOIN items b ON {on}")


@pytest.mark.parametrize("before", [2, 3])
def test_a_costly_subquery_late_in_a_chain_is_computed_only_for_its_own_rows(oracle, before):
    """Eight rows reach it. For the others, it would take more time or memory than there is."""
    oracle.run("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 8000)")
    own_row = "(SELECT 12 / i.id FROM t i WHERE i.id = o.id AND {})".format
    late = "(SELECT max(12 / n) FROM generate_series(1, CASE WHEN o.id % 1000 = 0 THEN 5 ELSE 5000000 + o.id END) n)"
    chain = [own_row("i.id < 0")] * before + [own_row("i.id % 1000 <> 0"), late, own_row("true")]
    assert oracle.same(f"SELECT sum(coalesce({', '.join(chain)})) FROM t o").sqlstate is None


@pytest.mark.timed
def test_a_guard_by_pairs_does_not_pair_rows_by_its_own_columns_alone(cluster):
    """That would make 32 million pairs, several times over."""
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, kind int)", "INSERT INTO t SELECT n, n % 2 FROM generate_series(1, 8000) n")
    on = "a.id = (SELECT max(id) FROM t i WHERE i.id = b.id) AND CASE WHEN a.kind >= b.kind THEN b.id IN (SELECT 8000 / id FROM t) END"
    assert cluster.sql("SET statement_timeout = '3s'", f"SELECT count(b.id) FROM t a LEFT JOIN t b ON {on}") == [(177,)]


@pytest.mark.parametrize("word", ["exists", "partition", "view"])
def test_a_word_that_postgres_doesnt_reserve_is_a_name(oracle, word):
    oracle.run(f"CREATE TABLE IF NOT EXISTS t (id int, {word} boolean)", "INSERT INTO t VALUES (1, true), (2, false)")
    oracle.same_as_read_and_view(f"SELECT {word}, count(*) OVER (PARTITION BY {word}) FROM t WHERE NOT {word} OR NOT EXISTS (SELECT 1)")
    oracle.same_as_read_and_view(f"SELECT {word}.id {word}, 1 AS one FROM t {word}")
    oracle.same(f"SELECT * FROM (SELECT 1 {word} UNION SELECT 2 {word}) {word} (a)")
    oracle.run("DROP TABLE IF EXISTS missing")


def test_a_string_goes_on_in_the_next_line(cluster, oracle):
    oracle.same_as_read_and_view("SELECT 'a'\n'b' -- c\n  'd' AS x, date '2024-'\n'01-02' AS y")
    oracle.same("SELECT 'a' 'b'")
    with cluster.connect() as connection:
        assert outcome(connection, "SELECT E'a'\n'b'").sqlstate == "0A000"


@pytest.mark.parametrize("rows", ["(1, ' [1]'::json), (2, ' 2')", "(1, ARRAY[1]), (2, NULL), (3, ARRAY[2])", "(1, NULL), (2, ARRAY[2])"])
def test_json_agg_spaces_its_elements_as_postgres_does(oracle, rows):
    oracle.same(f"SELECT json_agg(x ORDER BY id)::text FROM (VALUES {rows}) v (id, x)")


@pytest.mark.parametrize("query", ["SELECT * FROM t a LEFT JOIN t b NATURAL JOIN t c ON a.k = b.k", "SELECT true BETWEEN k < 2 AND true FROM t",
"SELECT * FROM t a LEFT JOIN t b CROSS JOIN (SELECT 2 AS j) c NATURAL LEFT JOIN (SELECT 3 AS j) d ON a.k = j JOIN t e ON true",
"SELECT k NOT BETWEEN 2 AND 3 AND false NOT BETWEEN k = 1 AND true = true FROM t",
"SELECT EXISTS (SELECT), EXISTS (SELECT WHERE k > 1) AS b FROM t",
'SELECT EXISTS (SELECT WHERE "?column?" > 1) FROM (SELECT k + 1 FROM t) x',
"SELECT (VALUES (k)) + 1 AS n, k IN (VALUES (1), (2)) AS b, k = ANY (VALUES (1), (2)) AS c FROM t",])
def test_valid_sql_is_no_syntax_error(oracle, query):
    oracle.run("CREATE TABLE t (k int)", "INSERT INTO t VALUES (1)")
    with oracle.cluster.connect() as connection:
        assert outcome(connection, query).sqlstate != "42601"
    oracle.same_as_read_and_view(query, may_refuse=True)


def test_a_correlation_of_huge_numbers_does_not_overflow(cluster):
    cluster.sql("CREATE TABLE t AS SELECT x * 1e100::float8 AS x, y * 1e100::float8 AS y FROM (VALUES (1, 1), (2, 3), (3, 2)) v (x, y)")
    query = "SELECT corr(y, x), regr_r2(y, x) FROM t"
    for rows in cluster.sql(query), cluster.sql(f"CREATE MATERIALIZED VIEW v AS {query}", "SELECT * FROM v"):
        assert rows == [pytest.approx((0.5, 0.25))]


def test_a_window_clause_may_follow_the_select_list(oracle):
    assert oracle.same("SELECT sum(1) OVER w WINDOW w AS ()").rows
    assert oracle.same("SELECT 1 AS window").rows


@pytest.mark.parametrize(
    "rows",
    [
        "SELECT * FROM t WHERE at > now() - interval '1 day'",
        "SELECT * FROM t WHERE at > (SELECT at FROM since)",
        "SELECT id, ref FROM t, unnest(tags) tag WHERE at > now() - interval '1 day'",
        "SELECT * FROM (SELECT * FROM t ORDER BY id LIMIT 10) q WHERE at > now() - interval '1 day'",
    ],
    ids=["now", "subquery", "unnest", "sorted"],
)
@pytest.mark.parametrize("form", ["WITH s AS MATERIALIZED ({}) SELECT id FROM s", "SELECT id FROM ({} OFFSET 0) s"], ids=["materialized", "offset"])
def test_a_query_raises_no_error_of_a_row_that_was_left_out_behind_a_fence(oracle, form, rows):
    oracle.run("CREATE TABLE t (id int PRIMARY KEY, ref text, at timestamptz, tags int[])")
    oracle.run("INSERT INTO t VALUES (1, '1', now(), '{1}'), (2, 'bad', '2020-01-01', '{2}')")
    oracle.run("CREATE TABLE since (at timestamptz)", "INSERT INTO since VALUES ('2021-01-01')")
    oracle.same_as_read_and_view(form.format(rows) + " WHERE ref::int > 0")


def test_a_fence_holds_in_a_lateral_query(oracle):
    oracle.run("CREATE TABLE t (id int PRIMARY KEY, ref text)", "INSERT INTO t VALUES (1, '1'), (2, 'bad')")
    oracle.run("CREATE TABLE u (id int)", "INSERT INTO u VALUES (1), (2)", "CREATE TABLE ok (id int)", "INSERT INTO ok VALUES (1)")
    oracle.same_as_read_and_view("SELECT u.id FROM u, LATERAL (SELECT ref FROM t JOIN ok USING (id) WHERE t.id = u.id OFFSET 0) s WHERE ref::int > 0")


def test_a_fence_does_not_hide_that_a_view_joins_the_clock(cluster):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, at timestamptz)")
    with refused("0A000", "on one side of a comparison"):
        cluster.sql("CREATE MATERIALIZED VIEW v AS WITH p AS MATERIALIZED (SELECT now() AS n) SELECT id, n - at AS age FROM t, p")


@pytest.mark.parametrize(
    "query",
    [
        "WITH s AS MATERIALIZED (SELECT id FROM t ORDER BY id DESC) SELECT array_agg(id) FROM s",
        "WITH s AS MATERIALIZED (SELECT id FROM t ORDER BY k) SELECT id FROM s LIMIT 1",
        "WITH s AS MATERIALIZED (SELECT id, k FROM t) SELECT a.id, (SELECT count(*) FROM s WHERE s.k < a.k) FROM s a",
        "SELECT id, (WITH s AS MATERIALIZED (SELECT k FROM t WHERE id < a.id) SELECT sum(k) FROM s) FROM t a",
        "SELECT id FROM t a WHERE EXISTS (WITH s AS MATERIALIZED (SELECT k FROM t) SELECT FROM s WHERE k = a.id * 10)",
        "SELECT id FROM (SELECT id, 1 / (k - 10) FROM t OFFSET 0) s",
        "SELECT id, next FROM t a, LATERAL (SELECT a.k + 1 AS next OFFSET 0) s",
        "SELECT * FROM t OFFSET 0",
        "WITH s AS MATERIALIZED (SELECT id, 1 / (k - 10) FROM t) SELECT EXISTS (SELECT FROM s)",
        "WITH s AS MATERIALIZED (SELECT unnest(ARRAY[3, 1, 2]) AS n) SELECT array_agg(n) FROM s",
    ],
)
def test_a_fence_changes_no_rows(oracle, query):
    oracle.run("CREATE TABLE t (id int PRIMARY KEY, k int)", "INSERT INTO t VALUES (1, 30), (2, 10), (3, 25)")
    oracle.same_as_read_and_view(query)
