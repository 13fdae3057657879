//! The promises about time: recovery, and freshness. And that nodes live, within their memory.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{HighWater, Index, Promise, Report};
use crate::history::{Event, Goal, Harm, Outcome, Read, Time};
use crate::model::{PRODUCERS, Relation};

const RESUME: Duration = Duration::from_secs(10);
const FRESH: Duration = Duration::from_secs(5);
/// How much of its `--memory` a node may be seen to hold. This never rises: a node that takes more has a bug.
const MEMORY_TOLERANCE: f64 = 1.25;

pub fn check(index: &Index, report: &mut Report) {
    let (mut confirmed, mut most_held) = (BTreeMap::<_, usize>::new(), None);
    for event in index.events {
        match event {
            Event::Start { own_faults, is_timed, .. } if !(*own_faults && *is_timed) => {
                use Promise::*;
                report.excused.extend(Promise::TIMED);
                report.excused.extend([WithinMemory, BackupsExact].iter().filter(|_| !own_faults));
            }
            Event::Held { node, bytes, budget, at } => {
                let is_within = *bytes as f64 <= *budget as f64 * MEMORY_TOLERANCE;
                let evidence = || format!("{node} has {} MiB, and held {} at {at}", budget >> 20, bytes >> 20);
                report.observe(Promise::WithinMemory, is_within, evidence);
                most_held = most_held.max(Some((bytes >> 20, node)));
            }
            Event::Fault { .. } => report.faults += 1,
            Event::Confirmed { what } => *confirmed.entry(what).or_default() += 1,
            Event::Awaited { goal, what, from, to, reached } => {
                let promise = match goal {
                    Goal::Service => Promise::Recovers,
                    Goal::Departure => Promise::LeavesPromptly,
                    Goal::Backfills => Promise::BackfillsFinish,
                };
                report.observe(promise, *reached, || format!("waited in vain from {from} to {to} for {what}"));
            }
            Event::Crashed { node, status, at } => {
                report.observe(Promise::Recovers, false, || format!("{node} was found dead at {at}: {status}"));
            }
            _ => {}
        }
    }
    report.remarks.extend(confirmed.into_iter().map(|(what, count)| format!("{what}: {count}")));
    report
        .remarks
        .extend(most_held.map(|(mib, node)| format!("the most memory that a node held: {mib} MiB, by {node}")));
    check_resumption(index, report);
    check_freshness(index, report);
}

/// Commits have resumed once something sent after the kill is acknowledged.
fn check_resumption(index: &Index, report: &mut Report) {
    let (mut sent, mut commits, mut faults, mut heals) = (BTreeMap::new(), Vec::new(), Vec::new(), Vec::new());
    for event in index.events {
        match event {
            Event::Batch { producer, offset, at, .. } => drop(sent.insert((producer, offset), *at)),
            Event::Acknowledged { producer, offset, at, .. } => {
                commits.extend(sent.get(&(producer, offset)).map(|sent| (*at, sent.0 as i64)));
            }
            Event::Wrote { statement, call } if call.outcome == Outcome::Ok && statement.proves_commit() => {
                commits.push((call.ended, call.began.0 as i64));
            }
            Event::Fault { what, harm, at, .. } => faults.push((what, *harm, *at)),
            Event::Healed { what, at } => heals.push((what, *at)),
            _ => {}
        }
    }
    let commits = HighWater::from_iter(commits);
    let mut judged = Vec::new();
    let fault_after = |time| faults.iter().map(|(.., at)| *at).find(|&at| at > time).unwrap_or(Time::NEVER);
    for (what, harm, at) in &faults {
        if !matches!(harm, Harm::LoneKill | Harm::Kill) {
            continue;
        }
        let (resumed, deadline) = (commits.reached(at.0 as i64), at.plus(RESUME));
        let took = |from| if resumed == Time::NEVER { f64::INFINITY } else { resumed.seconds_since(from) };
        let remark = |how: &str| format!("{at} {:5.1} s to the next commit{how}: {what}", took(*at));
        if *harm == Harm::LoneKill && resumed.min(deadline) < fault_after(*at) {
            report.observe(Promise::ResumesPromptly, resumed <= deadline, || remark(""));
            report.remarks.push(remark(""));
            judged.push(took(*at));
            continue;
        }
        // Faults together may leave no coordinator, or no worker. So their time runs from when all are healed.
        let is_last = |healed: &&Time| at < *healed && resumed.min(healed.plus(RESUME)) < fault_after(**healed);
        let Some(&healed) = heals.iter().map(|(_, at)| at).filter(|&&healed| healed < resumed).find(is_last) else {
            report.remarks.push(remark(" (not alone)"));
            continue;
        };
        let remark = remark(&format!(" (not alone; {:.1} s after the heal)", took(healed)));
        report.observe(Promise::ResumesPromptly, resumed <= healed.plus(RESUME), || remark.clone());
        report.remarks.push(remark);
    }
    let pauses = faults.iter().filter(|(_, harm, _)| matches!(harm, Harm::LonePause | Harm::LoneImpairment));
    let pauses = pauses.map(|(what, _, at)| (*what, *at));
    // A cut is felt only once a link has been silent for a while, so what is sent a moment later must get through too.
    let cuts = faults.iter().filter(|(_, harm, _)| *harm == Harm::LoneImpairment);
    let pauses = pauses.chain(cuts.map(|(what, _, at)| (*what, at.plus(Duration::from_secs(1)))));
    let mut worst = 0.0_f64;
    for (what, at) in pauses.chain(heals.iter().copied()) {
        let (resumed, deadline) = (commits.reached(at.0 as i64), at.plus(RESUME));
        if resumed.min(deadline) < fault_after(at) {
            report.observe(Promise::NeverStalls, resumed <= deadline, || {
                format!("{what} at {at}, a commit at {resumed}")
            });
            worst = worst.max(resumed.seconds_since(at));
        }
    }
    if !faults.is_empty() {
        report.remarks.push(format!("from a lone pause or a heal to the next commit: at worst {worst:.1} s"));
    }
    judged.sort_by(f64::total_cmp);
    if let Some(worst) = judged.last() {
        let (kills, median) = (judged.len(), judged[judged.len() / 2]);
        report
            .remarks
            .push(format!("from {kills} lone kills to the next commit: median {median:.1} s, worst {worst:.1} s"));
    }
    if let Some((gap, from)) = commits.0.windows(2).map(|pair| (pair[1].0.0 - pair[0].0.0, pair[0].0)).max() {
        report.remarks.push(format!("the longest time without a commit: {:.1} s, from {from}", gap as f64 / 1e6));
    }
}

/// A batch is shown once a read of a view has finished at an epoch that holds it: that the view's rows then are right is
/// checked elsewhere.
fn check_freshness(index: &Index, report: &mut Report) {
    let calm = |event: &Event| if let Event::Calm { from, to } = *event { Some((from, to)) } else { None };
    let calms: Vec<_> = index.events.iter().filter_map(calm).collect();
    let shown = |producer| -> HighWater {
        let has_view = |read: &Read| read.parts.iter().any(|(part, _)| matches!(part, Relation::View(_)));
        let of_views = index.snapshots.iter().filter(|snapshot| has_view(snapshot.read));
        of_views.map(|snapshot| (snapshot.read.call.ended, snapshot.offset(producer))).collect()
    };
    let shown: Vec<_> = (0..PRODUCERS).map(shown).collect();
    let mut worst = None;
    for event in index.events {
        if let Event::Batch { producer, offset, due, .. } = *event
            && calms.iter().any(|(from, to)| *from <= due && due.plus(FRESH) <= *to)
        {
            let at = shown[producer as usize].reached(offset);
            let evidence = || format!("offset {offset} of producer {producer} was due at {due}, and shown at {at}");
            report.observe(Promise::Fresh, at <= due.plus(FRESH), evidence);
            worst = Some(at.seconds_since(due).max(worst.unwrap_or(0.0)));
        }
    }
    report.remarks.extend(worst.map(|worst| format!("the worst staleness while no node was failing: {worst:.1} s")));
}
