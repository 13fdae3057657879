//! The functions of `timestamptz` that depend on the session's time zone, for a session that is not in UTC.
//!
//! Each takes the zone's name as its last argument. So an expression means the same wherever and whenever it runs.

use arrow::array::{ArrayRef, AsArray};
use seamline_core::Result;
use serde::{Deserialize, Serialize};

use super::arrays::times;
use super::calendar::{age_by_clocks, extract_in, truncate_to};
use super::templates::write_times;
use crate::value::rows::{Rows, reader};
use crate::value::time::{Unit, checked_timestamp};
use crate::value::zone::Zone;
use crate::value::{Interval, Type};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Local {
    /// The `timestamp` that the clocks show at an instant.
    Clock,
    /// The reverse of `Clock`.
    Instant,
    /// An interval to an instant. Its months and days go by the clocks.
    Add,
    Subtract,
    Truncate,
    Age,
    Extract,
    /// The array of instants from a start to a stop, each an interval after the one before.
    Series,
    /// An instant as text, or an array of them as one of texts.
    Print {
        is_json: bool,
    },
    /// Text as an instant, or as an array of them.
    Parse,
    /// `to_char`, by a template that may show the zone.
    Write,
}

impl Local {
    pub(super) fn apply(self, Rows(arguments, ty): Rows) -> Result<ArrayRef> {
        let (name, arguments) = arguments.split_last().expect("a zone");
        let name = (!name.is_empty()).then(|| name.as_string::<i32>().value(0));
        let (zone, rows) = (name.map_or(Ok(Zone::UTC), Zone::of_session)?, Rows(arguments, ty));
        let instant = |local: i64| checked_timestamp(zone.instant(local.into()));
        let after = |mut at: i64, Interval { months, days, micros }: Interval| -> Result<i64> {
            let none = Interval::default();
            for step in [Interval { months, ..none }, Interval { days, ..none }] {
                if step.months != 0 || step.days != 0 {
                    at = instant(step.after(zone.clock(at)?)?)?;
                }
            }
            Interval { micros, ..none }.after(at)
        };
        match self {
            Self::Clock => rows.map(|at| zone.clock(at)),
            Self::Instant => rows.map(instant),
            Self::Add => rows.map2(after),
            Self::Subtract => rows.map2(|at, interval: Interval| after(at, interval.negate()?)),
            Self::Series => {
                rows.map3(|start, stop, step| times(Type::TimestampTz, [start, stop], step, |at| after(at, step)))
            }
            Self::Extract => extract_in(zone, rows),
            Self::Truncate => rows.map2(|unit: &str, at: i64| {
                let local = zone.clock(at)?;
                let start = truncate_to(unit, ty, local)?;
                // A unit below a day keeps to the offset that its instant had.
                if Unit::named(unit) < Some(Unit::Day) { checked_timestamp(start - local + at) } else { instant(start) }
            }),
            Self::Age => rows.map2(|a: i64, b: i64| match (zone.clock(a)?, zone.clock(b)?) {
                (earlier, later) if a < b => age_by_clocks(later, earlier).negate(),
                (later, earlier) => Ok(age_by_clocks(later, earlier)),
            }),
            Self::Print { is_json } if ty == Type::Text => rows.map(|at| Ok(zone.text_of(at, is_json))),
            Self::Print { is_json } => rows.map(|array| zone.texts_of(array, is_json)),
            Self::Write => write_times(rows, Some(zone)),
            Self::Parse => {
                let texts = (0..arguments[0].len()).map(reader::<&str>(&arguments[0]));
                ty.parse_in(zone, texts).map_err(|(_, error)| error)
            }
        }
    }
}
