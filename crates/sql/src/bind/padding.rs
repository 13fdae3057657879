//! Parameters of type `character`, which Seamline lacks and takes as `text`.
//!
//! PostgreSQL ignores the trailing spaces of a `varchar` or a literal that is compared with a `character`. The binder doesn't
//! track which expressions would have that type. So in a statement with such a parameter, any comparison of those with a `text`
//! fails on a value whose spaces could decide it.

use super::Binder;
use super::expr::Value;
use crate::scalar::{Arrays, Comparison, Function, Node, Scalar, Strings};
use crate::value::Type;

fn text(value: &str) -> Scalar {
    Scalar::literal(Type::Text, value)
}

fn trimmed(value: &Scalar) -> Scalar {
    let trim = Function::Strings(Strings::Trim { start: false, end: true });
    Scalar::call(trim, vec![value.clone().cast(Type::Text), text(" ")], Type::Text)
}

fn is_like(value: &Scalar, pattern: &str) -> Scalar {
    Scalar::test(Function::Strings(Strings::Like), vec![value.clone().cast(Type::Text), text(pattern)])
}

/// The same value, made to fail where both `conditions` hold.
fn refused_if(conditions: [Scalar; 2], value: Scalar) -> Scalar {
    let what = text("comparing a value that ends in a space with a parameter of type character is not supported");
    let failure = Scalar::call(Function::Required, vec![Scalar::null(value.ty), what], value.ty);
    let refusal = failure.unsupported_on_error("send the parameter as varchar");
    Scalar::test(Function::And, conditions.into()).choose(refusal, value)
}

impl Binder<'_> {
    /// The two sides of a comparison, of which one may be the array of an `ANY`.
    pub(super) fn guard_padding(&self, left: Value, right: Value) -> (Value, Value) {
        match self.characters.is_empty() {
            true => (left, right),
            false => (self.guard_side(left.clone(), &right), self.guard_side(right, &left)),
        }
    }

    fn guard_side(&self, side: Value, other: &Value) -> Value {
        let is_varchar = |ty: Type| matches!(ty.element().unwrap_or(ty), Type::Varchar(_));
        let other = match other {
            Value::Typed(other)
                if [Type::Text, Type::TEXTS].contains(&other.ty) && side.ty().is_none_or(is_varchar) =>
            {
                other
            }
            _ => return side,
        };
        let side = side.settle();
        let conditions = if side.ty.element().is_some() {
            [is_like(&side, "% \"%"), Scalar::boolean(true)]
        } else if other.ty == Type::Text && self.chooses_character(other) {
            let differ = side.clone().cast(Type::Text).compare(Comparison::NotEqual, other.clone());
            [differ, trimmed(&side).compare(Comparison::Equal, trimmed(other))]
        } else {
            let equals = |parameter: &Scalar| match parameter.ty {
                Type::Text => trimmed(&side).compare(Comparison::Equal, parameter.clone()),
                _ => {
                    let one = Scalar::call(Function::Arrays(Arrays::Make), vec![trimmed(&side)], Type::TEXTS);
                    Scalar::test(Function::Arrays(Arrays::Overlaps), vec![one, parameter.clone()])
                }
            };
            [is_like(&side, "% "), Scalar::test(Function::Or, self.characters.iter().map(equals).collect())]
        };
        refused_if(conditions, side).into()
    }

    /// Whether it is a choice of which one result is such a parameter, so that the others are converted to `character` too.
    fn chooses_character(&self, value: &Scalar) -> bool {
        use Function::{Case, Coalesce, Greatest, Least};
        matches!(value.node, Node::Call(Case | Coalesce | Greatest | Least, _))
            && value.arguments().iter().any(|it| self.characters.contains(it) || self.chooses_character(it))
    }
}
