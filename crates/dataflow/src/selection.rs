//! Finding the rows that a read or an edit is about. Unlike a flow, these see only rows that really are there.

use arrow::array::UInt32Array;
use arrow::compute::take;
use seamline_core::expr::{Expr, Pin, Selection};
use seamline_core::{Changes, Extent, Result};
use seamline_store::{ArrangementId, Block, Cut, Key, Layout, Sorted, Trace};
use serde::{Deserialize, Serialize};

use crate::Host;
use crate::host::run_on;
use crate::scalar::{Scalar, truth};

/// With more keys than this, a scan is no worse.
const MAX_PINNED_KEYS: usize = 100_000;
/// A read of so few keys is over in microseconds, and doesn't queue behind all the tasks of an epoch.
const FEW_KEYS: usize = 16;
/// Scans of more rows than this give way to epochs.
const LARGE_READ_ROWS: u64 = 1 << 20;

/// A [`Selection`], with its pins turned into keys where they can be.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Selector {
    pub keys: Option<Block>,
    filter: Option<Expr>,
}

/// Some of the selected rows.
#[derive(Serialize, Deserialize)]
pub(crate) struct Selected {
    pub rows: Option<Changes>,
    /// Where to go on for the rest, if there may be more.
    pub next: Option<Key>,
}

impl Selector {
    pub fn new(selection: &Selection, layout: &Layout, partition_count: usize) -> Self {
        Self { keys: None, filter: selection.filter.clone() }.among(
            pinned_keys(&selection.pins, layout),
            layout,
            partition_count,
        )
    }

    /// Looks only at the rows with these keys, if any are given.
    pub fn among(self, keys: Option<Changes>, layout: &Layout, partition_count: usize) -> Self {
        let keys = keys.map(|keys| Block::pack(&Sorted::new(&layout.of_key(), &keys, partition_count)));
        Self { keys: keys.or(self.keys), ..self }
    }

    /// The selected rows in about `bytes` of `trace` that start at `from`: some of their `columns`, or all.
    pub async fn page(
        &self,
        host: &Host,
        trace: &Trace,
        from: Key,
        bytes: usize,
        columns: Option<&[usize]>,
    ) -> Result<Selected> {
        let wanted = columns.map(|columns| [columns, self.filter.as_ref().map_or(&[], Expr::columns)].concat());
        let (mut rows, next) = match &self.keys {
            Some(keys) => {
                let keys = Block::merge(&trace.layout().of_key(), std::slice::from_ref(keys));
                (trace.lookup(&host.store, &keys).await?.changes, None)
            }
            None => {
                let range = from..Key::everything().end;
                let page = trace.page(&host.store, &range, trace.rows_in(bytes), Cut::Anywhere).await?;
                (page.present(wanted.as_deref()), (page.end < range.end).then_some(page.end))
            }
        };
        if let Some(filter) = &self.filter {
            rows = rows.filter(&truth(&Scalar::from(filter).evaluate(&*host.compiler, &rows)?));
        }
        Ok(Selected {
            rows: (!rows.is_empty()).then(|| columns.map_or(rows.clone(), |columns| rows.project(columns))),
            next,
        })
    }
}

/// One page of a read.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct PageRead {
    pub manifest: Extent,
    pub arrangement: ArrangementId,
    pub selector: Selector,
    pub columns: Vec<usize>,
    pub from: Key,
    pub bytes: usize,
}

impl PageRead {
    pub async fn run(self, host: &Host) -> Result<Selected> {
        let Some(trace) = host.store.manifest(self.manifest).await?.traces.get(&self.arrangement).cloned() else {
            return Ok(Selected { rows: None, next: None });
        };
        let pool = match &self.selector.keys {
            Some(keys) if keys.rows() <= FEW_KEYS => None,
            None if trace.stored_rows() > LARGE_READ_ROWS => Some(&host.background),
            _ => Some(&host.foreground),
        };
        let lent = host.clone();
        let page = async move { self.selector.page(&lent, &trace, self.from, self.bytes, Some(&self.columns)).await };
        match pool {
            Some(pool) => run_on(pool, page).await,
            None => page.await,
        }
    }
}

/// Every combination of the key columns' values, if each is pinned.
fn pinned_keys(pins: &[Pin], layout: &Layout) -> Option<Changes> {
    let values_of = |column: usize| {
        let values = pins.iter().find(|pin| pin.column == column)?.values.column(0);
        (*values.data_type() == layout.types()[column]).then_some(values)
    };
    let values: Vec<_> = layout.key_columns().into_iter().map(values_of).collect::<Option<_>>()?;
    let count = values.iter().try_fold(1usize, |count, values| count.checked_mul(values.len()));
    let count = count.filter(|&count| count <= MAX_PINNED_KEYS)?;
    let (mut columns, mut period) = (Vec::new(), 1);
    for values in values {
        let rows = UInt32Array::from_iter_values((0..count).map(|key| (key / period % values.len()) as u32));
        columns.push(take(values, &rows, None).ok()?);
        period *= values.len();
    }
    Some(Changes { columns, weights: vec![1; count].into() })
}
