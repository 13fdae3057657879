"""A consumer of the topic that a sink writes, as an application would have one."""

import json
from types import SimpleNamespace

from confluent_kafka import OFFSET_BEGINNING, Consumer, TopicPartition
from confluent_kafka.schema_registry import SchemaRegistryClient
from confluent_kafka.schema_registry.avro import AvroDeserializer
from confluent_kafka.serialization import MessageField, SerializationContext

from .waiting import PATIENCE_S, until


def avro_decoder(registry, topic):
    """Confluent's deserializer, in the form that `Readback` takes."""
    deserialize = AvroDeserializer(SchemaRegistryClient({"url": registry.url}))
    return lambda data, is_key: deserialize(
        data, SerializationContext(topic, MessageField.KEY if is_key else MessageField.VALUE)
    )


class Readback:
    """Keeps all `messages`, and in `rows` the last value of each key that has one."""

    def __init__(self, broker, topic, decode=lambda data, is_key: json.loads(data)):
        self.topic, self.decode, self.messages, self.rows = topic, decode, [], {}
        self.consumer = Consumer(
            broker.settings | {"group.id": "readback", "enable.auto.commit": False, "fetch.wait.max.ms": 50}
        )

    def __enter__(self):
        partitions = self.consumer.list_topics(self.topic, PATIENCE_S).topics[self.topic].partitions
        self.consumer.assign([TopicPartition(self.topic, partition, OFFSET_BEGINNING) for partition in partitions])
        return self

    def __exit__(self, *_):
        self.consumer.close()

    def poll(self):
        for message in self.consumer.consume(100_000, 0.1):
            if message.error():
                continue
            key, value = self.decode(message.key(), True), message.value() and self.decode(message.value(), False)
            epoch = int(dict(message.headers() or []).get("seamline-epoch", 0))
            self.messages.append(SimpleNamespace(key=key, value=value, epoch=epoch, raw=message))
            self.rows.pop((message.partition(), message.key()), None)
            if value is not None:
                self.rows[message.partition(), message.key()] = value
        return self.messages

    def await_rows(self, expected):
        """Waits until the values' fields are these rows' columns."""
        as_text = lambda rows: sorted(repr(tuple(row)) for row in rows)  # noqa: E731
        found = lambda: as_text(value.values() for value in self.rows.values())  # noqa: E731
        expected = as_text(expected)
        try:
            until(lambda: self.poll() is not None and found() == expected, "the topic has the rows")
        finally:
            assert found() == expected
