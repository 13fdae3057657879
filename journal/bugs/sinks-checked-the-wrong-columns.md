# Sinks sent withheld columns, and stopped for columns that they did not send

- **Showed as.** After `SET (field_aliases = ...)`, reads got `55000`, but a PostgreSQL or Iceberg sink of the table went on sending false NULLs. And all sinks went `down` when upstream dropped a column that they lacked.
- **Found by.** A tester of 0.33.0, a model.
- **Cause.** The change feed checked all columns, and only for being dropped. Nothing checked the sink's own.
- **Fix.** The feed checks none. The loop that all sinks share checks the sink's columns before each round, as a subscriber checks its own.
- **Cost.** None.
- **Tests.** `tests/connectors/test_withheld_columns.py`.
