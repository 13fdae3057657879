//! `to_char` of numbers, and `to_number`, in the locale `C`.
//!
//! A template has *slots* for digits and the point, which a number fills from the right. The sign has no slot: unless `MI` or `SG`
//! places it, it goes just before the first digit that is shown, or for `S` at the end perhaps after the last.

use seamline_core::{Result, SqlState};

use super::parts::{self, Part, ordinal_ending, push_in_case_of, roman};
use crate::error::{INVALID_TEXT, unsupported};
use crate::value::rows::check_value;
use crate::value::{Numeric, Rounding, Type, power_of_ten};

pub enum Number {
    Exact(Numeric),
    Real(f32),
    Double(f64),
}

#[derive(Default)]
pub struct Template<'a> {
    parts: Vec<Part<'a>>,
    /// How many slots for digits come before the point, after it, and after `V`.
    whole: usize,
    fraction: usize,
    shifted: usize,
    has_point: bool,
    /// The index of the first `0` before the point, and how many slots for digits there are through the last `0` of all.
    first_zero: Option<usize>,
    through_zeros: usize,
    /// For `S`: how many slots come before it, unless it comes after the point.
    local_sign: Option<Option<usize>>,
    /// `FM`.
    is_bare: bool,
    /// `MI` or `SG`; `PL` or `SG`; and `PR`.
    has_minus: bool,
    has_plus: bool,
    has_brackets: bool,
    has_shift: bool,
    is_roman: bool,
    is_scientific: bool,
}

impl<'a> Template<'a> {
    pub fn parse(text: &'a str) -> Result<Self> {
        let (mut it, mut is_blank) = (Self { parts: parts::of_numbers(text)?, ..Self::default() }, false);
        for part in &it.parts {
            let Part::Field(field) = part else { continue };
            let has_sign = it.local_sign.is_some() || it.has_minus || it.has_plus;
            let is_misplaced = match field.name {
                _ if it.is_scientific => true,
                "9" | "0" => it.has_brackets,
                "." | "d" => it.has_point || it.has_shift,
                "s" => has_sign || it.has_brackets,
                "mi" | "pl" | "sg" => it.local_sign.is_some(),
                "pr" => has_sign,
                "v" => it.has_point,
                "eeee" => is_blank || has_sign || it.is_bare || it.has_brackets || it.is_roman || it.has_shift,
                _ => false,
            };
            if is_misplaced {
                let message = format!("\"{}\" can't follow the patterns before it in \"{text}\"", field.written);
                return Err(SqlState::SYNTAX_ERROR.error(message));
            }
            match field.name {
                "9" if it.has_shift => it.shifted += 1,
                "9" | "0" => {
                    if field.name == "0" {
                        it.first_zero = it.first_zero.or((!it.has_point).then_some(it.whole));
                        it.through_zeros = it.whole + it.fraction + 1;
                    }
                    *(if it.has_point { &mut it.fraction } else { &mut it.whole }) += 1;
                }
                "." | "d" => it.has_point = true,
                "b" => is_blank |= it.whole + it.fraction == 0,
                "fm" => it.is_bare = true,
                "s" => it.local_sign = Some((!it.has_point).then_some(it.whole)),
                "mi" => it.has_minus = true,
                "pl" => it.has_plus = true,
                "sg" => (it.has_minus, it.has_plus) = (true, true),
                "pr" => it.has_brackets = true,
                "rn" => it.is_roman = true,
                "v" => it.has_shift = true,
                "eeee" => it.is_scientific = true,
                _ => {}
            }
        }
        Ok(it)
    }

    pub fn write(&self, number: Number) -> Result<String> {
        check_value(0, self.parts.len())?;
        if self.is_scientific {
            return Ok(self.scientific(&number));
        } else if self.is_roman {
            return self.in_roman(number);
        }
        let (printed, fraction) = self.printed(number)?;
        let (is_negative, digits) = printed.strip_prefix('-').map_or((false, &*printed), |rest| (true, rest));
        let whole = self.whole + self.shifted;
        let (digits, blanks) = match whole.checked_sub(digits.find('.').unwrap_or(digits.len())) {
            Some(blanks) => (digits, blanks),
            None => (&*format!("{}.{}", "#".repeat(whole), "#".repeat(fraction)), 0),
        };
        let mut slots = Slots::new(self, digits.as_bytes(), is_negative, blanks, fraction);
        let mut out = String::new();
        for part in &self.parts {
            let field = match part {
                Part::Field(field) => field,
                Part::Literal(c, _) => {
                    out.push(*c);
                    continue;
                }
            };
            let or_blank = |c: char, is_shown: bool| if is_shown { Some(c) } else { (!self.is_bare).then_some(' ') };
            match field.name {
                "9" | "0" | "." | "d" => slots.fill(field.name == "0", &mut out),
                "," | "g" => out.extend(or_blank(',', slots.has_shown_digit)),
                "l" => out.push(' '),
                "mi" => out.extend(or_blank('-', is_negative)),
                "pl" => out.extend(or_blank('+', !is_negative)),
                "sg" => out.push(if is_negative { '-' } else { '+' }),
                "th" if digits.starts_with('#') || is_negative || self.has_point => {}
                "th" if !digits.ends_with(|c: char| c.is_ascii_digit()) => {
                    return Err(INVALID_TEXT.error(format!("\"{digits}\" is not a number")));
                }
                "th" => push_in_case_of(field.written, ordinal_ending(digits), &mut out),
                _ => {}
            }
        }
        out.truncate(slots.end.unwrap_or(out.len()));
        Ok(out)
    }

    /// `EEEE` rounds an `int` as it does a float.
    pub fn write_integer(&self, number: i32) -> Result<String> {
        self.write(if self.is_scientific {
            Number::Double(number.into())
        } else {
            Number::Exact(Numeric::new(number, 0))
        })
    }

    /// A number's text, and the digits that it has after the point. A float has no more than it holds.
    fn printed(&self, number: Number) -> Result<(String, usize)> {
        let (value, precision) = match number {
            Number::Exact(value) => {
                let factor = Numeric::new(power_of_ten(self.shifted as u32), 0);
                let value = if self.has_shift { value.multiply(&factor).storable()? } else { value };
                return Ok((value.round(self.fraction as i32, Rounding::Nearest).to_string(), self.fraction));
            }
            Number::Real(value) => (f64::from(value * 10f64.powi(self.shifted as i32) as f32), f32::DIGITS),
            Number::Double(value) => (value * 10f64.powi(self.shifted as i32), f64::DIGITS),
        };
        let print = |value: f64, places: usize| match value.is_finite() {
            true => format!("{value:.places$}"),
            false => Numeric::Special(value).to_string(),
        };
        let fraction = self.fraction.min((precision as usize).saturating_sub(print(value.abs(), 0).len()));
        Ok((print(value, fraction), fraction))
    }

    fn scientific(&self, number: &Number) -> String {
        let places = self.fraction;
        let float = |value: f64| {
            let printed = value.is_finite().then(|| format!("{value:.places$e}"))?;
            let (mantissa, exponent) = printed.split_once('e').expect("an exponent");
            Some((mantissa.to_owned(), exponent.parse::<i32>().expect("an integer")))
        };
        let parts = match number {
            Number::Real(value) => float((*value).into()),
            Number::Double(value) => float(*value),
            Number::Exact(Numeric::Special(_)) => None,
            Number::Exact(Numeric::Finite(digits, scale)) => {
                let after_first = digits.to_string().trim_start_matches('-').len() as u32 - 1;
                let mantissa = Numeric::new(digits.clone(), after_first).round(places as i32, Rounding::Nearest);
                Some((mantissa.to_string(), if digits.is_zero() { 0 } else { after_first as i32 - *scale as i32 }))
            }
        };
        match parts {
            Some((mantissa, exponent)) => {
                format!("{}{mantissa}e{exponent:+03}", if mantissa.starts_with('-') { "" } else { " " })
            }
            None => format!(" {}.{}", "#".repeat(self.whole), "#".repeat(places + 4)),
        }
    }

    fn in_roman(&self, number: Number) -> Result<String> {
        let is_plain = |part: &Part| !matches!(part, Part::Field(field) if !["rn", "fm"].contains(&field.name));
        if !self.parts.iter().all(is_plain) {
            return Err(unsupported("RN beside other patterns"));
        }
        let value = match number {
            Number::Exact(value) => {
                i32::try_from(value.to_scaled(Type::Int)?).map_err(|_| Type::Int.overflow())?.into()
            }
            Number::Real(value) => value.round_ties_even() as i64,
            Number::Double(value) => value.round_ties_even() as i64,
        };
        let (letters, mut out) =
            (if (1..4000).contains(&value) { roman(value) } else { "#".repeat(15) }, String::new());
        for part in &self.parts {
            match part {
                Part::Literal(c, _) => out.push(*c),
                Part::Field(field) if field.name == "rn" => {
                    let padded = format!("{letters:>width$}", width = if self.is_bare { 0 } else { 15 });
                    push_in_case_of(field.written, &padded, &mut out);
                }
                Part::Field(_) => {}
            }
        }
        Ok(out)
    }

    /// `to_number`. Each part of the template passes a character of the text, and a slot keeps it if it is a digit or the point.
    pub fn read(&self, text: &str) -> Result<Option<Numeric>> {
        if self.is_scientific || self.is_roman || self.has_shift {
            return Err(unsupported("to_number with EEEE, RN or V"));
        } else if self.parts.is_empty() {
            return Ok(None);
        }
        let mut reading = Reading { rest: text.as_bytes(), sign: None, digits: String::new() };
        for part in &self.parts {
            let Some(&next) = reading.rest.first() else { break };
            match part {
                Part::Literal(..) => reading.skip_character(),
                Part::Field(field) => match (field.name, next) {
                    ("9" | "0" | "." | "d", _) => reading.slot(self, matches!(field.name, "9" | "0")),
                    ("," | "g", b',') if !self.is_bare => reading.skip(1),
                    ("mi" | "sg", b'-') | ("pl" | "sg", b'+') => {
                        reading.sign = Some(next);
                        reading.skip(1);
                    }
                    ("l" | "mi" | "pl" | "sg", _) => reading.skip_decoration(),
                    ("th", _) if !self.has_point => (0..2).for_each(|_| reading.skip_decoration()),
                    _ => {}
                },
            }
        }
        let digits = reading.digits.strip_suffix('.').unwrap_or(&reading.digits);
        let written = format!("{}{digits}", reading.sign.map_or(' ', char::from));
        let invalid = || INVALID_TEXT.error(format!("invalid input syntax for type numeric: \"{written}\""));
        let value = Numeric::parse(written.trim_start()).ok_or_else(invalid)??;
        let whole = digits.trim_start_matches('0').split('.').next().unwrap_or_default();
        if whole.len() > self.whole {
            return Err(SqlState::OUT_OF_RANGE.error("numeric field overflow"));
        }
        Ok(Some(value))
    }
}

/// A number as it fills a template's slots, from the left.
struct Slots<'a> {
    template: &'a Template<'a>,
    /// Its digits and its point, and how many of those are behind.
    digits: &'a [u8],
    taken: usize,
    is_negative: bool,
    /// The slots before its first digit, and those that have been filled.
    blanks: usize,
    filled: usize,
    /// How many slots come before a closing sign.
    last_slot: usize,
    /// Under `FM`, the index of the last of `digits` that is to be shown.
    last_shown: Option<usize>,
    is_sign_due: bool,
    /// Whether the last slot showed a digit, so that a comma may follow.
    has_shown_digit: bool,
    /// Where the text ends, if the digits have run out before the slots.
    end: Option<usize>,
}

impl<'a> Slots<'a> {
    fn new(template: &'a Template, digits: &'a [u8], is_negative: bool, blanks: usize, fraction: usize) -> Self {
        let is_unsigned = !is_negative && template.is_bare && template.local_sign.is_none() && !template.has_plus;
        let is_sign_due = !(template.has_minus || is_unsigned);
        let last_shown = (template.is_bare && template.has_point && digits.contains(&b'.')).then(|| {
            let last_nonzero = digits.iter().rposition(|&digit| digit != b'0').expect("the point");
            last_nonzero.max(template.through_zeros.saturating_sub(blanks).min(digits.len() - 1))
        });
        let count = template.whole + template.shifted + fraction + usize::from(template.has_point);
        let last_slot = (count + usize::from(is_sign_due || blanks > 0)).saturating_sub(1);
        let (taken, filled, has_shown_digit, end) = (0, 0, false, None);
        Self {
            template,
            digits,
            taken,
            is_negative,
            blanks,
            filled,
            last_slot,
            last_shown,
            is_sign_due,
            has_shown_digit,
            end,
        }
    }

    /// Fills the next slot, whose pattern may be a `0`.
    fn fill(&mut self, is_zero: bool, out: &mut String) {
        let Template { is_bare, first_zero, local_sign, whole, shifted, .. } = *self.template;
        let has_brackets = self.template.has_brackets
            && (self.is_negative || !is_bare || self.template.has_minus || self.template.has_plus);
        let sign = if self.is_negative { '-' } else { '+' };
        let is_sign_last = local_sign.is_some_and(|before| before.is_none_or(|before| before == whole + shifted));
        // The 0 of 0.5 is left out, unless nothing follows the point either.
        let is_lone_zero = first_zero.is_none() && self.taken == 0 && self.digits[0] == b'0' && self.digits.len() > 1;
        let ends_at_point = self.last_shown.is_some_and(|last| self.digits[last] == b'.');
        let is_padding = self.filled < self.blanks;
        if self.is_sign_due && (!is_padding || first_zero == Some(self.filled)) && (!is_lone_zero || ends_at_point) {
            self.is_sign_due = is_sign_last;
            out.extend(match (local_sign, self.is_negative) {
                (Some(_), _) => (!is_sign_last).then_some(sign),
                (None, true) => Some(if has_brackets { '<' } else { '-' }),
                (None, false) => (has_brackets || !is_bare).then_some(' '),
            });
        }
        let (shown, is_digit) = match self.digits.get(self.taken).map(|&it| char::from(it)) {
            _ if is_padding && first_zero.is_some_and(|first| first <= self.filled) => (Some('0'), true),
            _ if is_padding => ((!is_bare).then_some(' '), false),
            Some('.') => (Some('.'), false),
            _ if self.last_shown.is_some_and(|last| self.taken > last) && !is_zero => (None, false),
            _ if is_lone_zero => (if is_bare { ends_at_point.then_some('0') } else { Some(' ') }, false),
            None => {
                self.end.get_or_insert(out.len());
                (None, true)
            }
            digit => (digit, true),
        };
        out.extend(shown);
        self.has_shown_digit = is_digit;
        self.taken = (self.taken + usize::from(!is_padding)).min(self.digits.len());
        self.filled += 1;
        if self.filled == self.last_slot && self.last_shown != Some(self.taken) {
            if has_brackets && !self.is_sign_due {
                out.push(if self.is_negative { '>' } else { ' ' });
            } else if is_sign_last {
                out.push(sign);
            }
        }
    }
}

/// A text as `to_number` goes through it.
struct Reading<'a> {
    rest: &'a [u8],
    sign: Option<u8>,
    /// With the point.
    digits: String,
}

impl Reading<'_> {
    fn skip(&mut self, bytes: usize) {
        self.rest = self.rest.get(bytes..).unwrap_or_default();
    }

    fn skip_character(&mut self) {
        self.skip(self.rest.first().map_or(0, |lead| if *lead < 0xc0 { 1 } else { lead.leading_ones() as usize }));
    }

    /// Passes a character, unless it could be part of a number.
    fn skip_decoration(&mut self) {
        if self.rest.first().is_some_and(|next| !b"0123456789.,+-".contains(next)) {
            self.skip_character();
        }
    }

    /// Reads for a slot, which is for a digit or else for the point.
    fn slot(&mut self, template: &Template, is_for_digit: bool) {
        let has_digits = |digits: &str| digits.bytes().any(|it| it != b'.');
        self.skip(usize::from(self.rest[0] == b' '));
        if self.sign.is_none() && is_for_digit && !has_digits(&self.digits) {
            self.sign = match self.rest.first() {
                Some(b'<') if template.has_brackets => Some(b'-'),
                next => next.copied().filter(|it| b"+-".contains(it)),
            };
            self.skip(self.sign.is_some().into());
        }
        let Some(&next) = self.rest.first() else { return };
        let decimals = self.digits.split_once('.').map(|(_, decimals)| decimals.len());
        if next.is_ascii_digit() && decimals == Some(template.fraction) {
            return self.skip(1);
        }
        let is_kept = next.is_ascii_digit() || next == b'.' && template.has_point && decimals.is_none();
        self.digits.extend(is_kept.then_some(char::from(next)));
        if self.sign.is_none() && has_digits(&self.digits) {
            // A sign may follow the digits, where the template has one.
            if template.local_sign.is_some() && is_kept && matches!(self.rest.get(1), Some(b'+' | b'-')) {
                self.skip(1);
                self.sign = Some(self.rest[0]);
            } else if (template.has_plus || template.has_minus) && b"+-".contains(&next) {
                self.sign = Some(next);
            }
        }
        self.skip(1);
    }
}
