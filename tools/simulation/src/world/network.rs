//! Connections that behave as TCP's do: a cut holds bytes up and loses none, and a full window stops the writer.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use seamline_node::{Connection, Network};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::Notify;

use super::{Node, Trouble};
use crate::dice;
use crate::marks::Mark;
use crate::names::{COORDINATORS, NO_ROUTE};

const RETRANSMIT_AFTER: Duration = Duration::from_millis(200);
/// The most that [`Trouble::SmallPackets`] lets through at once.
const SMALL_BYTES: usize = 1400;
/// What [`Trouble::NarrowLinks`] lets through at once, and how often.
const TRICKLE: (usize, Duration) = (25, Duration::from_millis(100));

/// One process's ends of connections.
#[derive(Default)]
pub(super) struct Port {
    unaccepted: Mutex<VecDeque<Stream>>,
    dialed: Notify,
    /// Both directions of all that it has had.
    pipes: Mutex<Vec<[Weak<Pipe>; 2]>>,
}

impl Port {
    pub(super) fn close(&self) {
        self.unaccepted.lock().clear();
    }
}

impl Node {
    /// Breaks each of its connections with this probability. What was on its way is lost.
    pub fn reset_connections(&self, probability: f64) {
        let connections = self.port.pipes.lock().clone();
        let open = connections.iter().filter_map(|[there, back]| Some([there.upgrade()?, back.upgrade()?]));
        for pipe in open.filter(|_| dice::chance(probability)).flatten() {
            pipe.flow.lock().bytes.clear();
            pipe.abandon();
            pipe.send(|flow| (flow.arrived, flow.is_closed) = (0, true));
        }
    }
}

#[async_trait]
impl Network for &'static Node {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Connection>> {
        while !COORDINATORS.contains(&address) && self.world.has(Trouble::NoDialling(self.name, false)) {
            tokio::time::sleep(RETRANSMIT_AFTER).await;
        }
        let is_refused = self.name == NO_ROUTE || self.world.has(Trouble::NoDialling(self.name, true));
        if !COORDINATORS.contains(&address) && is_refused {
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        let listener = self.world.listeners.lock().get(address).copied();
        let peer = listener.ok_or(io::ErrorKind::ConnectionRefused)?;
        let [there, back] =
            [(*self, peer), (peer, *self)].map(|(from, to)| Arc::new(Pipe { from, to, flow: Mutex::default() }));
        [self, peer].iter().for_each(|node| node.port.pipes.lock().push([&there, &back].map(Arc::downgrade)));
        peer.port.unaccepted.lock().push_back(Stream { outgoing: back.clone(), incoming: there.clone() });
        peer.port.dialed.notify_one();
        Ok(Box::new(Stream { outgoing: there, incoming: back }))
    }

    async fn accept(&self) -> io::Result<Box<dyn Connection>> {
        loop {
            if let Some(stream) = self.port.unaccepted.lock().pop_front() {
                return Ok(Box::new(stream));
            }
            self.port.dialed.notified().await;
        }
    }
}

/// One direction of a connection.
struct Pipe {
    from: &'static Node,
    to: &'static Node,
    flow: Mutex<Flow>,
}

#[derive(Default)]
struct Flow {
    /// Written and not yet read. The first `arrived` can be read.
    bytes: VecDeque<u8>,
    arrived: usize,
    is_travelling: bool,
    is_closed: bool,
    close_has_arrived: bool,
    /// Whether what is written goes nowhere.
    is_abandoned: bool,
    reader: Option<Waker>,
    writer: Option<Waker>,
}

impl Pipe {
    fn send(self: &Arc<Self>, change: impl FnOnce(&mut Flow)) {
        let mut flow = self.flow.lock();
        change(&mut flow);
        if !std::mem::replace(&mut flow.is_travelling, true) {
            let is_lagging = self.from.world.has(Trouble::Lagging(self.from.name));
            let delay = if self.is_narrow() { TRICKLE.1 } else { Duration::ZERO };
            self.clone().travel(delay + dice::millis(if is_lagging { 1..300 } else { 1..3 }));
        }
    }

    fn travel(self: Arc<Self>, time: Duration) {
        self.from.world.after(time, move || {
            let (from, to) = (self.from.name, self.to.name);
            let in_the_way = [Trouble::Cut(from, to), Trouble::Isolated(from), Trouble::Isolated(to)];
            if in_the_way.into_iter().any(|trouble| self.from.world.has(trouble)) || self.is_too_large() {
                return self.travel(RETRANSMIT_AFTER);
            }
            let flow = &mut *self.flow.lock();
            if self.is_narrow() && flow.bytes.len() > flow.arrived + TRICKLE.0 {
                flow.arrived += TRICKLE.0;
                self.clone().travel(TRICKLE.1);
            } else {
                (flow.arrived, flow.close_has_arrived, flow.is_travelling) = (flow.bytes.len(), flow.is_closed, false);
            }
            wake(&mut flow.reader, self.to);
        });
    }

    fn is_narrow(&self) -> bool {
        self.to.world.has(Trouble::NarrowLinks(self.to.name)) && !COORDINATORS.contains(&self.from.name)
    }

    fn is_too_large(&self) -> bool {
        let is_narrow = |end, other| {
            let has = |for_all| self.from.world.has(Trouble::SmallPackets(end, for_all));
            has(true) || has(false) && !COORDINATORS.contains(&other)
        };
        let (from, to, flow) = (self.from.name, self.to.name, self.flow.lock());
        let is_dropped = flow.bytes.len() - flow.arrived > SMALL_BYTES && (is_narrow(from, to) || is_narrow(to, from));
        Mark::LargePacketDropped.hit_if(is_dropped);
        is_dropped
    }

    fn abandon(&self) {
        let mut flow = self.flow.lock();
        flow.is_abandoned = true;
        wake(&mut flow.writer, self.from);
    }
}

fn wake(waker: &mut Option<Waker>, node: &Node) {
    if let Some(waker) = waker.take() {
        waker.wake();
        node.nudge();
    }
}

struct Stream {
    outgoing: Arc<Pipe>,
    incoming: Arc<Pipe>,
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.outgoing.send(|flow| flow.is_closed = true);
        self.incoming.abandon();
    }
}

impl AsyncRead for Stream {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let flow = &mut *self.incoming.flow.lock();
        if flow.arrived == 0 && !flow.close_has_arrived {
            flow.reader = Some(context.waker().clone());
            return Poll::Pending;
        }
        let len = flow.arrived.min(buffer.remaining());
        buffer.put_slice(&flow.bytes.make_contiguous()[..len]);
        flow.bytes.drain(..len);
        flow.arrived -= len;
        wake(&mut flow.writer, self.incoming.from);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Stream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let mut flow = self.outgoing.flow.lock();
        if flow.is_abandoned {
            return Poll::Ready(Ok(bytes.len()));
        }
        let len = bytes.len().min(self.outgoing.from.world.window - flow.bytes.len());
        if len == 0 {
            flow.writer = Some(context.waker().clone());
            return Poll::Pending;
        }
        drop(flow);
        self.outgoing.send(|flow| flow.bytes.extend(&bytes[..len]));
        Poll::Ready(Ok(len))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        self.outgoing.send(|flow| flow.is_closed = true);
        Poll::Ready(Ok(()))
    }
}
