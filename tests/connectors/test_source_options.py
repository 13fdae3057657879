"""`ALTER TABLE ... SET` and `RESET` of a source's options."""

import socket

import pytest

from harness import Upstream, in_background, patiently, refused, until
from harness.following import agree
from harness.kafka import Front, Tansu, await_offsets, await_state
from harness.keys import Keys
from harness.relay import Relay


@pytest.fixture
def upstream(stack):
    upstream = stack.enter_context(Upstream())
    for table in "tu":
        upstream.sql(f"CREATE TABLE {table} (id int PRIMARY KEY)", f"INSERT INTO {table} VALUES (1)")
    return upstream


def test_a_table_gets_other_brokers_under_its_view(cluster, mock):
    with Relay() as closed:
        pass
    mock.send("t", [{"n": 1}])
    cluster.sql(f"CREATE TABLE t (n int) {mock.source('t', brokers=closed.address)}")
    cluster.sql("SET background_ddl = true", "CREATE MATERIALIZED VIEW v AS SELECT sum(n) FROM t")
    cluster.sql(f"ALTER TABLE t SET (brokers = '{mock.settings['bootstrap.servers']}')")
    assert cluster.sql("SELECT * FROM t") == [(1,)]
    until(lambda: cluster.value("SELECT state FROM seamline.views") == "ready", "the view is built")
    assert cluster.value("SELECT * FROM v") == 1
    assert closed.address not in cluster.value("SHOW CREATE TABLE t")


def test_a_kafka_password_is_replaced_and_outlasts_other_changes(launch, tmp_path):
    keys = Keys(tmp_path)
    cluster = launch(environment={"SEAMLINE_LOG": "info,seamline=trace"}, secret_file=keys.secret)
    with Front(keys, "reader", "hunter2") as front, Tansu(tmp_path, front) as tansu:
        tansu.create("t", 1)
        tansu.send("t", [{"n": 1}])
        login = {"security_protocol": "sasl_ssl", "sasl_username": "reader", "sasl_password": "wrong"}
        cluster.sql(f"CREATE TABLE t (n int) {tansu.source('t', **login, ssl_ca=keys.ca.read_text())}")
        await_state(cluster, "down")
        cluster.sql("ALTER TABLE t SET (sasl_password = 'hunter2')", "ALTER TABLE t SET (group_id = 'g')")
        cluster.sql("REFRESH TABLE t")
        tansu.send("t", [{"n": 2}])
        await_offsets(cluster, {"t/0": 1})
        assert cluster.value("SELECT sum(n) FROM t") == 3
        assert "hunter2" not in str(cluster.sql("SELECT * FROM seamline.sources") + cluster.sql("SHOW CREATE TABLE t"))
        cluster.kill()
        assert not cluster.files_with("hunter2")

        keys.secret.write_text(keys.secret.read_text().strip()[::-1])
        cluster.start()
        until(lambda: "encrypted under" in patiently(await_state, cluster, "down"), "the key is missed")
        with refused("F0000"):
            cluster.sql("ALTER TABLE t SET (group_id = 'h')")
        cluster.sql("ALTER TABLE t SET (sasl_password = 'hunter2')")
        tansu.send("t", [{"n": 4}])
        until(lambda: cluster.value("SELECT sum(n) FROM t") == 7, "the table goes on under the new key")


def test_another_format_has_the_topic_read_again(cluster, mock):
    mock.send("t", [(1, {"id": 1}), (1, None), (2, None), (2, {"id": 2})])
    cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY) {mock.source('t')}")
    cluster.sql("ALTER TABLE t SET (format = 'upsert-json')")
    assert cluster.sql("SELECT * FROM t") == [(2,)]


def test_changes_that_are_refused_change_nothing(cluster, mock):
    mock.send("t", [{"n": 1}])
    cluster.sql(f"CREATE TABLE t (n int, at date) {mock.source('t')}", "CREATE TABLE plain (n int)")
    before = cluster.value("SHOW CREATE TABLE t")
    for change, state, saying in [
        ("t SET (topic = 'other')", "22023", "can't be changed"),
        ("t SET (connector = 'postgres')", "22023", "can't be changed"),
        ("t SET (colour = 'red')", "22023", "there is no option"),
        ("t RESET (colour)", "22023", "is not set"),
        ("t RESET (brokers)", "22023", "is required"),
        ("t SET (time_unit = 'weeks')", "22023", "time_unit"),
        ("t SET (format = 'upsert-json')", "22023", "PRIMARY KEY"),
        ("t SET (on_error = 'stop')", "22023", "block, skip"),
        ("t SET (sasl_password = 'hunter2')", "22023", "need a security_protocol"),
        ("t SET (time_unit = 's', retention = '1 day', retention_column = 'at')", "0A000", "at once"),
        ("plain SET (time_unit = 's')", "0A000", "without a source"),
    ]:
        with refused(state, saying):
            cluster.sql(f"ALTER TABLE {change}")
    with refused("0A000", "options of a source"):
        cluster.sql("BEGIN", "ALTER TABLE t SET (time_unit = 's')")
    cluster.sql("ALTER TABLE IF EXISTS missing SET (time_unit = 's')")
    assert (cluster.value("SHOW CREATE TABLE t"), cluster.value("SELECT n FROM t")) == (before, 1)


def test_a_postgres_password_is_replaced_for_all_tables_of_its_slot(upstream, cluster):
    for table in "tu":
        cluster.sql(f"CREATE TABLE {table} {upstream.source(table)}")
    upstream.administer("ALTER USER app PASSWORD 'rotated'")
    upstream.url = upstream.url.replace("hunter2%2F%25", "rotated")
    upstream.crash()
    upstream.start()
    until(lambda: "password" in await_state(cluster, "down"), "the old password is refused")
    with refused("22023", "password"):
        cluster.sql("ALTER TABLE t SET (password = 'mistyped')")
    cluster.sql("ALTER TABLE t SET (password = 'rotated')")
    for table in "tu":
        upstream.sql(f"INSERT INTO {table} VALUES (2)")
        agree(cluster, upstream, f"SELECT id FROM {table}")
    assert not cluster.files_with("rotated")


def test_a_database_is_followed_to_another_address(upstream, cluster):
    with Relay(upstream.port) as relay:
        for table in "tu":
            url = upstream.url.replace(f"127.0.0.1:{upstream.port}", relay.address)
            cluster.sql(f"CREATE TABLE {table} {upstream.source(table, url=url)}")
        cluster.sql(f"ALTER TABLE t SET (url = 'postgresql://app@127.0.0.1:{upstream.port}/app')")
    assert f":{upstream.port}/" in cluster.value("SHOW CREATE TABLE u")
    cluster.sql(f"CREATE TABLE again {upstream.source('t')}")
    upstream.sql("INSERT INTO u VALUES (2)")
    agree(cluster, upstream, "SELECT id FROM u")
    assert cluster.value("SELECT count(DISTINCT slot) FROM seamline.sources") == 1
    with refused("22023", "can't be changed"):
        cluster.sql("ALTER TABLE t SET (collation = 'C')")


def test_a_stopped_table_is_pointed_at_another_table_upstream(upstream, cluster):
    cluster.sql(f"CREATE TABLE t {upstream.source('t')}", "CREATE MATERIALIZED VIEW v AS SELECT sum(id) FROM t")
    upstream.sql("INSERT INTO u VALUES (2)", "DROP TABLE t")
    patiently(await_state, cluster, "stopped")
    cluster.sql("ALTER TABLE t SET (table = 'u')")
    assert cluster.value("SELECT * FROM v") == 3


def test_a_lookup_that_the_server_breaks_off_is_not_blamed_on_the_options(cluster, upstream):
    create = f"CREATE TABLE t {upstream.source('t')}"
    waiting = "SELECT pg_terminate_backend(pid) FROM pg_locks WHERE NOT granted"
    with upstream.superuser() as superuser, superuser.transaction():
        superuser.execute("LOCK pg_enum")
        creation = in_background(cluster.sql, create)
        until(lambda: superuser.execute(waiting).fetchall(), "the lookup waits")
    with refused("08006", "terminating connection"):
        creation.result()
    assert cluster.sql(create, "SELECT * FROM t") == [(1,)]


@pytest.mark.parametrize("with_tls", [False, True])
def test_a_connection_that_is_cut_at_any_step_is_not_blamed_on_the_options(launch, upstream, tmp_path, with_tls):
    """The first six requests take a connection through TLS and its login, and without TLS to its first queries."""

    def cut(connection, _data, is_request):
        connection.requests = getattr(connection, "requests", 0) + is_request
        if connection.requests > relay.passing:
            connection.client.shutdown(socket.SHUT_RDWR)

    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE own (id int)")
    upstream.restart_with_tls(Keys(tmp_path) if with_tls else None)
    with Relay(upstream.port) as relay:
        relay.drops, url = cut, upstream.url.replace(f"127.0.0.1:{upstream.port}", relay.address)
        creations = [
            f"CREATE TABLE t {upstream.source('t', url=url)}",
            f"CREATE SINK s FROM own {upstream.source('s', url=url)}",
        ]
        for relay.passing in range(6):
            for creation in creations:
                with refused("08006"):
                    cluster.sql(creation)
    for creation in creations:
        with refused("08006", "can't connect"):
            cluster.sql(creation)
        cluster.sql(creation.replace(url, upstream.url))
