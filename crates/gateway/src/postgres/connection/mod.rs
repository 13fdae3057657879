//! One client's conversation: a message at a time, grouped into requests that each end with `ReadyForQuery`.
//!
//! A statement waits for its commit, which would make a pipeline of a thousand `INSERT`s wait for a thousand. So a run
//! of inserts that read nothing is *gathered* into one write. Their answers wait in the output, which is never sent
//! before that write is settled; if it fails they are taken back, and it is as though the first insert had failed.
//! But if its outcome is unknown, so is theirs, and the protocol can say that only by ending the connection.
//! If their table's name has come to mean another meanwhile, they are all bound again.

mod extended;

use std::collections::HashMap;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use pgwire::messages::PgWireFrontendMessage as Frontend;
use pgwire::messages::copy::CopyInResponse;
use pgwire::messages::response::{CommandComplete, EmptyQueryResponse, ReadyForQuery, TransactionStatus};
use pgwire::messages::startup::ParameterStatus;
use seamline_core::login::Login;
use seamline_core::memory::{self, Account, measured};
use seamline_core::write::{Put, Write};
use seamline_core::{Result, SqlState};
use seamline_sql::{Claim, CopyIn, Field, Parsed};
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use self::extended::Prepared;
use super::results;
use super::wire::{Failure, Wire, violation};
use crate::copy::{Loader, format_of};
use crate::gateway::Gateway;
use crate::guard::{compute, panicked};
use crate::lobby::Visit;
use crate::login::{self, Gate};
use crate::registry::Registration;
use crate::session::{Block, Interrupt, MAX_REPLANS, Notice, Parameter, Response, Rows, Session, Settings, counted};
use crate::value::Format;

const IDLE_IN_TRANSACTION: SqlState = SqlState::new("25P03");

/// A syntax tree takes 160 times its text, and rows on their way into a table a few times their size.
const ROW_BYTES_LIKE_A_BYTE_OF_SQL: usize = 24;
const SYNTAX_BYTES_PER_BYTE_OF_SQL: usize = 160;
const MIN_GATHERED_BYTES: usize = 128 << 10;
const MAX_GATHERED_BYTES: usize = 16 << 20;
/// How long parsing runs before it can be stopped. So even the shortest `statement_timeout` lets the `SET` that lifts it through.
const PARSE_GRACE: Duration = Duration::from_millis(250);

pub struct Connection<'a> {
    wire: &'a mut Wire,
    session: Session,
    prepared: Prepared,
    notices: mpsc::UnboundedReceiver<Notice>,
    /// Cancels the request being served, if there is one.
    request: Option<CancellationToken>,
    /// After an error in the extended protocol, messages are skipped until `Sync`.
    skipping: bool,
    gathered: Option<Gathered>,
    /// Whether inserts may have been written that the client would take for skipped, if the connection went on.
    has_inserts_in_doubt: bool,
    /// The settings as the client was last told them.
    reported: HashMap<&'static str, String>,
}

/// Inserts that are answered in the output, but not yet written.
struct Gathered {
    /// The statements, and the write of each. All have the same binding and the same columns.
    inserts: Vec<(Parsed, Vec<Parameter>)>,
    puts: Vec<Put>,
    bytes: usize,
    /// Where in the output the first one's answer is.
    answers_from: usize,
}

/// Whether two inserts can be in the same write.
fn go_together(one: &Put, other: &Put) -> bool {
    (one.table, &one.binding, one.rows.schema_ref()) == (other.table, &other.binding, other.rows.schema_ref())
}

impl Gathered {
    fn to_write(&self) -> Result<Write> {
        Put::concat(&self.puts).map(Write::Put)
    }
}

impl<'a> Connection<'a> {
    pub fn new(
        wire: &'a mut Wire,
        gateway: &Gateway,
        login: Login,
        settings: Settings,
        registration: Registration,
    ) -> Self {
        let (sender, notices) = mpsc::unbounded_channel();
        Self {
            wire,
            session: Session::new(gateway, login, settings, registration, sender),
            prepared: Prepared::default(),
            notices,
            request: None,
            skipping: false,
            gathered: None,
            has_inserts_in_doubt: false,
            reported: HashMap::new(),
        }
    }

    /// Serves the client. If the `gate` has yet to let it in, no request is read until it has.
    pub async fn serve(mut self, gate: Option<&Gate>, visit: Visit) -> Result<(), Failure> {
        self.end_request().await?;
        if let Some(gate) = gate {
            self.await_admission(gate).await?;
        }
        visit.end();
        loop {
            let message = match self.wire.buffered()? {
                Some(message) => message,
                None => {
                    self.session.await_client();
                    self.receive().await?
                }
            };
            let ends_request = match message {
                Frontend::Terminate(_) => return Ok(()),
                // What remains of a `COPY` that failed.
                Frontend::CopyData(_) | Frontend::CopyDone(_) | Frontend::CopyFail(_) => continue,
                Frontend::Sync(_) => true,
                _ if self.skipping => continue,
                _ => matches!(message, Frontend::Query(_)),
            };
            self.request.get_or_insert_with(|| self.session.start_request());
            let flushes = ends_request || matches!(message, Frontend::Flush(_));
            let tasks_before = Account::current().tasks();
            let handled = AssertUnwindSafe(self.handle(message)).catch_unwind().await;
            let handled = handled.unwrap_or_else(|panic| Err(panicked(panic).into()));
            if let Err(failure @ (Failure::Fatal(_) | Failure::Disconnected)) = handled {
                return Err(failure);
            }
            if flushes || handled.is_err() || self.wire.is_full() {
                let settled = self.settle().await.map_err(Failure::from);
                self.session.await_client();
                self.send_notices();
                if let Err(Failure::Statement(error, place)) = settled.and(handled) {
                    if self.has_inserts_in_doubt {
                        let message =
                            format!("{}; the same goes for the inserts that were sent with it", error.message);
                        self.wire.flush().await?;
                        return Err(Failure::Fatal(error.state.error(message)));
                    }
                    let routine = self.session.routine_of(&error);
                    let (state, detail) = (error.state, self.session.fail(&error));
                    self.wire.send_error(error, detail, place, routine);
                    self.skipping = true;
                    self.session.registration.await_release(state, tasks_before).await;
                }
                if ends_request { self.end_request().await? } else { self.wire.flush().await? }
            }
        }
    }

    /// Answers each request with the reason why the cluster isn't known to be open, until it is.
    async fn await_admission(&mut self, gate: &Gate) -> Result<(), Failure> {
        loop {
            self.wire.await_input().await?;
            match gate.challenge("").await {
                Ok(None) => return Ok(()),
                Ok(Some(_)) => return Err(Failure::Fatal(login::missing())),
                Err(error) => self.wire.send_error(error, None, None, None),
            }
            self.wire.flush().await?;
            self.wire.skip_request().await?;
            self.end_request().await?;
        }
    }

    /// The next message, unless the client leaves a block idle for longer than it has allowed itself.
    async fn receive(&mut self) -> Result<Frontend, Failure> {
        let is_idle_in_block = self.request.is_none() && self.session.block() != Block::Outside;
        let Some(limit) = self.session.settings().idle_in_transaction_timeout().filter(|_| is_idle_in_block) else {
            return self.wire.receive().await;
        };
        let expired = IDLE_IN_TRANSACTION.error("terminating connection due to idle-in-transaction timeout");
        tokio::time::timeout(limit, self.wire.receive()).await.unwrap_or(Err(Failure::Fatal(expired)))
    }

    async fn handle(&mut self, message: Frontend) -> Result<(), Failure> {
        match message {
            Frontend::Query(query) => self.query(query.query).await,
            Frontend::Parse(parse) => self.prepare(parse).await,
            Frontend::Bind(bind) => self.bind(bind).await,
            Frontend::Describe(describe) => self.describe(describe),
            Frontend::Execute(execute) => self.execute(execute).await,
            Frontend::Close(close) => self.close(close).await,
            Frontend::Sync(_) | Frontend::Flush(_) => Ok(()),
            _ => Err(violation("unexpected message")),
        }
    }

    async fn end_request(&mut self) -> Result<(), Failure> {
        (self.request, self.skipping) = (None, false);
        self.session.end_request();
        let status = match self.session.block() {
            Block::Outside => TransactionStatus::Idle,
            Block::Open => TransactionStatus::Transaction,
            Block::Failed => TransactionStatus::Error,
        };
        if status != TransactionStatus::Transaction {
            self.prepared.close_portals_since(self.session.last_savepoint());
        }
        for (name, value) in self.session.settings().reported() {
            if self.reported.get(name).is_none_or(|known| known != value) {
                self.reported.insert(name, value.into());
                self.wire.send(ParameterStatus::new(name.into(), value.into()));
            }
        }
        self.wire.send(ReadyForQuery::new(status));
        self.wire.flush().await
    }

    /// The simple protocol: any number of statements, with results in text.
    async fn query(&mut self, sql: String) -> Result<(), Failure> {
        self.wire.check_sql_encoding()?;
        let (statements, _) = self.parse(sql.into()).await?;
        if statements.is_empty() {
            self.wire.send(EmptyQueryResponse::new());
        }
        for statement in &statements {
            let interrupt = self.interrupt();
            let Some(mut rows) = self.start(statement, Vec::new(), None, &interrupt).await? else { continue };
            let formats = vec![Format::Text; rows.fields.len()];
            self.wire.send(results::describe(&rows.fields, &formats));
            let sent =
                results::send(self.wire, &mut rows, &formats, self.session.settings().zone(), usize::MAX, &interrupt)
                    .await?;
            self.complete(counted(statement.tag(), sent as u64));
        }
        Ok(())
    }

    /// The statements in a text, and the bytes that their syntax takes. Whatever stops a statement stops this too.
    async fn parse(&mut self, sql: Arc<str>) -> Result<(Vec<Parsed>, usize), Failure> {
        let parsing = async {
            let mut claim = Claim::default();
            claim.grow_to(sql.len() * ROW_BYTES_LIKE_A_BYTE_OF_SQL).await?;
            compute(move || Ok(measured(|| seamline_sql::parse(&sql)))).await
        };
        let (interrupt, mut parsing) = (self.interrupt(), std::pin::pin!(parsing));
        let (statements, bytes) = match tokio::time::timeout(PARSE_GRACE, &mut parsing).await {
            Ok(parsed) => parsed?,
            Err(_) => self.wire.unless_closed(interrupt.guard(parsing)).await??,
        };
        Ok((statements?, bytes))
    }

    /// For a statement that starts now.
    fn interrupt(&self) -> Interrupt {
        Interrupt::new(self.request.clone().unwrap_or_default(), self.session.settings().statement_timeout())
    }

    /// Runs a statement and completes it, unless it has rows: those are left to the caller.
    async fn start(
        &mut self,
        statement: &Parsed,
        parameters: Vec<Parameter>,
        described: Option<&[Field]>,
        interrupt: &Interrupt,
    ) -> Result<Option<Rows>, Failure> {
        if statement.is_blind_insert() {
            let rows = interrupt.guard(self.session.rows_of_insert(statement, parameters.clone()));
            let (put, claim) = self.wire.unless_closed(rows).await??;
            let mut claim = claim.holds_any().then_some(claim);
            self.gather(statement, parameters, put, claim.as_mut()).await?;
            if let Some(claim) = &mut claim {
                self.settle_under(claim).await?;
            }
            return Ok(None);
        }
        self.settle().await?;
        let response = {
            let mut executing = std::pin::pin!(self.session.execute(statement, parameters, described, interrupt));
            loop {
                tokio::select! {
                    biased;
                    response = self.wire.unless_closed(&mut executing) => break response??,
                    Some(notice) = self.notices.recv() => {
                        self.wire.send_notice(notice);
                        self.wire.flush().await?;
                    }
                }
            }
        };
        if let Some(control) = statement.control() {
            self.prepared.follow(control, &self.session)?;
        }
        match response {
            Response::Done(tag) => self.complete(tag),
            Response::Rows(rows) => return Ok(Some(rows)),
            Response::CopyOut(mut rows, style) => {
                let sent =
                    results::copy(self.wire, &mut rows, style, self.session.settings().zone(), interrupt).await?;
                self.complete(counted("COPY", sent as u64));
            }
            Response::CopyIn(copy) => self.copy_in(copy, interrupt).await?,
        }
        Ok(None)
    }

    fn complete(&mut self, tag: String) {
        self.send_notices();
        self.wire.send(CommandComplete::new(tag));
    }

    fn send_notices(&mut self) {
        while let Ok(notice) = self.notices.try_recv() {
            self.wire.send_notice(notice);
        }
    }

    /// If the insert has a `claim`, any that must be written before it go under that: a second claim could wait for the first.
    async fn gather(
        &mut self,
        insert: &Parsed,
        parameters: Vec<Parameter>,
        put: Put,
        claim: Option<&mut Claim>,
    ) -> Result<()> {
        let last = self.gathered.as_ref().and_then(|gathered| gathered.inserts.last());
        let bytes = put.rows.get_array_memory_size()
            + parameters.iter().map(|(_, value)| value.get_array_memory_size()).sum::<usize>()
            + last.map_or(0, |(last, _)| insert.text_bytes_beside(last) * SYNTAX_BYTES_PER_BYTE_OF_SQL);
        // Many pipelines at once write sooner, and leave most of the memory alone.
        let max_bytes = (memory::available() / 32).clamp(MIN_GATHERED_BYTES, MAX_GATHERED_BYTES);
        if self.gathered.as_ref().is_some_and(|g| !go_together(&g.puts[0], &put) || g.bytes + bytes > max_bytes) {
            self.settle_under(claim.unwrap_or(&mut Claim::default())).await?;
        }
        let answers_from = self.wire.output.len();
        self.complete(counted("INSERT", put.rows.num_rows() as u64));
        let gathered = self.gathered.get_or_insert_with(|| Gathered {
            inserts: Vec::new(),
            puts: Vec::new(),
            bytes: 0,
            answers_from,
        });
        gathered.bytes += bytes;
        gathered.inserts.push((insert.clone(), parameters));
        gathered.puts.push(put);
        Ok(())
    }

    /// Writes the gathered inserts, or takes back their answers.
    async fn settle(&mut self) -> Result<()> {
        self.settle_under(&mut Claim::default()).await
    }

    async fn settle_under(&mut self, claim: &mut Claim) -> Result<()> {
        let Some(mut gathered) = self.gathered.take() else { return Ok(()) };
        let (answers, interrupt) = (self.wire.output.split_off(gathered.answers_from), self.interrupt());
        // A write that has been sent can't give way, so many small inserts wait their turn like one large one. A block does so
        // under its own claim.
        if self.session.is_atomic() {
            *claim = Claim::default();
        } else if gathered.inserts.len() > 1 {
            interrupt.guard(claim.grow_to(gathered.bytes)).await?;
        }
        let mut written =
            self.session.write(gathered.to_write()?, Claim::default(), gathered.inserts.len(), &interrupt).await;
        for _ in 0..MAX_REPLANS {
            if written.as_ref().is_err_and(|error| error.state == SqlState::CONFLICT) {
                *claim = Claim::default();
                written = self.write_anew(&mut gathered, &interrupt).await;
            }
        }
        self.has_inserts_in_doubt =
            gathered.inserts.len() > 1 && written.as_ref().is_err_and(|error| error.state == SqlState::OUTCOME_UNKNOWN);
        written?;
        self.send_notices();
        self.wire.output.unsplit(answers);
        Ok(())
    }

    /// Binds the gathered inserts again, and writes them if they still make one write with the same answers.
    async fn write_anew(&mut self, gathered: &mut Gathered, interrupt: &Interrupt) -> Result<u64> {
        let mut claim = Claim::default();
        for place in 0..gathered.inserts.len() {
            let (insert, parameters) = &gathered.inserts[place];
            // Only the last can be large enough to need its claim.
            drop(claim);
            let put;
            (put, claim) = interrupt.guard(self.session.rows_of_insert(insert, parameters.clone())).await?;
            let fits = place == 0 || go_together(&gathered.puts[0], &put);
            if !fits || put.rows.num_rows() != gathered.puts[place].rows.num_rows() {
                return Err(SqlState::CONFLICT.error("the table has just been altered or renamed; try again"));
            }
            gathered.puts[place] = put;
        }
        self.session.write(gathered.to_write()?, claim, gathered.inserts.len(), interrupt).await
    }

    async fn copy_in(&mut self, copy: CopyIn, interrupt: &Interrupt) -> Result<(), Failure> {
        let (columns, format) = (copy.target.columns.len(), format_of(&copy.style));
        let (mut loader, mut claim) = (Loader::new(copy, self.session.settings().zone()), Claim::default());
        self.wire.send(CopyInResponse::new(format as i8, columns as i16, vec![format as i16; columns]));
        self.wire.flush().await?;
        loop {
            let message = tokio::select! {
                biased;
                message = self.wire.receive() => message?,
                cause = interrupt.raised() => return Err(cause.into()),
            };
            match message {
                Frontend::CopyData(data) => {
                    interrupt.guard(claim.grow_to(loader.bytes() + data.data.len())).await?;
                    if loader.push(&data.data) {
                        loader = interrupt.guard(compute(move || Ok(loader.convert()))).await??;
                    }
                }
                Frontend::CopyDone(_) => break,
                Frontend::CopyFail(fail) => {
                    return Err(SqlState::CANCELLED.error(format!("COPY from stdin failed: {}", fail.message)).into());
                }
                // A driver may send these before it knows that its statement was a `COPY`.
                Frontend::Sync(_) | Frontend::Flush(_) => {}
                _ => return Err(violation("unexpected message during COPY")),
            }
        }
        let put = compute(move || Ok(loader.finish())).await??;
        let write = interrupt.guard(self.session.with_serials(put)).await?;
        let rows = self.session.write(write, claim, 1, interrupt).await?;
        self.complete(counted("COPY", rows));
        Ok(())
    }
}
