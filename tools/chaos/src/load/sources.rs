//! The clients of the tables that Kafka and PostgreSQL feed.
//!
//! Each kind of table has a first copy, which stays. Further copies are created, given a view with a slow backfill, read
//! and dropped, one after another. So faults meet tables at every age, and there is nearly always a backfill running.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, bail};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep};

use super::readback::Readback;
use super::session::Session;
use super::upstreams::{MAX_STEPS, Upstreams};
use super::{Load, RETRY, between, rest};
use crate::feeds::{Fed, LANES, Part, System};
use crate::history::{Copier, Event, FedRead, Goal, Outcome, Rows};
use crate::model::Relation;

const STEP_EVERY: Duration = Duration::from_millis(50);
/// About how long a backfill is made to take.
const BACKFILL_SECONDS: i64 = 4;
const SYSTEMS: [System; 2] = [System::Kafka, System::Postgres];

pub struct Sources {
    load: Arc<Load>,
    readback: Mutex<Readback>,
    upstreams: Upstreams,
    /// The steps sent to each system, over all its lanes.
    sent: [AtomicI64; 2],
    /// The further copies that have a view, and that nobody has begun to drop.
    copies: Mutex<Vec<Fed>>,
}

fn first_copies() -> impl Iterator<Item = Fed> {
    SYSTEMS.into_iter().flat_map(|system| [true, false].map(|is_keyed| Fed { system, is_keyed, copy: 0 }))
}

impl Sources {
    /// Needs a healthy cluster.
    pub async fn start(load: Arc<Load>, postgres: &str) -> Result<Arc<Self>> {
        let (sent, copies) = Default::default();
        let upstreams = Upstreams::start(postgres).await?;
        let this = Arc::new(Self { readback: upstreams.read_back()?.into(), upstreams, load, sent, copies });
        let (load, mut session) = (&this.load, Session::new(&this.load, &this.load.workers()[0]));
        session.connect().await;
        let tables = first_copies().flat_map(|table| [this.upstreams.create(table), create_view(table)]);
        for sql in [this.upstreams.create_progress(), this.upstreams.create_sink(), this.upstreams.create_kafka_sink()]
            .into_iter()
            .chain(tables)
        {
            if let Err(outcome) = session.query(&sql).await {
                bail!("{sql:.60}: {outcome:?}");
            }
        }
        for (system, lane) in SYSTEMS.into_iter().flat_map(|system| (0..LANES).map(move |lane| (system, lane))) {
            load.tasks.spawn(this.clone().feed(system, lane, load.rng()));
        }
        for first in first_copies() {
            load.tasks.spawn(this.clone().watch(first, load.rng()));
            load.tasks.spawn(this.clone().churn(first, load.rng()));
        }
        load.tasks.spawn(this.clone().watch_receiver(load.rng()));
        load.tasks.spawn(this.clone().watch_topic());
        load.tasks.spawn(this.clone().disturb(load.rng()));
        Ok(this.clone())
    }

    /// Once the clients have stopped: waits until the view of each copy has all that was sent, and the receiver and the topic all events.
    pub async fn catch_up(&self, timeout: Duration) {
        let (load, deadline, mut rng) = (&self.load, Instant::now() + timeout, self.load.rng());
        let copies = self.copies.lock().clone();
        for table in first_copies().chain(copies) {
            let (from, sent) = (load.history.now(), self.sent[table.system as usize].load(Relaxed));
            while self.read(table, Part::View, &mut rng).await != Some(sent) && Instant::now() < deadline {
                sleep(RETRY * 5).await;
            }
            load.awaited(Goal::Service, format!("all {sent} steps in {table}"), from, Instant::now() < deadline);
        }
        let (from, mut session) = (load.history.now(), Session::new(load, &load.any_worker(&mut rng)));
        let (mut has_all, mut topic_has_all) = (false, false);
        while !(has_all && topic_has_all) && Instant::now() < deadline {
            sleep(RETRY * 5).await;
            session.connect().await;
            let sorted = |rows: Rows| BTreeSet::from_iter(rows.parse());
            let events = session.rows("SELECT * FROM events").await.ok().map(sorted);
            has_all = events.is_some() && events == self.upstreams.received().await.map(|(_, rows)| sorted(rows));
            self.readback.lock().poll();
            topic_has_all = events == Some(self.readback.lock().rows());
        }
        load.awaited(Goal::Service, "all events in the sink's receiver".into(), from, has_all);
        load.awaited(Goal::Service, "just the events in the sink's topic".into(), from, topic_has_all);
    }

    /// A mock broker keeps only the end of a partition, so the topic is read as it grows.
    async fn watch_topic(self: Arc<Self>) {
        while rest(&self.load.stop, STEP_EVERY).await {
            self.readback.lock().poll();
        }
    }

    async fn watch_receiver(self: Arc<Self>, mut rng: StdRng) {
        while rest(&self.load.stop, between(&mut rng, 500, 4000)).await {
            if let found @ Some(_) = self.upstreams.received().await {
                let (by, relation) = (Copier::Sink, Relation::Events);
                self.load.history.record(Event::Copied { by, relation, made: Outcome::Ok, found });
            }
        }
    }

    async fn disturb(self: Arc<Self>, mut rng: StdRng) {
        while rest(&self.load.stop, between(&mut rng, 2000, 20_000)).await {
            self.upstreams.disturb(*SYSTEMS.choose(&mut rng).expect("there are two")).await;
        }
    }

    async fn feed(self: Arc<Self>, system: System, lane: i64, mut rng: StdRng) {
        for step in 1..=MAX_STEPS {
            if !rest(&self.load.stop, STEP_EVERY).await {
                return;
            }
            self.upstreams.step(&self.load, system, lane, step, &mut rng).await;
            self.sent[system as usize].fetch_add(1, Relaxed);
        }
    }

    async fn watch(self: Arc<Self>, table: Fed, mut rng: StdRng) {
        while rest(&self.load.stop, between(&mut rng, 100, 500)).await {
            self.read(table, any_part(table, &mut rng), &mut rng).await;
        }
    }

    async fn churn(self: Arc<Self>, first: Fed, mut rng: StdRng) -> Option<()> {
        for table in (1..).map(|copy| Fed { copy, ..first }) {
            self.load.define(&self.upstreams.create(table), &mut rng).await?;
            let rows = if table.is_keyed { 0 } else { self.sent[table.system as usize].load(Relaxed) };
            // A scan that is slower than the table changes would never end.
            let limit = rows / BACKFILL_SECONDS + if table.system == System::Kafka { 100 } else { 600 };
            self.load.define(&format!("SET backfill_rate_limit = {limit}; {}", create_view(table)), &mut rng).await?;
            if table.system == System::Kafka {
                // It restarts the table's consumers, and has its rejects decoded again, to the same effect.
                self.load.define(&format!("ALTER TABLE {table} SET (time_unit = 'ms')"), &mut rng).await?;
            }
            self.copies.lock().push(table);
            let mut views_read = 0;
            while views_read < 3 {
                rest(&self.load.stop, between(&mut rng, 50, 300)).await.then_some(())?;
                let part = any_part(table, &mut rng);
                views_read += i32::from(self.read(table, part, &mut rng).await.is_some() && part == Part::View);
            }
            self.copies.lock().retain(|copy| *copy != table);
            self.load.define(&format!("DROP TABLE IF EXISTS {table} CASCADE"), &mut rng).await?;
        }
        None
    }

    /// Returns how many steps the rows that it read are after.
    async fn read(&self, table: Fed, part: Part, rng: &mut StdRng) -> Option<i64> {
        let mut session = Session::new(&self.load, &self.load.any_worker(rng));
        session.connect().await.then_some(())?;
        let is_watched = table.copy == 0 && table.is_keyed;
        let told = if is_watched { self.upstreams.told(table.system).await } else { Rows::default() };
        let own_offsets = format!("FROM seamline.source_offsets WHERE table_name = '{table}'");
        let by_partition = format!("SELECT split_part(producer, '/', 2), last_offset + 1 {own_offsets}");
        let queries = match table.system {
            System::Kafka => [by_partition.clone(), by_partition],
            System::Postgres => [format!("SELECT 0, last_offset {own_offsets}"), "SELECT * FROM fed_progress".into()],
        };
        let (began, mut answers) = (session.history.now(), <[Rows; 3]>::default());
        let read = async {
            session.query("BEGIN READ ONLY").await?;
            for (sql, rows) in queries.into_iter().chain([table.query(part)]).zip(&mut answers) {
                *rows = session.rows(&sql).await?;
            }
            Ok(())
        };
        let outcome = read.await.err().unwrap_or(Outcome::Ok);
        let [offsets, steps, rows] = answers;
        let total = (outcome == Outcome::Ok).then(|| steps.parse().iter().filter_map(|lane| lane[1]).sum());
        let call = session.call(began, outcome);
        session.history.record(Event::FedRead(FedRead { call, table, part, told, offsets, steps, rows }));
        total
    }
}

fn create_view(table: Fed) -> String {
    format!("CREATE MATERIALIZED VIEW IF NOT EXISTS {table}_view AS {}", table.query(Part::Summary))
}

fn any_part(table: Fed, rng: &mut StdRng) -> Part {
    let own = if table.is_keyed { Part::Rows } else { Part::Summary };
    *[own, own, Part::View, Part::View, Part::Rejects].choose(rng).expect("there are some")
}
