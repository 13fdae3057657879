//! A window function with a frame, computed by testing every pair of rows.

use seamline_core::plan::{Best, Carry, Distant, Reach, Total};
use serde::{Deserialize, Serialize};

use crate::{Row, Value};

/// The sum or the count of a value over the rows in a frame. Its arguments are the group, the peers, the value, and the
/// first key of the order, which must be ascending.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Frame {
    /// What its ends count.
    pub unit: Unit,
    /// How far its first and its last row are ahead of the current one. `None` is the end of the group.
    pub ends: [Option<i64>; 2],
    /// Whether it sums, or counts.
    pub is_sum: bool,
}

/// What the ends of a [`Frame`] count.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Unit {
    /// Rows.
    Rows,
    /// Sets of peers.
    Peers,
    /// Differences in the key, where NULL is far above all values.
    Values,
}

impl Frame {
    /// Its reach, given the column of its value, and those of the key and of the key plus each end.
    pub fn reach(self, value: usize, keys: [usize; 3]) -> Reach {
        let distance = self.ends.into_iter().flatten().map(i64::unsigned_abs).max();
        let [from_start, to_end] = self.ends.map(|end| end.is_none());
        let total = if self.is_sum { Total::Sum(value) } else { Total::Count(value) };
        let carries =
            Vec::from_iter((from_start || to_end).then_some(Carry { function: 0, total, from_start, to_end }));
        match self.unit {
            Unit::Rows => Reach { rows: distance.unwrap_or(0), carries, ..Reach::default() },
            Unit::Peers => Reach { peers: distance, carries, ..Reach::default() },
            Unit::Values => Reach { peers: Some(0), values: vec![keys], carries, ..Reach::default() },
        }
    }

    pub(crate) fn apply(self, rows: &[Row]) -> Vec<Value> {
        let result = |framed: Vec<Value>| {
            let values = framed.into_iter().flatten();
            if self.is_sum { values.reduce(|a, b| a + b) } else { Some(values.count() as i64) }
        };
        self.values(rows).into_iter().map(result).collect()
    }

    /// The values in the frame of each row, in order.
    fn values(self, rows: &[Row]) -> Vec<Vec<Value>> {
        let distance = |from: usize, to: usize| match (self.unit, rows[from][3], rows[to][3]) {
            (Unit::Rows, ..) => to as i64 - from as i64,
            (Unit::Peers, ..) => rows[to][1].unwrap() - rows[from][1].unwrap(),
            (Unit::Values, Some(from), Some(to)) => to - from,
            (Unit::Values, from, to) => (i64::from(to.is_none()) - i64::from(from.is_none())) * i64::MAX,
        };
        let result = |row: usize| {
            // The frame of a NULL key has its peers.
            let ends = self
                .ends
                .map(|end| end.map(|end| if self.unit == Unit::Values && rows[row][3].is_none() { 0 } else { end }));
            let frame = ends[0].unwrap_or(i64::MIN)..=ends[1].unwrap_or(i64::MAX);
            let framed = (0..rows.len())
                .filter(|&other| rows[other][0] == rows[row][0] && frame.contains(&distance(row, other)));
            framed.map(|other| rows[other][2]).collect()
        };
        (0..rows.len()).map(result).collect()
    }
}

/// One of the values in a [`Frame`], whose arguments it has.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Choice {
    /// Where it looks.
    pub frame: Frame,
    /// The order in which it ranks those values.
    pub best: Best,
    /// The rank that it takes, from 1.
    pub rank: u64,
    /// Whether NULL has no rank.
    pub skips_nulls: bool,
}

impl Choice {
    /// The rows that it reads out of reach, given the column of its value.
    pub fn distant(self, column: usize) -> Vec<Distant> {
        let Self { frame, best, rank: count, skips_nulls } = self;
        let sides = [true, false].into_iter().zip(frame.ends).filter(|(_, end)| end.is_none());
        sides.map(|(is_before, _)| Distant { is_before, best, count, column, skips_nulls }).collect()
    }

    pub(crate) fn apply(self, rows: &[Row]) -> Vec<Value> {
        let result = |mut values: Vec<Value>| {
            values.retain(|value| value.is_some() || !self.skips_nulls);
            if matches!(self.best, Best::Least | Best::Greatest) {
                values.sort();
            }
            if matches!(self.best, Best::Greatest | Best::Latest) {
                values.reverse();
            }
            *values.get(self.rank as usize - 1)?
        };
        self.frame.values(rows).into_iter().map(result).collect()
    }
}
