"""A schema's id is unique only within one context of a registry, and only while that keeps its store."""

import json
import time
from urllib.parse import parse_qs, unquote, urlsplit

import pytest

from harness import refused, until
from harness.kafka import await_offsets, await_state
from harness.registry import Handler, Registry


def avro(name, *references, **fields):
    schema = {"type": "record", "name": name, "fields": [{"name": it, "type": type} for it, type in fields.items()]}
    references = [{"name": it, "subject": it, "version": 1} for it in references]
    return {"schema": json.dumps(schema), "references": references}


def protobuf(*fields):
    body = "".join(f"int64 {name} = {number};" for number, name in enumerate(fields, 1))
    return {"schemaType": "PROTOBUF", "schema": f'syntax = "proto3"; message Row {{ {body} }}'}


#: For each format: a schema of (id, amount), one of (amount, id), and the numbers 7 and 50 under the id 1.
FORMATS = {
    "avro": (avro("Row", id="long", amount="long"), avro("Row", amount="long", id="long"), b"\0\0\0\0\1\x0e\x64"),
    "protobuf": (protobuf("id", "amount"), protobuf("amount", "id"), b"\0\0\0\0\1\0\x08\x07\x10\x32"),
}


class WithContext(Handler):
    """The server's `linked` has the subjects of the context `.linked`, in the order of their entries' ids."""

    def do_GET(self):  # noqa: N802
        url, linked = urlsplit(self.path), self.server.linked
        [subject] = parse_qs(url.query).get("subject", [None])
        ids = {name: str(id) for id, name in enumerate(linked, 1)}
        match unquote(url.path).strip("/").split("/"):
            case "schemas", "ids", id, *rest if ids.get(subject) == id:
                self.answer(200, [f":.linked:{subject}"] if rest else linked[subject])
            case "subjects", name, "versions", "1" if name.startswith(":.linked:"):
                self.answer(200, linked[name.removeprefix(":.linked:")])
            case "schemas", "ids", _ if subject and subject not in self.server.subjects:
                self.answer(404, {"error_code": 40401, "message": "Subject not found"})
            case _:
                self.serve()


@pytest.fixture
def cluster(launch):
    return launch(workers=1)


@pytest.fixture
def registry():
    with Registry() as registry:
        registry.RequestHandlerClass, registry.linked = WithContext, {}
        yield registry


@pytest.fixture
def read(cluster, mock, registry):
    def read(format, message, **options):
        source = mock.source("t", format=format, schema_registry=registry.url, **options)
        cluster.sql(f"CREATE TABLE t (id bigint {'PRIMARY KEY' * ('upsert' in format)}, amount bigint) {source}")
        mock.send("t", [message])
        await_offsets(cluster, {"t/0": 0})
        return cluster.sql("SELECT * FROM t")

    return read


@pytest.mark.parametrize("format", FORMATS)
def test_a_message_is_read_by_the_schema_of_its_own_context(registry, read, format):
    registry.linked["t-value"], other, message = FORMATS[format]
    registry.register(other, "payments-value")
    assert read(format, message) == [(7, 50)]


@pytest.mark.parametrize("subject", ["t-value", "com.example.Row"])
def test_a_schema_of_the_default_context_is_found_under_any_subject(registry, read, subject):
    own, registry.linked["payments-value"], message = FORMATS["avro"]
    registry.register(own, subject)
    assert read("avro", message) == [(7, 50)]


def test_a_key_and_a_value_may_have_the_same_id_in_different_contexts(registry, read):
    registry.linked["t-value"], _, message = FORMATS["avro"]
    registry.register(avro("Key", id="long"), "t-key")
    assert read("upsert-avro", (b"\0\0\0\0\1\x0e", message)) == [(7, 50)]


def test_references_are_found_in_the_context_of_their_schema(cluster, mock, registry):
    registry.linked["t-value"] = avro("Order", "Middle", item="Middle")
    registry.linked["Middle"] = avro("Middle", "Row", row="Row")
    registry.linked["Row"], other, message = FORMATS["avro"]
    registry.register(other, "Row")
    registry.register(registry.linked["Middle"], "Middle")
    cluster.sql(f"CREATE TABLE t (item jsonb) {mock.source('t', format='avro', schema_registry=registry.url)}")
    mock.send("t", [message])
    await_offsets(cluster, {"t/0": 0})
    assert cluster.sql("SELECT * FROM t") == [({"row": {"id": 7, "amount": 50}},)]


@pytest.mark.parametrize("format", FORMATS)
def test_an_id_that_the_registry_gives_to_another_schema_is_not_read_by_the_old(cluster, mock, registry, read, format):
    old, new, message = FORMATS[format]
    registry.register(old, "t-value")
    assert read(format, message, on_error="skip") == [(7, 50)]
    registry.entries[0] = new
    time.sleep(1.1)
    mock.send("t", [message])
    await_offsets(cluster, {"t/0": 1})
    assert cluster.sql("SELECT * FROM t") == [(7, 50)]
    assert "has given its id to another schema" in cluster.value("SELECT reason FROM t_rejected")
    cluster.sql(f"ALTER TABLE t SET (schema_registry = '{registry.url}')")
    until(lambda: cluster.sql("SELECT * FROM t ORDER BY id") == [(7, 50), (50, 7)], "the reject is decoded again")


def test_an_id_that_is_reused_while_the_cluster_is_down_misreads_no_older_message(cluster, mock, registry, read):
    old, new, message = FORMATS["avro"]
    registry.register(old, "t-value")
    assert read("avro", message) == [(7, 50)]
    cluster.kill()
    mock.send("t", [message])
    registry.entries[0] = new
    cluster.start()
    await_offsets(cluster, {"t/0": 1})
    cluster.sql("ALTER TABLE t SET (time_unit = 's')")
    with refused("22000", "has given its id to another schema"):
        cluster.sql("SELECT * FROM t")
    assert cluster.sql("DELETE FROM t_rejected", "SELECT * FROM t") == [(7, 50)]


def test_a_reused_id_is_noticed_with_the_very_next_message(cluster, mock, registry, read):
    """The schema changes right behind a lookup."""
    old, new, message = FORMATS["avro"]
    registry.register(old, "t-value")
    read("avro", message, on_error="skip")

    class Changing(list):
        def __getitem__(self, index):
            registry.entries = [new]
            mock.send("t", [message])
            return old

    registry.entries = Changing([old])
    time.sleep(1.1)
    mock.send("t", [message])
    await_offsets(cluster, {"t/0": 2})
    assert (2,) in cluster.sql("SELECT source_offset FROM t_rejected")


@pytest.mark.parametrize("is_reused", [False, True])
def test_a_message_waits_while_the_registry_cannot_be_asked_about_its_id(cluster, mock, registry, read, is_reused):
    old, new, message = FORMATS["avro"]
    registry.register(old, "t-value")
    read("avro", message, on_error="skip")
    registry.entries[0], registry.failure = new if is_reused else old, 503
    mock.send("t", [message])
    assert "schema registry answers 503" in await_state(cluster, "down")
    assert cluster.sql("SELECT * FROM t") == [(7, 50)]
    registry.failure = None
    await_offsets(cluster, {"t/0": 1})
    await_state(cluster, "running")
    assert cluster.sql("SELECT * FROM t") == [(7, 50)] * (2 - is_reused)
    assert cluster.value("SELECT count(*) FROM t_rejected") == is_reused


def test_a_slow_registry_is_asked_about_every_batch(cluster, mock, registry, read):
    old, new, message = FORMATS["avro"]
    registry.register(old, "t-value")

    class Slow(list):
        def __getitem__(self, index):
            time.sleep(0.7)
            return super().__getitem__(index)

    registry.entries = Slow([old])
    read("avro", message, on_error="skip")
    registry.entries = Slow([new])
    mock.send("t", [message])
    await_offsets(cluster, {"t/0": 1})
    assert cluster.sql("SELECT * FROM t") == [(7, 50)]


def test_a_refresh_misreads_no_message_whose_id_was_reused(cluster, registry, read):
    old, new, message = FORMATS["avro"]
    registry.register(old, "t-value")
    read("avro", message)
    registry.entries[0] = new
    with refused("22000", "has given its id to another schema"):
        cluster.sql("REFRESH TABLE t", "SELECT * FROM t")
