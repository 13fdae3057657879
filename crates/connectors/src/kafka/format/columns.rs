//! A table's columns, and which of a message's fields goes to each.

use std::collections::BTreeMap;

use seamline_sql::{Target, Type};

use super::options::Declared;
use super::path;

pub struct Column {
    pub name: String,
    pub ty: Type,
    /// The digits of a second that a time or a timestamp has been declared with.
    pub precision: Option<u64>,
    pub is_nullable: bool,
    pub declared: Declared,
}

impl Column {
    /// Whether it has JSON documents, or arrays of them.
    pub fn has_documents(&self) -> bool {
        matches!(self.ty.element().unwrap_or(self.ty), Type::Json | Type::Jsonb)
    }
}

#[derive(Default)]
pub struct Columns {
    pub all: Vec<Column>,
    /// The indices of the primary key's columns.
    pub key: Vec<usize>,
    /// Indices by the names and aliases, and by those in lower case.
    by_name: BTreeMap<String, usize>,
    /// The aliases that may be paths, or whose field goes to another column too, with their columns.
    paths: Vec<(String, usize)>,
}

impl Columns {
    pub fn new(target: &Target, declared: Vec<Declared>) -> Self {
        let all = target.relation.columns.iter().zip(target.types()).zip(declared);
        let all = Vec::from_iter(all.map(|((column, ty), declared)| Column {
            name: column.name.clone(),
            ty,
            precision: Type::precision_of(column),
            is_nullable: !column.not_null,
            declared,
        }));
        let aliases =
            all.iter().zip(0..).flat_map(|(it, at)| it.declared.aliases.iter().map(move |it| (it.clone(), at)));
        let exact = aliases.clone().chain(all.iter().map(|column| column.name.clone()).zip(0..));
        let by_name: BTreeMap<_, _> = exact.clone().map(|(name, at)| (name.to_lowercase(), at)).chain(exact).collect();
        let paths = aliases.filter(|(alias, at)| alias.contains('.') || by_name[alias] != *at).collect();
        Self { all, key: target.key().to_vec(), by_name, paths }
    }

    /// The column that a field of this name goes to.
    pub fn find(&self, name: &str) -> Option<usize> {
        let may_have_capitals = || name.bytes().any(|byte| byte.is_ascii_uppercase() || !byte.is_ascii());
        self.by_name.get(name).or_else(|| self.by_name.get(&may_have_capitals().then(|| name.to_lowercase())?)).copied()
    }

    /// Whether some path begins with a field of this name.
    pub fn is_on_path(&self, name: &str) -> bool {
        self.paths.iter().any(|(path, _)| path::behind(path, name).is_some())
    }

    pub fn matcher<T: Clone>(&self) -> Matcher<'_, T> {
        Matcher {
            columns: self,
            values: vec![None; self.all.len()],
            has_exact: vec![false; self.all.len()],
            next: 0,
            entered: Vec::new(),
        }
    }
}

/// Sorts the fields of one record by column. One that has a column's very name goes before an alias, or one in another case; and any
/// of those goes before a nested one.
pub struct Matcher<'a, T> {
    columns: &'a Columns,
    /// By column.
    pub values: Vec<Option<T>>,
    has_exact: Vec<bool>,
    /// The column after the last one matched, as fields mostly come in the columns' order.
    next: usize,
    /// The fields that paths begin with: each with whether it is its column's own, that column, and the rest of its path.
    entered: Vec<(bool, (usize, T, &'a str))>,
}

impl<'a, T: Clone> Matcher<'a, T> {
    /// Returns whether a column goes by this name.
    pub fn offer(&mut self, name: &str, value: T) -> bool {
        for (path, column) in &self.columns.paths {
            let entry = |rest| (self.columns.find(name) == Some(*column), (*column, value.clone(), rest));
            self.entered.extend(path::behind(path, name).map(entry));
        }
        let is_exact = |column: usize| self.columns.all.get(column).is_some_and(|column| column.name == name);
        let found = if is_exact(self.next) { Some(self.next) } else { self.columns.find(name) };
        if let Some(column) = found.filter(|&column| is_exact(column) || !self.has_exact[column]) {
            (self.values[column], self.has_exact[column], self.next) = (Some(value), is_exact(column), column + 1);
        }
        found.is_some()
    }

    /// The fields that columns' paths begin with, and the rest of each path. A column that has a field follows only a path into
    /// that, as in `customer=customer.name`.
    pub fn entered(&self) -> impl Iterator<Item = (usize, T, &'a str)> {
        let entered = self.entered.iter().filter(|(is_own, (column, ..))| *is_own || self.values[*column].is_none());
        entered.map(|(_, entry)| entry.clone())
    }

    /// Each column's field, which may be nested. See [`path::follow`].
    pub fn follow_paths(self, fields: impl Fn(&T, &str) -> Vec<(String, T)>) -> Vec<Option<T>> {
        let (mut values, fields) = (self.values.clone(), |node: &T, path: &str| Ok::<_, ()>(fields(node, path)));
        for (column, field, rest) in self.entered() {
            values[column] = path::follow(field, rest, &fields).unwrap_or_default().or(values[column].take());
        }
        values
    }
}
