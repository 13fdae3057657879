//! What a transaction has written to one table: a log of its statements' effects, and an index of the resulting rows.
//!
//! The index is built only when a statement reads the table, so a transaction that only inserts never needs one.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::Decimal128Array;
use seamline_core::catalog::Relation;
use seamline_core::expr::Expr;
use seamline_core::ipc::column_bytes;
use seamline_core::write::{Digest, HIDDEN_KEY, Operation, Put, RowKey, RowMap, Step, may_not_replace};
use seamline_core::{Changes, RelationId, Result, SqlState, batches};

use super::bulk::Bulk;
use super::columns::{key_columns, only_keys, stored_types, upgrade};
use super::dml::Effect;
use super::table::{Recomputed, Table};
use super::withdrawal::Withdrawal;
use crate::guard::compute;

/// The most statements on one table that are run again at the commit, where an epoch waits for them. A transaction with more
/// sends its resulting rows instead, on condition that the old ones are unchanged.
const MAX_STEPS: usize = 4096;
/// The most statements of a log that are turned into bulk statements. Each may cost the commit a scan.
pub const MAX_BULK_FORMS: usize = 64;
/// The size up to which consecutive inserts are joined into one batch, in bytes.
const SMALL_INSERT_BYTES: usize = 1 << 20;
/// About the bytes that an array takes beside its values.
const BYTES_PER_ARRAY: usize = 256;

/// What makes a table's writes: steps for the keys that were read first, and a put for the others.
pub type Finished = (Vec<Step>, Option<Put>);

#[derive(Clone)]
pub struct WriteSet {
    /// The table, with the columns that all these rows have.
    relation: Arc<Relation>,
    /// The [bulk](super::bulk) statements, which run before the log. They are numbered like its entries.
    bulk: Vec<(usize, Bulk)>,
    /// What its earlier logs have left among those. They are numbered likewise.
    withdrawals: Vec<(usize, Withdrawal)>,
    /// Each with the number of savepoints that the transaction had made before it.
    log: Vec<(usize, Entry)>,
    /// How many changes the transaction had made after its first write to this version of the table.
    pub changes: usize,
    /// How many of the transaction's statements preceded its last query of the table.
    pub statements_before_query: usize,
    /// What it was before its log was last rewritten, and the number of savepoints by then. A rollback of that returns to this.
    earlier: Option<(usize, Arc<WriteSet>)>,
    /// The bytes of the logs that only `earlier` has.
    earlier_bytes: usize,
    size: Size,
    index: Option<Index>,
    recomputed: Recomputed,
    computed_columns: BTreeSet<usize>,
}

#[derive(Clone)]
enum Entry {
    Insert(Put),
    /// With the bulk statement that can stand for it, if any can.
    Dml(Effect, Option<Box<Bulk>>),
}

/// The sums over a log.
#[derive(Clone, Copy, Default)]
struct Size {
    bytes: usize,
    index_bytes: usize,
    dmls: usize,
}

/// The outcome of the first `entries` of a log.
#[derive(Clone)]
struct Index {
    entries: usize,
    rows: Arc<RowMap>,
    /// The keys that were first written with a generated number.
    generated: BTreeSet<RowKey>,
    /// The hidden key of the last inserted row. They are negative, unlike those of committed rows, and are never stored.
    hidden_key: i128,
}

impl WriteSet {
    pub fn new(relation: Arc<Relation>) -> Self {
        let (bulk, log, changes, earlier, size, index, recomputed, computed_columns) = Default::default();
        Self {
            relation,
            bulk,
            withdrawals: Vec::new(),
            earlier_bytes: 0,
            log,
            changes,
            statements_before_query: 0,
            earlier,
            size,
            index,
            recomputed,
            computed_columns,
        }
    }

    pub fn relation(&self) -> &Arc<Relation> {
        &self.relation
    }

    pub fn is_empty(&self) -> bool {
        self.log.is_empty() && self.only_inserts()
    }

    /// Whether any of its rows rests on what the commit had for that key.
    pub fn has_read(&self) -> bool {
        self.withdrawals().any(Withdrawal::has_checks)
            || self.log.iter().any(|(_, entry)| matches!(entry, Entry::Dml(effect, _) if !effect.read.is_empty()))
    }

    pub fn withdrawals(&self) -> impl Iterator<Item = &Withdrawal> {
        self.withdrawals.iter().map(|(_, withdrawal)| withdrawal)
    }

    pub fn bulk(&self) -> impl Iterator<Item = &Bulk> {
        self.bulk.iter().map(|(_, bulk)| bulk)
    }

    pub fn bulk_mut(&mut self) -> impl Iterator<Item = &mut Bulk> {
        self.bulk.iter_mut().map(|(_, bulk)| bulk)
    }

    /// Whether its log has a DML statement.
    pub fn has_dml(&self) -> bool {
        self.size.dmls > 0
    }

    /// Adds a bulk statement, which came after so many `savepoints`, with its `effect` on the rows of the log.
    pub fn add_bulk(&mut self, savepoints: usize, bulk: Bulk, effect: Effect) -> Result<()> {
        self.dml(savepoints, effect, Vec::new(), None);
        self.withdraw(bulk.dml.table, bulk.layers, savepoints)?;
        self.bulk.push((savepoints, bulk));
        Ok(())
    }

    /// Turns its log into a [`Withdrawal`] from so many `layers`, and one insertion of the resulting rows.
    pub fn withdraw(&mut self, table: RelationId, layers: usize, savepoints: usize) -> Result<()> {
        if self.log.is_empty() {
            return Ok(());
        }
        let Index { rows, generated, .. } = self.whole_index()?;
        let read = if self.has_dml() { self.read() } else { rows.get(&[])? };
        let (all, free) = (rows.select(|_| true)?, rows.select(|key| generated.contains(key))?);
        let expected = Changes::concat([&read, &only_keys(&self.relation, &free)]);
        // The hidden keys of new rows are in no layer.
        let written = if self.relation.key().is_empty() { &read } else { &all };
        if layers > 0 && !written.is_empty() {
            let withdrawal = Withdrawal::new(&self.relation, (layers, self.bulk.len()), expected, written)?;
            self.withdrawals.push((savepoints, withdrawal));
        }
        let new = all.added().project(&Vec::from_iter(0..self.relation.columns.len()));
        self.log =
            Vec::from_iter((!new.is_empty()).then(|| (savepoints, Entry::Insert(Put::new(table, new.to_batch())))));
        (self.recomputed, self.computed_columns) = Default::default();
        self.recount();
        Ok(())
    }

    /// Must precede a spill or a withdrawal, which treat all of its log as having come after so many `savepoints`. The innermost of
    /// those that remain has the number `last`.
    pub fn keep_for_rollback(&mut self, last: usize, savepoints: usize) {
        if self.log.first().is_some_and(|(made, _)| *made < last) {
            self.earlier = Some((savepoints, Arc::new(Self { index: None, ..self.clone() })));
            self.earlier_bytes += self.size.bytes;
        }
    }

    /// Does some long `work` on it, on another thread. If that fails or is abandoned, it has only lost its index.
    pub async fn rewrite<T: Send + 'static>(
        &mut self,
        work: impl FnOnce(&mut Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let index = self.index.take();
        let mut copy = Self { index, ..self.clone() };
        let (copy, result) = compute(move || work(&mut copy).map(|result| (copy, result))).await?;
        *self = copy;
        Ok(result)
    }

    /// How many layers precede its last bulk statement or withdrawal. No more rows may go into those.
    pub fn layers_in_use(&self) -> usize {
        self.bulk().map(|it| it.layers).chain(self.withdrawals().map(|it| it.layers)).max().unwrap_or(0)
    }

    pub fn has_log(&self) -> bool {
        !self.log.is_empty()
    }

    /// Whether it has a log, and [`Self::spill_next`] can empty that.
    pub fn can_spill(&self) -> bool {
        !self.log.is_empty() && !self.log.iter().any(|(_, entry)| matches!(entry, Entry::Dml(_, None)))
    }

    /// Turns the DML statements that begin its log into bulk ones on so many `layers`, and takes out the insertions that follow them.
    /// Rows with generated keys come apart from the others, which may replace rows.
    pub fn spill_next(&mut self, layers: usize) -> Result<Vec<Put>> {
        let (mut log, mut puts) = (std::mem::take(&mut self.log).into_iter().peekable(), Vec::new());
        while let Some((made, entry)) = log.next_if(|(_, entry)| puts.is_empty() || matches!(entry, Entry::Insert(_))) {
            match entry {
                Entry::Insert(put) => puts.push(put),
                Entry::Dml(effect, bulk) => {
                    let mut bulk = *bulk.expect("it can spill");
                    bulk.digest.add(&effect.written, self.relation.columns.len())?;
                    bulk.layers = layers;
                    self.bulk.extend((layers > 0).then_some((made, bulk)));
                }
            }
        }
        self.log = log.collect();
        (self.recomputed, self.computed_columns) = Default::default();
        self.recount();
        if puts.is_empty() { Ok(puts) } else { Put::concat(&{ puts })?.generated_apart() }
    }

    /// Takes out the resulting rows of a table with a key, whatever has written them. Those that rest on the rows that they
    /// replace come with the digest of those. Only deletions remain, after the insertions of those keys that must be free.
    pub fn spill_rows(&mut self, table: RelationId) -> Result<Vec<(Put, Option<Digest>)>> {
        let Index { rows, generated, .. } = self.whole_index()?;
        let (read, all) = (self.read(), rows.select(|_| true)?);
        let (read_keys, present, deleted) =
            (BTreeSet::from_iter(rows.keys_of(&read)?), all.added(), all.negated().added().negated());
        let (keys, deleted_keys) = (rows.keys_of(&present)?, BTreeSet::from_iter(rows.keys_of(&deleted)?));
        let having = |some: &Changes, test: &dyn Fn(&RowKey) -> bool| {
            rows.keys_of(some).map(|keys| some.filter(&keys.iter().map(test).collect()))
        };

        let mut replaced = Digest::default();
        replaced.add(&having(&read, &|key| !deleted_keys.contains(key))?.added(), self.relation.columns.len())?;
        let computed = Put::new(table, having(&present, &|key| read_keys.contains(key))?.to_batch());
        let mut inserted = Put::new(table, having(&present, &|key| !read_keys.contains(key))?.to_batch());
        inserted.generated =
            keys.iter().filter(|key| !read_keys.contains(*key)).map(|key| generated.contains(key)).collect();

        let free = having(&deleted, &|key| generated.contains(key))?;
        let claims = Put { generated: vec![true; free.len()], ..Put::new(table, free.to_batch()) };
        let rest = Effect { read: having(&read, &|key| deleted_keys.contains(key))?, written: deleted, step: None };
        let made = self.log.last().map_or(0, |(made, _)| *made);
        self.log = Vec::from_iter((!free.is_empty()).then_some((made, Entry::Insert(claims))));
        self.log.extend((!rest.written.is_empty()).then_some((made, Entry::Dml(rest, None))));
        (self.recomputed, self.computed_columns) = Default::default();
        self.recount();
        let puts = inserted.generated_apart()?.into_iter().map(|put| (put, None)).chain([(computed, Some(replaced))]);
        Ok(puts.filter(|(put, _)| put.rows.num_rows() > 0).collect())
    }

    /// What the commit had for the keys that its DML statements have read. It must have such a statement.
    fn read(&self) -> Changes {
        let dmls =
            self.log.iter().filter_map(|(_, it)| if let Entry::Dml(effect, _) = it { Some(effect) } else { None });
        Changes::concat(dmls.map(|effect| &effect.read))
    }

    /// Whether [`Self::spill_rows`] applies to it.
    pub fn can_spill_rows(&self) -> bool {
        self.size.dmls > 0 && !self.relation.key().is_empty()
    }

    pub fn only_inserts(&self) -> bool {
        self.size.dmls == 0 && self.bulk.is_empty() && self.withdrawals.is_empty()
    }

    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        let withdrawn = self.withdrawals().map(|it| it.bytes).sum::<usize>();
        self.earlier_bytes + withdrawn + self.size.bytes + self.size.index_bytes - self.bytes_to_index()
    }

    /// The memory that it would take on top of that, once it is read.
    pub fn bytes_to_index(&self) -> usize {
        if self.index.is_none() && self.size.dmls == 0 { self.size.index_bytes } else { 0 }
    }

    /// About the memory that a DML statement's effect would add to it.
    pub fn bytes_of(effect: &Effect) -> usize {
        let mut size = Size::default();
        size.add(&Entry::Dml(effect.clone(), None));
        size.bytes + size.index_bytes
    }

    /// The same for an insertion into a table that has these `writes` so far.
    pub fn bytes_to_insert(writes: Option<&Self>, put: &Put) -> usize {
        let mut size = Size::default();
        size.add(&Entry::Insert(put.clone()));
        size.bytes + if writes.is_some_and(|it| it.index.is_some() || it.has_dml()) { size.index_bytes } else { 0 }
    }

    /// Adds an insertion, which came after so many `savepoints`.
    pub fn insert(&mut self, savepoints: usize, put: Put) -> Result<()> {
        let mut put = Put { rows: self.relation.upgrade(put.rows), ..put };
        self.size.add(&Entry::Insert(put.clone()));
        // Batches of like sizes are joined, so each row is copied a logarithmic number of times.
        while let Some((_, Entry::Insert(last))) = self.log.last().filter(|(made, _)| *made == savepoints)
            && self.index.as_ref().is_none_or(|index| index.entries < self.log.len())
            && last.rows.num_rows() <= 2 * put.rows.num_rows()
            && batches::bytes_of(&last.rows) + batches::bytes_of(&put.rows) <= SMALL_INSERT_BYTES
        {
            put = Put::concat(&[last.clone(), put])?;
            self.log.pop();
        }
        self.log.push((savepoints, Entry::Insert(put)));
        Ok(())
    }

    /// The same for a DML statement, with the keys that it has made [`Recomputed`], and its `bulk` form if it has one.
    /// One that has found no rows leaves no entry, so nothing can run it again.
    pub fn dml(&mut self, savepoints: usize, effect: Effect, recomputed: Vec<RowKey>, bulk: Option<Bulk>) {
        if effect.written.is_empty() {
            return;
        }
        self.recomputed.lock().extend(recomputed);
        let is_computed = |&column: &usize| match effect.step.as_ref().map(|step| &step.operation) {
            _ if self.relation.key().contains(&column) => false,
            Some(Operation::Update(_, row)) => {
                row[column] != Expr::Column(column) && row[column].columns().iter().any(|&read| read < row.len())
            }
            operation => matches!(operation, Some(Operation::Insert(Some(_)))),
        };
        self.computed_columns.extend((0..self.relation.columns.len()).filter(is_computed));
        let entry = Entry::Dml(effect, bulk.filter(|_| self.size.dmls < MAX_BULK_FORMS).map(Box::new));
        self.size.add(&entry);
        self.log.push((savepoints, entry));
    }

    /// Forgets what came after the savepoint with this number.
    pub fn roll_back_to(&mut self, savepoint: usize) {
        while let Some((_, earlier)) = self.earlier.take_if(|(made, _)| *made >= savepoint) {
            *self = Arc::unwrap_or_clone(earlier);
        }
        self.bulk.retain(|(made, _)| *made < savepoint);
        self.withdrawals.retain(|(made, _)| *made < savepoint);
        if self.log.last().is_some_and(|(made, _)| *made >= savepoint) {
            self.log.retain(|(made, _)| *made < savepoint);
            self.recount();
        }
    }

    /// Readies it for a write to this version of the table, after so many `changes` and `savepoints`.
    pub fn begin_write(&mut self, relation: &Arc<Relation>, changes: usize, savepoints: usize) {
        if self.changes > 0 && (Arc::ptr_eq(&self.relation, relation) || self.relation == *relation) {
            return;
        }
        if savepoints > 0 {
            self.earlier = Some((savepoints, Arc::new(Self { index: None, ..self.clone() })));
        }
        self.changes = changes;
        self.upgrade(relation);
    }

    /// Gives its rows the columns of a later version of the table.
    pub fn upgrade(&mut self, relation: &Arc<Relation>) {
        let before = std::mem::replace(&mut self.relation, relation.clone());
        if Arc::ptr_eq(&before, relation) || stored_types(&before) == stored_types(relation) {
            return;
        }
        for (_, entry) in &mut self.log {
            match entry {
                Entry::Insert(put) => put.rows = relation.upgrade(put.rows.clone()),
                // Its expressions were made for the old columns.
                Entry::Dml(Effect { read, written, step }, bulk) => {
                    *bulk = None;
                    (*read, *written, *step) = (upgrade(relation, read), upgrade(relation, written), None);
                }
            }
        }
        self.recomputed.lock().clear();
        self.recount();
    }

    fn recount(&mut self) {
        (self.index, self.size) = Default::default();
        self.log.iter().for_each(|(_, entry)| self.size.add(entry));
    }

    /// The table with these writes, over these [layers](Table::layers).
    pub async fn table(&mut self, layers: Vec<RelationId>) -> Result<Table> {
        let mut index = self.take_index()?;
        if index.entries < self.log.len() {
            let (relation, entries) = (self.relation.clone(), self.log[index.entries..].to_vec());
            index = compute(move || index.extended(&relation, &entries)).await?;
        }
        Ok(Table {
            relation: self.relation.clone(),
            layers,
            bulk: self.bulk().cloned().collect(),
            withdrawals: self.withdrawals().cloned().collect(),
            own: self.index.insert(index).rows.clone(),
            reads: None,
            recomputed: self.recomputed.clone(),
            computed_columns: self.computed_columns.clone(),
        })
    }

    fn whole_index(&mut self) -> Result<Index> {
        let index = self.take_index()?;
        let unindexed = &self.log[index.entries..];
        index.extended(&self.relation, unindexed)
    }

    fn take_index(&mut self) -> Result<Index> {
        if let Some(index) = self.index.take() {
            return Ok(index);
        }
        let rows = Arc::new(RowMap::new(&stored_types(&self.relation), key_columns(&self.relation))?);
        Ok(Index { entries: 0, rows, generated: BTreeSet::new(), hidden_key: 0 })
    }

    /// What makes these writes to `table`.
    pub fn finish(mut self, table: RelationId) -> Result<Finished> {
        if self.log.is_empty() {
            return Ok(Finished::default());
        } else if self.size.dmls == 0 {
            let put = |(_, entry)| if let Entry::Insert(put) = entry { Some(put) } else { None };
            let all = Put::concat(&Vec::from_iter(self.log.into_iter().filter_map(put)))?;
            return Ok((Vec::new(), Some(Put { table, ..all })));
        }
        let Index { rows, generated, .. } = self.whole_index()?;
        let read = self.read();
        let read_keys = BTreeSet::from_iter(rows.keys_of(&read)?);

        // A row that was inserted and then deleted has replaced any row with its key, or else its key must still be free.
        let unread = rows.select(|key| !read_keys.contains(key))?;
        let unread = if self.relation.key().is_empty() { unread.added() } else { unread };
        let mut put = Put::new(table, unread.project(&Vec::from_iter(0..self.relation.columns.len())).to_batch());
        if unread.weights.contains(&-1) {
            put.deletes = unread.weights.iter().map(|&weight| weight < 0).collect();
        }
        if !generated.is_empty() {
            put.generated = rows.keys_of(&unread)?.iter().map(|key| generated.contains(key)).collect();
        }

        let mut recomputed = std::mem::take(&mut *self.recomputed.lock());
        recomputed.retain(|key| read_keys.contains(key));
        let mut steps = self.steps_for(&recomputed, &rows)?;
        if steps.len() > MAX_STEPS {
            (steps, recomputed) = Default::default();
        }
        let expected = read.filter(&rows.keys_of(&read)?.iter().map(|key| !recomputed.contains(key)).collect());
        if !expected.is_empty() {
            let fixed = Step { rows: rows.get(&rows.keys_of(&expected)?)?, operation: Operation::Put };
            steps.extend([Step { rows: expected, operation: Operation::Expect }, fixed]);
        }
        Ok((steps, (!unread.is_empty()).then_some(put)))
    }

    /// All that the log does to `keys`.
    fn steps_for(&self, keys: &BTreeSet<RowKey>, index: &RowMap) -> Result<Vec<Step>> {
        let mut steps = Vec::new();
        for (_, entry) in self.log.iter().filter(|_| !keys.is_empty()) {
            let Step { rows, operation } = match entry {
                Entry::Insert(put) if !self.relation.key().is_empty() => {
                    Step { rows: Changes::of(&put.rows, 1), operation: Operation::Put }
                }
                Entry::Dml(Effect { step: Some(step), .. }, _) => step.clone(),
                _ => continue,
            };
            let rows = rows.filter(&index.keys_of(&rows)?.iter().map(|key| keys.contains(key)).collect());
            steps.extend((!rows.is_empty()).then_some(Step { rows, operation }));
        }
        Ok(steps)
    }
}

impl Size {
    fn add(&mut self, entry: &Entry) {
        let (rows, bytes) = match entry {
            Entry::Insert(put) => (put.rows.num_rows(), batches::charge(&put.rows, 0)),
            Entry::Dml(Effect { read, written, step }, _) => {
                let parameters = step.iter().flat_map(|step| &step.rows.columns[written.columns.len()..]);
                self.bytes += parameters.map(|values| column_bytes(values)).sum::<usize>();
                self.bytes += read.bytes() + 4 * BYTES_PER_ARRAY * written.columns.len();
                self.dmls += 1;
                (written.len(), written.bytes())
            }
        };
        self.bytes += bytes;
        self.index_bytes += bytes + rows * RowMap::BYTES_PER_ROW;
    }
}

impl Index {
    fn extended(mut self, relation: &Relation, entries: &[(usize, Entry)]) -> Result<Self> {
        for (_, entry) in entries {
            let rows = match entry {
                Entry::Dml(effect, _) => effect.written.clone(),
                Entry::Insert(put) => self.note_keys(relation, put)?,
            };
            Arc::make_mut(&mut self.rows).put(&rows)?;
        }
        self.entries += entries.len();
        Ok(self)
    }

    /// Notes which keys of an insertion are generated, and returns its rows with any hidden key.
    fn note_keys(&mut self, relation: &Relation, put: &Put) -> Result<Changes> {
        let mut rows = Changes::of(&put.rows, 1);
        if relation.key().is_empty() {
            let keys = self.hidden_key - rows.len() as i128..self.hidden_key;
            self.hidden_key = keys.start;
            rows.columns.push(Arc::new(Decimal128Array::from_iter_values(keys).with_data_type(HIDDEN_KEY)));
        } else if !put.generated.is_empty() {
            let keys = self.rows.keys_of(&rows.filter(&put.generated.clone().into()))?;
            let is_taken = !self.rows.get(&keys)?.added().is_empty();
            if put.binding.only_adds() && (is_taken || BTreeSet::from_iter(&keys).len() < keys.len()) {
                return Err(may_not_replace());
            } else if is_taken {
                return Err(
                    SqlState::CONFLICT.error("a row of the transaction has the serial number of a new one; try again")
                );
            }
            self.generated.extend(keys.into_iter().filter(|key| !self.rows.knows(key)));
        }
        Ok(rows)
    }
}
