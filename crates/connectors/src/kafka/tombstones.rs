//! Whether compaction can have removed a tombstone that a table has yet to read.
//!
//! Kafka keeps a tombstone for `delete.retention.ms`. So none is gone if all unread messages are younger than that, and one counts
//! as gone unless they are shown to be. Where only wall clocks show that, an [audit](super::audit) has the last word.
//! See journal/kafka-gaps.md.

use seamline_core::Result;

use super::brokers::{Brokers, Offsets};
use crate::moment::Moment;

/// How far a message's timestamp may lie ahead of this worker's clock before neither is believed, in milliseconds.
const MAX_SKEW_MS: i64 = 60_000;
/// A time that no message has reached, in milliseconds since 1970.
const NEVER_MS: i64 = 1 << 45;

/// What is known of the age of a gap.
pub struct Age {
    /// The table has all that the partition had at this moment.
    pub complete_at: Option<Moment>,
    /// The highest timestamp before the gap, and that of the message behind it.
    pub before_ms: Option<i64>,
    pub behind_ms: Option<i64>,
    /// How far the leader's wall clock is ahead of this worker's. The later of the two counts.
    pub clock_lag_ms: i64,
}

/// For how many more milliseconds a partition surely keeps the tombstones from a gap on; or 0 or less.
pub fn kept_for_ms(brokers: &Brokers, partition: i32, age: Age, retention_ms: i64) -> Result<i64> {
    let now = Moment::now();
    if let Some(unread_for_ms) = age.complete_at.and_then(|then| now.since(then)) {
        return Ok(retention_ms - unread_for_ms);
    }
    // Only wall clocks span two machines. No other may contradict this one, which may then still be wrong by half the retention.
    let (settings, complete_at_ms) = (&brokers.settings, age.complete_at.map(|then| then.wall_ms));
    let start_ms = settings.start.as_ref().and_then(|start| start.time_ms());
    let since_ms = complete_at_ms.max(start_ms).max(age.before_ms).unwrap_or(0).max(settings.loss_accepted_at_ms);
    let future_ms = now.wall_ms + MAX_SKEW_MS.min(retention_ms / 4);
    if since_ms < now.wall_ms + age.clock_lag_ms - retention_ms / 2
        || since_ms.max(age.behind_ms.unwrap_or(0)) >= future_ms
    {
        return Ok(0);
    }
    let none = Offsets::from([(partition, u64::MAX)]);
    // A broker that can't search by time finds a message for any.
    let is_contradicted = brokers.offsets_at(future_ms, &none)? != none && brokers.offsets_at(NEVER_MS, &none)? == none;
    Ok(if is_contradicted { 0 } else { retention_ms / 4 })
}
