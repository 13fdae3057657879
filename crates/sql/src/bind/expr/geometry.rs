//! Points and polygons, where they are made just to be compared: `point(lon, lat) <@ shape::polygon`, and distances.

use seamline_core::Result;
use sqlparser::ast::{CastKind, Expr, FunctionArg};

use super::call::arguments;
use super::coerce::Value;
use super::operator::compute;
use super::row::as_call;
use super::unnest;
use crate::bind::Binder;
use crate::error::CANNOT_COERCE;
use crate::scalar::{Arithmetic, Function, Geometry, Math, Scalar};
use crate::value::Type;

/// The two arguments of a call of the function with this name.
fn pair<'e>(function: &str, expr: &'e Expr) -> Option<[&'e Expr; 2]> {
    as_call(expr).filter(|(name, _)| name == function)?.1.try_into().ok()
}

impl Binder<'_> {
    /// An operator whose left operand is `point(x, y)`, if it is one of those that are known.
    pub(super) fn of_point(&mut self, left: &Expr, symbol: &str, right: &Expr) -> Result<Option<Scalar>> {
        let Some([x, y]) = pair("point", left) else { return Ok(None) };
        Ok(Some(match (symbol, pair("point", right)) {
            ("<->", Some([other_x, other_y])) => {
                let parts = self.coordinates([x, y, other_x, other_y])?;
                let sides =
                    [0, 1].map(|axis| compute(Arithmetic::Subtract, parts[axis].clone(), parts[axis + 2].clone()));
                Scalar::call(Function::Math(Math::Hypot), sides.into(), Type::Double)
            }
            ("<@>", Some([other_x, other_y])) => {
                let places = self.coordinates([y, x, other_y, other_x])?;
                Scalar::call(Function::Geometry(Geometry::EarthMiles), places, Type::Double)
            }
            ("<@", _) if let Some(polygon) = self.polygon(right)? => {
                let operands = [self.coordinates([x, y])?, vec![polygon]].concat();
                Scalar::test(Function::Geometry(Geometry::InPolygon), operands)
            }
            _ => return Ok(None),
        }))
    }

    /// `earth_distance(ll_to_earth(latitude, longitude), ll_to_earth(...))`, if a call's arguments are those.
    pub(super) fn earth_distance(&mut self, list: &[FunctionArg]) -> Result<Option<Scalar>> {
        let [from, to] = arguments(list)?[..] else { return Ok(None) };
        let Some((from, to)) = pair("ll_to_earth", from).zip(pair("ll_to_earth", to)) else { return Ok(None) };
        let places = self.coordinates([from, to].concat())?;
        Ok(Some(Scalar::call(Function::Geometry(Geometry::EarthMetres), places, Type::Double)))
    }

    fn coordinates<'e>(&mut self, parts: impl IntoIterator<Item = &'e Expr>) -> Result<Vec<Scalar>> {
        self.exprs(parts)?.iter().map(|part| self.argument("of a point", part, Type::Double)).collect()
    }

    /// The text of a polygon, if an expression is a literal of that type or a cast to it.
    fn polygon(&mut self, expr: &Expr) -> Result<Option<Scalar>> {
        let is_polygon = |ty: &dyn ToString| ty.to_string().eq_ignore_ascii_case("polygon");
        let value = match unnest(expr) {
            Expr::TypedString(typed) if is_polygon(&typed.data_type) => {
                self.literal(&typed.value.value, typed.value.span.start)?
            }
            Expr::Cast { kind: CastKind::Cast | CastKind::DoubleColon, expr, data_type, .. }
                if is_polygon(data_type) =>
            {
                self.expr(expr)?
            }
            _ => return Ok(None),
        };
        let text = match value {
            Value::Typed(followed) if followed.ty.foreign().is_some() => followed.cast(Type::Text),
            Value::Typed(other) if !other.ty.is_text() => {
                return Err(CANNOT_COERCE.error(format!("cannot cast type {} to polygon", other.ty.unbounded())));
            }
            text => self.convert(text, Type::Text)?,
        };
        if text.as_literal().is_some() {
            let origin = Scalar::literal(Type::Double, 0);
            Scalar::test(Function::Geometry(Geometry::InPolygon), vec![origin.clone(), origin, text.clone()])
                .constant()?;
        }
        Ok(Some(text))
    }
}
