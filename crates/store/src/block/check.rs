//! Whether some bytes are a block that can be read without a panic. Checksums catch damage; this catches a writer's bug.
//!
//! The footer is checked whenever a block is opened, at a cost that doesn't grow with its rows. Its strings are checked
//! once, as it comes from the bucket.

use arrow::datatypes::DataType;
use seamline_core::{Result, SqlState};

use super::{Block, Encoding, Footer, PackedColumn};

impl Footer {
    /// Whether all that it points to lies within `len` bytes.
    pub(super) fn fits(&self, len: usize) -> bool {
        let Ok(rows) = u32::try_from(self.size.rows).map(|rows| rows as usize) else { return false };
        let column_fits = |PackedColumn { data_type, validity, encoding }: &PackedColumn| {
            let is_string = matches!(data_type, DataType::Utf8 | DataType::Binary | DataType::LargeBinary);
            validity.is_none_or(|start| start.saturating_add(rows.div_ceil(8)) <= len)
                && match encoding {
                    Encoding::Integers(plane) => !is_string && plane.fits(rows, len),
                    Encoding::Halves { high, low } => {
                        !is_string && is_wide(data_type) && high.fits(rows, len) && low.fits(rows, len)
                    }
                    Encoding::Strings(planes) => is_string && planes.fits(rows, len),
                }
        };
        self.partitions.is_sorted_by(|before, after| before.0 < after.0 && before.1 < after.1)
            && self.partitions.first().is_none_or(|&(_, end)| end > 0)
            && self.partitions.last().map_or(0, |&(_, end)| end) == rows
            && self.weights.fits(rows, len)
            && self.columns.iter().all(column_fits)
    }
}

fn is_wide(data_type: &DataType) -> bool {
    *data_type != DataType::Boolean && data_type.primitive_width().is_none_or(|width| width > 8)
}

impl Block {
    /// The types of its columns.
    pub fn types(&self) -> impl Iterator<Item = &DataType> {
        self.0.footer.columns.iter().map(|column| &column.data_type)
    }

    /// Fails unless each string lies within it, and all text is UTF-8.
    pub fn check_strings(&self) -> Result<()> {
        let is_sound = |PackedColumn { data_type, encoding, .. }: &PackedColumn| match encoding {
            Encoding::Strings(planes) => planes.of(self.bytes()).is_sound(self.rows(), *data_type == DataType::Utf8),
            _ => true,
        };
        let are_sound = self.0.footer.columns.iter().all(is_sound);
        if are_sound { Ok(()) } else { Err(SqlState::CORRUPT.error("a block's strings are malformed")) }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Int64Array, StringArray};
    use seamline_core::Changes;

    use super::*;
    use crate::{Layout, Sorted};

    #[test]
    fn with_any_one_byte_changed_a_block_is_refused_or_can_be_read() {
        let layout = Layout::new(vec![DataType::Int64, DataType::Utf8], &[0], &[]);
        let columns: Vec<ArrayRef> = vec![
            Arc::new(Int64Array::from(vec![Some(5), None, Some(900)])),
            Arc::new(StringArray::from(vec![Some("größer"), Some("a"), None])),
        ];
        let block = Block::pack(&Sorted::new(&layout, &Changes { columns, weights: vec![1, -1, 2].into() }, 2));
        let mut read = 0;
        for (at, byte) in (0..block.bytes().len()).flat_map(|at| (0..=u8::MAX).map(move |byte| (at, byte))) {
            let mut bytes = block.bytes().to_vec();
            bytes[at] = byte;
            if let Ok(changed) = Block::open(bytes.into())
                && changed.types().eq(layout.types())
                && changed.check_strings().is_ok()
            {
                read += Block::merge(&layout, &[changed]).len();
            }
        }
        assert!(read > 0);
    }
}
