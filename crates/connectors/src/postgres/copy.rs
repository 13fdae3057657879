//! A table's first rows: all that upstream had at one place in its log, which becomes the table's offset.
//!
//! Only the creation of a slot yields a snapshot together with its place, so a temporary one is made for the purpose.
//! The offset comes with the last batch. A copy that breaks off has none, and the next begins by emptying the table.

use postgres_protocol::escape::{escape_identifier, escape_literal};
use seamline_core::Result;
use seamline_core::inlet::Batch;
use seamline_sql::Target;

use super::connection::{Connection, Purpose};
use super::link::Link;
use super::mirror::{Mirror, PRODUCER};
use super::rejects::Rejects;
use super::settings::Database;
use super::shape::Reason;
use super::slot;
use super::wire::{self, Value, violation};
use crate::job::{DOWN, Job};
use crate::vault::Vault;

const BATCH_BYTES: usize = 4 << 20;

/// The inner error is one that no further try would mend.
pub async fn copy(
    job: &Job,
    database: &Database,
    slot: &str,
    target: Target,
    link: &Link,
) -> Result<Result<(), Reason>> {
    let mut connection = Connection::open(database, Purpose::Replication).await?;
    let oid = link.shape.oid;
    let Some(shape) = slot::shapes(&mut connection, &oid.to_string()).await?.pop() else {
        return Ok(Err(format!("{} has been dropped", link.shape.name)));
    };
    if let Err(reason) = link.for_copy(&shape) {
        return Ok(Err(reason));
    }
    slot::publish(&mut connection, slot, &shape).await?;

    connection.query("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ").await?;
    let temporary = escape_identifier(&format!("{slot}_{:08x}", rand::random::<u32>()));
    let create = format!("CREATE_REPLICATION_SLOT {temporary} TEMPORARY LOGICAL pgoutput USE_SNAPSHOT");
    let offset = wire::lsn(connection.query(&create).await?.first().and_then(|row| row.get(1)).ok_or_else(violation)?)?;

    // A table that has been rewritten looks empty to an older snapshot. Under this lock, it no longer can be.
    let is_intact = format!(
        "LOCK ONLY {0} IN ACCESS SHARE MODE; SELECT relfilenode = pg_relation_filenode({1}) FROM pg_class WHERE oid = {oid}",
        shape.name,
        escape_literal(&shape.name)
    );
    if connection.column(&is_intact).await? != ["t"] {
        return Err(DOWN.error(format!("{} was rewritten just as its copy began", shape.name)));
    }
    // The rows are right for the shape in this snapshot, so that is what later ones are compared with.
    let copied = slot::shapes(&mut connection, &oid.to_string()).await?.pop();
    let copied = copied.filter(|it| it.name == shape.name && it.publications.contains_key(slot));
    let link = match copied.map(|copied| link.for_copy(&copied)) {
        Some(Ok(link)) => link,
        _ => return Err(DOWN.error(format!("{} was altered just as its copy began", shape.name))),
    };
    job.inlet.set_settings(target.table, Vault::default().seal(&link)).await?;
    job.report(target.table, None);

    let columns: Vec<_> = link.shape.columns.iter().map(|column| escape_identifier(&column.name)).collect();
    connection.ask(&format!("SELECT {} FROM ONLY {}", columns.join(", "), shape.name)).await?;
    let mut mirror = Mirror::new(target.clone(), Rejects::new(&target));
    mirror.truncate();
    while let Some(row) = connection.row().await? {
        let values = Some(wire::row(&row)?).filter(|values| values.len() == columns.len()).ok_or_else(violation)?;
        mirror.push(false, values.into_iter().map(|value| value.map_or(Value::Null, Value::Text)));
        if mirror.bytes() >= BATCH_BYTES {
            drop(job.admit(Batch { writes: mirror.cut()?, offsets: Vec::new() }).await?);
        }
    }
    let offsets = vec![(mirror.table(), PRODUCER.into(), offset)];
    job.admit(Batch { writes: mirror.cut()?, offsets }).await.map(|_| Ok(()))
}
