//! The four tables, and how each column's values are drawn.
//!
//! Every value is an `i64`: a label's index, ten-thousandths of a degree, seconds into the year. Only on its way to the
//! cluster does it take its SQL type, so the oracle needs no types at all.

use chrono::{DateTime, NaiveDateTime};

use super::NULL;

/// The first moment of the history, 2026-01-01, in seconds since 1970.
pub(super) const NEW_YEAR: i64 = 1_767_225_600;
pub(super) const DEGREE: f64 = 10_000.0;

/// One of Quarrymint's tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Table {
    /// Small, and rarely changed.
    Carriers,
    /// A tenth of the rows.
    Shipments,
    /// Four for each shipment.
    Bids,
    /// Five for each shipment. It only grows.
    Tracking,
}

/// A column of a table.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Field {
    pub(crate) table: Table,
    pub(super) index: usize,
}

pub(super) struct Column {
    pub(super) name: &'static str,
    pub(super) kind: Kind,
    pub(super) draw: Draw,
}

/// What a value stands for.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Kind {
    Int,
    BigInt,
    Label(&'static [&'static str]),
    Degrees,
    /// Hundredths.
    Numeric,
    Timestamp,
    /// 40 characters that follow from the value.
    Gibberish,
    /// 16 characters that sort as the values do.
    Code,
}

/// Where a value comes from.
#[derive(Clone, Copy)]
pub(super) enum Draw {
    Key,
    ShipmentOfPing,
    SeqOfPing,
    ShipmentOfBid,
    /// Rises with the key, through 365 days of history and on.
    Clock,
    /// Random, but the same in every version of a row.
    Fixed,
    Uniform(i64, i64),
    Carrier,
    Shipper,
    Lane,
}

const fn column(name: &'static str, kind: Kind, draw: Draw) -> Column {
    Column { name, kind, draw }
}

const fn one_of(name: &'static str, labels: &'static [&'static str]) -> Column {
    column(name, Kind::Label(labels), Draw::Uniform(0, labels.len() as i64 - 1))
}

const REGIONS: &[&str] =
    &["alpine", "basin", "canyon", "coast", "delta", "desert", "forest", "gulf", "lakes", "plains", "tundra", "valley"];

const CARRIERS: &[Column] = &[
    column("carrier_id", Kind::Int, Draw::Key),
    column("name", Kind::Gibberish, Draw::Fixed),
    one_of("region", REGIONS),
    column("tier", Kind::Int, Draw::Uniform(1, 5)),
];

const SHIPMENTS: &[Column] = &[
    column("shipment_id", Kind::BigInt, Draw::Key),
    column("shipper_id", Kind::Int, Draw::Shipper),
    column("carrier_id", Kind::Int, Draw::Carrier),
    column("lane_id", Kind::Int, Draw::Lane),
    one_of("status", &["posted", "booked", "in_transit", "delivered", "cancelled"]),
    one_of("equipment", &["van", "reefer", "flatbed", "tanker"]),
    column("weight_kg", Kind::Int, Draw::Uniform(100, 24_000)),
    column("price_cents", Kind::BigInt, Draw::Uniform(20_000, 900_000)),
    column("created_at", Kind::Timestamp, Draw::Clock),
    column("reference", Kind::Gibberish, Draw::Fixed),
];

const BIDS: &[Column] = &[
    column("bid_id", Kind::BigInt, Draw::Key),
    column("shipment_id", Kind::BigInt, Draw::ShipmentOfBid),
    column("carrier_id", Kind::Int, Draw::Carrier),
    column("amount_cents", Kind::BigInt, Draw::Uniform(15_000, 950_000)),
    one_of("state", &["open", "won", "lost", "withdrawn"]),
    column("placed_at", Kind::Timestamp, Draw::Clock),
];

const TRACKING: &[Column] = &[
    column("shipment_id", Kind::BigInt, Draw::ShipmentOfPing),
    column("seq", Kind::Int, Draw::SeqOfPing),
    column("carrier_id", Kind::Int, Draw::Carrier),
    column("lat", Kind::Degrees, Draw::Uniform(250_000, 490_000)),
    column("lon", Kind::Degrees, Draw::Uniform(-1_240_000, -670_000)),
    column("speed_kph", Kind::Int, Draw::Uniform(0, 124)),
    column("recorded_at", Kind::Timestamp, Draw::Clock),
];

impl Table {
    /// All of them. `table as usize` is a table's place here.
    pub const ALL: [Self; 4] = [Self::Carriers, Self::Shipments, Self::Bids, Self::Tracking];

    /// Its name in SQL.
    pub fn name(self) -> &'static str {
        ["carriers", "shipments", "bids", "tracking"][self as usize]
    }

    pub(crate) fn field(self, name: &str) -> Field {
        let found = self.fields().find(|field| field.name() == name);
        found.unwrap_or_else(|| panic!("{} has no column {name}", self.name()))
    }

    /// The first column, which is the whole primary key of all tables but `tracking`.
    pub(crate) fn id(self) -> Field {
        Field { table: self, index: 0 }
    }

    /// Its column that refers to the rows of another table.
    pub(crate) fn foreign_key(self, to: Self) -> Field {
        self.field(to.id().name())
    }

    pub(super) fn fields(self) -> impl Iterator<Item = Field> {
        (0..self.columns().len()).map(move |index| Field { table: self, index })
    }

    fn columns(self) -> &'static [Column] {
        [CARRIERS, SHIPMENTS, BIDS, TRACKING][self as usize]
    }
}

impl Field {
    pub(crate) fn name(self) -> &'static str {
        self.column().name
    }

    pub(crate) fn kind(self) -> Kind {
        self.column().kind
    }

    /// The table that this foreign key refers to.
    pub(crate) fn referenced(self) -> Table {
        Table::ALL.into_iter().find(|table| table.id().name() == self.name()).expect("a foreign key")
    }

    /// Whether it is part of the primary key.
    pub(super) fn is_key(self) -> bool {
        matches!(self.column().draw, Draw::Key | Draw::ShipmentOfPing | Draw::SeqOfPing)
    }

    pub(super) fn column(self) -> &'static Column {
        &self.table.columns()[self.index]
    }
}

impl Kind {
    pub(super) fn sql(self) -> &'static str {
        match self {
            Self::Int => "int",
            Self::BigInt => "bigint",
            Self::Label(_) | Self::Gibberish | Self::Code => "text",
            Self::Degrees => "double precision",
            Self::Numeric => "numeric(12, 2)",
            Self::Timestamp => "timestamp",
        }
    }

    /// A value as SQL prints it.
    pub(crate) fn print(self, value: i64) -> String {
        match self {
            _ if value == NULL => "NULL".to_owned(),
            Self::Code => format!("QM-{value:013}"),
            Self::Int | Self::BigInt => value.to_string(),
            Self::Label(labels) => labels[value as usize].to_owned(),
            Self::Numeric => {
                format!("{}{}.{:02}", if value < 0 { "-" } else { "" }, value.abs() / 100, value.abs() % 100)
            }
            Self::Degrees => (value as f64 / DEGREE).to_string(),
            Self::Timestamp => DateTime::from_timestamp(NEW_YEAR + value, 0).expect("a date").naive_utc().to_string(),
            Self::Gibberish => String::from_utf8(gibberish(value).into()).expect("ASCII"),
        }
    }

    /// The inverse of `print`, for the kinds that views return.
    pub(crate) fn parse(self, text: &str) -> Option<i64> {
        match self {
            Self::Int | Self::BigInt => text.parse().ok(),
            Self::Code => text.strip_prefix("QM-").filter(|digits| digits.len() == 13)?.parse().ok(),
            Self::Label(labels) => labels.iter().position(|label| *label == text).map(|index| index as i64),
            Self::Timestamp => {
                Some(NaiveDateTime::parse_from_str(text, "%Y-%m-%d %H:%M:%S").ok()?.and_utc().timestamp() - NEW_YEAR)
            }
            Self::Numeric => {
                let (whole, hundredths) = text.split_once('.').filter(|(_, hundredths)| hundredths.len() == 2)?;
                [whole, hundredths].concat().parse().ok()
            }
            Self::Degrees | Self::Gibberish => None,
        }
    }
}

fn gibberish(value: i64) -> [u8; 40] {
    const LETTERS: &[u8; 64] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
    let words = [0, 1, 2, 3].map(|word| super::draw::hash(value as u64, word));
    std::array::from_fn(|at| LETTERS[(words[at / 10] >> (at % 10 * 6)) as usize % 64])
}
