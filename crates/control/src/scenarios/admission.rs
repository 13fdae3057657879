use super::views::backfilling;
use super::*;

const V: RelationId = RelationId(3);

fn cut_off(report: &mut EpochReport) {
    report.builds.clear();
    report.cut_off = vec![(V, "too much".into())];
}

fn upkeep(report: &mut EpochReport, changes: u64, milliseconds: u64) {
    report.row_count = changes;
    report.builds.iter_mut().for_each(|build| build.upkeep = Duration::from_millis(milliseconds));
}

fn committed_state(story: &Story) -> String {
    describe(&story.committed.get(V).unwrap().view().unwrap().state)
}

#[test]
fn a_view_that_is_cut_off_starts_again_once_and_then_fails_with_those_queued_behind_it() {
    let mut story = backfilling(true);
    story.create("w", Some(3)).skip();
    story.symptoms(|barrier, report| {
        if [9, 11].contains(&barrier.epoch.0) {
            cut_off(report)
        }
    });
    story.wait(250).expect("9; 10 v:queued v:stage0");
    story.wait(250).expect("11; 12! v:failed w:failed; committed 12");
}

#[test]
fn no_commit_resumes_a_view_from_an_epoch_that_cut_it_off() {
    let mut story = backfilling(true);
    story.symptoms(|barrier, report| {
        if barrier.epoch.0 == 8 {
            cut_off(report)
        }
    });
    story.command(Command::Flush).expect("8!; 9 v:queued v:stage0; committed 8; ok");
    assert_eq!(committed_state(&story), "queued");
    story.lose("b").wait(600).expect("stop; start aaaaaa from 8; 9!; 10 v:stage0; committed 9");
}

#[test]
fn a_view_is_not_called_ready_while_an_epoch_that_could_cut_it_off_is_running() {
    let mut story = backfilling(true);
    story.finish_stages("a", 1).finish_stages("b", 1).wait(250).expect("8; 9 v:stage1");
    story.symptoms(|barrier, report| {
        if barrier.epoch.0 == 11 {
            cut_off(report)
        }
    });
    story.finish_stages("a", 2).finish_stages("b", 2).slow_epochs(1, 1000).expect("10; 11");
    story.finish_stages("a", 0).resume().expect("12! v:queued v:stage0; committed 12");
}

#[test]
fn a_view_becomes_ready_even_if_the_workers_are_never_idle() {
    let mut story = backfilling(true);
    story.finish_stages("a", 2).finish_stages("b", 2).slow_epochs(8, 600).resume();
    assert_eq!(committed_state(&story), "ready");
}

#[test]
fn a_costly_view_that_leaves_no_reserve_is_refused_even_though_it_is_built() {
    let mut story = backfilling(true);
    story.symptoms(|_, report| upkeep(report, 100, 300)).finish_stages("a", 2).finish_stages("b", 2);
    story.slow_epochs(12, 400).resume();
    assert_eq!(committed_state(&story), "failed");
}

#[test]
fn an_ordinary_view_is_refused_only_if_the_cluster_coped_with_the_same_load_before() {
    let outcome = |load_before| {
        let mut story = Story::running(true);
        story.create("t", None).symptoms(load_before).wait(5000).create("v", Some(2));
        story.symptoms(|_, report| upkeep(report, 200_000, 400)).slow_epochs(12, 800).resume();
        committed_state(&story)
    };
    assert_eq!(outcome(|_, report| report.row_count = 62_500), "failed");
    assert_eq!(outcome(|_, report| report.row_count = 10_000), "stage0");
}

#[test]
fn neither_a_slow_machine_nor_one_heavy_epoch_gets_a_view_refused() {
    let mut story = backfilling(true);
    story.symptoms(|_, report| upkeep(report, 100, 20)).slow_epochs(20, 2000);
    story.symptoms(|barrier, report| upkeep(report, 100, if barrier.epoch.0 % 8 == 0 { 1400 } else { 20 }));
    story.slow_epochs(20, 1500).finish_stages("a", 2).finish_stages("b", 2).resume().wait(3000);
    assert_eq!(committed_state(&story), "ready");
}

#[test]
fn a_view_that_has_taken_more_of_the_store_than_is_left_is_refused() {
    let mut story = backfilling(true);
    story.symptoms(|barrier, report| {
        report.store_free_bytes = Some(1900 - barrier.epoch.0 * 100);
        report.builds.iter_mut().for_each(|build| build.stored_bytes = 500);
    });
    story.wait(750).expect("8; 9; 10; 11! v:failed; committed 11");
}

#[test]
fn a_cancel_reaches_the_workers_while_barriers_are_jammed() {
    let mut story = backfilling(true);
    story.stall(RAN).wait(1000).skip().command(Command::Cancel(V)).expect("");
    assert_eq!(story.halted, [V]);
}

#[test]
fn but_not_in_an_epoch_that_commits_without_it() {
    let mut story = backfilling(true);
    story.stall(|event| RAN(event) || UPLOADS(event)).command(Command::Flush).command(Command::Cancel(V));
    assert_eq!(story.halted, []);
}
