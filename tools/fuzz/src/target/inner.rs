//! What nodes say to each other, and what they store. The valid inputs are those of a cluster at work.
//!
//! Here it is the decoding that is tried. A message that decodes is not acted on: it comes from a node that knows the
//! secret, and if it is false then an invariant is broken, for which a crash is the right answer.

use std::any::type_name;

use object_store::ObjectStoreExt;
use object_store::path::Path;
use seamline_control::message::{FromLeader, ToLeader};
use seamline_core::cluster::PartitionScan;
use seamline_core::ipc::batch_of;
use seamline_core::write::{Put, Write};
use seamline_core::{Extent, Generation, ObjectName, RelationId, Result};
use seamline_dataflow::{Frame, Request, Response};
use seamline_store::log::{self, Entry};
use seamline_store::{Bucket, Catalogs, Store};
use serde::de::DeserializeOwned;

use super::block;
use super::postgres::run;
use crate::mutate::Input;
use crate::rig::Rig;

/// The version, a nonce and a proof.
const HANDSHAKE_BYTES: usize = 8 + 16 + 32;

/// What the first release stored for a table and a view.
const OF_FORMAT_24: [&[u8]; 3] = [
    include_bytes!("../../format-24/entry"),
    include_bytes!("../../format-24/catalog"),
    include_bytes!("../../format-24/manifest"),
];

type Decoder = fn(&[u8]) -> Result<(), String>;

/// One for each kind of message. An input's first byte says which.
const DECODERS: [Decoder; 8] = [
    decode::<ToLeader>,
    decode::<FromLeader>,
    // A link that can be resumed puts a header before each message.
    decode::<(Option<u64>, Frame)>,
    decode::<(u8, Request)>,
    decode::<Write>,
    decode::<Result<Response>>,
    decode::<Result<Vec<PartitionScan>>>,
    decode::<Entry>,
];

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<(), String> {
    match postcard::take_from_bytes::<T>(bytes) {
        Ok((_, [])) => Ok(()),
        Ok(_) => Err("too long".into()),
        Err(error) => Err(format!("{} {error}", type_name::<T>().replace(|c: char| !c.is_alphabetic(), ""))),
    }
}

async fn work(rig: &Rig) {
    let rows: Vec<_> = (0..600).map(|n| format!("({n}, {}, 'text {n}', {n}.5)", n % 3)).collect();
    run(rig, &format!("INSERT INTO t (c0, c1, c8, c6) VALUES {}", rows.join(", "))).await;
    let view = "SELECT a.c1, sum(b.c6), min(b.c8) FROM t a JOIN t b ON a.c1 = b.c0 GROUP BY 1";
    run(rig, &format!("SET backfill_placement = 'other'; CREATE MATERIALIZED VIEW v AS {view}")).await;
    run(rig, "SET background_ddl = on; SET backfill_rate_limit = 1; CREATE MATERIALIZED VIEW w AS SELECT * FROM t")
        .await;
    run(rig, "UPDATE t SET c1 = c1 + 1 WHERE c0 < 9; SELECT * FROM t; SELECT * FROM seamline.backfill_partitions")
        .await;
    rig.flush().await;
}

pub async fn messages(rig: &Rig) -> Vec<Input> {
    work(rig).await;
    let entry = rig.log.latest().await.expect("the log").expect("an entry");
    // Only a worker without partitions would send a write.
    let write = Write::Put(Put { deletes: vec![false; 3], ..Put::new(RelationId(2), batch_of(block::columns(3), 3)) });
    let made = [postcard::to_stdvec(&entry), postcard::to_stdvec(&write)];
    let (mut messages, mut all) = (made.map(|bytes| bytes.expect("writing to memory")).to_vec(), Vec::new());
    for recording in rig.recordings() {
        let Some((handshake, mut rest)) = recording.split_at_checked(HANDSHAKE_BYTES) else { continue };
        all.push(vec![[&[u8::MAX], handshake].concat()]);
        while let Some((len, after)) = rest.split_first_chunk()
            && let Some((_checksums, after)) = after.split_first_chunk::<8>()
            && let Some((message, after)) = after.split_at_checked(u32::from_le_bytes(*len) as usize)
        {
            messages.push(message.to_vec());
            rest = after;
        }
    }
    all.truncate(1);
    messages.sort_by_key(Vec::len);
    for (kind, decode) in (0..).zip(DECODERS) {
        let mut valid = Vec::from_iter(messages.iter().filter(|message| decode(message).is_ok()));
        // Most are barriers and their reports, of which a few will do.
        valid.dedup_by_key(|message| message.len());
        assert!(!valid.is_empty(), "no message of kind {kind} was seen");
        all.extend(valid.into_iter().map(|message| vec![[&[kind], &message[..]].concat()]));
    }
    all
}

pub async fn message(rig: &Rig, input: &Input) -> String {
    let bytes = input.concat();
    let Some((&kind, message)) = bytes.split_first() else { return String::new() };
    match DECODERS.get(usize::from(kind)) {
        Some(decode) => decode(message).err().unwrap_or_default(),
        None => "a ".repeat(rig.peer().exchange(message).await.len() / 8),
    }
}

fn path(object: ObjectName) -> Path {
    format!("objects/{object}").into()
}

pub async fn documents(rig: &Rig) -> Vec<Input> {
    work(rig).await;
    let entry = rig.log.latest().await.expect("the log").expect("an entry");
    let mut all = Vec::from(OF_FORMAT_24.map(|bytes| vec![bytes.to_vec()]));
    all.push(vec![log::encode(&entry)]);
    let commit = entry.commit.expect("a commit");
    for extent in commit.members.iter().map(|member| member.manifest).chain(commit.catalog) {
        let bytes = rig.objects.get_range(&path(extent.object), extent.offset..extent.offset + extent.len).await;
        all.push(vec![bytes.expect("a stored object").into()]);
    }
    for input in &all {
        assert!(document(rig, input).await.contains("readable"));
    }
    all
}

/// Reads `bytes` as an entry of the log, once they have been given the right checksum.
fn entry(mut bytes: Vec<u8>) -> Result<Entry> {
    if let Some((header, body)) = bytes.split_first_chunk_mut::<12>() {
        let checksum = log::checksum(&header[..8], body);
        header[8..].copy_from_slice(&checksum);
    }
    log::decode(&bytes)
}

/// It is stored beside the cluster's own objects, to which it may point.
pub async fn document(rig: &Rig, input: &Input) -> String {
    let (bytes, object) = (input.concat(), ObjectName::new(Generation(u64::MAX), 0, 0));
    let extent = Extent { object, offset: 0, len: bytes.len() as u64, checksum: crc32fast::hash(&bytes) };
    rig.objects.put(&path(object), bytes.into()).await.expect("writing to memory");
    let store = Store::new(Bucket::new(rig.objects.clone()), None).expect("no folder is needed");
    let catalog = Catalogs::default().read(store.bucket(), &[extent]).await;
    let outcomes = [store.manifest(extent).await.err(), catalog.err(), entry(input.concat()).err()];
    outcomes.map(|error| error.map_or("readable".into(), |error| error.message)).join(" ")
}
