//! A transaction's *draft*: the latest catalog, with the transaction's commands tried out on it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use seamline_control::try_out;
use seamline_core::binding::Binding;
use seamline_core::catalog::Definition;
use seamline_core::cluster::Command;
use seamline_core::{Catalog, Error, RelationId, Result, SqlState};

/// What one or more of a transaction's statements mean for the catalog.
#[derive(Clone)]
pub enum Change {
    /// They have written rows, and took this for granted.
    Write(Binding),
    Command(Command),
    /// Of a materialized view, which may yet be refused after its definition is committed.
    CreateView(Command),
}

impl Change {
    /// The command that makes it. That of a write only checks its binding.
    pub fn into_command(self) -> Command {
        match self {
            Self::Write(binding) => Command::Together(Vec::new()).bound(binding),
            Self::Command(command) | Self::CreateView(command) => command,
        }
    }
}

/// What a table's rows are, apart from those that the transaction has written.
#[derive(Clone, Copy)]
pub struct Origin {
    /// How many changes the transaction had made once it had created or last truncated the table; or 0.
    pub since: usize,
    /// The committed table that has them: the table itself, a staging table, or none.
    pub stored: Option<RelationId>,
}

/// What the first `changes` of a transaction make of the committed catalog `base`.
pub struct Draft {
    pub base: Arc<Catalog>,
    pub changes: usize,
    pub catalog: Arc<Catalog>,
    origins: BTreeMap<RelationId, Origin>,
    /// The serial counters that they have created or restarted, by table and count of restarts.
    pub counters: BTreeSet<(RelationId, u32)>,
    /// How many relations they have created.
    pub created: u32,
    /// Whether they have changed anything. A `CREATE TABLE IF NOT EXISTS`, for one, may not have.
    pub has_effect: bool,
    /// Whether they have loaded, refreshed, truncated or dropped anything, or altered columns.
    pub has_changed_data: bool,
    /// Why the last one has failed, if it has. The leader would say the same.
    pub failure: Option<Error>,
}

impl Draft {
    pub fn new(base: Arc<Catalog>) -> Self {
        let (catalog, origins) = (Arc::new(base.draft()), BTreeMap::new());
        Self {
            base,
            changes: 0,
            catalog,
            origins,
            counters: BTreeSet::new(),
            created: 0,
            has_effect: false,
            has_changed_data: false,
            failure: None,
        }
    }

    /// The draft after some more changes. It fails if another session or a recovery has taken away what they rest on.
    pub fn extended(mut self, changes: Vec<Change>) -> Result<Self> {
        for command in changes.into_iter().map(Change::into_command) {
            (self.changes, self.failure) = (self.changes + 1, None);
            // A draft lacks the users that its transaction has created.
            let is_of_user = matches!(command.inner(), Command::User(..));
            match try_out(Arc::make_mut(&mut self.catalog), command) {
                Ok((definitions, _)) => definitions.iter().for_each(|definition| self.note(definition)),
                Err(error) if [SqlState::CONFLICT, SqlState::UNAVAILABLE].contains(&error.state) => return Err(error),
                Err(error) => self.failure = (!is_of_user).then_some(error),
            }
        }
        Ok(self)
    }

    fn note(&mut self, definition: &Definition) {
        use Definition::{Create, Drop, Load, RefreshSource, SetColumns, SetSerialCounter, Truncate};
        self.has_effect = true;
        self.has_changed_data |=
            matches!(definition, Drop(_) | Load(..) | RefreshSource(..) | SetColumns(..) | Truncate(_));
        self.counters.extend(match *definition {
            Create(table, _) => Some((table, 0)),
            SetSerialCounter(table, counter) => Some((table, counter.restarts)),
            _ => None,
        });
        self.created += u32::from(matches!(definition, Create(..)));
        let (table, stored) = match *definition {
            Create(table, _) | Truncate(table) => (table, None),
            Load(table, staging) => (table, Some(staging)),
            _ => return,
        };
        self.origins.insert(table, Origin { since: self.changes, stored });
    }

    /// A table's origin, unless that is just its own committed rows.
    pub fn origin(&self, table: RelationId) -> Option<Origin> {
        self.origins.get(&table).copied()
    }
}
