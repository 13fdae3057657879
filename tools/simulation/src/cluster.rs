//! The simulated cluster: its shape, drawn from the seed, and its processes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use object_store::memory::InMemory;
use seamline_core::{Addresses, SqlState};
use seamline_dataflow::{Host, Tuning};
use seamline_model::Ops;
use seamline_node::{Coordinator, Hooks, Observer, Settings, Worker};
use seamline_store::{Bucket, Paging, Sizes, Store, WalSizes};
use tokio::task::JoinHandle;

use crate::audit::stored::may_be_damaged;
use crate::clients::{HAS_PAGES, LONG_STALL, Session, Task};
use crate::marks::Mark;
use crate::names::{COORDINATORS, MISFITS, MORE_WORKERS, Name, SCANNER, WORKERS, WRONG_ADDRESS, WRONG_STORE};
use crate::world::{Disks, Node, Process, World};
use crate::{charge, clock, dice};

/// How often a file in each running worker's disk cache is damaged.
const DAMAGE_EVERY: Duration = Duration::from_millis(300);
/// The memory cache of a worker that has a disk cache: so small that most reads go to the disk.
const SMALL_CACHE_BYTES: u64 = 4 << 10;
/// Long keys make rows up to this many times as large. Each page of a chunked catch-up would take seconds in a cache
/// that held two of them.
const LONG_ROW_GROWTH: u64 = 64;

/// All is so small that a few rows take every path.
#[derive(Debug)]
struct Shape {
    settings: Settings,
    coordinators: usize,
    tuning: Tuning,
    memory_bytes: u64,
    one_slot_queues: bool,
    is_governed: bool,
    has_costly_work: bool,
    is_evolving: bool,
}

impl Shape {
    fn random(is_governed: bool, is_large: bool) -> Self {
        let settings = Settings {
            partitions: dice::within(if is_large { 8..20 } else { 1..9 }),
            expected_workers: dice::pick(if is_large { &[8, 9] } else { &[1, 2, 2, 3, 3] }),
            commit_every: dice::pick(&[1, 10, 10]),
            early_commit: dice::chance(0.5),
            freshness: Duration::from_millis(dice::pick(&[200, 1000, 5000])),
            ..Settings::default()
        };
        let sizes = Sizes {
            block_bytes: dice::pick(&[200, 600, 10_000]),
            packed_block_bytes: 150,
            object_bytes: dice::pick(&[3_000, 100_000]),
            flush_bytes: dice::pick(&[1_000, 1 << 20]),
            small_merge_rows: 30,
            slice_bytes: 300,
            wide_fan_in: 4,
            wal: WalSizes { commits: 3, bytes: 20_000, min_arrangements: dice::pick_aside(&[1, 4, 64]) },
            ..Sizes::default()
        };
        let paging = Paging { page_bytes: 1, max_overhead: 16.0 };
        let paged = Sizes { block_bytes: 2_400, packed_block_bytes: 300, paging, ..sizes };
        let sizes = if HAS_PAGES.load(Ordering::Relaxed) { paged } else { sizes };
        let (step_rows, batch_rows) = (dice::pick(&[3, 10, 100]), dice::pick(&[2, 7, 100]));
        let (sort_rows, search_rows, batch_bytes) = (batch_rows, batch_rows as u64, batch_rows * 32);
        let tuning = Tuning {
            sizes,
            step_rows,
            batch_rows,
            batch_bytes,
            sort_rows,
            search_rows,
            // Where work is free, any time at all is an overrun.
            timeout: Duration::from_secs(LIMITS_CPU.load(Ordering::Relaxed).into()),
            // With so few pairs for a step, the changes to joins are caught up in chunks.
            max_pairs: dice::pick(&[16, 1 << 30, 1 << 30]),
            // With so little time for a rescan, broadcast joins over ten rows or so are outgrown.
            max_rescan: if step_rows == 10 { Duration::from_nanos(10) } else { Duration::MAX },
            ..Tuning::default()
        };
        // The least memory lets one write at a time into an epoch.
        let memory_bytes = dice::pick(&[2 << 10, 1 << 20, 1 << 30]);
        let (coordinators, one_slot_queues) = (dice::within(1..4), dice::chance(0.3));
        let has_costly_work = is_governed || dice::chance(0.4);
        // With so few bytes, puts take several passes and their changes are spilled. That too makes views trail.
        let put_bytes = if has_costly_work { 50 * step_rows } else { tuning.put_bytes };
        Mark::PutsMaySpill.hit_if(has_costly_work);
        let max_scan_wait = if has_costly_work { Duration::from_millis(200) } else { Duration::MAX };
        let tuning = Tuning { put_bytes, max_scan_wait, ..tuning };
        Self {
            settings,
            coordinators,
            tuning,
            memory_bytes,
            one_slot_queues,
            is_governed,
            has_costly_work,
            is_evolving: false,
        }
    }
}

struct Running {
    process: Process,
    worker: Option<Worker>,
    /// Its end is that of the process.
    main: Option<JoinHandle<()>>,
}

pub struct Cluster {
    pub world: &'static World,
    /// See [`Hooks::times_small_frames`].
    pub times_small_frames: bool,
    shape: Shape,
    running: BTreeMap<Name, Running>,
    /// When each node that is down comes back. One that has been drained doesn't.
    restarts: BTreeMap<Name, Duration>,
    disks: Disks,
    next_damage_at: Duration,
}

impl Cluster {
    pub fn random(is_governed: bool, is_large: bool) -> Self {
        let shape = Shape::random(is_governed, is_large);
        tracing::info!("{shape:?}");
        let workers = WORKERS.iter().chain(&MORE_WORKERS).take(shape.settings.expected_workers);
        let names = COORDINATORS[..shape.coordinators].iter().chain(workers);
        let restarts = names.chain(is_governed.then_some(&SCANNER)).map(|&name| (name, dice::millis(0..300))).collect();
        let world = World::new(if shape.one_slot_queues { 2 << 10 } else { 1 << 20 });
        Self {
            world,
            times_small_frames: false,
            shape,
            running: BTreeMap::new(),
            restarts,
            disks: Disks::random(HAS_PAGES.load(Ordering::Relaxed)),
            next_damage_at: Duration::ZERO,
        }
    }

    /// Suits its shape to long keys with this prefix, before any node has started.
    pub fn evolve(&mut self, key_prefix: usize) {
        // Positions then end within a row's second or third integer, or soon after a text's digits.
        self.shape.tuning.position_bytes = dice::pick(&[11, 12, 15, 20, 25, key_prefix + 22, key_prefix + 40]);
        self.shape.tuning.put_bytes *= 8;
        self.shape.is_evolving = true;
    }

    /// Has every change to a view go through the WAL, before any node has started.
    pub fn log_all_views(&mut self) {
        self.shape.tuning.sizes.wal.min_arrangements = 1;
    }

    /// Gives it four to six workers in two or three zones, and partitions enough for uneven shares, before any node has started.
    pub fn spread_over_zones(&mut self) {
        let (workers, zone_count) = (WORKERS.iter().chain(&MORE_WORKERS), dice::within(2..4));
        self.world.audit().placement.zones = workers.clone().map(|&it| (it, dice::within(0..zone_count))).collect();
        let settings = &mut self.shape.settings;
        (settings.partitions, settings.expected_workers) = (dice::within(24..32), dice::within(4..7));
        self.restarts.extend(workers.take(settings.expected_workers).map(|&name| (name, dice::millis(0..300))));
    }

    /// Lets a moment pass.
    pub fn step(&mut self) {
        self.world.step();
        let due: Vec<_> = self.restarts.extract_if(.., |_, time| *time <= clock::now()).collect();
        due.into_iter().for_each(|(name, _)| self.start(name));
        if clock::now() >= self.next_damage_at {
            self.next_damage_at = clock::now() + DAMAGE_EVERY;
            self.running.keys().for_each(|name| self.disks.damage_live(name));
        }
        Process::take_turns(self.running.values_mut().map(|running| &mut running.process));

        let has_ended = |running: &Running| running.main.as_ref().is_some_and(JoinHandle::is_finished);
        for (name, ended) in self.running.extract_if(.., |_, running| has_ended(running)) {
            tracing::info!("{name} exits");
            self.restarts.extend(ended.worker.is_none().then(|| (name, clock::now() + dice::millis(1..1_000))));
        }
    }

    /// The nodes that are up.
    pub fn nodes(&self) -> Vec<&'static Node> {
        self.running.values().map(|running| running.process.node).collect()
    }

    /// The workers that are up and not draining, but for the scanner and the misfits.
    pub fn workers(&self) -> Vec<Name> {
        let staying = self.running.iter().filter(|(_, running)| running.worker.is_some() && running.main.is_none());
        staying.map(|(name, _)| *name).filter(|&name| name != SCANNER && !MISFITS.contains(&name)).collect()
    }

    /// Whether workers exchange their frames by way of others, as those of a large cluster do.
    pub fn has_relays(&self) -> bool {
        self.shape.settings.partitions.is_multiple_of(3)
    }

    /// Whether all nodes are up and staying, and all workers serve.
    pub fn is_whole(&self) -> bool {
        let serves =
            |running: &Running| running.worker.as_ref().is_none_or(|it| it.is_serving() && running.main.is_none());
        self.restarts.is_empty() && self.running.values().all(serves)
    }

    pub fn begin(&self, name: Name, task: Task) -> JoinHandle<bool> {
        let Running { process, worker, .. } = &self.running[name];
        let session = Session { world: self.world, name, worker: worker.clone().expect("a worker") };
        process.foreground().spawn(session.run(task))
    }

    pub fn crash(&mut self, name: Name, downtime: Duration) {
        let Some(running) = self.running.remove(name) else { return };
        tracing::info!("{name} crashes for {downtime:?}");
        if running.worker.is_some() { Mark::WorkerCrashed } else { Mark::CoordinatorCrashed }.hit();
        self.restarts.insert(name, clock::now() + downtime);
    }

    pub fn restart_all_now(&mut self) {
        self.restarts.values_mut().for_each(|time| *time = clock::now());
    }

    /// Removes the misconfigured workers for good.
    pub fn dismiss_misfits(&mut self) {
        self.running.retain(|name, _| !MISFITS.contains(name));
        self.restarts.retain(|name, _| !MISFITS.contains(name));
    }

    pub fn join(&mut self, name: Name) {
        if !self.running.contains_key(name) && !self.restarts.contains_key(name) {
            if MISFITS.contains(&name) { Mark::MisfitCame } else { Mark::Joined }.hit();
            self.start(name);
        }
    }

    pub fn drain(&mut self, name: Name) {
        tracing::info!("{name} drains");
        Mark::Drained.hit();
        let running = self.running.get_mut(name).expect("a worker that is up");
        let worker = running.worker.clone().expect("a worker");
        running.main = Some(running.process.foreground().spawn(async move { worker.drain().await }));
    }

    fn start(&mut self, name: Name) {
        tracing::info!("{name} starts");
        let (world, shape, process) = (self.world, &self.shape, Process::start(self.world, name));
        let observer: Observer = Arc::new(|generation, barrier, dataflow, report| {
            world.audit().step_taken(generation, barrier, dataflow, report)
        });
        let environment = process.environment(Hooks {
            observer: Some(observer),
            second_home_observer: Some(Arc::new(move |generation, partitions| {
                world.audit().placement.second_home_named(name, generation, partitions)
            })),
            leader_charge: Some(charge::of(process.node)),
            one_slot_queues: shape.one_slot_queues,
            relays_among_few: self.has_relays(),
            times_small_frames: self.times_small_frames,
        });
        let (mut worker, mut main) = (None, None);
        if !COORDINATORS.contains(&name) {
            let bucket = if name == WRONG_STORE { Bucket::new(Arc::new(InMemory::new())) } else { process.bucket() };
            let store = Store::new(bucket, self.disks.mount(name)).expect("a usable cache");
            let host = Host {
                store: if matches!(self.disks, Disks::Absent) {
                    store
                } else {
                    store.caching_at_most(SMALL_CACHE_BYTES * if shape.is_evolving { LONG_ROW_GROWTH } else { 1 })
                },
                compiler: Arc::new(Ops),
                foreground: process.foreground().into(),
                storing: process.foreground().into(),
                background: process.background().into(),
                reading: process.foreground().into(),
                long_reading: process.background().into(),
                threads: 1,
                memory_bytes: shape.memory_bytes,
                broadcasts: Default::default(),
                spending: Default::default(),
                table_costs: Default::default(),
                pages: Default::default(),
                processor_time: match (shape.is_governed, shape.has_costly_work) {
                    (true, _) if shape.is_evolving => || erratic_processor_time(LONG_STALL),
                    (true, _) => || erratic_processor_time(20_000..20_300),
                    (false, true) => || erratic_processor_time(0..0),
                    (false, false) => || Duration::ZERO,
                },
                tuning: shape.tuning,
            };
            let _inside = process.foreground().enter();
            let peer = if name == WRONG_ADDRESS { "nowhere" } else { name };
            let addresses = Addresses { peer: environment.credentials.address(peer.into()), ..Addresses::default() };
            let start = if name == SCANNER { Worker::start_backfill_only } else { Worker::start };
            worker = Some(start(name.into(), addresses, host, environment));
        } else {
            let coordinator = Coordinator::new(
                name.into(),
                name.into(),
                shape.settings.clone(),
                process.bucket(),
                environment,
                Arc::new(Ops),
            );
            main = Some(process.foreground().spawn(async move {
                let error = coordinator.run().await;
                let is_garbled = error.state == SqlState::CORRUPT && Mark::ReadGarbled.count() > 0;
                let is_behind = error.message.contains("rebuild-log") && Mark::LogRestored.count() > 0;
                assert!(is_garbled || is_behind || error.is_damage() && may_be_damaged(), "{name} gives up: {error}");
            }));
        }
        self.running.insert(name, Running { process, worker, main });
    }
}

/// Whether the seed limits views' processor time. Each reading of that then takes 10 µs, so that all views have some.
pub static LIMITS_CPU: AtomicBool = AtomicBool::new(false);
static IS_WORK_FREE: AtomicBool = AtomicBool::new(false);

/// From now on, no view has a reason to trail.
pub fn end_costly_work() {
    IS_WORK_FREE.store(true, Ordering::Relaxed);
}

/// Work is free, but for pieces that are too much for an epoch or a step, which come mostly in spells. In the
/// milliseconds of the `stall`, every piece is too much even for a single row.
fn erratic_processor_time(stall: Range<u64>) -> Duration {
    static SECONDS: AtomicU64 = AtomicU64::new(0);
    static MICROS: AtomicU64 = AtomicU64::new(0);
    static LAST_MILLIS: AtomicU64 = AtomicU64::new(0);
    let (millis, is_free) = (clock::now().as_millis() as u64, IS_WORK_FREE.load(Ordering::Relaxed));
    // They are spaced, or a single row's work could meet enough of them to add up to a stall.
    let may_be_costly = !is_free && millis >= LAST_MILLIS.load(Ordering::Relaxed) + 200;
    if !is_free && stall.contains(&millis) {
        Mark::WorkStalled.hit();
        SECONDS.fetch_add(40, Ordering::Relaxed);
    } else if may_be_costly && dice::chance(if millis % 12_000 >= 8_000 { 0.15 } else { 0.005 }) {
        Mark::WorkWasCostly.hit();
        LAST_MILLIS.store(millis, Ordering::Relaxed);
        SECONDS.fetch_add(6, Ordering::Relaxed);
    }
    let micros = MICROS.fetch_add(10 * u64::from(LIMITS_CPU.load(Ordering::Relaxed)), Ordering::Relaxed);
    Duration::from_secs(SECONDS.load(Ordering::Relaxed)) + Duration::from_micros(micros)
}
