# Two views that rejoined in turn were never readable together

- **Showed as.** With two tiny tables truncated once a second each, out of step, a view on both tables' views waited until that stopped.
- **Found by.** A tester of the core, a model.
- **Cause.** A view had to wait 2 s after each attempt to rejoin the epochs, even one that had succeeded. So no commit had both whole.
- **Fix.** A commit that has a view whole ends that pause too (`control/builds/mod.rs`).
- **Also checked.** An attempt that fails still has its pause.
- **Cost.** A view that overruns every other epoch is tried more often.
- **Tests.** `test_a_view_on_views_is_readable_while_their_tables_are_truncated_in_turn`.
