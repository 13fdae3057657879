//! The promises, numbered as in `docs/internals/chaos.md`, and how each fared.

use std::collections::BTreeMap;
use std::fmt;

/// Evidence is kept for so many violations of each promise: later ones mostly repeat the first.
const EVIDENCE: usize = 5;

macro_rules! promises {
    ($($name:ident: $text:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Promise { $($name,)* }

        const PROMISES: &[(Promise, &str)] = &[$((Promise::$name, $text),)*];
    };
}

promises! {
    ViewsExact: "a view equals its recomputation at the same epoch",
    UnreadableUntilReady: "a view is unreadable until ready, and readable after",
    OneEpoch: "a transaction reads one epoch",
    SameContents: "an epoch always has the same contents",
    EpochsAdvance: "epochs never go back, on any worker",
    ReadsSeeWrites: "a read sees every write acknowledged before it",
    DataSurvives: "committed data survives",
    DdlSurvives: "acknowledged DDL survives",
    AcknowledgedAfterCommit: "an acknowledgement follows the commit that covers it",
    ExactlyOnce: "a table is a prefix of whole batches, each applied once",
    Fencing: "a fenced stream or a gap changes nothing",
    Atomic: "a statement is all or nothing, also after 40003",
    IncrementsCount: "no increment is lost or repeated",
    RefusedIsUndone: "a refused or failed statement changes nothing",
    DocumentedErrors: "only documented errors",
    BackfillsFinish: "backfills finish",
    LittleRescanned: "a backfill repeats at most 10 s of work",
    RateLimit: "a backfill keeps to its rate limit",
    Recovers: "the cluster recovers by itself, and no node crashes",
    ResumesPromptly: "commits resume within 10 s of a kill",
    Fresh: "views stay within 5 s while no node is failing",
    KafkaExact: "a Kafka table is its topic up to its offsets",
    PostgresExact: "PostgreSQL's tables hold the same whole transactions",
    SourceViewsExact: "views over those equal their recomputation",
    UpstreamHearsAfterCommit: "a group or a slot hears only of what is committed",
    SubscribersExact: "a subscriber's copy equals a read of the same epoch",
    LookupsExact: "a lookup by key or index finds what a scan would",
    ReplacedWithoutGap: "a replaced view is always one whole version",
    BlocksAtomic: "a transaction takes effect at COMMIT, or never",
    StaysPaused: "a paused backfill scans nothing",
    LongReadsExact: "a long read is as exact as a short one",
    NeverStalls: "commits resume within 10 s of a hang, or of any heal",
    TrailsExactly: "a view that trails is late, but never wrong",
    EvolvesAtOnce: "ALTER, TRUNCATE and a replacement reach all views at once",
    ProducersResume: "no producer waits over 10 s for one fault, or a heal",
    CallsEnd: "a call to a running worker ends within 6 s",
    LeavesPromptly: "SIGTERM ends a node within 20 s",
    WithinMemory: "a node keeps within its memory",
    CopiesExact: "CREATE TABLE AS makes one whole epoch, or nothing",
    BackupsExact: "a restored backup is its epoch",
    SinksExact: "a sink's receiver shows whole epochs",
    ExpiresInTime: "a retention deletes no row early",
}

impl Promise {
    /// The promises about time.
    pub const TIMED: [Self; 6] = [
        Self::ResumesPromptly,
        Self::Fresh,
        Self::NeverStalls,
        Self::ProducersResume,
        Self::CallsEnd,
        Self::LeavesPromptly,
    ];
}

/// How a run has ended, and its exit code.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    Passed = 0,
    /// A promise was not tested, or one that is not about time was broken.
    Failed = 1,
    /// Only promises about time were broken.
    Late = 3,
}

#[derive(Default)]
struct Tally {
    observations: usize,
    violations: usize,
    evidence: Vec<String>,
}

/// The verdict on a history.
#[derive(Default)]
pub struct Report {
    pub faults: usize,
    /// Figures that are worth seeing, whatever the verdict.
    pub remarks: Vec<String>,
    /// Promises that this kind of run can't test. What is observed of them is dropped.
    pub excused: Vec<Promise>,
    tallies: BTreeMap<Promise, Tally>,
}

impl Report {
    /// Counts an observation that could have broken a promise.
    pub fn observe(&mut self, promise: Promise, kept: bool, evidence: impl FnOnce() -> String) {
        if self.excused.contains(&promise) {
            return;
        }
        let tally = self.tallies.entry(promise).or_default();
        tally.observations += 1;
        tally.violations += usize::from(!kept);
        if !kept && tally.evidence.len() < EVIDENCE {
            tally.evidence.push(evidence());
        }
    }

    pub fn broken(&self) -> Vec<Promise> {
        self.tallies.iter().filter(|(_, tally)| tally.violations > 0).map(|(promise, _)| *promise).collect()
    }

    pub fn untested(&self) -> Vec<Promise> {
        let all = PROMISES.iter().map(|(promise, _)| *promise);
        all.filter(|promise| !self.tallies.contains_key(promise) && !self.excused.contains(promise)).collect()
    }

    pub fn verdict(&self) -> Verdict {
        let broken = self.broken();
        if !self.untested().is_empty() || !broken.iter().all(|promise| Promise::TIMED.contains(promise)) {
            Verdict::Failed
        } else if broken.is_empty() {
            Verdict::Passed
        } else {
            Verdict::Late
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.remarks.iter().try_for_each(|remark| writeln!(f, "{remark}"))?;
        writeln!(f, "\n    {:<56} {:>12} {:>10}", "promise", "observations", "violations")?;
        for (number, (promise, text)) in (1..).zip(PROMISES) {
            write!(f, "{number:>2}  {text:<56} ")?;
            match self.tallies.get(promise) {
                Some(tally) => writeln!(f, "{:>12} {:>10}", tally.observations, tally.violations)?,
                None if self.excused.contains(promise) => writeln!(f, "not judged in a run of this kind")?,
                None => writeln!(f, "{:>12}", "UNTESTED")?,
            }
        }
        // Why a run has failed comes last, as the end of a log may be all that is kept.
        writeln!(f)?;
        let untested = self.untested();
        for (number, (promise, text)) in (1..).zip(PROMISES) {
            for evidence in self.tallies.get(promise).iter().flat_map(|tally| &tally.evidence) {
                writeln!(f, "! {number} ({text}): {evidence}")?;
            }
            if untested.contains(promise) {
                writeln!(f, "! {number} ({text}): nothing has tested it")?;
            }
        }
        let violations: usize = self.tallies.values().map(|tally| tally.violations).sum();
        write!(f, "untested={} faults={} violations={violations}", untested.len(), self.faults)
    }
}
