//! A coordinator process: it stands by until the leader seems gone, claims the log, and leads until it loses the log.
//!
//! There is no election but the log's compare-and-swap. A needless takeover costs a recovery, and nothing worse.

mod catalog;
mod clocks;
mod collect;
mod inputs;
mod lead;
mod lookups;
mod phases;
mod scrub;
mod standby;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use seamline_control::Settings;
use seamline_control::message::{Introduction, Role};
use seamline_core::expr::Compiler;
use seamline_core::{Addresses, ClusterId, Error, Generation, Result, SqlState, Timeline};
use seamline_dataflow::Bind;
use seamline_store::log::{Entry, Incumbent, Mirror};
use seamline_store::{Bucket, Catalogs, retry};
use tokio::time::sleep;

use crate::Environment;
use crate::network::{Purpose, unavailable};
use standby::LOOK_EVERY;

/// How long [`Coordinator::check_ready`] tries to read the log.
const READY_TIMEOUT: Duration = Duration::from_secs(2);

/// Whether a coordinator founds a cluster if the store and the log are empty, as they also are beneath a mount.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Founding {
    /// It does.
    Anywhere,
    /// It waits until the store is [initialized](Bucket::initialize).
    IfInitialized,
    /// It waits until the store holds a cluster.
    Never,
}

/// A coordinator, in charge or not.
pub struct Coordinator {
    me: Incumbent,
    settings: Settings,
    bucket: Bucket,
    mirror: Mirror,
    environment: Environment,
    founding: Founding,
    compiler: Arc<dyn Compiler>,
    /// Plans a view again, if an earlier release may have planned it wrongly.
    bind: Bind,
    leading: AtomicBool,
    /// Whether its store has ever lacked what a commit was to rest on.
    has_missed_objects: AtomicBool,
    /// Whether the next commit must store the whole catalog again, as both copies of a layer are lost.
    is_catalog_lost: Arc<AtomicBool>,
    /// What is amiss with the log's servers though it works, for operators to see.
    log_warning: Mutex<Option<String>>,
    /// How often it has tried to take the log over.
    claim_count: AtomicU64,
}

impl Coordinator {
    /// A coordinator whose peers reach it at `address`.
    pub fn new(
        name: String,
        address: String,
        settings: Settings,
        bucket: Bucket,
        environment: Environment,
        compiler: Arc<dyn Compiler>,
    ) -> Self {
        let address = environment.credentials.address(address);
        let me = Incumbent { name, address, started_at: (environment.clock)() };
        let mirror = Mirror::new(environment.log.clone(), bucket.clone());
        Self {
            me,
            settings,
            bucket,
            mirror,
            environment,
            founding: Founding::Anywhere,
            compiler,
            bind: |_, _| Err(SqlState::NOT_SUPPORTED.error("this coordinator knows no SQL")),
            leading: AtomicBool::new(false),
            has_missed_objects: AtomicBool::new(false),
            is_catalog_lost: Arc::default(),
            log_warning: Mutex::default(),
            claim_count: AtomicU64::new(0),
        }
    }

    /// The same, with another rule for `founding` than [`Founding::Anywhere`].
    pub fn with_founding(self, founding: Founding) -> Self {
        Self { founding, ..self }
    }

    /// The same, able to plan views again in an upgrade.
    pub fn with_binder(self, bind: Bind) -> Self {
        Self { bind, ..self }
    }

    /// Whether it is in charge, as far as it knows.
    pub fn is_leader(&self) -> bool {
        self.leading.load(Ordering::Relaxed)
    }

    /// Stands by and leads, in turn. It rides out outages, and returns only with what an operator has to put right.
    pub async fn run(&self) -> Error {
        let mut has_led = false;
        loop {
            let claim = async {
                let vacancy = tokio::select! {
                    biased;
                    vacancy = self.stand_by(has_led) => vacancy?,
                    never = self.turn_away() => match never {},
                };
                // A leader that is only stuck for lack of room can take a drop itself, and then needs the reserve.
                if self.bucket.may_need_reserve() && !self.has_live_rival(vacancy.as_ref()).await {
                    return self.bucket.drawing_on_reserve(retry(|| self.claim(vacancy.clone()))).await;
                }
                self.claim(vacancy).await
            };
            match claim.await {
                Ok(Some((entry, catalogs))) => {
                    tracing::info!("leading, from generation {}", entry.generation);
                    has_led = true;
                    self.leading.store(true, Ordering::Relaxed);
                    self.lead(entry, catalogs).await;
                    self.leading.store(false, Ordering::Relaxed);
                    tracing::warn!("no longer leading");
                }
                Ok(None) => {}
                Err(error) if error.state == SqlState::UNAVAILABLE => {
                    tracing::warn!("{error}");
                    sleep(LOOK_EVERY).await;
                }
                Err(error) => return error,
            }
        }
    }

    /// Fails unless it can read the commit log, without which it can neither lead nor take over.
    pub async fn check_ready(&self) -> Result<()> {
        self.environment.log.probe(READY_TIMEOUT).await
    }

    /// The addresses of a worker of the last commit that answers now.
    pub async fn find_worker(&self) -> Result<Addresses> {
        let commit = self.environment.log.latest().await?.and_then(|entry| entry.commit);
        for member in commit.iter().flat_map(|commit| &commit.members) {
            if let Ok(mut link) = self.environment.dial(&member.address, Purpose::Locate).await
                && let Ok(addresses) = link.receiver.recv().await
            {
                return Ok(addresses);
            }
        }
        Err(unavailable("no worker answers"))
    }

    /// Whether another coordinator has written the `last` entry, and still answers a dial.
    async fn has_live_rival(&self, last: Option<&Entry>) -> bool {
        match last.filter(|last| last.leader != self.me) {
            Some(Entry { leader, timeline, .. }) => {
                self.environment.dial(&leader.address, Purpose::Follow(*timeline, self.introduction())).await.is_ok()
            }
            None => false,
        }
    }

    fn introduction(&self) -> Introduction {
        let addresses = Addresses { peer: self.me.address.clone(), ..Addresses::default() };
        Introduction { name: self.me.name.clone(), role: Role::Standby, addresses, memory_bytes: None, zone: None }
    }

    /// An earlier release's bucket may not say at which endpoint it was, and then a replica looks just like it. But a second
    /// site has a log and nodes of its own, where an upgrade in place keeps the one or the other.
    async fn mark_a_replica(&self, last: Option<&Entry>) -> Result<()> {
        if let (Some(last), None) = (last, self.bucket.note())
            && self.bucket.awaits_first_endpoint().await?
            && self.mirror.has_log_been_replaced(last).await?
        {
            self.bucket.disinherit().await?;
        }
        Ok(())
    }

    /// Tries to take the log over from the writer of `last`. Returns the new entry, and its commit's catalog.
    async fn claim(&self, last: Option<Entry>) -> Result<Option<(Entry, Catalogs)>> {
        let (log, leader) = (&self.environment.log, self.me.clone());
        if let Some(last) = &last
            && self.is_led_by_an_earlier_release(last).await?
        {
            return Ok(None);
        }
        // A leader may have died between copying a commit and appending it, in which case that is appended now.
        let latest = self.mirror.latest().await?;
        let is_vacant = match (&last, &latest) {
            (Some(last), Some(latest)) => latest.leader == last.leader && latest.number <= last.number + 1,
            _ => last == latest,
        };
        if !is_vacant {
            return Ok(None);
        }
        let is_mirrored = async || match &latest {
            Some(entry) if !self.mirror.has_copy(entry).await? => {
                let reason = "the store doesn't have the commit log's latest entry: check --store and --meta, and if \
                              both are right, run `seamline rebuild-log` and leave the log as it is";
                Err(SqlState::INVALID_ARGUMENT.error(reason))
            }
            _ => Ok(()),
        };
        // An incarnation is random, so these are too.
        let timeline =
            Timeline(leader.address.incarnation.0.wrapping_add(self.claim_count.fetch_add(1, Ordering::Relaxed)));
        let entry = match latest.clone() {
            Some(last) => Entry {
                number: last.number + 1,
                generation: Generation(last.generation.0 + 1),
                timeline,
                leader,
                ..last
            },
            // A new cluster would use the old one's object names again, and collect the rest as garbage.
            None if !self.bucket.list().await?.is_empty() && log.latest().await?.is_none() => {
                let reason = "the store holds a cluster's data, but the commit log is empty: check --store and --meta";
                return Err(SqlState::INVALID_ARGUMENT.error(reason));
            }
            None if self.founding == Founding::Never || self.bucket.note().is_some() => {
                return Err(unavailable(
                    "the store holds no cluster to resume: mount it again, or check --store and --meta",
                ));
            }
            None if self.founding == Founding::IfInitialized && !self.bucket.is_initialized().await? => {
                return Err(unavailable(
                    "the store holds no cluster to resume: mount it again, or check --store and --meta; or, for a new \
                     cluster, run `seamline init` on it",
                ));
            }
            None => {
                let (cluster, partition_count) = (ClusterId(timeline.0), self.settings.partitions);
                Entry { number: 1, cluster, timeline, generation: Generation(1), leader, partition_count, commit: None }
            }
        };
        self.bucket.check_cluster(entry.cluster)?;
        let mut catalogs = Catalogs::default();
        let layers = entry.commit.as_ref().map_or(&[][..], |commit| &commit.catalog);
        let is_unforked = self.mirror.check_unforked(latest.as_ref());
        let checks = futures::future::try_join3(is_mirrored(), is_unforked, self.mark_a_replica(latest.as_ref()));
        if let Err(error) = futures::try_join!(checks, catalogs.read(&self.bucket, layers)) {
            // The leader may be alive after all, and have collected them.
            let has_moved_on = log.latest().await?.is_some_and(|latest| latest.number >= entry.number);
            return if has_moved_on { Ok(None) } else { Err(error) };
        }
        futures::try_join!(
            self.mirror.announce_takeover(&entry),
            self.mirror.put_log_location(timeline),
            self.bucket.label_term(entry.cluster, timeline)
        )?;
        // Since the first look, the log may have been rebuilt elsewhere, or another may have gone on. The next attempt says so.
        let second_look = futures::try_join!(is_mirrored(), self.mirror.confirm_takeover(latest.as_ref(), &entry));
        if second_look != Ok(((), true)) || !log.append(&entry).await {
            return Ok(None);
        }
        self.bucket.bind(entry.cluster, entry.commit.as_ref())?;
        self.environment.credentials.admit_to(timeline);
        Ok(Some((entry, catalogs)))
    }
}
