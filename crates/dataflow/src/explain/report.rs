//! A view's figures, as the text beside its operators.

use std::time::Duration;

use bytesize::ByteSize;

use crate::host::spending::{FlowNumber, FlowWork, Work};
use crate::profile::{Profile, Size};

pub(super) struct Report {
    pub profile: Profile,
    /// The time to ready, if the figures are estimates.
    pub ready: Option<Duration>,
}

impl Report {
    pub fn of_flow(&self, flow: FlowNumber) -> String {
        let FlowWork { backfill, maintenance } = self.profile.flows.get(&flow).copied().unwrap_or_default();
        let measured = |Work { rows, time, bytes }| format!("rows={rows} cpu={time:.1?} output={}", ByteSize(bytes));
        match self.ready {
            Some(_) => format!("  (rows={} cpu={:.1?})", backfill.rows, backfill.time),
            None => format!("  (backfill: {}; maintenance: {})", measured(backfill), measured(maintenance)),
        }
    }

    /// The size of the whole arrangement, whichever flows feed it.
    pub fn of_arrangement(&self, index: u32) -> String {
        let Size { rows, bytes } = self.profile.arrangements.get(&index).copied().unwrap_or_default();
        format!("  (rows={rows} size={})", ByteSize(bytes))
    }

    pub fn summary(&self) -> String {
        let sizes = &self.profile.arrangements;
        let result = sizes.get(&0).copied().unwrap_or_default();
        let state = sizes.range(1..).fold(0, |sum: u64, (_, size)| sum.saturating_add(size.bytes));
        let kept = format!("a result of {} and {} of state", ByteSize(result.bytes), ByteSize(state));
        let mut work = FlowWork::default();
        match self.ready {
            Some(ready) => format!("estimated: {kept}; ready in {ready:.1?} on an idle cluster"),
            None => {
                self.profile.flows.values().for_each(|&flow| work += flow);
                let [backfill, maintenance] = [work.backfill.time, work.maintenance.time];
                format!("measured: {kept}; cpu={backfill:.1?} in backfills and {maintenance:.1?} in maintenance")
            }
        }
    }
}
