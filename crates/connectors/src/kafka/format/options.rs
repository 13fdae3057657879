//! The options that declare what a topic's messages don't say about themselves.
//!
//! None has a default: a value that could be read in two ways is rejected until an option decides. See journal/debezium.md.

use seamline_core::Result;
use seamline_core::catalog::Relation;
use seamline_core::unread_fields::PARTIAL_COLUMNS;
use seamline_sql::Type;

use super::position::Position;
use crate::options::{Options, invalid};

/// The names of these options.
const NAMES: [&str; 12] = [
    "time_unit",
    "decimal_mode",
    "binary_mode",
    "unavailable_value",
    "replace_null_with_default",
    "field_aliases",
    "ignored_columns",
    "replica_identity",
    "text_arrays",
    "integer_arrays",
    "truncated_at",
    PARTIAL_COLUMNS,
];
/// Those that make sense only if Debezium writes the topic, as `replica_identity = 'default'` does.
const DEBEZIUM_ONLY: [&str; 3] = ["unavailable_value", "text_arrays", "integer_arrays"];

/// How a string stands for a number.
#[derive(Clone, Copy)]
pub enum DecimalMode {
    /// It has the number's digits.
    Digits,
    /// It has the unscaled number in base 64. Without a scale here, the column's applies.
    Unscaled(Option<i32>),
}

/// How a string stands for bytes.
#[derive(Clone, Copy)]
pub enum BinaryMode {
    /// Also base 64 in JSON, but with a placeholder for an omitted value.
    Bytes,
    Base64,
    Base64UrlSafe,
    Hex,
}

/// A table's `REPLICA IDENTITY` upstream.
#[derive(Clone, Copy, PartialEq)]
pub enum Identity {
    Default,
    /// The log has whole old rows, so a null array is NULL.
    Full,
}

/// What is declared of one column.
pub struct Declared {
    /// The unit of a number that stands for a timestamp, in nanoseconds.
    pub timestamp_unit: Option<i64>,
    /// The same for an interval. Only a unit that names the column applies, and it declares that no value has months.
    pub interval_unit: Option<i64>,
    pub decimal_mode: Option<DecimalMode>,
    pub binary_mode: Option<BinaryMode>,
    /// The other names that its field has had, and paths to it.
    pub aliases: Vec<String>,
    /// Whether it is NULL, whatever the messages say.
    pub is_ignored: bool,
    /// Whether it may be NULL where messages lack its field.
    pub is_partial: bool,
    /// Whether it is an array of `text`, `varchar`, `char`, `int` or `bigint` upstream too.
    pub has_placeholder: bool,
}

/// What is declared of a table.
pub struct Declarations {
    pub columns: Vec<Declared>,
    /// Whether any option shows that Debezium writes the topic.
    pub is_from_debezium: bool,
    /// Debezium's `unavailable.value.placeholder`.
    pub placeholder: Vec<u8>,
    /// Whether the producer may send a field's default in place of NULL, as Kafka Connect does unless told otherwise.
    pub replaces_nulls: bool,
    pub identity: Option<Identity>,
    /// The position of a truncation. No event up to it counts.
    pub truncated_at: Option<Position>,
}

impl Declarations {
    /// Accepts these options, so that they become part of the table's source.
    pub fn accept(options: &mut Options) {
        NAMES.into_iter().for_each(|name| drop(options.text(name)));
    }

    /// Fails if the options of a table's source are invalid, or if one can have no effect. Stored tables may have such a one.
    pub fn check(table: &Relation) -> Result<()> {
        Self::of(table)?;
        items(table, PARTIAL_COLUMNS).try_for_each(|name| column_named(table, PARTIAL_COLUMNS, name).map(drop))?;
        if items(table, "field_aliases").any(|item| item.ends_with('=')) {
            return Err(invalid("the option \"field_aliases\" is a list of column=field"));
        } else if table.key().is_empty() && option(table, "unavailable_value").is_some() {
            return Err(invalid("the option \"unavailable_value\" needs a table with a PRIMARY KEY; remove it"));
        }
        for (column, alias) in items(table, "field_aliases").filter_map(|item| item.rsplit_once('=')) {
            seamline_core::field_alias::check_notation(column.trim(), alias.trim()).map_err(invalid)?;
        }
        for name in ["time_unit", "decimal_mode", "binary_mode"] {
            for (column, _) in items(table, name).filter_map(|item| item.rsplit_once('=')) {
                let column = &table.columns[column_named(table, name, column.trim())?];
                let ty = Type::of(column);
                if !column.name.is_empty() && !applies_to(name, ty.element().unwrap_or(ty)) {
                    let column = &column.name;
                    return Err(invalid(format!(
                        "the option \"{name}\" has no effect on column \"{column}\" of type {ty}; remove it from the list"
                    )));
                }
            }
        }
        Ok(())
    }

    /// Reads and checks the options of a table's source.
    pub fn of(table: &Relation) -> Result<Self> {
        let units = List::new(table, "time_unit", "s, ms, us or ns", time_unit)?;
        let decimals = List::new(table, "decimal_mode", "string, double, precise or precise(scale)", decimal_mode)?;
        let binaries = List::new(table, "binary_mode", "bytes, base64, base64-url-safe or hex", binary_mode)?;
        let aliases = List::new(table, "field_aliases", "a field", |name| Some(name.to_owned()))?;
        if aliases.named(None).next().is_some() {
            return Err(invalid("the option \"field_aliases\" is a list of column=field"));
        }
        let ignored = items(table, "ignored_columns").map(|name| column_named(table, "ignored_columns", name));
        let ignored = ignored.collect::<Result<Vec<_>>>()?;
        if ignored.iter().any(|&column| table.columns[column].not_null) {
            return Err(invalid("the option \"ignored_columns\" names a column that can't be NULL"));
        }
        let text_arrays = arrays_named(table, "text_arrays", "text", is_array_of_text)?;
        let is_array_of_integers = |ty: Type| matches!(ty.element(), Some(Type::Int | Type::BigInt));
        let integer_arrays = arrays_named(table, "integer_arrays", "int or bigint", is_array_of_integers)?;
        let declared = |column: usize| Declared {
            timestamp_unit: units.get(column),
            interval_unit: units.named(Some(column)).last(),
            decimal_mode: decimals.get(column),
            binary_mode: binaries.get(column),
            aliases: aliases.named(Some(column)).collect(),
            is_ignored: ignored.contains(&column) || table.columns[column].name.is_empty(),
            is_partial: items(table, PARTIAL_COLUMNS).any(|name| name == table.columns[column].name),
            has_placeholder: text_arrays.contains(&column) || integer_arrays.contains(&column),
        };
        let placeholder = option(table, "unavailable_value").unwrap_or("__debezium_unavailable_value");
        let placeholder = placeholder.strip_prefix("hex:").map_or(Ok(placeholder.into()), hex::decode).ok();
        let replaces_nulls = option(table, "replace_null_with_default").unwrap_or("true").to_lowercase().parse();
        let identity = match option(table, "replica_identity").map(str::to_lowercase).as_deref() {
            None => None,
            Some("default") => Some(Identity::Default),
            Some("full") => Some(Identity::Full),
            Some(_) => return Err(invalid("the option \"replica_identity\" must be default or full")),
        };
        let position =
            |text| Position::parse(text).ok_or_else(|| invalid("the option \"truncated_at\" must be ts_ms/lsn"));
        Ok(Self {
            identity,
            is_from_debezium: identity == Some(Identity::Default)
                || DEBEZIUM_ONLY.iter().any(|name| option(table, name).is_some()),
            truncated_at: option(table, "truncated_at").map(position).transpose()?,
            columns: (0..table.columns.len()).map(declared).collect(),
            placeholder: placeholder
                .filter(|bytes| !bytes.is_empty())
                .ok_or_else(|| invalid("the option \"unavailable_value\" must be some text, or hex: and its digits"))?,
            replaces_nulls: replaces_nulls
                .map_err(|_| invalid("the option \"replace_null_with_default\" must be true or false"))?,
        })
    }
}

/// An option such as `'us, created_at=ms'`: values for the columns that are named, and for all others.
struct List<T>(Vec<(Option<usize>, T)>);

impl<T: Clone> List<T> {
    fn new(table: &Relation, name: &str, expected: &str, parse: fn(&str) -> Option<T>) -> Result<Self> {
        let entry = |item: &str| {
            let (column, value) = item.rsplit_once('=').map_or((None, item), |(column, value)| (Some(column), value));
            let column = column.map(|column| column_named(table, name, column.trim())).transpose()?;
            let unknown =
                || invalid(format!("the option \"{name}\" must be one of {expected}, or a list of column=value"));
            Ok((column, parse(value.trim()).ok_or_else(unknown)?))
        };
        items(table, name).map(entry).collect::<Result<_>>().map(Self)
    }

    fn named(&self, column: Option<usize>) -> impl Iterator<Item = T> {
        self.0.iter().filter(move |(named, _)| *named == column).map(|(_, value)| value.clone())
    }

    fn get(&self, column: usize) -> Option<T> {
        self.named(None).chain(self.named(Some(column))).last()
    }
}

/// Whether an option about encodings can change how a value of this type is read.
fn applies_to(option: &str, ty: Type) -> bool {
    use Type::*;
    match option {
        "time_unit" => matches!(ty, Timestamp | TimestampTz | Time | Interval | Text | Varchar(_) | Json | Jsonb),
        "decimal_mode" => {
            matches!(ty, SmallInt | Int | BigInt | Real | Double | Numeric | Decimal { .. } | Text | Varchar(_))
        }
        _ => ty == Bytea,
    }
}

/// Whether a column of this type is also how `inet[]`, an array of enums and the like are declared.
pub fn is_array_of_text(ty: Type) -> bool {
    matches!(ty.element(), Some(Type::Text | Type::Varchar(_)))
}

fn option<'a>(table: &'a Relation, name: &str) -> Option<&'a str> {
    table.source.as_ref()?.option(name)
}

fn items<'a>(table: &'a Relation, name: &str) -> impl Iterator<Item = &'a str> + use<'a> {
    option(table, name).unwrap_or_default().split(',').map(str::trim).filter(|item| !item.is_empty())
}

/// An option may outlast its column. It then applies to some dropped column, which changes nothing.
fn column_named(table: &Relation, option: &str, name: &str) -> Result<usize> {
    let is_dropped = table.evolution.dropped_names.iter().any(|dropped| dropped == name);
    let column = table.position(name).or(table.columns.iter().position(|column| is_dropped && column.name.is_empty()));
    column.ok_or_else(|| invalid(format!("the option \"{option}\" names \"{name}\", which is no column of the table")))
}

/// The columns that an option lists, which must be arrays of these `elements`.
fn arrays_named(table: &Relation, option: &str, elements: &str, fits: fn(Type) -> bool) -> Result<Vec<usize>> {
    let columns = items(table, option).map(|name| column_named(table, option, name)).collect::<Result<Vec<_>>>()?;
    match columns
        .iter()
        .map(|&index| &table.columns[index])
        .all(|column| column.name.is_empty() || fits(Type::of(column)))
    {
        true => Ok(columns),
        false => Err(invalid(format!("the option \"{option}\" names a column that is no array of {elements}"))),
    }
}

fn time_unit(name: &str) -> Option<i64> {
    match &*name.to_lowercase() {
        "s" => Some(1_000_000_000),
        "ms" => Some(1_000_000),
        "us" => Some(1000),
        "ns" => Some(1),
        _ => None,
    }
}

fn decimal_mode(name: &str) -> Option<DecimalMode> {
    match &*name.to_lowercase() {
        "string" | "double" => Some(DecimalMode::Digits),
        "precise" => Some(DecimalMode::Unscaled(None)),
        name => Some(DecimalMode::Unscaled(Some(name.strip_prefix("precise(")?.strip_suffix(')')?.parse().ok()?))),
    }
}

fn binary_mode(name: &str) -> Option<BinaryMode> {
    match &*name.to_lowercase() {
        "bytes" => Some(BinaryMode::Bytes),
        "base64" => Some(BinaryMode::Base64),
        "base64-url-safe" => Some(BinaryMode::Base64UrlSafe),
        "hex" => Some(BinaryMode::Hex),
        _ => None,
    }
}
