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

#[test]
fn a_new_view_does_not_take_the_room_of_those_that_were_shed_even_after_a_recovery() {
    let mut story = ten();
    run(&mut story, 10, 2);
    story.resume().lose("b").wait(1000).finish_stages("a", 0).create("new", Some(2)).finish_stages("a", 2);
    story.costs.insert(story.catalog.find("new").unwrap().0, 10);
    run(&mut story, 60, 1);
    let failure = story.catalog.find("new").and_then(|(_, it)| it.failure()).expect("refused");
    assert!(failure.contains("no room for it beside older views"), "{failure}");
}

#[test]
fn an_overload_that_never_ends_fails_no_view_but_has_those_that_were_shed_drop_their_backlogs() {
    let mut story = ten();
    run(&mut story, 7100, 2);
    run(story.skip(), 200, 2);
    assert_eq!(story.trace.join(" ").matches(":queued").count(), 5);
}
