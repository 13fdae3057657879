//! From writes, whose order matters, to changes, which add.
//!
//! An epoch's writes have one order that all workers know: the puts, then the edits, each by the worker that admitted
//! them and then as it did. A key's owner applies them in that order, looking up the rows that they replace.

mod edit;
mod put;

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, Decimal128Array};
use futures::future::try_join_all;
use seamline_core::write::{Put, Write};
use seamline_core::{Catalog, Changes, Epoch, RelationId, Result, SqlState};
use seamline_store::{Sorted, State, persevere};

use self::edit::Editor;
use crate::exchange::Exchange;
use crate::graph::{HIDDEN_KEY, rows_of};
use crate::host::run_on;
use crate::{Frame, Host};

/// One worker's part in applying one epoch's writes.
pub(crate) struct Writer<'a> {
    pub host: &'a Host,
    pub exchange: &'a Exchange,
    pub catalog: &'a Catalog,
    /// The tables as they were before this epoch.
    pub state: &'a State,
    pub epoch: Epoch,
}

/// What an epoch's writes came to.
pub(crate) struct Written {
    /// The changes to this worker's partitions of each table.
    pub changes: BTreeMap<RelationId, Vec<Sorted>>,
    /// For each write that this worker admitted, the rows that it wrote or why it did nothing.
    pub outcomes: Vec<Result<u64>>,
}

impl Writer<'_> {
    pub async fn apply(&self, writes: Vec<Write>) -> Result<Written> {
        let (frames, mut outcomes, edit_places) = self.dispatch(writes);
        let (mut puts, mut edits) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (sender, frame) in self.exchange.peers.exchange(frames).await?.into_iter().enumerate() {
            frame.puts.into_iter().for_each(|(table, rows)| puts.entry(table).or_default().push(rows));
            edits.extend(frame.edits.into_iter().enumerate().map(|(index, edit)| (sender, index, edit)));
        }

        let resolving = puts.into_iter().map(|(table, rows)| {
            let (store, trace) = (self.host.store.clone(), self.state.trace(rows_of(table)));
            let partition_count = self.exchange.ownership.partition_count();
            run_on(&self.host.foreground, async move {
                let rows = Changes::concat(&rows);
                Ok((table, vec![persevere(|| put::resolve(&store, &trace, &rows, partition_count)).await?]))
            })
        });
        let mut changes: BTreeMap<_, _> = try_join_all(resolving).await?.into_iter().collect();

        for (sender, index, edit) in edits {
            let changes = changes.entry(edit.table).or_default();
            let editor = Editor {
                host: self.host,
                exchange: self.exchange,
                table: self.catalog.get(edit.table).expect("checked by its sender"),
                id: rows_of(edit.table),
                latest: changes.iter().fold(self.state.trace(rows_of(edit.table)), |trace, rows| trace.with(rows)),
            };
            let outcome = editor.apply(&edit.action).await?.map(|(row_count, edited)| {
                // The puts' changes may be large, so only the edits' are merged as they go.
                let earlier = changes.drain(changes.len().min(1)..);
                let merged = Sorted::merge(editor.latest.layout(), &earlier.chain([edited]).collect::<Vec<_>>());
                changes.push(merged);
                row_count
            });
            if sender == self.exchange.me {
                outcomes[edit_places[index]] = outcome;
            }
        }
        Ok(Written { changes, outcomes })
    }

    /// Puts go to their keys' owners, and edits to everyone. Also returns the outcomes so far, and the edits' places
    /// among them.
    fn dispatch(&self, writes: Vec<Write>) -> (Vec<Frame>, Vec<Result<u64>>, Vec<usize>) {
        let (mut frames, mut outcomes, mut edit_places) = (self.exchange.frames(), Vec::new(), Vec::new());
        let (mut puts, mut rows_so_far) = (BTreeMap::<_, Vec<_>>::new(), 0);
        for write in writes {
            let (Write::Put(Put { table, .. }) | Write::Edit(seamline_core::write::Edit { table, .. })) = write;
            if table != RelationId::OFFSETS && self.catalog.get(table).is_none() {
                outcomes.push(Err(SqlState::UNDEFINED_RELATION.error("the table has been dropped")));
                continue;
            }
            match write {
                Write::Put(put) => {
                    let rows = self.rows_of(put, rows_so_far);
                    rows_so_far += rows.len();
                    outcomes.push(Ok(rows.len() as u64));
                    puts.entry(table).or_default().push(rows);
                }
                Write::Edit(edit) => {
                    edit_places.push(outcomes.len());
                    outcomes.push(Ok(0));
                    frames.iter_mut().for_each(|frame| frame.edits.push(edit.clone()));
                }
            }
        }
        for (table, rows) in puts {
            let shares = put::deal(self.state.trace(rows_of(table)).layout(), &Changes::concat(&rows), self.exchange);
            let shares = frames.iter_mut().zip(shares).filter(|(_, share)| !share.is_empty());
            shares.for_each(|(frame, share)| frame.puts.push((table, share)));
        }
        (frames, outcomes, edit_places)
    }

    /// A put's rows as the table stores them, at +1 to write and -1 to delete.
    fn rows_of(&self, put: Put, rows_before: usize) -> Changes {
        let mut rows = Changes::of(&put.rows, 1);
        if !put.deletes.is_empty() {
            rows.weights = put.deletes.iter().map(|&delete| if delete { -1 } else { 1 }).collect();
        }
        if self.state.trace(rows_of(put.table)).layout().types().len() > rows.columns.len() {
            rows.columns.push(self.hidden_keys(rows_before, rows.len()));
        }
        rows
    }

    /// Keys that no committed row has: the epoch, the worker, and a count.
    fn hidden_keys(&self, rows_before: usize, count: usize) -> ArrayRef {
        let first = i128::from(self.epoch.0) << 64 | (self.exchange.me as i128) << 40 | rows_before as i128;
        Arc::new(Decimal128Array::from_iter_values(first..first + count as i128).with_data_type(HIDDEN_KEY))
    }
}
