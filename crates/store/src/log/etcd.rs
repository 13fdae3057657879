//! A register in one key of etcd. The value opens with its number, big-endian, so that etcd can compare it.
//!
//! That takes three calls of etcd's v3 API. Their messages are declared here, with only the fields in use, because the
//! `etcd-client` crate can't be built on a machine without `protoc`.

use std::convert::Infallible;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use hyper_rustls::HttpsConnectorBuilder;
use hyper_util::client::legacy::connect::HttpConnector;
use parking_lot::Mutex;
use prost::Message;
use rustls::ClientConfig;
use seamline_core::{Result, SqlState};
use tokio::sync::watch;
use tokio::time::Instant;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::transport::{Channel, Endpoint};

use super::revisions::{Revisions, Sample};
use super::{Register, unavailable};

/// Longer than an election among etcd's members.
const TIMEOUT: Duration = Duration::from_secs(2);
/// How much the leader writes between two compactions. That is a few minutes' worth, and fits any quota.
const COMPACT_EVERY_BYTES: usize = 128 << 10;

pub(super) struct Etcd {
    key: Vec<u8>,
    members: Vec<Member>,
    /// The member that answered last.
    preferred: AtomicUsize,
    /// What this process has written since it last tried to compact.
    written_bytes: watch::Sender<usize>,
}

/// One of etcd's servers.
struct Member {
    endpoint: Endpoint,
    tls: Option<ClientConfig>,
    /// Made when it is first needed, and forgotten when a call on it goes unanswered: it may have died silently.
    channel: Mutex<Option<Channel>>,
}

impl Member {
    fn channel(&self) -> Channel {
        let connect = || {
            let Some(tls) = &self.tls else { return self.endpoint.connect_lazy() };
            let mut tcp = HttpConnector::new();
            tcp.enforce_http(false);
            tcp.set_nodelay(true);
            let https = HttpsConnectorBuilder::new().with_tls_config(tls.clone()).https_only().enable_http2();
            self.endpoint.connect_with_connector_lazy(https.wrap_connector(tcp))
        };
        self.channel.lock().get_or_insert_with(connect).clone()
    }
}

impl Etcd {
    /// `location` is `host:port,.../prefix`.
    pub(super) fn new(location: &str, tls: Option<&ClientConfig>) -> Result<Self> {
        let (hosts, prefix) = location.split_once('/').unwrap_or((location, ""));
        let scheme = if tls.is_some() { "https" } else { "http" };
        let member = |host| {
            let endpoint = Endpoint::from_shared(format!("{scheme}://{host}")).map_err(|_| {
                SqlState::INVALID_ARGUMENT.error(format!("\"{host}\" is not an etcd member's host:port"))
            })?;
            // Pings end a connection whose other end has vanished, which TCP would take minutes to do.
            let endpoint = endpoint.http2_keep_alive_interval(5 * TIMEOUT).keep_alive_timeout(TIMEOUT);
            Ok(Member { endpoint: endpoint.connect_timeout(TIMEOUT), tls: tls.cloned(), channel: Mutex::default() })
        };
        Ok(Self {
            key: format!("/{}/commit", prefix.trim_matches('/')).into_bytes(),
            members: hosts.split(',').map(member).collect::<Result<_>>()?,
            preferred: AtomicUsize::new(0),
            written_bytes: watch::Sender::new(0),
        })
    }

    /// Has etcd forget the revisions that nobody needs, by what `revisions` has seen.
    async fn compact(&self, revisions: &mut Revisions) -> Result<()> {
        let RangeResponse { header, kvs } = self.range().await?;
        let (revision, own_writes) = (header.unwrap_or_default().revision, kvs.first().map_or(0, |it| it.version));
        match revisions.advance(Sample { at: Instant::now(), revision, own_writes }) {
            Some(revision) => self.call("/etcdserverpb.KV/Compact", CompactionRequest { revision }).await,
            None => Ok(()),
        }
    }

    /// Reads the key. It fails only after as many calls as there are members, so a quorum is enough.
    async fn range(&self) -> Result<RangeResponse> {
        let ask = || self.call("/etcdserverpb.KV/Range", RangeRequest { key: self.key.clone() });
        for _ in 1..self.members.len() {
            if let Ok(answer) = ask().await {
                return Ok(answer);
            }
        }
        ask().await
    }

    /// Asks one member. If that fails, the next call asks another.
    async fn call<Q: Message + 'static, A: Message + Default + 'static>(
        &self,
        path: &'static str,
        ask: Q,
    ) -> Result<A> {
        let member = self.preferred.load(Ordering::Relaxed);
        let mut client = tonic::client::Grpc::new(self.members[member].channel());
        let call = async {
            client.ready().await.map_err(unavailable)?;
            let (path, codec) = (PathAndQuery::from_static(path), tonic_prost::ProstCodec::default());
            let answer = client.unary(tonic::Request::new(ask), path, codec).await;
            answer.map(tonic::Response::into_inner).map_err(|status| unavailable(format!("etcd: {}", status.message())))
        };
        let answer = tokio::time::timeout(TIMEOUT, call).await.unwrap_or_else(|_| {
            self.members[member].channel.lock().take();
            Err(unavailable("etcd is silent"))
        });
        if answer.is_err() {
            self.preferred.store((member + 1) % self.members.len(), Ordering::Relaxed);
        }
        answer
    }
}

#[async_trait]
impl Register for Etcd {
    async fn read(&self) -> Result<Option<Vec<u8>>> {
        Ok(self.range().await?.kvs.pop().map(|found| found.value.get(size_of::<u64>()..).unwrap_or_default().to_vec()))
    }

    async fn swap(&self, last: u64, number: u64, value: Vec<u8>) -> Result<bool> {
        let value_is = |result, number: u64| Compare {
            result,
            target: Compare::VALUE,
            key: self.key.clone(),
            version: None,
            value: Some(number.to_be_bytes().into()),
        };
        let compare = match last {
            0 => vec![Compare { key: self.key.clone(), version: Some(0), ..Compare::default() }],
            _ => vec![value_is(Compare::GREATER, last), value_is(Compare::LESS, last + 1)],
        };
        let value = [&number.to_be_bytes()[..], &value].concat();
        self.written_bytes.send_modify(|bytes| *bytes += value.len());
        let request = TxnRequest {
            compare,
            success: vec![RequestOp { request_put: Some(PutRequest { key: self.key.clone(), value }) }],
        };
        let response: TxnResponse = self.call("/etcdserverpb.KV/Txn", request).await?;
        Ok(response.succeeded)
    }

    async fn keep_compact(&self) -> Infallible {
        let mut revisions = Revisions::default();
        loop {
            match self.compact(&mut revisions).await {
                // etcd itself, or another of its clients, may have been first.
                Err(error) if !error.message.contains("has been compacted") => {
                    tracing::warn!("etcd will be compacted later: {error}");
                }
                _ => {}
            }
            let _ = self.written_bytes.subscribe().wait_for(|bytes| *bytes >= COMPACT_EVERY_BYTES).await;
            self.written_bytes.send_replace(0);
        }
    }
}

/// Linearizable, as it doesn't ask to be merely serializable.
#[derive(Message)]
struct RangeRequest {
    #[prost(bytes, tag = 1)]
    key: Vec<u8>,
}

#[derive(Message)]
struct RangeResponse {
    #[prost(message, optional, tag = 1)]
    header: Option<ResponseHeader>,
    #[prost(message, repeated, tag = 2)]
    kvs: Vec<KeyValue>,
}

#[derive(Message)]
struct ResponseHeader {
    #[prost(uint64, tag = 3)]
    revision: u64,
}

#[derive(Message)]
struct CompactionRequest {
    #[prost(uint64, tag = 1)]
    revision: u64,
}

#[derive(Message)]
struct KeyValue {
    /// How often the key has been written.
    #[prost(uint64, tag = 4)]
    version: u64,
    #[prost(bytes, tag = 5)]
    value: Vec<u8>,
}

#[derive(Message)]
struct TxnRequest {
    #[prost(message, repeated, tag = 1)]
    compare: Vec<Compare>,
    #[prost(message, repeated, tag = 2)]
    success: Vec<RequestOp>,
}

/// By default, "the version is equal". A missing key's version is 0, and any comparison of its value fails.
#[derive(Message)]
struct Compare {
    #[prost(int32, tag = 1)]
    result: i32,
    #[prost(int32, tag = 2)]
    target: i32,
    #[prost(bytes, tag = 3)]
    key: Vec<u8>,
    #[prost(uint64, optional, tag = 4)]
    version: Option<u64>,
    #[prost(bytes, optional, tag = 7)]
    value: Option<Vec<u8>>,
}

impl Compare {
    const GREATER: i32 = 1;
    const LESS: i32 = 2;
    const VALUE: i32 = 3;
}

#[derive(Message)]
struct RequestOp {
    #[prost(message, optional, tag = 2)]
    request_put: Option<PutRequest>,
}

#[derive(Message)]
struct PutRequest {
    #[prost(bytes, tag = 1)]
    key: Vec<u8>,
    #[prost(bytes, tag = 2)]
    value: Vec<u8>,
}

#[derive(Message)]
struct TxnResponse {
    #[prost(bool, tag = 2)]
    succeeded: bool,
}
