# The leader's steps

## The problem

Three bugs of 0.33.0 were of one kind: [slow links](bugs/leader-spins-on-slow-links.md), [a `TRUNCATE`](bugs/truncate-under-many-views.md) and [a replacement](bugs/replacement-with-many-readers.md).
In each, a loop that serves the whole cluster did work without bound between two looks at its inputs. No test could see that: the stories of the leader have three workers, and its time was free in the simulation.

## What we chose

1. **The loops look at their inputs by construction.** Ticks and inputs take turns in the leader, and a worker yields before each pass over its views. Neither rule has a constant.
2. **No step grows with a product** of workers, links and views. Work that does is spread over steps or barriers, or sampled.
3. **A leader that never empties its queue says nothing to its standbys.**

| option | why not |
| --- | --- |
| A limit on a step's time, after which the leader steps down | The successor meets the same work. That is how the replacement deposed nine leaders. |
| Inputs always before ticks | A flood of messages would then stop all judgements of workers, and all timeouts. |
| Silence once a tick is some seconds late | It is one more threshold. It also misses a leader that works off its queue of 1,024 in time, while the sockets behind that fill. |
| Exact sums over all links, kept up to date as reports come | The rule compares rates with that of each suspect, at the suspect's own time, so no one sum serves. And 1,000 workers have a million links to keep readings of. |
| All 900 shadows of a replacement in one barrier, found in one pass | The leader would be quick, but each worker and the next commit would lower 900 plans at once. We did not measure it. |
| A new type for a view's plan, which carries what it reads | The check of stored formats goes by types. A cache beside the plan, which knows the plan that it is of, changes none. |

## What the benchmark found

`control/examples/leader_steps` plays 23 stories on the real leader, and times each step by its thread's processor time. We wrote it after the three fixes, to look for the rest.
These figures are of a debug build on a crowded machine, in ms, among 1,000 workers.

| step | before | after | what had grown with a square |
| --- | --: | --: | --- |
| a tick in which nothing happens | 24 | 2 | Each worker's list of live peers was compared address by address, and each probe's timeout looked at all other probes. |
| a status | 12 | under 1 | Each worker's share was counted over all partitions. |
| a third of the workers come back | not finished in two minutes | 10 | Each of their messages planned the handover anew. While more messages wait, that is now left to a tick. |
| a tick while a third are cut off from the rest | 809 | 24 | 222,000 failed dials were gone through several times, and each of 333 workers was sent two lists of its peers. |
| a transaction that drops 1,000 of 6,000 views, on fewer workers | 5,392 | 33 | Each of its statements put the whole catalog in order. A command with more than eight names now gets indexes by name and by dependency (`core/catalog/lookups`). |
| one that creates 1,000 | 269 | 75 | Each looked through all names. |

We found four more by reading, and fixed them before the first measurement.

- The last report of an epoch went through all workers' parts of all unfinished views: five million, after a `TRUNCATE` at that size. They are now added up as they arrive.
- All commands that had waited for a generation were decided in one step, and each takes a pass over the catalog. In a busy leader, a report also waited for all commands ahead of it.
- Each replacement that was ready took a pass over the catalog, for each other one that was swapped in.
- Each dropped relation took a pass over all grants and comments.

Deciding one command at a time made a bug of its own, which we found by reading. A `FLUSH` was put off by one commit if commands were waiting, and those could now take longer than that. It now goes behind them.

### On a release build

One run of 0.34.0 with 5,000 views, beside the test suite, in ms. **The goal of 100 ms among 1,000 workers is met. That of 20 ms among 120 is missed in 9 of the 23 stories,** whose steps grow with the views and not with the workers.

| story | 120 workers | 1,000 workers |
| --- | --: | --: |
| all links are slow | 3 | 47 |
| a third are cut off from the rest | 8 | 40 |
| `TRUNCATE` under all views | 10 | 10 |
| a transaction creates 1,000 views | 42 | 42 |
| 100 views are replaced | 49 | 48 |
| the view that all read is replaced: the longest | 91 | 68 |

## The simulation's charge

The simulation charges each step 5 µs for each allocation and for each KiB, and fails a seed if one takes 100 ms (`simulation/charge`). Processor time would not repeat, and counters in the leader would miss the loop that nobody thought of.
It has nine workers at most, so it tries the order of the leader's inputs and steps that run away. Squares are left to the benchmark, whose test plays 120 workers and 2,000 views.

## What is left

- The swap at the end of a replacement gives all readers their new plans in one step, as it must be atomic. It is the longest step with 5,000 readers.
- A command that adds to the catalog measures all of it, so commands come at some hundred a second among 5,000 views. Reports don't wait for them.
- A commit that changes over 32 relations encodes the whole catalog on the leader's thread.
- A worker passes over all unfinished views whenever steps have finished. So 2,000 views that trail at once take seconds to catch up, though no other view waits for them.

## Slow links among 120 workers

We slowed the network of 120 workers on one machine of 32 cores for 25 s during a bulk load, with a release build, beside other work. The cluster committed again, and the leader then took 14% of a core. At 0.33.0 the leader of 56 workers never committed again.
But the leader logged 91 times that a worker was left out, where the run with 56 had none.

**A second run, on the idle machine, failed its check** of under 15 s without a commit, once the network was well again. The leader didn't hang.

- While the network was slow, nothing committed for 28 s. Dials between workers timed out, and the leader left a worker out 59 times for that. It began seven generations in 25 s, one with only 8 workers.
- Commits resumed as the network recovered, and all 120 were back 18 s later.
- That generation then committed nothing for 15 s or more. The leader was waiting for workers, and then for the store: one disk under the load of all 120. We have not traced why.
