# A scrub tried to store a copy that it had read garbled

- **Showed as.** Seed 459 of the simulation: while reads were garbled, other bytes were sent under an existing object's name. The `PUT` was conditional, so nothing was replaced.
- **Found by.** The simulation, before any release had scrubs.
- **Cause.** A copy whose wanted extents were sound was offered in place of its twin, although the rest of it failed its check.
- **Fix.** Such a copy is stored only if the twin is missing (`store/bucket/damage`).
- **Also checked.** Nothing else.
- **Cost.** One more request in that case.
- **Tests.** That seed, which is among the suite's first 500.
