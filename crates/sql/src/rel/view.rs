//! An optimized query as the engine's [`Plan`], or the name of what stands in the way.

use recursive::recursive;
use seamline_core::catalog::{Sql, View};
use seamline_core::expr::Expr;
use seamline_core::plan::{self, JoinStrategy, Operand, Plan, Ranking, SortKey};
use seamline_core::{Result, SqlState};

use super::reach::reach;
use super::reduce::reduce;
use super::small_groups;
use super::unique::{UniqueKey, covers};
use super::{Aggregate, JoinKind, JoinMethod, Rel, Sort, Source, Window, keep, range_join};
use crate::error::unmaintainable;
use crate::scalar::{Arrays, Comparison, Fold, Function, Id, Node, Scalar, Var, WindowFunction};
use crate::statistics::Statistics;
use crate::value::Type;

/// Each doubles the size of a plan.
const MAX_NESTED_FULL_JOINS: usize = 8;
/// The most rows of a series that are each a part of the plan. A longer one is computed as one array.
const MAX_LISTED_ROWS: usize = 2000;
const MAX_SERIES_ROWS: usize = 1_000_000;

fn position(operand: &Scalar, row: &[Var]) -> usize {
    match operand.encode(row) {
        Expr::Column(position) => position,
        Expr::Call { .. } => unreachable!("operands are computed ahead"),
    }
}

fn filter(plan: Plan, tests: Vec<Scalar>, row: &[Var]) -> Plan {
    match Scalar::all(tests) {
        Some(test) => Plan::Filter(Box::new(plan), test.encode(row)),
        None => plan,
    }
}

fn project(plan: Plan, values: Vec<Expr>, width: usize) -> Plan {
    let is_identity = values.iter().cloned().eq((0..width).map(Expr::Column));
    if is_identity { plan } else { Plan::Project(Box::new(plan), values) }
}

/// The worst rank that passes a test, and whether all better ones do.
pub(super) fn worst_rank(test: &Scalar, rank: Var) -> Option<(u64, bool)> {
    let (_, comparison, bound) = test.as_bound().filter(|bound| bound.0.id == rank.id)?;
    let bound: i64 = bound.parse().ok()?;
    let worst = match comparison {
        Comparison::Less => bound.saturating_sub(1),
        Comparison::AtMost | Comparison::Equal => bound,
        _ => return None,
    };
    Some((worst.max(1) as u64, worst == 1 || worst > 1 && comparison != Comparison::Equal))
}

fn sort_keys(order: &[Sort], row: &[Var]) -> Vec<SortKey> {
    let sort_key =
        |&Sort { ref key, descending, nulls_first }| SortKey { column: position(key, row), descending, nulls_first };
    order.iter().map(sort_key).collect()
}

fn top_n(
    input: &Rel,
    partition: &[Scalar],
    order: &[Sort],
    ranking: Ranking,
    limit: u64,
    has_many_rows: bool,
) -> Result<Plan> {
    let row = input.columns();
    let keys = partition.iter().map(|key| position(key, &row)).collect();
    Ok(Plan::TopN {
        input: Box::new(input.to_plan()?),
        keys,
        order: sort_keys(order, &row),
        ranking,
        limit,
        has_many_rows,
    })
}

fn window(input: &Rel, windows: &[(Var, Window)]) -> Result<Plan> {
    let (numbers, Window { partition, order, .. }) =
        ([0, Id::MAX].map(|id| Var { id, ty: Type::BigInt }), &windows[0].1);
    let row = [input.columns(), numbers.into()].concat();
    Ok(Plan::Window {
        input: Box::new(input.to_plan()?),
        keys: partition.iter().map(|key| position(key, &row)).collect(),
        order: sort_keys(order, &row),
        functions: windows.iter().map(|(var, window)| window.call(var.ty, numbers).encode(&row)).collect(),
        reach: reach(input, windows),
    })
}

fn join(
    left: &Rel,
    right: &Rel,
    kind: JoinKind,
    keys: &[(Scalar, Scalar)],
    tests: &[Scalar],
    method: JoinMethod,
) -> Result<Plan> {
    let rows = [left.columns(), right.columns()];
    // In a recursion, each level scans its own rows and looks up the other side, of which all levels share one copy.
    let is_of_level = [left, right].map(|side| !side.work_tables().is_empty());
    let method = if is_of_level.contains(&true) { JoinMethod::Partitioned } else { method };
    if is_of_level == [false, true] && kind == JoinKind::Inner {
        let keys = Vec::from_iter(keys.iter().map(|(a, b)| (b.clone(), a.clone())));
        let (width, split) = (rows[0].len() + rows[1].len(), rows[1].len());
        let columns = (split..width).chain(0..split).map(Expr::Column).collect();
        return Ok(project(join(right, left, kind, &keys, tests, method)?, columns, width));
    }
    let on = Vec::from_iter(keys.iter().map(|(left, right)| (position(left, &rows[0]), position(right, &rows[1]))));
    let kind = match kind {
        JoinKind::Full => return full_join(left, right, keys, tests).to_plan(),
        JoinKind::Compare(_) => {
            let bound = project(right.to_plan()?, on.iter().map(|it| Expr::Column(it.1)).collect(), rows[1].len());
            let (input, keys) = (Box::new(left.to_plan()?), on[1..].iter().map(|it| it.0).collect());
            return Ok(Plan::Compare { input, column: on[0].0, keys, bound: Box::new(bound) });
        }
        _ if on.is_empty() && left.is_clock() != right.is_clock() => {
            return Err(SqlState::NOT_SUPPORTED.error(
                "now() as a value in each row is not supported in a materialized view, as all rows would change all the time: \
                 compute that column in a plain view on this one. now() works on one side of a comparison, and \
                 current_date or date_trunc('hour', now()) anywhere",
            ));
        }
        JoinKind::Inner => plan::JoinKind::Inner,
        JoinKind::Left => plan::JoinKind::Left,
        JoinKind::Mark(_) => plan::JoinKind::Mark,
    };
    let condition = Scalar::all(tests.to_vec()).map(|test| test.encode(&rows.concat()));
    let strategy = match covers(&right.unique_keys(), keys.iter().map(|pair| &pair.1)) {
        is_to_one if method == JoinMethod::Broadcast && (is_to_one || kind == plan::JoinKind::Mark) => {
            JoinStrategy::Broadcast
        }
        false if !covers(&left.unique_keys(), keys.iter().map(|pair| &pair.0)) => JoinStrategy::ManyToMany,
        _ => JoinStrategy::ToOne,
    };
    let mut sides = [left.to_plan()?, right.to_plan()?];
    if let JoinMethod::Reduced(side) = method {
        let [key, other_key] = [side, 1 - side].map(|side| Vec::from_iter(on.iter().map(|&(a, b)| [a, b][side])));
        let keys = Plan::Project(Box::new(sides[1 - side].clone()), other_key.into_iter().map(Expr::Column).collect());
        reduce(&mut sides[side], key, keys);
    }
    if strategy == JoinStrategy::ManyToMany
        && let Some(ranges) = range_join::ranges(tests, &left.ids(), &right.ids())
    {
        return Ok(range_join::plan([left, right], sides, kind, on, ranges, tests, method == JoinMethod::Broadcast));
    }
    let [left, right] = sides.map(Box::new);
    Ok(Plan::Join { left, right, kind, on, condition, strategy })
}

/// The left join, and the right rows that have no match.
fn full_join(left: &Rel, right: &Rel, keys: &[(Scalar, Scalar)], tests: &[Scalar]) -> Rel {
    let join = |left: &Rel, right: &Rel, kind, keys| Rel::Join {
        left: Box::new(left.clone()),
        right: Box::new(right.clone()),
        kind,
        keys,
        tests: tests.to_vec(),
        method: JoinMethod::Partitioned,
    };
    let (mark, swapped) =
        (Var { id: 0, ty: Type::Boolean }, keys.iter().map(|(a, b)| (b.clone(), a.clone())).collect());
    let unmatched = join(right, left, JoinKind::Mark(mark), swapped).filter(vec![Scalar::from(mark).not()]);
    let padded = left.columns().into_iter().map(|var| (var, Scalar::null(var.ty))).chain(keep(right.columns()));
    let matched = join(left, right, JoinKind::Left, keys.to_vec());
    Rel::Union(matched.columns(), vec![matched, unmatched.project(padded.collect())])
}

/// A series, in operators that a view has.
fn series(start: i64, stop: i64, step: i64, columns: Vec<Var>) -> Result<Rel> {
    let values = std::iter::successors(Some(start), |value| value.checked_add(step));
    let values = values.take_while(|&value| if step > 0 { value <= stop } else { value >= stop });
    let row = |value: i64| columns.iter().map(|var| Scalar::literal(var.ty, value)).collect();
    let rows = Vec::from_iter(values.clone().take(MAX_LISTED_ROWS + 1).map(row));
    match rows.len() {
        0 => Ok(Rel::Values(columns.clone(), vec![row(0)]).filter(vec![Scalar::boolean(false)])),
        1..=MAX_LISTED_ROWS => Ok(Rel::Values(columns, rows)),
        _ if { values }.nth(MAX_SERIES_ROWS).is_none() => {
            // As a literal, the array would be in the catalog.
            let ends = [start, stop, step].map(|end| Scalar::literal(Type::BigInt, end));
            let array =
                Scalar { ty: Type::BigInt.array()?, node: Node::Call(Function::Arrays(Arrays::Series), ends.into()) };
            let var = columns.first().copied().unwrap_or(Var { id: 0, ty: Type::BigInt });
            Ok(Rel::unit().unnest(vec![(var, array)]).project(keep(columns)))
        }
        _ => Err(unmaintainable(format!("generate_series of over {MAX_SERIES_ROWS} rows"))),
    }
}

fn aggregate(aggregate: &Aggregate, row: &[Var]) -> plan::Aggregate {
    let Some(argument) = aggregate.arguments.first() else { return plan::Aggregate::CountRows };
    let operand = Operand { column: position(argument, row), distinct: aggregate.distinct };
    match aggregate.function {
        Fold::Count => plan::Aggregate::Count(operand),
        Fold::Sum => plan::Aggregate::Sum(operand),
        Fold::Min => plan::Aggregate::Min(operand.column),
        Fold::Max => plan::Aggregate::Max(operand.column),
        Fold::Pick(pick) => {
            let Sort { ref key, descending, .. } = aggregate.order[0];
            plan::Aggregate::Pick { pick, column: operand.column, by: position(key, row), descending }
        }
        Fold::Concatenate => unreachable!("a view joins strings in a window"),
    }
}

impl Rel {
    /// The view of this query, which was written as `sql`.
    pub fn to_view(&self, sql: Sql, statistics: Option<&Statistics>) -> Result<View> {
        let columns = self.columns();
        let places = |key: &UniqueKey| key.iter().map(|&id| columns.iter().position(|var| var.id == id)).collect();
        let unique_keys = self.unique_keys().iter().filter_map(places).collect();
        let mut plan = self.to_plan()?;
        statistics.into_iter().for_each(|statistics| small_groups::mark(&mut plan, statistics));
        Ok(View { unique_keys, ..View::new(sql, plan) })
    }

    /// The plan with the same rows and columns.
    #[recursive]
    pub fn to_plan(&self) -> Result<Plan> {
        Ok(match self {
            Self::Values(_, rows) => {
                let row =
                    |row: &Vec<Scalar>| project(Plan::Unit, row.iter().map(|value| value.encode(&[])).collect(), 0);
                if let [only] = rows.as_slice() { row(only) } else { Plan::Union(rows.iter().map(row).collect()) }
            }
            Self::Scan(Source::Relation(relation, _), columns) => {
                Plan::Scan { relation: *relation, columns: columns.iter().map(|column| column.1).collect() }
            }
            Self::Scan(Source::Clock, columns) if columns.is_empty() => Plan::Unit,
            Self::Scan(Source::Clock, _) => Plan::Now,
            Self::Recursion(recursion) => recursion.plan_with(Self::to_plan)?,
            Self::Scan(Source::WorkTable(..), columns) => Plan::WorkTable(columns.iter().map(|it| it.1).collect()),
            Self::Scan(Source::Catalog(table), _) => return Err(unmaintainable(format!("pg_catalog.{}", table.name))),
            Self::Scan(Source::System(view), _) => {
                return Err(unmaintainable(format!("the system view seamline.{}", view.name())));
            }
            &Self::Scan(Source::Series { start, stop, step }, _) => {
                series(start, stop, step, self.columns())?.to_plan()?
            }
            Self::Filter(input, tests) => input.filtered_plan(tests.clone())?,
            Self::Project(input, columns) => {
                let row = input.columns();
                project(input.to_plan()?, columns.iter().map(|(_, value)| value.encode(&row)).collect(), row.len())
            }
            Self::Union(_, inputs) => Plan::Union(inputs.iter().map(Self::to_plan).collect::<Result<_>>()?),
            Self::Aggregate { input, keys, aggregates } => {
                let row = input.columns();
                Plan::Aggregate {
                    input: Box::new(input.to_plan()?),
                    keys: keys.iter().map(|(_, key)| position(key, &row)).collect(),
                    aggregates: aggregates.iter().map(|(_, call)| aggregate(call, &row)).collect(),
                    has_small_groups: false,
                }
            }
            Self::Join { kind: JoinKind::Full, .. } if self.nested_full_joins() > MAX_NESTED_FULL_JOINS => {
                return Err(unmaintainable(format!("a chain of over {MAX_NESTED_FULL_JOINS} full joins")));
            }
            Self::Join { left, right, kind, keys, tests, method } => join(left, right, *kind, keys, tests, *method)?,
            Self::Unnest(input, kept, arrays) => {
                let row = input.columns();
                Plan::Unnest {
                    input: Box::new(input.to_plan()?),
                    kept: kept.iter().map(|&var| position(&var.into(), &row)).collect(),
                    lists: arrays.iter().map(|(_, array)| array.encode_list(&row)).collect(),
                }
            }
            Self::Window(input, windows) => window(input, windows)?,
            Self::Sort { input, offset: 0, limit: None, .. } => input.to_plan()?,
            Self::Sort { input, order, offset, limit, has_many_rows, .. } => {
                let limit = &limit.unwrap_or(i64::MAX as u64);
                let mut row = input.columns();
                let (width, rank) = (row.len(), Var { id: 0, ty: Type::BigInt });
                row.push(rank);
                let skipped = if *limit == 0 { i64::MAX as u64 } else { *offset };
                let tests = (skipped > 0)
                    .then(|| Scalar::from(rank).compare(Comparison::Greater, Scalar::literal(rank.ty, skipped)));
                let ranked = top_n(input, &[], order, Ranking::RowNumber, (offset + limit).max(1), *has_many_rows)?;
                project(
                    filter(ranked, tests.into_iter().collect(), &row),
                    (0..width).map(Expr::Column).collect(),
                    row.len(),
                )
            }
        })
    }

    /// Whether it is the time, or computed from that alone.
    fn is_clock(&self) -> bool {
        match self {
            Self::Project(input, _) | Self::Filter(input, _) => input.is_clock(),
            Self::Sort { input, .. } if self.is_fence() => input.is_clock(),
            _ => matches!(self, Self::Scan(Source::Clock, _)),
        }
    }

    fn nested_full_joins(&self) -> usize {
        let below = self.inputs().into_iter().map(Self::nested_full_joins).max().unwrap_or(0);
        below + usize::from(matches!(self, Self::Join { kind: JoinKind::Full, .. }))
    }

    /// The plan of the rows that pass `tests`, which may be what bounds a rank.
    fn filtered_plan(&self, mut tests: Vec<Scalar>) -> Result<Plan> {
        if let Self::Window(input, windows) = self
            && let [(rank, Window { function: WindowFunction::Rank(ranking), partition, order, .. })] = &windows[..]
            && let Some((limit, _)) = tests.iter().filter_map(|test| worst_rank(test, *rank)).min()
        {
            tests.retain(|test| !matches!(worst_rank(test, *rank), Some((_, true))));
            return Ok(filter(top_n(input, partition, order, *ranking, limit, false)?, tests, &self.columns()));
        }
        Ok(filter(self.to_plan()?, tests, &self.columns()))
    }
}
