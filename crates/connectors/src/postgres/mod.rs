//! Tables that mirror those of a PostgreSQL database.
//!
//! All tables of one database share a [`slot`], which one worker reads, so that a transaction reaches them all in one
//! commit. A new table gets a [`copy`] while the others [`follow`] the log; [`log`] has the rule that joins the two.
//! The log has no DDL, so each batch is [`validate`]d against the catalog, and a table in doubt is copied again. So is
//! one whose [`position`] is not in the history that the database now has.
//!
//! A *session* does this for one set of tables. When a copy ends, the set changes or anything fails, the next session
//! starts from the offsets that are committed. So a handover is no different from a crash, and there is only one path.

mod alter;
mod boundary;
mod columns;
mod connection;
mod copy;
mod difference;
mod encoding;
mod follow;
mod lag;
mod link;
mod log;
mod mirror;
mod names;
mod path;
mod position;
mod publication;
mod rejects;
mod scratch;
mod session;
mod settings;
mod shape;
pub mod sink;
mod slot;
mod spool;
mod standby;
#[cfg(test)]
mod tests;
mod tls;
mod validate;
mod wire;

use std::time::Duration;

use postgres_protocol::escape::escape_literal;
use seamline_core::catalog::Relation;
use seamline_core::cluster::Command;
use seamline_core::source::{Secret, Slot};
use seamline_core::{Catalog, RelationId, Result, SqlState};

pub use self::columns::needs_copy;
use self::connection::{Connection, Purpose, for_client, within};
use self::link::Link;
pub use self::session::run;
use self::settings::Database;
use self::shape::Shape;
use crate::options::{Altered, Defined, Options, invalid};
use crate::vault::{Vault, plain};

pub const CONNECTOR: &str = "postgres";

const TIMEOUT: Duration = Duration::from_secs(20);

pub async fn define(mut table: Relation, mut options: Options, catalog: &Catalog, vault: &Vault) -> Result<Defined> {
    let (mut database, name) = (Database::new(&mut options)?, options.required("table")?);
    database.publication = options.text("publication");
    // `collation = 'C'` lets queries sort and change the case of text that would otherwise get `0A000`; the gain was
    // not measured. Off because their answers can then differ from upstream's. Turn it on if the order of bytes will
    // do. See journal/upstream-schemas.md and journal/bugs/default-collation-upstream.md.
    let in_c = options.choice("collation", &["C"])?.is_some();
    options.no_more()?;
    let shape = look_up(&database, &name, 0).await?;
    let (link, notices) = Link::new(&mut table, &shape, in_c).map_err(invalid)?;

    // Only the slot has the password, so that a newer table can give it anew for all.
    let (settings, slot) = (plain(&link), format!("seamline_{:016x}", rand::random::<u64>()));
    let owner = vault.owner().await?;
    table.source.insert(options.into_source(CONNECTOR, settings, Some(slot), owner.clone())).types = link.types();
    let (identity, sealed) = (database.identity(), vault.seal(&database, database.has_password())?);
    let shared = catalog
        .slots()
        .iter()
        .filter(|(name, it)| it.database == identity && it.owner == owner && catalog.is_named(name));
    let settings = vault.keep_others(sealed, shared.map(|(_, it)| &it.settings));
    let slot = Slot { database: identity, owner, settings, is_superseded: false };
    Ok(Defined { relation: table, slot: Some(slot), notices })
}

/// Changes how a table reaches its database, or the name of its table there. All tables of a slot share one address and login,
/// so those change for them all. A table that has stopped, or names another table now, is copied again.
pub async fn alter(
    id: RelationId,
    changes: Vec<(String, Option<Secret>)>,
    catalog: &Catalog,
    vault: &Vault,
) -> Result<Altered> {
    let table = catalog.get(id).expect("bound in this catalog");
    let mut change = alter::Change::new(id, changes, catalog, vault)?;
    let link: Link = vault.open(&change.source.settings)?;
    let name = change.source.option("table").expect("a required option");
    if table.is_stopped() || table.source.as_ref().and_then(|old| old.option("table")) != Some(name) {
        let draft = change.applied_to(catalog);
        change.copy_again(renew(draft.get(id).expect("it is only altered"), &draft, vault).await?);
    } else {
        // So that a wrong address or password is refused, and takes no table down.
        look_up(&change.database, name, link.shape.oid).await?;
    }
    change.finish(catalog)
}

/// The settings with which a table is to be copied again, from whichever table upstream now has the name in its options.
pub async fn renew(table: &Relation, catalog: &Catalog, vault: &Vault) -> Result<Secret> {
    let (link, shape) = link_and_shape(table, catalog, vault).await?;
    Ok(plain(&link.renewed(&mut table.clone(), table.columns.len(), &shape).map_err(invalid)?.0))
}

/// Completes an `ALTER TABLE` that [needs a copy](needs_copy).
pub async fn add_columns(
    id: RelationId,
    table: &Relation,
    command: Command,
    catalog: &Catalog,
    vault: &Vault,
) -> Result<Altered> {
    let (link, shape) = link_and_shape(table, catalog, vault).await?;
    columns::with_copy(id, table, command, &link, &shape)
}

/// A table's stored link, and the present shape of the table that its options name.
async fn link_and_shape(table: &Relation, catalog: &Catalog, vault: &Vault) -> Result<(Link, Shape)> {
    let (source, owner) = (table.source.as_ref().expect("a follower"), vault.owner().await?);
    let slot = source.slot.as_ref().and_then(|name| catalog.slots().get(name)).filter(|slot| slot.owner == owner);
    let slot = slot.ok_or_else(|| SqlState::NOT_READY.error("the source belongs to another cluster"))?;
    let (database, link): (Database, Link) = (vault.open(&slot.settings)?, vault.open(&source.settings)?);
    let name = source.option("table").expect("a required option");
    let shape = look_up(&database.shared_by([&**source])?, name, link.shape.oid).await?;
    Ok((link, shape))
}

/// The table upstream that has this name, or else the one with the `former` OID. Fails unless this user can follow it.
async fn look_up(database: &Database, name: &str, former: u32) -> Result<Shape> {
    let look = async {
        // For this purpose, so that it fails if the user may not replicate.
        let mut connection = Connection::open(database, Purpose::Replication).await?;
        standby::verdict(&mut connection).await?.map_err(|refusal| invalid(refusal.message))?;
        if connection.column("SELECT current_setting('wal_level')").await? != ["logical"] {
            return Err(invalid("the database must run with wal_level = logical"));
        }
        let named = format!("SELECT pg_catalog.to_regclass({})::pg_catalog.oid", escape_literal(name));
        let oid = connection.query(&path::on_users_path(&named)).await?.concat().concat().parse().unwrap_or(former);
        let shape = slot::shapes(&mut connection, &oid.to_string()).await?.pop();
        let shape = shape.ok_or_else(|| invalid(format!("the database has no table \"{name}\"")))?;
        shape.check_followable().map_err(invalid)?;
        publication::check_usable(&mut connection, database, &shape).await.map(|()| shape)
    };
    within(TIMEOUT, look).await.map_err(for_client)
}
