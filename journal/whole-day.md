# The whole day, rehearsed

## The problem

900 standing views, 3M changes a second, 40 new views and faults had each been run, but never together. The aim is 120 workers. This is the rehearsal on
eight workers of 4 cores, with 42M rows and 25,000 changes a second for each. [large-runs.md](../docs/large-runs.md) has the commands.

## The bucket was the first limit

| try | bucket | what happened |
| --- | --- | --- |
| 1 | 5 hosts of 2 cores, chunks of 32 MB | After six minutes the standing views weren't ready, the bucket stopped answering, and four workers were left out. |
| 2 | the same, chunks of 1 MB | The standing views took 234 s. Under load commits took up to 17 s, and staleness reached 34 s. Stopped. |
| 3 | 8 hosts of 5 cores, more writable volumes, joined requests | The standing views took 129 s, and the run below was completed. |

**SeaweedFS fetches a whole chunk to serve any range of it.** Second homes read ranges of 20 to 300 KB, and each bucket host had received 59 GB after
six minutes. The large chunks had been our own guess, to save requests on writes. Second homes also sent their first 32 segments as 32 requests, since a request with a free turn left at
once; they now list all of an object's segments first. Try 3 changed three things together, so their shares are not known.

**Writes are heavy too:** about 25 MB a second left each in try 2, exchanges included, for 25,000 changes. The rest is 900 views' changes, their small merges, and a manifest of 1 MB for each commit.

## The run

One run of ten minutes, at `9086907` with the joined requests, on virtual machines whose traffic goes through tunnels. Two load hosts each ran:

```sh
deploy/role load --scenario whole-day --seconds 600 --standing 900 --seed 1 --trace day.csv \
    --rows 336000000 --rate 200000 --producers 2 --slice-rows 60000000
```

Five seconds into the burst a worker was frozen, and its machine then destroyed. The leader was killed 30 s later, and two workers were started 30 s after that.
**All 40 new views and 7 standing ones were exact. The five seconds were missed.**

![Staleness and scan rate](../docs/whole-day.png)

| stretch | most staleness, s | new views' time to ready, s |
| --- | --: | --- |
| before any fault | **5.7** | 1.9 to 15.7, median 3.8 |
| a worker is lost, during the burst | **12.5** | 63 to 101, for the eight |
| the leader is killed | **11.7** | |
| two workers join | **31.4** | |
| afterwards, and during the checks | **6.9** | |
| all | | median 10.9, worst 101.1 |

Since eight workers missed, 30 and 120 were not run, and there is no figure for how a core's scan rate holds up among more.

## What has to change before 120

1. **A joining worker never catches up.** It takes a few partitions from every owner, and a small run spans all its owner's partitions. So it has to fetch all that all
   owners write. Its three passes fetched 4,548, 1,171 and 662 MiB; it then took the partitions, and one epoch lasted 19 s. We take that to be its cold reads.
   Taking a joiner's partitions from one or two owners at a time would bound what it follows.
2. **A lost worker's two neighbours carry half as much again** until a worker joins. Barriers went from 1.0 s to over 2, and staleness stayed between 4 and 12 s. The failover itself was quick: a commit came 0.4 s after the loss was noticed.
3. **Rescans of broadcast joins were half of the epochs' time:** 3.9 of 8 cores, for 90 views that join a table with ten changes a second. Rescans have since come to share one pass; that was not run here.
4. **There is little room without faults.** With barriers of 1 s and commits of up to 3.3, one slow upload breaks the promise.

Two coordinators that wait for a new cluster's workers depose each other every five seconds. That does no harm, and was left alone.
