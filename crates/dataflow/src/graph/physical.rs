//! A view's graph as it is stored in the catalog, and how that is *linked*: made to run amid the relations as they are now.
//!
//! Linking keeps the numbers of all arrangements and flows, and all operators. It renews only what may change under a view: its
//! own id, which a replacement exchanges; its flows' rounds; and the types of columns that it copies into an index without using them.

use std::collections::BTreeSet;
use std::sync::Arc;

use seamline_core::RelationId;
use seamline_core::catalog::{PhysicalPlan, View};
use seamline_core::expr::Compiler;
use seamline_core::index::{Index, IndexCandidate, Supply};
use seamline_core::semantics::versioned;
use seamline_store::format::tagged;
use seamline_store::{ArrangementId, Layout};
use serde::{Deserialize, Serialize};

use super::lower::{index_layout, round_after};
use super::{Finalizer, Fingerprint, Flow, Graph};
use crate::operator::TopN;
use crate::output::{Target, Transform};

#[derive(Serialize, Deserialize)]
struct StoredGraph {
    /// The id that the view had.
    view: RelationId,
    layouts: Vec<Arc<Layout>>,
    flows: Vec<Arc<Flow>>,
    index_candidates: Vec<(IndexCandidate, u32)>,
    fingerprint: Fingerprint,
}

impl Graph {
    /// Itself as the stored plan of the `view` with this `id`.
    pub(super) fn to_physical(&self, id: RelationId, view: &View, compiler: &dyn Compiler) -> PhysicalPlan {
        let mut parts = BTreeSet::from_iter(self.flows.iter().flat_map(|flow| flow.parts()));
        let of_seeds = view.seeds.iter().flat_map(|seed| seed.filters.iter().chain(&seed.values));
        parts.extend(view.plan.expressions().into_iter().chain(of_seeds).flat_map(|expr| compiler.parts(expr)));
        // Each sink repeats the expressions and the layout on its way, so this saves most of it.
        let graph = zstd::bulk::compress(&self.encode(id), zstd::DEFAULT_COMPRESSION_LEVEL).expect("writing to memory");
        PhysicalPlan {
            rows: tagged::encode(self.layout(), Vec::new()).into(),
            finalizer: self.finalizer.as_ref().map(|it| tagged::encode(it, Vec::new()).into_boxed_slice().into()),
            graph: graph.into_boxed_slice().into(),
            parts: parts.iter().map(|part| versioned(part)).collect(),
        }
    }

    /// All of it that is stored. Two graphs of the `view` are the same if these bytes are.
    pub(super) fn encode(&self, view: RelationId) -> Vec<u8> {
        let unmeasured = |(candidate, id): &(IndexCandidate, ArrangementId)| {
            (IndexCandidate { fraction: None, ..candidate.clone() }, id.index)
        };
        let (layouts, flows, fingerprint) = (self.layouts.clone(), self.flows.clone(), self.fingerprint);
        let index_candidates = self.index_candidates.iter().map(unmeasured).collect();
        tagged::encode(&StoredGraph { view, layouts, flows, index_candidates, fingerprint }, Vec::new())
    }
}

/// The layout that a view's rows had when its `plan` was stored.
pub(super) fn rows_layout(plan: &PhysicalPlan) -> Layout {
    tagged::decode(&plan.rows).expect("a layout of a released format")
}

pub(super) fn finalizer(plan: &PhysicalPlan) -> Option<Arc<Finalizer>> {
    plan.finalizer.as_ref().map(|bytes| tagged::decode(bytes).expect("a finalizer of a released format"))
}

/// The layout of an `index` on rows in this layout.
pub(super) fn layout_on(rows: &Layout, index: &Index) -> Layout {
    index_layout(index.columns().into_iter().map(|column| rows.types()[column].clone()).collect(), index)
}

/// The graph that the stored `plan` of a `view` describes.
pub(super) fn link(
    id: RelationId,
    view: &View,
    plan: &PhysicalPlan,
    upstream: &mut dyn FnMut(RelationId) -> Arc<Graph>,
) -> Graph {
    let bytes = zstd::decode_all(&plan.graph[..]).expect("a plan that has passed its checksum");
    let stored: StoredGraph = tagged::decode(&bytes).expect("a plan of a released format");
    let own_indexes = stored.index_candidates.iter().filter_map(|(candidate, place)| match &candidate.supply {
        Supply::Own(index) => Some((index, *place)),
        _ => None,
    });
    let mut layouts = stored.layouts;
    for (index, place) in view.index.iter().map(|index| (index, 0)).chain(own_indexes) {
        layouts[place as usize] = Arc::new(layout_on(upstream(index.on).layout(), index));
    }

    let rename = |it: &mut ArrangementId| it.relation = if it.relation == stored.view { id } else { it.relation };
    let retarget = |target: &mut Target| {
        (target.id.relation, target.layout) = (id, layouts[target.id.index as usize].clone());
    };
    let mut flows = Vec::new();
    for flow in stored.flows {
        let mut flow = Arc::into_inner(flow).expect("just decoded");
        flow.inputs.iter_mut().for_each(rename);
        if let Some(TopN { winners: Some(winners), .. }) = flow.operator.top_n_mut() {
            rename(&mut winners.id);
        }
        retarget(&mut flow.errors);
        for sink in &mut flow.sinks {
            retarget(&mut sink.target);
            for transform in &mut sink.transforms {
                if let Transform::Probe(probe) = transform {
                    rename(&mut probe.right);
                }
            }
        }
        flow.round = round_after(&flow.inputs, (id, &flows), upstream);
        flows.push(Arc::new(flow));
    }
    let placed = |(candidate, index)| (candidate, ArrangementId { relation: id, index });
    Graph {
        layouts,
        flows,
        index: view.index.clone(),
        index_candidates: stored.index_candidates.into_iter().map(placed).collect(),
        contents: Vec::new(),
        truncatable: Vec::new(),
        saltable: Vec::new(),
        fingerprint: stored.fingerprint,
        finalizer: finalizer(plan),
        dependencies: BTreeSet::new(),
    }
}

impl Flow {
    /// The stored names of its operator and transforms, for [`seamline_core::semantics`].
    fn parts(&self) -> impl Iterator<Item = String> {
        let transforms = self.sinks.iter().flat_map(|sink| &sink.transforms);
        let transforms = transforms.map(|transform| format!("transform {}", tagged::variant_name(transform)));
        transforms.chain([format!("operator {}", tagged::variant_name(&self.operator))])
    }
}
