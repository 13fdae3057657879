//! Questions to another worker, which need no generation. None but a write, a task or a signal changes anything.
//!
//! A link carries one call at a time. So a point read never waits behind a page of a scan, and dropping a call
//! cancels it at the other end too.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use seamline_control::message::Progress;
use seamline_core::cluster::{Costs, PartitionScan, SessionStatus, Signal};
use seamline_core::write::Write;
use seamline_core::{Extent, Member, PeerAddress, Result, SqlState, WorkerIndex};
use seamline_dataflow::{Caller, Host, Request, Response};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use super::convoys::{self, Convoys};
use super::exchange::grid_of;
use super::peers::LivePeers;
use super::{Shared, WorkerAssignment, recovering};
use crate::Environment;
use crate::network::{Link, Purpose};

const KEEP_IDLE_FOR: Duration = Duration::from_secs(10);
/// How long a worker that is left out tries to reach a member. What it needs for that may be just what has failed.
const LINK_TIMEOUT_IF_LEFT_OUT: Duration = Duration::from_millis(500);

#[derive(Serialize, Deserialize)]
enum Call {
    /// Answered with a `Result<Response>`.
    Dataflow(Box<Request>),
    /// Answered with a `Result<Vec<Answer>>`.
    Convoy(Vec<Request>),
    /// Answered with a `Result<Vec<PartitionScan>>`.
    Scans,
    /// From a worker without an assignment. Answered with [`Passed`].
    Write(Write),
    /// Answered with a `Result<Costs>`, by this manifest of the worker's.
    Costs(Extent),
    /// Answered with a `Result<Vec<SessionStatus>>`.
    Sessions,
    /// For the session with this pid. Answered with a `Result<bool>`: whether there is one.
    Signal(i32, Signal),
    /// Answered with a `Result<Vec<Option<Bytes>>>`: what the disk cache has of these.
    OnDisk(Vec<Extent>),
    /// For its [`TaskRunner`](seamline_core::cluster::TaskRunner). Answered with a `Result<Bytes>`.
    Task(Bytes),
    /// The protocol's cancel request, with its pid and its secret. Answered with a `Result<bool>`: whether a session has both.
    Cancel(i32, i32),
}

/// What becomes of a write that was passed on.
#[derive(Serialize, Deserialize)]
enum Passed {
    /// There is capacity for it. Answered with `true`, as its client is still waiting.
    IsItWanted,
    /// With the count of each of its bulk statements.
    Done(Result<u64>, Vec<u64>),
}

/// Asks whether a write that was passed on is still wanted, and returns the commits before that. While it was on its way
/// its client may have given up, flushed, and seen that nothing happened. A flush after the answer takes another commit.
pub(super) async fn confirm(link: &mut Link, assignment: &WorkerAssignment) -> Result<u64> {
    let commits = assignment.inbox.commits();
    link.sender.send(&Passed::IsItWanted).await?;
    link.receiver.recv::<bool>().await.map(|_| commits)
}

pub(super) struct Calls {
    own_address: PeerAddress,
    host: Host,
    environment: Environment,
    pub(super) live_peers: LivePeers,
    /// By address, the links that are not in use, and since when.
    idle: Mutex<BTreeMap<PeerAddress, Vec<(Link, Instant)>>>,
    convoys: Convoys,
    this: Weak<Self>,
}

impl Calls {
    pub(super) fn new(own_address: PeerAddress, host: Host, environment: Environment) -> Arc<Self> {
        let (live_peers, idle, convoys) = Default::default();
        Arc::new_cyclic(|this| Self { own_address, host, environment, live_peers, idle, convoys, this: this.clone() })
    }

    pub(super) fn close_idle(&self) {
        self.idle.lock().retain(|_, links| {
            links.retain(|(_, since)| since.elapsed() < KEEP_IDLE_FOR);
            !links.is_empty()
        });
    }

    pub(super) async fn costs(&self, member: &Member) -> Result<Costs> {
        self.ask(&member.address, Call::Costs(member.manifest)).await
    }

    pub(super) async fn sessions(&self, address: &PeerAddress) -> Result<Vec<SessionStatus>> {
        self.ask(address, Call::Sessions).await
    }

    pub(super) async fn signal(&self, address: &PeerAddress, pid: i32, signal: Signal) -> Result<bool> {
        self.ask(address, Call::Signal(pid, signal)).await
    }

    pub(super) async fn cancel(&self, address: &PeerAddress, pid: i32, secret: i32) -> Result<bool> {
        self.ask(address, Call::Cancel(pid, secret)).await
    }

    pub(super) async fn on_disk(&self, address: &PeerAddress, extents: Vec<Extent>) -> Result<Vec<Option<Bytes>>> {
        self.ask(address, Call::OnDisk(extents)).await
    }

    pub(super) async fn task(&self, address: &PeerAddress, task: Bytes) -> Result<Bytes> {
        self.ask(address, Call::Task(task)).await
    }

    fn reuse(&self, address: &PeerAddress) -> Option<Link> {
        let mut idle = self.idle.lock();
        let links = idle.get_mut(address)?;
        std::iter::from_fn(|| links.pop()).map(|(link, _)| link).find(|link| !link.sender.is_broken())
    }

    async fn ask<T: DeserializeOwned>(&self, address: &PeerAddress, call: Call) -> Result<T> {
        let asking = async { self.ask_on(self.link(address).await?, address, call).await? };
        self.live_peers.unless_gone(address, asking).await
    }

    async fn link(&self, address: &PeerAddress) -> Result<Link> {
        match self.reuse(address) {
            Some(link) => Ok(link),
            None => self.environment.dial(address, Purpose::Call).await,
        }
    }

    /// The outer error means that no answer came.
    async fn ask_on<T: DeserializeOwned>(
        &self,
        mut link: Link,
        address: &PeerAddress,
        call: Call,
    ) -> Result<Result<T>> {
        link.sender.send(&call).await?;
        let answer = link.receiver.recv().await?;
        self.put_back(address, link);
        Ok(answer)
    }

    fn put_back(&self, address: &PeerAddress, link: Link) {
        self.idle.lock().entry(address.to_owned()).or_default().push((link, Instant::now()));
    }
}

#[async_trait]
impl Caller for Calls {
    async fn call(&self, address: &PeerAddress, request: Request) -> Result<Response> {
        if self.is_local(address) {
            return seamline_dataflow::serve(&self.host, request).await;
        }
        if let Some(small) = request.if_small() {
            let (answer, is_first) = self.convoys.join(address, small);
            if is_first {
                let (this, address) = (self.this.upgrade().expect("it is in use"), address.clone());
                let carry = async move {
                    this.convoys.carry(&address, |all| Box::pin(this.ask(&address, Call::Convoy(all)))).await
                };
                tokio::spawn(carry);
            }
            if let Ok(Some(answer)) = answer.await {
                return answer;
            }
        }
        Box::pin(self.ask(address, Call::Dataflow(Box::new(request)))).await
    }

    fn is_local(&self, address: &PeerAddress) -> bool {
        *address == self.own_address
    }
}

impl Shared {
    pub(super) async fn answer_calls(&self, mut link: Link) -> Result<()> {
        let sender = link.sender.clone();
        loop {
            let sending = match link.receiver.recv().await? {
                Call::Convoy(requests) => sender.send(&Result::<_>::Ok(convoys::answer(&self.host, requests))).await,
                Call::Scans => sender.send(&self.own_scans()).await,
                Call::Costs(manifest) => sender.send(&self.own_costs(manifest).await).await,
                Call::Sessions => sender.send(&Result::<_>::Ok(self.own_sessions())).await,
                Call::Cancel(pid, secret) => sender.send(&Result::<_>::Ok(self.cancel_own_session(pid, secret))).await,
                Call::Signal(pid, signal) => sender.send(&Result::<_>::Ok(self.signal_own_session(pid, signal))).await,
                Call::OnDisk(extents) => sender.send(&Result::<_>::Ok(self.host.store.on_disk(&extents).await)).await,
                Call::Write(write) => {
                    let (counts, outcome) = (write.bulk_counts(), self.write(write, Some(&mut link)).await);
                    let counts = counts.lock().expect("never poisoned").clone();
                    sender.send(&Passed::Done(outcome, counts)).await
                }
                Call::Task(task) => tokio::select! {
                    biased;
                    () = sender.broken() => return Ok(()),
                    answer = self.run_task(task) => sender.send(&answer).await,
                },
                Call::Dataflow(request) => tokio::select! {
                    biased;
                    () = sender.broken() => return Ok(()),
                    response = seamline_dataflow::serve(&self.host, *request) => sender.send(&response).await,
                },
            };
            sending?;
        }
    }

    pub(super) async fn run_task(&self, task: Bytes) -> Result<Bytes> {
        self.task_runner.get().ok_or_else(recovering)?.clone().run(task).await
    }

    fn own_scans(&self) -> Result<Vec<PartitionScan>> {
        let scans = self.assignment()?.scans.lock().clone();
        Ok(scans.ok_or_else(recovering)?.rows())
    }

    /// A link to another member of the last commit.
    async fn link_to_a_member(&self) -> Result<(PeerAddress, Link)> {
        let latest = self.snapshots.latest().await?;
        let member = latest.commit.members.iter().find(|member| member.name != self.me.name).ok_or_else(recovering)?;
        let (address, peers) = (&member.address, &self.calls.live_peers);
        Ok((address.clone(), peers.unless_gone(address, self.calls.link(address)).await?))
    }

    /// Has a member of the last commit carry out a statement.
    pub(super) async fn pass_on(&self, write: Write) -> Result<u64> {
        let (address, mut link) = match self.check_included() {
            Ok(()) => self.link_to_a_member().await?,
            Err(why) => timeout(LINK_TIMEOUT_IF_LEFT_OUT, self.link_to_a_member()).await.map_err(|_| why)??,
        };
        let bulk_counts = write.bulk_counts();
        link.sender.send(&Call::Write(write)).await?;
        let mut answer = link.receiver.recv().await?;
        if let Passed::IsItWanted = answer {
            link.sender.send(&true).await?;
            answer = link.receiver.recv().await.unwrap_or(answer);
        }
        let Passed::Done(outcome, counts) = answer else {
            return Err(SqlState::OUTCOME_UNKNOWN.error("the worker that took the write was lost before it answered"));
        };
        self.calls.put_back(&address, link);
        *bulk_counts.lock().expect("never poisoned") = counts;
        outcome
    }

    pub(super) async fn scans(&self) -> Result<Vec<PartitionScan>> {
        if self.is_outsider() {
            let commit = &self.snapshots.latest().await?.commit;
            let asked = commit.members.iter().map(|member| self.calls.ask(&member.address, Call::Scans));
            let scans: Vec<Vec<_>> = try_join_all(asked).await?;
            let is_whole = self.snapshots.latest().await?.generation == commit.generation;
            return if is_whole { Ok(scans.concat()) } else { Err(recovering()) };
        }
        let assignment = self.assignment()?;
        let others = (0..assignment.terms.workers.len()).filter(|&member| member != assignment.me);
        let theirs = try_join_all(others.map(|member| self.scans_of(&assignment, member))).await?;
        let scans = self.own_scans()?.into_iter().chain(theirs.into_iter().flatten()).collect();
        // Across a change of owners, partitions could be missing, listed twice, or behind what is committed.
        if self.snapshots.latest().await?.generation == assignment.terms.generation {
            Ok(scans)
        } else {
            Err(recovering())
        }
    }

    /// No epoch notices a cut between two members that aren't neighbours, so the leader is told of that here.
    async fn scans_of(&self, assignment: &WorkerAssignment, member: WorkerIndex) -> Result<Vec<PartitionScan>> {
        let (name, address) = &assignment.terms.workers[member];
        let link = self.calls.link(address).await.inspect_err(|_| {
            if !grid_of(assignment, &self.environment).neighbours_of(assignment.me).contains(&member) {
                assignment.leader.report(Progress::Unreachable(name.clone()));
            }
        })?;
        self.calls.ask_on(link, address, Call::Scans).await?
    }
}
