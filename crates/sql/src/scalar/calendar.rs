//! Functions of dates, timestamps and intervals.

use arrow::array::{Array, ArrayRef, AsArray};
use chrono::Datelike;
use seamline_core::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};

use crate::error::{DATETIME_OVERFLOW, division_by_zero, unsupported};
use crate::value::rows::{Input, Rows, from_natives, natives, reader};
use crate::value::time::{self, DAY, HOUR, MINUTE, SECOND, Y2K, checked_date, checked_timestamp, civil_day, date_of};
use crate::value::zone::Zone;
use crate::value::{Interval, Numeric, Type};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Calendar {
    /// Days to a date, or an interval to a timestamp or an interval.
    Add,
    /// The reverse of `Add`.
    Subtract,
    /// Of two dates or two timestamps.
    Difference,
    Negate,
    Multiply,
    Divide,
    Truncate,
    Bin,
    /// Of the name of a field, and a value.
    Extract,
    MakeDate,
    /// From seconds since 1970.
    FromEpoch,
    Age,
    Justify {
        hours: bool,
        days: bool,
    },
    /// `AT TIME ZONE`.
    Zone,
    /// A timestamp or an interval, to this many digits of a second.
    Round,
    MakeTimestamp,
    /// Of years, months, weeks, days, hours, minutes and seconds, or the first few of those.
    MakeInterval,
}

impl Calendar {
    pub(super) fn apply(self, first: Type, rows: Rows) -> Result<ArrayRef> {
        let signed = |interval: Interval| if self == Self::Subtract { interval.negate() } else { Ok(interval) };
        match (self, first) {
            (Self::Add, Type::Date) => {
                rows.map2(|date: i32, days: i32| checked_date(i64::from(date) + i64::from(days)))
            }
            (Self::Subtract, Type::Date) => {
                rows.map2(|date: i32, days: i32| checked_date(i64::from(date) - i64::from(days)))
            }
            (Self::Add | Self::Subtract, Type::Time) => rows.map2(|time: i64, interval: Interval| {
                let moved = if self == Self::Add {
                    time.checked_add(interval.micros)
                } else {
                    time.checked_sub(interval.micros)
                };
                moved
                    .map(|time| time.rem_euclid(DAY))
                    .ok_or_else(|| unsupported("moving a time by so long an interval"))
            }),
            (Self::Difference, Type::Time) => {
                rows.map2(|a: i64, b: i64| Ok(Interval { months: 0, days: 0, micros: a - b }))
            }
            (Self::Round, Type::Time) => rows.map2(|time, digits| Ok(round(time, digits) as i64)),
            (Self::Extract, Type::Time) => extract_all(rows, extract_from_time),
            (Self::MakeInterval, _) => {
                let counts = Vec::from_iter(rows.0.iter().take(6).map(reader::<i32>));
                let seconds = rows.0.get(6).map(reader::<f64>);
                rows.each(|row| {
                    let counts: Option<Vec<_>> = counts.iter().map(|count| count(row)).collect();
                    let all = counts.zip(seconds.as_ref().map_or(Some(0.0), |seconds| seconds(row)));
                    all.map(|(counts, seconds)| make_interval(&counts, seconds)).transpose()
                })
            }
            (Self::Add | Self::Subtract, Type::Interval) => rows.map2(|a: Interval, b| a.add(signed(b)?)),
            (Self::Add | Self::Subtract, _) => rows.map2(|at, interval| signed(interval)?.after(at)),
            (Self::Difference, Type::Date) => rows.map2(|a: i32, b: i32| Ok(a - b)),
            (Self::Difference, _) => rows
                .map2(|a: i64, b: i64| Ok(Interval { months: 0, days: ((a - b) / DAY) as i32, micros: (a - b) % DAY })),
            (Self::Negate, _) => rows.map(Interval::negate),
            (Self::Multiply, _) => rows.map2(|interval: Interval, factor: f64| interval.scale(|part| part * factor)),
            (Self::Divide, _) => rows.map2(|interval: Interval, divisor: f64| match divisor {
                0.0 => Err(division_by_zero()),
                _ => interval.scale(|part| part / divisor),
            }),
            (Self::Truncate, _) if rows.1 == Type::Interval => rows.map2(|name, interval: Interval| {
                match time::Unit::named(name).ok_or_else(|| unknown_unit(name, rows.1))? {
                    time::Unit::Week => Err(unsupported("unit \"week\" for type interval")),
                    unit => Ok(interval.truncate(unit)),
                }
            }),
            (Self::Truncate, _) => truncate_all(rows),
            (Self::Round, Type::Interval) => rows.map2(|interval: Interval, digits| {
                Interval::checked([interval.months.into(), interval.days.into(), round(interval.micros, digits)])
            }),
            (Self::Round, _) => {
                rows.map2(|at: i64, digits| checked_timestamp(round(at - Y2K, digits) + i128::from(Y2K)))
            }
            (Self::Bin, _) => rows.map3(bin),
            (Self::Extract, Type::Date) => {
                extract_all(rows, |days: i32, field| extract(first, i64::from(days) * DAY, field))
            }
            (Self::Extract, Type::Interval) if rows.1 == Type::Double => rows.map2(|name, interval: Interval| {
                let field = Field::named(name);
                let part = extract_from_interval(interval, &field)?;
                let days = [
                    f64::from(interval.months / 12) * 365.25,
                    f64::from(interval.months % 12) * 30.0,
                    interval.days.into(),
                ];
                let epoch = || days.iter().fold(interval.micros as f64 / 1e6, |sum, days| sum + days * 86_400.0);
                Ok(if field.name == "epoch" { epoch() } else { field.as_float(part) })
            }),
            (Self::Extract, Type::Interval) => extract_all(rows, extract_from_interval),
            (Self::Extract, _)
                if matches!(rows.1, Type::Decimal { .. }) && constant_unit(rows) == Some(Unit::Micros(HOUR)) =>
            {
                Rows(&rows.0[1..], rows.1).map_all(|at: i64| i128::from(at.rem_euclid(DAY) / HOUR))
            }
            (Self::Extract, _) => extract_all(rows, |at, field| extract(first, at, field)),
            (Self::MakeDate, _) => rows.map3(|year, month, day| checked_date(make_day([year, month, day])?)),
            (Self::MakeTimestamp, _) => {
                let (parts, seconds) = ([0, 1, 2, 3, 4].map(|at| reader::<i32>(&rows.0[at])), reader(&rows.0[5]));
                let all = |row| {
                    Some((
                        [parts[0](row)?, parts[1](row)?, parts[2](row)?],
                        parts[3](row)?,
                        parts[4](row)?,
                        seconds(row)?,
                    ))
                };
                rows.each(|row| {
                    all(row)
                        .map(|(date, hours, minutes, seconds)| make_timestamp(date, hours, minutes, seconds))
                        .transpose()
                })
            }
            (Self::FromEpoch, _) => rows.map(|seconds: f64| match seconds {
                _ if seconds.is_infinite() => Err(unsupported("an infinite timestamp")),
                _ if seconds.is_nan() => Err(DATETIME_OVERFLOW.error("timestamp cannot be NaN")),
                _ => {
                    let micros = ((seconds - (Y2K / SECOND) as f64) * 1e6).round_ties_even();
                    checked_timestamp((micros as i128).saturating_add(Y2K.into()))
                }
            }),
            (Self::Age, _) => rows.map2(age),
            (Self::Justify { hours, days }, _) => rows.map(|interval| justify(interval, hours, days)),
            (Self::Zone, Type::Interval) => rows.map2(|zone: Interval, at: i64| match (zone.months, zone.days) {
                (0, 0) if i32::try_from(zone.micros / SECOND).is_err() => {
                    Err(unsupported("a zone that is decades off"))
                }
                (0, 0) => {
                    let offset = i128::from(zone.micros / SECOND * SECOND);
                    checked_timestamp(i128::from(at) + if rows.1 == Type::Timestamp { offset } else { -offset })
                }
                _ => {
                    Err(SqlState::INVALID_ARGUMENT.error("an interval as a time zone must not include months or days"))
                }
            }),
            (Self::Zone, _) => convert_zone(rows),
        }
    }
}

/// The day, since 1970, of a year, a month and a day. A negative year is BC.
fn make_day([year, month, day]: [i32; 3]) -> Result<i64> {
    let date = civil_day(i64::from(year) + i64::from(year < 0), month as u32, day as u32).filter(|_| year != 0);
    date.ok_or_else(|| DATETIME_OVERFLOW.error(format!("date field value out of range: {year}-{month:02}-{day:02}")))
}

fn make_timestamp(date: [i32; 3], hours: i32, minutes: i32, seconds: f64) -> Result<i64> {
    let (day, micros) = (make_day(date)?, (seconds * 1e6).round_ties_even());
    let clock = || i64::from(hours) * HOUR + i64::from(minutes) * MINUTE + micros as i64;
    if !((0..=24).contains(&hours) && (0..60).contains(&minutes) && (0.0..=6e7).contains(&micros) && clock() <= DAY) {
        return Err(
            DATETIME_OVERFLOW.error(format!("time field value out of range: {hours}:{minutes:02}:{seconds:02}"))
        );
    }
    checked_timestamp(i128::from(day) * i128::from(DAY) + i128::from(clock()))
}

fn make_interval(counts: &[i32], seconds: f64) -> Result<Interval> {
    if !seconds.is_finite() {
        return Err(DATETIME_OVERFLOW.error("interval out of range"));
    }
    let times =
        |place: usize, factor: i64| counts.get(place).map_or(0, |&count| i128::from(count) * i128::from(factor));
    let micros = ((seconds * 1e6).round_ties_even() as i128).saturating_add(times(4, HOUR) + times(5, MINUTE));
    // PostgreSQL 15 lets these wrap around.
    Interval::checked([times(0, 12) + times(1, 1), times(2, 7) + times(3, 1), micros])
        .map_err(|_| unsupported("so long an interval"))
}

/// Microseconds, rounded away from zero to this many digits of a second.
fn round(micros: i64, digits: i32) -> i128 {
    let (micros, unit) = (i128::from(micros), 10i128.pow(6 - digits.min(6) as u32));
    (micros + micros.signum() * (unit / 2)) / unit * unit
}

/// Of a zone's name and a time: an instant as that zone's clocks show it, or the reverse.
fn convert_zone<'a>(rows: Rows<'a>) -> Result<ArrayRef> {
    let mut last = ("utc", Zone::default());
    rows.map2(|name: &'a str, at: i64| {
        if last.0 != name {
            last = (name, Zone::named(name)?);
        }
        let (zone, at) = (last.1, i128::from(at));
        checked_timestamp(if rows.1 == Type::Timestamp { at + zone.offset(at) } else { zone.instant(at) })
    })
}

/// The length of a unit, in months or else in microseconds.
#[derive(Clone, Copy, PartialEq)]
enum Unit {
    Months(i32),
    Micros(i64),
}

const WEEK: i64 = 7 * DAY;

fn unit(name: &str) -> Option<Unit> {
    time::Unit::named(name).map(|unit| match unit.length() {
        (0, days, micros) => Unit::Micros(i64::from(days) * DAY + micros),
        (months, ..) => Unit::Months(months),
    })
}

fn unknown_unit(name: &str, ty: Type) -> Error {
    const UNSUPPORTED: &str =
        "timezone timezone_h timezone_m j jd mm now today tomorrow yesterday allballs infinity -infinity";
    if UNSUPPORTED.split(' ').any(|own| name[..name.floor_char_boundary(10)].eq_ignore_ascii_case(own)) {
        return unsupported(format!("unit \"{name}\" for type {ty}"));
    }
    SqlState::INVALID_ARGUMENT.error(format!("unit \"{name}\" not recognized for type {ty}"))
}

/// The unit that the first argument names, if that is a constant.
fn constant_unit(rows: Rows) -> Option<Unit> {
    let names = rows.0[0].as_string::<i32>();
    (names.len() == 1 && names.is_valid(0)).then(|| unit(names.value(0)))?
}

fn truncate_all(rows: Rows) -> Result<ArrayRef> {
    /// With its divisor known, the loop needs no division.
    fn floor<const UNIT: i64>(Rows(arguments, ty): Rows) -> Result<ArrayRef> {
        let floors = natives::<i64>(&arguments[1]).iter().map(|at| at.wrapping_sub(at.rem_euclid(UNIT))).collect();
        from_natives::<i64>(ty, floors, arguments[1].nulls().cloned())
    }
    match constant_unit(rows) {
        Some(Unit::Micros(DAY)) => floor::<DAY>(rows),
        Some(Unit::Micros(HOUR)) => floor::<HOUR>(rows),
        Some(Unit::Micros(MINUTE)) => floor::<MINUTE>(rows),
        Some(unit @ Unit::Months(_)) => {
            // The calendar is slow, and most rows have the day of an earlier one.
            let mut known = [(i64::MIN, 0); 512];
            Rows(&rows.0[1..], rows.1).map(|at: i64| {
                let day = at.div_euclid(DAY);
                let (known_day, start) = &mut known[day as usize % known.len()];
                if *known_day != day {
                    (*known_day, *start) = (day, truncate(&unit, at)?);
                }
                Ok(*start)
            })
        }
        Some(unit) => Rows(&rows.0[1..], rows.1).map(|at| truncate(&unit, at)),
        None => rows.map2(|name, at| truncate_to(name, rows.1, at)),
    }
}

pub(super) fn truncate_to(name: &str, ty: Type, at: i64) -> Result<i64> {
    truncate(&unit(name).ok_or_else(|| unknown_unit(name, ty))?, at)
}

fn truncate(unit: &Unit, at: i64) -> Result<i64> {
    checked_timestamp(match *unit {
        // 1970 began on a Thursday.
        Unit::Micros(WEEK) => at - (at + 3 * DAY).rem_euclid(WEEK),
        Unit::Micros(micros) => at - at.rem_euclid(micros),
        Unit::Months(months) => {
            // Centuries and millennia start with their year 1.
            let (date, origin) = (date_of(at), if months > 120 { 12 } else { 0 });
            let month = date.year() * 12 + date.month0() as i32;
            let month = month - (month - origin).rem_euclid(months);
            civil_day(month.div_euclid(12).into(), month.rem_euclid(12) as u32 + 1, 1).expect("a first day") * DAY
        }
    })
}

fn bin(stride: Interval, at: i64, origin: i64) -> Result<i64> {
    match stride.span() {
        _ if stride.months != 0 => Err(unsupported("binning by months or years")),
        span if i64::try_from(span).is_err() => Err(DATETIME_OVERFLOW.error("interval out of range")),
        ..=0 => Err(DATETIME_OVERFLOW.error("stride must be greater than zero")),
        span => checked_timestamp(i128::from(at) - i128::from(at - origin).rem_euclid(span)),
    }
}

/// An integer, and how many of its digits follow the point.
type Scaled = (i128, u32);

fn scaled(value: impl Into<i128>, scale: u32) -> Scaled {
    (value.into(), scale)
}

/// What `extract` is asked for.
struct Field {
    name: String,
    unit: Option<Unit>,
}

impl Field {
    fn named(name: &str) -> Self {
        let name = name.to_ascii_lowercase();
        Self { unit: unit(&name), name }
    }

    /// Its value as `date_part` rounds it: whole seconds and their fraction are converted apart.
    fn as_float(&self, (value, scale): Scaled) -> f64 {
        let (unit, fraction) =
            (10f64.powi(scale as i32), if self.unit.is_some() && scale > 0 { value % 1_000_000 } else { 0 });
        (value - fraction) as f64 / unit + fraction as f64 / unit
    }
}

/// As decimals, if the binder knew the field and so its scale.
fn extract_all<'a, A: Input<'a>>(rows: Rows<'a>, extract: impl Fn(A, &Field) -> Result<Scaled>) -> Result<ArrayRef> {
    if rows.1 == Type::Numeric {
        let number = |(value, scale)| Numeric::new(value, scale);
        return rows.map2(|name, value| extract(value, &Field::named(name)).map(number));
    }
    let mut field: Option<Field> = None;
    if rows.1 == Type::Double {
        return rows.map2(|name: &str, value| {
            field.take_if(|field| !field.name.eq_ignore_ascii_case(name));
            let field = field.get_or_insert_with(|| Field::named(name));
            extract(value, field).map(|part| field.as_float(part))
        });
    }
    rows.map2(|name, value| Ok(extract(value, field.get_or_insert_with(|| Field::named(name)))?.0))
}

/// A field of a time of day or of an interval's last part, named by its unit.
fn clock_field(unit: i64, micros: i64) -> Scaled {
    match unit {
        HOUR => scaled(micros / HOUR, 0),
        MINUTE => scaled(micros / MINUTE % 60, 0),
        _ => scaled(micros % MINUTE, unit.ilog10()),
    }
}

fn extract(ty: Type, at: i64, Field { name: field, unit }: &Field) -> Result<Scaled> {
    match *unit {
        Some(Unit::Micros(unit @ ..DAY)) if ty != Type::Date => return Ok(clock_field(unit, at.rem_euclid(DAY))),
        Some(Unit::Micros(..DAY)) => return Err(unsupported(format!("unit \"{field}\" for type date"))),
        _ => {}
    }
    let date = date_of(at);
    // There is no year 0, nor a century 0.
    let counted = |year: i32, years: i32| if year > 0 { (year + years - 1) / years } else { -((years - year) / years) };
    let whole: i64 = match (*unit, field.as_str()) {
        (Some(Unit::Micros(DAY)), _) => date.day().into(),
        (Some(Unit::Micros(_)), _) => date.iso_week().week().into(),
        (Some(Unit::Months(months @ (1 | 3))), _) => (date.month0() / months as u32 + 1).into(),
        (Some(Unit::Months(120)), _) => date.year().div_euclid(10).into(),
        (Some(Unit::Months(months)), _) => counted(date.year(), months / 12).into(),
        (_, "dow") => date.weekday().num_days_from_sunday().into(),
        (_, "isodow") => date.weekday().number_from_monday().into(),
        (_, "doy") => date.ordinal().into(),
        (_, "isoyear") => counted(date.iso_week().year(), 1).into(),
        (_, "epoch") if ty == Type::Date => at / SECOND,
        (_, "epoch") => return Ok(scaled(at, 6)),
        (_, "timezone" | "timezone_hour" | "timezone_minute") if ty == Type::TimestampTz => 0,
        (_, "julian" | "timezone" | "timezone_hour" | "timezone_minute") => {
            return Err(unsupported(format!("unit \"{field}\" for type {ty}")));
        }
        _ => return Err(unknown_unit(field, ty)),
    };
    Ok(scaled(whole, 0))
}

/// Whether this field of a timestamp follows from its day alone.
pub(super) fn is_of_day(name: &str) -> bool {
    let Field { name, unit } = Field::named(name);
    matches!(unit, Some(Unit::Months(_) | Unit::Micros(DAY | WEEK)))
        || ["dow", "isodow", "doy", "isoyear"].contains(&&*name)
}

/// Whether `extract` has this field for values of type `ty`. It then has it for all of them.
pub(super) fn has_field(ty: Type, name: &str) -> bool {
    let field = Field::named(name);
    match ty {
        Type::Time => extract_from_time(0, &field).is_ok(),
        Type::Interval => extract_from_interval(Interval::default(), &field).is_ok(),
        _ => extract(ty, 0, &field).is_ok(),
    }
}

/// Fields of instants, as the clocks of a zone show them.
pub(super) fn extract_in(zone: Zone, rows: Rows) -> Result<ArrayRef> {
    extract_all(rows, |at: i64, field| {
        let local = zone.clock(at)?;
        match field.name.as_str() {
            "timezone" => Ok(scaled((local - at) / SECOND, 0)),
            "timezone_hour" => Ok(clock_field(HOUR, local - at)),
            "timezone_minute" => Ok(clock_field(MINUTE, local - at)),
            name => extract(Type::TimestampTz, if name == "epoch" { at } else { local }, field),
        }
    })
}

fn extract_from_time(micros: i64, Field { name: field, unit }: &Field) -> Result<Scaled> {
    match (*unit, field.as_str()) {
        (Some(Unit::Micros(unit @ ..DAY)), _) => Ok(clock_field(unit, micros)),
        (_, "epoch") => Ok(scaled(micros, 6)),
        (Some(_), _) | (_, "dow" | "isodow" | "doy" | "isoyear" | "julian") => {
            Err(unsupported(format!("unit \"{field}\" for type time")))
        }
        _ => Err(unknown_unit(field, Type::Time)),
    }
}

fn extract_from_interval(interval: Interval, Field { name: field, unit }: &Field) -> Result<Scaled> {
    let whole = match (*unit, field.as_str()) {
        (Some(Unit::Micros(DAY)), _) => interval.days,
        (Some(Unit::Micros(WEEK)), _) | (_, "dow" | "isodow" | "doy" | "isoyear" | "julian") => {
            return Err(unsupported(format!("unit \"{field}\" for type interval")));
        }
        (Some(Unit::Micros(unit)), _) => return Ok(clock_field(unit, interval.micros)),
        (Some(Unit::Months(1)), _) => interval.months % 12,
        (Some(Unit::Months(3)), _) => interval.months % 12 / 3 + 1,
        (Some(Unit::Months(months)), _) => interval.months / months,
        // A year counts as 365.25 days here, not as twelve months of 30.
        (_, "epoch") => {
            return Ok(scaled(interval.span() + i128::from(interval.months / 12) * i128::from(DAY * 21 / 4), 6));
        }
        _ => return Err(unknown_unit(field, Type::Interval)),
    };
    Ok(scaled(whole, 0))
}

fn age(a: i64, b: i64) -> Result<Interval> {
    if a < b { age_by_clocks(b, a).negate() } else { Ok(age_by_clocks(a, b)) }
}

/// Whole months, then days, then the rest. A month that is borrowed is as long as the earlier time's.
pub(super) fn age_by_clocks(later: i64, earlier: i64) -> Interval {
    let (a, b, micros) = (date_of(later), date_of(earlier), later.rem_euclid(DAY) - earlier.rem_euclid(DAY));
    let days = a.day() as i32 - b.day() as i32 - i32::from(micros < 0);
    let months = (a.year() - b.year()) * 12 + a.month() as i32 - b.month() as i32 - i32::from(days < 0);
    Interval {
        months,
        days: days + if days < 0 { b.num_days_in_month().into() } else { 0 },
        micros: micros.rem_euclid(DAY),
    }
}

/// Carries whole days out of the hours, whole months out of the days, or both; the parts concerned get one sign.
fn justify(interval: Interval, hours: bool, days: bool) -> Result<Interval> {
    let ([months, own_days, micros], day) = (interval.parts(), i128::from(DAY));
    let part = |is_part: bool, value: i128| if is_part { value } else { 0 };
    let span = (part(days, months) * 30 + own_days) * day + part(hours, micros);
    let carried = part(days, span / day / 30);
    Interval::checked([part(!days, months) + carried, span / day - carried * 30, part(!hours, micros) + span % day])
}
