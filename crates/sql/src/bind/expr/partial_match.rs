//! Whether `(a, b) IN (SELECT x, y ...)` is NULL rather than false, which `NOT IN` has to know.
//!
//! It is if some row is equal in some columns, while each of the rest is NULL on either side. That is an equi-join for each
//! choice of the equal columns. For one of the rest, the key is whether the outer value is NULL, and a row of the subquery
//! stands under each answer that suits it: both if its own value is NULL, and otherwise only true.

use crate::bind::Binder;
use crate::rel::Rel;
use crate::scalar::{Comparison, Function, Scalar};
use crate::value::Type;

/// The most columns that are keys. Each doubles the number of joins, so further ones are tested on the pairs.
const MAX_KEYS: usize = 3;
/// The most operators in all copies of the subquery. A larger one gets fewer keys.
const MAX_COPIED_OPERATORS: usize = 100;

impl Binder<'_> {
    /// Whether `rel` has a row in which no pair is unequal, given that it has none in which all are equal.
    /// Each pair has an outer value and one of `rel`.
    pub(super) fn may_match(&mut self, rel: Rel, pairs: &[(Scalar, Scalar)]) -> Scalar {
        // A correlated subquery has the keys of its correlation.
        let fits = |&count: &usize| rel.extent().0 << count <= MAX_COPIED_OPERATORS && rel.free().is_empty();
        let Some(key_count) = (1..=pairs.len().min(MAX_KEYS)).rfind(fits) else {
            let tests = pairs.iter().cloned().map(|(outer, own)| outer.compare(Comparison::Equal, own)).collect();
            return self.has_match(rel.filter(vec![Scalar::test(Function::And, tests).is_null()]), Vec::new());
        };
        let choices = (1 << key_count) - usize::from(key_count == pairs.len());
        let marks = (0..choices).map(|equal| self.matches_in(rel.clone(), pairs, key_count, equal));
        Scalar::test(Function::EagerOr, marks.collect())
    }

    /// One of the joins. `equal` has a bit for each of the first `key_count` pairs.
    fn matches_in(&mut self, rel: Rel, pairs: &[(Scalar, Scalar)], key_count: usize, equal: usize) -> Scalar {
        let booleans = |elements| Scalar::literal(Type::Boolean.array().expect("a plain type"), elements);
        let (mut columns, mut arrays, mut keys, mut tests) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for (index, (outer, own)) in pairs.iter().cloned().enumerate() {
            let needs_null = index < key_count && (equal >> index) & 1 == 0;
            columns.push(self.ids.define(if needs_null { own.is_null() } else { own }));
            let column = Scalar::from(columns[index].0);
            if needs_null {
                let answer = self.ids.var(Type::Boolean);
                arrays.push((answer, column.choose(booleans("{t,f}"), booleans("{t}"))));
                keys.push((outer.is_null(), answer.into()));
            } else if index < key_count {
                keys.push((outer, column));
            } else {
                tests.push(outer.compare(Comparison::Equal, column).or_else(Scalar::boolean(true)));
            }
        }
        let rows = arrays.into_iter().fold(rel.aggregate(columns, Vec::new()), |rows, array| rows.unnest(vec![array]));
        self.has_match(rows.filter(tests), keys)
    }
}
