//! Finds the calls of `to_char`, `to_date` and `to_timestamp` in stored SQL whose results format 32 has changed.
//!
//! They take templates and numbers, such as NaN, that used to be errors. A literal template for times either was refused with its
//! view, or gives what it always gave. That is the common call, so its views stay readable through the upgrade.

/// Whether this SQL, in lower case, may have such a call with a computed template, or with one for numbers.
pub(super) fn may_have_changed(sql: &str) -> bool {
    let mut names = ["to_char", "to_date", "to_timestamp"].into_iter().flat_map(|name| sql.match_indices(name));
    names.any(|(at, name)| is_unchanged(&sql[at + name.len()..]) != Some(true))
}

/// Takes the text after a function's name. None if it can't tell.
fn is_unchanged(text: &str) -> Option<bool> {
    let text = text.trim_start().strip_prefix('(')?;
    let (mut depth, mut quote, mut comma) = (0, None, None);
    for (at, character) in text.char_indices() {
        match (character, quote) {
            ('\\', _) | ('$', None) => return None,
            (_, Some(open)) => quote = quote.filter(|_| character != open),
            _ if text[at..].starts_with("--") || text[at..].starts_with("/*") => return None,
            ('\'' | '"', _) => quote = Some(character),
            ('(' | '[', _) => depth += 1,
            (',', _) if depth == 0 => comma = Some(at),
            (')' | ']', _) if depth > 0 => depth -= 1,
            (')', _) => return Some(comma.is_none_or(|comma| is_literal_for_times(text[comma + 1..at].trim()))),
            _ => {}
        }
    }
    None
}

fn is_literal_for_times(argument: &str) -> bool {
    let template = argument.strip_prefix('\'').and_then(|it| it.strip_suffix('\'')).filter(|it| !it.contains('\''));
    let is_for_numbers = |it: &str| it.contains(['9', '0']) && it.chars().all(|it| "fm$ 90,g.d%".contains(it));
    template.is_some_and(|it| !is_for_numbers(it))
}

#[cfg(test)]
mod tests {
    use super::may_have_changed;

    #[test]
    fn only_literal_templates_for_times_are_unchanged() {
        for call in ["to_char(f(a, ')'), 'yyyy-mm-01')", "to_date (a, 'dd') || to_timestamp(b / 1000)"] {
            assert!(!may_have_changed(call), "{call}");
        }
        for call in [
            "to_char(a, 'fm990d00')",
            "to_char(a, b)",
            "to_char(a, 'dd' || b || 'mm')",
            "to_char(to_date(a, b), 'dd')",
            "to_char(a, 'dd'), to_char(a, '9')",
            "to_char(a /* , 'dd') */, b)",
            "\"to_char\"(a, b)",
        ] {
            assert!(may_have_changed(call), "{call}");
        }
    }
}
