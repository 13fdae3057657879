//! The sketch behind `approx_count_distinct`: probabilistic counting (Flajolet and Martin), with counters in place of bits.
//!
//! A value's hash picks one of [`ROWS`] rows, and a column `k` with probability `2^-(k+1)`. The sketch counts the values
//! in each cell. Unlike HyperLogLog's maxima, counts can be subtracted, so the sketch is a plain sum of
//! [`terms`](seamline_core::terms) and stays exact under deletes. The estimate is the number of distinct values that
//! is expected to occupy as many cells as are occupied. Its standard error is about `ln 2 / sqrt(ROWS)`, or 3%.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::{BinaryType, DataType};
use seamline_core::{Result, terms};

use crate::value::rows::write_bytes;

const ROWS: u64 = 512;
/// The columns that the bits of a hash can reach, after those that pick the row.
const COLUMNS: u32 = u64::BITS - ROWS.ilog2();

/// For each value, a sketch of that value alone. The values are keys: strings, bytes, or of a fixed width.
pub fn of_each(values: &ArrayRef) -> Result<ArrayRef> {
    let data = values.to_data();
    let bytes = |row: usize| match (values.data_type(), values.data_type().primitive_width()) {
        (_, Some(width)) => &data.buffers()[0][(data.offset() + row) * width..][..width],
        (DataType::Utf8, _) => values.as_string::<i32>().value(row).as_bytes(),
        _ => values.as_binary::<i32>().value(row),
    };
    let hashes = (0..values.len()).map(|row| Ok(values.is_valid(row).then(|| hash(bytes(row)))));
    write_bytes::<BinaryType, _>(hashes, |hash, out| {
        let column = (hash / ROWS).trailing_zeros().min(COLUMNS - 1);
        terms::encode(&mut [((u64::from(column) * ROWS + hash % ROWS) as i32, 1)], out);
        Ok(())
    })
}

/// The estimated number of distinct values in a sum of sketches.
pub fn estimate(sketch: &[u8]) -> i64 {
    let occupied = terms::decode(sketch).count() as f64;
    // Newton's method. The expected number of occupied cells is concave in the count, so it converges from below.
    let mut count = occupied;
    loop {
        let (mut expected, mut slope) = (0.0, 0.0);
        for column in 0..COLUMNS {
            let chance = 0.5f64.powi(column as i32 + 1) / ROWS as f64;
            let filled = -(-count * chance).exp_m1();
            expected += ROWS as f64 * filled;
            slope += ROWS as f64 * chance * (1.0 - filled);
        }
        let step = (occupied - expected) / slope;
        count += step;
        if !step.is_finite() || step < 1e-6 * count.max(1.0) {
            return count.round() as i64;
        }
    }
}

/// Views store sketches, so this must never change. A library's hash may, from one release to the next.
fn hash(bytes: &[u8]) -> u64 {
    let mix = |mut word: u64| {
        for _ in 0..3 {
            word = (word ^ word >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        }
        word ^ word >> 32
    };
    let word = |chunk: &[u8]| chunk.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte));
    bytes.chunks(8).fold(mix(bytes.len() as u64 + 1), |state, chunk| mix(state ^ word(chunk)))
}
