//! What clients have asked for and what they were told, and so what a commit may hold.
//!
//! Writers keep to rows of their own, so the tables follow from which writes are committed, in whatever order.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::Catalog;
use seamline_model::{Row, pick};

/// The tables. Each has three columns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Table {
    /// Its keys rise with time. Two producers write it.
    Keyed,
    /// Its key is two columns, and not the leading ones.
    Paired,
    /// It has no key, so whatever is applied twice shows. A producer and statements write it.
    Heap,
    /// It is loaded once, and has a key like `Paired`'s.
    Static,
    /// It is loaded once. Each statement then adds 1 to the second column of all its rows.
    Counters,
}

impl Table {
    pub const ALL: [Self; 5] = [Self::Keyed, Self::Paired, Self::Heap, Self::Static, Self::Counters];

    pub fn named(name: &str) -> Self {
        Self::ALL.into_iter().find(|table| table.name() == name).expect("a table of the workload")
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
    /// How many streams have begun to open, and the latest of those that is open.
    pub openings: usize,
    pub newest_open: usize,
    rows: BTreeMap<Row, Row>,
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
    pub streams: [Stream; PRODUCERS.len()],
    /// The rows that each statement inserts into the `Heap`. Those of the `n`th begin with `-1 - n`.
    pub inserts: Vec<(Vec<Row>, Fate)>,
    /// The statements on the `Counters` that weren't refused, that were acknowledged, and that are committed.
    pub increments_possible: i64,
    pub increments_acknowledged: i64,
    pub increments_committed: i64,
    /// By name. None is used twice.
    pub relations: BTreeMap<String, Life>,
    /// The views that have ever been sent a rate limit other than 0.
    pub unpaused: BTreeSet<String>,
    /// Pairs of a relation and a view that reads it, oldest view first.
    readers: Vec<(String, String)>,
}

impl Ledger {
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
        for (row, delete) in stream.batches[stream.committed..offset].iter().flatten() {
            let key = if key.is_empty() { vec![Some(stream.rows.len() as i64)] } else { pick(row, &key) };
            let _ = if *delete { stream.rows.remove(&key) } else { stream.rows.insert(key, row.clone()) };
        }
        stream.committed = offset;
    }

    /// What a table must hold. What it does hold decides only the fate of statements that are still open.
    pub(super) fn rows_of(&mut self, table: Table, stored: &[Row]) -> Vec<Row> {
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
            match (*life, catalog.find(name).is_some()) {
                (Life::Proposed, true) => *life = Life::Alive,
                (Life::Alive, false) => panic!("{name} has been lost"),
                (Life::Dead, true) => panic!("{name} exists, though it was refused or dropped"),
                _ => {}
            }
        }
    }
}
