//! Compares tagged records with `postcard`, in bytes and in time, on the last commit of a store in a folder.
//!
//! `cargo run --release --workspace --example records STORE`

use std::hint::black_box;
use std::time::{Duration, Instant};

use seamline_core::Result;
use seamline_store::format::tagged;
use seamline_store::log::CommitLog;
use seamline_store::{Bucket, Store};
use serde::Serialize;
use serde::de::DeserializeOwned;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[tokio::main]
async fn main() -> Result<()> {
    let folder = std::env::args().nth(1).expect("the folder of a store");
    let entry = CommitLog::open(None, &folder, None)?.latest().await?.expect("an entry");
    let (store, commit) = (Store::new(Bucket::open(&folder)?, None)?, entry.commit.as_ref().expect("a commit"));
    compare("entry", &entry);
    compare("catalog", &*store.catalog(&commit.catalog).await?);
    compare("manifest", &*store.manifest(commit.members[0].manifest).await?);
    Ok(())
}

fn compare<T: Serialize + DeserializeOwned>(name: &str, value: &T) {
    let report = |format: &str, encode: &dyn Fn() -> Vec<u8>, decode: &dyn Fn(&[u8]) -> T| {
        let bytes = encode();
        let (writing, reading) = (quickest(encode), quickest(|| decode(&bytes)));
        println!("{name:9} {format:9} {:9} bytes, {writing:9.1?} to write, {reading:9.1?} to read", bytes.len());
    };
    report("postcard", &|| postcard::to_stdvec(value).unwrap(), &|bytes| postcard::from_bytes(bytes).unwrap());
    report("tagged", &|| tagged::encode(value, Vec::new()), &|bytes| tagged::decode(bytes).unwrap());
}

fn quickest<T>(work: impl Fn() -> T) -> Duration {
    let time = |_| {
        let start = Instant::now();
        let _result = black_box(work());
        start.elapsed()
    };
    (0..50).map(time).min().expect("some runs")
}
