//! Binary messages in Confluent's framing: a zero, the id of the writer's schema in a registry, and the value.
//!
//! A binary format is only a decoder. Each value is transcribed to JSON, and then means what a JSON message with one of Kafka
//! Connect's schemas does. See journal/binary-formats.md.

mod avro;
mod protobuf;
mod subject;
mod transcript;

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::sync::Arc;

use seamline_core::{Error, Result};
use serde::{Deserialize, Serialize};

pub use self::subject::{Digests, Recheck, UsedSchema};
use self::subject::{REUSED_ID, block_on, digest};
use self::transcript::Transcript;
use super::columns::Columns;
use super::connect::Schema;
use super::object::Part;
use super::record::Reason;
use crate::kafka::registry::{MAX_SCHEMA_BYTES, Registry};

/// About what a cached schema takes besides its text. Messages in another format may have any number of ids.
const BYTES_PER_SCHEMA: usize = 256;

/// How a topic's messages are serialized.
#[derive(Clone, Default, Serialize, Deserialize)]
pub enum Serialization {
    #[default]
    Json,
    Avro(Registry),
    Protobuf(Registry),
}

impl Serialization {
    pub fn registry(&self) -> Option<&Registry> {
        match self {
            Self::Json => None,
            Self::Avro(registry) | Self::Protobuf(registry) => Some(registry),
        }
    }

    /// The registry of a binary format, and its name for that format.
    fn registry_and_kind(&self) -> (&Registry, &'static str) {
        match self {
            Self::Json => unreachable!("JSON has no registry"),
            Self::Avro(registry) => (registry, "AVRO"),
            Self::Protobuf(registry) => (registry, "PROTOBUF"),
        }
    }
}

/// A writer's schema, prepared for one table.
enum Codec {
    /// With the description of each type that a message has had.
    Avro(avro::Schema, BTreeMap<usize, Arc<Schema>>),
    Protobuf(protobuf::Codec),
}

/// The last key or value that was decoded.
#[derive(Default)]
pub struct Buffer {
    transcript: Transcript,
    schema: Arc<Schema>,
}

/// The schemas that one table has met in its keys, or in its values.
pub struct Schemas {
    serialization: Serialization,
    subject: String,
    /// Whether the values are change events.
    has_events: bool,
    cache: BTreeMap<u32, Result<Codec, Reason>>,
    cached_bytes: usize,
    /// The ids that have decoded a message of this batch.
    used: BTreeSet<u32>,
    outage: Option<Error>,
}

pub fn is_framed(bytes: &[u8]) -> bool {
    matches!(bytes, [0, 0..0x80, _, _, _, ..])
}

impl Schemas {
    /// None for JSON.
    pub fn new(serialization: &Serialization, subject: String, has_events: bool) -> Option<Self> {
        let (cache, cached_bytes, used, outage) = Default::default();
        serialization.registry().map(|_| Self {
            serialization: serialization.clone(),
            subject,
            has_events,
            cache,
            cached_bytes,
            used,
            outage,
        })
    }

    /// It blocks while it asks the registry for a new schema, which it adds to the `known` ones.
    pub fn decode<'a>(
        &mut self,
        bytes: &[u8],
        columns: &Columns,
        known: &mut Digests,
        buffer: &'a mut Buffer,
    ) -> Result<Part<'a>, Reason> {
        let Some((&[_, id @ ..], value)) = bytes.split_first_chunk::<5>().filter(|_| is_framed(bytes)) else {
            return Err("it doesn't begin with a zero and a schema's id, as a registry's serializer writes them".into());
        };
        let (id, Buffer { transcript, schema }) = (u32::from_be_bytes(id), buffer);
        transcript.begin(value.len());
        let has_events = self.has_events;
        let described = match self.codec(id, known).map_err(|reason| format!("schema {id}: {reason}"))? {
            Codec::Avro(schema, described) => avro::transcribe(schema, value, transcript).map(|root| {
                described
                    .entry(root)
                    .or_insert_with(|| avro::describe(schema, root, has_events, columns).into())
                    .clone()
            }),
            Codec::Protobuf(codec) => codec.transcribe(value, columns, transcript),
        };
        self.used.insert(id);
        *schema = described.map_err(|reason| format!("it doesn't fit schema {id}: {reason}"))?;
        Ok(Part { text: transcript.json(), schema, fields: &transcript.fields })
    }

    /// Fails if the registry couldn't be asked, which makes all that has been decoded since void.
    pub fn check_registry(&self) -> Result<()> {
        self.outage.clone().map_or(Ok(()), Err)
    }

    /// The schemas that it has used since the last call.
    pub fn take_used(&mut self, known: &Digests) -> Vec<UsedSchema> {
        let used = take(&mut self.used).into_iter();
        used.map(|id| UsedSchema { subject: self.subject.clone(), id, digest: known[&id] }).collect()
    }

    /// Forgets which schemas were missing, as the registry may get them yet.
    pub fn end_batch(&mut self) {
        self.cache.retain(|_, codec| codec.is_ok());
    }

    fn codec(&mut self, id: u32, known: &mut Digests) -> Result<&mut Codec, Reason> {
        if !self.cache.contains_key(&id) && self.outage.is_none() {
            if self.cached_bytes > MAX_SCHEMA_BYTES {
                (self.cache, self.cached_bytes) = Default::default();
            }
            match self.fetch(id, known) {
                Ok(codec) => drop(self.cache.insert(id, codec)),
                Err(error) => self.outage = Some(error),
            }
        }
        self.cache.get_mut(&id).ok_or("the registry is down")?.as_mut().map_err(|reason| reason.clone())
    }

    fn fetch(&mut self, id: u32, known: &mut Digests) -> Result<Result<Codec, Reason>> {
        let (registry, kind) = self.serialization.registry_and_kind();
        let texts = block_on(registry.fetch(&self.subject, id, kind))??.and_then(|texts| {
            let own = digest(&texts);
            if *known.entry(id).or_insert(own) == own { Ok(texts) } else { Err(REUSED_ID.into()) }
        });
        self.cached_bytes += BYTES_PER_SCHEMA + texts.iter().flatten().map(String::len).sum::<usize>();
        Ok(match &self.serialization {
            Serialization::Json => unreachable!("JSON has no registry"),
            Serialization::Avro(_) => texts.and_then(|texts| {
                let schema = avro::Schema::parse(texts.iter().map(String::as_str))?;
                Ok(Codec::Avro(schema, BTreeMap::new()))
            }),
            Serialization::Protobuf(_) => texts.and_then(|texts| protobuf::Codec::new(&texts).map(Codec::Protobuf)),
        })
    }
}
