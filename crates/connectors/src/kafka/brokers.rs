//! A client of a topic's brokers, and the questions that it can ask them. Every call blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures::executor::block_on;
use parking_lot::Mutex;
use rdkafka::admin::{AdminClient, AdminOptions, ResourceSpecifier};
use rdkafka::config::{FromClientConfigAndContext, RDKafkaLogLevel};
use rdkafka::consumer::{BaseConsumer, Consumer as _, ConsumerContext};
use rdkafka::error::{KafkaError, RDKafkaErrorCode as Code};
use rdkafka::{ClientConfig, ClientContext, Offset, TopicPartitionList};
use seamline_core::{Error, Result};

use super::native::topic_id;
use super::settings::Settings;
use super::share;
use crate::job::DOWN;

/// How long the brokers may take to answer.
pub const TIMEOUT: Duration = Duration::from_secs(3);
/// How long librdkafka may take to say why a request has failed.
const COMPLAINT_TIMEOUT: Duration = Duration::from_millis(250);
/// Kafka's default for `delete.retention.ms`.
const DEFAULT_TOMBSTONE_RETENTION_MS: i64 = 86_400_000;

/// An offset for each partition.
pub type Offsets = BTreeMap<i32, u64>;

/// Each partition's first offset, and the one behind its last. A topic that doesn't exist has no partitions.
#[derive(Clone, Default)]
pub struct Bounds {
    pub starts: Offsets,
    pub ends: Offsets,
}

/// What the brokers say of the topic.
pub struct Survey {
    /// The leaders of the partitions that have one.
    pub leaders: BTreeMap<i32, i32>,
    /// That of any partition.
    pub leader: i32,
    pub trouble: Option<Error>,
}

/// Keeps librdkafka's last complaint, which says more than its error codes.
#[derive(Default)]
pub struct Complaints {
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

pub type Client = BaseConsumer<Complaints>;

pub fn connect<T: FromClientConfigAndContext<Complaints>>(mut config: ClientConfig) -> Result<T> {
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

pub struct Brokers {
    pub client: Client,
    pub settings: Settings,
}

impl Brokers {
    pub fn new(settings: Settings) -> Result<Self> {
        Ok(Self { client: connect(settings.client(share::fetch_bytes()))?, settings })
    }

    /// With a client that fetches a little of each of the topic's partitions at a time.
    pub fn for_merging(&self) -> Result<Self> {
        let partitions = self.survey().map_err(|error| self.explain(error))?.leaders.len();
        let client = connect(self.settings.merging_client(share::fetch_bytes(), partitions))?;
        Ok(Self { client, settings: self.settings.clone() })
    }

    pub fn survey(&self) -> Result<Survey> {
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

    pub fn trouble(&self, code: Code) -> Error {
        DOWN.error(format!("topic \"{}\": {code}", self.settings.topic))
    }

    pub fn id(&self, broker: i32) -> Result<Option<String>> {
        topic_id(self.client.client(), &self.settings.topic, broker, TIMEOUT).map_err(|code| self.trouble(code))
    }

    /// Fails if one of these partitions' leaders doesn't answer, for which librdkafka would wait in silence. Those that have been
    /// `reached` are not asked again, as the consumer ends when it loses a connection.
    pub fn reach(&self, leaders: &BTreeMap<i32, i32>, reached: &mut BTreeSet<i32>) -> Result<()> {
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

    /// Where the partitions begin and end now, or why the topic can't be read.
    pub fn bounds(&self) -> Result<Bounds> {
        let bounds = self.survey().and_then(|Survey { leaders, trouble, .. }| {
            trouble.map_or(Ok(()), Err)?;
            let offsets = |which| self.offsets(leaders.keys().copied(), which);
            Ok(Bounds { starts: offsets(Offset::Beginning)?, ends: offsets(Offset::End)? })
        });
        match bounds {
            Err(error) if error == self.trouble(Code::UnknownTopicOrPartition) => Ok(Bounds::default()),
            bounds => bounds.map_err(|error| self.explain(error)),
        }
    }

    /// The beginning or the end of each of these partitions. The end lies before any transaction that is open.
    pub fn offsets(&self, partitions: impl IntoIterator<Item = i32>, which: Offset) -> Result<Offsets> {
        let asked = self.list(partitions.into_iter().map(|partition| (partition, which)));
        let answer = self.client.offsets_for_times(asked, TIMEOUT).map_err(|error| self.down(error))?;
        let mut offsets = Offsets::new();
        for element in answer.elements() {
            element.error().map_err(|error| self.down(error))?;
            let Offset::Offset(offset) = element.offset() else { return Err(self.trouble(Code::OffsetNotAvailable)) };
            offsets.insert(element.partition(), offset as u64);
        }
        Ok(offsets)
    }

    /// For each partition, its first message whose timestamp is at least `ms`; or its end, if none comes before that.
    pub fn offsets_at(&self, ms: i64, ends: &Offsets) -> Result<Offsets> {
        let (asked, mut offsets) =
            (self.list(ends.keys().map(|&partition| (partition, Offset::Offset(ms)))), ends.clone());
        for element in self.client.offsets_for_times(asked, TIMEOUT).map_err(|error| self.down(error))?.elements() {
            element.error().map_err(|error| self.down(error))?;
            if let Offset::Offset(found) = element.offset() {
                offsets.entry(element.partition()).and_modify(|end| *end = (found as u64).min(*end));
            }
        }
        Ok(offsets)
    }

    /// A partition's first offset, and the one behind its last.
    pub fn watermarks(&self, partition: i32) -> Result<(u64, u64)> {
        let watermarks = self.client.fetch_watermarks(&self.settings.topic, partition, TIMEOUT);
        watermarks.map(|(low, high)| (low as u64, high as u64)).map_err(|error| self.down(error))
    }

    /// How long the topic keeps a tombstone, in milliseconds, if it is compacted. One whose brokers won't tell counts as compacted,
    /// with Kafka's default.
    pub fn tombstone_retention_ms(&self) -> Result<Option<i64>> {
        let admin: AdminClient<Complaints> = connect(self.settings.client(share::MIN_FETCH_BYTES))?;
        let options = AdminOptions::new().request_timeout(Some(TIMEOUT)).broker_id(self.survey()?.leader);
        let topic = &self.settings.topic;
        // A new client knows no broker by its number yet.
        admin.inner().fetch_metadata(Some(topic), TIMEOUT).map_err(|error| self.down(error))?;
        let config = match block_on(admin.describe_configs([&ResourceSpecifier::Topic(topic)], &options)) {
            Ok(configs) => configs.into_iter().flatten().next(),
            Err(KafkaError::AdminOp(Code::UnsupportedFeature)) => None,
            Err(error) => return Err(self.down(error)),
        };
        let value = |name| config.as_ref()?.get(name)?.value.as_deref();
        let retention = value("delete.retention.ms").and_then(|it| it.parse().ok());
        let is_compacted = value("cleanup.policy").is_none_or(|policy| policy.contains("compact"));
        Ok(is_compacted.then_some(retention.unwrap_or(DEFAULT_TOMBSTONE_RETENTION_MS)))
    }

    pub fn list(&self, offsets: impl IntoIterator<Item = (i32, Offset)>) -> TopicPartitionList {
        let mut list = TopicPartitionList::new();
        for (partition, offset) in offsets {
            list.add_partition_offset(&self.settings.topic, partition, offset).expect("an offset that isn't negative");
        }
        list
    }

    pub fn has_lost_broker(&self) -> bool {
        self.client.context().has_lost_broker.load(Ordering::Relaxed)
    }

    pub fn down(&self, error: KafkaError) -> Error {
        match &*self.client.context().last.lock() {
            Some(complaint) => DOWN.error(format!("{error}: {complaint}")),
            None => DOWN.error(error),
        }
    }

    /// Replaces an error with librdkafka's complaint. It polls for that, so the client must not be reading.
    fn explain(&self, error: Error) -> Error {
        // A poll also returns for each line of the log.
        let began = Instant::now();
        while self.client.context().last.lock().is_none() && began.elapsed() < COMPLAINT_TIMEOUT {
            drop(self.client.poll(COMPLAINT_TIMEOUT / 5));
        }
        self.take_complaint().map_or(error, |complaint| DOWN.error(complaint))
    }

    pub fn take_complaint(&self) -> Option<String> {
        self.client.context().last.lock().take()
    }
}
