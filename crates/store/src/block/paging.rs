//! Has the disk start on the parts of a mapped block that are about to be read.
//!
//! A page fault reads one page, and its thread waits. A disk that is asked for many at once gives several times as many a
//! second, for less of the processor. So once the cache's files have outgrown memory, a reader first says all that it
//! *expects* to read, and then reads. Saying so costs a system call, which a thread spares itself while it finds all in
//! memory. Nothing here changes what is read.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use memmap2::{Advice, Mmap};

use super::{Block, Encoding};

/// Parts that lie this close are asked for together, as a request costs as much as several pages.
const GAP_BYTES: usize = 8 << 10;
/// The kernel cuts longer requests down to a device's own limit, which may be this low.
const REQUEST_BYTES: usize = 128 << 10;
/// A thread that has read this much from the disk goes on expecting to for a while.
const TELLING_SECTORS: i64 = 256;
const WHILE: Duration = Duration::from_secs(10);

/// Where some bytes lie in a mapped file.
#[derive(Clone)]
pub(crate) struct Paged {
    pub mapping: Arc<Mmap>,
    pub offset: usize,
}

impl Paged {
    /// Asks for some of those bytes, given in order.
    pub fn expect(&self, parts: impl IntoIterator<Item = Range<usize>>) {
        let mut parts = parts.into_iter().filter(|part| !part.is_empty()).peekable();
        while let Some(Range { start, mut end }) = parts.next() {
            while let Some(next) = parts.next_if(|next| (start..end + GAP_BYTES).contains(&next.start)) {
                end = end.max(next.end);
            }
            for start in (start..end).step_by(REQUEST_BYTES) {
                let _ =
                    self.mapping.advise_range(Advice::WillNeed, self.offset + start, REQUEST_BYTES.min(end - start));
            }
        }
    }
}

/// Whether any of these blocks is in a file, and this thread has lately had to read from the disk.
pub(crate) fn may_fault<'a>(blocks: impl IntoIterator<Item = &'a Block>) -> bool {
    thread_local!(static LAST: Cell<(i64, Option<Instant>)> = const { Cell::new((0, None)) });
    if blocks.into_iter().all(|block| block.0.paged.is_none()) {
        return false;
    }
    // SAFETY: all zeros is a valid `rusage`, and the call only fills it in.
    let usage = unsafe {
        let mut usage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_THREAD, &mut usage);
        usage
    };
    if usage.ru_inblock >= LAST.get().0 + TELLING_SECTORS {
        LAST.set((usage.ru_inblock, Some(Instant::now())));
    }
    LAST.get().1.is_some_and(|at| at.elapsed() < WHILE)
}

impl Block {
    /// Asks for some rows of a column; but of strings, only for where they lie.
    pub(crate) fn expect(&self, column: usize, rows: impl Iterator<Item = Range<usize>> + Clone) {
        let (Some(paged), column) = (&self.0.paged, &self.0.footer.columns[column]) else { return };
        if let Some(start) = column.validity {
            paged.expect(rows.clone().map(|rows| start + rows.start / 8..start + rows.end.div_ceil(8)));
        }
        let planes = match column.encoding {
            Encoding::Integers(plane) => [Some(plane), None],
            Encoding::Halves { high, low } => [Some(high), Some(low)],
            Encoding::Strings(planes) => [Some(planes.by_row()), None],
        };
        planes.into_iter().flatten().for_each(|plane| paged.expect(rows.clone().map(|rows| plane.place(rows))));
    }

    /// Asks for the strings themselves, if the column has any. This waits for what [`Self::expect`] asked for.
    pub(crate) fn expect_strings(&self, column: usize, rows: impl Iterator<Item = Range<usize>>) {
        if let (Some(paged), Encoding::Strings(planes)) = (&self.0.paged, &self.0.footer.columns[column].encoding) {
            paged.expect(planes.places(&self.0.bytes, rows));
        }
    }

    /// Asks for the weights of some rows.
    pub(crate) fn expect_weights(&self, rows: impl Iterator<Item = Range<usize>>) {
        let weights = self.0.footer.weights;
        if let Some(paged) = &self.0.paged {
            paged.expect(rows.map(|rows| weights.place(rows)));
        }
    }
}
