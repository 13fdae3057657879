//! Two commits in flight.

use super::*;

#[test]
fn a_commit_with_all_its_uploads_is_proposed_only_once_the_one_before_is_published() {
    let mut story = Story::running(true);
    story.stall(LOG).wait(3000).expect("2; 3; 4; 5!; 6; 7; 8; 9!; 10; 11; 12; 13");
    assert_eq!(story.commit.as_ref().unwrap().epoch, Epoch(5));
    story.resume().expect("committed 5; committed 9; 14!; committed 14");
}

#[test]
fn a_definition_is_committed_at_once_behind_another_commit_but_a_statement_waits_for_the_freshness() {
    let mut story = Story::running(true);
    story.stall(UPLOADS).command(Command::Flush).create("t", None).expect("2!; 3! +t");
    story.resume().skip();
    story.stall(UPLOADS).command(Command::Flush).report("a", Progress::Needs(Need::Commit, Epoch(5)));
    story.wait(999).expect("4!; 5; 6; 7").wait(1).expect("8!");
}

#[test]
fn a_flush_waits_for_a_command_that_the_next_commit_in_flight_has() {
    let mut story = Story::running(true);
    story.stall(LOG).command(Command::Flush).create("t", None).expect("2!; 3! +t");
    story.resume().expect("committed 2; committed 3; ok; ok");
}

#[test]
fn a_failure_calls_off_the_second_commit_and_lets_the_log_decide_the_first() {
    let mut story = Story::running(true);
    story.stall(LOG).create("t", None).create("u", None).lose("b").expect("2! +t; 3! +u");
    story.resume().expect(&format!("committed 2; ok; {}; stop", SqlState::UNAVAILABLE.as_str()));
    assert_eq!(story.committed.iter().count(), 1);
}

#[test]
fn a_hold_is_answered_only_after_both_commits() {
    let mut story = Story::running(true);
    story.stall(LOG).create("t", None).create("u", None).command(Command::HoldCommits(true)).skip();
    story.resume().expect("committed 2; ok; committed 3; ok; ok");
}
