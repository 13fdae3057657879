use super::*;

/// The milliseconds that the table's own writes take in a data epoch.
const WRITES: u64 = 200;

/// Ten ready views on one table, `v0` to `v9`, which bring the load to 70%.
fn ten() -> Story {
    let mut story = Story::running(true);
    story.create("t", None).finish_stages("a", 2).finish_stages("b", 2);
    (0..10).for_each(|view| _ = story.create(&format!("v{view}"), Some(2)));
    story.wait(1000).symptoms(|_, report| (report.row_count, report.cost, report.steady_cost) = (1, 1.0, 1.0));
    story.costs = story.catalog.views().map(|(id, _)| (id, 120)).collect();
    run(&mut story, 10, 1);
    story
}

/// Goes on for so many `seconds`, on a machine that makes all work `stretch` times as long. Returns the views that trail in the last commit.
fn run(story: &mut Story, seconds: u64, stretch: u64) -> String {
    story.costs.values_mut().for_each(|cost| *cost *= stretch);
    story.live(seconds, false, |it| {
        stretch * WRITES + it.view_times().map(|(_, time)| time.as_millis() as u64).sum::<u64>()
    });
    story.costs.values_mut().for_each(|cost| *cost /= stretch);
    assert!(story.catalog.iter().all(|(_, it)| it.name == "new" || it.failure().is_none()));
    Vec::from_iter(
        story.commit.as_ref().unwrap().trailing.views().map(|id| story.catalog.get(id).unwrap().name.as_str()),
    )
    .join(" ")
}

#[test]
fn at_half_speed_the_youngest_views_trail_and_they_return_only_once_there_is_room() {
    let mut story = ten();
    assert_eq!(run(&mut story, 10, 2), "v5 v6 v7 v8 v9");
    story.has_caught_up = true;
    assert_eq!(run(&mut story, 10, 2), "v5 v6 v7 v8 v9");
    // Each second takes at least one epoch, so a view that returns for a single commit shows.
    let end = story.now + Duration::from_secs(1800);
    while story.now < end {
        assert_eq!(run(story.skip(), 1, 2), "v5 v6 v7 v8 v9");
    }
    assert_eq!(run(&mut story, 8, 1), "");
}

#[test]
fn no_view_returns_until_the_older_ones_have_taken_in_what_was_held_back() {
    let mut story = ten();
    run(&mut story, 10, 2);
    story.has_caught_up = true;
    story.symptoms(|_, it| {
        (it.row_count, it.cost, it.steady_cost, it.held_back) = (1, 1.0, 1.0, Duration::from_secs(1))
    });
    assert_eq!(run(&mut story, 20, 1), "v5 v6 v7 v8 v9");
    story.symptoms(|_, it| {
        (it.row_count, it.cost, it.steady_cost, it.held_back) = (1, 1.0, 0.3, Duration::from_secs(1))
    });
    assert_eq!(run(&mut story, 10, 1), "", "a flood keeps none out");
}

#[test]
fn one_long_epoch_now_and_then_sheds_nothing() {
    let mut story = ten();
    story.live(60, false, |it| if it.data_epochs.len() % 2 == 0 { 2600 } else { 1400 });
    assert!(story.trailing.is_empty());
}

#[test]
fn a_new_generations_long_epochs_shed_views_only_if_they_last() {
    let mut story = ten();
    story.lose("b").resume().connect("b").wait(800);
    assert_eq!(run(&mut story, 10, 2), "");
    assert_eq!(run(&mut story, 15, 2), "v5 v6 v7 v8 v9");
}

#[test]
fn a_new_generation_that_loses_ground_sheds_views_without_waiting() {
    let mut story = ten();
    story.lose("b").resume().connect("b").wait(800);
    run(&mut story, 1, 1);
    story.symptoms(|barrier, it| {
        (it.row_count, it.cost, it.steady_cost, it.backlog) = (1, 1.0, 1.0, Duration::from_millis(barrier.epoch.0))
    });
    assert_eq!(run(&mut story, 10, 2), "v5 v6 v7 v8 v9");
}

#[test]
fn short_epochs_that_leave_half_of_a_steady_load_waiting_shed_views() {
    let mut story = ten();
    story.symptoms(|_, it| {
        (it.row_count, it.cost, it.steady_cost, it.offered_cost, it.backlog) =
            (1, 1.0, 1.0, 2.0, Duration::from_secs(2))
    });
    story.live(10, true, |it| WRITES + it.view_times().map(|(_, time)| time.as_millis() as u64).sum::<u64>());
    assert_eq!(story.trailing.len(), 5);
}

#[test]
fn cold_second_homes_are_filled_only_once_a_busy_cluster_has_time() {
    let mut story = ten();
    story.lose("b").resume();
    assert!(story.live(20, true, |_| 1400).holds_second_homes);
    assert!(!story.live(5, false, |_| 700).holds_second_homes);
}

#[test]
fn a_flood_sheds_nothing() {
    let mut story = ten();
    story.symptoms(|_, report| (report.cost, report.steady_cost) = (1.0, 0.5));
    assert_eq!(run(&mut story, 30, 2), "");
}

#[test]
fn nothing_is_shed_if_the_tables_alone_are_too_much() {
    let mut story = ten();
    assert!(story.live(30, false, |_| 3200).trailing.is_empty());
}

#[test]
fn a_young_view_that_costs_next_to_nothing_stays() {
    let mut story = ten();
    *story.costs.values_mut().next_back().unwrap() = 1;
    assert_eq!(run(&mut story, 10, 2), "v4 v5 v6 v7 v8");
}

/// The five youngest views were shed, and trail although the overload is over. After a recovery, a view called `new` is created
/// that takes so many `milliseconds`.
fn new_beside_shed_views(milliseconds: u64, symptoms: fn(&Barrier, &mut EpochReport)) -> Story {
    let mut story = ten();
    run(&mut story, 10, 2);
    story.symptoms(symptoms);
    story.resume().lose("b").wait(1000).finish_stages("a", 0).create("new", Some(2)).finish_stages("a", 2);
    story.costs.insert(story.catalog.find("new").unwrap().0, milliseconds);
    story
}

/// A steady load, under which the new view is always caught up, and so many changes wait for each of the others.
fn report_backlogs(report: &mut EpochReport, waiting_rows: u64) {
    (report.row_count, report.cost, report.steady_cost) = (1, 1.0, 1.0);
    for build in report.builds.iter_mut().filter(|build| build.overrun.is_some()) {
        match build.view {
            RelationId(13) => build.stage_done = true,
            _ => (build.waiting_rows, build.input_rows) = (waiting_rows, 1 << 40),
        }
    }
}

fn seconds(barrier: &Barrier) -> u64 {
    barrier.at.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_secs()
}

fn gain(barrier: &Barrier, report: &mut EpochReport) {
    report_backlogs(report, 1_000_000 - seconds(barrier));
}

fn is_new_readable(story: &Story) -> bool {
    let (id, view) = story.committed.find("new").unwrap();
    view.is_ready() && story.commit.as_ref().unwrap().trailing.cause(id).is_none()
}

#[test]
fn a_new_view_does_not_take_the_room_of_those_that_are_returning_even_after_a_recovery() {
    let mut story = new_beside_shed_views(100, gain);
    run(&mut story, 120, 1);
    assert!(!is_new_readable(&story));
    story.has_caught_up = true;
    assert_eq!(run(&mut story, 30, 1), "");
    assert!(is_new_readable(&story));
}

#[test]
fn a_new_view_that_costs_next_to_nothing_does_not_wait_for_those_that_are_returning() {
    let mut story = new_beside_shed_views(1, gain);
    run(&mut story, 8, 1);
    assert!(is_new_readable(&story));
}

#[test]
fn views_that_were_shed_and_get_no_nearer_keep_no_new_view_out() {
    let mut story = new_beside_shed_views(100, |barrier, report| {
        report_backlogs(report, 1000 + seconds(barrier) + 1000 * (barrier.epoch.0 % 2));
    });
    assert_eq!(run(&mut story, 25, 1), "v5 v6 v7 v8 v9");
    assert!(is_new_readable(&story) && !story.stops_new_views);
    story.costs.values_mut().for_each(|cost| *cost /= 4);
    run(&mut story, 10, 1);
    let views = story.resume().say("a", ToLeader::Status(0)).status.take().unwrap().views;
    assert_eq!(views[5].throttled_by.as_deref(), Some("its processor time"));
}

#[test]
fn an_overload_that_never_ends_fails_no_view_but_has_those_that_were_shed_drop_their_backlogs() {
    let mut story = ten();
    run(&mut story, 7100, 2);
    run(story.skip(), 200, 2);
    assert_eq!(story.trace.join(" ").matches(":queued").count(), 5);
}
