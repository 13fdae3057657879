//! A connection to PostgreSQL, for simple queries and for replication. `postgres-protocol` writes the messages and
//! does the cryptography.
//!
//! Each leaves the user's search path as it opens, for the reasons in [`super::path`].

use std::io;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use postgres_protocol::authentication::md5_hash;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::backend::{self, Header};
use postgres_protocol::message::frontend;
use seamline_core::{Error, Result, SqlState};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;

use super::path::SAFE_PATH;
use super::settings::{Database, Tls};
use super::tls;
use super::wire::{self, Lsn, MISMATCH, broken, violation};
use crate::job::DOWN;
use crate::options::invalid;

const READ_BYTES: usize = 256 << 10;
const COPY_BOTH_RESPONSE_TAG: u8 = b'W';
const MICROS_BEFORE_2000: i64 = 946_684_800_000_000;
const LOGIN_TIMEOUT: Duration = Duration::from_secs(10);
/// A copy may wait for hours, so no timeout tells it that its connection is lost. These probes do, in under a minute.
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(15)).with_interval(Duration::from_secs(5)).with_retries(6);

pub const LOCK_NOT_AVAILABLE: &str = "55P03";
pub const INSUFFICIENT_PRIVILEGE: SqlState = SqlState::new("42501");

/// They make every value print exactly, and print and parse in the one way that is used here, whatever the server's defaults are.
const SETTINGS: [(&str, &str); 17] = [
    // The planner overrates the query of the catalog, and would take seconds to compile it.
    ("jit", "off"),
    ("application_name", "seamline"),
    ("client_encoding", "UTF8"),
    ("DateStyle", "ISO"),
    ("IntervalStyle", "postgres"),
    ("TimeZone", "UTC"),
    ("extra_float_digits", "3"),
    ("bytea_output", "hex"),
    ("array_nulls", "on"),
    ("xmloption", "content"),
    ("row_security", "off"),
    ("quote_all_identifiers", "off"),
    ("statement_timeout", "0"),
    ("lock_timeout", "0"),
    ("idle_in_transaction_session_timeout", "0"),
    ("default_transaction_read_only", "off"),
    ("default_transaction_isolation", "read committed"),
];

/// An older server would refuse a login that named these.
const LIFT_NEWER_TIMEOUTS: &str = "SELECT set_config(name, '0', false)
    FROM unnest(ARRAY['transaction_timeout', 'idle_session_timeout']) name WHERE current_setting(name, true) <> '0'";

/// What a connection is for.
#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    Sql,
    /// The commands of replication, and SQL as well.
    Replication,
}

pub struct Connection {
    pub reader: Reader,
    pub writer: Writer,
}

pub struct Reader {
    socket: Box<dyn AsyncRead + Send + Unpin>,
    buffer: BytesMut,
    /// How much of a logical message is yet to be discarded. Its content never matters, and may have a gigabyte.
    bytes_to_skip: usize,
}

pub struct Writer(Box<dyn AsyncWrite + Send + Unpin>);

impl Connection {
    pub async fn open(database: &Database, purpose: Purpose) -> Result<Self> {
        let opening = async {
            let mut connection = Self::dial(database).await?;
            connection.log_in(database, purpose).await?;
            connection.query(&format!("SET {SAFE_PATH}; {LIFT_NEWER_TIMEOUTS}")).await.map(|_| connection)
        };
        within(LOGIN_TIMEOUT, opening).await
    }

    async fn dial(database: &Database) -> Result<Self> {
        let (host, port) = (&database.host, database.port);
        let unreachable = |error| DOWN.error(format!("can't connect to {host}:{port}: {error}"));
        let mut socket = TcpStream::connect((host.as_str(), port)).await.map_err(unreachable)?;
        socket.set_nodelay(true).map_err(broken)?;
        SockRef::from(&socket).set_tcp_keepalive(&KEEPALIVE).map_err(broken)?;
        if database.tls.iter().any(|tls| *tls != Tls::Disable) {
            let mut request = BytesMut::new();
            frontend::ssl_request(&mut request);
            socket.write_all(&request).await.map_err(broken)?;
            if socket.read_u8().await.map_err(broken)? == b'S' {
                return Ok(Self::over(tls::secure(socket, database).await?));
            } else if database.tls.iter().any(Tls::is_required) {
                return Err(MISMATCH.error("the server doesn't offer TLS"));
            }
        }
        Ok(Self::over(socket))
    }

    fn over(socket: impl AsyncRead + AsyncWrite + Send + 'static) -> Self {
        let (reader, writer) = tokio::io::split(socket);
        let reader = Reader { socket: Box::new(reader), buffer: BytesMut::new(), bytes_to_skip: 0 };
        Self { reader, writer: Writer(Box::new(writer)) }
    }

    async fn log_in(&mut self, database: &Database, purpose: Purpose) -> Result<()> {
        let replication = (purpose == Purpose::Replication).then_some(("replication", "database"));
        let names = [("user", &*database.user), ("database", &*database.name)];
        let parameters = names.into_iter().chain(replication).chain(SETTINGS);
        self.writer.send(|out| frontend::startup_message(parameters, out)).await?;

        let password = database.password.as_bytes();
        let mut scram = ScramSha256::new(password, ChannelBinding::unsupported());
        loop {
            let (tag, body) = self.reader.next().await?;
            let (request, data) = match (tag, body.split_first_chunk()) {
                (backend::READY_FOR_QUERY_TAG, _) => return Ok(()),
                (backend::AUTHENTICATION_TAG, Some((request, data))) => (u32::from_be_bytes(*request), data),
                _ => continue,
            };
            match request {
                0 => {}
                3 => self.writer.send(|out| frontend::password_message(password, out)).await?,
                5 => {
                    let hash = md5_hash(database.user.as_bytes(), password, data.try_into().map_err(|_| violation())?);
                    self.writer.send(|out| frontend::password_message(hash.as_bytes(), out)).await?;
                }
                10 => {
                    self.writer.send(|out| frontend::sasl_initial_response(SCRAM_SHA_256, scram.message(), out)).await?
                }
                11 => {
                    scram.update(data).map_err(broken)?;
                    self.writer.send(|out| frontend::sasl_response(scram.message(), out)).await?;
                }
                12 => scram.finish(data).map_err(broken)?,
                _ => return Err(MISMATCH.error("the server wants something other than a password")),
            }
        }
    }

    /// Sends a query, whose rows [`Self::row`] then gives.
    pub async fn ask(&mut self, sql: &str) -> Result<()> {
        self.writer.send(|out| frontend::query(sql, out)).await
    }

    /// The next row, for [`wire::row`]; or none once the query is done, or has started a replication stream.
    pub async fn row(&mut self) -> Result<Option<Bytes>> {
        loop {
            match self.reader.next().await? {
                (backend::DATA_ROW_TAG, row) => return Ok(Some(row)),
                (backend::READY_FOR_QUERY_TAG | COPY_BOTH_RESPONSE_TAG, _) => return Ok(None),
                _ => {}
            }
        }
    }

    /// All rows of a query, with NULL as nothing. After an error, the connection is of no more use.
    pub async fn query(&mut self, sql: &str) -> Result<Vec<Vec<String>>> {
        self.ask(sql).await?;
        self.rows().await
    }

    /// The same for the oldest query that has been [asked](Self::ask), and not read.
    pub async fn rows(&mut self) -> Result<Vec<Vec<String>>> {
        let mut rows = Vec::new();
        while let Some(row) = self.row().await? {
            rows.push(wire::row(&row)?.into_iter().map(|value| value.unwrap_or_default().to_owned()).collect());
        }
        Ok(rows)
    }

    /// For a query that looks into this user's other connections, or ends them. A role that it is set to act as can do neither.
    pub async fn query_as_login_role(&mut self, sql: &str) -> Result<Vec<Vec<String>>> {
        self.query(&format!("SET ROLE NONE; {sql}; RESET ROLE")).await
    }

    /// Runs a statement outside a transaction, unless it would wait for a lock for longer than this. Returns whether it has.
    pub async fn run_unless_locked(&mut self, sql: &str, wait: Duration) -> Result<bool> {
        let sql = format!("SET LOCAL lock_timeout = {}; {sql}", wait.as_millis());
        Ok(self.query_unless(&sql, &[LOCK_NOT_AVAILABLE]).await?.is_some())
    }

    /// The rows of a query outside a transaction; or none for an error with one of these codes, which spares the connection.
    pub async fn query_unless(&mut self, sql: &str, codes: &[&str]) -> Result<Option<Vec<Vec<String>>>> {
        match self.query(sql).await {
            Err(error) if codes.contains(&error.state.as_str()) => self.row().await.map(|_| None),
            rows => rows.map(Some),
        }
    }

    /// Sends some of the records of a `COPY ... FROM STDIN` that has been asked for.
    pub async fn copy_data(&mut self, records: &[u8]) -> Result<()> {
        self.writer.send(|out| frontend::CopyData::new(records).map(|message| message.write(out))).await
    }

    /// Ends that `COPY`, and waits for its outcome.
    pub async fn copy_done(&mut self) -> Result<()> {
        self.writer
            .send(|out| {
                frontend::copy_done(out);
                Ok(())
            })
            .await?;
        self.row().await.map(drop)
    }

    /// The first column of a query's rows.
    pub async fn column(&mut self, sql: &str) -> Result<Vec<String>> {
        Ok(self.query(sql).await?.into_iter().filter_map(|row| row.into_iter().next()).collect())
    }
}

impl Reader {
    /// The next message of a replication stream, for [`wire::Event::parse`]. It is safe to cancel.
    pub async fn event(&mut self) -> Result<Bytes> {
        loop {
            match self.next().await? {
                (backend::COPY_DATA_TAG, event) => return Ok(event),
                (backend::NOTICE_RESPONSE_TAG | backend::PARAMETER_STATUS_TAG, _) => {}
                _ => return Err(DOWN.error("the server has ended the replication stream")),
            }
        }
    }

    async fn next(&mut self) -> Result<(u8, Bytes)> {
        loop {
            let skipped = self.bytes_to_skip.min(self.buffer.len());
            self.buffer.advance(skipped);
            self.bytes_to_skip -= skipped;
            if let Some(header) = Header::parse(&self.buffer).map_err(broken)? {
                let length = 1 + header.len() as usize;
                if header.tag() == backend::COPY_DATA_TAG && wire::is_logical_message(&self.buffer[5..]) {
                    self.bytes_to_skip = length;
                    continue;
                } else if self.buffer.len() >= length {
                    let mut body = self.buffer.split_to(length).freeze();
                    body.advance(5);
                    return match header.tag() {
                        backend::ERROR_RESPONSE_TAG => Err(upstream(wire::error(&body))),
                        tag => Ok((tag, body)),
                    };
                }
            }
            self.buffer.reserve(READ_BYTES);
            if self.socket.read_buf(&mut self.buffer).await.map_err(broken)? == 0 {
                return Err(DOWN.error("the server has closed the connection"));
            }
        }
    }
}

impl Writer {
    /// Lets the server forget the log before `committed`, and asks it how far it has come.
    ///
    /// A second update withdraws the flushed position at once. The slot keeps it, but a stream without one is never chosen as a
    /// synchronous standby.
    pub async fn confirm(&mut self, committed: Lsn) -> Result<()> {
        let now = chrono::Utc::now().timestamp_micros() - MICROS_BEFORE_2000;
        let update = |flushed: Lsn, wants_reply: bool, out: &mut BytesMut| {
            let mut update = vec![b'r'];
            [committed, flushed, committed].into_iter().for_each(|place| update.put_u64(place));
            update.put_i64(now);
            update.push(wants_reply.into());
            frontend::CopyData::new(&update[..]).map(|message| message.write(out))
        };
        self.send(|out| update(committed, false, out).and_then(|()| update(0, true, out))).await
    }

    async fn send(&mut self, write: impl FnOnce(&mut BytesMut) -> io::Result<()>) -> Result<()> {
        let mut message = BytesMut::new();
        write(&mut message).map_err(broken)?;
        self.0.write_all(&message).await.map_err(broken)?;
        self.0.flush().await.map_err(broken)
    }
}

pub async fn within<T>(timeout: Duration, work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::time::timeout(timeout, work)
        .await
        .map_err(|_| DOWN.error(format!("the server hasn't answered in {timeout:?}")))?
}

/// Whether an error is of the connection or of the server's present state, and not of what was sent.
pub fn is_transient(error: &Error) -> bool {
    ["08", "40", "53", "55006", "55P03", "57", "58", "XX"].iter().any(|class| error.state.as_str().starts_with(class))
}

/// The error for a client whose statement needed the server: `08006` if it may try again, and `22023` if it must change
/// something. The server's own SQLSTATE would seem to be about the client's session here.
pub fn for_client(error: Error) -> Error {
    let may_pass = is_transient(&error) && ![MISMATCH, SqlState::PROTOCOL_VIOLATION].contains(&error.state);
    if may_pass { DOWN.error(error.message) } else { invalid(error.message) }
}

/// From a server that is starting, this code would pass for the cluster's own.
fn upstream(error: Error) -> Error {
    if error.state == SqlState::UNAVAILABLE { DOWN.error(error.message) } else { error }
}
