//! Numbering the distinct values of some columns, over many batches.

use std::borrow::Cow;

use seamline_core::Changes;
use seamline_core::plan::SortKey;

use super::groups::{Groups, Part};
use super::strings::StringIds;
use crate::Layout;
use crate::order::Column;

/// The keys so far, numbered from 0 as they came.
pub(crate) struct KeyNumbers {
    /// Each with the ids of its strings, if it has strings.
    columns: Vec<(SortKey, Option<StringIds>)>,
    groups: Groups,
}

impl KeyNumbers {
    /// For keys that are these `columns` of rows in this `layout`.
    pub fn new(layout: &Layout, columns: &[SortKey]) -> Self {
        use arrow::datatypes::DataType::{Binary, LargeBinary, Utf8};
        let ids =
            |by: SortKey| matches!(layout.types()[by.column], Utf8 | Binary | LargeBinary).then(StringIds::default);
        Self { columns: columns.iter().map(|&by| (by, ids(by))).collect(), groups: Groups::default() }
    }

    pub fn len(&self) -> usize {
        self.groups.len()
    }

    /// The number of each row's key. The rows that have a new key are added to `firsts`.
    pub fn of(&mut self, changes: &Changes, firsts: &mut Vec<u32>) -> Vec<u32> {
        let parts = self.parts(changes);
        self.groups.number(&parts, changes.len(), firsts)
    }

    /// Three parts for each column: its low half, the rest of a wide decimal, and whether it is NULL.
    fn parts<'a>(&mut self, changes: &'a Changes) -> Vec<Part<'a>> {
        let mut parts = Vec::new();
        for &mut (by, ref mut strings) in &mut self.columns {
            let values = &changes.columns[by.column];
            let mut halves = match strings {
                Some(strings) => [Some(strings.of(values).into()), None],
                None => {
                    let column = Column::new(&changes.columns, by);
                    let low = column.low_halves(changes.len());
                    let excess = |high: Vec<i64>| high.iter().zip(&*low).map(|(high, low)| high ^ low >> 63).collect();
                    let high = column.high_halves().map(excess);
                    [Some(low), high]
                }
            };
            let nulls = values.nulls().filter(|nulls| nulls.null_count() > 0);
            let is_null = nulls.map(|nulls| nulls.iter().map(|is_valid| i64::from(!is_valid)).collect::<Cow<_>>());
            if let Some(is_null) = &is_null {
                for half in halves.iter_mut().flatten() {
                    half.to_mut().iter_mut().zip(&**is_null).for_each(|(value, is_null)| *value &= is_null - 1);
                }
            }
            parts.extend(halves.into_iter().chain([is_null]));
        }
        parts
    }
}
