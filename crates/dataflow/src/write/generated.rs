//! Puts with [generated](Put::generated) keys, which must replace no row.
//!
//! They wait until an epoch's other puts have been applied. Their keys then go to the owners, who all say which of the puts
//! would replace a row, stored or proposed before. The others are applied like any put. So an epoch takes two more rounds,
//! however many there are.

use arrow::array::{BooleanArray, new_null_array};
use seamline_core::write::Put;
use seamline_core::{Changes, Error, Result, SqlState};
use seamline_store::{Layout, Store, Trace, retry};
use tokio::sync::Mutex;

use super::put::one_for_each_key;

/// What names a put among all of an epoch's: its worker, and its place among that one's writes. It is positive.
pub(super) fn ticket(worker: usize, place: usize) -> i64 {
    ((worker as i64 + 1) << 32) + place as i64
}

/// The error of a put that has been refused.
pub(super) fn taken() -> Error {
    SqlState::CONFLICT.error("another row has just taken the serial number of a new one; try again")
}

/// A put's rows with nothing but their keys. A generated one has the `ticket` as its weight, and any other -1.
pub(super) fn proposal(put: &Put, layout: &Layout, ticket: i64) -> Changes {
    let (key, rows) = (layout.key_columns(), &put.rows);
    let column = |(index, ty)| match key.contains(&index) {
        true => arrow::compute::cast(rows.column(index), ty).expect("the same type, or a wider one"),
        false => new_null_array(ty, rows.num_rows()),
    };
    let weights = put.generated.iter().map(|&is_generated| if is_generated { ticket } else { -1 }).collect();
    Changes { columns: layout.types().iter().enumerate().map(column).collect(), weights }
}

/// The tickets of the generated keys that `table` has, or that come twice among those `proposed`.
pub(super) async fn refused(
    store: &Store,
    table: &Trace,
    proposed: &Changes,
    partition_count: usize,
    read_bytes: usize,
) -> Result<Vec<i64>> {
    let (layout, mut tickets) = (table.layout(), Vec::new());
    let first = one_for_each_key(layout, proposed, partition_count, |rows| {
        tickets.extend(rows[1..].iter().map(|&row| proposed.weights[row as usize]).filter(|&weight| weight > 0));
        rows[0]
    });
    let first = first.filter(&first.changes().weights.iter().map(|&weight| weight > 0).collect::<BooleanArray>());
    let keys = first.keys(layout);
    let slices = Mutex::new(table.slices(store, &keys, read_bytes));
    while let Some((slice, stored)) = retry(|| async { slices.lock().await.next().await }).await? {
        let own = &first.changes().weights[slice];
        tickets.extend(own.iter().zip(stored.weights()).filter(|(_, held)| *held > 0).map(|(ticket, _)| ticket));
    }
    tickets.sort_unstable();
    tickets.dedup();
    Ok(tickets)
}
