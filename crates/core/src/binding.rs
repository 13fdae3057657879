//! What a command or a write takes for granted about the catalog.
//!
//! A statement is bound against a committed catalog, and takes effect in a later one. Nothing is locked meanwhile. Instead, as in
//! optimistic concurrency control, it carries its read set: a [`Binding`].
//!
//! > Nothing takes effect unless its binding holds in the catalog that it takes effect in.
//!
//! The leader checks a command's as it decides it, an epoch checks a statement's write as it applies it, and a producer's home
//! checks a batch as it gives it its offset. What fails has done nothing, and is bound again or refused with `40001`.
//!
//! That its client has the rights for it is a premise too. So nothing that a user has sent takes effect after a `REVOKE` or `DROP USER`.
//!
//! A premise is only as strong as its statement needs. So an `INSERT` outlasts an `ADD COLUMN`, and the `DROP` of a table that
//! has gone meanwhile gets the leader's ordinary answer.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::access::{Privileges, Securable};
use crate::catalog::name::split;
use crate::catalog::{Expiry, Relation};
use crate::login::Actor;
use crate::rights::Need;
use crate::{Catalog, RelationId, Result, SqlState};

/// One thing that was so in the catalog that a statement was bound against.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Premise {
    /// No schema has this name.
    NoSchema(String),
    /// The schema with this name, if any, has just those of these relations that still exist. This also tells schemas of one name apart.
    Members(String, Vec<RelationId>),
    /// The schema with this name has one of these relations, if any still exists. Unlike [`Self::Members`], it may gain others.
    SameSchema(String, Vec<RelationId>),
    /// This name means no relation but this one, if any.
    NoOtherRelation(String, Option<RelationId>),
    /// In this relation, this name means no column but the one at this index, if any.
    NoOtherColumn(RelationId, String, Option<usize>),
    /// This relation exists, and has this name.
    Named(RelationId, String),
    /// This relation exists, and its columns have this digest: see [`Premise::columns`].
    Columns(RelationId, [u8; 16]),
    /// This table has this retention, or none.
    Expiry(RelationId, Option<Expiry>),
    /// This table's source has been [refreshed](crate::source::Source::refreshes) this many times, unless it is gone.
    Refreshes(RelationId, u32),
    /// This table's serial counter has been [restarted](crate::catalog::SerialCounter::restarts) this many times.
    Restarts(RelationId, u32),
    /// This table has no source, so clients may write to it.
    NoSource(RelationId),
    /// This relation's owner and comments have this digest, unless it is gone.
    OwnerAndComments(RelationId, [u8; 16]),
}

impl Premise {
    /// That a relation has just the columns that it has now.
    pub fn columns(id: RelationId, relation: &Relation) -> Self {
        Self::Columns(id, digest(relation))
    }

    /// That a schema is the one that has its name now, with no more relations; or that there is still none.
    pub fn members(catalog: &Catalog, schema: &str) -> Self {
        match catalog.has_schema(schema) {
            true => Self::Members(schema.into(), members(catalog, schema).collect()),
            false => Self::NoSchema(schema.into()),
        }
    }

    /// That a schema has not lost its name, as far as its relations show.
    pub fn same_schema(catalog: &Catalog, schema: &str) -> Self {
        Self::SameSchema(schema.into(), members(catalog, schema).collect())
    }

    /// That a table's source has not been refreshed since.
    pub fn refreshes(id: RelationId, table: &Relation) -> Self {
        Self::Refreshes(id, table.source.as_ref().map_or(0, |source| source.refreshes))
    }

    /// That a relation has the owner and the comments that it has now.
    pub fn owner_and_comments(catalog: &Catalog, id: RelationId) -> Self {
        let object = Securable::Relation(id);
        let comments = Vec::from_iter(catalog.comments_on(&object).map(|((_, column), text)| (column, text)));
        let digest = Sha256::digest(format!("{:?}", (&catalog.acl(&object).owner, comments)));
        Self::OwnerAndComments(id, digest[..16].try_into().expect("half of a digest"))
    }

    /// What has happened that makes it false in `catalog`, if it is.
    fn refutation(&self, catalog: &Catalog) -> Option<String> {
        let has_name = |id: RelationId, name: &str| catalog.get(id).is_some_and(|it| it.name == name);
        match self {
            Self::NoSchema(name) => {
                catalog.has_schema(name).then(|| format!("schema \"{name}\" has just been created"))
            }
            Self::Members(name, then) => {
                let left = BTreeSet::from_iter(then.iter().copied().filter(|&id| catalog.get(id).is_some()));
                (catalog.has_schema(name) && left != members(catalog, name).collect())
                    .then(|| format!("schema \"{name}\" has just been replaced, or has gained or lost a relation"))
            }
            Self::SameSchema(name, then) => {
                let mut left = then.iter().filter_map(|&id| catalog.get(id)).peekable();
                (left.peek().is_some() && left.all(|it| split(&it.name).0 != name))
                    .then(|| format!("schema \"{name}\" has just been renamed"))
            }
            Self::NoOtherRelation(name, id) => (id.is_none_or(|id| !has_name(id, name))
                && catalog.find(name).is_some())
            .then(|| format!("another relation has just been given the name \"{name}\"")),
            Self::NoOtherColumn(id, name, index) => {
                let relation = catalog.get(*id)?;
                let is_same = index.and_then(|index| relation.columns.get(index)).is_some_and(|it| it.name == *name);
                (!is_same && relation.position(name).is_some()).then(|| {
                    format!("another column of \"{}\" has just been added or renamed as \"{name}\"", relation.name)
                })
            }
            Self::Named(id, name) => {
                (!has_name(*id, name)).then(|| format!("\"{name}\" has just been dropped or renamed"))
            }
            Self::Columns(id, then) => match catalog.get(*id) {
                Some(now) if digest(now) == *then => None,
                Some(now) => Some(format!("the columns of \"{}\" have just been altered or renamed", now.name)),
                None => Some("a relation has just been dropped".into()),
            },
            Self::Expiry(id, then) => (catalog.get(*id).and_then(|table| table.expiry.as_ref()) != then.as_ref())
                .then(|| "the table's retention has just been changed".into()),
            Self::Restarts(id, then) => (catalog.serial_counter(*id).restarts != *then)
                .then(|| "the table's serial numbers have just been restarted".into()),
            Self::NoSource(id) => {
                let table = catalog.get(*id).filter(|table| table.source.is_some())?;
                Some(format!("\"{}\" has just been given a source", table.name))
            }
            Self::OwnerAndComments(id, _) => {
                let relation = catalog.get(*id)?;
                (Self::owner_and_comments(catalog, *id) != *self)
                    .then(|| format!("\"{}\" has just been given another owner or comment", relation.name))
            }
            Self::Refreshes(id, _) => {
                let table = catalog.get(*id)?;
                (Self::refreshes(*id, table) != *self).then(|| format!("\"{}\" has just been refreshed", table.name))
            }
        }
    }

    fn relations_mut(&mut self) -> &mut [RelationId] {
        match self {
            Self::NoSchema(_) => &mut [],
            Self::Members(_, ids) | Self::SameSchema(_, ids) => ids,
            Self::NoOtherRelation(_, id) => id.as_mut_slice(),
            Self::NoOtherColumn(id, ..)
            | Self::Named(id, _)
            | Self::Columns(id, _)
            | Self::Expiry(id, _)
            | Self::Restarts(id, _)
            | Self::NoSource(id)
            | Self::OwnerAndComments(id, _)
            | Self::Refreshes(id, _) => std::slice::from_mut(id),
        }
    }
}

/// The relations that users have put in a schema.
fn members(catalog: &Catalog, schema: &str) -> impl Iterator<Item = RelationId> {
    let is_users = |it: &Relation| it.is_named() && !it.is_staging && !it.is_replacement() && it.index().is_none();
    catalog.iter().filter(move |(_, it)| is_users(it) && split(&it.name).0 == schema).map(|(id, _)| id)
}

/// A digest of a relation's version, and of its columns' names, types and collations. The version alone would not do: a block's own
/// `ALTER TABLE` and another session's may lead to the same one.
fn digest(relation: &Relation) -> [u8; 16] {
    let mut digest = Sha256::new_with_prefix(relation.evolution.version.to_le_bytes());
    for (index, column) in relation.columns.iter().enumerate() {
        for text in [&*column.name, relation.read_type(index, None), column.collation.map_or("", |it| it.name())] {
            digest.update(text);
            digest.update([0]);
        }
    }
    digest.finalize()[..16].try_into().expect("half of a digest")
}

/// All the premises of one command or write. By default there are none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Binding {
    premises: BTreeSet<Premise>,
    /// The client that asks for it. The engine's own work has none.
    client: Option<Arc<Actor>>,
    /// What its statements need, each with the actor that ran it, as a transaction may `SET ROLE`.
    needs: Vec<(Arc<Actor>, Need)>,
    /// Whether it inserts rows for a client that may not replace any.
    only_adds: bool,
    /// See [`Self::to_backfill`].
    awaits_backfill: bool,
}

impl Binding {
    /// Adds a premise.
    pub fn add(&mut self, premise: Premise) {
        self.premises.insert(premise);
    }

    /// The same binding with one more premise.
    pub fn with(mut self, premise: Premise) -> Self {
        self.add(premise);
        self
    }

    /// Adds the premises of another.
    pub fn merge(&mut self, other: Self) {
        self.premises.extend(other.premises);
        self.client = self.client.take().or(other.client);
        self.only_adds |= other.only_adds;
        self.awaits_backfill |= other.awaits_backfill;
        for need in other.needs {
            if let Err(place) = self.needs.binary_search(&need) {
                self.needs.insert(place, need);
            }
        }
    }

    /// The premise that a client still exists, and has what it needs.
    pub fn to_client(actor: &Actor, needs: impl IntoIterator<Item = Need>) -> Self {
        let actor = Arc::new(actor.clone());
        let mut needs = Vec::from_iter(needs.into_iter().map(|need| (actor.clone(), need)));
        needs.sort();
        needs.dedup();
        Self { client: Some(actor), needs, ..Self::default() }
    }

    /// The premise that the keys of some inserted rows are free. It is for a client that has `INSERT` on their table but lacks
    /// `UPDATE`. No catalog can refute it, so the put must [ask the keys' owners](crate::write::Put::demand_free_keys).
    pub fn to_free_keys() -> Self {
        Self { only_adds: true, ..Self::default() }
    }

    /// Whether it has [that premise](Self::to_free_keys).
    pub fn only_adds(&self) -> bool {
        self.only_adds
    }

    /// The premise that the client of a command which creates a view will wait for its backfill. An early answer is of no use to it.
    pub fn to_backfill() -> Self {
        Self { awaits_backfill: true, ..Self::default() }
    }

    /// Whether it has [that premise](Self::to_backfill).
    pub fn awaits_backfill(&self) -> bool {
        self.awaits_backfill
    }

    /// What a client's insertions into a table take beyond `INSERT`. Inserting a key replaces its row, so that is `UPDATE` if
    /// the client has it, and else that the keys are free.
    pub fn to_insert(actor: &Actor, catalog: &Catalog, table: RelationId) -> Result<Self> {
        if catalog.get(table).is_none_or(|it| it.key().is_empty()) {
            return Ok(Self::default());
        }
        let update = Need::on(table, Privileges::UPDATE);
        let may_replace = actor.rights(catalog)?.require(&update).is_ok();
        Ok(if may_replace { Self::to_client(actor, [update]) } else { Self::to_free_keys() })
    }

    /// The client that asks for it, if any.
    pub fn client(&self) -> Option<&Actor> {
        self.client.as_deref()
    }

    /// Fails unless its client exists in `catalog`, and its needs are met there.
    pub fn check_rights(&self, catalog: &Catalog) -> Result<()> {
        if self.needs.is_empty() {
            return self.client.iter().try_for_each(|client| client.rights(catalog).map(drop));
        }
        self.needs.chunk_by(|one, next| one.0 == next.0).try_for_each(|needs| {
            let rights = needs[0].0.rights(catalog)?;
            needs.iter().try_for_each(|(_, need)| rights.require(need))
        })
    }

    /// The same for a statement that goes on reading the catalog that it was `bound` to, although there is a `later` one.
    pub fn recheck_rights(&self, bound: &Catalog, later: &Catalog) -> Result<()> {
        self.client.iter().try_for_each(|client| client.rights(later).map(drop))?;
        self.needs.chunk_by(|one, next| one.0 == next.0).try_for_each(|needs| {
            bound.require_still(later, &needs[0].0, &Vec::from_iter(needs.iter().map(|(_, need)| need)))
        })
    }

    /// Fails if its client lacks the rights in `catalog`; or with `CONFLICT`, unless all its premises are true there.
    pub fn check(&self, catalog: &Catalog) -> Result<()> {
        self.check_rights(catalog)?;
        let refutation = self.premises.iter().find_map(|premise| premise.refutation(catalog));
        refutation.map_or(Ok(()), |what| Err(SqlState::CONFLICT.error(format!("{what}; try again"))))
    }

    /// Changes the id of each relation that it names.
    pub(crate) fn renumber(&mut self, renumber: impl Fn(&mut RelationId)) {
        let mut premises = Vec::from_iter(std::mem::take(&mut self.premises));
        premises.iter_mut().flat_map(Premise::relations_mut).for_each(&renumber);
        for (_, need) in &mut self.needs {
            if let Need::Privileges(Securable::Relation(id), _) | Need::Materialization(id) | Need::Control(id) = need {
                renumber(id);
            }
        }
        self.premises.extend(premises);
    }
}

impl FromIterator<Premise> for Binding {
    fn from_iter<T: IntoIterator<Item = Premise>>(premises: T) -> Self {
        Self { premises: BTreeSet::from_iter(premises), ..Self::default() }
    }
}
