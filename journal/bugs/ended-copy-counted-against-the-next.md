# A copy that a truncation had ended was held against the next one

- **Showed as.** A healthy table stopped with "has been given up", without one attempt, when a change of type had it copied again.
- **Found by.** A tester of the connectors, a model.
- **Cause.** A copy that meets a new file keeps the count of unfinished copies, as the table may only have been rewritten. Nothing cleared it once the log had shown a truncation.
- **Fix.** A table that is ready loses its count before it is suspended.
- **Cost.** One more commit, in that case.
- **Tests.** `test_a_copy_that_a_truncation_has_ended_is_not_held_against_the_next`.
