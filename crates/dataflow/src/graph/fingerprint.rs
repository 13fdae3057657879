//! A checksum of all that gives a view's state and scan positions their meaning.
//!
//! It covers the order of each arrangement, and what each flow reads and feeds, at which stage. It leaves out what may change
//! under a view: rounds, the types of columns, and the view's own id, which a replacement exchanges.

use std::sync::Arc;

use seamline_core::RelationId;
use seamline_store::{ArrangementId, Layout};
use serde::{Deserialize, Serialize};

/// Two graphs of one view that have the same can take over each other's state and scan positions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fingerprint(u32);

/// What a flow contributes.
pub(super) struct Wiring {
    pub stage: u32,
    /// Each with the columns of its key.
    pub inputs: Vec<(ArrangementId, Vec<usize>)>,
    /// The indices of the view's arrangements that it feeds.
    pub targets: Vec<u32>,
}

impl Fingerprint {
    pub(super) fn of(view: RelationId, layouts: &[Arc<Layout>], flows: &[Wiring]) -> Self {
        let orders =
            Vec::from_iter(layouts.iter().map(|it| (it.key(), it.rest(), it.types().len(), it.is_replicated())));
        let anonymous = |id: &ArrangementId| ((id.relation != view).then_some(id.relation), id.index);
        let flows = Vec::from_iter(flows.iter().map(|Wiring { stage, inputs, targets }| {
            (stage, Vec::from_iter(inputs.iter().map(|(id, key)| (anonymous(id), key))), targets)
        }));
        Self(crc32fast::hash(&postcard::to_stdvec(&(orders, flows)).expect("writing to memory")))
    }
}
