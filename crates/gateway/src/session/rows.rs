//! A statement's result, handed over at the client's pace.

use arrow::array::RecordBatch;
use futures::StreamExt;
use futures::stream::BoxStream;
use seamline_core::memory::{Account, Reservation};
use seamline_core::{Error, Result, batches};
use seamline_sql::Field;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::interrupt::{Interrupt, until};
use super::pin::too_old;
use super::settings::MAX_PIN;
use super::transaction::after_commit;
use crate::guard::joined;

/// What a query that is not being fetched from may hold: a few small batches, in its tasks and channels.
const IDLE_QUERY_BYTES: usize = 1 << 20;

/// Rows on their way to a client. Dropping them stops the query.
pub struct Rows {
    pub fields: Vec<Field>,
    /// Whether they are a subscription's. Those are sent as they come, which also shows if the client has gone.
    pub is_live: bool,
    /// How many there are in all, if they are a write's.
    pub written: Option<usize>,
    /// Whether they are those of a write that has been committed.
    is_committed: bool,
    /// What is left of the batch being handed over.
    rest: Option<RecordBatch>,
    /// The memory for printing that batch.
    current: Reservation,
    batches: Option<mpsc::Receiver<(RecordBatch, Reservation)>>,
    query: Option<AbortOnDropHandle<Result<()>>>,
    /// The memory that is set aside for it between requests.
    kept: Option<Reservation>,
}

impl Rows {
    /// Runs `query` in a task of its own. A query pins a commit, so the task gives it up when its transaction
    /// `expires`, or when the client has long stopped fetching; and it gives way even while nobody fetches.
    pub fn new(
        fields: Vec<Field>,
        mut query: BoxStream<'static, Result<RecordBatch>>,
        expires: Option<Instant>,
    ) -> Self {
        let (sender, batches) = mpsc::channel(1);
        let run = async move {
            while let Some(batch) = query.next().await.transpose()? {
                let reservation = reserve(&batch)?;
                if timeout(MAX_PIN, sender.send((batch, reservation))).await.map_err(|_| too_old())?.is_err() {
                    break;
                }
            }
            Ok(())
        };
        let account = Account::current();
        let query = tokio::spawn(async move {
            tokio::select! {
                result = account.clone().run(run) => result,
                error = account.overdrawn() => Err(error),
                () = until(expires) => Err(too_old()),
            }
        });
        let (query, current) = (Some(AbortOnDropHandle::new(query)), Reservation::default());
        Self {
            fields,
            is_live: false,
            written: None,
            is_committed: false,
            rest: None,
            current,
            batches: Some(batches),
            query,
            kept: None,
        }
    }

    /// Rows that are all there already.
    pub fn whole(fields: Vec<Field>, batch: RecordBatch) -> Result<Self> {
        let (current, rest) = (reserve(&batch)?, Some(batch).filter(|batch| batch.num_rows() > 0));
        let (is_live, written, is_committed, batches, query, kept) = Default::default();
        Ok(Self { fields, is_live, written, is_committed, rest, current, batches, query, kept })
    }

    /// The rows that a write is to return. All that they need is reserved now, before anything is written.
    pub fn of_write(fields: Vec<Field>, batch: RecordBatch, is_committed: bool) -> Result<Self> {
        Ok(Self { written: Some(batch.num_rows()), is_committed, ..Self::whole(fields, batch)? })
    }

    /// What may stop them on their way, given what may stop their statement. After a commit it is too late for that.
    pub fn interrupt(&self, interrupt: &Interrupt) -> Interrupt {
        if self.is_committed { Interrupt::default() } else { interrupt.clone() }
    }

    /// What their client is told of an error that keeps them from it.
    pub fn failure(&self, error: Error) -> Error {
        if self.is_committed { after_commit(error) } else { error }
    }

    /// Reserves memory for rows that outlast their request, as a session may have any number of those.
    pub fn open_ended(mut self) -> Result<Self> {
        self.kept = Some(Reservation::kept(IDLE_QUERY_BYTES).map_err(|error| self.failure(error))?);
        Ok(self)
    }

    pub fn live(self, is_live: bool) -> Self {
        Self { is_live, ..self }
    }

    /// All that are left, if they are here already, and within so many `rows` and `bytes`.
    pub fn take_all_within(&mut self, rows: usize, bytes: usize) -> Option<RecordBatch> {
        let is_within = |rest: &mut RecordBatch| rest.num_rows() <= rows && batches::bytes_of(rest) <= bytes;
        let all = self.batches.is_none().then(|| self.rest.take_if(is_within))??;
        self.current = Reservation::default();
        Some(all)
    }

    /// The next rows, at most `limit`; none once all have been given. It is safe to cancel.
    pub async fn next(&mut self, limit: usize) -> Result<Option<RecordBatch>> {
        let batch = match self.rest.take() {
            Some(rest) => Some(rest),
            None => {
                self.current = Reservation::default();
                let Some(batches) = &mut self.batches else { return Ok(None) };
                batches.recv().await.map(|(batch, reservation)| {
                    self.current = reservation;
                    batch
                })
            }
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

fn reserve(batch: &RecordBatch) -> Result<Reservation> {
    Reservation::new(batches::bytes_of(batch))
}
