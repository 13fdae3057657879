//! Which statistics a statement's joins need.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::RelationId;
use seamline_core::cluster::{Command, Snapshot};
use seamline_core::plan::Plan;

use super::Statement;
use super::explain::Explain;
use crate::rel::{Rel, Source, counted_groupings};
use crate::statistics::Statistics;

impl Statement {
    /// The statistics with which it should be planned again, or `None` if they would make no difference.
    pub async fn statistics(&self, snapshot: &dyn Snapshot) -> Option<Statistics> {
        Statistics::gather(Some(Reads::of(self)).filter(|reads| reads.choices > 0)?.columns, snapshot).await
    }
}

/// The columns that a statement reads of each relation.
#[derive(Default)]
struct Reads {
    /// How many of its operators are planned from statistics.
    choices: usize,
    columns: BTreeMap<RelationId, BTreeSet<usize>>,
}

impl Reads {
    fn of(statement: &Statement) -> Self {
        let mut reads = Self::default();
        match statement {
            Statement::CreateView(Command::Create { relation, .. } | Command::Replace(relation))
            | Statement::Explain(Explain::View(relation, _)) => {
                reads.choices += usize::from(relation.index().is_some_and(|index| index.listed().len() > 1));
                relation.view().iter().for_each(|it| reads.add_plan(&it.plan))
            }
            Statement::Query(query)
            | Statement::CreateTableAs(_, query)
            | Statement::Explain(Explain::Query(query) | Explain::Analysis(query)) => reads.add_rel(&query.rel),
            Statement::Verify(verification) => reads.add_rel(&verification.query.rel),
            Statement::CopyOut(rows, _) | Statement::Export(rows, _) | Statement::Declare { rows, .. } => {
                return Self::of(rows);
            }
            _ => {}
        }
        reads
    }

    #[recursive::recursive]
    fn add_plan(&mut self, plan: &Plan) {
        match plan {
            Plan::Scan { relation, columns } => self.columns.entry(*relation).or_default().extend(columns),
            Plan::Join { .. } | Plan::RangeJoin(_) => self.choices += 1,
            Plan::TopN { keys, .. } if keys.is_empty() => self.choices += 1,
            Plan::Aggregate { .. } => self.choices += counted_groupings(plan).len(),
            _ => {}
        }
        plan.inputs().into_iter().for_each(|input| self.add_plan(input));
    }

    #[recursive::recursive]
    fn add_rel(&mut self, rel: &Rel) {
        match rel {
            Rel::Scan(Source::Relation(id, _), columns) => {
                self.columns.entry(*id).or_default().extend(columns.iter().map(|column| column.1))
            }
            Rel::Join { .. } => self.choices += 1,
            _ => {}
        }
        rel.inputs().into_iter().for_each(|input| self.add_rel(input));
    }
}
