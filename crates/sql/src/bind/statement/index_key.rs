//! Which columns of a `CREATE INDEX` are hashed.
//!
//! An index such as `(customer_id, placed_at)` is for reading one customer's rows in order. Hashed by both columns, they would lie in every
//! partition. Hashed by the first, they lie together, but the partitions are only as even as that column's values.

use arrow::row::{RowConverter, SortField};
use seamline_core::RelationId;
use seamline_core::catalog::Relation;

use crate::statistics::Statistics;
use crate::value::Type;

/// The largest share of the rows that may have one value of a shortened key.
const MAX_SHARE: f64 = 1.0 / 16.0;

/// How many of the `listed` columns of an index on this relation pick a row's partition. The others only order its rows.
pub(super) fn hashed_columns(
    id: RelationId,
    on: &Relation,
    listed: &[usize],
    statistics: Option<&Statistics>,
) -> usize {
    let ty = |column: usize| Type::of(&on.columns[column]);
    let is_order =
        |column: usize| matches!(ty(column), Type::Date | Type::Timestamp | Type::TimestampTz) || on.key() == [column];
    let has_repeats = (1..listed.len()).any(|place| listed[..place].contains(&listed[place]));
    let Some(count) = (1..listed.len()).find(|&place| is_order(listed[place]) && !has_repeats) else {
        return listed.len();
    };
    let is_even = match statistics.and_then(|it| largest_share(it, id, &listed[..count])) {
        Some(share) => share <= MAX_SHARE,
        // Without rows to go by, identifiers are taken to be many, and labels few.
        None => listed[..count].iter().any(|&column| matches!(ty(column), Type::Int | Type::BigInt | Type::Uuid)),
    };
    if is_even { count } else { listed.len() }
}

/// The share of a relation's sample that has the commonest value of these `columns`.
fn largest_share(statistics: &Statistics, id: RelationId, columns: &[usize]) -> Option<f64> {
    let columns: Vec<_> =
        columns.iter().map(|&column| statistics.sample(id, column).cloned()).collect::<Option<_>>()?;
    let converter =
        RowConverter::new(columns.iter().map(|it| SortField::new(it.data_type().clone())).collect()).ok()?;
    let rows = converter.convert_columns(&columns).ok()?;
    let mut rows = Vec::from_iter(&rows);
    rows.sort_unstable();
    Some(rows.chunk_by(PartialEq::eq).map(<[_]>::len).max()? as f64 / rows.len() as f64)
}
