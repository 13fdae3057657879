//! What a view must hold, worked out from what was sent and from nothing that the cluster says but its offsets.
//!
//! A check reads a view and the source offsets at one epoch. The offsets give the count of changes in each table, the
//! counts give every row, and [`recompute()`] runs the query over those rows from scratch. The two answers must be equal
//! as multisets.

mod recompute;

use std::cmp::Ordering;

use rayon::slice::ParallelSliceMut;
pub(crate) use recompute::recompute;
use serde::{Deserialize, Serialize};

use crate::workload::{Kind, NULL};

/// A view's row. Columns that it lacks are 0.
pub(crate) type Row = [i64; 4];

/// How many of the differing rows are shown.
const EXAMPLES: usize = 10;

/// How a view compared with its recomputation.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verdict {
    /// How many rows it should have.
    pub rows: usize,
    /// How many rows it lacks or has too many.
    pub wrong_rows: usize,
    /// The first few of those, for people to read.
    pub examples: Vec<String>,
}

impl Verdict {
    /// Whether the view is exactly right.
    pub fn is_exact(&self) -> bool {
        self.wrong_rows == 0
    }

    fn note(&mut self, example: impl FnOnce() -> String) {
        self.wrong_rows += 1;
        if self.examples.len() < EXAMPLES {
            self.examples.push(example());
        }
    }
}

/// The rows read from a view, on their way to a [`Verdict`].
pub(crate) struct Reading {
    kinds: Vec<Kind>,
    rows: Vec<Row>,
    verdict: Verdict,
}

impl Reading {
    pub(crate) fn new(kinds: Vec<Kind>) -> Self {
        Self { kinds, rows: Vec::new(), verdict: Verdict::default() }
    }

    /// Adds a row, as SQL printed it. One that the workload can't give rise to, such as an unknown label, is wrong at once.
    pub(crate) fn push<'a>(&mut self, texts: impl ExactSizeIterator<Item = Option<&'a str>> + Clone) {
        let mut row = Row::default();
        let mut values = texts
            .clone()
            .zip(&self.kinds)
            .map(|(text, kind)| text.map_or(Some(NULL), |text| kind.parse(text)))
            .zip(&mut row);
        if texts.len() == self.kinds.len() && values.all(|(value, slot)| value.map(|value| *slot = value).is_some()) {
            self.rows.push(row);
        } else {
            self.verdict.note(|| format!("malformed ({})", join(texts.map(|text| text.unwrap_or("NULL").to_owned()))));
        }
    }

    pub(crate) fn compare(self, mut expected: Vec<Row>) -> Verdict {
        let Self { kinds, rows: mut found, mut verdict } = self;
        expected.par_sort_unstable();
        found.par_sort_unstable();
        verdict.rows = expected.len();
        let print = |row: Row| join(kinds.iter().zip(row).map(|(kind, value)| kind.print(value)));
        let (mut expected, mut found) = (expected.into_iter().peekable(), found.into_iter().peekable());
        loop {
            let order = match (expected.peek(), found.peek()) {
                (None, None) => return verdict,
                (Some(expected), Some(found)) => expected.cmp(found),
                (Some(_), None) => Ordering::Less,
                (None, Some(_)) => Ordering::Greater,
            };
            match (expected.next_if(|_| order.is_le()), found.next_if(|_| order.is_ge())) {
                (Some(row), None) => verdict.note(|| format!("missing ({})", print(row))),
                (None, Some(row)) => verdict.note(|| format!("extra ({})", print(row))),
                _ => {}
            }
        }
    }
}

fn join(texts: impl Iterator<Item = String>) -> String {
    texts.collect::<Vec<_>>().join(", ")
}

#[cfg(test)]
mod tests;
