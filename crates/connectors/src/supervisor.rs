//! Keeps one job running for each piece of work that the committed catalog gives this worker.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, StreamExt};
use seamline_core::cluster::Cluster;
use seamline_core::source_writer::SourceWriter;
use seamline_core::{Epoch, RelationId, Result};
use seamline_lakehouse::Warehouse;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::job::Job;
use crate::ownership::disown_others;
use crate::vault::Vault;
use crate::{expiry, iceberg, kafka, postgres};

const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(100);
const FOREIGN: &str = "to a worker that should read it, the store looks like a copy: give all workers the same --store, and see \
                       that the store's file `marker` has the same inode number and time for all";

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Work {
    /// This worker's partitions of a table's topic, after so many refreshes. The job outlasts a stop of the table, so that
    /// a session after it waits for the batches before it.
    Topic(RelationId, u32),
    /// All tables that follow a slot.
    Slot(String),
    /// Deleting a table's expired rows.
    Expiry(RelationId),
    PostgresSink(RelationId),
    KafkaSink(RelationId),
    IcebergSink(RelationId),
    /// Saying that a table is down, as this worker would read for it but has another fingerprint than its owner.
    Foreign(RelationId),
}

/// Runs a worker's connectors, in one generation after another. Large transactions wait in files under `scratch`.
pub async fn run(
    source_writers: impl Stream<Item = Arc<dyn SourceWriter>>,
    cluster: Arc<dyn Cluster>,
    vault: Vault,
    external: Arc<dyn Warehouse>,
    scratch: PathBuf,
) {
    let mut source_writers = pin!(source_writers);
    while let Some(source_writer) = source_writers.next().await {
        tokio::select! {
            () = source_writer.ended() => {}
            () = supervise(&source_writer, &cluster, &vault, &external, &scratch) => {}
        }
    }
}

async fn supervise(
    source_writer: &Arc<dyn SourceWriter>,
    cluster: &Arc<dyn Cluster>,
    vault: &Vault,
    external: &Arc<dyn Warehouse>,
    scratch: &Path,
) {
    let mut jobs = BTreeMap::new();
    loop {
        let Ok((epoch, wanted)) = assigned_work(&**source_writer, vault).await else {
            sleep(LOOK_AGAIN_AFTER).await;
            continue;
        };
        for (work, _) in jobs.extract_if(.., |work, _| !wanted.contains(work)) {
            if let Work::Foreign(table) = work {
                source_writer.report(table, None);
            }
        }
        for work in wanted {
            jobs.entry(work.clone()).or_insert_with(|| {
                let job = Job::new(source_writer.clone(), vault.clone());
                AbortOnDropHandle::new(match work {
                    Work::Topic(table, refreshes) => tokio::spawn(kafka::run(job, table, refreshes)),
                    Work::Expiry(table) => tokio::spawn(expiry::run(cluster.clone(), table)),
                    Work::KafkaSink(sink) => tokio::spawn(kafka::sink::run(job, cluster.clone(), sink)),
                    Work::IcebergSink(sink) => tokio::spawn(iceberg::run(job, cluster.clone(), sink, external.clone())),
                    Work::PostgresSink(sink) => tokio::spawn(postgres::sink::run(job, cluster.clone(), sink)),
                    Work::Slot(name) => tokio::spawn(postgres::run(job, name, scratch.to_owned())),
                    Work::Foreign(table) => {
                        source_writer.report(table, Some(FOREIGN.into()));
                        tokio::spawn(async {})
                    }
                })
            });
        }
        source_writer.catalog_changed(epoch).await;
    }
}

/// This worker's work as of the latest commit, whose epoch is returned too. The first worker also disowns others' sources.
async fn assigned_work(source_writer: &dyn SourceWriter, vault: &Vault) -> Result<(Epoch, Vec<Work>)> {
    let (epoch, catalog) = source_writer.snapshot().await.map(|it| (it.epoch(), it.catalog().clone()))?;
    let mut work = Vec::new();
    for (id, relation) in catalog.iter().filter(|(id, _)| source_writer.is_mine(id.0.into())) {
        work.extend(relation.expiry.iter().map(|_| Work::Expiry(id)));
        work.extend(relation.sink.iter().map(|sink| match &*sink.connector {
            kafka::CONNECTOR => Work::KafkaSink(id),
            iceberg::CONNECTOR => Work::IcebergSink(id),
            _ => Work::PostgresSink(id),
        }));
    }
    if catalog.slots().is_empty() && catalog.iter().all(|(_, table)| table.source.is_none()) {
        return Ok((epoch, work));
    }
    let owner = vault.owner().await?;
    if source_writer.is_mine(0) {
        disown_others(source_writer, &catalog, &owner).await?;
    }
    for (id, table) in catalog.iter() {
        match table.source.as_deref().filter(|source| source.connector == kafka::CONNECTOR) {
            Some(source) if source.owner == owner => work.push(Work::Topic(id, source.refreshes)),
            Some(_) if table.failure().is_none() => work.push(Work::Foreign(id)),
            _ => {}
        }
    }
    for (name, slot) in
        catalog.slots().iter().filter(|(name, _)| source_writer.is_mine(name.bytes().map(u64::from).sum()))
    {
        if slot.owner == owner {
            work.push(Work::Slot(name.clone()));
        } else {
            work.extend(catalog.followers(name).map(|(id, _)| Work::Foreign(id)));
        }
    }
    Ok((epoch, work))
}
