//! Sources and sinks, as the catalog has them. A source's connector writes through a [`source_writer`](crate::source_writer).

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::unread_fields::UnreadFields;
use crate::{RelationId, Result, SqlState};

const INVALID_TEXT_REPRESENTATION: SqlState = SqlState::new("22P02");

/// Where a table's rows come from, if not from clients.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Source {
    /// `kafka` or `postgres`.
    pub connector: String,
    /// Its options, as anyone may see them: those that are secret are masked.
    pub options: Vec<(String, String)>,
    /// What its connector needs to know.
    pub settings: Secret,
    /// The name of its [`Slot`], if it follows a database's log.
    pub slot: Option<String>,
    /// The fingerprint of the store whose cluster may follow it. A copy of that store has another.
    pub owner: String,
    /// How far it has come.
    pub state: SourceState,
    /// How many times `REFRESH TABLE` has replaced its settings.
    pub refreshes: u32,
    /// The changes of its columns' types upstream, oldest first.
    pub retypings: Vec<Retyping>,
    /// What queries of it must know about its types upstream.
    pub types: UpstreamTypes,
    /// If it was attached to a table that existed, the id of its rejects table. The table may then have rows that the source lacks.
    #[serde(default)]
    pub attached: Option<RelationId>,
    /// The id of its [stamps](crate::catalog::Relation::stamps), if an upgrade has added them.
    #[serde(default)]
    pub late_stamps: Option<RelationId>,
    /// Those of its topic. None for a database, and until a catalog from before they were kept has been migrated.
    #[serde(default)]
    pub unread_fields: Option<UnreadFields>,
}

impl Source {
    /// One of its [`options`](Self::options), if it was given.
    pub fn option(&self, name: &str) -> Option<&str> {
        self.options.iter().find(|(option, _)| option == name).map(|(_, value)| &**value)
    }

    /// The items of an option that is a list.
    pub fn list(&self, name: &str) -> impl Iterator<Item = &str> + use<'_> {
        self.option(name).unwrap_or_default().split_terminator(',').map(str::trim)
    }

    /// The items `column=value` of such an option.
    pub fn pairs(&self, name: &str) -> impl Iterator<Item = (&str, &str)> + use<'_> {
        self.list(name).filter_map(|it| it.rsplit_once('=')).map(|(column, value)| (column.trim(), value.trim()))
    }
}

/// The part of an upstream database's catalog that decides what queries of a followed table mean.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct UpstreamTypes {
    /// The labels of each enum that it has a column of, by the enum's OID.
    pub enums: BTreeMap<u32, BTreeSet<String>>,
    /// Whether upstream gives a case and a class to characters outside ASCII, which the `C` collation doesn't.
    pub has_unicode_ctype: bool,
    /// Whether upstream sorts text that has no collation of its own otherwise than `C` does.
    pub has_linguistic_default: bool,
    /// Whether even its `C` has another order, as that goes by the bytes of an encoding which doesn't sort as UTF-8 does.
    pub has_other_byte_order: bool,
    /// Where its default collation differs from `C` even within ASCII.
    pub odd_case: OddCase,
    /// Whether its encoding is not `UTF8`, so that characters outside ASCII have other bytes and codes there.
    pub has_other_encoding: bool,
    /// Whether it takes each byte for a character, as the encoding `SQL_ASCII` does.
    pub counts_bytes: bool,
    /// The table's columns that upstream has dropped. Their stored values mean nothing.
    #[serde(default)]
    pub dropped_columns: BTreeSet<String>,
}

impl UpstreamTypes {
    /// Whether text outside ASCII has other bytes upstream. In `SQL_ASCII`, it has those of UTF-8.
    pub fn has_other_bytes(&self) -> bool {
        self.has_other_encoding && !self.counts_bytes
    }

    /// Whether some function of text must fail on some characters, as upstream would give another result.
    pub fn needs_guards(&self) -> bool {
        self.has_unicode_ctype || self.has_other_encoding || self.odd_case != OddCase::default()
    }
}

/// For each function that changes case, the ASCII characters that a collation has it treat otherwise than `C` does. In Turkish,
/// `i` and `I` are different letters. ICU's `initcap` begins no word behind an apostrophe.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OddCase {
    /// Those of `lower`, and so of `ILIKE`.
    pub lower: String,
    /// Those of `upper`.
    pub upper: String,
    /// Those of `initcap`.
    pub initcap: String,
}

/// A label of an upstream enum that a query names.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EnumLabel {
    /// The enum's OID upstream.
    pub oid: u32,
    /// The label.
    pub label: String,
}

impl EnumLabel {
    /// Fails unless its enum has this label at present, according to the tables that a query reads.
    pub fn check(&self, followed: &[&UpstreamTypes]) -> Result<()> {
        let Self { oid, label } = self;
        match followed.iter().filter_map(|types| types.enums.get(oid)).any(|labels| labels.contains(label)) {
            true => Ok(()),
            false => Err(INVALID_TEXT_REPRESENTATION.error(format!("invalid input value for enum: \"{label}\""))),
        }
    }
}

/// A column that has been given another integer type upstream. It is stored as before, so that existing views needn't be
/// rebuilt, and newer queries read it through a cast.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Retyping {
    /// The index of the column.
    pub column: usize,
    /// Its new type, as PostgreSQL prints it.
    pub sql_type: String,
    /// The id of the first relation that may have been defined with the new type.
    pub since: RelationId,
}

/// Where a sink sends its rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sink {
    /// `postgres`.
    pub connector: String,
    /// See [`Source::options`].
    pub options: Vec<(String, String)>,
    /// What its connector needs to know.
    pub settings: Secret,
    /// See [`Source::owner`].
    pub owner: String,
}

impl Sink {
    /// The producer whose offset has, as its history token, why the sink was last down. It is empty if the sink is running.
    pub const TROUBLE: &str = "trouble";
    /// The option that lists the columns which identify a row.
    pub const PRIMARY_KEY: &str = "primary_key";
    /// The option that lists the columns whose values the receiver's types may change.
    pub const ALLOW_CONVERSION: &str = "allow_conversion";
    /// The options that list columns. Only they can be altered.
    pub const COLUMN_OPTIONS: [&str; 2] = [Self::PRIMARY_KEY, Self::ALLOW_CONVERSION];
}

/// Its options, as `WITH` takes them.
impl fmt::Display for Source {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_options(&self.options, f)
    }
}

/// Its options, as `WITH` takes them.
impl fmt::Display for Sink {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_options(&self.options, f)
    }
}

fn write_options(options: &[(String, String)], f: &mut fmt::Formatter<'_>) -> fmt::Result {
    let option = |(name, value): &(String, String)| format!("{name} = '{}'", value.replace('\'', "''"));
    f.write_str(&options.iter().map(option).collect::<Vec<_>>().join(", "))
}

/// How far a source has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SourceState {
    /// Its rows are not yet those of any one moment upstream, so they can't be read.
    Copying,
    /// Readable.
    Ready,
    /// Readable, and its offsets are places in the topic that has this id. Only the first release set it: offsets now have the id.
    Bound(String),
    /// It belongs to another cluster, so this one leaves upstream alone. Neither it nor its views can be read.
    Detached {
        /// The fingerprint of this cluster's store, which becomes the owner if the source is adopted.
        store: String,
        /// The fingerprint of the last store that has owned it.
        former_owner: String,
        /// The state to resume if it is adopted.
        was: Box<SourceState>,
    },
    /// It can't follow upstream any more, for this reason. Neither it nor its views can be read.
    Stopped(String),
    /// Its rows may differ from upstream's, so a new copy replaces them. Its views see the difference, and neither it nor
    /// they can be read until it is ready again.
    Recopying {
        /// Why they may differ.
        reason: String,
        /// Whether the new copy is committed, so that the table only has to catch up with the others.
        has_copy: bool,
    },
}

impl SourceState {
    /// Why it doesn't follow upstream and won't resume by itself, if that is so.
    pub fn failure(&self) -> Option<&str> {
        match self {
            Self::Stopped(reason) => Some(reason),
            Self::Detached { .. } => Some(
                "this cluster's store is a copy, or has been moved, and the source belongs to the original. If the \
                 original is gone for good, run ALTER SYSTEM ADOPT SOURCES; otherwise drop the table and create it anew",
            ),
            Self::Copying | Self::Ready | Self::Bound(_) | Self::Recopying { .. } => None,
        }
    }

    /// Why it is being copied again, if it is.
    pub fn recopy_reason(&self) -> Option<&str> {
        if let Self::Recopying { reason, .. } = self { Some(reason) } else { None }
    }

    /// Whether its connector may move it on to `next`. An admin may have changed it since the connector last looked.
    pub fn may_become(&self, next: &Self) -> bool {
        match (self, next) {
            (Self::Detached { .. } | Self::Stopped(_), _) => false,
            (_, Self::Stopped(_) | Self::Recopying { has_copy: false, .. }) => true,
            (Self::Recopying { has_copy: false, .. }, next) => matches!(next, Self::Recopying { .. }),
            (Self::Copying | Self::Recopying { .. }, Self::Ready) => true,
            _ => false,
        }
    }

    /// Whether its table can be read.
    pub fn is_ready(&self) -> bool {
        matches!(self, Self::Ready | Self::Bound(_))
    }
}

/// A place in a database's log, which all tables of that database share. It stays in the catalog after the last of
/// them is dropped, until the database has been told to keep its log no longer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Slot {
    /// Which database it is in.
    pub database: String,
    /// See [`Source::owner`]. No other cluster may use, change or drop it.
    pub owner: String,
    /// How to log in to that, as the newest of its tables does. Each table keeps its own demands for TLS.
    pub settings: Secret,
    /// Whether its tables joined another slot as they were adopted. This cluster has then never read it.
    pub is_superseded: bool,
}

/// Text that may hold a password, and so prints as nothing.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(pub String);

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("<secret>")
    }
}

/// The rejects table of a table that was created with its source. [`Relation::rejects_id`](crate::catalog::Relation::rejects_id) is for any.
pub fn rejects_of(table: RelationId) -> RelationId {
    RelationId(table.0 + 1)
}
