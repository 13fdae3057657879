//! Which column a name means.
//!
//! An item of `FROM` goes by its alias, or else by its own name. A relation without an alias can also be named with its schema,
//! which tells it from its namesakes. The innermost scope that has the item, or for a bare name the column, is the one meant.

use seamline_core::{Result, SqlState};
use sqlparser::ast::{Ident, ObjectName};

use super::Binder;
use crate::error::{AMBIGUOUS_COLUMN, DUPLICATE_ALIAS, unsupported};
use crate::parse::{fold, is_reserved};
use crate::scalar::Scalar;

const AMBIGUOUS_ALIAS: SqlState = SqlState::new("42P09");

/// A column that expressions can name.
#[derive(Clone)]
pub struct Name {
    pub item: Option<FromItem>,
    pub column: String,
    pub value: Scalar,
    /// Whether `USING` has merged it with another, so that it needs its table's name.
    pub merged: bool,
}

/// What an item of `FROM` is called.
#[derive(Clone, PartialEq)]
pub struct FromItem {
    pub name: String,
    pub kind: ItemKind,
}

#[derive(Clone, PartialEq)]
pub enum ItemKind {
    /// A relation without an alias, and what tells it from its namesakes: its schema, or in stored SQL its whole present name.
    Relation(String),
    /// A function that returns single values, for which its name stands too.
    Values,
    Other,
}

/// A column that was named, and the index of the scope that has it.
#[derive(Clone)]
pub struct Found {
    pub level: usize,
    pub value: Scalar,
}

impl Name {
    pub fn new(item: Option<FromItem>, column: String, value: impl Into<Scalar>) -> Self {
        Self { item, column, value: value.into(), merged: false }
    }

    pub fn is_of(&self, item: &FromItem) -> bool {
        self.item.as_ref() == Some(item)
    }
}

impl FromItem {
    pub fn alias(name: String) -> Self {
        Self { name, kind: ItemKind::Other }
    }

    fn schema(&self) -> Option<&String> {
        if let ItemKind::Relation(schema) = &self.kind { Some(schema) } else { None }
    }
}

/// Fails if the two sides of a join have items that nothing could tell apart.
pub fn check_distinguishable(left: &[Name], right: &[Name]) -> Result<()> {
    let mut items = Vec::from_iter(right.iter().filter_map(|name| name.item.as_ref()));
    items.dedup();
    let clash = |a: &FromItem, b: &FromItem| a.name == b.name && a.schema().zip(b.schema()).is_none_or(|(a, b)| a == b);
    match items.into_iter().find(|item| left.iter().flat_map(|name| &name.item).any(|other| clash(item, other))) {
        Some(item) => Err(DUPLICATE_ALIAS.error(format!("table name \"{}\" specified more than once", item.name))),
        None => Ok(()),
    }
}

impl Binder<'_> {
    /// The item of `FROM` that is written before a column or a `*`, and the index of its scope.
    pub(super) fn find_item(&mut self, written: &ObjectName) -> Result<(usize, FromItem)> {
        let (schema, name, at) = self.qualified(written)?;
        let schema = schema.map(|schema| self.stored_qualifier(&schema, &name, at).unwrap_or(schema));
        let is_meant = |item: &&FromItem| item.name == name && (schema.is_none() || item.schema() == schema.as_ref());
        for (level, scope) in self.scopes.iter().enumerate().rev() {
            let mut items = scope.names.iter().flat_map(|name| &name.item).filter(is_meant);
            let Some(item) = items.next() else { continue };
            if items.any(|other| other != item) {
                return Err(self.at(at, AMBIGUOUS_ALIAS.error(format!("table reference \"{name}\" is ambiguous"))));
            }
            let item = item.clone();
            self.refer_to_item(&item, written);
            return Ok((level, item));
        }
        Err(self.at(at, SqlState::UNDEFINED_RELATION.error(format!("missing FROM-clause entry for table \"{name}\""))))
    }

    /// The value of the column that has this name, perhaps after that of its item.
    pub(super) fn column(&mut self, parts: &[Ident]) -> Result<Scalar> {
        let (column, qualifier) = parts.split_last().expect("a name has parts");
        let (at, name) = (parts[0].span.start, fold(column));
        let item = (!qualifier.is_empty()).then(|| self.find_item(&qualifier.to_vec().into())).transpose()?;
        let found = self.innermost(|level, own| match &item {
            _ if own.column != name => false,
            Some((own_level, item)) => level == *own_level && own.is_of(item),
            None => !own.merged,
        });
        let is_called = |own: &Name| item.is_none() && own.item.as_ref().is_some_and(|item| item.name == name);
        let found = found.or_else(|| {
            let (level, row) = self.innermost(|_, own| is_called(own))?;
            row[0].item.as_ref().is_some_and(|item| item.kind == ItemKind::Values).then_some((level, row))
        });
        let error = match (found.as_ref().map(|(level, names)| (*level, &names[..])), &item) {
            (Some((level, [only])), _) => return Ok(self.read(Found { level, value: only.value.clone() })),
            (Some(_), _) => AMBIGUOUS_COLUMN.error(format!("column reference \"{name}\" is ambiguous")),
            (_, Some((_, item))) => {
                SqlState::UNDEFINED_COLUMN.error(format!("column {}.{name} does not exist", item.name))
            }
            _ if column.quote_style.is_none() && matches!(name.as_str(), "current_schema" | "current_role") => {
                return self.plain_function(&name, Vec::new());
            }
            _ if is_reserved(column) => SqlState::SYNTAX_ERROR.error(format!("syntax error at or near \"{column}\"")),
            _ if self.innermost(|_, own| is_called(own)).is_some() => unsupported("a whole row as a value"),
            _ => SqlState::UNDEFINED_COLUMN.error(format!("column \"{name}\" does not exist")),
        };
        Err(self.at(at, error))
    }

    /// The innermost scope with names that pass `test`: its index, and those names.
    fn innermost(&self, test: impl Fn(usize, &Name) -> bool) -> Option<(usize, Vec<&Name>)> {
        self.scopes.iter().enumerate().rev().find_map(|(level, scope)| {
            let names = Vec::from_iter(scope.names.iter().filter(|name| test(level, name)));
            (!names.is_empty()).then_some((level, names))
        })
    }

    /// A column's value where the binder now stands. Every reference to a column ends here.
    pub(super) fn read(&mut self, Found { level, value }: Found) -> Scalar {
        self.mention(&value);
        self.scopes[level].reads += 1;
        self.scopes[level].as_key(value)
    }
}
