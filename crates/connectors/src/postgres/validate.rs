//! Checks the tables' [`Link`]s against upstream's catalog.
//!
//! > No batch is admitted before a check that began after its last transaction had become visible upstream.
//!
//! So a table never takes an offset beyond DDL that has changed its rows behind the log's back. A check costs one small
//! prepared query, for a digest of the catalog rows that matter; the shapes are read only when that has changed.
//!
//! A transaction that has only DDL isn't sent, so the log may pass its commit unnoticed, a moment before it is visible. That
//! misleads whoever waits for a table to reach the log's end. So there, a check first waits for DDL that may be committing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::try_join_all;
use seamline_core::{RelationId, Result};
use tokio::time::{Instant, sleep};

use super::boundary::{self, Boundary, Pace};
use super::connection::within;
use super::link::Link;
use super::log::{Evidence, Misfit};
use super::publication::Publication;
use super::shape::Shape;
use super::slot::Keeper;
use super::standby::check_synchronous_names;
use super::wire::{Lsn, violation};
use crate::job::Job;
use crate::vault::plain;

/// How long upstream may take over one check.
const TIMEOUT: Duration = Duration::from_secs(10);
/// The pause before asking again whether a transaction is visible. Its commit reaches the log a moment before it is.
const VISIBILITY_POLL: Duration = Duration::from_millis(2);
/// The pause between two polls.
const POLL_PAUSE: Duration = Duration::from_secs(1);
/// How long DDL may be at work without writing to the log, before it is taken not to have been committing.
const COMMIT_TIME: Duration = Duration::from_secs(2);
/// How long all tables wait for a look at the catalog in which none is [undecided](Link::is_undecided). One that still is gets
/// copied again.
const UNDECIDED_TIMEOUT: Duration = Duration::from_secs(5);
/// The pause between two such looks.
const UNDECIDED_POLL: Duration = Duration::from_millis(10);

/// If the log ends at `$3`: a row for each transaction that may be committing DDL on the relations `$1` or the types `$2`, with
/// whether it is known to have. What another user's backend is doing may be hidden.
const PREPARE_COMMITTING: &str = "PREPARE committing(oid[], oid[], numeric) AS
    SELECT (SELECT wait_event = 'SyncRep' FROM pg_stat_activity WHERE pid = locks.pid) FROM pg_locks locks
    WHERE pg_current_wal_flush_lsn() - '0/0' <= $3 GROUP BY virtualtransaction, pid
    HAVING bool_and(granted) AND bool_or(locktype = 'transactionid')
        AND bool_or((relation = ANY($1) OR objid = ANY($2)) AND mode !~ '^(AccessShare|Row)')
        AND NOT EXISTS (SELECT FROM pg_stat_activity WHERE pid = locks.pid AND state LIKE 'idle in%')";

/// A snapshot, the synchronous standbys, and a digest of the catalog rows about the relations `$1` and the types `$2`.
const PREPARE_DIGEST: &str = "PREPARE digest(oid[], oid[]) AS
    SELECT txid_current_snapshot(), current_setting('synchronous_standby_names'),
        md5(string_agg(concat(kind, xmin), ',' ORDER BY kind, xmin::text)) FROM (
        SELECT 'c', xmin FROM pg_class WHERE oid = ANY($1)
        UNION ALL SELECT 'a', xmin FROM pg_attribute WHERE attrelid = ANY($1) AND attnum > 0
        UNION ALL SELECT 'i', xmin FROM pg_index WHERE indrelid = ANY($1)
        UNION ALL SELECT 'h', xmin FROM pg_inherits WHERE inhparent = ANY($1)
        UNION ALL SELECT 'r', xmin FROM pg_publication_rel WHERE prrelid = ANY($1)
        UNION ALL SELECT 'p', xmin FROM pg_publication
        UNION ALL SELECT 'd', xmin FROM pg_depend WHERE refclassid = 'pg_publication'::regclass
        UNION ALL SELECT 'n', xmin FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = ANY($1)
        UNION ALL SELECT 'e', xmin FROM pg_enum WHERE enumtypid = ANY($2)) rows(kind, xmin)";

/// The checks of one session.
pub struct Validator<'a> {
    job: &'a Job,
    keeper: &'a mut Keeper,
    publication: Publication<'a>,
    /// Of the tables that have been copied, as they are committed.
    links: BTreeMap<RelationId, Link>,
    /// The digest at the last check that all links passed.
    valid_digest: Option<String>,
    /// The boundaries that the log has yet to pass, each with its [unseen DDL](Boundary::unseen_ddl).
    boundaries: BTreeMap<Lsn, BTreeSet<u32>>,
    pace: Pace,
}

/// The catalog, as a check has read it after a change.
struct Changed {
    digest: String,
    shapes: Vec<Shape>,
    /// A place behind all DDL that the check has seen.
    log_end: Lsn,
}

impl<'a> Validator<'a> {
    pub async fn new(
        job: &'a Job,
        keeper: &'a mut Keeper,
        publication: Publication<'a>,
        links: BTreeMap<RelationId, Link>,
    ) -> Result<Self> {
        let prepare = format!("{PREPARE_COMMITTING}; {PREPARE_DIGEST}; {}", boundary::PREPARE);
        within(TIMEOUT, keeper.connection().query(&prepare)).await?;
        Ok(Self {
            job,
            keeper,
            publication,
            links,
            valid_digest: None,
            boundaries: BTreeMap::new(),
            pace: Pace::default(),
        })
    }

    pub fn keeper(&mut self) -> &mut Keeper {
        self.keeper
    }

    /// The links as of the last check.
    pub fn links(&self) -> &BTreeMap<RelationId, Link> {
        &self.links
    }

    /// Returns the tables that must not take the transactions that `evidence` is of, nor any later ones.
    pub async fn check(&mut self, evidence: &Evidence) -> Result<Vec<Misfit>> {
        if let Some(end) = evidence.end {
            within(TIMEOUT, self.await_ddl(end)).await?;
        }
        self.boundaries.retain(|_, unseen| !evidence.transactions.iter().any(|id| unseen.contains(id)));
        let began = Instant::now();
        let changed = loop {
            let changed = self.read_catalog(&evidence.transactions).await?;
            if !self.should_look_again(changed.as_ref(), began) {
                break changed;
            }
            sleep(UNDECIDED_POLL).await;
        };
        if let Some(changed) = changed
            && let misfits = self.advance(changed, None).await?
            && !misfits.is_empty()
        {
            return Ok(misfits);
        }
        let misread = evidence
            .uses
            .iter()
            .filter_map(|((table, used), &at)| Some((*table, self.links[table].check_use(used, at).err()?)));
        Ok(BTreeMap::from_iter(misread).into_iter().map(|(table, reason)| Misfit::recopy(table, reason)).collect())
    }

    fn keeps_boundaries(&self) -> bool {
        self.links.values().any(|link| link.shape.may_have_children)
    }

    /// How long to wait before the next [`Self::poll`].
    pub fn poll_pause(&self) -> Duration {
        if self.keeps_boundaries() { self.pace.pause } else { POLL_PAUSE }
    }

    /// A check between batches. It leaves a boundary, so that a reader that is behind needn't take all of its backlog at once.
    pub async fn poll(&mut self) -> Result<Vec<Misfit>> {
        if !self.keeps_boundaries() {
            return self.check(&Evidence::default()).await;
        }
        let misfits = self.add_boundary().await?;
        self.boundaries.keys().next_back().into_iter().for_each(|&latest| self.pace.note(latest));
        Ok(misfits)
    }

    /// The first place at which a batch may end, once its transactions up to `position` have been checked; or else misfits.
    pub async fn batch_end(&mut self, position: Lsn) -> Result<Result<Lsn, Vec<Misfit>>> {
        self.boundaries = self.boundaries.split_off(&position);
        while self.links.values().any(|link| link.needs_boundary(position)) {
            match self.boundaries.keys().next().copied() {
                Some(place) if place == position => break,
                Some(place) => return within(TIMEOUT, self.keeper.flush(place)).await.map(|()| Ok(place)),
                None if let misfits = self.add_boundary().await?
                    && !misfits.is_empty() =>
                {
                    return Ok(Err(misfits));
                }
                None => {}
            }
        }
        Ok(Ok(position))
    }

    /// A check that also makes the log's end a boundary, unless partitions change just then.
    async fn add_boundary(&mut self) -> Result<Vec<Misfit>> {
        let (members, began) = (array(self.members()), Instant::now());
        let parents = self.links.values().flat_map(|link| link.shape.parents()).collect();
        let (boundary, changed) = loop {
            let boundary = within(TIMEOUT, Boundary::begin(self.keeper.connection(), &members, &parents)).await?;
            let changed = self.read_catalog(&[]).await?;
            within(TIMEOUT, self.keeper.connection().query("COMMIT")).await?;
            if !self.should_look_again(changed.as_ref(), began) {
                break (boundary, changed);
            }
            sleep(UNDECIDED_POLL).await;
        };
        let Some(boundary) = boundary else { return Ok(Vec::new()) };
        if let Some(changed) = changed
            && let misfits = self.advance(changed, Some(boundary.place)).await?
            && !misfits.is_empty()
        {
            return Ok(misfits);
        }
        self.boundaries.insert(boundary.place, boundary.unseen_ddl(&self.members().copied().collect()));
        Ok(Vec::new())
    }

    /// Whether a check that `began` then should wait for a better look at the catalog than this one.
    fn should_look_again(&self, changed: Option<&Changed>, began: Instant) -> bool {
        let is_undecided = |now| self.links.values().any(|link| link.is_undecided(now));
        began.elapsed() < UNDECIDED_TIMEOUT && changed.is_some_and(|it| it.shapes.iter().any(is_undecided))
    }

    /// The catalog in a snapshot that sees these transactions, unless it is as it was when all links last passed.
    async fn read_catalog(&mut self, transactions: &[u32]) -> Result<Option<Changed>> {
        let digest = within(TIMEOUT, self.digest_after(transactions)).await?;
        if self.valid_digest.as_ref() == Some(&digest) {
            return Ok(None);
        }
        let oids = format!("SELECT unnest({}::oid[])", array(self.links.values().map(|link| &link.shape.oid)));
        let (shapes, log_end) = within(TIMEOUT, self.keeper.shapes_with_log_end(&oids)).await?;
        Ok(Some(Changed { digest, shapes, log_end }))
    }

    /// The OIDs of the followed tables and their partitions.
    fn members(&self) -> impl Iterator<Item = &u32> {
        self.links.values().flat_map(|link| link.shape.members.keys())
    }

    /// The relations and the types that the links depend on, as two arguments.
    fn objects(&self) -> String {
        let columns = || self.links.values().flat_map(|link| &link.shape.columns);
        let relations = array(self.members().chain(columns().flat_map(|column| &column.part_relations)));
        format!("{relations}, {}", array(columns().flat_map(|it| &it.part_types)))
    }

    /// Waits while the log ends at `end`, and may have the commit of DDL that isn't visible yet.
    async fn await_ddl(&mut self, end: Lsn) -> Result<()> {
        let (query, began) = (format!("EXECUTE committing({}, {end})", self.objects()), Instant::now());
        let is_awaited = |has_committed: &String| has_committed == "t" || began.elapsed() < COMMIT_TIME;
        while self.keeper.connection().column(&query).await?.iter().any(is_awaited) {
            sleep(VISIBILITY_POLL.max(began.elapsed() / 10)).await;
        }
        Ok(())
    }

    /// The digest in a snapshot that sees all of these transactions.
    async fn digest_after(&mut self, transactions: &[u32]) -> Result<String> {
        let query = format!("EXECUTE digest({})", self.objects());
        loop {
            let row = self.keeper.connection().query(&query).await?.pop().ok_or_else(violation)?;
            let [snapshot, standbys, digest] = <[String; 3]>::try_from(row).map_err(|_| violation())?;
            check_synchronous_names(&standbys)?;
            if sees_all(&snapshot, transactions).ok_or_else(violation)? {
                return Ok(digest);
            }
            sleep(VISIBILITY_POLL).await;
        }
    }

    /// Commits the links that have moved on, since the next comparison must be with the latest shape, even after a crash.
    async fn advance(&mut self, changed: Changed, boundary: Option<Lsn>) -> Result<Vec<Misfit>> {
        let Changed { digest, shapes, log_end } = changed;
        let (mut misfits, mut moved) = (Vec::new(), Vec::new());
        for (&table, link) in &self.links {
            match successor(self.job, table, link, &shapes, self.publication) {
                Ok(next) if next.shape == link.shape => {}
                Ok(next) => {
                    let log_start = within(TIMEOUT, self.keeper.position()).await?.unwrap_or_default();
                    moved.push((table, link.succeeded_by(next, log_start, log_end, boundary)));
                }
                Err(misfit) => misfits.push(misfit),
            }
        }
        try_join_all(moved.iter().map(|(table, link)| self.job.set_settings(*table, plain(link), link.types())))
            .await?;
        self.links.extend(moved);
        // If the links now have other members or types, the next digest covers those, and so differs.
        self.valid_digest = misfits.is_empty().then_some(digest);
        Ok(misfits)
    }
}

/// The link that follows `link`, given the `shapes` that the followed tables have now.
fn successor(
    job: &Job,
    table: RelationId,
    link: &Link,
    shapes: &[Shape],
    publication: Publication,
) -> Result<Link, Misfit> {
    let (then, stop) = (&link.shape, |reason| Misfit::stop(table, reason));
    let now = shapes.iter().find(|shape| shape.oid == then.oid && publication.has(shape));
    let now = now.ok_or_else(|| stop(format!("{} has been dropped, or is no longer published", then.name)))?;
    if let Some(noted) = job.bound_table(table).and_then(|relation| link.noting_drops(&relation, now)) {
        return Err(Misfit::relink(table, noted));
    }
    let next = link.for_copy(now).map_err(stop)?;
    publication.check_unbroken(table, then, now)?;
    link.check_rows_unchanged(&next).map(|()| next).map_err(|reason| Misfit::recopy(table, reason))
}

/// An array literal.
fn array<'a>(oids: impl Iterator<Item = &'a u32>) -> String {
    format!("'{{{}}}'", Vec::from_iter(BTreeSet::from_iter(oids).into_iter().map(u32::to_string)).join(","))
}

/// Whether a snapshot, printed as `xmin:xmax:running,...`, sees these committed transactions. The log has only the low 32
/// bits of their ids, which wrap around.
fn sees_all(snapshot: &str, transactions: &[u32]) -> Option<bool> {
    let id = |text: &str| text.parse::<u64>().ok().map(|id| id as u32);
    let (next, running) = snapshot.split_once(':')?.1.split_once(':')?;
    let (next, running) = (id(next)?, running.split_terminator(',').map(id).collect::<Option<BTreeSet<_>>>()?);
    Some(transactions.iter().all(|xid| (xid.wrapping_sub(next) as i32) < 0 && !running.contains(xid)))
}

#[cfg(test)]
mod tests {
    use super::sees_all;

    #[test]
    fn a_snapshot_sees_what_is_neither_running_nor_later_across_the_wraparound() {
        let snapshot = "4294967290:4294967300:4294967290,4294967299";
        assert_eq!(sees_all(snapshot, &[4294967289, 4294967291, 2]), Some(true));
        for unseen in [4294967290, 3, 4, 5] {
            assert_eq!(sees_all(snapshot, &[2, unseen]), Some(false));
        }
    }
}
