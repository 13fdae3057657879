"""Sessions see and stop one another, whichever workers they are connected to."""

import itertools
import json
import signal
import socket
import struct
import urllib.request
from concurrent.futures import wait
from urllib.parse import urlsplit

import psycopg
import pytest

from harness import PATIENCE_S, in_background, known_issue, refused, seconds_until, shows_bug, until
from harness.oracle import tags
from harness.relay import Relay

ENDLESS = "SELECT count(*) FROM generate_series(1, 1000000000000)"


def activity(connection, pid):
    query = "SELECT state, query, application_name, xact_start IS NOT NULL FROM pg_stat_activity WHERE pid = %s"
    return connection.execute(query, [pid]).fetchone()


def test_a_session_is_listed_cancelled_and_terminated_from_another_worker(cluster):
    with cluster.connect(0) as watcher, cluster.connect(1) as victim:
        victim.execute("SET application_name = 'report'")
        [pid] = victim.execute("SELECT pg_backend_pid()").fetchone()
        assert pid == victim.info.backend_pid
        assert activity(watcher, pid) == ("idle", "SELECT pg_backend_pid()", "report", False)
        assert cluster.value(f"SELECT worker FROM seamline.sessions WHERE pid = {pid}") == cluster.workers[1].name

        victim.execute("BEGIN")
        assert activity(watcher, pid) == ("idle in transaction", "BEGIN", "report", True)
        running = in_background(victim.execute, ENDLESS)
        until(lambda: activity(watcher, pid)[:2] == ("active", ENDLESS), "the query is listed")
        assert watcher.execute("SELECT pg_cancel_backend(%s)", [pid]).fetchall() == [(True,)]
        with refused("57014"):
            running.result()
        assert activity(watcher, pid)[0] == "idle in transaction (aborted)"
        victim.execute("ROLLBACK")

        running = in_background(victim.execute, "SELECT pg_sleep(1000)")
        until(lambda: activity(watcher, pid)[0] == "active", "the query is listed")
        terminate = "SELECT pid, pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'report'"
        assert watcher.execute(terminate).fetchall() == [(pid, True)]
        with refused("57P01"):
            running.result()
        until(lambda: not activity(watcher, pid), "the session is gone")
        assert watcher.execute("SELECT pg_cancel_backend(%s), pg_cancel_backend(NULL)", [pid]).fetchall() == [(False, None)]


def test_a_cancel_request_may_reach_any_worker_but_needs_the_secret(cluster, stack):
    """As behind a load balancer, which the relay stands for."""
    ports = [urlsplit(worker.sql).port for worker in cluster.workers]
    balancer, url = stack.enter_context(Relay()), "postgresql://seamline@{}/seamline"
    for own, other in itertools.product(range(3), repeat=2):
        balancer.port = ports[own]
        with psycopg.connect(url.format(balancer.address), autocommit=True) as victim, cluster.connect() as watcher:
            pid, balancer.port = victim.info.backend_pid, ports[other]
            running = in_background(victim.execute, "SELECT pg_sleep(1000)")
            until(lambda: activity(watcher, pid)[0] == "active", "the query is listed")  # noqa: B023
            with socket.create_connection(("127.0.0.1", ports[other])) as without_secret:
                without_secret.sendall(struct.pack("!4i", 16, 80877102, pid, 0))
                assert without_secret.recv(1) == b""
            assert activity(watcher, pid)[0] == "active"
            victim.cancel_safe()
            assert wait([running], 10).done, f"the request for worker {own} has been lost at worker {other}"
            with refused("57014"):
                running.result()
            assert victim.execute("SELECT 1").fetchone() == (1,)


@known_issue("it may dial no peer until a coordinator has admitted it")
def test_a_cancel_request_is_passed_on_by_a_worker_that_has_started_without_a_leader(launch, stack):
    cluster, balancer = launch(workers=2), stack.enter_context(Relay())
    cluster.sql("FLUSH")
    balancer.port = urlsplit(cluster.workers[0].sql).port
    with psycopg.connect(f"postgresql://seamline@{balancer.address}/seamline", autocommit=True) as victim, cluster.connect() as watcher:
        pid, running = victim.info.backend_pid, in_background(victim.execute, "SELECT pg_sleep(1000)")
        until(lambda: activity(watcher, pid)[0] == "active", "the query is listed")
        other = cluster.workers[1]
        for node in cluster.leader(), other:
            cluster.stop(node, signal.SIGKILL)
        cluster.spawn_node(other.argv, "restarted")
        assert seconds_until(lambda: psycopg.connect(other.sql).close(), PATIENCE_S) is not None
        balancer.port = urlsplit(other.sql).port
        victim.cancel_safe()
        has_ended = bool(wait([running], 10).done)
        # The connection can't be closed while its statement runs.
        balancer.port = urlsplit(cluster.workers[0].sql).port
        victim.cancel_safe()
        with refused("57014"):
            running.result()
        with shows_bug():
            assert has_ended, "the request has been lost"


def test_a_cancel_request_that_finds_nothing_running_spares_the_next_statement_of_a_pipeline(cluster):
    with cluster.connect() as connection, connection.pipeline():
        assert connection.execute("SELECT 1").fetchall() == [(1,)]
        connection.cancel_safe()
        assert connection.execute("SELECT 2").fetchall() == [(2,)]


def test_a_string_may_declare_a_cursor_which_ends_with_it(cluster):
    with cluster.connect() as connection:
        string = "DECLARE numbers CURSOR FOR SELECT generate_series(1, 3); FETCH 2 FROM numbers"
        assert tags(connection, string) == ["DECLARE CURSOR", "FETCH 2"]
        with refused("34000"):
            connection.execute("FETCH 1 FROM numbers")


def test_a_query_of_the_console_can_be_cancelled(cluster):
    body, headers = json.dumps({"sql": ENDLESS}).encode(), {"Content-Type": "application/json"}
    running = in_background(urllib.request.urlopen, urllib.request.Request(f"{cluster.workers[2].http}/api/sql", body, headers))
    cancel = f"SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE query = '{ENDLESS}'"
    until(lambda: cluster.sql(cancel), "the query is cancelled")
    assert json.load(running.result())["error"]["sqlstate"] == "57014"


def test_only_an_admin_sees_and_stops_the_queries_of_others_and_nobody_sees_a_password(cluster):
    def connect(user, worker):
        return psycopg.connect(cluster.workers[worker].sql, user=user, password="secret", autocommit=True)

    cluster.sql("CREATE USER seamline PASSWORD 'secret' ROLE admin")
    with connect("seamline", 0) as admin:
        admin.execute("CREATE USER ana PASSWORD 'secret' ROLE writer")
        with connect("ana", 1) as ana, connect("ana", 2) as twin, connect("seamline", 1) as other:
            assert activity(other, admin.info.backend_pid)[1] == "CREATE USER ana PASSWORD "
            with refused("0A000"):
                ana.execute("SET session_authorization = seamline")
            assert activity(ana, admin.info.backend_pid)[1] == "<insufficient privilege>"
            assert ana.execute("SELECT * FROM seamline.sessions WHERE query LIKE 'CREATE%'").fetchall() == []
            for function in ["pg_cancel_backend", "pg_terminate_backend"]:
                with refused("42501"):
                    ana.execute(f"SELECT {function}({admin.info.backend_pid})")
            for killer, victim in [(ana, twin), (admin, ana)]:
                assert killer.execute(f"SELECT pg_terminate_backend({victim.info.backend_pid})").fetchone() == (True,)
                with pytest.raises(psycopg.OperationalError):
                    victim.execute("SELECT pg_sleep(1000)")


def test_set_config_is_set(oracle):
    script = [
        "SELECT current_setting('application_name') AS old, pg_catalog.set_config('application_name', 'a,\"b', false)",
        "BEGIN; SELECT set_config('my.' || name, name, true) FROM (VALUES ('x'), ('y')) v (name); SHOW my.y",
        "SELECT set_config('no_such_setting', '', false)",
        "ROLLBACK; SELECT set_config('statement_timeout', '90000', NULL), current_setting('application_name')",
        "UNLISTEN *; SHOW statement_timeout",
    ]

    def seen(connection):
        for statement in script:
            try:
                cursor = connection.execute(statement)
                yield [cursor.description and cursor.fetchall() for _ in cursor.results()]
            except psycopg.Error as error:
                yield error.sqlstate

    with oracle.cluster.connect() as ours:
        assert list(seen(ours)) == list(seen(oracle.postgres))
        with refused("0A000", "outermost select list"):
            ours.execute("SELECT * FROM (SELECT set_config('a.b', 'c', false)) s")
