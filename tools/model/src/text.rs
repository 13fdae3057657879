//! Long keys. The model knows only integers, so a text stands for one, and sorts as that does.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, StringArray};
use seamline_core::plan::{Aggregate, Plan};

use crate::{Op, Value};

/// Each value as a text: `prefix` letters that all have in common, 20 digits, and for two values in three a longer tail.
pub fn texts_of(values: impl IntoIterator<Item = Value>, prefix: usize) -> ArrayRef {
    let text = |value: i64| {
        let tail = if value % 3 == 0 { 0 } else { prefix + 300 };
        format!("{}{:020}{}", "x".repeat(prefix), (value ^ i64::MIN) as u64, "x".repeat(tail))
    };
    Arc::new(StringArray::from_iter(values.into_iter().map(|value| value.map(text))))
}

/// The values that [`texts_of`] was given.
pub(crate) fn integers_of(texts: &StringArray) -> ArrayRef {
    let value = |text: &str| Some(text.trim_matches('x').parse::<u64>().ok()? as i64 ^ i64::MIN);
    Arc::new(Int64Array::from_iter(texts.iter().map(|text| value(text?))))
}

/// Has each operator of a plan work on texts with this `prefix`, unless it needs numbers. The plan's rows stay the same.
pub fn with_long_keys(plan: &mut Plan, prefix: usize) {
    plan.inputs_mut().into_iter().for_each(|input| with_long_keys(input, prefix));
    let takes_texts = match plan {
        Plan::Join { .. } | Plan::TopN { .. } | Plan::Window { reach: None, .. } => true,
        Plan::Aggregate { aggregates, .. } => !aggregates.iter().any(|it| matches!(it, Aggregate::Sum(_))),
        _ => false,
    };
    if takes_texts {
        plan.inputs_mut().into_iter().for_each(|input| convert(input, Op::Text(prefix)));
        convert(plan, Op::Integer);
    }
}

/// Applies `op` to each column.
fn convert(plan: &mut Plan, op: Op) {
    let columns = (0..plan.width()).map(|column| op.of(&[column])).collect();
    *plan = Plan::Project(Box::new(std::mem::replace(plan, Plan::Unit)), columns);
}
