//! The digests of a producer's batches, which commit with its offset.
//!
//! > A batch under an old offset is skipped only if it has the digest of the batch that was applied there.
//!
//! Digests come in *pages* of consecutive offsets. The last page is the history token of the producer's offset, so a
//! commit rewrites at most one. Earlier pages are written once, to a ring of rows in [`RelationId::DIGESTS`], which bounds
//! them at 2 MiB a producer. A batch whose page has been overwritten can't be compared, and is refused.
//!
//! Offsets that were committed before there were digests have none, and any batch passes for their repeat.

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::concat_batches;
use arrow::datatypes::Int64Type;
use futures::{StreamExt, TryStreamExt, stream};
use seamline_core::cluster::{Digest, MAX_UNACKNOWLEDGED, Read, Snapshot};
use seamline_core::source_writer::Offset;
use seamline_core::write::Put;
use seamline_core::{RelationId, Result};
use seamline_dataflow::offsets;

use super::offsets::Key;

/// How many digests a full page has.
const PAGE_LEN: u64 = 128;
/// How many pages a producer's ring has. They reach back to any batch that it may not have had acknowledged.
const RING_PAGES: u64 = MAX_UNACKNOWLEDGED as u64 / PAGE_LEN;

/// The number of an offset's page, and the place of its digest there, in bytes.
fn locate(offset: u64) -> (u64, usize) {
    ((offset - 1) / PAGE_LEN, ((offset - 1) % PAGE_LEN) as usize * size_of::<Digest>())
}

/// Moves a producer's `offset` past one more batch. If that begins a page, returns the write that stores the last one.
pub(super) fn advance(table: RelationId, producer: &str, offset: &mut Offset, digest: Digest) -> Option<Put> {
    offset.last += 1;
    let (page, place) = locate(offset.last);
    let full = page.checked_sub(1).filter(|_| place == 0);
    let full = full.map(|full| offsets::put_digests(table, producer, full % RING_PAGES, &offset.history_token));
    offset.history_token.resize(place, 0);
    offset.history_token.extend(digest.get().to_le_bytes());
    full
}

/// Whether the offset `old` is on the page that ends with `page.last`.
pub(super) fn covers(page: &Offset, old: u64) -> bool {
    old <= page.last && locate(old).0 == locate(page.last).0
}

/// The digest of the offset `old`, if it has one, from a page that [`covers`] it.
pub(super) fn digest_of(page: &Offset, old: u64) -> Option<Digest> {
    Digest::new(u64::from_le_bytes(*page.history_token.get(locate(old).1..)?.first_chunk()?))
}

/// The page of the offset `old`, unless it has been overwritten. If `snapshot` is from before `old`, it is the last page.
pub(super) async fn read_page(
    snapshot: &dyn Snapshot,
    table: RelationId,
    producer: &str,
    old: u64,
) -> Result<Option<Offset>> {
    let (latest, (page, _)) = (committed_offset(snapshot, table, producer).await?, locate(old));
    let last = (page + 1) * PAGE_LEN;
    if latest.last <= last {
        return Ok(Some(latest));
    } else if latest.last > last + RING_PAGES * PAGE_LEN {
        return Ok(None);
    }
    let row = read_row(snapshot, offsets::read_digests(table, producer, page % RING_PAGES)).await?;
    let history_token = row.map(|row| row.column(0).as_binary::<i32>().value(0).to_vec()).unwrap_or_default();
    Ok(Some(Offset { last, history_token }))
}

/// A producer's offset at a commit, with its last page of digests.
pub(super) async fn committed_offset(snapshot: &dyn Snapshot, table: RelationId, producer: &str) -> Result<Offset> {
    let row = read_row(snapshot, offsets::read(table, producer)).await?;
    Ok(row.map_or_else(Offset::default, |row| Offset {
        last: row.column(0).as_primitive::<Int64Type>().value(0) as u64,
        history_token: row.column(1).as_binary::<i32>().value(0).to_vec(),
    }))
}

/// The write that stores a producer's latest fencing token, in the row after its ring and [by name](key_by_name).
pub(super) fn put_token(own: &Key, by_name: &Key, token: u64) -> Put {
    let rows = [own, by_name].map(|key| offsets::put_digests(key.0, &key.1, RING_PAGES, &token.to_le_bytes()).rows);
    Put::new(RelationId::DIGESTS, concat_batches(&rows[0].schema(), &rows).expect("they have the same columns"))
}

/// That token at a commit, or 0 if it has had none.
pub(super) async fn committed_token(snapshot: &dyn Snapshot, table: RelationId, producer: &str) -> Result<u64> {
    read_number(snapshot, offsets::read_digests(table, producer, RING_PAGES)).await
}

/// The write that stores the rank of a producer's newest stream, in the row after its token.
pub(super) fn put_rank(key: &Key, rank: u64) -> Put {
    offsets::put_digests(key.0, &key.1, RING_PAGES + 1, &rank.to_le_bytes())
}

/// That rank at a commit, or 0 if there is none.
pub(super) async fn committed_rank(snapshot: &dyn Snapshot, table: RelationId, producer: &str) -> Result<u64> {
    read_number(snapshot, offsets::read_digests(table, producer, RING_PAGES + 1)).await
}

async fn read_number(snapshot: &dyn Snapshot, read: Read) -> Result<u64> {
    let row = read_row(snapshot, read).await?;
    Ok(row
        .and_then(|row| row.column(0).as_binary::<i32>().value(0).first_chunk().copied())
        .map_or(0, u64::from_le_bytes))
}

/// Whose row has the latest token that a producer has had for any table of this `name`. No name has a NUL in it.
pub(super) fn key_by_name(name: &str, producer: &str) -> Key {
    (offsets::NO_TABLE, format!("{name}\0{producer}"))
}

async fn read_row(snapshot: &dyn Snapshot, read: Read) -> Result<Option<RecordBatch>> {
    let found: Vec<_> = stream::iter(snapshot.read(read).await?).flatten().try_collect().await?;
    Ok(found.into_iter().find(|batch| batch.num_rows() > 0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_batches_after_an_offset_without_digests_have_any() {
        let mut offset = Offset::from(PAGE_LEN + 2);
        assert!(advance(RelationId(2), "p", &mut offset, Digest::MAX).is_none());
        assert_eq!([1, 2, 3].map(|it| digest_of(&offset, PAGE_LEN + it)), [None, None, Some(Digest::MAX)]);
    }
}
