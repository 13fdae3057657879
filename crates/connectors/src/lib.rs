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
mod job;
mod kafka;
mod options;
mod ownership;
mod postgres;
mod rows;
mod supervisor;
#[cfg(test)]
mod tests;
mod vault;

use seamline_core::catalog::Relation;
use seamline_core::source::Secret;
use seamline_core::{Catalog, Result, SqlState};

pub use self::options::Defined;
use self::options::Options;
pub use self::ownership::awaits_detaching;
pub use self::postgres::renew;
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

/// Gives a sink the destination that its options describe, and prepares that.
pub async fn define_sink(
    sink: &mut Relation,
    options: Vec<(String, Secret)>,
    catalog: &Catalog,
    vault: &Vault,
) -> Result<()> {
    let mut options = Options::new(options)?;
    match options.choice("connector", &[kafka::CONNECTOR, postgres::CONNECTOR])? {
        Some(postgres::CONNECTOR) => postgres::sink::define(sink, options, catalog, vault).await,
        Some(_) => Err(SqlState::NOT_SUPPORTED.error("a sink to Kafka is not supported")),
        None => Err(options::missing("connector")),
    }
}
