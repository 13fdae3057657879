//! `VERIFY`: a view's stored rows against its query's, at one committed epoch.
//!
//! The query runs as a one-off read, which shares no operator with the flows that keep the view. An error is a result
//! too: a view must fail just when its query does. Which of several errors either meets first is chance.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, StringArray, new_null_array};
use futures::{StreamExt, TryStreamExt, stream};
use seamline_core::cluster::{Cluster, Read, Snapshot};
use seamline_core::expr::Selection;
use seamline_core::{Error, RelationId, Result, ipc};

use crate::read::Field;
use crate::read::{Batches, Query};
use crate::rel::FailingRow;
use crate::scalar::Ids;

/// The most columns of a row that an error shows, and the most characters of each value.
const SHOWN_COLUMNS: usize = 12;
const SHOWN_CHARACTERS: usize = 80;

/// A comparison that is ready to run.
pub struct Verification {
    pub(crate) view: RelationId,
    /// The view's own.
    pub(crate) query: Query,
    /// Each row that the view and its query have a different number of.
    pub(crate) differences: Query,
    /// Gives ids that neither has.
    pub(crate) ids: Ids,
}

/// Tells an error that the rows cause from one that says only that they couldn't be read.
fn outcome<T>(result: Result<T>) -> Result<Result<T>> {
    match result {
        Err(error) if !error.state.as_str().starts_with('2') => Err(error),
        outcome => Ok(outcome),
    }
}

impl Verification {
    /// How many of a row the view has, how many its query gives, an error if that is what differs, and the row.
    pub fn fields(&self) -> &[Field] {
        self.differences.fields()
    }

    /// What differs, and a sentence that says whether anything does. Both quote errors as the `censor` leaves them.
    pub async fn run(
        self,
        cluster: Arc<dyn Cluster>,
        snapshot: Arc<dyn Snapshot>,
        censor: Box<dyn Fn(Error) -> Error + Send + Sync>,
    ) -> Result<(String, Batches)> {
        let (name, epoch) = (&snapshot.catalog().get(self.view).expect("it was bound here").name, snapshot.epoch());
        let verdict = |verb: &str| format!("materialized view \"{name}\" {verb} its query at epoch {epoch}");
        let types = Vec::from_iter(self.fields().iter().map(|field| field.ty.data_type()));
        let only_one_fails = |is_view: bool, error: Error| {
            let counts =
                [is_view, !is_view].map(|fails| Arc::new(Int64Array::from(vec![i64::from(fails)])) as ArrayRef);
            let error = Arc::new(StringArray::from(vec![format!("{}: {}", error.state.as_str(), error.message)]));
            let nulls = types[3..].iter().map(|ty| new_null_array(ty, 1));
            let row = ipc::batch_of(counts.into_iter().chain([error as ArrayRef]).chain(nulls).collect(), 1);
            (verdict("DIFFERS from"), stream::iter([Ok(row)]).boxed())
        };

        let nothing = Read { relation: self.view, selection: Selection::default(), columns: Vec::new() };
        if let Err(error) = outcome(snapshot.read(nothing).await)? {
            let is_own = error.withheld.as_ref().is_some_and(|it| it.relation == self.view);
            let mut error = censor(error);
            if is_own && error.withheld.is_none() {
                error = self.with_failing_row(error, cluster.clone(), snapshot.clone()).await;
            }
            let all = async { self.query.run(cluster, snapshot.clone()).await?.try_for_each(async |_| Ok(())).await };
            return Ok(match outcome(all.await)? {
                Ok(()) => only_one_fails(true, error),
                Err(_) => {
                    (format!("{}: both fail, with {}", verdict("matches"), error.message), stream::empty().boxed())
                }
            });
        }
        // All rows are counted before any is given, so the query fails before the first if at all.
        let first = async {
            let batches = self.differences.run(cluster, snapshot.clone()).await?;
            let mut batches = batches.try_filter(|batch| std::future::ready(batch.num_rows() > 0));
            Ok((batches.try_next().await?, batches))
        };
        Ok(match outcome(first.await)? {
            Ok((None, _)) => (verdict("matches"), stream::empty().boxed()),
            Ok((Some(first), rest)) => (verdict("DIFFERS from"), stream::iter([Ok(first)]).chain(rest).boxed()),
            Err(error) => only_one_fails(false, censor(snapshot.catalog().failure_of_view(self.view, error))),
        })
    }

    /// The view's `error`, with a row on which its query fails with the same SQLSTATE, if one is found. For example:
    /// `division by zero in materialized view "rates", where trips.id = 2, trips.price = 100, trips.miles = 0`.
    ///
    /// A view stores only how many rows fail with each message, so the row is looked for in what the view reads. The caller
    /// must have checked that its client may read that.
    pub async fn with_failing_row(
        &self,
        error: Error,
        cluster: Arc<dyn Cluster>,
        snapshot: Arc<dyn Snapshot>,
    ) -> Error {
        for operator in self.query.rel.fallible_operators() {
            let Some(FailingRow { rel, names, value }) = operator.failing_row(&mut self.ids.clone()) else { continue };
            let columns = rel.columns();
            let query = Query { rel, fields: Vec::new(), effects: Vec::new(), tells_epoch: false };
            let search = async { query.run(cluster.clone(), snapshot.clone()).await?.try_collect::<Vec<_>>().await };
            let Ok(batches) = search.await else { break };
            let Some(row) = batches.into_iter().find(|batch| batch.num_rows() > 0) else { continue };
            // Other rows may fail with other messages, so this one's own is given.
            let Some(own) = value.evaluate(row.columns(), 1).err().filter(|it| it.state == error.state) else {
                continue;
            };
            let show = |(at, name): (usize, &String)| {
                let text = columns[at].ty.to_text(row.column(at), 0).unwrap_or_else(|| "NULL".into());
                match text.char_indices().nth(SHOWN_CHARACTERS) {
                    Some((end, _)) => format!("{name} = {}...", &text[..end]),
                    None => format!("{name} = {text}"),
                }
            };
            let shown = Vec::from_iter(names.iter().enumerate().take(SHOWN_COLUMNS).map(show)).join(", ");
            let own = snapshot.catalog().failure_of_view(self.view, own).revealed();
            return own.state.error(format!("{}, where {shown}", own.message));
        }
        error
    }
}
