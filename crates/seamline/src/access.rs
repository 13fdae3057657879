//! Who can reach a node: where it listens, and its secret, certificate and first password.

use std::net::{IpAddr, Ipv4Addr};
use std::path::{Path, PathBuf, absolute};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::Args;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use rustls::ServerConfig;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{PrivateKeyDer, ServerName, UnixTime};
use seamline_client::{certificates, roots, trusting};
use seamline_gateway::FirstLogin;
use seamline_node::Tls;

use crate::flags::Argv;
use crate::key;

/// A shorter secret could be guessed from one handshake, by whoever taps the wire or takes a node's address.
const GOOD_SECRET_BYTES: usize = 16;
const UNSAFE_IN_URL: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'.').remove(b'-').remove(b'_');

#[derive(Args)]
#[command(next_help_heading = "Network")]
pub struct Access {
    /// The address to listen on. Beyond loopback it takes --secret-file or --insecure
    #[arg(long, value_name = "IP", default_value_t = Ipv4Addr::LOCALHOST.into())]
    pub listen: IpAddr,
    /// The host that others should dial [default: the address listened on, or else this machine's name]
    #[arg(long, value_name = "HOST")]
    advertise: Option<String>,
    /// A file with a secret that all nodes share, and prove to each other. The passwords of sources and sinks are encrypted under it
    // Keeps out nodes that lack the secret; neither gain nor cost was measured. Off so that a cluster on loopback needs
    // no set-up. Turn it on for every node that listens beyond loopback. See journal/security.md.
    #[arg(long, value_name = "FILE")]
    secret_file: Option<PathBuf>,
    /// A file with the key for those passwords where there is no secret, or was none when they were stored [default: for
    /// `up`, <dir>/key; for a node on loopback, ~/.config/seamline/key]
    #[arg(long, value_name = "FILE")]
    pub key_file: Option<PathBuf>,
    /// Beyond loopback, listen without a secret, and let anyone in as an admin while the cluster has no users
    // Saves handing out a secret and a password; the gain was not measured. Off because whoever reaches the ports can
    // then join as a node, or act as an admin. Turn it on only for a test cluster on a private network. See
    // journal/bugs/open-cluster-beyond-loopback.md.
    #[arg(long)]
    insecure: bool,
    /// A file with the password that the user `seamline` is given, as an admin, whenever a worker starts. Without
    /// this, a cluster without users lets anyone in on loopback or with --insecure, and otherwise nobody
    // Leaves no time in which a stranger could make the first user, and is the way back in if all passwords are lost;
    // the gain was not measured. Off so that `up` needs no set-up, and scripts connect without a password. Turn it on
    // for every node beyond loopback. See journal/security.md.
    #[arg(long, value_name = "FILE")]
    admin_password_file: Option<PathBuf>,
    /// This node's certificate chain, in PEM. With it, all four ports take TLS only
    // With the next two, keeps out those who can tap the network; neither gain nor cost was measured. Off because it
    // takes certificates, and a cluster on loopback is to need no set-up. Turn it on for every node beyond loopback.
    // See journal/security.md.
    #[arg(long, value_name = "FILE", requires_all = ["tls_key", "tls_ca"])]
    tls_cert: Option<PathBuf>,
    /// The certificate's private key
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// The authorities that sign the certificates of all nodes, and of etcd
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_ca: Option<PathBuf>,
}

/// What the files hold.
pub struct Keys {
    /// What peers must prove that they know; empty for nothing.
    pub secret: Vec<u8>,
    pub first_login: FirstLogin,
    pub tls: Option<Tls>,
}

impl Access {
    pub fn keys(&self) -> Result<Keys> {
        ensure!(
            self.listen.is_loopback() || self.insecure || self.secret_file.is_some(),
            "listening on {} lets other machines in: give --secret-file, or --insecure on a network that you trust",
            self.listen
        );
        let secret = self.secret_file.as_deref().map(read_secret).transpose()?.unwrap_or_default();
        let password = self.admin_password_file.as_deref().map(read_secret).transpose()?;
        let first_login = match password {
            Some(it) => FirstLogin::Admin(String::from_utf8(it).context("the admin's password is not UTF-8")?),
            None if self.must_be_safe() => FirstLogin::Nobody,
            None => FirstLogin::Anyone,
        };
        Ok(Keys { secret, first_login, tls: self.tls()? })
    }

    /// What `--key-file` holds, or its default; empty for nothing. Nodes on other machines would each have another default.
    pub fn password_key(&self) -> Result<Vec<u8>> {
        let default = || self.listen.is_loopback().then(|| key::of_user(self.secret_file.is_none()))?;
        Ok(self.key_file.clone().or_else(default).as_deref().map(read_secret).transpose()?.unwrap_or_default())
    }

    /// Makes the key in a cluster's folder the default of `--key-file`.
    pub fn keep_key_in(&mut self, dir: &Path) -> Result<()> {
        if self.key_file.is_none() {
            self.key_file = key::of_cluster(dir, self.secret_file.is_none())?;
        }
        Ok(())
    }

    fn must_be_safe(&self) -> bool {
        !self.listen.is_loopback() && !self.insecure
    }

    /// What a node that is meant to be safe beyond loopback still leaves open.
    pub fn weaknesses(&self, keys: &Keys) -> Vec<&'static str> {
        let weaknesses = [
            (
                matches!(keys.first_login, FirstLogin::Nobody),
                "without --admin-password-file, no client is let in unless the cluster has users already",
            ),
            (keys.tls.is_none(), "without --tls-cert, rows and some passwords cross the network in the clear"),
            (keys.secret.len() < GOOD_SECRET_BYTES, "the secret is short: make one with `openssl rand -hex 32`"),
        ];
        weaknesses
            .into_iter()
            .filter(|(is_so, _)| self.must_be_safe() && *is_so)
            .map(|(_, weakness)| weakness)
            .collect()
    }

    /// TLS for a command that listens nowhere, and so takes a certificate for any host.
    pub fn client_tls(&self) -> Result<Option<rustls::ClientConfig>> {
        let (Some(cert), Some(key), Some(ca)) = (&self.tls_cert, &self.tls_key, &self.tls_ca) else { return Ok(None) };
        Ok(Some(trusting(roots(ca)?).with_client_auth_cert(certificates(cert)?, private_key(key)?)?))
    }

    fn tls(&self) -> Result<Option<Tls>> {
        let (Some(cert), Some(key), Some(ca)) = (&self.tls_cert, &self.tls_key, &self.tls_ca) else { return Ok(None) };
        let (chain, roots, key, host) = (certificates(cert)?, roots(ca)?, private_key(key)?, self.host());
        // Peers would refuse it, and could tell only their own logs why.
        let name = ServerName::try_from(host.trim_matches(['[', ']']))?;
        let provider = Arc::new(default_provider());
        let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), provider.clone()).build()?;
        let verdict = verifier.verify_server_cert(&chain[0], &chain[1..], &name, &[], UnixTime::now());
        verdict.with_context(|| format!("{} is no certificate for {host} by {}", cert.display(), ca.display()))?;

        let server = ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
        let server = server.with_no_client_auth().with_single_cert(chain, key);
        let server = server.context("the key doesn't go with the certificate")?;
        Ok(self.client_tls()?.map(|client| Tls { server: server.into(), client: client.into() }))
    }

    /// The name at which others reach us.
    pub fn host(&self) -> String {
        self.advertise.clone().unwrap_or_else(|| match std::fs::read_to_string("/proc/sys/kernel/hostname") {
            Ok(name) if self.listen.is_unspecified() => name.trim().to_owned(),
            _ => self.listen.to_string(),
        })
    }

    /// The `host:port` at which others reach one of our ports.
    pub fn address(&self, port: u16) -> String {
        seamline_client::address(&self.host(), port)
    }

    pub fn sql_url(&self, port: u16) -> Result<String> {
        let ca = self.tls_ca.as_ref().map(absolute).transpose()?;
        let options = ca.map(|ca| {
            format!("?sslmode=verify-full&sslrootcert={}", utf8_percent_encode(&ca.to_string_lossy(), UNSAFE_IN_URL))
        });
        Ok(format!("postgresql://seamline@{}/seamline{}", self.address(port), options.unwrap_or_default()))
    }

    pub fn flight_url(&self, port: u16) -> String {
        format!("{}://{}", if self.tls_cert.is_some() { "grpc+tls" } else { "grpc" }, self.address(port))
    }

    pub fn http_url(&self, port: u16) -> String {
        format!("{}://{}", if self.tls_cert.is_some() { "https" } else { "http" }, self.address(port))
    }

    pub fn pass_on(&self, argv: Argv) -> Result<Argv> {
        let argv = argv.switch("insecure", self.insecure);
        let mut argv = argv.flag("listen", self.listen).optional("advertise", self.advertise.as_ref());
        for (flag, path) in [
            ("secret-file", &self.secret_file),
            ("key-file", &self.key_file),
            ("admin-password-file", &self.admin_password_file),
            ("tls-cert", &self.tls_cert),
            ("tls-key", &self.tls_key),
            ("tls-ca", &self.tls_ca),
        ] {
            argv = argv.optional(flag, path.as_ref().map(absolute).transpose()?.as_ref().map(|path| path.display()));
        }
        Ok(argv)
    }
}

fn read_secret(path: &Path) -> Result<Vec<u8>> {
    let secret = std::fs::read(path).with_context(|| format!("can't read the secret in {}", path.display()))?;
    ensure!(!secret.trim_ascii().is_empty(), "{} is empty", path.display());
    Ok(secret.trim_ascii().to_vec())
}

fn private_key(file: &Path) -> Result<PrivateKeyDer<'static>> {
    PrivateKeyDer::from_pem_file(file).with_context(|| format!("can't read the key in {}", file.display()))
}
