//! From the rows of a source to bundles for all members' arrangements.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use arrow::array::ArrayRef;
use arrow::buffer::BooleanBuffer;
use seamline_core::{Changes, Ownership, Partition, WorkerIndex};
use seamline_store::{Bundle, Bundler, Grouping};

use super::plan::{Fused, Group, GroupedSink};
use super::values::Batch;
use crate::Host;
use crate::host::meter::Meter;
use crate::output::Measure;

/// The widest key that is bundled, in bytes. Each member's share of the memory is told by the average key.
const MAX_KEY_BYTES: usize = 1024;

/// What one member has cost.
#[derive(Clone, Copy, Default)]
pub(crate) struct Share {
    /// Its own processor time, and an equal part of its groups'.
    pub time: Duration,
    /// About what its output takes once it is unpacked.
    pub bytes: usize,
}

/// The output of some groups.
pub(crate) struct Bundled {
    pub bundles: Vec<(WorkerIndex, Bundle)>,
    /// One for each member.
    pub shares: Vec<Share>,
}

/// The members for which some value has failed or is too large. Only their own flows can say what comes of that.
pub(crate) struct Unfit(pub Vec<usize>);

impl Fused {
    /// Into how many parts its sinks can be divided.
    pub fn group_count(&self) -> usize {
        self.groups.len()
    }

    /// Takes the source's `rows` through the `active` members' sinks in some `groups`.
    pub async fn emit(
        &self,
        (host, meter, ownership): (&Host, &Meter, &Ownership),
        rows: Changes,
        groups: impl Iterator<Item = usize>,
        active: &[bool],
    ) -> Result<Bundled, Unfit> {
        let mut batch = Batch::new(host, &self.values, self.columns.iter().map(|(_, value)| *value), rows);
        let bundled = Bundled { bundles: Vec::new(), shares: vec![Share::default(); active.len()] };
        let mut run = Run { host, meter, ownership, bundled, lap_began: Duration::ZERO };
        for group in groups.map(|group| &self.groups[group]) {
            let sinks = Vec::from_iter(group.sinks.iter().filter(|sink| active[sink.member]));
            run.lap();
            run.emit(group, &sinks, &mut batch)?;
            if batch.len() >= host.tuning.vector_rows() {
                tokio::task::yield_now().await;
            }
        }
        Ok(run.bundled)
    }
}

struct Run<'a> {
    host: &'a Host,
    meter: &'a Meter,
    ownership: &'a Ownership,
    bundled: Bundled,
    lap_began: Duration,
}

impl Run<'_> {
    fn emit(&mut self, group: &Group, sinks: &[&GroupedSink], batch: &mut Batch) -> Result<(), Unfit> {
        let (mut masks, mut is_wanted) = (Vec::new(), BooleanBuffer::new_unset(batch.len()));
        for sink in sinks {
            let passing = batch.passing(&sink.tests).ok_or_else(|| Unfit(vec![sink.member]))?;
            is_wanted = &is_wanted | &passing;
            masks.push((passing.count_set_bits(), passing));
            self.charge(&[sink]);
        }
        let (wanted, mut places) = (set_rows(&is_wanted, |row| row), vec![0; batch.len()]);
        if wanted.is_empty() {
            return Ok(());
        }
        wanted.iter().zip(0..).for_each(|(&row, place)| places[row as usize] = place);
        let mut wanted = batch.select(wanted);
        let grouping =
            self.group(group, &mut wanted).ok_or_else(|| Unfit(sinks.iter().map(|it| it.member).collect()))?;
        let mut bundler = Bundler::new(grouping, |partition| self.ownership.owner(partition));
        let mut addends = Addends::default();
        for (sink, (count, _)) in sinks.iter().zip(&masks) {
            sink.measures.iter().for_each(|&measure| addends.expect(measure, *count));
        }
        self.charge(sinks);

        for (sink, (_, passing)) in sinks.iter().zip(masks).filter(|(_, (count, _))| *count > 0) {
            let rows = set_rows(&passing, |row| places[row as usize]);
            let sums = addends.get(&sink.measures, &mut wanted, &rows).ok_or_else(|| Unfit(vec![sink.member]))?;
            let bytes = bundler.add(sink.target, &rows, &wanted.weights, &sums);
            self.bundled.shares[sink.member].bytes += bytes;
            self.meter.hold(bytes as i64);
            self.charge(&[sink]);
            seamline_core::cancel::checkpoint(bytes);
        }
        for (owner, bundle) in bundler.finish(group.sinks[0].target) {
            if group.layout.is_replicated() {
                let partitions = 0..self.ownership.partition_count() as Partition;
                let owners = BTreeSet::from_iter(partitions.map(|it| self.ownership.owner(it)));
                self.bundled.bundles.extend(owners.into_iter().map(|owner| (owner, bundle.clone())));
            } else {
                self.bundled.bundles.push((owner, bundle));
            }
        }
        self.charge(sinks);
        Ok(())
    }

    fn group(&self, group: &Group, rows: &mut Batch) -> Option<Grouping> {
        let columns = group.key.iter().map(|&value| rows.get(value)).collect::<Option<_>>()?;
        let keys = Changes { columns, weights: rows.weights.clone() };
        let are_narrow = keys.row_bytes().into_iter().max() <= Some(MAX_KEY_BYTES);
        are_narrow.then(|| Grouping::new(&group.layout, &keys, self.ownership.partition_count()))
    }

    /// The processor time since it was last called.
    fn lap(&mut self) -> Duration {
        let now = (self.host.processor_time)();
        now.saturating_sub(std::mem::replace(&mut self.lap_began, now))
    }

    /// Divides that time among some sinks.
    fn charge(&mut self, sinks: &[&GroupedSink]) {
        let each = self.lap() / sinks.len() as u32;
        sinks.iter().for_each(|sink| self.bundled.shares[sink.member].time += each);
    }
}

/// What `place` says of each row that is set in a mask.
fn set_rows(mask: &BooleanBuffer, place: impl Fn(u32) -> u32) -> Vec<u32> {
    let mut rows = Vec::with_capacity(mask.count_set_bits());
    for (first, mut word) in (0u32..).step_by(64).zip(mask.bit_chunks().iter_padded()) {
        rows.extend((0..word.count_ones()).map(|_| {
            let row = first + word.trailing_zeros();
            word &= word - 1;
            place(row)
        }));
    }
    rows
}

/// The measures of one group. Each is computed for all of the group's rows if its sinks' rows together are as many, and else for each sink's own.
#[derive(Default)]
struct Addends(BTreeMap<Measure, (usize, Option<ArrayRef>)>);

impl Addends {
    /// Notes that a sink will want a measure of so many rows.
    fn expect(&mut self, measure: Measure, rows: usize) {
        self.0.entry(measure).or_default().0 += rows;
    }

    /// Some measures, each of `all` rows or of just a sink's `own`.
    fn get(&mut self, measures: &[Measure], all: &mut Batch, own: &[u32]) -> Option<Vec<ArrayRef>> {
        let compute = |measure: Measure, rows: &mut Batch| {
            let operand = Changes { columns: vec![rows.get(measure.column())?], weights: rows.weights.clone() };
            Some(measure.over(0).of(&operand))
        };
        for &measure in measures {
            let (rows, shared) = self.0.get_mut(&measure).expect("an expected measure");
            if *rows >= all.len() && shared.is_none() {
                *shared = Some(compute(measure, all)?);
            }
        }
        let (all, mut selected) = (&*all, None);
        let get = |&measure: &Measure| match &self.0[&measure].1 {
            Some(shared) => Some(shared.clone()),
            None => compute(measure, selected.get_or_insert_with(|| all.select(own.to_vec()))),
        };
        measures.iter().map(get).collect()
    }
}
