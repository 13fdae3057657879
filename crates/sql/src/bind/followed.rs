//! What the binder must know about the PostgreSQL tables that a statement reads, directly or through views, to give
//! PostgreSQL's answer or an error: the labels of their enums, and whether their collation is other than `C`, or their
//! encoding other than UTF-8.

use std::collections::BTreeSet;
use std::iter::once;

use seamline_core::Result;
use seamline_core::catalog::Relation;
use seamline_core::source::{EnumLabel, OddCase, UpstreamTypes};

use super::ctype::Tables;
use super::expr::Value;
use super::{Binder, Table};
use crate::rel::Sort;
use crate::scalar::{Arrays, Documents, Function, Patterns, Scalar, Strings, Templates};
use crate::value::{Foreign, Type};

impl<'a> Binder<'a> {
    /// Records the followed tables under a relation that the statement reads. Fails if its query would now fail upstream.
    pub(super) fn note_followed(&mut self, relation: &'a Relation) -> Result<()> {
        self.in_c.ctypes.note_read(Tables::beneath(self.context.catalog, relation));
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

    /// Text whose bytes are asked for, made to fail if it has others in a followed table's encoding.
    pub(super) fn guard_bytes(&mut self, text: Scalar) -> Scalar {
        self.require_single_bytes(text, UpstreamTypes::has_other_bytes)
    }

    /// The same for its characters' codes. `LATIN1` has those of Unicode. It is the one encoding that has other bytes than UTF-8
    /// in the same order, but the option `collation = 'C'` gives that order to any.
    pub(super) fn guard_codes(&mut self, text: Scalar) -> Scalar {
        let in_c = self.context.catalog.iter().filter(|(_, table)| table.has_option("collation", "C"));
        let in_c = Vec::from_iter(in_c.filter_map(|(_, table)| Some(&table.source.as_ref()?.types)));
        self.require_single_bytes(text, |types| {
            types.has_other_encoding && (types.counts_bytes || types.has_other_byte_order || in_c.contains(&types))
        })
    }

    /// Text whose characters are counted or told apart, made to fail if upstream would take one of them for several.
    pub(super) fn guard_characters(&mut self, text: Scalar) -> Scalar {
        self.require_single_bytes(text, |types| types.counts_bytes)
    }

    /// A value that is about to be converted, made to fail if the result would depend on a followed table's encoding.
    pub(super) fn guard_conversion(&mut self, value: Value, to: Type) -> Value {
        let (from, into) = (value.ty().map(|ty| ty.element().unwrap_or(ty)), to.element().unwrap_or(to));
        let guard = match into {
            _ if from == Some(into) => return value,
            _ if from == Some(Type::Jsonb) && (into.is_text() || into == Type::Json) => {
                return self.guard_key_order(value.settle()).into();
            }
            Type::Bytea | Type::Char => Strings::RequireSingleBytes,
            Type::Name => Strings::RequireWholeName,
            _ => return value,
        };
        let is_text = match &value {
            Value::Quoted(text, _) => !text.is_ascii(),
            _ => from.is_some_and(|from| from.is_text() && from != Type::Char),
        };
        self.in_c.has_guardable_call |= is_text;
        // A name is cut between characters.
        let differs = |types: &UpstreamTypes| types.has_other_bytes() || types.has_other_encoding && into == Type::Name;
        match is_text && self.followed.iter().any(|types| differs(types)) {
            true => Scalar::call(Function::Strings(guard), vec![value.settle().cast(Type::Text)], Type::Text).into(),
            false => value,
        }
    }

    /// Whether `jsonb` may have its keys in another order upstream.
    pub(super) fn has_other_key_order(&mut self) -> bool {
        self.in_c.has_guardable_call = true;
        self.followed.iter().any(|types| types.has_other_bytes())
    }

    /// A value that is about to be printed, listed or put in order, made to fail if it has `jsonb` whose keys may be in another order upstream.
    pub(super) fn guard_key_order(&mut self, value: Scalar) -> Scalar {
        let ty = value.ty;
        match ty.has_jsonb() && self.has_other_key_order() {
            true => Scalar::call(Function::Documents(Documents::RequireKeyOrder), vec![value], ty),
            false => value,
        }
    }

    /// The same for several values, in place.
    pub(super) fn guard_key_orders<'s>(&mut self, values: impl IntoIterator<Item = &'s mut Scalar>) {
        for value in values.into_iter().filter(|value| value.ty.has_jsonb()) {
            *value = self.guard_key_order(value.clone());
        }
    }

    /// A value with the guard that `order` has put on it, if any, so that `DISTINCT` finds it among those keys.
    pub(super) fn guard_as_in(&mut self, order: &[Sort], value: Scalar) -> Scalar {
        let guarded = self.guard_key_order(value.clone());
        if order.iter().any(|sort| sort.key == guarded.clone().key()) { guarded } else { value }
    }

    /// The rows for a client, with that guard on each column.
    pub(super) fn guard_output(&mut self, table: Table) -> Result<Table> {
        if !table.columns.iter().any(|column| column.var.ty.has_jsonb()) || !self.has_other_key_order() {
            return Ok(table);
        }
        let columns = table.columns.into_iter().map(|it| (it.name, self.guard_key_order(it.var.into()).into()));
        let columns = columns.collect();
        self.table(table.rel, columns)
    }

    /// In place of a call that prints a part of a `jsonb`, one that guards the keys of that part, if they need it.
    pub(super) fn guard_part(&mut self, function: Function, arguments: &[Scalar], gives: Type) -> Option<Scalar> {
        let finds = matches!(function, Function::Documents(Documents::Member | Documents::Element | Documents::Path));
        (finds && gives == Type::Text && arguments[0].ty == Type::Jsonb && self.has_other_key_order()).then(|| {
            let part = self.guard_key_order(Scalar::call(function, arguments.to_vec(), Type::Jsonb));
            Scalar::call(Function::Documents(Documents::Path), vec![part, Scalar::literal(Type::TEXTS, "{}")], gives)
        })
    }

    fn require_single_bytes(&mut self, text: Scalar, is_needed: impl Fn(&UpstreamTypes) -> bool) -> Scalar {
        self.in_c.has_guardable_call = true;
        let is_ascii = text.as_literal().is_some_and(|literal| literal.is_none_or(str::is_ascii));
        match !is_ascii && self.followed.iter().any(|types| is_needed(types)) {
            true => Scalar::call(Function::Strings(Strings::RequireSingleBytes), vec![text], Type::Text),
            false => text,
        }
    }

    /// The arguments of `function`, made to fail on any non-ASCII text whose result would depend on upstream's encoding.
    pub(super) fn guard_encoding(&mut self, function: Function, mut arguments: Vec<Scalar>) -> Vec<Scalar> {
        use Strings::*;
        let counted: &[usize] = match function {
            Function::Strings(OctetLength) => return vec![self.guard_bytes(arguments.remove(0))],
            Function::Strings(Ascii) => return vec![self.guard_codes(arguments.remove(0))],
            Function::Strings(Length | Substring | Left | Right | Position | Overlay | Reverse) => &[0],
            Function::Strings(Pad { .. }) => &[0, 2],
            Function::Strings(Trim { .. }) => &[1],
            Function::Strings(Translate) => &[1, 2],
            // A delimiter that is NULL splits between all characters.
            Function::Arrays(Arrays::Split) if arguments[1].as_literal().flatten().is_none() => &[0],
            Function::Patterns(Patterns::IsMatch) if matches_only_ascii(&arguments[1]) => &[],
            Function::Patterns(_) => &[0, 1],
            Function::Templates(Templates::Format) if may_have_width(&arguments[0]) => {
                &Vec::from_iter(1..arguments.len())
            }
            _ => &[],
        };
        if matches!(function, Function::Patterns(_)) && may_go_by_codes(&arguments[1]) {
            for argument in &mut arguments[..2] {
                *argument = self.require_single_bytes(argument.clone(), |types| types.has_other_byte_order);
            }
        }
        for &place in counted {
            arguments[place] = self.guard_characters(arguments[place].clone());
        }
        arguments
    }

    /// A call that changes the case of `text`, made to fail also on ASCII text that upstream's default collation would treat
    /// otherwise. The collation is that of `text` and of what it is `compared` with.
    pub(super) fn change_case(&mut self, function: Strings, text: Scalar, compared: Option<&Scalar>) -> Scalar {
        let twin = self.in_unicode(Function::Strings(function), once(&text).chain(compared));
        self.in_c.has_guardable_call = true;
        let has_odd_case = self.followed.iter().any(|types| types.odd_case != OddCase::default());
        let is_in_c = has_odd_case && once(&text).chain(compared).any(|it| self.is_in_c(it));
        let odd = self.followed.iter().map(|types| match function {
            _ if types.has_linguistic_default && is_in_c => "",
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
        match twin {
            Some(twin) => Scalar::call(twin, vec![text], Type::Text),
            None => call(function, self.guard_collation(Function::Strings(function), vec![text])),
        }
    }
}

/// Whether a template of `format` may pad an argument.
fn may_have_width(template: &Scalar) -> bool {
    let Some(Some(template)) = template.as_literal() else { return true };
    template.replace("%%", "").split('%').skip(1).any(|rest| {
        let after_position = rest.trim_start_matches(|c: char| c.is_ascii_digit()).strip_prefix('$');
        !after_position.unwrap_or(rest).starts_with(['s', 'I', 'L'])
    })
}

/// Whether a regular expression is known to match no character outside ASCII, nor a part of one.
fn matches_only_ascii(pattern: &Scalar) -> bool {
    let is_plain = |text: &str| text.is_ascii() && ![".", "\\", "[^", "[:", "(?"].iter().any(|it| text.contains(it));
    pattern.as_literal().flatten().is_some_and(is_plain)
}

/// Whether a regular expression may go by the codes of characters outside ASCII: in a range, or by a numeric escape.
fn may_go_by_codes(pattern: &Scalar) -> bool {
    let Some(Some(pattern)) = pattern.as_literal() else { return true };
    let is_code = |rest: &str| matches!(rest.as_bytes(), [b'u' | b'U' | b'x', ..] | [b'0'..=b'7', b'0'..=b'7', ..]);
    let is_bound = |pair: &[u8]| pair.contains(&b'-') && !pair.is_ascii();
    pattern.split('\\').skip(1).any(is_code)
        || pattern.contains('[')
            && (pattern.as_bytes().windows(2).any(is_bound) || pattern.contains("-\\") && !pattern.is_ascii())
}

/// Whether a regular expression may ask for a character's class or case: by an escape, a bracketed class or a flag.
fn may_classify(pattern: &Scalar, flags: &Scalar) -> bool {
    let (Some(Some(pattern)), Some(Some(flags))) = (pattern.as_literal(), flags.as_literal()) else { return true };
    let has_class_escape = pattern.split('\\').skip(1).any(|rest| rest.starts_with(|c: char| c.is_ascii_alphabetic()));
    has_class_escape || pattern.contains("[:") || pattern.contains("(?") || flags.contains(['i', 'x'])
}
