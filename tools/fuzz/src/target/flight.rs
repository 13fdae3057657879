//! The Flight port. An input is a stream's messages, each in three parts: its header, its body and its metadata.
//! Any parts that are left over follow as they are, so that gRPC's frames and protobuf can be wrong too.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use arrow::array::{ArrayRef, BooleanArray, Int32Array, RecordBatch, StringArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, TimeUnit};
use arrow_flight::encode::{DictionaryHandling, FlightDataEncoderBuilder};
use arrow_flight::flight_service_client::FlightServiceClient;
use arrow_flight::{FlightData, FlightDescriptor};
use futures::{StreamExt, stream};
use hyper::Uri;
use hyper_util::rt::TokioIo;
use prost::Message;
use tonic::Status;
use tonic::body::Body;
use tonic::transport::Endpoint;
use tower::ServiceExt;

use super::postgres::run;
use crate::mutate::Input;
use crate::rig::Rig;

/// Each stream has a producer of its own, so that its batch is not skipped as a repeat.
static PRODUCERS: AtomicU64 = AtomicU64::new(0);

pub async fn streams(rig: &Rig) -> Vec<Input> {
    run(rig, "CREATE TABLE f (k int PRIMARY KEY, s text, n numeric(9,2), x float8, d date, at timestamp)").await;
    let keys: ArrayRef = Arc::new(Int32Array::from(vec![1, 2, 3]));
    let strings = StringArray::from(vec![Some("a"), None, Some("longer than twelve bytes")]);
    let dictionary = DataType::Dictionary(DataType::Int8.into(), DataType::Utf8.into());
    let mut all = Vec::new();
    for text in [DataType::Utf8, DataType::LargeUtf8, DataType::Utf8View, dictionary] {
        let as_type = |to| cast(&keys, &to).expect("a cast of small numbers");
        let batch = RecordBatch::try_from_iter([
            ("k", keys.clone()),
            ("s", cast(&strings, &text).expect("a cast between strings")),
            ("n", as_type(DataType::Decimal128(9, 2))),
            ("x", as_type(DataType::Float64)),
            ("d", as_type(DataType::Date32)),
            ("at", as_type(DataType::Timestamp(TimeUnit::Microsecond, None))),
            ("_delete", Arc::new(BooleanArray::from(vec![false, false, true]))),
        ]);
        let encoder = FlightDataEncoderBuilder::new().with_dictionary_handling(DictionaryHandling::Resend);
        let messages = encoder.build(stream::iter([Ok(batch.expect("columns of one length"))]));
        let mut input = Input::new();
        for message in messages.map(|message| message.expect("writing to memory")).collect::<Vec<_>>().await {
            input.extend([message.data_header.into(), message.data_body.into(), Vec::new()]);
        }
        *input.last_mut().expect("a batch") = r#"{"offset": 1}"#.into();
        assert_eq!(put(rig, &input).await, "acknowledged");
        let (before, batch) = input.split_last_chunk::<3>().expect("a batch");
        all.push([before, &[frame(message(batch))]].concat());
        all.push(input);
    }
    all
}

pub async fn put(rig: &Rig, input: &Input) -> String {
    let path = vec!["f".into(), (PRODUCERS.fetch_add(1, Relaxed)).to_string()];
    let first = FlightData::new().with_descriptor(FlightDescriptor::new_path(path));
    let (messages, rest) = input.as_chunks();
    let frames = [first].into_iter().chain(messages.iter().map(message)).map(frame);
    let body: Vec<_> = frames.chain(rest.iter().cloned()).flatten().collect();
    let mut socket = Some(TokioIo::new(rig.flight.connect()));
    let connector = tower::service_fn(move |_: Uri| std::future::ready(socket.take().ok_or("only one connection")));
    let channel = Endpoint::from_static("http://rig").connect_with_connector(connector).await.expect("a connection");
    let with_body = |call: hyper::Request<Body>| call.map(|_| Body::new(axum::body::Body::from(body.clone())));
    let mut client = FlightServiceClient::new(channel.map_request(with_body));
    let answer = async { client.do_put(stream::empty()).await?.get_mut().message().await };
    let answer: Result<_, Status> = answer.await;
    answer.map_or_else(|status| status.message().into(), |first| first.map_or("ended", |_| "acknowledged").into())
}

fn message(parts: &[Vec<u8>; 3]) -> FlightData {
    let [header, body, metadata] = parts.clone();
    FlightData::new().with_data_header(header).with_data_body(body).with_app_metadata(metadata)
}

fn frame(message: FlightData) -> Vec<u8> {
    [&[0], &(message.encoded_len() as u32).to_be_bytes()[..], &message.encode_to_vec()].concat()
}
