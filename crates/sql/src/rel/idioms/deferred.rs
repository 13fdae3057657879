//! Work for each row that can wait until the rows have been grouped, or cut down to a top N.
//!
//! * A window function that has one value in a partition, such as `count(*) OVER (PARTITION BY k)` or `first_value`, is a
//!   join to the partition's summary. When that changes, so do all rows that the join has, so the fewer the better.
//! * `HOP` repeats each row for a constant array. If rows are first added up in slices of time, only those are repeated.

use std::collections::BTreeSet;

use recursive::recursive;

use super::demand::Demand;
use super::groups::look_up;
use super::partitions::{Lookup, Origin};
use crate::rel::moving_bounds::has_bound;
use crate::rel::unique::covers;
use crate::rel::view::worst_rank;
use crate::rel::{Aggregate, JoinKind, Rel, Source, Window, keep};
use crate::scalar::{Comparison, Fold, Function, Id, Ids, Node, Scalar, Var, WindowFunction};
use crate::statistics::Statistics;

/// A [comparison](JoinKind::Compare) of a `value` with a `bound` that comes from one `row`, such as `now()`.
struct Compare<'a> {
    sign: Var,
    value: Scalar,
    bound: &'a Scalar,
    row: &'a Rel,
}

/// A relation as some `rows`, and what is then done to each, in the order of these fields.
struct Deferred<'a> {
    rows: Rel,
    /// The constant array for whose elements each row is repeated, if any.
    repeat: Option<(Var, Scalar)>,
    lookups: Vec<Lookup<'a>>,
    compares: Vec<Compare<'a>>,
    /// These and `values` read the columns of `rows`, and the *late* ones that the steps above add.
    tests: Vec<Scalar>,
    /// Those of the relation's columns that are read, and that `rows` lacks.
    values: Vec<(Var, Scalar)>,
}

/// Splits expressions into parts that are computed early, and the rest, which reads `late` columns.
struct Splitter<'a> {
    late: BTreeSet<Id>,
    early: Vec<(Var, Scalar)>,
    ids: &'a mut Ids,
}

impl Splitter<'_> {
    fn is_late(&self, value: &Scalar) -> bool {
        !value.columns().is_disjoint(&self.late)
    }

    /// Makes early columns of the largest parts of `value` that can be. One that can fail must be reached by every row.
    #[recursive]
    fn split(&mut self, value: &mut Scalar, is_reached: bool) {
        use Function::{And, Case, Coalesce, Or, OrNull, UnsupportedOnError};
        if !value.columns().is_empty() && !self.is_late(value) && (is_reached || !value.can_fail()) {
            if self.early.iter().all(|known| known.1 != *value) {
                self.early.push(self.ids.define(value.clone()));
            }
            *value = self.early.iter().find(|known| known.1 == *value).expect("just added").0.into();
        } else if let Node::Call(function, arguments) = &mut value.node {
            let guards = matches!(function, And | Or | Case | Coalesce | OrNull | UnsupportedOnError);
            arguments.iter_mut().for_each(|argument| self.split(argument, is_reached && !guards));
        }
    }
}

impl<'a> Deferred<'a> {
    fn new(rows: Rel) -> Self {
        Self { rows, repeat: None, lookups: Vec::new(), compares: Vec::new(), tests: Vec::new(), values: Vec::new() }
    }

    /// `rel` in this form, if it has anything to defer.
    #[recursive]
    fn of(rel: &'a Rel, demand: &Demand, ids: &mut Ids) -> Option<Self> {
        let demands = demand.on_inputs(rel);
        let mut below = |side: usize| Self::of(rel.inputs()[side], &demands[side], ids);
        let this = match rel {
            Rel::Project(_, columns) => below(0)?.project(columns, demand, ids)?,
            Rel::Filter(_, tests) => below(0)?.filter(tests)?,
            Rel::Join { kind: JoinKind::Inner, .. } => (0..2).find_map(|side| below(side)?.join(rel, side))?,
            Rel::Join { kind: JoinKind::Compare(sign), right, keys, .. } => match below(0)? {
                mut left if left.is_deferred(&keys[0].0) => {
                    let (late, value) = (ids.var(sign.ty), left.inlined(&keys[0].0)?);
                    left.may_precede_tests(&value).then_some(())?;
                    left.compares.push(Compare { sign: late, value, bound: &keys[0].1, row: right });
                    left.values.push((*sign, late.into()));
                    left.repeat.is_some().then_some(left)?
                }
                left => left.join(rel, 0)?,
            },
            Rel::Join { kind, .. } if *kind != JoinKind::Full => below(0)?.join(rel, 0)?,
            Rel::Window(input, windows) => {
                let windows = Vec::from_iter(windows.iter().filter(|(var, _)| demand.has(*var)));
                let deeper = below(0).and_then(|below| below.window(input, &windows, ids));
                deeper.or_else(|| Self::new(fenced(input)).window(input, &windows, ids))?
            }
            // Over an aggregate, it has been deferred already.
            Rel::Unnest(input, _, arrays) if !matches!(**input, Rel::Aggregate { .. }) => {
                let [(var, array)] = &arrays[..] else { return None };
                array.as_literal().flatten().filter(|elements| elements.contains(','))?;
                let element = ids.var(var.ty);
                let (repeat, values) = (Some((element, array.clone())), vec![(*var, element.into())]);
                Self { repeat, values, ..Self::new(fenced(input)) }
            }
            _ => return None,
        };
        (!this.late().is_empty()).then_some(this)
    }

    fn late(&self) -> BTreeSet<Id> {
        let results = self.lookups.iter().flat_map(|lookup| &lookup.windows).map(|(var, _)| var.id);
        let signs = self.compares.iter().map(|compare| compare.sign.id);
        results.chain(signs).chain(self.repeat.iter().map(|(var, _)| var.id)).collect()
    }

    fn is_deferred(&self, value: &Scalar) -> bool {
        let read = value.columns();
        self.values.iter().any(|(var, _)| read.contains(&var.id))
    }

    /// A value of the relation in terms of the rows and the late columns, unless that grows too large.
    fn inlined(&self, value: &Scalar) -> Option<Scalar> {
        let mut inlined = value.clone();
        inlined.inline(&self.values);
        (inlined.size() < value.size() + 100).then_some(inlined)
    }

    /// Whether `value` may be computed before the deferred tests.
    fn may_precede_tests(&self, value: &Scalar) -> bool {
        self.tests.is_empty() || !value.can_fail()
    }

    fn project(mut self, columns: &[(Var, Scalar)], demand: &Demand, ids: &mut Ids) -> Option<Self> {
        let (mut splitter, mut values) = (Splitter { late: self.late(), early: Vec::new(), ids }, Vec::new());
        for (var, value) in columns.iter().filter(|(var, _)| demand.has(*var)) {
            let is_early = !self.is_deferred(value) && self.may_precede_tests(value);
            if is_early { &mut splitter.early } else { &mut values }.push((*var, self.inlined(value)?));
        }
        values.iter_mut().for_each(|(_, value)| splitter.split(value, self.tests.is_empty()));
        self.split_steps(&mut splitter);
        Some(Self { rows: self.rows.project(splitter.early), values, ..self })
    }

    fn split_steps(&mut self, splitter: &mut Splitter) {
        self.tests.iter_mut().for_each(|test| splitter.split(test, false));
        self.compares.iter_mut().for_each(|compare| splitter.split(&mut compare.value, false));
        self.lookups.iter_mut().flat_map(|lookup| &mut lookup.keys).for_each(|key| splitter.split(key, true));
    }

    fn filter(mut self, tests: &[Scalar]) -> Option<Self> {
        let is_guarded = !self.tests.is_empty() || tests.iter().any(|test| self.is_deferred(test));
        let (late, early): (Vec<_>, Vec<_>) =
            tests.iter().cloned().partition(|test| self.is_deferred(test) || is_guarded && test.can_fail());
        // They may be the condition of that join.
        if !late.is_empty() && matches!(self.rows, Rel::Join { .. }) {
            return None;
        }
        for test in &late {
            self.tests.push(self.inlined(test)?);
        }
        Some(Self { rows: self.rows.filter(early), ..self })
    }

    /// The `join` of which this is one `side`.
    fn join(self, join: &Rel, side: usize) -> Option<Self> {
        join.scalars()
            .into_iter()
            .all(|value| !self.is_deferred(value) && self.may_precede_tests(value))
            .then_some(())?;
        let mut rows = join.clone();
        *rows.inputs_mut()[side] = self.rows;
        Some(Self { rows, ..self })
    }

    /// With some `windows`, whose `input` this is.
    fn window(mut self, input: &'a Rel, windows: &[&'a (Var, Window)], ids: &mut Ids) -> Option<Self> {
        (self.tests.is_empty() && self.repeat.is_none()).then_some(())?;
        let (mut kept, mut lookups) = (Vec::new(), Vec::<Lookup>::new());
        for (var, window) in windows.iter().copied() {
            if let Some(origin) = Origin::of(window).filter(|_| !window.partition.iter().any(|it| self.is_deferred(it)))
            {
                let result = (ids.var(var.ty), window);
                self.values.push((*var, result.0.into()));
                match lookups.iter_mut().find(|lookup| lookup.origin == origin) {
                    Some(lookup) => lookup.windows.push(result),
                    None => {
                        lookups.push(Lookup { input, origin, windows: vec![result], keys: window.partition.clone() })
                    }
                }
                continue;
            }
            let mut earlier = Vec::from_iter(window.partition.iter().chain(window.order.iter().map(|sort| &sort.key)));
            let mut own = Window { ties: Vec::new(), ..window.clone() };
            for key in &window.ties {
                own.ties.extend((!self.is_implied(key, &earlier)).then(|| key.clone()));
                earlier.push(key);
            }
            own.operands().all(|operand| !self.is_deferred(operand)).then_some(())?;
            kept.push((*var, own));
        }
        self.lookups.extend(lookups);
        Some(Self { rows: self.rows.windows(kept), ..self })
    }

    /// Whether a `key` of an order is deferred, and can't tell apart rows that tie in the `earlier` keys.
    fn is_implied(&self, key: &Scalar, earlier: &[&Scalar]) -> bool {
        let Some(key) = self.inlined(key).filter(|_| self.is_deferred(key)) else { return false };
        let mut fixed = BTreeSet::from_iter(earlier.iter().filter_map(|key| Some(key.as_var()?.id)));
        for Lookup { keys, windows, .. } in &self.lookups {
            if keys.iter().all(|key| earlier.contains(&key) || key.columns().is_subset(&fixed)) {
                fixed.extend(windows.iter().map(|(var, _)| var.id));
            }
        }
        key.columns().is_subset(&fixed) || covers(&self.rows.unique_keys(), earlier.iter().copied())
    }

    /// Whether rows can be dropped before the deferred steps, without losing an error or miscounting.
    fn may_lose_rows(&self) -> bool {
        let keyless = self.lookups.iter().filter(|lookup| lookup.keys.is_empty()).flat_map(|lookup| &lookup.windows);
        let constant = BTreeSet::from_iter(keyless.map(|(var, _)| var.id));
        self.repeat.is_none() && self.values.iter().all(|(_, it)| !it.can_fail() || it.columns().is_subset(&constant))
    }

    /// The rows after the deferred steps.
    fn finish(self, ids: &mut Ids) -> Rel {
        let mut rows = self.rows;
        if let Some(array) = self.repeat {
            rows = rows.unnest(vec![array]);
        }
        for lookup in self.lookups {
            let (keys, partition) = (lookup.keys.clone(), &lookup.windows[0].1.partition);
            rows = look_up((rows, &keys), (lookup.input, partition), lookup, ids);
        }
        for Compare { sign, value, bound, row } in self.compares {
            let test = value.compare(Comparison::Equal, bound.clone());
            rows = rows.join_on_keys(JoinKind::Compare(sign), row.clone(), vec![test]);
        }
        rows.extend(Vec::new()).filter(self.tests).extend(self.values)
    }

    /// Groups the rows by all that is read of them later, takes the deferred steps, and adds those groups up.
    fn aggregate(mut self, keys: &[(Var, Scalar)], aggregates: Vec<(Var, Aggregate)>, ids: &mut Ids) -> Option<Rel> {
        let mut splitter = Splitter { late: self.late(), early: Vec::new(), ids };
        let (mut keys, mut partials, mut totals) = (keys.to_vec(), Vec::new(), Vec::new());
        let mut shown = keep(keys.iter().map(|key| key.0));
        for (_, key) in &mut keys {
            *key = self.inlined(key)?;
            splitter.split(key, self.tests.is_empty());
        }
        for (var, mut call) in aggregates {
            let is_early = call.arguments.iter().all(|it| !self.is_deferred(it) && self.may_precede_tests(it));
            if !call.order.is_empty() || call.function.is_ordered() {
                return None;
            } else if is_early && !call.distinct {
                let function = if call.function == Fold::Count { Fold::Sum } else { call.function };
                let partial = splitter.ids.var(var.ty);
                let total = Aggregate::of(function, vec![partial.into()]);
                let result = splitter.ids.var(total.ty());
                shown.push((var, call.or_of_nothing(Scalar::from(result).cast(var.ty))));
                totals.push((result, total));
                partials.push((partial, call));
            } else if call.distinct || matches!(call.function, Fold::Min | Fold::Max) {
                for operand in &mut call.arguments {
                    *operand = self.inlined(operand)?;
                    splitter.split(operand, self.tests.is_empty());
                }
                shown.push((var, var.into()));
                totals.push((var, call));
            } else {
                return None;
            }
        }
        self.split_steps(&mut splitter);
        let mut finer = splitter.early;
        if covers(&self.rows.unique_keys(), finer.iter().map(|key| &key.1)) {
            return None;
        }
        // Without any key there would be a row for no input.
        finer.extend(finer.is_empty().then(|| ids.define(Scalar::boolean(true))));
        let groups = Self { rows: self.rows.aggregate(finer, partials), values: Vec::new(), ..self };
        Some(groups.finish(ids).aggregate(keys, totals).project(shown))
    }

    /// The first rows, as `sort` picks them.
    fn limit(self, sort: &Rel, ids: &mut Ids) -> Option<Rel> {
        let &Rel::Sort { order: ref all, offset, limit, rank, has_many_rows, fence, .. } = sort else {
            return None;
        };
        let keys = Vec::from_iter(all.iter().map(|sort| &sort.key));
        let needed = (0..all.len()).filter(|&index| !self.is_implied(keys[index], &keys[..index]));
        let order = Vec::from_iter(needed.map(|index| all[index].clone()));
        if !self.tests.is_empty() || !self.may_lose_rows() || order.iter().any(|sort| self.is_deferred(&sort.key)) {
            return None;
        }
        let rows = Rel::Sort { input: Box::new(self.rows), order, offset, limit, rank, has_many_rows, fence };
        Some(Self { rows, ..self }.finish(ids))
    }
}

/// A copy of an operator's `input` to stand in its place. Tests from above must not become those of a join in it.
fn fenced(input: &Rel) -> Rel {
    if let Rel::Window(..) = input { input.clone() } else { input.clone().extend(Vec::new()) }
}

/// Whether it is a window, or computed from one row by row.
fn is_window(rel: &Rel) -> bool {
    if let Rel::Project(input, _) = rel { is_window(input) } else { matches!(rel, Rel::Window(..)) }
}

fn is_top_n(rel: &Rel) -> bool {
    let Rel::Filter(ranked, tests) = rel else { return false };
    let Rel::Window(_, windows) = &**ranked else { return false };
    matches!(windows[..], [(rank, Window { function: WindowFunction::Rank(_), .. })]
        if tests.iter().any(|test| worst_rank(test, rank).is_some()))
}

/// Whether a second copy of `rel` would add no state.
fn is_scan(rel: &Rel) -> bool {
    match rel {
        Rel::Filter(input, _) | Rel::Project(input, _) => is_scan(input),
        _ => matches!(rel, Rel::Scan(Source::Relation(..), _)),
    }
}

/// Defers what it can until after `rel`, if that is an aggregate or a top N. A window that would read a whole partition to
/// find that its result has not changed becomes a join where it stands, and so does one that rows are compared with.
pub(super) fn rewrite(rel: &Rel, demand: &Demand, statistics: &Statistics, ids: &mut Ids) -> Option<Rel> {
    let pays = |it: &Deferred| it.repeat.is_some() || !it.lookups.iter().all(|it| it.has_small_partitions(statistics));
    let mut below = |input| Deferred::of(input, &demand.on_inputs(rel)[0], ids).filter(pays);
    match rel {
        Rel::Aggregate { input, keys, aggregates } => {
            let read = aggregates.iter().filter(|(var, _)| demand.has(*var));
            below(input)?.aggregate(keys, read.cloned().collect(), ids)
        }
        Rel::Sort { input, limit: Some(_), .. } => below(input)?.limit(rel, ids),
        Rel::Filter(input, _) if is_window(input) => {
            let deferred = Deferred::of(rel, demand, ids).filter(pays)?;
            let has_bounds = has_bound(&deferred.tests, &deferred.late())
                && deferred.lookups.iter().any(|lookup| lookup.makes_bounds(statistics));
            let is_cut = matches!(**input, Rel::Window(..)) && is_top_n(&deferred.rows) && deferred.may_lose_rows();
            (has_bounds || is_cut).then(|| deferred.finish(ids))
        }
        Rel::Window(input, windows) if is_scan(input) => {
            let windows = Vec::from_iter(windows.iter().filter(|(var, _)| demand.has(*var)));
            let is_total = |it: &Window| matches!(it.function, WindowFunction::Fold(Fold::Count | Fold::Sum));
            windows.iter().find(|(_, window)| Origin::of(window).is_some() && !is_total(window))?;
            Some(Deferred::new(fenced(input)).window(input, &windows, ids).filter(pays)?.finish(ids))
        }
        _ => None,
    }
}
