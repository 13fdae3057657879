//! A consumer of the topic that a sink writes, which keeps the last message of each key.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::{ClientConfig, Message, Offset, TopicPartitionList};

use crate::model::Row;

pub struct Readback {
    consumer: BaseConsumer,
    rows: BTreeMap<Vec<u8>, Row>,
}

impl Readback {
    pub const PARTITIONS: i32 = 16;

    pub fn new(brokers: &str, topic: &str) -> Result<Self> {
        let consumer: BaseConsumer =
            ClientConfig::new().set("bootstrap.servers", brokers).set("group.id", "readback").create()?;
        let mut partitions = TopicPartitionList::new();
        partitions.add_partition_range(topic, 0, Self::PARTITIONS - 1);
        partitions.set_all_offsets(Offset::Beginning)?;
        consumer.assign(&partitions)?;
        Ok(Self { consumer, rows: BTreeMap::new() })
    }

    /// Takes in the messages that have come.
    pub fn poll(&mut self) {
        while let Some(polled) = self.consumer.poll(Duration::ZERO) {
            let Ok(message) = polled else { continue };
            let key = message.key().unwrap_or_default().to_vec();
            match message.payload() {
                Some(object) => self.rows.insert(key, row(&String::from_utf8_lossy(object))),
                None => self.rows.remove(&key),
            };
        }
    }

    pub fn rows(&self) -> BTreeSet<Row> {
        self.rows.values().cloned().collect()
    }
}

/// The members of a JSON object of integers, in their order.
fn row(object: &str) -> Row {
    object.trim_end_matches('}').split(',').map(|member| member.rsplit_once(':')?.1.parse().ok()).collect()
}
