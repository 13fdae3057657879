//! Numeric expressions in machine integers, with a scale for each row.
//!
//! This is only ever a shortcut. It gives up on a whole batch at the first value that is too large, and at any error, and
//! [the general way](super::numerics) then starts afresh. So it decides no row's fate.

use arrow::array::ArrayRef;
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::LargeBinaryType;
use recursive::recursive;
use seamline_core::Result;
use seamline_core::cancel::checkpoint;

use super::{Arithmetic, Function, Math, Node, Scalar};
use crate::value::rows::{Input, Output, reader, write_bytes};
use crate::value::{Numeric, Rounding, SmallNumeric, Type};

/// A value for each row, or NULL.
pub(super) type SmallNumerics = Vec<Option<SmallNumeric>>;

/// The most levels of an expression that are tried. Each level of the general way may try again, so this bounds the waste.
const MAX_DEPTH: usize = 12;

impl Scalar {
    /// The values of a numeric expression, if it is of a form that this handles, and all are small. A constant has just one.
    pub(super) fn small_numerics(&self, columns: &[ArrayRef], rows: usize) -> Option<SmallNumerics> {
        let all = || BooleanBuffer::new_set(if self.columns().is_empty() { 1 } else { rows });
        self.has_small_form(MAX_DEPTH).then(|| self.small_where(&all(), columns))?
    }

    fn has_small_form(&self, depth: usize) -> bool {
        use Arithmetic::{Add, Multiply, Remainder, Subtract};
        let Node::Call(function, arguments) = &self.node else { return true };
        // Any other argument is evaluated twice if this gives up, so it must not try in turn.
        let fits =
            |it: &Self| if it.ty == Type::Numeric { it.has_small_form(depth - 1) } else { !it.computes_numerics() };
        let is_handled = match function {
            Function::Arithmetic(Add | Subtract | Multiply | Remainder) | Function::Coalesce | Function::Case => true,
            Function::Cast => {
                matches!(arguments[0].ty, Type::Text | Type::Double) || arguments[0].ty.digits().is_some()
            }
            _ if let Some((operands, ..)) = self.as_rounding() => return depth > 0 && operands.iter().all(fits),
            _ => false,
        };
        is_handled && depth > 0 && arguments.iter().all(fits)
    }

    /// If it rounds to a constant number of places: the value, or the two sides of its quotient; those places; and which way.
    fn as_rounding(&self) -> Option<(&[Self], u8, Rounding)> {
        let Node::Call(Function::Math(Math::Round(rounding)), arguments) = &self.node else { return None };
        let is_quotient = matches!(arguments[0].node, Node::Call(Function::Arithmetic(Arithmetic::Divide), _));
        let operands = if is_quotient { arguments[0].arguments() } else { &arguments[..1] };
        let places = arguments.get(1)?.as_literal()??.parse().ok()?;
        operands.iter().all(|it| it.ty == Type::Numeric).then_some((operands, places, *rounding))
    }

    #[recursive]
    fn computes_numerics(&self) -> bool {
        self.ty == Type::Numeric && !self.arguments().is_empty() || self.arguments().iter().any(Self::computes_numerics)
    }

    /// Only the rows in `mask` matter.
    fn small_where(&self, mask: &BooleanBuffer, columns: &[ArrayRef]) -> Option<SmallNumerics> {
        checkpoint(mask.len());
        let Node::Call(function, arguments) = &self.node else { return self.read_small(mask, columns) };
        let first = || arguments[0].small_where(mask, columns);
        match function {
            Function::Arithmetic(operation) => {
                let (a, b) = (first()?, arguments[1].small_where(mask, columns)?);
                match operation {
                    Arithmetic::Add => combine(a, &b, SmallNumeric::checked_add),
                    Arithmetic::Subtract => combine(a, &b, SmallNumeric::checked_sub),
                    Arithmetic::Remainder => combine(a, &b, SmallNumeric::checked_rem),
                    _ => combine(a, &b, SmallNumeric::checked_mul),
                }
            }
            Function::Math(_) => {
                let (operands, places, rounding) = self.as_rounding()?;
                let round = |number| SmallNumeric::rounded(number, places, rounding);
                let values = operands[0].small_where(mask, columns)?;
                match operands.get(1) {
                    Some(by) => combine(values, &by.small_where(mask, columns)?, |a, b| round(a.checked_div(b)?)),
                    None => combine(values.clone(), &values, |value, _| round(value.widened())),
                }
            }
            Function::Coalesce => arguments[1..].iter().try_fold(first()?, |mut values, next| {
                let open = mask & &BooleanBuffer::collect_bool(mask.len(), |row| values[row].is_none());
                next.fill_small(&open, columns, &mut values).map(|()| values)
            }),
            Function::Case => {
                let (branches, [otherwise]) = arguments.as_chunks() else { unreachable!("a CASE ends with its ELSE") };
                let (mut values, mut open) = (vec![None; mask.len()], mask.clone());
                for [when, then] in branches {
                    let taken = when.true_where(&open, columns).ok()?;
                    then.fill_small(&taken, columns, &mut values)?;
                    open = &open & &!&taken;
                }
                otherwise.fill_small(&open, columns, &mut values).map(|()| values)
            }
            _ => arguments[0].read_small(mask, columns),
        }
    }

    /// Sets the `values` of the rows in `mask` to its own.
    fn fill_small(&self, mask: &BooleanBuffer, columns: &[ArrayRef], values: &mut SmallNumerics) -> Option<()> {
        if mask.count_set_bits() > 0 {
            let own = self.small_where(mask, columns)?;
            mask.set_indices().for_each(|row| values[row] = own[row]);
        }
        Some(())
    }

    /// Evaluates it in the ordinary way, and casts its values, which are numbers or texts.
    fn read_small(&self, mask: &BooleanBuffer, columns: &[ArrayRef]) -> Option<SmallNumerics> {
        fn each<'a, T: Input<'a>>(
            array: &'a ArrayRef,
            cast: impl Fn(T) -> Option<SmallNumeric>,
        ) -> Option<SmallNumerics> {
            let (read, mut all_fit) = (reader(array), true);
            let mut cast = |value| {
                cast(value).or_else(|| {
                    all_fit = false;
                    None
                })
            };
            let values = (0..array.len()).map(|row| read(row).and_then(&mut cast)).collect();
            all_fit.then_some(values)
        }
        let array = &self.run_where(mask, columns).ok()?;
        let values = match self.ty {
            Type::SmallInt => each(array, |value: i16| SmallNumeric::new(value, 0)),
            Type::Int => each(array, |value: i32| SmallNumeric::new(value, 0)),
            Type::BigInt => each(array, |value: i64| SmallNumeric::new(value, 0)),
            Type::Decimal { scale, .. } => each(array, |value: i128| SmallNumeric::new(value, scale)),
            Type::Numeric => each(array, Numeric::decode_small),
            Type::Double => each(array, |value| SmallNumeric::from_float(value, f64::DIGITS)),
            Type::Text => each(array, SmallNumeric::parse),
            _ => None,
        }?;
        Some(if let [constant] = values[..] { vec![constant; mask.len()] } else { values })
    }
}

/// A column of the type `numeric`.
pub(super) fn to_column(values: SmallNumerics) -> Result<ArrayRef> {
    write_bytes::<LargeBinaryType, _>(values.into_iter().map(Ok), |value, out| {
        Numeric::encode_small(value, out);
        Ok(())
    })
}

/// A column of a type with [`Type::digits`], if all `values` fit it once they are rounded, and are still small.
pub(super) fn to_scaled(values: SmallNumerics, to: Type) -> Option<ArrayRef> {
    fn collect<T: TryFrom<i128> + Output>(values: SmallNumerics, to: Type) -> Option<ArrayRef> {
        let (precision, scale) = to.digits()?;
        let bound = 10u128.pow(precision.into());
        let scaled = |value: SmallNumeric| {
            let (digits, _) = SmallNumeric::rounded(value.widened(), scale, Rounding::Nearest)?.widened();
            T::try_from(digits).ok().filter(|_| digits.unsigned_abs() < bound)
        };
        let checked = |value| scaled(value).ok_or_else(|| to.overflow());
        T::collect(to, values.into_iter().map(|value| value.map(checked).transpose())).ok()
    }
    match to {
        Type::SmallInt => collect::<i16>(values, to),
        Type::Int => collect::<i32>(values, to),
        Type::BigInt => collect::<i64>(values, to),
        _ => collect::<i128>(values, to),
    }
}

fn combine(
    mut values: SmallNumerics,
    others: &SmallNumerics,
    operation: impl Fn(SmallNumeric, SmallNumeric) -> Option<SmallNumeric>,
) -> Option<SmallNumerics> {
    for (value, other) in values.iter_mut().zip(others) {
        *value = if let (Some(a), Some(b)) = (*value, *other) { Some(operation(a, b)?) } else { None };
    }
    Some(values)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scalar::cast::cast;
    use crate::value::rows::Rows;

    #[test]
    fn a_small_numeric_is_cast_as_its_stored_form_is() {
        let texts = "0 0.00 0.5 -0.5 0.49 2.5 -2.5 9.995 -9.994 99.95 32767.4 32767.5 -32768.49 -32768.5 2147483647.5 \
            -2147483648 999999999999999999 0.0000000000000005";
        let decimals =
            [(3, 2), (3, 1), (1, 0), (18, 0), (38, 2), (38, 18), (38, 20)].map(|(p, s)| Type::inferred(p, s));
        let mut shortcuts = 0;
        for text in texts.split(' ') {
            let values = vec![SmallNumeric::parse(text), None];
            let stored = Type::Numeric.parse([Some(text), None]).unwrap();
            assert_eq!(&to_column(values.clone()).unwrap(), &stored, "{text}");
            for to in [Type::SmallInt, Type::Int, Type::BigInt].into_iter().chain(decimals) {
                let Some(scaled) = to_scaled(values.clone(), to) else { continue };
                assert_eq!(Ok(scaled), cast(Type::Numeric, Rows(std::slice::from_ref(&stored), to)), "{text} as {to}");
                shortcuts += 1;
            }
        }
        assert!(shortcuts > 100, "{shortcuts}");
    }
}
