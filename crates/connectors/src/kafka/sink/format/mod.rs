//! From rows to the keys and values of messages. Equal rows always give equal bytes, by which they are compared.

mod avro;
mod json;

use arrow::array::ArrayRef;
use seamline_core::Result;
use seamline_sql::Field;
use serde::{Deserialize, Serialize};

use self::avro::RegisteredSchema;
use self::json::Json;
use crate::kafka::registry::Registry;

#[derive(Clone, Serialize, Deserialize)]
pub enum SinkFormat {
    Json,
    Avro { key: RegisteredSchema, value: RegisteredSchema },
}

/// Encodes rows that have its fields as their columns.
pub trait Encoder {
    fn encode(&mut self, columns: &[ArrayRef], row: usize) -> Result<&[u8]>;
}

impl SinkFormat {
    /// Registers the schemas of a topic's keys and values.
    pub async fn avro(registry: &Registry, topic: &str, [keys, values]: [&[Field]; 2]) -> Result<Self> {
        let value = RegisteredSchema::new(registry, topic, "value", values).await?;
        Ok(Self::Avro { key: RegisteredSchema::new(registry, topic, "key", keys).await?, value })
    }

    /// Whether a `key` is in this format, but not as a sink with these `key_fields` writes it.
    pub fn has_other_keys_than(&self, key_fields: &[Field], key: &[u8]) -> bool {
        match self {
            Self::Json => key.starts_with(b"{") && !Json::new(key_fields).spells_like(key),
            Self::Avro { key: schema, .. } => key.starts_with(&[0]) && !schema.frames(key),
        }
    }

    /// For keys, and for values.
    pub fn encoders(&self, [keys, values]: [&[Field]; 2]) -> Result<[Box<dyn Encoder>; 2]> {
        Ok(match self {
            Self::Json => [Box::new(Json::new(keys)), Box::new(Json::new(values))],
            Self::Avro { key, value } => [key.encoder(keys)?, value.encoder(values)?],
        })
    }
}
