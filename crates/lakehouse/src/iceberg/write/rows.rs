//! Reads back the rows that drafts have written.

use std::collections::BTreeMap;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use seamline_core::Result;
use seamline_core::cancel::checkpoint;

use super::files::{SLICE_BYTES, decode, decode_deletes};
use super::layout::Layout;
use super::manifests::{self, Entry, File};
use super::table::TableSnapshot;
use crate::storage::{Storage, url_of};

/// Visits the rows of a snapshot that a draft of this layout has written, as [batches](Layout::batch). It blocks.
pub fn scan(
    storage: &dyn Storage,
    snapshot: &TableSnapshot,
    layout: &Layout,
    mut visit: impl FnMut(RecordBatch) -> Result<()>,
) -> Result<()> {
    for (data, deletes) in with_deletes(manifests::read(storage, snapshot)?) {
        let read = |Entry { file, .. }| decode_deletes(&file, storage.read(&url_of(&file.path)?)?);
        let deleted = deletes.map(read).transpose()?.unwrap_or_default();
        read_rows(storage, &data.file, layout, |row| !deleted.contains(row), &mut visit)?;
    }
    Ok(())
}

/// The data files among a snapshot's entries, each with its delete file.
pub fn with_deletes(entries: Vec<Entry>) -> impl Iterator<Item = (Entry, Option<Entry>)> {
    let (data, deletes): (Vec<_>, Vec<_>) = entries.into_iter().partition(|it| it.file.deletes_of.is_none());
    let mut deletes = BTreeMap::from_iter(deletes.into_iter().filter_map(|it| Some((it.file.deletes_of.clone()?, it))));
    data.into_iter().map(move |data| {
        let deletes = deletes.remove(&data.file.path);
        (data, deletes)
    })
}

/// Visits a data file's rows at the wanted positions, in order, as [batches](Layout::batch).
pub fn read_rows(
    storage: &dyn Storage,
    file: &File,
    layout: &Layout,
    is_wanted: impl Fn(u32) -> bool,
    mut visit: impl FnMut(RecordBatch) -> Result<()>,
) -> Result<()> {
    let (contents, schema, mut next) = (storage.read(&url_of(&file.path)?)?, &layout.arrow, 0);
    decode(file, contents, schema, 0..schema.fields().len(), |batch| {
        checkpoint(SLICE_BYTES);
        let rows = next..next + batch.num_rows() as u32;
        next = rows.end;
        let wanted = BooleanArray::from(Vec::from_iter(rows.map(&is_wanted)));
        visit(RecordBatch::try_new(schema.clone(), filter_record_batch(&batch, &wanted)?.columns().into())?)
    })
}
