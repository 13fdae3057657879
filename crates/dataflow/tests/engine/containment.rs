//! Views that ask for too much. Each is cut down to size or given up, and every commit checks the others.

use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::Duration;

use seamline_core::catalog::{Definition, Placement, ViewState};
use seamline_core::plan::{Aggregate, JoinKind, JoinStrategy, Plan};
use seamline_core::{Overrun, RelationId};
use seamline_dataflow::Tuning;
use seamline_model::{Op, PROCESSOR_TIME};

use crate::cluster::{BARRIER_INTERVAL, Cluster, for_seeds};

fn scan(table: RelationId) -> Box<Plan> {
    Box::new(Plan::Scan { relation: table, columns: vec![0, 1] })
}

fn self_join(table: RelationId) -> Plan {
    Plan::Join {
        left: scan(table),
        right: scan(table),
        kind: JoinKind::Inner,
        on: vec![(1, 1)],
        condition: None,
        strategy: JoinStrategy::ManyToMany,
    }
}

/// Each thousand keys have the same value, so a self-join pairs each with each.
fn write(cluster: &mut Cluster, table: RelationId, keys: Range<i64>) {
    cluster.put(table, keys.map(|key| (vec![Some(key), Some(key / 1000)], false)).collect());
}

/// A cluster with these bounds, a table of `rows` rows, and a view of it that is to come to no harm.
async fn bounded(seed: u64, rows: i64, max_pairs: u64, output_bytes: u64) -> (Cluster, RelationId) {
    let mut cluster = Cluster::start(seed, 3, 6).await;
    cluster.tuning = Tuning { max_pairs, output_bytes, ..Tuning::default() };
    cluster.restart(3).await;
    let table = cluster.create_table(2, &[0]);
    cluster.create_view(*scan(table), None, Placement::Owner);
    cluster.finish_backfills().await;
    write(&mut cluster, table, 0..rows);
    cluster.commit().await;
    (cluster, table)
}

fn state(cluster: &Cluster, view: RelationId) -> ViewState {
    cluster.catalog.get(view).unwrap().view().unwrap().state.clone()
}

/// Commits until the view has failed, and sees that the cluster goes on without it, across a restart too.
async fn expect_failure(cluster: &mut Cluster, table: RelationId, view: RelationId, reason: &str) {
    for _ in 0..100 {
        cluster.commit().await;
        if let ViewState::Failed(given) = state(cluster, view) {
            assert!(given.message.contains(reason), "{given}");
            cluster.restart(2).await;
            write(cluster, table, 2000..2010);
            return drop(cluster.commit().await);
        }
    }
    panic!("the view is {:?}", state(cluster, view));
}

/// Brings a self-join to its last stage, and holds it there with all new rows covered.
async fn pause_at_the_join(cluster: &mut Cluster, table: RelationId) -> RelationId {
    let view = cluster.create_view(self_join(table), None, Placement::Owner);
    while state(cluster, view) != (ViewState::Backfilling { stage: 1 }) {
        cluster.epoch().await;
    }
    cluster.define(Definition::SetRateLimit(view, Some(0)));
    cluster.epoch().await;
    view
}

#[test]
fn a_page_with_too_much_output_is_cut_until_it_fits() {
    for_seeds(10, |seed| async move {
        // One row's pairs take 2.5 kB, and a step may hold 4 kB.
        let (mut cluster, table) = bounded(seed, 60, 1 << 30, 64 << 10).await;
        cluster.create_view(self_join(table), None, Placement::Other);
        cluster.finish_backfills().await;
    });
}

#[test]
fn a_row_whose_output_does_not_fit_fails_its_view() {
    for_seeds(10, |seed| async move {
        let (mut cluster, table) = bounded(seed, 500, 1 << 30, 64 << 10).await;
        let view = cluster.create_view(self_join(table), None, Placement::Other);
        expect_failure(&mut cluster, table, view, "a single row").await;
    });
}

#[test]
fn a_join_that_would_never_end_fails_its_view() {
    for_seeds(5, |seed| async move {
        let (mut cluster, table) = bounded(seed, 200, 10_000, 1 << 30).await;
        let view = cluster.create_view(self_join(table), None, Placement::Owner);
        expect_failure(&mut cluster, table, view, "billions").await;
    });
}

#[test]
fn live_changes_that_pair_too_many_rows_for_a_step_are_caught_up_in_chunks_in_the_middle_of_a_scan() {
    for_seeds(10, |seed| async move {
        let (mut cluster, table) = bounded(seed, 100, 16_000, 1 << 30).await;
        slow_the_steps(&mut cluster).await;
        let view = pause_at_the_join(&mut cluster, table).await;
        write(&mut cluster, table, 1000..1010);
        for _ in 0..20 {
            cluster.commit().await;
        }
        assert_eq!(state(&cluster, view), ViewState::Backfilling { stage: 1 });
        write(&mut cluster, table, 1010..1400);
        assert!(commit_until_chunks_end(&mut cluster).await.0 > 0);
        cluster.define(Definition::SetRateLimit(view, None));
        cluster.finish_backfills().await;
    });
}

#[test]
fn so_are_live_changes_with_too_much_output() {
    for_seeds(10, |seed| async move {
        let (mut cluster, table) = bounded(seed, 100, 1 << 30, 256 << 10).await;
        slow_the_steps(&mut cluster).await;
        let view = pause_at_the_join(&mut cluster, table).await;
        write(&mut cluster, table, 1000..1060);
        assert!(commit_until_chunks_end(&mut cluster).await.0 > 0);
        cluster.define(Definition::SetRateLimit(view, None));
        cluster.finish_backfills().await;
    });
}

/// Lets only a few steps run between two epochs, so that commits fall in the middle of chunked catch-ups.
async fn slow_the_steps(cluster: &mut Cluster) {
    cluster.tuning.sizes.flush_bytes = 300;
    cluster.slow_writes(BARRIER_INTERVAL);
    cluster.restart(3).await;
}

/// Commits, with a restart now and then, until the chunked catch-ups that begin are over. Returns the most that were under way at
/// a commit, and the most that were in the middle of a row.
async fn commit_until_chunks_end(cluster: &mut Cluster) -> (usize, usize) {
    let mut most = (0, 0);
    for commit in 1..1000 {
        cluster.commit().await;
        let chunked_catch_ups = cluster.workers.iter().map(|worker| worker.witness().chunked_catch_ups);
        let chunked_catch_ups = chunked_catch_ups.fold((0, 0), |all, own| (all.0 + own.0, all.1 + own.1));
        if chunked_catch_ups.0 == 0 && most.0 > 0 {
            break;
        }
        most = (most.0.max(chunked_catch_ups.0), most.1.max(chunked_catch_ups.1));
        if commit % 7 == 0 {
            cluster.restart(1 + commit % 3).await;
        }
    }
    most
}

#[test]
fn a_view_that_is_too_slow_trails_with_the_views_on_it_and_rejoins_across_restarts() {
    for_seeds(10, |seed| async move {
        let (mut cluster, table) = bounded(seed, 10, 1 << 30, 1 << 30).await;
        cluster.tuning.timeout = Duration::ZERO;
        cluster.restart(3).await;
        let slow = Plan::Project(scan(table), vec![Op::Slow(1).of(&[0]), Op::Integer.of(&[1])]);
        let slow = cluster.create_view(slow, None, Placement::Owner);
        let on_it = cluster.create_view(self_join(slow), None, Placement::Owner);
        cluster.finish_backfills().await;

        cluster.allowance.starts_steps = false;
        for first in [10, 20, 30] {
            write(&mut cluster, table, first..first + 10);
            cluster.commit().await;
            let (index, upstream) = (RelationId(on_it.0 + 1), Overrun::Upstream);
            assert_eq!(cluster.trailing, [(slow, Overrun::Time), (on_it, upstream), (index, upstream)].into());
            cluster.restart(first as usize / 10).await;
        }
        cluster.allowance.starts_steps = true;
        cluster.finish_backfills().await;
        assert_eq!(cluster.read(on_it, Default::default()).await.unwrap().len(), 1600);
    });
}

#[test]
fn a_view_that_is_shed_trails_with_the_views_on_it_and_returns_exact_across_restarts() {
    for_seeds(10, |seed| async move {
        let (mut cluster, table) = bounded(seed, 10, 1 << 30, 1 << 30).await;
        let copy = || Plan::Project(scan(table), vec![Op::Integer.of(&[0]), Op::Integer.of(&[1])]);
        let [old, young] = [(); 2].map(|()| cluster.create_view(copy(), None, Placement::Owner));
        let on_it = cluster.create_view(self_join(young), None, Placement::Owner);
        cluster.finish_backfills().await;

        (cluster.allowance.starts_steps, cluster.shed) = (false, vec![young]);
        for first in [10, 20, 30] {
            write(&mut cluster, table, first..first + 10);
            cluster.commit().await;
            let causes = [old, young, on_it].map(|view| cluster.trailing.get(&view).copied());
            assert_eq!(causes, [None, Some(Overrun::Overload), Some(Overrun::Upstream)]);
            cluster.restart(first as usize / 10).await;
        }
        cluster.allowance.starts_steps = true;
        cluster.finish_backfills().await;
        assert_eq!(cluster.read(on_it, Default::default()).await.unwrap().len(), 1600);
    });
}

#[test]
fn a_view_that_is_stopped_as_its_deferred_totals_are_settled_loses_none_of_them() {
    for_seeds(4, |seed| async move {
        let (mut cluster, table) = bounded(seed, 10, 1 << 30, 1 << 30).await;
        let input = Box::new(Plan::Project(scan(table), vec![Op::Slow(1).of(&[1])]));
        let aggregates = vec![Aggregate::CountRows];
        let counts = Plan::Aggregate { input, keys: vec![0], aggregates, has_small_groups: false };
        let counts = cluster.create_view(counts, None, Placement::Owner);
        cluster.finish_backfills().await;
        write(&mut cluster, table, 1000..1010);
        cluster.commit().await;

        // Its first reader needs the deferred totals, in the very epoch that stops it.
        cluster.tuning.timeout = Duration::ZERO;
        cluster.restart(3).await;
        let reader = cluster.create_view(*scan(counts), None, Placement::Owner);
        write(&mut cluster, table, 10..20);
        cluster.commit().await;
        assert_eq!(cluster.trailing.get(&counts), Some(&Overrun::Time));
        cluster.finish_backfills().await;
        let rows = cluster.read(reader, Default::default()).await.unwrap();
        assert_eq!(rows, [[Some(0), Some(20)], [Some(1), Some(10)]]);
    });
}

#[test]
fn a_stopped_view_holds_up_no_second_epoch_with_the_same_changes() {
    for_seeds(4, |seed| async move {
        let (mut cluster, table) = bounded(seed, 10, 1 << 30, 1 << 30).await;
        cluster.tuning.timeout = Duration::ZERO;
        cluster.restart(3).await;
        cluster.create_view(Plan::Project(scan(table), vec![Op::Slow(1).of(&[0])]), None, Placement::Owner);
        cluster.finish_backfills().await;
        cluster.allowance.starts_steps = false;
        for _ in 0..4 {
            cluster.commit().await;
        }

        write(&mut cluster, table, 10..20);
        cluster.commit().await;
        let before = PROCESSOR_TIME.get();
        for _ in 0..4 {
            cluster.commit().await;
        }
        assert_eq!((PROCESSOR_TIME.get(), cluster.trailing.len()), (before, 1));
    });
}

#[test]
fn a_change_to_a_row_that_joins_with_many_is_caught_up_in_chunks_on_whichever_side_it_is() {
    for_seeds(12, |seed| async move {
        let (mut cluster, facts) = bounded(seed, 0, 1 << 30, 64 << 10).await;
        slow_the_steps(&mut cluster).await;
        let (dimension, is_first) = (cluster.create_table(2, &[0]), seed % 2 == 0);
        let (left, right, on) = if is_first { (dimension, facts, (0, 1)) } else { (facts, dimension, (1, 0)) };
        let kind = if seed % 4 == 1 { JoinKind::Left } else { JoinKind::Inner };
        let join = Plan::Join {
            left: scan(left),
            right: scan(right),
            kind,
            on: vec![on],
            condition: None,
            strategy: JoinStrategy::ManyToMany,
        };
        let view = cluster.create_view(join, None, Placement::Owner);
        cluster.finish_backfills().await;
        write(&mut cluster, facts, 0..1000);
        cluster.commit().await;
        assert!(cluster.trailing.is_empty(), "a bulk load is not the view's fault");

        for value in [7, 8] {
            cluster.put(dimension, vec![(vec![Some(0), Some(value)], false)]);
            cluster.commit().await;
            assert_eq!(cluster.trailing, [(view, Overrun::Memory)].into());
            write(&mut cluster, facts, 990..1010);
            let (chunked_catch_ups, within_rows) = commit_until_chunks_end(&mut cluster).await;
            assert_eq!((chunked_catch_ups, within_rows), (1, usize::from(is_first)));
            cluster.finish_backfills().await;
        }
    });
}

#[test]
fn a_panic_in_an_epoch_fails_its_view_alone() {
    for_seeds(4, |seed| async move {
        let (mut cluster, table) = bounded(seed, 10, 1 << 30, 1 << 30).await;
        let view =
            cluster.create_view(Plan::Project(scan(table), vec![Op::Panic(50).of(&[0])]), None, Placement::Owner);
        cluster.finish_backfills().await;
        write(&mut cluster, table, 10..100);
        expect_failure(&mut cluster, table, view, "a planted bug").await;
    });
}

#[test]
fn a_panic_in_a_backfill_fails_its_view_alone() {
    for_seeds(4, |seed| async move {
        let (mut cluster, table) = bounded(seed, 100, 1 << 30, 1 << 30).await;
        let placement = [Placement::Owner, Placement::Other][seed as usize % 2];
        let view = cluster.create_view(Plan::Project(scan(table), vec![Op::Panic(50).of(&[0])]), None, placement);
        expect_failure(&mut cluster, table, view, "a planted bug").await;
    });
}

#[test]
fn scan_positions_are_never_taken_up_by_other_flows_than_made_them() {
    for_seeds(4, |seed| async move {
        let (mut cluster, table) = bounded(seed, 10, 1 << 30, 1 << 30).await;
        let [view, other] =
            [*scan(table), self_join(table)].map(|plan| cluster.create_view(plan, Some(0), Placement::Owner));
        cluster.commit().await;
        cluster.forge(Definition::Swap(view, other)).await;
        cluster.restart(2).await;
        let (blamed, error) = cluster.failing_epoch().await;
        assert!(blamed == [view] && error.is_damage(), "{error}");

        cluster.restart(2).await;
        cluster.define(Definition::SetState(view, ViewState::Queued));
        cluster.define(Definition::SetRateLimit(view, None));
        cluster.finish_backfills().await;
    });
}

#[test]
fn rows_that_other_flows_stored_in_another_layout_do_not_keep_a_worker_from_starting() {
    for_seeds(4, |seed| async move {
        let (mut cluster, table) = bounded(seed, 1000, 1 << 30, 1 << 30).await;
        let view = cluster.create_view(*scan(table), Some(20), Placement::Owner);
        let other = cluster.create_view(self_join(table), Some(0), Placement::Owner);
        for _ in 0..20 {
            cluster.commit().await;
        }
        cluster.forge(Definition::Swap(view, other)).await;
        cluster.restart(2).await;
        let (blamed, error) = cluster.failing_epoch().await;
        assert!(blamed == [view] && error.is_damage(), "{error}");
    });
}

#[test]
fn a_view_does_not_run_on_once_its_input_has_another_key() {
    for_seeds(4, |seed| async move {
        let (mut cluster, table) = bounded(seed, 10, 1 << 30, 1 << 30).await;
        let reversed = Plan::Scan { relation: table, columns: vec![1, 0] };
        let [old, new] = [*scan(table), reversed].map(|plan| cluster.create_view(plan, None, Placement::Owner));
        let reader = cluster.create_view(*scan(old), None, Placement::Owner);
        cluster.finish_backfills().await;
        cluster.define(Definition::Swap(old, new));
        assert_eq!(cluster.failing_epoch().await.0, [reader]);
    });
}

#[test]
fn a_reader_that_is_replaced_at_the_same_barrier_as_what_it_reads_sees_that_change() {
    for_seeds(4, |seed| async move {
        let (mut cluster, table) = bounded(seed, 10, 1 << 30, 1 << 30).await;
        let other_table = cluster.create_table(2, &[0]);
        write(&mut cluster, other_table, 5..20);
        let mut view_on = |input| cluster.create_view(*scan(input), None, Placement::Owner);
        let old = [table, other_table].map(&mut view_on);
        let reader = old.map(&mut view_on);
        let second_reader = reader.map(&mut view_on);
        let replacement = view_on(reader[0]);
        cluster.finish_backfills().await;
        cluster.define(Definition::SwapTogether([old, reader, second_reader].map(Into::into).into()));
        cluster.define(Definition::Swap(second_reader[0], replacement));
        cluster.finish_backfills().await;
    });
}

#[test]
fn epochs_do_none_of_an_unfinished_views_work() {
    for_seeds(10, |seed| async move {
        let (mut cluster, table) = bounded(seed, 10, 1 << 30, 1 << 30).await;
        cluster.allowance.starts_steps = false;
        cluster.create_view(Plan::Project(scan(table), vec![Op::Slow(100).of(&[0])]), None, Placement::Owner);
        cluster.epoch().await;
        let before = PROCESSOR_TIME.get();
        write(&mut cluster, table, 10..100);
        cluster.commit().await;
        assert_eq!(PROCESSOR_TIME.get(), before);
        cluster.allowance.starts_steps = true;
        cluster.finish_backfills().await;
        assert!(PROCESSOR_TIME.get() > before);
    });
}

#[test]
fn a_bulk_load_does_not_fail_an_ordinary_view() {
    for_seeds(5, |seed| async move {
        let (mut cluster, table) = bounded(seed, 10, 1 << 30, 16 << 10).await;
        let view = cluster.create_view(*scan(table), Some(0), Placement::Owner);
        cluster.epoch().await;
        write(&mut cluster, table, 10..1000);
        cluster.define(Definition::SetRateLimit(view, None));
        cluster.finish_backfills().await;
    });
}

#[test]
fn no_scan_starts_while_the_leader_forbids_it() {
    for_seeds(2, |seed| async move {
        let (mut cluster, table) = bounded(seed, 100, 1 << 30, 1 << 30).await;
        cluster.allowance.starts_steps = false;
        let view = cluster.create_view(*scan(table), None, Placement::Owner);
        for _ in 0..10 {
            cluster.epoch().await;
        }
        assert_eq!(cluster.rows_scanned[&view], 0);
        cluster.allowance.starts_steps = true;
        cluster.finish_backfills().await;
    });
}

/// Returns the most that was sent to one of 16 workers in a round, as they built eight views of one key over so many `rows`.
async fn burst(seed: u64, rows: i64, flush_bytes: u64) -> u64 {
    let mut cluster = Cluster::start(seed, 16, 64).await;
    (cluster.tuning.sizes.flush_bytes, cluster.tuning.step_rows, cluster.tuning.batch_rows) = (flush_bytes, 100, 100);
    cluster.tuning.sizes.block_bytes = 1 << 20;
    cluster.restart(16).await;
    let relation = cluster.create_table(2, &[0]);
    cluster.put(relation, (0..rows).map(|key| (vec![Some(key), Some(7)], false)).collect());
    cluster.commit().await;
    cluster.network.most_received.store(0, Ordering::Relaxed);
    for _ in 0..8 {
        let input = Box::new(Plan::Scan { relation, columns: vec![0, 1] });
        let least =
            Plan::Aggregate { input, keys: vec![1], aggregates: vec![Aggregate::Min(0)], has_small_groups: false };
        cluster.create_view(least, None, Placement::Owner);
    }
    cluster.finish_backfills().await;
    cluster.network.most_received.load(Ordering::Relaxed)
}

#[test]
fn the_owner_of_a_hot_key_is_sent_pointers_and_not_rows() {
    for_seeds(2, |seed| async move {
        let (few, many) = (burst(seed, 4_000, 2_000).await, burst(seed, 8_000, 2_000).await);
        let in_frames = burst(seed, 4_000, 1 << 30).await;
        assert!(10 * few.max(many) < in_frames, "{few} and {many} bytes, and {in_frames} without a limit");
        assert!(few.max(many) < 15_000, "{few} and {many} bytes");
    });
}
