//! A template as a list of its patterns and its other characters.

use seamline_core::Result;

use crate::value::rows::check_value;

/// The patterns for times. Of two that start alike, the longer comes first.
const OF_TIMES: &str = "a.d. a.m. ad am b.c. bc cc day ddd dd dy d ff1 ff2 ff3 ff4 ff5 ff6 fx hh24 hh12 hh iddd id iw iyyy \
    iyy iy i j mi mm month mon ms of p.m. pm q rm sssss ssss ss tzh tzm tz us ww w y,yyy yyyy yyy yy y";
const OF_NUMBERS: &str = ", . 0 9 b c d eeee fm g l mi pl pr rn sg sp s th v";

#[derive(Clone, Copy)]
pub enum Part<'a> {
    /// A character, and whether it was in quotes.
    Literal(char, bool),
    Field(Field<'a>),
}

/// A pattern, with the modifiers that those of times can have.
#[derive(Clone, Copy)]
pub struct Field<'a> {
    /// In lower case.
    pub name: &'static str,
    pub written: &'a str,
    /// `FM`, which takes its padding away; `TM`, which does so for a word; or nothing. In either case, as it is written.
    pub prefix: &'a str,
    /// `TH`, which makes a number an ordinal; `SP`, which does nothing; or nothing.
    pub suffix: &'a str,
}

impl Field<'_> {
    pub fn is_bare(&self) -> bool {
        self.prefix.eq_ignore_ascii_case("fm")
    }
}

pub fn of_times(template: &str) -> Result<Vec<Part<'_>>> {
    parts(template, OF_TIMES, &["FM", "fm", "TM", "tm"], &["TH", "th", "SP"])
}

pub fn of_numbers(template: &str) -> Result<Vec<Part<'_>>> {
    parts(template, OF_NUMBERS, &[], &[])
}

fn parts<'a>(mut rest: &'a str, patterns: &'static str, prefixes: &[&str], suffixes: &[&str]) -> Result<Vec<Part<'a>>> {
    fn take<'a>(rest: &mut &'a str, bytes: usize) -> &'a str {
        let taken;
        (taken, *rest) = rest.split_at(bytes);
        taken
    }
    let modifier =
        |rest: &mut &'a str, all: &[&str]| take(rest, 2 * usize::from(all.iter().any(|it| rest.starts_with(it))));
    let (mut parts, mut is_quoted) = (Vec::new(), false);
    while !rest.is_empty() {
        check_value(size_of_val(&parts[..]), size_of::<Part>())?;
        let prefix = if is_quoted { "" } else { modifier(&mut rest, prefixes) };
        let is_next = |name: &&str| {
            let is_word = ["month", "mon", "day", "dy"].contains(name);
            let is_spelt = |it: &str| it == *name || it == name.to_ascii_uppercase() || is_word && it[1..] == name[1..];
            rest.get(..name.len()).is_some_and(|it| it.eq_ignore_ascii_case(name) && is_spelt(it))
        };
        if !is_quoted && let Some(name) = patterns.split_whitespace().find(is_next) {
            let written = take(&mut rest, name.len());
            parts.push(Part::Field(Field { name, written, prefix, suffix: modifier(&mut rest, suffixes) }));
            continue;
        }
        let mut characters = rest.chars();
        match (characters.next(), characters.clone().next()) {
            (Some('"'), _) => is_quoted = !is_quoted,
            (Some('\\'), Some(next)) if is_quoted || next == '"' => {
                parts.extend(characters.next().map(|_| Part::Literal(next, is_quoted)));
            }
            (first, _) => parts.extend(first.map(|it| Part::Literal(it, is_quoted))),
        }
        rest = characters.as_str();
    }
    Ok(parts)
}

/// The ending that makes an ordinal of a number with these digits, in lower case.
pub fn ordinal_ending(digits: &str) -> &'static str {
    match digits.as_bytes() {
        [.., b'1', _] => "th",
        [.., b'1'] => "st",
        [.., b'2'] => "nd",
        [.., b'3'] => "rd",
        _ => "th",
    }
}

/// A number from 1 to 3999, in lower case.
pub fn roman(mut number: i64) -> String {
    const VALUES: [i64; 13] = [1000, 900, 500, 400, 100, 90, 50, 40, 10, 9, 5, 4, 1];
    let mut text = String::new();
    for (value, letters) in VALUES.into_iter().zip("m cm d cd c xc l xl x ix v iv i".split(' ')) {
        text += &letters.repeat((number / value) as usize);
        number %= value;
    }
    text
}

/// Appends a `text` that is in lower case. Its first letter takes the case of the pattern's first, and the others that of its second.
pub fn push_in_case_of(pattern: &str, text: &str, out: &mut String) {
    let mut letters = pattern.bytes().filter(u8::is_ascii_alphabetic).map(|it| it.is_ascii_uppercase());
    let first = letters.next().unwrap_or_default();
    let cases = std::iter::once(first).chain(std::iter::repeat(letters.next().unwrap_or(first)));
    out.extend(text.chars().zip(cases).map(|(c, is_upper)| if is_upper { c.to_ascii_uppercase() } else { c }));
}
