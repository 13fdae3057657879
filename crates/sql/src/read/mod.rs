//! One-off reads, at one committed epoch.
//!
//! DataFusion joins, groups, sorts and runs windows, in parallel. It is never shown SQL, nor an expression: those reach
//! it as opaque functions. So nothing that it believes about types or overflow can change an answer, and no query can
//! make it open a file, but for those that it spills to.

mod batch_size;
mod copies;
mod effort;
mod evaluator;
mod functions;
mod lookups;
mod lower;
mod scan;
mod spill;
mod whole;

use std::panic::resume_unwind;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::{fs, io};

use arrow::array::RecordBatch;
use arrow::error::ArrowError;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::DataFusionError;
use datafusion::execution::disk_manager::{DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::memory_pool::FairSpillPool;
use datafusion::execution::runtime_env::{RuntimeEnv, RuntimeEnvBuilder};
use datafusion::execution::{SessionState, SessionStateBuilder, TaskContext};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::limit_pushdown_past_window::LimitPushPastWindows;
use datafusion::physical_optimizer::optimizer::PhysicalOptimizer;
use datafusion::physical_optimizer::projection_pushdown::ProjectionPushdown;
use datafusion::physical_optimizer::topk_aggregation::TopKAggregation;
use datafusion::physical_optimizer::topk_repartition::TopKRepartition;
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::stream::RecordBatchReceiverStream;
use datafusion::physical_plan::windows::WindowAggExec;
use datafusion::physical_plan::{ExecutionPlan, SendableRecordBatchStream, execute_stream};
use datafusion::physical_planner::{DefaultPhysicalPlanner, PhysicalPlanner};
use datafusion::prelude::SessionConfig;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use seamline_core::batches::bytes_of;
use seamline_core::cluster::{Cluster, Snapshot};
use seamline_core::{Error, Result, SqlState};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use self::batch_size::{BatchSize, PARALLELISM};
pub use self::effort::{Effort, move_long_reads};
pub use self::lookups::LookupPlan;
use self::scan::Sources;
pub(crate) use self::scan::selection;
use crate::effect::Effect;
use crate::error::OUT_OF_MEMORY;
use crate::rel::{Rel, Source};
use crate::value::Type;

/// A read with more operators is not split. Each part of each has an equal claim on memory, and all would get too little.
const MAX_PARALLEL_OPERATORS: usize = 500;
/// The most bytes that one read's sorts together set aside for merging spilled runs. Each takes its share even for ten
/// rows, and a query with nested subqueries can have hundreds.
const SORT_RESERVE_BYTES: usize = 32 << 20;
/// How much of its result a read holds back at first. Until it has returned a row it can restart with smaller batches,
/// so a small result never fails for the memory that large batches of wide values might take.
const HELD_BACK_BYTES: usize = 64 << 10;
/// Each takes one of a task's 128 turns on the way down a plan, so too many would never let it reach a leaf.
const MAX_YIELDING_JOINS: usize = 32;

pub type Batches = BoxStream<'static, Result<RecordBatch>>;

/// Until [`limit_reads`] is called, reads have no limit and no files.
static SESSION: OnceLock<SessionState> = OnceLock::new();

/// Lets the joins, groups and sorts of all reads in this process hold `memory_bytes` together. Beyond that, sorts and
/// groups spill up to `disk_bytes` into `folder`, which is emptied first, and other reads fail. Call it before any read.
pub fn limit_reads(memory_bytes: usize, folder: &Path, disk_bytes: u64) -> io::Result<()> {
    let _ = fs::remove_dir_all(folder);
    fs::create_dir_all(folder)?;
    let files = DiskManagerBuilder::default().with_mode(DiskManagerMode::Directories(vec![folder.into()]));
    let files = files.with_max_temp_directory_size(disk_bytes).build().map_err(io::Error::other)?;
    let files = Arc::new(spill::ChecksummedFiles(Arc::new(files)));
    let runtime = RuntimeEnvBuilder::new()
        .with_memory_pool(Arc::new(FairSpillPool::new(memory_bytes)))
        .with_disk_manager_builder(DiskManagerBuilder::default().with_temp_file_factory(files));
    let session = new_session(runtime.build_arc().map_err(io::Error::other)?);
    SESSION.set(session).map_err(|_| io::Error::other("reads have begun"))
}

fn session() -> &'static SessionState {
    SESSION.get_or_init(|| {
        let no_files = DiskManagerBuilder::default().with_mode(DiskManagerMode::Disabled);
        new_session(RuntimeEnvBuilder::new().with_disk_manager_builder(no_files).build_arc().expect("no files to make"))
    })
}

fn new_session(runtime: Arc<RuntimeEnv>) -> SessionState {
    let config = SessionConfig::new()
        .with_target_partitions(PARALLELISM)
        .with_round_robin_repartition(false)
        // It would interleave a union's inputs while they are partitioned alike, and fail once a later rule had changed one.
        .set_bool("datafusion.optimizer.prefer_existing_union", true)
        // Merging sorted batches takes more memory than was set aside for them, so a full sort would fail to spill.
        .with_sort_in_place_threshold_bytes(usize::MAX)
        .set_bool("datafusion.optimizer.enable_dynamic_filter_pushdown", false);
    let unsound: [&dyn PhysicalOptimizerRule; _] = [
        // It would compute a value ahead of the filter that guards it.
        &ProjectionPushdown::new(),
        // These would cut the input of a window to a limit above it, and so drop rows that its frames read.
        &LimitPushPastWindows::new(),
        &TopKAggregation::new(),
        &TopKRepartition::new(),
    ];
    let mut rules = PhysicalOptimizer::new().rules;
    rules.retain(|rule| unsound.iter().all(|other| other.name() != rule.name()));
    SessionStateBuilder::new()
        .with_config(config)
        .with_runtime_env(runtime)
        .with_physical_optimizer_rules(rules)
        .build()
}

/// A column of a query's result.
#[derive(Clone, Debug, PartialEq)]
pub struct Field {
    /// Its name, which others may share.
    pub name: String,
    /// Its type.
    pub ty: Type,
}

/// A query that is ready to run.
pub struct Query {
    pub(crate) rel: Rel,
    pub(crate) fields: Vec<Field>,
    pub(crate) effects: Vec<(usize, Effect)>,
    /// Whether it calls `current_epoch()`.
    pub(crate) tells_epoch: bool,
}

impl Query {
    /// The columns of its rows.
    pub fn fields(&self) -> &[Field] {
        &self.fields
    }

    /// The indices of the columns in which it yields the arguments of an [`Effect`], in place of a value of their type.
    pub fn effects(&self) -> &[(usize, Effect)] {
        &self.effects
    }

    /// Whether it reads one materialized view, which its catalog has as a plain one, and meets every error that the view has.
    pub fn computes_whole_view(&self) -> bool {
        self.rel.computes_whole_view()
    }

    /// Whether it only copies rows of one table or view. Starting it then takes time in proportion to its text, and spawns no task.
    pub fn only_copies(&self) -> bool {
        let source = std::iter::successors(Some(&self.rel), |rel| rel.inputs().pop()).last();
        scan::only_copies(&self.rel) && matches!(source, Some(Rel::Scan(Source::Relation(..), _)))
    }

    /// Starts it. Dropping the stream cancels it.
    pub async fn run(self, cluster: Arc<dyn Cluster>, snapshot: Arc<dyn Snapshot>) -> Result<Batches> {
        self.run_on(Sources { cluster, snapshot, effort: Effort::default() }).await
    }

    async fn run_on(self, sources: Sources) -> Result<Batches> {
        let (query, effort) = (Arc::new(self), sources.effort.clone());
        let mut size = BatchSize::first();
        let mut batches = query.clone().attempt(sources.clone(), size.clone(), effort.clone()).await?;
        let settled = async move {
            loop {
                let first = first_rows(&mut batches).await;
                let Some(smaller) = size.restart() else { return Ok::<_, Error>(stream::iter(first).chain(batches)) };
                drop(batches);
                size = smaller;
                batches = query.clone().attempt(sources.clone(), size.clone(), effort.clone()).await?;
            }
        };
        Ok(stream::once(settled).try_flatten().boxed())
    }

    /// Starts it with one batch size.
    async fn attempt(self: Arc<Self>, sources: Sources, size: Arc<BatchSize>, effort: Effort) -> Result<Batches> {
        let (effort, stop) = effort.stoppable();
        let (opening, guard) = evaluator::planning(self.open(sources, size, effort.clone()));
        let batches = effort.clone().run(opening).await?;
        Ok(effort.draw(batches).inspect(move |_| _ = (&guard, &stop)).fuse().boxed())
    }

    async fn open(self: Arc<Self>, sources: Sources, size: Arc<BatchSize>, effort: Effort) -> Result<Batches> {
        if let Some(streams) = sources.open(&self.rel).await? {
            let batches = stream::select_all(streams).boxed();
            return Ok(if scan::only_copies(&self.rel) { batches } else { spawn(effort.draw(batches)) });
        }
        let plan = lower::lower(&self.rel, &sources, &size).await.map_err(translate)?;
        let partitions = if self.rel.extent().0 > MAX_PARALLEL_OPERATORS { 1 } else { size.partitions() };
        let mut session = session().clone();
        *session.config_mut() =
            session.config().clone().with_batch_size(size.rows()).with_target_partitions(partitions);
        let plan = DefaultPhysicalPlanner::default().create_physical_plan(&plan, &session).await.map_err(translate)?;
        Ok(start(plan, &session).map_err(translate)?.map_err(translate).boxed())
    }
}

/// The batches up to [`HELD_BACK_BYTES`], the end or an error.
async fn first_rows(batches: &mut Batches) -> Vec<Result<RecordBatch>> {
    let (mut first, mut bytes) = (Vec::new(), 0);
    while bytes < HELD_BACK_BYTES
        && let Some(batch) = batches.next().await
    {
        let of_values = |batch: &RecordBatch| batch.num_rows() + bytes_of(batch);
        bytes += size_of_val(&batch) + batch.as_ref().map_or(HELD_BACK_BYTES, of_values);
        first.push(batch);
    }
    first
}

/// The context to run `plan` in, with a share of [`SORT_RESERVE_BYTES`] for each of its sorts.
fn task_context(plan: &dyn ExecutionPlan, session: &SessionState) -> Arc<TaskContext> {
    fn sorts(plan: &dyn ExecutionPlan) -> usize {
        usize::from(plan.name() == "SortExec") + plan.children().into_iter().map(|it| sorts(&**it)).sum::<usize>()
    }
    let share = (SORT_RESERVE_BYTES / PARALLELISM / sorts(plan).max(1)).min(1 << 20);
    let config = session.config().clone().with_sort_spill_reservation_bytes(share);
    Arc::new(TaskContext::from(session).with_session_config(config))
}

/// Computes batches in a task of the current runtime, so that whoever takes them is always free to drop them.
fn spawn(mut batches: Batches) -> Batches {
    let (sender, receiver) = mpsc::channel(1);
    let task = AbortOnDropHandle::new(tokio::spawn(async move {
        while let Ok(place) = sender.reserve().await
            && let Some(batch) = batches.next().await
        {
            place.send(batch);
        }
    }));
    let next = async |(mut receiver, task): (mpsc::Receiver<_>, AbortOnDropHandle<()>)| match receiver.recv().await {
        Some(batch) => Some((batch, (receiver, task))),
        None => task.await.map_or_else(|failure| resume_unwind(failure.into_panic()), |()| None),
    };
    stream::unfold((receiver, task), next).boxed()
}

/// Runs a plan in tasks of the current runtime, so that whoever takes its rows is always free to drop them.
fn start(plan: Arc<dyn ExecutionPlan>, session: &SessionState) -> datafusion::error::Result<SendableRecordBatchStream> {
    // DataFusion gives way only as it reads a leaf, but a join can make rows for hours out of one batch.
    let mut joins = 0;
    let plan = plan.transform_up(|node| {
        if let Some(window) = node.downcast_ref::<WindowAggExec>() {
            return whole::bounded(window).map(Transformed::yes);
        }
        if node.children().len() != 2 || joins == MAX_YIELDING_JOINS {
            return Ok(Transformed::no(node));
        }
        joins += 1;
        Ok(Transformed::yes(Arc::new(CooperativeExec::new(node)) as _))
    })?;
    let mut batches = execute_stream(plan.data.clone(), task_context(&*plan.data, session))?;
    let mut received = RecordBatchReceiverStream::builder(batches.schema(), 1);
    let sender = received.tx();
    received.spawn(async move {
        while let Some(batch) = batches.next().await {
            let failed = batch.is_err();
            if sender.send(batch).await.is_err() || failed {
                break;
            }
        }
        Ok(())
    });
    Ok(received.build())
}

/// One of our errors, to pass through DataFusion.
fn external(error: Error) -> DataFusionError {
    DataFusionError::External(Box::new(error))
}

/// The reverse of [`external`].
fn translate(error: DataFusionError) -> Error {
    match error.find_root() {
        DataFusionError::External(own) if let Some(own) = own.downcast_ref::<Error>() => own.clone(),
        DataFusionError::ResourcesExhausted(_) => {
            OUT_OF_MEMORY.error("the query needs more memory than reads may use; a materialized view has no such limit")
        }
        // The only files are those that it spills to.
        DataFusionError::IoError(error) if error.kind() == io::ErrorKind::InvalidData => {
            SqlState::UNAVAILABLE.error(format!("the query must be run again: {error}"))
        }
        DataFusionError::IoError(error) => {
            let cause = if error.kind() == io::ErrorKind::Other { "no more room".into() } else { error.to_string() };
            OUT_OF_MEMORY.error(format!("the query outgrew memory, and can't spill to the disk: {cause}"))
        }
        DataFusionError::ArrowError(error, _) if matches!(**error, ArrowError::OffsetOverflowError(_)) => {
            SqlState::LIMIT_EXCEEDED.error("the query repeats values that are too large; a materialized view can")
        }
        root @ DataFusionError::NotImplemented(_) => SqlState::NOT_SUPPORTED.error(root),
        _ => SqlState::INTERNAL.error(error),
    }
}
