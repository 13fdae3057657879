//! Keeps a bucket to one history, if two logs lead to it: those of two new clusters, or a log and its copy.
//!
//! Each log would have a leader, and each leader would use the other's object names, and delete its objects. No log can
//! decide between them, so the bucket does. Each side writes, *then* looks, and only then appends:
//!
//! | entry | writes | looks for |
//! | --- | --- | --- |
//! | a *takeover*: a term's claim, or its first generation | its copy, and a notice under its number | another term's progress at that number |
//! | any later one | its copy | a notice under its number |
//!
//! > Of two entries with one number, both are appended only if one is a claim, and the other brings no commit.
//!
//! No object is written under a claim's generation, so that does no harm. Rivals in a single log stay free to race for it.

use bytes::Bytes;
use seamline_core::Result;

use super::mirror::{FOLDER, Mirror, TAKEOVERS, file_name, forked};
use super::{Entry, RETRY_AFTER, decode, encode};

impl Mirror {
    /// Stores the copy of a takeover's `entry`, and its notice.
    pub async fn announce_takeover(&self, entry: &Entry) -> Result<()> {
        let name = notice_name(entry.number);
        futures::try_join!(self.copy_under_any_name(entry), self.bucket.put_file(TAKEOVERS, &name, Bytes::new()))
            .map(drop)
    }

    /// Whether a takeover has been announced for the entry of this `number`. It asks until the bucket answers.
    pub async fn is_taken_over(&self, number: u64) -> bool {
        loop {
            match self.bucket.has_file(TAKEOVERS, &notice_name(number)).await {
                Ok(is_announced) => return is_announced,
                Err(error) => tracing::warn!("entry {number} can't commit yet: {error}"),
            }
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }

    /// Whether the announced `takeover` may follow the log's `last` entry. If it is another log that has gone on, its copy is
    /// withdrawn, so that it doesn't hold that one up.
    pub async fn confirm_takeover(&self, last: Option<&Entry>, takeover: &Entry) -> Result<bool> {
        let own = file_name(takeover.number, &encode(takeover));
        let progress = self.progress_since(last, Some(&own)).await?;
        if progress == Progress::Foreign {
            let names = self.files_from(takeover.number).await?.into_iter().map(|(_, name)| name);
            self.bucket.delete_files(FOLDER, names.filter(|name| name.starts_with(&own)).collect()).await?;
        }
        Ok(progress == Progress::None)
    }

    /// Fails if a leader of another log has gone on beyond the `last` entry of this one.
    pub async fn check_unforked(&self, last: Option<&Entry>) -> Result<()> {
        if self.progress_since(last, None).await? == Progress::Foreign { Err(forked()) } else { Ok(()) }
    }

    /// What the copies after `last` show, but for the caller's `own`.
    async fn progress_since(&self, last: Option<&Entry>, own: Option<&str>) -> Result<Progress> {
        let number = last.map_or(0, |last| last.number);
        let files = self.files_from(number).await?;
        if files.iter().any(|(it, _)| *it > number + 1) {
            return Ok(Progress::Unknown);
        }
        let is_own = |name: &str| own.is_some_and(|own| name.starts_with(own));
        let numbered = |number| Vec::from_iter(files.iter().filter(|it| it.0 == number && !is_own(&it.1)));
        let mut progress = Progress::None;
        for (_, name) in numbered(number + 1) {
            let Some(rival) = self.sound_copy(name).await? else { continue };
            let has_new_commit = rival.commit.as_ref() != last.and_then(|last| last.commit.as_ref());
            if last.is_some_and(|last| last.timeline == rival.timeline) {
                progress = if has_new_commit { Progress::Unknown } else { progress };
                continue;
            }
            // A claim has a new timeline, so one that has an earlier copy has won that number in some log.
            let mut has_won = has_new_commit;
            for (_, name) in numbered(number) {
                has_won |= self.sound_copy(name).await?.is_some_and(|earlier| earlier.timeline == rival.timeline);
            }
            if has_won {
                return Ok(Progress::Foreign);
            }
        }
        Ok(progress)
    }

    async fn sound_copy(&self, name: &str) -> Result<Option<Entry>> {
        Ok(decode(&self.bucket.get_file(FOLDER, name).await?).ok())
    }
}

/// What has happened in a bucket since an entry of some log.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    /// Nothing that a takeover could undo.
    None,
    /// Something that this log may have, or can still be given. It has to be read again.
    Unknown,
    /// A leader that this log has never had has gone on.
    Foreign,
}

fn notice_name(number: u64) -> String {
    format!("{number:020}-notice")
}
