//! The stored form of `jsonb`. A value's length is known from outside, and its first byte has its [`Kind`].
//!
//! ```text
//! scalar:     kind, its text (a string unquoted, a number as numeric prints it)
//! container:  kind | width << 4, count, the end of each part, the parts
//! ```
//!
//! The count and the ends take `width` bytes each: 1, 2 or 4, the fewest that will do. An object's parts are its keys, in
//! PostgreSQL's order (shorter first), and then its values. So a key is found by bisection, and an element directly.
//! Values that print alike are stored alike.

use std::borrow::Cow;
use std::cmp::Ordering;

use arrow::array::{Array, AsArray};
use recursive::recursive;
use seamline_core::Result;
use seamline_core::cancel::checkpoint;

use super::{Document, Kind, push_quoted};
use crate::value::Numeric;
use crate::value::rows::{Input, check_value};

#[derive(Clone, Copy, Debug)]
pub struct Jsonb<'a>(pub &'a [u8]);

/// The parts of a container.
#[derive(Clone, Copy)]
struct Parts<'a> {
    width: usize,
    count: usize,
    ends: &'a [u8],
    bytes: &'a [u8],
}

#[inline]
fn number_at(numbers: &[u8], width: usize, index: usize) -> usize {
    match width {
        1 => numbers[index].into(),
        2 => u16::from_le_bytes(numbers.as_chunks().0[index]).into(),
        _ => u32::from_le_bytes(numbers.as_chunks().0[index]) as usize,
    }
}

impl<'a> Parts<'a> {
    #[inline]
    fn get(self, index: usize) -> Jsonb<'a> {
        let start = if index == 0 { 0 } else { number_at(self.ends, self.width, index - 1) };
        Jsonb(&self.bytes[start..number_at(self.ends, self.width, index)])
    }
}

/// The order of keys. Most differ in their length or early on, which a call of `memcmp` would take longer to find.
#[inline]
pub(super) fn key_order(a: &[u8], b: &[u8]) -> Ordering {
    a.len().cmp(&b.len()).then_with(|| a.iter().cmp(b))
}

/// Whether two keys are equal. Those of 2 to 16 bytes, as nearly all are, take two comparisons of words.
#[inline(always)]
fn are_same_bytes(a: &[u8], b: &[u8]) -> bool {
    #[inline(always)]
    fn have_same_ends<const SIZE: usize>(a: &[u8], b: &[u8]) -> bool {
        (a.first_chunk::<SIZE>() == b.first_chunk()) & (a.last_chunk::<SIZE>() == b.last_chunk())
    }
    a.len() == b.len()
        && match b.len() {
            2..4 => have_same_ends::<2>(a, b),
            4..8 => have_same_ends::<4>(a, b),
            8..=16 => have_same_ends::<8>(a, b),
            _ => a == b,
        }
}

impl<'a> Jsonb<'a> {
    #[inline]
    fn index(self) -> Parts<'a> {
        let (width, rest) = (usize::from(self.0[0] >> 4), &self.0[1..]);
        let count = if width == 0 { 0 } else { number_at(rest, width, 0) };
        let (ends, bytes) = rest[width..].split_at(count * width);
        Parts { width, count, ends, bytes }
    }

    /// The text of a scalar.
    pub fn text(self) -> &'a str {
        str::from_utf8(&self.0[1..]).expect("a stored jsonb")
    }

    /// The same, as bytes, which are not checked.
    #[inline]
    pub fn text_bytes(self) -> &'a [u8] {
        &self.0[1..]
    }

    /// [`Document::member_near`], which can't fail for this type.
    #[inline]
    pub fn find_member(self, key: &[u8], guess: &mut usize) -> Option<Self> {
        /// The first byte of an object of under 256 bytes, as most are.
        const SMALL_OBJECT: u8 = Kind::Object as u8 | 1 << 4;
        if let [SMALL_OBJECT, count, rest @ ..] = self.0
            && let (ends, bytes) = rest.split_at((*count).into())
            && let parts = (Parts { width: 1, count: ends.len(), ends, bytes })
            && *guess < parts.count / 2
            && are_same_bytes(parts.get(*guess).text_bytes(), key)
        {
            return Some(parts.get(parts.count / 2 + *guess));
        }
        self.search(key, guess)
    }

    fn search(self, key: &[u8], guess: &mut usize) -> Option<Self> {
        let parts = self.index();
        let (mut low, mut high) = (0, if self.kind() == Kind::Object { parts.count / 2 } else { 0 });
        let mut middle = if *guess < high { *guess } else { high / 2 };
        while low < high {
            match key_order(parts.get(middle).text_bytes(), key) {
                Ordering::Less => low = middle + 1,
                Ordering::Greater => high = middle,
                Ordering::Equal => {
                    *guess = middle;
                    return Some(parts.get(parts.count / 2 + middle));
                }
            }
            middle = (low + high) / 2;
        }
        None
    }

    /// The stored form of a string.
    pub fn string(text: &str) -> Vec<u8> {
        [&[Kind::String as u8], text.as_bytes()].concat()
    }

    pub fn array(elements: &[Self]) -> Result<Vec<u8>> {
        let mut out = Vec::new();
        write_array(elements.iter().copied(), &mut out).map(|()| out)
    }

    /// Of equal keys, the last counts.
    pub fn object(members: impl IntoIterator<Item = (Self, Self)>) -> Result<Vec<u8>> {
        let mut out = Vec::new();
        write_object(members.into_iter(), &mut out).map(|()| out)
    }

    /// The keys and values of an object.
    pub fn members(self) -> impl Iterator<Item = (Self, Self)> {
        let mut parts = self.parts();
        std::iter::from_fn(move || parts.next().zip(parts.next()))
    }

    pub fn print(self, out: &mut String) {
        match self.kind() {
            Kind::String => push_quoted(self.text(), out),
            Kind::Array => self.print_parts("[", [", ", ", "], "]", out),
            Kind::Object => self.print_parts("{", [", ", ": "], "}", out),
            _ => out.push_str(self.text()),
        }
    }

    #[recursive]
    fn print_parts(self, open: &str, separators: [&str; 2], close: &str, out: &mut String) {
        out.push_str(open);
        for (index, part) in self.parts().enumerate() {
            out.push_str(if index == 0 { "" } else { separators[index % 2] });
            part.print(out);
        }
        out.push_str(close);
    }

    /// Bytes that are equal, and sort, as `jsonb` values do. PostgreSQL puts a lone empty array before all else.
    pub fn key(self) -> Result<Vec<u8>> {
        let mut key = Vec::new();
        if self.kind() != Kind::Array || self.index().count > 0 {
            self.append_key(&mut key)?;
        }
        Ok(key)
    }

    #[recursive]
    fn append_key(self, key: &mut Vec<u8>) -> Result<()> {
        key.push(self.kind() as u8);
        match self.kind() {
            Kind::Null | Kind::Boolean | Kind::String => key.extend(self.0[1..].iter().chain(&[0])),
            Kind::Number => {
                Numeric::parse(self.text()).expect("a stored number")?.encode(key)?;
                key.truncate(key.len() - Numeric::SCALE_BYTES);
            }
            Kind::Array | Kind::Object => {
                key.extend((self.index().count as u32).to_be_bytes());
                self.parts().try_for_each(|part| part.append_key(key))?;
            }
        }
        Ok(())
    }
}

/// Only the parts that are visited count as work.
impl<'a> Input<'a> for Jsonb<'a> {
    fn reader(array: &'a dyn Array) -> impl Fn(usize) -> Self {
        let array = array.as_binary::<i32>();
        move |row| Self(array.value(row))
    }
}

impl<'a> Document<'a> for Jsonb<'a> {
    const IS_BINARY: bool = true;

    #[inline]
    fn kind(self) -> Kind {
        [Kind::Null, Kind::String, Kind::Number, Kind::Boolean, Kind::Array, Kind::Object]
            [usize::from(self.0[0] & 15) - 1]
    }

    fn parts(self) -> impl Iterator<Item = Self> {
        let (parts, is_object) = (self.index(), self.kind() == Kind::Object);
        let part = move |at: usize| parts.get(if is_object { at / 2 + at % 2 * (parts.count / 2) } else { at });
        (0..parts.count).map(part).inspect(|part| checkpoint(size_of::<Self>() + part.0.len()))
    }

    #[inline]
    fn member_near(self, key: &str, guess: &mut usize) -> Result<Option<Self>> {
        Ok(self.find_member(key.as_bytes(), guess))
    }

    fn element(self, place: i32) -> Option<Self> {
        let parts = self.index();
        let index = if place < 0 { parts.count.checked_add_signed(place as isize)? } else { place as usize };
        (self.kind() == Kind::Array && index < parts.count).then(|| parts.get(index))
    }

    #[inline]
    fn unquoted(self) -> Result<Cow<'a, str>> {
        Ok(if self.kind().is_scalar() { self.text().into() } else { self.printed() })
    }

    fn printed(self) -> Cow<'a, str> {
        let mut out = String::new();
        self.print(&mut out);
        out.into()
    }
}

pub(super) fn write_array<'a>(elements: impl Iterator<Item = Jsonb<'a>> + Clone, out: &mut Vec<u8>) -> Result<()> {
    write_container(Kind::Array, elements, out)
}

pub(super) fn write_object<'a>(members: impl Iterator<Item = (Jsonb<'a>, Jsonb<'a>)>, out: &mut Vec<u8>) -> Result<()> {
    let mut members = Vec::from_iter(members);
    members.reverse();
    members.sort_by(|(a, _), (b, _)| key_order(a.0, b.0));
    members.dedup_by_key(|(key, _)| key.0);
    write_container(Kind::Object, members.iter().map(|it| it.0).chain(members.iter().map(|it| it.1)), out)
}

/// An object's `parts` must be its keys, distinct and in their order, and then its values.
pub(super) fn write_container<'a>(
    kind: Kind,
    parts: impl Iterator<Item = Jsonb<'a>> + Clone,
    out: &mut Vec<u8>,
) -> Result<()> {
    let (count, bytes) = parts.clone().fold((0, 0), |(count, bytes), part| (count + 1, bytes + part.0.len()));
    // Each part has a byte at least, so the count fits too.
    let width = [1, 2].into_iter().find(|width| bytes >> (8 * width) == 0).unwrap_or(4);
    check_value(0, bytes + count * width)?;
    out.reserve(1 + (1 + count) * width + bytes);
    out.push(kind as u8 | (width as u8) << 4);
    let ends = parts.clone().scan(0, |end, part| {
        *end += part.0.len();
        Some(*end)
    });
    [count].into_iter().chain(ends).for_each(|number| match width {
        1 => out.push(number as u8),
        _ => out.extend_from_slice(&number.to_le_bytes()[..width]),
    });
    parts.for_each(|part| out.extend_from_slice(part.0));
    Ok(())
}
