//! SQL, over the PostgreSQL protocol. pgwire reads and writes the messages; what they mean is for a
//! [`Session`](crate::session::Session) to say.

mod connection;
mod results;
mod scram;
mod wire;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use pgwire::messages::response::{GssEncResponse, SslResponse};
use pgwire::messages::startup::{BackendKeyData, NegotiateProtocolVersion, SecretKey, Startup};
use pgwire::messages::{PgWireFrontendMessage as Frontend, SslNegotiationMetaMessage as Negotiation};
use seamline_core::cluster::Sessions;
use seamline_core::login::Login;
use seamline_core::memory::{Account, Kind};
use seamline_core::{Catalog, Result, SqlState};
use tokio::time::timeout;

use self::connection::Connection;
use self::wire::{Failure, Wire, violation};
use crate::gateway::Gateway;
use crate::lobby::{Lobby, Visit};
use crate::port::{LOGIN_TIMEOUT, Port, Socket, Tls};
use crate::session::Settings;

/// How long a connection waits to learn whether the cluster is open.
const OPEN_TIMEOUT: Duration = Duration::from_millis(500);
const INVALID_AUTHORIZATION: SqlState = SqlState::new("28000");

/// Serves SQL clients until dropped, which closes their connections.
pub async fn serve_sql(port: Port, gateway: Arc<Gateway>) -> Infallible {
    let lobby = Lobby::within(gateway.memory_bytes);
    port.serve("postgresql", lobby, move |socket, tls, visit| {
        Account::open(Kind::Client).run(serve(socket, tls, visit, gateway.clone()))
    })
    .await
}

async fn serve(socket: Box<dyn Socket>, tls: Tls, visit: Visit, gateway: Arc<Gateway>) {
    let mut wire = Wire::new(socket);
    let served = async {
        let greeted = timeout(LOGIN_TIMEOUT, async {
            let startup = greet(&mut wire, &tls, &gateway).await?;
            let (admitted, mut settings) = (log_in(&mut wire, &gateway, &startup).await?, settings_of(&startup)?);
            admitted.iter().for_each(|(login, catalog)| settings.adopt(catalog, login));
            Ok::<_, Failure>((admitted.map(|(login, _)| login), settings))
        });
        let (login, settings) = greeted.await.map_err(|_| Failure::Disconnected)??;
        let (gate, login) = (login.is_none().then_some(&gateway.gate), login.unwrap_or(Login::Anonymous));
        let registration = gateway.sessions.register(login.name())?;
        wire.welcome();
        wire.send(BackendKeyData::new(registration.pid, SecretKey::I32(registration.secret())));
        let terminated = registration.terminated();
        // Boxed, so that its state takes no memory before a login.
        let serving = Box::pin(Connection::new(&mut wire, &gateway, login, settings, registration).serve(gate, visit));
        tokio::select! {
            biased;
            error = terminated => Err(Failure::Fatal(error)),
            served = serving => served,
        }
    };
    if let Err(Failure::Fatal(error) | Failure::Statement(error, _)) = served.await {
        wire.close(error).await;
    }
}

/// Agrees on encryption and on a version. A client may also have come only to cancel another's statement.
async fn greet(wire: &mut Wire, tls: &Tls, gateway: &Gateway) -> Result<Startup, Failure> {
    let mut needs_tls = tls.is_on();
    loop {
        match wire.receive().await? {
            Frontend::SslNegotiation(Negotiation::PostgresSsl(_)) if needs_tls => {
                wire.start_tls(tls).await?;
                needs_tls = false;
            }
            Frontend::SslNegotiation(Negotiation::PostgresSsl(_)) => wire.send(SslResponse::Refuse),
            Frontend::SslNegotiation(Negotiation::PostgresGss(_)) => wire.send(GssEncResponse::Refuse),
            Frontend::SslNegotiation(Negotiation::None) => {}
            // Most drivers send this in the clear, whatever their session does.
            Frontend::CancelRequest(request) => {
                if let Some(secret) = request.secret_key.as_i32()
                    && !gateway.sessions.cancel(request.pid, secret)
                {
                    gateway.cluster.forward_cancel(request.pid, secret).await;
                }
                return Err(Failure::Disconnected);
            }
            Frontend::Startup(_) if needs_tls => {
                return Err(INVALID_AUTHORIZATION.error("this node takes only TLS: use sslmode=verify-full").into());
            }
            Frontend::Startup(startup) => {
                let extensions: Vec<_> =
                    startup.parameters.keys().filter(|n| n.starts_with("_pq_.")).cloned().collect();
                if startup.protocol_number_minor > 0 || !extensions.is_empty() {
                    wire.send(NegotiateProtocolVersion::new(Startup::PROTOCOL_VERSION_3_0, extensions));
                }
                return Ok(startup);
            }
            _ => return Err(violation("expected a startup message")),
        }
        wire.flush().await?;
    }
}

/// The login, and the catalog that allows it.
///
/// None if the cluster may be open, but doesn't say so soon. The client is then connected without being let in, as drivers
/// try a statement again more readily than a connection.
async fn log_in(
    wire: &mut Wire,
    gateway: &Gateway,
    startup: &Startup,
) -> Result<Option<(Login, Arc<Catalog>)>, Failure> {
    let catalog = if gateway.gate.may_be_open() {
        let Ok(Ok(catalog)) = timeout(OPEN_TIMEOUT, gateway.gate.catalog()).await else { return Ok(None) };
        catalog
    } else {
        gateway.gate.catalog().await?
    };
    let login = match gateway.gate.challenge(&catalog, startup.parameters.get("user").map_or("", String::as_str))? {
        Some(challenge) => scram::authenticate(wire, challenge).await?,
        None => Login::Anonymous,
    };
    Ok(Some((login, catalog)))
}

/// The settings that a client asks for.
fn settings_of(startup: &Startup) -> Result<Settings> {
    let mut asked = Vec::new();
    for (name, value) in &startup.parameters {
        match name.as_str() {
            "options" => asked.extend(options(value)?),
            "user" | "database" => {}
            _ if name.starts_with("_pq_.") => {}
            _ => asked.push((name.clone(), value.clone())),
        }
    }
    let user = startup.parameters.get("user").map_or("seamline", String::as_str);
    Settings::initial(user, asked.iter().map(|(name, value)| (name.as_str(), value.as_str())))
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
