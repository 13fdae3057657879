//! Catching up one partition in many steps, when its changes are too much for one: a dimension row that joins with
//! millions, a key with billions of pairs, or an expression that is slow.
//!
//! A *chunked catch-up* takes the partition from V to a fixed later epoch T, through the order of the flow's first input.
//!
//! > **Invariant.** The flow has emitted its operator's output as of T over the covered rows before the [`Cursor`], and as of
//! > V over the rest.
//!
//! That needs nothing new of an operator, as its output is a sum over ranges of that order. An inner join's is also a sum
//! over ranges of its second input, so if even one row is too much, that row is caught up in chunks of those in turn. The cursor
//! commits with the scan positions, and nothing is scanned in the partition until the chunked catch-up is over.
//!
//! A page may depend on more changes than fit in memory: those of all its key, or of another input. Its output is then
//! computed as of V and as of T, by two scans, which unpack no more than any backfill does.

use std::ops::Range;

use seamline_core::memory::Reservation;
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

/// How far a chunked catch-up has come.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Cursor {
    /// In the first input.
    pub position: Key,
    /// If the row there is being caught up in chunks of the second input: where that row ends, and the position in the second.
    pub within: Option<(Key, Key)>,
}

impl Cursor {
    pub fn start_of(partition: Partition) -> Self {
        Self { position: Key::start_of(partition), within: None }
    }
}

/// What one step of a chunked catch-up reads.
pub(super) struct ChunkedCatchUp<'a> {
    pub flow: &'a Flow,
    pub ownership: &'a Ownership,
    pub partition: Range<Key>,
    pub covered: Vec<Range<Key>>,
    /// Each input as of S, its changes in (V, S], and its changes in (V, T].
    pub inputs: &'a [Trace],
    pub backlogs: &'a [Trace],
    pub changes: &'a [Trace],
}

/// What one step of a chunked catch-up has done.
pub(super) struct CaughtUpChunk {
    /// Where the next goes on, unless the partition is now at T.
    pub cursor: Option<Cursor>,
    pub pieces: Vec<Piece>,
    pub cost: Cost,
    /// The size of page that the next should start with.
    pub page_rows: usize,
}

impl ChunkedCatchUp<'_> {
    /// Moves on from `cursor`, a page at a time, until it has done enough. Fails with `REFUSED` if no page is small enough.
    pub async fn run(&self, host: &Host, mut cursor: Cursor, mut page_rows: usize) -> Result<CaughtUpChunk> {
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
        Ok(CaughtUpChunk {
            cursor: (cursor.position < self.partition.end).then_some(cursor),
            pieces,
            cost: total,
            page_rows,
        })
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
            let page = operator.page(host, trace, &range, max_rows).await?;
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
        let (operator, Range { start, end }) = (&self.flow.operator, &cuts[0]);
        let covered = self.covered.iter().map(|it| start.max(&it.start).clone()..end.min(&it.end).clone());
        let covered = Vec::from_iter(covered.filter(|range| !range.is_empty()));
        let mut ranges =
            Vec::from_iter((0..self.inputs.len()).map(|it| cuts.get(it).unwrap_or(&self.partition).clone()));
        if operator.reads_across_cuts() {
            ranges[0] = self.whole_keys(&host.store, &cuts[0]).await?;
        }
        let has_large = self.backlogs.iter().zip(&ranges).any(|(backlog, range)| is_large(host, backlog, range));
        if has_large && cuts.len() == 1 && !operator.is_linear() {
            return self.scan_twice(host, meter, &covered, &ranges).await;
        }
        let (mut before, mut changes) = (Vec::new(), Vec::new());
        for (input, (now, range)) in self.inputs.iter().zip(&ranges).enumerate() {
            changes.push(vec![rows_within(&host.store, &self.changes[input], range).await?]);
            if operator.is_linear() {
                before.push(now.blank());
                continue;
            }
            // An operator that is cut inside a key would look up all of that key for each page, so it is shown only the page.
            let has_context = input == 0 && operator.reads_across_cuts();
            let shown = match input < cuts.len() && operator.cut() == Cut::Anywhere && !has_context {
                true => now.blank().with(&rows_within(&host.store, now, range).await?),
                false => now.clone(),
            };
            before.push(
                shown.with(&negate(now.layout(), &rows_within(&host.store, &self.backlogs[input], range).await?)),
            );
        }
        let mut output = Output::new(host, meter, &self.flow.sinks, &self.flow.errors, self.ownership);
        operator.update(&Update { before, changes, region: Region::inside(covered) }, &mut output).await?;
        output.finish()
    }

    /// The output over the `covered` ranges of the first input as of T, less that as of V. It depends on these `ranges` of the inputs.
    async fn scan_twice(
        &self,
        host: &Host,
        meter: &Meter,
        covered: &[Range<Key>],
        ranges: &[Range<Key>],
    ) -> Result<Vec<Piece>> {
        let (mut old, mut new) = (Vec::new(), Vec::new());
        for (input, (now, range)) in self.inputs.iter().zip(ranges).enumerate() {
            let (backlog, changes, layout) = (&self.backlogs[input], &self.changes[input], now.layout());
            // Negating a run leaves its sums as they are. An input that has any has few rows for a key.
            let then = match is_large(host, backlog, range) && layout.first_sum() == layout.types().len() {
                true => now.plus(&[backlog.negated()]),
                false => now.with(&negate(layout, &rows_within(&host.store, backlog, range).await?)),
            };
            new.push(if backlog.is_same(changes) { now.clone() } else { then.plus(std::slice::from_ref(changes)) });
            old.push(then);
        }
        let Flow { operator, sinks, errors, .. } = self.flow;
        let scan = async |inputs: Vec<Trace>| {
            let mut output = Output::new(host, meter, sinks, errors, self.ownership);
            let max_rows = host.tuning.batch_rows.min(inputs[0].rows_in(host.tuning.batch_bytes));
            for mut rest in covered.iter().cloned() {
                while !rest.is_empty() {
                    rest.start = operator.scan(&inputs, &rest, max_rows, &mut output).await?;
                    tokio::task::yield_now().await;
                }
            }
            output.finish()
        };
        let (old, mut pieces) = (scan(old).await?, scan(new).await?);
        for piece in old {
            let target = sinks.iter().map(|sink| &sink.target).find(|it| it.id == piece.id).unwrap_or(errors);
            pieces.push(piece.map(&target.layout, |rows| negate(&target.layout, &rows)));
        }
        Ok(pieces)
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

/// Whether the changes in a `range` of a backlog are too many to unpack at once.
fn is_large(host: &Host, backlog: &Trace, range: &Range<Key>) -> bool {
    backlog.bytes_within(&backlog.layout().needed_for(range)) > host.tuning.lookup_bytes()
}

/// All of a trace's rows in a range, added up. A replicated trace goes with every range, and so gives all its rows.
pub(super) async fn rows_within(store: &Store, trace: &Trace, range: &Range<Key>) -> Result<Sorted> {
    let range = &trace.layout().needed_for(range);
    let page = trace.page(store, range, usize::MAX, Cut::Anywhere).await?;
    batches::check_size(page.bytes(), "one partition's live changes")?;
    // They are unpacked, gathered and sorted, with no chance to stop in between.
    let _reserved = Reservation::new(3 * page.bytes())?;
    assert!(page.end == range.end, "a page without a limit was cut short");
    Ok(page.sorted(None))
}
