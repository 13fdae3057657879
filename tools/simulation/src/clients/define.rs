//! Commands: views come, go, and are throttled.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use arrow::datatypes::DataType;
use seamline_core::access::{AccessChange, RoleName};
use seamline_core::binding::{Binding, Premise};
use seamline_core::catalog::{Column, Definition, Kind, Noun, Placement, Relation, VIEW_CPU_LIMIT, View, ViewState};
use seamline_core::cluster::{Cluster, Command};
use seamline_core::index::Index;
use seamline_core::index::Truncation;
use seamline_core::plan::{JoinKind, JoinStrategy, Plan};
use seamline_core::skew::{Deal, Reader, Salting, Site, Skew};
use seamline_core::{Changes, RelationId, Result, SqlState};
use seamline_model::{Op, Planner, SHAPES, Shape, batch_of, recompute, with_long_keys};
use seamline_store::Layout;
use tokio::time::sleep;

use super::{BEING_REPLACED, Session, is_refusal, lost_race};
use crate::audit::Committed;
use crate::audit::ledger::{Life, Table};
use crate::audit::stored::may_be_damaged;
use crate::dice;
use crate::marks::Mark;
use crate::names::{REPLACED, alias, stem};

pub(super) const MAX_VIEWS: usize = 4;
/// Larger views are neither made nor built on, so that checking stays quick.
pub(super) const MAX_ROWS: usize = 80;
const RATE_LIMITS: [Option<u64>; 8] = [None, None, Some(0), Some(2), Some(8), Some(8), Some(20), Some(40)];
/// A backfill has to finish without help if it is allowed this many rows a second, and all its rows in this time.
const AMPLE_RATE: u64 = 8;
const AMPLE_SECONDS: u64 = 50;

/// Whether most new views are joins of three relations, which are otherwise too rare to see two inputs change in one epoch.
pub static FAVOURS_JOINS: AtomicBool = AtomicBool::new(false);

impl Session {
    pub(super) async fn create_tables(&self) -> Result<()> {
        let is_evolving = self.world.audit().ledger.is_evolving();
        let create = |table: Table| {
            self.world.audit().ledger.relations.entry(table.name()).or_insert(Life::Proposed);
            let mut relation = relation(table.name(), Kind::Table { key: table.key() });
            if is_evolving && table == Table::Keyed {
                relation.columns.push(column("text".into(), DataType::Utf8));
                relation.kind = Kind::Table { key: vec![3, 0] };
            }
            let create = Command::Create { relation, if_not_exists: true };
            let is_not_renamed = Binding::from_iter([Premise::NoOtherRelation(alias(&table.name()), None)]);
            let command = if is_evolving { create.bound(is_not_renamed) } else { create };
            async {
                let outcome = self.worker.command(command).await.map(drop);
                outcome.or_else(|error| if error.state == SqlState::CONFLICT { Ok(()) } else { Err(error) })
            }
        };
        futures::future::try_join_all(Table::ALL.map(create)).await.map(drop)
    }

    pub(super) async fn create_view(&self) -> Result<()> {
        let Some(view) = self.random_view(self.id_of(Table::Static)?) else { return Ok(()) };
        self.create(relation(self.next_name(), Kind::View(view))).await
    }

    pub(super) async fn create_sparse_view(&self) -> Result<()> {
        let (heap, next_key) = (self.id_of(Table::Heap)?, -1 - self.world.audit().ledger.inserts.len() as i64);
        let rows = Box::new(Plan::Scan { relation: heap, columns: vec![0, 1, 2] });
        let plan = Plan::Filter(rows, Op::Between(i64::MIN, next_key).of(&[0, 0]));
        self.create(relation(self.next_name(), Kind::View(View::new(Default::default(), plan)))).await
    }

    pub(super) async fn copy_view(&self, view: RelationId) -> Result<()> {
        let latest = self.world.audit().latest().expect("a commit");
        if !latest.catalog.get(view).is_some_and(|view| self.world.audit().ledger.is_alive(view)) {
            return Ok(());
        }
        let plan = Plan::Scan { relation: view, columns: vec![0, 1, 2] };
        self.create(relation(self.next_name(), Kind::View(View::new(Default::default(), plan)))).await
    }

    pub(super) async fn share(&self) -> Result<()> {
        let Some(sharer) = self.random_sharer(self.next_name()) else { return Ok(()) };
        self.create(sharer).await
    }

    /// Creates a filter or a roll-up of a view, and sometimes pauses it, or drops a view that may be its donor.
    pub(super) async fn roll_up(&self) -> Result<()> {
        let Some(view) = self.random_roll_up() else { return Ok(()) };
        let name = self.next_name();
        let hinder = async {
            sleep(dice::millis(0..300)).await;
            if dice::chance(0.4) {
                self.limit(name.clone(), Some(0)).await?;
            }
            if dice::chance(0.3) { self.drop_view().await } else { Ok(()) }
        };
        let (created, hindered) = futures::join!(self.create(relation(name.clone(), Kind::View(view))), hinder);
        created.and(hindered)
    }

    fn random_roll_up(&self) -> Option<View> {
        let audit = self.world.audit();
        let latest = audit.latest()?;
        let entered = Vec::from_iter(latest.catalog.iter().map(|(_, it)| it).filter(|it| is_entered(it)));
        let is_donor = |it: &&&Arc<Relation>| it.is_ready() && audit.ledger.is_alive(it);
        let donors = Vec::from_iter(
            entered.iter().filter(is_donor).filter_map(|it| it.view()).filter(|it| it.plan.width() == 3),
        );
        let donor =
            (!donors.is_empty() && entered.len() < Table::ALL.len() + 2 * MAX_VIEWS).then(|| dice::pick(&donors))?;
        let plan = dice::with(|rng| Planner { rng, shapes: &SHAPES, relations: Vec::new() }.roll_up(&donor.plan));
        Some(View::new(Default::default(), plan))
    }

    pub(super) fn next_name(&self) -> String {
        format!("v{}", self.world.audit().ledger.relations.len())
    }

    pub(super) async fn create(&self, relation: Relation) -> Result<()> {
        let name = relation.name.clone();
        tracing::info!("creating {name}: {:?}", relation.kind);
        let latest = self.world.audit().latest().expect("a commit");
        let upstream = relation.upstream().into_iter().filter_map(|id| Some(stem(&latest.catalog.get(id)?.name)));
        self.world.audit().ledger.propose(&name, upstream);
        let create = Command::Create { relation, if_not_exists: false };
        let outcome = self.worker.command(create).await.map(drop);
        let is_evolving = self.world.audit().ledger.is_evolving();
        self.settle_creation(
            &name,
            outcome.map_err(|it| if is_evolving && it.state == BEING_REPLACED { lost_race(it) } else { it }),
        )
    }

    /// Checks the answer to the creation of a relation that the ledger has, and passes it on.
    pub(super) fn settle_creation(&self, name: &str, outcome: Result<()>) -> Result<()> {
        let mut audit = self.world.audit();
        let life = audit.ledger.relations.get_mut(name).expect("just entered");
        match &outcome {
            Ok(_) => assert_ne!(*life, Life::Proposed, "{name} is acknowledged, but not committed"),
            Err(error) if error.state == SqlState::UNDEFINED_RELATION && *life == Life::Doomed => return Ok(()),
            Err(error) if is_refusal(error) => {
                assert_ne!(std::mem::replace(life, Life::Dead), Life::Alive, "{name} is refused, but committed");
            }
            Err(_) => Mark::DefinitionInDoubt.hit(),
        }
        outcome
    }

    /// Gives one view a new query, and sometimes thinks better of it. The ledger lacks that view, so no other task
    /// drops it or builds on it, and the audit can insist that it is never missing.
    pub(super) async fn replace_view(&self) -> Result<()> {
        let Some(view) = self.random_view(self.id_of(Table::Static)?) else { return Ok(()) };
        let latest = self.world.audit().latest().expect("a commit");
        if view
            .plan
            .upstream()
            .iter()
            .any(|&id| latest.catalog.get(id).is_some_and(|it| Table::named(&it.name).is_none()))
        {
            return Ok(());
        }
        if dice::chance(0.5) {
            return self.replace_under_readers(view).await;
        }
        tracing::info!("replacing {REPLACED}: {view:?}");
        let created = self.worker.command(Command::Replace(relation(REPLACED.into(), Kind::View(view)))).await?;
        let Some((old, _)) = latest.catalog.find(REPLACED).filter(|_| dice::chance(0.3)) else { return Ok(()) };
        sleep(dice::millis(0..2_000)).await;
        if !self.worker.command(Command::Cancel(created.relations[0])).await?.relations.is_empty() {
            let latest = self.world.audit().latest().expect("a commit");
            let (kept, _) = latest.catalog.find(REPLACED).expect("a view whose replacement was cancelled");
            assert_ne!(kept, created.relations[0], "a cancelled replacement has taken over");
            Mark::ReplacementCancelled.hit_if(kept == old);
        }
        Ok(())
    }

    /// The same for another view, which keeps its id. It is first given a reader, and that one a reader of its own.
    async fn replace_under_readers(&self, view: View) -> Result<()> {
        let names = ["base", "reader", "second_reader"].map(|it| format!("{REPLACED}_{it}"));
        let (mut view, mut ids) = (View { rate_limit: None, ..view }, Vec::new());
        let latest = self.world.audit().latest().expect("a commit");
        if let [Some((_, old)), Some(_), Some(_)] = names.each_ref().map(|name| latest.catalog.find(name)) {
            tracing::info!("replacing {}: {view:?}", old.name);
            let mut new = relation(old.name.clone(), Kind::View(view));
            new.evolution.version = old.evolution.version + 1;
            let binding = Binding::from_iter(latest.catalog.find(&old.name).map(|(id, it)| Premise::columns(id, it)));
            let outcome = self.worker.command(Command::Replace(new).bound(binding)).await;
            return outcome
                .map(drop)
                .or_else(|error| if error.state == SqlState::CONFLICT { Ok(()) } else { Err(error) });
        }
        for name in names {
            if let Some(&input) = ids.last() {
                let (shapes, relations) = (&SHAPES, vec![(input, 3)]);
                let depth = if ids.len() == 1 { 1 } else { 0 };
                view = View::new(Default::default(), dice::with(|rng| Planner { rng, shapes, relations }.plan(depth)));
            }
            let relation = relation(name.clone(), Kind::View(view.clone()));
            tracing::info!("creating {name}: {:?}", relation.kind);
            match self.worker.command(Command::Create { relation, if_not_exists: true }).await {
                Err(error) if error.state == BEING_REPLACED => return Ok(()),
                outcome => outcome?,
            };
            ids.extend(self.world.audit().latest().and_then(|it| Some(it.catalog.find(&name)?.0)));
        }
        Ok(())
    }

    /// Drops or cancels a view, with those that read it.
    pub(super) async fn drop_view(&self) -> Result<()> {
        let Some((id, name, noun)) = self.random_victim() else { return Ok(()) };
        let alias = self.world.audit().ledger.is_evolving().then(|| alias(&name));
        let drop = Command::Drop {
            names: [name.clone()].into_iter().chain(alias).collect(),
            noun,
            if_exists: true,
            cascade: true,
        };
        let is_cancel = dice::chance(0.4);
        tracing::info!("dropping {name}");
        let before = self.world.audit().latest().expect("a commit").commit.epoch;
        self.world.audit().ledger.drops_awaited += usize::from(!is_cancel);
        self.world.audit().ledger.cancelled.extend(is_cancel.then_some(id));
        let outcome = self.worker.command(if is_cancel { Command::Cancel(id) } else { drop }).await;

        let mut audit = self.world.audit();
        audit.ledger.drops_awaited -= usize::from(!is_cancel);
        let outcome = outcome?;
        match audit.latest().expect("a commit").catalog.get(id).filter(|it| it.is_named()) {
            Some(view) => {
                // A view that was ready when the cancel was decided may have failed by the commit that answers it.
                // Only a stall or damage undoes a ready view. If it has been replaced, it may have been ready only under its earlier id.
                let ids = [Some(id), view.view().and_then(|it| it.built_as)];
                let has_been_ready = audit
                    .since(before)
                    .any(|at| ids.iter().flatten().any(|&id| at.catalog.get(id).is_some_and(|it| it.is_ready())));
                let was_ready =
                    view.is_ready() || has_been_ready && (Mark::WorkStalled.count() > 0 || may_be_damaged());
                // A cancel leaves a view that another reads, but it must end its backfill.
                // A refresh may begin that again within the same commit.
                let fails_it = |it: &_| matches!(it, Definition::SetState(of, ViewState::Failed(_)) if *of == id);
                let has_failed = audit.since(before).any(|at| {
                    at.catalog.get(id).is_some_and(|it| it.failure().is_some()) || at.definitions.iter().any(fails_it)
                });
                let is_kept_for_reader = has_failed && audit.since(before).any(|at| at.has_had_reader_of(&ids));
                let was_too_late = is_cancel && (was_ready || is_kept_for_reader) && outcome.relations.is_empty();
                assert!(was_too_late, "the drop of {name} is acknowledged, but not committed");
            }
            None => _ = audit.ledger.relations.insert(stem(&name), Life::Dead),
        }
        Ok(())
    }

    pub(super) async fn set_rate_limit(&self) -> Result<()> {
        let names = self.unfinished(|_, _| true);
        if names.is_empty() { Ok(()) } else { self.limit(dice::pick(&names), dice::pick(&RATE_LIMITS)).await }
    }

    pub(super) async fn hold_commits(&self) -> Result<()> {
        self.worker.command(Command::HoldCommits(true)).await?;
        Mark::CommitsHeld.hit();
        sleep(dice::millis(500..6_000)).await;
        self.worker.command(Command::HoldCommits(false)).await.map(drop)
    }

    pub(super) async fn release(&self) -> Result<()> {
        self.worker.command(Command::HoldCommits(false)).await?;
        if Mark::CpuLimited.count() > 0 {
            self.set_cpu_limit(None).await?;
        }
        let is_tight = |limit, rows| limit < AMPLE_RATE || limit * AMPLE_SECONDS < rows;
        for name in self.unfinished(|limit, rows| limit.is_some_and(|limit| is_tight(limit, rows))) {
            self.limit(name, None).await?;
        }
        let before = self.world.audit().latest().map(|latest| latest.commit.epoch);
        self.worker.command(Command::Flush).await?;
        assert!(self.world.audit().latest().map(|latest| latest.commit.epoch) > before, "a flush commits nothing");
        Ok(())
    }

    pub(super) async fn limit_cpu(&self) -> Result<()> {
        Mark::CpuLimited.hit();
        self.set_cpu_limit(Some(dice::pick(&["0.000001", "0.00003", "0.001"]))).await?;
        sleep(dice::millis(500..8_000)).await;
        self.set_cpu_limit(None).await
    }

    async fn set_cpu_limit(&self, cores: Option<&str>) -> Result<()> {
        let (name, value) = (Some(VIEW_CPU_LIMIT.into()), cores.map(String::from));
        self.worker
            .command(Command::Access(AccessChange::Setting { role: RoleName::Public, name, value }))
            .await
            .map(drop)
    }

    async fn limit(&self, name: String, limit: Option<u64>) -> Result<()> {
        tracing::info!("limiting {name} to {limit:?}");
        self.world.audit().ledger.unpaused.extend((limit != Some(0)).then(|| stem(&name)));
        match self.worker.command(Command::SetRateLimit(name, limit)).await {
            Err(error) if error.state == SqlState::UNDEFINED_RELATION => Ok(()),
            outcome => outcome.map(drop),
        }
    }

    /// The unfinished views that are `wanted` for their rate limit and the size of their upstream.
    fn unfinished(&self, wanted: impl Fn(Option<u64>, u64) -> bool) -> Vec<String> {
        let Some(latest) = self.world.audit().latest() else { return Vec::new() };
        let views = latest.unfinished().filter(|(_, view)| wanted(view.rate_limit, latest.upstream_rows(view) as u64));
        views.map(|(relation, _)| relation.name.clone()).collect()
    }

    fn random_view(&self, unchanging: RelationId) -> Option<View> {
        let is_loaded = self.is_loaded(unchanging);
        let audit = self.world.audit();
        let latest = audit.latest().filter(|latest| {
            latest.catalog.iter().filter(|(_, it)| is_entered(it)).count() < Table::ALL.len() + MAX_VIEWS
        })?;
        let is_small = |id| latest.rows[&id].as_ref().map_or(0, Vec::len) <= MAX_ROWS;
        let usable = latest.catalog.iter().filter(|(id, relation)| {
            audit.ledger.is_alive(relation)
                && relation.index().is_none()
                && is_small(*id)
                && (*id != unchanging || is_loaded)
        });
        let mut relations: Vec<_> = usable.map(|(id, it)| (id, readable_width(it))).collect();
        if is_loaded && dice::chance(0.15) {
            relations = vec![(unchanging, 3)];
        }
        view_of(relations, &latest, audit.ledger.key_prefix)
    }

    /// Something that has use for the same indexes as a view that exists: its twin, or an index by a key that it wants.
    fn random_sharer(&self, name: String) -> Option<Relation> {
        let audit = self.world.audit();
        let latest = audit.latest()?;
        let entered = Vec::from_iter(latest.catalog.iter().map(|(_, it)| it).filter(|it| is_entered(it)));
        let is_alive = |it: &&&Arc<Relation>| audit.ledger.is_alive(it);
        let views = Vec::from_iter(
            entered.iter().filter(is_alive).filter_map(|it| it.view()).filter(|it| !it.index_candidates.is_empty()),
        );
        let view =
            (!views.is_empty() && entered.len() < Table::ALL.len() + 2 * MAX_VIEWS).then(|| dice::pick(&views))?;
        if dice::chance(0.25) {
            let Index { on, key, .. } = dice::pick(&view.index_candidates).index;
            return Some(Relation::of_index(name, Index::new(on, key, &[], 0..3), latest.catalog.get(on)?));
        }
        let twin = View::new(Default::default(), Plan::clone(&view.plan));
        Some(relation(name, Kind::View(View { rate_limit: dice::pick(&[None, None, Some(20)]), ..twin })))
    }

    /// Dooms a view or a copy, and all that may read it.
    fn random_victim(&self) -> Option<(RelationId, String, Noun)> {
        let mut audit = self.world.audit();
        let latest = audit.latest()?;
        let views =
            Vec::from_iter(latest.catalog.iter().filter(|(_, it)| Table::named(&it.name).is_none() && is_entered(it)));
        let (id, victim) = (!views.is_empty()).then(|| dice::pick(&views))?;
        audit.ledger.doom(&stem(&victim.name));
        Some((id, victim.name.clone(), victim.noun()))
    }
}

/// A random view of some of these relations, given with their widths, unless it would be large. It may have long keys.
pub(super) fn view_of(
    relations: Vec<(RelationId, usize)>,
    latest: &Committed,
    key_prefix: Option<usize>,
) -> Option<View> {
    if relations.is_empty() {
        return None;
    }
    let depth = dice::pick(&[0, 1, 1, 1, 1, 2]);
    let mut plan = match FAVOURS_JOINS.load(Ordering::Relaxed) && dice::chance(0.7) {
        true => triple_join(dice::pick(&relations)),
        false => dice::with(|rng| Planner { rng, shapes: &SHAPES, relations }.plan(depth)),
    };
    if recompute(&plan, &|id| latest.rows[&id].clone()).is_ok_and(|rows| rows.len() > MAX_ROWS) {
        return None;
    }
    if let Some(prefix) = key_prefix.filter(|_| dice::chance(0.25)) {
        with_long_keys(&mut plan, prefix);
    }
    let (rate_limit, placement) = (dice::pick(&RATE_LIMITS), dice::pick(&[Placement::Owner, Placement::Other]));
    // These tables are too small for a truncation to be chosen by its gain.
    let truncation = Truncation { number: 0, index: None, hot_keys: Vec::new() };
    let truncations = Vec::from_iter((placement == Placement::Other).then_some(truncation));
    let skews = if placement == Placement::Owner { skews_of_joins(&plan) } else { Vec::new() };
    Some(View { rate_limit, placement, truncations, skews, ..View::new(Default::default(), plan) })
}

/// Skews for both sides of each join in `plan`, in which the even keys are hot. These tables seldom have one that is worth its copies.
fn skews_of_joins(plan: &Plan) -> Vec<Skew> {
    let mut skews = Vec::from_iter(plan.inputs().into_iter().flat_map(skews_of_joins));
    if let Plan::Join { left, right, on, .. } = plan
        && let [(left_key, right_key)] = on[..]
        && let [Some(left), Some(right)] = [left.origin(left_key), right.origin(right_key)]
    {
        let keys = Vec::from_iter((0..8).map(|half| vec![Some(2 * half)]).chain([vec![None]]));
        let hashes = Layout::new(vec![DataType::Int64], &[0], &[]).key_hashes(&Changes::of(&batch_of(&keys, 1), 1));
        let hot = Vec::from_iter(BTreeSet::from_iter(hashes.into_iter().map(|hash| (hash >> 32) as u32)));
        for ((on, key), (partner, partner_key)) in [(left, right), (right, left)] {
            let (reader, deal) = (Reader::Join(Some((partner, vec![partner_key]))), Deal::By(vec![0, 1, 2]));
            skews.extend([false, true].map(|is_derived| Skew {
                site: Site { on, key: vec![key], is_derived, reader: reader.clone() },
                salting: Salting { hot: hot.clone(), salts: 3, deal: deal.clone() },
                hottest: Vec::new(),
                contested: Vec::new(),
            }));
        }
    }
    skews
}

/// How many leading columns views may read: also the first that was added, which is never changed again.
pub(super) fn readable_width(relation: &Relation) -> usize {
    if relation.columns.len() > 3 && relation.was_added(3) { 4 } else { 3 }
}

/// Two broadcast joins of a relation, given with its width, with itself. Each of its changes reaches all three inputs at once.
fn triple_join(relation: (RelationId, usize)) -> Plan {
    fn broadcast(plan: &mut Plan) {
        match plan {
            Plan::Project(input, _) | Plan::Filter(input, _) => broadcast(input),
            Plan::Join { left, strategy, .. } => {
                *strategy = JoinStrategy::Broadcast;
                broadcast(left);
            }
            _ => {}
        }
    }
    let (shapes, relations) = (&[Shape::Join(JoinKind::Inner), Shape::Join(JoinKind::Left)], vec![relation]);
    let mut plan = dice::with(|rng| Planner { rng, shapes, relations }.plan(2));
    broadcast(&mut plan);
    plan
}

/// Whether it is in the ledger.
pub(super) fn is_entered(relation: &Relation) -> bool {
    relation.is_named() && !relation.name.starts_with(REPLACED) && !relation.is_staging && !relation.is_replacement()
}

pub(super) fn relation(name: String, kind: Kind) -> Relation {
    Relation::new(name, vec![column("c".into(), DataType::Int64); 3], kind)
}

pub(super) fn column(name: String, data_type: DataType) -> Column {
    let sql_type = match data_type {
        DataType::Utf8 => "text",
        DataType::Int32 => "integer",
        _ => "bigint",
    };
    Column { name, data_type, sql_type: sql_type.into(), not_null: false, default: None, collation: None }
}
