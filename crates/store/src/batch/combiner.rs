//! Adding up equal rows by hashing, ahead of the sort. It pays where many rows fall into few groups.
//!
//! A row's identity is a few integers: its values, with strings numbered. Rows are looked up a batch and a step at a
//! time, so that their cache misses overlap, and only those that aren't where they would first be go one by one.

use std::borrow::Cow;
use std::hash::BuildHasher;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Decimal128Array, Int64Array};
use arrow::datatypes::{DataType, Decimal128Type, Int64Type};
use foldhash::HashMap;
use foldhash::fast::RandomState;
use seamline_core::{Changes, terms};

use crate::Layout;
use crate::batch::consolidate::{accumulate, add_terms};
use crate::order::{Column, indices_of};
use crate::packed::Dictionary;

/// So many rows' cache lines stay close at hand from one step to the next.
const ROWS_IN_STEP: usize = 1024;

/// The sum of some changes so far, in no order.
pub struct Combiner {
    layout: Arc<Layout>,
    /// For each ordered column, the numbers of its strings.
    strings: Vec<HashMap<Vec<u8>, u32>>,
    groups: Groups,
    /// The ordered columns of each distinct row, as it first came.
    distinct: Vec<Changes>,
    weights: Vec<i64>,
    sums: Vec<Sums>,
}

enum Sums {
    Counts(Vec<i64>),
    Decimals(Vec<i128>),
    /// By group and bucket.
    Terms(HashMap<(u32, i32), i128>),
}

impl Combiner {
    /// One for rows of `layout`, if they are groups.
    pub fn new(layout: &Arc<Layout>) -> Option<Self> {
        let sums_of = |data_type: &DataType| match data_type {
            DataType::Int64 => Sums::Counts(Vec::new()),
            DataType::Binary => Sums::Terms(HashMap::default()),
            _ => Sums::Decimals(Vec::new()),
        };
        let sums: Vec<_> = layout.types()[layout.first_sum()..].iter().map(sums_of).collect();
        let (strings, is_of_groups) =
            (vec![HashMap::default(); layout.order().len()], layout.rest().is_empty() || !sums.is_empty());
        is_of_groups.then(|| Self {
            layout: layout.clone(),
            strings,
            groups: Groups::default(),
            distinct: Vec::new(),
            weights: Vec::new(),
            sums,
        })
    }

    /// How many distinct rows it holds.
    pub fn rows(&self) -> usize {
        self.weights.len()
    }

    /// Adds some changes.
    pub fn add(&mut self, changes: &Changes) {
        let (identities, mut firsts) = (self.identities(changes), Vec::new());
        let groups = self.groups.number(&identities, changes.len(), &mut firsts);
        let count = self.weights.len() + firsts.len();
        let (ordered, sums) = changes.columns.split_at(self.layout.first_sum());
        self.distinct
            .push(Changes { columns: ordered.to_vec(), weights: changes.weights.clone() }.take(&firsts.into()));
        accumulate(&mut self.weights, count, &groups, &changes.weights);
        for (totals, column) in self.sums.iter_mut().zip(sums) {
            match totals {
                Sums::Counts(totals) => accumulate(totals, count, &groups, column.as_primitive::<Int64Type>().values()),
                Sums::Decimals(totals) => {
                    accumulate(totals, count, &groups, column.as_primitive::<Decimal128Type>().values())
                }
                Sums::Terms(totals) => {
                    for (row, &group) in groups.iter().enumerate() {
                        for (bucket, amount) in terms::decode(column.as_binary::<i32>().value(row)) {
                            let total = totals.entry((group, bucket)).or_default();
                            *total = total.wrapping_add(amount);
                        }
                    }
                }
            }
        }
    }

    /// The sum of all that was added.
    pub fn finish(self) -> Changes {
        if self.distinct.is_empty() {
            return self.layout.nothing();
        }
        let mut columns = Changes::concat(&self.distinct).columns;
        for (sums, data_type) in self.sums.into_iter().zip(&self.layout.types()[columns.len()..]) {
            columns.push(match sums {
                Sums::Counts(counts) => Arc::new(Int64Array::from(counts)) as ArrayRef,
                Sums::Decimals(sums) => Arc::new(Decimal128Array::from(sums).with_data_type(data_type.clone())),
                Sums::Terms(totals) => {
                    let (groups, totals): (Vec<_>, Vec<_>) =
                        totals.into_iter().map(|((group, bucket), amount)| (group, (bucket, amount))).unzip();
                    add_terms(&groups, self.weights.len(), |index| [totals[index]])
                }
            });
        }
        Changes { columns, weights: self.weights.into() }
    }

    /// Three parts for each ordered column: its low half, the rest of a wide decimal, and whether it is NULL.
    fn identities<'a>(&mut self, changes: &'a Changes) -> Vec<Part<'a>> {
        let mut parts = Vec::new();
        for (&by, strings) in self.layout.order().iter().zip(&mut self.strings) {
            let column = Column::new(&changes.columns, by);
            let low = match column.width {
                None => number_strings(&column, changes.len(), strings).into(),
                Some(_) => column.low_halves(changes.len()),
            };
            let high =
                column.high_halves().map(|high| high.iter().zip(&*low).map(|(high, low)| high ^ low >> 63).collect());
            let is_null =
                column.nulls.map(|nulls| nulls.iter().map(|is_valid| i64::from(!is_valid)).collect::<Cow<_>>());
            let mut halves = [Some(low), high];
            if let Some(is_null) = &is_null {
                for half in halves.iter_mut().flatten() {
                    half.to_mut().iter_mut().zip(&**is_null).for_each(|(value, is_null)| *value &= is_null - 1);
                }
            }
            parts.extend(halves.into_iter().chain([is_null]));
        }
        parts
    }
}

/// One integer of each row's identity. None stands for zeros.
type Part<'a> = Option<Cow<'a, [i64]>>;

/// Distinct identities, numbered from 0 as they came.
#[derive(Default)]
struct Groups {
    /// For each part, its value in each group; or none while all have been zeros.
    parts: Vec<Option<Vec<i64>>>,
    hashes: Vec<u32>,
    /// Each group's number plus one, at or after the place of its hash. At most a quarter are taken.
    slots: Vec<u32>,
    seeds: RandomState,
}

impl Groups {
    /// The group of each of `len` rows. Those that start a new one are added to `firsts`.
    fn number(&mut self, identities: &[Part], len: usize, firsts: &mut Vec<u32>) -> Vec<u32> {
        let hashes = self.hash(identities, len);
        self.parts.resize(identities.len(), None);
        let (mut known, mut given) = (Vec::new(), Vec::new());
        for (ours, theirs) in self.parts.iter_mut().zip(identities).filter(|(a, b)| a.is_some() || b.is_some()) {
            known.push(ours.get_or_insert_with(|| vec![0; self.hashes.len()]));
            given.push(theirs.as_deref().map_or_else(|| vec![0; len].into(), Cow::Borrowed));
        }

        let mut groups = Vec::with_capacity(len);
        for (start, hashes) in (0..).step_by(ROWS_IN_STEP).zip(hashes.chunks(ROWS_IN_STEP)) {
            make_room(&mut self.slots, &self.hashes, hashes.len());
            let (mask, slots) = (self.slots.len() - 1, &mut self.slots[..]);
            groups.extend(hashes.iter().map(|&hash| slots[hash as usize & mask].wrapping_sub(1)));
            let groups = &mut groups[start..];
            let mut is_missed = Vec::from_iter(groups.iter().map(|&group| group == u32::MAX));
            for (known, given) in known.iter().zip(&given).filter(|(known, _)| !known.is_empty()) {
                for ((is_missed, &group), &value) in is_missed.iter_mut().zip(&*groups).zip(&given[start..]) {
                    *is_missed |= known[(group as usize).min(known.len() - 1)] != value;
                }
            }
            for missed in indices_of(&is_missed).into_iter().map(|missed| missed as usize) {
                let (row, mut place) = (start + missed, hashes[missed] as usize & mask);
                let is_same = |group: usize| known.iter().zip(&given).all(|(known, given)| known[group] == given[row]);
                while slots[place] != 0 && !is_same(slots[place] as usize - 1) {
                    place = (place + 1) & mask;
                }
                if slots[place] == 0 {
                    known.iter_mut().zip(&given).for_each(|(known, given)| known.push(given[row]));
                    self.hashes.push(hashes[missed]);
                    slots[place] = self.hashes.len() as u32;
                    firsts.push(row as u32);
                }
                groups[missed] = slots[place] - 1;
            }
        }
        groups
    }

    /// A zero adds nothing, so it doesn't matter whether a part is there.
    fn hash(&self, identities: &[Part], len: usize) -> Vec<u32> {
        let fold = |value: u64, by: u64| {
            let product = u128::from(value) * u128::from(by);
            product as u64 ^ (product >> 64) as u64
        };
        let mut sums = vec![0u64; len];
        for (index, part) in identities.iter().enumerate() {
            let seed = self.seeds.hash_one(index) | 1;
            let values = part.as_deref().unwrap_or_default();
            sums.iter_mut().zip(values).for_each(|(sum, &value)| *sum = sum.wrapping_add(fold(value as u64, seed)));
        }
        sums.into_iter().map(|sum| fold(sum, 0x9e37_79b9_7f4a_7c15) as u32).collect()
    }
}

/// Groups go back in the order that they came, so the common ones keep their first places.
fn make_room(slots: &mut Vec<u32>, hashes: &[u32], more: usize) {
    if (hashes.len() + more) * 4 > slots.len() {
        *slots = vec![0; ((hashes.len() + more) * 4).next_power_of_two().max(slots.len() * 4)];
        let mask = slots.len() - 1;
        for (number, &hash) in (1..).zip(hashes) {
            let mut place = hash as usize & mask;
            while slots[place] != 0 {
                place = (place + 1) & mask;
            }
            slots[place] = number;
        }
    }
}

fn number_strings(column: &Column, rows: usize, numbers: &mut HashMap<Vec<u8>, u32>) -> Vec<i64> {
    let mut dictionary = Dictionary::new();
    let codes = column.map_strings(0..rows, |string| dictionary.code(string));
    let number = |string: &[u8]| {
        let next = numbers.len() as u32;
        numbers.get(string).copied().unwrap_or_else(|| *numbers.entry(string.to_vec()).or_insert(next))
    };
    let entries: Vec<_> = dictionary.entries.into_iter().map(number).collect();
    codes.into_iter().map(|code| entries[code as usize].into()).collect()
}
