//! The numbers of `serial` and identity columns.
//!
//! The catalog has one counter for each table. A worker advances it by a block, with a compare-and-swap that commits before
//! any of the block's numbers is used, and hands those out from memory. So no number is ever given twice, though
//! workers' blocks interleave and a restart leaves a gap.
//!
//! Inserting a key that exists replaces its row. So in a primary key, numbers that rows already have are skipped.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array};
use arrow::compute::{cast, max};
use arrow::datatypes::{DataType, Int64Type};
use futures::{TryStreamExt, stream};
use parking_lot::Mutex;
use seamline_core::catalog::Column;
use seamline_core::cluster::{Cluster, Command, Read, Snapshot};
use seamline_core::ipc::batch_of;
use seamline_core::write::{Action, Edit, Put, Write};
use seamline_core::{RelationId, Result, SqlState};

use crate::parse::quote_relation;
use crate::scalar::{Comparison, Id, Scalar, Var};
use crate::value::Type;

/// The fewest numbers that a worker reserves at once. Each reservation waits for a commit.
const BLOCK: i64 = 1000;

/// The `DEFAULT` that marks a column as serial. It is what PostgreSQL shows, by which tools recognize one.
pub fn serial_default(table: &str, column: &str) -> String {
    format!("nextval('{}'::regclass)", quote_relation(&format!("{table}_{column}_seq")).replace('\'', "''"))
}

pub fn is_serial(column: &Column) -> bool {
    column.default.as_ref().is_some_and(|default| default.starts_with("nextval("))
}

/// The unused numbers that one worker has reserved, by table.
#[derive(Default)]
pub struct Serials(Mutex<HashMap<RelationId, Range<i64>>>);

impl Serials {
    /// Puts new numbers in place of the NULLs in the serial columns of an `INSERT` or a `COPY`.
    pub async fn assign(&self, write: &mut Write, cluster: &dyn Cluster, snapshot: &dyn Snapshot) -> Result<()> {
        let table = write.table();
        let (Write::Put(Put { rows, .. }) | Write::Edit(Edit { action: Action::Insert { rows, .. }, .. })) = write
        else {
            return Ok(());
        };
        let Some(relation) = snapshot.catalog().get(table) else {
            return Err(SqlState::UNDEFINED_RELATION.error("the table has been dropped"));
        };
        for (index, column) in relation.columns.iter().enumerate().take(rows.num_columns()) {
            let (given, count) = (rows.column(index), rows.column(index).null_count() as i64);
            if count == 0 || !is_serial(column) {
                continue;
            }
            let mut numbers = self.take(table, count, 1, cluster).await?;
            while relation.key().contains(&index)
                && highest_in(snapshot, table, index, numbers.clone()).await?.is_some()
                && let Some(highest) = highest_in(snapshot, table, index, numbers.start..i64::MAX).await?
            {
                numbers = self.take(table, count, highest.saturating_add(1), cluster).await?;
            }
            let wide = cast(given, &DataType::Int64)?;
            let values = wide.as_primitive::<Int64Type>().iter().map(|own| own.or_else(|| numbers.next()));
            let values: ArrayRef = Arc::new(Int64Array::from_iter(values));
            let mut columns = rows.columns().to_vec();
            let narrow = Scalar::from(Var { id: 0, ty: Type::BigInt }).cast(stored_type(given.data_type()));
            columns[index] = narrow.evaluate(&[values], rows.num_rows())?;
            *rows = batch_of(columns, rows.num_rows());
        }
        Ok(())
    }

    /// `count` consecutive numbers, none below `floor`.
    async fn take(&self, table: RelationId, count: i64, floor: i64, cluster: &dyn Cluster) -> Result<Range<i64>> {
        loop {
            if let Some(block) = self.0.lock().get_mut(&table)
                && let start = block.start.max(floor)
                && count <= block.end - start
            {
                block.start = start + count;
                return Ok(start..block.start);
            }
            let from = cluster.snapshot().await?.catalog().next_serial(table);
            let to = from.max(floor).checked_add(count.max(BLOCK)).ok_or_else(|| Type::BigInt.overflow())?;
            match cluster.command(Command::AdvanceSerial { table, from, to }).await {
                Ok(_) => {
                    let mut blocks = self.0.lock();
                    let rest = blocks.get(&table).filter(|block| block.end == from);
                    let start = rest.map_or(from, |rest| rest.start);
                    blocks.insert(table, start..to);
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

/// The integer type that is stored like this. A batch may be older than an `ALTER TABLE` that widened its column.
fn stored_type(stored: &DataType) -> Type {
    [Type::SmallInt, Type::Int].into_iter().find(|ty| ty.data_type() == *stored).unwrap_or(Type::BigInt)
}

/// The greatest of `numbers` that any row has in the integer column at this index.
async fn highest_in(
    snapshot: &dyn Snapshot,
    table: RelationId,
    column: usize,
    numbers: Range<i64>,
) -> Result<Option<i64>> {
    let columns = snapshot.catalog().get(table).expect("found there").columns.iter().zip(0..);
    let row = Vec::from_iter(columns.map(|(column, id): (_, Id)| Var { id, ty: Type::of(column) }));
    let bound = |comparison, number| {
        Scalar::from(row[column]).cast(Type::BigInt).compare(comparison, Scalar::literal(Type::BigInt, number))
    };
    let tests = match numbers.end - numbers.start {
        1 => vec![bound(Comparison::Equal, numbers.start)],
        _ => vec![bound(Comparison::AtLeast, numbers.start), bound(Comparison::Less, numbers.end)],
    };
    let read = Read { relation: table, selection: Scalar::selection(tests, &row)?, columns: vec![column] };
    let (mut batches, mut highest) = (stream::select_all(snapshot.read(read).await?), None);
    while let Some(batch) = batches.try_next().await? {
        highest = highest.max(max(cast(batch.column(0), &DataType::Int64)?.as_primitive::<Int64Type>()));
    }
    Ok(highest)
}
