use super::membership::starts;
use super::*;

/// A cluster whose data epochs take 0.8 s, just after worker `b` has restarted.
fn recovering() -> Story {
    let mut story = Story::new(true);
    let settings = Settings { partitions: 6, expected_workers: 2, ..Settings::default() };
    story.leader = Leader::new(introduce("leader", Role::Standby), settings, Generation(0), None, Catalog::default());
    story.connect("a").connect("b").live(10, false, |_| 800).lose("b").resume().connect("b").skip();
    story
}

#[test]
fn a_join_and_a_drain_wait_until_the_cluster_has_caught_up_with_the_last_generation() {
    let join: fn(&mut Story) -> &mut Story = |story| story.connect("c");
    for (change, owners) in [(join, "aaccbb"), (|story| story.say("b", ToLeader::Drain), "aaaaaa")] {
        let mut story = recovering();
        assert_eq!(starts(change(&mut story).live(3, true, |_| 800)), "");
        assert_eq!(starts(story.live(6, false, |_| 800)), owners);
    }
}

#[test]
fn a_cluster_that_never_catches_up_is_joined_all_the_same() {
    let mut story = recovering();
    assert_eq!(starts(story.connect("c").live(14, true, |_| 800)), "");
    assert_eq!(starts(story.live(4, true, |_| 800)), "aaccbb");
}

#[test]
fn a_first_data_epoch_that_resent_batches_have_called_for_is_committed_at_once() {
    let mut story = Story::running(true);
    story.lose("b").connect("b").skip().report("a", Progress::Needs(Need::DataEpoch, Epoch(3)));
    story.expect("3; 4!; committed 4");
    assert_eq!(story.data_epochs, [1, 3]);
}

#[test]
fn a_busy_cluster_waits_for_no_lost_worker_whose_partitions_are_warm_elsewhere() {
    for (milliseconds, owners) in [(10, ""), (800, "aaabbb")] {
        let mut story = super::health::of_three();
        assert_eq!(starts(story.live(5, false, |_| milliseconds).lose("c")), owners);
    }
}

#[test]
fn nothing_moves_if_all_of_a_busy_clusters_workers_restart_within_seconds() {
    let mut story = super::health::of_three();
    story.live(5, false, |_| 800).lose("a").lose("b").lose("c").resume().skip();
    assert_eq!(starts(story.connect("a").wait(1_000).connect("c").connect("b")), "aaccbb");
}

#[test]
fn a_busy_clusters_first_data_epoch_waits_for_its_producers_but_not_for_long() {
    for resumed_count in [3, 4] {
        let mut story = Story::running(true);
        story.symptoms(|_, report| report.producer_count = 2).live(5, false, |_| 800).lose("b").resume().connect("b");
        let before = story.data_epochs.len();
        assert_eq!(story.wait(500).data_epochs.len(), before);
        (0..resumed_count).for_each(|_| _ = story.report("a", Progress::ProducerResumed));
        assert_eq!(story.data_epochs.len() > before, resumed_count == 4);
        assert_eq!(story.wait(250).data_epochs.len(), before + 1);
    }
}

#[test]
fn a_busy_cluster_hands_over_between_two_of_its_regular_data_epochs() {
    let mut story = recovering();
    story.live(9, false, |_| 800).resume();
    let before = story.data_epochs.len();
    assert_eq!(starts(story.connect("c").wait(100)), "aaccbb");
    assert_eq!(story.data_epochs.len(), before);
}
