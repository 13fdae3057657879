//! The promises about load, on the real leader, workers and executors, with the cost of work on the virtual clock.
//!
//! Two workers have a core each, and a stream brings 20 batches a second. So a view that takes a millisecond for a batch is a load of 1%.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use arrow::array::Int64Array;
use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use seamline_core::access::{AccessChange, Named, RoleName};
use seamline_core::catalog::{Cause, Kind, Relation, Shadow, VIEW_CPU_LIMIT, View, ViewState};
use seamline_core::cluster::{Cluster, Command, StreamBatch, ViewStatus};
use seamline_core::plan::Plan;
use seamline_core::user::{User, UserChange, UserOptions};
use seamline_core::write::{Put, Write};
use seamline_core::{RelationId, SqlState, ipc};
use seamline_model::{Op, PROCESSOR_TIME};
use seamline_node::Worker;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, sleep_until};

use crate::rig::{Rig, TABLE, batch, rows_at, rows_of};

const PROMISE: Duration = Duration::from_secs(5);
const BETWEEN_BATCHES: Duration = Duration::from_millis(50);
const BATCH_ROWS: u32 = 100;
const LOAD_BATCH_ROWS: u32 = 1000;
/// A producer that has the same home as the stream's.
const SAME_HOME: &str = "r";

thread_local! {
    /// How many times as long as usual all work takes.
    static STRETCH: Cell<u32> = const { Cell::new(1) };
    /// The batches that the stream brings until some time, as a percentage of the usual ones.
    static SURGE: Cell<Option<(u32, Instant)>> = const { Cell::new(None) };
    static SPENT: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

fn processor_time() -> Duration {
    SPENT.set(SPENT.get() + PROCESSOR_TIME.take() * STRETCH.get() / BATCH_ROWS);
    SPENT.get()
}

fn surge(percent: u32, seconds: u64) {
    SURGE.set(Some((percent, Instant::now() + Duration::from_secs(seconds))));
}

/// A batch that is held back still belongs to the time at which it was `due`.
fn surge_at(due: Instant) -> u32 {
    SURGE.get().filter(|(_, end)| due < *end).map_or(100, |(percent, _)| percent)
}

fn put(table: RelationId, first: u32, count: u32) -> Put {
    let values = Int64Array::from_iter_values((first..first + count).map(i64::from));
    Put::new(table, ipc::batch_of(vec![Arc::new(values)], count as usize))
}

/// A view with as many rows as a table, that takes so many `milliseconds` for each batch.
fn slow_copy(relation: RelationId, milliseconds: u32) -> View {
    let plan = Plan::Project(Plan::Scan { relation, columns: vec![0] }.into(), vec![Op::Slow(milliseconds).of(&[0])]);
    let plan = Plan::Project(plan.into(), vec![Op::Phase.of(&[0])]);
    View { refuses_seeds: true, ..View::new(Default::default(), plan) }
}

struct Loaded {
    _rig: Rig,
    workers: [Worker; 2],
    /// For each table with a stream, when the last row that has been acknowledged was due.
    acknowledged: BTreeMap<RelationId, Arc<Mutex<Instant>>>,
    /// The views that have been seen to trail.
    trailed: BTreeSet<RelationId>,
    /// The most staleness that each ready view has had, oldest view first.
    peaks: BTreeMap<RelationId, Duration>,
}

impl Loaded {
    /// With ready views of these loads, once the stream is steady.
    async fn start(percents: &[u32]) -> Self {
        let ((_rig, a, b), (acknowledged, trailed, peaks)) =
            (Rig::start_with_costs(processor_time).await, Default::default());
        let mut this = Self { _rig, workers: [a, b], acknowledged, trailed, peaks };
        for &percent in percents {
            this.create(TABLE, percent).await;
        }
        this.stream(TABLE).await;
        this
    }

    /// Starts a table's stream, and waits until that is steady. Only that of [`TABLE`] surges.
    async fn stream(&mut self, table: RelationId) {
        let mut stream = self.workers[0].produce(table, "p", Duration::ZERO).await.unwrap();
        let mut due = Instant::now();
        let acknowledged = self.acknowledged.entry(table).or_insert(Arc::new(due.into())).clone();
        tokio::spawn(async move {
            for offset in 1.. {
                due += BETWEEN_BATCHES * 100 / if table == TABLE { surge_at(due) } else { 100 };
                let acknowledged = acknowledged.clone();
                sleep_until(due).await;
                let batch = StreamBatch { put: put(table, offset * BATCH_ROWS, BATCH_ROWS), ..batch(offset.into()) };
                let receipt = stream.send(offset.into(), batch).await.unwrap();
                tokio::spawn(async move {
                    receipt.await.unwrap();
                    let acknowledged = &mut *acknowledged.lock();
                    *acknowledged = due.max(*acknowledged);
                });
            }
        });
        self.watch(10, |_| false).await;
        self.peaks.clear();
    }

    /// Has a further producer send so many `batches` to a table, so many `milliseconds` apart.
    async fn load(&self, table: RelationId, batches: u32, milliseconds: u64) -> JoinHandle<()> {
        let mut stream = self.workers[0].produce(table, SAME_HOME, Duration::ZERO).await.unwrap();
        tokio::spawn(async move {
            let began = Instant::now();
            for offset in 1..=batches {
                sleep_until(began + Duration::from_millis(milliseconds) * offset).await;
                let put = put(table, (1 << 30) + offset * LOAD_BATCH_ROWS, LOAD_BATCH_ROWS);
                drop(stream.send(offset.into(), StreamBatch { put, ..batch(offset.into()) }).await.unwrap());
            }
        })
    }

    async fn define(&self, kind: Kind) -> RelationId {
        let snapshot = self.workers[0].snapshot().await.unwrap();
        let (id, columns) = (snapshot.catalog().next_id(), snapshot.catalog().get(TABLE).unwrap().columns.clone());
        let relation = Relation::new(format!("r{}", id.0), columns, kind);
        self.workers[0].command(Command::Create { relation, if_not_exists: false }).await.unwrap();
        id
    }

    /// Creates a [`slow_copy`].
    async fn create(&self, relation: RelationId, milliseconds: u32) -> RelationId {
        self.define(Kind::View(slow_copy(relation, milliseconds))).await
    }

    /// Gives these `views` to a new role, whose limit is so many `cores`.
    async fn give_to_a_team(&self, views: &[RelationId], cores: &str) {
        let user = UserChange::Create(User::new(1, UserOptions::default()));
        self.workers[0].command(Command::User(team(), user)).await.unwrap();
        for view in views {
            let change = AccessChange::Owner(Named::Relation(format!("r{}", view.0)), team());
            self.workers[0].command(Command::Access(change)).await.unwrap();
        }
        self.limit_the_team(cores).await;
    }

    async fn limit_the_team(&self, cores: &str) {
        let change =
            AccessChange::Setting { role: team(), name: Some(VIEW_CPU_LIMIT.into()), value: Some(cores.into()) };
        self.workers[0].command(Command::Access(change)).await.unwrap();
    }

    /// The processor seconds that these `views` have taken.
    async fn seconds_of(&self, views: &[RelationId]) -> f64 {
        let costs = self.workers[0].costs().await;
        views.iter().map(|view| costs[view].spent.total.as_secs_f64()).sum()
    }

    /// Notes the views' staleness for so many `seconds`, or until all have `arrived`. Returns them as they are then.
    async fn watch(&mut self, seconds: u64, arrived: impl Fn(&ViewStatus) -> bool) -> Vec<ViewStatus> {
        let end = Instant::now() + Duration::from_secs(seconds);
        loop {
            let earlier = self.workers[1].snapshot().await.unwrap().catalog().clone();
            let views = self.workers[0].status().await.unwrap().views;
            for view in &views {
                let was_readable = earlier.get(view.id).is_some_and(|view| view.is_ready());
                assert!(!was_readable || view.state.name() != "backfilling", "{} was readable too early", view.name);
                let upstream = earlier.get(view.id).map(|it| it.upstream()).unwrap_or_default();
                let waits = upstream.iter().filter_map(|table| Some(self.acknowledged.get(table)?.lock().elapsed()));
                let staleness = view.staleness.map(|it| waits.fold(it, Duration::max));
                self.trailed.extend(view.is_trailing.then_some(view.id));
                let peak = self.peaks.entry(view.id).or_default();
                *peak = staleness.unwrap_or_default().max(*peak);
            }
            if Instant::now() >= end || views.iter().all(&arrived) {
                return views;
            }
            sleep(2 * BETWEEN_BATCHES).await;
        }
    }

    #[track_caller]
    fn assert_oldest_fresh(&self, count: usize) {
        assert!(self.peaks.values().take(count).all(|&peak| peak <= PROMISE), "{:.1?}", self.peaks);
    }

    /// Waits for the end of a data epoch.
    async fn await_data_epoch(&self) {
        let last = *self.acknowledged[&TABLE].lock();
        while *self.acknowledged[&TABLE].lock() == last {
            sleep(Duration::from_millis(1)).await;
        }
    }

    /// The seconds until all views have been whole and fresh for the promised time, and 600 at most.
    async fn seconds_until_fresh(&mut self) -> u64 {
        let (began, mut late_at) = (Instant::now(), Instant::now());
        while late_at.elapsed() < PROMISE && began.elapsed() < Duration::from_secs(600) {
            self.peaks.clear();
            let views = self.watch(1, |_| false).await;
            if !views.iter().all(is_whole) || self.peaks.values().any(|&peak| peak > PROMISE) {
                late_at = Instant::now();
            }
        }
        (late_at - began).as_secs()
    }

    /// Watches an overload of so many `seconds` that has just begun. No view may trail, all must be fresh again within `max_seconds` of
    /// its end, and the status must say what is wrong.
    async fn assert_overload_passes(&mut self, seconds: u64, max_seconds: u64) {
        let views = self.watch(seconds, |_| false).await;
        let peaks = self.peaks.clone();
        STRETCH.set(1);
        let fresh_after = self.seconds_until_fresh().await;
        println!("{:.1?}; {} views trailed; fresh after {fresh_after} s", peaks.values(), self.trailed.len());
        assert_eq!(self.trailed, [].into());
        assert!(views.iter().all(|view| view.throttled_by.as_deref() == Some("overload")), "{views:?}");
        assert!(fresh_after <= max_seconds, "fresh after {fresh_after} s");
        self.assert_whole_within(0).await;
    }

    /// All views must be whole within so many `seconds`, and then have all rows.
    async fn assert_whole_within(&mut self, seconds: u64) {
        let views = self.watch(seconds, is_whole).await;
        assert!(views.iter().all(is_whole), "{}", describe(&views));
        let snapshot = self.workers[0].snapshot().await.unwrap();
        for view in [&views[0], &views[views.len() - 1]] {
            assert_eq!(rows_of(&*snapshot, view.id).await.len(), rows_at(&*snapshot).await.len());
        }
    }
}

fn team() -> RoleName {
    RoleName::Written("team".into())
}

fn describe(views: &[ViewStatus]) -> String {
    let unwhole = views.iter().filter(|view| !is_whole(view));
    format!("not whole: {:?}", Vec::from_iter(unwhole.map(|view| (&view.name, &view.state, &view.throttled_by))))
}

fn is_whole(view: &ViewStatus) -> bool {
    matches!(view.state, ViewState::Ready { .. }) && !view.is_trailing
}

#[tokio::test(start_paused = true)]
async fn at_half_of_capacity_a_view_that_fits_is_ready_once_the_spare_time_has_built_it() {
    for percent in [0, 1, 5, 10, 20] {
        let mut cluster = Loaded::start(&[5; 10]).await;
        cluster.create(TABLE, percent).await;
        // It gains on 12 s of rows by what is spare, and then waits for a trial.
        cluster.assert_whole_within(u64::from(12 * percent / (40 - percent)) + 5).await;
        cluster.watch(10, |_| false).await;
        cluster.assert_oldest_fresh(11);
    }
}

#[tokio::test(start_paused = true)]
async fn a_cheap_view_waits_for_no_data_epoch() {
    let cluster = Loaded::start(&[3; 10]).await;
    let worker = &cluster.workers[0];
    worker.commit_after(worker.snapshot().await.unwrap().epoch()).await;
    let rows = rows_at(&*worker.snapshot().await.unwrap()).await.len();
    let view = cluster.create(TABLE, 0).await;
    loop {
        let snapshot = worker.snapshot().await.unwrap();
        if snapshot.catalog().get(view).unwrap().is_ready() {
            break assert_eq!(rows_of(&*snapshot, view).await.len(), rows);
        }
        worker.commit_after(snapshot.epoch()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn of_more_views_than_fit_some_are_refused_and_no_ready_one_is_late() {
    for (standing, percent) in [(1, 12), (4, 25)] {
        let mut cluster = Loaded::start(&vec![5; standing]).await;
        for _ in 0..200 / percent {
            cluster.create(TABLE, percent).await;
            cluster.watch(0, is_whole).await;
        }
        let is_refused =
            |it: &ViewStatus| matches!(&it.state, ViewState::Failed(why) if why.state == SqlState::REFUSED);
        let views = cluster.watch(300, |view| is_whole(view) || is_refused(view)).await;
        assert!(views.iter().all(|view| is_whole(view) || is_refused(view)), "{}", describe(&views));
        let load = 5 * standing + percent as usize * views[standing..].iter().filter(|view| is_whole(view)).count();
        assert!((55..=85).contains(&load), "views of {percent}% have brought the load to {load}%");
        cluster.assert_oldest_fresh(views.len());
    }
}

#[tokio::test(start_paused = true)]
async fn a_minute_at_one_and_a_half_times_the_capacity_holds_back_the_stream_and_all_are_fresh_within_three() {
    let mut cluster = Loaded::start(&[7; 10]).await;
    surge(215, 60);
    cluster.assert_overload_passes(60, 180).await;
}

#[tokio::test(start_paused = true)]
async fn a_minute_at_half_speed_holds_back_the_stream_and_all_are_fresh_within_three() {
    let mut cluster = Loaded::start(&[7; 10]).await;
    STRETCH.set(2);
    cluster.assert_overload_passes(60, 180).await;
}

#[tokio::test(start_paused = true)]
async fn machines_at_a_fifth_of_their_speed_make_no_view_overrun_its_budget() {
    let mut cluster = Loaded::start(&[5; 10]).await;
    cluster.await_data_epoch().await;
    STRETCH.set(5);
    cluster.assert_overload_passes(60, 180).await;
}

/// A cluster with ten views of this load each, and then one with next to none on a second table with a stream.
async fn beside_a_bystander(percent: u32) -> (Loaded, RelationId) {
    let mut cluster = Loaded::start(&[percent; 10]).await;
    let other = cluster.define(Kind::Table { key: vec![0] }).await;
    let bystander = cluster.create(other, 1).await;
    cluster.stream(other).await;
    (cluster, bystander)
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_outgrows_the_cluster_makes_no_view_of_another_table_late() {
    for (percent, surge_percent) in [(6, 200), (7, 215), (5, 300)] {
        let (mut cluster, bystander) = beside_a_bystander(percent).await;
        surge(surge_percent, 60);
        let views = cluster.watch(60, |_| false).await;
        println!("{:.1?}", cluster.peaks[&bystander]);
        assert!(cluster.peaks[&bystander] <= PROMISE && cluster.trailed.is_empty(), "{:.1?}", cluster.peaks);
        assert!(views.iter().all(|view| view.throttled_by.is_some() == (view.id != bystander)), "{views:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_steady_stream_that_no_longer_fits_makes_another_tables_view_late_only_for_its_first_epochs() {
    for stretch in [2, 4] {
        let (mut cluster, bystander) = beside_a_bystander(7).await;
        cluster.await_data_epoch().await;
        STRETCH.set(stretch);
        cluster.watch(u64::from(4 * stretch), |_| false).await;
        println!("at first {:.1?}", cluster.peaks[&bystander]);
        cluster.peaks.clear();
        cluster.watch(50, |_| false).await;
        println!("then {:.1?}", cluster.peaks[&bystander]);
        assert!(cluster.peaks[&bystander] <= PROMISE && cluster.trailed.is_empty(), "{:.1?}", cluster.peaks);
        STRETCH.set(1);
    }
}

/// The bystander has then finished at the usual speed, so the other views seem to have turned costly, and some may trail.
#[tokio::test(start_paused = true)]
async fn a_slowdown_that_begins_within_an_epoch_spares_another_tables_view_and_all_are_whole_after_it() {
    for milliseconds in [700, 1100, 1500] {
        let (mut cluster, bystander) = beside_a_bystander(7).await;
        cluster.await_data_epoch().await;
        sleep(Duration::from_millis(milliseconds)).await;
        STRETCH.set(4);
        cluster.watch(16, |_| false).await;
        cluster.peaks.clear();
        cluster.watch(14, |_| false).await;
        assert!(cluster.peaks[&bystander] <= PROMISE && !cluster.trailed.contains(&bystander), "{:.1?}", cluster.peaks);
        STRETCH.set(1);
        println!("{} views trailed; fresh after {} s", cluster.trailed.len(), cluster.seconds_until_fresh().await);
        assert!(cluster.watch(0, is_whole).await.iter().all(is_whole));
    }
}

#[tokio::test(start_paused = true)]
async fn a_teams_views_at_twice_their_limit_leave_another_teams_fresh_whichever_are_older() {
    for is_older in [true, false] {
        let mut cluster =
            Loaded::start(&if is_older { [9, 9, 9, 9, 4, 4, 4, 4] } else { [4, 4, 4, 4, 9, 9, 9, 9] }).await;
        let all = Vec::from_iter(cluster.watch(0, is_whole).await.iter().map(|view| view.id));
        let (team, others) = if is_older { (&all[..4], &all[4..]) } else { (&all[4..], &all[..4]) };
        cluster.give_to_a_team(team, "0.75").await;
        cluster.watch(60, |_| false).await;
        assert_eq!(cluster.trailed, [].into(), "they take 0.72 cores");

        // That is more than the two cores that there are, beside the 0.67 that the others take.
        surge(210, 150);
        cluster.watch(30, |_| false).await;
        let before = cluster.seconds_of(team).await;
        let views = cluster.watch(120, |_| false).await;
        let cores = (cluster.seconds_of(team).await - before) / 120.0;
        println!("{cores:.2} cores; {:.1?}", cluster.peaks.values());
        assert!(others.iter().all(|view| cluster.peaks[view] <= PROMISE), "{:.1?}", cluster.peaks);
        assert!(cluster.trailed.iter().all(|view| team.contains(view)) && cluster.trailed.len() < 4);
        assert!((0.65..0.8).contains(&cores), "{cores} cores");
        let causes = BTreeSet::from_iter(views.iter().filter_map(|view| view.throttled_by.as_deref()));
        assert_eq!(causes, ["its owner's view_cpu_limit"].into());
        cluster.limit_the_team("unlimited").await;
        println!("fresh after {} s", cluster.seconds_until_fresh().await);
        cluster.assert_whole_within(0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_finite_load_at_any_pace_holds_back_only_its_own_producer() {
    // Each batch is 0.2 s of work.
    for milliseconds in [0, 80, 100, 140] {
        let mut cluster = Loaded::start(&[4; 10]).await;
        let load = cluster.load(TABLE, 70, milliseconds).await;
        while !load.is_finished() {
            let views = cluster.watch(1, |_| false).await;
            assert!(views.iter().all(is_whole), "at {milliseconds} ms, {}", describe(&views));
        }
        cluster.watch(5, |_| false).await;
        cluster.assert_oldest_fresh(10);
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_producer_that_overloads_a_table_for_good_does_not_hold_back_its_steady_one() {
    for (milliseconds, phase) in [(120, 0), (140, 300), (170, 600), (200, 900)] {
        let mut cluster = Loaded::start(&[4; 10]).await;
        sleep(Duration::from_millis(phase)).await;
        let load = cluster.load(TABLE, 1000, milliseconds).await;
        cluster.watch(60, |_| false).await;
        assert!(cluster.trailed.is_empty(), "at {milliseconds} ms");
        cluster.assert_oldest_fresh(10);
        load.abort();
        cluster.assert_whole_within(0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_flood_whose_rows_become_dearer_has_only_one_long_epoch() {
    for milliseconds in (0..1000).step_by(200) {
        STRETCH.set(2);
        let mut cluster = Loaded::start(&[0]).await;
        let flooded = cluster.define(Kind::Table { key: vec![0] }).await;
        for _ in 0..10 {
            cluster.create(flooded, 1).await;
        }
        cluster.watch(5, is_whole).await;
        // This shows what a row costs.
        cluster.workers[0].write(Write::Put(put(flooded, 0, 4 * LOAD_BATCH_ROWS))).await.unwrap();
        let flood = cluster.load(flooded, 1000, 0).await;
        sleep(Duration::from_millis(5000 + milliseconds)).await;
        STRETCH.set(6);
        cluster.watch(10, |_| false).await;
        // An epoch of 3 s, and a usual one.
        assert!(cluster.peaks.values().next() <= Some(&Duration::from_millis(4200)), "{:.1?}", cluster.peaks);
        flood.abort();
    }
}

#[tokio::test(start_paused = true)]
async fn an_overloaded_cluster_refuses_a_new_view_at_once_unless_it_needs_next_to_no_room() {
    let mut cluster = Loaded::start(&[7; 10]).await;
    STRETCH.set(2);
    cluster.watch(30, |_| false).await;
    let quiet_table = cluster.define(Kind::Table { key: Vec::new() }).await;
    cluster.create(TABLE, 7).await;
    cluster.create(quiet_table, 7).await;
    let views = cluster.watch(10, |_| false).await;
    assert!(
        matches!(&views[10].state, ViewState::Failed(why) if why.state == SqlState::REFUSED),
        "{}",
        describe(&views)
    );
    assert!(views[..10].iter().chain([&views[11]]).all(is_whole), "{}", describe(&views));
}

#[tokio::test(start_paused = true)]
async fn a_view_that_is_created_late_in_a_bulk_load_waits_for_its_end() {
    // About 50 s of work, beside a light stream and a heavy one.
    for (percent, batches) in [(1, 900), (5, 110)] {
        let mut cluster = Loaded::start(&[percent; 10]).await;
        let load = cluster.load(TABLE, batches, 0).await;
        cluster.watch(30, |_| false).await;
        cluster.create(TABLE, 1).await;
        cluster.watch(10, |_| false).await;
        assert!(!load.is_finished());
        cluster.assert_whole_within(60).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_has_never_fitted_has_a_new_view_refused_within_half_a_minute() {
    let mut cluster = Loaded::start(&[1; 10]).await;
    // Each batch is 0.05 s of work.
    let _stream = cluster.load(TABLE, 10_000, 35).await;
    cluster.watch(35, |_| false).await;
    cluster.create(TABLE, 1).await;
    let views = cluster.watch(25, |_| false).await;
    let is_refused = matches!(&views[10].state, ViewState::Failed(why) if why.state == SqlState::REFUSED);
    assert!(is_refused, "{}", describe(&views));
}

#[tokio::test(start_paused = true)]
async fn a_small_view_of_another_table_is_ready_within_two_epochs_of_an_overloaded_cluster() {
    let (mut cluster, bystander) = beside_a_bystander(7).await;
    let other = cluster.workers[0].snapshot().await.unwrap().catalog().get(bystander).unwrap().upstream();
    STRETCH.set(2);
    cluster.watch(30, |_| false).await;
    let began = Instant::now();
    cluster.create(other.into_iter().next().unwrap(), 0).await;
    let views = cluster.watch(60, is_whole).await;
    assert!(began.elapsed() < PROMISE, "after {:?}, {}", began.elapsed(), describe(&views));
}

#[tokio::test(start_paused = true)]
async fn a_costly_view_trails_alone_and_rejoins_by_itself() {
    let mut cluster = Loaded::start(&[3; 10]).await;
    let table = cluster.define(Kind::Table { key: Vec::new() }).await;
    let costly = cluster.create(table, 100).await;
    cluster.watch(10, is_whole).await;
    let worker = cluster.workers[0].clone();
    tokio::spawn(async move { worker.write(Write::Put(put(table, 0, 200 * BATCH_ROWS))).await });
    let views = cluster.watch(60, |view| view.id != costly || view.is_trailing).await;
    assert!(views.iter().all(|view| view.is_trailing == (view.id == costly)), "{}", describe(&views));
    assert!(cluster.watch(60, is_whole).await.iter().all(is_whole));
    cluster.assert_oldest_fresh(10);
}

#[tokio::test(start_paused = true)]
async fn a_cheap_view_does_not_wait_for_a_costly_one() {
    let mut cluster = Loaded::start(&[5; 10]).await;
    let costly = cluster.create(TABLE, 60).await;
    cluster.create(TABLE, 1).await;
    let views = cluster.watch(5, |view| view.id == costly || is_whole(view)).await;
    assert!(views.iter().all(|view| is_whole(view) == (view.id != costly)), "{}", describe(&views));
}

#[tokio::test(start_paused = true)]
async fn a_shadow_that_cannot_keep_up_starves_no_new_view() {
    let mut cluster = Loaded::start(&[5; 10]).await;
    let snapshot = cluster.workers[0].snapshot().await.unwrap();
    let (of, old) = snapshot.catalog().iter().find(|(_, it)| it.view().is_some()).unwrap();
    let relation = old.shadowed_by(Shadow { of, cause: Cause::Outgrown }, slow_copy(TABLE, 80));
    cluster.workers[0].command(Command::Create { relation, if_not_exists: false }).await.unwrap();
    cluster.watch(20, |_| false).await;
    cluster.create(TABLE, 4).await;
    // With half of the spare time, it gains on 32 s of rows within 8 s.
    cluster.assert_whole_within(15).await;
}

#[tokio::test(start_paused = true)]
async fn of_more_new_views_than_fit_the_oldest_are_not_held_up_by_scans_that_they_share_with_the_rest() {
    let mut cluster = Loaded::start(&[5; 4]).await;
    for _ in 0..12 {
        cluster.create(TABLE, 12).await;
    }
    let views = cluster.watch(60, |_| false).await;
    assert!(views[..7].iter().all(is_whole), "{}", describe(&views[..7]));
}

#[tokio::test(start_paused = true)]
async fn a_listing_that_a_commit_overtakes_calls_no_view_ready_that_has_failed_its_trial() {
    let cluster = Loaded::start(&[5; 4]).await;
    for _ in 0..12 {
        cluster.create(TABLE, 12).await;
    }
    let (worker, end) = (&cluster.workers[0], Instant::now() + Duration::from_secs(200));
    let has_one_failed = Cell::new(false);
    let list_slowly = async |lister: u32| {
        sleep(BETWEEN_BATCHES * lister).await;
        while Instant::now() < end {
            let mut listing = worker.status();
            let views = loop {
                match (&mut listing).now_or_never() {
                    Some(status) => break status.unwrap().views,
                    None => sleep(8 * BETWEEN_BATCHES).await,
                }
            };
            let snapshot = worker.snapshot().await.unwrap();
            let (later, trailing) = (snapshot.catalog(), snapshot.trailing());
            if trailing.is_some_and(|it| it.views().any(|view| it.was_never_whole(view))) {
                has_one_failed.set(true);
            }
            for view in views.iter().filter(|view| matches!(view.state, ViewState::Ready { .. })) {
                assert!(later.get(view.id).unwrap().is_ready(), "{} was listed as ready too early", view.name);
            }
        }
    };
    join_all((0..16).map(list_slowly)).await;
    assert!(has_one_failed.get());
}
