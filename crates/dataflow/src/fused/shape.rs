//! A flow in normal form: a source of rows, and for each sink some tests and some values of those rows.
//!
//! Filters commute with projections and with joins, so all of them can be put after the source, which other flows may then share.
//! An expression thus meets more rows than in its own flow, and never fewer. So if none fails here, none would have failed there.

use seamline_core::plan::JoinKind;
use seamline_store::{ArrangementId, State};

use super::values::{InputColumn, Test, ValueId, Values};
use crate::graph::{Flow, Graph};
use crate::operator::{Join, Operator};
use crate::output::{Measure, Sink, Target, Transform};

/// Where a flow's rows come from, before any filter.
#[derive(PartialEq)]
pub(super) enum Source<'a> {
    /// An arrangement, through any number of broadcast joins.
    Scan(ArrangementId, Vec<Lookup<'a>>),
    /// The inner join of two arrangements.
    Join([ArrangementId; 2]),
}

/// A broadcast join. Each view has its own replicated arrangement, but two that are fed alike have the same rows.
#[derive(PartialEq)]
pub(super) struct Lookup<'a> {
    pub kind: JoinKind,
    pub key: Vec<InputColumn>,
    fed_from: ArrangementId,
    fed_through: &'a [Transform],
    pub layout: &'a seamline_store::Layout,
}

pub(super) struct Shape<'a> {
    pub source: Source<'a>,
    /// For each side of a [`Source::Join`], the tests that all sinks have of its columns alone.
    pub side_tests: [Vec<Test>; 2],
    pub sinks: Vec<SinkShape<'a>>,
}

pub(super) struct SinkShape<'a> {
    pub tests: Vec<Test>,
    /// Its target's ordered columns.
    pub key: Vec<ValueId>,
    /// Its target's sums, each over a value in the place of a column.
    pub measures: Vec<Measure>,
    pub target: &'a Target,
}

impl<'a> Shape<'a> {
    /// That of one of `graph`'s flows, if it has one.
    pub fn of(flow: &'a Flow, graph: &'a Graph, state: &State, values: &mut Values) -> Option<Self> {
        let layout = |input: usize| state.trace(flow.inputs[input]).layout().clone();
        let (mut row, mut side_tests, mut tests) = (Vec::new(), [Vec::new(), Vec::new()], Vec::new());
        match &flow.operator {
            _ if flow.inputs[0].relation == flow.view() => return None,
            Operator::Pass(_) | Operator::Pipeline(_) => {
                row.extend((0..layout(0).types().len()).map(|column| values.column(0, column)));
            }
            Operator::Join(Join { kind: JoinKind::Inner, filter_projects, condition, .. }) => {
                for (input, seen) in filter_projects.iter().enumerate() {
                    let width = Some(layout(input)).filter(|it| it.first_sum() == it.types().len())?.types().len();
                    let all = Vec::from_iter((0..width).map(|column| values.column(input, column)));
                    side_tests[input].extend(seen.filters.iter().map(|test| Test::True(values.of(test, &all))));
                    row.extend(seen.columns.iter().map(|&column| all[column]));
                }
                tests = side_tests.concat();
                tests.extend(condition.iter().map(|test| Test::True(values.of(test, &row))));
            }
            _ => return None,
        }
        let (mut source, mut sinks) = (None, Vec::new());
        for sink in &flow.sinks {
            let (shape, lookups) = SinkShape::of(sink, (row.clone(), tests.clone()), graph, values)?;
            let own = match flow.operator {
                Operator::Join(_) => Source::Join([flow.inputs[0], flow.inputs[1]]),
                _ if !sink.probes().map(|probe| &probe.right).eq(&flow.inputs[1..]) => return None,
                _ => Source::Scan(flow.inputs[0], lookups),
            };
            source = Some(own).filter(|own| source.as_ref().is_none_or(|first| first == own));
            source.as_ref()?;
            sinks.push(shape);
        }
        Some(Self { source: source?, side_tests, sinks })
    }
}

impl<'a> SinkShape<'a> {
    /// That of a sink whose operator gives a `row` that has passed some `tests`; and its broadcast joins.
    fn of(
        sink: &'a Sink,
        (mut row, mut tests): (Vec<ValueId>, Vec<Test>),
        graph: &'a Graph,
        values: &mut Values,
    ) -> Option<(Self, Vec<Lookup<'a>>)> {
        let (mut lookups, mut measures, mut fallible, mut can_fail) = (Vec::new(), Vec::new(), Vec::new(), false);
        for (place, transform) in sink.transforms.iter().enumerate() {
            match transform {
                Transform::Project(scalars) => {
                    row = scalars.iter().map(|scalar| values.of(scalar, &row)).collect();
                    fallible.extend(scalars.iter().zip(&row).filter(|it| it.0.expr().can_fail()).map(|it| *it.1));
                }
                // Other values are computed only for the rows that pass all tests.
                Transform::Filter(_) | Transform::NotNull(_) if !fallible.is_empty() => return None,
                Transform::Filter(test) => tests.push(Test::True(values.of(test, &row))),
                Transform::NotNull(columns) => tests.extend(columns.iter().map(|&column| Test::NotNull(row[column]))),
                Transform::Measure(kept, sums) if place + 1 == sink.transforms.len() => {
                    measures = sums.iter().map(|measure| measure.over(row[measure.column()])).collect();
                    row = kept.iter().map(|&column| row[column]).collect();
                }
                Transform::Probe(probe) if probe.condition.is_none() && probe.ranges.is_none() && !can_fail => {
                    let key = probe.key.iter().map(|&column| values.as_column(row[column])).collect::<Option<_>>()?;
                    let lookup = Lookup::of(probe.kind, key, probe.right, graph)?;
                    row.extend((0..lookup.width()).map(|column| values.column(lookups.len() + 1, column)));
                    lookups.push(lookup);
                }
                _ => return None,
            }
            can_fail |= transform.can_fail();
        }
        let computed =
            values.with_arguments(row.iter().copied().chain(measures.iter().map(|it| it.column())).collect());
        (row.len() == sink.target.layout.first_sum() && fallible.iter().all(|value| computed.contains(value)))
            .then_some((Self { tests, key: row, measures, target: &sink.target }, lookups))
    }
}

impl<'a> Lookup<'a> {
    /// One in the arrangement `right`, if that is fed by a scan of another relation and by nothing else.
    fn of(kind: JoinKind, key: Vec<InputColumn>, right: ArrangementId, graph: &'a Graph) -> Option<Self> {
        let sinks = graph.flows.iter().flat_map(|flow| flow.sinks.iter().map(move |sink| (flow, sink)));
        let [(flow, sink)] = Vec::from_iter(sinks.filter(|(_, sink)| sink.target.id == right))[..] else { return None };
        let (fed_from, fed_through, layout) = (flow.inputs[0], &sink.transforms[..], &*sink.target.layout);
        (matches!(flow.operator, Operator::Pass(_)) && fed_from.relation != flow.view()).then_some(Self {
            kind,
            key,
            fed_from,
            fed_through,
            layout,
        })
    }

    /// How many columns it adds to a row.
    pub fn width(&self) -> usize {
        if self.kind == JoinKind::Mark { 1 } else { self.layout.types().len() }
    }
}
