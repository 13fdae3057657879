//! The processor time that each view has taken on this worker. It is added up here, and sent only when somebody looks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use seamline_core::RelationId;
use seamline_core::cluster::Spent;
use tokio::time::Instant;

use crate::Host;
use crate::host::meter::Meter;

/// How far back "lately" reaches: time spent this long ago counts for a third.
const LATELY: Duration = Duration::from_secs(5);

/// Each view's account in one generation. Clones share them.
#[derive(Clone, Default)]
pub struct Spending(Arc<Mutex<BTreeMap<RelationId, (Spent, Instant)>>>);

impl Spending {
    /// The accounts as they are now.
    pub fn read(&self) -> BTreeMap<RelationId, Spent> {
        let now = Instant::now();
        self.0.lock().iter().map(|(&view, &(spent, at))| (view, aged(spent, now - at))).collect()
    }

    pub(crate) fn add(&self, view: RelationId, time: Duration) {
        let (now, mut accounts) = (Instant::now(), self.0.lock());
        let (spent, at) = accounts.entry(view).or_insert((Spent::default(), now));
        (*spent, *at) = (aged(*spent, now - *at), now);
        *spent += Spent { total: time, cores: time.div_duration_f64(LATELY) };
    }

    /// Does `work` on a view's account.
    pub(crate) async fn charge<T>(&self, host: &Host, view: RelationId, work: impl Future<Output = T>) -> T {
        let meter = Meter::default();
        let outcome = meter.count(host, work).await;
        self.add(view, meter.read().time);
        outcome
    }

    pub(crate) fn forget(&self, view: RelationId) {
        self.0.lock().remove(&view);
    }
}

fn aged(spent: Spent, by: Duration) -> Spent {
    Spent { cores: spent.cores * (-by.div_duration_f64(LATELY)).exp(), ..spent }
}
