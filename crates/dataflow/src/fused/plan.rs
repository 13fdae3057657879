//! Which flows are fused, and what they then share.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use seamline_core::expr::Expr;
use seamline_core::plan::JoinKind;
use seamline_store::{ArrangementId, Layout, State};

use super::shape::{Lookup, Shape, Source};
use super::values::{InputColumn, Test, ValueId, Values};
use crate::graph::{Flow, Graph};
use crate::operator::{FilterProject, Join, Operator, Pipeline, Probed};
use crate::output::{Measure, Probe, Sink, Transform};
use crate::scalar::Scalar;

/// Two or more flows with one source.
pub(crate) struct Fused {
    /// They are all of one round. A *member* is an index into these.
    pub flows: Vec<Arc<Flow>>,
    pub(super) values: Arc<Values>,
    /// The columns of the source's rows, which rise.
    pub(super) columns: Vec<(InputColumn, ValueId)>,
    /// What makes those rows, unless they are just the first input's.
    pub(super) joins: Option<(Operator, Sink)>,
    /// See [`Shape::side_tests`], for each member.
    pub(super) side_tests: Vec<[Vec<Test>; 2]>,
    pub(super) groups: Vec<Group>,
}

/// The sinks whose targets have the same ordered columns.
pub(super) struct Group {
    pub key: Vec<ValueId>,
    /// Their targets', without any sums.
    pub layout: Arc<Layout>,
    pub sinks: Vec<GroupedSink>,
}

pub(super) struct GroupedSink {
    pub member: usize,
    pub target: ArrangementId,
    pub tests: Vec<Test>,
    pub measures: Vec<Measure>,
}

impl Fused {
    /// Fuses the flows of some ready views, as far as they share their sources.
    pub fn plan(graphs: &[Arc<Graph>], state: &State) -> Vec<Arc<Self>> {
        let (mut values, mut by_input) = (Values::default(), BTreeMap::<_, Vec<Vec<(&Arc<Flow>, Shape)>>>::new());
        for (flow, graph) in graphs.iter().flat_map(|graph| graph.flows.iter().map(move |flow| (flow, graph))) {
            let Some(shape) = Shape::of(flow, graph, state, &mut values) else { continue };
            let sources = by_input.entry((flow.round, flow.inputs[0])).or_default();
            match sources.iter_mut().find(|members| members[0].1.source == shape.source) {
                Some(members) => members.push((flow, shape)),
                None => sources.push(vec![(flow, shape)]),
            }
        }
        let (values, shared) = (Arc::new(values), by_input.into_values().flatten().filter(|it| it.len() > 1));
        shared.map(|members| Arc::new(Self::new(members, &values, state))).collect()
    }

    fn new(members: Vec<(&Arc<Flow>, Shape)>, values: &Arc<Values>, state: &State) -> Self {
        let (mut by_key, mut read) = (BTreeMap::<_, Vec<Group>>::new(), Vec::new());
        for (member, (_, shape)) in members.iter().enumerate() {
            for sink in &shape.sinks {
                read.extend(sink.tests.iter().map(Test::value).chain(sink.measures.iter().map(|it| it.column())));
                read.extend(&sink.key);
                let (groups, layout) = (by_key.entry(&sink.key).or_default(), sink.target.layout.without_sums());
                let place = groups.iter().position(|group| *group.layout == layout).unwrap_or_else(|| {
                    groups.push(Group { key: sink.key.clone(), layout: Arc::new(layout), sinks: Vec::new() });
                    groups.len() - 1
                });
                let (tests, measures) = (sink.tests.clone(), sink.measures.clone());
                groups[place].sinks.push(GroupedSink { member, target: sink.target.id, tests, measures });
            }
        }
        let read = values.with_arguments(read).into_iter();
        let columns = Vec::from_iter(BTreeMap::from_iter(read.filter_map(|it| Some((values.as_column(it)?, it)))));
        let (first, wanted) = (members[0].0, Vec::from_iter(columns.iter().map(|(column, _)| *column)));
        let joins = match &members[0].1.source {
            Source::Scan(_, lookups) if lookups.is_empty() => None,
            Source::Scan(input, lookups) => {
                Some(broadcast_joins(first, state.trace(*input).layout().types().len(), lookups, &wanted))
            }
            Source::Join(_) => Some((inner_join(&wanted), Vec::new())),
        };
        Self {
            groups: by_key.into_values().flatten().collect(),
            joins: joins.map(|(operator, transforms)| (operator, Sink { transforms, target: first.errors.clone() })),
            flows: members.iter().map(|(flow, _)| Arc::clone(flow)).collect(),
            side_tests: members.into_iter().map(|(_, shape)| shape.side_tests).collect(),
            values: values.clone(),
            columns,
        }
    }
}

fn columns_of(input: usize, columns: &[InputColumn]) -> impl Iterator<Item = usize> {
    columns.iter().filter(move |it| it.input == input).map(|it| it.column)
}

/// The join of two whole inputs, with the columns that are `wanted`.
fn inner_join(wanted: &[InputColumn]) -> Operator {
    let side = |input| FilterProject { filters: Vec::new(), columns: columns_of(input, wanted).collect() };
    let filter_projects = [0, 1].map(side);
    Operator::Join(Join { kind: JoinKind::Inner, filter_projects, condition: None, is_selective: false })
}

/// The same for the `lookups` of a flow whose first input has this `width`.
fn broadcast_joins(
    flow: &Flow,
    width: usize,
    lookups: &[Lookup],
    wanted: &[InputColumn],
) -> (Operator, Vec<Transform>) {
    let mut starts = vec![0, width];
    lookups.iter().for_each(|lookup| starts.push(starts[starts.len() - 1] + lookup.width()));
    let place = |it: &InputColumn| starts[it.input] + it.column;
    let scalars = |columns: &[InputColumn]| columns.iter().map(|it| Scalar::from(&Expr::Column(place(it)))).collect();
    let (mut read, mut probes, mut transforms) = (BTreeSet::from_iter(columns_of(0, wanted)), Vec::new(), Vec::new());
    for (input, &Lookup { kind, ref key, .. }) in (1..).zip(lookups) {
        read.extend(columns_of(0, key));
        let (id, scanned_key) = (input as _, key.iter().all(|it| it.input == 0).then(|| scalars(key)));
        probes.push(Probed { id, key: scanned_key, kind, is_test_of_existence: kind == JoinKind::Mark });
        let (right, key, width) = (flow.inputs[input], key.iter().map(place).collect(), starts[input]);
        transforms.push(Transform::Probe(Probe { id, right, kind, key, width, ranges: None, condition: None }));
    }
    transforms.push(Transform::Project(scalars(wanted)));
    (Operator::Pipeline(Pipeline { columns: read.into_iter().collect(), probes, ..Pipeline::default() }), transforms)
}
