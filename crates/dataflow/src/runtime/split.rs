//! Scanning one large partition on several threads and workers at once, so that a hot key doesn't leave a backfill to one core.
//!
//! A partition has one position, and so is in one step at a time. That step is cut into *parts*: the first catches the partition
//! up and scans from its position, and each other scans the next range, as of the same epoch. Their outputs add up to that of
//! one step over all the ranges. If a part stops short, the position can't pass the gap, and the later parts are thrown away.

use futures::future::try_join_all;
use seamline_core::Result;
use seamline_store::{Cut, Trace, retry};

use crate::Host;
use crate::backfill::step::{Leg, Step, Stepped};
use crate::request::{Remote, start_step};

/// Where a part runs: on another worker, or with `None` on this one.
pub(super) type Place = Option<Remote>;

/// Runs a step of one partition as a part of about `part_rows` rows in each of `places`. Its operator must allow any cut.
pub(super) async fn run(host: &Host, step: Step, part_rows: usize, places: Vec<Place>) -> Result<Stepped> {
    let (input, leg) = (&step.inputs[0], &step.legs[0]);
    let (partition, uncovered) = leg.uncovered[0].clone();
    let mut bounds = vec![uncovered.start.clone()];
    for cut in input.cuts(&uncovered, part_rows).into_iter().take(places.len()) {
        // The bound of a segment may be cut short. A part is to begin with a row.
        let rest = cut..uncovered.end.clone();
        bounds.push(retry(|| input.page(&host.store, &rest, 1, Cut::Anywhere)).await?.end);
    }
    bounds.extend((bounds.len() <= places.len()).then(|| uncovered.end.clone()));
    bounds.dedup();

    let parts = bounds.windows(2).zip(places).enumerate().map(|(number, (range, place))| {
        let (uncovered, backlogs) = match number {
            0 => (uncovered.clone(), leg.backlogs.clone()),
            _ => (range[0].clone()..uncovered.end.clone(), leg.backlogs.iter().map(Trace::blank).collect()),
        };
        let part = Step {
            flow: step.flow.clone(),
            inputs: step.inputs.clone(),
            legs: vec![Leg { uncovered: vec![(partition, uncovered)], backlogs, chunked_catch_up: None }],
            ownership: step.ownership.clone(),
            stop: Some(range[1].clone()),
            max_rows: 4 * part_rows,
            ..step
        };
        start_step(host, part, place)
    });
    let mut parts = try_join_all(parts).await?.into_iter();
    let mut whole = parts.next().expect("a range that is not empty");
    for part in parts {
        whole.time += part.time;
        if let ([(_, scanned, rows)], [(_, next, more)]) = (&mut whole.reached[..], &part.reached[..])
            && scanned.end == next.start
        {
            (scanned.end, *rows) = (next.end.clone(), *rows + more);
            whole.pairs += part.pairs;
            whole.pieces.extend(part.pieces);
        }
        whole.rows_that_fit = whole.rows_that_fit.into_iter().chain(part.rows_that_fit).min();
    }
    Ok(whole)
}
