//! Merging two sorted lists of integer keys that are about as dense, with no branch that depends on a comparison.

use std::ops::Range;

/// Adds to `found` each of `keys` that is among `rows`, as its index and those of its rows. Indices start at `first_key` and
/// `first_row`. The keys must be distinct.
pub(super) fn merge<T: Ord + Copy>(
    (keys, first_key): (&[T], usize),
    (rows, first_row): (&[T], usize),
    found: &mut Vec<(u32, Range<u32>)>,
) {
    let (mut pairs, mut count, mut key, mut row) = (vec![(0, 0); rows.len()], 0, 0, 0);
    while key < keys.len() && row < rows.len() {
        let (wanted, present) = (keys[key], rows[row]);
        pairs[count] = ((first_key + key) as u32, (first_row + row) as u32);
        count += usize::from(present == wanted);
        row += usize::from(present <= wanted);
        key += usize::from(present > wanted);
    }
    let by_key = pairs[..count].chunk_by(|a, b| a.0 == b.0);
    found.extend(by_key.map(|same| (same[0].0, same[0].1..same[0].1 + same.len() as u32)));
}

/// One integer that sorts as the two do.
#[inline]
pub(super) fn pair(first: i64, second: i64) -> i128 {
    i128::from(first) << 64 | i128::from((second ^ i64::MIN) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_key_finds_all_its_rows() {
        let keys = [(i64::MIN, 0), (-1, -1), (-1, 0), (0, i64::MIN), (0, i64::MAX), (7, 7)].map(|(a, b)| pair(a, b));
        let rows = [(-1, -2), (-1, 0), (-1, 0), (0, -1), (0, i64::MAX), (1, i64::MIN)].map(|(a, b)| pair(a, b));
        let mut found = Vec::new();
        merge((&keys, 10), (&rows, 100), &mut found);
        assert_eq!(found, [(12, 101..103), (14, 104..105)]);
    }
}
