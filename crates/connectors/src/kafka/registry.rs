//! A client of a Confluent schema registry.
//!
//! > Only the registry's own word about a schema is final. Any other failure is an outage, which may pass.

use std::collections::BTreeSet;
use std::time::Duration;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::header::CONTENT_TYPE;
use reqwest::{Certificate, Client, StatusCode, redirect};
use seamline_core::{Error, Result, SqlState};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::options::{Options, invalid};

/// The registry can't be reached, or won't serve.
pub const OUTAGE: SqlState = SqlState::new("08001");

const TIMEOUT: Duration = Duration::from_secs(10);
/// The most bytes of one schema, with all that it refers to.
pub const MAX_SCHEMA_BYTES: usize = 2 << 20;
/// An answer has its schema in a string, with escapes.
const MAX_ANSWER_BYTES: usize = 4 * MAX_SCHEMA_BYTES;
const MAX_REFERENCES: usize = 500;
const SCHEMA_NOT_FOUND: u32 = 40403;
const PASSWORD: &str = "schema_registry_password";
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.');

#[derive(Clone, Serialize, Deserialize)]
pub struct Registry {
    url: String,
    username: Option<String>,
    password: Option<String>,
    /// In PEM.
    authorities: Option<String>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Answer {
    schema: Option<String>,
    #[serde(rename = "schemaType")]
    kind: Option<String>,
    references: Option<Vec<Reference>>,
    error_code: u32,
    id: Option<u32>,
    message: Option<String>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
struct Reference {
    subject: String,
    version: i32,
}

impl Registry {
    /// Takes the option `schema_registry`, and those whose names begin so.
    pub fn new(options: &mut Options) -> Result<Self> {
        let url = options.required("schema_registry")?;
        let is_http = url::Url::parse(&url).is_ok_and(|url| matches!(url.scheme(), "http" | "https"));
        if !is_http || url.contains(['@', '?', '#']) {
            return Err(invalid("schema_registry is an http or https URL; credentials go in schema_registry_username"));
        }
        let (username, password) = (options.text("schema_registry_username"), options.secret(PASSWORD));
        let authorities = options.text("schema_registry_ca");
        let is_pem = |pem: &String| Certificate::from_pem_bundle(pem.as_bytes()).is_ok_and(|all| !all.is_empty());
        if password.is_some() && username.is_none() {
            return Err(invalid("schema_registry_password needs schema_registry_username"));
        } else if !authorities.iter().all(is_pem) {
            return Err(invalid("schema_registry_ca is the text of certificates in PEM, never a path"));
        }
        Ok(Self { url: url.trim_end_matches('/').into(), username, password, authorities })
    }

    /// The option that is never shown, with its value.
    pub fn secret(&self) -> Option<(&'static str, String)> {
        Some((PASSWORD, self.password.clone()?))
    }

    /// The text of a schema of this `kind`, such as `AVRO`, behind those of all that it refers to. The inner error says why there
    /// is no such schema. The id is looked up in the context that has it under `subject`, or else in the URL's.
    pub async fn fetch(&self, subject: &str, id: u32, kind: &str) -> Result<Result<Vec<String>, String>> {
        let (client, path) = (self.client()?, format!("schemas/ids/{id}"));
        let query = format!("subject={}", utf8_percent_encode(subject, ESCAPED));
        let (status, answer): (_, Answer) = match self.ask(&client, &format!("{path}?{query}"), None).await? {
            // Its writer may name subjects in another way.
            (StatusCode::NOT_FOUND, _) => self.ask(&client, &path, None).await?,
            found => found,
        };
        if answer.error_code == SCHEMA_NOT_FOUND {
            return Ok(Err("the registry doesn't have it".into()));
        }
        let found = answer.kind.clone().unwrap_or("AVRO".into());
        let mut open = vec![answer.into_schema().ok_or_else(|| unexpected(status, &path))?];
        if found != kind {
            return Ok(Err(format!("its type is {found}, and the table's format is for {kind}")));
        }
        if !open[0].1.is_empty() {
            let path = format!("{path}/subjects?{query}&deleted=true");
            match self.ask::<Vec<String>>(&client, &path, None).await? {
                (_, ref subjects) if let Some(own) = subjects.first() => qualify(&mut open[0].1, own),
                (status, _) if status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS => {
                    return Err(unexpected(status, &path));
                }
                // A registry without contexts may lack this path.
                _ => {}
            }
        }
        let (mut texts, mut seen, mut bytes) = (Vec::new(), BTreeSet::new(), open[0].0.len());
        while let Some((_, references)) = open.last_mut() {
            if bytes > MAX_SCHEMA_BYTES || seen.len().max(references.len()) > MAX_REFERENCES {
                return Ok(Err(format!("it has over {MAX_SCHEMA_BYTES} bytes, or {MAX_REFERENCES} references")));
            }
            match references.pop() {
                None => texts.extend(open.pop().map(|(text, _)| text)),
                Some(reference) if seen.insert(reference.clone()) => {
                    let path = format!("{}/{}?deleted=true", versions_of(&reference.subject), reference.version);
                    let (status, answer) = self.ask::<Answer>(&client, &path, None).await?;
                    let mut next = answer.into_schema().ok_or_else(|| unexpected(status, &path))?;
                    qualify(&mut next.1, &reference.subject);
                    bytes += next.0.len() + next.1.iter().map(|it| it.subject.len()).sum::<usize>();
                    open.push(next);
                }
                Some(_) => {}
            }
        }
        Ok(Ok(texts))
    }

    /// Makes an Avro schema a version of a subject, unless it is one already, and returns its id.
    pub async fn register(&self, subject: &str, schema: &str) -> Result<u32> {
        let body = serde_json::json!({"schema": schema}).to_string();
        let (status, Answer { id, message, .. }) = self.ask(&self.client()?, &versions_of(subject), Some(body)).await?;
        id.filter(|_| status.is_success()).ok_or_else(|| {
            let reason = message.unwrap_or(status.to_string());
            invalid(format!("the schema registry refuses the schema of \"{subject}\": {reason:.1000}"))
        })
    }

    fn client(&self) -> Result<Client> {
        let builder = Client::builder().timeout(TIMEOUT).redirect(redirect::Policy::none()).no_proxy();
        let client = match &self.authorities {
            Some(pem) => {
                Certificate::from_pem_bundle(pem.as_bytes()).and_then(|all| builder.tls_certs_only(all).build())
            }
            // The system may have no authorities, and they take long to load.
            None if self.url.starts_with("http:") => builder.tls_certs_only([]).build(),
            None => builder.build(),
        };
        client.map_err(|error| self.unreachable(&error))
    }

    /// Gets a path, or posts a `body` of JSON to it. What isn't a registry's answer counts as an empty one.
    async fn ask<T: DeserializeOwned + Default>(
        &self,
        client: &Client,
        path: &str,
        body: Option<String>,
    ) -> Result<(StatusCode, T)> {
        let url = format!("{}/{path}", self.url);
        let mut request = match body {
            Some(body) => client.post(url).header(CONTENT_TYPE, "application/vnd.schemaregistry.v1+json").body(body),
            None => client.get(url),
        };
        if let Some(username) = &self.username {
            request = request.basic_auth(username, self.password.as_ref());
        }
        let (mut response, mut answer) = (request.send().await.map_err(|error| self.unreachable(&error))?, Vec::new());
        while let Some(chunk) = response.chunk().await.map_err(|error| self.unreachable(&error))? {
            answer.extend_from_slice(&chunk);
            if answer.len() > MAX_ANSWER_BYTES {
                return Err(OUTAGE.error(format!("the schema registry's answer for {path} is too large")));
            }
        }
        Ok((response.status(), serde_json::from_slice(&answer).unwrap_or_default()))
    }

    fn unreachable(&self, mut error: &dyn std::error::Error) -> Error {
        while let Some(cause) = error.source() {
            error = cause;
        }
        OUTAGE.error(format!("the schema registry at {} can't be asked: {error}", self.url))
    }
}

impl Answer {
    fn into_schema(self) -> Option<(String, Vec<Reference>)> {
        Some((self.schema?, self.references.unwrap_or_default()))
    }
}

/// The subject under which Confluent's serializers register a topic's `key` or `value`.
pub fn subject(topic: &str, part: &str) -> String {
    format!("{topic}-{part}")
}

/// Puts the references that name no context in that of the subject that has them, which is written `:.context:name`.
fn qualify(references: &mut [Reference], referrer: &str) {
    let Some((context, _)) = referrer.strip_prefix(":.").and_then(|rest| rest.split_once(':')) else { return };
    for reference in references.iter_mut().filter(|reference| !reference.subject.starts_with(":.")) {
        reference.subject = format!(":.{context}:{}", reference.subject);
    }
}

/// The path of a subject's versions.
fn versions_of(subject: &str) -> String {
    format!("subjects/{}/versions", utf8_percent_encode(subject, ESCAPED))
}

fn unexpected(status: StatusCode, path: &str) -> Error {
    OUTAGE.error(format!("the schema registry answers {status} for {path}, with no schema"))
}
