//! Exact sums of values that don't fit a fixed-width integer, such as floats.
//!
//! A value is written as *terms*: a sparse vector of integer amounts, each in a numbered bucket. What a bucket means
//! (a power of two, say, or a count of NaNs) is for the SQL layer to say. The engine only adds vectors, which is exact
//! and can be undone, so a sum doesn't drift however many rows come and go.
//!
//! The encoding is canonical: buckets rise, and no amount is zero. So the zero vector is the empty string.

/// An amount in a bucket.
pub type Term = (i32, i128);

const TERM_BYTES: usize = 20;

/// The terms in an encoded vector.
#[inline]
pub fn decode(bytes: &[u8]) -> impl Iterator<Item = Term> {
    bytes.as_chunks::<TERM_BYTES>().0.iter().map(|term| {
        let (bucket, amount) = term.split_first_chunk().expect("a whole term");
        (i32::from_le_bytes(*bucket), i128::from_le_bytes(amount.try_into().expect("a whole term")))
    })
}

/// Appends the sum of `terms`, which may come in any order and repeat buckets.
pub fn encode(terms: &mut [Term], out: &mut Vec<u8>) {
    terms.sort_unstable_by_key(|&(bucket, _)| bucket);
    for bucket in terms.chunk_by(|a, b| a.0 == b.0) {
        let amount = bucket.iter().fold(0i128, |sum, &(_, amount)| sum.wrapping_add(amount));
        append((bucket[0].0, amount), out);
    }
}

/// Appends one more term to an encoded vector, whose buckets must all be lower.
#[inline]
pub fn append((bucket, amount): Term, out: &mut Vec<u8>) {
    if amount != 0 {
        out.extend_from_slice(&bucket.to_le_bytes());
        out.extend_from_slice(&amount.to_le_bytes());
    }
}
