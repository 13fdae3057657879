"""Columns are added to and dropped from tables with sources, here or upstream, under their views."""

import threading

import pytest

from clients.test_subscribe import Subscriber
from harness import Upstream, in_background, refused, until
from harness.debezium import INT, Debezium
from harness.following import agree, await_error, catch_up
from harness.kafka import await_offsets

TOASTED = "(SELECT string_agg(md5(i::text), '') FROM generate_series(1, 300) i)"
KEYS = pytest.mark.parametrize("key", ["ADD PRIMARY KEY (id)", "REPLICA IDENTITY FULL"], ids=["keyed", "keyless"])
KEPT = "SELECT id % 3 AS part, sum(n) AS total, max(md5(big)) AS digest FROM t GROUP BY 1"


@pytest.fixture
def cluster(launch):
    return launch(workers=2)


@pytest.fixture
def upstream(stack):
    return stack.enter_context(Upstream())


def follow(cluster, upstream, key, columns=""):
    upstream.sql(f"CREATE TABLE t (old date, id int, n int, big text); ALTER TABLE t {key}; CREATE VIEW kept AS {KEPT}")
    upstream.sql(f"INSERT INTO t SELECT '2026-01-01', i, i, {TOASTED} FROM generate_series(1, 20) i")
    cluster.sql(f"CREATE TABLE t {columns} {upstream.source('t')}", f"CREATE MATERIALIZED VIEW kept AS {KEPT}")


def keep_writing(stack, write):
    """Calls `write` with 0, 1, 2 and so on. Returns a function that stops it, and says how many calls there were."""
    done = threading.Event()

    def run():
        count = 0
        while not done.wait(0.005):
            write(count)
            count += 1
        return count

    stack.callback(done.set)
    running = in_background(run)
    return lambda: done.set() or running.result()


def churn(upstream):
    def write(n):
        upstream.sql(f"""UPDATE t SET n = n + 1 WHERE id = {n % 20}; INSERT INTO t (id, n) VALUES ({100 + n}, {n});
            DELETE FROM t WHERE id = {95 + n}""")

    return write


@KEYS
def test_a_column_that_is_dropped_upstream_harms_only_what_uses_it(stack, cluster, upstream, key):
    follow(cluster, upstream, key)
    views = {"direct": "SELECT count(*) AS c FROM t WHERE old IS NULL", "above": "SELECT c + 1 AS d FROM direct"}
    for name, query in views.items():
        upstream.sql(f"CREATE VIEW {name} AS {query}")
        cluster.sql(f"CREATE MATERIALIZED VIEW {name} AS {query}")
    cluster.sql("CREATE VIEW plain AS SELECT old FROM t", "CREATE INDEX ON t (old)", "CREATE INDEX ON t (n, old)")
    reads = [
        "* FROM t",
        "old FROM t WHERE id = 1",
        "id FROM t WHERE old = '2026-01-01'",
        "count(*) FROM t WHERE old IS NULL",
    ]
    reads += ["id FROM t WHERE n = 1 ORDER BY old DESC LIMIT 1", "* FROM direct", "* FROM above", "* FROM plain"]
    session = stack.enter_context(cluster.connect())
    for read in reads * 2:
        session.execute(f"SELECT {read}", prepare=True)

    stop = keep_writing(stack, churn(upstream))
    upstream.sql("ALTER TABLE t DROP old CASCADE")
    catch_up(cluster, upstream)
    stop()
    agree(cluster, upstream, "SELECT * FROM kept", "SELECT id, n, big FROM t", "SELECT count(*) FROM t")
    agree(cluster, upstream, "SELECT n FROM t WHERE id = 20", "SELECT id FROM t WHERE n = 20")
    assert bool(cluster.logged("copied again")) == ("FULL" in key)
    for read in reads:
        with refused("55000", 'column "old" of table "t" has been dropped upstream'):
            session.execute(f"SELECT {read}", prepare=True)
    for statement in "CREATE MATERIALIZED VIEW new AS SELECT old FROM t", "SUBSCRIBE t", "SUBSCRIBE above":
        with refused("55000", "dropped upstream"):
            cluster.sql("SET statement_timeout = '20s'", statement)

    joined = "VIEW joined AS SELECT a.id, b.n FROM t a JOIN t b ON a.n = b.id AND a.big = b.big"
    upstream.sql(f"CREATE {joined}")
    cluster.sql(f"CREATE MATERIALIZED {joined}", "CREATE INDEX ON t (id, n)")
    agree(cluster, upstream, "SELECT * FROM joined")
    cluster.kill()
    cluster.start()
    upstream.sql("UPDATE t SET n = -n")
    catch_up(cluster, upstream)
    cluster.sql("REFRESH TABLE t")
    with refused("55000", "dropped upstream"):
        cluster.sql("SELECT * FROM above")
    upstream.sql("ALTER TABLE t ADD old date; UPDATE t SET old = '2027-01-01' WHERE id < 5")
    upstream.sql(*(f"CREATE VIEW {name} AS {query}" for name, query in views.items()))
    cluster.sql("REFRESH TABLE t")
    agree(cluster, upstream, "SELECT * FROM kept", "SELECT * FROM above", "SELECT old, id FROM t")


def test_a_subscriber_never_sees_a_column_while_upstream_lacks_it(cluster, upstream):
    follow(cluster, upstream, "ADD PRIMARY KEY (id)")
    cluster.sql("CREATE MATERIALIZED VIEW uses AS SELECT count(old) FROM t")
    subscribers = [Subscriber("t"), Subscriber("uses")]
    for subscriber in subscribers:
        subscriber.catch_up(cluster)
    upstream.sql("ALTER TABLE t DROP old", "UPDATE t SET n = n")
    catch_up(cluster, upstream)
    cluster.pass_commits(2)
    upstream.sql("ALTER TABLE t ADD old date DEFAULT '2026-01-01'")
    cluster.sql("REFRESH TABLE t")
    for subscriber in subscribers:
        subscriber.catch_up(cluster)
        assert len(subscriber.course()) == 1


@KEYS
@pytest.mark.parametrize("first", ["here", "upstream"])
def test_a_column_is_dropped_on_both_sides_in_either_order(stack, cluster, upstream, key, first):
    follow(cluster, upstream, key)
    cluster.sql("CREATE MATERIALIZED VIEW uses AS SELECT max(old) FROM t")
    with refused("2BP01", "uses"):
        cluster.sql("ALTER TABLE t DROP old")
    stop = keep_writing(stack, churn(upstream))
    for side in (cluster, upstream) if first == "here" else (upstream, cluster):
        side.sql("ALTER TABLE t DROP old CASCADE")
        catch_up(cluster, upstream)
    stop()
    agree(cluster, upstream, "SELECT * FROM kept", "SELECT * FROM t")


@pytest.mark.parametrize("side", ["here", "upstream"])
def test_a_dropped_column_takes_its_rejected_values_along(cluster, upstream, side):
    follow(cluster, upstream, "ADD PRIMARY KEY (id)")
    upstream.sql("UPDATE t SET old = 'infinity' WHERE id = 1")
    until(lambda: cluster.sql("SELECT * FROM t_rejected"), "the value is rejected")
    (cluster if side == "here" else upstream).sql("ALTER TABLE t DROP old")
    until(lambda: not cluster.sql("SELECT * FROM t_rejected"), "the reject has gone")
    agree(cluster, upstream, "SELECT * FROM kept")


def test_an_added_column_gets_upstreams_values_and_type(stack, cluster, upstream):
    follow(cluster, upstream, "ADD PRIMARY KEY (id)")
    stop = keep_writing(stack, churn(upstream))
    upstream.sql(
        "CREATE TYPE mood AS ENUM ('calm'); ALTER TABLE t ADD m mood DEFAULT 'calm', ADD x float8 DEFAULT random()"
    )
    cluster.sql("ALTER TABLE t ADD x float8, DROP old, ADD m text, ADD IF NOT EXISTS n int")
    assert cluster.value("SELECT count(*) FROM t WHERE x IS NULL") == 0
    with refused("0A000", "upstream_enum"):
        cluster.sql("SELECT max(m) FROM t")
    cluster.sql("SET background_ddl = true", "ALTER TABLE t ADD old text")
    cluster.kill()
    cluster.start()
    stop()
    agree(cluster, upstream, "SELECT * FROM kept", "SELECT id, n, x, m::text, old::text FROM t")
    upstream.sql("DROP VIEW kept; ALTER TABLE t ALTER n TYPE bigint; UPDATE t SET n = n + 5e9 WHERE id = 1")
    cluster.sql("ALTER TABLE t DROP n CASCADE, ADD n bigint")
    agree(cluster, upstream, "SELECT id, n, big FROM t")


def test_a_column_that_cannot_be_followed_is_refused_and_changes_nothing(cluster, upstream):
    follow(cluster, upstream, "ADD PRIMARY KEY (id)", "(id int PRIMARY KEY, n int NOT NULL, big text)")
    refusals = {"ADD typo int": "22023", "ADD old int": "22023", "ADD old date DEFAULT '2020-01-01'": "0A000"}
    refusals |= {"ADD n int": "42701", "ADD old date, DROP id": "0A000", "ALTER n TYPE bigint": "0A000"}
    for change, sqlstate in refusals.items():
        with refused(sqlstate):
            cluster.sql(f"ALTER TABLE t {change}")
    with refused("0A000", "outside a block"):
        cluster.sql("BEGIN", "ALTER TABLE t ADD old date", "COMMIT")
    cluster.sql("CREATE ROLE ana", "GRANT CREATE ON SCHEMA public TO ana", "ALTER TABLE t OWNER TO ana")
    with refused("42501"):
        cluster.sql("SET ROLE ana", "ALTER TABLE t ADD typo date")
    agree(cluster, upstream, "SELECT * FROM kept")
    assert not cluster.logged("copied again")
    upstream.sql("ALTER TABLE t DROP n CASCADE")
    assert "dropped or renamed" in await_error(cluster, "t", "stopped")
    cluster.sql("ALTER TABLE t DROP n CASCADE", "REFRESH TABLE t")
    agree(cluster, upstream, "SELECT id, big FROM t")


def test_a_table_without_a_key_gets_no_column(cluster, upstream):
    follow(cluster, upstream, "REPLICA IDENTITY FULL", "(id int, n int, big text)")
    with refused("0A000", "has a key"):
        cluster.sql("ALTER TABLE t ADD old date")


def test_a_topics_column_is_filled_from_every_message_that_is_sent_after_it_was_added(stack, cluster, mock):
    mock.create("t", 4)
    cluster.sql(
        f"CREATE TABLE t (id int) {mock.source('t')}", "CREATE MATERIALIZED VIEW v AS SELECT count(*), sum(id) FROM t"
    )
    sent, since = [], {}

    def write(id):
        sent.append(id)
        mock.send("t", [{"id": id, "a": 1, "b": 2, "c": 3}], partition=id % 4)

    stop = keep_writing(stack, write)
    for name in "abc":
        cluster.sql(f"ALTER TABLE t ADD {name} int")
        since[name] = len(sent)
        until(
            lambda name=name: cluster.sql(f"SELECT 1 FROM t WHERE id > {since[name] + 8}"),
            "later messages have arrived",
        )
    cluster.sql("ALTER TABLE t DROP a")
    count = stop()
    await_offsets(cluster, {f"t/{partition}": (count - 1 - partition) // 4 for partition in range(4)})
    assert cluster.sql("SELECT * FROM v") == [(count, sum(range(count)))]
    cluster.sql("ALTER TABLE t SET (partial_columns = 'b, c')")
    assert not cluster.sql(
        f"SELECT * FROM t WHERE b IS NULL AND id >= {since['b']} OR c IS NULL AND id >= {since['c']}"
    )
    cluster.sql("REFRESH TABLE t")
    assert cluster.sql("SELECT * FROM t ORDER BY id") == [(id, 2, 3) for id in range(count)]


@pytest.mark.parametrize("key", ["", "PRIMARY KEY"])
def test_a_column_whose_field_was_left_unread_fails_until_it_is_filled_or_accepted(cluster, mock, key):
    """No message had `fresh`, and the one with `copy` had its column's own field too."""
    mock.send("t", [{"id": 1, "n": 5, "copy": 5, "Tax": 10, "tip": 2, "remark": "x", "fresh": None}])
    cluster.sql(f"CREATE TABLE t (id int {key}, n int, note text) {mock.source('t')}")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT sum(n) FROM t")
    cluster.sql("ALTER TABLE t ADD tax int, ADD tip int, ADD fresh int")
    cluster.sql("ALTER TABLE t SET (field_aliases = 'n=copy, note=remark')")
    assert cluster.sql("SELECT id, n, fresh, sum FROM t, v") == [(1, 5, None, 5)]
    uses = ["SELECT * FROM t WHERE id = 1", "SELECT id FROM t WHERE tip IS NULL", "SELECT note FROM t"]
    for use in *uses, "CREATE MATERIALIZED VIEW w AS SELECT tax FROM t", "SUBSCRIBE t":
        with refused("55000", "partial_columns"):
            cluster.sql(use)
    cluster.sql("ALTER TABLE t SET (partial_columns = 'tip')")
    assert cluster.sql("SELECT tip FROM t") == [(None,)]
    cluster.sql("REFRESH TABLE t")
    assert cluster.sql("SELECT * FROM t") == [(1, 5, "x", 10, 2, None)]
    cluster.sql("ALTER TABLE t DROP tax", "ALTER TABLE t ADD tax bigint")
    with refused("55000", "partial_columns = 'tip, tax'"):
        cluster.sql("SELECT tax FROM t")


def test_more_unread_fields_than_are_kept_put_only_later_columns_in_doubt(cluster, mock):
    mock.send("t", [{"id": id, f"field_{id}": 1} for id in range(1000)])
    cluster.sql(f"CREATE TABLE t (id int, never int) {mock.source('t')}", "ALTER TABLE t ADD field_999 int")
    assert cluster.sql("SELECT count(id), count(never) AS never FROM t") == [(1000, 0)]
    with refused("55000", "REFRESH TABLE"):
        cluster.sql("SELECT field_999 FROM t")


def test_rejects_are_decoded_again_once_their_column_is_wider_or_gone(cluster, mock):
    mock.send("t", [{"id": 1, "at": "never", "n": 1}, {"id": 2, "n": 2**40}])
    cluster.sql(f"CREATE TABLE t (at timestamp, id int PRIMARY KEY, n int) {mock.source('t', time_unit='at=s')}")
    for change, left in {"DROP at": 1, "ALTER n TYPE bigint": 0}.items():
        cluster.sql(f"ALTER TABLE t {change}")
        until(lambda left=left: cluster.value("SELECT count(*) FROM t_rejected") == left, "a reject has gone")
    assert cluster.sql("SELECT * FROM t ORDER BY id") == [(1, 1), (2, 2**40)]
    for change, sqlstate in {
        "t ADD x int DEFAULT 1": "0A000",
        "t ALTER id TYPE bigint": "0A000",
        "t_rejected ADD x int": "42809",
    }.items():
        with refused(sqlstate):
            cluster.sql(f"ALTER TABLE {change}")


def test_debeziums_events_go_on_once_the_column_that_they_lost_is_dropped(cluster, mock):
    mock.send("t", [Debezium(a=INT, b=INT).at(1).insert(id=1, a=1, b=1), Debezium(b=INT).at(2).insert(id=2, b=2)])
    cluster.sql(f"CREATE TABLE t (a int, id int PRIMARY KEY, b int) {mock.source('t', format='debezium-json')}")
    with refused("22000", "earlier events had it"):
        cluster.sql("SELECT * FROM t")
    cluster.sql("ALTER TABLE t DROP a")
    until(lambda: not cluster.sql("SELECT * FROM t_rejected"), "the reject has gone")
    assert cluster.sql("SELECT * FROM t ORDER BY id") == [(1, 1), (2, 2)]


def test_a_table_that_has_lost_a_column_can_be_given_a_topic(cluster, mock):
    mock.send("t", [{"id": 2, "n": "no number", "": "none either"}])
    cluster.sql("CREATE TABLE t (n int, id int)", "INSERT INTO t VALUES (1, 1)", "ALTER TABLE t DROP n")
    cluster.sql(f"ALTER TABLE t SET {mock.source('t').removeprefix('WITH ')}")
    await_offsets(cluster, {"t/0": 0})
    assert cluster.sql("SELECT * FROM t ORDER BY id") == [(1,), (2,)]
