"""Tables fed by Kafka topics."""

import contextlib
import json
import re
import signal
import ssl
import time

import pytest
from confluent_kafka import Producer

from harness import in_background, outcome, patiently, refused, until
from harness.debezium import KEEPS_NULLS, Debezium
from harness.kafka import Front, Tansu, await_offsets, await_state, offsets
from harness.keys import Keys
from harness.relay import Relay


@pytest.fixture(params=["mock", "tansu"])
def broker(request):
    return request.getfixturevalue(request.param)


def test_each_message_counts_once_through_crashes_and_the_group_hears_only_of_commits(cluster, broker):
    broker.create("events", 4)
    cluster.sql(f"CREATE TABLE t (part int, n int) {broker.source('events', format='json', group_id='g')}")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT part, count(*) AS n, sum(n) AS total FROM t GROUP BY part")

    def send(first, count):
        for part in range(4):
            broker.send("events", [{"part": part, "n": n} for n in range(first, first + count)], part)

    def expect(count):
        await_offsets(cluster, {f"events/{part}": count - 1 for part in range(4)})
        assert cluster.sql("SELECT * FROM v ORDER BY 1") == [(part, count, sum(range(count))) for part in range(4)]
        until(lambda: all(broker.committed("g", "events", it) == count for it in range(4)), "the group has heard")

    send(0, 500)
    expect(500)

    cluster.sql("ALTER SYSTEM SET hold_commits = on")
    send(500, 500)
    for _ in range(30):
        assert {broker.committed("g", "events", part) for part in range(4)} == {500}
    victim = cluster.workers[1]
    cluster.stop(victim, signal.SIGKILL)
    expect(1000)

    send(1000, 500)
    cluster.revive(victim)
    send(1500, 500)
    cluster.kill()
    cluster.start()
    expect(2000)
    assert cluster.value("SELECT count(*) FROM t_rejected") == 0
    with refused("42809", "its source writes to it"):
        cluster.sql("DELETE FROM t")


def test_every_kind_of_compression(cluster, mock):
    cluster.sql(f"CREATE TABLE t (codec text) {mock.source('t')}")
    codecs = ["gzip", "lz4", "snappy", "zstd"]
    for codec in codecs:
        producer = Producer(mock.settings | {"compression.type": codec})
        producer.produce("t", json.dumps({"codec": codec, "padding": "x" * 1000}), partition=0)
        producer.flush()
    await_offsets(cluster, {"t/0": 3})
    assert [row.codec for row in cluster.sql("SELECT * FROM t ORDER BY 1")] == codecs


UNAVAILABLE = "__debezium_unavailable_value"


def test_a_batch_that_fails_its_checksum_is_read_again(cluster, tmp_path):
    """librdkafka goes on parsing within the batch, where the padding reads as a message of no length."""
    with Relay() as relay, Tansu(tmp_path, relay) as broker:
        broker.create("t", 1)
        producer = Producer(broker.settings)
        for n in [1000, 2000]:
            producer.produce("t", b'{"n": %d}' % n, headers={"padding": bytes(256)})
            producer.flush()
        relay.change = lambda data: data.replace(b'"n": 1000', b'"n": 9000')
        cluster.sql(f"CREATE TABLE t (n int) {broker.source('t')}")
        until(lambda: offsets(cluster) or cluster.sql("SELECT 1 FROM seamline.sources WHERE state = 'down'"), "it is met")
        relay.change = lambda data: data
        await_offsets(cluster, {"t/0": 1})
        await_state(cluster, "running")
        assert cluster.sql("SELECT n FROM t ORDER BY n") == [(1000,), (2000,)]


def test_a_large_array_survives_a_restart_within_a_change_of_key_without_headers(cluster, mock):
    """The new key's message is then just that of an insertion with NULL."""
    topic = Debezium(schemas=False)
    cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY, embedding float8[]) {mock.source('t', format='debezium-json', **KEEPS_NULLS)}")
    mock.send("t", [topic.at(1).insert(id=1, embedding=[n / 7 for n in range(1536)])])
    mock.send("t", [topic.at(2).insert(id=2, embedding=None)], partition=1)
    await_offsets(cluster, {"t/0": 0, "t/1": 0})
    cluster.kill()
    mock.send("t", topic.delete(id=1, embedding=None))
    cluster.start()
    await_offsets(cluster, {"t/0": 2, "t/1": 0})
    assert cluster.sql("SELECT * FROM t_rejected") or cluster.value("SELECT cardinality(embedding) FROM t") == 1536


@pytest.mark.parametrize("memory, fewest", [("512MiB", 32), ("9GiB", 520)])
def test_every_kafka_table_is_read_or_refused_however_many_there_are(launch, mock, memory, fewest):
    """There are more than a pool has blocking threads. Only the larger worker has the memory for them all."""
    cluster = launch(workers=1, memory=memory)
    mock.create("t", 4)
    mock.send("t", [{"n": 1}])

    def create(first):
        with cluster.connect() as connection:
            return [outcome(connection, f"CREATE TABLE t{n} (n int) {mock.source('t')}").sqlstate for n in range(first, 520, 20)]

    states = [state for part in [in_background(create, first) for first in range(20)] for state in part.result()]
    created = states.count(None)
    assert created >= fewest and set(states) <= {None, "53000"}
    until(lambda: cluster.value("SELECT count(*) FROM seamline.source_offsets WHERE last_offset = 0") == created, "all have the message")


def test_a_source_that_is_down_says_so_and_resumes(cluster, tansu):
    cluster.sql(f"CREATE TABLE t (n int) {tansu.source('late')}")
    assert "Unknown topic" in await_state(cluster, "down")
    tansu.create("late", 5)
    for partition in range(5):
        tansu.send("late", [{"n": 1}], partition)
    until(lambda: cluster.value("SELECT count(*) FROM t") == 5, "the new partitions are read")
    await_state(cluster, "running")

    with tansu.frozen():
        await_state(cluster, "down")
        assert cluster.value("SELECT count(*) FROM t") == 5
    tansu.send("late", [{"n": 2}], 3)
    until(lambda: cluster.value("SELECT sum(n) FROM t") == 7, "it has resumed")
    await_state(cluster, "running")


@pytest.mark.parametrize("fault", ["down", "slow"])
def test_a_table_does_not_wait_for_its_groups_coordinator(cluster, mock, fault):
    mock.create("t", 4)
    for partition in range(4):
        mock.lead("t", partition, 1)
    mock.coordinate("seamline-t", 3)
    cluster.sql(f"CREATE TABLE t (n int) {mock.source('t')}")
    mock.send("t", [{"n": 1}])
    await_offsets(cluster, {"t/0": 0})
    cluster.kill()
    mock.send("t", [{"n": 2}])
    mock.set_up(3, False) if fault == "down" else mock.delay(3, 1500)
    cluster.start()
    await_offsets(cluster, {"t/0": 1})
    mock.set_up(3, True) if fault == "down" else mock.delay(3, 0)
    until(lambda: mock.committed("seamline-t", "t", 0) == 2, "the group has heard")


@pytest.mark.parametrize("key", ["", "PRIMARY KEY"])
def test_a_table_needs_no_rights_to_its_group(cluster, mock, key):
    mock.create("t", 4)
    mock.deny_groups()
    cluster.sql(f"CREATE TABLE t (n int {key}) {mock.source('t')}")
    for n in range(5):
        mock.send("t", [{"n": n}])
        await_offsets(cluster, {"t/0": n})
    assert (await_state(cluster, "running"), cluster.value("SELECT sum(n) FROM t")) == (None, 10)


def test_a_leader_that_falls_silent_is_reported_soon(cluster, mock):
    mock.create("silent", 4)
    for partition, leader in enumerate([1, 1, 1, 2]):
        mock.lead("silent", partition, leader)
        mock.send("silent", [{"n": 1}], partition)
    mock.coordinate("seamline-t", 3)
    cluster.sql(f"CREATE TABLE t (n int) {mock.source('silent')}")
    await_offsets(cluster, {f"silent/{partition}": 0 for partition in range(4)})
    time.sleep(2)
    mock.delay(2, 600_000)
    time.sleep(15)
    assert cluster.value("SELECT state FROM seamline.sources") == "down"


def test_a_leader_that_cannot_be_reached_is_reported_though_nothing_was_read_of_its_partition(cluster, mock):
    mock.create("t", 4)
    for partition, leader in enumerate([1, 1, 1, 2]):
        mock.lead("t", partition, leader)
        mock.send("t", [{"n": 1}], partition)
    mock.set_up(2, False)
    cluster.sql(f"CREATE TABLE t (n int) {mock.source('t')}")
    await_offsets(cluster, {f"t/{partition}": 0 for partition in range(3)})
    until(lambda: "partition 3" in await_state(cluster, "down"), "the partition is named")
    mock.set_up(2, True)
    await_offsets(cluster, {f"t/{partition}": 0 for partition in range(4)})
    await_state(cluster, "running")


def test_new_partitions_are_noticed(cluster, tmp_path):
    """Neither broker can add partitions to a topic, but an empty one can be made anew with more."""
    keys = Keys(tmp_path)
    with Front(keys, "u", "p") as front, Tansu(tmp_path, front) as tansu:
        tansu.create("t", 2)
        login = {"security_protocol": "sasl_ssl", "sasl_username": "u", "sasl_password": "p"}
        cluster.sql(f"CREATE TABLE t (n int) {tansu.source('t', **login, ssl_ca=keys.ca.read_text())}")
        until(lambda: front.fetches > 10, "the two partitions are being read")
        tansu.delete("t")
        tansu.create("t", 7)
        for partition in range(7):
            tansu.send("t", [{"n": 1}], partition)
        await_offsets(cluster, {f"t/{partition}": 0 for partition in range(7)})


@pytest.mark.parametrize("unseen", [False, True])
def test_a_topic_that_is_deleted_and_made_anew_stops_its_table(cluster, tansu, unseen):
    """The new topic is the longer, so the old offsets would fit it."""
    tansu.create("t", 3)
    cluster.sql(f"CREATE TABLE t (n int) {tansu.source('t')}")
    for partition in range(3):
        tansu.send("t", [{"n": 1}], partition)
    await_offsets(cluster, {f"t/{partition}": 0 for partition in range(3)})

    if unseen:
        cluster.kill()
    tansu.delete("t")
    if not unseen:
        assert "Unknown topic" in await_state(cluster, "down")
        assert cluster.value("SELECT sum(n) FROM t") == 3
    tansu.create("t", 3)
    for partition in range(3):
        tansu.send("t", [{"n": 10}] * 5, partition)
    if unseen:
        cluster.start()

    assert "deleted and made anew" in patiently(await_state, cluster, "stopped")
    assert offsets(cluster) == {f"t/{partition}": 0 for partition in range(3)}
    with refused("55000", "deleted and made anew"):
        cluster.sql("SELECT * FROM t")
    cluster.sql("DROP TABLE t", f"CREATE TABLE t (n int) {tansu.source('t')}")
    until(lambda: cluster.value("SELECT sum(n) FROM t") == 150, "a new table has the new topic")


@pytest.mark.parametrize("unseen", [False, True])
def test_a_topic_that_is_made_anew_stops_its_table_though_the_broker_has_no_ids(cluster, tmp_path, unseen):
    """The relay has the broker offer no version of `Metadata` that has them, as before Kafka 2.8."""
    with Relay() as relay:
        relay.change = lambda data: re.sub(rb"(\0\x03\0[\0\x01]\0)[\x0a-\x0d](\0\0)", b"\\1\x09\\2", data)
        with Tansu(tmp_path, relay) as tansu:
            tansu.create("t", 1)
            assert tansu.id("t") == bytes(16)
            cluster.sql(f"CREATE TABLE t (n int) {tansu.source('t')}")
            for last in range(3):
                tansu.send("t", [{"n": 1}])
                await_offsets(cluster, {"t/0": last})
            if unseen:
                cluster.kill()
            with cluster.paused(*[] if unseen else cluster.workers):
                tansu.delete("t")
                tansu.create("t", 1)
                tansu.send("t", [{"n": 10}] * 5)
            if unseen:
                cluster.start()
            patiently(await_state, cluster, "stopped")
            assert offsets(cluster) == {"t/0": 2}


@pytest.mark.parametrize("when", ["running", "down", "paused"])
def test_a_table_notices_that_its_broker_has_gone_back_in_time(cluster, tmp_path, when):
    """Another broker plays the restored one: the relay gives its topic the same id. Its log has passed the old offset."""
    with Relay() as relay, Tansu(tmp_path, relay) as restored, contextlib.ExitStack() as pause:
        restored.create("t", 1)
        restored.send("t", [{"n": 1}] + [{"n": 10}] * 5)
        restored_id = restored.id("t")
        with Tansu(tmp_path, relay) as first:
            first.create("t", 1)
            first.send("t", [{"n": 1}] * 3)
            first_id = first.id("t")
            cluster.sql(f"CREATE TABLE t (n int) {first.source('t')}")
            await_offsets(cluster, {"t/0": 2})
            if when == "down":
                cluster.kill()
            elif when == "paused":
                pause.enter_context(cluster.paused(*cluster.nodes))
                # After a minute, librdkafka makes little of losing a connection.
                time.sleep(62)
        relay.change = lambda data: data.replace(restored_id, first_id) if restored_id in data else data.replace(first_id, restored_id)
        relay.port = restored.port
        pause.close()
        if when == "down":
            cluster.start()
        state = "SELECT state FROM seamline.sources"
        until(lambda: offsets(cluster) != {"t/0": 2} or patiently(cluster.value, state) == "stopped", "it has stopped or read on")
        assert offsets(cluster) == {"t/0": 2}
        assert "no longer has the message" in patiently(await_state, cluster, "stopped")


def test_a_late_message_in_another_partition_does_not_replace_one_from_before_a_restart(cluster, mock):
    mock.send("t", [(1, {"v": "new"})], partition=0, timestamp=2000)
    cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY, v text) {mock.source('t', format='upsert-json')}")
    cluster.kill()
    cluster.start()
    mock.send("t", [(1, {"v": "old"})], partition=1, timestamp=1000)
    await_offsets(cluster, {"t/0": 0, "t/1": 0})
    assert cluster.sql("SELECT v FROM t") == [("new",)]


def test_partitions_are_followed_to_new_leaders(cluster, mock):
    mock.create("t", 4)
    cluster.sql(f"CREATE TABLE t (n int) {mock.source('t')}")
    for n in range(6):
        for partition in range(4):
            mock.lead("t", partition, (n + partition) % 3 + 1)
            mock.send("t", [{"n": n}], partition)
        await_offsets(cluster, {f"t/{partition}": n for partition in range(4)})
    assert cluster.sql("SELECT n, count(*) FROM t GROUP BY n ORDER BY n") == [(n, 4) for n in range(6)]


@pytest.mark.parametrize("mechanism", ["PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512"])
def test_tls_and_sasl_with_secrets_that_show_nowhere(launch, tmp_path, mechanism):
    keys = Keys(tmp_path)
    cluster = launch(environment={"SEAMLINE_LOG": "info,seamline=trace"}, secret_file=keys.secret)
    with Front(keys, "reader", "hunter2") as front, Tansu(tmp_path, front) as tansu:
        tansu.create("t", 1)
        tansu.send("t", [{"n": 1}])
        sasl = {"sasl_mechanism": mechanism, "sasl_username": "reader", "sasl_password": "hunter2"}
        login = sasl | {"security_protocol": "sasl_ssl"}
        trusting = login | {"ssl_ca": keys.ca.read_text()}
        tables = {"good": trusting, "wrong": trusting | {"sasl_password": "hunter22"}, "wary": login}
        for name, options in tables.items():
            cluster.sql(f"CREATE TABLE {name} (n int) {tansu.source('t', **options)}")

        until(lambda: cluster.sql("SELECT * FROM good") == [(1,)], "the message has come")
        for name, words in {"wrong": "SASL authentication", "wary": "certificate verify failed"}.items():
            query = f"SELECT error FROM seamline.sources WHERE table_name = '{name}'"
            until(lambda: words in (cluster.value(query) or ""), f"{name} is down")
            with refused("55000", "still being copied"):
                cluster.sql(f"SELECT * FROM {name}")
        assert "hunter2" not in str(cluster.sql("SELECT * FROM seamline.sources") + cluster.sql("SHOW CREATE TABLE good"))
        cluster.kill()
        assert cluster.files_with("sasl_password") and not cluster.files_with("hunter2")
        cluster.start()
        tansu.send("t", [{"n": 2}])
        until(lambda: patiently(cluster.value, "SELECT sum(n) FROM good") == 3, "the password has been decrypted")


def test_a_broker_that_wants_the_clients_certificate(cluster, tmp_path):
    keys = Keys(tmp_path)
    with Front(keys, "u", "p") as front, Tansu(tmp_path, front) as tansu:
        tansu.create("t", 1)
        tansu.send("t", [{"n": 1}])
        front.context.load_verify_locations(keys.ca)
        front.context.verify_mode = ssl.CERT_REQUIRED
        login = {"security_protocol": "sasl_ssl", "sasl_username": "u", "sasl_password": "p"}
        login["ssl_ca"] = keys.ca.read_text()
        cluster.sql(f"CREATE TABLE without (n int) {tansu.source('t', **login)}")
        await_state(cluster, "down")
        certified = login | {"ssl_certificate": keys.cert.read_text(), "ssl_key": keys.key.read_text()}
        cluster.sql(f"CREATE TABLE t (n int) {tansu.source('t', **certified)}")
        until(lambda: cluster.sql("SELECT * FROM t") == [(1,)], "the message has come")
        with refused("55000", "still being copied"):
            cluster.sql("SELECT * FROM without")


def test_options_that_are_refused(cluster):
    create = "CREATE TABLE t (n int) WITH (connector = 'kafka', brokers = '127.0.0.1:1', topic = 't', {})"
    for options, state, saying in [
        ("\"ssl.ca.location\" = '/etc/passwd'", "22023", "there is no option"),
        ("\"plugin.library.paths\" = 'x'", "22023", "there is no option"),
        ("security_protocol = 'ssl', ssl_key = '/etc/hunter2'", "22023", "ssl.key.pem"),
        ("security_protocol = 'sasl_ssl', sasl_mechanism = 'GSSAPI'", "22023", "must be one of"),
        ("sasl_password = 'hunter2'", "22023", "need a security_protocol"),
        ("sasl_password 'hunter2'", "42601", "name = 'value'"),
        ("format = 'upsert-json'", "22023", "PRIMARY KEY"),
    ]:
        with refused(state, saying) as caught:
            cluster.sql(create.format(options))
        assert "hunter2" not in str(caught.value)


def test_a_byte_order_mark_before_an_object_is_skipped(cluster, mock):
    cluster.sql(f"CREATE TABLE t (id text PRIMARY KEY, n int) {mock.source('t', format='upsert-json')}")
    mock.send("t", [(key.encode("utf-8-sig"), '{"n": 1}'.encode("utf-8-sig")) for key in ['{"id": "a"}', "b"]])
    await_offsets(cluster, {"t/0": 1})
    assert cluster.sql("SELECT * FROM t ORDER BY id") == [("a", 1), ("\ufeffb", 1)]
