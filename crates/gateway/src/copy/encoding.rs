//! Data in an encoding of one byte to a character, as UTF-8. All of those agree with ASCII, and so in what delimits and quotes.

use seamline_sql::CopyEncoding;

/// What a byte becomes that stands for no character. It is never part of UTF-8.
pub const UNDEFINED: u8 = 0xff;

/// The characters from 0x80 and from 0xa4 on in which these differ from Latin-1. A space is none.
const WIN_1252: &str = "€ ‚ƒ„…†‡ˆ‰Š‹Œ Ž  ‘’“”•–—˜™š›œ žŸ";
const LATIN_9: &str = "€¥Š§š©ª«¬\u{ad}®¯°±²³Žµ¶·ž¹º»ŒœŸ";

pub fn append_as_utf8(encoding: CopyEncoding, data: &[u8], out: &mut Vec<u8>) {
    let (first, own) = match encoding {
        CopyEncoding::Utf8 => return out.extend_from_slice(data),
        CopyEncoding::Latin1 => (0x80, ""),
        CopyEncoding::Latin9 => (0xa4, LATIN_9),
        CopyEncoding::Win1252 => (0x80, WIN_1252),
    };
    for &byte in data {
        match byte.checked_sub(first).and_then(|place| own.chars().nth(place.into())) {
            Some(' ') => out.push(UNDEFINED),
            own => out.extend_from_slice(own.unwrap_or(byte.into()).encode_utf8(&mut [0; 4]).as_bytes()),
        }
    }
}
