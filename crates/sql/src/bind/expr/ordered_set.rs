//! `percentile_cont`, `percentile_disc` and `mode`, which take their values from `WITHIN GROUP (ORDER BY ...)`.
//!
//! Each is an expression over a [`Fold::Pick`] or two. A view has the engine keep each group's values in order. In a read,
//! a pick is computed like `string_agg`, by a window over its whole group, which hands the result to one of the group's rows.

use seamline_core::plan::Pick;
use seamline_core::{Result, SqlState};
use sqlparser::ast::OrderByExpr;

use super::aggregate::ARGUMENTS;
use super::array::array_of;
use super::call::Call;
use super::coerce::Value;
use super::signature::undefined;

use crate::bind::Binder;
use crate::error::unsupported;
use crate::rel::{Aggregate, Sort};
use crate::scalar::{Fold, Function, Math, Scalar};
use crate::value::Type;

pub fn is_ordered_set(name: &str) -> bool {
    matches!(name, "percentile_cont" | "percentile_disc" | "mode")
}

/// The values of a group that are picked from, and their order.
struct Sorted {
    value: Scalar,
    order: Sort,
}

impl Binder<'_> {
    pub(in crate::bind) fn ordered_set(&mut self, call: &Call, within_group: &[OrderByExpr]) -> Result<Scalar> {
        let name = call.name.as_str();
        let ([item], false, []) = (within_group, call.distinct, call.order) else {
            let message =
                format!("{name} is an ordered-set aggregate: it takes WITHIN GROUP (ORDER BY one expression)");
            return Err(SqlState::WRONG_KIND.error(message));
        };
        let fractions = self.within(ARGUMENTS, |binder| binder.exprs(call.arguments.iter().copied()))?;
        let sorted = self.of_own_rows("aggregate functions", |binder| {
            binder.within(ARGUMENTS, |binder| binder.sorted(call, item))
        })?;
        match (name, &fractions[..]) {
            ("mode", []) => Ok(self.pick(Pick::Mode, &sorted)),
            ("percentile_cont" | "percentile_disc", [fractions]) => self.percentiles(name, fractions, &sorted),
            _ => Err(undefined(name, &fractions)),
        }
    }

    fn sorted(&mut self, call: &Call, item: &OrderByExpr) -> Result<Sorted> {
        let value = self.expr(&item.expr)?;
        let mut value = match value.ty() {
            _ if call.name != "percentile_cont" => value.settle(),
            Some(Type::Interval | Type::Time) => value.settle().cast(Type::Interval),
            _ => self.argument(&call.name, &value, Type::Double)?,
        };
        if let Some(filter) = call.filter {
            value = value.only_if(self.condition(filter, "FILTER")?);
        }
        Ok(Sorted { order: self.sorted_by(value.clone(), item)?, value: value.clone().cast(value.ty.unbounded()) })
    }

    /// The percentile at one fraction, or an array of those at an array of fractions.
    fn percentiles(&mut self, name: &str, fractions: &Value, sorted: &Sorted) -> Result<Scalar> {
        let is_array = fractions.ty().and_then(Type::element).is_some();
        let fractions = self.argument(name, fractions, if is_array { Type::Double.array()? } else { Type::Double })?;
        let text =
            fractions.as_literal().ok_or_else(|| unsupported(format!("{name} of a fraction that is no constant")))?;
        if !is_array {
            return self.percentile(name, text, sorted);
        }
        let (element, none) = (sorted.value.ty, Scalar::null(sorted.value.ty.array()?));
        let Some(text) = text else { return Ok(none.only_if(self.count_sorted(sorted).is_null())) };
        let items = fractions.ty.items(text)?;
        let each = items.iter().map(|fraction| self.percentile(name, fraction.as_deref(), sorted));
        let array = array_of(each.collect::<Result<_>>()?, element)?;
        Ok(self.pick(Pick::Percentile(0), sorted).is_null().choose(none, array))
    }

    fn percentile(&mut self, name: &str, fraction: Option<&str>, sorted: &Sorted) -> Result<Scalar> {
        let ty = sorted.value.ty;
        // It still makes its query an aggregate one.
        let Some(text) = fraction else {
            return Ok(self.pick(Pick::Percentile(0), sorted).only_if(Scalar::boolean(false)));
        };
        let fraction =
            text.parse::<f64>().ok().filter(|fraction| (0.0..=1.0).contains(fraction)).ok_or_else(|| {
                SqlState::OUT_OF_RANGE.error(format!("percentile value {text} is not between 0 and 1"))
            })?;
        if name == "percentile_disc" {
            return Ok(self.pick(Pick::Percentile(fraction.to_bits()), sorted));
        }
        let [below, above] = [Pick::Below, Pick::Above].map(|pick| self.pick(pick(fraction.to_bits()), sorted));
        let (fraction, count) = (Scalar::literal(Type::Double, text), self.count_sorted(sorted));
        let share = self.substitute("a * (b - 1) - floor(a * (b - 1))", vec![fraction, count])?;
        match ty {
            Type::Interval => {
                self.substitute("CASE WHEN c = 0 THEN a ELSE (b - a) * c + a END", vec![below, above, share])
            }
            _ => Ok(Scalar::call(Function::Math(Math::Interpolate), vec![below, above, share], ty)),
        }
    }

    fn pick(&mut self, pick: Pick, Sorted { value, order }: &Sorted) -> Scalar {
        // A view needn't store keys beside values that sort as those do. But equal values that look different always ascend,
        // and count together for the mode.
        let is_own_order = self.in_view
            && value.ty.is_ordered()
            && value.ty != Type::Char
            && (!order.descending && pick != Pick::Mode || value.clone().key() == *value);
        let ordered = |aggregate: Aggregate| {
            let key = if is_own_order { &aggregate.arguments[0] } else { &order.key }.clone();
            self.aggregate_column(Aggregate { order: vec![Sort { key, ..*order }], ..aggregate })
        };
        Aggregate::extreme(Fold::Pick(pick), value.clone(), ordered)
    }

    fn count_sorted(&mut self, sorted: &Sorted) -> Scalar {
        self.aggregate_column(Aggregate::of(Fold::Count, vec![sorted.value.clone()]))
    }
}
