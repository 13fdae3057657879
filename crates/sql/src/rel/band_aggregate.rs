//! A correlated aggregate over a [band](super::band), such as a count of the hour before each row, as a window function.
//!
//! A [range join](super::range_join) forms a pair for each row of each band. A window passes over the rows once, however wide
//! the bands are. So the subquery's rows and the *questions*, which are the outer query's rows or their distinct values, are put in one order.
//! Each question then has its band as its frame, in which the other questions count for nothing.
//!
//! A test such as `b.id <> a.id` takes a second window, which has `id` as a further key. Its counts and sums are subtracted.
//!
//! A change makes a window compute its neighbours again, be they questions or not. So this pays only if there are about as many
//! questions as rows.

use std::collections::BTreeSet;

use seamline_core::RelationId;
use seamline_core::plan::Ranking;

use super::band::Band;
use super::keys::reads_only;
use super::{Aggregate, JoinPlanner, Rel, Sort, Source, Window, keep};
use crate::scalar::{Arithmetic, Comparison, Fold, Frame, Function, Ids, Scalar, Unit, Var, WindowFunction};
use crate::value::Type;

/// The most rows for each question with which a window is chosen.
const MAX_ROWS_PER_QUESTION: f64 = 8.0;

impl Band {
    /// The position of a row of one side, which raises the errors that the tests would.
    fn position(&self, side: usize) -> Scalar {
        // No row differs from a question's NULL.
        let needed = self.fallible[side].iter().chain(self.unlike.iter().map(|values| &values[side]));
        needed.fold(self.positions()[side].clone(), |position, value| position.only_if(value.is_null().not()))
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
    /// The window of the rows that a band leaves out, as they are not [unlike](Band::unlike) the question.
    left_out: Option<Window>,
    operands: Vec<(Var, Scalar)>,
    windows: Vec<(Var, Window)>,
    ids: &'a mut Ids,
}

impl Functions<'_> {
    fn add(&mut self, function: WindowFunction, operand: Scalar, ty: Type) -> Scalar {
        let all = self.add_over(self.over.clone(), function, operand.clone(), ty);
        let Some(left_out) = self.left_out.clone() else { return all };
        let zero = |ty| Scalar::literal(ty, 0);
        let left_out = self.add_over(left_out, function, operand.clone(), ty).or_else(zero(ty));
        let (rest, count) = (
            Scalar::call(Function::Arithmetic(Arithmetic::Subtract), vec![all, left_out], ty),
            WindowFunction::Fold(Fold::Count),
        );
        match function == count {
            true => rest,
            false => {
                rest.only_if(self.add(count, operand, Type::BigInt).compare(Comparison::Greater, zero(Type::BigInt)))
            }
        }
    }

    fn add_over(&mut self, over: Window, function: WindowFunction, operand: Scalar, ty: Type) -> Scalar {
        if self.operands.iter().all(|known| known.1 != operand) {
            self.operands.push(self.ids.define(operand.clone()));
        }
        let operand = self.operands.iter().find(|known| known.1 == operand).expect("just added").0;
        let window = Window { function, arguments: vec![operand.into()], ..over };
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

impl Aggregate {
    /// Whether its result for some rows is the difference of two others. A sum of floats or of any scale is no plain number.
    fn can_be_subtracted(&self) -> bool {
        matches!(self.function, Fold::Count | Fold::Sum)
            && !self.distinct
            && self.ty().digits().is_some()
            && !self.arguments.iter().any(Scalar::can_fail)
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
        (band.unlike.is_none() || aggregates.iter().all(|(_, call)| call.can_be_subtracted())).then_some(())?;
        (rows.free().is_empty() && questions.free().is_empty() && pays(&rows, questions, planner, ids)).then_some(())?;

        let compared = Vec::from_iter(band.keys.iter().chain(&band.unlike));
        let keys = Vec::from_iter(compared.iter().map(|[own, _]| ids.var(own.ty)));
        let (position, is_question) = (ids.var(Type::BigInt), ids.var(Type::Boolean));
        let over = band.window(&keys[..band.keys.len()], position);
        let left_out = band.unlike.is_some().then(|| band.window(&keys, position));
        let mut functions = Functions { over, left_out, operands: Vec::new(), windows: Vec::new(), ids };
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
            let keys = keys.iter().zip(&compared).map(|(&key, values)| (key, values[side].clone()));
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

    /// The rows of `outer`, each with the results of this subquery, if that is such an aggregate. It saves a join.
    pub fn beside_bands(&self, outer: &Self, planner: &JoinPlanner, ids: &mut Ids) -> Option<Self> {
        let Self::Aggregate { input, keys, aggregates } = self else { return None };
        let is_plain =
            keys.iter().all(|key| key.1.as_literal().is_some()) && !self.is_volatile() && !outer.is_volatile();
        (is_plain && self.clone().lift(&outer.ids(), ids).is_none()).then_some(())?;
        input.clone().aggregate(Vec::new(), aggregates.clone()).aggregate_bands(outer, planner, ids)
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
        false => {
            let [rows, questions] =
                [rows, questions].map(|rel| planner.estimate_rows(&rel.clone().push(Vec::new()), ids));
            rows <= MAX_ROWS_PER_QUESTION * questions
        }
    }
}
