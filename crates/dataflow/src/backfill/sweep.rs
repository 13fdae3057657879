//! Catching up one partition in many steps, when its changes are too much for one: a dimension row that joins with
//! millions, a key with billions of pairs, or an expression that is slow.
//!
//! A *sweep* takes the partition from V to a fixed later epoch T, through the order of the flow's first input.
//!
//! > **Invariant.** The flow has emitted its operator's output as of T over the covered rows before the [`Cursor`], and as of
//! > V over the rest.
//!
//! That needs nothing new of an operator, as its output is a sum over ranges of that order. An inner join's is also a sum
//! over ranges of its second input, so if even one row is too much, that row is swept through those in turn. The cursor
//! commits with the scan positions, and nothing is scanned in the partition until the sweep is over.

use std::ops::Range;

use seamline_core::{Ownership, Partition, Result, SqlState, batches};
use seamline_store::{Cut, Key, Sorted, Store, Trace};
use serde::{Deserialize, Serialize};

use super::limits::{self, SHRINK};
use crate::Host;
use crate::exchange::Piece;
use crate::graph::Flow;
use crate::host::meter::{Cost, Meter};
use crate::operator::{Region, Update};
use crate::output::{Output, negate};

/// How far a sweep has come.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Cursor {
    /// In the first input.
    pub position: Key,
    /// If the row there is being swept through the second input: where that row ends, and the position in the second.
    pub within: Option<(Key, Key)>,
}

impl Cursor {
    pub fn start_of(partition: Partition) -> Self {
        Self { position: Key::start_of(partition), within: None }
    }
}

/// What one step of a sweep reads.
pub(super) struct Sweep<'a> {
    pub flow: &'a Flow,
    pub ownership: &'a Ownership,
    pub partition: Range<Key>,
    pub covered: Vec<Range<Key>>,
    /// Each input as of S, its changes in (V, S], and its changes in (V, T].
    pub inputs: &'a [Trace],
    pub backlogs: &'a [Trace],
    pub changes: &'a [Trace],
}

/// What one step of a sweep has done.
pub(super) struct Swept {
    /// Where the next goes on, unless the partition is now at T.
    pub cursor: Option<Cursor>,
    pub pieces: Vec<Piece>,
    pub cost: Cost,
    /// The size of page that the next should start with.
    pub page_rows: usize,
}

impl Sweep<'_> {
    /// Moves on from `cursor`, a page at a time, until it has done enough. Fails with `REFUSED` if no page is small enough.
    pub async fn run(&self, host: &Host, mut cursor: Cursor, mut page_rows: usize) -> Result<Swept> {
        let (tuning, mut pieces, mut total) = (host.tuning, Vec::new(), Cost::default());
        let given_bytes =
            self.backlogs.iter().map(Trace::unpacked_bytes).sum::<u64>() / self.ownership.partition_count() as u64;
        let is_copy = self.flow.is_copy();
        while cursor.position < self.partition.end && !limits::is_enough(&tuning, total) {
            let (cuts, rows, next) = self.next_page(host, &cursor, page_rows).await?;
            let is_last_resort = page_rows == 1 && (cursor.within.is_some() || !self.flow.operator.is_bilinear());
            let objection = move |cost| match is_last_resort {
                true => limits::refusal(&tuning, cost, given_bytes, is_copy).map(Some),
                false => limits::is_too_much(&tuning, cost).then_some(None),
            };
            let meter = Meter::default();
            match meter.run(host, self.emit(host, &meter, &cuts), objection).await {
                Ok((Ok(emitted), _)) => {
                    let cost = meter.read();
                    if !limits::is_enough(&tuning, cost) {
                        page_rows = (2 * page_rows).min(tuning.batch_rows);
                    }
                    pieces.extend(emitted);
                    (cursor, total) = (next, total + cost);
                }
                Ok((Err(error), _)) if is_last_resort || error.state != SqlState::REFUSED => return Err(error),
                Err(Some(refusal)) => return Err(refusal),
                _ if page_rows > 1 => page_rows = page_rows.min(rows.max(1)).div_ceil(SHRINK),
                _ => {
                    (cursor.within, page_rows) =
                        (Some((next.position, self.partition.start.clone())), tuning.batch_rows)
                }
            }
            tokio::task::yield_now().await;
        }
        Ok(Swept { cursor: (cursor.position < self.partition.end).then_some(cursor), pieces, cost: total, page_rows })
    }

    /// The range that the next page has of each leading input, about how many rows that is, and the cursor after it.
    async fn next_page(
        &self,
        host: &Host,
        cursor: &Cursor,
        max_rows: usize,
    ) -> Result<(Vec<Range<Key>>, usize, Cursor)> {
        let (input, start) = cursor.within.as_ref().map_or((0, &cursor.position), |(_, position)| (1, position));
        let (operator, mut range, mut rows) = (&self.flow.operator, start.clone()..self.partition.end.clone(), 0);
        for trace in [&self.backlogs[input]].into_iter().chain((!operator.is_linear()).then_some(&self.inputs[input])) {
            let max_rows = max_rows.min(trace.rows_in(host.tuning.batch_bytes));
            let page = trace.page(&host.store, &range, max_rows, operator.cut()).await?;
            (rows, range.end) = (rows.max(page.rows()), page.end);
        }
        let Some((row_end, _)) = &cursor.within else {
            return Ok((vec![range.clone()], rows, Cursor { position: range.end, within: None }));
        };
        let next = match range.end < self.partition.end {
            true => Cursor { position: cursor.position.clone(), within: Some((row_end.clone(), range.end.clone())) },
            false => Cursor { position: row_end.clone(), within: None },
        };
        Ok((vec![cursor.position.clone()..row_end.clone(), range], rows, next))
    }

    /// What the changes do to the output over the covered rows within `cuts`, which has a range for each leading input.
    async fn emit(&self, host: &Host, meter: &Meter, cuts: &[Range<Key>]) -> Result<Vec<Piece>> {
        let (operator, mut before, mut changes) = (&self.flow.operator, Vec::new(), Vec::new());
        for (input, now) in self.inputs.iter().enumerate() {
            let has_context = input == 0 && operator.reads_across_cuts();
            let range = &match has_context {
                true => self.whole_keys(&host.store, &cuts[0]).await?,
                false => cuts.get(input).unwrap_or(&self.partition).clone(),
            };
            changes.push(vec![rows_within(&host.store, &self.changes[input], range).await?]);
            if operator.is_linear() {
                before.push(now.blank());
                continue;
            }
            // An operator that is cut inside a key would look up all of that key for each page, so it is shown only the page.
            let shown = match input < cuts.len() && operator.cut() == Cut::Anywhere && !has_context {
                true => now.blank().with(&rows_within(&host.store, now, range).await?),
                false => now.clone(),
            };
            before.push(
                shown.with(&negate(now.layout(), &rows_within(&host.store, &self.backlogs[input], range).await?)),
            );
        }
        let Range { start, end } = &cuts[0];
        let covered = self.covered.iter().map(|it| start.max(&it.start).clone()..end.min(&it.end).clone());
        let region = Region::inside(covered.filter(|range| !range.is_empty()).collect());
        let mut output = Output::new(host, meter, &self.flow.sinks, &self.flow.errors, self.ownership);
        operator.update(&Update { before, changes, region }, &mut output).await?;
        output.finish()
    }

    /// A range of the first input, widened to all of each key that has a row in it at V or at T.
    async fn whole_keys(&self, store: &Store, range: &Range<Key>) -> Result<Range<Key>> {
        let mut whole = range.clone();
        for trace in [&self.inputs[0], &self.backlogs[0], &self.changes[0]] {
            let rows = rows_within(store, trace, range).await?;
            if let (keys, Some(last)) = (rows.rows_by_key(trace.layout()), rows.len().checked_sub(1)) {
                whole = whole.start.min(keys.key(0))..whole.end.max(keys.key(last).successor());
            }
        }
        Ok(whole)
    }
}

/// All of a trace's rows in a range, added up. A replicated trace goes with every range, and so gives all its rows.
pub(super) async fn rows_within(store: &Store, trace: &Trace, range: &Range<Key>) -> Result<Sorted> {
    let range = &trace.layout().needed_for(range);
    let page = trace.page(store, range, usize::MAX, Cut::Anywhere).await?;
    batches::check_size(page.bytes(), "one partition's live changes")?;
    assert!(page.end == range.end, "a page without a limit was cut short");
    Ok(page.sorted(None))
}
