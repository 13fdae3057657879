//! The HTTP port: probes, metrics, and the console with the one call that it makes.
//!
//! The probes and the console's own files are for anyone. All else takes a user's password, which a browser is never
//! asked to remember, so no other site can make it send one. A cluster without users is kept from other sites by the
//! `Origin` that a browser adds, and by the `Host`: a site can point its own name at this address, but can't hide it.

mod metrics;
mod sql;

use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{DefaultBodyLimit, FromRequestParts, State};
use axum::http::header::{self, HeaderMap, HeaderValue};
use axum::http::request::Parts;
use axum::http::uri::Authority;
use axum::http::{StatusCode, Uri};
use axum::middleware::map_response;
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::{get, post};
use futures::future::BoxFuture;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use seamline_core::login::Login;
use seamline_core::{Error, Result, SqlState};
use tokio::time::timeout;

use crate::gateway::Gateway;
use crate::guard::on_own_account;
use crate::lobby::{Lobby, Visit};
use crate::port::Port;

/// A probe or a scraper should hear "no" before its own timeout ends.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_HEAD_BYTES: usize = 16 << 10;
const MAX_BODY_BYTES: usize = 1 << 20;

const SCRIPT: &str = "text/javascript; charset=utf-8";
const FILES: [(&str, &str, &str); 11] = [
    ("/", "text/html; charset=utf-8", include_str!("console/index.html")),
    ("/console.css", "text/css; charset=utf-8", include_str!("console/console.css")),
    ("/icon.svg", "image/svg+xml", include_str!("console/icon.svg")),
    ("/console.js", SCRIPT, include_str!("console/console.js")),
    ("/backfills.js", SCRIPT, include_str!("console/backfills.js")),
    ("/charts.js", SCRIPT, include_str!("console/charts.js")),
    ("/cluster.js", SCRIPT, include_str!("console/cluster.js")),
    ("/draw.js", SCRIPT, include_str!("console/draw.js")),
    ("/graph.js", SCRIPT, include_str!("console/graph.js")),
    ("/page.js", SCRIPT, include_str!("console/page.js")),
    ("/query.js", SCRIPT, include_str!("console/query.js")),
];

struct Site {
    gateway: Arc<Gateway>,
    host: String,
}

/// Serves a worker's HTTP port until dropped. `host` is the name that the worker goes by.
pub async fn serve_http(port: Port, gateway: Arc<Gateway>, host: String) -> Infallible {
    let mut routes = Router::new()
        .route("/ready", get(ready))
        .route("/metrics", get(metrics::scrape))
        .route("/api/sql", post(sql::run).layer(DefaultBodyLimit::max(MAX_BODY_BYTES)));
    for (path, kind, text) in FILES {
        routes = routes.route(path, get(async move || ([(header::CONTENT_TYPE, kind)], text)));
    }
    serve(port, Lobby::within(gateway.memory_bytes), routes.with_state(Arc::new(Site { gateway, host }))).await
}

/// Serves a coordinator's. It is ready while `check_ready` passes, and sends all other requests to the worker whose HTTP
/// address `find_worker` gives.
pub async fn serve_signpost(
    port: Port,
    check_ready: impl Fn() -> BoxFuture<'static, Result<()>> + Clone + Send + Sync + 'static,
    find_worker: impl Fn() -> BoxFuture<'static, Result<String>> + Clone + Send + Sync + 'static,
) -> Infallible {
    let scheme = if port.tls.is_some() { "https" } else { "http" };
    let redirect = async move |uri: Uri| {
        let worker = find_worker().await.map_err(refusal)?;
        Ok::<_, Refusal>(Redirect::temporary(&format!("{scheme}://{worker}/{}", uri.path().trim_start_matches('/'))))
    };
    let ready = async move || match check_ready().await {
        Ok(()) => (StatusCode::OK, "ready\n".to_owned()),
        Err(error) => (StatusCode::SERVICE_UNAVAILABLE, format!("{}\n", error.message)),
    };
    serve(port, Lobby::within(0), Router::new().route("/ready", get(ready)).fallback(redirect)).await
}

async fn serve(port: Port, lobby: Lobby, routes: Router) -> Infallible {
    let service = TowerToHyperService::new(routes.route("/health", get(async || "ok\n")).layer(map_response(confine)));
    port.serve("http/1.1", lobby, move |socket, tls, visit| {
        let service = service.clone();
        let service = service_fn(move |mut request: hyper::Request<Incoming>| {
            request.extensions_mut().insert(visit.clone());
            service.call(request)
        });
        on_own_account(async move {
            let socket = TokioIo::new(tls.secure(socket).await.ok()?);
            let mut http = http1::Builder::new();
            http.timer(TokioTimer::new()).max_buf_size(MAX_HEAD_BYTES).serve_connection(socket, service).await.ok()
        })
    })
    .await
}

/// Has a browser load nothing from elsewhere into our page, and our page into nothing.
async fn confine(mut response: Response) -> Response {
    let policy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";
    let headers = [
        (header::CONTENT_SECURITY_POLICY, policy),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    response.headers_mut().extend(headers.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}

async fn ready(State(site): State<Arc<Site>>) -> impl IntoResponse {
    let cluster = &site.gateway.cluster;
    let reading = async {
        cluster.check_included()?;
        cluster.snapshot().await
    };
    match timeout(PROBE_TIMEOUT, reading).await {
        Ok(Ok(snapshot)) => (StatusCode::OK, format!("ready at epoch {}\n", snapshot.epoch())),
        Ok(Err(error)) => (StatusCode::SERVICE_UNAVAILABLE, format!("not ready: {}\n", error.message)),
        Err(_) => (StatusCode::SERVICE_UNAVAILABLE, "not ready: the latest commit is not known\n".into()),
    }
}

type Refusal = (StatusCode, String);

fn refusal(error: Error) -> Refusal {
    let status = match error.state {
        SqlState::UNAUTHENTICATED => StatusCode::UNAUTHORIZED,
        SqlState::FORBIDDEN => StatusCode::FORBIDDEN,
        SqlState::INVALID_ARGUMENT => StatusCode::BAD_REQUEST,
        _ => StatusCode::SERVICE_UNAVAILABLE,
    };
    (status, error.message + "\n")
}

/// A handler that takes this is reached only by those who have a login.
struct Admitted(Login);

impl FromRequestParts<Arc<Site>> for Admitted {
    type Rejection = Refusal;

    async fn from_request_parts(
        Parts { headers, extensions, .. }: &mut Parts,
        site: &Arc<Site>,
    ) -> Result<Self, Refusal> {
        let host = text(headers, header::HOST);
        let origin = text(headers, header::ORIGIN).split_once("://").map(|(_, authority)| authority);
        if headers.contains_key(header::ORIGIN) && origin != Some(host) {
            return Err(refusal(SqlState::FORBIDDEN.error("pages from elsewhere can't use this node")));
        }
        match site.gateway.gate.admit(headers).await.map_err(refusal)? {
            Login::Anonymous if !site.goes_by(host) => {
                let message =
                    format!("a cluster without users answers only to an IP address, localhost or {}", site.host);
                Err(refusal(SqlState::FORBIDDEN.error(message)))
            }
            login => {
                extensions.get::<Visit>().expect("each request has its connection's").end();
                Ok(Self(login))
            }
        }
    }
}

impl Site {
    fn goes_by(&self, authority: &str) -> bool {
        authority.parse::<Authority>().is_ok_and(|authority| {
            let name = authority.host().trim_matches(['[', ']']);
            name.parse::<IpAddr>().is_ok() || ["localhost", &self.host].iter().any(|own| name.eq_ignore_ascii_case(own))
        })
    }
}

fn text(headers: &HeaderMap, name: header::HeaderName) -> &str {
    headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default()
}
