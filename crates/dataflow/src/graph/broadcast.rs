//! Lowering a broadcast join. It starts no flow of its own: it is one more transform of its left input's scan.
//!
//! That scan must wait for the right input, though, and is run again when the right input changes. So when such rows
//! reach an arrangement, their sink goes to a [`Pipeline`] flow, which has the replicated arrangements as inputs.

use arrow::datatypes::DataType;
use seamline_core::expr::Expr;
use seamline_core::plan::{JoinKind, Plan};
use seamline_store::{ArrangementId, Layout};

use super::lower::{Lowering, Stream};
use crate::operator::{Operator, Pipeline, Probed};
use crate::output::{Probe, ProbeId, Sink, Transform};
use crate::scalar::Scalar;

impl Lowering<'_> {
    pub(super) fn broadcast_join(
        &mut self,
        [left, right]: [&Plan; 2],
        kind: JoinKind,
        on: &[(usize, usize)],
        ranges: Option<[[usize; 2]; 2]>,
        condition: Option<&Expr>,
    ) -> Stream {
        let (left_key, right_key): (Vec<_>, Vec<_>) = on.iter().copied().unzip();
        let (mut rows, right) = (self.scannable(left), self.replicate(right, right_key));
        let width = rows.types.len();
        match kind {
            JoinKind::Mark => rows.types.push(DataType::Boolean),
            _ => rows.types.extend_from_slice(self.layout(right).types()),
        }
        for (_, transforms) in &mut rows.branches {
            let (id, key, condition) = (self.probe_count, left_key.clone(), condition.map(Scalar::from));
            transforms.push(Transform::Probe(Probe { id, right, kind, key, width, ranges, condition }));
            self.probe_count += 1;
        }
        rows
    }

    /// The rows of `plan`, from scans. Those that come from another operator are stored first.
    fn scannable(&mut self, plan: &Plan) -> Stream {
        let mut rows = self.lower(plan);
        let is_computed = |(flow, _): &mut (usize, _)| !matches!(self.flows[*flow].operator, Operator::Pass(_));
        let computed = Stream { branches: rows.branches.extract_if(.., is_computed).collect(), ..rows.clone() };
        if !computed.branches.is_empty() {
            let columns = Vec::from_iter(0..rows.types.len());
            // By that key they mostly come in order already, and stay on their worker.
            let key = rows.key.as_ref().filter(|key| !key.is_empty()).unwrap_or(&columns);
            let stored = self.arrange_once(&computed, Layout::new(rows.types.clone(), key, &[]));
            rows.branches.extend(self.flow(Operator::Pass(columns), vec![stored], computed.types, None).branches);
        }
        rows
    }

    /// The rows of `plan` on every worker, by `key`. Joins that need the same rows share them.
    fn replicate(&mut self, plan: &Plan, key: Vec<usize>) -> ArrangementId {
        if let Some((.., id)) = self.replicated.iter().find(|(known, known_key, _)| known == plan && *known_key == key)
        {
            return *id;
        }
        let rows = self.lower(plan).then(Transform::NotNull(key.clone()));
        let id = self.arrange(&rows, Layout::new(rows.types.clone(), &key, &[]).replicated());
        self.replicated.push((plan.clone(), key, id));
        id
    }

    /// The flow for a sink of the scan `flow` that has probes. Sinks of one stage share one scan, but for refills.
    pub(super) fn pipeline_for(&mut self, flow: usize, sink: &Sink) -> usize {
        let scanned = self.flows[flow].inputs[0];
        let inputs = Vec::from_iter([scanned].into_iter().chain(sink.probes().map(|probe| probe.right)));
        let is_refill = self.exhausted.contains(&inputs[1]);
        let operator = Operator::Pipeline(Pipeline { is_refill, ..Pipeline::default() });
        self.flow(operator, inputs, Vec::new(), None);
        let mut new = self.flows.pop().expect("just added");
        let known = self.flows.iter().position(|it| {
            matches!(it.operator, Operator::Pipeline(Pipeline { is_refill: false, .. }))
                && (it.inputs[0], it.stage) == (scanned, new.stage)
        });
        let index = known.filter(|_| !is_refill).unwrap_or_else(|| {
            new.inputs.truncate(1);
            self.flows.push(new);
            self.flows.len() - 1
        });
        let flow = &mut self.flows[index];
        let Operator::Pipeline(pipeline) = &mut flow.operator else { unreachable!("found or made above") };
        pipeline.semi_joins.push(first_semi_join(&sink.transforms));
        for (place, transform) in sink.transforms.iter().enumerate() {
            if let Transform::Probe(probe) = transform
                && pipeline.probes.iter().all(|known| known.id != probe.id)
            {
                let key = probe.key.iter().map(|&column| origin(&sink.transforms[..place], Expr::Column(column)));
                let key = key.map(|value| Some(Scalar::from(&value?))).collect();
                let is_test_of_existence =
                    probe.kind == JoinKind::Mark && probe.condition.is_none() && probe.ranges.is_none();
                pipeline.probes.push(Probed { id: probe.id, key, kind: probe.kind, is_test_of_existence });
                flow.inputs.push(probe.right);
            }
        }
        index
    }
}

/// The first probe that drops the rows without a match, unless something before it can fail.
fn first_semi_join(transforms: &[Transform]) -> Option<ProbeId> {
    match transforms {
        [Transform::Probe(probe), ..] if probe.kind == JoinKind::Inner => Some(probe.id),
        [Transform::Probe(probe), Transform::Filter(test), ..]
            if probe.kind == JoinKind::Mark && *test.expr() == Expr::Column(probe.width) =>
        {
            Some(probe.id)
        }
        [first, rest @ ..] if !first.can_fail() => first_semi_join(rest),
        _ => None,
    }
}

/// `value`, which reads the rows that `transforms` give, in terms of the rows that they take. `None` if it needs a
/// column that a join or an unnest adds, can fail, or is one call of another.
fn origin(transforms: &[Transform], value: Expr) -> Option<Expr> {
    transforms.iter().try_rfold(value, |value, transform| match (transform, &value) {
        (Transform::Filter(_) | Transform::NotNull(_), _) => Some(value),
        (Transform::Probe(probe), _) => value.columns().iter().all(|&column| column < probe.width).then_some(value),
        (Transform::Project(values), Expr::Column(column)) => {
            Some(values[*column].expr().clone()).filter(|value| !value.can_fail())
        }
        (Transform::Project(values), Expr::Call { arguments, .. }) => {
            let is_plain = arguments.iter().all(|&column| matches!(values[column].expr(), Expr::Column(_)));
            is_plain.then(|| value.moved(|column| values[column].expr().columns()[0]))
        }
        _ => None,
    })
}
