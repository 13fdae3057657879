//! Lowering a range join. Each side gets an arrangement of its own, in the order that the operator searches; unless
//! the right one is broadcast.

use arrow::datatypes::DataType;
use seamline_core::plan::{self, JoinKind, Plan, SortKey};
use seamline_store::Layout;

use super::lower::{Lowering, Stream};
use crate::operator::{Operator, RangeJoin};
use crate::output::Transform;
use crate::scalar::Scalar;

impl Lowering<'_> {
    /// `join` is that of `plan`.
    pub(super) fn range_join(&mut self, plan: &Plan, join: &plan::RangeJoin) -> Stream {
        let &plan::RangeJoin { ref inputs, kind, ref on, ranges, ref condition, is_broadcast } = join;
        if is_broadcast {
            let rows = self.broadcast_join(inputs.each_ref(), kind, on, Some(ranges), condition.as_ref());
            let (left_key, right_key) = on.iter().copied().unzip();
            let sides: [(_, Vec<_>); 2] = [(self.lower(&inputs[0]), left_key), (self.lower(&inputs[1]), right_key)];
            if kind != JoinKind::Mark {
                let counts = sides.map(|(side, key)| self.bucket_counts(side, &key));
                self.check_overflow_of(plan, counts, &rows);
            }
            return rows;
        }
        let (streams, keys): (_, (Vec<_>, Vec<_>)) =
            (inputs.each_ref().map(|it| self.lower(it)), on.iter().copied().unzip());
        let arranged = [(0, keys.0), (1, keys.1)].map(|(side, key)| {
            let (level, types) = (streams[side].types.len(), [&streams[side].types[..], &[DataType::Int64]].concat());
            let mut rows = streams[side].clone().then(Transform::Level(ranges[side]));
            if side == 1 || kind == JoinKind::Inner {
                rows = rows.then(Transform::NotNull([&key[..], &[level]].concat()));
            }
            let layout = Layout::new(types, &key, &[level, ranges[side][0]].map(SortKey::ascending));
            if self.unrolling.is_some() { self.arrange_once(&rows, layout) } else { self.arrange(&rows, layout) }
        });
        let [left, right] = streams;
        let types = [left.types, if kind == JoinKind::Mark { vec![DataType::Boolean] } else { right.types }].concat();
        let join = RangeJoin { kind, ranges, condition: condition.as_ref().map(Scalar::from) };
        self.flow(Operator::RangeJoin(join), arranged.into(), types, left.key)
    }
}
