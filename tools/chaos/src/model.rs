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
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub type Value = Option<i64>;
pub type Row = Vec<Value>;

/// Producers below this number feed `events`; this one feeds `accounts`.
pub const ACCOUNTS_PRODUCER: i64 = 3;
pub const PRODUCERS: i64 = ACCOUNTS_PRODUCER + 1;
/// The rows of the table that keeps being altered and truncated, unless it is empty.
pub const EVOLVING_ROWS: i64 = 200;
/// How long the expiring table keeps a row.
pub const RETENTION: Duration = Duration::from_secs(5);
/// The rows that one surge inserts.
pub const SURGE_ROWS: i64 = 6;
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
/// Only events with lower ids are paired, so that the cost does not grow with the table.
const PAIRED: i64 = 9000;

pub const TABLES: [(&str, &str); 4] = [
    ("events", "id bigint PRIMARY KEY, producer bigint, batch bigint, account bigint, kind bigint, amount bigint"),
    ("accounts", "id bigint PRIMARY KEY, producer bigint, batch bigint, region bigint, tier bigint"),
    ("ledger", "sheet bigint, slot bigint, n bigint, PRIMARY KEY (sheet, slot)"),
    ("notes", "note bigint, slot bigint, account bigint"),
];

/// Some reads and views take the events through this.
pub const PLAIN_VIEW: &str = "CREATE VIEW all_events AS SELECT * FROM events";
/// The indexes that `events` has on and off.
pub const INDEXES: [&str; 3] = ["(account)", "(account) INCLUDE (id, amount)", "(kind, amount) INCLUDE (id, account)"];
const SECOND: &str = "floor(extract(epoch FROM now()))::bigint";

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
    /// `now()`, in seconds.
    Clock,
    Events,
    Accounts,
    Ledger,
    Notes,
    View(ViewId),
    Lookup(Lookup),
    /// The view that keeps being replaced. Each row says which version it is of.
    Replaced,
    /// A count of pairs of events, which takes the cluster long enough to be treated as a long read.
    Pairs,
}

/// A read of some events, which their key or one of the [`INDEXES`] can serve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lookup {
    Ids([i64; 4]),
    Account(i64),
    Amounts { kind: i64, from: i64, to: i64 },
}

impl Lookup {
    fn sql(self) -> String {
        match self {
            Self::Ids(ids) => format!("id IN ({})", ids.map(|id| id.to_string()).join(", ")),
            Self::Account(account) => format!("account = {account}"),
            Self::Amounts { kind, from, to } => format!("kind = {kind} AND amount >= {from} AND amount < {to}"),
        }
    }

    pub fn recompute(self, tables: &Tables) -> Vec<Row> {
        let matches = |e: &&Row| match self {
            Self::Ids(ids) => ids.map(Some).contains(&e[ID]),
            Self::Account(account) => e[ACCOUNT] == Some(account),
            Self::Amounts { kind, from, to } => e[KIND] == Some(kind) && (Some(from)..Some(to)).contains(&e[AMOUNT]),
        };
        tables.events.values().filter(matches).map(brief).collect()
    }
}

impl Relation {
    /// The columns to select, and the rest of the query.
    pub fn query(self) -> (&'static [&'static str], String) {
        match self {
            Self::Epoch => (&["current_epoch()"], String::new()),
            Self::Offsets => {
                (&["producer", "last_offset"], "FROM seamline.source_offsets WHERE table_name NOT LIKE 'fed%'".into())
            }
            Self::Clock => (&[SECOND], String::new()),
            Self::Events => (&EVENT_COLUMNS, "FROM events".into()),
            Self::Accounts => (&ACCOUNT_COLUMNS, "FROM accounts".into()),
            Self::Ledger => (&["sheet", "slot", "n"], "FROM ledger WHERE n <> 0".into()),
            Self::Notes => (&["note", "slot", "account"], "FROM notes".into()),
            Self::View(view) => (&["a", "b", "c"], format!("FROM {view}")),
            Self::Lookup(lookup) => (&["id", "account", "amount"], format!("FROM all_events WHERE {}", lookup.sql())),
            Self::Replaced => (&["a", "b", "c", "version"], "FROM replaced".into()),
            Self::Pairs => {
                let some = format!("(SELECT amount FROM events WHERE id < {PAIRED})");
                (&["count(*)"], format!("FROM {some} x JOIN {some} y ON x.amount % 1000 + y.amount % 1000 > 0"))
            }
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
    /// Joins the events on a column that is not their key, and so by an index.
    NotedEvents {
        kind: i64,
    },
    FullJoin {
        kind: i64,
    },
    Exists,
    NotIn {
        kind: i64,
    },
    Correlated,
    /// Compares with a subquery whose value keeps moving.
    AboveTiers {
        kind: i64,
    },
    /// Compares with the time, which sweeps over the amounts every 20 s.
    Tide {
        kind: i64,
    },
    Running {
        kind: i64,
    },
    Subtotals,
    ExceptAll,
    /// These three each want an index that no other shape does, whatever their filter.
    Bounds(Sieve),
    Lowest(Sieve),
    Matched(Sieve),
    Rollup {
        of: ViewId,
    },
    Rejoin {
        of: ViewId,
    },
}

/// A filter that most events pass, so that a view with it would rather share an index than keep a copy.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sieve {
    pub not_kind: i64,
    pub from: i64,
}

impl Sieve {
    fn sql(self) -> String {
        format!("WHERE kind <> {} AND amount >= {}", self.not_kind, self.from)
    }

    fn sift(self, tables: &Tables) -> impl Iterator<Item = &Row> {
        tables.events.values().filter(move |e| e[KIND] != Some(self.not_kind) && e[AMOUNT] >= Some(self.from))
    }
}

/// The contents of the tables at one epoch.
#[derive(Default)]
pub struct Tables {
    pub events: BTreeMap<i64, Row>,
    pub accounts: BTreeMap<i64, Row>,
    pub ledger: Vec<Row>,
    pub notes: Vec<Row>,
    pub second: i64,
}

impl Tables {
    /// What [`Relation::Pairs`] must give.
    pub fn pairs(&self) -> Vec<Row> {
        let mut amounts = Vec::from_iter(self.events.range(..PAIRED).filter_map(|(_, e)| Some(e[AMOUNT]? % 1000)));
        amounts.sort_unstable();
        let partners = |x: &i64| amounts.len() - amounts.partition_point(|y| x + y <= 0);
        vec![vec![Some(amounts.iter().map(partners).sum::<usize>() as i64)]]
    }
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
        let briefly = |kind, test: &str| ("id", "account", "amount", format!("events WHERE kind = {kind} AND {test}"));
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
            Self::NotedEvents { kind } => {
                ("n.note", "e.id", "e.amount", format!("notes n JOIN events e USING (account) WHERE e.kind = {kind}"))
            }
            Self::FullJoin { kind } => {
                let some = format!("SELECT * FROM events WHERE kind = {kind} AND amount > 800");
                ("x.id", "e.id", "e.amount", format!("({some}) e FULL JOIN accounts x ON e.account = x.id"))
            }
            Self::Exists => {
                let large = "SELECT 1 FROM events e WHERE e.account = x.id AND e.amount > 900 + 20 * x.tier";
                ("id", "region", "tier", format!("accounts x WHERE EXISTS ({large})"))
            }
            Self::NotIn { kind } => briefly(kind, "account NOT IN (SELECT id FROM accounts WHERE tier > 0)"),
            Self::Correlated => {
                let events = "(SELECT count(*) FROM events e WHERE e.account = x.id)";
                ("id", events, "(SELECT max(note) FROM notes n WHERE n.account = x.id)", "accounts x".into())
            }
            Self::AboveTiers { kind } => briefly(kind, "amount > (SELECT sum(tier) FROM accounts)"),
            Self::Tide { kind } => briefly(kind, &format!("amount > {SECOND} % 20 * 100 - 1000")),
            Self::Running { kind } => {
                let rest = format!("events WHERE kind = {kind} WINDOW w AS (PARTITION BY account ORDER BY id)");
                ("id", "lag(id) OVER w", "sum(amount) OVER w", rest)
            }
            Self::Subtotals => {
                ("kind", "producer", "sum(amount)", "all_events GROUP BY ROLLUP (kind, producer)".into())
            }
            Self::ExceptAll => {
                let small = "SELECT account, kind, producer FROM events WHERE amount < -700";
                ("account", "kind", "producer", format!("events WHERE amount > 700 EXCEPT ALL {small}"))
            }
            Self::Bounds(sieve) => {
                ("producer", "min(amount)", "max(amount)", format!("events {} GROUP BY producer", sieve.sql()))
            }
            Self::Lowest(sieve) => {
                let rank = "row_number() OVER (PARTITION BY batch ORDER BY amount, id)";
                let ranked = format!("SELECT batch, id, amount, {rank} AS place FROM events {}", sieve.sql());
                ("batch", "id", "amount", format!("({ranked}) ranked WHERE place <= 2"))
            }
            Self::Matched(sieve) => {
                ("e.id", "x.tier", "amount", format!("accounts x JOIN events e ON amount = x.id {}", sieve.sql()))
            }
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
        let above =
            |kind, bound: Value| of_kind(kind).filter(|e| bound.is_some() && e[AMOUNT] > bound).map(brief).collect();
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
            Self::NotedEvents { kind } => {
                let notes = |account: Value| tables.notes.iter().filter(move |n| n[2] == account);
                of_kind(kind).flat_map(|e| notes(e[ACCOUNT]).map(|n| vec![n[0], e[ID], e[AMOUNT]])).collect()
            }
            Self::FullJoin { kind } => {
                let some = of_kind(kind).filter(|e| e[AMOUNT] > Some(800));
                let left: Vec<_> = some.map(|e| vec![account(e[ACCOUNT]).and(e[ACCOUNT]), e[ID], e[AMOUNT]]).collect();
                let alone = tables.accounts.values().filter(|x| left.iter().all(|row| row[0] != x[ID]));
                alone.map(|x| vec![x[ID], None, None]).chain(left.iter().cloned()).collect()
            }
            Self::Exists => amounts_by(ACCOUNT)
                .filter_map(|(key, all)| account(key).filter(|x| max(&all) > x[TIER].map(|tier| 900 + 20 * tier)))
                .map(|x| vec![x[ID], x[REGION], x[TIER]])
                .collect(),
            Self::NotIn { kind } => {
                let ids: BTreeSet<_> = tables.accounts.values().filter(|x| x[TIER] > Some(0)).map(|x| x[ID]).collect();
                let is_out = |e: &&Row| ids.is_empty() || (e[ACCOUNT].is_some() && !ids.contains(&e[ACCOUNT]));
                of_kind(kind).filter(is_out).map(brief).collect()
            }
            Self::Correlated => {
                let counts: BTreeMap<_, _> = amounts_by(ACCOUNT).map(|(key, all)| (key, all.len() as i64)).collect();
                let note = |id| tables.notes.iter().filter(|n| n[2] == id).filter_map(|n| n[0]).max();
                let row = |id| vec![id, Some(counts.get(&id).copied().unwrap_or(0)), note(id)];
                tables.accounts.values().map(|x| row(x[ID])).collect()
            }
            Self::AboveTiers { kind } => above(kind, sum(&Vec::from_iter(tables.accounts.values().map(|x| x[TIER])))),
            Self::Tide { kind } => above(kind, Some(tables.second % 20 * 100 - 1000)),
            Self::Running { kind } => group(of_kind(kind).map(|e| (e[ACCOUNT], e)))
                .flat_map(|(_, in_order)| {
                    in_order.into_iter().scan(vec![None; 3], |last, e| {
                        *last = vec![e[ID], last[0], sum(&[last[2], e[AMOUNT]])];
                        Some(last.clone())
                    })
                })
                .collect(),
            Self::Subtotals => {
                let mut sums = BTreeMap::from([([None, None], None)]);
                for e in events() {
                    for key in [[e[KIND], e[PRODUCER]], [e[KIND], None], [None, None]] {
                        let total = sums.entry(key).or_default();
                        *total = sum(&[*total, e[AMOUNT]]);
                    }
                }
                sums.into_iter().map(|([kind, producer], total)| vec![kind, producer, total]).collect()
            }
            Self::ExceptAll => {
                let mut copies = BTreeMap::<_, i64>::new();
                for (e, amount) in events().filter_map(|e| Some((e, e[AMOUNT].filter(|amount| amount.abs() > 700)?))) {
                    *copies.entry(vec![e[ACCOUNT], e[KIND], e[PRODUCER]]).or_default() += amount.signum();
                }
                copies.into_iter().flat_map(|(row, copies)| (0..copies).map(move |_| row.clone())).collect()
            }
            Self::Bounds(sieve) => group(sieve.sift(tables).map(|e| (e[PRODUCER], e[AMOUNT])))
                .map(|(key, all)| vec![key, all.iter().flatten().min().copied(), max(&all)])
                .collect(),
            Self::Lowest(sieve) => group(sieve.sift(tables).map(|e| (e[BATCH], (e[AMOUNT], e[ID]))))
                .flat_map(|(key, mut all)| {
                    all.sort();
                    all.into_iter().take(2).map(move |(amount, id)| vec![key, id, amount])
                })
                .collect(),
            Self::Matched(sieve) => {
                sieve.sift(tables).filter_map(|e| Some(vec![e[ID], account(e[AMOUNT])?[TIER], e[AMOUNT]])).collect()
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

fn brief(event: &Row) -> Row {
    vec![event[ID], event[ACCOUNT], event[AMOUNT]]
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
