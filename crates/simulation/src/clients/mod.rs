//! The workload: short sessions, each on one worker, through the interface that the gateways use.
//!
//! A session runs inside its worker's process, so it is paused and killed with it, and sees each answer at the instant
//! that it is given. An acknowledgement that the log doesn't back *then* is a failure.

mod define;
mod read;
mod write;

use seamline_core::{Error, SqlState};
use seamline_model::Value;
use seamline_node::Worker;

pub use self::define::FAVOURS_JOINS;
use crate::dice;
use crate::marks::Mark;
use crate::names::Name;
use crate::world::World;

/// What a session does.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Task {
    CreateTables,
    CreateView,
    /// Creates a view or an index that overlaps with a view that exists.
    Share,
    RollUp,
    ReplaceView,
    DropView,
    SetRateLimit,
    HoldCommits,
    /// Undoes all that keeps views from finishing, and waits for a commit.
    Release,
    /// Streams as the producer with this index.
    Produce(usize),
    Insert,
    Increment,
    /// Pins a commit, for a moment or for long, and reads some of it.
    Read,
    /// Reads all relations, and allows no excuse.
    ReadAll,
    /// Asks how the backfills stand.
    Inspect,
}

pub struct Session {
    pub world: &'static World,
    pub name: Name,
    pub worker: Worker,
}

impl Session {
    /// Says whether it got through. It fails the simulation if an answer is wrong.
    pub async fn run(self, task: Task) -> bool {
        let outcome = match task {
            Task::CreateTables => self.create_tables().await,
            Task::CreateView => self.create_view().await,
            Task::RollUp => self.roll_up().await,
            Task::Share => self.share().await,
            Task::ReplaceView => self.replace_view().await,
            Task::DropView => self.drop_view().await,
            Task::SetRateLimit => self.set_rate_limit().await,
            Task::HoldCommits => self.hold_commits().await,
            Task::Release => self.release().await,
            Task::Produce(producer) => self.produce(producer).await,
            Task::Insert => self.insert().await,
            Task::Increment => self.increment().await,
            Task::Read => self.read_some().await,
            Task::Inspect => self.inspect().await,
            Task::ReadAll => self.read_all().await,
        };
        if let Err(error) = &outcome {
            tracing::info!("{task:?} ends with: {error}");
            assert!(is_refusal(error) || error.state == SqlState::OUTCOME_UNKNOWN, "{task:?} gets: {error}");
        }
        outcome.is_ok()
    }
}

/// Whether it says that a fault was in the way, and that nothing happened.
fn is_refusal(error: &Error) -> bool {
    let is_garbled = error.state == SqlState::CORRUPT && Mark::ReadGarbled.count() > 0;
    error.state == SqlState::UNAVAILABLE || is_garbled
}

fn random_value() -> Value {
    dice::chance(0.85).then(|| dice::within(-2..10))
}
