//! Regular expressions, in what PostgreSQL's dialect and the `regex` crate's have in common.
//!
//! Of the matches that start first, the crate prefers the earlier alternative and PostgreSQL the longest. So where more
//! than the fact of a match is wanted, the longest one's end is found first.

use std::ops::Range;

use arrow::array::ArrayRef;
use regex_automata::meta::Regex;
use regex_automata::util::captures::Captures;
use regex_automata::util::syntax;
use regex_automata::{Anchored, Input, MatchKind};
use seamline_core::{Result, SqlState};
use serde::{Deserialize, Serialize};

use crate::error::{INVALID_REGEX, unsupported};
use crate::value::array;
use crate::value::rows::{Rows, check_bytes, reader};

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
}

struct Pattern {
    first: Regex,
    /// What finds the end of the longest match, and then its groups. A lazy pattern has no use for them.
    longest: Option<(Regex, Regex)>,
    is_global: bool,
}

impl Pattern {
    fn new(pattern: &str, flags: &str, function: Patterns) -> Result<Self> {
        if let Some(flag) =
            flags.chars().find(|&flag| !"ci".contains(flag) && (flag, function) != ('g', Patterns::Replace))
        {
            return Err(match "bemnpqstwx".contains(flag) {
                true => unsupported(format!("the flag {flag} of a regular expression")),
                false => SqlState::INVALID_ARGUMENT.error(format!("invalid regular expression option: \"{flag}\"")),
            });
        }
        let any_case = flags.rfind('i') > flags.rfind('c');
        let (translated, [is_greedy, is_lazy]) = translate(pattern, any_case)?;
        let syntax = syntax::Config::new().case_insensitive(any_case).dot_matches_new_line(true);
        let build = |text: &str, kind| {
            let built = Regex::builder().syntax(syntax).configure(Regex::config().match_kind(kind)).build(text);
            built.map_err(|_| INVALID_REGEX.error(format!("invalid regular expression: \"{pattern}\"")))
        };
        let first = build(&translated, MatchKind::LeftmostFirst)?;
        let longest = match (function, is_lazy) {
            (Patterns::IsMatch, _) => None,
            (_, true) if is_greedy => {
                return Err(unsupported("a regular expression that is partly greedy and partly lazy"));
            }
            (_, true) => None,
            _ => Some((
                build(&translated, MatchKind::All)?,
                build(&format!(r"(?:{translated})\z"), MatchKind::LeftmostFirst)?,
            )),
        };
        Ok(Self { first, longest, is_global: function != Patterns::Replace || flags.contains('g') })
    }

    /// Each match, with its groups.
    fn matches<'a>(&'a self, text: &'a str) -> impl Iterator<Item = (Range<usize>, Captures)> + 'a {
        let mut from = Some(0);
        std::iter::from_fn(move || {
            let mut groups = self.first.create_captures();
            self.first.search_captures(&Input::new(text).range(from?..), &mut groups);
            let mut found = groups.get_match()?.range();
            let at = |text| Input::new(text).range(found.start..).anchored(Anchored::Yes);
            if let Some((all, whole)) = &self.longest
                && let Some(end) = all.search_half(&at(text)).map(|it| it.offset()).filter(|&end| end > found.end)
            {
                groups = whole.create_captures();
                whole.search_captures(&at(&text[..end]), &mut groups);
                found.end = end;
            }
            let skipped = if found.is_empty() { text[found.end..].chars().next().map(char::len_utf8) } else { Some(0) };
            from = skipped.filter(|_| self.is_global).map(|skipped| found.end + skipped);
            Some((found, groups))
        })
    }

    fn replace(&self, text: &str, replacement: &str) -> Result<String> {
        let (mut out, mut done) = (String::new(), 0);
        for (found, groups) in self.matches(text) {
            out += &text[done..found.start];
            let mut chars = replacement.chars().peekable();
            while let Some(c) = chars.next() {
                match chars.next_if(|next| c == '\\' && matches!(next, '1'..='9' | '&' | '\\')) {
                    None | Some('\\') => out.push(c),
                    Some(group) => {
                        out.extend(groups.get_group(group.to_digit(10).unwrap_or(0) as usize).map(|it| &text[it]))
                    }
                }
                check_bytes(out.len())?;
            }
            done = found.end;
        }
        Ok(out + &text[done..])
    }

    fn split(&self, text: &str) -> String {
        let (mut pieces, mut done) = (Vec::new(), 0);
        for (found, _) in self.matches(text) {
            // An empty match at either end, or right after another, divides nothing.
            if found.start < text.len() && found.end > done {
                pieces.push(&text[done..found.start]);
                done = found.end;
            }
        }
        array::join(pieces.into_iter().chain([&text[done..]]).map(Some))
    }

    fn groups(&self, text: &str) -> Option<String> {
        let (_, groups) = self.matches(text).next()?;
        Some(array::join(groups.iter().skip((groups.group_len() > 1).into()).map(|group| group.map(|it| &text[it]))))
    }
}

impl Patterns {
    pub(super) fn apply(self, rows: Rows) -> Result<ArrayRef> {
        let arguments: Vec<_> = rows.0.iter().map(reader::<&str>).collect();
        // It is compiled anew only when it changes, and a bad one fails only the rows that reach it.
        let mut last: Option<((&str, &str), std::rc::Rc<Pattern>)> = None;
        let mut read = |row| {
            let (Some(text), Some(source)) =
                (arguments[0](row), arguments[1](row).zip(arguments[arguments.len() - 1](row)))
            else {
                return Ok(None);
            };
            let known = last.take().filter(|last| last.0 == source).map(|last| Ok(last.1));
            let pattern = known.unwrap_or_else(|| Pattern::new(source.0, source.1, self).map(Into::into))?;
            last = Some((source, pattern.clone()));
            Result::<_>::Ok(Some((text, pattern)))
        };
        match self {
            Self::IsMatch => rows.each(|row| Ok(read(row)?.map(|(text, pattern)| pattern.first.is_match(text)))),
            Self::Count => rows.each(|row| Ok(read(row)?.map(|(text, pattern)| pattern.matches(text).count() as i32))),
            Self::Groups => rows.each(|row| Ok(read(row)?.and_then(|(text, pattern)| pattern.groups(text)))),
            Self::Split => rows.each(|row| Ok(read(row)?.map(|(text, pattern)| pattern.split(text)))),
            Self::Replace => rows.each(|row| {
                read(row)?.zip(arguments[2](row)).map(|((text, pattern), with)| pattern.replace(text, with)).transpose()
            }),
        }
    }
}

/// A pattern in the crate's dialect, and whether it has greedy parts and lazy ones.
fn translate(pattern: &str, any_case: bool) -> Result<(String, [bool; 2])> {
    let foreign = |what: &str| Err(unsupported(format!("{what} in a regular expression")));
    if let Some(what) =
        ["(?=", "(?!", "(?<", "&&", "--", "~~", "[[.", "[[="].iter().find(|what| pattern.contains(**what))
    {
        return foreign(what);
    } else if any_case && !pattern.is_ascii() {
        return foreign("ignoring the case of letters beyond ASCII");
    }
    let (mut translated, mut chars, mut kinds, mut in_class) =
        (String::new(), pattern.chars().peekable(), [false; 2], false);
    while let Some(c) = chars.next() {
        match chars.next_if(|_| c == '\\') {
            None => {
                let is_choice = !in_class && "*+?}|".contains(c) && !translated.ends_with('(');
                let lazy = chars.next_if(|&next| is_choice && next == '?');
                kinds[usize::from(lazy.is_some())] |= is_choice;
                in_class = c == '[' || in_class && (c != ']' || translated.ends_with([':', '[']));
                translated.extend([c].into_iter().chain(lazy));
            }
            Some('d') => translated.push_str("[0-9]"),
            Some('D') => translated.push_str("[^0-9]"),
            Some('s') => translated.push_str("[[:space:]]"),
            Some('S') => translated.push_str("[^[:space:]]"),
            Some('w') => translated.push_str("[[:word:]]"),
            Some('W') => translated.push_str("[^[:word:]]"),
            Some('y') => translated.push_str(r"(?-u:\b)"),
            Some('m') => translated.push_str(r"(?-u:\b{start})"),
            Some('M') => translated.push_str(r"(?-u:\b{end})"),
            Some(c @ ('n' | 'r' | 't')) => translated.extend(['\\', c]),
            Some(c) if c.is_alphanumeric() => return foreign(&format!("\\{c}")),
            Some(c) => translated.push_str(&format!("\\x{{{:x}}}", u32::from(c))),
        }
    }
    Ok((translated, kinds))
}
