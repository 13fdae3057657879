use std::collections::BTreeMap;

use arrow::array::{AsArray, RecordBatch};
use arrow::util::display::array_value_to_string;

use super::*;
use crate::workload::{Table, View, Workload};

const CHANGES: [u64; 4] = [40, 700, 2100, 4200];

fn view(name: &str) -> View {
    View::timed().into_iter().find(|view| view.name == name).unwrap()
}

fn judge(workload: &Workload, view: &View, rows: &[Vec<String>]) -> Verdict {
    let mut reading = Reading::new(view.query.shape.kinds(workload.variant));
    rows.iter().for_each(|row| reading.push(row.iter().map(|text| (text != "NULL").then_some(text.as_str()))));
    reading.compare(Oracle::default().recompute(workload, &view.query, None, &CHANGES.map(|count| vec![count])))
}

/// A table as its receiver would hold it, by its first column: the very batches that are sent, applied in order.
fn received(workload: &Workload, table: Table, changes: u64) -> BTreeMap<String, BTreeMap<String, String>> {
    let mut rows = BTreeMap::new();
    let history = workload.history_batch(table, 0..workload.history(table));
    for batch in [history, workload.change_batch(table, 0..changes, 0)] {
        let text = |batch: &RecordBatch, column, row| array_value_to_string(batch.column(column), row).unwrap();
        for row in 0..batch.num_rows() {
            if batch["_delete"].as_boolean().value(row) {
                rows.remove(&text(&batch, 0, row));
            } else {
                let fields = batch.schema_ref().fields().iter().enumerate();
                let values = fields.map(|(column, field)| (field.name().clone(), text(&batch, column, row)));
                rows.insert(text(&batch, 0, row), values.collect());
            }
        }
    }
    rows
}

/// The slow and obvious `lane_market`.
fn lane_market(workload: &Workload, bid_changes: u64) -> Vec<Vec<String>> {
    let shipments = received(workload, Table::Shipments, CHANGES[Table::Shipments as usize]);
    let mut groups = BTreeMap::<_, (i64, i64)>::new();
    for bid in received(workload, Table::Bids, bid_changes).values() {
        let Some(shipment) = shipments.get(&bid["shipment_id"]) else { continue };
        let (bids, spread) = groups.entry((shipment["lane_id"].clone(), shipment["equipment"].clone())).or_default();
        *bids += 1;
        *spread += bid["amount_cents"].parse::<i64>().unwrap() - shipment["price_cents"].parse::<i64>().unwrap();
    }
    let row = |((lane, equipment), (bids, spread)): (_, (i64, i64))| {
        vec![lane, equipment, bids.to_string(), spread.to_string()]
    };
    groups.into_iter().map(row).collect()
}

#[test]
fn it_agrees_with_the_batches_that_were_sent() {
    let workload = Workload::new(7, 5000);
    let verdict = judge(&workload, &view("lane_market"), &lane_market(&workload, CHANGES[Table::Bids as usize]));
    assert!(verdict.is_exact() && verdict.rows > 100, "{verdict:?}");
}

#[test]
fn it_notices_one_wrong_row() {
    let (workload, view) = (Workload::new(7, 5000), view("lane_market"));
    let right = lane_market(&workload, CHANGES[Table::Bids as usize]);
    let first = right[0].join(", ");
    let spoilt = |spoil: fn(&mut Vec<Vec<String>>)| {
        let mut rows = right.clone();
        spoil(&mut rows);
        let verdict = judge(&workload, &view, &rows);
        assert!(!verdict.is_exact());
        verdict.examples
    };
    assert_eq!(spoilt(|rows| drop(rows.remove(0))), [format!("missing ({first})")]);
    assert_eq!(spoilt(|rows| rows.push(rows[0].clone())), [format!("extra ({first})")]);
    assert_eq!(spoilt(|rows| rows[0][3].push('0')).len(), 2);
    assert_eq!(spoilt(|rows| rows[0][2] = "NULL".into()).len(), 2);
    assert!(spoilt(|rows| rows[0][1] = "barge".into())[0].starts_with("malformed"));
}

#[test]
fn it_notices_a_view_that_lacks_the_last_changes_of_its_offsets() {
    let workload = Workload::new(7, 5000);
    let behind = lane_market(&workload, CHANGES[Table::Bids as usize] - 2);
    assert!(!judge(&workload, &view("lane_market"), &behind).is_exact());
}

#[test]
fn the_slices_of_a_view_add_up_to_it() {
    let (workload, applied) = (Workload::new(7, 5000), CHANGES.map(|count| vec![count]));
    for View { query, .. } in ["best_bid", "lane_shippers"].map(view) {
        let slices = Slice::all(&workload, &query, 200);
        assert!(slices.len() > 2);
        let mut parts = Vec::from_iter(
            slices.into_iter().flat_map(|it| Oracle::default().recompute(&workload, &query, it, &applied)),
        );
        let mut whole = Oracle::default().recompute(&workload, &query, None, &applied);
        parts.sort();
        whole.sort();
        assert_eq!(parts, whole);
    }
}
