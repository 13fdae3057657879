//! A table's first rows: all that upstream had at one place in its log, which becomes the table's offset.
//!
//! Only the creation of a slot yields a snapshot together with its place, so a temporary one is made for the purpose.
//! The offset comes with the last batch. A copy that breaks off has none, and the next begins by emptying the table.

use postgres_protocol::escape::{escape_identifier, escape_literal};
use seamline_core::Result;
use seamline_core::inlet::Batch;
use seamline_sql::Target;

use super::connection::{Connection, Purpose};
use super::mirror::{Mirror, PRODUCER};
use super::settings::Database;
use super::shape::{Link, Reason};
use super::slot;
use super::wire::{self, Value, violation};
use crate::job::{DOWN, Job};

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
    let oid = link.oid;
    let Some(shape) = slot::shapes(&mut connection, &oid.to_string()).await?.pop() else {
        return Ok(Err(format!("{} has been dropped", link.name)));
    };
    if let Err(reason) = link.check(&shape) {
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
    job.report(target.table, None);

    let columns: Vec<_> = link.column_names().map(escape_identifier).collect();
    connection.ask(&format!("SELECT {} FROM ONLY {}", columns.join(", "), shape.name)).await?;
    let mut mirror = Mirror::new(target);
    mirror.truncate();
    while let Some(row) = connection.row().await? {
        let values = Some(wire::row(&row)?).filter(|values| values.len() == columns.len()).ok_or_else(violation)?;
        mirror.push(offset, false, values.into_iter().map(|value| value.map_or(Value::Null, Value::Text)));
        if mirror.bytes() >= BATCH_BYTES {
            drop(job.admit(Batch { writes: mirror.cut()?, offsets: Vec::new() }).await?);
        }
    }
    let offsets = vec![(mirror.table(), PRODUCER.into(), offset)];
    job.admit(Batch { writes: mirror.cut()?, offsets }).await.map(|_| Ok(()))
}
