//! Lowering `GROUP BY`: each aggregate is read from some arrangement of the groups, and as few are kept as will do.

use seamline_core::RelationId;
use seamline_core::expr::Expr;
use seamline_core::plan::{Aggregate, JoinKind, JoinStrategy, Pick, Plan, Ranking, SortKey};
use seamline_store::{ArrangementId, Layout};

use super::index_candidate::Input;
use super::lower::{Best, Lowering, Part, Stream, Top};
use super::rows_of;
use crate::operator::{FilterProject, Operator, Reading, Reduce};
use crate::output::{Measure, Transform};

/// A way to arrange rows by group. Every group is in each, as NULLs are kept.
#[derive(Clone, Copy, PartialEq)]
enum Tally {
    /// One row for each group, with sums.
    Totals,
    /// The same, of a column's distinct values.
    DistinctTotals(usize),
    /// A column's values in order, NULLs last.
    Values { column: usize, descending: bool },
    /// The same, but never as a shortlist or behind a filter, so that weights give ranks.
    Ranked(OrderedSet),
    /// The distinct values and then their counts, the most frequent first.
    Frequencies(OrderedSet),
}

/// The operands of an [`Aggregate::Pick`].
#[derive(Clone, Copy, PartialEq)]
struct OrderedSet {
    column: usize,
    by: usize,
    descending: bool,
}

impl OrderedSet {
    /// The columns that a tally keeps after the group's key. The values are the last.
    fn columns(self) -> Vec<usize> {
        if self.by == self.column { vec![self.column] } else { vec![self.by, self.column] }
    }

    /// Their order, in such a tally.
    fn order(self, key_len: usize) -> SortKey {
        SortKey { descending: self.descending, ..SortKey::ascending(key_len) }
    }
}

/// The tallies that some aggregates need, each with its sums, and how the aggregates are read from them.
struct Tallies {
    tallies: Vec<(Tally, Vec<Measure>)>,
    readings: Vec<(usize, Reading)>,
}

impl Tallies {
    fn of(aggregates: &[Aggregate], key_len: usize) -> Self {
        let tally_of = |aggregate: &Aggregate| match *aggregate {
            Aggregate::CountRows => None,
            Aggregate::Count(of) | Aggregate::Sum(of) if of.distinct => Some(Tally::DistinctTotals(of.column)),
            Aggregate::Count(_) | Aggregate::Sum(_) => Some(Tally::Totals),
            Aggregate::Min(column) => Some(Tally::Values { column, descending: false }),
            Aggregate::Max(column) => Some(Tally::Values { column, descending: true }),
            Aggregate::Pick { pick, column, by, descending } => {
                let set = OrderedSet { column, by, descending };
                Some(if pick == Pick::Mode { Tally::Frequencies(set) } else { Tally::Ranked(set) })
            }
        };
        // Rows are counted by their weights, in any tally that has them all.
        let has_all_rows = |tally: &Tally| match tally {
            Tally::Totals | Tally::Ranked(_) => true,
            Tally::DistinctTotals(_) | Tally::Frequencies(_) => false,
            // Without a key, they may be only a shortlist.
            Tally::Values { .. } => key_len > 0,
        };
        let counter = aggregates.iter().filter_map(tally_of).find(has_all_rows).unwrap_or(Tally::Totals);

        let mut this = Self { tallies: Vec::new(), readings: Vec::new() };
        for aggregate in aggregates {
            let tally = tally_of(aggregate).unwrap_or(counter);
            let index = intern(&mut this.tallies, (tally, Vec::new()), |other| other.0 == tally);
            let mut sum = |measure| key_len + intern(&mut this.tallies[index].1, measure, |other| *other == measure);
            let reading = match *aggregate {
                Aggregate::CountRows => Reading::Weight,
                Aggregate::Count(of) => Reading::Count(sum(Measure::Count(of.column))),
                Aggregate::Sum(of) => {
                    Reading::Sum { sum: sum(Measure::Sum(of.column)), count: sum(Measure::Count(of.column)) }
                }
                Aggregate::Min(_) | Aggregate::Max(_) => Reading::Value(key_len),
                Aggregate::Pick { pick, column, by, .. } => {
                    let column = key_len + usize::from(by != column);
                    if pick == Pick::Mode { Reading::Value(column) } else { Reading::Percentile(column, pick) }
                }
            };
            this.readings.push((index, reading));
        }
        if this.tallies.is_empty() {
            this.tallies.push((Tally::Totals, Vec::new()));
        }
        this
    }
}

impl Lowering<'_> {
    pub(super) fn aggregate(
        &mut self,
        input: &Plan,
        keys: &[usize],
        aggregates: &[Aggregate],
        has_small_groups: bool,
    ) -> Stream {
        let Tallies { tallies, mut readings } = Tallies::of(aggregates, keys.len());
        if let [(Tally::Totals, measures)] = &tallies[..]
            && let Some(totals) = self.totals_through_join(input, keys, measures, has_small_groups)
        {
            self.describe(totals, input, keys, measures);
            let totals = self.whole(totals);
            return self.reduce(vec![totals], readings);
        }
        let (plan, input) = (input, self.lower(input));
        let mut totals = tallies.iter().position(|(tally, _)| *tally == Tally::Totals);
        if aggregates.is_empty() {
            return self.distinct((plan, &input), keys, has_small_groups);
        }
        let inputs = tallies
            .into_iter()
            .map(|(tally, measures)| self.tally((plan, &input), keys, tally, measures, has_small_groups));
        let mut inputs = Vec::from_iter(inputs);
        for (from, reading) in &mut readings {
            match reading {
                Reading::Value(column) => *column = inputs[*from].1.columns[*column],
                // To count the rows that pass a filter, it has to read them all. A shortlist lacks most.
                Reading::Weight
                    if (totals.is_some() || !has_small_groups) && !inputs[*from].1.filters.is_empty()
                        || self.shortlists.contains(&inputs[*from].0) =>
                {
                    *from = *totals.get_or_insert_with(|| {
                        inputs.push(self.tally((plan, &input), keys, Tally::Totals, Vec::new(), false));
                        inputs.len() - 1
                    });
                }
                _ => {}
            }
        }
        self.reduce(inputs, readings)
    }

    /// One row for each distinct value of some columns. Where few rows share a value, their counts would be as large as
    /// the rows themselves; so filtered rows are then read from an index, which other views can share.
    fn distinct(&mut self, (plan, input): (&Plan, &Stream), columns: &[usize], has_small_groups: bool) -> Stream {
        let (rows, key) = (input.clone().select(columns), Vec::from_iter(0..columns.len()));
        let indexed =
            if has_small_groups && self.is_filtered_relation(&rows) { self.keyed(&rows, &key, true) } else { None };
        let values = indexed.unwrap_or_else(|| self.tally((plan, input), columns, Tally::Totals, Vec::new(), false));
        self.reduce(vec![values], Vec::new())
    }

    /// Whether `rows` are some columns of just the rows of one relation that pass a filter.
    fn is_filtered_relation(&mut self, rows: &Stream) -> bool {
        self.filter_project(rows).is_some_and(|(_, filter_project)| !filter_project.filters.is_empty())
    }

    fn tally(
        &mut self,
        (plan, input): (&Plan, &Stream),
        keys: &[usize],
        tally: Tally,
        measures: Vec<Measure>,
        has_small_groups: bool,
    ) -> Input {
        let group: Vec<usize> = (0..keys.len()).collect();
        let totals = match tally {
            Tally::Totals => {
                let totals = self.totals(input, keys, &group, measures.clone());
                self.describe(totals, plan, keys, &measures);
                totals
            }
            Tally::DistinctTotals(column) => {
                let distinct = self.distinct((plan, input), &[keys, &[column]].concat(), has_small_groups);
                self.totals(
                    &distinct,
                    &group,
                    &group,
                    measures.iter().map(|measure| measure.over(keys.len())).collect(),
                )
            }
            Tally::Values { column, descending } => {
                let mut values = input.clone().select(&[keys, &[column]].concat());
                let by_value = SortKey { descending, ..SortKey::ascending(keys.len()) };
                let top = Top { keys: &group, order: &[by_value], ranking: Ranking::RowNumber, limit: 1 };
                if let Some(Best::Winners(best) | Best::Shortlist(best)) = self.truncate(&values, top) {
                    values = best.select(&Vec::from_iter(0..=keys.len()));
                    self.shortlists.push(self.next_arrangement());
                } else if keys.is_empty() && self.may_be_large(&values) {
                    values = self.shortlist(values, Transform::Spread, top);
                } else if let Some(best) =
                    self.shortlist_hot_keys((plan, &[keys, &[column]].concat()), &values, top, false)
                {
                    values = best;
                    self.shortlists.push(self.next_arrangement());
                }
                return self.ordered(&values, Layout::new(values.types.clone(), &group, &[by_value]));
            }
            Tally::Ranked(set) => {
                let values = input.clone().select(&[keys, &set.columns()].concat());
                self.arrange_once(&values, Layout::new(values.types.clone(), &group, &[set.order(keys.len())]))
            }
            Tally::Frequencies(set) => self.frequencies(input, keys, set),
        };
        self.whole(totals)
    }

    /// Counts each value of each group, and arranges the counts by group. NULL has the count 0, and so comes last.
    fn frequencies(&mut self, input: &Stream, keys: &[usize], set: OrderedSet) -> ArrangementId {
        let (kept, finer) = ([keys, &set.columns()].concat(), Vec::from_iter(0..=keys.len()));
        let counts = self.totals(input, &kept, &finer, vec![Measure::Count(set.column)]);
        let counts = self.whole(counts);
        let readings = (finer.len()..kept.len()).map(Reading::Value).chain([Reading::Count(kept.len())]);
        let counts = self.reduce(vec![counts], readings.map(|reading| (0, reading)).collect());
        let order = [SortKey { descending: true, ..SortKey::ascending(kept.len()) }, set.order(keys.len())];
        self.arrange(&counts, Layout::new(counts.types.clone(), &finer[..keys.len()], &order))
    }

    pub(super) fn whole(&mut self, id: ArrangementId) -> Input {
        (id, FilterProject::clear(self.layout(id).types().len()))
    }

    /// An arrangement of the columns `kept`, keyed by those of them in `key`, whose sums are `measures`.
    pub(super) fn totals(
        &mut self,
        input: &Stream,
        kept: &[usize],
        key: &[usize],
        measures: Vec<Measure>,
    ) -> ArrangementId {
        let layout = Layout::new(kept.iter().map(|&column| input.types[column].clone()).collect(), key, &[]);
        let layout = layout.with_sums(measures.iter().map(|measure| measure.data_type(&input.types)));
        self.arrange(&input.clone().then(Transform::Measure(kept.to_vec(), measures)), layout)
    }

    pub(super) fn reduce(&mut self, inputs: Vec<Input>, mut readings: Vec<(usize, Reading)>) -> Stream {
        let (mut inputs, mut filter_projects): (Vec<_>, Vec<_>) = inputs.into_iter().unzip();
        let mut types = self.layout(inputs[0]).of_key().types().to_vec();
        let key: Vec<usize> = (0..types.len()).collect();
        types.extend(readings.iter().map(|(input, reading)| reading.data_type(self.layout(inputs[*input]).types())));
        // The first input says which groups exist. Without a key, the one group always does.
        if key.is_empty() {
            inputs.insert(0, rows_of(RelationId::UNIT));
            filter_projects.insert(0, FilterProject::clear(0));
            readings.iter_mut().for_each(|(input, _)| *input += 1);
        }
        self.flow(Operator::Reduce(Reduce { filter_projects, readings }), inputs, types, Some(key))
    }

    /// If all that is summed comes from one side of a join, that side is summed *before* the join, which then carries
    /// the sums along as it does weights. Many facts joined to a small table become one row for each key and group, so
    /// a change to the small table costs that many rows, and not one for each fact.
    fn totals_through_join(
        &mut self,
        input: &Plan,
        keys: &[usize],
        measures: &[Measure],
        has_small_groups: bool,
    ) -> Option<ArrangementId> {
        let (join, exprs) = match input {
            Plan::Project(join, exprs) => (&**join, exprs.clone()),
            join => (join, (0..join.width()).map(Expr::Column).collect()),
        };
        let Plan::Join { left, right, kind: kind @ (JoinKind::Inner | JoinKind::Left), on, condition, strategy } = join
        else {
            return None;
        };
        if *strategy == JoinStrategy::Broadcast {
            return None;
        }
        let (left_width, right_width) = (left.width(), right.width());
        let sides = [(left, 0..left_width), (right, left_width..left_width + right_width)];
        // Evaluated early, an expression also meets rows that have no match, whose errors would be nobody's business.
        let is_within =
            |expr: &Expr, side: usize| !expr.can_fail() && expr.columns().iter().all(|c| sides[side].1.contains(c));
        let is_summed = |&side: &usize| measures.iter().all(|measure| is_within(&exprs[measure.column()], side));
        let side = (0..if *kind == JoinKind::Inner { 2 } else { 1 }).find(is_summed)?;
        let ((summed, summed_columns), (other, other_columns)) = (&sides[side], &sides[1 - side]);
        // An expression that goes unused could still fail.
        let is_used = |column| keys.contains(&column) || measures.iter().any(|measure| measure.column() == column);
        if exprs.iter().enumerate().any(|(column, expr)| expr.can_fail() && !is_used(column)) {
            return None;
        }

        // A relation that is stored by the join key has one row for each, and is joined where it lies.
        let summed_key = Vec::from_iter(on.iter().map(|&(left, right)| [left, right][side]));
        let summed = self.lower(summed);
        // Sums of a few rows each save little, and unlike an index of those rows can't be shared.
        if self.is_stored_by(&summed, &summed_key) || has_small_groups && self.is_filtered_relation(&summed) {
            return None;
        }

        // The summed side keeps its join key, the group's keys that it can compute, and the columns that others need.
        let on = on.iter().map(|&(left, right)| if side == 0 { (left, right) } else { (right, left) }).collect();
        let other = self.lower(other);
        // Sums leave a hot key few rows, but only on their own side. Salting the other side gives them up, which is free only if
        // there is one row to sum for each key. Otherwise each of those rows would meet all the hot key's.
        if *strategy == JoinStrategy::ToOne && self.saltings_of(join, [side == 1, side == 0]).is_some() {
            return None;
        }
        let on = self.in_stored_order(on, &other, |pair| pair.1);
        let mut early: Vec<_> = on.iter().map(|(column, _)| Expr::Column(column + summed_columns.start)).collect();
        let (key_exprs, join_key) = (Vec::from_iter(keys.iter().map(|&key| &exprs[key])), Vec::from_iter(0..on.len()));
        let late = key_exprs.iter().copied().filter(|expr| !is_within(expr, side)).chain(condition);
        let needed =
            late.flat_map(Expr::columns).filter(|column| summed_columns.contains(column)).copied().map(Expr::Column);
        for expr in needed.chain(key_exprs.iter().copied().filter(|expr| is_within(expr, side)).cloned()) {
            intern(&mut early, expr.clone(), |other| *other == expr);
        }
        let operands = measures.iter().map(|measure| &exprs[measure.column()]);
        let projection: Vec<_> =
            early.iter().chain(operands).map(|expr| expr.moved(|c| c - summed_columns.start)).collect();
        let mut rows = summed.project(&projection);
        if *kind == JoinKind::Inner {
            rows = rows.then(Transform::NotNull(join_key.clone()));
        }
        let moved_measures = measures.iter().zip(early.len()..).map(|(measure, column)| measure.over(column)).collect();
        let totals = self.totals(&rows, &Vec::from_iter(0..early.len()), &join_key, moved_measures);

        let sums = early.len()..early.len() + measures.len();
        let place = |expr: &Expr| early.iter().position(|other| other == expr);
        let joined =
            |column: usize| place(&Expr::Column(column)).unwrap_or_else(|| column - other_columns.start + sums.end);
        let other = self.side(&other, &Vec::from_iter(on.iter().map(|(_, column)| *column)), Part::Matched);
        let pairs = self.probe(
            [(totals, FilterProject::clear(sums.end)), other],
            *kind,
            condition.as_ref().map(|test| test.moved(joined)),
        );
        self.check_overflow(join, &pairs);
        let groups = key_exprs.iter().map(|expr| place(expr).map_or_else(|| expr.moved(joined), Expr::Column));
        let groups = pairs.project(&groups.chain(sums.clone().map(Expr::Column)).collect::<Vec<_>>());
        let (key_types, sum_types) = groups.types.split_at(keys.len());
        let layout = Layout::new(key_types.to_vec(), &Vec::from_iter(0..keys.len()), &[]).with_sums(sum_types.to_vec());
        Some(self.arrange(&groups, layout))
    }
}

/// The index of the first of `items` that `is_same`; `item` is added if there is none.
fn intern<T>(items: &mut Vec<T>, item: T, is_same: impl Fn(&T) -> bool) -> usize {
    items.iter().position(is_same).unwrap_or_else(|| {
        items.push(item);
        items.len() - 1
    })
}
