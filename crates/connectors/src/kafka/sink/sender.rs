//! Decides whether a sink's next [round](super::round) may go on from its checkpoint, or must compare the whole topic with all rows.
//!
//! A checkpoint vouches for messages in the topic. Retention can take those from a partition's front, and a broker's failure from its end.

use std::sync::Arc;
use std::time::{Duration, Instant};

use seamline_core::Result;
use seamline_core::catalog::Relation;
use seamline_core::cluster::Snapshot;
use seamline_core::source_writer::SourceWriter;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use super::checkpoint::Checkpoint;
use super::partitions::count_in_use;
use super::producer::BatchBytes;
use super::round::{Clients, Round};
use super::settings::SinkSettings;
use crate::job::DOWN;
use crate::kafka::brokers::{Bounds, Offsets};
use crate::vault::Vault;

/// How often the checkpoint's last messages are looked for, while the partitions end where it says.
const VERIFY_EVERY: Duration = Duration::from_secs(10);
/// How many times as long as a full round took it is until retention may cause another. So a topic that can't hold all rows
/// keeps the sink busy for a tenth of the time at most.
const REST_PER_FULL_ROUND: u32 = 9;

/// A sink's clients, and when its checks are next due.
pub struct Sender {
    clients: Clients,
    verify_at: Instant,
    refill_at: Instant,
    /// Whether the changes may be damaged. The rows can be sound all the same, as after a truncation, so the two are tried in turn.
    skips_changes: bool,
}

impl Sender {
    pub fn new(
        settings: SinkSettings,
        vault: Vault,
        batch_bytes: BatchBytes,
        runtime: Handle,
        generation: Arc<dyn SourceWriter>,
        stopped: CancellationToken,
    ) -> Result<Self> {
        let (clients, now) =
            (Clients::new(settings, vault, batch_bytes, runtime, generation, stopped)?, Instant::now());
        Ok(Self { clients, verify_at: now, refill_at: now, skips_changes: false })
    }

    /// Brings the topic to `snapshot`, unless that shows that the checkpoint must be doubted.
    pub fn advance(
        &mut self,
        from: Option<Checkpoint>,
        snapshot: &dyn Snapshot,
        sink: &Relation,
    ) -> Result<Checkpoint> {
        self.clients.settle()?;
        let (began, (topic_id, bounds)) = (Instant::now(), self.clients.topic.survey()?);
        let of_this_topic =
            from.as_ref().filter(|it| it.topic_id == topic_id && it.partitions as usize <= bounds.ends.len());
        let trusted = of_this_topic.filter(|it| !it.is_doubted);
        if trusted.map_or(Ok(true), |checkpoint| self.still_holds(checkpoint, &bounds))? {
            let (starts, accounted) = trusted.map_or((&bounds.starts, &bounds.starts), |it| (&it.starts, &it.offsets));
            let unaccounted = |(&partition, &end)| (partition, accounted.get(&partition).copied().unwrap_or(0)..end);
            let ranges = bounds.ends.iter().map(unaccounted).collect();
            let partitions = match of_this_topic {
                Some(checkpoint) => checkpoint.partitions,
                None => count_in_use(&self.clients.topic, &ranges)?,
            };
            let own_before = of_this_topic.map(|it| it.offsets.clone()).unwrap_or_default();
            let round = Round::new(&mut self.clients, snapshot, sink, partitions, own_before, trusted.is_none())?;
            let outcome = round.run(from.as_ref().map(|it| it.position).filter(|_| !self.skips_changes), &ranges);
            if let Some((offsets, mut digests)) =
                outcome.inspect_err(|error| self.skips_changes ^= error.is_damage())?
            {
                self.skips_changes = false;
                match trusted {
                    Some(last) => {
                        digests.extend(last.digests.iter().filter(|(at, _)| offsets.get(at) == accounted.get(at)))
                    }
                    None => self.refill_at = Instant::now() + REST_PER_FULL_ROUND * began.elapsed(),
                }
                let (position, starts) = (snapshot.lineage().position().expect("a commit"), starts.clone());
                return Ok(Checkpoint { position, offsets, digests, starts, topic_id, partitions, is_doubted: false });
            }
        }
        Ok(Checkpoint { is_doubted: true, ..from.ok_or_else(|| DOWN.error("the topic has lost messages"))? })
    }

    /// Whether the topic has all that a `checkpoint` accounts for, as far as the checks that are due can tell.
    fn still_holds(&mut self, checkpoint: &Checkpoint, Bounds { starts, ends }: &Bounds) -> Result<bool> {
        let (topic, now) = (&mut self.clients.topic, Instant::now());
        if is_beyond(starts, &checkpoint.starts) && now >= self.refill_at
            || topic.has_lost(&checkpoint.offsets, ends)?
        {
            return Ok(false);
        } else if now < self.verify_at && !is_beyond(ends, &checkpoint.offsets) {
            return Ok(true);
        }
        self.verify_at = now + VERIFY_EVERY;
        topic.has_last_messages_of(checkpoint, starts)
    }
}

/// Whether any of the `offsets` is greater than it was `before`.
fn is_beyond(offsets: &Offsets, before: &Offsets) -> bool {
    offsets.iter().any(|(partition, offset)| offset > before.get(partition).unwrap_or(&0))
}
