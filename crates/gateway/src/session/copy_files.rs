//! `COPY ... FROM` files: a [bulk load](super::load) whose rows all workers read.
//!
//! The result is that of reading the files one after another, by name. Their order matters only if rows are to get serial numbers,
//! or a key comes twice. Then the session's own worker reads them in that order.

use futures::future::try_join_all;
use futures::{TryStreamExt, stream};
use parking_lot::Mutex;
use seamline_core::cluster::{Cluster, Read};
use seamline_core::write::{Put, may_not_replace};
use seamline_core::{PeerAddress, RelationId, Result, SqlState};
use seamline_sql::CopyFiles;
use serde::de::DeserializeOwned;

use super::load::{Load, interrupted, part_bytes};
use super::{Interrupt, Session};
use crate::copy::Findings;
use crate::files::{File, Piece, Plan, Reader, Split, Task, list_plain_files};

/// How often a load starts over after a recovery has dropped its staging table.
const MAX_RESTARTS: usize = 4;

impl Session {
    /// Returns the number of rows in the files.
    pub(super) async fn copy_files(&mut self, copy: CopyFiles, interrupt: &Interrupt) -> Result<u64> {
        let CopyFiles { target, path, style, options } = copy;
        let plan = Plan { target, style, options, zone: self.settings.get("timezone")?.into() };
        let (files, mut restarts) = (interrupt.guard(list_plain_files(&self.files.external, &path)).await?, 0);
        loop {
            match interrupt.guard(self.stage_files(&plan, &files)).await {
                Err(error) if error.state == SqlState::UNAVAILABLE && restarts < MAX_RESTARTS => restarts += 1,
                staged => return self.finish_load(staged?, interrupt).await,
            }
            self.notice("the cluster has had to recover, so the files are read again".into());
        }
    }

    async fn stage_files(&mut self, plan: &Plan, files: &[File]) -> Result<Load> {
        let mut load = self.begin_load(&plan.target).await?;
        if !plan.target.needs_serials() {
            let staging = load.stagings[0].0.id;
            let findings;
            (load.rows, findings) =
                read_side_by_side(&*self.cluster, plan, files, staging).await.map_err(interrupted)?;
            plan.conclude(findings)?.into_iter().for_each(|notice| self.notice(notice));
            if plan.target.key().is_empty() {
                return Ok(load);
            }
            let keys = count(&*self.cluster, staging).await.map_err(interrupted)?;
            if keys == load.rows {
                return Ok(load);
            } else if load.binding.only_adds() {
                return Err(may_not_replace());
            }
            let repeats = load.rows - keys;
            // A random default may give the rows other keys this time.
            load = self.begin_load(&plan.target).await?;
            self.notice(format!(
                "{repeats} of the rows repeat a key, so one worker reads the files again in their order, and the last row of each key stays"
            ));
        }
        let pieces = files.iter().cloned().map(Piece::whole).collect();
        let reader = Reader::new(self.files.external.clone(), plan.clone(), pieces);
        let (findings, mut batches) = (reader.findings.clone(), reader.batches(part_bytes()));
        let mut next = batches.try_next().await?;
        while let Some(rows) = next {
            let put = Put { binding: plan.target.binding.clone(), ..Put::new(plan.target.table, rows) };
            (next, ()) = tokio::try_join!(batches.try_next(), self.add_to_load(&mut load, put))?;
        }
        if plan.target.needs_serials() {
            let findings = std::mem::take(&mut *findings.lock());
            plan.conclude(findings)?.into_iter().for_each(|notice| self.notice(notice));
        }
        Ok(load)
    }
}

/// Has all workers write the files' rows to a staging table, and returns their number.
async fn read_side_by_side(
    cluster: &dyn Cluster,
    plan: &Plan,
    files: &[File],
    staging: RelationId,
) -> Result<(u64, Findings)> {
    let (nodes, (_, threads)) = (cluster.status().await?.nodes, cluster.snapshot().await?.workers_and_threads());
    let workers = || nodes.iter().filter(|node| node.partitions > 0).map(|node| node.addresses.peer.clone());
    let readers = Vec::from_iter((0..threads).flat_map(|_| workers()));
    if readers.is_empty() {
        return Err(SqlState::UNAVAILABLE.error("the cluster is recovering, or changing its workers"));
    }
    let (split, mut pieces, mut unaligned) = (Split::new(files, readers.len()), Vec::new(), Vec::new());
    for file in files {
        let cut = if plan.can_cut(file) { split.cut(file) } else { vec![Piece::whole(file.clone())] };
        if cut.len() > 1 && plan.style.is_some() { unaligned.extend(cut) } else { pieces.extend(cut) }
    }
    if let Some(style) = &plan.style {
        let tasks = unaligned.iter().map(|piece| Task::Survey(piece.clone(), style.quote)).collect();
        pieces.extend(Split::align(unaligned.into_iter().zip(share_out(cluster, &readers, tasks).await?)));
    }
    let tasks =
        split.group(pieces).into_iter().map(|pieces| Task::Load(plan.clone().into(), pieces, staging)).collect();
    let (counts, findings): (Vec<u64>, Vec<_>) =
        share_out::<(u64, Findings)>(cluster, &readers, tasks).await?.into_iter().unzip();
    let mut all = Findings::default();
    findings.into_iter().for_each(|it| all.extend(it));
    Ok((counts.into_iter().sum(), all))
}

/// Gives each reader one task after another. Returns the answers in the order of the tasks.
async fn share_out<T: DeserializeOwned + Send>(
    cluster: &dyn Cluster,
    readers: &[PeerAddress],
    tasks: Vec<Task>,
) -> Result<Vec<T>> {
    let (queue, answers) = (&Mutex::new(tasks.into_iter().enumerate()), &Mutex::new(std::collections::BTreeMap::new()));
    let next = || queue.lock().next();
    let work = |reader| async move {
        while let Some((index, task)) = next() {
            let answer = task.run_on(cluster, reader).await?;
            answers.lock().insert(index, answer);
        }
        Result::<()>::Ok(())
    };
    try_join_all(Vec::from_iter(readers.iter().map(work))).await?;
    Ok(std::mem::take(&mut *answers.lock()).into_values().collect())
}

async fn count(cluster: &dyn Cluster, relation: RelationId) -> Result<u64> {
    let read = Read { relation, selection: Default::default(), columns: Vec::new() };
    let batches = stream::select_all(cluster.snapshot().await?.read(read).await?);
    batches.try_fold(0, async |rows, batch| Ok(rows + batch.num_rows() as u64)).await
}
