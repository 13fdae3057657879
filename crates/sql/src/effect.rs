//! The functions that have side effects.
//!
//! An expression may be copied, reordered, or evaluated on another worker, so it can have no effects. A call of one of
//! these is therefore allowed only as a whole item of the outermost select list. There the query computes its
//! arguments, as an array of text, and the session makes the call for each row of the result.

use arrow::array::ArrayRef;
use seamline_core::Result;
use seamline_core::cluster::Signal;

use crate::value::Type;

/// A function with a side effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// `set_config(name, value, is_local)`.
    SetConfig,
    /// `pg_sleep(seconds)`. Its result is an empty text, as there is no type `void`.
    Sleep,
    /// `pg_cancel_backend(pid)` or `pg_terminate_backend(pid)`.
    Signal(Signal),
}

impl Effect {
    pub(crate) fn named(name: &str) -> Option<Self> {
        match name {
            "set_config" => Some(Self::SetConfig),
            "pg_sleep" => Some(Self::Sleep),
            "pg_cancel_backend" => Some(Self::Signal(Signal::Cancel)),
            "pg_terminate_backend" => Some(Self::Signal(Signal::Terminate)),
            _ => None,
        }
    }

    pub(crate) fn argument_types(self) -> &'static [Type] {
        match self {
            Self::SetConfig => &[Type::Text, Type::Text, Type::Boolean],
            Self::Sleep => &[Type::Double],
            Self::Signal(_) => &[Type::Int],
        }
    }

    /// The type of its result.
    pub fn result_type(self) -> Type {
        if let Self::Signal(_) = self { Type::Boolean } else { Type::Text }
    }

    /// The arguments in one row of an effect's column, as text.
    pub fn arguments(column: &ArrayRef, row: usize) -> Result<Vec<Option<String>>> {
        let array = Type::TEXTS.to_text(column, row).expect("ARRAY[...] is never NULL");
        Ok(Type::TEXTS.items(&array)?.iter().map(|item| item.as_deref().map(String::from)).collect())
    }
}
