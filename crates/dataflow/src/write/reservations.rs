//! Rows that are kept for a transaction while it runs again after conflicts, so that it doesn't starve.
//!
//! > A write is postponed while an older transaction has reserved any of its rows.
//!
//! So nothing waits in a cycle. No result depends on a reservation: it may lapse, and a recovery forgets it.
//!
//! A stream's writes have no [`Ticket`], and can't be postponed. So one reservation at a time may have a [`Pause`] of its tables' streams.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use seamline_core::write::{BulkWrite, RowMap, Seen, Ticket, Write};
use seamline_core::{Catalog, Changes, Error, MAX_COMMITS_IN_FLIGHT, RelationId, Result, SqlState};
use seamline_store::State;
use tokio::time::Instant;

use crate::exchange::Share;
use crate::graph::rows_of;
use crate::selection::pinned_keys;

/// The most rows of a table that are reserved one by one. A transaction with more reserves the table.
const MAX_ROWS: u64 = 4096;
/// A session hears of a conflict at the next commit, which is known to have ended once too many others have begun.
const COMMITS_UNTIL_TOLD: u32 = 1 + MAX_COMMITS_IN_FLIGHT as u32;
/// The longest that streams wait for a transaction. It adds to the staleness of their tables' views.
const MAX_PAUSE: Duration = Duration::from_millis(1500);
/// How often a transaction has been run again before it pauses streams. By then a reservation alone has failed it.
const RESTARTS_BEFORE_PAUSE: u32 = 2;

#[derive(Default)]
pub(crate) struct Reservations(Mutex<BTreeMap<Ticket, Reservation>>, Mutex<Option<Pause>>);

/// The latest time for which streams were kept in their inboxes. They then run for at least as long.
struct Pause {
    ticket: Ticket,
    tables: Vec<RelationId>,
    began: Instant,
    length: Option<Duration>,
}

struct Reservation {
    /// All workers know of these.
    tables: Vec<RelationId>,
    /// The key's columns of each other table, and the keys that this worker owns.
    keys: BTreeMap<RelationId, (Vec<usize>, RowMap)>,
    lifetime: Duration,
    /// Its lifetime counts from when no commits are left.
    commits_left: u32,
    since: Instant,
}

impl Reservations {
    /// The tables whose streams should stay out of the next epoch.
    pub fn paused_tables(&self) -> Vec<RelationId> {
        let mut pause = self.1.lock();
        let Some(pause) = pause.as_mut().filter(|it| it.length.is_none()) else { return Vec::new() };
        if self.0.lock().contains_key(&pause.ticket) && pause.began.elapsed() < MAX_PAUSE {
            return pause.tables.clone();
        }
        pause.length = Some(pause.began.elapsed());
        Vec::new()
    }

    /// Fails if a write must wait for a whole table.
    pub(super) fn check_tables(&self, write: &Write) -> Result<()> {
        let Some(ticket) = write.ticket() else { return Ok(()) };
        let bulk = if let Write::Transaction(transaction) = write { &transaction.bulk[..] } else { &[] };
        let tables = || write.tables().into_iter().chain(bulk.iter().map(stored_table));
        let must_wait = self.0.lock().range(..ticket).any(|(_, older)| tables().any(|it| older.tables.contains(&it)));
        if must_wait { Err(postponed()) } else { Ok(()) }
    }

    /// Fails if a write must wait for any of these `rows`.
    pub(super) fn check_rows(&self, ticket: Option<Ticket>, table: RelationId, rows: &Changes) -> Result<()> {
        let Some(ticket) = ticket else { return Ok(()) };
        for (key, reserved) in self.0.lock().range(..ticket).filter_map(|(_, older)| older.keys.get(&table)) {
            // The key may have been given another type since.
            if reserved.encode_keys(&rows.project(key)).is_ok_and(|keys| keys.iter().any(|key| reserved.knows(key))) {
                return Err(postponed());
            }
        }
        Ok(())
    }

    /// Ends a write's reservation, or renews it if the write is only postponed.
    pub(super) fn conclude<T>(&self, ticket: Option<Ticket>, verdict: &Result<T>) {
        let (Some(ticket), mut all) = (ticket, self.0.lock()) else { return };
        if !verdict.as_ref().is_err_and(|error| error.state == SqlState::POSTPONED) {
            all.remove(&ticket);
        } else if let Some(own) = all.get_mut(&ticket) {
            own.commits_left = COMMITS_UNTIL_TOLD;
        }
    }

    /// Reserves the rows of a transaction that has met a conflict, if it has asked for that.
    pub(super) fn reserve(&self, share: &Share, state: &State, catalog: &Catalog) -> Result<()> {
        let Some((ticket, lifetime)) = share.ticket.zip(share.reserve_for) else { return Ok(()) };
        let (mut tables, mut keys) =
            (Vec::from_iter(share.bulk.iter().map(stored_table)), BTreeMap::<_, (_, RowMap)>::new());
        let mut add = |table, rows: &Changes| {
            let layout = state.trace(rows_of(table)).layout().clone();
            let key = layout.key_columns();
            let types = Vec::from_iter(key.iter().map(|&column| layout.types()[column].clone()));
            let none = RowMap::new(&types, (0..key.len()).collect())?;
            keys.entry(table).or_insert((key, none)).1.put(rows)
        };
        for (&table, &rows) in &share.row_counts {
            let Some(steps) = share.steps.get(&table) else { continue };
            if rows > MAX_ROWS {
                tables.push(table);
                continue;
            }
            let layout = state.trace(rows_of(table)).layout().clone();
            let key = layout.key_columns();
            // A worker that owns none of the keys pauses the table's streams too.
            add(table, &layout.nothing().project(&key))?;
            steps.iter().try_for_each(|step| add(table, &step.rows.project(&key)))?;
        }
        // A lifetime is over twice an attempt. One that outlasts the streams' pause might only keep all other writers waiting in vain.
        for Seen { read, .. } in share.reads.iter().filter(|_| lifetime <= 2 * MAX_PAUSE) {
            let is_table = catalog.get(read.relation).is_some_and(|it| it.view().is_none());
            match pinned_keys(&read.selection, state.trace(rows_of(read.relation)).layout(), MAX_ROWS as usize) {
                Some(rows) if is_table => add(read.relation, &rows)?,
                _ if tables.contains(&read.relation) => {}
                _ => tables.extend(catalog.with_all_upstream(read.relation)),
            }
        }
        let (commits_left, since) = (COMMITS_UNTIL_TOLD, Instant::now());
        let is_long_past = |last: &Pause| last.length.is_some_and(|length| last.began.elapsed() > 2 * length);
        if share.postponements >= RESTARTS_BEFORE_PAUSE && self.1.lock().as_ref().is_none_or(is_long_past) {
            let tables = tables.iter().chain(keys.keys()).copied().collect();
            *self.1.lock() = Some(Pause { ticket, tables, began: since, length: None });
        }
        self.0.lock().insert(ticket, Reservation { tables, keys, lifetime, commits_left, since });
        Ok(())
    }

    /// Lets those lapse whose transactions have not come back in time.
    pub(super) fn end_epoch(&self, commits: bool) {
        self.0.lock().retain(|_, it| {
            if it.commits_left > 0 {
                (it.commits_left, it.since) = (it.commits_left - u32::from(commits), Instant::now());
            }
            it.since.elapsed() < it.lifetime
        });
    }
}

fn stored_table(write: &BulkWrite) -> RelationId {
    match write {
        BulkWrite::Layer(layer) => layer.table,
        _ => write.table(),
    }
}

fn postponed() -> Error {
    SqlState::POSTPONED.error("the statement waits for an older transaction")
}
