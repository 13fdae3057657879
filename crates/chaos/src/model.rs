//! The tables and views of a run, each as SQL for the cluster and as plain Rust for the checker.
//!
//! The tables are made so that a single read tells exactly which writes it contains:
//! - `events` and `accounts` are streamed. Producers own disjoint keys, so their offsets determine the rows.
//! - `ledger` takes concurrent increments of the same rows. Each statement adds to a base-4 digit of its own, so a lost,
//!   repeated or partial one shows.
//! - `notes` has no key, and takes inserts and deletes of a few rows at once. A repeated insert shows as duplicates.
//!
//! Every view has the three columns `a`, `b` and `c`, so any view can be built on any other.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

pub type Value = Option<i64>;
pub type Row = Vec<Value>;

/// Producers below this number feed `events`; this one feeds `accounts`.
pub const ACCOUNTS_PRODUCER: i64 = 3;
pub const PRODUCERS: i64 = ACCOUNTS_PRODUCER + 1;
/// The `producer` column of a row that must never be applied.
pub const STRAY_PRODUCER: i64 = -1;
pub const ACCOUNTS: i64 = 200;
pub const KINDS: i64 = 5;
pub const EVENT_COLUMNS: [&str; 6] = ["id", "producer", "batch", "account", "kind", "amount"];
pub const ACCOUNT_COLUMNS: [&str; 5] = ["id", "producer", "batch", "region", "tier"];
/// The rows in a sheet of the ledger, and in a note. They hash to different partitions.
pub const SLOTS: i64 = 4;
pub const SHEETS: i64 = 1000;
pub const DIGITS: i64 = 30;

pub const TABLES: [(&str, &str); 4] = [
    ("events", "id bigint PRIMARY KEY, producer bigint, batch bigint, account bigint, kind bigint, amount bigint"),
    ("accounts", "id bigint PRIMARY KEY, producer bigint, batch bigint, region bigint, tier bigint"),
    ("ledger", "sheet bigint, slot bigint, n bigint, PRIMARY KEY (sheet, slot)"),
    ("notes", "note bigint, slot bigint, account bigint"),
];

pub fn note_rows(note: i64) -> Vec<Row> {
    (0..SLOTS).map(|slot| vec![Some(note), Some(slot), Some((note * 7 + slot) % ACCOUNTS)]).collect()
}

/// A view's number. Its name is `v` and the number, and is never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ViewId(pub u64);

impl fmt::Display for ViewId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "v{}", self.0)
    }
}

/// Something to read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Relation {
    Epoch,
    Offsets,
    Events,
    Accounts,
    Ledger,
    Notes,
    View(ViewId),
}

impl Relation {
    /// The columns to select, and the rest of the query.
    pub fn query(self) -> (&'static [&'static str], String) {
        match self {
            Self::Epoch => (&["current_epoch()"], String::new()),
            Self::Offsets => {
                (&["producer", "last_offset"], "FROM seamline.source_offsets WHERE table_name NOT LIKE 'fed%'".into())
            }
            Self::Events => (&EVENT_COLUMNS, "FROM events".into()),
            Self::Accounts => (&ACCOUNT_COLUMNS, "FROM accounts".into()),
            Self::Ledger => (&["sheet", "slot", "n"], "FROM ledger WHERE n <> 0".into()),
            Self::Notes => (&["note", "slot", "account"], "FROM notes".into()),
            Self::View(view) => (&["a", "b", "c"], format!("FROM {view}")),
        }
    }
}

/// A view's query.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Shape {
    /// The latest batch of each producer: the standing view whose staleness is measured.
    Pulse,
    Filter {
        kind: i64,
    },
    Totals,
    Extremes,
    GrandTotal,
    Distinct,
    DistinctCounts,
    Join {
        kind: i64,
    },
    LeftJoinTotals,
    LeftJoinNotes,
    Union {
        kind: i64,
    },
    Top,
    Ledger,
    /// Divides by zero about half the time.
    Fragile,
    Rollup {
        of: ViewId,
    },
    Rejoin {
        of: ViewId,
    },
}

/// The contents of the tables at one epoch.
#[derive(Default)]
pub struct Tables {
    pub events: BTreeMap<i64, Row>,
    pub accounts: BTreeMap<i64, Row>,
    pub ledger: Vec<Row>,
    pub notes: Vec<Row>,
}

/// A query failed on a row, as `22012`.
#[derive(Debug, PartialEq)]
pub struct DivisionByZero;

const ID: usize = 0;
const PRODUCER: usize = 1;
const BATCH: usize = 2;
const ACCOUNT: usize = 3;
const KIND: usize = 4;
const AMOUNT: usize = 5;
const REGION: usize = 3;
const TIER: usize = 4;

impl Shape {
    pub fn parent(self) -> Option<ViewId> {
        match self {
            Self::Rollup { of } | Self::Rejoin { of } => Some(of),
            _ => None,
        }
    }

    pub fn sql(self) -> String {
        let (a, b, c, rest) = match self {
            Self::Pulse => ("producer", "max(batch)", "count(*)", "events GROUP BY producer".into()),
            Self::Filter { kind } => ("id", "account", "amount * 2 + 1", format!("events WHERE kind = {kind}")),
            Self::Totals => {
                ("account", "count(amount)", "sum(amount)", "events GROUP BY account HAVING count(*) > 9".into())
            }
            Self::Extremes => ("account", "min(amount)", "max(amount)", "events GROUP BY account".into()),
            Self::GrandTotal => ("count(*)", "max(id)", "sum(amount)", "events".into()),
            Self::Distinct => ("DISTINCT account", "kind", "producer", "events WHERE amount > 500".into()),
            Self::DistinctCounts => ("kind", "count(DISTINCT amount)", "count(*)", "events GROUP BY kind".into()),
            Self::Join { kind } => {
                let rest = format!("events e JOIN accounts x ON e.account = x.id WHERE e.kind = {kind}");
                ("e.id", "x.region", "e.amount", rest)
            }
            Self::LeftJoinTotals => {
                let rest = "events e LEFT JOIN accounts x ON e.account = x.id GROUP BY x.region";
                ("x.region", "count(*)", "sum(e.amount)", rest.into())
            }
            Self::LeftJoinNotes => {
                ("x.id", "x.tier", "n.note", "accounts x LEFT JOIN notes n ON n.account = x.id".into())
            }
            Self::Union { kind } => {
                let rest = format!("events WHERE kind = {kind} UNION ALL SELECT id, tier, region FROM accounts");
                ("account", "kind", "producer", rest)
            }
            Self::Top => {
                let rank = "row_number() OVER (PARTITION BY account ORDER BY amount DESC, id)";
                let ranked =
                    format!("SELECT account, id, amount, {rank} AS place FROM events WHERE amount IS NOT NULL");
                ("account", "id", "amount", format!("({ranked}) ranked WHERE place <= 3"))
            }
            Self::Ledger => ("slot", "count(*)", "sum(n % 1000003)", "ledger WHERE n <> 0 GROUP BY slot".into()),
            Self::Fragile => ("id", "region", "100 / tier", "accounts WHERE id < 4".into()),
            Self::Rollup { of } => ("p.a % 7", "count(*)", "sum(p.c)", format!("{of} p GROUP BY p.a % 7")),
            Self::Rejoin { of } => ("p.a", "x.tier", "p.c", format!("{of} p JOIN accounts x ON p.a = x.id")),
        };
        format!("SELECT {a} AS a, {b} AS b, {c} AS c FROM {rest}")
    }

    /// The view's rows, from scratch. `shape_of` gives the query of a view that this one is built on.
    pub fn recompute(self, tables: &Tables, shape_of: &impl Fn(ViewId) -> Shape) -> Result<Vec<Row>, DivisionByZero> {
        let events = || tables.events.values();
        let of_kind = |kind| events().filter(move |e| e[KIND] == Some(kind));
        let account = |id: Value| tables.accounts.get(&id?);
        let amounts_by = |column: usize| group(events().map(|e| (e[column], e[AMOUNT])));
        Ok(match self {
            Self::Pulse => group(events().map(|e| (e[PRODUCER], e[BATCH])))
                .map(|(key, all)| vec![key, max(&all), count(&all)])
                .collect(),
            Self::Filter { kind } => {
                of_kind(kind).map(|e| vec![e[ID], e[ACCOUNT], e[AMOUNT].map(|n| n * 2 + 1)]).collect()
            }
            Self::Totals => amounts_by(ACCOUNT)
                .filter(|(_, all)| all.len() > 9)
                .map(|(key, all)| vec![key, Some(all.iter().flatten().count() as i64), sum(&all)])
                .collect(),
            Self::Extremes => amounts_by(ACCOUNT)
                .map(|(key, all)| vec![key, all.iter().flatten().min().copied(), max(&all)])
                .collect(),
            Self::GrandTotal => {
                let amounts: Vec<_> = events().map(|e| e[AMOUNT]).collect();
                vec![vec![count(&amounts), tables.events.keys().max().copied(), sum(&amounts)]]
            }
            Self::Distinct => {
                let rows = events().filter(|e| e[AMOUNT] > Some(500)).map(|e| vec![e[ACCOUNT], e[KIND], e[PRODUCER]]);
                BTreeSet::from_iter(rows).into_iter().collect()
            }
            Self::DistinctCounts => amounts_by(KIND)
                .map(|(key, all)| vec![key, Some(BTreeSet::from_iter(all.iter().flatten()).len() as i64), count(&all)])
                .collect(),
            Self::Join { kind } => {
                of_kind(kind).filter_map(|e| Some(vec![e[ID], account(e[ACCOUNT])?[REGION], e[AMOUNT]])).collect()
            }
            Self::LeftJoinTotals => totals(events().map(|e| (account(e[ACCOUNT]).and_then(|x| x[REGION]), e[AMOUNT]))),
            Self::LeftJoinNotes => {
                let notes: BTreeMap<_, _> = group(tables.notes.iter().map(|n| (n[2], n[0]))).collect();
                let padded = |x: &Row| notes.get(&x[ID]).cloned().unwrap_or(vec![None]);
                tables.accounts.values().flat_map(|x| padded(x).into_iter().map(|n| vec![x[ID], x[TIER], n])).collect()
            }
            Self::Union { kind } => of_kind(kind)
                .map(|e| vec![e[ACCOUNT], e[KIND], e[PRODUCER]])
                .chain(tables.accounts.values().map(|x| vec![x[ID], x[TIER], x[REGION]]))
                .collect(),
            Self::Top => group(events().filter_map(|e| Some((e[ACCOUNT], (-e[AMOUNT]?, e[ID])))))
                .flat_map(|(key, mut all)| {
                    all.sort();
                    all.into_iter().take(3).map(move |(negated, id)| vec![key, id, Some(-negated)])
                })
                .collect(),
            Self::Ledger => totals(tables.ledger.iter().map(|row| (row[1], row[2].map(|n| n % 1_000_003)))),
            Self::Fragile => {
                let share = |tier: i64| 100_i64.checked_div(tier).ok_or(DivisionByZero);
                let row = |(_, x): (_, &Row)| Ok(vec![x[ID], x[REGION], x[TIER].map(share).transpose()?]);
                tables.accounts.range(..4).map(row).collect::<Result<_, _>>()?
            }
            Self::Rollup { of } => {
                totals(shape_of(of).recompute(tables, shape_of)?.iter().map(|p| (p[0].map(|a| a % 7), p[2])))
            }
            Self::Rejoin { of } => {
                let parent = shape_of(of).recompute(tables, shape_of)?;
                parent.iter().filter_map(|p| Some(vec![p[0], account(p[0])?[TIER], p[2]])).collect()
            }
        })
    }
}

fn group<T>(pairs: impl Iterator<Item = (Value, T)>) -> std::collections::btree_map::IntoIter<Value, Vec<T>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    pairs.for_each(|(key, value)| groups.entry(key).or_default().push(value));
    groups.into_iter()
}

/// `SELECT key, count(*), sum(value) GROUP BY key`.
fn totals(pairs: impl Iterator<Item = (Value, Value)>) -> Vec<Row> {
    group(pairs).map(|(key, all)| vec![key, count(&all), sum(&all)]).collect()
}

fn count(values: &[Value]) -> Value {
    Some(values.len() as i64)
}

fn sum(values: &[Value]) -> Value {
    values.iter().flatten().copied().reduce(i64::wrapping_add)
}

fn max(values: &[Value]) -> Value {
    values.iter().flatten().max().copied()
}
