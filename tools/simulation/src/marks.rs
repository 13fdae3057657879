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
    Seed StepChecked CommitChecked ReadChecked LookupChecked StatusChecked

    WorkerCrashed CoordinatorCrashed PowerLost Paused Joined Drained CommitsHeld CrashAtCue
    FailedAfterLanding LandedAfterFailing ReadGarbled CacheDamaged LiveCacheDamaged

    LeaderReplaced DeposedLeaderRefused AppendInDoubt AppendedFromMirror CatalogNotStored NotAdmitted WorkerStranded
    CommitsOverlapped
    LinkResumed GenerationFailed GenerationReplaced DeposedWorkerStepped FailedOver

    ViewCreated StageEnded ViewReady ViewQueued ViewOfConstants ViewRaisedError UnfinishedViewRefused
    RecoveredMidBackfill RecoveredAfterScanEnded RecoveredWhileScanPaused PartitionMovedMidBackfill
    DoneAndUndoneOnOneWorker DroppedMidBackfill DroppedWithoutRecovery RemoteScanRunHere
    StaticTableScannedOnce LongBacklogCommitted ViewReplaced ReplacementCancelled RecoveredMidReplacement

    IndexPublished BackfilledFromIndex RecoveredAmidBackfillFromIndex MovedToAnotherIndex IndexOutlivedReader IndexOutlivedName

    BackfilledFromSeed RecoveredAmidBackfillFromSeed SeedReleased DonorLost HotKeySpread HotKeyCopied SaltedIndexShared

    RowsDropped GroupRanOut

    TotalsPending TrailedWithTotalsPending WalCommitted WalInherited

    RebuiltForBacklog RebuiltWhenOutgrown RebuiltForHotKeys RebuiltUnderReaders RebuiltWithSameRows RecoveredMidRebuild ShadowDropped
    SwappedWithReaders Upgraded ViewPinned RebuiltForUpgrade

    WritersHeldBack BatchRepeated StreamFenced StreamResumed StatementRefused StatementInDoubt DefinitionInDoubt

    ObjectDeleted OrphanDeleted DeletedInPart ReadOfLongReplacedObjects

    DiallingCut CommonNodeBlamed MisfitCame WentAstray LogRestored LogRebuilt

    LargePacketDropped ObjectRefused Crawled HalfSoundWorkerLeftOut

    StragglerRelieved ZoneLost SlowWorkerLeftOut PausesTolerated LeftOutForUploads LeftOutForLinks MostWorkersAiled

    CpuLimited TrailedForOwnerLimit

    PagesRead

    RecordHarmed ViewRunHarmed TableRunHarmed BacklogHarmed ManifestHarmed DocumentHarmed
    ReadFailed RecordLost RunLost RebuiltForDamage ReadFaultOutlived

    WorkWasCostly ViewTrailed TrailedWithUpstream TrailedFromItsFirstEpoch PartitionChunked RowChunked ViewRejoined
    RecoveredWhileTrailing PartitionMovedWhileTrailing DroppedWhileTrailing LastWholeResultRead PutsMaySpill TrailedForSpill

    RecoveredMidCommit RecoveredMidShipment RecoveredAfterIngest RecoveredAtOverrun RecoveredMidChunkedCatchUp RecoveredAtRejoin
    MovedMidCommit MovedMidShipment MovedAfterIngest MovedAtOverrun MovedMidChunkedCatchUp MovedAtRejoin
    AimedFault MirrorTrimmed

    ScannerScanned WorkStalled ViewFailed

    Truncated Loaded LoadResumed TableCopied ColumnAdded ColumnWidened ColumnRenamed ColumnDropped Renamed Refreshed RowExpired
    RewrittenUnderUnfinishedReader RewrittenUnderTrailingReader AlteredUnderUnfinishedReader AlteredUnderTrailingReader
    SwappedUnderUnfinishedReader SwappedUnderTrailingReader SwappedUnderSeededReader
}

/// A step of the protocols for commits, shipments and trailing views, as seen at the end of an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    /// The epoch is to be committed.
    Committing,
    /// A backfill's shipment is yet to be delivered.
    Shipping,
    /// The epoch has delivered one that was stored.
    Ingested,
    /// A view has begun to trail in it.
    Overrun,
    /// A partition is in a chunked catch-up.
    InChunkedCatchUp,
    /// A trailing view has tried it.
    Rejoining,
}

impl Phase {
    pub const ALL: [Self; 6] =
        [Self::Committing, Self::Shipping, Self::Ingested, Self::Overrun, Self::InChunkedCatchUp, Self::Rejoining];

    /// Counts a generation that has ended in this phase, and whose successor may have moved partitions.
    pub fn interrupted(self, have_partitions_moved: bool) {
        let (recovered, moved) = match self {
            Self::Committing => (Mark::RecoveredMidCommit, Mark::MovedMidCommit),
            Self::Shipping => (Mark::RecoveredMidShipment, Mark::MovedMidShipment),
            Self::Ingested => (Mark::RecoveredAfterIngest, Mark::MovedAfterIngest),
            Self::Overrun => (Mark::RecoveredAtOverrun, Mark::MovedAtOverrun),
            Self::InChunkedCatchUp => (Mark::RecoveredMidChunkedCatchUp, Mark::MovedMidChunkedCatchUp),
            Self::Rejoining => (Mark::RecoveredAtRejoin, Mark::MovedAtRejoin),
        };
        if have_partitions_moved { moved } else { recovered }.hit();
    }
}

/// Branches that only the nodes' own log gives away.
const LOGGED: &[(&str, Mark)] = &[
    ("is in doubt", Mark::AppendInDoubt),
    ("can't commit yet", Mark::CatalogNotStored),
    ("not admitted by", Mark::NotAdmitted),
    ("is left out: it is slow", Mark::SlowWorkerLeftOut),
    ("can't go on:", Mark::GenerationFailed),
    ("is resumed on", Mark::LinkResumed),
    ("is run here instead", Mark::RemoteScanRunHere),
    ("a record of the write-ahead log can't be read", Mark::RecordLost),
    ("views have met damage", Mark::RunLost),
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

/// Counts the [`LOGGED`] marks, and passes each line but those for debugging to a function.
pub struct FromLog(pub fn(&str));

impl<S: Subscriber> Layer<S> for FromLog {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        Mark::PagesRead.hit_if(event.metadata().name() == "pages");
        if *event.metadata().level() <= Level::INFO {
            let is_warning = *event.metadata().level() <= Level::WARN;
            event.record(&mut |_: &tracing::field::Field, value: &dyn std::fmt::Debug| {
                let text = format!("{value:?}");
                LOGGED.iter().for_each(|(phrase, mark)| mark.hit_if(is_warning && text.contains(phrase)));
                self.0(&text);
            });
        }
    }
}
