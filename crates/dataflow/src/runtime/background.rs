//! Keeps backfills going: takes the results of finished steps, starts the next ones, and [ships](super::shipment) their output.
//!
//! That goes on during an epoch too, which among many workers mostly waits for its peers' frames. An epoch appends nothing until its
//! last round has ended. So a step that starts before then reads what it would have read just before the barrier, and is as of the
//! epoch before. Only a barrier's definitions change arrangements earlier, and an epoch with any that do starts no steps.

use std::collections::BTreeMap;
use std::mem::replace;
use std::pin::pin;
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::future::poll_fn;
use seamline_core::catalog::{Definition, ViewState};
use seamline_core::{Barrier, RelationId, Result};
use seamline_store::State;

use super::scheduler::Scheduler;
use super::view::View;
use crate::Host;
use crate::exchange::Exchange;

type Views = BTreeMap<RelationId, View>;

/// The parts of a worker that its backfills need.
pub(super) struct Background<'a> {
    pub host: &'a Host,
    pub exchange: &'a Exchange,
    pub state: &'a State,
    pub scheduler: &'a mut Scheduler,
    pub views: &'a mut Views,
}

impl Background<'_> {
    /// Starts the steps that may start, and begins to store the output that is due.
    pub fn advance(&mut self) {
        self.scheduler.launch(self.views, self.state);
        self.ship(None);
    }

    /// Takes the results of the steps that have finished, and of the shipments that have been stored. It is ready if there were any.
    pub fn poll(&mut self, context: &mut Context) -> Poll<Result<()>> {
        let mut outcome = self.scheduler.poll(self.views, context)?.map(Ok);
        for (id, view) in &mut *self.views {
            for shipment in view.build.iter_mut().flat_map(|build| &mut build.shipments) {
                if let Some((_, task)) = &mut shipment.storing
                    && let Poll::Ready(packed) = task.poll_unpin(context)
                {
                    shipment.finish_storing(packed?.get(id));
                    outcome = Poll::Ready(Ok(()));
                }
            }
        }
        outcome
    }

    /// Keeps the backfills of its views, which are [lent](lend), going whenever this part of an `epoch` waits.
    pub async fn beside<T>(mut self, epoch: impl Future<Output = Result<T>>) -> Result<T> {
        let mut epoch = pin!(epoch);
        poll_fn(|context| {
            let outcome = epoch.as_mut().poll(context);
            if outcome.is_pending() && !self.views.is_empty() && self.poll(context)?.is_ready() {
                self.advance();
                // The new steps have yet to be polled, and the epoch goes first.
                context.waker().wake_by_ref();
            }
            outcome
        })
        .await
    }
}

/// Takes the builds that are to go on during the epoch of this `barrier` out of the `views`. Each leaves a stand-in, which keeps its
/// view out of the rounds, and says why it trails.
pub(super) fn lend(views: &mut Views, barrier: &Barrier) -> Views {
    let keeps_rows = |definition: &Definition| {
        matches!(
            definition,
            Definition::Create(..)
                | Definition::NoteReader(..)
                | Definition::Measure(..)
                | Definition::SetState(_, ViewState::Backfilling { .. } | ViewState::Ready { .. })
        )
    };
    // The scheduler still follows the last barrier, which may have allowed more.
    let allowance = &barrier.allowance;
    if !barrier.definitions.iter().all(keeps_rows) || !allowance.starts_steps || allowance.stops_new_views {
        return Views::new();
    }
    let lend_one = |(&id, view): (&RelationId, &mut View)| {
        let build = view.build.as_mut().filter(|build| !build.is_joining)?;
        let build = Some(replace(build, build.stand_in()));
        Some((id, View { graph: view.graph.clone(), made_by: view.made_by, build }))
    };
    views.iter_mut().filter_map(lend_one).collect()
}

/// Puts the builds that were `lent` back in the place of their stand-ins.
pub(super) fn give_back(views: &mut Views, lent: Views) {
    for (id, View { build, .. }) in lent {
        views.get_mut(&id).expect("no view goes during the rounds").build = build;
    }
}
