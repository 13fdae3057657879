//! What all doors have in common: a bounded number of connections, and TLS.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use rustls::ServerConfig;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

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
    /// Its socket.
    pub listener: TcpListener,
    /// If given, all clients must use it.
    pub tls: Option<Arc<ServerConfig>>,
}

/// A port's TLS, if it has any.
#[derive(Clone)]
pub struct Tls(Option<TlsAcceptor>);

impl Port {
    /// Runs `serve` for each connection, in a task that ends when this is dropped. `protocol` is its name in ALPN.
    pub(crate) async fn serve<F>(self, protocol: &str, serve: impl Fn(TcpStream, Tls) -> F) -> Infallible
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        let tls = Tls(self.tls.map(|config| {
            let mut config = Arc::unwrap_or_clone(config);
            config.alpn_protocols = vec![protocol.into()];
            Arc::new(config).into()
        }));
        let mut connections = JoinSet::new();
        loop {
            let accepted = self.listener.accept().await;
            while connections.try_join_next().is_some() {}
            match accepted {
                Ok(_) if connections.len() >= MAX_CONNECTIONS => {}
                Ok((socket, _)) => {
                    // If this fails the socket is dead, as the first read will find.
                    let _ = socket.set_nodelay(true);
                    connections.spawn(serve(socket, tls.clone()));
                }
                // Most likely out of file descriptors, which passes.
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

    pub async fn secure(&self, socket: impl Socket + 'static) -> io::Result<Box<dyn Socket>> {
        Ok(match &self.0 {
            Some(acceptor) => Box::new(timeout(HANDSHAKE_TIMEOUT, acceptor.accept(socket)).await??),
            None => Box::new(socket),
        })
    }
}
