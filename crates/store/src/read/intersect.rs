//! Merging two sorted lists of keys that are about as dense, with no branch that depends on a comparison.

use std::ops::Range;

use crate::order::are_same_bytes;
use crate::packed::Prefix;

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

/// The same for strings, of which neither list is empty. They are merged as integers: the eight bytes after the beginning that all
/// have in common. If two keys agree in those too, it adds nothing and gives false.
pub(super) fn merge_strings(
    (keys, first_key): (&[Prefix], usize),
    (rows, first_row): (&[Prefix], usize),
    found: &mut Vec<(u32, Range<u32>)>,
) -> bool {
    let in_common = |other: Prefix| keys[0].bytes().iter().zip(other.bytes()).take_while(|(a, b)| a == b).count();
    let start = in_common(keys[keys.len() - 1]).min(in_common(rows[0])).min(in_common(rows[rows.len() - 1]));
    let words = |strings: &[Prefix]| Vec::from_iter(strings.iter().map(|string| string.word(start)));
    let (key_words, mut alike) = (words(keys), Vec::new());
    if !key_words.is_sorted_by(|a, b| a < b) {
        return false;
    }
    merge((&key_words, 0), (&words(rows), 0), &mut alike);
    for (key, Range { mut start, mut end }) in alike {
        let is_equal = |row: u32| are_same_bytes(rows[row as usize].bytes(), keys[key as usize].bytes());
        while start < end && !is_equal(start) {
            start += 1;
        }
        while start < end && !is_equal(end - 1) {
            end -= 1;
        }
        if start < end {
            found.push((key + first_key as u32, start + first_row as u32..end + first_row as u32));
        }
    }
    true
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
    fn strings_that_begin_alike_are_told_apart_or_left_to_the_caller() {
        let merged = |keys: &str, rows: &str| {
            let [keys, rows] = [keys, rows]
                .map(|list| Vec::from_iter(list.split(' ').map(|it| Prefix { buffer: it.as_bytes(), len: it.len() })));
            let mut found = Vec::new();
            merge_strings((&keys, 10), (&rows, 100), &mut found).then_some(found)
        };
        let rows = "id_ id_a id_a\0 id_b0000000x id_b0000000y id_b0000000y id_b0000000z id_c0000000x";
        assert_eq!(merged("id_a id_b0000000y id_c0000000y id_d", rows), Some(vec![(10, 101..102), (11, 104..106)]));
        assert_eq!(merged("a id_", rows), Some(vec![(11, 100..101)]));
        assert_eq!(merged("id_b0000000x id_b0000000y", rows), None);
    }

    #[test]
    fn each_key_finds_all_its_rows() {
        let keys = [(i64::MIN, 0), (-1, -1), (-1, 0), (0, i64::MIN), (0, i64::MAX), (7, 7)].map(|(a, b)| pair(a, b));
        let rows = [(-1, -2), (-1, 0), (-1, 0), (0, -1), (0, i64::MAX), (1, i64::MIN)].map(|(a, b)| pair(a, b));
        let mut found = Vec::new();
        merge((&keys, 10), (&rows, 100), &mut found);
        assert_eq!(found, [(12, 101..103), (14, 104..105)]);
    }
}
