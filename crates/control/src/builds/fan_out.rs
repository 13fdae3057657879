//! Whether a query could make much of one change. A history without hot keys says nothing about that.

use seamline_core::Catalog;
use seamline_core::catalog::Kind;
use seamline_core::expr::Expr;
use seamline_core::plan::{JoinKind, Plan};

/// Whether it has a window, or a join in which both sides can have many rows for a key.
pub(crate) fn may_fan_out(plan: &Plan, catalog: &Catalog) -> bool {
    let here = match plan {
        Plan::Window { .. } => true,
        // It asks only whether a key is there.
        Plan::Join { kind: JoinKind::Mark, condition: None, .. } => false,
        Plan::Join { left, right, on, .. } => {
            let (left_key, right_key): (Vec<_>, Vec<_>) = on.iter().copied().unzip();
            !is_unique(left, &left_key, catalog) && !is_unique(right, &right_key, catalog)
        }
        _ => false,
    };
    here || plan.inputs().into_iter().any(|input| may_fan_out(input, catalog))
}

/// Whether it is plain that no two rows agree in these columns.
fn is_unique(plan: &Plan, columns: &[usize], catalog: &Catalog) -> bool {
    let among = |first: &Plan| Vec::from_iter(columns.iter().copied().filter(|&column| column < first.width()));
    match plan {
        Plan::Unit | Plan::Now => true,
        Plan::Filter(input, _) => is_unique(input, columns, catalog),
        Plan::Aggregate { keys, .. } => (0..keys.len()).all(|key| columns.contains(&key)),
        // Each row of the first input is there once at most, with more columns.
        Plan::Compare { input, .. } | Plan::Join { left: input, kind: JoinKind::Mark, .. } => {
            is_unique(input, &among(input), catalog)
        }
        Plan::Join { left, right, on, .. } => {
            let right_key = Vec::from_iter(on.iter().map(|pair| pair.1));
            is_unique(right, &right_key, catalog) && is_unique(left, &among(left), catalog)
        }
        Plan::Project(input, exprs) => {
            let kept = |&column: &usize| if let Expr::Column(below) = exprs[column] { Some(below) } else { None };
            is_unique(input, &Vec::from_iter(columns.iter().filter_map(kept)), catalog)
        }
        Plan::Scan { relation, columns: scanned } => {
            let columns: Vec<_> = columns.iter().map(|&column| scanned[column]).collect();
            catalog.get(*relation).is_some_and(|relation| match (&relation.kind, relation.view()) {
                (Kind::Table { key }, _) => !key.is_empty() && key.iter().all(|column| columns.contains(column)),
                (_, view) => view.is_some_and(|view| is_unique(&view.plan, &columns, catalog)),
            })
        }
        _ => false,
    }
}
