//! A merge, a slice of keys at a time.
//!
//! A slice takes the first segments of the merge's inputs: all that start before some key. Their rows below that key
//! become the output's next run. The few above it become a small run among the inputs, so no segment is ever half in use.
//!
//! ```text
//!   inputs   [==][==][=:=][==][==]                  [==][==]
//!            [=====][==:===][====]     ->             [====]
//!                      :                         [==]            the remainder
//!   output             :               [========]
//! ```
//!
//! Every slice swaps some segments for runs with the same sum, but for the rows beyond [fences](crate::state::fences). So the
//! arrangement is right after each, and a commit that lists its runs has the merge's progress too.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;
use std::sync::Arc;

use crate::state::Runs;
use crate::trace::run::{Layer, Merge, Run};
use crate::{Key, Layout};

/// Takes up a merge of an earlier owner. Two owners may each have had a part of the same one.
pub(in crate::state) fn resume(runs: &mut Runs, merge: &Merge) {
    let mut layers = merge.inputs.iter().chain(&merge.output);
    if layers.all(|&layer| runs.merges.iter().all(|other| !other.involves(layer))) {
        runs.merges.push(Merge { is_claimed: false, ..merge.clone() });
    }
}

/// The next part of a merge.
pub(super) struct Slice {
    pub merge: Layer,
    /// Whether its output needs a Bloom filter. Pending totals do not, as they are few and only clients read them.
    pub is_probed: bool,
    /// Whether its arrangement has [fences](crate::state::fences).
    pub is_truncated: bool,
    /// Whether its merge only copies one layer to another object.
    pub is_move: bool,
    /// Each input run that it takes segments from, with how many.
    taken: Vec<(Arc<Run>, usize)>,
    /// All of the inputs' rows below this are in those segments. None if the segments are all that is left.
    end: Option<Key>,
}

impl Slice {
    /// Claims a merge for a slice that consumes about `bytes` of unpacked rows; unless another lane has done so.
    pub fn claim(runs: &mut Runs, layout: &Layout, id: Layer, bytes: u64) -> Option<Self> {
        let merge = runs.merges.iter_mut().find(|merge| merge.id() == id && !merge.is_claimed)?;
        merge.is_claimed = true;
        let inputs = Vec::from_iter(runs.stored.iter().filter(|run| merge.inputs.contains(&run.layer())));
        let start_of =
            |run: usize, segment: usize| Some(Reverse((&inputs[run].entries.get(segment)?.bounds.start, run)));
        let mut starts = BinaryHeap::from_iter((0..inputs.len()).filter_map(|run| start_of(run, 0)));
        let (mut counts, mut consumed) = (vec![0usize; inputs.len()], 0);
        while consumed < bytes
            && let Some(Reverse((_, run))) = starts.pop()
        {
            // A segment is wholly below the slice's end once the next of its run has started.
            consumed += counts[run].checked_sub(1).map_or(0, |last| inputs[run].entries[last].size.bytes_in(layout));
            counts[run] += 1;
            starts.extend(start_of(run, counts[run]));
        }
        let end = starts.pop().map(|Reverse((start, _))| start.clone());
        let taken = inputs.into_iter().cloned().zip(counts).filter(|(_, count)| *count > 0).collect();
        let (is_truncated, is_move) = (runs.is_truncated, merge.inputs.len() == 1);
        Some(Self { merge: id, is_probed: true, is_truncated, is_move, taken, end })
    }

    /// The segments that it takes.
    pub fn runs(&self) -> Vec<Arc<Run>> {
        self.taken.iter().filter_map(|(run, count)| run.slice(0..*count)).collect()
    }

    /// The ranges that those are to be written in: for the output, and for the remainder.
    pub fn ranges(&self) -> [Range<Key>; 2] {
        let Range { start, end } = Key::everything();
        let cut = self.end.as_ref().unwrap_or(&end);
        [start..cut.clone(), cut.clone()..end.clone()]
    }

    /// Swaps its segments for what they were written as.
    pub fn install(self, runs: &mut Runs, [output, remainder]: [Option<Run>; 2]) {
        for (run, count) in self.taken {
            let place = runs.stored.iter().position(|other| Arc::ptr_eq(other, &run)).expect("a run in one merge");
            runs.stored.splice(place..=place, run.slice(count..run.entries.len()));
        }
        let place = runs.merges.iter().position(|merge| merge.id() == self.merge).expect("a merge that is claimed");
        let merge = &mut runs.merges[place];
        if let Some(mut output) = output {
            let is_only_slice = merge.output.is_none() && self.end.is_none();
            output.layer = (!is_only_slice).then(|| *merge.output.get_or_insert(output.layer()));
            runs.stored.push(Arc::new(output));
        }
        runs.stored.extend(remainder.map(|run| Arc::new(Run { layer: Some(self.merge), ..run })));
        merge.is_claimed = false;
        if self.end.is_none() {
            runs.merges.remove(place);
        }
    }
}
