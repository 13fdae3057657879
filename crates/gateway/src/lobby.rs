//! Bounds the memory that a port spends on clients that have not logged in.
//!
//! A login's buffers and parsed headers can take a hundred kilobytes or more, and a port has thousands of connections. So it has
//! a number of *places* that fits its memory.
//!
//! > **Invariant.** Until a client has logged in, only its first byte is read while it has no place.
//!
//! A silent connection needs no place. Those that have spoken get them in turn, and while all are taken, one that is slow to log
//! in is cut off. So strangers can delay a login, but can't keep the places.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, BufReader, Join, ReadBuf, ReadHalf, WriteHalf};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

/// The node's memory for each place of each port.
const MEMORY_PER_PLACE_BYTES: u64 = 512 << 10;
const MIN_PLACES: usize = 256;
/// How long a client may keep its place while all are taken.
const GRACE: Duration = Duration::from_secs(3);

/// One port's places.
pub struct Lobby(Arc<Semaphore>);

/// One connection's stay in the lobby.
#[derive(Clone, Default)]
pub struct Visit(CancellationToken);

impl Visit {
    /// Says that the client has logged in, which frees its place.
    pub fn end(&self) {
        self.0.cancel();
    }

    pub fn has_ended(&self) -> bool {
        self.0.is_cancelled()
    }

    pub async fn ended(&self) {
        self.0.cancelled().await
    }
}

impl Lobby {
    pub fn within(memory_bytes: u64) -> Self {
        Self(Arc::new(Semaphore::new(MIN_PLACES.max((memory_bytes / MEMORY_PER_PLACE_BYTES) as usize))))
    }

    /// Runs `serve` on a new connection, until that returns or the client is cut off.
    pub fn host<T: AsyncRead + AsyncWrite, F: Future, S: FnOnce(Hosted<T>, Visit) -> F>(
        &self,
        socket: T,
        serve: S,
    ) -> impl Future<Output = ()> + use<T, F, S> {
        let ((spoke, has_spoken), (place, placed)) = (oneshot::channel(), oneshot::channel());
        let (places, visit, (reader, writer)) = (self.0.clone(), Visit::default(), tokio::io::split(socket));
        let reader = Queued { socket: BufReader::with_capacity(1, reader), spoke: Some(spoke), placed: Some(placed) };
        let serving = Box::pin(serve(tokio::io::join(reader, writer), visit.clone()));
        async move {
            let overstayed = async {
                has_spoken.await.ok()?;
                let _place = places.acquire().await.ok()?;
                place.send(()).ok()?;
                loop {
                    sleep(GRACE).await;
                    if places.available_permits() == 0 {
                        return Some(());
                    }
                }
            };
            tokio::select! {
                biased;
                Some(Some(())) = visit.0.run_until_cancelled(overstayed) => {}
                _ = serving => {}
            }
        }
    }
}

/// A socket whose first read waits for a place.
pub type Hosted<T> = Join<Queued<ReadHalf<T>>, WriteHalf<T>>;

/// The reading half of that.
pub struct Queued<R> {
    socket: BufReader<R>,
    spoke: Option<oneshot::Sender<()>>,
    placed: Option<oneshot::Receiver<()>>,
}

impl<R: AsyncRead + Unpin> AsyncRead for Queued<R> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Self { socket, spoke, placed } = &mut *self;
        if let Some(place) = placed {
            if ready!(Pin::new(&mut *socket).poll_fill_buf(context))?.is_empty() {
                return Poll::Ready(Ok(()));
            }
            let _ = spoke.take().map(|spoke| spoke.send(()));
            let _ = ready!(place.poll_unpin(context));
            *placed = None;
        }
        Pin::new(socket).poll_read(context, buffer)
    }
}
