//! Adding up equal rows by hashing, ahead of the sort. It pays where many rows fall into few groups.
//!
//! A row's identity is packed into one integer: its values side by side, with strings numbered. If they don't all fit,
//! those so far are numbered in turn, so equal integers always mean equal rows.

use std::sync::Arc;

use arrow::array::{ArrayRef, ArrowNativeTypeOp, AsArray, Decimal128Array, Int64Array};
use arrow::datatypes::{DataType, Decimal128Type, Int64Type};
use foldhash::HashMap;
use seamline_core::Changes;

use crate::Layout;
use crate::order::{Column, Dictionary};

const NUMBER_BITS: u32 = u32::BITS;

/// The sum of some changes so far, in no order.
pub struct Combiner {
    layout: Arc<Layout>,
    /// For each ordered column, the numbers of its strings.
    strings: Vec<HashMap<Vec<u8>, u32>>,
    /// The numbers of identities that were too wide, and last of whole ones.
    numbers: Vec<HashMap<[u64; 2], u32>>,
    /// The ordered columns of each distinct row, as it first came.
    distinct: Vec<Changes>,
    weights: Vec<i64>,
    sums: Vec<Sums>,
}

enum Sums {
    Counts(Vec<i64>),
    Decimals(Vec<i128>),
}

impl Combiner {
    /// One for rows of `layout`, if they are groups whose sums have a fixed width.
    pub fn new(layout: &Arc<Layout>) -> Option<Self> {
        let sums_of = |data_type: &DataType| match data_type {
            DataType::Int64 => Some(Sums::Counts(Vec::new())),
            DataType::Decimal128(..) => Some(Sums::Decimals(Vec::new())),
            _ => None,
        };
        let sums: Vec<_> = layout.types()[layout.first_sum()..].iter().map(sums_of).collect::<Option<_>>()?;
        let (strings, is_of_groups) =
            (vec![HashMap::default(); layout.order().len()], layout.rest().is_empty() || !sums.is_empty());
        is_of_groups.then(|| Self {
            layout: layout.clone(),
            strings,
            numbers: Vec::new(),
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
        let (groups, mut firsts) = (self.groups_of(changes), Vec::new());
        for (row, &group) in (0..).zip(&groups) {
            if group as usize == self.weights.len() + firsts.len() {
                firsts.push(row);
            }
        }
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
            });
        }
        Changes { columns, weights: self.weights.into() }
    }

    /// Each row's number. New rows get the next ones, in the order that they come.
    fn groups_of(&mut self, changes: &Changes) -> Vec<u32> {
        let rows = 0..changes.len();
        let mut identity = Identity { words: vec![0; rows.len()], bits: 0, numbers: &mut self.numbers, level: 0 };
        for (&by, strings) in self.layout.order().iter().zip(&mut self.strings) {
            let column = Column::new(&changes.columns, by);
            match column.width {
                None => identity.push(&column, NUMBER_BITS, number_strings(&column, rows.len(), strings)),
                Some(16) => {
                    identity.push(
                        &column,
                        64,
                        rows.clone().map(|row| (column.values.integer(row) >> 64) as i64).collect(),
                    );
                    identity.push(&column, 64, column.low_halves(rows.clone()));
                }
                Some(bytes) => identity.push(&column, bytes as u32 * 8, column.low_halves(rows.clone())),
            }
        }
        identity.number()
    }
}

struct Identity<'a> {
    words: Vec<u128>,
    bits: u32,
    numbers: &'a mut Vec<HashMap<[u64; 2], u32>>,
    level: usize,
}

impl Identity<'_> {
    /// Appends the low `bits` of each value, and one more that says whether it is NULL.
    fn push(&mut self, column: &Column, bits: u32, values: Vec<i64>) {
        if self.bits + bits + 1 > u128::BITS {
            (self.words, self.bits) = (self.number().into_iter().map(u128::from).collect(), NUMBER_BITS);
        }
        let mask = u64::MAX >> (u64::BITS - bits);
        for (row, (word, value)) in self.words.iter_mut().zip(values).enumerate() {
            *word = *word << (bits + 1) | if column.is_null(row) { 1 } else { u128::from(value as u64 & mask) << 1 };
        }
        self.bits += bits + 1;
    }

    fn number(&mut self) -> Vec<u32> {
        self.level += 1;
        self.numbers.resize_with(self.numbers.len().max(self.level), HashMap::default);
        let numbers = &mut self.numbers[self.level - 1];
        let number = |&word: &u128| {
            let (identity, next) = ([word as u64, (word >> 64) as u64], numbers.len() as u32);
            numbers.get(&identity).copied().unwrap_or_else(|| *numbers.entry(identity).or_insert(next))
        };
        self.words.iter().map(number).collect()
    }
}

fn number_strings(column: &Column, rows: usize, numbers: &mut HashMap<Vec<u8>, u32>) -> Vec<i64> {
    let mut dictionary = Dictionary::default();
    let codes: Vec<_> = (0..rows).map(|row| dictionary.code(column.bytes_or_empty(row))).collect();
    let number = |string: &[u8]| {
        let next = numbers.len() as u32;
        numbers.get(string).copied().unwrap_or_else(|| *numbers.entry(string.to_vec()).or_insert(next))
    };
    let entries: Vec<_> = dictionary.entries.into_iter().map(number).collect();
    codes.into_iter().map(|code| entries[code as usize].into()).collect()
}

fn accumulate<T: ArrowNativeTypeOp>(totals: &mut Vec<T>, count: usize, groups: &[u32], values: &[T]) {
    totals.resize(count, T::ZERO);
    for (&group, &value) in groups.iter().zip(values) {
        totals[group as usize] = totals[group as usize].add_wrapping(value);
    }
}
