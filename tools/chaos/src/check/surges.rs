//! A view that trails is never wrong: it gives its table's rows as of the epoch that it names, and unless a stale
//! result is allowed, that epoch has every acknowledged write.

use super::{HighWater, Index, Promise, Report};
use crate::history::{Event, Outcome, SurgeRead};
use crate::model::SURGE_ROWS;

pub fn check(index: &Index, report: &mut Report) {
    let surged = |event: &Event| if let Event::Surged { count, at } = *event { Some((at, count)) } else { None };
    let acknowledged: HighWater = index.events.iter().filter_map(surged).collect();
    let (mut sightings, mut stale) = (Vec::new(), 0);
    for event in index.events {
        let Event::SurgesRead { how, cells, call } = event else { continue };
        let (evidence, surges) = (|| format!("{how:?} gave {cells:?} {call}"), acknowledged.before(call.began));
        if let Some(code) = call.outcome.code() {
            // The first surge is sent once the views are ready.
            let is_expected = code == "57P03" || surges.is_none() && ["42P01", "55000"].contains(&code);
            report.observe(Promise::DocumentedErrors, is_expected, evidence);
        } else if let [Some(epoch), Some(rows)] = cells[..] {
            let is_stale = rows < surges.map_or(0, |(_, count)| count) * SURGE_ROWS;
            stale += usize::from(is_stale);
            let is_right = rows % SURGE_ROWS == 0 && (!is_stale || *how == SurgeRead::StaleView);
            report.observe(Promise::TrailsExactly, is_right, evidence);
            sightings.push((epoch, rows, how, call));
        } else if call.outcome == Outcome::Ok {
            report.observe(Promise::TrailsExactly, false, evidence);
        }
    }
    sightings.sort_by_key(|&(epoch, rows, ..)| (epoch, rows));
    for pair in sightings.windows(2) {
        let is_right = if pair[0].0 == pair[1].0 { pair[0].1 == pair[1].1 } else { pair[0].1 <= pair[1].1 };
        report.observe(Promise::TrailsExactly, is_right, || format!("epochs and rows that disagree: {pair:?}"));
    }
    let surges = acknowledged.0.last().map_or(0, |(_, count)| *count);
    report.remarks.push(format!("surges: {surges}; reads of a trailing view's last whole result: {stale}"));
}
