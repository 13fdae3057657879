//! What a client is told of an error that [quotes rows](seamline_core::withheld).

use std::sync::Arc;
use std::time::Duration;

use seamline_core::{Error, RelationId, Result};
use seamline_sql::verification_of;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::{RESULT_TYPE_CHANGED, Session};
use crate::guard::compute;

/// How long a failed read looks for the row to blame, unless it is cancelled or times out first. `VERIFY` looks for as long as it takes.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(2);
/// A search may scan a whole table, and a dashboard may retry its failed reads without pause. So a worker runs few at once.
static SEARCHES: Semaphore = Semaphore::const_new(2);

impl Session {
    /// An `error` as the client may see it: with the values and the row that are to blame, if it may read those.
    pub async fn censored(&mut self, error: Error) -> Error {
        // Drivers know that one by its text.
        let error =
            if self.withholds_values && error.message != RESULT_TYPE_CHANGED { error.without_values() } else { error };
        let Some(relation) = error.withheld.as_ref().map(|it| it.relation) else { return error };
        let error = self.censor().await(error);
        if error.withheld.is_some() {
            return error;
        }
        let searched = tokio::select! {
            biased;
            named = timeout(SEARCH_TIMEOUT, self.with_failing_row(relation, error.clone())) => named.ok(),
            _ = self.interrupt.raised() => None,
        };
        match searched {
            Some(named) => named.unwrap_or(error),
            None => {
                let advice = "Its row was not found at once; VERIFY MATERIALIZED VIEW looks until it finds it";
                error.state.error(format!("{}. {advice}", error.message))
            }
        }
    }

    /// A function that reveals what any error withholds, if the client may see that as of the latest commit.
    pub(super) async fn censor(&mut self) -> impl Fn(Error) -> Error + use<> {
        let latest = self.cluster.unconfirmed_snapshot().await.map(|it| it.catalog().clone());
        let (catalog, actor) = (latest.ok(), self.actor());
        move |error| {
            let rights = catalog.as_ref().and_then(|catalog| actor.rights(catalog).ok());
            let may_see =
                error.withheld.as_ref().zip(rights).is_some_and(|(it, rights)| rights.may_see_rows_behind(it.relation));
            if may_see { error.revealed() } else { error }
        }
    }

    /// The `error` of a relation, with a row on which that fails if it is a view.
    async fn with_failing_row(&self, relation: RelationId, error: Error) -> Result<Error> {
        let snapshot = match self.transaction.as_ref().and_then(|it| it.pin.as_ref()) {
            Some(pin) => pin.snapshot()?,
            None => self.cluster.snapshot().await?,
        };
        let (catalog, time) = (Arc::clone(snapshot.catalog()), snapshot.time());
        let is_view = catalog.get(relation).is_some_and(|it| it.view().is_some());
        // The view may have read other relations at this commit than at the latest.
        if !is_view || !self.actor().rights(&catalog)?.may_see_rows_behind(relation) {
            return Ok(error);
        }
        let _turn = SEARCHES.acquire().await;
        let verification = compute(move || verification_of(&catalog, time, relation)).await?;
        let cluster = self.cluster.clone();
        self.evaluate(async move { Ok(verification.with_failing_row(error, cluster, snapshot).await) }).await
    }
}
