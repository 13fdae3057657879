//! What this process's doors have seen, for `/metrics`.

use std::sync::LazyLock;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;

pub static COUNTERS: LazyLock<Counters> = LazyLock::new(Counters::default);

/// One label, and its value.
pub type Label = [(&'static str, String); 1];

#[derive(Default)]
pub struct Counters {
    pub connections: Family<Label, Gauge>,
    pub refused_passwords: Counter,
    pub statements: Counter,
    pub errors: Family<Label, Counter>,
    pub streamed_rows: Counter,
}

/// Counts as an open connection until it is dropped.
pub struct Connected(Gauge);

impl Connected {
    pub fn by(protocol: &str) -> Self {
        let gauge = COUNTERS.connections.get_or_create(&[("protocol", protocol.into())]).clone();
        gauge.inc();
        Self(gauge)
    }
}

impl Drop for Connected {
    fn drop(&mut self) {
        self.0.dec();
    }
}
