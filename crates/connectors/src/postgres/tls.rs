//! TLS to a database, with the checks that all who share the connection ask for.

use std::sync::Arc;

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};
use seamline_core::Result;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use super::settings::{Database, Tls};
use super::wire::{MISMATCH, broken};
use crate::options::invalid;

pub async fn secure(socket: TcpStream, database: &Database) -> Result<TlsStream<TcpStream>> {
    let builder =
        ClientConfig::builder_with_provider(Arc::new(default_provider())).with_safe_default_protocol_versions();
    let builder = builder.expect("the provider has the default versions");
    let verifiers = database.tls.iter().filter_map(|tls| match tls {
        Tls::Verify(authorities) => Some(verifier(authorities.as_deref())),
        _ => None,
    });
    let all = AllOf(verifiers.collect::<Result<_>>()?, builder.crypto_provider().signature_verification_algorithms);
    let config = builder.dangerous().with_custom_certificate_verifier(Arc::new(all));
    let name = ServerName::try_from(database.host.clone()).map_err(invalid)?;
    let connector = TlsConnector::from(Arc::new(config.with_no_client_auth()));
    connector.connect(name, socket).await.map_err(|error| match error.kind() {
        std::io::ErrorKind::InvalidData => MISMATCH.error(format!("TLS: {error}")),
        _ => broken(error),
    })
}

/// Checks a certificate's name, and its chain up to these authorities, or else to the system's.
fn verifier(pem: Option<&str>) -> Result<Arc<WebPkiServerVerifier>> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(match pem {
        Some(pem) => CertificateDer::pem_slice_iter(pem.as_bytes()).filter_map(Result::ok).collect(),
        None => rustls_native_certs::load_native_certs().certs,
    });
    let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), Arc::new(default_provider())).build();
    verifier.map_err(|_| invalid("there is no authority to trust: give its certificate's PEM text as ssl_ca"))
}

/// Takes the certificates that all of its verifiers take. With none, that is any, as for libpq below `verify-ca`.
#[derive(Debug)]
struct AllOf(Vec<Arc<WebPkiServerVerifier>>, WebPkiSupportedAlgorithms);

impl ServerCertVerifier for AllOf {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        chain: &[CertificateDer],
        name: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        for verifier in &self.0 {
            verifier.verify_server_cert(certificate, chain, name, ocsp, now)?;
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls12_signature(message, certificate, signed, &self.1)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, certificate, signed, &self.1)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.1.supported_schemes()
    }
}
