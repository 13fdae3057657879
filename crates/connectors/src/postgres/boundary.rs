//! The places in the log at which a batch may end, if a table has partitions or may have inheriting children.
//!
//! Such a table can have rows that the log lacks: those of a table that was attached to it, or of a partition that was unlogged.
//! A check that sees them has it copied again. But if they are detached or truncated first, the catalog keeps no trace of them, and
//! the table would lack them at the places in between.
//!
//! > Such a table's batches end only at a *boundary*: a place at which its partitions were those that a check has seen.
//!
//! One request reads the partitions, the log's end, who holds DDL locks, and the partitions again, in the snapshot that the check
//! then uses. If both readings agree, DDL that the check sees was logged before that place. DDL that was logged before it and that
//! the check doesn't see still had its locks. If that transaction is in the batch, the boundary is given up. Otherwise nothing in
//! the batch can have seen its effect, and it counts as coming afterwards.
//!
//! The readings also agree if a partition has come before that place and gone after it. That leaves nothing in the catalog, but it
//! has PostgreSQL analyze anew each prepared statement that names the parent. So the request ends with one that tells whether it was.
//!
//! This takes no lock and waits for none, so it neither disturbs maintenance upstream nor stalls behind it.

use std::collections::BTreeSet;
use std::time::Duration;

use seamline_core::Result;
use tokio::time::Instant;

use super::connection::Connection;
use super::wire::{self, Lsn, violation};

/// The bytes of log that should lie between two boundaries. More than fits in an epoch would be staged, and make views trail.
const SPACING_BYTES: f64 = (2 << 20) as f64;
/// The shortest and the longest pause between two boundaries, in seconds.
const PAUSE_SECONDS: (f64, f64) = (0.01, 0.1);

/// A digest of the partitions and children of the relations `$1`; and each transaction that has a DDL lock, with the relation.
pub const PREPARE: &str = "PREPARE children(oid[]) AS
        SELECT md5(string_agg(concat_ws(':', inhrelid, h.xmin, c.xmin), ',' ORDER BY inhrelid, inhparent))
        FROM pg_inherits h JOIN pg_class c ON c.oid = inhrelid WHERE inhparent = ANY($1);
    PREPARE ddl_locks AS WITH locks AS MATERIALIZED (SELECT * FROM pg_locks WHERE granted)
        SELECT own.transactionid, held.relation FROM locks own JOIN locks held USING (virtualtransaction)
        WHERE own.locktype = 'transactionid' AND held.locktype = 'relation'
            AND held.mode IN ('ShareUpdateExclusiveLock', 'AccessExclusiveLock')";

pub struct Boundary {
    pub place: Lsn,
    /// The id of each transaction that had a DDL lock then, with the OID of the relation.
    ddl_locks: Vec<(u32, u32)>,
}

impl Boundary {
    /// Begins the transaction in which the catalog must be checked. Returns the log's end as a boundary, unless the partitions of
    /// these `members`, an array literal, have changed just then, or any of the `parents` among them has been altered.
    pub async fn begin(connection: &mut Connection, members: &str, parents: &BTreeSet<u32>) -> Result<Option<Self>> {
        // 'now' is the time of the request in which a statement is analyzed. A regclass names a relation without locking it.
        // The first lock on pg_namespace has the backend take in all invalidations so far.
        let parents = Vec::from_iter(parents.iter().map(|oid| format!("'{oid}'::regclass"))).join(", ");
        let watch = format!(
            "PREPARE is_analyzed_anew AS SELECT 'now'::timestamptz = now() FROM pg_namespace
                WHERE ARRAY[{parents}]::regclass[] IS NOT NULL LIMIT 1"
        );
        let request = format!(
            "BEGIN; EXECUTE children({members}); SELECT pg_current_wal_insert_lsn(); EXECUTE ddl_locks; COMMIT;
            BEGIN ISOLATION LEVEL REPEATABLE READ; EXECUTE children({members});
            EXECUTE is_analyzed_anew; DEALLOCATE is_analyzed_anew"
        );
        connection.ask(&watch).await?;
        connection.ask(&request).await?;
        connection.rows().await?;
        let [before, place, locks @ .., after, was_altered] = &connection.rows().await?.concat()[..] else {
            return Err(violation());
        };
        let lock = |[id, relation]: &[String; 2]| id.parse().ok().zip(relation.parse().ok()).ok_or_else(violation);
        let ddl_locks = locks.as_chunks().0.iter().map(lock).collect::<Result<_>>()?;
        Ok((before == after && was_altered == "f").then_some(Self { place: wire::lsn(place)?, ddl_locks }))
    }

    /// The transactions that may have changed these relations unseen, and so must not be in a batch that ends here.
    pub fn unseen_ddl(&self, members: &BTreeSet<u32>) -> BTreeSet<u32> {
        self.ddl_locks.iter().filter(|(_, relation)| members.contains(relation)).map(|&(id, _)| id).collect()
    }
}

/// When to take the next boundary, going by how fast the log grows.
#[derive(Default)]
pub struct Pace {
    last: Option<(Instant, Lsn)>,
    pub pause: Duration,
}

impl Pace {
    /// Notes that the log now ends at `place`.
    pub fn note(&mut self, place: Lsn) {
        if let Some((then, before)) = self.last.replace((Instant::now(), place)) {
            let seconds = then.elapsed().as_secs_f64() * SPACING_BYTES / place.saturating_sub(before).max(1) as f64;
            self.pause = Duration::from_secs_f64(seconds.clamp(PAUSE_SECONDS.0, PAUSE_SECONDS.1));
        }
    }
}
