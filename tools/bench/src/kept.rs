//! Data that takes long to load is kept in its cluster, for run after run.
//!
//! All that the next run needs is how far the live changes had come, which is noted in a file. The note may be a little
//! behind: a change that is sent again, with all those after it, leaves the tables as they were.

use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result};

use crate::run::Run;

const NOTE_EVERY: Duration = Duration::from_secs(1);

/// For each table, how many changes earlier runs have made at least. None if there has been no such run.
pub(crate) fn recall(file: Option<&Path>) -> Result<Option<[u64; 4]>> {
    let Some(file) = file else { return Ok(None) };
    match fs::read(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        note => serde_json::from_slice(&note?).map(Some).with_context(|| format!("reading {}", file.display())),
    }
}

/// Keeps the note up to date, for ever, so that the run can be stopped at any moment.
pub(crate) async fn note(run: &Run, file: Option<&Path>) -> Result<()> {
    let Some(file) = file else { return std::future::pending().await };
    let draft = file.with_added_extension("new");
    loop {
        fs::write(&draft, serde_json::to_vec(&run.load.acknowledged())?)
            .and_then(|()| fs::rename(&draft, file))
            .with_context(|| format!("writing {}", file.display()))?;
        tokio::time::sleep(NOTE_EVERY).await;
    }
}
