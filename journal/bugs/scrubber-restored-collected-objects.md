# The scrubber put back objects that were being collected

- **Showed as.** "… has been repaired from its other copy" in the leader's log, a few times in a run, on a sound SeaweedFS.
- **Found by.** The runs on 24 machines.
- **Cause.** The scrubber lists a manifest's vital objects, and then visits one every 0.5 s. The collector may delete one meanwhile, and deletes its two copies one after the other. Seen in between, one copy seemed lost.
  We infer that from the logs: either copy was named, and three objects of one worker in a row, 0.6 s apart, just after it had been left out. No data was at risk, and the next listing collected the copy.
- **Fix.** Having found a copy missing, it mends that only if the latest commit still names the object (`node/coordinator/scrub.rs`).
- **Also checked.** No race with the writes: a commit names an object only once both copies are stored.
- **Cost.** One more read of a manifest for each repair.
- **Tests.** `a_scrub_puts_back_no_copy_that_the_collector_has_deleted`.
