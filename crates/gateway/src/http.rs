//! Probes for supervisors and load balancers.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::get;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use seamline_core::cluster::Cluster;

use crate::port::Port;

/// A probe should hear "no" before its own patience ends.
const READY_TIMEOUT: Duration = Duration::from_secs(2);

/// Serves `/health` (the process is up) and `/ready` (it can serve a read) until dropped. A coordinator has no
/// `cluster`, and is ready as soon as it is up.
pub async fn serve_http(port: Port, cluster: Option<Arc<dyn Cluster>>) -> Infallible {
    let routes = Router::new().route("/health", get(async || "ok\n")).route("/ready", get(ready));
    let service = TowerToHyperService::new(routes.with_state(cluster));
    port.serve("http/1.1", |socket, tls| {
        let service = service.clone();
        async move {
            let socket = TokioIo::new(tls.secure(socket).await.ok()?);
            http1::Builder::new().timer(TokioTimer::new()).serve_connection(socket, service).await.ok()
        }
    })
    .await
}

async fn ready(State(cluster): State<Option<Arc<dyn Cluster>>>) -> (StatusCode, String) {
    let Some(cluster) = cluster else { return (StatusCode::OK, "ready\n".into()) };
    match tokio::time::timeout(READY_TIMEOUT, cluster.snapshot()).await {
        Ok(Ok(snapshot)) => (StatusCode::OK, format!("ready at epoch {}\n", snapshot.epoch())),
        Ok(Err(error)) => (StatusCode::SERVICE_UNAVAILABLE, format!("not ready: {}\n", error.message)),
        Err(_) => (StatusCode::SERVICE_UNAVAILABLE, "not ready: the latest commit is not known\n".into()),
    }
}
