//! The memory that clients' statements may hold: expressions being evaluated, results, cursors, prepared statements.
//!
//! All share one pool for the process, and get `53200` when it is full. An expression's memory is measured rather than
//! estimated: the allocator counts each thread's bytes, and [`metered`] work reserves its growth at each checkpoint.
//! Views never draw on the pool, as a row must fail or not by itself alone. Their expressions are [`limited`] one by one.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::cancel::Cancel;
use crate::{Result, SqlState};

/// The bytes of each reservation that are not counted, so that small statements work even when the pool is full.
const FREE_BYTES: usize = 256 << 10;

static POOL_BYTES: AtomicUsize = AtomicUsize::new(usize::MAX);
static RESERVED_BYTES: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    /// The bytes that this thread has allocated, less those that it has freed.
    static ALLOCATED: Cell<isize> = const { Cell::new(0) };
}

/// Sets the size of the pool. Until then it has no limit.
pub fn limit_statements(bytes: usize) {
    POOL_BYTES.store(bytes, Relaxed);
}

/// A share of the pool, until it is dropped.
#[derive(Default)]
pub struct Reservation(usize);

impl Reservation {
    /// For memory that is needed while a statement runs.
    pub fn new(bytes: usize) -> Result<Self> {
        let mut reservation = Self::default();
        reservation.resize(bytes).map(|()| reservation)
    }

    /// For memory that a session keeps between statements. Each byte counts, as it may keep any number of things, and
    /// a quarter of the pool is left to the statements that run.
    pub fn kept(bytes: usize) -> Result<Self> {
        let mut reservation = Self::default();
        reservation.set(bytes, POOL_BYTES.load(Relaxed) / 4 * 3).map(|()| reservation)
    }

    /// Makes it cover `bytes`. If that fails, it stays as it was.
    pub fn resize(&mut self, bytes: usize) -> Result<()> {
        self.set(bytes.saturating_sub(FREE_BYTES), POOL_BYTES.load(Relaxed))
    }

    fn set(&mut self, wanted: usize, limit: usize) -> Result<()> {
        let resized = |reserved: usize| (reserved - self.0).checked_add(wanted).filter(|&all| all <= limit);
        if wanted != self.0 && RESERVED_BYTES.fetch_update(Relaxed, Relaxed, resized).is_err() {
            return Err(SqlState::OUT_OF_MEMORY.error(format!(
                "out of memory: values, results, cursors and prepared statements share {} MiB on this worker",
                POOL_BYTES.load(Relaxed) >> 20
            )));
        }
        self.0 = wanted;
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        if self.0 > 0 {
            RESERVED_BYTES.fetch_sub(self.0, Relaxed);
        }
    }
}

/// Calls `work`, and returns also the bytes that it has allocated and not freed.
pub fn measured<T>(work: impl FnOnce() -> T) -> (T, usize) {
    let (before, result) = (ALLOCATED.get(), work());
    (result, growth_since(before))
}

fn growth_since(before: isize) -> usize {
    ALLOCATED.get().wrapping_sub(before).max(0) as usize
}

/// Calls `work`, and cancels it if the pool can't cover what it has allocated and what it announces next.
pub fn metered<T>(work: impl FnOnce() -> T) -> Result<T> {
    let (before, reservation) = (ALLOCATED.get(), Mutex::new(Reservation::default()));
    let reserve = move |next: usize| {
        reservation.lock().expect("no panic while resizing").resize(growth_since(before).saturating_add(next))
    };
    Cancel::when(reserve).call(work)
}

/// Calls `work`, and cancels it if what it has allocated and what it announces next come to over `max_bytes`.
pub fn limited<T>(max_bytes: usize, work: impl FnOnce() -> T) -> Option<T> {
    let before = ALLOCATED.get();
    let check = move |next: usize| match growth_since(before).saturating_add(next) <= max_bytes {
        true => Ok(()),
        false => Err(SqlState::OUT_OF_MEMORY.error("out of memory")),
    };
    Cancel::when(check).call(work).ok()
}

/// An allocator that counts each thread's bytes. Unless it is the global one, all work measures as 0.
pub struct Counting<A>(pub A);

#[inline]
fn count(bytes: isize) {
    ALLOCATED.set(ALLOCATED.get().wrapping_add(bytes));
}

// SAFETY: each call is passed on unchanged, and counting neither allocates nor unwinds.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Counting<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        // SAFETY: as the caller promises.
        unsafe { self.0.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        // SAFETY: as the caller promises.
        unsafe { self.0.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        // SAFETY: as the caller promises.
        unsafe { self.0.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        count(size as isize - layout.size() as isize);
        // SAFETY: as the caller promises.
        unsafe { self.0.realloc(block, layout, size) }
    }
}
