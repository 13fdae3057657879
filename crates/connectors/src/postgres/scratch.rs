//! Space for what is too large for memory. It is gone once it is dropped.
//!
//! It is written in chunks, to a nameless file in the worker's folder. That folder may be full or missing, so a chunk that
//! can't be written there becomes an object in the bucket, and so do all later ones.

use std::fs::File;
use std::io;
use std::mem::take;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use seamline_core::source_writer::SourceWriter;
use seamline_core::{Error, Extent, ObjectName, Result, SqlState};
use seamline_store::Bucket;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;

use crate::job::{Job, panicked};

const IO_ERROR: SqlState = SqlState::new("58030");
/// The bytes of values that are gathered before they are written.
const CHUNK_BYTES: usize = 2 << 20;

/// Where a value lies, and the checksum of its bytes.
pub struct Entry {
    chunk: usize,
    pub bytes: Range<usize>,
    checksum: u32,
}

enum Chunk {
    /// In the file, from this byte on.
    Local(Arc<File>, u64),
    Object(ObjectName),
}

/// Values are appended, and read in any order.
pub struct Scratch {
    source_writer: Arc<dyn SourceWriter>,
    bucket: Bucket,
    /// The file and its length, for as long as it can be written.
    file: Option<(Arc<File>, u64)>,
    chunks: Vec<Chunk>,
    /// The chunk after those.
    buffer: Vec<u8>,
}

impl Scratch {
    pub fn new(job: &Job, folder: &Path) -> Self {
        let file = tempfile::tempfile_in(folder).ok().map(|file| (Arc::new(file), 0));
        Self {
            source_writer: job.source_writer.clone(),
            bucket: job.vault.store().clone(),
            file,
            chunks: Vec::new(),
            buffer: Vec::new(),
        }
    }

    pub async fn append(&mut self, value: &impl Serialize) -> Result<Entry> {
        let start = self.buffer.len();
        postcard::to_io(value, &mut self.buffer).expect("writing to memory");
        let (bytes, checksum) = (start..self.buffer.len(), crc32fast::hash(&self.buffer[start..]));
        let entry = Entry { chunk: self.chunks.len(), bytes, checksum };
        if self.buffer.len() >= CHUNK_BYTES {
            self.flush().await?;
        }
        Ok(entry)
    }

    async fn flush(&mut self) -> Result<()> {
        let bytes = Bytes::from(take(&mut self.buffer));
        if let Some((file, length)) = self.file.take() {
            let (writer, chunk) = (file.clone(), bytes.clone());
            if spawn_blocking(move || writer.write_all_at(&chunk, length)).await.map_err(|_| panicked())?.is_ok() {
                self.chunks.push(Chunk::Local(file.clone(), length));
                self.file = Some((file, length + bytes.len() as u64));
                return Ok(());
            }
        }
        let object = self.source_writer.scratch_object();
        self.chunks.push(Chunk::Object(object));
        self.bucket.put(object, bytes).await
    }

    pub async fn read<T: DeserializeOwned>(&self, entry: &Entry) -> Result<T> {
        let (offset, len, checksum) = (entry.bytes.start as u64, entry.bytes.len(), entry.checksum);
        let bytes = match self.chunks.get(entry.chunk) {
            None => Bytes::copy_from_slice(&self.buffer[entry.bytes.clone()]),
            Some(&Chunk::Object(object)) => {
                self.bucket.get(Extent { object, offset, len: len as u64, checksum }).await?
            }
            Some(Chunk::Local(file, start)) => {
                let (file, start, mut bytes) = (file.clone(), start + offset, vec![0; len]);
                let read = spawn_blocking(move || file.read_exact_at(&mut bytes, start).map(|()| bytes));
                read.await.map_err(|_| panicked())?.map_err(failed)?.into()
            }
        };
        if crc32fast::hash(&bytes) != checksum {
            return Err(failed(io::Error::other("it was damaged")));
        }
        postcard::from_bytes(&bytes).map_err(|error| failed(io::Error::other(error)))
    }
}

/// An object that this fails to delete is collected as garbage in the next generation.
impl Drop for Scratch {
    fn drop(&mut self) {
        let (bucket, chunks) = (self.bucket.clone(), take(&mut self.chunks));
        let delete = async move {
            for chunk in chunks {
                if let Chunk::Object(object) = chunk {
                    let _ = bucket.delete(&[object]).await;
                }
            }
        };
        drop(Handle::try_current().map(|runtime| runtime.spawn(delete)));
    }
}

fn failed(error: io::Error) -> Error {
    IO_ERROR.error(format!("can't read back a source's rows from a file in the worker's folder: {error}"))
}
