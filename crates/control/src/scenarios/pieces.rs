//! Large work is spread over steps and barriers.

use super::shadows::{finish, ready, replace_v};
use super::*;

/// The most times that any barrier has had a `definition`, and how often all have.
fn most_and_all(story: &Story, definition: &str) -> (usize, usize) {
    let counts = story.trace.iter().map(|line| line.matches(definition).count());
    (counts.clone().max().unwrap(), counts.sum())
}

#[test]
fn the_readers_of_a_replaced_view_are_built_a_hundred_at_a_time_and_swapped_in_together() {
    let mut story = ready();
    (1..250).for_each(|number| _ = story.create(&format!("r{number}"), Some(3)));
    finish(replace_v(finish(&mut story).skip()));
    assert_eq!(most_and_all(&story, " :stage0"), (100, 250));
    assert_eq!(most_and_all(&story, "SwapTogether"), (1, 1));
    assert_eq!(story.committed.shadows().count(), 0);
}

#[test]
fn views_that_have_waited_for_one_upstream_start_a_hundred_at_a_time() {
    let mut story = ready();
    story.create("slow", Some(2));
    (0..250).for_each(|number| _ = story.create(&format!("r{number}"), Some(5)));
    finish(story.wait(1000).skip());
    assert_eq!(most_and_all(&story, ":stage0"), (100, 250));
    assert!(story.committed.with_shadows().all(|(_, view)| view.is_ready()));
}

#[test]
fn while_reports_wait_only_ticks_decide_commands_one_each_and_none_times_out() {
    let mut story = Story::running(true);
    story.leader.note_unread_inputs(true);
    (0..3).for_each(|number| _ = story.create(&format!("t{number}"), None));
    story.expect("").now += Duration::from_secs(60);
    for decided in 1..=3 {
        assert!(story.leader.deadline() <= story.now);
        assert_eq!(story.happen(Event::Tick).catalog.iter().count(), decided);
    }
    assert_eq!(most_and_all(story.wait(1000), "ok"), (1, 3));
}

#[test]
fn a_drop_gets_into_the_first_barrier_although_other_commands_have_waited_longer() {
    let mut story = Story::running(true);
    story.create("doomed", None).lose("b").create("x", None).create("y", None).drop_table("doomed", false);
    story.skip().connect("b").wait(1000);
    assert!(story.trace[1].ends_with("! +x +y -doomed"), "{:?}", story.trace);
}

#[test]
fn a_flush_waits_for_all_commands_that_came_before_its_commit_however_many_barriers_they_take() {
    let mut story = Story::running(true);
    story.stall(UPLOADS).command(Command::Flush).leader.note_unread_inputs(true);
    (0..3).for_each(|number| _ = story.create(&format!("t{number}"), None));
    story.resume();
    for _ in 0..10 {
        story.now += Duration::from_secs(1);
        story.happen(Event::Tick);
        let (_, answers) = most_and_all(&story, "ok");
        let created = story.committed.iter().count();
        assert!(answers <= created || created == 3, "{:?}", story.trace);
    }
    assert_eq!(most_and_all(&story, "ok"), (1, 4));
}
