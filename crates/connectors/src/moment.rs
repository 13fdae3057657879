//! A point in time that can be stored, and whose age no wall clock can understate while its machine stays up.

use std::fs::read_to_string;
use std::sync::LazyLock;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Linux draws this number anew at each boot.
static BOOT: LazyLock<Option<u64>> = LazyLock::new(|| {
    let id = read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    u64::from_str_radix(id.trim().rsplit('-').next()?, 16).ok()
});

/// How long a machine has been up. Nobody can set that clock, and it outlasts a process.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Uptime {
    boot: u64,
    ms: i64,
}

impl Uptime {
    fn now() -> Option<Self> {
        let seconds: f64 = read_to_string("/proc/uptime").ok()?.split(' ').next()?.parse().ok()?;
        Some(Self { boot: (*BOOT)?, ms: (seconds * 1000.0) as i64 })
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Moment {
    /// In milliseconds since 1970.
    pub wall_ms: i64,
    pub uptime: Option<Uptime>,
}

impl Moment {
    pub fn now() -> Self {
        Self { wall_ms: chrono::Utc::now().timestamp_millis(), uptime: Uptime::now() }
    }

    /// The milliseconds since an `earlier` moment, if one machine has been up from then to now. The wall clock can only add to
    /// them, which it does rightly if a virtual machine was frozen.
    pub fn since(self, earlier: Self) -> Option<i64> {
        Some(self.uptime_since(earlier)?.max(self.wall_ms - earlier.wall_ms))
    }

    /// The time since an `earlier` moment on which the uptime and the wall clock agree, if neither has gone back.
    pub fn at_least_since(self, earlier: Self) -> Option<Duration> {
        self.uptime_since(earlier)?.min(self.wall_ms - earlier.wall_ms).try_into().ok().map(Duration::from_millis)
    }

    fn uptime_since(self, earlier: Self) -> Option<i64> {
        let (now, then) = self.uptime.zip(earlier.uptime)?;
        (now.boot == then.boot && now.ms >= then.ms).then(|| now.ms - then.ms)
    }
}
