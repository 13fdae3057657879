# A copy showed its followed tables as running

- **Showed as.** For about 2 s after a restored cluster had started, `seamline.sources` said `running`, although nothing followed upstream.
- **Found by.** The outside check.
- **Cause.** A copy has the original's catalog until its first commits have detached the sources.
- **Fix.** A statement that reads `seamline.sources` waits for those commits. To say `stopped` before them would be as untrue: the tables could still be read.
- **Also checked.** `ALTER SYSTEM ADOPT SOURCES` adopts only what is detached, so it waits too. Until those commits the tables can be read, as of the copy,
  and `/metrics` doesn't count them as down. A transaction that has already read its epoch doesn't wait.
- **Cost.** That wait, which ends 20 s after a worker's first such statement, as commits may have stopped. The states are then shown as the catalog has them.
  An adoption [fails instead](only-some-sources-adopted.md).
- **Tests.** `test_copies.py`: `test_a_copy_never_says_that_it_follows_the_originals_upstream`.
