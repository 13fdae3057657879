//! The leader's longest step in each of the things that happen to a large cluster, by its thread's processor time.
//!
//! ```text
//! cargo run --release --workspace --example leader_steps [WORKERS VIEWS]
//! ```
//!
//! Without arguments it plays 5,000 views on 120 workers, and then on 1,000. It fails if a step takes over 20 ms, or 100 ms among
//! more than 120 workers. Encoding the leader's messages and storing its catalog are the shell's work, and are not timed.

mod cluster;

use std::collections::BTreeMap;
use std::mem::take;
use std::process::ExitCode;
use std::time::Duration;

use arrow::datatypes::DataType;
use seamline_control::message::{Probe, Progress, Suspicion, ToLeader, Transfer};
use seamline_core::catalog::{Column, ColumnChange, Definition, Kind, Noun, Relation, View};
use seamline_core::cluster::Command;
use seamline_core::expr::Expr;
use seamline_core::index::{Index, IndexCandidate, Supply};
use seamline_core::plan::Plan;
use seamline_core::{Catalog, Incarnation, RelationId, SqlState};

use self::cluster::{Cluster, Longest, name_of};

/// All views read `base`, which reads `t`.
const TABLE: RelationId = RelationId(2);
const BASE: RelationId = RelationId(TABLE.0 + 1);
/// The branches of each view's `UNION ALL`.
const BRANCHES: usize = 4;
/// How many commands come at once.
const CLIENTS: usize = 100;

type Story = (&'static str, fn(&mut Cluster));

/// Each goes on from where the last has left the cluster.
const STORIES: [Story; 22] = [
    ("nothing happens", |cluster| cluster.wait(Duration::from_secs(3))),
    ("a client asks for the status", |cluster| cluster.say(cluster.members[0], ToLeader::Status(0))),
    ("all links are slow", |cluster| slow_links(cluster, |_, _| true)),
    ("the links to eight workers are slow", |cluster| slow_links(cluster, |_, to| to < 8)),
    ("all workers suspect the store", suspect_the_store),
    ("a worker is lost, and comes back", |cluster| restart(cluster, |place| place == 7)),
    ("a third of them are", |cluster| restart(cluster, |place| place % 3 == 0)),
    ("nobody can dial one worker", cut_off),
    ("a third are cut off from the rest", split),
    ("a tenth more join, and drain", join_and_drain),
    ("a standby takes over", Cluster::change_leader),
    ("100 views are created", create),
    ("so they are during a recovery", |cluster| {
        let number = cluster.lose(cluster.members[1]);
        create(cluster);
        cluster.wait(Duration::from_millis(200));
        cluster.connect(number);
    }),
    ("100 views are replaced", |cluster| {
        let views = Vec::from_iter(cluster.catalog.iter().rev().filter(|(_, it)| it.is_named()).map(|(id, _)| id));
        views.into_iter().take(CLIENTS).for_each(|view| replace(cluster, view));
    }),
    ("a transaction creates 1,000 views", |cluster| {
        let create = |name| Command::Create { relation: view(name, BASE), if_not_exists: false };
        cluster.command(Command::Together(block_names().map(create).collect()));
    }),
    ("another drops them, one by one", |cluster| {
        let noun = Noun::MaterializedView;
        let drop = |name| Command::Drop { names: vec![name], noun, if_exists: false, cascade: false };
        cluster.command(Command::Together(block_names().map(drop).collect()));
    }),
    ("TRUNCATE under all views", |cluster| {
        cluster.command(Command::Truncate { name: "t".into(), restart_identity: false })
    }),
    ("ALTER TABLE under them", |cluster| {
        let change = ColumnChange::Drop { name: "unused".into(), if_exists: false, cascade: false };
        cluster.command(Command::AlterTable { name: "t".into(), if_exists: false, change });
    }),
    ("the view that all read is replaced", |cluster| replace(cluster, BASE)),
    ("it fails, and all with it", |cluster| {
        cluster.report(cluster.members[0], Progress::Impasse(vec![BASE], SqlState::REFUSED.error("too much")))
    }),
    ("REFRESH builds them all again", |cluster| cluster.command(Command::Refresh(BASE))),
    ("DROP TABLE CASCADE", |cluster| {
        cluster.command(Command::Drop { names: vec!["t".into()], noun: Noun::Table, if_exists: false, cascade: true })
    }),
];

fn main() -> ExitCode {
    let numbers = Vec::from_iter(std::env::args().skip(1).map(|it| it.parse().expect("a number")));
    let sizes =
        if let [workers, views] = numbers[..] { vec![(workers, views)] } else { vec![(120, 5000), (1000, 5000)] };
    let mut are_all_short = true;
    for (workers, views) in sizes {
        let limit = Duration::from_millis(if workers <= 120 { 20 } else { 100 });
        println!("{workers} workers, {views} views: the longest step for each kind of event, in ms, from 1 ms on");
        play(workers, views, |story, longest| {
            let notable = longest.iter().filter(|(_, time)| time.as_millis() >= 1);
            let notable = Vec::from_iter(notable.map(|(kind, time)| format!("{kind} {}", time.as_millis())));
            let time = longest.into_values().max().unwrap_or_default();
            println!("{:7.1}  {story:38}{}", time.as_secs_f64() * 1e3, notable.join(", "));
            are_all_short &= time <= limit;
        });
    }
    if are_all_short { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

/// Plays all stories, and has `show` called with each one's longest steps.
fn play(workers: u64, views: u64, mut show: impl FnMut(&str, Longest)) {
    let mut catalog = Catalog::default();
    let table = Relation::new("t".into(), ["n", "unused"].map(column).into(), Kind::Table { key: vec![0] });
    catalog.apply(&Definition::Create(TABLE, table));
    catalog.apply(&Definition::Create(BASE, view("base".into(), TABLE)));
    (0..views)
        .for_each(|number| catalog.apply(&Definition::Create(catalog.next_id(), view(format!("v{number}"), BASE))));
    let mut cluster = Cluster::new(workers, catalog);
    (0..workers).for_each(|number| cluster.connect(number));
    let first: Story = ("all connect, and all views are built", |_| {});
    for (name, story) in [first].into_iter().chain(STORIES) {
        story(&mut cluster);
        cluster.settle();
        show(name, take(&mut cluster.longest));
    }
}

fn column(name: &str) -> Column {
    let (name, sql_type) = (name.into(), "bigint".into());
    Column { name, data_type: DataType::Int64, sql_type, not_null: false, default: None, collation: None }
}

/// A view that could use an index on its `upstream`.
fn view(name: String, upstream: RelationId) -> Relation {
    let scan = Plan::Scan { relation: upstream, columns: vec![0] };
    let branch = Plan::Project(Plan::Filter(scan.into(), Expr::Column(0)).into(), vec![Expr::Column(0)]);
    let index = Index::new(upstream, vec![0], &[], []);
    let candidate = IndexCandidate { index, is_filtered: false, supply: Supply::Open, fraction: None, skew: None };
    let view = View::new(Default::default(), Plan::Union(vec![branch; BRANCHES]));
    Relation::new(name, vec![column("n")], Kind::View(View { index_candidates: vec![candidate], ..view }))
}

fn create(cluster: &mut Cluster) {
    for number in 0..CLIENTS {
        let relation = view(format!("v{}_{number}", cluster.catalog.next_id().0), BASE);
        cluster.command(Command::Create { relation, if_not_exists: false });
    }
}

fn block_names() -> impl Iterator<Item = String> {
    (0..1000).map(|number| format!("in_a_block_{number}"))
}

/// Replaces a view in place, with the same query.
fn replace(cluster: &mut Cluster, id: RelationId) {
    let old = cluster.catalog.get(id).expect("a view");
    let mut new = view(old.name.clone(), old.upstream()[0]);
    new.evolution.version = old.evolution.version + 1;
    let Kind::View(view) = &mut new.kind else { unreachable!() };
    view.inherited_key = Some(vec![0]);
    cluster.command(Command::Replace(new));
}

/// An epoch stalls for six seconds, in which each worker receives from all others. The links that `are_slow` take all of that time.
fn slow_links(cluster: &mut Cluster, are_slow: fn(u64, u64) -> bool) {
    let (workers, between_reports) = (cluster.workers.clone(), Duration::from_millis(500));
    cluster.is_stalled = true;
    for _ in 0..12 {
        for (&link, &to) in &workers {
            let transfers = workers.values().filter(|&&from| from != to).map(|&from| {
                let time = if are_slow(from, to) { between_reports } else { between_reports / 100 };
                (Incarnation(from), Transfer { bytes: 100_000, time })
            });
            cluster.say(link, ToLeader::Received(BTreeMap::from_iter(transfers)));
        }
        cluster.wait(between_reports);
    }
    cluster.is_stalled = false;
}

fn suspect_the_store(cluster: &mut Cluster) {
    let suspicion = Suspicion { probe: Probe::object(1 << 20), why: "an upload is overdue".into() };
    for suspicions in [vec![suspicion], Vec::new()] {
        cluster.is_stalled = !suspicions.is_empty();
        cluster.members.clone().into_iter().for_each(|it| cluster.say(it, ToLeader::Suspicions(suspicions.clone())));
        cluster.wait(Duration::from_secs(6));
    }
}

/// The members at the places that `are_lost` go, and come back after the others have recovered.
fn restart(cluster: &mut Cluster, are_lost: fn(usize) -> bool) {
    let lost = cluster.members.clone().into_iter().enumerate().filter(|(place, _)| are_lost(*place));
    let lost = Vec::from_iter(lost.map(|(_, link)| cluster.lose(link)));
    cluster.settle();
    lost.into_iter().for_each(|number| cluster.connect(number));
}

fn cut_off(cluster: &mut Cluster) {
    let members = cluster.members.clone();
    let name = name_of(cluster.workers[&members[0]]);
    members[1..].iter().for_each(|&link| cluster.report(link, Progress::Unreachable(name.clone())));
}

/// For 20 s, in which each worker that is cut off checks all its links.
fn split(cluster: &mut Cluster) {
    cluster.is_split = true;
    for (link, number) in cluster.workers.clone() {
        let peer = if number.is_multiple_of(3) { 1 } else { number / 3 * 3 };
        cluster.report(link, Progress::Unreachable(name_of(peer)));
    }
    cluster.wait(Duration::from_secs(20));
    cluster.is_split = false;
}

fn join_and_drain(cluster: &mut Cluster) {
    let count = cluster.workers.len();
    (count..count + count / 10).for_each(|number| cluster.connect(number as u64));
    cluster.settle();
    let newcomers = Vec::from_iter(cluster.workers.keys().copied().skip(count));
    newcomers.into_iter().for_each(|link| cluster.say(link, ToLeader::Drain));
}

/// Its limit is loose enough for a debug build on a crowded machine. A step that grows with the square of the links or of the views
/// takes many seconds at this size.
#[test]
fn no_step_takes_half_a_second_among_120_workers_and_2000_views() {
    play(120, 2000, |story, longest| {
        assert!(longest.values().all(|time| *time < Duration::from_millis(500)), "{story}: {longest:?}");
    });
}
