# A worker that alone couldn't read some objects stopped all commits for good

- **Showed as.** A proxy answered 503 to one worker's reads of the objects with a table's rows. It stayed `active`, and nothing committed until it was stopped.
- **Found by.** Not recorded.
- **Cause.** A failed read led to a probe with an object of the probe's own, which the proxy let through.
- **Fix.** The worker names the object, and [the probe](../health.md) is to read a byte of that. It is left out if witnesses can while it can't. Commits resumed after 6.5 to 8.2 s in twelve runs of a debug build.
- **Also checked.** An object that is unreadable or slow for all, a read that soon succeeds, and one that holds up no commit leave nobody out. A worker that has lost the whole store is back as soon as before: a first version
  kept it out for longer, which the simulation found. Refusals and hangs count as damage, as before. Writes that fail by their names are not covered.
- **Cost.** A recovery, and the worker stays out for 15 s to ten minutes after it is well. Time alone doesn't shrink that again; a restart of the worker or the leader does. A worker that is failing the probe asks for the object about 40 times a second, retries included.
  If nearly all reads are throttled at random, a sound worker may fail while a witness passes: with 95% throttled, one was left out once in a minute. Nodes have one more kind of probe; no stored format changes.
- **Tests.** Five scenarios in `crates/control/src/scenarios/health.rs`. In `tests/faults/test_partial_failures.py`, `test_a_worker_that_alone_cannot_read_some_objects_says_so_and_is_back_once_it_can` and
  `test_objects_that_are_throttled_for_all_leave_nobody_out`. The test of the ten seconds passes, but stays marked, as it has little slack.
