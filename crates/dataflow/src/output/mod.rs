//! The stateless half of a flow: from an operator's output to sorted batches for arrangements.
//!
//! Every transform treats a row the same way whatever its weight and whatever is beside it, so a retraction undoes just
//! what its row did. That goes for failing too: an error is a weighted row of the view's errors.

pub mod spread;

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryBuilder, BooleanArray, Decimal128Array, Int64Array, NullArray, StringArray,
};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{ArrowPrimitiveType, DataType, Decimal128Type, Int16Type, Int32Type, Int64Type};
use seamline_core::{Changes, Error, Ownership, terms};
use seamline_store::{ArrangementId, Combiner, Layout, Pigeonholes, Sorted};
use serde::{Deserialize, Serialize};

use crate::Host;
use crate::exchange::Piece;
use crate::host::meter::Meter;
use crate::scalar::{Scalar, truth};

/// Hashing isn't worth setting up for fewer rows than a full sort's over this.
const FEWEST_TO_COMBINE: usize = 256;
/// How much a [`Transform::Unnest`] hands on at once.
const UNNESTED_BYTES: usize = 1 << 20;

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
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Transform {
    Filter(Scalar),
    /// Keeps the rows with a value in each of these columns.
    NotNull(Vec<usize>),
    Project(Vec<Scalar>),
    /// Keeps these columns, and adds the elements of these lists: see [`Changes::unnest`].
    Unnest(Vec<usize>, Vec<Scalar>),
    /// Keeps these columns, and adds a sum for each measure.
    Measure(Vec<usize>, Vec<Measure>),
    /// Adds a key that the row's values pick: see [`spread`].
    Spread,
    /// Gives the row once with each of those keys.
    Broadcast,
}

/// What a row adds to a sum, times its weight.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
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
    sinks: &'a [Sink],
    errors_target: &'a Target,
    ownership: &'a Ownership,
    /// One for each sink.
    buffers: Vec<Buffer>,
    errors: BTreeMap<(String, String), i64>,
    pieces: Vec<Piece>,
}

/// A sink's rows that are not yet in pieces.
#[derive(Default)]
struct Buffer {
    waiting: Vec<Changes>,
    /// The sum of earlier rows, if they are an aggregate's.
    combined: Option<Combiner>,
    /// Once most of a batch has been new, sorting is the quicker way, and combining is not tried again.
    is_diverse: bool,
    /// What the meter has been told that those two hold.
    bytes: usize,
    /// Where rows go next, once there are too many for one sort.
    holes: Option<Pigeonholes>,
}

impl Buffer {
    fn waiting_rows(&self) -> usize {
        self.waiting.iter().map(Changes::len).sum()
    }
}

impl<'a> Output<'a> {
    pub fn new(
        host: &'a Host,
        meter: &'a Meter,
        sinks: &'a [Sink],
        errors_target: &'a Target,
        ownership: &'a Ownership,
    ) -> Self {
        let buffers = sinks.iter().map(|_| Buffer::default()).collect();
        Self { host, meter, sinks, errors_target, ownership, buffers, errors: BTreeMap::new(), pieces: Vec::new() }
    }

    pub fn emit(&mut self, changes: &Changes) {
        if changes.is_empty() {
            return;
        }
        for (index, sink) in self.sinks.iter().enumerate() {
            self.run(index, &sink.transforms, changes.clone());
        }
    }

    fn run(&mut self, sink: usize, transforms: &[Transform], mut changes: Changes) {
        for (place, transform) in transforms.iter().enumerate() {
            let Transform::Unnest(kept, lists) = transform else {
                changes = self.apply(transform, &transforms[place + 1..], changes);
                continue;
            };
            let lists = Vec::from_iter(lists.iter().map(|list| self.evaluate(list, &changes)));
            for part in changes.project(kept).unnest(&lists, UNNESTED_BYTES) {
                self.run(sink, &transforms[place + 1..], part);
                if self.buffers[sink].bytes > 16 * UNNESTED_BYTES {
                    self.sort(sink);
                }
            }
            return;
        }
        self.meter.hold(changes.bytes() as i64);
        self.buffers[sink].bytes += changes.bytes();
        self.buffers[sink].waiting.extend((!changes.is_empty()).then_some(changes));
        if self.buffers[sink].waiting_rows() >= self.host.tuning.sort_rows && !self.combine(sink) {
            self.sort(sink);
        }
    }

    /// The value of `scalar` for each row. A row that fails gets NULL, which nobody sees while its error stands.
    pub fn evaluate(&mut self, scalar: &Scalar, rows: &Changes) -> ArrayRef {
        self.evaluate_groups(scalar, rows, &[])
    }

    /// The same for a function of whole groups, given each row's group.
    pub fn evaluate_groups(&mut self, scalar: &Scalar, rows: &Changes, groups: &[i64]) -> ArrayRef {
        scalar.evaluate_each(&*self.host.compiler, rows, groups, &mut |error: Error, weight| {
            *self.errors.entry((error.state.as_str().to_owned(), error.message)).or_default() += weight;
        })
    }

    pub fn finish(mut self) -> Vec<Piece> {
        for sink in 0..self.sinks.len() {
            if self.buffers[sink].waiting_rows() > self.host.tuning.sort_rows / FEWEST_TO_COMBINE {
                self.combine(sink);
            }
            self.sort(sink);
            if let Some(holes) = self.buffers[sink].holes.take() {
                self.meter.hold(-(holes.bytes() as i64));
                holes.finish().for_each(|rows| self.push(self.sinks[sink].target.id, &rows));
            }
        }
        if !self.errors.is_empty() {
            let states = StringArray::from_iter_values(self.errors.keys().map(|(state, _)| state));
            let messages = StringArray::from_iter_values(self.errors.keys().map(|(_, message)| message));
            let weights = self.errors.values().copied().collect();
            let errors = Changes { columns: vec![Arc::new(states), Arc::new(messages)], weights };
            let Target { id, layout } = self.errors_target;
            self.push(*id, &Sorted::new(layout, &errors, self.ownership.partition_count()));
        }
        self.pieces
    }

    fn apply(&mut self, transform: &Transform, later: &[Transform], mut changes: Changes) -> Changes {
        let columns = match transform {
            Transform::Filter(predicate) => {
                let (passes, unread) = (truth(&self.evaluate(predicate, &changes)), NullArray::new(changes.len()));
                for (column, values) in changes.columns.iter_mut().enumerate() {
                    if !is_read(later, column) {
                        *values = Arc::new(unread.clone());
                    }
                }
                return changes.filter(&passes);
            }
            Transform::NotNull(columns) => {
                return match not_null(&changes, columns) {
                    Some(has_values) => changes.filter(&has_values),
                    None => changes,
                };
            }
            Transform::Unnest(..) => unreachable!("it gives its rows in parts"),
            Transform::Spread => return spread::one_key(changes),
            Transform::Broadcast => return spread::every_key(&changes),
            Transform::Project(scalars) => scalars.iter().map(|scalar| self.evaluate(scalar, &changes)).collect(),
            Transform::Measure(kept, measures) => {
                let kept = kept.iter().map(|&column| changes.columns[column].clone());
                kept.chain(measures.iter().map(|measure| measure.of(&changes))).collect()
            }
        };
        Changes { columns, weights: changes.weights }
    }

    /// Adds up a sink's waiting rows if that is worth it, and says whether there is room for more.
    fn combine(&mut self, sink: usize) -> bool {
        let buffer = &mut self.buffers[sink];
        if buffer.combined.is_none() && !buffer.is_diverse {
            buffer.combined = Combiner::new(&self.sinks[sink].target.layout);
        }
        let added = buffer.waiting_rows();
        let Some(combiner) = &mut buffer.combined else { return false };
        let before = combiner.rows();
        let added_bytes: usize = buffer.waiting.iter().map(Changes::bytes).sum();
        buffer.waiting.drain(..).for_each(|changes| combiner.add(&changes));
        let freed = added_bytes - added_bytes * (combiner.rows() - before) / added;
        buffer.bytes -= freed;
        self.meter.hold(-(freed as i64));
        buffer.is_diverse = (combiner.rows() - before) * 2 > added;
        !buffer.is_diverse && combiner.rows() < self.host.tuning.step_rows
    }

    fn sort(&mut self, sink: usize) {
        let buffer = &mut self.buffers[sink];
        self.meter.hold(-(std::mem::take(&mut buffer.bytes) as i64));
        let parts: Vec<_> = buffer.waiting.drain(..).chain(buffer.combined.take().map(Combiner::finish)).collect();
        let (Target { id, layout }, partition_count) = (&self.sinks[sink].target, self.ownership.partition_count());
        let (rows, sort_rows) = (parts.iter().map(Changes::len).sum::<usize>(), self.host.tuning.sort_rows);
        if rows == 0 {
            return;
        } else if rows < sort_rows && buffer.holes.is_none() {
            return self.push(*id, &Sorted::new(layout, &Changes::concat(&parts), partition_count));
        }
        let holes = buffer.holes.get_or_insert_with(|| Pigeonholes::new(layout.clone(), partition_count, sort_rows));
        let before = holes.bytes();
        let filled: Vec<_> = parts.iter().flat_map(|part| holes.add(part)).collect();
        self.meter.hold(holes.bytes() as i64 - before as i64);
        filled.iter().for_each(|rows| self.push(*id, rows));
    }

    fn push(&mut self, id: ArrangementId, rows: &Sorted) {
        // Not their packed size, as an epoch unpacks them.
        self.meter.hold(rows.bytes() as i64);
        self.pieces.extend(Piece::deal(id, rows, self.ownership));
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

    fn of(self, changes: &Changes) -> ArrayRef {
        let column = changes.columns[self.column()].as_ref();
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
fn is_read(transforms: &[Transform], column: usize) -> bool {
    match transforms {
        [Transform::Filter(test), later @ ..] => test.expr().columns().contains(&column) || is_read(later, column),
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
    weights.iter().fold(0, |others, weight| others | weight ^ 1) == 0
}

fn sum_type(addend: &DataType) -> DataType {
    match addend {
        DataType::Binary => DataType::Binary,
        DataType::Decimal128(_, scale) => DataType::Decimal128(38, *scale),
        _ => DataType::Decimal128(38, 0),
    }
}

fn weigh<T: ArrowPrimitiveType<Native: Into<i128>>>(column: &dyn Array, weights: &[i64]) -> ArrayRef {
    let values = column.as_primitive::<T>().values().iter().zip(weights);
    let products = values.map(|(&value, &weight)| value.into().wrapping_mul(weight.into()));
    Arc::new(Decimal128Array::from_iter_values(products).with_data_type(sum_type(column.data_type())))
}

fn weigh_terms(column: &dyn Array, weights: &[i64]) -> ArrayRef {
    let (mut products, mut terms, mut encoded) = (BinaryBuilder::new(), Vec::new(), Vec::new());
    for (value, &weight) in column.as_binary::<i32>().iter().zip(weights) {
        let weigh = |(bucket, amount): terms::Term| (bucket, amount.wrapping_mul(weight.into()));
        terms.clear();
        terms.extend(terms::decode(value.unwrap_or_default()).map(weigh));
        encoded.clear();
        terms::encode(&mut terms, &mut encoded);
        products.append_value(&encoded);
    }
    Arc::new(products.finish())
}
