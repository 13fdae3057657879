//! Arrays of one dimension, stored as PostgreSQL prints them: `{1,NULL,3}`.
//!
//! So an array costs the engine no more than a string does, and joining elements is joining strings. A function that
//! needs the elements' values reads those of a whole batch as one column.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, UInt32Array};
use arrow::buffer::OffsetBuffer;
use arrow::compute::{SortOptions, take};
use arrow::datatypes::{DataType, Field};
use arrow::row::{RowConverter, SortField};
use seamline_core::Result;
use seamline_core::cancel::checkpoint;
use serde::{Deserialize, Serialize};

use super::rows::{Output, check_column, check_value};
use super::{Object, Type};
use crate::error::{INVALID_TEXT, unsupported};

/// The type of an array's elements, which has no bounds and is no array.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Element(pub(super) u32);

impl Element {
    /// The type itself.
    pub fn ty(self) -> Type {
        Type::from_oid(self.0).expect("the OID of a type")
    }
}

/// An element as its type prints it, or NULL.
pub type Item<'a> = Option<Cow<'a, str>>;

fn is_space(c: char) -> bool {
    c.is_ascii_whitespace() || c == '\x0b'
}

/// The elements of an array as a user may write it.
pub fn split(text: &str) -> Result<Vec<Item<'_>>> {
    let malformed = || INVALID_TEXT.error(format!("malformed array literal: \"{text}\""));
    let trimmed = text.trim_matches(is_space);
    let inner = trimmed.strip_prefix('{').and_then(|text| text.strip_suffix('}'));
    let mut rest = match inner.map(|inner| inner.trim_start_matches(is_space)) {
        None if trimmed.starts_with('[') => return Err(unsupported("an array with bounds")),
        None => return Err(malformed()),
        Some("") => return Ok(Vec::new()),
        Some(inner) if inner.starts_with('{') => return Err(unsupported("an array of more than one dimension")),
        Some(inner) => inner,
    };
    let mut items = Vec::new();
    loop {
        let (item, after) = first_item(rest).ok_or_else(malformed)?;
        checkpoint(size_of::<Item>());
        check_column(items.len() * size_of::<Item>())?;
        items.push(item);
        match after.trim_start_matches(is_space) {
            "" => return Ok(items),
            after => rest = after.strip_prefix(',').ok_or_else(malformed)?.trim_start_matches(is_space),
        }
    }
}

/// An element, and what follows it.
fn first_item(text: &str) -> Option<(Item<'_>, &str)> {
    let (quoted, body) = text.strip_prefix('"').map_or((false, text), |body| (true, body));
    let (mut chars, mut end, mut escapes) = (body.char_indices(), 0, false);
    let after = loop {
        let (at, c) = match chars.next() {
            Some((at, '"')) if quoted => break &body[at + 1..],
            Some((_, '\\')) => chars.next().inspect(|_| escapes = true)?,
            Some(next) if quoted => next,
            Some((at, ',')) => break &body[at..],
            Some((_, '"' | '{' | '}')) => return None,
            Some((_, c)) if is_space(c) => continue,
            Some(next) => next,
            None if quoted => return None,
            None => break "",
        };
        end = at + c.len_utf8();
    };
    let mut chars = body[..end].chars();
    let item = match &body[..end] {
        _ if escapes => Some(
            std::iter::from_fn(|| chars.next().and_then(|c| if c == '\\' { chars.next() } else { Some(c) })).collect(),
        ),
        "" if !quoted => return None,
        word if !quoted && word.eq_ignore_ascii_case("null") => None,
        plain => Some(plain.into()),
    };
    Some((item, after))
}

/// Appends an element as an array shows it.
pub fn quote(item: Option<&str>, out: &mut String) {
    let Some(item) = item else { return out.push_str("NULL") };
    let is_special = |c| is_space(c) || "\"\\{},".contains(c);
    if !(item.is_empty() || item.eq_ignore_ascii_case("null") || item.contains(is_special)) {
        return out.push_str(item);
    }
    out.push('"');
    item.chars().for_each(|c| out.extend("\"\\".contains(c).then_some('\\').into_iter().chain([c])));
    out.push('"');
}

/// The array of these elements.
pub fn join<T: AsRef<str>>(items: impl IntoIterator<Item = Option<T>>) -> Result<String> {
    try_join(items.into_iter().map(Ok))
}

/// The same, of elements that may fail to be computed.
pub fn try_join<T: AsRef<str>>(items: impl Iterator<Item = Result<Option<T>>>) -> Result<String> {
    let mut out = String::from("{");
    for (index, item) in items.enumerate() {
        let item = item?;
        check_value(out.len(), 1 + item.as_ref().map_or(0, |item| item.as_ref().len()))?;
        out.extend((index > 0).then_some(','));
        quote(item.as_ref().map(T::as_ref), &mut out);
    }
    Ok(out + "}")
}

/// A column of arrays, taken apart.
pub struct Lists {
    /// The elements of all rows.
    pub values: ArrayRef,
    /// Where each row's are, unless it is NULL.
    pub rows: Vec<Option<Range<usize>>>,
}

impl Lists {
    /// Of a column or a constant of the array type `ty`.
    pub fn new(ty: Type, arrays: &dyn Array) -> Result<Self> {
        let mut items = Vec::new();
        let mut read = |text| {
            let start = items.len();
            items.extend(ty.items(text)?);
            check_column(size_of_val(&items[..])).map(|()| start..items.len())
        };
        let rows = arrays.as_string::<i32>().iter().map(|text| text.map(&mut read).transpose());
        let rows = rows.collect::<Result<_>>()?;
        let values = ty.element().expect("an array").parse(items.iter().map(Option::as_deref));
        Ok(Self { values: values.map_err(|(_, error)| error)?, rows })
    }

    /// The list of its one row, for each of `rows`.
    pub(crate) fn repeat(self, rows: usize) -> Result<Self> {
        let length = self.values.len();
        check_column(rows * length * size_of::<Item>())?;
        let indices = UInt32Array::from(Vec::from_iter(0..length as u32).repeat(rows));
        let rows = (0..rows).map(|row| self.rows[0].as_ref().map(|_| row * length..(row + 1) * length)).collect();
        Ok(Self { values: take(&self.values, &indices, None)?, rows })
    }

    /// The reverse of [`Self::new`].
    pub fn join(&self, ty: Type) -> Result<ArrayRef> {
        let rows = self.rows.iter().map(|row| row.clone().map(|row| self.values.slice(row.start, row.len())));
        String::collect(ty, rows.map(|row| row.map(|values| ty.array_of(&values)).transpose()))
    }

    /// As Arrow's lists, where NULL has no elements.
    pub(crate) fn into_arrow(self) -> ArrayRef {
        let offsets = OffsetBuffer::from_lengths(self.rows.into_iter().map(|row| row.map_or(0, |row| row.len())));
        let field = Arc::new(Field::new_list_field(self.values.data_type().clone(), true));
        Arc::new(ListArray::new(field, offsets, self.values, None))
    }

    /// Bytes for each element that sort as the stored values do, with NULL last. None is the start of another.
    pub(crate) fn sortable(&self) -> Result<arrow::row::Rows> {
        let field = SortField::new_with_options(self.values.data_type().clone(), SortOptions::new(false, false));
        Ok(RowConverter::new(vec![field])?.convert_columns(std::slice::from_ref(&self.values))?)
    }
}

impl Type {
    /// The type of its elements, if it is an array.
    pub fn element(self) -> Option<Self> {
        if let Self::Array(element) | Self::Vector(element) = self { Some(element.ty()) } else { None }
    }

    /// The type of an array of these.
    pub(crate) fn array(self) -> Result<Self> {
        match self {
            Self::Array(_) | Self::Vector(_) => Err(unsupported("an array of more than one dimension")),
            Self::Foreign(foreign) => Err(foreign.refusal("an array")),
            // They would be shown as numbers.
            Self::Oid(kind) if kind != Object::Any => Err(unsupported(format!("an array of {self}"))),
            _ => Ok(Self::Array(Element(self.oid()))),
        }
    }

    /// The type of [`Lists::into_arrow`] for this array type.
    pub(crate) fn list_type(self) -> DataType {
        DataType::new_list(self.element().expect("an array").data_type(), true)
    }

    /// The elements of a value of this array type.
    pub(crate) fn items(self, text: &str) -> Result<Vec<Item<'_>>> {
        match self {
            Self::Vector(_) => Ok(text.split_whitespace().map(|item| Some(item.into())).collect()),
            _ => split(text),
        }
    }

    /// The value of this array type that holds a whole column.
    pub fn array_of(self, values: &dyn Array) -> Result<String> {
        let element = self.element().expect("an array");
        let items = (0..values.len()).map(|row| element.to_text(values, row));
        match self {
            Self::Vector(_) => Ok(items.flatten().collect::<Vec<_>>().join(" ")),
            _ => join(items),
        }
    }

    pub(super) fn parse_array(self, text: &str) -> Result<String> {
        let (element, items) = (self.element().expect("an array"), self.items(text)?);
        let parse = |items: &[Item]| element.parse(items.iter().map(Option::as_deref)).map_err(|(_, error)| error);
        if element != Self::Numeric {
            return self.array_of(&parse(&items)?);
        }
        // A few bytes may stand for 100,000 digits, so the array's size is checked as it grows.
        try_join(items.chunks(1).map(|item| Ok(element.to_text(&parse(item)?, 0))))
    }
}
