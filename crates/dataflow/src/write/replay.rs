//! What a database's log leaves out: the large values that an update didn't touch, and the rows that a truncation
//! removed.
//!
//! All of a table's [`Replay`](seamline_core::write::Replay)s come from one worker, in order. So that worker knows what any key held at any point of
//! a pass, once it has asked the owners what it held before.

use std::cell::LazyCell;

use arrow::array::{ArrayRef, UInt32Array};
use arrow::compute::take;
use seamline_core::{Changes, Result};
use seamline_store::{Cut, Key, Layout, Sorted, Trace, retry, sort};

use crate::Host;

/// One worker's puts to one table in one pass, at +1 to write a row and -1 to delete its key.
#[derive(Default)]
pub(super) struct Puts {
    pub parts: Vec<Changes>,
    /// The values that were not sent, by row and column, counting the rows of all parts.
    pub unchanged: Vec<(usize, usize)>,
}

impl Puts {
    /// Adds a part, with the values that it lacks.
    pub fn push(&mut self, rows: Changes, unchanged: impl Iterator<Item = (usize, usize)>) {
        let before = LazyCell::new(|| self.parts.iter().map(Changes::len).sum::<usize>());
        self.unchanged.extend(unchanged.map(|(row, column)| (*before + row, column)));
        self.parts.push(rows);
    }

    /// The deletions whose rows have the unchanged values.
    pub fn wanted(&self) -> Changes {
        Changes::concat(&self.parts).take(&self.unchanged.iter().map(|&(row, _)| row as u32 - 1).collect())
    }

    /// The rows with all their values, given the `stored` rows of the keys that were wanted.
    pub fn complete(&self, layout: &Layout, stored: &[Changes]) -> Changes {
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

/// The changes that leave `table` empty, unless its rows are too many for its readers to take in an epoch, or can't be read.
pub(super) async fn undo(host: &Host, table: &Trace) -> Result<Option<Sorted>> {
    if table.stored_rows() > host.tuning.vector_rows().min(table.rows_in(host.tuning.batch_bytes)) as u64 {
        return Ok(None);
    }
    let everything = Key::everything();
    let rows = match retry(|| table.page(&host.store, &everything, usize::MAX, Cut::Anywhere)).await {
        Err(error) if error.is_damage() => return Ok(None),
        page => page?.sorted(None),
    };
    Ok(Some(rows.reweighed(rows.changes().negated())))
}
