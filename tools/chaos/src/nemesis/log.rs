//! Backups of the commit log, taken and put back behind the cluster's back: a folder's files, or etcd's one key.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

/// The commit log as it once was.
pub enum Backup {
    /// The log's folder, and the name and contents of its latest entry.
    Folder { log: PathBuf, number: String, value: Vec<u8> },
    /// A member's address, and the key with its value, both in base 64.
    Etcd { member: String, key: String, value: Value },
}

impl Backup {
    /// `meta` is the log's folder, or its `etcd://` URL.
    pub async fn take(meta: &str) -> Result<Self> {
        if let Some(location) = meta.strip_prefix("etcd://") {
            let (members, prefix) = location.split_once('/').unwrap_or((location, ""));
            let member = members.split(',').next().unwrap_or_default().to_owned();
            let key = BASE64_STANDARD.encode(format!("/{}/commit", prefix.trim_matches('/')));
            let value = post(&member, "range", json!({ "key": key })).await?["kvs"][0]["value"].take();
            return Ok(Self::Etcd { member, key, value });
        }
        let log = Path::new(meta).join("log");
        loop {
            let names = fs::read_dir(&log)?.filter_map(|entry| entry.ok()?.file_name().into_string().ok());
            let number = names.max_by_key(|name| name.parse::<u64>().ok()).context("the log is empty")?;
            // It may have been trimmed meanwhile.
            if let Ok(value) = fs::read(log.join(&number).join("value")) {
                return Ok(Self::Folder { log, number, value });
            }
        }
    }

    /// No coordinator may be running.
    pub async fn restore(self) -> Result<()> {
        match self {
            Self::Etcd { member, key, value } => {
                drop(post(&member, "put", json!({ "key": key, "value": value })).await?)
            }
            Self::Folder { log, number, value } => {
                let (restored, lost) = (log.with_extension("restored"), log.with_extension("lost"));
                fs::create_dir_all(restored.join(&number))?;
                fs::write(restored.join(&number).join("value"), value)?;
                fs::rename(&log, &lost)?;
                fs::rename(&restored, &log)?;
                fs::remove_dir_all(lost)?;
            }
        }
        Ok(())
    }
}

/// One call of etcd's JSON gateway.
async fn post(member: &str, call: &str, body: Value) -> Result<Value> {
    let (mut socket, body, mut answer) = (TcpStream::connect(member).await?, body.to_string(), String::new());
    let request = format!("POST /v3/kv/{call} HTTP/1.0\r\nContent-Length: {}\r\n\r\n{body}", body.len());
    socket.write_all(request.as_bytes()).await?;
    socket.read_to_string(&mut answer).await?;
    Ok(serde_json::from_str(answer.split_once("\r\n\r\n").context("etcd's answer has no body")?.1)?)
}
