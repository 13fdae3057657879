"""Runs Debezium's embedded engine, and passes its records on to a broker as Kafka Connect would.

It is a program of its own, as a process can start only one JVM. Its arguments are two JSON objects: Debezium's
properties, and the producer's settings. A property `headers` that is false has the records' headers dropped."""

import json
import sys

import jpype
from confluent_kafka import Producer
from pydbzengine import BasePythonChangeHandler, DebeziumJsonEngine


def encoded(part):
    return bytes(part) if isinstance(part, jpype.JArray) else str(part)


class Forwarder(BasePythonChangeHandler):
    def __init__(self, settings):
        self.producer = Producer(settings)

    def handleJsonBatch(self, records):  # noqa: N802
        for record in records:
            key, value = (None if part is None else encoded(part) for part in (record.key(), record.value()))
            headers = [(str(header.getKey()), str(header.getValue())) for header in record.headers()]
            self.producer.produce(str(record.destination()), value, key, headers=headers)
        self.producer.flush()


class EngineWithHeaders(DebeziumJsonEngine):
    """The package's engine has no format for headers, and so drops them."""

    def _build_engine(self):
        self._ensure_jvm_started()
        properties, as_json = jpype.JClass("java.util.Properties")(), jpype.JClass("io.debezium.engine.format.Json")
        for name, value in self.config.to_engine_properties().items():
            properties.setProperty(name, value)
        is_avro = properties.containsKey("converter.schema.registry.url")
        format = jpype.JClass("io.debezium.engine.format.Avro") if is_avro else as_json
        builder = jpype.JClass("io.debezium.engine.DebeziumEngine").create(format, format, as_json)
        return builder.using(properties).notifying(self.consumer).build()


if __name__ == "__main__":
    properties, settings = map(json.loads, sys.argv[1:])
    engine = EngineWithHeaders if properties.pop("headers", True) else DebeziumJsonEngine
    engine(properties, Forwarder(settings)).run()
