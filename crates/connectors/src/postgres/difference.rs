//! The difference between a table's stored rows and a new copy of them, so that its views see only that.
//!
//! It is a grace hash join. Stored rows count -1 and copied ones +1. Both are hash-partitioned by key into scratch space, and each
//! partition is then consolidated in memory, where equal rows cancel. So it needs space for both copies, and memory for one
//! partition of them.

use std::collections::BTreeMap;
use std::iter::repeat_n;
use std::mem::take;
use std::path::Path;

use futures::{StreamExt, TryStreamExt, stream};
use seamline_core::cluster::{Read, Snapshot};
use seamline_core::expr::Selection;
use seamline_core::source_writer::Batch;
use seamline_core::write::{Put, Write};
use seamline_core::{Changes, Partition, RelationId, Result};
use seamline_sql::Target;
use seamline_store::{Layout, Sorted};

use super::scratch::{Entry, Scratch};
use crate::job::Job;

/// The number of partitions. With this many, a table of 50 GB takes about 100 MB of memory.
const PARTITIONS: usize = 1024;
/// The bytes of rows that are buffered before they are partitioned and written, which gives extents of about 16 KiB.
const BUFFER_BYTES: usize = 16 << 20;
/// The bytes of rows in one admitted batch.
const BATCH_BYTES: usize = 2 << 20;
/// The extents that are read at once, as each may take a request to the bucket.
const CONCURRENT_READS: usize = 32;

/// One table's difference, while it is gathered.
pub struct Difference {
    table: RelationId,
    layout: Layout,
    buffer: Vec<Changes>,
    buffered_bytes: usize,
    file: Scratch,
    extents: BTreeMap<Partition, Vec<Entry>>,
}

impl Difference {
    /// Starts with the removal of all rows that the table has at `snapshot`.
    pub async fn from_stored(target: &Target, snapshot: &dyn Snapshot, job: &Job, folder: &Path) -> Result<Self> {
        let types = target.relation.columns.iter().map(|column| column.data_type.clone()).collect();
        let columns = Vec::from_iter(0..target.relation.columns.len());
        let key = if target.relation.is_bag() { &columns } else { target.key() };
        let mut difference = Self {
            table: target.table,
            layout: Layout::new(types, key, &[]),
            buffer: Vec::new(),
            buffered_bytes: 0,
            file: Scratch::new(job, folder),
            extents: BTreeMap::new(),
        };
        let read = Read { relation: target.table, selection: Selection::default(), columns };
        let mut batches = stream::iter(snapshot.read_unchecked(read).await?).flatten();
        while let Some(rows) = batches.try_next().await? {
            difference.add(Changes::of(&rows, -1)).await?;
        }
        Ok(difference)
    }

    /// Adds rows: at +1, those of the new copy.
    pub async fn add(&mut self, rows: Changes) -> Result<()> {
        self.buffered_bytes += rows.bytes();
        self.buffer.push(rows);
        if self.buffered_bytes >= BUFFER_BYTES { self.spill().await } else { Ok(()) }
    }

    async fn spill(&mut self) -> Result<()> {
        if !self.buffer.is_empty() {
            let rows = Sorted::new(&self.layout, &Changes::concat(&take(&mut self.buffer)), PARTITIONS);
            for (partition, range) in rows.stretches(|partition| partition) {
                let extent = self.file.append(&rows.changes().slice(range)).await?;
                self.extents.entry(partition).or_default().push(extent);
            }
        }
        self.buffered_bytes = 0;
        Ok(())
    }

    /// Admits the writes that turn the stored rows into the copied ones. Returns how many rows those add or remove.
    pub async fn apply(mut self, job: &Job) -> Result<usize> {
        self.spill().await?;
        let (mut writes, mut bytes, mut count) = (Vec::new(), 0, 0);
        for extents in take(&mut self.extents).into_values() {
            let reads = Vec::from_iter(extents.iter().map(|extent| self.file.read::<Changes>(extent)));
            let parts: Vec<_> = stream::iter(reads).buffered(CONCURRENT_READS).try_collect().await?;
            let net = Sorted::new(&self.layout, &Changes::concat(&{ parts }), PARTITIONS);
            let (net, mut picks) = (net.changes(), Vec::new());
            let sizes = net.row_bytes();
            for row in in_write_order(net) {
                picks.push(row);
                (bytes, count) = (bytes + sizes[row as usize], count + 1);
                if bytes >= BATCH_BYTES {
                    writes.push(self.put(net, take(&mut picks)));
                    drop(job.admit(Batch { writes: take(&mut writes), offsets: Vec::new() }).await?);
                    bytes = 0;
                }
            }
            writes.extend((!picks.is_empty()).then(|| self.put(net, picks)));
        }
        job.admit(Batch { writes, offsets: Vec::new() }).await.map(|_| count)
    }

    fn put(&self, net: &Changes, picks: Vec<u32>) -> Write {
        let rows = net.take(&picks.into());
        let deletes = rows.weights.iter().map(|&weight| weight < 0).collect();
        Write::Put(Put { deletes, ..Put::new(self.table, rows.to_batch()) })
    }
}

/// The index of each row, as often as its weight says. Deletions go first, since a deletion removes whatever has its key.
fn in_write_order(net: &Changes) -> impl Iterator<Item = u32> {
    let with_sign = |sign: i64| {
        (0..).zip(net.weights.iter()).flat_map(move |(row, weight)| repeat_n(row, (weight * sign).max(0) as usize))
    };
    with_sign(-1).chain(with_sign(1))
}
