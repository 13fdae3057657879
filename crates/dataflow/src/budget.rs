//! How much of one epoch the unfinished views may take on one worker.
//!
//! Slowing a scan does nothing about what live changes cost, and every commit waits for that. So it has a bound. The
//! bound grows with the changes that a view is given, as a bulk load is not the view's fault.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use seamline_core::RelationId;
use seamline_store::Sorted;

use crate::Host;
use crate::meter::{Cost, Meter};

/// A commit may wait for two epochs, and for its upload.
const TIME: Duration = Duration::from_secs(1);
const TIME_FOR_A_CHANGE: Duration = Duration::from_micros(5);
/// A view may fan each change out this many times, on top of its fixed share.
const FAN_OUT: u64 = 4;

/// Takes views' budgets away, even in the midst of an epoch.
#[derive(Clone, Default)]
pub struct Brake(Arc<Mutex<BTreeSet<RelationId>>>);

impl Brake {
    /// Has an unfinished view cut off as soon as it has any work in an epoch.
    pub fn halt(&self, view: RelationId) {
        self.0.lock().insert(view);
    }
}

pub(crate) struct Budget {
    brake: Brake,
    threads: u32,
    bytes: u64,
    pairs: u64,
    is_enforced: bool,
    views: BTreeMap<RelationId, Account>,
}

#[derive(Default)]
struct Account {
    meter: Meter,
    /// The changes from upstream.
    given: Mutex<(u64, u64)>,
}

impl Budget {
    pub fn new(host: &Host, brake: Brake, is_enforced: bool, unfinished: impl Iterator<Item = RelationId>) -> Self {
        Self {
            brake,
            threads: host.threads as u32,
            bytes: host.tuning.output_bytes / 8,
            pairs: host.tuning.max_pairs / 16,
            is_enforced,
            views: unfinished.map(|view| (view, Account::default())).collect(),
        }
    }

    /// None for a view that is ready, which is never cut off.
    pub fn meter(&self, view: RelationId) -> Option<&Meter> {
        Some(&self.views.get(&view)?.meter)
    }

    /// Makes room for changes from upstream.
    pub fn give(&self, view: RelationId, changes: &[Sorted]) {
        let Some(account) = self.views.get(&view) else { return };
        let (rows, bytes) = &mut *account.given.lock();
        *rows += changes.iter().map(|changes| changes.len() as u64).sum::<u64>();
        *bytes += changes.iter().map(|changes| changes.bytes() as u64).sum::<u64>();
    }

    /// Why the view's work has to stop, if it does.
    pub fn overrun(&self, view: RelationId) -> Option<String> {
        let account = self.views.get(&view).filter(|_| self.is_enforced)?;
        let (Cost { time, bytes, pairs }, (given_rows, given_bytes)) = (account.meter.read(), *account.given.lock());
        let (own, all) = (account.excess_time(), self.views.values().map(Account::excess_time).sum::<Duration>());
        let crowds_out = all > TIME * self.threads && own * self.views.len() as u32 >= all;
        if self.brake.0.lock().contains(&view) {
            Some("it was dropped".into())
        } else if pairs > self.pairs + FAN_OUT * given_rows {
            Some(format!("one epoch's changes would make its joins pair {pairs} rows"))
        } else if bytes > self.bytes + FAN_OUT * given_bytes {
            Some(format!("one epoch's changes made it produce over {} MiB of rows on one worker", bytes >> 20))
        } else {
            (own > TIME || crowds_out).then(|| format!("one epoch's changes cost it over {time:.1?} on one worker"))
        }
    }
}

impl Account {
    fn excess_time(&self) -> Duration {
        self.meter.read().time.saturating_sub(TIME_FOR_A_CHANGE.mul_f64(self.given.lock().0 as f64))
    }
}
