//! Sends messages, and keeps the offsets that the brokers have given them.

use std::collections::BTreeMap;
use std::ffi::CStr;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use rdkafka::config::RDKafkaLogLevel;
use rdkafka::error::{KafkaError, RDKafkaErrorCode as Code};
use rdkafka::message::{DeliveryResult, Header, OwnedHeaders};
use rdkafka::producer::{BaseProducer, BaseRecord, Producer as _, ProducerContext};
use rdkafka::{ClientContext, Message};
use seamline_core::{Error, Result, memory};
use tokio_util::sync::CancellationToken;

use super::checkpoint::digest;
use super::settings::SinkSettings;
use super::topic::check_wanted;
use crate::job::DOWN;
use crate::kafka::message::{CLUSTER_HEADER, EPOCH_HEADER, SINK_HEADER};
use crate::kafka::share::MIN_FETCH_BYTES;

/// About what librdkafka holds for a message, beside its key and its value.
const MESSAGE_OVERHEAD_BYTES: usize = 512;
/// A sink's messages that await their acknowledgement take a 128th of `--memory`, within these bounds.
const MIN_QUEUED_BYTES: usize = 1 << 20;
const MAX_QUEUED_BYTES: usize = 32 << 20;
/// librdkafka's default.
const MAX_BATCH_BYTES: usize = 1_000_000;
const TIMESTAMP_UNIT: Duration = Duration::from_millis(1);
const POLL_TIMEOUT: Duration = Duration::from_millis(1);

/// Runs of offsets, each with the [`digest`] of its last message; by partition, in the order of their acknowledgements.
pub type Acknowledged = BTreeMap<i32, Vec<(Range<u64>, u64)>>;

/// The most bytes that a sink's producers put into one batch. librdkafka doesn't split a batch that is too large for its topic,
/// and a sink needs no right to read that limit. So each refusal lowers this, for the next producer.
#[derive(Clone)]
pub struct BatchBytes(Arc<AtomicUsize>);

impl Default for BatchBytes {
    fn default() -> Self {
        Self(Arc::new(MAX_BATCH_BYTES.into()))
    }
}

impl BatchBytes {
    /// Notes the refusal of a batch that had a message of so many bytes. One above the limit was alone in its batch.
    fn lower_beside(&self, message_bytes: usize) {
        let _ = self.0.fetch_update(Relaxed, Relaxed, |bytes| (message_bytes < bytes).then_some(bytes.div_ceil(4)));
    }
}

#[derive(Default)]
struct Deliveries {
    acknowledged: Acknowledged,
    /// Of all messages that have been acknowledged, or have failed.
    settled_bytes: usize,
    failure: Option<Error>,
}

struct Context(Mutex<Deliveries>, BatchBytes);

impl ClientContext for Context {
    fn log(&self, _: RDKafkaLogLevel, _: &str, message: &str) {
        tracing::debug!("librdkafka: {message}");
    }

    fn error(&self, _: KafkaError, reason: &str) {
        tracing::debug!("librdkafka: {reason}");
    }
}

impl ProducerContext for Context {
    /// The bytes that a message counts for.
    type DeliveryOpaque = usize;

    fn delivery(&self, result: &DeliveryResult, bytes: usize) {
        let deliveries = &mut *self.0.lock();
        deliveries.settled_bytes += bytes;
        match result {
            Err((error, message)) => {
                deliveries.failure.get_or_insert_with(|| self.failure(error, message.key(), message.payload_len()));
            }
            Ok(message) => {
                // A repeat may be acknowledged without an offset. It is then read back, as a stranger's would be.
                let Ok(offset) = u64::try_from(message.offset()) else { return };
                let runs = deliveries.acknowledged.entry(message.partition()).or_default();
                let start = runs.pop_if(|(run, _)| run.end == offset).map_or(offset, |(run, _)| run.start);
                runs.push((start..offset + 1, digest(message.key(), message.payload())));
            }
        }
    }
}

impl Context {
    fn failure(&self, error: &KafkaError, key: Option<&[u8]>, value_bytes: usize) -> Error {
        if error.rdkafka_error_code() != Some(Code::MessageSizeTooLarge) {
            return DOWN.error(error);
        }
        let bytes = key.unwrap_or_default().len() + value_bytes;
        self.1.lower_beside(bytes);
        DOWN.error(format!("a batch that has a row of {bytes} bytes is too large: raise the topic's max.message.bytes"))
    }
}

pub struct Producer {
    client: BaseProducer<Context>,
    topic: String,
    signature: String,
    cluster: String,
    sent_bytes: usize,
    /// What `sent_bytes` may reach before the acknowledgements must be looked at again.
    credit_bytes: usize,
    stopped: CancellationToken,
}

impl Producer {
    pub fn new(settings: &SinkSettings, batch_bytes: BatchBytes, stopped: CancellationToken) -> Result<Self> {
        let mut config = settings.connection.client(MIN_FETCH_BYTES);
        let properties = [
            ("enable.idempotence", "true"),
            ("allow.auto.create.topics", "false"),
            // The only codec whose batches are never `Packed` when they are read back.
            ("compression.type", "snappy"),
            // The topic's own limit decides.
            ("message.max.bytes", "1000000000"),
            ("message.timeout.ms", "15000"),
        ];
        config.extend(properties.map(|(name, value)| (name.into(), value.into())));
        config.set("batch.size", batch_bytes.0.load(Relaxed).to_string());
        let client = config.create_with_context(Context(Mutex::default(), batch_bytes));
        // Printed, the error might quote a password.
        let client = client.map_err(|_| DOWN.error("librdkafka can't make a producer"))?;
        let (topic, signature) = (settings.connection.topic.clone(), settings.signature.to_string());
        Ok(Self {
            client,
            topic,
            signature,
            cluster: settings.cluster.clone(),
            sent_bytes: 0,
            credit_bytes: 0,
            stopped,
        })
    }

    /// Queues a message. Without a value it is a tombstone.
    pub fn send(&mut self, partition: i32, key: &[u8], value: Option<&[u8]>, epoch: &str) -> Result<()> {
        if self.sent_bytes >= self.credit_bytes {
            let max_bytes = (memory::limit() / 128).clamp(MIN_QUEUED_BYTES, MAX_QUEUED_BYTES);
            self.await_queue_of(max_bytes / 2)?;
            self.credit_bytes = self.sent_bytes + max_bytes / 2;
        }
        let header = |name: &'static CStr, value| Header { key: name.to_str().expect("ASCII"), value: Some(value) };
        let headers = OwnedHeaders::new_with_capacity(3)
            .insert(header(EPOCH_HEADER, epoch))
            .insert(header(SINK_HEADER, &self.signature))
            .insert(header(CLUSTER_HEADER, &self.cluster));
        let bytes = MESSAGE_OVERHEAD_BYTES + key.len() + value.unwrap_or_default().len();
        let record = BaseRecord::with_opaque_to(&self.topic, bytes).partition(partition).key(key).headers(headers);
        let sent = self.client.send(BaseRecord { payload: value, ..record });
        sent.map_err(|(error, _)| self.client.context().failure(&error, Some(key), value.unwrap_or_default().len()))?;
        self.sent_bytes += bytes;
        Ok(())
    }

    /// Waits until all messages are acknowledged, and returns the offsets of those since the last call.
    pub fn flush(&mut self) -> Result<Acknowledged> {
        // Even an idle client has events, which would pile up.
        self.client.poll(POLL_TIMEOUT);
        self.await_queue_of(0)?;
        Ok(std::mem::take(&mut self.client.context().0.lock().acknowledged))
    }

    /// Waits until whatever is sent next has a later timestamp than all that was sent before, in any partition.
    pub fn await_a_later_timestamp(&self) -> Result<()> {
        self.await_queue_of(0).map(|()| std::thread::sleep(TIMESTAMP_UNIT))
    }

    /// Waits until no more than so many bytes await their acknowledgement. Fails once any message has.
    fn await_queue_of(&self, max_bytes: usize) -> Result<()> {
        loop {
            match &*self.client.context().0.lock() {
                Deliveries { failure: Some(error), .. } => return Err(error.clone()),
                Deliveries { settled_bytes, .. } if self.sent_bytes - settled_bytes <= max_bytes => return Ok(()),
                _ => check_wanted(&self.stopped)?,
            }
            self.client.poll(POLL_TIMEOUT);
        }
    }
}
