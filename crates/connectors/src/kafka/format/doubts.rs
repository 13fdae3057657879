//! Values that Debezium may have falsified, and that look just like right ones. See journal/debezium-declarations.md.
//!
//! > A value that some setting of Debezium's makes false is rejected, until an option declares the safe setting.

use std::collections::{BTreeMap, BTreeSet};

use seamline_sql::Type;

use super::arrays::ArrayHistory;
use super::columns::Column;
use super::logical::Logical;
use super::object::Object;
use super::options::is_array_of_text;
use super::record::{Presence, Reason, Record, set_option};
use super::upsert::{SEND_WHOLE, left_out};

/// The most columns that a reason begins with. Its length is bounded, and its remedy comes last.
const MAX_NAMED: usize = 3;

/// Why a value may be false.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Doubt {
    /// Debezium sends null for a large array that an update left alone, unless its type upstream has a placeholder. No message
    /// shows that type: `inet[]` and a domain over `text[]` look like `text[]`. Nor does an insertion show that it changes no key.
    NullArray,
    /// The same, while nothing shows who writes the topic.
    NullArrayOfAnyProducer,
    /// An array of bits is always null, and only a schema shows that type.
    Bits,
    /// An array of intervals or of a domain has no field.
    LeftOut,
    /// An interval is sent as microseconds, at 30.4375 days a month.
    Months,
    /// Kafka Connect sends a column's default for NULL, and only a schema shows that default.
    Default,
}

/// What a table's options say of its producer.
pub struct Producer {
    /// Whether the format or an option shows that it is Debezium.
    pub is_debezium: bool,
    /// Whether it may omit large values from updates.
    pub omits_values: bool,
    /// Whether it may send a column's default for NULL.
    pub replaces_nulls: bool,
    /// Whether the table has rows from elsewhere, of which its history knows nothing.
    pub is_attached: bool,
    /// Whether the table has rows from an earlier release that have yet to be checked.
    pub awaits_check: bool,
}

/// What a topic's remaining messages tell of those that have expired.
#[derive(Default)]
pub struct Evidence {
    /// Whether any has a row, and so could show who writes the topic.
    has_rows: bool,
    /// The columns for which a schema shows an array, whatever their types are here.
    arrays: BTreeSet<usize>,
}

impl Evidence {
    pub fn record(&mut self, row: &Object) {
        self.has_rows = true;
        self.arrays.extend((0..row.columns().all.len()).filter(|&it| row.field(it).is_some_and(|it| it.is_array)));
    }
}

impl Producer {
    /// Takes note of a row, also if it is then rejected.
    pub fn record(&self, row: &Object, history: &mut ArrayHistory) {
        for column in (0..row.columns().all.len()).filter(|_| self.omits_values) {
            if row.presence(column) == Presence::Omitted {
                history.with_placeholder.insert(column);
            } else if !history.large.contains(&column) && row.is_large_without_placeholder(column) {
                history.large.insert(column);
            }
        }
    }

    /// The columns of a row that are in doubt. It `is_whole` if it comes from a snapshot, and not from the log. `may_be_left_out`
    /// tells the columns that Debezium may never send.
    pub fn doubts(
        &self,
        row: &Object,
        is_whole: bool,
        may_be_left_out: impl Fn(usize) -> bool,
        history: &ArrayHistory,
    ) -> BTreeMap<Doubt, Vec<usize>> {
        let (is_debezium, mut doubts) = (self.is_debezium || history.is_from_debezium, BTreeMap::<_, Vec<_>>::new());
        for (column, own @ Column { ty, declared, .. }) in row.columns().all.iter().enumerate() {
            let may_be_default = is_debezium && self.replaces_nulls && own.is_nullable;
            let doubt = match row.presence(column) {
                _ if declared.is_ignored => None,
                // No converter has touched what is inside a document, but the whole of it may be a default.
                Presence::Value if row.is_in_document(column) => {
                    (may_be_default && !row.has_schema()).then_some(Doubt::Default)
                }
                _ if row.is_in_document(column) => None,
                Presence::Null if is_debezium => self.of_null(row, column, is_whole, history),
                Presence::Null => {
                    let was_large = self.omits_values && ty.element().is_some() && history.large.contains(&column);
                    (was_large && row.may_be_flattened).then_some(Doubt::NullArrayOfAnyProducer)
                }
                Presence::Missing => {
                    let is_due = is_debezium && ty.element().is_some() && !declared.is_partial;
                    (is_due && may_be_left_out(column)).then_some(Doubt::LeftOut)
                }
                Presence::Value if may_have_lost_months(row, column, is_debezium) => Some(Doubt::Months),
                Presence::Value => (may_be_default && row.field(column).is_none()).then_some(Doubt::Default),
                Presence::Omitted => None,
            };
            doubt.into_iter().for_each(|doubt| doubts.entry(doubt).or_default().push(column));
        }
        doubts
    }

    /// The doubts that an expired message could have raised about these `columns`, whatever Debezium's settings were then. Messages
    /// with a registry surely have schemas.
    pub fn possible_doubts(
        &self,
        columns: &[Column],
        has_schemas: bool,
        may_be_flattened: bool,
        history: &ArrayHistory,
        evidence: &Evidence,
    ) -> Vec<(Doubt, usize)> {
        let may_be_debezium = self.is_debezium || history.is_from_debezium || may_be_flattened && !evidence.has_rows;
        let of_column = |(column, Column { ty, declared, is_nullable, .. }): (usize, &Column)| {
            let has_placeholder = declared.has_placeholder || history.with_placeholder.contains(&column);
            let is_array = ty.element().is_some() || evidence.arrays.contains(&column);
            [
                (Doubt::NullArray, self.omits_values && is_array && !has_placeholder),
                (Doubt::Months, ty.element().unwrap_or(*ty) == Type::Interval && declared.interval_unit.is_none()),
                (Doubt::Default, may_be_debezium && self.replaces_nulls && *is_nullable && !has_schemas),
            ]
            .map(|(doubt, is_possible)| (is_possible && !declared.is_ignored).then_some((doubt, column)))
        };
        let doubts = columns.iter().enumerate().flat_map(of_column).flatten();
        doubts.filter(|_| may_be_debezium || may_be_flattened).collect()
    }

    fn of_null(&self, row: &Object, column: usize, is_whole: bool, history: &ArrayHistory) -> Option<Doubt> {
        let (Column { ty, declared, .. }, field) = (&row.columns().all[column], row.field(column));
        if history.with_placeholder.contains(&column)
            || declared.has_placeholder && field.is_none_or(|it| !it.lacks_placeholder)
        {
            return None;
        }
        let may_be_bits = field.is_none() && is_array_of_text(*ty);
        let may_be_array = ty.element().is_some()
            || field.map_or(self.is_attached && matches!(ty, Type::Json | Type::Jsonb), |it| it.is_array)
            || history.large.contains(&column);
        match self.omits_values {
            true => (may_be_array && !is_whole || may_be_bits).then_some(Doubt::NullArray),
            false => may_be_bits.then_some(Doubt::Bits),
        }
    }
}

/// Whether a value is an interval as a number, and no option has declared that it has no months.
fn may_have_lost_months(row: &Object, column: usize, is_debezium: bool) -> bool {
    let Column { ty, declared, .. } = &row.columns().all[column];
    let ty = ty.element().unwrap_or(*ty);
    let is_interval = match row.field(column) {
        Some(field) if matches!(field.logical, Logical::Duration(_)) => {
            matches!(ty, Type::Interval | Type::Text | Type::Varchar(_) | Type::Json | Type::Jsonb)
        }
        Some(field) => ty == Type::Interval && is_debezium && field.logical == Logical::Plain,
        None => ty == Type::Interval && (is_debezium || row.may_be_flattened),
    };
    is_interval && declared.interval_unit.is_none() && row.is_number(column)
}

impl Doubt {
    /// Whether the value in doubt is stored as NULL.
    pub fn is_of_null(self) -> bool {
        !matches!(self, Self::Months | Self::Default)
    }

    /// Why a row is rejected that has this doubt about the columns with these names.
    pub fn reason(self, names: &[&str]) -> Reason {
        const NULL_ARRAY: &str =
            "Debezium also sends null for a large array or value in base 64 that an update left alone";
        let (first, full) = (names[0], set_option("replica_identity = 'full'"));
        let reason = match self {
            Self::NullArray => format!(
                "{NULL_ARRAY}, so it may not be NULL. {SEND_WHOLE}. Then {full}. If the column is text[] or varchar[] \
                 upstream, the option text_arrays can say so instead, as integer_arrays can for int[] or bigint[]"
            ),
            Self::NullArrayOfAnyProducer => format!(
                "{NULL_ARRAY}, and this column has had one. If Debezium doesn't write this topic, {full} declares that null \
                 is always NULL. If it does: {SEND_WHOLE}, and then declare the same"
            ),
            Self::Bits => format!(
                "Debezium sends null for any array of bits, which only a schema shows. If it is no such array upstream, {}",
                set_option(&format!("text_arrays = '{}'", names.join(", ")))
            ),
            Self::LeftOut => format!(
                "{}. If upstream didn't have the column yet, {}",
                left_out(first),
                set_option(&format!("partial_columns = '{}'", names.join(", ")))
            ),
            Self::Months => format!(
                "an interval as a number has lost its months and days. Give Debezium interval.handling.mode=string, and \
                 have the rejected rows sent again. Or, if the column holds only lengths of time, name its unit: {}",
                set_option(&format!("time_unit = '{}=us'", names.join("=us, ")))
            ),
            Self::Default => format!(
                "Kafka Connect sends a column's default for NULL, which only a schema shows. Give it \
                 value.converter.replace.null.with.default=false, and take a new snapshot if a column upstream has a \
                 default and can be NULL. Then {}",
                set_option("replace_null_with_default = 'false'")
            ),
        };
        format!("column \"{}\": {reason}", names[..names.len().min(MAX_NAMED)].join("\", \""))
    }
}
