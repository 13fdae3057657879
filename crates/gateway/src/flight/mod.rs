//! Streams in, over Arrow Flight's `DoPut`.
//!
//! A stream has two halves with a queue between them. One decodes batches and hands them to the cluster, one at a
//! time; while the cluster makes it wait, it reads nothing, and HTTP/2's flow control stops the producer. The other
//! answers each batch once it is committed. An error goes through the same queue, so the producer first hears of
//! every batch before it that did commit.

mod decode;
mod layout;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use arrow_flight::flight_service_server::{FlightService, FlightServiceServer};
use arrow_flight::{
    Action, ActionType, Criteria, Empty, FlightData, FlightDescriptor, FlightInfo, HandshakeRequest, HandshakeResponse,
    PollInfo, PutResult, SchemaResult, Ticket,
};
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use seamline_core::cluster::{Acknowledgement, Cluster};
use seamline_core::{Error, Result, SqlState};
use seamline_sql::Target;
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;
use tonic::transport::Server;
use tonic::transport::server::TcpIncoming;
use tonic::{Code, Request, Response, Status, Streaming};

use self::decode::Decoder;
use crate::guard::joined;

/// Enough for a thousand batches a second while commits stall for four minutes. The queue holds no rows.
const MAX_UNACKNOWLEDGED: usize = 1 << 18;
/// What a producer may send beyond what was read: 4 GB/s at a round trip of a millisecond.
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
/// gRPC clients put all their streams on one connection, where those that are held back must not starve the rest.
const MAX_STREAMS: u32 = 256;
const MAX_FRAME_BYTES: u32 = 1 << 20;
/// The most that a batch's columns may take, as sent and once unpacked.
const MAX_BATCH_BYTES: usize = 64 << 20;
/// Room for a batch's header and padding.
const MAX_MESSAGE_BYTES: usize = MAX_BATCH_BYTES + (1 << 20);
const MAX_PRODUCER_NAME_BYTES: usize = 1024;

/// Takes producers' streams until dropped.
pub async fn serve_flight(listener: TcpListener, cluster: Arc<dyn Cluster>) -> io::Result<()> {
    let incoming = TcpIncoming::from(listener).with_nodelay(Some(true)).with_keepalive(Some(Duration::from_secs(60)));
    let service = FlightServiceServer::new(Ingest { cluster }).max_decoding_message_size(MAX_MESSAGE_BYTES);
    Server::builder()
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(STREAM_WINDOW_BYTES * MAX_STREAMS)
        .max_concurrent_streams(MAX_STREAMS)
        .max_frame_size(MAX_FRAME_BYTES)
        .serve_with_incoming(service, incoming)
        .await
        .map_err(io::Error::other)
}

/// Hands each batch to the cluster and queues its acknowledgement, until the producer has no more.
async fn receive(
    cluster: Arc<dyn Cluster>,
    mut messages: Streaming<FlightData>,
    unacknowledged: mpsc::Sender<(u64, Acknowledgement)>,
) -> Result<()> {
    let first = next(&mut messages).await?.unwrap_or_default();
    let (table, name) = match first.flight_descriptor.as_ref().map(|descriptor| &descriptor.path[..]) {
        Some([table, name]) if (1..=MAX_PRODUCER_NAME_BYTES).contains(&name.len()) => (table.clone(), name.clone()),
        _ => return Err(invalid("the descriptor must be the path [table, producer], with a name of 1 to 1024 bytes")),
    };
    let target = Target::find(cluster.snapshot().await?.catalog(), &table)?;
    let mut decoder = Decoder::new(target.clone());
    // The first message has the schema. A stream whose schema is wrong should not fence one that works.
    let mut batch = decoder.decode(first)?;
    let mut producer = cluster.produce(target.table, &name).await?;
    loop {
        if let Some((offset, put)) = batch {
            let acknowledgement = producer.send(offset, put).await?;
            if unacknowledged.send((offset, acknowledgement)).await.is_err() {
                return Ok(());
            }
        }
        let Some(message) = next(&mut messages).await? else { break };
        batch = decoder.decode(message)?;
    }
    Ok(())
}

async fn next(messages: &mut Streaming<FlightData>) -> Result<Option<FlightData>> {
    messages.message().await.map_err(|status| match status.code() {
        Code::OutOfRange => too_large(),
        _ => invalid(format!("unreadable message: {}", status.message())),
    })
}

/// The answers to a stream. Dropping them ends it.
fn acknowledge(cluster: Arc<dyn Cluster>, messages: Streaming<FlightData>) -> Answers<PutResult> {
    let (sender, queue) = mpsc::channel(MAX_UNACKNOWLEDGED);
    let receiving = AbortOnDropHandle::new(tokio::spawn(receive(cluster, messages, sender)));
    let answers = stream::try_unfold((queue, receiving), |(mut queue, receiving)| async move {
        let Some((offset, acknowledgement)) = queue.recv().await else {
            return joined(receiving.await).map(|()| None);
        };
        let epoch = acknowledgement.await?;
        let app_metadata = format!(r#"{{"offset": {offset}, "epoch": {epoch}}}"#).into();
        Ok(Some((PutResult { app_metadata }, (queue, receiving))))
    });
    answers.map(|answer| answer.map_err(status_of)).boxed()
}

/// The status that tells a producer its next move: connect again, give way, or mend the batch.
fn status_of(error: Error) -> Status {
    let code = match error.state {
        SqlState::UNAVAILABLE | SqlState::OUTCOME_UNKNOWN => Code::Unavailable,
        SqlState::FENCED => Code::Aborted,
        SqlState::INTERNAL | SqlState::CORRUPT => Code::Internal,
        _ => Code::InvalidArgument,
    };
    Status::new(code, error.message)
}

fn invalid(reason: impl std::fmt::Display) -> Error {
    SqlState::INVALID_ARGUMENT.error(reason)
}

fn too_large() -> Error {
    invalid("the batch is larger than 64 MiB; send it as several")
}

struct Ingest {
    cluster: Arc<dyn Cluster>,
}

type Answers<T> = BoxStream<'static, Result<T, Status>>;
type Reply<T> = Result<Response<T>, Status>;

fn only_do_put<T>() -> Reply<T> {
    Err(Status::unimplemented("Seamline takes DoPut only; read with SQL"))
}

#[tonic::async_trait]
impl FlightService for Ingest {
    type DoPutStream = Answers<PutResult>;
    type HandshakeStream = Answers<HandshakeResponse>;
    type ListFlightsStream = Answers<FlightInfo>;
    type DoGetStream = Answers<FlightData>;
    type DoExchangeStream = Answers<FlightData>;
    type DoActionStream = Answers<arrow_flight::Result>;
    type ListActionsStream = Answers<ActionType>;

    async fn do_put(&self, request: Request<Streaming<FlightData>>) -> Reply<Self::DoPutStream> {
        Ok(Response::new(acknowledge(self.cluster.clone(), request.into_inner())))
    }

    async fn handshake(&self, _: Request<Streaming<HandshakeRequest>>) -> Reply<Self::HandshakeStream> {
        only_do_put()
    }

    async fn list_flights(&self, _: Request<Criteria>) -> Reply<Self::ListFlightsStream> {
        only_do_put()
    }

    async fn get_flight_info(&self, _: Request<FlightDescriptor>) -> Reply<FlightInfo> {
        only_do_put()
    }

    async fn poll_flight_info(&self, _: Request<FlightDescriptor>) -> Reply<PollInfo> {
        only_do_put()
    }

    async fn get_schema(&self, _: Request<FlightDescriptor>) -> Reply<SchemaResult> {
        only_do_put()
    }

    async fn do_get(&self, _: Request<Ticket>) -> Reply<Self::DoGetStream> {
        only_do_put()
    }

    async fn do_exchange(&self, _: Request<Streaming<FlightData>>) -> Reply<Self::DoExchangeStream> {
        only_do_put()
    }

    async fn do_action(&self, _: Request<Action>) -> Reply<Self::DoActionStream> {
        only_do_put()
    }

    async fn list_actions(&self, _: Request<Empty>) -> Reply<Self::ListActionsStream> {
        only_do_put()
    }
}
