//! A Kafka table's options, and what librdkafka is told of them.

use std::collections::BTreeMap;

use rdkafka::ClientConfig;
use seamline_core::Result;
use serde::{Deserialize, Serialize};

use crate::options::{Options, invalid};

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Format {
    /// Each message is a row.
    Json,
    /// The same, but the message's key is the row's, and a message without a value deletes it.
    Upsert,
    /// Each message is one of Debezium's change events.
    Debezium,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Settings {
    pub topic: String,
    pub format: Format,
    /// What a number means as a timestamp.
    pub micros_per_tick: Option<i64>,
    /// Where each partition began when the table was created, if that was known. What was deleted before is not missed.
    pub starts: BTreeMap<i32, u64>,
    /// librdkafka's properties, of those few that options can set.
    properties: Vec<(String, String)>,
}

impl Settings {
    pub fn new(table: &str, options: &mut Options) -> Result<Self> {
        let (brokers, topic) = (options.required("brokers")?, options.required("topic")?);
        if !topic.chars().all(|it| it.is_ascii_alphanumeric() || "._-".contains(it)) {
            return Err(invalid("a topic's name has only letters, digits, '.', '_' and '-'"));
        } else if brokers.contains('@') {
            return Err(invalid("brokers are host:port, separated by commas; credentials go in sasl_username"));
        }
        let format = match options.choice("format", &["json", "upsert-json", "debezium-json"])? {
            Some("upsert-json") => Format::Upsert,
            Some("debezium-json") => Format::Debezium,
            _ => Format::Json,
        };
        // `time_unit` lets a number stand for a timestamp; the gain was not measured. Off, but for Debezium, because a
        // number doesn't tell its unit, so such a message is rejected. Give it if producers send times as numbers. No
        // journal entry covers it; see docs/streams.md.
        let micros_per_tick = match options.choice("time_unit", &["s", "ms", "us"])? {
            Some("s") => Some(1_000_000),
            Some("ms") => Some(1000),
            unit => (unit.is_some() || format == Format::Debezium).then_some(1),
        };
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
            ("sasl.password", options.secret("sasl_password")),
            ("ssl.ca.pem", options.text("ssl_ca")),
            ("ssl.certificate.pem", options.secret("ssl_certificate")),
            ("ssl.key.pem", options.secret("ssl_key")),
            ("ssl.key.password", options.secret("ssl_key_password")),
        ];
        let properties: Vec<(String, _)> = given.into_iter().filter_map(|(key, it)| Some((key.into(), it?))).collect();
        options.no_more()?;
        for part in ["sasl", "ssl"] {
            if !protocol.contains(part) && properties.iter().any(|(key, _)| key.starts_with(part)) {
                return Err(invalid(format!("the {part}_ options need a security_protocol that has {part}")));
            }
        }
        Ok(Self { topic, format, micros_per_tick, starts: BTreeMap::new(), properties })
    }

    /// The name under which a partition's offset is kept.
    pub fn producer(&self, partition: i32) -> String {
        format!("{}/{partition}", self.topic)
    }

    /// For a consumer that asks a broker for `fetch_bytes` at a time. It always gets one of the producers' batches at least.
    pub fn client(&self, fetch_bytes: usize) -> ClientConfig {
        let (queued_kib, fetch_bytes) = ((4 * fetch_bytes / 1024).to_string(), fetch_bytes.to_string());
        let fixed = [
            ("client.id", "seamline"),
            ("enable.auto.commit", "false"),
            ("enable.auto.offset.store", "false"),
            ("enable.metrics.push", "false"),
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
}
