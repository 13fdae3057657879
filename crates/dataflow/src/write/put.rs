//! Blind writes: the last one for each key wins.

use arrow::array::BooleanArray;
use seamline_core::{Changes, Result, batches};
use seamline_store::{Layout, Sorted, Store, Trace, sort};

/// The changes that `puts` make to `table`. They are in order, at +1 to write a row and -1 to delete its key. A short
/// key may displace a wide row, so the changes come in parts, each with about `max_bytes` of old rows at most.
pub(super) async fn resolve(
    store: &Store,
    table: &Trace,
    puts: &Changes,
    partition_count: usize,
    max_bytes: usize,
) -> Result<Vec<Sorted>> {
    let layout = table.layout();
    let last = one_for_each_key(layout, puts, partition_count, |rows| rows[rows.len() - 1]);
    let stored = table.locate(store, &last.keys(layout)).await?;
    let mut parts = Vec::new();
    for keys in batches::cut(stored.bytes_by_key(usize::MAX), max_bytes) {
        let (last, old) = (last.slice(keys.clone()), stored.slice(keys).all(None).await?);
        let old = Sorted::in_partitions(layout, &old.partitions(&last), &old.changes.negated());
        let new = last.filter(&last.changes().weights.iter().map(|&weight| weight > 0).collect::<BooleanArray>());
        parts.push(Sorted::merge(layout, &[old, new]));
    }
    Ok(parts)
}

/// The same for a bag, whose puts are changes already. But no row can be deleted more often than it is there.
pub(super) async fn add(store: &Store, table: &Trace, puts: &Changes, partition_count: usize) -> Result<Sorted> {
    let layout = table.layout();
    let changes = Sorted::new(layout, puts, partition_count);
    let deleted = changes.filter(&changes.changes().weights.iter().map(|&weight| weight < 0).collect::<BooleanArray>());
    if deleted.is_empty() {
        return Ok(changes);
    }
    let held = table.locate(store, &deleted.keys(layout)).await?.weights();
    let excess = deleted.changes().weights.iter().zip(held).map(|(weight, held)| (-weight - held).max(0));
    let excess = Changes { columns: deleted.changes().columns.clone(), weights: excess.collect() };
    Ok(Sorted::merge(layout, &[changes, Sorted::in_partitions(layout, deleted.partitions(), &excess)]))
}

/// The row that `choose` picks among those of each key, which it is given in the order that they came.
pub(super) fn one_for_each_key(
    layout: &Layout,
    rows: &Changes,
    partition_count: usize,
    choose: impl Fn(&[u32]) -> u32,
) -> Sorted {
    let partitions = layout.partitions(rows, partition_count);
    let chosen: Vec<u32> = sort(&partitions, &rows.columns, layout.key(), &[]).groups().map(choose).collect();
    let partitions: Vec<_> = chosen.iter().map(|&row| partitions[row as usize]).collect();
    Sorted::in_partitions(layout, &partitions, &rows.take(&chosen.into()))
}
