//! What one worker can ask of another outside epochs. A request names immutable data and nothing else, so any worker,
//! of any generation, gives the same answer; only a profile also has the answering worker's own accounts, and only the damage that it has met is found.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use seamline_core::cluster::Sample;
use seamline_core::{Error, Extent, PeerAddress, RelationId, Result, Scanner, SqlState};
use seamline_store::{ArrangementId, History, retry};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::Host;
use crate::backfill::shared_scan;
use crate::backfill::step::{Step, Stepped};
use crate::host::panics::contain;
use crate::host::run_on;
use crate::lookup::{LookedUp, LookupRead};
use crate::profile::Profile;
use crate::sample::SampleRead;
use crate::selection::{HistoryRead, PageRead, Selected};

/// How long a step may take on another worker before it is also run here. That is several times what it should take, and its
/// partitions are not yet behind.
const HEDGE_AFTER: Duration = Duration::from_secs(3);

/// Another worker that is to run a step.
#[derive(Clone)]
pub(crate) struct Remote {
    pub caller: Arc<dyn Caller>,
    pub scanner: Scanner,
    /// Whether the step may be run here too, if it takes long there.
    pub is_hedged: bool,
}

/// A part of a read, or a backfill's step.
#[derive(Serialize, Deserialize)]
pub struct Request(pub(crate) Ask);

impl Request {
    /// A copy of it, if it is answered in microseconds and with few bytes, or else has to wait for a disk.
    pub fn if_small(&self) -> Option<Self> {
        match &self.0 {
            Ask::Lookup(read) if read.is_small() => Some(Self(Ask::Lookup(read.clone()))),
            _ => None,
        }
    }
}

/// The answer to a [`Request`].
#[derive(Serialize, Deserialize)]
pub struct Response(pub(crate) Reply);

#[derive(Serialize, Deserialize)]
pub(crate) enum Ask {
    Step(Step),
    Read(PageRead),
    Lookup(Arc<LookupRead>),
    History(HistoryRead),
    Sample(SampleRead),
    /// Of this view, with the worker's manifest.
    Profile(RelationId, Extent),
    /// The bytes of each arrangement in this manifest.
    Storage(Extent),
    /// Which of these views have damaged runs in this manifest.
    Damage(BTreeSet<RelationId>, Extent),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Reply {
    Stepped(Stepped),
    Read(Selected),
    Lookup(LookedUp),
    History(Option<History>),
    Sample(Sample),
    Profile(Profile),
    Storage(Vec<(ArrangementId, u64)>),
    Damage(BTreeMap<RelationId, Error>),
}

/// Reaches other workers.
#[async_trait]
pub trait Caller: Send + Sync {
    /// Has the worker at this peer address [`serve`] the request.
    async fn call(&self, address: &PeerAddress, request: Request) -> Result<Response>;

    /// Whether a call to this address stays within the process.
    fn is_local(&self, _address: &PeerAddress) -> bool {
        false
    }
}

/// Answers a request, on the threads that suit it.
pub async fn serve(host: &Host, request: Request) -> Result<Response> {
    match request.0 {
        Ask::Lookup(read) => Ok(Response(Reply::Lookup(read.run(host).await?))),
        // Their state is so large that moving it would take longer than a lookup.
        other => Box::pin(serve_large(host, other)).await,
    }
}

async fn serve_large(host: &Host, ask: Ask) -> Result<Response> {
    let reply = match ask {
        Ask::Lookup(_) => unreachable!("it is small"),
        Ask::Read(read) => Reply::Read(read.run(host).await?),
        Ask::Sample(read) => Reply::Sample(read.run(host).await?),
        Ask::Profile(view, manifest) => Reply::Profile(Profile::of_worker(host, view, manifest).await?),
        Ask::Storage(manifest) => {
            let manifest = host.store.manifest(manifest).await?;
            Reply::Storage(manifest.sizes().map(|(id, _, bytes)| (id, bytes)).collect())
        }
        Ask::Damage(views, manifest) => {
            let bucket = host.store.bucket();
            let mut segments = host.store.manifest(manifest).await?.segments_in(&bucket.suspects());
            segments.retain(|(relation, _)| views.contains(relation));
            Reply::Damage(bucket.damaged_among(segments).await.into_iter().map(|(view, _, it)| (view, it)).collect())
        }
        Ask::History(read) => Reply::History(read.run(host).await?),
        Ask::Step(step) => {
            let lent = host.in_background();
            Reply::Stepped(run_on(&host.background, async move { contain(step.run(&lent)).await }).await?)
        }
    };
    Ok(Response(reply))
}

/// Starts [`step_at`] in the background.
pub(crate) fn start_step(host: &Host, step: Step, remote: Option<Remote>) -> BoxFuture<'static, Result<Stepped>> {
    let lent = host.clone();
    run_on(&host.background, async move { step_at(&lent, step, remote).await })
}

/// Starts a [`shared_scan`] in the background. It is stopped once no member's result is awaited.
pub(crate) fn start_shared_scan(host: &Host, steps: Vec<Step>) -> Vec<BoxFuture<'static, Result<Stepped>>> {
    let (count, lent) = (steps.len(), host.clone());
    let all = run_on(&host.background, async move { Ok(Arc::new(Mutex::new(shared_scan::run(&lent, &steps).await))) });
    let all = all.shared();
    (0..count).map(|index| all.clone().map(move |all| Ok(std::mem::take(&mut all?.lock()[index]))).boxed()).collect()
}

/// Runs a step at `remote`, if there is one and it answers in time, and otherwise here. A step is a pure function, so where it runs
/// twice, the first result counts.
async fn step_at(host: &Host, step: Step, remote: Option<Remote>) -> Result<Stepped> {
    let here = Box::pin(contain(retry(|| step.run(host))));
    let Some(Remote { caller, scanner: Scanner { name, address, .. }, is_hedged }) = remote else { return here.await };
    let mut there = Box::pin(async {
        match caller.call(&address, Request(Ask::Step(step.with_replicas()))).await.map(|response| response.0) {
            Ok(Reply::Stepped(stepped)) => Some(Ok(Stepped { scanner: Some(name), ..stepped })),
            Ok(_) => Some(Err(SqlState::INTERNAL.error("the wrong reply to a step"))),
            // That goes for a refusal too, as the scanner may have less memory.
            Err(error) => {
                tracing::warn!(%address, %error, "a scan failed there, and is run here instead");
                None
            }
        }
    });
    match if is_hedged { timeout(HEDGE_AFTER, &mut there).await } else { Ok((&mut there).await) } {
        Ok(Some(outcome)) => outcome,
        Ok(None) => here.await,
        Err(_) => tokio::select! {
            biased;
            Some(outcome) = there => outcome,
            outcome = here => outcome,
        },
    }
}

impl fmt::Debug for Request {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Request").finish_non_exhaustive()
    }
}

impl fmt::Debug for Response {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Response").finish_non_exhaustive()
    }
}
