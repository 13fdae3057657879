# A registry's reused id had messages read by the wrong schema

- **Showed as.** Swapped values: for a second after the change, and for all unread messages after a recovery.
- **Found by.** The developer of [a related fix](schema-of-another-context.md).
- **Cause.** What an id had stood for was only in memory, and was checked by a timer.
- **Fix.** Its digest commits with the offsets. The thread that confirms the topic's id also asks the registry, after a batch is decoded and before it
  is written (`kafka/format/binary/subject.rs`).
- **Also checked.** Another option does not forget the digests; setting `schema_registry` does.
- **Left open** at first: [a registry that is down or slow](registry-trusted-while-down.md).
- **Cost.** About five requests a second for each schema in use, more in a backlog, and up to 200 ms of delay.
- **Tests.** `test_an_id_that_is_reused_while_the_cluster_is_down_misreads_no_older_message`,
  `test_a_reused_id_is_noticed_with_the_very_next_message`.
- **What failed.** At first `REFRESH TABLE` forgot the digests with the offsets, as a tester showed: `test_a_refresh_misreads_no_message_whose_id_was_reused`.
