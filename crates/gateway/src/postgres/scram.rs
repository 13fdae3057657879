//! The server's side of SCRAM-SHA-256 (RFC 5802), without channel binding. The password never crosses the wire.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use pgwire::messages::PgWireFrontendMessage as Frontend;
use pgwire::messages::startup::{Authentication, PasswordMessageFamily};
use seamline_core::login::Login;

use super::wire::{Failure, Wire, violation};
use crate::login::Challenge;

const MECHANISM: &str = "SCRAM-SHA-256";

pub async fn authenticate(wire: &mut Wire, challenge: Challenge) -> Result<Login, Failure> {
    let first = ask(wire, Authentication::SASL(vec![MECHANISM.into()])).await?;
    let first = first.into_sasl_initial_response().map_err(violation)?;
    let client_first = text(first.data.as_deref().filter(|_| first.auth_method == MECHANISM))?;
    let (header, bare) = client_first.split_at_checked(3).ok_or_else(malformed)?;
    let their_nonce = attribute(bare, "r=").filter(|_| ["n,,", "y,,"].contains(&header)).ok_or_else(malformed)?;

    let nonce = format!("{their_nonce}{}", BASE64_STANDARD.encode(rand::random::<[u8; 18]>()));
    let (salt, iterations) = (BASE64_STANDARD.encode(&challenge.verifier.salt), challenge.verifier.iterations);
    let server_first = format!("r={nonce},s={salt},i={iterations}");
    let last = ask(wire, Authentication::SASLContinue(server_first.clone().into())).await?;
    let last = last.into_sasl_response().map_err(violation)?;
    let (client_last, proof) = text(Some(&last.data))?.rsplit_once(",p=").ok_or_else(malformed)?;
    let proof = BASE64_STANDARD.decode(proof).ok().and_then(|proof| proof.try_into().ok()).ok_or_else(malformed)?;
    let binding = BASE64_STANDARD.encode(header);
    if attribute(client_last, "c=") != Some(&binding) || attribute(client_last, "r=") != Some(&nonce) {
        return Err(malformed());
    }

    let signature = challenge.verifier.countersign(&format!("{bare},{server_first},{client_last}"), &proof);
    let login = challenge.conclude(signature.is_some())?;
    wire.send(Authentication::SASLFinal(format!("v={}", BASE64_STANDARD.encode(signature.unwrap_or_default())).into()));
    Ok(login)
}

async fn ask(wire: &mut Wire, question: Authentication) -> Result<PasswordMessageFamily, Failure> {
    wire.send(question);
    wire.flush().await?;
    match wire.receive().await? {
        Frontend::PasswordMessageFamily(answer) => Ok(answer),
        _ => Err(violation("expected a SASL response")),
    }
}

fn text(bytes: Option<&[u8]>) -> Result<&str, Failure> {
    bytes.and_then(|bytes| str::from_utf8(bytes).ok()).ok_or_else(malformed)
}

fn attribute<'a>(message: &'a str, prefix: &str) -> Option<&'a str> {
    message.split(',').find_map(|attribute| attribute.strip_prefix(prefix))
}

fn malformed() -> Failure {
    violation("malformed SCRAM message")
}
