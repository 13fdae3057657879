//! Makes up for servers that send NULL in place of a column's stored default.
//!
//! A row that is older than `ADD COLUMN ... DEFAULT` lacks that column, whose value is in the catalog. PostgreSQL 15.0 to 15.5,
//! 16.0 and 16.1 send NULL for it. The log has such a row as the old one under `REPLICA IDENTITY FULL`, and as the new one if a
//! trigger returns `OLD`.
//!
//! > An old row's NULL is the default if the table has no NULL in that column. Any other NULL that may be one is in doubt.

use std::borrow::Cow;
use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use seamline_core::Result;
use seamline_core::cluster::{Read, Snapshot};
use seamline_core::expr::Selection;
use seamline_sql::Target;

use super::link::Link;
use super::shape::{Reason, UnsentDefault};
use super::wire::Value;

/// The followed columns of one table whose defaults may be sent as NULL. On other servers there are none.
#[derive(Clone, Default)]
pub struct Defaults(Vec<Column>);

#[derive(Clone)]
struct Column {
    index: usize,
    /// As messages name it.
    name: String,
    by_member: BTreeMap<u32, UnsentDefault>,
    /// Whether a deletion needs it to name its row.
    identifies: bool,
    /// Whether any of the table's rows may have a real NULL in it.
    has_nulls: bool,
}

impl Defaults {
    /// For a table as it is at `snapshot`. Without a key, that takes a scan of each such column.
    pub async fn read(target: &Target, link: &Link, snapshot: &dyn Snapshot) -> Result<Self> {
        let (mut columns, is_bag) = (Vec::new(), target.relation.is_bag());
        for (index, column) in link.shape.columns.iter().enumerate().filter(|(_, it)| !it.unsent_defaults.is_empty()) {
            columns.push(Column {
                index,
                name: format!("column \"{}\" of {}", column.name, link.shape.name),
                by_member: column.unsent_defaults.clone(),
                identifies: is_bag || target.key().contains(&index),
                has_nulls: is_bag && has_nulls(target, index, snapshot).await?,
            });
        }
        Ok(Self(columns))
    }

    /// The `old` row of a change to a `member`, with its defaults. Fails if a NULL in either row may or may not be one.
    pub fn restore<'a>(
        &'a mut self,
        member: u32,
        places: &[usize],
        old: Option<&'a [Value<'a>]>,
        new: Option<&[Value]>,
        is_update: bool,
    ) -> Result<Option<Cow<'a, [Value<'a>]>>, Reason> {
        let mut old = old.map(Cow::Borrowed);
        for Column { index, name, by_member, identifies, has_nulls } in &mut self.0 {
            let place = places[*index];
            let lacking = old.as_mut().filter(|old| *identifies && old[place] == Value::Null);
            let writes_null = new.is_some_and(|new| new[place] == Value::Null);
            if let Some(default) = by_member.get(&member) {
                if lacking.is_some() && *has_nulls || writes_null && is_update && default.may_keep_old_row {
                    return Err(format!(
                        "this release of PostgreSQL logs the default of {name} like a NULL; \
                         to avoid such copies, upgrade it, or run VACUUM FULL on the table"
                    ));
                } else if let Some(old) = lacking {
                    old.to_mut()[place] = Value::Text(&default.value);
                }
            }
            *has_nulls |= writes_null;
        }
        Ok(old)
    }
}

async fn has_nulls(target: &Target, column: usize, snapshot: &dyn Snapshot) -> Result<bool> {
    let read = Read { relation: target.table, selection: Selection::default(), columns: vec![column] };
    let batches = stream::iter(snapshot.read_unchecked(read).await?).flatten();
    batches.try_any(|rows| std::future::ready(rows.column(0).null_count() > 0)).await
}
