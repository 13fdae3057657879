//! What a command does to the catalog.

use std::collections::BTreeSet;
use std::sync::Arc;

use seamline_core::access::Principal;
use seamline_core::binding::Binding;
use seamline_core::catalog::{ColumnChange, Definition, Kind, Noun, Relation, SerialCounter, ViewState, name};
use seamline_core::cluster::{Command, Outcome};
use seamline_core::login::Actor;
use seamline_core::rights::Rights;
use seamline_core::source::{Slot, Source, SourceState, rejects_of};
use seamline_core::subscription::Retention;
use seamline_core::{Catalog, Epoch, Error, RelationId, Result, SqlState};

use super::decision::{Decision, OBJECT_IN_USE, check_settled, remove, skipped};
use super::{access, alter, roles, schemas, shadows, size, validate};

/// The most notices that the commands of one transaction give. Later ones are left out.
const MAX_NOTICES: usize = 10_000;
/// For up to so many names, passes over the catalog cost less than to make its [lookups](Catalog::with_lookups).
const FEW_NAMES: usize = 8;

/// Removes a view that no client can have read yet. If others have been created on it, it stays, and fails unless it is ready.
pub(crate) fn cancel(catalog: &Catalog, id: RelationId) -> Result<Decision> {
    // Views may have begun to read an index that is ready, so it only loses its name, as when it is dropped.
    if catalog.get(id).is_some_and(|it| it.is_ready() && it.index().is_some()) {
        return Ok((
            vec![Definition::Rename(id, String::new())],
            Outcome { relations: vec![id], ..Outcome::default() },
        ));
    }
    let Some(relation) = catalog.get(id) else { return Ok(Decision::default()) };
    let (definitions, outcome) = remove(catalog, BTreeSet::from([id]), true, Vec::new())?;
    let is_own = |other| other == id || relation.source.is_some() && other == relation.rejects_id(id);
    let mut others = outcome.relations.iter().filter(|&&other| !is_own(other)).filter_map(|&other| catalog.get(other));
    let Some(other) = others.find(|other| other.is_named()) else { return Ok((definitions, outcome)) };
    let is_building = relation.view().is_some() && !relation.is_ready() && relation.failure().is_none();
    let failed = ViewState::Failed(SqlState::REFUSED.error("its creation was cancelled"));
    let notices = vec![format!("{} {} has been created on it", other.noun(), other.name)];
    Ok((
        Vec::from_iter(is_building.then_some(Definition::SetState(id, failed))),
        Outcome { notices, ..Outcome::default() },
    ))
}

/// The definitions that carry `command` out, and what to tell the client once they are committed. They leave the catalog sound,
/// and don't take it past `max_bytes`.
pub(crate) fn accept(catalog: &Catalog, mut command: Command, max_bytes: usize) -> Result<Decision> {
    command.assign_ids(catalog.next_id());
    access::check_breadth(catalog, &command)?;
    let is_of_admin = is_of_admin(catalog, &command);
    let with_lookups = (name_count(&command) > FEW_NAMES).then(|| catalog.clone().with_lookups());
    let (definitions, outcome) = decide(with_lookups.as_ref().unwrap_or(catalog), None, command)?;
    if !definitions.is_empty() {
        validate::check_command(catalog, &definitions, max_bytes, is_of_admin)?;
    }
    Ok((definitions, outcome))
}

/// About how many relations a command names.
fn name_count(command: &Command) -> usize {
    match command {
        Command::Bound(_, command) | Command::Fenced(_, command) | Command::AfterWrite(_, _, command) => {
            name_count(command)
        }
        Command::Together(commands) => commands.iter().map(name_count).sum(),
        Command::Drop { names, .. } => names.len(),
        _ => 1,
    }
}

/// Whether all of a command is from an admin, or from the engine itself.
fn is_of_admin(catalog: &Catalog, command: &Command) -> bool {
    match command {
        Command::Bound(binding, _) if let Some(client) = binding.client() => {
            client.rights(catalog).is_ok_and(|rights| rights.is_admin())
        }
        Command::Bound(_, command) | Command::Fenced(_, command) | Command::AfterWrite(_, _, command) => {
            is_of_admin(catalog, command)
        }
        Command::Together(commands) => commands.iter().all(|command| is_of_admin(catalog, command)),
        _ => true,
    }
}

/// Makes a command's changes in a transaction's [draft](Catalog::draft), for its later statements to be bound against, and
/// returns them with its outcome. One that fails makes none.
pub fn try_out(draft: &mut Catalog, command: Command) -> Result<(Vec<Definition>, Outcome)> {
    let (definitions, outcome) = decide(draft, None, command)?;
    definitions.iter().for_each(|it| draft.apply(it));
    Ok((definitions, outcome))
}

/// Decides a command for a `client`, unless a binding within names another. The engine's own commands have none, and may do anything.
fn decide(catalog: &Catalog, client: Option<&Actor>, command: Command) -> Result<Decision> {
    match command {
        Command::Bound(binding, command) => {
            binding.check(catalog)?;
            decide(catalog, binding.client().or(client), *command)
        }
        Command::Fenced(_, command) | Command::AfterWrite(_, _, command) => decide(catalog, client, *command),
        Command::Together(commands) => together(catalog, client, commands),
        command => authorized(catalog, client, command, |rights, command| decide_one(catalog, rights, command)),
    }
}

/// [`cancel`], for the client of `binding`.
pub(crate) fn cancel_for(binding: &Binding, catalog: &Catalog, id: RelationId) -> Result<Decision> {
    binding.check(catalog)?;
    authorized(catalog, binding.client(), Command::Cancel(id), |_, _| cancel(catalog, id))
}

/// Makes a decision if the `client` has the rights for its command, and for all that this cascades to. It owns what is created.
fn authorized(
    catalog: &Catalog,
    client: Option<&Actor>,
    command: Command,
    decide: impl FnOnce(&Rights, Command) -> Result<Decision>,
) -> Result<Decision> {
    let rights = client.map_or_else(|| Ok(Rights::of(catalog, Principal::ADMIN)), |client| client.rights(catalog))?;
    rights.authorize(&command)?;
    let id_of = |name: &String| catalog.find(name).map(|(id, _)| id);
    let replaced = if let Command::Replace(view) = &command { id_of(&view.name) } else { None };
    let named = match &command {
        Command::Drop { names, .. } => names.iter().filter_map(id_of).collect(),
        Command::Cancel(id) => BTreeSet::from([*id]),
        _ => BTreeSet::from_iter(replaced),
    };
    let ((mut definitions, outcome), mut granted) = (decide(&rights, command)?, Vec::new());
    // An unfinished replacement goes with its view, and gives way to a later one.
    let follows_its_view = |id| {
        let old = catalog.get(id).and_then(|it| it.view()?.replaces);
        old.is_some_and(|old| {
            Some(old) == replaced || definitions.iter().any(|it| matches!(it, Definition::Drop(id) if *id == old))
        })
    };
    for definition in &definitions {
        match (definition, replaced) {
            (Definition::Drop(id), _) if !named.contains(id) && !follows_its_view(*id) => {
                catalog.get(*id).map_or(Ok(()), |relation| rights.authorize_cascade(*id, relation))?
            }
            (Definition::Create(id, new), Some(old)) => granted.extend(access::inherit(catalog, old, *id, new)),
            (Definition::Create(id, new), None) => granted.extend(access::endow(catalog, &rights.principal, *id, new)),
            _ => {}
        }
    }
    definitions.extend(granted);
    Ok((definitions, outcome))
}

fn decide_one(catalog: &Catalog, rights: &Rights, command: Command) -> Result<Decision> {
    match command {
        Command::Create { ref relation, if_not_exists }
            if let (schema, _) = name::split(&relation.name)
                && name::is_temporary(schema)
                && !catalog.has_schema(schema) =>
        {
            let (mut definitions, mut after) = (schemas::temporary(schema, &rights.principal), catalog.clone());
            definitions.iter().for_each(|definition| after.apply(definition));
            let (created, outcome) = create(&after, relation.clone(), if_not_exists)?;
            definitions.extend(created);
            Ok((definitions, outcome))
        }
        Command::Create { relation, if_not_exists } => create(catalog, relation, if_not_exists),
        Command::CreateSource { relation, slot, if_not_exists } => {
            create_source(catalog, relation, slot.map(|slot| *slot), if_not_exists)
        }
        Command::AttachSource(id, source) => Ok((attach_source(catalog, id, source)?, Outcome::default())),
        Command::SetSourceState(id, state) => {
            let source = catalog.get(id).and_then(|table| table.source.as_ref());
            let moves_on = source.is_some_and(|source| source.state.may_become(&state));
            Ok((Vec::from_iter(moves_on.then_some(Definition::SetSourceState(id, state))), Outcome::default()))
        }
        Command::DetachSource(id, store) => {
            let exists = catalog.get(id).is_some_and(|table| table.source.is_some());
            Ok((Vec::from_iter(exists.then_some(Definition::DetachSource(id, store))), Outcome::default()))
        }
        Command::AdoptSources => Ok(adopt_sources(catalog)),
        Command::SetSourceSettings(id, settings, types) => {
            let exists = catalog.get(id).is_some_and(|table| table.source.is_some());
            let definitions =
                vec![Definition::SetSourceSettings(id, settings), Definition::SetUpstreamTypes(id, types)];
            Ok((if exists { definitions } else { Vec::new() }, Outcome::default()))
        }
        Command::NoteUnreadFields(id, fields) => {
            let definition = catalog.get(id).and_then(|table| alter::note_unread_fields(id, table, &fields));
            Ok((Vec::from_iter(definition), Outcome::default()))
        }
        Command::EndColumnCheck(id, fields) => {
            let definition = catalog.get(id).and_then(|table| alter::end_column_check(id, table, &fields));
            Ok((Vec::from_iter(definition), Outcome::default()))
        }
        Command::Retype(id, column, sql_type) => {
            let exists = catalog.get(id).is_some_and(|table| table.source.is_some() && column < table.columns.len());
            Ok((Vec::from_iter(exists.then_some(Definition::Retype(id, column, sql_type))), Outcome::default()))
        }
        Command::Recopy(id, settings) => {
            let source = catalog.get(id).and_then(|table| table.source.as_ref());
            if source.is_none_or(|source| matches!(source.state, SourceState::Detached { .. })) {
                return Err(SqlState::NOT_READY.error("the table is gone, or its source belongs to another cluster"));
            }
            let state = SourceState::Recopying { reason: "REFRESH TABLE asked for it".into(), has_copy: false };
            Ok((
                vec![Definition::RefreshSource(id, settings), Definition::SetSourceState(id, state)],
                Outcome::default(),
            ))
        }
        Command::AlterSource { table, old, new, slot } => {
            Ok((alter::alter_source(catalog, table, &old, new, slot.map(|slot| *slot))?, Outcome::default()))
        }
        Command::Bound(..) | Command::Fenced(..) | Command::AfterWrite(..) | Command::Together(_) => {
            unreachable!("these have been taken apart")
        }
        Command::ForgetSlot(name) => Ok((vec![Definition::SetSlot(name, None)], Outcome::default())),
        Command::Replace(view) => replace(catalog, view),
        Command::Rename { name, noun, if_exists, column, to } => {
            let found = catalog.find(&name).filter(|_| noun == Noun::Table).map(|(id, _)| Ok(id));
            match found.unwrap_or_else(|| find(catalog, &name, noun)) {
                Ok(id) => Ok((rename(catalog, id, column, to)?, Outcome::default())),
                Err(error) if if_exists && error.state == SqlState::UNDEFINED_RELATION => Ok(skipped(&error.message)),
                Err(error) => Err(error),
            }
        }
        Command::AlterTable { name, if_exists, change } => match find(catalog, &name, Noun::Table) {
            Err(error) if if_exists && error.state == SqlState::UNDEFINED_RELATION => Ok(skipped(&error.message)),
            found => alter_table(catalog, found?, change),
        },
        Command::SetExpiry(id, expiry) => {
            Ok((Vec::from_iter(catalog.get(id).map(|_| Definition::SetExpiry(id, expiry))), Outcome::default()))
        }
        Command::Truncate { name, restart_identity } => truncate(catalog, &name, restart_identity),
        Command::Stage(table) | Command::StageLoad(table) => {
            let name = temporary_name(catalog, &table.name);
            create(catalog, Relation { name, is_staging: true, expiry: None, ..*table }, false)
        }
        Command::Adopt { staging, name } => adopt(catalog, &rights.principal, staging, name),
        Command::Load { staging, table } => load(catalog, staging, &table),
        Command::Drop { names, noun, if_exists, cascade } => drop_named(catalog, names, noun, if_exists, cascade),
        Command::Cancel(id) => {
            let unfinished =
                catalog.get(id).is_some_and(|view| !view.is_ready() || view.is_replacement() || view.is_staging);
            if unfinished { cancel(catalog, id) } else { Ok(Decision::default()) }
        }
        Command::Refresh(id) => Ok((refresh(catalog, id), Outcome::default())),
        Command::Respread(it) => Ok((Vec::from_iter(shadows::respread(catalog, *it)), Outcome::default())),
        Command::SetRateLimit(name, limit) => {
            let id = find(catalog, &name, Noun::Index).or_else(|_| find(catalog, &name, Noun::MaterializedView))?;
            Ok((vec![Definition::SetRateLimit(id, limit)], Outcome::default()))
        }
        Command::SetSecurityBarrier(name, value) => {
            let id = find(catalog, &name, Noun::PlainView)?;
            Ok((vec![Definition::SetSecurityBarrier(id, value)], Outcome::default()))
        }
        Command::Retain(id, asked) => {
            let retention = catalog.retentions().get(&id).map_or(asked, |held| held.renewed(asked));
            Ok((Vec::from_iter(catalog.get(id).map(|_| Definition::Retain(id, retention))), Outcome::default()))
        }
        Command::CreateSchema { name, owner, if_not_exists } => {
            schemas::create(catalog, name, rights.resolve(&owner)?, if_not_exists)
        }
        Command::RenameSchema { name, to } => schemas::rename(catalog, name, &to),
        Command::DropSchema { name, if_exists, cascade } => match catalog.check_schema(&name) {
            Err(missing) if if_exists => Ok(skipped(&missing.message)),
            checked => checked.and_then(|()| schemas::drop(catalog, name, cascade)),
        },
        Command::AdvanceSerial { table, from, to } => match catalog.get(table) {
            None => Err(SqlState::UNDEFINED_RELATION.error("the table has been dropped")),
            Some(_) if catalog.serial_counter(table) != from => Err(SqlState::CONFLICT.error("the numbers are taken")),
            Some(_) => {
                Ok((vec![Definition::SetSerialCounter(table, SerialCounter { next: to, ..from })], Outcome::default()))
            }
        },
        Command::Flush | Command::HoldCommits(_) => Ok(Decision::default()),
        Command::User(name, change) => roles::change_user(catalog, rights, name, change),
        Command::Access(change) => access::change(catalog, rights, change),
        Command::Comment { on, column, text } => access::comment(catalog, rights.find(&on)?.remove(0), column, text),
    }
}

/// Puts a view that a commit has had whole in the place of the one that it replaces. Until then it may yet be
/// refused. Both steps go in one barrier, so every commit has the old view or the new, and never neither.
pub(crate) fn swap(
    catalog: &Catalog,
    trailing: &BTreeSet<RelationId>,
    is_whole: impl Fn(RelationId) -> bool,
) -> Vec<Definition> {
    let ready = catalog.iter().filter(|(id, view)| view.is_ready() && is_whole(*id));
    let pairs = ready.filter_map(|(new, view)| Some((new, view.view()?.replaces?)));
    let replacements = shadows::Replacements::of(catalog, trailing);
    let swap = |(new, old)| {
        if catalog.get(new).and_then(|it| it.view()).is_some_and(|view| view.inherited_key.is_some()) {
            return replacements.swap((old, new), &is_whole);
        }
        let name = catalog.get(old).expect("a view goes only with its replacement").name.clone();
        let inherited = access::inherit(catalog, old, new, catalog.get(new).expect("just listed"));
        [vec![Definition::Drop(old), Definition::Rename(new, name)], inherited].concat()
    };
    pairs.map(swap).find(|definitions| !definitions.is_empty()).unwrap_or_default()
}

/// Keeps subscribers from resuming across those `swaps` that change a view's columns. The barrier after `last` carries them.
pub(crate) fn outdate_subscribers(catalog: &Catalog, swaps: &[Definition], last: Epoch) -> Vec<Definition> {
    let outdate = |swap: &Definition| {
        let (old, new) = match *swap {
            Definition::Swap(old, new) => (old, new),
            _ => *swap.swapped_together().first()?,
        };
        let held = catalog.retentions().get(&old)?;
        let retention = held.renewed(Retention { outdated_through: last, ..*held });
        (catalog.get(old)?.visible() != catalog.get(new)?.visible()).then_some(Definition::Retain(old, retention))
    };
    swaps.iter().filter_map(outdate).collect()
}

/// Queues a failed view again, with the failed views that it is built on. Those that failed with them follow by themselves.
/// A ready view that has been refused more levels tries for them again.
fn refresh(catalog: &Catalog, id: RelationId) -> Vec<Definition> {
    let (mut needed, mut definitions) = (BTreeSet::from([id]), Vec::new());
    needed.extend(catalog.refused_levels(id).map(|(shadow, _)| shadow));
    for (id, view) in catalog
        .in_dependency_order()
        .into_iter()
        .rev()
        .filter(|(_, view)| view.view().is_some() && view.failure().is_some())
    {
        if needed.contains(&id) {
            needed.extend(view.upstream());
            definitions.push(Definition::SetState(id, ViewState::Queued));
        }
    }
    definitions
}

/// Fails unless a new relation can have this name.
fn check_free(catalog: &Catalog, name: &str) -> Result<()> {
    catalog.check_schema(name::split(name).0)?;
    let taken = |_| Err(SqlState::DUPLICATE_RELATION.error(format!("relation \"{name}\" already exists")));
    catalog.find(name).map_or(Ok(()), taken)
}

fn check_not_being_replaced(catalog: &Catalog, id: RelationId) -> Result<()> {
    let Some((old, (_, new))) = catalog.get(id).zip(catalog.successor(id)) else { return Ok(()) };
    let advice = format!("wait until \"{}\" is ready, or drop that", new.name);
    Err(OBJECT_IN_USE.error(format!("\"{}\" is being replaced; {advice}", old.name)))
}

/// Refuses a table whose columns a connector writes to.
fn check_own_columns(catalog: &Catalog, id: RelationId) -> Result<()> {
    let owner = catalog.iter().find(|(table, it)| it.source.is_some() && [*table, it.rejects_id(*table)].contains(&id));
    let Some((_, table)) = owner else { return Ok(()) };
    Err(SqlState::WRONG_KIND.error(format!("the columns of \"{}\" are named by its source", table.name)))
}

fn alter_table(catalog: &Catalog, id: RelationId, change: ColumnChange) -> Result<Decision> {
    let (table, mut doomed) = (catalog.get(id).expect("just found"), BTreeSet::new());
    if table.source.is_none() {
        check_own_columns(catalog, id)?;
    }
    match &change {
        ColumnChange::Add { column, if_not_exists: true, .. }
            if let Err(taken) = alter::check_free(table, &column.name) =>
        {
            return Ok(skipped(&taken.message));
        }
        ColumnChange::Drop { name, if_exists: true, .. } if let Err(missing) = alter::column_of(table, name) => {
            return Ok(skipped(&missing.message));
        }
        ColumnChange::Drop { name, cascade: true, .. } => {
            doomed = alter::users(catalog, id, alter::column_of(table, name)?)
        }
        _ => {}
    }
    let cascades = |view: &Arc<Relation>| format!("drop cascades to {} {}", view.noun(), view.name);
    let notices = doomed.iter().filter_map(|&id| catalog.get(id)).map(cascades).collect();
    let (mut definitions, outcome) = remove(catalog, doomed, true, notices)?;
    definitions.extend(alter::alter_table(catalog, id, change)?);
    Ok((definitions, outcome))
}

fn truncate(catalog: &Catalog, name: &str, restart_identity: bool) -> Result<Decision> {
    let id = find(catalog, name, Noun::Table)?;
    if catalog.get(id).is_some_and(|table| table.source.is_some()) || catalog.lists_unheld_values(id) {
        return Err(SqlState::WRONG_KIND.error(format!("cannot truncate table \"{name}\", as a source writes to it")));
    }
    let restarted = SerialCounter { next: 1, restarts: catalog.serial_counter(id).restarts.wrapping_add(1) };
    let restart = restart_identity.then_some(Definition::SetSerialCounter(id, restarted));
    Ok(([Definition::Truncate(id)].into_iter().chain(restart).collect(), Outcome::default()))
}

/// Each is decided against the catalog as those before it leave it.
fn together(catalog: &Catalog, client: Option<&Actor>, commands: Vec<Command>) -> Result<Decision> {
    let (mut catalog, (mut all, mut outcome)) = (catalog.in_transaction(), Decision::default());
    let mut bytes = 0;
    for command in commands {
        let (definitions, own) = decide(&catalog, client, command)?;
        for definition in definitions {
            catalog.apply(&definition);
            // Each of these has all of a table's columns, so the last of a series stands for them all.
            let is_outdone = |last: &mut Definition| matches!((&*last, &definition), (Definition::SetColumns(a, ..), Definition::SetColumns(b, ..)) if a == b);
            bytes = bytes + size::of(&definition) - all.pop_if(is_outdone).map_or(0, |last| size::of(&last));
            size::check_change(bytes, size::MAX_BYTES)?;
            all.push(definition);
        }
        outcome.relations.extend(own.relations);
        outcome.notices.extend(own.notices);
        outcome.notices.truncate(MAX_NOTICES);
    }
    Ok((all, outcome))
}

fn replace(catalog: &Catalog, mut view: Relation) -> Result<Decision> {
    let is_in_place = view.evolution.version > 0;
    if catalog.find(&view.name).is_none() {
        return create(catalog, view, false);
    }
    let old = find(catalog, &view.name, view.noun())?;
    check_settled(catalog.get(old).expect("just found"))?;
    if is_in_place {
        alter::check_replacement(catalog, old, &view)?;
    } else if view.view().is_some() && catalog.retentions().contains_key(&old) {
        return Err(SqlState::CONFLICT.error(format!("\"{}\" has just got a subscriber", view.name)));
    } else {
        let is_reader = |other: &Relation| other.needs().any(|needed| needed == old);
        let readers = || catalog.iter().filter(|(_, other)| other.is_named() && is_reader(other)).map(|(id, _)| id);
        // Had its session seen a reader, it would have planned the replacement in place.
        if view.view().is_some() && !is_reader(&view) && readers().next().is_some() {
            return Err(SqlState::CONFLICT.error(format!("\"{}\" has just got a reader", view.name)));
        }
        let readers = readers().chain(is_reader(&view).then_some(old)).collect();
        alter::check_unused(catalog, readers, &format!("replace {} {}", view.noun(), view.name))?;
    }
    let doomed = if let Kind::View(new) = &mut view.kind {
        new.replaces = Some(old);
        view.name = temporary_name(catalog, &view.name);
        catalog.successor(old).map(|(earlier, _)| earlier)
    } else {
        Some(old)
    };
    let (mut definitions, _) = remove(catalog, doomed.into_iter().collect(), false, Vec::new())?;
    let mut after = catalog.clone();
    definitions.iter().for_each(|definition| after.apply(definition));
    let (created, mut outcome) = create(&after, view, false)?;
    definitions.extend(created);
    if let Some((id, earlier)) = catalog.successor(old) {
        outcome.relations.push(id);
        outcome.notices.push(format!("drop cascades to {} {}, an earlier replacement", earlier.noun(), earlier.name));
    }
    Ok((definitions, outcome))
}

/// The name of a relation that is built to take the place of the one with this `name`. A name has at most 63 bytes.
fn temporary_name(catalog: &Catalog, name: &str) -> String {
    name::with_suffix(name, &format!("__{}", catalog.next_id().0))
}

fn load(catalog: &Catalog, staging: RelationId, name: &str) -> Result<Decision> {
    let lost = || SqlState::UNAVAILABLE.error("the cluster had to recover during the load, which has changed nothing");
    let (rows, id) = (catalog.get(staging).ok_or_else(lost)?, find(catalog, name, Noun::Table)?);
    let table = catalog.get(id).expect("just found");
    if (&table.columns, &table.kind, &table.evolution) != (&rows.columns, &rows.kind, &rows.evolution) {
        return Err(SqlState::CONFLICT.error(format!("table \"{name}\" was altered during the load")));
    }
    Ok((vec![Definition::Load(id, staging), Definition::Drop(staging)], Outcome::default()))
}

fn adopt(catalog: &Catalog, owner: &Principal, staging: RelationId, name: String) -> Result<Decision> {
    let lost =
        || SqlState::UNAVAILABLE.error(format!("\"{name}\" was lost in a recovery or dropped, before its commit"));
    let staged = catalog.get(staging).ok_or_else(lost)?;
    let view = Relation { name, is_staging: false, ..Relation::clone(staged) };
    check_free(catalog, &view.name)?;
    let granted = access::endow(catalog, owner, staging, &view);
    Ok(([Definition::Rename(staging, view.name)].into_iter().chain(granted).collect(), Outcome::default()))
}

/// Whether a command does nothing but drop relations, and so may be the way out of a full store.
pub(crate) fn is_drop(catalog: &Catalog, command: &Command) -> bool {
    match command.inner() {
        Command::Drop { .. } | Command::DropSchema { cascade: true, .. } => true,
        Command::Cancel(id) => catalog.get(*id).is_some_and(|table| table.is_staging),
        Command::Together(commands) => {
            // To drop an empty schema makes no room, but the same block may have emptied it.
            let mut others = commands.iter().filter(|it| !drops_only_empty_schemas(it));
            others.clone().next().is_some() && others.all(|it| is_drop(catalog, it))
        }
        _ => false,
    }
}

fn drops_only_empty_schemas(command: &Command) -> bool {
    match command.inner() {
        Command::Together(commands) => commands.iter().all(drops_only_empty_schemas),
        other => matches!(other, Command::DropSchema { cascade: false, .. }),
    }
}

/// Drops the staging tables that have been left behind: by a worker that is gone, or by an earlier generation, of whose writes to
/// them nobody knows which it committed.
pub(crate) fn abandon_loads(catalog: &Catalog, is_left: impl Fn(RelationId) -> bool) -> Vec<Definition> {
    let staging = catalog.iter().filter(|(id, table)| table.is_staging && is_left(*id)).map(|(id, _)| id).collect();
    remove(catalog, staging, true, Vec::new()).map(|(definitions, _)| definitions).unwrap_or_default()
}

fn rename(catalog: &Catalog, id: RelationId, column: Option<String>, to: String) -> Result<Vec<Definition>> {
    let relation = catalog.get(id).expect("just found");
    check_settled(relation)?;
    let Some(column) = column else { return rename_relation(catalog, id, relation, to) };
    let (name, index) = (&relation.name, alter::column_of(relation, &column)?);
    alter::check_free(relation, &to)?;
    check_not_being_replaced(catalog, id)?;
    check_own_columns(catalog, id)?;
    alter::check_unused(catalog, alter::users(catalog, id, index), &format!("rename column {column} of {name}"))?;
    Ok(vec![Definition::RenameColumn(id, index, to)])
}

/// Its indexes and its rejects follow it to another schema.
fn rename_relation(catalog: &Catalog, id: RelationId, relation: &Relation, to: String) -> Result<Vec<Definition>> {
    let (schema, mut renamed) = (name::split(&to).0, vec![(id, to.clone())]);
    if schema != name::split(&relation.name).0 {
        check_not_being_replaced(catalog, id)?;
        let rejects = relation.source.is_some().then(|| relation.rejects_id(id));
        let is_index = |it: &Relation| it.is_named() && it.index().is_some_and(|index| index.on == id);
        let parts = catalog.iter().filter(|(part, it)| is_index(it) || Some(*part) == rejects);
        renamed.extend(parts.map(|(part, it)| (part, name::qualify(schema, name::split(&it.name).1))));
    }
    renamed.into_iter().map(|(id, to)| check_free(catalog, &to).map(|()| Definition::Rename(id, to))).collect()
}

fn create(catalog: &Catalog, mut relation: Relation, if_not_exists: bool) -> Result<Decision> {
    catalog.upstream_types(&relation)?;
    if let Err(taken) = check_free(catalog, &relation.name) {
        let is_skipped = if_not_exists && taken.state == SqlState::DUPLICATE_RELATION;
        return if is_skipped { Ok(skipped(&taken.message)) } else { Err(taken) };
    }
    for id in relation.needs() {
        let gone = || format!("a relation that \"{}\" reads has just been dropped", relation.name);
        let needed = catalog.get(id).ok_or_else(|| SqlState::UNDEFINED_RELATION.error(gone()))?;
        check_not_being_replaced(catalog, id)?;
        if needed.is_staging {
            return Err(OBJECT_IN_USE.error(format!("\"{}\" belongs to a load that is under way", needed.name)));
        }
        // Its id ends when it takes over the other's.
        if needed.view().is_some_and(|view| view.inherited_key.is_some()) {
            check_settled(needed)?;
        }
    }
    if let Kind::View(view) = &mut relation.kind {
        view.adopt_saltings(catalog);
    }
    let id = catalog.next_id();
    Ok((vec![Definition::Create(id, relation)], Outcome { relations: vec![id], notices: Vec::new() }))
}

fn create_source(catalog: &Catalog, mut table: Relation, slot: Option<Slot>, if_not_exists: bool) -> Result<Decision> {
    let (rejects, stamps) = (table.rejects(), table.stamps());
    let mut set_slot = None;
    if let Some((name, slot)) = table.source.as_mut().and_then(|source| source.slot.as_mut()).zip(slot) {
        if let Some(shared) = shared_slot(catalog, &slot.database, &slot.owner) {
            name.clone_from(shared);
        }
        set_slot = Some(Definition::SetSlot(name.clone(), Some(slot)));
    }
    let is_namesake = rejects.name == table.name;
    let (mut definitions, outcome) = create(catalog, table, if_not_exists)?;
    if let [id] = outcome.relations[..] {
        if is_namesake || catalog.find(&rejects.name).is_some() {
            return Err(rejects_name_taken(&rejects));
        }
        definitions.extend([Definition::Create(rejects_of(id), rejects)].into_iter().chain(set_slot));
        definitions.extend(stamps.map(|stamps| Definition::Create(RelationId(rejects_of(id).0 + 1), stamps)));
    }
    Ok((definitions, outcome))
}

fn attach_source(catalog: &Catalog, id: RelationId, mut source: Box<Source>) -> Result<Vec<Definition>> {
    let table = catalog.get(id).filter(|table| table.source.is_none() && !table.is_staging);
    let table = table.ok_or_else(|| SqlState::CONFLICT.error("the table has just been dropped or given a source"))?;
    check_own_columns(catalog, id)?;
    let first = *source.attached.insert(catalog.next_id());
    let table = Relation { source: Some(source.clone()), ..Relation::clone(table) };
    let rejects = table.rejects();
    if catalog.find(&rejects.name).is_some() {
        return Err(rejects_name_taken(&rejects));
    }
    let created = (first.0..).zip([rejects].into_iter().chain(table.stamps()));
    Ok(created
        .map(|(id, it)| Definition::Create(RelationId(id), it))
        .chain([Definition::SetSource(id, source)])
        .collect())
}

fn rejects_name_taken(rejects: &Relation) -> Error {
    let taken = format!("relation \"{}\" already exists, and the source needs it for its rejects", rejects.name);
    SqlState::DUPLICATE_RELATION.error(taken)
}

/// The slot that all of `owner`'s tables in `database` name. With two, they would see its transactions at different epochs.
fn shared_slot<'a>(catalog: &'a Catalog, database: &str, owner: &str) -> Option<&'a String> {
    let mut slots = catalog.slots().iter();
    slots
        .find(|(name, it)| it.database == database && it.owner == owner && catalog.is_named(name))
        .map(|(name, _)| name)
}

/// Resumes the detached sources of their latest owner, which is that of the newest. That owner had left any others to an
/// earlier one, which may still exist. One whose database has a newer slot of this cluster's joins that, and is copied again.
fn adopt_sources(catalog: &Catalog) -> Decision {
    let (mut draft, mut definitions, mut notices) = (catalog.clone(), Vec::new(), Vec::new());
    let mut latest_owner = None;
    for (id, table) in catalog.iter().rev() {
        let Some(source) = &table.source else { continue };
        let SourceState::Detached { store, former_owner, was } = &source.state else { continue };
        if *latest_owner.get_or_insert(former_owner) != former_owner {
            notices.push(format!(
                "\"{}\" is not adopted, as it belongs to an earlier original. Only if that is gone for good too, run \
                 ALTER SYSTEM ADOPT SOURCES again",
                table.name
            ));
            continue;
        }
        let old = source.slot.as_ref().map(|name| (name, &catalog.slots()[name]));
        let new =
            old.and_then(|(name, slot)| shared_slot(&draft, &slot.database, store).filter(|it| *it != name)).cloned();
        let mut define = |draft: &mut Catalog, definition| {
            draft.apply(&definition);
            definitions.push(definition);
        };
        define(&mut draft, Definition::AdoptSource(id, new.clone()));
        let Some((name, slot)) = old.filter(|_| new.is_some()) else { continue };
        if was.failure().is_none() {
            let reason = "it joins the slot of the newer tables of its database".to_owned();
            notices.push(format!("\"{}\" is copied again, as {reason}", table.name));
            define(&mut draft, Definition::SetSourceState(id, SourceState::Recopying { reason, has_copy: false }));
        }
        if !draft.is_named(name) {
            let superseded = Slot { owner: store.clone(), is_superseded: true, ..slot.clone() };
            define(&mut draft, Definition::SetSlot(name.clone(), Some(superseded)));
        }
    }
    (definitions, Outcome { relations: Vec::new(), notices })
}

fn drop_named(catalog: &Catalog, names: Vec<String>, noun: Noun, if_exists: bool, cascade: bool) -> Result<Decision> {
    let (mut named, mut notices) = (BTreeSet::new(), Vec::new());
    for name in names {
        match find(catalog, &name, noun) {
            Ok(id) if catalog.get(id).is_some_and(|it| it.is_staging) => {
                return Err(OBJECT_IN_USE.error(format!("\"{name}\" belongs to an open transaction; end that instead")));
            }
            Ok(id) => drop(named.insert(id)),
            Err(error) if if_exists && error.state == SqlState::UNDEFINED_RELATION => {
                notices.push(format!("{}, skipping", error.message));
            }
            Err(error) => return Err(error),
        }
    }
    if noun != Noun::Index {
        return remove(catalog, named, cascade, notices);
    }
    // Without a name, an index stays for just as long as views read it.
    let unnamed = named.iter().map(|&index| Definition::Rename(index, String::new())).collect();
    Ok((unnamed, Outcome { relations: named.into_iter().collect(), notices }))
}

fn find(catalog: &Catalog, name: &str, noun: Noun) -> Result<RelationId> {
    let article = if noun == Noun::Index { "an" } else { "a" };
    match catalog.find(name) {
        Some((id, relation)) if relation.noun() == noun => Ok(id),
        Some(_) => Err(SqlState::WRONG_KIND.error(format!("\"{name}\" is not {article} {noun}"))),
        None => Err(SqlState::UNDEFINED_RELATION.error(format!("{noun} \"{name}\" does not exist"))),
    }
}
