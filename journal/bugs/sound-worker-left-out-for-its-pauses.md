# A sound worker was left out for its pauses

- **Showed as.** With 120 workers as processes, the one that took the `CREATE`s was left out in two builds of three, as "its process gets no processor".
- **Cause.** A sleep that ended late on the network's thread counted as a pause of the whole process. On crowded cores a worker's own work delays that thread too. One commit that had waited for a second was then enough.
- **Fix.** That reading is deleted. [One rule](../slow-workers.md) leaves a worker out, and only once views have been late for 10 s.
- **Tests.** `nobody_is_left_out_for_slowness_that_is_harmless_brief_or_anybodys`, and the simulation's paused worker, which must stay. The run with 120 workers was not repeated.
