//! The files that sorts and groups spill to, with checksums: a file that is changed on the disk fails its query.
//!
//! The files themselves, and the limit on their size, are DataFusion's. The checksums stay in memory.

use std::io::{self, Write};
use std::pin::Pin;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use crc32fast::Hasher;
use datafusion::error::Result;
use datafusion::execution::{DiskManager, SpillFile, SpillWriter, TempFileFactory};
use futures::{Stream, TryStreamExt, stream};
use parking_lot::Mutex;

/// The bytes that one checksum covers.
const CHUNK_BYTES: usize = 128 << 10;

/// The length in bytes and the checksum of each chunk of a file. Only the last may be short.
type Chunks = Arc<Mutex<Vec<(usize, u32)>>>;

/// Adds checksums to the files of another manager.
pub(super) struct ChecksummedFiles(pub Arc<DiskManager>);

struct File(Arc<dyn SpillFile>, Chunks);

struct Writer(Box<dyn SpillWriter>, Chunks);

impl TempFileFactory for ChecksummedFiles {
    fn create_temp_file(&self, description: &str) -> Result<Arc<dyn SpillFile>> {
        Ok(Arc::new(File(self.0.create_tmp_file(description)?, Chunks::default())))
    }
}

impl SpillFile for File {
    fn size(&self) -> Option<u64> {
        self.0.size()
    }

    fn open_writer(&self) -> Result<Box<dyn SpillWriter>> {
        Ok(Box::new(Writer(self.0.open_writer()?, self.1.clone())))
    }

    /// It ends with what had been written when it reached the end, as the file may be read while it grows.
    fn read_stream(&self) -> Result<Pin<Box<dyn Stream<Item = Result<Bytes>> + Send>>> {
        let start = (self.0.read_stream()?, self.1.clone(), BytesMut::new(), (0, 0, Hasher::new()));
        Ok(Box::pin(stream::try_unfold(start, |(mut file, chunks, mut buffer, mut place)| async move {
            // The chunk that is being read, how much of it has been returned, and the checksum of that much.
            let (chunk, returned, hasher) = &mut place;
            if *returned == CHUNK_BYTES {
                (*chunk, *returned, *hasher) = (*chunk + 1, 0, Hasher::new());
            }
            let written = chunks.lock().get(*chunk).copied();
            let Some((len, checksum)) = written.filter(|(len, _)| len > returned) else { return Ok(None) };
            while buffer.len() < len - *returned {
                buffer.extend_from_slice(&file.try_next().await?.ok_or_else(damaged)?);
            }
            let bytes = buffer.split_to(len - std::mem::replace(returned, len)).freeze();
            hasher.update(&bytes);
            if hasher.clone().finalize() != checksum {
                return Err(damaged().into());
            }
            Ok(Some((bytes, (file, chunks, buffer, place))))
        })))
    }
}

impl Write for Writer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let mut chunks = self.1.lock();
        let (len, checksum) = chunks.last().copied().filter(|(len, _)| *len < CHUNK_BYTES).unwrap_or_default();
        let written = self.0.write(&bytes[..bytes.len().min(CHUNK_BYTES - len)])?;
        let mut hasher = Hasher::new_with_initial(checksum);
        hasher.update(&bytes[..written]);
        chunks.pop_if(|(len, _)| *len < CHUNK_BYTES);
        chunks.push((len + written, hasher.finalize()));
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

impl SpillWriter for Writer {
    fn finish(&mut self) -> Result<()> {
        self.0.finish()
    }
}

fn damaged() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "a file that it spilled to was damaged")
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[tokio::test]
    async fn a_spilled_file_comes_back_whole_or_fails() {
        let harms: [fn(std::fs::File); 2] =
            [|file| file.write_all_at(&[9], 200_000).unwrap(), |file| file.set_len(200_000).unwrap()];
        for harm in harms {
            let plain = Arc::new(DiskManager::builder().build().unwrap()).create_tmp_file("a test").unwrap();
            let (file, bytes) = (File(plain.clone(), Chunks::default()), [1, 2, 3].repeat(100_000));
            let mut writer = file.open_writer().unwrap();
            bytes.chunks(70_001).for_each(|some| writer.write_all(some).unwrap());
            let read = || file.read_stream().unwrap().map_ok(Vec::from).try_concat();
            assert_eq!(read().await.unwrap(), bytes);
            harm(std::fs::File::options().write(true).open(plain.path().unwrap()).unwrap());
            assert_eq!(crate::read::translate(read().await.unwrap_err()).state, seamline_core::SqlState::UNAVAILABLE);
        }
    }
}
