//! The figures beside a view's operators: how much work each does, and how much each arrangement holds.

use std::collections::BTreeMap;

use seamline_core::{Extent, RelationId, Result};
use serde::{Deserialize, Serialize};

use crate::Host;
use crate::graph::pending_of;
use crate::host::spending::{FlowNumber, FlowWork};

/// One view's figures, measured or estimated.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Profile {
    pub flows: BTreeMap<FlowNumber, FlowWork>,
    /// By their index within the view. Pending totals count among its rows.
    pub arrangements: BTreeMap<u32, Size>,
}

/// What an arrangement holds in the store.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Size {
    pub rows: u64,
    pub bytes: u64,
}

impl Profile {
    /// This worker's part of a view's figures. The sizes are those in its `manifest`.
    pub async fn of_worker(host: &Host, view: RelationId, manifest: Extent) -> Result<Self> {
        let manifest = host.store.manifest(manifest).await?;
        let own = manifest.sizes().filter(|(id, ..)| id.relation == view);
        let mut profile = Self { flows: host.spending.of_flows(view), ..Self::default() };
        for (id, rows, bytes) in own {
            let index = if id == pending_of(view) { 0 } else { id.index };
            profile.grow(index, Size { rows, bytes });
        }
        Ok(profile)
    }

    pub fn add(&mut self, other: Self) {
        other.flows.into_iter().for_each(|(flow, work)| *self.flows.entry(flow).or_default() += work);
        other.arrangements.into_iter().for_each(|(index, size)| self.grow(index, size));
    }

    fn grow(&mut self, index: u32, Size { rows, bytes }: Size) {
        let sum = self.arrangements.entry(index).or_default();
        *sum = Size { rows: sum.rows + rows, bytes: sum.bytes + bytes };
    }
}
