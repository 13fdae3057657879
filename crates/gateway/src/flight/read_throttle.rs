//! Keeps a stranger's connection from filling memory.
//!
//! HTTP/2 buffers whatever arrives within its windows, which are as large as producers need. So until a call on the connection
//! has passed the gate, its socket is read a little at a time, and not at all while a call waits there. A call that is refused
//! has its data dropped.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::task::{Context, Poll, ready};

use futures::task::AtomicWaker;
use tokio::io::{AsyncRead, ReadBuf};

use crate::lobby::Visit;
use crate::port::Socket;

/// The most that is read at once before a call has passed. A call can be as short as twelve bytes, and takes kilobytes.
const READ_BYTES: usize = 128;

/// The calls of one connection.
pub(super) struct ReadThrottle(Arc<State>);

struct State {
    waiting_calls: AtomicUsize,
    /// Ends when any call passes.
    visit: Visit,
    reader: AtomicWaker,
}

/// A call that waits at the gate.
pub(super) struct Turn(Arc<State>);

impl ReadThrottle {
    pub fn new(visit: Visit) -> Self {
        Self(Arc::new(State { waiting_calls: AtomicUsize::new(0), visit, reader: AtomicWaker::new() }))
    }

    pub fn enter(&self) -> Turn {
        self.0.waiting_calls.fetch_add(1, SeqCst);
        Turn(self.0.clone())
    }

    pub fn guard(&self, socket: Box<dyn Socket>) -> impl Socket + use<> {
        let (socket, writer) = tokio::io::split(socket);
        tokio::io::join(Guarded { socket, state: self.0.clone(), has_just_read: false }, writer)
    }
}

impl Turn {
    pub fn pass(self) {
        self.0.visit.end();
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.0.waiting_calls.fetch_sub(1, SeqCst);
        self.0.reader.wake();
    }
}

struct Guarded<R> {
    socket: R,
    state: Arc<State>,
    has_just_read: bool,
}

impl<R: AsyncRead + Unpin> AsyncRead for Guarded<R> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        if self.state.visit.has_ended() {
            return Pin::new(&mut self.socket).poll_read(context, buffer);
        }
        self.state.reader.register(context.waker());
        // Only once a read has to wait does HTTP/2 hand over the calls that have arrived.
        if std::mem::take(&mut self.has_just_read) {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        if self.state.waiting_calls.load(SeqCst) > 0 {
            return Poll::Pending;
        }
        let mut piece = ReadBuf::new(buffer.initialize_unfilled_to(READ_BYTES.min(buffer.remaining())));
        ready!(Pin::new(&mut self.socket).poll_read(context, &mut piece))?;
        let read = piece.filled().len();
        buffer.advance(read);
        self.has_just_read = true;
        Poll::Ready(Ok(()))
    }
}
