//! Source offsets, as rows of the built-in table [`RelationId::OFFSETS`]. They commit, move and are read like any rows.
//! So do the digests of Flight producers' batches, in [`RelationId::DIGESTS`].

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

/// Stands for the table of a row that no `DROP` is to remove.
pub const NO_TABLE: RelationId = RelationId::DIGESTS;

/// The partition of a producer's offset. Its owner is the producer's home.
pub fn home(table: RelationId, producer: &str, partition_count: usize) -> Partition {
    let graph = Graphs::default().get(&Catalog::default(), RelationId::OFFSETS);
    graph.layout().partitions(&Changes::of(&put(table, producer, &Offset::default()).rows, 1), partition_count)[0]
}

/// The write that records an offset. It must be in the same epoch as the batch.
pub fn put(table: RelationId, producer: &str, offset: &Offset) -> Put {
    put_row(RelationId::OFFSETS, key(table, producer), offset.last, &offset.history_token)
}

/// The write that stores a page of digests in one of a producer's slots.
pub fn put_digests(table: RelationId, producer: &str, slot: u64, page: &[u8]) -> Put {
    put_row(RelationId::DIGESTS, key(table, producer), slot, page)
}

fn put_row(built_in: RelationId, [table, producer]: [ArrayRef; 2], number: u64, bytes: &[u8]) -> Put {
    let bytes = Arc::new(BinaryArray::from_iter_values([bytes]));
    Put::new(built_in, ipc::batch_of(vec![table, producer, bigint(number), bytes], 1))
}

/// The read of a producer's offset: no row, or one with the last offset and the history token.
pub fn read(table: RelationId, producer: &str) -> Read {
    read_row(RelationId::OFFSETS, key(table, producer), vec![2, 3])
}

/// The read of one of a producer's slots: no row, or one with a page of digests.
pub fn read_digests(table: RelationId, producer: &str, slot: u64) -> Read {
    read_row(RelationId::DIGESTS, key(table, producer).into_iter().chain([bigint(slot)]), vec![3])
}

fn read_row(relation: RelationId, key: impl IntoIterator<Item = ArrayRef>, columns: Vec<usize>) -> Read {
    let pin = |(column, value)| Pin { column, values: ipc::batch_of(vec![value], 1) };
    let pins = key.into_iter().enumerate().map(pin).collect();
    Read { relation, selection: Selection { pins, ..Selection::default() }, columns }
}

/// For each row, whether its table is gone from a `catalog`.
pub(crate) fn are_orphans(rows: &[ArrayRef], catalog: &Catalog) -> impl Iterator<Item = bool> {
    let tables = rows[0].as_primitive::<Int64Type>().values().iter().map(|&id| RelationId(id as u32));
    tables.map(|table| table != NO_TABLE && catalog.get(table).is_none())
}

/// The changes that remove this worker's offsets, or digests, of tables that are gone.
pub(crate) async fn of_dropped(store: &Store, offsets: &Trace, catalog: &Catalog) -> Result<Sorted> {
    let rows = offsets.page(store, &Key::everything(), usize::MAX, Cut::Anywhere).await?.sorted(None);
    let rows = rows.filter(&are_orphans(&rows.changes().columns, catalog).collect());
    Ok(Sorted::in_partitions(offsets.layout(), rows.partitions(), &rows.changes().negated()))
}

fn key(table: RelationId, producer: &str) -> [ArrayRef; 2] {
    [bigint(table.0.into()), Arc::new(StringArray::from(vec![producer]))]
}

fn bigint(number: u64) -> ArrayRef {
    Arc::new(Int64Array::from(vec![number as i64]))
}
