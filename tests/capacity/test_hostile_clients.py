"""Whatever a client sends, a worker stays within its memory, and other clients' work goes on."""

import contextlib
import itertools
import json
import os
import resource
import socket
import struct
import threading
import time
import urllib.request

import psycopg
import pyarrow as pa
import pytest
from pyarrow import flight

from harness import Stream, in_background, outcome, patiently, refused, until
from harness.bucket import Bucket
from harness.memory import peak_of, resident_mib, within_memory
from capacity.test_hostile_reads import QUADRATIC, await_idle

MEMORY_MIB = 512


@pytest.fixture
def cluster(launch):
    return launch(workers=1, memory=f"{MEMORY_MIB}MiB")


@contextlib.contextmanager
def survived(cluster):
    """What the block sends may be refused in any way."""
    with within_memory(cluster.workers[0], MEMORY_MIB):
        with contextlib.suppress(psycopg.Error, OSError):
            yield
        time.sleep(0.5)


def message(kind, body=b""):
    return kind + struct.pack("!I", len(body) + 4) + body


def bare_socket(connection):
    """The socket of a connection that has logged in, for messages that no driver would send."""
    bare = socket.socket(fileno=os.dup(connection.fileno()))
    bare.settimeout(30)
    return bare


def listed(pattern, count):
    return ", ".join(pattern.format(index) for index in range(count))


# Memory


@pytest.mark.parametrize("way", ["statements", "values", "http"])
def test_the_syntax_of_a_text_that_is_let_in_fits_in_memory(cluster, way):
    cluster.sql("CREATE TABLE t (id int)")
    script = "SELECT 1 / 0;" + "SELECT 1;" * 110_000
    address = cluster.value("SELECT http_address FROM seamline.nodes WHERE role = 'worker'")
    with survived(cluster):
        if way == "http":
            body, headers = json.dumps({"sql": script}).encode(), {"content-type": "application/json"}
            urllib.request.urlopen(urllib.request.Request(f"http://{address}/api/sql", body, headers), timeout=60).read()
        else:
            cluster.sql(script if way == "statements" else "INSERT INTO t VALUES " + ",".join(["(1)"] * 650_000))


PLANS = {
    "stars": f"SELECT {listed('*', 20000)} FROM wide",
    "copied_operands": "SELECT " + "nullif(" * 12 + "s || repeat('x', 1000000)" + ", 'b')" * 12 + " FROM t",
    "copied_with_queries": "WITH c0 AS (SELECT s FROM t), "
    + ", ".join(f"c{n + 1} AS (SELECT s FROM c{n} UNION ALL SELECT s FROM c{n})" for n in range(9))
    + f", {listed('d{} AS (SELECT * FROM c9)', 3000)} SELECT 1",
}


@pytest.mark.parametrize("name", PLANS)
def test_planning_stays_within_memory(cluster, name):
    cluster.sql("CREATE TABLE t (s text)", f"CREATE TABLE wide ({listed('c{} int', 1600)})")
    with survived(cluster):
        cluster.sql(PLANS[name])


def test_savepoints_and_settings_stay_within_memory(cluster):
    with survived(cluster), cluster.connect() as connection:
        connection.execute("BEGIN")
        for number in range(2500):
            connection.execute(f"SET app.v{number} = '{'x' * 1000}'; SAVEPOINT s")


@pytest.mark.parametrize("way", ["unfinished_messages", "past_results", "pipelines"])
def test_the_buffers_of_many_connections_stay_within_memory(cluster, way):
    cluster.sql("CREATE TABLE t (note text)", "CREATE TABLE sizes AS SELECT 30000000 AS n")
    insert = message(b"P", b"\0INSERT INTO t VALUES (repeat('x', 200000))\0\0\0")
    with contextlib.ExitStack() as stack, survived(cluster):
        for _ in range({"unfinished_messages": 6, "past_results": 40, "pipelines": 90}[way]):
            connection = stack.enter_context(contextlib.closing(cluster.connect()))
            if way == "past_results":
                connection.execute("SELECT repeat('x', n) FROM sizes")
            elif way == "unfinished_messages":
                stack.enter_context(bare_socket(connection)).sendall(b"B" + struct.pack("!I", 250 << 20) + bytes(200 << 20))
            else:
                stack.enter_context(bare_socket(connection)).sendall(insert + 70 * (message(b"B", bytes(8)) + message(b"E", bytes(5))))
        time.sleep(8 if way == "pipelines" else 1)


@pytest.mark.timed
def test_a_pipeline_does_not_wait_for_the_turn_that_it_has_itself(cluster):
    """An idle block fills the pool of large writes. The last insert goes outside it, and would be waited for 10 s."""
    cluster.sql("CREATE TABLE t (note text)")
    with cluster.connect() as idle, cluster.connect() as connection:
        idle.execute("BEGIN")
        idle.execute("INSERT INTO t SELECT repeat('x', 100000) FROM generate_series(1, 310)")
        began = time.monotonic()
        with connection.pipeline():
            for width in [100_000] * 40 + [40_000_000]:
                connection.execute(f"INSERT INTO t VALUES (repeat('x', {width}))")
        assert time.monotonic() - began < 9
        idle.execute("ROLLBACK")
    assert cluster.value("SELECT count(*) FROM t") == 41


@pytest.mark.parametrize(
    "query",
    [
        "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY g) FROM generate_series(1, 20000000) g",
        "SELECT max(total) FROM (SELECT sum(g) OVER () AS total FROM generate_series(1, 100000000) g) x",
    ],
    ids=["median", "window"],
)
def test_a_read_of_one_large_partition_of_a_series_stays_within_memory(cluster, query):
    with survived(cluster):
        cluster.sql("SET statement_timeout = '60s'", query)


WINDOWS = {
    "small_partitions": "count(*) OVER (PARTITION BY g)",
    "frames": "sum(g) OVER (ORDER BY g ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)",
    "peers": "count(*) OVER (ORDER BY g / 100000000)",
}


@pytest.mark.parametrize("name", WINDOWS)
def test_a_read_of_other_windows_stays_within_memory(launch, name):
    cluster = launch(workers=1, memory="256MiB")
    with cluster.connect() as connection:
        connection.execute("SET statement_timeout = '20s'")
        query = f"SELECT max(n) FROM (SELECT {WINDOWS[name]} AS n FROM generate_series(1, {{}}) g) x"
        assert outcome(connection, query.format(100_000)).sqlstate is None
        assert outcome(connection, query.format(25_000_000)).sqlstate in {None, "53200", "57014"}


def test_the_largest_statement_gives_way_and_its_session_and_all_others_go_on(cluster):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY)")
    stop = threading.Event()

    def work():
        with cluster.connect() as connection:
            while not stop.is_set():
                connection.execute("INSERT INTO t SELECT g FROM generate_series(1, 100) g ON CONFLICT DO NOTHING")
                assert connection.execute("SELECT count(DISTINCT md5(g::text)) FROM generate_series(1, 20000) g").fetchone() == (20000,)

    def hog():
        with cluster.connect() as connection:
            with refused("53200", "--memory"):
                connection.execute("SELECT max(n) FROM (SELECT sum(g) OVER () AS n FROM generate_series(1, 100000000) g) x")
            assert connection.execute("SELECT 1").fetchone() == (1,)

    working = in_background(work)
    try:
        for hogging in [in_background(hog) for _ in range(6)]:
            hogging.result()
    finally:
        stop.set()
    working.result()


def test_a_window_that_could_never_fit_is_refused_before_it_has_filled_the_memory(cluster):
    with peak_of(lambda: resident_mib(cluster.workers[0])) as peak, refused("53200", "5/8"):
        cluster.sql("SELECT max(n) FROM (SELECT sum(g) OVER () AS n FROM generate_series(1, 100000000) g) x")
    assert peak[0] < MEMORY_MIB / 2


def test_what_many_idle_sessions_keep_stays_within_memory(launch):
    """Each is within every limit of its own. The largest are ended, and a small one isn't."""
    cluster = launch(workers=1, memory="256MiB")
    script = "".join(f"SET app.v{number} = '{'x' * 1000}';" for number in range(50)) + "BEGIN;" + "SAVEPOINT s; SET app.v0 = 0;" * 100
    with contextlib.ExitStack() as stack:
        small = stack.enter_context(cluster.connect())
        for _ in range(80):
            connection = stack.enter_context(contextlib.closing(cluster.connect()))
            assert outcome(connection, script).sqlstate in {None, "53200"}
        assert small.execute("SELECT count(*) FROM generate_series(1, 1000)").fetchone() == (1000,)


MEDIAN = "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY n) FROM t"


def with_numbers(launch, rows):
    cluster = launch(workers=1, memory="256MiB")
    cluster.sql(f"CREATE TABLE t AS SELECT n::float8 FROM generate_series(1, {rows}) AS numbers (n)")
    return cluster


@pytest.mark.timed
def test_large_windows_that_fit_one_at_a_time_take_turns(launch):
    """What the earlier ones have freed is still resident. Each waits only a second for the rest."""
    cluster = with_numbers(launch, 500_000)
    for _ in range(3):
        assert [it.result() for it in [in_background(cluster.value, MEDIAN) for _ in range(4)]] == [250_000.5] * 4


def test_many_large_windows_at_once_stay_within_memory(launch):
    cluster = with_numbers(launch, 500_000)

    def read():
        with cluster.connect() as connection:
            return outcome(connection, "SELECT max(total) FROM (SELECT sum(n) OVER () AS total FROM t) x").sqlstate

    for _ in range(6):
        assert {it.result() for it in [in_background(read) for _ in range(24)]} <= {None, "53200"}


def test_all_the_statements_that_sessions_may_prepare_leave_room_for_a_read(launch):
    cluster = with_numbers(launch, 250_000)
    sessions = [cluster.clients.enter_context(cluster.connect()) for _ in range(4)]
    query = f"SELECT {listed('n + {}', 100)} FROM t".encode()
    for number in itertools.count():
        if error := sessions[number % 4].pgconn.prepare(b"s%d" % number, query).error_message:
            assert b"prepared statements" in error
            break
    assert cluster.value(MEDIAN) == 125_000.5


def test_a_flood_of_idle_sessions_is_turned_away_and_ends_none(launch):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster = launch(workers=1, memory="64MiB")
    with contextlib.ExitStack() as stack:
        sessions = []
        with pytest.raises(psycopg.OperationalError, match="no room for more"):
            while len(sessions) < 4000:
                sessions.append(stack.enter_context(cluster.connect()))
        # Longer than a session may stay overdrawn.
        time.sleep(3)
        assert len(sessions) >= 256
        assert resident_mib(cluster.workers[0]) <= 64, "they were turned away too late"
        assert {outcome(session, "SELECT 1").sqlstate for session in sessions} == {None}


def test_a_session_is_not_charged_for_what_its_reads_have_cached(launch):
    """The cache has room for the table. With it, the window would come to more than one client may hold."""
    cluster = launch(workers=1, memory="512MiB")
    cluster.sql("CREATE TABLE t AS SELECT n::float8 FROM generate_series(1, 1250000) AS numbers (n)")
    words = " || ".join(f"md5((n + {number})::text)" for number in range(4))
    cluster.sql(f"CREATE TABLE words AS SELECT repeat({words}, 8) AS word FROM generate_series(1, 110000) AS numbers (n)")
    cluster.kill()
    cluster.start()
    patiently(cluster.sql, "FLUSH")
    with cluster.connect() as connection:
        connection.execute("SELECT max(word) FROM words")
        assert connection.execute(MEDIAN).fetchone() == (625_000.5,)


def test_a_copy_that_has_stalled_keeps_no_other_out(cluster):
    cluster.sql("CREATE TABLE t (note text)")
    stalled = cluster.clients.enter_context(contextlib.closing(cluster.connect()))
    bare = cluster.clients.enter_context(bare_socket(stalled))
    bare.sendall(message(b"Q", b"COPY t FROM STDIN\0") + 50 * message(b"d", (b"x" * 999 + b"\n") * 1000))
    cluster.sql("SET statement_timeout = '45s'", "INSERT INTO t SELECT repeat('x', 1000) FROM generate_series(1, 50000)")
    assert cluster.value("SELECT count(*) FROM t") == 50000


@pytest.mark.parametrize("way", ["unread_answers", "unfinished_requests"])
def test_the_buffers_of_many_http_clients_stay_within_memory(launch, way):
    cluster = launch(workers=1, memory="256MiB")
    port = int(cluster.workers[0].http.rpartition(":")[2])
    query = json.dumps({"sql": "SELECT repeat(chr(1), 10000) FROM generate_series(1, 400)"}).encode()
    clients, body, length = (24, query, len(query)) if way == "unread_answers" else (400, bytes(1_000_000), 1_000_001)
    head = f"POST /api/sql HTTP/1.1\r\nhost: 127.0.0.1\r\ncontent-type: application/json\r\ncontent-length: {length}\r\n\r\n"
    with contextlib.ExitStack() as stack:
        for _ in range(clients):
            client = stack.enter_context(socket.create_connection(("127.0.0.1", port), timeout=60))
            with contextlib.suppress(ConnectionError):
                client.sendall(head.encode() + body)
                assert way != "unread_answers" or client.recv(12) == b"HTTP/1.1 200"
        assert cluster.value("SELECT 1") == 1


def test_the_dictionaries_that_many_streams_keep_stay_within_memory(launch):
    """Each has 20 MB of words, of which its one row takes one."""
    cluster = launch(workers=1, memory="256MiB")
    cluster.sql("CREATE TABLE t (text text)")
    batch = pa.record_batch({"text": pa.DictionaryArray.from_arrays([0], pa.repeat("x" * 1000, 20000))})

    def send(producer):
        with contextlib.suppress(flight.FlightUnavailableError):
            stream = Stream(cluster, "t", batch.schema, producer)
            stream.send_raw(batch, '{"offset": 1}')
            return stream.await_offset(1)

    acknowledged = [sending.result() for sending in [in_background(send, f"p{number}") for number in range(20)]]
    assert cluster.value("SELECT count(*) FROM t") >= len(list(filter(None, acknowledged))) >= 3


def test_statements_that_time_out_in_an_outage_of_the_bucket_stay_within_memory(stack, launch):
    """Each gets 40003, and its client sends the next."""
    bucket = stack.enter_context(Bucket())
    cluster = launch(**bucket.flags(), workers=1, memory="256MiB")
    cluster.sql("CREATE TABLE t (id bigint, v text)")
    mended = threading.Event()
    stack.callback(mended.set)
    bucket.delay = lambda method, _: method == "PUT" and mended.wait()
    insert = f"INSERT INTO t SELECT n, {' || '.join(['md5(random()::text)'] * 8)} FROM generate_series(1, 20000) AS n"
    deadline = time.monotonic() + 60
    with within_memory(cluster.workers[0], 256), cluster.connect() as connection:
        connection.execute("SET statement_timeout = '400ms'")
        while time.monotonic() < deadline and not connection.broken:
            with contextlib.suppress(psycopg.OperationalError):
                connection.execute(insert)


# Time


@pytest.mark.timed
def test_a_costly_test_in_a_delete_of_a_large_table_holds_up_no_commit(cluster):
    """A row for which the test is costly arrives while the table is being searched."""
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t SELECT g, 1 FROM generate_series(1, 200000) g")
    cluster.sql("INSERT INTO t VALUES (0, 1000000)")
    delete = f"DELETE FROM t WHERE {QUADRATIC('n')} = 0"
    deleting = in_background(cluster.sql, "SET statement_timeout = '3s'", delete)
    time.sleep(1)
    in_background(cluster.sql, "INSERT INTO t VALUES (-1, 1000000)")
    deleting.exception(20)
    in_background(cluster.sql, "FLUSH").result(5)


def test_a_row_that_a_search_had_no_time_to_test_is_not_overlooked(launch):
    """The second DELETE finds the search of the first. It must test the costly row itself, and so is refused."""
    cluster = launch(workers=2)
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t SELECT g, 1 FROM generate_series(1, 400000) g")
    delete = f"DELETE FROM t WHERE {QUADRATIC('n')} = 0"
    cluster.sql(delete, "INSERT INTO t VALUES (-1, 1000000), (-2, 0)")
    # A new search, if the first has expired, ends only at the timeout.
    with pytest.raises(psycopg.Error):
        cluster.sql("SET statement_timeout = '20s'", delete)
    cluster.sql("DELETE FROM t WHERE id = -1", delete)
    assert cluster.value("SELECT count(*) FROM t") == 400000


# The parser takes twice as long for each `position(` in another.
BACKTRACKING = "position(" * 40 + "'a'" + ", 'b')" * 40
# Each token adds to the parser's budget. This one's lasts for about 40 s.
SLOW_TO_PARSE = f"SELECT {BACKTRACKING}" + ";" * 200_000


def test_parsing_stops_at_a_timeout(cluster):
    running = in_background(cluster.sql, "SET statement_timeout = '1s'", SLOW_TO_PARSE)
    assert isinstance(running.exception(15), psycopg.errors.QueryCanceled)
    in_background(await_idle, cluster).result(20)


@pytest.mark.timed
def test_a_short_text_is_parsed_soon(cluster):
    with cluster.connect() as connection:
        connection.execute("SET statement_timeout = '1s'")
        for statement in ["SELECT {}", "CREATE TABLE t (n int DEFAULT {})", "CREATE VIEW v AS SELECT {}"]:
            assert outcome(connection, statement.format(BACKTRACKING)).sqlstate == "54001"


def test_the_parser_may_go_back_over_a_long_subquery_for_each_join_around_it(cluster):
    joins = "".join(f" JOIN (SELECT 1) t{n} ON true)" for n in range(40))
    assert cluster.value(f"SELECT n FROM {'(' * 40}(SELECT 7 n WHERE 1 IN ({listed('{}', 1000)})) t{joins}") == 7


@pytest.mark.parametrize("way", ["cancel", "prepared", "hang up", "http"])
def test_parsing_stops_when_its_client_gives_up(cluster, way):
    query = SLOW_TO_PARSE
    session = cluster.clients.enter_context(contextlib.closing(cluster.connect()))
    if way == "http":
        body, headers = json.dumps({"sql": query}).encode(), {"content-type": "application/json"}
        with pytest.raises(TimeoutError):
            urllib.request.urlopen(urllib.request.Request(f"{cluster.workers[0].http}/api/sql", body, headers), timeout=2)
    elif way == "hang up":
        session.pgconn.send_query(query.encode())
        time.sleep(2)
        session.close()
    else:
        running = in_background(lambda: session.execute(query, prepare=way == "prepared"))
        until(lambda: session.cancel() or running.done(), "the statement is cancelled")
        assert isinstance(running.exception(), psycopg.errors.QueryCanceled)
    in_background(await_idle, cluster).result(20)


@pytest.mark.parametrize("idle_timeout", ["1s", "0"])
def test_idle_blocks_dont_keep_other_statements_out(cluster, idle_timeout):
    """Two blocks have inserted 70 MB, which is all that a worker lets statements claim."""
    cluster.sql("CREATE TABLE t (note text)")
    for rows in (40000, 30000):
        idle = cluster.clients.enter_context(contextlib.closing(cluster.connect()))
        idle.execute(f"SET idle_in_transaction_session_timeout = '{idle_timeout}'")
        outcome(idle, f"BEGIN; INSERT INTO t SELECT repeat('x', 1000) FROM generate_series(1, {rows})")
    time.sleep(2)
    reading = in_background(cluster.value, f"SELECT 1 IN ({listed('{}', 30000)})")
    with contextlib.suppress(TimeoutError):
        reading.exception(20)
    assert reading.done() and reading.result(), "a query that reads no table has waited for 20 s"
