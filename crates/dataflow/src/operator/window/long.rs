//! One group, a [segment](super::segment) at a time, for functions whose [`Reach`] is bounded.
//!
//! An update reads the segment around a change, and emits what differs in its exact part. It goes on with the next
//! segment for as long as a change may still matter: because it is within reach, or has moved a total. Otherwise it
//! jumps to the next change. So it costs about the rows whose results change, and holds one segment.
//!
//! An unbounded count or sum needs the totals before and after the segment. An update gets them from the group's totals
//! and the rows *after* the segment, which a running sum would have to emit anyway. So appending a row is cheap.

use std::ops::Range;

use seamline_core::Result;
use seamline_core::plan::Reach;
use seamline_store::{Direction, Key, Sorted, Trace};

use super::groups::{PARTITION, Part, Window};
use super::reach::out_of_reach;
use super::segment::Segment;
use super::totals::Totals;
use crate::Host;
use crate::output::Output;

/// The rows that are read beyond a segment at first. Fewer would cost as much.
const MIN_MARGIN_ROWS: usize = 16;

pub struct LongGroup<'a> {
    host: &'a Host,
    window: &'a Window,
    reach: &'a Reach,
    inputs: &'a [Trace],
    /// From before its first row to after its last.
    bounds: Range<Key>,
    changes: Sorted,
    /// The totals of all its rows, and of all the `changes`.
    whole: [Totals; 2],
    /// A place, and the totals of the rows before it.
    rows_before: (Key, Totals),
    /// A number of the first `changes`, and their totals.
    changes_before: (usize, Totals),
}

/// A segment that is long enough.
struct Loaded {
    segment: Segment,
    /// Its rows as they are, and after the changes if it has any.
    versions: Vec<Sorted>,
    /// The part in which results are exact.
    exact: Range<Key>,
}

impl<'a> LongGroup<'a> {
    /// The group with this one `key`, and its `changes`.
    pub async fn new(
        host: &'a Host,
        window: &'a Window,
        inputs: &'a [Trace],
        key: &Sorted,
        changes: Sorted,
    ) -> Result<Self> {
        let (reach, start) =
            (window.reach.as_ref().expect("a bounded reach"), key.rows(&inputs[0].layout().of_key()).key(0));
        let mut stored = Totals::default();
        if !reach.carries.is_empty() {
            let group = inputs[0].locate(&host.store, key).await?;
            stored = Totals::of_groups(host, reach, inputs, key, &group).await?.remove(0);
        }
        let bounds = start.clone()..start.successor();
        let rows_before = if changes.is_empty() {
            (bounds.start.clone(), Totals::default())
        } else {
            (bounds.end.clone(), stored.clone())
        };
        let whole = [stored, Totals::of_rows(reach, changes.changes())];
        Ok(Self {
            host,
            window,
            reach,
            inputs,
            bounds,
            changes,
            whole,
            rows_before,
            changes_before: Default::default(),
        })
    }

    /// Emits the output for the rows of `segment`.
    pub async fn scan(mut self, segment: Segment, output: &mut Output<'_>) -> Result<()> {
        let shown = segment.range.clone();
        let Loaded { segment, .. } = self.load(segment, &shown, false, output).await?;
        let outside = self.outside(&segment.range).await?;
        let rows = segment.rows.rows(self.inputs[0].layout()).within(&shown);
        let part = Part {
            shown: Vec::from_iter((0..segment.rows.len()).map(|row| rows.contains(&row))),
            segments: Vec::new(),
            outside: vec![outside],
        };
        self.window.emit_all(self.inputs[0].layout(), segment.rows.changes(), Some(part), output).await
    }

    /// Emits what the changes do to the output within `piece`.
    pub async fn update(&mut self, piece: &Range<Key>, output: &mut Output<'_>) -> Result<()> {
        let (trace, mut position, mut page_rows) = (&self.inputs[0], piece.start.clone(), 0);
        let mut may_differ = self.count_before(&position) > 0 || self.has_moved_totals(&position);
        while position < piece.end {
            let next = self.count_before(&position);
            let anchor = match may_differ {
                true => position.clone(),
                false if next == self.changes.len() => break,
                false => self.changes.rows(trace.layout()).key(next).min(piece.end.clone()),
            };
            let mut segment = Segment::empty(trace.layout(), &anchor);
            let mut needed = anchor.clone()..anchor.successor().min(self.bounds.end.clone());
            if page_rows > 0 {
                segment.grow(&self.host.store, trace, &self.bounds, Direction::Forward, page_rows).await?;
                needed.end = segment.range.end.clone().min(piece.end.clone()).max(needed.end);
            }
            let Loaded { segment, versions, exact } = self.load(segment, &needed, !may_differ, output).await?;
            self.emit(&segment, &(exact.start.max(position)..exact.end.clone().min(piece.end.clone())), output).await?;

            position = exact.end;
            let settled = self.inward(&versions, &position, Direction::Backward);
            may_differ = settled.is_none_or(|it| self.count_before(&it) < self.count_before(&position))
                || self.has_moved_totals(&position);
            let is_dense = may_differ || self.count_before(&position) < self.count_before(&segment.range.end);
            let most = self.host.tuning.batch_rows.min(trace.rows_in(self.host.tuning.batch_bytes));
            page_rows = if is_dense { (2 * segment.rows.len()).clamp(1, most) } else { 0 };
        }
        Ok(())
    }

    async fn emit(&mut self, segment: &Segment, shown: &Range<Key>, output: &mut Output<'_>) -> Result<()> {
        let (layout, changes) = (self.inputs[0].layout(), self.changes_within(&segment.range));
        let shown = [&segment.rows, &changes].into_iter().flat_map(|rows| {
            let within = rows.rows(layout).within(shown);
            (0..rows.len()).map(move |row| within.contains(&row))
        });
        let part =
            Part { shown: shown.collect(), segments: Vec::new(), outside: vec![self.outside(&segment.range).await?] };
        self.window
            .emit_difference(layout, segment.rows.partitions(), segment.rows.changes(), &changes, Some(part), output)
            .await
    }

    /// Grows `segment` until it is exact over the `needed` range. With `is_change`, it is also exact for all earlier rows
    /// that a change at the start of that range can reach.
    async fn load(
        &self,
        mut segment: Segment,
        needed: &Range<Key>,
        is_change: bool,
        output: &Output<'_>,
    ) -> Result<Loaded> {
        let (trace, store) = (&self.inputs[0], &self.host.store);
        let mut margin =
            (self.reach.rows as usize).saturating_mul(2) + MIN_MARGIN_ROWS.min(self.host.tuning.batch_rows);
        loop {
            let (mut versions, changes) = (vec![segment.rows.clone()], self.changes_within(&segment.range));
            versions
                .extend((!changes.is_empty()).then(|| Sorted::merge(trace.layout(), &[segment.rows.clone(), changes])));
            let covers_start = |place: Option<Key>| place.is_some_and(|place| place <= needed.start);
            let start = self.inward(&versions, &segment.range.start, Direction::Forward).filter(|start| {
                covers_start(if is_change {
                    self.inward(&versions, start, Direction::Forward)
                } else {
                    Some(start.clone())
                })
            });
            let end = self.inward(&versions, &segment.range.end, Direction::Backward).filter(|end| *end >= needed.end);
            if let (Some(start), Some(end)) = (&start, &end) {
                return Ok(Loaded { segment, versions, exact: start.clone()..end.clone() });
            }
            for (direction, _) in
                [(Direction::Backward, start), (Direction::Forward, end)].iter().filter(|it| it.1.is_none())
            {
                let count = margin.min(trace.rows_in(self.host.tuning.batch_bytes).max(segment.rows.len()));
                segment.grow(store, trace, &self.bounds, *direction, count).await?;
            }
            output.meter.make_room(self.host, 2 * segment.rows.bytes(), PARTITION).await?;
            margin = margin.saturating_mul(4);
        }
    }

    /// The place beyond which the rows of all `versions` are out of reach of the other side of `edge`.
    fn inward(&self, versions: &[Sorted], edge: &Key, direction: Direction) -> Option<Key> {
        let is_forward = direction == Direction::Forward;
        if edge == if is_forward { &self.bounds.start } else { &self.bounds.end } {
            return Some(edge.clone());
        }
        let place = |rows| out_of_reach(self.reach, &self.window.order, self.inputs[0].layout(), rows, edge, direction);
        let places = versions.iter().map(place).collect::<Option<Vec<_>>>()?.into_iter();
        if is_forward { places.max() } else { places.min() }
    }

    /// Whether the changes alter a total that the rows at `place` see.
    fn has_moved_totals(&mut self, place: &Key) -> bool {
        let before = self.total_changes_before(place);
        let after = self.whole[1].clone().plus(-1, &before);
        self.reach.carries.iter().any(|it| it.from_start && !before.is_zero() || it.to_end && !after.is_zero())
    }

    /// The totals before and after `range`: as they are, and with the changes.
    async fn outside(&mut self, range: &Range<Key>) -> Result<[[Totals; 2]; 2]> {
        if self.reach.carries.is_empty() {
            return Ok(Default::default());
        }
        let (before, changes_before) =
            (self.total_rows_before(&range.start).await?, self.total_changes_before(&range.start));
        let (mut after, mut changes_after) = <(Totals, Totals)>::default();
        if self.reach.carries.iter().any(|carry| carry.to_end) {
            after = self.whole[0].clone().plus(-1, &self.total_rows_before(&range.end).await?);
            changes_after = self.whole[1].clone().plus(-1, &self.total_changes_before(&range.end));
        }
        Ok([[before.clone(), after.clone()], [before.plus(1, &changes_before), after.plus(1, &changes_after)]])
    }

    /// Reads only the rows between `place` and the last place that was asked for.
    async fn total_rows_before(&mut self, place: &Key) -> Result<Totals> {
        let (known, mut totals) =
            if *place == self.bounds.start { (place.clone(), Totals::default()) } else { self.rows_before.clone() };
        let (sign, between) = if known <= *place { (1, known..place.clone()) } else { (-1, place.clone()..known) };
        totals = totals.plus(sign, &self.window.totals.within(self.host, self.reach, &self.inputs[0], &between).await?);
        self.rows_before = (place.clone(), totals.clone());
        Ok(totals)
    }

    fn total_changes_before(&mut self, place: &Key) -> Totals {
        let (count, (known, totals)) = (self.count_before(place), std::mem::take(&mut self.changes_before));
        let between = self.changes.changes().slice(count.min(known)..count.max(known));
        let totals = totals.plus(if known <= count { 1 } else { -1 }, &Totals::of_rows(self.reach, &between));
        self.changes_before = (count, totals.clone());
        totals
    }

    fn count_before(&self, place: &Key) -> usize {
        self.changes.rows(self.inputs[0].layout()).within(&(self.bounds.start.clone()..place.clone())).end
    }

    fn changes_within(&self, range: &Range<Key>) -> Sorted {
        self.changes.slice(self.changes.rows(self.inputs[0].layout()).within(range))
    }
}
