//! Statements once they are planned: what a session is to do, and the role that it needs for that.

pub mod batch;
pub mod claim;
pub mod explain;
pub mod joined;
pub mod lake_table;
pub mod returning;
mod sampling;
pub mod serial;
pub mod verify;
pub mod write;

use std::collections::BTreeSet;

use seamline_core::catalog::{Relation, name};
use seamline_core::cluster::Command;
use seamline_core::rights::Need;
use seamline_core::source::Secret;
use seamline_core::user::Role;
use seamline_core::write::{Action, Dml};
use seamline_core::{Epoch, RelationId};

use self::explain::Explain;
use self::returning::Returning;
use self::verify::Verification;
use self::write::{Change, CopyFiles, CopyIn, CopyStyle, Mutation};
use crate::introspect::system::SystemView;
use crate::read::{Field, Query};
use crate::rel::{Rel, Source};

/// `SUBSCRIBE`.
pub struct Subscription {
    /// A table or a materialized view.
    pub relation: RelationId,
    /// The indices of its columns that the client is sent.
    pub columns: Vec<usize>,
    /// The epoch at which the client has it, if at any.
    pub since: Option<Epoch>,
    /// An epoch and a weight, then the relation's columns.
    pub fields: Vec<Field>,
    /// The indices of the fields that must pass [`Type::require_key_order`](crate::Type::require_key_order).
    pub guarded: Vec<usize>,
}

/// What a session is to do.
pub enum Statement {
    /// Answer that it is done.
    Nothing,
    /// Read.
    Query(Query),
    /// `INSERT`, `UPDATE` or `DELETE`.
    Mutation(Mutation),
    /// The same, with `RETURNING`.
    Returning(Box<Returning>),
    /// Take rows from the client.
    CopyIn(CopyIn),
    /// Take rows from files.
    CopyFiles(CopyFiles),
    /// Send the client the rows of this query or subscription, as the data of a `COPY`.
    CopyOut(Box<Statement>, CopyStyle),
    /// `COPY` of a query to this path, in Parquet.
    Export(Box<Statement>, String),
    /// Follow a relation's changes.
    Subscribe(Subscription),
    /// Open a cursor.
    Declare {
        /// Its name.
        name: String,
        /// Whether it outlasts its transaction.
        hold: bool,
        /// A query or a subscription.
        rows: Box<Statement>,
    },
    /// Compare a view with its query.
    Verify(Verification),
    /// Pass this to the coordinator.
    Command(Command),
    /// Create a table that a connector feeds.
    CreateSource {
        /// The table, as yet without its source. If it has no columns, it is to have those of the source.
        relation: Relation,
        /// What to make that of, unchecked.
        options: Vec<(String, Secret)>,
        /// Whether a name in use is skipped instead of being an error.
        if_not_exists: bool,
    },
    /// Create this sink, with the destination that these unchecked options describe.
    CreateSink(Relation, Vec<(String, Secret)>),
    /// Replace a sink by one with another password.
    SetSinkPassword {
        /// The one that drops the old sink, and the one that gives its owner and its comments to the new.
        commands: Box<[Command; 2]>,
        /// The new one, as yet with the old one's settings.
        relation: Relation,
        /// It is unchecked.
        password: Secret,
    },
    /// Create this table, with the rows of this query.
    CreateTableAs(Relation, Query),
    /// Set these unchecked options of a table's source, and reset those without a value.
    AlterSource(RelationId, Vec<(String, Option<Secret>)>),
    /// Copy a table again from its source.
    RefreshTable(RelationId),
    /// Read how something is run.
    Explain(Explain),
    /// Pass on this `Create` or `Replace` of a materialized view or an index, with the session's rate limit and placement.
    CreateView(Command),
}

fn relations(scanned: Vec<&Source>) -> BTreeSet<RelationId> {
    let relation = |source: &Source| if let Source::Relation(id, _) = source { Some(*id) } else { None };
    scanned.into_iter().filter_map(relation).collect()
}

impl Query {
    /// The tables and views whose stored rows it reads.
    pub(crate) fn relations(&self) -> BTreeSet<RelationId> {
        relations(self.scanned())
    }

    pub(crate) fn scanned(&self) -> Vec<&Source> {
        let (mut found, mut open) = (Vec::new(), vec![&self.rel]);
        while let Some(rel) = open.pop() {
            if let Rel::Scan(source, _) = rel {
                found.push(source);
            }
            open.extend(rel.inputs());
        }
        found
    }
}

impl Statement {
    /// The tables and views whose stored rows it reads at its snapshot.
    pub fn relations(&self) -> BTreeSet<RelationId> {
        relations(self.scanned())
    }

    /// Whether it is a query of system views alone, and of those that tell an operator how the cluster fares.
    /// `current_epoch()` is not of that kind, as it must never go back.
    pub fn reads_only_status(&self) -> bool {
        use SystemView::{SourceOffsets, Users};
        let is_status = |source: &&Source| matches!(source, Source::System(it) if !matches!(it, SourceOffsets | Users));
        let scanned = self.scanned();
        matches!(self, Self::Query(query) if !query.tells_epoch) && !scanned.is_empty() && scanned.iter().all(is_status)
    }

    /// The table whose rows it inserts, updates or deletes, if any.
    pub fn changed_table(&self) -> Option<RelationId> {
        match self {
            Self::Mutation(Mutation(Change::Dml(dml))) => Some(dml.table),
            Self::Mutation(Mutation(Change::Joined(joined))) => Some(joined.dml.table),
            Self::Returning(returning) if let Change::Dml(dml) = &returning.mutation.0 => Some(dml.table),
            _ => self.written_table(),
        }
    }

    /// The table that it gives new rows, if any.
    pub fn written_table(&self) -> Option<RelationId> {
        let written = |mutation: &Mutation| match &mutation.0 {
            Change::Insert(target, ..) => Some(target.table),
            Change::Dml(Dml { action: Action::Delete(_), .. }) => None,
            Change::Dml(dml) => Some(dml.table),
            Change::Joined(joined) => (!joined.assigned.is_empty()).then_some(joined.dml.table),
        };
        match self {
            Self::Mutation(mutation) => written(mutation),
            Self::Returning(returning) => written(&returning.mutation),
            Self::CopyIn(CopyIn { target, .. }) | Self::CopyFiles(CopyFiles { target, .. }) => Some(target.table),
            _ => None,
        }
    }

    /// Whether it reads one of the views in the schema `seamline`.
    pub fn reads_system_views(&self) -> bool {
        self.scanned().iter().any(|source| matches!(source, Source::System(_)))
    }

    /// Whether it reads `pg_catalog`, or another list of all relations' definitions.
    pub fn lists_relations(&self) -> bool {
        self.scanned()
            .iter()
            .any(|source| matches!(source, Source::Catalog(_) | Source::System(SystemView::Dependencies)))
    }

    /// Whether it reads `seamline.sources`.
    pub fn shows_sources(&self) -> bool {
        self.scanned().iter().any(|source| matches!(source, Source::System(SystemView::Sources)))
    }

    /// Whether it reads `seamline.storage`.
    pub fn shows_storage(&self) -> bool {
        self.scanned().iter().any(|source| matches!(source, Source::System(SystemView::Storage)))
    }

    fn scanned(&self) -> Vec<&Source> {
        let query = match self {
            Self::Query(query)
            | Self::CreateTableAs(_, query)
            | Self::Mutation(Mutation(Change::Insert(_, query, _))) => query,
            Self::Returning(returning) if let Change::Insert(_, query, _) = &returning.mutation.0 => query,
            Self::Mutation(Mutation(Change::Joined(joined))) => &joined.query,
            Self::Explain(Explain::Analysis(query)) => query,
            Self::Verify(verification) => &verification.differences,
            Self::CopyOut(rows, _) | Self::Export(rows, _) | Self::Declare { rows, .. } => return rows.scanned(),
            _ => return Vec::new(),
        };
        query.scanned()
    }

    /// Whether it may run in a read-only transaction.
    pub fn only_reads(&self) -> bool {
        match self {
            Self::Query(_) | Self::CopyOut(..) | Self::Explain(_) | Self::Nothing => true,
            Self::Subscribe(_) | Self::Declare { .. } | Self::Verify(_) | Self::Export(..) => true,
            statement => matches!(statement, Self::Command(Command::Flush)),
        }
    }

    /// What it takes besides the privileges on the relations that it names, and the rights for its command. There is no default,
    /// so that no new statement goes unguarded.
    pub(crate) fn need(&self) -> Option<Need> {
        match self {
            Self::Query(_) | Self::CopyOut(..) | Self::Explain(_) | Self::Nothing => None,
            Self::Subscribe(_) | Self::Declare { .. } | Self::Verify(_) => None,
            Self::Mutation(_) | Self::Returning(_) | Self::CopyIn(_) | Self::CreateView(_) | Self::Command(_) => None,
            Self::CopyFiles(_) | Self::Export(..) => Some(Need::Role(Role::Writer)),
            Self::CreateTableAs(table, _) => Some(Need::Creation(name::split(&table.name).0.into())),
            Self::RefreshTable(_)
            | Self::CreateSource { .. }
            | Self::CreateSink(..)
            | Self::SetSinkPassword { .. }
            | Self::AlterSource(..) => Some(Need::Role(Role::Admin)),
        }
    }
}
