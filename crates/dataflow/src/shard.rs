//! Spreading one epoch's work on one table or flow over a worker's threads.
//!
//! Writes, operators and merges each treat a partition by itself. So a *shard*, which is a range of the worker's
//! partitions, can be a task of its own, just as it could be on a worker of its own. A shard has fixed costs and makes
//! more pieces to merge, so work is cut only as far as the epoch's other work leaves threads without any.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::UInt32Array;
use futures::future::try_join_all;
use seamline_core::{Changes, Partition, Result};
use seamline_store::{Layout, Sorting};

use crate::Host;
use crate::host::run_on;

/// Tasks differ in cost, so a phase of an epoch has this many for each thread, and the last to end is a small one.
const TASKS_PER_THREAD: usize = 2;
/// A shard has no fewer rows than a full sort's over this: 4,096, which take ten times a task's fixed cost.
const SHARDS_PER_SORT: usize = 16;

/// Into how many shards to cut work on `rows`, in a phase whose `all_rows` cost about the same each.
pub(crate) fn count(host: &Host, rows: usize, all_rows: usize) -> usize {
    count_by_share(host, rows, rows as f64 / all_rows.max(1) as f64)
}

/// Into how many shards to cut work on `rows` that is expected to take this `share` of its phase's time.
pub(crate) fn count_by_share(host: &Host, rows: usize, share: f64) -> usize {
    let fair = ((TASKS_PER_THREAD * host.threads) as f64 * share).ceil() as usize;
    fair.min(host.threads).min(rows / (host.tuning.sort_rows / SHARDS_PER_SORT).max(1)).max(1)
}

/// Cuts all partitions into `count` ranges or fewer, with about as many rows each. `sizes` has rows by partition, in any
/// order and with repeats.
pub(crate) fn ranges(sizes: impl Iterator<Item = (Partition, usize)>, count: usize) -> Vec<Range<Partition>> {
    let mut totals = Vec::new();
    for (partition, rows) in sizes.take_while(|_| count > 1) {
        totals.resize(totals.len().max(usize::from(partition) + 1), 0);
        totals[usize::from(partition)] += rows;
    }
    let (total, mut before, mut starts) = (totals.iter().sum::<usize>(), 0, vec![0]);
    for (rows, partition) in totals.into_iter().zip(0..).filter(|(rows, _)| *rows > 0) {
        if before * count >= total * starts.len() {
            starts.push(partition);
        }
        before += rows;
    }
    let ends = starts.iter().skip(1).copied().chain([Partition::MAX]);
    starts.iter().zip(ends).map(|(&start, end)| start..end).collect()
}

/// Cuts all partitions into `count` ranges or fewer, each with about as many of a worker's `own`.
pub(crate) fn even_ranges(own: &[Partition], count: usize) -> Vec<Range<Partition>> {
    ranges(own.iter().map(|&partition| (partition, 1)), count)
}

/// Deals rows to `count` destinations, given that of each partition. Each gets its rows in the order that they came.
pub(crate) async fn scatter(
    host: &Host,
    layout: &Arc<Layout>,
    parts: Vec<Changes>,
    destinations: Arc<[u32]>,
    count: usize,
) -> Result<Vec<Vec<Changes>>> {
    if count == 1 {
        return Ok(vec![parts]);
    }
    let rows: usize = parts.iter().map(Changes::len).sum();
    let tasks = chunks(parts, rows.div_ceil(self::count(host, rows, rows))).into_iter().map(|chunk| {
        let (layout, destinations) = (layout.clone(), destinations.clone());
        run_on(&host.foreground, async move {
            let rows = Changes::concat(&chunk);
            let partitions = layout.partitions(&rows, destinations.len());
            let numbers = Vec::from_iter(partitions.into_iter().map(|partition| destinations[usize::from(partition)]));
            let share = |some: &[u32]| (!some.is_empty()).then(|| rows.take(&UInt32Array::from(some.to_vec())));
            Ok(Vec::from_iter(Sorting::by_number(&numbers, count).groups().map(share)))
        })
    });
    let mut dealt = vec![Vec::new(); count];
    for shares in try_join_all(Vec::from_iter(tasks)).await? {
        dealt.iter_mut().zip(shares).for_each(|(parts, share)| parts.extend(share));
    }
    Ok(dealt)
}

/// The same rows in the same order, in groups of `rows`, without a copy.
fn chunks(parts: Vec<Changes>, rows: usize) -> Vec<Vec<Changes>> {
    let (mut chunks, mut room) = (Vec::<Vec<_>>::new(), 0);
    for mut part in parts {
        while !part.is_empty() {
            if room == 0 {
                chunks.push(Vec::new());
                room = rows;
            }
            let taken = room.min(part.len());
            chunks.last_mut().expect("one with room").push(part.slice(0..taken));
            (part, room) = (part.slice(taken..part.len()), room - taken);
        }
    }
    chunks
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_cover_all_partitions_and_follow_the_rows() {
        const END: Partition = Partition::MAX;
        assert_eq!(ranges((10..18).map(|partition| (partition, 5)), 4), [0..12, 12..14, 14..16, 16..END]);
        assert_eq!(ranges([(7, 1), (3, 50), (9, 1), (3, 50)].into_iter(), 2), [0..7, 7..END]);
        assert_eq!(ranges([(3, 100)].into_iter(), 4).len(), 1);
    }
}
