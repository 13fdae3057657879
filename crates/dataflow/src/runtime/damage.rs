//! What becomes of the views whose stored state is damaged. The leader has them built anew, all at once.
//!
//! > **Invariant.** No epoch and no step runs on a view that lacks some of its rows.
//!
//! Damage is met in two ways:
//!
//! * **By a recovery,** in a record of the WAL. Its views are then [`LostViews`]. The generation ends before its first epoch, and the
//!   next one begins by dropping their state.
//! * **By a view's work,** in a run, which fails every read of itself. That view trails, and the generation goes on. A [`Survey`]
//!   finds the other views with runs in the damaged parts of the same objects, whose upkeep might never read them.
//!
//! Damage that only a query or a compaction has met holds nothing up, and may pass. Its views stay, and are [listed](crate::unreadable).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use seamline_core::catalog::{Definition, ViewState};
use seamline_core::{BuildProgress, EpochReport, Error, Extent, RelationId, Result};
use tokio::time::timeout;

use super::Dataflow;

/// How long the epoch that starts a [`Survey`] waits for it. One of many objects goes on beside the next epochs.
const SURVEY_WAIT: Duration = Duration::from_secs(1);

/// The views whose state a recovery hasn't taken over, each with the reason.
pub(super) type LostViews = BTreeMap<RelationId, Error>;

/// The task that finds which of the views' segments are damaged, in the objects where reads have met damage.
pub(super) type Survey = BoxFuture<'static, Result<BTreeSet<Extent>>>;

impl Dataflow {
    /// Fails unless these `definitions` drop the state of all lost views, before any of them could pass it on to another relation.
    pub(super) fn check_lost_views(&mut self, definitions: &[Definition]) -> Result<()> {
        for definition in definitions {
            match definition {
                Definition::Drop(id) | Definition::SetState(id, ViewState::Queued | ViewState::Failed(_)) => {
                    self.lost_views.remove(id);
                }
                Definition::Swap(..)
                | Definition::SwapTogether(_)
                | Definition::TakeOver { .. }
                | Definition::Publish(..) => break,
                _ => {}
            }
        }
        self.failed.extend(self.lost_views.keys());
        self.lost_views.values().next().map_or(Ok(()), |error| Err(error.clone()))
    }

    /// Ends the work of the views that have met `damage` in an epoch, which has left them trailing.
    pub(super) fn give_up_on(&mut self, damage: BTreeMap<RelationId, Error>) {
        damage
            .values()
            .take(1)
            .for_each(|error| tracing::error!(%error, views = damage.len(), "views have met damage"));
        for (id, error) in damage {
            self.views.get_mut(&id).and_then(|view| view.build.as_mut()).expect("it trails").hopeless = Some(error);
        }
    }

    /// Adds the views that a survey has found damaged to an epoch's `report`. As a rule that is the epoch which has met the damage.
    ///
    /// Until then the report leaves out the damage that backfills have met. One that has only read a damaged view is to wait for that
    /// to be built again, and not to fail.
    pub(super) async fn report_damage(&mut self, report: &mut EpochReport) -> Result<()> {
        let has_met_damage = |part: &BuildProgress| part.hopeless.as_ref().is_some_and(Error::is_damage);
        let outcome = match &mut self.survey {
            Some(survey) => survey.now_or_never(),
            None if report.builds.iter().any(has_met_damage) => {
                let Some(survey) = self.start_survey() else { return Ok(()) };
                timeout(SURVEY_WAIT, self.survey.insert(survey)).await.ok()
            }
            None => return Ok(()),
        };
        let Some(damaged) = outcome.transpose()? else {
            let backfills = report.builds.iter_mut().filter(|part| part.overrun.is_none() && has_met_damage(part));
            backfills.for_each(|part| part.hopeless = None);
            return Ok(());
        };
        self.survey = None;
        let objects = BTreeSet::from_iter(damaged.iter().map(|extent| extent.object));
        objects.iter().for_each(|object| tracing::error!("object {object} is damaged, so its views are built again"));
        // Some of them may have been by now.
        let segments = self.state.segments_in(&objects).into_iter();
        report.damaged = segments.filter(|(_, extent)| damaged.contains(extent)).map(|(view, _)| view).collect();
        Ok(())
    }

    /// A survey of the suspect segments, unless there are none.
    fn start_survey(&self) -> Option<Survey> {
        let (bucket, segments) = (self.host.store.bucket().clone(), self.suspect_segments());
        (!segments.is_empty()).then(|| {
            self.host.storing.run(async move {
                Ok(bucket.damaged_among(segments).await.into_iter().map(|(_, extent, _)| extent).collect())
            })
        })
    }

    /// The views' segments in the objects where any read has met damage.
    pub(super) fn suspect_segments(&self) -> Vec<(RelationId, Extent)> {
        let mut segments = self.state.segments_in(&self.host.store.bucket().suspects());
        segments.retain(|(relation, _)| self.views.contains_key(relation));
        segments
    }
}
