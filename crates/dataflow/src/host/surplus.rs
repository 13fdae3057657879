//! The bound on what the flows yield in one epoch.
//!
//! An epoch's writes are bounded, but one row may join with millions, or move all the rows of a window. An epoch can't be
//! cut short or spread out, so one that would exhaust memory is given up, and the view to blame is built anew.
//!
//! A bulk load is not the views' fault. So what counts is each flow's *surplus*, which is what it yields beyond a few times
//! the changes that it was given.

use std::sync::atomic::{AtomicU64, Ordering};

use seamline_core::{Result, SqlState};

use crate::Host;
use crate::host::meter::{Cost, Meter};

/// Changes may always yield this many times their own size.
pub(crate) const FAN_OUT: u64 = 4;
/// A flow with less than this part of the bound is not to blame, even if it is the one to cross it.
const BLAMELESS: u64 = 64;

/// That of all flows, in bytes.
#[derive(Default)]
pub(crate) struct Surplus(AtomicU64);

impl Surplus {
    /// Runs a flow's `work`, whose output `meter` is told of, unless it yields too much: that fails with `REFUSED`.
    pub async fn bound<T>(
        &self,
        host: &Host,
        meter: &Meter,
        given_bytes: u64,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (most, counted) = (host.tuning.output_bytes / 4, AtomicU64::new(0));
        let overrun = |Cost { bytes, .. }| {
            let own = bytes.saturating_sub(FAN_OUT * given_bytes);
            let growth = own.wrapping_sub(counted.swap(own, Ordering::Relaxed));
            let all = self.0.fetch_add(growth, Ordering::Relaxed).wrapping_add(growth);
            (all > most && own > most / BLAMELESS).then(|| {
                SqlState::REFUSED.error(format!(
                    "one epoch's changes would yield over {} MiB of its rows. Filter or aggregate before the join, or \
                     give the window smaller partitions",
                    own >> 20
                ))
            })
        };
        meter.run(host, work, overrun).await?.0
    }
}
