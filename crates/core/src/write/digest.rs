//! A hash of rows that are too many to send, by which their owners check that a session has seen the same.

use std::hash::{DefaultHasher, Hasher};

use arrow::row::{RowConverter, SortField};
use serde::{Deserialize, Serialize};

use crate::{Changes, Result};

/// So few that the digests of all workers add up within a vote.
const BITS: u32 = 52;
/// Multiplying by an odd number loses no bits.
const ODD_FACTOR: u64 = 0x9E37_79B9_7F4A_7C15;
const ROWS_AT_ONCE: usize = 4096;

/// The sum of some rows' hashes, which is the same in any order and however the rows are split.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest(u64);

impl Digest {
    /// Adds the first `columns` of `rows`, each row as often as its weight says.
    pub fn add(&mut self, rows: &Changes, columns: usize) -> Result<()> {
        if columns == 0 {
            *self = Self::of_votes(self.0.wrapping_add(rows.net_rows() as u64));
            return Ok(());
        }
        let fields = rows.columns[..columns].iter().map(|column| SortField::new(column.data_type().clone()));
        let format = RowConverter::new(fields.collect())?;
        for start in (0..rows.len()).step_by(ROWS_AT_ONCE) {
            let some = rows.slice(start..rows.len().min(start + ROWS_AT_ONCE));
            for (row, &weight) in format.convert_columns(&some.columns[..columns])?.iter().zip(&some.weights) {
                let mut hasher = DefaultHasher::new();
                hasher.write(row.data());
                *self = Self::of_votes(self.0.wrapping_add(hasher.finish().wrapping_mul(weight as u64)));
            }
        }
        Ok(())
    }

    /// The digest of a list of sets of rows, given this of the earlier ones and that of the `next`. Such digests still add up.
    pub fn followed_by(self, next: Self) -> Self {
        Self::of_votes(self.0.wrapping_mul(ODD_FACTOR).wrapping_add(next.0))
    }

    /// It as one worker's vote.
    pub fn vote(self) -> u64 {
        self.0
    }

    /// That of all workers' rows, given the `sum` of their votes.
    pub fn of_votes(sum: u64) -> Self {
        Self(sum % (1 << BITS))
    }
}
