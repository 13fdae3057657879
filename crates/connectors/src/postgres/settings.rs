//! How to reach a database, from a table's options.

use std::collections::BTreeSet;

use percent_encoding::percent_decode_str;
use seamline_core::Result;
use seamline_core::source::Source;
use serde::{Deserialize, Serialize};
use url::Url;

use crate::options::{Options, invalid, missing};

/// What a table or a sink asks of its connections: libpq's `sslmode`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Tls {
    Disable,
    Prefer,
    Require,
    /// With the authorities to trust, as PEM. Without, those of the system.
    Verify(Option<String>),
}

impl Tls {
    fn new(url: &Url, ssl_ca: Option<String>) -> Result<Self> {
        // `sslmode=require` rules out a connection in the clear, and `verify-full` or `ssl_ca` also an impostor;
        // neither gain nor cost was measured. Off as in libpq, so that a server without a certificate can be reached.
        // Turn them on if the network isn't trusted. See journal/bugs/tls-of-the-newest-table.md.
        let asked = match url.query() {
            None | Some("sslmode=prefer") => Self::Prefer,
            Some("sslmode=disable") => Self::Disable,
            Some("sslmode=require") => Self::Require,
            Some("sslmode=verify-full") => Self::Verify(None),
            _ => return Err(invalid("the url's only parameter is sslmode: disable, prefer, require or verify-full")),
        };
        match (asked, ssl_ca) {
            (asked, None) => Ok(asked),
            (Self::Disable, Some(_)) => Err(invalid("ssl_ca has the server verified, which sslmode=disable rules out")),
            (_, ssl_ca) => Ok(Self::Verify(ssl_ca)),
        }
    }

    fn of(source: &Source) -> Result<Self> {
        let url = Url::parse(source.option("url").expect("a required option")).map_err(invalid)?;
        Self::new(&url, source.option("ssl_ca").map(String::from))
    }

    pub fn is_required(&self) -> bool {
        *self >= Self::Require
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Database {
    pub host: String,
    pub port: u16,
    pub name: String,
    pub user: String,
    pub password: String,
    /// What each of those who share the connections asks. A connection meets all of it.
    pub tls: BTreeSet<Tls>,
    /// For a slot, the existing publication that it reads, unless it has its own.
    #[serde(default)]
    pub publication: Option<String>,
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
            tls: [Tls::new(&url, ssl_ca)?].into(),
            publication: None,
        })
    }

    /// The same, as these tables share it, if there are any. A slot's settings give them only the password.
    pub fn shared_by<'a>(self, sources: impl IntoIterator<Item = &'a Source>) -> Result<Self> {
        let tls: BTreeSet<_> = sources.into_iter().map(Tls::of).collect::<Result<_>>()?;
        Ok(if tls.is_empty() { self } else { Self { tls, ..self } })
    }

    pub fn has_password(&self) -> bool {
        !self.password.is_empty()
    }

    /// Tables for which this is the same share a slot. A slot's log can't be read with a publication that is newer than it.
    pub fn identity(&self) -> String {
        let publication = self.publication.as_ref().map(|name| format!("?publication={name}")).unwrap_or_default();
        format!("{}@{}:{}/{}{publication}", self.user, self.host, self.port, self.name)
    }
}
