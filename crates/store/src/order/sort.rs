//! Sorting columns without comparing rows.
//!
//! Each column is reduced to *digits*: small unsigned integers that sort as its values do. Digits are packed into one
//! word for each row, and the words are sorted by radix. Only rows that are still tied go on to further columns, so the
//! columns after a unique key are never read. Merging is the same thing.
//!
//! Groups of equal rows are mostly small and of random sizes, so no loop here branches on where one ends.

use std::ops::Range;

use arrow::array::ArrayRef;
use seamline_core::plan::SortKey;

use super::{Column, Dictionary, Grid, indices_of};

/// The outcome of a sort.
pub struct Sorting {
    /// The rows' indices, in order. Equal rows keep the order that they came in.
    pub rows: Vec<u32>,
    /// Where in `rows` each set of equal rows starts, and then where the last one ends.
    pub bounds: Vec<u32>,
}

impl Sorting {
    /// The indices of each set of equal rows, in order.
    pub fn groups(&self) -> impl ExactSizeIterator<Item = &[u32]> {
        self.bounds.windows(2).map(|bounds| &self.rows[bounds[0] as usize..bounds[1] as usize])
    }
}

/// Sorts rows by `lead`, then by `key`, then by `rest`, which is read only for rows with equal keys.
pub fn sort(lead: &[impl Copy + Into<i64>], columns: &[ArrayRef], key: &[SortKey], rest: &[SortKey]) -> Sorting {
    let mut sorter = Sorter::new(lead.len());
    sorter.add(|_| Digits::new(lead.iter().map(|&lead| lead.into()).collect(), false));
    key.iter().for_each(|&by| sorter.add_column(&Column::new(columns, by)));
    for &by in rest {
        sorter.refine();
        sorter.add_column(&Column::new(columns, by));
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
            let places = indices_of(&self.starts.windows(2).map(|pair| !(pair[0] & pair[1])).collect::<Vec<_>>());
            let rows = places.iter().map(|&place| self.rows[place as usize]).collect();
            self.tied = Some((places, rows));
        }
        self.tied.as_ref().map_or(&self.rows, |(_, rows)| rows)
    }

    fn add_column(&mut self, column: &Column) {
        if column.nulls.is_some() {
            let is_null = |&row: &u32| i64::from(column.is_null(row as usize));
            self.add(|rows| Digits::new(rows.iter().map(is_null).collect(), column.nulls_first));
        }
        let len = self.rows.len();
        if column.width.is_none() {
            self.add(|rows| Digits::of_strings(column, rows));
        } else if column.high_halves(self.tied_rows().iter().map(|&row| row as usize)).is_some() {
            for half in [|value: i128| (value >> 64) as i64, |value: i128| value as i64 ^ i64::MIN] {
                let halves = |rows: &[u32]| rows.iter().map(|&row| half(column.values.integer(row as usize))).collect();
                self.add(|rows| Digits::of_integers(column, rows, halves(rows)));
            }
        } else {
            self.add(|rows| {
                let is_in_order = rows.len() == len && rows.is_sorted();
                let values = match is_in_order {
                    true => column.low_halves(0..len),
                    false => column.low_halves(rows.iter().map(|&row| row as usize)),
                };
                Digits::of_integers(column, rows, values)
            });
        }
    }

    fn add(&mut self, digits_of: impl Fn(&[u32]) -> Digits) {
        let rows = self.tied_rows();
        if rows.is_empty() {
            return;
        }
        let Digits { values, grid } = digits_of(rows);
        let (bits, digit) = (grid.bits, move |value| grid.offset(value));
        if self.bits == 0 {
            self.words = values.into_iter().map(digit).collect();
        } else if self.bits + bits <= u64::BITS {
            self.words.iter_mut().zip(values).for_each(|(word, value)| *word = *word << bits | digit(value));
        } else {
            self.refine();
            return self.add(digits_of);
        }
        self.bits += bits;
    }

    /// Sorts each tie by its words, leaving smaller ties or none.
    fn refine(&mut self) {
        let (bits, mut words) = (std::mem::take(&mut self.bits), std::mem::take(&mut self.words));
        if bits == 0 {
            return;
        }
        self.was_refined = true;
        let width = |count: usize| usize::BITS - count.leading_zeros();
        let row_bits = width(self.rows.len() - 1);
        let row_of = |word: u64| (word & ((1 << row_bits) - 1)) as u32;
        if self.tied.is_none() && bits + row_bits <= u64::BITS {
            words.iter_mut().zip(0..).for_each(|(word, row)| *word = *word << row_bits | row);
            sort_words(&mut words, row_bits..row_bits + bits);
            self.rows.iter_mut().zip(&words).for_each(|(row, &word)| *row = row_of(word));
            let differs = words.windows(2).map(|pair| (pair[0] ^ pair[1]) >> row_bits != 0);
            return self.starts[1..].iter_mut().zip(differs).for_each(|(start, differs)| *start = differs);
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

/// Puts sorted rows in their `places`, and marks where their words change.
fn place_rows(rows: &mut [u32], starts: &mut [bool], places: &[u32], sorted: impl Iterator<Item = (u64, u32)>) {
    let mut before = 0;
    for (&place, (word, row)) in places.iter().zip(sorted) {
        rows[place as usize] = row;
        starts[place as usize] |= word != std::mem::replace(&mut before, word);
    }
}

/// Sorts words that are already in order but for `bits`.
fn sort_words(words: &mut [u64], bits: Range<u32>) {
    const FEW_WORDS: usize = 512;
    const FEW_STRETCHES: usize = 2;
    if words.len() < FEW_WORDS {
        words.sort_unstable();
    } else if words.windows(2).filter(|pair| pair[0] > pair[1]).nth(FEW_STRETCHES - 1).is_none() {
        words.sort();
    } else {
        radix_sort(words, bits);
    }
}

fn radix_sort(words: &mut [u64], bits: Range<u32>) {
    const MAX_RADIX_BITS: u32 = 12;
    const BUCKETS: usize = 1 << MAX_RADIX_BITS;
    let passes = (bits.len() as u32).div_ceil(MAX_RADIX_BITS.min(words.len().ilog2() - 1));
    let radix_bits = (bits.len() as u32).div_ceil(passes);
    let bucket = |word: u64, shift: u32| (word.unbounded_shr(shift) & ((1 << radix_bits) - 1)) as usize % BUCKETS;
    let (mut spare, mut places, mut counts) = (vec![0; words.len()], [0u32; BUCKETS], [0u32; BUCKETS]);
    words.iter().for_each(|&word| counts[bucket(word, bits.start)] += 1);
    let (mut from, mut to) = (&mut *words, &mut spare[..]);
    for shift in (bits.start..).step_by(radix_bits as usize).take(passes as usize) {
        let mut before = 0;
        for (place, count) in places.iter_mut().zip(&mut counts).take(1 << radix_bits) {
            *place = before;
            before += std::mem::take(count);
        }
        // The next pass's buckets are counted on the way.
        for &word in &*from {
            let place = &mut places[bucket(word, shift)];
            to[*place as usize] = word;
            *place += 1;
            counts[bucket(word, shift + radix_bits)] += 1;
        }
        std::mem::swap(&mut from, &mut to);
    }
    if passes % 2 == 1 {
        to.copy_from_slice(from);
    }
}

/// For each of some rows, its value's offset on the grid.
struct Digits {
    values: Vec<i64>,
    grid: Grid,
}

impl Digits {
    fn new(mut values: Vec<i64>, descending: bool) -> Self {
        if descending {
            values.iter_mut().for_each(|value| *value = !*value);
        }
        Self { grid: Grid::of(values.iter().copied()), values }
    }

    fn of_integers(column: &Column, rows: &[u32], mut values: Vec<i64>) -> Self {
        if column.nulls.is_some() {
            // NULLs all borrow one real value, which keeps them tied and the range narrow.
            let is_null = |row: &u32| column.is_null(*row as usize);
            let borrowed = rows.iter().position(|row| !is_null(row)).map_or(0, |index| values[index]);
            values.iter_mut().zip(rows).filter(|(_, row)| is_null(row)).for_each(|(value, _)| *value = borrowed);
        }
        Self::new(values, column.descending)
    }

    /// Each string's rank among the distinct ones.
    fn of_strings(column: &Column, rows: &[u32]) -> Self {
        let mut dictionary = Dictionary::default();
        let code = |&row: &u32| i64::from(dictionary.code(column.bytes_or_empty(row as usize)));
        let mut values: Vec<_> = rows.iter().map(code).collect();
        let mut distinct: Vec<_> = dictionary.entries.into_iter().zip(0usize..).collect();
        distinct.sort();
        let mut ranks = vec![0; distinct.len()];
        (0..).zip(distinct).for_each(|(rank, (_, code))| ranks[code] = rank);
        values.iter_mut().for_each(|value| *value = ranks[*value as usize]);
        Self::new(values, column.descending)
    }
}
