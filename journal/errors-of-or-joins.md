# The errors of a join on `OR`

**Problem.** A read tests `ON a OR b` on all pairs, and a view only on those with equal keys. So the view [missed the errors](bugs/or-join-swallowed-errors.md) of the other pairs.
It must raise them without forming those pairs, and must not raise an error that an earlier choice or test guards.

| option | verdict |
| --- | --- |
| Don't split a join whose choice can fail | Nearly every function can, even `a + 1`. Healthy views would form all pairs. |
| Let the key fail, as that of a plain join does | `kind = 'post' AND ref::int = id` would fail on rows of other kinds. Healthy views would stop. |
| Split reads too | Both would then swallow the error, where PostgreSQL raises it. |
| Pair the failing rows with the other input, in a partitioned join | With no key, one worker stores that whole input, in every healthy view. |
| **The same as a broadcast join, with the failing rows as its small side** | Chosen. It stores nothing of a table. |

The first four were weighed by reading.

**Guards stay cheap.** Rows that fail but are guarded may be most of a table. So the tests of their own row that come first decide who is a suspect, those of the other row filter the other input,
and earlier equalities are keys of the check. A tester, a model, found two more costs. With 3.5M rows guarded by `a.kind = b.kind`, the view stored 253 MB where it had 0.6; so suspects without a partner are now dropped
by their distinct keys. A million such rows then took 0.41 s of processor time in a debug build, where the release took 0.16, and stored the same 56 kB.
And 30,000 rows guarded by `p.day >= a.since` were paired with 30,000 others; so a suspect is first compared with the other input's extreme. Any other guard of both rows, such as a band, still
pairs each suspect with all rows.

**What the read gives up.** A view can't find the pairs on which `a.n / b.n` fails without forming all, nor afford to pair each NULL key with all rows. So in both, such an expression
fails only where the choice's keys are equal, and a NULL key or inequality guards what follows it. No answer depends on those errors, as the choice is not true whatever the value.

**What failed: testing all suspects at once.** 20,000 bad rows against 200,000 others are four billion errors. So a key's first suspect is tried alone. In the first version the others followed *unless that had failed*.
Within an epoch that news comes a round later than they do, and the test didn't end in five minutes. They now follow once the first *has passed*.
