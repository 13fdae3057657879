//! The JSON that a binary value is transcribed to, within a bound.

use std::fmt::{Debug, Write};
use std::ops::Range;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;

use crate::kafka::format::logical;
use crate::kafka::format::record::Reason;

const MAX_DEPTH: usize = 100;
/// A value's JSON must be within both of these: so many bytes, and so many more for each of its own. A null or a field's name takes
/// none in the message, and an array may have any number of them.
const MAX_EXPANSIONS: [(usize, usize); 2] = [(1 << 20, 256), (32 << 20, 2)];
/// The capacity that is kept between messages.
const KEPT_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct Transcript {
    json: String,
    /// If the value is a record, where each of its fields' values lies.
    pub fields: Vec<Range<usize>>,
    max_bytes: usize,
}

impl Transcript {
    /// Starts over, for a value of so many bytes.
    pub fn begin(&mut self, value_bytes: usize) {
        self.json.clear();
        self.json.shrink_to(KEPT_BYTES.max(2 * value_bytes));
        self.fields.clear();
        let [small, large] = MAX_EXPANSIONS.map(|(free, factor)| free + factor * value_bytes);
        self.max_bytes = small.min(large);
    }

    pub fn json(&self) -> &str {
        &self.json
    }

    /// A decoder calls this before each value. As each adds some text, that bounds its time too.
    pub fn check_bounds(&self, depth: usize) -> Result<(), Reason> {
        if depth > MAX_DEPTH {
            return Err(format!("it is nested over {MAX_DEPTH} levels deep"));
        } else if self.json.len() > self.max_bytes {
            return Err(format!("it expands to over {} bytes", self.max_bytes));
        }
        Ok(())
    }

    /// Adds text that is JSON already.
    pub fn raw(&mut self, json: &str) {
        self.json.push_str(json);
    }

    /// Adds a comma, unless an array or an object has just begun.
    pub fn separate(&mut self) {
        if !matches!(self.json.as_bytes().last(), Some(b'[' | b'{')) {
            self.json.push(',');
        }
    }

    pub fn boolean(&mut self, value: bool) {
        self.raw(if value { "true" } else { "false" });
    }

    pub fn integer(&mut self, number: impl itoa::Integer) {
        self.raw(itoa::Buffer::new().format(number));
    }

    pub fn float(&mut self, number: impl Into<f64> + Debug + Copy) {
        match number.into() {
            f64::INFINITY => self.string("Infinity"),
            f64::NEG_INFINITY => self.string("-Infinity"),
            wide if wide.is_nan() => self.string("NaN"),
            _ => write!(self.json, "{number:?}").expect("writing to memory"),
        }
    }

    pub fn string(&mut self, text: &str) {
        match text.bytes().fold(false, |found, byte| found | matches!(byte, ..b' ' | b'"' | b'\\')) {
            true => self.raw(&quoted(text)),
            false => self.json.extend(["\"", text, "\""]),
        }
    }

    pub fn utf8(&mut self, bytes: &[u8]) -> Result<(), Reason> {
        str::from_utf8(bytes).map(|text| self.string(text)).map_err(|_| "a string is not UTF-8".into())
    }

    pub fn bytes(&mut self, bytes: &[u8]) {
        self.json.push('"');
        BASE64_STANDARD.encode_string(bytes, &mut self.json);
        self.json.push('"');
    }

    /// See [`logical::decimal`].
    pub fn decimal(&mut self, unscaled: &[u8], scale: i32) -> Result<(), Reason> {
        let digits = logical::decimal(unscaled, scale);
        digits.map(|digits| self.raw(&digits)).ok_or_else(|| "a decimal is empty, or out of range".into())
    }

    /// Adds the `text` of a date or a time. One that has none becomes an object with its `ticks`, which no such column takes. So it
    /// gets its message rejected only if it is needed as a time.
    pub fn time(&mut self, text: Option<String>, ticks: i64) {
        match text {
            Some(text) => self.string(&text),
            None => self.raw(&format!(r#"{{"ticks":{ticks}}}"#)),
        }
    }
}

/// A text as a JSON string.
pub fn quoted(text: &str) -> String {
    serde_json::to_string(text).expect("writing to memory")
}
