//! A statement's result, handed over at the client's pace.

use arrow::array::RecordBatch;
use futures::StreamExt;
use futures::stream::BoxStream;
use seamline_core::Result;
use seamline_sql::Field;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::interrupt::until;
use super::transaction::{MAX_PIN, too_old};
use crate::guard::joined;

/// Rows on their way to a client. Dropping them stops the query.
pub struct Rows {
    pub fields: Vec<Field>,
    /// Whether they are a subscription's. Those are sent as they come, which also shows if the client has gone.
    pub is_live: bool,
    /// What is left of the batch being handed over.
    rest: Option<RecordBatch>,
    batches: mpsc::Receiver<RecordBatch>,
    query: Option<AbortOnDropHandle<Result<()>>>,
}

impl Rows {
    /// Runs `query` in a task of its own. A query pins a commit, so the task gives it up when its transaction
    /// `expires`, or when the client has long stopped fetching.
    pub fn new(
        fields: Vec<Field>,
        mut query: BoxStream<'static, Result<RecordBatch>>,
        expires: Option<Instant>,
    ) -> Self {
        let (sender, batches) = mpsc::channel(1);
        let run = async move {
            while let Some(batch) = query.next().await {
                if timeout(MAX_PIN, sender.send(batch?)).await.map_err(|_| too_old())?.is_err() {
                    break;
                }
            }
            Ok(())
        };
        let query = tokio::spawn(async move {
            tokio::select! {
                result = run => result,
                () = until(expires) => Err(too_old()),
            }
        });
        Self { fields, is_live: false, rest: None, batches, query: Some(AbortOnDropHandle::new(query)) }
    }

    pub fn live(self, is_live: bool) -> Self {
        Self { is_live, ..self }
    }

    /// The next rows, at most `limit`; none once all have been given. It is safe to cancel.
    pub async fn next(&mut self, limit: usize) -> Result<Option<RecordBatch>> {
        let batch = match self.rest.take() {
            Some(rest) => Some(rest),
            None => self.batches.recv().await,
        };
        let Some(batch) = batch else {
            if let Some(query) = &mut self.query {
                let outcome = query.await;
                self.query = None;
                joined(outcome)?;
            }
            return Ok(None);
        };
        let taken = batch.num_rows().min(limit);
        self.rest = (taken < batch.num_rows()).then(|| batch.slice(taken, batch.num_rows() - taken));
        Ok(Some(batch.slice(0, taken)))
    }
}
