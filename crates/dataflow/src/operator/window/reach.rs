//! Where a [`Reach`] ends among actual rows. It is taken to be as long forwards as backwards, so a row reaches just the rows that reach it.

use std::cmp::Ordering;
use std::iter::once;

use seamline_core::plan::{Reach, SortKey};
use seamline_store::{Direction, Key, Layout, Rows, Sorted, StoredRow, Walk};

/// The most rows after a change that are walked to find the end of its group. More are read faster by pages.
const MAX_TAIL_ROWS: usize = 32;

/// The nearest place in one direction from `edge`, beyond which none of these `rows` reaches any row on the other side
/// of `edge`, whatever rows there are. `None` if `rows` end too soon to tell.
pub fn out_of_reach(
    reach: &Reach,
    order: &[SortKey],
    layout: &Layout,
    rows: &Sorted,
    edge: &Key,
    direction: Direction,
) -> Option<Key> {
    if reach.rows == 0 && reach.peers.is_none() {
        return Some(edge.clone());
    }
    let (places, is_forward) = (rows.rows(layout), direction == Direction::Forward);
    let split = places.within(&(edge.clone()..edge.clone())).start;
    let walk = (0..if is_forward { rows.len() - split } else { split })
        .map(|steps| if is_forward { split + steps } else { split - 1 - steps })
        .map(|row| (row, rows.changes().weights[row]));

    let by = |order: &[SortKey]| Rows::new(rows.partitions(), &rows.changes().columns, order);
    let frames = reach.values.iter().map(|it| it.map(|column| by(&[SortKey { column, ..order[0] }])));
    let (peers, frames) = (by(order), Vec::from_iter(frames));
    let are_peers = |a, b| peers.compare(a, &peers, b).is_eq();
    let compare = |frame: usize, [a, b]: [(usize, usize); 2]| frames[frame][a.1].compare(a.0, &frames[frame][b.1], b.0);
    let (row, _) = first_out_of_reach(reach, walk, direction, are_peers, compare)?;
    Some(if is_forward { places.key(row) } else { places.key(row).successor() })
}

/// Takes from a `walk` away from a change the rows whose results it can alter, and then the rows that those reach.
pub fn take_context<'a>(reach: &Reach, order: &[SortKey], walk: &mut Walk<'a, '_>, direction: Direction) {
    let are_peers = |a: StoredRow<'a>, b| order.iter().all(|&by| a.compare(by, b, by.column).is_eq());
    let compare = |frame: usize, [a, b]: [(StoredRow<'a>, usize); 2]| {
        a.0.compare(SortKey { column: reach.values[frame][a.1], ..order[0] }, b.0, reach.values[frame][b.1])
    };
    if direction == Direction::Forward && !reach.carries.is_empty() {
        // A running total alters all later rows.
        if walk.nth(MAX_TAIL_ROWS).is_some() {
            walk.keep_whole_key();
        }
    } else if let Some(unaltered) = first_out_of_reach(reach, &mut *walk, direction, are_peers, compare) {
        first_out_of_reach(reach, once(unaltered).chain(walk), direction, are_peers, compare);
    }
}

/// The first row of a `walk`, with its weight, that reaches nothing behind the walk's start. `compare` is given the index of
/// one of [`Reach::values`], and two rows, each with the index of a column in that entry.
fn first_out_of_reach<R: Copy>(
    reach: &Reach,
    walk: impl Iterator<Item = (R, i64)>,
    direction: Direction,
    are_peers: impl Fn(R, R) -> bool,
    compare: impl Fn(usize, [(R, usize); 2]) -> Ordering,
) -> Option<(R, i64)> {
    let mut walk = walk.peekable();
    let first = walk.peek()?.0;
    let (mut last, mut rows_between, mut peers_between) = (first, 0, 0);
    walk.find(|&(row, weight)| {
        peers_between += u64::from(reach.peers.is_some() && !are_peers(last, row));
        let (earlier, later) = if direction == Direction::Forward { (first, row) } else { (row, first) };
        let is_apart = |frame| {
            // Both ends of a frame may lie on one side of its row.
            let is_below = |(ours, theirs)| compare(frame, [(earlier, ours), (later, theirs)]).is_lt();
            [(0, 1), (1, 0), (0, 2), (2, 0)].into_iter().all(is_below)
        };
        let is_out = rows_between >= reach.rows
            && reach.peers.is_none_or(|peers| peers_between > peers)
            && (0..reach.values.len()).all(is_apart);
        (last, rows_between) = (row, rows_between.saturating_add_signed(weight));
        is_out
    })
}
