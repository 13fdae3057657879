//! `RETURNING`. The cluster answers a write with a count alone, so the rows are computed beforehand.
//!
//! An `INSERT` has its rows at hand. An `UPDATE` or a `DELETE` is a compare-and-swap: it reads the rows that match, and then
//! changes just the rows that still have those values, on condition that they are as many. Otherwise it has written nothing,
//! and fails with `CONFLICT`, for which its session plans it again. A serializable one also fails if another row has come to
//! match, so that it does just what it would have done without `RETURNING`.

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::concat_batches;
use futures::{TryStreamExt, stream};
use seamline_core::cluster::{Cluster, Read, Snapshot};
use seamline_core::ipc::batch_of;
use seamline_core::memory::metered;
use seamline_core::write::{Action, Dml, Write};
use seamline_core::{Result, SqlState};

use super::serial::Serials;
use super::write::Mutation;
use crate::Claim;
use crate::read::Field;
use crate::scalar::{Function, Id, Scalar, Var};
use crate::value::Type;

/// The most rows that an `UPDATE` or a `DELETE` may return. Its test lists them all, and an epoch waits for that.
const MAX_DML_ROWS: usize = 20_000;

/// A write that returns rows. All its expressions are in terms of `row`.
pub struct Returning {
    pub(crate) mutation: Mutation,
    /// The table's stored columns.
    pub(crate) row: Vec<Var>,
    /// What an `UPDATE` or a `DELETE` needs to be made conditional.
    pub(crate) matching: Option<Matching>,
    pub(crate) values: Vec<Scalar>,
    /// The columns of its result.
    pub fields: Vec<Field>,
}

pub struct Matching {
    /// The conjuncts of its `WHERE`.
    pub tests: Vec<Scalar>,
    /// A digest of all of a row's values.
    pub fingerprint: Scalar,
    /// The row after an `UPDATE`.
    pub new_row: Option<Vec<Scalar>>,
}

fn evaluate(values: &[Scalar], row: &[Var], rows: &RecordBatch) -> Result<RecordBatch> {
    let position = |var: Var| Some(Var { id: row.iter().position(|own| own.id == var.id)? as Id, ..var }.into());
    let column = |value: &Scalar| {
        let mut value = value.clone();
        value.replace(&|part| position(part.as_var()?));
        value.evaluate(rows.columns(), rows.num_rows())
    };
    Ok(batch_of(metered(|| values.iter().map(column).collect::<Result<_>>())??, rows.num_rows()))
}

impl Returning {
    /// For a transaction, which finds the rows itself: the statement, and what computes its result from the rows that it writes.
    pub fn into_parts(self) -> (Mutation, impl FnOnce(&RecordBatch) -> Result<RecordBatch>) {
        (self.mutation, move |written: &RecordBatch| evaluate(&self.values, &self.row, written))
    }

    /// The write, and the rows to return if it succeeds.
    pub async fn into_write(
        self,
        cluster: Arc<dyn Cluster>,
        snapshot: Arc<dyn Snapshot>,
        serials: Arc<Serials>,
        is_serializable: bool,
    ) -> Result<(Write, Claim, RecordBatch)> {
        let (mut write, mut claim) =
            self.mutation.into_write(cluster, snapshot.clone(), serials, Claim::default()).await?;
        let written = match (&mut write, self.matching) {
            (Write::Put(put), _) => put.rows.clone(),
            (Write::Dml(dml), Some(matching)) => {
                matching.pin(dml, &self.row, &*snapshot, &mut claim, is_serializable).await?
            }
            _ => unreachable!("`RETURNING` is refused with `ON CONFLICT`"),
        };
        Ok((write, claim, evaluate(&self.values, &self.row, &written)?))
    }
}

impl Matching {
    /// Restricts `dml` to the rows that it matches at `snapshot`. Returns those as it will leave them, or as it deletes them.
    async fn pin(
        self,
        dml: &mut Dml,
        row: &[Var],
        snapshot: &dyn Snapshot,
        claim: &mut Claim,
        is_serializable: bool,
    ) -> Result<RecordBatch> {
        let (Action::Delete(selection) | Action::Update(selection, _)) = &mut dml.action else {
            unreachable!("only these have a `WHERE`")
        };
        let read = Read { relation: dml.table, selection: selection.clone(), columns: (0..row.len()).collect() };
        let none = batch_of(row.iter().map(|var| arrow::array::new_empty_array(&var.ty.data_type())).collect(), 0);
        let (mut batches, mut parts) = (stream::select_all(snapshot.read(read).await?), Vec::new());
        let (mut count, mut bytes) = (0, 0);
        while let Some(batch) = batches.try_next().await? {
            (count, bytes) = (count + batch.num_rows(), bytes + batch.get_array_memory_size());
            if count > MAX_DML_ROWS {
                let message = format!("an UPDATE or a DELETE can return at most {MAX_DML_ROWS} rows");
                return Err(SqlState::LIMIT_EXCEEDED.error(message));
            }
            claim.grow_to(bytes).await?;
            parts.push(batch);
        }
        let old = concat_batches(none.schema_ref(), &parts)?;

        let digests = evaluate(std::slice::from_ref(&self.fingerprint), row, &old)?;
        let digests = digests.column(0).as_string::<i32>().iter().flatten().map(|it| Scalar::literal(Type::Text, it));
        // No row has the empty digest. It is there for when none has matched.
        let digests = digests.chain([Scalar::literal(Type::Text, "")]);
        let is_among = Scalar::test(Function::In, [self.fingerprint.clone()].into_iter().chain(digests).collect());
        // A random test may pass over any row. Otherwise only the rows that match reach this one, as it comes last.
        let is_unchanged = match count {
            _ if is_serializable && !self.tests.iter().any(Scalar::is_volatile) => {
                Scalar::test(Function::Foreseen, vec![is_among])
            }
            0 => Scalar::boolean(false),
            _ => is_among,
        };
        // The others stay, so that keys are still looked up.
        let tests = self.tests.into_iter().filter(|test| !test.is_volatile()).chain([is_unchanged]);
        (*selection, dml.promised) = (Scalar::selection(tests.collect(), row)?, Some(count as u64));
        self.new_row.map_or(Ok(old.clone()), |new_row| evaluate(&new_row, row, &old))
    }
}
