//! `EXPLAIN`. How a view is built, and where a read finds its rows, only the engine knows; it is asked, and runs nothing.
//! Only `EXPLAIN ANALYZE` of a query runs that.

use std::sync::Arc;

use futures::TryStreamExt;
use seamline_core::Result;
use seamline_core::catalog::Relation;
use seamline_core::cluster::{Cluster, Figures, Read, Snapshot, Subject};
use tokio::time::Instant;

use crate::read::Field;
use crate::read::{Query, selection};
use crate::rel::{Rel, Source};
use crate::scalar::{Scalar, Var};
use crate::value::Type;

/// What is to be explained.
pub enum Explain {
    /// A read.
    Query(Query),
    /// A read that is to be run too, for its number of rows and its time.
    Analysis(Query),
    /// A materialized view or an index, which needn't exist.
    View(Relation, Figures),
}

impl Explain {
    pub(crate) fn fields() -> Vec<Field> {
        vec![Field { name: "QUERY PLAN".into(), ty: Type::Text }]
    }

    /// The query whose rows are the explanation's lines.
    pub async fn into_query(self, cluster: Arc<dyn Cluster>, snapshot: Arc<dyn Snapshot>) -> Result<Query> {
        let mut parts = Vec::new();
        match self {
            Self::Analysis(query) => {
                outline(&query.rel, &[], 0, &mut parts)?;
                let (start, mut rows) = (Instant::now(), 0);
                let mut batches = query.run(cluster, snapshot.clone()).await?;
                while let Some(batch) = batches.try_next().await? {
                    rows += batch.num_rows();
                }
                let time = format!("Execution Time: {:.3} ms", start.elapsed().as_secs_f64() * 1e3);
                parts.extend([format!("Rows: {rows}"), time].map(|line| (0, Part::Line(line))));
            }
            Self::Query(query) => outline(&query.rel, &[], 0, &mut parts)?,
            Self::View(view, figures) => parts.push((0, Part::Engine(Subject::View(view, figures).into()))),
        }
        let mut lines = Vec::new();
        for (depth, part) in parts {
            let own = match part {
                Part::Line(line) => vec![line],
                Part::Engine(subject) => snapshot.explain(*subject).await?,
            };
            lines.extend(own.into_iter().map(|line| "  ".repeat(depth) + &line));
        }
        let rows = lines.into_iter().map(|line| vec![Scalar::literal(Type::Text, line)]).collect();
        Ok(Query {
            tells_epoch: false,
            rel: Rel::Values(vec![Var { id: 1, ty: Type::Text }], rows),
            fields: Self::fields(),
            effects: Vec::new(),
        })
    }
}

/// A line of an explanation, or what the engine is to give lines for.
enum Part {
    Line(String),
    Engine(Box<Subject>),
}

/// Adds a read's operators to `parts`, each above its inputs and with its depth. The `tests` are those right above `rel`.
#[recursive::recursive]
fn outline(rel: &Rel, tests: &[Scalar], depth: usize, parts: &mut Vec<(usize, Part)>) -> Result<()> {
    let title = match rel {
        Rel::Project(input, _) => return outline(input, &[], depth, parts),
        Rel::Filter(input, tests) => match **input {
            Rel::Scan(Source::Relation(..), _) if !tests.iter().any(Scalar::is_volatile) => {
                return outline(input, tests, depth, parts);
            }
            _ => "filter".into(),
        },
        Rel::Scan(Source::Relation(id, relation), scanned) => {
            let columns = scanned.iter().map(|&(_, column)| column).collect();
            let read = Read { relation: *id, selection: selection(relation, scanned, tests)?, columns };
            parts.push((depth, Part::Engine(Subject::Read(read).into())));
            return Ok(());
        }
        Rel::Scan(Source::System(view), _) => format!("scan seamline.{}", view.name()),
        Rel::Join { kind, .. } => format!("{kind:?} join").to_lowercase(),
        Rel::Union(..) => "union".into(),
        Rel::Recursion(_) => "recursive union".into(),
        Rel::Scan(Source::WorkTable(..), _) => "scan the work table".into(),
        Rel::Aggregate { .. } => "aggregate".into(),
        Rel::Window(..) => "window".into(),
        Rel::Sort { order, .. } => if order.is_empty() { "limit" } else { "sort" }.into(),
        _ => "generate rows".into(),
    };
    parts.push((depth, Part::Line(title)));
    rel.inputs().into_iter().try_for_each(|input| outline(input, &[], depth + 1, parts))
}
