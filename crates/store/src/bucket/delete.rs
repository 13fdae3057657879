//! Deletions from the bucket: of objects, of its small files, and of what crashed writers have left in a folder.

use std::io::ErrorKind;
use std::path::PathBuf;
use std::time::Duration;

use futures::future::try_join;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use object_store::ObjectStore;
use object_store::path::Path;
use seamline_core::{ObjectName, Result};

use super::hedge::unhedged;
use super::s3::S3;
use super::{Bucket, METADATA_REPLICAS, OBJECTS, unavailable};

/// The most objects that one request deletes. S3 would take 500 with their metadata replicas, but SeaweedFS deletes a request's
/// keys in turn, and has taken 0.1 s for an object. Many small requests stay far below the timeout, and delete 1,000 a second.
pub(super) const DELETE_BATCH: usize = 16;
pub(super) const DELETE_BATCHES_AT_ONCE: usize = 128;
/// In a folder each object takes two threads, for itself and its metadata replica, and some must be left for the log.
const DELETES_AT_ONCE_IN_A_FOLDER: usize = 32;
/// How many small files are deleted at once, unless one request takes many.
const FILE_DELETES_AT_ONCE: usize = 16;

impl Bucket {
    /// Removes some objects and their metadata replicas, if they are there.
    pub async fn delete(&self, objects: &[ObjectName]) -> Result<()> {
        if let Some(s3) = &self.s3 {
            return self.delete_paths(self.keys_of(s3, objects).await).await;
        } else if self.folder.is_none() {
            let batches = Vec::from_iter(objects.chunks(DELETE_BATCH).map(|batch| self.delete_batch(batch)));
            return stream::iter(batches).buffer_unordered(DELETE_BATCHES_AT_ONCE).try_collect().await;
        }
        let delete = |object: ObjectName| async move {
            let name = object.to_string();
            try_join(self.delete_file(OBJECTS, &name), self.delete_file(METADATA_REPLICAS, &name)).await.map(drop)
        };
        stream::iter(objects.to_vec()).map(delete).buffer_unordered(DELETES_AT_ONCE_IN_A_FOLDER).try_collect().await
    }

    /// The keys of some `objects`. A versioned bucket keeps a delete marker even for a key that never existed, so that of a
    /// metadata replica is included only if it may exist. One that is missed is found by the next listing.
    async fn keys_of(&self, s3: &S3, objects: &[ObjectName]) -> Vec<Path> {
        let may_be_vital = |object: &ObjectName| s3.unreplicated.lock().binary_search(object).is_err();
        let candidates = Vec::from_iter(objects.iter().copied().filter(may_be_vital));
        let vital = self.vital_among(candidates.clone()).await.map_or(candidates, Vec::from_iter);
        let keys = objects.iter().map(|it| (OBJECTS, it)).chain(vital.iter().map(|it| (METADATA_REPLICAS, it)));
        keys.map(|(folder, object)| format!("{folder}/{object}").into()).collect()
    }

    async fn delete_batch(&self, objects: &[ObjectName]) -> Result<()> {
        let both = |it: &ObjectName| [OBJECTS, METADATA_REPLICAS].map(|folder| format!("{folder}/{it}").into());
        self.delete_paths(objects.iter().flat_map(both).collect()).await
    }

    pub(crate) async fn delete_file(&self, folder: &str, name: &str) -> Result<()> {
        self.delete_paths(vec![Path::from_iter([folder, name])]).await
    }

    pub(crate) async fn delete_files(&self, folder: &str, names: Vec<String>) -> Result<()> {
        if self.s3.is_some() {
            return self.delete_paths(names.iter().map(|name| Path::from_iter([folder, name])).collect()).await;
        }
        let delete = async |name: String| self.delete_file(folder, &name).await;
        stream::iter(names).map(Ok).try_for_each_concurrent(FILE_DELETES_AT_ONCE, delete).await
    }

    async fn delete_paths(&self, paths: Vec<Path>) -> Result<()> {
        if self.folder.is_some() {
            // There is no timeout, as a deletion that is given up keeps its thread. Later ones would take those of the log.
            return self.while_mounted(delete_from(&*self.objects, paths)).await.map_err(unavailable);
        }
        match &self.s3 {
            Some(s3) => self.delete_keys(s3, paths).boxed().await.map_err(unavailable),
            None => unhedged(delete_from(&*self.objects, paths)).await.map_err(unavailable),
        }
    }

    /// The objects of which a folder has a half-written file: their writers are still at it, or have crashed.
    pub async fn list_half_written(&self) -> Result<Vec<ObjectName>> {
        Ok(self
            .half_written(&[OBJECTS, METADATA_REPLICAS])
            .await?
            .iter()
            .filter_map(|(name, _)| name.parse().ok())
            .collect())
    }

    /// Removes such files of `objects`.
    pub async fn delete_half_written(&self, objects: &[ObjectName]) -> Result<()> {
        let is_garbage = |name: &str, _: &std::path::Path| name.parse().is_ok_and(|object| objects.contains(&object));
        self.delete_half_written_in(&[OBJECTS, METADATA_REPLICAS], is_garbage).await
    }

    /// Removes such files of any objects, if nothing has been written to them for this `long`.
    pub(crate) async fn delete_abandoned(&self, long: Duration) -> Result<()> {
        let idle_for = |file: &std::path::Path| file.metadata().ok()?.modified().ok()?.elapsed().ok();
        self.delete_half_written_in(&[OBJECTS, METADATA_REPLICAS], |_, file| idle_for(file) > Some(long)).await
    }

    /// Removes the half-written files in some `folders` that are garbage, by their final names and their paths. They must
    /// surely be, as a writer that is still at it may leave anything in their place.
    pub(crate) async fn delete_half_written_in(
        &self,
        folders: &[&str],
        is_garbage: impl Fn(&str, &std::path::Path) -> bool,
    ) -> Result<()> {
        for (name, file) in self.half_written(folders).await? {
            if is_garbage(&name, &file)
                && let Err(error) = tokio::fs::remove_file(file).await
                && error.kind() != ErrorKind::NotFound
            {
                return Err(unavailable(error));
            }
        }
        Ok(())
    }

    /// A file is written as `<name>#<number>`, which listings leave out, and then renamed.
    async fn half_written(&self, folders: &[&str]) -> Result<Vec<(String, PathBuf)>> {
        let (Some(root), mut found) = (self.folder.as_deref(), Vec::new()) else { return Ok(Vec::new()) };
        for folder in folders {
            for file in self.read_folder(root, folder).await? {
                let path = PathBuf::from_iter([root, folder, &file]);
                found.extend(file.split_once('#').map(|(name, _)| (name.to_owned(), path)));
            }
        }
        Ok(found)
    }
}

/// Deletes those of `paths` that exist.
async fn delete_from(objects: &dyn ObjectStore, paths: Vec<Path>) -> object_store::Result<()> {
    let deletions = objects.delete_stream(stream::iter(paths).map(Ok).boxed()).map(|outcome| match outcome {
        Ok(_) | Err(object_store::Error::NotFound { .. }) => Ok(()),
        Err(error) => Err(error),
    });
    deletions.try_collect().boxed().await
}
