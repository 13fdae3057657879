//! The options of `COPY`.

use seamline_core::source::Secret;
use seamline_core::{Result, SqlState};

use crate::error::{INVALID_COLUMN_REFERENCE, refuse, unsupported};
use crate::read::Field;
use crate::statement::Statement;
use crate::statement::lake_table::{LakeCatalog, LakeTable};
use crate::statement::write::{CopyEncoding, CopyFormat, CopyStyle, FileOptions, Target};
use crate::value::{array, parse_boolean};

/// What is copied.
pub enum Copied<'a> {
    Into(&'a Target),
    Out(&'a [Field]),
}

impl Copied<'_> {
    /// The places of the columns that an `option` lists.
    fn places(&self, option: &str, list: &str) -> Result<Vec<usize>> {
        let names: Vec<&str> = match self {
            Self::Into(target) => target.columns.iter().map(|&index| &*target.relation.columns[index].name).collect(),
            Self::Out(fields) => fields.iter().map(|field| &*field.name).collect(),
        };
        if list == "*" {
            return Ok((0..names.len()).collect());
        }
        let missing = |name: &str| match self {
            Self::Into(target) if target.relation.position(name).is_some() => {
                INVALID_COLUMN_REFERENCE.error(format!("{option} column \"{name}\" not referenced by COPY"))
            }
            _ => SqlState::UNDEFINED_COLUMN.error(format!("column \"{name}\" does not exist")),
        };
        array::split(list)?
            .iter()
            .flatten()
            .map(|name| names.iter().position(|own| own == name).ok_or_else(|| missing(name)))
            .collect()
    }
}

fn encoding(name: &str) -> Result<CopyEncoding> {
    Ok(match &*name.replace(|c: char| !c.is_ascii_alphanumeric(), "").to_ascii_lowercase() {
        "utf8" | "unicode" => CopyEncoding::Utf8,
        "latin1" | "iso88591" => CopyEncoding::Latin1,
        "latin9" | "iso885915" => CopyEncoding::Latin9,
        "win1252" | "windows1252" => CopyEncoding::Win1252,
        _ => return Err(unsupported("an encoding other than UTF8, LATIN1, LATIN9 or WIN1252")),
    })
}

/// Fails if it is, and has options other than the `allowed` ones.
fn is_parquet(path: &str, options: &[(String, Option<String>)], allowed: &[&str]) -> Result<bool> {
    let is_parquet = option(options, "format").map_or(path.ends_with(".parquet"), |format| format == "parquet");
    let has_others = options.iter().any(|(name, _)| !allowed.contains(&&**name));
    refuse([(is_parquet && has_others, "an option of COPY in Parquet")])?;
    Ok(is_parquet)
}

fn option<'a>(options: &'a [(String, Option<String>)], name: &str) -> Option<&'a str> {
    options.iter().find(|option| option.0 == name).map(|option| option.1.as_deref().unwrap_or("true"))
}

fn skips_bad_rows(options: &[(String, Option<String>)]) -> Result<bool> {
    match &*option(options, "on_error").unwrap_or("stop").to_ascii_lowercase() {
        "stop" => Ok(false),
        "ignore" => Ok(true),
        other => Err(SqlState::INVALID_ARGUMENT.error(format!("COPY ON_ERROR \"{other}\" not recognized"))),
    }
}

pub fn export(rows: Statement, path: &str, options: &[(String, Option<String>)]) -> Result<Statement> {
    let Statement::Query(query) = &rows else { return Err(unsupported("COPY of SUBSCRIBE to a file")) };
    refuse([
        (
            !is_parquet(path, options, &["format"])?,
            "COPY to a file in a format other than parquet (psql's \\copy takes a file)",
        ),
        (query.fields().is_empty(), "Parquet without columns"),
    ])?;
    let mut names = std::collections::BTreeSet::new();
    match query.fields().iter().find(|field| !names.insert(&field.name)) {
        Some(Field { name, .. }) => {
            Err(SqlState::DUPLICATE_COLUMN.error(format!("column \"{name}\" specified more than once")))
        }
        None => Ok(Statement::Export(Box::new(rows), path.into())),
    }
}

/// The style is none for Parquet, which the files of a Delta Lake or Iceberg table are in too.
pub fn style_of_files(
    path: &str,
    options: &[(String, Option<String>)],
    target: &Target,
) -> Result<(Option<CopyStyle>, FileOptions, Option<Box<LakeTable>>)> {
    check_distinct(options)?;
    let file_options = FileOptions {
        are_plain: option(options, "plain_files").map_or(Ok(false), boolean)?,
        uses_folders: option(options, "hive_partitioning").map_or(Ok(true), boolean)?,
        skips_bad_rows: skips_bad_rows(options)?,
    };
    if let Some(table) = lake_table(options)? {
        return Ok((None, file_options, Some(table.into())));
    }
    let is_parquet = is_parquet(path, options, &["format", "on_error", "plain_files"])?;
    let of_style = options.iter().filter(|(name, _)| !["hive_partitioning", "plain_files"].contains(&&**name));
    let of_style = Vec::from_iter(of_style.cloned());
    Ok(((!is_parquet).then(|| style(&of_style, Copied::Into(target))).transpose()?, file_options, None))
}

fn lake_table(options: &[(String, Option<String>)]) -> Result<Option<LakeTable>> {
    let Some(format @ ("delta" | "iceberg")) = option(options, "format") else { return Ok(None) };
    let text = |name| option(options, name).map(String::from);
    for (name, value) in options {
        let needs = match name.as_str() {
            "format" | "on_error" | "version" => None,
            "catalog" | "warehouse" | "token" | "credential" if format == "iceberg" => Some("catalog"),
            "scope" if format == "iceberg" => Some("credential"),
            _ => {
                return Err(
                    SqlState::SYNTAX_ERROR.error(format!("option \"{name}\" not recognized with FORMAT {format}"))
                );
            }
        };
        if value.is_none() {
            return Err(SqlState::SYNTAX_ERROR.error(format!("option \"{name}\" needs a value")));
        } else if let Some(needed) = needs.filter(|needed| option(options, needed).is_none()) {
            return Err(SqlState::SYNTAX_ERROR.error(format!("option \"{name}\" needs the option \"{needed}\"")));
        }
    }
    if text("token").and(text("credential")).is_some() {
        return Err(SqlState::SYNTAX_ERROR.error("give either TOKEN or CREDENTIAL"));
    }
    let bad_version =
        |_| SqlState::INVALID_ARGUMENT.error("VERSION is a Delta Lake table's version, or an Iceberg snapshot's id");
    let version = option(options, "version");
    Ok(Some(if format == "delta" {
        LakeTable::Delta { version: version.map(str::parse).transpose().map_err(bad_version)? }
    } else {
        let catalog = text("catalog").map(|address| LakeCatalog {
            address: Secret(address),
            warehouse: text("warehouse"),
            token: text("token").map(Secret),
            credential: text("credential").map(Secret),
            scope: text("scope"),
        });
        LakeTable::Iceberg { snapshot: version.map(str::parse).transpose().map_err(bad_version)?, catalog }
    }))
}

fn check_distinct(options: &[(String, Option<String>)]) -> Result<()> {
    match options.iter().enumerate().any(|(place, (name, _))| options[..place].iter().any(|other| other.0 == *name)) {
        true => Err(SqlState::SYNTAX_ERROR.error("conflicting or redundant options")),
        false => Ok(()),
    }
}

fn boolean(value: &str) -> Result<bool> {
    parse_boolean(value).map_err(|error| SqlState::SYNTAX_ERROR.error(error.message))
}

pub fn style(options: &[(String, Option<String>)], copied: Copied) -> Result<CopyStyle> {
    let invalid = |message: String| SqlState::INVALID_ARGUMENT.error(message);
    check_distinct(options)?;
    for (name, _) in options {
        match name.as_str() {
            "format" | "delimiter" | "null" | "header" | "quote" | "escape" | "freeze" => {}
            "encoding" | "force_null" | "force_not_null" | "force_quote" | "on_error" => {}
            "plain_files" => return Err(unsupported("PLAIN_FILES without a path")),
            _ => return Err(SqlState::SYNTAX_ERROR.error(format!("option \"{name}\" not recognized"))),
        }
    }
    let option = |name: &str| option(options, name);
    let byte = |name: &str, default: u8| match option(name).map(str::as_bytes) {
        None => Ok(default),
        Some(&[byte]) if !b"\r\n".contains(&byte) => Ok(byte),
        Some(_) => Err(SqlState::NOT_SUPPORTED.error(format!("COPY {name} must be a single one-byte character"))),
    };
    let format = match option("format").unwrap_or("text") {
        "text" => CopyFormat::Text,
        "csv" => CopyFormat::Csv,
        "binary" => CopyFormat::Binary,
        "json" => CopyFormat::Json,
        "delta" | "iceberg" => {
            let reason = "a Delta Lake or Iceberg table can only be copied from a path, with --external";
            return Err(SqlState::NOT_SUPPORTED.error(reason));
        }
        "avro" | "orc" => {
            return Err(unsupported(format!("COPY in the format {}", option("format").unwrap_or_default())));
        }
        "parquet" => {
            return Err(SqlState::NOT_SUPPORTED.error("Parquet can only be copied from a path, with --external"));
        }
        other => return Err(invalid(format!("COPY format \"{other}\" not recognized"))),
    };
    let (is_csv, is_out) = (format == CopyFormat::Csv, matches!(copied, Copied::Out(_)));
    let encoding = encoding(option("encoding").unwrap_or("utf8"))?;
    let matches_header = option("header").is_some_and(|value| value.eq_ignore_ascii_case("match"));
    let forced = |name: &str| {
        let (Some(list), shown) = (option(name), name.to_ascii_uppercase()) else { return Ok(Vec::new()) };
        refuse([
            (!is_csv, &format!("{shown} outside CSV")),
            (is_out != (name == "force_quote"), &format!("{shown} in this direction")),
        ])?;
        copied.places(&shown, list)
    };
    refuse([
        (!is_csv && option("quote").or(option("escape")).is_some(), "QUOTE or ESCAPE outside CSV"),
        (
            format == CopyFormat::Binary && option("delimiter").or(option("null")).or(option("header")).is_some(),
            "an option of binary COPY",
        ),
        (
            format == CopyFormat::Json && option("delimiter").or(option("null")).or(option("header")).is_some(),
            "DELIMITER, NULL or HEADER in JSON",
        ),
        (format == CopyFormat::Json && is_out, "COPY TO in JSON"),
        (matches_header && is_out, "HEADER MATCH in COPY TO"),
        (
            encoding != CopyEncoding::Utf8 && (is_out || format == CopyFormat::Binary),
            "in COPY TO or binary COPY, an encoding other than UTF8",
        ),
    ])?;
    let header = option("header").filter(|_| !matches_header).map_or(Ok(matches_header), boolean)?;
    let skips_bad_rows = skips_bad_rows(options)?;
    if is_out && option("on_error").is_some() {
        return Err(invalid("COPY ON_ERROR cannot be used with COPY TO".into()));
    } else if skips_bad_rows && format == CopyFormat::Binary {
        return Err(SqlState::SYNTAX_ERROR.error("only ON_ERROR STOP is allowed in BINARY mode"));
    }
    let delimiter = byte("delimiter", if is_csv { b',' } else { b'\t' })?;
    // Nothing quotes a newline in JSON Lines, and they have no zero byte.
    let quote = byte("quote", if format == CopyFormat::Json { 0 } else { b'"' })?;
    if if is_csv { delimiter == quote } else { b"\\.".contains(&delimiter) || delimiter.is_ascii_alphanumeric() } {
        return Err(invalid(format!("COPY delimiter cannot be \"{}\"", char::from(delimiter))));
    }
    let null = option("null").unwrap_or(if is_csv { "" } else { "\\N" }).into();
    Ok(CopyStyle {
        format,
        delimiter,
        null,
        header,
        quote,
        escape: byte("escape", quote)?,
        matches_header,
        encoding,
        force_null: forced("force_null")?,
        force_not_null: forced("force_not_null")?,
        force_quote: forced("force_quote")?,
        skips_bad_rows,
    })
}
