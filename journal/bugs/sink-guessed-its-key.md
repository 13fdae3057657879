# A sink guessed which unique index identifies a row

- **Showed as.** An update lost what the receiver had added to its row, if the guessed index had a NULL there or the update changed it.
- **Tried.** Rankings by foreign keys, `NOT NULL` and width, in two orders. Each lost other rows.
- **Fix.** With no single candidate, `primary_key` must name one (`sink/key.rs`). A table with nothing of the receiver's own needs none, as any key gives it the same rows.
  A new sink needs an empty table, so creating one anew would lose just that data. Hence `ALTER SINK ... SET`. It drops and creates the sink in one commit with the same record in the receiver, and needs no command of its own.
- **Tests.** `test_the_key_must_be_named_if_several_unique_indexes_could_be_it`, `test_a_sink_whose_key_has_become_ambiguous_goes_on_once_it_is_named`.
