//! Which tables and views can't be read, for system views and metrics.
//!
//! The answer comes from the checks that a read makes, so the two agree at every commit. The commit lists the relations of
//! which a worker may hold errors, rejects or damaged runs, and only those are looked at: a healthy cluster's status reads nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use seamline_core::catalog::{Kind, Relation};
use seamline_core::{Catalog, Commit, Error, Member, RelationId, SqlState};
use tokio::time::sleep;

use super::{Reader, check_ready, check_source};
use crate::request::{Ask, Reply};
use crate::{Caller, Host};

/// How long stored errors are waited for. People need the rest of a status most when the store is failing.
const DEADLINE: Duration = Duration::from_secs(1);
const CONCURRENT_CHECKS: usize = 32;

/// The error that a read of all columns gives at `commit`, for each of the `relations` that has one. They must include all
/// that they read. A view is not listed merely for being unfinished or for trailing, which pass by themselves.
pub async fn unreadable(
    host: &Host,
    caller: &Arc<dyn Caller>,
    commit: &Commit,
    catalog: &Catalog,
    relations: BTreeSet<RelationId>,
) -> BTreeMap<RelationId, Error> {
    let known = || relations.iter().filter_map(|&id| Some((id, catalog.get(id)?)));
    let mut causes = BTreeMap::from_iter(known().filter_map(|(id, table)| Some((id, check_source(table).err()?))));

    // The errors of an unfinished or trailing view are of no single epoch.
    let is_whole = |id| catalog.get(id).is_some_and(|it| it.is_ready()) && commit.trailing.cause(id).is_none();
    let mut suspects = BTreeSet::from_iter(commit.members.iter().flat_map(|member| member.failing.iter().copied()));
    suspects.retain(|&id| relations.contains(&id) && is_whole(id));
    let reader = &Reader::new(host, caller);
    if !suspects.is_empty() {
        let check = |id| reader.check_stored(commit, catalog, id).map(move |outcome| (id, outcome.err()));
        let checks = Vec::from_iter(suspects.iter().map(|&id| check(id).boxed()));
        let outcomes = stream::iter(checks).buffer_unordered(CONCURRENT_CHECKS).take_until(sleep(DEADLINE)).boxed();
        let lasts = |error: &Error| ![SqlState::UNAVAILABLE, SqlState::OUT_OF_MEMORY].contains(&error.state);
        let outcomes: Vec<_> = outcomes.collect().await;
        causes.extend(outcomes.into_iter().filter_map(|(id, error)| Some((id, error.filter(lasts)?))));
    }
    suspects.retain(|id| !causes.contains_key(id));
    let damaged = damaged(reader, commit, catalog, &suspects).await;

    let error_of = |id, relation: &Relation| {
        let scanned = scanned_by(catalog, id);
        let has_failed = |id: &&RelationId| catalog.get(**id).is_some_and(|it| it.failure().is_some());
        let inherited = || {
            let mut beneath =
                scanned.iter().filter(|_| !causes.is_empty()).flat_map(|&it| catalog.with_all_upstream(it));
            beneath.find_map(|it| causes.get(&it).cloned())
        };
        (scanned.iter().filter(has_failed).find_map(|&it| check_ready(catalog, it).err()))
            .or_else(|| catalog.upstream_types(relation).err())
            .or_else(inherited)
            .or_else(|| scanned.iter().find_map(|it| damaged.get(it).cloned()))
            .or_else(|| relation.check_followed(relation.visible()).err())
    };
    known().filter_map(|(id, relation)| Some((id, error_of(id, relation)?))).collect()
}

/// The views in whose runs a worker has met damage that is still there. Only the workers that list any of the `suspects` are asked.
async fn damaged(
    reader: &Reader,
    commit: &Commit,
    catalog: &Catalog,
    suspects: &BTreeSet<RelationId>,
) -> BTreeMap<RelationId, Error> {
    let is_view = |id: &RelationId| catalog.get(*id).is_some_and(|it| it.view().is_some());
    let ask = async |member: &Member| {
        // A worker clears an object in which none of these is damaged, so they must be all that it lists.
        let question = || Ask::Damage(member.failing.iter().copied().filter(is_view).collect(), member.manifest);
        match reader.ask(&mut Some(member.address.clone()), question).await {
            Ok(Reply::Damage(found)) => found,
            _ => BTreeMap::new(),
        }
    };
    let members = commit.members.iter().filter(|it| it.failing.iter().any(|id| suspects.contains(id) && is_view(id)));
    let answers = stream::iter(Vec::from_iter(members.map(|it| ask(it).boxed()))).buffer_unordered(CONCURRENT_CHECKS);
    answers.take_until(sleep(DEADLINE)).flat_map(stream::iter).boxed().collect().await
}

/// The tables and materialized views that a read of a relation scans: itself, unless it is a plain view.
fn scanned_by(catalog: &Catalog, relation: RelationId) -> BTreeSet<RelationId> {
    let (mut scanned, mut seen, mut pending) = (BTreeSet::new(), BTreeSet::new(), vec![relation]);
    while let Some(id) = pending.pop() {
        match catalog.get(id).map(|it| &it.kind) {
            Some(Kind::PlainView(sql)) => {
                let read = sql.references.iter().filter(|it| !it.is_literal).map(|it| it.relation);
                pending.extend(read.filter(|&it| seen.insert(it)));
            }
            _ => drop(scanned.insert(id)),
        }
    }
    scanned
}
