//! Minimums, maximums and top-Ns whose backfill keeps only the best rows of each group.
//!
//! ```text
//!   [bids] --Pass, truncate--> [best rows, fences] --Truncated--+--> the winners of most groups
//!      |                                                        +--> [exhausted keys], replicated
//!      +-----Pipeline, semi-join with the exhausted keys--> [all their rows] --TopN--> the winners of the others
//! ```
//!
//! A group is *exhausted* while fewer rows than it needs lie before its [fence](seamline_store::Truncator). The semi-join then
//! *refills* it within the same epoch, by the rescan with which any broadcast join answers a change to its small side. So the view
//! is exact at every epoch, whichever rows were dropped.
//!
//! Random deletions hardly ever exhaust a group, as insertions replenish it. If the winners themselves are being deleted, the view is
//! built again with all its rows, in the background: once a large group has lost half of its reserve, or after a few refills.

use arrow::datatypes::DataType;
use seamline_core::catalog::View;
use seamline_core::cluster::Sample;
use seamline_core::expr::{Compiler, Expr};
use seamline_core::index::{Index, Supply, Truncation};
use seamline_core::plan::{JoinKind, Ranking, SortKey};
use seamline_core::statistics::SampledKeys;
use seamline_core::{Catalog, Changes, RelationId, memory};
use seamline_store::Layout;

use super::lower::{Best, Lowering, Stream, Top};
use super::{Flow, Graphs, Truncatable, hot_keys, list_index_candidates, rows_of};
use crate::Host;
use crate::operator::{FilterProject, Operator, TopN, Truncated};
use crate::output::{Probe, Transform, is_read, spread};
use crate::scalar::{Scalar, truth};

/// The greatest limit of a top-N that is truncated.
const MAX_LIMIT: u64 = 1000;
/// Into how many steps each thread cuts its share of a scan at most, unless that is large. Each step keeps a reserve of every group.
const STEPS_PER_THREAD: f64 = 2.0;
/// A step ends once it holds one part in this many of the memory.
const STEP_MEMORY_SHARE: u64 = 64;
/// About what a step holds for a row that it has yet to drop, in bytes.
const HELD_ROW_BYTES: u64 = 48;

/// The fewest rows that a step keeps of a group whose best `limit` are wanted. Under random churn, a group that S steps have
/// truncated to R rows each lacks a winner for a share of about S / (S + 1)^R of the time.
fn reserve(limit: u64) -> usize {
    2 * limit as usize + 6
}

/// Chooses the truncations of a view that is about to be created on so many `workers`, from a `sample` of some columns of a
/// relation, and lists the index candidates that it then has.
pub async fn choose_truncations<F>(
    catalog: &Catalog,
    view: &mut View,
    (host, workers): (&Host, usize),
    sample: impl Fn(RelationId, Vec<usize>) -> F,
) where
    F: Future<Output = Option<Sample>>,
{
    // One that keeps its broadcast joins is never built again without them.
    let is_open = !view.has_state() && view.truncations.is_empty() && !view.keeps_broadcasts;
    if is_open && view.plan.upstream().into_iter().all(|upstream| catalog.get(upstream).is_some()) {
        let mut graphs = Graphs::default();
        let all = graphs.lower(catalog, catalog.next_id(), view).truncatable;
        let max_rows = (host.tuning.output_bytes / STEP_MEMORY_SHARE / HELD_ROW_BYTES) as f64 / all.len() as f64;
        for (number, it) in all.into_iter().enumerate().filter(|(_, it)| !it.wants_oldest) {
            if view.shares_indexes && it.index.as_ref().is_some_and(|index| is_worth_sharing(catalog, index)) {
                continue;
            }
            let width = graphs.layout(catalog, it.relation).types().len();
            let read = Vec::from_iter((0..width).filter(|&column| is_read(&it.transforms, column)));
            let Some(sample) = sample(it.relation, read.clone()).await else { continue };
            let (threads, began) = ((workers * host.threads) as f64, (host.processor_time)());
            let (rows_per_thread, sampled) = (sample.relation_rows as f64 / threads, sample.rows.len() as f64);
            if !sample.is_beyond_memory
                && let max_bytes = (host.tuning.output_bytes / STEP_MEMORY_SHARE) as usize
                && let Some(Some(keys)) = memory::limited(max_bytes, || it.keys_of(sample, &read, &*host.compiler))
                && let nanos = (host.processor_time)().saturating_sub(began).as_nanos() as f64 / sampled
                && Truncated::can_refill(&host.tuning, rows_per_thread, nanos)
                && it.pays(&keys, host, threads, max_rows)
            {
                let hot_keys = if it.keys.is_empty() { Vec::new() } else { hot_keys::of_truncation(&keys, workers) };
                view.truncations.push(Truncation { number, index: it.index, hot_keys });
            }
        }
    }
    list_index_candidates(catalog, view);
}

/// Whether `index` is there or on its way, or is wanted by so many views that their changes are better stored once for all.
fn is_worth_sharing(catalog: &Catalog, index: &Index) -> bool {
    const MAX_TRUNCATED_COPIES: usize = 4;
    let views = || catalog.views().map(|(_, view)| view);
    let candidates = views().flat_map(|view| &view.index_candidates).filter(|it| it.supply != Supply::Private);
    let copies = views().flat_map(|view| &view.truncations).flat_map(|it| &it.index);
    views().flat_map(|view| &view.index).chain(candidates.map(|it| &it.index)).any(|it| it.has_rows_of(index))
        || copies.filter(|it| it.merged(index).is_some()).count() >= MAX_TRUNCATED_COPIES
}

/// The column of a relation that a `column` after some filters and projections is a copy of, if any.
fn stored_column(transforms: &[Transform], column: usize) -> Option<usize> {
    transforms.iter().try_rfold(column, |column, transform| match transform {
        Transform::Project(values) => match values[column].expr() {
            Expr::Column(origin) => Some(*origin),
            Expr::Call { .. } => None,
        },
        _ => Some(column),
    })
}

impl Truncatable {
    /// A sample of its rows' keys, from one of the columns that it `read`s of its relation. `None` if a row of that fails.
    fn keys_of(&self, sample: Sample, read: &[usize], compiler: &dyn Compiler) -> Option<Sample> {
        let sampled = Some(sample.rows.len()).filter(|&rows| rows > 0)?;
        let places = (0..=*read.last()?).map(|column| read.binary_search(&column).unwrap_or(0));
        let rows = sample.rows.project(&Vec::from_iter(places));
        let rows = self.transforms.iter().try_fold(rows, |rows, transform| match transform {
            Transform::Filter(test) => Some(rows.filter(&truth(&test.evaluate(compiler, &rows).ok()?))),
            Transform::Project(values) => {
                let columns = values.iter().map(|value| value.evaluate(compiler, &rows).ok()).collect::<Option<_>>()?;
                Some(Changes { columns, ..rows })
            }
            _ => None,
        })?;
        let relation_rows = (sample.relation_rows as f64 * rows.len() as f64 / sampled as f64) as u64;
        Some(Sample { rows: rows.project(&self.keys), relation_rows, ..sample })
    }

    /// Whether the steps of so many `threads` are likely to drop most rows, by a sample of their `keys`. They must begin
    /// to within `max_rows`, or they end for want of memory.
    fn pays(&self, keys: &Sample, host: &Host, threads: f64, max_rows: f64) -> bool {
        let rows = (keys.relation_rows as f64 / threads / STEPS_PER_THREAD).min(host.tuning.step_rows as f64);
        let reserve = host.tuning.reserve_rows(reserve(self.limit)) as f64;
        let (is_large, rows) = (rows >= host.tuning.sort_rows as f64, rows.min(max_rows));
        let kept = match SampledKeys::of(&keys.rows.columns) {
            // Thinning the rows by the reserve leaves about the groups that are larger, and the others in proportion to their rows.
            Some(keys) => keys.distinct_in(rows / reserve) * reserve,
            None => spread::KEYS as f64 * reserve,
        };
        is_large && 3.0 * kept <= rows
    }
}

impl Lowering<'_> {
    /// The rows that `top` wants, if that is one of the view's truncations.
    pub(super) fn truncate(&mut self, rows: &Stream, top @ Top { keys, ranking, limit, .. }: Top) -> Option<Best> {
        let [(flow, transforms)] = &rows.branches[..] else { return None };
        let Flow { operator: Operator::Pass(_), upstream: Some(relation), .. } = self.flows[*flow] else { return None };
        let order = Vec::from_iter(top.order.iter().copied().filter(|by| !keys.contains(&by.column)));
        let is_plain = transforms.iter().all(|it| matches!(it, Transform::Filter(_) | Transform::Project(_)));
        if !is_plain || order.is_empty() || ranking == Ranking::DenseRank || limit > MAX_LIMIT {
            return None;
        }
        let index = self.index_for(rows, &Layout::new(rows.types.clone(), keys, &order)).map(|(index, _)| index);
        let is_age = match rows.types[order[0].column] {
            DataType::Timestamp(..) | DataType::Date32 => true,
            _ => stored_column(transforms, order[0].column)
                .is_some_and(|column| self.layout(rows_of(relation)).key_columns().last() == Some(&column)),
        };
        let number = self.truncatable.len();
        self.truncatable.push(Truncatable {
            relation,
            transforms: transforms.clone(),
            keys: keys.to_vec(),
            limit,
            wants_oldest: is_age && !order[0].descending,
            index,
        });

        let salt = match self.truncations.iter().find(|it| it.number == number)?.hot_keys.clone() {
            _ if keys.is_empty() => Transform::Spread,
            hot if !hot.is_empty() => Transform::SpreadHot { key: keys.to_vec(), hot },
            _ => return Some(Best::Winners(self.truncated_top_n(rows, Top { order: &order, ..top }))),
        };
        let width = rows.types.len();
        let salted = Stream { types: [&rows.types[..], &[DataType::Int32]].concat(), ..rows.clone().then(salt) };
        let winners = self.truncated_top_n(&salted, Top { keys: &[keys, &[width]].concat(), order: &order, ..top });
        Some(Best::Shortlist(winners.select(&Vec::from_iter(0..width))))
    }

    fn truncated_top_n(&mut self, rows: &Stream, top @ Top { keys, order, ranking, limit }: Top) -> Stream {
        let (width, passing) = (rows.types.len(), |column| Transform::Filter(Scalar::from(&Expr::Column(column))));
        let (columns, with) = (Vec::from_iter(0..width), |more: &[DataType]| [&rows.types[..], more].concat());
        let marked_order = [&[order[0], SortKey::ascending(width)], &order[1..]].concat();
        let marked = rows.clone().then(Transform::Truncate(reserve(limit)));
        let best = self.arrange(&marked, Layout::new(with(&[DataType::Int16]), keys, &marked_order));

        let filter_project = FilterProject::clear(width + 1);
        let top_n = TopN { filter_project, order: marked_order, ranking, limit, winners: None };
        let types = with(&[DataType::Boolean, DataType::Boolean, DataType::Boolean, DataType::Int64]);
        let heads = self.flow(Operator::Truncated(Truncated { top_n }), vec![best], types, None);
        let [winners, low, exhausted] = [0, 1, 2].map(|mark| heads.clone().then(passing(width + mark)));
        let (exhausted, key) = (exhausted.select(keys), Vec::from_iter(0..keys.len()));
        let exhausted = self.arrange(&exhausted, Layout::new(exhausted.types.clone(), &key, &[]).replicated());
        self.arrange(&low.select(&[]), Layout::new(Vec::new(), &[], &[]));

        let (id, key) = (self.probe_count, keys.to_vec());
        self.probe_count += 1;
        self.exhausted.push(exhausted);
        let probe = Probe { id, right: exhausted, kind: JoinKind::Mark, key, width, ranges: None, condition: None };
        let refilled = rows.clone().then(Transform::Probe(probe)).then(passing(width)).select(&columns);
        let first_of_refill = self.flows.len();
        let others = self.top_n(&refilled, top);
        // They nearly always have nothing to do, so they get no stages of their own, and catch up on what is exhausted meanwhile.
        let stage = self.flows[heads.branches[0].0].stage;
        self.flows[first_of_refill..].iter_mut().for_each(|flow| (flow.stage, flow.upstream) = (stage, None));

        let winners = winners.select(&[&columns[..], &[width + 3]].concat());
        Stream { key: Some(keys.to_vec()), ..Stream::union(vec![winners, others]).expect("two inputs") }
    }
}
