//! The write-ahead log (WAL): what many views' arrangements get in an epoch is stored once, and not as a run for each.
//!
//! An epoch's small blocks become one [record](crate::trace::record), which its commit stores and lists. So do its
//! [bundles](crate::Bundle) for the arrangements that it doesn't read, which are not even taken apart. Every few commits a task
//! *folds* all records, as an LSM tree flushes its memtable: it writes one run for each arrangement, and sorts the bundles' keys
//! once for all of them. Whoever reads an arrangement meanwhile gets a run in memory for each record.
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
use seamline_core::{Epoch, Error, Partition, RelationId, Result};

use super::writer::{Errand, Input, Writer};
use super::{Arrangement, Shared, State};
use crate::read::logged::load;
use crate::trace::record::{self, Contents, Record, run_within};
use crate::trace::run::Run;
use crate::{ArrangementId, Block, Bundle, Key, Layout, Tally, Trace, retry};

/// The largest block that is logged, in packed bytes, if a flush wouldn't cut it either. The rows of a larger one cost more than a run
/// does, so they would gain little, and would have the log folded early.
const MAX_BLOCK_BYTES: usize = 4 << 10;
/// One arrangement may have the log's bytes over this in it, unpacked. That bounds what a read of it unpacks.
const ARRANGEMENT_DIVISOR: u64 = 32;
/// How many arrangements a fold unpacks before it writes them, which bounds its memory to the log's bytes.
const FOLDED_AT_ONCE: usize = ARRANGEMENT_DIVISOR as usize;

/// How large the WAL gets.
#[derive(Clone, Copy, Debug)]
pub struct WalSizes {
    /// The commits, or the records if those come sooner, after which a record is folded. A read visits a run in memory for each.
    pub commits: usize,
    /// The most bytes in the log. It is folded early once it has half of that.
    pub bytes: u64,
    /// The fewest arrangements that a record is written for. As runs, fewer cost a commit under 5 ms, and are quicker to read.
    pub min_arrangements: usize,
}

impl Default for WalSizes {
    fn default() -> Self {
        Self { commits: 8, bytes: 64 << 20, min_arrangements: 64 }
    }
}

/// A record, as its worker has it.
#[derive(Default)]
pub(super) struct Entry {
    /// The number of the first checkpoint that lists it, and its place among the worker's records.
    position: (usize, usize),
    is_inherited: bool,
    /// Its rows. An inherited record gets them from [`State::read_wal`].
    contents: Arc<OnceLock<Contents>>,
    kept: Option<BTreeSet<Partition>>,
    typical: Tally,
    /// About what its contents take in memory.
    bytes: u64,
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
    /// Its run, if it came as just one block.
    run: Option<Arc<Run>>,
}

/// A worker's records that have yet to be folded.
#[derive(Default)]
pub(super) struct Wal {
    /// Oldest first.
    entries: Vec<Arc<Entry>>,
    /// How many it has ever had.
    count: usize,
}

impl Wal {
    fn bytes(&self) -> u64 {
        self.entries.iter().map(|entry| entry.bytes).sum()
    }

    fn push(&mut self, checkpoint: usize, entry: Entry) -> Arc<Entry> {
        let entry = Arc::new(Entry { position: (checkpoint, self.count), ..entry });
        self.count += 1;
        self.entries.push(entry.clone());
        entry
    }
}

impl Logged {
    /// Its rows as a run, unless they come to nothing.
    pub fn run(&self, layout: &Layout) -> Option<Arc<Run>> {
        self.run.clone().or_else(|| self.entry.contents().run_of(self.id, layout, self.entry.kept.as_ref()))
    }
}

impl Entry {
    fn contents(&self) -> &Contents {
        self.contents.get().expect("a record is read or dropped as soon as it is adopted")
    }
}

impl State {
    /// Whether the log has room for a record of so many `bytes`, and that pays for so many `arrangements`.
    pub fn wal_takes(&self, arrangements: usize, bytes: usize) -> bool {
        let sizes = self.shared.objects.sizes.wal;
        arrangements >= sizes.min_arrangements && self.shared.wal.lock().bytes() + bytes as u64 <= sizes.bytes
    }

    /// Whether an arrangement has room in the log for these `changes`, and nobody needs them by epoch.
    pub fn may_log(&self, id: ArrangementId, changes: Tally) -> bool {
        self.has_room(id, &self.arrangement(id), changes)
    }

    fn has_room(&self, id: ArrangementId, arrangement: &Arrangement, changes: Tally) -> bool {
        let (sizes, logged) = (self.shared.objects.sizes.wal, &arrangement.runs.lock().logged);
        let all = logged.iter().fold(changes, |sum, logged| sum + logged.tally);
        all.unpacked_bytes <= sizes.bytes / ARRANGEMENT_DIVISOR
            && logged.iter().filter(|logged| !logged.entry.is_inherited).count() < 2 * sizes.commits
            && !self.backlogs.contains_key(&id)
    }

    /// Adds an epoch's changes to arrangements that could be built again: `bundles` to those that have `tallies`, and `blocks`.
    /// The bundles' rows for any others don't count. Blocks that the log doesn't take are [appended](Self::append).
    pub fn log(
        &mut self,
        epoch: Epoch,
        (bundles, mut tallies): (Vec<Bundle>, BTreeMap<ArrangementId, Tally>),
        mut blocks: Vec<(ArrangementId, Block)>,
    ) {
        // These have got their backlogs since the bundles were set aside.
        let past_backlogs = Vec::from_iter(tallies.extract_if(.., |id, _| self.backlogs.contains_key(id)));
        for (id, _) in past_backlogs {
            let rows = Bundle::extract(
                bundles.iter().filter(|it| it.ids().any(|of| of == id)),
                id,
                &self.arrangement(id).layout,
            );
            self.append(id, epoch, Block::pack(&rows));
        }

        let max_block_bytes = MAX_BLOCK_BYTES.min(2 * self.shared.objects.sizes.packed_block_bytes);
        let (mut small, mut bytes) = (Vec::new(), Bundle::bytes_of(&bundles));
        blocks.retain(|(id, block)| {
            let arrangement = self.arrangement(*id);
            let tally = Tally::of(block, &arrangement.layout);
            let is_small = block.rows() > 0 && block.bytes().len() <= max_block_bytes;
            let is_logged = is_small && self.has_room(*id, &arrangement, tally);
            small.extend(is_logged.then(|| (*id, block.clone(), tally)));
            !is_logged
        });
        let small_bytes: usize = small.iter().map(|(_, block, _)| block.bytes().len()).sum();
        match self.wal_takes(tallies.len() + small.len(), bytes + small_bytes) {
            true => bytes += small_bytes,
            false => blocks.extend(small.drain(..).map(|(id, block, _)| (id, block))),
        }
        blocks.into_iter().for_each(|(id, block)| self.append(id, epoch, block));

        let mut parts = BTreeMap::from_iter(tallies.into_iter().map(|(id, tally)| (id, (tally, None))));
        for (id, block, tally) in &small {
            let alone = || (*tally, Some(Arc::new(Run::in_memory(block.clone()))));
            parts.entry(*id).and_modify(|part| *part = (part.0 + *tally, None)).or_insert_with(alone);
        }
        let Some(max_sum) = parts.values().map(|(tally, _)| tally.max_sum).max() else { return };
        let (all, count) = (parts.values().fold(Tally::default(), |sum, (tally, _)| sum + *tally), parts.len() as u64);
        let typical =
            Tally { rows: all.rows.div_ceil(count), unpacked_bytes: all.unpacked_bytes.div_ceil(count), max_sum };
        let contents = Contents::new(bundles, small.into_iter().map(|(id, block, _)| (id, block)).collect());
        let entry = Entry { contents: Arc::new(contents.into()), typical, bytes: bytes as u64, ..Entry::default() };
        let checkpoint = self.shared.objects.checkpoints.borrow().end;
        let entry = self.shared.wal.lock().push(checkpoint, entry);
        for (id, (tally, run)) in parts {
            self.arrangement(id).runs.lock().logged.push(Logged { entry: entry.clone(), id, tally, run });
            self.last_changes.insert(id.relation, epoch);
        }
    }

    /// Takes over an earlier owner's `record`: the partitions `kept`, unless those are all that it had, and its replicated
    /// arrangements if it `has_replicas`.
    pub(super) fn adopt_record(&self, record: &Record, kept: Option<&BTreeSet<Partition>>, has_replicas: bool) {
        let kept = match (&record.kept, kept) {
            (Some(theirs), Some(ours)) => Some(theirs & ours),
            (theirs, ours) => theirs.as_ref().or(ours).cloned(),
        };
        let has_partitions = kept.as_ref().is_none_or(|kept| !kept.is_empty());
        let mut targets = Vec::from_iter(record.ids.iter().map(|&id| (id, self.arrangement(id))));
        targets.retain(|(_, it)| if it.layout.is_replicated() { has_replicas } else { has_partitions });
        if targets.is_empty() {
            return;
        }
        let (run, bytes) = (self.shared.objects.held_copy(&record.run).into(), record.run.packed_bytes());
        let entry = Entry { is_inherited: true, kept, typical: record.typical, bytes, run, ..Entry::default() };
        let entry = self.shared.wal.lock().push(0, entry);
        for (id, arrangement) in targets {
            arrangement.runs.lock().logged.push(Logged { entry: entry.clone(), id, tally: record.typical, run: None });
        }
    }

    /// Reads the records that it has [adopted](Self::adopt), which must precede any other use of their arrangements.
    ///
    /// Nothing can stand for rows that are unknown. So a damaged record is dropped, and the relations that have rows in it are
    /// [removed](Self::remove). Returns those, each with the damage.
    pub async fn read_wal(&mut self) -> Result<BTreeMap<RelationId, Error>> {
        let (entries, store) = (self.shared.wal.lock().entries.clone(), &self.shared.objects.store);
        let read = async |entry: &Arc<Entry>| match retry(|| {
            load(store, entry.run.get().expect("it is stored"), &entry.contents)
        })
        .await
        {
            Err(error) if error.is_damage() => {
                tracing::error!(%error, "a record of the write-ahead log can't be read");
                Ok(Some((entry.position, error)))
            }
            outcome => outcome.map(|()| None),
        };
        let damaged = BTreeMap::from_iter(try_join_all(entries.iter().map(read)).await?.into_iter().flatten());
        let mut lost = self.with_stored_stand_ins();
        for (id, arrangement) in self.shared.arrangements.lock().clone().iter() {
            let error = arrangement.runs.lock().logged.iter().find_map(|logged| damaged.get(&logged.entry.position));
            lost.extend(error.map(|error| (id.relation, error.clone())));
        }
        lost.keys().for_each(|&relation| self.remove(relation));
        self.shared.wal.lock().entries.retain(|entry| !damaged.contains_key(&entry.position));

        // One arrangement's large sums would otherwise be taken for those of all.
        let tally = |entry: &Arc<Entry>| Some((entry.position, Bundle::tally(&entry.contents.get()?.bundles)));
        let bundled = BTreeMap::from_iter(entries.iter().filter_map(tally));
        for arrangement in self.shared.arrangements.lock().clone().values() {
            for Logged { entry, id, tally, .. } in &mut arrangement.runs.lock().logged {
                let of_blocks = entry.contents().blocks_of(*id).map(|block| Tally::of(block, &arrangement.layout));
                let of_bundles = bundled[&entry.position].get(id).copied().unwrap_or_default();
                *tally = of_blocks.fold(of_bundles, |sum, it| sum + it);
            }
        }
        Ok(lost)
    }
}

/// Writes the records that are new in the `checkpoint` with this number.
pub(super) async fn write(shared: &Shared, writer: &mut Writer<'_>, checkpoint: usize) -> Result<()> {
    let entries = shared.wal.lock().entries.clone();
    for entry in entries.iter().filter(|entry| entry.position.0 == checkpoint && entry.run.get().is_none()) {
        let block = entry.contents().pack();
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
    let (mut stored, sizes, mut folded_at) = (shared.stored.subscribe(), shared.objects.sizes.wal, 0);
    while stored.changed().await.is_ok() {
        let durable = shared.objects.checkpoints.borrow().start;
        let (entries, bytes) = {
            let wal = shared.wal.lock();
            (Vec::from_iter(wal.entries.iter().filter(|entry| entry.position.0 < durable).cloned()), wal.bytes())
        };
        let is_old = entries.first().is_some_and(|oldest| oldest.position.0.max(folded_at) + sizes.commits <= durable);
        let are_many = entries.iter().filter(|entry| !entry.is_inherited).count() >= sizes.commits;
        if is_old || are_many || bytes >= sizes.bytes / 2 && durable > folded_at && !entries.is_empty() {
            fold(&shared, &entries).await?;
            tracing::debug!(records = entries.len(), "folded the write-ahead log");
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
        for bundle in &entry.contents().bundles {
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

    let mut output =
        Output { shared, writer: shared.objects.writer(Errand::Merge), inputs: Vec::new(), runs: BTreeMap::new() };
    // An arrangement's blocks go with the first rows that bundles have for it, so that as a rule it gets one run.
    let mut unwritten = BTreeSet::from_iter(targets.keys().copied());
    let with_blocks = |id: ArrangementId, bundled: Option<Arc<Run>>, has_blocks: bool| {
        let (arrangement, mut runs) = (&targets[&id], Vec::from_iter(bundled));
        for (entry, _) in entries.iter().zip(&ids).filter(|(_, ids)| has_blocks && ids.binary_search(&id).is_ok()) {
            let blocks = entry.contents().blocks_of(id);
            runs.extend(blocks.filter_map(|block| run_within(block, &arrangement.layout, entry.kept.as_ref())));
        }
        arrangement.trace(runs)
    };
    for ((_, kept), alike) in groups {
        for (_, bundles) in alike {
            for (id, rows) in Bundle::merge(&bundles, |id| &targets[&id].layout) {
                let bundled = run_within(&Block::pack(&rows), &targets[&id].layout, kept.as_ref());
                output.add(id, with_blocks(id, bundled, unwritten.remove(&id))).await?;
            }
        }
    }
    for id in unwritten {
        output.add(id, with_blocks(id, None, true)).await?;
    }
    let mut written = output.finish().await?;

    for (id, arrangement) in targets {
        let (runs, new) = (&mut *arrangement.runs.lock(), written.remove(&id).unwrap_or_default());
        shared.objects.fuel.earn(new.iter().map(|run| run.size.unpacked_bytes).sum());
        runs.logged.retain(|logged| place_of(logged).is_none());
        runs.stored.extend(new.into_iter().map(Arc::new));
    }
    shared.wal.lock().entries.retain(|entry| !entries.iter().any(|folded| Arc::ptr_eq(folded, entry)));
    let runs = entries.iter().filter_map(|entry| entry.run.get().cloned()).collect();
    shared.replaced.add(&[Trace::new(record::LAYOUT.clone(), runs)]);
    shared.stored.send_replace(());
    Ok(())
}

/// The runs of a fold, which are written a few at a time.
struct Output<'a> {
    shared: &'a Shared,
    writer: Writer<'a>,
    inputs: Vec<(ArrangementId, Input)>,
    runs: BTreeMap<ArrangementId, Vec<Run>>,
}

impl Output<'_> {
    async fn add(&mut self, id: ArrangementId, trace: Trace) -> Result<()> {
        let is_pending_totals =
            trace.layout.first_sum() < trace.layout.types().len() && self.shared.unread.lock().contains(&id);
        self.inputs.push((id, Input { is_probed: !is_pending_totals, ..trace.into() }));
        tokio::task::coop::consume_budget().await;
        if self.inputs.len() < FOLDED_AT_ONCE { Ok(()) } else { self.write().await }
    }

    async fn write(&mut self) -> Result<()> {
        let (ids, inputs): (Vec<_>, _) = self.inputs.drain(..).unzip();
        let runs = self.writer.write(&self.shared.objects.store, inputs).await?;
        ids.into_iter().zip(runs).for_each(|(id, run)| self.runs.entry(id).or_default().extend(run));
        tokio::task::yield_now().await;
        Ok(())
    }

    /// Each arrangement's runs, once they are durable.
    async fn finish(mut self) -> Result<BTreeMap<ArrangementId, Vec<Run>>> {
        self.write().await?;
        self.writer.finish().await.map(|()| self.runs)
    }
}
