//! The functions of SQL/JSON paths.
//!
//! In the default, lax mode, a step that wants an object is applied to each element of an array, one that wants an array takes anything else for an
//! array of one, and what isn't there is no error. A test has three outcomes, of which an error within it gives the unknown one.

mod parse;

use arrow::array::ArrayRef;
use recursive::recursive;
use seamline_core::cancel::checkpoint;
use seamline_core::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};

use self::parse::{Node, Start, Step, Subscript, Test, parse};
use super::Comparison;
use crate::error::unsupported;
use crate::value::json::{Document, Jsonb, Kind, parse_jsonb};
use crate::value::rows::{Output, Rows, check_value, reader};
use crate::value::{Type, array};

const BAD_SUBSCRIPT: SqlState = SqlState::new("22033");
const SINGLE_ITEM_REQUIRED: SqlState = SqlState::new("22038");
const ARRAY_NOT_FOUND: SqlState = SqlState::new("22039");
const MEMBER_NOT_FOUND: SqlState = SqlState::new("2203A");
const OBJECT_NOT_FOUND: SqlState = SqlState::new("2203C");

/// Each takes a `jsonb` and a path, and perhaps an object of variables and whether the path's errors are silent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum JsonPath {
    Exists,
    /// The one boolean that the path gives.
    Match,
    /// All items, as an array of `jsonb`.
    Query,
    /// The same as one `jsonb`.
    Array,
    First,
    /// The text of the one scalar that the path gives; or NULL if it gives anything else, or fails.
    Value,
}

/// The items that a path has found so far.
#[derive(Default)]
struct Items {
    values: Vec<Vec<u8>>,
    bytes: usize,
}

impl Items {
    fn push(&mut self, item: Jsonb) -> Result<()> {
        let more = item.0.len() + size_of::<Vec<u8>>();
        check_value(self.bytes, more)?;
        self.bytes += more;
        self.values.push(item.0.into());
        Ok(())
    }

    fn iter(&self) -> impl Iterator<Item = Jsonb<'_>> {
        self.values.iter().map(|value| Jsonb(value))
    }
}

/// Whether it says that a document doesn't have the shape that a path expects.
fn is_structural(error: &Error) -> bool {
    error.state.as_str().starts_with("2203")
}

impl JsonPath {
    pub(super) fn apply(self, rows: Rows) -> Result<ArrayRef> {
        match self {
            Self::Value => {
                let (no_variables, silent) = (Type::Jsonb.parse([Some("{}")]), Type::Boolean.parse([Some("t")]));
                let options = [no_variables, silent].map(|constant| constant.expect("a valid literal"));
                each(Rows(&[rows.0, &options].concat(), rows.1), |items, has_failed| {
                    let only = items.iter().next().filter(|_| items.values.len() == 1 && !has_failed);
                    Ok(only.and_then(|item| match item.kind() {
                        Kind::Boolean => Some(item.text()[..1].to_owned()),
                        Kind::Number | Kind::String => Some(item.text().to_owned()),
                        _ => None,
                    }))
                })
            }
            Self::Exists => each(rows, |items, has_failed| Ok((!has_failed).then_some(!items.values.is_empty()))),
            Self::Match => each(rows, |items, _| match Vec::from_iter(items.iter())[..] {
                [only] if only.kind() == Kind::Boolean => Ok(Some(only.text() == "true")),
                [only] if only.kind() == Kind::Null => Ok(None),
                _ => Err(SINGLE_ITEM_REQUIRED.error("single boolean result is expected")),
            }),
            Self::Query => each(rows, |items, _| array::join(items.iter().map(|item| Some(item.printed()))).map(Some)),
            Self::Array => each(rows, |items, _| Jsonb::array(&Vec::from_iter(items.iter())).map(Some)),
            Self::First => each(rows, |items, _| Ok(items.values.into_iter().next())),
        }
    }
}

/// Calls `f` with the items of each row, and with whether a silent error has cut them short.
fn each<R: Output>(rows: Rows, f: impl Fn(Items, bool) -> Result<Option<R>>) -> Result<ArrayRef> {
    let (roots, paths, no_variables) = (reader::<Jsonb>(&rows.0[0]), reader::<&str>(&rows.0[1]), Jsonb::object([])?);
    let (variables, silent) = (rows.0.get(2).map(reader::<Jsonb>), rows.0.get(3).map(reader::<bool>));
    let mut last: Option<(&str, (Node, bool))> = None;
    rows.each(|row| {
        let variables = variables.as_ref().map_or(Some(Jsonb(&no_variables)), |read| read(row));
        let is_silent = silent.as_ref().map_or(Some(false), |read| read(row));
        let (Some(root), Some(text), Some(variables), Some(is_silent)) = (roots(row), paths(row), variables, is_silent)
        else {
            return Ok(None);
        };
        if last.as_ref().is_none_or(|last| last.0 != text) {
            last = Some((text, parse(text).ok_or_else(|| unsupported(format!("the JSON path '{text}'")))?));
        }
        if variables.kind() != Kind::Object {
            return Err(SqlState::INVALID_ARGUMENT.error("\"vars\" argument is not an object"));
        }
        let (&(_, (ref path, is_strict)), mut items) = (last.as_ref().expect("a path"), Items::default());
        let is_ignored = |error: &Error| is_silent && is_structural(error);
        match (Walk { root, variables, is_strict }).find(path, root, &mut items) {
            Err(error) if !is_ignored(&error) => Err(error),
            outcome => {
                f(items, outcome.is_err()).or_else(|error| if is_ignored(&error) { Ok(None) } else { Err(error) })
            }
        }
    })
}

struct Walk<'a> {
    root: Jsonb<'a>,
    variables: Jsonb<'a>,
    is_strict: bool,
}

impl Walk<'_> {
    /// Adds the items of a path, in which `@` is the `current` one.
    fn find(&self, node: &Node, current: Jsonb, found: &mut Items) -> Result<()> {
        let (start, steps) = match node {
            Node::Path(start, steps) => (start, steps),
            Node::Test(test) => {
                let outcome = self.test(test, current)?.map_or("null".into(), |holds| holds.to_string());
                return found.push(Jsonb(&parse_jsonb(&outcome)?));
            }
        };
        let missing = |name| SqlState::UNDEFINED_OBJECT.error(format!("could not find jsonpath variable \"{name}\""));
        let first = match start {
            Start::Root => self.root,
            Start::Current => current,
            Start::Variable(name) => self.variables.member(name)?.ok_or_else(|| missing(name))?,
            Start::Literal(value) => Jsonb(value),
        };
        self.follow(steps, first, !self.is_strict, found)
    }

    /// Adds the items that `steps` lead to from one. If that is an array, the first step may be applied to each element if it `unwraps`.
    #[recursive]
    fn follow(&self, steps: &[Step], item: Jsonb, unwraps: bool, found: &mut Items) -> Result<()> {
        checkpoint(size_of::<Step>());
        let Some((step, rest)) = steps.split_first() else { return found.push(item) };
        let (is_lax, kind) = (!self.is_strict, item.kind());
        if unwraps && kind == Kind::Array && matches!(step, Step::Member(_) | Step::AllMembers | Step::Filter(_)) {
            return item.parts().try_for_each(|element| self.follow(steps, element, false, found));
        }
        let mut next = |item: Jsonb| self.follow(rest, item, is_lax, found);
        let absent = |state: SqlState, message: &str| if is_lax { Ok(()) } else { Err(state.error(message)) };
        let size = || if kind == Kind::Array { item.parts().count() as i64 } else { 1 };
        match step {
            Step::Member(key) => item
                .member(key)?
                .map_or_else(|| absent(MEMBER_NOT_FOUND, "JSON value does not contain a key of the path"), next),
            Step::AllMembers if kind == Kind::Object => item.members().try_for_each(|(_, value)| next(value)),
            Step::AllMembers => absent(OBJECT_NOT_FOUND, "jsonpath wildcard can only be applied to an object"),
            Step::AllElements | Step::Elements(_) | Step::Size if kind != Kind::Array && !is_lax => {
                absent(ARRAY_NOT_FOUND, "this step of a jsonpath can only be applied to an array")
            }
            Step::AllElements if kind == Kind::Array => item.parts().try_for_each(next),
            Step::AllElements => next(item),
            Step::Elements(ranges) => ranges.iter().try_for_each(|ends| {
                let last = size() - 1;
                let [from, to] = ends.map(|end| match end {
                    Subscript::At(place) => place,
                    Subscript::BeforeLast(count) => last - count,
                });
                if from < 0 || from > to || to > last {
                    absent(BAD_SUBSCRIPT, "jsonpath array subscript is out of bounds")?;
                }
                (from.max(0)..=to.min(last)).try_for_each(|place| next(item.element(place as i32).unwrap_or(item)))
            }),
            Step::Filter(test) if self.test(test, item)? == Some(true) => next(item),
            Step::Filter(_) => Ok(()),
            Step::Size => next(Jsonb(&parse_jsonb(&size().to_string())?)),
            Step::Type => next(Jsonb(&Jsonb::string(kind.name()))),
        }
    }

    /// The items of a path within a test, unless it fails. With `unwraps`, an array stands for its elements.
    fn operand(&self, node: &Node, current: Jsonb, unwraps: bool) -> Result<Option<Items>> {
        let (mut found, mut operand) = (Items::default(), Items::default());
        match self.find(node, current, &mut found) {
            Err(error) if is_structural(&error) => return Ok(None),
            outcome => outcome?,
        }
        for item in found.iter() {
            match item.kind() {
                Kind::Array if unwraps && !self.is_strict => {
                    item.parts().try_for_each(|element| operand.push(element))?
                }
                _ => operand.push(item)?,
            }
        }
        Ok(Some(operand))
    }

    fn test(&self, test: &Test, current: Jsonb) -> Result<Option<bool>> {
        let (left, right, comparison) = match test {
            Test::All(tests) | Test::Any(tests) => {
                let (decisive, mut is_known) = (matches!(test, Test::Any(_)), true);
                for test in tests {
                    match self.test(test, current)? {
                        Some(holds) if holds == decisive => return Ok(Some(decisive)),
                        outcome => is_known &= outcome.is_some(),
                    }
                }
                return Ok(is_known.then_some(!decisive));
            }
            Test::Not(test) => return Ok(self.test(test, current)?.map(|holds| !holds)),
            Test::IsUnknown(test) => return Ok(Some(self.test(test, current)?.is_none())),
            Test::Exists(path) => return Ok(self.operand(path, current, false)?.map(|items| !items.values.is_empty())),
            Test::Compare(left, comparison, right) => (left, right, Some(*comparison)),
            Test::StartsWith(left, right) => (left, right, None),
        };
        let Some(left) = self.operand(left, current, true)? else { return Ok(None) };
        let Some(right) = self.operand(right, current, comparison.is_some())? else { return Ok(None) };
        let (mut is_found, mut is_known) = (false, true);
        for (a, b) in left.iter().flat_map(|a| right.iter().map(move |b| (a, b))) {
            checkpoint(a.0.len() + b.0.len());
            let outcome = match (comparison, [a.kind(), b.kind()]) {
                (None, kinds) => (kinds == [Kind::String; 2]).then(|| a.text().starts_with(b.text())),
                (Some(comparison), [own, other]) if own == other && own.is_scalar() => {
                    Some(comparison.holds(a.key()?.cmp(&b.key()?)))
                }
                (Some(comparison), kinds) => kinds.contains(&Kind::Null).then_some(comparison == Comparison::NotEqual),
            };
            (is_found, is_known) = (is_found || outcome == Some(true), is_known && outcome.is_some());
        }
        Ok((is_known || is_found && !self.is_strict).then_some(is_found))
    }
}
