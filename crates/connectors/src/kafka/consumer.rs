//! librdkafka, on threads of its own, as its calls block. One reads and decodes, and tells the consumer group what has been
//! committed; another watches the topic.
//!
//! If a topic is deleted and made anew, librdkafka goes on in the new one from the old one's offsets, without a word. So
//! a consumer is for one topic id, and what it has read is passed on only once the brokers have named that id again.
//! Where there are no ids, the history tokens of the offsets before it are checked instead. They are always checked before a
//! partition is read, and a consumer ends when it loses a connection, behind which the broker may have been restored.
//!
//! librdkafka starts no partition while the group's coordinator owes it an answer. So a consumer starts all its partitions
//! before it tells the group anything, and leaves those that are added later to its successor.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::once;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, SyncSender, TryRecvError, channel, sync_channel};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rdkafka::config::RDKafkaLogLevel;
use rdkafka::consumer::{BaseConsumer, CommitMode, Consumer as _, ConsumerContext};
use rdkafka::error::{KafkaError, RDKafkaErrorCode as Code};
use rdkafka::{ClientConfig, ClientContext, Message as _, Offset, TopicPartitionList};
use seamline_core::source_writer::Batch;
use seamline_core::{Error, Result};
use tokio::sync::mpsc;

use super::decode::Decoder;
use super::history_token::{self, LastRead, LastReads};
use super::message::{Message, digest};
use super::native::topic_id;
use super::omitted::Incomplete;
use super::packed::{Packed, Unpacked};
use super::settings::Settings;
use super::share::{self, Share};
use crate::job::{DOWN, panicked};

const BATCH_TIME: Duration = Duration::from_millis(50);
/// Those that come while the brokers are asked for the id share the next question.
const UNCONFIRMED_BATCHES: usize = 4;
const WATCH_EVERY: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(3);

/// What the threads have to say.
pub enum ConsumerEvent {
    /// The topic's id, if it has one. It comes before any batch.
    Found(Option<String>),
    Batch(Batch, LastReads, Incomplete),
    /// Why the topic can't be read, or that it can.
    Trouble(Option<Error>),
    /// The topic is not the one that the offsets were taken from.
    Replaced(String),
}

/// What the brokers say of the topic.
struct Survey {
    /// The leaders of the partitions that have one.
    leaders: BTreeMap<i32, i32>,
    /// That of any partition.
    leader: i32,
    trouble: Option<Error>,
}

/// What the watching thread tells the reading one after each survey.
#[derive(Default)]
struct Round {
    /// The consumer's own partitions that may be read.
    partitions: Vec<i32>,
    /// The committed offsets, for the group, if no partition is held back.
    to_tell: LastReads,
}

/// Keeps librdkafka's last complaint, which says more than its error codes.
#[derive(Default)]
struct Complaints {
    last: Mutex<Option<String>>,
    has_lost_broker: AtomicBool,
}

impl ClientContext for Complaints {
    fn log(&self, _: RDKafkaLogLevel, facility: &str, message: &str) {
        tracing::debug!("librdkafka: {message}");
        // Only its debug log tells of every connection that it makes anew. It destroys those to the bootstrap addresses itself.
        let is_needed = !message.contains("GroupCoordinator") && !message.contains("(_DESTROY");
        if facility == "FAIL" && message.contains("in state UP") && is_needed {
            self.has_lost_broker.store(true, Ordering::Relaxed);
        }
    }

    fn error(&self, error: KafkaError, reason: &str) {
        if error.rdkafka_error_code() != Some(Code::AllBrokersDown) {
            *self.last.lock() = Some(reason.to_owned());
        }
    }
}

impl ConsumerContext for Complaints {}

type Client = BaseConsumer<Complaints>;

fn connect(config: &mut ClientConfig) -> Result<Client> {
    config
        .set("debug", "broker")
        .set_log_level(RDKafkaLogLevel::Debug)
        .create_with_context(Complaints::default())
        .map_err(|error| match error {
            // Printed whole, it would quote the value.
            KafkaError::ClientConfig(_, _, property, _) => DOWN.error(format!("librdkafka refuses the {property}")),
            error => DOWN.error(error),
        })
}

/// Why a consumer can read no further.
enum Halt {
    Kafka(KafkaError),
    /// The next message is one for a larger worker.
    TooLarge(Error),
}

pub struct Consumer {
    client: Client,
    settings: Settings,
}

impl Consumer {
    pub fn new(settings: Settings) -> Result<Self> {
        Ok(Self { client: connect(&mut settings.client(share::fetch_bytes()))?, settings })
    }

    fn survey(&self) -> Result<Survey> {
        let topic = &self.settings.topic;
        let metadata = self.client.fetch_metadata(Some(topic), TIMEOUT).map_err(|error| self.down(error))?;
        let trouble = |code| self.trouble(code);
        let found = metadata.topics().first().ok_or_else(|| trouble(Code::UnknownTopic))?;
        found.error().map_or(Ok(()), |code| Err(trouble(code.into())))?;
        let leaders = || found.partitions().iter().map(|partition| partition.leader());
        Ok(Survey {
            leaders: found.partitions().iter().map(|it| (it.id(), it.leader())).filter(|it| it.1 >= 0).collect(),
            leader: leaders().find(|&leader| leader >= 0).ok_or_else(|| trouble(Code::LeaderNotAvailable))?,
            trouble: leaders().any(|leader| leader < 0).then(|| trouble(Code::LeaderNotAvailable)),
        })
    }

    fn trouble(&self, code: Code) -> Error {
        DOWN.error(format!("topic \"{}\": {code}", self.settings.topic))
    }

    fn id(&self, broker: i32) -> Result<Option<String>> {
        topic_id(self.client.client(), &self.settings.topic, broker, TIMEOUT).map_err(|code| self.trouble(code))
    }

    /// Fails if one of these partitions' leaders doesn't answer, for which librdkafka would wait in silence. Those that have been
    /// `reached` are not asked again, as the consumer ends when it loses a connection.
    fn reach(&self, leaders: &BTreeMap<i32, i32>, reached: &mut BTreeSet<i32>) -> Result<()> {
        for (&partition, &leader) in leaders {
            if !reached.contains(&leader) {
                let blame = |error: Error| {
                    format!("{}, from broker {leader}, which leads partition {partition}", error.message)
                };
                self.id(leader).map_err(|error| DOWN.error(blame(error)))?;
                reached.insert(leader);
            }
        }
        Ok(())
    }

    /// Where the partitions begin now, or why the topic can't be read.
    pub fn probe(&self) -> Result<BTreeMap<i32, u64>> {
        let start = |partition| Some((partition, self.watermarks(partition).ok()?.0));
        let error = match self.survey() {
            Ok(survey) => return Ok(survey.leaders.into_keys().map_while(start).filter(|it| it.1 > 0).collect()),
            Err(error) => error,
        };
        // A poll also returns for each line of the log.
        let began = Instant::now();
        while self.client.context().last.lock().is_none() && began.elapsed() < WATCH_EVERY / 4 {
            drop(self.client.poll(BATCH_TIME));
        }
        Err(self.client.context().last.lock().take().map_or(error, |complaint| DOWN.error(complaint)))
    }

    /// A partition's first offset, and the one behind its last.
    fn watermarks(&self, partition: i32) -> Result<(u64, u64)> {
        let watermarks = self.client.fetch_watermarks(&self.settings.topic, partition, TIMEOUT);
        watermarks.map(|(low, high)| (low as u64, high as u64)).map_err(|error| self.down(error))
    }

    /// See [`history_token::check`]. It makes the client for that if there is none, and says why a partition has another history.
    fn check_history_tokens(&self, client: &mut Option<Client>, doubted: &mut LastReads) -> Result<Option<String>> {
        if doubted.is_empty() {
            return Ok(None);
        }
        let client = match client {
            Some(client) => client,
            none => {
                none.insert(connect(self.settings.client(share::MIN_FETCH_BYTES).set("enable.partition.eof", "true"))?)
            }
        };
        let other =
            history_token::check(client, &self.settings.topic, doubted, TIMEOUT).map_err(|error| self.down(error))?;
        Ok(other.map(|(partition, LastRead { last, .. })| {
            let producer = self.settings.producer(partition);
            format!(
                "{producer} no longer has the message that was read at offset {last}: it was cut back, or made anew"
            )
        }))
    }

    fn down(&self, error: KafkaError) -> Error {
        match &*self.client.context().last.lock() {
            Some(complaint) => DOWN.error(format!("{error}: {complaint}")),
            None => DOWN.error(error),
        }
    }

    /// Reads the partitions that are its `own`, behind their offsets, until nobody listens or it can't go on.
    pub fn run(
        &self,
        own: impl Fn(i32) -> bool + Send,
        offsets: LastReads,
        decoder: Decoder,
        share: Share,
        news: mpsc::Sender<ConsumerEvent>,
        committed: Receiver<LastReads>,
    ) -> Result<()> {
        let ((surveyed, rounds), (read, unconfirmed)) = (channel(), sync_channel(UNCONFIRMED_BATCHES));
        let to_tell = offsets.clone();
        std::thread::scope(|scope| {
            let watching = scope.spawn(move || self.watch(own, to_tell, committed, surveyed, unconfirmed, news));
            let reading = self.read(offsets, decoder, share, read, rounds);
            watching.join().map_err(|_| panicked())?.and(reading)
        })
    }

    fn watch(
        &self,
        own: impl Fn(i32) -> bool,
        mut to_tell: LastReads,
        committed: Receiver<LastReads>,
        surveyed: Sender<Round>,
        unconfirmed: Receiver<ConsumerEvent>,
        news: mpsc::Sender<ConsumerEvent>,
    ) -> Result<()> {
        let (mut known, mut broker, mut has_id, mut checker) = (None, 0, true, None);
        let (mut passed_on, mut doubted, mut reached) = (to_tell.clone(), to_tell.clone(), BTreeSet::new());
        let replaced = |reason| news.blocking_send(ConsumerEvent::Replaced(reason)).or(Ok(()));
        let mut confirm = |id: Option<String>| match known.replace(id.clone()) {
            None => news.blocking_send(ConsumerEvent::Found(id)).or(Ok(())),
            Some(before) if before == id => Ok(()),
            Some(_) => Err(DOWN.error(format!("topic \"{}\" has another id now", self.settings.topic))),
        };
        while !news.is_closed() {
            to_tell.extend(committed.try_iter().flatten());
            let trouble = match self.survey().and_then(|survey| Ok((self.id(survey.leader)?, survey))) {
                Ok((id, Survey { mut leaders, leader, trouble })) => {
                    (broker, has_id) = (leader, id.is_some());
                    confirm(id)?;
                    leaders.retain(|&partition, _| own(partition));
                    let mut due = doubted.extract_if(.., |partition, _| leaders.contains_key(partition)).collect();
                    if let Some(reason) = self.check_history_tokens(&mut checker, &mut due)? {
                        return replaced(reason);
                    }
                    doubted.extend(due);
                    checker.take_if(|_| has_id);
                    let trouble =
                        trouble.or_else(|| (!doubted.is_empty()).then(|| self.trouble(Code::OperationTimedOut)));
                    let _ = surveyed.send(Round {
                        partitions: leaders.keys().copied().filter(|it| !doubted.contains_key(it)).collect(),
                        to_tell: if trouble.is_none() { to_tell.clone() } else { LastReads::new() },
                    });
                    trouble.or_else(|| self.reach(&leaders, &mut reached).err())
                }
                Err(error) => Some(error),
            };
            if trouble.is_none() {
                *self.client.context().last.lock() = None;
            }
            let _ = news.blocking_send(ConsumerEvent::Trouble(trouble));
            let next = Instant::now() + WATCH_EVERY;
            while let Some(left) = next.checked_duration_since(Instant::now()) {
                let read = match unconfirmed.recv_timeout(left) {
                    Ok(first) => Vec::from_iter(once(first).chain(unconfirmed.try_iter().take(UNCONFIRMED_BATCHES))),
                    Err(RecvTimeoutError::Timeout) => break,
                    Err(RecvTimeoutError::Disconnected) => return Ok(()),
                };
                confirm(self.id(broker)?)?;
                if !has_id {
                    let reached = read
                        .iter()
                        .filter_map(|it| if let ConsumerEvent::Batch(_, at, _) = it { Some(at) } else { None });
                    let mut before = LastReads::new();
                    for (&partition, &position) in reached.flatten() {
                        before.entry(partition).or_insert(passed_on.insert(partition, position).unwrap_or(position));
                    }
                    match self.check_history_tokens(&mut checker, &mut before)? {
                        Some(reason) => return replaced(reason),
                        None if before.is_empty() => {}
                        None => return Err(self.trouble(Code::OperationTimedOut)),
                    }
                }
                read.into_iter().for_each(|it| drop(news.blocking_send(it)));
            }
        }
        Ok(())
    }

    fn read(
        &self,
        mut offsets: LastReads,
        mut decoder: Decoder,
        share: Share,
        news: SyncSender<ConsumerEvent>,
        rounds: Receiver<Round>,
    ) -> Result<()> {
        let (mut assigned, mut has_told, mut packed) = (BTreeSet::new(), false, None);
        loop {
            let Round { partitions, to_tell } = match rounds.try_recv() {
                Err(TryRecvError::Disconnected) => return Ok(()),
                round => rounds.try_iter().last().or(round.ok()).unwrap_or_default(),
            };
            let new: Vec<_> = partitions.into_iter().filter(|&partition| assigned.insert(partition)).collect();
            if !new.is_empty() {
                if has_told {
                    return Ok(());
                }
                // Those that had lost their first messages before the table was created would only fail at offset 0.
                let is_trimmed =
                    |partition: &i32| self.settings.starts.contains_key(partition) && !offsets.contains_key(partition);
                let trimmed = new.iter().copied().filter(is_trimmed).collect();
                self.find_gaps(&trimmed, &mut offsets, &mut decoder)?;
                self.client.incremental_assign(&self.list(new, &offsets)).map_err(|error| self.down(error))?;
            }
            if !to_tell.is_empty() {
                has_told = true;
                // The group is only for those who watch it, so if this fails, the next round will do.
                let _ = self.client.commit(&self.list(to_tell.keys().copied(), &to_tell), CommitMode::Async);
            }
            let polled = self.poll(&mut decoder, &mut offsets, &mut packed, &share);
            if self.has_lost_broker() {
                return Ok(());
            }
            let is_out_of_range =
                matches!(polled, Err(Halt::Kafka(KafkaError::MessageConsumption(Code::AutoOffsetReset))));
            if is_out_of_range && let Some(reason) = self.find_gaps(&assigned, &mut offsets, &mut decoder)? {
                let _ = news.send(ConsumerEvent::Replaced(reason));
            }
            if let Some((batch, offsets, incomplete)) = decoder.finish()? {
                let _ = news.send(ConsumerEvent::Batch(batch, offsets, incomplete));
            }
            // After an error, librdkafka may go on behind messages that it never delivered.
            polled.map_err(|halt| match halt {
                Halt::Kafka(error) => self.down(error),
                Halt::TooLarge(error) => error,
            })?;
        }
    }

    fn has_lost_broker(&self) -> bool {
        self.client.context().has_lost_broker.load(Ordering::Relaxed)
    }

    /// Fills the decoder. A batch that is still `packed` comes before any other message.
    fn poll(
        &self,
        decoder: &mut Decoder,
        offsets: &mut LastReads,
        packed: &mut Option<Packed>,
        share: &Share,
    ) -> Result<(), Halt> {
        let (deadline, batch_bytes) = (Instant::now() + BATCH_TIME, share.batch_bytes());
        while decoder.bytes() < batch_bytes
            && let Some(left) = deadline.checked_duration_since(Instant::now())
        {
            if let Some(batch) = packed {
                if !self.unpack_one(batch, decoder, offsets, share)? {
                    *packed = None;
                }
                continue;
            }
            match self.client.poll(left.max(Duration::from_millis(1))) {
                Some(Ok(message)) => {
                    let (partition, offset) = (message.partition(), message.offset() as u64);
                    // A log that was cut back, after an unclean election, has other messages under these offsets.
                    if offsets.get(&partition).is_some_and(|it| offset <= it.last) {
                        return Err(Halt::Kafka(KafkaError::MessageConsumption(Code::OffsetOutOfRange)));
                    }
                    *packed = Packed::behind(&message);
                    if packed.is_none() {
                        let (key, value) = (message.key(), message.payload());
                        let digest = digest(message.timestamp(), key, value);
                        offsets.insert(partition, LastRead { last: offset, digest: None });
                        decoder.take(Message { partition, offset, digest, key, value });
                    }
                }
                Some(Err(error)) if !mends_itself(&error) => return Err(Halt::Kafka(error)),
                Some(Err(_)) | None => {}
            }
        }
        Ok(())
    }

    /// Takes the batch's next message that hasn't been read. Returns whether it had one.
    fn unpack_one(
        &self,
        batch: &mut Packed,
        decoder: &mut Decoder,
        offsets: &mut LastReads,
        share: &Share,
    ) -> Result<bool, Halt> {
        let partition = batch.partition;
        let next = batch.next(offsets.get(&partition).map_or(0, |it| it.last + 1));
        let last = match next.map_err(|_| Halt::Kafka(KafkaError::MessageConsumption(Code::BadMessage)))? {
            None => return Ok(false),
            Some(Unpacked::Message(message @ Message { offset, .. })) => {
                decoder.take(message);
                offset
            }
            Some(Unpacked::TooLarge { offset, bytes }) => {
                let reason = share.reason_to_reject(bytes).map_err(Halt::TooLarge)?;
                decoder.pass_over(partition, offset..offset + 1, reason).last
            }
        };
        offsets.insert(partition, LastRead { last, digest: None });
        Ok(true)
    }

    /// Records what the brokers have deleted unread. Says so if a partition has never had as much as was read of it.
    fn find_gaps(
        &self,
        partitions: &BTreeSet<i32>,
        offsets: &mut LastReads,
        decoder: &mut Decoder,
    ) -> Result<Option<String>> {
        for &partition in partitions {
            let (low, high) = self.watermarks(partition)?;
            let start = self.settings.starts.get(&partition).copied().filter(|&start| start <= low);
            let missed = match offsets.get(&partition) {
                Some(&LastRead { last, .. }) if high <= last => {
                    let producer = self.settings.producer(partition);
                    return Ok(Some(format!("{producer} was read up to offset {last}, but now ends before {high}")));
                }
                Some(position) => Some(position.last + 1..low).filter(|missed| !missed.is_empty()),
                None => (low > 0).then(|| start.unwrap_or(0)..low),
            };
            offsets.extend(missed.map(|missed| (partition, decoder.miss(partition, missed))));
        }
        Ok(None)
    }

    /// Partitions, each with the offset behind its last.
    fn list(&self, partitions: impl IntoIterator<Item = i32>, last: &LastReads) -> TopicPartitionList {
        let mut list = TopicPartitionList::new();
        for partition in partitions {
            let next = Offset::Offset(last.get(&partition).map_or(0, |position| position.last as i64 + 1));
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
