//! Security barriers: a plain view's reader runs nothing that can fail on the rows that the view hides.
//!
//! An error would tell of such a row: `WHERE secret::int > 0` quotes its value, and `1 / (salary - 100) > 0` confirms a guess. Only
//! [`push`](super::push) moves a reader's expressions beneath a projection, and it moves none that can fail beneath a
//! [fence](Rel::fenced). Other tests still reach the view's tables, and so their keys and indexes.

use recursive::recursive;

use super::Rel;
use crate::scalar::Ids;

impl Rel {
    /// This query of a plain view, behind a fence if it needs one.
    pub fn behind_security_barrier(self, ids: &mut Ids) -> Self {
        match self {
            _ if !self.may_expose_hidden_rows() => self,
            Self::Project(..) => self.fenced(ids, false),
            // Only a fence around a projection is removed later.
            _ => self.extend(Vec::new()).fenced(ids, false),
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
            Self::Filter(input, _) => !matches!(**input, Self::Scan(..)),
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
