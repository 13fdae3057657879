# A new leader deleted objects that a worker was reading

- **Showed as.** A read on a worker that was left out lost an object after a change of leader.
- **Found by.** A review by a model; seed 213 of the simulation then met it.
- **Cause.** A new leader waited only for the last commit's members to report their reads.
- **Fix.** It deletes nothing for its first 20 s, which is what any absent worker is given (`control/leader/roster`).
- **Also checked.** The rule also covers workers that join or only scan.
- **Cost.** Garbage waits for 20 s after each change of leader or restart. Half-written files don't, as no read needs them.
- **Tests.** `a_worker_that_is_left_out_keeps_its_reads_through_a_change_of_leader`.
