//! From a plan to flows. Each stateful operator ends the flows below it in arrangements, and starts a new flow.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::datatypes::DataType;
use seamline_core::RelationId;
use seamline_core::expr::Expr;
use seamline_core::plan::{Aggregate, JoinKind, Operand, Plan, SortKey};
use seamline_store::{ArrangementId, Layout};

use super::{Flow, Graph, Sink, Target, errors_of, rows_of};
use crate::operator::{Join, Operator, Reading, Reduce, TopN};
use crate::output::{Measure, Step};
use crate::scalar::Scalar;

pub(super) fn lower(view: RelationId, plan: &Plan, upstream: &mut dyn FnMut(RelationId) -> Arc<Graph>) -> Graph {
    let errors = Arc::new(Layout::new(vec![DataType::Utf8; 2], &[0, 1], &[]));
    // The view's rows come first, and their layout is known last.
    let mut lowering = Lowering { view, upstream, layouts: vec![errors; 2], flows: Vec::new() };

    let rows = lowering.lower(plan);
    let key = rows.key.clone().unwrap_or_else(|| (0..rows.types.len()).collect());
    lowering.layouts[0] = Arc::new(Layout::new(rows.types.clone(), &key, &[]));
    lowering.feed(&rows, rows_of(view));
    Graph { layouts: lowering.layouts, flows: lowering.flows.into_iter().map(Arc::new).collect() }
}

/// Rows on their way to an arrangement.
#[derive(Clone)]
struct Stream {
    /// The flows that they come from, with what is done to each one's output. A union has several.
    branches: Vec<(usize, Vec<Step>)>,
    types: Vec<DataType>,
    /// The columns by which users are likely to look a row up, if any are known.
    key: Option<Vec<usize>>,
}

impl Stream {
    fn then(mut self, step: Step) -> Self {
        self.branches.iter_mut().for_each(|(_, steps)| steps.push(step.clone()));
        self
    }

    fn project(mut self, exprs: &[Expr]) -> Self {
        let scalars: Vec<Scalar> = exprs.iter().map(Scalar::from).collect();
        let position = |&column: &usize| exprs.iter().position(|expr| *expr == Expr::Column(column));
        self.key = self.key.and_then(|key| key.iter().map(position).collect());
        self.types = scalars.iter().map(|scalar| scalar.data_type(&self.types)).collect();
        self.then(Step::Project(scalars))
    }

    fn select(self, columns: &[usize]) -> Self {
        self.project(&columns.iter().copied().map(Expr::Column).collect::<Vec<_>>())
    }

    /// The group's key, then the values of one column that aren't NULL.
    fn values_by_group(&self, keys: &[usize], column: usize) -> Self {
        self.clone().select(&[keys, &[column]].concat()).then(Step::NotNull(vec![keys.len()]))
    }
}

struct Lowering<'a> {
    view: RelationId,
    upstream: &'a mut dyn FnMut(RelationId) -> Arc<Graph>,
    layouts: Vec<Arc<Layout>>,
    flows: Vec<Flow>,
}

impl Lowering<'_> {
    fn lower(&mut self, plan: &Plan) -> Stream {
        match plan {
            Plan::Unit => self.scan(RelationId::UNIT, &[]),
            Plan::Scan { relation, columns } => self.scan(*relation, columns).select(columns),
            Plan::Filter(input, predicate) => self.lower(input).then(Step::Filter(predicate.into())),
            Plan::Project(input, exprs) => self.lower(input).project(exprs),
            Plan::Union(inputs) => {
                let inputs: Vec<_> = inputs.iter().map(|input| self.lower(input)).collect();
                let types = inputs[0].types.clone();
                Stream { branches: inputs.into_iter().flat_map(|input| input.branches).collect(), types, key: None }
            }
            Plan::Aggregate { input, keys, aggregates } => {
                let input = self.lower(input);
                self.aggregate(&input, keys, aggregates)
            }
            Plan::Join { left, right, kind, on, condition } => {
                let (left, right) = (self.lower(left), self.lower(right));
                self.join(left, right, on, Join { kind: *kind, condition: condition.as_ref().map(Scalar::from) })
            }
            Plan::TopN { input, keys, order, ranking, limit } => {
                let input = self.lower(input);
                let rows = self.arrange(&input, Layout::new(input.types.clone(), keys, order));
                let operator = Operator::TopN(TopN { order: order.clone(), ranking: *ranking, limit: *limit });
                self.flow(operator, vec![rows], [input.types, vec![DataType::Int64]].concat(), Some(keys.clone()))
            }
        }
    }

    /// However often a view names a relation, it scans it once.
    fn scan(&mut self, relation: RelationId, columns: &[usize]) -> Stream {
        let layout = (self.upstream)(relation).layout().clone();
        let (types, key) = (layout.types().to_vec(), Some(layout.key_columns()));
        for (index, flow) in self.flows.iter_mut().enumerate().filter(|(_, flow)| flow.inputs == [rows_of(relation)]) {
            if let Operator::Pass(read) = &mut flow.operator {
                read.extend(columns);
                return Stream { branches: vec![(index, Vec::new())], types, key };
            }
        }
        self.flow(Operator::Pass(columns.to_vec()), vec![rows_of(relation)], types, key)
    }

    fn join(&mut self, mut left: Stream, right: Stream, on: &[(usize, usize)], join: Join) -> Stream {
        let (left_key, right_key): (Vec<_>, Vec<_>) = on.iter().copied().unzip();
        // NULL keys match nothing, which holds if they are kept out of one side. Only a padded row needs one kept.
        let right = right.then(Step::NotNull(right_key.clone()));
        if join.kind == JoinKind::Inner {
            left = left.then(Step::NotNull(left_key.clone()));
        }
        let inputs = vec![
            self.arrange(&left, Layout::new(left.types.clone(), &left_key, &[])),
            self.arrange(&right, Layout::new(right.types.clone(), &right_key, &[])),
        ];
        self.flow(Operator::Join(join), inputs, [left.types, right.types].concat(), left.key)
    }

    /// Each aggregate is read from the first row that some arrangement has for the group.
    fn aggregate(&mut self, input: &Stream, keys: &[usize], aggregates: &[Aggregate]) -> Stream {
        let group: Vec<usize> = (0..keys.len()).collect();
        // The first input says which groups exist. Without keys, the one group always does.
        let unit = keys.is_empty().then_some(rows_of(RelationId::UNIT));
        let first = usize::from(unit.is_some());
        let mut tallies = vec![Tally::AllRows];
        let mut measures = BTreeMap::<usize, Vec<Measure>>::new();
        let mut types: Vec<_> = keys.iter().map(|&key| input.types[key].clone()).collect();
        let mut readings = Vec::new();
        for &aggregate in aggregates {
            let (tally, column) = Tally::of(aggregate, keys.len());
            let index = intern(&mut tallies, tally);
            let mut sum_of = |measure| keys.len() + intern(measures.entry(index).or_default(), measure);
            let (reading, data_type) = match aggregate {
                Aggregate::CountRows | Aggregate::Count(Operand { distinct: true, .. }) => {
                    (Reading::Weight, DataType::Int64)
                }
                Aggregate::Count(_) => (Reading::Count(sum_of(Measure::Count(column))), DataType::Int64),
                Aggregate::Sum(operand) => (
                    Reading::Sum { sum: sum_of(Measure::Sum(column)), count: sum_of(Measure::Count(column)) },
                    Measure::Sum(operand.column).data_type(&input.types),
                ),
                Aggregate::Min(of) | Aggregate::Max(of) => (Reading::Value(column), input.types[of].clone()),
            };
            readings.push((first + index, reading));
            types.push(data_type);
        }

        let mut inputs = Vec::from_iter(unit);
        for (index, tally) in tallies.into_iter().enumerate() {
            let measures = measures.remove(&index).unwrap_or_default();
            inputs.push(match tally {
                Tally::AllRows => self.measure(input, keys, measures),
                Tally::DistinctValues(column) => {
                    let values = input.values_by_group(keys, column);
                    let distinct = self.aggregate(&values, &(0..=keys.len()).collect::<Vec<_>>(), &[]);
                    self.measure(&distinct, &group, measures)
                }
                Tally::ValuesInOrder { column, descending } => {
                    let values = input.values_by_group(keys, column);
                    let by_value = SortKey { descending, ..SortKey::ascending(keys.len()) };
                    self.arrange(&values, Layout::new(values.types.clone(), &group, &[by_value]))
                }
            });
        }
        self.flow(Operator::Reduce(Reduce { readings }), inputs, types, Some(group))
    }

    /// An arrangement with one row for each group, whose sums are `measures`.
    fn measure(&mut self, input: &Stream, keys: &[usize], measures: Vec<Measure>) -> ArrangementId {
        let types = keys.iter().map(|&key| input.types[key].clone()).collect();
        let sums = measures.iter().map(|measure| measure.data_type(&input.types));
        let layout = Layout::new(types, &(0..keys.len()).collect::<Vec<_>>(), &[]).with_sums(sums);
        self.arrange(&input.clone().then(Step::Measure(keys.to_vec(), measures)), layout)
    }

    fn arrange(&mut self, stream: &Stream, layout: Layout) -> ArrangementId {
        let id = ArrangementId { relation: self.view, index: self.layouts.len() as u32 };
        self.layouts.push(Arc::new(layout));
        self.feed(stream, id);
        id
    }

    fn feed(&mut self, stream: &Stream, id: ArrangementId) {
        for (flow, steps) in &stream.branches {
            let sink = Sink { steps: steps.clone(), target: self.target(id) };
            self.flows[*flow].sinks.push(sink);
        }
    }

    fn target(&self, id: ArrangementId) -> Target {
        Target { id, layout: self.layouts[id.index as usize].clone() }
    }

    fn flow(
        &mut self,
        operator: Operator,
        inputs: Vec<ArrangementId>,
        types: Vec<DataType>,
        key: Option<Vec<usize>>,
    ) -> Stream {
        let feeds_input = |flow: &&Flow| flow.sinks.iter().any(|sink| inputs.contains(&sink.target.id));
        let stage = self.flows.iter().filter(feeds_input).map(|flow| flow.stage + 1).max().unwrap_or(0);
        let upstream =
            inputs.iter().filter(|input| input.relation != self.view).map(|input| (self.upstream)(input.relation));
        let upstream: Vec<_> = upstream.collect();
        let feeders = self.flows.iter().chain(upstream.iter().flat_map(|graph| graph.flows.iter().map(Arc::as_ref)));
        let round = feeders.filter(feeds_input).map(|flow| flow.round + 1).max().unwrap_or(0);
        self.flows.push(Flow {
            operator,
            inputs,
            sinks: Vec::new(),
            errors: self.target(errors_of(self.view)),
            round,
            stage,
        });
        Stream { branches: vec![(self.flows.len() - 1, Vec::new())], types, key }
    }
}

/// What is arranged by group, for some of its aggregates to read.
#[derive(PartialEq)]
enum Tally {
    AllRows,
    DistinctValues(usize),
    ValuesInOrder { column: usize, descending: bool },
}

impl Tally {
    /// The one that `aggregate` reads, and which column of the rows that go into it is its operand.
    fn of(aggregate: Aggregate, key_len: usize) -> (Self, usize) {
        match aggregate {
            Aggregate::CountRows => (Self::AllRows, 0),
            Aggregate::Count(operand) | Aggregate::Sum(operand) if operand.distinct => {
                (Self::DistinctValues(operand.column), key_len)
            }
            Aggregate::Count(operand) | Aggregate::Sum(operand) => (Self::AllRows, operand.column),
            Aggregate::Min(column) => (Self::ValuesInOrder { column, descending: false }, key_len),
            Aggregate::Max(column) => (Self::ValuesInOrder { column, descending: true }, key_len),
        }
    }
}

/// The index of `item`, which is added if it is new.
fn intern<T: PartialEq>(items: &mut Vec<T>, item: T) -> usize {
    items.iter().position(|other| *other == item).unwrap_or_else(|| {
        items.push(item);
        items.len() - 1
    })
}
