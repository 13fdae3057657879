//! What the binder must know about the PostgreSQL tables that a statement reads, directly or through views, to give
//! PostgreSQL's answer or an error: the labels of their enums, and whether their collation is other than `C`.

use std::collections::BTreeSet;
use std::iter::once;

use seamline_core::Result;
use seamline_core::catalog::Relation;
use seamline_core::source::EnumLabel;

use super::Binder;
use crate::scalar::{Function, Scalar, Strings};
use crate::value::{Foreign, Type};

impl<'a> Binder<'a> {
    /// Records the followed tables under a relation that the statement reads. Fails if its query would now fail upstream.
    pub(super) fn note_followed(&mut self, relation: &'a Relation) -> Result<()> {
        for types in self.context.catalog.upstream_types(relation)? {
            self.in_c.lacks_guards |=
                self.in_c.has_guardable_call && types.needs_guards() && !self.followed.contains(&types);
            self.followed.push(types);
        }
        Ok(())
    }

    /// Fails if `ty` is an enum and `text` is none of its labels.
    pub(super) fn check_enum_literal(&mut self, ty: Type, text: &str) -> Result<()> {
        let Type::Foreign(Foreign::Enum(oid)) = ty else { return Ok(()) };
        let label = EnumLabel { oid, label: text.into() };
        label.check(&self.followed)?;
        self.enum_labels.insert(label);
        Ok(())
    }

    /// The arguments of `function`, made to fail on any non-ASCII text whose result would depend on upstream's collation.
    /// Collations propagate through expressions, and the binder doesn't track them, so this holds for the whole statement.
    pub(super) fn guard_collation(&mut self, function: Function, mut arguments: Vec<Scalar>) -> Vec<Scalar> {
        let guarded = match function {
            Function::Strings(Strings::Lower | Strings::Upper | Strings::Initcap) => 1,
            Function::Patterns(_) if may_classify(&arguments[1], &arguments[arguments.len() - 1]) => 2,
            _ => 0,
        };
        self.in_c.has_guardable_call |= guarded > 0;
        let is_needed = self.followed.iter().any(|types| types.has_unicode_ctype);
        for argument in arguments[..guarded].iter_mut().filter(|_| is_needed) {
            *argument = Scalar::call(Function::Strings(Strings::RequireAscii), vec![argument.clone()], Type::Text);
        }
        arguments
    }

    /// A call that changes the case of `text`, made to fail also on ASCII text that upstream's default collation would treat
    /// otherwise. The collation is that of `text` and of what it is `compared` with.
    pub(super) fn change_case(&mut self, function: Strings, text: Scalar, compared: Option<&Scalar>) -> Scalar {
        let odd = self.followed.iter().map(|types| match function {
            _ if types.has_linguistic_default && once(&text).chain(compared).any(|it| self.is_in_c(it)) => "",
            Strings::Lower => &types.odd_case.lower,
            Strings::Upper => &types.odd_case.upper,
            _ => &types.odd_case.initcap,
        });
        let odd = String::from_iter(BTreeSet::from_iter(odd.flat_map(str::chars)));
        let call = |function, arguments| Scalar::call(Function::Strings(function), arguments, Type::Text);
        let text = match odd.is_empty() {
            true => text,
            false => call(Strings::RequireNoneOf, vec![text, Scalar::literal(Type::Text, &odd)]),
        };
        call(function, self.guard_collation(Function::Strings(function), vec![text]))
    }
}

/// Whether a regular expression may ask for a character's class or case: by an escape, a bracketed class or a flag.
fn may_classify(pattern: &Scalar, flags: &Scalar) -> bool {
    let (Some(Some(pattern)), Some(Some(flags))) = (pattern.as_literal(), flags.as_literal()) else { return true };
    let has_class_escape = pattern.split('\\').skip(1).any(|rest| rest.starts_with(|c: char| c.is_ascii_alphabetic()));
    has_class_escape || pattern.contains("[:") || pattern.contains("(?") || flags.contains(['i', 'x'])
}
