//! What a command does to the catalog.

use std::collections::BTreeSet;

use seamline_core::catalog::{Definition, Relation};
use seamline_core::cluster::{Command, Outcome};
use seamline_core::source::{Slot, SourceState, rejects_of, rejects_table};
use seamline_core::user::{Role, User, UserChange};
use seamline_core::{Catalog, Error, RelationId, Result, SqlState};

const UNDEFINED_OBJECT: SqlState = SqlState::new("42704");
const DUPLICATE_OBJECT: SqlState = SqlState::new("42710");

type Decision = (Vec<Definition>, Outcome);

/// The definitions that carry `command` out, and what to tell the client once they are committed.
pub(crate) fn decide(catalog: &Catalog, command: Command) -> Result<Decision> {
    match command {
        Command::Create { relation, if_not_exists } => create(catalog, relation, if_not_exists),
        Command::CreateSource { relation, slot, if_not_exists } => {
            create_source(catalog, relation, slot.map(|slot| *slot), if_not_exists)
        }
        Command::SetSourceState(id, state) => {
            let source = catalog.get(id).and_then(|table| table.source.as_ref());
            let moves_on = source.is_some_and(|source| match source.state {
                SourceState::Copying => true,
                SourceState::Ready => matches!(state, SourceState::Stopped(_)),
                SourceState::Stopped(_) => false,
            });
            Ok((Vec::from_iter(moves_on.then_some(Definition::SetSourceState(id, state))), Outcome::default()))
        }
        Command::ForgetSlot(name) => Ok((vec![Definition::SetSlot(name, None)], Outcome::default())),
        Command::Drop { names, views, if_exists, cascade } => {
            let (mut named, mut notices) = (BTreeSet::new(), Vec::new());
            for name in names {
                match find(catalog, &name, views) {
                    Ok(id) => drop(named.insert(id)),
                    Err(error) if if_exists && error.state == SqlState::UNDEFINED_RELATION => {
                        notices.push(format!("{}, skipping", error.message));
                    }
                    Err(error) => return Err(error),
                }
            }
            remove(catalog, named, cascade, notices)
        }
        Command::Cancel(id) => {
            let unfinished = catalog.get(id).is_some_and(|view| !view.is_ready());
            remove(catalog, unfinished.then_some(id).into_iter().collect(), true, Vec::new())
        }
        Command::SetRateLimit(name, limit) => {
            Ok((vec![Definition::SetRateLimit(find(catalog, &name, true)?, limit)], Outcome::default()))
        }
        Command::Flush | Command::HoldCommits(_) | Command::HoldForSource(..) => Ok(Decision::default()),
        Command::User(name, change) => change_user(catalog, name, change),
    }
}

fn create(catalog: &Catalog, relation: Relation, if_not_exists: bool) -> Result<Decision> {
    if catalog.find(&relation.name).is_some() {
        let taken = format!("relation \"{}\" already exists", relation.name);
        let skipped = Outcome { relations: Vec::new(), notices: vec![format!("{taken}, skipping")] };
        return if if_not_exists { Ok((Vec::new(), skipped)) } else { Err(SqlState::DUPLICATE_RELATION.error(taken)) };
    }
    if relation.upstream().into_iter().any(|id| id > RelationId::OFFSETS && catalog.get(id).is_none()) {
        let gone = format!("a relation that \"{}\" reads has just been dropped", relation.name);
        return Err(SqlState::UNDEFINED_RELATION.error(gone));
    }
    let id = catalog.next_id();
    Ok((vec![Definition::Create(id, relation)], Outcome { relations: vec![id], notices: Vec::new() }))
}

fn create_source(catalog: &Catalog, mut table: Relation, slot: Option<Slot>, if_not_exists: bool) -> Result<Decision> {
    let rejects = rejects_table(&table.name);
    let mut set_slot = None;
    if let Some((name, slot)) = table.source.as_mut().and_then(|source| source.slot.as_mut()).zip(slot) {
        let is_shared = |(name, other): &(&String, &Slot)| {
            other.database == slot.database && catalog.followers(name).next().is_some()
        };
        if let Some((shared, _)) = catalog.slots().iter().find(is_shared) {
            name.clone_from(shared);
        }
        set_slot = Some(Definition::SetSlot(name.clone(), Some(slot)));
    }
    let is_namesake = rejects.name == table.name;
    let (mut definitions, outcome) = create(catalog, table, if_not_exists)?;
    if let [id] = outcome.relations[..] {
        if is_namesake || catalog.find(&rejects.name).is_some() {
            let taken =
                format!("relation \"{}\" already exists, and the source needs it for its rejects", rejects.name);
            return Err(SqlState::DUPLICATE_RELATION.error(taken));
        }
        definitions.extend([Definition::Create(rejects_of(id), rejects)].into_iter().chain(set_slot));
    }
    Ok((definitions, outcome))
}

fn remove(
    catalog: &Catalog,
    mut doomed: BTreeSet<RelationId>,
    cascade: bool,
    mut notices: Vec<String>,
) -> Result<Decision> {
    for (id, table) in catalog.iter().filter(|(_, table)| table.source.is_some()) {
        if doomed.contains(&id) {
            doomed.insert(rejects_of(id));
        } else if doomed.contains(&rejects_of(id)) {
            let needed = format!("cannot drop the rejects of table {}, which go with it; use DELETE", table.name);
            return Err(SqlState::HAS_DEPENDENTS.error(needed));
        }
    }
    // A view comes after all that it reads, so one pass finds views on views too.
    for (id, view) in catalog.iter() {
        let Some(upstream) = view.upstream().into_iter().find(|upstream| doomed.contains(upstream)) else { continue };
        if !doomed.insert(id) {
            continue;
        }
        if !cascade {
            return Err(depended_on(catalog.get(upstream).expect("a view's upstream"), view));
        }
        notices.push(format!("drop cascades to materialized view {}", view.name));
    }
    let definitions = doomed.iter().rev().map(|&id| Definition::Drop(id)).collect();
    Ok((definitions, Outcome { relations: doomed.into_iter().collect(), notices }))
}

fn change_user(catalog: &Catalog, name: String, change: UserChange) -> Result<Decision> {
    let missing = format!("user \"{name}\" does not exist");
    let user = match (change, catalog.users().get(&name)) {
        (UserChange::Create(user), None) => Some(user),
        (UserChange::Create(_), Some(_)) => {
            return Err(DUPLICATE_OBJECT.error(format!("user \"{name}\" already exists")));
        }
        (UserChange::Alter(role, verifier), Some(old)) => {
            let verifier = verifier.unwrap_or_else(|| old.verifier.clone());
            Some(User { id: old.id, role: role.unwrap_or(old.role), verifier })
        }
        (UserChange::Drop { .. }, Some(_)) => None,
        (UserChange::Drop { if_exists: true }, None) => {
            return Ok((Vec::new(), Outcome { notices: vec![format!("{missing}, skipping")], ..Outcome::default() }));
        }
        (UserChange::Alter(..) | UserChange::Drop { .. }, None) => return Err(UNDEFINED_OBJECT.error(missing)),
    };
    let others = catalog.users().iter().filter(|(other, _)| **other != name).map(|(_, user)| user);
    if !others.chain(&user).any(|user| user.role == Role::Admin) {
        let reason = "a cluster with users needs an admin: give ROLE admin to another user first";
        return Err(SqlState::INVALID_ARGUMENT.error(reason));
    }
    Ok((vec![Definition::SetUser(name, user)], Outcome::default()))
}

fn depended_on(upstream: &Relation, view: &Relation) -> Error {
    let (kind, name, view) = (kind(upstream.view().is_some()), &upstream.name, &view.name);
    let message = format!("cannot drop {kind} {name} because materialized view {view} depends on it; use CASCADE");
    SqlState::HAS_DEPENDENTS.error(message)
}

fn find(catalog: &Catalog, name: &str, is_view: bool) -> Result<RelationId> {
    match catalog.find(name) {
        Some((id, relation)) if relation.view().is_some() == is_view => Ok(id),
        Some(_) => Err(SqlState::WRONG_KIND.error(format!("\"{name}\" is not a {}", kind(is_view)))),
        None => Err(SqlState::UNDEFINED_RELATION.error(format!("{} \"{name}\" does not exist", kind(is_view)))),
    }
}

fn kind(is_view: bool) -> &'static str {
    if is_view { "materialized view" } else { "table" }
}
