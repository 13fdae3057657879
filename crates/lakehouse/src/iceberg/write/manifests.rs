//! Writes a snapshot's manifests and their list, and reads them back. A snapshot has one manifest of data files, and one of deletes.

use apache_avro::types::Value;
use apache_avro::{Codec, Schema, Writer};
use bytes::Bytes;
use seamline_core::{Result, SqlState};

use super::layout::Layout;
use super::names::{METADATA, new_path, random_id, verify};
use super::table::{FORMAT_VERSION, Table, TableSnapshot};
use crate::damaged;
use crate::iceberg::manifest::{ADDED, DELETED, EXISTING, Manifest, Record, open};
use crate::storage::{Storage, url_of};

const ENTRY_SCHEMA: &str = include_str!("manifest_entry.avsc");
const LIST_SCHEMA: &str = include_str!("manifest_file.avsc");

/// Values in the specification's binary form, by field id.
pub type Bounds = Vec<(i32, Vec<u8>)>;

/// A data file, or a file of position deletes.
#[derive(Clone, Default)]
pub struct File {
    /// As the table's location is spelled.
    pub path: String,
    pub bytes: u64,
    pub rows: u64,
    /// The lower and the upper ones.
    pub bounds: [Bounds; 2],
    /// If it has deletes, the path of their data file.
    pub deletes_of: Option<String>,
}

/// A file in a manifest.
#[derive(Clone)]
pub struct Entry {
    pub file: File,
    /// `ADDED`, `EXISTING` or `DELETED`.
    pub status: i64,
    /// The snapshot that has added it, or deleted it.
    pub snapshot_id: i64,
    /// That of the snapshot that has added it.
    pub sequence: i64,
}

/// The live files of a snapshot that [`encode`] has written, as its successor inherits them.
pub fn read(storage: &dyn Storage, snapshot: &TableSnapshot) -> Result<Vec<Entry>> {
    let (list, mut entries) = (url_of(&snapshot.manifest_list)?, Vec::new());
    let read = |url: &str| storage.read(url).and_then(|contents| verify(url, &contents).map(|()| contents));
    for Manifest { url, .. } in &Manifest::list(&list, &read(&list)?)? {
        for value in open(url, &read(url)?)? {
            let entry = Record { url, value: &value.map_err(|error| damaged(url, error))? };
            let file = Record { url, value: entry.required(Record::get, "data_file")? };
            let bound = |value| {
                let pair = Record { url, value };
                let Value::Bytes(bytes) = pair.get("value")? else { return None };
                Some((pair.integer("key")? as i32, bytes.clone()))
            };
            let bounds = ["lower_bounds", "upper_bounds"].map(|it| file.items(it).iter().filter_map(bound).collect());
            if entry.required(Record::integer, "status")? != DELETED {
                entries.push(Entry {
                    file: File {
                        path: file.required(Record::text, "file_path")?.into(),
                        bytes: file.required(Record::size, "file_size_in_bytes")?,
                        rows: file.required(Record::size, "record_count")?,
                        bounds,
                        deletes_of: file.text("referenced_data_file").map(String::from),
                    },
                    status: EXISTING,
                    snapshot_id: entry.required(Record::integer, "snapshot_id")?,
                    sequence: entry.required(Record::integer, "sequence_number")?,
                });
            }
        }
    }
    Ok(entries)
}

/// The paths of the live files in any writer's manifest.
pub fn paths(url: &str, contents: &[u8]) -> Result<Vec<String>> {
    let mut paths = Vec::new();
    for value in open(url, contents)? {
        let entry = Record { url, value: &value.map_err(|error| damaged(url, error))? };
        if entry.required(Record::integer, "status")? != DELETED {
            let file = Record { url, value: entry.required(Record::get, "data_file")? };
            paths.push(file.required(Record::text, "file_path")?.into());
        }
    }
    Ok(paths)
}

/// The paths and contents of the manifests of a snapshot of the table's next commit. The last is their list.
pub fn encode(table: &Table, layout: &Layout, of: &TableSnapshot, entries: &[Entry]) -> Result<Vec<(String, Bytes)>> {
    let (snapshot_id, sequence, mut files, mut listed) = (of.snapshot_id, of.sequence_number, Vec::new(), Vec::new());
    let version = ("format-version", FORMAT_VERSION.to_string());
    for (content, has_deletes) in [("data", false), ("deletes", true)] {
        let own = Vec::from_iter(entries.iter().filter(|it| it.file.deletes_of.is_some() == has_deletes));
        if own.is_empty() {
            continue;
        }
        let header = [
            ("schema", layout.schema.to_string()),
            ("schema-id", layout.id().to_string()),
            ("partition-spec", "[]".into()),
            ("partition-spec-id", table.default_spec_id.to_string()),
            ("content", content.into()),
            version.clone(),
        ];
        let bytes = avro(ENTRY_SCHEMA, &header, own.iter().map(|it| record(it)))?;
        let path = new_path(table, METADATA, &bytes);
        let with = |status| own.iter().filter(move |it| it.status == status);
        let count = |status| Value::Int(with(status).count() as i32);
        let rows = |status| Value::Long(with(status).map(|it| it.file.rows as i64).sum());
        let oldest = with(EXISTING).map(|it| it.sequence).min().unwrap_or(sequence);
        listed.push(record_of([
            ("manifest_path", Value::String(path.clone())),
            ("manifest_length", Value::Long(bytes.len() as i64)),
            ("partition_spec_id", Value::Int(table.default_spec_id as i32)),
            ("content", Value::Int(has_deletes.into())),
            ("sequence_number", Value::Long(sequence)),
            ("min_sequence_number", Value::Long(oldest)),
            ("added_snapshot_id", Value::Long(snapshot_id)),
            ("added_files_count", count(ADDED)),
            ("existing_files_count", count(EXISTING)),
            ("deleted_files_count", count(DELETED)),
            ("added_rows_count", rows(ADDED)),
            ("existing_rows_count", rows(EXISTING)),
            ("deleted_rows_count", rows(DELETED)),
        ]));
        files.push((path, bytes));
    }
    let header = [
        ("snapshot-id", snapshot_id.to_string()),
        ("parent-snapshot-id", of.parent_snapshot_id.map_or("null".into(), |id| id.to_string())),
        ("sequence-number", sequence.to_string()),
        version,
    ];
    let list = avro(LIST_SCHEMA, &header, listed.into_iter())?;
    files.push((new_path(table, METADATA, &list), list));
    Ok(files)
}

fn record(Entry { file, status, snapshot_id, sequence }: &Entry) -> Value {
    let some = |value| Value::Union(1, Box::new(value));
    let pair = |(id, bytes): &(i32, Vec<u8>)| record_of([("key", Value::Int(*id)), ("value", bytes.clone().into())]);
    let [lower, upper] = file.bounds.each_ref().map(|bounds| some(Value::Array(bounds.iter().map(pair).collect())));
    let data_file = record_of([
        ("content", Value::Int(file.deletes_of.is_some().into())),
        ("file_path", Value::String(file.path.clone())),
        ("file_format", Value::String("PARQUET".into())),
        ("partition", record_of([])),
        ("record_count", Value::Long(file.rows as i64)),
        ("file_size_in_bytes", Value::Long(file.bytes as i64)),
        ("lower_bounds", lower),
        ("upper_bounds", upper),
        ("referenced_data_file", file.deletes_of.clone().into()),
    ]);
    record_of([
        ("status", Value::Int(*status as i32)),
        ("snapshot_id", some(Value::Long(*snapshot_id))),
        ("sequence_number", some(Value::Long(*sequence))),
        ("file_sequence_number", some(Value::Long(*sequence))),
        ("data_file", data_file),
    ])
}

fn record_of<const N: usize>(fields: [(&str, Value); N]) -> Value {
    Value::Record(fields.into_iter().map(|(name, value)| (name.into(), value)).collect())
}

/// An Avro file. Its header is written here, so that it has the schema's very text: readers need attributes that Avro doesn't define.
fn avro(schema: &str, header: &[(&str, String)], records: impl Iterator<Item = Value>) -> Result<Bytes> {
    let mut file = b"Obj\x01".to_vec();
    let own = [("avro.schema", schema), ("avro.codec", "deflate")];
    put_length(&mut file, own.len() + header.len());
    for text in own.into_iter().chain(header.iter().map(|(key, value)| (*key, &**value))).flat_map(<[&str; 2]>::from) {
        put_length(&mut file, text.len());
        file.extend(text.as_bytes());
    }
    put_length(&mut file, 0);
    let marker = (i128::from(random_id()) << 64 | i128::from(random_id())).to_le_bytes();
    file.extend(marker);
    let append = || {
        let schema = Schema::parse_str(schema)?;
        let mut writer = Writer::append_to_with_codec(&schema, file, Codec::Deflate(Default::default()), marker)?;
        writer.extend(records)?;
        writer.into_inner()
    };
    Ok(append().map_err(|error| SqlState::INTERNAL.error(format!("a manifest can't be encoded: {error}")))?.into())
}

/// As Avro's `long`: a zigzag varint.
fn put_length(out: &mut Vec<u8>, length: usize) {
    let mut rest = length << 1;
    while rest >= 0x80 {
        out.push(rest as u8 | 0x80);
        rest >>= 7;
    }
    out.push(rest as u8);
}
