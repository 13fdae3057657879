//! Names the form of a file that is not in its statement's format, by its first bytes. It never chooses how a file is read.

use seamline_core::Result;

use crate::copy::{SIGNATURE, malformed};

/// How many of a file's first bytes are looked at.
pub const HEAD_BYTES: u64 = 256;

const DECOMPRESS: &str = "decompress it, or use gzip or zstd";
const CONVERT: &str = "convert it to Parquet, CSV or JSON Lines";
const RECODE: &str = "save it in UTF-8";

/// How each form begins, its name, and what to do about it.
const FORMS: [(&[u8], &str, &str); 17] = [
    (b"\x1f\x8b", "compressed with gzip", "text is decompressed if its name ends in .gz"),
    (b"\x28\xb5\x2f\xfd", "compressed with zstd", "text is decompressed if its name ends in .zst"),
    (b"BZh", "compressed with bzip2", DECOMPRESS),
    (b"\xfd7zXZ", "compressed with xz", DECOMPRESS),
    (b"\x04\x22\x4d\x18", "compressed with LZ4", DECOMPRESS),
    (b"\xff\x06\0\0sNaPpY", "compressed with Snappy", DECOMPRESS),
    (b"7z\xbc\xaf", "a 7-Zip archive", "unpack it"),
    (b"PK\x03\x04", "a ZIP archive or an Excel workbook", "unpack it, or save the sheet as CSV"),
    (b"\xd0\xcf\x11\xe0", "an Excel workbook", "save the sheet as CSV"),
    (b"Obj\x01", "an Avro file", CONVERT),
    (b"ORC", "an ORC file", CONVERT),
    (b"ARROW1", "an Arrow or Feather file", CONVERT),
    (b"SQLite format 3", "an SQLite database", CONVERT),
    (b"\xff\xfe", "in UTF-16 or UTF-32", RECODE),
    (b"\xfe\xff", "in UTF-16", RECODE),
    (PARQUET, "a Parquet file", "use FORMAT parquet"),
    (SIGNATURE, "in PostgreSQL's binary format", "use FORMAT binary"),
];

pub const PARQUET: &[u8] = b"PAR1";

/// Fails if a file with this `head` is in one of those forms. Text may begin as some do, but has no control character beside its
/// `delimiter`.
pub fn check(head: &[u8], delimiter: u8) -> Result<()> {
    let is_control = |&byte: &u8| byte < b' ' && ![b'\t', b'\n', b'\r', delimiter].contains(&byte);
    let is_binary = head.iter().take(HEAD_BYTES as usize).any(is_control);
    match FORMS.iter().find(|(start, ..)| is_binary && head.starts_with(start)) {
        Some((_, form, advice)) => Err(malformed(format!("it is {form}, which can't be read this way; {advice}"))),
        None => Ok(()),
    }
}
