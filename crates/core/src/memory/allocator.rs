//! An allocator that knows whose each byte is.
//!
//! A block that is allocated while a thread works for an account has a header, which points to that account's [`Balance`].
//! Whichever thread frees the block, and however much later, credits the same balance.
//!
//! All other blocks are the node's own, and have no header. The address tells the two apart: each allocation is aligned to
//! two headers' length, so a block that lies behind a header is aligned to just one.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::{self, NonNull};
use std::sync::atomic::AtomicIsize;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};

/// The bytes by which a thread's own counts may differ from the shared ones, so that it seldom writes to those.
const BATCH_BYTES: usize = 32 << 10;
/// What a balance holds on behalf of its [`Balance`]. It is far more than threads can have yet to post, so a balance comes
/// to 0 just once: when that and all of its blocks are gone.
const OPEN: isize = 1 << 60;

/// The bytes of all blocks in the process.
static LIVE_BYTES: AtomicIsize = AtomicIsize::new(0);

thread_local! {
    static THREAD: Counts = const {
        Counts { net: Cell::new(0), posted: Cell::new(0), batch: Cell::new(0), payer: Cell::new(None), owed: Cell::new(0) }
    };
    static ON_EXIT: PostOnExit = const { PostOnExit };
}

type Payer = Option<NonNull<AtomicIsize>>;

/// One thread's counts, in bytes.
struct Counts {
    /// What it has allocated, less what it has freed; and how much of that is in [`LIVE_BYTES`].
    net: Cell<isize>,
    posted: Cell<isize>,
    /// [`BATCH_BYTES`] while [`ON_EXIT`] is there to post the rest, and 0 before and after.
    batch: Cell<usize>,
    /// The balance that new blocks are charged to, and what has yet to be added to it.
    payer: Cell<Payer>,
    owed: Cell<isize>,
}

impl Counts {
    /// # Safety
    /// `payer` is this thread's, or that of a block that has been live until now.
    #[inline]
    unsafe fn count(&self, payer: Payer, bytes: isize) {
        self.net.set(self.net.get().wrapping_add(bytes));
        if self.net.get().wrapping_sub(self.posted.get()).unsigned_abs() >= self.batch.get() {
            self.post_live();
        }
        let Some(balance) = payer else { return };
        if payer != self.payer.get() {
            // SAFETY: the block's bytes have kept the balance above 0.
            return unsafe { add(balance, bytes) };
        }
        self.owed.set(self.owed.get() + bytes);
        if self.owed.get().unsigned_abs() >= BATCH_BYTES {
            self.post_owed();
        }
    }

    #[cold]
    fn post_live(&self) {
        LIVE_BYTES.fetch_add(self.net.get().wrapping_sub(self.posted.replace(self.net.get())), Relaxed);
        if self.batch.replace(BATCH_BYTES) == 0 && ON_EXIT.try_with(|_| ()).is_err() {
            self.batch.set(0);
        }
    }

    fn post_owed(&self) {
        if let Some(balance) = self.payer.get() {
            // SAFETY: `charging` borrows its `Balance`.
            unsafe { add(balance, self.owed.take()) };
        }
    }

    fn switch(&self, payer: Payer) -> Payer {
        self.post_owed();
        self.payer.replace(payer)
    }
}

struct PostOnExit;

impl Drop for PostOnExit {
    fn drop(&mut self) {
        THREAD.with(|thread| {
            thread.post_live();
            thread.batch.set(0);
        });
    }
}

/// The bytes of the live blocks that were allocated for one account. The count itself lives as long as they do.
pub(super) struct Balance(NonNull<AtomicIsize>);

// SAFETY: it only shares an atomic number.
unsafe impl Send for Balance {}
// SAFETY: the same.
unsafe impl Sync for Balance {}

impl Balance {
    pub fn new() -> Self {
        Self(NonNull::from(Box::leak(charging(None, || Box::new(AtomicIsize::new(OPEN))))))
    }

    pub fn bytes(&self) -> usize {
        // SAFETY: it is above 0 while `self` lives.
        (unsafe { self.0.as_ref() }.load(Relaxed) - OPEN).max(0) as usize
    }
}

impl Drop for Balance {
    fn drop(&mut self) {
        // SAFETY: it has been above 0 until now.
        unsafe { add(self.0, -OPEN) };
    }
}

/// Adds `bytes` to a balance, and frees the balance if that leaves it at 0.
///
/// # Safety
/// It has not come to 0 before.
unsafe fn add(balance: NonNull<AtomicIsize>, bytes: isize) {
    // SAFETY: as the caller promises. At 0, nothing else points to it.
    unsafe {
        if balance.as_ref().fetch_add(bytes, AcqRel) + bytes == 0 {
            drop(Box::from_raw(balance.as_ptr()));
        }
    }
}

/// Calls `work`, and charges the blocks that it allocates on this thread to `balance`, or else to the node.
pub(super) fn charging<T>(balance: Option<&Balance>, work: impl FnOnce() -> T) -> T {
    struct Restore(Payer);
    impl Drop for Restore {
        fn drop(&mut self) {
            THREAD.with(|thread| thread.switch(self.0));
        }
    }
    let _outer = Restore(THREAD.with(|thread| thread.switch(balance.map(|it| it.0))));
    work()
}

/// The bytes of all blocks in the process.
pub(super) fn live_bytes() -> usize {
    LIVE_BYTES.load(Relaxed).max(0) as usize
}

/// The bytes that this thread has allocated, less those that it has freed.
pub(super) fn thread_bytes() -> isize {
    THREAD.with(|thread| thread.net.get())
}

/// An allocator that keeps the ledger's counts. Unless it is the global one, all work measures as 0.
pub struct Counting<A>(pub A);

/// The length of the header of a block with this layout, if it has one.
#[inline]
fn header_bytes(layout: Layout) -> usize {
    layout.align().max(size_of::<Payer>())
}

/// The allocation around a block with this layout, of which `offset` bytes come before the block.
#[inline]
fn allocation(layout: Layout, offset: usize) -> Option<Layout> {
    Layout::from_size_align(layout.size() + offset, 2 * header_bytes(layout)).ok()
}

/// How far a live block lies behind the start of its allocation, and who pays for it.
///
/// # Safety
/// [`Counting`] has allocated it with this layout.
#[inline]
unsafe fn header_of(block: *mut u8, layout: Layout) -> (usize, Payer) {
    match block.addr() & header_bytes(layout) {
        0 => (0, None),
        // SAFETY: it has a header.
        offset => (offset, unsafe { block.sub(offset).cast::<Payer>().read() }),
    }
}

#[inline]
fn allocate(layout: Layout, allocate: impl FnOnce(Layout) -> *mut u8) -> *mut u8 {
    THREAD.with(|thread| {
        let payer = thread.payer.get();
        let offset = payer.map_or(0, |_| header_bytes(layout));
        let start = allocation(layout, offset).map_or(ptr::null_mut(), allocate);
        if start.is_null() {
            return start;
        }
        // SAFETY: the payer is this thread's, and the allocation has the space and the alignment for a header.
        unsafe {
            thread.count(payer, (layout.size() + offset) as isize);
            if payer.is_some() {
                start.cast::<Payer>().write(payer);
            }
            start.add(offset)
        }
    })
}

// SAFETY: each block lies inside an allocation of its own, which is passed back as it was made. Counting doesn't unwind.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Counting<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as the caller promises.
        allocate(layout, |outer| unsafe { self.0.alloc(outer) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as the caller promises.
        allocate(layout, |outer| unsafe { self.0.alloc_zeroed(outer) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as the caller promises. Its allocation was valid when it was made.
        unsafe {
            let (offset, payer) = header_of(block, layout);
            self.0.dealloc(block.sub(offset), allocation(layout, offset).unwrap_unchecked());
            THREAD.with(|thread| thread.count(payer, -((layout.size() + offset) as isize)));
        }
    }

    /// The block keeps its payer.
    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: as the caller promises. The header moves with the block, and the alignment stays.
        unsafe {
            let (offset, payer) = header_of(block, layout);
            let Some(outer) = allocation(Layout::from_size_align_unchecked(size, layout.align()), offset) else {
                return ptr::null_mut();
            };
            let start = self.0.realloc(block.sub(offset), allocation(layout, offset).unwrap_unchecked(), outer.size());
            if start.is_null() {
                return start;
            }
            THREAD.with(|thread| thread.count(payer, size as isize - layout.size() as isize));
            start.add(offset)
        }
    }
}

#[cfg(test)]
mod tests {
    use std::alloc::System;

    use super::*;

    #[global_allocator]
    static ALLOCATOR: Counting<System> = Counting(System);

    #[test]
    fn a_block_stays_with_its_payer_whichever_thread_grows_or_frees_it() {
        let (one, other) = (Balance::new(), Balance::new());
        let (mut block, mut of_node) = (charging(Some(&one), || vec![7u8; 1000]), vec![7u8; 1000]);
        assert_eq!(one.bytes(), 1008);
        std::thread::scope(|scope| {
            scope.spawn(|| charging(Some(&other), || [&mut block, &mut of_node].map(|it| it.reserve_exact(9000))));
        });
        assert_eq!((one.bytes(), other.bytes(), &block), (10_008, 0, &of_node));
        charging(Some(&other), || drop(block));
        assert_eq!((one.bytes(), other.bytes()), (0, 0));
    }

    #[test]
    fn blocks_keep_their_alignment_and_may_outlive_their_account() {
        #[repr(align(128))]
        struct Aligned(u8);
        let blocks = charging(Some(&Balance::new()), || (Box::new(Aligned(1)), Box::new(2u128), Box::new(3u8)));
        assert_eq!((ptr::from_ref(&*blocks.0).addr() % 128, ptr::from_ref(&*blocks.1).addr() % 16), (0, 0));
        assert_eq!((blocks.0.0, *blocks.1, *blocks.2), (1, 2, 3));
    }
}
