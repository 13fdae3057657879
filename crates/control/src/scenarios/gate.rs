use super::health::{NEVER, OBJECT, of_three};
use super::membership::{WARMING, starts};
use super::*;

const SIX: [&str; 6] = ["a", "b", "c", "d", "e", "f"];

/// A cluster of six, in so many zones in turn.
fn of_six(zone_count: usize) -> Story {
    let mut story = Story::new(true);
    let settings = Settings { partitions: 60, expected_workers: 6, ..Settings::default() };
    story.leader = Leader::new(introduce("leader", Role::Standby), settings, Generation(0), None, Catalog::default());
    for (nth, name) in SIX.into_iter().enumerate() {
        let zone = nth.checked_rem(zone_count).map(|zone| zone.to_string());
        story.arrive(name, Introduction { zone, ..introduce(name, Role::Worker) }).say(name, pinged(true));
    }
    story.wait(1_000).skip();
    story
}

impl Story {
    fn restart(&mut self, name: &'static str) -> &mut Self {
        let mut introduction = introduce(name, Role::Worker);
        introduction.addresses.peer.incarnation = Incarnation(1_000 + self.names.len() as u64);
        self.lose(name).arrive(name, introduction).say(name, pinged(true))
    }
}

#[test]
fn if_most_workers_fail_a_probe_while_commits_go_on_all_stay_and_the_operator_is_told_once() {
    for zone_count in 0..4 {
        let mut story = of_six(zone_count);
        story.probe_takes = |name, _, _| if name == "a" { 10 } else { NEVER };
        assert_eq!(starts(story.suspicion(&SIX[1..], OBJECT, 300_000)), "");
        assert!(story.row("c").contains("hangs; it keeps its partitions, as 5 of 6 workers are suspect"));
        assert_eq!(story.warnings.len(), 5, "{:?}", story.warnings);
        story.probe_takes = |_, _, _| 10;
        assert_eq!(story.wait(10_000).row("c"), "active: ");
    }
}

#[test]
fn the_last_of_many_suspects_to_pass_is_not_left_out_for_that() {
    let mut story = of_six(0);
    story.probe_takes = |name, _, _| if name == "a" { 10 } else { NEVER };
    story.suspicion(&SIX[2..], OBJECT, 1_000).suspicion(&SIX[1..], OBJECT, 30_500).probe_takes = |_, _, _| 10;
    assert_eq!(starts(story.wait(10_000)), "");
}

#[test]
fn workers_that_fail_probes_one_after_another_go_only_up_to_a_third() {
    let mut story = of_six(0);
    story.probe_takes =
        |name, _, now| if u64::from(b'f' - name.as_bytes()[0]) <= now.as_secs() / 20 { NEVER } else { 10 };
    assert_eq!(story.suspicion(&SIX, OBJECT, 95_000).who_is_out(), "ef");
}

#[test]
fn a_whole_zone_that_fails_its_probes_goes_at_once() {
    let mut story = of_six(2);
    story.probe_takes = |name, _, _| if "bdf".contains(name) { NEVER } else { 10 };
    assert_eq!(story.suspicion(&["b", "d", "f"], OBJECT, 6_000).who_is_out(), "bdf");
}

#[test]
fn any_number_of_workers_go_once_they_have_stopped_commits_or_streams_for_twenty_seconds() {
    for probe in [OBJECT, Probe::Disk, Probe::Log] {
        let mut story = of_six(0);
        story.probe_takes = |name, probe, _| if name < "c" || probe == Probe::Wake { 10 } else { NEVER };
        story.stall(if probe == Probe::Log { |_| false } else { UPLOADS });
        assert_eq!(starts(story.suspicion(&SIX[2..], probe, 19_000)), "");
        assert_eq!(story.suspicion(&SIX[2..], probe, 2_000).who_is_out(), "cdef");
        let nodes = story.say("a", ToLeader::Status(0)).status.take().unwrap().nodes;
        assert_eq!(["a", "b"].map(|name| nodes.iter().find(|it| it.name == name).unwrap().partitions), [30, 30]);
        story.resume().probe_takes = |_, _, _| 10;
        assert_eq!(story.wait(30_000).commit.as_ref().unwrap().members.len(), 6);
    }
}

#[test]
fn half_of_the_workers_go_once_they_have_stopped_commits_or_streams_for_five_seconds() {
    for probe in [OBJECT, Probe::Disk, Probe::Log] {
        let mut story = of_three();
        story.probe_takes = |name, probe, _| if name == "a" || probe == Probe::Wake { 10 } else { NEVER };
        story.stall(if probe == Probe::Log { |_| false } else { UPLOADS });
        assert_eq!(starts(story.suspicion(&["b", "c"], probe, 4_000)), "");
        assert_eq!(starts(story.suspicion(&["b", "c"], probe, 2_000)), "aaaaaa");
        story.resume().probe_takes = |_, _, _| 10;
        assert_eq!(story.wait(6_000).commit.as_ref().unwrap().members.len(), 3);
    }
}

#[test]
fn a_member_that_alone_stops_commits_goes_as_soon_as_ever_although_a_third_are_out() {
    let mut story = of_three();
    story.probe_takes = |name, _, _| if name == "c" { NEVER } else { 10 };
    assert_eq!(starts(story.suspicion(&["c"], OBJECT, 6_000).wait(20_000)), "aaabbb");
    story.probe_takes = |name, _, _| if name == "a" { 10 } else { NEVER };
    assert_eq!(starts(story.stall(UPLOADS).suspicion(&["b"], OBJECT, 6_000)), "aaaaaa");
}

#[test]
fn a_probation_ends_early_if_the_cluster_runs_short_of_workers() {
    let mut story = of_three();
    story.crawl("c").wait(20_000).crawl("c").wait(35_000).crawl("c");
    story.probe_takes = |name, _, _| if name == "b" { NEVER } else { 10 };
    assert_eq!(story.suspicion(&["b"], OBJECT, 6_000).who_is_out(), "bc");
    assert_eq!(story.wait(3_000).who_is_out(), "b");
}

#[test]
fn a_worker_on_probation_stands_in_for_the_only_other_once_that_loses_the_store() {
    let mut story = Story::running(true);
    story.crawl("b").wait(20_000).crawl("b").skip();
    story.probe_takes = |name, probe, _| if (name, probe) == ("a", OBJECT) { NEVER } else { 10 };
    assert_eq!(starts(story.stall(UPLOADS).suspicion(&["a"], OBJECT, 9_000)), "bbbbbb");
}

#[test]
fn a_slow_worker_stays_until_a_busy_cluster_has_recovered_from_its_last_failover() {
    let losses: [fn(&mut Story) -> &mut Story; 2] =
        [|story| story.lose("f"), |story| story.report("a", Progress::Unreachable("f".into()))];
    for loss in losses {
        let mut story = of_six(0);
        loss(story.live(5, false, |_| 800)).live(2, true, |_| 800);
        let mut is_out_after = |milliseconds| {
            for _ in 0..milliseconds / 500 {
                story.wait(500).say("a", ToLeader::Speed(1.0)).say("c", ToLeader::Speed(0.2));
            }
            (story.left_out.contains("c"), story.row("c").ends_with("the others aren't ready to take over"))
        };
        assert_eq!(is_out_after(2_500), (false, true));
        assert!(is_out_after(3_000).0, "it has stopped commits");
    }
}

#[test]
fn a_worker_with_a_narrow_link_stays_after_a_failover_until_it_has_stopped_commits() {
    let losses: [fn(&mut Story) -> &mut Story; 2] =
        [|story| story.lose("f"), |story| story.report("a", Progress::Unreachable("f".into()))];
    for loss in losses {
        let mut story = of_six(0);
        loss(story.live(5, false, |_| 800)).live(2, true, |_| 800);
        story.hang().transfer(&[("a", "c", 800, 2_000), ("a", "b", 800, 10)]);
        let (mut last_row, deadline) = (String::new(), story.now + Duration::from_secs(12));
        while !story.left_out.contains("c") {
            last_row = story.row("c");
            assert!(story.wait(100).now <= deadline);
        }
        assert!(last_row.ends_with("the others aren't ready to take over"), "{last_row}");
        assert!(story.row("c").ends_with("commits have stopped, and wait for it"));
    }
}

#[test]
fn a_slow_worker_stays_while_its_second_homes_are_cold_and_the_operator_is_told_once() {
    let lag_beside = |cold, commits| {
        let mut story = of_six(0);
        story.lag_while("c", commits, 6_000, |story| _ = story.say(cold, ToLeader::SecondHomeIsCold));
        story
    };
    let mut story = lag_beside("b", 50);
    assert!(story.row("c").starts_with("active: it is slow") && story.row("c").ends_with("aren't ready to take over"));
    assert_eq!(story.warnings.iter().filter(|it| it.starts_with("c is suspect")).count(), 1);
    assert_eq!(story.wait(1_800).who_is_out(), "c");
    assert_eq!(lag_beside("b", 9).resume().wait(10_000).row("c"), "active: ", "it has been mended");
    assert_eq!(lag_beside("c", 3).wait(100).who_is_out(), "c", "its own cache is of no use to the others");
}

#[test]
fn no_second_worker_goes_for_slowness_within_five_minutes() {
    let mut story = of_six(0);
    let first = story.crawl("c").now;
    story.wait(20_000);
    while story.now < first + Duration::from_secs(290) {
        assert_eq!(story.lag("d", 1, 6_000).who_is_out(), "");
    }
    assert!(story.row("d").ends_with("in the last five minutes, so look for a hot key"), "{}", story.row("d"));
    assert_eq!(story.lag("d", 2, 6_000).who_is_out(), "d");
}

#[test]
fn a_worker_that_returns_as_slow_as_ever_goes_again_unless_another_has_been_the_cause_meanwhile() {
    assert_eq!(of_six(0).crawl("c").wait(20_000).crawl("c").who_is_out(), "c");
    assert_eq!(of_six(0).crawl("c").wait(20_000).crawl("d").crawl("c").who_is_out(), "");
}

#[test]
fn workers_that_have_yet_to_get_their_partitions_back_count_towards_the_third() {
    let mut story = of_six(0);
    let first = story.generation;
    for name in &SIX[1..] {
        story.lag(name, 3, 6_000);
        let answers = std::mem::take(&mut story.stalled);
        story.stall(WARMING).play(answers.into()).wait(300_000).stalled.clear();
    }
    assert_eq!((story.generation.0 - first.0, story.commit.unwrap().members.len()), (2, 4));
}

#[test]
fn a_slow_worker_that_is_out_shields_none_that_fails_its_probes() {
    let mut story = of_three();
    story.crawl("c").probe_takes = |name, _, _| if name == "b" { NEVER } else { 10 };
    assert_eq!(story.suspicion(&["b"], OBJECT, 6_000).who_is_out(), "bc");
}

#[test]
fn a_new_link_ends_no_probation_and_a_restart_forgets_no_relapse() {
    let mut story = of_three();
    story.crawl("c").wait(20_000).crawl("c").wait(1_000).skip();
    assert_eq!(starts(story.lose("c").connect("c").wait(27_000)), "");
    assert_eq!(starts(story.wait(3_000)), "aaccbb");

    assert_eq!(starts(story.crawl("c").wait(1_000).restart("c").wait(1_000)), "aaabbb aaccbb");
    assert_eq!(starts(story.crawl("c").wait(118_000)), "aaabbb");
    assert_eq!(starts(story.wait(3_000)), "aaccbb");
}

#[test]
fn a_new_link_clears_no_probe_that_is_owed() {
    let mut story = of_three();
    story.probe_takes = |name, probe, _| if (name, probe) == ("c", Probe::object(8 << 20)) { NEVER } else { 10 };
    assert_eq!(starts(story.suspicion(&["c"], Probe::object(8 << 20), 6_000)), "aaabbb");
    assert_eq!(starts(story.lose("c").wait(5_000).connect("c").wait(60_000)), "");
    story.probe_takes = |_, _, _| 10;
    assert_eq!(starts(story.wait(6_000)), "aaccbb");
}
