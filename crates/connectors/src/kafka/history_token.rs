//! Checks that partitions still have the messages that were last read of them.
//!
//! > A partition is read on from its offset only in the history that it was read from.
//!
//! A topic's id doesn't show that its broker was restored from a snapshot, or lost the end of a log, and old brokers have no
//! ids. So each offset has a digest of its message, which is fetched again. One that retention or compaction has removed
//! shows nothing either way.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rdkafka::consumer::{BaseConsumer, Consumer, ConsumerContext};
use rdkafka::error::{KafkaError, KafkaResult, RDKafkaErrorCode as Code};
use rdkafka::message::BorrowedMessage;
use rdkafka::{Message, TopicPartitionList};
use seamline_core::source_writer::Offset;

use super::message::digest;
use super::packed::{Packed, Unpacked};

/// The last offset taken of a partition, and the digest of the message there, unless that was deleted unread.
#[derive(Clone, Copy)]
pub struct LastRead {
    pub last: u64,
    pub digest: Option<u32>,
}

/// By partition.
pub type LastReads = BTreeMap<i32, LastRead>;

impl From<Offset> for LastRead {
    fn from(Offset { last, history_token }: Offset) -> Self {
        Self { last, digest: history_token.try_into().ok().map(u32::from_be_bytes) }
    }
}

impl From<LastRead> for Offset {
    fn from(LastRead { last, digest }: LastRead) -> Self {
        Self { last, history_token: digest.into_iter().flat_map(u32::to_be_bytes).collect() }
    }
}

/// The digest of the message at this offset, if that is the one that was fetched, or is packed in it.
fn digest_at(offset: u64, fetched: &BorrowedMessage) -> Option<u32> {
    let Some(mut packed) = Packed::behind(fetched) else {
        let is_there = fetched.offset() as u64 == offset;
        return is_there.then(|| digest(fetched.timestamp(), fetched.key(), fetched.payload()));
    };
    match packed.next(offset) {
        Ok(Some(Unpacked::Message(message))) if message.offset == offset => Some(message.digest),
        _ => None,
    }
}

/// Takes out of `doubted` the partitions that pass within this time, and returns one that has another history, if there is
/// one. The `client` must report the ends of partitions, and is for nothing else.
pub fn check(
    client: &BaseConsumer<impl ConsumerContext>,
    topic: &str,
    doubted: &mut LastReads,
    timeout: Duration,
) -> KafkaResult<Option<(i32, LastRead)>> {
    let deadline = Instant::now() + timeout;
    let mut list = TopicPartitionList::new();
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
                let found = digest_at(position.last, &message);
                if position.digest.zip(found).is_some_and(|(read, found)| read != found) {
                    return Ok(Some((partition, position)));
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
            let Some(&position) = doubted.get(&partition) else { continue };
            let (low, high) = client.fetch_watermarks(topic, partition, timeout)?;
            if high as u64 <= position.last {
                return Ok(Some((partition, position)));
            } else if low as u64 > position.last || missing.len() == 1 {
                doubted.remove(&partition);
            }
        }
    }
    client.unassign().map(|()| None)
}
