//! Runs that a worker without any state stores for an owner: a backfill's output, or a part of a merge.
//!
//! The collector knows objects only by what the members of a commit report. So the owner lends some of its own object names, and
//! holds them meanwhile. The borrower reports to nobody, and can be stopped at any moment.
//!
//! > **Invariant.** A name is lent once, and its owner holds it from then until the runs in it are adopted or given up.
//!
//! So two attempts never write the same object, and no object is collected before its runs hold it. What a borrower writes after
//! it has been given up is an orphan, which the next listing of the bucket finds.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, try_join_all};
use seamline_core::{ObjectName, Result, SqlState};
use serde::{Deserialize, Serialize};

use super::writer::{Errand, Input, Objects};
use super::{RunWriter, Shared, Sizes, State};
use crate::trace::run::{Hold, Run};
use crate::{Block, Key, Layout, Store, Trace};

/// How long a borrower may take before the owner does the same work too. One thread needs about half of that for a slice of a merge.
pub const HEDGE_LOAN_AFTER: Duration = Duration::from_secs(5);
/// The most parts that a whole slice of a merge is cut into. Each fetches the segments at its ends again.
const MAX_PARTS_PER_SLICE: u64 = 8;

/// The right to write some objects in an owner's name. It is not `Clone`, as it must be used only once.
#[derive(Serialize, Deserialize)]
pub struct Loan {
    first: ObjectName,
    /// One at least. The last object takes all that the others have left over, however much that is.
    count: u64,
    /// See [`Store::is_beyond_memory`]. It is the owner who will look keys up.
    is_beyond_memory: bool,
}

/// The owner's side of a [`Loan`], which spares its objects for as long as it lives.
pub struct Lent {
    shared: Arc<Shared>,
    names: Vec<Hold>,
}

/// What a borrower has stored: for each of its inputs a run, or none if the rows added up to nothing.
#[derive(Serialize, Deserialize)]
pub struct BorrowedRuns(Vec<Option<Run>>);

/// Some keys of a merge, for a borrower to do.
#[derive(Serialize, Deserialize)]
pub struct MergePart {
    loan: Loan,
    trace: Trace,
    /// Each is to become a run.
    ranges: Vec<Range<Key>>,
    is_probed: bool,
    is_truncated: bool,
}

/// Has one other worker [run](MergePart::run) a part of a merge.
pub type Merger = Arc<dyn Fn(MergePart) -> BoxFuture<'static, Result<BorrowedRuns>> + Send + Sync>;

impl Loan {
    /// Stores the sum of each list of blocks as a run. No layout may be [vital](Layout::vital).
    pub async fn write(
        self,
        store: &Store,
        sizes: Sizes,
        sums: Vec<(Arc<Layout>, Vec<Block>)>,
    ) -> Result<BorrowedRuns> {
        let input = |(layout, blocks): (_, Vec<Block>)| {
            let runs = blocks.into_iter().filter(|block| block.rows() > 0).map(Run::in_memory).map(Arc::new);
            Input::from(Trace::new(layout, runs.collect()))
        };
        self.write_inputs(store, sizes, sums.into_iter().map(input).collect()).await
    }

    async fn write_inputs(self, store: &Store, sizes: Sizes, inputs: Vec<Input>) -> Result<BorrowedRuns> {
        if inputs.iter().any(|input| input.trace.layout.is_vital()) {
            return Err(SqlState::INTERNAL.error("only their owner stores vital runs"));
        }
        let objects = Objects::borrowed(store.clone(), sizes, self.first, self.count, self.is_beyond_memory);
        objects.write_ranges(&store.cold(), inputs, Errand::Ship).await.map(BorrowedRuns)
    }
}

impl Lent {
    fn of(shared: &Arc<Shared>, count: u64) -> (Self, Loan) {
        let names = shared.objects.next_names(count);
        let loan = Loan { first: *names[0], count, is_beyond_memory: shared.objects.store.is_beyond_memory() };
        (Self { shared: shared.clone(), names }, loan)
    }

    /// Makes the runs the owner's, each as a trace of its layout.
    pub async fn adopt(self, runs: BorrowedRuns, layouts: Vec<Arc<Layout>>) -> Result<Vec<Trace>> {
        let runs = self.adopt_runs(runs, layouts.len()).await?.into_iter();
        Ok(layouts.into_iter().zip(runs).map(|(it, run)| Trace::new(it, Vec::from_iter(run.map(Arc::new)))).collect())
    }

    /// Fails unless there are `count`, and their objects are in the owner's own bucket. The borrower's may be a copy of that.
    async fn adopt_runs(self, BorrowedRuns(runs): BorrowedRuns, count: usize) -> Result<Vec<Option<Run>>> {
        let objects = &self.shared.objects;
        let named = || runs.iter().flatten().flat_map(|run| &run.objects).map(|(name, _)| *name);
        if runs.len() != count || named().any(|name| self.names.iter().all(|lent| **lent != name)) {
            return Err(SqlState::INTERNAL.error("another worker has stored other runs than it was asked to"));
        }
        let used = Vec::from_iter(self.names.iter().map(|it| **it).filter(|&lent| named().any(|name| name == lent)));
        let bucket = objects.store.bucket().in_background();
        if try_join_all(used.iter().map(|&name| bucket.has(name))).await?.contains(&false) {
            return Err(SqlState::UNAVAILABLE.error("what another worker has stored is not in this worker's store"));
        }
        objects.stored.lock().extend(used);
        Ok(runs.iter().map(|run| run.as_ref().map(|run| Arc::unwrap_or_clone(objects.held_copy(run)))).collect())
    }
}

impl MergePart {
    /// Does it, through the borrower's own `store`.
    pub async fn run(self, store: &Store, sizes: Sizes) -> Result<BorrowedRuns> {
        let Self { loan, trace, ranges, is_probed, is_truncated } = self;
        trace.prefetch(&store.cold(), &Key::everything(), trace.stored_rows() as usize).await?;
        let input = |range| Input { trace: trace.clone(), range, is_probed, is_truncated };
        loan.write_inputs(store, sizes, ranges.into_iter().map(input).collect()).await
    }
}

/// Has some of the `mergers` do a slice of a merge, whose inputs are those of its output and of its remainder. Returns the runs of
/// the output in order, and then the remainder. They are in this worker's disk cache by then, as if it had written them.
pub(super) async fn merge_at(
    mergers: &[Merger],
    shared: &Arc<Shared>,
    store: &Store,
    [output, remainder]: &[Input; 2],
) -> Result<Vec<Option<Run>>> {
    let (Input { trace, range, is_probed, is_truncated }, sizes) = (output, &shared.objects.sizes);
    let by_size = (trace.unpacked_bytes() * MAX_PARTS_PER_SLICE / sizes.slice_bytes).clamp(1, MAX_PARTS_PER_SLICE);
    let count = by_size.min(mergers.len() as u64);
    let mut parts = Vec::from_iter(cut(trace, range, count as usize).into_iter().map(|range| vec![range]));
    parts.last_mut().expect("one at least").push(remainder.range.clone());
    let names = trace.bytes_in_bucket() / count / sizes.object_bytes as u64 + 1;
    let mut first_merger = None;
    let parts = parts.into_iter().enumerate().map(|(number, ranges)| {
        let ((lent, loan), run_count) = (Lent::of(shared, names), ranges.len());
        // Owners, and one owner's slices, begin at different mergers.
        let first =
            *first_merger.get_or_insert(loan.first.writer as usize * count as usize + loan.first.sequence as usize);
        let replica = trace.replica(&(ranges[0].start.clone()..ranges[run_count - 1].end.clone()));
        let part = MergePart { loan, trace: replica, ranges, is_probed: *is_probed, is_truncated: *is_truncated };
        let merging = mergers[(first + number) % mergers.len()](part);
        async move {
            let runs = lent.adopt_runs(merging.await?, run_count).await?;
            let merged = Trace::new(trace.layout.clone(), runs.iter().flatten().cloned().map(Arc::new).collect());
            merged.prefetch(store, &Key::everything(), merged.stored_rows() as usize).await.map(|()| runs)
        }
    });
    Ok(try_join_all(Vec::from_iter(parts)).await?.into_iter().flatten().collect())
}

/// Cuts a `range` into `count` parts or fewer, in each of which about as many of the segments of `trace` start.
fn cut(trace: &Trace, range: &Range<Key>, count: usize) -> Vec<Range<Key>> {
    let mut starts = Vec::from_iter(trace.runs.iter().flat_map(|run| &run.entries).map(|entry| &entry.bounds.start));
    starts.sort();
    let cuts = (1..count).map(|part| starts[part * starts.len() / count]).filter(|cut| range.contains(cut));
    let mut bounds = Vec::from_iter([&range.start].into_iter().chain(cuts));
    bounds.dedup();
    bounds.push(&range.end);
    bounds.windows(2).map(|ends| ends[0].clone()..ends[1].clone()).collect()
}

impl RunWriter {
    /// Lends the names of so many objects, one at least.
    pub fn lend(&self, count: u64) -> (Lent, Loan) {
        Lent::of(&self.shared, count)
    }
}

impl State {
    /// Says who is to do the large merges of [unfinished](Self::set_unfinished) views, and of the layers that their scans have left. With nobody, this worker does.
    pub fn set_mergers(&mut self, mergers: Vec<Merger>) {
        *self.shared.mergers.lock() = mergers;
    }
}
