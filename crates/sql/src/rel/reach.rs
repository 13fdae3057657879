//! How far the functions of a window look from a row, so that a view needn't recompute whole partitions.

use seamline_core::plan::{Best, Carry, Distant, Ranking, Reach, Total};

use super::{Rel, Window};
use crate::scalar::{Exclusion, Fold, Frame, Function, Local, Node, Scalar, Unit, Var, WindowFunction};
use crate::value::rows::reader;
use crate::value::{Interval, Type};

/// The most distant rows that one function may read. Each costs about 20 µs at every place where rows change, so with
/// many more, a few hundred scattered changes take longer than computing a long partition whole.
const MAX_DISTANT_ROWS: u64 = 32;

/// What a function needs of the rows that are out of reach, if its frame has an unbounded end.
enum Beyond {
    Total(Total),
    /// So many of the best, and whether NULLs are passed over.
    Rows(Best, u64, bool),
    All,
}

/// Whether it adds months, or days in a time zone. A later time can then give an earlier one, so frames don't follow the rows' order.
fn is_uneven(value: &Scalar) -> bool {
    let is_constant_interval = value.ty == Type::Interval && value.as_literal().is_some();
    let constant = is_constant_interval.then(|| value.constant().ok()).flatten();
    constant.is_some_and(|interval| reader::<Interval>(&interval)(0).is_some_and(|interval| interval.parts()[0] != 0))
        || matches!(value.node, Node::Call(Function::Local(Local::Add | Local::Subtract), _))
        || value.arguments().iter().any(is_uneven)
}

/// The reach of all `windows` together, over an `input` that has their operands as columns. `None` if any needs more
/// of a partition than nearby rows, totals and a few distant rows.
pub(super) fn reach(input: &Rel, windows: &[(Var, Window)]) -> Option<Reach> {
    let (mut reach, columns) = (Reach::default(), input.columns());
    let place = |operand: &Scalar| columns.iter().position(|var| operand.columns().contains(&var.id));
    for (function, (_, window)) in windows.iter().enumerate() {
        let (column, skips_nulls) = (window.arguments.first().and_then(place), window.function.ignores_nulls());
        let (running, rows) = (|unit| Frame::new(unit, None, Some(0)), |start, end| Frame::new(Unit::Rows, start, end));
        let (frame, beyond) = match window.function {
            WindowFunction::Rank(Ranking::RowNumber) => (running(Unit::Rows), Beyond::Total(Total::Rows)),
            WindowFunction::Rank(Ranking::Rank) => (running(Unit::Peers), Beyond::Total(Total::Rows)),
            WindowFunction::Lag(back) => (rows(Some(back), Some(back)), Beyond::All),
            WindowFunction::LagNotNull(back @ 0..) => {
                (rows(None, Some(0)), Beyond::Rows(Best::Latest, back as u64, true))
            }
            WindowFunction::LagNotNull(back) => {
                (rows(Some(0), None), Beyond::Rows(Best::Earliest, back.unsigned_abs(), true))
            }
            WindowFunction::Fold(Fold::Count) => {
                (window.frame, Beyond::Total(column.map_or(Total::Rows, Total::Count)))
            }
            WindowFunction::Fold(Fold::Sum) => (window.frame, Beyond::Total(Total::Sum(column?))),
            WindowFunction::Fold(Fold::Min) => (window.frame, Beyond::Rows(Best::Least, 1, true)),
            WindowFunction::Fold(Fold::Max) => (window.frame, Beyond::Rows(Best::Greatest, 1, true)),
            WindowFunction::Last if window.frame.exclusion == Exclusion::NoOthers => {
                (Frame { start: window.frame.start.or(Some(0)), ..window.frame }, Beyond::Rows(Best::Latest, 1, false))
            }
            WindowFunction::Last | WindowFunction::LastNotNull => {
                (window.frame, Beyond::Rows(Best::Latest, 1, skips_nulls))
            }
            WindowFunction::Nth(row) | WindowFunction::NthNotNull(row) => {
                (window.frame, Beyond::Rows(Best::Earliest, row as u64, skips_nulls))
            }
            WindowFunction::Distinct(Fold::Count | Fold::Sum) => (window.frame, Beyond::All),
            _ => return None,
        };
        let (from_start, to_end) = (frame.start.is_none(), frame.end.is_none());
        match beyond {
            _ if !from_start && !to_end => {}
            Beyond::Total(total) => reach.carries.push(Carry { function, total, from_start, to_end }),
            Beyond::Rows(best, count @ ..=MAX_DISTANT_ROWS, skips_nulls) => {
                for is_before in [from_start.then_some(true), to_end.then_some(false)].into_iter().flatten() {
                    let distant = Distant { is_before, best, count, column: column?, skips_nulls };
                    reach.distant.extend((!reach.distant.contains(&distant)).then_some(distant));
                }
            }
            Beyond::Rows(..) | Beyond::All => return None,
        }
        // What is excluded must be within reach.
        if matches!(frame.exclusion, Exclusion::Group | Exclusion::Ties) {
            reach.peers = reach.peers.max(Some(0));
        }
        let distance = frame.start.into_iter().chain(frame.end).map(i64::unsigned_abs).max();
        match frame.unit {
            Unit::Rows => reach.rows = reach.rows.max(distance.unwrap_or(0)),
            Unit::Peers => reach.peers = reach.peers.max(distance),
            Unit::Values { .. } if window.ends.iter().any(|end| is_uneven(&input.definition(end.clone()))) => {
                return None;
            }
            Unit::Values { .. } => {
                reach.peers = reach.peers.max(Some(0));
                reach.values.push([place(&window.ends[0])?, place(&window.ends[1])?, place(&window.ends[2])?]);
            }
        }
    }
    Some(reach)
}
