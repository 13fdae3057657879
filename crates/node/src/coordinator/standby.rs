//! A coordinator that stands by, and decides when the leader is gone.
//!
//! There are two signs. If the standby's own link to the leader breaks and the workers no longer hear it either, the
//! generation is stalled anyway, so it takes over at once. This is Raft's pre-vote. Otherwise the standby waits
//! until the log has stood still and the leader has been quiet for some seconds, as one is that can't commit.
//!
//! A standby that reaches no node would find any leader quiet, and no worker could follow it. So it also waits for the
//! leader's pulse in the store to stop.

use std::convert::Infallible;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use seamline_control::message::{FromLeader, ToLeader};
use seamline_core::{Error, Member, Result};
use seamline_store::log::Entry;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::Coordinator;
use super::collect::PULSE_EVERY;
use crate::network::Purpose;

/// How often a standby looks for signs of life, and how many looks in a row must find none.
pub(super) const LOOK_EVERY: Duration = Duration::from_millis(250);
const LOOKS: u32 = 12;
/// A new leader writes nothing while it waits for a missing worker. One that was deposed because nobody can reach it
/// must not take the log back in that time, or the two would take turns for ever.
const LOOKS_AT_A_SUCCESSOR: u32 = 20;
/// How long a standby that reaches no node defers to a leader that lives, but commits nothing. All the workers may have
/// moved to where only the standby can be reached.
const DEFERENCE: Duration = Duration::from_secs(30);

/// How long the coordinators of an earlier release have to show that one leads. A standby takes over in half of that.
const DEFERENCE_TO_AN_EARLIER_RELEASE: Duration = Duration::from_secs(10);

/// How many workers are asked whether they have a leader. A majority of them decides.
const VOTERS: usize = 3;
/// The pause between two such polls.
const POLL_EVERY: Duration = Duration::from_millis(50);

impl Coordinator {
    /// Returns the log's latest entry, once its writer seems gone.
    pub(super) async fn stand_by(&self, has_led: bool) -> Result<Option<Entry>> {
        loop {
            let Some(entry) = self.environment.log.latest().await? else { return Ok(None) };
            // The store may have been mounted over a cluster that this process had founded. Only a restart helps then.
            if entry.commit.is_some() {
                self.bucket.check_cluster(entry.cluster)?;
            }
            // That was this coordinator before it stepped down or restarted; or a twin, to whom it will yield next time.
            if entry.leader == self.me || entry.leader.name == self.me.name && !has_led {
                return Ok(Some(entry));
            }
            let (leader, latest) = (entry.leader.clone(), watch::Sender::new(entry));
            let (quiet_looks, has_lost_leader) = (AtomicU32::new(0), watch::Sender::new(false));
            let watch_log = async {
                let mut looks = if has_led { LOOKS_AT_A_SUCCESSOR } else { LOOKS };
                while latest.borrow().leader == leader {
                    // The leader speaks only to a standby that has stored its proof, so its silence says nothing while that fails.
                    if self.bucket.symptom().is_some() && !self.is_admitted_by(&latest.borrow()) {
                        quiet_looks.store(0, Ordering::Relaxed);
                    }
                    let count = quiet_looks.fetch_add(1, Ordering::Relaxed);
                    if count >= looks {
                        let (entry, began) = (latest.borrow().clone(), Instant::now());
                        let is_wanted = LOOK_EVERY * count >= DEFERENCE || self.may_do_better(&entry).await?;
                        // The leader may have spoken meanwhile.
                        if is_wanted && quiet_looks.load(Ordering::Relaxed) > 0 {
                            break;
                        }
                        quiet_looks.fetch_add(began.elapsed().div_duration_f32(LOOK_EVERY) as u32, Ordering::Relaxed);
                    }
                    sleep(LOOK_EVERY).await;
                    if let Some(entry) = self.environment.log.latest().await?.filter(|it| *it != *latest.borrow()) {
                        latest.send_replace(entry);
                        looks = LOOKS;
                        quiet_looks.store(0, Ordering::Relaxed);
                    }
                }
                Ok::<_, Error>(())
            };
            let poll_workers = async {
                loop {
                    let _ = has_lost_leader.subscribe().wait_for(|has_lost| *has_lost).await;
                    let commit = latest.borrow().commit.clone();
                    let poll = self.are_leaderless(commit.as_ref().map_or(&[], |commit| &commit.members));
                    if timeout(4 * LOOK_EVERY, poll).await == Ok(true) && *has_lost_leader.borrow() {
                        return self.environment.log.latest().await;
                    }
                    sleep(POLL_EVERY).await;
                }
            };
            let reassure = || quiet_looks.store(0, Ordering::Relaxed);
            let entry = tokio::select! {
                biased;
                never = self.listen_to(&latest, reassure, &has_lost_leader) => match never {},
                watched = watch_log => watched.map(|()| Some(latest.borrow().clone()))?,
                entry = poll_workers => entry?,
            };
            if entry.as_ref().is_none_or(|entry| entry.leader == leader) {
                return Ok(entry);
            }
        }
    }

    fn is_admitted_by(&self, entry: &Entry) -> bool {
        self.environment.credentials.present().timeline == Some(entry.timeline)
    }

    /// Whether it reaches any node that `entry` names, or else the leader that has written it shows no sign of life.
    async fn may_do_better(&self, entry: &Entry) -> Result<bool> {
        let members = entry.commit.iter().flat_map(|commit| &commit.members).map(|member| &member.address);
        let dials = members.chain([&entry.leader.address]).map(|address| self.environment.reaches(&address.host_port));
        if FuturesUnordered::from_iter(dials).any(std::future::ready).await {
            return Ok(true);
        }
        Ok(!self.shows_life_within(2 * PULSE_EVERY + LOOK_EVERY).await?)
    }

    /// Whether an earlier release has written `entry`, and still runs the cluster. A claim would upgrade the log, and stop that.
    ///
    /// Its workers alone don't show it, as this store may be a copy of theirs. Only a leader's signs of life do. Those take a
    /// while, and needn't be awaited if this is the only coordinator that the cluster has had, and no old worker answers.
    pub(super) async fn is_led_by_an_earlier_release(&self, entry: &Entry) -> Result<bool> {
        if !self.environment.log.is_of_an_earlier_release().await? {
            return Ok(false);
        }
        let members = entry.commit.iter().flat_map(|commit| &commit.members);
        let dials = FuturesUnordered::from_iter(
            members.map(|member| self.environment.meets_another_release(&member.address.host_port)),
        );
        let is_sole = entry.leader.name == self.me.name && !self.mirror.has_proof_of_another_node(entry).await?;
        if is_sole && !dials.any(std::future::ready).await {
            return Ok(false);
        }
        tracing::warn!("nodes of an earlier release may be running: the store is upgraded only if none of them leads");
        self.shows_life_within(DEFERENCE_TO_AN_EARLIER_RELEASE).await
    }

    /// Whether any leader commits to the store, or writes its pulse there, in the next `span`.
    async fn shows_life_within(&self, span: Duration) -> Result<bool> {
        let before = self.mirror.signs_of_life().await?;
        sleep(span).await;
        Ok(self.mirror.signs_of_life().await? != before)
    }

    /// Sets `has_lost` while a leader that has been heard is out of reach. One that has never been heard may be new, and
    /// its workers on their way to it.
    async fn listen_to(
        &self,
        latest: &watch::Sender<Entry>,
        reassure: impl Fn(),
        has_lost: &watch::Sender<bool>,
    ) -> Infallible {
        let mut has_heard = false;
        loop {
            let entry = latest.borrow().clone();
            if let Ok(mut link) = self.environment.join(&entry, self.introduction(), &self.bucket).await {
                link.sender.give_up_sooner();
                while let Ok(message @ (FromLeader::Leading | FromLeader::AskTime)) = link.receiver.recv().await {
                    if let FromLeader::AskTime = message {
                        link.sender.post(&ToLeader::Time((self.environment.clock)()));
                        continue;
                    }
                    let position = latest.borrow().commit.as_ref().and_then(|commit| commit.lineage.position());
                    if let Some(position) = position.filter(|it| it.timeline == entry.timeline) {
                        self.bucket.rely_on(position);
                    }
                    reassure();
                    has_heard = true;
                    has_lost.send_replace(false);
                }
            }
            has_lost.send_replace(has_heard);
            sleep(LOOK_EVERY).await;
        }
    }

    /// Whether most of some `members`, spread over the list, say that they have no leader.
    async fn are_leaderless(&self, members: &[Member]) -> bool {
        let voters = members.iter().step_by((members.len() / VOTERS).max(1)).take(VOTERS);
        let ask = async |member: &Member| {
            self.environment.dial(&member.address, Purpose::HasLeader).await?.receiver.recv::<bool>().await
        };
        let mut answers = FuturesUnordered::from_iter(voters.map(ask));
        let mut votes_needed = answers.len() / 2 + 1;
        while let Some(has_leader) = answers.next().await {
            votes_needed -= usize::from(has_leader == Ok(false));
            if votes_needed == 0 {
                return true;
            }
        }
        false
    }

    /// Nodes that still take this one for the leader should learn better at once.
    pub(super) async fn turn_away(&self) -> Infallible {
        loop {
            drop(self.environment.accept().await);
        }
    }
}
