//! Functions of regular expressions.

use std::ops::Range;

use arrow::array::ArrayRef;
use seamline_core::cancel::checkpoint;
use seamline_core::{Result, SqlState};
use serde::{Deserialize, Serialize};

use super::regex::{Flags, Regex, Wanted};
use crate::value::array;
use crate::value::letters::Ctype;
use crate::value::rows::{Output, Rows, check_value, reader};

/// A pattern with its flags' letters, and what they compile to.
type Compiled<'a> = ((&'a str, &'a str), Flags, Regex);

/// Each takes a text, a pattern, and last its flags.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Patterns {
    IsMatch,
    /// The first match's groups, or else itself, as an array.
    Groups,
    /// Takes a replacement too.
    Replace,
    Split,
    Count,
    /// The first match.
    First,
    /// An array of what `Groups` gives for each match, or without the flag `g` for the first, as text.
    Matches,
}

impl Patterns {
    pub(super) fn apply<'a>(self, ctype: Ctype, rows: Rows<'a>) -> Result<ArrayRef> {
        match self {
            Self::IsMatch => {
                self.each(ctype, rows, Wanted::Existence, |regex, text, _, _| Ok(Some(regex.is_match(text))))
            }
            Self::Count => {
                self.each(ctype, rows, Wanted::Range, |regex, text, _, _| Ok(Some(all(regex, text).count() as i32)))
            }
            Self::First => self
                .each(ctype, rows, Wanted::Range, |regex, text, _, _| Ok(all(regex, text).next().map(|it| &text[it]))),
            Self::Split => self.each(ctype, rows, Wanted::Range, |regex, text, _, _| split(regex, text).map(Some)),
            Self::Groups => self.each(ctype, rows, Wanted::Groups, |regex, text, _, _| {
                regex.find(text, 0).map(|(found, _)| groups(regex, text, found)).transpose()
            }),
            Self::Matches => self.each(ctype, rows, Wanted::Groups, |regex, text, _, flags| {
                let mut from = Some(0);
                let next = || {
                    let (found, next) = regex.find(text, from?)?;
                    from = flags.is_global.then_some(next);
                    Some(groups(regex, text, found).map(Some))
                };
                array::try_join(std::iter::from_fn(next)).map(Some)
            }),
            Self::Replace => self.each(ctype, rows, Wanted::Groups, |regex, text, with, flags| {
                replace(regex, text, with, flags.is_global).map(Some)
            }),
        }
    }

    /// Calls `f` with each row's pattern, text, third argument and flags. A pattern is compiled anew only when it
    /// changes, and a bad one fails only the rows that reach it.
    fn each<'a, R: Output>(
        self,
        ctype: Ctype,
        rows: Rows<'a>,
        wanted: Wanted,
        f: impl Fn(&mut Regex, &'a str, &'a str, Flags) -> Result<Option<R>>,
    ) -> Result<ArrayRef> {
        let [texts, patterns, thirds, letters] =
            [0, 1, 2, rows.0.len() - 1].map(|index| reader::<&str>(&rows.0[index]));
        let mut last_by_ctype: [Option<Compiled>; 2] = [None, None];
        rows.each(|row| {
            let (Some(text), Some(third), Some(source)) = (texts(row), thirds(row), patterns(row).zip(letters(row)))
            else {
                return Ok(None);
            };
            // Within ASCII the ctypes agree, and `C` has the quicker automata.
            let is_ascii = || text.is_ascii() && source.0.is_ascii() && !may_have_code(source.0);
            let ctype = if ctype == Ctype::Ascii || is_ascii() { Ctype::Ascii } else { ctype };
            let last = &mut last_by_ctype[ctype as usize];
            if last.as_ref().is_none_or(|last| last.0 != source) {
                let flags = Flags::parse(source.1)?;
                if flags.is_global && !matches!(self, Self::Replace | Self::Matches) {
                    return Err(
                        SqlState::INVALID_ARGUMENT.error("this function does not support the \"global\" option")
                    );
                }
                *last = Some((source, flags, Regex::new(source.0, flags, ctype, wanted)?));
            }
            let (_, flags, regex) = last.as_mut().expect("a pattern");
            f(regex, text, third, *flags)
        })
    }
}

/// Whether a pattern may spell a character by its code, as in `\u212A`.
fn may_have_code(pattern: &str) -> bool {
    pattern.as_bytes().windows(2).any(|pair| matches!(pair, [b'\\', b'u' | b'U' | b'x']))
}

fn all(regex: &mut Regex, text: &str) -> impl Iterator<Item = Range<usize>> {
    let mut from = 0;
    std::iter::from_fn(move || regex.find(text, from).inspect(|found| from = found.1).map(|found| found.0))
}

fn groups(regex: &mut Regex, text: &str, found: Range<usize>) -> Result<String> {
    let captures = regex.captures(text, found);
    let groups = captures.iter().skip((captures.len() > 1).into());
    array::join(groups.map(|group| group.clone().map(|group| &text[group])))
}

fn split(regex: &mut Regex, text: &str) -> Result<String> {
    let mut done = 0;
    let pieces = all(regex, text).map(Some).chain([None]).filter_map(|found| match found {
        // An empty match at either end, or right after another, divides nothing.
        Some(found) if found.start == text.len() || found.end == done => None,
        Some(found) => Some(&text[std::mem::replace(&mut done, found.end)..found.start]),
        None => Some(&text[done..]),
    });
    array::join(pieces.map(Some))
}

fn replace(regex: &mut Regex, text: &str, replacement: &str, is_global: bool) -> Result<String> {
    let (mut out, mut done, mut from) = (String::new(), 0, Some(0));
    while let Some((found, next)) = from.and_then(|from| regex.find(text, from)) {
        out += &text[done..found.start];
        checkpoint(replacement.len());
        let (mut chars, mut captures) = (replacement.chars().peekable(), None);
        while let Some(c) = chars.next() {
            let copied = match chars.next_if(|next| c == '\\' && matches!(next, '1'..='9' | '&' | '\\')) {
                Some('&') => Some(found.clone()),
                Some(digit @ '1'..='9') => {
                    let captures = captures.get_or_insert_with(|| regex.captures(text, found.clone()));
                    captures.get(digit as usize - '0' as usize).cloned().flatten()
                }
                _ => {
                    out.push(c);
                    None
                }
            };
            let copied = &text[copied.unwrap_or_default()];
            check_value(out.len(), copied.len())?;
            out += copied;
        }
        (done, from) = (found.end, Some(next).filter(|_| is_global));
    }
    Ok(out + &text[done..])
}
