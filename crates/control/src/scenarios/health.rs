use seamline_core::ObjectName;

use super::membership::starts;
use super::*;

pub(super) const NEVER: u64 = 1_000_000;
pub(super) const OBJECT: Probe = Probe::ONE_OF_EACH[1];

fn read(sequence: u64) -> Probe {
    Probe::Read(ObjectName::new(Generation(1), 0, sequence), (0, 1))
}

pub(super) fn of_three() -> Story {
    let mut story = Story::running(true);
    story.connect("c").wait(1_000).skip();
    story
}

impl Story {
    /// For so long, these workers say twice a second that a request like `probe` is overdue.
    pub(super) fn suspicion(&mut self, names: &[&str], probe: Probe, milliseconds: u64) -> &mut Self {
        for _ in 0..milliseconds / 500 {
            for name in names {
                self.say(name, ToLeader::Suspicions(vec![Suspicion { probe, why: "it is overdue".into() }]));
            }
            self.wait(500);
        }
        for name in names {
            self.say(name, ToLeader::Suspicions(Vec::new()));
        }
        self
    }

    /// No epoch ends from now on, and a commit is overdue.
    pub(super) fn hang(&mut self) -> &mut Self {
        self.stall(|event| RAN(event) || UPLOADS(event)).wait(2_000)
    }

    /// A node's state and error in `seamline.nodes`.
    pub(super) fn row(&mut self, name: &str) -> String {
        let status = self.say("a", ToLeader::Status(0)).status.take().unwrap();
        let node = status.nodes.into_iter().find(|node| node.name == name).unwrap();
        format!("{}: {}", node.state, node.error.unwrap_or_default())
    }
}

#[test]
fn a_worker_that_alone_fails_at_real_work_is_left_out_until_it_passes_the_same() {
    for probe in [OBJECT, Probe::object(8 << 20), Probe::Log, Probe::Disk] {
        let mut story = of_three();
        story.probe_takes = |name, _, _| if name == "c" { NEVER } else { 10 };
        assert_eq!(starts(story.suspicion(&["c"], probe, 5_000)), "");
        assert_eq!(starts(story.suspicion(&["c"], probe, 1_000)), "aaabbb");
        assert_eq!(starts(story.say("c", pinged(true)).wait(120_000)), "", "a ping is not the real thing");
        assert_eq!(story.row("c"), format!("unreachable: {probe:?} hangs"));
        assert_eq!(story.left_out, ["c"].into());
        assert_eq!(story.warnings, [format!("c is left out: {probe:?} hangs")]);

        story.probe_takes = |_, _, _| 10;
        assert_eq!(starts(story.wait(6_000)), "aaccbb");
        assert!(story.left_out.is_empty());
    }
}

#[test]
fn a_worker_that_alone_cannot_read_an_object_is_left_out_and_for_longer_each_time() {
    let mut story = of_three();
    for (object, backoff) in [(1, 15_000), (2, 30_000), (3, 60_000)] {
        story.probe_takes = |name, probe, _| if name == "c" && matches!(probe, Probe::Read(..)) { NEVER } else { 10 };
        assert_eq!(starts(story.hang().suspicion(&["c"], read(object), 6_000)), "aaabbb");
        assert_eq!(starts(story.resume().wait(120_000)), "");
        assert_eq!(story.row("c"), format!("unreachable: {:?} hangs", read(object)));
        story.probe_takes = |_, _, _| 10;
        assert_eq!(starts(story.wait(backoff - 1_000)), "");
        assert_eq!(starts(story.wait(5_000)), "aaccbb");
    }
}

#[test]
fn a_worker_that_has_lost_the_whole_store_is_back_as_soon_whichever_probe_showed_that_first() {
    for (first, second) in [(read(1), OBJECT), (OBJECT, read(1))] {
        let mut story = of_three();
        story.hang().probe_takes = |name, probe, _| if name == "c" && probe != Probe::Wake { NEVER } else { 10 };
        assert_eq!(starts(story.suspicion(&["c"], first, 1_000).suspicion(&["c"], second, 8_000)), "aaabbb");
        story.resume().probe_takes = |_, _, _| 10;
        assert_eq!(starts(story.wait(6_000)), "aaccbb");
    }
}

#[test]
fn an_object_that_is_unreadable_or_slow_for_all_is_nobodys_fault() {
    let objects: [fn(&str, Probe, Duration) -> u64; 4] = [
        |_, probe, _| if probe == read(1) { NEVER } else { 10 },
        |_, probe, _| if probe == read(1) { 5_000 } else { 10 },
        |name, probe, _| if probe == read(1) { [1_900, 4_500][usize::from(name == "c")] } else { 10 },
        |_, probe, now| if probe == read(1) && now.as_secs() % 14 < 9 { NEVER } else { 10 },
    ];
    for object in objects {
        let mut story = of_three();
        story.hang().probe_takes = object;
        for owner in ["c", "b", "a"] {
            assert_eq!(starts(story.suspicion(&[owner], read(1), 120_000)), "");
        }
    }
}

#[test]
fn a_failed_read_costs_no_recovery_if_it_holds_up_no_commit_or_soon_succeeds() {
    let mut story = of_three();
    story.probe_takes = |name, probe, _| if (name, probe) == ("c", read(1)) { NEVER } else { 10 };
    assert_eq!(starts(story.suspicion(&["c"], read(1), 60_000)), "");
    story.hang().suspicion(&["c"], read(1), 2_500).probe_takes = |_, _, _| 10;
    assert_eq!(starts(story.wait(60_000)), "");
}

#[test]
fn a_failed_read_is_looked_into_once_a_commit_is_late_although_its_next_retry_is_far_off() {
    let mut story = of_three();
    story.probe_takes = |name, probe, _| if (name, probe) == ("c", read(1)) { NEVER } else { 10 };
    story.stall(|event| RAN(event) || UPLOADS(event)).suspicion(&["c"], read(1), 500);
    assert_eq!(starts(story.wait(6_500)), "aaabbb");
}

#[test]
fn failed_reads_are_looked_into_one_object_at_a_time() {
    let mut story = of_three();
    story.hang().probe_takes = |name, probe, _| match probe {
        _ if probe == read(0) => 10,
        _ if probe == read(1) => [10, NEVER][usize::from(name == "c")],
        Probe::Read(..) => panic!("{probe:?} is out of turn"),
        _ => 10,
    };
    (0..8).for_each(|object| _ = story.suspicion(&["c"], read(object), 500));
    assert_eq!(starts(story.wait(2_500)), "aaabbb", "and the first that fails is followed up");
}

#[test]
fn a_worker_that_only_has_more_to_do_is_waited_for_and_named() {
    let mut story = of_three();
    story.stall(|event| UPLOADS(event) && matches!(event, Event::Heard(LinkId(2), _)));
    assert_eq!(starts(story.suspicion(&["c"], OBJECT, 60_000)), "");
    assert_eq!(story.warnings[0], "no commit for 5 s: waiting for c (it is overdue) to write to the store");
    assert_eq!(story.warnings.len(), 12);
    assert!(story.row("leader").contains("no commit for 60 s: waiting for c"));
    assert_eq!(story.resume().wait(1_000).row("leader"), "active: ");
}

#[test]
fn a_late_worker_whose_process_hardly_runs_is_left_out_unless_all_hardly_do() {
    let mut story = of_three();
    story.probe_takes = |name, _, _| if name == "c" { NEVER } else { 100 };
    assert_eq!(starts(story.wait(60_000)), "", "it keeps no commit waiting");
    assert_eq!(starts(story.stall(|event| RAN(event) || UPLOADS(event)).wait(7_000)), "aaabbb");

    let mut story = of_three();
    story.probe_takes = |name, _, _| if name == "c" { 2_500 } else { 1_000 };
    assert_eq!(starts(story.stall(|event| RAN(event) || UPLOADS(event)).wait(60_000)), "");
}

#[test]
fn a_store_that_is_slow_or_down_for_all_is_nobodys_fault() {
    let stores: [fn(&str, Probe, Duration) -> u64; 4] = [
        |_, _, _| NEVER,
        |_, _, _| 5_000,
        |name, _, _| if name == "c" { 4_500 } else { 1_900 },
        |name, _, now| 700 + (now.as_millis() as u64 + u64::from(name.as_bytes()[0])) * 7_919 % 1_999,
    ];
    for (store, suspecting) in stores.into_iter().flat_map(|store| [(store, &["c"][..]), (store, &["a", "b", "c"])]) {
        let mut story = of_three();
        story.probe_takes = store;
        story.suspicion(suspecting, OBJECT, 600_000).probe_takes = |_, _, _| 10;
        assert_eq!(starts(story.wait(60_000)), "");
    }
}

#[test]
fn a_store_that_is_slow_for_all_hides_no_worker_that_has_lost_it() {
    let mut story = of_three();
    story.probe_takes = |name, _, _| if name == "c" { NEVER } else { 1_000 };
    assert_eq!(starts(story.suspicion(&["a", "b", "c"], OBJECT, 8_000)), "aaabbb");
}

#[test]
fn a_newcomer_gets_no_partitions_until_it_has_passed_each_probe() {
    let mut story = Story::running(true);
    story.probe_takes = |name, probe, _| if (name, probe) == ("c", OBJECT) { NEVER } else { 0 };
    assert_eq!(starts(story.connect("c").wait(60_000)), "");
    assert_eq!(story.row("c"), format!("joining: {OBJECT:?} hangs"));
    story.probe_takes = |_, _, _| 0;
    assert_eq!(starts(story.wait(3_000)), "aaccbb");
}

#[test]
fn a_store_that_is_slow_for_all_keeps_out_only_a_newcomer_that_has_lost_it() {
    let stores: [fn(&str, Probe, Duration) -> u64; 2] = [
        |_, probe, _| if probe == OBJECT { 5_000 } else { 0 },
        |name, probe, _| if probe == OBJECT { [5_000, NEVER][usize::from(name == "c")] } else { 0 },
    ];
    for (store, owners) in stores.into_iter().zip(["aaccbb", ""]) {
        // Members that are idle have no uploads to complain of.
        for complaining in [&["a", "b"][..], &[]] {
            let mut story = Story::running(true);
            story.probe_takes = store;
            assert_eq!(starts(story.connect("c").suspicion(complaining, OBJECT, 120_000)), owners);
        }
    }
}

#[test]
fn a_worker_that_was_left_out_is_back_once_it_is_as_slow_as_its_witnesses_were() {
    let (mut story, large) = (of_three(), Probe::object(8 << 20));
    story.probe_takes = |name, _, _| if name == "c" { NEVER } else { 1_900 };
    assert_eq!(starts(story.suspicion(&["c"], large, 15_000).wait(60_000)), "aaabbb");
    story.probe_takes = |_, _, _| 2_100;
    assert_eq!(starts(story.wait(20_000)), "aaccbb");
}

#[test]
fn a_quarantined_scanner_is_given_no_steps_and_costs_no_recovery() {
    let mut story = Story::running(true);
    story.arrive("s", introduce("s", Role::Scanner { threads: 1 })).say("s", pinged(true)).wait(1_000);
    assert_eq!(story.scanners, 1);
    story.probe_takes = |name, _, _| if name == "s" { NEVER } else { 10 };
    assert_eq!(starts(story.suspicion(&["s"], OBJECT, 6_000)), "");
    assert_eq!(story.scanners, 0);
}

#[test]
fn a_silent_link_and_failing_generations_are_checked_and_only_a_real_cut_leaves_its_worker_out() {
    let silence: fn(&mut Story) = |story| _ = story.say("c", ToLeader::Silence(Incarnation(b'a'.into())));
    assert_eq!(starts(of_three().say("c", ToLeader::Silence(Incarnation(b'a'.into()))).wait(60_000)), "");
    let failures = |story: &mut Story| (0..2).for_each(|_| _ = story.report("a", Progress::Failed("a reset".into())));
    for alarm in [silence, failures] {
        let mut story = of_three();
        story.is_cut = |from, _| from == "c";
        alarm(&mut story);
        assert!(starts(story.wait(1_000)).ends_with("aaabbb"));
        assert_eq!(starts(story.wait(60_000)), "");
        assert_eq!(story.left_out, ["c"].into());
    }
}

#[test]
fn each_kind_of_stall_is_explained() {
    let mut story = Story::running(true);
    story.stall(LOG).happen(symptom(Probe::Log, "etcd is down")).wait(5_100);
    let log = "the leader's requests to the store and the commit log: etcd is down";
    assert_eq!(story.warnings, [format!("no commit for 5 s: waiting for {log}")]);

    let mut story = Story::running(true);
    story.stall(|event| RAN(event) || UPLOADS(event)).suspicion(&["b"], Probe::Disk, 5_500);
    let workers = "b (it is overdue), a (it is working, or waits for its peers) to finish an epoch";
    assert_eq!(story.warnings, [format!("no commit for 5 s: waiting for {workers}")]);

    let mut story = Story::running(true);
    story.lose("a").lose("b").wait(5_100);
    assert_eq!(story.warnings, ["no commit for 5 s: waiting for workers, of which 0 can take part"]);

    let mut story = Story::running(true);
    story.stall(UPLOADS);
    (0..12).for_each(|_| _ = story.report("b", Progress::Failed("no luck".into())).wait(500));
    assert!(story.warnings[0].ends_with("the last generation failed, as b reported: no luck"), "{:?}", story.warnings);
}

#[test]
fn a_store_that_is_too_slow_for_most_workers_has_at_most_a_third_left_out() {
    let mut story = of_three();
    story.connect("d").connect("e").connect("f").wait(5_000);
    story.probe_takes = |name, _, _| if name == "a" { 10 } else { NEVER };
    story.suspicion(&["b", "c", "d", "e", "f"], OBJECT, 10_000);
    assert!(story.left_out.len() <= 2, "most workers are left out: {:?}", story.left_out);
}
