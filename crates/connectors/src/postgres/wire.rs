//! The messages that PostgreSQL sends: rows, and the log as `pgoutput` (version 1) writes it. Values are not copied.

use std::io;

use seamline_core::{Error, Result, SqlState};

use crate::job::DOWN;

/// The server answers, but not with the TLS or the kind of login that the options ask for.
pub const MISMATCH: SqlState = SqlState::new("08004");

/// A place in the log.
pub type Lsn = u64;

/// One message of a replication stream.
pub enum Event<'a> {
    /// Everything before this has been sent.
    Passed(Lsn),
    /// A transaction: where the record of its commit starts, the time of that commit, and its id.
    Begin(Lsn, u64, u32),
    /// The end of the transaction, and where that record ends.
    Commit(Lsn),
    /// The columns that a table's rows have from now on.
    Relation(u32, Layout),
    /// An insert has only a new row, and a delete only an old one. An update may have no old one, if it keeps its key.
    /// An old row has NULL in the columns outside the replica identity.
    Change {
        /// Where it was logged, which may be long before its commit.
        at: Lsn,
        table: u32,
        old: Option<Vec<Value<'a>>>,
        new: Option<Vec<Value<'a>>>,
    },
    Truncate(Vec<u32>),
    /// Nothing that a table needs.
    Other,
}

pub struct Layout {
    /// Whether the replica identity is `FULL`.
    pub is_full: bool,
    pub columns: Vec<Attribute>,
}

pub struct Attribute {
    pub name: String,
    pub in_identity: bool,
    pub type_oid: u32,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Value<'a> {
    Null,
    /// A large value that an update left as it was.
    Unchanged,
    Text(&'a str),
}

impl<'a> Event<'a> {
    pub fn parse(message: &'a [u8]) -> Result<Self> {
        let mut cursor = Cursor(message);
        let (kind, at) = (cursor.byte()?, cursor.lsn()?);
        match kind {
            b'k' => Ok(Self::Passed(at)),
            b'w' => cursor.take(16).and_then(|_| cursor.event(at)),
            _ => Err(violation()),
        }
    }
}

/// The bytes of a replication stream's message before the kind of its event.
const HEADER_BYTES: usize = 25;

/// Whether these bytes begin what some program has written with `pg_logical_emit_message`.
pub fn is_logical_message(start: &[u8]) -> bool {
    matches!((start.first(), start.get(HEADER_BYTES)), (Some(b'w'), Some(b'M')))
}

/// When the server has sent this keepalive, in microseconds since 2000.
pub fn sent_at(keepalive: &[u8]) -> u64 {
    const TIME_AT: usize = 9;
    keepalive.get(TIME_AT..).and_then(<[u8]>::first_chunk).map_or(0, |micros| u64::from_be_bytes(*micros))
}

/// The same message of a replication stream, with its names and values in UTF-8.
pub fn recoded(message: &[u8], decode: impl Fn(&[u8]) -> String) -> Result<Vec<u8>> {
    let (mut cursor, mut out) = (Cursor(message), Vec::with_capacity(message.len()));
    let name = |cursor: &mut Cursor, out: &mut Vec<u8>| {
        out.extend(decode(cursor.until_zero()?).replace('\0', "\\x").bytes().chain([0]));
        Ok::<_, Error>(())
    };
    match (message.first(), message.get(HEADER_BYTES)) {
        (Some(b'w'), Some(b'R')) => {
            out.extend(cursor.take(HEADER_BYTES + 5)?);
            (0..2).try_for_each(|_| name(&mut cursor, &mut out))?;
            out.extend(cursor.take(3)?);
            while !cursor.0.is_empty() {
                out.push(cursor.byte()?);
                name(&mut cursor, &mut out)?;
                out.extend(cursor.take(8)?);
            }
        }
        (Some(b'w'), Some(b'I' | b'U' | b'D')) => {
            out.extend(cursor.take(HEADER_BYTES + 5)?);
            while !cursor.0.is_empty() {
                let kind = cursor.byte()?;
                out.push(kind);
                match kind {
                    // The start of a row, with the number of its values.
                    b'N' | b'O' | b'K' => out.extend(cursor.take(2)?),
                    b't' => {
                        let text = decode(cursor.word().and_then(|length| cursor.take(length as usize))?);
                        out.extend((text.len() as u32).to_be_bytes().into_iter().chain(text.into_bytes()));
                    }
                    _ => {}
                }
            }
        }
        _ => out.extend(message),
    }
    Ok(out)
}

/// The same `DataRow`, with its values in UTF-8.
pub fn recoded_row(message: &[u8], decode: impl Fn(&[u8]) -> String) -> Result<Vec<u8>> {
    let (mut cursor, mut out) = (Cursor(message), Vec::with_capacity(message.len()));
    out.extend(cursor.take(2)?);
    while !cursor.0.is_empty() {
        match cursor.word()? {
            null @ u32::MAX => out.extend(null.to_be_bytes()),
            length => {
                let text = decode(cursor.take(length as usize)?);
                out.extend((text.len() as u32).to_be_bytes().into_iter().chain(text.into_bytes()));
            }
        }
    }
    Ok(out)
}

/// The values of a `DataRow`.
pub fn row(message: &[u8]) -> Result<Vec<Option<&str>>> {
    let mut cursor = Cursor(message);
    let value = |cursor: &mut _| match Cursor::word(cursor)? {
        u32::MAX => Ok(None),
        length => Cursor::text(cursor, length as usize).map(Some),
    };
    (0..cursor.count()?).map(|_| value(&mut cursor)).collect()
}

/// What an `ErrorResponse` says, under its own SQLSTATE.
pub fn error(message: &[u8]) -> Error {
    let field = |tag| message.split(|&byte| byte == 0).find_map(|field| field.strip_prefix(&[tag]));
    let code = field(b'C').and_then(|code| str::from_utf8(code).ok()).filter(|it| it.len() == 5 && it.is_ascii());
    let text = String::from_utf8_lossy(field(b'M').unwrap_or_default());
    // An undefined function, table or type, in the text of a function.
    let lacks_name = matches!(code, Some("42883" | "42P01" | "42704")) && field(b'q').is_some();
    let hint = if lacks_name { format!(" ({})", super::path::HINT) } else { String::new() };
    code.map_or(SqlState::PROTOCOL_VIOLATION, SqlState::new).error(format!("PostgreSQL says: {text}{hint}"))
}

/// Reads a place as PostgreSQL prints it.
pub fn lsn(text: &str) -> Result<Lsn> {
    let half = |half| u32::from_str_radix(half, 16).map(u64::from).map_err(|_| violation());
    let (high, low) = text.split_once('/').ok_or_else(violation)?;
    Ok(half(high)? << 32 | half(low)?)
}

pub fn violation() -> Error {
    SqlState::PROTOCOL_VIOLATION.error("the server sent something that PostgreSQL's protocol doesn't allow here")
}

pub fn broken(error: io::Error) -> Error {
    DOWN.error(format!("the connection is broken: {error}"))
}

struct Cursor<'a>(&'a [u8]);

impl<'a> Cursor<'a> {
    fn event(&mut self, at: Lsn) -> Result<Event<'a>> {
        Ok(match self.byte()? {
            b'B' => Event::Begin(self.lsn()?, self.array().map(u64::from_be_bytes)?, self.word()?),
            b'C' => Event::Commit(self.take(9).and_then(|_| self.lsn())?),
            b'R' => {
                let (table, _schema, _name, identity) = (self.word()?, self.name()?, self.name()?, self.byte()?);
                let columns = (0..self.count()?).map(|_| self.attribute()).collect::<Result<_>>()?;
                Event::Relation(table, Layout { is_full: identity == b'f', columns })
            }
            b'I' | b'U' | b'D' => {
                let (table, mut old, mut new) = (self.word()?, None, None);
                while !self.0.is_empty() {
                    match (self.byte()?, self.tuple()?) {
                        (b'N', values) => new = Some(values),
                        (_, values) => old = Some(values),
                    }
                }
                Event::Change { at, table, old, new }
            }
            b'T' => {
                let (count, _options) = (self.word()?, self.byte()?);
                Event::Truncate((0..count).map(|_| self.word()).collect::<Result<_>>()?)
            }
            b'O' | b'Y' | b'M' => Event::Other,
            _ => return Err(violation()),
        })
    }

    fn attribute(&mut self) -> Result<Attribute> {
        let (flags, name, type_oid, _modifier) = (self.byte()?, self.name()?.into(), self.word()?, self.word()?);
        Ok(Attribute { name, in_identity: flags & 1 == 1, type_oid })
    }

    fn tuple(&mut self) -> Result<Vec<Value<'a>>> {
        let count = self.count()?;
        let mut values = Vec::with_capacity(count.into());
        for _ in 0..count {
            values.push(match self.byte()? {
                b'n' => Value::Null,
                b'u' => Value::Unchanged,
                b't' => Value::Text(self.word().and_then(|length| self.text(length as usize))?),
                _ => return Err(violation()),
            });
        }
        Ok(values)
    }

    fn take(&mut self, count: usize) -> Result<&'a [u8]> {
        self.0.split_off(..count).ok_or_else(violation)
    }

    fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        Ok(self.take(N)?.try_into().expect("as many as were asked for"))
    }

    fn byte(&mut self) -> Result<u8> {
        self.array().map(u8::from_be_bytes)
    }

    fn count(&mut self) -> Result<u16> {
        self.array().map(u16::from_be_bytes)
    }

    fn word(&mut self) -> Result<u32> {
        self.array().map(u32::from_be_bytes)
    }

    fn lsn(&mut self) -> Result<Lsn> {
        self.array().map(u64::from_be_bytes)
    }

    fn text(&mut self, length: usize) -> Result<&'a str> {
        str::from_utf8(self.take(length)?).map_err(|_| violation())
    }

    fn name(&mut self) -> Result<&'a str> {
        str::from_utf8(self.until_zero()?).map_err(|_| violation())
    }

    fn until_zero(&mut self) -> Result<&'a [u8]> {
        let bytes = self.take(self.0.iter().position(|&byte| byte == 0).ok_or_else(violation)?)?;
        self.byte().map(|_| bytes)
    }
}
