//! Sorting columns without comparing rows.
//!
//! Each column is reduced to *digits*: small unsigned integers that sort as its values do. Digits are packed into one
//! word for each row, and the words are sorted. Only rows that are still tied go on to further columns, so the columns
//! after a unique key are never read. Merging is the same thing: a few stretches of words are merged, and many are sorted
//! by radix.

use std::ops::Range;

use arrow::array::ArrayRef;
use foldhash::HashMap;
use seamline_core::plan::SortKey;

use super::Column;

/// The outcome of a sort.
pub struct Sorting {
    /// The rows' indices, in order. Equal rows keep the order that they came in.
    pub rows: Vec<u32>,
    /// The stretches of `rows`, longer than one, that are equal.
    pub ties: Vec<Range<usize>>,
}

impl Sorting {
    /// The indices of each set of equal rows, in order.
    pub fn groups(&self) -> impl Iterator<Item = &[u32]> {
        let (mut start, mut ties) = (0, self.ties.iter().peekable());
        std::iter::from_fn(move || {
            let end = ties.next_if(|tie| tie.start == start).map_or(start + 1, |tie| tie.end);
            self.rows.get(std::mem::replace(&mut start, end)..end)
        })
    }
}

/// Sorts rows by `lead`, then by `key`, then by `rest`, which is read only for rows with equal keys.
pub fn sort(lead: &[impl Copy + Into<u64>], columns: &[ArrayRef], key: &[SortKey], rest: &[SortKey]) -> Sorting {
    let mut sorter = Sorter::new(lead.len());
    sorter.add(|rows| Digits::new(rows.iter().map(|&row| lead[row as usize].into()).collect()));
    key.iter().for_each(|&by| sorter.add_column(&Column::new(columns, by)));
    for &by in rest {
        sorter.refine();
        sorter.add_column(&Column::new(columns, by));
    }
    sorter.refine();
    sorter.sorting
}

struct Sorter {
    sorting: Sorting,
    /// The rows of all ties, one tie after another.
    tied: Vec<u32>,
    /// For each of `tied`, the digits not yet sorted by, in the low `bits`.
    words: Vec<u64>,
    bits: u32,
}

impl Sorter {
    fn new(len: usize) -> Self {
        let rows: Vec<u32> = (0..u32::try_from(len).expect("a batch of under 2^32 rows")).collect();
        let ties: Vec<_> = (len > 1).then_some(0..len).into_iter().collect();
        let tied = if ties.is_empty() { Vec::new() } else { rows.clone() };
        Self { sorting: Sorting { rows, ties }, tied, words: Vec::new(), bits: 0 }
    }

    fn add_column(&mut self, column: &Column) {
        if column.nulls.is_some() {
            let digit = |&row: &u32| u64::from(column.is_null(row as usize) != column.nulls_first);
            self.add(|rows| Digits::new(rows.iter().map(digit).collect()));
        }
        if column.width.is_none() {
            self.add(|rows| Digits::of_strings(column, rows));
        } else if column.high_halves(self.tied.iter().map(|&row| row as usize)).is_none() {
            self.add(|rows| Digits::of_integers(column, rows, column.low_halves(rows.iter().map(|&row| row as usize))));
        } else {
            for half in [|value: i128| (value >> 64) as i64, |value: i128| value as i64 ^ i64::MIN] {
                let halves = |rows: &[u32]| rows.iter().map(|&row| half(column.values.integer(row as usize))).collect();
                self.add(|rows| Digits::of_integers(column, rows, halves(rows)));
            }
        }
    }

    fn add(&mut self, digits_of: impl Fn(&[u32]) -> Digits) {
        if self.tied.is_empty() {
            return;
        }
        let digits = digits_of(&self.tied);
        if self.bits == 0 {
            self.words = digits.values;
        } else if self.bits + digits.bits <= u64::BITS {
            self.words.iter_mut().zip(digits.values).for_each(|(word, digit)| *word = *word << digits.bits | digit);
        } else {
            self.refine();
            return self.add(digits_of);
        }
        self.bits += digits.bits;
    }

    /// Sorts each tie by its words, leaving smaller ties or none.
    fn refine(&mut self) {
        let row_bits = usize::BITS - self.sorting.rows.len().leading_zeros();
        match std::mem::take(&mut self.bits) {
            0 => {}
            bits if bits + row_bits <= u64::BITS => self.refine_as(
                |word, row| word << row_bits | u64::from(row),
                |packed| (packed >> row_bits, (packed & ((1 << row_bits) - 1)) as u32),
                |words| sort_words(words, row_bits..row_bits + bits),
            ),
            _ => self.refine_as(
                |word, row| u128::from(word) << 32 | u128::from(row),
                |packed| ((packed >> 32) as u64, packed as u32),
                <[_]>::sort,
            ),
        }
    }

    fn refine_as<T: Copy>(
        &mut self,
        pack: impl Fn(u64, u32) -> T,
        unpack: impl Fn(T) -> (u64, u32),
        sort: impl Fn(&mut [T]),
    ) {
        let mut packed: Vec<T> = self.words.iter().zip(&self.tied).map(|(&word, &row)| pack(word, row)).collect();
        let mut unsorted = &mut packed[..];
        self.tied.clear();
        for tie in std::mem::take(&mut self.sorting.ties) {
            let sorted = unsorted.split_off_mut(..tie.len()).expect("a word for each tied row");
            sort(sorted);
            let rows = &mut self.sorting.rows;
            rows[tie.clone()].iter_mut().zip(&*sorted).for_each(|(row, &packed)| *row = unpack(packed).1);
            let mut start = tie.start;
            for equal in sorted.chunk_by(|&a, &b| unpack(a).0 == unpack(b).0) {
                let stretch = start..start + equal.len();
                start = stretch.end;
                if stretch.len() > 1 {
                    self.tied.extend(&rows[stretch.clone()]);
                    self.sorting.ties.push(stretch);
                }
            }
        }
    }
}

/// Sorts words that are already in order but for `bits`.
#[inline]
fn sort_words(words: &mut [u64], bits: Range<u32>) {
    const FEW_WORDS: usize = 1024;
    const FEW_STRETCHES: usize = 3;
    if words.len() < FEW_WORDS {
        words.sort_unstable();
    } else if words.windows(2).filter(|pair| pair[0] > pair[1]).nth(FEW_STRETCHES - 1).is_none() {
        words.sort();
    } else {
        radix_sort(words, bits);
    }
}

fn radix_sort(words: &mut [u64], bits: Range<u32>) {
    const MAX_RADIX_BITS: u32 = 11;
    let passes = (bits.len() as u32).div_ceil(MAX_RADIX_BITS);
    let radix_bits = (bits.len() as u32).div_ceil(passes);
    let mut spare = vec![0; words.len()];
    let (mut from, mut to) = (&mut *words, &mut spare[..]);
    for shift in bits.step_by(radix_bits as usize) {
        let bucket = |word: u64| (word >> shift & ((1 << radix_bits) - 1)) as usize % (1 << MAX_RADIX_BITS);
        let mut places = [0u32; 1 << MAX_RADIX_BITS];
        from.iter().for_each(|&word| places[bucket(word)] += 1);
        places.iter_mut().fold(0, |before, place| before + std::mem::replace(place, before));
        for &word in &*from {
            let place = &mut places[bucket(word)];
            to[*place as usize] = word;
            *place += 1;
        }
        std::mem::swap(&mut from, &mut to);
    }
    if passes % 2 == 1 {
        to.copy_from_slice(from);
    }
}

/// One digit for each of some rows, counted from zero so that it takes few bits.
struct Digits {
    values: Vec<u64>,
    bits: u32,
}

impl Digits {
    fn new(mut values: Vec<u64>) -> Self {
        let (min, max) = values.iter().fold((u64::MAX, 0), |(min, max), &value| (min.min(value), max.max(value)));
        values.iter_mut().for_each(|value| *value -= min);
        Self { values, bits: u64::BITS - (max - min).leading_zeros() }
    }

    fn of_integers(column: &Column, rows: &[u32], mut values: Vec<i64>) -> Self {
        if column.nulls.is_some() {
            // NULLs all borrow one real value, which keeps them tied and the range narrow.
            let is_null = |row: &u32| column.is_null(*row as usize);
            let borrowed = rows.iter().position(|row| !is_null(row)).map_or(0, |index| values[index]);
            values.iter_mut().zip(rows).filter(|(_, row)| is_null(row)).for_each(|(value, _)| *value = borrowed);
        }
        let flip = if column.descending { i64::MAX } else { i64::MIN };
        Self::new(values.into_iter().map(|value| (value ^ flip) as u64).collect())
    }

    /// Each string's rank among the distinct ones.
    fn of_strings(column: &Column, rows: &[u32]) -> Self {
        let mut ids = HashMap::default();
        let mut distinct = Vec::new();
        let id_of = |&row: &u32| {
            let string = column.bytes_or_empty(row as usize);
            *ids.entry(string).or_insert_with(|| {
                distinct.push((string, distinct.len()));
                distinct.len() as u64 - 1
            })
        };
        let mut values: Vec<u64> = rows.iter().map(id_of).collect();
        distinct.sort();
        if column.descending {
            distinct.reverse();
        }
        let mut ranks = vec![0; distinct.len()];
        (0..).zip(distinct).for_each(|(rank, (_, id))| ranks[id] = rank);
        values.iter_mut().for_each(|value| *value = ranks[*value as usize]);
        Self::new(values)
    }
}
