use std::cell::Cell;

use seamline_core::access::{AccessChange, RoleName};
use seamline_core::catalog::VIEW_CPU_LIMIT;

use super::*;

/// The milliseconds that the table's own writes take in a data epoch.
const WRITES: u64 = 200;
const TABLE: RelationId = RelationId(2);

fn steady(report: &mut EpochReport) {
    (report.row_count, report.cost, report.steady_cost) = (1, 1.0, 1.0);
}

/// Ten ready views on one table, `v0` to `v9`, which bring the load to 70%.
fn ten() -> Story {
    let mut story = Story::running(true);
    story.create("t", None).finish_stages("a", 2).finish_stages("b", 2);
    (0..10).for_each(|view| _ = story.create(&format!("v{view}"), Some(2)));
    story.wait(1000).symptoms(|_, report| steady(report));
    story.costs = story.catalog.views().map(|(id, _)| (id, 120)).collect();
    run(&mut story, 10, 1);
    story
}

/// Goes on for so many `seconds`, on a machine that makes all work `stretch` times as long. Returns the views that trail in the last commit.
fn run(story: &mut Story, seconds: u64, stretch: u64) -> Vec<RelationId> {
    story.live(seconds, false, |it| {
        stretch * (WRITES + it.view_times().map(|(_, time)| time.as_millis() as u64).sum::<u64>())
    });
    assert!(story.catalog.iter().all(|(_, it)| it.name == "new" || it.failure().is_none()));
    story.commit.as_ref().unwrap().trailing.views().collect()
}

/// The table's writers have been held back for so many `SECONDS`, and any new view is far behind.
fn held_back<const SECONDS: u64>(_: &Barrier, report: &mut EpochReport) {
    steady(report);
    report.held_back = [(TABLE, Duration::from_secs(SECONDS))].into();
    report.backlog = Duration::from_secs(SECONDS / 2);
    for build in &mut report.builds {
        (build.is_behind, build.stage_done, build.waiting_rows) = (true, false, 1000);
    }
}

fn throttled_by(story: &mut Story) -> BTreeSet<Option<String>> {
    let views = story.resume().say("a", ToLeader::Status(0)).status.take().unwrap().views;
    views.into_iter().map(|view| view.throttled_by).collect()
}

fn new_failure(story: &Story) -> Option<&str> {
    story.catalog.find("new").unwrap().1.failure()
}

#[test]
fn an_overload_of_hours_neither_detaches_nor_fails_a_view_and_the_status_names_it() {
    let mut story = ten();
    assert_eq!(run(story.symptoms(held_back::<4>), 10, 2), []);
    assert_eq!(throttled_by(&mut story), [None].into(), "no view is late yet");
    assert_eq!(run(story.symptoms(held_back::<6>).skip(), 7500, 2), []);
    assert!(story.shed.is_empty() && !story.trace.join(" ").contains(":queued"));
    assert_eq!(throttled_by(&mut story), [Some("overload".into())].into());
    run(story.symptoms(|_, report| steady(report)), 5, 1);
    assert_eq!(throttled_by(&mut story), [None].into());
}

#[test]
fn a_new_view_waits_through_a_short_overload_and_is_refused_at_once_by_one_that_has_lasted() {
    let mut story = ten();
    run(story.symptoms(held_back::<10>), 10, 2);
    run(story.resume().create("new", Some(2)), 20, 2);
    assert_eq!(new_failure(&story), None);
    run(story.symptoms(held_back::<30>), 6, 2);
    assert!(new_failure(&story).unwrap().contains("overloaded"));
}

#[test]
fn a_flood_beyond_the_steady_rates_gives_a_new_view_its_usual_wait_and_no_more() {
    let mut story = ten();
    story.symptoms(|barrier, report| {
        held_back::<600>(barrier, report);
        report.backlog = Duration::ZERO;
        report.builds.iter_mut().for_each(|build| build.waiting_rows *= barrier.epoch.0);
    });
    run(&mut story, 10, 2);
    run(story.resume().create("new", Some(2)), 40, 2);
    assert_eq!(new_failure(&story), None);
    run(&mut story, 20, 2);
    assert!(new_failure(&story).unwrap().contains("no room"));
}

#[test]
fn a_paced_stream_that_has_never_fitted_has_a_new_view_refused_before_its_usual_wait_is_over() {
    let mut story = ten();
    story.symptoms(|barrier, report| {
        held_back::<30>(barrier, report);
        (report.backlog, report.outpaced_for) = (Duration::ZERO, Duration::from_secs(30));
    });
    run(&mut story, 10, 2);
    run(story.resume().create("new", Some(2)), 10, 2);
    assert_eq!(new_failure(&story), None);
    run(&mut story, 14, 2);
    assert!(new_failure(&story).unwrap().contains("overloaded"));
}

#[test]
fn no_view_is_refused_for_overload_right_after_the_commit_that_ends_an_outage() {
    let mut story = ten();
    run(story.symptoms(held_back::<10>), 10, 2);
    run(story.resume().create("new", Some(2)), 4, 2);
    story.resume().stall(UPLOADS).wait(20_000).symptoms(|barrier, report| {
        held_back::<30>(barrier, report);
        (report.backlog, report.outpaced_for) = (Duration::ZERO, Duration::from_secs(30));
    });
    run(story.resume(), 20, 2);
    assert_eq!(new_failure(&story), None);
}

#[test]
fn epochs_that_one_task_fills_stop_no_backfill_and_those_that_wait_do() {
    let mut story = ten();
    story.symptoms(|_, report| report.processor_time = Duration::from_millis(500));
    assert!(story.live(10, true, |_| 1500).stops_new_views);
    story.symptoms(|_, report| {
        (report.processor_time, report.longest_task) = (Duration::from_millis(500), Duration::from_millis(1400));
    });
    assert!(!story.live(10, true, |_| 1500).stops_new_views);
}

#[test]
fn a_cluster_that_gains_on_its_backlog_lets_a_new_view_wait() {
    let mut story = ten();
    story.symptoms(|barrier, report| {
        held_back::<60>(barrier, report);
        report.backlog = Duration::from_secs(10_000 - barrier.epoch.0);
    });
    run(&mut story, 10, 2);
    run(story.resume().create("new", Some(2)), 120, 2);
    assert_eq!(new_failure(&story), None);
}

#[test]
fn epochs_that_mostly_wait_leave_more_room_than_those_that_compute() {
    for is_waiting in [false, true] {
        let mut story = ten();
        if is_waiting {
            story.symptoms(|_, report| {
                steady(report);
                report.processor_time = Duration::from_millis(700);
            });
        }
        run(&mut story, 20, 1);
        story.resume().create("new", Some(2)).has_caught_up = true;
        story.costs.insert(story.catalog.find("new").unwrap().0, 300);
        assert_eq!(run(&mut story, 30, 1).is_empty(), is_waiting);
    }
}

thread_local! {
    /// The processor time of all views.
    static SPENT: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// In a data epoch, `v0` and `v1` take 0.3 s on each worker, and the others 0.02. A view that trails takes all that it may.
fn two_costly(barrier: &Barrier, report: &mut EpochReport) {
    for view in (3..13).map(RelationId) {
        let milliseconds = match report.builds.iter().any(|build| build.view == view) {
            true => 250 * u64::from(!barrier.allowance.over_limit.contains(&view)),
            false => u64::from(barrier.data_epoch) * if view.0 < 5 { 300 } else { 20 },
        };
        report.upkeep_times.push((view, Duration::from_millis(milliseconds)));
        SPENT.set(SPENT.get() + Duration::from_millis(milliseconds));
    }
}

fn limit_all(story: &mut Story, cores: Option<&str>) {
    let (name, value) = (Some(VIEW_CPU_LIMIT.into()), cores.map(String::from));
    story.resume().command(Command::Access(AccessChange::Setting { role: RoleName::Public, name, value }));
}

#[test]
fn an_owners_costliest_views_trail_until_the_rest_fit_and_catch_up_only_with_what_those_leave() {
    let mut story = ten();
    limit_all(story.symptoms(two_costly), Some("1.2"));
    assert_eq!(story.live(60, false, |_| 1400).trailing, [].into(), "they take 1.09 cores");
    limit_all(&mut story, Some("0.4"));
    story.live(30, false, |_| 1400);
    SPENT.take();
    assert_eq!(story.live(1000, false, |_| 1400).trailing, [3, 4].map(RelationId).into());
    assert!((390..410).contains(&SPENT.get().as_secs()), "{:?}", SPENT.get());
    assert!(story.catalog.iter().all(|(_, view)| view.failure().is_none()));
    limit_all(&mut story, None);
    story.has_caught_up = true;
    assert_eq!(run(&mut story, 10, 1), []);
}
