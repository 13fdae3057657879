//! The options of `COPY`.

use seamline_core::{Result, SqlState};

use crate::error::refuse;
use crate::statement::write::{CopyFormat, CopyStyle};
use crate::value::parse_boolean;

/// None for Parquet.
pub fn style_of_files(path: &str, options: &[(String, Option<String>)]) -> Result<Option<CopyStyle>> {
    let is_parquet = match options.iter().find(|(name, _)| name == "format") {
        Some((_, format)) => format.as_deref() == Some("parquet"),
        None => path.ends_with(".parquet"),
    };
    refuse([(is_parquet && options.iter().any(|(name, _)| name != "format"), "an option of COPY from Parquet")])?;
    (!is_parquet).then(|| style(options)).transpose()
}

pub fn style(options: &[(String, Option<String>)]) -> Result<CopyStyle> {
    let invalid = |message: String| SqlState::INVALID_ARGUMENT.error(message);
    for (place, (name, value)) in options.iter().enumerate() {
        let is_utf8 = value.as_ref().is_some_and(|value| value.replace('-', "").eq_ignore_ascii_case("utf8"));
        match name.as_str() {
            _ if options[..place].iter().any(|other| other.0 == *name) => {
                return Err(SqlState::SYNTAX_ERROR.error("conflicting or redundant options"));
            }
            "format" | "delimiter" | "null" | "header" | "quote" | "escape" | "freeze" => {}
            "encoding" => refuse([(!is_utf8, "an encoding other than UTF8")])?,
            _ => return Err(SqlState::SYNTAX_ERROR.error(format!("option \"{name}\" not recognized"))),
        }
    }
    let option =
        |name: &str| options.iter().find(|option| option.0 == name).map(|option| option.1.as_deref().unwrap_or("true"));
    let byte = |name: &str, default: u8| match option(name).map(str::as_bytes) {
        None => Ok(default),
        Some(&[byte]) if !b"\r\n".contains(&byte) => Ok(byte),
        Some(_) => Err(SqlState::NOT_SUPPORTED.error(format!("COPY {name} must be a single one-byte character"))),
    };
    let format = match option("format").unwrap_or("text") {
        "text" => CopyFormat::Text,
        "csv" => CopyFormat::Csv,
        "binary" => CopyFormat::Binary,
        "parquet" => {
            return Err(SqlState::NOT_SUPPORTED.error("Parquet can only be copied from a path, with --external"));
        }
        other => return Err(invalid(format!("COPY format \"{other}\" not recognized"))),
    };
    let is_csv = format == CopyFormat::Csv;
    refuse([
        (!is_csv && option("quote").or(option("escape")).is_some(), "QUOTE or ESCAPE outside CSV"),
        (
            format == CopyFormat::Binary && option("delimiter").or(option("null")).or(option("header")).is_some(),
            "an option of binary COPY",
        ),
        (option("header") == Some("match"), "HEADER MATCH"),
    ])?;
    let header = option("header")
        .map_or(Ok(false), parse_boolean)
        .map_err(|error| SqlState::SYNTAX_ERROR.error(error.message))?;
    let (delimiter, quote) = (byte("delimiter", if is_csv { b',' } else { b'\t' })?, byte("quote", b'"')?);
    if if is_csv { delimiter == quote } else { b"\\.".contains(&delimiter) || delimiter.is_ascii_alphanumeric() } {
        return Err(invalid(format!("COPY delimiter cannot be \"{}\"", char::from(delimiter))));
    }
    let null = option("null").unwrap_or(if is_csv { "" } else { "\\N" }).into();
    Ok(CopyStyle { format, delimiter, null, header, quote, escape: byte("escape", quote)? })
}
