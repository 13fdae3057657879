# The whole day, rehearsed

## The problem

900 standing views, 3M changes a second, 40 new views and faults had each been run, but never together. The aim is 120 workers. This is the rehearsal on
eight workers of 4 cores, with 42M rows and 25,000 changes a second for each. [large-runs.md](../docs/large-runs.md) has the commands.

## The bucket was the first limit

| try | bucket | what happened |
| --- | --- | --- |
| 1 | 5 hosts of 2 cores, chunks of 32 MB | After six minutes the standing views weren't ready, the bucket stopped answering, and four workers were left out. |
| 2 | the same, chunks of 1 MB | The standing views took 234 s. Under load commits took up to 17 s, and staleness reached 34 s. Stopped. |
| 3 | 8 hosts of 5 cores, more writable volumes, joined requests | The standing views took 129 s. |

**SeaweedFS fetches a whole chunk to serve any range of it.** Second homes read ranges of 20 to 300 KB, and each bucket host had received 59 GB after
six minutes. The large chunks had been our own guess, to save requests on writes. Second homes also sent their first 32 segments as 32 requests, since a request with a free turn left at
once; they now list all of an object's segments first. Try 3 changed three things together, so their shares are not known.

**A worker writes about twenty times what it is sent:** 25 MB a second left each in try 2, for 25,000 changes. That is 900 views' changes, their small merges, and a manifest of 1 MB for each commit.
