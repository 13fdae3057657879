//! A version for each operator, function and type, and for the rules of time zones.
//!
//! A view's state is right only if the retraction of a row is computed just as its insertion was. So a view's stored plan lists the
//! *parts* that it uses, each with its version, and a release in which any of them has another builds that view again.

use std::cell::Cell;

/// The part that a function uses if it looks up a time zone. Its version is that of the IANA database.
pub const TIME_ZONES: &str = "time zones";

/// The part that a function uses if it looks up the case of a letter outside ASCII. Its version is that of the compiler's tables.
pub const UNICODE: &str = "unicode";

/// Parts, each with the number of times that its meaning has changed.
pub type Revisions = &'static [(&'static str, u32)];

/// The parts whose results, errors or stored state have changed since a release, or that are gone. Entries look like
/// `("function Strings.Lower", 1)`, `("operator TopN", 1)`, `("transform Spread", 1)` and `("type Numeric", 1)`.
const REVISIONS: Revisions = &[("function Geometry.EarthMetres", 1), ("function Geometry.InPolygon", 1)];

thread_local! {
    static PRETENDED: Cell<Revisions> = const { Cell::new(&[]) };
}

/// The name of a part together with its version in this release, as a stored plan lists it.
pub fn versioned(part: &str) -> String {
    match (part, count(REVISIONS, part) + pretended(part)) {
        (TIME_ZONES, revision) => format!("{part}@{}.{revision}", chrono_tz::IANA_TZDB_VERSION),
        (UNICODE, revision) => format!("{part}@{}.{}.{revision}", char::UNICODE_VERSION.0, char::UNICODE_VERSION.1),
        (_, 0) => part.into(),
        (_, revision) => format!("{part}@{revision}"),
    }
}

/// Whether a part that some release has [`versioned`] means the same in this one.
pub fn is_current(listed: &str) -> bool {
    versioned(listed.split_once('@').map_or(listed, |(part, _)| part)) == listed
}

/// For tests of upgrades: has this thread act as a later release, with these further `revisions`. One of the part `lowering`
/// stands for a release that numbers and keys views' arrangements differently. Nothing else may call it, as it
/// would rebuild or pin views for no reason. See `journal/stored-plans.md`.
pub fn pretend(revisions: Revisions) {
    PRETENDED.set(revisions);
}

/// How often this thread [`pretend`]s that a part has changed.
pub fn pretended(part: &str) -> u32 {
    count(PRETENDED.get(), part)
}

fn count(revisions: Revisions, part: &str) -> u32 {
    revisions.iter().filter(|(name, _)| *name == part).map(|(_, count)| count).sum()
}
