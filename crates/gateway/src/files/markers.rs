//! How a Delta Lake, Iceberg or Hudi table is told from plain files.
//!
//! Such a table keeps the files of its earlier versions, and only its log says which rows are live. Its folder has a *marker*:
//!
//! | format | marker |
//! | --- | --- |
//! | Delta Lake | `_delta_log/` |
//! | Iceberg | `metadata/`, with a file such as `v1.metadata.json` or a manifest |
//! | Hudi | `.hoodie/`; and in each partition, `.hoodie_partition_metadata` |
//!
//! Iceberg's `write.data.path` can put the files outside that folder. Then only their [footers](check_footer) tell.

use std::collections::BTreeMap;

use parquet::file::metadata::FileMetaData;
use seamline_core::{Result, SqlState};

use super::spark_commits::Logs;
use super::urls::{folders_of, name_of};

pub const DELTA_LOG: &str = "_delta_log";
pub const HUDI_LOG: &str = ".hoodie";
/// It may have the extension of the table's files.
pub const HUDI_PARTITION: &str = ".hoodie_partition_metadata";
pub const ICEBERG_METADATA: &str = "metadata";

const ADVICE: &str = "Load the table itself, with FORMAT delta or FORMAT iceberg";

/// The name of a table format, and its `FORMAT` in `COPY` if it has one.
type Format = (&'static str, Option<&'static str>);

/// What the names around some files show of their writers.
#[derive(Default)]
pub struct Markers {
    /// By URL, the folders that have a table's marker.
    tables: BTreeMap<String, Format>,
    pub logs: Logs,
}

impl Markers {
    /// Notes the markers that the URL of a file or a folder shows.
    pub fn note(&mut self, url: &str) {
        self.logs.note(url);
        for (folder, rest) in url.match_indices('/').map(|(at, _)| (&url[..at], &url[at + 1..])) {
            let format = match rest.split_once('/').unwrap_or((rest, "")) {
                (DELTA_LOG, _) => ("Delta Lake", Some("delta")),
                (name, _) if name == HUDI_LOG || name.starts_with(HUDI_PARTITION) => ("Hudi", None),
                (ICEBERG_METADATA, name) if is_icebergs_metadata(name) => ("Iceberg", Some("iceberg")),
                _ => continue,
            };
            self.tables.insert(folder.into(), format);
        }
    }

    /// Fails if a file is beneath a marker, or may be beneath one above the last of its folders that `is_visible`.
    pub fn check(&self, url: &str, is_visible: impl Fn(&str) -> bool) -> Result<()> {
        if let Some((folder, (format, option))) = folders_of(url).filter_map(|it| self.tables.get_key_value(it)).last()
        {
            let advice = match option {
                Some(option) => format!("Load its current rows with COPY ... FROM '{folder}' (FORMAT {option})"),
                None => "Export one snapshot to plain Parquet in another folder, with the table's own reader".into(),
            };
            return Err(SqlState::NOT_SUPPORTED.error(format!(
                "\"{folder}\" has the files of a table in {format} format, which include deleted and replaced rows. {advice}"
            )));
        }
        match folders_of(url).filter(|folder| is_visible(folder)).last() {
            Some(top) if may_be_cut_from_table(top, url) => Err(SqlState::NOT_SUPPORTED.error(format!(
                "\"{url}\" is named like a file of a Delta Lake, Iceberg or Hudi table, which may have deleted and replaced \
                 rows, and the folder above \"{top}\" would tell. If these are plain files, give --external the folder that has \
                 all partitions, or for a folder named \"data\" the one above it. {ADVICE}"
            ))),
            _ => Ok(()),
        }
    }
}

/// Fails if a Parquet file was written for an Iceberg table, wherever it lies.
///
/// Iceberg's Java library, and so Spark and Flink, put the table's schema into the footer. Other writers leave only what the format
/// needs: an id on each column, and a UUID in the name. Plain files may have either of those. Files of Protobuf or Thrift messages may
/// have both, but they name their model.
pub fn check_footer(url: &str, footer: &FileMetaData) -> Result<()> {
    let notes = || footer.key_value_metadata().into_iter().flatten();
    let is_of_messages =
        notes().any(|it| it.key == "writer.model.name" && matches!(it.value.as_deref(), Some("protobuf" | "thrift")));
    let has_ids = footer.schema().get_fields().iter().all(|column| column.get_basic_info().has_id());
    let sign = if notes().any(|it| it.key == "iceberg.schema") {
        "has an Iceberg schema"
    } else if has_ids && has_uuid(name_of(url)) && !is_of_messages {
        "has field ids, and a UUID in its name"
    } else {
        return Ok(());
    };
    Err(SqlState::NOT_SUPPORTED.error(format!(
        "\"{url}\" {sign}, like the files of a table in Iceberg format, which include deleted and replaced rows. {ADVICE}. If all \
         rows in these files are live, add the option PLAIN_FILES"
    )))
}

/// Whether a file in `metadata/` is named as Iceberg's are: `v1.metadata.json`, `00001-<uuid>.metadata.json`, a manifest list
/// `snap-1-0-<uuid>.avro`, a manifest `<uuid>-m0.avro`, or `version-hint.text`.
fn is_icebergs_metadata(name: &str) -> bool {
    let is_numbered = name.trim_start_matches('v').starts_with(|it: char| it.is_ascii_digit());
    let is_version = is_numbered && name.trim_end_matches(".gz").ends_with(".metadata.json");
    let is_manifest = name.ends_with(".avro") && has_uuid(name) && (name.starts_with("snap-") || name.contains("-m"));
    !name.contains('/') && (is_version || is_manifest || name == "version-hint.text")
}

/// Whether the `top` folder that can be seen, and the file at `url` beneath it, are named like the inside of a table: a partition such
/// as `day=1`, or Iceberg's `data`. All three formats put a UUID in each file's name. Iceberg's begin with two numbers, as in
/// `00000-0-<uuid>.parquet`, and lie in `data` or in its partitions.
fn may_be_cut_from_table(top: &str, url: &str) -> bool {
    let is_number = |part: &str| !part.is_empty() && part.bytes().all(|it| it.is_ascii_digit());
    let is_icebergs = matches!(Vec::from_iter(name_of(url).splitn(3, '-'))[..], [first, second, rest]
        if first.len() == 5 && is_number(first) && is_number(second) && has_uuid(rest));
    let has_only_partitions = folders_of(url).take_while(|it| *it != top).all(|it| name_of(it).contains('='));
    name_of(top).contains('=') && has_uuid(name_of(url)) || name_of(top) == "data" && is_icebergs && has_only_partitions
}

fn has_uuid(name: &str) -> bool {
    let fits =
        |(at, byte): (usize, &u8)| if [8, 13, 18, 23].contains(&at) { *byte == b'-' } else { byte.is_ascii_hexdigit() };
    name.as_bytes().windows(36).any(|window| window.iter().enumerate().all(fits))
}
