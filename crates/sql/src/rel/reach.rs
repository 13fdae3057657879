//! How far the functions of a window look from a row, so that a view needn't recompute whole partitions.

use seamline_core::plan::{Carry, Ranking, Reach, Total};

use super::{Rel, Window};
use crate::scalar::{Fold, Frame, Function, Local, Node, Scalar, Unit, Var, WindowFunction};
use crate::value::rows::reader;
use crate::value::{Interval, Type};

/// Whether it adds months, or days in a time zone. A later time can then give an earlier one, so frames don't follow the rows' order.
fn is_uneven(value: &Scalar) -> bool {
    let is_constant_interval = value.ty == Type::Interval && value.as_literal().is_some();
    let constant = is_constant_interval.then(|| value.constant().ok()).flatten();
    constant.is_some_and(|interval| reader::<Interval>(&interval)(0).is_some_and(|interval| interval.parts()[0] != 0))
        || matches!(value.node, Node::Call(Function::Local(Local::Add | Local::Subtract), _))
        || value.arguments().iter().any(is_uneven)
}

/// The reach of all `windows` together, over an `input` that has their operands as columns. `None` if any needs more
/// of a partition than nearby rows and totals.
pub(super) fn reach(input: &Rel, windows: &[(Var, Window)]) -> Option<Reach> {
    let (mut reach, columns) = (Reach::default(), input.columns());
    let place = |operand: &Scalar| columns.iter().position(|var| operand.columns().contains(&var.id));
    for (function, (_, window)) in windows.iter().enumerate() {
        let running = |unit| Frame { unit, start: None, end: Some(0) };
        let (frame, total) = match (window.function, window.arguments.first().and_then(place)) {
            (WindowFunction::Rank(Ranking::RowNumber), _) => (running(Unit::Rows), Some(Total::Rows)),
            (WindowFunction::Rank(Ranking::Rank), _) => (running(Unit::Peers), Some(Total::Rows)),
            (WindowFunction::Lag(rows), _) => (Frame { unit: Unit::Rows, start: Some(rows), end: Some(rows) }, None),
            (WindowFunction::Fold(Fold::Count), column) => {
                (window.frame, Some(column.map_or(Total::Rows, Total::Count)))
            }
            (WindowFunction::Fold(Fold::Sum), column) => (window.frame, Some(Total::Sum(column?))),
            (WindowFunction::Last, _) => (Frame { start: window.frame.start.or(Some(0)), ..window.frame }, None),
            (WindowFunction::Nth(_) | WindowFunction::Fold(Fold::Min | Fold::Max), _) => (window.frame, None),
            _ => return None,
        };
        let (from_start, to_end) = (frame.start.is_none(), frame.end.is_none());
        if from_start || to_end {
            reach.carries.push(Carry { function, total: total?, from_start, to_end });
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
