//! The format of stored metadata: entries of the log, catalogs, manifests and scan positions. `docs/internals/formats.md` has its rules.
//!
//! Each entry or document opens with a *header*: four letters, and the format's version in four digits. A [`tagged`] record follows.
//!
//! > **Invariant.** A binary reads every released version up to its own, writes only its own, and refuses any later one.
//!
//! Nothing is rewritten in place, and whoever only passes an entry on keeps its bytes. A newer leader's first entry in the log locks out older binaries, and its first commit names
//! a catalog and manifests in its own format. Each is one compare-and-swap, so a crash at any moment leaves a whole store.
//!
//! Blocks have a version of their own, as they may never be rewritten.

mod positional;
pub mod tagged;

use seamline_core::catalog::Revision;
use seamline_core::{Commit, Result, SqlState};
use serde::de::DeserializeOwned;

/// The version that is written. It rises with the first change to a stored form after a release.
pub const VERSION: u32 = 34;
/// The first version that was released.
pub(crate) const POSITIONAL: u32 = 24;

/// The letters that open an object, and an entry of the log.
pub(crate) const OBJECT: &str = "SEAM";
pub(crate) const ENTRY: &str = "SLOG";

/// A value that is stored whole.
pub trait Document: DeserializeOwned {
    /// The name of its type in the description of format 24.
    const POSITIONAL_NAME: &str;
}

impl Document for Revision {
    const POSITIONAL_NAME: &str = "Revision";
}

impl Document for Commit {
    const POSITIONAL_NAME: &str = "Commit";
}

/// The header with these `letters`.
pub(crate) fn header(letters: &str) -> Vec<u8> {
    format!("{letters}{VERSION:04}").into()
}

/// The version in the header of `bytes`, and what follows that. `subject` says what they are, for an error.
pub(crate) fn split_header<'a>(letters: &str, bytes: &'a [u8], subject: &str) -> Result<(u32, &'a [u8])> {
    let version_in = |header: &[u8; 8]| match header {
        // In that release the log had a number of its own.
        b"SLOG0020" if letters == ENTRY => Some(POSITIONAL),
        _ => str::from_utf8(header).ok()?.strip_prefix(letters)?.parse().ok(),
    };
    let split = bytes.split_first_chunk().and_then(|(header, rest)| Some((version_in(header)?, rest)));
    match split.ok_or_else(|| SqlState::CORRUPT.error(format!("{subject} is damaged")))? {
        (version @ POSITIONAL..=VERSION, rest) => Ok((version, rest)),
        (version, _) => Err(SqlState::NOT_SUPPORTED.error(format!(
            "{subject} is in another version's format, {version}, and this binary reads formats {POSITIONAL} to \
             {VERSION}: run the release that wrote it"
        ))),
    }
}

/// Reads the `body` of a document of this `version`.
pub(crate) fn decode<T: Document>(version: u32, body: &[u8]) -> Result<T> {
    if version > POSITIONAL {
        return tagged::decode(body);
    }
    let malformed = || SqlState::CORRUPT.error(format!("a stored record of format {version} is malformed"));
    tagged::decode(&positional::to_tagged(T::POSITIONAL_NAME, body).ok_or_else(malformed)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_format_is_refused_and_is_not_taken_for_damage() {
        let state = |bytes: &[u8]| split_header(ENTRY, bytes, "it").map(|it| it.0).map_err(|error| error.state);
        assert_eq!(state(&header(ENTRY)), Ok(VERSION));
        assert_eq!(state(b"SLOG0020"), Ok(POSITIONAL));
        assert_eq!(state(format!("SLOG{:04}", VERSION + 1).as_bytes()), Err(SqlState::NOT_SUPPORTED));
        assert_eq!(state(b"SLOG\0\0\0\0"), Err(SqlState::CORRUPT));
    }
}
