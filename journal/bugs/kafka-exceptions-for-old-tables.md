# Old Kafka tables were served where new ones weren't

- **Showed as.** NULL in a column that was added before format 28, once its messages had expired; and totals that lacked messages which were rejected before an upgrade.
- **Cause.** Both were exceptions that kept upgraded tables readable. [The comparison with the topic](kafka-column-added-before-the-upgrade.md) passed a column for which it found no message.
- **Fix.** The comparison is deleted, and the migration withholds every such column until `REFRESH TABLE` or `partial_columns`. Every reject blocks reads. A whole row now clears a reject of the first release too.
- **Cost.** A column that was added in time needs that one step as well, as nothing shows that it was.
- **Tests.** `test_a_column_that_lacks_expired_values_is_not_served`, `test_the_rejects_of_the_first_release_block_reads`.
