//! Migration: how a catalog that an earlier release stored becomes one that means the same to this release.
//!
//! It is a pure function, which every node applies as it reads the catalog. So all agree, before anything has been written. The
//! leader stores the result with its first commit.

use std::collections::BTreeSet;

use super::misplanned::may_be_misplanned;
use super::{Catalog, Definition, Kind, Noun, Relation, SystemColumns, View, ViewState, name};
use crate::access::{Acl, Principal, Privileges, Role, Securable};
use crate::source::Source;
use crate::unread_fields::UnreadFields;
use crate::{Epoch, RelationId, semantics};

/// A change to each relation that was stored in a format before the given one.
type Step = (u32, fn(&mut Relation));

/// The steps, oldest first. When a default changes, a step here gives older relations the old value as an explicit option.
const STEPS: &[Step] = &[
    (25, declare_debezium_encodings),
    (25, keep_system_columns),
    (31, declare_retention_zone),
    (31, withhold_unfilled_columns),
    (32, ask_for_check),
    (33, withhold_until_checked),
    (34, withhold_namesakes),
    (34, note_ignored_columns),
];

/// Gives a table of Debezium's events the encodings that were once assumed for values without a schema.
fn declare_debezium_encodings(table: &mut Relation) {
    let Some(source) = &mut table.source else { return };
    if source.option("format").is_some_and(|format| format.eq_ignore_ascii_case("debezium-json")) {
        let assumed = [("time_unit", "us"), ("decimal_mode", "string"), ("binary_mode", "base64")];
        for (name, value) in assumed {
            if source.option(name).is_none() {
                source.options.push((name.into(), value.into()));
            }
        }
    }
}

/// Has reads fail of those columns of a Kafka table that earlier releases may have left NULL.
fn withhold_unfilled_columns(table: &mut Relation) {
    let Some((source, mut unread)) = table.source.as_ref().and_then(|it| Some((it, it.unread_fields.clone()?))) else {
        return;
    };
    // Those releases followed no path, and gave a field to only one column.
    let aliases = Vec::from_iter(source.pairs("field_aliases"));
    table.withhold_aliased(&aliases, &aliases, &mut unread);
    for (index, column) in table.columns.iter().enumerate() {
        // Nothing recorded whether such a column came before its field did.
        if table.was_added(index) && unread.unknown_until().is_some_and(|end| index < end) {
            unread.withhold(&column.name, index);
        }
    }
    table.source.as_mut().expect("it follows a topic").unread_fields = Some(unread);
}

/// Has reads fail of a Kafka table's added columns whose fields may have gone to a column with their name in another case.
fn withhold_namesakes(table: &mut Relation) {
    let Some(mut unread) = table.source.as_ref().and_then(|it| it.unread_fields.clone()) else { return };
    for (index, column) in table.columns.iter().enumerate().filter(|(index, _)| table.was_added(*index)) {
        let mut others = table.columns[..index].iter().map(|it| &it.name).chain(&table.evolution.dropped_names);
        if others.any(|it| it.to_lowercase() == column.name.to_lowercase()) {
            unread.withhold(&column.name, index);
        }
    }
    table.source.as_mut().expect("it follows a topic").unread_fields = Some(unread);
}

/// Takes a Kafka table's ignored columns to lack values, as earlier releases didn't note whether any row does.
fn note_ignored_columns(table: &mut Relation) {
    let names = table.source.iter().flat_map(|it| it.list("ignored_columns"));
    let (ignored, columns) = (Vec::from_iter(names.filter_map(|it| table.position(it))), table.columns.len());
    if let Some(unread) = table.source.as_mut().and_then(|it| it.unread_fields.as_mut()) {
        ignored.into_iter().for_each(|column| unread.note_ignored(column, columns));
    }
}

/// Has a Kafka table's messages checked for false values of Debezium's.
fn ask_for_check(table: &mut Relation) {
    if let Some(unread) = table.source.as_mut().and_then(|it| it.unread_fields.as_mut()) {
        unread.ask_for_check();
    }
}

/// The same for a table of change events, whole or flattened, whose doubtful columns can't be read meanwhile.
///
/// Only releases before format 31 stored such values. But the next two didn't find them all, nor record which tables are older.
fn withhold_until_checked(table: &mut Relation) {
    let Some((source, mut unread)) = table.source.as_ref().and_then(|it| Some((it, it.unread_fields.clone()?))) else {
        return;
    };
    let format = source.option("format").unwrap_or_default().to_lowercase();
    let Some(("debezium" | "upsert", serialization)) = format.split_once('-') else { return };
    unread.ask_for_check();
    let may_hide_defaults = serialization == "json" && !table.has_option("replace_null_with_default", "false");
    for (index, column) in table.columns.iter().enumerate() {
        let name = &*column.name;
        let may_lack_months =
            column.sql_type.starts_with("interval") && source.pairs("time_unit").all(|it| it.0 != name);
        let may_lack_arrays = column.sql_type.ends_with("[]")
            && !column.not_null
            && !table.has_option("replica_identity", "full")
            && source.list("text_arrays").chain(source.list("integer_arrays")).all(|it| it != name);
        if !name.is_empty() && (may_lack_months || may_lack_arrays || may_hide_defaults && !column.not_null) {
            unread.withhold_until_checked(index);
        }
    }
    table.source.as_mut().expect("it follows a topic").unread_fields = Some(unread);
}

/// Has a plain view go on seeing the columns that the system's relations had in the first release.
fn keep_system_columns(view: &mut Relation) {
    if let Kind::PlainView(sql) = &mut view.kind {
        sql.system_columns = SystemColumns::OfFirstRelease;
    }
}

/// Has a retention on local times go by UTC-12, where clocks are earliest, so that no row of any zone expires early.
///
/// The zones that the retention has may be only those of sessions, and say nothing of streams or of later sessions. They were surely
/// named only if UTC is among them, as no session added that.
fn declare_retention_zone(table: &mut Relation) {
    /// UTC-12. The IANA's names of fixed offsets have POSIX's sign.
    const WESTERNMOST: &str = "Etc/GMT+12";
    let Some(expiry) = &mut table.expiry else { return };
    if table.columns[expiry.column].has_local_times() && !expiry.zones.iter().any(|zone| zone == "UTC") {
        let zones = BTreeSet::from_iter(expiry.zones.iter().cloned().chain([WESTERNMOST.into()]));
        expiry.zones = zones.into_iter().collect();
    }
}

/// The first format that has views' physical plans.
const HAS_PHYSICAL_PLANS: u32 = 25;

/// The first format that has owners.
const HAS_OWNERS: u32 = 26;

/// The first format whose release gives no relation a name that is too long.
const BOUNDS_NAMES: u32 = 28;

/// The first format that is sure to know when each subscriber gained its right. An earlier one may have come from one that didn't.
const DATES_GRANTS: u32 = 31;

/// Stands for the last epoch that an earlier release has committed, which a catalog doesn't know.
pub(super) const AT_UPGRADE: Epoch = Epoch(u64::MAX);

impl Catalog {
    /// What this catalog, stored in `format`, is to this release; or none if it needs no change. Views whose state this release
    /// can't go on from are queued again.
    pub fn migrated(&self, format: u32) -> Option<Self> {
        let (steps, outdated) =
            (Vec::from_iter(STEPS.iter().filter(|(since, _)| format < *since)), self.outdated(format));
        let (unowned, shortened) = (self.unowned(format), self.shortened_names(format));
        let misplanned =
            Vec::from_iter(self.views().filter(|&(id, it)| may_be_misplanned(self, id, it, format)).map(|(id, _)| id));
        let is_old_topic = |source: &Source| source.slot.is_none() && source.unread_fields.is_none();
        let topics = Vec::from_iter(self.iter().filter(|(_, it)| it.source.as_deref().is_some_and(is_old_topic)));
        let undated = self.undated_readers(format);
        if steps.is_empty()
            && undated.is_empty()
            && topics.is_empty()
            && outdated.is_empty()
            && unowned.is_empty()
            && shortened.is_empty()
            && misplanned.is_empty()
        {
            return None;
        }
        let mut catalog = self.clone();
        undated.into_iter().for_each(|(id, name)| catalog.apply(&Definition::NoteReader(id, name, AT_UPGRADE)));
        let shared = Acl::new(Principal::BuiltIn(Role::Writer), Privileges::OF_RELATION);
        unowned.iter().for_each(|view| catalog.set_acl(view, &shared));
        shortened.iter().for_each(|rename| catalog.apply(rename));
        topics.into_iter().for_each(|(id, _)| catalog.migrate_topic(id));
        for (_, step) in steps {
            self.relations.keys().for_each(|&id| step(catalog.relation_mut(id)));
        }
        outdated.iter().for_each(|&id| catalog.apply(&Definition::SetState(id, ViewState::Queued)));
        misplanned.iter().for_each(|&id| catalog.view_mut(id).may_be_misplanned = true);
        // Those that are still needed start again by themselves.
        self.shadows().for_each(|(id, ..)| catalog.apply(&Definition::Drop(id)));
        catalog.unread_indexes().into_iter().for_each(|id| catalog.apply(&Definition::Drop(id)));
        Some(catalog)
    }

    /// Each relation that has had subscribers, with each user for whom the upgrade counts as the grant of any right to read it.
    fn undated_readers(&self, format: u32) -> Vec<(RelationId, String)> {
        let is_admin = |name: &String| self.roles_of(&Principal::Named(name.clone()), true).contains(&Principal::ADMIN);
        let users = self.users.keys().filter(|name| format < DATES_GRANTS && !is_admin(name));
        users.flat_map(|name| self.retentions.keys().map(|&id| (id, name.clone()))).collect()
    }

    /// The definitions that date those grants, for the first leader after an upgrade, whose `last` commit has this catalog.
    pub fn date_grants(&self, last: Epoch) -> impl Iterator<Item = Definition> {
        let undated = self.new_readers.iter().filter(|(_, first)| **first == AT_UPGRADE);
        undated.map(move |((id, name), _)| Definition::NoteReader(*id, name.clone(), last))
    }

    /// New names for the relations whose own are too long for SQL to spell, as `SET SCHEMA` could once make them.
    fn shortened_names(&self, format: u32) -> Vec<Definition> {
        if format >= BOUNDS_NAMES {
            return Vec::new();
        }
        let is_too_long =
            |it: &Relation| it.noun() != Noun::Function && name::split(&it.name).1.len() > name::MAX_BYTES;
        let found = self.iter().filter(|(_, it)| is_too_long(it));
        found.map(|(id, it)| Definition::Rename(id, self.free_name_like(id, &it.name))).collect()
    }

    /// A name that no relation has, made of the start of `stem` and an `id`.
    fn free_name_like(&self, id: RelationId, stem: &str) -> String {
        let mut names = (1..).map(|attempt| name::with_suffix(stem, &format!("_{attempt}_{}", id.0)));
        names.find(|name| self.find(name).is_none()).expect("endless names")
    }

    /// For a table that has followed a topic since a format before 28: has its rejects and doubts count as any table's do.
    fn migrate_topic(&mut self, id: RelationId) {
        let table = Relation::clone(&self.relations[&id]);
        let mut source = table.source.clone().expect("it follows a topic");
        source.unread_fields = Some(UnreadFields::unknown(table.columns.len()));
        let is_of_first_release = self.relations[&table.rejects_id(id)].key().is_empty();
        if is_of_first_release {
            // Formats 25 to 27 gave it these, which nobody had chosen.
            let assumed = [("key_partitioning", "fixed"), ("on_error", "skip"), ("replace_null_with_default", "false")];
            source.options.retain(|(name, value)| !assumed.contains(&(name, value)));
            if let Some(stamps) = (Relation { source: Some(source.clone()), ..table }).stamps() {
                self.apply(&Definition::Create(*source.late_stamps.insert(self.next_id()), stamps));
            }
        }
        self.apply(&Definition::SetSource(id, source));
    }

    /// The views from before there were owners. Any writer's cascade could drop them, so they become that role's.
    fn unowned(&self, format: u32) -> Vec<Securable> {
        if format >= HAS_OWNERS || self.is_open() {
            return Vec::new();
        }
        let views = self.iter().filter(|(_, it)| matches!(it.noun(), Noun::MaterializedView | Noun::PlainView));
        views.map(|(id, _)| Securable::Relation(id)).collect()
    }

    /// The indexes that have neither a name nor a reader. A view that is queued again lets go of those that it has shared.
    pub fn unread_indexes(&self) -> Vec<RelationId> {
        let read = BTreeSet::from_iter(self.views().flat_map(|(_, view)| view.shared()));
        self.iter().filter(|(id, index)| !index.is_named() && !read.contains(id)).map(|(id, _)| id).collect()
    }

    /// The views with state that use a part whose meaning has changed or may be misplanned, and all that are fed from those.
    fn outdated(&self, format: u32) -> BTreeSet<RelationId> {
        let has_changed = |id, view: &View| {
            format < HAS_PHYSICAL_PLANS
                || may_be_misplanned(self, id, view, format)
                || view.physical.iter().flat_map(|plan| &plan.parts).any(|part| !semantics::is_current(part))
        };
        let running = || self.views().filter(|(_, view)| view.has_state());
        let mut outdated = BTreeSet::from_iter(running().filter(|&(id, view)| has_changed(id, view)).map(|(id, _)| id));
        let mut known = 0;
        while std::mem::replace(&mut known, outdated.len()) < outdated.len() {
            for (id, view) in running() {
                let mut inputs = view.plan.upstream().into_iter().chain(view.shared()).chain(view.donors());
                outdated.extend(inputs.any(|input| outdated.contains(&input)).then_some(id));
            }
        }
        outdated
    }
}
