//! A client of Iceberg's REST catalog protocol.
//!
//! > Requests go only to paths beneath the address that was given, whatever the catalog answers. No error has a credential.

use std::collections::BTreeMap;
use std::time::Duration;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use reqwest::header::CONTENT_TYPE;
use reqwest::{Client, RequestBuilder, StatusCode, redirect};
use seamline_core::{Error, Result, SqlState};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use url::{Url, form_urlencoded};

use super::metadata::{Head, Metadata};
use crate::{damaged, unsupported};

const UNREACHABLE: SqlState = SqlState::new("08001");
const TIMEOUT: Duration = Duration::from_secs(30);
const MAX_ANSWER_BYTES: usize = 64 << 20;
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_');
/// What joins the levels of a namespace, unless the catalog says otherwise.
const UNIT_SEPARATOR: &str = "%1F";

/// How a client proves who it is.
#[derive(Clone, Serialize, Deserialize)]
pub enum Login {
    /// It doesn't.
    Anonymous,
    /// By a bearer token.
    Token(String),
    /// By OAuth2's client credentials, which the catalog exchanges for a token.
    Client {
        /// `id:secret`, or only the secret.
        credential: String,
        /// By default `catalog`.
        scope: Option<String>,
    },
}

/// A session with a catalog.
pub struct Catalog {
    client: Client,
    /// Without a slash at its end.
    address: String,
    token: Option<String>,
    /// What is removed from the catalog's messages.
    secrets: Vec<String>,
    /// Its settings for the warehouse.
    settings: BTreeMap<String, Value>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Configuration {
    defaults: Option<BTreeMap<String, Value>>,
    overrides: Option<BTreeMap<String, Value>>,
}

/// The answer to a request for a table, without its metadata.
#[derive(Default, Deserialize)]
#[serde(default, rename_all = "kebab-case")]
struct Outline {
    metadata: Option<Head>,
    config: Value,
    read_restrictions: Value,
}

/// The rest of that answer.
#[derive(Deserialize)]
struct Loaded {
    metadata: Metadata,
}

impl Catalog {
    /// An address in one spelling, without a slash at its end. None unless it is an HTTP URL without a login or a query.
    pub fn normalized(address: &str) -> Option<String> {
        let url = Url::parse(address).ok().filter(|url| matches!(url.scheme(), "http" | "https"))?;
        (!address.contains(['@', '?', '#']) && stays_beneath(url.path()))
            .then(|| url.as_str().trim_end_matches('/').into())
    }

    /// Logs in at a [normalized](Self::normalized) address, and fetches the settings for a warehouse.
    pub async fn connect(address: &str, warehouse: Option<&str>, login: Login) -> Result<Self> {
        let builder = Client::builder().timeout(TIMEOUT).redirect(redirect::Policy::none()).no_proxy();
        // The system may have no authorities, and they take long to load.
        let builder = if address.starts_with("http:") { builder.tls_certs_only([]) } else { builder };
        let client =
            builder.build().map_err(|error| UNREACHABLE.error(format!("no HTTP client can be made: {error}")))?;
        let mut catalog =
            Self { client, address: address.into(), token: None, secrets: Vec::new(), settings: BTreeMap::new() };
        catalog.token = match login {
            Login::Anonymous => None,
            Login::Token(token) => Some(token),
            Login::Client { credential, scope } => Some(catalog.exchange(&credential, scope.as_deref()).await?),
        };
        catalog.secrets.extend(catalog.token.clone());
        let query =
            warehouse.map(|name| format!("?warehouse={}", utf8_percent_encode(name, ESCAPED))).unwrap_or_default();
        let answer =
            catalog.ask(catalog.client.get(format!("{address}/v1/config{query}")), "give its settings").await?;
        let Configuration { defaults, overrides } = serde_json::from_slice(&answer).unwrap_or_default();
        catalog.settings.extend(defaults.into_iter().chain(overrides).flatten());
        Ok(catalog)
    }

    /// The URLs of the list of tables that has the one with a `name` such as `shop.orders`, and of that table.
    fn urls(&self, name: &str) -> Result<[String; 2]> {
        let levels = Vec::from_iter(name.split('.').map(|level| utf8_percent_encode(level, ESCAPED).to_string()));
        let Some((table, namespace)) =
            levels.split_last().filter(|it| !it.1.is_empty() && !levels.contains(&String::new()))
        else {
            return Err(SqlState::INVALID_ARGUMENT.error("in a catalog, name the table as 'namespace.table'"));
        };
        let prefix = self.setting("prefix").map(|prefix| format!("{}/", prefix.trim_matches('/'))).unwrap_or_default();
        let namespace = namespace.join(self.setting("namespace-separator").unwrap_or(UNIT_SEPARATOR));
        let path = format!("v1/{prefix}namespaces/{namespace}/tables");
        if !stays_beneath(&format!("{path}/{table}")) {
            return Err(
                SqlState::FORBIDDEN.error(format!("the settings of the catalog {} lead out of it", self.address))
            );
        }
        Ok([format!("{}/{path}", self.address), format!("{}/{path}/{table}", self.address)])
    }

    fn setting(&self, name: &str) -> Option<&str> {
        self.settings.get(name).and_then(Value::as_str).filter(|it| !it.is_empty())
    }

    /// The answer to a request for a table.
    pub(super) async fn get_table(&self, name: &str) -> Result<Vec<u8>> {
        let [_, table] = self.urls(name)?;
        self.ask(self.client.get(table), &format!("give the table \"{name}\"")).await
    }

    /// The answer to a `CreateTableRequest`.
    pub(super) async fn create_table(&self, name: &str, request: &Value) -> Result<Vec<u8>> {
        let [tables, _] = self.urls(name)?;
        self.ask(self.post(tables, request), &format!("create the table \"{name}\"")).await
    }

    /// The answer to a `CommitTableRequest`. After any error, it may have been carried out all the same.
    pub(super) async fn update_table(&self, name: &str, request: &Value) -> Result<Vec<u8>> {
        let [_, table] = self.urls(name)?;
        self.ask(self.post(table, request), &format!("confirm a commit to \"{name}\"")).await
    }

    fn post(&self, url: String, body: &Value) -> RequestBuilder {
        self.client.post(url).header(CONTENT_TYPE, "application/json").body(body.to_string())
    }

    /// The current metadata of the table with a `name` such as `shop.orders`.
    pub async fn load_table(&self, name: &str) -> Result<Metadata> {
        let answer = self.get_table(name).await?;
        let outline: Outline = serde_json::from_slice(&answer).map_err(|error| damaged(name, error))?;
        // With these, a catalog hides rows or columns that the files have.
        let planning = outline.config["scan-planning-mode"].as_str().or(self.setting("scan-planning-mode"));
        if planning.is_some_and(|mode| mode.eq_ignore_ascii_case("server")) {
            return Err(unsupported("a table that needs server-side scan planning"));
        } else if outline.read_restrictions.as_object().is_some_and(|it| !it.is_empty()) {
            return Err(unsupported("a table with read restrictions"));
        }
        let decode = |json: &[u8]| serde_json::from_slice(json).map(|Loaded { metadata }| metadata);
        Metadata::from_json(name, &answer, outline.metadata.unwrap_or_default(), decode)
    }

    async fn exchange(&mut self, credential: &str, scope: Option<&str>) -> Result<String> {
        let (id, secret) = credential.split_once(':').map_or((None, credential), |(id, secret)| (Some(id), secret));
        self.secrets.extend([secret.into(), form_urlencoded::byte_serialize(secret.as_bytes()).collect()]);
        let fields =
            [("grant_type", "client_credentials"), ("client_secret", secret), ("scope", scope.unwrap_or("catalog"))];
        let form = form_urlencoded::Serializer::new(String::new())
            .extend_pairs(fields)
            .extend_pairs(id.map(|id| ("client_id", id)))
            .finish();
        let request = self.client.post(format!("{}/v1/oauth/tokens", self.address));
        let answer = self
            .ask(request.header(CONTENT_TYPE, "application/x-www-form-urlencoded").body(form), "give a token")
            .await?;
        let answer = serde_json::from_slice::<Value>(&answer).unwrap_or_default();
        let token = answer["access_token"].as_str().map(String::from);
        token.ok_or_else(|| self.failure(SqlState::UNAUTHENTICATED, "give a token", "its answer has none"))
    }

    /// The JSON object that answers a request to do `what`.
    async fn ask(&self, request: RequestBuilder, what: &str) -> Result<Vec<u8>> {
        let unreachable = |error: reqwest::Error| {
            let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
            self.failure(UNREACHABLE, what, &causes.last().map(ToString::to_string).unwrap_or_default())
        };
        let request = self.token.iter().fold(request, RequestBuilder::bearer_auth);
        let (mut response, mut body) = (request.send().await.map_err(unreachable)?, Vec::new());
        while let Some(chunk) = response.chunk().await.map_err(unreachable)? {
            body.extend_from_slice(&chunk);
            if body.len() > MAX_ANSWER_BYTES {
                return Err(self.failure(SqlState::LIMIT_EXCEEDED, what, "its answer has over 64 MiB"));
            }
        }
        let status = response.status();
        let state = match status {
            StatusCode::OK if serde_json::from_slice::<BTreeMap<String, IgnoredAny>>(&body).is_ok() => return Ok(body),
            StatusCode::OK => return Err(self.failure(UNREACHABLE, what, "its answer is not a JSON object")),
            StatusCode::BAD_REQUEST => SqlState::INVALID_ARGUMENT,
            StatusCode::UNAUTHORIZED => SqlState::UNAUTHENTICATED,
            StatusCode::FORBIDDEN => SqlState::FORBIDDEN,
            StatusCode::NOT_FOUND => SqlState::MISSING,
            StatusCode::CONFLICT => SqlState::CONFLICT,
            _ => UNREACHABLE,
        };
        let answer = serde_json::from_slice::<Value>(&body).unwrap_or_default();
        let message = answer["error"]["message"].as_str().or(answer["error_description"].as_str());
        Err(self.failure(state, what, &message.map_or(status.to_string(), |message| format!("{status}: {message}"))))
    }

    fn failure(&self, state: SqlState, what: &str, reason: &str) -> Error {
        let secrets = self.secrets.iter().filter(|secret| !secret.is_empty());
        let reason = secrets.fold(reason.to_owned(), |reason, secret| reason.replace(secret, "********"));
        state.error(format!("the catalog {} didn't {what}: {reason:.1000}", self.address))
    }
}

/// Whether no client or server can take a part of a `path` for the way up.
fn stays_beneath(path: &str) -> bool {
    let decoded = percent_decode_str(path).decode_utf8_lossy();
    !path.contains(|it: char| it.is_control() || "?#".contains(it))
        && !decoded.split(['/', '\\', ';']).any(|part| part == "..")
}
