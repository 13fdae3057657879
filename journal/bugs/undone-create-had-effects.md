# A `CREATE` that said that nothing had happened had dropped others' views, or had been read

- **Showed as.** `57014` from a replacement that had displaced an acknowledged one; from a `CREATE` whose cancel took along the views that another session
  had put on it; and from a replacement that had been swapped in, read and replaced again while its worker was paused.
- **Found by.** A tester of the promises.
- **Cause.** The session took "my view is not in the latest catalog" for "nothing happened".
- **Fix.** One function, `undone`, gives the plain error only if the statement displaced nothing, and its own `Cancel` dropped just its own relations.
  All else is `40003`, with what happened. Tables with a source go by it too.
- **A tester of the fix found** that a cancelled `CREATE INDEX` answered success if a view had just begun to share the index, which then lives on without its name. A nameless one now counts as gone.
  And a lone `CREATE` that got `40003` was also warned of as its own "earlier statement".
- **From the same tester:** a view that was ready, was read and failed, all before its creator looked, gave `53000`. Its state can't tell, as a ready view that trails or is a replacement is not readable. So each commit now lists the views
  that have been readable and no longer are (`Commit::once_readable`), and the session looks there before it drops its own. `40003` for every failure would have taken away the promised refusal.
  By the code, the plain error remains possible if all of that happens between the look and the drop, or if a cancelled statement's worker can't get a snapshot for the look.
- **Not chosen.** Keeping a cancelled view that has dependents breaks the promise that a cancel drops it. Keeping the first replacement until the second
  is ready needs several successors of one view, each with shadows.
- **Cost.** `40003` also where a view that another statement dropped had never been readable, or where the answer to the `Cancel` was lost. A commit's record has one more field, and a cancel first takes a snapshot, which in an outage can delay its drop by 6 s.
- **Tests.** Those whose names end in `doesnt_say_that_nothing_happened`, in `test_backfills.py` and `test_definitions.py`, and those that use `waiting` in the former.
