//! Sinks to PostgreSQL: keep a table there equal to a table or a view here.
//!
//! > The receiver has exactly the relation's rows at the position that it records for the sink, or the sink is `down`.
//!
//! Both change in one transaction of the receiver's, which first locks the record. So a worker that was replaced, and wakes,
//! can only make the same step as its successor would. The cluster keeps no position and waits for no sink.
//!
//! Changes are sent only where they lead from what the receiver has. A table has one sink ([`claim`]), and the record has a
//! checksum of its rows, which the [`receiver`] is held to. In any doubt all rows are sent again: if the position is from
//! another history, if the changes since are no longer retained, or if the table doesn't match the checksum.

mod claim;
mod conversion;
mod key;
mod layout;
mod receiver;
mod statements;

use std::sync::Arc;

use seamline_core::catalog::Relation;
use seamline_core::cluster::{Cluster, Snapshot};
use seamline_core::source::{Secret, Sink};
use seamline_core::{RelationId, Result};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

pub use self::claim::define;
use self::receiver::{Receiver, Record};
use super::TIMEOUT;
use super::connection::{Connection, Purpose, for_client, within};
use super::settings::Database;
use crate::job::{Job, RETRY_AFTER, contained};
use crate::sink::{Destination, RETENTION, changes_since, check_own, input, session};
use crate::vault::Vault;

#[derive(Serialize, Deserialize)]
struct Settings {
    database: Database,
    /// The receiving table's name, with its schema, and quoted as need be.
    table: String,
    /// The same, of the receiver's table of positions.
    positions: String,
    /// Names the sink in the receiver's record of positions.
    id: String,
    /// The `application_name` of the sink's connections.
    session: String,
}

pub async fn run(job: Job, cluster: Arc<dyn Cluster>, id: RelationId) {
    let (job, mut refusal, mut skips_changes) = (&job, None, false);
    let report = &|trouble: &_| job.report(id, Some(trouble));
    loop {
        let refusal = &mut refusal;
        let connect = move |sink: Arc<Relation>, snapshot: Arc<dyn Snapshot>| {
            let catalog = snapshot.catalog().clone();
            async move {
                let settings = job.vault.open(&sink.sink.as_ref().expect("a sink").settings)?;
                let receiver = Receiver::connect(settings, &sink, catalog, report, refusal).await?;
                Ok(Transactions { receiver, record: None, skips_changes })
            }
        };
        if let Err(error) = contained(session(job, &*cluster, id, RETENTION, connect)).await {
            report(&error);
            // The changes can be damaged while the rows are sound, as after a truncation, so the two are tried in turn.
            skips_changes = error.is_damage() && !skips_changes;
        }
        sleep(RETRY_AFTER).await;
    }
}

/// Gives a sink another password. It logs in first, so that a wrong one is refused.
pub async fn set_password(sink: &mut Sink, Secret(password): Secret, vault: &Vault) -> Result<()> {
    check_own(sink, vault).await?;
    let mut settings: Settings = vault.open(&sink.settings)?;
    settings.database.password = password;
    within(TIMEOUT, Connection::open(&settings.database, Purpose::Sql)).await.map_err(for_client)?;
    vault.seal(&settings, settings.database.has_password()).map(|sealed| sink.settings = sealed)
}

/// Has the receiver take each commit in one transaction.
struct Transactions<'a> {
    receiver: Receiver<'a>,
    /// What the present one has locked.
    record: Option<Record>,
    /// Whether the next one is to have all rows, whatever its record says.
    skips_changes: bool,
}

impl Destination for Transactions<'_> {
    async fn begin(&mut self) -> Result<()> {
        let skips_changes = std::mem::take(&mut self.skips_changes);
        self.record = self.receiver.begin().await?.filter(|_| !skips_changes);
        Ok(())
    }

    async fn advance(&mut self, snapshot: &Arc<dyn Snapshot>, sink: &Arc<Relation>) -> Result<bool> {
        let (relation, columns) = input(sink);
        let (from, change_feed) =
            match changes_since(&**snapshot, relation, self.record.map(|it| it.position)).await.transpose() {
                Some(changes) => (self.record, changes),
                None => (None, snapshot.change_feed(relation, None).await),
            };
        let position = snapshot.lineage().position().expect("a commit");
        match change_feed {
            Ok(change_feed) => self.receiver.apply(from, change_feed, &columns, position).await,
            Err(error) => self.receiver.roll_back(&error).await.map(|()| false),
        }
    }
}
