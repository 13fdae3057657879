//! Even shares with the fewest moves.
//!
//! Shares differ by one partition at most, and no more partitions move than that takes. Within those rules ranges are
//! kept long, since state is sorted by partition: a worker gives up its shortest ranges first, and so a worker that
//! comes back tends to get just what it had.

use std::cmp::Reverse;
use std::ops::Range;

use seamline_core::{Ownership, WorkerIndex};

/// Shares the partitions among `workers`. `owners[p]` is the one that has partition `p` now, if any does.
pub(super) fn balance(mut owners: Vec<Option<WorkerIndex>>, workers: usize) -> Ownership {
    let mut held = vec![Vec::new(); workers];
    for (owner, range) in ranges(&owners) {
        if let Some(owner) = owner {
            held[owner].push(range);
        }
    }
    let counts: Vec<usize> = held.iter().map(|ranges| ranges.iter().map(Range::len).sum()).collect();

    // The odd partitions go to those that have most, as they needn't move then.
    let mut richest: Vec<_> = (0..workers).collect();
    richest.sort_by_key(|&worker| Reverse(counts[worker]));
    let mut shares = vec![owners.len() / workers; workers];
    richest.iter().take(owners.len() % workers).for_each(|&worker| shares[worker] += 1);

    for (worker, mut ranges) in held.into_iter().enumerate() {
        let mut surplus = counts[worker].saturating_sub(shares[worker]);
        ranges.sort_by_key(Range::len);
        for range in ranges {
            let count = surplus.min(range.len());
            let follows_a_gap = range.start > 0 && owners[range.start - 1].is_none();
            let start = if follows_a_gap { range.start } else { range.end - count };
            owners[start..start + count].fill(None);
            surplus -= count;
        }
    }

    let mut wants: Vec<_> = (0..workers).map(|worker| shares[worker].saturating_sub(counts[worker])).collect();
    let rightwards = (1..owners.len()).map(|p| (p, p - 1));
    let leftwards = (1..owners.len()).rev().map(|p| (p - 1, p));
    for (partition, neighbour) in rightwards.chain(leftwards) {
        if let (None, Some(worker)) = (owners[partition], owners[neighbour])
            && wants[worker] > 0
        {
            owners[partition] = Some(worker);
            wants[worker] -= 1;
        }
    }
    let mut takers = (0..workers).flat_map(|worker| std::iter::repeat_n(worker, wants[worker]));
    Ownership::new(owners.into_iter().map(|owner| owner.or_else(|| takers.next()).expect("shares add up")).collect())
}

fn ranges<T: Copy + PartialEq>(owners: &[T]) -> impl Iterator<Item = (T, Range<usize>)> {
    owners.chunk_by(T::eq).scan(0, |end, chunk| {
        *end += chunk.len();
        Some((chunk[0], *end - chunk.len()..*end))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each letter is a worker, and each place in `before` a partition.
    fn after(before: &str, workers: &str) -> String {
        let ownership = balance(before.chars().map(|owner| workers.find(owner)).collect(), workers.len());
        (0..before.len() as u16).map(|partition| workers.as_bytes()[ownership.owner(partition)] as char).collect()
    }

    #[test]
    fn ranges_stay_long() {
        assert_eq!(after("............", "abc"), "aaaabbbbcccc");
        assert_eq!(after("aaaabbbbcccc", "abcd"), "aaaddbbbcccd");
        assert_eq!(after("aaaabbbbcccc", "ac"), "aaaaaacccccc");
        assert_eq!(after("aaaaaacccccc", "abc"), "aaaabbbbcccc");
        assert_eq!(after("ab", "abc"), "ab");
    }

    #[test]
    fn shares_are_even_and_nobody_both_gives_and_takes() {
        let mut owners = ".".repeat(101);
        // Steps through all the sets of seven workers, in a scrambled order.
        for set in (1..128).map(|step| step * 37 % 128) {
            let workers: String = ('a'..='g').filter(|&w| set >> (w as u8 - b'a') & 1 == 1).collect();
            let next = after(&owners, &workers);
            for worker in workers.chars() {
                assert!(
                    [101 / workers.len(), 101usize.div_ceil(workers.len())].contains(&next.matches(worker).count())
                );
                let loses = |from: &str, to: &str| from.chars().zip(to.chars()).any(|(a, b)| a == worker && b != a);
                assert!(!(loses(&owners, &next) && loses(&next, &owners)), "{worker}: {owners} to {next}");
            }
            owners = next;
        }
    }
}
