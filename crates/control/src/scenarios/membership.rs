use super::*;

#[test]
fn a_new_cluster_waits_for_its_workers_and_commits_at_once() {
    Story::new(true).connect("b").wait(60_000).expect("").connect("a").expect("start aaabbb from 0; 1!; committed 1");
}

#[test]
fn a_new_cluster_does_not_wait_for_a_worker_that_it_has_left_out() {
    let mut story = Story::new(true);
    story.stall(UPLOADS).connect("a").connect("b").is_cut = |_, to| to == "b";
    assert_eq!(starts(story.report("a", Progress::Unreachable("b".into())).resume().wait(1_000)), "aaabbb aaaaaa");
}

#[test]
fn a_lost_workers_partitions_go_to_the_others_and_uncommitted_epochs_are_void() {
    let mut story = Story::running(true);
    story.wait(500).lose("b").expect("2; 3; stop");
    story.wait(500).expect("start aaaaaa from 1; 2!; committed 2");
}

#[test]
fn a_worker_that_restarts_at_once_keeps_its_partitions() {
    Story::running(true).lose("b").wait(200).connect("b").expect("stop; start aaabbb from 1; 2!; committed 2");
}

#[test]
fn a_name_is_taken_over_only_by_the_same_process() {
    let mut story = Story::running(true);
    story.connect("b").expect("close link 1; stop; start aaabbb from 1; 2!; committed 2");
    story.arrive("b", Introduction { name: "b".into(), ..introduce("elsewhere", Role::Worker) }).expect("close link 3");
    let mut clone = introduce("b", Role::Worker);
    clone.addresses.peer.incarnation.0 += 1;
    story.arrive("b", clone).expect("close link 4");
}

#[test]
fn a_join_commits_first_and_sends_no_barrier_after_that() {
    let mut story = Story::running(false);
    story.wait(250).stall(UPLOADS).connect("c").wait(2000).expect("2; 3!");
    story.create("t", None).resume().expect("committed 3; stop; start aaccbb from 3; 4! +t; committed 4; ok");
}

#[test]
fn a_draining_worker_stays_until_a_commit_names_its_successors() {
    let mut story = Story::running(true);
    story.say("b", ToLeader::Drain).wait(0).expect("2!; committed 2; stop; start aaaaaa from 2; 3!; committed 3");
    story.wait(100).expect("release b");
}

#[test]
fn workers_that_all_drain_commit_and_go() {
    let mut story = Story::running(true);
    story.say("a", ToLeader::Drain).say("b", ToLeader::Drain).wait(100);
    story.expect("2!; committed 2; stop; release a; release b");
}

#[test]
fn a_commit_that_the_log_has_outlives_a_loss_and_one_that_it_has_not_does_not() {
    let mut story = Story::running(true);
    story.stall(LOG).create("t", None).lose("b").wait(1000).expect("2! +t");
    story.resume().wait(500).expect("committed 2; ok; stop; start aaaaaa from 2; 3!; committed 3");

    let mut story = Story::running(true);
    story.stall(UPLOADS).create("t", None).lose("b").expect("2! +t; 57P03; stop");
    story.wait(500).expect("start aaaaaa from 1; 2!").resume().expect("committed 2");
    story.create("t", None).expect("3! +t; committed 3; ok");
}

#[test]
fn news_of_an_old_generation_is_ignored() {
    let mut story = Story::running(true);
    story.report("a", Progress::Failed("once".into())).expect("stop; start aaabbb from 1; 2!; committed 2");
    story.say("b", ToLeader::Progress(Generation(1), Progress::Failed("late".into()))).expect("");
}

#[test]
fn a_worker_that_its_peers_cannot_reach_is_left_out_for_a_while() {
    let mut story = Story::running(true);
    story.report("a", Progress::Unreachable("b".into())).expect("stop; start aaaaaa from 1; 2!; committed 2");
    story.wait(14_900).skip().wait(100).expect("62; 63!; committed 63; stop; start aaabbb from 63; 64!; committed 64");
}

#[test]
fn it_is_left_out_although_another_report_has_already_ended_the_generation() {
    let mut story = Story::running(true);
    let ended = story.generation;
    story.stall(|event| matches!(event, Event::Raised)).report("b", Progress::Failed("a link broke".into()));
    story.say("a", ToLeader::Progress(ended, Progress::Unreachable("b".into())));
    story.resume().expect("stop; start aaaaaa from 1; 2!; committed 2");
}

/// The owners in each generation that has started since the last look.
pub(super) fn starts(story: &mut Story) -> String {
    let owners = Vec::from_iter(story.trace.iter().filter_map(|line| line.strip_prefix("start ")?.get(..6))).join(" ");
    story.skip();
    owners
}

/// Each way for two workers to blame each other: whether a bystander reports first, and the milliseconds between the two.
const MUTUAL_BLAME: [(bool, u64); 4] = [(false, 1), (false, 1_000), (true, 1), (true, 1_000)];

fn blame_each_other(story: &mut Story, (bystander_is_first, gap): (bool, u64)) {
    let first = story.generation;
    if bystander_is_first {
        story.report("a", Progress::Failed("a link broke".into())).wait(1_000).skip();
    }
    story.say("a", ToLeader::Progress(first, Progress::Unreachable("b".into()))).wait(gap);
    story.say("b", ToLeader::Progress(first, Progress::Unreachable("a".into())));
}

#[test]
fn of_two_workers_that_blame_each_other_one_is_left_out_until_the_cut_heals() {
    for blame in MUTUAL_BLAME {
        let mut story = Story::running(true);
        story.is_cut = |_, _| true;
        blame_each_other(&mut story, blame);
        assert_eq!(starts(story.wait(60_000)), "aaaaaa");
        story.is_cut = |_, _| false;
        assert_eq!(starts(story.wait(60_000)), "aaabbb");
    }
}

#[test]
fn blame_for_a_cut_that_has_healed_leaves_nobody_out_later() {
    for blame in MUTUAL_BLAME {
        let mut story = Story::running(true);
        blame_each_other(&mut story, blame);
        let soon = starts(story.wait(20_000));
        assert!(soon.ends_with("aaabbb"), "{soon}");
        assert_eq!(starts(story.wait(60_000)), "");
    }
}

#[test]
fn the_worker_that_failed_dials_have_in_common_is_left_out_and_not_tried_again_while_they_fail() {
    let cannot_dial: fn(&str, &str) -> bool = |from, _| from == "c";
    let cannot_be_dialed: fn(&str, &str) -> bool = |_, to| to == "c";
    for (is_cut, from, to) in [(cannot_dial, "c", "a"), (cannot_be_dialed, "a", "c")] {
        let mut story = Story::running(true);
        story.connect("c").wait(1_000).skip().is_cut = is_cut;
        story.report(from, Progress::Unreachable(to.into()));
        assert_eq!(starts(story.wait(60_000)), "aaabbb");
    }
}

#[test]
fn a_newcomer_gets_no_partitions_until_it_reaches_all_its_peers() {
    let mut story = Story::running(true);
    story.is_cut = |from, to| (from, to) == ("c", "b");
    assert_eq!(starts(story.connect("c").wait(60_000)), "");
    story.is_cut = |_, _| false;
    assert_eq!(starts(story.wait(16_000)), "aaccbb");
}

#[test]
fn a_newcomer_that_came_while_the_members_were_away_must_reach_them_too() {
    let mut story = Story::running(true);
    story.is_cut = |from, _| from == "c";
    story.lose("a").lose("b").connect("c").wait(100).connect("a").connect("b");
    assert_eq!(starts(story.wait(60_000)), "aaabbb");
}

#[test]
fn a_member_that_restarts_on_another_store_gets_no_partitions_even_if_it_is_the_last() {
    let mut story = Story::running(true);
    story.lose("b").names.push("b");
    story.happen(Event::Refused(story.link("b"), introduce("b", Role::Worker), "another store".into()));
    assert_eq!(starts(story.wait(60_000)), "aaaaaa");
    assert_eq!(starts(story.lose("a").wait(60_000)), "");
}

#[test]
fn a_leader_that_cannot_write_to_the_log_lets_a_standby_take_over() {
    let mut story = Story::running(true);
    story.arrive("standby", introduce("standby", Role::Standby)).stall(LOG);
    story.happen(symptom(Probe::Log, "it fails")).wait(10_000);
    assert_eq!(story.reassured_at.as_millis(), 2900);
    assert_eq!(story.resume().wait(100).reassured_at.as_millis(), 10_100);
}

#[test]
fn a_leader_whose_requests_succeed_has_twenty_seconds_for_a_commit() {
    let mut story = Story::running(true);
    story.arrive("standby", introduce("standby", Role::Standby)).stall(LOG).wait(30_000);
    assert_eq!(story.reassured_at.as_millis(), 20_900);
}

#[test]
fn a_leader_whose_every_request_takes_two_seconds_stays_quiet_between_their_symptoms() {
    let mut story = Story::running(true);
    story.arrive("standby", introduce("standby", Role::Standby)).stall(LOG).wait(1_000);
    for _ in 0..5 {
        story.wait(1_000).happen(symptom(Probe::object(0), "it is overdue")).wait(1_000).happen(Event::Symptom(None));
    }
    assert_eq!(story.reassured_at.as_millis(), 2_900);
}

#[test]
fn a_leader_holds_on_for_longer_if_most_workers_have_trouble_with_the_same_service() {
    let store = Probe::object(0);
    for (own, workers, last_word) in
        [(store, &["a", "b"][..], 20_900), (store, &["a"], 2_900), (Probe::Log, &["a", "b"], 2_900)]
    {
        let mut story = Story::running(true);
        story.arrive("standby", introduce("standby", Role::Standby)).stall(LOG).happen(symptom(own, "it fails"));
        assert_eq!(story.suspicion(workers, store, 30_000).reassured_at.as_millis(), last_word);
    }
}

#[test]
fn a_lost_workers_reads_hold_garbage_back_for_a_while() {
    let mut story = Story::running(true);
    let from = |floor| ToLeader::Reads(Reads { floor: Epoch(floor), ..Reads::default() });
    story.say("a", from(9)).say("b", from(1)).lose("b").wait(10_000);
    assert_eq!(story.leader.reads(story.clock()).floor, Epoch(1));
    story.wait(10_000);
    assert_eq!(story.leader.reads(story.clock()).floor, Epoch(9));
}

#[test]
fn a_worker_that_lacks_the_store_is_left_out_until_it_has_it_unless_all_lack_it() {
    let mut story = Story::running(true);
    story.stall(UPLOADS).say("a", pinged(false)).wait(2000).say("b", pinged(false)).wait(10_000);
    story.say("a", pinged(true)).wait(2000).say("a", pinged(true)).wait(1000);
    let starts = |story: &Story| {
        Vec::from_iter(story.trace.iter().filter_map(|line| line.strip_prefix("start ")?.get(..6))).join(" ")
    };
    assert_eq!(starts(&story), "");
    assert_eq!(starts(story.wait(100).resume().wait(60_000)), "aaaaaa");
    assert_eq!(starts(story.skip().say("a", pinged(false)).wait(10_000)), "", "taken back in an outage");
    story.say("a", pinged(true));
    assert_eq!(starts(story.skip().say("b", pinged(true)).wait(3100)), "aaabbb");
}

#[test]
fn a_worker_is_not_left_out_for_an_outage_that_ends_while_a_commit_is_with_the_log() {
    let mut story = Story::running(true);
    let first = story.generation;
    story.stall(LOG).command(Command::Flush).say("b", pinged(false));
    story.wait(2000).say("a", pinged(true)).wait(3000).say("b", pinged(true));
    assert_eq!(story.wait(1000).resume().wait(10_000).generation, first);
}

#[test]
fn a_worker_that_lacks_the_store_is_not_taken_back_while_a_commit_is_with_the_log() {
    let mut story = Story::running(true);
    story.say("b", pinged(false)).wait(2000).say("a", pinged(true)).wait(2000);
    let without_it = story.generation;
    story.stall(LOG).command(Command::Flush).wait(10_000);
    assert_eq!(story.resume().wait(10_000).generation, without_it);
}

#[test]
fn a_worker_is_not_left_out_for_an_outage_that_the_others_have_yet_to_notice() {
    let mut story = Story::running(true);
    let first = story.generation;
    story.say("b", pinged(false)).wait(500).say("a", pinged(true)).wait(3000);
    assert_eq!(story.say("a", pinged(false)).wait(10_000).generation, first);
}

#[test]
fn a_worker_is_not_left_out_for_being_the_last_to_hear_that_an_outage_has_ended() {
    let mut story = Story::running(true);
    let first = story.generation;
    story.say("b", pinged(false)).wait(3000).say("a", pinged(true)).wait(300);
    assert_eq!(story.say("b", pinged(true)).wait(10_000).generation, first);
}

#[test]
fn a_worker_that_comes_without_the_store_joins_only_once_it_has_it() {
    let mut story = Story::running(true);
    let first = story.generation;
    story.arrive("c", introduce("c", Role::Worker)).wait(2000).say("c", pinged(false));
    assert_eq!(story.wait(20_000).generation, first);
    story.skip().say("c", pinged(true)).wait(100);
    assert!(story.trace.iter().any(|line| line.starts_with("start aaccbb")), "{:?}", story.trace);
}

pub(super) const WARMING: fn(&Event) -> bool = |event| matches!(event, Event::Heard(_, ToLeader::Warmed(..)));

#[test]
fn a_join_and_a_drain_wait_until_those_who_gain_are_warm_but_not_for_ever() {
    let mut story = Story::running(true);
    let first = story.generation;
    assert_eq!(story.stall(WARMING).connect("c").wait(20_000).generation, first);
    story.skip().resume().expect("82!; committed 82; stop; start aaccbb from 82; 83!; committed 83");
    assert_eq!(story.warmed, [("c", vec![2, 3])]);

    let second = story.generation;
    assert_eq!(story.stall(WARMING).say("c", ToLeader::Drain).wait(9_900).generation, second);
    assert_eq!(story.warmed[1..], [("a", vec![2]), ("b", vec![3])]);
    assert!(story.say("c", ToLeader::DrainNow).wait(300).generation > second);
}

#[test]
fn a_worker_that_never_gets_warm_never_joins_and_says_why() {
    let mut story = Story::running(true);
    assert_eq!(starts(story.stall(WARMING).connect("c").wait(1_000_000)), "");
    let nodes = story.say("a", ToLeader::Status(0)).status.take().unwrap().nodes;
    assert!(nodes[2].state == "joining" && nodes[2].error.as_ref().is_some_and(|why| why.contains("cache")));
}

#[test]
fn a_drain_warms_the_second_homes_and_goes_to_them_by_its_deadline() {
    let mut story = Story::running(true);
    story.connect("c").wait(1_000).connect("d").wait(1_000).skip().warmed.clear();
    assert_eq!(starts(story.stall(WARMING).say("b", ToLeader::Drain).wait(7_000)), "");

    let mut failed = Story::running(true);
    failed.connect("c").wait(1_000).connect("d").wait(1_000).skip();
    let owners = starts(failed.lose("b").wait(1_000));
    assert_eq!(starts(story.resume()), owners);
    let gains = (0..).zip(owners.chars().zip("aacddb".chars())).filter(|(_, (new, old))| new != old);
    let warmed = story.warmed.iter().flat_map(|(name, gain)| gain.iter().map(|&it| (it, name.to_string())));
    assert_eq!(BTreeSet::from_iter(warmed), gains.map(|(it, (new, _))| (it, new.to_string())).collect());

    let mut never_warm = Story::running(true);
    never_warm.connect("c").wait(1_000).connect("d").wait(1_000).skip().stall(WARMING).say("b", ToLeader::Drain);
    assert_eq!(starts(never_warm.wait(14_000)), "");
    assert_eq!(starts(never_warm.say("b", ToLeader::DrainNow).wait(250)), owners);
}

#[test]
fn a_failure_neither_waits_for_a_worker_that_is_warming_nor_gives_it_partitions() {
    let mut story = Story::running(true);
    story.stall(WARMING).connect("c").wait(200).skip().lose("b").wait(500);
    story.expect("stop; start aaaaaa from 1; 2!; committed 2");
    assert_eq!(starts(story.skip().wait(1_000).resume().wait(100)), "aaaccc");
}

#[test]
fn a_few_workers_are_even_at_once_after_a_loss_and_the_lost_one_returns_to_its_place() {
    let of_four = || {
        let mut story = Story::running(true);
        assert_eq!(starts(story.connect("c").wait(1_000).connect("d").wait(1_000)), "aaccbb aacddb");
        story
    };
    assert_eq!(starts(of_four().lose("a").wait(120_000)), "bccddb");
    assert_eq!(starts(of_four().lose("a").wait(10_000).connect("a").wait(120_000)), "bccddb accdbb");
}

#[test]
fn after_a_recovery_the_first_data_epoch_waits_one_barrier_for_producers_to_resend_and_then_commits() {
    let mut story = Story::running(true);
    story.lose("b").connect("b").wait(240).expect("stop; start aaabbb from 1; 2!; committed 2");
    story.wait(10).expect("3!; committed 3");
    assert_eq!(story.data_epochs, [1, 3]);
}
