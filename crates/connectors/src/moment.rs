//! A point in time that can be stored, and whose age no wall clock can understate while its machine stays up.

use seamline_core::clock::MachineUptime;

#[derive(Clone, Copy)]
pub struct Moment {
    /// In milliseconds since 1970.
    pub wall_ms: i64,
    pub uptime: Option<MachineUptime>,
}

impl Moment {
    pub fn now() -> Self {
        Self { wall_ms: chrono::Utc::now().timestamp_millis(), uptime: MachineUptime::now() }
    }

    /// The milliseconds since an `earlier` moment, if one machine has been up from then to now. The wall clock can only add to
    /// them, which it does rightly if a virtual machine was frozen.
    pub fn since(self, earlier: Self) -> Option<i64> {
        let measured = self.uptime?.since(earlier.uptime?)?;
        Some((measured.as_millis() as i64).max(self.wall_ms - earlier.wall_ms))
    }
}
