//! One pass over a large arrangement for all the [`Rescan`]s that the flows of a round need of it.
//!
//! Finding and fetching blocks costs more than testing a column of them, so the pass tests every key that was asked for on
//! each page. It starts once all flows of the round have said what they need. Background steps share nothing: they don't
//! run in step, and no epoch may wait for their threads.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use seamline_core::{Changes, Result};
use seamline_store::{Cut, Key, Trace};
use tokio::sync::{OnceCell, mpsc};

use super::{HashTable, Rescan};
use crate::scalar::Scalar;

/// The passes of one round, as one of its flows sees them.
pub(crate) struct SharedRescans {
    round: Arc<Round>,
    /// Held until this flow has said what it needs.
    undecided: Mutex<Option<mpsc::Sender<()>>>,
}

struct Round {
    passes: Mutex<Vec<Weak<Pass>>>,
    /// Closes when no flow is undecided.
    decided: tokio::sync::Mutex<mpsc::Receiver<()>>,
}

struct Pass {
    trace: Trace,
    range: Range<Key>,
    requests: Mutex<Vec<Request>>,
    /// For each request, the matching rows, unless they were too many to keep.
    found: OnceCell<Vec<Option<Vec<Changes>>>>,
}

/// What all flows ask of one key.
#[derive(Clone)]
struct Request {
    key: Vec<Scalar>,
    values: Vec<Changes>,
    columns: BTreeSet<usize>,
}

/// One flow's part in a pass.
pub(crate) struct Share {
    round: Arc<Round>,
    pass: Arc<Pass>,
    request: usize,
}

impl SharedRescans {
    /// Those of a new round. No pass starts until this has been dropped or has [decided](Self::decide).
    pub fn new() -> Self {
        let (undecided, decided) = mpsc::channel(1);
        let round = Arc::new(Round { passes: Mutex::default(), decided: decided.into() });
        Self { round, undecided: Mutex::new(Some(undecided)) }
    }

    /// The same passes, for one more flow, which they also wait for.
    pub fn for_flow(&self) -> Self {
        Self { round: self.round.clone(), undecided: Mutex::new(self.undecided.lock().clone()) }
    }

    /// Asks for the `columns` of the rows in `range` that `rescan` would find for these `values` of its key; unless this flow
    /// has decided already, as when its update is tried again.
    pub fn ask(&self, rescan: &Rescan, range: &Range<Key>, values: &Changes, columns: &[usize]) -> Option<Share> {
        self.undecided.lock().as_ref()?;
        let mut passes = self.round.passes.lock();
        let known = passes
            .iter()
            .filter_map(Weak::upgrade)
            .find(|it| it.range == *range && it.trace.has_same_segments(rescan.trace));
        let pass = known.unwrap_or_else(|| {
            let (trace, range) = (rescan.trace.clone(), range.clone());
            let pass = Arc::new(Pass { trace, range, requests: Mutex::default(), found: OnceCell::new() });
            passes.push(Arc::downgrade(&pass));
            pass
        });
        let mut requests = pass.requests.lock();
        let request = requests.iter().position(|it| it.key == rescan.key).unwrap_or_else(|| {
            requests.push(Request { key: rescan.key.to_vec(), values: Vec::new(), columns: BTreeSet::new() });
            requests.len() - 1
        });
        requests[request].values.push(values.clone());
        requests[request].columns.extend(columns);
        Some(Share { round: self.round.clone(), pass: pass.clone(), request })
    }

    /// Says that this flow asks for no more.
    pub fn decide(&self) {
        self.undecided.lock().take();
    }
}

impl Share {
    /// The rows with the values that were asked for, among others; or `None` if they weren't kept, as they were too many or
    /// nobody shares the pass. All that it keeps take `max_bytes` at most. The first flow to call this runs the pass, and if
    /// that task is dropped, the next takes over.
    pub async fn rows(&self, rescan: &Rescan<'_>, max_bytes: usize) -> Result<Option<&[Changes]>> {
        self.round.decided.lock().await.recv().await;
        let found = self.pass.found.get_or_try_init(|| self.pass.run(rescan, max_bytes)).await?;
        Ok(found[self.request].as_deref())
    }
}

impl Pass {
    async fn run(&self, rescan: &Rescan<'_>, max_bytes: usize) -> Result<Vec<Option<Vec<Changes>>>> {
        let requests = self.requests.lock().clone();
        let is_shared = requests.len() > 1 || requests[0].values.len() > 1;
        let table = |it: &Request| HashTable::new(Changes::concat(&it.values), &Vec::from_iter(0..it.key.len()));
        let tables = Vec::from_iter(requests.iter().filter(|_| is_shared).map(table));
        let (mut found, mut bytes) = (vec![is_shared.then(Vec::new); requests.len()], vec![0; requests.len()]);
        let mut rest = self.range.clone();
        while !rest.is_empty() && found.iter().any(Option::is_some) {
            let page = self.trace.page(rescan.store, &rest, rescan.page_rows, Cut::Anywhere).await?;
            rest.start = page.end.clone();
            for (index, (request, table)) in requests.iter().zip(&tables).enumerate() {
                let Some(kept) = &mut found[index] else { continue };
                let columns = Vec::from_iter(request.columns.iter().copied());
                let rows = Rescan { key: &request.key, ..*rescan }.search(&page, table, &columns);
                bytes[index] += rows.as_ref().map_or(0, Changes::bytes);
                kept.extend(rows);
                if bytes.iter().sum::<usize>() > max_bytes {
                    let largest = (0..bytes.len()).max_by_key(|&index| bytes[index]).expect("a request");
                    (found[largest], bytes[largest]) = (None, 0);
                }
            }
            tokio::task::yield_now().await;
        }
        Ok(found)
    }
}
