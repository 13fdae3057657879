//! All that lies outside the nodes: the network, the bucket and the commit log, and what ails them.
//!
//! Whatever a node sends goes on one agenda, and takes effect when the clock gets there. By then its sender may have
//! given up, been paused or died, just as with a real request.

mod bucket;
mod disk;
mod log;
mod network;
mod process;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use object_store::memory::InMemory;
use object_store::path::Path;
use parking_lot::{Mutex, MutexGuard};
use seamline_store::log::Memory;
use tokio::sync::oneshot;

pub use self::bucket::ReadFault;
pub use self::disk::Disks;
use self::network::Port;
pub use self::process::Process;
use crate::audit::Audit;
use crate::marks::Mark;
use crate::names::Name;
use crate::{clock, dice};

type Event = Box<dyn FnOnce() + Send>;

/// The most that the clock moves at once.
const LONGEST_STEP: Duration = Duration::from_millis(10);

/// Something that is wrong for a while.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Trouble {
    /// Nothing gets from the first node to the second.
    Cut(Name, Name),
    /// The node can't open connections to workers: its dials are refused if `true`, or else get no answer.
    NoDialling(Name, bool),
    /// Nothing gets between this node and any other.
    Isolated(Name),
    /// What the node sends to others is late, but not so late that it seems dead.
    Lagging(Name),
    /// Only small messages get between the worker and other workers; or if `true`, any other node.
    SmallPackets(Name, bool),
    /// The node runs only now and then, but often enough not to seem dead.
    Crawling(Name),
    /// The worker's uploads take seconds, but for those of its probes.
    Straggling(Name),
    /// The worker runs for only a fifth of the time, as under a quota.
    Throttled(Name),
    /// Each object takes the worker seconds to upload, even a probe.
    SlowUploads(Name),
    /// The worker's probes take seconds to upload, and nothing else does.
    SlowProbes(Name),
    /// The worker's pings of the bucket get no answer, though all its other requests do.
    Unpingable(Name),
    /// Few bytes a second get to the worker from other workers.
    NarrowLinks(Name),
    /// The node doesn't run.
    Paused(Name),
    /// The worker's background threads hardly run.
    Starved(Name),
    /// The node's wall clock is this many hours off.
    Skewed(Name, i64),
    /// A service is unwell, as seen from one node or from all.
    Ailing(Service, Option<Name>, Ailment),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Service {
    Bucket,
    Log,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ailment {
    /// A request takes up to four barriers.
    Slow,
    /// Every request fails, having done nothing.
    Down,
    /// Many requests fail: before they take effect, after, or while they are still on their way.
    Flaky,
    /// Some reads of the bucket return wrong bytes.
    Garbling,
    /// What a worker writes to the bucket goes to a copy of it, which no coordinator sees.
    Astray,
    /// Objects in the bucket can't be read. All other requests are answered.
    Unreadable,
    /// The same for writing them.
    Unwritable,
}

/// One process, as the world knows it.
pub struct Node {
    pub name: Name,
    world: &'static World,
    port: Port,
    /// The first reading of its wall clock, by which the log tells a coordinator from its namesakes.
    started_at: OnceLock<SystemTime>,
    has_news: AtomicBool,
}

pub struct World {
    /// The bytes that a connection holds in each direction.
    window: usize,
    agenda: Mutex<BTreeMap<Duration, Vec<Event>>>,
    /// Each with its end.
    troubles: Mutex<Vec<(Trouble, Duration)>>,
    listeners: Mutex<BTreeMap<Name, &'static Node>>,
    objects: Arc<InMemory>,
    /// Those of the `objects` that have gone [astray](Ailment::Astray), and so count as not being in the bucket.
    astray: Mutex<BTreeSet<Path>>,
    /// The files that no node can read, each with the offsets of the extents that the fault is aimed at.
    read_faults: Mutex<BTreeMap<Path, (ReadFault, Vec<u64>)>>,
    register: Arc<Memory>,
    audit: Mutex<Audit>,
}

impl World {
    pub fn new(window: usize) -> &'static Self {
        let (objects, register) = (Arc::new(InMemory::new()), Arc::new(Memory::default()));
        let audit = Mutex::new(Audit::new(objects.clone(), register.clone()));
        let (agenda, troubles, listeners, astray, read_faults) = Default::default();
        Box::leak(Box::new(Self { window, agenda, troubles, listeners, objects, astray, read_faults, register, audit }))
    }

    pub fn audit(&self) -> MutexGuard<'_, Audit> {
        self.audit.lock()
    }

    /// Moves the clock on, and lets happen what is due.
    pub fn step(&self) {
        let limit = clock::now() + LONGEST_STEP;
        let due = self.agenda.lock().first_entry().filter(|next| *next.key() <= limit).map(|next| next.remove_entry());
        let (now, events) = due.unwrap_or((limit, Vec::new()));
        clock::advance_to(now);
        self.troubles.lock().retain(|(_, end)| now < *end);
        events.into_iter().for_each(|event| event());
    }

    pub fn afflict(&self, trouble: Trouble, duration: Duration) {
        tracing::info!("{trouble:?} for {duration:?}");
        self.troubles.lock().push((trouble, clock::now() + duration));
        let mut audit = self.audit();
        match trouble {
            Trouble::Cut(from, to) => [from, to].into_iter().for_each(|name| audit.out_of_touch(name, duration)),
            Trouble::Isolated(name) | Trouble::Paused(name) | Trouble::Ailing(Service::Log, Some(name), _) => {
                audit.out_of_touch(name, duration)
            }
            Trouble::SmallPackets(name, true) | Trouble::Crawling(name) => audit.out_of_touch(name, duration),
            Trouble::Ailing(_, Some(name), Ailment::Astray) => audit.out_of_touch(name, duration),
            Trouble::Ailing(Service::Log, None, _) => {
                self.listeners.lock().keys().for_each(|name| audit.out_of_touch(name, duration));
            }
            _ => {}
        }
    }

    pub fn heal(&self) {
        self.troubles.lock().clear();
        self.read_faults.lock().clear();
    }

    /// A worker's partitions in the latest commit, in even shares.
    pub fn share_of(&self, worker: Name) -> f64 {
        let latest = self.audit().latest().expect("a commit");
        let (members, ownership) = (&latest.commit.members, &latest.commit.ownership);
        let held = members.iter().position(|it| it.name == worker).map_or(0, |it| ownership.partitions_of(it).count());
        (held * members.len()) as f64 / ownership.partition_count() as f64
    }

    fn has(&self, trouble: Trouble) -> bool {
        self.troubles.lock().iter().any(|(other, _)| *other == trouble)
    }

    pub fn ails(&self, service: Service, from: Name, ailment: Ailment) -> bool {
        [None, Some(from)].into_iter().any(|from| self.has(Trouble::Ailing(service, from, ailment)))
    }

    fn after(&self, delay: Duration, event: impl FnOnce() + Send + 'static) {
        self.agenda.lock().entry(clock::now() + delay).or_default().push(Box::new(event));
    }

    /// Has a service do something for a node. Without an answer, it may or may not be done, now or later.
    async fn request<T: Send + 'static>(
        &'static self,
        node: &'static Node,
        service: Service,
        effect: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let ails = |ailment| self.ails(service, node.name, ailment);
        let latency = || dice::millis(if ails(Ailment::Slow) { 1..500 } else { 1..6 });
        let (there, back) = (latency(), latency());
        let (answer, answered) = oneshot::channel();
        let reply = move |result| {
            let _ = answer.send(result);
            node.nudge();
        };
        let is_flaky = ails(Ailment::Flaky);
        if ails(Ailment::Down) || is_flaky && dice::chance(0.15) {
            self.after(there + dice::pick(&[Duration::ZERO, Duration::from_secs(1)]), move || reply(None));
        } else if is_flaky && dice::chance(0.15) {
            self.after(there, move || reply(None));
            self.after(there + dice::millis(1..4000), move || {
                Mark::LandedAfterFailing.hit();
                effect();
            });
        } else {
            let is_lost = is_flaky && dice::chance(0.2);
            Mark::FailedAfterLanding.hit_if(is_lost);
            self.after(there, move || {
                let result = Some(effect()).filter(|_| !is_lost);
                self.after(back, move || reply(result));
            });
        }
        answered.await.expect("every request is answered")
    }
}
