//! Each end shows that it is a node of this version that knows the cluster's secret, without sending the secret.
//!
//! Until then only a fixed number of bytes is read, so a stranger can't make a node allocate or decode anything. This
//! keeps out those who can connect. It takes TLS beneath to keep out those who can tap the wire.

use std::io;

use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::Connection;

/// The digits are the version of all messages between nodes.
const PROTOCOL: [u8; 8] = *b"SNET0019";

/// Why a handshake fails if the other end opens with anything else.
pub(super) const OTHER_VERSION: &str = "the other end is not a node of this version";

#[derive(Clone, Copy)]
pub(super) enum Side {
    Dialer,
    Listener,
}

pub(super) async fn shake(connection: &mut impl Connection, side: Side, secret: &[u8]) -> io::Result<()> {
    let ours: [u8; 16] = rand::random();
    write(connection, &[&PROTOCOL[..], &ours].concat()).await?;
    if read(connection).await? != PROTOCOL {
        return Err(io::Error::new(io::ErrorKind::InvalidData, OTHER_VERSION));
    }
    let theirs: [u8; 16] = read(connection).await?;

    // A proof names its side, so that it can't be sent back to the node that made it.
    let (nonces, other) = match side {
        Side::Dialer => ([ours, theirs], Side::Listener),
        Side::Listener => ([theirs, ours], Side::Dialer),
    };
    let proof = |side: Side| {
        let mac = Hmac::<Sha256>::new_from_slice(secret).expect("any length of key will do");
        mac.chain_update([side as u8]).chain_update(nonces.as_flattened())
    };
    let signed = proof(side).finalize().into_bytes();
    if let Side::Dialer = side {
        write(connection, &signed).await?;
    }
    let verdict = proof(other).verify_slice(&read::<32>(connection).await?);
    // A stranger gets zeros. With a proof, it could try out secrets at home.
    if let Side::Listener = side {
        write(connection, if verdict.is_ok() { &signed } else { &[0; 32] }).await?;
    }
    verdict.map_err(|_| io::Error::new(io::ErrorKind::InvalidData, "the other end has a different secret"))
}

async fn write(connection: &mut impl Connection, bytes: &[u8]) -> io::Result<()> {
    connection.write_all(bytes).await?;
    connection.flush().await
}

async fn read<const N: usize>(connection: &mut impl Connection) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    connection.read_exact(&mut bytes).await?;
    Ok(bytes)
}
