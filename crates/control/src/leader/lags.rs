//! The lag of sources and sinks, from what workers have last said of it.
//!
//! A connector knows no lag when it starts, until it has worked off the backlog that it began with. One that falls ever further
//! behind may take any time for that. But what has been committed stays so, and the last known lag, as it ages, remains a bound.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::cluster::Lag;
use seamline_core::{Catalog, RelationId, WorkerIndex};

/// It outlasts generations. All times are the leader's.
#[derive(Default)]
pub(crate) struct LagReports {
    /// This generation's reports, each with the time when it came.
    reports: BTreeMap<(RelationId, WorkerIndex), (Duration, Lag)>,
    /// For each sink and each readable source: the time of the last commit at which its lag was known, and that lag.
    /// If it never was, the time of the first.
    last_known: BTreeMap<RelationId, (Duration, Option<Duration>)>,
}

impl LagReports {
    pub fn hear(&mut self, now: Duration, relation: RelationId, worker: WorkerIndex, lag: Option<Lag>) {
        match lag {
            Some(lag) => self.reports.insert((relation, worker), (now, lag)),
            None => self.reports.remove(&(relation, worker)),
        };
    }

    pub fn end_generation(&mut self) {
        self.reports.clear();
    }

    /// Notes the lags at a commit with this `catalog`.
    pub fn committed(&mut self, now: Duration, catalog: &Catalog) {
        let reported = self.reported(now);
        let lagging = catalog.iter().filter(|(_, it)| it.sink.is_some() || it.source.is_some() && it.is_ready());
        let last_known = lagging.map(|(id, _)| match reported.get(&id).and_then(Lag::known_age) {
            Some(age) => (id, (now, Some(age))),
            None => (id, self.last_known.get(&id).copied().unwrap_or((now, None))),
        });
        self.last_known = last_known.collect();
    }

    /// The lags that workers have reported. Where one of them knows no bound, the last known lag is the bound, if there is any.
    pub fn at(&self, now: Duration) -> BTreeMap<RelationId, Lag> {
        let mut lags = self.reported(now);
        for (id, lag) in lags.iter_mut().filter(|(_, lag)| lag.known_age().is_none()) {
            if let Some(&(then, Some(age))) = self.last_known.get(id) {
                lag.age = age + now.saturating_sub(then);
            }
        }
        lags
    }

    /// See [`seamline_core::cluster::Status::behind_for`].
    pub fn behind_for(&self, now: Duration) -> BTreeMap<RelationId, Duration> {
        let reported = self.reported(now);
        let behind_for = |(&id, &(then, age)): (_, &(_, Option<Duration>))| {
            let aged = age.unwrap_or_default() + now.saturating_sub(then);
            (id, reported.get(&id).and_then(Lag::known_age).unwrap_or(aged))
        };
        self.last_known.iter().map(behind_for).collect()
    }

    /// A connector that is stuck says nothing, so a report ages.
    fn reported(&self, now: Duration) -> BTreeMap<RelationId, Lag> {
        let mut lags = BTreeMap::<_, Lag>::new();
        for (&(relation, _), &(heard, lag)) in &self.reports {
            lags.entry(relation)
                .or_default()
                .add(Lag { age: lag.age.saturating_add(now.saturating_sub(heard)), ..lag });
        }
        lags
    }
}
