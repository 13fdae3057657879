//! Sinks: keep a table in a PostgreSQL database equal to a table or a view here.
//!
//! > The receiver has exactly the relation's rows at the epoch that it records for the sink.
//!
//! Both change in one transaction of the receiver's, which first locks the record. So a worker that was replaced, and wakes,
//! can only make the same step as its successor would. The cluster keeps no position and waits for no sink: one that has been
//! away for longer than changes are retained sends all rows again.

mod statements;

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use postgres_protocol::escape::{escape_identifier, escape_literal};
use seamline_core::catalog::Relation;
use seamline_core::cluster::{Cluster, Command, Snapshot};
use seamline_core::source::Sink;
use seamline_core::subscription::{News, Retention};
use seamline_core::{Changes, Epoch, RelationId, Result, SqlState};
use seamline_sql::Type;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use self::statements::{POSITIONS, Statements};
use super::connection::{Connection, Purpose, within};
use super::settings::Database;
use super::{CONNECTOR, PATIENCE};
use crate::job::{Job, RETRY_AFTER, contained};
use crate::options::{Options, invalid};
use crate::vault::Vault;

/// For how long a receiver can be away, and still be sent only what it has missed.
const RETENTION: Duration = Duration::from_secs(600);
/// How long the receiver may take to apply one transaction, which may have all rows.
const APPLY_TIMEOUT: Duration = Duration::from_secs(3600);
/// How long to wait for news of a commit before asking the log, as a worker that is cut off hears none.
const QUIET: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
struct Settings {
    database: Database,
    /// The receiving table's name, with its schema, and quoted as need be.
    table: String,
    /// The same, of the receiver's table of positions.
    positions: String,
    /// Names the sink in the receiver's record of positions.
    id: String,
}

/// Gives a sink its destination. It creates the receiving table, unless that exists and is empty.
pub async fn define(sink: &mut Relation, mut options: Options, vault: &Vault) -> Result<()> {
    let (database, name, key) = (Database::new(&mut options)?, options.required("table")?, options.text("primary_key"));
    options.no_more()?;
    let key = Vec::from_iter(key.iter().flat_map(|key| key.split(',')).map(str::trim));
    if let Some(unknown) = key.iter().find(|column| sink.position(column).is_none()) {
        return Err(invalid(format!("the primary_key names \"{unknown}\", which is no column")));
    }
    let id = format!("{}_{:016x}", sink.name, rand::random::<u64>());
    let prepare = async {
        let mut connection = Connection::open(&database, Purpose::Sql).await?;
        let table = qualified(&mut connection, &name).await?;
        let positions = qualified(&mut connection, POSITIONS).await?;
        let columns = Vec::from_iter(sink.columns.iter().map(|column| escape_identifier(&column.name))).join(", ");
        let creations = [statements::create_table(&table, sink, &key), statements::create_positions(&positions)];
        connection.query(&format!("BEGIN; {}", creations.join("; "))).await?;
        check_trusted(&mut connection, &positions, &table).await?;
        if !connection.query(&format!("SELECT {columns} FROM {table} LIMIT 1")).await?.is_empty() {
            return Err(invalid(format!("table {table} is not empty, and a sink would replace its rows")));
        }
        connection.query(&format!("INSERT INTO {positions} VALUES ({}); COMMIT", escape_literal(&id))).await?;
        Ok((table, positions))
    };
    // The receiver's own SQLSTATE would seem to the client to be about its session here.
    let (table, positions) = within(PATIENCE, prepare).await.map_err(|error| invalid(error.message))?;
    let (settings, owner) = (vault.seal(&Settings { database, table, positions, id }), vault.owner().await?);
    sink.sink = Some(Box::new(Sink { connector: CONNECTOR.into(), options: options.into_shown(), settings, owner }));
    Ok(())
}

/// The full name that a table would get if the user created it under this one.
async fn qualified(connection: &mut Connection, name: &str) -> Result<String> {
    let mut parts = connection.column(&format!("SELECT unnest(parse_ident({}))", escape_literal(name))).await?;
    if parts.len() == 1 {
        let schema = connection.query_on_users_path("SELECT pg_catalog.current_schema()").await?.concat().concat();
        if schema.is_empty() {
            return Err(invalid(format!("the user's search_path has no schema to create {name} in")));
        }
        parts.insert(0, schema);
    }
    let quoted = Vec::from_iter(parts.iter().map(|part| format!("quote_ident({})", escape_literal(part))));
    Ok(connection.column(&format!("SELECT concat_ws('.', {})", quoted.join(", "))).await?.concat())
}

/// Fails if a stranger has made the table of positions, whose triggers would run as the sink's user.
async fn check_trusted(connection: &mut Connection, positions: &str, table: &str) -> Result<()> {
    match connection.column(&statements::untrusted_owner(positions, table)).await?.pop() {
        None => Ok(()),
        Some(owner) => Err(invalid(format!(
            "{positions} belongs to {owner}, who could have code run as the sink's user; make that user its owner"
        ))),
    }
}

pub async fn run(job: Job, cluster: Arc<dyn Cluster>, sink: RelationId) {
    loop {
        if let Err(error) = contained(session(&job, &*cluster, sink)).await {
            job.report(sink, Some(&error));
        }
        sleep(RETRY_AFTER).await;
    }
}

/// Sends commit after commit over one connection.
async fn session(job: &Job, cluster: &dyn Cluster, id: RelationId) -> Result<()> {
    let Some(sink) = job.inlet.snapshot().await?.catalog().get(id).cloned() else { return Ok(()) };
    let Sink { settings, owner, .. } = sink.sink.as_deref().expect("a sink");
    if *owner != job.vault.owner().await? {
        return Err(
            SqlState::NOT_READY.error("the sink belongs to the cluster that this one is a copy of; create it anew")
        );
    }
    let read = &sink.sql().expect("a sink has a query").references[0];
    let indices = Vec::from_iter(read.columns.iter().map(|(index, _)| *index));
    // Before the receiver is tried, so that the changes are kept while it is down.
    retained(cluster, read.relation).await?;
    let mut receiver = within(PATIENCE, Receiver::connect(job.vault.open(settings)?, &sink)).await?;
    loop {
        let snapshot = retained(cluster, read.relation).await?;
        let epoch = snapshot.epoch();
        if snapshot.trailing().is_none_or(|trailing| trailing.cause(read.relation).is_none()) {
            receiver.advance(&*snapshot, read.relation, &indices).await?;
            job.report(id, None);
        }
        drop(snapshot);
        let _ = timeout(QUIET, cluster.commit_after(epoch)).await;
    }
}

/// The latest commit, after any renewal of the lease on a relation's changes that was due.
async fn retained(cluster: &dyn Cluster, relation: RelationId) -> Result<Arc<dyn Snapshot>> {
    let snapshot = cluster.snapshot().await?;
    let held = snapshot.catalog().retentions().get(&relation);
    let Some(renewal) = Retention::renewal(held, RETENTION, snapshot.uptime()) else { return Ok(snapshot) };
    cluster.command(Command::Retain(relation, renewal)).await?;
    cluster.snapshot().await
}

/// A connection to the receiving database.
struct Receiver {
    connection: Connection,
    statements: Statements,
    types: Vec<Type>,
}

impl Receiver {
    async fn connect(Settings { database, table, positions, id }: Settings, sink: &Relation) -> Result<Self> {
        let mut connection = Connection::open(&database, Purpose::Sql).await?;
        check_trusted(&mut connection, &positions, &table).await?;
        let key = connection.column(&statements::primary_key(&table)).await?;
        let statements = Statements::new(&table, &positions, &id, sink, &key);
        connection.query(&statements.set_up).await?;
        Ok(Self { connection, statements, types: sink.columns.iter().map(Type::of).collect() })
    }

    /// Brings the receiver to the epoch of `snapshot`, in one transaction.
    async fn advance(&mut self, snapshot: &dyn Snapshot, relation: RelationId, columns: &[usize]) -> Result<()> {
        let (connection, statements) = (&mut self.connection, &self.statements);
        let Some(position) = within(PATIENCE, connection.column(&statements.begin)).await?.pop() else {
            return Err(SqlState::NOT_READY.error(format!("its row in {POSITIONS} has been deleted; create it anew")));
        };
        let since = position.parse().ok().map(Epoch);
        if since >= Some(snapshot.epoch()) {
            return within(PATIENCE, connection.query("ROLLBACK")).await.map(drop);
        }
        let (mut news, is_whole) = match snapshot.news(relation, since).await {
            Err(error) if error.state == SqlState::SNAPSHOT_TOO_OLD => (snapshot.news(relation, None).await?, true),
            news => (news?, since.is_none()),
        };
        let (mut has_rows, mut has_deletions) = (false, false);
        connection.ask(statements::COPY).await?;
        while let Some(news) = news.try_next().await? {
            let News::Changes(_, changes) = news else { continue };
            (has_rows, has_deletions) = (true, has_deletions || changes.weights.iter().any(|&weight| weight < 0));
            within(PATIENCE, connection.copy_data(&records(&changes.project(columns), &self.types))).await?;
        }
        within(PATIENCE, connection.copy_done()).await?;
        let steps =
            [(is_whole, &statements.clear), (has_deletions, &statements.delete), (has_rows, &statements.insert)];
        let apply = String::from_iter(steps.into_iter().filter(|(is_needed, _)| *is_needed).map(|(_, step)| &**step));
        within(APPLY_TIMEOUT, connection.query(&(apply + &statements.commit(snapshot.epoch())))).await.map(drop)
    }
}

/// Changes in the text format of `COPY`, each with its weight first.
fn records(changes: &Changes, types: &[Type]) -> Vec<u8> {
    let (mut out, mut text) = (Vec::new(), String::new());
    for (row, weight) in changes.weights.iter().enumerate() {
        out.extend(weight.to_string().bytes());
        for (values, ty) in changes.columns.iter().zip(types) {
            out.push(b'\t');
            if values.is_null(row) {
                out.extend(b"\\N");
                continue;
            }
            text.clear();
            ty.print(values, row, &mut text);
            text.bytes().for_each(|byte| match byte {
                b'\\' => out.extend(b"\\\\"),
                b'\t' => out.extend(b"\\t"),
                b'\n' => out.extend(b"\\n"),
                b'\r' => out.extend(b"\\r"),
                _ => out.push(byte),
            });
        }
        out.push(b'\n');
    }
    out
}
