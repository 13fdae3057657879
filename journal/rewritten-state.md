# State that was rewritten without shrinking

## The problem

A [truncated](truncation.md) `min`, `max` or top N stores a 64th of its rows, but stored every later change. Nearly all of those lie beyond a fence, where nobody reads.
A retraction there has no row to cancel, so two things went wrong:

- The arrangement grew toward twice the table: a retraction for each row that the scan had dropped, and each row that had come since.
- Compaction took the retractions for dead rows, merged everything, and found the same share of them at the next commit.

## Options

| | |
| --- | --- |
| No truncation | Not chosen. It took a change from 57 to 32 µs after eleven minutes, but gives up the gain in time to ready. |
| Exempt truncated arrangements from the rule for dead rows | Not built. Rows before the fence do die, and the state would still grow. |
| Remember how many retractions the last merge left | Not built. It is one more number in each manifest, and old stores lack it. |
| Drop a change in its epoch, if it lies beyond the fence | Not built. It would also spare the flush, but needs a lookup of each changed key's fence, which lies a 64th of the group deep. It leaves old stores as they are. |
| **Count only the retractions that may cancel** | Built. It ends the rewriting, whatever the retractions' origin. |
| **Merges drop the rows beyond a fence** | Built. It ends the growth. |

**What may cancel.** No two rows of one layer cancel, so one of each pair lies outside the largest layer. The policy takes the lesser of that and the retractions.
A whole merge leaves one layer, so the next is due only after changes of a quarter of its size, or an eighth if it is large. Nothing is stored for this.

**The fence's weight.** The [search for a key's first live row](dead-rows.md) needs every running total of the weights beyond a fence to be above zero. A merge sees only some runs.

| the fence takes | |
| --- | --- |
| the sum of what is dropped | Wrong: a dropped retraction may belong to a row in another run. It is now a planted mistake. |
| the sum of the positive weights | Right, but it grows with each insertion, and estimates of rows read that sum. |
| **the highest running total** | The least weight with which no running total falls. |

A key can span many pages, which are merged on several threads. So the merge looks for each page's last fence before it hands the page out, and tells the next page.

## The same fault elsewhere

**Wide rows.** The policy counted rows, and a merge costs bytes. Up to 1,023 rows were one tier, however wide, and one retraction among four rows made a whole merge due.
Dead rows are now measured in bytes, and a row counts toward its tier once for each 256 bytes. Tables of wide rows therefore have more layers than they had, as many as narrow ones of their size.

**Idle runs.** A small run is moved when it alone keeps an object alive. It went into one object with that round's other merges, whose output dies within a few commits, and so it was moved again.
Moved runs now share an object only with each other, which costs one more request in a round that has any.

## Measured

Bytes and rows only: the machine was too crowded for times. The first four lines are from `crates/store/tests/compaction.rs`.

| | before | after |
| --- | --: | --: |
| 100 updates of one narrow row, which alone write 151 kB: beside 20,000 retractions | 29.4 MB | 198 kB |
| beside two rows of 200 kB | 20.2 MB | 212 kB |
| beside 100 rows of 10 kB | 33.3 MB | 212 kB |
| moves of an idle run in 100 commits of another arrangement | 49 | 1 |
| a commit of ten rows under `max`, once half of a million rows have been updated; 8 kB without truncation | 4,813 kB | 8.7 kB |

A window of 20,000 rows, replaced twice over in 1,000 commits, kept 506 rows after its scan and 561 at the end. Each 100 commits wrote between 361 and 378 kB.
The benchmark's hour of `sliding` has not been run again.

**A mistake that the random test missed:** giving the fence the net weight. A fence of a large scan is so heavy that it takes nearly all of the table's deletions to use it up.
So a test of its own begins with a fence of weight 1.

## What is left

Changes beyond a fence are still sorted and flushed, and merged until they reach the fence's tier. Insertions that come in flushes larger than that tier wait for a whole merge,
so such an arrangement can be as large as one that was never truncated.
