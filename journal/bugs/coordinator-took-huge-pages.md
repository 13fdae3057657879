# A coordinator that held little took hundreds of MiB

- **Showed as.** With twenty commits a second to a store in a folder, and a few recoveries, a coordinator had 670 MiB after three minutes.
- **Found by.** Not recorded.
- **Cause.** Hundreds of its threads wait for files, and transparent huge pages rounded the heap of each up by some MiB.
- **Fix.** A coordinator does without huge pages, as small workers already did. A like run then took 100 MiB.
- **Also checked.** An idle cluster's coordinator levels off at about 50 MiB at that rate. Its threads were [bounded later](coordinator-took-hundreds-of-threads.md).
- **Cost.** None that was seen.
- **Tests.** `test_a_coordinator_stays_small_although_commits_are_frequent`.
