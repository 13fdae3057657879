//! The life of each view: absent, unfinished, ready, absent again, and never a step back in real time.

use std::collections::BTreeMap;

use super::{Creation, HighWater, Index, Promise, Report};
use crate::history::{Call, Event, Listed, Outcome, Statement, Time};
use crate::model::{Relation, ViewId};

/// How much work a backfill may repeat.
const RESCAN_SECONDS: i64 = 10;

#[derive(Clone, Copy, Debug, PartialEq)]
enum State {
    Absent,
    Unfinished,
    Ready,
}

/// A view's state at some moment during a call.
struct Sighting<'a> {
    state: State,
    call: &'a Call,
    listed: Option<&'a Listed>,
}

pub fn check(index: &Index, report: &mut Report) {
    let mut sightings = BTreeMap::<ViewId, Vec<Sighting>>::new();
    let mut sight =
        |view, state, call, listed| sightings.entry(view).or_default().push(Sighting { state, call, listed });
    for read in &index.reads {
        let failure = match read.call.outcome.code() {
            Some("42P01") => Some(State::Absent),
            Some("55000") => Some(State::Unfinished),
            Some("22012") => Some(State::Ready),
            _ => None,
        };
        let answers = read.parts.iter().map(|(relation, _)| (*relation, State::Ready));
        for (relation, state) in answers.chain(read.failed_on.zip(failure)) {
            if let Relation::View(view) = relation {
                sight(view, state, &read.call, None);
            }
        }
    }
    for event in index.events {
        if let Event::Listing { views, call: call @ Call { outcome: Outcome::Ok, .. } } = event {
            for view in index.views.keys() {
                let listed = views.iter().find(|row| row.view == *view);
                let state = listed.map(|row| if row.state == "ready" { State::Ready } else { State::Unfinished });
                sight(*view, state.unwrap_or(State::Absent), call, listed);
            }
        }
    }
    let mut worst_rescan = 0.0_f64;
    for (view, creation) in &index.views {
        let sightings = sightings.remove(view).unwrap_or_default();
        check_existence(index, *view, creation, &sightings, report);
        check_readiness(*view, creation, &sightings, report);
        check_pause(index, *view, creation, &sightings, report);
        worst_rescan = worst_rescan.max(check_progress(*view, creation, &sightings, report));
    }
    let views = index.views.len();
    report.remarks.push(format!("{views} views were asked for; the most work that one repeated: {worst_rescan:.1} s"));
}

fn check_existence(index: &Index, view: ViewId, creation: &Creation, sightings: &[Sighting], report: &mut Report) {
    let seen = sightings.iter().filter(|sighting| sighting.state != State::Absent);
    let first_seen = seen.map(|sighting| sighting.call.ended).min().unwrap_or(Time::NEVER);
    if creation.call.outcome.is_refusal() {
        let evidence = || format!("{view} was refused {}, and seen at {first_seen}", creation.call);
        return report.observe(Promise::RefusedIsUndone, first_seen == Time::NEVER, evidence);
    }
    let created = creation.call.acknowledged().min(first_seen);
    let lineage: Vec<_> = index.lineage(view).collect();
    let drops = || {
        let concerns = |statement: &Statement| matches!(statement, Statement::Drop { view } if lineage.contains(view));
        index
            .writes
            .iter()
            .filter(move |(statement, call)| concerns(statement) && !call.outcome.is_refusal())
            .map(|(_, call)| call)
    };
    let doomed = drops().map(|call| call.began).min().unwrap_or(Time::NEVER);
    // A creation of unknown outcome may take effect after a drop.
    let dropped =
        drops().filter(|call| created < call.began).map(|call| call.acknowledged()).min().unwrap_or(Time::NEVER);
    for Sighting { state, call, .. } in sightings {
        if created < call.began && call.ended < doomed {
            let evidence = || format!("{view} existed at {created}, and is missing in {call}");
            report.observe(Promise::DdlSurvives, *state != State::Absent, evidence);
        } else if dropped < call.began && *state != State::Absent {
            report
                .observe(Promise::DdlSurvives, false, || format!("{view} was dropped at {dropped}, and is in {call}"));
        }
    }
}

/// That a view read too early has wrong rows is seen in the contents.
fn check_readiness(view: ViewId, creation: &Creation, sightings: &[Sighting], report: &mut Report) {
    let seen_ready =
        sightings.iter().filter(|sighting| sighting.state == State::Ready).map(|sighting| sighting.call.ended);
    let ready =
        seen_ready.chain((!creation.background).then(|| creation.call.acknowledged())).min().unwrap_or(Time::NEVER);
    for Sighting { call, listed, .. } in sightings.iter().filter(|sighting| sighting.state == State::Unfinished) {
        let evidence = || format!("{view} was ready at {ready}, and unfinished in {call} {listed:?}");
        report.observe(Promise::UnreadableUntilReady, call.began <= ready, evidence);
    }
    // A cluster that is too slow to stay fresh rightly gives a new view up.
    let is_untimed = report.excused.contains(&Promise::Fresh);
    let was_given_up = |row: &Listed| row.error.as_ref().is_some_and(|error| error.starts_with("for 50 s "));
    let mut listed = sightings.iter().filter_map(|sighting| sighting.listed);
    let failed = listed.find(|row| row.state == "failed" && !(is_untimed && was_given_up(row)));
    if failed.is_some() || ready != Time::NEVER {
        report.observe(Promise::BackfillsFinish, failed.is_none(), || format!("{:?}: {failed:?}", creation.shape));
    }
}

/// A view is paused at most once. Until it is resumed, it has no more rows than its limit allowed before the pause, nor
/// than any earlier look during the pause has shown.
fn check_pause(index: &Index, view: ViewId, creation: &Creation, sightings: &[Sighting], report: &mut Report) {
    let (mut paused, mut resumed) = (Time::NEVER, Time::NEVER);
    for (statement, call) in &index.writes {
        match statement {
            Statement::Pause { view: it } if *it == view => paused = call.acknowledged(),
            Statement::Resume { view: it, .. } if *it == view => resumed = resumed.min(call.began),
            _ => {}
        }
    }
    let Some(rate) = creation.rate_limit else { return };
    let allowed = (paused.seconds_since(creation.call.began) + 1.0) * rate as f64;
    let during = sightings.iter().filter(|it| paused < it.call.began && it.call.ended < resumed);
    let counts = Vec::from_iter(during.filter_map(|it| Some((it.call, it.listed?.rows_scanned?))));
    for &(call, rows) in &counts {
        let least = counts.iter().filter(|(earlier, _)| earlier.ended < call.began).map(|(_, rows)| *rows).min();
        report.observe(Promise::StaysPaused, rows as f64 <= allowed && rows <= least.unwrap_or(rows), || {
            let created = format!("{view}, created {} at {rate} rows a second", creation.call);
            format!("{created} and paused at {paused}: {least:?} earlier, and {rows} in {call}")
        });
    }
}

/// Judges `rows_scanned`, and returns its largest fall, in seconds of work at the view's rate limit.
fn check_progress(view: ViewId, creation: &Creation, sightings: &[Sighting], report: &mut Report) -> f64 {
    let Some(rate) = creation.rate_limit else { return 0.0 };
    let progress = || {
        let rows = |listed: &Listed| listed.rows_scanned.filter(|_| listed.state == "backfilling");
        sightings.iter().filter_map(move |sighting| Some((sighting.call, rows(sighting.listed?)?)))
    };
    let peaks: HighWater = progress().map(|(call, rows)| (call.ended, rows)).collect();
    let mut worst = 0;
    for (call, rows) in progress() {
        // The limit is on rows a second, so the second that has begun counts whole.
        let allowed = (call.ended.seconds_since(creation.call.began) + 1.0) * rate as f64;
        report.observe(Promise::RateLimit, rows as f64 <= allowed, || {
            format!("{view}, created {} at {rate} rows a second, had scanned {rows} in {call}", creation.call)
        });
        let Some((at, peak)) = peaks.before(call.began) else { continue };
        worst = worst.max(peak - rows);
        if peak > RESCAN_SECONDS * rate {
            let evidence =
                || format!("{view}, at {rate} rows a second, had scanned {peak} at {at}, and {rows} in {call}");
            report.observe(Promise::LittleRescanned, peak - rows <= RESCAN_SECONDS * rate, evidence);
        }
    }
    worst as f64 / rate as f64
}
