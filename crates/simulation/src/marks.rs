//! Counts of the rare things that a simulation is for. One that never happens in many seeds isn't being tested.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use seamline_core::RelationId;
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
    FailedAfterLanding LandedAfterFailing ReadGarbled CacheDamaged

    LeaderReplaced DeposedLeaderRefused AppendInDoubt CatalogNotStored WorkerStranded
    GenerationFailed GenerationReplaced DeposedWorkerStepped FailedOver

    ViewCreated StageEnded ViewReady ViewQueued ViewOfConstants ViewRaisedError UnfinishedViewRefused
    RecoveredMidBackfill RecoveredAfterScanEnded RecoveredWhileScanPaused PartitionMovedMidBackfill
    DoneAndUndoneOnOneWorker DroppedMidBackfill DroppedWithoutRecovery RemoteScanRunHere ReadAheadRestarted
    StaticTableScannedOnce

    BatchRepeated StreamFenced StatementRefused StatementInDoubt DefinitionInDoubt

    ObjectDeleted OrphanDeleted ReadOfLongReplacedObjects

    ScannerScanned ViewOverranBudget ViewFailed ViewHalted
}

/// Branches that only the nodes' own log gives away.
const LOGGED: &[(&str, Mark)] = &[
    ("is in doubt", Mark::AppendInDoubt),
    ("can't commit yet", Mark::CatalogNotStored),
    ("can't go on:", Mark::GenerationFailed),
    ("is run here instead", Mark::RemoteScanRunHere),
    ("a read-ahead is taking too long", Mark::ReadAheadRestarted),
    ("is cut off: one epoch's", Mark::ViewOverranBudget),
    ("is cut off: it was dropped", Mark::ViewHalted),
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

/// The views that have overrun their budgets, as the log names them.
static OVERRUN: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());

pub fn has_overrun(view: RelationId) -> bool {
    OVERRUN.lock().contains(&format!("{view:?}"))
}

/// Counts the [`LOGGED`] marks.
pub struct FromLog;

impl<S: Subscriber> Layer<S> for FromLog {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        if *event.metadata().level() == Level::WARN {
            let overruns = Mark::ViewOverranBudget.count();
            event.record(&mut |field: &tracing::field::Field, value: &dyn std::fmt::Debug| {
                let text = format!("{value:?}");
                LOGGED.iter().for_each(|(phrase, mark)| mark.hit_if(text.contains(phrase)));
                if field.name() == "view" && Mark::ViewOverranBudget.count() > overruns {
                    OVERRUN.lock().insert(text);
                }
            });
        }
    }
}
