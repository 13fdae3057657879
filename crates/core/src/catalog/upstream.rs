//! What a view reads. The leader asks that of every view at most barriers, and a plan may have thousands of operators.

use std::fmt;
use std::sync::{Arc, Mutex, Weak};

use super::view::View;
use crate::RelationId;
use crate::plan::Plan;

/// The last answer of [`View::upstream`], with the plan that it is of.
///
/// It can't go stale. While it points to a plan, no other gets that address, and [`Arc::make_mut`] moves the plan before it changes it.
#[derive(Default)]
pub struct UpstreamCache(Mutex<(Weak<Plan>, Vec<RelationId>)>);

impl View {
    /// The tables and views that its plan reads, each once.
    pub fn upstream(&self) -> Vec<RelationId> {
        let (plan, upstream) = &mut *self.upstream_cache.0.lock().expect("walking a plan doesn't panic");
        if plan.as_ptr() != Arc::as_ptr(&self.plan) {
            (*plan, *upstream) = (Arc::downgrade(&self.plan), self.plan.upstream());
        }
        upstream.clone()
    }
}

impl Clone for UpstreamCache {
    fn clone(&self) -> Self {
        Self(Mutex::new(self.0.lock().expect("walking a plan doesn't panic").clone()))
    }
}

/// Two views are the same whatever each has cached.
impl PartialEq for UpstreamCache {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl fmt::Debug for UpstreamCache {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("..")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_plan_that_is_changed_in_place_or_replaced_is_walked_again() {
        let [a, b, c] = [2, 3, 4].map(RelationId);
        let scan = |relation| Plan::Scan { relation, columns: Vec::new() };
        let view = View::new(Default::default(), scan(a));
        assert_eq!(view.upstream(), [a]);
        let view = view.reading(&[(a, b)].into());
        assert_eq!(view.upstream(), [b]);
        assert_eq!(View { plan: Arc::new(scan(c)), ..view }.upstream(), [c]);
    }
}
