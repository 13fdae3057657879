//! A node as a process: it can be paused, starved and killed.
//!
//! Each has tokio runtimes of its own, with stopped clocks, which run only when it is given a turn. A paused process
//! gets no turns, and then finds that time has jumped. Killing one drops its runtimes, and with them all its tasks.

use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use rand::seq::SliceRandom;
use seamline_core::Incarnation;
use seamline_node::{Credentials, Environment, Hooks};
use seamline_store::Bucket;
use seamline_store::log::CommitLog;
use tokio::runtime::{Builder, Handle, Runtime};

use super::network::Port;
use super::{Node, Trouble, World};
use crate::names::Name;
use crate::{clock, dice};

/// A runtime that has been sent nothing gets a turn this often, so its timers may be this late.
const IDLE_TURN: Duration = Duration::from_millis(25);
const STARVED_TURN: Duration = Duration::from_millis(900);
const CRAWLING_TURN: Duration = Duration::from_millis(200);
/// The wall clock at the start.
const DAWN: Duration = Duration::from_secs(1_800_000_000);

impl Node {
    pub fn nudge(&self) {
        self.has_news.store(true, Ordering::Relaxed);
    }

    fn wall_clock(&self) -> SystemTime {
        let hours = [-1, 1].into_iter().filter(|&hours| self.world.has(Trouble::Skewed(self.name, hours))).sum::<i64>();
        let time = SystemTime::UNIX_EPOCH + DAWN + clock::now() + Duration::from_secs((3600 * (1 + hours)) as u64);
        self.started_at.get_or_init(|| time);
        time
    }
}

pub struct Process {
    pub node: &'static Node,
    foreground: Threads,
    background: Threads,
}

impl Process {
    pub fn start(world: &'static World, name: Name) -> Self {
        let node = Node { name, world, port: Port::default(), started_at: OnceLock::new(), has_news: true.into() };
        let node = &*Box::leak(Box::new(node));
        world.listeners.lock().insert(name, node);
        Self { node, foreground: Threads::new(), background: Threads::new() }
    }

    pub fn foreground(&self) -> &Handle {
        self.foreground.runtime.handle()
    }

    pub fn background(&self) -> &Handle {
        self.background.runtime.handle()
    }

    pub fn bucket(&self) -> Bucket {
        let objects = Arc::new(super::bucket::Objects(self.node));
        Bucket::over_network(objects.clone(), objects)
    }

    pub fn environment(&self, hooks: Hooks) -> Environment {
        let node = self.node;
        Environment {
            network: Arc::new(node),
            log: CommitLog::new(Arc::new(node)),
            clock: Arc::new(|| node.wall_clock()),
            machine_uptime: || None,
            process_time: None,
            runtime: self.foreground().clone(),
            zone: node.world.audit().placement.zones.get(node.name).map(u8::to_string),
            secret: Vec::new(),
            credentials: Arc::new(Credentials::new(Incarnation(dice::within(0..u64::MAX)))),
            silences: Default::default(),
            transfers: Default::default(),
            hooks,
        }
    }

    /// Gives a turn to each that is due one, in any order.
    pub fn take_turns<'a>(processes: impl Iterator<Item = &'a mut Self>) {
        let mut due = Vec::new();
        for Self { node, foreground, background } in processes {
            let is = |trouble: fn(Name) -> Trouble| node.world.has(trouble(node.name));
            if is(Trouble::Paused) || is(Trouble::Throttled) && clock::now().as_millis() % 200 >= 40 {
                [foreground, background].into_iter().for_each(|threads| threads.was_paused = true);
                continue;
            }
            if is(Trouble::Crawling) && foreground.lag() < CRAWLING_TURN {
                continue;
            }
            if node.has_news.swap(false, Ordering::Relaxed) || foreground.lag() >= IDLE_TURN {
                due.push((node.name, foreground));
            }
            if background.lag() >= IDLE_TURN && (background.lag() >= STARVED_TURN || !is(Trouble::Starved)) {
                due.push((node.name, background));
            }
        }
        dice::with(|rng| due.shuffle(rng));
        due.into_iter().for_each(|(name, threads)| clock::acting_as(name, || threads.catch_up()));
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.node.world.listeners.lock().remove(self.node.name);
        self.node.port.close();
    }
}

struct Threads {
    runtime: Runtime,
    ran_until: Duration,
    was_paused: bool,
}

impl Threads {
    fn new() -> Self {
        let runtime = Builder::new_current_thread().enable_time().start_paused(true).build().expect("a runtime");
        Self { runtime, ran_until: clock::now(), was_paused: false }
    }

    fn lag(&self) -> Duration {
        clock::now() - self.ran_until
    }

    fn catch_up(&mut self) {
        let (mut lag, was_paused) = (self.lag(), std::mem::take(&mut self.was_paused));
        self.ran_until = clock::now();
        self.runtime.block_on(async {
            if was_paused {
                tokio::time::advance(std::mem::take(&mut lag)).await;
            }
            tokio::time::sleep(lag).await;
        });
    }
}
