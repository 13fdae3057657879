# Compaction that writes pay for

## The problem

Large merges ran in idle time, one at a time and whole, and a new generation threw them away. So load starved them, lookups slowed down with
every run, and the load rose: [near-capacity.md](near-capacity.md) has two clusters that never came back. Medium merges had the opposite fault,
and took half of a core from the epochs in bursts ([beyond-memory.md](beyond-memory.md)). Each look for due merges also walked every block.

## Decisions

**Fuel, for the worker and not for each merge.** Each flushed byte lets large merges read sixteen at the epochs' priority; without fuel they run
in idle time. `store/state/fuel.rs` argues why that keeps up. Fuel for each merge, as in differential dataflow, would have every merge in
progress hold an open object: with thousands of arrangements that is gigabytes. One tank lets one slice run at a time, the smallest merge first.

**A page runs on whichever comes first, fuel or idle time.** Choosing a pool for a whole slice would leave it stuck behind a backfill while
fuel piled up. A page that is overtaken is merged twice, which costs a few milliseconds.

**Slices of 256 MiB, each installed and committed by itself** (`store/state/compaction/merge.rs`). A slice ends inside a segment of each input.

| what to do with those segments | |
| --- | --- |
| cut only between partitions | A worker of a large cluster has eight, so a slice could be 20 GB. |
| give each run a lower bound | Every reader would have to honour it. |
| **write their rest as one small run** | Chosen. About a segment more for each input and slice, and no reader changes. |

A slice's output is a run of its own, and the runs of one merge are a *layer*. One growing run would have its whole list of segments written
again after each slice. A manifest lists the merges that are under way, so the next owner goes on with them. Without that, what was left of a merge
for dead rows would no longer look due, and after each recovery the first part would be merged again.

**Dead rows are bounded by a quarter in large arrangements,** where it was a half. That is four more rewrites of each row of a steady stream.

**The collector is a task of its own,** and lists a thousand objects a second. It shared the task that sends barriers.

## Why epochs grew dearer

`seamline bench --workers 2 --threads 2 --rows 50000000 --rate 50000 --standing 900 --scenario steady`. Between the first minute and the sixth the
epochs' threads went from about 90% of a core to 110%, and the profile kept its shape: 17% in searching blocks for keys, 11% in comparing rows
for the bounds of filters, 8% in unpacking heads. Each is paid once for every run that has the key. A new arrangement has a run or two, and
size tiers let that rise to fifteen or so, whoever reads it. But 45 top-N views search one shared index, so a run there costs 45 times as much.

**Merges that lookups call for: built, and removed** (`4e1705f`, `4d641a0`). Each run counted the keys that were looked up in it, and the smallest layers were
merged once the searches that this would have saved were worth the merge. We guessed that a search costs what merging a row does. With 900 views
the epochs' threads fell to 108% of a core, from 120 to 150% without the rule on the layout before; but the storing threads rose from 27% to 80%,
and staleness from 4.5 s to **7.9** (14.5 with `--variant retention`). So we tried other prices, side by side on a crowded machine, for 80 s of
`--workers 1 --threads 2 --rows 6000000 --rate 12500 --standing 300`:

| searches for each merged row | epochs, % of a core | storing, % | GB written |
| --- | --: | --: | --: |
| 1 | 32 | 31 | 6.4 |
| 8 | 44 | 19 | 2.5 |
| 32 | 48 | 14 | 1.6 |
| never | 41 | 10 | 1.4 |

The epochs' column is noisy, but no price beat doing nothing. So fewer runs do make epochs cheaper, and cost more than they save. **The growth is
explained, and not removed.** It is logarithmic in the state, now that large merges can't starve. The next thing to try is to search a shared index once for
all the views that read it, and a group's head once for both its old and its new value. No run of an hour has been made.

Without the rule (`467e93a`), 110 s of the 900 views on quiet cores had slowest barriers of 1.5 to 2.3 s and at most 4.9 s of staleness. That is no better than
before fuel, the paged layout and the new commit clock, when six minutes had 1.3 to 1.7 s and 4.3 s on another machine. Which of the three costs it is not known.

## One object for a commit: built, and removed

A manifest was appended to the object of its commit's rows, to halve the requests. Fourteen tests of damage then failed: a lost object of rows took the
last manifest with it, so a fault that should cost one table stopped the cluster for good. Now the manifest has its own object again, but is uploaded
at the same time as the rows. A commit makes two requests of each worker, and waits for one round trip where it waited for two or three.
Merges add their own: with 900 views a worker wrote 7 objects for each commit, most of them full, where it had written 10.

## Updates spread evenly over text keys

`seamline bench --variant scattered --workers 2 --threads 2 --rows 40000000 --rate 100000 --standing 30 --scenario steady --seconds 120`, one run each on quiet
machines. The slowest barrier was 1.3 s before and 0.9 s with fuel, and the most staleness 3.9 s and 3.4; the store ended at 4.1 GB and 3.1. With the paged
layout, and while the rule above was in, the eight new views were exact and the most staleness was 4.8 s. A sixth of the time goes to comparing strings.

## What still grows

Each commit's report names every object that its worker holds, which is about 10,000 for 160 GB. A trace is a list of runs that is copied for each
flow and epoch, with one run for each 256 MiB.
