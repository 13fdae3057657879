//! `COPY ... FROM` files: a [bulk load](super::load) whose rows all workers read.
//!
//! The result is that of reading the files one after another, by name. Their order matters only if rows are to get serial numbers,
//! or a key comes twice. Then the session's own worker reads them in that order.
//!
//! The staging table outlasts its generation. When the files are read side by side, each task of reading is a [part](LoadPart), which any worker can go on with in the next.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use seamline_core::cluster::{Cluster, Command, LoadPart, Read, Snapshot};
use seamline_core::write::{Put, may_not_replace};
use seamline_core::{Error, Generation, PeerAddress, RelationId, Result, SqlState};
use seamline_sql::CopyFiles;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

use super::load::{Load, interrupted, lost, part_bytes};
use super::{Interrupt, Session};
use crate::copy::Findings;
use crate::files::{File, Piece, Plan, Reader, Split, TableFiles, Task, list_plain_files};

/// How often a load starts over if it can't be resumed, as after the loss of the leader.
const MAX_RESTARTS: usize = 4;
/// How many generations in a row may end before they have staged any of a load's rows.
const MAX_FRUITLESS_GENERATIONS: usize = 8;
/// How long a load that has been interrupted waits for the next generation, and how often it looks.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(6);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// How many parts' offsets are read at once.
const READS_AT_ONCE: usize = 32;

impl Session {
    /// Returns the number of rows in the files.
    pub(super) async fn copy_files(&mut self, copy: CopyFiles, interrupt: &Interrupt) -> Result<u64> {
        let CopyFiles { target, path, style, options, lake_table } = copy;
        let (table, files) = match lake_table {
            None => {
                let listing = list_plain_files(&self.files.external, &path, options.are_plain);
                let (files, left_out) = interrupt.guard(listing).await?;
                if left_out > 0 {
                    self.notice(format!("files that Spark has not committed are left out: {left_out}"));
                }
                (None, files)
            }
            Some(table) => {
                let listed = interrupt.guard(TableFiles::list(&self.files.external, path, *table, &target)).await?;
                self.notice(format!("loading {}", listed.description));
                (Some(listed.table), listed.files)
            }
        };
        let (plan, mut restarts) =
            (Plan { target, style, options, zone: self.settings.get("timezone")?.into(), table }, 0);
        loop {
            match interrupt.guard(self.stage_files(&plan, &files)).await {
                Err(error) if error.state == SqlState::UNAVAILABLE && restarts < MAX_RESTARTS => restarts += 1,
                staged => return self.finish_load(staged?, interrupt).await,
            }
            self.notice("the cluster has had to recover, so the files are read again".into());
        }
    }

    async fn stage_files(&mut self, plan: &Plan, files: &[File]) -> Result<Load> {
        let mut load = self.begin_load_by(Command::StageLoad, &plan.target).await?;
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
            if plan.table.is_some() {
                return Err(repeated_in_snapshot(repeats));
            }
            // A random default may give the rows other keys this time.
            load = self.begin_load_by(Command::StageLoad, &plan.target).await?;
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
        if plan.table.is_some() && !plan.target.key().is_empty() {
            let mut repeats = load.rows;
            for (staging, _) in &load.stagings {
                repeats -= count(&*self.cluster, staging.id).await.map_err(interrupted)?;
            }
            if repeats > 0 {
                return Err(repeated_in_snapshot(repeats));
            }
        }
        Ok(load)
    }
}

fn repeated_in_snapshot(repeats: u64) -> Error {
    SqlState::UNIQUE_VIOLATION.error(format!(
        "{repeats} of the rows repeat a key, and a snapshot's rows have no order that would say which stays; load it into a \
         table without a primary key"
    ))
}

/// Has all workers write the files' rows to a staging table, and returns their number and the readers' findings.
async fn read_side_by_side(
    cluster: &dyn Cluster,
    plan: &Plan,
    files: &[File],
    staging: RelationId,
) -> Result<(u64, Findings)> {
    let (mut readers, _) = Readers::after(cluster, None).await?;
    let (split, mut pieces, mut unaligned) = (Split::new(files, readers.threads.len()), Vec::new(), Vec::new());
    for file in files {
        let cut = if plan.can_cut(file) { split.cut(file) } else { vec![Piece::whole(file.clone())] };
        if cut.len() > 1 && plan.style.is_some() { unaligned.extend(cut) } else { pieces.extend(cut) }
    }
    if let Some(style) = &plan.style {
        let (mut surveys, mut fruitless) = (BTreeMap::new(), 0);
        let survey = |number: usize| Task::Survey(unaligned[number].clone(), style.quote);
        while let Err(error) = readers.share_out(cluster, unaligned.len(), survey, &mut surveys).await {
            readers = readers.next(cluster, error, &mut fruitless).await?.0;
        }
        pieces.extend(Split::align(unaligned.into_iter().zip(surveys.into_values())));
    }

    let (tasks, generation) = (split.group(pieces), readers.generation);
    let mut parts = Vec::from_iter((0..tasks.len()).map(|number| LoadPart { staging, number, generation, rows: 0 }));
    let (mut answers, mut fruitless) = (BTreeMap::<_, (u64, Findings)>::new(), 0);
    loop {
        let load =
            |number: usize| Task::Load(plan.for_pieces(&tasks[number]).into(), tasks[number].clone(), parts[number]);
        let Err(error) = readers.share_out(cluster, tasks.len(), load, &mut answers).await else {
            let (rows, mut all) = (answers.values().map(|(rows, _)| rows).sum(), Findings::default());
            answers.into_values().for_each(|(_, findings)| all.extend(findings));
            return Ok((rows, all));
        };
        let (snapshot, staged);
        ((readers, snapshot), staged) = (readers.next(cluster, error, &mut fruitless).await?, staged_rows(&parts));
        let resumed = Vec::from_iter(parts.iter().map(|part| cluster.resume_part(&*snapshot, *part)));
        parts = stream::iter(resumed).buffered(READS_AT_ONCE).try_collect().await?;
        fruitless = if staged_rows(&parts) > staged { 0 } else { fruitless };
    }
}

fn staged_rows(parts: &[LoadPart]) -> u64 {
    parts.iter().map(|part| part.rows).sum()
}

/// The workers that read files in one generation.
struct Readers {
    generation: Generation,
    /// Each worker, once for each of its threads.
    threads: Vec<PeerAddress>,
}

impl Readers {
    /// Those of the present generation, once that is later than the one that has `ended`; and a commit from before they write.
    async fn after(cluster: &dyn Cluster, ended: Option<Generation>) -> Result<(Self, Arc<dyn Snapshot>)> {
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        while Instant::now() < deadline {
            // In this order, the members are those of the snapshot's generation, unless that has ended.
            let (snapshot, nodes) = (cluster.snapshot().await?, cluster.status().await?.nodes);
            let workers = || nodes.iter().filter(|node| node.partitions > 0).map(|node| node.addresses.peer.clone());
            let threads = Vec::from_iter((0..snapshot.workers_and_threads().1).flat_map(|_| workers()));
            if Some(snapshot.generation()) > ended && !threads.is_empty() {
                return Ok((Self { generation: snapshot.generation(), threads }, snapshot));
            }
            sleep(LOOK_EVERY).await;
        }
        Err(lost())
    }

    /// Their successors, if this `error` has interrupted them. That makes one more generation that may have been `fruitless`.
    async fn next(
        &self,
        cluster: &dyn Cluster,
        error: Error,
        fruitless: &mut usize,
    ) -> Result<(Self, Arc<dyn Snapshot>)> {
        *fruitless += 1;
        match error.state {
            SqlState::UNAVAILABLE | SqlState::OUTCOME_UNKNOWN if *fruitless <= MAX_FRUITLESS_GENERATIONS => {
                Self::after(cluster, Some(self.generation)).await
            }
            _ => Err(error),
        }
    }

    /// Gives each reader one task after another, of the first `count` that have no `answers` yet.
    async fn share_out<T: DeserializeOwned + Send>(
        &self,
        cluster: &dyn Cluster,
        count: usize,
        task: impl Fn(usize) -> Task + Sync,
        answers: &mut BTreeMap<usize, T>,
    ) -> Result<()> {
        let queue = &Mutex::new(Vec::from_iter((0..count).filter(|it| !answers.contains_key(it))).into_iter());
        let (next, task, answers) = (|| queue.lock().next(), &task, &Mutex::new(answers));
        let work = |reader| async move {
            while let Some(number) = next() {
                let answer = task(number).run_on(cluster, reader).await?;
                answers.lock().insert(number, answer);
            }
            Result::<()>::Ok(())
        };
        try_join_all(Vec::from_iter(self.threads.iter().map(work))).await.map(drop)
    }
}

async fn count(cluster: &dyn Cluster, relation: RelationId) -> Result<u64> {
    let read = Read { relation, selection: Default::default(), columns: Vec::new() };
    let batches = stream::select_all(cluster.snapshot().await?.read(read).await?);
    batches.try_fold(0, async |rows, batch| Ok(rows + batch.num_rows() as u64)).await
}
