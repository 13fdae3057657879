//! Security barriers: a plain view's reader runs nothing that can fail on the rows that the view hides.
//!
//! An error would tell of such a row: `WHERE secret::int > 0` quotes its value, and `1 / (salary - 100) > 0` confirms a guess. Only
//! [`push`](super::push) moves a reader's expressions beneath a projection, and it moves none that can fail beneath a
//! [fence](Rel::fenced). Other tests still reach the view's tables, and so their keys and indexes. So does a copy of each that can
//! fail, which keeps the rows that it fails on.
//!
//! A reader who may not read those tables gets [a stricter barrier](super::restricted_views).

use std::collections::BTreeSet;

use recursive::recursive;

use super::clock_tests::is_held;
use super::infer::implied_for;
use super::keys::reads_only;
use super::{Fence, Rel};
use crate::scalar::{Id, Ids, Scalar};

/// Tests of these `columns` that can't fail, and pass every row on which `test` is true or fails.
///
/// They cross the barrier in its place, so a reader's `WHERE raw ~ '^[0-9]+$'` still keeps rows from the view's joins and its
/// `raw::int`. The test itself stays above, and fails only if the view shows the row.
pub(super) fn infallible_prefilters(test: &Scalar, columns: &BTreeSet<Id>) -> Vec<Scalar> {
    let lenient = reads_only(test, columns).then(|| test.is_true_or_fails());
    // No key can be looked up by the lenient copy, but one may be by what an `OR` implies.
    implied_for(test, columns).into_iter().chain(lenient).collect()
}

impl Rel {
    /// This query of a plain view, behind a fence if it needs one.
    pub fn behind_security_barrier(self, ids: &mut Ids) -> Self {
        match self {
            _ if !self.may_expose_hidden_rows() => self,
            Self::Project(..) => self.fenced(ids, Fence::SecurityBarrier),
            // Only a fence around a projection is removed later.
            _ => self.extend(Vec::new()).fenced(ids, Fence::SecurityBarrier),
        }
    }

    /// Whether a test that can fail, if it were pushed down, might be run on a row that this goes on to drop.
    #[recursive]
    fn may_expose_hidden_rows(&self) -> bool {
        match self {
            // No such test gets into these.
            Self::Sort { .. } | Self::Recursion(_) => false,
            Self::Aggregate { keys, .. } if keys.is_empty() => false,
            // It would follow this filter's own tests, and see only the rows that pass them: see `Scalar::all`.
            Self::Filter(input, tests) => !matches!(**input, Self::Scan(..)) || tests.iter().any(is_held),
            Self::Join { .. } | Self::Unnest(..) => true,
            Self::Values(..)
            | Self::Scan(..)
            | Self::Project(..)
            | Self::Union(..)
            | Self::Aggregate { .. }
            | Self::Window(..) => self.inputs().into_iter().any(Self::may_expose_hidden_rows),
        }
    }
}
