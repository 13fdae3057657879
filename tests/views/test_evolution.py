"""ALTER TABLE, TRUNCATE and the replacement of a view that has readers: while streams flow, and through crashes."""

import time
from collections import Counter
from contextlib import closing
from functools import partial

import pyarrow as pa
import pytest

from harness import Oracle, Table, in_background, known_issue, patiently, refused, shows_bug, until
from harness.cluster import Clock
from harness.producer import Stream, churn, recover

ROWS = 30_000


def restart(cluster):
    cluster.kill()
    cluster.wipe_node_folders()
    cluster.start()


@pytest.mark.parametrize("key", ["PRIMARY KEY", ""])
def test_columns_are_added_dropped_renamed_and_widened_as_in_postgresql(cluster, oracle, key):
    views = {
        "totals": "SELECT g, count(*), min(id) FROM t GROUP BY g",
        "joined": "SELECT l.id, r.g FROM t l JOIN t r ON l.g = r.id",
    }
    oracle.run(f"CREATE TABLE t (id int {key}, g int, n smallint, s varchar(5), old text)", "CREATE INDEX ON t (n)")
    oracle.run(f"INSERT INTO t SELECT i, i % 7, i % 100, 's' || i % 9, 'x' FROM generate_series(1, {ROWS}) i")
    oracle.create_views(views)
    cluster.await_ready(*views)
    steps = [
        "ALTER TABLE t ADD a text DEFAULT 'was' NOT NULL, ADD COLUMN b numeric(6, 2)",
        "UPDATE t SET a = 'is', b = 1.5 WHERE id % 3 = 0",
        "ALTER TABLE t DROP old, ALTER n TYPE bigint, ALTER s TYPE text, ALTER b TYPE numeric(20, 2)",
        "INSERT INTO t VALUES (-1, 3, 9000000000, 'no longer short', DEFAULT, 1234567890.12)",
        "ALTER TABLE t RENAME s TO label",
        "ALTER TABLE t ADD old int DEFAULT 2 + 5",
        "DELETE FROM t WHERE n < 10 AND a = 'was'",
        "ALTER TABLE t ADD IF NOT EXISTS old date, DROP IF EXISTS nothing",
    ]
    for number, step in enumerate(steps):
        oracle.run(step)
        if number in (1, 5):
            restart(cluster)
        patiently(oracle.check, "t", *views)
        oracle.run("SELECT id, g FROM t WHERE n = 42", "SELECT * FROM t WHERE id IN (-1, 3, 4)")
    oracle.run("SELECT column_name::text, data_type::text FROM information_schema.columns WHERE table_name = 't' AND table_schema = current_schema()")
    oracle.create_views({"new": "SELECT a, old, sum(n) AS n, max(b) FROM t GROUP BY a, old"})
    oracle.check_at_rest()
    assert [cluster.sql(f"VERIFY MATERIALIZED VIEW {view}") for view in oracle.views] == [[]] * 3


def test_a_change_that_would_break_a_view_is_refused_and_names_it(cluster, oracle):
    oracle.run("CREATE TABLE t (id int PRIMARY KEY, a int, b int)", "INSERT INTO t VALUES (1, 2, 3)")
    oracle.run("CREATE VIEW every AS SELECT * FROM t")
    oracle.create_views({"v": "SELECT sum(a) FROM t"})
    oracle.run("ALTER TABLE t ADD c int DEFAULT 4", "SELECT * FROM every", "DROP VIEW every")
    for change in ["DROP a", "ALTER a TYPE bigint", "RENAME a TO z", "DROP b, DROP a"]:
        with refused("2BP01", "depend on it: v"):
            cluster.sql(f"ALTER TABLE t {change}")
    for change in ["DROP id", "ALTER b TYPE smallint", "ADD d int NOT NULL", "ADD d date DEFAULT now()", "ADD d float8 DEFAULT random()"]:
        with refused("0A000"):
            cluster.sql(f"ALTER TABLE t {change}")
    for change in ["ADD b int", "DROP nothing", "ALTER nothing TYPE int", "ADD d int DEFAULT 'x'", "DROP a CASCADE"]:
        oracle.same(f"ALTER TABLE t {change}")
    oracle.same("SELECT * FROM v")
    oracle.run("ALTER TABLE t ALTER id TYPE bigint", "INSERT INTO t VALUES (5000000000)", "SELECT * FROM t WHERE id = 1")


@pytest.mark.parametrize("window", ["TUMBLE({}, at, interval '1 day')", "HOP({}, at, interval '1 day', interval '2 days')"], ids=["tumble", "hop"])
def test_the_time_column_of_a_window_can_not_be_taken_from_under_its_view(cluster, window):
    cluster.sql("CREATE TABLE events (id int PRIMARY KEY, at timestamp)", "CREATE TABLE other (id int PRIMARY KEY, at timestamp)")
    cluster.sql("CREATE MATERIALIZED VIEW recent AS SELECT id, at FROM other")
    for upstream in ["events", "recent"]:
        cluster.sql(f"CREATE MATERIALIZED VIEW daily_{upstream} AS SELECT window_start, count(*) FROM {window.format(upstream)} GROUP BY 1")
    for change in ["DROP at", "RENAME at TO seen", "ALTER at TYPE timestamptz"]:
        with refused("2BP01", "daily_events"):
            cluster.sql(f"ALTER TABLE events {change}")
    with refused("2BP01", "daily_recent"):
        cluster.sql("CREATE OR REPLACE MATERIALIZED VIEW recent AS SELECT id, at AS seen FROM other")


@pytest.mark.parametrize("noun", ["MATERIALIZED VIEW", "VIEW"])
def test_a_view_of_time_windows_uses_just_the_columns_that_it_names(cluster, noun):
    cluster.sql("CREATE TABLE events (id int PRIMARY KEY, at timestamp, amount int, kind int, unused int)")
    windows = "HOP(events, at, interval '1 day', interval '2 days')"
    cluster.sql(f"CREATE {noun} daily AS SELECT sum(amount) FROM {windows} WHERE kind = 1 GROUP BY window_end")
    for change in ["DROP amount", "ALTER amount TYPE bigint", "DROP kind"]:
        with refused("2BP01", "daily"):
            cluster.sql(f"ALTER TABLE events {change}")
    cluster.sql("ALTER TABLE events DROP unused, ALTER id TYPE bigint", "INSERT INTO events VALUES (1, '2026-01-01', 5, 1)")
    assert cluster.sql("SELECT * FROM daily") == [(5,), (5,)]


def test_a_backfill_can_start_on_a_table_without_a_key_that_has_just_been_given_a_column(cluster):
    """The row is still only in memory, and without the column, when the scan looks for its end."""
    cluster.sql("CREATE TABLE t (a int, b int)")
    with cluster.commits_held():
        running = []
        for worker, statement in enumerate(["INSERT INTO t VALUES (1, 1)", "ALTER TABLE t ADD c int", "CREATE INDEX ON t (b)"]):
            running.append(in_background(partial(cluster.sql, statement, worker=worker)))
            time.sleep(0.15)
    for statement in running:
        # An index may be refused if the table is altered on its way.
        assert not statement.exception() or statement is running[2] and statement.exception().sqlstate == "40001"
    assert cluster.sql("SELECT a, b FROM t WHERE b = 1") == [(1, 1)]


def test_streams_and_updates_go_on_while_columns_change(cluster):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n int, gone text, hits int)", "INSERT INTO t VALUES (0, 0, '', 0)")
    schema = pa.schema({"id": pa.int32(), "n": pa.int32(), "gone": pa.utf8(), "hits": pa.int32()})
    stream = Stream(cluster, "t", schema)
    changes = ["ADD a int DEFAULT 7", "ALTER n TYPE bigint", "DROP gone", "ALTER hits TYPE bigint", "ALTER id TYPE bigint"]
    altering, sent = in_background(cluster.sql, *(f"ALTER TABLE t {change}" for change in changes)), 0
    while not altering.done():
        sent += 1
        stream.send(sent, [(sent, sent, "x", 0)])
        cluster.sql("UPDATE t SET hits = hits + 1 WHERE id = 0", worker=sent)
    altering.result()
    stream.await_offset(sent)
    # A producer that connects with its old schema is served too.
    again = Stream(cluster, "t", schema)
    again.send(sent + 1, [(sent + 1, sent + 1, "x", 0)])
    again.await_offset(sent + 1)
    assert cluster.sql("SELECT * FROM t ORDER BY id") == [(0, 0, sent, 7), *((n, n, 0, 7) for n in range(1, sent + 2))]


def test_create_table_as_takes_more_rows_than_a_write_may_and_is_all_or_nothing(launch, postgres):
    cluster = launch(workers=2, memory="128MiB")
    wide = "SELECT i, repeat('x', 200) AS pad FROM generate_series(1, 100000) i"
    with Oracle(cluster, postgres) as oracle:
        oracle.run(f"CREATE TABLE wide AS {wide}", "UPDATE wide SET pad = '' WHERE i = 5")
        oracle.run("CREATE TABLE t (k, n) AS SELECT i % 3, sum(length(pad)) * 1.5, NULL AS nothing FROM wide GROUP BY 1")
        oracle.run("INSERT INTO t VALUES (1, 0.12345)", "CREATE TABLE IF NOT EXISTS t AS SELECT 1", "SELECT * FROM t")
        oracle.run("CREATE TABLE bare AS SELECT * FROM t WITH NO DATA", "SELECT * FROM bare")
        for statement in ["CREATE TABLE t AS SELECT 1", "CREATE TABLE u AS SELECT pad, 1 / (i - 99999) FROM wide"]:
            oracle.same(statement)
    tables = lambda: patiently(cluster.value, "SELECT count(*) FROM seamline.storage WHERE kind = 'table'")  # noqa: E731
    until(lambda: tables() == 3, "the load that failed has left nothing")
    loading = in_background(cluster.sql, "CREATE TABLE u AS SELECT pad FROM wide, generate_series(1, 1000)")
    until(lambda: tables() == 4, "the load has begun")
    restart(cluster)
    assert loading.exception()
    until(lambda: tables() == 3, "the load that was interrupted has left nothing")


def test_an_update_finds_its_rows_in_a_large_table_just_after_a_column_is_added(launch):
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE t AS SELECT i, 0 AS n FROM generate_series(1, 140000) i")
    update = "UPDATE t SET n = n + 1 WHERE i = 5"
    cluster.sql(update, "ALTER TABLE t ADD a text DEFAULT 'x'", update, update)
    assert cluster.sql("SELECT * FROM t WHERE n > 0") == [(5, 3, "x")]


@pytest.mark.parametrize("key, kind", [(", PRIMARY KEY (id, g)", "timestamptz"), ("", "date")])
def test_a_retention_deletes_old_rows_as_views_see_it(cluster, key, kind):
    zone = ", retention_timezone = 'UTC'" * (kind == "date")
    create = f"CREATE TABLE t (id int, g int, at {kind}{key}) WITH (retention = '{{}}', retention_column = '{{}}'{zone})".format
    for options, sqlstate in [(("soon", "at"), "22007"), (("-1 day", "at"), "22023"), (("1 day", "g"), "22023")]:
        with refused(sqlstate):
            cluster.sql(create(*options))
    cluster.sql(create("90 days", "at"), "CREATE MATERIALIZED VIEW v AS SELECT g, count(*) FROM t GROUP BY g")
    assert "retention = '90 days', retention_column = 'at'" in cluster.value("SHOW CREATE TABLE t")
    # More than one epoch deletes, all with one time.
    ages = "(VALUES (1, 100, 70000), (2, 50, 10), (3, NULL, 1)) ages (g, days, n), generate_series(1, 70000) i WHERE i <= n"
    cluster.sql(f"INSERT INTO t SELECT i, g, now() - days * interval '1 day' FROM {ages}")
    counts = lambda: dict(patiently(cluster.sql, "SELECT * FROM v"))  # noqa: E731
    until(lambda: counts() == {2: 10, 3: 1}, "the old rows are gone")
    with refused("2BP01", "retention"):
        cluster.sql("ALTER TABLE t DROP at")
    cluster.sql("ALTER TABLE t ADD n int", "ALTER TABLE t SET (retention = '1 month', retention_column = 'at')")
    restart(cluster)
    until(lambda: counts() == {3: 1}, "the shorter retention is in force")
    cluster.sql("ALTER TABLE t RESET (retention)", "ALTER TABLE t DROP at")


class Subscriber:
    """Adds up a relation's changes, and goes on from its last epoch each time that it is asked."""

    def __init__(self, cluster, name):
        self.cluster, self.name, self.rows, self.epoch = cluster, name, Counter(), None
        self.catch_up()

    def catch_up(self):
        """Returns the changes of each epoch that has any."""
        now, epochs = self.cluster.value("SELECT current_epoch()"), {}
        statement = f"SUBSCRIBE {self.name}" + (f" SINCE {self.epoch}" if self.epoch else "")
        with self.cluster.connect() as connection, closing(connection.cursor().stream(statement)) as rows:
            for epoch, weight, *row in rows:
                if weight:
                    epochs.setdefault(epoch, Counter())[tuple(row)] += weight
                    self.rows[tuple(row)] += weight
                elif epoch >= now:
                    self.epoch = epoch
                    return list(epochs.values())

    def agrees(self):
        self.catch_up()
        assert +self.rows == Counter(map(tuple, self.cluster.sql(f"SELECT * FROM {self.name}"))) and not -self.rows


def test_truncate_empties_a_table_under_its_views_and_subscribers(cluster, oracle):
    oracle.run("CREATE TABLE t (id int PRIMARY KEY, g int)", "CREATE TABLE u (g int)", "CREATE INDEX ON t (g)")
    fill = [f"INSERT INTO t SELECT i, i % 50 FROM generate_series(1, {ROWS}) i", "INSERT INTO u VALUES (1), (2), (2)"]
    oracle.run(*fill)
    oracle.create_views({"pairs": "SELECT id, g FROM t JOIN u USING (g)", "low": "SELECT g, min(id) FROM t GROUP BY g"})
    oracle.create_views({"above": "SELECT count(*), sum(id) FROM pairs"})
    oracle.create_views({"slow": "SELECT sum(id) FROM t"}, rate=ROWS // 20)
    cluster.await_ready("pairs", "low", "above")
    subscribers = [Subscriber(cluster, name) for name in ["t", "low"]]
    oracle.run("UPDATE t SET g = 1 WHERE id < 99", "TRUNCATE t")
    restart(cluster)
    patiently(oracle.run, "INSERT INTO t VALUES (7, 2)")
    cluster.set_rate("DEFAULT", "slow")
    for step in [[], ["TRUNCATE t, u", *fill], ["TRUNCATE u"]]:
        oracle.run(*step)
        oracle.check_at_rest()
        oracle.run("SELECT * FROM t WHERE g = 2")
        for subscriber in subscribers:
            subscriber.agrees()


def test_a_join_misses_no_change_to_its_other_input_in_the_epoch_of_a_truncation(launch, postgres):
    # Every epoch takes writes, and commits.
    cluster = launch(early_commit="off", commit_every=1)
    with Oracle(cluster, postgres) as oracle:
        [feed] = oracle.load(orders())
        oracle.run("CREATE TABLE shops (shop bigint PRIMARY KEY)")
        oracle.create_views({"v": "SELECT count(shops.shop) AS known, sum(cents) FROM orders LEFT JOIN shops USING (shop)"})
        cluster.await_ready("v")
        # A backfill that is under way begins a shipment in most epochs.
        Clock(cluster)
        with churn(feed):
            for _ in range(8):
                feed.scramble_anywhere(50)
                oracle.run("TRUNCATE shops", "INSERT INTO shops VALUES (1), (2)")
                oracle.check()


def orders():
    row = lambda random, number: (number, random.randrange(40), random.randrange(1000))  # noqa: E731
    return Table("orders", {"id": "bigint", "shop": "bigint", "cents": "bigint"}, ["id"], size=ROWS // 10, row=row)


READERS = {
    "by_shop": "SELECT shop, sum(cents) AS cents, max(cents) AS most FROM priced GROUP BY shop",
    "beside": "SELECT o.id, p.cents - o.cents AS extra FROM orders o JOIN priced p ON p.id = o.id",
    "total": "SELECT sum(cents) AS cents FROM by_shop",
}


def test_a_view_is_replaced_under_its_readers_while_writes_flow_and_through_crashes(cluster, oracle):
    [feed] = oracle.load(orders())
    oracle.create_views({"priced": "SELECT id, shop, cents, 'unused' AS note FROM orders"})
    for name, query in READERS.items():
        oracle.create_views({name: query})
    cluster.await_ready("priced", *READERS)
    cluster.sql("CREATE INDEX ON priced (shop)")
    scanned = [cluster.view(name).rows_scanned for name in READERS]
    subscriber = Subscriber(cluster, "by_shop")
    # The last reads a view that is younger than its readers.
    oracle.create_views({"rates": "SELECT shop, count(*) AS rate FROM orders GROUP BY shop"})
    queries = [
        "SELECT id, shop, cents * 2 AS cents, 5 AS note FROM orders WHERE id % 5 > 0",
        "SELECT cents > 9 AS is_dear, shop, id, cents + rate AS cents FROM orders JOIN rates USING (shop)",
    ]
    for number, query in enumerate(queries):
        oracle.postgres.execute("DROP VIEW priced CASCADE")
        for name, text in {"priced": query, **READERS}.items():
            oracle.postgres.execute(f"CREATE VIEW {name} AS {text}")
        with churn(feed):
            replacing = in_background(cluster.sql, f"CREATE OR REPLACE MATERIALIZED VIEW priced AS {query}")
            while not replacing.done():
                assert cluster.value("SELECT (SELECT sum(cents) FROM priced) = (SELECT cents FROM total)")
            replacing.result()
        if number == 0:
            restart(cluster)
            recover(feed)
        with churn(feed):
            oracle.check_as_writes_flow(epochs=2)
        feed.settle()
        oracle.check()
        oracle.run("SELECT id, cents FROM priced WHERE shop = 3")
        subscriber.agrees()
    assert [cluster.view(name).rows_scanned for name in READERS] == scanned, "a reader was rebuilt"
    assert [cluster.sql(f"VERIFY MATERIALIZED VIEW {view}") for view in oracle.views] == [[]] * 5
    cluster.sql("DROP MATERIALIZED VIEW rates CASCADE")
    assert cluster.sql("SELECT name FROM seamline.views") == []


FLAT = "SELECT id AS k, x FROM dim"
DEEP = "SELECT id AS k, max(x) AS x FROM (SELECT id, x FROM dim UNION ALL SELECT id, x - 1 FROM dim) both_rows GROUP BY id"
TWO_JOINS = "SELECT f.id, a.x FROM facts f JOIN a ON a.k = f.d UNION ALL SELECT f.id, b.x FROM facts f JOIN b ON b.k = f.e"


def replace_under_a_paused_reader(cluster, old, new, restarts):
    """`reader` has scanned a part of a table that it joins with `a`, and again with `b`, when `a` gets another query."""
    cluster.sql("CREATE TABLE facts (id int PRIMARY KEY, d int, e int)", "CREATE TABLE dim (id int PRIMARY KEY, x int)")
    cluster.sql(f"INSERT INTO facts SELECT i, i % 10, i % 7 FROM generate_series(1, {ROWS}) i")
    cluster.sql("INSERT INTO dim SELECT i - 1, i FROM generate_series(1, 10) i")
    cluster.sql(f"CREATE MATERIALIZED VIEW a AS {old}", f"CREATE MATERIALIZED VIEW b AS {FLAT}")
    cluster.create_view("reader", TWO_JOINS, rate=ROWS // 60, broadcast_joins="always")
    cluster.await_scanned("reader", ROWS // 30)
    cluster.set_rate(0, "reader")
    assert cluster.view("reader").state == "backfilling"
    cluster.sql(f"CREATE OR REPLACE MATERIALIZED VIEW a AS {new}")
    if restarts:
        restart(cluster)
    patiently(cluster.sql, "UPDATE dim SET x = -x WHERE id < 3")
    cluster.set_rate("DEFAULT", "reader")
    cluster.await_ready("reader")
    cluster.sql("UPDATE dim SET x = 2 * x", "DELETE FROM facts WHERE id = 1")
    assert cluster.value("SELECT count(*) FROM reader") == 2 * ROWS - 2
    assert cluster.sql("VERIFY MATERIALIZED VIEW reader") == []
    assert not cluster.logged("made by other flows")


@pytest.mark.parametrize("restarts", [False, True], ids=["running", "restarted"])
def test_a_backfill_counts_each_row_once_when_a_view_that_it_reads_is_replaced_by_a_deeper_one(cluster, restarts):
    replace_under_a_paused_reader(cluster, FLAT, DEEP, restarts)


def test_workers_live_when_a_view_that_a_backfill_reads_is_replaced_by_a_shallower_one(cluster):
    replace_under_a_paused_reader(cluster, DEEP, FLAT, restarts=False)


OTHER_DIGITS = known_issue("A replacement is refused if a computed numeric column that is in use gets more digits, or another scale.")


@pytest.mark.parametrize(
    "old, new",
    [
        ("amount + tip + amount", "amount + tip"),
        ("avg(amount) OVER ()", "sum(amount) OVER ()"),
        ("(amount * 1.19)::numeric", "amount * 1.075"),
        pytest.param("amount * 1.19", "amount * 1.075", marks=OTHER_DIGITS),
        pytest.param("amount + tip", "amount + tip + amount", marks=OTHER_DIGITS),
    ],
)
def test_a_replacement_may_compute_a_numeric_column_in_another_way(cluster, old, new):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, amount numeric(10,2), tip numeric(6,2))", "INSERT INTO t VALUES (1, 99999999.5, 1)")
    cluster.sql(f"CREATE MATERIALIZED VIEW v AS SELECT id, {old} AS x FROM t", "CREATE MATERIALIZED VIEW w AS SELECT sum(x) FROM v")
    with shows_bug("2BP01"):
        cluster.sql(f"CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id, {new} AS x FROM t")
    assert cluster.value("SELECT sum::text FROM w") == cluster.value(f"SELECT ({new})::text FROM t")


@pytest.mark.parametrize("old", ["amount + tip + amount", "(amount + tip)::numeric"])
def test_a_replacement_may_give_a_numeric_key_fewer_digits(cluster, old):
    cluster.sql("CREATE TABLE t (amount numeric(10,2), tip numeric(6,2))", "INSERT INTO t VALUES (1, 2), (2, 1), (4, 0.5)")
    query = "MATERIALIZED VIEW v AS SELECT {} AS x, count(*) FROM t GROUP BY 1".format
    cluster.sql(f"CREATE {query(old)}", "CREATE MATERIALIZED VIEW w AS SELECT x::text, count FROM v")
    cluster.sql(f"CREATE OR REPLACE {query('amount + tip')}", "INSERT INTO t VALUES (3, 0)")
    assert cluster.sql("SELECT * FROM w ORDER BY x") == [("3.00", 3), ("4.50", 1)]
    assert cluster.value("SELECT count FROM v WHERE x = 4.5") == 1


def test_a_replaced_numeric_column_that_nothing_uses_can_be_looked_up(cluster):
    cluster.sql("CREATE TABLE t (k int, amount numeric(10,2))", "INSERT INTO t SELECT i, i FROM generate_series(1, 500) i")
    query = "MATERIALIZED VIEW v AS SELECT k, {}(amount) AS x FROM t GROUP BY k".format
    cluster.sql(f"CREATE {query('avg')}", "CREATE MATERIALIZED VIEW w AS SELECT k FROM v")
    cluster.sql(f"CREATE OR REPLACE {query('sum')}", "CREATE INDEX i ON v (x)")
    assert "index i" in cluster.value("EXPLAIN SELECT * FROM v WHERE x = 5")


def test_a_subscriber_gets_only_the_difference_and_a_replacement_that_would_break_a_reader_is_refused(cluster):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n int)", f"INSERT INTO t SELECT i, i FROM generate_series(1, {ROWS}) i")
    replace = "CREATE OR REPLACE MATERIALIZED VIEW v AS {}".format
    cluster.sql(replace("SELECT id, n FROM t"))
    subscriber = Subscriber(cluster, "v")
    cluster.sql(replace("SELECT id, CASE id WHEN 2 THEN 0 ELSE n END AS n FROM t WHERE id <> 3"))
    assert subscriber.catch_up() == [{(2, 2): -1, (2, 0): 1, (3, 3): -1}]

    cluster.sql("CREATE MATERIALIZED VIEW w AS SELECT id, n FROM v WHERE n < 2")
    for query in ["SELECT id FROM t", "SELECT id, n::bigint FROM t", "SELECT id / 2 AS id, n FROM t"]:
        with refused("2BP01", "depend on it: w"):
            cluster.sql(replace(query))
    with refused("42P17"):
        cluster.sql(replace("SELECT id, n FROM w"))
    cluster.sql(replace("SELECT id, n / (id - 1) AS n FROM t"))
    with refused("22012"):
        cluster.sql("SELECT * FROM w")
    cluster.sql(replace("SELECT id, n FROM t"))
    assert cluster.sql("SELECT * FROM w") == [(1, 1)]
    subscriber.agrees()


@pytest.mark.parametrize("default", ["'2020-01-01 10:00+02'", "('2020-01-01 10:00+02')", "timestamptz '2020-01-01 10:00+02'", "NULL"])
def test_a_default_keeps_its_value_when_its_column_gets_a_time_zone(oracle, default):
    oracle.run(f"CREATE TABLE t (id int PRIMARY KEY, at timestamp DEFAULT {default})", "INSERT INTO t (id) VALUES (1)")
    oracle.run("ALTER TABLE t ALTER at TYPE timestamptz", "INSERT INTO t (id) VALUES (2)", "SELECT * FROM t")


def test_a_widened_column_does_not_get_the_default_of_a_dropped_namesake(cluster):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, at timestamp DEFAULT '2020-01-01')")
    with refused("42703", "at"):
        cluster.sql("ALTER TABLE t DROP at, ADD at timestamp, ALTER at TYPE timestamptz")
