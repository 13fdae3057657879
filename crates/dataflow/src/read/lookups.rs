//! [`Lookup`]s at a committed epoch: choosing the key or the index that leads to the rows, and asking their owners.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{RecordBatch, UInt32Array, new_empty_array};
use futures::future::try_join_all;
use parking_lot::Mutex;
use seamline_core::cluster::{Lookup, MAX_LOOKUP_BYTES, Top};
use seamline_core::expr::Selection;
use seamline_core::ipc::batch_of;
use seamline_core::plan::SortKey;
use seamline_core::{Catalog, Changes, Commit, RelationId, Result, SqlState};

use super::Reader;
use super::access::AccessPath;
use crate::graph::rows_of;
use crate::lookup::{Limit, LookedUp, LookupRead, Target};
use crate::request::{Ask, Reply};
use crate::selection::{Span, pinned_keys};
use crate::{Caller, Host};

/// The most keys of one lookup.
const MAX_KEYS: usize = 1024;

/// Serves the lookups at all commits that have one catalog.
pub struct Lookups {
    reader: Reader,
    catalog: Arc<Catalog>,
    /// Those of the relations that have been asked for so far.
    paths: Mutex<BTreeMap<RelationId, Arc<[AccessPath]>>>,
}

/// A lookup, in the terms of one access path.
struct Route<'a> {
    path: &'a AccessPath,
    target: Target,
    selection: Selection,
    columns: Vec<usize>,
}

impl Lookups {
    /// For the commits that have this `catalog`.
    pub fn new(host: &Host, caller: &Arc<dyn Caller>, catalog: Arc<Catalog>) -> Self {
        Self { reader: Reader::new(host, caller), catalog, paths: Mutex::default() }
    }

    /// That catalog.
    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.catalog
    }

    /// See [`Snapshot::look_up`](seamline_core::cluster::Snapshot::look_up).
    pub async fn look_up(&self, commit: &Commit, lookup: &Lookup) -> Result<Option<RecordBatch>> {
        let id = lookup.read.relation;
        self.reader.check_read(commit, &self.catalog, &lookup.read).await?;
        let paths = self.paths.lock().entry(id).or_insert_with(|| AccessPath::all(&self.catalog, id).collect()).clone();
        let Some(route) = Route::best(&paths, commit, lookup) else { return Ok(None) };

        let shares = by_owner(&route, commit);
        let max_bytes = MAX_LOOKUP_BYTES / shares.len().max(1);
        let asked = shares.into_iter().map(|(owner, target)| self.ask(commit, &route, owner, target, max_bytes));
        let mut parts = Vec::new();
        for found in try_join_all(Vec::from_iter(asked)).await? {
            match found {
                LookedUp::Nothing => {}
                LookedUp::Rows(rows) => parts.push(rows),
                LookedUp::TooMuch => return Ok(None),
            }
        }
        if parts.is_empty() {
            let types = route.path.layout.types();
            return Ok(Some(batch_of(
                route.columns.iter().map(|&column| new_empty_array(&types[column])).collect(),
                0,
            )));
        }
        Ok(copies(&Changes::concat(&parts)))
    }

    async fn ask(
        &self,
        commit: &Commit,
        Route { path, selection, columns, .. }: &Route<'_>,
        owner: usize,
        target: Target,
        max_bytes: usize,
    ) -> Result<LookedUp> {
        let member = &commit.members[owner];
        let read = Arc::new(LookupRead {
            manifest: member.manifest,
            arrangement: rows_of(path.relation),
            target,
            filter: selection.filter.as_ref().map(Into::into),
            finalizer: path.finalizer.clone(),
            columns: columns.clone(),
            max_bytes,
        });
        match self.reader.ask(&mut Some(member.address.clone()), || Ask::Lookup(read.clone())).await? {
            Reply::Lookup(found) => Ok(found),
            _ => Err(SqlState::INTERNAL.error("the wrong reply to a lookup")),
        }
    }
}

impl<'a> Route<'a> {
    fn best(paths: &'a [AccessPath], commit: &Commit, lookup: &Lookup) -> Option<Self> {
        let mut routes =
            paths.iter().filter(|path| !path.has_copies).filter_map(|path| Self::new(path, commit, lookup)).peekable();
        let by_own_key = routes.next_if(|it| it.path.columns.is_none() && matches!(it.target, Target::Keys { .. }));
        by_own_key.or_else(|| routes.max_by_key(Self::narrowness))
    }

    /// `None` if that path would have to be scanned.
    fn new(path: &'a AccessPath, commit: &Commit, Lookup { read, top }: &Lookup) -> Option<Self> {
        let ((selection, columns), layout) = (path.translate(read, &commit.trailing)?, &*path.layout);
        let partition_count = commit.ownership.partition_count();
        let keys = pinned_keys(&selection, layout, MAX_KEYS).map(|keys| Target::Keys { keys, partition_count });
        if keys.is_some() && path.depth() == layout.key().len() {
            return Some(Self { path, target: keys?, selection, columns });
        }
        let span = Span::of(&selection, layout, path.depth(), partition_count);
        let (fixed, free) = layout.order()[..path.depth()].split_at(span.fixed);
        // Rows that lack a pin's value would take the places of wanted ones.
        let has_all_pins = selection.pins.iter().all(|pin| fixed.iter().any(|by| by.column == pin.column));
        let limit = top.as_ref().filter(|_| has_all_pins).and_then(|top| limit(top, path, free));
        let is_narrower = if keys.is_some() { span.columns > layout.key().len() } else { span.fixed > 0 };
        let target = if is_narrower || limit.is_some() { Target::Range(span, limit) } else { keys? };
        Some(Self { path, target, selection, columns })
    }

    /// Is greater for one that is likely to look at fewer rows.
    fn narrowness(&self) -> (bool, usize, bool) {
        // A salt narrows nothing.
        let key_len = self.path.layout.key().len();
        let told = |columns: usize| columns - usize::from(self.path.salting.is_some() && columns >= key_len);
        match &self.target {
            Target::Keys { .. } => (true, told(key_len), false),
            Target::Range(span, limit) => (span.partitions.len() == 1, told(span.columns), limit.is_some()),
        }
    }
}

/// How to take the `top` rows of a range that is `stored` in this order, if they lie at one of its ends.
fn limit(top: &Top, path: &AccessPath, stored: &[SortKey]) -> Option<Limit> {
    let order = Vec::from_iter(top.order.iter().map(|by| SortKey { column: path.place(by.column), ..*by }));
    let reversed = |by: &SortKey| SortKey { descending: !by.descending, nulls_first: !by.nulls_first, ..*by };
    let stored = stored.get(..order.len())?;
    let is_backward = stored.iter().map(reversed).eq(order.iter().copied());
    (is_backward || stored == order).then_some(Limit { top: Top { order, count: top.count }, is_backward })
}

/// The members that have a part of a route's target, each with that.
fn by_owner(Route { path, target, .. }: &Route, commit: &Commit) -> Vec<(usize, Target)> {
    match target {
        Target::Range(span, _) => span.owners(commit).into_iter().map(|owner| (owner, target.clone())).collect(),
        Target::Keys { keys, partition_count } => {
            let mut owned = BTreeMap::<_, Vec<u32>>::new();
            for (row, partition) in (0..).zip(path.layout.of_key().partitions(keys, *partition_count)) {
                owned.entry(commit.ownership.owner(partition)).or_default().push(row);
            }
            let share = |rows: Vec<u32>| Target::Keys {
                keys: if rows.len() == keys.len() { keys.clone() } else { keys.take(&rows.into()) },
                partition_count: *partition_count,
            };
            owned.into_iter().map(|(owner, rows)| (owner, share(rows))).collect()
        }
    }
}

/// Each row as many times as its weight says, unless that is too much for a lookup.
fn copies(rows: &Changes) -> Option<RecordBatch> {
    assert!(rows.weights.iter().all(|&weight| weight > 0), "a committed epoch has a row that was never added");
    if rows.weights.iter().all(|&weight| weight == 1) {
        return Some(rows.to_batch());
    }
    let sizes =
        rows.row_bytes().into_iter().zip(&rows.weights).map(|(bytes, &weight)| bytes.saturating_mul(weight as usize));
    let indices = (0..).zip(&rows.weights).flat_map(|(row, &weight)| std::iter::repeat_n(row, weight as usize));
    (sizes.fold(0, usize::saturating_add) <= MAX_LOOKUP_BYTES)
        .then(|| rows.take(&UInt32Array::from(Vec::<u32>::from_iter(indices))).to_batch())
}
