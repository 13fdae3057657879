//! Accounts, and the ledger that adds them up.

use std::cell::RefCell;
use std::fmt::Display;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, Weak};
use std::task::Poll;
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::Holder;
use super::allocator::{Balance, charging, live_bytes};
use super::rule::{self, Kind};
use crate::{Error, Result, SqlState};

/// The bytes that work may take without reserving them or waiting for them.
pub(super) const SMALL_BYTES: usize = 256 << 10;
/// How often work that waits for memory looks again. Freeing a block wakes nobody.
const RECHECK_EVERY: Duration = Duration::from_millis(20);

/// The node's `--memory`. Until it is set, nothing is limited.
static MEMORY_BYTES: AtomicUsize = AtomicUsize::new(usize::MAX);
/// What the operating system last said that the process holds, and the part of that which the cache will give up.
static RESIDENT_BYTES: AtomicUsize = AtomicUsize::new(0);
static CACHED_BYTES: AtomicUsize = AtomicUsize::new(0);
/// The sum of all reservations.
static RESERVED_BYTES: AtomicUsize = AtomicUsize::new(0);
/// The sum of all that sessions [keep](Reservation::kept).
static KEPT_BYTES: AtomicUsize = AtomicUsize::new(0);
/// The open accounts, and some that have been closed.
static ACCOUNTS: Mutex<Vec<Weak<Entry>>> = Mutex::new(Vec::new());
/// The length of that list.
static LISTED: AtomicUsize = AtomicUsize::new(0);
static NODE: LazyLock<Account> = LazyLock::new(|| Account(Arc::default()));

thread_local!(static CURRENT: RefCell<Option<Account>> = const { RefCell::new(None) });

/// Gives the ledger the node's `--memory`. Call it before any work.
pub fn set_limit(memory_bytes: usize) {
    MEMORY_BYTES.store(memory_bytes, Relaxed);
}

/// The node's `--memory`.
pub fn limit() -> usize {
    MEMORY_BYTES.load(Relaxed)
}

/// Tells the ledger how much the process holds as the operating system sees it, which covers fragments, stacks and C
/// libraries, and how much of that a cache gives up when others need it. Call it many times a second.
pub fn observe(resident_bytes: usize, cached_bytes: usize) {
    RESIDENT_BYTES.store(resident_bytes, Relaxed);
    CACHED_BYTES.store(cached_bytes, Relaxed);
    wake_overdrawn();
}

/// The bytes of the memory that would be in use or reserved with so many `more`, the cache aside.
///
/// That is the live blocks, and an eighth for what the allocator takes beyond them. The resident size counts where it is more,
/// less so many bytes that are taken to be `reusable`. Of `more`, only an eighth of the memory is added to that size: until the
/// last eighth is reached, the allocator may have kept any amount of freed memory, and hands that out again first.
fn used_bytes(more: usize, reusable: usize) -> usize {
    let counted = (live_bytes() + Holder::Allocator.share(limit()))
        .saturating_add(RESERVED_BYTES.load(Relaxed))
        .saturating_add(more);
    let seen = (RESIDENT_BYTES.load(Relaxed) + more.min(limit() / 8)).saturating_sub(reusable);
    counted.max(seen).saturating_sub(CACHED_BYTES.load(Relaxed))
}

/// About the bytes that work may yet take before some account must give way.
pub fn available() -> usize {
    limit().saturating_sub(used_bytes(0, limit() / 8))
}

fn accounts() -> MutexGuard<'static, Vec<Weak<Entry>>> {
    ACCOUNTS.lock().expect("no panic while listing")
}

/// The bytes by which the node would be over its memory, if it took so many `more`. All that is resident counts: well
/// before the limit the allocator gives back whatever it can, so what it still has is of no use to anyone.
fn excess(more: usize) -> usize {
    used_bytes(more, 0).saturating_sub(limit())
}

/// The accounts that must give way for an `excess`, if the `asker` took so many bytes more.
fn giving_way(excess: usize, asker: Option<&Account>, more: usize) -> Vec<Account> {
    if excess == 0 {
        return Vec::new();
    }
    let open = Vec::from_iter(accounts().iter().filter_map(Weak::upgrade).map(Account));
    let charge = |it: &Account| it.bytes().saturating_add(if Some(it) == asker { more } else { 0 });
    let charges = Vec::from_iter(open.iter().map(|it| (it.kind().expect("it is listed"), charge(it))));
    rule::largest(&charges, excess, limit()).into_iter().map(|place| open[place].clone()).collect()
}

fn wake_overdrawn() {
    giving_way(excess(0), None, 0).iter().for_each(|account| account.0.woken.notify_waiters());
}

/// What one client, or one piece of work on a view, is charged: all that was allocated for it and is still live, and what
/// it has reserved. Clones are the same account. Once all are dropped, what is still live is the node's.
#[derive(Clone)]
pub struct Account(Arc<Entry>);

#[derive(Default)]
struct Entry {
    /// None for the node's own.
    owner: Option<(Kind, Balance)>,
    reserved_bytes: AtomicUsize,
    kept_bytes: AtomicUsize,
    rebated_bytes: AtomicUsize,
    /// Each task that runs for it holds a clone.
    tasks: Arc<()>,
    /// Notified when it may be overdrawn.
    woken: Notify,
}

impl PartialEq for Account {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Account {
    /// A new one, with nothing in it.
    pub fn open(kind: Kind) -> Self {
        charging(None, || {
            let entry = Arc::new(Entry { owner: Some((kind, Balance::new())), ..Entry::default() });
            let mut accounts = accounts();
            if accounts.len() == accounts.capacity() {
                accounts.retain(|it| it.strong_count() > 0);
                let open = accounts.len();
                accounts.reserve(open);
            }
            accounts.push(Arc::downgrade(&entry));
            LISTED.store(accounts.len(), Relaxed);
            Self(entry)
        })
    }

    /// The node's own, for what no one piece of work could give back, such as a cache. It never gives way.
    pub fn node() -> Self {
        NODE.clone()
    }

    /// The one that this thread is working for.
    pub fn current() -> Self {
        CURRENT.with_borrow(Option::clone).unwrap_or_else(Self::node)
    }

    /// None for the node's own.
    pub(super) fn kind(&self) -> Option<Kind> {
        self.0.owner.as_ref().map(|(kind, _)| *kind)
    }

    /// What it is charged.
    pub fn bytes(&self) -> usize {
        self.held_bytes() + self.0.reserved_bytes.load(Relaxed)
    }

    /// How many futures are being [run](Self::run) for it.
    pub fn tasks(&self) -> usize {
        Arc::strong_count(&self.0.tasks) - 1
    }

    fn held_bytes(&self) -> usize {
        let allocated = self.0.owner.as_ref().map_or(0, |(_, balance)| balance.bytes());
        allocated.saturating_sub(self.0.rebated_bytes.load(Relaxed))
    }

    /// Calls `work`, and charges what it allocates on this thread. That alone stops nothing.
    pub fn call<T>(&self, work: impl FnOnce() -> T) -> T {
        struct Restore(Option<Account>);
        impl Drop for Restore {
            fn drop(&mut self) {
                CURRENT.set(self.0.take());
            }
        }
        let (_outer, before) = (Restore(CURRENT.replace(Some(self.clone()))), self.held_bytes());
        let result = charging(self.0.owner.as_ref().map(|(_, balance)| balance), work);
        // Work can take hundreds of megabytes between two observations.
        if self.held_bytes() > before.max(SMALL_BYTES) {
            wake_overdrawn();
            if self.bytes() > max_account_bytes() {
                self.0.woken.notify_waiters();
            }
        }
        result
    }

    /// The same for each poll of a future. The tasks that it spawns are not covered.
    pub async fn run<T>(self, work: impl Future<Output = T>) -> T {
        let _task = self.0.tasks.clone();
        let mut work = pin!(work);
        poll_fn(|context| self.call(|| work.as_mut().poll(context))).await
    }

    /// The same, for work that its owner drops once the account is overdrawn. It is paused while the account may not grow,
    /// so it takes nothing more, however long it is until it is dropped, or until others have given way.
    pub async fn run_throttled<T>(self, work: impl Future<Output = T>) -> T {
        let _task = self.0.tasks.clone();
        let mut work = pin!(work);
        loop {
            let while_allowed = poll_fn(|context| match self.check(0) {
                Ok(()) => self.call(|| work.as_mut().poll(context)).map(Some),
                Err(_) => Poll::Ready(None),
            });
            if let Some(outcome) = while_allowed.await {
                return outcome;
            }
            self.0.woken.notify_waiters();
            sleep(RECHECK_EVERY).await;
        }
    }

    /// Fails with `53200` unless it may go on growing, by `more` bytes for now. It may pass again later.
    pub fn check(&self, more: usize) -> Result<()> {
        self.check_rank(more)?;
        if self.is_modest(more) { Ok(()) } else { self.check_backlog(more) }
    }

    /// The same between two statements, when all that it holds is what its client keeps. Being modest is no excuse then: each
    /// newcomer would keep its even share, on top of what the largest have yet to give back.
    pub fn check_kept(&self) -> Result<()> {
        self.check_rank(0)?;
        self.check_backlog(0)
    }

    /// The largest may be slow to give way. So their memory counts as good as freed only while `more` keeps the node near its limit.
    fn check_backlog(&self, more: usize) -> Result<()> {
        if excess(more) > limit() / 16 && self.bytes().saturating_add(more) > SMALL_BYTES {
            let is_alike = |other: &Self| other.kind() == self.kind();
            if giving_way(usize::MAX, Some(self), more).iter().any(is_alike) {
                return Err(exceeded("other work has yet to give back its part"));
            }
        }
        Ok(())
    }

    /// The same, but it waits this long for memory that is about to be freed.
    pub async fn check_within(&self, more: usize, timeout: Duration) -> Result<()> {
        let began = Instant::now();
        loop {
            match self.check(more) {
                Err(_) if began.elapsed() < timeout => sleep(RECHECK_EVERY).await,
                outcome => return outcome,
            }
        }
    }

    /// Whether it must give way.
    pub fn is_overdrawn(&self) -> bool {
        self.check_rank(0).is_err()
    }

    /// Whether its kind would be within their share if all were of its size.
    fn is_modest(&self, more: usize) -> bool {
        let even_share = |kind: Kind| kind.share(limit()) / LISTED.load(Relaxed).max(1);
        self.kind().is_none_or(|kind| self.bytes().saturating_add(more) <= even_share(kind))
    }

    /// Fails if it would have to give way after taking `more` bytes.
    fn check_rank(&self, more: usize) -> Result<()> {
        let bytes = self.bytes().saturating_add(more);
        match self.kind() {
            None if bytes > limit() / 4 => Err(exceeded("the values that scans compute for statements may take 1/4")),
            Some(_) if bytes > max_account_bytes() => check_size(bytes),
            _ if !self.is_modest(more) && giving_way(excess(more), Some(self), more).contains(self) => {
                Err(exceeded(format!("this is among the largest work, at {} KiB, and nothing is left", bytes >> 10)))
            }
            _ => Ok(()),
        }
    }

    /// Waits until it must give way, and says why. Its owner then drops the work that holds the memory.
    pub async fn overdrawn(&self) -> Error {
        loop {
            let woken = self.0.woken.notified();
            match self.check_rank(0) {
                Err(error) => return error,
                Ok(()) => woken.await,
            }
        }
    }
}

/// The most that one account may hold. One step of work can double what it holds, and no allocation can be refused. So none
/// gets near the whole.
fn max_account_bytes() -> usize {
    limit() / 8 * 5
}

/// Fails with `53200` if no account may ever hold so many `bytes`, whatever else the node holds.
pub fn check_size(bytes: usize) -> Result<()> {
    if bytes > max_account_bytes() { Err(exceeded("one client or view may hold 5/8")) } else { Ok(()) }
}

/// The error for a limit, which is told as a part of the node's memory.
pub(super) fn exceeded(what: impl Display) -> Error {
    SqlState::OUT_OF_MEMORY.error(format!("out of memory: {what} of this worker's --memory ({} MiB)", limit() >> 20))
}

/// Takes a block off the account of the client that it was allocated for, until this is dropped. A cache keeps one beside the
/// block: that client can't free it, and pays for it again only if it still holds the block after its eviction.
pub struct Rebate {
    account: Weak<Entry>,
    bytes: usize,
}

impl Rebate {
    /// For `bytes` of the current account's. Only a client's lasts long enough to need one.
    pub fn new(bytes: usize) -> Option<Self> {
        CURRENT.with_borrow(|account| {
            let Account(entry) = account.as_ref().filter(|it| it.kind() == Some(Kind::Client))?;
            entry.rebated_bytes.fetch_add(bytes, Relaxed);
            Some(Self { account: Arc::downgrade(entry), bytes })
        })
    }
}

impl Drop for Rebate {
    fn drop(&mut self) {
        if let Some(entry) = self.account.upgrade() {
            entry.rebated_bytes.fetch_sub(self.bytes, Relaxed);
        }
    }
}

/// A charge to the current account for memory that its work is about to take, until this is dropped. Work reserves before a
/// step that can't be stopped, such as the copy of a large value.
pub struct Reservation {
    account: Account,
    bytes: usize,
    kept_bytes: usize,
}

impl Default for Reservation {
    fn default() -> Self {
        Self { account: Account::current(), bytes: 0, kept_bytes: 0 }
    }
}

impl Reservation {
    /// For memory that is needed while a statement runs.
    pub fn new(bytes: usize) -> Result<Self> {
        let mut reservation = Self::default();
        reservation.resize(bytes).map(|()| reservation)
    }

    /// For something that a session keeps between statements. Each byte counts, as it may keep any number of things.
    /// They are refused long before the node is full, as only ending the session could get them back. The allocator has
    /// charged them already, so they count here only towards that limit.
    pub fn kept(bytes: usize) -> Result<Self> {
        let mut reservation = Self::default();
        reservation.kept_bytes = bytes;
        let [own, all] =
            [&reservation.account.0.kept_bytes, &KEPT_BYTES].map(|it| it.fetch_add(bytes, Relaxed) + bytes);
        if own > limit() / 16 * 3 || own > SMALL_BYTES && all > limit() / 8 * 3 {
            return Err(exceeded("cursors and prepared statements may take 3/16 (3/8 for all sessions)"));
        }
        reservation.account.check(0).map(|()| reservation)
    }

    /// Makes it cover `bytes`. If that fails, it stays as it was.
    pub fn resize(&mut self, bytes: usize) -> Result<()> {
        let wanted = bytes.saturating_sub(SMALL_BYTES);
        let (reserved, more) = (&self.account.0.reserved_bytes, wanted.saturating_sub(self.bytes));
        if more > 0 {
            self.account.check(more)?;
        }
        let change = wanted.wrapping_sub(std::mem::replace(&mut self.bytes, wanted));
        if change != 0 {
            reserved.fetch_add(change, Relaxed);
            RESERVED_BYTES.fetch_add(change, Relaxed);
        }
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.resize(0).expect("less is never refused");
        if self.kept_bytes > 0 {
            self.account.0.kept_bytes.fetch_sub(self.kept_bytes, Relaxed);
            KEPT_BYTES.fetch_sub(self.kept_bytes, Relaxed);
        }
    }
}
