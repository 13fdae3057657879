//! A count or a sum of distinct values over a frame with an unbounded end, as a plain one.
//!
//! A frame from the start of its partition has a value just when it has that value's first occurrence. Another window, which is
//! partitioned by the value too, finds those. A frame to the end of its partition goes by last occurrences.

use super::demand::Demand;
use crate::rel::{Rel, Window};
use crate::scalar::{Exclusion, Fold, Ids, Scalar, WindowFunction};
use crate::value::Type;
use seamline_core::plan::Ranking;

pub(super) fn rewrite(rel: &Rel, demand: &Demand, ids: &mut Ids) -> Option<Rel> {
    let Rel::Window(input, windows) = rel else { return None };
    let mut windows = Vec::from_iter(windows.iter().filter(|(var, _)| demand.has(*var)).cloned());
    let (mut ties, mut searches) = (windows.first()?.1.ties.clone(), Vec::<(_, Window)>::new());
    for (_, window) in &mut windows {
        let (WindowFunction::Distinct(fold @ (Fold::Count | Fold::Sum)), [value]) =
            (window.function, &window.arguments[..])
        else {
            continue;
        };
        if window.frame.exclusion != Exclusion::NoOthers || window.frame.start.and(window.frame.end).is_some() {
            continue;
        }
        let from_start = window.frame.start.is_none();
        let function = WindowFunction::Lag(if from_start { 1 } else { -1 });
        let partition = [&window.partition[..], std::slice::from_ref(value)].concat();
        let known = searches.iter().find(|(_, it)| it.function == function && it.partition == partition).map(|it| it.0);
        let is_unrepeated = Scalar::from(known.unwrap_or_else(|| {
            let (other, over) =
                (ids.var(Type::Boolean), Window::rank(Ranking::RowNumber, partition, window.order.clone()));
            searches
                .push((other, Window { function, arguments: vec![Scalar::boolean(true)], ties: ties.clone(), ..over }));
            // Among equal rows, the one that is marked must be the first in all later windows, or the last.
            let is_outermost = Scalar::from(other).is_null();
            ties.push(if from_start { is_outermost.not() } else { is_outermost });
            other
        }))
        .is_null();
        (window.function, window.arguments) = (WindowFunction::Fold(fold), vec![value.clone().only_if(is_unrepeated)]);
    }
    searches.first()?;
    windows.iter_mut().for_each(|(_, window)| window.ties.clone_from(&ties));
    Some(searches.into_iter().fold((**input).clone(), |rows, search| rows.windows(vec![search])).windows(windows))
}
