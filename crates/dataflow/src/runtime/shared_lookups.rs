//! Lookups that the flows of one wave share.
//!
//! Many views read the same table or index, and in an epoch they want overlapping keys of it. So each flow first says which
//! keys it wants. One task looks up their union, and the flows go on with a trace that has the answers at hand. The cost of
//! searching the runs then follows the number of distinct keys, and not the number of views.
//!
//! Aggregates that can work on small groups share more: they say which changes they want, and get those groups unpacked.
//!
//! Sharing never changes an answer. A flow whose keys were not looked up, for whatever reason, looks them up itself, and so
//! it is also the flow that meets any error.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::buffer::BooleanBuffer;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use seamline_core::Result;
use seamline_store::{ArrangementId, Sorted, State, Trace};
use tokio::sync::mpsc;

use crate::Host;
use crate::graph::Flow;
use crate::host::run_on;
use crate::operator::{SharedGroups, Update};
use crate::output::Output;

/// A shared lookup costs about twice as much as a plain one. So it is made only if the average key has more readers than this.
const BREAK_EVEN_READERS: usize = 2;

/// A flow's handle on the shared lookup of one arrangement. The lookup starts once all handles are used or dropped.
#[derive(Clone)]
struct Handle<Request, Answer> {
    requests: mpsc::UnboundedSender<Request>,
    /// None if the lookup wasn't worth it.
    answer: Shared<BoxFuture<'static, Option<Answer>>>,
}

/// It takes keys, and gives the arrangement with those looked up.
type KeysHandle = Handle<Sorted, Trace>;
/// It takes all of the epoch's changes, with a mark on those that are wanted.
type GroupsHandle = Handle<(Sorted, BooleanBuffer), Arc<SharedGroups>>;

/// The shared lookups of one wave. It must be dropped before any flow is waited for.
pub(super) struct SharedLookups<'a> {
    state: &'a State,
    keys: BTreeMap<ArrangementId, KeysHandle>,
    groups: BTreeMap<ArrangementId, GroupsHandle>,
}

/// One flow's handles.
#[derive(Default)]
pub(super) struct Handles {
    /// Each with the index of its input.
    keys: Vec<(usize, KeysHandle)>,
    groups: Option<GroupsHandle>,
}

impl<Request: Send + 'static, Answer: Clone + Send + Sync + 'static> Handle<Request, Answer> {
    /// Starts a task that gathers all requests for an arrangement, and then calls `answer`.
    fn start<F: Future<Output = Result<Option<Answer>>> + Send>(
        (host, state): (&Host, &State),
        id: ArrangementId,
        answer: impl FnOnce(Host, Trace, Vec<Request>) -> F + Send + 'static,
    ) -> (ArrangementId, Self) {
        let ((requests, mut queue), task_host, trace) = (mpsc::unbounded_channel(), host.clone(), state.trace(id));
        let task = run_on(&host.foreground, async move {
            let mut all = Vec::new();
            while let Some(request) = queue.recv().await {
                all.push(request);
            }
            task_host.spending.charge(&task_host, id.relation, answer(task_host.clone(), trace, all)).await
        });
        (id, Self { requests, answer: task.map(|answer| answer.ok().flatten()).boxed().shared() })
    }

    fn ask(self, request: Request) -> impl Future<Output = Option<Answer>> {
        let _ = self.requests.send(request);
        self.answer
    }
}

impl<'a> SharedLookups<'a> {
    /// Starts a task for each arrangement in which enough of these flows look keys up.
    pub fn start<'b>(host: &Host, state: &'a State, flows: impl Iterator<Item = &'b Flow>) -> Self {
        let [mut of_keys, mut of_groups] = [(); 2].map(|()| BTreeMap::<_, usize>::new());
        for flow in flows {
            shared_inputs(flow).for_each(|(_, id)| *of_keys.entry(id).or_default() += 1);
            grouped_input(flow, state).into_iter().for_each(|id| *of_groups.entry(id).or_default() += 1);
        }
        of_keys.retain(|_, readers| *readers > BREAK_EVEN_READERS);
        of_groups.retain(|_, readers| *readers > 1);
        let keys = of_keys.into_keys().map(|id| Handle::start((host, state), id, look_up_keys)).collect();
        let groups = of_groups.into_keys().map(|id| Handle::start((host, state), id, look_up_groups)).collect();
        Self { state, keys, groups }
    }

    pub fn handles(&self, flow: &Flow) -> Handles {
        Handles {
            keys: shared_inputs(flow).filter_map(|(input, id)| Some((input, self.keys.get(&id)?.clone()))).collect(),
            groups: grouped_input(flow, self.state).and_then(|id| self.groups.get(&id).cloned()),
        }
    }
}

impl Handles {
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty() && self.groups.is_none()
    }

    /// Asks for the groups that an update changes, and leaves it only the changes to those that aren't small.
    pub async fn take_small_groups(
        &mut self,
        flow: &Flow,
        update: &mut Update,
        output: &mut Output<'_>,
    ) -> Result<Option<Arc<SharedGroups>>> {
        let Some(handle) = self.groups.take() else { return Ok(None) };
        let changes = update.added_up()?.remove(0);
        let wanted = flow.operator.filter_projects()[0].passing(changes.changes(), output);
        Ok(handle.ask((changes, wanted)).await.inspect(|groups| update.changes[0] = vec![groups.rest.clone()]))
    }

    /// Asks for the keys that an update will look up, and gives it the traces that have them.
    pub async fn look_up(self, flow: &Flow, update: &mut Update) {
        let ask = |(input, handle): (_, KeysHandle)| (input, handle.ask(flow.operator.keys_looked_up(update, input)));
        for (input, trace) in Vec::from_iter(self.keys.into_iter().map(ask)) {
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

/// The one such input whose small groups it can work on, if there is one.
fn grouped_input(flow: &Flow, state: &State) -> Option<ArrangementId> {
    let (_, id) = shared_inputs(flow).next()?;
    flow.operator.of_small_groups(state.trace(id).layout()).map(|_| id)
}

async fn look_up_keys(host: Host, trace: Trace, wanted: Vec<Sorted>) -> Result<Option<Trace>> {
    let keys = Sorted::merge(&trace.layout().of_key(), &wanted);
    if wanted.iter().map(Sorted::len).sum::<usize>() <= BREAK_EVEN_READERS * keys.len() {
        return Ok(None);
    }
    trace.prelocate(&host.store, &keys, host.tuning.batch_bytes).await.map(Some)
}

async fn look_up_groups(
    host: Host,
    trace: Trace,
    requests: Vec<(Sorted, BooleanBuffer)>,
) -> Result<Option<Arc<SharedGroups>>> {
    let Some((changes, wanted)) = requests.into_iter().reduce(|(changes, a), (_, b)| (changes, &a | &b)) else {
        return Ok(None);
    };
    Ok(SharedGroups::look_up(&host, &trace, changes.filter(&wanted.into())).await?.map(Arc::new))
}
