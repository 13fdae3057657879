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

**Lookups call for merges too.** See below.

**The collector is a task of its own,** and lists a thousand objects a second. It shared the task that sends barriers.

## Why epochs grew dearer

`seamline bench --workers 2 --threads 2 --rows 50000000 --rate 50000 --standing 900 --scenario steady`. Between the first minute and the sixth the
epochs' threads went from about 90% of a core to 110%, and the profile kept its shape: 17% in searching blocks for keys, 11% in comparing rows
for the bounds of filters, 8% in unpacking heads. Each is paid once for every run that has the key. A new arrangement has a run or two, and
size tiers let that rise to fifteen or so, whoever reads it. But 45 top-N views search one shared index, so a run there costs 45 times as much.

So each run counts the keys that are looked up in it, and the smallest layers are merged once the searches that this would have saved outnumber
their rows. A table that only its own writes search never meets that rule.

## One object for a commit: built, and removed

A manifest was appended to the object of its commit's rows, to halve the requests. Fourteen tests of damage then failed: a lost object of rows took the
last manifest with it, so a fault that should cost one table stopped the cluster for good. Now the manifest has its own object again, but is uploaded
at the same time as the rows. A commit makes two requests of each worker, and waits for one round trip where it waited for two or three.
Merges add their own: with 900 views a worker wrote 7 objects for each commit, where it had written 10.

## What still grows

Each commit's report names every object that its worker holds, which is about 10,000 for 160 GB. A trace is a list of runs that is copied for each
flow and epoch, with one run for each 256 MiB.
