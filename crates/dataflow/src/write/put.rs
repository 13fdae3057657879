//! Blind writes: the last one for each key wins.

use arrow::array::{BooleanArray, new_null_array};
use seamline_core::{Changes, Result, batches};
use seamline_store::{Layout, Sorted, Trace, retry, sort};
use tokio::sync::Mutex;

use super::spill::{Changed, Spill};
use crate::Host;

/// The changes that `puts` make to `table`. They are in order, at +1 to write a row and -1 to delete its key.
///
/// A short key may displace a wide row. So the old rows are read `read_bytes` at a time, and unpacked a batch at a time.
pub(super) async fn resolve(
    host: &Host,
    table: &Trace,
    puts: Changes,
    partition_count: usize,
    read_bytes: usize,
    spill: &Spill,
) -> Result<Changed> {
    let layout = table.layout();
    let last = one_for_each_key(layout, &{ puts }, partition_count, |rows| rows[rows.len() - 1]);
    let (keys, mut changed) = (last.keys(layout), Changed::default());
    let slices = Mutex::new(table.slices(&host.store, &keys, read_bytes));
    while let Some((slice, stored)) = retry(|| async { slices.lock().await.next().await }).await? {
        for keys in batches::cut(stored.bytes_by_key(usize::MAX), host.tuning.batch_bytes) {
            let (last, stored) = (last.slice(slice.clone()).slice(keys.clone()), stored.slice(keys));
            let old = retry(|| stored.all(None)).await?;
            let old = Sorted::in_partitions(layout, &old.partitions(&last), &old.changes.negated());
            let new = last.filter(&last.changes().weights.iter().map(|&weight| weight > 0).collect::<BooleanArray>());
            spill.add(layout, &mut changed, Sorted::merge(layout, &[old, new])).await?;
        }
    }
    Ok(changed)
}

/// The same for a bag, whose puts are changes already. But no row can be deleted more often than it is there.
pub(super) async fn add(host: &Host, table: &Trace, puts: &Changes, partition_count: usize) -> Result<Sorted> {
    let layout = table.layout();
    let changes = Sorted::new(layout, puts, partition_count);
    let deleted = changes.filter(&changes.changes().weights.iter().map(|&weight| weight < 0).collect::<BooleanArray>());
    if deleted.is_empty() {
        return Ok(changes);
    }
    let held = table.weights(&host.store, &deleted.keys(layout), host.tuning.lookup_bytes()).await?;
    let excess = deleted.changes().weights.iter().zip(held).map(|(weight, held)| (-weight - held).max(0));
    let excess = Changes { columns: deleted.changes().columns.clone(), weights: excess.collect() };
    Ok(Sorted::merge(layout, &[changes, Sorted::in_partitions(layout, deleted.partitions(), &excess)]))
}

/// The puts that delete the keys of some `rows`, whose other columns don't matter.
pub(super) fn deletions(layout: &Layout, rows: &Changes) -> Changes {
    let key = layout.key_columns();
    let column =
        |(index, ty)| if key.contains(&index) { rows.columns[index].clone() } else { new_null_array(ty, rows.len()) };
    Changes { columns: layout.types().iter().enumerate().map(column).collect(), weights: vec![-1; rows.len()].into() }
}

/// The row that `choose` picks among those of each key, which it is given in the order that they came.
pub(super) fn one_for_each_key(
    layout: &Layout,
    rows: &Changes,
    partition_count: usize,
    choose: impl FnMut(&[u32]) -> u32,
) -> Sorted {
    let partitions = layout.partitions(rows, partition_count);
    let chosen: Vec<u32> = sort(&partitions, &rows.columns, layout.key(), &[]).groups().map(choose).collect();
    let partitions: Vec<_> = chosen.iter().map(|&row| partitions[row as usize]).collect();
    Sorted::in_partitions(layout, &partitions, &rows.take(&chosen.into()))
}
