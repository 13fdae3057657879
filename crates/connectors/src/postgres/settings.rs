//! How to reach a database, from a table's options.

use percent_encoding::percent_decode_str;
use seamline_core::Result;
use serde::{Deserialize, Serialize};
use url::Url;

use crate::options::{Options, invalid, missing};

/// libpq's `sslmode`.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Tls {
    Disable,
    Prefer,
    Require,
    Verify,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Database {
    pub host: String,
    pub port: u16,
    pub name: String,
    pub user: String,
    pub password: String,
    pub tls: Tls,
    /// The authorities to trust, as PEM. Without, those of the system.
    pub ssl_ca: Option<String>,
}

impl Database {
    /// No error quotes any part of the URL: where one is malformed, any part may be the password.
    pub fn new(options: &mut Options) -> Result<Self> {
        let malformed = || invalid("the url must be postgresql://user:password@host:port/database, with % escapes");
        let mut url = Url::parse(&options.hidden("url").ok_or_else(|| missing("url"))?).map_err(|_| malformed())?;
        let decoded = |part: &str| match percent_decode_str(part).decode_utf8() {
            Ok(text) if !text.contains('\0') => Ok(text.into_owned()),
            _ => Err(malformed()),
        };
        let (host, user) = (decoded(url.host_str().ok_or_else(malformed)?)?, decoded(url.username())?);
        let is_plain = !host.contains('/') && !url.path().contains('@') && url.fragment().is_none();
        if !matches!(url.scheme(), "postgres" | "postgresql") || user.is_empty() || !is_plain {
            return Err(malformed());
        }
        let name = Some(decoded(url.path().trim_start_matches('/'))?).filter(|name| !name.is_empty());
        let tls = match url.query() {
            None | Some("sslmode=prefer") => Tls::Prefer,
            Some("sslmode=disable") => Tls::Disable,
            Some("sslmode=require") => Tls::Require,
            Some("sslmode=verify-full") => Tls::Verify,
            _ => return Err(invalid("the url's only parameter is sslmode: disable, prefer, require or verify-full")),
        };
        let in_url = url.password().map(decoded).transpose()?;
        url.set_password(None).map_err(|()| malformed())?;
        options.show("url", url.as_str());
        let (password, ssl_ca) = (options.secret("password").or(in_url), options.text("ssl_ca"));
        Ok(Self {
            host: host.trim_matches(['[', ']']).to_ascii_lowercase(),
            port: url.port().unwrap_or(5432),
            name: name.unwrap_or_else(|| user.clone()),
            user,
            password: password.unwrap_or_default(),
            tls: if ssl_ca.is_some() && tls != Tls::Disable { Tls::Verify } else { tls },
            ssl_ca,
        })
    }

    /// Tables for which this is the same share a slot.
    pub fn identity(&self) -> String {
        format!("{}@{}:{}/{}", self.user, self.host, self.port, self.name)
    }
}
