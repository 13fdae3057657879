//! librdkafka's queue, read a message at a time. A batch that was too large for it to unpack is unpacked here.

use std::collections::BTreeMap;
use std::time::Duration;

use rdkafka::Message as _;
use rdkafka::error::{KafkaError, RDKafkaErrorCode as Code};
use rdkafka::message::{BorrowedMessage, Headers, OwnedMessage};
use seamline_core::Error;

use super::brokers::Brokers;
use super::history_token::LeaderEpoch;
use super::native::{is_marker, leader_epoch, mark_of};
use super::packed::{Packed, Unpacked};
use super::stop;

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
    TooLarge {
        partition: i32,
        offset: u64,
        bytes: u64,
    },
    /// The end of a transaction, which takes an offset.
    Marker {
        partition: i32,
        offset: u64,
    },
}

impl Fetched<'_> {
    /// The same message, without a hold on the whole answer in which it was fetched.
    pub fn detached(self) -> Fetched<'static> {
        match self {
            Self::Whole(it) => {
                let [key, value] = [it.key(), it.payload()].map(|part| part.map(Vec::from));
                let headers = mark_of(&it).to_headers();
                let (time, partition, offset) = (it.timestamp(), it.partition(), it.offset());
                Fetched::Unpacked(OwnedMessage::new(value, key, String::new(), time, partition, offset, headers))
            }
            Self::Unpacked(message) => Fetched::Unpacked(message),
            Self::Marker { partition, offset } => Fetched::Marker { partition, offset },
            Self::TooLarge { partition, offset, bytes } => Fetched::TooLarge { partition, offset, bytes },
        }
    }

    /// The memory that it takes once it is detached.
    pub fn bytes(&self) -> usize {
        let Self::Unpacked(message) = self else { return size_of::<Self>() };
        let headers = message.headers().into_iter().flat_map(Headers::iter).filter_map(|it| it.value);
        let parts = message.key().into_iter().chain(message.payload()).chain(headers);
        size_of::<Self>() + parts.map(<[u8]>::len).sum::<usize>()
    }

    pub fn partition(&self) -> i32 {
        match self {
            Self::Whole(message) => message.partition(),
            Self::Unpacked(message) => message.partition(),
            Self::TooLarge { partition, .. } | Self::Marker { partition, .. } => *partition,
        }
    }

    pub fn offset(&self) -> u64 {
        match self {
            Self::Whole(message) => message.offset() as u64,
            Self::Unpacked(message) => message.offset() as u64,
            Self::TooLarge { offset, .. } | Self::Marker { offset, .. } => *offset,
        }
    }

    pub fn value(&self) -> Option<&[u8]> {
        match self {
            Self::Whole(message) => message.payload(),
            Self::Unpacked(message) => message.payload(),
            Self::TooLarge { .. } | Self::Marker { .. } => None,
        }
    }

    pub fn timestamp_ms(&self) -> Option<i64> {
        match self {
            Self::Whole(message) => message.timestamp().to_millis(),
            Self::Unpacked(message) => message.timestamp().to_millis(),
            Self::TooLarge { .. } | Self::Marker { .. } => None,
        }
    }
}

pub enum Polled<'a> {
    Message(Fetched<'a>),
    /// A fetch has found no more messages in this partition.
    End(i32),
}

pub struct Feed<'a> {
    brokers: &'a Brokers,
    /// The highest that each partition's messages have had.
    pub leader_epochs: BTreeMap<i32, LeaderEpoch>,
    /// Its messages come before any other. librdkafka counts them all as read.
    pub packed: Option<Packed>,
}

impl<'a> Feed<'a> {
    pub fn new(brokers: &'a Brokers, leader_epochs: BTreeMap<i32, LeaderEpoch>) -> Self {
        Self { brokers, leader_epochs, packed: None }
    }

    /// Fails if a message was written under an earlier leader than one before it, which no single history allows.
    fn check_leader_epoch(&mut self, message: &BorrowedMessage) -> Result<(), Halt> {
        let Some(epoch) = leader_epoch(message) else { return Ok(()) };
        let (partition, own) = (message.partition(), LeaderEpoch { epoch, offset: message.offset() as u64 });
        let highest = self.leader_epochs.entry(partition).or_insert(own);
        if epoch > highest.epoch {
            *highest = own;
        } else if epoch < highest.epoch && own.offset >= highest.offset {
            return Err(stop::other_history(&self.brokers.settings.producer(partition), highest.offset).into());
        }
        Ok(())
    }

    /// What comes next, if anything does within about this time. `next` gives the offset at which a partition goes on.
    pub fn poll(&mut self, timeout: Duration, next: impl Fn(i32) -> u64) -> Result<Option<Polled<'a>>, Halt> {
        loop {
            if let Some(fetched) = unpack(&mut self.packed, &next)? {
                return Ok(Some(Polled::Message(fetched)));
            }
            let polled = self.brokers.client.poll(timeout);
            polled.iter().flatten().try_for_each(|message| self.check_leader_epoch(message))?;
            match polled {
                // A log that was cut back, after an unclean election, has other messages under these offsets.
                Some(Ok(message)) if (message.offset() as u64) < next(message.partition()) => {
                    return Err(Halt::Kafka(KafkaError::MessageConsumption(Code::OffsetOutOfRange)));
                }
                Some(Ok(message)) if is_marker(&message) => {
                    let (partition, offset) = (message.partition(), message.offset() as u64);
                    return Ok(Some(Polled::Message(Fetched::Marker { partition, offset })));
                }
                Some(Ok(message)) => match Packed::behind(&message) {
                    None => return Ok(Some(Polled::Message(Fetched::Whole(message)))),
                    packed => self.packed = packed,
                },
                Some(Err(KafkaError::PartitionEOF(partition))) => return Ok(Some(Polled::End(partition))),
                Some(Err(error)) if !mends_itself(&error) && !is_about_the_group(&error) => {
                    return Err(Halt::Kafka(error));
                }
                Some(Err(_)) | None => return Ok(None),
            }
        }
    }
}

/// The next message of a batch, if there is one. A batch that has no more is taken away.
pub fn unpack(packed: &mut Option<Packed>, next: impl Fn(i32) -> u64) -> Result<Option<Fetched<'static>>, Halt> {
    let Some(batch) = packed else { return Ok(None) };
    let (partition, damaged) = (batch.partition, |_| Halt::Kafka(KafkaError::MessageConsumption(Code::BadMessage)));
    let fetched = batch.next(next(partition)).map_err(damaged)?.map(|unpacked| match unpacked {
        Unpacked::Message(message) => Fetched::Unpacked(message),
        Unpacked::TooLarge { offset, bytes } => Fetched::TooLarge { partition, offset, bytes },
    });
    packed.take_if(|_| fetched.is_none());
    Ok(fetched)
}

/// Whether it is about a connection, which librdkafka keeps trying to make.
fn mends_itself(error: &KafkaError) -> bool {
    use Code::*;
    matches!(
        error,
        KafkaError::MessageConsumption(AllBrokersDown | BrokerTransportFailure | Resolve | SSL | Authentication)
    )
}

/// Whether it only keeps the consumer group from hearing of commits, which reading doesn't need.
fn is_about_the_group(error: &KafkaError) -> bool {
    matches!(error, KafkaError::MessageConsumption(Code::GroupAuthorizationFailed))
}
