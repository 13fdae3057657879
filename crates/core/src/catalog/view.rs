//! A view: its query, as written and as planned, and how far it is built.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::physical::{PhysicalPlan, Replanned};
use super::upstream::UpstreamCache;
use crate::index::{Index, IndexCandidate, Supply, Truncation};
use crate::plan::Plan;
use crate::seed::Seed;
use crate::skew::Skew;
use crate::source::EnumLabel;
use crate::{Error, RelationId};

/// A query as the user wrote it. Its names stand for the relations that had them then, whatever is renamed since.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sql {
    /// The text.
    pub text: String,
    /// The names in it, in order.
    pub references: Vec<Reference>,
    /// Its enum literals. It is valid only while upstream has these labels.
    pub enum_labels: BTreeSet<EnumLabel>,
    /// The indices of its columns that would sort by a followed database's default collation, which is not `C`.
    pub in_default_collation: BTreeSet<usize>,
    /// Whether it is a materialized view's, and so has one answer at each epoch, whoever computes it.
    pub is_materialized: bool,
    /// The time zone of the session that wrote it, unless that was UTC.
    pub zone: Option<String>,
    /// The columns that the system's relations showed it.
    #[serde(default)]
    pub system_columns: SystemColumns,
    /// A plain view's option `security_barrier`, if it was given. It is only shown and dumped, as every view is such a barrier.
    #[serde(default)]
    pub security_barrier: Option<bool>,
}

/// The columns that a query sees of the system's relations. Releases add to those, which must not change what a `*` means.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum SystemColumns {
    /// These, for each relation that it names, by that one's qualified name.
    Listed(Arc<BTreeMap<String, Vec<String>>>),
    /// Those of the first release.
    OfFirstRelease,
    /// Those of some release before they were listed.
    #[default]
    Unlisted,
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
    /// The byte of the text at which an alias for it would go, unless it has one.
    pub alias_at: Option<usize>,
    /// Whether those bytes are a string that is cast to `regclass`.
    pub is_literal: bool,
    /// The bytes that name it before a column or a `*`, with any schema. Its first reference without an alias has them all.
    pub qualifiers: Vec<Range<usize>>,
    /// The columns that it showed then, each with its index. The query keeps seeing just those, by those names.
    pub columns: Vec<(usize, String)>,
    /// The indices of the columns that the query names, or that its plan reads. They can't be dropped, renamed or retyped.
    pub used: BTreeSet<usize>,
}

impl Reference {
    /// Changes each of its places in the text, as when that is cut out of a statement or put into one.
    pub fn relocate(&mut self, to: impl Fn(usize) -> usize) {
        let ends = self.qualifiers.iter_mut().chain([&mut self.at]).flat_map(|at| [&mut at.start, &mut at.end]);
        ends.chain(&mut self.alias_at).for_each(|byte| *byte = to(*byte));
    }
}

/// A materialized view.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct View {
    /// The query as the user wrote it.
    pub sql: Sql,
    /// The query as it is run.
    pub plan: Arc<Plan>,
    /// Sets of its columns in which no two of its rows agree, for planning the queries that read it.
    pub unique_keys: Vec<Vec<usize>>,
    /// How far it is built.
    pub state: ViewState,
    /// The most upstream rows that its backfill may scan a second, over the whole cluster. 0 pauses it.
    pub rate_limit: Option<u64>,
    /// Where its scans run.
    pub placement: Placement,
    /// The view whose name it takes, and which is dropped, once a commit has had this one ready and whole.
    pub replaces: Option<RelationId>,
    /// The key of its stored rows, if it is to have that of a view whose readers it takes over.
    pub inherited_key: Option<Vec<usize>>,
    /// The id under which it was built, if it has taken over the id and the readers of another view.
    pub built_as: Option<RelationId>,
    /// What it is built for, if it is a shadow.
    pub shadow: Option<Shadow>,
    /// How many shadows it has taken over.
    pub rebuild_count: u32,
    /// Whether it has been readable, and is being built again because of damage, an upgrade or more memory.
    pub is_being_repaired: bool,
    /// If it has been readable, and a worker has since refused its work: the least `--memory` of any member then, in bytes.
    pub refused_with_bytes: Option<NonZeroU64>,
    /// Whether its broadcast joins were asked for, and so stay however large their inputs become.
    pub keeps_broadcasts: bool,
    /// Its shape, if it is an index.
    pub index: Option<Index>,
    /// The indexes that it could use, as the engine numbers them. The worker that passes on its creation lists them.
    pub index_candidates: Vec<IndexCandidate>,
    /// Whether they may be met by anything but private copies, and whether it may have seeds.
    pub shares_indexes: bool,
    /// Upstream relations that were so small at its creation that it waits for nobody's index on them.
    #[serde(default)]
    pub small_inputs: BTreeSet<RelationId>,
    /// The state of other views that it is being built from. That worker lists these too.
    pub seeds: Vec<Seed>,
    /// Where it keeps only the best rows of each group. That worker chooses these too.
    #[serde(default)]
    pub truncations: Vec<Truncation>,
    /// The inputs of its operators whose hot keys are spread. That worker chooses these too.
    #[serde(default)]
    pub skews: Vec<Skew>,
    /// The plan that made its state, if that has been stored since it last changed.
    pub physical: Option<Arc<PhysicalPlan>>,
    /// If it is [pinned](Self::is_pinned), the index candidates that it has when it is next built.
    pub next_index_candidates: Option<Vec<IndexCandidate>>,
    /// The key of its stored rows, if it has ever been pinned, or has outgrown a plan unfinished. Its readers were planned for that key.
    pub pinned_key: Option<Vec<usize>>,
    /// Tells the worker that passes on its creation to list no seeds. It is neither stored nor sent.
    #[serde(skip)]
    pub refuses_seeds: bool,
    /// Tells the leader that an earlier release may have made its plan wrongly. Migration sets it, and it is not stored.
    #[serde(skip)]
    pub may_be_misplanned: bool,
    /// See [`Self::upstream`]. It is neither stored nor sent.
    #[serde(skip)]
    pub upstream_cache: UpstreamCache,
}

impl View {
    /// A view that is yet to be built, with no limit.
    pub fn new(sql: Sql, plan: Plan) -> Self {
        let (plan, placement) = (Arc::new(plan), Placement::default());
        Self {
            sql,
            plan,
            unique_keys: Vec::new(),
            state: ViewState::Queued,
            rate_limit: None,
            placement,
            replaces: None,
            inherited_key: None,
            built_as: None,
            shadow: None,
            rebuild_count: 0,
            is_being_repaired: false,
            refused_with_bytes: None,
            keeps_broadcasts: false,
            index: None,
            index_candidates: Vec::new(),
            shares_indexes: true,
            small_inputs: BTreeSet::new(),
            seeds: Vec::new(),
            truncations: Vec::new(),
            skews: Vec::new(),
            physical: None,
            next_index_candidates: None,
            pinned_key: None,
            refuses_seeds: false,
            may_be_misplanned: false,
            upstream_cache: UpstreamCache::default(),
        }
    }

    /// The tables and views that its plan reads, each once.
    pub fn upstream(&self) -> Vec<RelationId> {
        self.upstream_cache.of(&self.plan)
    }

    /// Whether it is backfilling or ready.
    pub fn has_state(&self) -> bool {
        matches!(self.state, ViewState::Backfilling { .. } | ViewState::Ready { .. })
    }

    /// Whether it runs an earlier release's physical plan, which this release would not lower it to.
    pub fn is_pinned(&self) -> bool {
        self.next_index_candidates.is_some()
    }

    /// The same view, as this release would build it from nothing.
    pub fn without_physical_plan(mut self) -> Self {
        self.drop_physical_plan();
        self
    }

    pub(super) fn drop_physical_plan(&mut self) {
        self.physical = None;
        if let Some(next) = self.next_index_candidates.take() {
            self.index_candidates = next;
        }
    }

    pub(super) fn rebind(&mut self, plan: Arc<Plan>) {
        assert!(!self.has_state(), "a view's state is that of its plan");
        (self.plan, self.may_be_misplanned) = (plan, false);
        self.index_candidates.clear();
        self.truncations.clear();
        self.skews.clear();
    }

    pub(super) fn outgrow(&mut self, outgrown: &Outgrown) {
        assert!(!self.has_state(), "a view's state is that of its plan");
        // An inherited key would say that a replacement is to take over readers.
        let (inherited_key, pinned_key) = (self.inherited_key.take(), Some(outgrown.key.clone()));
        *self = Self { inherited_key, pinned_key, ..self.replanned(outgrown) };
    }

    /// The same view with the plan that a worker has found it to need.
    pub fn replanned(&self, Outgrown { key, needs_levels, index_candidates, skews, .. }: &Outgrown) -> Self {
        let new = if *needs_levels { self.deepened(key.clone()) } else { self.without_broadcasts(key.clone()) };
        Self { index_candidates: index_candidates.clone(), skews: skews.clone(), ..new }
    }

    pub(super) fn replan(&mut self, Replanned { index_candidates, key }: Replanned) {
        match key {
            Some(_) => (self.next_index_candidates, self.pinned_key) = (Some(index_candidates), key),
            None => self.index_candidates = index_candidates,
        }
    }

    /// The same view with partitioned joins in place of its broadcast joins, without the truncations that need such a join,
    /// and with its rows by this `key`. Its index candidates are yet to be listed.
    pub fn without_broadcasts(&self, key: Vec<usize>) -> Self {
        self.with_changed_plan(key, Plan::partition_joins)
    }

    /// The same view with twice the levels in its recursions, and with its rows by this `key`. Its index candidates are yet to be
    /// listed. It has no truncations, as those go by their places in the lowering.
    pub fn deepened(&self, key: Vec<usize>) -> Self {
        self.with_changed_plan(key, Plan::deepen)
    }

    /// Gives the recursions of a new view as many levels as the `old` one that it replaces has come to need. With fewer, it would
    /// be unreadable for a while after it had taken that one's place.
    pub fn inherit_levels(&mut self, old: &Self) {
        while self.plan.can_deepen() && self.plan.most_levels() < old.plan.most_levels() {
            Arc::make_mut(&mut self.plan).deepen();
        }
    }

    fn with_changed_plan(&self, key: Vec<usize>, change: fn(&mut Plan)) -> Self {
        let view = self.clone().without_physical_plan();
        let mut view = Self { inherited_key: Some(key), index_candidates: Vec::new(), seeds: Vec::new(), ..view };
        change(Arc::make_mut(&mut view.plan));
        view.truncations.clear();
        view
    }

    /// Whether it is the shadow of a view that waits for it.
    pub fn supersedes(&self) -> bool {
        self.shadow.is_some_and(|shadow| matches!(shadow.cause, Cause::Backlog(_)))
    }

    /// If it is the shadow of a view that has outgrown its plan, that view.
    pub fn relieves(&self) -> Option<RelationId> {
        self.shadow.filter(|shadow| shadow.cause == Cause::Outgrown).map(|shadow| shadow.of)
    }

    /// Whether its backfill brings back a view that had its capacity in the cluster. It is then held back no more than
    /// a view that trails.
    pub fn has_had_capacity(&self) -> bool {
        self.supersedes() || self.is_being_repaired
    }

    /// The views and indexes that its seeds read.
    pub fn donors(&self) -> impl Iterator<Item = RelationId> {
        self.seeds.iter().map(|seed| seed.donor.0)
    }

    /// The catalog's indexes that it reads.
    pub fn shared(&self) -> impl Iterator<Item = RelationId> {
        self.index_candidates.iter().filter_map(|index_candidate| {
            if let Supply::Shared(index) = index_candidate.supply { Some(index) } else { None }
        })
    }
}

/// A view whose broadcast joins have become too large on one worker, or whose recursion is running out of levels.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outgrown {
    /// The view.
    pub view: RelationId,
    /// The key of its stored rows.
    pub key: Vec<usize>,
    /// Whether it is to be [deepened](View::deepened), and not to go [without broadcasts](View::without_broadcasts).
    pub needs_levels: bool,
    /// The index candidates that it would then have.
    pub index_candidates: Vec<IndexCandidate>,
    /// The skews with which those were listed.
    pub skews: Vec<Skew>,
}

/// What makes a view a *shadow*: one without a name, in which another is built again.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shadow {
    /// The view that is to take over its state.
    pub of: RelationId,
    /// Why that is built again.
    pub cause: Cause,
}

/// Why a view is built again.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Cause {
    /// It trails by this many changes for each million rows of its inputs, and catching up would cost more or has failed. It takes no
    /// steps meanwhile.
    Backlog(u64),
    /// Its broadcast joins have become too large, its recursion needs more levels, or it has hot keys that it doesn't spread.
    Outgrown,
    /// It reads, however indirectly, the view that this one is to replace.
    Replacement(RelationId),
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
    /// Given up, and holding no state. The error is `REFUSED` if the view itself is at fault, `NOT_READY` if a relation
    /// that it reads has failed, and else [damage](Error::is_damage) in the store. Only the first lasts until a `REFRESH`.
    Failed(Error),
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
