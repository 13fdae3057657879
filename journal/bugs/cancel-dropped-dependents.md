# A cancelled `CREATE` dropped what others had created

- **Showed as.** A view whose creation had been confirmed was gone. And a cancel said `57014` of a view that had been read, if its worker lacked the
  log.
- **Found by.** Testers of defaults and of the promises, both models.
- **Cause.** `Cancel` cascaded. A failed look at the log was taken for proof that the view had never been readable.
- **Fix.** A relation with dependents stays, a view as `failed`, and the error is `40003` (`control/catalog/commands`). So it is after a failed look.
- **Also checked.** A table with a connector stays, and goes on copying.
- **Cost.** Its creator has to drop or refresh it.
- **Tests.** `test_a_cancelled_create_leaves_what_others_have_created_on_it`,
  `test_a_create_that_is_cancelled_while_its_worker_lacks_the_log_doesnt_say_that_nothing_happened`.
