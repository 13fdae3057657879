"""A ready view that becomes too costly falls behind alone, is never wrong, and comes back by itself."""

import contextlib
import signal

import psycopg
import pytest

from harness import Cluster, in_background, known_issue, outcome, patiently, refused, until
from harness.bucket import etcd
from clients.test_subscribe import Subscriber

PAIRS = "SELECT a.id, b.id AS other FROM ev a JOIN ev b ON a.k = b.k AND a.x + b.x = -1"


@pytest.fixture
def cluster(launch):
    """`pairs` has two rows, `counted` reads it, and `plain` doesn't."""
    cluster = launch()
    cluster.sql(
        "CREATE TABLE ev (id int PRIMARY KEY, k int, x int)",
        "INSERT INTO ev VALUES (-1, 0, -1), (-2, 0, 0)",
        f"CREATE MATERIALIZED VIEW pairs AS {PAIRS}",
        "CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM pairs",
        "CREATE MATERIALIZED VIEW plain AS SELECT count(*) FROM ev",
    )
    return cluster


def flood(cluster, rows):
    """Gives one key so many rows that each pairs with each, of which two pairs match."""
    cluster.sql(f"INSERT INTO ev SELECT id, 7, CASE id WHEN 1 THEN -3 ELSE id END FROM generate_series(1, {rows}) n (id)")


def trailing(cluster):
    return dict(cluster.sql("SELECT name, throttled_by FROM seamline.views WHERE trailing AND state = 'ready'"))


def test_only_the_view_at_fault_and_its_readers_trail_and_their_last_results_outlive_a_crash(cluster):
    before = cluster.value("SELECT current_epoch()")
    flood(cluster, 150_000)
    after = cluster.value("SELECT current_epoch()")
    for crashed in cluster.workers[:1] + [None]:
        assert trailing(cluster) == {"pairs": "its processor time", "counted": "upstream"}
        assert cluster.view("pairs").staleness_seconds > cluster.view("plain").staleness_seconds
        assert cluster.value("SELECT * FROM plain") == 150_002
        with refused("57014"):
            cluster.sql("SET statement_timeout = 300", "SELECT * FROM counted")
        with refused("57014"):
            cluster.sql("SET allow_stale_reads = on", "SET statement_timeout = 300", "SELECT * FROM counted, plain")
        [(count, epoch)] = cluster.sql("SET allow_stale_reads = on", "SELECT count, current_epoch() FROM counted")
        assert count == 2 and before <= epoch < after
        if crashed:
            cluster.stop(crashed, signal.SIGKILL)
            patiently(cluster.sql, "FLUSH")
    cluster.sql("DROP MATERIALIZED VIEW pairs CASCADE")


def test_a_block_reads_one_epoch_although_stale_reads_are_allowed(cluster):
    flood(cluster, 150_000)
    assert "counted" in trailing(cluster)
    with cluster.connect() as connection:
        connection.execute("SET allow_stale_reads = on")
        connection.execute("BEGIN READ ONLY")
        epoch = connection.execute("SELECT current_epoch() FROM plain").fetchone()
        connection.execute("SET statement_timeout = '2s'")
        # To compute the view at that epoch takes long.
        with contextlib.suppress(psycopg.errors.QueryCanceled):
            assert connection.execute("SELECT current_epoch() FROM counted").fetchone() == epoch
    cluster.sql("DROP MATERIALIZED VIEW pairs CASCADE")


def test_a_view_that_starts_again_looks_the_same_to_its_users(cluster):
    def listed():
        return cluster.sql("SELECT name, state FROM seamline.views"), cluster.sql("SELECT oid, relname FROM pg_class ORDER BY 1")

    before, subscribers = listed(), [Subscriber("pairs"), Subscriber("counted")]
    copies = [dict(subscriber.catch_up(cluster)) for subscriber in subscribers]
    flood(cluster, 200_000)
    cluster.sql("DELETE FROM ev WHERE k = 7")
    while trailing(cluster):
        assert listed() == before
    assert [subscriber.catch_up(cluster) for subscriber in subscribers] == copies
    cluster.sql("INSERT INTO ev VALUES (-3, 0, 0)")
    assert subscribers[1].catch_up(cluster) == {(4,): 1} and listed() == before


def test_reads_and_subscribers_wait_until_it_has_rejoined(cluster):
    subscriber, notices = Subscriber("counted"), []
    subscriber.catch_up(cluster)
    flood(cluster, 20_000)
    assert "counted" in trailing(cluster)
    following = in_background(subscriber.catch_up, cluster)
    with cluster.connect() as connection:
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        connection.execute("BEGIN READ ONLY")
        assert connection.execute("SELECT * FROM counted").fetchall() == [(4,)]
    assert len(notices) == 1 and "waiting for it to catch up" in notices[0]
    assert trailing(cluster) == {}
    following.result()
    assert subscriber.course() == [[(2,)], [(4,)]]
    assert not cluster.logged("can't go on")


def test_a_subscriber_that_resumes_gets_each_commit_since_its_view_rejoined(cluster):
    subscribers = [Subscriber("counted"), Subscriber("pairs")]
    for subscriber in subscribers:
        subscriber.catch_up(cluster)
    flood(cluster, 20_000)
    assert "counted" in trailing(cluster)
    reads = []
    for key in range(-10, -3):
        reads += cluster.sql("SELECT current_epoch(), count FROM counted")
        cluster.sql(f"INSERT INTO ev VALUES ({key}, 0, 0)")
    for subscriber in subscribers:
        subscriber.catch_up(cluster)
    for epoch, count in reads:
        assert (subscribers[0].at(epoch), subscribers[1].at(epoch).total()) == ({(count,): 1}, count)


def test_nobody_subscribes_since_an_epoch_at_which_the_view_trailed(cluster):
    """A block can read the view at that epoch. But the changes that are kept start from the last epoch that had it whole."""
    subscriber = Subscriber("counted")
    subscriber.catch_up(cluster)
    flood(cluster, 150_000)
    late = Subscriber("counted")
    late.epoch = cluster.value("SELECT current_epoch()")
    assert "counted" in trailing(cluster)
    cluster.sql("DELETE FROM ev WHERE k = 7")
    until(lambda: not trailing(cluster), "it has rejoined")
    for crashed in cluster.workers[-1:] + [None]:
        with refused("72000"):
            late.catch_up(cluster)
        assert subscriber.catch_up(cluster) == {(2,): 1}
        if crashed:
            cluster.stop(crashed, signal.SIGKILL)
            patiently(cluster.sql, "FLUSH")


def test_a_transaction_whose_epoch_lacks_a_view_that_is_too_costly_to_compute_must_begin_again(cluster):
    """The row is cheap to find, but only all 22 billion pairs show that no sum overflows."""
    flood(cluster, 150_000)
    with cluster.connect() as connection:
        connection.execute("BEGIN READ ONLY")
        assert connection.execute("SELECT * FROM plain").fetchall() == [(150_002,)]
        with refused("40001", "read the view first"):
            connection.execute("SELECT other FROM pairs WHERE id = 1")
        connection.execute("ROLLBACK")
        cluster.sql("DELETE FROM ev WHERE id > 100")
        connection.execute("BEGIN READ ONLY")
        assert connection.execute("SELECT other FROM pairs WHERE id = 1").fetchall() == [(2,)]
        assert connection.execute("SELECT * FROM plain").fetchall() == [(102,)]


def test_a_transaction_whose_epoch_lacks_a_costly_view_that_cannot_fail_computes_the_rows_that_it_asks_for(cluster):
    cluster.sql("DROP MATERIALIZED VIEW pairs CASCADE")
    cluster.sql(f"CREATE MATERIALIZED VIEW pairs AS {PAIRS.replace('a.x + b.x = -1', 'a.x < b.x AND (a.id = 1 AND b.id = 2 OR a.x = b.id)')}")
    flood(cluster, 150_000)
    with cluster.connect() as connection:
        connection.execute("BEGIN READ ONLY")
        assert connection.execute("SELECT * FROM plain").fetchall() == [(150_002,)]
        assert "pairs" in trailing(cluster)
        assert connection.execute("SELECT other FROM pairs WHERE id = 1").fetchall() == [(2,)]


ALLOWED = "(SELECT * FROM t WHERE id NOT IN (SELECT id FROM banned)) allowed"


@pytest.mark.parametrize(
    "views",
    [
        [f"SELECT id FROM {ALLOWED} ORDER BY score LIMIT 3"],
        [f"SELECT other, id FROM {ALLOWED} ORDER BY score LIMIT 3"],
        [f"SELECT DISTINCT ON (id % 3) other, id FROM {ALLOWED} ORDER BY id % 3, score"],
        [f"SELECT lag(other) OVER (ORDER BY score) AS other, row_number() OVER (ORDER BY score) * 1000 + id AS id FROM {ALLOWED}"],
        [f"SELECT other, id FROM {ALLOWED}", "SELECT id, other FROM v0 ORDER BY id / 5000 LIMIT 3"],
    ],
    ids=["limit", "by_a_column_that_is_not_read", "distinct_on", "windows", "on_another_view"],
)
def test_a_transaction_reads_a_trailing_view_as_the_view_has_it(cluster, views):
    """All rows tie. A read that computes the view breaks those ties as the view does, whichever columns it asks for."""
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, score int, other int)", "CREATE TABLE banned (id int PRIMARY KEY)")
    cluster.sql("INSERT INTO t SELECT i, 1, i * 37 % 101 FROM generate_series(1, 1000) i")
    cluster.sql(*(f"CREATE MATERIALIZED VIEW v{number} AS {query}" for number, query in enumerate(views)))
    last = f"v{len(views) - 1}"
    reads = [f"SELECT id FROM {last} ORDER BY id", f"WITH w AS (SELECT id FROM {last}) SELECT * FROM w a JOIN w b USING (id) ORDER BY id"]
    held, notices = [cluster.sql(read) for read in reads], []
    with cluster.connect() as connection:
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))

        def read_while_it_trails():
            for statement in ["TRUNCATE banned", "BEGIN READ ONLY", "SELECT count(*) FROM t"]:
                connection.execute(statement)
            found = [connection.execute(read).fetchall() for read in reads]
            connection.execute("COMMIT")
            return notices and found

        assert until(read_while_it_trails, "a transaction has met the view as it trails") == held


UNBANNED = "NOT EXISTS (SELECT FROM banned WHERE id < 0)"


def assert_a_transaction_reads_the_same_while_it_trails(cluster, query, read):
    """`read` is of the view `v`, which has the rows of `query`."""
    cluster.sql("CREATE TABLE IF NOT EXISTS banned (id int)", f"CREATE MATERIALIZED VIEW v AS SELECT * FROM ({query}) q WHERE {UNBANNED}")
    with cluster.connect() as connection:
        held, notices = outcome(connection, read), []
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))

        def read_while_it_trails():
            for statement in ["INSERT INTO banned SELECT generate_series(1, 1000)", "TRUNCATE banned", "BEGIN READ ONLY", "SELECT * FROM plain"]:
                connection.execute(statement)
            found = outcome(connection, read)
            connection.execute("ROLLBACK")
            return any("computing its query" in notice for notice in notices) and [found]

        [found] = until(read_while_it_trails, "a transaction has met the view as it trails")
        assert (found.sqlstate, found.rows) == (held.sqlstate, held.rows)


@pytest.mark.parametrize(
    "query, read",
    [
        ("SELECT t.id, value FROM t JOIN kinds USING (kind) WHERE is_number", "SELECT id FROM v WHERE value::int > 5"),
        ("SELECT id, value::int AS n FROM t", "SELECT count(*) FROM v"),
        ("SELECT id, value::int AS n FROM t", "SELECT * FROM v WHERE id = 1"),
        ("SELECT id, value::int AS n FROM t", "SELECT * FROM kinds JOIN v ON id = kind WHERE kind = 1"),
        ("SELECT id, 6 / kind AS n FROM t", "SELECT * FROM v WHERE id = 1"),
    ],
    ids=["a_row_that_it_lacks", "a_column_that_is_not_read", "a_row_that_is_not_read", "one_that_is_not_joined", "no_row_fails"],
)
def test_a_transaction_gets_the_errors_of_a_trailing_view_and_no_others(cluster, query, read):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, kind int, value text)", "INSERT INTO t VALUES (1, 1, '7'), (2, 2, 'seven')")
    cluster.sql("CREATE TABLE kinds (kind int PRIMARY KEY, is_number bool)", "INSERT INTO kinds VALUES (1, true), (2, false)")
    assert_a_transaction_reads_the_same_while_it_trails(cluster, query, read)


def test_a_transaction_that_computes_a_trailing_view_quotes_no_row_that_its_client_may_not_read(cluster):
    cluster.sql("CREATE TABLE t (value text); INSERT INTO t VALUES ('confidential'); CREATE TABLE banned (id int)")
    cluster.sql(f"CREATE MATERIALIZED VIEW v AS SELECT * FROM (SELECT value::int FROM t) q WHERE {UNBANNED}")
    cluster.sql("CREATE ROLE bob; GRANT SELECT ON v, plain TO bob")
    with cluster.connect() as connection:
        notices = []
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))

        def read_while_it_trails():
            for statement in ["INSERT INTO banned SELECT generate_series(1, 1000)", "TRUNCATE banned", "BEGIN READ ONLY"]:
                connection.execute(statement)
            connection.execute("SET LOCAL ROLE bob; SELECT * FROM plain")
            found = outcome(connection, "SELECT * FROM v")
            connection.execute("ROLLBACK")
            assert found.sqlstate == "22P02" and "confidential" not in found.message
            return any("computing its query" in notice for notice in notices)

        until(read_while_it_trails, "a transaction has met the view as it trails")


def test_a_transaction_gets_the_error_of_a_trailing_view_beneath_the_one_that_it_reads(cluster):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, value text)", "INSERT INTO t VALUES (1, '7'), (2, 'seven')")
    cluster.sql("CREATE TABLE banned (id int)", f"CREATE MATERIALIZED VIEW numbers AS SELECT id, value::int FROM t WHERE {UNBANNED}")
    assert_a_transaction_reads_the_same_while_it_trails(cluster, "SELECT * FROM numbers WHERE id = 1", "SELECT * FROM v")


RECENT = "at > now() - interval '1 day'"


@pytest.mark.parametrize(
    "query",
    [
        "SELECT name, CASE WHEN now() < '2000-01-01' THEN a ELSE g END AS x, row_number() OVER (PARTITION BY g) AS place FROM t",
        "SELECT q.* FROM days, LATERAL (SELECT name, row_number() OVER (ORDER BY g) AS place FROM t WHERE date_trunc('day', at) = day) q",
        f"SELECT name, {RECENT} AS recent, row_number() OVER (ORDER BY {RECENT}) AS place FROM t",
        "SELECT name, {0} AS late, row_number() OVER (ORDER BY {0}) AS place FROM t".format("a + 9 > extract(year FROM now())"),
        "SELECT name, {0} AS late, row_number() OVER (ORDER BY {0}) AS place FROM t".format("at > (SELECT max(day) FROM days)"),
    ],
    ids=["a_branch_on_the_time", "correlated_by_an_expression", "a_comparison_twice", "one_that_can_fail", "one_with_a_subquery"],
)
def test_a_view_and_its_query_break_ties_by_the_same_columns(cluster, query):
    cluster.sql("CREATE TABLE t (at timestamptz, a int, name text, g int)", "CREATE TABLE days (day timestamptz)")
    cluster.sql("INSERT INTO t VALUES ('2020-01-01 03:00', 3, 'a', 1), ('2020-01-01 02:00', 2, 'b', 1), ('2020-01-01 01:00', 1, 'c', 1)")
    cluster.sql("INSERT INTO days VALUES ('2020-01-01')")
    assert_a_transaction_reads_the_same_while_it_trails(cluster, query, "SELECT name, place FROM v ORDER BY name")
    assert cluster.sql("SELECT count(*) FROM v", "VERIFY MATERIALIZED VIEW v") == []


@pytest.mark.parametrize("query", ["name FROM best LIMIT 2", "string_agg(name, ',') FROM best", "name, row_number() OVER () FROM best"])
def test_a_trailing_view_does_not_take_on_the_order_of_one_that_it_reads(cluster, query):
    cluster.sql("CREATE TABLE t (name text, score int)", "INSERT INTO t VALUES ('a', 1), ('b', 2), ('c', 3), ('d', 5), ('e', 4)")
    cluster.sql("CREATE TABLE banned (id int)", f"CREATE MATERIALIZED VIEW best AS SELECT * FROM t WHERE {UNBANNED} ORDER BY score DESC LIMIT 4")
    assert_a_transaction_reads_the_same_while_it_trails(cluster, f"SELECT {query}", "SELECT * FROM v ORDER BY 1")


def test_an_expression_that_runs_away_is_stopped_within_its_row_and_can_be_dropped(cluster):
    cluster.sql("CREATE MATERIALIZED VIEW slow AS SELECT regexp_count(repeat('a', x), 'a*b|a') FROM ev WHERE x > 0")
    cluster.sql("INSERT INTO ev VALUES (1, 1, 1000000)")
    assert trailing(cluster) == {"slow": "its processor time"}
    assert cluster.value("SELECT * FROM plain") == 3
    cluster.sql("DROP MATERIALIZED VIEW slow", "CREATE MATERIALIZED VIEW next AS SELECT max(x) FROM ev")
    assert cluster.value("SELECT * FROM next") == 1000000


@pytest.mark.timed
def test_commits_go_on_however_many_views_have_begun_to_trail_at_different_epochs(tmp_path):
    """The commit record must stay within etcd's 1.5 MB, with 32,768 partitions too."""
    pairs = "SELECT a.id, b.id AS other FROM ev{0} a JOIN ev{0} b ON a.k = b.k AND a.x + b.x = -1"
    with etcd() as log, Cluster(workers=1, partitions=32768, store=tmp_path, meta=f"etcd://127.0.0.1:{log.port}/cluster") as cluster:
        for number in range(52):
            cluster.sql(f"CREATE TABLE ev{number} (id int PRIMARY KEY, k int, x int)")
            cluster.sql(f"CREATE MATERIALIZED VIEW pairs{number} AS {pairs.format(number)}")
        for number in range(52):
            flood = in_background(cluster.sql, f"INSERT INTO ev{number} SELECT id, 7, id FROM generate_series(1, 30000) AS ids (id)")
            until(lambda: flood.done() or cluster.logged("request is too large"), "the rows are committed")
            assert not cluster.logged("request is too large"), f"with {number + 1} views that trail"
            flood.result()


YOUNG = "now() - at < interval '1 day'"


def test_a_materialized_query_of_recent_rows_breaks_ties_as_its_view_does(cluster):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, g int, k int, at timestamptz)")
    cluster.sql("INSERT INTO t SELECT i, 0, 10 - i, now() FROM generate_series(1, 5) i")
    query = f"WITH s AS MATERIALIZED (SELECT id, k, row_number() OVER (PARTITION BY g) AS n FROM t WHERE {YOUNG}) SELECT k FROM s WHERE n = 1"
    assert cluster.sql(f"CREATE MATERIALIZED VIEW verified AS {query}", "VERIFY MATERIALIZED VIEW verified") == []
    assert_a_transaction_reads_the_same_while_it_trails(cluster, query, "SELECT * FROM v")


@pytest.mark.parametrize("recent", [RECENT, YOUNG], ids=["cutoff", "age"])
def test_a_subquery_for_recent_rows_raises_no_error_of_an_old_one(cluster, recent):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, ref text, at timestamptz)", "CREATE TABLE u (id int PRIMARY KEY)")
    cluster.sql("INSERT INTO u VALUES (1), (2)", "INSERT INTO t VALUES (1, '1', now()), (2, 'bad', '2020-01-01')")
    query = f"SELECT id FROM u WHERE EXISTS (SELECT FROM t WHERE {recent} AND ref::int = u.id)"
    assert cluster.sql(f"CREATE MATERIALIZED VIEW verified AS {query}", "SELECT * FROM verified") == [(1,)]
    assert cluster.sql("VERIFY MATERIALIZED VIEW verified") == []
    assert_a_transaction_reads_the_same_while_it_trails(cluster, query, "SELECT * FROM v")


def test_verify_picks_recent_rows_before_it_pairs_them(cluster):
    """There would be forty billion pairs."""
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, g int, at timestamptz)", "CREATE TABLE u (id int PRIMARY KEY, g int)")
    cluster.sql("INSERT INTO u SELECT i, 0 FROM generate_series(1, 200000) i")
    cluster.sql("INSERT INTO t SELECT i, 0, '2020-01-01' FROM generate_series(1, 200000) i")
    cluster.sql(f"CREATE MATERIALIZED VIEW v AS SELECT id FROM u WHERE EXISTS (SELECT FROM t WHERE t.g = u.g AND t.id > u.id AND {RECENT})")
    assert cluster.sql("SET statement_timeout = '50s'", "VERIFY MATERIALIZED VIEW v") == []


def test_a_stale_read_from_before_a_replacement_does_not_rely_on_the_new_querys_key(launch):
    cluster = launch(early_commit="off", commit_every=40)
    cluster.sql(
        "CREATE TABLE ev (id int PRIMARY KEY, k int, x int)",
        "INSERT INTO ev VALUES (-1, 0, -1), (-2, 0, 0)",
        "CREATE MATERIALIZED VIEW v AS SELECT k FROM ev",
        "CREATE VIEW reader AS SELECT 1 FROM v",
        "SET background_ddl = on",
        "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT DISTINCT a.k FROM ev a JOIN ev b ON a.k = b.k AND a.x + b.x = -1",
    )
    # The replacement is ready at the commit that has its definition, so its swap and the flood share the next.
    flood(cluster, 150_000)
    # To wait for the view is right too.
    with contextlib.suppress(psycopg.errors.QueryCanceled):
        assert cluster.sql("SET allow_stale_reads = on", "SET statement_timeout = '3s'", "SELECT DISTINCT k FROM v").count((0,)) == 1
    cluster.sql("DROP MATERIALIZED VIEW v CASCADE")


def test_a_connected_subscriber_outlasts_a_view_that_trails_for_longer_than_its_retention(cluster):
    subscriber, connection = Subscriber("counted"), cluster.connect()
    connection.execute("SET subscribe_retention = '10s'")
    following = in_background(lambda: next(it for it in subscriber.follow(connection) if subscriber.copy == {(4,): 1}))
    until(lambda: subscriber.epoch, "it has its snapshot")
    flood(cluster, 300_000)
    cluster.sql("INSERT INTO ev VALUES (-3, 0, 0)")
    until(lambda: cluster.view("counted").staleness_seconds > 20, "it has trailed for twice as long")
    cluster.sql("DELETE FROM ev WHERE k = 7")
    assert following.result(120)


def test_a_stale_read_does_not_wait_after_a_column_is_renamed(cluster):
    flood(cluster, 300_000)
    cluster.sql("ALTER MATERIALIZED VIEW counted RENAME COLUMN count TO n")
    assert cluster.sql("SET allow_stale_reads = on", "SET statement_timeout = '20s'", "SELECT n FROM counted") == [(2,)]
