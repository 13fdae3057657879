//! `COPY ... TO` a path: the session's worker runs the query, and writes one file of Parquet as its rows come.

use seamline_core::{Epoch, Result};

use super::rows::Rows;
use crate::files::{Encoder, External, NewFile};
use crate::guard::compute;

/// Returns the number of rows.
pub async fn export(mut rows: Rows, epoch: Epoch, external: &External, path: &str) -> Result<u64> {
    let (mut encoder, mut count) = (Encoder::new(&rows.fields, epoch)?, 0);
    let mut file = NewFile::create(external, path).await?;
    while let Some(batch) = rows.next(usize::MAX).await? {
        count += batch.num_rows() as u64;
        let part;
        (part, encoder) = compute(move || Ok((encoder.write(&batch)?, encoder))).await?;
        if let Some(part) = part {
            file.append(part).await?;
        }
    }
    file.append(compute(move || encoder.finish()).await?).await?;
    file.publish().await.map(|()| count)
}
