//! Numbering distinct strings. Most strings that repeat are short, and those are handled as integers.

use foldhash::HashMap;

/// So many distinct strings are always worth a dictionary; more, only while most rows repeat one.
pub(crate) const SMALL_DICTIONARY: usize = 256;

/// A string that has the rest of its buffer after it, so that a fixed number of bytes can be read whatever its length.
#[derive(Clone, Copy)]
pub(crate) struct Prefix<'a> {
    pub buffer: &'a [u8],
    pub len: usize,
}

impl<'a> Prefix<'a> {
    pub fn bytes(self) -> &'a [u8] {
        &self.buffer[..self.len]
    }

    /// Eight of its bytes as a number that sorts as they do, with zeros for those that it lacks. No branch depends on its
    /// length.
    #[inline(always)]
    pub fn word(self, start: usize) -> u64 {
        let rest = self.buffer.get(start..).unwrap_or_default();
        let bytes =
            rest.first_chunk().copied().unwrap_or_else(|| std::array::from_fn(|at| *rest.get(at).unwrap_or(&0)));
        u64::from_be_bytes(bytes) & !u64::MAX.unbounded_shr(8 * self.len.saturating_sub(start).min(8) as u32)
    }
}

/// The distinct strings so far, in the order that they came.
pub(crate) struct Dictionary<'a> {
    pub entries: Vec<&'a [u8]>,
    short: HashMap<Short, u32>,
    long: HashMap<&'a [u8], u32>,
    /// Short strings that were met lately, each with its code plus one.
    recent: [(Short, u32); RECENT],
}

/// A string's two words, and its length.
type Short = (u64, u64, u8);

const RECENT: usize = 128;
/// A dictionary that passes this many entries is given room for [`SMALL_DICTIONARY`] more.
const FEW_ENTRIES: usize = 14;

impl<'a> Dictionary<'a> {
    pub fn new() -> Self {
        Self {
            entries: Vec::new(),
            short: HashMap::default(),
            long: HashMap::default(),
            recent: [Default::default(); _],
        }
    }

    /// The index of `string` among the entries.
    #[inline(always)]
    pub fn code(&mut self, string: Prefix<'a>) -> u32 {
        if string.len > 16 {
            return self.look_up(string.bytes(), None);
        }
        let short = (string.word(0), string.word(8), string.len as u8);
        let mixed = (short.0 ^ short.0 >> 32 ^ short.1.swap_bytes() ^ short.1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let slot = (mixed >> (u64::BITS - RECENT.ilog2())) as usize;
        if self.recent[slot].0 != short || self.recent[slot].1 == 0 {
            self.recent[slot] = (short, self.look_up(string.bytes(), Some(short)) + 1);
        }
        self.recent[slot].1 - 1
    }

    fn look_up(&mut self, string: &'a [u8], short: Option<Short>) -> u32 {
        let next = self.entries.len() as u32;
        if self.entries.len() == FEW_ENTRIES {
            // A block is small, so growing the tables step by step would be much of what packing it costs.
            if short.is_some() { self.short.reserve(SMALL_DICTIONARY) } else { self.long.reserve(SMALL_DICTIONARY) }
        }
        let code = *match short {
            Some(short) => self.short.entry(short).or_insert(next),
            None => self.long.entry(string).or_insert(next),
        };
        self.entries.extend((code == next).then_some(string));
        code
    }
}
