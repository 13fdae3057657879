//! What a subscriber has missed, as one commit tells it.
//!
//! The changes of a subscribed relation stay in its backlog, which commits in the manifests and follows its partitions.
//! So this is a read like any other: any worker can serve it, and no epoch waits for it or knows of it.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::try_join_all;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use seamline_core::subscription::News;
use seamline_core::{Catalog, Commit, Epoch, Member, RelationId, Result, SqlState};
use seamline_store::History;

use crate::graph::rows_of;
use crate::read::Reader;
use crate::request::{Ask, Reply};
use crate::selection::{HistoryRead, PageRead, Selector};
use crate::{Caller, Host};

/// How `relation` came to be as it is at `commit`: from `since`, commit by commit; or without, from nothing at one go.
///
/// A commit at which its query may have failed is passed over, and its changes go with the next.
pub async fn news(
    host: &Host,
    caller: &Arc<dyn Caller>,
    commit: &Commit,
    catalog: &Catalog,
    relation: RelationId,
    since: Option<Epoch>,
) -> Result<BoxStream<'static, Result<News>>> {
    let reader = Reader::new(host, caller);
    reader.check(commit, catalog, relation).await?;
    let (arrangement, subject) = (rows_of(relation), catalog.get(relation).expect("just checked"));
    let owners =
        commit.members.iter().enumerate().filter(|(at, _)| commit.ownership.partitions_of(*at).next().is_some());
    let owners = Vec::from_iter(owners.map(|(_, member)| member.clone()));

    // Each epoch to be told of, with the one before it and the owners that have anything to say.
    let mut legs = Vec::new();
    match since {
        None => legs.push((None, commit.epoch, (0..owners.len()).collect())),
        Some(since) if since > commit.epoch => {
            let message = format!("epoch {since} is not committed; the latest is {}", commit.epoch);
            return Err(SqlState::INVALID_ARGUMENT.error(message));
        }
        Some(since) if since == commit.epoch => legs.push((Some(since), since, Vec::new())),
        Some(since) => {
            let ask = |owner: &'_ Member| {
                let read = HistoryRead { manifest: owner.manifest, arrangement, since };
                let (reader, mut address) = (&reader, Some(owner.address.clone()));
                async move {
                    match reader.ask(&mut address, || Ask::History(read.clone())).await? {
                        Reply::History(history) => {
                            Ok(history.unwrap_or(History { floor: commit.epoch, ..History::default() }))
                        }
                        _ => Err(SqlState::INTERNAL.error("the wrong reply to a read")),
                    }
                }
            };
            let histories = try_join_all(owners.iter().map(ask)).await?;
            if let Some(floor) = histories.iter().map(|history| history.floor).max().filter(|&floor| floor > since) {
                return Err(SqlState::SNAPSHOT_TOO_OLD.error(format!(
                    "the changes of \"{}\" are retained only since epoch {floor}, not since {since}; \
                     subscribe without SINCE, to start again from a snapshot",
                    subject.name
                )));
            }
            let mut last = since;
            for epoch in sound_commits(&histories).into_iter().filter(|&it| it < commit.epoch).chain([commit.epoch]) {
                let has_any = |&owner: &usize| histories[owner].commits.range(last.next()..=epoch).next().is_some();
                legs.push((Some(last), epoch, (0..owners.len()).filter(has_any).collect()));
                last = epoch;
            }
        }
    }

    let columns = Vec::from_iter(0..subject.columns.len());
    let leg = move |(after, epoch, changed): (Option<Epoch>, Epoch, Vec<usize>)| {
        let pages = changed.into_iter().map(|owner| {
            let all = PageRead::first(&owners[owner], arrangement, Selector::default(), columns.clone());
            reader.pages(&owners[owner], PageRead { between: after.map(|after| (after, epoch)), ..all }).boxed()
        });
        // A page's room is leased until the next is asked for.
        let changes = stream::select_all(pages)
            .map_ok(move |(rows, lease)| stream::iter([Ok(News::Changes(epoch, rows))]).inspect(move |_| _ = &lease));
        changes.try_flatten().chain(stream::iter([Ok(News::Progress(epoch))]))
    };
    Ok(stream::iter(legs).flat_map(leg).boxed())
}

/// Those that some worker lists, and none doubts.
fn sound_commits(histories: &[History]) -> BTreeSet<Epoch> {
    let listed = || histories.iter().flat_map(|history| &history.commits);
    let doubtful = BTreeSet::from_iter(listed().filter(|(_, it)| it.is_doubtful).map(|(&epoch, _)| epoch));
    listed().map(|(&epoch, _)| epoch).filter(|epoch| !doubtful.contains(epoch)).collect()
}
