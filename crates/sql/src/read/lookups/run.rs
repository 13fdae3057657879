//! Running a plan of lookups.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, TimestampMicrosecondArray, UInt32Array, make_comparator};
use arrow::compute::{SortOptions, cast, filter, is_not_null, take};
use futures::FutureExt;
use futures::future::BoxFuture;
use seamline_core::cancel::Cancel;
use seamline_core::cluster::{Lookup, MAX_LOOKUP_BYTES, Read, Snapshot};
use seamline_core::expr::{Pin, Selection};
use seamline_core::ipc::batch_of;
use seamline_core::{Changes, Error, Result, SqlState};

use super::{Get, Join, LookupPlan, Operator};
use crate::read::Field;
use crate::read::scan::selection;
use crate::scalar::Scalar;
use crate::value::{Type, time};

/// The most work of all its expressions, in the units of a cancellation's checkpoints: a few milliseconds, and as many MiB.
const MAX_WORK: usize = 1 << 21;

fn too_much() -> Error {
    SqlState::POSTPONED.error("the query is too much for lookups")
}

impl LookupPlan {
    /// The columns of its rows.
    pub fn fields(&self) -> &[Field] {
        &self.fields
    }

    /// All rows of the query, unless it gives up. Only a generic plan needs the `parameters`.
    ///
    /// It fails only for want of a node or of the store, as another attempt would wait as long again.
    pub async fn run(&self, snapshot: &dyn Snapshot, parameters: &[(Type, ArrayRef)]) -> Result<Option<RecordBatch>> {
        let now: ArrayRef = Arc::new(TimestampMicrosecondArray::from(vec![time::timestamp_of(snapshot.time())]));
        let run =
            Run { snapshot, parameters: parameters.iter().map(|(_, value)| value.clone()).chain([now]).collect() };
        match Cancel::after(MAX_WORK, too_much).run(run.rows(&self.root, &[])).await.flatten() {
            Err(error) if error.state == SqlState::UNAVAILABLE => Err(error),
            rows => Ok(rows.ok().map(|rows| rows.to_batch())),
        }
    }
}

struct Run<'a> {
    snapshot: &'a dyn Snapshot,
    /// With `now()` after the client's.
    parameters: Vec<ArrayRef>,
}

impl Run<'_> {
    fn rows<'a>(&'a self, operator: &'a Operator, given: &'a [ArrayRef]) -> BoxFuture<'a, Result<Changes>> {
        async move {
            match operator {
                Operator::Get(get) => self.get(get, given).await,
                Operator::Rows(rows) => Ok(Changes::of(rows, 1)),
                Operator::Filter(input, test) => {
                    let rows = self.rows(input, given).await?;
                    Ok(rows.filter(self.evaluate(test, &rows)?.as_boolean()))
                }
                Operator::Project(input, values) => {
                    let rows = self.rows(input, given).await?;
                    let columns = values.iter().map(|value| self.evaluate(value, &rows)).collect::<Result<_>>()?;
                    let rows = Changes { columns, weights: rows.weights };
                    if rows.bytes() > MAX_LOOKUP_BYTES { Err(too_much()) } else { Ok(rows) }
                }
                Operator::Sort(input, top, offset) => {
                    let mut rows = self.rows(input, given).await?;
                    if !top.order.is_empty() && rows.len() > 1 && top.count > 0 {
                        rows = rows.take(&top.among(&rows.columns)?);
                    }
                    let end = top.count.min(rows.len());
                    Ok(rows.slice(end.min(*offset)..end))
                }
                Operator::Join(join) => {
                    let outer = self.rows(&join.outer, given).await?;
                    let keys = Vec::from_iter(join.keys.iter().map(|key| outer.columns[key.0].clone()));
                    self.join(join, &outer, &self.rows(&join.inner, &keys).await?)
                }
            }
        }
        .boxed()
    }

    fn evaluate(&self, value: &Scalar, rows: &Changes) -> Result<ArrayRef> {
        match value.has_parameters() {
            true => value.with_parameters(&self.parameters).evaluate(&rows.columns, rows.len()),
            false => value.evaluate(&rows.columns, rows.len()),
        }
    }

    async fn get(&self, get: &Get, given: &[ArrayRef]) -> Result<Changes> {
        let tests = Vec::from_iter(get.tests.iter().map(|test| test.with_parameters(&self.parameters)));
        let mut selection =
            if tests.is_empty() { Selection::default() } else { selection(&get.relation, &get.scanned, &tests)? };
        // The values of a wider integer that the column can't have become NULL, which equals nothing.
        let pin = |place: usize, mut values: ArrayRef| -> Result<Pin> {
            let column = get.scanned[place].1;
            if *values.data_type() != get.relation.columns[column].data_type {
                values = cast(&values, &get.relation.columns[column].data_type)?;
            }
            if values.null_count() > 0 {
                values = filter(&values, &is_not_null(&values)?)?;
            }
            Ok(Pin { column, values: batch_of(vec![values.clone()], values.len()) })
        };
        let equal = get.equal.iter().map(|(place, value)| pin(*place, value.evaluate(&self.parameters, 1)?));
        let pins = equal.chain(get.given.iter().map(|&(place, index)| pin(place, given[index].clone())));
        let pins: Vec<_> = pins.collect::<Result<_>>()?;
        let constants = Vec::from_iter(pins[..get.equal.len()].iter().map(|pin| pin.values.column(0).clone()));
        selection.pins.splice(..0, pins);

        let read = Read { relation: get.id, selection, columns: get.scanned.iter().map(|column| column.1).collect() };
        let found = self.snapshot.look_up(&Lookup { read, top: get.top.clone() }).await?;
        let mut rows = Changes::of(&found.ok_or_else(too_much)?, 1);
        for ((place, _), constant) in get.equal.iter().zip(constants) {
            let compare = make_comparator(&rows.columns[*place], &constant, SortOptions::default())?;
            let is_equal = |row| !constant.is_empty() && compare(row, 0).is_eq();
            if !(0..rows.len()).all(is_equal) {
                rows = rows.filter(&(0..rows.len()).map(is_equal).collect());
            }
        }
        Ok(rows)
    }

    fn join(&self, join: &Join, outer: &Changes, inner: &Changes) -> Result<Changes> {
        let paired = |pairs: &[(u32, Option<u32>)]| -> Result<Changes> {
            let mut sides = [
                (outer, UInt32Array::from_iter_values(pairs.iter().map(|pair| pair.0))),
                (inner, UInt32Array::from_iter(pairs.iter().map(|pair| pair.1))),
            ];
            sides.rotate_left(join.is_swapped.into());
            let mut columns = Vec::new();
            for (rows, indices) in &sides {
                let is_whole = indices.iter().eq((0..rows.len() as u32).map(Some));
                for column in &rows.columns {
                    columns.push(if is_whole { column.clone() } else { take(column, indices, None)? });
                }
            }
            Ok(Changes { columns, weights: vec![1; pairs.len()].into() })
        };
        let mut pairs = equal_pairs(outer, inner, &join.keys)?;
        if let Some(test) = &join.test {
            let passes = self.evaluate(test, &paired(&pairs)?)?;
            let mut passes = passes.as_boolean().iter();
            pairs.retain(|_| passes.next() == Some(Some(true)));
        }
        if join.is_left {
            let unmatched =
                (0..outer.len() as u32).filter(|row| pairs.binary_search_by_key(row, |pair| pair.0).is_err());
            pairs.extend(Vec::from_iter(unmatched.map(|row| (row, None))));
            pairs.sort_by_key(|pair| pair.0);
        }
        paired(&pairs)
    }
}

/// Each outer row, in order, with each inner row that has the same `keys`, none of them NULL.
fn equal_pairs(outer: &Changes, inner: &Changes, keys: &[(usize, usize)]) -> Result<Vec<(u32, Option<u32>)>> {
    let comparator = |rows: &Changes, place: fn(&(usize, usize)) -> usize| {
        let by_key = |key: &(usize, usize)| {
            make_comparator(&inner.columns[key.1], &rows.columns[place(key)], SortOptions::default())
        };
        let all = keys.iter().map(by_key).collect::<Result<Vec<_>, _>>()?;
        Ok::<_, Error>(move |a, b| {
            all.iter().map(|compare| compare(a, b)).find(|it| it.is_ne()).unwrap_or(Ordering::Equal)
        })
    };
    let has_keys = |&row: &usize| keys.iter().all(|key| inner.columns[key.1].is_valid(row));
    let mut sorted = Vec::from_iter((0..inner.len()).filter(has_keys));
    if sorted.len() > 1 {
        let compare = comparator(inner, |key| key.1)?;
        sorted.sort_by(|&a, &b| compare(a, b));
    }
    let (compare, sizes) = (comparator(outer, |key| key.0)?, [outer, inner].map(Changes::row_bytes));
    let (mut pairs, mut bytes) = (Vec::new(), 0);
    for row in 0..outer.len() {
        let from = &sorted[sorted.partition_point(|&other| compare(other, row).is_lt())..];
        for &other in from.iter().take_while(|&&other| compare(other, row).is_eq()) {
            pairs.push((row as u32, Some(other as u32)));
            bytes += sizes[0][row] + sizes[1][other];
            if bytes > MAX_LOOKUP_BYTES {
                return Err(too_much());
            }
        }
    }
    Ok(pairs)
}
