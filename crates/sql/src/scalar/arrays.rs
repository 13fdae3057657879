//! Functions of arrays. Positions count from 1.

use std::collections::{HashMap, HashSet};
use std::iter::successors;

use arrow::array::{Array, ArrayRef};
use seamline_core::cancel::checkpoint;
use seamline_core::{Result, SqlState};
use serde::{Deserialize, Serialize};

use super::Comparison;
use crate::value::array::{Lists, join, quote, split, try_join};
use crate::value::rows::{Rows, check_value, reader};
use crate::value::{Interval, Type, key, time};

/// Where one takes an element to look for, that comes as an array of one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Arrays {
    /// Of any number of elements.
    Make,
    /// An element as the text that stands for it in an array, so never NULL.
    Quote,
    At,
    Slice,
    Length,
    /// `||`, which takes NULL for an empty array.
    Concatenate,
    Contains,
    Overlaps,
    /// Whether the first compares so with any element of the second.
    Any(Comparison),
    Position,
    Remove,
    /// `array_to_string`.
    Join,
    /// `string_to_array`.
    Split,
    /// The `bigint`s from a start to a stop, by a step.
    Series,
    /// The text that follows another in a constant array of pairs.
    Lookup,
    /// `parse_ident`, with whether anything may follow the name.
    ParseIdent,
    /// The timestamps from a start to a stop, each an interval after the one before.
    Times,
    /// The first of each set of equal elements, without NULL.
    Distinct,
    /// Those elements of the first that the second has too, without NULL.
    Common,
}

/// The keys of the elements of a column or a constant.
struct Keys {
    lists: Lists,
    keys: arrow::row::Rows,
}

impl Keys {
    fn new(ty: Type, arrays: &ArrayRef) -> Result<Self> {
        let mut lists = Lists::new(ty, arrays)?;
        lists.values = key(ty.element().expect("an array"), &lists.values)?;
        Ok(Self { keys: lists.sortable()?, lists })
    }

    fn of(&self, row: usize) -> Option<impl Iterator<Item = Option<&[u8]>> + Clone> {
        let range = self.lists.rows[row.min(self.lists.rows.len() - 1)].clone()?;
        let key = |index| self.lists.values.is_valid(index).then(|| self.keys.row(index).data());
        Some(range.map(key).inspect(|key| checkpoint(key.map_or(1, <[u8]>::len))))
    }
}

/// The identifiers in a qualified name, unquoted or folded to lower case. Unless `is_strict`, other text may follow it.
fn parts_of_name(name: &str, is_strict: bool) -> Result<Vec<String>> {
    let invalid = || SqlState::INVALID_ARGUMENT.error(format!("string is not a valid identifier: \"{name}\""));
    let is_space = |c| matches!(c, ' ' | '\t' | '\n' | '\r' | '\x0c');
    let is_start = |c: char| c.is_ascii_alphabetic() || c == '_' || !c.is_ascii();
    let (mut rest, mut parts) = (name, Vec::new());
    loop {
        rest = rest.trim_start_matches(is_space);
        let mut quoted = Vec::new();
        while let Some(inside) = rest.strip_prefix('"') {
            let piece;
            (piece, rest) = inside.split_once('"').ok_or_else(invalid)?;
            quoted.push(piece);
        }
        let mut part = quoted.join("\"");
        if quoted.is_empty() && rest.starts_with(is_start) {
            let after = rest.trim_start_matches(|c: char| is_start(c) || c.is_ascii_digit() || c == '$');
            (part, rest) = (rest[..rest.len() - after.len()].to_ascii_lowercase(), after);
        }
        parts.push(Some(part).filter(|part| !part.is_empty()).ok_or_else(invalid)?);
        rest = rest.trim_start_matches(is_space);
        match rest.strip_prefix('.') {
            Some(next) => rest = next,
            None if rest.is_empty() || !is_strict => return Ok(parts),
            None => return Err(invalid()),
        }
    }
}

impl Arrays {
    pub(super) fn apply<'a>(self, first: Type, rows: Rows<'a>) -> Result<ArrayRef> {
        let Rows(arguments, ty) = rows;
        let printed = |values: &ArrayRef, row: usize| first.to_text(values, row.min(values.len() - 1));
        let text = |index: usize| {
            let read = arguments.get(index).map(reader::<&'a str>);
            move |row| read.as_ref().and_then(|read| read(row))
        };
        match self {
            Self::Make => rows.each(|row| join(arguments.iter().map(|values| printed(values, row))).map(Some)),
            Self::ParseIdent => {
                rows.map2(|name, is_strict| join(parts_of_name(name, is_strict)?.into_iter().map(Some)))
            }
            Self::Quote => rows.each(|row| {
                let mut out = String::new();
                quote(printed(&arguments[0], row).as_deref(), &mut out);
                Ok(Some(out))
            }),
            Self::At => {
                let (arrays, places) = (text(0), reader::<i32>(&arguments[1]));
                let items = rows.each(|row| {
                    let Some((array, place @ 1..)) = arrays(row).zip(places(row)) else { return Ok(None) };
                    Ok(first.items(array)?.into_iter().nth(place as usize - 1).flatten().map(String::from))
                })?;
                super::cast::cast(Type::Text, Rows(&[items], ty))
            }
            Self::Slice => rows.map3(|array, from: i32, to: i32| {
                join(first.items(array)?.into_iter().take(to.max(0) as usize).skip(from.max(1) as usize - 1))
            }),
            Self::Length => rows.map(|array| Ok(first.items(array)?.len() as i32)),
            Self::Concatenate => {
                let (left, right) = (text(0), text(1));
                rows.each(|row| {
                    Ok(match (left(row), right(row)) {
                        (Some(a), Some(b)) if a != "{}" && b != "{}" => Some([&a[..a.len() - 1], &b[1..]].join(",")),
                        (None | Some("{}"), Some(only)) => Some(only.into()),
                        (only, _) => only.map(String::from),
                    })
                })
            }
            Self::Join => {
                let (arrays, separators, nulls) = (text(0), text(1), text(2));
                rows.each(|row| {
                    let Some((array, separator)) = arrays(row).zip(separators(row)) else { return Ok(None) };
                    let items = first.items(array)?;
                    let items = items.iter().filter_map(|item| item.as_deref().or(nulls(row)));
                    super::strings::join(&Vec::from_iter(items), separator).map(Some)
                })
            }
            Self::Split => {
                let (texts, separators, nulls) = (text(0), text(1), text(2));
                let array = |row, text| {
                    let null = nulls(row);
                    join(pieces(text, separators(row)).map(|it| Some(it).filter(|_| Some(it) != null)))
                };
                rows.each(|row| texts(row).map(|text| array(row, text)).transpose())
            }
            Self::Lookup => {
                let pairs = split(text(1)(0).expect("a constant"))?;
                let pairs = pairs.as_chunks().0.iter().rev().map(|[key, value]| (key.as_deref(), value.as_deref()));
                let (known, keys): (HashMap<_, _>, _) = (pairs.collect(), text(0));
                rows.each(|row| Ok(known.get(&keys(row)).copied().flatten()))
            }
            Self::Series => rows.map3(series),
            Self::Times => {
                rows.map3(|start, stop, step: Interval| times(first, [start, stop], step, |at| step.after(at)))
            }
            Self::Distinct => {
                let (arrays, keys) = (text(0), Keys::new(first, &arguments[0])?);
                rows.each(|row| {
                    let Some((array, keys)) = arrays(row).zip(keys.of(row)) else { return Ok(None) };
                    let mut seen = HashSet::new();
                    let kept =
                        split(array)?.into_iter().zip(keys).filter(|(_, key)| key.is_some_and(|it| seen.insert(it)));
                    join(kept.map(|(item, _)| item)).map(Some)
                })
            }
            _ => self.search(first, rows),
        }
    }

    /// Those that compare the elements of two arrays.
    fn search(self, ty: Type, rows: Rows) -> Result<ArrayRef> {
        let (left, right) = (Keys::new(ty, &rows.0[0])?, Keys::new(ty, &rows.0[1])?);
        let both = |row| left.of(row).zip(right.of(row));
        match self {
            Self::Contains | Self::Overlaps => rows.each(|row| {
                Ok(both(row).map(|(left, mut right)| {
                    let is_found = |item: Option<_>| item.is_some() && left.clone().any(|own| own == item);
                    if self == Self::Contains { right.all(is_found) } else { right.any(is_found) }
                }))
            }),
            Self::Any(comparison) => rows.each(|row| {
                let Some((mut left, right)) = both(row) else { return Ok(None) };
                let value = left.next().flatten();
                let mut results = right.map(|item| value.zip(item).map(|(a, b)| comparison.holds(a.cmp(b))));
                let found = results.clone().any(|result| result == Some(true));
                Ok((found || results.all(|result| result.is_some())).then_some(found))
            }),
            Self::Position => rows.each(|row| {
                let place = both(row).and_then(|(mut left, right)| left.position(|own| right.clone().eq([own])));
                Ok(place.map(|place| place as i32 + 1))
            }),
            Self::Remove | Self::Common => {
                let arrays = reader::<&str>(&rows.0[0]);
                rows.each(|row| {
                    let Some((array, (left, right))) = arrays(row).zip(both(row)) else { return Ok(None) };
                    let kept = split(array)?.into_iter().zip(left).filter(|(_, own)| match self {
                        Self::Remove => right.clone().ne([*own]),
                        _ => own.is_some() && right.clone().any(|other| other == *own),
                    });
                    join(kept.map(|(item, _)| item)).map(Some)
                })
            }
            other => unreachable!("{other:?} compares nothing"),
        }
    }
}

fn pieces<'a>(text: &'a str, separator: Option<&'a str>) -> Box<dyn Iterator<Item = &'a str> + 'a> {
    match separator {
        _ if text.is_empty() => Box::new(std::iter::empty()),
        None => Box::new(text.split_inclusive(|_| true)),
        Some("") => Box::new(std::iter::once(text)),
        Some(separator) => Box::new(text.split(separator)),
    }
}

/// The array of timestamps of type `ty` between two ends, given how to find the `next`.
pub(super) fn times(
    ty: Type,
    [start, stop]: [i64; 2],
    step: Interval,
    next: impl Fn(i64) -> Result<i64>,
) -> Result<String> {
    if step.span() == 0 {
        return Err(SqlState::INVALID_ARGUMENT.error("step size cannot equal zero"));
    }
    let times = successors(Some(Ok(start)), |last| Some(next(*last.as_ref().ok()?)));
    let is_past = |&at: &i64| if step.span() > 0 { at > stop } else { at < stop };
    try_join(times.take_while(|at| !at.as_ref().is_ok_and(is_past)).map(|at| {
        let mut text = String::new();
        time::print(ty, at?, &mut text);
        Ok(Some(text))
    }))
}

fn series(start: i64, stop: i64, step: i64) -> Result<String> {
    let span = i128::from(stop) - i128::from(start);
    let count = match i128::from(step) {
        0 => return Err(SqlState::INVALID_ARGUMENT.error("step size cannot equal zero")),
        step if span.signum() == -step.signum() => 0,
        step => span / step + 1,
    };
    check_value(0, usize::try_from(count * 2).unwrap_or(usize::MAX))?;
    join((0..count).map(|index| Some((i128::from(start) + index * i128::from(step)).to_string())))
}
