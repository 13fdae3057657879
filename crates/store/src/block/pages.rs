//! A block that is stored as *pages*, so that a lookup reads and verifies about 4 KiB of it, and a scan still gets one large block.
//!
//! ```text
//!   page 0 | page 1 | ... | the block's own footer | pieces | the length of those (3 bytes) | version (1 byte)
//! ```
//!
//! Each page is an ordinary block of some adjacent rows. It is not packed again: it has a slice of each of the block's packed columns,
//! and begins at a multiple of eight rows, where those slices begin at whole bytes. So the block is put together again by copying, and
//! only one footer is read for that. The list of *pieces* says where each slice goes.

use std::ops::Range;

use bytes::Bytes;

use super::{Block, Encoding, FOOTER_LENGTH_BITS, Footer, PackedColumn, Size};

/// The version with which a block in pages ends.
pub(super) const VERSION: u32 = 1;
/// The place of a piece that is only a page's. No block in pages is as long.
const NOWHERE: u16 = u16::MAX;

/// How blocks are cut into pages.
#[derive(Clone, Copy, Debug)]
pub struct Paging {
    /// About the bytes of rows in a page.
    pub page_bytes: usize,
    /// The most that pages add to a block, as a share of it. Each has a footer, and the entries of dictionaries that it uses.
    pub max_overhead: f64,
}

impl Default for Paging {
    fn default() -> Self {
        Self { page_bytes: 3840, max_overhead: 0.125 }
    }
}

impl Paging {
    /// The most that pages add to a block of so many `bytes`.
    pub(crate) fn overhead_bytes(self, bytes: usize) -> usize {
        (bytes as f64 * self.max_overhead) as usize
    }
}

/// The stored form of a block in pages.
pub(crate) struct Paged {
    pub bytes: Vec<u8>,
    /// The first row of each page, and its bytes among those.
    pub pages: Vec<(usize, Range<usize>)>,
}

impl Block {
    /// The block in two pages or more, unless it is too small or too large for that, or they would take too much room.
    pub(crate) fn paged(&self, paging: Paging) -> Option<Paged> {
        let len = Some(self.bytes().len()).filter(|&len| len < NOWHERE.into())?;
        let (max_overhead, footer_bytes) = (paging.overhead_bytes(len), len - self.footer_start());
        let most = (len / paging.page_bytes).min(self.rows() / 8).min(max_overhead / (footer_bytes * 3 / 2));
        let counts = std::iter::successors(Some(most), |count| Some(count / 2)).take_while(|&count| count > 1);
        let paged = counts.map(|count| self.in_pages(count)).find(|it| it.bytes.len() <= len + max_overhead)?;
        // It would lack an entry of a dictionary that no row has.
        (put_together(&paged.bytes)? == self.bytes()).then_some(paged)
    }

    /// Where the spare bytes before its footer begin.
    fn footer_start(&self) -> usize {
        let (rest, end) = self.bytes().split_last_chunk().expect("a footer");
        rest.len() - (u32::from_le_bytes(*end) % (1 << FOOTER_LENGTH_BITS)) as usize - 8
    }

    fn in_pages(&self, count: usize) -> Paged {
        let (whole, step) = (&self.bytes()[..], self.rows().div_ceil(count).next_multiple_of(8));
        let mut bytes = Vec::with_capacity(whole.len() + Paging::default().overhead_bytes(whole.len()));
        let (mut pages, mut pieces) = (Vec::new(), vec![whole.len()]);
        for first in (0..self.rows()).step_by(step) {
            let start = bytes.len();
            let footer = self.cut(first..self.rows().min(first + step), &mut |piece: Range<usize>| {
                let place = bytes.len() - start;
                pieces.extend([piece.start, piece.len()].into_iter().filter(|_| !piece.is_empty()));
                bytes.extend_from_slice(&whole[piece]);
                place
            });
            let end = bytes.len();
            bytes = footer.append_to(bytes);
            pieces.extend([NOWHERE.into(), bytes.len() - end]);
            pages.push((first, start..bytes.len()));
        }
        pieces.extend([self.footer_start(), whole.len() - self.footer_start()]);
        bytes.extend_from_slice(&whole[self.footer_start()..]);
        bytes.extend(pieces.iter().flat_map(|&number| (number as u16).to_le_bytes()));
        bytes.extend((VERSION << FOOTER_LENGTH_BITS | (2 * pieces.len()) as u32).to_le_bytes());
        Paged { bytes, pages }
    }

    /// The footer of a page of some `rows`. `copy` appends some of the block's bytes to the page, and says where they then begin.
    fn cut(&self, rows: Range<usize>, copy: &mut impl FnMut(Range<usize>) -> usize) -> Footer {
        let (whole, weights) = (&self.0.footer, self.weights());
        let cut_column = |PackedColumn { data_type, validity, encoding }: &PackedColumn| PackedColumn {
            data_type: data_type.clone(),
            validity: validity.map(|start| copy(start + rows.start / 8..start + rows.end.div_ceil(8))),
            encoding: match encoding {
                Encoding::Integers(plane) => Encoding::Integers(plane.cut(&rows, copy)),
                Encoding::Halves { high, low } => {
                    Encoding::Halves { low: low.cut(&rows, copy), high: high.cut(&rows, copy) }
                }
                Encoding::Strings(planes) => Encoding::Strings(planes.cut(self.bytes(), &rows, copy)),
            },
        };
        let columns = whole.columns.iter().map(cut_column).collect();
        let retractions = match whole.size.retractions {
            0 => 0,
            _ => rows.clone().filter(|&row| weights.get(row) < 0).count() as u64,
        };
        let net_rows = rows.clone().map(|row| weights.get(row)).fold(0, i64::wrapping_add);
        let unpacked_bytes = (whole.size.unpacked_bytes * rows.len() as u64).div_ceil(whole.size.rows);
        let partitions = self.partitions().filter(|(_, own)| own.start < rows.end && own.end > rows.start);
        Footer {
            size: Size { rows: rows.len() as u64, unpacked_bytes, net_rows, retractions, ..whole.size },
            partitions: partitions.map(|(partition, own)| (partition, own.end.min(rows.end) - rows.start)).collect(),
            columns,
            weights: whole.weights.cut(&rows, copy),
        }
    }
}

/// The bytes of the block that is `stored` in pages, unless those are malformed.
pub(super) fn put_together(stored: &[u8]) -> Option<Bytes> {
    let (rest, end) = stored.split_last_chunk()?;
    let len = (u32::from_le_bytes(*end) % (1 << FOOTER_LENGTH_BITS)) as usize;
    let (mut rest, pieces) = rest.split_at(rest.len().checked_sub(len)?);
    let (len, pieces) = pieces.as_chunks().0.split_first()?;
    let mut whole = vec![0; u16::from_le_bytes(*len).into()];
    for [place, len] in pieces.as_chunks().0.iter().map(|piece: &[_; 2]| piece.map(u16::from_le_bytes)) {
        let piece = rest.split_off(..len.into())?;
        if place != NOWHERE {
            whole.get_mut(place.into()..)?.get_mut(..len.into())?.copy_from_slice(piece);
        }
    }
    Some(whole.into())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Decimal128Array, Int64Array, StringArray};
    use rand::prelude::*;
    use seamline_core::Changes;

    use super::*;
    use crate::{Layout, Sorted};

    #[test]
    fn each_page_is_a_block_of_its_rows_and_damaged_pieces_are_refused_without_a_panic() {
        let rng = &mut StdRng::seed_from_u64(0);
        for rows in [401, 600, 777] {
            let text = |of: &mut dyn FnMut(i64) -> Option<String>| Arc::new(StringArray::from_iter((0..rows).map(of)));
            let columns: Vec<ArrayRef> = vec![
                text(&mut |row| Some(format!("a key that several rows have: {}", row / 3))),
                text(&mut |row| (row % 5 > 0).then(|| format!("ü{:x}", rng.random::<u128>() >> (row % 60)))),
                text(&mut |row| (row % 11 > 0).then(|| format!("label {}", rng.random_range(0..5)))),
                Arc::new(Int64Array::from_iter(
                    (0..rows).map(|row| (row % 7 > 0).then(|| rng.random_range(-9..9) * 10)),
                )),
                Arc::new(Decimal128Array::from_iter_values((0..rows).map(|row| i128::from(row) << 60))),
                Arc::new(Int64Array::from_value(4, rows as usize)),
            ];
            let layout = Layout::new(columns.iter().map(|it| it.data_type().clone()).collect(), &[0], &[]);
            let weights = (0..rows).map(|row| [1, -1, 3][row as usize % 3]).collect();
            let sorted = Sorted::new(&layout, &Changes { columns, weights }, 5);
            let Paged { bytes, pages } = Block::pack(&sorted).paged(Paging::default()).unwrap();
            for (first, place) in pages {
                let page = Block::open(Bytes::copy_from_slice(&bytes[place])).unwrap();
                page.check_strings().unwrap();
                let (own, read) =
                    (sorted.slice(first..first + page.rows()), Block::merge(&layout, std::slice::from_ref(&page)));
                assert_eq!((read.partitions(), read.changes()), (own.partitions(), own.changes()));
                let (size, packed) = (page.size(), Block::pack(&own).size());
                assert_eq!((size.net_rows, size.retractions), (packed.net_rows, packed.retractions));
            }
            assert_eq!(
                Block::merge(&layout, &[Block::open(bytes.clone().into()).unwrap()]).changes(),
                sorted.changes()
            );
            let is_refused = |at: &usize| {
                let mut damaged = bytes.clone();
                damaged[*at] ^= 0x81;
                Block::open(damaged.into()).is_err()
            };
            assert!((bytes.len() - 400..bytes.len()).filter(is_refused).count() > 0);
        }
    }
}
