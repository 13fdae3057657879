//! Functions of a group in order: running sums, neighbours, ranks, strings joined. The arrangement keeps the order, and
//! the SQL layer supplies the functions.
//!
//! Short groups are computed whole, many at a time ([`groups`]). So are all groups if a function may depend on every row,
//! and the input can then be cut only between them. But most functions have a bounded
//! [`Reach`]. The input can then be cut anywhere, and a long group is never held whole
//! ([`long`]). Unbounded counts and sums have a second input, with each group's totals. An unbounded minimum or maximum, and
//! a function that skips NULLs, read a few [`distant`] rows.
//!
//! An update first thins its groups to the rows within twice the reach of a change, and treats what is left as if
//! it were all. The rows within reach of a change then still have their whole frames. The others may get wrong results, but the
//! same ones before and after, so they emit nothing. For a running count or sum it keeps all rows after a change too; the
//! total before those is the group's less their own.

mod distant;
mod groups;
mod long;
mod reach;
mod segment;
mod totals;

use std::ops::Range;

use seamline_core::Result;
use seamline_core::plan::Reach;
use seamline_store::{Key, Located, Sorted, Trace};

pub(crate) use self::groups::Window;
use self::long::LongGroup;
use self::segment::Segment;
use self::totals::Totals;
pub(crate) use self::totals::measures;
use super::Region;
use crate::Tuning;
use crate::output::Output;

/// About how many rows of a whole group can be computed in the time that one segment takes.
const SEGMENT_ROWS: usize = 512;
/// The same, for finding the totals before a group's last rows.
const TOTALS_ROWS: usize = 16;

impl Window {
    /// Emits the output for all the `rows` in a `range`, whose ends may lie within groups.
    pub(super) async fn scan_range(
        &self,
        inputs: &[Trace],
        range: Range<Key>,
        rows: &Sorted,
        output: &mut Output<'_>,
    ) -> Result<()> {
        let (layout, mut whole) = (inputs[0].layout(), 0..rows.len());
        for is_first in [true, false] {
            let Some(row) = (if is_first { whole.clone().next() } else { whole.clone().next_back() }) else { break };
            let group = group_at(rows.rows_by_key(layout).key(row));
            let part = group.start.clone().max(range.start.clone())..group.end.clone().min(range.end.clone());
            if part != group {
                let own = rows.rows(layout).within(&part);
                whole = if is_first { own.end..whole.end } else { whole.start..own.start };
                let (key, rows) = (rows.slice(row..row + 1).keys(layout), rows.slice(own));
                let group = LongGroup::new(output.host, self, inputs, &key, rows.slice(0..0)).await?;
                group.scan(Segment { range: part, rows }, output).await?;
            }
        }
        self.emit_all(layout, rows.slice(whole).changes(), None, output).await
    }

    /// Emits what `changes` do to the output within `region`.
    pub(super) async fn update(
        &self,
        before: &[Trace],
        changes: &Sorted,
        region: &Region,
        output: &mut Output<'_>,
    ) -> Result<()> {
        let (host, layout) = (output.host, before[0].layout());
        let by_key = changes.rows_by_key(layout);
        let mut changes = changes.clone();
        if !region.is_everything() {
            let (firsts, mut keep) = (by_key.firsts(), Vec::new());
            for (&first, end) in
                firsts.iter().zip(firsts.iter().skip(1).map(|&end| end as usize).chain([changes.len()]))
            {
                keep.resize(end, !region.clip(&group_at(by_key.key(first as usize))).is_empty());
            }
            changes = changes.filter(&keep.into());
        }
        let (keys, mut starts) = (changes.keys(layout), changes.rows_by_key(layout).firsts());
        starts.push(changes.len() as u32);
        let mut slices = before[0].slices(&host.store, &keys, host.tuning.lookup_bytes());
        while let Some((some, groups)) = slices.next().await? {
            let changes = changes.slice(starts[some.start] as usize..starts[some.end] as usize);
            self.update_located(before, &groups, &changes, region, output).await?;
        }
        Ok(())
    }

    /// Just those rows of some `groups` that their `changes` need, if they can be told and found in one lookup.
    async fn thinned(&self, groups: &Located, changes: &Sorted, tuning: &Tuning) -> Result<Option<Located>> {
        let is_local = |reach: &&Reach| reach.distant.is_empty() && reach.carries.iter().all(|it| !it.to_end);
        let Some(reach) = self.reach.as_ref().filter(is_local) else { return Ok(None) };
        let totals_rows = if reach.carries.is_empty() { 0 } else { TOTALS_ROWS.min(tuning.batch_rows / 8) };
        let rows_per_change = (reach.rows as usize).saturating_mul(4).saturating_add(3 + totals_rows);
        if groups.rows() <= changes.len().saturating_mul(rows_per_change) {
            return Ok(None);
        }
        groups
            .around(changes, tuning.lookup_bytes(), |walk, way| reach::take_context(reach, &self.order, walk, way))
            .await
    }

    /// [`Self::update`] for some of the changes, given where the `groups` of just their keys lie.
    async fn update_located(
        &self,
        before: &[Trace],
        groups: &Located,
        changes: &Sorted,
        region: &Region,
        output: &mut Output<'_>,
    ) -> Result<()> {
        let (host, layout) = (output.host, before[0].layout());
        let (keys, mut starts) = (changes.keys(layout), changes.rows_by_key(layout).firsts());
        starts.push(changes.len() as u32);
        let changes_of = |keys: &Range<usize>| changes.slice(starts[keys.start] as usize..starts[keys.end] as usize);
        let (thinned, mut whole) = (self.thinned(groups, changes, &host.tuning).await?, None);
        if let Some(reach) = self.reach.as_ref().filter(|reach| thinned.is_some() && !reach.carries.is_empty()) {
            whole = Some(Totals::of_groups(host, reach, before, &keys, groups).await?);
        }
        let groups = thinned.as_ref().unwrap_or(groups);
        let places = keys.rows(&layout.of_key());
        let (weights, sizes, mut next) = (groups.weights(), groups.bytes_by_key(usize::MAX), 0);
        for key in 0..=keys.len() {
            let is_long = key < keys.len() && self.reach.is_some() && {
                let most = (SEGMENT_ROWS * (starts[key + 1] - starts[key]) as usize).min(host.tuning.batch_rows);
                let is_cut = |group| region.clip(&group) != [group];
                weights[key] > most as i64
                    || sizes[key] > host.tuning.batch_bytes
                    || !region.is_everything() && is_cut(group_at(places.key(key)))
            };
            if (is_long || key == keys.len()) && next < key {
                let (short, located) = (next..key, groups.slice(next..key));
                let whole = whole.as_ref().map(|whole| &whole[short.clone()]);
                self.update_groups(&keys.slice(short.clone()), &located, whole, &changes_of(&short), output).await?;
            }
            if is_long {
                let own = key..key + 1;
                let mut group = LongGroup::new(host, self, before, &keys.slice(own.clone()), changes_of(&own)).await?;
                for piece in region.clip(&group_at(places.key(key))) {
                    group.update(&piece, output).await?;
                }
                next = key + 1;
            }
        }
        Ok(())
    }
}

/// The places of all rows that begin with `key`.
fn group_at(key: Key) -> Range<Key> {
    key.clone()..key.successor()
}
