//! How Seamline's own tools reach a worker: with stock libraries, as any client would.
//!
//! One PostgreSQL URL gives the credentials for SQL and for Flight. As with psql, `PGPASSWORD` and `PGSSLROOTCERT`
//! stand in for what it leaves out. TLS is used if and only if there is a root certificate, and is always verified.

use std::future::poll_fn;
use std::path::Path;
use std::time::Duration;
use std::{env, fmt};

use anyhow::{Context, Result, bail, ensure};
use arrow_flight::flight_service_client::FlightServiceClient;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use hyper_rustls::HttpsConnectorBuilder;
use hyper_util::client::legacy::connect::HttpConnector;
use percent_encoding::percent_decode_str;
use rustls::client::WantsClientCert;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, ConfigBuilder, RootCertStore};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_postgres::config::{Host, SslMode};
use tokio_postgres::{AsyncMessage, Client, Config, NoTls, Socket};
use tokio_postgres_rustls::MakeRustlsConnect;
use tokio_util::task::AbortOnDropHandle;
use tonic::metadata::AsciiMetadataValue;
use tonic::service::Interceptor;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::{Channel, Endpoint};
use tonic::{Request, Status};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// The `url` of a worker that `seamline up` has started, made to ignore `PGSSLROOTCERT`, which is then meant for another cluster.
/// Such a URL has options only if the worker has TLS.
pub fn local_url(url: &str) -> String {
    if url.contains('?') { url.to_owned() } else { format!("{url}?sslmode=disable") }
}

/// One worker, and the credentials for it.
#[derive(Clone)]
pub struct Target {
    sql: (String, u16),
    flight: String,
    user: String,
    password: String,
    tls: Option<ClientConfig>,
}

/// The task behind a SQL client. Dropping it cuts the connection at once.
pub type Connection = AbortOnDropHandle<Result<(), tokio_postgres::Error>>;

impl Target {
    /// Reads a URL. The Flight port is taken to follow the SQL port.
    pub fn parse(url: &str) -> Result<Self> {
        let (url, query) = url.split_once('?').unwrap_or((url, ""));
        let example = "give a URL with one host and port, such as postgresql://seamline@host:4567/seamline";
        let config: Config = url.parse().context(example)?;
        let ([Host::Tcp(host)], &[port]) = (config.get_hosts(), config.get_ports()) else { bail!(example) };

        let option = |name: &str| {
            let value = query.split('&').find_map(|pair| pair.strip_prefix(name)?.strip_prefix('='))?;
            Some(percent_decode_str(value).decode_utf8_lossy().into_owned())
        };
        let mode = option("sslmode").unwrap_or_else(|| "prefer".into());
        // `sslrootcert` or PGSSLROOTCERT turns on TLS, and verifies the worker; neither gain nor cost was measured. Off
        // because nodes have no TLS by default. Turn it on for a cluster that has --tls-cert. See journal/security.md.
        let root = option("sslrootcert").or_else(|| env::var("PGSSLROOTCERT").ok()).filter(|_| mode != "disable");
        let is_optional = matches!(&*mode, "disable" | "allow" | "prefer");
        ensure!(root.is_some() || is_optional, "sslmode={mode} needs sslrootcert, or PGSSLROOTCERT");
        let roots = root.map(|path| roots(path.as_ref())).transpose()?;

        let password = config.get_password().map(|password| String::from_utf8_lossy(password).into_owned());
        Ok(Self {
            sql: (host.clone(), port),
            flight: address(host, port.saturating_add(1)),
            user: config.get_user().unwrap_or("seamline").into(),
            // A password, in the URL or in PGPASSWORD, gets into a cluster that has users; there is no gain to measure.
            // There is none by default, as a new cluster is open. Give it from the first user on. See
            // journal/security.md.
            password: password.or_else(|| env::var("PGPASSWORD").ok()).unwrap_or_default(),
            tls: roots.map(|roots| trusting(roots).with_no_client_auth()),
        })
    }

    /// Another worker of the same cluster, from its two `host:port`s.
    pub fn sibling(&self, sql: &str, flight: &str) -> Result<Self> {
        let (host, port) = sql.rsplit_once(':').context("an address without a port")?;
        Ok(Self { sql: (host.trim_matches(['[', ']']).into(), port.parse()?), flight: flight.into(), ..self.clone() })
    }

    /// A SQL session, which ends when it is dropped and its statements are answered.
    pub async fn sql(&self) -> Result<Client, tokio_postgres::Error> {
        let (client, connection) = self.sql_with_connection().await?;
        drop(connection.detach());
        Ok(client)
    }

    /// A SQL session that can be cut off.
    pub async fn sql_with_connection(&self) -> Result<(Client, Connection), tokio_postgres::Error> {
        self.sql_with_notices(|_| ()).await
    }

    /// The same, and `on_notice` gets the text of each notice, before the answer that follows it.
    pub async fn sql_with_notices(
        &self,
        on_notice: impl Fn(&str) + Send + 'static,
    ) -> Result<(Client, Connection), tokio_postgres::Error> {
        let mut config = Config::new();
        config.host(&self.sql.0).port(self.sql.1).user(&self.user).password(&self.password).dbname("seamline");
        config.connect_timeout(CONNECT_TIMEOUT);
        let (client, task) = match &self.tls {
            Some(tls) => {
                let connecting = config.ssl_mode(SslMode::Require).connect(MakeRustlsConnect::new(tls.clone()));
                connecting.await.map(|(client, connection)| (client, tokio::spawn(drive(connection, on_notice))))?
            }
            None => config
                .connect(NoTls)
                .await
                .map(|(client, connection)| (client, tokio::spawn(drive(connection, on_notice))))?,
        };
        Ok((client, AbortOnDropHandle::new(task)))
    }

    /// A Flight client on a connection of its own.
    pub async fn flight(
        &self,
    ) -> Result<FlightServiceClient<InterceptedService<Channel, Basic>>, tonic::transport::Error> {
        let scheme = if self.tls.is_some() { "https" } else { "http" };
        let endpoint = Endpoint::from_shared(format!("{scheme}://{}", self.flight))?.connect_timeout(CONNECT_TIMEOUT);
        let channel = match &self.tls {
            Some(tls) => {
                let mut tcp = HttpConnector::new();
                tcp.enforce_http(false);
                tcp.set_nodelay(true);
                let https = HttpsConnectorBuilder::new().with_tls_config(tls.clone()).https_only().enable_http2();
                endpoint.connect_with_connector(https.wrap_connector(tcp)).await?
            }
            None => endpoint.connect().await?,
        };
        let header = format!("Basic {}", BASE64_STANDARD.encode(format!("{}:{}", self.user, self.password)));
        Ok(FlightServiceClient::with_interceptor(channel, Basic(header.parse().expect("Base64 is ASCII"))))
    }
}

/// Does a connection's I/O until it ends.
async fn drive(
    mut connection: tokio_postgres::Connection<Socket, impl AsyncRead + AsyncWrite + Unpin>,
    on_notice: impl Fn(&str),
) -> Result<(), tokio_postgres::Error> {
    while let Some(message) = poll_fn(|context| connection.poll_message(context)).await {
        if let AsyncMessage::Notice(notice) = message? {
            on_notice(notice.message());
        }
    }
    Ok(())
}

/// Its SQL address, and never its password.
impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&address(&self.sql.0, self.sql.1))
    }
}

/// Adds the credentials to each Flight call.
pub struct Basic(AsciiMetadataValue);

impl Interceptor for Basic {
    fn call(&mut self, mut request: Request<()>) -> Result<Request<()>, Status> {
        request.metadata_mut().insert("authorization", self.0.clone());
        Ok(request)
    }
}

/// The certificates in a PEM file, of which there must be one at least.
pub fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let all = CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let all = all.with_context(|| format!("can't read the certificates in {}", path.display()))?;
    ensure!(!all.is_empty(), "there is no certificate in {}", path.display());
    Ok(all)
}

/// The authorities in a PEM file.
pub fn roots(path: &Path) -> Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    certificates(path)?.into_iter().try_for_each(|certificate| roots.add(certificate))?;
    Ok(roots)
}

/// The start of a configuration for TLS that trusts these authorities alone.
pub fn trusting(roots: RootCertStore) -> ConfigBuilder<ClientConfig, WantsClientCert> {
    let builder = ClientConfig::builder_with_provider(default_provider().into()).with_safe_default_protocol_versions();
    builder.expect("the default provider has the default versions").with_root_certificates(roots)
}

/// `host:port`, with an IPv6 address in brackets.
pub fn address(host: &str, port: u16) -> String {
    if host.contains(':') && !host.starts_with('[') { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
}
