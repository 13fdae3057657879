//! Whether a table can mirror one upstream, and go on doing so. No I/O.
//!
//! PostgreSQL's log has no DDL, and some DDL changes values without logging a row: `ALTER ... TYPE ... USING`, a renamed
//! enum label, a column that is dropped and added again. So a [`Link`] keeps the [`Shape`] for which the table's rows are
//! right, and each later shape must be shown to leave those rows as they are. In doubt, the table is copied again.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;

use seamline_core::catalog::{Kind, Relation};
use seamline_core::source::{OddCase, UpstreamTypes};
use seamline_sql::{Foreign, Type};
use serde::{Deserialize, Serialize};

use super::names::{Names, Use};
use super::shape::{Collation, Column, Member, Reason, Shape};
use super::wire::{Layout, Lsn};

/// `text` and `varchar`. PostgreSQL changes a column from one to the other without touching its values.
const STRINGS: [u32; 2] = [25, 1043];

/// The table upstream that a table mirrors.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Link {
    /// As it was last seen, with only the columns that are followed, in this table's order.
    pub shape: Shape,
    /// This table's key: the one upstream, or none.
    key: BTreeSet<String>,
    /// Whether all text is read in the `C` collation.
    in_c: bool,
    /// The columns whose user gave them another type than upstream's.
    casts: BTreeSet<String>,
    /// The OID by which each enum column's type is known here. Upstream's differs once it is restored from a dump.
    enums: BTreeMap<String, u32>,
    /// The names at earlier checks, oldest first, each with the end of the log when others were seen.
    earlier: Vec<(Lsn, Names)>,
    /// The place of the last check to find a new [version](Shape::version). Before it, the table may have had a child.
    whole_from: Lsn,
    /// The transactions that seem to have truncated partitions which may have been unlogged, by id, each with the place of the
    /// check that found it. The log must show that truncation before that place.
    #[serde(default)]
    pub truncations: BTreeMap<u32, Lsn>,
    /// Only in links from before format 28: the OIDs of such partitions whose truncation was believed without evidence.
    #[serde(default)]
    pub unconfirmed: BTreeSet<u32>,
    /// This table's columns that upstream has dropped. The next session takes them out of the shape.
    #[serde(default)]
    dropped: BTreeSet<String>,
    /// Whether a column that has left the shape was in [`Collation::CodePoints`]. It may come back so.
    #[serde(default)]
    had_code_points: bool,
    /// The greatest offset that a second copy has replaced. It may be from [an abandoned history](super::position).
    #[serde(default)]
    pub abandoned_offset: Lsn,
    /// How many copies have been begun since the last that was completed.
    #[serde(default)]
    pub unfinished_copies: u32,
    /// Since when the table has been down for those, in seconds since 1970.
    #[serde(default)]
    pub down_since: Option<i64>,
}

impl Link {
    /// Links a new table, and settles its columns. One without any gets all that are in the log, and the key.
    /// Also returns what its user should know.
    pub fn new(table: &mut Relation, shape: &Shape, in_c: bool) -> Result<(Self, Vec<String>), Reason> {
        let (name, mut notices) = (&shape.name, Vec::new());
        shape.check_followable()?;
        let is_listed = !table.columns.is_empty();
        if !is_listed {
            let (generated, logged): (Vec<_>, Vec<_>) = shape.columns.iter().partition(|column| column.is_generated);
            let omitted =
                |it: &Column| format!("column \"{}\" is left out: it is generated, and so not logged", it.name);
            notices.extend(generated.into_iter().map(omitted));
            table.columns = logged.iter().map(|column| Type::Text.column_named(column.name.clone())).collect();
            let key = (0..logged.len()).filter(|&index| shape.key.contains(&logged[index].name));
            table.kind = Kind::Table { key: key.collect() };
        }
        let Kind::Table { key } = &table.kind else { unreachable!("a source feeds a table") };
        let (mut columns, mut casts) = (Vec::new(), BTreeSet::new());
        for (index, own) in table.columns.iter_mut().enumerate() {
            let theirs = shape.columns.iter().find(|column| column.name == own.name);
            let theirs = theirs.ok_or_else(|| format!("{name} has no column \"{}\"", own.name))?;
            let is_key = key.contains(&index);
            let ty = column_type(theirs, is_listed.then(|| Type::of(own)), is_key, in_c)
                .map_err(|why| format!("column \"{}\" of {name} {why}", own.name))?;
            notices.extend(advice(&own.name, ty));
            (own.data_type, own.sql_type, own.not_null) = (ty.data_type(), ty.to_string(), own.not_null || is_key);
            if column_type(theirs, None, is_key, in_c).is_ok_and(|natural| !is_same_meaning(natural, ty)) {
                casts.insert(own.name.clone());
            }
            columns.push(theirs.clone());
        }
        if columns.is_empty() {
            return Err(format!("{name} has no columns"));
        }
        let enums = table.columns.iter().filter_map(|own| match Type::of(own) {
            Type::Foreign(Foreign::Enum(oid)) => Some((own.name.clone(), oid)),
            _ => None,
        });
        let key = key.iter().map(|&index| table.columns[index].name.clone()).collect();
        let (own, enums) = (shape.with_columns(columns), enums.collect());
        let link = Self {
            shape: own,
            key,
            in_c,
            casts,
            enums,
            earlier: Vec::new(),
            whole_from: 0,
            truncations: BTreeMap::new(),
            unconfirmed: BTreeSet::new(),
            dropped: BTreeSet::new(),
            had_code_points: false,
            abandoned_offset: 0,
            unfinished_copies: 0,
            down_since: None,
        };
        if link.types().has_unicode_ctype {
            let notice = "upstream's collation is not C, so upper, lower, initcap, ILIKE and character classes fail on \
                non-ASCII text; with the option collation = 'C' they treat it as the C collation does";
            notices.push(notice.into());
        }
        Ok((link.for_copy(shape)?, notices))
    }

    /// For each column, whether it is a `boolean` upstream that its user has cast to text.
    pub fn booleans_as_text(&self) -> Vec<bool> {
        self.shape
            .columns
            .iter()
            .map(|it| it.base_oid == Type::Boolean.oid() && self.casts.contains(&it.name))
            .collect()
    }

    /// What queries of the table must know.
    pub fn types(&self) -> UpstreamTypes {
        let columns = || self.shape.columns.iter();
        let labels = |it: &Column| Some((*self.enums.get(&it.name)?, it.labels.as_ref()?.keys().cloned().collect()));
        let is_unicode = !self.shape.has_c_default
            || self.had_code_points
            || columns().any(|it| it.collation == Collation::CodePoints);
        UpstreamTypes {
            enums: columns().filter_map(labels).collect(),
            has_unicode_ctype: is_unicode && !self.in_c,
            has_linguistic_default: self.shape.has_linguistic_default && !self.in_c,
            has_other_byte_order: self.shape.has_other_byte_order && !self.in_c,
            odd_case: if self.in_c { OddCase::default() } else { self.shape.odd_case.clone() },
            has_other_encoding: self.shape.encoding != "UTF8",
            counts_bytes: self.shape.encoding == "SQL_ASCII" && !self.in_c,
            dropped_columns: self.dropped.clone(),
        }
    }

    /// Fails if views that were planned for this link would lack the checks that the collations of the `next` call for.
    fn check_collations(&self, next: Self) -> Result<Self, Reason> {
        let (then, now) = (self.types(), next.types());
        let guarded = |odd: &OddCase| [&odd.lower, &odd.upper, &odd.initcap].map(|it| !it.is_empty());
        match now.has_unicode_ctype && !then.has_unicode_ctype
            || now.has_linguistic_default && !then.has_linguistic_default
            || now.has_other_byte_order && !then.has_other_byte_order
            || zip(guarded(&now.odd_case), guarded(&then.odd_case)).any(|(now, then)| now && !then)
        {
            true => Err(format!("a collation in {} is no longer C", next.shape.name)),
            false if now.has_other_encoding && !then.has_other_encoding || now.counts_bytes && !then.counts_bytes => {
                Err(format!("the encoding of {} is now {}", next.shape.name, next.shape.encoding))
            }
            false => Ok(next),
        }
    }

    /// The link for a table that is copied from upstream as it is `now`, if its columns and its key still fit.
    pub fn for_copy(&self, now: &Shape) -> Result<Self, Reason> {
        now.check_followable()?;
        let columns = self.shape.columns.iter().map(|then| {
            let same = now.columns.iter().find(|column| column.number == then.number && column.name == then.name);
            let same = same.ok_or_else(|| self.lost(then))?;
            now.check_default_is_logged(&same.name)?;
            match (then.local_type(self.in_c), same.local_type(self.in_c)) {
                (Ok(before), Ok(after))
                    if before == after || before.foreign().is_none() && behave_alike(before, after) =>
                {
                    Ok(same.clone())
                }
                _ => Err(self.retyped(then)),
            }
        });
        let shape = now.with_columns(columns.collect::<Result<_, _>>()?);
        self.check_key(now.needs_no_key() && self.key.is_empty(), &now.key)?;
        self.check_collations(Self {
            shape,
            earlier: Vec::new(),
            whole_from: 0,
            truncations: BTreeMap::new(),
            unconfirmed: BTreeSet::new(),
            ..self.clone()
        })
    }

    /// The same link with a note of the columns that upstream has dropped by `now`, if there are any that `table` can do without.
    /// One that was renamed or replaced doesn't count.
    pub fn noting_drops(&self, table: &Relation, now: &Shape) -> Option<Self> {
        let is_gone = |then: &&Column| now.columns.iter().all(|it| it.number != then.number && it.name != then.name);
        let gone = Vec::from_iter(self.shape.columns.iter().filter(is_gone).map(|column| column.name.clone()));
        let is_needed = |name: &String| table.position(name).is_some_and(|index| table.columns[index].not_null);
        let can_go_on = (1..self.shape.columns.len()).contains(&gone.len()) && !gone.iter().any(is_needed);
        can_go_on.then(|| Self { dropped: self.dropped.iter().cloned().chain(gone).collect(), ..self.clone() })
    }

    /// The same link without the columns that have been dropped, upstream or from `table`; and the names of those.
    pub fn narrowed(&self, table: &Relation) -> (Self, Vec<String>) {
        let (mut link, mut names) = (self.clone(), Vec::new());
        for (index, Column { name, collation, .. }) in self.shape.columns.iter().enumerate().rev() {
            if self.dropped.contains(name) || table.position(name).is_none() {
                link.had_code_points |= *collation == Collation::CodePoints;
                link.earlier.iter_mut().for_each(|(_, names)| names.remove(index));
                names.push(link.shape.columns.remove(index).name);
            }
        }
        (link, names)
    }

    /// The index in `table` of each column that is followed. The link must have been [narrowed](Self::narrowed).
    pub fn columns_in(&self, table: &Relation) -> Vec<usize> {
        self.shape.columns.iter().filter_map(|column| table.position(&column.name)).collect()
    }

    /// The link for a table that its user wants copied again from `shape`, whose columns are found anew by their names. It settles
    /// the types of the columns from `first_new` on, and returns what the user should know about those.
    pub fn renewed(
        &self,
        table: &mut Relation,
        first_new: usize,
        shape: &Shape,
    ) -> Result<(Self, Vec<String>), Reason> {
        let is_dropped = |name: &String| self.dropped.contains(name) && shape.columns.iter().all(|it| it.name != *name);
        let (dropped, followed): (Vec<_>, Vec<_>) =
            table.visible().into_iter().partition(|&index| index < first_new && is_dropped(&table.columns[index].name));
        let key = table.key().iter().filter_map(|index| followed.iter().position(|it| it == index)).collect();
        let columns = followed.iter().map(|&index| table.columns[index].clone()).collect();
        let mut settled = Relation { columns, kind: Kind::Table { key }, ..table.clone() };
        if followed.is_empty() {
            return Err(format!("{} has none of this table's columns", shape.name));
        }
        let (link, _) = Self::new(&mut settled, shape, self.in_c)?;
        let (mut casts, mut notices) = (self.casts.clone(), Vec::new());
        for ((&index, settled), theirs) in followed.iter().zip(&settled.columns).zip(&link.shape.columns) {
            let own = &mut table.columns[index];
            if index >= first_new {
                own.clone_from(settled);
                casts.remove(&own.name);
                casts.extend(link.casts.get(&own.name).cloned());
                notices.extend(advice(&own.name, Type::of(own)));
                continue;
            }
            let is_new_cast = link.casts.contains(&own.name) && !self.casts.contains(&own.name);
            if own != settled || is_new_cast && !behave_alike(Type::of(own), theirs.local_type(self.in_c)?) {
                let (column, ty) = (&own.name, &theirs.base_name);
                return Err(format!(
                    "column \"{column}\" of {} is now {ty}, and its type here can't change",
                    shape.name
                ));
            }
        }
        // No view has been planned for the new columns.
        let older = link.shape.columns[..followed.partition_point(|&index| index < first_new)].to_vec();
        self.check_collations(Self { shape: link.shape.with_columns(older), ..link.clone() })?;
        let dropped = dropped.into_iter().map(|index| table.columns[index].name.clone()).collect();
        let Self { had_code_points, abandoned_offset, .. } = *self;
        Ok((Self { casts, dropped, had_code_points, abandoned_offset, ..link }, notices))
    }

    /// The integer columns that `table` reads as another type than upstream now has, each with that type.
    pub fn retypings(&self, table: &Relation) -> Vec<(usize, String)> {
        let columns = self.shape.columns.iter().filter(|column| !self.casts.contains(&column.name));
        let types =
            columns.filter_map(|column| Some((table.position(&column.name)?, column.local_type(self.in_c).ok()?)));
        let integers = types.filter(|&(_, ty)| behave_alike(ty, Type::Int)).map(|(index, ty)| (index, ty.to_string()));
        integers.filter(|(index, ty)| table.read_type(*index, None) != ty).collect()
    }

    /// Fails if rows that are right for this link may not be for the `next`, though they have followed the log.
    pub fn check_rows_unchanged(&self, next: &Self) -> Result<(), Reason> {
        let (then, now, name) = (&self.shape, &next.shape, &next.shape.name);
        for (oid, member) in &now.members {
            if then.members.get(oid).map_or(!member.was_born_attached, |it| it.attachment != member.attachment) {
                return Err(format!("{} was attached to {name}", member.name));
            }
        }
        if let Some((_, member)) = then.members.iter().find(|(oid, _)| !now.members.contains_key(oid)) {
            return Err(format!("{} was detached from {name}, or dropped", member.name));
        }
        if let Some((_, leaf)) = self.perhaps_unlogged(now).find(|(_, leaf)| leaf.truncated_in.is_none()) {
            return Err(format!("{} was rewritten, and may have been unlogged", leaf.name));
        }
        // A new partition's first file is not known.
        let is_rewritten = now.leaves().any(|(oid, leaf)| then.members.get(&oid).is_none_or(|it| it.file != leaf.file));
        // With another identity, the log itself shows a time without a key.
        let is_key_unlogged = !self.key.is_empty() && (then.has_full_identity() || now.has_full_identity());
        if is_key_unlogged && !now.has_kept_key_since(then) {
            return Err(format!("the key of {name} was created anew, so its rows may not always have been unique"));
        }
        for (before, after) in then.columns.iter().zip(&now.columns) {
            let column = format!("column \"{}\" of {name}", after.name);
            let keeps =
                |(label, version): (&String, _)| after.labels.as_ref().and_then(|it| it.get(label)) == Some(version);
            if !is_same_type(before.type_oid, after.type_oid) {
                return Err(self.retyped(before));
            } else if is_rewritten && may_be_converted(before, after) {
                return Err(format!("{column} was altered and the table rewritten, which the log doesn't show"));
            } else if !before.labels.iter().flatten().all(keeps) {
                return Err(format!("a label of the enum in {column} was renamed"));
            } else if before.parts_version != after.parts_version {
                return Err(format!("a type that is part of {column} was altered"));
            } else if before.has_stored_default && now.unsent_defaults.is_some() && is_rewritten {
                return Err(format!("the default of {column} may have been logged as NULL"));
            }
        }
        Ok(())
    }

    /// The `next` link, with the names that the rows from `log_start` to `log_end` may have been written under. If its check
    /// has made a `boundary`, the truncations that it has found are due there.
    pub fn succeeded_by(&self, next: Self, log_start: Lsn, log_end: Lsn, boundary: Option<Lsn>) -> Self {
        let names = Names::of(&self.shape);
        let replaced = (names != Names::of(&next.shape)).then_some((log_end, names));
        let earlier = self.earlier.iter().filter(|(until, _)| *until > log_start).cloned().chain(replaced);
        let due = boundary.unwrap_or(log_end);
        let found = next.shape.perhaps_unlogged_since(&self.shape).filter_map(|(_, it)| Some((it.truncated_in?, due)));
        let truncations = self.truncations.clone().into_iter().filter(|&(_, by)| by > log_start).chain(found).collect();
        let whole_from = if next.shape.version == self.shape.version { self.whole_from } else { log_end };
        Self { earlier: earlier.collect(), whole_from, truncations, ..next }
    }

    /// Whether a running transaction hides whether a partition was truncated. If it truncates that too, its commit settles it.
    pub fn is_undecided(&self, now: &Shape) -> bool {
        now.oid == self.shape.oid && self.perhaps_unlogged(now).any(|(_, leaf)| leaf.is_being_altered)
    }

    /// The partitions that must be shown to have been truncated, as they may otherwise have been unlogged.
    fn perhaps_unlogged<'a>(&'a self, now: &'a Shape) -> impl Iterator<Item = (u32, &'a Member)> {
        now.perhaps_unlogged_since(&self.shape).chain(now.leaves().filter(|(oid, _)| self.unconfirmed.contains(oid)))
    }

    /// Whether upstream may have had rows `at` this place that neither the log nor any check shows. See [`super::boundary`].
    pub fn needs_boundary(&self, at: Lsn) -> bool {
        self.shape.may_have_children || at < self.whole_from
    }

    /// The names at the last check before a row was logged, unless they are still the same.
    fn names_before(&self, at: Lsn) -> Option<&Names> {
        self.earlier.iter().find(|(until, _)| *until > at).map(|(_, names)| names)
    }

    /// Whether a column has an enum label that no check had seen before it was logged.
    pub fn is_new_label(&self, column: usize, label: &str, at: Lsn) -> bool {
        self.shape.columns[column].labels.as_ref().is_some_and(|labels| match self.names_before(at) {
            Some(names) => !names.has_label(column, label),
            None => !labels.contains_key(label),
        })
    }

    /// Fails if a row that was logged `at` this place, before the last check, may have been misread.
    pub fn check_use(&self, used: &Use, at: Lsn) -> Result<(), Reason> {
        let ambiguous = match (self.names_before(at), used) {
            (Some(then), _) => then.ambiguous(&Names::of(&self.shape), used),
            (None, Use::Label(column, label)) => self.is_new_label(*column, label, at).then_some(*column),
            (None, Use::Places(..)) => None,
        };
        let Some(column) = ambiguous else { return Ok(()) };
        let column = format!("column \"{}\" of {}", self.shape.columns[column].name, self.shape.name);
        Err(match used {
            Use::Label(..) => format!("a label of the enum in {column} may have been renamed"),
            Use::Places(..) => format!("{column} may have had another name for a while"),
        })
    }

    /// Where each of its columns lies in the log's rows, if it holds for those.
    pub fn places(&self, layout: &Layout) -> Result<Vec<usize>, Reason> {
        let identity = layout.columns.iter().filter(|column| column.in_identity).map(|column| column.name.clone());
        let place = |own: &Column| match layout.columns.iter().position(|column| column.name == own.name) {
            Some(place) if is_same_type(own.type_oid, layout.columns[place].type_oid) => Ok(place),
            Some(_) => Err(self.retyped(own)),
            None => Err(self.lost(own)),
        };
        let places: Vec<_> = self.shape.columns.iter().map(place).collect::<Result<_, _>>()?;
        self.check_key(layout.is_full, &identity.collect()).map(|()| places)
    }

    fn lost(&self, column: &Column) -> Reason {
        format!("column \"{}\" of {} has been dropped or renamed", column.name, self.shape.name)
    }

    fn retyped(&self, column: &Column) -> Reason {
        format!("the type of column \"{}\" of {} has changed", column.name, self.shape.name)
    }

    fn check_key(&self, has_whole_rows: bool, theirs: &BTreeSet<String>) -> Result<(), Reason> {
        let list = |key: &BTreeSet<String>| match Vec::from_iter(key.iter().cloned()).join(", ") {
            columns if columns.is_empty() => "no key".to_owned(),
            columns => format!("the key ({columns})"),
        };
        match has_whole_rows || *theirs == self.key {
            true => Ok(()),
            false => Err(format!("{} has {}, but this table has {}", self.shape.name, list(theirs), list(&self.key))),
        }
    }
}

/// What the user should know about a column of this type.
fn advice(column: &str, ty: Type) -> Option<String> {
    ty.foreign().map(|it| format!("column \"{column}\" has the type {it}: {}", it.advice()))
}

/// The type here of a column upstream. A `listed` type is a cast, which must keep every value: one that it can't is rejected.
fn column_type(theirs: &Column, listed: Option<Type>, is_key: bool, in_c: bool) -> Result<Type, Reason> {
    use Type::*;
    if theirs.is_generated {
        return Err("is generated, and so is not in the log; leave it out, and compute it in a view".into());
    }
    let local = theirs.local_type(in_c).map_err(|why| format!("{why}; or list the table's columns without it"))?;
    let is_opaque_key = is_key && !local.can_be_key() && local.foreign().is_none();
    match (listed, local) {
        (None, _) if is_opaque_key => Ok(Foreign(self::Foreign::Other(theirs.base_oid))),
        (Some(own @ Foreign(self::Foreign::Other(_))), _)
            if is_opaque_key || matches!(local, Foreign(self::Foreign::Other(_))) =>
        {
            Ok(own)
        }
        (Some(own @ (Text | Varchar(_))), Foreign(self::Foreign::XML)) => Ok(own),
        (None, _) | (Some(Text | Varchar(_)), Foreign(_)) => Ok(local),
        (Some(own @ Foreign(self::Foreign::Enum(_))), Foreign(self::Foreign::Enum(_)))
        | (Some(own @ Foreign(self::Foreign::Composite(_))), Foreign(self::Foreign::Composite(_))) => Ok(own),
        (Some(Type::Character(_)), Foreign(self::Foreign::Char(_) | self::Foreign::ByteChar(_))) => Ok(local),
        (Some(own), _) if own.element().unwrap_or(own) == Type::Time && own.oid() == theirs.base_oid => Ok(own),
        (Some(Varchar(_)), Text | Varchar(_)) => Ok(Varchar(None)),
        (Some(own @ (Text | Varchar(_))), _)
        | (Some(own @ (SmallInt | Int | BigInt | Numeric | Decimal { .. })), SmallInt | Int | BigInt) => Ok(own),
        (Some(own), _) if own == local || own.oid() == local.oid() && own.foreign().is_none() => Ok(own),
        _ => Err(format!("is {}: give it that type here too, or text", theirs.base_name)),
    }
}

/// Whether a column here can go on when its type upstream changes from one to the other. A value beyond its bounds is
/// rejected, and an integer is [retyped](Link::retypings).
fn behave_alike(a: Type, b: Type) -> bool {
    is_same_meaning(a, b) || [a, b].iter().all(|ty| matches!(ty, Type::SmallInt | Type::Int | Type::BigInt))
}

/// Whether every query gives the same answer for a value of either type.
fn is_same_meaning(a: Type, b: Type) -> bool {
    match (a, b) {
        (Type::Text | Type::Varchar(_), Type::Text | Type::Varchar(_)) => true,
        // Their OIDs change when upstream is restored from a dump.
        (Type::Foreign(Foreign::Enum(_)), Type::Foreign(Foreign::Enum(_)))
        | (Type::Foreign(Foreign::Composite(_)), Type::Foreign(Foreign::Composite(_)))
        | (Type::Foreign(Foreign::Other(_)), Type::Foreign(Foreign::Other(_))) => true,
        (Type::Decimal { scale: a, .. }, Type::Decimal { scale: b, .. }) => a == b,
        _ => a == b,
    }
}

fn is_same_type(a: u32, b: u32) -> bool {
    a == b || STRINGS.contains(&a) && STRINGS.contains(&b)
}

/// Whether a rewrite of its table may have given a column new values. That takes an `ALTER ... TYPE`, which changes the
/// column's version; but so does clearing its stored default, which any rewrite does, keeping the default's OID.
fn may_be_converted(before: &Column, after: &Column) -> bool {
    let was_cleared = before.has_stored_default && before.default.is_some() && before.default == after.default;
    before.version != after.version && !was_cleared
}
