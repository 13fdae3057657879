//! The changes of a transaction, held back in its session until it commits. Nothing is locked, and no other node knows of them.
//!
//! Each statement is bound against a [`draft`] of the catalog, and reads the latest commit through an [`overlay`] of each table's
//! [`write_set`]. At the [`commit`], all their [bindings](seamline_core::binding) must still hold, and so must all that the client
//! has been told of the rows that it wrote.

mod batch;
mod bulk;
mod columns;
mod commit;
mod dml;
mod draft;
mod overlay;
mod read_set;
mod spill;
mod statement;
mod table;
mod views;
mod withdrawal;
mod write_set;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use seamline_control::{catalog_size, try_out};
use seamline_core::binding::{Binding, Premise};
use seamline_core::catalog::Relation;
use seamline_core::cluster::{Command, Snapshot};
use seamline_core::{Catalog, Error, RelationId, Result, SqlState};
use seamline_sql::{Claim, Serials};

pub use self::batch::Batch;
use self::bulk::too_large;
use self::columns::stored_types;
pub use self::draft::Change;
use self::draft::{Draft, Origin};
use self::overlay::Overlay;
use self::read_set::ReadSet;
use self::spill::Spill;
use self::table::Table;
pub use self::views::builds_a_view;
use self::write_set::WriteSet;
use super::load::Staging;
use crate::guard::compute;

#[derive(Default)]
pub struct Held {
    /// Each with the number of savepoints that the transaction had made before it.
    changes: Vec<(usize, Change)>,
    /// How many of them are commands, and the size of those in bytes.
    commands: usize,
    command_bytes: usize,
    draft: Option<Draft>,
    /// By table and [`Origin::since`]. Those from before a truncation are kept for a rollback to a savepoint.
    write_sets: BTreeMap<(RelationId, usize), WriteSet>,
    /// By the same keys, the tables that have the rows that it has had to [`spill`].
    spills: BTreeMap<(RelationId, usize), Vec<Spill>>,
    /// What it has read, if it is [isolated](super::isolation). Nothing here tests for that in any other way.
    pub reads: Option<ReadSet>,
    /// Whether any statement of an isolated transaction has queried a relation, or has searched a table for rows to change.
    /// A [`bulk`] statement counts too, although it leaves nothing in the read set.
    pub has_read: bool,
    /// The tables that have the rows of its `CREATE TABLE AS`.
    pub staging: Vec<Staging>,
    /// The tables whose sources it has created or changed. Their copies are waited for after the commit.
    pub sources: BTreeSet<RelationId>,
    /// The followed tables that it is to copy again, each with the index of that change. See [`Self::take_recopies`].
    recopies: Vec<(RelationId, usize)>,
    /// The names of the indexes that a string has created. They are built after the commit, which waits for them.
    indexes: Vec<String>,
    /// Its turn at the memory for large writes. Its statements use this one, as a second claim could wait for the first.
    pub claim: Claim,
    /// What numbers its rows, once it has any.
    serials: Option<Arc<Serials>>,
    statements: usize,
    /// How many of those preceded the last statement that has settled which rows it finds.
    statements_before_read: usize,
    /// Whether its first change came before any `BEGIN`. Then it takes several commits where a block would be refused.
    is_implicit: bool,
    /// Whether its last change came after a `BEGIN`.
    pub is_in_block: bool,
}

/// The error for what a block can't do at one commit.
pub fn refusal(what: &str) -> Error {
    SqlState::NOT_SUPPORTED.error(format!("a transaction cannot {what}. Commit first, or use autocommit"))
}

fn needs_recopies() -> Error {
    SqlState::POSTPONED.error("use a table that it has refreshed")
}

impl Held {
    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    pub fn has_commands(&self) -> bool {
        self.commands > 0
    }

    /// Whether it has no reads either.
    pub fn is_blank(&self) -> bool {
        self.is_empty() && self.reads.is_none()
    }

    /// Whether it has written to any table.
    pub fn has_rows(&self) -> bool {
        !self.write_sets.is_empty() || !self.staging.is_empty()
    }

    /// The sinks that it has dropped, which keep their receiving tables until the commit.
    pub fn dropped_sinks(&self) -> Vec<Arc<Relation>> {
        let Some(Draft { base, catalog, .. }) = &self.draft else { return Vec::new() };
        base.iter().filter(|(id, it)| it.sink.is_some() && catalog.get(*id).is_none()).map(|it| it.1.clone()).collect()
    }

    /// Whether it has done anything to a table with a source, whose copy may then have to wait for the commit.
    pub fn has_touched_source(&self, catalog: &Catalog, table: RelationId) -> bool {
        let is_altered = self.draft.as_ref().is_some_and(|it| it.base.get(table) != it.catalog.get(table));
        // Tables may share a slot.
        !self.sources.is_empty() || is_altered || self.has_changed(table) || self.has_changed_rejects(catalog, table)
    }

    /// Notes that its last change has a followed `table` copied again.
    pub fn note_recopy(&mut self, table: RelationId) {
        self.recopies.push((table, self.changes.len() - 1));
    }

    /// Whether another copy of a followed `table` could be made before its other changes are committed.
    pub fn may_recopy(&self, catalog: &Catalog, table: RelationId) -> bool {
        let is_repeat =
            self.sources.is_empty() && self.recopies.last() == Some(&(table, self.changes.len().wrapping_sub(1)));
        is_repeat || !self.has_touched_source(catalog, table)
    }

    /// Fails if it has such changes. They must precede a block, which could not roll them back once a statement has needed them.
    pub fn check_no_recopies(&self) -> Result<()> {
        if self.recopies.is_empty() { Ok(()) } else { Err(needs_recopies()) }
    }

    /// Gives up those changes, if a statement has failed with `error` because it can't wait for them until the commit.
    pub fn take_recopies(&mut self, error: &Error) -> Vec<(RelationId, Command)> {
        if *error != needs_recopies() {
            return Vec::new();
        }
        self.draft = None;
        let take = |(table, index): (_, usize)| {
            let nothing = Change::Command(Command::Together(Vec::new()));
            (table, std::mem::replace(&mut self.changes[index].1, nothing).into_command())
        };
        self.recopies.drain(..).map(take).collect()
    }

    /// Whether its changes come to the same if the table of this `creation` is committed before them.
    pub async fn can_follow(&self, creation: Command) -> Result<bool> {
        let Some(draft) = self.draft.as_ref().filter(|_| self.sources.is_empty()) else {
            return Ok(self.commands == 0);
        };
        let commands = Command::Together(self.changes.iter().map(|(_, it)| it.clone().into_command()).collect());
        let mut committed = Catalog::clone(&draft.base);
        compute(move || {
            let Ok((_, created)) = try_out(&mut committed, creation) else { return Ok(false) };
            let (&[table], mut draft) = (&created.relations[..], committed.draft()) else { return Ok(false) };
            Ok(try_out(&mut draft, commands).is_ok() && draft.get(table) == committed.get(table))
        })
        .await
    }

    /// The catalog that the next statement is bound against, given the `committed` one.
    pub async fn catalog(&mut self, committed: &Arc<Catalog>) -> Result<Arc<Catalog>> {
        if self.commands == 0 {
            self.serials.iter().for_each(|serials| serials.keep_only(committed, &BTreeSet::new()));
            return Ok(committed.clone());
        }
        self.spills.values().flatten().try_for_each(|spill| spill.staging.check(committed))?;
        let kept = self.draft.take().filter(|draft| Arc::ptr_eq(&draft.base, committed));
        let mut draft = kept.unwrap_or_else(|| Draft::new(committed.clone()));
        if draft.changes < self.changes.len() {
            let changes = self.changes[draft.changes..].iter().map(|(_, change)| change.clone()).collect();
            draft = compute(move || draft.extended(changes)).await?;
        }
        self.serials.iter().for_each(|serials| serials.keep_only(committed, &draft.counters));
        Ok(self.draft.insert(draft).catalog.clone())
    }

    /// Forgets what came after the savepoint with this number.
    pub fn roll_back_to(&mut self, savepoint: usize) {
        self.changes.retain(|(made, _)| *made < savepoint);
        self.commands = self.changes.iter().filter(|(_, change)| matches!(change, Change::Command(_))).count();
        self.write_sets.values_mut().for_each(|writes| writes.roll_back_to(savepoint));
        self.spills.values_mut().for_each(|spills| spills.retain(|spill| spill.savepoints < savepoint));
        self.spills.retain(|_, spills| !spills.is_empty());
        self.write_sets.retain(|key, writes| !writes.is_empty() || self.spills.contains_key(key));
        self.draft = None;
    }

    /// `commit` with the transaction's definitions, and with its rows in the tables that are to be `read`.
    async fn overlay(
        &mut self,
        commit: Arc<dyn Snapshot>,
        read: &[RelationId],
        written: Option<RelationId>,
    ) -> Result<Overlay> {
        let (catalog, mut tables) = (self.catalog(commit.catalog()).await?, BTreeMap::new());
        // Only the search for free serial numbers reads it, and that knows the transaction's keys, and needs no check.
        if let Some(id) = written.filter(|&id| self.has_redefined(id) || self.reads.is_some() && !read.contains(&id)) {
            tables.insert(id, Table { bulk: Vec::new(), ..self.without_log(&catalog, id).await? });
        }
        for &id in read {
            self.statements_before_read = self.statements;
            if let Some(writes) = self.write_sets.get_mut(&(id, self.origin(id).since)) {
                writes.statements_before_query = self.statements;
            }
            if self.has_changed(id) {
                tables.insert(id, Table { reads: self.reads.clone(), ..self.table(&catalog, id).await? });
            }
        }
        Ok(Overlay { commit, catalog, tables, reads: self.reads.clone() })
    }

    /// A table of the latest [`Self::catalog`], as the transaction sees it.
    async fn table(&mut self, catalog: &Catalog, id: RelationId) -> Result<Table> {
        let (relation, since, layers) = (catalog.get(id).expect("bound there"), self.origin(id).since, self.layers(id));
        // The rows of a layer are looked up by key.
        let key_types =
            |table: &Relation| Vec::from_iter(table.key().iter().map(|&it| table.columns[it].data_type.clone()));
        if layers.len() > 1 && self.spills(id).iter().any(|spill| key_types(&spill.relation) != key_types(relation)) {
            return Err(too_large());
        }
        self.reserve(self.write_sets.get(&(id, since)).map_or(0, WriteSet::bytes_to_index)).await?;
        match self.write_sets.get_mut(&(id, since)) {
            None => WriteSet::new(relation.clone()).table(layers).await,
            Some(writes) if stored_types(writes.relation()) == stored_types(relation) => writes.table(layers).await,
            // The rows keep their old columns until more are written, so that they can be committed before the alteration.
            Some(writes) => {
                let mut writes = writes.clone();
                writes.upgrade(relation);
                writes.table(layers).await
            }
        }
    }

    /// The same without the rows that it has in memory, which then need no index.
    async fn without_log(&mut self, catalog: &Catalog, id: RelationId) -> Result<Table> {
        let writes = self.write_sets.get(&(id, self.origin(id).since));
        let bulk = writes.into_iter().flat_map(WriteSet::bulk).cloned().collect();
        let withdrawals = writes.into_iter().flat_map(WriteSet::withdrawals).cloned().collect();
        let mut nothing = WriteSet::new(catalog.get(id).expect("bound there").clone());
        Ok(Table { bulk, withdrawals, ..nothing.table(self.layers(id)).await? })
    }

    /// The write set for a statement with this `binding`, after so many `savepoints`.
    fn write_set(
        &mut self,
        catalog: &Catalog,
        id: RelationId,
        mut binding: Binding,
        savepoints: usize,
    ) -> &mut WriteSet {
        let relation = catalog.get(id).expect("its binding names it");
        if self.commands > 0 {
            binding.add(Premise::columns(id, relation));
        }
        match self.changes.last_mut() {
            Some((made, Change::Write(earlier))) if *made == savepoints => earlier.merge(binding),
            _ => self.changes.push((savepoints, Change::Write(binding))),
        }
        let key = (id, self.origin(id).since);
        let writes = self.write_sets.entry(key).or_insert_with(|| WriteSet::new(relation.clone()));
        writes.begin_write(relation, self.changes.len(), savepoints);
        writes
    }

    async fn push(&mut self, savepoints: usize, change: Change) -> Result<()> {
        if let Change::Command(command) | Change::CreateView(command) = &change {
            let bytes = catalog_size::of(command) + size_of::<Change>();
            self.reserve(bytes).await?;
            self.command_bytes += bytes;
        }
        self.commands += usize::from(matches!(change, Change::Command(_)));
        self.changes.push((savepoints, change));
        Ok(())
    }

    fn origin(&self, table: RelationId) -> Origin {
        self.draft.as_ref().and_then(|draft| draft.origin(table)).unwrap_or(Origin { since: 0, stored: Some(table) })
    }

    /// The committed table beneath the write set with this key, even if that has been truncated or dropped since.
    fn stored_beneath(&self, (table, since): (RelationId, usize)) -> Option<RelationId> {
        if since == 0 { Some(table) } else { Some(self.origin(table)).filter(|it| it.since == since)?.stored }
    }

    /// Whether the `writes` with this key rest on rows that others may change. The commit must check that, even if a later
    /// statement has truncated or dropped their table.
    fn rests_on_committed_rows(&self, key @ (_, since): (RelationId, usize), writes: &WriteSet) -> bool {
        let mut spills = self.spills.get(&key).into_iter().flatten();
        let is_checked = |spill: &Spill| spill.replaced.is_some() || spill.has_generated_keys;
        since == 0 && (writes.has_read() || writes.bulk().next().is_some() || spills.any(is_checked))
    }

    /// What it has spilled of a table's present rows.
    fn spills(&self, table: RelationId) -> &[Spill] {
        self.spills.get(&(table, self.origin(table).since)).map_or(&[], Vec::as_slice)
    }

    /// See [`Table::layers`].
    fn layers(&self, table: RelationId) -> Vec<RelationId> {
        self.origin(table).stored.into_iter().chain(self.spills(table).iter().map(|spill| spill.staging.id)).collect()
    }

    /// Whether it has created or truncated a table, or altered the form of its rows.
    fn has_redefined(&self, table: RelationId) -> bool {
        let types = |catalog: &Catalog| catalog.get(table).filter(|it| it.sql().is_none()).map(|it| stored_types(it));
        self.draft.as_ref().is_some_and(|it| it.origin(table).is_some() || types(&it.catalog) != types(&it.base))
    }

    /// Whether it sees other rows in a table than are committed.
    pub fn has_changed(&self, table: RelationId) -> bool {
        self.has_redefined(table) || self.write_sets.contains_key(&(table, 0))
    }

    /// The bytes that it may still grow by, unless it is too large already.
    fn bytes_left(&self) -> Option<usize> {
        Claim::max_bytes()
            .checked_sub(self.command_bytes + self.write_sets.values().map(WriteSet::bytes).sum::<usize>())
    }

    /// Makes room for what it has, and so many bytes `more`.
    async fn reserve(&mut self, more: usize) -> Result<()> {
        let left = self.bytes_left().and_then(|left| left.checked_sub(more)).ok_or_else(too_large)?;
        self.claim.grow_to(Claim::max_bytes() - left).await
    }
}
