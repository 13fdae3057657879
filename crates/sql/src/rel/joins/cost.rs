//! What a join tree costs to backfill.
//!
//! The unit is one *stored* row: sorted, sent to its owner, flushed, and scanned again by the next stage. That is so
//! much dearer than a probe of a hash table that the cheapest plan is, roughly, the one that stores the fewest rows.
//!
//! * A **partitioned** join stores both inputs by the join key, unless a table or an index already has them so.
//! * A **broadcast** join stores its right input on every worker, and none of its left. In return, a change to the right
//!   input costs a scan of the left one's key column, so the size of that scan is limited.
//! * A **reduced** join is partitioned, but first broadcasts the keys of its smaller input, and stores only those rows of
//!   the larger one that have a match. That is a semi-join reduction; it works for keys that repeat, and through a
//!   `GROUP BY` on the join key.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use arrow::datatypes::DataType;
use seamline_core::catalog::Kind;
use seamline_core::memory;
use seamline_core::statistics::UNKNOWN_SELECTIVITY;

use super::estimate::{Estimate, Scan};
use super::graph::{Graph, Set, Test, members};
use super::{Broadcasts, JoinPlanner};
use crate::rel::keys::split;
use crate::rel::unique::{self, UniqueKey, covers};
use crate::rel::{JoinKind, JoinMethod, Rel, Source, range_join};
use crate::scalar::{Fold, Function, Id, Ids, Node, Scalar};

/// The cost of a row that is stored on every worker, for each worker. It is held in a hash table too, and takes memory.
const BROADCAST_ROW: f64 = 2.0;
/// The bytes of text that double the cost of storing a row.
const TEXT_BYTES_PER_ROW: f64 = 40.0;
/// The cost of probing a hash table for one row.
const PROBED_ROW: f64 = 0.05;
/// About the most rows in a hash table of strings that stays in the processor's cache.
const CACHED_STRING_KEYS: f64 = 250_000.0;
/// What a probe adds if it misses that cache: three times, as it has to compare the key's bytes.
const MISSED_PROBE: f64 = 0.75;
/// What a broadcast row takes in memory beside its text, in bytes: its key, a column or two, and its weight.
const BROADCAST_ROW_BYTES: f64 = 24.0;
/// The cost of one row of the scans that changes to a broadcast input will cause.
const RESCANNED_ROW: f64 = 0.01;
/// What fetching that row adds, once for all the joins of a scan. Only a plan in which the scan has none saves it.
const REFETCHED_ROW: f64 = 0.04;
/// The cost of a row that a join reads, looks up or emits in the order of its key.
const MERGED_ROW: f64 = 0.2;
/// The cost of adding a row to its group, and what each text column of the group's key adds to that.
const GROUPED_ROW: f64 = 0.15;
/// The cost of waiting for one more stage, for each thread of the cluster.
const STAGE: f64 = 100_000.0;
/// The most rows in a broadcast input, whose hash table each worker keeps in memory during the backfill.
const MAX_BROADCAST_ROWS: f64 = 4e6;
/// The fewest rows in a scan that is worth a broadcast join. Partitioned joins remain cheap however their inputs grow, so
/// they are the choice for tables that are still small.
const MIN_SCAN_ROWS: f64 = 1e5;
/// The most rows, for each thread, that a change to a broadcast input may have to scan: about 100 ms beside a live load,
/// which is half of what a worker allows all its rescans before it has views built again.
const MAX_RESCAN_ROWS: f64 = 16e6;
/// The same where the scan reads the disk, or where no other view can share it: it is of an intermediate result, or the key
/// comes from another join.
const MAX_PRIVATE_RESCAN_ROWS: f64 = 2e6;

/// The most right rows with its key that a row of a broadcast range join may have, on average.
const MAX_TESTED_PAIRS_PER_ROW: f64 = 32.0;
/// The largest share of its rows that a reduced input may keep. A reduced copy of a `WITH` query is computed by itself.
const MAX_REDUCED_SHARE: f64 = 0.5;

/// A join tree for some inputs.
pub(super) struct Candidate {
    pub set: Set,
    pub rows: f64,
    pub cost: f64,
    /// The scan that its rows come from, if nothing is stored between it and them.
    pub scan: Option<Scan>,
    /// What the text in each of its rows adds to the cost of storing it.
    text: f64,
    /// The inputs whose columns that scan reads.
    scanned: Set,
    unique_keys: Vec<UniqueKey>,
    /// The two sides of its last join, and how that is run; or nothing, for one input.
    join: Option<([Rc<Candidate>; 2], JoinMethod)>,
}

/// A join that is being costed.
struct Pairing<'a> {
    sides: [&'a Candidate; 2],
    on: &'a [(Scalar, Scalar)],
    /// Its estimated rows, and whether a left row has one match at most.
    rows: f64,
    is_to_one: bool,
    /// The aggregate above it, if there is one, and whether that could be computed on its left side.
    grouping: Option<(&'a Grouping, bool)>,
}

impl Pairing<'_> {
    fn key(&self, side: usize) -> impl Iterator<Item = &Scalar> {
        self.on.iter().map(move |(left, right)| [left, right][side])
    }
}

/// An aggregate of counts and sums, which the engine can compute on one side of a partitioned join, before the join.
#[derive(Clone, PartialEq)]
pub(super) struct Grouping {
    /// The columns that its keys read.
    keys: BTreeSet<Id>,
    /// The columns that its operands read.
    summed: BTreeSet<Id>,
    /// The cost of adding a row to its group.
    row_cost: f64,
}

impl Grouping {
    pub fn of(rel: &Rel) -> Option<Self> {
        let Rel::Aggregate { keys, aggregates, .. } = rel else { return None };
        let operands = || aggregates.iter().flat_map(|(_, call)| &call.arguments);
        let is_additive =
            aggregates.iter().all(|(_, it)| matches!(it.function, Fold::Count | Fold::Sum) && !it.distinct);
        let texts = keys.iter().filter(|(var, _)| var.ty.data_type() == DataType::Utf8).count();
        (is_additive && !operands().any(Scalar::can_fail)).then(|| Self {
            keys: keys.iter().flat_map(|(_, key)| key.columns()).collect(),
            summed: operands().flat_map(Scalar::columns).collect(),
            row_cost: GROUPED_ROW * (1 + texts) as f64,
        })
    }
}

pub(super) struct CostModel<'a> {
    planner: &'a JoinPlanner<'a>,
    graph: &'a Graph,
    grouping: Option<Grouping>,
    /// The samples of all inputs.
    whole: Estimate,
    /// The estimated rows of each set so far. The first estimate stands, so that all trees for a set agree.
    rows: RefCell<BTreeMap<Set, f64>>,
    /// The selectivity of each set of join keys so far, as comparing samples is what planning spends its time on.
    selectivities: RefCell<foldhash::HashMap<Vec<(Scalar, Scalar)>, f64>>,
    /// Likewise, the distinct values of each set of columns.
    distinct_counts: RefCell<BTreeMap<BTreeSet<Id>, f64>>,
}

impl<'a> CostModel<'a> {
    pub fn new(planner: &'a JoinPlanner<'a>, graph: &'a Graph, grouping: Option<Grouping>) -> Self {
        let estimates = graph.inputs.iter().map(|input| &input.estimate);
        let whole = Estimate::of_joins(estimates.clone().map(|it| it.rows).fold(1.0, f64::max), None, estimates);
        let (rows, selectivities, distinct_counts) = Default::default();
        Self { planner, graph, grouping, whole, rows, selectivities, distinct_counts }
    }

    pub fn input(&self, index: usize) -> Candidate {
        let input = &self.graph.inputs[index];
        let (Estimate { rows, scan, .. }, unique_keys) = (&input.estimate, input.unique_keys.clone());
        // A column that the input's own filter reads is taken to be needed no further.
        let tests = if let Rel::Filter(_, tests) = &input.rel { &tests[..] } else { &[] };
        let text =
            input.estimate.variable_bytes(&tests.iter().flat_map(Scalar::columns).collect()) / TEXT_BYTES_PER_ROW;
        Candidate {
            text,
            set: 1 << index,
            rows: *rows,
            cost: 0.0,
            scan: *scan,
            scanned: 1 << index,
            unique_keys,
            join: None,
        }
    }

    /// The cheapest way to join two trees with `left` on the left, if they can be.
    pub fn join(&self, left: &Rc<Candidate>, right: &Rc<Candidate>) -> Option<Candidate> {
        let (graph, set) = (self.graph, left.set | right.set);
        let outer = graph.lone_outer(right.set);
        if graph.lone_outer(left.set).is_some() || outer.is_some_and(|outer| outer.needs & !left.set != 0) {
            return None;
        }
        let tests = graph.tests_between(left.set, right.set);
        let (kind, on) = match outer {
            Some(outer) => (outer.kind, outer.keys.clone()),
            None => {
                (JoinKind::Inner, tests.iter().filter_map(|test| test.keys(left.set, right.set)).flatten().collect())
            }
        };
        let known = self.rows.borrow().get(&set).copied();
        let rows = known.unwrap_or_else(|| self.estimate(left, right, &on, &tests).clamp(1e-3, 1e30));
        self.rows.borrow_mut().insert(set, rows);

        let is_to_one = covers(&right.unique_keys, on.iter().map(|pair| &pair.1));
        let is_range_join = !is_to_one && !covers(&left.unique_keys, on.iter().map(|pair| &pair.0)) && {
            let others = tests.iter().filter(|test| test.keys(left.set, right.set).is_none());
            let others = outer.map_or_else(|| others.map(|test| test.scalar.clone()).collect(), |it| it.tests.clone());
            !others.is_empty() && range_join::ranges(&others, &graph.ids(left.set), &graph.ids(right.set)).is_some()
        };
        let grouping = self.grouping.as_ref().filter(|_| set == graph.all()).map(|grouping| {
            let is_below = outer.is_none() || kind == JoinKind::Left && tests.is_empty();
            (grouping, is_below && !is_range_join && grouping.summed.is_subset(&graph.ids(left.set)))
        });
        let pairing = Pairing { sides: [left, right], on: &on, rows, is_to_one, grouping };
        let methods: &[_] = match kind {
            JoinKind::Inner => &[JoinMethod::Broadcast, JoinMethod::Reduced(0), JoinMethod::Reduced(1)],
            JoinKind::Left | JoinKind::Mark(_) => &[JoinMethod::Broadcast, JoinMethod::Reduced(1)],
            _ => &[],
        };
        let is_existence = matches!(kind, JoinKind::Mark(_)) && outer.is_some_and(|outer| outer.tests.is_empty());
        let cost_of = |&method: &JoinMethod| {
            let cost = match method {
                JoinMethod::Broadcast if is_to_one || is_existence || is_range_join => {
                    let tested = if is_range_join { self.tested_ranges(&pairing)? } else { 0.0 };
                    let grouped = grouping.map_or(0.0, |(grouping, _)| grouping.row_cost * rows);
                    let text = right.text
                        * (BROADCAST_ROW * right.rows * self.planner.statistics.workers() + MERGED_ROW * rows);
                    self.probe(&pairing, 0, left.rows, left.scan, right.text)? + tested + text + grouped
                }
                JoinMethod::Reduced(side) => self.reduced(&pairing, side)?,
                _ => return None,
            };
            // A forced method costs less than nothing, and so does any tree that has more of them.
            let forced = if method == JoinMethod::Broadcast { -2e30 } else { -1e30 };
            Some((if self.planner.broadcasts == Broadcasts::Always { forced } else { cost }, method))
        };
        let partitioned = (self.partitioned(&pairing, [left.rows, right.rows]), JoinMethod::Partitioned);
        let (cost, method) = methods
            .iter()
            .filter_map(cost_of)
            .fold(partitioned, |best, next| if next.0 < best.0 { next } else { best });
        let scan = left.scan.unwrap_or(Scan { rows: left.rows, is_of_relations: false });
        Some(Candidate {
            set,
            rows,
            cost: left.cost + right.cost + cost,
            scan: (method == JoinMethod::Broadcast).then_some(scan),
            text: left.text + right.text,
            scanned: if left.scan.is_some() { left.scanned } else { left.set },
            unique_keys: unique::of_join(kind, [&left.unique_keys, &right.unique_keys], &on),
            join: Some(([left.clone(), right.clone()], method)),
        })
    }

    /// The rows of a join that has the keys `on`, once it has applied `tests`.
    fn estimate(&self, left: &Candidate, right: &Candidate, on: &[(Scalar, Scalar)], tests: &[&Test]) -> f64 {
        let unknown = |count: usize| UNKNOWN_SELECTIVITY.powi(count as i32);
        let Some(outer) = self.graph.lone_outer(right.set) else {
            let others = tests.iter().filter(|test| test.keys(left.set, right.set).is_none());
            let rows = left.rows * right.rows * self.selectivity(on, right.set) * unknown(others.count());
            let is_to_one = covers(&right.unique_keys, on.iter().map(|pair| &pair.1));
            return if is_to_one { rows.min(left.rows) } else { rows };
        };
        let matches = right.rows * self.selectivity(on, right.set) * unknown(outer.tests.len());
        let share = |test: &&Test| match (outer.kind, &test.scalar.node) {
            (JoinKind::Mark(mark), Node::Column(id)) if *id == mark.id => matches.min(1.0),
            (JoinKind::Mark(_), Node::Call(Function::Not, _)) => (1.0 - matches).max(UNKNOWN_SELECTIVITY),
            _ => UNKNOWN_SELECTIVITY,
        };
        let rows = if outer.kind == JoinKind::Left { left.rows * matches.max(1.0) } else { left.rows };
        rows * tests.iter().map(share).product::<f64>()
    }

    /// The share of pairs that have equal keys. The keys between two inputs are estimated together.
    fn selectivity(&self, on: &[(Scalar, Scalar)], right: Set) -> f64 {
        let mut by_inputs = BTreeMap::<[Set; 2], Vec<_>>::new();
        for pair in on {
            let of_right = if right.is_power_of_two() { right } else { self.graph.read_by(&pair.1) };
            by_inputs.entry([self.graph.read_by(&pair.0), of_right]).or_default().push(pair.clone());
        }
        let between = |(sets, on): ([Set; 2], Vec<(Scalar, Scalar)>)| {
            let [Some(left), Some(right)] = sets.map(|set| members(set).next().map(|it| &self.graph.inputs[it])) else {
                return UNKNOWN_SELECTIVITY;
            };
            *self.selectivities.borrow_mut().entry(on).or_insert_with_key(|on| {
                let are_unique = [
                    covers(&left.unique_keys, on.iter().map(|pair| &pair.0)),
                    covers(&right.unique_keys, on.iter().map(|pair| &pair.1)),
                ];
                Estimate::selectivity([&left.estimate, &right.estimate], on, are_unique)
            })
        };
        by_inputs.into_iter().map(between).product()
    }

    /// How many distinct combinations of these columns all inputs have together.
    fn distinct(&self, ids: BTreeSet<Id>) -> f64 {
        *self.distinct_counts.borrow_mut().entry(ids).or_insert_with_key(|ids| self.whole.distinct(ids))
    }

    /// The cost of a partitioned join, and of the aggregate above it, given the rows that reach it from each side.
    fn partitioned(&self, pairing: &Pairing, [left_rows, right_rows]: [f64; 2]) -> f64 {
        let Pairing { sides, rows, is_to_one, grouping, .. } = *pairing;
        if self.planner.broadcasts == Broadcasts::Inapplicable {
            return right_rows + MERGED_ROW * (left_rows + rows);
        }
        let [left_in_place, right_in_place] = [0, 1].map(|side| self.rows_in_place(sides[side], pairing.key(side)));
        // A backfill can be cut within a key only on the left, so that is the place for the side with many rows for each.
        let [left_row, right_row] = sides.map(|side| 1.0 + side.text);
        let right_cost =
            right_rows * (right_in_place.map_or(right_row, |_| 0.0) + if is_to_one { 0.0 } else { 2.0 * MERGED_ROW });
        let joined = MERGED_ROW * (left_rows + rows) + grouping.map_or(0.0, |(grouping, _)| grouping.row_cost * rows);
        let stage = STAGE * self.planner.statistics.threads();
        // Rows with few keys between them go to few threads, for which the others wait.
        let skew = if is_to_one { 1.0 + self.planner.statistics.threads() / right_rows.max(1.0) } else { 1.0 };
        let left_cost = match (grouping, left_in_place) {
            (Some((grouping, true)), _) => {
                let own = &grouping.keys & &self.graph.ids(sides[0].set);
                let groups =
                    self.distinct(pairing.key(0).flat_map(Scalar::columns).chain(own).collect()).min(left_rows);
                stage + left_row * (GROUPED_ROW * left_rows + groups) + joined * groups / left_rows
            }
            (_, Some(scanned)) => right_in_place.map_or(stage, |_| 0.0) + PROBED_ROW * scanned + joined,
            (_, None) => stage + skew * (left_row * left_rows + joined),
        };
        left_cost + right_cost
    }

    /// The cost of testing the ranges of all pairs with equal keys in a range join, if it has few for each row.
    fn tested_ranges(&self, pairing: &Pairing) -> Option<f64> {
        let Pairing { sides: [left, right], on, .. } = *pairing;
        let pairs_per_row = right.rows * self.selectivity(on, right.set);
        let is_fit = match self.planner.broadcasts {
            Broadcasts::Always => !on.is_empty(),
            _ => pairs_per_row <= MAX_TESTED_PAIRS_PER_ROW,
        };
        // The check for overflow counts each row too.
        is_fit.then_some(PROBED_ROW * left.rows * (1.0 + pairs_per_row))
    }

    /// The cost of a partitioned join whose `side` is first reduced to the rows with a match, if it can be.
    fn reduced(&self, pairing: &Pairing, side: usize) -> Option<f64> {
        let (large, small) = (pairing.sides[side], pairing.sides[1 - side]);
        let estimate = &self.graph.inputs[large.set.trailing_zeros() as usize].estimate;
        let is_by_group = large.join.is_none() && covers(&large.unique_keys, pairing.key(side));
        let (scan, probed) = match (large.scan, estimate.grouped) {
            _ if pairing.on.is_empty() || self.rows_in_place(large, pairing.key(side)).is_some() => return None,
            (Some(scan), _) => (scan, large.rows),
            (None, Some(grouped)) if is_by_group => grouped,
            _ => return None,
        };
        let probe = self.probe(pairing, side, probed, Some(scan), 0.0)?;
        let share = (small.rows * self.selectivity(pairing.on, pairing.sides[1].set)).min(1.0);
        if share > MAX_REDUCED_SHARE && self.planner.broadcasts != Broadcasts::Always {
            return None;
        }
        let mut rows = pairing.sides.map(|side| side.rows);
        rows[side] *= share;
        // The aggregate's cost is counted nowhere else, so what a reduction saves of it is taken off here.
        let saved = if large.scan.is_none() { (1.0 - share) * (GROUPED_ROW * probed + large.rows) } else { 0.0 };
        Some(probe + STAGE * self.planner.statistics.threads() + self.partitioned(pairing, rows) - saved)
    }

    /// The cost of probing some `rows` of one `side`, which come from `scan` or else must be stored first, against a
    /// broadcast of the other side, with so much [`text`](Candidate::text); unless either side is too large for that.
    fn probe(&self, pairing: &Pairing, side: usize, rows: f64, scan: Option<Scan>, text: f64) -> Option<f64> {
        let (statistics, broadcasts) = (self.planner.statistics, self.planner.broadcasts);
        let (probed, broadcast) = (pairing.sides[side], pairing.sides[1 - side]);
        let stored = if scan.is_some() { 0.0 } else { (1.0 + probed.text) * rows + STAGE * statistics.threads() };
        let is_of_scan = |value: &Scalar| !value.can_fail() && self.graph.read_by(value) & !probed.scanned == 0;
        let is_key_scanned = scan.is_none() || pairing.key(side).all(is_of_scan);
        let scan = scan.unwrap_or(Scan { rows, is_of_relations: false });
        let most = if scan.is_of_relations && is_key_scanned { MAX_RESCAN_ROWS } else { MAX_PRIVATE_RESCAN_ROWS };
        let bytes = broadcast.rows * (BROADCAST_ROW_BYTES + text * TEXT_BYTES_PER_ROW);
        let is_fit = (MIN_SCAN_ROWS..=most * statistics.threads()).contains(&scan.rows)
            && broadcast.rows <= MAX_BROADCAST_ROWS
            && bytes <= memory::max_broadcast_bytes(memory::limit()) as f64;
        let rescan = if is_key_scanned { RESCANNED_ROW } else { GROUPED_ROW } * scan.rows;
        let is_first = !matches!(probed.join, Some((_, JoinMethod::Broadcast)));
        let rescan = rescan + if is_first { REFETCHED_ROW * scan.rows } else { 0.0 };
        let has_strings =
            pairing.key(side).any(|value| matches!(value.ty.data_type(), DataType::Utf8 | DataType::Binary));
        let missed = if has_strings { (1.0 - CACHED_STRING_KEYS / broadcast.rows).max(0.0) } else { 0.0 };
        // A live table of that size changes all the time, and its hash table is then built again for each catch-up.
        let built = BROADCAST_ROW * (1.0 + missed) * broadcast.rows * statistics.workers();
        let cost = stored + built + (PROBED_ROW + MISSED_PROBE * missed) * rows + rescan;
        (broadcasts == Broadcasts::Always || broadcasts == Broadcasts::ByCost && is_fit).then_some(cost)
    }

    /// If `side` is some rows of a relation that is stored or indexed by just `key`: how many rows the relation has.
    fn rows_in_place<'s>(&self, side: &Candidate, key: impl Iterator<Item = &'s Scalar>) -> Option<f64> {
        let mut rel = &self.graph.inputs[members(side.set).next().filter(|_| side.join.is_none())?].rel;
        while let Rel::Filter(input, tests) = rel
            && !tests.iter().any(Scalar::can_fail)
        {
            rel = input;
        }
        let Rel::Scan(Source::Relation(id, relation), columns) = rel else { return None };
        let place =
            |value: &Scalar| Some(columns.iter().find(|(var, _)| Some(var.id) == value.as_var().map(|it| it.id))?.1);
        let key: BTreeSet<usize> = key.map(place).collect::<Option<_>>()?;
        let is_key = |other: &[usize]| !key.is_empty() && key == other.iter().copied().collect();
        let statistics = self.planner.statistics;
        let mut indexes = self.planner.catalog.iter().filter(|(_, it)| it.is_ready()).filter_map(|(_, it)| it.index());
        let is_stored = matches!(&relation.kind, Kind::Table { key } if is_key(key))
            || indexes.any(|index| {
                index.on == *id && is_key(&index.key) && statistics.columns(*id).all(|it| index.place(it).is_some())
            });
        is_stored.then(|| statistics.rows(*id))
    }

    /// The operators of a tree.
    pub fn build(&self, tree: &Candidate, ids: &mut Ids) -> Rel {
        let graph = self.graph;
        let Some(([left, right], method)) = &tree.join else {
            return graph.inputs[tree.set.trailing_zeros() as usize].rel.clone();
        };
        let due = Vec::from_iter(graph.tests_between(left.set, right.set).into_iter().map(|test| test.scalar.clone()));
        let (kind, keys, tests, above) = match graph.lone_outer(right.set) {
            Some(outer) => (outer.kind, outer.keys.clone(), outer.tests.clone(), due),
            None => {
                let (keys, tests) = split(due, &graph.ids(left.set), &graph.ids(right.set));
                (JoinKind::Inner, keys, tests, Vec::new())
            }
        };
        let is_to_one = covers(&right.unique_keys, keys.iter().map(|pair| &pair.1))
            || covers(&left.unique_keys, keys.iter().map(|pair| &pair.0));
        let may_spread = *method == JoinMethod::Partitioned && !is_to_one && tests.len() > 1;
        // Two rows share a key more often than they would share a thread.
        let has_hot_key = || self.selectivity(&keys, right.set) * self.planner.statistics.threads() > 1.0;
        let buckets = match self.planner.broadcasts {
            Broadcasts::Always => may_spread.then_some(None),
            Broadcasts::Inapplicable => None,
            _ => (may_spread && left.rows + right.rows >= MIN_SCAN_ROWS && has_hot_key()).then_some(Some(&self.whole)),
        };
        let [left, right] = [left, right].map(|side| Box::new(self.build(side, ids)));
        let mut join = Rel::Join { left, right, kind, keys, tests, method: *method };
        buckets.and_then(|estimate| join.spread_by_buckets(estimate, ids));
        join.filter(above)
    }
}
