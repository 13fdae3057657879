//! How long single clients waited: each producer for its next acknowledgement, and each short call for its answer.
//!
//! A paused worker can't tell its own clients, so the time that they spend on one isn't counted.

use std::collections::BTreeMap;
use std::ops::Range;

use super::{HighWater, Index, Promise, Report};
use crate::history::{Call, Event, Harm, Statement, SurgeRead, Time};
use crate::model::PRODUCERS;

const RESUME_SECONDS: f64 = 10.0;
/// The 6 s for which a call may wait, and a second for its work and its answer.
const CALL_SECONDS: f64 = 7.0;

/// The time from a fault or a heal to the next of either.
struct Phase<'a> {
    what: &'a str,
    /// None after a heal.
    harm: Option<Harm>,
    victims: &'a [String],
    span: Range<Time>,
}

impl Phase<'_> {
    /// Several faults together may leave no coordinator, or no worker.
    fn promises_commits(&self) -> bool {
        !matches!(self.harm, Some(Harm::Kill | Harm::Pause | Harm::Disruption))
    }
}

pub fn check(index: &Index, report: &mut Report) {
    let mut phases = Vec::<Phase>::new();
    for event in index.events {
        let (what, harm, victims, at) = match event {
            Event::Fault { what, harm, victims, at } => (what, Some(*harm), &victims[..], *at),
            Event::Healed { what, at } => (what, None, &[][..], *at),
            _ => continue,
        };
        phases.last_mut().into_iter().for_each(|last| last.span.end = at);
        phases.push(Phase { what, harm, victims, span: at..Time::NEVER });
    }
    let worst = (0..PRODUCERS).map(|producer| check_producer(index, &phases, producer, report)).fold(0.0, f64::max);
    report.remarks.push(format!("a producer's longest wait during a lone fault or after a heal: {worst:.1} s"));
    check_calls(index, &phases, report);
}

/// Returns its longest wait, in seconds.
fn check_producer(index: &Index, phases: &[Phase], id: i64, report: &mut Report) -> f64 {
    let (mut acknowledgements, mut streams, mut last_sent) =
        (Vec::new(), Vec::<(&String, Range<Time>)>::new(), Time(0));
    for event in index.events {
        match event {
            Event::Batch { producer, at, .. } if *producer == id => last_sent = *at,
            Event::Acknowledged { producer, offset, at, .. } if *producer == id => {
                acknowledgements.push((*at, *offset))
            }
            Event::Opened { producer, worker, at, .. } if *producer == id => {
                streams.last_mut().into_iter().for_each(|(_, last)| last.end = *at);
                streams.push((worker, *at..Time::NEVER));
            }
            _ => {}
        }
    }
    let (advances, mut worst) = (HighWater::from_iter(acknowledgements), 0.0_f64);
    for phase in phases.iter().filter(|phase| phase.promises_commits() && phase.span.start < last_sent) {
        let span = phase.span.start..phase.span.end.min(last_sent);
        let within = advances.0.iter().map(|(at, _)| *at).filter(|at| span.contains(at));
        let moments = Vec::from_iter([span.start].into_iter().chain(within).chain([span.end]));
        let waited = |gap: &Range<Time>| {
            let excused = |(_, stream): &(_, Range<Time>)| match phase.harm {
                Some(Harm::LonePause) => overlap(stream, gap),
                // It chose the victim, which may keep a new call waiting.
                _ if stream.start > span.start => overlap(stream, gap).min(CALL_SECONDS),
                _ => 0.0,
            };
            let on_victim = streams.iter().filter(|(worker, _)| phase.victims.contains(worker));
            gap.end.seconds_since(gap.start) - on_victim.map(excused).sum::<f64>()
        };
        let waits = moments.windows(2).map(|pair| (waited(&(pair[0]..pair[1])), pair[0]));
        let (seconds, from) = waits.max_by(|a, b| a.0.total_cmp(&b.0)).expect("a span has two ends");
        report.observe(Promise::ProducersResume, seconds <= RESUME_SECONDS, || {
            format!("{} at {}: producer {id} waited for {seconds:.1} s from {from}", phase.what, span.start)
        });
        worst = worst.max(seconds);
    }
    worst
}

/// Judges the calls that have next to nothing to compute, and that no trailing view holds up.
fn check_calls(index: &Index, phases: &[Phase], report: &mut Report) {
    let healed =
        |at| phases.iter().find(|it| it.harm.is_none() && it.span.start > at).map_or(Time::NEVER, |it| it.span.start);
    let pauses = phases.iter().filter(|phase| matches!(phase.harm, Some(Harm::LonePause | Harm::Pause)));
    let pauses = Vec::from_iter(pauses.map(|phase| (phase.victims, phase.span.start..healed(phase.span.start))));
    let mut worst = BTreeMap::<_, f64>::new();
    for event in index.events {
        let (kind, call): (_, &Call) = match event {
            Event::Listing { call, .. } => ("listing", call),
            Event::SurgesRead { how: SurgeRead::Table, call, .. } => ("read", call),
            Event::Wrote { statement: Statement::Flush, call } => ("FLUSH", call),
            Event::Wrote {
                statement: Statement::Increment { .. } | Statement::Insert { .. } | Statement::Delete { .. },
                call,
            } => ("write", call),
            _ => continue,
        };
        // Its time runs from when its worker last woke.
        let own = pauses.iter().filter(|(victims, pause)| victims.contains(&call.worker) && pause.start < call.ended);
        let span = own.map(|(_, pause)| pause.end).fold(call.began, Time::max)..call.ended;
        // A write or a FLUSH that has been taken waits for a commit, and so for as long as commits may stall. Amid several
        // faults, a read may meet a second recovery just as it gets past the first.
        let (limit, overall_limit) = if matches!(kind, "write" | "FLUSH") {
            (RESUME_SECONDS, f64::INFINITY)
        } else {
            (CALL_SECONDS, 2.0 * CALL_SECONDS)
        };
        let seconds = span.end.seconds_since(span.start);
        let mut promising = phases.iter().filter(|phase| phase.promises_commits());
        let is_kept = seconds <= overall_limit && promising.all(|phase| overlap(&phase.span, &span) <= limit);
        report.observe(Promise::CallsEnd, is_kept, || format!("a {kind} took {seconds:.1} s {call}"));
        let most = worst.entry(kind).or_default();
        *most = most.max(seconds);
    }
    let worst = Vec::from_iter(worst.iter().map(|(kind, seconds)| format!("{kind} {seconds:.1} s")));
    report.remarks.push(format!("the longest calls to a running worker: {}", worst.join(", ")));
}

/// In seconds.
fn overlap(one: &Range<Time>, other: &Range<Time>) -> f64 {
    one.end.min(other.end).seconds_since(one.start.max(other.start))
}
