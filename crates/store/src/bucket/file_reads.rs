//! Bounds the threads that one file of a folder can take.
//!
//! A read of a file keeps its thread until it ends, even once nobody waits for it. So the readers of a file that hangs would
//! take all threads. Here they take turns instead, and a turn lasts as long as its read does.
//!
//! A backfill reads many files at once, and a few turns of each would still take all threads of its pool. So it first has a byte of each
//! read on a thread of no pool. A file that hangs keeps only that one.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Once, Weak};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::JoinError;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

const READS_AT_ONCE: usize = 4;
/// How often a reader that waits for its turn looks whether the file has been put back.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// The files that are being read.
#[derive(Debug, Default)]
pub(super) struct FileReads(Mutex<BTreeMap<PathBuf, Weak<Turns>>>);

#[derive(Debug)]
struct Turns {
    reads: Arc<Semaphore>,
    /// Held by the one reader that looks at the file, which may hang too.
    look: Arc<Semaphore>,
    /// Whether the read of its first byte has begun, and whether that has ended, in any way.
    trial: Once,
    tried: CancellationToken,
    /// A file that has changed since is another, and has turns of its own.
    since: SystemTime,
}

impl Turns {
    /// Waits until a read of the first byte of its `file` has ended.
    async fn try_first_byte(self: &Arc<Self>, file: &Path) {
        self.trial.call_once(|| {
            let (this, file, ended) = (self.clone(), file.to_owned(), self.tried.clone().drop_guard());
            // If no thread can be had, the trial ends with this closure.
            let _ = std::thread::Builder::new().name("file-trial".into()).spawn(move || {
                let _held = (ended, this);
                File::open(file).and_then(|mut file| file.read(&mut [0]))
            });
        });
        self.tried.cancelled().await;
    }
}

impl FileReads {
    /// Does a `read` of `file` in its turn. If it `tries_first`, that comes only once the file has answered.
    pub(super) async fn run<T: Send + 'static>(
        self: &Arc<Self>,
        file: PathBuf,
        tries_first: bool,
        read: impl Future<Output = T> + Send + 'static,
    ) -> Result<T, JoinError> {
        loop {
            let turns = self.turns(&file);
            let turn = async {
                if tries_first {
                    turns.try_first_byte(&file).await;
                }
                turns.reads.clone().acquire_owned().await
            };
            if let Ok(turn) = timeout(LOOK_EVERY, turn).await {
                return tokio::spawn(async move {
                    let _held = (turn, turns);
                    read.await
                })
                .await;
            } else if let Ok(look) = turns.look.clone().try_acquire_owned() {
                let (this, file) = (self.clone(), file.clone());
                tokio::task::spawn_blocking(move || {
                    let _held = look;
                    let changed =
                        std::fs::metadata(&file).map(|it| Duration::new(it.ctime() as u64, it.ctime_nsec() as u32));
                    if changed.is_ok_and(|changed| UNIX_EPOCH + changed > turns.since) {
                        this.0.lock().remove(&file);
                    }
                });
            }
        }
    }

    fn turns(&self, file: &PathBuf) -> Arc<Turns> {
        let mut files = self.0.lock();
        files.get(file).and_then(Weak::upgrade).unwrap_or_else(|| {
            let [reads, look] = [READS_AT_ONCE, 1].map(|count| Arc::new(Semaphore::new(count)));
            let turns = Arc::new(Turns {
                reads,
                look,
                trial: Once::new(),
                tried: CancellationToken::new(),
                since: SystemTime::now(),
            });
            files.retain(|_, turns| turns.strong_count() > 0);
            files.insert(file.clone(), Arc::downgrade(&turns));
            turns
        })
    }
}
