//! `POST /api/sql`: statements in a session that lasts for one request, with their results as text in JSON.

use std::io;
use std::sync::Arc;

use arrow::array::Array;
use axum::body::Bytes;
use axum::extract::{FromRequest, Request, State};
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use futures::FutureExt;
use seamline_core::cancel::checkpoint;
use seamline_core::memory::metered;
use seamline_core::{Error, Result, SqlState};
use seamline_sql::{Parsed, Zone};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use super::{Admitted, Refusal, Site, refusal, text};
use crate::guard::compute;
use crate::session::{Block, Interrupt, Notice, Place, Recounts, Response, Restart, Rows, Session, Settings, counted};

const JSON: &str = "application/json";
/// Of all results together, since they are held until the last has come.
const MAX_ANSWER_BYTES: usize = 16 << 20;

#[derive(Deserialize)]
struct Question {
    sql: String,
    /// The most rows in each result.
    limit: Option<usize>,
}

#[derive(Default, Serialize)]
struct Answer {
    /// One for each statement before the first that failed.
    results: Vec<Outcome>,
    notices: Vec<String>,
    error: Option<Failure>,
    #[serde(skip)]
    bytes: usize,
}

#[derive(Default, Serialize)]
struct Outcome {
    tag: String,
    columns: Vec<String>,
    rows: Vec<Vec<Option<String>>>,
    /// Whether there were more rows.
    truncated: bool,
}

#[derive(Serialize)]
struct Failure {
    sqlstate: String,
    message: String,
    position: Option<u32>,
}

/// How a transaction stood when it last held no changes, and the sizes of the answer by then.
struct Attempt {
    start: Restart,
    results: usize,
    notices: usize,
    bytes: usize,
}

type Notices = mpsc::UnboundedReceiver<Notice>;

/// For a statement that starts now.
fn interrupt_of(session: &Session) -> Interrupt {
    Interrupt::new(session.start_request(), session.settings().statement_timeout())
}

pub(super) async fn run(
    State(site): State<Arc<Site>>,
    Admitted(login): Admitted,
    headers: HeaderMap,
    request: Request,
) -> Result<impl IntoResponse, Refusal> {
    let body = Interrupt::default().guard(Bytes::from_request(request, &()).map(Ok)).await.map_err(refusal)?;
    let body = body.map_err(|rejection| (rejection.status(), rejection.body_text()))?;
    // A form can't send this type, and a script from elsewhere would have to ask first.
    let question = serde_json::from_slice(&body).ok().filter(|_| text(&headers, CONTENT_TYPE).starts_with(JSON));
    let question = question
        .ok_or_else(|| refusal(SqlState::INVALID_ARGUMENT.error(r#"send {"sql": "..."} as application/json"#)))?;
    // A request can't report progress, and the console shows it anyway.
    let settings = Settings::initial(login.name(), [("background_ddl", "on")]);
    let (sender, mut notices) = mpsc::unbounded_channel();
    let registration = site.gateway.sessions.register(login.name()).map_err(refusal)?;
    let (terminated, mut answer) = (registration.terminated(), Answer::default());
    let mut session = Session::new(&site.gateway, login, settings.map_err(refusal)?, registration, sender);
    session.adopt_settings(&*site.gateway.gate.catalog().await.map_err(refusal)?);
    let outcome = tokio::select! {
        error = terminated => Err(error),
        outcome = answer.fill(&mut session, &mut notices, question) => outcome,
    };
    answer.take_notices(&mut notices);
    if let Err(error) = outcome {
        let mut error = session.censored(error).await;
        answer.notices.extend(session.fail(&mut error));
        answer.error = Some(error.into());
    }
    // Its statements have run, so a client that can't have their rows must still learn which succeeded.
    let json = metered(|| answer.to_json()).unwrap_or_else(|error| {
        for outcome in answer.results.iter_mut().filter(|outcome| !outcome.rows.is_empty()) {
            (outcome.rows, outcome.truncated) = (Vec::new(), true);
        }
        answer.notices.push(format!("the rows are left out: {}", error.message));
        answer.to_json()
    });
    Ok(([(CONTENT_TYPE, JSON)], json))
}

impl From<Error> for Failure {
    fn from(Error { state, message, position, .. }: Error) -> Self {
        Self { sqlstate: state.as_str().into(), message, position }
    }
}

/// A buffer whose growth can be stopped. Escapes can make a value six times as long.
struct Announcing(Vec<u8>);

impl io::Write for Announcing {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        checkpoint(bytes.len());
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Answer {
    fn to_json(&self) -> Vec<u8> {
        let mut json = Announcing(Vec::new());
        serde_json::to_writer(&mut json, self).expect("writing to memory");
        json.0
    }

    fn take_notices(&mut self, notices: &mut Notices) {
        self.notices.extend(std::iter::from_fn(|| notices.try_recv().ok()).map(|notice| notice.content.message));
    }

    /// Runs the statements, and then their commit. The client has been told nothing yet, so a transaction that has a conflict is
    /// run again, and a bulk statement's count can be corrected.
    async fn fill(
        &mut self,
        session: &mut Session,
        notices: &mut Notices,
        Question { sql, limit }: Question,
    ) -> Result<()> {
        let statements = interrupt_of(session).guard(compute(move || seamline_sql::parse(&sql))).await?;
        let mut attempt = None::<Attempt>;
        loop {
            let place = self.results.len();
            if attempt.as_ref().is_none_or(|it| it.results < place)
                && let Some(start) = session.restart_point()
            {
                attempt = Some(Attempt { start, results: place, notices: self.notices.len(), bytes: self.bytes });
            }
            session.recounts.set_end(Some(Place { flushes: 0, offset: place }));
            let step = match statements.get(place) {
                Some(statement) => self.execute(session, statement, place + 1 == statements.len(), limit).await,
                None if session.block() == Block::Outside => session.commit_request(&interrupt_of(session)).await,
                None => {
                    Err(SqlState::ACTIVE_TRANSACTION.error("the transaction has no COMMIT, and ends with this request"))
                }
            };
            self.take_notices(notices);
            for (place, rows) in session.recounts.take() {
                self.results[place].tag = Recounts::corrected(&self.results[place].tag, rows);
            }
            match (step, statements.get(place)) {
                (Ok(()), None) => return Ok(()),
                (Ok(()), Some(statement)) => attempt = attempt.filter(|_| Restart::undoes(statement)),
                (Err(error), _) => {
                    let Some(attempt) = attempt.as_mut().filter(|it| it.results < place) else { return Err(error) };
                    if !session.restart(&error, &mut attempt.start) {
                        return Err(error);
                    }
                    self.results.truncate(attempt.results);
                    self.notices.truncate(attempt.notices);
                    self.bytes = attempt.bytes;
                }
            }
        }
    }

    async fn execute(
        &mut self,
        session: &mut Session,
        statement: &Parsed,
        is_last: bool,
        limit: Option<usize>,
    ) -> Result<()> {
        let interrupt = interrupt_of(session);
        let outcome = match session.execute(statement, Vec::new(), None, is_last, &interrupt).await? {
            Response::Done(tag) => Outcome { tag, ..Outcome::default() },
            Response::Rows(rows) if rows.is_live => {
                return Err(SqlState::NOT_SUPPORTED.error("SUBSCRIBE needs a PostgreSQL client, such as psql"));
            }
            Response::Rows(mut rows) => {
                let (interrupt, limit) = (rows.interrupt(&interrupt), limit.unwrap_or(usize::MAX));
                let fetched =
                    interrupt.guard(self.fetch(&mut rows, statement.tag(), limit, session.settings().zone())).await;
                fetched.map_err(|error| rows.failure(error))?
            }
            _ => return Err(SqlState::NOT_SUPPORTED.error("COPY needs a PostgreSQL client, such as psql")),
        };
        self.results.push(outcome);
        Ok(())
    }

    async fn fetch(&mut self, rows: &mut Rows, tag: &str, limit: usize, zone: Zone) -> Result<Outcome> {
        let mut outcome =
            Outcome { columns: rows.fields.iter().map(|it| it.name.clone()).collect(), ..Outcome::default() };
        'batches: while let Some(batch) = rows.next(usize::MAX).await? {
            for row in 0..batch.num_rows() {
                outcome.truncated = outcome.rows.len() == limit || self.bytes > MAX_ANSWER_BYTES;
                if outcome.truncated {
                    break 'batches;
                }
                let cells = rows.fields.iter().zip(batch.columns()).map(|(field, column)| {
                    let mut text = column.is_valid(row).then(String::new)?;
                    field.ty.print_in(zone, column, row, &mut text);
                    Some(text)
                });
                let cells: Vec<_> = cells.collect();
                self.bytes += size_of_val(&cells)
                    + size_of_val(&cells[..])
                    + cells.iter().flatten().map(String::len).sum::<usize>();
                outcome.rows.push(cells);
            }
        }
        Ok(Outcome { tag: counted(tag, rows.written.unwrap_or(outcome.rows.len()) as u64), ..outcome })
    }
}
