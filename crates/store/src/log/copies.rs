//! Finds and trims the [`Mirror`]'s copies, without passing the delete markers that a versioned bucket keeps of older ones.
//!
//! A copy's name begins with its number, so a listing can begin at the log's latest entry. For those who have no log, or one that
//! has lost entries, each trim records the *trim point*: the number below which it has deleted all copies. That is only a hint:
//!
//! > A listing from any number has the highest copy, unless it is empty. And an empty one is never believed on the hint's word.

use std::future::pending;
use std::time::{SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use seamline_core::{Epoch, Result, SqlState};

use super::mirror::{FOLDER, Mirror, TAKEOVERS, number_of};
use super::{Entry, decode};
use crate::Bucket;

/// How many numbers are kept behind the latest, so that a listing that overlaps a trim still finds recent copies.
const KEPT: u64 = 8;

/// The folder and the name of the trim point, which is a decimal number. A store in a folder needs none.
const TRIM_POINT: (&str, &str) = ("trim", "point");

/// The numbers and names of some files.
type Files = Vec<(u64, String)>;

impl Mirror {
    /// The highest number among the copies, or 0.
    pub async fn highest(&self) -> Result<u64> {
        Ok(self.newest_files().await?.0)
    }

    /// The highest number, and the names of the copies that have it.
    pub(super) async fn newest_files(&self) -> Result<(u64, Vec<String>)> {
        let last = self.log.latest().await?.map_or(0, |entry| entry.number);
        let mut files = self.files_from(last).await?;
        if files.is_empty() && last > 1 {
            files = untrimmed_files(&self.bucket).await?;
        }
        let highest = files.iter().map(|(number, _)| *number).max().unwrap_or(0);
        Ok((highest, files.into_iter().filter(|(number, _)| *number == highest).map(|(_, name)| name).collect()))
    }

    /// The copies from `number` on. If that number and the next have been trimmed, it may be just those from the trim point on.
    pub(super) async fn files_from(&self, number: u64) -> Result<Files> {
        let past_a_gap = async {
            let point = trim_point(&self.bucket).await.ok().filter(|point| *point > number + 1)?;
            list_from(&self.bucket, FOLDER, point).await.ok().filter(|files| !files.is_empty())
        };
        tokio::select! {
            biased;
            files = list_from(&self.bucket, FOLDER, number) => files,
            files = async { if let Some(files) = past_a_gap.await { files } else { pending().await } } => Ok(files),
        }
    }

    /// The copies that a trim at entry `latest` would keep, and all that earlier trims have left.
    pub(super) async fn files_around(&self, latest: u64) -> Result<Files> {
        list_from(&self.bucket, FOLDER, trim_point(&self.bucket).await?.min(latest.saturating_sub(KEPT))).await
    }

    /// The copy in `bucket` of an entry with the commit of `epoch`, which the caller knows to be a recent one of the log.
    /// Its `time`, to the microsecond, tells it from another cluster's of the same number. Its stored bytes come with it.
    pub(crate) async fn copy_of(bucket: &Bucket, epoch: Epoch, time: SystemTime) -> Result<(Entry, Bytes)> {
        let micros = |time: SystemTime| time.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros();
        let mut files = untrimmed_files(bucket).await?;
        files.sort();
        for (_, name) in files.iter().rev() {
            // It may have been trimmed since it was listed.
            let Ok(bytes) = bucket.get_file(FOLDER, name).await else { continue };
            let entry = decode(&bytes)?;
            if entry
                .commit
                .as_ref()
                .is_some_and(|commit| commit.epoch == epoch && micros(commit.barrier_at) == micros(time))
            {
                return Ok((entry, bytes));
            }
        }
        Err(SqlState::MISSING.error(format!("the store has no record of epoch {epoch}; is it this cluster's?")))
    }

    /// Deletes the copies that are well behind entry `latest`, which the log has taken.
    pub async fn trim(&self, latest: u64) -> Result<()> {
        let is_old = |name: &str| number_of(name).is_some_and(|number| number + KEPT < latest);
        let (bucket, point) = (self.bucket.in_background(), latest.saturating_sub(KEPT));
        let last_point = trim_point(&bucket).await?;
        let from = if last_point == 0 { below_all_copies(&bucket, point).await? } else { last_point.min(point) };
        // In this order, so that a leader that has slept is always stopped by one or the other.
        for folder in [FOLDER, TAKEOVERS] {
            let names = list_from(&bucket, folder, from).await?.into_iter().map(|(_, name)| name);
            bucket.delete_files(folder, names.filter(|name| is_old(name)).collect()).await?;
        }
        if point != last_point && !bucket.is_folder() {
            bucket.put_file(TRIM_POINT.0, TRIM_POINT.1, point.to_string().into()).await?;
        }
        bucket.delete_half_written_in(&[FOLDER, TAKEOVERS], |name, _| is_old(name)).await
    }
}

/// The copies in `bucket`, for a caller that knows no recent number.
async fn untrimmed_files(bucket: &Bucket) -> Result<Files> {
    let point = trim_point(bucket).await?;
    let files = list_from(bucket, FOLDER, point).await?;
    if files.is_empty() && point > 1 { list_from(bucket, FOLDER, 0).await } else { Ok(files) }
}

/// A number to begin the first trim at. Earlier releases left no trim point, but they trimmed all below some number. So this looks
/// ever further back from a `recent` one, until it finds a gap. A folder is listed whole.
async fn below_all_copies(bucket: &Bucket, recent: u64) -> Result<u64> {
    let (mut from, mut step) = (if bucket.is_folder() { 0 } else { recent }, KEPT);
    while from > 1 && list_from(bucket, FOLDER, from).await?.iter().any(|(number, _)| *number == from) {
        (from, step) = (from.saturating_sub(step), step * 2);
    }
    Ok(from)
}

/// The trim point, or 0 if none can be made out.
async fn trim_point(bucket: &Bucket) -> Result<u64> {
    let text = if bucket.is_folder() { None } else { Box::pin(bucket.find_file(TRIM_POINT.0, TRIM_POINT.1)).await? };
    Ok(text.and_then(|text| str::from_utf8(&text).ok()?.parse().ok()).unwrap_or(0))
}

/// The files of `folder` from `number` on. Entries are numbered from 1.
async fn list_from(bucket: &Bucket, folder: &str, number: u64) -> Result<Files> {
    let start = format!("{:020}", number.max(1));
    // A listing's future is large, and a takeover holds several at once.
    let names = Box::pin(bucket.list_files_after(folder, Some(&start))).await?;
    Ok(names.into_iter().filter_map(|name| Some((number_of(&name)?, name))).collect())
}
