//! `COPY ... TO` a path: the session's worker runs the query, and writes one file of Parquet as its rows come.

use seamline_core::{Epoch, Result, SqlState};

use super::Interrupt;
use super::rows::Rows;
use crate::files::{Encoder, External, NewFile};
use crate::guard::compute;

/// Returns the number of rows. They are those of an `epoch`, unless some are uncommitted.
pub async fn export(
    rows: Rows,
    epoch: Option<Epoch>,
    external: &External,
    path: &str,
    interrupt: &Interrupt,
) -> Result<u64> {
    let (file, count) = interrupt.guard(write(rows, epoch, external, path)).await?;
    tokio::select! {
        biased;
        published = file.publish() => published.map(|()| count),
        cause = interrupt.raised() => {
            Err(SqlState::OUTCOME_UNKNOWN.error(format!("{}; but the file may still appear", cause.message)))
        }
    }
}

async fn write(mut rows: Rows, epoch: Option<Epoch>, external: &External, path: &str) -> Result<(NewFile, u64)> {
    let (mut encoder, mut count) = (Encoder::new(&rows.fields, epoch)?, 0);
    let mut file = NewFile::create(external, path).await?;
    while let Some(batch) = rows.next(usize::MAX).await? {
        count += batch.num_rows() as u64;
        let parts;
        (parts, encoder) = compute(move || Ok((encoder.write(&batch)?, encoder))).await?;
        for part in parts {
            file.append(part).await?;
        }
    }
    for part in compute(move || encoder.finish()).await? {
        file.append(part).await?;
    }
    Ok((file, count))
}
