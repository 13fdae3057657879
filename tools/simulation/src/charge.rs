//! What the leader's steps cost on the virtual clock.
//!
//! Real processor time would differ from run to run. A step is a pure function, so what it allocates does not, and that grows with
//! its work: it copies, collects and sorts all that it looks at.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use seamline_node::LeaderCharge;

use crate::world::Node;

/// What a step is charged for each allocation, and again for each KiB of one. That is some fifty times the real cost, as a simulated
/// cluster is as many times smaller than a large one.
const NANOS_PER_UNIT: u64 = 5_000;
/// A step that is charged more fails the seed.
const LONGEST_STEP: Duration = Duration::from_millis(100);

static UNITS: AtomicU64 = AtomicU64::new(0);

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: it passes all calls on to the system's allocator.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size());
        // SAFETY: the caller has promised all that this needs.
        unsafe { System.alloc(layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        count(size);
        // SAFETY: likewise.
        unsafe { System.realloc(pointer, layout, size) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: likewise.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// A seed has one thread, so this needs no atomic addition.
fn count(bytes: usize) {
    UNITS.store(UNITS.load(Relaxed) + 1 + bytes as u64 / 1024, Relaxed);
}

/// Charges the steps that a `node` takes while it leads.
pub fn of(node: &'static Node) -> LeaderCharge {
    Arc::new(move |leader, now, event| {
        let before = UNITS.load(Relaxed);
        let actions = leader.step(now, event);
        let time = Duration::from_nanos((UNITS.load(Relaxed) - before) * NANOS_PER_UNIT);
        assert!(time <= LONGEST_STEP, "a step of the leader has taken {time:?}");
        // Its process is busy, and must not wait for an idle turn to go on.
        node.nudge();
        (actions, time)
    })
}
