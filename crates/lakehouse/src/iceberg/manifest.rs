//! Manifest lists and manifests: the Avro files that name a snapshot's data files and delete files.

use std::ops::Range;

use apache_avro::types::Value;
use apache_avro::validator::{RecordFieldNameValidator, set_record_field_name_validator};
use apache_avro::{AvroResult, Reader};
use seamline_core::Result;
use seamline_core::cancel::checkpoint;

use crate::schema::Literal;
use crate::storage::url_of;
use crate::{damaged, unsupported};

pub const EXISTING: i64 = 0;
pub const ADDED: i64 = 1;
pub const DELETED: i64 = 2;
/// The field id of `file_path` in position delete files.
pub const FILE_PATH_ID: i64 = 2_147_483_546;

/// An entry of a manifest list.
pub struct Manifest {
    pub url: String,
    /// Its size, or 0 if that is not known.
    pub bytes: u64,
    /// None if only the manifest itself says.
    spec_id: Option<i32>,
    sequence: i64,
}

/// A live file.
pub struct Entry {
    pub url: String,
    pub bytes: u64,
    pub content: Content,
    /// Its data sequence number.
    pub sequence: i64,
    pub spec_id: i32,
    /// One value for each field of its partition spec.
    pub partition: Vec<Literal>,
}

pub enum Content {
    Data,
    /// With the URL of their data file, if all are of one.
    PositionDeletes(Option<String>),
    /// With the ids of their columns, in ascending order.
    EqualityDeletes(Vec<i32>),
    /// With the URL of its data file, and its place in the Puffin file.
    Vector(String, Range<u64>),
}

impl Manifest {
    /// One that a snapshot of version 1 names directly.
    pub fn unlisted(path: &str) -> Result<Self> {
        Ok(Self { url: url_of(path)?, bytes: 0, spec_id: None, sequence: 0 })
    }

    /// Those in a manifest list.
    pub fn list(url: &str, bytes: &[u8]) -> Result<Vec<Self>> {
        let manifest = |value: Result<Value, _>| {
            let record = Record { url, value: &value.map_err(|error| damaged(url, error))? };
            record.check_not_encrypted()?;
            Ok(Self {
                url: url_of(record.required(Record::text, "manifest_path")?)?,
                bytes: record.size("manifest_length").unwrap_or(0),
                spec_id: Some(record.required(Record::integer, "partition_spec_id")? as i32),
                sequence: record.integer("sequence_number").unwrap_or(0),
            })
        };
        open(url, bytes)?.map(manifest).collect()
    }

    /// The live files in its contents.
    pub fn entries(&self, bytes: &[u8]) -> Result<Vec<Entry>> {
        let (url, mut entries) = (&*self.url, Vec::new());
        let reader = open(url, bytes)?;
        let own_spec_id = || str::from_utf8(reader.user_metadata().get("partition-spec-id")?).ok()?.parse().ok();
        let spec_id = self.spec_id.or_else(own_spec_id).unwrap_or(0);
        for value in reader {
            checkpoint(size_of::<Entry>());
            let entry = Record { url, value: &value.map_err(|error| damaged(url, error))? };
            let status = entry.required(Record::integer, "status")?;
            if status == DELETED {
                continue;
            }
            // A new file's number is known only once its commit succeeds. All of version 1 have 0.
            let inherited = (status == ADDED || self.sequence == 0).then_some(self.sequence);
            let sequence = entry.integer("sequence_number").or(inherited);
            let file = Record { url, value: entry.required(Record::get, "data_file")? };
            file.check_not_encrypted()?;
            let partition = match file.get("partition") {
                Some(Value::Record(fields)) => fields.iter().map(|(_, value)| literal(value)).collect(),
                _ => Vec::new(),
            };
            entries.push(Entry {
                url: url_of(file.required(Record::text, "file_path")?)?,
                bytes: file.required(Record::size, "file_size_in_bytes")?,
                content: content(&file)?,
                sequence: sequence.ok_or_else(|| damaged(url, "an entry lacks its sequence_number"))?,
                spec_id,
                partition,
            });
        }
        Ok(entries)
    }
}

pub fn open<'a>(url: &str, bytes: &'a [u8]) -> Result<Reader<'a, &'a [u8]>> {
    // It is the whole program's, so only the first call sets it.
    let _ = set_record_field_name_validator(Box::new(AnyName));
    Reader::new(bytes).map_err(|error| damaged(url, error))
}

/// Avro's names are in ASCII, but writers keep the letters of a partition column such as `año`.
struct AnyName;

impl RecordFieldNameValidator for AnyName {
    fn validate(&self, _: &str) -> AvroResult<()> {
        Ok(())
    }
}

fn content(file: &Record) -> Result<Content> {
    let format = file.required(Record::text, "file_format")?.to_ascii_uppercase();
    match (file.integer("content").unwrap_or(0), &*format) {
        (0, "PARQUET") => Ok(Content::Data),
        (1, "PARQUET") => {
            let only_path = || file.bound("lower_bounds").filter(|&lower| file.bound("upper_bounds") == Some(lower));
            Ok(Content::PositionDeletes(file.text("referenced_data_file").or_else(only_path).map(url_of).transpose()?))
        }
        (1, "PUFFIN") => {
            let start = file.required(Record::size, "content_offset")?;
            let bytes = start..start + file.required(Record::size, "content_size_in_bytes")?;
            Ok(Content::Vector(url_of(file.required(Record::text, "referenced_data_file")?)?, bytes))
        }
        (2, "PARQUET") => {
            let ids =
                file.items("equality_ids").iter().map(|id| integer(id)?.try_into().ok()).collect::<Option<Vec<i32>>>();
            let mut ids =
                ids.filter(|it| !it.is_empty()).ok_or_else(|| damaged(file.url, "an entry lacks its equality_ids"))?;
            ids.sort_unstable();
            Ok(Content::EqualityDeletes(ids))
        }
        (0, _) => Err(unsupported(format!("an Iceberg data file in {format}"))),
        (1 | 2, _) => Err(unsupported(format!("an Iceberg delete file in {format}"))),
        (other, _) => Err(unsupported(format!("an Iceberg file with the content type {other}"))),
    }
}

/// A record in the file at `url`.
pub struct Record<'a> {
    pub url: &'a str,
    pub value: &'a Value,
}

impl<'a> Record<'a> {
    pub fn get(&self, name: &str) -> Option<&'a Value> {
        let Value::Record(fields) = self.value else { return None };
        fields
            .iter()
            .find(|(own, _)| own == name)
            .map(|(_, value)| plain(value))
            .filter(|it| !matches!(it, Value::Null))
    }

    pub fn integer(&self, name: &str) -> Option<i64> {
        integer(self.get(name)?)
    }

    pub fn size(&self, name: &str) -> Option<u64> {
        self.integer(name)?.try_into().ok()
    }

    pub fn text(&self, name: &str) -> Option<&'a str> {
        match self.get(name)? {
            Value::String(text) => Some(text),
            Value::Bytes(bytes) => str::from_utf8(bytes).ok(),
            _ => None,
        }
    }

    pub fn items(&self, name: &str) -> &'a [Value] {
        if let Some(Value::Array(items)) = self.get(name) { items } else { &[] }
    }

    /// A bound of the paths in a position delete file.
    fn bound(&self, name: &str) -> Option<&'a str> {
        let mut bounds = self.items(name).iter().map(|value| Record { url: self.url, value });
        bounds.find(|bound| bound.integer("key") == Some(FILE_PATH_ID))?.text("value")
    }

    pub fn required<T>(&self, get: fn(&Self, &str) -> Option<T>, name: &str) -> Result<T> {
        get(self, name).ok_or_else(|| damaged(self.url, format!("an entry lacks its {name}")))
    }

    fn check_not_encrypted(&self) -> Result<()> {
        match self.get("key_metadata") {
            Some(Value::Bytes(key)) if !key.is_empty() => Err(unsupported("an encrypted Iceberg table")),
            _ => Ok(()),
        }
    }
}

fn plain(value: &Value) -> &Value {
    if let Value::Union(_, value) = value { value } else { value }
}

/// Writers differ in the logical types that they give to numbers.
fn integer(value: &Value) -> Option<i64> {
    use Value::*;
    match *plain(value) {
        Int(value) | Date(value) => Some(value.into()),
        Long(value) | TimeMicros(value) | TimestampMicros(value) | LocalTimestampMicros(value) => Some(value),
        TimestampNanos(value) | LocalTimestampNanos(value) => Some(value),
        _ => None,
    }
}

fn literal(value: &Value) -> Literal {
    match plain(value) {
        Value::Null => Literal::Null,
        Value::Boolean(value) => Literal::Text(value.to_string()),
        Value::Float(value) => Literal::Float((*value).into()),
        Value::Double(value) => Literal::Float(*value),
        Value::String(text) => Literal::Text(text.clone()),
        Value::Bytes(bytes) | Value::Fixed(_, bytes) => Literal::Bytes(bytes.clone()),
        Value::Uuid(uuid) => Literal::Bytes(uuid.as_bytes().into()),
        Value::Decimal(decimal) if let Ok(bytes) = Vec::<u8>::try_from(decimal) => {
            let sign = if bytes.first().is_some_and(|first| *first >= 0x80) { -1 } else { 0 };
            Literal::Unscaled(bytes.iter().fold(sign, |digits, &byte| digits << 8 | i128::from(byte)))
        }
        other => integer(other)
            .map_or_else(|| Literal::Unsupported(format!("the partition value {other:?}")), Literal::Integer),
    }
}
