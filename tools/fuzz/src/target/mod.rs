//! The decoders, and valid inputs for each.

mod block;
mod flight;
mod inner;
mod postgres;

use crate::mutate::Input;
use crate::rig::Rig;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Target {
    /// The PostgreSQL protocol, with the statements and parameters in it
    Postgres,
    /// Its start and SCRAM, on a cluster with users
    Login,
    /// COPY in text, CSV, binary and JSON
    Copy,
    /// Flight's DoPut, with Arrow's IPC format
    Flight,
    /// The console and the probes
    Http,
    /// The handshake between nodes, and all their messages
    Peer,
    /// Manifests, the catalog and entries of the log, of each format, beneath their checksums
    Manifest,
    /// The blocks that runs are made of, likewise
    Block,
}

impl Target {
    /// Sets the cluster up, and returns the valid inputs.
    pub async fn prepare(self, rig: &Rig) -> Vec<Input> {
        postgres::create_table(rig).await;
        match self {
            Self::Postgres => postgres::conversations(),
            Self::Login => postgres::logins(rig).await,
            Self::Copy => postgres::copies(rig).await,
            Self::Flight => flight::streams(rig).await,
            Self::Http => requests(),
            Self::Peer => inner::messages(rig).await,
            Self::Manifest => inner::documents(rig).await,
            Self::Block => block::blocks(),
        }
    }

    /// Returns the answer, in words.
    pub async fn feed(self, rig: &Rig, input: &Input) -> String {
        match self {
            Self::Postgres | Self::Login => postgres::converse(rig, input).await,
            Self::Copy => postgres::copy(rig, input).await,
            Self::Flight => flight::put(rig, input).await,
            Self::Http => request(rig, input).await,
            Self::Peer => inner::message(rig, input).await,
            Self::Manifest => inner::document(rig, input).await,
            Self::Block => block::unpack(input),
        }
    }
}

fn requests() -> Vec<Input> {
    let host = "Host: localhost:1";
    let (origin, credentials) = ("Origin: http://localhost:1", "Authorization: Basic c2VhbWxpbmU6eA==");
    let requests: [&[&str]; 7] = [
        &["GET /health HTTP/1.1", host, ""],
        &["GET /ready?x=%20 HTTP/1.0", "Connection: keep-alive", "Host: [::1]", ""],
        &["GET /metrics HTTP/1.1", host, credentials, ""],
        &["HEAD http://localhost/console.js HTTP/1.1", host, ""],
        &["OPTIONS /api/sql HTTP/1.1", host, origin, ""],
        &[
            "POST /api/sql HTTP/1.1",
            host,
            origin,
            "Content-Type: application/json",
            r#"{"sql": "SELECT * FROM t; SHOW all"}"#,
        ],
        &["POST /api/sql HTTP/1.1", host, "Transfer-Encoding: chunked", "Expect: 100-continue", "2\r\n{}\r\n0\r\n\r\n"],
    ];
    requests.iter().map(|lines| lines.iter().map(|line| line.as_bytes().to_vec()).collect()).collect()
}

/// The parts are the lines of the head, and then the body.
async fn request(rig: &Rig, input: &Input) -> String {
    let (body, head) = input.split_last().expect("no input is empty");
    let length = format!("\r\nConnection: close\r\nContent-Length: {}\r\n\r\n", body.len());
    let answer = rig.http.exchange(&[&head.join(&b"\r\n"[..]), length.as_bytes(), body].concat()).await;
    let answer = String::from_utf8_lossy(&answer).replace('"', " ");
    format!("{} {}", answer.lines().next().unwrap_or_default(), answer.lines().last().unwrap_or_default())
}
