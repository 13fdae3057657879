//! An optimized query as the engine's [`Plan`], or the name of what stands in the way.

use recursive::recursive;
use seamline_core::Result;
use seamline_core::expr::Expr;
use seamline_core::plan::{self, Operand, Plan, Ranking, SortKey};

use super::{Aggregate, Fold, JoinKind, Rel, Sort, Source, Window, WindowFunction};
use crate::error::unmaintainable;
use crate::scalar::{Comparison, Scalar, Var};
use crate::value::Type;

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
fn worst_rank(test: &Scalar, rank: Var) -> Option<(u64, bool)> {
    let (_, comparison, bound) = test.as_bound().filter(|bound| bound.0.id == rank.id)?;
    let bound: i64 = bound.parse().ok()?;
    let worst = match comparison {
        Comparison::Less => bound.saturating_sub(1),
        Comparison::AtMost | Comparison::Equal => bound,
        _ => return None,
    };
    Some((worst.max(1) as u64, worst == 1 || worst > 1 && comparison != Comparison::Equal))
}

fn top_n(input: &Rel, partition: &[Scalar], order: &[Sort], ranking: Ranking, limit: u64) -> Result<Plan> {
    let row = input.columns();
    let keys = partition.iter().map(|key| position(key, &row)).collect();
    let sort_key = |sort: &Sort| SortKey {
        column: position(&sort.key, &row),
        descending: sort.descending,
        nulls_first: sort.nulls_first,
    };
    Ok(Plan::TopN {
        input: Box::new(input.to_plan()?),
        keys,
        order: order.iter().map(sort_key).collect(),
        ranking,
        limit,
    })
}

fn aggregate(aggregate: &Aggregate, row: &[Var]) -> Result<plan::Aggregate> {
    let Some(argument) = aggregate.arguments.first() else { return Ok(plan::Aggregate::CountRows) };
    let operand = Operand { column: position(argument, row), distinct: aggregate.distinct };
    match aggregate.function {
        Fold::Count => Ok(plan::Aggregate::Count(operand)),
        Fold::Sum => Ok(plan::Aggregate::Sum(operand)),
        Fold::Min => Ok(plan::Aggregate::Min(operand.column)),
        Fold::Max => Ok(plan::Aggregate::Max(operand.column)),
        Fold::Concatenate => Err(unmaintainable("string_agg")),
    }
}

impl Rel {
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
            Self::Scan(Source::System(view), _) => {
                return Err(unmaintainable(format!("the system view seamline.{}", view.name())));
            }
            Self::Scan(Source::Series { .. }, _) => return Err(unmaintainable("generate_series")),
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
                    aggregates: aggregates.iter().map(|(_, call)| aggregate(call, &row)).collect::<Result<_>>()?,
                }
            }
            Self::Join { kind: JoinKind::Full, .. } => return Err(unmaintainable("FULL JOIN")),
            Self::Join { keys, .. } if keys.is_empty() => {
                return Err(unmaintainable(
                    "a join without an equality between its sides (a CROSS JOIN or a non-equi-join)",
                ));
            }
            Self::Join { left, right, kind, keys, tests } => {
                let rows = (left.columns(), right.columns());
                Plan::Join {
                    left: Box::new(left.to_plan()?),
                    right: Box::new(right.to_plan()?),
                    kind: if *kind == JoinKind::Left { plan::JoinKind::Left } else { plan::JoinKind::Inner },
                    on: keys.iter().map(|(left, right)| (position(left, &rows.0), position(right, &rows.1))).collect(),
                    condition: Scalar::all(tests.clone()).map(|test| test.encode(&self.columns())),
                }
            }
            Self::Window(..) => {
                return Err(unmaintainable(
                    "a window function other than top N (one rank, with a filter such as rank <= 3)",
                ));
            }
            Self::Sort { input, offset: 0, limit: None, .. } => input.to_plan()?,
            Self::Sort { input, order, offset, limit: Some(limit) } if !order.is_empty() => {
                let mut row = input.columns();
                let (width, rank) = (row.len(), Var { id: 0, ty: Type::BigInt });
                row.push(rank);
                let skipped = if *limit == 0 { i64::MAX as u64 } else { *offset };
                let tests = (skipped > 0)
                    .then(|| Scalar::from(rank).compare(Comparison::Greater, Scalar::literal(rank.ty, skipped)));
                let ranked = top_n(input, &[], order, Ranking::RowNumber, (offset + limit).max(1))?;
                project(
                    filter(ranked, tests.into_iter().collect(), &row),
                    (0..width).map(Expr::Column).collect(),
                    row.len(),
                )
            }
            Self::Sort { limit: Some(_), .. } => return Err(unmaintainable("LIMIT without ORDER BY")),
            Self::Sort { .. } => return Err(unmaintainable("OFFSET without LIMIT")),
        })
    }

    /// The plan of the rows that pass `tests`, which may be what bounds a rank.
    fn filtered_plan(&self, mut tests: Vec<Scalar>) -> Result<Plan> {
        if let Self::Window(input, rank, Window { function: WindowFunction::Rank(ranking), partition, order, .. }) =
            self
            && let Some((limit, _)) = tests.iter().filter_map(|test| worst_rank(test, *rank)).min()
        {
            tests.retain(|test| !matches!(worst_rank(test, *rank), Some((_, true))));
            return Ok(filter(top_n(input, partition, order, *ranking, limit)?, tests, &self.columns()));
        }
        Ok(filter(self.to_plan()?, tests, &self.columns()))
    }
}
