//! `EXPLAIN`. How a view is built, and where a read finds its rows, only the engine knows; it is asked, and runs nothing.

use seamline_core::Result;
use seamline_core::catalog::Relation;
use seamline_core::cluster::{Read, Snapshot, Subject};

use crate::read::Field;
use crate::read::{Query, selection};
use crate::rel::{Rel, Source};
use crate::scalar::{Scalar, Var};
use crate::value::Type;

/// What is to be explained.
pub enum Explain {
    /// A read.
    Query(Query),
    /// A materialized view or an index, which needn't exist.
    View(Relation),
}

impl Explain {
    pub(crate) fn fields() -> Vec<Field> {
        vec![Field { name: "QUERY PLAN".into(), ty: Type::Text }]
    }

    /// The query whose rows are the explanation's lines.
    pub fn into_query(self, snapshot: &dyn Snapshot) -> Result<Query> {
        let lines = match self {
            Self::Query(query) => outline(&query.rel, &[], snapshot)?,
            Self::View(view) => snapshot.explain(Subject::View(view)),
        };
        let rows = lines.into_iter().map(|line| vec![Scalar::literal(Type::Text, line)]).collect();
        Ok(Query { rel: Rel::Values(vec![Var { id: 1, ty: Type::Text }], rows), fields: Self::fields() })
    }
}

/// A read's operators, each above its inputs. The `tests` are those right above `rel`.
#[recursive::recursive]
fn outline(rel: &Rel, tests: &[Scalar], snapshot: &dyn Snapshot) -> Result<Vec<String>> {
    let title = match rel {
        Rel::Project(input, _) => return outline(input, &[], snapshot),
        Rel::Filter(input, tests) => match **input {
            Rel::Scan(Source::Relation(..), _) if !tests.iter().any(Scalar::is_volatile) => {
                return outline(input, tests, snapshot);
            }
            _ => "filter".into(),
        },
        Rel::Scan(Source::Relation(id, relation), scanned) => {
            let columns = scanned.iter().map(|&(_, column)| column).collect();
            let read = Read { relation: *id, selection: selection(relation, scanned, tests)?, columns };
            return Ok(snapshot.explain(Subject::Read(read)));
        }
        Rel::Scan(Source::System(view), _) => format!("scan seamline.{}", view.name()),
        Rel::Join { kind, .. } => format!("{kind:?} join").to_lowercase(),
        Rel::Union(..) => "union".into(),
        Rel::Aggregate { .. } => "aggregate".into(),
        Rel::Window(..) => "window".into(),
        Rel::Sort { order, .. } => if order.is_empty() { "limit" } else { "sort" }.into(),
        _ => "generate rows".into(),
    };
    let mut lines = vec![title];
    for input in rel.inputs() {
        lines.extend(outline(input, &[], snapshot)?.into_iter().map(|line| format!("  {line}")));
    }
    Ok(lines)
}
