//! A correlated aggregate over a band, such as a count of the hour before each row, as a window function.
//!
//! A [range join](super::range_join) forms a pair for each row of each band. A window passes over the rows once, however wide
//! the bands are. So the subquery's rows and the *questions*, which are the outer query's distinct values, are put in one order.
//! Each question then has its band as its frame, in which the other questions count for nothing.
//!
//! A change makes a window compute its neighbours again, be they questions or not. So this pays only if there are about as many
//! questions as rows.

use std::collections::BTreeSet;

use seamline_core::RelationId;
use seamline_core::plan::Ranking;

use super::keys::reads_only;
use super::{Aggregate, JoinPlanner, Rel, Sort, Source, Window, keep};
use crate::scalar::{
    Arithmetic, Calendar, Comparison, Fold, Frame, Function, Id, Ids, Node, Scalar, Unit, Var, WindowFunction,
};
use crate::value::rows::reader;
use crate::value::{Interval, Type};

/// The most rows for each question with which a window is chosen.
const MAX_ROWS_PER_QUESTION: f64 = 8.0;

/// What a subquery's tests ask of its rows. Each pair has the subquery's value, and then the outer query's.
#[derive(Default)]
struct Band {
    keys: Vec<[Scalar; 2]>,
    /// Tests of the subquery's rows alone.
    filters: Vec<Scalar>,
    /// The [positions](Scalar::position) that are compared.
    positions: Option<[Scalar; 2]>,
    /// The least and the most by which a row's position may exceed a question's.
    ends: [Option<i128>; 2],
    /// The compared values that can fail, as by overflow.
    fallible: [Vec<Scalar>; 2],
}

/// An integer or a time as a position that can't fail, and a constant that is added to that.
fn as_offset(value: &Scalar) -> Option<(Scalar, i128)> {
    let is_time = |ty| matches!(ty, Type::Date | Type::Timestamp | Type::TimestampTz);
    (value.ty.is_integer() || is_time(value.ty)).then_some(())?;
    let (sign, base, amount) = match (&value.node, value.arguments()) {
        (Node::Call(Function::Arithmetic(Arithmetic::Add) | Function::Calendar(Calendar::Add), _), [base, amount]) => {
            (1, base, amount)
        }
        (
            Node::Call(Function::Arithmetic(Arithmetic::Subtract) | Function::Calendar(Calendar::Subtract), _),
            [base, amount],
        ) => (-1, base, amount),
        (Node::Call(Function::Cast, _), [from])
            if value.is_lossless_cast() || is_time(from.ty) && value.ty != Type::Date =>
        {
            return as_offset(from);
        }
        _ => return value.position().filter(|it| !it.can_fail()).map(|position| (position, 0)),
    };
    let text = amount.as_literal()??;
    let amount = match (base.ty, amount.ty) {
        (_, Type::Interval) => reader::<Interval>(&amount.constant().ok()?)(0).filter(|it| it.months == 0)?,
        (Type::Date, _) => Interval { months: 0, days: text.parse().ok()?, micros: 0 },
        _ => Interval { months: 0, days: 0, micros: text.parse().ok()? },
    };
    as_offset(base).map(|(position, offset)| (position, offset + sign * amount.span()))
}

impl Band {
    fn of(tests: &[Scalar], own: &BTreeSet<Id>, outer: &BTreeSet<Id>) -> Option<Self> {
        let mut band = Self::default();
        for test in tests {
            let Node::Call(Function::Compare(comparison), sides) = &test.node else { return None };
            let is_of = |side: &Scalar, ids| reads_only(side, ids) && !side.columns().is_empty();
            let (sides, comparison) =
                [([&sides[0], &sides[1]], *comparison), ([&sides[1], &sides[0]], comparison.flip())]
                    .into_iter()
                    .find(|([a, b], _)| is_of(a, own) && is_of(b, outer))?;
            match comparison {
                Comparison::NotEqual => return None,
                Comparison::Equal | Comparison::Same => {
                    (!test.can_fail()).then_some(())?;
                    band.filters.extend((comparison == Comparison::Equal).then(|| sides[0].is_null().not()));
                    band.keys.push(sides.map(Scalar::clone));
                }
                _ => band.narrow(sides, comparison)?,
            }
        }
        band.filters.push(band.positions.as_ref()?[0].is_null().not());
        Some(band)
    }

    /// Adds an inequality, if it compares the same two values as those before it.
    fn narrow(&mut self, sides: [&Scalar; 2], comparison: Comparison) -> Option<()> {
        let ((own, own_offset), (outer, offset)) = (as_offset(sides[0])?, as_offset(sides[1])?);
        let (positions, offset) = ([own, outer], offset - own_offset);
        (*self.positions.get_or_insert(positions.clone()) == positions && offset.abs() < 1 << 62).then_some(())?;
        let [low, high] = &mut self.ends;
        match comparison {
            Comparison::AtLeast | Comparison::Greater => {
                *low = (*low).max(Some(offset + i128::from(comparison == Comparison::Greater)))
            }
            _ => *high = high.iter().copied().chain([offset - i128::from(comparison == Comparison::Less)]).min(),
        }
        for (fallible, side) in self.fallible.iter_mut().zip(sides) {
            fallible.extend(side.can_fail().then(|| side.clone()));
        }
        Some(())
    }

    /// The position of a row of one side, which raises the errors that the tests would.
    fn position(&self, side: usize) -> Scalar {
        let position = self.positions.as_ref().expect("a band has an inequality")[side].clone();
        self.fallible[side].iter().fold(position, |position, value| position.only_if(value.is_null().not()))
    }

    /// A window with this band as its frame, as yet without its function.
    fn window(&self, keys: &[Var], position: Var) -> Window {
        let end = |offset: i128| {
            let terms = [position.into(), Scalar::literal(Type::BigInt, offset)];
            let terms = terms.map(|term: Scalar| term.cast(Type::inferred(20, 0)));
            Scalar::call(Function::Arithmetic(Arithmetic::Add), terms.into(), Type::inferred(20, 0))
        };
        // A question without a position must have no row in its frame, even if one end of that is unbounded.
        let (descending, nulls_first) = (false, self.ends[0].is_none());
        let partition = keys.iter().map(|&key| key.into()).collect();
        let order = vec![Sort { key: position.into(), descending, nulls_first }];
        let [start, last] = self.ends.map(|offset| offset.map(|_| 0));
        Window {
            frame: Frame::new(Unit::Values { descending, nulls_first }, start, last),
            ends: [None, self.ends[0], self.ends[1]].map(|offset| end(offset.unwrap_or(0))).into(),
            ..Window::rank(Ranking::RowNumber, partition, order)
        }
    }
}

/// Window functions of values that the subquery's rows have, and the questions lack.
struct Functions<'a> {
    over: Window,
    operands: Vec<(Var, Scalar)>,
    windows: Vec<(Var, Window)>,
    ids: &'a mut Ids,
}

impl Functions<'_> {
    fn add(&mut self, function: WindowFunction, operand: Scalar, ty: Type) -> Scalar {
        if self.operands.iter().all(|known| known.1 != operand) {
            self.operands.push(self.ids.define(operand.clone()));
        }
        let operand = self.operands.iter().find(|known| known.1 == operand).expect("just added").0;
        let window = Window { function, arguments: vec![operand.into()], ..self.over.clone() };
        if self.windows.iter().all(|known| known.1 != window) {
            self.windows.push((self.ids.var(ty), window.clone()));
        }
        self.windows.iter().find(|known| known.1 == window).expect("just added").0.into()
    }

    /// The result of an aggregate, whose operand reads these `columns`. That is computed for all rows, but may fail only for those
    /// in a band. So a question is handed the first such row of its band, and computes the operand again.
    fn aggregate(&mut self, call: &Aggregate, columns: &[Var]) -> Scalar {
        let operand = call.arguments.first().cloned().unwrap_or(Scalar::boolean(true));
        let function = WindowFunction::of_fold(call.function, call.distinct);
        let result = self.add(function, operand.clone().or_null(), call.ty());
        if !operand.can_fail() {
            return result;
        }
        let mut of_failed = |value: Scalar| {
            let ty = value.ty;
            self.add(WindowFunction::NthNotNull(1), value.only_if(operand.fails()), ty)
        };
        let has_failed = of_failed(Scalar::boolean(true));
        let failed_row = columns.iter().filter(|var| operand.columns().contains(&var.id)).map(|&var| {
            let filled = Scalar::from(var).or_else(Scalar::literal(var.ty, var.ty.sample()));
            (var, of_failed(filled).only_if(of_failed(Scalar::from(var).is_null().not())))
        });
        let mut again = operand.clone();
        again.inline(&Vec::from_iter(failed_row));
        has_failed.choose(result.clone().only_if(again.is_null()), result)
    }
}

impl Rel {
    /// This aggregate for each row of `questions`, beside that row, if it is one of a band and a window pays.
    pub(super) fn aggregate_bands(&self, questions: &Self, planner: &JoinPlanner, ids: &mut Ids) -> Option<Self> {
        let Self::Aggregate { input, keys: constants, aggregates } = self else { return None };
        let is_simple = |(_, call): &(Var, Aggregate)| {
            matches!(call.function, Fold::Count | Fold::Sum | Fold::Min | Fold::Max)
                && call.order.is_empty()
                && call.arguments.iter().all(|operand| reads_only(operand, &input.ids()))
        };
        (constants.iter().all(|key| key.1.as_literal().is_some()) && aggregates.iter().all(is_simple)).then_some(())?;
        let (rows, tests) = input.clone().lift(&questions.ids(), ids)?;
        let band = Band::of(&tests, &rows.ids(), &questions.ids())?;
        (rows.free().is_empty() && questions.free().is_empty() && pays(&rows, questions, planner, ids)).then_some(())?;

        let keys = Vec::from_iter(band.keys.iter().map(|[own, _]| ids.var(own.ty)));
        let (position, is_question) = (ids.var(Type::BigInt), ids.var(Type::Boolean));
        let over = band.window(&keys, position);
        let mut functions = Functions { over, operands: Vec::new(), windows: Vec::new(), ids };
        let results = aggregates.iter().map(|(var, call)| (*var, functions.aggregate(call, &rows.columns())));
        let shown = results.chain(constants.iter().cloned()).chain(keep(questions.columns())).collect();
        let mut tests = vec![is_question.into()];
        // With a key, there is no row for an empty band.
        if !constants.is_empty() {
            let count = functions.aggregate(&Aggregate::of(Fold::Count, Vec::new()), &[]);
            tests.push(count.compare(Comparison::Greater, Scalar::literal(Type::BigInt, 0)));
        }

        let Functions { operands, windows, .. } = functions;
        let absent = |(var, _): &(Var, Scalar)| (*var, Scalar::null(var.ty));
        let shared = |side: usize| {
            let keys = keys.iter().zip(&band.keys).map(|(&key, values)| (key, values[side].clone()));
            Vec::from_iter(keys.chain([(position, band.position(side)), (is_question, Scalar::boolean(side == 1))]))
        };
        let asked = keep(questions.columns());
        let of_rows = [shared(0), asked.iter().map(absent).collect(), operands.clone()].concat();
        let of_questions = [shared(1), asked, operands.iter().map(absent).collect()].concat();
        let columns = of_rows.iter().map(|column| column.0).collect();
        let branches =
            vec![rows.filter(band.filters.clone()).project(of_rows), questions.clone().project(of_questions)];
        Some(Self::Union(columns, branches).windows(windows).filter(tests).project(shown))
    }

    fn relations(&self) -> BTreeSet<RelationId> {
        match self {
            Self::Scan(Source::Relation(id, _), _) => [*id].into(),
            _ => self.inputs().into_iter().flat_map(Self::relations).collect(),
        }
    }
}

/// Whether there are enough `questions` for these `rows`. While tables are too small to tell, those of one table are taken to be.
fn pays(rows: &Rel, questions: &Rel, planner: &JoinPlanner, ids: &mut Ids) -> bool {
    match planner.statistics.is_empty() {
        true => rows.relations() == questions.relations(),
        false => planner.estimate_rows(rows, ids) <= MAX_ROWS_PER_QUESTION * planner.estimate_rows(questions, ids),
    }
}
