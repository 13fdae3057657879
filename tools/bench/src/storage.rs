//! What the cluster keeps in its store, beside what the tables alone would take.

use std::fmt::{self, Display};

use anyhow::Result;

use crate::cluster::{Cluster, text};

const BY_KIND: &str = "SELECT kind, sum(rows_bytes), sum(state_bytes) FROM seamline.storage GROUP BY kind";

/// The bytes that the last commit names.
#[derive(Default)]
pub(crate) struct Storage {
    tables: u64,
    indexes: u64,
    /// The insides of the views' joins and aggregates.
    state: u64,
    results: u64,
}

impl Storage {
    pub(crate) async fn of(cluster: &Cluster) -> Result<Self> {
        let mut storage = Self::default();
        for row in cluster.query(BY_KIND).await? {
            storage.state += text(&row, 2)?.parse::<u64>()?;
            *match text(&row, 0)? {
                "table" => &mut storage.tables,
                "index" => &mut storage.indexes,
                _ => &mut storage.results,
            } += text(&row, 1)?.parse::<u64>()?;
        }
        Ok(storage)
    }

    pub(crate) fn total_bytes(&self) -> u64 {
        self.tables + self.indexes + self.state + self.results
    }
}

impl Display for Storage {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let ratio = (self.tables + self.indexes + self.state) as f64 / self.tables.max(1) as f64;
        let [tables, indexes, state, results] = [self.tables, self.indexes, self.state, self.results].map(|n| n >> 20);
        write!(
            out,
            "The store holds {tables} MiB of tables, {indexes} of indexes and {state} of views' state: \
             {ratio:.2} times the tables, beyond {results} MiB of results."
        )
    }
}
