//! The changes of a block, held back until its `COMMIT`.
//!
//! The cluster makes one write, or one command, all or none. So a block is honoured only if its changes come to one of
//! those and it never looks at their effect. Anything else is refused while nothing at all has been applied.

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use futures::{TryStreamExt, stream};
use seamline_core::cluster::{Command, Read};
use seamline_core::user::Role;
use seamline_core::write::{Action, Edit, Put, Write};
use seamline_core::{Error, Result, SqlState};
use seamline_sql::{Claim, Parsed};

use super::{Interrupt, Session};

pub enum Change {
    Write(Write),
    Command(Command),
    /// Of a materialized view, which may yet be refused after its definition is committed.
    CreateView(Command),
}

#[derive(Default)]
pub struct Held {
    pub changes: Vec<Change>,
    /// The most that any of them takes.
    pub role: Option<Role>,
    bytes: usize,
    claim: Claim,
}

pub fn refusal(what: &str) -> Error {
    SqlState::NOT_SUPPORTED.error(format!(
        "a transaction cannot {what}. It may add rows to one table, or make one UPDATE or DELETE, or change \
         definitions, or create one materialized view. Use autocommit, or SET atomic_blocks = off"
    ))
}

fn too_much() -> Error {
    refusal("make this change together with its earlier ones")
}

impl Held {
    /// Refuses a statement that could tell that the changes before it are missing.
    pub fn admit(&self, parsed: &Parsed) -> Result<()> {
        match self.changes.first() {
            Some(_) if parsed.reads_relations() => Err(refusal("read after it has made a change")),
            Some(Change::Command(_) | Change::CreateView(_)) if parsed.writes_rows() => Err(too_much()),
            _ => Ok(()),
        }
    }

    pub async fn add(&mut self, change: Change) -> Result<()> {
        let goes_with = |earlier: &Change| match (earlier, &change) {
            (Change::Write(Write::Put(earlier)), Change::Write(Write::Put(put))) => earlier.table == put.table,
            // The view was bound to whatever had that name before.
            (
                Change::Command(Command::Rename { name, to, .. }),
                Change::Command(Command::Create { relation, .. } | Command::Replace(relation)),
            ) => relation.sql().iter().flat_map(|sql| &sql.references).all(|it| it.name != *name && it.name != *to),
            (Change::Command(_), Change::Command(_)) => true,
            _ => false,
        };
        // Puts all have one table, so the first speaks for any number.
        let count = if let Change::Write(_) = change { 1 } else { self.changes.len() };
        if !self.changes.iter().take(count).all(goes_with) {
            return Err(too_much());
        }
        self.bytes += match &change {
            Change::Write(
                Write::Put(Put { rows, .. }) | Write::Edit(Edit { action: Action::Insert { rows, .. }, .. }),
            ) => {
                rows.columns()
                    .iter()
                    .map(|column| column.to_data().get_slice_memory_size())
                    .sum::<Result<usize, _>>()?
                    + size_of::<Change>()
            }
            _ => size_of::<Change>(),
        };
        self.claim.grow_to(self.bytes).await?;
        self.changes.push(change);
        Ok(())
    }

    /// All as one, if there is any.
    fn merged(&mut self) -> Result<Option<Change>> {
        let (mut table, mut batches, mut commands) = (None, Vec::<RecordBatch>::new(), Vec::new());
        for change in std::mem::take(&mut self.changes) {
            match change {
                Change::Write(Write::Put(put)) => {
                    table = Some(put.table);
                    batches.push(put.rows);
                }
                Change::Command(command) => commands.push(command),
                alone => return Ok(Some(alone)),
            }
        }
        let Some(table) = table else {
            return Ok((!commands.is_empty()).then_some(Change::Command(Command::Together(commands))));
        };
        let rows = concat_batches(batches[0].schema_ref(), &batches)?;
        Ok(Some(Change::Write(Write::Put(Put { table, rows, deletes: Vec::new() }))))
    }
}

impl Session {
    /// Holds a write, and returns how many rows it will write. An edit's count is as of now, and binds it: the client
    /// may act on that, so the `COMMIT` fails if it has become another.
    pub(super) async fn hold(&mut self, mut write: Write) -> Result<u64> {
        let rows = match &mut write {
            Write::Edit(edit) => {
                let rows = self.forecast(edit).await?;
                if edit.promised.is_some_and(|returned| returned != rows) {
                    return Err(SqlState::CONFLICT.error("another write has changed the rows to return; try again"));
                }
                *edit.promised.insert(rows)
            }
            Write::Put(put) => put.rows.num_rows() as u64,
            Write::Replay(_) => unreachable!("only a source replays"),
        };
        self.transaction().held.add(Change::Write(write)).await.map(|()| rows)
    }

    async fn forecast(&mut self, edit: &Edit) -> Result<u64> {
        match &edit.action {
            Action::Insert { rows, on_conflict: Some(update) } if update.filter.is_none() => Ok(rows.num_rows() as u64),
            Action::DeleteAmong { .. } => unreachable!("only a retention deletes by keys"),
            Action::Insert { .. } => Err(refusal("have an ON CONFLICT that may skip rows")),
            Action::Delete(selection) | Action::Update(selection, _) => {
                let read = Read { relation: edit.table, selection: selection.clone(), columns: Vec::new() };
                let batches = stream::select_all(self.snapshot().await?.read(read).await?);
                batches.try_fold(0, async |rows, batch| Ok(rows + batch.num_rows() as u64)).await
            }
        }
    }

    /// Makes the changes of a block that has just ended.
    pub(super) async fn release(&mut self, mut held: Held, interrupt: &Interrupt) -> Result<()> {
        // Or else an admin could keep a `CREATE USER` at hand, for the day that it is dropped.
        if let Some(role) = held.role.filter(|_| !held.changes.is_empty()) {
            self.login.require(interrupt.guard(self.cluster.snapshot()).await?.catalog(), role)?;
        }
        match held.merged()? {
            None => Ok(()),
            Some(Change::Write(write)) => self.write(write, held.claim, 1, interrupt).await.map(drop),
            Some(Change::Command(command)) => self.command(command, interrupt).await.map(drop),
            Some(Change::CreateView(command)) => self.create_view(command, interrupt).await,
        }
    }
}
