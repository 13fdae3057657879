use super::views::backfilling;
use super::*;

const V: RelationId = RelationId(3);

fn committed_state(story: &Story) -> String {
    describe(&story.committed.get(V).unwrap().view().unwrap().state)
}

#[test]
fn a_hopeless_view_fails_with_those_queued_behind_it() {
    let mut story = backfilling(true);
    story.create("w", Some(3)).skip();
    story.symptoms(|_, report| {
        report.builds.iter_mut().for_each(|build| build.hopeless = Some(SqlState::REFUSED.error("too much")))
    });
    story.wait(250).expect("9; 10! v:failed w:failed; committed 10");
}

#[test]
fn a_view_becomes_ready_even_if_the_workers_are_never_idle() {
    let mut story = backfilling(true);
    story.finish_stages("a", 2).finish_stages("b", 2).slow_epochs(8, 600).resume();
    assert_eq!(committed_state(&story), "ready");
}

fn fall_behind(report: &mut EpochReport) {
    report.builds.iter_mut().for_each(|build| (build.is_behind, build.stage_done) = (true, false));
}

#[test]
fn a_view_that_does_not_catch_up_is_refused_within_a_minute_of_its_last_scanned_row() {
    let mut story = backfilling(true);
    story.symptoms(|barrier, report| {
        fall_behind(report);
        report.builds[0].stage_rows = (barrier.epoch.0, 10_000);
    });
    story.wait(200_000).expect_views("v stage0 10/16 live load");
    assert_eq!(committed_state(story.symptoms(|_, report| fall_behind(report)).wait(45_000)), "stage0");
    assert_eq!(committed_state(story.wait(10_000)), "failed");
}

#[test]
fn a_view_that_is_behind_while_another_scans_is_refused_only_once_it_has_had_the_idle_time() {
    let mut story = backfilling(true);
    story.create("w", Some(2)).symptoms(|barrier, report| {
        fall_behind(report);
        report.builds.iter_mut().filter(|it| it.view != V).for_each(|it| it.stage_rows = (barrier.epoch.0, 10_000));
    });
    assert_eq!(committed_state(story.wait(200_000)), "stage0");
    assert_eq!(committed_state(story.symptoms(|_, report| fall_behind(report)).wait(50_000)), "failed");
}

#[test]
fn a_slow_view_is_refused_only_if_its_backlog_grows() {
    let mut story = backfilling(true);
    story.symptoms(|_, report| {
        fall_behind(report);
        report.builds[0].waiting_rows = 10;
    });
    assert_eq!(committed_state(story.wait(200_000)), "stage0");
    story.symptoms(|barrier, report| {
        fall_behind(report);
        report.builds.iter_mut().for_each(|it| it.waiting_rows = barrier.epoch.0);
    });
    assert_eq!(committed_state(story.wait(50_000)), "failed");
}

#[test]
fn a_backlog_that_grows_with_small_falls_puts_no_refusal_off() {
    let mut story = backfilling(true);
    story.wait(10_000).symptoms(|barrier, report| {
        fall_behind(report);
        report.builds.iter_mut().for_each(|it| it.waiting_rows = 1_000 + barrier.epoch.0 + barrier.epoch.0 % 2 * 100);
    });
    assert_eq!(committed_state(story.wait(55_000)), "failed");
}

#[test]
fn one_that_catches_up_in_time_is_ready() {
    let mut story = backfilling(true);
    story.finish_stages("a", 2).finish_stages("b", 2).symptoms(|_, report| fall_behind(report)).wait(45_000);
    assert_eq!(committed_state(story.symptoms(|_, _| {}).wait(500)), "ready");
}

/// The views that the last commit has readable.
fn readable(story: &Story) -> Vec<&str> {
    let is_readable = |id| story.commit.as_ref().unwrap().trailing.cause(id).is_none();
    let views = story.committed.iter().filter(|(id, it)| it.view().is_some() && it.is_ready() && is_readable(*id));
    views.map(|(_, view)| view.name.as_str()).collect()
}

/// Forty views that have caught up at once, each of which adds so many `milliseconds` to data epochs of 100.
fn forty(milliseconds: u64) -> Story {
    let mut story = Story::running(true);
    story.symptoms(|_, report| (report.row_count, report.cost, report.steady_cost) = (1, 1.0, 1.0));
    story.create("t", None).live(10, false, |_| 100).resume();
    (0..40).for_each(|view| _ = story.create(&format!("v{view}"), Some(2)));
    story.costs = story.catalog.views().map(|(id, _)| (id, milliseconds)).collect();
    story.finish_stages("a", 2).finish_stages("b", 2).has_caught_up = true;
    story
}

/// Goes on for so many `seconds`. No commit may have more than the `most` views readable.
fn run(story: &mut Story, seconds: u64, most: usize) -> &mut Story {
    story.live(seconds, false, |it| {
        assert!(readable(it).len() <= most, "{:?}", readable(it));
        100 + it.view_times().map(|(_, time)| time.as_millis() as u64).sum::<u64>()
    })
}

#[test]
fn of_forty_views_only_the_oldest_that_fit_are_ever_readable_and_the_rest_are_refused() {
    let mut story = forty(70);
    assert_eq!(readable(run(&mut story, 65, 20)), Vec::from_iter((0..20).map(|view| format!("v{view}"))));
    let failures = Vec::from_iter(story.catalog.iter().filter_map(|(_, it)| it.failure()));
    assert_eq!(failures.len(), 20);
    assert!(failures[0].contains("no room for it"), "{}", failures[0]);
}

#[test]
fn cheap_views_are_all_readable_after_one_trial_and_do_not_wait_for_an_older_one_that_does_not_fit() {
    let mut story = forty(1);
    story.costs.insert(V, 1700);
    assert_eq!(readable(run(&mut story, 3, 39)).len(), 39);
}

/// Steady changes, and builds that show this many milliseconds of upkeep.
fn show_upkeep<const MILLISECONDS: u64>(_: &Barrier, report: &mut EpochReport) {
    (report.row_count, report.cost, report.steady_cost) = (1, 1.0, 1.0);
    report.builds.iter_mut().for_each(|it| it.upkeep = Some(Duration::from_millis(MILLISECONDS)));
}

/// Returns that data epoch.
fn finish_just_after_a_data_epoch(story: &mut Story) -> Epoch {
    let count = story.finish_stages("a", 1).wait(250).data_epochs.len();
    while story.wait(1).data_epochs.len() == count {}
    let last = Epoch(story.data_epochs[count]);
    story.finish_stages("a", 2).report("a", Progress::StagesEnd(last, vec![V]));
    last
}

#[test]
fn views_enter_without_a_data_epoch_for_as_long_as_their_builds_show_that_they_fit() {
    // The room is a little under 0.8 of two seconds.
    let passes_nothing = |barrier: &_, report: &mut EpochReport| {
        show_upkeep::<10>(barrier, report);
        report.builds.iter_mut().for_each(|it| it.has_passed_nothing = true);
    };
    // Until it is measured, each is then taken to need ten times what its build shows.
    let beside_many_changes = |barrier: &_, report: &mut EpochReport| {
        show_upkeep::<60>(barrier, report);
        report.row_count = 1_000_000;
    };
    for (symptoms, count) in [
        (show_upkeep::<10> as fn(&_, &mut _), 40),
        (show_upkeep::<600>, 2),
        (show_upkeep::<1700>, 0),
        (passes_nothing, 0),
        (beside_many_changes, 3),
    ] {
        let mut story = forty(0);
        let last = finish_just_after_a_data_epoch(story.symptoms(symptoms));
        assert_eq!((readable(&story).len(), story.data_epochs.last()), (count, Some(&last.0)));
        assert_eq!(readable(run(&mut story, 3, 40)).len(), 40);
    }
}

#[test]
fn a_view_with_a_fixed_cost_has_its_second_trial_as_soon_as_that_fits() {
    let mut story = forty(0);
    story.costs.insert(V, 150);
    finish_just_after_a_data_epoch(&mut story);
    assert_eq!(readable(story.wait(250)).len(), 39);
    assert_eq!(readable(story.wait(1000)).len(), 40);
}

#[test]
fn a_recovery_neither_lets_in_nor_refuses_a_view_that_does_not_fit_and_the_end_of_the_load_lets_it_in() {
    let mut story = forty(0);
    story.costs.insert(V, 1700);
    run(&mut story, 40, 39).resume().lose("b");
    run(&mut story, 5, 39).symptoms(|_, _| {}).resume().wait(10_000);
    assert_eq!(readable(&story).len(), 40);
}

#[test]
fn a_steady_backlog_does_not_put_off_the_refusal_of_a_view_that_has_failed_a_trial() {
    let mut story = forty(0);
    story.costs.insert(V, 1700);
    run(&mut story, 5, 39).symptoms(|_, report| {
        fall_behind(report);
        report.builds.iter_mut().for_each(|it| (it.waiting_rows, it.input_rows) = (10, 1000));
    });
    assert_eq!(committed_state(run(&mut story, 55, 39)), "failed");
}

#[test]
fn a_recovery_does_not_put_off_the_refusal_of_a_view_that_does_not_fit() {
    let mut story = forty(0);
    story.costs.insert(V, 1700);
    run(&mut story, 40, 39).resume().lose("b");
    assert_eq!(committed_state(run(&mut story, 40, 39)), "failed");
}

#[test]
fn scanning_again_what_recoveries_have_undone_is_no_progress() {
    let mut story = backfilling(true);
    story.symptoms(|barrier, report| {
        fall_behind(report);
        report.builds.iter_mut().for_each(|it| it.stage_rows = (barrier.epoch.0 % 20, 10_000));
    });
    assert_eq!(committed_state(story.wait(40_000)), "stage0");
    assert_eq!(committed_state(story.lose("b").wait(40_000)), "failed");
}

#[test]
fn the_backlog_of_an_outage_gets_no_view_refused_but_excuses_no_later_flood() {
    let mut story = backfilling(true);
    story.stall(UPLOADS).wait(120_000).resume().wait(3000).symptoms(|_, report| fall_behind(report));
    assert_eq!(committed_state(story.live(700, true, |_| 1200)), "stage0");
    story.symptoms(|_, _| {}).live(40, false, |_| 100);
    assert_eq!(committed_state(story.live(65, true, |_| 1200)), "failed");
}

#[test]
fn a_view_whose_output_is_slow_to_be_stored_has_ten_minutes_and_is_told_why() {
    let mut story = backfilling(true);
    story.symptoms(|barrier, report| {
        fall_behind(report);
        report.builds.iter_mut().for_each(|it| (it.awaits_uploads, it.waiting_rows) = (true, barrier.epoch.0));
    });
    story.wait(590_000).expect_views("v stage0 10/16 uploads").wait(20_000);
    assert!(story.catalog.get(V).unwrap().failure().unwrap().contains("have not reached the store"));
}

#[test]
fn a_scan_that_stands_still_for_no_known_reason_gets_a_verdict_too() {
    let mut story = backfilling(true);
    assert_eq!(committed_state(story.wait(590_000)), "stage0");
    assert!(story.wait(20_000).catalog.get(V).unwrap().failure().unwrap().contains("has not advanced"));
}

#[test]
fn a_view_that_has_caught_up_does_not_wait_for_a_bulk_load_to_end() {
    let mut story = backfilling(true);
    story.symptoms(|_, report| report.row_count = 1).live(10, true, |_| 300);
    assert_eq!(readable(story.finish_stages("a", 2).finish_stages("b", 2).live(3, true, |_| 300)), ["v"]);
}

#[test]
fn a_view_that_a_full_cluster_stops_for_good_is_refused_within_a_minute() {
    for (is_flood, milliseconds) in [(true, 300), (false, 1800)] {
        assert_eq!(committed_state(backfilling(true).live(65, is_flood, |_| milliseconds)), "failed");
        let mut story = backfilling(true);
        story.symptoms(|_, report| fall_behind(report));
        assert_eq!(committed_state(story.live(65, is_flood, |_| milliseconds)), "failed");
    }
}

#[test]
fn a_view_gets_its_verdict_although_each_epoch_is_as_long_as_a_stuck_commit() {
    assert_eq!(committed_state(backfilling(true).live(90, false, |_| 4500)), "failed");
}

#[test]
fn commits_that_are_always_far_apart_are_no_outage_and_put_no_verdict_off() {
    assert_eq!(committed_state(backfilling(true).live(120, false, |_| 8000)), "failed");
    let mut story = backfilling(true);
    story.symptoms(|_, report| fall_behind(report));
    (0..32).for_each(|_| _ = story.stall(UPLOADS).wait(20_000).resume());
    assert_eq!(committed_state(&story), "failed");
}

#[test]
fn a_full_cluster_neither_refuses_a_paused_view_nor_keeps_out_one_that_has_trailed() {
    let mut story = backfilling(true);
    story.command(Command::SetRateLimit("v".into(), Some(0))).live(100, true, |_| 300).resume();
    story.command(Command::SetRateLimit("v".into(), None)).finish_stages("a", 2).finish_stages("b", 2);
    assert_eq!(committed_state(story.wait(3000)), "ready");
    story.trailing = [V].into();
    story.live(20, true, |_| 300).has_caught_up = true;
    assert!(story.live(1, true, |_| 300).trailing.is_empty());
}

#[test]
fn a_paused_view_that_stays_behind_on_a_full_cluster_is_refused_as_its_backlog_would_have_no_bound() {
    let mut story = backfilling(true);
    story.command(Command::SetRateLimit("v".into(), Some(0))).live(100, true, |_| 300);
    story.symptoms(|_, report| fall_behind(report));
    assert_eq!(committed_state(story.live(590, true, |_| 300)), "stage0");
    assert_eq!(committed_state(story.live(20, true, |_| 300)), "failed");
}

#[test]
fn neither_a_pause_nor_a_stuck_commit_gets_a_view_refused() {
    let mut story = backfilling(true);
    story.command(Command::SetRateLimit("v".into(), Some(0))).wait(200_000);
    story.symptoms(|_, report| fall_behind(report)).stall(UPLOADS).wait(200_000).resume().wait(1000);
    assert_eq!(committed_state(&story), "stage0");
}

#[test]
fn a_view_that_has_taken_more_of_the_store_than_is_left_is_refused() {
    let mut story = backfilling(true);
    story.symptoms(|barrier, report| {
        report.store_free_bytes = Some(1900 - barrier.epoch.0 * 100);
        report.builds.iter_mut().for_each(|build| build.stored_bytes = barrier.epoch.0 * 100 - 500);
    });
    story.wait(750).expect("8; 9; 10; 11! v:failed; committed 11");
}
