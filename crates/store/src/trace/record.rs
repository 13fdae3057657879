//! A record of the *bundle log*: one epoch's changes to many arrangements, stored as the [bundles](crate::Bundle) that they came in.
//!
//! A run costs about as much to pack, list, fetch and merge whether it has one row or a thousand. A record costs that once for
//! all its arrangements. [`state::bundle_log`](crate::state) says when records are written, and when they become runs.
//!
//! > **Invariant.** In a manifest, an arrangement is the sum of its trace and of its rows in the records that name it, in those
//! > records' kept partitions. Its trace is listed even without runs, for its layout.
//!
//! A record is stored as a run of one row, so it is cached, verified, held and backed up as any other. Its bundles are stored by
//! position. A change to them takes a new [`VERSION`], and the old one must stay readable.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock, OnceLock};

use arrow::array::{AsArray, BinaryArray, BooleanArray, Int64Array};
use arrow::datatypes::{DataType, Int64Type};
use foldhash::HashMap;
use parking_lot::Mutex;
use seamline_core::{Changes, Partition, Result, SqlState};
use serde::{Deserialize, Serialize};

use crate::segment::Stored;
use crate::trace::run::Run;
use crate::{ArrangementId, Block, Bundle, Layout, Sorted, Tally};

/// The version of the bundles' encoding.
const VERSION: i64 = 0;

/// The layout of a record's run: the version, and the bundles.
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
    /// Its bundles, once they have been read.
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

/// The bundles of a record, and what readers have taken out of them.
#[derive(Debug)]
pub(crate) struct Contents {
    pub bundles: Vec<Bundle>,
    /// For each arrangement, the indexes of the bundles that have rows for it.
    places: OnceLock<HashMap<ArrangementId, Vec<u32>>>,
    /// The rows of the arrangements that have been asked for, unless they come to nothing.
    runs: Mutex<HashMap<ArrangementId, Option<Arc<Run>>>>,
}

impl Contents {
    pub fn new(bundles: Vec<Bundle>) -> Self {
        Self { bundles, places: OnceLock::new(), runs: Mutex::default() }
    }

    /// The one block of its run.
    pub fn pack(&self) -> Block {
        let bytes = postcard::to_stdvec(&self.bundles).expect("writing to memory");
        let (version, bundles) = (Int64Array::from(vec![VERSION]), BinaryArray::from_vec(vec![&bytes]));
        let row = Changes { columns: vec![Arc::new(version), Arc::new(bundles)], weights: vec![1].into() };
        Block::pack(&Sorted::trusted(vec![0], row))
    }

    pub fn unpack(block: Block) -> Result<Self> {
        let row = Block::merge(&LAYOUT, &[block]);
        let [version, bundles] = &row.changes().columns[..] else { return Err(malformed()) };
        if version.as_primitive::<Int64Type>().values() != &[VERSION] {
            return Err(malformed());
        }
        postcard::from_bytes(bundles.as_binary::<i32>().value(0)).map(Self::new).map_err(|_| malformed())
    }

    /// One arrangement's rows in the `kept` partitions, as a run in memory. All who share these contents keep the same ones.
    pub fn run_of(&self, id: ArrangementId, layout: &Layout, kept: Option<&BTreeSet<Partition>>) -> Option<Arc<Run>> {
        if let Some(known) = self.runs.lock().get(&id) {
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
        let bundles = places.get(&id).into_iter().flatten().map(|&place| &self.bundles[place as usize]);
        let run = run_within(Bundle::extract(bundles, id, layout), kept);
        self.runs.lock().entry(id).or_insert(run).clone()
    }
}

/// Those of some `rows` that lie in the `kept` partitions, or else all, as a run in memory; unless there are none.
pub(crate) fn run_within(rows: Sorted, kept: Option<&BTreeSet<Partition>>) -> Option<Arc<Run>> {
    let is_kept = |kept: &BTreeSet<_>| BooleanArray::from_iter(rows.partitions().iter().map(|it| kept.contains(it)));
    let rows = kept.map(is_kept).map_or(rows.clone(), |is_kept| rows.filter(&is_kept));
    (!rows.is_empty()).then(|| Arc::new(Run::in_memory(Block::pack(&rows))))
}

pub(crate) fn malformed() -> seamline_core::Error {
    SqlState::CORRUPT.error("a record of the bundle log is malformed")
}
