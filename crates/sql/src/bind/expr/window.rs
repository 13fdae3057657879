//! Window functions.

use seamline_core::plan::Ranking;
use seamline_core::{Error, Result, SqlState};
use sqlparser::ast::{
    Expr, Ident, NamedWindowDefinition, NamedWindowExpr, NullTreatment, OrderByExpr, WindowFrame, WindowFrameBound,
    WindowFrameUnits, WindowSpec, WindowType,
};

use super::aggregate::{expand, is_aggregate};
use super::call::Call;
use super::coerce::{Value, wider};
use super::folds::Folds;
use super::signature::undefined;
use crate::bind::{Binder, Clause};
use crate::error::{INVALID_FRAME_SIZE, INVALID_NTILE, WINDOWING_ERROR, refuse, unsupported};
use crate::parse::{EXCLUSIONS, fold};
use crate::rel::{Aggregate, Sort, Window};
use crate::scalar::{Comparison, Exclusion, Frame, Function, Node, Scalar, Unit, WindowFunction};
use crate::value::Type;

const CLAUSE: Clause = Clause::Grouped("a window function or definition");

pub fn is_window_function(name: &str) -> bool {
    ranking(name).is_some()
        || "percent_rank cume_dist ntile lag lead first_value last_value nth_value".split(' ').any(|own| own == name)
}

/// Only the functions that give a value of some other row take `IGNORE NULLS` or `RESPECT NULLS`.
pub fn check_null_treatment(Call { name, nulls, .. }: &Call) -> Result<()> {
    match nulls {
        Some(nulls) if !matches!(&**name, "lag" | "lead" | "first_value" | "last_value" | "nth_value") => {
            Err(SqlState::NOT_SUPPORTED.error(format!(
                "{nulls} is not supported for {name}, but only for lag, lead, first_value, last_value and nth_value. \
                 To keep NULLs out of an aggregate, use FILTER (WHERE x IS NOT NULL)"
            )))
        }
        _ => Ok(()),
    }
}

/// The items of a window's `ORDER BY`, and its frame's exclusion, which the parser has put after them.
fn order_and_exclusion(spec: &WindowSpec) -> (&[OrderByExpr], Exclusion) {
    let all = [Exclusion::NoOthers, Exclusion::CurrentRow, Exclusion::Group, Exclusion::Ties];
    match spec.order_by.split_last() {
        Some((OrderByExpr { expr: Expr::Identifier(Ident { value, quote_style: None, .. }), .. }, order))
            if let Some(index) = EXCLUSIONS.iter().position(|name| name == value) =>
        {
            (order, all[index])
        }
        _ => (&spec.order_by, Exclusion::NoOthers),
    }
}

fn ranking(name: &str) -> Option<Ranking> {
    match name {
        "row_number" => Some(Ranking::RowNumber),
        "rank" => Some(Ranking::Rank),
        "dense_rank" => Some(Ranking::DenseRank),
        _ => None,
    }
}

fn undefined_window(name: &Ident) -> Error {
    SqlState::UNDEFINED_OBJECT.error(format!("window \"{}\" does not exist", fold(name)))
}

fn has_frame(definition: &NamedWindowExpr) -> bool {
    matches!(definition, NamedWindowExpr::WindowSpec(spec) if spec.window_frame.is_some())
}

impl Binder<'_> {
    /// Brings a `WINDOW` clause into scope. Each window has a name of its own, and may copy only an earlier one.
    pub(in crate::bind) fn name_windows(&mut self, definitions: &[NamedWindowDefinition]) -> Result<()> {
        for definition @ NamedWindowDefinition(name, window) in definitions {
            let known = &mut self.scope().named_windows;
            let is_known = |name: &Ident| known.iter().any(|other| fold(&other.0) == fold(name));
            let copied = match window {
                NamedWindowExpr::WindowSpec(spec) => spec.window_name.as_ref(),
                NamedWindowExpr::NamedWindow(other) => Some(other),
            };
            if is_known(name) {
                return Err(WINDOWING_ERROR.error(format!("window \"{}\" is already defined", fold(name))));
            } else if let Some(copied) = copied.filter(|copied| !is_known(copied)) {
                return Err(undefined_window(copied));
            }
            known.push(definition.clone());
            // Even if no function uses it, its mistakes count, and its aggregates make the query a grouped one.
            self.within(CLAUSE, |binder| binder.named_window(name))?;
        }
        Ok(())
    }

    pub(in crate::bind) fn window_function(&mut self, call: &Call, over: &WindowType) -> Result<Scalar> {
        let name = call.name.as_str();
        if let Clause::Row(clause) | Clause::Grouped(clause) = self.scope().clause {
            return Err(WINDOWING_ERROR.error(format!("window functions are not allowed in {clause}")));
        }
        refuse([
            (call.distinct && !is_aggregate(name), "DISTINCT for a window function that is no aggregate"),
            (!call.order.is_empty(), "ORDER BY among a window function's arguments"),
            (call.filter.is_some() && !is_aggregate(name), "FILTER for a window function that is no aggregate"),
        ])?;
        let reads = self.scope().reads;
        let over = self.within(CLAUSE, |binder| match over {
            WindowType::WindowSpec(spec) => binder.window(spec),
            WindowType::NamedWindow(name) => binder.named_window(name),
        })?;
        // A window is a clause of the query, and no part of the expression that calls the function.
        self.scope().reads = reads;
        if is_aggregate(name) {
            let operands = self.within(CLAUSE, |binder| binder.operands(call))?;
            let mut column = |fold: Aggregate| {
                let (function, ty) = (WindowFunction::of_fold(fold.function, fold.distinct), fold.ty());
                let keys = fold.order.into_iter().filter(|_| matches!(function, WindowFunction::Distinct(_)));
                self.window_column(
                    &over,
                    function,
                    ty,
                    fold.arguments.into_iter().chain(keys.map(|it| it.key)).collect(),
                )
            };
            return expand(name, operands, Folds { distinct: call.distinct, column: &mut column });
        }
        let arguments = self.within(CLAUSE, |binder| binder.exprs(call.arguments.iter().copied()))?;
        let (function, ty) = match (name, arguments.as_slice()) {
            (_, []) if let Some(ranking) = ranking(name) => (WindowFunction::Rank(ranking), Type::BigInt),
            ("percent_rank", []) => (WindowFunction::PercentRank, Type::Double),
            ("cume_dist", []) => (WindowFunction::CumeDist, Type::Double),
            ("ntile", [buckets]) => match self.integer_argument(name, buckets)? {
                None => return Ok(Scalar::null(Type::Int)),
                Some(..=0) => return Err(INVALID_NTILE.error("argument of ntile must be greater than zero")),
                Some(buckets) => (WindowFunction::Ntile(buckets), Type::Int),
            },
            _ => return self.value_of_row(call, arguments, &over),
        };
        Ok(self.window_column(&over, function, ty, Vec::new()))
    }

    /// The value of a constant argument of type `integer`, or `None` for NULL.
    fn integer_argument(&mut self, name: &str, value: &Value) -> Result<Option<i64>> {
        let value = self.argument(name, value, Type::Int)?;
        self.count_of(value.into(), Type::Int, name)
    }

    /// The functions that give a value of some other row.
    fn value_of_row(&mut self, call: &Call, mut arguments: Vec<Value>, over: &Window) -> Result<Scalar> {
        let name = call.name.as_str();
        let count = match arguments.get(1) {
            Some(count) => self.integer_argument(name, count)?,
            None => Some(1),
        };
        let function = match (name, arguments.len(), count.unwrap_or(1)) {
            ("lag", 1..=3, rows) => WindowFunction::Lag(rows),
            ("lead", 1..=3, rows) => WindowFunction::Lag(-rows),
            ("last_value", 1, _) => WindowFunction::Last,
            ("first_value", 1, row) | ("nth_value", 2, row @ 1..) => WindowFunction::Nth(row),
            ("nth_value", 2, _) => {
                return Err(SqlState::new("22016").error("argument of nth_value must be greater than zero"));
            }
            _ => return Err(undefined(name, &arguments)),
        };
        let function =
            if call.nulls == Some(NullTreatment::IgnoreNulls) { function.ignoring_nulls() } else { function };
        arguments.drain(1..arguments.len().min(2));
        let mut values = self.unify(arguments, name)?;
        let ty = values[0].ty.unbounded();
        let (value, otherwise) = (values.remove(0).cast(ty), values.pop());
        let found = self.window_column(over, function, ty, vec![value]);
        Ok(match otherwise {
            _ if count.is_none() => Scalar::null(ty),
            None => found,
            Some(otherwise) if function.ignores_nulls() => found.or_else(otherwise.cast(ty)),
            Some(otherwise) => self
                .window_column(over, function, Type::Boolean, vec![Scalar::boolean(true)])
                .choose(found, otherwise.cast(ty)),
        })
    }

    fn window_column(&mut self, over: &Window, function: WindowFunction, ty: Type, arguments: Vec<Scalar>) -> Scalar {
        let window = Window { function, arguments, ..over.clone() };
        if let Some((known, _)) = self.scope().windows.iter().find(|known| known.1 == window) {
            return (*known).into();
        }
        let var = self.ids.var(ty);
        self.scope().windows.push((var, window));
        var.into()
    }

    fn named_window(&mut self, name: &Ident) -> Result<Window> {
        let definition =
            self.scope().named_windows.iter().find(|known| fold(&known.0) == fold(name)).map(|known| known.1.clone());
        self.deeper(|binder| match definition {
            Some(NamedWindowExpr::WindowSpec(spec)) => binder.window(&spec),
            Some(NamedWindowExpr::NamedWindow(other)) => binder.named_window(&other),
            None => Err(undefined_window(name)),
        })
    }

    /// A window, as yet without its function.
    fn window(&mut self, spec: &WindowSpec) -> Result<Window> {
        let mut window = match &spec.window_name {
            Some(name)
                if self
                    .scope()
                    .named_windows
                    .iter()
                    .any(|known| fold(&known.0) == fold(name) && has_frame(&known.1)) =>
            {
                let message = format!("cannot copy window \"{}\" because it has a frame clause", fold(name));
                return Err(WINDOWING_ERROR.error(message));
            }
            Some(name) => self.named_window(name)?,
            None => Window::rank(Ranking::RowNumber, Vec::new(), Vec::new()),
        };
        let (order, exclusion) = order_and_exclusion(spec);
        if spec.window_name.is_some() && !spec.partition_by.is_empty() || !window.order.is_empty() && !order.is_empty()
        {
            return Err(WINDOWING_ERROR.error("cannot override the PARTITION BY or ORDER BY of a window"));
        }
        for key in &spec.partition_by {
            window.partition.push(self.scalar(key)?.equality_key()?);
        }
        for item in order {
            window.order.push(self.sort(item)?);
        }
        let default = WindowFrame::default();
        (window.frame, window.ends) = self.frame(spec.window_frame.as_ref().unwrap_or(&default), &window.order)?;
        if window.frame.unit == Unit::Peers && window.order.is_empty() {
            window.frame = Frame::new(Unit::Rows, None, None);
        }
        window.frame.exclusion = exclusion;
        Ok(window)
    }

    fn frame(&mut self, frame: &WindowFrame, order: &[Sort]) -> Result<(Frame, Vec<Scalar>)> {
        use WindowFrameBound::{CurrentRow, Following, Preceding};
        let bounds = (&frame.start_bound, frame.end_bound.as_ref().unwrap_or(&CurrentRow));
        if matches!(
            bounds,
            (Following(None), _)
                | (_, Preceding(None))
                | (Following(_), CurrentRow)
                | (Following(_) | CurrentRow, Preceding(_))
        ) {
            return Err(WINDOWING_ERROR.error("a frame cannot end before it starts"));
        } else if frame.units == WindowFrameUnits::Groups && order.is_empty() {
            return Err(WINDOWING_ERROR.error("GROUPS mode requires an ORDER BY clause"));
        }
        let has_offset = |bound| matches!(bound, &Preceding(Some(_)) | &Following(Some(_)));
        if frame.units == WindowFrameUnits::Range && (has_offset(bounds.0) || has_offset(bounds.1)) {
            return self.frame_of_values([bounds.0, bounds.1], order);
        }
        let mut distance = |expr: &Expr| {
            let value = self.expr(expr)?;
            match self.count_of(value, Type::BigInt, "a frame")? {
                None if self.describing => Ok(0),
                None => Err(SqlState::new("22004").error("frame offset must not be null")),
                Some(..0) => Err(INVALID_FRAME_SIZE.error("frame offset must not be negative")),
                Some(distance) => Ok(distance.min(i32::MAX.into())),
            }
        };
        let mut end = |bound: &WindowFrameBound| match bound {
            CurrentRow => Ok(Some(0)),
            Preceding(rows) => rows.as_deref().map(|rows| Ok(-distance(rows)?)).transpose(),
            Following(rows) => rows.as_deref().map(&mut distance).transpose(),
        };
        let unit = if frame.units == WindowFrameUnits::Rows { Unit::Rows } else { Unit::Peers };
        Ok((Frame::new(unit, end(bounds.0)?, end(bounds.1)?), Vec::new()))
    }

    /// `RANGE` with an offset, and each row's value with those at the ends of its frame.
    fn frame_of_values(&mut self, bounds: [&WindowFrameBound; 2], order: &[Sort]) -> Result<(Frame, Vec<Scalar>)> {
        use WindowFrameBound::{Following, Preceding};
        let &[Sort { ref key, descending, nulls_first }] = order else {
            return Err(WINDOWING_ERROR.error("RANGE with an offset requires exactly one ORDER BY column"));
        };
        let value = if let Node::Call(Function::Key, of) = &key.node { of[0].clone() } else { key.clone() };
        // The values are widened, so that no end overflows.
        let (wide, offset_type) = match value.ty {
            ty if ty.is_integer() => (Type::inferred(19, 0), Type::BigInt),
            ty if ty.is_float() => (Type::Double, Type::Double),
            ty if ty.is_number() => (ty, Type::Numeric),
            Type::Date => (Type::Timestamp, Type::Interval),
            ty @ (Type::Timestamp | Type::TimestampTz | Type::Interval) => (ty, Type::Interval),
            ty => return Err(unsupported(format!("RANGE with an offset, for type {ty},"))),
        };
        let mut ends = vec![Value::from(value.clone().cast(wide)); 3];
        for ((bound, end), is_start) in bounds.into_iter().zip(&mut ends[1..]).zip([true, false]) {
            let (Preceding(Some(offset)) | Following(Some(offset))) = bound else { continue };
            let offset = self.expr(offset)?;
            let is_misfit = |ty: Type| wider(ty, offset_type) != Some(offset_type);
            refuse([(offset.ty().is_some_and(is_misfit), "RANGE with an offset of this type")])?;
            let offset = self.convert(offset, offset_type)?;
            refuse([(offset.as_literal().flatten().is_none(), "RANGE with an offset that is NULL or no constant")])?;
            if offset.clone().key().compare(Comparison::Less, Scalar::literal(offset_type, 0).key())
                == Scalar::boolean(true)
                || offset.as_literal() == Some(Some("NaN"))
            {
                return Err(INVALID_FRAME_SIZE.error("invalid preceding or following size in window function"));
            }
            let (operator, opposite) = if matches!(bound, Preceding(_)) == descending { ("+", "-") } else { ("-", "") };
            let is_infinite = offset.as_literal() == Some(Some("Infinity"));
            let mut moved = self.operator(operator, end.clone(), offset.into())?;
            // Opposite infinities add up to NaN. As in PostgreSQL, such an end excludes no number.
            if is_infinite {
                let infinity = |sign| Scalar::literal(offset_type, format!("{sign}Infinity"));
                let cancels =
                    value.clone().cast(offset_type).key().compare(Comparison::Equal, infinity(opposite).key());
                moved =
                    cancels.choose(infinity(if is_start == descending { "" } else { "-" }), moved.cast(offset_type));
            }
            *end = moved.into();
        }
        let [start, end] = bounds.map(|bound| (!matches!(bound, Preceding(None) | Following(None))).then_some(0));
        let ends = self.unify(ends, "RANGE")?.into_iter().map(Scalar::key).collect();
        Ok((Frame::new(Unit::Values { descending, nulls_first }, start, end), ends))
    }
}
