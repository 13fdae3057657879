//! A register in a folder, without locks, so that a paused process blocks nobody.
//!
//! Value `n` is the file `n/value`. A writer prepares the folder of `n + 1` *inside* that of `n`, and renames it into
//! place, which fails if another got there first. Old folders are removed oldest first. So by the time that a number
//! is free again, every folder that could have been renamed to it is gone, and a writer that slept can't win it.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use async_trait::async_trait;
use seamline_core::Result;
use tempfile::TempDir;

use super::{Register, unavailable};

const VALUE: &str = "value";

/// How many values are kept behind the latest, so that readers seldom have to look twice.
const KEPT: u64 = 4;

#[derive(Clone)]
pub(super) struct Folder {
    root: PathBuf,
    /// The highest number that this process knows to be on disk.
    synced: Arc<AtomicU64>,
}

impl Folder {
    pub(super) fn open(parent: &Path) -> io::Result<Self> {
        let root = parent.join("log");
        let this = Self { root: root.clone(), synced: Arc::default() };
        if this.numbers()?.is_empty() {
            // The root appears with folder 0 in it and is never empty again, so 0 too is made only once.
            crate::create_folder(parent)?;
            let draft = TempDir::new_in(parent)?;
            fs::create_dir(draft.path().join("0"))?;
            sync(draft.path())?;
            fs::rename(draft.path(), &root).or_else(|error| if root.exists() { Ok(()) } else { Err(error) })?;
        }
        crate::sync_with_parent(parent)?;
        Ok(this)
    }

    fn folder(&self, number: u64) -> PathBuf {
        self.root.join(number.to_string())
    }

    /// There are none only if the log has been lost.
    fn numbers(&self) -> io::Result<Vec<u64>> {
        let mut numbers = Vec::new();
        let entries = match fs::read_dir(&self.root) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(numbers),
            entries => entries?,
        };
        for entry in entries {
            numbers.extend(entry?.file_name().to_str().and_then(|name| name.parse::<u64>().ok()));
        }
        numbers.sort_unstable();
        Ok(numbers)
    }

    fn last_number(&self) -> io::Result<u64> {
        Ok(self.numbers()?.pop().unwrap_or(0))
    }

    fn latest(&self) -> io::Result<Option<Vec<u8>>> {
        loop {
            let number = self.last_number()?;
            if number == 0 {
                return Ok(None);
            }
            match fs::read(self.folder(number).join(VALUE)) {
                // Its writer may not have synced the rename yet.
                Ok(value) => return self.make_durable(number).map(|()| Some(value)),
                Err(error) if error.kind() == ErrorKind::NotFound && self.last_number()? > number => {}
                Err(error) => return Err(error),
            }
        }
    }

    fn make_durable(&self, number: u64) -> io::Result<()> {
        if self.synced.load(Ordering::Acquire) < number {
            sync(&self.root)?;
            self.synced.fetch_max(number, Ordering::Release);
        }
        Ok(())
    }

    pub(super) fn prepare(&self, last: u64, value: &[u8]) -> io::Result<TempDir> {
        let draft = TempDir::new_in(self.folder(last))?;
        let mut file = File::create(draft.path().join(VALUE))?;
        file.write_all(value)?;
        file.sync_all()?;
        sync(draft.path())?;
        Ok(draft)
    }

    pub(super) fn install(&self, last: u64, number: u64, draft: io::Result<TempDir>) -> io::Result<bool> {
        // A rebuild, which skips numbers, can't collide with `last + 1`. Looking is enough: nobody appends to a log
        // that is behind its mirror.
        let skips = number > last + 1;
        if skips && self.last_number()? != last {
            return Ok(false);
        }
        if let Err(error) = draft.and_then(|draft| fs::rename(draft.path(), self.folder(number))) {
            let lost = matches!(error.kind(), ErrorKind::NotFound | ErrorKind::DirectoryNotEmpty);
            return if lost && self.last_number()? != last { Ok(false) } else { Err(error) };
        }
        self.make_durable(number)?;
        // Stopping at the first failure keeps the order. The next writer will try again.
        // If numbers were skipped, nothing occupies `last + 1`, so `last` must go for its writers to be fenced.
        let kept = if skips { 0 } else { KEPT };
        let mut old = self.numbers()?.into_iter().take_while(|old| old + kept < number);
        let _ = old.try_for_each(|old| fs::remove_dir_all(self.folder(old)));
        Ok(true)
    }

    async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce(Self) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let this = self.clone();
        tokio::task::spawn_blocking(|| work(this)).await.map_err(unavailable)?.map_err(unavailable)
    }
}

#[async_trait]
impl Register for Folder {
    async fn read(&self) -> Result<Option<Vec<u8>>> {
        self.blocking(|this| this.latest()).await
    }

    async fn swap(&self, last: u64, number: u64, value: Vec<u8>) -> Result<bool> {
        self.blocking(move |this| this.install(last, number, this.prepare(last, &value))).await
    }
}

fn sync(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}
