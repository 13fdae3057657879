//! Merges of a [truncated](crate::Truncator) arrangement drop the rows beyond each key's first fence.
//!
//! Nobody reads those rows, but changes keep adding them, and the retraction of a row that the scan has dropped never cancels.
//! The fence takes the highest running total of the weights, counted from itself:
//!
//! ```text
//!   row  row  fence  row  row  row  row              row  row  fence
//!    1    1     9    -1    1    1   -1       ->       1    1    10
//! ```
//!
//! So no running total of the key's weights falls, whatever the other runs hold, and the fence still outweighs what lies beyond it.
//!
//! > Every reader has the fences. Only scans add them, and a stage's scans end before the next stage reads its output. So no
//! > flow gets an earlier state, without a fence, by subtracting a backlog.

use arrow::array::{AsArray, BooleanArray};
use arrow::datatypes::Int16Type;
use seamline_core::Changes;

use crate::{Key, Layout, Mark, Page, Sorted};

/// How far the pages of one merge, taken in order, are known to lie beyond a fence. A large key spans many pages.
#[derive(Clone, Default)]
pub(super) struct Fenced {
    /// The end of the last key that had a fence.
    until: Option<Key>,
}

impl Fenced {
    /// Takes note of a page's fences, for the pages that follow it.
    pub fn pass(&mut self, layout: &Layout, page: &Page) {
        let wanted = [layout.key_columns(), vec![layout.types().len() - 1]].concat();
        let is_fence = |rows: &Changes| BooleanArray::from_iter(marks(rows).iter().map(|&it| it == Mark::Fence as i16));
        let fences = page.sorted_where(Some(&wanted), |rows| Some(is_fence(rows)));
        if let Some(last) = fences.len().checked_sub(1) {
            self.until = Some(fences.rows_by_key(layout).key(last).successor());
        }
    }

    /// The next page's `rows`, without those beyond a fence. If that was on an earlier page, the first row takes the weight.
    pub fn drop_rows(&self, layout: &Layout, rows: &Sorted) -> Sorted {
        let (by_key, marks) = (rows.rows_by_key(layout), marks(rows.changes()));
        let fenced_rows = self.until.clone().map_or(0, |until| by_key.within(&(Key::start_of(0)..until)).end);
        let (mut weights, mut end) = (rows.changes().weights.to_vec(), rows.len());
        for start in by_key.firsts().into_iter().rev().map(|row| row as usize) {
            if let Some(fence) = (start..end).find(|&row| row < fenced_rows || marks[row] == Mark::Fence as i16) {
                let (mut total, mut highest) = (0_i64, 0);
                for weight in &mut weights[fence..end] {
                    total = total.saturating_add(std::mem::take(weight));
                    highest = total.max(highest);
                }
                weights[fence] = highest;
            }
            end = start;
        }
        let is_kept = weights.iter().map(|&weight| weight != 0).collect();
        rows.reweighed(Changes { columns: rows.changes().columns.clone(), weights: weights.into() }).filter(&is_kept)
    }
}

fn marks(rows: &Changes) -> &[i16] {
    rows.columns.last().expect("a column of marks").as_primitive::<Int16Type>().values()
}
