//! One worker's arrangements, and the work that makes them durable and keeps them quick to read.
//!
//! Each epoch appends runs in memory. The [`flush`] task turns them into stored runs, and the [`compaction`] tasks
//! merge stored runs. Both only ever swap runs for others with the same sum, so an arrangement's contents depend on
//! its appends alone, and none of this work is on a barrier's path. The one exception is rows that nobody reads: those beyond
//! the [`fences`] of a truncated arrangement.
//!
//! Where many views change in an epoch, their small changes go to the [`wal`] first, and become runs only some commits later.

mod backlog;
mod compaction;
mod damage;
mod fences;
mod flush;
mod fuel;
mod ingest;
mod received;
mod replace;
mod replaced;
mod stored;
mod wal;
mod whole;
mod writer;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use seamline_core::subscription::Retention;
use seamline_core::{Epoch, Error, Generation, Partition, RelationId, Result, SqlState, Upload, WorkerIndex};
use tokio::sync::{mpsc, oneshot, watch};

use self::backlog::{Backlog, Slot};
use self::compaction::{Lane, Use};
use self::flush::{Checkpoint, Flush};
pub use self::fuel::RunningEpoch;
use self::ingest::Ingested;
pub use self::ingest::{Bulk, RunWriter};
pub use self::received::DeliveredLayer;
use self::received::Received;
use self::replaced::Replaced;
use self::stored::{Memo, StoredRuns, Version};
pub use self::wal::WalSizes;
use self::wal::{Logged, Wal};
use self::writer::Objects;
use crate::bucket::seal;
use crate::trace::run::{Hold, Layer, Merge, Run};
use crate::{
    ArrangementId, Block, ChangelogSegment, Class, History, Layout, Manifest, Milestone, Pool, Store, Tally, Trace,
};

/// How large stored things are. Tests shrink these, so that a few rows take every path.
#[derive(Clone, Copy, Debug)]
pub struct Sizes {
    /// The size of a segment, which is the unit of fetching, before it is packed.
    pub block_bytes: usize,
    /// The size of a block of a segment, which is the unit of reading and caching, once it is packed.
    pub packed_block_bytes: usize,
    /// The parts of a block that a lookup reads by themselves, if the worker has more state than memory.
    pub paging: crate::Paging,
    /// An object is closed once it has this much.
    pub object_bytes: usize,
    /// Runs in memory are flushed before their commit if they come to this much.
    pub flush_bytes: u64,
    /// Merges of fewer rows have a lane of their own, so that they never wait for a large one.
    pub small_merge_rows: u64,
    /// A large merge is installed each time that it has read this many bytes of unpacked rows.
    pub slice_bytes: u64,
    /// The layers of a scan's output that are merged at once on a large cluster.
    pub wide_fan_in: usize,
    /// The commits in a [`ChangelogSegment`].
    pub changelog_segment_commits: usize,
    /// The bounds of the WAL.
    pub wal: WalSizes,
}

impl Default for Sizes {
    fn default() -> Self {
        Self {
            block_bytes: 2 << 20,
            // Blocks vary a little, and most should fit an allocation of 32 KiB.
            packed_block_bytes: 30 << 10,
            paging: Default::default(),
            object_bytes: 16 << 20,
            flush_bytes: 32 << 20,
            small_merge_rows: 1 << 19,
            slice_bytes: 256 << 20,
            wide_fan_in: 32,
            changelog_segment_commits: 256,
            wal: WalSizes::default(),
        }
    }
}

/// While commits stall, this many epochs' runs are flushed together, as lookups slow down with each.
const MAX_EPOCHS_IN_MEMORY: u32 = 16;

/// An arrangement is *busy* until this many flushes in a row have brought it nothing.
const BUSY_FLUSHES: u8 = 2;

/// The arrangements of one worker in one generation. Dropping it stops its tasks.
pub struct State {
    shared: Arc<Shared>,
    backlogs: BTreeMap<ArrangementId, Backlog>,
    histories: BTreeMap<ArrangementId, History>,
    /// The epochs after which flows have yet to see the backlogs.
    seen: BTreeMap<ArrangementId, Epoch>,
    /// See [`Self::last_change_of`].
    last_changes: BTreeMap<RelationId, Epoch>,
    /// Its length is bounded by the push-back on [`State::unflushed_bytes`].
    flushes: mpsc::UnboundedSender<Flush>,
    /// Those of the [`Runs::ingested`] that no checkpoint has been given.
    ingesting: Vec<Ingested>,
    /// The objects of the runs that have been [delivered](received) since the last checkpoint.
    delivered: Vec<Hold>,
    fresh_bytes: u64,
    fresh_epochs: u32,
    tasks: Mutex<FuturesUnordered<BoxFuture<'static, Result<()>>>>,
    /// Whether it has taken over any manifest.
    has_adopted: bool,
}

type Arrangements = BTreeMap<ArrangementId, Arc<Arrangement>>;

struct Shared {
    objects: Objects,
    background: Pool,
    replaced: Replaced,
    wal: Mutex<Wal>,
    /// It is copied on write, so that checkpoints and merges take it as it stands for the price of a pointer.
    arrangements: Mutex<Arc<Arrangements>>,
    /// The views whose arrangements no epoch reads yet.
    unfinished: Mutex<BTreeSet<RelationId>>,
    /// The arrangements that epochs only append to.
    unread: Mutex<Arc<BTreeSet<ArrangementId>>>,
    unflushed_bytes: AtomicU64,
    /// See [`State::unmerged_bytes`]. Flushes raise it, and the end of a round of small merges clears it.
    unmerged_bytes: AtomicU64,
    /// Touched by each flush and each compaction, as either may make a compaction due.
    stored: watch::Sender<()>,
}

impl Shared {
    fn edit_arrangements<T>(&self, edit: impl FnOnce(&mut Arrangements) -> T) -> T {
        edit(Arc::make_mut(&mut self.arrangements.lock()))
    }
}

struct Arrangement {
    layout: Arc<Layout>,
    runs: Mutex<Runs>,
}

/// The trace of some stored runs for a manifest, if there are any; and the same again, but holding no objects.
type Listed = Option<[Arc<Trace>; 2]>;

#[derive(Default)]
struct Runs {
    stored: StoredRuns,
    /// Those that are under way. No layer is in two.
    merges: Vec<Merge>,
    /// The layers that a merge could not read.
    damaged: Vec<Layer>,
    /// Stored too, but later than a checkpoint that is under way. Oldest first.
    ingested: Vec<Arc<Run>>,
    received: Received,
    /// In memory, oldest first. The first `flushing` are with the flush task.
    memory: Vec<Arc<Run>>,
    flushing: usize,
    /// Its rows in the WAL, oldest first.
    logged: Vec<Logged>,
    /// How many more flushes may bring it nothing, before it counts as idle.
    busy_for: u8,
    /// See [`State::set_truncated`].
    is_truncated: bool,
    /// What [`Arrangement::list`] last gave, and whether that has just the stored runs.
    listed: Listed,
    is_listed: Memo<()>,
    /// For large merges and for small ones, the use for which none is due.
    nothing_due: [Memo<Use>; 2],
    tally: Memo<Tally>,
}

impl Runs {
    /// What a small merge that is under way and a lookup hold between them: each has a row of every run, however wide.
    fn unmerged_bytes(&self) -> u64 {
        let is_merging = self.merges.iter().any(|merge| merge.is_small && merge.is_claimed);
        let alone = self.stored.iter().filter(|run| is_merging && run.layer.is_none());
        alone.map(|run| 2 * run.size.unpacked_bytes / run.size.rows.max(1)).sum()
    }
}

impl Arrangement {
    fn trace(&self, runs: Vec<Arc<Run>>) -> Trace {
        Trace::new(self.layout.clone(), runs)
    }

    /// Lists some `stored` runs, which may be just those of a `version`. While the runs stay the same, so do the pointers.
    fn list(&self, stored: Vec<Arc<Run>>, version: Option<Version>) -> Listed {
        let Runs { listed, is_listed, .. } = &mut *self.runs.lock();
        let last = listed.iter().flat_map(|[held, _]| &held.runs);
        if !last.map(Arc::as_ptr).eq(stored.iter().map(Arc::as_ptr)) {
            let unheld = stored.iter().map(|run| run.unheld()).collect();
            *listed = (!stored.is_empty()).then(|| [stored, unheld].map(|runs| Arc::new(self.trace(runs))));
        }
        *is_listed = version.map(|version| Memo::new(version, ())).unwrap_or_default();
        listed.clone()
    }

    /// Those that the flush task hasn't been given.
    fn fresh_bytes(&self) -> u64 {
        let runs = self.runs.lock();
        bytes(&runs.memory[runs.flushing..])
    }
}

fn ids_of(relation: RelationId) -> RangeInclusive<ArrangementId> {
    ArrangementId { relation, index: 0 }..=ArrangementId { relation, index: u32::MAX }
}

fn bytes(runs: &[Arc<Run>]) -> u64 {
    runs.iter().map(|run| run.packed_bytes()).sum()
}

impl State {
    /// No arrangements yet. Flushes and the merges that are paid for run on `prompt`, and other merges on `background`.
    pub fn new(
        store: Store,
        (generation, worker): (Generation, WorkerIndex),
        sizes: Sizes,
        prompt: impl Into<Pool>,
        background: impl Into<Pool>,
    ) -> Self {
        let (prompt, background): (Pool, Pool) = (prompt.into(), background.into());
        store.note_membership(generation, worker);
        let shared = Arc::new(Shared {
            objects: Objects::new(store, generation, worker, sizes, &background),
            background: background.clone(),
            replaced: Replaced::new(),
            wal: Mutex::default(),
            arrangements: Mutex::default(),
            unfinished: Mutex::default(),
            unread: Mutex::default(),
            unflushed_bytes: AtomicU64::new(0),
            unmerged_bytes: AtomicU64::new(0),
            stored: watch::Sender::new(()),
        });
        let (flushes, queue) = mpsc::unbounded_channel();
        let merging = prompt.for_class(Class::Merges);
        let tasks = Mutex::new(FuturesUnordered::from_iter([
            prompt.run(flush::run(shared.clone(), queue)),
            merging.run(compaction::run(shared.clone(), Lane::Small)),
            merging.run(compaction::run(shared.clone(), Lane::Large)),
            merging.run(wal::run(shared.clone())),
            background.run(compaction::run(shared.clone(), Lane::Unfinished)),
        ]));
        Self {
            shared,
            backlogs: BTreeMap::new(),
            histories: BTreeMap::new(),
            seen: BTreeMap::new(),
            last_changes: BTreeMap::new(),
            flushes,
            ingesting: Vec::new(),
            delivered: Vec::new(),
            fresh_bytes: 0,
            has_adopted: false,
            fresh_epochs: 0,
            tasks,
        }
    }

    /// Adds an empty arrangement.
    pub fn create(&mut self, id: ArrangementId, layout: Arc<Layout>) {
        self.shared.edit_arrangements(|all| all.insert(id, Arc::new(Arrangement { layout, runs: Mutex::default() })));
    }

    /// Says that an arrangement is [truncated](crate::Truncator), so that its merges drop the rows beyond its fences.
    pub fn set_truncated(&mut self, id: ArrangementId) {
        self.arrangement(id).runs.lock().is_truncated = true;
    }

    /// Takes over the partitions `kept` from a committed manifest, out of those that its worker `had`. [`Self::read_wal`] must follow.
    ///
    /// Every manifest has all rows of a replicated arrangement, so those are taken from the first alone. Its backlog goes
    /// back only as far as that worker's partitions needed, so each epoch is taken from the first manifest that has it.
    pub fn adopt(&mut self, manifest: &Manifest, kept: &BTreeSet<Partition>, had: &BTreeSet<Partition>) {
        let (objects, is_first) = (&self.shared.objects, !std::mem::replace(&mut self.has_adopted, true));
        let replica = BTreeSet::from([0]);
        let runs = |trace: &Trace| {
            let (kept, had) = if trace.layout.is_replicated() { (&replica, &replica) } else { (kept, had) };
            Vec::from_iter(trace.runs.iter().filter_map(|run| run.restricted_to(kept, had)).map(|mut run| {
                run.holds = run.objects.iter().map(|&(name, _)| objects.hold(name)).collect();
                run
            }))
        };
        for (&id, trace) in manifest.traces.iter().filter(|(_, trace)| is_first || !trace.layout.is_replicated()) {
            let arrangement = self.arrangement(id);
            assert_eq!(arrangement.layout, trace.layout, "{id:?} was stored in another layout");
            runs(trace).into_iter().for_each(|run| run.inherit(&mut arrangement.runs.lock().stored));
        }
        manifest
            .wal
            .iter()
            .for_each(|record| self.adopt_record(record, Some(kept).filter(|&kept| kept != had), is_first));
        for (id, merge) in &manifest.merges {
            compaction::merge::resume(&mut self.arrangement(*id).runs.lock(), merge);
        }
        for (&id, history) in &manifest.histories {
            self.histories.entry(id).or_default().join(history, kept.first() == had.first());
        }
        for (&id, epochs) in &manifest.backlogs {
            for (epoch, trace) in epochs {
                let backlog = self.backlogs.entry(id).or_insert_with(|| Backlog::new(trace.layout.clone()));
                if !trace.layout.is_replicated() || backlog.last_through(*epoch) != Some(*epoch) {
                    runs(trace).into_iter().for_each(|run| backlog.inherit(*epoch, run));
                }
            }
        }
    }

    /// Removes a relation's arrangements. A checkpoint that is under way still has them.
    pub fn remove(&mut self, relation: RelationId) {
        let ids = Vec::from_iter(self.shared.arrangements.lock().range(ids_of(relation)).map(|(id, _)| *id));
        ids.into_iter().for_each(|id| self.hand_over(id, None));
        self.last_changes.remove(&relation);
    }

    /// Puts an arrangement in the place of `successor`, which must be empty; or with none, removes it. Its backlog ends.
    pub fn hand_over(&mut self, id: ArrangementId, successor: Option<ArrangementId>) {
        self.backlogs.remove(&id);
        self.end_history(id);
        successor.inspect(|_| self.unlog(id));
        let Some(arrangement) = self.shared.edit_arrangements(|all| all.remove(&id)) else { return };
        if let Some(successor) = successor {
            assert_eq!(self.arrangement(successor).layout, arrangement.layout, "{successor:?} has another layout");
            self.shared.edit_arrangements(|all| all.insert(successor, arrangement));
        } else {
            let fresh_bytes = arrangement.fresh_bytes();
            self.fresh_bytes -= fresh_bytes;
            self.shared.unflushed_bytes.fetch_sub(fresh_bytes, Ordering::Relaxed);
        }
    }

    /// An arrangement as it is now.
    pub fn trace(&self, id: ArrangementId) -> Trace {
        let arrangement = self.arrangement(id);
        let (mut all, logged) = {
            let runs = arrangement.runs.lock();
            ([&runs.stored[..], &runs.ingested, &runs.memory].concat(), runs.logged.clone())
        };
        all.extend(logged.iter().filter_map(|logged| logged.run(&arrangement.layout)));
        arrangement.trace(all)
    }

    /// What an arrangement's runs come to now. Unlike a [`Self::trace`], it costs nothing for those that are stored and were counted before.
    pub fn tally(&self, id: ArrangementId) -> Tally {
        let arrangement = self.arrangement(id);
        let Runs { stored, tally, ingested, memory, logged, .. } = &mut *arrangement.runs.lock();
        let of_stored = tally.get(stored).unwrap_or_else(|| Tally::default().plus(&arrangement.layout, stored));
        *tally = Memo::new(stored.version(), of_stored);
        let of_runs = of_stored.plus(&arrangement.layout, ingested).plus(&arrangement.layout, memory);
        logged.iter().fold(of_runs, |sum, logged| sum + logged.tally)
    }

    /// Adds some of an epoch's changes to an arrangement.
    pub fn append(&mut self, id: ArrangementId, epoch: Epoch, changes: Block) {
        if changes.rows() > 0 {
            let run = Arc::new(Run::in_memory(changes));
            self.fresh_bytes += run.packed_bytes();
            self.shared.unflushed_bytes.fetch_add(run.packed_bytes(), Ordering::Relaxed);
            if let Some(backlog) = self.backlogs.get_mut(&id) {
                backlog.push(epoch, run.clone());
            }
            self.arrangement(id).runs.lock().memory.push(run);
            self.last_changes.insert(id.relation, epoch);
        }
    }

    /// The last epoch of this generation that has changed any of a relation's arrangements.
    pub fn last_change_of(&self, relation: RelationId) -> Option<Epoch> {
        self.last_changes.get(&relation).copied()
    }

    /// Counts a relation as changed in `epoch`, even if it has no rows, as when it has been built anew.
    pub fn note_change(&mut self, relation: RelationId, epoch: Epoch) {
        self.last_changes.insert(relation, epoch);
    }

    /// Notes a commit in the histories of just these arrangements, each of which goes back for as long as its retention
    /// says. One that is new starts here. [`Self::keep_backlogs`] must follow.
    pub fn keep_histories(&mut self, commit: Epoch, kept: &BTreeMap<ArrangementId, (Milestone, Retention)>) {
        self.histories.retain(|id, _| kept.contains_key(id));
        for (&id, &(milestone, Retention { span, .. })) in kept {
            let history = self.histories.entry(id).or_insert(History::starting_at(commit));
            let last_change = self.backlogs.get(&id).and_then(|backlog| backlog.last_through(commit));
            // The changes of commits that are not shown come with the first that is, even if that has none of its own.
            let follows_hidden = history.commits.last_key_value().is_some_and(|(_, last)| last.is_doubtful);
            if commit > history.floor
                && (milestone.is_doubtful || follows_hidden || last_change > Some(history.last_through(commit)))
            {
                history.commits.insert(commit, milestone);
            }
            history.trim(milestone.at, span);
        }
    }

    /// Notes in each history whether its arrangement is that of a view that `trails` at this commit.
    pub fn note_trailing(&mut self, commit: Epoch, trails: impl Fn(ArrangementId) -> bool) {
        self.histories.iter_mut().for_each(|(&id, history)| history.note_trailing(commit, trails(id)));
    }

    /// Forgets an arrangement's history, if it has one.
    pub fn end_history(&mut self, id: ArrangementId) {
        self.histories.remove(&id);
    }

    /// From now on, keeps the changes of these arrangements apart, each after its epoch; and else only the histories'.
    pub fn keep_backlogs(&mut self, after: &BTreeMap<ArrangementId, Epoch>) {
        self.seen.clone_from(after);
        let mut after = after.clone();
        for (&id, history) in &self.histories {
            let lowest = after.entry(id).or_insert(history.floor);
            *lowest = history.floor.min(*lowest);
        }
        self.backlogs.retain(|id, _| after.contains_key(id));
        for (id, epoch) in after {
            let layout = self.arrangement(id).layout.clone();
            self.backlogs.entry(id).or_insert_with(|| Backlog::new(layout)).forget(epoch);
        }
    }

    /// The part of an arrangement's backlog that is later than `epoch`.
    pub fn changes_since(&self, id: ArrangementId, epoch: Epoch) -> Trace {
        self.backlogs[&id].within(epoch.next()..)
    }

    /// The part of an arrangement's backlog that is later than `after`, and no later than `through`.
    pub fn changes_between(&self, id: ArrangementId, after: Epoch, through: Epoch) -> Trace {
        self.backlogs[&id].within(after.next()..through.next())
    }

    /// The last epoch in an arrangement's backlog that is no later than `epoch`.
    pub fn last_change(&self, id: ArrangementId, epoch: Epoch) -> Option<Epoch> {
        self.backlogs[&id].last_through(epoch)
    }

    /// The bytes of runs that are only in memory.
    pub fn unflushed_bytes(&self) -> u64 {
        self.shared.unflushed_bytes.load(Ordering::Relaxed)
    }

    /// The memory that is needed for runs which pile up behind a small merge. If writers wait, it falls to nothing.
    pub fn unmerged_bytes(&self) -> u64 {
        self.shared.unmerged_bytes.load(Ordering::Relaxed)
    }

    /// Has large merges give way to the epoch that begins now, as far as they can afford to.
    pub fn begin_epoch(&self) -> RunningEpoch {
        self.shared.objects.fuel.begin_epoch()
    }

    /// Has large merges begin no further slice unless they are in arrears, or lets them go on.
    pub fn hold_large_merges(&self, are_held: bool) {
        self.shared.objects.fuel.hold(are_held);
    }

    /// Says which views are unfinished.
    pub fn set_unfinished(&mut self, views: BTreeSet<RelationId>) {
        *self.shared.unfinished.lock() = views;
    }

    /// Says which arrangements epochs only append to. Those are merged less often.
    pub fn set_unread(&mut self, arrangements: BTreeSet<ArrangementId>) {
        *self.shared.unread.lock() = arrangements.into();
    }

    /// The relations whose arrangement of this index has any runs, or rows in the WAL.
    pub fn with_runs_in(&self, index: u32) -> Vec<RelationId> {
        let has_runs = |runs: &Runs| {
            !runs.logged.is_empty() || [&*runs.stored, &runs.ingested, &runs.memory].iter().any(|it| !it.is_empty())
        };
        let arrangements = self.shared.arrangements.lock();
        let found = arrangements.iter().filter(|(id, it)| id.index == index && has_runs(&it.runs.lock()));
        found.map(|(id, _)| id.relation).collect()
    }

    /// The most layers of stored runs in any one arrangement, but for unfinished views'.
    pub fn most_runs(&self) -> usize {
        let (arrangements, unfinished) = (self.shared.arrangements.lock(), self.shared.unfinished.lock().clone());
        let counted = arrangements.iter().filter(|(id, _)| !unfinished.contains(&id.relation));
        let layers = |runs: &Runs| BTreeSet::from_iter(runs.stored.iter().map(|run| run.layer())).len();
        counted.map(|(_, arrangement)| layers(&arrangement.runs.lock())).max().unwrap_or(0)
    }

    /// Ends an epoch that is not to be committed. Its runs may be stored all the same, unseen by any manifest.
    pub fn seal(&mut self, is_short_of_memory: bool) {
        self.settle_ingested();
        self.fresh_epochs += 1;
        let due =
            self.fresh_bytes >= self.shared.objects.sizes.flush_bytes || self.fresh_epochs >= MAX_EPOCHS_IN_MEMORY;
        if (due || is_short_of_memory) && (self.fresh_bytes > 0 || !self.backlogs.is_empty()) {
            self.flush(None);
        }
    }

    /// Ends an epoch that is to be committed. Resolves once a manifest of just this moment is durable.
    pub fn checkpoint(&mut self, scans: Bytes, failing: Vec<RelationId>) -> BoxFuture<'static, Result<Upload>> {
        self.settle_ingested();
        let (done, upload) = oneshot::channel();
        let arrangements = self.shared.arrangements.lock().clone();
        let number = self.shared.objects.checkpoints.borrow().end;
        self.shared.objects.checkpoints.send_modify(|under_way| under_way.end += 1);
        let (changelog_segments, ingested) = (self.close_changelog_segments(), std::mem::take(&mut self.ingesting));
        let (backlogs, histories) = (self.backlogs.clone(), self.histories.clone());
        let delivered = std::mem::take(&mut self.delivered);
        self.flush(Some(Checkpoint {
            number,
            arrangements,
            backlogs,
            histories,
            changelog_segments,
            ingested,
            delivered,
            scans,
            failing,
            taken_at: tokio::time::Instant::now(),
            done,
        }));
        upload.map(|upload| upload.map_err(|_| SqlState::UNAVAILABLE.error("the upload was abandoned"))).boxed()
    }

    /// Says whether a flush or a compaction has failed for good.
    pub fn check(&mut self) -> Result<()> {
        self.tasks.get_mut().next().now_or_never().flatten().unwrap_or(Ok(()))
    }

    /// Waits until a flush or a compaction has failed for good. It is safe to cancel.
    pub async fn failure(&mut self) -> Error {
        let failure = self.tasks.get_mut().next().await.and_then(Result::err);
        failure.unwrap_or_else(|| SqlState::UNAVAILABLE.error("the worker is stopping"))
    }

    /// Moves the oldest commits of each long history to a changelog segment, unless a flow has yet to see them. None of
    /// them is a commit that is under way, so their changes are stored.
    ///
    /// Returns the one object that is to have those segments, if there are any.
    fn close_changelog_segments(&mut self) -> Option<(Hold, Bytes)> {
        let (objects, mut closed) = (&self.shared.objects, None);
        let under_way = objects.checkpoints.borrow().len();
        for (&id, history) in &mut self.histories {
            let size = objects.sizes.changelog_segment_commits;
            if history.commits.len() >= size + under_way
                && let Some((&first, _)) = history.commits.first_key_value()
                && let Some((&last, &Milestone { at, .. })) = history.commits.iter().nth(size - 1)
                && self.seen.get(&id).is_none_or(|&seen| seen >= last)
            {
                let backlog = self.backlogs.get_mut(&id).expect("a history has one").take_through(last);
                let (object, bytes) = closed.get_or_insert_with(|| (objects.next_name(), Vec::new()));
                let manifest = Manifest::append_changelog_segment((**object, bytes), id, history.split(last), backlog);
                history.changelog_segments.push(ChangelogSegment { manifest, first, last, at });
            }
        }
        let (object, mut bytes) = closed?;
        seal(&mut bytes);
        Some((object, bytes.into()))
    }

    fn flush(&mut self, checkpoint: Option<Checkpoint>) {
        let arrangements = self.shared.arrangements.lock().clone();
        (self.fresh_bytes, self.fresh_epochs) = (0, 0);
        let backlogs = self.backlogs.values_mut().flat_map(Backlog::freeze).collect();
        self.send(&arrangements, backlogs, checkpoint);
    }

    fn send(&self, arrangements: &Arrangements, backlogs: Vec<Slot>, checkpoint: Option<Checkpoint>) {
        let freeze = |arrangement: &Arc<Arrangement>| {
            let runs = &mut *arrangement.runs.lock();
            let fresh = runs.memory[std::mem::replace(&mut runs.flushing, runs.memory.len())..].to_vec();
            let is_idle = fresh.is_empty() && runs.logged.is_empty();
            runs.busy_for = if is_idle { runs.busy_for.saturating_sub(1) } else { BUSY_FLUSHES };
            (!fresh.is_empty()).then(|| (arrangement.clone(), fresh))
        };
        let runs = arrangements.values().filter_map(freeze).collect();
        // If the task has gone, `failure` says why.
        let _ = self.flushes.send(Flush { runs, backlogs, checkpoint });
    }

    fn arrangement(&self, id: ArrangementId) -> Arc<Arrangement> {
        self.shared.arrangements.lock().get(&id).unwrap_or_else(|| panic!("{id:?} doesn't exist")).clone()
    }
}
