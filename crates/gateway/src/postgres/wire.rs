//! Messages on a socket. Memory follows the bytes that have really come, never a length that a client claims,
//! and no large buffer outlasts its message.

use std::time::Duration;

use bytes::{Buf, BytesMut};
use pgwire::messages::response::{ErrorResponse, NoticeResponse, SslResponse};
use pgwire::messages::startup::Authentication;
use pgwire::messages::{
    DecodeContext, Message, PgWireFrontendMessage as Frontend, ProtocolVersion, SslNegotiationMetaMessage,
};
use seamline_core::memory::Account;
use seamline_core::{Error, Result, SqlState};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep_until, timeout};

use crate::copy::BadData;
use crate::port::{Socket, Tls};
use crate::session::Notice;
use crate::value;

/// A syntax tree takes about a hundred times the space of its text.
const MAX_SQL_BYTES: usize = 32 << 20;
/// Of any other message, such as the parameters of a statement.
const MAX_MESSAGE_BYTES: usize = 256 << 20;
const READ_BYTES: usize = 32 << 10;
const LOGIN_READ_BYTES: usize = 1 << 10;
/// Output is sent once there is this much, asked for or not.
pub const FULL_BYTES: usize = 256 << 10;
/// How long a client waits for an answer before its socket is watched. Until then, one that has sent its statements and
/// hung up at once is still served.
const WATCH_AFTER: Duration = Duration::from_secs(1);
/// The most input that is read while watching.
const MAX_AHEAD_BYTES: usize = 1 << 20;
const FAREWELL_TIMEOUT: Duration = Duration::from_secs(1);

/// Why a message could not be served.
pub enum Failure {
    /// The statement has failed, perhaps at some place in its data, and the connection goes on.
    Statement(Error, Option<String>),
    /// The client is told why, and cut off.
    Fatal(Error),
    Disconnected,
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Statement(error, None)
    }
}

impl From<BadData> for Failure {
    fn from(BadData { mut error, place }: BadData) -> Self {
        // Some drivers show the message alone.
        error.message = format!("{} ({place})", error.message);
        Self::Statement(error, Some(place))
    }
}

pub fn violation(reason: impl std::fmt::Display) -> Failure {
    Failure::Fatal(SqlState::PROTOCOL_VIOLATION.error(reason))
}

pub struct Wire {
    socket: Box<dyn Socket>,
    context: DecodeContext,
    input: BytesMut,
    /// Input that came while a statement ran. It may know of later commits than `input` does, so it is kept apart.
    ahead: BytesMut,
    last_heard: Instant,
    /// What is not yet sent.
    pub output: BytesMut,
    /// How often the output has been sent.
    pub flushes: u64,
    sql_encoding: Result<()>,
}

impl Wire {
    pub fn new(socket: Box<dyn Socket>) -> Self {
        let mut context = DecodeContext::new(ProtocolVersion::PROTOCOL3_0);
        context.authentication_in_progress = true;
        let (input, ahead, output) = Default::default();
        Self { socket, context, input, ahead, last_heard: Instant::now(), output, flushes: 0, sql_encoding: Ok(()) }
    }

    pub async fn start_tls(&mut self, tls: &Tls) -> Result<(), Failure> {
        // Anyone on the way could have added these bytes, and they would pass for encrypted ones.
        if !self.input.is_empty() {
            return Err(violation("unencrypted data came after the request for TLS"));
        }
        self.send(SslResponse::Accept);
        self.flush().await?;
        let plain = std::mem::replace(&mut self.socket, Box::new(tokio::io::empty()));
        self.socket = tls.secure(plain).await.map_err(|_| Failure::Disconnected)?;
        Ok(())
    }

    /// Says that the client is in. Until now, it could send only small messages.
    pub fn welcome(&mut self) {
        self.context.authentication_in_progress = false;
        self.send(Authentication::Ok);
    }

    pub async fn receive(&mut self) -> Result<Frontend, Failure> {
        loop {
            if let Some(message) = self.buffered()? {
                return Ok(message);
            }
            self.read().await?;
        }
    }

    /// Waits until the next message after the startup has come whole.
    pub async fn await_message(&mut self) -> Result<(), Failure> {
        loop {
            self.read().await?;
            if self.input.get(1..5).is_some_and(|mut length| self.input.len() > length.get_u32() as usize) {
                return Ok(());
            }
            // Its start may be enough to refuse it.
            if self.buffered()?.is_some() {
                return Err(violation("a message is shorter than it says"));
            }
        }
    }

    async fn read(&mut self) -> Result<(), Failure> {
        // A buffer that is full doubles. No later message can be found without this one, so a refusal is the end.
        if self.input.len() > FULL_BYTES {
            let is_full = self.input.capacity() - self.input.len() < READ_BYTES;
            Account::current().check(if is_full { self.input.len() } else { 0 }).map_err(Failure::Fatal)?;
        }
        self.input.reserve(if self.context.authentication_in_progress { LOGIN_READ_BYTES } else { READ_BYTES });
        if !self.ahead.is_empty() {
            self.input.unsplit(std::mem::take(&mut self.ahead));
        } else if !matches!(self.socket.read_buf(&mut self.input).await, Ok(1..)) {
            return Err(Failure::Disconnected);
        }
        self.last_heard = Instant::now();
        Ok(())
    }

    /// Waits until the next message has begun to arrive.
    pub async fn await_input(&mut self) -> Result<(), Failure> {
        if self.input.is_empty() { self.read().await } else { Ok(()) }
    }

    /// Discards messages through the next `Query` or `Sync`, as they arrive and without holding any.
    pub async fn skip_request(&mut self) -> Result<(), Failure> {
        loop {
            while self.input.len() < 5 {
                self.read().await?;
            }
            let (kind, mut left) = (self.input.get_u8(), (self.input.get_u32() as usize).saturating_sub(4));
            while left > self.input.len() {
                left -= self.input.split().len();
                self.read().await?;
            }
            self.input.advance(left);
            if matches!(kind, b'Q' | b'S') {
                return Ok(());
            }
        }
    }

    /// Does `work`, unless the client hangs up first. It must be safe to abandon.
    pub async fn unless_closed<T>(&mut self, work: impl Future<Output = T>) -> Result<T, Failure> {
        let closed = async {
            sleep_until(self.last_heard + WATCH_AFTER).await;
            while self.ahead.len() < MAX_AHEAD_BYTES {
                if !matches!(self.socket.read_buf(&mut self.ahead).await, Ok(1..)) {
                    return;
                }
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            done = work => Ok(done),
            () = closed => Err(Failure::Disconnected),
        }
    }

    /// The next message, if it has already come.
    pub fn buffered(&mut self) -> Result<Option<Frontend>, Failure> {
        if !self.context.awaiting_frontend_startup {
            self.inspect()?;
        }
        let is_large = self.input.len() > FULL_BYTES;
        let message = Frontend::decode(&mut self.input, &self.context).map_err(violation)?;
        if is_large && self.input.len() <= FULL_BYTES {
            // The buffer goes with the message.
            self.input = BytesMut::from(&self.input[..]);
        }
        match message {
            Some(Frontend::SslNegotiation(SslNegotiationMetaMessage::None)) => {
                self.context.awaiting_frontend_ssl = false
            }
            Some(Frontend::Startup(_)) => self.context.awaiting_frontend_startup = false,
            _ => {}
        }
        Ok(message)
    }

    /// The input that has come, and has yet to be decoded.
    pub fn unread(&self) -> &[u8] {
        &self.input[..self.input.len().min(FULL_BYTES)]
    }

    /// Discards so many `bytes` of that.
    pub fn skip(&mut self, bytes: usize) {
        let is_large = self.input.len() > FULL_BYTES;
        self.input.advance(bytes);
        if is_large && self.input.len() <= FULL_BYTES {
            self.input = BytesMut::from(&self.input[..]);
        }
    }

    /// Whether a `Sync` has come, with nothing before it but `Flush` and `Close`.
    pub fn is_sync_next(&self) -> bool {
        let mut rest = &self.input[..];
        while let Some(&[b'H' | b'C', ref length @ ..]) = rest.first_chunk::<5>() {
            rest = rest.get(1 + u32::from_be_bytes(*length) as usize..).unwrap_or_default();
        }
        rest.first() == Some(&b'S')
    }

    /// pgwire would take a gigabyte, and would quietly replace whatever in SQL is not UTF-8.
    fn inspect(&mut self) -> Result<(), Failure> {
        let [kind, ref frame @ ..] = self.input[..] else { return Ok(()) };
        let Ok(len) = (&mut &frame[..]).try_get_u32() else { return Ok(()) };
        if !matches!(kind, b'Q' | b'P') {
            return if len as usize > MAX_MESSAGE_BYTES {
                Err(violation("a message may be 256 MiB at most"))
            } else {
                Ok(())
            };
        }
        if len as usize > MAX_SQL_BYTES {
            return Err(violation("a statement may be 32 MiB at most; use COPY for more data"));
        }
        if let Some(body) = frame.get(4..len as usize) {
            let sql = body.split(|&byte| byte == 0).nth(usize::from(kind == b'P')).unwrap_or_default();
            self.sql_encoding = value::text(sql).map(drop);
        }
        Ok(())
    }

    /// Fails if the SQL in the last message was not UTF-8.
    pub fn check_sql_encoding(&self) -> Result<()> {
        self.sql_encoding.clone()
    }

    pub fn send(&mut self, message: impl Message) {
        message.encode(&mut self.output).expect("a message of a size that the protocol allows");
    }

    pub fn send_notice(&mut self, notice: Notice) {
        self.send(NoticeResponse::new(fields(notice.severity, notice.content, [])));
    }

    pub fn send_error(&mut self, error: Error, detail: Option<String>, place: Option<String>, routine: Option<&str>) {
        let more = [(b'D', detail), (b'W', place), (b'R', routine.map(String::from))];
        self.send(ErrorResponse::new(fields("ERROR", error, more)));
    }

    pub fn is_full(&self) -> bool {
        self.output.len() >= FULL_BYTES
    }

    pub async fn flush(&mut self) -> Result<(), Failure> {
        self.flushes += 1;
        let is_large = self.output.capacity() > READ_BYTES;
        self.socket.write_all_buf(&mut self.output).await.map_err(|_| Failure::Disconnected)?;
        if is_large {
            self.output = BytesMut::new();
        }
        self.socket.flush().await.map_err(|_| Failure::Disconnected)
    }

    /// Ends the connection. What is unsent is dropped, as it may speak of writes that were never made.
    pub async fn close(mut self, reason: Error) {
        self.output.clear();
        self.send(ErrorResponse::new(fields("FATAL", reason, [])));
        let _ = timeout(FAREWELL_TIMEOUT, self.flush()).await;
    }
}

fn fields<const N: usize>(severity: &str, error: Error, more: [(u8, Option<String>); N]) -> Vec<(u8, String)> {
    let always = [(b'S', severity), (b'V', severity), (b'C', error.state.as_str()), (b'M', &error.message)];
    let sometimes = more.into_iter().chain([(b'P', error.position.map(|position| position.to_string()))]);
    // A zero byte would end a field early, and a message may quote a client's data.
    let always = always.into_iter().map(|(code, text)| (code, text.replace('\0', "\\0")));
    always.chain(sometimes.filter_map(|(code, text)| Some((code, text?)))).collect()
}
