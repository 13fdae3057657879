# A view failed on some days, for an expression of `now()` that was guarded

- **Showed as.** `22008` all through 29 February, or `22012` on each 31st, though a `CASE` or an `OR` kept the expression from being needed. The same query as a read gave rows.
- **Found by.** A tester of the core, a model.
- **Cause.** A bound of the clock got no guard if it worked at one sample time.
- **Fix.** Trials are trusted only where the sole risk is overflow, and are made with the smallest and the largest fields (`rel/clock_errors.rs`). Anything else is guarded like a subquery. An upgrade plans a view again if its clock is divided, or made into a date from fields or text.
- **Also checked.** `now() - interval` and epochs in milliseconds still need no guard. A tester of the fix found that a guard couldn't be joined to the clock, so valid views were refused, and failed at the upgrade. A guarded bound now reads an aggregate of the clock.
- **Cost.** Such a bound is computed only while some row reaches it, which takes one more aggregate.
- **Tests.** `tests/views/test_clock_guards.py`.
