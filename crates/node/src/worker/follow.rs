//! A worker's link to the leader, whom it finds through the log.
//!
//! An assignment never outlives the link on which it was given. So both ends agree that a generation is over, without either
//! having to reach the other.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use seamline_control::message::{FromLeader, Ticket, ToLeader};
use seamline_core::{Commit, Epoch, Position, Result, Timeline};
use seamline_store::log::{Entry, Incumbent};
use tokio::sync::oneshot;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};

use super::snapshots::check_not_behind;
use super::{Shared, WorkerAssignment, recovering};
use crate::SUCCESSION_POLL;
use crate::network::{Link, Sender, unavailable};

const RECONNECT_AFTER: Duration = Duration::from_millis(100);
const UPKEEP_EVERY: Duration = super::watchdog::READ_EVERY;
/// With the wait before the first look at the log, this is as long as a standby waits.
const QUIET: Duration = Duration::from_millis(2500);

/// Carries questions to the leader.
pub(super) struct LeaderLink {
    sender: Sender,
    /// The leader's term.
    timeline: Timeline,
    tickets: AtomicU64,
    askers: Mutex<BTreeMap<Ticket, oneshot::Sender<FromLeader>>>,
    /// The last commit that was announced on it.
    pub(super) heard_of: Mutex<Epoch>,
}

impl LeaderLink {
    pub(super) fn is_silent(&self) -> bool {
        self.sender.fell_silent()
    }

    /// An error means that the question wasn't sent; no answer, that it may have been.
    pub(super) async fn ask(&self, question: impl FnOnce(Ticket) -> ToLeader) -> Result<Option<FromLeader>> {
        let (ticket, (asker, answer)) = (self.tickets.fetch_add(1, Ordering::Relaxed), oneshot::channel());
        self.askers.lock().insert(ticket, asker);
        if self.sender.is_broken() {
            return Err(recovering());
        }
        self.sender.post(&question(ticket));
        Ok(answer.await.ok())
    }
}

impl Shared {
    pub(super) async fn follow(self: Arc<Self>) {
        let (mut last_trouble, mut has_followed) = (None, false);
        loop {
            let trouble = match self.environment.log.latest().await {
                Ok(Some(entry)) => {
                    let Err(trouble) = self.follow_one(&entry).await;
                    // No leader can tell it that the others have gone on without it.
                    let is_omitted = |commit: &Commit| commit.members.iter().all(|it| it.name != self.me.name);
                    if !self.is_scanner() && self.leader().is_err() && entry.commit.as_ref().is_some_and(is_omitted) {
                        self.left_out.send_replace(Some(trouble.message.clone()));
                    }
                    has_followed |= self.leader().is_ok();
                    if has_followed { trouble } else { self.check_note(&entry).await.err().unwrap_or(trouble) }
                }
                Ok(None) => {
                    let unmounted = self.host.store.bucket().check_label().await.err();
                    unmounted.unwrap_or_else(|| unavailable("no coordinator has started yet"))
                }
                Err(trouble) => trouble,
            };
            self.snapshots.hears_leader.store(false, Ordering::Relaxed);
            self.take_assignment(None);
            *self.warming.lock() = None;
            if let Some(line) = self.leader.send_replace(None) {
                line.sender.break_off();
                line.askers.lock().clear();
            }
            if last_trouble.as_ref() != Some(&trouble) {
                tracing::info!("looking for the leader: {}", trouble.message);
            }
            last_trouble = Some(trouble);
            sleep(RECONNECT_AFTER).await;
        }
    }

    /// Fails if the store is older than this node's note. That explains why the leader which it names doesn't answer.
    async fn check_note(&self, entry: &Entry) -> Result<()> {
        let bucket = self.host.store.bucket();
        bucket.note().map_or(Ok(()), |note| note.check(entry.cluster, entry.commit.as_ref()))?;
        bucket.check_note().await.unwrap_or(Ok(()))
    }

    /// Follows the leader that has written `entry`, until it is lost or replaced.
    async fn follow_one(self: &Arc<Self>, entry: &Entry) -> Result<Infallible> {
        let (leader, bucket) = (&entry.leader, self.host.store.bucket());
        // The store may have been mounted over a cluster that this process had helped to found. Only a restart helps then.
        if entry.commit.is_some() {
            bucket
                .check_cluster(entry.cluster)
                .inspect_err(|error| drop(self.failure.send_replace(Some(error.clone()))))?;
        }
        // This leader's epochs would soon pass those that are lost.
        check_not_behind(Some(entry), self.snapshots.heard())?;
        let replaced = || unavailable("another coordinator has taken over");
        // A dial to a silent leader hangs, and its successor is waiting for this worker meanwhile.
        let link = tokio::select! {
            biased;
            link = self.environment.join(entry, self.me.clone(), bucket) => link?,
            () = self.environment.succession(leader, RECONNECT_AFTER) => return Err(replaced()),
        };
        // A silent leader is not given up early, as that would cost a recovery if it were only slow. But a standby that
        // can't hear it either may be taking over.
        let sender = link.sender.clone();
        let replaced_in_silence = async {
            loop {
                sleep(RECONNECT_AFTER).await;
                if sender.fell_silent()
                    && matches!(self.environment.log.latest().await, Ok(Some(it)) if it.leader != *leader)
                {
                    break;
                }
            }
        };
        tokio::select! {
            biased;
            trouble = self.obey(entry.timeline, link) => trouble,
            () = replaced_in_silence => Err(replaced()),
            () = self.succession(leader) => Err(replaced()),
        }
    }

    /// Nobody replaces a leader that commits, so the log is left alone for as long as this one says that it does. Each
    /// worker would otherwise be reading a record that lists all workers, twice a second.
    async fn succession(&self, leader: &Incumbent) {
        loop {
            tokio::select! {
                biased;
                () = self.announced.notified() => while timeout(QUIET, self.announced.notified()).await.is_ok() {},
                () = self.environment.succession(leader, SUCCESSION_POLL) => return,
            }
        }
    }

    async fn obey(self: &Arc<Self>, timeline: Timeline, Link { sender, mut receiver }: Link) -> Result<Infallible> {
        let (tickets, askers, heard_of) = Default::default();
        let line = Arc::new(LeaderLink { sender, timeline, tickets, askers, heard_of });
        self.leader.send_replace(Some(line.clone()));
        self.left_out.send_replace(None);
        // These are from before it reached this leader.
        self.environment.silences.take();

        let mut upkeep = interval(UPKEEP_EVERY);
        upkeep.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut has_asked_to_drain, mut has_hurried) = (false, false);
        loop {
            tokio::select! {
                biased;
                () = self.draining.cancelled(), if !has_asked_to_drain => {
                    line.sender.post(&ToLeader::Drain);
                    has_asked_to_drain = true;
                }
                () = self.hurrying.cancelled(), if !has_hurried => {
                    line.sender.post(&ToLeader::DrainNow);
                    has_hurried = true;
                }
                due = upkeep.tick() => {
                    *self.snapshots.awake_until.lock() = Some(due + 2 * UPKEEP_EVERY);
                    line.sender.post(&ToLeader::Reads(self.snapshots.reads()));
                    self.report_symptoms(&line.sender);
                    self.calls.close_idle();
                }
                message = receiver.recv() => self.heard(&line, message?),
            }
        }
    }

    fn heard(self: &Arc<Self>, line: &LeaderLink, message: FromLeader) {
        let assignment_in =
            |generation| self.assignment().ok().filter(|assignment| assignment.terms.generation == generation);
        match message {
            FromLeader::Start(terms) => {
                self.take_assignment(Some(WorkerAssignment::start(self, terms, line.sender.clone())))
            }
            FromLeader::Barrier(generation, barrier) => {
                if let Some(assignment) = assignment_in(generation) {
                    if barrier.commit {
                        self.lease.hear_of_barrier(barrier.epoch);
                    }
                    assignment.queue(barrier);
                }
            }
            FromLeader::Committed(generation, epoch) => {
                *line.heard_of.lock() = epoch;
                self.host.store.bucket().rely_on(Position { timeline: line.timeline, epoch });
                self.announced.notify_waiters();
                self.snapshots.hear_of(epoch);
                self.snapshots.hears_leader.store(true, Ordering::Relaxed);
                if let Some(assignment) = assignment_in(generation) {
                    self.lease.hear_of_commit(generation, epoch);
                    assignment.hear_of(epoch);
                }
            }
            FromLeader::Stop => self.take_assignment(None),
            FromLeader::Outcome(ticket, _) | FromLeader::Status(ticket, _) => {
                if let Some(asker) = line.askers.lock().remove(&ticket) {
                    let _ = asker.send(message);
                }
            }
            FromLeader::Warm(ticket, partitions) => self.start_warming(line.sender.clone(), ticket, partitions),
            FromLeader::Check(peers) => {
                let (this, leader) = (self.clone(), line.sender.clone());
                tokio::spawn(async move {
                    let outcomes = this.environment.check_peers(&this.me.addresses.peer, &peers).await;
                    leader.post(&ToLeader::Checked(outcomes));
                });
            }
            FromLeader::Probe(probe, timeout) => {
                let (this, leader) = (self.clone(), line.sender.clone());
                tokio::spawn(async move { leader.post(&ToLeader::Probed(probe, this.probe(probe, timeout).await)) });
            }
            FromLeader::LeftOut(why) => drop(self.left_out.send_replace(why)),
            FromLeader::SecondHome(partitions) => {
                if let Some(observer) = &self.environment.hooks.second_home_observer
                    && let Ok(assignment) = self.assignment()
                {
                    observer(assignment.terms.generation, &partitions);
                }
                self.second_home.send_if_modified(|named| std::mem::replace(named, partitions.clone()) != partitions);
            }
            FromLeader::LivePeers(addresses) => self.calls.live_peers.set(addresses),
            FromLeader::Released => self.released.cancel(),
            FromLeader::AskTime => line.sender.post(&ToLeader::Time((self.environment.clock)())),
            FromLeader::Leading => {}
        }
    }

    fn take_assignment(&self, assignment: Option<Arc<WorkerAssignment>>) {
        if let Some(old) = self.assignment.send_replace(assignment) {
            *self.assignment_ended_at.lock() = Instant::now();
            old.end();
        }
    }
}
