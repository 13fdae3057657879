//! A cluster in memory: tables are batches, and a view is recomputed, slowly and obviously, whenever it is read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::SystemTime;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, BooleanArray, Decimal128Array, Int64Array, RecordBatch,
    TimestampMicrosecondArray, UInt32Array, new_empty_array,
};
use arrow::compute::{SortOptions, cast, concat_batches, filter_record_batch, take};
use arrow::datatypes::{DataType, Decimal128Type, Int64Type};
use arrow::row::{RowConverter, SortField};
use async_trait::async_trait;
use futures::stream::{self, BoxStream, StreamExt};
use seamline_core::catalog::{Definition, Kind, Relation};
use seamline_core::clock::Uptime;
use seamline_core::cluster::{
    Cluster, Command, Outcome, PartitionScan, Producer, Read, Snapshot, Status, Stored, Subject,
};
use seamline_core::expr::{Compiler, Expr, Selection};
use seamline_core::ipc::batch_of;
use seamline_core::plan::{Aggregate, JoinKind, Pick, Plan, RangeJoin, Ranking, SortKey};
use seamline_core::subscription::ChangeFeedEvent;
use seamline_core::write::{Action, Dml, Write};
use seamline_core::{Catalog, Epoch, RelationId, Result, SqlState, terms};
use seamline_sql::SqlCompiler;

#[derive(Clone, Default)]
pub struct Memory {
    pub catalog: Arc<Catalog>,
    tables: BTreeMap<RelationId, RecordBatch>,
}

impl Memory {
    pub fn create(&mut self, relation: Relation) {
        let id = self.catalog.next_id();
        self.tables.insert(
            id,
            batch_of(relation.columns.iter().map(|column| new_empty_array(&column.data_type)).collect(), 0),
        );
        Arc::make_mut(&mut self.catalog).apply(&Definition::Create(id, relation));
    }

    pub fn apply(&mut self, write: Write) -> Result<()> {
        let (table, action) = match write {
            Write::Put(put) => {
                self.tables.insert(put.table, stack(&[self.tables[&put.table].clone(), put.rows]));
                return Ok(());
            }
            Write::Dml(Dml { table, action, .. }) => (table, action),
            Write::Replay(_) | Write::Transaction(_) => panic!("a statement is a put or a DML statement"),
        };
        let old = &self.tables[&table];
        let without = |rows: &[usize]| pick(old, (0..old.num_rows()).filter(|row| !rows.contains(row)).map(Some));
        let new = match action {
            Action::DeleteAmong { .. } => unreachable!("no statement deletes by keys"),
            Action::Delete(selection) => without(&selected(old, &selection)?),
            Action::Update(selection, row) => {
                let rows = selected(old, &selection)?;
                stack(&[without(&rows), project(&pick(old, rows.into_iter().map(Some)), &row)?])
            }
            Action::Insert { rows, on_conflict } => {
                let Kind::Table { key } = &self.catalog.get(table).unwrap().kind else { panic!("not a table") };
                let (old_keys, new_keys) = (keys(old, key), keys(&rows, key));
                let (mut parts, mut replaced) = (Vec::new(), Vec::new());
                for (index, key) in new_keys.iter().enumerate() {
                    match (old_keys.iter().position(|old| old == key), &on_conflict) {
                        (None, _) => parts.push(rows.slice(index, 1)),
                        (Some(row), Some(update)) => {
                            let both = beside(&old.slice(row, 1), &rows.slice(index, 1));
                            if !passing(&both, update.filter.as_ref())?.is_empty() {
                                replaced.push(row);
                                parts.push(project(&both, &update.row)?);
                            }
                        }
                        (Some(_), None) => {}
                    }
                }
                stack(&[vec![without(&replaced)], parts].concat())
            }
        };
        self.tables.insert(table, new);
        Ok(())
    }

    pub fn set_rows(&mut self, table: RelationId, rows: RecordBatch) {
        self.tables.insert(table, rows);
    }

    pub fn rows(&self, id: RelationId) -> Result<RecordBatch> {
        match self.catalog.get(id).unwrap().view() {
            Some(view) => self.compute(&view.plan),
            None => Ok(self.tables[&id].clone()),
        }
    }

    fn compute(&self, plan: &Plan) -> Result<RecordBatch> {
        Ok(match plan {
            Plan::Recursion(_) | Plan::WorkTable(_) => unreachable!("recursive views are tested on a cluster"),
            Plan::Unit => batch_of(Vec::new(), 1),
            Plan::Now => batch_of(vec![Arc::new(TimestampMicrosecondArray::from(vec![0]))], 1),
            Plan::Scan { relation, columns } => self.rows(*relation)?.project(columns)?,
            Plan::Filter(input, test) => {
                let rows = self.compute(input)?;
                filter_record_batch(&rows, evaluate(&rows, test)?.as_boolean())?
            }
            Plan::Unnest { input, kept, lists } => {
                let rows = self.compute(input)?;
                let (kept, lists) = (rows.project(kept)?, project(&rows, lists)?);
                let elements = lists.columns().iter().map(|list| list.as_list::<i32>().values().slice(0, 0));
                let none = beside(&kept.slice(0, 0), &batch_of(elements.collect(), 0));
                let kept = seamline_core::Changes::of(&kept, 1);
                let parts = kept.unnest(lists.columns(), 20).map(|part| batch_of(part.columns.clone(), part.len()));
                stack(&Vec::from_iter([none].into_iter().chain(parts)))
            }
            Plan::Project(input, values) => project(&self.compute(input)?, values)?,
            Plan::Union(inputs) => stack(&inputs.iter().map(|input| self.compute(input)).collect::<Result<Vec<_>>>()?),
            Plan::Aggregate { input, keys, aggregates, .. } => {
                let rows = self.compute(input)?;
                let groups = if keys.is_empty() { vec![(0..rows.num_rows()).collect()] } else { groups(&rows, keys) };
                let keys = pick(&rows.project(keys)?, groups.iter().map(|group| group.first().copied()));
                beside(
                    &keys,
                    &batch_of(aggregates.iter().map(|call| aggregate(&rows, &groups, *call)).collect(), groups.len()),
                )
            }
            Plan::Join { left, right, kind, on, condition, .. } => {
                join(self.compute(left)?, self.compute(right)?, *kind, on, condition.as_ref(), |_, _| true)?
            }
            Plan::RangeJoin(range_join) => {
                let RangeJoin { inputs, kind, on, ranges, condition, .. } = &**range_join;
                let sides = [self.compute(&inputs[0])?, self.compute(&inputs[1])?];
                let end = |side: usize, end: usize, row| {
                    sides[side].column(ranges[side][end]).as_primitive::<Int64Type>().iter().nth(row).flatten()
                };
                let is_ordered = |low: Option<i64>, high| low.is_some() && low <= high;
                let overlaps = |a, b| is_ordered(end(0, 0, a), end(1, 1, b)) && is_ordered(end(1, 0, b), end(0, 1, a));
                join(sides[0].clone(), sides[1].clone(), *kind, on, condition.as_ref(), overlaps)?
            }
            Plan::TopN { input, keys, order, ranking, limit, .. } => {
                let rows = self.compute(input)?;
                let (order, mut kept) = (sort_keys(&rows, order), Vec::new());
                for group in groups(&rows, keys) {
                    for &row in &group {
                        let before = group.iter().filter(|&&other| order[other] < order[row]);
                        let rank = 1 + match ranking {
                            Ranking::RowNumber => {
                                group.iter().filter(|&&other| (&order[other], other) < (&order[row], row)).count()
                            }
                            Ranking::Rank => before.count(),
                            Ranking::DenseRank => before.map(|&other| &order[other]).collect::<BTreeSet<_>>().len(),
                        };
                        kept.extend((rank as u64 <= *limit).then_some((Some(row), rank as i64)));
                    }
                }
                let ranks = Int64Array::from_iter_values(kept.iter().map(|kept| kept.1));
                with_column(&pick(&rows, kept.iter().map(|kept| kept.0)), ranks)
            }
            Plan::Window { input, keys: by, order, functions, .. } => {
                let rows = self.compute(input)?;
                let mut places = Vec::from_iter(keys(&rows, by).into_iter().zip(sort_keys(&rows, order)).zip(0..));
                places.sort();
                let number = |is_same: fn(&_, &_) -> bool| {
                    let stretches = (0..).zip(places.chunk_by(|a, b| is_same(&a.0, &b.0)));
                    Int64Array::from(Vec::from_iter(stretches.flat_map(|(number, rows)| vec![number; rows.len()])))
                };
                let rows = pick(&rows, places.iter().map(|place| Some(place.1)));
                let numbered = with_column(&with_column(&rows, number(|a, b| a.0 == b.0)), number(|a, b| a == b));
                beside(&rows, &project(&numbered, functions)?)
            }
            Plan::Compare { input, column, keys: by, bound } => {
                let (rows, bound) = (self.compute(input)?, self.compute(bound)?);
                for (&ours, theirs) in [*column].iter().chain(by).zip(bound.columns()) {
                    assert_eq!(rows.column(ours).data_type(), theirs.data_type());
                }
                let places = BTreeMap::from_iter(keys(&bound, &Vec::from_iter(1..=by.len())).into_iter().zip(0..));
                assert_eq!(places.len(), bound.num_rows());
                let (values, bounds) = (keys(&rows, &[*column]), keys(&bound, &[0]));
                let signs = keys(&rows, by).into_iter().zip(0..).map(|(key, row)| {
                    let place = *places.get(&key).filter(|&&place| bound.column(0).is_valid(place))?;
                    rows.column(*column).is_valid(row).then(|| values[row].cmp(&bounds[place]) as i64)
                });
                with_column(&rows, Int64Array::from_iter(signs))
            }
        })
    }
}

fn join(
    left: RecordBatch,
    right: RecordBatch,
    kind: JoinKind,
    on: &[(usize, usize)],
    condition: Option<&Expr>,
    may_match: impl Fn(usize, usize) -> bool,
) -> Result<RecordBatch> {
    let (left_on, right_on): (Vec<_>, Vec<_>) = on.iter().copied().unzip();
    assert!(on.iter().all(|&(a, b)| left.column(a).data_type() == right.column(b).data_type()));
    let (right_keys, mut pairs) = (keys(&right, &right_on), Vec::new());
    for (row, key) in keys(&left, &left_on).iter().enumerate() {
        let has_key = left_on.iter().all(|&column| left.column(column).is_valid(row));
        let equal: Vec<_> = (0..right.num_rows())
            .filter(|&other| has_key && right_keys[other] == *key && may_match(row, other))
            .map(Some)
            .collect();
        let joined = beside(&pick(&left, equal.iter().map(|_| Some(row))), &pick(&right, equal.iter().copied()));
        let matches = passing(&joined, condition)?;
        pairs.extend((matches.is_empty() && kind == JoinKind::Left).then_some((Some(row), None)));
        pairs.extend(matches.into_iter().map(|index| (Some(row), equal[index])));
    }
    if kind == JoinKind::Mark {
        let marks = (0..left.num_rows()).map(|row| pairs.iter().any(|pair| pair.0 == Some(row)));
        return Ok(with_column(&left, BooleanArray::from_iter(marks)));
    }
    Ok(beside(&pick(&left, pairs.iter().map(|pair| pair.0)), &pick(&right, pairs.iter().map(|pair| pair.1))))
}

fn evaluate(rows: &RecordBatch, expr: &Expr) -> Result<ArrayRef> {
    match expr {
        Expr::Column(index) => Ok(rows.column(*index).clone()),
        Expr::Call { code, arguments, returns, .. } => {
            let values = SqlCompiler.compile(code)?.call(&rows.project(arguments)?)?;
            assert_eq!(values.data_type(), returns);
            Ok(values)
        }
    }
}

fn project(rows: &RecordBatch, values: &[Expr]) -> Result<RecordBatch> {
    Ok(batch_of(values.iter().map(|value| evaluate(rows, value)).collect::<Result<_>>()?, rows.num_rows()))
}

fn passing(rows: &RecordBatch, test: Option<&Expr>) -> Result<Vec<usize>> {
    let passed = test.map(|test| evaluate(rows, test)).transpose()?;
    let passes =
        |&row: &usize| passed.as_ref().is_none_or(|passed| passed.is_valid(row) && passed.as_boolean().value(row));
    Ok((0..rows.num_rows()).filter(passes).collect())
}

/// Honours pins on any column, so a wrong one loses rows.
fn selected(rows: &RecordBatch, selection: &Selection) -> Result<Vec<usize>> {
    let mut passed = passing(rows, selection.filter.as_ref())?;
    for pin in &selection.pins {
        assert_eq!(pin.values.column(0).data_type(), rows.column(pin.column).data_type());
        let (own, pinned) = (keys(rows, &[pin.column]), keys(&pin.values, &[0]));
        passed.retain(|&row| pinned.contains(&own[row]));
    }
    Ok(passed)
}

fn pick(rows: &RecordBatch, indices: impl Iterator<Item = Option<usize>>) -> RecordBatch {
    let indices: UInt32Array = indices.map(|index| index.map(|index| index as u32)).collect();
    batch_of(rows.columns().iter().map(|column| take(column, &indices, None).unwrap()).collect(), indices.len())
}

fn beside(left: &RecordBatch, right: &RecordBatch) -> RecordBatch {
    batch_of([left.columns(), right.columns()].concat(), left.num_rows())
}

fn with_column(rows: &RecordBatch, column: impl Array + 'static) -> RecordBatch {
    beside(rows, &batch_of(vec![Arc::new(column)], rows.num_rows()))
}

fn stack(batches: &[RecordBatch]) -> RecordBatch {
    concat_batches(batches[0].schema_ref(), batches).unwrap()
}

fn sort_keys(rows: &RecordBatch, order: &[SortKey]) -> Vec<Vec<u8>> {
    if order.is_empty() {
        return vec![Vec::new(); rows.num_rows()];
    }
    let columns: Vec<_> = order.iter().map(|key| rows.column(key.column).clone()).collect();
    let fields = order.iter().zip(&columns).map(|(key, column)| {
        SortField::new_with_options(column.data_type().clone(), SortOptions::new(key.descending, key.nulls_first))
    });
    RowConverter::new(fields.collect())
        .unwrap()
        .convert_columns(&columns)
        .unwrap()
        .iter()
        .map(|row| row.data().to_vec())
        .collect()
}

fn keys(rows: &RecordBatch, columns: &[usize]) -> Vec<Vec<u8>> {
    sort_keys(rows, &columns.iter().map(|&column| SortKey::ascending(column)).collect::<Vec<_>>())
}

fn groups(rows: &RecordBatch, columns: &[usize]) -> Vec<Vec<usize>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    keys(rows, columns).into_iter().zip(0..).for_each(|(key, row)| groups.entry(key).or_default().push(row));
    groups.into_values().collect()
}

fn aggregate(rows: &RecordBatch, groups: &[Vec<usize>], call: Aggregate) -> ArrayRef {
    let (index, distinct) = match call {
        Aggregate::CountRows => {
            return Arc::new(Int64Array::from_iter_values(groups.iter().map(|group| group.len() as i64)));
        }
        Aggregate::Count(operand) | Aggregate::Sum(operand) => (operand.column, operand.distinct),
        Aggregate::Min(column) | Aggregate::Max(column) => (column, false),
        Aggregate::Pick { pick: which, column, by, descending } => {
            let (order, values) =
                (sort_keys(rows, &[SortKey { descending, ..SortKey::ascending(by) }]), keys(rows, &[column]));
            let picked = groups.iter().map(|group| {
                let mut group = Vec::from_iter(group.iter().copied().filter(|&row| rows.column(by).is_valid(row)));
                group.sort_by_key(|&row| (&order[row], &values[row]));
                match which {
                    Pick::Mode => Some(group.chunk_by(|&a, &b| order[a] == order[b]).min_by_key(|run| !run.len())?[0]),
                    _ => Some(group[which.rank(group.len() as i64)? as usize]),
                }
            });
            return pick(rows, picked).column(column).clone();
        }
    };
    let (column, keys) = (rows.column(index), keys(rows, &[index]));
    let groups = groups.iter().map(|group| {
        let mut group: Vec<_> = group.iter().copied().filter(|&row| column.is_valid(row)).collect();
        group.sort_by_key(|&row| &keys[row]);
        group.dedup_by(|a, b| distinct && keys[*a] == keys[*b]);
        group
    });
    match (call, column.data_type()) {
        (Aggregate::Min(_), _) => pick(rows, groups.map(|group| group.first().copied())).column(index).clone(),
        (Aggregate::Max(_), _) => pick(rows, groups.map(|group| group.last().copied())).column(index).clone(),
        (Aggregate::Sum(_), DataType::Binary) => Arc::new(BinaryArray::from_iter(groups.map(|group| {
            let mut all: Vec<_> =
                group.iter().flat_map(|&row| terms::decode(column.as_binary::<i32>().value(row))).collect();
            let mut sum = Vec::new();
            terms::encode(&mut all, &mut sum);
            (!group.is_empty()).then_some(sum)
        }))),
        (Aggregate::Sum(_), given) => {
            let wide = DataType::Decimal128(38, if let DataType::Decimal128(_, scale) = given { *scale } else { 0 });
            let values = cast(column, &wide).unwrap();
            let sums = groups.map(|group| {
                group.iter().map(|&row| values.as_primitive::<Decimal128Type>().value(row)).reduce(|a, b| a + b)
            });
            Arc::new(Decimal128Array::from_iter(sums).with_data_type(wide))
        }
        _ => Arc::new(Int64Array::from_iter_values(groups.map(|group| group.len() as i64))),
    }
}

#[async_trait]
impl Snapshot for Memory {
    async fn change_feed(
        &self,
        _: RelationId,
        _: Option<Epoch>,
    ) -> Result<BoxStream<'static, Result<ChangeFeedEvent>>> {
        Err(SqlState::NOT_SUPPORTED.error("it keeps no history"))
    }

    async fn explain(&self, _: Subject) -> Result<Vec<String>> {
        Ok(Vec::new())
    }

    async fn storage(&self) -> Result<BTreeMap<RelationId, Stored>> {
        Ok(BTreeMap::new())
    }

    fn epoch(&self) -> Epoch {
        Epoch(7)
    }

    fn uptime(&self) -> Uptime {
        Uptime::default()
    }

    fn confirmed_time(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH
    }

    fn time(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH
    }

    fn catalog(&self) -> &Arc<Catalog> {
        &self.catalog
    }

    /// In two streams, so that partial results have to be merged.
    async fn read(&self, read: Read) -> Result<Vec<BoxStream<'static, Result<RecordBatch>>>> {
        let rows = self.rows(read.relation)?;
        let (selected, rows) = (selected(&rows, &read.selection)?, rows.project(&read.columns)?);
        let part = |skipped| pick(&rows, selected.iter().copied().skip(skipped).step_by(2).map(Some));
        Ok([0, 1].map(|skipped| stream::iter([Ok(part(skipped))]).boxed()).into())
    }
}

fn read_only<T>() -> Result<T> {
    Err(SqlState::UNAVAILABLE.error("the SQL layer only reads"))
}

#[async_trait]
impl Cluster for Memory {
    async fn snapshot(&self) -> Result<Arc<dyn Snapshot>> {
        Ok(Arc::new(self.clone()))
    }

    async fn write(&self, _: Write) -> Result<u64> {
        read_only()
    }

    async fn produce(&self, _: RelationId, _: &str, _: std::time::Duration) -> Result<Box<dyn Producer>> {
        read_only()
    }

    async fn command(&self, _: Command) -> Result<Outcome> {
        read_only()
    }

    async fn commit_after(&self, _: Epoch) {}

    async fn status(&self) -> Result<Status> {
        Ok(Status::default())
    }

    async fn scans(&self) -> Result<Vec<PartitionScan>> {
        Ok(Vec::new())
    }
}
