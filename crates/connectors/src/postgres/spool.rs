//! The parts of a transaction that is too large for one epoch, kept in a nameless file until its end has come.
//!
//! Commits are held while such a transaction is applied. As it is all here by then, they never wait for upstream.

use std::io::{self, SeekFrom};
use std::path::Path;

use futures::future::Shared;
use seamline_core::cluster::Acknowledgement;
use seamline_core::source::Batch;
use seamline_core::{Error, Result, SqlState};
use tokio::fs::File;
use tokio::io::{AsyncReadExt, AsyncSeekExt, AsyncWriteExt};

use crate::job::Job;

const IO_ERROR: SqlState = SqlState::new("58030");

pub struct Spool {
    file: File,
    /// The size of each part.
    parts: Vec<usize>,
}

impl Spool {
    pub fn new(folder: &Path) -> Result<Self> {
        Ok(Self { file: File::from_std(tempfile::tempfile_in(folder).map_err(failed)?), parts: Vec::new() })
    }

    pub async fn push(&mut self, part: Batch) -> Result<()> {
        let bytes = postcard::to_stdvec(&part.writes).expect("writing to memory");
        self.parts.push(bytes.len());
        self.file.write_all(&bytes).await.map_err(failed)
    }

    /// Admits all parts and then the `last`, with no commit in between.
    pub async fn apply(mut self, job: &Job, last: Batch) -> Result<Shared<Acknowledgement>> {
        self.file.flush().await.map_err(failed)?;
        self.file.seek(SeekFrom::Start(0)).await.map_err(failed)?;
        let release = job.inlet.hold_commits().await?;
        for size in self.parts {
            let mut bytes = vec![0; size];
            self.file.read_exact(&mut bytes).await.map_err(failed)?;
            let writes = postcard::from_bytes(&bytes).map_err(|error| failed(io::Error::other(error)))?;
            drop(job.admit(Batch { writes, offsets: Vec::new() }).await?);
        }
        let acknowledgement = job.admit(last).await?;
        release.await.map(|()| acknowledgement)
    }
}

fn failed(error: io::Error) -> Error {
    IO_ERROR.error(format!("can't keep a large transaction in the worker's folder: {error}"))
}
