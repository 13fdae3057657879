//! What a database's log leaves out: the large values that an update didn't touch, and the rows that a truncation
//! removed.
//!
//! All of a table's [`Replay`]s come from one worker, in order. So that worker knows what any key held at any point of
//! the epoch, once it has asked the owners what it held before.

use arrow::array::{ArrayRef, UInt32Array};
use arrow::compute::take;
use seamline_core::write::Replay;
use seamline_core::{Changes, Result};
use seamline_store::{Cut, Key, Layout, Sorted, Store, Trace, sort};

const PAGE_BYTES: usize = 8 << 20;

/// One worker's puts to one table in one epoch, at +1 to write a row and -1 to delete its key.
#[derive(Default)]
pub(super) struct Puts {
    /// Whether the table is emptied before them.
    pub truncates: bool,
    pub parts: Vec<Changes>,
    /// As in a [`Replay`], counting the rows of all parts.
    pub unchanged: Vec<(usize, usize)>,
}

impl Puts {
    /// Makes way for the rows of `replay`, which must be the next part.
    pub fn prepare(&mut self, replay: &Replay) {
        if replay.truncates {
            *self = Self { truncates: true, ..Self::default() };
        }
        let before: usize = self.parts.iter().map(Changes::len).sum();
        self.unchanged.extend(replay.unchanged.iter().map(|&(row, column)| (before + row, column)));
    }

    /// The deletions whose rows have the unchanged values.
    pub fn wanted(&self) -> Changes {
        Changes::concat(&self.parts).take(&self.unchanged.iter().map(|&(row, _)| row as u32 - 1).collect())
    }

    /// The rows with all their values, given the `stored` rows of the keys that were wanted.
    pub fn complete(&self, layout: &Layout, stored: &[Changes]) -> Changes {
        let stored = if self.truncates { &[] } else { stored };
        let rows = Changes::concat(stored.iter().chain(&self.parts));
        let first: usize = stored.iter().map(Changes::len).sum();

        let (mut previous, mut is_last) = (vec![None; rows.len()], vec![false; rows.len()]);
        for same_key in sort(&vec![0u16; rows.len()], &rows.columns, layout.key(), &[]).groups() {
            same_key.windows(2).for_each(|pair| previous[pair[1] as usize] = Some(pair[0] as usize));
            is_last[same_key[same_key.len() - 1] as usize] = true;
        }
        let (mut weights, mut origins) = (rows.weights.to_vec(), vec![None::<Vec<u32>>; rows.columns.len()]);
        for &(row, column) in &self.unchanged {
            let origins = origins[column].get_or_insert_with(|| (0..rows.len() as u32).collect());
            match previous[first + row - 1].filter(|&old| weights[old] > 0) {
                Some(old) => origins[first + row] = origins[old],
                // The old row was rejected, and its successor can't be made up.
                None => weights[first + row] = -1,
            }
        }
        // A row that is updated over and over would otherwise have its large values copied each time.
        let mut is_needed = vec![true; rows.len()];
        self.unchanged.iter().for_each(|&(row, _)| is_needed[first + row] = is_last[first + row]);
        let needed = Vec::from_iter((first..rows.len()).filter(|&row| is_needed[row]));
        let fill = |(column, origins): (&ArrayRef, Option<Vec<u32>>)| {
            let origins = needed.iter().map(|&row| origins.as_ref().map_or(row as u32, |origins| origins[row]));
            take(column, &UInt32Array::from_iter_values(origins), None).expect("rows in range")
        };
        let columns = rows.columns.iter().zip(origins).map(fill).collect();
        Changes { columns, weights: needed.iter().map(|&row| weights[row]).collect() }
    }
}

/// The changes that leave `table` empty.
pub(super) async fn undo(store: &Store, table: &Trace) -> Result<Vec<Sorted>> {
    let (mut changes, mut rest) = (Vec::new(), Key::everything());
    while rest.start < rest.end {
        let page = table.page(store, &rest, table.rows_in(PAGE_BYTES), Cut::Anywhere).await?;
        let rows = page.sorted(None);
        changes.push(Sorted::in_partitions(table.layout(), rows.partitions(), &rows.changes().negated()));
        rest.start = page.end;
    }
    Ok(changes)
}
