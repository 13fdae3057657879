"""Kafka and PostgreSQL as sources and sinks, and Flight streams."""
