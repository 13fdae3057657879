//! A nameless file in the worker's folder, for what is too large for memory. It is gone once it is dropped.

use std::io::{self, SeekFrom};
use std::ops::Range;
use std::path::Path;

use seamline_core::{Error, Result, SqlState};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::fs::File;
use tokio::io::{AsyncReadExt, AsyncSeekExt, AsyncWriteExt};

const IO_ERROR: SqlState = SqlState::new("58030");

/// Where a value lies in the file, and the checksum of its bytes.
pub struct Extent {
    pub bytes: Range<u64>,
    checksum: u32,
}

/// Values are all appended first, and then read in any order.
pub struct ScratchFile {
    file: File,
    length: u64,
}

impl ScratchFile {
    pub fn create(folder: &Path) -> Result<Self> {
        Ok(Self { file: File::from_std(tempfile::tempfile_in(folder).map_err(failed)?), length: 0 })
    }

    pub async fn append(&mut self, value: &impl Serialize) -> Result<Extent> {
        let (bytes, start) = (postcard::to_stdvec(value).expect("writing to memory"), self.length);
        self.file.write_all(&bytes).await.map_err(failed)?;
        self.length += bytes.len() as u64;
        Ok(Extent { bytes: start..self.length, checksum: crc32fast::hash(&bytes) })
    }

    pub async fn read<T: DeserializeOwned>(&mut self, extent: &Extent) -> Result<T> {
        // This also reports the failure of a write that was still under way.
        self.file.flush().await.map_err(failed)?;
        self.file.seek(SeekFrom::Start(extent.bytes.start)).await.map_err(failed)?;
        let mut bytes = vec![0; (extent.bytes.end - extent.bytes.start) as usize];
        self.file.read_exact(&mut bytes).await.map_err(failed)?;
        if crc32fast::hash(&bytes) != extent.checksum {
            return Err(failed(io::Error::other("it was damaged")));
        }
        postcard::from_bytes(&bytes).map_err(|error| failed(io::Error::other(error)))
    }
}

fn failed(error: io::Error) -> Error {
    IO_ERROR.error(format!("can't keep a source's rows in a file in the worker's folder: {error}"))
}
