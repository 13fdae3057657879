//! `SET`, `SHOW` and `RESET`.
//!
//! A setting is honoured or refused. A value is checked and put in canonical form as it is set, so reading it can't fail. A setting that would change
//! an answer (the date style, say) takes only the value that we honour.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::access::Principal;
use seamline_core::catalog::{Placement, VIEW_CPU_LIMIT};
use seamline_core::login::Login;
use seamline_core::rights::Rights;
use seamline_core::{Catalog, Result, SqlState};
use seamline_sql::{TransactionMode, Zone};

const CANT_CHANGE: SqlState = SqlState::new("55P02");

/// The values that a setting takes.
#[derive(Clone, Copy)]
enum Domain {
    Boolean,
    Duration,
    /// A number of rows a second, or `unlimited`.
    Rate,
    OneOf(&'static [&'static str]),
    /// These spellings of its default.
    Only(&'static [&'static str]),
    /// These values of `extra_float_digits` all ask for the shortest text that is exact.
    FloatDigits,
    /// A time of at most [`MAX_PIN`].
    PinTime,
    /// The name of a time zone.
    Zone,
    /// Any text.
    Any,
    Fixed,
}

/// The longest that a client may keep a commit's objects from being collected.
pub const MAX_PIN: Duration = Duration::from_secs(600);

/// The same for a backup. What it keeps is no more than the store had when it began.
const BACKUP_PIN: Duration = Duration::from_secs(7 * 24 * 3600);

const MESSAGE_LEVELS: &[&str] =
    &["debug", "debug1", "debug2", "debug3", "debug4", "debug5", "log", "info", "notice", "warning", "error"];
/// Every commit is as durable as the strongest of these asks.
const COMMIT_LEVELS: &[&str] = &["on", "true", "1", "off", "false", "0", "local", "remote_write", "remote_apply"];
/// Without punctuation. `SQL_ASCII` asks for no conversion, and psql sends it in the C locale.
const ENCODINGS: &[&str] = &["utf8", "unicode", "sqlascii"];
const UTC_NAMES: &[&str] = &["utc", "etc/utc", "gmt", "etc/gmt", "z", "0", "+00", "+00:00"];

/// Settings of PostgreSQL's that are lacking here, by how their names begin. They are not misspelt.
const LACKING: &str = "array_nulls backslash_quote constraint_exclusion cpu_ cursor_tuple_fraction deadlock_timeout default_table \
    default_text_search_config default_transaction_deferrable effective_ enable_ escape_string_warning from_collapse_limit geqo \
    idle_session_timeout jit_ join_collapse_limit lc_ log_ maintenance_work_mem max_parallel_ plan_cache_mode \
    quote_all_identifiers random_page_cost seq_page_cost session_replication_role tcp_ temp_ \
    transaction_ transform_null_equals work_mem xmlbinary";

const KNOWN: &[(&str, &str, Domain)] = &[
    // A query of a view that trails gets its last whole result at once, and doesn't wait; the gain was not measured.
    // Off because that result is of an older epoch, and may lack the client's own writes. Turn it on where a late
    // answer is better than a wait, as in a dashboard. journal/trailing.md says how that result is kept.
    ("allow_stale_reads", "off", Domain::Boolean),
    // `other` scans each partition on a worker that doesn't own it, which exercises the replicas; the gain was not
    // measured. Off because the owner has the rows at hand. Turn it on to test that path. See journal/backfill-rule.md
    // and journal/testing-the-seam.md.
    ("backfill_placement", "owner", Domain::OneOf(&["owner", "other"])),
    // A limit slows a backfill to so many rows a second, and 0 pauses it. No gain was found: no fixed limit has beaten
    // having none (journal/past-runs.md, "Is it timid?"). Off because backfills already give way as far as freshness
    // needs. Set it to pause a view, or to hold a scan in place for a test. See journal/governor.md and
    // journal/testing-the-seam.md.
    ("backfill_rate_limit", "unlimited", Domain::Rate),
    // CREATE returns once the definition is committed, and not after the backfill; the gain was not measured. Off so
    // that success means a readable view, and a refusal is the statement's error. Turn it on for a client that can't
    // wait, and watch `seamline.views`. No journal entry covers it; see docs/reference/clients.md.
    ("background_ddl", "off", Domain::Boolean),
    // `never` keeps a change to a join's small side to a lookup, where a rescan takes 5 to 8 ns for each row of the
    // large side. `always` lets tests have broadcast joins on small tables; its gain was not measured. Both are off
    // because the planner chooses by cost, and a partitioned join stores its large side. Choose `never` if that side
    // will grow a hundredfold, and `always` only in tests. See journal/joins.md and journal/five-seconds.md.
    ("broadcast_joins", "auto", Domain::OneOf(&["auto", "always", "never"])),
    ("client_min_messages", "notice", Domain::OneOf(MESSAGE_LEVELS)),
    // A stricter level has writes refused that can't have it, so that they don't run with less; the gain was not
    // measured. Off as in PostgreSQL. Raise it if the application relies on that level. See
    // journal/bugs/isolation-not-honoured.md.
    ("default_transaction_isolation", "read committed", Domain::OneOf(TransactionMode::ISOLATION_LEVELS)),
    // Refuses the session's writes; the gain was not measured. Off as in PostgreSQL, so that sessions can write. Turn
    // it on for one that should only read. No journal entry covers it; the nearest is journal/bugs/settings-ignored.md.
    ("default_transaction_read_only", "off", Domain::Boolean),
    // A block of a user with a built-in role keeps its epoch for a week. `seamline backup` turns it on, so that it ends
    // however fast objects come. Off because a forgotten block would keep garbage. See journal/bugs/backup-outrun-by-writes.md.
    ("for_backup", "off", Domain::Boolean),
    ("search_path", "public", Domain::Any),
    ("seed_views", "on", Domain::Boolean),
    ("share_indexes", "on", Domain::Boolean),
    // Ends a statement that takes too long; the gain was not measured. Off as in PostgreSQL; it would also drop a new
    // view whose backfill takes longer. Set it where a client must not wait without end, as for a view that trails.
    // journal/cancellation.md says how a statement is stopped.
    ("statement_timeout", "0", Domain::Duration),
    ("subscribe_retention", "10min", Domain::Duration),
    ("transaction_timeout", "10min", Domain::PinTime),
    // An admin gives it to a role, with `ALTER ROLE`, and a session only shows it. It keeps one team's views from making all others
    // late. Off because no number of cores suits every team. Set it where teams share a cluster. See journal/overload.md.
    (VIEW_CPU_LIMIT, "unlimited", Domain::Fixed),
    // What drivers and tools send or ask for. There are no functions, locks, policies or compiler for some of them to concern.
    ("application_name", "", Domain::Any),
    ("atomic_blocks", "on", Domain::Only(&["on", "true"])),
    ("bytea_output", "hex", Domain::Only(&["hex"])),
    ("check_function_bodies", "on", Domain::Boolean),
    ("client_encoding", "UTF8", Domain::Only(ENCODINGS)),
    ("DateStyle", "ISO, MDY", Domain::Only(&["iso", "iso, mdy", "iso,mdy"])),
    ("extra_float_digits", "1", Domain::FloatDigits),
    // Ends a session that is left idle in a block, which frees what the block holds; the gain was not measured. Off as
    // in PostgreSQL. Set it for clients that may forget a block. See journal/bugs/settings-ignored.md.
    ("idle_in_transaction_session_timeout", "0", Domain::Duration),
    ("integer_datetimes", "on", Domain::Fixed),
    ("IntervalStyle", "postgres", Domain::Only(&["postgres"])),
    ("is_superuser", "on", Domain::Fixed),
    // `jit` and `lock_timeout` are off, and gain nothing when on, as there is no compiler and no lock to wait for. They
    // are accepted for tools that set them, and there is no other reason to. See journal/bugs/settings-ignored.md.
    ("jit", "off", Domain::Boolean),
    ("lc_collate", "C", Domain::Fixed),
    ("lc_ctype", "C.utf8", Domain::Fixed),
    ("lock_timeout", "0", Domain::Duration),
    ("max_identifier_length", "63", Domain::Fixed),
    ("max_index_keys", "32", Domain::Fixed),
    ("default_table_access_method", "heap", Domain::Only(&["heap"])),
    ("default_tablespace", "", Domain::Only(&[""])),
    ("xmloption", "content", Domain::Only(&["content"])),
    ("password_encryption", "scram-sha-256", Domain::Only(&["scram-sha-256"])),
    ("role", "none", Domain::Any),
    ("row_security", "on", Domain::Boolean),
    ("server_encoding", "UTF8", Domain::Fixed),
    ("server_version", "15.0", Domain::Fixed),
    ("server_version_num", "150000", Domain::Fixed),
    ("session_authorization", "seamline", Domain::Only(&[])),
    ("standard_conforming_strings", "on", Domain::Only(&["on", "true"])),
    ("synchronize_seqscans", "on", Domain::Boolean),
    ("synchronous_commit", "on", Domain::OneOf(COMMIT_LEVELS)),
    ("TimeZone", "UTC", Domain::Zone),
];

/// The settings whose values a client is told, at the start and whenever they change.
const REPORTED: &[&str] = &[
    "application_name",
    "client_encoding",
    "DateStyle",
    "default_transaction_read_only",
    "integer_datetimes",
    "IntervalStyle",
    "is_superuser",
    "server_encoding",
    "server_version",
    "session_authorization",
    "standard_conforming_strings",
    "TimeZone",
];

/// One session's settings. Names are compared without regard to case.
#[derive(Clone, Default)]
pub struct Settings {
    /// What the client asked for as it connected, to which `RESET` returns.
    initial: BTreeMap<String, String>,
    session: BTreeMap<String, String>,
    /// Those of `SET LOCAL`.
    local: BTreeMap<String, String>,
}

impl Settings {
    /// The settings that a connection of this `user` starts with.
    pub fn initial<'a>(user: &str, asked: impl IntoIterator<Item = (&'a str, &'a str)>) -> Result<Self> {
        let mut initial = BTreeMap::from([("session_authorization".into(), user.into())]);

        for (name, value) in asked {
            initial.insert(name.to_lowercase(), canonical(name, value)?);
        }
        Ok(Self { initial, ..Self::default() })
    }

    /// Starts from what `ALTER ROLE ... SET` has recorded for a user, or else for all, where the client has asked for nothing.
    pub fn adopt(&mut self, catalog: &Catalog, login: &Login) {
        let Ok(user) = login.principal(catalog) else { return };
        for (name, value) in
            [&user, &Principal::Public].into_iter().filter_map(|it| catalog.settings().get(it)).flatten()
        {
            if let Ok(value) = if name == VIEW_CPU_LIMIT { Ok(value.clone()) } else { canonical(name, value) } {
                self.initial.entry(name.clone()).or_insert(value);
            }
        }
        if !Rights::of(catalog, user).is_admin() {
            self.initial.insert("is_superuser".into(), "off".into());
        }
    }

    /// Sets a value, or with none, resets it.
    pub fn set(&mut self, name: &str, value: Option<&str>, local: bool) -> Result<()> {
        let name = name.to_lowercase();
        let value = match (value, known(&name)) {
            (None, Some((_, Domain::Only(_)))) => self.default_of(&name).expect("a known setting").into(),
            (Some("local"), Some((_, Domain::Zone))) => self.default_of(&name).expect("a known setting").into(),
            _ => canonical(&name, value.or(self.default_of(&name)).unwrap_or_default())?,
        };
        self.local.remove(&name);
        if local { &mut self.local } else { &mut self.session }.insert(name, value);
        Ok(())
    }

    /// As in PostgreSQL, that leaves the role.
    pub fn reset_all(&mut self) {
        self.session.retain(|name, _| name == "role");
        self.local.retain(|name, _| name == "role");
    }

    pub fn has_local(&self) -> bool {
        !self.local.is_empty()
    }

    pub fn end_transaction(&mut self) {
        self.local.clear();
    }

    pub fn get(&self, name: &str) -> Result<&str> {
        let name = if name.contains(char::is_uppercase) { &name.to_lowercase() } else { name };
        let set = self.local.get(name).or(self.session.get(name));
        set.map(String::as_str).or(self.default_of(name)).ok_or_else(|| unrecognized(name))
    }

    fn default_of(&self, name: &str) -> Option<&str> {
        self.initial.get(name).map(String::as_str).or(known(name).map(|(default, _)| default))
    }

    fn value(&self, name: &str) -> &str {
        self.get(name).expect("a known setting")
    }

    pub fn all(&self) -> impl Iterator<Item = (&'static str, &str)> {
        KNOWN.iter().map(|&(name, ..)| (name, self.value(name)))
    }

    pub fn reported(&self) -> impl Iterator<Item = (&'static str, &str)> {
        REPORTED.iter().map(|&name| (name, self.value(name)))
    }

    /// The name that was given to `SET ROLE`, if any.
    pub fn role(&self) -> Option<&str> {
        let set = [&self.local, &self.session, &self.initial].into_iter().find_map(|values| values.get("role"));
        set.map(String::as_str).filter(|&role| role != "none")
    }

    /// Whether they are those of a script of `pg_dump`.
    pub fn is_restoring(&self) -> bool {
        seamline_sql::is_restoring(|name| self.get(name).ok().map(String::from))
    }

    pub fn application_name(&self) -> &str {
        self.value("application_name")
    }

    pub fn zone(&self) -> Zone {
        Zone::of_session(self.value("timezone")).expect("checked as it was set")
    }

    pub fn allow_stale_reads(&self) -> bool {
        self.value("allow_stale_reads") == "on"
    }

    pub fn seed_views(&self) -> bool {
        self.value("seed_views") == "on"
    }

    pub fn share_indexes(&self) -> bool {
        self.value("share_indexes") == "on"
    }

    /// Whether a new view's joins are broadcast wherever they can be, whatever the sizes of their inputs.
    pub fn always_broadcasts(&self) -> bool {
        self.value("broadcast_joins") == "always"
    }

    pub fn background_ddl(&self) -> bool {
        self.value("background_ddl") == "on"
    }

    pub fn backfill_rate_limit(&self) -> Option<u64> {
        self.value("backfill_rate_limit").parse().ok()
    }

    pub fn backfill_placement(&self) -> Placement {
        if self.value("backfill_placement") == "other" { Placement::Other } else { Placement::Owner }
    }

    pub fn wants_notices(&self) -> bool {
        !matches!(self.value("client_min_messages"), "warning" | "error")
    }

    pub fn wants_warnings(&self) -> bool {
        self.value("client_min_messages") != "error"
    }

    pub fn default_read_only(&self) -> bool {
        self.value("default_transaction_read_only") == "on"
    }

    pub fn default_isolation(&self) -> &'static str {
        let level = self.value("default_transaction_isolation");
        TransactionMode::ISOLATION_LEVELS.iter().find(|it| **it == level).expect("checked as it was set")
    }

    pub fn idle_in_transaction_timeout(&self) -> Option<Duration> {
        duration(self.value("idle_in_transaction_session_timeout")).filter(|timeout| !timeout.is_zero())
    }

    pub fn statement_timeout(&self) -> Option<Duration> {
        duration(self.value("statement_timeout")).filter(|timeout| !timeout.is_zero())
    }

    pub fn subscribe_retention(&self) -> Duration {
        duration(self.value("subscribe_retention")).expect("checked as it was set")
    }

    /// For how long a block is to keep its epoch, if it is a backup's.
    pub fn backup_timeout(&self) -> Option<Duration> {
        (self.value("for_backup") == "on").then_some(BACKUP_PIN)
    }

    pub fn transaction_timeout(&self) -> Option<Duration> {
        duration(self.value("transaction_timeout")).filter(|timeout| !timeout.is_zero())
    }
}

fn known(name: &str) -> Option<(&'static str, Domain)> {
    KNOWN.iter().find(|(known, ..)| known.eq_ignore_ascii_case(name)).map(|&(_, default, domain)| (default, domain))
}

pub fn on_or_off(on: bool) -> &'static str {
    if on { "on" } else { "off" }
}

fn unrecognized(name: &str) -> seamline_core::Error {
    SqlState::UNDEFINED_OBJECT.error(format!("unrecognized configuration parameter \"{name}\""))
}

fn canonical(name: &str, value: &str) -> Result<String> {
    // As in PostgreSQL, a name with a dot is the application's own.
    let own = name.contains('.').then_some(("", Domain::Any));
    let refused = |message: String| Err(SqlState::NOT_SUPPORTED.error(message));
    let Some((default, domain)) = known(name).or(own) else {
        let is_lacking = LACKING.split_whitespace().any(|start| name.to_lowercase().starts_with(start));
        return if is_lacking {
            refused(format!("the setting \"{name}\" is not supported"))
        } else {
            Err(unrecognized(name))
        };
    };
    let invalid = |wanted: &str| {
        SqlState::INVALID_ARGUMENT.error(format!("invalid value for parameter \"{name}\": \"{value}\"; give {wanted}"))
    };
    let mut word = value.trim().to_lowercase();
    if name.eq_ignore_ascii_case("client_encoding") {
        // Drivers spell it with quotes, dashes or underscores, which PostgreSQL skips.
        word.retain(char::is_alphanumeric);
    }
    match domain {
        Domain::Boolean => match &*word {
            "on" | "true" | "t" | "yes" | "y" | "1" => Ok("on".into()),
            "off" | "false" | "f" | "no" | "n" | "0" => Ok("off".into()),
            _ => Err(invalid("on or off")),
        },
        Domain::PinTime if duration(&word).is_some_and(|time| time > MAX_PIN) => {
            refused(format!("\"{name}\" can be at most \"{default}\""))
        }
        Domain::Duration | Domain::PinTime => {
            duration(&word).map(print_duration).ok_or_else(|| invalid("a time, such as '30s'"))
        }
        Domain::Rate if word == default => Ok(word),
        Domain::Rate => word.parse().map(|n: u64| n.to_string()).map_err(|_| invalid("rows a second, or DEFAULT")),
        Domain::OneOf(words) if words.contains(&&*word) => Ok(word),
        Domain::OneOf(words) => Err(invalid(&format!("one of {}", words.join(", ")))),
        Domain::Only(spellings) if spellings.contains(&&*word) => Ok(default.into()),
        Domain::Only([]) => refused(format!("changing \"{name}\" is not supported")),
        Domain::Only(_) => refused(format!("\"{name}\" can only be \"{default}\"")),
        Domain::Zone if UTC_NAMES.contains(&&*word) => Ok(default.into()),
        Domain::Zone => Zone::canonical_name(value),
        Domain::FloatDigits => match word.parse::<i32>() {
            Ok(digits @ 1..=3) => Ok(digits.to_string()),
            Ok(-15..=0) => refused(format!("\"{name}\" must be 1 or more, as floats are always printed exactly")),
            _ => Err(invalid("1, 2 or 3")),
        },
        Domain::Any if value.len() <= 1024 => Ok(value.into()),
        Domain::Any => Err(invalid("at most 1024 bytes")),
        Domain::Fixed => Err(CANT_CHANGE.error(format!("parameter \"{name}\" cannot be changed"))),
    }
}

const MILLISECONDS_IN: [(&str, u32); 5] =
    [("d", 86_400_000), ("h", 3_600_000), ("min", 60_000), ("s", 1000), ("ms", 1)];

/// A number with a unit, which is milliseconds if left out.
pub fn duration(text: &str) -> Option<Duration> {
    let (number, unit) = text.split_at(text.find(|c: char| c.is_ascii_alphabetic()).unwrap_or(text.len()));
    let scale = if unit.is_empty() { 1 } else { MILLISECONDS_IN.iter().find(|(name, _)| *name == unit)?.1 };
    let milliseconds = (number.trim().parse::<f64>().ok()? * f64::from(scale)).round();
    (0.0..=f64::from(i32::MAX)).contains(&milliseconds).then(|| Duration::from_millis(milliseconds as u64))
}

fn print_duration(duration: Duration) -> String {
    let milliseconds = duration.as_millis() as u32;
    match MILLISECONDS_IN.iter().find(|(_, scale)| milliseconds > 0 && milliseconds.is_multiple_of(*scale)) {
        Some((unit, scale)) => format!("{}{unit}", milliseconds / scale),
        None => "0".into(),
    }
}
