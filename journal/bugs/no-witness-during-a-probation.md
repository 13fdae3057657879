# Of two workers, a broken one stayed in during the other's probation

- **Showed as.** One worker was mended but still on probation, and the other lost the store. Nothing committed for 31 s.
- **Found by.** A tester of faults, a model.
- **Cause.** Only workers that aren't left out are witnesses, so nobody could show that the store was up.
- **Fix.** Probations end within 3 s once all other workers fail a probe (`control/leader/gate`).
- **Also checked.** Only the scenario below: the tester's case on real processes was not run again.
- **Cost.** An outage of the store ends probations early. Commits resume about 3 s later than with a witness at hand.
- **Tests.** `a_worker_on_probation_stands_in_for_the_only_other_once_that_loses_the_store`.
