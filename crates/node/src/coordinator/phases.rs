//! Times the phases of each commit, from the barriers and reports that pass the leader. `docs/reference/watching.md` explains each phase.
//!
//! All times are differences on one machine's clock. It only watches, and decides nothing.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use seamline_control::message::{FromLeader, Progress, ToLeader};
use seamline_control::{Event, LinkId};
use seamline_core::Epoch;
use seamline_core::cluster::PhaseTimes;
use tokio::time::Instant;

#[derive(Clone, Default)]
pub(super) struct PhaseClock(Arc<Mutex<Timings>>);

#[derive(Default)]
struct Timings {
    members: BTreeMap<LinkId, String>,
    /// The last data epoch, unless a commit covers it.
    uncommitted: Option<TimedEpoch>,
    /// Oldest first.
    in_flight: VecDeque<TimedCommit>,
    /// When the last data epoch began that reads can see.
    shown_at: Option<Instant>,
    latest: Vec<PhaseTimes>,
}

struct TimedEpoch {
    epoch: Epoch,
    sent_at: Instant,
    /// When the last report so far came.
    ended_at: Instant,
    /// Each member's [`EPOCH_PHASES`].
    members: BTreeMap<LinkId, [Duration; 4]>,
}

struct TimedCommit {
    /// The last data epoch that it covers, unless that is its `own`.
    data_epoch: Option<TimedEpoch>,
    own: TimedEpoch,
    has_data: bool,
    uploaded_at: Instant,
    /// Each member's [`UPLOAD_PHASES`].
    members: BTreeMap<LinkId, [Duration; 3]>,
}

const EPOCH_PHASES: [&str; 4] = ["inbox", "epoch", "epoch_work", "epoch_exchanges"];
const UPLOAD_PHASES: [&str; 3] = ["flush_queue", "flush", "upload"];

impl PhaseClock {
    /// Notes a message that the leader sends `to` some nodes. A status gets the phases of the last commit.
    pub fn sending(&self, to: &[LinkId], message: &mut FromLeader) {
        let (timings, now) = (&mut *self.0.lock(), Instant::now());
        match message {
            FromLeader::Start(terms) => {
                timings.members = to.iter().copied().zip(terms.workers.iter().map(|(name, _)| name.clone())).collect();
                (timings.uncommitted, timings.in_flight) = Default::default();
            }
            FromLeader::Barrier(_, barrier) => {
                let own = TimedEpoch { epoch: barrier.epoch, sent_at: now, ended_at: now, members: BTreeMap::new() };
                if barrier.commit {
                    let earlier = timings.uncommitted.take();
                    timings.in_flight.push_back(TimedCommit {
                        has_data: barrier.data_epoch || earlier.is_some(),
                        data_epoch: earlier.filter(|_| !barrier.data_epoch),
                        own,
                        uploaded_at: now,
                        members: BTreeMap::new(),
                    });
                } else if barrier.data_epoch {
                    timings.uncommitted = Some(own);
                }
            }
            FromLeader::Status(_, status) => status.phases.clone_from(&timings.latest),
            _ => {}
        }
    }

    /// Notes what the leader is about to hear.
    pub fn hearing(&self, event: &Event) {
        let Event::Heard(link, ToLeader::Progress(_, progress)) = event else { return };
        let (Timings { uncommitted, in_flight, .. }, now) = (&mut *self.0.lock(), Instant::now());
        match progress {
            Progress::Ran(epoch, report) => {
                let mut epochs = uncommitted.iter_mut().chain(in_flight.iter_mut().map(|commit| &mut commit.own));
                if let Some(timed) = epochs.find(|timed| timed.epoch == *epoch) {
                    let times = [report.inbox_time, now - timed.sent_at, report.work_time, report.exchange_time];
                    timed.members.insert(*link, times);
                    timed.ended_at = now;
                }
            }
            Progress::Uploaded(epoch, upload, _) => {
                if let Some(commit) = in_flight.iter_mut().find(|commit| commit.own.epoch == *epoch) {
                    commit.members.insert(*link, upload.took);
                    commit.uploaded_at = now;
                }
            }
            _ => {}
        }
    }

    /// Notes that the oldest commit in flight is in the log. The leader `began` to record it, and then ended these `steps`.
    pub fn published(&self, began: Instant, steps: &[(&str, Instant)]) {
        let Timings { members: names, in_flight, shown_at, latest, .. } = &mut *self.0.lock();
        let Some(TimedCommit { data_epoch, own, has_data, uploaded_at, members }) = in_flight.pop_front() else {
            return;
        };
        let data = data_epoch.as_ref().unwrap_or(&own);
        let span = |phase, from: Option<Instant>, to: Instant| PhaseTimes::of(phase, from.map(|it| (to - it, None)));
        let mut phases = Vec::from_iter(span("period", *shown_at, data.sent_at));
        phases.extend(of_members(EPOCH_PHASES, &data.members, names));
        phases.extend(span("commit_barrier", Some(data.ended_at), own.ended_at));
        phases.extend(of_members(UPLOAD_PHASES, &members, names));
        phases.extend(span("all_uploads", Some(own.ended_at), uploaded_at));
        let mut last = uploaded_at;
        for &(step, ended_at) in [("previous_commit", began)].iter().chain(steps) {
            phases.extend(span(step, Some(std::mem::replace(&mut last, ended_at)), ended_at));
        }
        phases.extend(span("staleness", *shown_at, last));
        tracing::debug!(
            epoch = own.epoch.0,
            has_data,
            "{}",
            Vec::from_iter(phases.iter().map(PhaseTimes::to_string)).join(" ")
        );
        if has_data {
            (*shown_at, *latest) = (Some(data.sent_at), phases);
        }
    }
}

/// The summaries of some `phases`, from each member's `times` for them.
fn of_members<const N: usize>(
    phases: [&str; N],
    times: &BTreeMap<LinkId, [Duration; N]>,
    names: &BTreeMap<LinkId, String>,
) -> Vec<PhaseTimes> {
    let of = |at: usize| times.iter().map(move |(link, times)| (times[at], names.get(link).map(String::as_str)));
    (0..N).filter_map(|at| PhaseTimes::of(phases[at], of(at))).collect()
}
