//! Numbering distinct strings. Most strings that repeat are short, and those are handled as integers.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;

/// More distinct strings than this are worth a dictionary only while most rows repeat one.
const SMALL_DICTIONARY: usize = 256;

/// A string that has the rest of its buffer after it, so that a fixed number of bytes can be read whatever its length.
#[derive(Clone, Copy)]
pub(crate) struct Prefix<'a> {
    pub buffer: &'a [u8],
    pub len: usize,
}

impl<'a> Prefix<'a> {
    /// The string between two offsets into `buffer`.
    #[inline(always)]
    pub fn between(buffer: &'a [u8], start: i32, end: i32) -> Self {
        Self { buffer: &buffer[start as usize..], len: (end - start) as usize }
    }

    #[inline]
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
    /// That of each entry.
    digests: Vec<Digest>,
    /// Each entry's index, at or after the place of its digest's hash.
    slots: Vec<u32>,
    seeds: RandomState,
}

/// The two words of a string of up to [`SHORT_BYTES`], or the hash of a longer one; and its length.
type Digest = (u64, u64, usize);

const SHORT_BYTES: usize = 16;
const EMPTY: u32 = u32::MAX;
/// The entries that there is room for at first, and the least number of slots for each.
const FIRST_ENTRIES: usize = 64;
const SLOTS_PER_ENTRY: usize = 4;

impl<'a> Dictionary<'a> {
    pub fn new() -> Self {
        Self {
            entries: Vec::with_capacity(FIRST_ENTRIES),
            digests: Vec::with_capacity(FIRST_ENTRIES),
            slots: vec![EMPTY; FIRST_ENTRIES * SLOTS_PER_ENTRY],
            seeds: RandomState::default(),
        }
    }

    /// The index of `string` among the entries.
    #[inline(always)]
    pub fn code(&mut self, string: Prefix<'a>) -> u32 {
        let is_short = string.len <= SHORT_BYTES;
        let digest = match is_short {
            true => (string.word(0), string.word(8), string.len),
            false => (self.seeds.hash_one(string.bytes()), 0, string.len),
        };
        let mut place = self.place(digest);
        while let code = self.slots[place]
            && code != EMPTY
        {
            if self.digests[code as usize] == digest && (is_short || self.entries[code as usize] == string.bytes()) {
                return code;
            }
            place = (place + 1) & (self.slots.len() - 1);
        }
        let code = self.entries.len() as u32;
        self.slots[place] = code;
        self.entries.push(string.bytes());
        self.digests.push(digest);
        if self.entries.len() * SLOTS_PER_ENTRY > self.slots.len() {
            self.grow();
        }
        code
    }

    /// Whether it may be worth having for so many `rows`, of which it has `seen` the first.
    ///
    /// Of `n` draws from `d` strings, about `n² / 2d` are repeats. So a few dozen rows show that there are more strings than rows.
    #[inline]
    pub fn may_pay(&self, seen: usize, rows: usize) -> bool {
        /// The repeats that chance may have withheld.
        const SLACK: usize = 3;
        let repeats = seen - self.entries.len();
        2 * repeats >= seen || self.entries.len() <= SMALL_DICTIONARY && seen * seen <= 2 * rows * (repeats + SLACK)
    }

    #[inline(always)]
    fn place(&self, digest: Digest) -> usize {
        self.seeds.hash_one(digest) as usize & (self.slots.len() - 1)
    }

    fn grow(&mut self) {
        self.slots = vec![EMPTY; self.slots.len() * 4];
        for (code, &digest) in (0..).zip(&self.digests) {
            let mut place = self.place(digest);
            while self.slots[place] != EMPTY {
                place = (place + 1) & (self.slots.len() - 1);
            }
            self.slots[place] = code;
        }
    }
}
