//! A bounded pool of freed large blocks, for a worker that is too short of memory to let the allocator keep any.
//!
//! Such a worker [gives each page back](crate::resident) as it is freed. But a scan frees and allocates buffers of the same few sizes
//! all the time, and would then pay a page fault for every 4 KiB that it touches. The allocator can keep freed memory only by age, and
//! mixes small blocks into it. This pool keeps whole blocks, up to a number of bytes.

use std::alloc::Layout;
use std::ptr::{self, NonNull};
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// The smallest block that is kept, in bytes. Smaller ones share pages, which seldom become empty.
const MIN_BLOCK_BYTES: usize = 16 << 10;
/// The size classes from one power of two to the next, as the allocator has them.
const CLASSES_PER_DOUBLING: usize = 4;
/// They reach 14 MiB.
const CLASSES: usize = 10 * CLASSES_PER_DOUBLING;

/// Free blocks by size class. Nobody waits for its lock, as a thread of a low priority may hold that for any time.
pub struct BlockPool {
    max_bytes: AtomicUsize,
    lists: Mutex<Lists>,
}

struct Lists {
    /// For each class, the block that was freed last. Each begins with the address of the next.
    firsts: [*mut u8; CLASSES],
    /// For each class, the number of the last request for it. The class that has gone longest without one is evicted first.
    asked_at: [u64; CLASSES],
    requests: u64,
    bytes: usize,
}

// SAFETY: a free block belongs to no thread.
unsafe impl Send for Lists {}

/// The least size of a block in a class.
fn class_bytes(class: usize) -> usize {
    let step = (MIN_BLOCK_BYTES / CLASSES_PER_DOUBLING) << (class / CLASSES_PER_DOUBLING);
    step * (CLASSES_PER_DOUBLING + class % CLASSES_PER_DOUBLING)
}

/// The class of a block that has so many `bytes`, which may be beyond the last.
fn class_of(bytes: usize) -> Option<usize> {
    let doublings = (bytes / MIN_BLOCK_BYTES).checked_ilog2()? as usize;
    let steps = bytes / ((MIN_BLOCK_BYTES / CLASSES_PER_DOUBLING) << doublings);
    Some(doublings * CLASSES_PER_DOUBLING + steps - CLASSES_PER_DOUBLING)
}

impl BlockPool {
    /// One that keeps nothing yet.
    pub const fn new() -> Self {
        let lists = Lists { firsts: [ptr::null_mut(); CLASSES], asked_at: [0; CLASSES], requests: 0, bytes: 0 };
        Self { max_bytes: AtomicUsize::new(0), lists: Mutex::new(lists) }
    }

    /// Sets its bound, and frees what no longer fits, unless another thread is at it.
    pub fn resize(&self, max_bytes: usize) {
        self.max_bytes.store(max_bytes, Relaxed);
        self.evict_beyond(max_bytes);
    }

    /// Whether it may have or take a block of about so many `bytes`. None may fill over a quarter of it.
    #[inline]
    pub fn serves(&self, bytes: usize) -> bool {
        bytes > MIN_BLOCK_BYTES && bytes <= class_bytes(CLASSES - 1).min(self.max_bytes.load(Relaxed) / 4)
    }

    /// A block for a `layout` whose size it serves; or else the layout to allocate, so that the new block will serve the next
    /// such request.
    pub fn take(&self, layout: Layout) -> Result<NonNull<u8>, Layout> {
        let class = class_of(layout.size() - 1).expect("a size that is served") + 1;
        let block = self.lists.try_lock().ok().and_then(|mut lists| {
            lists.requests += 1;
            lists.asked_at[class] = lists.requests;
            let fits = |first: *mut u8| !first.is_null() && first.addr().is_multiple_of(layout.align());
            let class = (class..CLASSES).take(CLASSES_PER_DOUBLING / 2).find(|&class| fits(lists.firsts[class]))?;
            lists.pop(class)
        });
        block.ok_or(Layout::from_size_align(class_bytes(class), layout.align()).unwrap_or(layout))
    }

    /// Keeps a `block`, or else frees it.
    ///
    /// # Safety
    /// It is mimalloc's, and no longer in use.
    pub unsafe fn put(&self, block: *mut u8) {
        // SAFETY: as the caller promises.
        let class = class_of(unsafe { libmimalloc_sys::mi_usable_size(block.cast()) });
        let class = class.filter(|&class| class < CLASSES);
        let Some((class, mut lists)) = class.zip(self.lists.try_lock().ok()) else {
            // SAFETY: the same.
            return unsafe { libmimalloc_sys::mi_free(block.cast()) };
        };
        // SAFETY: it has the size and the alignment for an address.
        unsafe { block.cast::<*mut u8>().write(lists.firsts[class]) };
        (lists.firsts[class], lists.bytes) = (block, lists.bytes + class_bytes(class));
        drop(lists);
        self.evict_beyond(self.max_bytes.load(Relaxed));
    }

    /// A free may make a system call, so the lock isn't held for it.
    fn evict_beyond(&self, max_bytes: usize) {
        let victim = || {
            let mut lists = self.lists.try_lock().ok().filter(|lists| lists.bytes > max_bytes)?;
            let held = (0..CLASSES).filter(|&class| !lists.firsts[class].is_null());
            let class = held.min_by_key(|&class| lists.asked_at[class])?;
            lists.pop(class)
        };
        while let Some(block) = victim() {
            // SAFETY: it is mimalloc's, and no longer in a list.
            unsafe { libmimalloc_sys::mi_free(block.as_ptr().cast()) };
        }
    }
}

impl Lists {
    fn pop(&mut self, class: usize) -> Option<NonNull<u8>> {
        let block = NonNull::new(self.firsts[class])?;
        // SAFETY: `put` has written an address there, and nothing else has the block.
        (self.firsts[class], self.bytes) = (unsafe { block.cast::<*mut u8>().read() }, self.bytes - class_bytes(class));
        Some(block)
    }
}

#[cfg(test)]
mod tests {
    use libmimalloc_sys::{mi_malloc_aligned, mi_usable_size};

    use super::*;

    const MAX_BYTES: usize = 8 << 20;

    /// A block of so many `bytes`, and whether the pool had it.
    fn allocate(pool: &BlockPool, bytes: usize) -> (*mut u8, bool) {
        assert!(pool.serves(bytes));
        let taken = pool.take(Layout::from_size_align(bytes, 8).unwrap());
        // SAFETY: the alignment is a power of two, and the block is mimalloc's either way.
        unsafe {
            let block = taken.map_or_else(|it| mi_malloc_aligned(it.size(), it.align()).cast(), NonNull::as_ptr);
            assert!(mi_usable_size(block.cast()) >= bytes);
            (block, taken.is_ok())
        }
    }

    /// Allocates `count` blocks and frees them again. Returns how many the pool had.
    fn cycle(pool: &BlockPool, bytes: usize, count: usize) -> usize {
        let blocks = Vec::from_iter((0..count).map(|_| allocate(pool, bytes)));
        // SAFETY: nothing else has them.
        blocks.iter().for_each(|&(block, _)| unsafe { pool.put(block) });
        blocks.iter().filter(|(_, was_kept)| *was_kept).count()
    }

    #[test]
    fn a_freed_block_of_any_size_serves_the_next_request_for_that_size() {
        let pool = BlockPool::new();
        assert!(!pool.serves(1 << 20));
        pool.resize(MAX_BYTES);
        for bytes in (0..28).flat_map(|class| [class_bytes(class) + 1, class_bytes(class + 1)]) {
            cycle(&pool, bytes, 1);
            assert_eq!(cycle(&pool, bytes, 1), 1, "{bytes} bytes");
        }
    }

    #[test]
    fn it_keeps_to_its_bound_and_sizes_that_are_no_longer_asked_for_go_first() {
        let (pool, held) = (BlockPool::new(), |pool: &BlockPool| pool.lists.lock().unwrap().bytes);
        pool.resize(MAX_BYTES);
        cycle(&pool, 1 << 20, 20);
        assert_eq!(held(&pool), MAX_BYTES);
        cycle(&pool, 32 << 10, 100);
        assert_eq!((cycle(&pool, 32 << 10, 100), cycle(&pool, 1 << 20, 20)), (100, 4));
        pool.resize(0);
        assert_eq!(held(&pool), 0);
    }
}
