//! Through `ALTER TABLE`, `TRUNCATE` and the replacement of a view under its reader, every read sees the old world or the
//! new: the table is empty or has the rows of one `INSERT`, and both views agree with it and are of one version.

use super::{Index, Promise, Report};
use crate::history::{Event, Outcome};
use crate::model::EVOLVING_ROWS;

pub fn check(index: &Index, report: &mut Report) {
    let mut changes = 0;
    for event in index.events {
        let (call, allowed): (_, &[_]) = match event {
            Event::Evolved { call, .. } => {
                changes += usize::from(call.outcome == Outcome::Ok);
                // A replacement whose connection was lost may arrive late, and overtake this one.
                (call, &["57P03", "40003", "53000", "57014"])
            }
            Event::EvolutionRead { cells, call } => {
                if call.outcome == Outcome::Ok {
                    report.observe(Promise::EvolvesAtOnce, is_of_one_world(cells), || format!("{cells:?} {call}"));
                }
                (call, &["57P03"])
            }
            _ => continue,
        };
        if let Some(code) = call.outcome.code() {
            report.observe(Promise::DocumentedErrors, allowed.contains(&code), || format!("{event:?}"));
        }
    }
    report.remarks.push(format!("alterations, truncations, refills and replacements under a reader: {changes}"));
}

fn is_of_one_world(cells: &[Option<i64>]) -> bool {
    match *cells {
        [Some(0), None, Some(0), None, None, None, None] => true,
        [Some(EVOLVING_ROWS), Some(sum), Some(EVOLVING_ROWS), Some(total), Some(least), Some(most), Some(version)] => {
            let is_one_insert = sum % (EVOLVING_ROWS * (EVOLVING_ROWS + 1) / 2) == 0;
            is_one_insert && sum == total && (least, most) == (version, version)
        }
        _ => false,
    }
}
