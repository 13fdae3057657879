//! Typed expressions over one row, and their evaluation a column at a time.
//!
//! Views, reads and DML statements all run this one evaluator, so they can't disagree. Every conversion is spelt out: a
//! function's arguments already have just the types that its kernel takes.

mod arithmetic;
mod arrays;
mod bytes;
mod calendar;
mod cast;
mod code;
mod compare;
mod days;
mod documents;
mod evaluate;
mod failure;
mod geometry;
mod json_path;
mod jsonb;
mod leakproof;
mod like;
mod local;
mod math;
mod members;
mod numerics;
pub mod packed;
mod pairs;
mod parameters;
mod parts;
mod patterns;
mod position;
mod quotients;
mod regex;
mod sketch;
mod small_numerics;
mod strings;
mod sums;
mod templates;
mod unicode;
mod volatile;
mod window;

use std::cmp::Ordering;
use std::collections::BTreeSet;

use arrow::array::ArrayRef;
use seamline_core::Result;
use seamline_core::cancel::checkpoint;
use serde::{Deserialize, Serialize};

pub use self::arithmetic::Arithmetic;
pub use self::arrays::Arrays;
pub use self::bytes::Bytes;
pub use self::calendar::Calendar;
pub use self::code::SqlCompiler;
pub use self::documents::Documents;
pub use self::geometry::Geometry;
pub use self::json_path::JsonPath;
pub use self::local::Local;
pub use self::math::Math;
pub use self::patterns::Patterns;
pub use self::strings::Strings;
pub use self::sums::Sums;
pub use self::templates::Templates;
pub use self::unicode::{Derivation, Unicode};
pub use self::window::{Exclusion, Fold, Frame, Unit, WindowFunction};
use crate::error::UNDEFINED_FUNCTION;
use crate::value::Type;

/// A column's identity within one statement. It keeps it however operators are moved about.
pub type Id = u32;

/// A column that an operator produces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Var {
    pub id: Id,
    pub ty: Type,
}

#[derive(Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Scalar {
    pub ty: Type,
    pub node: Node,
}

/// Copying is how a short statement gets a large plan, and every part of a plan has expressions. So it can be stopped here.
impl Clone for Scalar {
    fn clone(&self) -> Self {
        checkpoint(size_of::<Self>() + self.as_literal().flatten().map_or(0, str::len));
        Self { ty: self.ty, node: self.node.clone() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Node {
    Column(Id),
    /// A value as its type prints it, or NULL.
    Literal(Option<String>),
    Call(Function, Vec<Scalar>),
}

/// These are stored in views' definitions by name, so renaming one, here or in any family, changes the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Function {
    /// These four evaluate an argument only for the rows that those before it left undecided.
    And,
    Or,
    /// Pairs of a condition and a result, then the result otherwise.
    Case,
    Coalesce,
    Not,
    IsNull,
    IsTrue,
    Compare(Comparison),
    /// Whether the first argument is among the others, which are literals and not NULL.
    In,
    Greatest,
    Least,
    /// What a value is compared by: see [`Scalar::key`].
    Key,
    Cast,
    /// Fails if the count of a subquery's rows is above 1.
    AtMostOne,
    /// Its first argument, unless that is NULL; then it fails with the second as its message.
    Required,
    /// A volatile call, with the id that its copies share: see [`volatile`].
    Random(Id),
    Arithmetic(Arithmetic),
    Math(Math),
    Strings(Strings),
    Calendar(Calendar),
    Sums(Sums),
    Arrays(Arrays),
    Documents(Documents),
    /// Its argument, or NULL for the rows on which that fails.
    OrNull,
    /// Not of one row, but of whole partitions.
    Window(WindowFunction, Frame),
    Bytes(Bytes),
    Patterns(Patterns),
    Templates(Templates),
    /// See [`Scalar::position`].
    Position,
    /// `OR` with no short circuit, for tests that read copies of one subquery. The copies fail for the same rows, so
    /// guarding one by another would gain nothing, and each guard copies the plan beneath it.
    EagerOr,
    Local(Local),
    /// True if its argument is; otherwise it fails with `CONFLICT`. For a row that a write meets, and its read didn't.
    Foreseen,
    /// The value for its first argument in its second, a [`packed`] map; or NULL.
    Packed,
    /// Its first argument. An error that a row causes in that becomes `NOT_SUPPORTED`, with the second argument as the reason.
    UnsupportedOnError,
    /// The parameter with this index, in a generic plan: see [`parameters`].
    Parameter(Id),
    /// True, unless its argument says that the lower bound of a range is above the upper one. Then it fails.
    RangeInOrder,
    JsonPath(JsonPath),
    Unicode(Unicode),
    /// The SQLSTATE and then the message with which its argument fails for a row; or NULL.
    ErrorOf,
    Geometry(Geometry),
}

impl Function {
    /// Whether it is one of those that compute a value, and so give NULL for any NULL argument.
    fn is_strict(self) -> bool {
        matches!(
            self,
            Self::Arithmetic(_)
                | Self::Math(_)
                | Self::Calendar(_)
                | Self::Local(_)
                | Self::Strings(_)
                | Self::Patterns(_)
                | Self::Unicode(_)
        ) && self != Self::Strings(Strings::Join)
    }
}

/// Of stored values: the arguments are keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Comparison {
    Equal,
    NotEqual,
    Less,
    AtMost,
    Greater,
    AtLeast,
    /// `IS NOT DISTINCT FROM`.
    Same,
}

impl Comparison {
    /// Whether it is true of two values that are in this order.
    pub fn holds(self, order: Ordering) -> bool {
        match self {
            Self::Equal | Self::Same => order.is_eq(),
            Self::NotEqual => order.is_ne(),
            Self::Less => order.is_lt(),
            Self::AtMost => order.is_le(),
            Self::Greater => order.is_gt(),
            Self::AtLeast => order.is_ge(),
        }
    }

    /// The same test with its arguments swapped.
    pub fn flip(self) -> Self {
        match self {
            Self::Less => Self::Greater,
            Self::AtMost => Self::AtLeast,
            Self::Greater => Self::Less,
            Self::AtLeast => Self::AtMost,
            symmetric => symmetric,
        }
    }

    /// The test that is true just when this operator's is false.
    pub fn opposite(self) -> Self {
        match self {
            Self::Equal | Self::Same => Self::NotEqual,
            Self::NotEqual => Self::Equal,
            Self::Less => Self::AtLeast,
            Self::AtMost => Self::Greater,
            Self::Greater => Self::AtMost,
            Self::AtLeast => Self::Less,
        }
    }
}

/// The source of one statement's [`Id`]s.
#[derive(Clone, Default)]
pub struct Ids(Id);

impl Ids {
    pub fn var(&mut self, ty: Type) -> Var {
        checkpoint(size_of::<Scalar>());
        self.0 += 1;
        Var { id: self.0, ty }
    }

    /// A new column for this value.
    pub fn define(&mut self, value: impl Into<Scalar>) -> (Var, Scalar) {
        let value = value.into();
        (self.var(value.ty), value)
    }
}

impl Var {
    /// Whether its stored values are in the order in which SQL compares them.
    pub fn is_stored_in_order(self) -> bool {
        self.ty.is_ordered() && Scalar::from(self).key().as_var().is_some()
    }
}

impl From<Var> for Scalar {
    fn from(var: Var) -> Self {
        Self { ty: var.ty, node: Node::Column(var.id) }
    }
}

impl Scalar {
    pub fn literal(ty: Type, text: impl ToString) -> Self {
        Self { ty, node: Node::Literal(Some(text.to_string())) }
    }

    pub fn null(ty: Type) -> Self {
        Self { ty, node: Node::Literal(None) }
    }

    pub fn boolean(value: bool) -> Self {
        Self::literal(Type::Boolean, if value { "t" } else { "f" })
    }

    /// The literal for an array's first value.
    pub fn of_value(ty: Type, array: &ArrayRef) -> Self {
        Self { ty, node: Node::Literal(ty.to_text(array, 0)) }
    }

    /// A call, or its value if that is known already. One that would fail is kept, as no row may ever reach it.
    pub fn call(function: Function, arguments: Vec<Self>, ty: Type) -> Self {
        let is_failing_constant =
            |argument: &Self| argument.size() > 0 && argument.columns().is_empty() && !argument.is_unfolded();
        if function.is_strict()
            && arguments.iter().any(|argument| argument.as_literal() == Some(None))
            && !arguments.iter().any(is_failing_constant)
        {
            return Self::null(ty);
        }
        let constant = arguments.iter().all(|argument| argument.as_literal().is_some() || argument.is_unfolded());
        let call = Self { ty, node: Node::Call(function, arguments) };
        match constant.then(|| call.constant()) {
            Some(Ok(value)) if call.arguments().iter().any(Self::is_unfolded) => Self::of_value(ty, &value).unfolded(),
            Some(Ok(value)) => Self::of_value(ty, &value),
            _ => call,
        }
    }

    /// A call that gives a boolean.
    pub fn test(function: Function, arguments: Vec<Self>) -> Self {
        Self::call(function, arguments, Type::Boolean)
    }

    pub fn compare(self, comparison: Comparison, other: Self) -> Self {
        Self::test(Function::Compare(comparison), vec![self, other])
    }

    pub fn not(self) -> Self {
        Self::test(Function::Not, vec![self])
    }

    pub fn is_null(&self) -> Self {
        Self::test(Function::IsNull, vec![self.clone()])
    }

    /// `CASE WHEN self THEN then ELSE otherwise END`.
    pub fn choose(self, then: Self, otherwise: Self) -> Self {
        let ty = then.ty;
        Self::call(Function::Case, vec![self, then, otherwise], ty)
    }

    pub fn or_else(self, otherwise: Self) -> Self {
        let ty = self.ty;
        Self::call(Function::Coalesce, vec![self, otherwise], ty)
    }

    /// The same, but NULL where it would fail.
    pub fn or_null(self) -> Self {
        let ty = self.ty;
        if self.can_fail() { Self::call(Function::OrNull, vec![self], ty) } else { self }
    }

    /// The same, but where it would fail, the query is refused for this `reason`.
    pub fn unsupported_on_error(self, reason: &str) -> Self {
        let ty = self.ty;
        match self.can_fail() {
            true => Self::call(Function::UnsupportedOnError, vec![self, Self::literal(Type::Text, reason)], ty),
            false => self,
        }
    }

    /// A literal's value, in a form that the binder doesn't take for a constant. What is computed from such values alone is
    /// computed at once, and so can't fail later, but keeps that form.
    pub fn unfolded(self) -> Self {
        Self { ty: self.ty, node: Node::Call(Function::OrNull, vec![self]) }
    }

    pub fn is_unfolded(&self) -> bool {
        matches!(&self.node, Node::Call(Function::OrNull, value) if value[0].as_literal().is_some())
    }

    /// The positions in this array, from 1, as an array of integers of this type.
    pub fn positions(&self, ty: Type) -> Self {
        let length = Self::call(Function::Arrays(Arrays::Length), vec![self.clone()], Type::Int).cast(Type::BigInt);
        let one = Self::literal(Type::BigInt, 1);
        Self::call(Function::Arrays(Arrays::Series), vec![one.clone(), length, one], ty.array().expect("an integer"))
    }

    /// The value as another type. Where nothing about it changes, a column stays a column.
    pub fn cast(self, to: Type) -> Self {
        // Padding that is only taken off again would hide a column, which may be a key.
        if let (Type::Character(None), Type::Text, Node::Call(Function::Cast, from)) = (self.ty, to, &self.node)
            && matches!(from[0].ty, Type::Character(_))
        {
            return from[0].clone().cast(to);
        }
        let alike = self.ty.data_type() == to.data_type()
            && self.ty != Type::Character(None)
            && !matches!(to, Type::Varchar(Some(_)) | Type::Name | Type::Char | Type::Oid(_) | Type::Character(_))
            && to.is_ordered();
        if self.ty == to || alike && self.as_var().is_some() {
            Self { ty: to, ..self }
        } else {
            Self::call(Function::Cast, vec![self], to)
        }
    }

    /// A value that is stored alike just when SQL calls two of these equal, and that sorts as they do.
    pub fn key(self) -> Self {
        // A collation's ctype has no say in order or equality.
        if let Node::Call(Function::Unicode(Unicode::Collate | Unicode::CollateC | Unicode::Derived(_)), marked) =
            &self.node
        {
            return marked[0].clone().key();
        }
        match self.ty {
            ty @ (Type::Real | Type::Double) => Self::call(Function::Key, vec![self], ty),
            Type::Character(None) => self.cast(Type::Text),
            // It has no key, so this call fails, wherever a query needs one.
            Type::Foreign(foreign) if !foreign.has_equality() => Self::call(Function::Key, vec![self], Type::Bytea),
            Type::Numeric | Type::Interval | Type::Char | Type::Jsonb | Type::Array(_) | Type::Vector(_) => {
                Self::call(Function::Key, vec![self], Type::Bytea)
            }
            _ => self,
        }
    }

    /// A time, a timestamp or an interval, rounded to any given digits of a second.
    pub fn rounded(self, digits: Option<u64>) -> Self {
        let (Some(digits @ ..6), ty) = (digits, self.ty) else { return self };
        Self::call(Function::Calendar(Calendar::Round), vec![self, Self::literal(Type::Int, digits)], ty)
    }

    /// A float as a `bigint` that sorts the same, and is equal only if the float is stored alike.
    pub fn to_rank(&self) -> Self {
        Self::call(Function::Sums(Sums::ToRank), vec![self.clone().cast(Type::Double)], Type::BigInt)
    }

    /// The float of type `ty` that has this [rank](Self::to_rank).
    pub fn ranked_float(self, ty: Type) -> Self {
        Self::call(Function::Sums(Sums::FromRank), vec![self], Type::Double).cast(ty)
    }

    /// The [key](Self::key) by which a query groups or sorts a value. Fails if its type has no equality.
    pub fn equality_key(self) -> Result<Self> {
        match self.ty.element().unwrap_or(self.ty) {
            Type::Json => Err(UNDEFINED_FUNCTION.error("could not identify an equality operator for type json")),
            Type::Foreign(foreign) if !foreign.has_equality() => Err(foreign.refusal("comparing values")),
            _ => Ok(self.key()),
        }
    }

    /// True just when all are. The tests that can't fail go first, and so guard the others. Of those, the cheap ones lead.
    pub fn all(mut tests: Vec<Self>) -> Option<Self> {
        if tests.len() <= 1 {
            return tests.pop();
        }
        tests.sort_by_key(|test| (test.can_fail(), !test.is_cheap()));
        if tests.iter().any(Self::can_fail) {
            tests = tests.into_iter().map(|test| Self::test(Function::IsTrue, vec![test])).collect();
        }
        Some(Self::test(Function::And, tests))
    }

    /// The tests that must all be true for this one to be.
    pub fn conjuncts(self) -> Vec<Self> {
        match self.node {
            Node::Call(Function::And, tests) => tests.into_iter().flat_map(Self::conjuncts).collect(),
            _ if self == Self::boolean(true) => Vec::new(),
            _ => vec![self],
        }
    }

    pub fn as_var(&self) -> Option<Var> {
        match self.node {
            Node::Column(id) => Some(Var { id, ty: self.ty }),
            _ => None,
        }
    }

    pub fn as_literal(&self) -> Option<Option<&str>> {
        match &self.node {
            Node::Literal(text) => Some(text.as_deref()),
            _ => None,
        }
    }

    /// Whether it is a literal template of `to_char` that has only these `patterns`, each set apart by punctuation.
    pub fn is_template_of(&self, patterns: &str) -> bool {
        let is_known = |word: &str| word.is_empty() || patterns.split(' ').any(|own| own == word);
        self.as_literal().flatten().is_some_and(|text| text.split([' ', '-', ':', '/', '.', ',']).all(is_known))
    }

    /// As a comparison of a column with a literal that is not NULL.
    pub fn as_bound(&self) -> Option<(Var, Comparison, &str)> {
        let Node::Call(Function::Compare(comparison), sides) = &self.node else { return None };
        let bound = |a: usize, comparison| Some((sides[a].as_var()?, comparison, sides[1 - a].as_literal()??));
        bound(0, *comparison).or_else(|| bound(1, comparison.flip()))
    }

    /// The integer column that this casts to a wider integer, if that is all it does.
    pub fn as_widened(&self) -> Option<Var> {
        let Node::Call(Function::Cast, operands) = &self.node else { return None };
        operands[0].as_var().filter(|var| var.ty.is_integer() && self.ty.is_integer() && var.ty.size() < self.ty.size())
    }

    pub fn arguments(&self) -> &[Self] {
        match &self.node {
            Node::Call(_, arguments) => arguments,
            _ => &[],
        }
    }

    /// The columns that it reads.
    pub fn columns(&self) -> BTreeSet<Id> {
        match &self.node {
            Node::Column(id) => BTreeSet::from([*id]),
            _ => self.arguments().iter().flat_map(Self::columns).collect(),
        }
    }

    /// Whether it, or any part of it, passes a `test`.
    pub fn has_part(&self, test: &impl Fn(&Self) -> bool) -> bool {
        test(self) || self.arguments().iter().any(|argument| argument.has_part(test))
    }

    /// Replaces each outermost part for which `with` has something.
    pub fn replace(&mut self, with: &impl Fn(&Self) -> Option<Self>) {
        if let Some(replacement) = with(self) {
            *self = replacement;
        } else if let Node::Call(_, arguments) = &mut self.node {
            arguments.iter_mut().for_each(|argument| argument.replace(with));
        }
    }

    /// Replaces columns by their definitions.
    pub fn inline(&mut self, definitions: &[(Var, Self)]) {
        self.replace(&|part| {
            let id = part.as_var()?.id;
            definitions.iter().find(|(var, _)| var.id == id).map(|(_, definition)| definition.clone().cast(part.ty))
        });
    }

    /// How many calls it makes.
    pub fn size(&self) -> usize {
        usize::from(matches!(self.node, Node::Call(..))) + self.arguments().iter().map(Self::size).sum::<usize>()
    }

    /// The values of expressions of type `ty` that read no column, as one column.
    pub fn gather<'a>(ty: Type, scalars: impl Iterator<Item = &'a Self> + Clone) -> Result<ArrayRef> {
        let computed = scalars.clone().filter(|scalar| scalar.as_literal().is_none());
        let computed = computed.map(|scalar| Ok(ty.to_text(&scalar.constant()?, 0))).collect::<Result<Vec<_>>>()?;
        let mut computed = computed.iter().map(Option::as_deref);
        let texts = scalars.map(|scalar| scalar.as_literal().or_else(|| computed.next()).flatten());
        ty.parse(texts).map_err(|(_, error)| error)
    }
}
