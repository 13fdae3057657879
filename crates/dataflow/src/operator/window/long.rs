//! One group, a [segment](super::segment) at a time, for functions whose [`Reach`] is bounded.
//!
//! An update reads the segment around a change, and emits what differs in its exact part. It goes on with the next
//! segment for as long as a change may still matter: because it is within reach, or has moved a total. Otherwise it
//! jumps to the next change. So it costs about the rows whose results change, and holds one segment.
//!
//! An unbounded count or sum needs the totals before and after the segment. An update gets them from the group's totals
//! and the rows *after* the segment, which a running sum would have to emit anyway. So appending a row is cheap.
//!
//! A function that reads [distant](super::distant) rows is shown them at the ends of the segment. A change matters as far off as it alters
//! their values: a new maximum, up to the next greater row.

use std::collections::BTreeMap;
use std::ops::Range;

use seamline_core::Result;
use seamline_core::plan::{Distant, Reach};
use seamline_store::{Direction, Key, Sorted, Trace};

use super::distant::Search;
use super::groups::{PARTITION, Part, Window};
use super::reach::out_of_reach;
use super::segment::Segment;
use super::totals::Totals;
use crate::Host;
use crate::output::Output;

/// The rows that are read beyond a segment at first. Fewer would cost as much.
const MIN_MARGIN_ROWS: usize = 16;
/// How many searches for the same distant rows are remembered. An update goes back only by a margin, so a few will do.
const REMEMBERED_SEARCHES: usize = 3;

/// A search, and the range that it has covered.
type Searched<'a> = (Range<Key>, Search<'a>);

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
    /// The latest searches for distant rows, without the changes or with them.
    searches: BTreeMap<(Distant, bool), Vec<Searched<'a>>>,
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
            searches: BTreeMap::new(),
        })
    }

    /// Emits the output for the rows of `segment`.
    pub async fn scan(mut self, segment: Segment, output: &mut Output<'_>) -> Result<()> {
        let shown = segment.range.clone();
        let Loaded { segment, .. } = self.load(segment, &shown, false, output).await?;
        let ([rows, _], part) = self.in_context(&segment, &shown).await?;
        self.window.emit_all(self.inputs[0].layout(), rows.changes(), Some(part), output).await
    }

    /// Emits what the changes do to the output within `piece`.
    pub async fn update(&mut self, piece: &Range<Key>, output: &mut Output<'_>) -> Result<()> {
        let (trace, mut position, mut page_rows) = (&self.inputs[0], piece.start.clone(), 0);
        let mut may_differ = self.count_before(&position) > 0 || self.has_moved_totals(&position);
        // The change that the update has last set out for.
        let mut target = None;
        while position < piece.end {
            let next = self.count_before(&position);
            let anchor = match may_differ {
                true => position.clone(),
                false if next == self.changes.len() => break,
                false => {
                    let change = target.insert(self.changes.rows(trace.layout()).key(next).min(piece.end.clone()));
                    self.first_affected(position.clone()..change.clone()).await?
                }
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
            may_differ = match settled {
                Some(settled) if self.count_before(&settled) == self.count_before(&position) => {
                    target.as_ref().is_some_and(|target| position <= *target)
                        || self.has_moved_totals(&position)
                        || self.has_moved_distant(&settled, true).await?
                }
                _ => true,
            };
            let is_dense = may_differ || self.count_before(&position) < self.count_before(&segment.range.end);
            let most = self.host.tuning.batch_rows.min(trace.rows_in(self.host.tuning.batch_bytes));
            page_rows = if is_dense { (2 * segment.rows.len()).clamp(1, most) } else { 0 };
        }
        Ok(())
    }

    async fn emit(&mut self, segment: &Segment, shown: &Range<Key>, output: &mut Output<'_>) -> Result<()> {
        let ([rows, changes], part) = self.in_context(segment, shown).await?;
        let layout = self.inputs[0].layout();
        self.window.emit_difference(layout, rows.partitions(), rows.changes(), &changes, Some(part), output).await
    }

    /// The rows of a `segment` and the changes to those, with the distant ones at both ends; and what lies outside all these.
    async fn in_context(&mut self, segment: &Segment, shown: &Range<Key>) -> Result<([Sorted; 2], Part)> {
        let (layout, mut outside) = (self.inputs[0].layout(), self.outside(&segment.range).await?);
        let mut all = [segment.rows.clone(), self.changes_within(&segment.range)];
        for (end, edge) in [&segment.range.start, &segment.range.end].into_iter().enumerate() {
            if self.distant(end == 0).next().is_none() {
                continue;
            }
            let versions =
                [self.distant_rows(edge, end == 0, false).await?, self.distant_rows(edge, end == 0, true).await?];
            for (outside, rows) in outside.iter_mut().zip(&versions) {
                outside[end] = std::mem::take(&mut outside[end]).plus(-1, &Totals::of_rows(self.reach, rows.changes()));
            }
            let [old, new] = versions;
            let changes = Sorted::merge(layout, &[old.reweighed(old.changes().negated()), new]);
            for (all, distant) in all.iter_mut().zip([old, changes]).filter(|(_, distant)| !distant.is_empty()) {
                *all = Sorted::concat(&if end == 0 { [distant, all.clone()] } else { [all.clone(), distant] });
            }
        }
        let shown = all.iter().flat_map(|rows| {
            let within = rows.rows(layout).within(shown);
            (0..rows.len()).map(move |row| within.contains(&row))
        });
        let part = Part { shown: shown.collect(), segments: Vec::new(), outside: vec![outside] };
        Ok((all, part))
    }

    fn distant(&self, is_before: bool) -> impl Iterator<Item = Distant> + use<'a> {
        self.reach.distant.iter().copied().filter(move |distant| distant.is_before == is_before)
    }

    /// All the distant rows on one side of `edge`, without the changes or with them.
    async fn distant_rows(&mut self, edge: &Key, is_before: bool, is_changed: bool) -> Result<Sorted> {
        let mut rows = BTreeMap::new();
        for wanted in self.distant(is_before) {
            rows.extend(self.search(wanted, edge, is_changed).await?.rows().map(|(place, row)| (place, row.clone())));
        }
        let rows = Vec::from_iter(rows.into_values());
        Ok(if rows.is_empty() { self.changes.slice(0..0) } else { Sorted::concat(&rows) })
    }

    /// Searches one side of `edge`, but for what an earlier search has covered.
    async fn search(&mut self, wanted: Distant, edge: &Key, is_changed: bool) -> Result<Search<'a>> {
        let (Range { start, end }, edge) = (self.bounds.clone(), edge.clone());
        let range = if wanted.is_before { start..edge } else { edge..end };
        let name = (wanted, is_changed && !self.changes_within(&range).is_empty());
        let (mut rest, mut search) = (range.clone(), Search::new(self.host, self.inputs[0].layout(), wanted));
        for (covered, known) in self.searches.get(&name).into_iter().flatten() {
            let uncovered = match wanted.is_before {
                true => covered.end.clone()..range.end.clone(),
                false => range.start.clone()..covered.start.clone(),
            };
            // The best of a longer range are this one's too if they lie in it.
            if rest.start <= uncovered.start
                && uncovered.end <= rest.end
                && known.rows().all(|(place, _)| range.contains(&place))
            {
                (rest, search) = (uncovered, known.clone());
            }
        }
        if !rest.is_empty() {
            let changes = if name.1 { self.changes_within(&rest) } else { self.changes.slice(0..0) };
            search.extend(&self.inputs[0].with(&changes), &rest, &self.window.bounds).await?;
            let known = self.searches.entry(name).or_default();
            known.drain(..(known.len() + 1).saturating_sub(REMEMBERED_SEARCHES));
            known.push((range, search.clone()));
        }
        Ok(search)
    }

    /// Whether the changes alter the values of the distant rows on one side of `edge`.
    async fn has_moved_distant(&mut self, edge: &Key, is_before: bool) -> Result<bool> {
        for wanted in self.distant(is_before) {
            if self.search(wanted, edge, false).await?.values() != self.search(wanted, edge, true).await?.values() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A place in a `range` without changes, such that later changes alter only the rows after it and those that reach it.
    async fn first_affected(&mut self, mut range: Range<Key>) -> Result<Key> {
        let mut rows = MIN_MARGIN_ROWS.min(self.host.tuning.batch_rows);
        while !range.is_empty() && self.has_moved_distant(&range.end, false).await? {
            range.end = self.inputs[0].start_before(&self.host.store, &range, rows).await?;
            rows = rows.saturating_mul(4);
        }
        Ok(range.end)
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
