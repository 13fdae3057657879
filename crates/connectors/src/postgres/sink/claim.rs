//! Gives a receiving table to one sink.
//!
//! > At most one sink writes to a table, its partitions included.
//!
//! A sink's connection holds an advisory lock on its table for as long as it lasts. Between connections, its record in the
//! receiver names the table. Dropping a sink doesn't reach the receiver, so a new sink may take over an empty table whose
//! lock is free, if the record's id ends in this cluster's tag and is that of no sink in this catalog. Another cluster's sink
//! may only be disconnected, and so its table takes `take_over`.
//!
//! So does a table that a sink could write to whose records are in another schema. Those are never read, as their owner could have
//! code run as this sink's user, and so they can't be deleted either. The table's rows decide between two such sinks: one that
//! connects, and finds rows that it hasn't written, [leaves them alone](taken_over).
//!
//! `CREATE SINK` only adds a record, since it may yet fail. The first transaction of a sink's connection deletes the table's
//! other records, which stops their sinks for good.

use postgres_protocol::escape::{escape_identifier, escape_literal};
use seamline_core::catalog::Relation;
use seamline_core::source::{Secret, Sink};
use seamline_core::{Catalog, Error, Result, SqlState};
use std::sync::Arc;

use super::Settings;
use super::layout::Layout;
use super::statements::{self, POSITIONS};
use crate::options::{Options, TAKE_OVER, invalid};
use crate::ownership::{cluster_tag, tag};
use crate::postgres::connection::{Connection, Purpose, for_client, within};
use crate::postgres::path::{on_trusted_path, on_users_path};
use crate::postgres::settings::Database;
use crate::postgres::{CONNECTOR, TIMEOUT};
use crate::vault::Vault;

const LOCK_NOT_AVAILABLE: SqlState = SqlState::new("55P03");

/// Gives a sink its destination. It creates the receiving table, unless that exists and is empty.
pub async fn define(
    sink: &mut Relation,
    mut options: Options,
    catalog: &Catalog,
    vault: &Vault,
    dropped: &[Arc<Relation>],
) -> Result<()> {
    // With a `primary_key`, an epoch that removes a row needn't scan the receiving table; the gain was not measured.
    // Off because the columns must be unique in the rows that are sent. Give it whenever some are, above all for a
    // large table. No journal entry covers it; the nearest is journal/sinks.md, and docs/reference/streams.md describes it.
    let (database, name) = (Database::new(&mut options)?, options.required("table")?);
    for option in Sink::COLUMN_OPTIONS {
        options.text(option);
    }
    let takes_over = options.takes_over()?;
    options.no_more()?;
    let (owner, number) = (vault.owner().await?, rand::random::<u64>());
    let id = format!("{}_{number:016x}{}", sink.name, id_suffix(&owner));
    let session = format!("{}{number:016x}", session_prefix(&owner));
    let advice = " until its drop is committed: put a FLUSH before this statement";
    let others = catalog.iter().map(|(_, other)| (other, "")).chain(dropped.iter().map(|other| (other, advice)));
    let others = Vec::from_iter(others.filter_map(|(other, advice)| {
        Some((&*other.name, vault.open::<Settings>(&other.sink.as_ref()?.settings).ok()?, advice))
    }));
    let (options, settings) = (options.into_shown(), Secret(String::new()));
    sink.sink = Some(Box::new(Sink { connector: CONNECTOR.into(), options, settings, owner: owner.clone() }));
    let key = sink.sink_columns(Sink::PRIMARY_KEY)?;
    let prepare = async {
        let mut connection = Connection::open(&database, Purpose::Sql).await?;
        let (table, positions) =
            (qualified(&mut connection, &name).await?, qualified(&mut connection, POSITIONS).await?);
        let settings = Settings { database, table, positions, id, session };
        let sealed = vault.seal(&settings, settings.database.has_password())?;
        let is_new = connection.query(&statements::exists(&settings.table)).await?.is_empty();
        connection.query(&statements::begin_claim(&settings, sink, &key)).await?;
        check_trusted(&mut connection, &settings).await?;
        claim(&mut connection, &settings, sink, &others, &owner).await?;
        if !takes_over && !is_new {
            check_abandoned(&mut connection, &settings, &owner).await?;
        }
        Layout::read(&mut connection, &settings.table, sink, catalog).await?;
        connection.query(&statements::commit_claim(&settings)).await.map(|_| sealed)
    };
    let settings = within(TIMEOUT, prepare).await.map_err(for_client)?;
    sink.sink.as_mut().expect("set above").settings = settings;
    Ok(())
}

/// Locks the table for this sink, if it is free and empty. `others` are the cluster's sinks, by name, each with how a refusal for its sake ends.
async fn claim(
    connection: &mut Connection,
    settings: &Settings,
    sink: &Relation,
    others: &[(&str, Settings, &str)],
    owner: &str,
) -> Result<()> {
    let Settings { table, positions, .. } = settings;
    if connection.query(&statements::has_all_columns(positions)).await?.is_empty() {
        connection.query(&statements::add_columns(positions)).await?;
    }
    let holders = connection.column(&statements::holders(settings)).await?;
    if let Some((name, _, advice)) = others.iter().find(|(_, other, _)| holders.contains(&other.id)) {
        return Err(invalid(format!("the sink \"{name}\" already writes to {table}{advice}")));
    }
    let spared = Vec::from_iter(others.iter().map(|(_, other, _)| &*other.session));
    for process in connection.column(&statements::dropped_sessions(table, &session_prefix(owner), &spared)).await? {
        connection.query(&statements::end_session(&process)).await?;
    }
    lock(connection, table).await?;
    let columns = Vec::from_iter(sink.columns.iter().map(|column| escape_identifier(&column.name))).join(", ");
    if !connection.query(&on_trusted_path(table, &format!("SELECT {columns} FROM {table} LIMIT 1"))).await?.is_empty() {
        return Err(invalid(format!("table {table} is not empty, and a sink would replace its rows")));
    }
    Ok(())
}

/// Fails if the table may be that of another cluster's sink.
async fn check_abandoned(connection: &mut Connection, settings: &Settings, owner: &str) -> Result<()> {
    let (table, holders) = (&settings.table, connection.column(&statements::holders(settings)).await?);
    if let Some(id) = holders.iter().find(|id| !id.ends_with(&id_suffix(owner))) {
        return Err(invalid(format!(
            "{table} belongs to a sink of another cluster or an earlier release (\"{id}\" in {}); name another table, or add \
             {TAKE_OVER} = 'true' to take it, and stop that sink for good",
            settings.positions
        )));
    }
    match connection.column(&statements::rival_positions(settings)).await?.pop() {
        None => Ok(()),
        Some(theirs) => Err(invalid(format!(
            "{table} may belong to a sink that is recorded in {theirs}, whose users can write to it too; name another \
             table, or add {TAKE_OVER} = 'true' to take it"
        ))),
    }
}

/// Why a sink stays down whose table has changed while it wasn't connected, if a sink with its records in `rival` could have done
/// that. The table now has the `checksum`.
pub fn taken_over(settings: &Settings, rival: &str, checksum: i128) -> Error {
    SqlState::NOT_READY.error(format!(
        "{} has rows that this sink hasn't written, and may have been taken over by one that is recorded in {rival}. Drop this \
         sink; or, to have it replace those rows, run in the receiver: {}",
        settings.table,
        statements::accept_rows(settings, checksum)
    ))
}

/// How the ids of one cluster's sinks end.
fn id_suffix(owner: &str) -> String {
    format!("@{}", cluster_tag(owner))
}

/// Takes the table's lock, until the connection ends.
pub async fn lock(connection: &mut Connection, table: &str) -> Result<()> {
    connection.query(&statements::lock(table)).await.map(drop).map_err(|error| match error.state {
        LOCK_NOT_AVAILABLE => invalid(format!("another sink writes to {table}")),
        _ => error,
    })
}

/// Fails if a stranger has made the table of positions, whose triggers would run as the sink's user.
pub async fn check_trusted(connection: &mut Connection, Settings { positions, table, .. }: &Settings) -> Result<()> {
    match connection.column(&statements::untrusted_owner(positions, table)).await?.pop() {
        None => Ok(()),
        Some(owner) => Err(invalid(format!(
            "{positions} belongs to {owner}, who could have code run as the sink's user; make that user its owner"
        ))),
    }
}

/// How the names of one cluster's connections begin. A whole name has at most 63 bytes.
fn session_prefix(owner: &str) -> String {
    format!("seamline sink {} ", tag(owner))
}

/// The full name that a table would get if the user created it under this one.
async fn qualified(connection: &mut Connection, name: &str) -> Result<String> {
    let mut parts = connection.column(&format!("SELECT unnest(parse_ident({}))", escape_literal(name))).await?;
    if parts.len() == 1 {
        let schema = connection.query(&on_users_path("SELECT pg_catalog.current_schema()")).await?.concat().concat();
        if schema.is_empty() {
            return Err(invalid(format!("the user's search_path has no schema to create {name} in")));
        }
        parts.insert(0, schema);
    }
    let quoted = Vec::from_iter(parts.iter().map(|part| format!("quote_ident({})", escape_literal(part))));
    Ok(connection.column(&format!("SELECT concat_ws('.', {})", quoted.join(", "))).await?.concat())
}
