//! Keeps one job running for each piece of work that the committed catalog gives this worker.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, StreamExt};
use seamline_core::inlet::Inlet;
use seamline_core::{Catalog, RelationId};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::job::Job;
use crate::vault::Vault;
use crate::{kafka, postgres};

const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(100);

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Work {
    /// This worker's partitions of a table's topic.
    Topic(RelationId),
    /// All tables that follow a slot.
    Slot(String),
}

/// Runs a worker's connectors, in one generation after another. Large transactions wait in files under `scratch`.
pub async fn run(inlets: impl Stream<Item = Arc<dyn Inlet>>, vault: Vault, scratch: PathBuf) {
    let mut inlets = pin!(inlets);
    while let Some(inlet) = inlets.next().await {
        tokio::select! {
            () = inlet.ended() => {}
            () = supervise(&inlet, &vault, &scratch) => {}
        }
    }
}

async fn supervise(inlet: &Arc<dyn Inlet>, vault: &Vault, scratch: &Path) {
    let mut jobs = BTreeMap::new();
    loop {
        let Ok((epoch, catalog)) = inlet.snapshot().await.map(|it| (it.epoch(), it.catalog().clone())) else {
            sleep(LOOK_AGAIN_AFTER).await;
            continue;
        };
        let wanted = work_in(&catalog, |number| inlet.is_mine(number));
        jobs.retain(|work, _| wanted.contains(work));
        for work in wanted {
            jobs.entry(work.clone()).or_insert_with(|| {
                let job = Job::new(inlet.clone(), vault.clone());
                AbortOnDropHandle::new(match work {
                    Work::Topic(table) => tokio::spawn(kafka::run(job, table)),
                    Work::Slot(name) => tokio::spawn(postgres::run(job, name, scratch.to_owned())),
                })
            });
        }
        inlet.catalog_changed(epoch).await;
    }
}

fn work_in(catalog: &Catalog, is_mine: impl Fn(u64) -> bool) -> Vec<Work> {
    let topics = catalog.iter().filter(|(_, table)| {
        table.is_ready() && table.source.as_ref().is_some_and(|source| source.connector == kafka::CONNECTOR)
    });
    let slots = catalog.slots().keys().filter(|name| is_mine(name.bytes().map(u64::from).sum()));
    topics.map(|(id, _)| Work::Topic(id)).chain(slots.cloned().map(Work::Slot)).collect()
}
