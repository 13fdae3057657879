"""Every port turns away a wrong or missing credential, and a role allows no more than it says."""

import base64
import contextlib
import os
import resource
import signal
import socket
import ssl
import struct
import subprocess
import time
import urllib.request
from urllib.parse import urlsplit

import psycopg
import pyarrow as pa
import pytest
from harness import Cluster, Upstream, in_background, refused, seamline, until
from harness.bucket import etcd, free_ports
from harness.cluster import BINARY
from harness.keys import Keys
from harness.memory import within_memory
from harness.postgres import program
from harness.processes import spawn
from pyarrow import flight
from capacity.test_hostile_clients import bare_socket, message

SCHEMA = pa.schema([("id", pa.int64())])


@pytest.fixture
def keys(tmp_path):
    return Keys(tmp_path / "keys")


@pytest.fixture
def locked(launch, keys, monkeypatch):
    """Two workers with TLS, a secret and users. The harness's own statements are the admin's."""
    monkeypatch.setenv("PGPASSWORD", keys.password)
    cluster = launch(workers=2, **keys.flags())
    cluster.sql(
        "CREATE TABLE t (id bigint PRIMARY KEY)",
        "CREATE USER rita PASSWORD 'reads: ü' ROLE reader",
        "CREATE USER will WITH PASSWORD 'writes' ROLE writer",
    )
    return cluster


def connect(cluster, user, password, **options):
    """To the worker that the harness doesn't use."""
    return psycopg.connect(cluster.workers[1].sql, user=user, password=password, autocommit=True, **options)


def basic(user, password):
    return "Basic " + base64.b64encode(f"{user}:{password}".encode()).decode()


def open_stream(client, *headers):
    options = flight.FlightCallOptions(headers=list(headers), timeout=60)
    return client.do_put(flight.FlightDescriptor.for_path("t", "p"), SCHEMA, options)


def put(stream, offset):
    writer, reader = stream
    writer.write_with_metadata(pa.record_batch([[offset]], SCHEMA), pa.py_buffer(b'{"offset": %d}' % offset))
    if reader.read() is None:
        writer.close()
        raise AssertionError("the stream has ended without an error")


def address(url):
    parts = urlsplit(url if "//" in url else f"//{url}")
    return parts.hostname, parts.port


def drained(connection):
    """All that comes until the other end closes."""
    received = bytearray()
    with contextlib.suppress(ConnectionResetError, ssl.SSLError):
        while data := connection.recv(1 << 20):
            received += data
    return received


def test_sql_takes_only_tls_and_the_right_password(locked, tmp_path):
    with connect(locked, "rita", "reads: ü") as rita:
        assert rita.pgconn.ssl_in_use and rita.execute("SELECT count(*) FROM t").fetchone() == (0,)
    for user, password, options, saying in [
        ("rita", "wrong", {}, "password authentication failed"),
        ("rita", "writes", {}, "password authentication failed"),
        ("nobody", "writes", {}, "password authentication failed"),
        ("seamline", "", {}, "no password supplied"),
        ("will", "writes", {"sslmode": "disable"}, "only TLS"),
        ("will", "writes", {"sslrootcert": str(Keys(tmp_path / "other").ca)}, "certificate verify failed"),
    ]:
        with pytest.raises(psycopg.OperationalError, match=saying):
            connect(locked, user, password, **options)
    assert not locked.logged("writes") and not locked.logged(os.environ["PGPASSWORD"])


def test_a_local_cluster_ignores_the_certificate_of_another(launch, keys):
    cluster = launch(environment={"PGSSLROOTCERT": str(keys.ca)})
    status = seamline("status", "--dir", cluster.folder, env=cluster.environment)
    assert status.returncode == 0 and "worker-0" in status.stdout, status.stderr


def test_a_statement_cant_be_slipped_in_before_tls_or_in_place_of_a_password(locked, keys):
    ask_for_tls, drop = struct.pack("!ii", 8, 80877103), b"Q" + struct.pack("!i", 17) + b"DROP TABLE t\0"
    startup = struct.pack("!ii", 23, 3 << 16) + b"user\0seamline\0\0"
    with socket.create_connection(address(locked.workers[0].sql)) as plain:
        plain.sendall(ask_for_tls + startup)
        assert b"unencrypted data" in drained(plain)
    for message in (drop, b"p" + struct.pack("!i", 1 << 24)):
        with socket.create_connection(address(locked.workers[0].sql)) as plain:
            plain.sendall(ask_for_tls)
            assert plain.recv(1) == b"S"
            secure = ssl.create_default_context(cafile=keys.ca).wrap_socket(plain, server_hostname="127.0.0.1")
            secure.sendall(startup + message)
            assert b"08P01" in drained(secure)
    assert locked.value("SELECT count(*) FROM t") == 0


def test_each_role_may_do_its_own_and_no_more(locked):
    locked.sql("CREATE MATERIALIZED VIEW old AS SELECT * FROM t")
    for_writers = [
        "INSERT INTO t VALUES (1)",
        "INSERT INTO t SELECT id + 1 FROM t",
        "UPDATE t SET id = id + 10",
        "DELETE FROM t WHERE id = 11",
        "CREATE MATERIALIZED VIEW v AS SELECT * FROM t",
        "ALTER MATERIALIZED VIEW old SET backfill_rate_limit = 5",
        "ALTER MATERIALIZED VIEW old RENAME TO older",
        "DROP MATERIALIZED VIEW older",
        "CREATE INDEX by_id ON t (id)",
        "CREATE OR REPLACE VIEW plain AS SELECT 1",
    ]
    for_admins = [
        "CREATE TABLE u (id int)",
        "DROP TABLE t CASCADE",
        "ALTER TABLE t RENAME TO u",
        "CREATE TABLE k (id int) WITH (connector = 'kafka', brokers = '127.0.0.1:1', topic = 't', format = 'json')",
        "ALTER SYSTEM SET hold_commits = on",
        "CREATE USER eve PASSWORD 'x' ROLE admin",
        "ALTER USER seamline PASSWORD 'x'",
        "ALTER USER will ROLE admin",
        "ALTER USER rita ROLE admin",
        "DROP USER seamline",
    ]
    with connect(locked, "rita", "reads: ü") as rita, connect(locked, "will", "writes") as will:
        with contextlib.suppress(psycopg.Error):
            rita.execute("SET session_authorization = seamline")
        for statement in [*for_writers, *for_admins, "COPY t FROM STDIN"]:
            with refused("42501"):
                rita.execute(statement)
        with refused("42501"):
            rita.cursor().executemany("INSERT INTO t VALUES (%s)", [(7,), (8,)])
        for statement in for_admins:
            with refused("42501"):
                will.execute(statement)
        for user, disguised in [
            (will, "DROP VIEW t CASCADE"),
            (will, "ALTER VIEW t RENAME TO u"),
            (will, "CREATE OR REPLACE VIEW t AS SELECT 1::bigint AS id"),
            (rita, "WITH gone AS (DELETE FROM t RETURNING id) SELECT * FROM gone"),
            (rita, "EXPLAIN ANALYZE DELETE FROM t"),
            (rita, "SELECT * INTO u FROM t"),
        ]:
            with pytest.raises(psycopg.Error):
                user.execute(disguised)
        for statement in for_writers:
            will.execute(statement)
        assert rita.execute("SELECT * FROM v").fetchall() == [(12,)]

        # As psql's \password does it: the server never sees this one.
        verifier = rita.pgconn.encrypt_password(b"new", b"rita").decode()
        rita.execute(f"ALTER USER rita PASSWORD '{verifier}'")
        connect(locked, "rita", "new").close()
        with pytest.raises(psycopg.OperationalError, match="authentication failed"):
            connect(locked, "rita", "reads: ü")

        locked.sql("ALTER USER will ROLE reader", "DROP USER rita", "CREATE USER rita PASSWORD 'another'")
        with refused("42501"):
            will.execute("INSERT INTO t VALUES (2)")
        with refused("28P01"):
            rita.execute("SELECT * FROM t")


def test_a_reader_may_subscribe_and_verify_until_it_is_dropped(locked):
    locked.sql("CREATE MATERIALIZED VIEW v AS SELECT * FROM t")
    with connect(locked, "rita", "reads: ü") as rita:
        assert rita.execute("VERIFY MATERIALIZED VIEW v").fetchall() == []
        next(rows := rita.cursor().stream("SUBSCRIBE v"))
        locked.sql("DROP USER rita", "INSERT INTO t VALUES (1)")
        with refused("28P01"):
            for _, weight, _ in rows:
                assert weight == 0


def test_a_transaction_doesnt_outlast_its_users_role(locked):
    locked.sql("ALTER USER will ROLE admin")
    with connect(locked, "will", "writes") as will:
        will.execute("BEGIN; CREATE USER back_door PASSWORD 'x' ROLE admin")
        locked.sql("ALTER USER will ROLE writer")
        with refused("42501"):
            will.execute("COMMIT")
    assert locked.value("SELECT count(*) FROM seamline.users") == 3


@pytest.fixture
def closed(launch, monkeypatch):
    """Without TLS, so that a test can send what no driver would. `eve` is a second admin."""
    monkeypatch.setenv("PGPASSWORD", "secret")
    cluster = launch(workers=2)
    cluster.sql("CREATE TABLE t (id bigint PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 3)")
    cluster.sql("CREATE USER seamline PASSWORD 'secret' ROLE admin")
    cluster.sql("CREATE USER eve PASSWORD 'secret' ROLE admin")
    return cluster


def test_a_dropped_admin_cant_create_another(closed):
    """Its request has begun before the drop, and waits for as long as it doesn't read the first statement's rows."""
    with connect(closed, "eve", "secret") as eve, bare_socket(eve) as bare:
        eve.execute("DECLARE c CURSOR WITH HOLD FOR SELECT repeat('x', 1000) FROM generate_series(1, 100000)")
        later = b"FETCH ALL FROM c; CREATE USER backdoor PASSWORD 'secret' ROLE admin\0"
        bare.sendall(message(b"P", b"\0SELECT 1\0\0\0") + message(b"S") + message(b"Q", later) + message(b"X"))
        until(lambda: b"xxx" in bare.recv(4096), "the rows have begun")
        closed.sql("DROP USER eve")
        assert b"has been dropped" in drained(bare)[-1000:]
    assert closed.sql("SELECT name FROM seamline.users") == [("seamline",)]


def test_a_copy_doesnt_outlast_its_user(closed):
    with connect(closed, "eve", "secret") as eve, refused("28P01"), eve.cursor().copy("COPY t FROM STDIN") as copy:
        closed.sql("DROP USER eve")
        copy.write("4\n")
    assert closed.value("SELECT count(*) FROM t") == 3


def test_a_stream_takes_no_batch_once_its_user_is_dropped(closed):
    stream = open_stream(flight.connect(closed.workers[1].flight), (b"authorization", basic("eve", "secret").encode()))
    put(stream, 1)
    closed.sql("DROP USER eve")
    with pytest.raises(flight.FlightUnauthenticatedError):
        put(stream, 2)


@pytest.mark.parametrize(
    ("before", "after"),
    [("DECLARE c CURSOR WITH HOLD FOR SELECT * FROM t", "FETCH ALL FROM c"), ("BEGIN READ ONLY; SELECT 1", "SELECT * FROM t")],
    ids=["cursor", "block"],
)
def test_a_dropped_user_cant_fetch(closed, before, after):
    with contextlib.closing(connect(closed, "eve", "secret")) as eve:
        eve.execute(before)
        closed.sql("DROP USER eve")
        with refused("28P01"):
            eve.execute(after)


def test_a_dropped_user_cant_go_on_with_a_portal(closed):
    one_row = message(b"E", b"p\0" + struct.pack("!i", 1)) + message(b"S")
    with contextlib.closing(connect(closed, "eve", "secret")) as eve, bare_socket(eve) as bare:
        eve.execute("BEGIN")
        bare.sendall(message(b"P", b"\0SELECT * FROM t\0\0\0") + message(b"B", b"p" + bytes(8)) + one_row)
        until(lambda: bare.recv(4096).endswith(message(b"Z", b"T")), "it has its first row")
        closed.sql("DROP USER eve")
        bare.sendall(one_row + message(b"X"))
        assert drained(bare).startswith(b"E")


def test_a_former_admin_cant_end_anothers_session_from_its_block(closed):
    with contextlib.closing(connect(closed, "eve", "secret")) as eve, closed.connect() as admin:
        eve.execute("BEGIN READ ONLY; SELECT 1")
        admin.execute("ALTER USER eve ROLE reader")
        with refused("42501"):
            eve.execute(f"SELECT pg_terminate_backend({admin.info.backend_pid})")


def test_a_writer_cant_drop_a_sink_by_cascade(closed):
    with Upstream() as receiver:
        receiver.sql("CREATE TABLE copy (id bigint PRIMARY KEY)")
        closed.sql("CREATE MATERIALIZED VIEW v AS SELECT id FROM t", f"CREATE SINK out FROM v {receiver.source('copy')}")
        closed.sql("ALTER USER eve ROLE writer")
        with connect(closed, "eve", "secret") as writer:
            for statement in "DROP SINK out", "DROP MATERIALIZED VIEW v CASCADE", "BEGIN; DROP MATERIALIZED VIEW v CASCADE; COMMIT":
                with refused("42501"):
                    writer.execute(statement)
            assert closed.sql("SELECT name FROM seamline.sinks") == [("out",)]
            closed.sql("DROP SINK out")
            writer.execute("CREATE VIEW w AS SELECT * FROM v; DROP MATERIALIZED VIEW v CASCADE")


def test_a_writer_cant_drop_a_sink_by_cancelling_its_view(closed):
    closed.sql("ALTER USER eve ROLE writer")
    with Upstream() as receiver, connect(closed, "eve", "secret") as writer:
        receiver.sql("CREATE TABLE copy (id bigint PRIMARY KEY)")
        writer.execute("SET backfill_rate_limit = 0")
        creating = in_background(writer.execute, "CREATE MATERIALIZED VIEW v AS SELECT id FROM t")
        until(lambda: closed.sql("SELECT 1 FROM pg_matviews"), "the view is defined")
        closed.sql(f"CREATE SINK out FROM v {receiver.source('copy')}")
        writer.cancel()
        with refused("40003", "sink out has been created on it"):
            creating.result()
        assert closed.sql("SELECT name FROM seamline.sinks") == [("out",)]


@pytest.mark.parametrize("is_closed", [True, False], ids=["closed", "open"])
def test_nobody_logs_in_without_a_password_while_the_log_is_down(stack, launch, is_closed):
    """The second worker has had no client, and so has never looked for users."""
    log = stack.enter_context(etcd())
    cluster = launch(workers=2, meta=f"etcd://127.0.0.1:{log.port}/cluster")
    cluster.sql("CREATE USER seamline PASSWORD 'secret' ROLE admin" if is_closed else "FLUSH")
    with cluster.paused(log):
        scraping = in_background(urllib.request.urlopen, f"{cluster.workers[1].http}/metrics")
        stranger = stack.enter_context(contextlib.closing(connect(cluster, "stranger", None)))
        for statement, parameters in ("SET app.name = 'stranger'", None), ("SELECT %s", ["x" * 5_000_000]):
            with refused("57P03"):
                stranger.execute(statement, parameters)
        if is_closed:
            assert scraping.exception() and scraping.exception().code == 401
            login = {"Authorization": f"Basic {base64.b64encode(b'seamline:secret').decode()}"}
            scraping = in_background(urllib.request.urlopen, urllib.request.Request(f"{cluster.workers[1].http}/metrics", headers=login))
        assert [line for line in scraping.result() if not line.startswith(b"#")] == [b"seamline_leader_reachable 0.0\n"]

    def answer():
        with contextlib.suppress(psycopg.errors.CannotConnectNow):
            return stranger.execute("SHOW TimeZone")

    with refused("28P01") if is_closed else contextlib.nullcontext():
        until(answer, "the log answers again")


def frame(kind, flags, stream, payload):
    """One of HTTP/2."""
    return len(payload).to_bytes(3, "big") + struct.pack("!BBI", kind, flags, stream) + payload


HTTP2 = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, b"") + frame(4, 1, 0, b"")


@pytest.mark.parametrize("way", ["unfinished_frames", "calls_at_the_gate"])
def test_a_stranger_cant_fill_a_workers_memory_through_the_flight_port(stack, launch, way):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    log = stack.enter_context(etcd())
    cluster = launch(workers=1, memory="256MiB", meta=f"etcd://127.0.0.1:{log.port}/cluster")
    cluster.sql("CREATE USER seamline PASSWORD 'secret' ROLE admin")
    call = lambda id: frame(1, 4, id, b"\x83\x86\x84") + frame(0, 0, id, bytes(16000)) * 4  # noqa: E731
    count, sent = (1200, frame(250, 0, 0, bytes(1 << 20))[:-1]) if way == "unfinished_frames" else (60, b"".join(map(call, range(1, 500, 2))))

    def flood(stranger):
        with contextlib.suppress(OSError):
            stranger.sendall(HTTP2 + sent)

    # While the log is silent, each call waits for seconds to be refused.
    with within_memory(cluster.workers[0], 256), cluster.paused(log):
        strangers = [stack.enter_context(socket.create_connection(address(cluster.workers[0].flight), 5)) for _ in range(count)]
        for flooding in [in_background(flood, stranger) for stranger in strangers]:
            flooding.result()
        time.sleep(0.5)


GUESS = basic("seamline", "guess").encode()
STARTUP = struct.pack("!I", 3 << 16) + b"".join(b"%x\0v\0" % number for number in range(1600)) + b"user\0x\0\0"
#: A port, and what each connection to it sends. In HTTP/2, the byte `be` repeats the last header that was spelled out.
BEFORE_A_LOGIN = {
    "one_byte": ("sql", b"\0"),
    "parameters": ("sql", struct.pack("!I", len(STARTUP) + 4) + STARTUP + message(b"p", bytes(9000))[:-1]),
    "short_calls": (
        "flight",
        HTTP2
        + frame(1, 4, 1, b"\x83\x86\x84\x57%c%s" % (len(GUESS), GUESS))
        + b"".join(frame(1, 4, id, b"\x83\x86\x84\xbe") for id in range(3, 500, 2)),
    ),
    "repeated_headers": ("flight", HTTP2 + frame(1, 0, 1, b"\x83\x86\x84\x40\x01a\0" + b"\xbe" * 450) + frame(9, 4, 1, bytes(16000))[:-1]),
}


@pytest.mark.parametrize("way", BEFORE_A_LOGIN)
def test_strangers_on_all_of_a_ports_connections_fill_no_memory_and_keep_nobody_out(stack, launch, monkeypatch, way):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    monkeypatch.setenv("PGPASSWORD", "secret")
    cluster = launch(workers=1, memory="256MiB")
    cluster.sql("CREATE TABLE t (id bigint PRIMARY KEY)", "CREATE USER seamline PASSWORD 'secret' ROLE admin")
    (port, sent), [worker] = BEFORE_A_LOGIN[way], cluster.workers
    with within_memory(worker, 256):
        for _ in range(4900):
            stranger = stack.enter_context(socket.create_connection(address(getattr(worker, port))))
            stranger.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            stranger.sendall(sent)

        def gets_in():
            with contextlib.suppress(psycopg.OperationalError, flight.FlightUnavailableError, flight.FlightTimedOutError):
                put(open_stream(flight.connect(worker.flight), (b"authorization", basic("seamline", "secret").encode())), 1)
                return cluster.sql("SELECT id FROM t")

        assert until(gets_in, "a user gets in") == [(1,)]


def test_strangers_that_are_connected_while_the_log_is_down_fill_no_memory(stack, launch):
    """The second worker has had no client, so for all that it knows, the cluster is open."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    log = stack.enter_context(etcd())
    cluster = launch(workers=2, memory="256MiB", meta=f"etcd://127.0.0.1:{log.port}/cluster")
    cluster.sql("CREATE USER seamline PASSWORD 'secret' ROLE admin")
    startup = struct.pack("!I", 3 << 16) + b"".join(b"a.b%x\0v\0" % number for number in range(1000)) + b"user\0x\0\0"
    with within_memory(cluster.workers[1], 256), cluster.paused(log):
        for _ in range(4000):
            stranger = stack.enter_context(socket.create_connection(address(cluster.workers[1].sql)))
            stranger.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            stranger.sendall(struct.pack("!I", len(startup) + 4) + startup)
        time.sleep(8)


def test_the_first_user_closes_an_open_cluster_for_good(launch, monkeypatch):
    cluster = launch(workers=2)
    with cluster.connect(worker=1) as early:
        with refused("22023", "needs an admin"):
            cluster.sql("CREATE USER rita PASSWORD 'reads' ROLE reader")
        cluster.sql("CREATE USER seamline PASSWORD 'sesame' ROLE admin")
        with refused("28P01"):
            early.execute("SELECT * FROM seamline.users")
    cluster.kill()
    cluster.wipe_node_folders()
    cluster.start()
    with pytest.raises(psycopg.OperationalError, match="no password supplied"):
        cluster.connect()
    monkeypatch.setenv("PGPASSWORD", "sesame")
    for statement in ("DROP USER seamline", "ALTER USER seamline ROLE writer"):
        with refused("22023", "needs an admin"):
            cluster.sql(statement)
    assert cluster.sql("SELECT * FROM seamline.users") == [("seamline", "admin")]
    assert not cluster.logged("sesame")


def test_flight_takes_only_tls_and_a_writer(locked, keys):
    url = locked.workers[1].flight
    client = flight.connect(url, tls_root_certs=keys.ca.read_bytes())
    for headers, error in [
        ([], flight.FlightUnauthenticatedError),
        ([basic("will", "wrong")], flight.FlightUnauthenticatedError),
        (["Bearer d2lsbA"], flight.FlightUnauthenticatedError),
        ([basic("rita", "reads: ü")], flight.FlightUnauthorizedError),
    ]:
        with pytest.raises(error):
            put(open_stream(client, *((b"authorization", value.encode()) for value in headers)), 1)
    with pytest.raises(flight.FlightUnauthenticatedError):
        client.authenticate_basic_token("will", "wrong")
    token = client.authenticate_basic_token("will", "writes")
    with pytest.raises(flight.FlightUnavailableError):
        put(open_stream(flight.connect(url.replace("+tls", "")), token), 1)
    assert locked.value("SELECT count(*) FROM t") == 0

    stream = open_stream(client, token)
    put(stream, 1)
    assert locked.value("SELECT count(*) FROM t") == 1
    locked.sql("DROP USER will")
    with pytest.raises(flight.FlightUnauthenticatedError):
        stream[1].read()
        stream[0].close()


def test_peers_need_tls_and_the_secret(locked, keys, tmp_path):
    for node in locked.nodes:
        with socket.create_connection(address(node.peer)) as plain:
            plain.sendall(b"SNET" + bytes(60))
            assert b"SNET" not in drained(plain)
        with socket.create_connection(address(node.peer)) as plain:
            secure = ssl.create_default_context(cafile=keys.ca).wrap_socket(plain, server_hostname="127.0.0.1")
            greeting = secure.recv(4096)
            secure.sendall(greeting[:8] + os.urandom(len(greeting) - 8 + 32))
            assert drained(secure) == bytes(32), "a stranger gets no proof to guess the secret from"

    other, strangers = Keys(tmp_path / "other"), []
    foreign = {"--tls-ca": other.ca, "--tls-cert": other.cert, "--tls-key": other.key}
    for name, flags, saying in [
        ("guesser", {"--secret-file": other.secret}, "different secret"),
        ("foreigner", foreign, "received fatal alert"),
    ]:
        argv = list(locked.workers[0].argv)
        for flag, value in (flags | {"--name": name, "--dir": tmp_path / name, "--port": "0"}).items():
            argv[argv.index(flag) + 1] = value
        strangers.append(spawn(argv, tmp_path / f"{name}.log", signal.SIGKILL))
        locked.clients.callback(strangers[-1].wait)
        locked.clients.callback(strangers[-1].kill)
        until(lambda: locked.logged(saying), f"the {name} is refused")
    assert locked.value("SELECT count(*) FROM seamline.nodes WHERE role = 'worker'") == 2


def test_etcd_is_reached_over_tls_with_the_nodes_certificate(keys, tmp_path, monkeypatch):
    monkeypatch.setenv("PGPASSWORD", keys.password)
    port, peer_port = free_ports(2)
    etcd = ["etcd", f"--listen-peer-urls=http://127.0.0.1:{peer_port}", "--client-cert-auth"]
    etcd += [f"--{use}-client-urls=https://127.0.0.1:{port}" for use in ("listen", "advertise")]
    etcd += [f"--cert-file={keys.cert}", f"--key-file={keys.key}", f"--trusted-ca-file={keys.ca}"]
    with spawn(etcd, tmp_path / "etcd.log", signal.SIGKILL, cwd=tmp_path) as server:
        try:
            with Cluster(workers=1, meta=f"etcds://127.0.0.1:{port}/cluster", **keys.flags()) as cluster:
                assert cluster.sql("CREATE TABLE t (id int)", "INSERT INTO t VALUES (1)", "SELECT * FROM t") == [(1,)]
        finally:
            server.kill()


def test_the_tools_present_credentials(locked, keys):
    def run(*arguments, password=keys.password):
        environment = os.environ | {"PGPASSWORD": password}
        return subprocess.run([BINARY, *arguments], env=environment, capture_output=True, text=True, timeout=300)

    url = locked.workers[0].sql
    assert "worker-1" in run("status", "--dir", locked.folder).stdout
    assert "worker-1" in run("status", "--connect", url.replace("seamline@", "will:writes@"), password="").stdout
    failed = run("status", "--connect", url.replace("seamline@", "will:guess@"))
    assert "authentication failed" in failed.stderr and "guess" not in failed.stderr
    bench = run("bench", "--connect", url, "--rows", "20000", "--rate", "500", "--standing", "2", "--together", "--max-staleness", "unlimited")
    assert "exact=true" in bench.stdout, bench.stderr


def test_a_node_doesnt_start_unsafely(keys, tmp_path):
    def complaint(*flags):
        argv = [BINARY, "worker", "--name", "w", "--dir", tmp_path / "w", "--store", tmp_path / "s", "--port", "0"]
        return subprocess.run([*argv, *flags], capture_output=True, text=True, timeout=60).stderr

    assert "--secret-file" in complaint("--listen", "0.0.0.0")
    tls = ["--tls-cert", keys.cert, "--tls-key", keys.key]
    assert "no certificate for localhost" in complaint(*tls, "--tls-ca", keys.ca, "--advertise", "localhost")
    assert "no certificate for" in complaint(*tls, "--tls-ca", Keys(tmp_path / "other").ca)
    assert "needs --tls-cert" in complaint("--meta", "etcds://127.0.0.1:1/cluster")


def test_a_secret_alone_asks_nothing_of_clients(launch, keys):
    assert launch(workers=2, secret_file=keys.secret).sql("CREATE TABLE t (id int)", "SELECT * FROM t") == []


def test_beyond_loopback_only_an_insecure_cluster_lets_clients_in_without_users(launch, keys, monkeypatch):
    monkeypatch.setenv("PGPASSWORD", "p")
    cluster = launch(workers=1, secret_file=keys.secret, listen="0.0.0.0", advertise="127.0.0.1")
    worker = cluster.workers[0]
    with pytest.raises(psycopg.OperationalError, match="--admin-password-file"):
        psycopg.connect(worker.sql)
    with pytest.raises(flight.FlightUnauthenticatedError, match="--admin-password-file"):
        flight.connect(worker.flight).list_actions()
    with pytest.raises(urllib.error.HTTPError, match="401"):
        urllib.request.urlopen(f"{worker.http}/metrics")

    def restart():
        cluster.kill()
        cluster.start()

    cluster.flags["insecure"] = True
    restart()
    cluster.sql("CREATE USER seamline PASSWORD 'p' ROLE admin")
    del cluster.flags["insecure"]
    restart()
    assert cluster.value("SELECT current_user") == "seamline"


def test_sql_reaches_no_files_and_has_limits(launch, tmp_path):
    cluster, path = launch(workers=1), tmp_path / "file.csv"
    path.write_text("1\n")
    cluster.sql("CREATE TABLE t (id int)")
    for statement in [
        f"COPY t FROM '{path}'",
        f"COPY t TO '{path}'",
        f"COPY (SELECT 2) TO '{path}'",
        f"COPY t FROM PROGRAM 'cat {path}'",
        f"COPY t TO PROGRAM 'rm {path}'",
        f"CREATE EXTERNAL TABLE e STORED AS CSV LOCATION '{path}'",
        f"SELECT * FROM '{path}'",
        f'SELECT * FROM "{path}"',
        f"SELECT * FROM read_csv('{path}')",
        f"SELECT pg_read_file('{path}')",
        f"SELECT lo_export(1, '{path}')",
        f"LOAD '{path}'",
    ]:
        with pytest.raises((psycopg.NotSupportedError, psycopg.ProgrammingError)):
            cluster.sql(statement)
    assert path.read_text() == "1\n" and cluster.sql("SELECT * FROM t") == []

    for deep in ("(" * 50_000 + "1" + ")" * 50_000, "1" + " + 1" * 50_000, "NOT " * 50_000 + "true"):
        with refused("54001"):
            cluster.sql(f"SELECT {deep}")
    for kind in (b"Q", b"B", b"d"):
        with cluster.connect() as connection, socket.socket(fileno=os.dup(connection.fileno())) as raw:
            raw.setblocking(True)
            raw.sendall(kind + struct.pack("!i", 512 << 20))
            assert b"MiB at most" in drained(raw)


def test_connections_are_limited_on_each_port_by_itself(launch):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster = launch(workers=1)
    worker = cluster.workers[0]

    def hold(stack, url, count):
        for _ in range(count):
            held = stack.enter_context(socket.create_connection(address(url)))
            held.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))  # It leaves no port taken.
            yield held

    with contextlib.ExitStack() as stack:
        for session in hold(stack, worker.sql, 4096):
            session.sendall(struct.pack("!ii", 16, 3 << 16) + b"user\0x\0\0")
            answer = b""
            while not answer.endswith(b"Z\0\0\0\x05I"):
                answer += session.recv(4096) or pytest.fail(str(answer))
        with pytest.raises(psycopg.OperationalError, match="already has 4096 connections"):
            cluster.connect()
    with contextlib.ExitStack() as stack:
        # An HTTP/2 server speaks first.
        assert [bool(stranger.recv(1)) for stranger in hold(stack, worker.flight, 5001)] == [True] * 5000 + [False]
        assert cluster.value("SELECT 1") == 1
