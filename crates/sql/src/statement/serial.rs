//! The numbers of `serial` and identity columns.
//!
//! The catalog has one counter for each table. A worker advances it by a block, with a compare-and-swap that commits before
//! any of the block's numbers is used, and hands those out from memory. So no number is ever given twice, though
//! workers' blocks interleave and a restart leaves a gap.
//!
//! Inserting a key that exists replaces its row, which a generated number must never do. So in a primary key, the numbers
//! that committed rows, the statement's own or its transaction's have are skipped. For rows that come later, the write says
//! which of its keys are [generated](Put::generated), and does nothing unless they are free when it takes effect.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanBufferBuilder, Int64Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use futures::{TryStreamExt, stream};
use parking_lot::Mutex;
use seamline_core::binding::{Binding, Premise};
use seamline_core::cluster::{Cluster, Command, Read, Snapshot};
use seamline_core::ipc::batch_of;
use seamline_core::write::{Action, Dml, Put, Write};
use seamline_core::{Catalog, RelationId, Result, SqlState};

pub use crate::introspect::definition::serial_default;
use crate::scalar::{Comparison, Id, Scalar, Var};
use crate::value::Type;

/// The fewest numbers that a worker reserves at once. Each reservation waits for a commit.
const BLOCK: i64 = 1000;
/// The most numbers that one read looks for. Each takes a bit of memory.
const MAX_WINDOW: usize = 1 << 24;
/// The most runs of keys that a transaction remembers for a column, in about 2 MiB. Other keys are left to its commit to find.
const MAX_RUNS: usize = 1 << 16;

/// What hands out numbers on one worker.
#[derive(Default)]
pub struct Serials {
    /// The unused numbers that the worker has reserved, by table.
    reserved: Arc<Mutex<HashMap<RelationId, Block>>>,
    /// The keys that a transaction has given by hand, which no snapshot has yet.
    uncommitted: Option<Mutex<GivenKeys>>,
    /// The next number of each counter that a transaction has created or restarted, by table and count of restarts. No other
    /// session can draw from those yet, so nothing is reserved.
    private: Mutex<BTreeMap<(RelationId, u32), i64>>,
}

/// Keys by their table, its counter's count of restarts, and their column.
type GivenKeys = HashMap<(RelationId, u32, usize), Runs>;

/// A set of numbers, as the first and the last of each of its runs. No two runs touch.
#[derive(Default)]
struct Runs(BTreeMap<i64, i64>);

struct Block {
    /// How often the counter had been restarted when they were reserved.
    restarts: u32,
    numbers: Range<i64>,
}

/// A serial column that a write needs numbers for.
struct Numbered<'a> {
    snapshot: &'a dyn Snapshot,
    table: RelationId,
    column: usize,
    is_key: bool,
    /// The values that the write gives it.
    given: &'a Int64Array,
    uncommitted: Option<&'a Mutex<GivenKeys>>,
}

impl Serials {
    /// The same numbers for one transaction, which holds its writes back. They skip the keys of all its earlier writes.
    pub fn for_transaction(&self) -> Self {
        Self { reserved: self.reserved.clone(), uncommitted: Some(Mutex::default()), private: Mutex::default() }
    }

    /// Forgets the counters that are neither `committed` nor a transaction's `own`, as a rollback has undone them. Another
    /// counter may come to have the same table's id and count of restarts.
    pub fn keep_only(&self, committed: &Catalog, own: &BTreeSet<(RelationId, u32)>) {
        self.private.lock().retain(|counter, _| own.contains(counter));
        if let Some(keys) = &self.uncommitted {
            keys.lock().retain(|&(table, restarts, _), _| {
                own.contains(&(table, restarts))
                    || committed.get(table).is_some() && committed.serial_counter(table).restarts == restarts
            });
        }
    }

    /// The commands that move a transaction's own counters, as its `draft` has them, past the numbers that it has used.
    pub fn advances(&self, draft: &Catalog) -> Vec<Command> {
        let advance = |(&(table, restarts), &to): (&(RelationId, u32), &i64)| {
            let from = draft.get(table).map(|_| draft.serial_counter(table))?;
            (from.restarts == restarts && from.next < to).then_some(Command::AdvanceSerial { table, from, to })
        };
        self.private.lock().iter().filter_map(advance).collect()
    }

    /// Puts new numbers in place of the NULLs in the serial columns of an `INSERT` or a `COPY`, and marks the keys that must be free.
    pub async fn assign(&self, write: &mut Write, cluster: &dyn Cluster, snapshot: &dyn Snapshot) -> Result<()> {
        let (table, rows, binding, mut generated) = match write {
            Write::Put(Put { table, rows, binding, generated, .. }) => (*table, rows, binding, Some(generated)),
            // `ON CONFLICT` says what becomes of any key that is taken.
            Write::Dml(Dml { table, action: Action::Insert { rows, .. }, binding, .. }) => {
                (*table, rows, binding, None)
            }
            _ => return Ok(()),
        };
        let Some(relation) = snapshot.catalog().get(table) else {
            return Err(SqlState::UNDEFINED_RELATION.error("the table has been dropped"));
        };
        for (index, column) in relation.columns.iter().enumerate().take(rows.num_columns()) {
            if !column.is_serial() {
                continue;
            }
            let is_key = relation.key().contains(&index);
            let uncommitted = self.uncommitted.as_ref().filter(|_| is_key);
            let widened = || cast(rows.column(index), &DataType::Int64);
            if let Some(keys) = uncommitted {
                let restarts = snapshot.catalog().serial_counter(table).restarts;
                keys.lock().entry((table, restarts, index)).or_default().extend(widened()?.as_primitive());
            }
            if rows.column(index).null_count() == 0 {
                continue;
            }
            let wide = widened()?;
            let given = wide.as_primitive::<Int64Type>();
            let numbered = Numbered { snapshot, table, column: index, is_key, given, uncommitted };
            let mut numbers = self.numbers_for(&numbered, cluster).await?.into_iter();
            binding.add(Premise::Restarts(table, numbered.restarts()));
            if let Some(generated) = generated.as_mut().filter(|_| is_key) {
                generated.resize(given.len(), false);
                generated.iter_mut().zip(given).for_each(|(is_generated, own)| *is_generated |= own.is_none());
            }
            let values: ArrayRef =
                Arc::new(Int64Array::from_iter(given.iter().map(|own| own.or_else(|| numbers.next()))));
            let mut columns = rows.columns().to_vec();
            let narrow = Scalar::from(Var { id: 0, ty: Type::BigInt }).cast(stored_type(columns[index].data_type()));
            columns[index] = narrow.evaluate(&[values], rows.num_rows())?;
            *rows = batch_of(columns, rows.num_rows());
        }
        match write {
            Write::Put(put) if put.binding.only_adds() => put.demand_free_keys(relation.key()),
            _ => Ok(()),
        }
    }

    /// A free number for each of a column's NULLs.
    async fn numbers_for(&self, column: &Numbered<'_>, cluster: &dyn Cluster) -> Result<Vec<i64>> {
        let count = column.given.null_count();
        let (mut numbers, mut wanted) = (Vec::new(), 1..1 + count as i64);
        loop {
            let taken = self.take(column, wanted, cluster).await?;
            numbers.extend(column.free_among(taken.clone(), count - numbers.len()).await?);
            if numbers.len() == count {
                return Ok(numbers);
            }
            // One reservation gets past any number of imported keys.
            let ahead = column.free_among(taken.end..i64::MAX, count - numbers.len()).await?;
            let (first, last) = ahead.first().zip(ahead.last()).ok_or_else(|| Type::BigInt.overflow())?;
            wanted = *first..last + 1;
        }
    }

    /// The `wanted` numbers, or as many consecutive ones above them.
    async fn take(&self, column: &Numbered<'_>, wanted: Range<i64>, cluster: &dyn Cluster) -> Result<Range<i64>> {
        let (table, restarts, count) = (column.table, column.restarts(), wanted.end - wanted.start);
        loop {
            if let Some(next) = self.private.lock().get_mut(&(table, restarts)) {
                *next = wanted.start.max(*next).checked_add(count).ok_or_else(|| Type::BigInt.overflow())?;
                return Ok(*next - count..*next);
            }
            if let Some(Block { numbers, .. }) =
                self.reserved.lock().get_mut(&table).filter(|it| it.restarts == restarts)
                && let start = numbers.start.max(wanted.start)
                && count <= numbers.end - start
            {
                numbers.start = start + count;
                return Ok(start..numbers.start);
            }
            let latest = cluster.snapshot().await?.catalog().clone();
            if table.provisional_place().is_some()
                || self.uncommitted.is_some()
                    && latest.get(table).is_some()
                    && restarts > latest.serial_counter(table).restarts
            {
                self.private.lock().insert((table, restarts), 1);
                continue;
            }
            Binding::from_iter([Premise::Restarts(table, restarts)]).check(&latest)?;
            let from = latest.serial_counter(table);
            let to =
                from.next.max(wanted.start).checked_add(count.max(BLOCK)).ok_or_else(|| Type::BigInt.overflow())?;
            match cluster.command(Command::AdvanceSerial { table, from, to }).await {
                Ok(_) => {
                    let mut blocks = self.reserved.lock();
                    let rest = blocks.get(&table).filter(|it| (it.restarts, it.numbers.end) == (restarts, from.next));
                    let start = rest.map_or(from.next, |rest| rest.numbers.start);
                    blocks.insert(table, Block { restarts, numbers: start..to });
                }
                // Another worker got there first, or this block may be lost. The next commit shows the counter.
                Err(error) if [SqlState::CONFLICT, SqlState::OUTCOME_UNKNOWN].contains(&error.state) => {
                    cluster.command(Command::Flush).await?;
                }
                Err(error) => return Err(error),
            }
        }
    }
}

impl Numbered<'_> {
    fn restarts(&self) -> u32 {
        self.snapshot.catalog().serial_counter(self.table).restarts
    }

    /// The first `count` of `numbers` that are free, or all that are. It looks through ever larger windows.
    async fn free_among(&self, mut numbers: Range<i64>, count: usize) -> Result<Vec<i64>> {
        if !self.is_key {
            return Ok(numbers.take(count).collect());
        }
        let (mut free, mut width) = (Vec::new(), count.max(BLOCK as usize));
        while free.len() < count && !numbers.is_empty() {
            width = width.min(MAX_WINDOW);
            let window = numbers.start..numbers.end.min(numbers.start.saturating_add(width as i64));
            let is_free = self.which_are_free(window.clone()).await?;
            free.extend(is_free.set_indices().take(count - free.len()).map(|place| window.start + place as i64));
            (numbers.start, width) = (window.end, width * 32);
        }
        Ok(free)
    }

    /// For each of `numbers`, whether no row has it that is committed, or is the write's or its transaction's.
    async fn which_are_free(&self, numbers: Range<i64>) -> Result<BooleanBuffer> {
        let columns = self.snapshot.catalog().get(self.table).expect("found there").columns.iter().zip(0..);
        let row = Vec::from_iter(columns.map(|(column, id): (_, Id)| Var { id, ty: Type::of(column) }));
        let bound = |comparison, number| {
            Scalar::from(row[self.column]).cast(Type::BigInt).compare(comparison, Scalar::literal(Type::BigInt, number))
        };
        let count = (numbers.end - numbers.start) as usize;
        let tests = match count {
            1 => vec![bound(Comparison::Equal, numbers.start)],
            _ => vec![bound(Comparison::AtLeast, numbers.start), bound(Comparison::Less, numbers.end)],
        };
        let read =
            Read { relation: self.table, selection: Scalar::selection(tests, &row)?, columns: vec![self.column] };
        let mut is_free = BooleanBufferBuilder::new(count);
        is_free.append_n(count, true);
        if let Some(keys) = self.uncommitted {
            let keys = keys.lock();
            let runs = keys.get(&(self.table, self.restarts(), self.column));
            let used = runs.into_iter().flat_map(|runs| runs.among(numbers.clone()));
            used.for_each(|number| is_free.set_bit((number - numbers.start) as usize, false));
        }
        let mut strike = |used: &Int64Array| {
            let used = used.iter().flatten().filter(|number| numbers.contains(number));
            used.for_each(|number| is_free.set_bit((number - numbers.start) as usize, false));
        };
        strike(self.given);
        let mut batches = stream::select_all(self.snapshot.read(read).await?);
        while let Some(batch) = batches.try_next().await? {
            strike(cast(batch.column(0), &DataType::Int64)?.as_primitive());
        }
        Ok(is_free.finish())
    }
}

impl Runs {
    /// Adds `numbers`, until there are [`MAX_RUNS`].
    fn extend(&mut self, numbers: &Int64Array) {
        let mut numbers = numbers.iter().flatten().peekable();
        while self.0.len() < MAX_RUNS
            && let Some(mut first) = numbers.next()
        {
            let mut last = first;
            while let Some(next) = numbers.next_if(|&next| last.checked_add(1) == Some(next)) {
                last = next;
            }
            while let Some((&start, &end)) = self.0.range(..=last.saturating_add(1)).next_back()
                && end >= first.saturating_sub(1)
            {
                self.0.remove(&start);
                (first, last) = (first.min(start), last.max(end));
            }
            self.0.insert(first, last);
        }
    }

    /// Those of `numbers` that it has.
    fn among(&self, numbers: Range<i64>) -> impl Iterator<Item = i64> {
        let Range { start, end } = numbers;
        let runs = self.0.range(..end).rev().take_while(move |(_, last)| **last >= start);
        runs.flat_map(move |(&first, &last)| first.max(start)..=last.min(end - 1))
    }
}

/// The integer type that is stored like this. A batch may be older than an `ALTER TABLE` that widened its column.
fn stored_type(stored: &DataType) -> Type {
    [Type::SmallInt, Type::Int].into_iter().find(|ty| ty.data_type() == *stored).unwrap_or(Type::BigInt)
}
