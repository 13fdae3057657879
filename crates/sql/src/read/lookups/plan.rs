//! Finding the order in which lookups reach all of a query's relations.

use seamline_core::catalog::Relation;
use seamline_core::cluster::Top;
use seamline_core::plan::SortKey;
use seamline_core::{Catalog, RelationId};

use super::{Get, Join, LookupPlan, Operator};
use crate::read::Query;
use crate::rel::{Fence, JoinKind, Rel, Source};
use crate::scalar::{Id, Scalar, Var};

/// The most operators of a query that is tried. Each inner join is tried from both sides, so the search is exponential.
const MAX_OPERATORS: usize = 32;
/// The same for its joins.
const MAX_JOINS: usize = 7;
/// The most rows of a `LIMIT` that is worth looking up.
const MAX_TOP_ROWS: usize = 1000;
/// Guesses at the rows that a lookup touches: by the start of a key, and by anything less promising.
const ROWS_BY_PREFIX: f64 = 32.0;
const ROWS_OTHERWISE: f64 = 1024.0;

impl Query {
    /// Its plan as lookups, if there is one. It must have been bound against this `catalog`.
    pub fn as_lookups(&self, catalog: &Catalog) -> Option<LookupPlan> {
        fn joins(rel: &Rel) -> usize {
            usize::from(matches!(rel, Rel::Join { .. })) + rel.inputs().into_iter().map(joins).sum::<usize>()
        }
        let is_small = self.rel.extent().0 <= MAX_OPERATORS && joins(&self.rel) <= MAX_JOINS;
        (is_small && self.effects.is_empty() && !self.rel.is_volatile()).then_some(())?;
        Some(LookupPlan { root: plan(catalog, &self.rel, &[], None)?.0, fields: self.fields.clone() })
    }
}

/// An operator for `rel`, and about how many rows it touches. It is `given` values for the columns with these ids.
/// If only the `top` rows are wanted, the order of that is by ids too.
fn plan(catalog: &Catalog, rel: &Rel, given: &[Option<Id>], top: Option<&Top>) -> Option<(Operator, f64)> {
    match rel {
        Rel::Scan(Source::WorkTable(_, batches), scanned) => {
            let rows = batches.first().filter(|only| batches.len() == 1 && only.num_rows() <= MAX_TOP_ROWS)?;
            Some((
                Operator::Rows(rows.project(&Vec::from_iter(scanned.iter().map(|it| it.1))).ok()?),
                rows.num_rows() as f64,
            ))
        }
        Rel::Scan(..) => get(catalog, rel, &[], given, top),
        Rel::Filter(input, tests) if matches!(**input, Rel::Scan(..)) => get(catalog, input, tests, given, top),
        Rel::Filter(input, tests) => {
            let (below, rows) = plan(catalog, input, given, None)?;
            Some((Operator::Filter(below.into(), placed(Scalar::all(tests.clone())?, &input.columns())), rows))
        }
        Rel::Project(input, columns) => {
            let origin = |id: Id| {
                let (_, value) = columns.iter().find(|(var, _)| var.id == id)?;
                value.as_var().or(value.as_widened()).map(|var| var.id)
            };
            let given = Vec::from_iter(given.iter().map(|id| origin((*id)?)));
            let top = top.and_then(|top| moved(top, |id| Some(origin(id)? as usize)));
            let ((below, rows), row) = (plan(catalog, input, &given, top.as_ref())?, input.columns());
            let values = columns.iter().map(|(_, value)| placed(value.clone(), &row)).collect();
            Some((Operator::Project(below.into(), values), rows))
        }
        Rel::Sort { input, order, offset, limit, fence: Fence::Plain | Fence::SecurityBarrier, .. } => {
            let order = order.iter().map(|by| {
                Some(SortKey {
                    column: by.key.as_var()?.id as usize,
                    descending: by.descending,
                    nulls_first: by.nulls_first,
                })
            });
            let count = limit.map_or(usize::MAX, |limit| offset.saturating_add(limit) as usize);
            let top = Top { order: order.collect::<Option<_>>()?, count };
            let given = if *offset == 0 && limit.is_none() { given } else { &[] };
            let pushed = Some(&top).filter(|top| !top.order.is_empty() && top.count <= MAX_TOP_ROWS);
            let ((below, rows), row) = (plan(catalog, input, given, pushed)?, input.columns());
            Some((Operator::Sort(below.into(), moved(&top, |id| place(id, &row))?, *offset as usize), rows))
        }
        Rel::Join { left, right, kind: kind @ (JoinKind::Inner | JoinKind::Left), keys, tests, .. } => {
            let is_left = *kind == JoinKind::Left;
            let ids = keys.iter().map(|(left, right)| Some([left.as_var()?.id, right.as_var()?.id]));
            let (ids, sides) = (ids.collect::<Option<Vec<_>>>()?, [left, right]);
            let from = |first: usize| {
                // Every left row of a left join yields a row, so its top rows come from the top left ones.
                let (outer, outer_rows) = plan(catalog, sides[first], given, top.filter(|_| is_left))?;
                let keys = Vec::from_iter(ids.iter().map(|pair| Some(pair[1 - first])));
                let (inner, inner_rows) = plan(catalog, sides[1 - first], &keys, None)?;
                let rows = sides.map(|side| side.columns());
                let places =
                    |pair: &[Id; 2]| place(pair[first], &rows[first]).zip(place(pair[1 - first], &rows[1 - first]));
                let keys = ids.iter().map(places).collect::<Option<_>>()?;
                let test = Scalar::all(tests.clone()).map(|test| placed(test, &rows.concat()));
                let join = Join { outer, inner, keys, test, is_swapped: first == 1, is_left };
                Some((Operator::Join(join.into()), outer_rows * inner_rows))
            };
            (0..if is_left { 1 } else { 2 }).filter_map(from).min_by(|a, b| a.1.total_cmp(&b.1))
        }
        _ => None,
    }
}

/// The same for a scan with these `tests`.
fn get(
    catalog: &Catalog,
    scan: &Rel,
    tests: &[Scalar],
    given: &[Option<Id>],
    top: Option<&Top>,
) -> Option<(Operator, f64)> {
    let Rel::Scan(Source::Relation(id, relation), scanned) = scan else { return None };
    let (row, mut equal, mut others) = (scan.columns(), Vec::new(), Vec::new());
    for test in tests {
        match test.as_equality() {
            Some((var, value)) => equal.push((place(var.id, &row)?, value.clone().with_parameters_as_columns(0))),
            None => others.push(test.clone()),
        }
    }
    let given = Vec::from_iter(given.iter().enumerate().filter_map(|(index, id)| Some((place((*id)?, &row)?, index))));
    let listed = others.iter().filter_map(|test| place(test.pinned_column()?.id, &row));
    let places = equal.iter().map(|it| it.0).chain(given.iter().map(|it| it.0)).chain(listed);
    let pinned = Vec::from_iter(places.map(|place| scanned[place].1));
    let column = |id| Some(scanned[place(id, &row).filter(|&place| row[place].is_stored_in_order())?].1);
    let top = top.and_then(|top| moved(top, column));
    let rows = rows_touched(catalog, *id, relation, &pinned, top.as_ref())?;
    let get = Get { id: *id, relation: relation.clone(), scanned: scanned.clone(), equal, given, tests: others, top };
    Some((Operator::Get(get), rows))
}

/// A guess, for a lookup by these `pinned` columns; or `None` if it would surely have to scan.
fn rows_touched(
    catalog: &Catalog,
    id: RelationId,
    relation: &Relation,
    pinned: &[usize],
    top: Option<&Top>,
) -> Option<f64> {
    let is_pinned = |key: &[usize]| !key.is_empty() && key.iter().all(|column| pinned.contains(column));
    if is_pinned(relation.key())
        || relation.view().is_some_and(|view| view.unique_keys.iter().any(|key| is_pinned(key)))
    {
        return Some(1.0);
    }
    let indexes = catalog.iter().filter_map(|(_, other)| other.index().filter(|index| index.on == id));
    let leading = Vec::from_iter(indexes.map(|index| &index.key[..]).chain([relation.key()]).filter_map(<[_]>::first));
    if leading.iter().any(|column| pinned.contains(column)) {
        return Some(ROWS_BY_PREFIX);
    }
    // Only the engine knows by which key a view is stored.
    let may_have_key = relation.view().is_some() && !pinned.is_empty();
    (may_have_key || top.is_some_and(|top| leading.contains(&&top.order[0].column))).then_some(ROWS_OTHERWISE)
}

fn place(id: Id, row: &[Var]) -> Option<usize> {
    row.iter().position(|var| var.id == id)
}

/// `value`, with each column numbered by its place in `row`.
fn placed(mut value: Scalar, row: &[Var]) -> Scalar {
    value.replace(&|part| Some(Var { id: place(part.as_var()?.id, row)? as Id, ty: part.ty }.into()));
    value
}

/// A `top` that is ordered by ids, with another number for each; if there is one for each.
fn moved(top: &Top, number: impl Fn(Id) -> Option<usize>) -> Option<Top> {
    let order = top.order.iter().map(|by| Some(SortKey { column: number(by.column as Id)?, ..*by }));
    Some(Top { order: order.collect::<Option<_>>()?, count: top.count })
}
