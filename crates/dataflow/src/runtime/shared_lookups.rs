//! Lookups that the flows of one wave share.
//!
//! Many views read the same table or index, and in an epoch they want overlapping keys of it. So each flow first says which
//! keys it wants. One task looks up their union, and the flows go on with a trace that has the answers at hand. The cost of
//! searching the runs then follows the number of distinct keys, and not the number of views.
//!
//! Sharing never changes an answer. A flow whose keys were not looked up, for whatever reason, looks them up itself, and so
//! it is also the flow that meets any error.

use std::collections::BTreeMap;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use seamline_core::Result;
use seamline_store::{ArrangementId, Sorted, State, Trace};
use tokio::sync::mpsc;

use crate::Host;
use crate::graph::Flow;
use crate::host::run_on;
use crate::operator::Update;

/// A shared lookup costs about twice as much as a plain one. So it is made only if the average key has more readers than this.
const BREAK_EVEN_READERS: usize = 2;

/// A flow's handle on the shared lookup of one arrangement. The lookup starts once all handles are used or dropped.
#[derive(Clone)]
struct Handle {
    keys: mpsc::UnboundedSender<Sorted>,
    /// The arrangement with the keys looked up, if that was worth it.
    trace: Shared<BoxFuture<'static, Option<Trace>>>,
}

/// The shared lookups of one wave. It must be dropped before any flow is waited for.
pub(super) struct SharedLookups(BTreeMap<ArrangementId, Handle>);

/// One flow's handles, each with the index of its input.
#[derive(Default)]
pub(super) struct Handles(Vec<(usize, Handle)>);

impl SharedLookups {
    /// Starts a task for each arrangement in which enough of these flows look keys up.
    pub fn start<'a>(host: &Host, state: &State, flows: impl Iterator<Item = &'a Flow>) -> Self {
        let mut readers = BTreeMap::<_, usize>::new();
        flows.flat_map(shared_inputs).for_each(|(_, id)| *readers.entry(id).or_default() += 1);
        let start = |(id, _): (ArrangementId, _)| {
            let ((keys, requests), task_host, trace) = (mpsc::unbounded_channel(), host.clone(), state.trace(id));
            let task = run_on(&host.foreground, async move {
                task_host.spending.charge(&task_host, id.relation, look_up(&task_host, trace, requests)).await
            });
            (id, Handle { keys, trace: task.map(|trace| trace.ok().flatten()).boxed().shared() })
        };
        Self(readers.into_iter().filter(|&(_, count)| count > BREAK_EVEN_READERS).map(start).collect())
    }

    pub fn handles(&self, flow: &Flow) -> Handles {
        Handles(shared_inputs(flow).filter_map(|(input, id)| Some((input, self.0.get(&id)?.clone()))).collect())
    }
}

impl Handles {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Asks for the keys that an update will look up, and gives it the traces that have them.
    pub async fn look_up(self, flow: &Flow, update: &mut Update) {
        let request = |(input, Handle { keys, trace })| {
            let _ = keys.send(flow.operator.keys_looked_up(update, input));
            (input, trace)
        };
        for (input, trace) in Vec::from_iter(self.0.into_iter().map(request)) {
            if let Some(trace) = trace.await {
                update.before[input] = trace;
            }
        }
    }
}

/// The inputs in which a flow looks keys up, and which other views may read too.
fn shared_inputs(flow: &Flow) -> impl Iterator<Item = (usize, ArrangementId)> {
    let looked_up = flow.inputs.iter().copied().enumerate().take(flow.operator.filter_projects().len());
    looked_up.filter(|(_, id)| id.relation != flow.view())
}

async fn look_up(host: &Host, trace: Trace, mut requests: mpsc::UnboundedReceiver<Sorted>) -> Result<Option<Trace>> {
    let mut wanted = Vec::new();
    while let Some(keys) = requests.recv().await {
        wanted.push(keys);
    }
    let keys = Sorted::merge(&trace.layout().of_key(), &wanted);
    if wanted.iter().map(Sorted::len).sum::<usize>() <= BREAK_EVEN_READERS * keys.len() {
        return Ok(None);
    }
    trace.prelocate(&host.store, &keys, host.tuning.batch_bytes).await.map(Some)
}
