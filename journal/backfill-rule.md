# The backfill rule

## The problem

A new view must see each upstream row exactly once, by the scan or by the stream, while upstream keeps changing and
some of it is uncommitted. We read through thirty real bugs of RisingWave's backfill. Most are a row that came by both
ways or by neither, or a barrier that waited for a read. The rule, in `dataflow/src/backfill/mod.rs`, is meant to make
whole classes of them impossible, and to be the only one.

A *read-ahead* is what a step was called while epochs still did half of the work. [lane.md](lane.md) says why they no
longer do; the patches described here went with that.

## Decisions

**The rule is about operators, not rows.** We started from "the view has received the covered rows". Stated as "the flow
has emitted its operator's output over the covered rows", the same rule backfills a join or an aggregate from its own
arrangements. That allows building stage by stage: a stage is only appended to until it is complete, so an aggregate
emits each group once. We had planned that as a later optimisation, and it turned out to be *less* code than feeding a
scan through live operators, as an operator needs just `scan` and `update`.

**A read-ahead does all the work, not just the reading.** It also filters, aggregates, partitions and sorts. The epoch
then only forwards finished pieces and patches them with the changes since. With the other option, feeding scanned rows
through the epoch, every scanned row would be on the barrier's path.

**The position stays with the partition's owner, and the replica travels with each read-ahead.** The starting design
gave a scanning worker the position and a standing replica, fed by the owner at each epoch and trimmed at commits.

| | standing replica | replica with each read-ahead (chosen) |
| --- | --- | --- |
| the scanning worker | takes part in every barrier | answers a stateless request |
| if it dies | the cluster recovers | the owner runs that scan itself |
| before the first scan | wait until the replica is whole | nothing |
| trimming | a rule that can be got wrong | none; the traces are dropped with the read-ahead |
| when the scan ends | hand the partition back | nothing |
| cost | changes cross the network once | rows in memory are sent with each scan of their partition, and the output returns through the owner |

Only the second was built, so this is reasoning and not measurement. Its cost is bounded, as runs in memory are flushed
at a few dozen MiB whether or not commits are held; the replica then points to them. That is why 7.5M uncommitted changes are no
special case.

**A read-ahead starts from a sealed epoch, not a committed one.** Otherwise each stage would wait for the commit of the
one before.

**One end for all partitions.** The end must count uncommitted rows, and finding each partition's own would read a
block of every run on the barrier's path. Any bound above the highest key is right, so each run records its highest key
over all partitions.

**Rows are sorted by key, not by hash.** Hash order would make positions plain integers and every sort a radix sort. But
new keys would land ahead of the position for ever: a scan throttled to r rows a second, on a table of n that grows by
i, would take (n / i)(e^(i/r) - 1) seconds instead of n / r.

**A join's position can be inside a key.** Inner and left joins are sums over their left rows, so only the left input is
cut, and the right is probed whole. A hot key is then many read-aheads. Aggregates are cut between groups, but read only
the head of each.

## The known bugs, and what stops each

| bug | here |
| --- | --- |
| a row sent by both the scan and the live buffer; a stale iterator; changes ahead of the position lost | there is no live buffer; a read-ahead keeps all changes since its trace (`a_step_that_outlasts_many_barriers...`) |
| the filter and the scan order keys differently | one order, property-tested for each type, direction and NULL (`store/src/order/tests.rs`) |
| the position projected twice, or hashed by the wrong columns | a position is opaque bytes that begin with the partition, and a row carries its partition |
| half an update passes; halves arrive reordered; two rows of one identity | there are no update pairs and no identities, only weights |
| an empty key makes no valid range | a key always has its partition (`a_view_of_a_one_row_view...`) |
| scanned, live and replica rows in different layouts | all three are the same `Sorted`, and go through the same steps |
| padding sized by visible rows | there are no hidden rows |
| a drop removes state under a running job | drops ride barriers, and running work holds its runs |
| a slow store keeps the scan from moving; a forced read holds up barriers | read-aheads outlive barriers (`barriers_do_not_wait_for_a_scan_that_hangs`) |
| tombstones reread each epoch | the position is where the page ended (`the_position_passes_over_deleted_rows...`) |

## Can the tests fail?

The engine's tests passed on their first run, which proves little. So we broke the code, one line at a time:

| mistake | tests that fail, of 19 |
| --- | --: |
| the replica leaves out the rows in memory | 9 |
| a read-ahead isn't patched with later changes | 9 |
| the end counts only stored runs | 8 |
