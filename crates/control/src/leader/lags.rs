//! What workers have last said of the lag of sources and sinks.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::cluster::Lag;
use seamline_core::{RelationId, WorkerIndex};

/// Each report, with the leader's time when it came.
#[derive(Default)]
pub(crate) struct LagReports(BTreeMap<(RelationId, WorkerIndex), (Duration, Lag)>);

impl LagReports {
    pub fn hear(&mut self, now: Duration, relation: RelationId, worker: WorkerIndex, lag: Option<Lag>) {
        match lag {
            Some(lag) => self.0.insert((relation, worker), (now, lag)),
            None => self.0.remove(&(relation, worker)),
        };
    }

    /// A connector that is stuck says nothing, so a report ages.
    pub fn at(&self, now: Duration) -> BTreeMap<RelationId, Lag> {
        let mut lags = BTreeMap::<_, Lag>::new();
        for (&(relation, _), &(heard, lag)) in &self.0 {
            lags.entry(relation)
                .or_default()
                .add(Lag { age: lag.age.saturating_add(now.saturating_sub(heard)), ..lag });
        }
        lags
    }
}
