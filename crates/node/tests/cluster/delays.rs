//! A bucket and links that take time on the virtual clock, with jitter that repeats from run to run.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use async_trait::async_trait;
use futures::stream::BoxStream;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore, PutMultipartOptions,
    PutOptions, PutPayload, PutResult, Result,
};
use parking_lot::Mutex;
use seamline_node::{Connection, Network};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, copy, duplex, split};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

thread_local! {
    /// How many requests have written to a [`SlowBucket`].
    pub static PUTS: Cell<u64> = const { Cell::new(0) };
    static DRAWS: Cell<u64> = const { Cell::new(0) };
}

/// From half to one and a half of the `mean`.
fn jittered(mean: Duration) -> Duration {
    let draw = DRAWS.replace(DRAWS.get() + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 54;
    mean / 2 + mean * draw as u32 / 1024
}

/// A bucket in memory, with the mean times of its requests.
#[derive(Debug)]
pub struct SlowBucket {
    pub objects: InMemory,
    pub put: Duration,
    pub get: Duration,
}

impl fmt::Display for SlowBucket {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a slow bucket")
    }
}

#[async_trait]
impl ObjectStore for SlowBucket {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        PUTS.set(PUTS.get() + 1);
        sleep(jittered(self.put)).await;
        self.objects.put_opts(path, payload, options).await
    }

    async fn put_multipart_opts(&self, path: &Path, options: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        self.objects.put_multipart_opts(path, options).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        sleep(jittered(self.get)).await;
        self.objects.get_opts(path, options).await
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        self.objects.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.objects.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.objects.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.objects.copy_opts(from, to, options).await
    }
}

/// A node's link to the network. All its connections share its speed, for what it sends.
#[derive(Clone, Copy)]
pub struct Link {
    /// The mean time one way.
    pub delay: Duration,
    pub bytes_per_second: u32,
}

impl Link {
    /// A node's `port`, behind such a link.
    pub fn before(self, port: Arc<dyn Network>) -> Arc<dyn Network> {
        Arc::new(LinkedPort { link: self, port, free_at: Arc::new(Instant::now().into()) })
    }

    /// Carries bytes until either end closes. The link is busy until `free_at`.
    async fn carry(self, mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin, free_at: &Mutex<Instant>) {
        let (sent, mut arriving) = mpsc::unbounded_channel();
        let send = async move {
            let mut buffer = [0; 4096];
            while let Ok(length @ 1..) = from.read(&mut buffer).await {
                let free_at = &mut *free_at.lock();
                *free_at = Instant::now().max(*free_at) + Duration::from_secs(length as u64) / self.bytes_per_second;
                let _ = sent.send((*free_at + jittered(self.delay), buffer[..length].to_vec()));
            }
        };
        let deliver = async move {
            while let Some((at, bytes)) = arriving.recv().await {
                sleep_until(at).await;
                to.write_all(&bytes).await?;
            }
            to.shutdown().await
        };
        let _ = tokio::join!(send, deliver);
    }
}

struct LinkedPort {
    link: Link,
    port: Arc<dyn Network>,
    free_at: Arc<Mutex<Instant>>,
}

impl LinkedPort {
    fn delayed(&self, far: Box<dyn Connection>) -> Box<dyn Connection> {
        let ((near, wire), link, free_at) = (duplex(4096), self.link, self.free_at.clone());
        let ((outgoing, mut to_node), (mut incoming, to_peer)) = (split(wire), split(far));
        tokio::spawn(async move { link.carry(outgoing, to_peer, &free_at).await });
        tokio::spawn(async move {
            let _ = copy(&mut incoming, &mut to_node).await;
            to_node.shutdown().await
        });
        Box::new(near)
    }
}

#[async_trait]
impl Network for LinkedPort {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Connection>> {
        Ok(self.delayed(self.port.connect(address).await?))
    }

    async fn accept(&self) -> io::Result<Box<dyn Connection>> {
        Ok(self.delayed(self.port.accept().await?))
    }
}
