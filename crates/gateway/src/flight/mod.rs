//! Streams in, over Arrow Flight's `DoPut`.
//!
//! A stream has two halves with a queue between them. One decodes batches and hands them to the cluster, one at a
//! time; while the cluster makes it wait, it reads nothing, and HTTP/2's flow control stops the producer. The other
//! answers each batch once it is committed. An error goes through the same queue, so the producer first hears of
//! every batch before it that did commit.

mod arrivals;
mod decode;
mod digest;
mod mapping;
mod messages;
mod read_throttle;

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arrow_flight::flight_service_server::{FlightService, FlightServiceServer};
use arrow_flight::{
    Action, ActionType, Criteria, Empty, FlightData, FlightDescriptor, FlightInfo, HandshakeRequest, HandshakeResponse,
    PollInfo, PutResult, SchemaResult, Ticket,
};
use axum::body::Body;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use hyper::body::Incoming;
use hyper::server::conn::http2;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use seamline_core::access::Privileges;
use seamline_core::binding::Binding;
use seamline_core::catalog::name;
use seamline_core::cluster::{Acknowledgement, Cluster, MAX_UNACKNOWLEDGED, StreamBatch};
use seamline_core::login::Login;
use seamline_core::rights::Need;
use seamline_core::write::Put;
use seamline_core::{Error, Result, SqlState};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use tonic::{Code, Request, Response, Status, Streaming};

use self::arrivals::Arrivals;
use self::decode::{Batch, Decoder};
use self::messages::{Messages, StreamBudget};
use self::read_throttle::ReadThrottle;
use crate::counters::COUNTERS;
use crate::gateway::Gateway;
use crate::guard::{joined, on_own_account};
use crate::lobby::{Lobby, Visit};
use crate::port::{LOGIN_TIMEOUT, Port, Socket, Tls};

/// The most batches that are handed to the cluster together, and the decoded bytes after which no more are added.
const MAX_GROUP: (usize, usize) = (256, 1 << 20);
/// gRPC clients put all their streams on one connection, where those that are held back must not starve the rest.
const MAX_STREAMS: u32 = 256;
/// The most that a batch's columns may take, as sent and once unpacked.
const MAX_BATCH_BYTES: usize = 64 << 20;
const MAX_PRODUCER_NAME_BYTES: usize = 1024;
/// The action by which a producer that starts anew learns where to go on.
const NEXT_OFFSET: &str = "next_offset";
/// How long an idle stream may outlast its user's right to write.
const RECHECK_EVERY: Duration = Duration::from_secs(4);
/// How long a worker that is left out tries each step of opening a stream, which it would pass on to a member.
const TIMEOUT_IF_LEFT_OUT: Duration = Duration::from_millis(500);
/// Ends the connection of a producer that has vanished, within twice this.
const PING_EVERY: Duration = Duration::from_secs(300);

/// Takes producers' streams until dropped.
pub async fn serve_flight(port: Port, gateway: Arc<Gateway>) -> Infallible {
    let (budget, lobby) = (StreamBudget::within(gateway.memory_bytes), Lobby::within(gateway.memory_bytes));
    let arrivals = Arrivals::new();
    let _ticking = AbortOnDropHandle::new(tokio::spawn(arrivals.clone().tick()));
    port.serve("h2", lobby, move |socket, tls, visit| {
        on_own_account(serve(socket, tls, visit, gateway.clone(), budget.clone(), arrivals.clone()))
    })
    .await
}

/// Every call passes the gate before any of its messages is read.
async fn serve(
    socket: Box<dyn Socket>,
    tls: Tls,
    visit: Visit,
    gateway: Arc<Gateway>,
    budget: StreamBudget,
    arrivals: Arrivals,
) {
    let Ok(socket) = tls.secure(socket).await else { return };
    let ingest = FlightServiceServer::new(Ingest { cluster: gateway.cluster.clone() });
    let ingest = TowerToHyperService::new(ingest);
    let read_throttle = ReadThrottle::new(visit.clone());
    let service = service_fn(|mut call: hyper::Request<Incoming>| {
        let (gateway, budget, ingest, turn) = (gateway.clone(), budget.clone(), ingest.clone(), read_throttle.enter());
        call.extensions_mut().insert(arrivals.earliest());
        async move {
            match unless_left_out(&*gateway.cluster, gateway.gate.admit(call.headers())).await {
                Ok(login) => call.extensions_mut().insert(login),
                Err(error) => return Ok(status_of(error).into_http()),
            };
            turn.pass();
            let mut call = call.map(Body::new);
            if call.uri().path().ends_with("/DoPut") {
                let messages = Messages::new(budget, std::mem::take(call.body_mut()));
                call.extensions_mut().insert(Arc::new(Mutex::new(Some(messages))));
            }
            ingest.call(call).await
        }
    });
    let connection = http2::Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .keep_alive_interval(PING_EVERY)
        .keep_alive_timeout(PING_EVERY)
        .initial_stream_window_size(budget.window_bytes)
        .initial_connection_window_size(budget.window_bytes * MAX_STREAMS)
        .max_concurrent_streams(MAX_STREAMS)
        .serve_connection(TokioIo::new(read_throttle.guard(socket)), service);
    tokio::select! {
        _ = connection => {}
        Err(_) = timeout(LOGIN_TIMEOUT, visit.ended()) => {}
    }
}

/// Gives a `step` up soon if this worker is left out, as the producer is better off at another.
async fn unless_left_out<T>(cluster: &dyn Cluster, step: impl Future<Output = Result<T>>) -> Result<T> {
    let mut step = std::pin::pin!(step);
    loop {
        match timeout(TIMEOUT_IF_LEFT_OUT, &mut step).await {
            Ok(outcome) => return outcome,
            Err(_) => cluster.check_included()?,
        }
    }
}

/// A decoder for the table in the `path` `[table, producer]`, if `login` may write to it; the producer's name; and the
/// premise that it may insert rows.
async fn resolve(cluster: &dyn Cluster, login: &Login, path: &[String]) -> Result<(Decoder, String, Binding)> {
    let (table, producer) = match path {
        [table, producer] | [table, producer, _] if (1..=MAX_PRODUCER_NAME_BYTES).contains(&producer.len()) => {
            (table, producer)
        }
        _ => {
            return Err(invalid(
                "the descriptor must be the path [table, producer] or [table, producer, token], with a name of 1 to 1024 bytes",
            ));
        }
    };
    let catalog = unless_left_out(cluster, cluster.snapshot()).await?.catalog().clone();
    login.principal(&catalog)?;
    // The path has `table` or `schema.table`. A table of `public` may have a dot in its own name.
    let (schema, own) = Some(name::split(table)).filter(|it| catalog.has_schema(it.0)).unwrap_or((name::PUBLIC, table));
    if name::is_temporary(schema) {
        return Err(invalid("a stream can't write to a temporary table"));
    }
    let decoder = Decoder::new(&catalog, &name::qualify(schema, own))?;
    let (actor, id) = (login.clone().into(), decoder.target.table);
    let mut to_insert = Binding::to_client(&actor, [Need::on(id, Privileges::INSERT)]);
    to_insert.check_rights(&catalog)?;
    to_insert.merge(Binding::to_insert(&actor, &catalog, id)?);
    Ok((decoder, producer.clone(), to_insert))
}

/// Answers the action [`NEXT_OFFSET`].
async fn next_offset(cluster: &dyn Cluster, login: &Login, arrived: Instant, body: &[u8]) -> Result<String> {
    #[derive(serde::Deserialize)]
    struct Question {
        table: String,
        producer: String,
    }
    let Question { table, producer } = serde_json::from_slice(body)
        .map_err(|_| invalid(format!(r#"the body of {NEXT_OFFSET} must be {{"table": ..., "producer": ...}}"#)))?;
    let (decoder, producer, _) = resolve(cluster, login, &[table, producer]).await?;
    let (offset, token) = cluster.next_offset(decoder.target.table, &producer, arrived.elapsed()).await?;
    Ok(format!(r#"{{"offset": {offset}, "token": "{token}"}}"#))
}

/// Hands each batch to the cluster and queues its acknowledgement, until the producer has no more.
async fn receive(
    cluster: &dyn Cluster,
    login: &Login,
    arrived: Instant,
    mut messages: Messages,
    required: &OnceLock<Binding>,
    unacknowledged: mpsc::Sender<(u64, Acknowledgement)>,
) -> Result<()> {
    let first = messages.next().await?.unwrap_or_default();
    let path = first.flight_descriptor.as_ref().map_or(&[][..], |it| &it.path);
    let (mut decoder, name, to_insert) = resolve(cluster, login, path).await?;
    let token = path.get(2).map(|token| token.parse()).transpose();
    let token =
        token.map_err(|_| invalid(format!("only a token from {NEXT_OFFSET} may follow the path [table, producer]")))?;
    let mut to_delete = Binding::to_client(&login.clone().into(), [Need::on(decoder.target.table, Privileges::DELETE)]);
    to_delete.merge(to_insert.clone());
    required.get_or_init(|| to_insert.clone());
    let rights_for = |put: &Put| if put.deletes.contains(&true) { &to_delete } else { &to_insert };
    // The first message has the schema. A stream whose schema is wrong should not fence one that works.
    let mut batches = VecDeque::from_iter(decoder.decode(cluster, first, &mut messages).await?);
    let opening = match token {
        Some(token) => cluster.produce_with_token(decoder.target.table, &name, arrived.elapsed(), token),
        None => cluster.produce(decoder.target.table, &name, arrived.elapsed()),
    };
    let mut producer = unless_left_out(cluster, opening).await?;
    loop {
        let gathered = gather(cluster, &mut messages, &mut decoder, &mut batches).await;
        while let Some(first) = batches.front().map(|batch| batch.offset) {
            let group = batches.iter().zip(first..).take_while(|(batch, offset)| batch.offset == *offset);
            let mut group = Vec::from_iter(group.map(|(Batch { put, digests, .. }, offset)| {
                (offset, StreamBatch { put: put.clone(), digest: digests.0, digest_as_sent: digests.1 })
            }));
            group.iter_mut().for_each(|(_, batch)| batch.put.binding.merge(rights_for(&batch.put).clone()));
            let mut admitted = producer.send_all(group);
            while let Some(acknowledgement) = admitted.next().await {
                if acknowledgement.as_ref().is_err_and(|error| error.state == SqlState::POSTPONED) {
                    remap(cluster, rights_for(&batches[0].put), &mut decoder, &mut batches).await?;
                    break;
                }
                let Batch { offset, put, .. } = batches.pop_front().expect("one for each answer");
                COUNTERS.streamed_rows.inc_by(put.rows.num_rows() as u64);
                if unacknowledged.send((offset, acknowledgement?)).await.is_err() {
                    return Ok(());
                }
            }
        }
        gathered?;
        let Some(message) = messages.next().await? else { break };
        batches.extend(decoder.decode(cluster, message, &mut messages).await?);
    }
    // Even a stream without batches has fenced the older ones for good when it ends well.
    producer.takeover().await?.await.map(drop)
}

/// Makes the writes of `batches` anew, as the binding of the first no longer holds.
async fn remap(
    cluster: &dyn Cluster,
    rights: &Binding,
    decoder: &mut Decoder,
    batches: &mut VecDeque<Batch>,
) -> Result<()> {
    let (epoch, catalog) = cluster.snapshot().await.map(|it| (it.epoch(), it.catalog().clone()))?;
    rights.check_rights(&catalog)?;
    if !decoder.rebind(&catalog)? {
        // The change is yet to be committed.
        let _ = timeout(RECHECK_EVERY, cluster.commit_after(epoch)).await;
    }
    batches.iter_mut().try_for_each(|batch| decoder.remap(batch))
}

/// Adds to `batches` the small ones that have already arrived, without waiting for any.
async fn gather(
    cluster: &dyn Cluster,
    messages: &mut Messages,
    decoder: &mut Decoder,
    batches: &mut VecDeque<Batch>,
) -> Result<()> {
    let size = |batch: &Batch| batch.put.rows.get_array_memory_size();
    let mut bytes: usize = batches.iter().map(size).sum();
    while bytes < MAX_GROUP.1 && batches.len() < MAX_GROUP.0 {
        let Some(message) = messages.next_if_ready().await? else { break };
        batches.extend(decoder.decode(cluster, message, messages).await?.inspect(|batch| bytes += size(batch)));
    }
    Ok(())
}

/// Waits until `login` is gone, or lacks the rights that its stream has turned out to have `required`.
async fn revoked(cluster: &dyn Cluster, login: &Login, required: &OnceLock<Binding>) -> Result<()> {
    loop {
        sleep(RECHECK_EVERY).await;
        if let Ok(snapshot) = cluster.snapshot().await {
            login.principal(snapshot.catalog())?;
            required.get().map_or(Ok(()), |rights| rights.check_rights(snapshot.catalog()))?;
        }
    }
}

/// The answers to a stream. Dropping them ends it.
fn acknowledge(cluster: Arc<dyn Cluster>, login: Login, arrived: Instant, messages: Messages) -> Answers<PutResult> {
    let (sender, queue) = mpsc::channel(MAX_UNACKNOWLEDGED);
    let receiving = on_own_account(async move {
        let required = OnceLock::new();
        tokio::select! {
            ended = receive(&*cluster, &login, arrived, messages, &required, sender) => ended,
            ended = revoked(&*cluster, &login, &required) => ended,
        }
    });
    let receiving = AbortOnDropHandle::new(tokio::spawn(receiving.map(Result::flatten)));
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
        // Its batches are valid, and fit once others have gone.
        SqlState::OUT_OF_MEMORY => Code::Unavailable,
        SqlState::FENCED => Code::Aborted,
        SqlState::UNAUTHENTICATED => Code::Unauthenticated,
        SqlState::FORBIDDEN => Code::PermissionDenied,
        SqlState::INTERNAL | SqlState::CORRUPT | SqlState::MISSING | SqlState::UNREADABLE => Code::Internal,
        _ => Code::InvalidArgument,
    };
    Status::new(code, error.message)
}

fn invalid(reason: impl std::fmt::Display) -> Error {
    SqlState::INVALID_ARGUMENT.error(reason)
}

fn too_large() -> Error {
    invalid("the batch is larger than 64 MiB, as sent or once unpacked; send it as several")
}

struct Ingest {
    cluster: Arc<dyn Cluster>,
}

type Answers<T> = BoxStream<'static, Result<T, Status>>;
type Reply<T> = Result<Response<T>, Status>;

fn unimplemented<T>() -> Reply<T> {
    Err(Status::unimplemented(format!("Seamline takes only DoPut and the action {NEXT_OFFSET}; read with SQL")))
}

/// Who has made a call, and when it may have arrived.
fn caller<T>(request: &Request<T>) -> (Login, Instant) {
    let login = request.extensions().get::<Login>().expect("it has passed the gate").clone();
    (login, *request.extensions().get().expect("its arrival was noted"))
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
        let (login, arrived) = caller(&request);
        let messages = request.extensions().get::<Arc<Mutex<Option<Messages>>>>().and_then(|it| it.lock().take());
        Ok(Response::new(acknowledge(self.cluster.clone(), login, arrived, messages.expect("its body was set aside"))))
    }

    /// Hands the credentials back as a bearer token, for clients that expect one.
    async fn handshake(&self, request: Request<Streaming<HandshakeRequest>>) -> Reply<Self::HandshakeStream> {
        let credentials = request.metadata().get("authorization").and_then(|value| value.to_str().ok());
        let token = credentials.and_then(|value| format!("Bearer {}", value.split_once(' ')?.1).parse().ok());
        let mut response = Response::new(stream::empty().boxed());
        if let Some(token) = token {
            response.metadata_mut().insert("authorization", token);
        }
        Ok(response)
    }

    async fn list_flights(&self, _: Request<Criteria>) -> Reply<Self::ListFlightsStream> {
        unimplemented()
    }

    async fn get_flight_info(&self, _: Request<FlightDescriptor>) -> Reply<FlightInfo> {
        unimplemented()
    }

    async fn poll_flight_info(&self, _: Request<FlightDescriptor>) -> Reply<PollInfo> {
        unimplemented()
    }

    async fn get_schema(&self, _: Request<FlightDescriptor>) -> Reply<SchemaResult> {
        unimplemented()
    }

    async fn do_get(&self, _: Request<Ticket>) -> Reply<Self::DoGetStream> {
        unimplemented()
    }

    async fn do_exchange(&self, _: Request<Streaming<FlightData>>) -> Reply<Self::DoExchangeStream> {
        unimplemented()
    }

    async fn do_action(&self, request: Request<Action>) -> Reply<Self::DoActionStream> {
        let ((login, arrived), action) = (caller(&request), request.get_ref());
        if action.r#type != NEXT_OFFSET {
            return unimplemented();
        }
        let answer = next_offset(&*self.cluster, &login, arrived, &action.body).await.map_err(status_of)?;
        Ok(Response::new(stream::iter([Ok(arrow_flight::Result::new(answer))]).boxed()))
    }

    async fn list_actions(&self, _: Request<Empty>) -> Reply<Self::ListActionsStream> {
        let description = r#"Fences the streams of {"table": ..., "producer": ...}, and gives its next offset"#.into();
        Ok(Response::new(stream::iter([Ok(ActionType { r#type: NEXT_OFFSET.into(), description })]).boxed()))
    }
}
