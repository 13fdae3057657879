//! `DECLARE`, `FETCH` and `CLOSE`.
//!
//! A cursor only goes forward, and never skips a row: if a request that fetched from it fails, rows may have been taken
//! that the client never got, and so it is closed.

use std::collections::HashMap;
use std::sync::Arc;

use futures::{StreamExt, stream};
use seamline_core::{Error, Result, SqlState};
use seamline_sql::Field;
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::interrupt::until;
use super::rights::Permit;
use super::rows::Rows;
use super::settings::duration;

/// Each holds a page for each worker, and a commit.
const MOST_CURSORS: usize = 256;

/// A session's cursors, by name.
#[derive(Default)]
pub struct Cursors(HashMap<String, Cursor>);

struct Cursor {
    fields: Vec<Field>,
    is_live: bool,
    rows: Arc<Mutex<Rows>>,
    /// That of its `DECLARE`, whose rights each `FETCH` takes too.
    permit: Option<Permit>,
    hold: bool,
    /// How many savepoints its transaction had made when it was declared.
    savepoints_made: usize,
    /// Whether its transaction has committed.
    is_held: bool,
    /// Whether this request has fetched from it.
    is_fetched: bool,
}

fn undefined(name: &str) -> Error {
    SqlState::UNDEFINED_CURSOR.error(format!("cursor \"{name}\" does not exist"))
}

impl Cursors {
    /// Refuses a cursor that can't be declared, or that would not outlast its own statement.
    pub(super) fn admit(&self, name: &str, would_last: bool) -> Result<()> {
        if !would_last {
            Err(SqlState::NO_ACTIVE_TRANSACTION
                .error("DECLARE CURSOR can only be used in transaction blocks, or WITH HOLD"))
        } else if self.0.contains_key(name) {
            Err(SqlState::DUPLICATE_CURSOR.error(format!("cursor \"{name}\" already exists")))
        } else if self.0.len() == MOST_CURSORS {
            Err(SqlState::LIMIT_EXCEEDED.error(format!("a session can have at most {MOST_CURSORS} cursors")))
        } else {
            Ok(())
        }
    }

    pub(super) fn declare(
        &mut self,
        name: String,
        hold: bool,
        savepoints_made: usize,
        rows: Rows,
        permit: Option<Permit>,
    ) {
        let (fields, is_live, rows) = (rows.fields.clone(), rows.is_live, Arc::new(Mutex::new(rows)));
        self.0.insert(
            name,
            Cursor { fields, is_live, rows, permit, hold, savepoints_made, is_held: false, is_fetched: false },
        );
    }

    pub fn fields(&self, name: &str) -> Result<&[Field]> {
        self.0.get(name).map(|cursor| &*cursor.fields).ok_or_else(|| undefined(name))
    }

    pub(super) fn permit(&self, name: &str) -> Result<Option<Permit>> {
        self.0.get(name).map(|cursor| cursor.permit.clone()).ok_or_else(|| undefined(name))
    }

    /// The next `count` rows, or as many as have come within `timeout`.
    pub(super) fn fetch(&mut self, name: &str, count: Option<usize>, timeout: Option<&str>) -> Result<Rows> {
        let cursor = self.0.get_mut(name).ok_or_else(|| undefined(name))?;
        let invalid =
            |text| SqlState::INVALID_ARGUMENT.error(format!("invalid timeout \"{text}\"; give one such as '1s'"));
        let timeout = timeout.map(|text| duration(text).ok_or_else(|| invalid(text))).transpose()?;
        if cursor.is_live && count.is_none() && timeout.is_none() {
            let message = "FETCH ALL of a subscription would never return; give a count, or add WITH (timeout = '1s')";
            return Err(SqlState::INVALID_ARGUMENT.error(message));
        }
        cursor.is_fetched = true;
        let deadline = timeout.map(|timeout| Instant::now() + timeout);
        let start = (cursor.rows.clone(), count.unwrap_or(usize::MAX));
        let batches = stream::try_unfold(start, move |(rows, left)| async move {
            if left == 0 {
                return Ok(None);
            }
            let batch = tokio::select! {
                biased;
                batch = async { rows.lock().await.next(left).await } => batch?,
                () = until(deadline) => None,
            };
            // Rows may be at hand for ever, if the client is the slower.
            let left = if deadline.is_some_and(|deadline| Instant::now() >= deadline) { 0 } else { left };
            Ok(batch.map(|batch| (left.saturating_sub(batch.num_rows()), batch)).map(|(left, it)| (it, (rows, left))))
        });
        Ok(Rows::new(cursor.fields.clone(), batches.boxed(), None).live(cursor.is_live))
    }

    /// Closes one, or all.
    pub(super) fn close(&mut self, name: Option<&str>) -> Result<()> {
        match name {
            Some(name) => drop(self.0.remove(name).ok_or_else(|| undefined(name))?),
            None => self.0.clear(),
        }
        Ok(())
    }

    pub(super) fn end_request(&mut self) {
        self.0.values_mut().for_each(|cursor| cursor.is_fetched = false);
    }

    pub(super) fn fail(&mut self) {
        self.0.retain(|_, cursor| !cursor.is_fetched);
    }

    pub(super) fn commit(&mut self) {
        self.0.values_mut().for_each(|cursor| cursor.is_held = cursor.hold);
        self.roll_back();
    }

    pub(super) fn roll_back(&mut self) {
        self.roll_back_to(0);
    }

    /// Closes those that were declared after the `savepoint` of this number.
    pub(super) fn roll_back_to(&mut self, savepoint: usize) {
        self.0.retain(|_, cursor| cursor.is_held || cursor.savepoints_made < savepoint);
    }
}
