//! The real network: TCP, with or without TLS.
//!
//! TLS shows a dialer that it has reached the host that it meant, and keeps others from reading or changing what
//! follows. That either end belongs to the cluster is for the handshake to show.

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ServerConfig};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::{Connection, Network};

/// A node's certificate and whom it trusts, for either end of a connection.
#[derive(Clone)]
pub struct Tls {
    /// For those that it accepts.
    pub server: Arc<ServerConfig>,
    /// For those that it makes.
    pub client: Arc<ClientConfig>,
}

/// The real network.
pub struct Tcp {
    listener: TcpListener,
    tls: Option<Tls>,
}

impl Tcp {
    /// Listens with `listener`, on the [`Environment::runtime`](crate::Environment::runtime).
    pub fn new(listener: std::net::TcpListener, tls: Option<Tls>, runtime: &Handle) -> io::Result<Self> {
        let _inside = runtime.enter();
        listener.set_nonblocking(true)?;
        Ok(Self { listener: TcpListener::from_std(listener)?, tls })
    }
}

#[async_trait]
impl Network for Tcp {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Connection>> {
        let stream = without_delay(TcpStream::connect(address).await?)?;
        let Some(tls) = &self.tls else { return Ok(stream) };
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        Ok(Box::new(TlsConnector::from(tls.client.clone()).connect(name, stream).await?))
    }

    async fn accept(&self) -> io::Result<Box<dyn Connection>> {
        without_delay(self.listener.accept().await?.0)
    }

    async fn secure(&self, accepted: Box<dyn Connection>) -> io::Result<Box<dyn Connection>> {
        let Some(tls) = &self.tls else { return Ok(accepted) };
        Ok(Box::new(TlsAcceptor::from(tls.server.clone()).accept(accepted).await?))
    }
}

fn without_delay(stream: TcpStream) -> io::Result<Box<dyn Connection>> {
    stream.set_nodelay(true)?;
    Ok(Box::new(stream))
}
