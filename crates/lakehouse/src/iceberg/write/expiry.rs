//! Which snapshots may expire.
//!
//! > A snapshot stays if the specification's "Snapshot Retention Policy" keeps it.
//!
//! The writer's own number of snapshots stands in for that policy's default of five days, but only on `main`. No ref is ever dropped.

use std::collections::BTreeSet;

use super::table::{LIMITS_PREFIX, MAIN, Table, TableSnapshot, now_ms};

/// The limits of a branch.
const MIN_SNAPSHOTS: &str = "min-snapshots-to-keep";
const MAX_AGE_MS: &str = "max-snapshot-age-ms";
const DEFAULT_MAX_AGE_MS: i64 = 5 * 24 * 3600 * 1000;

impl Table {
    /// The snapshots to expire among those that are `own`, so that the last `keep` of them on `main` stay, and at most a quarter more.
    /// They go in batches, as each batch takes a search for garbage. A compaction has no rows of its own, and so doesn't count.
    pub fn to_expire(&self, keep: usize, is_own: impl Fn(&TableSnapshot) -> bool) -> Vec<i64> {
        let last = self.history().filter(|it| is_own(it) && !it.is_compaction()).take(keep);
        let last = Vec::from_iter(last.map(|it| it.sequence_number));
        let Some(&oldest) = last.iter().min().filter(|_| last.len() == keep) else { return Vec::new() };
        let retained = self.retained();
        let is_excess = |it: &&TableSnapshot| it.sequence_number < oldest && !retained.contains(&it.snapshot_id);
        let excess = Vec::from_iter(self.snapshots().filter(|it| is_own(it)).filter(is_excess));
        let is_batch = excess.iter().filter(|it| !it.is_compaction()).count() > keep / 4;
        excess.iter().filter(|_| is_batch).map(|it| it.snapshot_id).collect()
    }

    /// The ids of the snapshots that the table's owner has asked to keep.
    pub(super) fn retained(&self) -> BTreeSet<i64> {
        if !self.allows_collection() {
            return self.snapshots().map(|it| it.snapshot_id).collect();
        }
        // A limit that can't be read keeps everything.
        let of_table =
            |name| Some(self.property(&format!("{LIMITS_PREFIX}{name}"))?.trim().parse().unwrap_or(i64::MAX));
        let now = now_ms();
        let is_young = |it: &TableSnapshot, max_age: Option<i64>| {
            max_age.is_some_and(|max_age| now.saturating_sub(it.timestamp_ms) <= max_age)
        };
        let (mut retained, mut on_branches) = (BTreeSet::new(), BTreeSet::new());
        for (name, reference) in self.refs() {
            retained.insert(reference.snapshot_id);
            if reference.r#type != "tag" {
                let limit = |name| reference.limits.get(name).and_then(|it| it.as_i64()).or_else(|| of_table(name));
                let max_age = limit(MAX_AGE_MS).or((name != MAIN).then_some(DEFAULT_MAX_AGE_MS));
                let min_snapshots = limit(MIN_SNAPSHOTS).unwrap_or(1);
                for (it, place) in self.ancestors(Some(reference.snapshot_id)).zip(0..) {
                    on_branches.insert(it.snapshot_id);
                    retained.extend((place < min_snapshots || is_young(it, max_age)).then_some(it.snapshot_id));
                }
            }
        }
        let (others, max_age) =
            (self.snapshots().filter(|it| !on_branches.contains(&it.snapshot_id)), of_table(MAX_AGE_MS));
        retained.extend(others.filter(|it| is_young(it, max_age)).map(|it| it.snapshot_id));
        retained
    }

    /// Whether its snapshots may expire, and its files be deleted. Its owner forbids that if another table shares the files, as do
    /// catalogs whose branches each show only their own snapshot.
    pub fn allows_collection(&self) -> bool {
        self.property("gc.enabled").is_none_or(|it| it.eq_ignore_ascii_case("true"))
    }

    /// How many snapshots it has lost so far, whoever has expired them.
    pub fn expired_count(&self) -> i64 {
        self.last_sequence_number - self.snapshots().count() as i64
    }
}
