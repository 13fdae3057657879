//! The functions of text that depend on letters' case or characters' class, as PostgreSQL has them in the collation `C.utf8`.
//!
//! That is the collation of Seamline's own text. Each function has a twin for the collation `C`, in which only ASCII letters
//! have a case or a class: `upper('Montréal')` is `MONTRÉAL` here, and `MONTRéAL` in [`Strings::Upper`].

use arrow::array::{ArrayRef, AsArray};
use seamline_core::Result;
use serde::{Deserialize, Serialize};

use super::{Function, Patterns, Strings};
use crate::value::letters::{Ctype, is_alphanumeric, to_lower, to_upper};
use crate::value::rows::{Rows, reader};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Unicode {
    Lower,
    Upper,
    Initcap,
    Patterns(Patterns),
    /// `COLLATE "C.utf8"`: its argument, marked for the binder.
    Collate,
    /// The same for `COLLATE "C"`.
    CollateC,
    /// The same for an expression whose collation doesn't follow from the calls that compute it.
    Derived(Derivation),
}

/// The collation of a text, and how it came by it. Among the operands of a call, a later variant prevails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Derivation {
    /// None: it is a subquery's column, whose expression had a conflict.
    Unset,
    Default,
    /// From a column that is declared in `C.utf8`.
    ImplicitUnicode,
    /// From one in `C`, or from the type `name`.
    ImplicitC,
    /// From both of those.
    Conflict,
    /// From a `COLLATE`.
    ExplicitDefault,
    ExplicitUnicode,
    ExplicitC,
}

impl Unicode {
    /// The twin of a function of the collation `C`, if that depends on case or class.
    pub fn twin_of(function: Function) -> Option<Function> {
        Some(Function::Unicode(match function {
            Function::Strings(Strings::Lower) => Self::Lower,
            Function::Strings(Strings::Upper) => Self::Upper,
            Function::Strings(Strings::Initcap) => Self::Initcap,
            Function::Patterns(function) => Self::Patterns(function),
            _ => return None,
        }))
    }

    pub(super) fn apply(self, rows: Rows) -> Result<ArrayRef> {
        let is_ascii = || rows.0[0].as_string::<i32>().is_ascii();
        match self {
            Self::Collate | Self::CollateC | Self::Derived(_) => Ok(rows.0[0].clone()),
            Self::Patterns(function) => function.apply(Ctype::Unicode, rows),
            Self::Lower if is_ascii() => Strings::Lower.apply(rows),
            Self::Upper if is_ascii() => Strings::Upper.apply(rows),
            Self::Lower => map_characters(rows, |_, c| to_lower(c)),
            Self::Upper => map_characters(rows, |_, c| to_upper(c)),
            Self::Initcap => map_characters(rows, |previous, c| match previous.is_some_and(is_alphanumeric) {
                true => to_lower(c),
                false => to_upper(c),
            }),
        }
    }
}

/// Replaces each character by what `map` makes of the one before it and itself.
fn map_characters(rows: Rows, map: impl Fn(Option<char>, char) -> char) -> Result<ArrayRef> {
    rows.texts(reader(&rows.0[0]), |text: &str, out| {
        let mut previous = None;
        for c in text.chars() {
            match map(previous.replace(c), c) {
                mapped if mapped.is_ascii() => out.push(mapped as u8),
                mapped => out.extend_from_slice(mapped.encode_utf8(&mut [0; 4]).as_bytes()),
            }
        }
    })
}
