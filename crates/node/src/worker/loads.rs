//! The writes of a bulk load that can be resumed.
//!
//! > A commit has a part's first rows, and their number as the offset of that part.
//!
//! A write is admitted only to the generation that its part names. So once a later one has begun, that number is final, and another
//! worker can go on from it.

use arrow::array::RecordBatch;
use seamline_core::cluster::{Acknowledgement, LoadPart, Snapshot};
use seamline_core::source_writer::Batch;
use seamline_core::write::{Put, Write};
use seamline_core::{Result, SqlState};

use super::producers::acknowledgement;
use super::{Shared, digests, recovering};

impl Shared {
    pub(super) async fn stage_rows(&self, part: LoadPart, rows: RecordBatch) -> Result<Acknowledgement> {
        let (assignment, rows_so_far) =
            (self.assignment_in(part.generation).await?, part.rows + rows.num_rows() as u64);
        let writes = vec![Write::Put(Put::new(part.staging, rows))];
        let capacity = assignment.inbox.capacity_for(&writes, None).await?;
        let batch = Batch { writes, offsets: vec![(part.staging, producer(part), rows_so_far.into())] };
        let pending = assignment.inbox.admit_as_statement(capacity, batch);
        Ok(acknowledgement(assignment, pending))
    }
}

/// The same `part` in the generation of a `snapshot`, which must be a later one than its own.
pub(super) async fn resume(snapshot: &dyn Snapshot, part: LoadPart) -> Result<LoadPart> {
    if snapshot.generation() <= part.generation {
        return Err(recovering());
    } else if snapshot.catalog().get(part.staging).is_none() {
        return Err(SqlState::UNDEFINED_RELATION.error("the table has been dropped"));
    }
    let rows = digests::committed_offset(snapshot, part.staging, &producer(part)).await?.last;
    Ok(LoadPart { generation: snapshot.generation(), rows, ..part })
}

fn producer(part: LoadPart) -> String {
    format!("part {}", part.number)
}
