//! One worker's part of a [lookup](seamline_core::cluster::Lookup): all the rows of some keys or of a range, or the first of a range.
//!
//! Unlike a read it has no pages. Once its rows prove to be many or its filter costly, it gives up.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use seamline_core::cancel::Cancel;
use seamline_core::cluster::Top;
use seamline_core::{Changes, Extent, Result, SqlState};
use seamline_store::{ArrangementId, Cut, Key, Sorted, Store, Trace};
use serde::{Deserialize, Serialize};

use crate::Host;
use crate::graph::Finalizer;
use crate::host::run_on;
use crate::scalar::{Scalar, truth};
use crate::selection::{CHEAP_PAGE_WORK, SMALL_PAGE_WORK, Span, rows_in};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LookupRead {
    pub manifest: Extent,
    pub arrangement: ArrangementId,
    pub target: Target,
    pub filter: Option<Scalar>,
    pub finalizer: Option<Arc<Finalizer>>,
    pub columns: Vec<usize>,
    pub max_bytes: usize,
}

/// Where the rows lie.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Target {
    Keys {
        #[serde(with = "crate::compact")]
        keys: Changes,
        partition_count: usize,
    },
    Range(Span, Option<Limit>),
}

/// The first rows in the stored order, or in its reverse.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Limit {
    pub top: Top,
    pub is_backward: bool,
}

/// What a lookup comes to.
#[derive(Serialize, Deserialize)]
pub(crate) enum LookedUp {
    Nothing,
    Rows(#[serde(with = "crate::compact")] Changes),
    TooMuch,
}

impl LookupRead {
    /// Whether it is over in microseconds if its blocks are in memory.
    pub fn is_small(&self) -> bool {
        !matches!(&self.target, Target::Range(span, _) if span.partitions.len() > 1)
    }

    pub async fn run(self: Arc<Self>, host: &Host) -> Result<LookedUp> {
        let within = |work| Cancel::after(work, || SqlState::POSTPONED.error("the lookup is costly"));
        let tried = if self.is_small() {
            within(SMALL_PAGE_WORK).run(pin!(self.find(host))).await
        } else {
            let lent = host.clone();
            run_on(&host.reading, within(CHEAP_PAGE_WORK).run(Box::pin(async move { self.find(&lent).await }))).await
        };
        tried.unwrap_or(Ok(LookedUp::TooMuch))
    }

    async fn find(&self, host: &Host) -> Result<LookedUp> {
        let (store, mut finalizer) = (host.store.for_reads(), self.finalizer.clone());
        let Some(trace) = rows_in(&store, self.manifest, self.arrangement, &mut finalizer).await? else {
            return Ok(LookedUp::Nothing);
        };
        let wanted =
            [&self.columns[..], self.filter.as_ref().map_or(&[][..], |filter| filter.expr().columns())].concat();
        let wanted = Some(&wanted[..]).filter(|it| finalizer.is_none() && it.len() < trace.layout().types().len());
        let search = Search { read: self, host, store: &store, trace: &trace, finalizer: finalizer.as_deref(), wanted };
        let rows = match &self.target {
            Target::Keys { keys, partition_count } => search.keys(keys, *partition_count).await?,
            Target::Range(span, limit) => Box::pin(search.span(span, limit.as_ref())).await?,
        };
        Ok(match rows {
            None => LookedUp::TooMuch,
            Some(rows) if rows.is_empty() => LookedUp::Nothing,
            Some(rows) => LookedUp::Rows(rows.project(&self.columns)),
        })
    }
}

/// A lookup under way. Its methods give `None` for too many rows.
struct Search<'a> {
    read: &'a LookupRead,
    host: &'a Host,
    store: &'a Store,
    trace: &'a Trace,
    /// If the trace has a view's totals in place of its rows.
    finalizer: Option<&'a Finalizer>,
    /// The columns to unpack, unless that is all of them.
    wanted: Option<&'a [usize]>,
}

impl Search<'_> {
    async fn keys(&self, keys: &Changes, partition_count: usize) -> Result<Option<Changes>> {
        let keys = Sorted::new(&self.trace.layout().of_key(), keys, partition_count);
        let located = self.trace.locate_within(self.store, &keys, self.host.tuning.put_bytes).await?;
        let Some(located) = located.filter(|it| it.bytes() <= self.read.max_bytes) else { return Ok(None) };
        self.selected(located.all(self.wanted).await?.changes).map(Some)
    }

    async fn span(&self, span: &Span, limit: Option<&Limit>) -> Result<Option<Changes>> {
        let (mut parts, mut bytes) = (Vec::new(), 0);
        let joined = |parts: &[Changes]| match (parts, limit) {
            ([], _) => Ok(self.trace.layout().nothing()),
            ([_, _, ..], Some(Limit { top, .. })) => {
                let all = Changes::concat(parts);
                top.among(&all.columns).map(|best| all.take(&best))
            }
            _ => Ok(Changes::concat(parts)),
        };
        for range in span.ranges() {
            let Some(found) = self.range(range, limit).await? else { return Ok(None) };
            bytes += found.iter().map(Changes::bytes).sum::<usize>();
            parts.extend(found);
            if bytes > self.read.max_bytes {
                parts = vec![joined(&parts)?];
                bytes = parts[0].bytes();
            }
            if bytes > self.read.max_bytes {
                return Ok(None);
            }
        }
        joined(&parts).map(Some)
    }

    /// The selected rows of a range within one partition: all, or at least as many from one end as the `limit` wants.
    async fn range(&self, mut rest: Range<Key>, limit: Option<&Limit>) -> Result<Option<Vec<Changes>>> {
        let (store, mut parts, mut bytes) = (self.store, Vec::new(), 0);
        let (most_rows, is_backward) =
            (self.trace.rows_in(self.read.max_bytes), limit.is_some_and(|it| it.is_backward));
        let mut lacking = limit.map_or(usize::MAX, |limit| limit.top.count);
        let mut step = lacking.min(most_rows);
        while lacking > 0 && !rest.is_empty() {
            let mut unread = rest.clone();
            if is_backward {
                unread.start = self.trace.start_before(store, &rest, step).await?;
                rest.end = unread.start.clone();
            }
            // A backward step must be read to its end, as that has the best rows.
            while !unread.is_empty() {
                let page =
                    self.trace.page(store, &unread, if is_backward { most_rows } else { step }, Cut::Anywhere).await?;
                bytes += page.bytes();
                if bytes > self.read.max_bytes {
                    return Ok(None);
                } else if page.rows() > 0 {
                    let stored = match self.finalizer {
                        Some(_) => page.sorted(None).changes().clone(),
                        None => page.present(self.wanted),
                    };
                    let rows = self.selected(stored)?;
                    lacking = lacking.saturating_sub(rows.net_rows() as usize);
                    parts.extend((!rows.is_empty()).then_some(rows));
                }
                if !is_backward {
                    rest.start = page.end;
                    break;
                }
                unread.start = page.end;
            }
            step = (2 * step).min(most_rows);
        }
        Ok(Some(parts))
    }

    fn selected(&self, mut rows: Changes) -> Result<Changes> {
        if let Some(finalizer) = self.finalizer {
            rows = finalizer.rows(&*self.host.compiler, self.trace.layout().key().len(), &rows)?;
        }
        let Some(filter) = &self.read.filter else { return Ok(rows) };
        Ok(rows.filter(&truth(&filter.evaluate(&*self.host.compiler, &rows)?)))
    }
}
