//! A file that `COPY` writes, in one of the [`External`] places.
//!
//! > It appears whole or not at all, and is refused if a file has its name already.

use std::borrow::Cow;
use std::fs::{self, Permissions};
use std::hash::{BuildHasher, RandomState};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use object_store::{Attribute, Attributes, GetOptions, MultipartUpload, ObjectStore};
use seamline_core::{Error, Result, SqlState};
use tempfile::NamedTempFile;
use tokio::runtime::Handle;

use super::external::{External, IO_ERROR, Place, UNDEFINED_FILE, forbidden, inside, key, resolved};
use crate::guard::compute;

const DUPLICATE_FILE: SqlState = SqlState::new("58P02");
/// The name of the file, if a path names only its folder.
const NAME: &str = "data.parquet";

/// The attribute by which an export tells its own object from another's, when the answer to its upload is lost.
const MARK: Attribute = Attribute::Metadata(Cow::Borrowed("seamline-export"));

/// Dropping it discards it.
pub struct NewFile {
    url: String,
    draft: Draft,
}

enum Draft {
    /// A hidden file, and the path that it is to get.
    Local(NamedTempFile, PathBuf),
    /// With its bucket, and the value of its [`MARK`].
    Object(Upload, Arc<dyn ObjectStore>, String),
}

/// One that is under way, unless it has been completed.
struct Upload(Option<Box<dyn MultipartUpload>>);

impl NewFile {
    /// A `path` that doesn't end in `.parquet` is a folder's, in which `COPY` must find nothing to read.
    pub async fn create(external: &External, path: &str) -> Result<Self> {
        let path = path.strip_prefix("file://").unwrap_or(path);
        let url =
            if path.ends_with(".parquet") { path.into() } else { format!("{}/{NAME}", path.trim_end_matches('/')) };
        let (folder, name) = url.rsplit_once('/').ok_or_else(|| forbidden(path))?;
        let (place, folder, name) = (external.place_of(folder)?.clone(), folder.to_owned(), name.to_owned());
        if path.contains(['*', '?']) {
            return Err(SqlState::INVALID_ARGUMENT.error("the path of COPY TO can't have wildcards"));
        }
        match external.list(path).await {
            Ok(listing) => return Err(exists(&listing.files[0].url)),
            Err(error) if error.state != UNDEFINED_FILE => return Err(error),
            Err(_) => {}
        }
        let draft = match place {
            Place::Folder(root) => compute(move || local_draft(&root, &folder, &name)).await?,
            Place::Bucket(bucket) => {
                let mark = format!("{:016x}", RandomState::new().hash_one(&url));
                let options = Attributes::from_iter([(MARK, mark.clone())]).into();
                let upload = async { bucket.put_multipart_opts(&key(&url)?, options).await };
                let upload = upload.await.map_err(|error| failed(&url, error))?;
                Draft::Object(Upload(Some(upload)), bucket, mark)
            }
        };
        Ok(Self { url, draft })
    }

    pub async fn append(&mut self, part: Bytes) -> Result<()> {
        match &mut self.draft {
            Draft::Local(file, _) => {
                let (file, url) = (file.as_file().try_clone(), self.url.clone());
                compute(move || file.and_then(|mut file| file.write_all(&part)).map_err(|it| failed(&url, it))).await
            }
            Draft::Object(upload, ..) => upload.parts().put_part(part.into()).await.map_err(|it| failed(&self.url, it)),
        }
    }

    pub async fn publish(self) -> Result<()> {
        let Self { url, draft } = self;
        match draft {
            Draft::Local(file, path) => {
                let publish = move || {
                    file.as_file().sync_all().map_err(|error| failed(&url, error))?;
                    file.persist_noclobber(&path).map_err(|it| match it.error.kind() {
                        ErrorKind::AlreadyExists => exists(&url),
                        _ => failed(&url, it.error),
                    })?;
                    let folder = fs::File::open(path.parent().expect("its folder"));
                    folder.and_then(|folder| folder.sync_all()).map_err(|error| unconfirmed(&url, error))
                };
                compute(publish).await
            }
            Draft::Object(mut upload, bucket, mark) => {
                let look =
                    async || bucket.get_opts(&key(&url)?, GetOptions { head: true, ..GetOptions::default() }).await;
                // For stores that ignore the condition on the completion.
                if look().await.is_ok() {
                    return Err(exists(&url));
                }
                if let Err(error) = upload.parts().complete().await {
                    let found = look().await.map_err(|_| unconfirmed(&url, error))?;
                    if found.attributes.get(&MARK).is_none_or(|found| **found != mark) {
                        return Err(exists(&url));
                    }
                }
                drop(upload.0.take());
                Ok(())
            }
        }
    }
}

impl Upload {
    fn parts(&mut self) -> &mut dyn MultipartUpload {
        self.0.as_deref_mut().expect("it is under way")
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        if let Some((mut upload, runtime)) = self.0.take().zip(Handle::try_current().ok()) {
            runtime.spawn(async move { upload.abort().await });
        }
    }
}

/// Returns its path, free of links. Fails if a link leads out of `root` on the way.
pub(super) fn make_folder(root: &Path, folder: &str) -> Result<PathBuf> {
    if !Path::new(&resolved(folder)).starts_with(root) {
        return Err(forbidden(folder));
    }
    fs::create_dir_all(folder).map_err(|error| failed(folder, error))?;
    inside(root, folder)
}

fn local_draft(root: &Path, folder: &str, name: &str) -> Result<Draft> {
    let target = make_folder(root, folder)?;
    let file =
        tempfile::Builder::new().prefix(".seamline-").permissions(Permissions::from_mode(0o666)).tempfile_in(&target);
    Ok(Draft::Local(file.map_err(|error| failed(folder, error))?, target.join(name)))
}

fn exists(url: &str) -> Error {
    DUPLICATE_FILE.error(format!("\"{url}\" exists; COPY writes only a new file, or into an empty folder"))
}

fn unconfirmed(url: &str, error: impl std::fmt::Display) -> Error {
    SqlState::OUTCOME_UNKNOWN.error(format!("\"{url}\" may or may not have been written: {error}"))
}

pub(super) fn failed(url: &str, error: impl std::fmt::Display) -> Error {
    IO_ERROR.error(format!("could not write \"{url}\": {error}"))
}
