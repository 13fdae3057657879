//! A Flight producer. It makes batches on a fixed schedule whatever the cluster does, and after any error connects to
//! another worker and sends again from its last acknowledged offset, or a little before.
//!
//! Now and then it misbehaves on purpose: it skips offsets, or goes on writing to a stream that it has replaced. Such
//! stray batches hold a row that no other does, so the checker sees if one is ever applied.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use arrow::array::{ArrayRef, BooleanArray, Int64Array, RecordBatch};
use arrow_flight::utils::batches_to_flight_data;
use arrow_flight::{FlightData, FlightDescriptor};
use futures::channel::mpsc::{UnboundedSender, unbounded};
use rand::Rng;
use rand::rngs::StdRng;
use serde::Deserialize;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tonic::{Code, Status};

use super::{Load, Size, between, rest};
use crate::history::{Event, Outcome, Stray, Time};
use crate::model::{ACCOUNT_COLUMNS, ACCOUNTS, ACCOUNTS_PRODUCER, EVENT_COLUMNS, KINDS, Row, STRAY_PRODUCER};

const BATCHES_A_SECOND: i64 = 20;
const PERIOD: Duration = Duration::from_millis(1000 / BATCHES_A_SECOND as u64);
/// How long a replaced stream is still listened to.
const LINGER: Duration = Duration::from_secs(60);

struct Producer {
    load: Arc<Load>,
    id: i64,
    rng: StdRng,
    /// Batch `offset` is at index `offset - 1`.
    batches: Vec<(Time, FlightData)>,
    acknowledged: i64,
}

/// The sending half of a stream. Dropping it ends the input, while the answers are still recorded.
struct Stream {
    id: u64,
    input: UnboundedSender<FlightData>,
    /// The highest offset acknowledged. It closes when the stream ends.
    answers: watch::Receiver<i64>,
    /// Offsets above this one were first sent on this stream.
    inherited: i64,
    give_up_at: Instant,
}

pub async fn run(load: Arc<Load>, id: i64, rng: StdRng) {
    let mut producer = Producer { load: load.clone(), id, rng, batches: Vec::new(), acknowledged: 0 };
    let mut due = load.history.now();
    let mut stream = producer.open();
    let mut replaced = None;
    while rest(&load.stop, Duration::from_secs_f64(due.seconds_since(load.history.now()))).await {
        stream.send(producer.next_batch(due));
        due = due.plus(PERIOD);

        let answered = *stream.answers.borrow();
        if answered > producer.acknowledged {
            producer.acknowledged = answered.min(producer.sent());
            load.acknowledged.lock().insert(id, producer.batches[producer.acknowledged as usize - 1].0);
            stream.give_up_at = Instant::now() + between(&mut producer.rng, 5000, 15_000);
        }
        // Only an acknowledgement of a new batch proves that the cluster took this stream for the newest.
        let established = answered > stream.inherited;
        if stream.answers.has_changed().is_err() || Instant::now() > stream.give_up_at {
            (stream, replaced) = (producer.open(), None);
        } else if established && let Some(old) = replaced.take() {
            producer.send_stray(&old, Stray::Fenced, producer.sent() + 1);
            // The offset stays free for a moment, or the stray would be skipped as a mere repeat.
            sleep(Duration::from_millis(200)).await;
        } else if established && producer.rng.random_bool(0.004) {
            replaced = Some(std::mem::replace(&mut stream, producer.open()));
        } else if established && producer.rng.random_bool(0.001) {
            producer.send_stray(&stream, Stray::Gap, producer.sent() + 2);
        }
    }
}

impl Stream {
    fn send(&self, data: FlightData) {
        // If the stream has ended, its listener records why.
        let _ = self.input.unbounded_send(data);
    }
}

impl Producer {
    fn sent(&self) -> i64 {
        self.batches.len() as i64
    }

    fn table(&self) -> (&'static str, &'static [&'static str]) {
        if self.id == ACCOUNTS_PRODUCER { ("accounts", &ACCOUNT_COLUMNS) } else { ("events", &EVENT_COLUMNS) }
    }

    fn open(&mut self) -> Stream {
        let (load, producer) = (self.load.clone(), self.id);
        let (id, worker) = (load.next_stream.fetch_add(1, Relaxed), load.any_worker(&mut self.rng));
        let from = (self.acknowledged + 1 - self.rng.random_range(0..4)).max(1);
        load.history.record(Event::Opened { stream: id, producer, worker: worker.name, from, at: load.history.now() });

        let ((input, output), (answer, answers)) = (unbounded(), watch::channel(0));
        let give_up_at = Instant::now() + between(&mut self.rng, 5000, 15_000);
        let stream = Stream { id, input, answers, inherited: self.sent(), give_up_at };
        let path = vec![self.table().0.to_owned(), producer.to_string()];
        stream.send(self.encode(&[], 0).0.with_descriptor(FlightDescriptor::new_path(path)));
        self.batches[from as usize - 1..].iter().for_each(|(_, data)| stream.send(data.clone()));

        self.load.tasks.spawn(async move {
            let listen = async {
                let unreachable = |error| Status::from_error(Box::new(error));
                let mut client = worker.target.flight().await.map_err(unreachable)?;
                let mut results = client.do_put(output).await?.into_inner();
                while let Some(result) = results.message().await? {
                    let Answer { offset, epoch } = serde_json::from_slice(&result.app_metadata)
                        .map_err(|error| Status::data_loss(format!("an unreadable acknowledgement: {error}")))?;
                    let at = load.history.now();
                    load.history.record(Event::Acknowledged { stream: id, producer, offset, epoch, at });
                    answer.send_replace(offset);
                }
                Ok(())
            };
            let outcome = tokio::select! {
                ended = listen => ended.map_or_else(interpret, |()| Outcome::Ok),
                () = async { answer.closed().await; sleep(LINGER).await } => Outcome::TimedOut,
                () = load.stop.cancelled() => Outcome::Lost("the run ended".into()),
            };
            load.history.record(Event::Closed { stream: id, outcome, at: load.history.now() });
        });
        stream
    }

    fn next_batch(&mut self, due: Time) -> FlightData {
        let (producer, offset) = (self.id, self.sent() + 1);
        let rows = match producer {
            ACCOUNTS_PRODUCER => account_changes(&mut self.rng, offset),
            _ => event_changes(&mut self.rng, self.load.size, producer, offset),
        };
        let data = self.encode(&rows, offset).1;
        let history = &self.load.history;
        history.record(Event::Batch { producer, offset, due, at: history.now(), rows: rows.into_iter().collect() });
        self.batches.push((due, data.clone()));
        data
    }

    fn send_stray(&self, stream: &Stream, why: Stray, offset: i64) {
        self.load.history.record(Event::Stray { stream: stream.id, why, offset, at: self.load.history.now() });
        let row = vec![Some(-1 - stream.id as i64), Some(STRAY_PRODUCER), Some(offset)];
        stream.send(self.encode(&[row], offset).1);
    }

    /// The schema's message, and the batch's.
    fn encode(&self, rows: &[Row], offset: i64) -> (FlightData, FlightData) {
        let column = |at: usize| Arc::new(Int64Array::from_iter(rows.iter().map(|row| *row.get(at)?))) as ArrayRef;
        let deletes = Arc::new(BooleanArray::from_iter(rows.iter().map(|row| Some(row.len() == 1)))) as ArrayRef;
        let columns = self.table().1.iter().enumerate().map(|(at, name)| (*name, column(at), true));
        let batch = RecordBatch::try_from_iter_with_nullable(columns.chain([("_delete", deletes, true)]))
            .expect("the columns are equally long");
        let mut messages = batches_to_flight_data(&batch.schema(), [&batch]).expect("integers can be encoded");
        (messages.remove(0), messages.remove(0).with_app_metadata(format!(r#"{{"offset": {offset}}}"#)))
    }
}

#[derive(Deserialize)]
struct Answer {
    offset: i64,
    epoch: i64,
}

/// A status that the server sent has no source; one made here from a broken connection has, or names HTTP/2.
fn interpret(status: Status) -> Outcome {
    let cut_short = status.code() == Code::Unknown && status.message().contains("missing grpc-status");
    if status.source().is_some() || status.message().starts_with("h2 protocol error") || cut_short {
        return Outcome::Lost(status.message().into());
    }
    Outcome::Error { code: format!("{:?}", status.code()), message: status.message().into() }
}

/// A number below `bound`; small ones are far more likely.
fn skewed(rng: &mut StdRng, bound: i64) -> i64 {
    (rng.random::<f64>().powi(3) * bound as f64) as i64
}

/// The first batch fills the producer's keys. The others change hot keys all over the range, and move a window of keys
/// that are higher than any before. A batch's last row is never a deletion, so `max(batch)` is the offset.
fn event_changes(rng: &mut StdRng, size: Size, producer: i64, offset: i64) -> Vec<Row> {
    const WINDOW: i64 = 100;
    let keys = size.keys / ACCOUNTS_PRODUCER;
    let id = |key: i64| Some(key * ACCOUNTS_PRODUCER + producer);
    let put = |rng: &mut StdRng, key: i64| {
        let account = rng.random_bool(0.97).then(|| skewed(rng, ACCOUNTS + 20));
        let amount = rng.random_bool(0.95).then(|| rng.random_range(-1000..1000));
        vec![id(key), Some(producer), Some(offset), account, Some(rng.random_range(0..KINDS)), amount]
    };
    if offset == 1 {
        return (0..keys).map(|key| put(rng, key)).collect();
    }
    let change = |_| {
        let key = skewed(rng, keys) * 7919 % keys;
        if rng.random_bool(0.2) { vec![id(key)] } else { put(rng, key) }
    };
    let mut rows: Vec<_> = (2..size.rate / ACCOUNTS_PRODUCER / BATCHES_A_SECOND).map(change).collect();
    rows.extend([vec![id(keys + offset - WINDOW)], put(rng, keys + offset)]);
    rows
}

fn account_changes(rng: &mut StdRng, offset: i64) -> Vec<Row> {
    let ids = if offset == 1 { (0..ACCOUNTS).collect() } else { vec![skewed(rng, ACCOUNTS), skewed(rng, ACCOUNTS)] };
    let change = |id| {
        let (region, tier) = (rng.random_range(0..8), rng.random_range(0..5));
        let row = [id, ACCOUNTS_PRODUCER, offset, region, tier].map(Some);
        row[..if rng.random_bool(0.15) { 1 } else { row.len() }].to_vec()
    };
    ids.into_iter().map(change).collect()
}
