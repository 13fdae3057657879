//! An `UPDATE` or a `DELETE` that reads other rows than the one that it changes: by `FROM`, `USING` or a subquery.
//!
//! A row's owner sees that row alone. So a query first finds the rows and their new values, at the statement's snapshot. What
//! becomes of a row depends only on those of its columns that the statement names, and it is known by a digest of those.
//! The write is a compare-and-swap: it changes the rows that have one of the digests, on condition that they are still as many.
//! Otherwise it has written nothing, and fails with `CONFLICT`, for which its session plans it again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{TryStreamExt, stream};
use seamline_core::cluster::{Cluster, Read, Snapshot};
use seamline_core::write::{Action, Dml};
use seamline_core::{Result, SqlState};

use super::claim::Claim;
use crate::read::Query;
use crate::scalar::{Function, Scalar, Var, packed};
use crate::value::Type;

/// The most digests. The write's test lists them all, and an epoch waits for that.
const MAX_DIGESTS: usize = 1_000_000;
/// The most keys that are looked up. With more, the table is scanned.
const MAX_LOOKUPS: usize = 10_000;
/// How many times over a result is held, as it becomes literals and those are encoded.
const COPIES: usize = 3;

pub struct Joined {
    /// The write, whose action is yet to be filled in.
    pub dml: Dml,
    /// For each match: the digest, the `leading` column or NULL, and the values for the `assigned` columns.
    pub query: Query,
    /// The table's stored columns.
    pub row: Vec<Var>,
    /// The digest of a `row`.
    pub digest: Scalar,
    /// A column by whose values most other rows can be passed over without a digest, and whether it is the primary key.
    pub leading: Option<(usize, bool)>,
    /// The columns that it sets, of which a `DELETE` has none.
    pub assigned: Vec<usize>,
}

fn look_up(key: Scalar, map: BTreeMap<&str, &str>) -> Scalar {
    Scalar::call(Function::Packed, vec![key, Scalar::literal(Type::Text, packed::pack(map))], Type::Text)
}

impl Joined {
    pub async fn into_dml(
        self,
        cluster: Arc<dyn Cluster>,
        snapshot: Arc<dyn Snapshot>,
        claim: &mut Claim,
    ) -> Result<Dml> {
        let Self { dml, query, row, digest, leading, assigned } = self;
        let types = Vec::from_iter(query.fields().iter().map(|field| field.ty));
        let (mut batches, mut matches, mut bytes) = (query.run(cluster, snapshot.clone()).await?, BTreeMap::new(), 0);
        while let Some(batch) = batches.try_next().await? {
            for index in 0..batch.num_rows() {
                let mut texts = types.iter().zip(batch.columns()).map(|(ty, column)| ty.to_text(column, index));
                // As in PostgreSQL, one of a row's several matches decides.
                matches.entry(texts.next().flatten().expect("a digest")).or_insert_with_key(|digest| {
                    let values = Vec::from_iter(texts);
                    bytes += values.iter().map(|it| digest.len() + it.as_ref().map_or(0, String::len)).sum::<usize>();
                    values
                });
            }
            if matches.len() > MAX_DIGESTS {
                let what = "an UPDATE or a DELETE with a subquery, FROM or USING";
                return Err(
                    SqlState::LIMIT_EXCEEDED.error(format!("{what} can change at most {MAX_DIGESTS} distinct rows"))
                );
            }
            claim.grow_to(COPIES * bytes).await?;
        }

        let is_among = |value: Scalar, texts: BTreeSet<&str>| {
            look_up(value, texts.into_iter().map(|text| (text, "t")).collect())
                .cast(Type::Boolean)
                .or_else(Scalar::boolean(false))
        };
        let narrowing =
            leading.zip(matches.values().map(|values| values[0].as_deref()).collect::<Option<BTreeSet<_>>>());
        let narrowing = narrowing.map(|((column, is_key), values)| match Scalar::from(row[column]) {
            _ if values.is_empty() => Scalar::boolean(false),
            key if is_key && values.len() <= MAX_LOOKUPS => {
                let literals = values.into_iter().map(|value| Scalar::literal(row[column].ty, value));
                Scalar::test(Function::In, [key].into_iter().chain(literals).collect())
            }
            other => is_among(other.cast(Type::Text), values),
        });
        let tests = narrowing
            .into_iter()
            .chain([is_among(digest.clone(), matches.keys().map(String::as_str).collect())])
            .collect();
        let selection = Scalar::selection(tests, &row)?;
        let read = Read { relation: dml.table, selection: selection.clone(), columns: Vec::new() };
        let selected = stream::select_all(snapshot.read(read).await?);
        let count = selected.try_fold(0, async |rows, batch| Ok(rows + batch.num_rows() as u64)).await?;

        let mut new_row = Vec::from_iter(row.iter().map(|&old| Scalar::from(old)));
        for (place, &column) in assigned.iter().enumerate() {
            let values = matches.iter().filter_map(|(digest, values)| Some((&**digest, values[place + 1].as_deref()?)));
            new_row[column] = look_up(digest.clone(), values.collect()).cast(row[column].ty);
        }
        let action = match assigned.is_empty() {
            true => Action::Delete(selection),
            false => Action::Update(selection, new_row.iter().map(|value| value.encode(&row)).collect()),
        };
        Ok(Dml { action, promised: Some(count), ..dml })
    }
}
