//! One run, spread over several processes and machines.
//!
//! All shards are given the same flags, so each knows the whole workload and keeps the same ledger. Each sends its part
//! and checks its part. The first also creates the tables and views, plays the scenario, and reports. They agree on when
//! through a table in the cluster itself, so they need no ports of their own.

use std::str::FromStr;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio_postgres::error::SqlState;

use crate::cluster::{Cluster, state, text, until};

pub(crate) const TABLE: &str = "bench_shards";
const POLL: Duration = Duration::from_millis(200);
/// Time for all shards to hear when the load starts.
const NOTICE: Duration = Duration::from_secs(3);

/// One of the processes of a run.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Shard {
    index: usize,
    count: usize,
}

impl FromStr for Shard {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.split_once('/').map(|(number, count)| (number.parse::<usize>(), count.parse())) {
            Some((Ok(number), Ok(count))) if (1..=count).contains(&number) => Ok(Self { index: number - 1, count }),
            _ => Err("give its number and how many there are, such as 2/4"),
        }
    }
}

impl Shard {
    /// The only one.
    pub const ALONE: Self = Self { index: 0, count: 1 };

    pub(crate) fn is_first(self) -> bool {
        self.index == 0
    }

    /// Its part of a list that all shards have.
    pub(crate) fn part<T>(self, all: impl IntoIterator<Item = T>) -> impl Iterator<Item = T> {
        all.into_iter().skip(self.index).step_by(self.count)
    }

    /// The first calls this once the tables are there; the others wait here until it has.
    pub(crate) async fn gather(self, cluster: &Cluster) -> Result<()> {
        if self.is_first() && self != Self::ALONE {
            let columns = "step text, shard int, note text, PRIMARY KEY (step, shard)";
            cluster.query(&format!("CREATE TABLE {TABLE} ({columns})")).await?;
        }
        let is_there = async || match cluster.query(&format!("SELECT * FROM {TABLE} LIMIT 0")).await {
            Err(error) if state(&error) == Some(&SqlState::UNDEFINED_TABLE) => Ok(false),
            outcome => outcome.map(|_| true),
        };
        if self.is_first() { Ok(()) } else { until("the first shard has made the tables", is_there).await }
    }

    /// Waits until all have come to `step`, and returns what each had to say. If the first gives up, so do the others,
    /// as it drops the table.
    pub(crate) async fn meet<T: Serialize + DeserializeOwned>(
        self,
        cluster: &Cluster,
        step: &str,
        note: T,
    ) -> Result<Vec<T>> {
        if self == Self::ALONE {
            return Ok(vec![note]);
        }
        self.say(cluster, step, note).await?;
        let mut notes = Vec::new();
        // By its key, so that a poll asks one worker, and not all.
        while notes.len() < self.count {
            let sql = format!("SELECT note FROM {TABLE} WHERE step = '{step}' AND shard = {}", notes.len());
            match cluster.query_on(self.index, &sql).await?.first() {
                Some(note) => notes.push(serde_json::from_str(text(note, 0)?)?),
                None => tokio::time::sleep(POLL).await,
            }
        }
        Ok(notes)
    }

    /// A moment soon after all have come here, which is the same for all as far as their clocks are.
    pub(crate) async fn agree_on_start(self, cluster: &Cluster) -> Result<Instant> {
        if self == Self::ALONE {
            return Ok(Instant::now());
        }
        let last = self.meet(cluster, "start", SystemTime::now()).await?.into_iter().max().expect("a shard");
        Ok(match SystemTime::now().duration_since(last + NOTICE) {
            Ok(late) => Instant::now() - late,
            Err(early) => Instant::now() + early.duration(),
        })
    }

    /// The first waits for the others to leave, so that it doesn't drop the tables under them.
    pub(crate) async fn leave(self, cluster: &Cluster) -> Result<()> {
        if self.is_first() {
            self.meet(cluster, "leave", ()).await.map(drop)
        } else {
            self.say(cluster, "leave", ()).await
        }
    }

    async fn say(self, cluster: &Cluster, step: &str, note: impl Serialize) -> Result<()> {
        let note = serde_json::to_string(&note)?.replace('\'', "''");
        cluster.query(&format!("INSERT INTO {TABLE} VALUES ('{step}', {}, '{note}')", self.index)).await.map(drop)
    }
}
