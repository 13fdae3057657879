//! A node's threads, and what a panic on each of them means.
//!
//! A panic is a broken invariant, and ends the process: the cluster then recovers from its last commit. The exceptions
//! are the pools that serve clients and sources, where it costs one of them its statement or session, and a view's flows,
//! where it fails that view. Otherwise any input that found a bug could take down one worker after another.

use std::cell::Cell;
use std::io::IsTerminal;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Result;
use seamline_core::memory::{self, Holder};
use seamline_store::{Class, Executor, Store, Threads};
use tokio::runtime::{Builder, Runtime};
use tracing_subscriber::EnvFilter;

/// Planning recurses as deep as a statement nests. Only the pages that are touched cost memory.
const STACK_BYTES: usize = 32 << 20;
/// How long the allocator keeps freed memory for reuse: about an epoch, after which it goes back to the system.
const PURGE_DELAY: Duration = Duration::from_secs(1);
/// The same while the process is far below its memory. A backfill's next stage then reuses what the last has freed, where the
/// kernel would clear each page again.
const AMPLE_PURGE_DELAY: Duration = Duration::from_secs(15);
/// By then freed memory has gone back, as the allocator keeps whole pages four times as long as parts of them.
const PURGED_WITHIN: Duration = Duration::from_secs(5);
/// Memory that the cache leaves alone. A few batches under way take this much on a worker of any size, and sooner than
/// what the cache gives up can go back to the system.
const BURST_BYTES: u64 = 192 << 20;
/// The threads that wait for files on behalf of a pool that reads the store, beyond one for each thread of the pool. Each has
/// a heap of its own, whose freed buffers only it can reuse, so a thread for each read would cost 2 MiB a read.
const SPARE_READ_THREADS: usize = 3;
/// The most threads that wait for files on behalf of a coordinator. That is more than it deletes at once, so the log doesn't wait for
/// deletions. Without a bound, a crowded machine gets hundreds, as a thread that has yet to go idle counts as busy.
const COORDINATOR_FILE_THREADS: usize = 96;
/// The least `--memory` at which transparent huge pages are used. They round each thread's heap up, by some 100 MiB in all,
/// which on a smaller worker is most of what the cache could have.
const MIN_BYTES_FOR_HUGE_PAGES: u64 = 1 << 30;
const WATCH_EVERY: Duration = Duration::from_millis(20);
/// More than a process grows by in that time, at 50 GB a second. One that is further below its marks is watched less often.
const MAX_GROWTH_BYTES: u64 = 1 << 30;
const MAX_PERIODS_UNWATCHED: u64 = 10;

/// How many times the process has been seen above its high-water mark.
static SHORTAGES: AtomicU64 = AtomicU64::new(0);

/// A tokio runtime with one job. A worker computes on its [`Executor`].
#[derive(Clone, Copy, PartialEq)]
pub enum Pool {
    /// Heartbeats, barriers and bytes between nodes, which nothing else may hold up.
    Peers,
    /// The same in a coordinator, and all that it asks of the store and the log.
    Coordination,
    /// Sessions and streams.
    Clients,
    /// Connectors.
    Sources,
    /// The joins, groups and sorts of one-off queries, until they prove long.
    Queries,
    /// The timers, requests and files of epochs.
    EpochIo,
    /// Those of flushes and merges.
    StoringIo,
    /// Those of backfills and reads, which are not to queue ahead of the others.
    ScanIo,
}

/// Starts the executor of a worker that computes on this many `cores`.
pub fn start_executor(cores: usize) -> Result<Executor> {
    let start = |pool: Pool, readers| pool.start_with(cores.div_ceil(2), Some(readers * (cores + SPARE_READ_THREADS)));
    let (epochs, storing, scans) =
        (start(Pool::EpochIo, 1)?, Pool::StoringIo.start(cores.div_ceil(2))?, start(Pool::ScanIo, 3)?);
    let runtime = move |class| match class {
        Class::Epochs => epochs.handle().clone(),
        Class::Flushes | Class::Merges => storing.handle().clone(),
        Class::Reads | Class::CatchUps | Class::Backfills | Class::LongReads => scans.handle().clone(),
    };
    Ok(Executor::start(cores, Threads { stack_bytes: STACK_BYTES, runtime: Box::new(runtime), on_idle: trim_heap })?)
}

impl Pool {
    /// Starts the pool. It lasts as long as the process, whose end waits for none of its tasks.
    pub fn start(self, threads: usize) -> Result<&'static Runtime> {
        self.start_with(threads, (self == Self::Coordination).then_some(COORDINATOR_FILE_THREADS))
    }

    fn start_with(self, threads: usize, max_file_threads: Option<usize>) -> Result<&'static Runtime> {
        let mut builder = Builder::new_multi_thread();
        builder.enable_all().worker_threads(threads).thread_name(self.name()).thread_stack_size(STACK_BYTES);
        if let Some(count) = max_file_threads {
            builder.max_blocking_threads(count);
        }
        builder.on_thread_park(trim_heap);
        Ok(Box::leak(Box::new(builder.build()?)))
    }

    fn name(self) -> &'static str {
        match self {
            Self::Peers => "peers",
            Self::Coordination => "coordination",
            Self::Clients => "clients",
            Self::Sources => "sources",
            Self::Queries => "queries",
            Self::EpochIo => "epoch-io",
            Self::StoringIo => "storing-io",
            Self::ScanIo => "scan-io",
        }
    }
}

/// How long the calling thread has been running on a processor.
pub fn processor_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// Turns transparent huge pages off for this process, as they round each thread's heap up by some MiB.
pub fn forgo_huge_pages() {
    // SAFETY: it only sets a flag of the process, and takes no pointers.
    unsafe { libc::prctl(libc::PR_SET_THP_DISABLE, 1, 0, 0, 0) };
}

/// Gives back the free pages of the calling thread's heap, if memory has been short since it last did. No other thread can.
fn trim_heap() {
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
/// The cache has under half of the memory, and shrinks whenever the process is above a low-water mark. Above a high-water mark
/// the allocator also gives freed memory back at once; otherwise what one burst of work has freed counts for seconds, on top of
/// what the next takes. The marks are apart because a full cache keeps the process at the first, and memory that is given back
/// all the time costs a page fault whenever it is used.
pub fn share_memory(memory_bytes: u64, store: Store) -> Result<Store> {
    memory::set_limit(memory_bytes as usize);
    let high_water = memory_bytes - BURST_BYTES.clamp(memory_bytes / 8, memory_bytes / 4);
    let (min_cache_bytes, low_water) =
        (Holder::Cache.share(memory_bytes as usize) as u64, high_water - memory_bytes / 8);
    let ample_bytes = low_water.saturating_sub(MAX_GROWTH_BYTES / 2);
    let max_cache_bytes = (memory_bytes.saturating_sub(BURST_BYTES) / 2).max(min_cache_bytes);
    if memory_bytes < MIN_BYTES_FOR_HUGE_PAGES {
        forgo_huge_pages();
    }
    let store = store.caching_at_most(max_cache_bytes);
    let watched = store.clone();
    // SAFETY: it only reads a constant.
    let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as u64;
    let statm = std::fs::File::open("/proc/self/statm").ok();
    let held = move || {
        let mut counts = [0; 128];
        let len = statm.as_ref()?.read_at(&mut counts, 0).ok()?;
        let counts = str::from_utf8(&counts[..len]).ok()?;
        let mut pages = counts.split(' ').skip(1).map_while(|count| count.parse::<u64>().ok());
        let (resident, of_files) = (pages.next()?, pages.next()?);
        Some(resident.saturating_sub(of_files) * page_bytes)
    };
    std::thread::Builder::new().name("memory".into()).spawn(move || {
        // The most that the cache has held since the last purge. What it has evicted is still resident, and if that counted
        // as other work's, the slightest excess would be taken from the cache again at each look, until it was empty.
        let (mut cache_bytes, mut last_purge) = (0, Instant::now());
        let mut last_tight = None::<Instant>;
        while let Some(bytes) = held() {
            last_tight.take_if(|at| at.elapsed() > AMPLE_PURGE_DELAY);
            if bytes > ample_bytes && last_tight.replace(Instant::now()).is_none() {
                // What was kept must go before the cache gives way to it.
                SHORTAGES.fetch_add(1, Relaxed);
                trim_heap();
                continue;
            }
            cache_bytes = watched.stats().memory_bytes.max(cache_bytes);
            let spare_bytes = (cache_bytes + low_water).saturating_sub(bytes);
            watched.resize_cache(spare_bytes.clamp(min_cache_bytes, max_cache_bytes));
            // Collecting doesn't reach what other threads' heaps have freed, so they must give that back themselves.
            let usual_delay = if last_tight.is_some() { PURGE_DELAY } else { AMPLE_PURGE_DELAY };
            let purge_delay = if bytes > high_water { Duration::ZERO } else { usual_delay };
            // SAFETY: it only sets a number, which the allocator reads whenever it frees a page.
            unsafe {
                libmimalloc_sys::mi_option_set(libmimalloc_sys::mi_option_purge_delay, purge_delay.as_millis() as _)
            };
            if bytes > high_water {
                SHORTAGES.fetch_add(1, Relaxed);
                trim_heap();
            }
            let left_bytes = if bytes > high_water { held().unwrap_or(bytes) } else { bytes };
            memory::observe(left_bytes as usize, watched.stats().memory_bytes.saturating_sub(min_cache_bytes) as usize);
            if bytes > high_water || last_purge.elapsed() > PURGED_WITHIN {
                (cache_bytes, last_purge) = (0, Instant::now());
            }
            let periods = (low_water.saturating_sub(bytes) / MAX_GROWTH_BYTES).clamp(1, MAX_PERIODS_UNWATCHED);
            std::thread::sleep(WATCH_EVERY * periods as u32);
        }
    })?;
    Ok(store)
}

/// Sets up logging, panics, the allocator and the limit on open files. Call it before any thread is started.
pub fn prepare() {
    // SEAMLINE_LOG=seamline=debug logs each epoch and step, which shows where their time goes; neither gain nor cost
    // was measured. Off because the log then grows with every epoch. Turn it on to trace a slow epoch or backfill, as
    // journal/stage-latency.md and journal/busy-cluster.md did.
    let filter = EnvFilter::try_from_env("SEAMLINE_LOG").unwrap_or_else(|_| EnvFilter::new("warn,seamline=info"));
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
    let log = log.with_ansi(std::io::stderr().is_terminal()).log_internal_errors(false);
    // SEAMLINE_LOG_FORMAT=json makes each line an object; the gain was not measured. Why it is off is not recorded.
    // Turn it on where a program collects the logs, as deploy/seamline.env does. No journal entry covers it; see
    // docs/watching.md.
    match std::env::var("SEAMLINE_LOG_FORMAT").as_deref() {
        Ok("json") => log.json().flatten_event(true).init(),
        _ => log.init(),
    }

    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        if ![Pool::Clients, Pool::Sources, Pool::Queries]
            .map(|it| Some(it.name()))
            .contains(&std::thread::current().name())
            && Executor::current_class() != Some(Class::LongReads)
            && !seamline_dataflow::is_panic_contained()
        {
            // SAFETY: it only ends the process, and runs nothing that the broken invariant could reach.
            unsafe { libc::_exit(101) };
        }
    }));

    let mut files = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: no other thread is allocating yet, and the limits are passed as pointers to a live `rlimit`.
    unsafe {
        libmimalloc_sys::mi_option_set_default(libmimalloc_sys::mi_option_purge_delay, PURGE_DELAY.as_millis() as _);
        if libc::getrlimit(libc::RLIMIT_NOFILE, &mut files) == 0 {
            libc::setrlimit(libc::RLIMIT_NOFILE, &libc::rlimit { rlim_cur: files.rlim_max, ..files });
        }
    }
}
