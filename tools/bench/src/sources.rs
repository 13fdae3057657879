//! How fast a table takes changes from Kafka or from PostgreSQL, with a view on it.
//!
//! Both get the same changes: orders of eight fields, of which a third update an earlier order, with skewed keys. The
//! clock stops when the last change can be read in the view, which is then compared with a recomputation.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use prost::encoding::encode_varint;
use rayon::prelude::*;
use rdkafka::ClientConfig;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::producer::{BaseProducer, BaseRecord, Producer};
use tokio_postgres::{Client, NoTls};

use crate::cluster::{Cluster, text, until};
use crate::report::thousands;
use crate::workload::draw::{Zipf, hash, uniform};

const COLUMNS: &str = "id bigint PRIMARY KEY, version bigint, customer int, region int, status text, \
    price numeric(10, 2), is_rush boolean, placed_at timestamp";
const AVRO_SCHEMA: &str = r#"{"type": "record", "name": "Order", "fields": [{"name": "id", "type": "long"},
    {"name": "version", "type": "long"}, {"name": "customer", "type": "int"}, {"name": "region", "type": "int"},
    {"name": "status", "type": "string"},
    {"name": "price", "type": {"type": "bytes", "logicalType": "decimal", "precision": 10, "scale": 2}},
    {"name": "is_rush", "type": "boolean"},
    {"name": "placed_at", "type": {"type": "long", "logicalType": "timestamp-millis"}}]}"#;
/// 2026-03-01 12:00, in seconds since 1970.
const NOON: u64 = 1_772_366_400;
const SUMMARY: &str = "SELECT region, count(*) AS n, sum(version) AS versions, sum(price) * 100 AS cents,
    sum(customer + length(status) + is_rush::int + extract(minute FROM placed_at)::int) AS rest FROM orders GROUP BY 1";
const STATUSES: [&str; 4] = ["open", "paid", "shipped", "delivered"];
const CUSTOMERS: u64 = 100_000;

/// A mock broker keeps 5 MiB of each partition.
const MESSAGES_A_PARTITION: u64 = 50_000;
const WRITERS: u64 = 4;
const ROWS_A_TRANSACTION: usize = 100;
const TIMEOUT: Duration = Duration::from_secs(60);

/// Changes in lanes that own disjoint keys. Each is a pure function of the seed.
struct Orders {
    seed: u64,
    lanes: u64,
    changes_a_lane: u64,
    skew: Zipf,
}

struct Order {
    id: u64,
    version: u64,
    customer: u64,
    region: u64,
    status: &'static str,
    cents: u64,
    is_rush: bool,
    minute: u64,
}

impl Order {
    fn placed_at(&self) -> String {
        format!("2026-03-01 12:{:02}:{:02}", self.minute, self.id % 60)
    }

    fn json(&self) -> String {
        let Self { id, version, customer, region, status, cents, is_rush, .. } = self;
        let start = format!(r#""id":{id},"version":{version},"customer":{customer},"region":{region}"#);
        format!(
            r#"{{{start},"status":"{status}","price":{}.{:02},"is_rush":{is_rush},"placed_at":"{}"}}"#,
            cents / 100,
            cents % 100,
            self.placed_at()
        )
    }

    /// In Confluent's framing, with the schema's id 1.
    fn avro(&self) -> Vec<u8> {
        let (mut out, put) = (vec![0, 0, 0, 0, 1], |number: u64, out: &mut Vec<u8>| encode_varint(number << 1, out));
        for number in [self.id, self.version, self.customer, self.region, self.status.len() as u64] {
            put(number, &mut out);
        }
        out.extend(self.status.bytes());
        put(4, &mut out);
        out.extend((self.cents as i32).to_be_bytes());
        out.push(self.is_rush.into());
        put((NOON + self.minute * 60 + self.id % 60) * 1000, &mut out);
        out
    }
}

impl Orders {
    fn new(seed: u64, changes: u64, lanes: u64) -> Self {
        Self { seed, lanes, changes_a_lane: changes.div_ceil(lanes), skew: Zipf::new(CUSTOMERS) }
    }

    fn count(&self) -> u64 {
        self.lanes * self.changes_a_lane
    }

    fn lane(&self, lane: u64) -> impl Iterator<Item = Order> {
        (0..self.changes_a_lane).map(move |version| {
            let draw = |field| hash(hash(hash(self.seed, lane), version), field);
            let place = if draw(0) % 3 == 0 { hash(lane, self.skew.draw(draw(1))) % version.max(1) } else { version };
            Order {
                id: place * self.lanes + lane,
                version,
                customer: self.skew.draw(draw(2)),
                region: uniform(draw(3), 1000),
                status: STATUSES[uniform(draw(4), 4) as usize],
                cents: uniform(draw(5), 1_000_000),
                is_rush: draw(6) % 10 == 0,
                minute: uniform(draw(7), 60),
            }
        })
    }

    /// Whether the view holds what the changes come to.
    async fn check(&self, cluster: &Cluster) -> Result<bool> {
        let mut expected = BTreeMap::<u64, [u64; 4]>::new();
        for lane in 0..self.lanes {
            for it in self.lane(lane).map(|order| (order.id, order)).collect::<BTreeMap<_, _>>().into_values() {
                let rest = it.customer + it.status.len() as u64 + u64::from(it.is_rush) + it.minute;
                let sums = expected.entry(it.region).or_default();
                sums.iter_mut().zip([1, it.version, it.cents, rest]).for_each(|(sum, term)| *sum += term);
            }
        }
        let mut found = BTreeMap::new();
        for row in cluster.query("SELECT region, n, versions, cents::bigint, rest FROM summary").await? {
            let number = |at| anyhow::Ok(text(&row, at)?.parse::<u64>()?);
            found.insert(number(0)?, [number(1)?, number(2)?, number(3)?, number(4)?]);
        }
        Ok(found == expected && cluster.query("SELECT 1 FROM orders_rejected").await?.is_empty())
    }
}

/// The time that passes, and that the cluster's processes spend on processors.
struct Stopwatch<'a>(&'a Cluster, Instant, Duration);

impl<'a> Stopwatch<'a> {
    fn start(cluster: &'a Cluster) -> Result<Self> {
        Ok(Self(cluster, Instant::now(), cluster.processes().context("a cluster of our own")?.processor_time()?))
    }

    fn print(&self, what: &str, count: u64, cores: usize) -> Result<()> {
        let (seconds, busy) = (self.1.elapsed().as_secs_f64(), (Self::start(self.0)?.2 - self.2).as_secs_f64());
        let [rate, a_core, a_busy_core] =
            [seconds, seconds * cores as f64, busy].map(|time| thousands((count as f64 / time) as u64));
        println!("{} {what} in {seconds:.1} s: {rate} a second, {a_core} a core", thousands(count));
        println!("the cluster took {busy:.1} s of processor time: {a_busy_core} for each such second");
        Ok(())
    }
}

/// The messages wait in mock brokers, in this process, before the table is created. Returns whether the view is exact.
pub(crate) async fn kafka(cluster: &Cluster, seed: u64, messages: u64, cores: usize, is_avro: bool) -> Result<bool> {
    let orders = Orders::new(seed, messages, messages.div_ceil(MESSAGES_A_PARTITION).max(cores as u64));
    let settings = [("test.mock.num.brokers", "3"), ("compression.type", "lz4"), ("enable.idempotence", "true")];
    let producer: BaseProducer =
        settings.into_iter().fold(&mut ClientConfig::new(), |it, (key, value)| it.set(key, value)).create()?;
    let mock = producer.client().mock_cluster().context("there are no mock brokers")?;
    mock.create_topic("orders", orders.lanes as i32, 1)?;
    let encode = |order: Order| if is_avro { order.avro() } else { order.json().into() };
    let bytes = (0..orders.lanes)
        .into_par_iter()
        .map(|lane| orders.lane(lane).map(|order| produce(&producer, lane, &encode(order))).sum::<Result<usize>>());
    let bytes = bytes.sum::<Result<usize>>()?;
    producer.flush(TIMEOUT)?;
    println!("messages of {} bytes wait in {} partitions, with LZ4", bytes as u64 / orders.count(), orders.lanes);

    let format = if is_avro { format!("'avro', schema_registry = '{}'", registry().await?) } else { "'json'".into() };
    let watch = Stopwatch::start(cluster)?;
    // Each order stays in its partition. Unless that is declared, one worker reads them all.
    let options = "connector = 'kafka', topic = 'orders', key_partitioning = 'fixed'";
    create(cluster, &format!("{options}, format = {format}, brokers = '{}'", mock.bootstrap_servers())).await?;
    await_offsets(cluster, &format!("sum(last_offset + 1) = {}", orders.count())).await?;
    watch.print("messages", orders.count(), cores)?;
    orders.check(cluster).await
}

/// Starts a schema registry that has one schema, and returns its URL.
async fn registry() -> Result<String> {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("http://{}", listener.local_addr()?);
    let router = axum::Router::new().fallback(async || serde_json::json!({"schema": AVRO_SCHEMA}).to_string());
    tokio::spawn(axum::serve(listener, router).into_future());
    Ok(url)
}

fn produce(producer: &BaseProducer, lane: u64, message: &[u8]) -> Result<usize> {
    loop {
        match producer.send(BaseRecord::<(), _>::to("orders").partition(lane as i32).payload(message)) {
            Err((KafkaError::MessageProduction(RDKafkaErrorCode::QueueFull), _)) => {
                producer.poll(Duration::from_millis(1))
            }
            sent => return sent.map(|()| message.len()).map_err(|(error, _)| error.into()),
        }
    }
}

/// The changes are written while the table follows, so PostgreSQL's own speed bounds the figure. Then a second table
/// copies the result. Returns whether the view is exact.
pub(crate) async fn postgres(cluster: &Cluster, seed: u64, changes: u64, cores: usize, url: &str) -> Result<bool> {
    let (orders, upstream) = (Orders::new(seed, changes, WRITERS), connect(url).await?);
    upstream.batch_execute(&format!("CREATE TABLE orders ({COLUMNS})")).await.context("the database must be empty")?;
    let source = format!("connector = 'postgres', url = '{url}', table = 'orders'");
    create(cluster, &source).await?;

    let watch = Stopwatch::start(cluster)?;
    let written: u64 = try_join_all((0..WRITERS).map(|lane| write(url, &orders, lane))).await?.into_iter().sum();
    println!("PostgreSQL has taken them after {:.1} s", watch.1.elapsed().as_secs_f64());
    let end: i64 = upstream.query_one("SELECT (pg_current_wal_lsn() - '0/0')::int8", &[]).await?.get(0);
    await_offsets(cluster, &format!("max(last_offset) >= {end}")).await?;
    watch.print("changed rows", written, cores)?;

    let watch = Stopwatch::start(cluster)?;
    cluster.query(&format!("CREATE TABLE copied ({COLUMNS}) WITH ({source})")).await?;
    let rows: i64 = upstream.query_one("SELECT count(*) FROM orders", &[]).await?.get(0);
    watch.print("rows are copied", rows as u64, cores)?;
    let differences = format!("SELECT * FROM summary EXCEPT ALL {}", SUMMARY.replace("orders", "copied"));
    let is_exact = cluster.query(&differences).await?.is_empty() && orders.check(cluster).await?;

    cluster.query("DROP TABLE orders, copied CASCADE").await?;
    let slots = "SELECT 1 FROM pg_replication_slots WHERE database = current_database()";
    until("the slot is gone", async || Ok(upstream.query(slots, &[]).await?.is_empty())).await?;
    upstream.batch_execute("DROP TABLE orders").await?;
    Ok(is_exact)
}

/// Returns how many rows it has changed: of two changes to a key in one statement, only the last is sent.
async fn write(url: &str, orders: &Orders, lane: u64) -> Result<u64> {
    let (session, mut changes, mut written) = (connect(url).await?, orders.lane(lane).peekable(), 0);
    let upsert =
        "INSERT INTO orders SELECT * FROM json_populate_recordset(NULL::orders, $1::text::json) ON CONFLICT (id)
        DO UPDATE SET (version, customer, region, status, price, is_rush, placed_at) = (excluded.version,
        excluded.customer, excluded.region, excluded.status, excluded.price, excluded.is_rush, excluded.placed_at)";
    let upsert = session.prepare(upsert).await?;
    while changes.peek().is_some() {
        let rows: BTreeMap<_, _> = changes.by_ref().take(ROWS_A_TRANSACTION).map(|it| (it.id, it.json())).collect();
        written += session.execute(&upsert, &[&format!("[{}]", Vec::from_iter(rows.into_values()).join(","))]).await?;
    }
    Ok(written)
}

async fn connect(url: &str) -> Result<Client> {
    let (client, connection) = tokio_postgres::connect(url, NoTls).await.context("connecting to PostgreSQL")?;
    tokio::spawn(connection);
    Ok(client)
}

async fn create(cluster: &Cluster, source: &str) -> Result<()> {
    cluster.query(&format!("CREATE TABLE orders ({COLUMNS}) WITH ({source})")).await?;
    cluster.query(&format!("CREATE MATERIALIZED VIEW summary AS {SUMMARY}")).await.map(drop)
}

/// Waits until the committed offsets meet a condition. It asks for no commit, so the wait for the last one counts.
async fn await_offsets(cluster: &Cluster, condition: &str) -> Result<()> {
    until("the table has caught up", async || {
        let stopped = cluster.query("SELECT error FROM seamline.sources WHERE state = 'stopped'").await?;
        ensure!(stopped.is_empty(), "the source has stopped: {}", text(&stopped[0], 0)?);
        Ok(cluster.query(&format!("SELECT {condition} FROM seamline.source_offsets")).await?[0].get(0) == Some("t"))
    })
    .await
}
