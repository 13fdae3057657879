//! The files of a table's next commit.
//!
//! > Each data file has at most one delete file, which has all its deleted rows and no other file's.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use bytes::Bytes;
use foldhash::HashSet;
use roaring::RoaringBitmap;
use seamline_core::batches::bytes_of;
use seamline_core::cancel::checkpoint;
use seamline_core::{Result, memory};

use super::commit::{Change, Commit};
use super::compaction::{FileSize, Fill};
use super::files::{Encoder, SLICE_BYTES, decode, decode_deletes, encode_deletes};
use super::keys::{KeyCache, key_hashes};
use super::layout::Layout;
use super::manifests::{self, Entry, File};
use super::names::{check_stored, checksum_of};
use super::rows::{read_rows, with_deletes};
use super::table::{REPLACE, Table, TableSnapshot};
use crate::BAD_FILE_FORMAT;
use crate::storage::{BYTES_AT_ONCE, FILES_AT_ONCE, Warehouse, read_each, url_of};

/// The bitmaps of deleted rows take at most a 64th of `--memory`.
const BITMAPS_SHARE: usize = 64;

/// The two sets of a draft's new data files: with rows that the table has had before, and with all others.
const OLD_ROWS: usize = 0;
const NEW_ROWS: usize = 1;

/// A commit that is being written. Its calls block. Dropping it deletes its files, as far as it can.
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
    /// The snapshot whose rows are the old ones, unless the draft doesn't tell old rows from new ones.
    baseline: Option<&'a TableSnapshot>,
    /// For each set, the data file that is being filled, with its keys' hashes.
    open: [Option<(Encoder, Vec<u64>)>; 2],
    added: [Vec<File>; 2],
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

    /// All its deleted rows, if this draft has deleted any.
    fn new_deletes(&self) -> Option<&RoaringBitmap> {
        self.deleted.as_ref().filter(|it| it.len() > self.deleted_before())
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
        let (size, (inherited, superseded, baseline, open, added, queued, stored)) =
            (FileSize::of_this_worker(), Default::default());
        Self {
            warehouse,
            table,
            layout,
            key,
            cache,
            size,
            inherited,
            superseded,
            baseline,
            open,
            added,
            queued,
            stored,
        }
    }

    /// Gives a new draft the rows of the current snapshot, which a draft of the same layout must have written.
    /// Fails if one of its files is missing, or can't be verified.
    pub fn inherit(&mut self) -> Result<()> {
        self.baseline = self.table.current();
        if !self.has_checksums() {
            return Err(BAD_FILE_FORMAT.error("its files are of an earlier release, and have no checksums"));
        }
        let entries = self.current_entries()?;
        self.check_stored(&entries)?;
        let paths = HashSet::from_iter(entries.iter().map(|it| &*it.file.path));
        self.cache.retain(|path| paths.contains(path));
        let inherited = |(data, deletes)| Inherited { data, deletes, deleted: None };
        self.inherited = Some(with_deletes(entries).map(inherited).collect());
        Ok(())
    }

    /// Promises that a new draft will [carry over](Self::carry_over) exactly the rows of this snapshot in the table's history.
    pub fn restore(&mut self, baseline: &'a TableSnapshot) {
        self.baseline = Some(baseline);
    }

    /// Has a new draft name the files of the current snapshot as deleted, for readers of its changes. A draft must have written them.
    pub fn supersede(&mut self) -> Result<()> {
        let entries = self.current_entries()?;
        if !self.has_checksums() {
            self.check_stored(&entries)?;
        }
        self.superseded = entries;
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
        self.write(NEW_ROWS, rows)
    }

    /// Adds rows of the snapshot that it [restores](Self::restore).
    pub fn carry_over(&mut self, rows: &RecordBatch) -> Result<()> {
        self.write(OLD_ROWS, rows)
    }

    fn write(&mut self, set: usize, rows: &RecordBatch) -> Result<()> {
        let count = rows.num_rows();
        let step = (count * SLICE_BYTES / bytes_of(rows).max(1)).max(1);
        for start in (0..count).step_by(step) {
            checkpoint(SLICE_BYTES);
            let slice = rows.slice(start, step.min(count - start));
            let (encoder, hashes) = match &mut self.open[set] {
                Some(open) => open,
                none => none.insert((Encoder::new(self.layout.arrow.clone(), self.size)?, Vec::new())),
            };
            hashes.extend(key_hashes(slice.project(self.key)?.columns())?);
            if encoder.write(&slice)? {
                self.close_data_file(set)?;
            }
        }
        Ok(())
    }

    /// Compacts the table, stores all files, and returns the commit that adds them.
    ///
    /// The last snapshot gets the `summary`. One that has only the old rows gets the baseline's values for the same keys.
    pub fn finish(mut self, summary: BTreeMap<String, String>) -> Result<Commit> {
        let (replaces_all, files) = (self.inherited.is_none(), self.inherited.take().unwrap_or_default());
        let baseline = self.baseline.filter(|_| files.iter().all(|it| it.new_deletes().is_none()));
        let (mut kept, mut removed) = (Vec::new(), std::mem::take(&mut self.superseded));
        let rewritten = self.size.choose(&Vec::from_iter(files.iter().map(Inherited::fill)));
        for (mut file, is_rewritten) in files.into_iter().zip(rewritten) {
            if is_rewritten {
                self.copy_live_rows(&mut file, if baseline.is_some() { OLD_ROWS } else { NEW_ROWS })?;
                removed.extend([file.data].into_iter().chain(file.deletes));
                continue;
            }
            if let Some(deleted) = file.new_deletes() {
                self.add(NEW_ROWS, encode_deletes(self.table, &file.data.file.path, deleted, self.size)?)?;
                removed.extend(file.deletes.take());
            }
            kept.extend([file.data].into_iter().chain(file.deletes));
        }
        [OLD_ROWS, NEW_ROWS].into_iter().try_for_each(|set| self.close_data_file(set))?;

        let ([old, new], mut changes) = (std::mem::take(&mut self.added), Vec::new());
        if let Some(baseline) = baseline.filter(|_| replaces_all || !removed.is_empty()) {
            let mut later = self.table.history().take_while(|it| it.snapshot_id != baseline.snapshot_id);
            let has_same_rows = self.layout.is_that_of(baseline) && later.all(TableSnapshot::is_compaction);
            let mut earlier = baseline.summary.clone();
            earlier.retain(|key, _| summary.contains_key(key));
            changes.push(Change {
                operation: if has_same_rows { REPLACE } else { "overwrite" },
                summary: if new.is_empty() { summary.clone() } else { earlier },
                removed: std::mem::take(&mut removed),
                added: old,
            });
        }
        if changes.is_empty() || !new.is_empty() {
            let operation = if baseline.is_some() || self.table.current().is_none() { "append" } else { "overwrite" };
            changes.push(Change { operation, summary, removed, added: new });
        }

        let mut commit = Commit::new(self.table, self.layout);
        commit.relies_on(&kept);
        for change in changes {
            for (path, contents) in commit.push((self.table, self.layout), &mut kept, change)? {
                self.queue(&path, contents)?;
            }
        }
        let live = HashSet::from_iter(kept.iter().map(|it| &*it.file.path));
        self.cache.retain(|path| live.contains(path));
        self.store_queued()?;
        self.stored.clear();
        Ok(commit)
    }

    /// Whether the current snapshot's files have them. A manifest list that has one names only files that do.
    fn has_checksums(&self) -> bool {
        self.table.current().is_none_or(|it| checksum_of(&it.manifest_list).is_some())
    }

    fn check_stored(&self, entries: &[Entry]) -> Result<()> {
        check_stored(&*self.warehouse, entries.iter().map(|it| (&*it.file.path, it.file.bytes)))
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

    fn copy_live_rows(&mut self, file: &mut Inherited, set: usize) -> Result<()> {
        if file.fill().deleted == file.data.file.rows {
            return Ok(());
        }
        self.load_deleted([&mut *file].into_iter())?;
        let (deleted, file) = (file.deleted.take().expect("just loaded"), &file.data.file);
        read_rows(
            &*self.warehouse.clone(),
            file,
            self.layout,
            |row| !deleted.contains(row),
            |rows| self.write(set, &rows),
        )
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

    fn close_data_file(&mut self, set: usize) -> Result<()> {
        let Some((encoder, hashes)) = self.open[set].take() else { return Ok(()) };
        let encoded = encoder.finish(self.table)?;
        self.cache.offer(&encoded.0.path, hashes.into());
        self.add(set, encoded)
    }

    fn add(&mut self, set: usize, (file, contents): (File, Bytes)) -> Result<()> {
        self.queue(&file.path, contents)?;
        self.added[set].push(file);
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

/// What this leaves is garbage after the next commit.
impl Drop for Draft<'_> {
    fn drop(&mut self) {
        let _ = self.warehouse.delete_all(&self.stored);
    }
}
