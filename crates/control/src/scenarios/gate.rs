use super::fail_slow::paused;
use super::health::{NEVER, OBJECT, of_three};
use super::membership::{WARMING, starts};
use super::placement::slow_uploads;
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
    /// A worker hardly runs for so long, while a commit is late.
    fn crawl(&mut self, name: &str, milliseconds: u64) -> &mut Self {
        self.hang().read(&[name], milliseconds, paused(0.8)).resume()
    }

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
    story.crawl("c", 300).wait(20_000).crawl("c", 300).wait(35_000).crawl("c", 300);
    story.probe_takes = |name, _, _| if name == "b" { NEVER } else { 10 };
    assert_eq!(story.suspicion(&["b"], OBJECT, 6_000).who_is_out(), "bc");
    assert_eq!(story.wait(3_000).who_is_out(), "b");
}

#[test]
fn a_worker_on_probation_stands_in_for_the_only_other_once_that_loses_the_store() {
    let mut story = Story::running(true);
    story.crawl("b", 300).wait(20_000).crawl("b", 300).skip();
    story.probe_takes = |name, probe, _| if (name, probe) == ("a", OBJECT) { NEVER } else { 10 };
    assert_eq!(starts(story.stall(UPLOADS).suspicion(&["a"], OBJECT, 9_000)), "bbbbbb");
}

#[test]
fn a_slow_worker_stays_until_a_busy_cluster_has_recovered_from_its_last_failover() {
    let losses: [fn(&mut Story) -> &mut Story; 3] = [
        |story| story.lose("f"),
        |story| story.report("a", Progress::Unreachable("f".into())),
        |story| story.hang().read(&["f"], 300, paused(0.8)),
    ];
    for loss in losses {
        let mut story = of_six(0);
        loss(story.live(5, false, |_| 800)).live(2, true, |_| 800);
        assert!(!story.hang().read(&["c"], 9_000, paused(0.8)).left_out.contains("c"));
        assert!(story.row("c").ends_with("the others aren't ready to take over"));
        assert!(story.read(&["c"], 3_000, paused(0.8)).left_out.contains("c"));
    }
}

#[test]
fn a_slow_worker_stays_while_its_second_homes_are_cold_but_not_for_ever() {
    let crawl_beside = |cold, milliseconds: u64| {
        let mut story = of_six(0);
        story.hang();
        for _ in 0..milliseconds / 300 {
            story.say(cold, ToLeader::SecondHomeIsCold).read(&["c"], 300, paused(0.8));
        }
        story
    };
    assert_eq!(crawl_beside("b", 50_000).who_is_out(), "");
    assert_eq!(crawl_beside("b", 9_000).read(&["c"], 1_800, paused(0.8)).who_is_out(), "c");
    assert_eq!(crawl_beside("b", 60_000).who_is_out(), "c");
    assert_eq!(crawl_beside("c", 300).who_is_out(), "c", "its own cache is of no use to the others");
}

#[test]
fn workers_that_have_yet_to_get_their_partitions_back_count_towards_the_third() {
    let mut story = of_six(0);
    let first = story.generation;
    for name in &SIX[1..] {
        story.stall(|event| RAN(event) || UPLOADS(event) || WARMING(event)).wait(20_000).read(
            &[name],
            300,
            paused(0.8),
        );
        let answers = std::mem::take(&mut story.stalled);
        story.stall(WARMING).play(answers.into()).wait(1_000);
    }
    assert_eq!((story.generation.0 - first.0, story.commit.unwrap().members.len()), (2, 4));
}

#[test]
fn a_straggler_counts_towards_the_third_but_shields_no_slower_worker() {
    let mut story = of_three();
    assert_eq!(starts(slow_uploads(story.crawl("c", 300).skip(), 2)), "");

    let mut story = of_three();
    assert!(slow_uploads(&mut story, 2).row("b").contains("slower"));
    assert_eq!(story.crawl("c", 300).who_is_out(), "c");
}

#[test]
fn a_new_link_ends_no_probation_and_a_restart_forgets_no_relapse() {
    let mut story = of_three();
    story.crawl("c", 300).wait(20_000).crawl("c", 300).wait(1_000).skip();
    assert_eq!(starts(story.lose("c").connect("c").wait(27_000)), "");
    assert_eq!(starts(story.wait(3_000)), "aaccbb");

    assert_eq!(starts(story.crawl("c", 300).wait(1_000).restart("c").wait(1_000)), "aaabbb aaccbb");
    assert_eq!(starts(story.crawl("c", 300).wait(118_000)), "aaabbb");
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

#[test]
fn a_straggler_keeps_its_weight_on_a_new_link_but_not_through_a_restart() {
    let mut story = Story::running(true);
    assert!(slow_uploads(&mut story, 2).lose("b").connect("b").row("b").contains("slower"));
    assert_eq!(story.restart("b").wait(1_000).row("b"), "active: ");
}
