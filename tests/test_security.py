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
from urllib.parse import urlsplit

import psycopg
import pyarrow as pa
import pytest
from harness import Cluster, refused, until
from harness.bucket import free_ports
from harness.cluster import BINARY
from harness.keys import Keys
from harness.postgres import program
from harness.processes import spawn
from pyarrow import flight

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
        "CREATE USER rita PASSWORD 'reads: ü'",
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
    received = b""
    with contextlib.suppress(ConnectionResetError, ssl.SSLError):
        while data := connection.recv(4096):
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


def test_the_first_user_closes_an_open_cluster_for_good(launch, monkeypatch):
    cluster = launch(workers=2)
    with cluster.connect(worker=1) as early:
        with refused("22023", "needs an admin"):
            cluster.sql("CREATE USER rita PASSWORD 'reads'")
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
    assert not any(b"sesame" in path.read_bytes() for path in cluster.folder.rglob("*.log"))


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
            version = secure.recv(24)[:8]
            secure.sendall(version + os.urandom(16 + 32))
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


def test_beyond_loopback_an_open_cluster_warns_each_session_until_it_has_a_user(launch, keys):
    def greeting(cluster):
        argv = [program("psql"), "--no-psqlrc", cluster.workers[0].sql, "-c", "SELECT 1"]
        return subprocess.run(argv, capture_output=True, text=True, check=True, env=os.environ | {"PGPASSWORD": "p"}).stderr

    assert greeting(launch(workers=1, secret_file=keys.secret)) == ""
    cluster = launch(workers=1, secret_file=keys.secret, listen="0.0.0.0", advertise="127.0.0.1")
    assert "WARNING:  this cluster has no users" in greeting(cluster)
    cluster.sql("CREATE USER seamline PASSWORD 'p' ROLE admin")
    assert greeting(cluster) == ""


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
