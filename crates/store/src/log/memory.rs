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
