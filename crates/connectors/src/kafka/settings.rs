//! A Kafka table's options, and what librdkafka is told of them.

use std::collections::BTreeMap;

use rdkafka::ClientConfig;
use seamline_core::Result;
use serde::{Deserialize, Serialize};

use super::format::{Declarations, Format, Serialization};
use super::registry::Registry;
use crate::options::{Options, invalid};

const FORMATS: [&str; 8] =
    ["json", "upsert-json", "debezium-json", "avro", "upsert-avro", "debezium-avro", "protobuf", "upsert-protobuf"];
/// The options that are never shown, each with its name in librdkafka.
const SECRETS: [(&str, &str); 4] = [
    ("sasl_password", "sasl.password"),
    ("ssl_certificate", "ssl.certificate.pem"),
    ("ssl_key", "ssl.key.pem"),
    ("ssl_key_password", "ssl.key.password"),
];
/// How many fetches a consumer may have queued, over all its partitions.
const QUEUED_FETCHES: usize = 4;
const MIN_PARTITION_FETCH_BYTES: usize = 32 << 10;

#[derive(Clone, Serialize, Deserialize)]
pub struct Settings {
    pub topic: String,
    pub format: Format,
    #[serde(default)]
    pub serialization: Serialization,
    /// Unused, but part of the stored form. The unit of timestamps is among the [`Declarations`].
    micros_per_tick: Option<i64>,
    /// Where each partition began when the table was created or refreshed, or a loss was accepted, if that was known. What was
    /// deleted before is not missed.
    pub starts: BTreeMap<i32, u64>,
    /// What `start_at` has come to, unless that is `earliest`.
    #[serde(default)]
    pub start: Option<Start>,
    /// For an attached table without a key, the starts that it has had before, oldest first. It has the messages from each up to
    /// its [end](super::history_token::LastRead::earlier_ends), and must not take them again.
    #[serde(default)]
    pub earlier_starts: Vec<Option<Start>>,
    /// Whether `history = 'partial'` was given.
    #[serde(default)]
    pub is_partial: bool,
    /// When `ALTER TABLE` last set that, in milliseconds since 1970.
    #[serde(default)]
    pub loss_accepted_at_ms: i64,
    /// Where the partitions ended then. The tombstones that compaction removes before those ends are not missed.
    #[serde(default)]
    pub loss_accepted_until: BTreeMap<i32, u64>,
    /// Whether a topic without an id is taken to be the same as before, when nothing is left to show that.
    #[serde(default)]
    pub trusts_topic_name: bool,
    /// Drawn anew whenever `ALTER TABLE` sets an option that says how to decode. The rejects are then decoded again.
    #[serde(default)]
    pub revision: u64,
    /// Drawn anew whenever it sets `schema_registry`. The schemas that ids have stood for are then forgotten.
    #[serde(default)]
    pub registry_revision: u32,
    /// librdkafka's properties, of those few that options can set.
    properties: Vec<(String, String)>,
}

/// Where a table begins to read its topic.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Start {
    /// A partition that was added later begins at 0.
    pub offsets: BTreeMap<i32, u64>,
    /// If it begins at a time: that, in milliseconds since 1970, and where the partitions ended when it was set.
    pub time: Option<(i64, BTreeMap<i32, u64>)>,
    /// If it begins at `latest`: when that was, in milliseconds since 1970.
    #[serde(default)]
    pub latest_at_ms: Option<i64>,
}

impl Start {
    /// The time from which it takes all messages, if that is known.
    pub fn time_ms(&self) -> Option<i64> {
        self.time.as_ref().map(|&(ms, _)| ms).or(self.latest_at_ms)
    }

    /// Whether a message lies behind the start, and not only because timestamps are out of order. One that was sent after the start
    /// was set can't be in any history, and so is never left out.
    pub fn covers(&self, partition: i32, offset: u64, timestamp_ms: Option<i64>) -> bool {
        let is_before = |offsets: &BTreeMap<i32, u64>| offsets.get(&partition).is_some_and(|&other| offset < other);
        let times = self.time.as_ref().zip(timestamp_ms);
        !is_before(&self.offsets)
            && !times.is_some_and(|((since_ms, ends), own_ms)| own_ms < *since_ms && is_before(ends))
    }
}

impl Settings {
    pub fn new(table: &str, options: &mut Options) -> Result<Self> {
        let (brokers, topic) = (options.required("brokers")?, options.required("topic")?);
        if !topic.chars().all(|it| it.is_ascii_alphanumeric() || "._-".contains(it)) {
            return Err(invalid("a topic's name has only letters, digits, '.', '_' and '-'"));
        } else if brokers.contains('@') {
            return Err(invalid("brokers are host:port, separated by commas; credentials go in sasl_username"));
        }
        let name = options.choice("format", &FORMATS)?.unwrap_or("json");
        let (format, serialization) = match name.split_once('-') {
            Some(("upsert", serialization)) => (Format::Upsert, serialization),
            Some((_, serialization)) => (Format::Debezium, serialization),
            None => (Format::Plain, name),
        };
        let serialization = match serialization {
            "avro" => Serialization::Avro(Registry::new(options)?),
            "protobuf" => Serialization::Protobuf(Registry::new(options)?),
            _ if options.hidden("schema_registry").is_some() => {
                return Err(invalid(format!("the format {name} has no use for schema_registry")));
            }
            _ => Serialization::Json,
        };
        Declarations::accept(options);
        let group = options.text("group_id").unwrap_or_else(|| format!("seamline-{table}"));
        // `security_protocol`, with the `sasl_` and `ssl_` options, turns on TLS, a login, or both; neither gain nor
        // cost was measured. Off because they take what only the user has: a listener for them, and credentials. Turn
        // them on if the brokers ask for them, or the network isn't trusted. journal/sources.md says how they were
        // tested.
        let protocol = options.choice("security_protocol", &["plaintext", "ssl", "sasl_plaintext", "sasl_ssl"])?;
        let mechanism = options.choice("sasl_mechanism", &["PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512"])?;
        let protocol = protocol.unwrap_or("plaintext");
        let is_sasl = protocol.starts_with("sasl");
        let given = [
            ("bootstrap.servers", Some(brokers)),
            ("group.id", Some(group)),
            ("security.protocol", Some(protocol.into())),
            ("sasl.mechanism", mechanism.or(is_sasl.then_some("PLAIN")).map(String::from)),
            ("sasl.username", options.text("sasl_username")),
            ("ssl.ca.pem", options.text("ssl_ca")),
        ];
        let given = given.into_iter().chain(SECRETS.map(|(option, property)| (property, options.secret(option))));
        let properties: Vec<(String, _)> = given.filter_map(|(key, it)| Some((key.into(), it?))).collect();
        options.text("start_at");
        let is_partial = options.choice("history", &["complete", "partial"])? == Some("partial");
        let trusts_topic_name = options.choice("topic_identity", &["id", "name"])? == Some("name");
        // `key_partitioning = 'fixed'` has all workers read a keyed table's topic, where otherwise one does, so it gains up to
        // a factor of their number. Off because a key that has been in two partitions may then keep its older value. Turn it
        // on if none ever is, and one worker can't keep up. See journal/kafka-order.md.
        options.choice("key_partitioning", &["any", "fixed"])?;
        // Reads act on this one: see `Relation::is_blocked_by_rejects`.
        options.choice("on_error", &["block", "skip"])?;
        options.no_more()?;
        for part in ["sasl", "ssl"] {
            if !protocol.contains(part) && properties.iter().any(|(key, _)| key.starts_with(part)) {
                return Err(invalid(format!("the {part}_ options need a security_protocol that has {part}")));
            }
        }
        Ok(Self {
            topic,
            format,
            serialization,
            micros_per_tick: None,
            starts: BTreeMap::new(),
            start: None,
            earlier_starts: Vec::new(),
            is_partial,
            loss_accepted_at_ms: 0,
            loss_accepted_until: BTreeMap::new(),
            trusts_topic_name,
            revision: 0,
            registry_revision: 0,
            properties,
        })
    }

    /// The values of the options that are never shown.
    pub fn secrets(&self) -> impl Iterator<Item = (&'static str, String)> {
        let value = |property| self.properties.iter().find(|(key, _)| key == property).map(|(_, value)| value.clone());
        let secrets = SECRETS.into_iter().filter_map(move |(option, property)| Some((option, value(property)?)));
        secrets.chain(self.serialization.registry().and_then(Registry::secret))
    }

    /// Accepts the loss of what has been removed from partitions that have these bounds.
    pub fn accept_loss(&mut self, starts: BTreeMap<i32, u64>, ends: BTreeMap<i32, u64>) {
        (self.starts, self.loss_accepted_until) = (starts, ends);
        self.loss_accepted_at_ms = chrono::Utc::now().timestamp_millis();
    }

    /// The first offset of a partition that `start_at` asks for.
    pub fn start_offset(&self, partition: i32) -> u64 {
        self.start.as_ref().and_then(|start| start.offsets.get(&partition)).copied().unwrap_or(0)
    }

    /// Whether a message can delete a row.
    pub fn has_deletions(&self) -> bool {
        self.format != Format::Plain
    }

    /// The name under which a partition's offset is kept.
    pub fn producer(&self, partition: i32) -> String {
        format!("{}/{partition}", self.topic)
    }

    /// For a consumer that asks a broker for `fetch_bytes` at a time. It always gets one of the producers' batches at least.
    pub fn client(&self, fetch_bytes: usize) -> ClientConfig {
        let (queued_kib, fetch_bytes) = ((QUEUED_FETCHES * fetch_bytes / 1024).to_string(), fetch_bytes.to_string());
        let fixed = [
            ("client.id", "seamline"),
            ("enable.auto.commit", "false"),
            ("enable.auto.offset.store", "false"),
            ("enable.metrics.push", "false"),
            ("enable.partition.eof", "true"),
            // A broker hands out batches as they are stored, unchecked.
            ("check.crcs", "true"),
            ("isolation.level", "read_committed"),
            // Any other way would pass over messages without a word.
            ("auto.offset.reset", "error"),
            ("queued.max.messages.kbytes", &queued_kib),
            ("fetch.max.bytes", &fetch_bytes),
            ("max.partition.fetch.bytes", &fetch_bytes),
            // It bounds only requests, but librdkafka wants no fetch to be smaller.
            ("message.max.bytes", &fetch_bytes),
            ("fetch.queue.backoff.ms", "5"),
            ("fetch.wait.max.ms", "100"),
            ("reconnect.backoff.max.ms", "1000"),
        ];
        let fixed = fixed.into_iter().map(|(key, value)| (key.to_owned(), value.to_owned()));
        fixed.chain(self.properties.iter().cloned()).collect()
    }

    /// The same, for one that merges so many partitions, and so needs a little of each at a time.
    pub fn merging_client(&self, fetch_bytes: usize, partitions: usize) -> ClientConfig {
        let mut config = self.client(fetch_bytes);
        config.set("max.partition.fetch.bytes", (fetch_bytes / partitions).max(MIN_PARTITION_FETCH_BYTES).to_string());
        // A partition whose buffer runs dry holds up all others, until the broker has answered the fetch for the idle ones.
        config.set("fetch.wait.max.ms", "20");
        config
    }
}

/// The partition of a [producer](Settings::producer).
pub fn partition_of(producer: &str) -> Option<i32> {
    producer.rsplit_once('/')?.1.parse().ok()
}
