//! From a producer's messages to writes. A batch becomes a [`Put`] whole or not at all.
//!
//! A stream keeps to the table that it was opened on, and maps its columns onto that table's by name. It maps them anew
//! when a batch doesn't fit, or when the cluster finds that a name has come to mean another column.

use std::collections::HashMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::buffer::Buffer;
use arrow::datatypes::{Schema, SchemaRef};
use arrow::error::ArrowError;
use arrow::ipc::reader::{read_dictionary, read_record_batch};
use arrow::ipc::root_as_message;
use arrow_flight::FlightData;
use seamline_core::binding::Premise;
use seamline_core::cluster::{Cluster, Digest};
use seamline_core::write::Put;
use seamline_core::{Catalog, Error, Result};
use seamline_sql::Target;
use serde::Deserialize;

use super::digest::digests;
use super::mapping::Mapping;
use super::messages::{Messages, buffer_bytes};
use super::{MAX_BATCH_BYTES, invalid, too_large};

/// Reads one stream's messages, in order.
pub struct Decoder {
    pub target: Target,
    /// That of the batches to come, once it has come itself.
    schema: Option<SchemaRef>,
    /// Of the schema that was last used onto the target.
    mapping: Option<Mapping>,
    dictionaries: HashMap<i64, ArrayRef>,
}

/// One batch of a stream.
pub struct Batch {
    pub offset: u64,
    /// As the producer sent it.
    sent: RecordBatch,
    /// See [`digests`].
    pub digests: (Digest, Digest),
    pub put: Put,
}

impl Decoder {
    /// For the table that has this name in `catalog`.
    pub fn new(catalog: &Catalog, name: &str) -> Result<Self> {
        let mut target = Target::find(catalog, name)?;
        target.binding.add(Premise::NoOtherRelation(name.into(), Some(target.table)));
        Ok(Self { target, schema: None, mapping: None, dictionaries: HashMap::new() })
    }

    /// The batch in the last of some `messages`, if it has one.
    pub async fn decode(
        &mut self,
        cluster: &dyn Cluster,
        message: FlightData,
        messages: &mut Messages,
    ) -> Result<Option<Batch>> {
        let Some((offset, sent)) = self.attempt(cluster, |this| this.read(&message)).await? else { return Ok(None) };
        let size = |this: &mut Self| this.mapping(sent.schema()).map(|mapping| mapping.expanded_bytes(&sent));
        let bytes = self.attempt(cluster, |this| size(this).map_err(|error| at_offset(offset, error))).await?;
        if bytes <= MAX_BATCH_BYTES {
            messages.reserve(bytes).await?;
        }
        let map = |this: &mut Self| {
            let (put, respelt) = this.mapping(sent.schema())?.put(&sent)?;
            Ok((put, digests(&sent, respelt)?))
        };
        let (put, digests) = self.attempt(cluster, |this| map(this).map_err(|error| at_offset(offset, error))).await?;
        Ok(Some(Batch { offset, sent, digests, put }))
    }

    /// Takes up the columns that its table has in `catalog`, and says whether those are other ones.
    pub fn rebind(&mut self, catalog: &Catalog) -> Result<bool> {
        let Target { table, relation: known, binding, .. } = &self.target;
        let Some(relation) = catalog.get(*table).filter(|_| binding.check(catalog).is_ok()) else {
            return Err(invalid(format!("table \"{}\" has been dropped, or another has taken its name", known.name)));
        };
        let has_changed = relation.evolution.version != known.evolution.version;
        if has_changed {
            let mut target = Target::new(*table, relation.clone());
            target.binding = binding.clone();
            (self.target, self.mapping) = (target, None);
        }
        Ok(has_changed)
    }

    /// Makes a batch's write anew, for the columns that the table has now.
    pub fn remap(&mut self, batch: &mut Batch) -> Result<()> {
        let put = self.mapping(batch.sent.schema()).and_then(|mapping| mapping.put(&batch.sent));
        put.map(|(put, _)| batch.put = put).map_err(|error| at_offset(batch.offset, error))
    }

    fn mapping(&mut self, schema: SchemaRef) -> Result<&Mapping> {
        let known = self.mapping.take().filter(|mapping| mapping.schema == schema);
        let mapping = known.map_or_else(|| Mapping::new(self.target.clone(), schema), Ok)?;
        Ok(self.mapping.insert(mapping))
    }

    /// Takes a step of decoding. If that fails and the table's columns have changed, it tries again with the new ones.
    async fn attempt<T>(&mut self, cluster: &dyn Cluster, step: impl Fn(&mut Self) -> Result<T>) -> Result<T> {
        // Arrow's reader trusts parts of a header, and panics where they lie.
        let guarded = |this: &mut Self| {
            catch_unwind(AssertUnwindSafe(|| step(this)))
                .unwrap_or_else(|_| Err(invalid("invalid Arrow data: the header does not describe the body")))
        };
        match guarded(self) {
            Err(_) if self.rebind(cluster.snapshot().await?.catalog())? => guarded(self),
            outcome => outcome,
        }
    }

    /// The message's offset and rows, if it has any.
    fn read(&mut self, message: &FlightData) -> Result<Option<(u64, RecordBatch)>> {
        if message.data_header.is_empty() {
            if message.app_metadata.is_empty() {
                return Ok(None);
            }
            return Err(invalid("app_metadata came without a batch; send them in one message"));
        }
        let header = root_as_message(&message.data_header).map_err(|e| invalid(format!("invalid Arrow data: {e}")))?;
        if header.header_as_schema().is_some() {
            let schema = Schema::try_from(message).map_err(malformed)?;
            self.schema = Some(self.mapping(Arc::new(schema))?.schema.clone());
            self.dictionaries.clear();
            return Ok(None);
        }
        let schema = self.schema.clone().ok_or_else(|| invalid("a batch came before its schema"))?;
        let (body, version) = (Buffer::from(message.data_body.clone()), header.version());
        if let Some(dictionary) = header.header_as_dictionary_batch() {
            check_size(message)?;
            read_dictionary(&body, dictionary, &schema, &mut self.dictionaries, &version).map_err(malformed)?;
            let bytes: Result<usize, _> = self.dictionaries.values().map(|d| d.to_data().get_slice_memory_size()).sum();
            return if bytes.map_err(malformed)? > MAX_BATCH_BYTES { Err(too_large()) } else { Ok(None) };
        }
        let batch = header.header_as_record_batch().ok_or_else(|| invalid("expected a record batch"))?;
        let offset = offset_of(&message.app_metadata)?;
        check_size(message)
            .and_then(|()| {
                read_record_batch(&body, batch, schema, &self.dictionaries, None, &version).map_err(malformed)
            })
            .map(|sent| Some((offset, sent)))
            .map_err(|error| at_offset(offset, error))
    }
}

fn at_offset(offset: u64, error: Error) -> Error {
    invalid(format!("offset {offset}: {}", error.message))
}

/// Goes by the header, since buffers that overlap or are compressed could make a small body into large columns.
fn check_size(message: &FlightData) -> Result<()> {
    if buffer_bytes(message) > MAX_BATCH_BYTES { Err(too_large()) } else { Ok(()) }
}

fn offset_of(app_metadata: &[u8]) -> Result<u64> {
    #[derive(Deserialize)]
    struct Metadata {
        offset: i64,
    }
    match serde_json::from_slice(app_metadata) {
        Ok(Metadata { offset: offset @ 1.. }) => Ok(offset as u64),
        _ => Err(invalid(r#"each batch needs the app_metadata {"offset": N}, with N rising by one from 1"#)),
    }
}

fn malformed(error: ArrowError) -> Error {
    invalid(format!("invalid Arrow data: {error}"))
}
