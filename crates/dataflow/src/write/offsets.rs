//! Source offsets, as rows of the built-in table [`RelationId::OFFSETS`]. They commit, move and are read like any rows.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray, Int64Array, StringArray};
use arrow::datatypes::Int64Type;
use seamline_core::cluster::Read;
use seamline_core::expr::{Pin, Selection};
use seamline_core::source_writer::Offset;
use seamline_core::write::Put;
use seamline_core::{Catalog, Changes, Partition, RelationId, Result, ipc};
use seamline_store::{Cut, Key, Sorted, Store, Trace};

use crate::graph::Graphs;

/// The partition of a producer's offset. Its owner is the producer's home.
pub fn home(table: RelationId, producer: &str, partition_count: usize) -> Partition {
    let graph = Graphs::default().get(&Catalog::default(), RelationId::OFFSETS);
    graph.layout().partitions(&Changes::of(&put(table, producer, &Offset::default()).rows, 1), partition_count)[0]
}

/// The write that records an offset. It must be in the same epoch as the batch.
pub fn put(table: RelationId, producer: &str, offset: &Offset) -> Put {
    let mut columns = key(table, producer).to_vec();
    columns.push(Arc::new(Int64Array::from(vec![offset.last as i64])));
    columns.push(Arc::new(BinaryArray::from_iter_values([&offset.history_token])));
    Put::new(RelationId::OFFSETS, ipc::batch_of(columns, 1))
}

/// The read of a producer's last offset: no row, or one with one `Int64` column.
pub fn read(table: RelationId, producer: &str) -> Read {
    let pin = |(column, value)| Pin { column, values: ipc::batch_of(vec![value], 1) };
    let pins = key(table, producer).into_iter().enumerate().map(pin).collect();
    Read { relation: RelationId::OFFSETS, selection: Selection { pins, ..Selection::default() }, columns: vec![2] }
}

/// The id of each row's table.
pub(crate) fn tables(rows: &[ArrayRef]) -> impl Iterator<Item = RelationId> {
    rows[0].as_primitive::<Int64Type>().values().iter().map(|&id| RelationId(id as u32))
}

/// The changes that remove this worker's offsets of tables that are gone.
pub(crate) async fn of_dropped(store: &Store, offsets: &Trace, catalog: &Catalog) -> Result<Sorted> {
    let rows = offsets.page(store, &Key::everything(), usize::MAX, Cut::Anywhere).await?.sorted(None);
    let rows = rows.filter(&tables(&rows.changes().columns).map(|table| catalog.get(table).is_none()).collect());
    Ok(Sorted::in_partitions(offsets.layout(), rows.partitions(), &rows.changes().negated()))
}

fn key(table: RelationId, producer: &str) -> [ArrayRef; 2] {
    [Arc::new(Int64Array::from(vec![i64::from(table.0)])), Arc::new(StringArray::from(vec![producer]))]
}
