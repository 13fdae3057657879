//! A thread's cache of the small blocks that it has just freed, in front of the allocator, like glibc's tcache.
//!
//! mimalloc hands out all other free blocks of a page before one that was just freed. In a heap of gigabytes those have long left
//! the processor's caches, so a short-lived block costs a cache miss. Here the last block to be freed is the first to be reused.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use mimalloc::MiMalloc;

use crate::resident::{POOL, before_allocating};

/// The largest block that is cached, in bytes.
const MAX_BLOCK_BYTES: usize = 512;
/// The bytes between two size classes, and their least alignment.
const STEP_BYTES: usize = 16;
const CLASSES: usize = MAX_BLOCK_BYTES / STEP_BYTES;
/// The most blocks that a thread keeps of each class. All classes together then hold 264 KiB.
const MAX_BLOCKS: u32 = 32;

thread_local! {
    static CACHE: Cache = const {
        Cache {
            lists: [const { FreeList { first: Cell::new(ptr::null_mut()), len: Cell::new(0) } }; CLASSES],
            max_blocks: Cell::new(0),
        }
    };
    static ON_EXIT: EmptyOnExit = const { EmptyOnExit };
}

struct Cache {
    lists: [FreeList; CLASSES],
    /// [`MAX_BLOCKS`] while [`ON_EXIT`] is there to empty the lists, and 0 before and after.
    max_blocks: Cell<u32>,
}

/// Free blocks of one class. Each begins with the address of the next.
struct FreeList {
    first: Cell<*mut u8>,
    len: Cell<u32>,
}

impl FreeList {
    #[inline]
    fn pop(&self) -> Option<*mut u8> {
        let block = Some(self.first.get()).filter(|block| !block.is_null())?;
        // SAFETY: `push` has written an address there, and nothing else has the block.
        self.first.set(unsafe { block.cast::<*mut u8>().read() });
        self.len.set(self.len.get() - 1);
        Some(block)
    }

    /// # Safety
    /// `block` is of this list's class, and no longer in use.
    #[inline]
    unsafe fn push(&self, block: *mut u8) {
        // SAFETY: every class has the size and the alignment for an address.
        unsafe { block.cast::<*mut u8>().write(self.first.replace(block)) };
        self.len.set(self.len.get() + 1);
    }
}

struct EmptyOnExit;

impl Drop for EmptyOnExit {
    fn drop(&mut self) {
        CACHE.with(|cache| cache.max_blocks.set(0));
        empty();
    }
}

/// Gives the calling thread's cached blocks back to the allocator, as each may keep a whole page resident.
pub fn empty() {
    for class in (0..CLASSES).map(Class) {
        while let Some(block) = CACHE.with(|cache| cache.lists[class.0].pop()) {
            // SAFETY: it was allocated with its class's layout.
            unsafe { MiMalloc.dealloc(block, class.layout()) };
        }
    }
}

/// A size of block. Those that are a power of two are aligned to their size, and so serve any alignment.
#[derive(Clone, Copy, PartialEq)]
struct Class(usize);

impl Class {
    #[inline]
    fn of(layout: Layout) -> Option<Self> {
        let (size, align) = (layout.size(), layout.align());
        let size = if align <= STEP_BYTES { size } else { size.max(align).next_power_of_two() };
        Some(size.wrapping_sub(1) / STEP_BYTES).filter(|&index| index < CLASSES).map(Self)
    }

    #[inline]
    fn layout(self) -> Layout {
        let size = (self.0 + 1) * STEP_BYTES;
        // SAFETY: the alignment is a power of two, and the size is small.
        unsafe { Layout::from_size_align_unchecked(size, if size.is_power_of_two() { size } else { STEP_BYTES }) }
    }
}

/// A block from the [`POOL`], or else the layout to ask mimalloc for.
#[inline]
fn from_pool(mut layout: Layout) -> Result<*mut u8, Layout> {
    if POOL.serves(layout.size()) {
        match POOL.take(layout) {
            Ok(block) => return Ok(block.as_ptr()),
            Err(rounded) => layout = rounded,
        }
    }
    before_allocating(layout.size());
    Err(layout)
}

/// mimalloc, behind each thread's cache.
pub struct ThreadCache;

// SAFETY: a block's layout decides its class, whose own layout covers it. mimalloc sees only that one, both ways;
// but for a block of the pool, which may be larger than its layout. mimalloc finds a block's size by its address.
unsafe impl GlobalAlloc for ThreadCache {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = Class::of(layout);
        let cached = class.and_then(|class| CACHE.with(|cache| cache.lists[class.0].pop()));
        cached.unwrap_or_else(|| match from_pool(class.map_or(layout, Class::layout)) {
            Ok(block) => block,
            // SAFETY: as the caller promises.
            Err(layout) => unsafe { MiMalloc.alloc(layout) },
        })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as the caller promises.
        unsafe {
            let block = match Class::of(layout).map_or_else(|| from_pool(layout), |_| Ok(self.alloc(layout))) {
                Ok(block) => block,
                Err(layout) => return MiMalloc.alloc_zeroed(layout),
            };
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as the caller promises.
        unsafe {
            let Some(class) = Class::of(layout) else {
                return if POOL.serves(layout.size()) { POOL.put(block) } else { MiMalloc.dealloc(block, layout) };
            };
            CACHE.with(|cache| {
                if cache.lists[class.0].len.get() < cache.max_blocks.get() {
                    return cache.lists[class.0].push(block);
                }
                MiMalloc.dealloc(block, class.layout());
                if cache.max_blocks.replace(MAX_BLOCKS) == 0 && ON_EXIT.try_with(|_| ()).is_err() {
                    cache.max_blocks.set(0);
                }
            });
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: as the caller promises.
        unsafe {
            let resized = Layout::from_size_align_unchecked(size, layout.align());
            match (Class::of(layout), Class::of(resized)) {
                (None, None) if !POOL.serves(size) || size < layout.size() => {
                    before_allocating(size);
                    MiMalloc.realloc(block, layout, size)
                }
                (old @ Some(_), new) if old == new => block,
                _ => {
                    let moved = self.alloc(resized);
                    if !moved.is_null() {
                        ptr::copy_nonoverlapping(block, moved, layout.size().min(size));
                        self.dealloc(block, layout);
                    }
                    moved
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_keep_their_alignment_and_their_bytes_through_every_class() {
        for align in (0..11).map(|power| 1 << power) {
            let layout = |size| Layout::from_size_align(size, align).unwrap();
            // SAFETY: each block is passed back with the layout that it has by then.
            unsafe {
                for size in 1..2 * MAX_BLOCK_BYTES {
                    let block = ThreadCache.alloc_zeroed(layout(size));
                    assert_eq!(std::slice::from_raw_parts(block, size), vec![0; size]);
                    block.write_bytes(7, size);
                    let grown = ThreadCache.realloc(block, layout(size), size + 9);
                    assert_eq!(std::slice::from_raw_parts(grown, size), vec![7; size]);
                    assert_eq!((block.addr() % align, grown.addr() % align), (0, 0));
                    ThreadCache.dealloc(grown, layout(size + 9));
                }
            }
        }
    }

    #[test]
    fn a_thread_keeps_a_bounded_number_of_blocks_whoever_allocated_them() {
        let blocks = std::thread::spawn(|| vec![Box::new([1u8; 100]); 1000]).join().unwrap();
        let kept = || CACHE.with(|cache| cache.lists[100 / STEP_BYTES].len.get());
        drop(blocks);
        assert_eq!(kept(), MAX_BLOCKS);
        empty();
        assert_eq!(kept(), 0);
    }
}
