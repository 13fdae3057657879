use super::health::of_three;
use super::membership::starts;
use super::*;
use crate::message::Transfer;

impl Story {
    /// For so many commits, the upload of the worker with this `name` takes so many `milliseconds` longer than the others'.
    pub(super) fn lag(&mut self, name: &str, commits: usize, milliseconds: u64) -> &mut Self {
        self.lag_while(name, commits, milliseconds, |_| {})
    }

    /// The same, and `meanwhile` is called every 100 ms.
    pub(super) fn lag_while(
        &mut self,
        name: &str,
        commits: usize,
        milliseconds: u64,
        meanwhile: impl Fn(&mut Self),
    ) -> &mut Self {
        let slow = self.link(name);
        for _ in 0..commits {
            while self.stall(UPLOADS).stalled.is_empty() {
                self.wait(10);
            }
            let (its, others): (Vec<_>, Vec<_>) =
                self.stalled.drain(..).partition(|event| matches!(event, Event::Heard(link, _) if *link == slow));
            self.let_through(others);
            (0..milliseconds / 100).for_each(|_| meanwhile(self.wait(100)));
            self.let_through(its);
        }
        self
    }

    fn let_through(&mut self, events: Vec<Event>) {
        for event in events {
            let next = self.step(event);
            self.play(next.into());
        }
    }

    /// A worker is slow for just long enough to be left out, if the rule allows that.
    pub(super) fn crawl(&mut self, name: &str) -> &mut Self {
        self.lag(name, 3, 6_000).resume().wait(100)
    }

    /// Each `(sender, receiver, kilobytes, milliseconds)` is a link that has carried so much in that time.
    pub(super) fn transfer(&mut self, links: &[(&str, &str, u64, u64)]) -> &mut Self {
        for &(from, to, kilobytes, milliseconds) in links {
            let transfer = Transfer { bytes: 1000 * kilobytes, time: Duration::from_millis(milliseconds) };
            let sender = introduce(from, Role::Worker).addresses.peer.incarnation;
            self.say(to, ToLeader::Received([(sender, transfer)].into()));
        }
        self.wait(200)
    }

    pub(super) fn who_is_out(&self) -> String {
        self.left_out.iter().copied().collect()
    }
}

#[test]
fn a_worker_that_makes_commits_late_for_ten_seconds_is_left_out_says_why_and_comes_back() {
    let mut story = of_three();
    // The second commit is the first that is late.
    assert_eq!(story.lag("c", 5, 3_000).wait(100).who_is_out(), "");
    assert_eq!(starts(story.lag("c", 1, 3_000).resume().wait(100)), "aaabbb");
    assert_eq!(
        story.row("c"),
        "unreachable: it is slow: commits are late, and have waited for it alone for 12s of 12s"
    );
    assert_eq!(starts(story.wait(14_000)), "");
    assert_eq!(starts(story.wait(2_000)), "aaccbb");
}

#[test]
fn a_slow_worker_is_left_out_although_generations_keep_ending() {
    let mut story = of_three();
    for _ in 0..3 {
        story.report("a", Progress::Failed("an epoch was given up".into())).resume().wait(500).lag("c", 1, 6_000);
    }
    assert_eq!(story.wait(100).who_is_out(), "c");
}

#[test]
fn no_command_fails_as_a_slow_worker_goes() {
    let mut story = of_three();
    story.lag("c", 2, 6_000).lag_while("c", 1, 6_000, |story| _ = story.command(Command::Flush));
    let answers = |story: &Story| story.trace.iter().filter(|line| *line == "ok").count();
    assert_eq!((answers(story.resume().wait(100)), &*story.who_is_out()), (60, "c"), "{:?}", story.trace);
}

#[test]
fn nobody_is_left_out_for_slowness_that_is_harmless_brief_or_anybodys() {
    assert_eq!(starts(of_three().lag("c", 100, 2_400).resume()), "", "views are on time");
    assert_eq!(starts(of_three().lag("c", 1, 60_000).resume().wait(5_000)), "", "one large write");
    let mut story = of_three();
    (0..20).for_each(|_| _ = story.lag("c", 2, 4_000).resume().wait(15_000));
    (0..20).for_each(|_| _ = story.lag("b", 2, 6_000).lag("c", 2, 6_000));
    assert_eq!(starts(story.resume()), "");
    assert_eq!(story.warnings.iter().find(|it| it.contains("slow")), None);
}

#[test]
fn a_worker_that_is_only_a_little_slower_than_the_others_is_not_the_cause() {
    let mut story = of_three();
    for _ in 0..20 {
        story.stall(UPLOADS).wait(4_000).lag("c", 1, 1_500);
    }
    assert_eq!(starts(story.resume().wait(100)), "");
}

#[test]
fn a_worker_that_is_late_because_its_requests_fail_is_left_to_the_probes() {
    let mut story = of_three();
    story.symptoms(|_, report| report.is_retrying = true);
    assert_eq!(starts(story.lag("c", 10, 6_000).resume().wait(100)), "");
}

#[test]
fn waits_for_the_store_count_only_as_far_as_a_workers_latency_is_its_own() {
    let is_left_out = |latency| {
        let mut story = Story::running(true);
        let wait = |time, latency| StoreWait {
            time: Duration::from_millis(time),
            latency: Duration::from_millis(latency),
            ..StoreWait::default()
        };
        story.store_waits = [("a", wait(1_300, 400)), ("b", wait(6_000, latency))].into();
        story.lag("b", 4, 6_000).resume().wait(100).who_is_out() == "b"
    };
    assert!(!is_left_out(500), "it has more requests to make");
    assert!(is_left_out(2_400));
}

#[test]
fn a_second_worker_of_three_is_never_left_out() {
    let mut story = of_three();
    story.crawl("c").stall(super::membership::WARMING).wait(300_000);
    story.stalled.clear();
    assert_eq!(starts(story.skip().lag("b", 4, 6_000)), "");
    assert!(story.row("b").ends_with("a third of the workers are left out or suspect"), "{}", story.row("b"));
}

#[test]
fn an_overdue_upload_counts_only_if_witnesses_store_as_much_far_sooner() {
    let who_is_out = |story: &mut Story, milliseconds: u64| {
        story.hang();
        for elapsed in (0..milliseconds).step_by(300) {
            story.say("c", ToLeader::OverdueUpload(Duration::from_millis(1_000 + elapsed), 1 << 20)).wait(300);
        }
        story.who_is_out()
    };
    assert_eq!(who_is_out(&mut of_three(), 3_000), "c");
    let mut story = of_three();
    story.probe_takes = |_, probe, _| if matches!(probe, Probe::Throughput(_)) { 4_000 } else { 0 };
    assert_eq!(who_is_out(&mut story, 9_000), "");
}

#[test]
fn a_second_slow_upload_has_its_worker_left_out_before_any_commit_is_overdue() {
    let who_is_out = |uploads, milliseconds| {
        let (mut story, age) = (of_three(), std::cell::Cell::new(0));
        for _ in 0..uploads {
            age.set(0);
            story.lag_while("c", 1, milliseconds, |story| {
                age.set(age.get() + 100);
                if age.get() >= 1_000 && age.get() % 500 == 0 {
                    story.say("c", ToLeader::OverdueUpload(Duration::from_millis(age.get()), 1 << 20));
                }
            });
        }
        story.who_is_out()
    };
    assert_eq!([who_is_out(1, 3_800), who_is_out(2, 2_300)], ["", "c"]);
}

#[test]
fn one_slow_upload_among_commits_that_are_late_anyway_has_nobody_left_out() {
    let mut story = of_three();
    for milliseconds in [300, 300, 300, 9_000, 300, 300] {
        story.stall(UPLOADS).wait(4_000).lag("c", 1, milliseconds);
    }
    assert_eq!(starts(story.resume().wait(100)), "");
}

#[test]
fn a_slow_link_is_blamed_on_the_end_that_has_no_quick_one() {
    let blamed = |others: &[_]| {
        of_three().hang().transfer(&[&[("a", "c", 800, 2_000)], others].concat()).wait(3_000).who_is_out()
    };
    assert_eq!(blamed(&[("a", "b", 800, 10)]), "c");
    assert_eq!(blamed(&[("b", "c", 800, 10)]), "a");
    assert_eq!(blamed(&[("a", "b", 800, 10), ("b", "c", 800, 10)]), "");
    assert_eq!(blamed(&[("a", "b", 800, 1_000)]), "", "all links are narrow");
    assert_eq!(blamed(&[("a", "b", 20, 1)]), "", "few bytes show nothing");
    assert_eq!(blamed(&[("a", "b", 800, 10), ("b", "a", 20, 1)]), "c");
    assert_eq!(blamed(&[("a", "b", 800, 10), ("b", "a", 20, 50)]), "", "all have turned narrow since");
}

#[test]
fn a_narrow_link_that_leaves_commits_on_time_has_nobody_left_out() {
    let mut story = of_three();
    story.hang().transfer(&[("a", "c", 800, 2_000), ("a", "b", 800, 10)]).wait(1_000);
    assert_eq!(starts(story.resume().wait(10_000)), "");
}

/// Workers report these speeds.
fn speeds(story: &mut Story, speeds: [f64; 3]) {
    ["a", "b", "c"].into_iter().zip(speeds).for_each(|(name, speed)| _ = story.say(name, ToLeader::Speed(speed)));
}

/// Goes on for so many `milliseconds`, while workers report these speeds.
fn at_speeds(story: &mut Story, milliseconds: u64, of_all: [f64; 3]) -> &mut Story {
    (0..milliseconds / 500).for_each(|_| speeds(story.wait(500), of_all));
    story
}

#[test]
fn a_worker_at_half_speed_is_left_out_once_its_first_long_commit_is_made_and_until_it_runs_again() {
    let mut story = of_three();
    let last = story.commit.as_ref().unwrap().epoch;
    story.lag_while("c", 1, 1_500, |story| {
        speeds(story, [1.0, 0.9, 0.5]);
        assert_eq!(story.who_is_out(), "");
    });
    assert!(story.resume().wait(100).commit.as_ref().unwrap().epoch > last);
    assert!(!story.trace.iter().any(|line| line.ends_with(&format!("from {last}"))), "{:?}", story.trace);
    assert_eq!(starts(&mut story), "aaabbb");
    assert_eq!(story.row("c"), "unreachable: it is slow: its process gets no processor for 50% of the time");
    assert_eq!(starts(at_speeds(&mut story, 60_000, [1.0, 0.9, 0.5])), "");
    assert_eq!(starts(at_speeds(&mut story, 5_000, [1.0; 3])), "aaccbb");
}

#[test]
fn a_worker_that_hardly_runs_is_left_out_within_its_epoch() {
    assert_eq!(at_speeds(of_three().hang(), 2_500, [1.0, 1.0, 0.2]).who_is_out(), "c");
}

#[test]
fn a_worker_that_stops_all_commits_does_not_wait_for_cold_second_homes() {
    let mut story = of_three();
    story.hang();
    let mut who_is_out_after = |milliseconds| {
        for _ in 0..milliseconds / 500 {
            at_speeds(
                story.say("a", ToLeader::SecondHomeIsCold).say("b", ToLeader::SecondHomeIsCold),
                500,
                [1.0, 1.0, 0.2],
            );
        }
        story.who_is_out()
    };
    assert_eq!([who_is_out_after(2_000), who_is_out_after(1_500)], ["", "c"]);
}

#[test]
fn on_a_crowded_host_a_worker_is_compared_only_with_those_that_work_and_must_be_far_slower() {
    let who_is_out = |of_all| of_three().lag_while("c", 2, 1_500, |story| speeds(story, of_all)).who_is_out();
    assert_eq!([[0.5, 0.6, 0.3], [0.5, 0.6, 0.1]].map(who_is_out), ["", "c"]);
    let mut story = of_three();
    at_speeds(&mut story, 2_000, [1.0; 3]);
    story.lag_while("c", 2, 1_500, |story| _ = story.say("c", ToLeader::Speed(0.3)));
    assert_eq!(story.who_is_out(), "", "the others have been idle since the host got crowded");
}

#[test]
fn nobody_is_left_out_for_starvation_that_is_harmless_shared_or_single() {
    assert_eq!(at_speeds(&mut of_three(), 10_000, [1.0, 1.0, 0.2]).who_is_out(), "");
    assert_eq!(at_speeds(of_three().hang(), 10_000, [1.0, 0.25, 0.2]).who_is_out(), "");
    let mut story = of_three();
    at_speeds(story.hang(), 1_500, [1.0; 3]);
    assert_eq!(at_speeds(&mut story, 1_000, [1.0, 1.0, 0.1]).wait(1_000).who_is_out(), "");
    let beside_a_hot_key = |story: &mut Story| speeds(story, [1.0, 1.0, 0.5]);
    assert_eq!(of_three().lag_while("b", 20, 1_500, beside_a_hot_key).who_is_out(), "");
}

#[test]
fn a_busy_worker_that_gets_its_processors_stays_while_the_views_are_on_time() {
    let on_crowded_cores = |story: &mut Story| speeds(story, [0.6, 0.9, 0.7]);
    assert_eq!(of_three().lag_while("c", 50, 2_000, on_crowded_cores).who_is_out(), "");
}
