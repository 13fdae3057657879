use super::views::backfilling;
use super::*;

/// The view `v` has just failed for what its workers report, and `w`, which reads it, has failed with it.
fn failed(symptoms: fn(&Barrier, &mut EpochReport)) -> Story {
    let mut story = backfilling(true);
    story.create("w", Some(3)).symptoms(symptoms).wait(250).expect_views("v failed 10/16 -; w failed 0/0 -");
    story
}

fn meet(report: &mut EpochReport, state: SqlState) {
    report.builds.iter_mut().for_each(|build| build.hopeless = Some(state.error("trouble")));
}

#[test]
fn a_view_that_met_a_missing_object_is_built_again_with_the_views_on_it() {
    let mut story = failed(|_, report| meet(report, SqlState::MISSING));
    story.symptoms(|_, _| {}).finish_stages("a", 2).finish_stages("b", 2);
    story.wait(6000).expect_views("v ready 10/10 -; w ready 10/10 -");
}

#[test]
fn views_that_each_stop_a_first_epoch_are_mended_together() {
    let mut story = backfilling(true);
    story.create("w", Some(2)).finish_stages("a", 2).finish_stages("b", 2).wait(2000);
    story.stall(|event| RAN(event) || UPLOADS(event));
    for view in [3, 4] {
        let impasse = Progress::Impasse(vec![RelationId(view)], SqlState::CORRUPT.error("trouble"));
        story.skip().report("a", impasse).wait(3000);
    }
    let trace = story.trace.join("; ");
    assert!(trace.contains("v:queued") && trace.contains("w:queued"), "{trace}");
    story.resume().wait(2000).skip().lose("b").wait(3000);
    assert!(story.trace.iter().all(|line| !line.contains("queued")), "they were mended twice");
}

#[test]
fn a_view_that_damage_has_hit_comes_back_although_the_cluster_is_full() {
    let mut story = backfilling(true);
    story.finish_stages("a", 2).finish_stages("b", 2).wait(2000).expect_views("v ready 10/10 -");
    story.symptoms(|_, report| report.memory_used = 1.1).wait(10_000).stall(|event| RAN(event) || UPLOADS(event));
    story.report("a", Progress::Impasse(vec![RelationId(3)], SqlState::CORRUPT.error("trouble"))).wait(3000);
    story.skip().resume().wait(5000).expect_views("v ready 10/10 -");
    assert!(story.trace.iter().any(|line| line.contains("v:ready")), "{:?}", story.trace);
}

#[test]
fn lasting_damage_is_tried_ever_more_seldom() {
    let mut story = failed(|_, report| meet(report, SqlState::CORRUPT));
    let tries = story.skip().wait(100_000).trace.iter().filter(|line| line.contains("v:stage0")).count();
    assert_eq!(tries, 4, "after 5, 15, 35 and 75 s");
}

#[test]
fn a_view_that_is_at_fault_stays_failed_until_it_or_a_view_on_it_is_refreshed() {
    for refreshed in [3, 4] {
        let mut story = failed(|_, report| meet(report, SqlState::REFUSED));
        story.symptoms(|_, _| {}).finish_stages("a", 2).finish_stages("b", 2);
        story.wait(600_000).expect_views("v failed 10/16 -; w failed 0/0 -");
        story.command(Command::Refresh(RelationId(refreshed))).wait(1000);
        story.expect_views("v ready 10/10 -; w ready 10/10 -");
    }
}

#[test]
fn any_form_of_drop_gets_past_a_commit_that_has_no_room_and_nothing_else_does() {
    let table = Catalog::default().next_id();
    let drop = || Command::Drop { names: vec!["t".into()], noun: Noun::Table, if_exists: true, cascade: false };
    let drop_empty_schema =
        || Command::Together(vec![Command::DropSchema { name: "s".into(), if_exists: true, cascade: false }]);
    for (command, is_drop) in [
        (drop(), true),
        (Command::Together(vec![drop(), drop()]), true),
        (Command::DropSchema { name: "s".into(), if_exists: true, cascade: true }, true),
        (Command::Together(vec![drop(), drop_empty_schema()]), true),
        (drop_empty_schema(), false),
        (Command::Cancel(table), true),
        (Command::Cancel(RelationId(table.0 + 100)), false),
        (
            Command::Together(vec![
                drop(),
                Command::CreateSchema {
                    name: "s".into(),
                    owner: seamline_core::access::RoleName::Current,
                    if_not_exists: true,
                },
            ]),
            false,
        ),
    ] {
        let mut story = Story::running(true);
        let staging = Relation::new("big".into(), Vec::new(), Kind::Table { key: Vec::new() });
        story.command(Command::Stage(staging.into())).wait(1000).happen(Event::Reserve(true));
        story.say("b", ToLeader::Trouble(Some("the store failed: No space left on device".into())));
        story.stall(UPLOADS).wait(1000).command(command).wait(6000);
        assert_eq!(story.trace.contains(&"free reserve".into()), is_drop, "{:?}", story.trace);
    }
}

#[test]
fn the_cancel_of_an_undone_load_spares_the_relation_that_gets_its_id_next() {
    let stage =
        |name: &str| Command::Stage(Relation::new(name.into(), Vec::new(), Kind::Table { key: Vec::new() }).into());
    let mut story = Story::running(true);
    story.arrive("s", introduce("s", Role::Scanner { threads: 1 })).happen(Event::Reserve(true));
    story.happen(symptom(Probe::object(0), "the store failed: Disk quota exceeded"));
    story.stall(|event| matches!(event, Event::Published(_))).command(Command::Flush).wait(1000);
    story.say("s", ToLeader::Command(0, stage("lost"), Epoch(u64::MAX))).lose("s").wait(2500);
    // This command waits for the next generation, as the cancel does once the commit is found to be stuck.
    story.lose("b").command(stage("new")).wait(1000).resume().connect("b").wait(3000);
    assert!(story.trace.contains(&"free reserve".into()), "{:?}", story.trace);
    assert_eq!(story.committed.iter().count(), 1, "{:?}", story.trace);
}

#[test]
fn a_worker_that_is_left_out_keeps_its_reads_through_a_change_of_leader() {
    let mut story = Story::running(true);
    let from = |floor| ToLeader::Reads(Reads { floor: Epoch(floor), ..Reads::default() });
    story.say("b", from(1)).report("a", Progress::Unreachable("b".into())).say("a", from(2));
    assert_eq!(story.leader.reads(story.clock()).floor, Epoch(1));

    let (commit, catalog) = (story.commit.clone(), story.committed.clone());
    story.leader =
        Leader::new(introduce("next", Role::Standby), Settings::default(), story.generation, commit, catalog);
    story.connect("a").say("a", from(2));
    assert!(story.leader.reads(story.clock()).floor <= Epoch(1), "its objects may be collected");
}

#[test]
fn a_drop_during_an_outage_of_the_store_costs_no_recovery() {
    let mut story = Story::running(true);
    story.create("t", None).wait(1000).happen(Event::Reserve(true));
    let first = story.generation;
    let drop = Command::Drop { names: vec!["t".into()], noun: Noun::Table, if_exists: false, cascade: false };
    story.stall(UPLOADS).wait(1000).command(drop).wait(6000);
    assert!(story.resume().wait(1000).generation == first, "a recovery without cause");
}

#[test]
fn an_epoch_is_given_up_for_a_drop_only_if_it_hangs_while_the_store_answers() {
    let mut story = Story::running(true);
    let first = story.create("t", None).wait(1000).generation;
    story.hang().say("a", pinged(false)).say("b", pinged(false)).drop_table("t", false).wait(60_000);
    assert_eq!(story.say("a", pinged(true)).say("b", pinged(true)).wait(14_000).generation, first);
    assert!(story.wait(2_000).generation > first);
}

#[test]
fn an_epoch_is_not_given_up_for_a_drop_while_it_stores_its_changes() {
    let mut story = Story::running(true);
    let first = story.create("t", None).wait(1000).generation;
    story.hang().drop_table("t", false);
    for _ in 0..5 {
        assert_eq!(story.say("b", ToLeader::Spilled).wait(14_000).generation, first);
    }
    assert!(story.wait(2_000).generation > first);
}
