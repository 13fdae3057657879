//! A record of the write-ahead log (WAL): one epoch's changes to many arrangements, as blocks or as the [bundles](crate::Bundle) that they came in.
//!
//! A run costs about as much to pack, list, fetch and merge whether it has one row or a thousand. A record costs that once for
//! all its arrangements. [`state::wal`](crate::state) says when records are written, and when they become runs.
//!
//! > **Invariant.** In a manifest, an arrangement is the sum of its trace and of its rows in the records that name it, in those
//! > records' kept partitions unless it is replicated. Its trace is listed even without runs, for its layout.
//!
//! A record is stored as a run of one row, so it is cached, verified, held and backed up as any other. Its contents are stored by
//! position. A change to them takes a new [`VERSION`], and the old one must stay readable.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock, OnceLock};

use arrow::array::{AsArray, BinaryArray, BooleanArray, Int64Array};
use arrow::datatypes::{DataType, Int64Type};
use foldhash::HashMap;
use parking_lot::Mutex;
use seamline_core::{Changes, Partition, Result, SqlState, memory};
use serde::{Deserialize, Serialize};

use crate::segment::Stored;
use crate::trace::run::Run;
use crate::{ArrangementId, Block, Bundle, Layout, Sorted, Tally};

/// The version of the contents' encoding.
const VERSION: i64 = 0;

/// What readers have taken out of one record may take the node's memory over this. A worker has about a dozen records at a time.
const TAKEN_DIVISOR: usize = 256;

/// The layout of a record's run: the version, and the contents.
pub(crate) static LAYOUT: LazyLock<Arc<Layout>> =
    LazyLock::new(|| Arc::new(Layout::new(vec![DataType::Int64, DataType::Binary], &[0], &[])));

/// A record, as a manifest lists it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Record {
    /// One segment of one block, whose bounds span all partitions.
    pub run: Arc<Run>,
    /// The arrangements whose rows in it count, in order. The others have been dropped, or have those rows in runs by now.
    pub ids: Vec<ArrangementId>,
    /// Once partitions have moved: those whose rows in it count.
    pub kept: Option<BTreeSet<Partition>>,
    /// The average size of an arrangement's rows in it, and the highest bound on any one's sums.
    pub typical: Tally,
    /// Its rows, once they have been read.
    #[serde(skip)]
    pub contents: Arc<OnceLock<Contents>>,
}

impl Record {
    pub fn names(&self, id: ArrangementId) -> bool {
        self.ids.binary_search(&id).is_ok()
    }
}

/// Where the `run` of a record is stored.
pub(crate) fn segment_of(run: &Run) -> Result<Stored> {
    run.entries.first().and_then(|entry| entry.segment()).ok_or_else(malformed)
}

/// The rows of a record, and what readers have taken out of them.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Contents {
    pub bundles: Vec<Bundle>,
    /// In the order of their arrangements.
    blocks: Vec<(ArrangementId, Block)>,
    /// For each arrangement, the indexes of the bundles that have rows for it.
    #[serde(skip)]
    places: OnceLock<HashMap<ArrangementId, Vec<u32>>>,
    #[serde(skip)]
    taken: Mutex<Taken>,
}

/// The rows of the arrangements that have lately been asked for, unless they come to nothing.
///
/// A bundle has each key once, and each of these has its own copy. So all of them may be hundreds of times as large as the record.
#[derive(Debug, Default)]
struct Taken {
    runs: HashMap<ArrangementId, Option<Arc<Run>>>,
    bytes: u64,
}

impl Taken {
    /// Keeps a `run`. It forgets the others if they would take over `max_bytes` with it; those that are read often soon come back.
    fn keep(&mut self, id: ArrangementId, run: Option<Arc<Run>>, max_bytes: u64) {
        let bytes = run.as_ref().map_or(0, |run| run.packed_bytes());
        if self.bytes + bytes > max_bytes {
            *self = Self::default();
        }
        self.bytes += bytes;
        self.runs.insert(id, run);
    }
}

impl Contents {
    pub fn new(bundles: Vec<Bundle>, mut blocks: Vec<(ArrangementId, Block)>) -> Self {
        blocks.sort_by_key(|(id, _)| *id);
        Self { bundles, blocks, ..Self::default() }
    }

    /// The blocks that it has for an arrangement.
    pub fn blocks_of(&self, id: ArrangementId) -> impl Iterator<Item = &Block> {
        let from_first = &self.blocks[self.blocks.partition_point(|(of, _)| *of < id)..];
        from_first.iter().take_while(move |(of, _)| *of == id).map(|(_, block)| block)
    }

    /// The one block of its run.
    pub fn pack(&self) -> Block {
        let bytes = postcard::to_stdvec(self).expect("writing to memory");
        let (version, contents) = (Int64Array::from(vec![VERSION]), BinaryArray::from_vec(vec![&bytes]));
        let row = Changes { columns: vec![Arc::new(version), Arc::new(contents)], weights: vec![1].into() };
        Block::pack(&Sorted::trusted(vec![0], row))
    }

    pub fn unpack(block: Block) -> Result<Self> {
        let row = Block::merge(&LAYOUT, &[block]);
        let [version, contents] = &row.changes().columns[..] else { return Err(malformed()) };
        if version.as_primitive::<Int64Type>().values() != &[VERSION] {
            return Err(malformed());
        }
        postcard::from_bytes(contents.as_binary::<i32>().value(0)).map_err(|_| malformed())
    }

    /// One arrangement's rows in the `kept` partitions, as a run in memory. All who share these contents keep the same ones.
    pub fn run_of(&self, id: ArrangementId, layout: &Layout, kept: Option<&BTreeSet<Partition>>) -> Option<Arc<Run>> {
        if let Some(known) = self.taken.lock().runs.get(&id) {
            return known.clone();
        }
        let places = self.places.get_or_init(|| {
            let mut places = HashMap::<_, Vec<_>>::default();
            for (bundle, place) in self.bundles.iter().zip(0..) {
                bundle.ids().for_each(|id| places.entry(id).or_default().push(place));
            }
            places.values_mut().for_each(Vec::dedup);
            places
        });
        let extract = |places: &Vec<u32>| {
            Block::pack(&Bundle::extract(places.iter().map(|&place| &self.bundles[place as usize]), id, layout))
        };
        let blocks = Vec::from_iter(self.blocks_of(id).cloned().chain(places.get(&id).map(extract)));
        let run = match &blocks[..] {
            [only] => run_within(only, layout, kept),
            _ => run_within(&Block::pack(&Block::merge(layout, &blocks)), layout, kept),
        };
        self.taken.lock().keep(id, run.clone(), (memory::limit() / TAKEN_DIVISOR) as u64);
        run
    }
}

/// The rows of a `block` that count, as a run in memory, unless there are none. If any partitions are `kept`, only those count.
pub(crate) fn run_within(block: &Block, layout: &Layout, kept: Option<&BTreeSet<Partition>>) -> Option<Arc<Run>> {
    let is_kept = |partition: &Partition| layout.is_replicated() || kept.is_none_or(|kept| kept.contains(partition));
    let mut block = Cow::Borrowed(block);
    if !block.partitions().all(|(partition, _)| is_kept(&partition)) {
        let rows = Block::merge(layout, std::slice::from_ref(&block));
        block = Cow::Owned(Block::pack(&rows.filter(&BooleanArray::from_iter(rows.partitions().iter().map(is_kept)))));
    }
    (block.rows() > 0).then(|| Arc::new(Run::in_memory(block.into_owned())))
}

pub(crate) fn malformed() -> seamline_core::Error {
    SqlState::CORRUPT.error("a record of the WAL is malformed")
}

#[cfg(test)]
mod tests {
    use seamline_core::RelationId;

    use super::*;

    #[test]
    fn what_readers_have_taken_out_is_bounded_and_has_the_latest() {
        let run = || Arc::new(Run::in_memory(Contents::default().pack()));
        let (mut taken, mut all, max_bytes) = (Taken::default(), Vec::new(), 10 * run().packed_bytes());
        for view in 0..95 {
            let (id, run) = (ArrangementId { relation: RelationId(view), index: 0 }, run());
            all.push(Arc::downgrade(&run));
            taken.keep(id, Some(run), max_bytes);
            assert!(taken.runs.contains_key(&id));
            assert_eq!(all.iter().filter(|run| run.strong_count() > 0).count(), view as usize % 10 + 1);
        }
    }
}
