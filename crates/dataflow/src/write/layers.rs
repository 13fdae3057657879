//! A transaction's writes to a *delta*: an empty staging table, which it sees on top of some [layers](Layer).
//!
//! > A delta and its layers add up to the table as the transaction leaves it.
//!
//! The layers stay as they are. What the transaction replaces or deletes in them goes to the delta at a weight of -1. The next barrier
//! loads the delta and the staged layers into their table, and no other write comes in between.

use arrow::array::new_null_array;
use seamline_core::write::{Digest, Layer, concurrent_update};
use seamline_core::{Changes, Result};
use seamline_store::{Cut, Key, retry};

use super::{Resolved, Writer, generated, put};
use crate::graph::rows_of;
use crate::host::{pages, run_on};
use crate::selection::Selector;

impl Writer<'_> {
    /// Notes a layer that is to be [added](Self::add_layer).
    pub(super) fn expect_layer(&self, layer: &Layer, resolved: &mut Resolved) {
        let layout = self.state.trace(rows_of(layer.delta)).layout().clone();
        let layers = &mut resolved.changes.entry(layer.delta).or_default().layers;
        layers.tables.push(layer.table);
        layers.traces.push(self.state.trace(rows_of(layer.table)).in_layout(layout));
    }

    /// Adds a delta's next layer, and retracts the rows that it replaces. The inner result is the same on all workers.
    pub(super) async fn add_layer(&self, layer: &Layer, resolved: &mut Resolved) -> Result<Result<()>> {
        let below = self.latest(layer.delta, resolved);
        let layers = &mut resolved.changes.entry(layer.delta).or_default().layers;
        let rows = layers.traces[layers.added].clone();
        layers.added += 1;

        let has_key = self.catalog.get(layer.delta).is_some_and(|delta| !delta.key().is_empty());
        let (mut range, mut has_replaced, mut digest) = (Key::everything(), false, Digest::default());
        let is_checked = layer.replaced.is_some();
        while has_key && !below.is_blank() && !range.is_empty() {
            let (host, spill, partition_count) =
                (self.host.clone(), resolved.spill.clone(), self.exchange.ownership.partition_count());
            let (rows, below, rest) = (rows.clone(), below.clone(), range.clone());
            let retracting = async move {
                let (bytes, layout) = (host.tuning.put_bytes / 2, rows.layout());
                let page = retry(|| rows.page(&host.store, &rest, rows.rows_in(bytes), Cut::Anywhere)).await?;
                let key = layout.key_columns();
                let found = page.present(Some(&key));
                let column = |(index, ty)| match key.contains(&index) {
                    true => found.columns[index].clone(),
                    false => new_null_array(ty, found.len()),
                };
                let columns = layout.types().iter().enumerate().map(column).collect();
                let deletions = Changes { columns, weights: vec![-1; found.len()].into() };
                if is_checked && !deletions.is_empty() {
                    let selector =
                        Selector::default().among(Some(deletions.project(&key).negated()), layout, partition_count);
                    let mut next = Some(Key::default());
                    while let Some(from) = next {
                        let old = retry(|| selector.page(&host, &below, from.clone(), pages::MOST_BYTES, None)).await?;
                        old.rows.iter().try_for_each(|rows| digest.add(rows, rows.columns.len()))?;
                        next = old.next;
                    }
                }
                let changed = match deletions.is_empty() {
                    true => Default::default(),
                    false => put::resolve(&host, &below, deletions, partition_count, bytes, &spill).await?,
                };
                Ok((changed, page.end, digest))
            };
            let changed;
            (changed, range.start, digest) = run_on(&self.host.foreground, retracting).await?;
            has_replaced |= changed.rows() > 0;
            resolved.changes.entry(layer.delta).or_default().extend(changed);
            resolved.spill.make_room(self.host, self.state, &mut resolved.changes).await?;
        }
        let vote = if has_replaced && layer.has_generated_keys { Err(generated::taken()) } else { Ok(digest.vote()) };
        Ok(self.exchange.vote(vote, Vec::new()).await?.0.and_then(|sum| match layer.replaced {
            Some(expected) if expected != Digest::of_votes(sum) => Err(concurrent_update()),
            _ => Ok(()),
        }))
    }
}
