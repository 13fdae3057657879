//! Retention: deletes a table's rows once they are older than it keeps them.
//!
//! Each pass reads the keys of the expired rows at a commit, as any query would, and deletes them a bounded batch at a time.
//! A deletion tests each row's time again, so a row that has been renewed meanwhile stays; and it is bound to the retention,
//! so a pass ends at the commit that changes that. Views see its deletions as they see any others.
//!
//! A stream doesn't say which zone its local times are in. But its clocks had reached the newest time in the table when
//! that came. So that bounds how far west it can be, and the retention goes by that zone too. A stream that falls idle doesn't move west,
//! so the time for which that row has been the newest is taken off its age. Only time that was measured counts: the wall clocks may have been
//! slow when the row came.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::{cast, concat_batches};
use arrow::datatypes::{DataType, TimeUnit, TimestampSecondType};
use futures::{StreamExt, TryStreamExt, stream};
use seamline_core::binding::{Binding, Premise};
use seamline_core::catalog::{Expiry, Relation};
use seamline_core::cluster::{Cluster, Read, Snapshot};
use seamline_core::source_writer::{Batch, Offset};
use seamline_core::write::{Action, Dml, Write};
use seamline_core::{RelationId, Result, SqlState};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::job::{Job, all_offsets};
use crate::moment::Moment;

/// The most rows that one epoch deletes. Fewer are tried if they are too wide for a statement.
const MAX_ROWS_AT_ONCE: usize = 1 << 16;
/// The least pause between two passes.
const MIN_PAUSE: Duration = Duration::from_secs(1);
/// A pause lasts this many times as long as a pass spends reading, so reading takes a twentieth of the time.
const PAUSE_PER_READING: u32 = 20;

/// The zones west of UTC are behind it by so many half hours.
const WESTERN_HALF_HOURS: std::ops::RangeInclusive<u64> = 2..=24;
/// No zone is further ahead of UTC, so a later time tells nothing of anybody's clock.
const MAX_SECONDS_EAST: i64 = 14 * 3600;
/// How far a producer's clock may be ahead of the confirmed time.
const SKEW_SECONDS: i64 = 300;
/// How often an idle table's count is stored. What was counted since is lost when its job moves to another machine.
const STORE_IDLE_EVERY_SECONDS: u64 = 300;

/// A table's newest time, in seconds since 1970, as a pass has found it.
#[derive(Serialize, Deserialize)]
struct Sighting {
    newest: i64,
    at: Moment,
}

/// Makes pass after pass over a table, until it is dropped.
pub async fn run(job: Job, cluster: Arc<dyn Cluster>, table: RelationId) {
    let (mut rows_at_once, mut pace) = (MAX_ROWS_AT_ONCE, Pace::default());
    loop {
        let mut reading = Duration::ZERO;
        match pass(&job, &*cluster, table, rows_at_once, &mut reading).await {
            Err(error) if error.state == SqlState::LIMIT_EXCEEDED && rows_at_once > 1 => rows_at_once /= 4,
            Err(error) => tracing::debug!(table = table.0, "expired rows will be deleted later: {error}"),
            Ok(()) => {}
        }
        sleep(pace.pause_after(reading)).await;
    }
}

/// Decides the pauses between passes. One slow pass may only have waited for a peer or the store, so it takes two in a row to show
/// that the table is costly to read.
#[derive(Default)]
struct Pace {
    last_reading: Duration,
}

impl Pace {
    fn pause_after(&mut self, reading: Duration) -> Duration {
        let before = std::mem::replace(&mut self.last_reading, reading);
        MIN_PAUSE.max(reading.min(before) * PAUSE_PER_READING)
    }
}

async fn pass(
    job: &Job,
    cluster: &dyn Cluster,
    id: RelationId,
    rows_at_once: usize,
    reading: &mut Duration,
) -> Result<()> {
    let snapshot = cluster.snapshot().await?;
    let Some(table) = snapshot.catalog().get(id).filter(|table| table.expiry.is_some()).cloned() else { return Ok(()) };
    let began = Instant::now();
    let zone = zone_of_streams(job, &*snapshot, id, &table).await?;
    *reading += began.elapsed();
    let expiry = table.expiry.clone().map(|expiry| expiry.with_zones(&zone));
    let selection =
        seamline_sql::expired_rows(&Relation { expiry, ..Relation::clone(&table) }, snapshot.confirmed_time())?;
    let retention = table.expiry.iter().map(|expiry| Premise::Expiry(id, expiry.clone()));
    let binding = Binding::from_iter(retention).with(Premise::columns(id, &table));
    // A table without a primary key has a hidden one after its columns.
    let columns = if table.key().is_empty() { vec![table.columns.len()] } else { table.key().to_vec() };
    let streams = snapshot.read(Read { relation: id, selection: selection.clone(), columns }).await?;
    let mut batches = stream::iter(streams).flatten().fuse();
    loop {
        let (began, mut parts) = (Instant::now(), Vec::<RecordBatch>::new());
        while parts.iter().map(RecordBatch::num_rows).sum::<usize>() < rows_at_once
            && let Some(batch) = batches.try_next().await?
        {
            parts.push(batch);
        }
        *reading += began.elapsed();
        let Some(first) = parts.first() else { return Ok(()) };
        let keys = concat_batches(first.schema_ref(), &parts)?;
        for start in (0..keys.num_rows()).step_by(rows_at_once) {
            let keys = keys.slice(start, rows_at_once.min(keys.num_rows() - start));
            let action = Action::DeleteAmong { keys, selection: selection.clone() };
            cluster.write(Write::Dml(Dml::new(id, binding.clone(), action))).await?;
        }
    }
}

/// The most westerly zone that a table's streams may be in, if they bring local times of no named zone, and may be west of UTC.
async fn zone_of_streams(
    job: &Job,
    snapshot: &dyn Snapshot,
    id: RelationId,
    table: &Relation,
) -> Result<Option<String>> {
    let expiry = table.expiry.as_ref().expect("a table with a retention");
    if !expiry.zones.is_empty() || !table.columns[expiry.column].has_local_times() {
        return Ok(None);
    }
    let mut offsets = all_offsets(snapshot, id).await?;
    let stored = offsets.remove(Expiry::PRODUCER);
    if table.source.is_none() && offsets.is_empty() {
        return Ok(None);
    }
    // The later the time, the longer rows are kept.
    let now = snapshot.time().max(SystemTime::now());
    let now = now.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs() as i64 + SKEW_SECONDS;
    let newest = newest_time(snapshot, id, expiry.column, now + MAX_SECONDS_EAST).await?;
    let idle_seconds = idle_seconds(job, id, stored, newest).await?;
    let age_at_arrival = (now.saturating_sub(newest).max(0) as u64).saturating_sub(idle_seconds);
    let half_hours = (age_at_arrival / 1800).min(*WESTERN_HALF_HOURS.end());
    Ok(WESTERN_HALF_HOURS
        .contains(&half_hours)
        .then(|| format!("GMT+{:02}:{:02}", half_hours / 2, half_hours % 2 * 30)))
}

/// For how long a table has had this `newest` time, at least. The count so far is `stored` among its offsets, with a [`Sighting`].
async fn idle_seconds(job: &Job, table: RelationId, stored: Option<Offset>, newest: i64) -> Result<u64> {
    let now = Moment::now();
    let counted = stored.and_then(|stored| {
        let seen = serde_json::from_slice::<Sighting>(&stored.history_token).ok().filter(|it| it.newest == newest)?;
        Some((stored.last, now.at_least_since(seen.at).map(|elapsed| elapsed.as_secs())))
    });
    let (earlier, since) = counted.unwrap_or_default();
    let idle_seconds = earlier + since.unwrap_or(0);
    if since.is_none_or(|since| since >= STORE_IDLE_EVERY_SECONDS) {
        let history_token = serde_json::to_vec(&Sighting { newest, at: now }).expect("plain data");
        let offsets = vec![(table, Expiry::PRODUCER.into(), Offset { last: idle_seconds, history_token })];
        drop(job.admit(Batch { writes: Vec::new(), offsets }).await?);
    }
    Ok(idle_seconds)
}

/// The newest time in a column that isn't past a `limit`, in seconds since 1970; or the least of all times.
async fn newest_time(snapshot: &dyn Snapshot, table: RelationId, column: usize, limit: i64) -> Result<i64> {
    let streams = snapshot.read(Read { relation: table, selection: Default::default(), columns: vec![column] }).await?;
    let (mut batches, mut newest) = (stream::iter(streams).flatten(), i64::MIN);
    while let Some(batch) = batches.try_next().await? {
        let times = cast(batch.column(0), &DataType::Timestamp(TimeUnit::Second, None))?;
        let times = times.as_primitive::<TimestampSecondType>().iter().flatten();
        newest = times.filter(|time| *time <= limit).fold(newest, i64::max);
    }
    Ok(newest)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_slow_pass_does_not_lengthen_the_pause_but_two_in_a_row_do() {
        let mut pace = Pace::default();
        let pauses =
            [5, 1200, 5, 3000, 2000, 5].map(|millis| pace.pause_after(Duration::from_millis(millis)).as_secs());
        assert_eq!(pauses, [1, 1, 1, 1, 40, 1]);
    }
}
