//! The tables and views that exist.
//!
//! The coordinator decides each [`Definition`] and sends it with a barrier. Every node applies the same ones in the
//! same order, so all agree on the catalog of every epoch.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use arrow::datatypes::DataType;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::index::{Index, Supply, Want};
use crate::plan::Plan;
use crate::source::{Slot, Source, SourceState};
use crate::subscription::Retention;
use crate::user::User;

/// A table's or view's identity. Ids only rise, so a view's is above those of all that it reads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RelationId(pub u32);

impl RelationId {
    /// The built-in table behind [`Plan::Unit`].
    pub const UNIT: Self = Self(0);
    /// The built-in table `(table_id bigint, producer text, last_offset bigint)`, keyed by the first two. As it is
    /// written in the same epoch as each batch, offsets commit with their rows.
    pub const OFFSETS: Self = Self(1);
    /// The built-in table behind [`Plan::Now`]. It is written only while some view reads it.
    pub const CLOCK: Self = Self(u32::MAX);
    const FIRST_OF_USERS: Self = Self(2);
}

/// A column of a table or a view.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Column {
    /// Its name.
    pub name: String,
    /// How it is stored.
    pub data_type: DataType,
    /// Its SQL type as PostgreSQL prints it, such as `character varying(10)`.
    pub sql_type: String,
    /// Whether writes must give it a value.
    pub not_null: bool,
    /// The expression for its value where a write gives none, as SQL.
    pub default: Option<String>,
}

/// A table or a view.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Relation {
    /// Its name, which no other relation has. An index that is only there for the views that read it has an empty one.
    pub name: String,
    /// Its columns.
    pub columns: Vec<Column>,
    /// Where its rows come from.
    pub kind: Kind,
    /// The system that writes to it, if it is a table and clients don't.
    pub source: Option<Box<Source>>,
}

/// Where a relation's rows come from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Kind {
    /// From writes.
    Table {
        /// The columns of its primary key. If there are none, the engine gives each row a hidden key.
        key: Vec<usize>,
    },
    /// From a query.
    View(View),
    /// It has none. The SQL layer puts this query in place of its name, so the engine never hears of it.
    PlainView(Sql),
}

/// What SQL calls a relation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Noun {
    /// `TABLE`.
    Table,
    /// `MATERIALIZED VIEW`.
    MaterializedView,
    /// `VIEW`.
    PlainView,
    /// `INDEX`.
    Index,
}

impl fmt::Display for Noun {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Table => "table",
            Self::MaterializedView => "materialized view",
            Self::PlainView => "view",
            Self::Index => "index",
        })
    }
}

/// A query as the user wrote it. Its names stand for the relations that had them then, whatever is renamed since.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sql {
    /// The text.
    pub text: String,
    /// The names in it, in order.
    pub references: Vec<Reference>,
}

/// A relation's name in a query.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reference {
    /// The relation.
    pub relation: RelationId,
    /// The name that it had.
    pub name: String,
    /// The bytes of the text that name it.
    pub at: Range<usize>,
    /// Whether the rest of the query calls it something else.
    pub has_alias: bool,
    /// Its [`Relation::heading`], which can't change once the query is in the catalog, but may on its way there.
    pub heading: u64,
}

/// A materialized view.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct View {
    /// The query as the user wrote it.
    pub sql: Sql,
    /// The query as it is run.
    pub plan: Arc<Plan>,
    /// How far it is built.
    pub state: ViewState,
    /// The most upstream rows that its backfill may scan a second, over the whole cluster. 0 pauses it.
    pub rate_limit: Option<u64>,
    /// Where its scans run.
    pub placement: Placement,
    /// The view whose name it takes, and which is dropped, in the epoch in which it becomes ready.
    pub replaces: Option<RelationId>,
    /// Its shape, if it is an index.
    pub index: Option<Index>,
    /// The indexes that it could use, as the engine numbers them. The worker that passes on its creation lists them.
    pub wants: Vec<Want>,
    /// Whether they may be met by anything but private copies.
    pub shares_indexes: bool,
}

impl View {
    /// A view that is yet to be built, with no limit.
    pub fn new(sql: Sql, plan: Plan) -> Self {
        let (plan, placement) = (Arc::new(plan), Placement::default());
        Self {
            sql,
            plan,
            state: ViewState::Queued,
            rate_limit: None,
            placement,
            replaces: None,
            index: None,
            wants: Vec::new(),
            shares_indexes: true,
        }
    }

    /// The catalog's indexes that it reads.
    pub fn shared(&self) -> impl Iterator<Item = RelationId> {
        self.wants.iter().filter_map(|want| if let Supply::Shared(index) = want.supply { Some(index) } else { None })
    }
}

/// How far a view is built.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ViewState {
    /// Waiting for a view that it reads, or for slack. It holds no state.
    Queued,
    /// All stages before this one are complete, on all workers.
    Backfilling {
        /// The stage being backfilled.
        stage: u32,
    },
    /// Readable.
    Ready {
        /// The upstream rows that its backfill scanned.
        rows_scanned: u64,
    },
    /// Given up, for this reason. It holds no state.
    Failed(String),
}

impl ViewState {
    /// What people call each state.
    pub const NAMES: [&str; 4] = ["queued", "backfilling", "ready", "failed"];

    /// One of those.
    pub fn name(&self) -> &'static str {
        let [queued, backfilling, ready, failed] = Self::NAMES;
        match self {
            Self::Queued => queued,
            Self::Backfilling { .. } => backfilling,
            Self::Ready { .. } => ready,
            Self::Failed(_) => failed,
        }
    }
}

/// Where a view's scans run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Placement {
    /// On the owner of each partition.
    #[default]
    Owner,
    /// On some other worker, if there is one.
    Other,
}

impl Relation {
    /// An index on `upstream` that is yet to be built.
    pub fn of_index(name: String, index: Index, upstream: &Self) -> Self {
        let columns = index.columns().into_iter().map(|column| upstream.columns[column].clone()).collect();
        let view = View::new(Sql::default(), Plan::Scan { relation: index.on, columns: index.columns() });
        Self { name, columns, kind: Kind::View(View { index: Some(index), ..view }), source: None }
    }

    /// The index that it is, if it is one.
    pub fn index(&self) -> Option<&Index> {
        self.view()?.index.as_ref()
    }

    /// A digest of its columns' names.
    pub fn heading(&self) -> u64 {
        let names = self.columns.iter().fold(Sha256::new(), |all, it| all.chain_update(&it.name).chain_update([0]));
        u64::from_le_bytes(*names.finalize().first_chunk().expect("32 bytes"))
    }

    /// Whether users know of it.
    pub fn is_named(&self) -> bool {
        !self.name.is_empty()
    }

    /// The view that it is, if it is one.
    pub fn view(&self) -> Option<&View> {
        match &self.kind {
            Kind::View(view) => Some(view),
            Kind::Table { .. } | Kind::PlainView(_) => None,
        }
    }

    /// Its query, if it is a view of either kind.
    pub fn sql(&self) -> Option<&Sql> {
        if let Kind::PlainView(sql) | Kind::View(View { sql, .. }) = &self.kind { Some(sql) } else { None }
    }

    /// What SQL calls it.
    pub fn noun(&self) -> Noun {
        match self.kind {
            Kind::Table { .. } => Noun::Table,
            Kind::View(View { index: Some(_), .. }) => Noun::Index,
            Kind::View(_) => Noun::MaterializedView,
            Kind::PlainView(_) => Noun::PlainView,
        }
    }

    /// The relations that must exist for as long as it does: those that it reads, and those that it names.
    pub fn needs(&self) -> impl Iterator<Item = RelationId> {
        let named = self.sql().into_iter().flat_map(|sql| &sql.references).map(|reference| reference.relation);
        named.chain(self.upstream().into_iter().filter(|&id| id >= RelationId::FIRST_OF_USERS))
    }

    /// Whether it can be read, and backfilled from.
    pub fn is_ready(&self) -> bool {
        self.view().is_none_or(|view| matches!(view.state, ViewState::Ready { .. }))
            && self.source.as_ref().is_none_or(|source| source.state == SourceState::Ready)
    }

    /// Why it will never be ready, if that is so.
    pub fn failure(&self) -> Option<&str> {
        match (&self.kind, self.source.as_deref()) {
            (Kind::View(View { state: ViewState::Failed(reason), .. }), _)
            | (_, Some(Source { state: SourceState::Stopped(reason), .. })) => Some(reason),
            _ => None,
        }
    }

    /// Whether it mirrors a table without a key. A deletion then names a row by all its values, and removes one copy.
    pub fn is_bag(&self) -> bool {
        matches!(&self.kind, Kind::Table { key } if key.is_empty())
            && self.source.as_ref().is_some_and(|source| source.slot.is_some())
    }

    /// The tables and views that it reads.
    pub fn upstream(&self) -> Vec<RelationId> {
        self.view().map(|view| view.plan.upstream()).unwrap_or_default()
    }
}

/// One change to the catalog, already checked against it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Definition {
    /// Adds a relation, under [`Catalog::next_id`].
    Create(RelationId, Relation),
    /// Removes a relation that no view reads.
    Drop(RelationId),
    /// Moves a view on.
    SetState(RelationId, ViewState),
    /// Sets or lifts a view's rate limit.
    SetRateLimit(RelationId, Option<u64>),
    /// Has a view meet the want at this place in another way. One that is backfilling can't.
    Supply(RelationId, usize, Supply),
    /// Notes the [`Want::fraction`] of the view's want at this place.
    Measure(RelationId, usize, f32),
    /// Turns a ready view's own index, for the want at this place, into one that it shares, under [`Catalog::next_id`].
    Publish(RelationId, usize),
    /// Gives a relation a name that is free. A view that was to replace another has then done so.
    Rename(RelationId, String),
    /// Gives the column at this index a new name.
    RenameColumn(RelationId, usize, String),
    /// Moves a source on.
    SetSourceState(RelationId, SourceState),
    /// Adds, replaces or removes the slot with this name.
    SetSlot(String, Option<Slot>),
    /// Adds, replaces or removes the user with this name.
    SetUser(String, Option<User>),
    /// Has a relation's changes kept for subscribers.
    Retain(RelationId, Retention),
}

/// The users' tables and views at one epoch. The built-in tables are not listed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Catalog {
    relations: BTreeMap<RelationId, Arc<Relation>>,
    slots: Arc<BTreeMap<String, Slot>>,
    next_id: RelationId,
    users: Arc<BTreeMap<String, User>>,
    retentions: Arc<BTreeMap<RelationId, Retention>>,
}

/// What it takes to make one catalog from an earlier one.
#[derive(Debug, Serialize, Deserialize)]
pub struct Revision {
    /// The later catalog, without the relations that are the same in both.
    changed: Catalog,
    dropped: Vec<RelationId>,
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
        }
    }
}

impl Catalog {
    /// The relation with this id.
    pub fn get(&self, id: RelationId) -> Option<&Arc<Relation>> {
        self.relations.get(&id)
    }

    /// The relation with this name.
    pub fn find(&self, name: &str) -> Option<(RelationId, &Arc<Relation>)> {
        self.iter().find(|(_, relation)| relation.name == name)
    }

    /// What to call a relation, even if it has no name.
    pub fn describe(&self, relation: &Relation) -> String {
        let Some(index) = relation.index().filter(|_| !relation.is_named()) else { return relation.name.clone() };
        let on = &self.relations[&index.on];
        let key = Vec::from_iter(index.key.iter().map(|&column| &*on.columns[column].name));
        format!("{} by ({})", on.name, key.join(", "))
    }

    /// The materialized views and the indexes.
    pub fn views(&self) -> impl Iterator<Item = (RelationId, &View)> {
        self.iter().filter_map(|(id, relation)| Some((id, relation.view()?)))
    }

    /// All relations, each after its upstream.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (RelationId, &Arc<Relation>)> {
        self.relations.iter().map(|(id, relation)| (*id, relation))
    }

    /// The slots that may exist in other databases, by name.
    pub fn slots(&self) -> &BTreeMap<String, Slot> {
        &self.slots
    }

    /// The tables that follow a slot, and have not stopped. Once there are none, there will never be any again.
    pub fn followers(&self, slot: &str) -> impl Iterator<Item = (RelationId, &Arc<Relation>)> {
        let follows = move |source: &Source| source.slot.as_deref() == Some(slot);
        self.iter().filter(move |(_, table)| table.source.as_deref().is_some_and(follows) && table.failure().is_none())
    }

    /// The id that the next relation gets.
    pub fn next_id(&self) -> RelationId {
        self.next_id
    }

    /// The accounts, by name.
    pub fn users(&self) -> &BTreeMap<String, User> {
        &self.users
    }

    /// The leases of the relations that have had subscribers. Some may have lapsed.
    pub fn retentions(&self) -> &BTreeMap<RelationId, Retention> {
        &self.retentions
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
            }
            Definition::Retain(id, retention) => _ = Arc::make_mut(&mut self.retentions).insert(*id, *retention),
            Definition::SetState(id, state) => {
                let view = self.view_mut(*id);
                view.state = state.clone();
                if matches!(state, ViewState::Queued | ViewState::Failed(_)) {
                    view.wants.iter_mut().for_each(|want| want.supply = Supply::Open);
                }
            }
            Definition::Supply(id, want, supply) => self.view_mut(*id).wants[*want].supply = supply.clone(),
            Definition::Measure(id, want, fraction) => self.view_mut(*id).wants[*want].fraction = Some(*fraction),
            Definition::Publish(view, want) => {
                let id = self.next_id;
                let supply = std::mem::replace(&mut self.view_mut(*view).wants[*want].supply, Supply::Shared(id));
                let Supply::Own(index) = supply else { panic!("{view:?} has no index to give") };
                let upstream = self.relations[&index.on].clone();
                self.apply(&Definition::Create(id, Relation::of_index(String::new(), index, &upstream)));
                self.view_mut(id).state = ViewState::Ready { rows_scanned: 0 };
            }
            Definition::SetRateLimit(id, limit) => self.view_mut(*id).rate_limit = *limit,
            Definition::Rename(id, name) => {
                let relation = self.relation_mut(*id);
                relation.name.clone_from(name);
                if let Kind::View(view) = &mut relation.kind {
                    view.replaces = None;
                }
            }
            Definition::RenameColumn(id, index, name) => self.relation_mut(*id).columns[*index].name.clone_from(name),
            Definition::SetSourceState(id, state) => {
                self.relation_mut(*id).source.as_mut().expect("a table with a source").state = state.clone();
            }
            Definition::SetSlot(name, Some(slot)) => {
                drop(Arc::make_mut(&mut self.slots).insert(name.clone(), slot.clone()))
            }
            Definition::SetSlot(name, None) => drop(Arc::make_mut(&mut self.slots).remove(name)),
            Definition::SetUser(name, Some(user)) => {
                drop(Arc::make_mut(&mut self.users).insert(name.clone(), user.clone()));
            }
            Definition::SetUser(name, None) => drop(Arc::make_mut(&mut self.users).remove(name)),
        }
    }

    /// What has changed since `earlier`.
    pub fn since(&self, earlier: &Self) -> Revision {
        let mut changed = self.clone();
        changed.relations.retain(|id, now| earlier.get(*id).is_none_or(|then| !Arc::ptr_eq(then, now) && then != now));
        Revision { changed, dropped: earlier.relations.keys().copied().filter(|id| self.get(*id).is_none()).collect() }
    }

    /// The catalog that has come of this one.
    pub fn revised(&self, Revision { mut changed, dropped }: Revision) -> Self {
        for (id, relation) in self.iter().filter(|(id, _)| !dropped.contains(id)) {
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
