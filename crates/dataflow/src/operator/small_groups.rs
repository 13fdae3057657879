//! `DISTINCT`, `count(*)`, `min` and `max` over groups of a few rows, in one pass that compares each group before and after.
//!
//! The groups don't depend on the view, but for its filter. So all views that read one index share them.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::take;
use seamline_core::{Changes, Result};
use seamline_store::{Found, Layout, Located, SmallKeys, Sorted, Trace};

use super::reduce::{Reading, Reduce};
use crate::Host;
use crate::output::Output;

/// The most bytes of a group that is unpacked whole for one reader. For several it is [`SHARED_FACTOR`] times as many.
const MAX_GROUP_BYTES: usize = 512;
const SHARED_FACTOR: usize = 4;

/// Some changed groups that are small.
pub(crate) struct SmallGroups {
    groups: SmallKeys,
    /// Which of their rows have changed.
    changed: BooleanBuffer,
}

/// The changes to an arrangement, as its readers share them.
pub(crate) struct SharedGroups {
    pub small: SmallGroups,
    /// The changes to all other groups.
    pub rest: Sorted,
}

impl SmallGroups {
    /// Takes the small groups out of `located`, which has the `keys` of these `changes`. Also says which keys are left.
    pub fn take(
        located: &mut Located,
        (keys, changes): (&Sorted, Found),
        is_shared: bool,
        host: &Host,
    ) -> (Option<Self>, BooleanBuffer) {
        let max_bytes = MAX_GROUP_BYTES * if is_shared { SHARED_FACTOR } else { 1 };
        let (groups, left) = located.take_small(keys, changes, max_bytes.min(host.tuning.batch_bytes / keys.len()));
        let with_changed = |groups: SmallKeys| Self {
            changed: BooleanBuffer::collect_bool(groups.added.len(), |row| groups.added[row] != 0),
            groups,
        };
        (groups.map(with_changed), left.into_parts().0)
    }
}

impl SharedGroups {
    /// Those of some `changes` to `input`, unless no group is small or the lookup would hold too much.
    pub async fn look_up(host: &Host, input: &Trace, changes: Sorted) -> Result<Option<Self>> {
        let (keys, rows) = Found::of(input.layout(), &changes);
        let located = input.locate_within(&host.store, &keys, host.tuning.lookup_bytes()).await?;
        let (Some(mut located), key_of_row) = (located.filter(|_| !keys.is_empty()), rows.keys.clone()) else {
            return Ok(None);
        };
        let (small, left) = SmallGroups::take(&mut located, (&keys, rows), true, host);
        let rest = changes.filter(&key_of_row.into_iter().map(|key| left.value(key as usize)).collect());
        Ok(small.map(|small| Self { small, rest }))
    }
}

impl Reduce {
    /// Whether it can work on the [`SmallGroups`] of an input with this layout.
    pub fn reads_small_groups(&self, input: &Layout) -> bool {
        self.filter_projects.len() == 1
            && input.first_sum() == input.types().len()
            && self.readings.iter().all(|(_, reading)| matches!(reading, Reading::Weight | Reading::Value(_)))
    }

    /// Emits what the changes to some small groups do to its output.
    pub async fn update_small(&self, SmallGroups { groups, changed }: &SmallGroups, output: &mut Output<'_>) {
        let SmallKeys { keys, rows: Found { changes: rows, keys: key_of_row }, added, by_key } = groups;
        let passes = self.filter_projects[0].passing(rows, output);
        let reads = |is_it: fn(&Reading) -> bool| self.readings.iter().any(|(_, reading)| is_it(reading));
        let (reads_weight, reads_first) =
            (reads(|it| matches!(it, Reading::Weight)), reads(|it| matches!(it, Reading::Value(_))));

        let (mut emitted, mut firsts, mut counts, mut signs) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        let mut last_key = None;
        for key in (&passes & changed).set_indices().map(|row| key_of_row[row]) {
            if last_key.replace(key) == Some(key) {
                continue;
            }
            // The group's weight and its first row, before and after.
            let mut heads = [(0i64, 0); 2];
            for row in by_key[key as usize].clone().rev() {
                let weights = [rows.weights[row], rows.weights[row].wrapping_add(added[row])];
                for ((total, first), weight) in heads.iter_mut().zip(weights) {
                    let weight = weight * i64::from(passes.value(row));
                    (*total, *first) = (total.wrapping_add(weight), if weight != 0 { row as u32 } else { *first });
                }
            }
            let [before, after] = heads.map(|(weight, first)| {
                (weight > 0).then_some((reads_weight.then_some(weight), reads_first.then_some(first)))
            });
            for ((weight, first), sign) in heads.into_iter().zip([-1, 1]).filter(|it| it.0.0 > 0 && before != after) {
                emitted.push(key);
                firsts.push(first);
                counts.push(weight);
                signs.push(sign);
            }
        }

        let (firsts, counts) = (UInt32Array::from(firsts), Arc::new(Int64Array::from(counts)) as ArrayRef);
        let mut columns = keys.changes().take(&emitted.into()).columns;
        columns.extend(self.readings.iter().map(|(_, reading)| match *reading {
            Reading::Value(column) => take(&rows.columns[column], &firsts, None).expect("rows in range"),
            _ => counts.clone(),
        }));
        output.emit(&Changes { columns, weights: signs.into() }).await;
    }
}
