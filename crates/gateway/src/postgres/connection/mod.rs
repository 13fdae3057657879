//! One client's conversation: a message at a time, grouped into requests that each end with `ReadyForQuery`.
//!
//! Outside a block, a request is a transaction. Its statements are answered as they run, and it commits before its `ReadyForQuery`.

mod batch;
mod copy_in;
mod extended;
mod retry;

use std::ops::Range;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use pgwire::messages::PgWireFrontendMessage as Frontend;
use pgwire::messages::extendedquery::PortalSuspended;
use pgwire::messages::response::{CommandComplete, EmptyQueryResponse, ReadyForQuery, TransactionStatus};
use pgwire::messages::startup::ParameterStatus;
use seamline_core::login::Login;
use seamline_core::memory::{Account, measured};
use seamline_core::{Result, SqlState};
use seamline_sql::{Claim, Parsed, SHORT_TEXT_BYTES};
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use self::extended::Prepared;
use self::retry::{Attempt, Call, correct_counts};
use super::results;
use super::wire::{Failure, Wire, violation};
use crate::gateway::Gateway;
use crate::guard::{compute_nearby, out_of_line, panicked};
use crate::lobby::Visit;
use crate::login::{self, Gate};
use crate::registry::Registration;
use crate::session::{Block, Interrupt, Notice, Place, Response, Rows, Session, Settings, counted};
use crate::value::Format;

const IDLE_IN_TRANSACTION: SqlState = SqlState::new("25P03");

/// A syntax tree takes 160 times its text, and rows on their way into a table a few times their size.
const ROW_BYTES_LIKE_A_BYTE_OF_SQL: usize = 24;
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
    /// What it takes to run the transaction again, while that is possible.
    attempt: Option<Attempt>,
    /// Where in the output the last `CommandComplete` lies, and after how many flushes.
    completion: (u64, Range<usize>),
    /// The settings as the client was last told them.
    reported: Option<Arc<Settings>>,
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
            attempt: None,
            completion: (0, 0..0),
            reported: None,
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
            if !self.skipping
                && let Some((last, batch)) = self.buffered_batch()
            {
                let tasks_before = self.begin_message();
                let handled = AssertUnwindSafe(out_of_line(|| self.execute_batch(last, batch))).catch_unwind().await;
                self.end_message(handled, tasks_before, false, false).await?;
                continue;
            }
            let Some(message) = self.wire.buffered()? else {
                self.session.await_client();
                self.receive().await?;
                // A cancel request that has come while nothing ran is not for the next statement.
                if self.request.as_ref().is_some_and(|it| it.is_cancelled()) {
                    self.request = Some(self.session.start_request());
                }
                continue;
            };
            let ends_request = match message {
                Frontend::Terminate(_) => return Ok(()),
                // What remains of a `COPY` that failed.
                Frontend::CopyData(_) | Frontend::CopyDone(_) | Frontend::CopyFail(_) => continue,
                Frontend::Sync(_) => true,
                _ if self.skipping => continue,
                _ => matches!(message, Frontend::Query(_)),
            };
            let (flushes, tasks_before) = (ends_request || matches!(message, Frontend::Flush(_)), self.begin_message());
            let handled = AssertUnwindSafe(self.handle(message)).catch_unwind().await;
            self.end_message(handled, tasks_before, flushes, ends_request).await?;
        }
    }

    /// Returns how many tasks the session has before the message.
    fn begin_message(&mut self) -> usize {
        self.request.get_or_insert_with(|| self.session.start_request());
        Account::current().tasks()
    }

    /// Reports any failure, and sends the output if it is due.
    async fn end_message(
        &mut self,
        handled: std::thread::Result<Result<(), Failure>>,
        tasks_before: usize,
        flushes: bool,
        ends_request: bool,
    ) -> Result<(), Failure> {
        let handled = handled.unwrap_or_else(|panic| Err(panicked(panic).into()));
        if let Err(failure @ (Failure::Fatal(_) | Failure::Disconnected)) = handled {
            return Err(failure);
        } else if !(flushes || handled.is_err() || self.wire.is_full()) {
            return Ok(());
        }
        self.session.await_client();
        self.send_notices();
        if let Err(Failure::Statement(error, place)) = handled {
            let mut error = Box::pin(self.session.censored(error)).await;
            let routine = self.session.routine_of(&error);
            let (detail, state) = (self.session.fail(&mut error), error.state);
            self.wire.send_error(error, detail, place, routine);
            self.skipping = true;
            self.session.registration.await_release(state, tasks_before).await;
        }
        if ends_request { self.end_request().await } else { self.wire.flush().await }
    }

    /// Answers each request with the reason why the cluster isn't known to be open, until it is.
    async fn await_admission(&mut self, gate: &Gate) -> Result<(), Failure> {
        loop {
            self.wire.await_input().await?;
            match gate.catalog().await.and_then(|catalog| Ok((gate.challenge(&catalog, "")?, catalog))) {
                Ok((None, catalog)) => {
                    self.session.adopt_settings(&catalog);
                    return Ok(());
                }
                Ok((Some(_), _)) => return Err(Failure::Fatal(login::missing())),
                Err(error) => self.wire.send_error(error, None, None, None),
            }
            self.wire.flush().await?;
            self.wire.skip_request().await?;
            self.end_request().await?;
        }
    }

    /// Waits for the next message, unless the client leaves a block idle for longer than it has allowed itself.
    async fn receive(&mut self) -> Result<(), Failure> {
        let is_idle_in_block = self.request.is_none() && self.session.block() != Block::Outside;
        let Some(limit) = is_idle_in_block.then(|| self.session.settings().idle_in_transaction_timeout()).flatten()
        else {
            return self.wire.await_message().await;
        };
        let expired = IDLE_IN_TRANSACTION.error("terminating connection due to idle-in-transaction timeout");
        tokio::time::timeout(limit, self.wire.await_message()).await.unwrap_or(Err(Failure::Fatal(expired)))
    }

    async fn handle(&mut self, message: Frontend) -> Result<(), Failure> {
        match message {
            Frontend::Query(query) => out_of_line(|| self.query(query.query)).await,
            Frontend::Parse(parse) => out_of_line(|| self.prepare(parse)).await,
            Frontend::Bind(bind) => self.bind(bind).await,
            Frontend::Describe(describe) => self.describe(describe),
            Frontend::Execute(execute) => self.execute(execute).await,
            Frontend::Close(close) => self.close(close).await,
            Frontend::Sync(_) => self.commit_request().await,
            Frontend::Flush(_) => Ok(()),
            _ => Err(violation("unexpected message")),
        }
    }

    /// Commits the request's changes. If that fails, its last statement is not reported as complete, as in PostgreSQL.
    async fn commit_request(&mut self) -> Result<(), Failure> {
        if self.session.held_claim().is_none() {
            return Ok(());
        }
        loop {
            self.mark_output();
            let committed = self.session.commit_request(&self.interrupt()).await;
            correct_counts(self.wire, &self.session.recounts).await?;
            let Err(error) = committed else { return Ok(()) };
            // Drivers report each statement of a pipeline as done, failed or skipped. Only the end of the connection says none.
            if let Some(answers) = self.unsent_pipeline().filter(|_| error.state == SqlState::OUTCOME_UNKNOWN) {
                self.wire.output.truncate(answers);
                self.wire.flush().await?;
                let message = format!("{}; the same goes for the statements that were sent with it", error.message);
                return Err(Failure::Fatal(error.state.error(message)));
            }
            if let Err(failure) = out_of_line(|| self.retry(error.into())).await {
                if (self.completion.0, self.completion.1.end) == (self.wire.flushes, self.wire.output.len()) {
                    self.wire.output.truncate(self.completion.1.start);
                }
                return Err(failure);
            }
        }
    }

    /// Tells the session where the output ends. A notice that waits would have it sent.
    fn mark_output(&self) {
        let end = Place { flushes: self.wire.flushes, offset: self.wire.output.len() };
        self.session.recounts.set_end(self.notices.is_empty().then_some(end));
    }

    async fn end_request(&mut self) -> Result<(), Failure> {
        (self.request, self.skipping, self.attempt) = (None, false, None);
        self.session.end_request();
        let status = match self.session.block() {
            Block::Outside => TransactionStatus::Idle,
            Block::Open => TransactionStatus::Transaction,
            Block::Failed => TransactionStatus::Error,
        };
        if status != TransactionStatus::Transaction {
            self.prepared.close_portals_since(self.session.last_savepoint());
        }
        let (settings, known) = (self.session.settings(), self.reported.take());
        if !known.as_ref().is_some_and(|known| Arc::ptr_eq(known, settings)) {
            let is_new = |(name, value): &(&str, &str)| known.as_ref().is_none_or(|known| known.get(name) != Ok(value));
            for (name, value) in settings.reported().filter(is_new) {
                self.wire.send(ParameterStatus::new(name.into(), value.into()));
            }
        }
        self.reported = Some(settings.clone());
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
        let mut statements = statements.into_iter().peekable();
        while let Some(statement) = statements.next() {
            let is_last = statements.peek().is_none_or(|next| next.tag() == "FLUSH");
            let call = Call { statement, parameters: Vec::new(), described: None, is_last, together: None };
            self.run(call, usize::MAX, &self.interrupt()).await?;
        }
        self.commit_request().await
    }

    /// The statements in a text, and the bytes that their syntax takes. Whatever stops a statement stops this too.
    async fn parse(&mut self, sql: Arc<str>) -> Result<(Vec<Parsed>, usize), Failure> {
        let (interrupt, mut own) = (self.interrupt(), Claim::default());
        let claim = self.session.held_claim().unwrap_or(&mut own);
        let parsing = async {
            claim.grow_to(sql.len() * ROW_BYTES_LIKE_A_BYTE_OF_SQL).await?;
            compute_nearby(sql.len() <= SHORT_TEXT_BYTES, move || Ok(measured(|| seamline_sql::parse(&sql)))).await
        };
        let mut parsing = std::pin::pin!(parsing);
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

    /// Runs a statement, and sends at most `limit` of its rows. Returns what is left of those, if it has any.
    async fn run(&mut self, call: Call, limit: usize, interrupt: &Interrupt) -> Result<Option<Rows>, Failure> {
        self.begin_call();
        let (answer, mut rows) = loop {
            let answer = self.wire.output.len();
            match self.start(&call, interrupt).await {
                Ok(rows) => break (answer, rows),
                Err(failure) => out_of_line(|| self.retry(failure)).await?,
            }
        };
        if let Some(rows) = &mut rows {
            self.send_rows(&call, rows, limit, interrupt).await?;
            // The portal keeps the rest of this attempt's rows.
            self.attempt.take_if(|_| limit < usize::MAX);
        }
        self.end_call(call, answer);
        Ok(rows)
    }

    /// Sends at most `limit` of a statement's rows, and completes it if there are fewer.
    async fn send_rows(
        &mut self,
        call: &Call,
        rows: &mut Rows,
        limit: usize,
        interrupt: &Interrupt,
    ) -> Result<(), Failure> {
        let text = vec![Format::Text; rows.fields.len()];
        let formats = call.described.as_ref().map_or(&text, |(_, formats)| formats);
        if call.described.is_none() {
            self.wire.send(results::describe(&rows.fields, formats));
        }
        match results::send(self.wire, rows, formats, self.session.settings().zone(), limit, interrupt).await? {
            sent if sent == limit => self.wire.send(PortalSuspended::new()),
            sent => self.complete(counted(call.statement.tag(), sent as u64)),
        }
        Ok(())
    }

    /// Runs a statement and completes it, unless it has rows: those are left to the caller.
    async fn start(&mut self, call: &Call, interrupt: &Interrupt) -> Result<Option<Rows>, Failure> {
        let Call { statement, parameters, described, is_last, .. } = call;
        let described = described.as_ref().map(|(fields, _)| &fields[..]);
        self.mark_output();
        let recounts = self.session.recounts.clone();
        let response = {
            let mut executing =
                std::pin::pin!(self.session.execute(statement, parameters.clone(), described, *is_last, interrupt));
            loop {
                tokio::select! {
                    biased;
                    response = self.wire.unless_closed(&mut executing) => break response?,
                    Some(notice) = self.notices.recv() => {
                        correct_counts(self.wire, &recounts).await?;
                        self.wire.send_notice(notice);
                        self.wire.flush().await?;
                    }
                }
            }
        };
        correct_counts(self.wire, &recounts).await?;
        let response = response?;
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
            Response::CopyIn(copy) => out_of_line(|| self.copy_in(copy, interrupt)).await?,
        }
        Ok(None)
    }

    fn complete(&mut self, tag: String) {
        self.send_notices();
        let start = self.wire.output.len();
        self.wire.send(CommandComplete::new(tag));
        self.completion = (self.wire.flushes, start..self.wire.output.len());
    }

    fn send_notices(&mut self) {
        while let Ok(notice) = self.notices.try_recv() {
            self.wire.send_notice(notice);
        }
    }
}
