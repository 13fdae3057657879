//! A register in one key of etcd. The value opens with its number, big-endian, so that etcd can compare it.
//!
//! A value that etcd finds too large for one request is stored in *parts*, under keys that sort just after its own. That key
//! is then swapped to the parts' name. One range reads it with them, and each swap deletes the parts of lower numbers.
//!
//! That takes three calls of etcd's v3 API. Their messages are declared here, with only the fields in use, because the
//! `etcd-client` crate can't be built on a machine without `protoc`.

use std::convert::Infallible;
use std::hash::{DefaultHasher, Hash, Hasher};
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

const RANGE: &str = "/etcdserverpb.KV/Range";
/// What a value has after its number, if the name of its parts follows.
const IN_PARTS: &[u8] = b"PARTS";
/// No part is made smaller than this, as keys and comparisons then take most of a request.
const MIN_PART_BYTES: usize = 256;

pub(super) struct Etcd {
    key: Vec<u8>,
    members: Vec<Member>,
    /// The member that answered last.
    preferred: AtomicUsize,
    /// The most of a value that one request carries. It is halved whenever etcd refuses as much.
    part_bytes: AtomicUsize,
    /// What this process has written since it last tried to compact.
    written_bytes: watch::Sender<usize>,
    /// Why the last compaction failed, just after etcd had answered a read.
    compaction_refusal: Mutex<Option<String>>,
}

/// One of etcd's servers.
struct Member {
    endpoint: Endpoint,
    tls: Option<ClientConfig>,
    /// Made when it is first needed, and forgotten when a call on it goes unanswered: it may have died silently.
    channel: Mutex<Option<Channel>>,
}

impl Member {
    async fn call<Q: Message + 'static, A: Message + Default + 'static>(
        &self,
        path: &'static str,
        ask: Q,
    ) -> Result<A> {
        let mut client = tonic::client::Grpc::new(self.channel()).max_decoding_message_size(usize::MAX);
        let call = async {
            client.ready().await.map_err(unavailable)?;
            let (path, codec) = (PathAndQuery::from_static(path), tonic_prost::ProstCodec::default());
            let answer = client.unary(tonic::Request::new(ask), path, codec).await;
            answer.map(tonic::Response::into_inner).map_err(|status| unavailable(format!("etcd: {}", status.message())))
        };
        tokio::time::timeout(TIMEOUT, call).await.unwrap_or_else(|_| {
            self.channel.lock().take();
            Err(unavailable("etcd is silent"))
        })
    }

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
            part_bytes: AtomicUsize::new(usize::MAX),
            written_bytes: watch::Sender::new(0),
            compaction_refusal: Mutex::default(),
        })
    }

    /// Has etcd forget the revisions that nobody needs, by what `revisions` has seen.
    async fn compact(&self, revisions: &mut Revisions) -> Result<()> {
        let RangeResponse { header, kvs } = self.range().await?;
        let (revision, own_writes) = (header.unwrap_or_default().revision, kvs.first().map_or(0, |it| it.version));
        let Some(revision) = revisions.advance(Sample { at: Instant::now(), revision, own_writes }) else {
            return Ok(());
        };
        let compacted: Result<()> = self.call("/etcdserverpb.KV/Compact", CompactionRequest { revision }).await;
        // etcd itself, or another of its clients, may have been first.
        let refusal = compacted.err().filter(|error| !error.message.contains("has been compacted"));
        *self.compaction_refusal.lock() = refusal.as_ref().map(|error| error.message.clone());
        refusal.map_or(Ok(()), Err)
    }

    /// Reads the key and all parts. It fails only after as many calls as there are members, so a quorum is enough.
    async fn range(&self) -> Result<RangeResponse> {
        let ask =
            || self.call(RANGE, RangeRequest { key: self.key.clone(), range_end: [&self.key[..], &[1]].concat() });
        for _ in 1..self.members.len() {
            if let Ok(answer) = ask().await {
                return Ok(answer);
            }
        }
        ask().await
    }

    /// The key of a part, or what those keys begin with, by the pieces of its name.
    fn part_key(&self, name: &[&[u8]]) -> Vec<u8> {
        [&self.key[..], &[0], &name.concat()].concat()
    }

    /// [Swaps](Register::swap) by requests that each carry `part_bytes` of the `value` at most.
    async fn swap_in_parts(&self, last: u64, number: u64, value: &[u8], part_bytes: usize) -> Result<bool> {
        let number = number.to_be_bytes();
        let head = if value.len() <= part_bytes {
            [&number, value].concat()
        } else {
            // Rivals for the number have other names, and so has the same value if it is cut otherwise.
            let mut hasher = DefaultHasher::new();
            (value, part_bytes).hash(&mut hasher);
            let name = [number, hasher.finish().to_be_bytes()].concat();
            for (index, part) in (0_u32..).zip(value.chunks(part_bytes)) {
                let put = RequestOp::put(self.part_key(&[&name, &index.to_be_bytes()]), part.into());
                // The key's version counts this cluster's writes, which a compaction needn't spare.
                let touch = PutRequest { key: self.key.clone(), value: Vec::new(), ignore_value: true };
                let touch = (last > 0).then(|| RequestOp { request_put: Some(touch), ..RequestOp::default() });
                if !self.if_last_is(last, [put].into_iter().chain(touch).collect()).await? {
                    return Ok(false);
                }
            }
            [&number, IN_PARTS, &name].concat()
        };
        let older = RangeRequest { key: self.part_key(&[]), range_end: self.part_key(&[&number]) };
        let delete = RequestOp { request_delete_range: Some(older), ..RequestOp::default() };
        self.if_last_is(last, vec![RequestOp::put(self.key.clone(), head), delete]).await
    }

    /// Carries out all of `success` if the latest value has the number `last`, and says whether it has.
    async fn if_last_is(&self, last: u64, success: Vec<RequestOp>) -> Result<bool> {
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
        let response: TxnResponse = self.call("/etcdserverpb.KV/Txn", TxnRequest { compare, success }).await?;
        Ok(response.succeeded)
    }

    /// Asks one member. If that fails, the next call asks another.
    async fn call<Q: Message + 'static, A: Message + Default + 'static>(
        &self,
        path: &'static str,
        ask: Q,
    ) -> Result<A> {
        let member = self.preferred.load(Ordering::Relaxed);
        let answer = self.members[member].call(path, ask).await;
        if answer.is_err() {
            self.preferred.store((member + 1) % self.members.len(), Ordering::Relaxed);
        }
        answer
    }
}

#[async_trait]
impl Register for Etcd {
    async fn read(&self) -> Result<Option<Vec<u8>>> {
        let found = self.range().await?.kvs;
        let Some(head) = found.first().filter(|first| first.key == self.key) else { return Ok(None) };
        let value = head.value.get(size_of::<u64>()..).unwrap_or_default();
        let Some(name) = value.strip_prefix(IN_PARTS).map(|name| self.part_key(&[name])) else {
            return Ok(Some(value.into()));
        };
        let parts = found.iter().filter(|part| part.key.starts_with(&name));
        Ok(Some(Vec::from_iter(parts.map(|part| &part.value[..])).concat()))
    }

    async fn swap(&self, last: u64, number: u64, value: Vec<u8>) -> Result<bool> {
        self.written_bytes.send_modify(|bytes| *bytes += value.len());
        loop {
            let part_bytes = self.part_bytes.load(Ordering::Relaxed).min(value.len());
            match self.swap_in_parts(last, number, &value, part_bytes).await {
                Err(error) if is_too_large(&error.message) && part_bytes >= 2 * MIN_PART_BYTES => {
                    self.part_bytes.fetch_min(part_bytes / 2, Ordering::Relaxed);
                }
                swapped => return swapped,
            }
        }
    }

    async fn absentees(&self) -> Vec<String> {
        let check = async |member: &Member| {
            // There is no such key, so the answer is small. A member that is cut off from the others gives none.
            let ask = || {
                member.call::<_, RangeResponse>(RANGE, RangeRequest { key: self.part_key(&[]), range_end: Vec::new() })
            };
            ask().await.err()?;
            Some(format!("{} ({})", member.endpoint.uri().authority()?, ask().await.err()?.message))
        };
        let members = self.members.iter().filter(|_| self.members.len() > 1);
        futures::future::join_all(Vec::from_iter(members).into_iter().map(check)).await.into_iter().flatten().collect()
    }

    fn compaction_refusal(&self) -> Option<String> {
        self.compaction_refusal.lock().clone()
    }

    async fn keep_compact(&self) -> Infallible {
        let mut revisions = Revisions::default();
        loop {
            if let Err(error) = self.compact(&mut revisions).await {
                tracing::warn!("etcd will be compacted later: {error}");
            }
            let _ = self.written_bytes.subscribe().wait_for(|bytes| *bytes >= COMPACT_EVERY_BYTES).await;
            self.written_bytes.send_replace(0);
        }
    }
}

/// Whether etcd, or gRPC in front of it, has refused a request for its size.
fn is_too_large(message: &str) -> bool {
    message.contains("request is too large") || message.contains("larger than max")
}

/// Linearizable, as it doesn't ask to be merely serializable. A deletion's request has the same fields.
#[derive(Message)]
struct RangeRequest {
    #[prost(bytes, tag = 1)]
    key: Vec<u8>,
    #[prost(bytes, tag = 2)]
    range_end: Vec<u8>,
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
    #[prost(bytes, tag = 1)]
    key: Vec<u8>,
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
    #[prost(message, optional, tag = 3)]
    request_delete_range: Option<RangeRequest>,
}

impl RequestOp {
    fn put(key: Vec<u8>, value: Vec<u8>) -> Self {
        Self { request_put: Some(PutRequest { key, value, ignore_value: false }), ..Self::default() }
    }
}

#[derive(Message)]
struct PutRequest {
    #[prost(bytes, tag = 1)]
    key: Vec<u8>,
    #[prost(bytes, tag = 2)]
    value: Vec<u8>,
    /// Keeps the key's value.
    #[prost(bool, tag = 5)]
    ignore_value: bool,
}

#[derive(Message)]
struct TxnResponse {
    #[prost(bool, tag = 2)]
    succeeded: bool,
}
