use std::sync::Arc;

use arrow::array::{
    ArrayRef, AsArray, BooleanArray, Decimal128Array, DictionaryArray, Int32Array, Int64Array, RecordBatch, StringArray,
};
use arrow::datatypes::Int32Type;
use arrow_flight::encode::{DictionaryHandling, FlightDataEncoderBuilder};
use arrow_flight::flight_service_client::FlightServiceClient;
use arrow_flight::{FlightData, FlightDescriptor, PutResult};
use futures::channel::mpsc;
use futures::{FutureExt, TryStreamExt};
use seamline_core::SqlState;
use tonic::transport::Endpoint;
use tonic::{Code, Status, Streaming};

use crate::fake::{Fake, eventually, patiently, port};

const TABLES: &str = "CREATE TABLE t (k bigint PRIMARY KEY, v text NOT NULL); CREATE TABLE log (k bigint, v text);
    CREATE TABLE prices (p numeric(4, 2))";

struct Stream {
    sender: mpsc::UnboundedSender<FlightData>,
    answers: Streaming<PutResult>,
}

impl Stream {
    async fn open(fake: &Fake, table: &str) -> Self {
        let (port, address) = port().await;
        let endpoint = Endpoint::from_shared(format!("http://{address}")).unwrap();
        tokio::spawn(seamline_gateway::serve_flight(port, fake.gateway()));
        let (sender, messages) = mpsc::unbounded();
        let descriptor = FlightDescriptor::new_path(vec![table.into(), "p".into()]);
        sender.unbounded_send(FlightData::new().with_descriptor(descriptor)).unwrap();
        let mut client = FlightServiceClient::new(endpoint.connect().await.unwrap());
        Self { sender, answers: client.do_put(messages).await.unwrap().into_inner() }
    }

    fn send(&self, offset: i64, columns: Vec<(&str, ArrayRef)>) {
        self.send_altered(offset, columns, |_| {});
    }

    fn send_altered(&self, offset: i64, columns: Vec<(&str, ArrayRef)>, alter: impl FnOnce(&mut FlightData)) {
        let batch = RecordBatch::try_from_iter(columns).unwrap();
        let encoder = FlightDataEncoderBuilder::new().with_dictionary_handling(DictionaryHandling::Resend);
        let messages = encoder.with_max_flight_data_size(usize::MAX).build(futures::stream::iter([Ok(batch)]));
        let mut messages: Vec<_> = messages.try_collect().now_or_never().unwrap().unwrap();
        let last = messages.last_mut().unwrap();
        last.app_metadata = format!(r#"{{"offset": {offset}}}"#).into();
        alter(last);
        messages.into_iter().for_each(|message| drop(self.sender.unbounded_send(message)));
    }

    /// The next offset to be acknowledged.
    async fn answer(&mut self) -> Result<Option<i64>, Status> {
        let Some(answer) = patiently(self.answers.message()).await? else { return Ok(None) };
        let answer: serde_json::Value = serde_json::from_slice(&answer.app_metadata).unwrap();
        assert!(answer["epoch"].is_u64());
        Ok(answer["offset"].as_i64())
    }
}

fn keys(keys: &[Option<i64>]) -> (&'static str, ArrayRef) {
    ("k", Arc::new(Int64Array::from(keys.to_vec())))
}

fn values(values: &[Option<&str>]) -> (&'static str, ArrayRef) {
    ("v", Arc::new(StringArray::from(values.to_vec())))
}

fn deletes(deletes: &[Option<bool>]) -> (&'static str, ArrayRef) {
    ("_delete", Arc::new(BooleanArray::from(deletes.to_vec())))
}

fn one_row() -> Vec<(&'static str, ArrayRef)> {
    vec![keys(&[Some(1)]), values(&[Some("a")])]
}

#[tokio::test]
async fn batches_flow_while_commits_are_held_and_are_answered_in_order_after() {
    let (fake, _client) = Fake::start(TABLES).await;
    fake.hold_commits(true);
    let mut stream = Stream::open(&fake, "t").await;
    (1..=5000).for_each(|offset| stream.send(offset, one_row()));
    stream.sender.close_channel();
    eventually(|| fake.state().puts.len() == 5000).await;
    assert!(stream.answers.message().now_or_never().is_none());
    fake.hold_commits(false);
    for offset in 1..=5000 {
        assert_eq!(stream.answer().await.unwrap(), Some(offset));
    }
    assert_eq!(stream.answer().await.unwrap(), None);
}

#[tokio::test]
async fn columns_go_by_name_and_a_deleted_row_needs_only_its_key() {
    let (fake, _client) = Fake::start(TABLES).await;
    let mut stream = Stream::open(&fake, "t").await;
    let shared: DictionaryArray<Int32Type> = [Some("a"), None, Some("a")].into_iter().collect();
    let marks = deletes(&[Some(false), Some(true), None]);
    stream.send(1, vec![marks, ("v", Arc::new(shared)), keys(&[Some(1), Some(2), Some(3)])]);
    assert_eq!(stream.answer().await.unwrap(), Some(1));
    let put = fake.state().puts.remove(0);
    assert_eq!(put.deletes, [false, true, false]);
    assert_eq!(put.rows.column(1).as_string::<i32>().iter().collect::<Vec<_>>(), [Some("a"), None, Some("a")]);
}

#[tokio::test]
async fn a_bad_batch_is_refused_whole_with_its_reason() {
    let with = |extra| [one_row(), vec![extra]].concat();
    let too_precise = Decimal128Array::from(vec![10_000]).with_precision_and_scale(4, 2).unwrap();
    let huge = "x".repeat(65 << 20);
    let bomb = DictionaryArray::new(Int32Array::from(vec![0; 65]), values(&[Some(&huge[..1 << 20])]).1);
    let cases = [
        ("t", 1, vec![keys(&[Some(1)])], "missing"),
        ("t", 1, with(("w", keys(&[None]).1)), "no column \"w\""),
        ("t", 1, with(keys(&[Some(1)])), "twice"),
        ("t", 1, vec![("k", values(&[Some("1")]).1), values(&[Some("a")])], "\"k\""),
        ("t", 1, vec![keys(&[Some(1), None]), values(&[Some("a"); 2])], "null"),
        ("t", 1, vec![keys(&[None]), values(&[None]), deletes(&[Some(true)])], "null"),
        ("t", 1, vec![keys(&[Some(1); 2]), values(&[None; 2]), deletes(&[Some(true), None])], "null"),
        ("t", 1, vec![keys(&[Some(1)]), values(&[Some(&huge)])], "64 mib"),
        ("t", 1, vec![keys(&[Some(1); 65]), ("v", Arc::new(bomb))], "64 mib"),
        ("t", 0, one_row(), "offset"),
        ("t", 2, one_row(), "gap"),
        ("log", 1, with(deletes(&[Some(true)])), "primary key"),
        ("prices", 1, vec![("p", Arc::new(too_precise) as ArrayRef)], "\"p\""),
        ("nowhere", 1, one_row(), "does not exist"),
    ];
    let (fake, _client) = Fake::start(TABLES).await;
    for (table, offset, columns, reason) in cases {
        let mut stream = Stream::open(&fake, table).await;
        stream.send(offset, columns);
        let status = stream.answer().await.unwrap_err();
        assert_eq!(status.code(), Code::InvalidArgument, "{status}");
        assert!(status.message().to_lowercase().contains(reason), "{status} does not say {reason}");
    }
    assert!(fake.state().puts.is_empty());
}

#[tokio::test]
async fn an_error_waits_for_the_answers_before_it() {
    let (fake, _client) = Fake::start(TABLES).await;
    fake.hold_commits(true);
    let mut stream = Stream::open(&fake, "t").await;
    stream.send(1, one_row());
    stream.send_altered(2, one_row(), |message| message.data_body.truncate(3));
    stream.send(3, one_row());
    eventually(|| fake.state().puts.len() == 1).await;
    fake.hold_commits(false);
    assert_eq!(stream.answer().await.unwrap(), Some(1));
    assert_eq!(stream.answer().await.unwrap_err().code(), Code::InvalidArgument);
    assert_eq!(fake.state().puts.len(), 1);
}

#[tokio::test]
async fn the_status_tells_a_producer_its_next_move() {
    let (fake, _client) = Fake::start(TABLES).await;
    let mut older = Stream::open(&fake, "t").await;
    older.send(1, one_row());
    older.answer().await.unwrap();
    let mut newer = Stream::open(&fake, "t").await;
    newer.send(2, one_row());
    newer.answer().await.unwrap();
    older.send(3, one_row());
    assert_eq!(older.answer().await.unwrap_err().code(), Code::Aborted);
    fake.state().write_failure = Some(SqlState::OUTCOME_UNKNOWN);
    newer.send(3, one_row());
    assert_eq!(newer.answer().await.unwrap_err().code(), Code::Unavailable);
}
