//! The worker and coordinator processes, and the network between them.
//!
//! These are shells: they carry out what `seamline-control` decides and what `seamline-dataflow` computes. They start
//! no threads, and know no clock but tokio's and the one in their [`Environment`], so they also run in a simulation.

mod admission;
mod coordinator;
mod network;
mod worker;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use seamline_control::{Action, Event, Leader, Now};
use seamline_core::clock::MachineUptime;
use seamline_core::{Barrier, EpochReport, Generation, Partition};
use seamline_dataflow::Dataflow;
use seamline_store::log::{CommitLog, Incumbent};
use tokio::runtime::Handle;

pub use coordinator::{Coordinator, Founding};
pub use network::{Connection, Credentials, Network, Silences, Tcp, Tls, Transfers};
pub use seamline_control::Settings;
pub use worker::Worker;

/// How often a node that has, or is, a leader looks whether the log names another.
const SUCCESSION_POLL: Duration = Duration::from_millis(500);

/// The world, as a node is given it.
#[derive(Clone)]
pub struct Environment {
    /// Reaches the other nodes.
    pub network: Arc<dyn Network>,
    /// The cluster's commit log.
    pub log: CommitLog,
    /// The wall clock, which may be wrong: see [`seamline_core::clock`].
    pub clock: Arc<dyn Fn() -> SystemTime + Send + Sync>,
    /// Reads how long this node's machine has been up, if that is known.
    pub machine_uptime: fn() -> Option<MachineUptime>,
    /// Reads the processor time of all threads of this node, if it has a process to itself.
    pub process_time: Option<fn() -> std::time::Duration>,
    /// Moves bytes, heartbeats and barriers. If queries or dataflows ran here too, a busy node would seem dead.
    pub runtime: Handle,
    /// Names the nodes that may fail together with this one, such as those of a rack or an availability zone.
    pub zone: Option<String>,
    /// What peers must prove that they know. Empty for none.
    pub secret: Vec<u8>,
    /// Who it is to them. No two nodes may share these.
    pub credentials: Arc<Credentials>,
    /// Starts at its default.
    pub silences: Silences,
    /// Starts at its default.
    pub transfers: Transfers,
    /// Left at its default, except by a simulation.
    pub hooks: Hooks,
}

/// A simulation's ways into a node.
#[derive(Clone, Default)]
pub struct Hooks {
    /// Is shown each epoch's barrier, with the worker's dataflow and its report at the end of that epoch.
    pub observer: Option<Observer>,
    /// Is shown the partitions of which the worker is the second home in each generation.
    pub second_home_observer: Option<SecondHomeObserver>,
    /// Takes each of a leader's steps in its stead, and says how long that is to take on the virtual clock.
    pub leader_charge: Option<LeaderCharge>,
    /// Gives each queue whose writers wait for room a single slot, which brings out deadlocks.
    pub one_slot_queues: bool,
    /// Has frames go by way of relays even in a small cluster, and take shortcuts even if they are small. All nodes must agree on it.
    pub relays_among_few: bool,
    /// Has even the smallest frames count as [`Transfers`].
    pub times_small_frames: bool,
}

/// See [`Hooks::observer`].
pub type Observer = Arc<dyn Fn(Generation, &Barrier, &Dataflow, &EpochReport) + Send + Sync>;

/// See [`Hooks::second_home_observer`].
pub type SecondHomeObserver = Arc<dyn Fn(Generation, &[Partition]) + Send + Sync>;

/// See [`Hooks::leader_charge`].
pub type LeaderCharge = Arc<dyn Fn(&mut Leader, Now, Event) -> (Vec<Action>, Duration) + Send + Sync>;

impl Hooks {
    /// Has the `leader` take a step. Timers count whole milliseconds, so the rest of its charge is left as a `debt`.
    async fn step(&self, leader: &mut Leader, (now, event): (Now, Event), debt: &mut Duration) -> Vec<Action> {
        let Some(charge) = &self.leader_charge else { return leader.step(now, event) };
        let (actions, time) = charge(leader, now, event);
        let due = Duration::from_millis((*debt + time).as_millis() as u64);
        *debt = *debt + time - due;
        if !due.is_zero() {
            tokio::time::sleep(due).await;
        }
        actions
    }

    fn slots(&self, usual: usize) -> usize {
        if self.one_slot_queues { 1 } else { usual }
    }
}

impl Environment {
    /// Waits until the log names a leader other than this one, looking at `every` interval.
    async fn succession(&self, leader: &Incumbent, every: Duration) {
        loop {
            tokio::time::sleep(every).await;
            if matches!(self.log.latest().await, Ok(Some(entry)) if entry.leader != *leader) {
                return;
            }
        }
    }
}
