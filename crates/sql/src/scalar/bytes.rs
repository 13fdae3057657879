//! Functions of `bytea`.

use arrow::array::ArrayRef;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use md5::Md5;
use seamline_core::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256, Sha512};

use crate::error::{INVALID_CHARACTER, unsupported};
use crate::value::rows::{Rows, reader};
use crate::value::{Type, parse_hex};

const BASE64_LINE: usize = 57;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Bytes {
    Append,
    Length,
    Md5,
    Sha256,
    Sha512,
    Encode,
    Decode,
    /// `convert_to`.
    OfText,
    /// `convert_from`.
    ToText,
}

fn unknown(encoding: &str) -> Error {
    match encoding.eq_ignore_ascii_case("escape") {
        true => unsupported("the encoding \"escape\""),
        false => SqlState::INVALID_ARGUMENT.error(format!("unrecognized encoding: \"{encoding}\"")),
    }
}

fn check_utf8(encoding: &str) -> Result<()> {
    crate::error::refuse([(!encoding.replace('-', "").eq_ignore_ascii_case("utf8"), "an encoding other than UTF8")])
}

/// PostgreSQL ignores spare bits, and after the first padding goes on with groups that are as short as that one.
fn parse_base64(text: &str) -> Option<Vec<u8>> {
    let digits = Vec::from_iter(text.bytes().filter(|byte| !b" \t\n\r".contains(byte)));
    let ((groups, []), mut bytes, mut length) = (digits.as_chunks::<4>(), Vec::new(), 3) else { return None };
    for group in groups {
        let mut bits = 0u32;
        for (place, &digit) in group.iter().enumerate() {
            if digit == b'=' && length == 3 {
                length = (place >= 2).then(|| place - 1)?;
            }
            let value = base64::alphabet::STANDARD.as_str().bytes().position(|own| own == digit);
            bits = bits << 6 | value.or((digit == b'=').then_some(0))? as u32;
        }
        bytes.extend_from_slice(&bits.to_be_bytes()[1..=length]);
    }
    Some(bytes)
}

impl Bytes {
    pub(super) fn apply<'a>(self, rows: Rows<'a>) -> Result<ArrayRef> {
        match self {
            Self::Append => rows.map2(|a: &[u8], b: &[u8]| Ok([a, b].concat())),
            Self::Length => rows.map(|bytes: &[u8]| Ok(bytes.len() as i32)),
            Self::Md5 => rows.texts(reader(&rows.0[0]), |bytes: &[u8], out| {
                let mut digits = [0; 32];
                hex::encode_to_slice(Md5::digest(bytes), &mut digits).expect("two digits for each byte");
                out.extend(digits);
            }),
            Self::Sha256 => rows.map(|bytes: &[u8]| Ok(Sha256::digest(bytes).to_vec())),
            Self::Sha512 => rows.map(|bytes: &[u8]| Ok(Sha512::digest(bytes).to_vec())),
            Self::Encode => rows.map2(|bytes: &[u8], encoding: &str| match encoding.to_ascii_lowercase().as_str() {
                "hex" => Ok(hex::encode(bytes)),
                "base64" => {
                    let line =
                        |part: &[u8]| BASE64_STANDARD.encode(part) + if part.len() == BASE64_LINE { "\n" } else { "" };
                    Ok(bytes.chunks(BASE64_LINE).map(line).collect())
                }
                _ => Err(unknown(encoding)),
            }),
            Self::Decode => rows.map2(|text: &str, encoding: &str| match encoding.to_ascii_lowercase().as_str() {
                "hex" => parse_hex(text),
                "base64" => parse_base64(text).ok_or_else(|| SqlState::INVALID_ARGUMENT.error("invalid base64 data")),
                _ => Err(unknown(encoding)),
            }),
            Self::OfText => rows.map2(|text: &'a str, encoding| check_utf8(encoding).map(|()| text.as_bytes())),
            Self::ToText => rows.map2(|bytes: &'a [u8], encoding| {
                check_utf8(encoding)?;
                Type::Text.fit(
                    str::from_utf8(bytes)
                        .map_err(|_| INVALID_CHARACTER.error("invalid byte sequence for encoding \"UTF8\""))?,
                )
            }),
        }
    }
}
