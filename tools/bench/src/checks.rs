//! The checks at the end of a run, which its shards share.
//!
//! A large run is too costly to repeat for one read that failed. So each verdict is printed as soon as it is known, and a check
//! that can't be made fails the run only after all others have been.

use std::collections::{BTreeSet, HashMap};
use std::time::Instant;

use anyhow::{Result, anyhow};
use futures::{StreamExt, stream};

use crate::oracle::{Slice, Verdict};
use crate::report::{seconds, thousands};
use crate::run::Run;
use crate::shard::Shard;
use crate::workload::View;

/// How one shard checks views.
pub(crate) struct Checks {
    pub(crate) shard: Shard,
    /// How many rows of its table a slice of a view stands for.
    pub(crate) slice_rows: u64,
    /// How many views or slices it has under way. With two, one is read while the other is recomputed.
    pub(crate) at_once: usize,
}

impl Checks {
    /// Once the views are built, checks this shard's part of them. Returns all shards' verdicts, by view.
    pub(crate) async fn run(&self, run: &Run, views: &[&View]) -> Result<HashMap<String, Verdict>> {
        let refused = run.refused.lock().clone();
        let refused = BTreeSet::from_iter(self.shard.meet(&run.cluster, "built", refused).await?.into_iter().flatten());
        let slices = |view: &View| Slice::all(&run.workload, &view.query, self.slice_rows);
        let views = views.iter().filter(|view| !refused.contains(&view.name));
        let parts = views.flat_map(|view| slices(view).into_iter().map(move |slice| (view, slice)));
        let checks = stream::iter(self.shard.part(parts)).map(|(view, slice)| self.check(run, view, slice));
        let outcomes: Vec<_> = checks.buffer_unordered(self.at_once).collect().await;

        let mut verdicts = HashMap::<_, Verdict>::new();
        for outcome in self.shard.meet(&run.cluster, "checked", outcomes).await?.into_iter().flatten() {
            let (view, verdict) = outcome.map_err(|error| anyhow!(error))?;
            verdicts.entry(view).or_default().add(verdict);
        }
        Ok(verdicts)
    }

    /// The view's name and the verdict on it, or why there is none.
    async fn check(&self, run: &Run, view: &View, slice: Option<Slice>) -> Result<(String, Verdict), String> {
        let began = Instant::now();
        let outcome = run.check_slice(view, slice).await.map_err(|error| format!("{error:#}"));
        if self.shard != Shard::ALONE {
            let finding = match &outcome {
                Ok(verdict) if verdict.is_exact() => format!("{} rows, exact", thousands(verdict.rows as u64)),
                Ok(verdict) => format!("{} WRONG ROWS: {}", verdict.wrong_rows, verdict.examples.join(", ")),
                Err(error) => format!("no verdict: {error}"),
            };
            let part = slice.map(|slice| format!(", {slice},")).unwrap_or_default();
            eprintln!("checked {}{part} in {} s: {finding}", view.name, seconds(began.elapsed()));
        }
        outcome.map(|verdict| (view.name.clone(), verdict))
    }
}
