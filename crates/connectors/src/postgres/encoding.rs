//! Reads the log of a database whose encoding has one byte for each character.
//!
//! Such a database may hold bytes that have no form in UTF-8, and PostgreSQL would fail the whole stream at one. So its log
//! is taken as it is and converted here, by a table that the server has filled. A value with such a byte gets a zero byte,
//! which no type takes, and so is rejected like any other that its column can't hold.

use std::fmt::Write;

use seamline_core::Result;

use super::connection::Connection;
use super::wire::violation;

/// PostgreSQL's errors for text that can't be converted.
pub const UNCONVERTIBLE: [&str; 2] = ["22021", "22P05"];

pub enum Encoding {
    /// `SQL_ASCII`, whose bytes are taken for UTF-8.
    Undeclared,
    /// The characters for the bytes from 128 on, where they have any.
    SingleByte(Vec<Option<char>>),
}

impl Encoding {
    /// Has the server send text as it is stored, unless it is better left to convert that itself.
    pub async fn take_over(connection: &mut Connection) -> Result<Option<Self>> {
        let single_byte =
            "SELECT getdatabaseencoding() WHERE pg_encoding_max_length(pg_char_to_encoding(getdatabaseencoding())) = 1";
        let encoding = match connection.column(single_byte).await?.pop().as_deref() {
            None => return Ok(None),
            Some("SQL_ASCII") => Self::Undeclared,
            Some(_) => Self::SingleByte(characters(connection).await?),
        };
        connection.query("SET client_encoding = 'SQL_ASCII'").await.map(|_| Some(encoding))
    }

    /// Different bytes give different text, so that a rejected key still names its row.
    pub fn decode(&self, bytes: &[u8]) -> String {
        let mut text = String::with_capacity(bytes.len());
        let escape = |text: &mut String, byte: u8| write!(text, "\0{byte:02x}").expect("writing to memory");
        match self {
            Self::Undeclared => bytes.utf8_chunks().for_each(|chunk| {
                text.push_str(chunk.valid());
                chunk.invalid().iter().for_each(|&byte| escape(&mut text, byte));
            }),
            Self::SingleByte(upper) => bytes.iter().for_each(|&byte| {
                match byte.checked_sub(128).map_or(Some(byte.into()), |index| upper[usize::from(index)]) {
                    Some(character) => text.push(character),
                    None => escape(&mut text, byte),
                }
            }),
        }
        text
    }
}

/// Why a value is rejected, if [`Encoding::decode`] has marked it.
pub fn flaw(text: &str) -> Option<String> {
    Some(format!("its byte 0x{} has no form in UTF-8", text.split_once('\0')?.1.get(..2)?))
}

/// Asks for all characters at once, and halves each range that the server refuses.
async fn characters(connection: &mut Connection) -> Result<Vec<Option<char>>> {
    let (mut characters, mut ranges) = (Vec::new(), Vec::from([(128, 256)]));
    while let Some((start, end)) = ranges.pop() {
        let sql = format!("SELECT chr(byte) FROM generate_series({start}, {end} - 1) byte ORDER BY byte");
        match connection.query_unless(&sql, &UNCONVERTIBLE).await? {
            Some(rows) => characters.extend(rows.concat().iter().map(|text| text.chars().next())),
            None if start + 1 == end => characters.push(None),
            None => ranges.extend([((start + end) / 2, end), (start, (start + end) / 2)]),
        }
    }
    Some(characters).filter(|all| all.len() == 128).ok_or_else(violation)
}
