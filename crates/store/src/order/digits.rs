//! Digits: for each of some rows, an integer of few bits that sorts as its value in a column does.

use std::borrow::Cow;

use super::Column;
use crate::packed::{Dictionary, Grid};
use crate::wide::wide;

/// For each of some rows, its value's offset on the grid.
pub(super) struct Digits<'a> {
    pub values: Cow<'a, [i64]>,
    pub grid: Grid,
    descending: bool,
}

impl<'a> Digits<'a> {
    pub fn new(values: impl Into<Cow<'a, [i64]>>, descending: bool) -> Self {
        let values = values.into();
        Self { grid: Grid::of(&values), values, descending }
    }

    pub fn of_integers(column: &Column, rows: &[u32], mut values: Cow<'a, [i64]>) -> Self {
        if column.nulls.is_some() {
            // NULLs all borrow one real value, which keeps them tied and the range narrow.
            let is_null = |row: &u32| column.is_null(*row as usize);
            let borrowed = rows.iter().position(|row| !is_null(row)).map_or(0, |index| values[index]);
            let values = values.to_mut().iter_mut().zip(rows);
            values.for_each(|(value, row)| *value = if is_null(row) { borrowed } else { *value });
        }
        Self::new(values, column.descending)
    }

    /// Eight bytes of each string, as a number whose places each have only the range that their bytes have.
    pub fn of_bytes(column: &Column, rows: &[u32], start: usize) -> Self {
        let mut words = column.map_strings(indices(rows), |string| string.word(start) as i64);
        close_ranks(&mut words);
        Self::new(words, column.descending)
    }

    /// Each string's rank among the distinct ones.
    pub fn of_strings(column: &Column, rows: &[u32]) -> Self {
        let (mut dictionary, mut values) = (Dictionary::new(), Vec::with_capacity(rows.len()));
        column.try_codes(indices(rows), &mut dictionary, |code, _| {
            values.push(i64::from(code));
            true
        });
        let mut distinct: Vec<_> = dictionary.entries.into_iter().zip(0usize..).collect();
        distinct.sort();
        let mut ranks = vec![0; distinct.len()];
        (0..).zip(distinct).for_each(|(rank, (_, code))| ranks[code] = rank);
        values.iter_mut().for_each(|value| *value = ranks[*value as usize]);
        Self::new(values, column.descending)
    }
}

pub(super) fn indices(rows: &[u32]) -> impl ExactSizeIterator<Item = usize> {
    rows.iter().map(|&row| row as usize)
}

wide! {
    /// Brings unsigned words as close together as their bytes' ranges allow, as signed ones in the same order.
    fn close_ranks(words: &mut [i64]) {
        let (mut always, mut ever) = (u64::MAX, 0);
        words.iter().for_each(|&word| (always, ever) = (always & word as u64, ever | word as u64));
        let (mut scales, mut scale) = ([0; 8], 1u64);
        for (place, span) in scales.iter_mut().zip((always ^ ever).to_le_bytes()) {
            *place = scale;
            scale = scale.wrapping_mul(u64::from(span) + 1);
        }
        for word in words {
            let varying = *word as u64 ^ always;
            let mut sum = 0;
            for (place, scale) in scales.iter().enumerate() {
                sum += (varying >> (8 * place) & 0xff) * scale;
            }
            *word = sum as i64 ^ i64::MIN;
        }
    }
}

wide! {
    /// Shifts the highest `bits` of each row's digit into its word.
    pub(super) fn shift_in(words: &mut [u64], digits: &Digits, bits: u32) {
        let (grid, dropped) = (digits.grid, digits.grid.bits - bits);
        let flip = if digits.descending { u64::MAX >> (u64::BITS - bits) } else { 0 };
        for (word, &value) in words.iter_mut().zip(&*digits.values) {
            *word = word.wrapping_shl(bits) | (grid.offset(value) >> dropped ^ flip);
        }
    }
}
