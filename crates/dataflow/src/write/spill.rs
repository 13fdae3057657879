//! Where an epoch's changes to tables are kept while they are made: in memory, or in the store if they are too large.
//!
//! A few bytes of keys may displace any amount of rows, and a stream or a source can't be refused. So changes are counted
//! as they come. Beyond twice [`Tuning::put_bytes`](crate::Tuning) they are *spilled*: written as runs, which their table
//! ingests in the same epoch. So a write is still whole at one commit. The table's readers can't be given such changes,
//! and trail instead: they take them from the backlog in bounded steps, as after a `TRUNCATE`.

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use seamline_core::{Partition, RelationId, Result};
use seamline_store::{Block, Bulk, Layout, RunWriter, Sorted, State, Trace};

use crate::Host;
use crate::graph::rows_of;
use crate::host::run_on;

/// Work that holds less than one part in this many of the limit is not to blame, even if it crosses the limit.
const BLAMELESS: usize = 64;

/// Changes, by the table that they are to.
pub(crate) type ByTable = BTreeMap<RelationId, Changed>;

/// Changes to this worker's partitions of one table.
#[derive(Default)]
pub(crate) struct Changed {
    /// Those in memory.
    pub held: Vec<Sorted>,
    /// Those in the store.
    pub spilled: Vec<Trace>,
    /// Whether all of the table's earlier rows go first, unread.
    pub truncates: bool,
    /// Whether the table's [stage](super::staging) comes with them.
    pub releases: bool,
    /// What a transaction sees beneath the table.
    pub layers: Layers,
}

/// What lies beneath a [delta](super::layers). Any other table has nothing there.
#[derive(Default)]
pub(crate) struct Layers {
    /// The tables, from the lowest.
    pub tables: Vec<RelationId>,
    /// Their rows, in the delta's layout.
    pub traces: Vec<Trace>,
    /// How many of them the transaction has come to.
    pub(super) added: usize,
}

impl Layers {
    /// Those that the transaction sees so far.
    pub fn added(&self) -> &[Trace] {
        &self.traces[..self.added]
    }
}

impl Changed {
    /// The table after these changes.
    pub fn applied_to(&self, before: &Trace) -> Trace {
        let before = if self.truncates { &before.blank() } else { before };
        self.held
            .iter()
            .fold(before.plus(&[self.layers.added(), &self.spilled].concat()), |trace, rows| trace.with(rows))
    }

    /// Whether the table's readers can't be given them in an epoch.
    pub fn is_bulk(&self) -> bool {
        !self.spilled.is_empty() || self.truncates || self.releases
    }

    pub fn extend(&mut self, other: Self) {
        self.held.extend(other.held);
        self.spilled.extend(other.spilled);
    }

    /// The number of rows, whatever their weights.
    pub fn rows(&self) -> u64 {
        self.held.iter().map(|it| it.len() as u64).chain(self.spilled.iter().map(Trace::stored_rows)).sum()
    }

    fn held_bytes(&self) -> usize {
        self.held.iter().map(Sorted::bytes).sum()
    }
}

/// Counts what the changes of one epoch's puts hold on one worker. Clones share the count.
#[derive(Clone)]
pub(super) struct Spill {
    writer: RunWriter,
    held_bytes: Arc<AtomicUsize>,
    max_bytes: usize,
}

impl Spill {
    pub fn new(host: &Host, state: &State) -> Self {
        Self {
            writer: state.run_writer().for_spills(),
            held_bytes: Arc::default(),
            max_bytes: 2 * host.tuning.put_bytes,
        }
    }

    /// Adds a `part` to some changes, and spills them if too much is held.
    pub async fn add(&self, layout: &Arc<Layout>, changed: &mut Changed, part: Sorted) -> Result<()> {
        let all_bytes = self.held_bytes.fetch_add(part.bytes(), Relaxed) + part.bytes();
        changed.held.push(part);
        if all_bytes > self.max_bytes && changed.held_bytes() > self.max_bytes / BLAMELESS {
            self.write(layout, changed).await?;
        }
        Ok(())
    }

    /// Makes room for another pass. It spills the tables whose readers will trail anyway, and then the largest.
    pub async fn make_room(&self, host: &Host, state: &State, changes: &mut ByTable) -> Result<()> {
        let mut tables = Vec::from_iter(changes.iter_mut().filter(|(_, changed)| !changed.held.is_empty()));
        tables.sort_by_cached_key(|(_, changed)| (!changed.spilled.is_empty(), changed.held_bytes()));
        while let Some((&table, changed)) = tables.pop()
            && (!changed.spilled.is_empty() || self.held_bytes.load(Relaxed) > self.max_bytes)
        {
            let (this, layout, mut taken) = (self.clone(), state.trace(rows_of(table)).layout().clone(), take(changed));
            let writing = async move { this.write(&layout, &mut taken).await.map(|()| taken) };
            *changed = run_on(&host.foreground, writing).await?;
        }
        Ok(())
    }

    async fn write(&self, layout: &Arc<Layout>, changed: &mut Changed) -> Result<()> {
        let bytes = changed.held_bytes();
        let blocks = take(&mut changed.held).into_iter().map(|part| Block::pack(&part)).collect();
        let shards = Vec::from_iter(std::iter::once(0..Partition::MAX));
        changed.spilled.extend(self.writer.write(vec![Bulk { layout: layout.clone(), blocks, shards }]).await?);
        // Merging parts may have changed their size a little since they were counted.
        self.held_bytes.update(Relaxed, Relaxed, |held| held.saturating_sub(bytes));
        Ok(())
    }
}
