//! Two commits in flight.

use super::*;

/// The log has yet to decide the commit of epoch 2, with this `first` command. That of epoch 7, with the table `u`, has all its uploads.
fn with_two_in_flight(first: impl Fn(&mut Story) -> &mut Story) -> Story {
    let mut story = Story::running(true);
    first(story.stall(LOG)).skip().create("u", None).wait(1000).expect("3 +u; 4; 5; 6; 7!");
    story
}

#[test]
fn a_commit_with_all_its_uploads_is_proposed_only_once_the_one_before_is_published() {
    let mut story = Story::running(true);
    story.stall(LOG).wait(3000).expect("2; 3; 4; 5!; 6; 7; 8; 9!; 10; 11; 12; 13");
    assert_eq!(story.commit.as_ref().unwrap().epoch, Epoch(5));
    story.resume().expect("committed 5; committed 9; 14!; committed 14");
}

#[test]
fn a_statement_behind_another_commit_waits_for_the_freshness_but_a_view_that_is_ready_does_not() {
    let mut story = Story::running(true);
    story.create("t", None).stall(UPLOADS).command(Command::Flush).skip();
    story.report("a", Progress::Needs(Need::Commit, Epoch(4))).wait(999).expect("4; 5; 6").wait(1).expect("7!");
    story.resume().stall(UPLOADS).command(Command::Flush).wait(300).resume();
    story.stall(UPLOADS).finish_stages("a", 2).finish_stages("b", 2).skip().create("v", Some(2));
    assert!(story.trace.last().unwrap().ends_with("! v:ready"), "{:?}", story.trace);
}

#[test]
fn a_flush_waits_for_a_command_that_the_next_commit_in_flight_has() {
    with_two_in_flight(|story| story.command(Command::Flush)).resume().expect("committed 2; committed 7; ok; ok");
}

#[test]
fn a_failure_calls_off_the_second_commit_and_lets_the_log_decide_the_first() {
    let mut story = with_two_in_flight(|story| story.create("t", None));
    story.lose("b").resume().expect(&format!("committed 2; ok; {}; stop", SqlState::UNAVAILABLE.as_str()));
    assert_eq!(story.committed.iter().count(), 1);
}

#[test]
fn a_hold_is_answered_only_after_both_commits() {
    let mut story = with_two_in_flight(|story| story.create("t", None));
    story.command(Command::HoldCommits(true)).resume().expect("committed 2; ok; committed 7; ok; ok");
}
