//! A limit on how fast scans go, as a token bucket that the barriers' clock fills. It holds rows for one worker's share of a
//! view's rate limit.

use std::time::SystemTime;

/// Unused allowance is saved up for no longer than this, so a stall isn't followed by a burst.
const SAVED_SECONDS: f64 = 0.5;

#[derive(Default)]
pub(crate) struct RateLimiter {
    /// For each second, if there is a limit.
    rate: Option<f64>,
    allowance: f64,
    filled_at: Option<SystemTime>,
}

impl RateLimiter {
    /// The fraction `share` of a limit, starting from nothing.
    pub fn new(rate_limit: Option<u64>, share: f64) -> Self {
        Self { rate: rate_limit.map(|limit| limit as f64 * share), ..Self::default() }
    }

    pub fn fill(&mut self, now: SystemTime) {
        let elapsed = self.filled_at.replace(now).and_then(|then| now.duration_since(then).ok()).unwrap_or_default();
        let rate = self.rate.unwrap_or_default();
        self.allowance = (self.allowance + rate * elapsed.as_secs_f64()).min(1.0 + rate * SAVED_SECONDS);
    }

    pub fn is_paused(&self) -> bool {
        self.rate == Some(0.0)
    }

    /// How much may be spent now.
    pub fn allowance(&self) -> usize {
        self.rate.map_or(usize::MAX, |_| self.allowance as usize)
    }

    /// What was set aside and then not used is given back as a negative number.
    pub fn spend(&mut self, amount: i64) {
        self.allowance -= amount as f64;
    }
}
