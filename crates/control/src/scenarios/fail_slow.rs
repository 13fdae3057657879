use super::health::of_three;
use super::membership::starts;
use super::*;
use crate::message::{Reading, Transfer};

impl Story {
    /// For so long, these workers send a reading every 300 ms, given the time since the first.
    pub(super) fn read(
        &mut self,
        names: &[&str],
        milliseconds: u64,
        reading: impl Fn(Duration) -> Reading,
    ) -> &mut Self {
        for elapsed in (0..milliseconds).step_by(300).map(Duration::from_millis) {
            names.iter().for_each(|name| _ = self.say(name, ToLeader::Reading(reading(elapsed))));
            self.wait(300);
        }
        self
    }

    /// Each `(sender, receiver, kilobytes, milliseconds)` is a link that has carried so much in that time.
    fn transfer(&mut self, links: &[(&str, &str, u64, u64)]) -> &mut Self {
        for &(from, to, kilobytes, milliseconds) in links {
            let transfer = Transfer { bytes: 1000 * kilobytes, time: Duration::from_millis(milliseconds) };
            let sender = introduce(from, Role::Worker).addresses.peer.incarnation;
            self.say(to, ToLeader::Reading(Reading::Received([(sender, transfer)].into())));
        }
        self.wait(200)
    }

    pub(super) fn who_is_out(&self) -> String {
        self.left_out.iter().copied().collect()
    }
}

pub(super) fn paused(share: f64) -> impl Fn(Duration) -> Reading {
    move |_| Reading::Pauses { least: share, most: share }
}

fn overdue(elapsed: Duration) -> Reading {
    Reading::Upload { age: Duration::from_secs(1) + elapsed, bytes: 1 << 20 }
}

#[test]
fn a_worker_that_hardly_runs_is_left_out_within_its_epoch_and_until_it_runs_again() {
    let mut story = of_three();
    assert_eq!(starts(story.hang().read(&["c"], 300, paused(0.8)).resume()), "aaabbb");
    assert_eq!(story.row("c"), "unreachable: its process gets no processor for 80% of the time");
    assert_eq!(starts(story.read(&["c"], 60_000, paused(0.4))), "");
    assert_eq!(starts(story.wait(5_000)), "aaccbb");
}

#[test]
fn one_at_half_speed_is_left_out_only_once_its_commit_is_made() {
    let mut story = of_three();
    assert_eq!(starts(story.stall(UPLOADS).read(&["c"], 3_000, paused(0.5))), "");
    let last = story.commit.as_ref().unwrap().epoch;
    assert_eq!(story.resume().wait(200).who_is_out(), "c");
    assert!(!story.trace.iter().any(|line| line.ends_with(&format!("from {last}"))), "{:?}", story.trace);
}

#[test]
fn nobody_is_left_out_for_pauses_that_are_harmless_shared_or_single() {
    assert_eq!(of_three().read(&["c"], 10_000, paused(0.8)).who_is_out(), "");
    assert_eq!(of_three().hang().read(&["a", "b", "c"], 10_000, paused(0.8)).who_is_out(), "");
    assert_eq!(of_three().hang().read(&["c"], 900, |_| Reading::Pauses { least: 0.0, most: 0.9 }).who_is_out(), "");
}

#[test]
fn a_second_worker_of_three_is_never_left_out() {
    let mut story = of_three();
    story.hang().read(&["c"], 300, paused(0.8)).resume();
    assert_eq!(story.hang().read(&["b"], 3_000, paused(0.8)).who_is_out(), "c");
}

#[test]
fn an_overdue_upload_counts_only_if_witnesses_store_as_much_far_sooner() {
    assert_eq!(of_three().hang().read(&["c"], 3_000, overdue).who_is_out(), "c");
    let mut story = of_three();
    story.probe_takes = |_, probe, _| if matches!(probe, Probe::Throughput(_)) { 4_000 } else { 0 };
    assert_eq!(story.hang().read(&["c"], 9_000, overdue).who_is_out(), "");
}

#[test]
fn a_slow_link_is_blamed_on_the_end_that_has_no_quick_one() {
    let blamed = |others: &[_]| of_three().hang().transfer(&[&[("a", "c", 800, 2_000)], others].concat()).who_is_out();
    assert_eq!(blamed(&[("a", "b", 800, 10)]), "c");
    assert_eq!(blamed(&[("b", "c", 800, 10)]), "a");
    assert_eq!(blamed(&[("a", "b", 800, 10), ("b", "c", 800, 10)]), "");
    assert_eq!(blamed(&[("a", "b", 800, 1_000)]), "", "all links are narrow");
    assert_eq!(blamed(&[("a", "b", 20, 1)]), "", "few bytes show nothing");
}
