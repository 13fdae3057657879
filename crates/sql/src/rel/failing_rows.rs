//! Queries for the rows on which another query's expressions fail.
//!
//! For `SELECT sum(price / miles) FROM t`, that is `SELECT id, price, miles FROM t WHERE <price / miles fails> LIMIT 1`.
//! Like any filter on a scan, it runs on all workers at once.

use recursive::recursive;

use super::{Fence, JoinKind, Rel, Source, keep};
use crate::scalar::{Comparison, Ids, Scalar, Var};
use crate::value::Type;

/// A query for one row on which an expression fails.
pub struct FailingRow {
    pub rel: Rel,
    /// What to call each of its columns, as in `orders.id`. Keys come first.
    pub names: Vec<String>,
    /// The expression, whose columns' ids are their places in that row.
    pub value: Scalar,
}

/// A column that has the values of a stored one.
struct Origin {
    var: Var,
    name: String,
    is_key: bool,
}

/// An expression that is NULL nowhere, and fails wherever one of the `values` does; unless none can.
fn probe<'s>(values: impl IntoIterator<Item = &'s Scalar>) -> Option<Scalar> {
    let fallible = values.into_iter().filter(|value| value.can_fail());
    fallible.map(Scalar::is_null).reduce(|all, it| all.compare(Comparison::Equal, it))
}

impl Rel {
    /// The operators of an optimized query that can fail by an expression of their own, each after all beneath it.
    #[recursive]
    pub fn fallible_operators(&self) -> Vec<&Self> {
        let own = self.scalars().into_iter().any(Scalar::can_fail).then_some(self);
        self.inputs().into_iter().flat_map(Self::fallible_operators).chain(own).collect()
    }

    /// The query for a row on which one of [those](Self::fallible_operators) fails, if a row is to blame.
    pub fn failing_row(&self, ids: &mut Ids) -> Option<FailingRow> {
        let FailingRow { rel, names, mut value } = self.failing_rows(ids)?;
        let (shown, input, order, rank) = (rel.columns(), Box::new(rel), Vec::new(), ids.var(Type::BigInt));
        let rel =
            Self::Sort { input, order, offset: 0, limit: Some(1), rank, has_many_rows: false, fence: Fence::Plain };
        let place = |var: Var| Some(Var { id: shown.iter().position(|it| it.id == var.id)? as _, ..var }.into());
        value.replace(&|part| place(part.as_var()?));
        Some(FailingRow { rel, names, value })
    }

    /// The query for all such rows. Its `value` reads its columns by their own ids.
    pub fn failing_rows(&self, ids: &mut Ids) -> Option<FailingRow> {
        let (mut rows, values) = match self.clone() {
            Self::Filter(input, tests) => (*input, Vec::from_iter(Scalar::all(tests))),
            Self::Project(input, columns) | Self::Unnest(input, _, columns) => {
                (*input, columns.into_iter().map(|column| column.1).collect())
            }
            Self::Join { left, right, keys, tests, method, .. } => {
                let pairs = Self::Join { left, right, kind: JoinKind::Inner, keys, tests: Vec::new(), method };
                (pairs, Vec::from_iter(Scalar::all(tests)))
            }
            _ => return None,
        };
        let value = probe(&values)?;
        let (read, origins) = (value.columns(), rows.carry_keys(ids));
        let name = |var| origins.iter().find(|it| it.var == var).map_or("a computed value", |it| &it.name).to_owned();
        let mut shown = Vec::from_iter(origins.iter().filter(|it| it.is_key).map(|it| it.var));
        let operands = rows.columns().into_iter().filter(|var| read.contains(&var.id) && !shown.contains(var));
        shown.extend(Vec::from_iter(operands));
        if shown.is_empty() {
            return None;
        }
        rows.skip_failing_rows();
        let rel = rows.filter(vec![value.clone().or_null().is_null()]).prune_to(ids, keep(shown.iter().copied()));
        Some(FailingRow { rel, names: shown.into_iter().map(name).collect(), value })
    }

    /// Has each operator leave out the rows on which its expressions fail.
    #[recursive]
    fn skip_failing_rows(&mut self) {
        self.inputs_mut().into_iter().for_each(Self::skip_failing_rows);
        match self {
            Self::Filter(_, tests) | Self::Join { tests, .. } if tests.iter().any(Scalar::can_fail) => {
                *tests = Vec::from_iter(Scalar::all(std::mem::take(tests)).map(Scalar::or_null));
            }
            Self::Project(input, columns) | Self::Unnest(input, _, columns) => {
                let passes = probe(columns.iter().map(|column| &column.1)).map(|it| it.or_null().is_null().not());
                **input = std::mem::replace(&mut **input, Self::unit()).filter(Vec::from_iter(passes));
            }
            _ => {}
        }
    }

    /// Adds the keys of the stored rows that each of its rows comes from. A group's key stands for the rows in it.
    #[recursive]
    fn carry_keys(&mut self, ids: &mut Ids) -> Vec<Origin> {
        let mut origins = match self {
            Self::Scan(Source::Relation(_, relation), scanned) => {
                let key =
                    relation.view().map_or(relation.key(), |it| it.unique_keys.first().map_or(&[], Vec::as_slice));
                for &index in key {
                    if scanned.iter().all(|column| column.1 != index) {
                        scanned.push((ids.var(Type::of(&relation.columns[index])), index));
                    }
                }
                let origin = |&(var, index): &(Var, usize)| {
                    let column = Some(&relation.columns[index].name).filter(|name| !name.is_empty())?;
                    Some(Origin { var, name: format!("{}.{column}", relation.name), is_key: key.contains(&index) })
                };
                scanned.iter().filter_map(origin).collect()
            }
            Self::Project(input, columns) => {
                let mut origins = input.carry_keys(ids);
                for origin in &mut origins {
                    match columns.iter().find(|column| column.1.as_var() == Some(origin.var)) {
                        Some(copy) => origin.var = copy.0,
                        // Under a new id, as the other side of a join may have a copy of these rows, with the same ids.
                        None => {
                            let copy = ids.define(origin.var);
                            origin.var = copy.0;
                            columns.push(copy);
                        }
                    }
                }
                origins
            }
            Self::Aggregate { input, keys, .. } => {
                let grouped = |origin: Origin| {
                    let key = keys.iter().find(|key| key.1.as_var() == Some(origin.var))?;
                    Some(Origin { var: key.0, is_key: true, ..origin })
                };
                input.carry_keys(ids).into_iter().filter_map(grouped).collect()
            }
            Self::Unnest(input, kept, _) => {
                let origins = input.carry_keys(ids);
                *kept = input.columns();
                origins
            }
            // These match their inputs' columns by position.
            Self::Union(..) | Self::Recursion(_) => Vec::new(),
            _ => self.inputs_mut().into_iter().flat_map(|input| input.carry_keys(ids)).collect(),
        };
        let own = self.ids();
        origins.retain(|origin| own.contains(&origin.var.id));
        origins
    }
}
