//! A table's metadata file, as far as a reader needs it.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::io::Read;

use flate2::read::MultiGzDecoder;
use memchr::memmem;
use seamline_core::cancel::checkpoint;
use seamline_core::{Result, SqlState};
use serde::Deserialize;
use serde_json::Value;

use crate::schema::{Column, Kind, Literal, Matching, Primitive, Schema};
use crate::{damaged, unsupported};

const LAST_FORMAT_VERSION: u64 = 3;
const NAME_MAPPING: &str = "schema.name-mapping.default";
const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];
const UNZIP_BYTES: u64 = 1 << 20;

/// The state of a table after one commit: its schemas, partition specs and snapshots.
#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct Metadata {
    /// The file or the table's name, for messages.
    #[serde(skip)]
    pub(super) source: String,
    pub(super) table_uuid: Option<String>,
    pub(super) last_sequence_number: Option<i64>,
    /// Version 1 may have only this and `partition_spec`, in place of the lists.
    schema: Option<StoredSchema>,
    schemas: Option<Vec<StoredSchema>>,
    current_schema_id: Option<i32>,
    partition_spec: Option<Vec<PartitionField>>,
    partition_specs: Option<Vec<PartitionSpec>>,
    properties: Option<BTreeMap<String, String>>,
    current_snapshot_id: Option<i64>,
    snapshots: Option<Vec<StoredSnapshot>>,
    metadata_log: Option<Vec<Predecessor>>,
}

/// What the metadata of every version has.
#[derive(Default, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) struct Head {
    format_version: Option<u64>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct StoredSnapshot {
    pub snapshot_id: i64,
    pub schema_id: Option<i32>,
    pub manifest_list: Option<String>,
    /// Version 1 may have these in place of the list.
    pub manifests: Option<Vec<String>>,
    pub key_id: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Predecessor {
    metadata_file: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct PartitionSpec {
    spec_id: i32,
    fields: Vec<PartitionField>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct PartitionField {
    /// None for a transform of several columns.
    pub source_id: Option<i32>,
    pub transform: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct StoredSchema {
    #[serde(default)]
    schema_id: i32,
    fields: Vec<Field>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Field {
    id: i32,
    name: String,
    r#type: Type,
    #[serde(default)]
    initial_default: Value,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Type {
    Named(String),
    Struct { fields: Vec<Field> },
    List { element: Box<Type> },
    Map { key: Box<Type>, value: Box<Type> },
}

/// The names that a field has in files without field ids.
#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct MappedField {
    field_id: Option<i32>,
    names: Vec<String>,
    fields: Option<Vec<MappedField>>,
}

/// By field id.
type StoredNames = BTreeMap<i32, Vec<String>>;

/// The text of a metadata file, which may be in gzip.
pub(super) fn unzipped<'a>(url: &str, bytes: &'a [u8]) -> Result<Cow<'a, [u8]>> {
    if !bytes.starts_with(&GZIP_MAGIC) {
        return Ok(bytes.into());
    }
    let (mut decoder, mut text) = (MultiGzDecoder::new(bytes), Vec::new());
    while (&mut decoder).take(UNZIP_BYTES).read_to_end(&mut text).map_err(|error| damaged(url, error))? > 0 {
        checkpoint(UNZIP_BYTES as usize);
    }
    Ok(text.into())
}

impl Metadata {
    /// From a file's contents, which may be in gzip.
    pub(super) fn parse(url: &str, bytes: &[u8]) -> Result<Self> {
        let json = &*unzipped(url, bytes)?;
        let head = serde_json::from_slice(json).map_err(|error| damaged(url, error))?;
        Self::from_json(url, json, head, |json| serde_json::from_slice(json))
    }

    pub(super) fn property(&self, name: &str) -> Option<&str> {
        self.properties.as_ref()?.get(name).map(String::as_str)
    }

    /// From some `json` with this `head`, in which `decode` finds it. A tree of all its values would take ten times its size.
    pub(super) fn from_json(
        source: &str,
        json: &[u8],
        head: Head,
        decode: impl FnOnce(&[u8]) -> serde_json::Result<Self>,
    ) -> Result<Self> {
        match head.format_version {
            None => Err(damaged(source, "it is not the metadata of an Iceberg table")),
            Some(version) if version > LAST_FORMAT_VERSION => {
                Err(unsupported(format!("Iceberg's format version {version}")))
            }
            Some(_) => {
                let decoded = decode(&with_quoted_defaults(json)).map_err(|error| damaged(source, error))?;
                Ok(Self { source: source.into(), ..decoded })
            }
        }
    }

    /// The names of the metadata files that came before it, as far as it remembers them.
    pub(super) fn predecessors(&self) -> impl Iterator<Item = &str> {
        self.metadata_log.iter().flatten().filter_map(|it| it.metadata_file.rsplit('/').next())
    }

    /// The snapshot with this `id`, by default the current one. A table that was never written has none.
    pub(super) fn snapshot(&self, id: Option<i64>) -> Result<Option<&StoredSnapshot>> {
        // Old writers spell the lack of one so.
        let Some(id) = id.or(self.current_snapshot_id.filter(|&id| id != -1)) else { return Ok(None) };
        let snapshot = self.snapshots.iter().flatten().find(|snapshot| snapshot.snapshot_id == id);
        let missing =
            || SqlState::MISSING.error(format!("\"{}\" has no snapshot {id}; it may have expired", self.source));
        snapshot.map(Some).ok_or_else(missing)
    }

    /// The schema with this `id`, by default the current one.
    pub(super) fn schema(&self, id: Option<i32>) -> Result<Schema> {
        let stored = match id.or(self.current_schema_id) {
            Some(id) => self.schemas().find(|schema| schema.schema_id == id),
            None => self.schema.as_ref(),
        };
        let stored = stored.ok_or_else(|| damaged(&self.source, "its schema is missing"))?;
        let names = self.stored_names()?;
        let matching = if names.is_some() { Matching::IdsOrNames } else { Matching::Ids };
        Ok(Schema { columns: columns(&stored.fields, &names.unwrap_or_default()), matching })
    }

    /// The column that leads to the field with this `id`, in the last schema that has it. It may have been dropped since.
    pub(super) fn key_column(&self, id: i32) -> Result<Column> {
        let names = self.stored_names()?.unwrap_or_default();
        let mut schemas = Vec::from_iter(self.schemas());
        schemas.sort_by_key(|schema| (Some(schema.schema_id) == self.current_schema_id, schema.schema_id));
        let found = schemas.iter().rev().flat_map(|it| columns(&it.fields, &names)).find_map(|it| it.narrowed_to(id));
        found
            .ok_or_else(|| damaged(&self.source, format!("no schema has the field {id}, which equality deletes go by")))
    }

    pub(super) fn partition_spec(&self, id: i32) -> Result<&[PartitionField]> {
        let fields = match &self.partition_specs {
            Some(specs) => specs.iter().find(|spec| spec.spec_id == id).map(|spec| &spec.fields[..]),
            None => self.partition_spec.as_deref(),
        };
        fields.ok_or_else(|| damaged(&self.source, format!("its partition spec {id} is missing")))
    }

    fn schemas(&self) -> impl Iterator<Item = &StoredSchema> {
        self.schemas.iter().flatten().chain(&self.schema)
    }

    fn stored_names(&self) -> Result<Option<StoredNames>> {
        let Some(mapping) = self.property(NAME_MAPPING) else { return Ok(None) };
        let mut fields: Vec<MappedField> =
            serde_json::from_str(mapping).map_err(|error| damaged(&self.source, error))?;
        let mut names = StoredNames::new();
        while let Some(field) = fields.pop() {
            names.extend(field.field_id.map(|id| (id, field.names)));
            fields.extend(field.fields.into_iter().flatten());
        }
        Ok(Some(names))
    }
}

/// The same with a string in place of each default that is a number, as `serde_json` may get the last bit of a double wrong.
fn with_quoted_defaults(json: &[u8]) -> Cow<'_, [u8]> {
    const KEY: &[u8] = br#""initial-default""#;
    let (mut quoted, mut done) = (Vec::new(), 0);
    for key in memmem::find_iter(json, KEY) {
        let Some(rest) = json[key + KEY.len()..].trim_ascii_start().strip_prefix(b":") else { continue };
        if let value @ [b'-' | b'0'..=b'9', ..] = rest.trim_ascii_start() {
            let start = json.len() - value.len();
            let end = start + value.iter().take_while(|it| b"0123456789+-.eE".contains(it)).count();
            quoted.extend([&json[done..start], &json[start..end], b""].join(&b'"'));
            done = end;
        }
    }
    if done == 0 { json.into() } else { [&quoted, &json[done..]].concat().into() }
}

fn columns(fields: &[Field], names: &StoredNames) -> Vec<Column> {
    let column = |field: &Field| {
        let kind = kind(&field.r#type, names);
        let (stored_names, default) =
            (names.get(&field.id).cloned().unwrap_or_default(), literal(&field.initial_default, &kind));
        Column { name: field.name.clone(), id: field.id, stored_names, kind, default }
    };
    fields.iter().map(column).collect()
}

fn kind(given: &Type, names: &StoredNames) -> Kind {
    match given {
        Type::Named(name) => primitive(name).map_or_else(|| Kind::Unsupported(name.clone()), Kind::Primitive),
        Type::Struct { fields } => Kind::Struct(columns(fields, names)),
        Type::List { element } => Kind::List(kind(element, names).into()),
        Type::Map { key, value } => Kind::Map(kind(key, names).into(), kind(value, names).into()),
    }
}

fn primitive(name: &str) -> Option<Primitive> {
    Some(match name {
        "unknown" => Primitive::Null,
        "boolean" => Primitive::Boolean,
        "int" | "long" => Primitive::Integer,
        "float" => Primitive::Float,
        "double" => Primitive::Double,
        "date" => Primitive::Date,
        "time" => Primitive::Time,
        "timestamp" | "timestamptz" | "timestamp_ns" | "timestamptz_ns" => {
            Primitive::Timestamp { has_zone: name.contains("tz"), has_nanos: name.ends_with("_ns") }
        }
        "string" => Primitive::Text,
        "uuid" => Primitive::Uuid,
        "binary" => Primitive::Bytes,
        _ if name.starts_with("fixed[") => Primitive::Bytes,
        _ => {
            let (precision, scale) = name.strip_prefix("decimal(")?.strip_suffix(')')?.split_once(',')?;
            Primitive::Decimal { precision: precision.trim().parse().ok()?, scale: scale.trim().parse().ok()? }
        }
    })
}

/// From the specification's "JSON single-value serialization".
fn literal(json: &Value, kind: &Kind) -> Literal {
    match (json, kind) {
        (Value::Null, _) => Literal::Null,
        (Value::String(digits), Kind::Primitive(Primitive::Bytes)) => hex::decode(digits)
            .map_or_else(|_| Literal::Unsupported("a default of bytes that isn't in hex".into()), Literal::Bytes),
        (Value::String(text), _) => Literal::Text(text.clone()),
        (Value::Bool(value), _) => Literal::Text(value.to_string()),
        (Value::Object(fields), Kind::Struct(_)) if fields.is_empty() => Literal::Defaults,
        _ => Literal::Unsupported("a nested default value".into()),
    }
}
