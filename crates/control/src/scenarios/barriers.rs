use super::*;

#[test]
fn every_fourth_barrier_commits() {
    Story::running(true).wait(2000).expect("2; 3; 4; 5!; committed 5; 6; 7; 8; 9!; committed 9");
}

#[test]
fn slow_workers_get_one_barrier_and_then_no_burst_but_a_commit() {
    let mut story = Story::running(true);
    story.stall(RAN).wait(5000).expect("2");
    story.resume().expect("3!; committed 3");
    story.wait(249).expect("").wait(1).expect("4");
}

#[test]
fn barriers_go_on_while_a_commit_is_slow() {
    let mut story = Story::running(true);
    story.stall(UPLOADS).wait(2500).expect("2; 3; 4; 5!; 6; 7; 8; 9!; 10; 11");
    story.wait(750).expect("12; 13; 14").resume().expect("committed 5; 15!; committed 9; committed 15");
}

#[test]
fn uptime_keeps_pace_with_commits_and_all_but_stands_still_without_them() {
    let uptime = |story: &mut Story| story.commit.as_ref().unwrap().uptime.0.as_secs();
    for outage in [RAN, UPLOADS, LOG] {
        let mut story = Story::running(true);
        assert_eq!(uptime(story.wait(60_000)), 60);
        assert!((70..=76).contains(&uptime(story.stall(outage).wait(20_000).resume().wait(10_000))));
    }
}

#[test]
fn a_waiting_statement_brings_the_commit_forward_only_if_allowed() {
    Story::running(true).report("a", Progress::Needs(Need::Commit, Epoch(2))).expect("2!; committed 2");
    Story::running(false)
        .report("a", Progress::Needs(Need::Commit, Epoch(2)))
        .wait(1000)
        .expect("2; 3; 4; 5!; committed 5");
}

#[test]
fn hurried_barriers_do_not_bring_the_commit_forward() {
    let mut story = Story::running(false);
    (1..=5).for_each(|after| _ = story.report("a", Progress::Needs(Need::DataEpoch, Epoch(after + 1))));
    story.report("b", Progress::Needs(Need::DataEpoch, Epoch(6))).expect("2; 3; 4; 5; 6");
    story.wait(1000).expect("7; 8; 9; 10!; committed 10");
}

#[test]
fn a_backfill_gets_a_burst_of_barriers_and_then_each_after_a_rest_twice_as_long_as_the_last() {
    let mut story = Story::running(true);
    let needs = |epoch| Progress::Needs(Need::Barrier, Epoch(epoch));
    story.stall(RAN).report("a", needs(2)).expect("2").wait(125).resume();
    story.stall(RAN).report("a", needs(3)).expect("3").wait(20).resume();
    story.report("a", needs(4)).wait(39).expect("").wait(1).expect("4");
}

#[test]
fn a_hold_is_answered_once_the_last_commit_is_in() {
    let mut story = Story::running(true);
    story.stall(LOG).command(Command::Flush).command(Command::HoldCommits(true)).expect("2!");
    story.resume().expect("committed 2; ok; ok");
    story.command(Command::Flush).wait(1250).expect("3; 4; 5; 6; 7");
    story.command(Command::HoldCommits(false)).expect("ok; 8!; committed 8; ok");
}

#[test]
fn only_regular_commits_and_flushes_are_data_epochs() {
    let mut story = Story::running(true);
    story.wait(500).create("t", None).wait(500).expect("2; 3; 4! +t; committed 4; ok; 5; 6!; committed 6");
    story.command(Command::Flush).expect("7!; committed 7; ok");
    assert_eq!(story.data_epochs, [1, 6, 7]);
}

#[test]
fn while_commits_are_held_or_not_early_every_timed_barrier_is_a_data_epoch() {
    assert_eq!(Story::running(false).wait(1000).data_epochs, [1, 2, 3, 4, 5]);
    assert_eq!(Story::running(true).command(Command::HoldCommits(true)).wait(750).data_epochs, [1, 2, 3, 4]);
}

#[test]
fn a_commit_without_a_data_epoch_does_not_put_off_the_regular_one() {
    let mut story = Story::running(true);
    story.wait(700).create("t", None).expect("2; 3; 4! +t; committed 4; ok");
    story.wait(299).expect("5").wait(1).expect("6!; committed 6");
}

#[test]
fn commits_are_held_only_for_a_client_that_still_has_the_right_and_a_hold_can_always_be_ended() {
    use seamline_core::access::RoleName;
    use seamline_core::binding::Binding;
    use seamline_core::login::Actor;
    use seamline_core::rights::Need;
    use seamline_core::user::{Role, User, UserChange, UserOptions, Verifier};

    let hold = |held| Command::HoldCommits(held).bound(Binding::to_client(Actor::ANONYMOUS, [Need::Role(Role::Admin)]));
    let admin = User::new(1, UserOptions::admin(Verifier::new("secret", [0; 16])));
    let mut story = Story::running(true);
    story
        .command(hold(true))
        .command(Command::User(RoleName::Written("ada".into()), UserChange::Create(admin)))
        .wait(1_000)
        .skip();
    assert!(story.command(hold(false)).wait(1_000).trace.iter().any(|line| line.starts_with("committed")));
    story.skip().command(hold(true)).expect(SqlState::UNAUTHENTICATED.as_str());
}
