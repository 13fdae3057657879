//! Numbering distinct strings. Most strings that repeat are short, and those are handled as integers.

use foldhash::HashMap;

/// The distinct strings so far, in the order that they came.
#[derive(Default)]
pub(crate) struct Dictionary<'a> {
    pub entries: Vec<&'a [u8]>,
    short: HashMap<Short, u32>,
    long: HashMap<&'a [u8], u32>,
    /// Short strings that were met lately, each with its code plus one.
    recent: [(Short, u32); RECENT],
}

/// A string's two [`ends`], and its length.
type Short = (u64, u64, u8);

const RECENT: usize = 32;

impl<'a> Dictionary<'a> {
    /// The index of `string` among the entries.
    #[inline(always)]
    pub fn code(&mut self, string: &'a [u8]) -> u32 {
        let Some((front, back)) = ends(string) else { return self.look_up(string, None) };
        let short = (front, back, string.len() as u8);
        let slot = ((front ^ back.rotate_left(29)).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 59) as usize % RECENT;
        if self.recent[slot].0 != short || self.recent[slot].1 == 0 {
            self.recent[slot] = (short, self.look_up(string, Some(short)) + 1);
        }
        self.recent[slot].1 - 1
    }

    fn look_up(&mut self, string: &'a [u8], short: Option<Short>) -> u32 {
        let known = match &short {
            Some(short) => self.short.get(short),
            None => self.long.get(string),
        };
        known.copied().unwrap_or_else(|| {
            let code = self.entries.len() as u32;
            self.entries.push(string);
            match short {
                Some(short) => self.short.insert(short, code),
                None => self.long.insert(string, code),
            };
            code
        })
    }
}

/// Two words that, with its length, are all of a string of up to 16 bytes. They may overlap.
#[inline(always)]
pub(super) fn ends(string: &[u8]) -> Option<(u64, u64)> {
    Some(match *string {
        [] => (0, 0),
        [first, ..] if string.len() < 4 => {
            (first.into(), u16::from_le_bytes([string[string.len() / 2], string[string.len() - 1]]).into())
        }
        _ if string.len() < 8 => {
            (u32::from_le_bytes(*string.first_chunk()?).into(), u32::from_le_bytes(*string.last_chunk()?).into())
        }
        _ if string.len() <= 16 => {
            (u64::from_le_bytes(*string.first_chunk()?), u64::from_le_bytes(*string.last_chunk()?))
        }
        _ => return None,
    })
}
