"""A view of a join on `OR`, or with `now()` above a join, fails where its query does."""

import random

import pytest

from harness import known_issue, outcome, refused, shows_bug

POSTS = """CREATE TABLE tags (id int PRIMARY KEY, kind text); INSERT INTO tags VALUES (1, 'news'), (2, 'sport');
    CREATE TABLE posts (id int PRIMARY KEY, kind text, first int, second text, n int);
    INSERT INTO posts VALUES (1, 'news', 1, '2', 5)"""
BAD_POST = "INSERT INTO posts VALUES (2, 'other', NULL, '2.0', 0)"
SHAPES = [
    "SELECT posts.id, tags.id AS tag FROM posts JOIN tags ON {}",
    "SELECT posts.id, tags.id AS tag FROM posts LEFT JOIN tags ON {}",
    "SELECT posts.id, tags.id AS tag FROM tags LEFT JOIN posts ON {}",
    "SELECT id FROM posts WHERE NOT EXISTS (SELECT FROM tags WHERE {})",
    "SELECT id, (SELECT count(*) FROM tags WHERE {}) FROM posts",
    """WITH RECURSIVE r AS (SELECT * FROM posts UNION
        SELECT posts.id, tags.kind, first, second, n FROM r posts JOIN tags ON {}) SELECT * FROM r""",
]
FAILING = [
    "tags.id = first OR tags.id = second::int",
    "tags.id IN (first, second::int)",
    "tags.id = ANY (ARRAY[first, 10 / n])",
    "10 / n > 1 AND tags.id = first OR tags.kind = posts.kind",
    "10 / n > tags.id AND tags.id = first OR tags.kind = posts.kind",
    "tags.id = first OR tags.id > n + 1 AND tags.id = second::int",
]
GUARDED = [
    "tags.id = first OR second ~ '^[0-9]+$' AND tags.id = second::int",
    "tags.id = first OR tags.kind = posts.kind AND tags.id = second::int",
    "tags.id = first OR tags.kind = 'none' AND tags.id = second::int",
    "tags.id = first OR n >= tags.id AND tags.id = second::int",
    "(tags.id > 0) = (posts.id > 0) OR tags.id = second::int",
]


@pytest.fixture
def cluster(launch):
    return launch(workers=2)


def answer(connection, query):
    """Its rows, or "fails" if a row makes it fail."""
    result = outcome(connection, query)
    return "fails" if (result.sqlstate or "").startswith("22") else result.sqlstate or sorted(result.rows, key=str)


def create_views(connection, queries):
    views = {f"v{number}": query for number, query in enumerate(queries)}
    connection.execute("; ".join(f"CREATE MATERIALIZED VIEW {name} AS {query}" for name, query in views.items()))
    return views


def assert_is_consistent(connection, view, query):
    assert connection.execute(f"VERIFY MATERIALIZED VIEW {view}").fetchall() == [], query
    has_failing_rows = connection.execute(f"SHOW FAILING ROWS FROM {view}").fetchall() != []
    assert has_failing_rows == (answer(connection, f"SELECT * FROM {view}") == "fails"), query


@pytest.mark.parametrize("condition", FAILING + GUARDED)
def test_a_view_of_a_join_on_or_fails_just_where_postgresql_does(oracle, condition):
    oracle.run(*POSTS.split(";"))
    # To look its keys up, PostgreSQL would compute them ahead of their guards.
    oracle.postgres.execute("SET enable_bitmapscan = off")
    with oracle.cluster.connect() as connection:
        views = create_views(connection, [shape.format(condition) for shape in SHAPES])
        for change, fails in (BAD_POST, condition in FAILING), ("DELETE FROM posts WHERE id = 2", False):
            oracle.run(change)
            for view, query in views.items():
                expected = answer(oracle.postgres, query)
                assert (expected == "fails") == fails, query
                assert answer(connection, query) == answer(connection, f"SELECT * FROM {view}") == expected, query
                if "RECURSIVE" not in query:
                    assert_is_consistent(connection, view, query)


def test_a_bad_row_fails_the_view_though_another_is_guarded(cluster):
    cluster.sql(POSTS, "DELETE FROM tags WHERE id = 2", f"CREATE MATERIALIZED VIEW v AS {SHAPES[0].format(FAILING[0])}")
    assert cluster.sql("INSERT INTO posts VALUES (2, '', 1, 'a', 0)", "SELECT count(*) FROM v") == [(2,)]
    for first in 0, 7:
        with refused("22P02"):
            cluster.sql(f"INSERT INTO posts VALUES (3, '', {first}, 'b', 0)", "SELECT * FROM v")
    assert cluster.sql("DELETE FROM tags", "SELECT count(*) FROM v") == [(0,)]


@pytest.mark.parametrize("seed", range(2))
def test_random_joins_on_or_fail_as_their_queries_do(cluster, seed):
    pick = random.Random(seed)
    keys = ["a.x = b.x", "a.k = b.k", "a.t::int = b.x", "b.t::int = a.x", "10 / a.n = b.x", "a.t::int = b.t::int"]
    others = ["a.n > 0", "10 / a.n > 1", "10 / b.n > 1", "a.t ~ '^[0-9]+$'", "a.x < b.x", "a.x / b.n > 0"]
    shapes = [
        "SELECT a.id, b.id AS j FROM a JOIN b ON {}",
        "SELECT a.id, b.id AS j FROM a LEFT JOIN b ON a.k = b.k AND ({})",
        "SELECT a.id, b.id AS j FROM a RIGHT JOIN b ON a.x / b.n >= 0 AND ({})",
        "SELECT id FROM a WHERE NOT EXISTS (SELECT FROM b WHERE {})",
    ]

    def choice():
        parts = pick.sample(keys, pick.choice([1, 1, 2])) + pick.sample(others, pick.choice([0, 1, 2]))
        return " AND ".join(pick.sample(parts, len(parts)))

    def row():
        numbers = [pick.choice(["NULL", "1", "2", "1", "2", last]) for last in "550"]
        return ", ".join([str(pick.randrange(3)), *numbers, pick.choice(["NULL", "'1'", "'2'", "'1'", "'2'", "'x'"])])

    with cluster.connect() as connection:
        for table in "ab":
            connection.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, k int, x int, n int, t text)")
        views = create_views(connection, [shape.format(f"{choice()} OR {choice()}") for shape in shapes * 3])
        for _ in range(15):
            connection.execute(f"INSERT INTO {pick.choice('ab')} VALUES ({row()})")
            for view, query in views.items():
                assert answer(connection, f"SELECT * FROM {view}") == answer(connection, query), query


@pytest.mark.parametrize("condition", [FAILING[0], *GUARDED[:4]])
def test_many_bad_rows_are_not_paired_with_all_others(cluster, condition):
    """All pairs would be 900 million, and each error costs microseconds."""
    cluster.sql(
        POSTS,
        "INSERT INTO tags SELECT n, n::text FROM generate_series(3, 30000) n",
        f"CREATE MATERIALIZED VIEW before AS {SHAPES[0].format(condition)}",
        "INSERT INTO posts SELECT n, 'other', n, 'none', 0 FROM generate_series(2, 30000) n",
        f"CREATE MATERIALIZED VIEW after AS {SHAPES[0].format(condition)}",
    )
    with cluster.connect() as connection:
        for view in "before", "after":
            count = answer(connection, f"SELECT count(DISTINCT id) FROM {view}")
            assert count == ("fails" if condition in FAILING else [(b"30000",)])


LOADS = """CREATE TABLE loads (id int PRIMARY KEY, miles int, at timestamptz); CREATE TABLE bids (load int PRIMARY KEY);
    INSERT INTO loads VALUES (1, 1, '2090-01-01'), (7, 0, '2020-01-01'); INSERT INTO bids VALUES (1), (2)"""
ARRIVAL = "at + 100 / miles * interval '1 day'"
#: Load 7 has no miles, and no bid.
ABOVE_A_JOIN = [
    "SELECT id FROM (SELECT * FROM loads WHERE id IN (SELECT load FROM bids)) s WHERE {}",
    "SELECT id FROM (SELECT * FROM loads JOIN bids ON load = id) s WHERE {}",
    "SELECT id FROM loads JOIN bids ON load = id WHERE {}",
    "SELECT load FROM bids WHERE EXISTS (SELECT FROM loads WHERE id = load AND ({}))",
    "SELECT id FROM (SELECT * FROM loads JOIN bids ON load = id WHERE at > now() - interval '99 years') s WHERE {}",
    "SELECT id FROM (SELECT * FROM loads JOIN bids ON load = id WHERE at > now()) s WHERE {}",
    "SELECT id FROM (SELECT DISTINCT * FROM loads JOIN bids ON load = id) s WHERE {}",
    "SELECT id FROM bids b LEFT JOIN (SELECT * FROM loads JOIN bids ON load = id) s ON b.load = id AND ({})",
]


@pytest.mark.parametrize(
    "test",
    [
        f"{ARRIVAL} > now()",
        f"now() - ({ARRIVAL}) < interval '1 day'",
        f"{ARRIVAL} BETWEEN now() AND now() + interval '100 years'",
        "at > now() OR 100 / miles > 1",
        "at::date - current_date > 100 / miles",
        # The clock guards these.
        f"at > now() AND {ARRIVAL} > now()",
        f"at < now() OR {ARRIVAL} > now()",
    ],
)
def test_a_view_that_compares_with_now_fails_when_its_query_does(cluster, test):
    with cluster.connect() as connection:
        connection.execute(LOADS)
        views = create_views(connection, [shape.format(test) for shape in ABOVE_A_JOIN])
        for change in "FLUSH", "UPDATE loads SET miles = 2 WHERE id = 7":
            connection.execute(change)
            for view, query in views.items():
                assert answer(connection, f"SELECT * FROM {view}") == answer(connection, query), query
                assert_is_consistent(connection, view, query)


def test_verify_has_the_clock_guard_only_what_it_guards_in_the_view(cluster):
    queries = [
        "SELECT id FROM loads WHERE at > now() AND 100 / miles > 0",
        "SELECT q FROM (SELECT *, 100 / miles AS q FROM loads) s WHERE at > now()",
        "SELECT q FROM (SELECT at, sum(100 / miles) AS q FROM loads GROUP BY at) s WHERE at > now()",
        "SELECT 100 / miles FROM loads WHERE at > now()",
        "SELECT id FROM coming WHERE 100 / miles > 0",
    ]
    with cluster.connect() as connection:
        connection.execute(f"{LOADS}; CREATE VIEW coming AS SELECT * FROM loads WHERE at > now()")
        for view, query in create_views(connection, queries).items():
            assert_is_consistent(connection, view, query)


def test_the_clock_guards_an_outer_join_that_it_makes_an_inner_one(cluster):
    query = "SELECT id FROM bids LEFT JOIN loads ON load = id OR load = 100 / miles WHERE at > now()"
    assert (
        cluster.sql(LOADS, f"CREATE MATERIALIZED VIEW v AS {query}", "SELECT * FROM v") == cluster.sql(query) == [(1,)]
    )


@pytest.mark.parametrize("condition", ["", pytest.param("AND b.at > now()", marks=known_issue("it is tested late"))])
def test_a_view_fails_with_its_query_above_an_outer_join_that_tests_the_clock(launch, condition):
    cluster = launch(workers=1)
    cluster.sql(
        "CREATE TABLE a (id int, n int, at timestamptz); CREATE TABLE b (id int, at timestamptz)",
        "INSERT INTO a VALUES (1, 1, '2000-01-01'); INSERT INTO b VALUES (1, '2090-01-01')",
    )
    unmatched = f"SELECT a.* FROM a LEFT JOIN b ON a.id = b.id {condition} WHERE b.id IS NULL AND a.at < now()"
    query = f"SELECT id FROM ({unmatched}) s WHERE at > now() OR 10 / n > 1"
    cluster.sql(f"CREATE MATERIALIZED VIEW v AS {query}", "UPDATE a SET n = 0")
    with cluster.connect() as connection:
        of_view, of_query = (outcome(connection, it).sqlstate for it in ("SELECT * FROM v", query))
    with shows_bug():
        assert of_view == of_query
