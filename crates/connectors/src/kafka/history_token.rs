//! Checks that partitions still have the messages that were last read of them.
//!
//! > A partition is read on from its offset only in the history that it was read from.
//!
//! A topic's id doesn't show that its broker was restored from a snapshot, or lost the end of a log, and old brokers have no
//! ids. So each offset has a digest of its message, which is fetched again. One that retention or compaction has removed
//! shows nothing either way. Another history then shows by a message before the offset that is newer than all that were read,
//! or by a [`LeaderEpoch`] that has gone back.

use std::collections::BTreeMap;
use std::iter::from_fn;
use std::time::{Duration, Instant};

use rdkafka::consumer::{BaseConsumer, Consumer, ConsumerContext};
use rdkafka::error::{KafkaError, KafkaResult, RDKafkaErrorCode as Code};
use rdkafka::message::BorrowedMessage;
use rdkafka::{Message as _, TopicPartitionList};
use seamline_core::clock::MachineUptime;
use seamline_core::source_writer::Offset;
use seamline_core::{Error, SqlState};
use serde::{Deserialize, Serialize};

use super::format::History;
use super::message::Message;
use super::native::is_marker;
use super::packed::{Packed, Unpacked};
use super::settings::Settings;
use crate::moment::Moment;

/// The number of a partition's leader, which rises with each election, and the offset of a message that it has written.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LeaderEpoch {
    pub epoch: u32,
    pub offset: u64,
}

/// The last run of a partition's offsets that may have had messages.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Gap {
    /// The offset behind it.
    pub end: u64,
    /// Where the partition ended after the gap was found, once the brokers have told.
    pub suspect_until: Option<u64>,
}

/// How far a partition has been read. All but `last` is stored in the offset's history token, as JSON.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct LastRead {
    /// The offset of the last message taken; or if there is none, the last offset passed.
    #[serde(skip)]
    pub last: u64,
    /// That of the message at `last`, if it was read.
    pub digest: Option<u32>,
    /// How many offsets behind `last` have been passed without a message, as those of transactions' markers are.
    pub skipped: u64,
    /// All that the partition had at this time has been read, in milliseconds since 1970.
    pub complete_at_ms: Option<i64>,
    /// The same time, by the uptime of the machine that read it.
    pub complete_at_uptime: Option<MachineUptime>,
    /// Its last gap, until the messages which that makes suspect have been read.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub gap: Option<Gap>,
    /// Whether it has passed a gap that only wall clocks have dated, and hasn't been [audited](super::audit) at its end since.
    pub has_unproven_gap: bool,
    /// How far it had come from each of the table's [earlier starts](super::settings::Settings::earlier_starts).
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub earlier_ends: Vec<u64>,
    /// Where the partition ended when it was first read.
    pub backlog_end: u64,
    /// The highest timestamp of the messages that have been taken, in milliseconds since 1970.
    pub max_timestamp_ms: Option<i64>,
    /// The highest of the messages that have been fetched.
    pub leader_epoch: Option<LeaderEpoch>,
    /// That of the topic which was read, if it has one.
    pub topic_id: Option<String>,
    /// The table's [refreshes](seamline_core::source::Source::refreshes) at the time. Another refresh voids the offset.
    pub refreshes: u32,
    /// The [revision](super::settings::Settings::revision) of the options by which the partition's rejects were rejected.
    pub revision: u64,
    /// The [registry's revision](super::settings::Settings::registry_revision) that the schemas in `events` are from.
    pub registry_revision: u32,
    /// See [`Rejects::followed_through`](super::rejects::Rejects::followed_through).
    pub followed_through: i64,
    /// That of the change events which its reader had taken by then, from any partition.
    #[serde(skip_serializing_if = "History::is_empty")]
    pub events: History,
}

impl LastRead {
    /// The offset to go on from.
    pub fn next(&self) -> u64 {
        self.last + self.skipped + 1
    }

    pub fn complete_at(&self) -> Option<Moment> {
        Some(Moment { wall_ms: self.complete_at_ms?, uptime: self.complete_at_uptime })
    }

    /// Whether it was last read to its end on this machine, since that has booted.
    pub fn was_complete_here(&self, now: Moment) -> bool {
        self.complete_at().and_then(|then| now.since(then)).is_some()
    }

    pub fn set_complete_at(&mut self, at: Moment) {
        (self.complete_at_ms, self.complete_at_uptime) = (Some(at.wall_ms), at.uptime);
    }
}

/// By partition.
pub type LastReads = BTreeMap<i32, LastRead>;

impl TryFrom<Offset> for LastRead {
    type Error = Error;

    fn try_from(Offset { last, history_token }: Offset) -> Result<Self, Error> {
        // The first release stored only the digest, if there was one.
        if history_token.len() <= size_of::<u32>() {
            return Ok(Self { last, digest: history_token.try_into().ok().map(u32::from_be_bytes), ..Self::default() });
        }
        let token = serde_json::from_slice(&history_token);
        Ok(Self { last, ..token.map_err(|_| SqlState::CORRUPT.error("an offset's history token can't be read"))? })
    }
}

impl From<&LastRead> for Offset {
    fn from(read: &LastRead) -> Self {
        Self { last: read.last, history_token: serde_json::to_vec(read).expect("plain data") }
    }
}

/// What has become of the last message that was read of a partition.
pub enum Mismatch {
    /// Another has its offset, or the partition ends before that.
    Differs,
    /// Retention or compaction has removed whatever had its offset.
    Deleted,
}

/// Looks at the first message from this offset on, if that is the one that was fetched, or is packed in it.
fn look_at<T>(from: u64, fetched: &BorrowedMessage, look: impl FnOnce(Message) -> Option<T>) -> Option<T> {
    match Packed::behind(fetched).map(|mut packed| packed.next(from)) {
        None => look(Message::of(fetched)),
        Some(Ok(Some(Unpacked::Message(message)))) => look(Message::of(&message)),
        Some(_) => None,
    }
}

/// The digest of the message at this offset, if that has been fetched.
fn digest_at(offset: u64, fetched: &BorrowedMessage) -> Option<u32> {
    look_at(offset, fetched, |message| (message.offset == offset).then_some(message.digest))
}

/// Takes out of `doubted` the partitions that pass within this time, and returns one that fails, with its last offset. One whose
/// message has been deleted passes, unless it `needs_message`. The `client` is for nothing else.
pub fn check(
    client: &BaseConsumer<impl ConsumerContext>,
    settings: &Settings,
    doubted: &mut LastReads,
    needs_message: bool,
    timeout: Duration,
) -> KafkaResult<Option<(i32, u64, Mismatch)>> {
    let (topic, deadline) = (&settings.topic, Instant::now() + timeout);
    let (mut list, mut unproven) = (TopicPartitionList::new(), LastReads::new());
    for (&partition, position) in &*doubted {
        list.add_partition_offset(topic, partition, rdkafka::Offset::Offset(position.last as i64))?;
    }
    client.assign(&list)?;
    while !doubted.is_empty()
        && let Some(left) = deadline.checked_duration_since(Instant::now())
    {
        let missing = match client.poll(left) {
            Some(Ok(message)) => {
                let partition = message.partition();
                let Some(position) = doubted.remove(&partition) else { continue };
                match (position.digest, digest_at(position.last, &message)) {
                    (Some(read), Some(found)) if read != found => {
                        return Ok(Some((partition, position.last, Mismatch::Differs)));
                    }
                    (Some(_), None) if needs_message => return Ok(Some((partition, position.last, Mismatch::Deleted))),
                    (Some(_), Some(_)) => {}
                    _ => drop(unproven.insert(partition, position)),
                }
                let mut passed = TopicPartitionList::new();
                passed.add_partition(topic, partition);
                client.incremental_unassign(&passed)?;
                continue;
            }
            Some(Err(KafkaError::PartitionEOF(partition))) => vec![partition],
            // It doesn't say of which partition.
            Some(Err(KafkaError::MessageConsumption(Code::AutoOffsetReset))) => Vec::from_iter(doubted.keys().copied()),
            Some(Err(_)) | None => continue,
        };
        for &partition in &missing {
            let Some(&LastRead { last, digest, .. }) = doubted.get(&partition) else { continue };
            let (low, high) = client.fetch_watermarks(topic, partition, timeout)?;
            if high as u64 <= last {
                return Ok(Some((partition, last, Mismatch::Differs)));
            } else if low as u64 > last || missing.len() == 1 {
                if needs_message && digest.is_some() {
                    return Ok(Some((partition, last, Mismatch::Deleted)));
                }
                unproven.extend(doubted.remove_entry(&partition).filter(|_| (low as u64) < last));
            }
        }
    }
    let found = find_newer_message(client, settings, &unproven, timeout)?;
    client.unassign().map(|()| found.map(|partition| (partition, unproven[&partition].last, Mismatch::Differs)))
}

/// A partition that has a message among the offsets that were read, which is newer than any that was. The brokers' index of times
/// finds the first such record. It is then fetched, as it may be a marker, or part of an aborted transaction.
fn find_newer_message(
    client: &BaseConsumer<impl ConsumerContext>,
    settings: &Settings,
    reads: &LastReads,
    timeout: Duration,
) -> KafkaResult<Option<i32>> {
    let (mut times, mut suspects) = (TopicPartitionList::new(), Vec::new());
    for (&partition, read) in reads.iter().filter(|(_, it)| it.earlier_ends.len() >= settings.earlier_starts.len()) {
        let Some(newest_ms) = read.max_timestamp_ms.filter(|ms| *ms >= 0) else { continue };
        times.add_partition_offset(&settings.topic, partition, rdkafka::Offset::Offset(newest_ms.saturating_add(1)))?;
    }
    if times.count() == 0 {
        return Ok(None);
    }
    for found in client.offsets_for_times(times, timeout)?.elements() {
        let (partition, rdkafka::Offset::Offset(offset)) = (found.partition(), found.offset()) else { continue };
        let was_read = (settings.start_offset(partition)..reads[&partition].last).contains(&(offset as u64));
        suspects.extend(was_read.then_some((partition, offset)));
    }
    for (partition, offset) in suspects {
        let (mut list, read) = (TopicPartitionList::new(), &reads[&partition]);
        list.add_partition_offset(&settings.topic, partition, rdkafka::Offset::Offset(offset))?;
        client.assign(&list)?;
        // The first release noted no timestamps, and may have read one that was dated ahead.
        let is_newer = |ms| read.max_timestamp_ms < ms && ms <= Some(Moment::now().wall_ms);
        let deadline = Instant::now() + timeout;
        let mut polls = from_fn(|| Some(client.poll(deadline.checked_duration_since(Instant::now())?))).flatten();
        if let Ok(fetched) = polls.next().ok_or(KafkaError::MessageConsumption(Code::OperationTimedOut))?
            && !is_marker(&fetched)
            && look_at(offset as u64, &fetched, |it| Some(it.offset < read.last && is_newer(it.timestamp_ms)))
                == Some(true)
        {
            return Ok(Some(partition));
        }
    }
    Ok(None)
}
