# A worker with slow uploads stayed in while its epochs spilled

- **Showed as.** Seed 6510083 of the simulation: one worker's uploads took 1.8 s each, and its epochs 11 and 13 s. It was still in after 30 s. Seed 6500017 had once failed with the same words, but has had another story since, and was not replayed.
- **Found by.** A hundred fresh seeds with slow workers.
- **Cause.** Only urgent uploads are compared with witnesses'. An epoch that spills large changes waits for their runs, but those were uploaded as a backfill's are, in the background.
- **Fix.** A spill's uploads are urgent (`store/state/writer`).
- **Also checked.** Flushes and spills are the only writers that an epoch or a commit waits for.
- **Cost.** Spills are hedged as early as flushes.
- **Tests.** That seed, among those that once failed.
