//! The list of all producers' offsets at the last commit for which it was read.
//!
//! Every worker has a part of that list, and clients poll it to learn what a commit covers. So it is gathered once for a commit.

use arrow::array::RecordBatch;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use seamline_core::{Commit, Extent, RelationId, Result};

/// The most bytes of a list that is kept. They stay on the account of the client that read them first.
const MAX_BYTES: usize = 128 << 10;

/// A table, and a producer's name.
pub(super) type Key = (RelationId, String);
type Streams = Vec<BoxStream<'static, Result<RecordBatch>>>;

#[derive(Default)]
pub(super) struct LatestOffsets(Mutex<Option<List>>);

struct List {
    /// The manifests that it was read from, which never change.
    manifests: Vec<Extent>,
    columns: Vec<usize>,
    batches: Vec<RecordBatch>,
}

impl LatestOffsets {
    /// Some `columns` of all offsets at `commit`, which are `read` unless they are known.
    pub(super) async fn at(
        &self,
        commit: &Commit,
        columns: Vec<usize>,
        read: impl Future<Output = Result<Streams>>,
    ) -> Result<Streams> {
        let manifests = Vec::from_iter(commit.members.iter().map(|member| member.manifest));
        if let Some(known) = self.0.lock().as_ref().filter(|it| it.manifests == manifests && it.columns == columns) {
            return Ok(vec![stream::iter(known.batches.clone()).map(Ok).boxed()]);
        }
        let (mut rest, mut batches, mut bytes) = (stream::select_all(read.await?), Vec::new(), 0);
        while bytes <= MAX_BYTES
            && let Some(batch) = rest.try_next().await?
        {
            bytes += batch.get_array_memory_size();
            batches.push(batch);
        }
        if bytes <= MAX_BYTES {
            *self.0.lock() = Some(List { manifests, columns, batches: batches.clone() });
        }
        Ok(vec![stream::iter(batches).map(Ok).chain(rest).boxed()])
    }
}
