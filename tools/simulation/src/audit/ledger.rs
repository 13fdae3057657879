//! What clients have asked for and what they were told, and so what a commit may hold.
//!
//! Writers keep to rows of their own, so the tables follow from which writes are committed, in whatever order.
//! Only a truncation or an expiry can't be placed among one commit's writes, and there any order will do.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::catalog::{Column, Definition, Expiry, Relation};
use seamline_core::{Catalog, Generation, RelationId};
use seamline_model::{Row, Value, pick};

use crate::marks::Mark;
use crate::names::stem;

/// The tables. Each has three columns, and in evolving seeds the first three may have more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Table {
    /// Its keys rise with time. Two producers write it. It may have a retention, and a long text in its key.
    Keyed,
    /// Its key is two columns, and not the leading ones. It may be truncated.
    Paired,
    /// It has no key, so whatever is applied twice shows. A producer, statements and loads write it.
    Heap,
    /// It is loaded once, and has a key like `Paired`'s.
    Static,
    /// It is loaded once. Each statement then adds 1 to the second column of all its rows.
    Counters,
}

impl Table {
    pub const ALL: [Self; 5] = [Self::Keyed, Self::Paired, Self::Heap, Self::Static, Self::Counters];

    pub fn named(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|table| table.name() == stem(name))
    }

    pub fn name(self) -> String {
        format!("{self:?}")
    }

    pub fn key(self) -> Vec<usize> {
        match self {
            Self::Keyed | Self::Counters => vec![0],
            Self::Paired | Self::Static => vec![2, 1],
            Self::Heap => Vec::new(),
        }
    }
}

/// The table of each producer. A producer's name is its index here.
pub const PRODUCERS: [Table; 6] =
    [Table::Keyed, Table::Keyed, Table::Paired, Table::Heap, Table::Static, Table::Counters];

/// Rows, each with whether it deletes its key.
pub type Batch = Vec<(Row, bool)>;

#[derive(Default)]
pub struct Stream {
    /// The batch at offset `n` is the `n`th.
    pub batches: Vec<Batch>,
    pub acknowledged: usize,
    pub committed: usize,
    /// How many streams have begun to open.
    pub openings: usize,
    /// The latest of those that has opened, and the generation that had last committed when it began to.
    pub newest_open: (usize, Generation),
    /// The latest whose takeover has been acknowledged, or any of its batches.
    pub newest_acknowledged: usize,
    /// What was committed before the latest commit.
    committed_before: usize,
    rows: BTreeMap<Row, Row>,
}

impl Stream {
    /// Applies the committed batches that follow `offset`.
    fn apply_after(&mut self, offset: usize, key: &[usize]) {
        for (row, delete) in self.batches[offset..self.committed].iter().flatten() {
            let key = if key.is_empty() { vec![Some(self.rows.len() as i64)] } else { pick(row, key) };
            let _ = if *delete { self.rows.remove(&key) } else { self.rows.insert(key, row.clone()) };
        }
    }
}

/// A deletion of the expired rows among some keys of `Keyed`, which may yet take effect.
pub struct Purge {
    pub keys: BTreeSet<Value>,
    /// What it is bound to.
    pub retention: Expiry,
}

/// Where a statement stands. Without a clear answer it stays `Open`, until a commit shows it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fate {
    Open,
    Committed,
    Refused,
}

/// Where a relation stands.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Life {
    Proposed,
    /// A commit has had it, so all must until it is dropped.
    Alive,
    Doomed,
    /// It was refused or dropped, so no commit may have it.
    Dead,
}

#[derive(Default)]
pub struct Ledger {
    /// Whether producers also send other rows under old offsets.
    pub reuses_offsets: bool,
    /// Whether loads also share their commit with a write.
    pub prepares_writes: bool,
    pub streams: [Stream; PRODUCERS.len()],
    /// The rows that each statement inserts into the `Heap`. Those of the `n`th begin with `-1 - n`.
    pub inserts: Vec<(Vec<Row>, Fate)>,
    /// The statements on the `Counters` that weren't refused, that were acknowledged, and that are committed.
    pub increments_possible: i64,
    pub increments_acknowledged: i64,
    pub increments_committed: i64,
    /// The same for the truncations of `Paired`.
    pub truncations_possible: usize,
    pub truncations_acknowledged: usize,
    pub truncations_committed: usize,
    /// Each is `None` once it has had a clear answer.
    pub purges: Vec<Option<Purge>>,
    /// The rows of the tables that were created from queries, by name.
    pub copies: BTreeMap<String, Vec<Row>>,
    /// In an evolving seed, the length of the prefix that long keys have in common.
    pub key_prefix: Option<usize>,
    /// By first name. None is used twice.
    pub relations: BTreeMap<String, Life>,
    /// How many drops have been sent and not answered.
    pub drops_awaited: usize,
    /// The views that have ever been sent a cancel.
    pub cancelled: BTreeSet<RelationId>,
    /// The views that have ever been sent a rate limit other than 0.
    pub unpaused: BTreeSet<String>,
    /// Pairs of a relation and a view that reads it, oldest view first.
    readers: Vec<(String, String)>,
}

impl Ledger {
    pub fn is_evolving(&self) -> bool {
        self.key_prefix.is_some()
    }

    pub fn is_alive(&self, relation: &Relation) -> bool {
        self.relations.get(&stem(&relation.name)) == Some(&Life::Alive)
    }

    pub fn propose(&mut self, view: &str, upstream: impl Iterator<Item = String>) {
        self.relations.insert(view.to_owned(), Life::Proposed);
        self.readers.extend(upstream.map(|upstream| (upstream, view.to_owned())));
    }

    /// From now on a commit may lack this view, and those that read it.
    pub fn doom(&mut self, view: &str) {
        let mut doomed = BTreeSet::from([view]);
        for (upstream, reader) in &self.readers {
            if doomed.contains(&**upstream) {
                doomed.insert(reader);
            }
        }
        let lives = self.relations.iter_mut().filter(|(name, life)| doomed.contains(&***name) && **life != Life::Dead);
        lives.for_each(|(_, life)| *life = Life::Doomed);
    }

    pub(super) fn offset_committed(&mut self, producer: &str, offset: usize) {
        let index: usize = producer.parse().expect("a producer of the workload");
        let (stream, key) = (&mut self.streams[index], PRODUCERS[index].key());
        assert!((stream.committed..=stream.batches.len()).contains(&offset), "producer {index} is at offset {offset}");
        stream.committed_before = std::mem::replace(&mut stream.committed, offset);
        stream.apply_after(stream.committed_before, &key);
    }

    /// What a table's visible columns must hold, after a commit with these `definitions`. `last` is the table at the one before.
    /// What it does hold decides only the fate of statements that are still open, and their order.
    pub(super) fn rows_of(
        &mut self,
        relation: &Relation,
        last: Option<&Relation>,
        definitions: &[Definition],
        stored: &[Row],
    ) -> Vec<Row> {
        let Some(table) = Table::named(&relation.name) else {
            // Nobody reads a staging table. Its rows are checked once they have been moved.
            return if relation.is_staging { stored.to_vec() } else { self.copies[&stem(&relation.name)].clone() };
        };
        match table {
            Table::Paired => self.truncate(definitions, stored),
            Table::Keyed => self.purge(last, definitions, stored),
            Table::Heap | Table::Static | Table::Counters => {}
        }
        let value = |row: &Row, at: usize| row.get(at).copied().unwrap_or_else(|| missing_value(&relation.columns[at]));
        let visible = |row: Row| relation.visible().into_iter().map(|at| value(&row, at)).collect();
        self.written_rows(table, stored).into_iter().map(visible).collect()
    }

    /// If `Paired` has been truncated, keeps only the last of this commit's batches: as many as give the `stored` rows.
    fn truncate(&mut self, definitions: &[Definition], stored: &[Row]) {
        let count = definitions.iter().filter(|it| matches!(it, Definition::Truncate(_))).count();
        self.truncations_committed += count;
        assert!(self.truncations_committed <= self.truncations_possible, "a truncation that was refused is committed");
        let stream = &mut self.streams[PRODUCERS.iter().position(|&it| it == Table::Paired).expect("its producer")];
        for offset in (stream.committed_before..=stream.committed).filter(|_| count > 0) {
            stream.rows.clear();
            stream.apply_after(offset, &Table::Paired.key());
            // Fewer batches leave some of the same rows, so the count tells which it was.
            if stream.rows.len() == stored.len() {
                return;
            }
        }
    }

    /// Forgets the rows of `Keyed` that aren't `stored`, as far as a purge under a retention that was in force can have taken them.
    fn purge(&mut self, last: Option<&Relation>, definitions: &[Definition], stored: &[Row]) {
        let set =
            definitions.iter().filter_map(|it| if let Definition::SetExpiry(_, to) = it { to.as_ref() } else { None });
        let in_force = Vec::from_iter(last.and_then(|it| it.expiry.as_ref()).into_iter().chain(set));
        let purges = self.purges.iter().flatten().filter(|purge| in_force.contains(&&purge.retention));
        for &key in purges.flat_map(|purge| &purge.keys).filter(|&&key| stored.iter().all(|row| row[0] != key)) {
            for (stream, _) in self.streams.iter_mut().zip(PRODUCERS).filter(|(_, table)| *table == Table::Keyed) {
                if stream.rows.get(&vec![key]).is_some_and(is_expired) {
                    stream.rows.remove(&vec![key]);
                    Mark::RowExpired.hit();
                }
            }
        }
    }

    /// A table's rows, each as wide as it was written.
    fn written_rows(&mut self, table: Table, stored: &[Row]) -> Vec<Row> {
        let streams = self.streams.iter().zip(PRODUCERS).filter(|(_, written)| *written == table);
        let mut rows: Vec<_> = streams.flat_map(|(stream, _)| stream.rows.values().cloned()).collect();
        match table {
            Table::Heap => {
                let present: BTreeSet<_> = stored.iter().map(|row| row[0]).collect();
                for (inserted, fate) in &mut self.inserts {
                    if *fate == Fate::Open && present.contains(&inserted[0][0]) {
                        *fate = Fate::Committed;
                    }
                    rows.extend(inserted.iter().filter(|_| *fate == Fate::Committed).cloned());
                }
            }
            Table::Counters => {
                let count = stored.first().and_then(|row| row[1]).unwrap_or(0);
                let possible = self.increments_committed..=self.increments_possible;
                assert!(possible.contains(&count), "{count} increments are committed, not {possible:?}");
                self.increments_committed = count;
                rows.iter_mut().for_each(|row| row[1] = Some(count));
            }
            Table::Keyed | Table::Paired | Table::Static => {}
        }
        rows
    }

    pub(super) fn check_catalog(&mut self, catalog: &Catalog) {
        for (name, life) in &mut self.relations {
            match (*life, catalog.iter().any(|(_, it)| stem(&it.name) == *name)) {
                (Life::Proposed, true) => *life = Life::Alive,
                (Life::Alive, false) => panic!("{name} has been lost"),
                (Life::Dead, true) => panic!("{name} exists, though it was refused or dropped"),
                _ => {}
            }
        }
    }
}

/// The stand-in for a test of a row's age: its second value is below its third.
fn is_expired(row: &Row) -> bool {
    row[1].is_some() && row[1] < row[2]
}

/// What older rows have in an added column: the number in its name.
pub fn missing_value(column: &Column) -> Value {
    Some(stem(&column.name).parse().expect("an added column"))
}
