//! The result of a lookup of many keys at once: where their rows lie. As many of those are then unpacked as their reader
//! needs.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, UInt32Array, new_null_array};
use arrow::datatypes::DataType;
use seamline_core::{Changes, Partition, Result};

use crate::batch::consolidate::{add_sums, add_up};
use crate::block::{Pick, unpack};
use crate::order::{self, Columns, indices_of};
use crate::read::gap::Gaps;
use crate::read::probes::{Probes, Stretch};
use crate::{Block, Layout, Sorted};

/// Rows of this size are compared before they are unpacked.
pub(super) const WIDE_ROW_BYTES: usize = 16 << 10;

/// The rows of some keys, added up, in the order of the keys and then in their own.
pub struct Found {
    /// The rows.
    pub changes: Changes,
    /// For each row, the index of its key.
    pub keys: Vec<u32>,
}

impl Found {
    /// The keys of `sorted`, and its rows as if they had been looked up by them.
    pub fn of(layout: &Layout, sorted: &Sorted) -> (Sorted, Self) {
        let (firsts, mut keys) = (sorted.rows_by_key(layout).firsts(), vec![0; sorted.len()]);
        firsts.iter().skip(1).for_each(|&first| keys[first as usize] = 1);
        (1..keys.len()).for_each(|row| keys[row] += keys[row - 1]);
        (sorted.keys_at(layout, &firsts.into()), Self { changes: sorted.changes().clone(), keys })
    }

    /// The partition of each row, given the keys that were looked up.
    pub fn partitions(&self, keys: &Sorted) -> Vec<Partition> {
        self.keys.iter().map(|&key| keys.partitions()[key as usize]).collect()
    }

    /// For each of `key_count` keys in turn, its rows.
    pub fn by_key(&self, key_count: usize) -> impl Iterator<Item = Range<usize>> {
        let mut ends = vec![0; key_count];
        (1..)
            .zip(&self.keys)
            .filter(|(_, key)| (**key as usize) < key_count)
            .for_each(|(end, &key)| ends[key as usize] = end);
        ends.into_iter().scan(0, |start, end: usize| Some(std::mem::replace(start, end.max(*start))..*start))
    }

    /// The rows of some adjacent keys, which are numbered from 0 again.
    pub fn slice(&self, keys: Range<usize>) -> Self {
        let [start, end] = [keys.start, keys.end].map(|bound| self.keys.partition_point(|&key| (key as usize) < bound));
        let keys = self.keys[start..end].iter().map(|key| key - keys.start as u32).collect();
        Self { changes: self.changes.slice(start..end), keys }
    }

    /// The rows for which `keep` is true.
    pub fn filter(self, keep: &BooleanArray) -> Self {
        if keep.true_count() == self.keys.len() {
            return self;
        }
        Self {
            changes: self.changes.filter(keep),
            keys: keep.values().set_indices().map(|row| self.keys[row]).collect(),
        }
    }
}

/// Where the rows of some keys lie.
#[derive(Clone)]
pub struct Located {
    pub(crate) layout: Arc<Layout>,
    pub(crate) key_count: usize,
    /// Each range is led by the index of its key.
    pub(crate) picks: Vec<Pick<u32>>,
    /// The rows that are not among the picks.
    pub(crate) gaps: Gaps,
}

impl Located {
    /// The keys of some rows, and where the rows of each lie. Only key columns are unpacked, and of each key's rows in a
    /// block only the first is sorted.
    pub(crate) fn of(layout: &Arc<Layout>, picks: &[Pick<Partition>]) -> (Sorted, Self) {
        let (key_columns, of_key) = (layout.key_columns(), layout.of_key());
        let (partitions, rows) = unpack(layout, picks, Some(&key_columns));
        let (rows, mut is_first, mut end) = (rows.project(&key_columns), vec![false; partitions.len()], 0);
        for rows in picks.iter().flat_map(Pick::rows).filter(|rows| !rows.is_empty()) {
            is_first[end] = true;
            end += rows.len();
        }
        Columns::new(&rows.columns, of_key.key()).0.iter().for_each(|column| column.mark_changes(&mut is_first));
        let firsts = UInt32Array::from(indices_of(&is_first));
        let (heads, firsts) = (rows.take(&firsts), firsts.values());
        let partitions = Vec::from_iter(firsts.iter().map(|&row| partitions[row as usize]));

        let sorting = order::sort(&partitions, &heads.columns, of_key.key(), &[]);
        let distinct = UInt32Array::from(Vec::from_iter(sorting.groups().map(|same| same[0])));
        let partitions = distinct.values().iter().map(|&head| partitions[head as usize]).collect();
        let keys = Changes { weights: vec![1; distinct.len()].into(), ..heads.take(&distinct) };

        let (numbers, ends) = (sorting.numbers(), firsts.iter().skip(1).copied().chain([rows.len() as u32]));
        let mut stretches = numbers.into_iter().zip(firsts.iter().zip(ends).map(|(first, end)| end - first));
        let by_key = |pick: &Pick<Partition>| {
            let mut ranges = Vec::new();
            for mut rest in pick.ranges.iter().map(|(_, rows)| rows.clone()) {
                while !rest.is_empty() {
                    let (key, len) = stretches.next().expect("a stretch for each row");
                    ranges.push((key, rest.start..rest.start + len));
                    rest.start += len;
                }
            }
            Pick { block: pick.block.clone(), ranges }
        };
        let (picks, gaps) = (picks.iter().map(by_key).collect(), Gaps::default());
        (Sorted::trusted(partitions, keys), Self { layout: layout.clone(), key_count: distinct.len(), picks, gaps })
    }

    /// Where the same `keys` lie after these changes.
    pub fn with(&self, keys: &Sorted, changes: &Sorted) -> Self {
        let (mut located, probes) = (self.clone(), Probes::new(keys));
        let block = Block::pack(changes);
        let stretches = probes.stretches(&block, 0..keys.len(), |_| false);
        located.search(&probes, vec![(block, stretches)]);
        located
    }

    /// The shape of the rows.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// How many rows there are, before they are added up.
    pub fn rows(&self) -> usize {
        self.picks.iter().flat_map(Pick::rows).map(|rows| rows.len()).sum::<usize>() + self.gaps.size().rows as usize
    }

    /// About what one of them takes in memory.
    pub fn row_bytes(&self) -> usize {
        self.bytes() / self.rows().max(1)
    }

    /// The sum of the weights of each key's rows.
    pub fn weights(&self) -> Vec<i64> {
        let mut weights = vec![0; self.key_count];
        self.gaps
            .list
            .iter()
            .for_each(|gap| weights[gap.key as usize] = gap.size.net_rows.wrapping_add(weights[gap.key as usize]));
        for pick in &self.picks {
            let constant = pick.block.constant_weight();
            for ((key, _), rows) in pick.ranges.iter().zip(pick.rows()) {
                let weight = constant
                    .map_or_else(|| pick.block.weight_of(rows.clone()), |it| it.wrapping_mul(rows.len() as i64));
                weights[*key as usize] = weight.wrapping_add(weights[*key as usize]);
            }
        }
        weights
    }

    /// The sums of each key's rows, by their columns. The others have the type `Null`.
    pub async fn sums(&self) -> Result<Vec<ArrayRef>> {
        let sums = Vec::from_iter(self.layout.first_sum()..self.layout.types().len());
        let (keys, changes) = unpack(&self.layout, &self.all_picks().await?, Some(&sums));
        let others = std::iter::repeat_n(new_null_array(&DataType::Null, self.key_count), self.layout.first_sum());
        Ok(others.chain(sums.iter().map(|&sum| add_sums(&changes.columns[sum], &keys, self.key_count))).collect())
    }

    /// All rows of each key, added up as if they had no columns but those `wanted`.
    pub async fn all(&self, wanted: Option<&[usize]>) -> Result<Found> {
        Ok(self.add_up(&self.all_picks().await?, wanted, false))
    }

    /// The picks, with all the rows of the gaps.
    async fn all_picks(&self) -> Result<Cow<'_, [Pick<u32>]>> {
        if self.gaps.list.is_empty() {
            return Ok(Cow::Borrowed(&self.picks));
        }
        let mut whole = self.clone();
        while whole.gaps.read(&whole.layout, &mut whole.picks, |_| true).await? {}
        Ok(Cow::Owned(whole.picks))
    }

    /// The sum of `picks`. The rows that come to nothing are left out, unless `keep_all`.
    pub(super) fn add_up(&self, picks: &[Pick<u32>], wanted: Option<&[usize]>, keep_all: bool) -> Found {
        let picks = &*if keep_all { Cow::Borrowed(picks) } else { self.without_cancelled(picks) };
        let (mut keys, mut changes) = unpack(&self.layout, picks, wanted);
        if picks.len() > 1 || wanted.is_some() {
            let sorting = order::sort(&keys, &changes.columns, &[], self.layout.rest());
            (keys, changes) = add_up(&self.layout, &keys, &changes, sorting, keep_all);
        }
        Found { changes, keys }
    }

    /// The same sum, without the wide rows that cancel each other. They are compared in place: a row that is often replaced
    /// has two versions in each run, and unpacking them all would take many times its size.
    fn without_cancelled<'a>(&self, picks: &'a [Pick<u32>]) -> Cow<'a, [Pick<u32>]> {
        let is_wide = |pick: &Pick<u32>| pick.block.row_bytes() >= WIDE_ROW_BYTES;
        let has_sums = self.layout.first_sum() < self.layout.types().len();
        if has_sums || !picks.iter().any(|pick| is_wide(pick) && pick.block.size().retractions > 0) {
            return Cow::Borrowed(picks);
        }
        let (wide, mut left): (Vec<_>, Vec<_>) = picks.iter().cloned().partition(is_wide);
        let columns = Vec::from_iter(wide.iter().map(|pick| pick.block.columns(self.layout.rest())));
        let mut rows = Vec::new();
        for (pick, Pick { ranges, .. }) in wide.iter().enumerate() {
            rows.extend(ranges.iter().flat_map(|(key, rows)| rows.clone().map(move |row| (*key, pick, row as usize))));
        }
        let compare = |a: &(u32, usize, usize), b: &(u32, usize, usize)| {
            a.0.cmp(&b.0).then_with(|| columns[a.1].compare(a.2, &columns[b.1], b.2))
        };
        rows.sort_by(compare);
        let mut ranges = vec![Vec::new(); wide.len()];
        for same in rows.chunk_by(|a, b| compare(a, b).is_eq()) {
            let weights = same.iter().map(|&(_, pick, row)| wide[pick].block.weight_of(row..row + 1));
            if weights.fold(0, i64::wrapping_add) != 0 {
                same.iter().for_each(|&(key, pick, row)| ranges[pick].push((key, row as u32..row as u32 + 1)));
            }
        }
        let kept = wide.iter().zip(ranges).filter(|(_, ranges)| !ranges.is_empty());
        left.extend(kept.map(|(pick, ranges)| Pick { block: pick.block.clone(), ranges }));
        Cow::Owned(left)
    }

    /// Adds up some picks that have been taken out of its own, and puts them back as one new block.
    pub(super) fn add_merged(&mut self, keys: &Sorted, picks: &[Pick<u32>]) {
        if picks.is_empty() {
            return;
        }
        let (found, mut end) = (self.add_up(picks, None, false), 0);
        let rows_of = |same: &[u32]| {
            end += same.len() as u32;
            (same[0], end - same.len() as u32..end)
        };
        let ranges = Vec::from_iter(found.keys.chunk_by(u32::eq).map(rows_of));
        if !ranges.is_empty() {
            let block = Block::pack(&Sorted::trusted(found.partitions(keys), found.changes));
            self.picks.push(Pick { block, ranges });
        }
    }

    /// Picks the rows that keys have in some stretches of some blocks.
    pub(super) fn search(&mut self, probes: &Probes, blocks: Vec<(Block, Vec<Stretch>)>) {
        let found = probes.search_all(&self.layout, &blocks).into_iter().zip(blocks);
        self.picks
            .extend(found.filter(|(ranges, _)| !ranges.is_empty()).map(|(ranges, (block, _))| Pick { block, ranges }));
    }
}
