# What a commit costs in requests and in metadata

A commit should cost what its changes do. It cost what the state did, and waited for more requests than it had to.

## Why manifests grew

A manifest was a difference only if under a quarter of the arrangements had changed, which under load never holds. Backlogs and histories were never left out at all.
After a chaos run of 14 faults, the largest manifest had 555 KB, of which backlogs were 515 and the arrangements' own runs 16. Three things multiply there:

- **Subscribers and sinks** keep up to 256 commits of each relation in its backlog, and each manifest spelt them all out, each epoch with its layout: 1,486 epochs here.
- **Faults.** A new owner inherits a run for each epoch from each old owner, with the set of partitions that it keeps: 2,825 runs here.
- **Replacements,** truncations and loads put a whole relation's runs in the backlog, where long runs were not moved to listings. This one is from reading the code.

That run was too short to reach the 19 MB that a longer one had shown for a whole commit.

## A chain of deltas (`store/trace/manifest`)

A manifest lists the runs, backlog epochs and commits of histories that have come and gone. Deltas are folded by size, four to one, as runs are.
With 100 arrangements that change at each commit and keep all changes in their backlogs, a manifest takes 48 KB on average over 25 commits, and 70 KB over 250.
So it grows with the logarithm of the state. Two designs were rejected on paper:

- **Every run in a listing, and only pointers in the manifest.** The pointers still grow with the state, and a cold reader needs one object for each commit with a live run.
- **A whole manifest every so many commits.** That divides the cost by a constant, and a cold reader fetches as many deltas.

The price is one more round trip for a cold reader, up to five times the bytes of a whole manifest for it, and about a dozen more small objects for each worker.
At first even a manifest of three runs had a chain. A test that removes both copies of a cluster's first object then stopped that cluster, so one that fits a block is now written whole.
A warm standby keeps the deltas and listings of its neighbours' last manifests, so each commit costs it one request for each neighbour. Before, it fetched every listing again.

## Three uploads (`store/state/flush`)

Rows, vital rows, a listing and a manifest made seven uploads, with their replicas. The last three now share an object. That object must be named last,
as the collector takes a manifest's number for its commit's horizon. So a flush writes the ordinary rows, then notes the stored runs, and only then writes the vital ones.
It ends with a checksum of its whole, without which a replica could no longer be verified well enough to repair its twin.

## Hedges by priority (`store/bucket/hedge`)

A hedge waited for all bytes in flight to have had their time, and then for the budget of hedges. On a virtual clock, a commit's upload of 1 MiB that
straggles beside 64 MiB of backfills' was overtaken after 1.66 s. With counts of its own it is overtaken after 0.32 s, as when it is alone.
Its timeout still allows for all bytes, since on a narrow link it does share it.

## Lookups as reports arrive (`node/coordinator/lookups`)

The leader looked for all new objects once the last report was in. It now waits only for the last report's two, beside its look for the log's last entry, which it
needs anyway. The gain in latency hasn't been measured.

## Collecting without a listing (`node/coordinator/collect`)

The collector paused a millisecond for each object that it had listed. Above 1,000 new objects a second, each listing was therefore longer than the last.
A worker's names are consecutive, and each commit says which it holds, so the released ones need no request to find. Listings remain for orphans, catalogs, and what trailing views kept.
One request deletes 500 objects, where each took two. The rate that this sustains hasn't been measured.

## Slowing down (`store/bucket/throttle`)

The S3 client repeats a 503 by itself. That looked like silence, which was hedged, so a store that asked for fewer requests got twice as many.
Requests are now spaced beneath the client, and not hedged meanwhile. Refusals of one object alone don't count, or one bad object would slow all others.
On a virtual clock, 64 clients that want 1,067 requests a second make 240 while the store takes 200, and are back at full speed two seconds after it relents.

## Prefixes (`core/commit`)

Names began with their generation, so each generation started on a prefix that S3 hadn't split yet. Three digits now come first. Each reference has a mark that tells this spelling from the older,
as trying both paths would blur the verdict that an object is missing. A jump in the generations' numbers would have needed no mark, but would show in every log. The gain was not measured, for lack of S3.
The simulation missed `listed_name_loses_its_prefix` until it compared spellings; seed 1 now catches it.

## Measured

`cargo run --release --workspace --example commits` gives the first two. These are single runs of a debug build.

| mean bytes of metadata for a commit of 25,000 rows | from 2M rows | from 20M rows |
| --- | --: | --: |
| segments of 2 MiB | 1,845 | 1,984 |
| forty times smaller | 15,958 | 19,979 |

- So metadata follows the segments that are written, and hardly the state. The largest, 863 KB, is far above the mean; a merge's output is listed at once.
- A folder in memory deleted 13,523 objects a second, and **SeaweedFS 1,868, against a goal of 5,000.** We have not looked whether the server is the limit. The collector's judging was not timed.
- Among 24 workers with the benchmark's skew, the busiest spent 1.12 times the mean on epochs and storing. Counting all threads it was **1.6 times**, on two workers, probably those that served the clients.
- One run of 24 workers and 900 views on eight cores, behind a relay with S3's latencies, reached **4.3 s against a goal of 3.5**. A fault of the benchmark ended it after seconds, and it was not repeated.

## Not built: an epoch by the clock while the last uploads

A full inbox already starts one. Otherwise a slow upload U makes staleness peak at period + epoch + U, and the next commit at epoch + U + epoch + upload. An earlier start lowers only the second,
which is the lower one whenever a period is longer than an epoch and its upload.

## Planted mistakes

Seed 0 catches `base_of_a_delta_not_held`, `delta_keeps_merged_runs`, `manifest_named_before_its_rows` and `released_by_one_worker_is_garbage`.
Seed 2000011 catches `any_answer_taken_for_a_find` and `objects_taken_on_trust`. They were tried in one build, each behind a switch.
