# Shadows: starting a view again

## The problem

A view that trailed had one way back: through every change, however many had cancelled out. After a `TRUNCATE`, or the replacement of a view that it read, that was more
work than building it anew. And a view kept the broadcast joins that it was planned with, however its tables grew.

## The design

**A shadow is a view without a name that computes another's query from nothing.** It is backfilled and admitted as any new view is. Once a commit has had it whole, the view *takes over* its
arrangements and its plan, and nothing else. So the view's id, name, columns, options, readers, leases and history never change hands, and no statement has to know of shadows.
`Catalog::iter` leaves them out. One whose view is dropped, replaced or no longer ready is dropped by the leader (`control/catalog/shadows`).

| cause | when | the view meanwhile | if the shadow is refused |
| --- | --- | --- | --- |
| backlog | It trails, and a quarter more changes wait than its inputs have rows; or its catching up is hopeless. | takes no steps | It goes on, until twice as many wait for each row of its inputs. If it was hopeless, it fails. |
| outgrown | An epoch's rescans for broadcast joins have taken over 200 ms, twice in a row, and it has a real share of that; or one would take as long, or a small side an eighth of `--memory`. Not under `broadcast_joins = always`. The shadow's joins are partitioned. | stays in the epochs | It is tried again after 5 s, and then ever less often, down to every 300 s. |
| replacement | It is fresh, and reads a view whose replacement is ready. The shadow reads that replacement, or other such shadows. | stays in the epochs | The replacement is refused, with the reader's name. |

**What readers and subscribers see.** Two views of one query have the same rows at each epoch. So if both are in the epochs and have no errors, the view keeps its own rows, and nobody hears
anything. Otherwise its backlog gets the old rows negated and the new ones. Subscribers are sent their sum. Readers trail, and start again in turn if that is cheaper.

**An epoch of its own.** A replacement and its readers' shadows are swapped in at one barrier. Those readers already have the new rows, while all others have yet to see the difference in the backlog. If one of
them overran that very epoch, it would trail from the epoch before, and take the difference twice. So the barrier skips an epoch's number, and the difference is recorded under that.

**Changes that don't fit in memory.** Deleting under half of one large key still means catching up. Where a sweep's page depends on more changes than it may unpack, it scans the page as of both epochs instead, and subtracts (`dataflow/backfill/sweep`).

## Options that lost

| option | why |
| --- | --- |
| The leader issues `CREATE OR REPLACE` | That has a name, blocks renames and new readers, and hands the whole definition over. Each of those would have needed an exception. |
| Empty the view and backfill it in place | It can't help a view that is still fresh, and leaves nothing to go back to. |
| Shadows for indexes | An index only copies, so its catching up is linear and bounded. |
| Record the difference at every take-over | All readers of an outgrown view would trail, for no change. |

## What is still wrong

- Only the readers of a *replaced* view are built ahead. After a `TRUNCATE` or a bulk change, views on views start again one level at a time.
- An outgrown view's shadow needs room as any new view does, so near its capacity a cluster may never be rid of the rescans.
- Until it has happened, a rescan's time is estimated: 1.5 ns for a stored key in memory, and otherwise 25 ns or what the flow has taken for a row.
- A shadow counts toward the ten minutes that a view may trail.
- Scanning twice holds the packed blocks of a key's changes, if an operator looks that key up.
