# The state store

## The problem

One store must serve a backfill's scans, an epoch's lookups, checkpoints and moves between workers. Before building,
we compared formats on a 20M-row table with six newer runs, on one core:

| format | bytes a row | scan, M rows/s | skewed lookups, k/s | encode, M rows/s |
| --- | --: | --: | --: | --: |
| RocksDB | 32 | 4.1 | 266 | |
| fjall | 27 | 4.5 | 265 | |
| Parquet, plain | 37 | 66 | 289 | 8 |
| Parquet, delta | 11 | 61 | 208 | 11 |
| Arrow IPC, lz4 | 28 | 74 | 26 | 11 |
| **Arrow IPC, raw** | 46 | 409 | 661 | 23 |
| bit-packed, our own | 13 | 199 | 1,771 | 31 |

Row stores scan 15 to 100 times slower, and any codec ruins lookups. Raw IPC is the fastest library format on every
count, at three to four times the size. We started with it, behind one module, and have since moved to packing:
see [backfill-speed.md](backfill-speed.md).

## Decisions

**Weighted runs, not newest-wins.** A scan then needs no merge: a row and its retraction both flow on, and cancel
downstream. That measured 2.2 times faster than the best merge, for 4% more bytes.

**Sums are columns that add like the weight.** An aggregate's state is then an ordinary arrangement, written blind, and
combining before the exchange is just the sort that every batch gets. A hot group costs one row an epoch. Floats are
summed as sparse vectors of integers, so nothing drifts.

**Runs are flushed early, and a commit only names them.** A backfill makes hundreds of megabytes a second. If that
waited for the commit's epoch, so would everyone's freshness.

**One primitive, the sort.** Merging, adding up and finding the last write are all a sort of packed digits
(`store/src/order/sort.rs`), which reads later columns only for rows that are still tied.

**Our own key bytes, not `arrow-row`.** Keys are stored, as positions and block bounds, and `arrow-row` doesn't promise
a stable encoding. It also can't encode a single row cheaply, which a binary search needs. Ours is 25 lines, and
`arrow-row` is the reference that it is tested against.

**The cache is never trusted.** Checksums live in the manifest, and a block is checked once, before its first use. A
stale, damaged or foreign cache folder is then no special case. (Once was not enough: it is now [checked on every read](paged-storage.md).) We thought of hard links for the folder store, to save
a copy, and dropped it: damage to a node's folder would then reach committed data.

**A moved partition is a mask on the old owner's blocks,** so a change of ownership reads no rows. A first draft masked
every partition that a worker didn't own, which would have filtered, and so copied, nearly every block on every lookup.
The mask now lists only partitions that the block may really have and that have left.

## Known costs

- A block takes about 100 bytes in a manifest, or in a long run's listing ([scale](scale.md)).
- With the folder store, every object is written twice: to the store and to the cache.
