//! The Julian calendar, in which Spark before 3.0, and later ones in their `LEGACY` mode, write the days before 1582-10-15.
//!
//! Such a file's footer says so. Its values become those with the same date and time of day in the Gregorian calendar, as in Spark.
//! Before 1900 a timestamp's time of day also depends on the offsets of the writer's zone in Java's old tables, so it is refused unless
//! that zone was UTC. Hive marks its Julian dates too.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Date32Type, Int64Type, TimeUnit};
use parquet::basic::Type as PhysicalType;
use parquet::file::metadata::FileMetaData;
use seamline_core::{Result, SqlState};

use super::convert::Decode;

/// 1582-10-15 and 1900-01-01, in days since 1970.
const FIRST_GREGORIAN_DAY: i64 = -141_427;
const FIRST_DAY_OF_1900: i64 = -25_567;
const HIVE_IS_GREGORIAN: &str = "writer.date.proleptic";

/// What corrects the dates and timestamps of a leaf of this type, if the file has them in the Julian calendar.
pub fn decoder(file: &FileMetaData, stored_as: PhysicalType) -> Option<Decode> {
    let noted =
        |key: &str| Some(file.key_value_metadata()?.iter().find(|it| it.key == key)?.value.as_deref().unwrap_or(""));
    if stored_as == PhysicalType::INT32 && noted(HIVE_IS_GREGORIAN) == Some("false") {
        return Some(gregorian::<false>);
    }
    let note = |key: &str| noted(&format!("org.apache.spark.{key}"));
    let (first_gregorian_release, flag) = match stored_as {
        PhysicalType::INT32 | PhysicalType::INT64 => ([3, 0], "legacyDateTime"),
        PhysicalType::INT96 => ([3, 1], "legacyINT96"),
        _ => return None,
    };
    let is_julian = match note("version") {
        Some(version) => version.split('.').map(|it| it.parse().unwrap_or(0)).lt(first_gregorian_release),
        // The oldest releases note only their schema.
        None => note("sql.parquet.row.metadata").is_some(),
    };
    let is_in_utc = matches!(note("timeZone"), Some("UTC" | "Etc/UTC" | "GMT" | "Etc/GMT" | "Z" | "+00:00"));
    (is_julian || note(flag).is_some()).then_some(if is_in_utc { gregorian::<true> } else { gregorian::<false> })
}

/// Timestamps without a zone came to Spark later, and are never Julian.
fn gregorian<const IS_IN_UTC: bool>(values: &ArrayRef) -> Result<ArrayRef> {
    let ticks_per_day = match values.data_type() {
        DataType::Date32 => {
            let corrected = |day: i32| day.saturating_add(correction(day.into()) as i32);
            return Ok(Arc::new(values.as_primitive::<Date32Type>().unary::<_, Date32Type>(corrected)));
        }
        DataType::Timestamp(TimeUnit::Millisecond, Some(_)) => 86_400_000,
        DataType::Timestamp(TimeUnit::Microsecond, Some(_)) => 86_400_000_000,
        _ => return Ok(values.clone()),
    };
    let corrected = |ticks: i64| {
        match ticks.div_euclid(ticks_per_day) {
        day if IS_IN_UTC || day >= FIRST_DAY_OF_1900 => Ok(ticks.saturating_add(correction(day) * ticks_per_day)),
        _ => Err(SqlState::NOT_SUPPORTED.error(
            "a timestamp before 1900 is in Spark's legacy calendar, and depends on its writer's time zone; have Spark write the file \
             again, with spark.sql.parquet.datetimeRebaseModeInWrite and int96RebaseModeInWrite set to CORRECTED",
        )),
    }
    };
    let ticks = cast(values, &DataType::Int64)?.as_primitive::<Int64Type>().try_unary::<_, Int64Type, _>(corrected)?;
    Ok(cast(&ticks, values.data_type())?)
}

/// The days to add to a Julian `day`. The calendars agree in the third century, and part by the leap days that only the Julian one has.
fn correction(day: i64) -> i64 {
    // Years begin in March here, so that a leap day is a year's last.
    const MARCH_OF_YEAR_0: i64 = -719_470;
    let year = (4 * (day - MARCH_OF_YEAR_0) + 3).div_euclid(1461);
    if day < FIRST_GREGORIAN_DAY { 2 - year.div_euclid(100) + year.div_euclid(400) } else { 0 }
}
