//! What one worker can ask of another outside epochs. A request names immutable data and nothing else, so any worker,
//! of any generation, gives the same answer; only a profile also has the answering worker's own accounts.
//!
//! A step or a merge may bring a [loan](seamline_store::Loan) of objects to write, so such a request is never sent twice.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use seamline_core::cluster::Sample;
use seamline_core::memory::Headroom;
use seamline_core::{Extent, PeerAddress, RelationId, Result, Scanner, SqlState};
use seamline_store::{ArrangementId, BorrowedRuns, HEDGE_LOAN_AFTER, History, MergePart, Merger, hedge, retry};
use serde::{Deserialize, Serialize};

use crate::Host;
use crate::backfill::offload::{self, Laggards, Lender, StoreOrder, StoredOutput, Takeovers};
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
    /// If it is to store the step's output: what that takes, and the bound on such steps that are run here after all.
    pub lent: Option<(Lender, Arc<Takeovers>)>,
}

/// A part of a read, or a backfill's step or merge.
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
    Step(Step, Option<StoreOrder>),
    Merge(MergePart),
    Read(PageRead),
    Lookup(Arc<LookupRead>),
    History(HistoryRead),
    Sample(SampleRead),
    /// Of this view, with the worker's manifest.
    Profile(RelationId, Extent),
    /// The bytes of each arrangement in this manifest.
    Storage(Extent),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Reply {
    Stepped(Stepped, Option<StoredOutput>),
    Merged(BorrowedRuns),
    Read(Selected),
    Lookup(LookedUp),
    History(Option<History>),
    Sample(Sample),
    Profile(Profile),
    Storage(Vec<(ArrangementId, u64)>),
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
        Ask::History(read) => Reply::History(read.run(host).await?),
        Ask::Step(step, order) => {
            let lent = host.in_background();
            let work = async move {
                let Some(order) = order else { return Ok(Reply::Stepped(step.run(&lent).await?, None)) };
                let mut stepped = offload::run_for_a_layer(&lent, step).await?;
                let stored = order.fill(&lent, &mut stepped).await?;
                Ok(Reply::Stepped(stepped, stored))
            };
            run_on(&host.background, contain(work)).await?
        }
        Ask::Merge(part) => {
            let lent = host.in_background();
            let work = async move {
                let _headroom = Headroom::claim(lent.tuning.step_bytes()).await;
                part.run(&lent.store, lent.tuning.sizes).await
            };
            Reply::Merged(run_on(&host.background, contain(work)).await?)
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
    let Some(remote) = remote else { return here.await };
    let there = Box::pin(async {
        // That goes for a refusal too, as the scanner may have less memory.
        let (outcome, address) = (remote.run(host, &step).await, &remote.scanner.address);
        outcome
            .inspect_err(|error| tracing::warn!(%address, %error, "a scan failed there, and is run here instead"))
            .ok()
            .map(Ok)
    });
    let nothing_done = Ok(Stepped { page_rows: step.page_rows, ..Stepped::default() });
    let (delay, here) = match &remote.lent {
        Some((_, takeovers)) => (HEDGE_LOAN_AFTER, takeovers.run(here).map(|it| it.unwrap_or(nothing_done)).boxed()),
        None => (HEDGE_AFTER, here.boxed()),
    };
    let stepped = hedge(remote.is_hedged.then_some(delay), there, here).await?;
    if let (None, Some((lender, _))) = (&stepped.scanner, &remote.lent) {
        lender.laggards.note(&remote.scanner);
    }
    Ok(stepped)
}

impl Remote {
    async fn run(&self, host: &Host, step: &Step) -> Result<Stepped> {
        let lender = self.lent.as_ref().map(|(lender, _)| lender);
        let (lent, order) = lender.map(|lender| lender.order(&host.tuning)).unzip();
        let request = Request(Ask::Step(step.with_replicas(), order));
        let Reply::Stepped(stepped, stored) = self.caller.call(&self.scanner.address, request).await?.0 else {
            return Err(SqlState::INTERNAL.error("the wrong reply to a step"));
        };
        let layers = match lender.zip(lent).zip(stored) {
            Some(((lender, lent), stored)) => lender.adopt(lent, stored).await?,
            None => Vec::new(),
        };
        Ok(Stepped { layers, scanner: Some(self.scanner.name.clone()), ..stepped })
    }
}

/// Sends parts of merges to a `scanner`.
pub(crate) fn merger(caller: Arc<dyn Caller>, scanner: Scanner, laggards: Arc<Laggards>) -> Merger {
    Arc::new(move |part| {
        let (caller, scanner, laggards) = (caller.clone(), scanner.clone(), laggards.clone());
        let merge = async move {
            match laggards.watch(&scanner, caller.call(&scanner.address, Request(Ask::Merge(part)))).await?.0 {
                Reply::Merged(runs) => Ok(runs),
                _ => Err(SqlState::INTERNAL.error("the wrong reply to a merge")),
            }
        };
        merge.boxed()
    })
}

impl fmt::Debug for Request {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = match self.0 {
            Ask::Step(..) => "step",
            Ask::Merge(_) => "merge",
            _ => "read",
        };
        f.debug_struct("Request").field("kind", &kind).finish_non_exhaustive()
    }
}

impl fmt::Debug for Response {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Response").finish_non_exhaustive()
    }
}
