# The last long runs

## At b9e1c825

The simulation ran 5,000 fresh seeds: 2,000 plain, 800 governed, 400 each extended, aimed and upgraded, 300 each partial and evolving, 200 with zones, and 200 with slow workers too. **No view had a wrong row, and no write was lost.**

| seeds | what happened | cause | outcome |
| --- | --- | --- | --- |
| 6110054, 6110094 | "more recoveries than stranded workers need", in the first half second | The set-up. It drew nine workers, and its zones then told the leader to expect four to six. The others joined, and the check took that for a recovery. | Left, as a change would give the suite's seeds other stories. These two tested nothing. |
| 6810154 | a worker was left out, although all workers' links had turned narrow together | The rule for narrow links blamed one end. Why it found a quick link to compare with was not traced. | open |

## After the testers' finds

[Those fixes](testers.md) change the engine again, and with it each seed's story. Of the long runs, only the simulation was repeated: 8,000 evolving seeds at `93da88f`, and some 3,000 at `741df12`, where time ran out. No view had a wrong row.
Of random views, only 500 were run, with one of the fixes in SQL.

| seeds | what happened | outcome |
| --- | --- | --- |
| 5704364, 5704368, 5712002, 5712879 | a new view was refused after 50 s without progress | open; the error of 5620481 below, and not traced further |
| 5702639 | a takeover without cause | open; not traced, but [one such is known](simulation.md#a-needless-takeover) |
| 5711555 | an object was deleted that an open read needed | open; the error of 3740041 below, and not traced further |
| 5705119 | a view trailed on an idle cluster, as its scans waited for the bucket | open, and a test that is expected to fail |
| 5710853 | a view was still there after its cancel or drop had been answered | [a fault of the check](simulation.md#checks-that-were-wrong); the seed now passes, and is in the suite |

Seeds 5620481 and 5620443 no longer fail, though nothing was aimed at them. 5640141 has taken the place of the first in the suite, once a second reader had found the same thrashing cache in it. No seed was found for the second, which so has no test.

## At 9059453

All seeds were fresh, and the runs shared one crowded machine. **No view had a wrong row, and no write was lost.**
The calls, schemas, roll-ups and sizes [below](#at-be624ef) were not repeated, although SQL's types and guards, and the checks of followed partitions, had changed a little.

| run | done | goal | failed |
| --- | --- | --- | --- |
| `FUZZ_LIVES` | 175 life cycles | 500 | 1 |
| `FUZZ_VIEWS` | 100 seeds of 100 views | 200 | none |
| the simulation | 11,000 seeds, 3,500 of them evolving | 20,000 | 5 |
| the README's demo, from a clean clone | once | | none |

| seeds | what happened | cause | outcome |
| --- | --- | --- | --- |
| lives 643189022 | all answers were right, but workers of 96 MiB took 122 and 125 | not traced | open |
| simulation 3740041 | an object was deleted that an open read needed | its worker had been left out, and then the leader crashed. A new leader waits only for the reads of the last commit's members. Waiting for 20 s after every change of leader would cure it, but would also hold up the `DROP` that frees a full store; it was not tried | open |
| simulation 5641122 | a needless recovery | by its log: a `DROP` waited behind a commit that the store had failed for 17 s, and the generation was given up for it | open |
| simulation 5640141 | a new view was refused after 50 s without progress | the same error as 5620481 below; not traced further | open |
| simulation 5640371 | a cancel had no effect | the check: the view was ready in the commit under way, and failed in a stall before the answer | mended |
| simulation 5640506 | a replacement was not swapped in | the check: it trailed, but was looked up at an epoch that a swap had skipped | mended |

A second reader agreed with each change to a check. At that commit, each open seed of the simulation but 5640141 was a test that is expected to fail.

## At be624ef

All on fresh seeds, with a release build, on one machine. They shared twelve cores with compilers and other tests, at a load average of 200 to 1,300.
So several fell short of their goal, and starved threads explain some failures. **No view had a wrong row, and no write was lost.** One function call had a wrong value.

| run | done | goal | time, processes | failed |
| --- | --- | --- | --- | --- |
| `FUZZ_LIVES`, `test_lifecycles.py` | 327 life cycles | 500 | 90 min, 7 | 9 |
| `FUZZ_VIEWS`, `test_fuzz.py` | 109 seeds of 100 views | 200 | 90 min, 3 | 3, unfinished |
| `CDC_FUZZ`, `test_cdc_fuzz.py` | 100 schemas of 16 tables | 100 | 41 min, 2 | 1 |
| `FUZZ_CALLS`, `test_functions.py` | 1,000,014 calls | a million | 24 min, 1 | 6 calls |
| `FUZZ_ROLLUPS`, `test_seeds.py` | 204 donors | 200 | 5 min, 2 | none |
| `SIZE_FUZZ`, `test_size_fuzz.py` | 68 seeds | 30 min | 30 min, 2 | 4 |
| the simulation | 4,500 seeds, 1,500 of them evolving | 20,000 | 80 min, 8, at the lowest priority | 4 |

After the first 41 seeds of views, the harness's limit on a whole test was raised from 6 minutes to 30. No other limit was changed.

### Each failure

| seeds | what happened | cause | outcome |
| --- | --- | --- | --- |
| calls 350349905 | one wrong value, and four needless errors | [three corners](bugs/names-in-lists-and-zones-after-a-colon.md) | fixed, and the seed run again |
| the same | PostgreSQL raises `22003` for a constant in a branch of `CASE` that isn't taken, and we give the value | it folds the constant while planning | left: the seed still reports it |
| lives 991000848, 991000849, 595555405, 595555534; also 595555508 | a coordinator took 124 to 146 MiB, beside workers of 96 | [512 threads](bugs/coordinator-took-hundreds-of-threads.md) | fixed; the first two pass |
| lives 595555541, 991000780 | a read of a view that trailed for a costly row timed out after 60 s | starved steps, see below. In the first, background threads ran for 5.5 s and waited 155 s for a core. The second wasn't measured, and passed when repeated | open |
| lives 595555508 | an index was refused, as its view had trailed for 50 s | the same: they ran for 0.6 s and waited 680 s | open |
| lives 991000817 | the test's subscriber left while it first connected | the check | mended |
| lives 595555492 | killed by the limit of 6 minutes | it was still getting through statements, a second or so each | not repeated |
| views 805670729, 805670730, 805670753 | the same | slowness: given time, the first two pass, in 456 and 352 s; the third in 27 s, once the machine was quieter | no difference |
| schemas 365256350 | a large value was listed as rejected, beside its row's key, which couldn't be held | the check: that is meant, as the log omits the value and the row isn't stored | mended, and [documented](../docs/reference/streams.md) |
| sizes 76304384, 76304393 | a worker of 256 MiB passed 512, and was killed by the test | [long bounds](bugs/bounds-as-long-as-rows.md), in the second with rows of under 1 MB. Both pass if their views sort by `id` first | open, a known issue |
| sizes 76304429 | the same | in part the same: sorted by `id` it gets further, and takes 410 MiB under `count(DISTINCT)` of the wide column | open |
| sizes 76304414 | killed by the limit of 6 minutes; given time, it took 333 MiB | wide rows under many views; not traced further | open, a known issue |
| simulation 5620481, 7620142 | a new view was refused after 50 s without progress | a disk cache of 40 KB: each page of a sweep took 3 s, and [a step's waits have no bound](simulation.md#relations-that-change-under-their-readers) | open |
| simulation 5620443 | the same, as the view that it reads trailed | by its log: with 16 pairs to a step, every change to a self-join needs a sweep, and its input follows the clock. So its shadow never scanned again | open |
| simulation 7620355 | a view was "no longer ready" | the check: it failed in a stall, and a `REFRESH` of its reader queued it, both between two commits | mended |

**Starved steps.** Background threads are raised from the lowest priority only while the threads of epochs want a core for less than half of their time, and waiting for one counts as wanting it.
On a machine so crowded that those wait for that long, a view that trails gets a few hundredths of a core, or less. No fix was tried: raising the steps would take from epochs that are short of cores already.

## Seeds that stopped failing

With format 31, 5640141 fails once more, and is an expected failure again. Its one partition is on a worker with 2 KiB of memory and 40 kB of disk for its cache. A join's catch-up there makes 640 steps in a minute, each of three rows and a dozen reads of the bucket.
With ten times the limit the view does finish. The other 159 seeds from 5640000 pass. Among the first hundred, the 18 that use a disk cache don't read the bucket more than before the changes to compaction and to second homes, so no regression was found; nor was the cause mended.
The same changes took the only story with a row that is caught up in chunks out of the first 500 seeds. The suite now also accepts one from its 200 governed seeds, which have it.

Tagged records and the ring gave every seed another history, and 3740041, 5641122, 5640141 and 5705119 began to pass with their bugs unfixed. The first two are now stories about the leader, which don't depend on a seed.

Later changes brought 5640141 back to the same refusal, so it is an expected failure again. Behind a cache of 2 KiB, its idle worker fetched 78 objects 3,459 times in 50 s.
