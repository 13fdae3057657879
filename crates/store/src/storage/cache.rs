//! Local copies of objects, as mapped files.
//!
//! The folder is trusted with nothing. A block that this process didn't write is checked against its checksum before
//! its first use, and fetched again if it fails; so an empty, stale or damaged folder costs only time. Files are sparse:
//! they hold the blocks that were asked for.
//!
//! A lookup wants a few pages of a block. Left to guess, the kernel reads up to megabytes around each, which is ruinous
//! once the files are larger than memory. So it is told not to, and readers say what they [expect](Paged::expect).

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use memmap2::{Advice, Mmap};
use parking_lot::Mutex;
use seamline_core::{Extent, ObjectName, Result};

use crate::Block;
use crate::block::{Asked, Paged};

/// Reads of the last commits may still want an object that the worker itself has replaced.
const SWEEPS_OF_GRACE: u32 = 2;

pub(crate) struct Cache {
    /// Without one, objects are kept in memory.
    folder: Option<PathBuf>,
    pub capacity_bytes: u64,
    index: Mutex<Index>,
}

#[derive(Default)]
struct Index {
    entries: BTreeMap<ObjectName, Entry>,
    bytes: u64,
    uses: u64,
}

#[derive(Default)]
struct Entry {
    object: Arc<Mutex<Object>>,
    bytes: u64,
    last_use: u64,
    sweeps_unneeded: u32,
}

#[derive(Default)]
struct Object {
    /// The file, as far as it reached when it was last mapped.
    contents: Option<Bytes>,
    mapping: Option<Arc<Mmap>>,
    written_here: bool,
    blocks: BTreeMap<u64, Block>,
    /// Its path may now name another file.
    evicted: bool,
}

/// While this is alive, its object counts as needed.
pub(crate) struct Spared {
    _object: Arc<Mutex<Object>>,
}

struct Mapped(Arc<Mmap>);

impl AsRef<[u8]> for Mapped {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Cache {
    pub fn open(folder: Option<PathBuf>, capacity_bytes: u64) -> io::Result<Self> {
        let cache = Self { folder, capacity_bytes, index: Mutex::default() };
        if let Some(folder) = &cache.folder {
            fs::create_dir_all(folder)?;
            for file in fs::read_dir(folder)? {
                let file = file?;
                if let Some(name) = file.file_name().to_str().and_then(|name| name.parse().ok()) {
                    cache.touch(name, file.metadata()?.blocks() * 512);
                }
            }
        }
        Ok(cache)
    }

    /// The block, if a sound copy is here.
    pub fn get(&self, extent: Extent) -> Option<Block> {
        let object = self.touch(extent.object, 0);
        let mut object = object.lock();
        object.blocks.get(&extent.offset).cloned().or_else(|| self.decode(&mut object, extent))
    }

    /// Keeps a block that was fetched and found sound, if there is room on the disk.
    pub fn put_block(&self, extent: Extent, bytes: Bytes) -> Result<Block> {
        let object = self.touch(extent.object, extent.len);
        let mut object = object.lock();
        let write = |path| File::options().create(true).write(true).truncate(false).open(path);
        let kept = self.path(extent.object).filter(|_| !object.evicted).and_then(|path| {
            write(path).and_then(|file| file.write_all_at(&bytes, extent.offset)).ok()?;
            self.decode(&mut object, extent)
        });
        let block = kept.map_or_else(|| Block::open(bytes), Ok)?;
        if self.folder.is_none() {
            object.blocks.insert(extent.offset, block.clone());
        }
        Ok(block)
    }

    /// Keeps an object that this process wrote, if there is room on the disk.
    pub fn put_object(&self, name: ObjectName, bytes: Bytes) {
        let object = self.touch(name, bytes.len() as u64);
        let mut object = object.lock();
        match self.path(name) {
            None => object.contents = Some(bytes),
            Some(path) if !object.evicted && fs::write(&path, &bytes).is_ok() => {}
            Some(_) => return,
        }
        object.written_here = true;
    }

    pub fn spare(&self, name: ObjectName) -> Spared {
        Spared { _object: self.touch(name, 0) }
    }

    /// Drops the objects that have for a while been neither `needed` nor used.
    pub fn sweep(&self, needed: &BTreeSet<ObjectName>) {
        let mut unneeded = Vec::new();
        for (name, entry) in &mut self.index.lock().entries {
            let is_needed = needed.contains(name) || Arc::strong_count(&entry.object) > 1;
            entry.sweeps_unneeded = if is_needed { 0 } else { entry.sweeps_unneeded + 1 };
            if entry.sweeps_unneeded > SWEEPS_OF_GRACE {
                unneeded.push((*name, entry.object.clone()));
            }
        }
        unneeded.into_iter().for_each(|(name, object)| self.evict(name, &object));
    }

    /// Notes a use of the object and `bytes` more of it, and makes room for them.
    fn touch(&self, name: ObjectName, bytes: u64) -> Arc<Mutex<Object>> {
        let object = {
            let index = &mut *self.index.lock();
            let entry = index.entries.entry(name).or_default();
            index.uses += 1;
            index.bytes += bytes;
            entry.bytes += bytes;
            (entry.last_use, entry.sweeps_unneeded) = (index.uses, 0);
            entry.object.clone()
        };
        while let Some((name, object)) = (bytes > 0).then(|| self.victim()).flatten() {
            self.evict(name, &object);
        }
        object
    }

    fn victim(&self) -> Option<(ObjectName, Arc<Mutex<Object>>)> {
        let index = Some(self.index.lock()).filter(|index| index.bytes > self.capacity_bytes)?;
        let (name, entry) = index.entries.iter().min_by_key(|(_, entry)| entry.last_use)?;
        Some((*name, entry.object.clone()))
    }

    /// Rows that are still in use stay mapped, as the file is only unlinked.
    fn evict(&self, name: ObjectName, object: &Mutex<Object>) {
        let mut object = object.lock();
        if std::mem::replace(&mut object.evicted, true) {
            return;
        }
        self.path(name).map(fs::remove_file);
        let mut index = self.index.lock();
        index.bytes -= index.entries.remove(&name).map_or(0, |entry| entry.bytes);
    }

    fn decode(&self, object: &mut Object, extent: Extent) -> Option<Block> {
        let (offset, len) = (extent.offset as usize, extent.len as usize);
        let reaches = |contents: &Bytes| offset + len <= contents.len();
        if !object.contents.as_ref().is_some_and(reaches) && !object.evicted {
            let file = File::open(self.path(extent.object)?).ok()?;
            // SAFETY: the folder is this process's alone, and it never shortens a file or changes a sound block.
            let mapping = Arc::new(unsafe { Mmap::map(&file) }.ok()?);
            let _ = mapping.advise(Advice::Random);
            object.contents = Some(Bytes::from_owner(Mapped(mapping.clone())));
            object.mapping = Some(mapping);
        }
        let bytes = object.contents.as_ref().filter(|contents| reaches(contents))?.slice(offset..offset + len);
        let paged = object.mapping.clone().map(|mapping| Paged::new(mapping, offset..offset + len));
        if !object.written_here {
            paged.iter().for_each(|paged| paged.expect(Some(0..len), &mut Asked::default()));
            if crc32fast::hash(&bytes) != extent.checksum {
                return None;
            }
        }
        let block = Block::open_in(bytes, paged).ok()?;
        object.blocks.insert(extent.offset, block.clone());
        Some(block)
    }

    fn path(&self, name: ObjectName) -> Option<PathBuf> {
        self.folder.as_ref().map(|folder| folder.join(name.to_string()))
    }
}
