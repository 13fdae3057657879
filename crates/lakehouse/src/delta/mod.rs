//! Delta Lake tables. `delta_kernel` replays the log, checks the table's protocol and decodes its deletion vectors.

mod engine;

use std::sync::Arc;

use delta_kernel::expressions::Scalar;
use delta_kernel::scan::StatsOptions;
use delta_kernel::scan::state::{DvInfo, ScanFile};
use delta_kernel::schema::{DataType, PrimitiveType, StructField, StructType};
use delta_kernel::table_features::ColumnMappingMode;
use roaring::RoaringTreemap;
use seamline_core::{Result, SqlState};

use self::engine::{Engine, from_kernel_url, to_kernel_url};
use crate::schema::{Column, Kind, Literal, Matching, Primitive, Schema};
use crate::snapshot::{DataFile, Snapshot, Table, Vector};
use crate::storage::{Storage, url_of};
use crate::{damaged, unsupported};

/// A version of the table in a folder, by default its latest.
pub fn snapshot(storage: Arc<dyn Storage>, folder: &str, version: Option<u64>) -> Result<Snapshot> {
    let folder = &url_of(folder.trim_end_matches('/'))?;
    let engine = Engine::new(storage);
    if engine.list(&format!("{folder}/_delta_log"))?.is_empty() {
        return Err(SqlState::MISSING.error(format!("\"{folder}\" is not a Delta Lake table: it has no _delta_log")));
    }
    let (root, failed) = (to_kernel_url(&format!("{folder}/"))?, |error| engine.explain(folder, error));
    let mut builder = delta_kernel::Snapshot::builder_for(&root);
    if let Some(version) = version {
        builder = builder.at_version(version);
    }
    let snapshot = builder.build(&engine).map_err(failed)?;
    let (fields, configuration) = (snapshot.schema(), snapshot.table_configuration());
    let mode = configuration.column_mapping_mode();
    let matching = if mode == ColumnMappingMode::Id { Matching::Ids } else { Matching::Names };
    let schema = Schema { columns: columns(&fields, mode, &mut 0), matching };
    let partitioning = configuration.logical_partition_columns().iter().map(|name| {
        let mut all = fields.fields().zip(&schema.columns);
        let found = all.find(|(field, _)| field.name().to_lowercase() == name.to_lowercase());
        found.ok_or_else(|| damaged(folder, format!("its schema lacks the partition column \"{name}\"")))
    });
    let partitioning = partitioning.collect::<Result<Vec<_>>>()?;

    // The kernel's transforms would parse each partition's value by its column's present type.
    let scan = snapshot.clone().scan_builder().with_stats(StatsOptions::none()).without_row_transforms();
    let scan = scan.build().map_err(failed)?;
    let mut files = Vec::new();
    for batch in scan.scan_metadata(&engine).map_err(failed)? {
        let added = batch.map_err(failed)?.visit_scan_files(Vec::new(), |all: &mut Vec<ScanFile>, file| all.push(file));
        for added in added.map_err(|error| failed(error.into()))? {
            let url = from_kernel_url(&root.join(&added.path).map_err(|error| damaged(folder, error))?)?;
            let partition = partitioning.iter().map(|(field, column)| {
                let is_its = |name: &String| name.to_lowercase() == column.stored_names[0].to_lowercase();
                let text = added.partition_values.iter().find(|(name, _)| is_its(name)).map(|(_, text)| &**text);
                Ok((column.id, partition_value(field, text).map_err(|error| damaged(&url, error.message))?))
            });
            let (partition, bytes) = (partition.collect::<Result<_>>()?, added.size.try_into().unwrap_or_default());
            let descriptor = || serde_json::to_string(&added.dv_info).expect("it has only strings and numbers");
            let vector =
                added.dv_info.has_vector().then(|| Vector::Delta { root: folder.clone(), descriptor: descriptor() });
            files.push(DataFile { vector, ..DataFile::new(url, bytes, partition) });
        }
    }
    files.sort_by(|one, other| one.url.cmp(&other.url));
    let description = format!("version {} of the Delta Lake table", snapshot.version());
    Ok(Snapshot { description, table: Table { schema: schema.into(), shared_deletes: Default::default() }, files })
}

/// The positions in a [`Vector::Delta`].
pub(crate) fn read_vector(storage: Arc<dyn Storage>, folder: &str, descriptor: &str) -> Result<RoaringTreemap> {
    let vector: DvInfo = serde_json::from_str(descriptor).map_err(|error| damaged(folder, error))?;
    let engine = Engine::new(storage);
    let positions = vector.get_row_indexes(&engine, &to_kernel_url(&format!("{folder}/"))?);
    let positions = positions.map_err(|error| engine.explain(folder, error))?.unwrap_or_default();
    if vector.cardinality().ok().flatten() != Some(positions.len() as u64) {
        return Err(damaged(folder, "a deletion vector has another number of rows than the log says"));
    }
    Ok(RoaringTreemap::from_iter(positions))
}

/// Unless files are read by field ids, the columns are numbered from the `last_id` on.
fn columns(fields: &StructType, mode: ColumnMappingMode, last_id: &mut i32) -> Vec<Column> {
    let column = |field: &StructField| {
        *last_id += 1;
        let mapped = field.column_mapping_id().filter(|_| mode == ColumnMappingMode::Id);
        Column {
            name: field.name().clone(),
            id: mapped.and_then(|id| id.try_into().ok()).unwrap_or(*last_id),
            stored_names: vec![field.physical_name(mode).into()],
            kind: kind(field.data_type(), mode, last_id),
            // A default only concerns writers.
            default: Literal::Null,
        }
    };
    fields.fields().map(column).collect()
}

fn kind(given: &DataType, mode: ColumnMappingMode, last_id: &mut i32) -> Kind {
    use PrimitiveType::*;
    let mut part = |given| Box::new(kind(given, mode, last_id));
    Kind::Primitive(match given {
        DataType::Array(array) => return Kind::List(part(&array.element_type)),
        DataType::Map(map) => return Kind::Map(part(&map.key_type), part(&map.value_type)),
        DataType::Struct(fields) => return Kind::Struct(columns(fields, mode, last_id)),
        DataType::Primitive(Void) => Primitive::Null,
        DataType::Primitive(Boolean) => Primitive::Boolean,
        DataType::Primitive(Byte | Short | Integer | Long) => Primitive::Integer,
        DataType::Primitive(Float) => Primitive::Float,
        DataType::Primitive(Double) => Primitive::Double,
        DataType::Primitive(Decimal(it)) => Primitive::Decimal { precision: it.precision(), scale: it.scale() as i8 },
        DataType::Primitive(Date) => Primitive::Date,
        DataType::Primitive(Timestamp) => Primitive::Timestamp { has_zone: true, has_nanos: false },
        DataType::Primitive(TimestampNtz) => Primitive::Timestamp { has_zone: false, has_nanos: false },
        DataType::Primitive(String) => Primitive::Text,
        DataType::Primitive(Binary) => Primitive::Bytes,
        DataType::Variant(_) => return Kind::Unsupported("variant".into()),
        other => return Kind::Unsupported(other.to_string()),
    })
}

/// An empty `text` is NULL, except in a column of strings, as Spark and `deltalake` read it.
fn partition_value(field: &StructField, text: Option<&str>) -> Result<Literal> {
    let primitive = field.data_type().as_primitive_opt().ok_or_else(|| unsupported("a nested partition column"))?;
    let scalar = match primitive.parse_scalar(text.unwrap_or_default()) {
        Ok(scalar) => scalar,
        Err(error) => {
            return widened(primitive, text.unwrap_or_default()).ok_or_else(|| SqlState::DATA_EXCEPTION.error(error));
        }
    };
    Ok(match scalar {
        Scalar::Null(_) if text.is_some() && *primitive == PrimitiveType::String => Literal::Text(String::new()),
        Scalar::Null(_) => Literal::Null,
        Scalar::Boolean(value) => Literal::Text(value.to_string()),
        Scalar::Byte(value) => Literal::Integer(value.into()),
        Scalar::Short(value) => Literal::Integer(value.into()),
        Scalar::Integer(value) | Scalar::Date(value) => Literal::Integer(value.into()),
        Scalar::Long(value) | Scalar::Timestamp(value) | Scalar::TimestampNtz(value) => Literal::Integer(value),
        Scalar::Float(value) => Literal::Float(value.into()),
        Scalar::Double(value) => Literal::Float(value),
        Scalar::Decimal(value) => Literal::Unscaled(value.bits()),
        Scalar::String(value) => Literal::Text(value),
        // Some writers give the bytes as they are, and others as escapes, and nothing tells which.
        _ => Literal::Unsupported(format!("a partition column of the type {primitive}")),
    })
}

/// A partition's value that was written before its column was widened to this type. Its `text` has stayed that of the earlier one.
fn widened(now: &PrimitiveType, text: &str) -> Option<Literal> {
    const MICROS_PER_DAY: i64 = 86_400_000_000;
    match now {
        PrimitiveType::TimestampNtz => match PrimitiveType::Date.parse_scalar(text).ok()? {
            Scalar::Date(days) => MICROS_PER_DAY.checked_mul(days.into()).map(Literal::Integer),
            _ => None,
        },
        // An integer reads as a decimal without a fraction.
        PrimitiveType::Decimal(now) => (1..=now.scale()).find_map(|added| {
            match PrimitiveType::decimal(now.precision() - added, now.scale() - added).ok()?.parse_scalar(text).ok()? {
                Scalar::Decimal(value) => Some(Literal::Unscaled(value.bits() * 10_i128.pow(added.into()))),
                _ => None,
            }
        }),
        _ => None,
    }
}
