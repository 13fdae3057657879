//! What a view must hold, worked out from what was sent and from nothing that the cluster says but its offsets.
//!
//! A check reads a view and the source offsets at one epoch. The offsets give the count of changes in each table, the
//! counts give every row, and the [`Oracle`] runs the query over those rows from scratch. The two answers must be equal
//! as multisets.

mod recompute;

use std::cmp::Ordering;
use std::fmt::{self, Display};

use rayon::slice::ParallelSliceMut;
pub(crate) use recompute::Oracle;
use serde::{Deserialize, Serialize};

use crate::workload::{Field, Kind, NULL, Query, Workload};

/// A view's row. Columns that it lacks are 0.
pub(crate) type Row = [i64; 4];

/// How many of the differing rows are shown.
const EXAMPLES: usize = 10;

/// Starts the oracle's threads at the lowest priority, so that a check doesn't delay the load from the same process.
pub(crate) fn run_at_low_priority() -> Result<(), rayon::ThreadPoolBuildError> {
    // SAFETY: a plain system call. On Linux it applies to the calling thread alone.
    let lower = |_| _ = unsafe { libc::setpriority(libc::PRIO_PROCESS, 0, 19) };
    rayon::ThreadPoolBuilder::new().start_handler(lower).build_global()
}

/// The rows of a view whose first column leaves a given remainder. A view with too many groups for one machine's memory
/// is checked a slice at a time.
#[derive(Clone, Copy)]
pub(crate) struct Slice {
    by: Field,
    modulus: i64,
    remainder: i64,
}

impl Slice {
    /// The parts in which a query is checked, each from about `rows` rows of its table's history. `None` is the whole.
    pub(crate) fn all(workload: &Workload, query: &Query, rows: u64) -> Vec<Option<Self>> {
        let modulus = workload.history(query.from).div_ceil(rows) as i64;
        match query.shape.wide_key().filter(|&by| matches!(workload.variant.kind(by), Kind::Int | Kind::BigInt)) {
            Some(by) if modulus > 1 => (0..modulus).map(|remainder| Some(Self { by, modulus, remainder })).collect(),
            _ => vec![None],
        }
    }

    /// The clause that selects its rows from the view.
    pub(crate) fn sql(self) -> String {
        format!("WHERE coalesce({}, {NULL}) % {} = {}", self.by.name(), self.modulus, self.remainder)
    }

    fn contains(self, value: i64) -> bool {
        value % self.modulus == self.remainder
    }
}

impl Display for Slice {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "slice {} of {}", self.remainder + 1, self.modulus)
    }
}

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

    /// Adds the verdict on another slice of the same view.
    pub(crate) fn add(&mut self, other: Self) {
        self.rows += other.rows;
        self.wrong_rows += other.wrong_rows;
        self.examples.extend(other.examples);
        self.examples.truncate(EXAMPLES);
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
