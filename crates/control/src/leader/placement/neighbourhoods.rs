//! Evening out a large [ring](super::ring) only where it is uneven.
//!
//! Exactly even shares would take a shift of nearly every boundary for each join, to spare each worker a hundredth of its load. So a share
//! may be an eighth off, and only the *neighbourhood* of a worker that is further off is evened out.
//!
//! ```text
//! ninths of a share   9 9 9 9 9 9   9 9 9 9 9 9
//! with a newcomer     9 9 8 8 8 8 8 8 8 8 8 9 9
//! ```
//!
//! The newcomer takes four ninths from each of its two neighbours. They take three from theirs, and so on. No boundary moves by half
//! a share, so the members gain only what they have cached as second homes, and the newcomer alone has anything to fetch.

use std::ops::RangeInclusive;

use seamline_core::{Ownership, WorkerIndex};

use super::ring::{self, FAILOVER_SPREAD};

/// How many workers on either side of an uneven one are evened out with it, at least.
const REACH: usize = FAILOVER_SPREAD / 2;

/// The sizes of the shares that are left as they are. There are none if one neighbourhood is the whole ring, which is then kept even.
pub(super) fn tolerated(partitions: usize, workers: usize) -> Option<RangeInclusive<usize>> {
    let eighths = |count: usize| partitions * count / (FAILOVER_SPREAD * workers);
    let least = eighths(FAILOVER_SPREAD - 1).max(usize::from(partitions >= workers));
    (workers > 2 * REACH + 1).then(|| least..=eighths(FAILOVER_SPREAD + 1).max(partitions.div_ceil(workers)))
}

/// Shares that are all [`tolerated`], for workers that lie on the ring in this `order`. There are none if that takes the whole ring, or
/// if the `present` shares are not arcs in that order.
pub(super) fn even_out(present: &Ownership, order: &[WorkerIndex]) -> Option<Ownership> {
    let (partitions, workers) = (present.partition_count(), order.len());
    let (tolerated, arcs) = (tolerated(partitions, workers)?, ring::arcs(present, workers));
    let lap = Vec::from_iter(order.iter().flat_map(|&worker| &arcs[worker]).map(|&it| usize::from(it)));
    if lap.windows(2).any(|pair| (pair[0] + 1) % partitions != pair[1]) {
        return None;
    }

    let arc = |place: &usize| &arcs[order[place % workers]];
    let is_near_an_outlier =
        |place| (place + workers - REACH..=place + workers + REACH).any(|it| !tolerated.contains(&arc(&it).len()));
    let mut is_included = Vec::from_iter((0..workers).map(is_near_an_outlier));
    loop {
        let start = is_included.iter().position(|is_included| !is_included)?;
        let places = Vec::from_iter(start..start + workers);
        let neighbourhoods = places.split(|place| !is_included[place % workers]).filter(|it| !it.is_empty());
        let neighbourhoods = Vec::from_iter(neighbourhoods.map(|it| (it, Vec::from_iter(it.iter().flat_map(arc)))));
        let too_narrow = neighbourhoods.iter().find(|(places, span)| {
            [span.len() / places.len(), span.len().div_ceil(places.len())].iter().any(|it| !tolerated.contains(it))
        });
        if let Some((places, _)) = too_narrow {
            [places[0] - 1, places[places.len() - 1] + 1].into_iter().for_each(|it| is_included[it % workers] = true);
            continue;
        }
        let mut owners = Vec::from_iter((0..).take(partitions).map(|partition| present.owner(partition)));
        for (places, span) in &neighbourhoods {
            for (nth, &&partition) in span.iter().enumerate() {
                owners[usize::from(partition)] = order[places[nth * places.len() / span.len()] % workers];
            }
        }
        return Some(Ownership::new(owners));
    }
}
