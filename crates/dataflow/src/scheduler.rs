//! Which read-aheads run, and where. Views take turns, so a small one doesn't wait behind a large one.
//!
//! The governor's share sets a *window*: the most that the unfinished views may have waiting for an epoch or for a
//! flush, and so the most that they can put ahead of a commit. As scans run at the lowest priority, that is usually
//! all that it takes. A small share also limits their processor time.
//!
//! The governor hears of a slow commit only when the harm is done, so the window is also no more than the worker has
//! lately been able to flush in a second and a half.
//!
//! Each [`Scanner`] is kept busy first, by all owners in equal parts, and then the owner's own threads.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::future::BoxFuture;
use seamline_core::catalog::Placement;
use seamline_core::{Allowance, Barrier, Ownership, RelationId, Result, Scanner, SqlState};
use seamline_store::{State, Trace};

use crate::backfill::scan::{Scan, Scanned};
use crate::backfill::{Backfill, Pace, Ticket};
use crate::host::run_on;
use crate::request::scan_at;
use crate::view::View;
use crate::{Caller, Host};

type Views = BTreeMap<RelationId, View>;

/// The window is this many flushes, so that one is filled while another is written.
const FLUSHES_AHEAD: u64 = 3;
const SECONDS_FOR_A_FLUSH: f64 = 0.5;
/// Each stops at a sixty-fourth of the memory.
const MOST_READ_AHEADS: usize = 16;
/// Below this share, processor time is limited in proportion.
const SHARE_OF_ALL_THREADS: f64 = 0.25;
/// A join of large inputs may form this many pairs for each of their rows.
const MAX_FAN_OUT: u64 = 64;

pub(crate) struct Scheduler {
    host: Host,
    caller: Arc<dyn Caller>,
    /// The member that runs the scans that are not to run here.
    other: Option<Scanner>,
    owners: usize,
    ownership: Arc<Ownership>,
    allowance: Allowance,
    /// A third of the window.
    flush_bytes: u64,
    processor: Pace,
    running: Vec<Running>,
    next_ticket: Ticket,
    /// The view that last had a turn.
    turn: RelationId,
}

struct Running {
    view: RelationId,
    flow: usize,
    ticket: Ticket,
    /// The name of the scanner that it was given to.
    scanner: Option<String>,
    /// The rows set aside for it under the view's rate limit, if it counts toward that.
    reserved: Option<usize>,
    result: BoxFuture<'static, Result<Scanned>>,
}

impl Scheduler {
    pub fn new(
        host: Host,
        caller: Arc<dyn Caller>,
        other: Option<Scanner>,
        owners: usize,
        ownership: Arc<Ownership>,
    ) -> Self {
        Self {
            flush_bytes: host.tuning.sizes.flush_bytes,
            host,
            caller,
            other,
            owners,
            ownership,
            allowance: Allowance::default(),
            processor: Pace::default(),
            running: Vec::new(),
            next_ticket: 0,
            turn: RelationId::UNIT,
        }
    }

    /// Follows the governor, at the end of an epoch.
    pub fn obey(&mut self, barrier: &Barrier, views: &Views, state: &mut State) {
        self.allowance = barrier.allowance.clone();
        self.processor.set_rate(Some(self.threads() * 1e6).filter(|_| self.allowance.share < SHARE_OF_ALL_THREADS));
        self.processor.fill(barrier.at);
        let most = self.host.tuning.sizes.flush_bytes as f64;
        let speed = state.flush_bytes_per_second().filter(|_| self.allowance.is_enforced);
        // Smaller flushes than this would only seem slower still, in a store that takes a while to answer.
        let in_time = speed.map_or(most, |speed| (speed as f64 * SECONDS_FOR_A_FLUSH).max(most / 16.0));
        self.flush_bytes = in_time.min(most * self.allowance.share).ceil() as u64;
        state.flush_early(unfinished(views), self.flush_bytes);
    }

    /// Starts as many read-aheads as there is room for, between two epochs. Says whether any wait for a flush.
    pub fn launch(&mut self, views: &mut Views, state: &State) -> bool {
        self.running.retain(|running| running.backfill(views).is_some_and(|backfill| backfill.awaits(running.ticket)));
        if !self.allowance.may_scan {
            return false;
        }
        let unflushed: u64 = unfinished(views).map(|view| state.unflushed_bytes_of(view)).sum();
        if unflushed + finished_bytes(views) >= FLUSHES_AHEAD * self.flush_bytes {
            return backfills(views).any(Backfill::has_unclaimed);
        }
        while let Some(scanner) = self.vacancy() {
            let mut turns: Vec<_> = views.iter_mut().filter(|(_, view)| view.build.is_some()).collect();
            turns.sort_by_key(|(id, _)| **id <= self.turn);
            let Some(running) = turns.into_iter().find_map(|(id, view)| self.start(*id, view, state, scanner.as_ref()))
            else {
                break;
            };
            self.turn = running.view;
            self.running.push(running);
        }
        false
    }

    /// Hands finished read-aheads to their backfills. It is ready if there were any.
    pub fn poll(&mut self, views: &mut Views, context: &mut Context) -> Poll<Result<()>> {
        let mut outcome = Poll::Pending;
        self.running.retain_mut(|running| {
            let Poll::Ready(scanned) = running.result.poll_unpin(context) else { return true };
            let own = scanned.as_ref().ok().filter(|scanned| running.scanner.is_none() || scanned.scanner.is_none());
            self.processor.spend(own.map_or(0, |scanned| scanned.time.as_micros() as i64));
            if !matches!(outcome, Poll::Ready(Err(_))) {
                outcome = Poll::Ready(running.finish(views, scanned));
            }
            false
        });
        outcome
    }

    /// Whether a barrier now would end a stage, or make room for more read-aheads.
    pub fn wants_step(&self, views: &Views) -> bool {
        let ends_stage = |view: &View| {
            let backfills = || view.build.iter().flat_map(|build| build.backfills.values());
            backfills().all(Backfill::is_scanned) && !backfills().all(Backfill::is_done)
        };
        views.values().any(ends_stage) || finished_bytes(views) >= self.flush_bytes
    }

    /// The threads' worth of time that scans may take.
    fn threads(&self) -> f64 {
        self.host.threads as f64 * (self.allowance.share / SHARE_OF_ALL_THREADS).min(1.0)
    }

    /// Where there is room for a read-ahead: at a scanner, or else here. There are two for each thread, as none is started
    /// during an epoch; and no more than fit in memory, as all their output comes here.
    fn vacancy(&self) -> Option<Option<Scanner>> {
        let busy = |at: Option<&String>| self.running.iter().filter(|it| it.scanner.as_ref() == at).count() as f64;
        let part = 2.0 * self.allowance.share / self.owners as f64;
        let has_room = |scanner: &&Scanner| busy(Some(&scanner.name)) < scanner.threads as f64 * part;
        let scanner = self.allowance.scanners.iter().find(has_room).filter(|_| self.running.len() < MOST_READ_AHEADS);
        let here = busy(None) < 2.0 * self.threads() && self.processor.allowance() > 0;
        (scanner.is_some() || here).then(|| scanner.cloned())
    }

    fn start(&mut self, id: RelationId, view: &mut View, state: &State, scanner: Option<&Scanner>) -> Option<Running> {
        let build = view.build.as_mut().filter(|build| !build.pace.is_paused() && build.hopeless.is_none())?;
        let is_limited = |flow: usize| view.graph.flows[flow].upstream().is_some();
        let allowance = |flow: usize| if is_limited(flow) { build.pace.allowance() } else { usize::MAX };
        let (&flow, backfill) =
            build.backfills.iter_mut().find(|(flow, backfill)| backfill.has_unclaimed() && allowance(**flow) > 0)?;

        let max_rows = allowance(flow).min(self.host.tuning.read_ahead_rows);
        let inputs: Vec<_> = view.graph.flows[flow].inputs.iter().map(|&input| state.trace(input)).collect();
        let ticket = self.next_ticket;
        self.next_ticket += 1;
        let ranges = backfill.claim(ticket, inputs.clone(), max_rows);
        let reserved = is_limited(flow).then_some(max_rows);
        build.pace.spend(reserved.unwrap_or(0) as i64);

        let max_pairs =
            self.host.tuning.max_pairs.max(MAX_FAN_OUT * inputs.iter().map(Trace::stored_rows).sum::<u64>());
        let scan = Scan {
            flow: view.graph.flows[flow].clone(),
            inputs,
            ranges,
            max_rows,
            page_rows: backfill.page_rows.min(self.host.tuning.batch_rows),
            pairs_left: max_pairs.saturating_sub(backfill.pairs),
            ownership: self.ownership.clone(),
        };
        let other = scanner.or(self.other.as_ref().filter(|_| build.placement == Placement::Other)).cloned();
        let (host, other) = (self.host.clone(), other.map(|other| (self.caller.clone(), other)));
        let result = run_on(&self.host.background, async move { scan_at(&host, scan, other).await }).boxed();
        Some(Running { view: id, flow, ticket, scanner: scanner.map(|scanner| scanner.name.clone()), reserved, result })
    }
}

impl Running {
    fn backfill<'a>(&self, views: &'a mut Views) -> Option<&'a mut Backfill> {
        views.get_mut(&self.view)?.build.as_mut()?.backfills.get_mut(&self.flow)
    }

    fn finish(&self, views: &mut Views, scanned: Result<Scanned>) -> Result<()> {
        let Some(build) = views.get_mut(&self.view).and_then(|view| view.build.as_mut()) else { return Ok(()) };
        let backfill = build.backfills.get_mut(&self.flow).filter(|backfill| backfill.awaits(self.ticket));
        match (backfill, scanned) {
            (None, _) => {}
            (Some(_), Err(error)) if error.state == SqlState::REFUSED || error.is_damage() => {
                build.hopeless = Some(error.message)
            }
            (Some(_), Err(error)) => return Err(error),
            (Some(backfill), Ok(scanned)) => {
                let rows: u64 = scanned.ranges.iter().map(|(_, rows)| rows).sum();
                build.pace.spend(self.reserved.map_or(0, |reserved| rows as i64 - reserved as i64));
                backfill.finish(self.ticket, scanned);
            }
        }
        Ok(())
    }
}

fn unfinished(views: &Views) -> impl Iterator<Item = RelationId> {
    views.iter().filter(|(_, view)| view.build.is_some()).map(|(id, _)| *id)
}

fn backfills(views: &Views) -> impl Iterator<Item = &Backfill> {
    views.values().flat_map(|view| &view.build).flat_map(|build| build.backfills.values())
}

fn finished_bytes(views: &Views) -> u64 {
    backfills(views).map(Backfill::finished_bytes).sum()
}
