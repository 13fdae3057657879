//! What is sent through Kafka and PostgreSQL, and what the tables that they feed must then hold.
//!
//! Each system has *lanes* that own disjoint keys, and each lane a series of *steps*: a message in a partition, or a
//! transaction. A read takes every lane's count of steps along with its rows, which determines what those must be.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::model::Row;

pub const LANES: i64 = 4;
/// The groups of each lane in a summary.
const GROUPS: i64 = 3;
/// PostgreSQL's keyed rows each have a note of this length, which it stores apart, and leaves out of most updates.
pub const NOTE_LENGTH: usize = 3000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum System {
    Kafka,
    Postgres,
}

/// A table `(id, lane, step, amount)` that a system feeds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fed {
    pub system: System,
    /// If not, it keeps every row that was ever written, so a repeated step shows.
    pub is_keyed: bool,
    /// Those after the first are created while the faults go on.
    pub copy: u64,
}

/// What is read of a [`Fed`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Part {
    Rows,
    Summary,
    /// A view that keeps the summary.
    View,
    /// For each lane, how many steps were rejected.
    Rejects,
}

impl fmt::Display for Fed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let system = if self.system == System::Kafka { "kafka" } else { "postgres" };
        write!(f, "fed_{system}_{}_{}", if self.is_keyed { "keyed" } else { "all" }, self.copy)
    }
}

impl Fed {
    pub fn query(self, part: Part) -> String {
        // A row whose note is wrong goes missing.
        let has_notes = self.is_keyed && self.system == System::Postgres;
        let rows =
            format!("{self}{}", if has_notes { format!(" WHERE length(note) = {NOTE_LENGTH}") } else { "".into() });
        match part {
            Part::Rows => format!("SELECT id, lane, step, amount FROM {rows}"),
            Part::Summary => format!(
                "SELECT lane, id % {GROUPS} AS g, count(*) AS n, sum(step) AS steps, sum(amount) AS total
                    FROM {rows} GROUP BY 1, 2"
            ),
            Part::View => format!("SELECT * FROM {self}_view"),
            // There must be none.
            Part::Rejects if self.system == System::Postgres => format!("SELECT 0, row_count FROM {self}_rejected"),
            Part::Rejects => format!("SELECT split_part(producer, '/', 2), count(*) FROM {self}_rejected GROUP BY 1"),
        }
    }
}

/// One lane's part of a table, after some steps.
#[derive(Default)]
pub struct Lane {
    pub steps: usize,
    latest: BTreeMap<i64, [i64; 4]>,
    all: Summary,
    deletions: i64,
}

type Summary = BTreeMap<[i64; 2], [i64; 3]>;

fn add(summary: &mut Summary, &[id, lane, step, amount]: &[i64; 4]) {
    let sums = summary.entry([lane, id % GROUPS]).or_default();
    sums.iter_mut().zip([1, step, amount]).for_each(|(sum, term)| *sum += term);
}

impl Lane {
    /// A row of only a key is a deletion.
    pub fn take(&mut self, step: &[Row]) {
        for row in step {
            match row[..] {
                [Some(id), Some(lane), Some(step), Some(amount)] => {
                    self.latest.insert(id, [id, lane, step, amount]);
                    add(&mut self.all, &[id, lane, step, amount]);
                }
                _ => {
                    self.latest.retain(|id, _| Some(*id) != row[0]);
                    self.deletions += 1;
                }
            }
        }
        self.steps += 1;
    }

    pub fn expected(&self, lane: i64, table: Fed, part: Part) -> Vec<Row> {
        let rows = |summary: &Summary| {
            summary.iter().map(|(group, sums)| group.iter().chain(sums).copied().map(Some).collect()).collect()
        };
        match part {
            Part::Rows => self.latest.values().map(|row| row.map(Some).to_vec()).collect(),
            Part::Summary | Part::View if table.is_keyed => {
                let mut summary = Summary::new();
                self.latest.values().for_each(|row| add(&mut summary, row));
                rows(&summary)
            }
            Part::Summary | Part::View => rows(&self.all),
            // To a table without a key, a tombstone is a message without a value.
            Part::Rejects if table.system == System::Kafka && !table.is_keyed && self.deletions > 0 => {
                vec![vec![Some(lane), Some(self.deletions)]]
            }
            Part::Rejects => Vec::new(),
        }
    }
}
