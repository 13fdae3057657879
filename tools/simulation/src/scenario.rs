//! One seed's story: a storm of work and faults; a calm, in which everything has to finish; and one last fault that
//! never ends, which the cluster has to get over by itself.

mod placement;
mod read_faults;

use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::task::JoinHandle;

use crate::audit::ledger::{PRODUCERS, Table};
use crate::audit::{Audit, at_once};
use crate::causes::Causes;
use crate::clients::Task;
use crate::cluster::{self, Cluster};
use crate::marks::Mark;
use crate::names::Name;
use crate::nemesis::{self, Loss, Nemesis};
use crate::world::{Ailment, Service, Trouble};
use crate::{clock, dice};

/// How long the cluster gets for each thing that it owes, once faults have stopped.
const TIMEOUT: Duration = Duration::from_secs(60);
/// How long it gets to commit again.
const RECOVERY: Duration = Duration::from_secs(15);
/// How long it gets to commit without a node that it has lost.
const FAILOVER: Duration = Duration::from_secs(10);

/// Each task of the storm, with the longest time in milliseconds between two sessions of it.
const WORKLOAD: [(Task, u64); 15] = [
    (Task::Produce(0), 4_000),
    (Task::Produce(1), 6_000),
    (Task::Produce(2), 5_000),
    (Task::Produce(3), 12_000),
    (Task::Insert, 4_000),
    (Task::Increment, 5_000),
    (Task::Read, 3_000),
    (Task::Inspect, 8_000),
    (Task::CreateView, 4_000),
    (Task::Share, 6_000),
    (Task::RollUp, 6_000),
    (Task::ReplaceView, 15_000),
    (Task::DropView, 9_000),
    (Task::SetRateLimit, 8_000),
    (Task::HoldCommits, 40_000),
];

/// What an evolving seed does besides.
const EVOLUTION: [(Task, u64); 8] = [
    (Task::Truncate, 12_000),
    (Task::Load, 12_000),
    (Task::CopyTable, 20_000),
    (Task::AlterTable, 4_000),
    (Task::Rename, 8_000),
    (Task::Refresh, 2_000),
    (Task::Expire, 3_000),
    (Task::ReplaceInPlace, 8_000),
];
/// The lengths of the prefix that long keys have in common. A block's highest key is cut before their last digit, at it, or after it.
const KEY_PREFIXES: [usize; 5] = [0, 232, 233, 234, 600];

/// What a seed has beyond the plainest ones: see the [crate's documentation](crate).
pub struct Variant {
    pub is_governed: bool,
    pub is_extended: bool,
    pub is_aimed: bool,
    pub is_partial: bool,
    pub is_evolving: bool,
    pub is_upgraded: bool,
    pub is_zoned: bool,
    pub fails_slowly: bool,
    pub most_ail: bool,
    pub is_unwitnessed: bool,
    pub fails_reads: bool,
}

struct Scenario {
    cluster: Cluster,
    workload: Vec<(Task, u64)>,
    sessions: Vec<(Task, JoinHandle<bool>)>,
    /// Whether producers keep sending while the scenario waits for something.
    is_under_load: bool,
    /// Kept while all faults have been gentle.
    causes: Option<Causes>,
}

pub fn run(variant: Variant) {
    let Variant {
        is_governed,
        is_extended,
        is_aimed,
        is_partial,
        is_evolving,
        is_upgraded,
        is_zoned,
        fails_slowly,
        most_ail,
        is_unwitnessed,
        fails_reads,
    } = variant;
    let mut cluster = Cluster::random(is_governed, is_extended && !is_evolving && dice::chance(0.3));
    let mut workload = WORKLOAD.to_vec();
    if is_evolving {
        let key_prefix = dice::pick(&KEY_PREFIXES);
        cluster.world.audit().ledger.key_prefix = Some(key_prefix);
        cluster.evolve(key_prefix);
        workload.extend(EVOLUTION);
    }
    workload.extend(cluster::LIMITS_CPU.load(Ordering::Relaxed).then_some((Task::LimitCpu, 10_000)));
    if is_zoned {
        cluster.spread_over_zones();
    }
    if fails_reads {
        cluster.log_all_views();
    }
    cluster.times_small_frames = fails_slowly;
    let nemesis = Nemesis::random(is_extended);
    let nemesis = if is_partial { nemesis.partial() } else { nemesis };
    cluster.world.audit().ledger.reuses_offsets = is_upgraded;
    cluster.world.audit().ledger.prepares_writes = is_upgraded;
    let nemesis = if is_upgraded { nemesis.upgrading() } else { nemesis };
    let mut nemesis = if is_aimed { nemesis.aimed() } else { nemesis };
    // Where small frames are timed, a link that lags is narrow.
    let causes = (nemesis.is_gentle() && !fails_slowly).then(Causes::default);
    let mut scenario = Scenario { cluster, workload, sessions: Vec::new(), is_under_load: false, causes };
    scenario.storm(&mut nemesis);
    scenario.calm();
    if scenario.causes.take().is_some() && Mark::GenerationReplaced.count() + Mark::LeaderReplaced.count() == 0 {
        Mark::DroppedWithoutRecovery.hit_if(Mark::DroppedMidBackfill.count() > 0);
    }
    if is_extended && dice::chance(0.4) {
        scenario.restore_old_log();
    }
    if fails_reads {
        scenario.fail_reads();
    } else if is_zoned && scenario.cluster.workers().len() > 1 {
        if fails_slowly {
            scenario.fail_slowly()
        } else if most_ail {
            scenario.ail_in_numbers()
        } else if is_unwitnessed {
            scenario.straggle_unwitnessed()
        } else {
            scenario.straggle()
        }
        scenario.lose_a_zone();
    } else if is_partial && scenario.cluster.workers().len() > 1 {
        scenario.impair_for_good();
    } else if is_extended && dice::chance(0.5) && scenario.cluster.workers().len() > 1 {
        scenario.cut_dials_for_good();
    } else {
        scenario.bereave();
    }
    assert!(is_governed || Mark::ViewFailed.count() == 0, "a view is refused, though work is free");
    Mark::Seed.hit();
}

impl Scenario {
    fn storm(&mut self, nemesis: &mut Nemesis) {
        let end = dice::millis(15_000..35_000);
        let mut due = Vec::from_iter(self.workload.iter().map(|&(_, gap)| dice::millis(0..gap)));
        let mut next_upkeep = Duration::ZERO;
        while clock::now() < end {
            self.step();
            nemesis.step(&mut self.cluster);
            for (index, due) in due.iter_mut().enumerate().filter(|(_, due)| **due <= clock::now()) {
                let (task, gap) = self.workload[index];
                *due = clock::now() + dice::millis(0..gap);
                self.begin(task);
            }
            if clock::now() >= next_upkeep {
                next_upkeep = clock::now() + Duration::from_millis(300);
                self.set_up();
            }
        }
    }

    /// Creates and loads the tables, as far as that is still to do.
    fn set_up(&mut self) {
        let audit = self.cluster.world.audit();
        let has_tables = audit.latest().is_some_and(|latest| Table::ALL.iter().all(|&it| latest.id_of(it).is_some()));
        let unloaded = (0..PRODUCERS.len()).filter(|&producer| audit.ledger.streams[producer].committed == 0);
        let tasks = if has_tables { unloaded.map(Task::Produce).collect() } else { vec![Task::CreateTables] };
        drop(audit);
        for task in tasks {
            if self.sessions.iter().all(|(running, _)| *running != task) {
                self.begin(task);
            }
        }
    }

    fn calm(&mut self) {
        tracing::info!("faults stop");
        self.cluster.world.heal();
        self.cluster.dismiss_misfits();
        cluster::end_costly_work();
        self.cluster.restart_all_now();
        let epoch = |audit: &Audit| audit.latest().map(|latest| latest.commit.epoch);
        let last = epoch(&self.cluster.world.audit());
        self.release_until("commits resume", RECOVERY, |this| {
            // A leader that outlived a restore of the log mirrors one more entry, which can put the log two behind.
            let mut audit = this.cluster.world.audit();
            if audit.is_log_behind() {
                audit.rebuild_log();
            }
            epoch(&audit) > last
        });
        self.release_until("all sessions end", TIMEOUT, |this| {
            this.sessions.iter().all(|(task, _)| *task == Task::Release)
        });
        self.release_until("all workers serve", TIMEOUT, |this| this.cluster.is_whole());
        if !self.are_shares_even() {
            self.await_even_shares();
        }
        self.finish_backfills();

        let mut strays = self.cluster.world.audit().objects().clone();
        self.run_until("garbage is collected", TIMEOUT, |this| {
            let audit = this.cluster.world.audit();
            strays.retain(|object| audit.objects().contains(object));
            audit.latest().is_some_and(|latest| strays.is_subset(&latest.objects))
        });

        let workers = self.cluster.workers();
        for task in [Task::CreateTables, Task::Produce(0), Task::Insert, Task::ReadAll] {
            assert!(self.gets_through(dice::pick(&workers), task), "{task:?} fails on a healthy cluster");
        }
    }

    /// Runs sessions for a while: one of each task at its usual rate. `check` is called at every step.
    fn work_for(&mut self, time: Duration, check: impl Fn(&Self)) {
        let end = clock::now() + time;
        let mut due = Vec::from_iter(self.workload.iter().map(|&(_, gap)| clock::now() + dice::millis(0..gap)));
        while clock::now() < end {
            self.step();
            check(self);
            for (index, due) in due.iter_mut().enumerate().filter(|(_, due)| **due <= clock::now()) {
                let (task, gap) = self.workload[index];
                *due = clock::now() + dice::millis(0..gap);
                if !matches!(task, Task::HoldCommits | Task::LimitCpu) {
                    self.begin(task);
                }
            }
        }
    }

    /// The log is down for a moment, and comes back older or empty. Some nodes restart on it before it is rebuilt. All the
    /// checks of reads and acknowledgements go on meanwhile.
    fn restore_old_log(&mut self) {
        let (world, downtime) = (self.cluster.world, dice::millis(100..3_000));
        self.work_for(dice::millis(0..3_000), |_| {});
        world.afflict(Trouble::Ailing(Service::Log, None, Ailment::Down), downtime + Duration::from_millis(20));
        self.work_for(downtime, |_| {});
        let crash_chance = dice::pick(&[0.0, 0.5, 1.0]);
        for node in self.cluster.nodes().into_iter().filter(|_| dice::chance(crash_chance)) {
            self.cluster.crash(node.name, dice::millis(1..2_000));
        }
        world.audit().restore_log(dice::pick(&[1, 1, 2, 3, 20, usize::MAX]));
        let outage = dice::millis(0..10_000);
        self.cluster.nodes().iter().for_each(|node| world.audit().out_of_touch(node.name, outage));
        self.work_for(outage, |_| {});
        world.audit().rebuild_log();
        self.calm();
    }

    /// One worker can never again dial the others.
    fn cut_dials_for_good(&mut self) {
        let workers = self.cluster.workers();
        let victim = dice::pick(&workers);
        nemesis::cut_dials(&self.cluster, victim, Duration::from_secs(3_600));
        let is_left_out = self.work_in_spite_of(victim);
        Mark::CommonNodeBlamed.hit_if(workers.len() >= 8 && is_left_out);
    }

    /// One worker has a partial fault for ever.
    fn impair_for_good(&mut self) {
        let victim = dice::pick(&self.cluster.workers());
        self.cluster.world.afflict(nemesis::partial_fault(victim), Duration::from_secs(3_600));
        Mark::HalfSoundWorkerLeftOut.hit_if(self.work_in_spite_of(victim));
    }

    /// Under load, commits go on, and nobody else is left out for what ails the `victim`. Returns whether that one is.
    fn work_in_spite_of(&mut self, victim: Name) -> bool {
        let (world, workers) = (self.cluster.world, self.cluster.workers());
        self.work_for(4 * FAILOVER, |_| {
            assert!(clock::now() < world.audit().latest().expect("a commit").at + FAILOVER, "commits have stopped");
        });
        let out = || {
            let members = world.audit().latest().expect("a commit").commit.members.clone();
            Vec::from_iter(workers.iter().copied().filter(|name| members.iter().all(|member| member.name != *name)))
        };
        // Of two, either will do.
        self.run_until("only the faulty worker is left out", FAILOVER, |_| {
            out().iter().all(|name| *name == victim) || workers.len() == 2
        });
        out() == [victim]
    }

    fn bereave(&mut self) {
        let generation = |this: &Self| this.cluster.world.audit().latest().map(|latest| latest.commit.generation);
        let last = generation(self);
        let Some(loss) = nemesis::strike_for_good(&mut self.cluster) else { return };
        // The first may have been in flight, and the second may have run its epochs before the loss was felt.
        let third = Mark::CommitChecked.count() + 3;
        let goes_on = || loss == Loss::LinkBetweenWorkers && Mark::CommitChecked.count() >= third;
        self.run_until("commits resume in spite of it", FAILOVER, |this| generation(this) > last || goes_on());
        let has_failed_over = generation(self) > last;
        Mark::FailedOver.hit_if(has_failed_over);

        // A node that is half cut off is tried again from time to time.
        let watch = dice::pick(&[Duration::ZERO, Duration::ZERO, 2 * FAILOVER]);
        self.watch_commits(if has_failed_over { watch } else { 2 * FAILOVER });

        // A loss that no recovery has dealt with may be in no client's way, on any worker.
        let tasks = [Task::ReadAll, Task::Insert, Task::Inspect, Task::DropView, Task::CreateView];
        for task in tasks.into_iter().chain((0..PRODUCERS.len()).map(Task::Produce)) {
            for worker in self.cluster.workers() {
                if generation(self) == last && !self.gets_through(worker, task) {
                    self.run_until("what fails a session is dealt with", FAILOVER, |this| generation(this) > last);
                    self.watch_commits(2 * FAILOVER);
                }
            }
        }
        if !has_failed_over {
            self.finish_backfills();
        }
    }

    fn finish_backfills(&mut self) {
        self.release_until("all backfills finish, and no view trails", TIMEOUT, |this| {
            let audit = this.cluster.world.audit();
            audit.latest().is_some_and(|latest| {
                let awaits_swap = latest.catalog.iter().any(|(_, it)| it.is_ready() && it.is_replacement());
                latest.unfinished().next().is_none()
                    && latest.commit.trailing.views().next().is_none()
                    && !(awaits_swap && audit.ledger.is_evolving())
            })
        });
    }

    fn watch_commits(&mut self, time: Duration) {
        let end = clock::now() + time;
        while clock::now() < end {
            self.step();
            let last = self.cluster.world.audit().latest().expect("a commit").at;
            assert!(clock::now() < last + FAILOVER, "commits have stopped again");
        }
    }

    fn gets_through(&mut self, worker: Name, task: Task) -> bool {
        let session = self.cluster.begin(worker, task);
        self.run_until("a last session ends", TIMEOUT, |_| session.is_finished());
        at_once(session).is_ok_and(|got_through| got_through)
    }

    /// Like [`Self::run_until`], but meanwhile lifts what clients have put in the way. That is done again and again, as
    /// a command whose outcome was unknown may yet take effect.
    fn release_until(&mut self, goal: &str, timeout: Duration, is_reached: impl Fn(&Self) -> bool) {
        let mut next = clock::now();
        self.run_until(goal, timeout, |this| {
            if clock::now() >= next {
                next = clock::now() + Duration::from_secs(2);
                this.begin(Task::Release);
                if this.is_under_load {
                    this.begin(Task::Produce(dice::within(0..PRODUCERS.len())));
                }
            }
            is_reached(this)
        });
    }

    fn run_until(&mut self, goal: &str, timeout: Duration, mut is_reached: impl FnMut(&mut Self) -> bool) {
        let deadline = clock::now() + timeout;
        while !is_reached(self) {
            let waiting = Vec::from_iter(self.sessions.iter().map(|(task, _)| task));
            assert!(clock::now() < deadline, "after {timeout:?} it isn't so that {goal}; waiting: {waiting:?}");
            (0..20).for_each(|_| self.step());
        }
        tracing::info!("{goal}");
    }

    fn step(&mut self) {
        self.cluster.step();
        self.causes.iter_mut().for_each(|causes| causes.check(&self.cluster));
        self.sessions.retain(|(_, session)| !session.is_finished());
    }

    fn begin(&mut self, task: Task) {
        let workers = self.cluster.workers();
        if !workers.is_empty() {
            self.sessions.push((task, self.cluster.begin(dice::pick(&workers), task)));
        }
    }
}
