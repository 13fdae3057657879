//! A register in memory, for simulations.

use async_trait::async_trait;
use parking_lot::Mutex;
use seamline_core::Result;

use super::Register;

/// A register that never fails.
#[derive(Default)]
pub struct Memory {
    latest: Mutex<(u64, Option<Vec<u8>>)>,
}

impl Memory {
    /// Puts back an earlier number and value, or none, as a restore from a backup would.
    pub fn restore(&self, backup: Option<(u64, Vec<u8>)>) {
        *self.latest.lock() = backup.map_or((0, None), |(number, value)| (number, Some(value)));
    }
}

#[async_trait]
impl Register for Memory {
    async fn read(&self) -> Result<Option<Vec<u8>>> {
        Ok(self.latest.lock().1.clone())
    }

    async fn swap(&self, last: u64, number: u64, value: Vec<u8>) -> Result<bool> {
        let mut latest = self.latest.lock();
        let won = latest.0 == last;
        if won {
            *latest = (number, Some(value));
        }
        Ok(won)
    }
}
