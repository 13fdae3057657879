//! A rejected message, and its row in the table `<table>_rejected`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, BooleanArray, Int64Array, RecordBatch, StringArray,
    TimestampMicrosecondArray,
};
use arrow::datatypes::{Int64Type, TimestampMicrosecondType};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use seamline_core::cluster::{Read, Snapshot};
use seamline_core::expr::{Pin, Selection};
use seamline_core::ipc::batch_of;
use seamline_core::write::{Put, Replay};
use seamline_core::{RelationId, Result};

use super::row_key::RowKey;
use super::settings::{Settings, partition_of};
use super::stamps::{Place, Stamp};
use super::{share, stop};
use crate::job::Job;
use crate::rows::shortened;

/// How the reason begins in a rejects table without a key, unless the reject [is old](Reject::is_old).
const SINCE_UPGRADE: &str = "since the upgrade: ";
/// What stands for `row_is_known` in the reason, where a table lacks that column.
const OF_KNOWN_ROW: &str = "for a known row: ";

#[derive(Default)]
pub struct Reject {
    pub place: Place,
    /// That of its message, in milliseconds since 1970.
    pub timestamp_ms: Option<i64>,
    pub reason: String,
    pub key: Option<Vec<u8>>,
    pub message: Option<Vec<u8>>,
    /// When it was first rejected, in microseconds since 1970, or 0 until it is filed. It rises with the order of the messages.
    pub rejected_at: i64,
    /// That of the row which it is about, if that is known.
    pub row_key: Option<RowKey>,
    /// Of one that is read from the table: whether it had a `row_key` when it was written.
    pub was_filed: bool,
    /// Whether it is from the first release, in which a later row may have superseded it unnoticed.
    pub is_old: bool,
    /// Until it is filed, those of its message's [`Stamp`].
    pub lsn: u64,
    pub gap: Option<u64>,
    /// How many rows of its batch came before it.
    pub rows_before: usize,
}

impl Reject {
    /// One that lacks its message, so that no retry applies it and no later one clears it.
    pub fn without_message(Stamp { place, timestamp_ms, lsn, gap }: Stamp, reason: String) -> Self {
        Self { place, timestamp_ms, lsn, gap, reason, ..Self::default() }
    }

    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.reason.len() + self.key.iter().chain(&self.message).map(Vec::len).sum::<usize>()
    }

    /// Its row key and its stamp, if the key is known.
    pub fn keyed_stamp(&self) -> Option<(&[u8], Stamp)> {
        let &Self { place, timestamp_ms, lsn, gap, .. } = self;
        Some((self.row_key.as_deref()?, Stamp { place, timestamp_ms, lsn, gap }))
    }
}

/// Reads and writes the rows of one rejects table.
pub struct RejectsTable<'a> {
    pub id: RelationId,
    pub settings: &'a Settings,
    /// Whether the first release made it, with no key and without the last two columns.
    pub is_keyless: bool,
}

impl RejectsTable<'_> {
    /// The write that removes some rejects, and then adds others.
    ///
    /// Without a key, no row can be named. So it then writes all that stay anew, and fails if those are too many to hold.
    pub async fn write(&self, job: &Job, removed: Vec<Place>, mut added: Vec<Reject>) -> Result<Replay> {
        if !self.is_keyless || removed.is_empty() {
            return Ok(self.put(removed, added).into());
        }
        let (removed, snapshot, mut bytes) = (BTreeSet::from_iter(removed), job.settled().await?, 0);
        let mut batches = self.scan(&*snapshot).await?;
        while let Some(batch) = batches.try_next().await? {
            bytes += batch.iter().map(Reject::bytes).sum::<usize>();
            if bytes > share::max_reject_index_bytes() {
                return Err(stop::too_many_rejects());
            }
            added.extend(batch.into_iter().filter(|reject| !removed.contains(&reject.place)));
        }
        Ok(Replay { truncates: true, ..self.put(Vec::new(), added).into() })
    }

    /// A reject's reason, behind what this table has no column for.
    fn stored_reason(&self, reject: &Reject) -> String {
        let age = if self.is_keyless && !reject.is_old { SINCE_UPGRADE } else { "" };
        let row = if self.is_keyless && (reject.was_filed || reject.row_key.is_some()) { OF_KNOWN_ROW } else { "" };
        [age, row, &shortened(&reject.reason)].concat()
    }

    fn put(&self, removed: Vec<Place>, added: Vec<Reject>) -> Put {
        let mut deletes = vec![true; removed.len()];
        let all = Vec::from_iter(removed.into_iter().map(|place| Reject { place, ..Reject::default() }).chain(added));
        if !deletes.is_empty() {
            deletes.resize(all.len(), false);
        }
        let mut columns: Vec<ArrayRef> = vec![
            Arc::new(StringArray::from_iter_values(all.iter().map(|it| self.settings.producer(it.place.0)))),
            Arc::new(Int64Array::from_iter_values(all.iter().map(|it| it.place.1 as i64))),
            Arc::new(StringArray::from_iter_values(all.iter().map(|it| self.stored_reason(it)))),
            Arc::new(BinaryArray::from_iter(all.iter().map(|it| it.key.as_deref()))),
            Arc::new(BinaryArray::from_iter(all.iter().map(|it| it.message.as_deref()))),
            Arc::new(TimestampMicrosecondArray::from_iter_values(all.iter().map(|it| it.rejected_at))),
        ];
        if !self.is_keyless {
            columns.push(Arc::new(BooleanArray::from_iter(all.iter().map(|it| it.row_key.is_some()))));
            columns.push(Arc::new(Int64Array::from_iter(all.iter().map(|it| it.timestamp_ms))));
        }
        Put { deletes, ..Put::new(self.id, batch_of(columns, all.len())) }
    }

    /// All rejects, a batch at a time.
    pub async fn scan(&self, snapshot: &dyn Snapshot) -> Result<BoxStream<'static, Result<Vec<Reject>>>> {
        self.read(snapshot, Vec::new()).await
    }

    /// The `part` of each reject that it has at one of these places.
    pub async fn get<T>(
        &self,
        snapshot: &dyn Snapshot,
        places: &BTreeSet<Place>,
        part: fn(Reject) -> T,
    ) -> Result<Vec<T>> {
        let (mut by_partition, mut found) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        places.iter().for_each(|&(partition, offset)| by_partition.entry(partition).or_default().push(offset as i64));
        for (partition, offsets) in by_partition {
            let pin = |column, values: ArrayRef| Pin { column, values: batch_of(vec![values.clone()], values.len()) };
            let producer = pin(0, Arc::new(StringArray::from(vec![self.settings.producer(partition)])));
            let mut batches = self.read(snapshot, vec![producer, pin(1, Arc::new(Int64Array::from(offsets)))]).await?;
            while let Some(batch) = batches.try_next().await? {
                found.extend(
                    batch.into_iter().filter(|it| it.place.0 == partition && places.contains(&it.place)).map(part),
                );
            }
        }
        Ok(found)
    }

    async fn read(&self, snapshot: &dyn Snapshot, pins: Vec<Pin>) -> Result<BoxStream<'static, Result<Vec<Reject>>>> {
        let selection = Selection { pins, ..Selection::default() };
        let streams = snapshot
            .read(Read { relation: self.id, selection, columns: (0..if self.is_keyless { 6 } else { 8 }).collect() })
            .await?;
        let may_be_old = self.is_keyless;
        Ok(stream::iter(streams).flatten().map_ok(move |batch| rejects_in(&batch, may_be_old)).boxed())
    }
}

/// Leaves out rows that name no partition, which only a user can have written.
fn rejects_in(batch: &RecordBatch, may_be_old: bool) -> Vec<Reject> {
    let timestamps = batch.columns().get(7).map(|it| it.as_primitive::<Int64Type>());
    let reject = |row| {
        let text = |column| batch.column(column).as_string::<i32>().value(row);
        let bytes = |column| {
            let values = batch.column(column).as_binary::<i32>();
            values.is_valid(row).then(|| values.value(row).to_vec())
        };
        let new = text(2).strip_prefix(SINCE_UPGRADE);
        let of_known_row = new.and_then(|reason| reason.strip_prefix(OF_KNOWN_ROW));
        Some(Reject {
            place: (partition_of(text(0))?, batch.column(1).as_primitive::<Int64Type>().value(row) as u64),
            reason: of_known_row.or(new).unwrap_or(text(2)).into(),
            key: bytes(3),
            message: bytes(4),
            rejected_at: batch.column(5).as_primitive::<TimestampMicrosecondType>().value(row),
            is_old: may_be_old && new.is_none(),
            was_filed: batch.columns().get(6).map_or(of_known_row.is_some(), |it| it.as_boolean().value(row)),
            timestamp_ms: timestamps.filter(|it| it.is_valid(row)).map(|it| it.value(row)),
            ..Reject::default()
        })
    };
    (0..batch.num_rows()).filter_map(reject).collect()
}
