//! A part of the order of an operator's first input.

use std::ops::Range;

use arrow::array::{BooleanArray, BooleanBufferBuilder};
use seamline_store::{Found, Key, Layout, Rows, Sorted};

/// All that lies inside some ranges, or all that lies outside them.
#[derive(Clone)]
pub(crate) struct Region {
    /// They rise, and don't overlap.
    ranges: Vec<Range<Key>>,
    inside: bool,
}

impl Region {
    pub fn inside(ranges: Vec<Range<Key>>) -> Self {
        assert!(ranges.is_sorted_by(|a, b| a.end <= b.start), "ranges out of order");
        Self { ranges, inside: true }
    }

    pub fn outside(ranges: Vec<Range<Key>>) -> Self {
        Self { inside: false, ..Self::inside(ranges) }
    }

    pub fn is_everything(&self) -> bool {
        !self.inside && self.ranges.is_empty()
    }

    /// The parts of `range` that lie in it, in order.
    pub fn clip(&self, range: &Range<Key>) -> Vec<Range<Key>> {
        let from = &self.ranges[self.ranges.partition_point(|own| own.end <= range.start)..];
        let (mut inside, mut outside, mut rest) = (Vec::new(), Vec::new(), range.clone());
        for own in from.iter().take_while(|own| own.start < range.end).filter(|own| !own.is_empty()) {
            let common = own.start.clone().max(range.start.clone())..own.end.clone().min(range.end.clone());
            outside.push(std::mem::replace(&mut rest.start, common.end.clone())..common.start.clone());
            inside.push(common);
        }
        outside.push(rest);
        if self.inside { inside } else { outside }.into_iter().filter(|part| !part.is_empty()).collect()
    }

    /// The rows that lie in it.
    pub fn select(&self, layout: &Layout, rows: &Sorted) -> Sorted {
        if self.is_everything() {
            return rows.clone();
        }
        rows.filter(&self.contains(&rows.rows(layout), rows.len()))
    }

    /// The same, of rows that were found by `keys`.
    pub fn select_found(&self, layout: &Layout, keys: &Sorted, rows: Found) -> Found {
        if self.is_everything() {
            return rows;
        }
        let partitions = rows.partitions(keys);
        let is_inside = self.contains(&Rows::new(&partitions, &rows.changes.columns, layout.order()), partitions.len());
        rows.filter(&is_inside)
    }

    /// Whether each of `len` rows lies in it.
    pub fn contains(&self, rows: &Rows, len: usize) -> BooleanArray {
        let mut mask = BooleanBufferBuilder::new(len);
        for within in self.ranges.iter().map(|range| rows.within(range)) {
            mask.append_n(within.start - mask.len(), !self.inside);
            mask.append_n(within.len(), self.inside);
        }
        mask.append_n(len - mask.len(), !self.inside);
        mask.finish().into()
    }
}
