//! Converts upstream's text to UTF-8, where the server can't be left to do so.
//!
//! A database whose encoding has one byte for each character may hold bytes that have no form in UTF-8, and PostgreSQL would
//! fail the whole stream at one. Some multibyte encodings have two characters with one form, which would make one key of two.
//! So such text is taken as it is and converted here, by a table that the server has filled. A value with a character that
//! has no form of its own gets a zero byte, which no type takes, and so is rejected like any other that its column can't hold.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;

use seamline_core::Result;

use super::connection::Connection;
use super::wire::violation;

/// PostgreSQL's errors for text that can't be converted.
pub const UNCONVERTIBLE: [&str; 2] = ["22021", "22P05"];

/// Has the server send text as it is stored. It also takes the text of later queries so.
pub const SEND_AS_STORED: &str = "SET client_encoding = 'SQL_ASCII'";

/// The bytes and the form of each multibyte character that is the same after a round trip through UTF-8. Characters are made of
/// one of the `$PREFIXES` and one more byte. Only PL/pgSQL can pass over those that the server refuses, in one request.
const ROUND_TRIPS: &str = "DO $$ DECLARE own name := getdatabaseencoding(); code bytea; codes bytea[] := '{}'; BEGIN
        FOR code IN WITH high(byte) AS (SELECT to_hex(generate_series(161, 254)))
            SELECT decode(prefix || byte, 'hex') FROM ($PREFIXES) prefixes(prefix), high
        LOOP BEGIN
            CONTINUE WHEN convert(convert(code, own, 'UTF8'), 'UTF8', own) <> code;
        EXCEPTION WHEN character_not_in_repertoire OR untranslatable_character THEN CONTINUE;
        END; codes := codes || code; END LOOP;
        PERFORM set_config('seamline.codes', codes::text, true);
    END $$;
    SELECT encode(code, 'hex'), convert_from(code, getdatabaseencoding())
    FROM unnest(current_setting('seamline.codes')::bytea[]) code";

pub enum Encoding {
    /// `SQL_ASCII`, whose bytes are taken for UTF-8.
    Undeclared,
    /// The characters for the bytes from 128 on, where they have any.
    SingleByte(Vec<Option<char>>),
    /// One of the EUC encodings in which different text can have the same form in UTF-8.
    Ambiguous {
        /// The length in bytes of a character that begins with 0x8e.
        shifted_length: usize,
        /// The form of each character that has one to itself, by its bytes.
        forms: BTreeMap<Vec<u8>, String>,
    },
}

impl Encoding {
    /// Has the server send text as it is stored, unless it is better left to convert that itself.
    pub async fn take_over(connection: &mut Connection) -> Result<Option<Self>> {
        let single_byte =
            "SELECT getdatabaseencoding() WHERE pg_encoding_max_length(pg_char_to_encoding(getdatabaseencoding())) = 1";
        let encoding = match connection.column(single_byte).await?.pop().as_deref() {
            None if let Some(ambiguous) = Self::if_ambiguous(connection).await? => ambiguous,
            None => return Ok(None),
            Some("SQL_ASCII") => Self::Undeclared,
            Some(_) => Self::SingleByte(characters(connection).await?),
        };
        connection.query(SEND_AS_STORED).await.map(|_| Some(encoding))
    }

    /// The database's encoding, if the server's own conversion would make different text alike.
    pub async fn if_ambiguous(connection: &mut Connection) -> Result<Option<Self>> {
        let (shifted_length, shifted) = match &*connection.column("SELECT getdatabaseencoding()").await?.concat() {
            "EUC_JP" | "EUC_JIS_2004" => (2, "SELECT '8e' UNION ALL SELECT '8f' || byte FROM high"),
            "EUC_TW" => (4, "SELECT '8ea' || plane || byte FROM generate_series(1, 7) plane, high"),
            _ => return Ok(None),
        };
        let query = ROUND_TRIPS.replace("$PREFIXES", &format!("SELECT byte FROM high UNION ALL {shifted}"));
        let mut forms = BTreeMap::new();
        for row in connection.query(&query).await? {
            let [code, form] = <[String; 2]>::try_from(row).map_err(|_| violation())?;
            let code = u32::from_str_radix(&code, 16).map_err(|_| violation())?.to_be_bytes();
            forms.insert(Vec::from_iter(code.into_iter().filter(|&byte| byte != 0)), form);
        }
        // A form may be a letter and a mark. With that mark as a character too, two characters would spell it as well.
        let marks = BTreeSet::from_iter(forms.values().flat_map(|form| form.chars().skip(1)).map(String::from));
        forms.retain(|_, form| !marks.contains(form));
        Ok(Some(Self::Ambiguous { shifted_length, forms }))
    }

    /// Different bytes give different text, so that a rejected key still names its row.
    pub fn decode(&self, bytes: &[u8]) -> String {
        let mut text = String::with_capacity(bytes.len());
        let escape = |text: &mut String, character: &[u8]| {
            let code = character.iter().fold(0, |code, &byte| code << 8 | u32::from(byte));
            write!(text, "\0{code:02x};").expect("writing to memory");
        };
        match self {
            Self::Undeclared => bytes.utf8_chunks().for_each(|chunk| {
                text.push_str(chunk.valid());
                chunk.invalid().iter().for_each(|&byte| escape(&mut text, &[byte]));
            }),
            Self::SingleByte(upper) => bytes.iter().for_each(|&byte| {
                match byte.checked_sub(128).map_or(Some(byte.into()), |index| upper[usize::from(index)]) {
                    Some(character) => text.push(character),
                    None => escape(&mut text, &[byte]),
                }
            }),
            Self::Ambiguous { shifted_length, forms } => {
                let mut rest = bytes;
                while let Some(&first) = rest.first() {
                    let length = match first {
                        ..0x80 => 1,
                        0x8e => *shifted_length,
                        0x8f => 3,
                        _ => 2,
                    };
                    let character;
                    (character, rest) = rest.split_at(length.min(rest.len()));
                    match first.is_ascii() {
                        true => text.push(first.into()),
                        false if let Some(form) = forms.get(character) => text.push_str(form),
                        false => escape(&mut text, character),
                    }
                }
            }
        }
        text
    }
}

/// Why a value is rejected, if [`Encoding::decode`] has marked it.
pub fn flaw(text: &str) -> Option<String> {
    let (code, _) = text.split_once('\0')?.1.split_once(';')?;
    Some(format!("its character 0x{code} has no form in UTF-8 that is its own"))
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
