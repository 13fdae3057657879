//! Sinks to Iceberg tables, through a REST catalog.
//!
//! > Each of a sink's snapshots has exactly the relation's rows at the position in its summary.
//!
//! A [`round`] first loads the table, and only then takes the cluster's latest commit. The catalog accepts its snapshot only if the
//! loaded one is still current. So a worker that was replaced, and wakes, either fails or makes a step that its successor could have
//! made, and a request that is repeated does nothing. All that a sink needs is in the table; what it keeps besides only saves work.
//!
//! On top of any snapshot but its own, a sink writes all rows. It writes only to a table that it [owns](ownership).

mod define;
mod ownership;
mod round;
mod settings;
mod upkeep;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use seamline_core::cancel::Cancel;
use seamline_core::catalog::Relation;
use seamline_core::cluster::{Cluster, Snapshot};
use seamline_core::source_writer::{Batch, Offset};
use seamline_core::{Position, RelationId, Result, SqlState};
use seamline_lakehouse::Warehouse;
use seamline_lakehouse::iceberg::Catalog;
use seamline_lakehouse::iceberg::write::{Commit, KeyCache, Table};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

pub use self::define::define;
use self::ownership::{Owner, SINK_ID};
use self::round::{POSITION, Round, baseline, needs_all_rows};
pub use self::settings::CONNECTOR;
use self::settings::Settings;
use crate::job::{Job, RETRY_AFTER, contained, offsets, panicked};
use crate::options::TAKE_OVER;
use crate::sink::{Destination, RETENTION, session};

/// The producer whose offset has an idle sink's [`Kept::unchanged`].
const UNCHANGED: &str = "unchanged";
/// How often that is stored.
const STORE_UNCHANGED_EVERY: Duration = Duration::from_secs(30);

/// How many of a worker's sinks work on files at once. Each holds about four files' bytes, so together they take an eighth of `--memory`.
static TURNS: Semaphore = Semaphore::const_new(4);

/// What a sink keeps from one session to the next.
#[derive(Default)]
struct Kept {
    keys: Arc<Mutex<KeyCache>>,
    /// One that the catalog hasn't confirmed. It is sent again, so that a catalog which refuses commits gets no pile of files.
    unconfirmed: Option<Arc<Commit>>,
    /// The [last request](Table::last_request) that is known to have undone nothing that others did while it was on its way.
    reviewed: Option<String>,
    /// A snapshot's id, and a later position than its own at which the relation had the same rows. Without it, a sink whose relation
    /// has rested for longer than changes are retained would write all rows.
    unchanged: Option<(i64, Position)>,
    /// The table's [`Table::expired_count`] at the last sweep, unless an error may have left garbage since.
    swept: Option<i64>,
    /// When the last round began.
    began: Option<Instant>,
}

pub async fn run(job: Job, cluster: Arc<dyn Cluster>, id: RelationId, external: Arc<dyn Warehouse>) {
    let (job, mut kept) = (&job, Kept::default());
    loop {
        let (shared, external) = (&mut kept, external.clone());
        let work = async {
            let Some(sink) = job.source_writer.snapshot().await?.catalog().get(id).cloned() else { return Ok(()) };
            let settings: Settings = job.vault.open(&sink.sink.as_ref().expect("a sink").settings)?;
            let retention = RETENTION + settings.commit_interval;
            let connect = move |sink, snapshot| Connection::open(job, id, sink, snapshot, settings, external, shared);
            session(job, &*cluster, id, retention, connect).await
        };
        if let Err(error) = contained(work).await {
            job.report(id, Some(&error));
        }
        kept.swept = None;
        // A round that fails late may have written many files.
        sleep(kept.began.take().map_or(RETRY_AFTER, |began| began.elapsed().max(RETRY_AFTER))).await;
    }
}

struct Connection<'a> {
    job: &'a Job,
    id: RelationId,
    settings: Arc<Settings>,
    owner: Owner,
    external: Arc<dyn Warehouse>,
    catalog: Catalog,
    kept: &'a mut Kept,
    /// As it was when this round began.
    table: Option<Arc<Table>>,
    next_store: Instant,
}

impl<'a> Connection<'a> {
    async fn open(
        job: &'a Job,
        id: RelationId,
        sink: Arc<Relation>,
        snapshot: Arc<dyn Snapshot>,
        settings: Settings,
        external: Arc<dyn Warehouse>,
        kept: &'a mut Kept,
    ) -> Result<Self> {
        if kept.unchanged.is_none() {
            let stored = offsets(&*snapshot, id).await?.remove(UNCHANGED);
            kept.unchanged = stored.and_then(|it| serde_json::from_slice(&it.history_token).ok());
        }
        drop(snapshot);
        let (owner, catalog) = (Owner::new(&settings.id, &sink), settings.endpoint.connect(&*external).await?);
        let (settings, next_store) = (Arc::new(settings), Instant::now());
        Ok(Self { job, id, settings, owner, external, catalog, kept, table: None, next_store })
    }

    /// The table as it is now, once that is this sink's, and the last request has been [reviewed](Self::review).
    async fn load(&mut self) -> Result<Arc<Table>> {
        let table = Arc::new(self.claim().await?);
        if self.review(&table).await? { self.claim().await.map(Arc::new) } else { Ok(table) }
    }

    /// The table as it is now, once that is this sink's.
    async fn claim(&mut self) -> Result<Table> {
        let Settings { endpoint, table: name, table_uuid, id, predecessor, .. } = &*self.settings;
        let table = match Table::load(&self.catalog, name).await {
            // The token may have expired.
            Err(error) if error.state == SqlState::UNAUTHENTICATED => {
                self.catalog = endpoint.connect(&*self.external).await?;
                Table::load(&self.catalog, name).await?
            }
            loaded => loaded?,
        };
        if table.table_uuid != *table_uuid {
            return Err(SqlState::NOT_READY
                .error(format!("another table has got the name \"{name}\"; drop this sink, and create it again")));
        }
        table.check(&*self.external)?;
        let found = Owner::of(&table);
        if found.as_ref().is_some_and(|found| found.id == *id) {
            return Ok(table);
        }
        let catalog = self.job.source_writer.snapshot().await?.catalog().clone();
        let may_claim = found.as_ref().map(|it| &it.id) == predecessor.as_ref()
            || found.is_some_and(|found| self.owner.succeeds(&found, &catalog, &self.job.vault));
        if !may_claim || catalog.get(self.id).is_none() {
            return Err(SqlState::NOT_READY.error(format!(
                "{}; drop this sink, and create it on another table, or with {TAKE_OVER} = 'true' to replace that one's rows",
                self.owner.describe(&table)
            )));
        }
        table.set_properties(&self.catalog, self.owner.properties()).await
    }

    /// The latest position at which the relation is known to have had the rows of the table's [`baseline`].
    fn position_of(&self, table: &Table) -> Option<Position> {
        let current = baseline(table).filter(|it| it.summary.get(SINK_ID) == Some(&self.settings.id))?;
        let later = self.kept.unchanged.filter(|(snapshot, _)| *snapshot == current.snapshot_id);
        later.map(|(_, position)| position).or_else(|| current.summary.get(POSITION)?.parse().ok())
    }

    /// Sends the unconfirmed commit, given the table as it is now, and tidies up after it.
    async fn commit(&mut self, table: Arc<Table>) -> Result<()> {
        let Some(commit) = self.kept.unconfirmed.clone().filter(|commit| commit.fits(&table)) else {
            let message = format!("another writer has changed the table \"{}\" during a commit", table.name);
            return Err(SqlState::CONFLICT.error(message));
        };
        let answer = table.update(&self.catalog, &commit.request(&table)).await?;
        self.kept.unconfirmed = None;
        self.tidy_up(&answer).await
    }

    /// Whether the unconfirmed commit can be sent again.
    async fn can_resend(&self, table: &Table) -> Result<bool> {
        let Some(commit) = self.kept.unconfirmed.clone().filter(|commit| commit.fits(table)) else { return Ok(false) };
        let external = self.external.clone();
        match blocking(move |_| commit.check_files(&*external)).await {
            Err(error) if needs_all_rows(&error) => Ok(false),
            checked => checked.map(|()| true),
        }
    }

    async fn note_unchanged(&mut self, snapshot_id: i64, position: Position) -> Result<()> {
        self.kept.unchanged = Some((snapshot_id, position));
        if Instant::now() >= self.next_store {
            let history_token = serde_json::to_vec(&self.kept.unchanged).expect("plain data");
            let offsets = vec![(self.id, UNCHANGED.into(), Offset { last: position.epoch.0, history_token })];
            drop(self.job.admit(Batch { writes: Vec::new(), offsets }).await?);
            self.next_store = Instant::now() + STORE_UNCHANGED_EVERY;
        }
        Ok(())
    }
}

impl Destination for Connection<'_> {
    async fn begin(&mut self) -> Result<()> {
        if let Some(began) = self.kept.began {
            sleep_until(began + self.settings.commit_interval).await;
        }
        self.kept.began = Some(Instant::now());
        let mut table = self.load().await?;
        if self.can_resend(&table).await? {
            self.commit(table).await?;
            table = self.load().await?;
        }
        (self.kept.unconfirmed, self.table) = (None, Some(table));
        Ok(())
    }

    async fn advance(&mut self, snapshot: &Arc<dyn Snapshot>, sink: &Arc<Relation>) -> Result<bool> {
        let table = self.table.take().expect("a round has begun");
        let (since, current) = (self.position_of(&table), table.current().map(|it| it.snapshot_id));
        let position = snapshot.lineage().position().expect("a commit");
        let (settings, external, keys) = (self.settings.clone(), self.external.clone(), self.kept.keys.clone());
        let (snapshot, sink) = (snapshot.clone(), sink.clone());
        let round = move |stopped| {
            Round::new(&settings, &table, &*snapshot, &sink, stopped)?.run(since, &external, &mut keys.lock())
        };
        self.kept.unconfirmed = blocking(round).await?.map(Arc::new);
        if self.kept.unconfirmed.is_some() {
            // The round may have been long.
            let table = self.load().await?;
            self.commit(table).await?;
        } else if let Some(current) = current {
            self.note_unchanged(current, position).await?;
        }
        Ok(true)
    }
}

/// Does work on files in its turn, on another thread. Dropping the future stops it.
async fn blocking<T: Send + 'static>(work: impl FnOnce(CancellationToken) -> Result<T> + Send + 'static) -> Result<T> {
    let (turn, stopped, (cancel, _cancelling)) = (TURNS.acquire().await, CancellationToken::new(), Cancel::on_drop());
    let _stopping = stopped.clone().drop_guard();
    let working = tokio::task::spawn_blocking(move || {
        let _turn = turn;
        cancel.call(|| work(stopped))?
    });
    working.await.map_err(|_| panicked())?
}
