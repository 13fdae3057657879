//! A node's threads, and what a panic on each of them means.
//!
//! A panic is a broken invariant, and ends the process: the cluster then recovers from its last commit. The exceptions
//! are the pools that serve clients and sources, where it costs one of them its statement or session, and a view's flows,
//! where it fails that view. Otherwise any input that found a bug could take down one worker after another.

use std::io::IsTerminal;
use std::time::Duration;

use anyhow::Result;
use seamline_store::{Class, Executor, Threads};
use tokio::runtime::{Builder, Runtime};
use tracing_subscriber::EnvFilter;

use crate::resident::{set_default_purge_delay, trim_heap};

/// Planning recurses as deep as a statement nests. Only the pages that are touched cost memory.
const STACK_BYTES: usize = 32 << 20;
/// The threads that wait for files on behalf of a pool that reads the store, beyond one for each thread of the pool. Each has
/// a heap of its own, whose freed buffers only it can reuse, so a thread for each read would cost 2 MiB a read.
const SPARE_READ_THREADS: usize = 3;
/// The most threads that wait for files on behalf of a coordinator. That is more than it deletes at once, so the log doesn't wait for
/// deletions. Without a bound, a crowded machine gets hundreds, as a thread that has yet to go idle counts as busy.
const COORDINATOR_FILE_THREADS: usize = 96;
/// How long a thread that has planned a statement waits for the next. Its heap keeps some 6 MiB until it ends, and the threads
/// take turns. So with tokio's ten seconds, a few statements a second would keep all the threads of the largest burst.
const STATEMENT_THREAD_KEEP_ALIVE: Duration = Duration::from_millis(100);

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
        if self == Self::Clients {
            builder.thread_keep_alive(STATEMENT_THREAD_KEEP_ALIVE);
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

/// How long all threads of this process have been running on processors.
pub fn process_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime).try_into().unwrap_or_default()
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
    // docs/reference/watching.md.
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

    set_default_purge_delay();
    let mut files = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: the limits are passed as pointers to a live `rlimit`.
    unsafe {
        if libc::getrlimit(libc::RLIMIT_NOFILE, &mut files) == 0 {
            libc::setrlimit(libc::RLIMIT_NOFILE, &libc::rlimit { rlim_cur: files.rlim_max, ..files });
        }
    }
}
