//! The rows that fused flows share: the changes to their source, before any member's filters.

use arrow::buffer::BooleanBuffer;
use seamline_core::{Changes, Ownership, Result};
use seamline_store::{Sorted, retry};

use super::plan::Fused;
use super::values::Batch;
use crate::Host;
use crate::host::meter::Meter;
use crate::operator::{Operator, Update};
use crate::output::Output;

impl Fused {
    /// Whether its source takes any work.
    pub fn has_joins(&self) -> bool {
        self.joins.is_some()
    }

    /// The columns that it reads of some changes to one of its inputs.
    pub fn project(&self, input: usize, changes: &Sorted) -> Changes {
        let columns = self.columns.iter().filter(|(it, _)| it.input == input).map(|(it, _)| it.column);
        changes.changes().project(&Vec::from_iter(columns))
    }

    /// What an `update` of any one member's inputs does to its joins, as far as the `active` members may need that.
    pub async fn join(
        &self,
        (host, meter, ownership): (&Host, &Meter, &Ownership),
        mut update: Update,
        active: &[bool],
    ) -> Result<Vec<Changes>> {
        let (operator, sink) = self.joins.as_ref().expect("a source with joins");
        for (side, parts) in update.changes.iter_mut().enumerate().filter(|_| matches!(operator, Operator::Join(_))) {
            for part in parts {
                if let Some(needed) = self.needed(host, side, part, active) {
                    *part = part.filter(&needed.into());
                }
            }
        }
        let run = || async {
            meter.release_all();
            let mut output = Output::new(host, meter, std::slice::from_ref(sink), &sink.target, ownership).collecting();
            operator.update(&update, &mut output).await?;
            output.collected()
        };
        retry(run).await
    }

    /// Which `changes` to one side of a join pass the filters of some active member, unless one of those fails.
    fn needed(&self, host: &Host, side: usize, changes: &Sorted, active: &[bool]) -> Option<BooleanBuffer> {
        let columns = self.columns.iter().filter(|(it, _)| it.input == side).map(|(_, value)| *value);
        let mut batch = Batch::new(host, &self.values, columns, self.project(side, changes));
        let mut tests = self.side_tests.iter().zip(active).filter(|(_, is_active)| **is_active);
        let none = BooleanBuffer::new_unset(changes.len());
        tests.try_fold(none, |needed, (tests, _)| Some(&needed | &batch.passing(&tests[side])?))
    }
}
