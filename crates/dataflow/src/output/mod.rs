//! The stateless half of a flow: from an operator's output to sorted batches for arrangements.
//!
//! Every transform treats a row the same way whatever its weight and whatever is beside it, so a retraction undoes just
//! what its row did. That goes for failing too: an error is a weighted row of the view's errors.
//!
//! A transform may widen rows without limit. So batches are cut to about `batch_bytes` on the way, and the task yields
//! between the cuts, which lets its meter stop it. Expressions are measured as they run, and a batch for which they take too
//! much is halved. If one row is too much, the work is refused and its view fails. That is not the row's error, which would
//! have to be the same on a worker of any size.

mod buffer;
pub mod level;
mod matched;
pub mod overflow;
mod probe;
mod recursion;
pub mod spread;
mod truncation;

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, BooleanArray, Decimal128Array, Int64Array, NullArray, StringArray,
};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::datatypes::{ArrowPrimitiveType, DataType, Decimal128Type, Int16Type, Int32Type, Int64Type};
use futures::future::BoxFuture;
use seamline_core::dictionary::decode;
use seamline_core::expr::Expr;
use seamline_core::ones::are_known_ones;
use seamline_core::skew::Salting;
use seamline_core::{Changes, Error, Ownership, Partition, Result, SqlState, batches, memory, terms};
use seamline_store::{ArrangementId, Layout, Sorted};
use serde::{Deserialize, Serialize};

use self::buffer::Buffer;
pub(crate) use self::probe::{Probe, ProbeId, ProbeInputs};
use self::truncation::Truncators;
use crate::broadcast::{Access, BuildSide};
use crate::cutoffs::Cutoffs;
use crate::exchange::Piece;
use crate::host::budget::FAN_OUT;
use crate::host::meter::Meter;
use crate::scalar::{Scalar, bytes_of, truth};
use crate::{Host, Tuning};

/// How much a [`Transform::Unnest`] hands on at once.
const UNNESTED_BYTES: usize = 1 << 20;
/// The width of computed values is estimated from this many rows, before it is paid for a whole batch.
const SAMPLE_ROWS: usize = 8;
/// A batch of fewer rows isn't worth a sample.
const FEWEST_TO_SAMPLE: usize = 1024;
/// The expressions of one transform may take one part in this many of the memory. Their values are copied several times later.
const EXPRESSION_SHARE: u64 = 8;

/// One use of a flow's output.
#[derive(Serialize, Deserialize)]
pub(crate) struct Sink {
    pub transforms: Vec<Transform>,
    pub target: Target,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Target {
    pub id: ArrangementId,
    pub layout: Arc<Layout>,
}

/// What is done to each row, by itself.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum Transform {
    Filter(Scalar),
    /// Keeps the rows with a value in each of these columns.
    NotNull(Vec<usize>),
    Project(Vec<Scalar>),
    /// A projection whose expressions give NULL, and no error, for the rows in which this `Boolean` column is false.
    ProjectMatched(usize, Vec<Scalar>),
    /// Keeps these columns, and adds the elements of these lists: see [`Changes::unnest`].
    Unnest(Vec<usize>, Vec<Scalar>),
    /// Keeps these columns, and adds a sum for each measure.
    Measure(Vec<usize>, Vec<Measure>),
    Probe(Probe),
    /// Adds a key that the row's values pick: see [`spread`].
    Spread,
    /// The same for the rows whose `key` columns have one of the `hot` hashes. All others get 0.
    SpreadHot {
        key: Vec<usize>,
        hot: Vec<Partition>,
    },
    /// Gives the row once with each of those keys.
    Broadcast,
    /// Adds the salt of a row whose key is these columns, or gives it once with each: see [`seamline_core::skew`].
    Salt(Vec<usize>, Salting),
    /// Adds the [`level`] of the range between these two columns.
    Level([usize; 2]),
    /// Replaces the row by a short hash: see [`overflow::buckets`].
    Bucket,
    /// Replaces the row by the product of its last two columns: see [`overflow::pair_count`].
    PairCount,
    /// Replaces the row by an error if it says that a join has more rows than this, and otherwise drops it.
    FailAbove(u64),
    /// Keeps the rows in which all columns after the first so many, which are counts, are 0; and drops those columns.
    Unseen(usize),
    /// Replaces the row by the error of a recursion that has more than this many levels.
    TooDeep(u32),
    /// Adds a [mark](seamline_store::Mark). It is a sink's last, and lets a scan drop all but this many rows of each key.
    Truncate(usize),
}

/// What a row adds to a sum, times its weight.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Measure {
    /// 1 if this column has a value.
    Count(usize),
    /// This column's value, if any.
    Sum(usize),
}

/// Takes what a flow's operator emits.
pub(crate) struct Output<'a> {
    pub host: &'a Host,
    pub meter: &'a Meter,
    /// Its flow's, if that is a top-N that is updated by an epoch.
    pub cutoffs: Option<&'a Cutoffs>,
    /// The most rows that its operator is about to scan, over all pages, until that has counted them towards its hash tables.
    pub rows_ahead: usize,
    /// How many rows have got past [`ProbeInputs::only`].
    pub rows_with_changed_keys: usize,
    pub truncators: Truncators,
    pub sinks: &'a [Sink],
    errors_target: &'a Target,
    ownership: &'a Ownership,
    /// One for each sink.
    buffers: Vec<Buffer<'a>>,
    /// See [`Self::common_filters`], once that has been asked for.
    common_filters: Option<Arc<[Scalar]>>,
    errors: Errors,
    /// Whether the rows in hand have met the present transform before, so that its errors are counted already.
    is_repeat: bool,
    /// How many sinks share the present transform. Each counts its errors, so that their weights don't depend on which sinks
    /// share a flow.
    sharing_sinks: i64,
    pieces: Vec<Piece>,
    /// The rows that have been through all transforms, if they go here and to no arrangement.
    collected: Option<Vec<Changes>>,
    /// Why what has been emitted is not all, if it isn't.
    refusal: Option<Error>,
    /// The hash tables that were last probed, which the cache thus keeps for the next batch.
    loaded: [Vec<BuildSide>; 2],
}

/// The weight of each error, by its SQLSTATE and message.
type Errors = BTreeMap<(String, String), i64>;

fn note(errors: &mut Errors, error: Error, weight: i64) {
    add(errors, (error.state.as_str().to_owned(), error.message), weight);
}

fn add(errors: &mut Errors, error: (String, String), weight: i64) {
    let total = errors.entry(error).or_default();
    *total = total.wrapping_add(weight);
}

impl<'a> Output<'a> {
    pub fn new(
        host: &'a Host,
        meter: &'a Meter,
        sinks: &'a [Sink],
        errors_target: &'a Target,
        ownership: &'a Ownership,
    ) -> Self {
        let buffers = sinks
            .iter()
            .map(|sink| Buffer::new(&sink.target.layout, &host.tuning, ownership.partition_count()))
            .collect();
        Self {
            host,
            meter,
            cutoffs: None,
            rows_ahead: 0,
            rows_with_changed_keys: 0,
            truncators: Truncators::default(),
            sinks,
            errors_target,
            ownership,
            buffers,
            common_filters: None,
            errors: BTreeMap::new(),
            is_repeat: false,
            sharing_sinks: 1,
            pieces: Vec::new(),
            collected: None,
            refusal: None,
            loaded: Default::default(),
        }
    }

    /// Has it keep its rows as they come, for [`Self::collected`]. No transform may be able to fail.
    pub fn collecting(self) -> Self {
        Self { collected: Some(Vec::new()), ..self }
    }

    /// Those rows.
    pub fn collected(self) -> Result<Vec<Changes>> {
        self.refusal.map_or(Ok(self.collected.unwrap_or_default()), Err)
    }

    /// Emits rows of an operator whose sinks have no probes.
    pub async fn emit(&mut self, changes: &Changes) {
        self.emit_probing(changes, &ProbeInputs::default()).await.expect("only a probe reads the store")
    }

    pub async fn emit_probing(&mut self, changes: &Changes, probed: &ProbeInputs) -> Result<()> {
        let has = |sink: &Sink, id| sink.probes().any(|probe| probe.id == id);
        let is_reached = |&sink: &usize| probed.only.as_ref().is_none_or(|(id, _)| has(&self.sinks[sink], *id));
        let sinks = Vec::from_iter((0..self.sinks.len()).filter(is_reached));
        let outcome = self.run(&sinks, 0, changes.clone(), probed).await;
        (self.is_repeat, self.sharing_sinks) = (false, 1);
        outcome
    }

    /// Keeps the hash tables of these inputs and of the ones before them, as an update alternates between two.
    pub fn keep_loaded(&mut self, probed: &ProbeInputs) {
        self.loaded.swap(0, 1);
        self.loaded[0] = probed.build_sides.values().cloned().collect();
    }

    /// Takes rows through the transforms of some sinks, from the one at `place` on. Sinks that begin alike share the work.
    async fn run(
        &mut self,
        sinks: &[usize],
        mut place: usize,
        mut changes: Changes,
        probed: &ProbeInputs,
    ) -> Result<()> {
        let (all, max_bytes) = (self.sinks, self.host.tuning.batch_bytes);
        while !changes.is_empty() && !sinks.is_empty() && self.refusal.is_none() {
            let (next, len) = (all[sinks[0]].transforms.get(place), changes.len());
            let is_shared = |sink: &usize| *sink == sinks[0] || all[*sink].transforms.get(place) == next;
            if !sinks.iter().all(is_shared) {
                let (alike, others): (Vec<_>, Vec<_>) = sinks.iter().copied().partition(is_shared);
                self.run_parts(&alike, place, [changes.clone()].into_iter(), probed).await?;
                return self.run_parts(&others, place, [changes].into_iter(), probed).await;
            }
            self.is_repeat = probed.is_repeat(&all[sinks[0]].transforms[place..]);
            self.sharing_sinks = sinks.len() as i64;
            let is_read = |column| sinks.iter().any(|&sink| is_read(&all[sink].transforms[place + 1..], column));
            let slices =
                |rows: Changes, step| (0..len).step_by(step).map(move |start| rows.slice(start..len.min(start + step)));
            changes = match next {
                None => {
                    self.deliver(sinks, changes).await;
                    break;
                }
                Some(Transform::Probe(probe)) => {
                    if let Some((_, keys)) = probed.only.as_ref().filter(|(id, _)| *id == probe.id) {
                        let keep = keys.contains(&changes.project(&probe.key).decoded());
                        if keep.count_set_bits() < len {
                            changes = changes.filter(&keep.into());
                            continue;
                        }
                        self.rows_with_changed_keys += len;
                    }
                    probe.key.iter().for_each(|&key| changes.columns[key] = decode(&changes.columns[key]));
                    let (side, keys) = (&probed.build_sides[&probe.id], changes.project(&probe.key));
                    let table = match side.access(&self.host.store, &keys).await? {
                        Access::Table(table) => Some(table),
                        Access::Runs(trace) => probe.look_up(&changes, trace, self.host, self.meter).await?,
                        Access::Mixed(marked) => {
                            let parts = [!&marked, marked].map(|rows| changes.filter(&rows.into()));
                            return self.run_parts(sinks, place, parts.into_iter(), probed).await;
                        }
                    };
                    let Some(table) = table else {
                        return self.run_parts(sinks, place, slices(changes, len.div_ceil(4)), probed).await;
                    };
                    let fitting = (max_bytes / table.widest.max(1)).max(1);
                    if fitting < len / 2 {
                        return self.run_parts(sinks, place, slices(changes, fitting), probed).await;
                    }
                    probe.timed(self.host, len, || {
                        probe.join(changes, &table, &is_read, |condition, pairs| self.test_pairs(condition, pairs))
                    })
                }
                Some(transform @ (Transform::Project(scalars) | Transform::Unnest(_, scalars))) => {
                    let fitting = self.rows_that_fit(scalars, &changes);
                    let columns = (fitting >= len / 2).then(|| self.evaluate_if_room(scalars, &changes));
                    let Some(columns) = columns.flatten() else {
                        return self
                            .run_parts(sinks, place, slices(changes, fitting.min(len.div_ceil(2))), probed)
                            .await;
                    };
                    if let Transform::Unnest(kept, _) = transform {
                        let kept = changes.project(kept).decoded();
                        return self.run_parts(sinks, place + 1, kept.unnest(&columns, UNNESTED_BYTES), probed).await;
                    }
                    Changes { columns, weights: changes.weights }
                }
                Some(Transform::ProjectMatched(mark, scalars)) => {
                    let Some(mut columns) = self.evaluate_if_room(scalars, &matched::weigh(&changes, *mark)) else {
                        return self.run_parts(sinks, place, slices(changes, len.div_ceil(2)), probed).await;
                    };
                    matched::pad(&mut columns, scalars, &changes.columns[*mark]);
                    Changes { columns, weights: changes.weights }
                }
                Some(Transform::Filter(predicate)) => {
                    let Some(passes) = self.evaluate_if_room(std::slice::from_ref(predicate), &changes) else {
                        return self.run_parts(sinks, place, slices(changes, len.div_ceil(2)), probed).await;
                    };
                    let unread = changes.columns.iter_mut().enumerate().filter(|(column, _)| !is_read(*column));
                    unread.for_each(|(_, values)| *values = Arc::new(NullArray::new(len)));
                    changes.filter(&truth(&passes[0]))
                }
                Some(Transform::Salt(key, salting)) => {
                    let parts = spread::salted(changes.decoded(), key, salting, max_bytes);
                    return self.run_parts(sinks, place + 1, parts, probed).await;
                }
                Some(transform) => apply(transform, changes),
            };
            place += 1;
        }
        Ok(())
    }

    fn run_parts<'b>(
        &'b mut self,
        sinks: &'b [usize],
        place: usize,
        parts: impl Iterator<Item = Changes> + Send + 'b,
        probed: &'b ProbeInputs,
    ) -> BoxFuture<'b, Result<()>> {
        Box::pin(async move {
            for (number, part) in parts.enumerate() {
                if number > 0 {
                    tokio::task::yield_now().await;
                }
                self.run(sinks, place, part, probed).await?;
            }
            Ok(())
        })
    }

    /// Hands rows that have been through all transforms to the sinks' buffers.
    async fn deliver(&mut self, sinks: &[usize], changes: Changes) {
        if let Some(collected) = &mut self.collected {
            collected.push(changes.decoded());
            return self.meter.hold(collected[collected.len() - 1].bytes() as i64);
        }
        // They have the same transforms, so all truncate or none does.
        if sinks.iter().all(|&sink| self.truncate(sink, &changes)) {
            return;
        }
        if sinks.iter().all(|&sink| self.buffers[sink].is_hashing()) {
            return sinks.iter().for_each(|&sink| self.buffer(sink, &changes));
        }
        let (changes, max_bytes) = (changes.decoded(), self.host.tuning.batch_bytes);
        if changes.bytes() <= 2 * max_bytes {
            return sinks.iter().for_each(|&sink| self.buffer(sink, &changes));
        }
        for part in batches::cut(changes.row_bytes(), max_bytes).map(|rows| changes.slice(rows)) {
            sinks.iter().for_each(|&sink| self.buffer(sink, &part));
            tokio::task::yield_now().await;
        }
    }

    fn buffer(&mut self, sink: usize, changes: &Changes) {
        let before = self.buffers[sink].bytes();
        let filled = self.buffers[sink].add(changes);
        self.meter.hold(self.buffers[sink].bytes() as i64 - before as i64);
        filled.iter().for_each(|rows| self.push(&self.sinks[sink].target, rows));
    }

    /// The conjuncts of the filters with which all sinks begin, over the operator's output. None can fail.
    pub fn common_filters(&mut self) -> Arc<[Scalar]> {
        let find = || {
            let mut lists = self.sinks.iter().map(Sink::first_filters);
            let mut common = lists.next().unwrap_or_default();
            lists.for_each(|other| common.retain(|test| other.contains(test)));
            common.iter().flat_map(|test| self.host.compiler.conjuncts(test)).map(|it| Scalar::from(&it)).collect()
        };
        self.common_filters.get_or_insert_with(find).clone()
    }

    /// For about how many of `rows` the values of `scalars` make a batch; one at least.
    fn rows_that_fit(&self, scalars: &[Scalar], rows: &Changes) -> usize {
        if rows.len() < FEWEST_TO_SAMPLE || !scalars.iter().any(Scalar::may_widen) {
            return usize::MAX;
        }
        let sample = |scalar: &Scalar| {
            let evaluate = || scalar.evaluate(&*self.host.compiler, &rows.slice(0..SAMPLE_ROWS));
            let max_bytes = (self.host.tuning.output_bytes / EXPRESSION_SHARE) as usize;
            memory::limited(max_bytes, evaluate).map_or(max_bytes, |values| values.map_or(0, |it| bytes_of(&it)))
        };
        let bytes: usize = scalars.iter().filter(|scalar| scalar.may_widen()).map(sample).sum();
        (self.host.tuning.batch_bytes / (bytes / SAMPLE_ROWS).max(1)).max(1)
    }

    /// Which rows pass `predicate`. One on which it fails doesn't, which nobody sees while its error stands.
    pub fn test(&mut self, predicate: &Scalar, rows: &Changes) -> BooleanArray {
        let mut errors = Errors::new();
        let values =
            predicate.test_each(&*self.host.compiler, rows, &mut |error, weight| note(&mut errors, error, weight));
        self.count(errors);
        truth(&values)
    }

    /// The same for a join's `condition`, which may take much memory. After a refusal, no pair passes.
    pub fn test_pairs(&mut self, condition: &Scalar, pairs: &Changes) -> BooleanArray {
        let len = pairs.len();
        if self.refusal.is_some() {
            return vec![false; len].into();
        }
        match self.evaluate_if_room(std::slice::from_ref(condition), pairs) {
            Some(values) => truth(&values[0]),
            None => {
                let [front, back] =
                    [0..len / 2, len / 2..len].map(|half| self.test_pairs(condition, &pairs.slice(half)));
                front.iter().chain(&back).collect()
            }
        }
    }

    /// The same, for pairs whose errors were counted when they were emitted.
    pub fn retest_pairs(&mut self, condition: &Scalar, pairs: &Changes) -> BooleanArray {
        let was_repeat = std::mem::replace(&mut self.is_repeat, true);
        let holds = self.test_pairs(condition, pairs);
        self.is_repeat = was_repeat;
        holds
    }

    /// The values of `scalars` for each row, with NULL where one fails; or none, if the rows are too many for the size of
    /// their values. See [`Scalar::evaluate_each`].
    pub fn evaluate(
        &mut self,
        scalars: &[Scalar],
        rows: &Changes,
        groups: &[i64],
        max_bytes: usize,
    ) -> Option<Vec<ArrayRef>> {
        let (compiler, mut errors) = (&*self.host.compiler, Errors::new());
        let mut failed = |error, weight| note(&mut errors, error, weight);
        let columns = scalars.iter().map(|scalar| scalar.evaluate_each(compiler, rows, groups, max_bytes, &mut failed));
        let columns = columns.collect::<Option<_>>()?;
        self.count(errors);
        Some(columns)
    }

    fn count(&mut self, errors: Errors) {
        if !self.is_repeat {
            for (error, weight) in errors {
                add(&mut self.errors, error, weight.wrapping_mul(self.sharing_sinks));
            }
        }
    }

    /// The same, or none if that takes too much memory. For a single row, that is a refusal.
    fn evaluate_if_room(&mut self, scalars: &[Scalar], rows: &Changes) -> Option<Vec<ArrayRef>> {
        let Tuning { batch_bytes, output_bytes, .. } = self.host.tuning;
        if scalars.iter().all(|scalar| matches!(scalar.expr(), Expr::Column(_))) {
            return self.evaluate(scalars, rows, &[], batch_bytes);
        }
        // A row that a table has taken can always be read and copied.
        let own_bytes = if rows.len() == 1 { FAN_OUT as usize * rows.bytes() } else { 0 };
        let max_bytes = (output_bytes / EXPRESSION_SHARE) as usize + own_bytes;
        let values = memory::limited(max_bytes, || self.evaluate(scalars, rows, &[], batch_bytes)).flatten();
        if values.is_none() && rows.len() == 1 {
            self.refusal = Some(SqlState::REFUSED.error(format!(
                "computing a single row takes over {} MiB with this --memory. Make its values fewer or shorter",
                max_bytes >> 20
            )));
        }
        values
    }

    /// All that has been emitted. Fails with `REFUSED` if a row was too large.
    pub fn finish(mut self) -> Result<Vec<Piece>> {
        self.refusal.take().map_or(Ok(()), Err)?;
        self.finish_truncating();
        for (sink, buffer) in self.sinks.iter().zip(take(&mut self.buffers)) {
            self.meter.hold(-(buffer.bytes() as i64));
            buffer.finish().for_each(|rows| self.push(&sink.target, &rows));
        }
        if !self.errors.is_empty() {
            let states = StringArray::from_iter_values(self.errors.keys().map(|(state, _)| state));
            let messages = StringArray::from_iter_values(self.errors.keys().map(|(_, message)| message));
            let weights = self.errors.values().copied().collect();
            let errors = Changes { columns: vec![Arc::new(states), Arc::new(messages)], weights };
            self.push(
                self.errors_target,
                &Sorted::new(&self.errors_target.layout, &errors, self.ownership.partition_count()),
            );
        }
        Ok(self.pieces)
    }

    fn push(&mut self, target: &Target, rows: &Sorted) {
        // Not their packed size, as an epoch unpacks them.
        self.meter.hold(rows.bytes() as i64);
        let pieces = if target.layout.is_replicated() { Piece::replicate } else { Piece::deal };
        self.pieces.extend(pieces(target.id, rows, self.ownership));
    }
}

/// Applies a transform that evaluates no expression.
fn apply(transform: &Transform, changes: Changes) -> Changes {
    match transform {
        Transform::NotNull(columns) => match not_null(&changes, columns) {
            Some(has_values) => changes.filter(&has_values),
            None => changes,
        },
        Transform::Filter(_)
        | Transform::Project(_)
        | Transform::ProjectMatched(..)
        | Transform::Unnest(..)
        | Transform::Salt(..)
        | Transform::Probe(_) => {
            unreachable!("it may give its rows in parts")
        }
        Transform::Spread => spread::one_key(changes.decoded()),
        Transform::SpreadHot { key, hot } => spread::hot_keys(changes.decoded(), key, hot),
        Transform::Broadcast => spread::every_key(&changes.decoded()),
        Transform::Level(ends) => level::append(changes, *ends),
        Transform::Truncate(_) => truncation::mark(changes),
        Transform::Bucket => overflow::buckets(&changes.decoded()),
        Transform::PairCount => overflow::pair_count(&changes),
        Transform::FailAbove(limit) => overflow::fail_above(&changes, *limit),
        Transform::Unseen(width) => recursion::unseen(changes, *width),
        Transform::TooDeep(levels) => recursion::too_deep(&changes, *levels),
        Transform::Measure(kept, measures) => {
            let kept = kept.iter().map(|&column| changes.columns[column].clone());
            let columns = kept.chain(measures.iter().map(|measure| measure.of(&changes))).collect();
            Changes { columns, weights: changes.weights }
        }
    }
}

impl Sink {
    /// The filters that it begins with, over the operator's output, up to the first that can fail.
    fn first_filters(&self) -> Vec<Expr> {
        let (mut filters, mut sources) = (Vec::new(), None::<Vec<usize>>);
        for transform in &self.transforms {
            let source = |column: usize| sources.as_ref().map_or(column, |sources| sources[column]);
            match transform {
                Transform::Filter(test) if !test.expr().can_fail() => filters.push(test.expr().moved(source)),
                Transform::Project(values) if values.iter().all(|it| matches!(it.expr(), Expr::Column(_))) => {
                    sources = Some(values.iter().map(|it| source(it.expr().columns()[0])).collect());
                }
                _ => break,
            }
        }
        filters
    }

    pub fn probes(&self) -> impl Iterator<Item = &Probe> {
        self.transforms.iter().filter_map(|it| if let Transform::Probe(probe) = it { Some(probe) } else { None })
    }
}

impl ProbeInputs {
    /// Whether the first of a sink's remaining `transforms` comes before the probe whose input has changed. What it does to
    /// a row is then as it was, and that includes failing on it.
    fn is_repeat(&self, transforms: &[Transform]) -> bool {
        let is_changed = |id, transform: &Transform| matches!(transform, Transform::Probe(probe) if probe.id == id);
        self.only.as_ref().is_some_and(|&(id, _)| transforms.iter().skip(1).any(|it| is_changed(id, it)))
    }
}

impl Transform {
    /// Whether it evaluates an expression that may fail.
    pub fn can_fail(&self) -> bool {
        match self {
            Self::Filter(test) | Self::Probe(Probe { condition: Some(test), .. }) => test.expr().can_fail(),
            Self::Project(values) | Self::ProjectMatched(_, values) | Self::Unnest(_, values) => {
                values.iter().any(|value| value.expr().can_fail())
            }
            _ => false,
        }
    }
}

impl Measure {
    pub fn column(self) -> usize {
        let (Self::Count(column) | Self::Sum(column)) = self;
        column
    }

    /// The same measure of another column.
    pub fn over(self, column: usize) -> Self {
        if matches!(self, Self::Count(_)) { Self::Count(column) } else { Self::Sum(column) }
    }

    pub fn data_type(self, input: &[DataType]) -> DataType {
        match self {
            Self::Count(_) => DataType::Int64,
            Self::Sum(column) => sum_type(&input[column]),
        }
    }

    pub fn of(self, changes: &Changes) -> ArrayRef {
        let column = &changes.columns[self.column()];
        let column = if matches!(self, Self::Sum(_)) { decode(column) } else { column.clone() };
        let column = column.as_ref();
        let weights = match column.nulls() {
            Some(nulls) => {
                let mut weights = changes.weights.to_vec();
                for (weights, valid) in weights.chunks_mut(64).zip(nulls.inner().bit_chunks().iter_padded()) {
                    weights.iter_mut().zip(0..).for_each(|(weight, row)| *weight *= (valid >> row & 1) as i64);
                }
                weights.into()
            }
            None => changes.weights.clone(),
        };
        match (self, column.data_type()) {
            (Self::Count(_), _) => Arc::new(Int64Array::new(weights, None)),
            // Nearly all of a scan's rows are there once.
            (_, DataType::Binary) if are_ones(&weights) => column.slice(0, column.len()),
            (_, addend @ DataType::Decimal128(..)) if are_ones(&weights) => {
                Arc::new(column.as_primitive::<Decimal128Type>().clone().with_data_type(sum_type(addend)))
            }
            (_, DataType::Int16) => weigh::<Int16Type>(column, &weights),
            (_, DataType::Int32) => weigh::<Int32Type>(column, &weights),
            (_, DataType::Int64) => weigh::<Int64Type>(column, &weights),
            (_, DataType::Binary) => weigh_terms(column, &weights),
            _ => weigh::<Decimal128Type>(column, &weights),
        }
    }
}

/// Whether some transforms may have a use for a column of their input.
pub(crate) fn is_read(transforms: &[Transform], column: usize) -> bool {
    match transforms {
        [Transform::Filter(test), later @ ..] => test.expr().columns().contains(&column) || is_read(later, column),
        [Transform::Probe(probe), later @ ..] => {
            let is_tested = probe.condition.as_ref().is_some_and(|test| test.expr().columns().contains(&column));
            let is_end = probe.ranges.is_some_and(|[ends, _]| ends.contains(&column));
            probe.key.contains(&column) || is_tested || is_end || is_read(later, column)
        }
        [Transform::Project(values), ..] => values.iter().any(|value| value.expr().columns().contains(&column)),
        _ => true,
    }
}

/// The changes that undo these, in their sums too.
pub(crate) fn negate(layout: &Layout, rows: &Sorted) -> Sorted {
    let mut undoing = rows.changes().negated();
    undoing.columns[layout.first_sum()..].iter_mut().for_each(|sums| *sums = multiply(sums, &vec![-1; rows.len()]));
    rows.reweighed(undoing)
}

/// Which rows have a value in each of `columns`, unless all are known to.
pub(crate) fn not_null(rows: &Changes, columns: &[usize]) -> Option<BooleanArray> {
    let add = |all: Option<NullBuffer>, &column: &usize| NullBuffer::union(all.as_ref(), rows.columns[column].nulls());
    columns.iter().fold(None, add).map(|nulls| nulls.into_inner().into())
}

/// A column of sums, with each row multiplied by its factor.
pub(crate) fn multiply(sums: &dyn Array, factors: &[i64]) -> ArrayRef {
    match sums.data_type() {
        DataType::Int64 => {
            let counts = sums.as_primitive::<Int64Type>().values().iter().zip(factors);
            Arc::new(Int64Array::from_iter_values(counts.map(|(count, factor)| count.wrapping_mul(*factor))))
        }
        DataType::Binary => weigh_terms(sums, factors),
        _ => weigh::<Decimal128Type>(sums, factors),
    }
}

fn are_ones(weights: &[i64]) -> bool {
    are_known_ones(weights) || weights.iter().fold(0, |others, weight| others | weight ^ 1) == 0
}

fn sum_type(addend: &DataType) -> DataType {
    match addend {
        DataType::Binary => DataType::Binary,
        DataType::Decimal128(_, scale) => DataType::Decimal128(38, *scale),
        _ => DataType::Decimal128(38, 0),
    }
}

fn weigh<T: ArrowPrimitiveType<Native: Into<i128>>>(column: &dyn Array, weights: &[i64]) -> ArrayRef {
    let values = column.as_primitive::<T>().values().iter();
    let products: Vec<i128> = match are_known_ones(weights) {
        true => values.map(|&value| value.into()).collect(),
        false => values.zip(weights).map(|(&value, &weight)| value.into().wrapping_mul(weight.into())).collect(),
    };
    Arc::new(Decimal128Array::from(products).with_data_type(sum_type(column.data_type())))
}

fn weigh_terms(column: &dyn Array, weights: &[i64]) -> ArrayRef {
    let (mut products, mut ends) = (Vec::with_capacity(bytes_of(column)), vec![0]);
    for (value, &weight) in column.as_binary::<i32>().iter().zip(weights) {
        // The buckets rise already.
        for (bucket, amount) in terms::decode(value.unwrap_or_default()) {
            terms::append((bucket, amount.wrapping_mul(weight.into())), &mut products);
        }
        ends.push(products.len() as i32);
    }
    Arc::new(BinaryArray::new(OffsetBuffer::new(ends.into()), products.into(), None))
}
