//! The values that folders named `column=value` give to the files beneath them, as Hive lays those out.

use arrow::array::{ArrayRef, UInt32Array};
use arrow::compute::take;
use percent_encoding::percent_decode_str;
use seamline_core::Result;
use seamline_sql::{Target, Zone};

use super::records::malformed;

/// What Hive writes for NULL in a folder's name.
const NULL_PARTITION: &str = "__HIVE_DEFAULT_PARTITION__";

/// By the place of a column in the target. A value that is not of its type is an error only if the file lacks that column.
#[derive(Default)]
pub struct Partitions(Vec<Option<Result<ArrayRef>>>);

impl From<Vec<Option<Result<ArrayRef>>>> for Partitions {
    fn from(values: Vec<Option<Result<ArrayRef>>>) -> Self {
        Self(values)
    }
}

impl Partitions {
    /// Those of the file at `url`. The innermost folder counts, with the column's name in any case that is no other column's.
    pub fn of(url: &str, target: &Target, zone: Zone) -> Self {
        let folders = Vec::from_iter(url.rsplit('/').skip(1).filter_map(|folder| folder.split_once('=')));
        let values = target.columns.iter().zip(target.types()).map(|(&column, ty)| {
            let is_alike = |other: &str| target.relation.is_meant(&target.relation.columns[column].name, other);
            let (_, value) = folders
                .iter()
                .find(|(name, _)| is_alike(name) || is_alike(&percent_decode_str(name).decode_utf8_lossy()))?;
            Some(percent_decode_str(value).decode_utf8().map_err(malformed).and_then(|value| {
                ty.parse_in(zone, [Some(&*value).filter(|it| *it != NULL_PARTITION)]).map_err(|it| it.1)
            }))
        });
        Self(values.collect())
    }

    pub fn has(&self, place: usize) -> bool {
        self.0.get(place).is_some_and(Option::is_some)
    }

    /// So many values for a column that the data lacks: its folder's, or else its default. None if it has neither.
    pub fn or_default(&self, target: &Target, place: usize, rows: usize) -> Result<Option<ArrayRef>> {
        match self.0.get(place) {
            Some(Some(value)) => Ok(Some(take(&value.clone()?, &UInt32Array::from(vec![0; rows]), None)?)),
            _ => target.fallback(place, rows),
        }
    }

    /// About the bytes that those take for each row, if the data lacks the columns at these `places`.
    pub fn row_bytes(&self, target: &Target, places: impl Iterator<Item = usize>) -> usize {
        let values = places.filter_map(|place| self.or_default(target, place, 1).ok()?);
        values.map(|value| value.to_data().get_slice_memory_size().unwrap_or_default()).sum()
    }
}
