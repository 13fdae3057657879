//! The bucket, as one node reaches it.

use std::fmt;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use seamline_core::{Extent, ObjectName};

use super::{Ailment, Node, Service, Trouble, World};
use crate::audit::at_once;
use crate::dice;
use crate::marks::Mark;
use crate::names::COORDINATORS;

/// What an upload takes a straggler.
const STRAGGLING_UPLOAD: Duration = Duration::from_millis(2500);

/// How the reads of one file fail, while the bucket answers all others.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ReadFault {
    /// One bit of each extent is wrong, and the rest of the file is sound.
    Flipped,
    Missing,
    Refused,
    Hanging,
}

impl ReadFault {
    pub const ALL: [Self; 5] = [Self::Flipped, Self::Flipped, Self::Missing, Self::Refused, Self::Hanging];
}

impl World {
    /// Fails the reads of these `extents` until it [heals](Self::heal), and those of their metadata replicas if it `includes_replicas`.
    pub fn fail_reads(&self, extents: &[Extent], fault: ReadFault, includes_replicas: bool) {
        tracing::info!("{fault:?}: {extents:?}; their replicas too: {includes_replicas}");
        let mut faults = self.read_faults.lock();
        for folder in ["objects"].into_iter().chain(includes_replicas.then_some("spares")) {
            for Extent { object, offset, .. } in extents {
                let path = Path::from(format!("{folder}/{object}"));
                faults.entry(path).or_insert((fault, Vec::new())).1.push(*offset);
            }
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Objects(pub &'static Node);

impl Objects {
    async fn request<T: Send + 'static>(self, effect: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
        let answer = self.0.world.request(self.0, Service::Bucket, effect).await;
        answer.ok_or_else(|| Error::Generic { store: "simulated", source: "no answer".into() })?
    }

    /// Refuses a request for `path`, if that is an object's and the node has this `ailment`.
    async fn refuse(self, ailment: Ailment, path: &Path) -> Result<()> {
        if name(path).is_none() || !self.0.world.ails(Service::Bucket, self.0.name, ailment) {
            return Ok(());
        }
        Mark::ObjectRefused.hit();
        self.request(|| Err(Error::Generic { store: "simulated", source: "refused".into() })).await
    }

    /// Deals a read of `path` its [`ReadFault`], if it has one. Returns the offsets of the bytes that are to be wrong.
    async fn fail_read(self, path: &Path, is_head: bool) -> Result<Vec<u64>> {
        let fault_now = || self.0.world.read_faults.lock().get(path).cloned();
        let Some((fault, offsets)) = fault_now() else { return Ok(Vec::new()) };
        Mark::ReadFailed.hit();
        let error = match fault {
            ReadFault::Flipped => return Ok(offsets),
            ReadFault::Missing => Error::NotFound { path: path.to_string(), source: "it is hidden".into() },
            _ if is_head => return Ok(Vec::new()),
            // The only refusal that can be made without HTTP.
            ReadFault::Refused => Error::Generic { store: "LocalFileSystem", source: "refused".into() },
            ReadFault::Hanging => {
                while fault_now().is_some() {
                    tokio::time::sleep(Duration::from_secs(1)).await;
                }
                return Ok(Vec::new());
            }
        };
        self.request(|| Err(error)).await
    }
}

#[async_trait]
impl ObjectStore for Objects {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        self.refuse(Ailment::Unwritable, path).await?;
        let (world, actor, path) = (self.0.world, self.0.actor(), path.clone());
        let is_real_work = name(&path).is_some_and(|it| it != ObjectName::of_probe(it.sequence));
        if is_real_work && world.has(Trouble::Straggling(self.0.name)) {
            tokio::time::sleep(STRAGGLING_UPLOAD).await;
        }
        let is_slow_probe = !is_real_work && world.has(Trouble::SlowProbes(self.0.name));
        if name(&path).is_some() && (is_slow_probe || world.has(Trouble::SlowUploads(self.0.name))) {
            tokio::time::sleep(dice::millis(1_700..1_900)).await;
        }
        let goes_astray = world.ails(Service::Bucket, self.0.name, Ailment::Astray);
        let put = move || {
            if goes_astray {
                Mark::WentAstray.hit();
                let is_new = at_once(world.objects.head(&path)).is_err();
                world.astray.lock().extend(is_new.then(|| path.clone()));
                return at_once(world.objects.put_opts(&path, payload, options));
            }
            world.astray.lock().remove(&path);
            let bytes = Bytes::from(payload.clone());
            match name(&path) {
                Some(_) if path.as_ref().starts_with("spares/") => {}
                Some(object) => world.audit().object_put(object, &bytes),
                None => world.audit().file_put(actor, bytes),
            }
            at_once(world.objects.put_opts(&path, payload, options))
        };
        self.request(put).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        if !options.head {
            self.refuse(Ailment::Unreadable, path).await?;
        } else if path.as_ref() == "probe" && self.0.world.has(Trouble::Unpingable(self.0.name)) {
            std::future::pending::<()>().await;
        }
        let flipped = self.fail_read(path, options.head).await?;
        let (world, path) = (self.0.world, path.clone());
        let is_coordinator = COORDINATORS.contains(&self.0.name);
        let get = move || match is_coordinator && world.astray.lock().contains(&path) {
            true => Err(Error::NotFound { path: path.to_string(), source: "it has gone astray".into() }),
            false => at_once(world.objects.get_opts(&path, options)),
        };
        let mut got = self.request(get).await?;
        if !flipped.is_empty() {
            let range = got.range.clone();
            let flip = move |bytes: Bytes| {
                let byte = |(byte, at): (&u8, u64)| byte ^ u8::from(flipped.contains(&at));
                bytes.iter().zip(range.clone()).map(byte).collect()
            };
            let GetResultPayload::Stream(bytes) = got.payload else { unreachable!("objects are in memory") };
            got.payload = GetResultPayload::Stream(bytes.map_ok(flip).boxed());
        }
        if world.ails(Service::Bucket, self.0.name, Ailment::Garbling) && dice::chance(0.3) {
            Mark::ReadGarbled.hit();
            let garble = |bytes: Bytes| {
                let mut bytes = bytes.to_vec();
                let at = dice::within(0..bytes.len());
                bytes[at] ^= 1;
                bytes.into()
            };
            let GetResultPayload::Stream(bytes) = got.payload else { unreachable!("objects are in memory") };
            got.payload = GetResultPayload::Stream(bytes.map_ok(garble).boxed());
        }
        Ok(got)
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let (this, world) = (*self, self.0.world);
        let delete = move |paths: Vec<Path>| async move {
            let objects = Vec::from_iter(paths.iter().filter_map(name));
            if let (&[twin], false) = (&objects[..], COORDINATORS.contains(&this.0.name)) {
                let delete = move || {
                    world.audit().twin_deleted(twin);
                    Ok(Vec::from_iter(
                        paths.into_iter().map(|path| at_once(world.objects.delete(&path)).map(|()| path)),
                    ))
                };
                return this.request(delete).await.map(stream::iter);
            }
            objects.iter().for_each(|&object| world.audit().deletion_begun(this.0.actor(), object));
            // S3 answers for each key, and may have failed at any of them.
            let is_flaky = paths.len() > 1 && world.ails(Service::Bucket, this.0.name, Ailment::Flaky);
            let fails_partway = is_flaky && dice::chance(0.3);
            let delete_one = move |path: Path| {
                if fails_partway && dice::chance(0.5) {
                    Mark::DeletedInPart.hit();
                    return Err(Error::Generic { store: "simulated", source: "this key is not deleted".into() });
                }
                name(&path).into_iter().for_each(|object| world.audit().object_deleted(object));
                entry_number(&path).into_iter().for_each(|number| world.audit().copy_deleted(number));
                at_once(world.objects.delete(&path)).map(|()| path)
            };
            let outcomes = this.request(move || Ok(Vec::from_iter(paths.into_iter().map(delete_one)))).await;
            if outcomes.is_err() || !objects.is_empty() {
                world.audit().warrant(this.0.actor());
            }
            outcomes.map(stream::iter)
        };
        // As on S3, one request deletes them all.
        stream::once(paths.try_collect()).and_then(delete).try_flatten().boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (world, prefix) = (self.0.world, prefix.cloned());
        let listing = self.request(move || Ok(world.objects.list(prefix.as_ref())));
        stream::once(listing).try_flatten().boxed()
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        unreachable!("an object is put whole")
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Result<ListResult> {
        unreachable!("all objects are in one folder")
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unreachable!("objects are never copied")
    }
}

/// The object that is at `path`, or whose metadata replica is; unless that is a probe or a copy of a log entry.
fn name(path: &Path) -> Option<ObjectName> {
    let name = ["objects/", "spares/"].iter().find_map(|folder| path.as_ref().strip_prefix(folder))?;
    (name != "probe").then(|| name.parse().expect("an object's name"))
}

/// The number of the log entry whose copy is at `path`, if one is.
fn entry_number(path: &Path) -> Option<u64> {
    let name = path.as_ref().strip_prefix("commits/")?;
    Some(name.split_once('-').and_then(|(number, _)| number.parse().ok()).expect("a copy's name"))
}

impl fmt::Debug for Objects {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the bucket, from {}", self.0.name)
    }
}

impl fmt::Display for Objects {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, f)
    }
}
