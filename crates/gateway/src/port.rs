//! What all doors have in common: a bounded number of connections, and TLS.

use std::convert::Infallible;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use rustls::ServerConfig;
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

/// A connection, encrypted or not. What is written may wait for a flush.
pub trait Socket: AsyncRead + AsyncWrite + Send + Sync + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Socket for T {}

/// Where a door listens.
pub struct Port {
    /// Those who come.
    pub connections: BoxStream<'static, io::Result<Box<dyn Socket>>>,
    /// If given, all clients must use it.
    pub tls: Option<Arc<ServerConfig>>,
    /// Whether other machines can reach it while nothing makes sure that they need a password, and nobody has said that
    /// this is meant. Then it turns the Internet away, and warns those whom it lets in without one.
    pub is_exposed: bool,
}

/// A port's TLS, if it has any.
#[derive(Clone)]
pub struct Tls(Option<TlsAcceptor>);

impl Port {
    /// A TCP port.
    pub fn new(listener: TcpListener, tls: Option<Arc<ServerConfig>>, is_exposed: bool) -> Self {
        let accept = move |(socket, client): (TcpStream, SocketAddr)| {
            if is_exposed && !is_near(client.ip()) && client.ip() != socket.local_addr()?.ip() {
                let reason = format!("{client} is on no private network: that takes --admin-password-file");
                return Err(io::Error::new(io::ErrorKind::PermissionDenied, reason));
            }
            socket.set_nodelay(true).map(|()| Box::new(socket) as _)
        };
        let connections =
            stream::poll_fn(move |context| listener.poll_accept(context).map(|it| Some(it.and_then(accept))));
        Self { connections: connections.boxed(), tls, is_exposed }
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
                // A stranger, or too few file descriptors. Neither must fill the log.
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

/// Whether it is in a range that the Internet doesn't route.
fn is_near(address: IpAddr) -> bool {
    match address.to_canonical() {
        IpAddr::V4(it) => {
            let is_shared_or_for_tests = matches!(it.octets(), [100, 64..128, ..] | [198, 18 | 19, ..]);
            it.is_loopback() || it.is_private() || it.is_link_local() || it.is_documentation() || is_shared_or_for_tests
        }
        IpAddr::V6(it) => it.is_loopback() || it.is_unique_local() || it.is_unicast_link_local(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_private_networks_are_near() {
        let near = "127.0.0.2 10.1.2.3 172.31.0.1 192.168.0.1 100.127.0.1 ::1 fd00::1 ::ffff:10.0.0.1";
        let far = "8.8.8.8 172.32.0.1 100.128.0.1 2606:4700::1 ::ffff:8.8.8.8";
        for (addresses, expected) in [(near, true), (far, false)] {
            addresses.split(' ').for_each(|it| assert_eq!(is_near(it.parse().unwrap()), expected, "{it}"));
        }
    }
}
