//! Every error that a server sent must be one that the documents give for that situation.

use std::collections::BTreeMap;

use super::{Index, Promise, Report};
use crate::history::{Ending, Event, Outcome, Statement, Stray, Time};
use crate::model::{Relation, Shape};

pub fn check(index: &Index, report: &mut Report) {
    let mut tally = BTreeMap::<_, BTreeMap<_, usize>>::new();
    let (mut gaps, mut cancels) = (Vec::new(), Vec::<(&String, Time)>::new());
    for event in index.events {
        // What was asked, how it ended, and the errors that it may end in.
        let (kind, outcome, allowed): (_, _, &[_]) = match event {
            Event::Wrote { statement, call } => {
                let was_cancelled = || {
                    cancels
                        .iter()
                        .rev()
                        .take_while(|(_, at)| *at >= call.began)
                        .any(|(worker, _)| **worker == call.worker)
                };
                let allowed: &[_] = match statement {
                    _ if call.outcome.code() == Some("57014") && was_cancelled() => &["57014"],
                    // Its database may have ended the connection.
                    Statement::Define { sql } if sql.contains("fed_postgres") => &["57P03", "40003", "53000", "08006"],
                    Statement::Increment { doomed: true, .. } => &["57P03", "40003", "22012"],
                    Statement::Create { .. } | Statement::Define { .. } => &["57P03", "40003", "53000"],
                    // One whose connection was lost may arrive late, and overtake it.
                    Statement::Replace { .. } => &["57P03", "40003", "53000", "57014"],
                    Statement::Block { ending: Ending::Overreach, .. } => &["57P03", "0A000"],
                    Statement::Block { ending: Ending::Rollback | Ending::HangUp, .. } => &["57P03"],
                    _ => &["57P03", "40003"],
                };
                ("statements", &call.outcome, allowed)
            }
            Event::Read(read) => {
                let is_fragile = |view| index.views.get(&view).is_some_and(|creation| creation.shape == Shape::Fragile);
                let allowed: &[_] = match read.failed_on {
                    Some(Relation::View(view)) if index.lineage(view).any(is_fragile) => {
                        &["57P03", "55000", "42P01", "22012"]
                    }
                    Some(Relation::View(_)) => &["57P03", "55000", "42P01"],
                    _ => &["57P03"],
                };
                ("reads", &read.call.outcome, allowed)
            }
            Event::Listing { call, .. } | Event::Verified { call, .. } => ("reads", &call.outcome, &["57P03"]),
            Event::Subscribed { call, .. } => ("subscriptions", &call.outcome, &["57P03"]),
            Event::Cancelled { worker, at } => {
                cancels.push((worker, *at));
                continue;
            }
            Event::Stray { stream, why: Stray::Gap, .. } => {
                gaps.push(stream);
                continue;
            }
            Event::Closed { stream, outcome, .. } if gaps.contains(&stream) => {
                ("streams", outcome, &["Unavailable", "Aborted", "InvalidArgument"])
            }
            Event::Closed { outcome, .. } => ("streams", outcome, &["Unavailable", "Aborted"]),
            _ => continue,
        };
        let name = match outcome {
            Outcome::Ok => "ok",
            Outcome::Lost(_) => "lost",
            Outcome::TimedOut => "timed out",
            Outcome::Error { code, .. } => {
                report.observe(Promise::DocumentedErrors, allowed.contains(&code.as_str()), || describe(event));
                code
            }
        };
        *tally.entry(kind).or_default().entry(name).or_default() += 1;
    }
    for (kind, outcomes) in tally {
        let counts: Vec<_> = outcomes.iter().rev().map(|(name, count)| format!("{count} {name}")).collect();
        report.remarks.push(format!("{kind}: {}", counts.join(", ")));
    }
}

fn describe(event: &Event) -> String {
    match event {
        Event::Read(read) => format!("reading {:?} {}", read.failed_on, read.call),
        Event::Wrote { statement, call } => format!("{statement:?} {call}"),
        Event::Listing { call, .. } => format!("reading seamline.views {call}"),
        Event::Subscribed { relation, call, .. } => format!("subscribing to {relation:?} {call}"),
        Event::Closed { stream, outcome, at } => format!("stream {stream} at {at}: {outcome:?}"),
        other => format!("{other:?}"),
    }
}
