# An update of an expired row makes a Debezium table unreadable

- **Found by.** A tester, a model, on 0.33.0.
- **Shows as.** The retention had deleted a row with a large value. Upstream updated another column, so the event omitted that value. It was rejected, and all reads got `22000`. The messages were the tests' own, in Debezium's form.
- **Likely cause,** from reading. `replace` in `connectors/src/kafka/omitted.rs` knows of no retention.
- **Open.** No fix has been tried. A proposal: drop such an event if its own time has expired.
- **Tests.** `test_an_update_of_an_old_row_that_omits_a_large_value_blocks_no_reads`, expected to fail.
