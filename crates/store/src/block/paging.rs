//! Has the disk start on the parts of a mapped block that are about to be read.
//!
//! A page fault reads one page, and its thread waits. A disk that is asked for many at once gives several times as many a
//! second, for less of the processor. So once the cache's files have outgrown memory, a reader first says all that it
//! *expects* to read, and then reads. That too has a cost, which a thread spares itself while it finds all in
//! memory. Nothing here changes what is read.
//!
//! The kernel takes no note of use in a mapping that it may not read ahead in, so what a scan brings in would push out
//! the pages that every epoch needs. While lookups have to read from the disk, a scan therefore gives its pages back.

use std::cell::Cell;
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use memmap2::{Advice, Mmap};
use parking_lot::Mutex;

use super::{Block, Encoding};

// SAFETY: it only reads a constant.
static PAGE_BYTES: LazyLock<usize> = LazyLock::new(|| unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize);
/// The kernel cuts longer requests down to a device's own limit, which may be this low.
const REQUEST_BYTES: usize = 128 << 10;
/// A thread that has read this much from the disk goes on expecting to for a while.
const TELLING_SECTORS: i64 = 256;
const WHILE: Duration = Duration::from_secs(10);

/// Fewer pages in a row than this are worth no second call, and may be those of a short range that is often read.
const STREAK_PAGES: usize = 4;

/// When a lookup last had to read rows from the disk. Like the kernel's cache, that is a matter for the whole process.
static LAST_MISS: Mutex<Option<Instant>> = Mutex::new(None);

/// How a reader comes by rows.
#[derive(Clone, Copy)]
pub(crate) enum Visit {
    /// By their keys. It may soon be back.
    Lookup,
    /// In order, and once.
    Scan,
}

/// The parts of files that the disk was asked for.
#[derive(Default)]
pub(crate) struct Asked(Vec<(Arc<Mmap>, Range<usize>)>);

impl Asked {
    /// Says that they have been read.
    pub fn end(self, visit: Visit) {
        match visit {
            _ if self.0.is_empty() => {}
            Visit::Lookup => *LAST_MISS.lock() = Some(Instant::now()),
            Visit::Scan if LAST_MISS.lock().is_none_or(|at| at.elapsed() > WHILE) => {}
            Visit::Scan => {
                for (mapping, bytes) in self.0.into_iter().filter(|(_, it)| it.len() >= STREAK_PAGES * *PAGE_BYTES) {
                    let bytes = &mapping[bytes];
                    // SAFETY: they are pages of a file, which come back as they were if they are touched again.
                    unsafe { libc::madvise(bytes.as_ptr().cast_mut().cast(), bytes.len(), libc::MADV_PAGEOUT) };
                }
            }
        }
    }
}

/// Where some bytes lie in a mapped file.
pub(crate) struct Paged {
    mapping: Arc<Mmap>,
    bytes: Range<usize>,
}

impl Paged {
    pub fn new(mapping: Arc<Mmap>, bytes: Range<usize>) -> Self {
        Self { mapping, bytes }
    }

    /// Asks for those pages of some parts of the bytes that are not in memory. The parts should come in order.
    pub fn expect(&self, parts: impl IntoIterator<Item = Range<usize>>, asked: &mut Asked) {
        for bytes in self.absent(parts) {
            let _ = self.mapping.advise_range(Advice::WillNeed, bytes.start, bytes.len());
            asked.0.push((self.mapping.clone(), bytes));
        }
    }

    /// Where in the file those pages are. To ask for one that is there costs far more than to find out.
    fn absent(&self, parts: impl IntoIterator<Item = Range<usize>>) -> Vec<Range<usize>> {
        let (page_bytes, mut requests) = (*PAGE_BYTES, Vec::<Range<usize>>::new());
        let pages = |part: Range<usize>| {
            let [start, end] = [part.start, part.end].map(|at| self.bytes.start.saturating_add(at).min(self.bytes.end));
            start / page_bytes..end.div_ceil(page_bytes)
        };
        let wanted = Vec::from_iter(parts.into_iter().filter(|part| !part.is_empty()).map(pages));
        let Some(span) = wanted.iter().cloned().reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)) else {
            return requests;
        };
        let (mut flags, start) = (vec![0; span.len()], self.mapping[span.start * page_bytes..].as_ptr());
        // SAFETY: it reads none of the pages, and writes one flag for each. If it fails, they stay 0.
        unsafe { libc::mincore(start.cast_mut().cast(), span.len() * page_bytes, flags.as_mut_ptr()) };
        for page in wanted.into_iter().flatten() {
            if std::mem::replace(&mut flags[page - span.start], 1) & 1 == 0 {
                let (start, end) = (page * page_bytes, self.mapping.len().min((page + 1) * page_bytes));
                match requests.last_mut().filter(|last| last.end == start && last.len() < REQUEST_BYTES) {
                    Some(last) => last.end = end,
                    None => requests.push(start..end),
                }
            }
        }
        requests
    }
}

/// Whether any of these blocks is in a file, and this thread has lately had to read from the disk.
pub(crate) fn may_fault<'a>(blocks: impl IntoIterator<Item = &'a Block>) -> bool {
    thread_local!(static LAST: Cell<(i64, Option<Instant>)> = const { Cell::new((0, None)) });
    if blocks.into_iter().all(|block| !block.is_mapped()) {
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
    /// Whether its bytes are in a file.
    pub(crate) fn is_mapped(&self) -> bool {
        self.0.paged.is_some()
    }

    /// Asks for some rows of a column; but of strings, only for where they lie.
    pub(crate) fn expect(&self, column: usize, rows: impl Iterator<Item = Range<usize>> + Clone, asked: &mut Asked) {
        let (Some(paged), column) = (&self.0.paged, &self.0.footer.columns[column]) else { return };
        if let Some(start) = column.validity {
            paged.expect(rows.clone().map(|rows| start + rows.start / 8..start + rows.end.div_ceil(8)), asked);
        }
        let planes = match column.encoding {
            Encoding::Integers(plane) => [Some(plane), None],
            Encoding::Halves { high, low } => [Some(high), Some(low)],
            Encoding::Strings(planes) => [Some(planes.by_row()), None],
        };
        planes.into_iter().flatten().for_each(|plane| paged.expect(rows.clone().map(|rows| plane.place(rows)), asked));
    }

    /// Asks for the strings themselves, if the column has any. This waits for what [`Self::expect`] asked for.
    pub(crate) fn expect_strings(&self, column: usize, rows: impl Iterator<Item = Range<usize>>, asked: &mut Asked) {
        if let (Some(paged), Encoding::Strings(planes)) = (&self.0.paged, &self.0.footer.columns[column].encoding) {
            paged.expect(planes.places(&self.0.bytes, rows), asked);
        }
    }

    /// Asks for the weights of some rows.
    pub(crate) fn expect_weights(&self, rows: impl Iterator<Item = Range<usize>>, asked: &mut Asked) {
        let weights = self.0.footer.weights;
        if let Some(paged) = &self.0.paged {
            paged.expect(rows.map(|rows| weights.place(rows)), asked);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::fd::AsRawFd;

    use super::*;

    #[test]
    fn only_the_pages_of_the_parts_are_asked_for_even_at_the_ends_of_a_file() {
        let (page, mut file) = (*PAGE_BYTES, tempfile::tempfile().unwrap());
        file.write_all(&[1]).and_then(|()| file.set_len(9 * page as u64 + 10)).unwrap();
        // SAFETY: nobody else has the file.
        let paged = Paged::new(Arc::new(unsafe { Mmap::map(&file) }.unwrap()), page + 100..9 * page + 10);
        let absent =
            paged.absent([0..1, page..page, 3 * page - 101..3 * page, 3 * page..3 * page + 1, 8 * page - 95..9 * page]);
        assert_eq!(absent, [page..2 * page, 3 * page..5 * page, 9 * page..9 * page + 10]);
    }

    #[test]
    fn a_scan_gives_back_just_what_it_brought_in_and_only_while_lookups_miss() {
        // Beside the executable, as the temporary folder may be in memory.
        let mut file = tempfile::tempfile_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        let (all, half) = (0..128 * *PAGE_BYTES, 64 * *PAGE_BYTES);
        file.write_all(&vec![1; all.end]).and_then(|()| file.sync_all()).unwrap();
        // SAFETY: nobody else has the file, and the call only drops its pages from memory.
        let mapping = unsafe {
            libc::posix_fadvise(file.as_raw_fd(), 0, 0, libc::POSIX_FADV_DONTNEED);
            Mmap::map(&file).unwrap()
        };
        mapping.advise(Advice::Random).unwrap();
        let paged = Paged::new(Arc::new(mapping), all.clone());
        let bytes_absent_after = |visit, part: Range<usize>| {
            let mut asked = Asked::default();
            paged.expect([part.clone()], &mut asked);
            assert!(paged.mapping[part.clone()].iter().all(|&byte| byte == 1));
            asked.end(visit);
            paged.absent([part]).iter().map(Range::len).sum::<usize>()
        };
        assert_eq!(bytes_absent_after(Visit::Scan, 0..half / 2), 0);
        assert_eq!(bytes_absent_after(Visit::Lookup, half / 2..half), 0);
        assert!((1..=half).contains(&bytes_absent_after(Visit::Scan, all)));
        assert!(paged.absent(Some(0..half)).is_empty());
    }
}
