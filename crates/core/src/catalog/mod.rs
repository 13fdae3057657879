//! The tables and views that exist.
//!
//! The coordinator decides each [`Definition`] and sends it with a barrier. Every node applies the same ones in the
//! same order, so all agree on the catalog of every epoch.

mod access;
mod alter;
mod cpu_limits;
mod evolution;
mod lookups;
mod migrate;
mod misplanned;
pub mod name;
mod physical;
mod relation;
mod shadow;
mod stored_calls;
mod template_calls;
mod upstream;
mod view;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::access::Commented;
pub use self::alter::ColumnChange;
pub use self::cpu_limits::{VIEW_CPU_LIMIT, parse_cpu_limit};
pub use self::evolution::{Constant, Evolution};
use self::lookups::Lookups;
pub use self::physical::{PhysicalPlan, Replanned};
pub use self::relation::{Collation, Column, Expiry, Kind, Noun, Relation};
pub use self::upstream::UpstreamCache;
pub use self::view::{Cause, Outgrown, Placement, Reference, Shadow, Sql, SystemColumns, View, ViewState};
use crate::access::{Acl, Principal, Securable};
use crate::index::Supply;
use crate::plan::Plan;
use crate::seed::Seed;
use crate::source::{Retyping, Secret, Slot, Source, SourceState, UpstreamTypes, rejects_of};
use crate::subscription::Retention;
use crate::user::User;
use crate::{Epoch, RelationId, Result, SqlState};

/// One change to the catalog, already checked against it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Definition {
    /// Adds a relation, under [`Catalog::next_id`].
    Create(RelationId, Relation),
    /// Removes a relation that no view reads.
    Drop(RelationId),
    /// Moves a view on.
    SetState(RelationId, ViewState),
    /// Sets the [`View::refused_with_bytes`] of a view that has failed.
    NoteRefusal(RelationId, u64),
    /// Sets or lifts a view's rate limit.
    SetRateLimit(RelationId, Option<u64>),
    /// Sets a plain view's [`Sql::security_barrier`].
    SetSecurityBarrier(RelationId, Option<bool>),
    /// Has a view meet the index candidate at this place in another way. One that is backfilling can't.
    Supply(RelationId, usize, Supply),
    /// Notes the [fraction](crate::index::IndexCandidate::fraction) of the view's index candidate at this place.
    Measure(RelationId, usize, f32),
    /// Turns a ready view's own index, for the index candidate at this place, into one that it shares, under
    /// [`Catalog::next_id`].
    Publish(RelationId, usize),
    /// Has a view fed from its own upstream, and no longer from its [seeds](crate::seed). One that is backfilling can't be.
    Unseed(RelationId),
    /// Notes that this release lowers a view differently than the one that stored it.
    Replan(RelationId, Replanned),
    /// Gives a view without state the plan that this release makes of its query.
    Rebind(RelationId, Arc<Plan>),
    /// Gives a view without state the plan that it has turned out to need during its backfill.
    Outgrow(Outgrown),
    /// Gives a relation a name that is free. A view that was to replace another has then done so, and a staging one is adopted.
    Rename(RelationId, String),
    /// Gives the column at this index a new name.
    RenameColumn(RelationId, usize, String),
    /// Gives a table these columns: its own, of which some may be dropped or widened, and any new ones.
    SetColumns(RelationId, Vec<Column>, Evolution),
    /// Sets or lifts a table's retention.
    SetExpiry(RelationId, Option<Expiry>),
    /// Removes all rows of a table.
    Truncate(RelationId),
    /// Moves all rows of the second table into the first, which has the same layout and none of their keys.
    Load(RelationId, RelationId),
    /// Gives the first view the query, the columns and the rows of the second, which is ready and is removed.
    Swap(RelationId, RelationId),
    /// The same for the first pair. In each of the others, a reader of that view takes over its [`Shadow`] on the replacement.
    ///
    /// The rows change as of an epoch of their own, which the barrier leaves unused before it. So those readers are beyond
    /// the change even if they trail from that barrier on, and all others have yet to see it.
    SwapTogether(Vec<(RelationId, RelationId)>),
    /// Gives a view the plan and the state of its [`Shadow`], which is in the epochs and is removed.
    TakeOver {
        /// The view.
        view: RelationId,
        /// Its shadow.
        shadow: RelationId,
        /// Whether the two have the same rows, so that readers and subscribers have nothing to hear.
        keeps_rows: bool,
    },
    /// Moves a source on.
    SetSourceState(RelationId, SourceState),
    /// Leaves a source and its slot without an owner. The text is the fingerprint of the store that may adopt them.
    DetachSource(RelationId, String),
    /// Makes a detached source and its slot this cluster's own, and resumes it. If a slot is given, that replaces its own first.
    AdoptSource(RelationId, Option<String>),
    /// Adds, replaces or removes the slot with this name.
    SetSlot(String, Option<Slot>),
    /// Adds, replaces or removes the user with this name.
    SetUser(String, Option<User>),
    /// Replaces the settings that a role's sessions start with.
    SetSettings(Principal, BTreeMap<String, String>),
    /// Replaces an object's owner and grants.
    SetAcl(Securable, Acl),
    /// Sets or removes a comment.
    SetComment(Commented, Option<Arc<str>>),
    /// Adds the schema with this name, or if false removes it. It is then empty.
    SetSchema(String, bool),
    /// Advances or restarts the counter of a table's serial columns.
    SetSerialCounter(RelationId, SerialCounter),
    /// Has a relation's changes kept for subscribers.
    Retain(RelationId, Retention),
    /// Notes the epoch from which a user may read a relation that has a retention.
    NoteReader(RelationId, String, Epoch),
    /// Replaces what a table's connector knows of its source.
    SetSourceSettings(RelationId, Secret),
    /// Gives a table's source the settings of a `REFRESH TABLE`, which outdates all that its connector has decided.
    RefreshSource(RelationId, Secret),
    /// Replaces a table's source.
    SetSource(RelationId, Box<Source>),
    /// Replaces what queries know of a followed table's types.
    SetUpstreamTypes(RelationId, UpstreamTypes),
    /// Has newer queries read the column at this index of a followed table as this type.
    Retype(RelationId, usize, String),
}

/// Where the numbers for a table's serial columns come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SerialCounter {
    /// The first number that no worker has reserved.
    pub next: i64,
    /// How often it has been set back to 1. Each time voids the numbers that workers hold.
    pub restarts: u32,
}

impl Definition {
    /// The relation whose rows it changes as of its barrier's epoch, if any.
    pub fn rewritten(&self) -> Option<RelationId> {
        match *self {
            Self::Truncate(id) | Self::Load(id, _) | Self::Swap(id, _) => Some(id),
            Self::TakeOver { view, keeps_rows: false, .. } => Some(view),
            _ => None,
        }
    }

    /// The pairs of a [`Self::SwapTogether`]; none of any other.
    pub fn swapped_together(&self) -> &[(RelationId, RelationId)] {
        if let Self::SwapTogether(pairs) = self { pairs } else { &[] }
    }
}

/// The users' tables and views at one epoch. The built-in tables are not listed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Catalog {
    relations: BTreeMap<RelationId, Arc<Relation>>,
    slots: Arc<BTreeMap<String, Slot>>,
    next_id: RelationId,
    users: Arc<BTreeMap<String, User>>,
    retentions: Arc<BTreeMap<RelationId, Retention>>,
    /// See [`Self::readable_from`].
    #[serde(default)]
    new_readers: Arc<BTreeMap<(RelationId, String), Epoch>>,
    serial_counters: Arc<BTreeMap<RelationId, SerialCounter>>,
    /// Those other than `public`.
    schemas: Arc<BTreeSet<String>>,
    #[serde(default)]
    acls: Arc<BTreeMap<Securable, Arc<Acl>>>,
    /// See [`Self::revocation_count`].
    #[serde(default)]
    revocation_counts: Arc<BTreeMap<Principal, u64>>,
    #[serde(default)]
    settings: Arc<BTreeMap<Principal, BTreeMap<String, String>>>,
    #[serde(default)]
    comments: Arc<BTreeMap<Commented, Arc<str>>>,
    /// See [`Self::in_transaction`].
    #[serde(skip)]
    users_before: Option<Arc<BTreeMap<String, User>>>,
    /// See [`Self::with_lookups`].
    #[serde(skip)]
    lookups: Option<Lookups>,
}

/// What it takes to make one catalog from an earlier one.
#[derive(Debug, Serialize, Deserialize)]
pub struct Revision {
    /// The later catalog, without the relations that are the same in both.
    changed: Catalog,
    dropped: Vec<RelationId>,
    /// Whether `changed` also lacks the comments, as those are the same.
    #[serde(default)]
    keeps_comments: bool,
}

impl Revision {
    /// How many relations it adds, changes or drops.
    pub fn size(&self) -> usize {
        self.changed.relations.len() + self.dropped.len()
    }
}

impl Default for Catalog {
    fn default() -> Self {
        Self {
            relations: BTreeMap::new(),
            slots: Arc::default(),
            next_id: RelationId::FIRST_OF_USERS,
            users: Arc::default(),
            retentions: Arc::default(),
            new_readers: Arc::default(),
            serial_counters: Arc::default(),
            schemas: Arc::default(),
            acls: Arc::default(),
            revocation_counts: Arc::default(),
            settings: Arc::default(),
            comments: Arc::default(),
            users_before: None,
            lookups: None,
        }
    }
}

impl Catalog {
    /// The types of the followed tables that a relation is, or reads through any views. Fails if a view on the way names an
    /// enum label that has been renamed since, or a column that has been dropped, because its query would now fail upstream.
    pub fn upstream_types<'a>(&'a self, relation: &'a Relation) -> Result<Vec<&'a UpstreamTypes>> {
        let (mut pending, mut seen) = (vec![relation], BTreeSet::new());
        let (mut types, mut labels) = (Vec::new(), Vec::new());
        while let Some(relation) = pending.pop() {
            types.extend(relation.source.iter().map(|source| &source.types));
            let Some(sql) = relation.sql() else { continue };
            labels.extend(&sql.enum_labels);
            for it in &sql.references {
                self.get(it.relation).map_or(Ok(()), |table| table.check_followed(it.used.iter().copied()))?;
            }
            let unseen = sql.references.iter().filter(|it| seen.insert(it.relation));
            pending.extend(unseen.filter_map(|it| self.get(it.relation)).map(|it| &**it));
        }
        labels.into_iter().try_for_each(|label| label.check(&types)).map(|()| types)
    }

    /// A relation, and all that it reads through any views.
    pub fn with_all_upstream(&self, id: RelationId) -> BTreeSet<RelationId> {
        let (mut found, mut open) = (BTreeSet::new(), vec![id]);
        while let Some(id) = open.pop() {
            if found.insert(id) {
                open.extend(self.get(id).iter().flat_map(|relation| relation.upstream()));
            }
        }
        found
    }

    /// The relation with this id.
    pub fn get(&self, id: RelationId) -> Option<&Arc<Relation>> {
        self.relations.get(&id)
    }

    /// The relation with this name.
    pub fn find(&self, name: &str) -> Option<(RelationId, &Arc<Relation>)> {
        self.first(|lookups| lookups.named(name), |relation| relation.name == name && !relation.is_staging_table())
    }

    /// The oldest of [its relations](Self::iter) that `is_it`. If it has lookups, that is among their `candidates`.
    fn first(
        &self,
        candidates: impl FnOnce(&Lookups) -> BTreeSet<RelationId>,
        is_it: impl Fn(&Relation) -> bool,
    ) -> Option<(RelationId, &Arc<Relation>)> {
        let Some(lookups) = &self.lookups else { return self.iter().find(|(_, relation)| is_it(relation)) };
        let mut present = candidates(lookups).into_iter().filter_map(|id| Some((id, self.get(id)?)));
        present.find(|(_, relation)| is_listed(relation) && is_it(relation))
    }

    /// The same catalog, in which to find a relation or its dependents takes no pass over all others. It is for deciding one large
    /// command, as its lookups only grow.
    pub fn with_lookups(mut self) -> Self {
        if self.lookups.is_none() {
            let lookups = self.lookups.insert(Lookups::default());
            self.relations.iter().for_each(|(id, relation)| lookups.note(*id, relation));
        }
        self
    }

    /// These relations and all that depend on them, and perhaps others, in [the order of dependency](Self::in_dependency_order).
    pub fn with_dependents(&self, ids: &BTreeSet<RelationId>) -> Vec<(RelationId, &Arc<Relation>)> {
        let Some(lookups) = &self.lookups else { return self.in_dependency_order() };
        self.after_their_needs(lookups.with_dependents(ids).into_iter().filter(|id| self.relations.contains_key(id)))
    }

    /// What to call a relation, even if it has no name.
    pub fn describe(&self, relation: &Relation) -> String {
        let Some(index) = relation.index().filter(|_| !relation.is_named()) else { return relation.name.clone() };
        let on = &self.relations[&index.on];
        let key = Vec::from_iter(index.key.iter().map(|&column| &*on.columns[column].name));
        format!("{} by ({})", on.name, key.join(", "))
    }

    /// The materialized views, their shadows and the indexes.
    pub fn views(&self) -> impl Iterator<Item = (RelationId, &View)> {
        self.with_shadows().filter_map(|(id, relation)| Some((id, relation.view()?)))
    }

    /// Whether each donor of `view` is still ready, with the query and the flows that its seeds were matched against.
    pub fn has_donors_of(&self, view: &View) -> bool {
        let is_usable = |donor: &Relation| donor.is_ready() && !donor.view().is_some_and(View::is_pinned);
        let has_donor =
            |seed: &Seed| self.get(seed.donor.0).is_some_and(|it| is_usable(it) && it.state_version() == seed.version);
        view.seeds.iter().all(has_donor)
    }

    /// The view that is being built to replace this one.
    pub fn successor(&self, old: RelationId) -> Option<(RelationId, &Arc<Relation>)> {
        self.first(|lookups| lookups.successors(old), |new| new.view().is_some_and(|new| new.replaces == Some(old)))
    }

    /// All relations and shadows, each after those that it needs and the one that it is to replace.
    pub fn in_dependency_order(&self) -> Vec<(RelationId, &Arc<Relation>)> {
        self.after_their_needs(self.relations.keys().copied())
    }

    /// These relations and all that they need, in that order.
    fn after_their_needs(&self, ids: impl DoubleEndedIterator<Item = RelationId>) -> Vec<(RelationId, &Arc<Relation>)> {
        let (mut order, mut opened) = (Vec::new(), BTreeSet::new());
        let mut stack = Vec::from_iter(ids.rev().map(|id| (id, false)));
        while let Some((id, is_due)) = stack.pop() {
            let relation = &self.relations[&id];
            if is_due {
                order.push((id, relation));
            } else if opened.insert(id) {
                let earlier = relation.needs().chain(relation.view().and_then(|view| view.replaces));
                stack.extend([(id, true)].into_iter().chain(earlier.map(|id| (id, false))));
            }
        }
        order
    }

    /// All relations, oldest first. A [`Shadow`] doesn't count as one, and nor do a table's [stamps](Relation::stamps).
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (RelationId, &Arc<Relation>)> {
        self.with_shadows().filter(|(_, relation)| is_listed(relation))
    }

    /// All relations, shadows and tables of stamps, oldest first.
    pub fn with_shadows(&self) -> impl DoubleEndedIterator<Item = (RelationId, &Arc<Relation>)> {
        self.relations.iter().map(|(id, relation)| (*id, relation))
    }

    /// The shadows, oldest first. A view has one at most.
    pub fn shadows(&self) -> impl Iterator<Item = (RelationId, &Arc<Relation>, Shadow)> {
        self.with_shadows().filter_map(|(id, relation)| Some((id, relation, relation.shadow()?)))
    }

    /// The failed shadow that keeps a recursive `view` from getting more levels, if any, and why it has failed.
    pub fn refused_levels(&self, view: RelationId) -> Option<(RelationId, &str)> {
        self.get(view)?.view().filter(|it| it.plan.can_deepen())?;
        let (id, shadow, _) = self.shadows().find(|(.., shadow)| shadow.of == view)?;
        Some((id, shadow.failure()?))
    }

    /// The views whose catching up has stopped, as they wait for their shadows.
    pub fn superseded(&self) -> impl Iterator<Item = RelationId> {
        let hopeful = self.views().filter(|(_, view)| view.supersedes() && !matches!(view.state, ViewState::Failed(_)));
        hopeful.filter_map(|(_, view)| Some(view.shadow?.of))
    }

    /// The slots that may exist in other databases, by name.
    pub fn slots(&self) -> &BTreeMap<String, Slot> {
        &self.slots
    }

    /// Whether other tables' changes come through the slot of this one, and so wait whenever its own do.
    pub fn shares_its_slot(&self, table: RelationId) -> bool {
        let slot = self.get(table).and_then(|table| table.source.as_ref()?.slot.as_ref());
        slot.is_some_and(|slot| self.followers(slot).any(|(other, _)| other != table))
    }

    /// The tables that follow a slot, and have not stopped.
    pub fn followers(&self, slot: &str) -> impl Iterator<Item = (RelationId, &Arc<Relation>)> {
        let follows = move |source: &Source| source.slot.as_deref() == Some(slot);
        self.iter().filter(move |(_, table)| table.source.as_deref().is_some_and(follows) && table.failure().is_none())
    }

    /// Whether any table names this slot, if only a stopped one. Once none does, none ever will again.
    pub fn is_named(&self, slot: &str) -> bool {
        self.iter().any(|(_, table)| table.source.as_ref().is_some_and(|source| source.slot.as_deref() == Some(slot)))
    }

    /// Whether this is the [rejects table](Relation::rejects) of a table that follows a database.
    pub fn lists_unheld_values(&self, id: RelationId) -> bool {
        let previous = self.relations.range(..id).next_back();
        previous.is_some_and(|(&table, relation)| rejects_of(table) == id && relation.follows_database())
    }

    /// The table of a table's [stamps](Relation::stamps), if it has one. The two are created and dropped together.
    pub fn stamps_of(&self, table: RelationId) -> Option<RelationId> {
        let relation = self.get(table)?;
        let late = relation.source.as_ref()?.late_stamps;
        Some(late.unwrap_or(RelationId(relation.rejects_id(table).0 + 1)))
            .filter(|&id| self.get(id).is_some_and(|it| it.is_stamps()))
    }

    /// The id that the next relation gets.
    pub fn next_id(&self) -> RelationId {
        self.next_id
    }

    /// The names of the schemas that relations can be in.
    pub fn schemas(&self) -> impl Iterator<Item = &str> {
        [name::PUBLIC].into_iter().chain(self.schemas.iter().map(String::as_str))
    }

    /// Whether this is one of [`Self::schemas`].
    pub fn has_schema(&self, schema: &str) -> bool {
        schema == name::PUBLIC || self.schemas.contains(schema)
    }

    /// Fails unless it [has this schema](Self::has_schema).
    pub fn check_schema(&self, schema: &str) -> Result<()> {
        let missing = || SqlState::UNDEFINED_SCHEMA.error(format!("schema \"{schema}\" does not exist"));
        self.has_schema(schema).then_some(()).ok_or_else(missing)
    }

    /// The leases of the relations that have had subscribers. Some may have lapsed.
    pub fn retentions(&self) -> &BTreeMap<RelationId, Retention> {
        &self.retentions
    }

    /// The epoch at which a user last gained the right to read a relation, if that had had subscribers by then. The catalog
    /// is that of the commit at `now`.
    pub fn readable_from(&self, id: RelationId, user: &Principal, now: Epoch) -> Option<Epoch> {
        let Principal::Named(name) = user else { return None };
        self.new_readers.get(&(id, name.clone())).map(|&first| if first == migrate::AT_UPGRADE { now } else { first })
    }

    /// The counter of a table's serial columns.
    pub fn serial_counter(&self, table: RelationId) -> SerialCounter {
        self.serial_counters.get(&table).copied().unwrap_or(SerialCounter { next: 1, restarts: 0 })
    }

    /// Makes the change.
    pub fn apply(&mut self, definition: &Definition) {
        match definition {
            Definition::Create(id, relation) => {
                assert_eq!(*id, self.next_id, "a definition was missed");
                self.relations.insert(*id, Arc::new(relation.clone()));
                self.next_id = RelationId(id.0 + 1);
            }
            Definition::Drop(id) => {
                self.relations.remove(id);
                Arc::make_mut(&mut self.retentions).remove(id);
                let its_readers = (*id, String::new())..(RelationId(id.0 + 1), String::new());
                Arc::make_mut(&mut self.new_readers).extract_if(its_readers, |_, _| true).for_each(drop);
                Arc::make_mut(&mut self.serial_counters).remove(id);
                self.forget(&Securable::Relation(*id));
            }
            Definition::SetSchema(name, true) => _ = Arc::make_mut(&mut self.schemas).insert(name.clone()),
            Definition::SetSchema(name, false) => {
                Arc::make_mut(&mut self.schemas).remove(name);
                self.forget(&Securable::Schema(name.clone()));
            }
            Definition::SetAcl(object, acl) => {
                self.count_revocations(object, acl);
                self.set_acl(object, acl);
            }
            Definition::SetSettings(role, all) if all.is_empty() => _ = Arc::make_mut(&mut self.settings).remove(role),
            Definition::SetSettings(role, all) => {
                _ = Arc::make_mut(&mut self.settings).insert(role.clone(), all.clone())
            }
            Definition::SetComment(on, Some(text)) => {
                _ = Arc::make_mut(&mut self.comments).insert(on.clone(), text.clone())
            }
            Definition::SetComment(on, None) => _ = Arc::make_mut(&mut self.comments).remove(on),
            Definition::SetSerialCounter(id, counter) => {
                Arc::make_mut(&mut self.serial_counters).insert(*id, *counter);
            }
            Definition::NoteReader(id, name, epoch) => {
                let readers = Arc::make_mut(&mut self.new_readers);
                readers.retain(|(_, name), _| self.users.contains_key(name));
                readers.insert((*id, name.clone()), *epoch);
            }
            Definition::Retain(id, retention) => _ = Arc::make_mut(&mut self.retentions).insert(*id, *retention),
            Definition::SetState(id, state) => {
                let view = self.view_mut(*id);
                let was_refused = view.refused_with_bytes.take().is_some();
                view.is_being_repaired = match (&view.state, state) {
                    (_, ViewState::Queued) if was_refused => true,
                    // One that still has seeds has never been readable.
                    (ViewState::Ready { .. }, ViewState::Queued) => view.seeds.is_empty(),
                    (_, ViewState::Ready { .. }) => false,
                    (_, ViewState::Failed(error)) => view.is_being_repaired && error.is_damage(),
                    _ => view.is_being_repaired,
                };
                view.state = state.clone();
                if matches!(state, ViewState::Queued | ViewState::Failed(_)) {
                    view.drop_physical_plan();
                    view.index_candidates.iter_mut().for_each(|index_candidate| index_candidate.supply = Supply::Open);
                    view.seeds.clear();
                }
            }
            Definition::NoteRefusal(id, bytes) => self.view_mut(*id).refused_with_bytes = (*bytes).try_into().ok(),
            Definition::Replan(id, replanned) => self.view_mut(*id).replan(replanned.clone()),
            Definition::Rebind(id, plan) => self.view_mut(*id).rebind(plan.clone()),
            Definition::Outgrow(outgrown) => self.view_mut(outgrown.view).outgrow(outgrown),
            Definition::Unseed(id) => self.lowered_again(*id).seeds.clear(),
            Definition::Supply(id, index_candidate, supply) => {
                self.lowered_again(*id).index_candidates[*index_candidate].supply = supply.clone()
            }
            Definition::Measure(id, index_candidate, fraction) => {
                self.view_mut(*id).index_candidates[*index_candidate].fraction = Some(*fraction)
            }
            Definition::Publish(view, index_candidate) => {
                let id = self.next_id;
                let supply = std::mem::replace(
                    &mut self.lowered_again(*view).index_candidates[*index_candidate].supply,
                    Supply::Shared(id),
                );
                let Supply::Own(index) = supply else { panic!("{view:?} has no index to give") };
                let upstream = self.relations[&index.on].clone();
                self.apply(&Definition::Create(id, Relation::of_index(String::new(), index, &upstream)));
                self.view_mut(id).state = ViewState::Ready { rows_scanned: 0 };
            }
            Definition::SetRateLimit(id, limit) => self.view_mut(*id).rate_limit = *limit,
            Definition::SetSecurityBarrier(id, value) => match &mut self.relation_mut(*id).kind {
                Kind::PlainView(sql) => sql.security_barrier = *value,
                _ => panic!("{id:?} is not a plain view"),
            },
            Definition::Rename(id, name) => {
                let relation = self.relation_mut(*id);
                relation.name.clone_from(name);
                if let Kind::View(view) = &mut relation.kind {
                    (view.replaces, relation.is_staging) = (None, false);
                }
            }
            Definition::RenameColumn(id, index, name) => {
                self.relation_mut(*id).rename_column(*index, name);
                self.update_readers(*id);
            }
            Definition::SetColumns(id, columns, evolution) => {
                let table = self.relation_mut(*id);
                (table.columns, table.evolution) = (columns.clone(), evolution.clone());
                self.update_readers(*id);
            }
            Definition::SetExpiry(id, expiry) => self.relation_mut(*id).expiry.clone_from(expiry),
            Definition::Truncate(_) | Definition::Load(..) => {}
            Definition::Swap(old, new) => {
                let (name, new_view) = (self.relations[old].name.clone(), self.relations.remove(new));
                *self.relation_mut(*old) = Relation { name, ..Arc::unwrap_or_clone(new_view.expect("a replacement")) };
                Arc::make_mut(&mut self.retentions).remove(new);
                self.forget(&Securable::Relation(*new));
                let view = self.view_mut(*old);
                (view.replaces, view.built_as) = (None, Some(*new));
                self.update_readers(*old);
            }
            Definition::SwapTogether(pairs) => {
                self.apply(&Definition::Swap(pairs[0].0, pairs[0].1));
                let originals = pairs.iter().map(|&(view, stand_in)| (stand_in, view)).collect();
                pairs[1..].iter().for_each(|&(view, shadow)| self.take_over(view, shadow, &originals));
            }
            Definition::TakeOver { view, shadow, .. } => self.take_over(*view, *shadow, &BTreeMap::new()),
            Definition::SetSourceState(id, state) => {
                self.relation_mut(*id).source.as_mut().expect("a table with a source").state = state.clone();
            }
            Definition::DetachSource(id, store) => {
                let source = self.relations[id].source.as_ref().expect("a table with a source");
                let (former_owner, was) = match source.state.clone() {
                    SourceState::Detached { former_owner, was, .. } => (former_owner, was),
                    state => (source.owner.clone(), Box::new(state)),
                };
                self.set_owner(*id, "").state = SourceState::Detached { store: store.clone(), former_owner, was };
            }
            Definition::AdoptSource(id, slot) => {
                let source = self.relation_mut(*id).source.as_mut().expect("a table with a source");
                let SourceState::Detached { store, was, .. } = source.state.clone() else {
                    panic!("{id:?} isn't detached")
                };
                source.slot = slot.clone().or(source.slot.take());
                self.set_owner(*id, &store).state = *was;
            }
            Definition::Retype(id, column, sql_type) => {
                let retyping = Retyping { column: *column, sql_type: sql_type.clone(), since: self.next_id };
                self.relation_mut(*id).source.as_mut().expect("a table with a source").retypings.push(retyping);
            }
            Definition::SetSourceSettings(id, settings) => {
                self.relation_mut(*id).source.as_mut().expect("a table with a source").settings = settings.clone();
            }
            Definition::SetSource(id, source) => self.relation_mut(*id).source = Some(source.clone()),
            Definition::RefreshSource(id, settings) => {
                let source = self.relation_mut(*id).source.as_mut().expect("a table with a source");
                (source.settings, source.refreshes) = (settings.clone(), source.refreshes + 1);
            }
            Definition::SetUpstreamTypes(id, types) => {
                self.relation_mut(*id).source.as_mut().expect("a table with a source").types = types.clone();
            }
            Definition::SetSlot(name, Some(slot)) => {
                drop(Arc::make_mut(&mut self.slots).insert(name.clone(), slot.clone()))
            }
            Definition::SetSlot(name, None) => drop(Arc::make_mut(&mut self.slots).remove(name)),
            Definition::SetUser(name, Some(user)) => {
                drop(Arc::make_mut(&mut self.users).insert(name.clone(), user.clone()));
            }
            Definition::SetUser(name, None) => {
                Arc::make_mut(&mut self.users).remove(name);
                Arc::make_mut(&mut self.revocation_counts).remove(&Principal::Named(name.clone()));
            }
        }
        self.keep_lookups(definition);
    }

    /// Has its lookups, if it has any, follow a definition that it has applied.
    fn keep_lookups(&mut self, definition: &Definition) {
        use Definition::{Create, Rebind, Rename, SetSource, Swap, SwapTogether, TakeOver};
        match (definition, &self.lookups) {
            (Create(id, _) | Rename(id, _) | SetSource(id, _), Some(lookups)) => lookups.note(*id, &self.relations[id]),
            // No command makes these.
            (Rebind(..) | Swap(..) | SwapTogether(_) | TakeOver { .. }, _) => self.lookups = None,
            _ => {}
        }
    }

    /// Removes a `shadow`, and gives `view` its plan. Where that reads stand-ins, `view` reads the `originals` again.
    fn take_over(&mut self, view: RelationId, shadow: RelationId, originals: &BTreeMap<RelationId, RelationId>) {
        let shadow = self.relations.remove(&shadow).and_then(|it| it.view().cloned()).expect("a shadow");
        let (View { plan, index_candidates, inherited_key, truncations, skews, .. }, view) =
            (shadow.reading(originals), self.view_mut(view));
        view.drop_physical_plan();
        (view.plan, view.index_candidates, view.inherited_key) = (plan, index_candidates, inherited_key);
        (view.truncations, view.skews) = (truncations, skews);
        view.seeds.clear();
        view.rebuild_count += 1;
    }

    /// A view that is about to be lowered to other flows, which take over its state.
    fn lowered_again(&mut self, id: RelationId) -> &mut View {
        let view = self.view_mut(id);
        assert!(!view.is_pinned(), "{id:?} would lose the plan that made its state");
        view.physical = None;
        view
    }

    /// Gives the indexes on a relation its columns as they are now, and has its readers lowered for those, unless they are pinned.
    fn update_readers(&mut self, id: RelationId) {
        let readers = self.views().filter(|(_, view)| !view.is_pinned() && view.upstream().contains(&id));
        for reader in Vec::from_iter(readers.map(|(reader, _)| reader)) {
            self.lowered_again(reader);
        }
        let on = self.relations[&id].clone();
        for relation in self.relations.values_mut() {
            if let Some(index) = relation.index().filter(|index| index.on == id) {
                let columns = index.columns().into_iter().map(|column| on.columns[column].clone()).collect();
                Arc::make_mut(relation).columns = columns;
            }
        }
    }

    /// Gives a table's source and its slot an owner, and returns the source.
    fn set_owner(&mut self, table: RelationId, owner: &str) -> &mut Source {
        if let Some(name) = self.relations[&table].source.as_ref().and_then(|source| source.slot.clone()) {
            Arc::make_mut(&mut self.slots).entry(name).and_modify(|slot| slot.owner = owner.to_owned());
        }
        let source = self.relation_mut(table).source.as_mut().expect("a table with a source");
        source.owner = owner.to_owned();
        source
    }

    /// The same catalog with these materialized views as plain ones, so that a read computes them from their upstream.
    pub fn with_plain_views(&self, views: impl Iterator<Item = RelationId>) -> Self {
        let mut catalog = self.clone();
        for id in views {
            if let Some(view) = self.get(id).and_then(|it| it.view()).filter(|view| view.index.is_none()) {
                catalog.relation_mut(id).kind = Kind::PlainView(view.sql.clone());
            }
        }
        catalog
    }

    /// The same catalog, with these relations in the place of those with their ids.
    pub fn with_relations(&self, relations: impl Iterator<Item = (RelationId, Arc<Relation>)>) -> Self {
        let mut catalog = self.clone();
        catalog.relations.extend(relations);
        catalog
    }

    /// A copy in which to try out a block's commands. Its new relations get provisional ids, which no other session's can have.
    pub fn draft(&self) -> Self {
        Self { next_id: RelationId::FIRST_PROVISIONAL, ..self.in_transaction() }
    }

    /// What has changed since `earlier`.
    pub fn since(&self, earlier: &Self) -> Revision {
        let mut changed = self.clone();
        changed.relations.retain(|id, now| earlier.get(*id).is_none_or(|then| !Arc::ptr_eq(then, now) && then != now));
        let keeps_comments = self.comments == earlier.comments;
        if keeps_comments {
            changed.comments = Arc::default();
        }
        Revision {
            changed,
            keeps_comments,
            dropped: earlier.relations.keys().copied().filter(|id| self.get(*id).is_none()).collect(),
        }
    }

    /// The catalog that has come of this one.
    pub fn revised(&self, Revision { mut changed, dropped, keeps_comments }: Revision) -> Self {
        if keeps_comments {
            changed.comments = self.comments.clone();
        }
        let dropped = BTreeSet::from_iter(dropped);
        for (id, relation) in self.with_shadows().filter(|(id, _)| !dropped.contains(id)) {
            changed.relations.entry(id).or_insert_with(|| relation.clone());
        }
        changed
    }

    fn relation_mut(&mut self, id: RelationId) -> &mut Relation {
        Arc::make_mut(self.relations.get_mut(&id).expect("a relation of this catalog"))
    }

    fn view_mut(&mut self, id: RelationId) -> &mut View {
        match &mut self.relation_mut(id).kind {
            Kind::View(view) => view,
            _ => panic!("{id:?} is not a view"),
        }
    }
}

/// See [`Catalog::iter`].
fn is_listed(relation: &Relation) -> bool {
    relation.shadow().is_none() && !relation.is_stamps()
}
