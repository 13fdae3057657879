//! SQL, over the PostgreSQL protocol. pgwire reads and writes the messages; what they mean is for a
//! [`Session`](crate::session::Session) to say.

mod cancel;
mod connection;
mod extended;
mod results;
mod wire;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use pgwire::messages::response::{GssEncResponse, SslResponse};
use pgwire::messages::startup::{Authentication, NegotiateProtocolVersion, Startup};
use pgwire::messages::{PgWireFrontendMessage as Frontend, SslNegotiationMetaMessage as Negotiation};
use seamline_core::cluster::Cluster;
use seamline_core::{Result, SqlState};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use self::cancel::Registry;
use self::connection::Connection;
use self::wire::{Failure, Wire, violation};
use crate::session::Settings;

const STARTUP_TIMEOUT: Duration = Duration::from_secs(60);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// Serves SQL clients until dropped, which closes their connections.
///
/// Joins, groups and sorts run in `queries`. If that is a runtime of its own, no query can keep this one from taking
/// writes, or from hearing that the query is cancelled.
pub async fn serve_sql(listener: TcpListener, cluster: Arc<dyn Cluster>, queries: Handle) -> io::Result<()> {
    let registry = Arc::new(Registry::default());
    let mut connections = JoinSet::new();
    loop {
        match listener.accept().await {
            Ok((socket, _)) => {
                drop(connections.spawn(serve(socket, cluster.clone(), queries.clone(), registry.clone())))
            }
            // Most likely out of file descriptors, which passes.
            Err(error) => {
                tracing::warn!(%error, "could not accept a SQL connection");
                sleep(ACCEPT_RETRY).await;
            }
        }
        while connections.try_join_next().is_some() {}
    }
}

async fn serve(socket: TcpStream, cluster: Arc<dyn Cluster>, queries: Handle, registry: Arc<Registry>) {
    let mut wire = Wire::new(socket);
    let served = async {
        let greeted = timeout(STARTUP_TIMEOUT, greet(&mut wire, &registry)).await.map_err(|_| Failure::Disconnected)?;
        let Some(settings) = greeted? else { return Ok(()) };
        let registration = registry.register()?;
        wire.send(Authentication::Ok);
        wire.send(registration.key_data());
        Connection::new(&mut wire, cluster, queries, settings, registration).serve().await
    };
    if let Err(Failure::Fatal(error) | Failure::Statement(error, _)) = served.await {
        wire.close(error).await;
    }
}

/// The settings that the client starts with; none if it only came to cancel another's statement.
async fn greet(wire: &mut Wire, registry: &Registry) -> Result<Option<Settings>, Failure> {
    loop {
        match wire.receive().await? {
            Frontend::SslNegotiation(Negotiation::PostgresSsl(_)) => wire.send(SslResponse::Refuse),
            Frontend::SslNegotiation(Negotiation::PostgresGss(_)) => wire.send(GssEncResponse::Refuse),
            Frontend::SslNegotiation(Negotiation::None) => {}
            Frontend::CancelRequest(request) => {
                registry.cancel(&request);
                return Ok(None);
            }
            Frontend::Startup(startup) => {
                let extensions: Vec<_> =
                    startup.parameters.keys().filter(|n| n.starts_with("_pq_.")).cloned().collect();
                if startup.protocol_number_minor > 0 || !extensions.is_empty() {
                    wire.send(NegotiateProtocolVersion::new(Startup::PROTOCOL_VERSION_3_0, extensions));
                }
                return Ok(Some(settings_of(&startup)?));
            }
            _ => return Err(violation("expected a startup message")),
        }
        wire.flush().await?;
    }
}

fn settings_of(startup: &Startup) -> Result<Settings> {
    let mut asked = Vec::new();
    for (name, value) in &startup.parameters {
        match name.as_str() {
            "user" => asked.push(("session_authorization".into(), value.clone())),
            "options" => asked.extend(options(value)?),
            "database" => {}
            _ if name.starts_with("_pq_.") => {}
            _ => asked.push((name.clone(), value.clone())),
        }
    }
    Settings::initial(asked.iter().map(|(name, value)| (name.as_str(), value.as_str())))
}

/// Reads `-c name=value --name=value ...`, in which a backslash makes a space part of a word.
fn options(line: &str) -> Result<Vec<(String, String)>> {
    let line = line.replace("\\ ", "\0");
    let setting = |word: &str| {
        let setting = word.strip_prefix("--").or(word.strip_prefix("-c")).unwrap_or(word).split_once('=');
        let (name, value) =
            setting.ok_or_else(|| SqlState::INVALID_ARGUMENT.error(format!("invalid option {word:?}")))?;
        Ok((name.replace('-', "_"), value.replace('\0', " ")))
    };
    line.split_whitespace().filter(|word| *word != "-c").map(setting).collect()
}
