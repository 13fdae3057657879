//! One of librdkafka's queues, read a message at a time. A batch that was too large for it to unpack is unpacked here.

use std::time::Duration;

use rdkafka::Message as _;
use rdkafka::consumer::base_consumer::PartitionQueue;
use rdkafka::error::{KafkaError, KafkaResult, RDKafkaErrorCode as Code};
use rdkafka::message::{BorrowedMessage, OwnedMessage};
use seamline_core::Error;

use super::brokers::{Client, Complaints};
use super::packed::{Packed, Unpacked};
use super::progress::Progress;

/// Why a consumer can read no further.
pub enum Halt {
    Kafka(KafkaError),
    Other(Error),
}

impl From<Error> for Halt {
    fn from(error: Error) -> Self {
        Self::Other(error)
    }
}

/// A message that has yet to be decoded.
pub enum Fetched<'a> {
    Whole(BorrowedMessage<'a>),
    Unpacked(OwnedMessage),
    TooLarge { partition: i32, offset: u64, bytes: u64 },
}

impl Fetched<'_> {
    pub fn offset(&self) -> u64 {
        match self {
            Self::Whole(message) => message.offset() as u64,
            Self::Unpacked(message) => message.offset() as u64,
            Self::TooLarge { offset, .. } => *offset,
        }
    }

    pub fn timestamp_ms(&self) -> Option<i64> {
        match self {
            Self::Whole(message) => message.timestamp().to_millis(),
            Self::Unpacked(message) => message.timestamp().to_millis(),
            Self::TooLarge { .. } => None,
        }
    }
}

#[derive(Clone, Copy)]
pub enum Queue<'a> {
    /// It has the messages of all partitions that have no queue of their own.
    Shared(&'a Client),
    Partition(&'a PartitionQueue<Complaints>),
}

impl<'a> Queue<'a> {
    fn poll(self, timeout: Duration) -> Option<KafkaResult<BorrowedMessage<'a>>> {
        match self {
            Self::Shared(client) => client.poll(timeout),
            Self::Partition(queue) => queue.poll(timeout),
        }
    }
}

pub struct Feed<'a> {
    queue: Queue<'a>,
    /// Its messages come before any other.
    packed: Option<Packed>,
}

impl<'a> Feed<'a> {
    pub fn new(queue: Queue<'a>) -> Self {
        Self { queue, packed: None }
    }

    /// Whether it may have messages of this partition that librdkafka counts as read.
    pub fn holds(&self, partition: i32) -> bool {
        self.packed.as_ref().is_some_and(|batch| batch.partition == partition)
    }

    /// The next message, if one comes within about this time. The caller must add it to `progress` before it asks for another.
    pub fn next(&mut self, timeout: Duration, progress: &mut Progress) -> Result<Option<Fetched<'a>>, Halt> {
        let failure = |code| Halt::Kafka(KafkaError::MessageConsumption(code));
        loop {
            if let Some(batch) = &mut self.packed {
                let partition = batch.partition;
                match batch.next(progress.next(partition)).map_err(|_| failure(Code::BadMessage))? {
                    Some(Unpacked::Message(message)) => return Ok(Some(Fetched::Unpacked(message))),
                    Some(Unpacked::TooLarge { offset, bytes }) => {
                        return Ok(Some(Fetched::TooLarge { partition, offset, bytes }));
                    }
                    None => self.packed = None,
                }
            }
            match self.queue.poll(timeout) {
                // A log that was cut back, after an unclean election, has other messages under these offsets.
                Some(Ok(message)) if (message.offset() as u64) < progress.next(message.partition()) => {
                    return Err(failure(Code::OffsetOutOfRange));
                }
                Some(Ok(message)) => match Packed::behind(&message) {
                    None => return Ok(Some(Fetched::Whole(message))),
                    packed => self.packed = packed,
                },
                Some(Err(KafkaError::PartitionEOF(partition))) => progress.reach_end(partition)?,
                Some(Err(error)) if !mends_itself(&error) => return Err(Halt::Kafka(error)),
                Some(Err(_)) | None => return Ok(None),
            }
        }
    }
}

/// Whether it is about a connection, which librdkafka keeps trying to make.
fn mends_itself(error: &KafkaError) -> bool {
    use Code::*;
    matches!(
        error,
        KafkaError::MessageConsumption(AllBrokersDown | BrokerTransportFailure | Resolve | SSL | Authentication)
    )
}
