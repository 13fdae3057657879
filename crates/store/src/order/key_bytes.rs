//! The bytes of a key. A place among wide rows is as long as those rows begin alike, which may be megabytes. So the long
//! beginning of a key is a rope, whose pieces it shares with its copies and its neighbours.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use bytes::Bytes;
use smallvec::SmallVec;

/// The fewest bytes that are worth a shared piece.
pub(super) const MIN_SHARED_BYTES: usize = 512;

/// A string of bytes: a shared head, and then a tail of its own.
#[derive(Debug, Default)]
pub(super) struct KeyBytes {
    head: Option<Arc<Vec<Bytes>>>,
    /// Most keys need no allocation. The many that the cache keeps would fragment the allocator's smallest size classes, and
    /// every short-lived allocation in the process would then miss the processor's cache.
    pub tail: SmallVec<[u8; 32]>,
}

impl KeyBytes {
    pub fn from_slice(bytes: &[u8]) -> Self {
        Self { head: None, tail: SmallVec::from_slice(bytes) }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.head_len() + self.tail.len()
    }

    /// What it has on the heap, as if it shared nothing.
    pub fn heap_bytes(&self) -> usize {
        self.head_len() + if self.tail.spilled() { self.tail.capacity() } else { 0 }
    }

    pub fn clear(&mut self) {
        self.head = None;
        self.tail.clear();
    }

    /// Its first piece, which has all of it or [`MIN_SHARED_BYTES`] at least.
    #[inline]
    pub fn front(&self) -> &[u8] {
        self.shared().first().map_or(&self.tail[..], |piece| &piece[..])
    }

    /// All its bytes in a row, which takes a copy if they are in several pieces.
    pub fn contiguous(&self) -> Cow<'_, [u8]> {
        match self.front() {
            front if front.len() == self.len() => Cow::Borrowed(front),
            _ => Cow::Owned(Vec::from_iter(self.pieces()).concat()),
        }
    }

    /// A copy of its bytes from `start` until `end` or its own end, all in the tail.
    pub fn copy(&self, start: usize, end: usize) -> Self {
        let (mut tail, mut offset) = (SmallVec::with_capacity(end.min(self.len()).saturating_sub(start)), 0);
        for piece in self.pieces() {
            let [start, end] = [start, end].map(|at| at.saturating_sub(offset).min(piece.len()));
            tail.extend_from_slice(&piece[start..end]);
            offset += piece.len();
        }
        Self { head: None, tail }
    }

    /// Moves a long tail into the head, so that copies share it.
    pub fn freeze(&mut self) {
        if self.tail.len() >= MIN_SHARED_BYTES {
            let tail = std::mem::take(&mut self.tail).into_vec();
            Arc::make_mut(self.head.get_or_insert_default()).push(tail.into());
        }
    }

    /// Its first `len` bytes, shared as far as they are in its head, and then `rest`.
    pub fn spliced(&self, len: usize, rest: &Self) -> Self {
        let shared_len = if len < MIN_SHARED_BYTES { 0 } else { len.min(self.head_len()) };
        let mut left = shared_len;
        let head = Vec::from_iter(self.shared().iter().map_while(|piece| {
            let taken = left.min(piece.len());
            left -= taken;
            (taken > 0).then(|| piece.slice(..taken))
        }));
        let mut spliced = Self { head: (shared_len > 0).then(|| Arc::new(head)), ..self.copy(shared_len, len) };
        spliced.tail.reserve_exact(rest.len());
        rest.pieces().for_each(|piece| spliced.tail.extend_from_slice(piece));
        spliced.freeze();
        spliced
    }

    /// The length of the prefix that it has in common with `other`.
    pub fn common_len(&self, other: &Self) -> usize {
        let (mut others, mut theirs, mut common) = (other.pieces(), &[][..], 0);
        for mut ours in self.pieces() {
            while !ours.is_empty() {
                if theirs.is_empty() {
                    let Some(next) = others.next() else { return common };
                    theirs = next;
                }
                let equal = common_len(ours, theirs);
                (ours, theirs, common) = (&ours[equal..], &theirs[equal..], common + equal);
                if !ours.is_empty() && !theirs.is_empty() {
                    return common;
                }
            }
        }
        common
    }

    #[inline]
    fn shared(&self) -> &[Bytes] {
        self.head.as_deref().map_or(&[], Vec::as_slice)
    }

    #[inline]
    fn head_len(&self) -> usize {
        self.shared().iter().map(Bytes::len).sum()
    }

    fn pieces(&self) -> impl Iterator<Item = &[u8]> {
        self.shared().iter().map(|piece| &piece[..]).chain([&self.tail[..]])
    }

    #[cold]
    fn compare_pieces(&self, other: &Self) -> Ordering {
        let common = self.common_len(other);
        self.copy(common, common + 1).tail.cmp(&other.copy(common, common + 1).tail)
    }
}

fn common_len(ours: &[u8], theirs: &[u8]) -> usize {
    const STRIDE: usize = 256;
    if ours.as_ptr() == theirs.as_ptr() {
        return ours.len().min(theirs.len());
    }
    let strides = ours.chunks_exact(STRIDE).zip(theirs.chunks_exact(STRIDE));
    let equal = STRIDE * strides.take_while(|(ours, theirs)| ours == theirs).count();
    equal + ours[equal..].iter().zip(&theirs[equal..]).take_while(|(ours, theirs)| ours == theirs).count()
}

/// By hand, as `SmallVec` clones one byte at a time.
impl Clone for KeyBytes {
    fn clone(&self) -> Self {
        Self { head: self.head.clone(), tail: SmallVec::from_slice(&self.tail) }
    }
}

impl Ord for KeyBytes {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        match (&self.head, &other.head) {
            (None, None) => self.tail.cmp(&other.tail),
            _ => self.compare_pieces(other),
        }
    }
}

impl PartialOrd for KeyBytes {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for KeyBytes {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for KeyBytes {}

impl Hash for KeyBytes {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.contiguous().hash(state);
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn spliced_keys_compare_and_copy_as_their_plain_bytes_do() {
        let rng = &mut StdRng::seed_from_u64(0);
        let mut keys = vec![(KeyBytes::default(), Vec::<u8>::new())];
        for _ in 0..200 {
            let (base, plain) = keys.choose(rng).unwrap();
            let len = if rng.random() { plain.len() } else { rng.random_range(0..=plain.len()) };
            let rest = vec![rng.random_range(0..2); *[0, 1, 300, 512, 2000].choose(rng).unwrap()];
            keys.push((base.spliced(len, &KeyBytes::from_slice(&rest)), [&plain[..len], &rest].concat()));
        }
        for (key, plain) in &keys {
            assert_eq!(*key.contiguous(), **plain);
            assert_eq!(*key.copy(plain.len() / 3, usize::MAX).tail, plain[plain.len() / 3..]);
            assert!(key.front().len() >= plain.len().min(MIN_SHARED_BYTES));
            for (other, its_plain) in &keys {
                assert_eq!(key.cmp(other), plain.cmp(its_plain));
                assert_eq!(key.common_len(other), plain.iter().zip(its_plain).take_while(|(a, b)| a == b).count());
            }
        }
    }
}
