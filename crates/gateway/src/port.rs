//! What all doors have in common: a bounded number of connections, and TLS.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use rustls::ServerConfig;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::counters::Connected;
use crate::lobby::{Lobby, Visit};

/// On each port. It is above the limit on SQL sessions, so that one too many of those can be told why.
const MAX_CONNECTIONS: usize = 5000;
/// How long a stranger may hold one of them.
pub const LOGIN_TIMEOUT: Duration = Duration::from_secs(60);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);
/// Ends the session of a client whose machine has vanished, within two minutes, so that it lets go of its epoch.
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(60)).with_interval(Duration::from_secs(10)).with_retries(6);

/// A connection, encrypted or not. What is written may wait for a flush.
pub trait Socket: AsyncRead + AsyncWrite + Send + Sync + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Socket for T {}

/// Where a door listens.
pub struct Port {
    /// Those who come.
    pub connections: BoxStream<'static, io::Result<Box<dyn Socket>>>,
    /// If given, all clients must use it.
    pub tls: Option<Arc<ServerConfig>>,
}

/// A port's TLS, if it has any.
#[derive(Clone)]
pub struct Tls(Option<TlsAcceptor>);

impl Port {
    /// A TCP port.
    pub fn new(listener: TcpListener, tls: Option<Arc<ServerConfig>>) -> Self {
        let accept = |(socket, _): (TcpStream, SocketAddr)| {
            socket.set_nodelay(true)?;
            SockRef::from(&socket).set_tcp_keepalive(&KEEPALIVE)?;
            Ok(Box::new(socket) as _)
        };
        let connections =
            stream::poll_fn(move |context| listener.poll_accept(context).map(|it| Some(it.and_then(accept))));
        Self { connections: connections.boxed(), tls }
    }

    /// Runs `serve` for each connection, in a task that ends when this is dropped. `protocol` is its name in ALPN.
    pub(crate) async fn serve<F>(
        self,
        protocol: &str,
        lobby: Lobby,
        serve: impl Fn(Box<dyn Socket>, Tls, Visit) -> F + Clone + Send + 'static,
    ) -> Infallible
    where
        F: Future + Send + 'static,
    {
        let tls = Tls(self.tls.map(|config| {
            let mut config = Arc::unwrap_or_clone(config);
            config.alpn_protocols = vec![protocol.into()];
            Arc::new(config).into()
        }));
        let (mut arrivals, mut connections) = (self.connections.chain(stream::pending()), JoinSet::new());
        loop {
            let accepted = arrivals.next().await.expect("it never ends");
            while connections.try_join_next().is_some() {}
            match accepted {
                Ok(_) if connections.len() >= MAX_CONNECTIONS => {}
                Ok(socket) => {
                    let (serve, tls, connected) = (serve.clone(), tls.clone(), Connected::by(protocol));
                    let serving = lobby.host(socket, move |socket, visit| serve(Box::new(socket), tls, visit));
                    connections.spawn(serving.map(|()| drop(connected)));
                }
                // Too few file descriptors, which must not fill the log.
                Err(error) => {
                    tracing::warn!(protocol, %error, "could not accept a connection");
                    sleep(ACCEPT_RETRY).await;
                }
            }
        }
    }
}

impl Tls {
    pub fn is_on(&self) -> bool {
        self.0.is_some()
    }

    pub async fn secure(&self, socket: Box<dyn Socket>) -> io::Result<Box<dyn Socket>> {
        Ok(match &self.0 {
            Some(acceptor) => Box::new(timeout(HANDSHAKE_TIMEOUT, acceptor.accept(socket)).await??),
            None => socket,
        })
    }
}
