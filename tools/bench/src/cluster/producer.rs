//! A Flight producer that behaves as every producer should: it sends without waiting for acknowledgements, and after an
//! error connects to another worker and resends from the last one.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use anyhow::{Context, Result};
use arrow::array::RecordBatch;
use arrow_flight::utils::batches_to_flight_data;
use arrow_flight::{FlightData, FlightDescriptor};
use futures::FutureExt;
use futures::stream::{self, BoxStream, StreamExt};
use seamline_client::Target;
use serde::{Deserialize, Serialize};
use tonic::{Code, Status};

use super::{Cluster, OUTAGE, RETRY};
use crate::workload::Table;

/// How far a producer has come, in offsets.
#[derive(Default)]
pub(crate) struct Progress {
    /// Taken by the connection, which holds little more than its window.
    pub(crate) sent: AtomicU64,
    pub(crate) acknowledged: AtomicU64,
}

pub(crate) struct Producer {
    pub(crate) table: Table,
    pub(crate) name: String,
    /// The last offset, or `u64::MAX` for a stream without end.
    pub(crate) last: u64,
    pub(crate) progress: Arc<Progress>,
}

#[derive(Serialize, Deserialize)]
struct Metadata {
    offset: u64,
}

impl Producer {
    /// Returns once the last offset is acknowledged. `after(n)` gives the batches that follow offset n.
    pub(crate) async fn run(
        &self,
        cluster: &Cluster,
        mut worker: usize,
        after: impl Fn(u64) -> BoxStream<'static, RecordBatch>,
    ) -> Result<()> {
        let mut moved_at = Instant::now();
        loop {
            let acknowledged = self.progress.acknowledged.load(Relaxed);
            let target = &cluster.workers[worker % cluster.workers.len()];
            let streaming = self.stream(target, acknowledged, after(acknowledged)).map(Ok);
            let ended = cluster.unless_silent(worker, streaming).await;
            let Err(status) = ended.unwrap_or_else(|silent| Err(Status::unavailable(silent.to_string()))) else {
                return Ok(());
            };
            if self.progress.acknowledged.load(Relaxed) > acknowledged {
                moved_at = Instant::now();
            }
            let refused = matches!(
                status.code(),
                Code::InvalidArgument | Code::Aborted | Code::NotFound | Code::Unauthenticated | Code::PermissionDenied
            );
            if refused || moved_at.elapsed() > OUTAGE {
                return Err(status).with_context(|| format!("streaming into {}", self.table.name()));
            }
            tokio::time::sleep(RETRY).await;
            worker += 1;
        }
    }

    async fn stream(
        &self,
        target: &Target,
        after: u64,
        batches: BoxStream<'static, RecordBatch>,
    ) -> Result<(), Status> {
        let descriptor = FlightDescriptor::new_path(vec![self.table.name().to_owned(), self.name.clone()]);
        let (mut descriptor, progress) = (Some(descriptor), self.progress.clone());
        let messages = batches.zip(stream::iter(after + 1..)).flat_map(move |(batch, offset)| {
            let encoded = batches_to_flight_data(batch.schema_ref(), [&batch]).expect("writing to memory");
            let [schema, rows]: [FlightData; 2] = encoded.try_into().expect("no dictionaries");
            let rows = rows.with_app_metadata(serde_json::to_vec(&Metadata { offset }).expect("writing to memory"));
            progress.sent.store(offset, Relaxed);
            stream::iter(
                descriptor.take().map(|descriptor| schema.with_descriptor(descriptor)).into_iter().chain([rows]),
            )
        });

        let mut client = target.flight().await.map_err(|error| Status::unavailable(error.to_string()))?;
        // Boxed, or the compiler can't tell that it is `Send`.
        let mut answers = client.do_put(messages).boxed().await?.into_inner();
        while self.progress.acknowledged.load(Relaxed) < self.last {
            let answer = answers.message().await?.ok_or_else(|| Status::unavailable("the stream ended early"))?;
            let Metadata { offset } = serde_json::from_slice(&answer.app_metadata)
                .map_err(|error| Status::invalid_argument(format!("a malformed acknowledgement: {error}")))?;
            self.progress.acknowledged.fetch_max(offset, Relaxed);
        }
        Ok(())
    }
}
