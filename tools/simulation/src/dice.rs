//! The only source of chance.

use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use rand::distr::uniform::SampleUniform;
use rand::prelude::*;

static RNG: Mutex<Option<StdRng>> = Mutex::new(None);
static ASIDE: Mutex<Option<StdRng>> = Mutex::new(None);

pub fn seed(seed: u64) {
    *RNG.lock() = Some(StdRng::seed_from_u64(seed));
    *ASIDE.lock() = Some(StdRng::seed_from_u64(!seed));
}

pub fn with<T>(draw: impl FnOnce(&mut StdRng) -> T) -> T {
    draw(RNG.lock().as_mut().expect("a seed"))
}

pub fn chance(probability: f64) -> bool {
    with(|rng| rng.random_bool(probability))
}

pub fn within<T: SampleUniform + PartialOrd>(range: Range<T>) -> T {
    with(|rng| rng.random_range(range))
}

pub fn millis(range: Range<u64>) -> Duration {
    Duration::from_millis(within(range))
}

pub fn pick<T: Clone>(choices: &[T]) -> T {
    choices[within(0..choices.len())].clone()
}

/// Picks with a generator of its own. A choice that is added this way leaves each seed its other draws.
pub fn pick_aside<T: Clone>(choices: &[T]) -> T {
    choices[ASIDE.lock().as_mut().expect("a seed").random_range(0..choices.len())].clone()
}

/// Stands in for the C library's, from which the standard library seeds its hash tables, and so tokio its own dice.
/// Those decide in which order a `watch` wakes its tasks, and tokio's stable interface can't seed them.
///
/// # Safety
///
/// `buffer` must have room for `len` bytes.
#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut u8, len: usize, _flags: u32) -> isize {
    if len > 0 {
        // SAFETY: the caller has promised the room.
        unsafe { buffer.write_bytes(0x5e, len) };
    }
    len as isize
}
