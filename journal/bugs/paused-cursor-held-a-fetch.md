# A paused cursor held up all who wanted the same manifest

- **Showed as.** A recovery, or the next statement of the cursor's own transaction, waited until the client fetched again.
- **Found by.** The audit of `ea64f08`.
- **Cause.** All who want a manifest share one fetch, which advanced only while the first of them was polled.
- **Fix.** That fetch goes on as a task. If its caller is dropped, the next takes over.
- **Also checked.** Reads of segments and their indexes, and the bytes that they reserve, were tasks already. The lock on catalogs is taken
  only by the task that learns snapshots, and by recovery.
- **Cost.** None.
- **Tests.** `test_a_client_that_pauses_in_a_cursor_does_not_hold_up_a_recovery`, `test_an_open_cursor_does_not_block_the_next_statement_of_its_transaction`.
