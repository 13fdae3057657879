//! Reading a block that was written before some of its arrangement's columns were added.
//!
//! Such a block is neither rewritten nor copied. It is paired with a second block, which has the missing value of each
//! added column in every row, and which all blocks of the arrangement share. Compaction writes those values out in time.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray};
use seamline_core::Changes;

use super::{Block, Contents};
use crate::layout::AddedColumns;
use crate::{Layout, Sorted};

/// What stands in for the columns that one block lacks.
pub(super) struct Padding {
    lacking: Range<usize>,
    values: Block,
}

/// The missing values at their columns' indices, in `rows` rows or more.
fn repeated(added: &AddedColumns, rows: usize) -> Block {
    let mut cache = added.cache.lock();
    if let Some(block) = cache.as_ref().and_then(|it| it.downcast_ref::<Block>()).filter(|it| it.rows() >= rows) {
        return block.clone();
    }
    let rows = rows.next_power_of_two();
    let unused = vec![Arc::new(BooleanArray::from(vec![false; rows])) as ArrayRef; added.first];
    let columns = unused.into_iter().chain(added.missing.iter().map(|value| value.repeat(rows))).collect();
    let block = Block::pack(&Sorted::trusted(vec![0; rows], Changes { columns, weights: vec![1; rows].into() }));
    *cache = Some(Box::new(block.clone()));
    block
}

impl Block {
    /// The same rows with all columns of `layout`, which is the one that they were written in or a later one.
    pub(crate) fn padded(self, layout: &Layout) -> Self {
        let count = layout.types().len().saturating_sub(self.0.footer.columns.len());
        let Some(added) = layout.added().filter(|_| count > 0) else { return self };
        let (end, values) = (added.first + added.missing.len(), repeated(added, self.rows()));
        Self(self.0, Some(Arc::new(Padding { lacking: end - count..end, values })))
    }

    /// Where a column's values lie, and its index there.
    #[inline]
    pub(super) fn source(&self, column: usize) -> (&Contents, usize) {
        match self.1.as_deref() {
            Some(Padding { lacking, values }) if lacking.contains(&column) => (&values.0, column),
            // A table's hidden key stays its last column.
            Some(Padding { lacking, .. }) if column >= lacking.end => (&self.0, column - lacking.len()),
            _ => (&self.0, column),
        }
    }
}
