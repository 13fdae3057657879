//! Debezium's placeholder for an omitted value, in each form that it takes in JSON.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use md5::{Digest, Md5};

use super::{json, logical};

/// The most bytes of JSON that one byte of the placeholder takes: escaped, in a map in a string, which has it twice.
const MAX_EXPANSION: usize = 14;
/// The bytes of a UUID in an array, with room for spaces.
const UUID_ARRAY_BYTES: usize = 48;

pub struct Placeholder {
    bytes: Vec<u8>,
    text: String,
    base64: String,
    /// The name-based UUID of its bytes.
    uuid: String,
}

impl Placeholder {
    pub fn new(bytes: Vec<u8>) -> Self {
        let mut uuid = Md5::digest(&bytes);
        (uuid[6], uuid[8]) = (uuid[6] & 0x0f | 0x30, uuid[8] & 0x3f | 0x80);
        let uuid = logical::uuid(&uuid);
        Self { text: String::from_utf8_lossy(&bytes).into(), base64: BASE64_STANDARD.encode(&bytes), uuid, bytes }
    }

    /// Whether a JSON value is the placeholder.
    pub fn matches(&self, value: &str) -> bool {
        if value.len() > MAX_EXPANSION * self.bytes.len() + UUID_ARRAY_BYTES {
            return false;
        }
        match value.as_bytes().first() {
            Some(b'"') => json::string(value).is_ok_and(|it| it == self.text || it == self.base64 || self.is_map(&it)),
            Some(b'[') => self.is_array(value),
            _ => self.is_map(value),
        }
    }

    /// An array has it as its only element, or has its bytes as numbers.
    fn is_array(&self, array: &str) -> bool {
        let inside = array[1..array.len() - 1].trim();
        match inside.starts_with('"') {
            true => json::string(inside).is_ok_and(|it| it == self.text || it == self.base64 || it == self.uuid),
            false => inside.split(',').map(|it| it.trim().parse().ok()).eq(self.bytes.iter().map(|&it| Some(it as i8))),
        }
    }

    /// An `hstore` maps it to itself.
    fn is_map(&self, text: &str) -> bool {
        text.starts_with('{')
            && matches!(json::pick(text, [&self.text]), Ok([Some(it)]) if json::string(it).is_ok_and(|it| it == self.text))
    }
}
