//! `ASOF [LEFT] JOIN`, as DuckDB and RisingWave write it: each left row is joined to the nearest right row that matches.
//!
//! It is bound as the `LATERAL (... ORDER BY ... LIMIT 1)` that it is short for, so the two are planned alike.

use seamline_core::{Result, SqlState};

use crate::bind::Binder;
use crate::error::refuse;
use crate::rel::{Fence, Rel, Sort};
use crate::scalar::{Comparison, Function, Node, Scalar};
use crate::value::Type;

impl Binder<'_> {
    /// For each row of `left`, the nearest row of `right` that passes `tests`. The one inequality between the two sides
    /// says what is near.
    pub(super) fn nearest(&mut self, left: &Rel, right: Rel, tests: Vec<Scalar>) -> Result<Rel> {
        let (left_ids, right_ids) = (left.ids(), right.ids());
        let subqueries = Vec::from_iter(self.scope().subqueries.iter().flat_map(|subquery| subquery.ids()));
        let has_subquery = tests.iter().flat_map(Scalar::columns).any(|id| subqueries.contains(&id));
        refuse([(has_subquery, "a subquery in the condition of an ASOF JOIN")])?;
        let order = |test: &Scalar| {
            let Node::Call(Function::Compare(comparison), sides) = &test.node else { return None };
            let is_first_lower = match comparison {
                Comparison::Less | Comparison::AtMost => true,
                Comparison::Greater | Comparison::AtLeast => false,
                _ => return None,
            };
            let is_of = |side: usize, ids| !sides[side].columns().is_empty() && sides[side].columns().is_subset(ids);
            let side = (0..2).find(|&side| is_of(side, &right_ids) && is_of(1 - side, &left_ids))?;
            let descending = is_first_lower == (side == 0);
            Some(Sort { key: sides[side].clone(), descending, nulls_first: descending })
        };
        let order = Vec::from_iter(tests.iter().filter_map(order));
        if order.len() != 1 {
            let message = "an ASOF JOIN needs exactly one inequality between its two sides, such as o.at >= p.at";
            return Err(SqlState::SYNTAX_ERROR.error(message));
        }
        let (input, rank) = (Box::new(right.filter(tests)), self.ids.var(Type::BigInt));
        Ok(Rel::Sort { input, order, offset: 0, limit: Some(1), rank, has_many_rows: false, fence: Fence::Plain })
    }
}
