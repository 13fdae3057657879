//! What a subscriber has missed, as one commit tells it.
//!
//! The changes of a subscribed relation stay in its backlog, which commits in the manifests and follows its partitions.
//! So this is a read like any other: any worker can serve it, and no epoch waits for it or knows of it.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::try_join_all;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use seamline_core::subscription::ChangeFeedEvent;
use seamline_core::{Catalog, Commit, Epoch, Member, RelationId, Result, SqlState};
use seamline_store::{ArrangementId, History};

use crate::graph::{Finalizer, Graphs, rows_of};
use crate::read::Reader;
use crate::request::{Ask, Reply};
use crate::selection::{HistoryRead, PageRead, Selector};
use crate::{Caller, Host};

/// What a subscriber is told before each progress row.
struct Span {
    /// The epoch that it has by then, if any.
    after: Option<Epoch>,
    epoch: Epoch,
    /// The owners that have changes in between.
    changed: Vec<usize>,
}

/// How `relation` came to be as it is at `commit`: from `since`, commit by commit; or without, from nothing at one go.
///
/// A commit at which its query may have failed is passed over, and its changes go with the next. It has all columns, so its
/// reader must [check](seamline_core::catalog::Relation::check_followed) those that it uses.
pub async fn change_feed(
    host: &Host,
    caller: &Arc<dyn Caller>,
    commit: &Commit,
    catalog: &Catalog,
    relation: RelationId,
    since: Option<Epoch>,
) -> Result<BoxStream<'static, Result<ChangeFeedEvent>>> {
    let reader = Reader::new(host, caller);
    reader.check(commit, catalog, relation).await?;
    let (arrangement, subject) = (rows_of(relation), catalog.get(relation).expect("just checked"));
    let owners =
        commit.members.iter().enumerate().filter(|(at, _)| commit.ownership.partitions_of(*at).next().is_some());
    let owners = Vec::from_iter(owners.map(|(_, member)| member.clone()));

    let spans = match since {
        None => vec![Span { after: None, epoch: commit.epoch, changed: (0..owners.len()).collect() }],
        Some(since) if since > commit.epoch => {
            let message = format!("epoch {since} is not committed; the latest is {}", commit.epoch);
            return Err(SqlState::INVALID_ARGUMENT.error(message));
        }
        Some(since) if !commit.lineage.contains_epoch(since) => {
            return Err(SqlState::SNAPSHOT_TOO_OLD.error(format!(
                "the changes of \"{}\" since epoch {since} are not retained, as that epoch is not in this cluster's recent \
                 history; subscribe without SINCE, to start again from a snapshot",
                subject.name
            )));
        }
        Some(since) if since == commit.epoch => vec![Span { after: Some(since), epoch: since, changed: Vec::new() }],
        Some(since) => {
            let asking = owners.iter().map(|owner| history(&reader, owner, arrangement, since, commit.epoch));
            spans(&try_join_all(asking).await?, since, commit.epoch, &subject.name)?
        }
    };

    let columns = Vec::from_iter(0..subject.columns.len());
    let layout = (subject.evolution.version > 0).then(|| Graphs::default().layout(catalog, relation));
    let selector = Selector::default().finalizing(Finalizer::of(catalog, relation).filter(|_| since.is_none()));
    let tell = move |Span { after, epoch, changed }| {
        let pages = changed.into_iter().map(|owner| {
            let all = PageRead::first(&owners[owner], arrangement, selector.clone(), columns.clone());
            reader
                .pages(
                    &owners[owner],
                    PageRead { between: after.map(|after| (after, epoch)), layout: layout.clone(), ..all },
                )
                .boxed()
        });
        // A page's room is leased until the next is asked for.
        let changes = stream::select_all(pages).map_ok(move |(rows, lease)| {
            stream::iter([Ok(ChangeFeedEvent::Changes(epoch, rows))]).inspect(move |_| _ = &lease)
        });
        changes.try_flatten().chain(stream::iter([Ok(ChangeFeedEvent::Progress(epoch))]))
    };
    Ok(stream::iter(spans).flat_map(tell).boxed())
}

/// An owner's history after `since`. One that keeps none has nothing before the `latest` commit.
async fn history(
    reader: &Reader,
    owner: &Member,
    arrangement: ArrangementId,
    since: Epoch,
    latest: Epoch,
) -> Result<History> {
    let read = HistoryRead { manifest: owner.manifest, arrangement, since };
    match reader.ask(&mut Some(owner.address.clone()), || Ask::History(read.clone())).await? {
        Reply::History(history) => Ok(history.unwrap_or(History::starting_at(latest))),
        _ => Err(SqlState::INTERNAL.error("the wrong reply to a read")),
    }
}

/// The way from `since` to the `latest` commit, by the owners' histories of the relation with this `name`.
fn spans(histories: &[History], since: Epoch, latest: Epoch, name: &str) -> Result<Vec<Span>> {
    if let Some(floor) = histories.iter().map(|history| history.floor).max().filter(|&floor| floor > since) {
        return Err(SqlState::SNAPSHOT_TOO_OLD.error(format!(
            "the changes of \"{name}\" are retained only since epoch {floor}, not since {since}; \
             subscribe without SINCE, to start again from a snapshot"
        )));
    }
    if histories.iter().any(|history| history.trailed_at(since)) {
        return Err(SqlState::SNAPSHOT_TOO_OLD.error(format!(
            "the changes of \"{name}\" since epoch {since} are not known, as it trailed then; \
             subscribe without SINCE, to start again from a snapshot"
        )));
    }
    let (mut spans, mut last) = (Vec::new(), since);
    for epoch in sound_commits(histories).into_iter().filter(|&it| it < latest).chain([latest]) {
        let has_any = |&owner: &usize| histories[owner].commits.range(last.next()..=epoch).next().is_some();
        spans.push(Span { after: Some(last), epoch, changed: (0..histories.len()).filter(has_any).collect() });
        last = epoch;
    }
    Ok(spans)
}

/// Those that some worker lists, and none doubts.
fn sound_commits(histories: &[History]) -> BTreeSet<Epoch> {
    let listed = || histories.iter().flat_map(|history| &history.commits);
    let doubtful = BTreeSet::from_iter(listed().filter(|(_, it)| it.is_doubtful).map(|(&epoch, _)| epoch));
    listed().map(|(&epoch, _)| epoch).filter(|epoch| !doubtful.contains(epoch)).collect()
}
