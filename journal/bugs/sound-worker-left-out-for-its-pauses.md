# A sound worker was left out for its pauses

- **Showed as.** With 120 workers as processes, the one that took the `CREATE`s was left out in two builds of three, as "its process gets no processor".
- **Cause.** A sleep that ended late on the network's thread counted as a pause of the whole process. On crowded cores a worker's own work delays that thread too. One commit that had waited for a second was then enough.
- **Fix.** That reading is deleted. [Starvation](../slow-workers.md#starvation) is now measured by the processor time that the whole process gets, which its own work can only raise. And commits must wait for that worker alone.
- **Tests.** `a_busy_worker_that_gets_its_processors_stays_while_the_views_are_on_time`, `nobody_is_left_out_for_starvation_that_is_harmless_shared_or_single`, and the simulation's paused worker, which must stay. The run with 120 workers was not repeated.
