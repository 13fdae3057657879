//! Keeps a worker's resident size within its `--memory`, by shrinking the cache and giving freed memory back to the system.
//!
//! A thread watches that size by the clock. But the process can grow by all its memory before a crowded machine runs that thread
//! again. So whoever allocates a large block [looks too](before_allocating), and the growth between two looks has a bound in bytes.

use std::cell::Cell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::Thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use seamline_core::memory::{self, Holder};
use seamline_store::Store;

use crate::block_pool::BlockPool;

/// How long the allocator keeps freed memory for reuse: about an epoch, after which it goes back to the system.
const PURGE_DELAY: Duration = Duration::from_secs(1);
/// The same while the process is far below its memory. A backfill's next stage then reuses what the last has freed, where the
/// kernel would clear each page again.
const AMPLE_PURGE_DELAY: Duration = Duration::from_secs(15);
/// The least that the allocator gives back at once, in KiB, unless the process is far below its memory: the smallest of its pages.
/// By default it waits for a whole huge page to be free. A few cached blocks in each would keep most of the heap resident.
const MIN_PURGE_KIB: i64 = 64;
/// By then freed memory has gone back, as the allocator keeps whole pages four times as long as parts of them.
const PURGED_WITHIN: Duration = Duration::from_secs(5);
/// Memory that the cache leaves alone. A few batches under way take this much on a worker of any size, and sooner than
/// what the cache gives up can go back to the system.
const BURST_BYTES: u64 = 192 << 20;
/// The least `--memory` at which transparent huge pages are used. They round each thread's heap up, by some 100 MiB in all,
/// which on a smaller worker is most of what the cache could have.
const MIN_BYTES_FOR_HUGE_PAGES: u64 = 1 << 30;
const WATCH_EVERY: Duration = Duration::from_millis(20);
/// More than a process grows by in that time, at 50 GB a second. One that is further below its marks is watched less often.
const MAX_GROWTH_BYTES: u64 = 1 << 30;
const MAX_PERIODS_UNWATCHED: u64 = 10;
/// The smallest block that counts towards the next look, in bytes. Smaller ones share pages, which the allocator reuses well.
const LARGE_BLOCK_BYTES: usize = 64 << 10;
/// How many looks there are while large blocks of the size of the whole memory are allocated.
const LOOKS_PER_MEMORY: u64 = 64;
/// The share of the memory, as a divisor, by which the ledger acts early. Work goes on growing until it has given way.
const MARGIN_PART: u64 = 16;
/// The share of the memory, as a divisor, that the [`POOL`] may keep. Twice as much saves few more page faults.
const POOL_PART: u64 = 32;

/// The freed blocks that a small worker keeps, where the allocator would keep none.
pub static POOL: BlockPool = BlockPool::new();
static WATCH: OnceLock<Watch> = OnceLock::new();
/// The bytes of the large blocks that have been allocated since one of them led to a look.
static UNSEEN_BYTES: AtomicU64 = AtomicU64::new(0);
/// How many times the process has been seen above its high-water mark, or with less than all of its cache.
static SHORTAGES: AtomicU64 = AtomicU64::new(0);

/// What an allocating thread needs for a look.
struct Watch {
    statm: File,
    memory_bytes: u64,
    watcher: Thread,
}

/// Gives freed memory back, if a new block of so many `bytes` might take the process above its [`reuse_mark`]. It allocates nothing.
#[inline]
pub fn before_allocating(bytes: usize) {
    if bytes >= LARGE_BLOCK_BYTES
        && let Some(watch) = WATCH.get()
    {
        watch.look_if_due(bytes as u64);
    }
}

impl Watch {
    #[cold]
    fn look_if_due(&self, block_bytes: u64) {
        if UNSEEN_BYTES.fetch_add(block_bytes, Relaxed) + block_bytes < self.memory_bytes / LOOKS_PER_MEMORY {
            return;
        }
        // A block is resident only once it has been written to, which the last ones may not have been.
        let unseen_bytes = UNSEEN_BYTES.swap(0, Relaxed);
        let bytes = resident_bytes(&self.statm).unwrap_or(0) + unseen_bytes;
        if bytes > reuse_mark(self.memory_bytes) {
            stop_keeping();
        }
        if bytes > high_water(self.memory_bytes) {
            POOL.resize(0);
            // Only the watcher may shrink the cache, as this thread may hold one of its locks.
            self.watcher.unpark();
        }
    }
}

/// What the process holds, mapped files aside.
fn resident_bytes(statm: &File) -> Option<u64> {
    let mut counts = [0; 128];
    let len = statm.read_at(&mut counts, 0).ok()?;
    let counts = str::from_utf8(&counts[..len]).ok()?;
    let mut pages = counts.split(' ').skip(1).map_while(|count| count.parse::<u64>().ok());
    let (resident, of_files) = (pages.next()?, pages.next()?);
    // SAFETY: it only reads a constant.
    Some(resident.saturating_sub(of_files) * unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as u64)
}

/// The resident size above which no freed memory is kept for reuse, in bytes. On a small worker that is well below the high-water
/// mark: threads place their pages of small blocks in what was kept, and each then stays resident as a whole, however empty it is.
fn reuse_mark(memory_bytes: u64) -> u64 {
    high_water(memory_bytes).min(memory_bytes.saturating_sub(BURST_BYTES))
}

/// The bound of the [`POOL`] while the process is below its high-water mark, in bytes. Only a small worker has one, as on any other
/// the allocator keeps freed memory up to that mark.
fn pool_bytes(memory_bytes: u64) -> usize {
    if reuse_mark(memory_bytes) < high_water(memory_bytes) { (memory_bytes / POOL_PART) as usize } else { 0 }
}

/// The resident size above which all threads [trim their heaps](trim_heap), in bytes.
fn high_water(memory_bytes: u64) -> u64 {
    memory_bytes - BURST_BYTES.clamp(memory_bytes / 8, memory_bytes / 4)
}

/// Gives back what has been freed, and from now on each page as it is freed.
fn stop_keeping() {
    set_purge_delay(Duration::ZERO);
    // SAFETY: any thread may ask this at any time, and it frees nothing that is in use.
    unsafe { libmimalloc_sys::mi_arenas_purge() };
}

fn set_purge_delay(delay: Duration) {
    // SAFETY: it only sets a number, which the allocator reads whenever it frees a page.
    unsafe { libmimalloc_sys::mi_option_set(libmimalloc_sys::mi_option_purge_delay, delay.as_millis() as _) };
}

/// Lets the allocator split huge pages to give freed memory back, or has it keep them whole.
fn set_splits_huge_pages(splits: bool) {
    let kib = if splits { MIN_PURGE_KIB } else { 0 };
    // SAFETY: it only sets a number, which the allocator reads whenever it purges.
    unsafe { libmimalloc_sys::mi_option_set(libmimalloc_sys::mi_option_arena_purge_min_size, kib as _) };
}

/// Sets how long any kind of node keeps freed memory. Call it before any thread is started.
pub fn set_default_purge_delay() {
    // SAFETY: no other thread is allocating yet.
    unsafe {
        libmimalloc_sys::mi_option_set_default(libmimalloc_sys::mi_option_purge_delay, PURGE_DELAY.as_millis() as _)
    };
}

/// Turns transparent huge pages off for this process, as they round each thread's heap up by some MiB.
pub fn forgo_huge_pages() {
    // SAFETY: it only sets a flag of the process, and takes no pointers.
    unsafe { libc::prctl(libc::PR_SET_THP_DISABLE, 1, 0, 0, 0) };
}

/// Gives back the free pages of the calling thread's heap, if memory has been short since it last did. No other thread can.
pub fn trim_heap() {
    thread_local!(static TRIMMED_AT: Cell<u64> = const { Cell::new(0) });
    let shortages = SHORTAGES.load(Relaxed);
    if TRIMMED_AT.replace(shortages) != shortages {
        crate::thread_cache::empty();
        // SAFETY: any thread may ask this at any time, and it frees nothing that is in use.
        unsafe { libmimalloc_sys::mi_collect(true) };
    }
}

/// Gives the ledger `memory_bytes` and tells it what the process holds, and returns `store` with a memory cache that takes what all else leaves.
///
/// The cache has under half of the memory, and shrinks whenever the process is above a low-water mark. Above its [`reuse_mark`]
/// the allocator gives freed memory back at once; otherwise what one burst of work has freed counts for seconds, on top of
/// what the next takes. On all but small workers that is the higher mark, because a full cache keeps the process at the first, and memory that is given back
/// all the time costs a page fault whenever it is used.
pub fn share_memory(memory_bytes: u64, store: Store) -> Result<Store> {
    memory::set_limit(memory_bytes as usize);
    let high_water = high_water(memory_bytes);
    let (min_cache_bytes, low_water) =
        (Holder::Cache.share(memory_bytes as usize) as u64, high_water - memory_bytes / 8);
    let ample_bytes = low_water.saturating_sub(MAX_GROWTH_BYTES / 2);
    let max_cache_bytes = (memory_bytes.saturating_sub(BURST_BYTES) / 2).max(min_cache_bytes);
    if memory_bytes < MIN_BYTES_FOR_HUGE_PAGES {
        forgo_huge_pages();
    }
    let store = store.caching_at_most(max_cache_bytes);
    let watched = store.clone();
    let Ok(statm) = File::open("/proc/self/statm") else { return Ok(store) };
    let its_statm = statm.try_clone()?;
    let held = move || resident_bytes(&its_statm);
    let watcher = std::thread::Builder::new().name("memory".into()).spawn(move || {
        // The most that the cache has held since the last purge. What it has evicted is still resident, and if that counted
        // as other work's, the slightest excess would be taken from the cache again at each look, until it was empty.
        let (mut cache_bytes, mut last_purge) = (0, Instant::now());
        let mut last_tight = None::<Instant>;
        while let Some(bytes) = held() {
            last_tight.take_if(|at| at.elapsed() > AMPLE_PURGE_DELAY);
            set_splits_huge_pages(bytes > ample_bytes || last_tight.is_some());
            if bytes > ample_bytes && last_tight.replace(Instant::now()).is_none() {
                // What was kept must go before the cache gives way to it.
                SHORTAGES.fetch_add(1, Relaxed);
                trim_heap();
                continue;
            }
            cache_bytes = watched.stats().memory_bytes.max(cache_bytes);
            let spare_bytes = (cache_bytes + low_water).saturating_sub(bytes);
            watched.resize_cache(spare_bytes.clamp(min_cache_bytes, max_cache_bytes));
            if bytes > reuse_mark(memory_bytes) {
                stop_keeping();
            } else {
                set_purge_delay(if last_tight.is_some() { PURGE_DELAY } else { AMPLE_PURGE_DELAY });
            }
            POOL.resize(if bytes > high_water { 0 } else { pool_bytes(memory_bytes) });
            if bytes > high_water {
                SHORTAGES.fetch_add(1, Relaxed);
                trim_heap();
            }
            let left_bytes = if bytes > high_water { held().unwrap_or(bytes) } else { bytes };
            let evictable_bytes = watched.stats().memory_bytes.saturating_sub(min_cache_bytes);
            memory::observe((left_bytes + memory_bytes / MARGIN_PART) as usize, evictable_bytes as usize);
            if bytes > high_water || last_purge.elapsed() > PURGED_WITHIN {
                (cache_bytes, last_purge) = (0, Instant::now());
                // What the cache evicts stays in the heap of the thread that allocated it, which may have been idle ever since.
                SHORTAGES.fetch_add(u64::from(bytes <= high_water && spare_bytes < max_cache_bytes), Relaxed);
            }
            let periods = (low_water.saturating_sub(bytes) / MAX_GROWTH_BYTES).clamp(1, MAX_PERIODS_UNWATCHED);
            std::thread::park_timeout(WATCH_EVERY * periods as u32);
        }
    })?;
    WATCH.get_or_init(|| Watch { statm, memory_bytes, watcher: watcher.thread().clone() });
    Ok(store)
}

#[cfg(test)]
mod tests {
    use seamline_store::Bucket;

    use super::*;

    #[tokio::test]
    async fn what_is_freed_between_a_few_cached_blocks_goes_back_to_the_system() {
        const BLOCK_BYTES: usize = 32 << 10;
        let (folder, statm) = (tempfile::tempdir().unwrap(), File::open("/proc/self/statm").unwrap());
        let store = Store::new(Bucket::open(folder.path().to_str().unwrap()).unwrap(), None).unwrap();
        let _store = share_memory(1 << 30, store).unwrap();
        let resident_mib = || resident_bytes(&statm).unwrap() >> 20;

        let before_mib = resident_mib();
        let blocks = Vec::from_iter((0..(400 << 20) / BLOCK_BYTES).map(|_| vec![1u8; BLOCK_BYTES]));
        let watcher_has_looked = || {
            // SAFETY: it only reads a number.
            unsafe { libmimalloc_sys::mi_option_get(libmimalloc_sys::mi_option_purge_delay) == 1000 }
        };
        while !(SHORTAGES.load(Relaxed) > 0 && watcher_has_looked()) {
            std::thread::sleep(WATCH_EVERY);
        }
        // One block of each huge page stays, and with it the quarter of that which is its page in the allocator.
        let kept = Vec::from_iter(blocks.into_iter().step_by((2 << 20) / BLOCK_BYTES));
        stop_keeping();
        let grown_mib = resident_mib().saturating_sub(before_mib);
        assert!(grown_mib < 200, "{} blocks keep {grown_mib} MiB resident", std::hint::black_box(kept).len());
    }
}
