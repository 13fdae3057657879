//! A transaction's writes to a *delta*: an empty staging table, which it sees on top of some [layers](Layer).
//!
//! > A delta and its layers add up to the table as the transaction leaves it.
//!
//! The layers stay as they are. What the transaction replaces or deletes in them goes to the delta at a weight of -1. The next barrier
//! loads the delta and the staged layers into their table, and no other write comes in between.

use std::sync::Arc;

use seamline_core::write::{Digest, Layer, concurrent_update};
use seamline_core::{Changes, Result, SqlState};
use seamline_store::{Cut, Key, retry};

use super::search::Searches;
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

    /// The only keys that a delta's next layer can replace, if a search has found them. It is postponed until all workers are done.
    async fn overlap(
        &self,
        layer: &Layer,
        resolved: &Resolved,
        searches: &mut Searches,
    ) -> Result<Result<Option<Changes>>> {
        let layers = &resolved.changes[&layer.delta].layers;
        let (rows, base) = (layers.traces[layers.added].clone(), layers.tables[0]);
        let below = rows.blank().plus(layers.added());
        let found = (rows.stored_rows() > self.host.tuning.search_rows && !below.is_blank()).then(|| {
            let base = (base, self.state.trace(rows_of(base)).layout().key_columns());
            let partition_count = self.exchange.ownership.partition_count();
            searches.overlap(self.host, (layer.table, rows), (base, below), partition_count, self.barrier.at)
        });
        let (waiting, _) = self.exchange.vote(Ok(matches!(found, Some(None)).into()), Vec::new()).await?;
        Ok(waiting.and_then(|waiting| match waiting {
            0 => Ok(found.flatten().and_then(Result::ok)),
            _ => Err(SqlState::POSTPONED.error("the rows that the load replaces are being searched for")),
        }))
    }

    /// Adds a delta's next layer, and retracts the rows that it replaces. The inner result is the same on all workers.
    /// It may be given `searches` if the delta has no keys that its layers so far lack.
    pub(super) async fn add_layer(
        &self,
        layer: &Layer,
        resolved: &mut Resolved,
        searches: Option<&mut Searches>,
    ) -> Result<Result<()>> {
        let has_key = self.catalog.get(layer.delta).is_some_and(|delta| !delta.key().is_empty());
        let overlap = match searches.filter(|_| has_key && resolved.changes[&layer.delta].layers.added > 0) {
            Some(searches) => self.overlap(layer, resolved, searches).await?,
            None => Ok(None),
        };
        let Ok(overlap) = overlap else { return Ok(overlap.map(drop)) };
        let below = self.latest(layer.delta, resolved);
        let layers = &mut resolved.changes.entry(layer.delta).or_default().layers;
        let rows = layers.traces[layers.added].clone();
        layers.added += 1;

        let partition_count = self.exchange.ownership.partition_count();
        let overlap =
            overlap.map(|keys| Arc::new(Selector::default().among(Some(keys), rows.layout(), partition_count)));
        let (mut range, mut has_replaced, mut digest) = (Key::everything(), false, Digest::default());
        let is_checked = layer.replaced.is_some();
        while has_key && !below.is_blank() && !range.is_empty() {
            let (host, spill, overlap) = (self.host.clone(), resolved.spill.clone(), overlap.clone());
            let (rows, below, rest) = (rows.clone(), below.clone(), range.clone());
            let retracting = async move {
                let (bytes, layout) = (host.tuning.put_bytes / 2, rows.layout());
                let key = layout.key_columns();
                let (found, end) = if let Some(overlap) = overlap {
                    let page =
                        retry(|| overlap.page(&host, &rows, rest.start.clone(), pages::MOST_BYTES, None)).await?;
                    (page.rows.unwrap_or_else(|| layout.nothing()), page.next.unwrap_or(rest.end))
                } else {
                    let page = retry(|| rows.page(&host.store, &rest, rows.rows_in(bytes), Cut::Anywhere)).await?;
                    (page.present(Some(&key)), page.end)
                };
                let deletions = put::deletions(layout, &found);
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
                Ok((changed, end, digest))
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
