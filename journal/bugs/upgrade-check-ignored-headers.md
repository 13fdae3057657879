# The check at an upgrade missed flattened events that only a header marks

- **Showed as.** Format 30 had stored Debezium's flattened rows without schemas, whose values may be defaults in place of NULL. After the upgrade the column stayed readable, although new messages were rejected for that reason.
- **Found by.** An independent tester, a model.
- **Cause.** The check read the topic again without its headers. A `__debezium.` header may be all that shows the producer, and format 30 noted it only for tables with arrays.
- **Fix.** A topic that is read again keeps that mark. A store of format 31 is checked again, if its table has seen any sign of Debezium since.
- **Tests.** `test_a_default_is_withheld_where_only_a_header_shows_debezium`, in `tests/connectors/test_debezium_declarations.py`.
