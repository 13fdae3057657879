//! Kafka and PostgreSQL, and the steps that are sent to them. Only the cluster's connections to them are made to fail, so no step does.
//!
//! Both also receive the events, from a sink.

use std::time::Duration;

use anyhow::{Context, Result};
use rand::Rng;
use rand::rngs::StdRng;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::producer::{BaseProducer, BaseRecord, Producer};
use rdkafka::types::{RDKafkaApiKey, RDKafkaRespErr};
use rdkafka::{ClientConfig, Offset, TopicPartitionList};
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

use super::Load;
use super::readback::Readback;
use super::session::integers;
use crate::feeds::{Fed, LANES, NOTE_LENGTH, System};
use crate::history::{Event, Rows};
use crate::model::Row;

const TOPIC: &str = "steps";
const SINK_TOPIC: &str = "events";
const KEYS_A_LANE: i64 = 100;
const TIMEOUT: Duration = Duration::from_secs(30);
/// A mock broker keeps only the last 5 MiB of a partition, and new tables need it all.
pub const MAX_STEPS: i64 = 25_000;
/// One transaction in so many also rewrites all of its lane's notes twice, which is too much for one epoch.
const HUGE_EVERY: i64 = 1500;

const COLUMNS: &str = "lane bigint, step bigint, amount bigint";

pub struct Upstreams {
    /// The mock brokers live as long as it does.
    producer: BaseProducer,
    brokers: String,
    group: BaseConsumer,
    url: String,
    /// One for each lane, and one for questions.
    sessions: Vec<Client>,
}

impl Upstreams {
    /// `url` is that of an empty database.
    pub async fn start(url: &str) -> Result<Self> {
        let mut config = ClientConfig::new();
        let producer: BaseProducer =
            config.set("test.mock.num.brokers", "3").set("enable.idempotence", "true").create()?;
        let brokers = {
            let mock = producer.client().mock_cluster().context("there are no mock brokers")?;
            mock.create_topic(TOPIC, LANES as i32, 1)?;
            mock.create_topic(SINK_TOPIC, Readback::PARTITIONS, 1)?;
            mock.bootstrap_servers()
        };
        let first = Fed { system: System::Kafka, is_keyed: true, copy: 0 };
        let group =
            ClientConfig::new().set("bootstrap.servers", &brokers).set("group.id", first.to_string()).create()?;

        let mut sessions = Vec::new();
        for _ in 0..=LANES {
            let (client, connection) = tokio_postgres::connect(url, NoTls).await.context("connecting to PostgreSQL")?;
            tokio::spawn(connection);
            client.batch_execute("SET application_name = chaos").await?;
            sessions.push(client);
        }
        let tables = format!(
            "CREATE TABLE keyed (id bigint PRIMARY KEY, {COLUMNS}, note text);
            ALTER TABLE keyed ALTER note SET STORAGE EXTERNAL;
            CREATE TABLE every (id bigint, {COLUMNS});
            ALTER TABLE every REPLICA IDENTITY FULL;
            CREATE TABLE progress (lane bigint PRIMARY KEY, steps bigint)"
        );
        sessions[0].batch_execute(&tables).await.context("creating tables in PostgreSQL")?;
        Ok(Self { producer, brokers, group, url: url.into(), sessions })
    }

    pub fn create(&self, table: Fed) -> String {
        let (key, brokers) = (if table.is_keyed { "PRIMARY KEY" } else { "" }, &self.brokers);
        let kafka = |format, on_error| {
            format!(
                "WITH (connector = 'kafka', brokers = '{brokers}', topic = '{TOPIC}',
                    format = '{format}', on_error = '{on_error}', group_id = '{table}')"
            )
        };
        let (note, source) = match (table.system, table.is_keyed) {
            (System::Kafka, true) => ("", kafka("upsert-json", "block")),
            // It rejects the topic's tombstones.
            (System::Kafka, false) => ("", kafka("json", "skip")),
            (System::Postgres, true) => (", note text", self.postgres("keyed")),
            (System::Postgres, false) => ("", self.postgres("every")),
        };
        format!("CREATE TABLE IF NOT EXISTS {table} (id bigint {key}, {COLUMNS}{note}) {source}")
    }

    /// The table that says how many of each lane's transactions all of PostgreSQL's tables hold.
    pub fn create_progress(&self) -> String {
        format!(
            "CREATE TABLE IF NOT EXISTS fed_progress (lane bigint PRIMARY KEY, steps bigint) {}",
            self.postgres("progress")
        )
    }

    pub fn create_sink(&self) -> String {
        format!(
            "CREATE SINK events_out FROM events {}",
            self.postgres("received").replace("')", "', primary_key = 'id')")
        )
    }

    pub fn create_kafka_sink(&self) -> String {
        format!(
            "CREATE SINK events_to_kafka FROM events
                WITH (connector = 'kafka', brokers = '{}', topic = '{SINK_TOPIC}', primary_key = 'id')",
            self.brokers
        )
    }

    pub fn read_back(&self) -> Result<Readback> {
        Readback::new(&self.brokers, SINK_TOPIC)
    }

    /// The epoch that the sink's receiver is at, if any, and its rows.
    pub async fn received(&self) -> Option<(i64, Rows)> {
        let sql = "SELECT epoch, received.* FROM seamline_sinks LEFT JOIN received ON true WHERE epoch > 0";
        let row = |message| if let SimpleQueryMessage::Row(row) = message { Some(row) } else { None };
        let answer =
            Vec::from_iter(self.sessions[LANES as usize].simple_query(sql).await.ok()?.into_iter().filter_map(row));
        let rows = integers(&answer).parse();
        Some((rows.first()?[0]?, rows.iter().filter(|row| row[1].is_some()).map(|row| row[1..].to_vec()).collect()))
    }

    /// Breaks about half of the cluster's connections to the database, or its next few fetches from the brokers.
    pub async fn disturb(&self, system: System) {
        if system == System::Kafka {
            let mock = self.producer.client().mock_cluster().expect("it was started with one");
            return mock.request_errors(RDKafkaApiKey::Fetch, &[RDKafkaRespErr::RD_KAFKA_RESP_ERR__TRANSPORT; 3]);
        }
        let sql = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = current_database()
            AND usename = current_user AND application_name <> 'chaos' AND random() < 0.5";
        self.sessions[LANES as usize].batch_execute(sql).await.expect("PostgreSQL answers");
    }

    fn postgres(&self, table: &str) -> String {
        format!("WITH (connector = 'postgres', url = '{}', table = '{table}')", self.url)
    }

    /// Where a system has been told that its first keyed table would go on: by partition, or else in its log.
    pub async fn told(&self, system: System) -> Rows {
        if system == System::Postgres {
            let slots = "SELECT (confirmed_flush_lsn - '0/0')::int8 FROM pg_replication_slots
                WHERE database = current_database() AND NOT temporary";
            let slots = self.sessions[LANES as usize].query(slots, &[]).await.expect("PostgreSQL answers");
            return slots.iter().map(|slot| vec![Some(0), slot.get(0)]).collect();
        }
        let mut partitions = TopicPartitionList::new();
        partitions.add_partition_range(TOPIC, 0, LANES as i32 - 1);
        let committed = tokio::task::block_in_place(|| self.group.committed_offsets(partitions, TIMEOUT));
        let row = |lane: i32, offset| {
            if let Offset::Offset(next) = offset { Some(vec![Some(lane.into()), Some(next)]) } else { None }
        };
        committed
            .expect("the mock answers")
            .elements()
            .iter()
            .filter_map(|it| row(it.partition(), it.offset()))
            .collect()
    }

    /// Sends a lane's next step. Steps are counted from 1.
    pub async fn step(&self, load: &Load, system: System, lane: i64, step: i64, rng: &mut StdRng) {
        let change = |_| {
            let id = (rng.random::<f64>().powi(2) * KEYS_A_LANE as f64) as i64 * LANES + lane;
            let row = [id, lane, step, rng.random_range(-1000..1000)].map(Some);
            row[..if rng.random_bool(0.15) { 1 } else { row.len() }].to_vec()
        };
        let rows: Vec<Row> = (0..if system == System::Kafka { 1 } else { 3 }).map(change).collect();
        load.history.record(Event::Step { system, lane, rows: rows.iter().cloned().collect() });
        let rows: Vec<Vec<i64>> = rows.into_iter().map(|row| row.into_iter().flatten().collect()).collect();
        match system {
            System::Kafka => self.produce(lane, &rows[0]),
            System::Postgres => self.commit(lane, step, &rows).await,
        }
    }

    fn produce(&self, lane: i64, row: &[i64]) {
        let key = row[0].to_string();
        let value =
            (row.len() > 1).then(|| format!(r#"{{"id":{key},"lane":{lane},"step":{},"amount":{}}}"#, row[2], row[3]));
        let record = BaseRecord::to(TOPIC).partition(lane as i32).key(&key);
        self.producer.send(BaseRecord { payload: value.as_ref(), ..record }).expect("there is room in the queue");
        self.producer.poll(Duration::ZERO);
    }

    async fn commit(&self, lane: i64, step: i64, rows: &[Vec<i64>]) {
        let notes = |length| format!("UPDATE keyed SET note = repeat('n', {length}) WHERE lane = {lane};");
        let mut sql =
            format!("INSERT INTO progress VALUES ({lane}, {step}) ON CONFLICT (lane) DO UPDATE SET steps = {step};");
        if (step + lane * HUGE_EVERY / LANES) % HUGE_EVERY == 0 {
            sql += &(notes(NOTE_LENGTH * 150) + &notes(NOTE_LENGTH));
        }
        for row in rows {
            sql += &match row[..] {
                [id, _, _, amount] => format!(
                    "INSERT INTO every VALUES ({id}, {lane}, {step}, {amount});
                    INSERT INTO keyed VALUES ({id}, {lane}, {step}, {amount}, repeat('n', {NOTE_LENGTH}))
                        ON CONFLICT (id) DO UPDATE SET step = {step}, amount = {amount};"
                ),
                _ => format!("DELETE FROM keyed WHERE id = {};", row[0]),
            };
        }
        self.sessions[lane as usize].batch_execute(&sql).await.expect("PostgreSQL takes a transaction");
    }
}
