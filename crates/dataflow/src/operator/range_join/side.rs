//! A batch of one input's rows, in a form that can be searched by key, level and low end.

use std::ops::Range;

use arrow::array::AsArray;
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::Int64Type;
use seamline_core::Changes;
use seamline_store::{Found, Layout};

/// Rows of one input, in its order, none with a NULL in its key or range.
pub struct Side {
    /// Without their levels.
    pub rows: Changes,
    pub low: ScalarBuffer<i64>,
    pub high: ScalarBuffer<i64>,
    pub levels: Vec<Level>,
}

/// The rows of a [`Side`] that have one key and one level.
pub struct Level {
    /// An index into the keys that are being joined.
    pub key: u32,
    pub level: i64,
    pub rows: Range<usize>,
}

impl Side {
    pub fn new(Found { changes, keys }: &Found, [low, high]: [usize; 2]) -> Self {
        let integers = |column: usize| changes.columns[column].as_primitive::<Int64Type>().values().clone();
        let (of_rows, mut levels) = (integers(changes.columns.len() - 1), Vec::<Level>::new());
        for (row, (&key, &level)) in keys.iter().zip(&of_rows).enumerate() {
            match levels.last_mut().filter(|last| (last.key, last.level) == (key, level)) {
                Some(last) => last.rows.end += 1,
                None => levels.push(Level { key, level, rows: row..row + 1 }),
            }
        }
        Self { rows: without_level(changes), low: integers(low), high: integers(high), levels }
    }

    pub fn levels_of(&self, key: u32) -> &[Level] {
        let from = &self.levels[self.levels.partition_point(|level| level.key < key)..];
        &from[..from.iter().take_while(|level| level.key == key).count()]
    }

    pub fn rows_of(&self, key: u32) -> Range<usize> {
        let levels = self.levels_of(key);
        levels.first().zip(levels.last()).map_or(0..0, |(first, last)| first.rows.start..last.rows.end)
    }

    pub fn has_strings(&self) -> bool {
        self.rows.columns.iter().any(|column| column.data_type().primitive_width().is_none())
    }
}

/// The columns in which a NULL matches nothing. A level is NULL if an end of the range is.
pub fn required(layout: &Layout) -> Vec<usize> {
    [layout.key_columns(), vec![layout.types().len() - 1]].concat()
}

pub fn without_level(rows: &Changes) -> Changes {
    rows.project(&Vec::from_iter(0..rows.columns.len() - 1))
}
