//! A relation: whatever has columns and can be named in a query. It is a table, a view or an index.

use std::fmt;

use arrow::datatypes::{DataType, TimeUnit};
use serde::{Deserialize, Serialize};

use super::evolution::Evolution;
use super::name::with_suffix;
use super::view::{Sql, View, ViewState};
use crate::RelationId;
use crate::index::Index;
use crate::plan::Plan;
use crate::source::{Sink, Source, SourceState};
use crate::user::Role;

/// A column of a table or a view.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Column {
    /// Its name.
    pub name: String,
    /// How it is stored.
    #[serde(with = "crate::stored_type")]
    pub data_type: DataType,
    /// Its SQL type as PostgreSQL prints it, such as `character varying(10)`.
    pub sql_type: String,
    /// Whether writes must give it a value.
    pub not_null: bool,
    /// The expression for its value where a write gives none, as SQL.
    pub default: Option<String>,
    /// Its own collation. Without one it has the default of the query that reads it.
    #[serde(default)]
    pub collation: Option<Collation>,
}

/// What `COLLATE` can give a column. Both sort by bytes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Collation {
    /// Only ASCII letters have a case and a class.
    C,
    /// All letters do.
    CUtf8,
}

impl Collation {
    /// Its name in SQL.
    pub fn name(self) -> &'static str {
        match self {
            Self::C => "C",
            Self::CUtf8 => "C.utf8",
        }
    }
}

impl Column {
    /// One with this name, stored type and SQL type, and nothing else.
    fn plain((name, data_type, sql_type): (&str, DataType, &str)) -> Self {
        Self {
            name: name.into(),
            data_type,
            sql_type: sql_type.into(),
            not_null: false,
            default: None,
            collation: None,
        }
    }

    /// Whether it gets the next number of its table's counter by default.
    pub fn is_serial(&self) -> bool {
        self.default.as_ref().is_some_and(|default| default.starts_with("nextval("))
    }

    /// Whether it is a `timestamp` or a `date`, whose values don't say which time zone they are in.
    pub fn has_local_times(&self) -> bool {
        self.sql_type == "date"
            || self.sql_type.ends_with(" without time zone") && self.sql_type.starts_with("timestamp")
    }
}

/// A table or a view.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Relation {
    /// Its [qualified name](super::name), which no other relation has.
    /// An index that is only there for the views that read it has an empty one, and so has a table of [stamps](Self::stamps).
    pub name: String,
    /// Its columns as they are stored, dropped ones included. SQL sees the [visible](Self::visible) ones.
    pub columns: Vec<Column>,
    /// Where its rows come from.
    pub kind: Kind,
    /// The system that writes to it, if it is a table and clients don't.
    pub source: Option<Box<Source>>,
    /// Where its rows are sent, if it is a sink. That is a plain view of all columns of one table or materialized view.
    pub sink: Option<Box<Sink>>,
    /// How its columns have changed.
    pub evolution: Evolution,
    /// Whether it is a table that gathers the rows of a bulk load, or a view that is being built for an open transaction.
    /// It is dropped when its generation ends.
    pub is_staging: bool,
    /// When its rows are deleted, if it is a table with a retention.
    pub expiry: Option<Expiry>,
    /// The name that its primary key was given, if any: see [`Self::constraint_name`].
    pub key_name: Option<String>,
    /// If it is a temporary table, the name of its session's worker.
    pub session_worker: Option<String>,
}

/// A table's retention.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Expiry {
    /// The index of the column with each row's time. A row that has NULL there is kept.
    pub column: usize,
    /// For how long after that time a row is kept, as an SQL interval.
    pub after: Box<str>,
    /// The time zones that the column's times may be in, besides UTC. Sorted. A column of [local times](Column::has_local_times) has at least one.
    pub zones: Box<[String]>,
}

impl Expiry {
    /// The name under which a retention of format 30 or earlier kept a row among its table's offsets. Readers of offsets skip that row.
    pub const RETIRED_PRODUCER: &str = "";
}

/// Where a relation's rows come from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Kind {
    /// From writes.
    Table {
        /// The columns of its primary key. If there are none, the engine gives each row a hidden key.
        key: Vec<usize>,
    },
    /// From a query.
    View(View),
    /// It has none. The SQL layer puts this query in place of its name, so the engine never hears of it.
    PlainView(Sql),
}

/// What SQL calls a relation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Noun {
    /// `TABLE`.
    Table,
    /// `MATERIALIZED VIEW`.
    MaterializedView,
    /// `VIEW`.
    PlainView,
    /// `INDEX`.
    Index,
    /// `SINK`.
    Sink,
    /// `FUNCTION`. It is kept as a plain view whose name ends in `()`, with its parameters as columns, and with the rest of its definition
    /// in place of a query. So views depend on it as they do on each other.
    Function,
}

impl Noun {
    /// The least role that may create, rename or drop one. A view can be built again, which a table or a sink can't.
    pub fn role(self) -> Role {
        if matches!(self, Self::Table | Self::Sink) { Role::Admin } else { Role::Writer }
    }
}

impl fmt::Display for Noun {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Table => "table",
            Self::MaterializedView => "materialized view",
            Self::PlainView => "view",
            Self::Index => "index",
            Self::Sink => "sink",
            Self::Function => "function",
        })
    }
}

impl Relation {
    /// A relation without a source.
    pub fn new(name: String, columns: Vec<Column>, kind: Kind) -> Self {
        Self {
            name,
            columns,
            kind,
            source: None,
            sink: None,
            evolution: Evolution::default(),
            is_staging: false,
            expiry: None,
            key_name: None,
            session_worker: None,
        }
    }

    /// The name of its primary key, as a constraint.
    pub fn constraint_name(&self) -> String {
        self.key_name.clone().unwrap_or_else(|| format!("{}_pkey", super::name::split(&self.name).1))
    }

    /// An index on `upstream` that is yet to be built.
    pub fn of_index(name: String, index: Index, upstream: &Self) -> Self {
        let columns = index.columns().into_iter().map(|column| upstream.columns[column].clone()).collect();
        let view = View::new(Sql::default(), Plan::Scan { relation: index.on, columns: index.columns() });
        Self::new(name, columns, Kind::View(View { index: Some(index), ..view }))
    }

    /// The id of its [rejects table](Self::rejects), given its own. That of its [stamps](Self::stamps) is the next.
    pub fn rejects_id(&self, id: RelationId) -> RelationId {
        self.source.as_ref().and_then(|source| source.attached).unwrap_or(crate::source::rejects_of(id))
    }

    /// The table that lists what this table's source can't decode. The two are dropped together.
    ///
    /// For a topic it has messages, by their partition and offset. For a database it has the values that are upstream now and that this
    /// table can't hold, by the row's key and the column; while there are any, this table can't be read.
    pub fn rejects(&self) -> Self {
        let text = |name| (name, DataType::Utf8, "text");
        let (bigint, bytea) = (|name| (name, DataType::Int64, "bigint"), |name| (name, DataType::Binary, "bytea"));
        let (columns, key) = if self.follows_database() {
            (vec![text("key"), text("column_name"), text("reason"), bigint("row_count")], vec![0, 1])
        } else {
            let time = ("rejected_at", DataType::Timestamp(TimeUnit::Microsecond, None), "timestamp with time zone");
            let origin = [text("producer"), bigint("source_offset")];
            let is_known = ("row_is_known", DataType::Boolean, "boolean");
            let rest = [text("reason"), bytea("key"), bytea("message"), time, is_known, bigint("timestamp_ms")];
            (origin.into_iter().chain(rest).collect(), vec![0, 1])
        };
        let name = with_suffix(&self.name, "_rejected");
        Self::new(name, columns.into_iter().map(Column::plain).collect(), Kind::Table { key })
    }

    /// Whether it follows a topic in which a key may have messages in several partitions. One worker then merges those.
    pub fn merges_partitions(&self) -> bool {
        let follows_topic = self.source.is_some() && !self.follows_database();
        follows_topic && !self.key().is_empty() && !self.has_option("key_partitioning", "fixed")
    }

    /// If it [merges partitions](Self::merges_partitions), the table with the partition and the timestamp of each key's latest
    /// message, deleted keys included. That has no name, and only the connector uses it. A key of several columns is packed into one.
    pub fn stamps(&self) -> Option<Self> {
        let key = match *self.key() {
            [only] => ("key", self.columns[only].data_type.clone(), &*self.columns[only].sql_type),
            _ => ("key", DataType::Binary, "bytea"),
        };
        let columns = [
            key,
            ("partition", DataType::Int32, "integer"),
            ("timestamp_ms", DataType::Int64, "bigint"),
            ("is_whole", DataType::Boolean, "boolean"),
            ("lsn", DataType::Int64, "bigint"),
        ];
        let kind = Kind::Table { key: vec![0] };
        self.merges_partitions().then(|| Self::new(String::new(), columns.map(Column::plain).into(), kind))
    }

    /// Whether it has rows that their transaction is yet to commit. Its name is only for operators, and finds nothing.
    pub fn is_staging_table(&self) -> bool {
        self.is_staging && matches!(self.kind, Kind::Table { .. })
    }

    /// Whether it is another table's [stamps](Self::stamps).
    pub fn is_stamps(&self) -> bool {
        !self.is_named() && matches!(self.kind, Kind::Table { .. })
    }

    /// The index that it is, if it is one.
    pub fn index(&self) -> Option<&Index> {
        self.view()?.index.as_ref()
    }

    /// The columns of its primary key, if it is a table that has one.
    pub fn key(&self) -> &[usize] {
        if let Kind::Table { key } = &self.kind { key } else { &[] }
    }

    /// Whether users know of it.
    pub fn is_named(&self) -> bool {
        !self.name.is_empty()
    }

    /// The view that it is, if it is one.
    pub fn view(&self) -> Option<&View> {
        match &self.kind {
            Kind::View(view) => Some(view),
            Kind::Table { .. } | Kind::PlainView(_) => None,
        }
    }

    /// Its query, if it is a view of either kind.
    pub fn sql(&self) -> Option<&Sql> {
        if let Kind::PlainView(sql) | Kind::View(View { sql, .. }) = &self.kind { Some(sql) } else { None }
    }

    /// What SQL calls it.
    pub fn noun(&self) -> Noun {
        match self.kind {
            Kind::Table { .. } => Noun::Table,
            Kind::View(View { index: Some(_), .. }) => Noun::Index,
            Kind::View(_) => Noun::MaterializedView,
            Kind::PlainView(_) if self.sink.is_some() => Noun::Sink,
            Kind::PlainView(ref sql) if sql.text.starts_with("RETURNS ") => Noun::Function,
            Kind::PlainView(_) => Noun::PlainView,
        }
    }

    /// The relations that must exist for as long as it does: those that it reads, and those that it names.
    pub fn needs(&self) -> impl Iterator<Item = RelationId> {
        let named = self.sql().into_iter().flat_map(|sql| &sql.references).map(|reference| reference.relation);
        named.chain(self.upstream().into_iter().filter(|&id| id >= RelationId::FIRST_OF_USERS))
    }

    /// The relation that it is dropped with, if it is a replacement, an index or a shadow.
    pub fn goes_with(&self) -> Option<RelationId> {
        let view = self.view()?;
        view.replaces.or(view.index.as_ref().map(|index| index.on)).or(view.shadow.map(|shadow| shadow.of))
    }

    /// Whether it can be read, and backfilled from.
    pub fn is_ready(&self) -> bool {
        self.view().is_none_or(|view| matches!(view.state, ViewState::Ready { .. }))
            && self.source.as_ref().is_none_or(|source| source.state.is_ready())
    }

    /// Whether it is a view that is yet to take another's place.
    pub fn is_replacement(&self) -> bool {
        self.view().is_some_and(|view| view.replaces.is_some())
    }

    /// Why it has failed or stopped, if it has.
    pub fn failure(&self) -> Option<&str> {
        match (&self.kind, self.source.as_deref()) {
            (Kind::View(View { state: ViewState::Failed(error), .. }), _) => Some(&error.message),
            (_, source) => source?.state.failure(),
        }
    }

    /// Whether it mirrors a table without a key. A deletion then names a row by all its values, and removes one copy.
    pub fn is_bag(&self) -> bool {
        matches!(&self.kind, Kind::Table { key } if key.is_empty()) && self.follows_database()
    }

    /// The SQL type with which a column is read: by a new query, or by the one that defines the relation `reader`.
    pub fn read_type(&self, column: usize, reader: Option<RelationId>) -> &str {
        let mut retypings = self.source.iter().flat_map(|source| &source.retypings);
        let latest = retypings.rfind(|it| it.column == column && reader.is_none_or(|reader| it.since <= reader));
        latest.map_or(&self.columns[column].sql_type, |it| &it.sql_type)
    }

    /// Whether its source is still copying its first rows, which nothing has read.
    pub fn is_in_first_copy(&self) -> bool {
        self.source.as_ref().is_some_and(|source| source.state == SourceState::Copying)
    }

    /// Whether its source is replacing its rows with a new copy.
    pub fn is_recopying(&self) -> bool {
        self.source.as_ref().is_some_and(|source| source.state.recopy_reason().is_some())
    }

    /// Whether its source has stopped. Its rows stay, for a new copy to be compared with.
    pub fn is_stopped(&self) -> bool {
        self.source.as_ref().is_some_and(|source| matches!(source.state, SourceState::Stopped(_)))
    }

    /// Whether it is a table that mirrors one in another database.
    pub fn follows_database(&self) -> bool {
        self.source.as_ref().is_some_and(|source| source.slot.is_some())
    }

    /// Whether it and its views can't be read while its [rejects table](Self::rejects) has rows.
    pub fn is_blocked_by_rejects(&self) -> bool {
        self.source.is_some() && !self.has_option("on_error", "skip")
    }

    /// Whether it has a source with this option set to this choice.
    pub fn has_option(&self, name: &str, choice: &str) -> bool {
        self.source.as_ref().and_then(|source| source.option(name)).is_some_and(|it| it.eq_ignore_ascii_case(choice))
    }

    /// The tables and views that it reads.
    pub fn upstream(&self) -> Vec<RelationId> {
        self.view().map(View::upstream).unwrap_or_default()
    }
}
