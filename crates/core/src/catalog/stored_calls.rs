//! What the expressions of a stored plan call, as far as an upgrade must know that.
//!
//! Their code is JSON: a list of instructions in postfix order, each with the type of its result.

use crate::expr::Expr;
use crate::plan::Plan;

/// For each instruction of a `plan` that starts with this text, the code before it and the code after that text.
fn around<'a>(plan: &'a Plan, start: &'a str) -> impl Iterator<Item = (&'a str, &'a str)> {
    let code = |expr: &'a Expr| if let Expr::Call { code, .. } = expr { str::from_utf8(code).ok() } else { None };
    let places =
        move |code: &'a str| code.match_indices(start).map(move |(at, _)| (&code[..at], &code[at + start.len()..]));
    plan.expressions().into_iter().filter_map(code).flat_map(places)
}

/// Whether a plan casts text to floats, or to arrays of them.
pub(super) fn parses_floats(plan: &Plan) -> bool {
    let has_any = |ty: &str, names: &[&str]| names.iter().any(|name| ty.contains(name));
    around(plan, r#"],[{"Call":["Cast",1]},"#).any(|(before, after)| {
        let (from, to) = (before.rsplit(',').next().unwrap_or(before), after.split(']').next().unwrap_or(after));
        // An array has its elements' OID.
        has_any(from, &["Text", "Varchar", "Char", "Name", "Array"]) && has_any(to, &["Double", "Real", "700", "701"])
    })
}

/// Whether a plan has a regular expression of `C.utf8` that is computed, or may name a character outside ASCII.
pub(super) fn may_match_other_letters(plan: &Plan) -> bool {
    around(plan, r#"[{"Call":[{"Unicode":{"Patterns":"#).any(|(before, after)| {
        let count = after.split_once("]},").and_then(|(call, _)| call.rsplit(',').next()?.parse().ok());
        // All arguments but the first are constants if that many literals end the code before the call.
        let mut constants = before.rsplit(r#"],[{"#).take(count.unwrap_or(usize::MAX) - 1);
        let has_escape = |it: &str| ["u", "U", "x", "0", "7"].iter().any(|letter| it.contains(&format!("\\{letter}")));
        constants.any(|it| !it.starts_with(r#""Literal":"#) || !it.is_ascii() || has_escape(it))
    })
}
