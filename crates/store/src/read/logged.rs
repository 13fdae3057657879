//! Reads an arrangement of a manifest whole: its runs, and its rows in the [records](crate::trace::record) of the WAL.

use std::sync::OnceLock;

use futures::future::try_join_all;
use seamline_core::Result;

use crate::segment::Part;
use crate::storage::store::Access;
use crate::trace::record::{Contents, malformed, segment_of};
use crate::trace::run::Run;
use crate::{ArrangementId, Manifest, Store, Trace};

impl Manifest {
    /// An arrangement, unless it has no runs and no logged rows. It reads those of the arrangement's records that are not in memory,
    /// so damage to a record fails only the arrangements that it names.
    pub async fn trace(&self, store: &Store, id: ArrangementId) -> Result<Option<Trace>> {
        let Some(mut trace) = self.traces.get(&id).map(|it| Trace::clone(it)) else { return Ok(None) };
        let records = Vec::from_iter(self.wal.iter().filter(|record| record.names(id)));
        if records.iter().any(|record| record.contents.get().is_none()) {
            Box::pin(try_join_all(records.iter().map(|record| load(store, &record.run, &record.contents)))).await?;
        }
        for record in records {
            let contents = record.contents.get().expect("it has been read");
            trace.runs.extend(contents.run_of(id, &trace.layout, record.kept.as_ref()));
        }
        Ok(Some(trace).filter(|trace| !trace.is_blank()))
    }
}

/// Fills in the `contents` of a record from its stored `run`, unless they are there.
pub(crate) async fn load(store: &Store, run: &Run, contents: &OnceLock<Contents>) -> Result<()> {
    if contents.get().is_none() {
        let Some(Part::Block(block)) = store.parts(&[segment_of(run)?.root()], Access::Scan).await?.pop() else {
            return Err(malformed());
        };
        let _ = contents.set(Contents::unpack(block)?);
    }
    Ok(())
}
