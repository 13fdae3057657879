//! Backups, which are taken into one place while the faults go on, and some of which are interrupted. In the end a few are restored.

use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::seq::IndexedRandom;
use tokio::process::Child;
use tokio::time::{Instant, timeout};

use super::Nemesis;
use crate::history::Goal;
use crate::load::{between, read_restored};

/// How many are restored, besides the last.
const RESTORED: usize = 2;

#[derive(Default)]
pub(super) struct Backups {
    running: Option<Child>,
    /// Those that ended well.
    epochs: Vec<i64>,
}

impl Nemesis {
    /// Ends the backup that is running, and now and then begins another.
    pub(super) async fn tend_backups(&mut self) -> Result<()> {
        self.end_backup(Duration::ZERO).await;
        if self.rng.random_bool(0.4) {
            self.backups.running = Some(self.cluster.back_up(&mut self.rng)?);
            if self.rng.random_bool(0.3) {
                let span = between(&mut self.rng, 0, 300);
                self.end_backup(span).await;
            }
        }
        Ok(())
    }

    /// One must succeed on the healed cluster, whatever became of the others.
    pub(super) async fn take_last_backup(&mut self) -> Result<()> {
        self.end_backup(Duration::ZERO).await;
        let (from, deadline, mut has_ended_well) = (self.load.history.now(), Instant::now() + self.timeout, false);
        while !has_ended_well && Instant::now() < deadline {
            self.backups.running = Some(self.cluster.back_up(&mut self.rng)?);
            has_ended_well = self.end_backup(self.timeout).await;
        }
        self.load.awaited(Goal::Service, "a backup".into(), from, has_ended_well);
        Ok(())
    }

    /// Starts a cluster from the last backup and from some others, and reads each.
    pub async fn restore_backups(&mut self) -> Result<()> {
        self.backups.epochs.dedup();
        let Some((last, earlier)) = self.backups.epochs.split_last() else { return Ok(()) };
        for &epoch in earlier.choose_multiple(&mut self.rng, RESTORED).chain([last]) {
            let restored = self.cluster.restore(epoch).await?;
            read_restored(&self.load, restored.as_ref().map(|(_, worker)| worker), epoch).await;
            if let Some((up, _)) = restored {
                up.stop().await?;
            }
        }
        Ok(())
    }

    /// Kills it unless it ends within `span`. Returns whether it ended well.
    async fn end_backup(&mut self, span: Duration) -> bool {
        let Some(backup) = self.backups.running.take() else { return false };
        // Even one that has ended takes a moment to be heard.
        let output =
            timeout(span + Duration::from_millis(20), backup.wait_with_output()).await.ok().and_then(Result::ok);
        let said =
            output.filter(|output| output.status.success()).and_then(|output| String::from_utf8(output.stdout).ok());
        let epoch = said.and_then(|said| said.split_once("epoch ")?.1.split_once(':')?.0.parse::<i64>().ok());
        self.backups.epochs.extend(epoch);
        epoch.is_some()
    }
}
