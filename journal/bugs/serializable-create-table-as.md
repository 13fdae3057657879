# A serializable `CREATE TABLE AS` commits an outdated read

- **Found by.** A tester, a model, on 0.33.0.
- **Shows as.** One transaction fills `cache` from `orders`, while another adds an order and runs `DROP TABLE IF EXISTS cache`. Both commit, and the cache has the old count. It takes no fault, and failed in four runs of four.
- **Likely cause,** from reading. `checks_of_reads` in `gateway/src/session/held/commit.rs` skips the checks of a transaction that has read one epoch and touches no committed relation, as it might as well have run at that epoch. But others have seen the absence of its table since.
- **Open.** No fix has been tried. A proposal: check the reads whenever a transaction creates anything but a temporary table.
- **Tests.** `test_a_create_table_as_is_serializable_with_a_drop_if_exists`, expected to fail.
