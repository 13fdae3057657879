//! From a producer's messages to writes. A batch becomes a [`Put`] whole or not at all.

use std::collections::HashMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::buffer::Buffer;
use arrow::datatypes::Schema;
use arrow::error::ArrowError;
use arrow::ipc::reader::{read_dictionary, read_record_batch};
use arrow::ipc::{self, root_as_message};
use arrow_flight::FlightData;
use seamline_core::write::Put;
use seamline_core::{Error, Result};
use seamline_sql::Target;
use serde::Deserialize;

use super::mapping::Mapping;
use super::{MAX_BATCH_BYTES, invalid, too_large};

/// Reads one stream's messages, in order.
pub struct Decoder {
    target: Target,
    /// Known once the schema has come.
    mapping: Option<Mapping>,
    dictionaries: HashMap<i64, ArrayRef>,
}

impl Decoder {
    pub fn new(target: Target) -> Self {
        Self { target, mapping: None, dictionaries: HashMap::new() }
    }

    /// The message's batch and its offset, if it has one.
    pub fn decode(&mut self, message: FlightData) -> Result<Option<(u64, Put)>> {
        // Arrow's reader trusts parts of a header, and panics where they lie.
        catch_unwind(AssertUnwindSafe(|| self.decode_or_panic(message)))
            .unwrap_or_else(|_| Err(invalid("invalid Arrow data: the header does not describe the body")))
    }

    fn decode_or_panic(&mut self, message: FlightData) -> Result<Option<(u64, Put)>> {
        if message.data_header.is_empty() {
            if message.app_metadata.is_empty() {
                return Ok(None);
            }
            return Err(invalid("app_metadata came without a batch; send them in one message"));
        }
        let header = root_as_message(&message.data_header).map_err(|e| invalid(format!("invalid Arrow data: {e}")))?;
        if header.header_as_schema().is_some() {
            let schema = Schema::try_from(&message).map_err(malformed)?;
            self.mapping = Some(Mapping::new(self.target.clone(), Arc::new(schema))?);
            self.dictionaries.clear();
            return Ok(None);
        }
        let mapping = self.mapping.as_ref().ok_or_else(|| invalid("a batch came before its schema"))?;
        let (body, version) = (Buffer::from(message.data_body.clone()), header.version());
        if let Some(dictionary) = header.header_as_dictionary_batch() {
            dictionary.data().map_or(Ok(()), check_size)?;
            read_dictionary(&body, dictionary, &mapping.schema, &mut self.dictionaries, &version).map_err(malformed)?;
            let bytes: Result<usize, _> = self.dictionaries.values().map(|d| d.to_data().get_slice_memory_size()).sum();
            return if bytes.map_err(malformed)? > MAX_BATCH_BYTES { Err(too_large()) } else { Ok(None) };
        }
        let batch = header.header_as_record_batch().ok_or_else(|| invalid("expected a record batch"))?;
        let offset = offset_of(&message.app_metadata)?;
        check_size(batch)
            .and_then(|()| {
                read_record_batch(&body, batch, mapping.schema.clone(), &self.dictionaries, None, &version)
                    .map_err(malformed)
            })
            .and_then(|batch| mapping.put(&batch))
            .map(|put| Some((offset, put)))
            .map_err(|error| invalid(format!("offset {offset}: {}", error.message)))
    }
}

/// Goes by the header, since buffers that overlap could make a small body into large columns.
fn check_size(batch: ipc::RecordBatch) -> Result<()> {
    let lengths = batch.buffers().into_iter().flatten().map(|buffer| buffer.length() as usize);
    if lengths.fold(0, usize::saturating_add) > MAX_BATCH_BYTES { Err(too_large()) } else { Ok(()) }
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
