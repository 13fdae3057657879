//! A table upstream as PostgreSQL's catalog describes it, and the type that each of its columns has here.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::source::OddCase;
use seamline_sql::{Foreign, Type};
use serde::{Deserialize, Serialize};

const BPCHAR: u32 = 1042;
const BPCHAR_ARRAY: u32 = 1014;
const INET: u32 = 869;

/// Why a table can't follow.
pub type Reason = String;

/// A table upstream. `shape.sql` computes it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Shape {
    pub oid: u32,
    /// With its schema, and quoted as need be.
    pub name: String,
    pub is_owned: bool,
    /// Whether its database's default collation is `C`. Text that is computed from other types has that collation.
    pub has_c_default: bool,
    /// Whether that collation has an order of its own too.
    pub has_linguistic_default: bool,
    /// Whether the bytes of its database's encoding are in another order than UTF-8's.
    pub has_other_byte_order: bool,
    /// The name of that encoding.
    pub encoding: String,
    /// Of its database's default collation.
    pub odd_case: OddCase,
    /// Whether tables inherit from it, other than as partitions.
    has_children: bool,
    /// The table itself and its partitions at all levels, by OID.
    pub members: BTreeMap<u32, Member>,
    /// Whether a partition or an inheriting child could come and go without a trace: it is partitioned, or has `relhassubclass`.
    #[serde(default)]
    pub may_have_children: bool,
    /// That of its row in `pg_class`. It changes when a first child sets that flag, and when `ANALYZE` clears it after the last.
    #[serde(default)]
    pub version: String,
    /// The names of all its columns that are logged, in their order.
    layout: Vec<String>,
    /// Only on PostgreSQL 15.0 to 15.5, 16.0 and 16.1: the columns that have a [stored default](Column::has_stored_default) in any
    /// member. Those releases log NULL in its place.
    pub unsent_defaults: Option<BTreeSet<String>>,
    /// The index that is its replica identity, or else its primary key.
    key_index: Option<u32>,
    /// The constraint of that index, if it has one. It outlasts the index's replacement by `REINDEX CONCURRENTLY`.
    #[serde(default)]
    key_constraint: Option<u32>,
    /// The columns of that index.
    pub key: BTreeSet<String>,
    /// The publications that have all of it, each with a version that changes if it is altered, or the table added anew.
    pub publications: BTreeMap<String, String>,
    /// Those of them that have it with its schema or its database.
    #[serde(default)]
    pub unlisted_in: BTreeSet<String>,
    /// Those of them that send a partition's changes as its root's.
    #[serde(default)]
    pub via_root_in: BTreeSet<String>,
    pub columns: Vec<Column>,
}

/// A table or one of its partitions.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    /// Not a view, foreign, unlogged or temporary.
    is_logged_table: bool,
    /// `pg_class.relreplident`.
    identity: char,
    /// Whether it has no primary key that can be its identity. A partition's index for its parent's key may be a mere `UNIQUE`.
    #[serde(default)]
    lacks_primary_key: bool,
    /// Whether its identity is `FULL` and takes in a generated column, as it does from PostgreSQL 18 on.
    has_unlogged_identity: bool,
    /// `pg_class.relfilenode`, which changes when it is rewritten or truncated. It is 0 if it is partitioned.
    pub file: u32,
    /// The OID of its TOAST table. A rewrite by `ALTER TABLE` changes it, but `VACUUM FULL`, `CLUSTER` and `TRUNCATE` don't.
    toast: Option<u32>,
    /// The id of the transaction that made that file, if it looks like the work of a `TRUNCATE`, and not of a rewrite.
    pub truncated_in: Option<u32>,
    /// Whether a running transaction has changed its row in `pg_class`, which hides the evidence for `truncated_in`.
    #[serde(default)]
    pub is_being_altered: bool,
    /// Its own [`Shape::layout`], if that differs.
    layout: Option<Vec<String>>,
    /// Changes if it, or a partition above it, is detached and attached again.
    pub attachment: String,
    /// Whether it is known to have been created as a partition, so that all its rows are in the log.
    pub was_born_attached: bool,
}

/// A column upstream.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    pub number: i16,
    /// Changes with every `ALTER` of the column.
    pub version: String,
    pub is_generated: bool,
    /// Whether older rows take its value from the catalog (`atthasmissing`). Any rewrite of the table clears this.
    pub has_stored_default: bool,
    /// The OID of its default expression, which `ALTER ... TYPE` creates anew.
    pub default: Option<u32>,
    pub type_oid: u32,
    /// Its type under any domains.
    pub base_oid: u32,
    pub base_name: String,
    pub collation: Collation,
    /// Whether the length of a `character(n)` is in bytes, as it is in `SQL_ASCII`.
    counts_bytes: bool,
    /// An enum's labels, each with a version that changes if it is renamed.
    pub labels: Option<BTreeMap<String, String>>,
    /// How many fields it has, if its type is composite.
    field_count: Option<u16>,
    /// The types that its values are made of, and the relations that define the composite ones.
    pub part_types: Vec<u32>,
    pub part_relations: Vec<u32>,
    /// Whether its values print as the names of objects (`regclass`), which change without a trace in the log.
    prints_names: bool,
    /// Changes with any enum or composite type among those parts, except for the enum that has `labels`.
    pub parts_version: String,
}

/// How a column's collation differs from `C`.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Collation {
    /// It doesn't, or the column has none.
    C,
    /// Only in that letters outside ASCII have a case (`C.UTF-8`).
    CodePoints,
    /// In its order too. So does `C` itself, in an encoding whose bytes are in another order than UTF-8's.
    Linguistic,
    /// In its equality too.
    Nondeterministic,
}

impl Shape {
    /// The query for the shapes of the tables whose OIDs this SQL lists.
    pub fn query(oids: &str) -> String {
        include_str!("shape.sql").replace("$OIDS", oids)
    }

    /// The same table with only these columns.
    pub fn with_columns(&self, columns: Vec<Column>) -> Self {
        Self { columns, ..self.clone() }
    }

    /// The members that hold its rows.
    pub fn leaves(&self) -> impl Iterator<Item = (u32, &Member)> {
        self.members.iter().map(|(&oid, member)| (oid, member)).filter(|(_, member)| member.file != 0)
    }

    /// The members that can gain a partition or an inheriting child.
    pub fn parents(&self) -> impl Iterator<Item = u32> {
        self.members.iter().filter(|(oid, member)| member.file == 0 || **oid == self.oid).map(|(&oid, _)| oid)
    }

    /// The partitions that may have been unlogged for a while. The only trace of that is a rewrite by `ALTER TABLE`.
    pub fn perhaps_unlogged_since(&self, then: &Self) -> impl Iterator<Item = (u32, &Member)> {
        let is_suspect = |(oid, leaf): &(u32, &Member)| match then.members.get(oid) {
            Some(before) => leaf.is_rewritten_since(before),
            None => leaf.file != *oid,
        };
        self.leaves().filter(|_| self.is_partitioned()).filter(is_suspect)
    }

    /// Whether `ALTER TABLE` may have rewritten the table itself.
    pub fn is_rewritten_since(&self, then: &Self) -> bool {
        self.members
            .get(&self.oid)
            .zip(then.members.get(&self.oid))
            .is_some_and(|(now, then)| now.is_rewritten_since(then))
    }

    /// The names of the columns in a member's rows in the log.
    pub fn layout(&self, member: u32) -> &[String] {
        self.members[&member].layout.as_ref().unwrap_or(&self.layout)
    }

    pub fn is_partitioned(&self) -> bool {
        self.members.get(&self.oid).is_some_and(|own| own.file == 0)
    }

    /// Whether the log has the whole old row of an update or a delete, for any of its members.
    pub fn has_full_identity(&self) -> bool {
        self.leaves().any(|(_, leaf)| leaf.identity == 'f')
    }

    /// Whether its key has been enforced without a break since `then`.
    pub fn has_kept_key_since(&self, then: &Self) -> bool {
        self.key_index == then.key_index || self.key_constraint.is_some() && self.key_constraint == then.key_constraint
    }

    /// Whether its rows can be told apart without a key. A new partition wouldn't inherit `REPLICA IDENTITY FULL`.
    pub fn needs_no_key(&self) -> bool {
        self.has_full_identity() && !self.is_partitioned()
    }

    /// Fails if the log may have NULL for a value of this column.
    pub fn check_default_is_logged(&self, column: &str) -> Result<(), Reason> {
        match self.unsent_defaults.as_ref().is_some_and(|columns| columns.contains(column)) {
            true => Err(format!(
                "this release of PostgreSQL logs NULL for the default of column \"{column}\" in rows that are older than the \
                 column; upgrade it to 15.6, 16.2 or later, or run VACUUM FULL {}",
                self.name
            )),
            false => Ok(()),
        }
    }

    /// Fails if the log would lack some of its rows, or if publishing it would make PostgreSQL refuse writes to it.
    pub fn check_followable(&self) -> Result<(), Reason> {
        let (name, members) = (&self.name, || self.members.values());
        let has_other_identity = |member: &&Member| !matches!(member.identity, 'd' | 'f');
        if let Some(member) = members().find(|member| !member.is_logged_table) {
            Err(format!("{} is not a plain or partitioned table that is logged", member.name))
        } else if self.has_children {
            Err(format!("other tables inherit from {name}; follow those, and join them with UNION ALL"))
        } else if let Some(member) = members().find(has_other_identity).filter(|_| self.is_partitioned()) {
            Err(format!(
                "{name} is followed by its primary key, so run ALTER TABLE {} REPLICA IDENTITY DEFAULT",
                member.name
            ))
        } else if let Some((_, leaf)) = self.leaves().find(|(_, leaf)| leaf.has_unlogged_identity) {
            Err(format!(
                "{0} has a generated column and REPLICA IDENTITY FULL, so PostgreSQL would refuse to update or delete its rows \
                 while it is followed; give it a primary key if it has none, and run ALTER TABLE {0} REPLICA IDENTITY DEFAULT",
                leaf.name
            ))
        } else if members().any(|member| member.identity == 'n') || self.key.is_empty() && !self.needs_no_key() {
            let other_way = format!(", or run ALTER TABLE {name} REPLICA IDENTITY FULL");
            Err(format!(
                "{name} has no key that is its replica identity, so PostgreSQL would refuse to update or delete its rows \
                 while it is followed; give it a primary key that is not deferrable{}",
                if self.is_partitioned() { "" } else { &other_way }
            ))
        } else if let Some((_, leaf)) = self.leaves().find(|(_, leaf)| leaf.identity == 'd' && leaf.lacks_primary_key) {
            Err(format!(
                "{0} has no primary key that is its replica identity, so PostgreSQL would refuse to update or delete its \
                 rows while {name} is followed; run ALTER TABLE {0} REPLICA IDENTITY FULL",
                leaf.name
            ))
        } else {
            Ok(())
        }
    }
}

impl Member {
    fn is_rewritten_since(&self, then: &Self) -> bool {
        self.file != then.file && (self.toast.is_none() || self.toast != then.toast)
    }
}

impl Column {
    /// The type here that behaves as its own does. With `in_c`, the user has asked for any text in the `C` collation.
    pub fn local_type(&self, in_c: bool) -> Result<Type, Reason> {
        let native = Type::named(&self.base_name).ok().or(Type::from_oid(self.base_oid));
        let length = self.base_name.strip_prefix("character(").and_then(|it| it.strip_suffix(')')?.parse().ok());
        let unfit = |why: &str| Err(format!("is {}{why}", self.base_name));
        let ty = match (self.base_oid, native) {
            _ if self.prints_names => return unfit(", whose values change with the names of other objects"),
            _ if self.labels.is_some() => Type::Foreign(Foreign::Enum(self.base_oid)),
            // Its value would print like that of one field that is NULL.
            _ if self.field_count == Some(0) => return unfit(", which has no fields"),
            _ if self.field_count.is_some() => Type::Foreign(Foreign::Composite(self.base_oid)),
            (BPCHAR, _) if let Some(length) = length => Type::Foreign(if self.counts_bytes && !in_c {
                Foreign::ByteChar(length)
            } else {
                Foreign::Char(length)
            }),
            (BPCHAR, _) => return unfit(" without a length"),
            (INET, _) => Type::Foreign(Foreign::Inet),
            (BPCHAR_ARRAY, _) => Type::Foreign(Foreign::Other(self.base_oid)),
            // Tables that were followed before there was a `time` have it so. A new one can list the column as that type.
            (oid, Some(ty)) if ty.element().unwrap_or(ty) == Type::Time => Type::Foreign(Foreign::Other(oid)),
            // Upstream enforces the length, and may raise it at any time.
            (_, Some(Type::Varchar(_))) => Type::Varchar(None),
            // Ours has no lower bound of 0.
            (_, Some(Type::Vector(_))) => Type::Foreign(Foreign::Other(self.base_oid)),
            // A user's type may have the name of one of PostgreSQL's.
            (oid, Some(ty)) if Type::from_oid(oid).is_some() => ty,
            _ => Type::Foreign(Foreign::Other(self.base_oid)),
        };
        match (self.collation, ty) {
            (Collation::C | Collation::CodePoints, _) => Ok(ty),
            _ if in_c => Ok(ty),
            (Collation::Linguistic, Type::Text | Type::Varchar(_)) => Ok(Type::Foreign(Foreign::Collated)),
            (_, Type::Text | Type::Varchar(_)) => Ok(Type::Foreign(Foreign::Nondeterministic)),
            _ => unfit(" in a collation other than C, which the option collation = 'C' would override"),
        }
    }
}
