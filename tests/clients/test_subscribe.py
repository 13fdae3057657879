"""SUBSCRIBE, through COPY and through cursors, and VERIFY."""

import bisect
import contextlib
import itertools
import random
import shutil
import signal
import subprocess
import threading
import time
from collections import Counter

import psycopg
import pytest

from harness import LAGGING_COMMITS, PATIENCE_S, in_background, known_issue, patiently, refused, seamline, shows_bug, until
from harness.memory import resident_mib
from harness.postgres import program

TABLE = "CREATE TABLE t (id int PRIMARY KEY, g int, n bigint)"
TOTALS = "CREATE MATERIALIZED VIEW totals AS SELECT g, sum(n)::bigint AS total FROM t GROUP BY g"


class Subscriber:
    """Keeps a copy of a relation, and only ever moves it from one progress row to another."""

    def __init__(self, name):
        self.name, self.epoch, self.copy = name, None, Counter()
        #: The copy at each epoch that it was told of.
        self.states = {}

    def follow(self, connection):
        """Subscribes or resumes, and yields each epoch that it reaches."""
        since = "" if self.epoch is None else f"SINCE {self.epoch}"
        pending, epochs = Counter(), set()
        for epoch, weight, *row in connection.cursor().stream(f"SUBSCRIBE {self.name} {since}"):
            epochs.add(epoch)
            if weight:
                pending[tuple(row)] += weight
                continue
            assert epochs == {epoch} and epoch >= (self.epoch or 0) and row == [None] * len(row)
            self.copy.update(pending)
            assert min(self.copy.values(), default=0) >= 0
            self.epoch, self.copy, pending, epochs = epoch, +self.copy, Counter(), set()
            self.states[epoch] = self.copy.copy()
            yield epoch

    def catch_up(self, cluster, worker=0):
        latest = cluster.value("SELECT current_epoch()", worker=worker)
        with cluster.connect(worker) as connection, contextlib.closing(self.follow(connection)) as epochs:
            next(epoch for epoch in epochs if epoch >= latest)
        return self.copy

    def at(self, epoch):
        told = sorted(self.states)
        return self.states[told[bisect.bisect_right(told, epoch) - 1]]

    def course(self):
        """Each state that it has been in, once."""
        return [sorted(state.elements()) for state, _ in itertools.groupby(self.states.values())]


@pytest.fixture
def cluster(launch):
    cluster = launch()
    cluster.sql(TABLE, "INSERT INTO t VALUES (1, 1, 10), (2, 1, 20), (3, 2, 5)", TOTALS)
    return cluster


def test_psql_gets_a_snapshot_then_changes_until_it_cancels(cluster):
    copy = "COPY (SUBSCRIBE totals) TO STDOUT (FORMAT csv, HEADER)"
    argv = ["stdbuf", "-oL", program("psql"), "--no-psqlrc", cluster.workers[1].sql, "-c", copy]
    with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as psql:

        def next_changes():
            rows = (line.strip().split(",", 1)[1] for line in psql.stdout)
            return sorted(itertools.takewhile("0,,".__ne__, itertools.dropwhile("0,,".__eq__, rows)))

        try:
            assert psql.stdout.readline() == "_epoch,_weight,g,total\n"
            assert next_changes() == ["1,1,30", "1,2,5"]
            cluster.sql("UPDATE t SET n = 11 WHERE id = 1")
            assert next_changes() == ["-1,1,30", "1,1,31"]
        finally:
            psql.send_signal(signal.SIGINT)
        assert "canceling statement" in psql.communicate(timeout=PATIENCE_S)[1]


def test_a_cursor_fetches_by_count_or_by_time(cluster):
    with cluster.connect() as connection, connection.transaction():
        cursor = connection.cursor("c", binary=True).execute("SUBSCRIBE t")
        assert [column.name for column in cursor.description] == ["_epoch", "_weight", "id", "g", "n"]
        *rows, progress = cursor.fetchmany(1) + cursor.fetchmany(3)
        assert sorted(row[1:] for row in rows) == [(1, 1, 1, 10), (1, 2, 1, 20), (1, 3, 2, 5)]
        assert progress[1:] == (0, None, None, None)

        resumed = connection.cursor("d").execute("SUBSCRIBE t SINCE %s", [progress[0]])
        cluster.sql("DELETE FROM t WHERE id = 2")
        assert next(row[1:] for row in iter(resumed.fetchone, None) if row[1]) == (-1, 2, 1, 20)
        resumed.close()

        def changes():
            return [row[1:] for row in connection.execute("FETCH ALL c WITH (timeout = '20ms')") if row[1]]

        assert until(changes, "the deletion has come") == [(-1, 2, 1, 20)]
        assert changes() == []
        with refused("22023", "never return"), connection.transaction():
            connection.execute("FETCH ALL c")
        cursor.close()


def test_cursors_over_queries_live_as_in_postgresql(cluster):
    with cluster.connect() as connection:
        with refused("25P01"):
            connection.execute("DECLARE c CURSOR FOR SELECT 1")
        with connection.transaction():
            connection.execute("DECLARE brief CURSOR FOR SELECT 1")
            connection.execute("DECLARE held NO SCROLL CURSOR WITH HOLD FOR SELECT id FROM t ORDER BY id")
            assert connection.execute("FETCH NEXT FROM held").fetchall() == [(1,)]
        with connection.transaction(force_rollback=True):
            connection.execute("DECLARE undone CURSOR WITH HOLD FOR SELECT 1")
        for statement, sqlstate in {
            "FETCH brief": "34000",
            "FETCH undone": "34000",
            "FETCH BACKWARD 1 FROM held": "0A000",
            "DECLARE held CURSOR WITH HOLD FOR SELECT 1": "42P03",
        }.items():
            with refused(sqlstate):
                connection.execute(statement)
        cluster.sql("DELETE FROM t")
        rest = connection.execute("FETCH 5 held")
        assert (rest.fetchall(), rest.statusmessage) == ([(2,), (3,)], "FETCH 2")

        # Rows may have gone astray with a FETCH that failed, so there must be no going on after it.
        connection.execute("DECLARE live CURSOR WITH HOLD FOR SUBSCRIBE t")
        connection.execute("SET statement_timeout = '200ms'")
        with refused("57014"):
            connection.execute("FETCH 1000000 live")
        with refused("34000"):
            connection.execute("FETCH 1 live")


def test_resuming_gives_each_missed_commit_by_itself_also_after_all_have_crashed(cluster):
    cluster.sql("CREATE TABLE bag (n int)", "INSERT INTO bag VALUES (7), (7)")
    totals, bag = Subscriber("totals"), Subscriber("bag")
    totals.catch_up(cluster), bag.catch_up(cluster)
    cluster.sql("DELETE FROM t WHERE id = 3", "UPDATE t SET n = 0", "INSERT INTO bag VALUES (7), (8)")
    cluster.kill()
    cluster.wipe_node_folders()
    cluster.start()
    cluster.sql("INSERT INTO t VALUES (4, 4, 4)", "DELETE FROM bag WHERE n = 7")
    totals.catch_up(cluster, worker=1), bag.catch_up(cluster, worker=2)
    assert totals.course() == [[(1, 30), (2, 5)], [(1, 30)], [(1, 0)], [(1, 0), (4, 4)]]
    assert bag.course() == [[(7,), (7,)], [(7,), (7,), (7,), (8,)], [(8,)]]


@pytest.mark.parametrize("way_back", ["restore", "snapshot"])
def test_a_subscriber_cannot_resume_in_a_restored_cluster_from_an_epoch_after_the_backup(launch, cluster, tmp_path, way_back):
    """Nor in a store that was put back to a snapshot, however far that has come since. From an earlier epoch it can."""
    early, late, store = Subscriber("totals"), Subscriber("totals"), tmp_path / "store"
    early.catch_up(cluster), late.catch_up(cluster)
    if way_back == "restore":
        assert seamline("backup", "--dir", cluster.folder, "--to", tmp_path / "backups").returncode == 0
        assert seamline("restore", "--from", tmp_path / "backups", "--store", store).returncode == 0
    else:
        cluster.kill()
        shutil.copytree(cluster.folder / "store", store)
        cluster.start()
    cluster.sql("INSERT INTO t VALUES (4, 4, 4)")
    late.catch_up(cluster)

    restored = launch(store=store, workers=2)
    patiently(restored.sql, "INSERT INTO t VALUES (5, 5, 5)")
    until(lambda: restored.value("SELECT current_epoch()") > late.epoch, "the epochs have caught up")
    with refused("72000", "subscribe without SINCE"):
        late.catch_up(restored)
    assert early.catch_up(restored) == {(1, 30): 1, (2, 5): 1, (5, 5): 1}


def test_a_subscriber_cannot_resume_in_another_cluster(launch):
    """As when a cluster is thrown away and made again. Other subscribers have the new one retain its changes."""
    subscribers = [Subscriber("t"), Subscriber("t")]
    old, new = clusters = [launch(workers=1) for _ in subscribers]
    for n, (cluster, subscriber) in enumerate(zip(clusters, subscribers)):
        cluster.sql(TABLE, f"INSERT INTO t VALUES (1, 1, {n})")
        subscriber.catch_up(cluster)
    old.pass_commits(100)
    subscribers[0].catch_up(old)
    new.pass_commits(300)
    with pytest.raises((psycopg.errors.InvalidParameterValue, psycopg.errors.SnapshotTooOld)):
        subscribers[0].catch_up(new)


def test_a_long_history_is_kept_whole_and_costs_later_commits_little(cluster):
    count, early, late = 1100, Subscriber("t"), Subscriber("t")
    early.catch_up(cluster)
    with cluster.connect() as connection:
        for n in range(count):
            connection.execute("UPDATE t SET n = %s WHERE id = 1", [100 + n])
            if n == 300:
                late.catch_up(cluster)
    assert cluster.value("SELECT manifest_bytes FROM seamline.commits ORDER BY epoch DESC LIMIT 1") < 50_000

    # No worker holds the old changes, and yet they outlive their owner, and the collector.
    cluster.stop(cluster.workers[0], signal.SIGTERM)
    cluster.join("heir")
    cluster.kill()
    cluster.start()
    for subscriber, first in [(early, 0), (late, 301)]:
        patiently(subscriber.catch_up, cluster)
        assert [state[0][2] for state in subscriber.course()[1:]] == list(range(100 + first, 100 + count))


def test_rolling_restarts_with_a_subscriber_stay_within_memory(launch):
    """What the manifests hold is bounded by the retained changes, and not by how often partitions have moved."""
    cluster, sizes_kb = launch(workers=6, partitions=1024, memory="256MiB"), []
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, v int)", "INSERT INTO t SELECT n, n FROM generate_series(1, 1000) AS n")
    cluster.sql("DECLARE changes CURSOR WITH HOLD FOR SUBSCRIBE t", "FETCH 1001 changes")
    for node in cluster.workers * 5:
        patiently(cluster.sql, "UPDATE t SET v = v + 1")
        cluster.stop(node, signal.SIGTERM)
        patiently(cluster.sql, "FLUSH")
        cluster.revive(node)
        until(lambda: len(cluster.shares()) == 6, "all workers have partitions")
        patiently(cluster.sql, "FLUSH")
        sizes_kb.append(cluster.value("SELECT manifest_bytes / 1000 FROM seamline.commits ORDER BY epoch DESC LIMIT 1"))
        assert max(map(resident_mib, cluster.workers)) <= 256, sizes_kb
        assert max(sizes_kb) < 500, sizes_kb


def test_what_cannot_be_subscribed_to(cluster):
    cluster.sql("CREATE VIEW plain AS SELECT * FROM t")
    cluster.create_view("paused", "SELECT * FROM t", rate=0)
    for what, sqlstate in {
        "paused": "55000",
        "plain": "42809",
        "missing": "42P01",
        "t SINCE 1": "72000",
        "t SINCE 999999999": "22023",
        "t SINCE NULL": "22023",
    }.items():
        with refused(sqlstate):
            cluster.sql(f"SUBSCRIBE {what}")


@pytest.mark.parametrize(
    "change",
    [
        ["CREATE OR REPLACE MATERIALIZED VIEW totals AS SELECT g, n FROM t"],
        ["DROP MATERIALIZED VIEW totals", "CREATE MATERIALIZED VIEW totals AS SELECT g, n FROM t"],
        ["ALTER MATERIALIZED VIEW totals RENAME TO old", "ALTER MATERIALIZED VIEW other RENAME TO totals"],
    ],
    ids=["replaced", "dropped", "renamed"],
)
def test_a_subscription_never_passes_to_another_relation_of_the_same_name(cluster, change):
    cluster.sql("CREATE MATERIALIZED VIEW other AS SELECT g, n FROM t")
    Subscriber("other").catch_up(cluster)
    subscriber = Subscriber("totals")
    with cluster.connect() as connection:
        next(epochs := subscriber.follow(connection))
        cluster.sql(*change)
        with refused("42P01", "ends its subscriptions"):
            list(epochs)
    with refused("72000"):
        subscriber.catch_up(cluster)


@contextlib.contextmanager
def staying(cluster, name):
    """A subscriber that stays connected, and a function that brings it up to date and returns its rows."""
    subscriber = Subscriber(name)
    with cluster.connect(1) as connection, contextlib.closing(subscriber.follow(connection)) as epochs:

        def rows():
            latest = cluster.value("SELECT current_epoch()")
            next(epoch for epoch in epochs if epoch >= latest)
            return sorted(subscriber.copy.elements())

        rows()
        yield subscriber, rows


def replace(cluster, query, *settings):
    cluster.sql(*settings, f"CREATE OR REPLACE MATERIALIZED VIEW totals AS {query}")


@pytest.mark.parametrize("columns", ["sum(n)::bigint AS total, g", "g, sum(n)::bigint AS total, count(*)"], ids=["moved", "added"])
def test_a_subscriber_that_resumes_across_a_replacement_keeps_its_columns_or_is_told(cluster, columns):
    """That goes for one that was away meanwhile, and for one that stayed and leaves only later."""
    away = Subscriber("totals")
    away.catch_up(cluster)
    with staying(cluster, "totals") as (stayer, rows):
        replace(cluster, f"SELECT {columns} FROM t GROUP BY g")
        with refused("72000", "other columns"):
            away.catch_up(cluster)
        for n in range(50):
            cluster.sql(f"UPDATE t SET n = {n} WHERE id = 3")
            assert rows() == [(1, 30), (2, n)]
    cluster.kill()
    cluster.start()
    with refused("72000", "other columns"):
        patiently(stayer.catch_up, cluster)
    # Once those are gone, others can resume again.
    cluster.pass_commits(40)
    later = Subscriber("totals")
    later.catch_up(cluster)
    cluster.sql("DELETE FROM t WHERE id = 3")
    assert later.catch_up(cluster) == Counter(cluster.sql("SELECT * FROM totals"))


def test_a_subscriber_stays_when_a_numeric_column_gets_fewer_digits(cluster):
    view = "MATERIALIZED VIEW means AS SELECT g, {}(n::numeric(10, 2)) AS n FROM t GROUP BY g".format
    cluster.sql(f"CREATE {view('avg')}")
    with staying(cluster, "means") as (_, rows):
        cluster.sql(f"CREATE OR REPLACE {view('sum')}")
        assert rows() == sorted(cluster.sql("SELECT * FROM means"))


def test_a_subscriber_does_not_resume_once_columns_have_other_names(cluster):
    away = Subscriber("t")
    away.catch_up(cluster)
    cluster.sql("DROP MATERIALIZED VIEW totals", "ALTER TABLE t RENAME n TO old", "ALTER TABLE t RENAME g TO n")
    with refused("72000"):
        away.catch_up(cluster)


@known_issue("while a subscriber keeps a replaced view's old columns, those that came later can't resume either")
def test_a_subscriber_with_old_columns_keeps_no_later_one_from_resuming(cluster):
    with staying(cluster, "totals") as (_, rows):
        replace(cluster, "SELECT g, sum(n)::bigint AS total, count(*) FROM t GROUP BY g")
        later = Subscriber("totals")
        later.catch_up(cluster)
        cluster.sql("DELETE FROM t WHERE id = 3")
        assert rows() == [(1, 30)]
        with shows_bug("72000"):
            assert later.catch_up(cluster) == {(1, 30, 2): 1}


def test_a_subscriber_with_old_columns_that_outlasts_a_leader_does_not_resume_with_others(launch):
    """The new leader skips many epochs, far beyond those that were marked."""
    cluster = launch(coordinators=2)
    cluster.sql(TABLE, "INSERT INTO t VALUES (1, 1, 10), (2, 2, 5)", TOTALS)
    with staying(cluster, "totals") as (stayer, rows):
        replace(cluster, "SELECT sum(n)::bigint AS total, g FROM t GROUP BY g")
        rows()
        cluster.stop(cluster.leader(), signal.SIGKILL)
        patiently(cluster.sql, "UPDATE t SET n = 6 WHERE id = 2")
        assert rows() == [(1, 10), (2, 6)]
    with refused("72000", "other columns"):
        stayer.catch_up(cluster)


def test_a_subscriber_stays_when_a_column_goes_that_it_never_had(cluster):
    with staying(cluster, "totals") as (_, rows):
        for extra in [", 0 AS extra", ""]:
            replace(cluster, f"SELECT g, sum(n)::bigint AS total{extra} FROM t GROUP BY g")
            assert rows() == [(1, 30), (2, 5)]


@pytest.mark.parametrize("columns", ["g, n AS total", "id, n AS total, g"], ids=["the_same_columns", "more_columns"])
def test_a_subscriber_that_comes_while_a_view_is_being_replaced_stays(cluster, columns):
    replace(cluster, f"SELECT {columns} FROM t WHERE id > 1", "SET background_ddl = on", "SET backfill_rate_limit = 0")
    with staying(cluster, "totals") as (subscriber, rows):
        cluster.sql("UPDATE t SET n = 6 WHERE id = 3")
        cluster.set_rate("DEFAULT", cluster.value("SELECT name FROM seamline.views WHERE name <> 'totals'"))
        until(lambda: cluster.value("SELECT max(total) FROM totals") == 20, "the view is replaced")
        assert rows() == [(1, 20), (2, 6)]
        cluster.sql("DELETE FROM t WHERE id = 2")
        assert rows() == [(2, 6)]
    cluster.sql("INSERT INTO t VALUES (4, 4, 4)")
    with refused("72000") if columns.startswith("id") else contextlib.nullcontext():
        assert subscriber.catch_up(cluster) == {(2, 6): 1, (4, 4): 1}


@pytest.mark.parametrize("victim", ["worker", "leader"])
def test_a_subscriber_moves_to_a_successor_though_a_node_has_gone_since_its_last_progress(launch, victim):
    """The rows that it had are read from a commit whose members, or whose leader, are no more."""
    cluster = launch(coordinators=2, workers=3)
    cluster.sql(TABLE, "INSERT INTO t SELECT i, i, i FROM generate_series(1, 2000) i", TOTALS)
    replace(cluster, "SELECT g, n + 1 AS total FROM t", "SET background_ddl = on", "SET backfill_rate_limit = 0")
    successor = cluster.value("SELECT name FROM seamline.views WHERE name <> 'totals'")
    with cluster.connect() as connection:
        connection.execute("DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE totals")
        told = connection.execute("FETCH 2001 c").fetchall()
        cluster.stop(cluster.leader() if victim == "leader" else cluster.workers[2], signal.SIGKILL)
        patiently(cluster.sql, "UPDATE t SET n = 0 WHERE id % 2 = 0")
        patiently(cluster.set_rate, "DEFAULT", successor)
        until(lambda: patiently(cluster.value, "SELECT min(total) FROM totals") == 1, "the view is replaced")
        cluster.pass_commits(30)
        latest = cluster.value("SELECT current_epoch()")
        while told[-1][1] or told[-1][0] < latest:
            told += connection.execute("FETCH 5000 c WITH (timeout = '200ms')")
    copy = Counter()
    for _, weight, *row in told:
        copy[tuple(row)] += weight
    assert copy == Counter(cluster.sql("SELECT * FROM totals"))


@known_issue("a first subscriber that came during a replacement, and is away at the swap, can't resume")
def test_a_subscriber_that_came_while_a_view_was_being_replaced_resumes_after_the_swap(cluster):
    replace(cluster, "SELECT g, n AS total FROM t WHERE id > 1", "SET background_ddl = on", "SET backfill_rate_limit = 0")
    subscriber = Subscriber("totals")
    subscriber.catch_up(cluster)
    cluster.set_rate("DEFAULT", cluster.value("SELECT name FROM seamline.views WHERE name <> 'totals'"))
    until(lambda: cluster.value("SELECT max(total) FROM totals") == 20, "the view is replaced")
    with shows_bug("72000"):
        assert subscriber.catch_up(cluster) == {(1, 20): 1, (2, 5): 1}


def test_a_replacement_that_a_first_subscriber_overtakes_keeps_that_subscriber(cluster):
    """The replacement is bound while the subscriber's lease is decided, but not yet committed."""
    with cluster.connect(1) as connection:
        with cluster.commits_held():
            subscribing = in_background(connection.execute, "DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE totals")
            time.sleep(1)
            replacing = in_background(replace, cluster, "SELECT g, n AS total FROM t WHERE id = 3")
            time.sleep(1)
        subscribing.result(), replacing.result()
        copy, latest = Counter(), cluster.value("SELECT current_epoch()")
        while True:
            [(epoch, weight, *row)] = connection.execute("FETCH 1 c")
            copy[tuple(row)] += weight
            if not weight and epoch >= latest:
                break
    assert copy == Counter([(2, 5)])


def test_a_views_error_ends_the_stream_and_its_epochs_are_never_shown(cluster):
    cluster.sql("CREATE MATERIALIZED VIEW ratios AS SELECT id, 100 / n AS r FROM t")
    cluster.sql("CREATE MATERIALIZED VIEW counted AS SELECT count(*), sum(r)::int FROM ratios")
    subscriber = Subscriber("counted")
    with cluster.connect() as connection:
        next(epochs := subscriber.follow(connection))
        cluster.sql("UPDATE t SET n = 0 WHERE id = 1")
        with refused("22012"):
            list(epochs)
    cluster.sql("UPDATE t SET n = 1 WHERE id = 2", "UPDATE t SET n = 2 WHERE id = 1")
    subscriber.catch_up(cluster)
    assert subscriber.course() == [[(3, 35)], [(3, 170)]]


def test_a_stalled_subscriber_holds_nobody_up_and_is_told_when_it_is_too_late(cluster):
    cluster.sql("INSERT INTO t SELECT i, 0, 0 FROM generate_series(10, 50009) i")
    with cluster.connect() as connection:
        connection.execute("SET subscribe_retention = '1s'; DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE t")
        [(epoch, *_)] = connection.execute("FETCH 1 c")
        cluster.sql("UPDATE t SET n = n + 1")

        def has_expired():
            resume = f"DECLARE d CURSOR WITH HOLD FOR SUBSCRIBE t SINCE {epoch}"
            try:
                cluster.sql("SET subscribe_retention = '1s'", resume)
            except psycopg.Error as error:
                return error.sqlstate == "72000"

        until(has_expired, "the update is no longer retained")
        assert sum(row[1] for row in connection.execute("FETCH 50003 c")) == 50002
        with refused("72000", "retained only since"):
            connection.execute("FETCH 1 c")


def test_time_in_which_the_whole_cluster_is_paused_does_not_count_against_a_subscriber(launch):
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE t (n int)")
    subscribe = "DECLARE changes CURSOR WITH HOLD FOR SUBSCRIBE t"
    [[epoch, *_]] = cluster.sql("SET subscribe_retention = '30s'", subscribe, "FETCH 1 changes")
    cluster.sql("INSERT INTO t VALUES (1)")
    with cluster.paused(cluster.leader(), *cluster.workers):
        time.sleep(42)
    patiently(cluster.pass_commits, 3)
    assert cluster.sql(f"{subscribe} SINCE {epoch}", "FETCH 1 changes")[0][1:] == (1, 1)


def test_nothing_is_kept_once_the_last_subscriber_has_been_gone_for_the_retention(cluster):
    """Each commit's changes have an object of their own, which lives for as long as they are retained."""

    def objects():
        return len(list((cluster.folder / "store/objects").iterdir()))

    def few_are_left_of_more_changes():
        for _ in range(60):
            cluster.sql("UPDATE t SET n = n + 1")
        return any(time.sleep(0.5) or objects() < kept / 2 for _ in range(10))

    cluster.sql("SET subscribe_retention = '15s'", "DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE t")
    for _ in range(60):
        cluster.sql("UPDATE t SET n = n + 1")
    kept = min(time.sleep(0.5) or objects() for _ in range(10))
    until(few_are_left_of_more_changes, "the history has gone")


def test_copies_equal_reads_at_the_same_epoch_through_crashes_and_rebalancing(launch):
    cluster = launch(coordinators=2, **LAGGING_COMMITS)
    cluster.sql(TABLE, "INSERT INTO t SELECT i, i % 17, i FROM generate_series(0, 499) i", TOTALS)
    subscribers, reads, done = [Subscriber("t"), Subscriber("totals")], [], threading.Event()

    def keep(work):
        while not done.is_set():
            try:
                with cluster.connect(random.randrange(12)) as connection:
                    work(connection)
            except psycopg.Error as error:
                if error.sqlstate not in (None, "57P01", "57P03", "40003"):
                    raise
                done.wait(0.05)

    def write(connection):
        key = random.randrange(600)
        insert = f"INSERT INTO t SELECT i, i % 13, {key} FROM generate_series({key}, {key + 40}) i"
        update = f"UPDATE t SET n = n + 1, g = {key % 19} WHERE id % 23 = {key % 23}"
        connection.execute(random.choice([insert, update, f"DELETE FROM t WHERE id % 31 = {key % 31}"]))

    def read(connection):
        connection.execute("BEGIN READ ONLY")
        [(epoch,)] = connection.execute("SELECT current_epoch()")
        reads.append((epoch, [Counter(connection.execute(f"SELECT * FROM {it.name}")) for it in subscribers]))
        done.wait(0.1)

    def follow(subscriber):
        def for_a_while(connection):
            with contextlib.closing(subscriber.follow(connection)) as epochs:
                list(itertools.islice(epochs, random.randrange(2, 8)))
            done.wait(random.uniform(0, 1.5))

        return for_a_while

    def pass_epochs():
        goal = len({epoch for epoch, _ in reads}) + 4
        until(lambda: len({epoch for epoch, _ in reads}) >= goal, "reads have seen more epochs")

    for subscriber in subscribers:
        subscriber.catch_up(cluster)
    clients = [in_background(keep, work) for work in (write, write, read, *map(follow, subscribers))]
    try:
        pass_epochs()
        for victim in (lambda: cluster.node("worker-1"), cluster.leader):
            cluster.stop(node := patiently(victim), signal.SIGKILL)
            pass_epochs()
            cluster.revive(node)
            pass_epochs()
        cluster.join("worker-3")
        # It shares the table's backlog, and is done with it sooner.
        cluster.create_view("late", "SELECT g, count(*) FROM t GROUP BY g", rate=200)
        pass_epochs()
        cluster.stop(cluster.node("worker-2"), signal.SIGTERM)
        pass_epochs()
    finally:
        done.set()
    for client in clients:
        client.result(PATIENCE_S)

    for place, subscriber in enumerate(subscribers):
        subscriber.catch_up(cluster)
        assert len(subscriber.course()) > 15
        for epoch, rows in reads:
            assert subscriber.at(epoch) == rows[place], f"{subscriber.name} at {epoch}"
    cluster.await_ready("late")
    assert cluster.sql("VERIFY MATERIALIZED VIEW late") == []


def test_verify_agrees_with_right_views_while_they_change_tick_and_fail(cluster):
    views = {
        "ranked": "SELECT a.id, rank() OVER (ORDER BY a.n), total FROM t a LEFT JOIN totals USING (g)",
        "timed": "SELECT at FROM moments WHERE at < now()",
        "typed": "SELECT NULL AS nothing, to_json(g) AS j, to_jsonb(n) AS b, ARRAY[g] AS a, n / 3.0 AS x FROM t",
        "ratios": "SELECT 100 / (n % 3) AS r FROM t",
    }
    moments = "SELECT now() + i * interval '1 millisecond' FROM generate_series(0, 30000) i"
    cluster.sql("CREATE TABLE moments (at timestamp)", f"INSERT INTO moments {moments}")
    cluster.sql(*(f"CREATE MATERIALIZED VIEW {name} AS {query}" for name, query in views.items()))
    cluster.sql("ALTER TABLE t RENAME TO u", "DELETE FROM u WHERE id = 1")
    cluster.create_view("paused", "SELECT * FROM u", rate=0)
    with cluster.connect(worker=1) as connection:
        notices = []
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        for _ in range(3):
            cluster.sql("UPDATE u SET n = n + 1")
            for name in views:
                assert connection.execute(f"VERIFY MATERIALIZED VIEW {name}").fetchall() == []
        assert sum("matches its query at epoch" in notice for notice in notices) == 3 * len(views)
        assert sum("both fail, with division by zero" in notice for notice in notices) == 1
        for name, sqlstate in {"paused": "55000", "u": "42809"}.items():
            with refused(sqlstate):
                connection.execute(f"VERIFY MATERIALIZED VIEW {name}")
