//! `LIKE`, with a backslash as the escape character.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, StringArray};
use arrow::buffer::BooleanBuffer;
use arrow::compute::kernels::comparison;
use memchr::memmem;
use seamline_core::Result;
use seamline_core::cancel::checkpoint;

use crate::error::{INVALID_ESCAPE, INVALID_USE_OF_ESCAPE};
use crate::value::rows::{Operand, Rows, string_bytes};

pub fn like(rows: Rows) -> Result<ArrayRef> {
    let patterns = rows.0[1].as_string::<i32>();
    let constant = (patterns.len() == 1 && patterns.is_valid(0)).then(|| patterns.value(0));
    let Some(pattern) = constant.filter(|pattern| !pattern.contains(['_', '\\'])) else { return rows.map2(matches) };
    match Vec::from_iter(pattern.splitn(9, '%'))[..] {
        ["", part, ""] if !part.is_empty() => Ok(Arc::new(contains(rows.0[0].as_string(), part.as_bytes()))),
        // Arrow has a kernel for each of these shapes. For others it would compile a regular expression.
        [_] | [_, ""] | ["", _] | ["", _, ""] => {
            Ok(Arc::new(comparison::like(&Operand(&rows.0[0]), &Operand(&rows.0[1]))?))
        }
        [first, ref middle @ .., last] if !last.contains('%') => {
            let middle = Vec::from_iter(middle.iter().map(memmem::Finder::new));
            let holds = |text: &str| {
                let inner = text.strip_prefix(first)?.strip_suffix(last)?.as_bytes();
                middle.iter().try_fold(inner, |rest, part| Some(&rest[part.find(rest)? + part.needle().len()..]))?;
                Some(())
            };
            rows.map(|text| Ok(holds(text).is_some()))
        }
        _ => rows.map2(matches),
    }
}

/// Which of `texts` contain `part`. They lie end to end, so one search with wide vectors runs through all that don't.
fn contains(texts: &StringArray, part: &[u8]) -> BooleanArray {
    let (ends, finder) = (texts.value_offsets(), memmem::Finder::new(part));
    let (bytes, mut holds, mut row) = (&texts.value_data()[..ends[texts.len()] as usize], vec![false; texts.len()], 0);
    checkpoint(string_bytes(texts));
    while let Some(start) = finder.find(&bytes[ends[row] as usize..]).map(|at| ends[row] as usize + at) {
        checkpoint(part.len());
        row += ends[row + 1..].iter().take_while(|&&end| end as usize <= start).count();
        // If the first match runs on into the next text, so does any later one that begins in this text.
        holds[row] = start + part.len() <= ends[row + 1] as usize;
        row += 1;
    }
    BooleanArray::new(BooleanBuffer::collect_bool(holds.len(), |row| holds[row]), texts.nulls().cloned())
}

/// Whether matching against this pattern may fail.
pub fn ends_in_escape(pattern: &str) -> bool {
    pattern.bytes().rev().take_while(|&byte| byte == b'\\').count() % 2 == 1
}

/// After a mismatch, only the last `%` is tried further on. An escape at the end is an error only once it is reached.
fn matches(text: &str, pattern: &str) -> Result<bool> {
    let dangling = || Err(INVALID_ESCAPE.error("LIKE pattern must not end with escape character"));
    let after_character = |text: &[u8]| 1 + text[1..].iter().take_while(|&&byte| byte & 0xc0 == 0x80).count();
    let (mut text, mut pattern, mut retry) = (text.as_bytes(), pattern.as_bytes(), None);
    while let [next, ..] = text {
        (text, pattern) = match pattern {
            [b'%', ..] => {
                let (wildcards, rest) = pattern.split_at(pattern.iter().take_while(|it| b"%_".contains(it)).count());
                for _ in wildcards.iter().filter(|&&it| it == b'_') {
                    if text.is_empty() {
                        return Ok(false);
                    }
                    text = &text[after_character(text)..];
                }
                match rest {
                    [] => return Ok(true),
                    [b'\\'] => return dangling(),
                    _ => *retry.insert((text, rest)),
                }
            }
            [b'_', rest @ ..] => (&text[after_character(text)..], rest),
            [b'\\'] => return dangling(),
            [b'\\', wanted, rest @ ..] if wanted == next => (&text[1..], rest),
            [wanted, rest @ ..] if wanted == next && *wanted != b'\\' => (&text[1..], rest),
            _ => {
                let Some((from, rest)) = retry else { return Ok(false) };
                checkpoint(1 + from.len() - text.len());
                *retry.insert((&from[after_character(from)..], rest))
            }
        };
    }
    Ok(pattern.iter().all(|&byte| byte == b'%'))
}

/// A pattern with this escape character, or with none, as one with a backslash.
pub fn with_backslashes(pattern: &str, escape: &str) -> Result<String> {
    if escape.chars().nth(1).is_some() {
        return Err(INVALID_ESCAPE.error("invalid escape string"));
    }
    let (mut out, mut is_escaped) = (String::new(), false);
    for c in pattern.chars() {
        let is_escape = !is_escaped && escape.starts_with(c);
        out.extend(
            (is_escape || c == '\\' && !is_escaped).then_some('\\').into_iter().chain((!is_escape).then_some(c)),
        );
        is_escaped = is_escape;
    }
    Ok(out)
}

/// The regular expression for a pattern of `SIMILAR TO`. Its one group is the part between two escaped double quotes.
pub fn similar_as_regex(pattern: &str, escape: &str) -> Result<String> {
    if escape.chars().count() > 1 {
        return Err(INVALID_ESCAPE.error("invalid escape string"));
    }
    let (mut regex, mut chars, mut separators) =
        (String::from("^(?:"), pattern.chars(), ["){1,1}?(", "){1,1}(?:"].into_iter());
    // How many brackets are open, and whether the next `]` would still be the first member of their class.
    let (mut depth, mut leading) = (0, 0i32);
    while let Some(c) = chars.next() {
        match c {
            _ if escape.starts_with(c) => match chars.next() {
                Some('"') if depth == 0 => {
                    let message = "SQL regular expression may not contain more than two escape-double-quote separators";
                    regex += separators.next().ok_or_else(|| INVALID_USE_OF_ESCAPE.error(message))?;
                }
                Some(escaped) => {
                    regex.extend(['\\', escaped]);
                    leading = 0;
                }
                None => {}
            },
            _ if depth > 0 => {
                regex.extend((c == '\\').then_some(c).into_iter().chain([c]));
                depth += i32::from(c == '[') - i32::from(c == ']' && leading == 0);
                leading = if c == '^' { (leading - 1).max(0) } else { 0 };
            }
            '[' => {
                regex.push(c);
                (depth, leading) = (1, 2);
            }
            '%' => regex += ".*",
            '_' => regex.push('.'),
            '(' => regex += "(?:",
            '\\' | '.' | '^' | '$' => regex.extend(['\\', c]),
            _ => regex.push(c),
        }
    }
    Ok(regex + ")$")
}
