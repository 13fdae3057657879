//! Counts of the rare things that a simulation is for. One that never happens in many seeds isn't being tested.

use std::sync::atomic::{AtomicU64, Ordering};

use tracing::{Event, Level, Subscriber};
use tracing_subscriber::layer::{Context, Layer};

macro_rules! marks {
    ($($mark:ident)*) => {
        #[derive(Clone, Copy, Debug)]
        pub enum Mark { $($mark),* }

        const MARKS: &[Mark] = &[$(Mark::$mark),*];
    };
}

marks! {
    Seed StepChecked CommitChecked ReadChecked StatusChecked

    WorkerCrashed CoordinatorCrashed PowerLost Paused Joined Drained CommitsHeld CrashAtCue
    FailedAfterLanding LandedAfterFailing ReadGarbled CacheDamaged LiveCacheDamaged

    LeaderReplaced DeposedLeaderRefused AppendInDoubt AppendedFromMirror CatalogNotStored WorkerStranded
    GenerationFailed GenerationReplaced DeposedWorkerStepped FailedOver

    ViewCreated StageEnded ViewReady ViewQueued ViewOfConstants ViewRaisedError UnfinishedViewRefused
    RecoveredMidBackfill RecoveredAfterScanEnded RecoveredWhileScanPaused PartitionMovedMidBackfill
    DoneAndUndoneOnOneWorker DroppedMidBackfill DroppedWithoutRecovery RemoteScanRunHere
    StaticTableScannedOnce ShipmentLost PartitionMovedAmidShipment LongBacklogCommitted ViewReplaced ReplacementCancelled RecoveredMidReplacement

    IndexPublished BackfilledFromIndex RecoveredAmidBackfillFromIndex MovedToAnotherIndex IndexOutlivedReader IndexOutlivedName

    BatchRepeated StreamFenced StatementRefused StatementInDoubt DefinitionInDoubt

    ObjectDeleted OrphanDeleted ReadOfLongReplacedObjects

    DiallingCut CommonNodeBlamed MisfitCame LogRestored LogRebuilt

    WorkWasCostly ViewTrailed TrailedWithUpstream TrailedFromItsFirstEpoch PartitionSwept RowSwept ViewRejoined
    RecoveredWhileTrailing PartitionMovedWhileTrailing DroppedWhileTrailing LastWholeResultRead

    ScannerScanned WorkStalled ViewFailed
}

/// Branches that only the nodes' own log gives away.
const LOGGED: &[(&str, Mark)] = &[
    ("is in doubt", Mark::AppendInDoubt),
    ("can't commit yet", Mark::CatalogNotStored),
    ("can't go on:", Mark::GenerationFailed),
    ("is run here instead", Mark::RemoteScanRunHere),
];

static COUNTS: [AtomicU64; MARKS.len()] = [const { AtomicU64::new(0) }; MARKS.len()];

impl Mark {
    pub fn hit(self) {
        self.hit_if(true);
    }

    pub fn hit_if(self, happened: bool) {
        COUNTS[self as usize].fetch_add(happened.into(), Ordering::Relaxed);
    }

    pub fn count(self) -> u64 {
        COUNTS[self as usize].load(Ordering::Relaxed)
    }
}

pub fn all() -> impl Iterator<Item = (Mark, u64)> {
    MARKS.iter().map(|&mark| (mark, mark.count()))
}

/// Counts the [`LOGGED`] marks.
pub struct FromLog;

impl<S: Subscriber> Layer<S> for FromLog {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        if *event.metadata().level() == Level::WARN {
            event.record(&mut |_: &tracing::field::Field, value: &dyn std::fmt::Debug| {
                let text = format!("{value:?}");
                LOGGED.iter().for_each(|(phrase, mark)| mark.hit_if(text.contains(phrase)));
            });
        }
    }
}
