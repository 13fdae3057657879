//! The files of a table's next snapshot.
//!
//! > Each data file has at most one delete file, which has all its deleted rows and no other file's.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use bytes::Bytes;
use foldhash::HashSet;
use roaring::RoaringBitmap;
use seamline_core::batches::bytes_of;
use seamline_core::cancel::checkpoint;
use seamline_core::{Result, memory};

use super::commit::{Commit, NewSnapshot};
use super::compaction::{FileSize, Fill};
use super::files::{Encoder, SLICE_BYTES, decode, decode_deletes, encode_deletes};
use super::keys::{KeyCache, key_hashes};
use super::layout::Layout;
use super::manifests::{self, Entry, File};
use super::names::{DATA, new_path, random_id};
use super::table::Table;
use crate::iceberg::manifest::{ADDED, DELETED};
use crate::storage::{BYTES_AT_ONCE, FILES_AT_ONCE, Warehouse, read_each, url_of};

/// The bitmaps of deleted rows take at most a 64th of `--memory`.
const BITMAPS_SHARE: usize = 64;

/// A snapshot that is being written. Its calls block. Dropping it deletes its files, as far as it can.
pub struct Draft<'a> {
    warehouse: Arc<dyn Warehouse>,
    table: &'a Table,
    layout: &'a Layout,
    /// The places of the key's columns, ascending.
    key: &'a [usize],
    cache: &'a mut KeyCache,
    size: FileSize,
    /// The data files of the current snapshot, if it builds on that.
    inherited: Option<Vec<Inherited>>,
    /// All files of the current snapshot, if it replaces that.
    superseded: Vec<Entry>,
    /// The data file that is being filled, with its keys' hashes.
    open: Option<(Encoder, Vec<u64>)>,
    added: Vec<File>,
    /// The files that have yet to be stored, by URL.
    queued: Vec<(String, Bytes)>,
    /// The URLs of all files that it may have stored.
    stored: Vec<String>,
}

struct Inherited {
    data: Entry,
    deletes: Option<Entry>,
    /// All its deleted rows, those of this draft included, once they have been needed.
    deleted: Option<RoaringBitmap>,
}

impl Inherited {
    fn deleted_before(&self) -> u64 {
        self.deletes.as_ref().map_or(0, |it| it.file.rows)
    }

    fn fill(&self) -> Fill {
        let deleted = self.deleted.as_ref().map_or(self.deleted_before(), RoaringBitmap::len);
        Fill { bytes: self.data.file.bytes, rows: self.data.file.rows, deleted }
    }
}

impl<'a> Draft<'a> {
    /// One without rows. The `key` has the places of its columns, ascending, and the `cache` is for this table and key.
    pub fn new(
        warehouse: Arc<dyn Warehouse>,
        table: &'a Table,
        layout: &'a Layout,
        key: &'a [usize],
        cache: &'a mut KeyCache,
    ) -> Self {
        let (size, (inherited, superseded, open, added, queued, stored)) =
            (FileSize::of_this_worker(), Default::default());
        Self { warehouse, table, layout, key, cache, size, inherited, superseded, open, added, queued, stored }
    }

    /// Gives a new draft the rows of the current snapshot, which a draft of the same layout must have written.
    pub fn inherit(&mut self) -> Result<()> {
        let (data, deletes): (Vec<_>, Vec<_>) =
            self.current_entries()?.into_iter().partition(|it| it.file.deletes_of.is_none());
        let paths = HashSet::from_iter(data.iter().map(|it| &*it.file.path));
        self.cache.retain(|path| paths.contains(path));
        let mut deletes =
            BTreeMap::from_iter(deletes.into_iter().filter_map(|it| Some((it.file.deletes_of.clone()?, it))));
        let inherited = |data: Entry| Inherited { deletes: deletes.remove(&data.file.path), data, deleted: None };
        self.inherited = Some(data.into_iter().map(inherited).collect());
        Ok(())
    }

    /// Has a new draft name the files of the current snapshot as deleted, for readers of its changes. A draft must have written them.
    pub fn supersede(&mut self) -> Result<()> {
        self.superseded = self.current_entries()?;
        // They may be of other columns.
        self.superseded.iter_mut().for_each(|entry| entry.file.bounds = Default::default());
        Ok(())
    }

    /// Deletes `count` inherited rows, whose keys have these hashes. If more rows have such keys, they are read, and `choose` tells for
    /// each whether it goes. Returns how many are deleted, or none if that takes too much memory.
    pub fn delete(
        &mut self,
        keys: &HashSet<u64>,
        count: u64,
        mut choose: impl FnMut(&RecordBatch) -> Result<Vec<bool>>,
    ) -> Result<Option<u64>> {
        let mut files = self.inherited.take().unwrap_or_default();
        let (mut matches, max_bytes) = (BTreeMap::new(), memory::limit() / BITMAPS_SHARE);
        let mut bytes: usize = files.iter().flat_map(|it| &it.deleted).map(RoaringBitmap::serialized_size).sum();
        for (index, file) in files.iter().enumerate().filter(|_| !keys.is_empty()) {
            let hashes = self.hashes_of(&file.data.file)?;
            checkpoint(hashes.len());
            let found = hashes.iter().zip(0u32..).filter(|(hash, _)| keys.contains(*hash)).map(|(_, row)| row);
            let found = RoaringBitmap::from_iter(found);
            if !found.is_empty() {
                // A bitmap has at most two bytes for each member, and a bit for each row.
                let Fill { rows, deleted, .. } = file.fill();
                bytes += found.serialized_size() + (2 * deleted).min(rows / 8) as usize;
                matches.insert(index, found);
            }
            if bytes > max_bytes {
                return Ok(None);
            }
        }
        self.load_deleted(files.iter_mut().enumerate().filter(|it| matches.contains_key(&it.0)).map(|it| it.1))?;
        matches.iter_mut().for_each(|(&index, found)| *found -= files[index].deleted.as_ref().expect("just loaded"));
        let (is_ambiguous, mut deleted) = (matches.values().map(RoaringBitmap::len).sum::<u64>() > count, 0);
        // The latest files first, as they are the smallest.
        for (index, mut found) in matches.into_iter().rev() {
            if deleted < count && !found.is_empty() {
                if is_ambiguous {
                    found = self.chosen(&files[index].data.file, &found, &mut choose)?;
                }
                deleted += found.len();
                *files[index].deleted.as_mut().expect("just loaded") |= found;
            }
        }
        self.inherited = Some(files);
        Ok(Some(deleted))
    }

    /// Adds the rows of a [batch](Layout::batch).
    pub fn append(&mut self, rows: &RecordBatch) -> Result<()> {
        let count = rows.num_rows();
        let step = (count * SLICE_BYTES / bytes_of(rows).max(1)).max(1);
        for start in (0..count).step_by(step) {
            checkpoint(SLICE_BYTES);
            let slice = rows.slice(start, step.min(count - start));
            let (encoder, hashes) = match &mut self.open {
                Some(open) => open,
                none => none.insert((Encoder::new(self.layout.arrow.clone(), self.size)?, Vec::new())),
            };
            hashes.extend(key_hashes(slice.project(self.key)?.columns())?);
            if encoder.write(&slice)? {
                self.close_data_file()?;
            }
        }
        Ok(())
    }

    /// Compacts the table, stores all files, and returns the commit that adds them with a `summary`, and removes the `expired` snapshots.
    pub fn finish(mut self, summary: BTreeMap<String, String>, expired: &[i64]) -> Result<Commit> {
        let (id, replaces_all, mut entries) = (random_id(), self.inherited.is_none(), Vec::new());
        let removed = |entry: Entry| Entry { status: DELETED, snapshot_id: id, ..entry };
        entries.extend(self.superseded.drain(..).map(removed));
        let files = self.inherited.take().unwrap_or_default();
        let rewritten = self.size.choose(&Vec::from_iter(files.iter().map(Inherited::fill)));
        for (mut file, is_rewritten) in files.into_iter().zip(rewritten) {
            if is_rewritten {
                self.copy_live_rows(&mut file)?;
                entries.extend([file.data].into_iter().chain(file.deletes).map(removed));
                continue;
            }
            if let Some(deleted) = file.deleted.as_ref().filter(|it| it.len() > file.deleted_before()) {
                self.add(encode_deletes(new_path(self.table, DATA), &file.data.file.path, deleted, self.size)?)?;
                file.deletes = file.deletes.map(removed);
            }
            entries.extend([file.data].into_iter().chain(file.deletes));
        }
        self.close_data_file()?;
        let sequence = self.table.last_sequence_number + 1;
        entries.extend(self.added.drain(..).map(|file| Entry { file, status: ADDED, snapshot_id: id, sequence }));
        let live = HashSet::from_iter(entries.iter().filter(|it| it.status != DELETED).map(|it| &*it.file.path));
        self.cache.retain(|path| live.contains(path));
        let mut manifest_list = String::new();
        for (path, contents) in manifests::encode(self.table, self.layout, id, &entries)? {
            self.queue(&path, contents)?;
            manifest_list = path;
        }
        self.store_queued()?;
        self.stored.clear();
        let snapshot = NewSnapshot { id, manifest_list: &manifest_list, entries: &entries, replaces_all, summary };
        Ok(Commit::new(self.table, self.layout, snapshot, expired))
    }

    fn current_entries(&self) -> Result<Vec<Entry>> {
        self.table.current().map_or(Ok(Vec::new()), |it| manifests::read(&*self.warehouse, it))
    }

    fn hashes_of(&mut self, file: &File) -> Result<Arc<[u64]>> {
        if let Some(hashes) = self.cache.get(&file.path) {
            return Ok(hashes);
        }
        let (contents, mut hashes) = (self.warehouse.read(&url_of(&file.path)?)?, Vec::new());
        decode(file, contents, &self.layout.arrow, self.key.iter().copied(), |keys| {
            hashes.extend(key_hashes(keys.columns())?);
            Ok(())
        })?;
        let hashes = Arc::<[u64]>::from(hashes);
        self.cache.offer(&file.path, hashes.clone());
        Ok(hashes)
    }

    fn load_deleted<'f>(&self, files: impl Iterator<Item = &'f mut Inherited>) -> Result<()> {
        let files = Vec::from_iter(files.filter(|it| it.deleted.is_none()));
        let urls = files.iter().flat_map(|it| &it.deletes).map(|it| Ok((url_of(&it.file.path)?, it.file.bytes)));
        let mut contents = read_each(self.warehouse.clone(), urls.collect::<Result<_>>()?);
        for file in files {
            let read = |it: &Entry| decode_deletes(&it.file, contents.next().expect("one for each")?);
            file.deleted = Some(file.deletes.as_ref().map(read).transpose()?.unwrap_or_default());
        }
        Ok(())
    }

    fn copy_live_rows(&mut self, file: &mut Inherited) -> Result<()> {
        if file.fill().deleted == file.data.file.rows {
            return Ok(());
        }
        self.load_deleted([&mut *file].into_iter())?;
        let (deleted, file) = (file.deleted.take().expect("just loaded"), &file.data.file);
        read_rows(&*self.warehouse.clone(), file, self.layout, |row| !deleted.contains(row), |rows| self.append(&rows))
    }

    /// Those of a file's rows at the positions `among` that `choose` wants.
    fn chosen(
        &self,
        file: &File,
        among: &RoaringBitmap,
        choose: &mut impl FnMut(&RecordBatch) -> Result<Vec<bool>>,
    ) -> Result<RoaringBitmap> {
        let (mut positions, mut chosen) = (among.iter(), RoaringBitmap::new());
        let visit = |rows: RecordBatch| {
            chosen.extend(choose(&rows)?.into_iter().zip(&mut positions).filter_map(|(goes, row)| goes.then_some(row)));
            Ok(())
        };
        read_rows(&*self.warehouse, file, self.layout, |row| among.contains(row), visit)?;
        Ok(chosen)
    }

    fn close_data_file(&mut self) -> Result<()> {
        let Some((encoder, hashes)) = self.open.take() else { return Ok(()) };
        let encoded = encoder.finish(new_path(self.table, DATA))?;
        self.cache.offer(&encoded.0.path, hashes.into());
        self.add(encoded)
    }

    fn add(&mut self, (file, contents): (File, Bytes)) -> Result<()> {
        self.queue(&file.path, contents)?;
        self.added.push(file);
        Ok(())
    }

    fn queue(&mut self, path: &str, contents: Bytes) -> Result<()> {
        self.queued.push((url_of(path)?, contents));
        let bytes: u64 = self.queued.iter().map(|(_, contents)| contents.len() as u64).sum();
        let is_full = self.queued.len() == FILES_AT_ONCE || bytes >= BYTES_AT_ONCE.min(self.size.bytes);
        if is_full { self.store_queued() } else { Ok(()) }
    }

    fn store_queued(&mut self) -> Result<()> {
        self.stored.extend(self.queued.iter().map(|(url, _)| url.clone()));
        self.warehouse.write_all(std::mem::take(&mut self.queued))
    }
}

/// Visits a data file's rows at the wanted positions, in order, as [batches](Layout::batch).
fn read_rows(
    warehouse: &dyn Warehouse,
    file: &File,
    layout: &Layout,
    is_wanted: impl Fn(u32) -> bool,
    mut visit: impl FnMut(RecordBatch) -> Result<()>,
) -> Result<()> {
    let (contents, schema, mut next) = (warehouse.read(&url_of(&file.path)?)?, &layout.arrow, 0);
    decode(file, contents, schema, 0..schema.fields().len(), |batch| {
        checkpoint(SLICE_BYTES);
        let rows = next..next + batch.num_rows() as u32;
        next = rows.end;
        let wanted = BooleanArray::from(Vec::from_iter(rows.map(&is_wanted)));
        visit(RecordBatch::try_new(schema.clone(), filter_record_batch(&batch, &wanted)?.columns().into())?)
    })
}

/// What this leaves, a sweep deletes after the next commit.
impl Drop for Draft<'_> {
    fn drop(&mut self) {
        let _ = self.warehouse.delete_all(&self.stored);
    }
}
