//! What a client can ask of the coordinator.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::access::{AccessChange, Named, RoleName};
use crate::binding::Binding;
use crate::catalog::{ColumnChange, Expiry, Kind, Noun, Relation, SerialCounter, View};
use crate::source::{Secret, Slot, Source, SourceState, UpstreamTypes};
use crate::subscription::Retention;
use crate::user::UserChange;
use crate::{Generation, RelationId};

/// A request to the coordinator. All but the holds return once they are committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Adds a table, or a view in the state `Queued`.
    Create {
        /// What to add.
        relation: Relation,
        /// Whether a name in use is skipped instead of being an error.
        if_not_exists: bool,
    },
    /// Adds a table that has a source, with the table for its rejects.
    CreateSource {
        /// What to add.
        relation: Relation,
        /// The slot that it names. If other tables follow a slot in that database, it joins them instead.
        slot: Option<Box<Slot>>,
        /// Whether a name in use is skipped instead of being an error.
        if_not_exists: bool,
    },
    /// Gives a table that has no source a topic to follow, with the table for its rejects. Its rows stay.
    AttachSource(RelationId, Box<Source>),
    /// Moves a source on. One that is gone, or may not move there, is skipped.
    SetSourceState(RelationId, SourceState),
    /// Stops a source that is another cluster's. The text is this cluster's store's fingerprint. One that is gone is skipped.
    DetachSource(RelationId, String),
    /// Resumes the detached sources of their latest owner as this cluster's own. For a cluster that has been moved.
    AdoptSources,
    /// Replaces what a table's connector, and queries of it, know of its source. One that is gone is skipped.
    SetSourceSettings(RelationId, Secret, UpstreamTypes),
    /// From a connector: adds to the fields that a table has left unread.
    NoteUnreadFields(RelationId, crate::unread_fields::UnreadFields),
    /// The same, and its [unchecked](crate::unread_fields::UnreadFields::is_unchecked) columns have now been checked.
    EndColumnCheck(RelationId, crate::unread_fields::UnreadFields),
    /// Has newer queries read the column at this index of a followed table as this type. One that is gone is skipped.
    Retype(RelationId, usize, String),
    /// Has a table copied again from its database, with these settings. A copy that is under way starts over.
    Recopy(RelationId, Secret),
    /// Replaces a table's source. Fails with `CONFLICT` unless that is still `old`.
    AlterSource {
        /// The table. If it follows a topic, and `new` counts another refresh, it is emptied with its rejects.
        table: RelationId,
        /// The source that the change was made from.
        old: Box<Source>,
        /// What takes its place.
        new: Box<Source>,
        /// What takes the place of its slot, if anything does.
        slot: Option<Box<Slot>>,
    },
    /// A connector's command, which is refused unless its generation is still the current one.
    Fenced(Generation, Box<Command>),
    /// A command that shares its commit with the write that its sender, a member of this generation, has prepared under this number.
    /// Both take effect, or neither.
    AfterWrite(Generation, u64, Box<Command>),
    /// A command that is refused with `CONFLICT` unless its binding holds.
    Bound(Binding, Box<Command>),
    /// Removes a slot that no table follows.
    ForgetSlot(String),
    /// Adds a view, in place of any of the same name and kind. A materialized one has a name of its own until it is
    /// ready; only then does the old one go. If its columns are the next [version](crate::catalog::Evolution) of the old
    /// one's, it takes over that one's readers. Otherwise there must be none.
    Replace(Relation),
    /// Renames a relation, or a column of one that no view names.
    Rename {
        /// The relation's name.
        name: String,
        /// What it is. As in PostgreSQL, any relation passes for a table here.
        noun: Noun,
        /// Whether an unknown name is skipped instead of being an error.
        if_exists: bool,
        /// The column, if that is what is renamed.
        column: Option<String>,
        /// The new name.
        to: String,
    },
    /// Adds, drops or widens a column of a table.
    AlterTable {
        /// The table's name.
        name: String,
        /// Whether an unknown name is skipped instead of being an error.
        if_exists: bool,
        /// What to do.
        change: ColumnChange,
    },
    /// Sets or lifts a table's retention. One that replaces another keeps that one's zones too.
    SetExpiry(RelationId, Option<Expiry>),
    /// Removes all rows of a table.
    Truncate {
        /// The table's name.
        name: String,
        /// Whether its serial columns start again from 1.
        restart_identity: bool,
    },
    /// Adds a staging table or view that is like this one, under a name of its own.
    Stage(Box<Relation>),
    /// The same for a table that outlasts its generation, for as long as its worker is connected to this leader.
    StageLoad(Box<Relation>),
    /// Turns a staging view into an ordinary one of its client's.
    Adopt {
        /// The staging view.
        staging: RelationId,
        /// The name that it is to have.
        name: String,
    },
    /// Moves the rows of a staging table into the table with this name, which has no key, and drops it.
    Load {
        /// The staging table.
        staging: RelationId,
        /// The table's name.
        table: String,
    },
    /// Carries out commands in order, all or none.
    Together(Vec<Command>),
    /// Removes relations, all or none.
    Drop {
        /// Their names.
        names: Vec<String>,
        /// What they are.
        noun: Noun,
        /// Whether an unknown name is skipped instead of being an error.
        if_exists: bool,
        /// Whether the views that read them go too.
        cascade: bool,
    },
    /// Removes a staging table or a relation that is not yet ready. Any other is skipped. If others have been created on it, it
    /// stays, a view as failed, and the outcome has only a notice that says why.
    Cancel(RelationId),
    /// Builds a failed view again, with the failed views that it reads. Any other is skipped.
    Refresh(RelationId),
    /// Builds a ready view again with other hot keys, unless it has changed or is being built again already.
    Respread(Box<crate::respread::Respread>),
    /// Sets or lifts the rate limit of the view with this name.
    SetRateLimit(String, Option<u64>),
    /// Sets or resets the option `security_barrier` of the plain view with this name.
    SetSecurityBarrier(String, Option<bool>),
    /// Begins or renews the keeping of a relation's changes. One that is gone is skipped.
    Retain(RelationId, Retention),
    /// Adds an empty schema.
    CreateSchema {
        /// Its name.
        name: String,
        /// Whose it is to be.
        owner: RoleName,
        /// Whether a name in use is skipped instead of being an error.
        if_not_exists: bool,
    },
    /// Renames a schema, and so all that is in it.
    RenameSchema {
        /// Its name.
        name: String,
        /// The new name.
        to: String,
    },
    /// Removes a schema.
    DropSchema {
        /// Its name.
        name: String,
        /// Whether an unknown name is skipped instead of being an error.
        if_exists: bool,
        /// Whether its relations go too, with the views that read them. Otherwise it must be empty.
        cascade: bool,
    },
    /// Reserves numbers for a table's serial columns. Fails with `CONFLICT` unless its counter is at `from`.
    AdvanceSerial {
        /// The table.
        table: RelationId,
        /// The counter, at the first of the numbers.
        from: SerialCounter,
        /// The first number after them.
        to: i64,
    },
    /// Commits an epoch that ends after this call.
    Flush,
    /// Stops or resumes commits while barriers go on, as a stalled store would. For drills; a recovery resumes them.
    HoldCommits(bool),
    /// Adds, changes or removes a user or a group.
    User(RoleName, UserChange),
    /// Changes who may do what.
    Access(AccessChange),
    /// Sets or removes a comment.
    Comment {
        /// The object.
        on: Named,
        /// Its column, if the comment is on one.
        column: Option<String>,
        /// The comment.
        text: Option<String>,
    },
}

impl Command {
    /// The same command, on condition that `binding` holds. One that changes nothing needs no condition.
    pub fn bound(self, binding: Binding) -> Self {
        match self {
            Self::Flush => self,
            Self::Bound(mut first, command) => {
                first.merge(binding);
                Self::Bound(first, command)
            }
            _ => Self::Bound(binding, Box::new(self)),
        }
    }

    /// Its binding, which may have no premises.
    pub fn binding(&self) -> Binding {
        if let Self::Bound(binding, _) = self { binding.clone() } else { Binding::default() }
    }

    /// The command within any binding.
    pub fn inner(&self) -> &Self {
        if let Self::Bound(_, command) = self { command.inner() } else { self }
    }

    /// The relation that it creates, if it is a `Create`, a `Replace` or a `Stage`.
    pub fn created_mut(&mut self) -> Option<&mut Relation> {
        match self {
            Self::Bound(_, command) => command.created_mut(),
            Self::Create { relation, .. } | Self::Replace(relation) => Some(relation),
            Self::Stage(relation) | Self::StageLoad(relation) => Some(relation),
            _ => None,
        }
    }

    /// Puts real ids, from `first` on, in place of the provisional ones of a block's [draft](crate::Catalog::draft). If its
    /// commands then create other relations than they did there, the bindings of those that name them fail.
    pub fn assign_ids(&mut self, first: RelationId) {
        self.renumber(&|id| *id = id.provisional_place().map_or(*id, |place| RelationId(first.0 + place)));
    }

    /// Changes each id in it that may be provisional.
    fn renumber(&mut self, renumber: &impl Fn(&mut RelationId)) {
        match self {
            Self::Together(commands) => commands.iter_mut().for_each(|command| command.renumber(renumber)),
            Self::Bound(binding, command) => {
                binding.renumber(renumber);
                command.renumber(renumber);
            }
            Self::Create { relation: Relation { kind: Kind::PlainView(sql), .. }, .. }
            | Self::Replace(Relation { kind: Kind::PlainView(sql), .. }) => {
                sql.references.iter_mut().for_each(|reference| renumber(&mut reference.relation));
            }
            Self::Create {
                relation: Relation { kind: Kind::View(View { index: Some(index), plan, .. }), .. }, ..
            } => {
                let provisional = index.on;
                renumber(&mut index.on);
                Arc::make_mut(plan).redirect(&[(provisional, index.on)].into());
            }
            Self::SetExpiry(id, _) | Self::AdvanceSerial { table: id, .. } => renumber(id),
            // The others go by name, or can't share a block.
            _ => {}
        }
    }
}

/// What a [`Command`] did.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outcome {
    /// The relations that it created or dropped. A `Replace` lists the new view, then any unfinished replacement that it displaced.
    pub relations: Vec<RelationId>,
    /// What the user should be told, such as what was skipped.
    pub notices: Vec<String>,
}
