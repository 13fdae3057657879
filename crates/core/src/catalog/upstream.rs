//! What a view reads. The leader asks that of every view at most barriers, and a plan may have thousands of operators.

use std::fmt;
use std::sync::{Arc, Mutex, Weak};

use crate::RelationId;
use crate::plan::Plan;

/// The last [`Plan::upstream`] that was asked for, with its plan.
///
/// It can't go stale. While it points to a plan, no other gets that address, and [`Arc::make_mut`] moves the plan before it changes it.
#[derive(Default)]
pub struct UpstreamCache(Mutex<(Weak<Plan>, Vec<RelationId>)>);

impl UpstreamCache {
    pub(super) fn of(&self, plan: &Arc<Plan>) -> Vec<RelationId> {
        let (known, upstream) = &mut *self.0.lock().expect("walking a plan doesn't panic");
        if known.as_ptr() != Arc::as_ptr(plan) {
            (*known, *upstream) = (Arc::downgrade(plan), plan.upstream());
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
        let (cache, mut plan) = (UpstreamCache::default(), Arc::new(scan(a)));
        assert_eq!(cache.of(&plan), [a]);
        *Arc::make_mut(&mut plan) = scan(b);
        assert_eq!(cache.of(&plan), [b]);
        drop(plan);
        assert_eq!(cache.of(&Arc::new(scan(c))), [c]);
    }
}
