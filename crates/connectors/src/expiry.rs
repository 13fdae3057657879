//! Retention: deletes a table's rows once they are older than it keeps them.
//!
//! Each pass reads the keys of the expired rows at a commit, as any query would, and deletes them a bounded batch at a time.
//! A deletion tests each row's time again, so a row that has been renewed meanwhile stays; and it is bound to the retention,
//! so a pass ends at the commit that changes that. Views see its deletions as they see any others.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use futures::{StreamExt, TryStreamExt, stream};
use seamline_core::binding::{Binding, Premise};
use seamline_core::cluster::{Cluster, Read};
use seamline_core::write::{Action, Dml, Write};
use seamline_core::{RelationId, Result, SqlState};
use tokio::time::{Instant, sleep};

/// The most rows that one epoch deletes. Fewer are tried if they are too wide for a statement.
const MAX_ROWS_AT_ONCE: usize = 1 << 16;
/// The least pause between two passes.
const MIN_PAUSE: Duration = Duration::from_secs(1);
/// A pause lasts this many times as long as a pass spends reading, so reading takes a twentieth of the time.
const PAUSE_PER_READING: u32 = 20;

/// Makes pass after pass over a table, until it is dropped.
pub async fn run(cluster: Arc<dyn Cluster>, table: RelationId) {
    let (mut rows_at_once, mut pace) = (MAX_ROWS_AT_ONCE, Pace::default());
    loop {
        let mut reading = Duration::ZERO;
        match pass(&*cluster, table, rows_at_once, &mut reading).await {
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

async fn pass(cluster: &dyn Cluster, id: RelationId, rows_at_once: usize, reading: &mut Duration) -> Result<()> {
    let snapshot = cluster.snapshot().await?;
    let Some(table) = snapshot.catalog().get(id).filter(|table| table.expiry.is_some()).cloned() else { return Ok(()) };
    let selection = seamline_sql::expired_rows(&table, snapshot.retention_time())?;
    let binding = Binding::from_iter([Premise::Expiry(id, table.expiry.clone()), Premise::columns(id, &table)]);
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
