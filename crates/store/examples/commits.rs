//! What commits cost a store: the bytes of their metadata, and the time to delete their garbage.
//!
//! ```text
//! cargo run --release --workspace --example commits [EMPTY_FOLDER | s3://BUCKET/EMPTY_PREFIX]
//! ```

use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, Int64Array};
use arrow::datatypes::DataType;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use seamline_core::{Changes, Epoch, Generation, ObjectName, RelationId, Result};
use seamline_store::{ArrangementId, Block, Bucket, Layout, Sizes, Sorted, State, Store};
use tokio::runtime::Handle;

const COMMITS: i64 = 200;
const ROWS_PER_COMMIT: i64 = 25_000;
const GARBAGE_OBJECTS: u64 = 50_000;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    if let Some(location) = std::env::args().nth(1) {
        return time_deletion(Bucket::open(&location)?).await;
    }
    println!("millions_of_rows segment_kib mean_bytes max_bytes");
    for (millions, divisor) in [(2, 1), (20, 1), (2, 40), (20, 40)] {
        let sizes = Sizes { block_bytes: Sizes::default().block_bytes / divisor, ..Sizes::default() };
        let bytes = metadata_bytes(millions, sizes).await?;
        let (mean, max) = (bytes.iter().sum::<u64>() / COMMITS as u64, bytes.iter().max().unwrap_or(&0));
        println!("{millions:>16} {:>11} {mean:>10} {max:>9}", sizes.block_bytes >> 10);
    }
    Ok(())
}

/// The size of each commit's manifest with its listing, in an arrangement that starts with so many `millions` of rows.
async fn metadata_bytes(millions: i64, sizes: Sizes) -> Result<Vec<u64>> {
    let (objects, id) = (Arc::new(InMemory::new()), ArrangementId { relation: RelationId(9), index: 0 });
    let (store, here) = (Store::new(Bucket::new(objects.clone()), None)?, Handle::current());
    let mut state = State::new(store, (Generation(1), 0), sizes, &here, &here);
    let layout = Arc::new(Layout::new(vec![DataType::Int64; 4], &[0], &[]));
    state.create(id, layout.clone());
    let mut next_key = 0;
    let mut commit = async |rows: i64| {
        let column: ArrayRef = Arc::new(Int64Array::from_iter_values(next_key..next_key + rows));
        next_key += rows;
        let changes = Changes { columns: vec![column; 4], weights: vec![1; rows as usize].into() };
        state.append(id, Epoch::default(), Block::pack(&Sorted::new(&layout, &changes, 1024)));
        let upload = state.checkpoint(Default::default(), Vec::new()).await?;
        // Merges run meanwhile.
        tokio::time::sleep(Duration::from_micros(2 * rows as u64)).await;
        Ok(objects.head(&format!("objects/{}", upload.manifest.object).into()).await.expect("it is stored").size)
    };
    let mut bytes = Vec::new();
    for rows in (0..millions).map(|_| 1_000_000).chain((0..COMMITS).map(|_| ROWS_PER_COMMIT)) {
        let committed: Result<u64> = commit(rows).await;
        bytes.push(committed?);
    }
    Ok(bytes.split_off(millions as usize))
}

async fn time_deletion(bucket: Bucket) -> Result<()> {
    assert!(bucket.list().await?.is_empty(), "the store must be empty");
    let garbage = Vec::from_iter((0..GARBAGE_OBJECTS).map(|sequence| ObjectName::new(Generation(1), 0, sequence)));
    let puts = stream::iter(&garbage).map(|&object| bucket.put(object, "garbage".into()));
    puts.buffer_unordered(64).try_collect::<()>().await?;
    let began = Instant::now();
    bucket.delete(&garbage).await?;
    let rate = GARBAGE_OBJECTS as f64 / began.elapsed().as_secs_f64();
    println!("{rate:.0} objects a second are deleted, and {} are left", bucket.list().await?.len());
    Ok(())
}
