//! The changes of a block, held back until its `COMMIT`.
//!
//! The cluster makes one write, or one command, all or none. So a block is honoured only if its changes come to one of
//! those and it never looks at their effect. Anything else is refused while nothing at all has been applied.
//!
//! Each statement is bound against a *draft*: the latest catalog, with the block's earlier commands tried out on it. All
//! their [bindings](seamline_core::binding) go with the `COMMIT`, which fails whole if another session has broken one.

use std::sync::Arc;

use futures::{TryStreamExt, stream};
use seamline_control::{catalog_size, try_out};
use seamline_core::cluster::{Command, Read};
use seamline_core::write::{Action, Dml, Put, Write};
use seamline_core::{Catalog, Error, Result, SqlState};
use seamline_sql::{Claim, Parsed, Serials, Statement};

use super::{Interrupt, Session};
use crate::guard::compute;

pub enum Change {
    Write(Write),
    Command(Command),
    /// Of a materialized view, which may yet be refused after its definition is committed.
    CreateView(Command),
}

#[derive(Default)]
pub struct Held {
    pub changes: Vec<Change>,
    bytes: usize,
    claim: Claim,
    draft: Option<Draft>,
    /// What numbers its rows, once it has any.
    serials: Option<Arc<Serials>>,
}

/// What the first `changes` of a block make of the committed catalog `base`.
struct Draft {
    base: Arc<Catalog>,
    changes: usize,
    catalog: Arc<Catalog>,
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

    /// The same for what shows only once it is planned. The relations of a draft have nothing to read or to build on.
    pub fn admit_planned(&self, statement: &Statement) -> Result<()> {
        match statement {
            _ if self.draft.is_none() => Ok(()),
            Statement::CreateView(_) => Err(too_much()),
            _ if statement.relations().is_empty() && !matches!(statement, Statement::Explain(_)) => Ok(()),
            _ => Err(refusal("read after it has made a change")),
        }
    }

    /// The catalog that the next statement is bound against, given the `committed` one.
    pub async fn catalog(&mut self, committed: &Arc<Catalog>) -> Result<Arc<Catalog>> {
        if !matches!(self.changes.first(), Some(Change::Command(_))) {
            return Ok(committed.clone());
        }
        let (tried, mut catalog) = match self.draft.take() {
            Some(draft) if Arc::ptr_eq(&draft.base, committed) => (draft.changes, draft.catalog),
            _ => (0, Arc::new(committed.draft())),
        };
        let command = |change: &Change| if let Change::Command(it) = change { Some(it.clone()) } else { None };
        let commands = Vec::from_iter(self.changes[tried..].iter().filter_map(command));
        let catalog = compute(move || {
            commands.into_iter().for_each(|command| try_out(Arc::make_mut(&mut catalog), command));
            Ok(catalog)
        })
        .await?;
        Ok(self.draft.insert(Draft { base: committed.clone(), changes: self.changes.len(), catalog }).catalog.clone())
    }

    /// Forgets all but the first `count` changes.
    pub fn truncate(&mut self, count: usize) {
        self.changes.truncate(count);
        self.draft = None;
    }

    pub async fn add(&mut self, change: Change) -> Result<()> {
        let goes_with = |earlier: &Change| match (earlier, &change) {
            (Change::Write(Write::Put(earlier)), Change::Write(Write::Put(put))) => earlier.table == put.table,
            (Change::Command(_), Change::Command(_)) => true,
            _ => false,
        };
        // All are of one kind, and puts of one table, so the first speaks for any number.
        if !self.changes.first().is_none_or(goes_with) {
            return Err(too_much());
        }
        self.bytes += match &change {
            Change::Write(
                Write::Put(Put { rows, .. }) | Write::Dml(Dml { action: Action::Insert { rows, .. }, .. }),
            ) => {
                rows.columns()
                    .iter()
                    .map(|column| column.to_data().get_slice_memory_size())
                    .sum::<Result<usize, _>>()?
                    + size_of::<Change>()
            }
            Change::Command(command) | Change::CreateView(command) => catalog_size::of(command) + size_of::<Change>(),
            Change::Write(_) => size_of::<Change>(),
        };
        self.claim.grow_to(self.bytes).await?;
        self.changes.push(change);
        Ok(())
    }

    /// All as one. Rows get the columns that their table has in `catalog`, which is as new as any that they were made for.
    fn merged(&mut self, catalog: &Catalog) -> Result<Change> {
        let (mut puts, mut commands) = (Vec::new(), Vec::new());
        for change in std::mem::take(&mut self.changes) {
            match change {
                Change::Write(Write::Put(put)) => puts.push(put),
                Change::Command(command) => commands.push(command),
                alone => return Ok(alone),
            }
        }
        if puts.is_empty() {
            return Ok(Change::Command(Command::Together(commands)));
        }
        for put in &mut puts {
            put.binding.check(catalog)?;
            put.rows = catalog.get(put.table).expect("its binding names it").upgrade(put.rows.clone());
        }
        Ok(Change::Write(Write::Put(Put::concat(&puts)?)))
    }
}

impl Session {
    /// What numbers the rows of the next write.
    pub(super) fn serials(&mut self) -> Arc<Serials> {
        let workers = self.serials.clone();
        if !self.is_atomic() {
            return workers;
        }
        self.transaction().held.serials.get_or_insert_with(|| Arc::new(workers.for_transaction())).clone()
    }

    /// Holds a write, and returns how many rows it will write. A DML statement's count is as of now, and binds it: the client
    /// may act on that, so the `COMMIT` fails if it has become another.
    pub(super) async fn hold(&mut self, mut write: Write) -> Result<u64> {
        let rows = match &mut write {
            Write::Dml(dml) => {
                let rows = self.forecast(dml).await?;
                if dml.promised.is_some_and(|returned| returned != rows) {
                    return Err(SqlState::CONFLICT.error("another write has changed the rows to return; try again"));
                }
                *dml.promised.insert(rows)
            }
            Write::Put(put) => put.rows.num_rows() as u64,
            Write::Replay(_) => unreachable!("only a source replays"),
        };
        self.transaction().held.add(Change::Write(write)).await.map(|()| rows)
    }

    async fn forecast(&mut self, dml: &Dml) -> Result<u64> {
        match &dml.action {
            Action::Insert { rows, on_conflict: Some(update) } if update.filter.is_none() => Ok(rows.num_rows() as u64),
            Action::DeleteAmong { .. } => unreachable!("only a retention deletes by keys"),
            Action::Insert { .. } => Err(refusal("have an ON CONFLICT that may skip rows")),
            Action::Delete(selection) | Action::Update(selection, _) => {
                let read = Read { relation: dml.table, selection: selection.clone(), columns: Vec::new() };
                let snapshot = self.snapshot().await?;
                dml.binding.check(snapshot.catalog())?;
                let batches = stream::select_all(snapshot.read(read).await?);
                batches.try_fold(0, async |rows, batch| Ok(rows + batch.num_rows() as u64)).await
            }
        }
    }

    /// Makes the changes of a block that has just ended.
    pub(super) async fn release(&mut self, mut held: Held, interrupt: &Interrupt) -> Result<()> {
        if held.changes.is_empty() {
            return Ok(());
        }
        let catalog = interrupt.guard(self.cluster.snapshot()).await?.catalog().clone();
        match held.merged(&catalog)? {
            Change::Write(write) => self.write(write, held.claim, 1, interrupt).await.map(drop),
            Change::Command(command) => self.command(command, interrupt).await.map(drop),
            Change::CreateView(command) => self.create_view(command, interrupt).await,
        }
    }
}
