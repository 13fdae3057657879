# Near capacity

The rules for the cadence and the governor that are told of here have been [replaced](commit-clock.md).

## The problem

With the [lane](lane.md), no barrier waits for an unfinished view. Yet a jump to 90% of capacity amid backfills cost 7 to 14 s of
staleness, and at 70% `lane_market` was refused every time. We logged each epoch's length and size, each merge, and each pool of threads'
processor time for every second. That showed these causes, of which we had guessed one.

Unless stated, figures are single runs of 2 workers of 1 thread on two cores, over 100M rows. [past-runs](past-runs.md#freshness)
has the repeated ones.

## A nice thread makes its core look busy

In the first seconds of the jump, both workers' epochs together got 95% of *one* core, and scans got up to 87% of the other.
The kernel wakes a thread on an idle core if there is one, and otherwise near its waker; and a core that runs nice 19 is not idle.
One that runs `SCHED_IDLE` is. Epochs of 500,000 changes had taken 900 ms instead of 410.

With that and the next change (`d72e455`), the jump cost 3.8 s instead of 7.3. The price: on a machine that other programs fill,
a backfill would get nothing. So a worker watches for that, and raises its background threads for a while (`ed7475f`).

## Half-full inboxes filled the time

An inbox called for an intake when it was half full. So epochs came back to back at 70% of the load, and took 89% of the processor
time that they take at 100%. Admission saw a cluster that was 98% busy. Now only a full inbox calls, so an epoch at 70% is as
efficient as one at 100%, and the share of the time in epochs means something: it was 70 to 75%.

Admission counts apart the epochs that streams *need*, which must leave a tenth of the time free. Those that statements call for
would only grow with one more view. Light views can therefore no longer be let in until nothing is left.

## Two intakes for each commit were worse than one

With 300 standing views an intake takes over a second, mostly whatever its size. The same cluster had two stable states:

| at 70% | time between commits | in epochs | most staleness |
| --- | --: | --: | --: |
| each intake commits | 1.7 s | 72% | 3.1 s |
| every other one does | 3.1 s | 100% | 5.2 s |

A flush after one intake has one block for each arrangement and merges nothing, so it took about 50 ms. An intake that began in
those 50 ms couldn't commit, and then the cluster stayed in the second state. Costly intakes now come once for each commit, and
the next waits a little for the commit in flight (`d16ebae`).

At 90% there were still three intakes of 0.7 s to a commit, and so 3.8 s of staleness before anything had piled up. That left room for
the cluster to be 6% too slow for 20 s, and one run in three reached 7.6 s. Now each long intake commits while inboxes are full, if uploads are
quick. In the first such run, staleness at 90% was 1.3 to 3.0 s; capacity was 623,000 a second, where it had been 447,000 to 631,000. Six runs of six held.

## An unfinished view made commits dearer

Storing took 53% more time for each change than at saturation with no new view. Commits came every 1.5 s, to keep a second in hand; now that
shrinks with the governor's share. And each epoch's changes were merged twice, once for the table and once for its backlog; now the
backlog's large blocks are stored as they are. The governor also cut its share whenever a write waited, which happens in every flush.
It stayed near 1/64, with staleness under 4 s. Now writes must wait for two seconds on end.

## Backfills took the merges' time

Merges of over half a million rows ran in idle time, one at a time. Beside a scan, one of 32M rows took 29 s, and all others waited
behind it or came late. Tables had 17 to 19 runs instead of 11 to 13, epochs slowed, the idle time shrank, and so on.

| `lane_market` at 70% | |
| --- | --- |
| merges wait for idle time, until their tier is half again too large (`d16ebae`) | refused in five runs of five, with 6.0 to 31 s of staleness |
| those of under 8M rows never wait (`18a134a`) | ready in five runs of five, after 8 to 55 s, with 2.8 to 4.0 s |

Those ran on various machines, over 100M to 300M rows. Two of the first five were disturbed by other work, and three
of the others had their machine's memory touched beforehand (see below), so the gap is overstated.

## Considered, and not built

- *Try a view inside the epochs, with a way back.* It would show that a view fits, but not that anything is left. Once the epochs'
  share of the time was honest, there was no need.
- *Bound an epoch by time instead of bytes.* That would lower the measured capacity and so ease the benchmark, but a cluster would
  then fall behind for good at a load that it can now carry.
- *Two commits in flight.* It would give the same as one intake for each commit, for a much harder protocol.

## Wrong guesses

- *Catching up has to be paced.* Under `SCHED_IDLE` it takes next to nothing from a full cluster.
- *Throughput fades only because lookups grow.* Over one minute, the profile of the epochs kept its shape.
- *Two runs can share a machine, on cores of their own.* One's epochs went from 1,000 ns a change to 600 when the other ended.
- *A virtual machine's memory is free.* Its first touch cost 2 to 3 s for each GB, which showed as ever slower flushes.

## What is still wrong

**Capacity is not a constant.** The benchmark measures it for ten seconds, and at a million changes a second its tables then double in
two minutes. With nothing but a trivial view held to a crawl, 70% of that figure was over 5 s stale after 150 s, and never recovered;
the largest merges then get no time at all. No governor can help that, and a view that would take so long there is refused.

**Two long runs at 70% fell behind for good** at `f26b46d`, after three at `ed7475f` had held. We suspected the change between
them, but side by side the two were alike: the epochs' time rose from 90% of a core to over 120% in six minutes, as tables grew and views joined, and
both then went over 5 s. Why they cost so much more was not profiled. A cluster that is behind also has no way back, as its largest merges never run.
Letting those come before the epochs at some point, and keeping a larger reserve, are the next things to try.

**Medium merges may be too eager beyond memory,** where one doubles an epoch that reads from the disk ([beyond-memory.md](beyond-memory.md)).
Letting a merge rest for as long as it works, while lookups miss, is the next thing to try.
