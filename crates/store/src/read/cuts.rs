//! Cutting large keys at given places, and passing over their cancelled rows, with few of their gaps read.

use seamline_core::Result;

use crate::Located;
use crate::read::gap::{Cuts, Gap};

impl Located {
    /// Reads the gaps that lie across the cuts. Each of the others is then wholly below its key's cut, or not at all.
    pub(super) async fn read_gaps_across(&mut self, cuts: &Cuts) -> Result<()> {
        let is_across =
            |gap: &Gap| cuts.get(&gap.key).is_some_and(|cut| gap.bounds.start < *cut && *cut < gap.bounds.end);
        while self.gaps.read(&self.layout, &mut self.picks, is_across).await? {}
        Ok(())
    }

    /// Passes over the gaps at the start of each chosen key in which all rows cancel, by bisection on the sum of the
    /// weights. Each step reads one block of each run at most.
    pub(super) async fn skip_cancelled_gaps(&mut self, is_chosen: impl Fn(usize) -> bool) -> Result<()> {
        // Places before which a key is known to have a live row.
        let mut limits = Cuts::new();
        loop {
            let is_open =
                |gap: &Gap| is_chosen(gap.key as usize) && limits.get(&gap.key).is_none_or(|it| gap.bounds.end < *it);
            let middles = self.gaps.nth_of(is_open, |count| count / 2);
            let mut cuts = Cuts::from_iter(middles.map(|gap| (gap.key, gap.bounds.end.clone())));
            if cuts.is_empty() {
                return Ok(());
            }
            self.read_gaps_across(&cuts).await?;
            let weights = self.weights_below(&cuts);
            limits.extend(cuts.extract_if(.., |key, _| weights[*key as usize] != 0));
            self.gaps.list.retain(|gap| cuts.get(&gap.key).is_none_or(|cut| *cut <= gap.bounds.start));
            self.narrow(self.layout.clone().order(), |key, ours, rows| match cuts.get(&(key as u32)) {
                Some(cut) => ours.first_from(cut.partition(), rows.clone(), cut)..rows.end,
                None => rows,
            });
        }
    }

    /// The sum of each key's weights below its cut, across which no gap may lie.
    pub(super) fn weights_below(&self, cuts: &Cuts) -> Vec<i64> {
        let mut weights = vec![0i64; self.key_count];
        let mut add = |key: u32, weight| weights[key as usize] = weights[key as usize].wrapping_add(weight);
        let is_below = |gap: &&Gap| cuts.get(&gap.key).is_some_and(|cut| gap.bounds.end <= *cut);
        self.gaps.list.iter().filter(is_below).for_each(|gap| add(gap.key, gap.size.net_rows));
        for pick in &self.picks {
            let ours = pick.block.columns(self.layout.order());
            for ((key, _), rows) in pick.ranges.iter().zip(pick.rows()) {
                if let Some(cut) = cuts.get(key) {
                    add(*key, pick.block.weight_of(rows.start..ours.first_from(cut.partition(), rows, cut)));
                }
            }
        }
        weights
    }
}
