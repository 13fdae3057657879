//! Runs [fused](crate::fused) flows in an epoch, and says which of their members must run apart.
//!
//! Only a flow's own task can find its errors, or be stopped for its cost. So fused work has limits, beyond which its output is dropped
//! and all members run apart. Those at fault then stay apart: a costly one for as long as it is costly, and others for a time
//! that doubles with each failure.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, try_join_all};
use seamline_core::memory::{Account, Kind};
use seamline_core::{Changes, Ownership, RelationId, Result};
use seamline_store::State;

use super::view::View;
use crate::Host;
use crate::broadcast::{Rent, SharedRescans};
use crate::fused::{Bundled, Fused, Share, Unfit};
use crate::graph::{Flow, Graph};
use crate::host::meter::{Cost, Meter};
use crate::host::panics::contain;
use crate::host::run_on;
use crate::host::spending::FlowNumber;
use crate::operator::Update;

/// A flow is *costly* if it takes more than this, and this much for each change. Sharing would save it little.
const COSTLY: (Duration, Duration) = (Duration::from_millis(2), Duration::from_micros(2));
/// The most epochs in a row for which a failure keeps a flow apart.
const MAX_EPOCHS_APART: u32 = 64;

/// One worker's fused flows.
#[derive(Default)]
pub(super) struct Fusions {
    /// The ready views that `all` were planned for.
    graphs: Vec<Arc<Graph>>,
    all: Vec<Arc<Fused>>,
    /// The members that run apart, or have failed lately.
    apart: BTreeMap<(RelationId, FlowNumber), Apart>,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Apart {
    is_costly: bool,
    epochs_left: u32,
    /// How many that was after its last failure.
    back_off: u32,
}

impl Fusions {
    /// Plans anew, if the views that are ready and in the epochs have changed.
    pub fn follow(&mut self, views: &BTreeMap<RelationId, View>, state: &State) {
        let graphs = || views.values().filter(|view| view.build.is_none()).map(|view| &view.graph);
        if !graphs().map(Arc::as_ptr).eq(self.graphs.iter().map(Arc::as_ptr)) {
            self.graphs = graphs().cloned().collect();
            self.all = Fused::plan(&self.graphs, state);
            self.apart.retain(|(view, _), _| views.contains_key(view));
        }
    }

    pub fn of_round(&self, round: u32) -> Vec<Arc<Fused>> {
        self.all.iter().filter(|fused| fused.flows[0].round == round).cloned().collect()
    }

    pub fn is_apart(&self, flow: &Flow) -> bool {
        self.apart.get(&(flow.view(), flow.number)).is_some_and(|it| it.is_costly || it.epochs_left > 0)
    }

    /// Notes that a flow has made fused work fail.
    pub fn note_failure(&mut self, flow: &Flow) {
        let apart = self.apart.entry((flow.view(), flow.number)).or_default();
        apart.back_off = (2 * apart.back_off).clamp(1, MAX_EPOCHS_APART);
        apart.epochs_left = apart.back_off;
    }

    /// Notes the `time` that a flow has taken for so many changes.
    pub fn note_run(&mut self, flow: &Flow, was_fused: bool, rows: usize, time: Duration) {
        let key = (flow.view(), flow.number);
        let Apart { epochs_left, back_off, .. } = self.apart.remove(&key).filter(|_| !was_fused).unwrap_or_default();
        let is_costly = time > COSTLY.0 + COSTLY.1.mul_f64(rows as f64);
        let apart = Apart { is_costly, epochs_left: epochs_left.saturating_sub(1), back_off };
        self.apart.extend((apart != Apart::default()).then_some((key, apart)));
    }
}

/// One epoch's work on some fused flows.
#[derive(Clone)]
pub(super) struct FusedRun {
    pub host: Host,
    pub ownership: Arc<Ownership>,
    pub fused: Arc<Fused>,
    /// Which members take part.
    pub active: Arc<[bool]>,
}

/// What that has made.
pub(super) struct FusedOutput {
    pub bundled: Bundled,
    /// How many rows the source has given.
    pub rows: usize,
    /// The processor time of its joins, and the part of that which went into rescans.
    pub join_time: Duration,
    pub rescan_time: Duration,
}

impl FusedRun {
    /// Whether so many rows and bytes may be worked on at once. No member can be stopped by itself, so that must take little time.
    pub fn fits(host: &Host, rows: usize, bytes: usize) -> bool {
        rows <= host.tuning.batch_rows * host.threads && bytes <= host.tuning.batch_bytes * host.threads
    }

    /// Those that take part, with their flows.
    pub fn members(&self) -> impl Iterator<Item = (usize, &Arc<Flow>)> {
        self.fused.flows.iter().enumerate().filter(|&(member, _)| self.active[member])
    }

    /// Starts on an `update` of any active member's inputs.
    pub fn start(
        self,
        update: Update,
        shards: impl FnOnce(Update) -> Vec<Update>,
        rescans: &SharedRescans,
    ) -> BoxFuture<'static, Result<FusedOutput, Unfit>> {
        let (mut parts, mut joins) = (Vec::new(), Vec::new());
        match self.fused.has_joins() {
            true => joins.extend(shards(update).into_iter().map(|shard| self.start_joins(shard, rescans))),
            false => parts.extend(update.changes[0].iter().map(|changes| self.fused.project(0, changes))),
        }
        Box::pin(async move {
            let (mut join_time, mut rescan_time) = (Duration::ZERO, Duration::ZERO);
            for (rows, time, rescanning) in try_join_all(joins).await? {
                parts.extend(rows);
                (join_time, rescan_time) = (join_time + time, rescan_time + rescanning);
            }
            let rows = parts.iter().map(Changes::len).sum();
            if !Self::fits(&self.host, rows, parts.iter().map(Changes::bytes).sum()) {
                return Err(self.all_unfit());
            }
            Ok(FusedOutput { bundled: self.emit(parts, rows).await?, rows, join_time, rescan_time })
        })
    }

    /// Starts a task that gives the source's rows, its processor time, and that of its rescans.
    fn start_joins(
        &self,
        update: Update,
        rescans: &SharedRescans,
    ) -> impl Future<Output = Result<(Vec<Changes>, Duration, Duration), Unfit>> + use<> {
        let (mut this, rescans, unfit) = (self.clone(), Arc::new(rescans.for_flow()), self.all_unfit());
        let rent = Rent::default();
        this.host = self.host.timing_scans();
        this.host.broadcasts.rent = Some(rent.clone());
        match update.before[1].layout().is_replicated() {
            true => this.host.broadcasts.rescans = Some(rescans),
            false => rescans.decide(),
        }
        let task = run_on(&self.host.foreground, async move {
            let meter = Meter::default();
            let joining = this.fused.join((&this.host, &meter, &this.ownership), update, &this.active);
            let rows = this.limited(&meter, this.host.tuning.timeout, joining).await;
            Ok(rows.and_then(Result::ok).map(|rows| (rows, meter.read().time, rent.take())))
        });
        async { task.await.ok().flatten().ok_or(unfit) }
    }

    /// Takes the source's rows through the sinks, on as many threads as that is worth.
    async fn emit(&self, parts: Vec<Changes>, rows: usize) -> Result<Bundled, Unfit> {
        let mut all = Bundled { bundles: Vec::new(), shares: vec![Share::default(); self.active.len()] };
        if rows == 0 {
            return Ok(all);
        }
        let (changes, groups) = (Changes::concat(&{ parts }), self.fused.group_count());
        let count = (rows * self.active.len() / self.host.tuning.sort_rows).clamp(1, groups.min(2 * self.host.threads));
        let start = |first: usize| {
            let (this, changes) = (self.clone(), changes.clone());
            let task = run_on(&self.host.foreground, async move {
                let (meter, groups) = (Meter::default(), (first..groups).step_by(count));
                let emitting = this.fused.emit((&this.host, &meter, &this.ownership), changes, groups, &this.active);
                Ok(this.limited(&meter, this.host.tuning.timeout / 2, emitting).await)
            });
            // Their own tasks will show which members have taken the time or the memory.
            async { task.await.ok().flatten().unwrap_or_else(|| Err(self.all_unfit())) }
        };
        for Bundled { bundles, shares } in try_join_all(Vec::from_iter((0..count).map(start))).await? {
            all.bundles.extend(bundles);
            for (sum, share) in all.shares.iter_mut().zip(shares) {
                *sum = Share { time: sum.time + share.time, bytes: sum.bytes + share.bytes };
            }
        }
        Ok(all)
    }

    /// Runs `work`, unless it panics or goes beyond the limits.
    async fn limited<T>(&self, meter: &Meter, max_time: Duration, work: impl Future<Output = T>) -> Option<T> {
        let (&Host { tuning, threads, .. }, store) = (&self.host, self.host.store.clone());
        let overrun = move |Cost { time, bytes, pairs, is_overdrawn }| {
            let is_large = bytes > tuning.output_bytes / 16 || pairs > (tuning.batch_rows * threads) as u64;
            (time > max_time || is_large || is_overdrawn || store.scan_waits() > tuning.max_scan_wait / 2).then_some(())
        };
        let metered = async { Ok(meter.run(&self.host, Box::pin(work), overrun).await) };
        Some(contain(Account::open(Kind::View).run(metered)).await.ok()?.ok()?.0)
    }

    fn all_unfit(&self) -> Unfit {
        Unfit(self.members().map(|(member, _)| member).collect())
    }
}
