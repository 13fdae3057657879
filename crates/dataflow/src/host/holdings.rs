//! What each view holds of the node's memory in one epoch: its account in the [ledger](seamline_core::memory).
//!
//! An epoch keeps all its views' output until its end, and copies that once more: into frames, for the flows of later rounds, and
//! for the store. So a view is charged what its flows have allocated, and has that copy reserved. No view is stopped while all
//! this fits in the node's memory. Beyond that the largest are, whether they are still at work or have finished.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use seamline_core::RelationId;
use seamline_core::memory::{Account, Kind, Reservation, available};

/// The accounts of the views that have had work in an epoch.
#[derive(Default)]
pub(crate) struct Holdings {
    accounts: Mutex<BTreeMap<RelationId, Account>>,
    /// For the copy of each view's output in the present round, with its size in bytes.
    copies: Mutex<BTreeMap<RelationId, (Reservation, usize)>>,
}

impl Holdings {
    /// The account that a view's work is to be charged to.
    pub fn of(&self, view: RelationId) -> Account {
        self.accounts.lock().entry(view).or_insert_with(|| Account::open(Kind::View)).clone()
    }

    /// Reserves `bytes` more for the copy of a view's output. Returns the views that must now give way.
    pub fn reserve(&self, view: RelationId, bytes: usize) -> Vec<RelationId> {
        let (account, mut copies) = (self.of(view), self.copies.lock());
        let (reservation, total) = copies.entry(view).or_insert_with(|| (account.call(Reservation::default), 0));
        *total += bytes;
        let is_refused = reservation.resize(*total).is_err();
        if !is_refused && available() > 0 {
            return Vec::new();
        }
        let gives_way = |&(&id, account): &(_, &Account)| is_refused && id == view || account.is_overdrawn();
        self.accounts.lock().iter().filter(gives_way).map(|(&id, _)| id).collect()
    }

    /// Notes that a view has been stopped, and its output dropped.
    pub fn forget(&self, view: RelationId) {
        self.accounts.lock().remove(&view);
        self.copies.lock().remove(&view);
    }

    /// Ends all reservations, as the copies are about to be made.
    pub fn release(&self) {
        self.copies.lock().clear();
    }
}
