//! The bundle log: a write-ahead log for the arrangements that epochs only append to, such as most views' pending totals.
//!
//! An epoch's [bundles](crate::Bundle) for them are not taken apart. They become one [record](crate::trace::record), which its commit
//! stores and lists. Every few commits a task *folds* all records: it sorts their keys together, and writes one run for each
//! arrangement. Whoever reads an arrangement meanwhile unpacks just that one's rows, once for each record.
//!
//! > **Invariant.** An arrangement is the sum of its runs and of its [`Logged`] rows. Both lie under its one lock, under which a fold
//! > swaps the one for the other, and a flush lists both.
//!
//! A record is folded only once the manifest of its own commit is stored, so no manifest has rows of a later epoch.
//! The log's size is bounded: when it is full, epochs append runs as they do to any other arrangement.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use futures::future::try_join_all;
use parking_lot::Mutex;
use seamline_core::{Epoch, Partition, Result};

use super::writer::{Errand, Input, Writer};
use super::{Arrangement, Shared, State};
use crate::read::logged::load;
use crate::trace::record::{self, Contents, Record, run_within};
use crate::trace::run::{Place, Run};
use crate::{ArrangementId, Bundle, Key, Layout, Tally, Trace, retry};

/// One arrangement may have the log's bytes over this in it, unpacked. That bounds what a read of it unpacks.
const ARRANGEMENT_DIVISOR: u64 = 32;
/// How many arrangements a fold unpacks before it writes them, which bounds its memory to the log's bytes.
const FOLDED_AT_ONCE: usize = ARRANGEMENT_DIVISOR as usize;

/// How large the bundle log gets.
#[derive(Clone, Copy, Debug)]
pub struct LogSizes {
    /// The commits after which a record is folded. A read visits a run in memory for each.
    pub commits: usize,
    /// The most bytes of bundles in the log. It is folded early once it has half of that.
    pub bytes: u64,
    /// The fewest arrangements that a record is written for. Fewer cost as little as runs, which are quicker to read.
    pub min_arrangements: usize,
}

impl Default for LogSizes {
    fn default() -> Self {
        Self { commits: 8, bytes: 64 << 20, min_arrangements: 16 }
    }
}

/// A record, as its worker has it.
pub(super) struct Entry {
    /// The number of the first checkpoint that lists it, and its place among the worker's records.
    position: (usize, usize),
    /// Those of an inherited record are missing for as long as it can't be read.
    contents: Arc<OnceLock<Contents>>,
    kept: Option<BTreeSet<Partition>>,
    typical: Tally,
    /// Its run, once that is written.
    run: OnceLock<Arc<Run>>,
    /// What the last manifest had of it. While that stays true, so does the pointer.
    listed: Mutex<Option<Arc<Record>>>,
}

/// One arrangement's rows in one record.
#[derive(Clone)]
pub(super) struct Logged {
    entry: Arc<Entry>,
    id: ArrangementId,
    pub tally: Tally,
}

/// A worker's records that have yet to be folded, oldest first.
#[derive(Default)]
pub(super) struct Log {
    /// Each with the bytes of its bundles.
    entries: Vec<(Arc<Entry>, u64)>,
    /// How many it has ever had.
    count: usize,
}

impl Log {
    fn bytes(&self) -> u64 {
        self.entries.iter().map(|(_, bytes)| bytes).sum()
    }

    fn push(&mut self, checkpoint: usize, kept: Option<BTreeSet<Partition>>, typical: Tally, bytes: u64) -> Arc<Entry> {
        let (contents, run, listed) = Default::default();
        let entry = Arc::new(Entry { position: (checkpoint, self.count), contents, kept, typical, run, listed });
        self.count += 1;
        self.entries.push((entry.clone(), bytes));
        entry
    }

    fn entries(&self) -> impl Iterator<Item = Arc<Entry>> {
        self.entries.iter().map(|(entry, _)| entry.clone())
    }
}

impl Logged {
    /// Its rows as a run, unless they come to nothing.
    pub fn run(&self, layout: &Layout) -> Option<Arc<Run>> {
        match self.entry.contents.get() {
            Some(contents) => contents.run_of(self.id, layout, self.entry.kept.as_ref()),
            None => Some(Arc::new(self.entry.unreadable_run())),
        }
    }
}

impl Entry {
    /// Stands for an arrangement's rows in an inherited record that can't be read. Reading it fails as reading the record has.
    fn unreadable_run(&self) -> Run {
        let mut run = Run::clone(self.run.get().expect("an inherited record is stored"));
        for entry in &mut run.entries {
            entry.kept.clone_from(&self.kept);
            if let Place::Stored(segment) = &mut entry.place {
                // If the object is put back, the record must not be taken for rows of the arrangement.
                segment.extent.checksum = !segment.extent.checksum;
            }
        }
        Run { unheld: OnceLock::new(), ..run }
    }

    async fn load(&self, shared: &Shared) -> Result<()> {
        load(&shared.objects.store, self.run.get().expect("it is stored"), &self.contents).await
    }
}

impl State {
    /// Whether the log has room for a record of so many `bytes`, and that pays for so many `arrangements`.
    pub fn log_takes(&self, arrangements: usize, bytes: usize) -> bool {
        let sizes = self.shared.objects.sizes.log;
        arrangements >= sizes.min_arrangements && self.shared.log.lock().bytes() + bytes as u64 <= sizes.bytes
    }

    /// Whether an arrangement's `changes` may be logged. Nobody must need them by epoch, nor on other workers.
    pub fn may_log(&self, id: ArrangementId, changes: Tally) -> bool {
        let arrangement = self.arrangement(id);
        let logged = arrangement.runs.lock().logged.iter().fold(changes, |sum, logged| sum + logged.tally);
        logged.unpacked_bytes <= self.shared.objects.sizes.log.bytes / ARRANGEMENT_DIVISOR
            && !self.backlogs.contains_key(&id)
            && !arrangement.layout.is_replicated()
    }

    /// Adds an epoch's `bundles` to the arrangements that have `tallies`. Their rows for any others don't count.
    pub fn log(&mut self, epoch: Epoch, bundles: Vec<Bundle>, tallies: BTreeMap<ArrangementId, Tally>) {
        let Some(max_sum) = tallies.values().map(|tally| tally.max_sum).max() else { return };
        let (all, count) = (tallies.values().fold(Tally::default(), |sum, &it| sum + it), tallies.len() as u64);
        let typical =
            Tally { rows: all.rows.div_ceil(count), unpacked_bytes: all.unpacked_bytes.div_ceil(count), max_sum };
        let (checkpoint, bytes) = (self.shared.objects.checkpoints.borrow().end, Bundle::bytes_of(&bundles) as u64);
        let entry = self.shared.log.lock().push(checkpoint, None, typical, bytes);
        entry.contents.get_or_init(|| Contents::new(bundles));
        for (id, tally) in tallies {
            assert!(!self.backlogs.contains_key(&id), "{id:?} is logged past its backlog");
            self.arrangement(id).runs.lock().logged.push(Logged { entry: entry.clone(), id, tally });
            self.last_changes.insert(id.relation, epoch);
        }
    }

    /// Takes over the partitions `kept` of an earlier owner's `record`.
    pub(super) fn adopt_record(&self, record: &Record, kept: &BTreeSet<Partition>) {
        let kept = record.kept.as_ref().map_or_else(|| kept.clone(), |theirs| theirs & kept);
        if kept.is_empty() || record.ids.is_empty() {
            return;
        }
        let entry = self.shared.log.lock().push(0, Some(kept), record.typical, record.run.packed_bytes());
        entry.run.get_or_init(|| self.shared.objects.held_copy(&record.run));
        for &id in &record.ids {
            self.arrangement(id).runs.lock().logged.push(Logged { entry: entry.clone(), id, tally: record.typical });
        }
    }

    /// Reads the records that it has [adopted](Self::adopt). Until then, their arrangements can't be read. The same goes for a record
    /// that is damaged, for as long as it is.
    pub async fn read_log(&self) -> Result<()> {
        let entries = Vec::from_iter(self.shared.log.lock().entries());
        let read = async |entry: &Arc<Entry>| match retry(|| entry.load(&self.shared)).await {
            Err(error) if error.is_damage() => {
                tracing::error!(%error, "a record of the bundle log can't be read");
                Ok(())
            }
            outcome => outcome,
        };
        try_join_all(entries.iter().map(read)).await.map(drop)
    }
}

/// Writes the records that are new in the `checkpoint` with this number.
pub(super) async fn write(shared: &Shared, writer: &mut Writer<'_>, checkpoint: usize) -> Result<()> {
    let entries = Vec::from_iter(shared.log.lock().entries());
    for entry in entries.iter().filter(|entry| entry.position.0 == checkpoint && entry.run.get().is_none()) {
        let block = entry.contents.get().expect("a record of this worker's").pack();
        let mut run = writer.write_block(&record::LAYOUT, block).await?;
        (run.entries[0].bounds, run.highest) = (Key::everything(), None);
        entry.run.get_or_init(|| Arc::new(run));
    }
    Ok(())
}

/// The records of one manifest, as its arrangements are listed in order. It holds their objects.
#[derive(Default)]
pub(super) struct Listing(BTreeMap<(usize, usize), (Arc<Entry>, Vec<ArrangementId>)>);

impl Listing {
    /// Notes those of an arrangement's `logged` rows that belong to the `checkpoint` with this number. Returns whether any do.
    pub fn add(&mut self, logged: &[Logged], checkpoint: usize) -> bool {
        let due = &logged[..logged.partition_point(|logged| logged.entry.position.0 <= checkpoint)];
        for Logged { entry, id, .. } in due {
            self.0.entry(entry.position).or_insert_with(|| (entry.clone(), Vec::new())).1.push(*id);
        }
        !due.is_empty()
    }

    pub fn records(&self) -> Vec<Arc<Record>> {
        let record = |(entry, ids): &(Arc<Entry>, Vec<ArrangementId>)| {
            let mut listed = entry.listed.lock();
            listed.take_if(|record| record.ids != *ids);
            let new = || {
                let (run, kept) = (entry.run.get().expect("it is written").unheld(), entry.kept.clone());
                Record { run, ids: ids.clone(), kept, typical: entry.typical, contents: entry.contents.clone() }
            };
            listed.get_or_insert_with(|| Arc::new(new())).clone()
        };
        self.0.values().map(record).collect()
    }
}

/// The task that folds records once they are due.
pub(super) async fn run(shared: Arc<Shared>) -> Result<()> {
    let (mut stored, sizes, mut folded_at) = (shared.stored.subscribe(), shared.objects.sizes.log, 0);
    while stored.changed().await.is_ok() {
        let durable = shared.objects.checkpoints.borrow().start;
        let (mut entries, bytes) = {
            let log = shared.log.lock();
            (Vec::from_iter(log.entries().filter(|entry| entry.position.0 < durable)), log.bytes())
        };
        // One that the last fold couldn't read is tried again as if it were new.
        let is_old = entries.first().is_some_and(|oldest| oldest.position.0.max(folded_at) + sizes.commits <= durable);
        if is_old || bytes >= sizes.bytes / 2 && durable > folded_at && !entries.is_empty() {
            for entry in &entries {
                let _ = entry.load(&shared).await;
            }
            entries.retain(|entry| entry.contents.get().is_some());
            fold(&shared, &entries).await?;
            folded_at = durable;
        }
    }
    Ok(())
}

/// Swaps all rows in some records for one run in each of their arrangements.
async fn fold(shared: &Shared, entries: &[Arc<Entry>]) -> Result<()> {
    let place_of = |logged: &Logged| entries.binary_search_by_key(&logged.entry.position, |it| it.position).ok();
    let (mut targets, mut ids) = (BTreeMap::<_, Arc<Arrangement>>::new(), vec![Vec::new(); entries.len()]);
    let arrangements = shared.arrangements.lock().clone();
    for (&id, arrangement) in arrangements.iter() {
        for place in arrangement.runs.lock().logged.iter().filter_map(place_of) {
            ids[place].push(id);
            targets.entry(id).or_insert_with(|| arrangement.clone());
        }
    }

    // A view that is replaced keeps its name, so bundles of one name may differ in their keys from one record to another.
    let mut groups = BTreeMap::<_, Vec<(Layout, Vec<Bundle>)>>::new();
    for (entry, ids) in entries.iter().zip(&ids) {
        for bundle in &entry.contents.get().expect("it has been read").bundles {
            let [Some(bundle), _] = bundle.split(|id| ids.binary_search(&id).ok().map(|_| id)) else { continue };
            let layout = targets[&bundle.ids().next().expect("it has rows")].layout.without_sums();
            let alike = groups.entry((bundle.name, &entry.kept)).or_default();
            match alike.iter_mut().find(|(keys, _)| *keys == layout) {
                Some((_, bundles)) => bundles.push(bundle),
                None => alike.push((layout, vec![bundle])),
            }
        }
        tokio::task::yield_now().await;
    }

    let (store, mut writer) = (&shared.objects.store, shared.objects.writer(Errand::Merge));
    let mut written = BTreeMap::<_, Vec<Run>>::new();
    for ((_, kept), alike) in groups {
        for (_, bundles) in alike {
            let mut merged = Bundle::merge(&bundles, |id| &targets[&id].layout).peekable();
            while merged.peek().is_some() {
                let (mut ids, mut inputs) = (Vec::new(), Vec::new());
                for (id, rows) in merged.by_ref().take(FOLDED_AT_ONCE) {
                    let trace = targets[&id].trace(Vec::from_iter(run_within(rows, kept.as_ref())));
                    let is_probed = trace.layout.first_sum() == trace.layout.types().len();
                    ids.push(id);
                    inputs.push(Input { is_probed, ..trace.into() });
                    tokio::task::coop::consume_budget().await;
                }
                let runs = writer.write(store, inputs).await?;
                ids.into_iter().zip(runs).for_each(|(id, run)| written.entry(id).or_default().extend(run));
                tokio::task::yield_now().await;
            }
        }
    }
    writer.finish().await?;

    for (id, arrangement) in targets {
        let (runs, new) = (&mut *arrangement.runs.lock(), written.remove(&id).unwrap_or_default());
        shared.objects.fuel.earn(new.iter().map(|run| run.size.unpacked_bytes).sum());
        runs.logged.retain(|logged| place_of(logged).is_none());
        runs.stored.extend(new.into_iter().map(Arc::new));
    }
    shared.log.lock().entries.retain(|(entry, _)| !entries.iter().any(|folded| Arc::ptr_eq(folded, entry)));
    let runs = entries.iter().filter_map(|entry| entry.run.get().cloned()).collect();
    shared.replaced.add(&[Trace::new(record::LAYOUT.clone(), runs)]);
    shared.stored.send_replace(());
    Ok(())
}
