//! What a table needs of the publication that it is followed through: its slot's own, or one that exists already.
//!
//! > A table takes the log only while one unaltered publication has all its changes.
//!
//! An existing publication is never changed or dropped. It may have a table without listing it, as one `FOR ALL TABLES` does.

use postgres_protocol::escape::escape_identifier;
use seamline_core::{RelationId, Result};

use super::connection::Connection;
use super::log::Misfit;
use super::settings::Database;
use super::shape::Shape;
use super::wire::violation;
use crate::options::invalid;

#[derive(Clone, Copy)]
pub struct Publication<'a> {
    pub name: &'a str,
    /// Whether it goes with the slot.
    pub is_own: bool,
}

impl<'a> Publication<'a> {
    pub fn of(database: &'a Database, slot: &'a str) -> Self {
        Self { name: database.publication.as_deref().unwrap_or(slot), is_own: database.publication.is_none() }
    }

    /// Whether it sends all changes of a table.
    pub fn has(self, table: &Shape) -> bool {
        table.publications.contains_key(self.name)
    }

    /// Fails if it may have lacked some of a table's changes between two checks.
    pub fn check_unbroken(self, table: RelationId, then: &Shape, now: &Shape) -> Result<(), Misfit> {
        let Self { name, is_own } = self;
        if now.publications.get(name) != then.publications.get(name) {
            let reason = format!("the publication {name} was altered, and may lack changes to {}", now.name);
            Err(if is_own { Misfit::stop(table, reason) } else { Misfit::recopy(table, reason) })
        } else if now.unlisted_in.contains(name) && now.is_rewritten_since(then) {
            // PostgreSQL keeps only a listed table from being unlogged.
            Err(Misfit::recopy(table, format!("{} was rewritten, and may have been unlogged", now.name)))
        } else if now.via_root_in.contains(name) && now.version != then.version {
            Err(Misfit::recopy(table, format!("{} was altered, and may have been published as a partition", now.name)))
        } else {
            Ok(())
        }
    }
}

/// Fails unless the user may publish a table; or, with an existing publication, unless that has it and the user may copy it.
pub async fn check_usable(connection: &mut Connection, database: &Database, table: &Shape) -> Result<()> {
    let Shape { oid, name, .. } = table;
    let Some(publication) = &database.publication else {
        let reason = format!(
            "only the owner of {name} may publish it; or name a publication that has it, in the option publication"
        );
        return if table.is_owned { Ok(()) } else { Err(invalid(reason)) };
    };
    let rights = format!(
        "SELECT quote_ident(current_user), has_table_privilege({oid}::oid, 'SELECT'), row_security_active({oid}::oid)"
    );
    let [user, may_select, has_policies] = &connection.query(&rights).await?.concat()[..] else {
        return Err(violation());
    };
    if !table.publications.contains_key(publication) {
        Err(invalid(format!(
            "there is no publication {} that has all of {name}: every operation, no row filter, no list of columns, and for a \
             partitioned table or a partition, no publish_via_partition_root",
            escape_identifier(publication)
        )))
    } else if may_select != "t" {
        Err(invalid(format!("the user may not lock and copy {name}: run GRANT SELECT ON {name} TO {user}")))
    } else if has_policies == "t" {
        Err(invalid(format!("row security would hide rows of {name} from its copy: run ALTER ROLE {user} BYPASSRLS")))
    } else {
        Ok(())
    }
}
