//! The nemesis: injects faults one after another, some on top of each other, and heals them.
//!
//! Faults are dealt from a shuffled deck, so a short run meets most kinds. A fault is held briefly, which lands the heal
//! in the middle of detection and recovery, or until the rest of the cluster has committed without the victim, which
//! makes it a zombie when it returns. Now and then all is left calm, as the promise of freshness needs.

mod backups;
mod cluster;
mod folder;
mod log;
mod network;
mod partial;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tokio::time::{sleep, timeout};

use self::backups::Backups;
pub use self::cluster::{Cluster, ClusterOptions};
use self::folder::{Damage, HungDisk};
use self::log::Backup;
use self::network::{Cut, Effect};
use self::partial::Partial;
use crate::history::{Event, Goal, Harm, Time};
use crate::load::{Load, between};

/// How long a healed cluster may take to serve again.
const RECOVERY: Duration = Duration::from_secs(60);
/// The 20 s that a node has to hand over after SIGTERM, and a second to exit.
const DEPARTURE: Duration = Duration::from_secs(21);
/// The longest that a fault is held. It is above the 10 s in which commits must resume after a kill.
const LONG: Duration = Duration::from_secs(12);
const CALM: Duration = Duration::from_secs(9);
const AFTERMATH: Duration = Duration::from_secs(6);
const FAULTS_BETWEEN_CALMS: usize = 30;

#[derive(Clone, Copy, Debug)]
enum Target {
    Worker,
    Leader,
    Any,
    All,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill(Target, Option<Damage>),
    Pause(Target),
    /// Cuts a node off from all others, or from one.
    Isolate(Target),
    /// Cuts everyone off from the bucket or from etcd, where they are proxied; otherwise as `Isolate`.
    Outage,
    /// A worker joins, or one drains.
    Resize,
    RollingRestart,
    /// Harms the cached files of all workers while they run.
    CacheDamage,
    Partial(Partial),
    /// A worker comes with a mistyped store or address.
    Misconfigured,
    /// A node starts again with a wrong clock, which it keeps until the next node gets one.
    WrongClock,
    /// The commit log is put back from a backup, and later rebuilt.
    OldLog,
    /// Waits until a view trails, and then kills a worker or the leader.
    KillWhileTrailing(Target),
    /// The same, but a worker joins or drains.
    ResizeWhileTrailing,
}

const DECK: [Fault; 37] = [
    Fault::Kill(Target::Worker, None),
    Fault::Kill(Target::Worker, Some(Damage::Wipe)),
    Fault::Kill(Target::Worker, Some(Damage::Stale)),
    Fault::Kill(Target::Worker, Some(Damage::Corrupt)),
    Fault::Kill(Target::Leader, None),
    Fault::Kill(Target::Leader, Some(Damage::Wipe)),
    Fault::Kill(Target::Any, None),
    Fault::Kill(Target::All, None),
    Fault::Kill(Target::All, Some(Damage::Corrupt)),
    Fault::Pause(Target::Worker),
    Fault::Pause(Target::Leader),
    Fault::Pause(Target::Any),
    Fault::Isolate(Target::Worker),
    Fault::Isolate(Target::Leader),
    Fault::Isolate(Target::Any),
    Fault::Outage,
    Fault::Resize,
    Fault::Resize,
    Fault::Resize,
    Fault::RollingRestart,
    Fault::CacheDamage,
    Fault::CacheDamage,
    Fault::Partial(Partial::SlowNode),
    Fault::Partial(Partial::HungDisk),
    Fault::Partial(Partial::SmallMessages),
    Fault::Partial(Partial::NarrowLink),
    Fault::Partial(Partial::DeadConnections),
    Fault::Partial(Partial::DiallingCut),
    Fault::Partial(Partial::RefusedReads),
    Fault::Partial(Partial::RefusedWrites),
    Fault::Partial(Partial::RefusedObject),
    Fault::Misconfigured,
    Fault::WrongClock,
    Fault::OldLog,
    Fault::KillWhileTrailing(Target::Worker),
    Fault::KillWhileTrailing(Target::Leader),
    Fault::ResizeWhileTrailing,
];

/// What ends a fault. Departures come last, as they may need the rest of the cluster.
enum Remedy {
    Restart(Vec<String>),
    Resume(Vec<String>),
    Reconnect,
    Unblock(HungDisk),
    /// A node, and when it got SIGTERM.
    Depart(String, Time),
}

pub struct Nemesis {
    cluster: Cluster,
    load: Arc<Load>,
    rng: StdRng,
    /// The faults of this run, and those of them that are left before the next shuffle.
    full_deck: Vec<Fault>,
    deck: Vec<Fault>,
    remedies: Vec<Remedy>,
    backups: Backups,
    /// The nodes that are down, paused, hung or leaving.
    victims: Vec<String>,
    usual_workers: usize,
    injected: usize,
    /// Whether every worker has served since the last fault.
    healthy: bool,
    /// How long the cluster is waited for before it counts as stuck.
    timeout: Duration,
    has_kafka: bool,
}

impl Nemesis {
    /// Deals the faults whose names contain one of the comma-separated texts of `only`.
    pub fn new(
        cluster: Cluster,
        load: Arc<Load>,
        seed: u64,
        only: &str,
        is_timed: bool,
        has_kafka: bool,
    ) -> Result<Self> {
        let (rng, usual_workers) = (StdRng::seed_from_u64(!seed), cluster.workers().len());
        let full_deck = Vec::from_iter(
            DECK.into_iter().filter(|fault| only.split(',').any(|text| format!("{fault:?}").contains(text))),
        );
        ensure!(!full_deck.is_empty(), "no fault's name has \"{only}\". They are {DECK:?}");
        let (deck, remedies, backups, victims) = Default::default();
        let timeout = if is_timed { RECOVERY } else { 3 * RECOVERY };
        Ok(Self {
            cluster,
            load,
            rng,
            full_deck,
            deck,
            remedies,
            backups,
            victims,
            usual_workers,
            injected: 0,
            healthy: false,
            timeout,
            has_kafka,
        })
    }

    /// Injects so many faults, unless the cluster gets stuck first. Returns whether it is serving.
    pub async fn run(&mut self, faults: usize) -> Result<bool> {
        while self.injected < faults {
            if !self.calm().await? {
                return Ok(false);
            }
            // The time to recover is judged only when a kill comes alone, and the victim stays down.
            let target = *[Target::Worker, Target::Leader].choose(&mut self.rng).expect("there are two");
            self.inject(Fault::Kill(target, None)).await?;
            self.load.any_commit(LONG).await;
            self.heal().await?;

            let next_calm = faults.min(self.injected + FAULTS_BETWEEN_CALMS);
            while self.injected < next_calm {
                if self.rng.random_bool(0.75) && !self.settle().await? {
                    return Ok(false);
                }
                sleep(between(&mut self.rng, 0, 2000)).await;
                self.tend_backups().await?;
                self.episode().await?;
            }
        }
        let serving = self.settle().await? && self.load.await_producers(self.timeout).await;
        if serving {
            self.take_last_backup().await?;
        }
        self.cluster.revive_crashed(&[])?;
        Ok(serving)
    }

    /// One fault, or a few that overlap.
    async fn episode(&mut self) -> Result<()> {
        loop {
            if self.deck.is_empty() {
                self.deck.clone_from(&self.full_deck);
                self.deck.shuffle(&mut self.rng);
            }
            let fault = self.deck.pop().expect("the deck was just refilled");
            self.inject(fault).await?;
            if self.rng.random_bool(0.4) && !matches!(fault, Fault::Kill(Target::All, _)) {
                self.load.any_commit(LONG).await;
            }
            sleep(between(&mut self.rng, 0, 1500)).await;
            if self.rng.random_bool(0.7) {
                return self.heal().await;
            }
        }
    }

    /// A time without failures, in which a worker may still join or drain.
    async fn calm(&mut self) -> Result<bool> {
        if !self.settle().await? || !self.load.await_producers(self.timeout).await {
            return Ok(false);
        }
        let from = self.load.history.now();
        let resize = async {
            sleep(between(&mut self.rng, 500, 2500)).await;
            self.inject(Fault::Resize).await?;
            self.heal().await?;
            // Partitions move only once caches are warm, and the calm must cover the move and what follows it.
            self.load.await_shares(self.timeout).await;
            sleep(AFTERMATH).await;
            anyhow::Ok(())
        };
        tokio::join!(resize, sleep(CALM)).0?;
        self.load.history.record(Event::Calm { from, to: self.load.history.now() });
        self.settle().await
    }

    async fn settle(&mut self) -> Result<bool> {
        let mut service = std::pin::pin!(self.load.await_service(self.timeout));
        self.healthy = loop {
            self.cluster.revive_crashed(&self.victims)?;
            if let Ok(serving) = timeout(Duration::from_secs(1), &mut service).await {
                break serving;
            }
        };
        Ok(self.healthy)
    }

    async fn inject(&mut self, fault: Fault) -> Result<()> {
        self.cluster.revive_crashed(&self.victims)?;
        match fault {
            Fault::Kill(target, damage) => self.kill(target, damage).await?,
            Fault::Pause(target) => {
                let nodes = self.choose(target).await;
                if !nodes.is_empty() {
                    self.announce(format!("pause {target:?} {nodes:?}"), self.harm(&nodes, Harm::LonePause), &nodes);
                    nodes.iter().for_each(|node| self.cluster.signal(node, libc::SIGSTOP));
                    self.victims.extend(nodes.clone());
                    self.remedies.push(Remedy::Resume(nodes));
                }
            }
            Fault::Outage if !self.cluster.services.is_empty() => {
                let service = self.cluster.services.choose(&mut self.rng).expect("there are some").clone();
                self.cut(vec![service], self.cluster.nodes.keys().cloned().collect(), Harm::Disruption);
            }
            Fault::Outage => self.isolate(Target::Any).await,
            Fault::Isolate(target) => self.isolate(target).await,
            Fault::Resize => self.resize().await?,
            Fault::RollingRestart => self.rolling_restart().await?,
            Fault::CacheDamage => {
                self.announce("damage the workers' caches".into(), Harm::Disruption, &[]);
                let rng = &mut StdRng::from_seed(self.rng.random());
                self.cluster.nodes.values().for_each(|node| folder::damage_live(&node.dir, rng));
            }
            Fault::Partial(partial) => self.impair(partial).await?,
            Fault::Misconfigured => self.join_misconfigured().await?,
            Fault::WrongClock => self.set_wrong_clock().await?,
            Fault::OldLog => self.restore_old_log().await?,
            Fault::KillWhileTrailing(target) => {
                self.await_trailing().await?;
                self.kill(target, None).await?;
            }
            Fault::ResizeWhileTrailing => {
                self.await_trailing().await?;
                self.resize().await?;
            }
        }
        Ok(())
    }

    /// Heals the cluster, as no surge gets through otherwise, and waits for one to make a view trail.
    async fn await_trailing(&mut self) -> Result<()> {
        self.heal().await?;
        let has_trailed = async {
            while self.load.first_value("SELECT name FROM seamline.views WHERE trailing").await.is_none() {
                sleep(Duration::from_millis(50)).await;
            }
        };
        if timeout(LONG, has_trailed).await.is_ok() {
            self.load.history.record(Event::Confirmed { what: "faults that came while a view trailed".into() });
        }
        Ok(())
    }

    async fn kill(&mut self, target: Target, damage: Option<Damage>) -> Result<()> {
        let nodes = self.choose(target).await;
        self.kill_nodes(target, nodes, damage).await
    }

    async fn kill_nodes(&mut self, target: Target, nodes: Vec<String>, damage: Option<Damage>) -> Result<()> {
        if nodes.is_empty() {
            return Ok(());
        }
        let harm = self.harm(&nodes, Harm::LoneKill);
        let harmed = damage.map(|damage| format!(", folder: {damage:?}")).unwrap_or_default();
        nodes.iter().for_each(|node| self.cluster.signal(node, libc::SIGKILL));
        self.announce(format!("kill {target:?} {nodes:?}{harmed}"), harm, &[]);
        for node in &nodes {
            self.cluster.reap(node, self.timeout).await?;
            let dir = &self.cluster.nodes[node].dir;
            match damage {
                Some(damage) => folder::damage(dir, damage, &mut StdRng::from_seed(self.rng.random()))?,
                None => folder::remember(dir)?,
            }
        }
        self.victims.extend(nodes.clone());
        self.remedies.push(Remedy::Restart(nodes));
        Ok(())
    }

    /// Only one clock is wrong at a time, and by less than a bucket's check of signatures allows.
    async fn set_wrong_clock(&mut self) -> Result<()> {
        self.heal().await?;
        // libfaketime misses the timed waits of a worker's Kafka client, which would then last as long as the clock is ahead.
        let target = if self.has_kafka { Target::Leader } else { Target::Any };
        let (mut nodes, seconds) = (self.choose(target).await, self.rng.random_range(-600..600));
        if cluster::faketime().is_some() {
            println!("the clock of {} will be {seconds:+} s off", nodes[0]);
            let former = self.cluster.wrong_clock.replace((nodes[0].clone(), seconds)).map(|(node, _)| node);
            nodes.extend(former.filter(|node| *node != nodes[0] && self.cluster.nodes.contains_key(node)));
            self.load.history.record(Event::Confirmed { what: "nodes that were given a wrong clock".into() });
        }
        self.kill_nodes(target, nodes, None).await
    }

    async fn isolate(&mut self, target: Target) {
        let nodes = self.choose(target).await;
        let mut others: Vec<_> = self.cluster.nodes.keys().filter(|node| !nodes.contains(node)).cloned().collect();
        if self.rng.random() {
            others.extend(self.cluster.services.clone());
        }
        if self.rng.random_bool(0.3) {
            others = others.choose(&mut self.rng).cloned().into_iter().collect();
        }
        if !nodes.is_empty() {
            let harm = self.harm(&nodes, Harm::LoneImpairment);
            self.cut(nodes, others, harm);
            if self.rng.random_bool(0.4) {
                sleep(LONG).await;
            }
        }
    }

    fn cut(&mut self, near: Vec<String>, far: Vec<String>, harm: Harm) {
        let breaks = self.rng.random();
        let (arrow, ways) =
            [("-/->", 0..1), ("<-/-", 1..2), ("<-/->", 0..2), ("<-/->", 0..2)][self.rng.random_range(0..4)].clone();
        self.announce(format!("cut {near:?} {arrow} {far:?}, breaks: {breaks}"), harm, &near);
        let cut = |from, to| Cut { from, to, is_of_dials: false, effect: Effect::Silence, breaks };
        self.apply([cut(near.clone(), far.clone()), cut(far, near)][ways].to_vec());
    }

    fn apply(&mut self, cuts: Vec<Cut>) {
        self.cluster.network.cut(&cuts);
        self.remedies.push(Remedy::Reconnect);
    }

    async fn join_misconfigured(&mut self) -> Result<()> {
        let (has_wrong_store, harm) = (self.rng.random(), self.harm(&[], Harm::LoneImpairment));
        let name = self.cluster.join_misconfigured(has_wrong_store)?;
        self.announce(
            format!("{name} comes with a wrong {}", if has_wrong_store { "store" } else { "address" }),
            harm,
            &[],
        );
        sleep(Duration::from_secs(2)).await;
        self.load.any_commit(LONG).await;
        self.cluster.reap(&name, Duration::ZERO).await?;
        self.cluster.nodes.remove(&name);
        Ok(())
    }

    /// The coordinators, and perhaps the workers, start again on the old log before it is rebuilt.
    async fn restore_old_log(&mut self) -> Result<()> {
        self.heal().await?;
        let backup = Backup::take(&self.cluster.storage().1).await?;
        // A log that has lost a single entry gets it back by itself.
        let is_outdated = self.load.any_commit(LONG).await && self.load.any_commit(LONG).await;
        sleep(between(&mut self.rng, 0, 3000)).await;

        let with_workers = self.rng.random();
        let nodes = self.cluster.nodes.iter().filter(|(_, node)| with_workers || !node.is_worker());
        let nodes = Vec::from_iter(nodes.map(|(name, _)| name.clone()));
        self.announce(format!("the commit log is restored from a backup, under {nodes:?}"), Harm::Disruption, &[]);
        for node in &nodes {
            self.cluster.reap(node, Duration::ZERO).await?;
        }
        backup.restore().await?;
        nodes.iter().try_for_each(|node| self.cluster.launch(node))?;
        sleep(between(&mut self.rng, 500, 4000)).await;

        let coordinators = Vec::from_iter(nodes.into_iter().filter(|node| !self.cluster.nodes[node].is_worker()));
        for node in &coordinators {
            self.cluster.reap(node, Duration::ZERO).await?;
        }
        let (from, has_rebuilt) = (self.load.history.now(), self.cluster.rebuild_log().await?);
        let is_right = has_rebuilt.is_some_and(|has_rebuilt| has_rebuilt || !is_outdated);
        self.load.awaited(Goal::Service, "a rebuilt commit log".into(), from, is_right);
        if has_rebuilt == Some(true) {
            self.load
                .history
                .record(Event::Confirmed { what: "commit logs that lost entries and were rebuilt".into() });
        }
        self.remedies.push(Remedy::Restart(coordinators));
        self.heal().await
    }

    /// Keeps the number of workers within one of the usual.
    async fn resize(&mut self) -> Result<()> {
        let leaving = self.remedies.iter().filter(|remedy| matches!(remedy, Remedy::Depart(..))).count();
        let workers = self.cluster.workers().len() - leaving;
        if workers < self.usual_workers || (workers == self.usual_workers && self.rng.random()) {
            let worker = self.cluster.join().await?;
            self.announce(format!("join {}", worker.name), self.harm(&[], Harm::Resize), &[]);
            self.load.admit(worker);
        } else if let Some(node) = self.choose(Target::Worker).await.pop() {
            self.announce(format!("drain {node}"), self.harm(&[], Harm::Resize), &[]);
            self.cluster.signal(&node, libc::SIGTERM);
            self.victims.push(node.clone());
            self.remedies.push(Remedy::Depart(node, self.load.history.now()));
        }
        Ok(())
    }

    async fn rolling_restart(&mut self) -> Result<()> {
        self.heal().await?;
        self.announce("rolling restart".into(), Harm::Disruption, &[]);
        for node in Vec::from_iter(self.cluster.nodes.keys().cloned()) {
            if !self.settle().await? {
                break;
            }
            self.cluster.signal(&node, libc::SIGTERM);
            self.await_departure(&node, self.load.history.now()).await?;
            self.cluster.launch(&node)?;
        }
        self.healthy = false;
        Ok(())
    }

    async fn heal(&mut self) -> Result<()> {
        let mut remedies = std::mem::take(&mut self.remedies);
        remedies.sort_by_key(|remedy| matches!(remedy, Remedy::Depart(..)));
        for remedy in remedies {
            let at = self.load.history.now();
            let what = match remedy {
                Remedy::Restart(nodes) => {
                    nodes.iter().try_for_each(|node| self.cluster.launch(node))?;
                    format!("restart {nodes:?}")
                }
                Remedy::Resume(nodes) => {
                    nodes.iter().for_each(|node| self.cluster.signal(node, libc::SIGCONT));
                    format!("resume {nodes:?}")
                }
                Remedy::Reconnect => {
                    self.cluster.network.heal();
                    "reconnect".into()
                }
                Remedy::Unblock(disk) => {
                    disk.unblock().await?;
                    "the disk answers again".into()
                }
                Remedy::Depart(node, told) => {
                    self.await_departure(&node, told).await?;
                    self.load.retire(&node);
                    self.cluster.nodes.remove(&node);
                    continue;
                }
            };
            self.load.history.record(Event::Healed { what, at });
        }
        self.victims.clear();
        Ok(())
    }

    /// Waits for a node that got SIGTERM when it was `told`.
    async fn await_departure(&mut self, node: &str, told: Time) -> Result<()> {
        let (what, now) = (format!("{node} to leave after SIGTERM"), self.load.history.now());
        let is_prompt =
            self.cluster.ends_within(node, Duration::from_secs_f64(told.plus(DEPARTURE).seconds_since(now))).await;
        self.load.awaited(Goal::Departure, what.clone(), told, is_prompt);
        let has_left = self.cluster.reap(node, self.timeout).await?;
        self.load.awaited(Goal::Service, what, told, has_left);
        Ok(())
    }

    /// Nodes that are not victims already. If no worker names the leader, any coordinator will do.
    async fn choose(&mut self, target: Target) -> Vec<String> {
        let leader = if matches!(target, Target::Leader) { self.load.leader().await } else { None };
        let spared = self.cluster.nodes.iter().filter(|(name, _)| !self.victims.contains(name));
        let suitable = spared.filter(|(_, node)| match target {
            Target::Worker => node.is_worker(),
            Target::Leader => !node.is_worker(),
            Target::Any | Target::All => true,
        });
        let names: Vec<_> = suitable.map(|(name, _)| name.clone()).collect();
        let any = names.choose(&mut self.rng).cloned();
        match target {
            Target::All => names,
            _ => leader.filter(|leader| names.contains(leader)).or(any).into_iter().collect(),
        }
    }

    /// A fault of these nodes is alone if the cluster was healthy, and it leaves a worker to go on with.
    fn harm(&self, nodes: &[String], if_alone: Harm) -> Harm {
        let spares_a_worker = self.cluster.workers().iter().any(|worker| !nodes.contains(&worker.name));
        match if_alone {
            _ if self.healthy && nodes.len() <= 1 && spares_a_worker => if_alone,
            Harm::LoneKill => Harm::Kill,
            Harm::LonePause => Harm::Pause,
            _ => Harm::Disruption,
        }
    }

    fn announce(&mut self, what: String, harm: Harm, victims: &[String]) {
        let at = self.load.history.now();
        (self.injected, self.healthy) = (self.injected + 1, false);
        println!("{at} {:>4}  {what}", self.injected);
        self.load.history.record(Event::Fault { what, harm, victims: victims.to_vec(), at });
    }
}
