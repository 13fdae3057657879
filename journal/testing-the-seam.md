# Testing the seam from outside

**Problem.** A view can't be read until its backfill ends, and a client can't tell which partition a key hashes to. So a
test that merely writes during a backfill doesn't know on which side of the scan position its writes fell, nor whether they
were still uncommitted when the scan passed them.

**What `tests/` does.**
- `test_seam.py` runs on one partition and two workers. A key's number then says where it lies. The test pauses the scan, reads
  the position, writes around it, and checks that the position has not moved.
- `hold_commits` keeps writes uncommitted while the scan passes them; the test checks that the committed offset stood still.
- A view is read together with `seamline.source_offsets` in one transaction, and PostgreSQL is given exactly those batches. So
  views are checked while writes flow, not only at rest, where a late repair would hide a wrong epoch.
- Producers never retry, and nodes are not restarted. A recovery or a crash that no test caused is a failure.

**Can they fail?** Two faults were planted in the engine, one at a time, against the 38 cases of `test_seam.py`.

| fault | cases that failed |
| --- | --- |
| a replica leaves out the rows that are still in memory | 11, all with scans on another worker |
| a step leaves out the changes since its read-ahead began | 4, all in the test that chases a moving position |

The second shows that paused scans are not enough: pausing leaves no read-ahead for a write to overtake.

**Wrong guesses.**
- That held commits keep writes in memory. After some epochs they are flushed to the store, still uncommitted, and a slow scan
  then finds them without the replica's copy. The test of epochs uncommitted at creation now scans without a rate limit.
- That a test was wrong because the system failed it. The test of the store's size asked that garbage be collected while a
  transaction stays open. Collection then went by the oldest epoch being read, so the test failed, and it was replaced by one that
  measures with no reader open, and with two that end one after the other. On review the first demand was right and its
  replacement less strict. The collector was [fixed](bugs.md), and the demand is back as a test of its own.
  A second reviewer found it strict: with a transaction open, it allows twice the rewrites no more room than the other test does with none.
