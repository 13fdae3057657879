//! Compares sizes of blocks on one table and one thread: bytes, writing, scans and lookups.
//!
//! `cargo run --release -p seamline-store --example layouts -- FOLDER narrow|wide|urls ROWS KIB...`
//!
//! The table has seven runs of scattered keys. "Cached" figures have all of it in the memory cache. "Disk" figures are of a
//! restarted store whose memory cache is a sixteenth of the table, as a worker's is with state of eight times its memory.
//! Times are of the processor, in nanoseconds a row, so they leave out waiting for the device.

use std::path::Path;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, StringArray};
use rustix::time::{ClockId, clock_gettime};
use seamline_core::{Changes, Epoch, Generation, RelationId};
use seamline_store::{ArrangementId, Block, Bucket, Cut, Key, Layout, Sizes, Sorted, State, Store, Trace};
use tokio::runtime::Handle;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ID: ArrangementId = ArrangementId { relation: RelationId(2), index: 0 };
const PARTITIONS: usize = 256;
/// The runs' shares of the rows, in 100ths. They are too uneven for any merge to be due.
const RUNS: [u64; 7] = [35, 35, 18, 5, 5, 1, 1];
const KEYS_AT_ONCE: u64 = 2_000;

fn random(number: u64, salt: u64) -> u64 {
    let mixed = (number ^ salt << 48).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mixed ^ mixed >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93) >> 16
}

fn table(shape: &str, numbers: impl Iterator<Item = u64> + Clone) -> (Layout, Sorted) {
    let integers = |of: &dyn Fn(u64) -> u64| {
        Arc::new(Int64Array::from_iter_values(numbers.clone().map(|it| of(it) as i64))) as ArrayRef
    };
    let strings =
        |of: &dyn Fn(u64) -> String| Arc::new(StringArray::from_iter_values(numbers.clone().map(of))) as ArrayRef;
    let key = match shape {
        "urls" => strings(&|it| format!("https://example.com/{}/{it}", "a/long/path/".repeat(6))),
        _ => integers(&|it| it),
    };
    let mut columns = vec![key, strings(&|it| format!("state {}", random(it, 1) % 5))];
    columns.extend(
        (2..if shape == "wide" { 12 } else { 6 })
            .map(|salt| integers(&|it| random(it, salt) % (1 << (12 + salt % 4 * 4)))),
    );
    if shape == "wide" {
        columns.extend([
            strings(&|it| format!("city {}", random(it, 12) % 200)),
            strings(&|it| format!("{:x} {:x}", random(it, 13), random(it, 14))),
        ]);
    }
    let layout = Layout::new(columns.iter().map(|column| column.data_type().clone()).collect(), &[0], &[]);
    let sorted = Sorted::new(&layout, &Changes { weights: vec![1; columns[0].len()].into(), columns }, PARTITIONS);
    (layout, sorted)
}

async fn nanoseconds(work: impl Future<Output = ()>) -> f64 {
    let now = || std::time::Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
    let began = now();
    work.await;
    (now() - began).as_nanos() as f64
}

/// Of three columns.
async fn scan(store: &Store, trace: &Trace) {
    let mut range = Key::everything();
    while !range.is_empty() {
        let page = trace.page(store, &range, 65_536, Cut::Anywhere).await.unwrap();
        std::hint::black_box(page.changes(Some(&[1, 2, 3])));
        range.start = page.end;
    }
}

async fn look_up(store: &Store, trace: &Trace, batches: &[Sorted]) {
    for keys in batches {
        assert_eq!(trace.lookup(store, keys).await.unwrap().keys.len(), keys.len());
    }
}

async fn measure(folder: &Path, shape: &str, rows: u64, block_kib: usize) {
    let open = |cache: &str| {
        let bucket = Bucket::open(folder.join("bucket").to_str().unwrap()).unwrap();
        Store::new(bucket, Some((folder.join(cache), u64::MAX))).unwrap().fetching_at_most(64 << 20)
    };
    let (store, layout) = (open("cache").caching_at_most(1 << 40), Arc::new(table(shape, 0..0).0));
    let sizes = Sizes { packed_block_bytes: block_kib << 10, ..Sizes::default() };
    let mut state = State::new(store.clone(), (Generation(1), 0), sizes, &Handle::current(), &Handle::current());
    state.create(ID, layout.clone());
    let (mut write, mut shares) = (0.0, 0..0);
    for share in RUNS {
        shares = shares.end..shares.end + share;
        for half in 0..2 {
            let numbers = (half..rows).step_by(2).filter(|&it| shares.contains(&(random(it, 0) % 100)));
            state.append(ID, Epoch(1), Block::pack(&table(shape, numbers).1));
        }
        write += nanoseconds(async { drop(state.checkpoint(Default::default(), Vec::new()).await.unwrap()) }).await;
    }
    let trace = state.trace(ID);
    let batch = |batch: u64| {
        table(shape, (0..KEYS_AT_ONCE).map(|key| random(batch * KEYS_AT_ONCE + key, 99) % rows)).1.keys(&layout)
    };
    let (batches, rows) = (Vec::from_iter((0..20).map(batch)), rows as f64);
    let keys = (10 * KEYS_AT_ONCE) as f64;
    print!("| {shape} | {block_kib} | {:.1} | {:.0} ", trace.bytes_in_bucket() as f64 / rows, write / rows);
    print!("| {:.1} ", nanoseconds(scan(&store, &trace)).await / rows);
    print!("| {:.0} ", nanoseconds(look_up(&store, &trace, &batches[10..])).await / keys);

    let store = open("cache").caching_at_most(trace.bytes_in_bucket() / 16);
    print!("| {:.1} ", nanoseconds(scan(&store, &trace)).await / rows);
    look_up(&store, &trace, &batches[..10]).await;
    let (before, time) = (store.stats(), nanoseconds(look_up(&store, &trace, &batches[10..])).await);
    let (reads, bytes) = (store.stats().disk_reads - before.disk_reads, store.stats().disk_bytes - before.disk_bytes);
    print!("| {:.0} | {:.2} | {:.0} ", time / keys, reads as f64 / keys, bytes as f64 / keys / 1024.0);

    let store = open("empty");
    look_up(&store, &trace, &[batches[0].slice(1000..1001)]).await;
    println!("| {} |", store.stats().bucket_reads);
}

#[tokio::main(flavor = "multi_thread", worker_threads = 1)]
async fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [folder, shape, rows, sizes @ ..] = &arguments[..] else {
        panic!("usage: FOLDER narrow|wide|urls ROWS KIB...")
    };
    println!(
        "| table | block, KiB | bytes a row | write | cached scan | cached lookup | disk scan | disk lookup | its reads | their KiB | fetches of one key |"
    );
    for block_kib in sizes {
        let folder = tempfile::tempdir_in(folder).unwrap();
        measure(folder.path(), shape, rows.parse().unwrap(), block_kib.parse().unwrap()).await;
    }
}
