//! Sorting columns without comparing rows.
//!
//! Each column is reduced to *digits*: small unsigned integers that sort as its values do. Digits are packed into one
//! word for each row, and the words are sorted. Only rows that are still tied go on to further columns, so the columns
//! after a unique key are never read. Merging is the same thing.
//!
//! Groups of equal rows are mostly small and of random sizes, so no loop here branches on where one ends.

use arrow::array::ArrayRef;
use seamline_core::plan::SortKey;

use super::digits::{Digits, indices, shift_in};
use super::words::sort_words;
use super::{Column, indices_of};
use crate::packed::Dictionary;
use crate::wide::wide;

/// The outcome of a sort.
pub struct Sorting {
    /// The rows' indices, in order. Equal rows keep the order that they came in.
    pub rows: Vec<u32>,
    /// Where in `rows` each set of equal rows starts, and then where the last one ends.
    pub bounds: Vec<u32>,
}

impl Sorting {
    /// Sorts rows by their `numbers`, which are below `count`. There is a set for each number, even if it is empty.
    pub fn by_number(numbers: &[u32], count: usize) -> Self {
        if count < numbers.len() / 64 && numbers.is_sorted() {
            let bounds = (0..=count as u32).map(|number| numbers.partition_point(|&it| it < number) as u32);
            return Self { rows: (0..numbers.len() as u32).collect(), bounds: bounds.collect() };
        }
        let (mut rows, mut bounds) = (vec![0; numbers.len()], vec![0; count + 2]);
        numbers.iter().for_each(|&number| bounds[number as usize + 2] += 1);
        (2..bounds.len()).for_each(|number| bounds[number] += bounds[number - 1]);
        for (row, &number) in (0..).zip(numbers) {
            let place = &mut bounds[number as usize + 1];
            rows[*place as usize] = row;
            *place += 1;
        }
        bounds.pop();
        Self { rows, bounds }
    }

    /// For each row, the number of its set. No set may be empty.
    pub(crate) fn numbers(&self) -> Vec<u32> {
        let (mut starts, mut numbers, mut number) = (vec![false; self.rows.len() + 1], vec![0; self.rows.len()], 0);
        self.bounds[1..].iter().for_each(|&start| starts[start as usize] = true);
        for (&row, starts) in self.rows.iter().zip(starts) {
            number += u32::from(starts);
            numbers[row as usize] = number;
        }
        numbers
    }

    /// The indices of each set of equal rows, in order.
    pub fn groups(&self) -> impl ExactSizeIterator<Item = &[u32]> {
        self.bounds.windows(2).map(|bounds| &self.rows[bounds[0] as usize..bounds[1] as usize])
    }
}

/// Sorts rows by `lead`, then by `key`, then by `rest`, which is read only for rows with equal keys.
pub fn sort(lead: &[impl Copy + Into<i64>], columns: &[ArrayRef], key: &[SortKey], rest: &[SortKey]) -> Sorting {
    let mut sorter = Sorter::new(lead.len());
    sorter.add(|_| Digits::new(Vec::from_iter(lead.iter().map(|&lead| lead.into())), false));
    key.iter().for_each(|&by| sorter.add_column(&Column::new(columns, by)));
    for &by in rest {
        if !sorter.will_leave_many_ties() {
            sorter.refine();
        }
        if sorter.tied_rows().is_empty() {
            break;
        }
        let column = Column::new(columns, by);
        if !sorter.keeps_all_ties(&column) {
            sorter.add_column(&column);
        }
    }
    sorter.refine();
    Sorting { bounds: indices_of(&sorter.starts), rows: sorter.rows }
}

struct Sorter {
    rows: Vec<u32>,
    /// For each place in `rows` and the one after them, whether its row is known to differ from the one before.
    starts: Vec<bool>,
    /// The places of the rows that are tied with a neighbour, and those rows; or none while nothing has been sorted.
    tied: Option<(Vec<u32>, Vec<u32>)>,
    /// Whether `tied` is out of date.
    was_refined: bool,
    /// For each tied row, the digits not yet sorted by, in the low `bits`.
    words: Vec<u64>,
    bits: u32,
}

impl Sorter {
    fn new(len: usize) -> Self {
        let rows = (0..u32::try_from(len).expect("a batch of under 2^32 rows")).collect();
        let mut starts = vec![false; len + 1];
        (starts[0], starts[len]) = (true, true);
        Self { rows, starts, tied: None, was_refined: len < 2, words: Vec::new(), bits: 0 }
    }

    /// The rows that further columns are needed for.
    fn tied_rows(&mut self) -> &[u32] {
        if std::mem::take(&mut self.was_refined) && self.tied.as_ref().is_none_or(|(places, _)| !places.is_empty()) {
            let is_tied = self.starts.iter().zip(&self.starts[1..]).map(|(start, end)| !(start & end));
            let places = indices_of(&Vec::from_iter(is_tied));
            let rows = places.iter().map(|&place| self.rows[place as usize]).collect();
            self.tied = Some((places, rows));
        }
        self.tied.as_ref().map_or(&self.rows, |(_, rows)| rows)
    }

    /// If so, one sort with more digits costs less than two. It is judged by all rows with a sample of the words.
    fn will_leave_many_ties(&self) -> bool {
        const SAMPLE: usize = 128;
        if self.words.len() < 2 * SAMPLE {
            return false;
        }
        let one_in = (self.words.len() / SAMPLE).next_power_of_two() as u64;
        let mut sample = sample_by_value(&self.words, one_in, 4 * SAMPLE);
        sample.sort_unstable();
        let repeats = sample.windows(2).filter(|pair| pair[0] == pair[1]).count();
        // A sample may miss all of a few words that many rows share.
        repeats * 6 > sample.len() || sample.len() * 8 < SAMPLE
    }

    /// Whether the rows of each tie are known to be equal in `column`, as a row and its retraction are in all. The ties must be current.
    fn keeps_all_ties(&self, column: &Column) -> bool {
        let Some((places, rows)) = &self.tied else { return false };
        let pairs = places.iter().skip(1).zip(rows.windows(2)).filter(|(place, _)| !self.starts[**place as usize]);
        column.are_all_equal(pairs.map(|(_, pair)| [pair[0] as usize, pair[1] as usize]))
    }

    fn add_column(&mut self, column: &Column) {
        if column.nulls.is_some() {
            let is_null = |&row: &u32| i64::from(column.is_null(row as usize));
            self.add(|rows| Digits::new(Vec::from_iter(rows.iter().map(is_null)), column.nulls_first));
        }
        let len = self.rows.len();
        if column.width.is_none() {
            self.add_strings(column);
        } else if let Some(high) = column.high_halves() {
            self.add(|rows| Digits::of_integers(column, rows, rows.iter().map(|&row| high[row as usize]).collect()));
            let unsigned = |rows: &[u32]| column.low_halves_at(rows).into_iter().map(|low| low ^ i64::MIN).collect();
            self.add(|rows| Digits::of_integers(column, rows, unsigned(rows)));
        } else {
            self.add(|rows| {
                let is_in_order = rows.len() == len && rows.is_sorted();
                let values = if is_in_order { column.low_halves(len) } else { column.low_halves_at(rows).into() };
                Digits::of_integers(column, rows, values)
            });
        }
    }

    /// Few distinct strings are ranked. Many would take long to rank, so their first bytes are digits themselves.
    fn add_strings(&mut self, column: &Column) {
        const SAMPLE: usize = 256;
        const FIRST_BYTES: usize = 32;
        let (rows, mut sample) = (self.tied_rows(), Dictionary::new());
        let sampled = rows.iter().step_by(rows.len().div_ceil(SAMPLE).max(1)).map(|&row| row as usize);
        if rows.len() < SAMPLE || column.try_strings(sampled, |string| sample.code(string) < SAMPLE as u32 / 4) {
            return self.add(|rows| Digits::of_strings(column, rows));
        }
        if self.keeps_all_ties(column) {
            return;
        }
        let lengths = |rows: &[u32]| column.map_strings(indices(rows), |string| string.len as i64);
        let longest = lengths(self.tied_rows()).into_iter().max().unwrap_or(0) as usize;
        for start in (0..longest.min(FIRST_BYTES)).step_by(8) {
            // Strings that begin alike are mostly the same.
            if self.add_until(|rows| Digits::of_bytes(column, rows, start), |this| this.keeps_all_ties(column)) {
                return;
            }
        }
        if longest <= FIRST_BYTES {
            self.add(|rows| Digits::new(lengths(rows), column.descending));
        } else {
            self.refine();
            self.add(|rows| Digits::of_strings(column, rows));
        }
    }

    fn add<'a>(&mut self, digits_of: impl Fn(&[u32]) -> Digits<'a>) {
        self.add_until(digits_of, |_| false);
    }

    /// The same, but it stops, and says so, if the ties that are left when a word has been sorted `need_no_more`.
    fn add_until<'a>(
        &mut self,
        digits_of: impl Fn(&[u32]) -> Digits<'a>,
        need_no_more: impl Fn(&Self) -> bool,
    ) -> bool {
        // Once a digit's highest bits have had a word to themselves, the rest must be sorted by, however slowly.
        let mut has_had_a_word = false;
        while let rows @ [_, ..] = self.tied_rows() {
            let digits = digits_of(rows);
            // Words are quickest to sort with their rows' indices in them, and with the numbers of their ties.
            let tie_bits = self.tied.as_ref().map_or(0, |(places, _)| width(places.len() / 2));
            let room = (u64::BITS - tie_bits).saturating_sub(width(self.rows.len() - 1) + self.bits);
            let bits = if has_had_a_word { digits.grid.bits } else { digits.grid.bits.min(room) };
            has_had_a_word = self.bits == 0;
            if bits > 0 {
                self.words.resize(digits.values.len(), 0);
                shift_in(&mut self.words, &digits, bits);
                self.bits += bits;
            }
            if bits == digits.grid.bits {
                return false;
            }
            self.refine();
            if !self.tied_rows().is_empty() && need_no_more(self) {
                return true;
            }
        }
        true
    }

    /// Sorts each tie by its words, leaving smaller ties or none.
    fn refine(&mut self) {
        let (bits, mut words) = (std::mem::take(&mut self.bits), std::mem::take(&mut self.words));
        if bits == 0 {
            return;
        }
        self.was_refined = true;
        let row_bits = width(self.rows.len() - 1);
        let row_of = |word: u64| (word & ((1 << row_bits) - 1)) as u32;
        if self.tied.is_none() && bits + row_bits <= u64::BITS {
            words.iter_mut().zip(0..).for_each(|(word, row)| *word = *word << row_bits | row);
            sort_words(&mut words, row_bits..row_bits + bits);
            return split(&words, row_bits, &mut self.rows, &mut self.starts);
        }

        let (places, rows) = self.tied.get_or_insert_with(|| (self.rows.clone(), self.rows.clone()));
        let mut ties = 0;
        let mut tie_at = |place: u32| {
            ties += u64::from(self.starts[place as usize]);
            ties
        };
        // All ties are sorted at once, each under its number, if that fits in a word too.
        if width(places.len() / 2) + bits + row_bits <= u64::BITS {
            for ((word, &place), &row) in words.iter_mut().zip(&*places).zip(&*rows) {
                *word = (tie_at(place) << bits | *word) << row_bits | u64::from(row);
            }
            sort_words(&mut words, row_bits..row_bits + bits + width(ties as usize));
            place_rows(
                &mut self.rows,
                &mut self.starts,
                places,
                words.iter().map(|&word| (word >> row_bits, row_of(word))),
            );
        } else {
            let numbered = places.iter().map(|&place| tie_at(place) as u32).zip(words).zip(rows.iter().copied());
            let mut numbered: Vec<_> = numbered.collect();
            numbered.chunk_by_mut(|a, b| a.0.0 == b.0.0).for_each(<[_]>::sort);
            place_rows(
                &mut self.rows,
                &mut self.starts,
                places,
                numbered.into_iter().map(|((_, word), row)| (word, row)),
            );
        }
    }
}

wide! {
    /// All copies of about one in so many distinct `words`, up to `most` in all.
    fn sample_by_value(words: &[u64], one_in: u64, most: usize) -> Vec<u64> {
        let (mut sample, limit) = (Vec::new(), u64::MAX / one_in);
        for words in words.chunks(64) {
            let mut chosen = 0;
            for (place, word) in words.iter().enumerate() {
                chosen |= u64::from(word.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15) <= limit) << place;
            }
            while chosen != 0 {
                sample.push(words[chosen.trailing_zeros() as usize]);
                chosen &= chosen - 1;
                if sample.len() == most {
                    return sample;
                }
            }
        }
        sample
    }
}

/// The bits that it takes to count up to `count`.
fn width(count: usize) -> u32 {
    usize::BITS - count.leading_zeros()
}

/// Puts sorted rows in their `places`, and marks where their words change.
fn place_rows(rows: &mut [u32], starts: &mut [bool], places: &[u32], sorted: impl Iterator<Item = (u64, u32)>) {
    let mut before = 0;
    for (&place, (word, row)) in places.iter().zip(sorted) {
        rows[place as usize] = row;
        starts[place as usize] |= word != std::mem::replace(&mut before, word);
    }
}

wide! {
    /// Takes sorted words apart, into their rows and whether each differs from the one before in more than that.
    fn split(words: &[u64], row_bits: u32, rows: &mut [u32], starts: &mut [bool]) {
        for (row, &word) in rows.iter_mut().zip(words) {
            *row = (word & ((1 << row_bits) - 1)) as u32;
        }
        for ((start, &before), &word) in starts[1..].iter_mut().zip(words).zip(&words[1..]) {
            *start = (before ^ word) >> row_bits != 0;
        }
    }
}
