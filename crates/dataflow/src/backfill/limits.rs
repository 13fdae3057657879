//! How much one step of a backfill may do. All limits are on what it costs, whatever the flow does with a row.

use std::time::Duration;

use seamline_core::{Error, SqlState};

use crate::Tuning;
use crate::host::budget::FAN_OUT;
use crate::host::meter::Cost;

/// The processor time after which a step gives up its turn.
pub const ENOUGH_TIME: Duration = Duration::from_millis(500);
/// The processor time after which a page is abandoned for a smaller one.
const MAX_PAGE_TIME: Duration = Duration::from_secs(5);
/// The processor time that one row or group may take. It can't be cut, and may hold a thread for all that time.
const MAX_ROW_TIME: Duration = Duration::from_secs(30);
/// By how much a page that was too much is cut.
pub const SHRINK: usize = 8;

/// Whether a step that has cost this much should end, at the end of its page.
pub fn is_enough(tuning: &Tuning, Cost { time, bytes, pairs, .. }: Cost) -> bool {
    time >= ENOUGH_TIME || bytes > enough_bytes(tuning) || pairs > tuning.max_pairs / 64
}

/// The output with which a step should end, in bytes.
pub fn enough_bytes(tuning: &Tuning) -> u64 {
    tuning.output_bytes / 64
}

/// Whether this is under an eighth of what is enough, so that a page may well cost a few times as much again.
pub fn is_slight(tuning: &Tuning, cost @ Cost { time, bytes, pairs, .. }: Cost) -> bool {
    !is_enough(tuning, Cost { time: 8 * time, bytes: bytes.saturating_mul(8), pairs: pairs.saturating_mul(8), ..cost })
}

/// How many rows would take half of what is enough, if `rows` have had this cost.
pub fn rows_that_fit(tuning: &Tuning, Cost { time, bytes, pairs, .. }: Cost, rows: usize) -> usize {
    let fractions = [
        time.div_duration_f64(ENOUGH_TIME),
        bytes as f64 * 64.0 / tuning.output_bytes as f64,
        pairs as f64 * 64.0 / tuning.max_pairs as f64,
    ];
    ((rows as f64 / 2.0 / fractions.into_iter().fold(0.0, f64::max)) as usize).max(1)
}

/// Whether work that could be done in smaller pages should be abandoned.
pub fn is_too_much(tuning: &Tuning, Cost { time, bytes, pairs, is_overdrawn }: Cost) -> bool {
    is_overdrawn || time > MAX_PAGE_TIME || bytes > tuning.output_bytes / 16 || pairs > tuning.max_pairs / 16
}

/// Why work that can't be cut any further fails its view, if it does. The `given_bytes` of a bulk load are not its fault.
///
/// A flow that `is_copy` never fails for time: the cause can't be its query, and an index that fails makes all its readers
/// start again. `OUT_OF_MEMORY` says only that the node has too little at the moment.
pub fn refusal(tuning: &Tuning, cost: Cost, given_bytes: u64, is_copy: bool) -> Option<Error> {
    let Cost { time, bytes, is_overdrawn, .. } = cost;
    if time > MAX_ROW_TIME && !is_copy {
        let seconds = MAX_ROW_TIME.as_secs();
        let reason = format!("a single row or group takes over {seconds} s of processor time. Make the query cheaper");
        return Some(SqlState::REFUSED.error(reason));
    }
    if bytes > tuning.output_bytes / 4 + FAN_OUT * given_bytes {
        return Some(refuse(&format!("a single row or group would yield over {} MiB", bytes >> 20)));
    }
    let reason = "a single row or group takes more than is left of this worker's --memory. Make it smaller";
    is_overdrawn.then(|| SqlState::OUT_OF_MEMORY.error(reason))
}

/// The error for a flow that makes too much of its rows.
pub fn refuse(reason: &str) -> Error {
    SqlState::REFUSED.error(format!("{reason}. Filter or aggregate before the join, or join on a more selective key"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_fails_a_view_but_not_an_index() {
        let stall = Cost { time: 2 * MAX_ROW_TIME, ..Cost::default() };
        let is_refused = |is_copy| refusal(&Tuning::default(), stall, 0, is_copy).is_some();
        assert_eq!([false, true].map(is_refused), [true, false]);
    }
}
