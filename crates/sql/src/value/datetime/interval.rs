//! Input of intervals: `1 year -2.5 days 03:00:00 ago`, SQL's `2-6 3 4:05:06`, and ISO 8601's `P1Y2DT3H`.

use seamline_core::Result;

use super::timestamp::is_keyword;
use super::{Parsed, Problem, Token, clock, integer, require, tokenize};
use crate::error::unsupported;
use crate::value::time::{Cursor, DAY, HOUR, MINUTE, Unit};
use crate::value::{Interval, Type};

/// The fields that follow an interval literal, as in `interval '1:30' MINUTE TO SECOND`.
#[derive(Clone, Copy)]
pub struct Qualifier {
    /// The first field, if there are two.
    pub first: Option<Unit>,
    /// The last field, which is also the unit of a last number that has none.
    pub last: Unit,
}

impl Default for Qualifier {
    fn default() -> Self {
        Self { first: None, last: Unit::Second }
    }
}

pub fn parse_interval(text: &str, qualifier: Qualifier) -> Result<Interval> {
    let sum = match with_units(text, qualifier) {
        Err(Problem::Syntax) => iso_8601(text),
        sum => sum,
    };
    let Sum { years, months, days, micros } = sum.map_err(|problem| problem.error(Type::Interval, text))?;
    Interval::checked([i128::from(years) * 12 + i128::from(months), days.into(), micros.into()])
}

/// The amounts read so far. Each must fit by itself.
#[derive(Default)]
struct Sum {
    years: i32,
    months: i32,
    days: i32,
    micros: i64,
}

fn grow<T: Copy + Into<i128> + TryFrom<i128>>(total: &mut T, by: i128) -> Parsed<()> {
    T::try_from(by).map_err(|_| Problem::Overflow)?;
    *total = T::try_from((*total).into() + by).map_err(|_| Problem::Overflow)?;
    Ok(())
}

impl Sum {
    /// Adds an amount of a unit. A fraction of years is rounded to months; other fractions spill into days and less.
    fn add(&mut self, whole: i64, fraction: f64, unit: Unit) -> Parsed<()> {
        let (whole, (months, days, micros)) = (i128::from(whole), unit.length());
        match (unit, months) {
            (Unit::Quarter, _) => Err(Problem::Syntax),
            (Unit::Day, _) => grow(&mut self.days, whole).and_then(|()| self.spill(fraction * DAY as f64)),
            (Unit::Week, _) => grow(&mut self.days, whole * i128::from(days)).and(self.spill_days(fraction * 7.0)),
            (Unit::Month, _) => grow(&mut self.months, whole).and(self.spill_days(fraction * 30.0)),
            (_, 0) => grow(&mut self.micros, whole * i128::from(micros)).and(self.spill(fraction * micros as f64)),
            _ => {
                grow(&mut self.years, whole * i128::from(months / 12))?;
                grow(&mut self.months, (fraction * f64::from(months / 12) * 12.0).round_ties_even() as i128)
            }
        }
    }

    fn spill_days(&mut self, days: f64) -> Parsed<()> {
        grow(&mut self.days, days as i128).and(self.spill(days.fract() * DAY as f64))
    }

    /// Adds microseconds. Just half of one is dropped.
    fn spill(&mut self, micros: f64) -> Parsed<()> {
        grow(&mut self.micros, if micros.fract().abs() > 0.5 { micros.round() } else { micros } as i128)
    }

    fn negate(self) -> Option<Self> {
        let (years, months) = (self.years.checked_neg()?, self.months.checked_neg()?);
        Some(Self { years, months, days: self.days.checked_neg()?, micros: self.micros.checked_neg()? })
    }
}

/// A set of units, as bits.
fn bits(units: &[Unit]) -> u32 {
    units.iter().map(|&unit| 1 << unit as u32).sum()
}

/// Tokens are read from the right, so that a number's unit is known when it is met.
fn with_units(text: &str, qualifier: Qualifier) -> Parsed<Sum> {
    let seconds = bits(&[Unit::Second, Unit::Millisecond, Unit::Microsecond]);
    let (mut sum, mut seen, mut is_ago, mut unit) = (Sum::default(), 0, false, Some(qualifier.last));
    let clock_micros = |sign: i64, text| {
        let [hours, minutes, micros] = clock(text, qualifier.first == Some(Unit::Minute))?;
        let length = i128::from(hours) * i128::from(HOUR) + i128::from(minutes * MINUTE + micros);
        i64::try_from(i128::from(sign) * length).map_err(|_| Problem::Overflow)
    };
    for token in tokenize(text, is_keyword)?.into_iter().rev() {
        let (sign, text) = match token {
            Token::Word(word) => {
                unit = Unit::named(word);
                let is_this_ago = word.eq_ignore_ascii_case("ago");
                is_ago |= is_this_ago;
                require(unit.is_some() || is_this_ago || word.eq_ignore_ascii_case("timezone"), Problem::Syntax)?;
                continue;
            }
            Token::SignedWord(..) => return Err(Problem::Syntax),
            Token::Signed(sign, text) => (sign, text),
            Token::Number(text) | Token::Joined(text) | Token::Clock(text) => (1, text),
        };
        let set = match (token, text.contains(':').then(|| clock_micros(sign, text))) {
            (Token::Clock(_), Some(micros)) | (Token::Signed(..), Some(micros @ Ok(_))) => {
                (sum.micros, unit) = (micros?, Some(Unit::Day));
                seconds | bits(&[Unit::Hour, Unit::Minute])
            }
            _ => {
                let (whole, fraction) = amount(sign, text, &mut unit)?;
                let own = unit.ok_or(Problem::Syntax)?;
                sum.add(whole, fraction, own)?;
                unit = Some(if own == Unit::Hour { Unit::Day } else { own });
                if own == Unit::Second && fraction != 0.0 { seconds } else { bits(&[own]) }
            }
        };
        require(seen & set == 0, Problem::Syntax)?;
        seen |= set;
    }
    require(seen != 0, Problem::Syntax)?;
    if is_ago { sum.negate().ok_or(Problem::Overflow) } else { Ok(sum) }
}

/// A number's whole part and fraction. `years-months` is a number of months, whatever the `unit` was.
fn amount(sign: i64, text: &str, unit: &mut Option<Unit>) -> Parsed<(i64, f64)> {
    let mut rest = Cursor(text);
    let signed = |magnitude: i128| i64::try_from(i128::from(sign) * magnitude).map_err(|_| Problem::Overflow);
    let (mut whole, mut fraction) = (signed(integer(&mut rest)?)?, 0.0);
    if rest.eat("-") {
        let months: i32 = integer(&mut rest)?;
        require((0..12).contains(&months), Problem::Overflow)?;
        require(rest.0.is_empty(), Problem::Syntax)?;
        (whole, *unit) = (signed(i128::from(whole).abs() * 12 + i128::from(months))?, Some(Unit::Month));
    } else if rest.peek() == Some(b'.') {
        let is_float = |text: &&str| !text.contains(['+', '-']);
        let written = Some(std::mem::take(&mut rest.0)).filter(is_float).ok_or(Problem::Syntax)?;
        fraction = if written == "." { 0.0 } else { sign as f64 * written.parse::<f64>().or(Err(Problem::Syntax))? };
    }
    require(rest.0.is_empty(), Problem::Syntax).map(|()| (whole, fraction))
}

/// `P`, the date's amounts, and perhaps `T` and the time's. Either half has letters for its units (`1Y2M`), or else
/// is written by position (`0001-02-03`, `00010203`).
fn iso_8601(text: &str) -> Parsed<Sum> {
    let mut rest = Cursor(text.strip_prefix('P').filter(|rest| !rest.is_empty()).ok_or(Problem::Syntax)?);
    let (mut sum, mut in_date, mut has_field) = (Sum::default(), true, false);
    while let Some(next) = rest.peek() {
        if next == b'T' {
            (rest.0, in_date, has_field) = (&rest.0[1..], false, false);
            continue;
        }
        let width = Cursor(rest.0.strip_prefix('-').unwrap_or(rest.0)).digits().len();
        let (whole, fraction) = iso_number(&mut rest)?;
        let (units, separator, packed_width) = match in_date {
            true => ([Unit::Year, Unit::Month, Unit::Day], b'-', 8),
            false => ([Unit::Hour, Unit::Minute, Unit::Second], b':', 6),
        };
        let is_last = |rest: &Cursor| rest.peek().is_none_or(|next| in_date && next == b'T');
        let letter =
            rest.peek().and_then(|next| if in_date { b"YMD" } else { b"HMS" }.iter().position(|&it| it == next));
        if let Some(unit) = letter.map(|at| units[at]).or((in_date && rest.peek() == Some(b'W')).then_some(Unit::Week))
        {
            sum.add(whole, fraction, unit)?;
            (rest.0, has_field) = (&rest.0[1..], true);
            continue;
        }
        require(!has_field && (is_last(&rest) || rest.peek() == Some(separator)), Problem::Syntax)?;
        if width == packed_width && is_last(&rest) {
            for (amount, unit) in [whole / 10_000, whole / 100 % 100, whole % 100].into_iter().zip(units) {
                sum.add(amount, 0.0, unit)?;
            }
            sum.add(0, fraction, if in_date { Unit::Day } else { Unit::Microsecond })?;
            continue;
        }
        sum.add(whole, fraction, units[0])?;
        for unit in &units[1..] {
            if rest.peek() == Some(separator) {
                rest.0 = &rest.0[1..];
                iso_number(&mut rest).and_then(|(whole, fraction)| sum.add(whole, fraction, *unit))?;
            }
        }
        require(is_last(&rest), Problem::Syntax)?;
    }
    Ok(sum)
}

/// The whole part and the fraction of the float that is next.
fn iso_number(rest: &mut Cursor) -> Parsed<(i64, f64)> {
    let start = rest.0;
    rest.eat("-");
    if ["0x", "inf", "nan"].iter().any(|start| Cursor(rest.0).eat(start)) {
        return Err(unsupported("a number that is not decimal in an interval").into());
    }
    rest.digits();
    rest.fraction();
    let mut exponent = Cursor(rest.0);
    if exponent.eat("e") && exponent.sign() != 0 && !exponent.digits().is_empty() {
        *rest = exponent;
    }
    let value: f64 = Type::Double.parse_float(&start[..start.len() - rest.0.len()]).or(Err(Problem::Syntax))?;
    require(value.abs() <= 1e15, Problem::Overflow).map(|()| (value as i64, value.fract()))
}
