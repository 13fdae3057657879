//! librdkafka, on threads of its own, as its calls block. One reads and decodes; another watches the topic, and tells
//! the consumer group what has been committed.
//!
//! If a topic is deleted and made anew, librdkafka goes on in the new one from the old one's offsets, without a word. So
//! a consumer is for one topic id, and what it has read is passed on only once the brokers have named that id again.

use std::collections::BTreeSet;
use std::iter::once;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, SyncSender, TryRecvError, channel, sync_channel};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rdkafka::config::RDKafkaLogLevel;
use rdkafka::consumer::{BaseConsumer, CommitMode, Consumer as _, ConsumerContext};
use rdkafka::error::{KafkaError, RDKafkaErrorCode as Code};
use rdkafka::{ClientContext, Message as _, Offset, TopicPartitionList};
use seamline_core::inlet::Batch;
use seamline_core::{Error, Result};
use tokio::sync::mpsc;

use super::decode::{Decoder, Message, Offsets};
use super::native::topic_id;
use super::settings::Settings;
use crate::job::{DOWN, panicked};

const BATCH_BYTES: usize = 2 << 20;
/// librdkafka decompresses all of a fetch at once, and messages may compress a thousandfold. So a fetch is this much smaller
/// than an epoch's writes: an 8,192nd of the memory at most.
const FETCHES_PER_EPOCH: usize = 128;
const MIN_FETCH_BYTES: usize = 32 << 10;
const BATCH_TIME: Duration = Duration::from_millis(50);
/// Those that come while the brokers are asked for the id share the next question.
const UNCONFIRMED_BATCHES: usize = 4;
const WATCH_EVERY: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(3);

/// What the threads have to say.
pub enum News {
    /// The topic's id, if it has one. It comes before any batch.
    Found(Option<String>),
    Batch(Batch, Offsets),
    /// Why the topic can't be read, or that it can.
    Trouble(Option<Error>),
    /// The topic is not the one that the offsets were taken from.
    Replaced(String),
}

/// What the brokers say of the topic.
struct Survey {
    partitions: i32,
    /// That of any partition.
    leader: i32,
    trouble: Option<Error>,
}

/// Keeps librdkafka's last complaint, which says more than its error codes.
#[derive(Default)]
struct Complaints(Mutex<Option<String>>);

impl ClientContext for Complaints {
    fn log(&self, _: RDKafkaLogLevel, _: &str, message: &str) {
        tracing::debug!("librdkafka: {message}");
    }

    fn error(&self, error: KafkaError, reason: &str) {
        if error.rdkafka_error_code() != Some(Code::AllBrokersDown) {
            *self.0.lock() = Some(reason.to_owned());
        }
    }
}

impl ConsumerContext for Complaints {}

pub struct Consumer {
    client: BaseConsumer<Complaints>,
    settings: Settings,
}

impl Consumer {
    /// `epoch_bytes` is the size of an epoch's writes on this worker, which follows its memory.
    pub fn new(settings: Settings, epoch_bytes: usize) -> Result<Self> {
        let fetch_bytes = (epoch_bytes / FETCHES_PER_EPOCH).max(MIN_FETCH_BYTES);
        let client =
            settings.client(fetch_bytes).create_with_context(Complaints::default()).map_err(|error| match error {
                // Printed whole, it would quote the value.
                KafkaError::ClientConfig(_, _, property, _) => DOWN.error(format!("librdkafka refuses the {property}")),
                error => DOWN.error(error),
            })?;
        Ok(Self { client, settings })
    }

    fn survey(&self) -> Result<Survey> {
        let topic = &self.settings.topic;
        let metadata = self.client.fetch_metadata(Some(topic), PATIENCE).map_err(|error| self.down(error))?;
        let trouble = |code| self.trouble(code);
        let found = metadata.topics().first().ok_or_else(|| trouble(Code::UnknownTopic))?;
        found.error().map_or(Ok(()), |code| Err(trouble(code.into())))?;
        let leaders = || found.partitions().iter().map(|partition| partition.leader());
        Ok(Survey {
            partitions: found.partitions().len() as i32,
            leader: leaders().find(|&leader| leader >= 0).ok_or_else(|| trouble(Code::LeaderNotAvailable))?,
            trouble: leaders().any(|leader| leader < 0).then(|| trouble(Code::LeaderNotAvailable)),
        })
    }

    fn trouble(&self, code: Code) -> Error {
        DOWN.error(format!("topic \"{}\": {code}", self.settings.topic))
    }

    fn id(&self, broker: i32) -> Result<Option<String>> {
        topic_id(self.client.client(), &self.settings.topic, broker, PATIENCE).map_err(|code| self.trouble(code))
    }

    /// Why the topic can't be read now, if it can't.
    pub fn probe(&self) -> Option<Error> {
        let error = self.survey().err()?;
        while self.client.poll(BATCH_TIME).is_some() && self.client.context().0.lock().is_none() {}
        Some(self.client.context().0.lock().take().map_or(error, |complaint| DOWN.error(complaint)))
    }

    fn down(&self, error: KafkaError) -> Error {
        match &*self.client.context().0.lock() {
            Some(complaint) => DOWN.error(format!("{error}: {complaint}")),
            None => DOWN.error(error),
        }
    }

    /// Reads the partitions that are its `own`, behind their offsets, until nobody listens or it can't go on.
    pub fn run(
        &self,
        own: impl Fn(i32) -> bool,
        offsets: Offsets,
        decoder: Decoder,
        news: mpsc::Sender<News>,
        committed: Receiver<Offsets>,
    ) -> Result<()> {
        let ((counted, counts), (read, unconfirmed)) = (channel(), sync_channel(UNCONFIRMED_BATCHES));
        let to_tell = offsets.clone();
        std::thread::scope(|scope| {
            let watching = scope.spawn(move || self.watch(to_tell, committed, counted, unconfirmed, news));
            let reading = self.read(own, offsets, decoder, read, counts);
            watching.join().map_err(|_| panicked())?.and(reading)
        })
    }

    fn watch(
        &self,
        mut to_tell: Offsets,
        committed: Receiver<Offsets>,
        counted: Sender<i32>,
        unconfirmed: Receiver<News>,
        news: mpsc::Sender<News>,
    ) -> Result<()> {
        let (mut known, mut broker) = (None, 0);
        let mut confirm = |id: Option<String>| match known.replace(id.clone()) {
            None => news.blocking_send(News::Found(id)).or(Ok(())),
            Some(before) if before == id => Ok(()),
            Some(_) => Err(DOWN.error(format!("topic \"{}\" has another id now", self.settings.topic))),
        };
        while !news.is_closed() {
            let trouble = match self.survey().and_then(|survey| Ok((self.id(survey.leader)?, survey))) {
                Ok((id, Survey { partitions, leader, trouble })) => {
                    confirm(id)?;
                    broker = leader;
                    let _ = counted.send(partitions);
                    trouble
                }
                Err(error) => Some(error),
            };
            to_tell.extend(committed.try_iter().flatten());
            if trouble.is_none() {
                *self.client.context().0.lock() = None;
                // The group is only for those who watch it, so if this fails, the next round will do.
                let _ = self.client.commit(&self.list(to_tell.keys().copied(), &to_tell), CommitMode::Async);
            }
            let _ = news.blocking_send(News::Trouble(trouble));
            let next = Instant::now() + WATCH_EVERY;
            while let Some(left) = next.checked_duration_since(Instant::now()) {
                let read = match unconfirmed.recv_timeout(left) {
                    Ok(first) => Vec::from_iter(once(first).chain(unconfirmed.try_iter().take(UNCONFIRMED_BATCHES))),
                    Err(RecvTimeoutError::Timeout) => break,
                    Err(RecvTimeoutError::Disconnected) => return Ok(()),
                };
                confirm(self.id(broker)?)?;
                read.into_iter().for_each(|it| drop(news.blocking_send(it)));
            }
        }
        Ok(())
    }

    fn read(
        &self,
        own: impl Fn(i32) -> bool,
        mut offsets: Offsets,
        mut decoder: Decoder,
        news: SyncSender<News>,
        counts: Receiver<i32>,
    ) -> Result<()> {
        let mut assigned = BTreeSet::new();
        loop {
            let count = match counts.try_recv() {
                Err(TryRecvError::Disconnected) => return Ok(()),
                count => count.unwrap_or(0),
            };
            let new: Vec<_> = (0..count).filter(|&partition| own(partition) && assigned.insert(partition)).collect();
            if !new.is_empty() {
                self.client.incremental_assign(&self.list(new, &offsets)).map_err(|error| self.down(error))?;
            }
            let polled = self.poll(&mut decoder, &mut offsets);
            let is_out_of_range = matches!(polled, Err(KafkaError::MessageConsumption(Code::AutoOffsetReset)));
            if is_out_of_range && let Some(reason) = self.find_gaps(&offsets, &mut decoder)? {
                let _ = news.send(News::Replaced(reason));
            }
            if let Some((batch, offsets)) = decoder.finish()? {
                let _ = news.send(News::Batch(batch, offsets));
            }
            // After an error, librdkafka may go on behind messages that it never delivered.
            polled.map_err(|error| self.down(error))?;
        }
    }

    fn poll(&self, decoder: &mut Decoder, offsets: &mut Offsets) -> Result<(), KafkaError> {
        let deadline = Instant::now() + BATCH_TIME;
        while decoder.bytes() < BATCH_BYTES
            && let Some(left) = deadline.checked_duration_since(Instant::now())
        {
            match self.client.poll(left.max(Duration::from_millis(1))) {
                Some(Ok(message)) => {
                    let (partition, offset) = (message.partition(), message.offset() as u64);
                    // A log that was cut back, after an unclean election, has other messages under these offsets.
                    if offsets.insert(partition, offset).is_some_and(|last| offset <= last) {
                        return Err(KafkaError::MessageConsumption(Code::OffsetOutOfRange));
                    }
                    decoder.take(Message { partition, offset, key: message.key(), value: message.payload() });
                }
                Some(Err(error)) if !mends_itself(&error) => return Err(error),
                Some(Err(_)) | None => {}
            }
        }
        Ok(())
    }

    /// Records what the brokers have deleted unread. Says so if a partition has never had as much as was read of it.
    fn find_gaps(&self, offsets: &Offsets, decoder: &mut Decoder) -> Result<Option<String>> {
        for (&partition, &last) in offsets {
            let watermarks = self.client.fetch_watermarks(&self.settings.topic, partition, PATIENCE);
            let (low, high) = watermarks.map(|(low, high)| (low as u64, high as u64)).map_err(|it| self.down(it))?;
            if low > last + 1 {
                decoder.miss(partition, last + 1..low);
            } else if high <= last {
                let producer = self.settings.producer(partition);
                return Ok(Some(format!("{producer} was read up to offset {last}, but now ends before {high}")));
            }
        }
        Ok(None)
    }

    /// Partitions, each with the offset behind its last.
    fn list(&self, partitions: impl IntoIterator<Item = i32>, last: &Offsets) -> TopicPartitionList {
        let mut list = TopicPartitionList::new();
        for partition in partitions {
            let next = last.get(&partition).map_or(Offset::Beginning, |&last| Offset::Offset(last as i64 + 1));
            list.add_partition_offset(&self.settings.topic, partition, next).expect("an offset that isn't negative");
        }
        list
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
