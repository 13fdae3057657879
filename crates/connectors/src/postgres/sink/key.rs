//! Which unique index of the receiving table identifies a row.
//!
//! A row whose key changes is deleted and inserted, and loses what the receiver had added to it. So where the receiver has such
//! data, the key is never guessed.

use std::collections::BTreeSet;

use seamline_core::Result;
use seamline_core::catalog::Relation;
use seamline_core::source::Sink;

use crate::options::invalid;

/// A unique index of the receiving table.
#[derive(Clone)]
pub struct Key {
    /// Its columns, as places among the sink's.
    pub columns: BTreeSet<usize>,
    pub is_primary: bool,
    /// Whether they are compared by PostgreSQL's own operators, and not by an extension's.
    pub is_built_in: bool,
    /// Whether NULL is a value like any other in it, as with `NULLS NOT DISTINCT`.
    pub takes_nulls: bool,
}

impl Key {
    /// Chooses among the `indexes` whose columns are all sent: the primary key, the one that the sink's option names, the one that
    /// is the `input_key`, or the one that implies all others. If there is none of those, fails unless any will do.
    pub fn choose(
        table: &str,
        sink: &Relation,
        indexes: &[Vec<String>],
        input_key: &BTreeSet<usize>,
        has_own_data: bool,
    ) -> Result<Option<Self>> {
        let keys = Vec::from_iter(indexes.chunk_by(|one, next| one[0] == next[0]).filter_map(|rows| {
            let columns = rows.iter().map(|row| sink.position(&row[1])).collect::<Option<_>>()?;
            let [is_primary, is_built_in, takes_nulls] = [2, 3, 4].map(|flag| rows[0][flag] == "t");
            Some(Self { columns, is_primary, is_built_in, takes_nulls })
        }));
        let declared = BTreeSet::from_iter(sink.sink_columns(Sink::PRIMARY_KEY)?);
        let with = |columns: &BTreeSet<usize>| keys.iter().find(|key| key.columns == *columns);
        let implies_all = |key: &&Self| keys.iter().all(|other| key.columns.is_subset(&other.columns));
        let known = keys.iter().find(|key| key.is_primary).or_else(|| match declared.is_empty() {
            true => with(input_key).or_else(|| keys.iter().find(implies_all)),
            false => with(&declared),
        });
        if known.is_some() || !has_own_data || keys.is_empty() && declared.is_empty() {
            return Ok(known.or(keys.first()).cloned());
        }
        let names = |key: &BTreeSet<usize>| Vec::from_iter(key.iter().map(|&it| &*sink.columns[it].name)).join(", ");
        Err(invalid(match declared.is_empty() {
            true => format!(
                "several unique indexes of {table} could identify a row: set the sink's primary_key to '{}', \
                 in CREATE SINK or with ALTER SINK ... SET",
                Vec::from_iter(keys.iter().map(|key| names(&key.columns))).join("' or '")
            ),
            false => format!(
                "{table} has no unique index on the sink's primary_key ({}): create one, or name another key",
                names(&declared)
            ),
        }))
    }
}
