//! Spreading a range join over all workers when its key is hot or it has none.
//!
//! Rows with equal keys meet in one partition. So if one input's ranges are points, the line is cut into *buckets*, and
//! the bucket is one more key: a point has one, and a range is repeated for each that it touches. Buckets are numbered
//! modulo [`BUCKETS`], so even an endless range has a bounded number of copies, and meets each point once. Their width
//! is chosen from samples, and changes only the speed.

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;

use super::estimate::Estimate;
use crate::rel::{JoinKind, Rel, range_join};
use crate::scalar::{Arithmetic, Arrays, Function, Ids, Scalar};
use crate::value::Type;

/// How many values the added key has. More would use more threads, and make more copies of a long range.
const BUCKETS: i64 = 256;
/// A bucket is this many times as wide as the average range at least, so that few ranges have a second copy.
const RANGES_PER_BUCKET: f64 = 8.0;
/// The points must span this many buckets, or else it isn't worth it.
const MIN_BUCKETS: f64 = 8.0;

impl Rel {
    /// Adds the bucket to the keys of this join, if it is a range join that can be spread so. `estimate` has samples of
    /// its inputs; without any, buckets are as narrow as they can be.
    pub(super) fn spread_by_buckets(&mut self, estimate: Option<&Estimate>, ids: &mut Ids) -> Option<()> {
        let Self::Join { left, right, kind, keys, tests, .. } = self else { return None };
        let ranges = range_join::ranges(tests, &left.ids(), &right.ids())?;
        let sides = if *kind == JoinKind::Inner { 0..2 } else { 0..1 };
        let side = sides.into_iter().find(|&side| ranges[side][0] == ranges[side][1])?;
        let (point, [low, high]) = (&ranges[side][0], &ranges[1 - side]);
        let width = estimate.map_or(Some(2), |estimate| bucket_width(estimate, point, low, high))?;

        let number = |value: i64| Scalar::literal(Type::BigInt, value);
        let compute = |operator, a, b| Scalar::call(Function::Arithmetic(operator), vec![a, number(b)], Type::BigInt);
        let bucket = |position: &Scalar| compute(Arithmetic::Divide, position.clone(), width);
        let wrapped = |bucket| {
            let signed = compute(Arithmetic::Remainder, bucket, BUCKETS);
            compute(Arithmetic::Remainder, compute(Arithmetic::Add, signed, BUCKETS), BUCKETS)
        };
        let most = compute(Arithmetic::Add, bucket(low), BUCKETS - 1);
        let last = Scalar::call(Function::Least, vec![bucket(high), most], Type::BigInt);
        let touched = vec![bucket(low), last, number(1)];
        let touched = Scalar::call(Function::Arrays(Arrays::Series), touched, Type::BigInt.array().ok()?);

        let (each, repeated) = (ids.var(Type::BigInt), if side == 0 { right } else { left });
        **repeated = std::mem::replace(&mut **repeated, Self::unit()).unnest(vec![(each, touched)]);
        let (of_point, of_range) = (wrapped(bucket(point)), wrapped(each.into()));
        keys.push(if side == 0 { (of_point, of_range) } else { (of_range, of_point) });
        Some(())
    }
}

/// The width of a bucket, in positions: enough for the points to go round all buckets a few times, and for most ranges.
fn bucket_width(estimate: &Estimate, point: &Scalar, low: &Scalar, high: &Scalar) -> Option<i64> {
    let [points, lows, highs] = [point, low, high].map(|position| estimate.values(position));
    let (points, lows, highs) = (points?, lows?, highs?);
    let mut points = Vec::from_iter(points.as_primitive::<Int64Type>().iter().flatten());
    points.sort_unstable();
    // Outliers don't count.
    let span = *points.get(points.len() * 9 / 10)? as f64 - points[points.len() / 10] as f64;
    let ends = lows.as_primitive::<Int64Type>().iter().zip(highs.as_primitive::<Int64Type>());
    let lengths = Vec::from_iter(ends.filter_map(|(low, high)| Some((high? as f64 - low? as f64).clamp(0.0, span))));
    let length = lengths.iter().sum::<f64>() / lengths.len().max(1) as f64;
    let width = (RANGES_PER_BUCKET * length).max(span / (4 * BUCKETS) as f64).max(2.0);
    (span >= MIN_BUCKETS * width).then_some(width as i64)
}
