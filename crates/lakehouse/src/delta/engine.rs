//! What `delta_kernel` reads a log with. It reaches files only through a [`Storage`], and writes none.

use std::io::Cursor;
use std::sync::Arc;

use arrow::json::ReaderBuilder;
use bytes::Bytes;
use delta_kernel::engine::arrow_conversion::TryFromArrow;
use delta_kernel::engine::arrow_expression::ArrowEvaluationHandler;
use delta_kernel::engine::{arrow_utils, reader_options};
use delta_kernel::schema::{SchemaRef, StructType};
use delta_kernel::{
    EngineData, EvaluationHandler, FileDataReadResultIterator, FileMeta, FileSize, FileSlice, FilteredEngineData,
    JsonHandler, KernelError, KernelResult, KernelResultIterator, ParquetFooter, ParquetHandler, PredicateRef,
    StorageHandler,
};
use parking_lot::Mutex;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ParquetRecordBatchReaderBuilder};
use percent_encoding::percent_decode_str;
use seamline_core::cancel::checkpoint;
use seamline_core::{Error, Result, SqlState};
use url::Url;

use crate::damaged;
use crate::storage::{Storage, read_each, url_of};

/// The scheme of local paths. Given `file`, the kernel would follow links on the disk by itself.
const LOCAL: &str = "local";

type Listing = Arc<[(String, u64)]>;

#[derive(Clone)]
pub struct Engine {
    storage: Arc<dyn Storage>,
    /// The last folder that was listed.
    listed: Arc<Mutex<Option<(String, Listing)>>>,
    /// The storage's last error, whose SQLSTATE the kernel doesn't pass on.
    failure: Arc<Mutex<Option<Error>>>,
}

pub fn to_kernel_url(url: &str) -> Result<Url> {
    let (base, path) = match url.strip_prefix("s3://").and_then(|rest| rest.split_once('/')) {
        Some((bucket, key)) => (format!("s3://{bucket}/"), key),
        None => (format!("{LOCAL}:///"), url.trim_start_matches('/')),
    };
    let mut encoded = Url::parse(&base).map_err(|error| damaged(url, error))?;
    encoded.path_segments_mut().expect("it has a path").clear().extend(path.split('/'));
    Ok(encoded)
}

pub fn from_kernel_url(url: &Url) -> Result<String> {
    let scheme = if url.scheme() == LOCAL { "file" } else { url.scheme() };
    let path = percent_decode_str(url.path()).decode_utf8().map_err(|error| damaged(url.path(), error))?;
    url_of(&format!("{scheme}://{}{path}", url.host_str().unwrap_or_default()))
}

impl Engine {
    pub fn new(storage: Arc<dyn Storage>) -> Self {
        Self { storage, listed: Arc::default(), failure: Arc::default() }
    }

    pub fn list(&self, folder: &str) -> Result<Listing> {
        let mut listed = self.listed.lock();
        match &*listed {
            Some((last, files)) if last == folder => Ok(files.clone()),
            _ => Ok(listed.insert((folder.into(), self.storage.list(folder)?.into())).1.clone()),
        }
    }

    /// An error of the kernel's about the table in this `folder`, for the user.
    pub fn explain(&self, folder: &str, error: delta_kernel::Error) -> Error {
        if let Some(failure) = self.failure.lock().take() {
            return failure;
        }
        let (state, reason) = match &error {
            delta_kernel::Error::Kernel(error) => match error.without_backtrace() {
                it @ KernelError::Unsupported(_) => (SqlState::NOT_SUPPORTED, it.to_string()),
                KernelError::MaxCatalogVersion(_) => {
                    (SqlState::NOT_SUPPORTED, "the feature catalogManaged is not supported".into())
                }
                it @ (KernelError::FileNotFound(_) | KernelError::MissingVersion(_) | KernelError::EmptyLog) => {
                    (SqlState::MISSING, it.to_string())
                }
                it => (crate::BAD_FILE_FORMAT, it.to_string()),
            },
            error => (crate::BAD_FILE_FORMAT, error.to_string()),
        };
        state.error(format!("the Delta Lake table \"{folder}\" can't be read: {}", reason.replace("local://", "")))
    }

    fn failed(&self, error: Error) -> KernelError {
        if error.state == SqlState::MISSING {
            return KernelError::file_not_found(error.message);
        }
        KernelError::generic(&self.failure.lock().insert(error).message)
    }

    fn read(&self, url: &Url) -> KernelResult<Bytes> {
        from_kernel_url(url).and_then(|url| self.storage.read(&url)).map_err(|error| self.failed(error))
    }
}

impl delta_kernel::Engine for Engine {
    fn evaluation_handler(&self) -> Arc<dyn EvaluationHandler> {
        Arc::new(ArrowEvaluationHandler)
    }

    fn storage_handler(&self) -> Arc<dyn StorageHandler> {
        Arc::new(self.clone())
    }

    fn json_handler(&self) -> Arc<dyn JsonHandler> {
        Arc::new(self.clone())
    }

    fn parquet_handler(&self) -> Arc<dyn ParquetHandler> {
        Arc::new(self.clone())
    }
}

impl StorageHandler for Engine {
    /// Leaves out the folders within the log, whose files the kernel finds by their names.
    fn list_from(&self, path: &Url, end: Option<&Url>) -> KernelResult<Box<dyn KernelResultIterator<FileMeta>>> {
        let list = || {
            let (start, end) = (from_kernel_url(path)?, end.map(from_kernel_url).transpose()?);
            let folder = start.rsplit_once('/').unwrap_or_default().0;
            let mut files =
                Vec::from_iter(self.list(folder)?.iter().map(|(name, size)| (format!("{folder}/{name}"), *size)));
            files.retain(|(url, _)| *url > start && end.as_ref().is_none_or(|end| url < end));
            files.sort();
            files
                .into_iter()
                .map(|(url, size)| Ok(FileMeta::new(to_kernel_url(&url)?, 0, size)))
                .collect::<Result<Vec<_>>>()
        };
        Ok(Box::new(list().map_err(|error| self.failed(error))?.into_iter().map(Ok)))
    }

    fn read_files(&self, files: Vec<FileSlice>) -> KernelResult<Box<dyn KernelResultIterator<Bytes>>> {
        let engine = self.clone();
        Ok(Box::new(files.into_iter().map(move |(url, range)| {
            match range {
                None => engine.read(&url),
                Some(range) => from_kernel_url(&url)
                    .and_then(|url| engine.storage.read_range(&url, range))
                    .map_err(|it| engine.failed(it)),
            }
        })))
    }

    fn head(&self, path: &Url) -> KernelResult<FileMeta> {
        Ok(FileMeta::new(path.clone(), 0, self.read(path)?.len() as u64))
    }

    fn copy_atomic(&self, _: &Url, _: &Url) -> KernelResult<()> {
        Err(read_only())
    }

    fn put(&self, _: &Url, _: Bytes, _: bool) -> KernelResult<()> {
        Err(read_only())
    }

    fn delete(&self, _: &Url) -> KernelResult<()> {
        Err(read_only())
    }
}

impl JsonHandler for Engine {
    fn parse_json(&self, strings: Box<dyn EngineData>, schema: SchemaRef) -> KernelResult<Box<dyn EngineData>> {
        arrow_utils::parse_json(strings, schema)
    }

    fn read_json_files(
        &self,
        files: &[FileMeta],
        schema: SchemaRef,
        _: Option<PredicateRef>,
    ) -> KernelResult<FileDataReadResultIterator> {
        let urls = files.iter().map(|file| Ok((from_kernel_url(&file.location)?, file.size))).collect::<Result<_>>();
        let contents = read_each(self.storage.clone(), urls.map_err(|error| self.failed(error))?);
        let engine = self.clone();
        Ok(concatenated(Vec::from(files).into_iter().zip(contents).map(move |(file, bytes)| {
            let order = arrow_utils::build_json_reorder_indices(&schema)?;
            let reader =
                ReaderBuilder::new(arrow_utils::json_arrow_schema(&schema)?.into()).with_coerce_primitive(true);
            let batches = reader.build(Cursor::new(bytes.map_err(|error| engine.failed(error))?))?;
            Ok(batches.map(move |batch| arrow_utils::fixup_json_read(batch?, &order, file.location.as_str())))
        })))
    }

    fn write_json_file(
        &self,
        _: &Url,
        _: Box<dyn KernelResultIterator<FilteredEngineData> + '_>,
        _: bool,
    ) -> KernelResult<FileSize> {
        Err(read_only())
    }
}

impl ParquetHandler for Engine {
    fn read_parquet_files(
        &self,
        files: &[FileMeta],
        schema: SchemaRef,
        _: Option<PredicateRef>,
    ) -> KernelResult<FileDataReadResultIterator> {
        let engine = self.clone();
        Ok(concatenated(Vec::from(files).into_iter().map(move |file| {
            let (bytes, schema) = (engine.read(&file.location)?, schema.clone());
            let footer = ArrowReaderMetadata::load(&bytes, reader_options())?;
            let (order, mask) = arrow_utils::parquet_read_plan(&schema, &footer)?;
            let mut positions = arrow_utils::RowIndexBuilder::new(footer.metadata().row_groups()).build()?;
            let reader = ParquetRecordBatchReaderBuilder::new_with_metadata(bytes, footer);
            let batches = reader.with_projection(mask.unwrap_or_else(ProjectionMask::all)).build()?;
            Ok(batches.map(move |batch| {
                arrow_utils::fixup_parquet_read(
                    batch?,
                    &order,
                    Some(&mut positions),
                    Some(file.location.as_str()),
                    Some(&schema),
                )
            }))
        })))
    }

    fn read_parquet_footer(&self, file: &FileMeta) -> KernelResult<ParquetFooter> {
        let footer = ArrowReaderMetadata::load(&self.read(&file.location)?, reader_options())?;
        Ok(ParquetFooter { schema: StructType::try_from_arrow(footer.schema().as_ref())?.into() })
    }

    fn write_parquet_file(
        &self,
        _: Url,
        _: Box<dyn KernelResultIterator<Box<dyn EngineData>>>,
    ) -> KernelResult<FileSize> {
        Err(read_only())
    }
}

/// The batches of one file after another.
fn concatenated<Batches, Batch>(files: impl KernelResultIterator<Batches> + 'static) -> FileDataReadResultIterator
where
    Batches: KernelResultIterator<Batch> + 'static,
    Batch: EngineData,
{
    Box::new(files.flat_map(|file| -> FileDataReadResultIterator {
        match file {
            Ok(batches) => Box::new(batches.map(|batch| {
                let batch = batch?;
                checkpoint(batch.len() * size_of::<FileMeta>());
                Ok(Box::new(batch) as _)
            })),
            Err(error) => Box::new([Err(error)].into_iter()),
        }
    }))
}

fn read_only() -> KernelError {
    KernelError::unsupported("writing to a Delta Lake table")
}
