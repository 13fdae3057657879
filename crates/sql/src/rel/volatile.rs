//! Computes each volatile call once for a row, where several of a query's expressions hold copies of it.
//!
//! `GROUP BY floor(random() * 3)` has one copy in its key and one in the value that it shows. The lowest operator with a
//! copy gets the call as a column of its input, and from there up every copy reads that column. The tests of a filter or
//! a join are evaluated as one expression, so they need none of this.

use recursive::recursive;

use super::Rel;
use crate::scalar::Scalar;

impl Rel {
    #[recursive]
    pub fn share_volatile_calls(&mut self) {
        self.inputs_mut().into_iter().for_each(Self::share_volatile_calls);
        let (input, mut scalars): (_, Vec<&mut Scalar>) = match self {
            Self::Project(input, columns) | Self::Unnest(input, _, columns) => {
                (input, columns.iter_mut().map(|column| &mut column.1).collect())
            }
            Self::Aggregate { input, keys, aggregates } => {
                let operands = aggregates.iter_mut().flat_map(|(_, call)| call.operands());
                (input, keys.iter_mut().map(|key| &mut key.1).chain(operands).collect())
            }
            Self::Window(input, windows) => (input, windows.iter_mut().flat_map(|(_, call)| call.operands()).collect()),
            _ => return,
        };
        let mut calls = Vec::new();
        scalars.iter().for_each(|scalar| scalar.list_volatile_calls(&mut calls));
        if calls.is_empty() {
            return;
        }
        scalars.iter_mut().for_each(|scalar| scalar.replace(&|part| part.as_volatile_call().map(Scalar::from)));
        let present = input.ids();
        calls.retain(|(var, _)| !present.contains(&var.id));
        **input = std::mem::replace(&mut **input, Self::unit()).extend(calls);
    }
}
