//! `POST /api/sql`: statements in a session that lasts for one request, with their results as text in JSON.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use seamline_core::login::Login;
use seamline_core::memory::{Account, Kind};
use seamline_core::{Result, SqlState};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use super::{Admitted, Refusal, Site, refusal, text};
use crate::guard::compute;
use crate::session::{Block, Interrupt, Response, Rows, Session, Settings, counted};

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

pub(super) async fn run(
    State(site): State<Arc<Site>>,
    Admitted(login): Admitted,
    headers: HeaderMap,
    body: Bytes,
) -> Result<impl IntoResponse, Refusal> {
    // A form can't send this type, and a script from elsewhere would have to ask first.
    let question = serde_json::from_slice(&body).ok().filter(|_| text(&headers, CONTENT_TYPE).starts_with(JSON));
    let question = question
        .ok_or_else(|| refusal(SqlState::INVALID_ARGUMENT.error(r#"send {"sql": "..."} as application/json"#)))?;
    Account::open(Kind::Client).run(answer(&site, login, question)).await
}

async fn answer(site: &Site, login: Login, question: Question) -> Result<impl IntoResponse + use<>, Refusal> {
    // A request can't report progress, and the console shows it anyway.
    let settings = Settings::initial(login.name(), [("background_ddl", "on")]);
    let (sender, mut notices) = mpsc::unbounded_channel();
    let registration = site.gateway.sessions.register(login.name()).map_err(refusal)?;
    let (terminated, mut answer) = (registration.terminated(), Answer::default());
    let mut session = Session::new(&site.gateway, login, settings.map_err(refusal)?, registration, sender);
    let outcome = tokio::select! {
        error = terminated => Err(error),
        outcome = answer.fill(&mut session, question) => outcome,
    };
    answer.notices.extend(std::iter::from_fn(|| notices.try_recv().ok()).map(|notice| notice.content.message));
    if let Err(error) = outcome {
        answer.notices.extend(session.fail(&error));
        let sqlstate = error.state.as_str().into();
        answer.error = Some(Failure { sqlstate, message: error.message, position: error.position });
    }
    Ok(([(CONTENT_TYPE, JSON)], serde_json::to_vec(&answer).expect("writing to memory")))
}

impl Answer {
    async fn fill(&mut self, session: &mut Session, Question { sql, limit }: Question) -> Result<()> {
        let start = |session: &Session| Interrupt::new(session.start_request(), session.settings().statement_timeout());
        for statement in start(session).guard(compute(move || seamline_sql::parse(&sql))).await? {
            let interrupt = start(session);
            let outcome = match session.execute(&statement, Vec::new(), None, &interrupt).await? {
                Response::Done(tag) => Outcome { tag, ..Outcome::default() },
                Response::Rows(rows) if rows.is_live => {
                    return Err(SqlState::NOT_SUPPORTED.error("SUBSCRIBE needs a PostgreSQL client, such as psql"));
                }
                Response::Rows(rows) => {
                    rows.interrupt(&interrupt)
                        .guard(self.fetch(rows, statement.tag(), limit.unwrap_or(usize::MAX)))
                        .await?
                }
                _ => return Err(SqlState::NOT_SUPPORTED.error("COPY needs a PostgreSQL client, such as psql")),
            };
            self.results.push(outcome);
        }
        match session.block() {
            Block::Outside => Ok(()),
            _ => Err(SqlState::ACTIVE_TRANSACTION.error("the transaction has no COMMIT, and ends with this request")),
        }
    }

    async fn fetch(&mut self, mut rows: Rows, tag: &str, limit: usize) -> Result<Outcome> {
        let mut outcome =
            Outcome { columns: rows.fields.iter().map(|it| it.name.clone()).collect(), ..Outcome::default() };
        'batches: while let Some(batch) = rows.next(usize::MAX).await? {
            for row in 0..batch.num_rows() {
                outcome.truncated = outcome.rows.len() == limit || self.bytes > MAX_ANSWER_BYTES;
                if outcome.truncated {
                    break 'batches;
                }
                let cells =
                    rows.fields.iter().zip(batch.columns()).map(|(field, column)| field.ty.to_text(column, row));
                let cells: Vec<_> = cells.collect();
                self.bytes += size_of_val(&cells)
                    + size_of_val(&cells[..])
                    + cells.iter().flatten().map(String::len).sum::<usize>();
                outcome.rows.push(cells);
            }
        }
        Ok(Outcome { tag: counted(tag, outcome.rows.len() as u64), ..outcome })
    }
}
