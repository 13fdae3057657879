//! Reading a block that was written before some of its arrangement's columns were added.
//!
//! Such a block is neither rewritten nor copied. It is paired with a second block, which has the missing value of each
//! added column in every row, and which all blocks of the arrangement share. Compaction writes those values out in time.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, new_null_array};

use super::{Block, Contents, Footer, PackedColumn, Size};
use crate::Layout;
use crate::layout::AddedColumns;
use crate::packed::Plane;

/// What stands in for the columns that one block lacks.
pub(super) struct Padding {
    lacking: Range<usize>,
    values: Block,
    /// What those values add to each row once it is unpacked.
    row_bytes: usize,
}

/// The missing values at their columns' indices, in `rows` rows or more.
///
/// A column of one value takes no bits for each row, so that of one row serves for any number. Only NULLs need a bitmap.
fn repeated(added: &AddedColumns, rows: usize) -> Block {
    let mut cache = added.cache.lock();
    if let Some(block) = cache.as_ref().and_then(|it| it.downcast_ref::<Block>()).filter(|it| it.rows() >= rows) {
        return block.clone();
    }
    let (rows, mut bytes) = (rows.next_power_of_two(), Vec::new());
    let unused = std::iter::repeat_n(Arc::new(BooleanArray::from(vec![false])) as ArrayRef, added.first);
    let pack = |value: ArrayRef| {
        let values = if value.is_null(0) { new_null_array(value.data_type(), rows) } else { value };
        PackedColumn::pack(&[values], 0, &mut bytes)
    };
    let footer = Footer {
        size: Size { rows: rows as u64, ..Size::default() },
        partitions: [(0, rows)].into_iter().collect(),
        columns: unused.chain(added.missing.iter().map(|value| value.repeat(1))).map(pack).collect(),
        weights: Plane::pack(&[1], None, &mut bytes),
    };
    let block = Block::seal(bytes, footer);
    *cache = Some(Box::new(block.clone()));
    block
}

impl Block {
    /// The same rows with all columns of `layout`, which is the one that they were written in or a later one.
    pub(crate) fn padded(self, layout: &Layout) -> Self {
        let columns = self.0.footer.columns.len();
        let count = layout.types().len().saturating_sub(columns);
        let Some(added) = layout.added().filter(|_| count > 0) else { return self };
        let (end, values) = (added.first + added.missing.len(), repeated(added, self.rows()));
        let padding = Padding { lacking: end - count..end, values, row_bytes: layout.padding_bytes(columns) };
        Self(self.0, Some(Arc::new(padding)))
    }

    /// The bytes that padding adds to each of its rows once they are unpacked.
    pub(super) fn padding_bytes(&self) -> usize {
        self.1.as_ref().map_or(0, |padding| padding.row_bytes)
    }

    /// Where a column's values lie, and its index there.
    #[inline]
    pub(super) fn source(&self, column: usize) -> (&Contents, usize) {
        match self.1.as_deref() {
            Some(Padding { lacking, values, .. }) if lacking.contains(&column) => (&values.0, column),
            // A table's hidden key stays its last column.
            Some(Padding { lacking, .. }) if column >= lacking.end => (&self.0, column - lacking.len()),
            _ => (&self.0, column),
        }
    }
}
