//! Feeds tables from other systems: Kafka topics, and the log of a PostgreSQL database. It also runs the other work that the
//! catalog asks for in the background: sinks, and the deletion of expired rows.
//!
//! [`define`] checks a `CREATE TABLE ... WITH (connector = ...)`, and [`run`] keeps each source going on the workers
//! that it falls to. Both connectors keep the same four rules:
//!
//! 1. Rows are admitted together with the offset that they reach, so every commit says just what it holds.
//! 2. Whenever one starts, after whatever failure, it starts from the offsets in a commit.
//! 3. Upstream hears of an offset only after that commit.
//! 4. Only the cluster that owns a source touches its upstream. A copy of that cluster doesn't own it.

mod expiry;
mod exported;
mod iceberg;
mod job;
mod kafka;
mod ledger;
mod long_round;
mod moment;
mod options;
mod ownership;
mod postgres;
mod rows;
mod sink;
mod supervisor;
#[cfg(test)]
mod tests;
mod vault;

use std::sync::Arc;

use seamline_core::catalog::Relation;
use seamline_core::cluster::Command;
use seamline_core::source::Secret;
use seamline_core::{Catalog, RelationId, Result, SqlState};
use seamline_lakehouse::Warehouse;

pub use self::exported::exported;
pub use self::kafka::json;
use self::options::Options;
pub use self::options::{Altered, Defined};
pub use self::ownership::awaits_detaching;
pub use self::postgres::needs_copy;
pub use self::postgres::sink::set_password as set_sink_password;
pub use self::supervisor::run;
pub use self::vault::Vault;

/// Gives a table the source that its options describe. It asks upstream questions, and changes nothing there.
pub async fn define(
    table: Relation,
    options: Vec<(String, Secret)>,
    catalog: &Catalog,
    vault: &Vault,
) -> Result<Defined> {
    let mut options = Options::new(options)?;
    match options.choice("connector", &[kafka::CONNECTOR, postgres::CONNECTOR])? {
        Some(kafka::CONNECTOR) => kafka::define(table, options, catalog, vault).await,
        _ => postgres::define(table, options, catalog, vault).await,
    }
}

/// The command that sets options of a table's source, resets those without a value, and has a stopped table go on.
/// A table without a source is given one.
pub async fn alter(
    id: RelationId,
    changes: Vec<(String, Option<Secret>)>,
    catalog: &Catalog,
    vault: &Vault,
) -> Result<Altered> {
    if catalog.get(id).is_some_and(|table| table.source.is_none()) {
        let mut options = Options::new(changes.into_iter().filter_map(|(name, value)| Some((name, value?))).collect())?;
        options.choice("connector", &[kafka::CONNECTOR])?;
        return kafka::attach(id, options, catalog, vault).await;
    }
    match owned(id, catalog, vault).await?.follows_database() {
        true => postgres::alter(id, changes, catalog, vault).await,
        false => kafka::alter(id, changes, catalog, vault).await,
    }
}

/// Completes an `ALTER TABLE` that [needs a copy](needs_copy): it settles the new columns' types, and asks for that copy.
pub async fn add_columns(id: RelationId, command: Command, catalog: &Catalog, vault: &Vault) -> Result<Altered> {
    postgres::add_columns(id, owned(id, catalog, vault).await?, command, catalog, vault).await
}

/// The command that has a table copied again from its source.
pub async fn refresh(id: RelationId, catalog: &Catalog, vault: &Vault) -> Result<Command> {
    match owned(id, catalog, vault).await? {
        table if table.follows_database() => Ok(Command::Recopy(id, postgres::renew(table, catalog, vault).await?)),
        table => kafka::refresh(id, table, vault).await,
    }
}

/// A table with a source, unless that is another cluster's.
async fn owned<'a>(id: RelationId, catalog: &'a Catalog, vault: &Vault) -> Result<&'a Relation> {
    let owner = vault.owner().await?;
    let table = catalog.get(id).filter(|table| table.source.as_ref().is_some_and(|source| source.owner == owner));
    Ok(table.ok_or_else(|| SqlState::NOT_READY.error("the source belongs to another cluster"))?)
}

/// Gives a sink the destination that its options describe, and prepares that. The `dropped` sinks, which `catalog` lacks,
/// go on until their transaction commits.
pub async fn define_sink(
    sink: &mut Relation,
    options: Vec<(String, Secret)>,
    catalog: &Catalog,
    vault: &Vault,
    external: &dyn Warehouse,
    dropped: &[Arc<Relation>],
) -> Result<()> {
    let mut options = Options::new(options)?;
    match options.choice("connector", &[kafka::CONNECTOR, postgres::CONNECTOR, iceberg::CONNECTOR])? {
        Some(iceberg::CONNECTOR) => iceberg::define(sink, options, catalog, vault, external).await,
        Some(postgres::CONNECTOR) => postgres::sink::define(sink, options, catalog, vault, dropped).await,
        Some(_) => kafka::sink::define(sink, options, catalog, vault).await,
        None => Err(options::missing("connector")),
    }
}
