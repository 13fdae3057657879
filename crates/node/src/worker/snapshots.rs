//! Commits, pinned for reading.
//!
//! A snapshot is learnt from a read of the log that began after it was asked for. So it has every acknowledged write,
//! even on a worker that has been paused or cut off. All who ask during one read of the log share the next.
//!
//! The log itself may have been restored from a backup. A worker that hears the leader announce commits would notice
//! that, and one that doesn't checks the log against its [`Mirror`] in the bucket. Or another log may have taken
//! its place, which only the worker's [lease](super::lease) rules out.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::SystemTime;

use arrow::array::RecordBatch;
use async_trait::async_trait;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use parking_lot::Mutex;
use seamline_control::indexes;
use seamline_control::{Horizon, Reads};
use seamline_core::catalog::{Kind, Relation, View, ViewState};
use seamline_core::clock::Uptime;
use seamline_core::cluster::{Lookup, Read, ReadPhase, Sample, Snapshot, Stored, Subject};
use seamline_core::index::IndexCandidate;
use seamline_core::statistics::SAMPLE_ROWS;
use seamline_core::subscription::ChangeFeedEvent;
use seamline_core::write::Put;
use seamline_core::{Catalog, Commit, Epoch, Error, Generation, Lineage, RelationId, Result, SqlState, Trailing};
use seamline_dataflow::{Caller, Host, Lookups, choose_truncations, explain, find_hot_keys, list_seeds};
use seamline_store::Catalogs;
use seamline_store::log::{CommitLog, Entry, Mirror};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, timeout};

use super::TIMEOUT;
use super::catalogs::KnownCatalogs;
use super::offsets::LatestOffsets;
use crate::Environment;
use crate::network::unavailable;

const QUEUED_ASKERS: usize = 1024;

type Asker = oneshot::Sender<Result<Arc<Pinned>>>;

pub(super) struct Snapshots {
    log: CommitLog,
    host: Host,
    caller: Arc<dyn Caller>,
    askers: mpsc::Sender<Asker>,
    /// The latest commit that this worker has heard of.
    heard: watch::Sender<Epoch>,
    /// Whether it has a link to a leader that has announced a commit on it, so that `heard` is current.
    pub(super) hears_leader: AtomicBool,
    /// Until when that holds. A process that wakes from a pause has yet to learn that its leader has given it up.
    pub(super) awake_until: Mutex<Option<Instant>>,
    /// How many pins there are on each.
    pins: Mutex<BTreeMap<Wanted, usize>>,
    offsets: LatestOffsets,
    pub(super) catalogs: Arc<KnownCatalogs>,
    /// Those of the latest catalog that has been learnt.
    lookups: Mutex<Option<Arc<Lookups>>>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Wanted {
    /// Whichever commit the log is about to give, which is no older than this.
    From(Epoch),
    Commit(Horizon),
}

impl Snapshots {
    /// Lists the truncations and the index candidates of a view that is about to be created, with their hot keys. A relation
    /// that can't be sampled has no hot keys, and isn't truncated.
    pub async fn list_index_candidates(&self, commit: &Commit, catalog: &Catalog, view: &mut View) {
        let sample = |relation, columns| {
            seamline_dataflow::sample(&self.host, &self.caller, (commit, catalog), relation, columns, SAMPLE_ROWS)
                .map(Result::ok)
        };
        choose_truncations(catalog, view, (&self.host, commit.members.len()), sample).await;
        find_hot_keys(catalog, view, &self.host.tuning, sample).await;
        for IndexCandidate { index, .. } in &view.index_candidates {
            if indexes::may_be_coming(catalog, index)
                && sample(index.on, index.columns()).await.is_some_and(|it| it.relation_rows <= SAMPLE_ROWS as u64)
            {
                view.small_inputs.insert(index.on);
            }
        }
    }

    pub(super) fn start(environment: &Environment, host: Host, caller: Arc<dyn Caller>) -> Arc<Self> {
        let (askers, asking) = mpsc::channel(QUEUED_ASKERS);
        let (log, catalogs) = (environment.log.clone(), Arc::new(KnownCatalogs::new(environment.clone())));
        let (heard, hears_leader, awake_until, pins, offsets, lookups) = Default::default();
        let this = Arc::new(Self {
            log,
            host,
            caller,
            askers,
            heard,
            hears_leader,
            awake_until,
            pins,
            offsets,
            catalogs,
            lookups,
        });
        tokio::spawn(this.clone().answer(asking));
        this
    }

    pub(super) async fn latest(&self) -> Result<Arc<Pinned>> {
        let (asker, answer) = oneshot::channel();
        let _ = self.askers.send(asker).await;
        answer.await.map_err(|_| unavailable("this worker is stopping"))?
    }

    /// Fails if a put would meet damaged rows. An epoch can't leave one write out, and would have to be given up.
    pub(super) async fn try_put(&self, put: &Put) -> Result<()> {
        let latest = self.latest().await?;
        let trial = seamline_dataflow::try_put(&self.host, &self.caller, &latest.commit, &latest.catalog, put);
        trial.or_else(|error| self.judge(latest.commit.epoch, error)).await
    }

    pub(super) fn heard(&self) -> Epoch {
        *self.heard.borrow()
    }

    pub(super) fn hear_of(&self, commit: Epoch) {
        self.heard.send_if_modified(|heard| std::mem::replace(heard, commit.max(*heard)) < commit);
    }

    pub(super) async fn commit_after(&self, epoch: Epoch) {
        let _ = self.heard.subscribe().wait_for(|&heard| heard > epoch).await;
    }

    /// This worker is not reading, and will never read, any commits but these.
    pub(super) fn reads(&self) -> Reads {
        let pins = self.pins.lock();
        let mut reads = Reads { floor: *self.heard.borrow(), ..Reads::default() };
        for wanted in pins.keys() {
            match wanted {
                Wanted::From(epoch) => reads.floor = reads.floor.min(*epoch),
                Wanted::Commit(horizon) => drop(reads.pinned.insert(horizon.clone())),
            }
        }
        reads
    }

    /// Pins all commits from the latest heard of, or else just `commit`, which must be covered by a pin already.
    fn pin(self: &Arc<Self>, commit: Option<&Commit>) -> Pin {
        let mut pins = self.pins.lock();
        let wanted = commit.map_or_else(|| Wanted::From(*self.heard.borrow()), |it| Wanted::Commit(Horizon::of(it)));
        *pins.entry(wanted.clone()).or_default() += 1;
        Pin { snapshots: self.clone(), wanted }
    }

    /// A missing object is surely lost only if the latest commit needs it. That of an older one may have been collected,
    /// if this worker was out of the leader's reach.
    async fn judge<T>(&self, epoch: Epoch, error: Error) -> Result<T> {
        if error.state != SqlState::MISSING {
            return Err(error);
        }
        let latest = timeout(TIMEOUT / 2, self.log.latest()).await.ok().and_then(|entry| entry.ok()??.commit);
        Err(match latest {
            Some(latest) if latest.epoch == epoch => error,
            _ => unavailable(format!("{}; epoch {epoch} may have been collected as garbage", error.message)),
        })
    }

    async fn answer(self: Arc<Self>, mut asking: mpsc::Receiver<Asker>) {
        let mut askers = Vec::new();
        while asking.recv_many(&mut askers, QUEUED_ASKERS).await > 0 {
            // The sessions that are about to ask can share this read too.
            tokio::task::yield_now().await;
            askers.extend(std::iter::from_fn(|| asking.try_recv().ok()).take(QUEUED_ASKERS));
            let mut learning = std::pin::pin!(self.learn());
            let learnt = timeout(TIMEOUT / 2, &mut learning).await;
            let silent = if self.log.symptom().is_some() { "the commit log" } else { "the store" };
            let learnt = learnt.unwrap_or_else(|_| Err(unavailable(format!("{silent} doesn't answer"))));
            askers.drain(..).for_each(|asker| drop(asker.send(learnt.clone())));
        }
    }

    /// The log's latest entry, unless the log has lost commits.
    async fn latest_entry(&self) -> Result<Option<Entry>> {
        let heard = self.heard();
        if self.hears_leader.load(Ordering::Relaxed) && Some(Instant::now()) < *self.awake_until.lock() {
            let entry = self.log.latest().await?;
            if check_not_behind(entry.as_ref(), heard).is_ok() {
                return Ok(entry);
            }
        }
        let mirror = Mirror::new(self.log.clone(), self.host.store.bucket().clone());
        let entry = mirror.latest().await.map_err(|error| unavailable(error.message))?;
        check_not_behind(entry.as_ref(), heard)?;
        Ok(entry)
    }

    async fn learn(self: &Arc<Self>) -> Result<Arc<Pinned>> {
        // Keeps the floor from passing whatever the log is about to say.
        let _meanwhile = self.pin(None);
        let timer = ReadPhase::Log.begin();
        let Some(Entry { commit: Some(commit), generation, leader, .. }) = self.latest_entry().await? else {
            return Err(unavailable("the cluster is still starting"));
        };
        drop(timer);
        self.hear_of(commit.epoch);
        let _timer = ReadPhase::Catalog.begin();
        let reading = self.catalogs.of(&commit, &self.host.store, &leader.address);
        let catalog = reading.or_else(|error| self.judge(commit.epoch, error)).await?;
        Ok(Arc::new(Pinned::new(self.pin(Some(&commit)), commit, catalog, generation)))
    }

    /// What lookups know of a catalog. The snapshots of the latest one share that.
    fn lookups_in(&self, catalog: &Arc<Catalog>) -> Arc<Lookups> {
        let mut latest = self.lookups.lock();
        latest.take_if(|lookups| !Arc::ptr_eq(lookups.catalog(), catalog));
        latest.get_or_insert_with(|| Lookups::new(&self.host, &self.caller, catalog.clone()).into()).clone()
    }
}

/// Fails if the log's `latest` entry is from before a commit that this worker has `heard` of.
pub(super) fn check_not_behind(latest: Option<&Entry>, heard: Epoch) -> Result<()> {
    let epoch = latest.and_then(|entry| entry.commit.as_ref()).map_or(Epoch(0), |commit| commit.epoch);
    if epoch < heard {
        return Err(unavailable(format!("the commit log has gone back from epoch {heard} to {epoch}")));
    }
    Ok(())
}

/// Keeps what it wants among this worker's [`Reads`].
struct Pin {
    snapshots: Arc<Snapshots>,
    wanted: Wanted,
}

impl Drop for Pin {
    fn drop(&mut self) {
        let mut pins = self.snapshots.pins.lock();
        let count = pins.get_mut(&self.wanted).expect("a pin is counted");
        *count -= 1;
        if *count == 0 {
            pins.remove(&self.wanted);
        }
    }
}

pub(super) struct Pinned {
    pub(super) commit: Commit,
    /// The latest generation when it was learnt, which need not have committed yet.
    pub(super) generation: Generation,
    pub(super) catalog: Arc<Catalog>,
    /// The catalog as clients see it. A view that has trailed ever since it entered the epochs is still backfilling there.
    visible_catalog: Arc<Catalog>,
    lookups: Arc<Lookups>,
    pin: Arc<Pin>,
}

impl Pinned {
    fn new(pin: Pin, commit: Commit, catalog: Arc<Catalog>, generation: Generation) -> Self {
        let as_unfinished = |id| {
            let mut relation = Relation::clone(catalog.get(id)?);
            let Kind::View(view) = &mut relation.kind else { return None };
            view.state = ViewState::Backfilling { stage: 0 };
            Some((id, Arc::new(relation)))
        };
        let never_whole = Vec::from_iter(commit.trailing.views().filter(|&id| commit.trailing.was_never_whole(id)));
        let visible_catalog = match never_whole.is_empty() {
            true => catalog.clone(),
            false => Arc::new(catalog.with_relations(never_whole.into_iter().filter_map(as_unfinished))),
        };
        let lookups = pin.snapshots.lookups_in(&visible_catalog);
        Self { commit, generation, catalog, visible_catalog, lookups, pin: Arc::new(pin) }
    }

    /// The same stream, which keeps the commit pinned.
    fn pinning<T: Send + 'static>(&self, stream: BoxStream<'static, Result<T>>) -> BoxStream<'static, Result<T>> {
        let (pin, epoch) = (self.pin.clone(), self.commit.epoch);
        let judge = move |error| {
            let pin = pin.clone();
            async move { pin.snapshots.judge(epoch, error).await }
        };
        stream.or_else(judge).boxed()
    }
}

#[async_trait]
impl Snapshot for Pinned {
    fn epoch(&self) -> Epoch {
        self.commit.epoch
    }

    fn generation(&self) -> Generation {
        self.generation
    }

    fn lineage(&self) -> Lineage {
        self.commit.lineage.clone()
    }

    fn time(&self) -> SystemTime {
        self.commit.barrier_at
    }

    fn uptime(&self) -> Uptime {
        self.commit.uptime
    }

    fn confirmed_time(&self) -> SystemTime {
        self.commit.confirmed_time
    }

    fn retention_time(&self) -> SystemTime {
        self.commit.retention_time()
    }

    #[allow(clippy::misnamed_getters, reason = "clients get the catalog that is visible to them")]
    fn catalog(&self) -> &Arc<Catalog> {
        &self.visible_catalog
    }

    fn trailing(&self) -> Option<&Trailing> {
        Some(&self.commit.trailing)
    }

    fn has_had_readable(&self, view: RelationId) -> bool {
        self.commit.has_had_readable(&self.catalog, view)
    }

    async fn last_whole(&self, view: RelationId) -> Result<Option<Arc<dyn Snapshot>>> {
        let (snapshots, generation) = (&self.pin.snapshots, self.generation);
        let Some(whole) = self.commit.last_whole(view) else { return Ok(None) };
        let commit: Commit = match whole.record {
            Some(record) => {
                let reading = snapshots.host.store.bucket().get_document(record);
                reading.or_else(|error| snapshots.judge(self.commit.epoch, error)).await?
            }
            None => self.commit.clone(),
        };
        let pin = snapshots.pin(Some(&commit));
        let mut catalogs = Catalogs::default();
        let reading = catalogs.read(snapshots.host.store.bucket(), &commit.catalog);
        let catalog = reading.or_else(|error| snapshots.judge(self.commit.epoch, error)).await?;
        Ok(Some(Arc::new(Self::new(pin, commit, catalog, generation))))
    }

    async fn read(&self, read: Read) -> Result<Vec<BoxStream<'static, Result<RecordBatch>>>> {
        let (snapshots, epoch) = (&self.pin.snapshots, self.commit.epoch);
        let lists_offsets =
            read.relation == RelationId::OFFSETS && read.selection.filter.is_none() && read.selection.pins.is_empty();
        let listed_columns = lists_offsets.then(|| read.columns.clone());
        let timer = Arc::new(if lists_offsets { ReadPhase::Offsets } else { ReadPhase::Rows }.begin());
        let timed = |stream: BoxStream<'static, _>| {
            let timer = timer.clone();
            stream.inspect(move |_| _ = &timer).boxed()
        };
        let reading =
            seamline_dataflow::read(&snapshots.host, &snapshots.caller, &self.commit, &self.visible_catalog, read)
                .or_else(|error| snapshots.judge(epoch, error))
                .map_ok(|streams| streams.into_iter().map(|stream| timed(self.pinning(stream))).collect());
        match listed_columns {
            Some(columns) => snapshots.offsets.at(&self.commit, columns, reading).await,
            None => reading.await,
        }
    }

    async fn unreadable(&self, relations: BTreeSet<RelationId>) -> BTreeMap<RelationId, Error> {
        let Snapshots { host, caller, .. } = &*self.pin.snapshots;
        seamline_dataflow::unreadable(host, caller, &self.commit, &self.visible_catalog, relations).await
    }

    async fn look_up(&self, lookup: &Lookup) -> Result<Option<RecordBatch>> {
        match self.lookups.look_up(&self.commit, lookup).await {
            Err(error) => Box::pin(self.pin.snapshots.judge(self.commit.epoch, error)).await,
            found => found,
        }
    }

    async fn read_unchecked(&self, read: Read) -> Result<Vec<BoxStream<'static, Result<RecordBatch>>>> {
        let Snapshots { host, caller, .. } = &*self.pin.snapshots;
        let streams = seamline_dataflow::read_unchecked(host, caller, &self.commit, &self.catalog, read);
        Ok(streams.into_iter().map(|stream| self.pinning(stream)).collect())
    }

    async fn change_feed(
        &self,
        relation: RelationId,
        since: Option<Epoch>,
    ) -> Result<BoxStream<'static, Result<ChangeFeedEvent>>> {
        let Snapshots { host, caller, .. } = &*self.pin.snapshots;
        let reading =
            seamline_dataflow::change_feed(host, caller, &self.commit, &self.visible_catalog, relation, since);
        Ok(self.pinning(reading.or_else(|error| self.pin.snapshots.judge(self.commit.epoch, error)).await?))
    }

    async fn sample(&self, relation: RelationId, columns: Vec<usize>, rows: usize) -> Result<Sample> {
        let Snapshots { host, caller, .. } = &*self.pin.snapshots;
        seamline_dataflow::sample(host, caller, (&self.commit, &self.catalog), relation, columns, rows).await
    }

    fn workers_and_threads(&self) -> (usize, usize) {
        (self.commit.members.len(), self.pin.snapshots.host.threads)
    }

    async fn explain(&self, subject: Subject) -> Result<Vec<String>> {
        let (Snapshots { host, caller, .. }, catalog) = (&*self.pin.snapshots, &self.catalog);
        match subject {
            Subject::Read(read) => Ok(vec![explain::read(catalog, &read, self.commit.ownership.partition_count())]),
            Subject::View(mut relation, figures) => {
                if let Kind::View(view) = &mut relation.kind {
                    self.pin.snapshots.list_index_candidates(&self.commit, catalog, view).await;
                    list_seeds(catalog, view, &*host.compiler);
                    let met = |index_candidate: &IndexCandidate| IndexCandidate {
                        supply: indexes::choose(catalog, view, index_candidate),
                        ..index_candidate.clone()
                    };
                    view.index_candidates = view.index_candidates.iter().map(met).collect();
                }
                explain::view(host, caller, &self.commit, catalog, &relation, figures).await
            }
        }
    }

    async fn storage(&self) -> Result<BTreeMap<RelationId, Stored>> {
        let snapshots = &self.pin.snapshots;
        let adding_up = seamline_dataflow::storage(&snapshots.host, &snapshots.caller, &self.commit.members);
        adding_up.or_else(|error| snapshots.judge(self.commit.epoch, error)).await
    }
}
