//! The workload: short sessions, each on one worker, through the interface that the gateways use.
//!
//! A session runs inside its worker's process, so it is paused and killed with it, and sees each answer at the instant
//! that it is given. An acknowledgement that the log doesn't back *then* is a failure.

mod define;
mod evolve;
mod read;
mod write;

use seamline_core::{Error, RelationId, SqlState};
use seamline_model::Value;
use seamline_node::Worker;

pub use self::define::FAVOURS_JOINS;
pub use self::evolve::LONG_STALL;
pub use self::write::HAS_PAGES;
use crate::audit::stored::may_be_damaged;
use crate::dice;
use crate::marks::Mark;
use crate::names::Name;
use crate::world::World;

const BEING_REPLACED: SqlState = SqlState::new("55006");

/// What a session does.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Task {
    CreateTables,
    CreateView,
    /// Creates a view or an index that overlaps with a view that exists.
    Share,
    RollUp,
    /// Creates a view that has only the rows of later inserts.
    CreateSparseView,
    /// Creates a copy of this view.
    CopyView(RelationId),
    ReplaceView,
    DropView,
    SetRateLimit,
    HoldCommits,
    /// Gives all owners a `view_cpu_limit` for a while.
    LimitCpu,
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
    Truncate,
    /// Adds rows to a table by way of a staging table.
    Load,
    /// `CREATE TABLE ... AS`.
    CopyTable,
    AlterTable,
    Rename,
    /// Builds a failed view again.
    Refresh,
    /// Changes a retention, or makes a pass under it.
    Expire,
    /// Gives a view a new query, under whatever reads it.
    ReplaceInPlace,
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
            Task::CreateSparseView => self.create_sparse_view().await,
            Task::CopyView(view) => self.copy_view(view).await,
            Task::Share => self.share().await,
            Task::ReplaceView => self.replace_view().await,
            Task::DropView => self.drop_view().await,
            Task::SetRateLimit => self.set_rate_limit().await,
            Task::HoldCommits => self.hold_commits().await,
            Task::LimitCpu => self.limit_cpu().await,
            Task::Release => self.release().await,
            Task::Produce(producer) => self.produce(producer).await,
            Task::Insert => self.insert().await,
            Task::Increment => self.increment().await,
            Task::Read => self.read_some().await,
            Task::Inspect => self.inspect().await,
            Task::ReadAll => self.read_all().await,
            Task::Truncate => self.truncate().await,
            Task::Load => self.load().await,
            Task::CopyTable => self.copy_table().await,
            Task::AlterTable => self.alter_table().await,
            Task::Rename => self.rename().await,
            Task::Refresh => self.refresh().await,
            Task::Expire => self.expire().await,
            Task::ReplaceInPlace => self.replace_in_place().await,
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
    error.state == SqlState::UNAVAILABLE || is_garbled || error.is_damage() && may_be_damaged()
}

/// Turns an error that says only that another client was quicker into a refusal.
fn lost_race(error: Error) -> Error {
    let is_race = [SqlState::CONFLICT, SqlState::UNDEFINED_RELATION, BEING_REPLACED].contains(&error.state);
    if is_race { SqlState::UNAVAILABLE.error(error.message) } else { error }
}

fn random_value() -> Value {
    dice::chance(0.85).then(|| dice::within(-2..10))
}
