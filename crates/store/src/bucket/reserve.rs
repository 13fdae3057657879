//! The way out of a full disk. Only a `DROP` makes room, and it must commit first, so a folder keeps a file of ballast.
//!
//! The leader frees all of it for a drop. But a drop must reach a leader, and a node that restarts has to write before it can
//! lead or follow. So half of the reserve is for that, and is freed a little at a time: others may be filling the disk too.
//! What has been freed is not for rows: writes wait until the reserve is whole again, as that drop may be too small to help.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tokio::time::sleep;

use super::{Bucket, unavailable};

const RESERVE: &str = "reserve";
/// Half of this is room for one commit without rows: manifests, a catalog, and entries of the log.
const RESERVE_BYTES: u64 = 8 << 20;
/// What is left free for commits without rows when the reserve is taken back.
const SLACK_BYTES: u64 = 512 << 10;
/// No reserve is kept on a disk with more room than this.
const NEARLY_FULL_BYTES: u64 = 2 << 30;
/// No object is this large, so with more room a commit that is stuck has another cause.
const AMPLE_BYTES: u64 = 256 << 20;
/// How much a node that starts takes from the reserve at a time, and how often.
const SLICE_BYTES: u64 = 128 << 10;
const SLICE_EVERY: Duration = Duration::from_millis(250);

impl Bucket {
    /// The room that is left on its disk, if it is on one. A file system that has no limit, or can't tell, reports no blocks at all.
    pub fn free_bytes(&self) -> Option<u64> {
        let disk = rustix::fs::statvfs(self.folder.as_deref()?).ok()?;
        (disk.f_blocks > 0).then(|| disk.f_bavail.saturating_mul(disk.f_frsize))
    }

    /// If it is on a disk: sets some room aside while that is nearly full, and says whether a write may need that.
    ///
    /// Room that has been freed for a drop is left alone until the cluster `has_committed`, and is then taken back.
    pub fn keep_reserve(&self, has_committed: bool) -> Option<bool> {
        let (path, free) = (self.reserve()?, self.free_bytes()?);
        let added = match RESERVE_BYTES.saturating_sub(length(&path)) {
            lacking if free > RESERVE_BYTES + lacking => lacking,
            lacking if has_committed => lacking.min(free.saturating_sub(SLACK_BYTES)),
            _ => 0,
        };
        if free > NEARLY_FULL_BYTES {
            self.free_reserve();
        } else if added > 0 {
            let file = OpenOptions::new().create(true).append(true).open(&path);
            let _ = file.and_then(|mut file| file.write_all(&vec![1; added as usize]));
        }
        Some(length(&path) > 0 && free < AMPLE_BYTES)
    }

    /// Whether writes must wait for the reserve to be made whole. That is then the bucket's [trouble](Self::trouble).
    pub async fn lacks_reserve(&self) -> bool {
        let (Some(path), bucket) = (self.reserve(), self.clone()) else { return false };
        let look =
            move || length(&path) < RESERVE_BYTES && bucket.free_bytes().is_some_and(|it| it < 2 * RESERVE_BYTES);
        let is_lacking = tokio::task::spawn_blocking(look).await.unwrap_or(false);
        if is_lacking {
            self.noted(unavailable("No space left, but for what is set aside for a DROP"));
        }
        is_lacking
    }

    /// Whether it has less room than it keeps in reserve.
    pub fn may_need_reserve(&self) -> bool {
        self.reserve().zip(self.free_bytes()).is_some_and(|(path, free)| free < length(&path))
    }

    /// Makes that room free again.
    pub fn free_reserve(&self) {
        let _ = self.reserve().map(fs::remove_file);
    }

    /// Does `work`, which writes a few small files. The longer it takes on a full disk, the more room is made for it.
    pub async fn drawing_on_reserve<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = std::pin::pin!(work);
        let Some(path) = self.reserve() else { return work.await };
        let mut wanted = 0;
        loop {
            wanted += SLICE_BYTES;
            let rest = length(&path).saturating_sub(SLICE_BYTES);
            if rest >= RESERVE_BYTES / 2 && self.free_bytes().is_some_and(|free| free < wanted) {
                let _ = OpenOptions::new().write(true).open(&path).and_then(|file| file.set_len(rest));
            }
            tokio::select! {
                biased;
                done = &mut work => return done,
                () = sleep(SLICE_EVERY) => {}
            }
        }
    }

    fn reserve(&self) -> Option<PathBuf> {
        Some(Path::new(self.folder.as_deref()?).join(RESERVE))
    }
}

fn length(path: &Path) -> u64 {
    fs::metadata(path).map_or(0, |file| file.len())
}
