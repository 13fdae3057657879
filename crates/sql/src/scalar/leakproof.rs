//! Which expressions can exhaust a limit on memory or time. No handler turns that into a NULL, so it tells of the row that causes it.

use super::{Documents, Function, Math, Node, Scalar};
use crate::value::Type;

/// The most bytes of a constant that counts as small. A `CASE` copies one into each row that takes it, and only then.
const MAX_SMALL_LITERAL_BYTES: usize = 1024;

/// Whether a value of this type may have millions of bytes.
fn has_any_size(ty: Type) -> bool {
    ty.is_text() || ty.element().is_some() || [Type::Bytea, Type::Json, Type::Jsonb].contains(&ty)
}

impl Scalar {
    /// Whether a part of it may be far larger than the row that it is computed from, as `lpad('x', n)` may.
    pub fn may_grow(&self) -> bool {
        self.has_part(&|part| match &part.node {
            Node::Literal(text) => text.as_ref().is_some_and(|text| text.len() > MAX_SMALL_LITERAL_BYTES),
            Node::Call(Function::Math(Math::Abs | Math::Negate | Math::Round(_) | Math::Sign), _) => false,
            // A power may have a hundred thousand digits.
            Node::Call(Function::Math(_), _) if part.ty == Type::Numeric => true,
            _ => has_any_size(part.ty) && part.can_fail_itself() && !part.is_member(),
        })
    }

    /// Whether the memory and the time that this test takes are in proportion to its row, whatever that holds.
    pub fn is_leakproof(&self) -> bool {
        let is_fixed = |ty: Type| ty.data_type().is_primitive();
        let is_unbounded = |part: &Self| match &part.node {
            Node::Call(Function::Parameter(_), _) => !is_fixed(part.ty),
            _ if !part.can_fail_itself() || part.is_member() => false,
            Node::Call(Function::Cast, _) => !is_fixed(part.ty) && ![Type::Boolean, Type::Uuid].contains(&part.ty),
            Node::Call(Function::Arithmetic(_) | Function::Math(_) | Function::Calendar(_) | Function::Local(_), _) => {
                !is_fixed(part.ty)
            }
            _ => true,
        };
        // The value of a key is computed once, before any row is read.
        let is_lookup = self.as_equality().is_some_and(|(_, value)| value.has_parameters());
        is_lookup || !self.may_grow() && !self.has_part(&is_unbounded)
    }

    /// Whether it picks a part of a JSON document.
    fn is_member(&self) -> bool {
        use Documents::{Element, Member, Path};
        matches!(self.node, Node::Call(Function::Documents(Member | Element | Path), _))
    }
}
