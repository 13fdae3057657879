//! One SQL client's state, and what each of its statements does. It knows no socket and no wire format.
//!
//! A statement is planned against one snapshot, and reads that one alone. A statement that changes something answers
//! only once the change is committed, or says that its outcome is unknown; unless its change is [`held`], and then
//! the `COMMIT` or the end of the request answers for it.

mod control;
mod copy_files;
mod create_source;
mod create_view;
mod cursors;
mod deepening;
mod effects;
mod export;
mod held;
mod interrupt;
mod isolation;
mod load;
mod lookups;
mod pin;
mod recount;
mod recovery;
mod rights;
mod rows;
mod settings;
mod subscribe;
mod temporary;
mod trailing;
mod transaction;
mod withheld;

use std::sync::{Arc, OnceLock};
use std::time::SystemTime;

use arrow::array::{ArrayRef, RecordBatch};
use seamline_connectors::Vault;
use seamline_core::binding::Binding;
use seamline_core::cancel::Cancel;
use seamline_core::cluster::{Cluster, Command, Snapshot};
use seamline_core::login::Login;
use seamline_core::memory::Account;
use seamline_core::write::{Ticket, Write};
use seamline_core::{Catalog, Error, RelationId, Result, SqlState};
use seamline_sql::{
    Claim, Context, Control, CopyIn, CopyStyle, Description, Evaluated, Explain, Field, Parsed, Serials, Statement,
    Type,
};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use self::cursors::Cursors;
pub use self::held::Batch;
use self::held::{Change, refusal};
pub use self::interrupt::Interrupt;
pub use self::load::part_bytes;
use self::lookups::PlanCache;
use self::pin::Pin;
pub use self::recount::{Place, Recounts};
pub use self::rights::Permit;
pub use self::rows::Rows;
pub use self::settings::Settings;
use self::temporary::TemporarySchema;
pub use self::temporary::{drop_temporary_schemas, sweep_temporary_schemas};
pub use self::transaction::Restart;
use self::transaction::{Transaction, unless_refused};
use crate::counters::COUNTERS;
use crate::files::Files;
use crate::gateway::Gateway;
use crate::guard::{compute, compute_nearby, joined, out_of_line};
use crate::progress::Progress;
use crate::registry::Registration;

const SUCCESS: SqlState = SqlState::new("00000");
pub const WARNING: SqlState = SqlState::new("01000");
const IN_FAILED_TRANSACTION: SqlState = SqlState::new("25P02");
const RESULT_TYPE_CHANGED: &str = "cached plan must not change result type";

/// How often a statement is planned again before its client is told of the conflict. Each time takes another `ALTER`.
pub const MAX_REPLANS: usize = 16;

/// The value of a statement's parameter, as an array of one row.
pub type Parameter = (Type, ArrayRef);

/// Where a session stands between `BEGIN` and `COMMIT`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Block {
    Outside,
    Open,
    /// A statement has failed, and only the end of the block is accepted.
    Failed,
}

/// What a statement came to.
pub enum Response {
    /// It is over, and this is its command tag.
    Done(String),
    Rows(Rows),
    /// The client is to send rows, for [`Session::write`].
    CopyIn(CopyIn),
    CopyOut(Rows, CopyStyle),
}

/// A statement that is ready to run.
struct Planned {
    statement: Statement,
    /// For the command that it comes to, if any.
    binding: Binding,
    /// The rows of a query, if lookups have found them already.
    rows: Option<RecordBatch>,
}

/// Something that the client should hear at once, though the statement goes on.
pub struct Notice {
    pub severity: &'static str,
    pub content: Error,
}

pub struct Session {
    cluster: Arc<dyn Cluster>,
    queries: Handle,
    progress: Arc<Progress>,
    serials: Arc<Serials>,
    vault: Vault,
    files: Arc<Files>,
    detaching_deadline: Arc<OnceLock<tokio::time::Instant>>,
    login: Login,
    pub registration: Registration,
    notices: mpsc::UnboundedSender<Notice>,
    pub recounts: Arc<Recounts>,
    settings: Arc<Settings>,
    /// Begun by the first statement that needs one.
    transaction: Option<Transaction>,
    /// Whether an earlier transaction of the present request has committed a change.
    has_committed_in_request: bool,
    cursors: Cursors,
    plans: PlanCache,
    /// See [`Self::take_permit`].
    permit: Option<Permit>,
    /// Whether the running statement's errors may come from rows that its user may not read.
    withholds_values: bool,
    /// That of the latest statement. It also stops the search for the row that has failed that statement.
    interrupt: Interrupt,
    temporary: TemporarySchema,
    /// A snapshot that is newer than all that the client has sent, and so serves until it sends more.
    recent: Option<Arc<dyn Snapshot>>,
    /// Whether the running statement is known to be the last before a `FLUSH` or the end of its request.
    is_last: bool,
}

impl Session {
    pub fn new(
        gateway: &Gateway,
        login: Login,
        settings: Settings,
        registration: Registration,
        notices: mpsc::UnboundedSender<Notice>,
    ) -> Self {
        let (cluster, queries) = (gateway.cluster.clone(), gateway.queries.clone());
        Self {
            temporary: TemporarySchema::new(cluster.clone(), registration.pid),
            cluster,
            queries,
            progress: gateway.progress.clone(),
            serials: gateway.serials.clone(),
            vault: gateway.vault.clone(),
            files: gateway.files.clone(),
            detaching_deadline: gateway.detaching_deadline.clone(),
            login,
            registration,
            notices,
            recounts: Arc::default(),
            settings: Arc::new(settings),
            transaction: None,
            has_committed_in_request: false,
            cursors: Cursors::default(),
            plans: PlanCache::default(),
            permit: None,
            withholds_values: false,
            interrupt: Interrupt::default(),
            recent: None,
            is_last: false,
        }
    }

    pub fn settings(&self) -> &Arc<Settings> {
        &self.settings
    }

    pub fn cursors(&self) -> &Cursors {
        &self.cursors
    }

    pub fn block(&self) -> Block {
        self.transaction.as_ref().map_or(Block::Outside, |transaction| transaction.block)
    }

    /// The date of a cursor or a portal that is opened now: how many savepoints the transaction has made.
    pub fn savepoints_made(&self) -> usize {
        self.transaction.as_ref().map_or(0, |transaction| transaction.savepoints_made)
    }

    /// The number of the innermost savepoint, or 0. Rolling back to it closes what is of that date or a later one.
    pub fn last_savepoint(&self) -> usize {
        self.transaction.as_ref().and_then(|it| it.savepoints.last()).map_or(0, |savepoint| savepoint.number)
    }

    /// The token that cancels a request that starts now.
    pub fn start_request(&self) -> CancellationToken {
        self.registration.start_request()
    }

    /// Updates its row of `pg_stat_activity`, for a `statement` that starts now or else for the end of a request.
    fn report_activity(&self, statement: Option<&Parsed>) {
        let state = match (statement, self.block()) {
            (Some(_), _) => "active",
            (None, Block::Outside) => "idle",
            (None, Block::Open) => "idle in transaction",
            (None, Block::Failed) => "idle in transaction (aborted)",
        };
        self.registration.update(|status| {
            state.clone_into(&mut status.state);
            self.settings.application_name().clone_into(&mut status.application);
            status.state_changed_at = SystemTime::now();
            status.transaction_started_at = self.transaction.as_ref().map(|transaction| transaction.started_at);
            if let Some(statement) = statement {
                statement.public_text().clone_into(&mut status.query);
                status.query_started_at = Some(status.state_changed_at);
            }
        });
    }

    /// Must be called before any wait for the client, to read or to write. There may be newer commits afterwards.
    pub fn await_client(&mut self) {
        self.recent = None;
    }

    /// The types of a statement's parameters and results.
    pub async fn describe(&mut self, parsed: &Parsed, given: Vec<Option<Type>>) -> Result<Description> {
        self.admit(parsed)?;
        if let Some(control) = parsed.control() {
            let fields = match control {
                Control::Show(name) => Some(control::fields_of_show(name)),
                Control::Fetch { cursor, .. } => Some(self.cursors.fields(cursor)?.to_vec()),
                _ => None,
            };
            return Ok(Description { parameters: given.iter().map(|ty| ty.unwrap_or(Type::Text)).collect(), fields });
        }
        loop {
            let (snapshot, parsed, given) = (self.snapshot().await?, parsed.clone(), given.clone());
            let catalog = self.transaction().held.catalog(snapshot.catalog()).await?;
            let catalog = self.transaction().held.with_sole_view(catalog);
            let is_short = parsed.is_short(&[]);
            let work = self.with_context(catalog, &*snapshot, move |context| parsed.describe(context, &given));
            let described = async { compute_nearby(is_short, work?).await }.await;
            if described.is_ok() || self.confirm_snapshot(&*snapshot).await? {
                return described;
            }
            self.move_on_from(snapshot).await;
        }
    }

    /// Runs a statement. One that fails because DDL overtook it has done nothing, and is planned again.
    /// If it `is_last` in its request and no change is held, it commits by itself, which is quicker and never conflicts.
    /// If its columns have been `described` to the client, it fails before it changes anything unless it still has those.
    pub async fn execute(
        &mut self,
        parsed: &Parsed,
        parameters: Vec<Parameter>,
        described: Option<&[Field]>,
        is_last: bool,
        interrupt: &Interrupt,
    ) -> Result<Response> {
        (self.is_last, self.permit, self.interrupt) = (is_last, None, interrupt.clone());
        self.admit(parsed)?;
        let found = interrupt.guard(std::pin::pin!(self.look_up_again(parsed, &parameters))).await?;
        match found {
            Some(rows) => check_fields(described, &rows.fields).map(|()| Response::Rows(rows)),
            None => out_of_line(|| self.plan_and_execute(parsed, parameters, described, interrupt)).await,
        }
    }

    async fn plan_and_execute(
        &mut self,
        parsed: &Parsed,
        parameters: Vec<Parameter>,
        described: Option<&[Field]>,
        interrupt: &Interrupt,
    ) -> Result<Response> {
        let mut replans = 0;
        loop {
            let may_retry = parsed.control().is_none() && self.transaction().held.is_blank();
            match self.execute_once(parsed, parameters.clone(), described, interrupt).await {
                Err(error) if may_retry && error.state == SqlState::CONFLICT && replans < MAX_REPLANS => {
                    (self.transaction().held, replans) = (Default::default(), replans + 1);
                }
                Err(error) if self.spill_for(&error, interrupt).await? => {}
                Err(error) if self.recopy_for(&error, interrupt).await? => {}
                Err(error) if self.stage_view_for(&error, interrupt).await? => {}
                Err(error) => self.commit_early(error, parsed.tag(), interrupt).await?,
                Ok(Response::Rows(rows)) => {
                    return check_fields(described, &rows.fields).map(|()| Response::Rows(rows));
                }
                outcome => return outcome,
            }
        }
    }

    async fn execute_once(
        &mut self,
        parsed: &Parsed,
        parameters: Vec<Parameter>,
        described: Option<&[Field]>,
        interrupt: &Interrupt,
    ) -> Result<Response> {
        let tag = parsed.tag();
        let follows_others = std::mem::replace(&mut self.transaction().has_statements, true);
        if let Some(control) = parsed.control() {
            // No rollback could undo it, so it must be a transaction by itself.
            if *control == Control::DiscardAll && (follows_others || !parsed.is_alone()) {
                return Err(SqlState::ACTIVE_TRANSACTION.error(format!("{tag} cannot run inside a transaction block")));
            }
            if let Control::Begin(_) = control {
                self.transaction().held.check_no_recopies()?;
            }
            self.recent = None;
            return self.control(control, tag, interrupt).await;
        }
        let is_short = parsed.is_short(&parameters);
        let (Planned { statement, binding, rows }, snapshot) = interrupt.guard(self.plan(parsed, parameters)).await?;
        let (is_held, is_in_block) = (self.holds_changes(), self.block() == Block::Open);
        // A pipeline of inserts shares one snapshot.
        if !is_held || !matches!(statement, Statement::Mutation(_) | Statement::Returning(_)) {
            self.recent = None;
        }
        match statement {
            Statement::Query(query) if let Some(rows) = rows => {
                return Rows::whole(query.fields().to_vec(), rows).map(Response::Rows);
            }
            // Moving to the threads of queries would take longer than starting it.
            Statement::Query(query) if is_short && query.only_copies() && query.effects().is_empty() => {
                let fields = query.fields().to_vec();
                let batches = interrupt.guard(query.run(self.cluster.clone(), snapshot)).await?;
                let expires = self.transaction().pin.as_ref().map(|pin| pin.expires);
                return Ok(Response::Rows(Rows::new(fields, batches, expires)));
            }
            Statement::Query(_) | Statement::Explain(_) | Statement::Subscribe(_) | Statement::Verify(_) => {
                return Ok(Response::Rows(self.read(statement, snapshot, interrupt).await?));
            }
            Statement::CopyOut(rows, style) => {
                return Ok(Response::CopyOut(self.read(*rows, snapshot, interrupt).await?, style));
            }
            Statement::Export(rows, path) => {
                let is_committed = !rows.relations().into_iter().any(|id| self.transaction().held.has_changed(id));
                let (epoch, rows) =
                    (is_committed.then(|| snapshot.epoch()), self.read(*rows, snapshot, interrupt).await?);
                self.transaction().exports += 1;
                let exporting = out_of_line(|| export::export(rows, epoch, &self.files.external, &path, interrupt));
                return Ok(Response::Done(counted(tag, exporting.await?)));
            }
            Statement::Declare { name, hold, rows } => {
                self.cursors.admit(&name, hold || self.block() == Block::Open || !parsed.is_alone())?;
                let rows = self.read(*rows, snapshot, interrupt).await?;
                self.cursors.declare(name, hold, self.savepoints_made(), rows.open_ended()?, self.permit.take());
            }
            Statement::Mutation(mutation) => {
                let computing = mutation.evaluate(self.cluster.clone(), snapshot, self.serials(), self.take_claim());
                let rows = match interrupt.guard(self.evaluate(computing)).await? {
                    (Evaluated::Whole(write), claim) => self.write(write, claim, interrupt).await?,
                    (Evaluated::Begun(first, rest), claim) => {
                        let load = interrupt.guard(Box::pin(self.stage_insertion(first, rest, claim))).await?;
                        Box::pin(self.finish_load(load, interrupt)).await?
                    }
                };
                return Ok(Response::Done(counted(tag, rows)));
            }
            Statement::Returning(returning) => {
                let fields = returning.fields.clone();
                check_fields(described, &fields)?;
                if is_held {
                    let (mutation, result) = returning.into_parts();
                    let computing =
                        mutation.into_write(self.cluster.clone(), snapshot, self.serials(), self.take_claim());
                    let write;
                    (write, self.transaction().held.claim) = interrupt.guard(self.evaluate(computing)).await?;
                    let written = interrupt.guard(self.hold(write, true)).await?;
                    let rows = interrupt.guard(compute(move || result(&written))).await?;
                    return Rows::of_write(fields, rows, false).map(Response::Rows);
                }
                let is_isolated = self.transaction().is_isolated();
                let computing = returning.into_write(self.cluster.clone(), snapshot, self.serials(), is_isolated);
                let (write, claim, rows) = interrupt.guard(self.evaluate(computing)).await?;
                let rows = Rows::of_write(fields, rows, true)?;
                return self.write(write, claim, interrupt).await.map(|_| Response::Rows(rows));
            }
            Statement::Nothing => {}
            Statement::CopyIn(copy) => return Ok(Response::CopyIn(copy)),
            Statement::CopyFiles(copy) => {
                return Ok(Response::Done(counted(tag, Box::pin(self.copy_files(copy, interrupt)).await?)));
            }
            Statement::CreateSource { .. } if is_in_block => {
                return Err(refusal("create a table with a connector"));
            }
            // It would take its destination from the original, and empty that.
            Statement::CreateSink(sink, _) if self.settings.is_restoring() => self.warn(WARNING.error(format!(
                "sink \"{}\" is not created by a dump's script: run its statement yourself, once its rows are there",
                sink.name
            ))),
            Statement::CreateSink(..) if is_in_block => return Err(refusal("create a sink")),
            Statement::CreateSink(mut relation, options) => {
                let catalog = snapshot.catalog().clone();
                drop(snapshot);
                interrupt.guard(self.cluster.await_admission()).await?;
                let dropped = self.transaction().held.dropped_sinks();
                let (vault, external) = (&self.vault, &self.files.external);
                let defining =
                    seamline_connectors::define_sink(&mut relation, options, &catalog, vault, external, &dropped);
                interrupt.guard(Box::pin(defining)).await?;
                self.run_or_hold(Command::Create { relation, if_not_exists: false }.bound(binding), interrupt).await?;
            }
            Statement::SetSinkPassword { commands, mut relation, password } => {
                drop(snapshot);
                let sink = relation.sink.as_mut().expect("bound as one");
                interrupt.guard(seamline_connectors::set_sink_password(sink, password, &self.vault)).await?;
                let ([drop_old, inherit], create) = (*commands, Command::Create { relation, if_not_exists: false });
                let command = Command::Together(vec![drop_old, create, inherit]);
                self.run_or_hold(command.bound(binding), interrupt).await?;
            }
            Statement::CreateTableAs(table, query) => {
                let (staging, rows, command) = self.stage_query(table, query, snapshot, interrupt).await?;
                if is_held {
                    self.recent = None;
                    self.transaction().held.staging.push(staging);
                    interrupt.guard(self.hold_change(Change::Command(command.bound(binding)))).await?;
                } else {
                    self.command(command.bound(binding), interrupt).await?;
                }
                return Ok(Response::Done(counted("SELECT", rows)));
            }
            Statement::AlterSource(..) if is_in_block => return Err(refusal("change the options of a source")),
            Statement::AlterSource(table, changes) => {
                let catalog = snapshot.catalog().clone();
                drop(snapshot);
                self.alter_source(table, changes, &catalog, binding, interrupt).await?;
            }
            Statement::RefreshTable(_) if is_in_block => return Err(refusal("refresh a table")),
            Statement::RefreshTable(table) => {
                let catalog = snapshot.catalog().clone();
                drop(snapshot);
                self.refresh_table(table, &catalog, binding, interrupt).await?;
            }
            // A string has committed what precedes a new view, but not what precedes an index.
            Statement::CreateView(command) if is_in_block || !self.transaction().held.is_blank() => {
                drop(snapshot);
                interrupt.guard(Box::pin(self.hold_view(command.bound(binding)))).await?;
            }
            // The leader would skip it, and its transaction could no longer be run again.
            Statement::Command(Command::Refresh(view))
                if !is_in_block
                    && !self.transaction().held.is_blank()
                    && snapshot.catalog().get(view).is_some_and(|it| it.is_ready()) => {}
            Statement::Command(Command::Refresh(view)) if !is_in_block => {
                let name = format!("materialized view \"{}\"", snapshot.catalog().get(view).expect("bound here").name);
                drop(snapshot);
                self.command(Command::Refresh(view).bound(binding), interrupt).await?;
                interrupt.guard(self.await_backfill(view, &name)).await.map_err(unless_refused)?;
            }
            Statement::Command(command)
                if (!is_held || self.is_last && !is_in_block && self.transaction().held.is_empty())
                    && let Some(table) = seamline_connectors::needs_copy(&command, snapshot.catalog()) =>
            {
                let catalog = snapshot.catalog().clone();
                drop(snapshot);
                self.add_followed_columns(table, command, &catalog, binding, interrupt).await?;
            }
            Statement::Command(command) if is_held && !self.runs_at_once(&command) => {
                interrupt.guard(self.hold_change(Change::Command(command.bound(binding)))).await?;
            }
            Statement::Command(command) => {
                drop(snapshot);
                self.command(command.bound(binding), interrupt).await?;
            }
            Statement::CreateSource { relation, options, if_not_exists } => {
                let catalog = snapshot.catalog().clone();
                drop(snapshot);
                self.create_source(relation, options, if_not_exists, &catalog, binding, interrupt).await?;
            }
            Statement::CreateView(command) => {
                drop(snapshot);
                self.create_view(command.bound(binding), interrupt).await?;
            }
        }
        Ok(Response::Done(tag.into()))
    }

    async fn run_or_hold(&mut self, command: Command, interrupt: &Interrupt) -> Result<()> {
        match self.holds_changes() {
            true => interrupt.guard(self.hold_change(Change::Command(command))).await,
            false => self.command(command, interrupt).await.map(drop),
        }
    }

    /// Starts a statement that returns rows.
    async fn read(&mut self, statement: Statement, snapshot: Arc<dyn Snapshot>, interrupt: &Interrupt) -> Result<Rows> {
        let query = match statement {
            Statement::Query(query) => query,
            Statement::Explain(mut explain) => {
                if let Explain::View(view, _) = &mut explain {
                    self.apply_settings(view);
                }
                interrupt.guard(self.evaluate(explain.into_query(self.cluster.clone(), snapshot.clone()))).await?
            }
            Statement::Subscribe(subscription) => return interrupt.guard(self.subscribe(subscription, snapshot)).await,
            Statement::Verify(verification) => {
                let fields = verification.fields().to_vec();
                let censor = interrupt.guard(async { Ok(Box::new(self.censor().await)) }).await?;
                let verifying = verification.run(self.cluster.clone(), snapshot, censor);
                let (verdict, batches) = interrupt.guard(self.evaluate(verifying)).await?;
                self.notice(verdict);
                return Ok(Rows::new(fields, batches, None));
            }
            _ => unreachable!("nothing else returns rows"),
        };
        let (fields, effects) = (query.fields().to_vec(), query.effects().to_vec());
        let mut batches = interrupt.guard(self.evaluate(query.run(self.cluster.clone(), snapshot))).await?;
        if !effects.is_empty() {
            batches = interrupt.guard(self.run_effects(batches, &effects)).await?;
        }
        let expires = self.transaction().pin.as_ref().map(|pin| pin.expires);
        Ok(Rows::new(fields, batches, expires))
    }

    /// The claim on memory under which a statement is to gather its rows. [`Self::write`] takes it back.
    pub fn take_claim(&mut self) -> Claim {
        self.held_claim().map(std::mem::take).unwrap_or_default()
    }

    /// Takes back a statement's claim, if its rows have been staged instead.
    pub fn return_claim(&mut self, claim: Claim) {
        if let Some(held) = self.held_claim() {
            *held = claim;
        }
    }

    /// The claim of the changes that are held, if any are.
    pub fn held_claim(&mut self) -> Option<&mut Claim> {
        self.transaction.as_mut().filter(|it| !it.held.is_empty()).map(|it| &mut it.held.claim)
    }

    /// Applies or holds a statement's write, and returns how many rows it wrote.
    pub async fn write(&mut self, write: Write, claim: Claim, interrupt: &Interrupt) -> Result<u64> {
        if !self.holds_changes() {
            return match write {
                Write::Put(put) if put.rows.num_rows() > load::MAX_PART_ROWS => self.load_put(put, interrupt).await,
                write => self.apply_write(write, interrupt).await,
            };
        }
        self.transaction().held.claim = claim;
        self.hold_in_parts(write, interrupt).await
    }

    async fn apply_write(&mut self, mut write: Write, interrupt: &Interrupt) -> Result<u64> {
        // Of the transactions that compete for a row in one epoch, the one that has lost most often goes first.
        if let Write::Transaction(transaction) = &mut write {
            transaction.postponements = self.transaction().restarts;
            transaction.reserve_for = self.transaction().time_for_restart();
        }
        let pid = self.registration.pid;
        write.set_ticket(self.transaction().first_epoch.map(|epoch| Ticket(epoch, pid)));
        let (cluster, write) = (self.cluster.clone(), write.bound(self.binding_to([])));
        let command = if let Write::Transaction(transaction) = &write { transaction.command.as_deref() } else { None };
        let creates_temporary = command.is_some_and(|command| self.temporary.is_created_by(command));
        let written = self.apply(async move { cluster.write(write).await }, creates_temporary, interrupt).await;
        self.transaction().has_lost_vote = written.is_err();
        written
    }

    /// How the transaction stands, unless it holds changes.
    pub fn restart_point(&mut self) -> Option<Restart> {
        let settings = self.settings.clone();
        self.transaction().restart_point(settings)
    }

    /// Takes the transaction back to `start` if another attempt may mend its `error`, and says whether it has.
    pub fn restart(&mut self, error: &Error, start: &mut Restart) -> bool {
        if error.state != SqlState::CONFLICT {
            return false;
        }
        self.recent = None;
        self.transaction().restart(start).map(|settings| self.settings = settings).is_some()
    }

    /// Takes back that the running statement is the last of its request.
    pub fn note_request_goes_on(&mut self) {
        self.is_last = false;
    }

    /// Ends a request, after [`Self::commit_request`] or [`Self::fail`].
    pub fn end_request(&mut self) {
        self.cursors.end_request();
        (self.permit, self.withholds_values) = (None, false);
        self.registration.note_change(false);
        if self.block() == Block::Outside {
            self.commit();
        }
        self.has_committed_in_request = false;
        self.report_activity(None);
    }

    /// The routine that PostgreSQL would name in an error, where drivers go by that. This one has them prepare their statements
    /// anew and send the whole request again, so it is left out if some of that may remain in effect.
    pub fn routine_of(&self, error: &Error) -> Option<&'static str> {
        let has_applied = self.transaction.as_ref().is_some_and(|transaction| transaction.applied > 0);
        (error.message == RESULT_TYPE_CHANGED && !has_applied).then_some("RevalidateCachedQuery")
    }

    /// Takes note of an error. Returns a warning if the client may wrongly think that it undid earlier statements.
    ///
    /// Clients answer a conflict or an outage by sending all statements again. So either gets another code if some are committed.
    pub fn fail(&mut self, error: &mut Error) -> Option<String> {
        let is_half_done = self.has_committed_in_request || self.transaction.as_ref().is_some_and(|it| it.applied > 0);
        if is_half_done && [SqlState::CONFLICT, SqlState::UNAVAILABLE].contains(&error.state) {
            error.state = SqlState::PARTLY_COMMITTED;
        }
        COUNTERS.errors.get_or_create(&[("sqlstate", error.state.as_str().into())]).inc();
        self.cursors.fail();
        if self.block() == Block::Outside {
            return self.roll_back();
        }
        let transaction = self.transaction();
        transaction.block = Block::Failed;
        if transaction.savepoints.is_empty() {
            (transaction.pin, transaction.held) = Default::default();
        }
        None
    }

    /// Whether the change of the statement that is running is held, until `COMMIT` or the end of the request.
    fn holds_changes(&self) -> bool {
        let (transaction, is_alone) = (self.transaction.as_ref(), self.is_last && self.block() != Block::Open);
        transaction.is_some_and(|it| !it.held.is_blank()) || !is_alone
    }

    /// Whether a command is carried out even while changes are held.
    fn runs_at_once(&self, command: &Command) -> bool {
        matches!(command, Command::Flush | Command::HoldCommits(_))
            || matches!(command, Command::AdoptSources) && self.block() == Block::Outside
    }

    fn commit(&mut self) {
        self.has_committed_in_request |= self.transaction.take().is_some_and(|it| it.applied > 0);
        self.cursors.commit();
        if self.settings.has_local() {
            self.settings_mut().end_transaction();
        }
    }

    /// Ends the transaction, and says what of it can't be undone.
    fn roll_back(&mut self) -> Option<String> {
        self.cursors.roll_back();
        let transaction = self.transaction.take()?;
        self.settings = transaction.settings_before.clone();
        transaction.not_undone()
    }

    fn transaction(&mut self) -> &mut Transaction {
        self.transaction.get_or_insert_with(|| Transaction::implicit(&self.settings))
    }

    fn settings_mut(&mut self) -> &mut Settings {
        Arc::make_mut(&mut self.settings)
    }

    /// Fails in a block that has had an error, and has yet to be rolled back.
    pub fn check_not_failed(&self) -> Result<()> {
        let message = "current transaction is aborted, commands ignored until end of transaction block";
        if self.block() == Block::Failed { Err(IN_FAILED_TRANSACTION.error(message)) } else { Ok(()) }
    }

    fn admit(&mut self, parsed: &Parsed) -> Result<()> {
        self.withholds_values = false;
        let ends_block = matches!(parsed.control(), Some(Control::Commit | Control::Rollback | Control::RollbackTo(_)));
        if !ends_block {
            self.check_not_failed()?;
        }
        // A session that keeps too much can still let go of it.
        if !ends_block
            && !matches!(parsed.control(), Some(Control::Close(_) | Control::Deallocate(_) | Control::DiscardAll))
        {
            Account::current().check_kept()?;
        }
        self.report_activity(Some(parsed));
        Ok(())
    }

    /// The snapshot for a statement. It is confirmed once the statement is planned, and known to need that.
    async fn snapshot(&mut self) -> Result<Arc<dyn Snapshot>> {
        if let Some(pin) = &self.transaction().pin {
            return pin.snapshot();
        }
        let snapshot = match self.recent.take() {
            Some(recent) => recent,
            None => self.cluster.unconfirmed_snapshot().await?,
        };
        self.temporary.check(snapshot.catalog())?;
        if self.transaction().reads_one_epoch() {
            let lifetime = self.settings.backup_timeout().filter(|_| self.may_back_up(snapshot.catalog()));
            self.transaction().pin = Some(Pin::new(snapshot.clone(), lifetime.or(self.settings.transaction_timeout())));
        } else {
            self.recent = Some(snapshot.clone());
        }
        Ok(snapshot)
    }

    /// Whether a statement may answer from its `snapshot`. If not, it must take another, and fails if the transaction can't.
    async fn confirm_snapshot(&mut self, snapshot: &dyn Snapshot) -> Result<bool> {
        let is_vouched_for = self.cluster.vouches_for(snapshot).await?;
        let Some(pin) = &mut self.transaction().pin else { return Ok(is_vouched_for) };
        pin.is_confirmed |= is_vouched_for;
        if pin.is_used && !pin.is_confirmed {
            let reason = "the cluster has recovered since this transaction took its snapshot: begin it again";
            return Err(SqlState::UNAVAILABLE.error(reason));
        }
        Ok(pin.is_confirmed)
    }

    async fn plan(&mut self, parsed: &Parsed, parameters: Vec<Parameter>) -> Result<(Planned, Arc<dyn Snapshot>)> {
        COUNTERS.statements.inc();
        let ((mut planned, snapshot), tag) = (self.plan_readable(parsed, parameters).await?, parsed.tag());
        self.transaction().pin.iter_mut().for_each(|pin| pin.is_used = true);
        if !planned.statement.only_reads() {
            self.transaction().allow_write(tag)?;
            if let Statement::CreateTableAs(relation, _) | Statement::Command(Command::Create { relation, .. }) =
                &mut planned.statement
            {
                self.temporary.note_creation(relation);
            }
        }
        Ok((planned, snapshot))
    }

    /// Does `work` with the names of `catalog`, and the epoch and time of `snapshot`.
    async fn in_context<T: Send + 'static>(
        &mut self,
        catalog: Arc<Catalog>,
        snapshot: &dyn Snapshot,
        work: impl Fn(&Context) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        compute(self.with_context(catalog, snapshot, work)?).await
    }

    /// The same work, ready to be done on any thread.
    fn with_context<T, F: Fn(&Context) -> Result<T>>(
        &mut self,
        catalog: Arc<Catalog>,
        snapshot: &dyn Snapshot,
        work: F,
    ) -> Result<impl Fn() -> Result<T> + use<T, F>> {
        let (actor, pid) = (self.actor(), self.registration.pid);
        actor.rights(&catalog)?;
        let (epoch, epoch_time) = (snapshot.epoch(), snapshot.time());
        let (settings, now) = (self.settings.clone(), self.transaction().now(snapshot));
        let mode = self.transaction().settings();
        let setting =
            move |name: &str| mode.get(&*name.to_lowercase()).copied().or(settings.get(name).ok()).map(String::from);
        Ok(move || work(&Context { catalog: &catalog, epoch, epoch_time, now, setting: &setting, actor: &actor, pid }))
    }

    /// Starts a query where it, and the tasks that it spawns, can't hold up any socket.
    async fn evaluate<T: Send + 'static>(&self, query: impl Future<Output = Result<T>> + Send + 'static) -> Result<T> {
        let (cancel, _guard) = Cancel::on_drop();
        joined(AbortOnDropHandle::new(self.queries.spawn(Account::current().run(cancel.run(query)))).await)?
    }

    /// Has a command carried out, and returns the relations that it created or dropped.
    async fn command(&mut self, command: Command, interrupt: &Interrupt) -> Result<Vec<RelationId>> {
        let outcome = if let Command::Flush = command {
            self.transaction().unpin_string();
            interrupt.guard(self.cluster.command(command)).await?
        } else {
            let (cluster, command) = (self.cluster.clone(), self.with_rights(command));
            let creates_temporary = self.temporary.is_created_by(&command);
            self.apply(async move { cluster.command(command).await }, creates_temporary, interrupt).await?
        };
        outcome.notices.into_iter().for_each(|notice| self.notice(notice));
        Ok(outcome.relations)
    }

    /// A command as its client's, whose rights the leader then checks.
    fn with_rights(&self, command: Command) -> Command {
        command.bound(self.binding_to([]))
    }

    /// Makes a change. Once sent it can't be called back, so an interrupt leaves its outcome unknown.
    async fn apply<T>(
        &mut self,
        change: impl Future<Output = Result<T>>,
        creates_temporary: bool,
        interrupt: &Interrupt,
    ) -> Result<T> {
        // The commit of a transaction's held changes has taken its reads along, and so passes.
        self.allow_own_commit("run a statement that takes effect at once")?;
        self.recent = None;
        self.transaction().unpin_string();
        // Until then, an interrupt is in time.
        interrupt.guard(async { Ok(()) }).await?;
        self.registration.note_change(true);
        // An interrupt drops the change. What was submitted stands, but nothing is submitted after the client has been
        // answered, so a `FLUSH` then settles the outcome.
        let result = tokio::select! {
            biased;
            result = change => result,
            cause = interrupt.raised() => {
                let message = format!("{} while waiting for its commit; it may still take effect", cause.message);
                Err(SqlState::OUTCOME_UNKNOWN.error(message))
            }
        };
        if creates_temporary && result.is_ok() {
            self.temporary.note_commit();
        }
        let in_block = self.block() == Block::Open;
        // Outside a block, the error itself says that the outcome is unknown; inside, the rollback must too.
        if result.as_ref().err().is_none_or(|error| in_block && error.state == SqlState::OUTCOME_UNKNOWN) {
            if in_block && self.transaction().applied == 0 {
                self.warn(WARNING.error("this statement has taken effect at once, and ROLLBACK will not undo it"));
            }
            self.transaction().applied += 1;
        }
        result
    }

    pub(crate) fn notice(&self, message: String) {
        if self.settings.wants_notices() {
            self.recounts.set_end(None);
            let _ = self.notices.send(Notice { severity: "NOTICE", content: SUCCESS.error(message) });
        }
    }

    fn warn(&self, content: Error) {
        if self.settings.wants_warnings() {
            self.recounts.set_end(None);
            let _ = self.notices.send(Notice { severity: "WARNING", content });
        }
    }
}

/// Fails if a result's columns are not those that were `described`, if any were.
fn check_fields(described: Option<&[Field]>, fields: &[Field]) -> Result<()> {
    fn shape(field: &Field) -> (&str, u32) {
        (&field.name, field.ty.oid())
    }
    match described.is_none_or(|described| described.iter().map(shape).eq(fields.iter().map(shape))) {
        true => Ok(()),
        false => Err(SqlState::NOT_SUPPORTED.error(RESULT_TYPE_CHANGED)),
    }
}

/// The command tag of a statement that wrote or returned `rows` rows.
pub fn counted(tag: &str, rows: u64) -> String {
    match tag {
        "INSERT" => format!("INSERT 0 {rows}"),
        "SELECT" | "UPDATE" | "DELETE" | "COPY" | "FETCH" => format!("{tag} {rows}"),
        _ => tag.into(),
    }
}
