//! Whether compaction can have removed a tombstone that a table has yet to read.
//!
//! Kafka keeps a tombstone for `delete.retention.ms`. So none is gone if all unread messages are younger than that, and one counts
//! as gone unless they are shown to be. See journal/kafka-gaps.md.

use seamline_core::Result;

use super::brokers::{Brokers, Offsets};
use super::moment::Moment;

/// How far a message's timestamp may lie ahead of this worker's clock before neither is believed, in milliseconds.
const MAX_SKEW_MS: i64 = 60_000;

/// For how many more milliseconds a partition surely keeps its tombstones from the offset `next` on; or 0 or less. The table has
/// all that the partition had at the moment `complete_at`.
pub fn kept_for_ms(
    brokers: &Brokers,
    (partition, next): (i32, u64),
    complete_at: Option<Moment>,
    retention_ms: i64,
) -> Result<i64> {
    let now = Moment::now();
    if let Some(behind_ms) = complete_at.and_then(|then| now.since(then)) {
        return Ok(retention_ms - behind_ms);
    }
    // Only wall clocks span two machines. This one must agree with the producers', and may still be wrong by half the retention.
    let first_from = |ms: i64| Ok(brokers.offsets_at(ms.max(0), &Offsets::from([(partition, u64::MAX)]))?[&partition]);
    let (settings, recent) =
        (&brokers.settings, now.wall_ms - retention_ms / 2..now.wall_ms + MAX_SKEW_MS.min(retention_ms / 4));
    let start_ms = settings.start.as_ref().and_then(|start| start.time_ms());
    let times = [complete_at.map(|then| then.wall_ms), start_ms, Some(settings.loss_accepted_at_ms)];
    let first_recent: Result<u64> = first_from(recent.start);
    let is_young = times.iter().flatten().any(|ms| recent.contains(ms)) || first_recent? < next;
    Ok(if is_young && first_from(recent.end)? == u64::MAX { retention_ms / 4 } else { 0 })
}
