//! A sink's connection, which takes nothing that the receiver does on trust.
//!
//! > A transaction commits only if the table has changed by just the rows that were sent.
//!
//! Triggers, types and other writers can each make it otherwise. So the rows that were written, and their number, are
//! compared with those that were meant. If they differ, an *audit* decides: it compares the checksum of the whole table with
//! the one in the record. Audits also find what has happened between transactions. One is made on every new connection, which
//! any change of the table's definition brings about, when the receiver's statistics show writes that weren't the sink's, and
//! otherwise as often as is cheap.

use std::mem::replace;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use futures::stream::BoxStream;
use seamline_core::Position;
use seamline_core::catalog::Relation;
use seamline_core::subscription::ChangeFeedEvent;
use seamline_core::{Catalog, Changes, Error, Result, SqlState};
use seamline_sql::Type;
use tokio::time::{Instant, sleep};

use super::layout::Layout;
use super::statements::{self, CascadeCheck, POSITIONS, Reinsertion, Statements};
use super::{Settings, claim};
use crate::job::DOWN;
use crate::postgres::TIMEOUT;
use crate::postgres::connection::{Connection, Purpose, is_transient, within};
use crate::postgres::path::on_trusted_path;
use crate::postgres::wire::violation;
use crate::sink::BLOCKED;

/// The pause after an audit, as a multiple of the time that it took.
const AUDIT_PAUSE: u32 = 20;
/// The bounds of the pause after a [`Refusal`]. Between them, it is reckoned like that after an audit.
const MIN_REFUSAL_PAUSE: Duration = Duration::from_secs(10);
const MAX_REFUSAL_PAUSE: Duration = Duration::from_secs(300);
/// How often a transaction that has all rows compares the table with them and writes it, at most. A chain of 15
/// updates may take a round for each, and so may another that waits for a deletion.
const MAX_ROUNDS: usize = 32;
/// How often a second connection asks whether the receiver is still at work on a statement.
const PROBE_EVERY: Duration = Duration::from_secs(5);

const TOO_MANY_CONNECTIONS: SqlState = SqlState::new("53300");
const UNTRANSLATABLE_CHARACTER: SqlState = SqlState::new("22P05");
/// A violation of a unique or an exclusion constraint.
const COLLISIONS: [SqlState; 2] = [SqlState::new("23505"), SqlState::new("23P01")];
/// A violation of a foreign key. Since PostgreSQL 18, `RESTRICT` has a code of its own.
const BROKEN_REFERENCES: [SqlState; 2] = [SqlState::new("23503"), SqlState::new("23001")];

/// What the receiver says that its table holds.
#[derive(Clone, Copy)]
pub struct Record {
    pub position: Position,
    checksum: i128,
}

/// A constraint's verdict on all rows, which no order of the changes avoids. It outlasts the connection, so that a sink doesn't
/// send them all with each retry.
pub struct Refusal {
    reason: Error,
    /// Until when only changes are tried.
    until: Instant,
}

/// Whether the receiver has refused a statement for good: no lock, connection or server was at fault. A trigger may raise any code.
fn is_verdict(error: &Error) -> bool {
    !is_transient(error)
}

/// Says why the sink is down.
type Report<'a> = &'a (dyn Fn(&Error) + Sync);

pub struct Receiver<'a> {
    link: Link<'a>,
    statements: Statements,
    /// The definition of the table for which the statements were made.
    definition: Vec<String>,
    /// The names of the table's foreign keys to itself.
    self_references: Vec<String>,
    /// The last since a commit.
    refusal: &'a mut Option<Refusal>,
    types: Vec<Type>,
    next_audit: Instant,
    /// What [`Statements::all_writes`] returns if nobody else has written since the last transaction began.
    expected_writes: Option<i128>,
    /// Whether the table has columns that the sink doesn't send, which others may write without harm.
    has_own_columns: bool,
    /// Whether it has, and others' writes were harmless at the last audit. Then more of them don't bring the next one forward,
    /// or else every epoch could cost a scan.
    are_others_harmless: bool,
    /// Whether changes have been found not to lead to the right rows, so that all must be sent.
    needs_all: bool,
    /// Whether the table is known to have no rows of another sink's. That holds for as long as the connection has the table's lock.
    has_no_rival: bool,
    has_committed: bool,
}

impl<'a> Receiver<'a> {
    pub async fn connect(
        settings: Settings,
        sink: &Relation,
        catalog: Arc<Catalog>,
        report: Report<'a>,
        refusal: &'a mut Option<Refusal>,
    ) -> Result<Self> {
        let (mut connection, table) = (Connection::open(&settings.database, Purpose::Sql).await?, &settings.table);
        let prepare = async {
            claim::check_trusted(&mut connection, &settings).await?;
            connection.query(&statements::succeed(&settings)).await?;
            claim::lock(&mut connection, table).await?;
            let definition = connection.column(&statements::definition(table)).await?;
            let layout = Layout::read(&mut connection, table, sink, &catalog).await?;
            let self_references = connection.column(&statements::self_references(table)).await?;
            connection.query(&layout.statements.set_up).await.map(|_| (layout, definition, self_references))
        };
        let (Layout { statements, has_own_columns }, definition, self_references) = within(TIMEOUT, prepare).await?;
        let (link, types) = (Link { connection, settings, report }, sink.columns.iter().map(Type::of).collect());
        Ok(Self {
            link,
            statements,
            definition,
            self_references,
            refusal,
            types,
            next_audit: Instant::now(),
            expected_writes: None,
            has_own_columns,
            are_others_harmless: false,
            needs_all: false,
            has_no_rival: false,
            has_committed: false,
        })
    }

    /// Starts a transaction, and locks the record. Returns that, unless it says nothing about the table's present rows.
    pub async fn begin(&mut self) -> Result<Option<Record>> {
        let rows = self.link.query(&statements::begin(&self.link.settings)).await?;
        let [record, definition] = &rows[..] else {
            return Err(SqlState::NOT_READY.error(format!(
                "its row in {POSITIONS} has been deleted, or another sink has taken over its table; create it anew"
            )));
        };
        self.check_definition(definition)?;
        if !self.has_no_rival {
            self.check_not_taken_over(record[1].parse().ok()).await?;
            self.has_no_rival = true;
        }
        let have_others_written = self.have_others_written().await?;
        let (Ok(position), Ok(checksum)) = (record[0].parse(), record[1].parse()) else { return Ok(None) };
        let is_due = Instant::now() >= self.next_audit || have_others_written && !self.are_others_harmless;
        if !self.needs_all && is_due {
            self.needs_all = self.audit().await? != checksum;
            self.are_others_harmless = self.has_own_columns && have_others_written && !self.needs_all;
            if self.needs_all {
                (self.link.report)(&self.mismatch());
            }
        }
        Ok((!self.needs_all).then_some(Record { position, checksum }))
    }

    /// Fails if the table's rows may be those of a sink whose records are in another schema. The sink's own have this `checksum`.
    async fn check_not_taken_over(&mut self, checksum: Option<i128>) -> Result<()> {
        const OF_NO_ROWS: i128 = 0;
        let rivals = self.link.query(&statements::rival_positions(&self.link.settings)).await?;
        let Some(rival) = rivals.concat().pop() else { return Ok(()) };
        match self.link.numbers(&self.statements.checksum).await? {
            [found] if found == OF_NO_ROWS || Some(found) == checksum => Ok(()),
            [found] => Err(claim::taken_over(&self.link.settings, &rival, found)),
        }
    }

    /// Fails unless the table is still as the statements take it to be.
    fn check_definition(&self, found: &[String]) -> Result<()> {
        let altered = || DOWN.error(format!("{} has been altered, and is checked again", self.link.settings.table));
        if found == self.definition { Ok(()) } else { Err(altered()) }
    }

    /// Whether the receiver has counted more writes to the table than the sink's own, since this was last asked.
    async fn have_others_written(&mut self) -> Result<bool> {
        let found = self.link.query(&self.statements.all_writes).await?.concat().pop().and_then(|it| it.parse().ok());
        Ok(replace(&mut self.expected_writes, found).is_some_and(|expected| found != Some(expected)))
    }

    /// Applies the `columns` of the changes that lead from a record, or else from nothing, `to` a position. Returns whether
    /// that is committed. If not, the reason has been reported, and the next transaction must have all rows.
    pub async fn apply(
        &mut self,
        from: Option<Record>,
        change_feed: BoxStream<'static, Result<ChangeFeedEvent>>,
        columns: &[usize],
        to: Position,
    ) -> Result<bool> {
        let began = Instant::now();
        let sent = match self.send(change_feed, columns).await {
            // The receiver's encoding lacks a character, which a later change may have removed.
            Err(error) if error.state == UNTRANSLATABLE_CHARACTER && from.is_some() => {
                // Reads to the end of the statement that has failed.
                within(TIMEOUT, self.link.connection.row()).await?;
                return self.start_over(&error).await;
            }
            sent => sent?,
        };
        let [change, rows] = if sent.has_rows { self.net().await? } else { [0, 0] };
        let checksum = from.map_or(0, |record| record.checksum) + change;
        self.link.query(&statements::record(&self.link.settings, to, checksum)).await?;

        if from.is_none() {
            if let Err(error) = self.write_all(checksum).await {
                let pause = (began.elapsed() * AUDIT_PAUSE).clamp(MIN_REFUSAL_PAUSE, MAX_REFUSAL_PAUSE);
                let is_violation = error.state.as_str().starts_with("23");
                *self.refusal = is_violation.then(|| Refusal { reason: error.clone(), until: Instant::now() + pause });
                return Err(error);
            }
        } else if rows > 0 {
            let may_reinsert =
                sent.has_deletions && self.statements.reinsertion.is_some() && self.self_references.is_empty();
            if may_reinsert {
                self.link.query("SAVEPOINT unwritten").await?;
            }
            match self.write(sent.has_deletions).await? {
                Err(_) if may_reinsert && self.reinsert(false, checksum).await? => {}
                Err(violation) => {
                    return match self.refusal.as_ref().filter(|it| Instant::now() < it.until) {
                        Some(refusal) => Err(refusal.reason.clone()),
                        None => self.start_over(&violation).await,
                    };
                }
                Ok(made) if made == [change, rows] || self.audit().await? == checksum => {}
                Ok(_) => return self.start_over(&self.mismatch()).await,
            }
        }
        if from.is_none() || sent.has_deletions {
            // Only a write keeps out a new foreign key, which may have come since the transaction began.
            let definition = self.link.query(&statements::definition(&self.link.settings.table)).await?;
            self.check_definition(&definition.concat())?;
        }
        if !self.has_committed {
            self.link.query(&statements::evict(&self.link.settings)).await?;
        }
        self.link.query("COMMIT").await?;
        (self.needs_all, self.has_committed, *self.refusal) = (false, true, None);
        Ok(true)
    }

    /// Given all rows, brings the table to them and their checksum.
    async fn write_all(&mut self, checksum: i128) -> Result<()> {
        self.link.query("SAVEPOINT unwritten").await?;
        let Err(obstacle) = self.write_in_rounds(checksum).await? else { return Ok(()) };
        if self.reinsert(true, checksum).await? { Ok(()) } else { Err(obstacle) }
    }

    /// Undoes the writes, and makes a [`Reinsertion`] instead, if that loses nothing. Returns whether that has led to the `checksum`.
    async fn reinsert(&mut self, has_all_rows: bool, checksum: i128) -> Result<bool> {
        let Some(Reinsertion { of_changes, of_all }) = self.statements.reinsertion.clone() else { return Ok(false) };
        // The lock keeps out new side effects, and others' updates, which would be undone or find no row. Readers go on.
        let table = &self.link.settings.table;
        let prepare =
            format!("ROLLBACK TO unwritten; LOCK {table} IN EXCLUSIVE MODE; {}", statements::side_effects(table));
        if !self.link.query(&prepare).await?.is_empty() {
            return Ok(false);
        }
        self.expected_writes = None;
        let write = match has_all_rows {
            false => of_changes,
            true if self.self_references.is_empty() => self.statements.make_way.clone() + &of_changes,
            true => of_all,
        };
        match self.link.query(&write).await {
            Err(error) if is_verdict(&error) => Ok(false),
            Err(error) => Err(error),
            Ok(_) => Ok(self.audit().await? == checksum),
        }
    }

    /// One round may not do: a deletion can cascade to rows that were right, and an update may need a unique value that another
    /// has yet to give up. The inner error says why no number of rounds will, as when such a cascade takes the receiver's own data along.
    async fn write_in_rounds(&mut self, checksum: i128) -> Result<Result<()>> {
        let (mut last_found, mut collision, mut cascade_check) = (None, None, None);
        for round in 0..MAX_ROUNDS {
            if round > 0 {
                self.link.query(statements::CLEAR_NET).await?;
                self.net().await?;
            }
            let Statements { make_way, writes, .. } = &self.statements;
            let [before, deletions, after] = self.link.numbers(&format!("{writes}; {make_way} {writes}")).await?;
            self.expected_writes = self.expected_writes.map(|count| count + after - before);
            if round == 0 && deletions > 0 {
                cascade_check = self.statements.cascade_check.clone();
            }
            if let Some(check) = &cascade_check
                && let Some(loss) = self.find_loss(check, round).await?
            {
                return Ok(Err(loss));
            }
            self.link.query("SAVEPOINT round").await?;
            collision = self.write(deletions > 0).await?.err();
            if collision.is_some() {
                let Some(singly) = &self.statements.apply_singly else { break };
                self.link.query(&format!("ROLLBACK TO round; {singly}")).await?;
                self.expected_writes = None;
            }
            let found = self.audit().await?;
            if found == checksum {
                return Ok(Ok(()));
            } else if last_found.replace(found) == Some(found) {
                break;
            }
        }
        let table = &self.link.settings.table;
        collision.map(Err).ok_or_else(|| {
            DOWN.error(format!(
                "{table} doesn't keep the rows that are sent: a trigger or a rule changes them, or another client does"
            ))
        })
    }

    /// The error for a row that is missing at the start of this `round`, and was there at the start of the first.
    async fn find_loss(&mut self, check: &CascadeCheck, round: usize) -> Result<Option<Error>> {
        let query = if round == 0 { &check.note_missing } else { &check.find_lost };
        let Some(row) = self.link.query(query).await?.concat().pop() else { return Ok(None) };
        Ok(Some(DOWN.error(format!(
            "a deletion from {} would take along the row {row}, which stays, and what the receiver has added to it: \
             make the foreign key that cascades ON DELETE NO ACTION, or change the trigger that does",
            self.link.settings.table
        ))))
    }

    /// Writes the changes to the table. Returns by how much that has changed its checksum, and how many rows were added or removed,
    /// if an update counts as both; or else the violation of a constraint that another order of the writes may avoid.
    async fn write(&mut self, has_deletions: bool) -> Result<Result<[i128; 2]>> {
        let Statements { insert, apply, apply_in_place, .. } = &self.statements;
        let in_place = apply_in_place.clone().filter(|_| has_deletions && !self.self_references.is_empty());
        let savepoint = if in_place.is_some() { "SAVEPOINT in_turn;" } else { "" };
        let violation = match self.try_write(savepoint, if has_deletions { apply } else { insert }.clone()).await? {
            Err(error) if has_deletions && self.may_depend_on_order(&error) => error,
            made => return made.map(Ok),
        };
        // A parent that is updated is never gone. But the receiver may not allow updates, so its verdict on them isn't the last.
        let Some(in_place) = in_place else { return Ok(Err(violation)) };
        self.expected_writes = None;
        Ok(self.try_write("ROLLBACK TO in_turn;", in_place).await?.or(Err(violation)))
    }

    /// Runs a statement that writes the changes, after the ones to go `first`. The inner error is the receiver's own.
    async fn try_write(&mut self, first: &str, write: String) -> Result<Result<[i128; 2]>> {
        let writes = &self.statements.writes;
        let deferred = on_trusted_path(&self.link.settings.table, "SET CONSTRAINTS ALL IMMEDIATE");
        match self.link.numbers(&format!("{first} {writes}; {write} {deferred} {writes}")).await {
            Ok([before, lost, gained, updates, after]) => {
                self.expected_writes = self.expected_writes.map(|count| count + after - before);
                Ok(Ok([gained - lost, after - before + updates]))
            }
            // Reads to the end of the statement that has failed.
            Err(error) if is_verdict(&error) => within(TIMEOUT, self.link.connection.row()).await.map(|_| Err(error)),
            Err(error) => Err(error),
        }
    }

    /// Whether an error may come from a state between the old rows and the new: an update has taken a unique value too early, or
    /// a row's parent in the same table is gone for the moment. In any language, the message has the constraint's name.
    fn may_depend_on_order(&self, error: &Error) -> bool {
        let is_self_reference = || self.self_references.iter().any(|name| error.message.contains(name));
        COLLISIONS.contains(&error.state) && self.statements.apply_singly.is_some()
            || BROKEN_REFERENCES.contains(&error.state) && is_self_reference()
    }

    /// Ends the transaction without a change, and reports why.
    pub async fn roll_back(&mut self, reason: &Error) -> Result<()> {
        (self.link.report)(reason);
        self.link.query("ROLLBACK").await.map(drop)
    }

    async fn start_over(&mut self, reason: &Error) -> Result<bool> {
        self.needs_all = true;
        self.roll_back(reason).await.map(|()| false)
    }

    fn mismatch(&self) -> Error {
        DOWN.error(format!("{} doesn't have the rows that were sent, so all are sent again", self.link.settings.table))
    }

    /// Copies changes into the temporary table.
    async fn send(
        &mut self,
        mut change_feed: BoxStream<'static, Result<ChangeFeedEvent>>,
        columns: &[usize],
    ) -> Result<Sent> {
        let (connection, mut sent) = (&mut self.link.connection, Sent::default());
        within(TIMEOUT, connection.ask(statements::COPY)).await?;
        while let Some(change_feed) = change_feed.try_next().await? {
            let ChangeFeedEvent::Changes(_, changes) = change_feed else { continue };
            sent.has_rows = true;
            sent.has_deletions |= changes.weights.iter().any(|&weight| weight < 0);
            within(TIMEOUT, connection.copy_data(&records(&changes.project(columns), &self.types))).await?;
        }
        within(TIMEOUT, connection.copy_done()).await.map(|()| sent)
    }

    /// Runs [`Statements::net`]. Fails if the receiver's types would change a value.
    async fn net(&mut self) -> Result<[i128; 2]> {
        let net = self.link.numbers(&self.statements.net).await?;
        let Some(misfit) = &self.statements.misfit else { return Ok(net) };
        let Some(misfit) = self.link.query(misfit).await?.pop() else { return Ok(net) };
        Err(SqlState::DATA_EXCEPTION.error(format!(
            "column \"{}\" of {} would store '{}' as '{}': give it a wider type, cast the value in a view, \
             or accept that by listing the column in ALTER SINK ... SET (allow_conversion = '...')",
            misfit[0], self.link.settings.table, misfit[1], misfit[2]
        )))
    }

    /// The checksum of the whole table.
    async fn audit(&mut self) -> Result<i128> {
        let began = Instant::now();
        let [found] = self.link.numbers(&self.statements.checksum).await?;
        self.next_audit = Instant::now() + began.elapsed() * AUDIT_PAUSE;
        Ok(found)
    }
}

#[derive(Default)]
struct Sent {
    has_rows: bool,
    has_deletions: bool,
}

/// A connection whose statements may take any time, for as long as the receiver is at work on them.
struct Link<'a> {
    connection: Connection,
    settings: Settings,
    report: Report<'a>,
}

impl Link<'_> {
    async fn query(&mut self, sql: &str) -> Result<Vec<Vec<String>>> {
        tokio::select! {
            biased;
            rows = self.connection.query(sql) => rows,
            error = watch(&self.settings, self.report) => Err(error),
        }
    }

    /// All values of all rows.
    async fn numbers<const N: usize>(&mut self, sql: &str) -> Result<[i128; N]> {
        let values = self.query(sql).await?.concat();
        let numbers = values.iter().map(|value| value.parse().ok()).collect::<Option<Vec<_>>>();
        numbers.and_then(|numbers| numbers.try_into().ok()).ok_or_else(violation)
    }
}

/// Returns once the receiver says that it is no longer at work on the statement that the sink waits for. Reports one that is slow.
async fn watch(settings: &Settings, report: Report<'_>) -> Error {
    let began = Instant::now();
    loop {
        sleep(PROBE_EVERY).await;
        let probe = async {
            Connection::open(&settings.database, Purpose::Sql).await?.column(&statements::activity(settings)).await
        };
        let doing = match within(TIMEOUT, probe).await.map(|mut waits| waits.pop()) {
            Ok(Some(wait)) if wait == "Lock" => BLOCKED,
            Ok(Some(_)) => "has been at work on one statement",
            Ok(None) => return DOWN.error("the receiver's answer has been lost"),
            Err(error) if error.state == TOO_MANY_CONNECTIONS => "hasn't answered",
            // The statement may be doing well, and a new connection would fare no better than this one.
            Err(error) => {
                report(&error);
                continue;
            }
        };
        if began.elapsed() >= TIMEOUT {
            report(&DOWN.error(format!("the receiver {doing} for more than {TIMEOUT:?}")));
        }
    }
}

/// Changes in the text format of `COPY`: each has its weight, and then its row as the literal of a composite value.
fn records(changes: &Changes, types: &[Type]) -> Vec<u8> {
    let (mut out, mut text) = (Vec::new(), String::new());
    for (row, weight) in changes.weights.iter().enumerate() {
        out.extend(format!("{weight}\t(").bytes());
        for (index, (values, ty)) in changes.columns.iter().zip(types).enumerate() {
            out.extend((index > 0).then_some(b','));
            if values.is_null(row) {
                continue;
            }
            text.clear();
            ty.print(values, row, &mut text);
            out.push(b'"');
            text.bytes().for_each(|byte| match byte {
                b'"' => out.extend(b"\"\""),
                // Escaped once for the literal, and once for `COPY`.
                b'\\' => out.extend(br"\\\\"),
                b'\t' => out.extend(b"\\t"),
                b'\n' => out.extend(b"\\n"),
                b'\r' => out.extend(b"\\r"),
                _ => out.push(byte),
            });
            out.push(b'"');
        }
        out.extend(b")\n");
    }
    out
}
