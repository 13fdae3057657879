//! The node's ledger of memory: who holds how much, and who gives way when there is too little.
//!
//! Each client, and each piece of work on a view, has an [`Account`]. It is measured rather than estimated: the allocator
//! charges every block to the account that it was allocated for, until it is freed. So no copy, buffer or library is left out.
//!
//! > **Invariant.** While the node holds more than its `--memory`, its largest accounts are overdrawn, and only those.
//!
//! No allocation is ever refused. Instead the owner of an account waits for it to be [overdrawn](Account::overdrawn), and then
//! drops its work; [`metered`] work looks at each checkpoint; and a step too large for either takes a [`Reservation`] first.
//! Work that can wait for its memory does so in a [`Queue`], or until there is [`Headroom`]. The node's own work has no
//! account, and keeps to what the budget allows each [`Holder`].
//!
//! A view's row must fail or not by itself alone. So its expressions are [`limited`] one by one, whatever else the node holds.

mod account;
mod allocator;
mod budget;
mod headroom;
mod queue;
mod rule;

use std::sync::Mutex;

pub use self::account::{Account, Rebate, Reservation, available, check_size, limit, observe, set_limit};
pub use self::allocator::Counting;
use self::allocator::thread_bytes;
pub use self::budget::{Holder, max_broadcast_bytes};
pub use self::headroom::Headroom;
pub use self::queue::{Queue, Turn};
pub use self::rule::Kind;
use crate::cancel::Cancel;
use crate::{Result, SqlState};

/// Calls `work`, and returns also the bytes that it has allocated and not freed.
pub fn measured<T>(work: impl FnOnce() -> T) -> (T, usize) {
    let (before, result) = (thread_bytes(), work());
    (result, growth_since(before))
}

fn growth_since(before: isize) -> usize {
    thread_bytes().wrapping_sub(before).max(0) as usize
}

/// Calls `work`, and cancels it at a checkpoint where the current account can't have what it announces next.
pub fn metered<T>(work: impl FnOnce() -> T) -> Result<T> {
    let (before, account, reservation) = (thread_bytes(), Account::current(), Mutex::new(Reservation::default()));
    let reserve = move |next: usize| {
        let bytes = growth_since(before).saturating_add(next);
        if bytes > limit() / 4 {
            return Err(account::exceeded("a statement's syntax, its plan or a value may take 1/4"));
        }
        // The node's own account is charged only what it reserves.
        reservation.lock().expect("no panic while resizing").resize(if account.kind().is_none() {
            bytes
        } else {
            next
        })?;
        account.check(0)
    };
    Cancel::when(reserve).call(work)
}

/// Calls `work`, and cancels it if what it has allocated and what it announces next come to over `max_bytes`.
pub fn limited<T>(max_bytes: usize, work: impl FnOnce() -> T) -> Option<T> {
    let before = thread_bytes();
    let check = move |next: usize| match growth_since(before).saturating_add(next) <= max_bytes {
        true => Ok(()),
        false => Err(SqlState::OUT_OF_MEMORY.error("out of memory")),
    };
    Cancel::when(check).call(work).ok()
}
