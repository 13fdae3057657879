//! The disk cache: local copies of the bucket's objects, one file each.
//!
//! The folder is trusted with nothing. Every read copies its bytes into memory and checks them against the checksum in
//! their [`Extent`], so a file that is stale, changed, truncated or deleted, at any moment, is only a cache miss. For the
//! same reason nothing is recorded about the files, and a restarted worker uses them at once. They are sparse: a part
//! that was never fetched reads as zeros, and fails its checksum like any other damage.
//!
//! Nor is the disk trusted to answer. Every call that can wait for it runs on a blocking pool. A read that is overdue is a miss, as are
//! all that would need the device until it ends. A write that takes long goes on [behind](super::write_behind) its caller, or is dropped.
//!
//! An object is *hot* while epochs use it, and else *cold*. Cold objects have the free room, or an eighth of the cache if that is
//! more, and beyond it evict only each other. So no backfill or query, however much it reads, makes epochs wait for the bucket.
//! Nor does a *local* object, which only saves work: it goes before any other hot one.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::num::NonZeroU64;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::fs::{Advice, CWD, Mode, OFlags, ResolveFlags, fadvise, openat2};
use seamline_core::{Extent, Generation, ObjectName};
use tokio::runtime::{Builder, Handle, Runtime, RuntimeFlavor};
use tokio::time::timeout;

use crate::storage::write_behind::{Pieces, Urgency, WritesBehind};
use crate::watch::{OVERDUE, Watch};

/// The sweeps that an unneeded object survives, as reads of the last commits may still want it.
const SWEEPS_OF_GRACE: u32 = 2;
/// The sweeps for which an object stays hot: about ten minutes' worth, as each commit has one.
const SWEEPS_HOT: u64 = 600;
/// Cold objects may always have one part in this many of the capacity.
const COLD_PART: u64 = 8;
/// The most files that are kept open between reads.
const MAX_OPEN_FILES: usize = 128;
/// The file that a probe writes. No object has this name.
const PROBE: ObjectName = ObjectName::new(Generation(0), 0, 0);
const PROBE_BYTES: usize = 4096;
/// The writer in the names of *local* objects, which are derived from others and are in no bucket.
const LOCAL_WRITER: u32 = 1;

pub(crate) struct DiskCache {
    /// Without a folder every read misses, and only the use of objects is tracked.
    folder: Option<PathBuf>,
    pub capacity_bytes: u64,
    index: Mutex<Index>,
    /// The files that have been read since the last sweep. A scan comes back to the same few for each page.
    open: Mutex<BTreeMap<ObjectName, Arc<File>>>,
    /// The calls that may wait for the device, each with its file and its offset there.
    pub watch: Watch<Option<(ObjectName, u64)>>,
    /// The reads and the writes among those.
    reads: Watch,
    writes: Watch,
    behind: WritesBehind,
    /// The objects that have been swept out, and whose files have yet to be deleted.
    swept: Mutex<Vec<ObjectName>>,
    /// Held by the thread that deletes those.
    deleting: Arc<tokio::sync::Mutex<()>>,
    /// Held by the thread of a probe, so that a disk that hangs costs only one.
    probing: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Default)]
struct Index {
    objects: BTreeMap<ObjectName, Object>,
    bytes: u64,
    /// The logical clock of the LRU order.
    uses: u64,
    sweeps: u64,
    local_objects: u64,
}

#[derive(Default)]
struct Object {
    bytes: u64,
    /// The ranges that this process has written or found, as the end of each by its start: a hint for prefetching.
    noted: BTreeMap<u64, u64>,
    last_use: u64,
    /// The last use by an epoch, and the sweep with which it turns cold.
    last_hot_use: u64,
    hot_until: u64,
    sweeps_unneeded: u32,
    spared: Spared,
}

/// While a copy of this is alive, sweeps keep its object. One that is evicted for room gets another when it returns.
pub(crate) type Spared = Arc<()>;

impl DiskCache {
    pub fn open(folder: Option<PathBuf>, capacity_bytes: u64) -> io::Result<Self> {
        let (index, open, watch, reads, writes, behind, swept, deleting, probing) = Default::default();
        let cache =
            Self { folder, capacity_bytes, index, open, watch, reads, writes, behind, swept, deleting, probing };
        if let Some(folder) = &cache.folder {
            fs::create_dir_all(folder)?;
            for file in fs::read_dir(folder)? {
                let file = file?;
                if let Some(name) = file.file_name().to_str().and_then(|name| name.parse().ok()) {
                    cache.make_room(name, file.metadata()?.blocks().max(1) * 512);
                }
            }
        }
        Ok(cache)
    }

    /// The bytes of each extent of which there is a sound copy here.
    ///
    /// What the operating system still has in memory is copied at once. The device is asked for all the rest together,
    /// and a thread of the blocking pool waits for it, so the caller's thread never does.
    pub async fn read(self: &Arc<Self>, extents: &[Extent]) -> Vec<Option<Bytes>> {
        // First, as the file has a write once that is no longer pending.
        let mut found = {
            let pending = self.behind.pending();
            Vec::from_iter(extents.iter().map(|&extent| pending.get(extent)))
        };
        let (mut slow, mut unopened, mut files, mut first) = (Vec::new(), Vec::new(), BTreeMap::new(), 0);
        for adjacent in extents.chunk_by(|a, b| a.object == b.object && a.offset + a.len == b.offset) {
            let object = adjacent[0].object;
            if found[first..][..adjacent.len()].iter().any(Option::is_none) {
                match files.entry(object).or_insert_with(|| self.open_at_once(object)) {
                    Ok(Some(file)) => {
                        let mut read = Read::new(first, file.clone(), adjacent);
                        if read.try_at_once() { read.verify_into(&mut found) } else { slow.push(read) }
                    }
                    Ok(None) => {}
                    Err(_) => unopened.push((first, adjacent.to_vec())),
                }
            }
            first += adjacent.len();
        }
        if slow.len() + unopened.len() > 0 && self.reads.overdue().is_none() {
            let this = self.clone();
            let done = within(OVERDUE, Handle::current, move || this.read_blocking(slow, unopened)).await;
            done.into_iter().flatten().for_each(|read| read.verify_into(&mut found));
        }
        found
    }

    /// Makes some `reads`, and those of files that are yet `unopened`, each with the index of its first extent.
    fn read_blocking(&self, mut reads: Vec<Read>, unopened: Vec<(usize, Vec<Extent>)>) -> Vec<Read> {
        let _reading = self.reads.begin(());
        for (first, extents) in unopened {
            reads.extend(self.open_file(extents[0].object).map(|file| Read::new(first, file, &extents)));
        }
        let _watched = self.watch.begin(reads.first().map(|read| (read.extents[0].object, read.extents[0].offset)));
        read_together(reads)
    }

    /// Has the device start on some extents that a sequential reader will want next. Nothing waits for it.
    pub fn read_ahead(&self, extents: Vec<Extent>) {
        let Some(folder) = self.folder.clone() else { return };
        let advise = move |extent: Extent| {
            let file = File::open(folder.join(extent.object.without_prefix().to_string())).ok()?;
            fadvise(file, extent.offset, NonZeroU64::new(extent.len), Advice::WillNeed).ok()
        };
        if has_threads() && self.watch.overdue().is_none() {
            tokio::task::spawn_blocking(move || extents.into_iter().for_each(|extent| _ = advise(extent)));
        }
    }

    /// Keeps some `pieces` of an object, if there is room on the disk, and unless that has stalled with many writes to make. They share
    /// one call to the blocking pool and one opening of the file, either of which costs more than writing a small segment.
    pub async fn write(self: &Arc<Self>, name: ObjectName, mut pieces: Pieces, urgency: Urgency) {
        if self.reads.overdue().is_some() {
            // They were fetched only because the disk is slow to read them.
            let index = self.index.lock();
            pieces.retain(|(offset, bytes)| !index.is_noted(name, *offset, bytes.len() as u64));
        }
        let patience = urgency.timeout().saturating_sub(self.writes.longest());
        if pieces.is_empty() || patience.is_zero() && self.behind.pending().is_full() {
            return;
        }
        let (this, pieces) = (self.clone(), Arc::new(pieces));
        let pending = Arc::downgrade(&pieces);
        if within(patience, writing_runtime, move || this.write_blocking(name, &pieces)).await.is_none() {
            self.behind.add(name, pending);
        }
    }

    fn write_blocking(&self, name: ObjectName, pieces: &[(u64, Bytes)]) {
        let (bytes, _writing) = (pieces.iter().map(|(_, bytes)| bytes.len() as u64).sum(), self.writes.begin(()));
        self.make_room(name, if self.folder.is_some() { bytes } else { 0 });
        let Some(path) = self.path(name) else { return };
        let _watched = self.watch.begin(Some((name, pieces[0].0)));
        let file = File::options().create(true).write(true).truncate(false).open(&path);
        let write =
            |(offset, bytes): &&(u64, Bytes)| file.as_ref().is_ok_and(|it| it.write_all_at(bytes, *offset).is_ok());
        let written = Vec::from_iter(pieces.iter().filter(write));
        // If the file had been deleted, the one that is open is another.
        let _closed = self.open.lock().remove(&name);
        if !self.index.lock().objects.contains_key(&name) {
            // It was evicted meanwhile, so nothing else would remove the file.
            let _ = fs::remove_file(path);
        } else {
            written.into_iter().for_each(|(offset, bytes)| self.note(name, *offset, bytes.len() as u64));
        }
    }

    /// Touches the place of the call that is overdue, if one is, and writes and deletes a file. It ends once the disk has
    /// answered all that, be it with errors: those are only cache misses.
    pub async fn probe(&self) {
        let Some(own) = self.path(PROBE) else { return };
        let overdue = self.watch.overdue().and_then(|(_, place)| place);
        let overdue = overdue.and_then(|(name, offset)| Some((self.path(name)?, offset)));
        let turn = self.probing.clone().lock_owned().await;
        within(Duration::MAX, writing_runtime, move || {
            if let Some((path, offset)) = overdue {
                let _ = File::options().write(true).open(&path);
                let _ = File::open(path).and_then(|file| file.read_at(&mut [0], offset));
            }
            let _ = (fs::write(&own, [0; PROBE_BYTES]), fs::remove_file(&own));
            drop(turn);
        })
        .await;
    }

    /// Remembers that some bytes of an object are here.
    pub fn note(&self, name: ObjectName, offset: u64, len: u64) {
        if let Some(object) = self.index.lock().objects.get_mut(&name) {
            let end = object.noted.entry(offset).or_default();
            *end = (offset + len).max(*end);
        }
    }

    /// Whether this process has written or found the extent, and not evicted it. Nothing is read.
    pub fn is_noted(&self, extent: Extent) -> bool {
        self.index.lock().is_noted(extent.object, extent.offset, extent.len)
    }

    /// The size of all that it holds.
    pub fn used_bytes(&self) -> u64 {
        self.index.lock().bytes
    }

    /// How many times an object has been written to, opened or heated.
    #[cfg(test)]
    pub fn uses(&self) -> u64 {
        self.index.lock().uses
    }

    /// Whether it has so little room that writes will soon evict something, if they don't already.
    pub fn is_full(&self) -> bool {
        self.index.lock().bytes > self.capacity_bytes / 8 * 7
    }

    /// Notes that epochs use these objects, whether or not any of their bytes are here yet.
    pub fn heat(&self, names: impl IntoIterator<Item = ObjectName>) {
        let mut index = self.index.lock();
        names.into_iter().for_each(|name| _ = index.heat(name));
    }

    /// Keeps an object for epochs that may come to use it.
    pub fn spare(&self, name: ObjectName) -> Spared {
        self.index.lock().heat(name).spared.clone()
    }

    /// Names a local object, and spares it. An earlier process may have left a file of that name, which no checksum will match.
    pub fn new_local_object(&self) -> (ObjectName, Spared) {
        let mut index = self.index.lock();
        index.local_objects += 1;
        let name = ObjectName::new(Generation(0), LOCAL_WRITER, index.local_objects);
        (name, index.heat(name).spared.clone())
    }

    /// Whether it can keep anything.
    pub fn has_folder(&self) -> bool {
        self.folder.is_some()
    }

    /// Drops the objects that have for a while been neither `needed` nor read, and returns their names.
    pub fn sweep(self: &Arc<Self>, needed: &BTreeSet<ObjectName>) -> BTreeSet<ObjectName> {
        let (mut unneeded, _closed) = (BTreeSet::new(), std::mem::take(&mut *self.open.lock()));
        self.index.lock().sweeps += 1;
        for (name, object) in &mut self.index.lock().objects {
            let is_needed = needed.contains(name) || Arc::strong_count(&object.spared) > 1;
            object.sweeps_unneeded = if is_needed { 0 } else { object.sweeps_unneeded + 1 };
            unneeded.extend((object.sweeps_unneeded > SWEEPS_OF_GRACE).then_some(*name));
        }
        unneeded.iter().for_each(|&name| self.index.lock().remove(name));
        self.swept.lock().extend(&unneeded);
        if !has_threads() {
            self.delete_swept();
        } else if let Some(turn) = self.deleting.clone().try_lock_owned().ok().filter(|_| !self.swept.lock().is_empty())
        {
            let this = self.clone();
            writing_runtime().spawn_blocking(move || (this.delete_swept(), drop(turn)));
        }
        unneeded
    }

    fn delete_swept(&self) {
        let next = || self.swept.lock().pop();
        // An object may have been fetched again meanwhile.
        std::iter::from_fn(next).filter(|&name| !self.index.lock().has_file(name)).for_each(|name| self.delete(name));
    }

    /// An object's file, or `None` if it has none. It fails rather than wait for the device, or for a call that does.
    fn open_at_once(&self, name: ObjectName) -> rustix::io::Result<Option<Arc<File>>> {
        if let Some(file) = self.open.lock().get(&name) {
            return Ok(Some(file.clone()));
        }
        let Some(path) = self.path(name).filter(|_| self.index.lock().has_file(name)) else { return Ok(None) };
        // A new time of access would be a write.
        let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NONBLOCK | OFlags::NOATIME;
        let file = openat2(CWD, path, flags, Mode::empty(), ResolveFlags::CACHED)?;
        Ok(Some(self.keep_open(name, file.into())))
    }

    fn open_file(&self, name: ObjectName) -> Option<Arc<File>> {
        if let Some(file) = self.open.lock().get(&name) {
            return Some(file.clone());
        }
        let (path, _watched) = (self.path(name)?, self.watch.begin(Some((name, 0))));
        Some(self.keep_open(name, File::open(path).ok()?))
    }

    fn keep_open(&self, name: ObjectName, file: File) -> Arc<File> {
        let file = Arc::new(file);
        self.index.lock().touch(name);
        // Each read names all that it needs, so read-ahead would be waste.
        let _ = fadvise(&file, 0, None, Advice::Random);
        let mut open = self.open.lock();
        let closed = (open.len() >= MAX_OPEN_FILES).then(|| std::mem::take(&mut *open));
        open.insert(name, file.clone());
        drop((open, closed));
        file
    }

    /// Counts `bytes` more of an object, and evicts the least recently used of a class until all fit.
    fn make_room(&self, name: ObjectName, bytes: u64) {
        {
            let mut index = self.index.lock();
            index.touch(name).bytes += bytes;
            index.bytes += bytes;
        }
        while let Some(victim) = self.victim() {
            self.index.lock().remove(victim);
            self.delete(victim);
        }
    }

    fn victim(&self) -> Option<ObjectName> {
        let index = Some(self.index.lock()).filter(|index| index.bytes > self.capacity_bytes)?;
        let (hot, cold): (Vec<_>, Vec<_>) =
            index.objects.iter().filter(|(_, it)| it.bytes > 0).partition(|(_, it)| it.hot_until > index.sweeps);
        let victim = match cold.iter().map(|(_, it)| it.bytes).sum::<u64>() > self.capacity_bytes / COLD_PART {
            true => cold.into_iter().min_by_key(|(_, it)| it.last_use),
            false => hot.into_iter().min_by_key(|(name, it)| (!is_local(**name), it.last_hot_use)),
        };
        victim.map(|(name, _)| *name)
    }

    fn delete(&self, name: ObjectName) {
        let _closed = self.open.lock().remove(&name);
        let _watched = self.watch.begin(None);
        self.path(name).map(fs::remove_file);
    }

    fn path(&self, name: ObjectName) -> Option<PathBuf> {
        self.folder.as_ref().map(|folder| folder.join(name.without_prefix().to_string()))
    }
}

impl Index {
    fn is_noted(&self, name: ObjectName, offset: u64, len: u64) -> bool {
        let last = self.objects.get(&name).and_then(|it| it.noted.range(..=offset).next_back());
        last.is_some_and(|(_, &end)| offset + len <= end)
    }

    fn has_file(&self, name: ObjectName) -> bool {
        self.objects.get(&name).is_some_and(|object| object.bytes > 0)
    }

    fn remove(&mut self, name: ObjectName) {
        self.bytes -= self.objects.remove(&name).map_or(0, |object| object.bytes);
    }

    fn touch(&mut self, name: ObjectName) -> &mut Object {
        let object = self.objects.entry(name).or_default();
        self.uses += 1;
        (object.last_use, object.sweeps_unneeded) = (self.uses, 0);
        object
    }

    fn heat(&mut self, name: ObjectName) -> &mut Object {
        let hot_until = self.sweeps + SWEEPS_HOT;
        let object = self.touch(name);
        (object.last_hot_use, object.hot_until) = (object.last_use, hot_until);
        object
    }
}

fn is_local(name: ObjectName) -> bool {
    (name.generation, name.writer) == (Generation(0), LOCAL_WRITER)
}

/// Whether there is a blocking pool to use. Tests and the simulation have one thread, where a second would be a source of chance.
fn has_threads() -> bool {
    Handle::try_current().is_ok_and(|runtime| runtime.runtime_flavor() != RuntimeFlavor::CurrentThread)
}

/// The runtime whose blocking pool changes the cache's files. A caller's own may have few threads, which writes to a stalled disk would
/// all keep. Its requests to the store would then wait as well, as they need one to use a folder or to look up a host's name.
fn writing_runtime() -> Handle {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        Builder::new_current_thread().thread_name("cache-writes").build().expect("it needs no thread or file yet")
    });
    RUNTIME.handle().clone()
}

/// Runs work that may wait for the device on the blocking pool of a `runtime`, if there are threads. After this `time` it goes on without
/// its caller.
async fn within<T: Send + 'static>(
    time: Duration,
    runtime: fn() -> Handle,
    work: impl FnOnce() -> T + Send + 'static,
) -> Option<T> {
    if has_threads() { timeout(time, runtime().spawn_blocking(work)).await.ok()?.ok() } else { Some(work()) }
}

/// One system call's worth of reading: adjacent extents of a file, each into a buffer of its own.
struct Read {
    /// The index of the first extent in its batch.
    first: usize,
    file: Arc<File>,
    extents: Vec<Extent>,
    /// What has been read of each. They are never cleared first, which would write each byte twice.
    buffers: Vec<Vec<u8>>,
}

impl Read {
    fn new(first: usize, file: Arc<File>, extents: &[Extent]) -> Self {
        let buffers = extents.iter().map(|extent| Vec::with_capacity(extent.len as usize)).collect();
        Self { first, file, extents: extents.to_vec(), buffers }
    }

    fn len(&self) -> u64 {
        self.extents.iter().map(|extent| extent.len).sum()
    }

    /// Fills the buffers if that needs no wait for the device, and says whether it did.
    fn try_at_once(&mut self) -> bool {
        self.fill(libc::RWF_NOWAIT) == self.len() as usize
    }

    /// Reads from the start, with the `flags` of preadv2(2), and returns how many bytes came. An error gives none.
    fn fill(&mut self, flags: libc::c_int) -> usize {
        let target = |(buffer, extent): (&mut Vec<u8>, &Extent)| libc::iovec {
            iov_base: buffer.as_mut_ptr().cast(),
            iov_len: extent.len as usize,
        };
        // The kernel refuses a longer list whole.
        let targets = self.buffers.iter_mut().zip(&self.extents).take(libc::UIO_MAXIOV as usize);
        let targets = Vec::from_iter(targets.map(target));
        let (file, offset) = (self.file.as_raw_fd(), self.extents[0].offset as libc::off_t);
        // SAFETY: each target is a buffer of its own, with at least that capacity.
        let read = unsafe { libc::preadv2(file, targets.as_ptr(), targets.len() as libc::c_int, offset, flags) };
        let mut left = read.max(0) as usize;
        for (buffer, target) in self.buffers.iter_mut().zip(targets) {
            // SAFETY: the kernel has written the bytes that it reports, to one target after the other.
            unsafe { buffer.set_len(target.iov_len.min(left)) };
            left -= buffer.len();
        }
        read.max(0) as usize
    }

    /// Puts the buffers that pass their checksums in their places. One that a failed or short read has left unfilled doesn't.
    fn verify_into(self, found: &mut [Option<Bytes>]) {
        for ((place, extent), bytes) in found[self.first..].iter_mut().zip(self.extents).zip(self.buffers) {
            let is_sound = bytes.len() as u64 == extent.len && crc32fast::hash(&bytes) == extent.checksum;
            *place = is_sound.then(|| bytes.into()).or(place.take());
        }
    }
}

/// Starts all reads before it waits for the first, as a device serves several times more when its queue is full.
fn read_together(mut reads: Vec<Read>) -> Vec<Read> {
    for read in &reads {
        let _ = fadvise(&read.file, read.extents[0].offset, NonZeroU64::new(read.len()), Advice::WillNeed);
    }
    reads.iter_mut().for_each(|read| _ = read.fill(0));
    reads
}

#[cfg(test)]
mod tests {
    use seamline_core::Generation;

    use super::*;

    fn name(sequence: u64) -> ObjectName {
        ObjectName::new(Generation(1), 0, sequence)
    }

    /// Adds objects of one byte each, and returns all that the cache then has.
    fn add(cache: &DiskCache, objects: std::ops::Range<u64>, are_hot: bool) -> Vec<u64> {
        for name in objects.map(name) {
            cache.heat(are_hot.then_some(name));
            cache.make_room(name, 1);
        }
        cache.index.lock().objects.keys().map(|name| name.sequence).collect()
    }

    #[test]
    fn a_read_writes_only_the_bytes_that_the_file_has_and_a_short_one_is_a_miss() {
        let file = tempfile::tempfile().unwrap();
        file.write_all_at(&[7; 150], 0).unwrap();
        let checksum = crc32fast::hash(&[7; 100]);
        let extents = [0, 100, 200].map(|offset| Extent { object: name(0), offset, len: 100, checksum });
        let mut read = Read::new(0, Arc::new(file), &extents);
        let written = |read: &Read| Vec::from_iter(read.buffers.iter().map(Vec::len));
        assert_eq!(written(&read), [0, 0, 0]);
        assert!(!read.try_at_once());
        assert_eq!((read.fill(0), written(&read)), (150, vec![100, 50, 0]));
        let mut found = vec![None; 3];
        read.verify_into(&mut found);
        assert_eq!(found, [Some(Bytes::from(vec![7; 100])), None, None]);
    }

    /// Each file is a FIFO, which can't be opened for writing until it has a reader.
    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn a_disk_that_takes_no_writes_holds_up_no_writer_and_is_given_only_so_many() {
        let folder = tempfile::tempdir().unwrap();
        let cache = Arc::new(DiskCache::open(Some(folder.path().into()), u64::MAX).unwrap());
        let (names, bytes) = (Vec::from_iter((0..100).map(name)), Bytes::from(vec![7; 100]));
        let paths = Vec::from_iter(names.iter().filter_map(|&name| cache.path(name)));
        paths.iter().for_each(|path| rustix::fs::mkfifoat(CWD, path, Mode::RWXU).unwrap());
        for &name in &names {
            cache.write(name, vec![(50, bytes.clone())], Urgency::Foreground).await;
        }
        let checksum = crc32fast::hash(&bytes[..10]);
        let extents = Vec::from_iter(names.iter().map(|&object| Extent { object, offset: 60, len: 10, checksum }));
        let found = cache.read(&extents).await;
        let reader = |path| rustix::fs::open(path, OFlags::RDONLY | OFlags::NONBLOCK, Mode::empty());
        let _readers = Vec::from_iter(paths.iter().map(reader));
        while cache.behind.pending().get(extents[0]).is_some() || !cache.writes.longest().is_zero() {
            tokio::task::yield_now().await;
        }
        assert_eq!(found.iter().take_while(|it| it.as_deref() == Some(&bytes[..10])).count(), 64);
        assert_eq!(found.iter().flatten().count(), 64);
    }

    #[test]
    fn a_stalled_write_keeps_no_thread_of_its_callers_pool() {
        let folder = tempfile::tempdir().unwrap();
        let cache = Arc::new(DiskCache::open(Some(folder.path().into()), u64::MAX).unwrap());
        let path = cache.path(name(0)).unwrap();
        rustix::fs::mkfifoat(CWD, &path, Mode::RWXU).unwrap();
        let runtime = Builder::new_multi_thread().worker_threads(1).max_blocking_threads(1).enable_time().build();
        let runtime = runtime.unwrap();
        let is_free = runtime.block_on(async {
            cache.write(name(0), vec![(0, "bytes".into())], Urgency::Foreground).await;
            timeout(Duration::from_secs(30), tokio::task::spawn_blocking(|| ())).await.is_ok()
        });
        let _reader = rustix::fs::open(path, OFlags::RDONLY | OFlags::NONBLOCK, Mode::empty());
        drop(runtime);
        assert!(is_free);
    }

    #[test]
    fn a_local_object_gives_way_to_those_of_the_bucket_however_lately_it_was_used() {
        let cache = DiskCache::open(None, 8).unwrap();
        add(&cache, 10..16, true);
        let (local, _spared) = cache.new_local_object();
        cache.make_room(local, 2);
        assert_eq!(add(&cache, 16..18, true), Vec::from_iter(10..18));
    }

    #[test]
    fn cold_objects_have_the_free_room_or_an_eighth_until_the_others_cool() {
        let cache = Arc::new(DiskCache::open(None, 8).unwrap());
        add(&cache, 0..5, true);
        assert_eq!(add(&cache, 100..200, false), [0, 1, 2, 3, 4, 197, 198, 199]);
        assert_eq!(add(&cache, 5..9, true), [2, 3, 4, 5, 6, 7, 8, 199]);
        assert_eq!(add(&cache, 200..300, false), [2, 3, 4, 5, 6, 7, 8, 299]);

        let all = (0..300).map(name).collect();
        (0..SWEEPS_HOT).for_each(|_| _ = cache.sweep(&all));
        cache.heat([name(2)]);
        assert_eq!(add(&cache, 300..400, false), [2, 393, 394, 395, 396, 397, 398, 399]);
    }
}
