//! Keeps a Kafka table's list of rejected messages. While the list has any, the table can't be read.
//!
//! > A keyed table's rejects are the messages that no whole row or deletion of their key has followed.
//!
//! So each reject is filed under its row's key, and goes in the commit that supersedes it. An update that omits a value
//! supersedes nothing: it would take that value from a row which is out of date, and so is rejected too. By this rule the rejects
//! of a key are always its latest messages, and can be applied later, in their order, once the table's options let them be decoded.
//! Nothing clears a reject whose key can't be told. So it can be applied later only if no row at all has followed it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::time::SystemTime;

use arrow::array::BooleanArray;
use arrow::compute::filter_record_batch;
use arrow::row::Rows;
use seamline_core::Result;
use seamline_core::catalog::Relation;
use seamline_core::cluster::Snapshot;
use seamline_core::write::{Put, Replay, Write};

use super::decode::Decoded;
use super::gaps::{BEHIND_GAP, KeysSinceGap};
use super::omitted::{Deleted, Incomplete, Replaced};
use super::reject::{Reject, RejectsTable};
use super::row_key::{RowKey, row_keys};
use super::share;
use super::stamps::{Arrival, Place, Stamp, Stamps};
use crate::job::Job;

/// About what a reject takes in the index, besides its key.
const BYTES_PER_REJECT: usize = 96;
const STALE: &str = "it omits a value that an earlier message of its key may have changed, and that one was rejected. \
    See that one's reason; or give the table upstream REPLICA IDENTITY FULL, and update the row there";
const MISSED: &str = "it omits a value that a removed message may have changed. Give the table upstream REPLICA \
    IDENTITY FULL, and update the row there, so that it is sent whole";
const TOO_LATE: &str = "a later message of its key, in another partition, came first, and omits a value or was \
    rejected. Send the whole row again, and delete this reject";

/// The rejects that a batch is made of, each with whether it was filed under its row's key.
pub type Retried = BTreeMap<Place, bool>;

/// The writer of the rejects of one worker's partitions.
pub struct Rejects<'a> {
    pub table: RejectsTable<'a>,
    followed: &'a Relation,
    /// The rejects of each key. A user may have deleted some of them since.
    index: HashMap<RowKey, Vec<Place>>,
    index_bytes: usize,
    last_rejected_at: i64,
    /// The earliest time that a new reject gets. One that a slow clock had dated would expire too soon under a retention.
    confirmed_time: SystemTime,
    /// If the table's partitions are merged.
    stamps: Option<Stamps>,
    since_gap: KeysSinceGap,
    /// What the last batch that [awaited a new key](Decoded::awaits_new_key) deleted.
    deleted: Deleted,
    /// In a keyed table, the `rejected_at` of the last reject after which any row has been written.
    pub followed_through: i64,
}

/// What one batch does to the list.
struct Changes<'a> {
    retried: &'a Retried,
    removed: Vec<Place>,
    added: BTreeMap<Place, Reject>,
}

impl<'a> Rejects<'a> {
    pub fn new(table: RejectsTable<'a>, followed: &'a Relation, stamps: Option<Stamps>, followed_through: i64) -> Self {
        Self {
            followed,
            stamps,
            table,
            since_gap: KeysSinceGap::default(),
            deleted: Deleted::Unknown,
            index: HashMap::new(),
            index_bytes: 0,
            last_rejected_at: followed_through,
            confirmed_time: SystemTime::UNIX_EPOCH,
            followed_through,
        }
    }

    /// Takes note of a reject that is in the list.
    pub fn remember(&mut self, reject: &Reject) {
        self.last_rejected_at = self.last_rejected_at.max(reject.rejected_at);
        if let Some(key) = reject.row_key.clone() {
            self.index_bytes += key.len() + BYTES_PER_REJECT;
            self.index.entry(key).or_insert_with(|| Vec::with_capacity(1)).push(reject.place);
        }
    }

    /// Whether a reject from the list has a message that can be applied now without replacing a later one.
    pub fn may_retry(&self, reject: &Reject) -> bool {
        (reject.key.is_some() || reject.message.is_some())
            && (self.followed.key().is_empty() || !reject.is_old)
            && (reject.was_filed || reject.rejected_at > self.followed_through)
    }

    pub fn is_too_large(&self) -> bool {
        self.index_bytes > share::max_reject_index_bytes()
    }

    /// The writes for a batch, to the table, its rejects and its stamps.
    pub async fn writes(&mut self, job: &Job, decoded: Decoded, retried: &Retried) -> Result<Vec<Write>> {
        let Decoded { mut replay, stamps, rejects, incomplete, expectations, awaits_new_key, repeats_deletion, .. } =
            decoded;
        if !rejects.is_empty() || !incomplete.is_empty() {
            self.confirmed_time = job.source_writer.snapshot().await?.confirmed_time();
        }
        let needs_stored_rows = !incomplete.is_empty() || !expectations.is_empty() || awaits_new_key;
        let mut restored = None;
        let mut changes = Changes { retried, removed: retried.keys().copied().collect(), added: BTreeMap::new() };
        if replay.truncates {
            (self.index, self.index_bytes) = Default::default();
            self.stamps.iter_mut().for_each(Stamps::clear);
        }
        if self.followed.key().is_empty() {
            rejects.into_iter().for_each(|reject| self.add(reject, &mut changes));
        } else if self.stamps.is_some()
            || needs_stored_rows
            || !(self.index.is_empty() && rejects.is_empty())
            || stamps.iter().any(|stamp| stamp.gap.is_some())
        {
            let keys = row_keys(replay.put.rows.columns(), self.followed.key())?;
            if let Some(stored) = &mut self.stamps {
                let of_rows = keys.iter().map(|key| key.data()).zip(stamps.iter().copied());
                let messages = Vec::from_iter(of_rows.chain(rejects.iter().filter_map(Reject::keyed_stamp)));
                stored.load(job, messages).await?;
            }
            let mut replaced = Replaced::new(self.followed, &replay, &keys, &expectations);
            if needs_stored_rows {
                // Earlier batches may have inserted or deleted their rows.
                let snapshot = job.settled().await?;
                replaced.load(&*snapshot, &incomplete, awaits_new_key).await?;
                if repeats_deletion {
                    restored = replaced.restore(&self.deleted);
                }
                self.forget_deleted(&*snapshot, incomplete.keys().map(|&row| keys.row(row - 1).data()).collect())
                    .await?;
            }
            let is_kept = self.file(&keys, &stamps, rejects, incomplete, replaced, &mut changes);
            // The row is written again only for a new key to take values from, as the batch's first row deletes it.
            restored = restored.filter(|_| is_kept[0] && replay.unchanged.first().is_some_and(|&(row, _)| row == 1));
            replay = filtered(replay, is_kept)?;
        } else if replay.put.rows.num_rows() > 0 {
            self.followed_through = self.last_rejected_at;
        }
        let removed = if replay.truncates { Vec::new() } else { changes.removed };
        let list = self.table.write(job, removed, changes.added.into_values().collect()).await?;
        let (stamps, truncates) = (self.stamps.as_mut().map(Stamps::put).transpose()?, replay.truncates);
        let others = [list].into_iter().chain(stamps.map(Replay::from));
        let others = others.map(|other| Replay { truncates: truncates || other.truncates, ..other });
        let write = |replay: Replay| match replay.truncates || !replay.unchanged.is_empty() {
            true => Some(Write::Replay(replay)),
            false => (replay.put.rows.num_rows() > 0).then_some(Write::Put(replay.put)),
        };
        Ok(restored.map(Replay::from).into_iter().chain([replay]).chain(others).filter_map(write).collect())
    }

    /// Goes through a batch's rows and rejects in the order of their messages. Returns for each row whether it is to be written.
    fn file(
        &mut self,
        keys: &Rows,
        stamps: &[Stamp],
        rejects: Vec<Reject>,
        mut incomplete: Incomplete,
        mut replaced: Replaced,
        changes: &mut Changes,
    ) -> Vec<bool> {
        let (mut rejects, mut is_kept) = (rejects.into_iter().peekable(), Vec::new());
        while is_kept.len() < keys.num_rows() {
            let row = is_kept.len();
            self.deleted = Deleted::Unknown;
            while let Some(reject) = rejects.next_if(|reject| reject.rows_before <= row) {
                self.add_unless_superseded(reject, changes);
            }
            let rows = row..row + 1 + usize::from(incomplete.contains_key(&(row + 1)));
            if self.are_late(rows.clone(), keys, stamps, changes) {
                is_kept.resize(rows.end, false);
                continue;
            }
            let [old, new] = [row, rows.end - 1].map(|row| keys.row(row).data());
            let (is_behind_gap, last) = (self.since_gap.note(old, stamps[row]), stamps[rows.end - 1]);
            self.since_gap.note(new, last);
            if last.gap.is_none()
                && !self.index.contains_key(new)
                && let Some(reason) = replaced.surprise(rows.end - 1)
            {
                self.add(Reject::without_message(last, reason), changes);
            }
            let is_stale = self.index.contains_key(old) || row == 0 && replaced.is_first_unknown;
            // An update that omits a value is two rows: the deletion of the one that has the value, and the new one.
            let Some(dependent) = incomplete.remove(&(row + 1)) else {
                if rows.end == keys.num_rows() && !is_stale && !is_behind_gap {
                    self.deleted = replaced.deleted_by(row);
                }
                self.supersede(old, changes);
                replaced.write(row);
                is_kept.push(true);
                self.followed_through = self.last_rejected_at;
                continue;
            };
            let verdict = match is_stale {
                false if is_behind_gap => Err(MISSED.into()),
                false => replaced.replace(row + 1, &dependent),
                true if dependent.has_separate_deletion => Err(replaced.unknown(&dependent)),
                true => Err(STALE.into()),
            };
            let deletes = verdict.is_ok() || dependent.has_separate_deletion;
            is_kept.extend([deletes, verdict.is_ok()]);
            if deletes {
                self.followed_through = self.last_rejected_at;
            }
            match verdict {
                Ok(()) => [old, new].into_iter().for_each(|key| self.supersede(key, changes)),
                Err(reason) => {
                    if deletes {
                        self.supersede(old, changes);
                        replaced.write(row);
                    }
                    // A later message for the new key wouldn't remove a row that the old one still has.
                    let row_key = (deletes || old == new).then(|| new.into());
                    let reason = if is_behind_gap { format!("{BEHIND_GAP}{reason}") } else { reason };
                    self.add(Reject { row_key, reason, ..dependent.reject }, changes);
                }
            }
        }
        rejects.for_each(|reject| self.add_unless_superseded(reject, changes));
        is_kept
    }

    /// Whether a newer message has come before the one that these rows are of. Unless that has made it moot, it is rejected.
    fn are_late(&mut self, rows: Range<usize>, keys: &Rows, stamps: &[Stamp], changes: &mut Changes) -> bool {
        let last = rows.end - 1;
        match rows.clone().map(|row| self.arrival(keys.row(row).data(), stamps[row], changes)).max() {
            None | Some(Arrival::InOrder) => {
                rows.clone().for_each(|row| self.note(keys.row(row).data(), stamps[row], rows.len() == 1));
                return false;
            }
            Some(Arrival::Superseded) if keys.row(rows.start) == keys.row(last) => {}
            Some(_) => self.add(too_late(stamps[last]), changes),
        }
        true
    }

    fn add_unless_superseded(&mut self, mut reject: Reject, changes: &mut Changes) {
        let Some((key, stamp)) = reject.keyed_stamp() else { return self.add(reject, changes) };
        match self.arrival(key, stamp, changes) {
            Arrival::InOrder => {
                self.note(key, stamp, false);
                if self.since_gap.note(key, stamp) {
                    reject.reason.insert_str(0, BEHIND_GAP);
                }
                self.add(reject, changes);
            }
            Arrival::Superseded => {}
            Arrival::TooLate => self.add(too_late(stamp), changes),
        }
    }

    fn arrival(&self, key: &[u8], stamp: Stamp, changes: &Changes) -> Arrival {
        match self.stamps.as_ref().map_or(Arrival::InOrder, |stamps| stamps.arrival(key, stamp)) {
            // It was in order when it was filed. So the newer message is a later reject, which is retried after it.
            Arrival::TooLate if changes.retried.get(&stamp.place) == Some(&true) => Arrival::InOrder,
            arrival => arrival,
        }
    }

    fn note(&mut self, key: &[u8], stamp: Stamp, is_whole: bool) {
        self.stamps.iter_mut().for_each(|stamps| stamps.note(key, stamp, is_whole));
    }

    /// Removes a key's rejects from the list.
    fn supersede(&mut self, key: &[u8], changes: &mut Changes) {
        let superseded = self.remove(key).into_iter();
        changes.removed.extend(superseded.filter(|place| changes.added.remove(place).is_none()));
    }

    fn add(&mut self, mut reject: Reject, changes: &mut Changes) {
        if reject.rejected_at == 0 {
            let now = chrono::DateTime::<chrono::Utc>::from(SystemTime::now().max(self.confirmed_time));
            reject.rejected_at = now.timestamp_micros().max(self.last_rejected_at + 1);
        }
        self.remember(&reject);
        // A doubt about a row comes after the reject of that row, if it has one, and then says nothing more.
        changes.added.entry(reject.place).or_insert(reject);
    }

    /// Takes a key's rejects out of the index.
    fn remove(&mut self, key: &[u8]) -> Vec<Place> {
        let places = self.index.remove(key).unwrap_or_default();
        self.index_bytes -= places.len() * (key.len() + BYTES_PER_REJECT);
        places
    }

    /// Takes out of the index those of these keys whose rejects a user has all deleted, and so accepted the row as it is.
    async fn forget_deleted(&mut self, snapshot: &dyn Snapshot, keys: BTreeSet<&[u8]>) -> Result<()> {
        let places = keys.iter().filter_map(|&key| self.index.get(key)).flatten().copied().collect();
        let listed = BTreeSet::from_iter(self.table.get(snapshot, &places, |reject| reject.place).await?);
        for key in keys {
            if self.index.get(key).is_some_and(|places| places.iter().all(|place| !listed.contains(place))) {
                self.remove(key);
            }
        }
        Ok(())
    }
}

/// The reject for a message that can't be put in its order any more.
fn too_late(stamp: Stamp) -> Reject {
    Reject::without_message(stamp, TOO_LATE.into())
}

/// The same write, with only the rows that are kept.
fn filtered(replay: Replay, is_kept: Vec<bool>) -> Result<Replay> {
    if !is_kept.contains(&false) {
        return Ok(replay);
    }
    let kept = Vec::from_iter((0..is_kept.len()).filter(|&row| is_kept[row]));
    let unchanged = replay.unchanged.iter().filter_map(|(row, column)| Some((kept.binary_search(row).ok()?, *column)));
    let deletes = kept.iter().filter_map(|&row| replay.put.deletes.get(row).copied()).collect();
    let rows = filter_record_batch(&replay.put.rows, &BooleanArray::from(is_kept))?;
    Ok(Replay { unchanged: unchanged.collect(), put: Put { rows, deletes, ..replay.put }, ..replay })
}
