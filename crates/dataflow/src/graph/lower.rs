//! From a plan to flows. Each stateful operator ends the flows below it in arrangements, and starts a new flow.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::datatypes::DataType;
use seamline_core::catalog::View;
use seamline_core::expr::Expr;
use seamline_core::index::{Index, IndexCandidate, Truncation};
use seamline_core::plan::{JoinStrategy, Plan, Ranking, SortKey, Total};
use seamline_core::seed::Seed;
use seamline_core::skew::Skew;
use seamline_core::{RelationId, semantics};
use seamline_store::{ArrangementId, Layout};

use super::fingerprint::Wiring;
use super::{Contents, Fingerprint, Flow, Graph, Saltable, Truncatable, errors_of, rows_of};
use crate::operator::{Compare, FilterProject, Operator, Pipeline, TopN, Window, window_measures};
use crate::output::{Measure, ProbeId, Sink, Target, Transform, is_read};
use crate::scalar::Scalar;

/// The greatest limit of a top-N that is ranked in two phases. Each epoch reads this many rows of every share that it changes.
const MOST_SHORTLISTED: u64 = 100;

pub(super) fn lower(
    id: RelationId,
    view: &View,
    seeds: &[Seed],
    upstream: &mut dyn FnMut(RelationId) -> Arc<Graph>,
) -> Graph {
    let errors = Arc::new(Layout::new(vec![DataType::Utf8; 2], &[0, 1], &[]));
    let pretended = semantics::pretended("lowering") as usize;
    // The view's rows come first, and their layout is known last.
    let mut lowering = Lowering {
        view: id,
        plan: &view.plan,
        upstream,
        layouts: vec![errors; 2 + pretended],
        flows: Vec::new(),
        lowered: Vec::new(),
        arranged: Vec::new(),
        supplies: view.next_index_candidates.as_ref().unwrap_or(&view.index_candidates),
        index_candidates: Vec::new(),
        shortlists: Vec::new(),
        truncations: &view.truncations,
        truncatable: Vec::new(),
        exhausted: Vec::new(),
        skews: &view.skews,
        saltable: Vec::new(),
        seeds,
        contents: Vec::new(),
        replicated: Vec::new(),
        probe_count: 0,
        unrolling: None,
    };

    let rows = match &view.index {
        Some(index) => lowering.rows_for(index),
        None => lowering.lower(&view.plan),
    };
    let unique_key = view.unique_keys.iter().find(|key| !key.is_empty());
    let mut key = rows.key.as_ref().or(unique_key).cloned().unwrap_or_else(|| (0..rows.types.len()).collect());
    if pretended % 2 == 1 {
        key.reverse();
    }
    let key = view.inherited_key.as_ref().or(view.pinned_key.as_ref()).unwrap_or(&key);
    lowering.layouts[0] = Arc::new(match &view.index {
        Some(index) => rows.layout_for(index),
        None => Layout::new(rows.types.clone(), key, &[]),
    });
    lowering.feed(&rows, rows_of(id));
    lowering.find_winners();
    if !view.index.as_ref().is_some_and(Index::has_copies) {
        lowering.describe(rows_of(id), &view.plan, &Vec::from_iter(0..view.plan.width()), &[]);
    }
    lowering.finish(view)
}

/// The first round in which all `inputs` of one of a `view`'s flows are whole. Only its `earlier` flows may feed them, and those upstream.
pub(super) fn round_after(
    inputs: &[ArrangementId],
    (view, earlier): (RelationId, &[Arc<Flow>]),
    upstream: &mut dyn FnMut(RelationId) -> Arc<Graph>,
) -> u32 {
    let after = |flows: &[Arc<Flow>], input| {
        let feeders = flows.iter().filter(|flow| flow.sinks.iter().any(|sink| sink.target.id == input));
        feeders.map(|flow| flow.round + 1).max()
    };
    let rounds = inputs.iter().filter_map(|&input| match input.relation == view {
        true => after(earlier, input),
        false => after(&upstream(input.relation).flows, input),
    });
    rounds.max().unwrap_or(0)
}

/// How an index keeps rows that begin with these `types`, which are its columns.
pub(super) fn index_layout(mut types: Vec<DataType>, index: &Index) -> Layout {
    let order = index.order().zip(index.key.len()..).map(|(by, column)| SortKey { column, ..by });
    let (order, mut key) = (Vec::from_iter(order), Vec::from_iter(0..index.key.len()));
    if index.salting.is_some() {
        types.truncate(key.len() + order.len());
        key.push(types.len());
        types.push(DataType::Int32);
    }
    Layout::new(types, &key, &order)
}

/// Rows on their way to an arrangement.
#[derive(Clone)]
pub(super) struct Stream {
    /// The flows that they come from, with what is done to each one's output. A union has several.
    pub branches: Vec<(usize, Vec<Transform>)>,
    pub types: Vec<DataType>,
    /// The columns by which users are likely to look a row up, if any are known.
    pub key: Option<Vec<usize>>,
}

impl Stream {
    /// All rows of `inputs`, which have the same types, or `None` if there are no inputs.
    pub fn union(inputs: Vec<Self>) -> Option<Self> {
        let types = inputs.first()?.types.clone();
        Some(Self { branches: inputs.into_iter().flat_map(|input| input.branches).collect(), types, key: None })
    }

    pub fn then(mut self, transform: Transform) -> Self {
        self.branches.iter_mut().for_each(|(_, transforms)| transforms.push(transform.clone()));
        self
    }

    pub fn project(mut self, exprs: &[Expr]) -> Self {
        let scalars: Vec<Scalar> = exprs.iter().map(Scalar::from).collect();
        let position = |&column: &usize| exprs.iter().position(|expr| *expr == Expr::Column(column));
        self.key = self.key.and_then(|key| key.iter().map(position).collect());
        self.types = scalars.iter().map(|scalar| scalar.data_type(&self.types)).collect();
        self.then(Transform::Project(scalars))
    }

    fn unnest(self, kept: &[usize], lists: &[Expr]) -> Self {
        let lists = Vec::from_iter(lists.iter().map(Scalar::from));
        let element = |list: &Scalar| match list.data_type(&self.types) {
            DataType::List(element) => element.data_type().clone(),
            other => unreachable!("{other} is no list"),
        };
        let Self { types, key, .. } = self.clone().select(kept);
        let types = types.into_iter().chain(lists.iter().map(element)).collect();
        Self { types, key, ..self.then(Transform::Unnest(kept.to_vec(), lists)) }
    }

    /// How an index keeps these rows, which have its columns.
    pub fn layout_for(&self, index: &Index) -> Layout {
        index_layout(self.types.clone(), index)
    }

    pub fn select(self, columns: &[usize]) -> Self {
        self.project(&columns.iter().copied().map(Expr::Column).collect::<Vec<_>>())
    }
}

/// Which rows a top-N wants: those that rank `limit` or better by `order`, among the rows with the same `keys`.
#[derive(Clone, Copy)]
pub(super) struct Top<'a> {
    pub keys: &'a [usize],
    pub order: &'a [SortKey],
    pub ranking: Ranking,
    pub limit: u64,
}

/// What a truncation gives.
pub(super) enum Best {
    /// The rows that are within the limit, each with its rank.
    Winners(Stream),
    /// A few rows among which those are.
    Shortlist(Stream),
}

/// What a join does with the rows of one side.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Part {
    /// It pairs those that match.
    Matched,
    /// It has a use for all, even for those whose key is NULL.
    Kept,
    /// It asks only whether a key has any, which is quick for any number unless it has to filter them.
    Counted,
}

/// What the lowering of a step needs.
pub(super) struct Unrolling {
    /// The level that it reads.
    pub work_table: Stream,
    /// The arrangements that earlier levels have had made.
    pub inputs: Vec<(Purpose, (ArrangementId, FilterProject))>,
}

/// What an arrangement is for.
#[derive(PartialEq)]
pub(super) enum Purpose {
    /// The side of a join: the branches of its rows, its key, and what the join does with them.
    Side(Vec<(usize, Vec<Transform>)>, Vec<usize>, Part),
    /// The counts with which a join is checked for overflow: that join, which of its inputs, and that input. Two joins share none
    /// even if they come to read one index, as the view's state must not depend on how its index candidates are met.
    BucketCounts(Plan, usize, ArrangementId),
}

pub(super) struct Lowering<'a> {
    pub view: RelationId,
    /// The whole view's plan.
    pub plan: &'a Plan,
    pub upstream: &'a mut dyn FnMut(RelationId) -> Arc<Graph>,
    pub layouts: Vec<Arc<Layout>>,
    pub flows: Vec<Flow>,
    /// The stateful plans so far.
    pub lowered: Vec<(Plan, Stream)>,
    /// The arrangements that several operators may read, each with its rows.
    arranged: Vec<(Stream, ArrangementId)>,
    /// The view's index candidates as the catalog has them, and those that have arisen so far.
    pub supplies: &'a [IndexCandidate],
    pub index_candidates: Vec<(IndexCandidate, ArrangementId)>,
    /// The arrangements that have only the best rows of each key.
    pub shortlists: Vec<ArrangementId>,
    /// The view's truncations, all that could have been among them so far, and the arrangements of their exhausted keys.
    pub truncations: &'a [Truncation],
    pub truncatable: Vec<Truncatable>,
    pub exhausted: Vec<ArrangementId>,
    /// The view's skews, and all inputs that could have had one so far.
    pub skews: &'a [Skew],
    pub saltable: Vec<Saltable>,
    seeds: &'a [Seed],
    contents: Vec<Contents>,
    /// The right inputs of the broadcast joins so far, each with its key and its arrangement.
    pub replicated: Vec<(Plan, Vec<usize>, ArrangementId)>,
    pub probe_count: ProbeId,
    /// The recursion whose step is being lowered, if any.
    pub unrolling: Option<Unrolling>,
}

impl Lowering<'_> {
    /// Leaves out the scans of relations that turned out to be read in place. Of the others, one counts for each relation.
    ///
    /// Rounds are given last, so that nothing else can depend on how deep the upstream views are.
    fn finish(mut self, view: &View) -> Graph {
        let mut unscheduled = std::mem::take(&mut self.flows);
        unscheduled.retain(|flow| !flow.sinks.is_empty());
        unscheduled.sort_by_key(|flow| flow.stage);
        let (mut flows, mut counted) = (Vec::new(), BTreeSet::new());
        for flow in unscheduled {
            let round = round_after(&flow.inputs, (self.view, &flows), self.upstream);
            let upstream = flow.upstream.filter(|&it| counted.insert(it));
            flows.push(Arc::new(Flow { round, upstream, ..flow }));
        }
        let wirings = Vec::from_iter(flows.iter().map(|flow| self.wiring(flow)));
        let fingerprint = Fingerprint::of(self.view, &self.layouts, &wirings);
        let Self { layouts, index_candidates, contents, truncatable, saltable, .. } = self;
        Graph {
            layouts,
            flows,
            index: view.index.clone(),
            index_candidates,
            contents,
            truncatable,
            saltable,
            fingerprint,
            finalizer: None,
            dependencies: BTreeSet::new(),
        }
    }

    fn wiring(&mut self, flow: &Flow) -> Wiring {
        let inputs = flow.inputs.iter().map(|&input| {
            // A table can't be given another key, but a hidden one moves behind each added column.
            let is_table = input.relation != self.view && (self.upstream)(input.relation).flows.is_empty();
            (input, if is_table { Vec::new() } else { self.layout(input).key_columns() })
        });
        let targets = flow.sinks.iter().map(|sink| sink.target.id.index).collect();
        Wiring { stage: flow.stage, inputs: inputs.collect(), targets }
    }

    /// A part that a plan has several times is computed once.
    pub fn lower(&mut self, plan: &Plan) -> Stream {
        if let Some((_, stream)) = self.lowered.iter().find(|(known, _)| known == plan) {
            return stream.clone();
        }
        let stream = self.lower_anew(plan);
        self.check_overflow(plan, &stream);
        if !matches!(
            plan,
            Plan::Scan { .. } | Plan::Filter(..) | Plan::Project(..) | Plan::Unnest { .. } | Plan::Union(_)
        ) {
            self.lowered.push((plan.clone(), stream.clone()));
        }
        stream
    }

    fn lower_anew(&mut self, plan: &Plan) -> Stream {
        match plan {
            Plan::Unit => self.scan(RelationId::UNIT, &[]),
            Plan::Now => self.scan(RelationId::CLOCK, &[0]),
            Plan::Scan { relation, columns } => self.scan(*relation, columns),
            Plan::Filter(input, predicate) => self.lower(input).then(Transform::Filter(predicate.into())),
            Plan::Project(input, exprs) => self.lower(input).project(exprs),
            Plan::Unnest { input, kept, lists } => self.lower(input).unnest(kept, lists),
            Plan::Union(inputs) => {
                Stream::union(inputs.iter().map(|input| self.lower(input)).collect()).expect("an input")
            }
            Plan::Aggregate { input, keys, aggregates, has_small_groups } => {
                self.aggregate(input, keys, aggregates, *has_small_groups)
            }
            Plan::Join { left, right, kind, on, condition, strategy: JoinStrategy::Broadcast } => {
                self.broadcast_join([left, right], *kind, on, None, condition.as_ref())
            }
            Plan::Join { left, right, kind, on, condition, strategy: JoinStrategy::ToOne }
                if self.saltings_of(plan, [true, false]).is_none()
                    && let Some(rows) = self.group_join([left, right], *kind, on, condition.as_ref()) =>
            {
                rows
            }
            Plan::Join { .. } => self.join(plan),
            Plan::RangeJoin(join) => self.range_join(plan, join),
            Plan::Recursion(recursion) => self.recursion(plan, recursion),
            Plan::WorkTable(columns) => self.work_table().select(columns),
            Plan::TopN { input: below, keys, order, ranking, limit, has_many_rows } => {
                let (mut input, top) = (self.lower(below), Top { keys, order, ranking: *ranking, limit: *limit });
                if let Some(best) = self.truncate(&input, top) {
                    match best {
                        Best::Winners(winners) => return winners,
                        Best::Shortlist(rows) => input = rows,
                    }
                } else if keys.is_empty() && *limit <= MOST_SHORTLISTED && (*has_many_rows || self.may_be_large(&input))
                {
                    input = self.shortlist(input, Transform::Spread, top);
                } else if *limit <= MOST_SHORTLISTED {
                    let columns = Vec::from_iter(0..input.types.len());
                    input = self.shortlist_hot_keys((below, &columns), &input, top, true).unwrap_or(input);
                }
                self.top_n(&input, top)
            }
            Plan::Window { input, keys, order, functions, reach } => {
                let input = self.lower(input);
                let rows = self.arrange_once(&input, Layout::new(input.types.clone(), keys, order));
                let measures = reach.as_ref().map(window_measures).filter(|measures| !measures.is_empty());
                let totals =
                    measures.map(|measures| self.totals(&input, keys, &Vec::from_iter(0..keys.len()), measures));
                let functions: Vec<Scalar> = functions.iter().map(Scalar::from).collect();
                let added = functions.iter().map(|function| function.data_type(&input.types));
                let types = input.types.iter().cloned().chain(added).collect();
                let window = Window::new(order.clone(), functions, reach.clone());
                self.flow(Operator::Window(window), [rows].into_iter().chain(totals).collect(), types, input.key)
            }
            Plan::Compare { input, column, keys, bound } => self.compare(input, *column, keys, bound),
        }
    }

    fn compare(&mut self, input: &Plan, column: usize, keys: &[usize], bound: &Plan) -> Stream {
        let (mut input, bound) = (self.lower(input), self.lower(bound));
        // A layout has each column in its order once, so one that is wanted again is copied.
        let (width, mut copied, mut order) = (input.types.len(), Vec::new(), Vec::new());
        for &column in [column].iter().chain(keys) {
            copied.extend(order.contains(&column).then_some(column));
            order.push(if order.contains(&column) { width + copied.len() - 1 } else { column });
        }
        if !copied.is_empty() {
            input = input.select(&[&Vec::from_iter(0..width)[..], &copied].concat());
        }
        // Rows with a key all get the same salt, as each salt needs a copy of every bound.
        let [one, all] = [Transform::Spread, Transform::Broadcast].map(|salt| match keys.is_empty() {
            true => salt,
            false => Transform::SpreadHot { key: Vec::new(), hot: Vec::new() },
        });
        let sides =
            [(input.clone(), one, order), (bound, all, (0..=keys.len()).collect())].map(|(rows, salt, order)| {
                let (types, key) =
                    ([&rows.types[..], &[DataType::Int32]].concat(), [&[rows.types.len()], &order[1..]].concat());
                self.arrange(&rows.then(salt), Layout::new(types, &key, &[SortKey::ascending(order[0])]))
            });
        let types = [input.types, vec![DataType::Int64]].concat();
        let signed = self.flow(Operator::Compare(Compare), sides.into(), types, input.key);
        if copied.is_empty() {
            signed
        } else {
            signed.select(&Vec::from_iter((0..width).chain([width + copied.len()])))
        }
    }

    pub fn top_n(&mut self, input: &Stream, top: Top) -> Stream {
        let input = self.ordered(input, Layout::new(input.types.clone(), top.keys, top.order));
        self.top_n_of(input, top)
    }

    /// The same for rows that are arranged already. They are ranked within the key of that arrangement.
    pub fn top_n_of(&mut self, (rows, filter_project): (ArrangementId, FilterProject), top: Top) -> Stream {
        let Top { keys, order, ranking, limit } = top;
        let columns = filter_project.columns.clone();
        let order = order.iter().map(|&by| SortKey { column: columns[by.column], ..by }).collect();
        let operator = Operator::TopN(TopN { filter_project, order, ranking, limit, winners: None });
        let types = [self.layout(rows).types(), &[DataType::Int64]].concat();
        let shown = [columns, vec![types.len() - 1]].concat();
        Stream { key: Some(keys.to_vec()), ..self.flow(operator, vec![rows], types, None).select(&shown) }
    }

    /// A few of the rows, with all that `top` wants. To be ranked at once, a key's rows would have to lie in one
    /// partition. So they are first spread by the column that `salt` adds, and each share gives its best.
    pub fn shortlist(&mut self, rows: Stream, salt: Transform, top: Top) -> Stream {
        let width = rows.types.len();
        let spread = Stream { types: [&rows.types[..], &[DataType::Int32]].concat(), ..rows.then(salt) };
        self.top_n(&spread, Top { keys: &[top.keys, &[width]].concat(), ..top }).select(&Vec::from_iter(0..width))
    }

    /// Whether they are a relation's rows, or a join's. Groups are taken to be far fewer.
    pub fn may_be_large(&self, rows: &Stream) -> bool {
        rows.branches.iter().map(|(flow, _)| &self.flows[*flow]).any(|flow| match flow.operator {
            Operator::Pass(_) => flow.upstream.is_some() || flow.inputs[0].relation == self.view,
            _ => matches!(flow.operator, Operator::Join(_) | Operator::GroupJoin(_) | Operator::RangeJoin(_)),
        })
    }

    /// However often a view names a relation, it scans it once.
    pub fn scan(&mut self, relation: RelationId, columns: &[usize]) -> Stream {
        let layout = (self.upstream)(relation).layout().clone();
        let (types, key) = (layout.types().to_vec(), Some(layout.key_columns()));
        let is_built_in = [RelationId::UNIT, RelationId::CLOCK].contains(&relation);
        let is_scan = |flow: &Flow| {
            flow.inputs == [rows_of(relation)]
                && matches!(flow.operator, Operator::Pass(_))
                && (is_built_in || flow.upstream.is_some())
        };
        let rows = match self.flows.iter().position(is_scan) {
            Some(index) => Stream { branches: vec![(index, Vec::new())], types, key },
            None => self.flow(Operator::Pass(Vec::new()), vec![rows_of(relation)], types, key),
        };
        rows.select(columns)
    }

    /// The relation of which `rows` are just some rows and columns, if they are, and if no filter among them can fail.
    pub fn filter_project(&mut self, rows: &Stream) -> Option<(RelationId, FilterProject)> {
        let [(flow, transforms)] = &rows.branches[..] else { return None };
        let Flow { operator: Operator::Pass(_), upstream: Some(relation), .. } = self.flows[*flow] else { return None };
        let mut filter_project = FilterProject::clear(self.layout(rows_of(relation)).types().len());
        for transform in transforms {
            match transform {
                Transform::Filter(test) if !test.expr().can_fail() => {
                    filter_project
                        .filters
                        .push(Scalar::from(&test.expr().moved(|column| filter_project.columns[column])));
                }
                Transform::Project(values) => {
                    let column = |value: &Scalar| match value.expr() {
                        Expr::Column(column) => Some(filter_project.columns[*column]),
                        _ => None,
                    };
                    filter_project.columns = values.iter().map(column).collect::<Option<_>>()?;
                }
                _ => return None,
            }
        }
        Some((relation, filter_project))
    }

    pub fn layout(&mut self, id: ArrangementId) -> Arc<Layout> {
        match id.relation {
            view if view == self.view => self.layouts[id.index as usize].clone(),
            other => (self.upstream)(other).layouts[id.index as usize].clone(),
        }
    }

    pub fn next_arrangement(&self) -> ArrangementId {
        ArrangementId { relation: self.view, index: self.layouts.len() as u32 }
    }

    pub fn arrange(&mut self, stream: &Stream, layout: Layout) -> ArrangementId {
        let id = self.next_arrangement();
        self.layouts.push(Arc::new(layout));
        self.feed(stream, id);
        id
    }

    /// Like [`Self::arrange`], unless the view has these rows in this layout already.
    pub fn arrange_once(&mut self, stream: &Stream, layout: Layout) -> ArrangementId {
        let is_same = |(known, id): &&(Stream, ArrangementId)| {
            known.branches == stream.branches && *self.layouts[id.index as usize] == layout
        };
        self.arranged.iter().find(is_same).map(|(_, id)| *id).unwrap_or_else(|| {
            let id = self.arrange(stream, layout);
            self.arranged.push((stream.clone(), id));
            id
        })
    }

    /// Notes the [`Contents`] of an arrangement, if its `rows` are just relations that are joined, filtered and projected.
    pub fn describe(&mut self, id: ArrangementId, rows: &Plan, kept: &[usize], measures: &[Measure]) {
        fn is_simple(plan: &Plan) -> bool {
            matches!(plan, Plan::Scan { .. } | Plan::Filter(..) | Plan::Project(..) | Plan::Join { .. })
                && plan.inputs().into_iter().all(is_simple)
        }
        if is_simple(rows) {
            let (rows, kept, measures) = (rows.clone(), kept.to_vec(), measures.to_vec());
            self.contents.push(Contents { arrangement: id.index, rows, kept, measures });
        }
    }

    /// The rows that a seed gives in place of `stream`. They count as rows of the relation that this would have scanned.
    fn seeded(&mut self, seed: &Seed, stream: &Stream) -> Stream {
        let donor = ArrangementId { relation: seed.donor.0, index: seed.donor.1 };
        let types = self.layout(donor).types().to_vec();
        let rows = self.flow(Operator::Pass(Vec::new()), vec![donor], types, None);
        let (flow, native) = (rows.branches[0].0, stream.branches[0].0);
        self.flows[flow].upstream = self.flows[native].upstream.or(self.plan.upstream().first().copied());
        let measure = |total: &Total| match *total {
            Total::Count(column) => Measure::Count(column),
            Total::Sum(column) => Measure::Sum(column),
            Total::Rows => unreachable!("rows are counted by their weights"),
        };
        let rows = seed.filters.iter().fold(rows, |rows, test| rows.then(Transform::Filter(test.into())));
        rows.project(&seed.values)
            .then(Transform::Measure(seed.kept.clone(), seed.totals.iter().map(measure).collect()))
    }

    /// Sends `stream` to an arrangement, unless that has a seed.
    pub fn feed(&mut self, stream: &Stream, id: ArrangementId) {
        let seeded = self.seeds.iter().find(|seed| seed.arrangement == id.index).map(|seed| self.seeded(seed, stream));
        for (flow, transforms) in &seeded.as_ref().unwrap_or(stream).branches {
            let sink = Sink { transforms: transforms.clone(), target: self.target(id) };
            let flow = if sink.probes().next().is_some() { self.pipeline_for(*flow, &sink) } else { *flow };
            let width = self.layout(self.flows[flow].inputs[0]).types().len();
            let Flow { operator, sinks, .. } = &mut self.flows[flow];
            if let Operator::Pass(read) | Operator::Pipeline(Pipeline { columns: read, .. }) = operator {
                *read = (0..width).filter(|column| read.contains(column) || is_read(transforms, *column)).collect();
            }
            sinks.push(sink);
        }
    }

    fn target(&self, id: ArrangementId) -> Target {
        Target { id, layout: self.layouts[id.index as usize].clone() }
    }

    pub fn flow(
        &mut self,
        operator: Operator,
        inputs: Vec<ArrangementId>,
        types: Vec<DataType>,
        key: Option<Vec<usize>>,
    ) -> Stream {
        let feeds_input = |flow: &&Flow| flow.sinks.iter().any(|sink| inputs.contains(&sink.target.id));
        let stage = self.flows.iter().filter(feeds_input).map(|flow| flow.stage + 1).max().unwrap_or(0);
        let first = inputs[0].relation;
        let index = (first != self.view).then(|| (self.upstream)(first)).and_then(|graph| graph.index.clone());
        let scanned = index.map_or(first, |index| index.on);
        self.flows.push(Flow {
            number: self.flows.len(),
            upstream: (![self.view, RelationId::UNIT, RelationId::CLOCK].contains(&scanned)).then_some(scanned),
            operator,
            inputs,
            sinks: Vec::new(),
            errors: self.target(errors_of(self.view)),
            round: 0,
            stage,
        });
        Stream { branches: vec![(self.flows.len() - 1, Vec::new())], types, key }
    }
}
