//! Randomness without state: a draw is a function of a hash, so any row can be made again alone, on any thread.

/// Mixes `word` into `seed`, with SplitMix64's finaliser.
pub(crate) fn hash(seed: u64, word: u64) -> u64 {
    let mut bits = seed.wrapping_add(word.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

/// One of `0..count`, each as likely as the others.
pub(crate) fn uniform(hash: u64, count: u64) -> u64 {
    ((u128::from(hash) * u128::from(count)) >> 64) as u64
}

/// How many bits of a hash narrow the search for its draw.
const GUIDE_BITS: u32 = 16;

/// Zipf(1.1): the k-th most popular value is drawn in proportion to 1 / k^1.1.
pub(crate) struct Zipf {
    /// Hashes up to the k-th of these draw one of the first k values.
    bounds: Vec<u64>,
    /// For each value of a hash's highest [`GUIDE_BITS`], and for one more, the least that it can draw.
    guide: Vec<u32>,
}

impl Zipf {
    pub(crate) fn new(count: u64) -> Self {
        let weight = |rank: u64| (rank as f64).powf(-1.1);
        let total: f64 = (1..=count).map(weight).sum();
        let mut share = 0.0;
        let bounds = (1..count).map(|rank| {
            share += weight(rank) / total;
            (share * u64::MAX as f64) as u64
        });
        let bounds = Vec::from_iter(bounds);
        let least = |high: u64| bounds.partition_point(|&bound| bound < high << (u64::BITS - GUIDE_BITS));
        let guide = (0..1 << GUIDE_BITS).map(least).chain([bounds.len()]).map(|draw| draw as u32).collect();
        Self { bounds, guide }
    }

    /// One of `0..count`; 0 is the most popular.
    pub(crate) fn draw(&self, hash: u64) -> u64 {
        let high = (hash >> (u64::BITS - GUIDE_BITS)) as usize;
        let (least, most) = (self.guide[high] as usize, self.guide[high + 1] as usize);
        (least + self.bounds[least..most].partition_point(|&bound| bound < hash)) as u64
    }

    /// The same, but 0 is drawn a third of the time.
    pub(crate) fn draw_hot(&self, hash: u64) -> u64 {
        if hash.is_multiple_of(3) { 0 } else { self.draw(hash).max(1) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_guide_changes_no_draw() {
        let zipf = Zipf::new(50_000);
        let edges = zipf.bounds.iter().flat_map(|&bound| [bound, bound + 1]).chain([0, u64::MAX]);
        for hash in (0..100_000).map(|word| hash(1, word)).chain(edges) {
            assert_eq!(zipf.draw(hash), zipf.bounds.partition_point(|&bound| bound < hash) as u64);
        }
    }
}
