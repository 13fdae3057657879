//! The simulation, as the test suite runs it.

use std::path::Path;
use std::process::{Command, Output};

/// Seeds that once failed; the journal says why. A change to the simulation gives a seed another story.
const REGRESSIONS: &[u64] = &[
    6, 79, 106, 216, 1714, 2372, 3419, 7399, 9514, 10939, 101362, 102471, 204757, 212948, 504930, 1000059, 1000080,
    1000259, 1020916, 2001075, 3001821, 3001844, 3003495, 3003841, 3003910, 3003933, 3005032, 3023335, 5640371,
    5640506, 5710853, 7620355, 5705119, 3740041, 5641122, 8731139, 3000091, 731331, 1730496, 3730231, 6510022, 6510083,
    6510115,
];

/// What only the seeds from 5,000,000 on are meant to bring about.
const ONLY_EVOLVING: &[&str] = &[
    "Truncated",
    "Loaded",
    "LoadResumed",
    "TableCopied",
    "ColumnAdded",
    "ColumnWidened",
    "ColumnRenamed",
    "ColumnDropped",
    "Renamed",
    "Refreshed",
    "RowExpired",
    "RewrittenUnderUnfinishedReader",
    "RewrittenUnderTrailingReader",
    "AlteredUnderUnfinishedReader",
    "AlteredUnderTrailingReader",
    "SwappedUnderUnfinishedReader",
];
/// What only the seeds from 8,000,000 on are.
const ONLY_UPGRADED: &[&str] = &["Upgraded", "ViewPinned", "RebuiltForUpgrade"];
/// What only those from 8,900,000 to 9,000,000 are.
const ONLY_LIMITED: &[&str] = &["CpuLimited", "TrailedForOwnerLimit"];
/// What only those from 6,000,000 to 7,000,000 are.
const ONLY_ZONED: &[&str] = &["StragglerRelieved", "ZoneLost"];
/// What only those from 6,500,000 to 7,000,000 are.
const ONLY_FAILING_SLOWLY: &[&str] = &["PausesTolerated", "LeftOutForUploads", "LeftOutForLinks"];
/// What only those from 9,000,000 to 10,000,000 are.
const ONLY_WITH_READ_FAULTS: &[&str] = &[
    "RecordHarmed",
    "ViewRunHarmed",
    "TableRunHarmed",
    "BacklogHarmed",
    "ManifestHarmed",
    "DocumentHarmed",
    "ReadFailed",
    "RecordLost",
    "RunLost",
    "RebuiltForDamage",
    "ReadFaultOutlived",
];
/// What the evolving seeds bring about too seldom for the suite's forty to be sure of it.
const SELDOM: &[&str] = &["SwappedUnderTrailingReader", "SwappedUnderSeededReader"];
/// What about one seed in a few hundred brings about, so that both of the large ranges count.
const RARE: &[&str] = &["RowChunked", "GroupRanOut"];

fn simulate(arguments: &[&str]) -> Output {
    let run = Command::new(env!("CARGO_BIN_EXE_simulate")).args(arguments).output().unwrap();
    assert!(run.status.success(), "simulate {arguments:?}:\n{}", String::from_utf8_lossy(&run.stderr));
    run
}

#[test]
fn nine_hundred_seeds_keep_every_promise_and_take_every_rare_branch() {
    let counts = String::from_utf8(simulate(&["0..500"]).stdout).unwrap();
    assert!(counts.contains(" 500 Seed\n"), "{counts}");
    let governed = String::from_utf8(simulate(&["1000000..1000200"]).stdout).unwrap();
    let only_there = ["ScannerScanned", "WorkStalled", "ViewFailed"];
    let is_only_there = |line: &&str| only_there.iter().any(|mark| line.ends_with(mark));
    assert!(counts.lines().filter(is_only_there).all(|line| line.trim().starts_with("0 ")), "{counts}");
    let extended = String::from_utf8(simulate(&["2000000..2000100"]).stdout).unwrap();
    let only_extended = ["DiallingCut", "CommonNodeBlamed", "MisfitCame", "WentAstray", "LogRestored", "LogRebuilt"];
    let is_only_extended = |line: &&str| only_extended.iter().any(|mark| line.ends_with(mark));
    let aimed = String::from_utf8(simulate(&["3000000..3000100"]).stdout).unwrap();
    let is_aimed = |line: &&str| line.ends_with("AimedFault");
    let lines = counts.lines().filter(|line| !is_only_there(line) && !is_only_extended(line) && !is_aimed(line));
    let partial = String::from_utf8(simulate(&["4000000..4000050"]).stdout).unwrap();
    let only_partial = ["LargePacketDropped", "ObjectRefused", "Crawled", "HalfSoundWorkerLeftOut"];
    let is_only_partial = |line: &&str| only_partial.iter().any(|mark| line.ends_with(mark));
    let lines = lines.filter(|line| !is_only_partial(line)).chain(partial.lines().filter(is_only_partial));
    let evolving = String::from_utf8(simulate(&["5000000..5000040"]).stdout).unwrap();
    let is_among = |marks: &[&str], line: &str| marks.iter().any(|mark| line.ends_with(&format!(" {mark}")));
    let is_only_evolving = |line: &&str| is_among(ONLY_EVOLVING, line);
    let lines = lines.filter(|line| !is_among(SELDOM, line) && !is_among(ONLY_UPGRADED, line));
    let zoned = String::from_utf8(simulate(&["6000000..6000020"]).stdout).unwrap();
    let is_only_zoned = |line: &&str| is_among(ONLY_ZONED, line);
    let lines = lines.filter(|line| !is_only_zoned(line)).chain(zoned.lines().filter(is_only_zoned));
    let slow = String::from_utf8(simulate(&["6500000..6500020"]).stdout).unwrap();
    let is_only_slow = |line: &&str| is_among(ONLY_FAILING_SLOWLY, line);
    let lines = lines.filter(|line| !is_only_slow(line)).chain(slow.lines().filter(is_only_slow));
    let unwitnessed = String::from_utf8(simulate(&["6200000..6200010"]).stdout).unwrap();
    let is_only_unwitnessed = |line: &&str| line.ends_with("SlowWorkerLeftOut");
    let lines = lines.filter(|line| !is_only_unwitnessed(line)).chain(unwitnessed.lines().filter(is_only_unwitnessed));
    let ailing = String::from_utf8(simulate(&["6300000..6300010"]).stdout).unwrap();
    let is_only_ailing = |line: &&str| line.ends_with("MostWorkersAiled");
    let lines = lines.filter(|line| !is_only_ailing(line)).chain(ailing.lines().filter(is_only_ailing));
    let limited = String::from_utf8(simulate(&["8900000..8900030"]).stdout).unwrap();
    let is_only_limited = |line: &&str| is_among(ONLY_LIMITED, line);
    let lines = lines.filter(|line| !is_only_limited(line)).chain(limited.lines().filter(is_only_limited));
    let paged = String::from_utf8(simulate(&["3900000..3900030"]).stdout).unwrap();
    let is_only_paged = |line: &&str| line.ends_with(" PagesRead");
    let lines = lines.filter(|line| !is_only_paged(line)).chain(paged.lines().filter(is_only_paged));
    let harmed = String::from_utf8(simulate(&["9000000..9000030"]).stdout).unwrap();
    let is_only_harmed = |line: &&str| is_among(ONLY_WITH_READ_FAULTS, line);
    let lines = lines.filter(|line| !is_only_harmed(line)).chain(harmed.lines().filter(is_only_harmed));
    let upgraded = String::from_utf8(simulate(&["8000000..8000060"]).stdout).unwrap();
    let lines = lines.chain(upgraded.lines().filter(|line| is_among(ONLY_UPGRADED, line)));
    let lines = lines.filter(|line| !is_only_evolving(line)).chain(evolving.lines().filter(is_only_evolving));
    let lines = lines.chain(aimed.lines().filter(is_aimed));
    let has_happened_if_governed =
        |mark: &str| governed.lines().any(|line| is_among(&[mark], line) && !line.trim().starts_with("0 "));
    let lines = lines.filter(|line| !RARE.iter().any(|mark| is_among(&[mark], line) && has_happened_if_governed(mark)));
    let lines = lines.chain(governed.lines().filter(is_only_there)).chain(extended.lines().filter(is_only_extended));
    let untested: Vec<_> = lines.filter(|line| line.trim().starts_with("0 ")).collect();
    assert!(untested.is_empty(), "these never happened: {untested:?}");
}

#[test]
fn seeds_that_once_failed_pass() {
    REGRESSIONS.iter().for_each(|seed| drop(simulate(&[&seed.to_string(), "--quiet"])));
}

#[test]
fn a_seed_repeats_exactly() {
    let logs = || Vec::from_iter((0..20).map(|seed| simulate(&[&seed.to_string()])));
    let (first, second) = std::thread::scope(|threads| {
        let first = threads.spawn(logs);
        (logs(), first.join().unwrap())
    });
    for (seed, (first, second)) in first.iter().zip(&second).enumerate() {
        assert!(first == second, "seed {seed} told two stories");
    }
    assert!(first[0] != first[1], "two seeds told the same story");
}

#[test]
fn a_view_is_built_although_the_cache_is_cramped() {
    simulate(&["5640141", "--quiet"]);
}

#[test]
fn a_store_that_is_slow_for_all_costs_no_worker_its_share() {
    simulate(&["710057", "--quiet"]);
}

#[test]
fn a_straggler_that_lets_no_epoch_end_is_relieved() {
    simulate(&["6410010", "--quiet"]);
}

/// Planting them takes minutes, and is left to `mistakes/plant`. This keeps them from going stale meanwhile.
#[test]
fn each_mistake_can_still_be_planted() {
    let here = Path::new(env!("CARGO_MANIFEST_DIR"));
    let files = std::fs::read_dir(here.join("mistakes")).unwrap().map(|file| file.unwrap().path());
    for mistake in files.filter(|file| file.extension().is_some_and(|extension| extension == "patch")) {
        let mut patch = Command::new("patch");
        patch.args(["--dry-run", "--fuzz=0", "--forward", "--batch", "-p1", "--input"]).arg(&mistake);
        assert!(patch.current_dir(here.join("../..")).output().unwrap().status.success(), "{mistake:?} is stale");
    }
}
