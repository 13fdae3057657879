//! Chains of `->` and `->>` with constant keys on `jsonb`, such as `attrs -> 'device' ->> 'os'`.
//!
//! A chain is followed in place, one row at a time, so the objects on the way never become columns.

use arrow::array::ArrayRef;
use arrow::datatypes::{BinaryType, Utf8Type};
use seamline_core::Result;

use super::{Documents, Function, Node, Scalar};
use crate::value::Type;
use crate::value::json::{Document, Jsonb, Kind};
use crate::value::rows::{reader, write_bytes};

impl Scalar {
    /// If it is such a chain: the document that it starts from, and its keys in the order in which they are followed.
    pub(super) fn as_member_chain(&self) -> Option<(&Self, Vec<&str>)> {
        let (mut document, mut keys) = (self, Vec::new());
        while let Node::Call(Function::Documents(Documents::Member), arguments) = &document.node
            && arguments[0].ty == Type::Jsonb
            && let Some(Some(key)) = arguments[1].as_literal()
        {
            keys.push(key);
            document = &arguments[0];
        }
        keys.reverse();
        (!keys.is_empty()).then_some((document, keys))
    }
}

/// The member at the end of `keys` in each of `documents`, as a value of `ty`, which is `text` or `jsonb`.
pub(super) fn follow(documents: &ArrayRef, keys: &[&str], ty: Type) -> Result<ArrayRef> {
    let (read, mut guesses) = (reader::<Jsonb>(documents), vec![0; keys.len()]);
    let members = (0..documents.len()).map(|row| {
        let mut steps = keys.iter().zip(&mut guesses);
        steps.try_fold(read(row)?, |value, (key, guess)| value.find_member(key.as_bytes(), guess))
    });
    if ty != Type::Text {
        return write_bytes::<BinaryType, _>(members.map(Ok), |member, out| {
            out.extend_from_slice(member.0);
            Ok(())
        });
    }
    write_bytes::<Utf8Type, _>(members.map(|it| Ok(it.filter(|it| it.kind() != Kind::Null))), |member, out| {
        match member.kind().is_scalar() {
            true => out.extend_from_slice(member.text_bytes()),
            false => out.extend_from_slice(member.printed().as_bytes()),
        }
        Ok(())
    })
}
