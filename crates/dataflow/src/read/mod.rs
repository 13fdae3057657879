//! Reads of a committed epoch.
//!
//! A read follows one commit record to its manifests, so all that it sees is of that epoch. Each manifest's pages are
//! asked of the worker that wrote it only because its cache is warm: if it doesn't answer, they are read here.

pub mod access;
pub mod change_feed;
pub mod lookups;
pub mod unreadable;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::Int64Type;
use futures::future::try_join_all;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use seamline_core::catalog::{Relation, ViewState};
use seamline_core::cluster::{Read, Sample, Stored};
use seamline_core::source::SourceState;
use seamline_core::write::Put;
use seamline_core::{Catalog, Changes, Commit, Error, Member, PeerAddress, RelationId, Result, SqlState};

use crate::graph::{Finalizer, Graphs, errors_of, pending_of, rows_of};
use crate::host::pages::Lease;
use crate::read::access::Access;
use crate::request::{Ask, Reply};
use crate::sample::{SampleRead, combine};
use crate::selection::{PageRead, Selector};
use crate::{Caller, Host, Request, serve};

/// The most rows in a batch that a read returns.
const BATCH_ROWS: usize = 8192;

/// The selected rows of a relation at `commit`, whose catalog is `catalog`: one stream for each worker that has any,
/// and this worker's first.
pub async fn read(
    host: &Host,
    caller: &Arc<dyn Caller>,
    commit: &Commit,
    catalog: &Catalog,
    read: Read,
) -> Result<Vec<BoxStream<'static, Result<RecordBatch>>>> {
    Reader::new(host, caller).check_read(commit, catalog, &read).await?;
    Ok(read_unchecked(host, caller, commit, catalog, read))
}

/// The same, whether or not the relation is ready and free of errors.
pub fn read_unchecked(
    host: &Host,
    caller: &Arc<dyn Caller>,
    commit: &Commit,
    catalog: &Catalog,
    read: Read,
) -> Vec<BoxStream<'static, Result<RecordBatch>>> {
    let reader = Reader::new(host, caller);
    let (mut graphs, partition_count) = (Graphs::default(), commit.ownership.partition_count());
    let Access { relation, selector, columns } = Access::best(catalog, &commit.trailing, &read, partition_count);
    // An earlier release may have stored a built-in table with fewer columns.
    let layout = (relation == RelationId::OFFSETS).then(|| graphs.layout(catalog, relation));
    let stream_of = |owner: usize| {
        let member = &commit.members[owner];
        let first = PageRead::first(member, rows_of(relation), selector.clone(), columns.clone());
        let pages = reader.pages(member, PageRead { layout: layout.clone(), ..first });
        pages
            .map_ok(|(rows, lease)| stream::iter(copies(rows, lease.bytes).inspect(move |_| _ = &lease).map(Ok)))
            .try_flatten()
            .boxed()
    };
    let mut owners = Vec::from_iter(owners(&selector, commit));
    owners.sort_by_key(|&owner| !caller.is_local(&commit.members[owner].address));
    owners.into_iter().map(stream_of).collect()
}

/// About `rows` random rows of a relation at `commit`. One worker is asked, and others only if it has too few.
pub async fn sample(
    host: &Host,
    caller: &Arc<dyn Caller>,
    (commit, catalog): (&Commit, &Catalog),
    relation: RelationId,
    columns: Vec<usize>,
    rows: usize,
) -> Result<Sample> {
    let (reader, workers) = (Reader::new(host, caller), commit.members.len());
    let partitions = |worker: usize| commit.ownership.partitions_of(worker).count();
    let finalizer = Finalizer::of(catalog, relation);
    let ask = async |worker: usize| {
        let (member, arrangement, partitions) = (&commit.members[worker], rows_of(relation), partitions(worker));
        let (columns, finalizer) = (columns.clone(), finalizer.clone());
        let read = SampleRead { manifest: member.manifest, arrangement, finalizer, columns, rows, partitions };
        match reader.ask(&mut Some(member.address.clone()), || Ask::Sample(read.clone())).await? {
            Reply::Sample(sample) => Ok(sample),
            _ => Err(SqlState::INTERNAL.error("the wrong reply to a request for a sample")),
        }
    };
    let mut parts = vec![ask(0).await?];
    let asked = rows.div_ceil(parts[0].relation_rows.max(1) as usize).min(workers);
    parts.extend(try_join_all((1..asked).map(ask)).await?);
    let share = (0..asked).map(partitions).sum::<usize>() as f64 / commit.ownership.partition_count() as f64;
    Ok(combine(&parts, share))
}

/// Fails if the rows that `put` would replace can't be read at `commit`.
pub async fn try_put(
    host: &Host,
    caller: &Arc<dyn Caller>,
    commit: &Commit,
    catalog: &Catalog,
    put: &Put,
) -> Result<()> {
    let Some(table) = catalog.get(put.table) else { return Ok(()) };
    let (graph, reader) = (Graphs::default().get(catalog, put.table), Reader::new(host, caller));
    // A bag's key is all its columns, of which a put may lack one that has just been added.
    let lacks_key = graph.layout().key_columns().iter().any(|&column| column >= put.rows.num_columns());
    if lacks_key || graph.layout().types().len() > table.columns.len() {
        return Ok(());
    }
    let of_key = |&column: &usize| cast(put.rows.column(column), &table.columns[column].data_type);
    let columns = graph.layout().key_columns().iter().map(of_key).collect::<Result<_, _>>()?;
    let keys = Changes { columns, weights: vec![1; put.rows.num_rows()].into() };
    let selector = Selector::default().among(Some(keys), graph.layout(), commit.ownership.partition_count());
    let read = |owner: usize| {
        let member = &commit.members[owner];
        let pages = reader.pages(member, PageRead::first(member, rows_of(put.table), selector.clone(), Vec::new()));
        pages.try_for_each(async |_| Ok(()))
    };
    try_join_all(owners(&selector, commit).into_iter().map(read)).await.map(drop)
}

fn owners(selector: &Selector, commit: &Commit) -> BTreeSet<usize> {
    match &selector.keys {
        Some(keys) => keys.partitions().map(|(partition, _)| commit.ownership.owner(partition)).collect(),
        None => selector.span.as_ref().map_or_else(|| (0..commit.members.len()).collect(), |span| span.owners(commit)),
    }
}

/// What each relation has in the store, by the manifests of these `members`. Each adds up its own, and no rows are read.
pub async fn storage(
    host: &Host,
    caller: &Arc<dyn Caller>,
    members: &[Member],
) -> Result<BTreeMap<RelationId, Stored>> {
    let reader = Reader::new(host, caller);
    let ask = async |member: &Member| {
        let mut owner = Some(member.address.clone());
        match reader.ask(&mut owner, || Ask::Storage(member.manifest)).await? {
            Reply::Storage(sizes) => Ok(sizes),
            _ => Err(SqlState::INTERNAL.error("the wrong reply to a request for sizes")),
        }
    };
    let mut storage = BTreeMap::<_, Stored>::new();
    for (id, bytes) in try_join_all(members.iter().map(ask)).await?.into_iter().flatten() {
        let Stored { rows_bytes, state_bytes } = storage.entry(id.relation).or_default();
        let is_result = [rows_of(id.relation), pending_of(id.relation)].contains(&id);
        *(if is_result { rows_bytes } else { state_bytes }) += bytes;
    }
    Ok(storage)
}

fn check_ready(catalog: &Catalog, id: RelationId) -> Result<()> {
    let relation = catalog.get(id).ok_or_else(|| SqlState::UNDEFINED_RELATION.error("the relation does not exist"))?;
    let why = match relation.view().map(|view| &view.state) {
        None | Some(ViewState::Ready { .. }) => return Ok(()),
        Some(ViewState::Failed(error)) => format!("has failed: {}", error.message),
        Some(_) => "is not ready; seamline.views shows its progress".to_owned(),
    };
    Err(SqlState::NOT_READY.error(format!("materialized view \"{}\" {why}", relation.name)))
}

fn check_source(table: &Relation) -> Result<()> {
    let why = match table.source.as_ref().map(|source| &source.state) {
        None | Some(SourceState::Ready | SourceState::Bound(_)) => return Ok(()),
        Some(SourceState::Copying) => "is still being copied from its source; see seamline.sources".to_owned(),
        Some(SourceState::Recopying { reason, .. }) => format!("is being copied again from its source: {reason}"),
        Some(state) => format!("has stopped following its source: {}", state.failure().unwrap_or_default()),
    };
    Err(SqlState::NOT_READY.error(format!("table \"{}\" {why}", table.name)))
}

/// Each row as many times as its weight says, in batches of about `max_bytes` at most.
fn copies(rows: Changes, max_bytes: usize) -> impl Iterator<Item = RecordBatch> {
    let weights = rows.weights.clone();
    assert!(weights.iter().all(|&weight| weight > 0), "a committed epoch has a row that was never added");
    let indices = (0..rows.len()).flat_map(move |row| std::iter::repeat_n(row as u32, weights[row] as usize));
    rows.take_in_batches(indices, BATCH_ROWS, max_bytes).map(|rows| rows.to_batch())
}

#[derive(Clone)]
pub(crate) struct Reader {
    host: Host,
    caller: Arc<dyn Caller>,
}

impl Reader {
    pub fn new(host: &Host, caller: &Arc<dyn Caller>) -> Self {
        Self { host: host.clone(), caller: caller.clone() }
    }

    /// [`Self::check`] for a read, which also must use no column that lacks its source's values.
    pub async fn check_read(&self, commit: &Commit, catalog: &Catalog, read: &Read) -> Result<()> {
        self.check(commit, catalog, read.relation).await?;
        catalog.get(read.relation).map_or(Ok(()), |table| table.check_followed(read.used_columns()))
    }

    /// Fails if the relation is not ready at `commit`, or if its query fails then.
    pub async fn check(&self, commit: &Commit, catalog: &Catalog, relation: RelationId) -> Result<()> {
        if !RelationId::OF_PRODUCERS.contains(&relation) {
            check_ready(catalog, relation)?;
        }
        if let Some(view) = catalog.get(relation).filter(|_| commit.trailing.cause(relation).is_some()) {
            let (name, epoch) = (&view.name, commit.epoch);
            return Err(SqlState::NOT_READY.error(format!("materialized view \"{name}\" trails at epoch {epoch}")));
        }
        catalog.get(relation).map(|relation| catalog.upstream_types(relation)).transpose()?;
        // A view fails if any that it is built on does. Those come first, as they are the cause.
        for view in catalog.with_all_upstream(relation) {
            catalog.get(view).map_or(Ok(()), |relation| check_source(relation))?;
            self.check_stored(commit, catalog, view).await?;
        }
        Ok(())
    }

    /// Fails if any worker holds an error of this view, or a reject that blocks this table. Their values are withheld.
    async fn check_stored(&self, commit: &Commit, catalog: &Catalog, id: RelationId) -> Result<()> {
        for member in commit.members.iter().filter(|member| member.failing.contains(&id)) {
            let withhold = |error| catalog.failure_of_table(id, error);
            match catalog.get(id).filter(|table| table.source.is_some()) {
                Some(table) if table.follows_database() => {
                    Box::pin(self.check_rejects(member, id, table)).await.map_err(withhold)?
                }
                Some(table) => {
                    Box::pin(self.check_rejected_messages(member, catalog, id, table)).await.map_err(withhold)?
                }
                None => Box::pin(self.check_errors(member, catalog, id)).await?,
            }
        }
        Ok(())
    }

    /// Fails with one of the errors that this member holds for a view, if it has any.
    async fn check_errors(&self, member: &Member, catalog: &Catalog, view: RelationId) -> Result<()> {
        let everything = PageRead::first(member, errors_of(view), Selector::default(), vec![0, 1]);
        let Some((errors, _)) = self.pages(member, everything).boxed().try_next().await? else { return Ok(()) };
        let [state, message] = [0, 1].map(|column| errors.columns[column].as_string::<i32>().value(0));
        Err(catalog.failure_of_view(view, SqlState::new(state).error(message)))
    }

    /// Fails if this member lists any value upstream that a followed table can't hold.
    async fn check_rejects(&self, member: &Member, id: RelationId, table: &Relation) -> Result<()> {
        let everything = PageRead::first(member, rows_of(table.rejects_id(id)), Selector::default(), vec![0, 1, 2]);
        let Some((rejects, _)) = self.pages(member, everything).boxed().try_next().await? else { return Ok(()) };
        let [key, column, reason] = [0, 1, 2].map(|column| rejects.columns[column].as_string::<i32>().value(0));
        let row = if table.is_bag() { "a row".to_owned() } else { format!("the row {key}") };
        Err(SqlState::DATA_EXCEPTION.error(format!(
            "table \"{}\" can't hold column \"{column}\" of {row} upstream: {reason}. Change or delete that row, \
             or follow the column as text; the table's rejects list all such values",
            table.name
        )))
    }

    /// Fails if this member lists a rejected message, for which a row may be missing or out of date.
    async fn check_rejected_messages(
        &self,
        member: &Member,
        catalog: &Catalog,
        id: RelationId,
        table: &Relation,
    ) -> Result<()> {
        let list = catalog.get(table.rejects_id(id)).expect("it goes with its table");
        let everything = PageRead::first(member, rows_of(table.rejects_id(id)), Selector::default(), vec![0, 1, 2]);
        if let Some((Changes { columns, .. }, _)) = self.pages(member, everything).boxed().try_next().await? {
            let [producer, reason] = [0, 2].map(|column| columns[column].as_string::<i32>().value(0));
            let offset = columns[1].as_primitive::<Int64Type>().value(0);
            let mend = if table.key().is_empty() {
                "correct the table's options or columns, "
            } else {
                "send the row again, correct the table's options, "
            };
            return Err(SqlState::DATA_EXCEPTION.error(format!(
                "table \"{}\" may be out of date, as it has rejected the message at offset {offset} of {producer}: {reason}. \
                 It is readable again once \"{}\" has no such reject: {mend}REFRESH TABLE, or DELETE the reject. To read it \
                 regardless, run ALTER TABLE ... SET (on_error = 'skip')",
                table.name, list.name
            )));
        }
        Ok(())
    }

    /// A member's selected rows, in batches that aren't empty. A page is asked for only once the last has been taken.
    pub fn pages(&self, member: &Member, first: PageRead) -> impl Stream<Item = Result<(Changes, Lease)>> + use<> {
        let reader = self.clone();
        let pages = stream::try_unfold(Some((Some(member.address.clone()), first)), move |next| {
            let reader = reader.clone();
            async move {
                let Some((mut owner, mut read)) = next else { return Ok::<_, Error>(None) };
                let lease = reader.host.pages.lease(reader.host.memory_bytes);
                read.bytes = lease.bytes;
                let Reply::Read(page) = reader.ask(&mut owner, || Ask::Read(read.clone())).await? else {
                    return Err(SqlState::INTERNAL.error("the wrong reply to a read"));
                };
                Ok(Some((
                    page.rows.map(|rows| (rows, lease)),
                    page.next.map(|from| (owner, PageRead { from, ..read })),
                )))
            }
        });
        pages.map_ok(|rows| stream::iter(rows).map(Ok)).try_flatten()
    }

    /// Asks `owner`, and forgets it if it doesn't answer.
    pub async fn ask(&self, owner: &mut Option<PeerAddress>, question: impl Fn() -> Ask) -> Result<Reply> {
        if let Some(address) = owner {
            match self.caller.call(address, Request(question())).await {
                Err(error) if error.state == SqlState::UNAVAILABLE => *owner = None,
                answer => return Ok(answer?.0),
            }
        }
        Ok(Box::pin(serve(&self.host, Request(question()))).await?.0)
    }
}
