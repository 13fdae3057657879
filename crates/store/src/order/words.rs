//! Sorting distinct 64-bit words: by merging if they come in few sorted stretches, and otherwise by radix.
//!
//! Neither way has a branch that depends on how two words compare.

use std::hint::select_unpredictable;
use std::ops::Range;

use super::gallop;

const MAX_RADIX_BITS: u32 = 11;

/// Sorts words that are already in order but for `bits`.
pub(super) fn sort_words(words: &mut Vec<u64>, bits: Range<u32>) {
    const FEW_WORDS: usize = 256;
    let passes = (bits.len() as u32).div_ceil(MAX_RADIX_BITS.min(words.len().max(4).ilog2() - 1));
    // Two levels of merging cost about what one pass does.
    match stretches(words, (1 << (2 * passes).min(10)).min(words.len() / 8 + 1)) {
        Some(bounds) if bounds.len() <= 2 => {}
        Some(bounds) => merge_sort(&mut words.clone(), words, &bounds),
        None if words.len() < FEW_WORDS => words.sort_unstable(),
        None => radix_sort(words, bits, passes),
    }
}

/// Where each sorted stretch starts, and then where the last one ends; unless there are more than `most`.
fn stretches(words: &[u64], most: usize) -> Option<Vec<usize>> {
    let mut bounds = vec![0];
    for (start, pair) in (1..).zip(words.windows(2)) {
        if pair[0] > pair[1] {
            bounds.push(start);
            if bounds.len() > most {
                return None;
            }
        }
    }
    bounds.push(words.len());
    Some(bounds)
}

/// Sorts the stretches between `bounds` into `to`. They are in both slices at first.
fn merge_sort(from: &mut [u64], to: &mut [u64], bounds: &[usize]) {
    let &[start, ref inner @ .., end] = bounds else { unreachable!("a stretch has two ends") };
    // Halving by size, and not by number, leaves a long stretch out of the merges among short ones.
    let Some(half) = (0..inner.len()).min_by_key(|&bound| inner[bound].abs_diff(start.midpoint(end))) else { return };
    merge_sort(to, from, &bounds[..half + 2]);
    merge_sort(to, from, &bounds[half + 1..]);
    merge(&from[start..inner[half]], &from[inner[half]..end], &mut to[start..end]);
}

fn merge<'a>(mut short: &'a [u64], mut long: &'a [u64], mut out: &mut [u64]) {
    const SPARSE: usize = 16;
    loop {
        if short.len() > long.len() {
            std::mem::swap(&mut short, &mut long);
        }
        if short.len() * SPARSE <= long.len() {
            break;
        }
        // Each step waits for the one before, so the two ends are worked at together.
        let (mut front, mut back) = ((0, 0), (short.len(), long.len()));
        let (first, rest) = out.split_at_mut(short.len());
        let (rest, last) = rest.split_at_mut(rest.len() - short.len());
        for (least, greatest) in first.iter_mut().zip(last.iter_mut().rev()) {
            let (a, b) = (short[front.0], long[front.1]);
            *least = select_unpredictable(a < b, a, b);
            front = (front.0 + usize::from(a < b), front.1 + usize::from(a >= b));
            let (a, b) = (short[back.0 - 1], long[back.1 - 1]);
            *greatest = select_unpredictable(a < b, b, a);
            back = (back.0 - usize::from(a >= b), back.1 - usize::from(a < b));
        }
        (short, long, out) = (&short[front.0..back.0], &long[front.1..back.1], rest);
    }
    for &word in short {
        let before = long.split_off(..gallop(0..long.len(), |at| long[at] < word)).expect("a prefix");
        let out = out.split_off_mut(..=before.len()).expect("room");
        out[..before.len()].copy_from_slice(before);
        out[before.len()] = word;
    }
    out.copy_from_slice(long);
}

fn radix_sort(words: &mut Vec<u64>, bits: Range<u32>, passes: u32) {
    const BUCKETS: usize = 1 << MAX_RADIX_BITS;
    let radix_bits = (bits.len() as u32).div_ceil(passes);
    let mask = ((1 << radix_bits) - 1) % BUCKETS;
    let bucket = |word: u64, shift: u32| word.wrapping_shr(shift) as usize & mask;
    let (mut spare, mut places, mut counts) = (vec![0; words.len()], [0u32; BUCKETS], [0u32; BUCKETS]);
    words.iter().for_each(|&word| counts[bucket(word, bits.start)] += 1);
    for shift in bits.clone().step_by(radix_bits as usize) {
        let mut before = 0;
        for (place, count) in places.iter_mut().zip(&mut counts).take(1 << radix_bits) {
            *place = before;
            before += std::mem::take(count);
        }
        let (next, to) = (shift + radix_bits, &mut spare[..]);
        let mut scatter = |word: u64| {
            let place = &mut places[bucket(word, shift)];
            to[*place as usize] = word;
            *place += 1;
        };
        if next < bits.end {
            // The next pass's buckets are counted on the way.
            for &word in &*words {
                scatter(word);
                counts[bucket(word, next)] += 1;
            }
        } else {
            words.iter().copied().for_each(scatter);
        }
        std::mem::swap(words, &mut spare);
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn stretches_of_any_number_and_lengths_are_sorted() {
        let rng = &mut StdRng::seed_from_u64(0);
        for _ in 0..300 {
            let (bits, mut values) = (rng.random_range(1..=44), Vec::new());
            for _ in 0..*[1, 2, 7, 300].choose(rng).unwrap() {
                let (start, len) = (values.len(), *[0, 1, 9, 40, 2_000].choose(rng).unwrap());
                values.extend((0..rng.random_range(0..=len)).map(|_| rng.random_range(0..1u64 << bits)));
                values[start..].sort();
            }
            let mut words: Vec<_> = (0..).zip(values).map(|(row, value)| value << 20 | row).collect();
            let mut expected = words.clone();
            expected.sort();
            sort_words(&mut words, 20..20 + bits);
            assert_eq!(words, expected);
        }
    }
}
