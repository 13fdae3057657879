//! Input of dates and timestamps: `2024-01-31T12:00:00Z`, `1/31/24 5:00 pm PST`, `Jan 31, 2024 BC` and the like.

use chrono::{Datelike, Days, NaiveDate};
use seamline_core::Result;

use super::{Parsed, Problem, Token, clock, fraction_micros, integer, require, tokenize};
use crate::error::unsupported;
use crate::value::Type;
use crate::value::time::{
    Cursor, DAY, HOUR, MINUTE, MONTHS, SECOND, WEEKDAYS, checked_date, checked_timestamp, day_of,
};
use crate::value::zone::Zone;

// The fields, as bits of a set.
const YEAR: u16 = 1;
const MONTH: u16 = 1 << 1;
const DAY_OF_MONTH: u16 = 1 << 2;
const DATE: u16 = YEAR | MONTH | DAY_OF_MONTH;
const TIME: u16 = 1 << 3;
const ZONE: u16 = 1 << 4;
const HALF_DAY: u16 = 1 << 5;
const ERA: u16 = 1 << 6;
const WEEKDAY: u16 = 1 << 7;
const EPOCH: u16 = 1 << 8;

/// Keywords that PostgreSQL takes and we refuse: special values, and labels as in `J2451187` or `y2001m02d04`.
const UNSUPPORTED_WORDS: &str =
    "allballs d dow doy dst h infinity isodow isoyear j jd julian m mm now s today tomorrow y yesterday";

#[derive(Clone, Copy)]
enum Keyword {
    Month(i64),
    Weekday,
    /// `AM` or `PM`, as the hour at which it starts.
    HalfDay(i64),
    Era {
        is_bc: bool,
    },
    /// `T`, before a time.
    TimeFollows,
    Epoch,
    Noise,
    Unsupported,
}

fn keyword(word: &str) -> Option<Keyword> {
    let word = word.to_ascii_lowercase();
    let is_named = |name: &&str| *name == word || name[..3] == word;
    Some(match word.as_str() {
        "t" => Keyword::TimeFollows,
        "am" => Keyword::HalfDay(0),
        "pm" => Keyword::HalfDay(12),
        "ad" | "bc" => Keyword::Era { is_bc: word == "bc" },
        "at" | "on" => Keyword::Noise,
        "epoch" => Keyword::Epoch,
        "sept" => Keyword::Month(9),
        "tues" | "weds" | "thur" | "thurs" => Keyword::Weekday,
        _ if let Some(index) = MONTHS.iter().position(is_named) => Keyword::Month(index as i64 + 1),
        _ if WEEKDAYS.iter().any(is_named) => Keyword::Weekday,
        _ if UNSUPPORTED_WORDS.split(' ').any(|own| own == word) => Keyword::Unsupported,
        _ => return None,
    })
}

pub(super) fn is_keyword(word: &str) -> bool {
    keyword(word).is_some()
}

/// Reads a value of `ty`, as a timestamp.
pub fn parse_timestamp(ty: Type, text: &str) -> Result<i64> {
    parse_timestamp_in(Zone::UTC, ty, text)
}

/// The same, in this zone unless the text names another.
pub fn parse_timestamp_in(zone: Zone, ty: Type, text: &str) -> Result<i64> {
    let fields = Fields::read_iso(text, zone).map_or_else(|| Fields::read(text, zone), Ok);
    fields.and_then(|fields| fields.resolve(ty)).map_err(|problem| problem.error(ty, text))
}

/// Reads a time of day. A date before it and a zone after it are checked, and change nothing.
pub fn parse_time(text: &str) -> Result<i64> {
    Fields::read_time(text).map_err(|problem| problem.error(Type::Time, text))
}

/// A timestamp as written, not yet checked.
#[derive(Default)]
struct Fields {
    /// Which fields have been given.
    given: u16,
    year: i64,
    month: i64,
    day: i64,
    /// Whether `day` counts from the start of the year.
    is_day_of_year: bool,
    has_short_year: bool,
    has_month_name: bool,
    is_bc: bool,
    hours: i64,
    /// The minutes and the whole seconds, in microseconds.
    micros: i64,
    /// The fraction of a second, in microseconds.
    fraction: i64,
    half_day: Option<i64>,
    zone: Zone,
}

impl Fields {
    /// What [`Self::read`] gives for the form that nearly all files and messages have, without cutting it into tokens:
    /// `2024-01-31[ 12:00:00[.123456][Z|+01:00]]`, or with a `T`. None for any other.
    fn read_iso(text: &str, zone: Zone) -> Option<Self> {
        let number = |digits: &[u8]| {
            digits.iter().try_fold(0, |sum, digit| digit.is_ascii_digit().then(|| sum * 10 + i64::from(digit - b'0')))
        };
        let (date @ [.., b'-', _, _, b'-', _, _], rest) = text.as_bytes().split_first_chunk::<10>()? else {
            return None;
        };
        let (year, month, day) = (number(&date[..4])?, number(&date[5..7])?, number(&date[8..])?);
        let fields = Self { given: DATE, year, month, day, zone, ..Self::default() };
        if rest.is_empty() {
            return Some(fields);
        }
        let (clock @ [b' ' | b'T', _, _, b':', _, _, b':', _, _], _) = rest.split_first_chunk::<9>()? else {
            return None;
        };
        let (hours, minutes, seconds) = (number(&clock[1..3])?, number(&clock[4..6])?, number(&clock[7..])?);
        let mut rest = Cursor(&text[date.len() + clock.len()..]);
        let digits = if rest.eat(".") { rest.digits() } else { "0" };
        (hours < 24 && minutes < 60 && seconds < 60 && (1..=6).contains(&digits.len())).then_some(())?;
        let fraction = number(digits.as_bytes())? * 10i64.pow(6 - digits.len() as u32);
        let zone = match rest.0.as_bytes() {
            [] => zone,
            b"Z" => Zone::UTC,
            [b'+' | b'-', b'0'..=b'9', b'0'..=b'9']
            | [b'+' | b'-', b'0'..=b'9', b'0'..=b'9', b':', b'0'..=b'9', b'0'..=b'9'] => {
                offset(rest.sign(), rest.0).ok()?
            }
            _ => return None,
        };
        Some(Self { given: DATE | TIME, hours, micros: minutes * MINUTE + seconds * SECOND, fraction, zone, ..fields })
    }

    fn read(text: &str, zone: Zone) -> Parsed<Self> {
        let (mut fields, mut tokens) = (Self { zone, ..Self::default() }, tokenize(text, is_keyword)?.into_iter());
        while let Some(token) = tokens.next() {
            match token {
                Token::Word(word) if word.eq_ignore_ascii_case("t") => {
                    require(fields.has(DATE), Problem::Syntax)?;
                    match tokens.next() {
                        Some(Token::Clock(text)) => fields.clock(text),
                        Some(Token::Joined(text)) => fields.packed_with_offset(text),
                        Some(Token::Number(text)) => integer::<i32>(&mut Cursor(text)).and(fields.packed(text, false)),
                        _ => Err(Problem::Syntax),
                    }
                }
                Token::Word(word) => fields.word(word),
                Token::SignedWord(-1, word) if word.eq_ignore_ascii_case("infinity") => fields.word(word),
                Token::SignedWord(..) => Err(Problem::Syntax),
                Token::Signed(sign, text) => offset(sign, text).and_then(|zone| fields.set_zone(zone)),
                Token::Clock(text) => fields.clock(text),
                Token::Joined(text) if !fields.has(MONTH | DAY_OF_MONTH) => fields.date(text),
                Token::Joined(text) if text.as_bytes()[0].is_ascii_digit() => fields.packed_with_offset(text),
                Token::Joined(text) => fields.set_zone(Zone::named(text)?),
                Token::Number(text) => match text.find('.') {
                    Some(_) if fields.given & DATE == 0 => fields.date(text),
                    Some(3..) => fields.packed(text, false),
                    _ if text.len() >= 6 && (fields.given & DATE == 0 || !fields.has(TIME)) => {
                        fields.packed(text, true)
                    }
                    _ => fields.number(text, fields.has_month_name),
                },
            }?;
        }
        Ok(fields)
    }

    fn read_time(text: &str) -> Parsed<i64> {
        let (mut fields, tokens, mut time) = (Self::default(), tokenize(text, is_keyword)?, [0; 3]);
        let unusual = || Problem::from(unsupported(format!("this form of a time, \"{text}\",")));
        let has_date = matches!(tokens[..], [Token::Joined(_), Token::Clock(_), ..]);
        if tokens[has_date.into()..].iter().any(|token| matches!(token, Token::Joined(_))) {
            return Err(unusual());
        }
        let mut has_valid_seconds = true;
        for &token in &tokens {
            match token {
                Token::Joined(date) => fields.date(date)?,
                Token::Clock(text) => time = clock(text, false)?,
                Token::Number(text) => {
                    let (digits, fraction) = text.split_at(text.find('.').unwrap_or(text.len()));
                    require(matches!(digits.len(), 4 | 6), Problem::Syntax)?;
                    let part = |digits| integer::<i64>(&mut Cursor(digits));
                    has_valid_seconds = part(&digits[4..])? <= 60;
                    time = [
                        part(&digits[..2])?,
                        part(&digits[2..4])?,
                        part(&digits[4..])? * SECOND + fraction_micros(&mut Cursor(fraction)),
                    ];
                }
                Token::Signed(sign, text) => fields.set_zone(offset(sign, text)?)?,
                Token::Word(word)
                    if matches!(
                        keyword(word),
                        None | Some(Keyword::HalfDay(_) | Keyword::Noise | Keyword::Era { .. })
                    ) =>
                {
                    fields.word(word)?
                }
                Token::Word(_) | Token::SignedWord(..) => return Err(unusual()),
            }
            if let Token::Clock(_) | Token::Number(_) = token {
                fields.set(TIME)?;
            }
        }
        let ([hours, minutes, micros], half_day, has_time, zone) =
            (time, fields.half_day, fields.has(TIME), fields.zone);
        if has_date {
            fields.resolve(Type::Date)?;
        }
        require(
            hours <= if half_day.is_some() { 12 } else { 24 } && minutes < 60 && has_valid_seconds,
            Problem::Overflow,
        )?;
        let time = half_day.map_or(hours, |start| start + hours % 12) * HOUR + minutes * MINUTE + micros;
        require(time <= DAY, Problem::Overflow).and(require(has_time, Problem::Syntax))?;
        if matches!(zone, Zone::Named(_)) && !has_date { Err(unusual()) } else { Ok(time) }
    }

    fn has(&self, fields: u16) -> bool {
        self.given & fields == fields
    }

    fn set(&mut self, fields: u16) -> Parsed<()> {
        require(self.given & fields == 0, Problem::Syntax).map(|()| self.given |= fields)
    }

    fn set_zone(&mut self, zone: Zone) -> Parsed<()> {
        self.set(ZONE).map(|()| self.zone = zone)
    }

    fn word(&mut self, word: &str) -> Parsed<()> {
        match keyword(word) {
            None => self.set_zone(Zone::of_word(word)?.ok_or(Problem::Syntax)?),
            Some(Keyword::Month(month)) => {
                // In `31 Jan`, the number was taken for the month.
                let was_day = self.given & (MONTH | DAY_OF_MONTH) == MONTH
                    && !self.has_month_name
                    && (1..=31).contains(&self.month);
                self.day = if was_day { self.month } else { self.day };
                (self.month, self.has_month_name) = (month, true);
                self.set(if was_day { DAY_OF_MONTH } else { MONTH })
            }
            Some(Keyword::Weekday) => self.set(WEEKDAY),
            Some(Keyword::HalfDay(start)) => self.set(HALF_DAY).map(|()| self.half_day = Some(start)),
            Some(Keyword::Era { is_bc }) => self.set(ERA).map(|()| self.is_bc = is_bc),
            Some(Keyword::Epoch) => self.set(EPOCH),
            Some(Keyword::Noise) => Ok(()),
            Some(Keyword::TimeFollows | Keyword::Unsupported) => {
                Err(unsupported(format!("\"{word}\" in a date or a timestamp")).into())
            }
        }
    }

    fn clock(&mut self, text: &str) -> Parsed<()> {
        let [hours, minutes, micros] = clock(text, false)?;
        require(hours <= 24 && hours * HOUR + minutes * MINUTE + micros <= DAY, Problem::Overflow)?;
        (self.hours, self.micros, self.fraction) =
            (hours, minutes * MINUTE + micros / SECOND * SECOND, micros % SECOND);
        self.set(TIME)
    }

    /// A whole date whose parts are joined by separators. A month's name is read first, as it says what the rest are.
    fn date(&mut self, text: &str) -> Parsed<()> {
        let (mut rest, mut numbers, mut has_month_name) = (Cursor(text), Vec::with_capacity(3), false);
        while !rest.0.is_empty() {
            rest.take(|byte| !byte.is_ascii_alphanumeric());
            if rest.peek().ok_or(Problem::Syntax)?.is_ascii_digit() {
                numbers.push(rest.digits());
            } else if let Some(Keyword::Month(month)) = keyword(rest.letters()) {
                (self.month, has_month_name) = (month, true);
                self.set(MONTH)?;
            } else {
                return Err(Problem::Syntax);
            }
            rest.0 = rest.0.get(1..).unwrap_or_default();
        }
        numbers.into_iter().try_for_each(|number| self.number(number, has_month_name))?;
        require(self.given & !ZONE == DATE, Problem::Syntax)
    }

    /// One number of a date: the first that is still missing of month, day and year, unless its length says otherwise.
    fn number(&mut self, text: &str, has_month_name: bool) -> Parsed<()> {
        let mut rest = Cursor(text);
        let value = i64::from(integer::<i32>(&mut rest)?);
        require(rest.0.len() < text.len(), Problem::Syntax)?;
        if !rest.0.is_empty() {
            self.fraction = fraction_micros(&mut rest);
        }
        let (is_long, given) = (text.len() >= 3, self.given & DATE);
        let field = match given {
            YEAR if text.len() == 3 && (1..=366).contains(&value) => {
                (self.day, self.is_day_of_year) = (value, true);
                return self.set(MONTH | DAY_OF_MONTH);
            }
            0 if is_long => YEAR,
            0 | YEAR | DAY_OF_MONTH => MONTH,
            MONTH if has_month_name && is_long => YEAR,
            _ if given == YEAR | MONTH && has_month_name && is_long && self.has_short_year => {
                (self.day, self.year, self.has_short_year) = (self.year, value, false);
                return self.set(DAY_OF_MONTH);
            }
            _ if given & !YEAR == MONTH => DAY_OF_MONTH,
            _ if given == MONTH | DAY_OF_MONTH => YEAR,
            DATE => return self.packed(text, true),
            _ => return Err(Problem::Syntax),
        };
        match field {
            YEAR => (self.year, self.has_short_year) = (value, !is_long),
            MONTH => self.month = value,
            _ => self.day = value,
        }
        self.set(field)
    }

    /// Digits without separators: `YYYYMMDD` or `YYMMDD` if it `may_be_date` and the date is open, or else `HHMM[SS]`.
    fn packed(&mut self, text: &str, may_be_date: bool) -> Parsed<()> {
        let (digits, fraction) = text.split_at(text.find('.').unwrap_or(text.len()));
        let part = |digits| integer::<i32>(&mut Cursor(digits)).map(i64::from);
        if !fraction.is_empty() {
            self.fraction = fraction_micros(&mut Cursor(fraction));
        } else if may_be_date && !self.has(DATE) && digits.len() >= 6 {
            let (year, rest) = digits.split_at(digits.len() - 4);
            // A year that is too large is found out last, as all that are out of range are.
            (self.year, self.month, self.day) =
                (part(year).unwrap_or(i32::MAX.into()), part(&rest[..2])?, part(&rest[2..])?);
            self.has_short_year |= year.len() == 2;
            return self.set(DATE);
        }
        require(matches!(digits.len(), 4 | 6), Problem::Syntax)?;
        (self.hours, self.micros) = (part(&digits[..2])?, part(&digits[2..4])? * MINUTE + part(&digits[4..])? * SECOND);
        self.set(TIME)
    }

    /// `HHMMSS-ZZ`.
    fn packed_with_offset(&mut self, text: &str) -> Parsed<()> {
        let (time, zone) = text.split_once('-').filter(|_| !self.has(TIME)).ok_or(Problem::Syntax)?;
        let zone = offset(-1, zone)?;
        self.packed(time, true).and(self.set_zone(zone))
    }

    fn resolve(self, ty: Type) -> Parsed<i64> {
        let year = match self.year {
            _ if !self.has(YEAR) => 2000,
            year @ 1.. if self.is_bc => 1 - year,
            year if self.has_short_year && !self.is_bc => year + if year < 70 { 2000 } else { 1900 },
            year @ 1.. => year,
            _ => return Err(Problem::Overflow),
        };
        // The calendar repeats every 400 years, so a year that is out of range is checked as one that is not.
        let like = year.rem_euclid(400) as i32;
        let date = match self.is_day_of_year {
            true => {
                NaiveDate::from_yo_opt(like, 1).and_then(|first| first.checked_add_days(Days::new(self.day as u64 - 1)))
            }
            false => {
                let given = |field, value: i64| if self.has(field) { value as u32 } else { 1 };
                let month = NaiveDate::from_ymd_opt(like, given(MONTH, self.month), 1).ok_or(Problem::Overflow)?;
                if self.has(DATE) { month } else { NaiveDate::MIN }.with_day(given(DAY_OF_MONTH, self.day))
            }
        };
        let day = day_of(year - i64::from(like), date.ok_or(Problem::Overflow)?);
        require(self.half_day.is_none() || self.hours <= 12, Problem::Overflow)?;
        if self.has(EPOCH) {
            return Ok(0);
        }
        require(self.has(DATE), Problem::Syntax)?;
        if ty == Type::Date {
            return Ok(i64::from(checked_date(day)?) * DAY);
        }
        let hours = self.half_day.map_or(self.hours, |start| start + self.hours % 12);
        let local = i128::from(day) * i128::from(DAY) + i128::from(hours * HOUR + self.micros + self.fraction);
        Ok(checked_timestamp(if ty == Type::Timestamp { local } else { self.zone.instant(local) })?)
    }
}

/// A zone by its offset from UTC: `H`, `HMM`, `H:M` or `H:M:S`.
fn offset(sign: i64, text: &str) -> Parsed<Zone> {
    let mut rest = Cursor(text);
    let part = |rest: &mut Cursor| integer::<i32>(rest).map(i64::from).or(Err(Problem::Offset));
    let first = part(&mut rest)?;
    let [hours, minutes, seconds] = match rest.eat(":") {
        true => [first, part(&mut rest)?, if rest.eat(":") { part(&mut rest)? } else { 0 }],
        false if rest.0.is_empty() && text.len() > 2 => [first / 100, first % 100, 0],
        false => [first, 0, 0],
    };
    require((0..16).contains(&hours) && (0..60).contains(&minutes) && (0..60).contains(&seconds), Problem::Offset)?;
    require(rest.0.is_empty(), Problem::Syntax)?;
    Ok(Zone::Fixed(sign * (hours * HOUR + minutes * MINUTE + seconds * SECOND)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shortcut_for_iso_gives_what_the_tokens_give() {
        let (zone, mut taken) = (Zone::Fixed(3 * HOUR), 0);
        for whole in
            ["2024-02-29T23:59:59.000129+05:30", "0001-10-01 00:00:00Z", "2100-12-30 12:00:00.5-15", "0000-01-01"]
        {
            // Each prefix, and each text with one character replaced.
            let prefixes = (0..=whole.len()).map(|end| whole[..end].to_owned());
            let replace = |at: usize| {
                "0123469 -+:.TZzé".chars().map(move |it| format!("{}{it}{}", &whole[..at], &whole[at + 1..]))
            };
            for text in prefixes.chain((0..whole.len()).flat_map(replace)) {
                for ty in [Type::Date, Type::Timestamp, Type::TimestampTz] {
                    let slowly =
                        Fields::read(&text, zone).and_then(|it| it.resolve(ty)).map_err(|it| it.error(ty, &text));
                    assert_eq!(parse_timestamp_in(zone, ty, &text), slowly, "{text}");
                }
                taken += usize::from(Fields::read_iso(&text, zone).is_some());
            }
        }
        assert!(taken > 300, "{taken}");
    }
}
