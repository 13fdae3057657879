//! `EXISTS` over a wide [band](super::band), with one pair for each row in place of one for each row of its band.
//!
//! A band has a row just when it has the first row from its start on. So each row of the subquery need answer only for the bands
//! that start after the row before it, which a window tells it. Those ranges don't overlap.

use std::collections::BTreeSet;

use recursive::recursive;
use seamline_core::plan::Ranking;

use super::band::Band;
use super::keys::reads_only;
use super::small_groups::rows_per_key;
use super::{Broadcasts, JoinKind, JoinPlanner, Rel, Sort, Window};
use crate::scalar::{Arithmetic, Comparison, Function, Id, Ids, Node, Scalar, WindowFunction};
use crate::value::Type;

/// How many pairs must be expected for each row of the subquery before the window is worth its stage.
const MIN_PAIRS_PER_ROW: f64 = 32.0;

/// A test without the guards that read only the `outer` columns, on itself or on a side.
fn unguarded(test: &Scalar, outer: &BTreeSet<Id>) -> Scalar {
    match (&test.node, test.arguments()) {
        (Node::Call(Function::Case, _), [guard, value, otherwise])
            if otherwise.as_literal() == Some(None) && reads_only(guard, outer) =>
        {
            unguarded(value, outer)
        }
        (&Node::Call(Function::Compare(comparison), _), [a, b]) if comparison != Comparison::Same => {
            unguarded(a, outer).compare(comparison, unguarded(b, outer))
        }
        _ => test.clone(),
    }
}

fn number(value: impl ToString) -> Scalar {
    Scalar::literal(Type::BigInt, value)
}

/// A position plus an `amount`, or the last position that way.
fn moved(position: &Scalar, amount: i128) -> Scalar {
    let sum = Scalar::call(Function::Arithmetic(Arithmetic::Add), vec![position.clone(), number(amount)], Type::BigInt);
    sum.or_null().or_else(number(if amount < 0 { i64::MIN } else { i64::MAX }).only_if(position.is_null().not()))
}

impl Rel {
    /// Rewrites each such join of a view whose tests have been pushed down.
    #[recursive]
    pub(super) fn narrow_bands(&mut self, planner: &JoinPlanner, ids: &mut Ids) {
        self.inputs_mut().into_iter().for_each(|input| input.narrow_bands(planner, ids));
        let Self::Join { left, right, kind: JoinKind::Mark(_), keys, tests, .. } = self else { return };
        let bare = Vec::from_iter(tests.iter().map(|test| unguarded(test, &left.ids())));
        let is_plain = |band: &Band| band.keys.is_empty() && band.unlike.is_none();
        let Some(band) = Band::of(&bare, &right.ids(), &left.ids()).filter(is_plain) else { return };
        let ([own, asked], partition) = (band.positions(), Vec::from_iter(keys.iter().map(|key| key.1.clone())));
        let stretch = band.ends[0].zip(band.ends[1]).map(|(low, high)| {
            let width = number((high - low).max(2));
            Scalar::call(Function::Arithmetic(Arithmetic::Divide), vec![own.clone(), width], Type::BigInt)
        });
        let pays = |matches: f64| {
            planner.estimate_rows(left, ids) * matches > MIN_PAIRS_PER_ROW * planner.estimate_rows(right, ids)
        };
        let matches = rows_per_key(right, partition.iter().cloned().chain(stretch).collect(), planner.statistics);
        if planner.broadcasts != Broadcasts::Always && !matches.is_some_and(pays) {
            return;
        }

        // A band without a start is read from its end.
        let (descending, sign, [start, end], farthest, comparison) = match band.ends {
            [None, high] => (true, -1, [high, None], Function::Least, Comparison::AtLeast),
            ends => (false, 1, ends, Function::Greatest, Comparison::AtMost),
        };
        let (start, before) = (start.expect("a band has an end"), ids.var(Type::BigInt));
        let over = Window::rank(
            Ranking::RowNumber,
            partition,
            vec![Sort { key: own.clone(), descending, nulls_first: false }],
        );
        let lag = Window { function: WindowFunction::Lag(1), arguments: vec![own.clone()], ..over };
        let reached = end.map_or(number(if descending { i64::MAX } else { i64::MIN }), |end| moved(own, -end));
        let first = Scalar::call(farthest, vec![moved(&before.into(), sign - start), reached], Type::BigInt);
        let range = [first, moved(own, -start)].map(|end| ids.define(end));
        // They stay for their guards and their errors, in a form that makes no range.
        tests.iter_mut().for_each(|test| *test = Scalar::test(Function::IsTrue, vec![test.clone()]));
        tests.push(Scalar::from(range[0].0).compare(comparison, asked.clone()));
        tests.push(asked.clone().compare(comparison, range[1].0.into()));
        let rows = std::mem::replace(&mut **right, Self::unit());
        **right = rows.filter(band.filters.clone()).windows(vec![(before, lag)]).extend(range.into());
    }
}
