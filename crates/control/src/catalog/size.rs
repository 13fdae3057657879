//! How large the catalog may grow.
//!
//! Every node holds all of it, and reads it whole before it can do anything else, even a `DROP`. So a command is refused
//! if it would take the catalog past a share of the smallest worker's memory. One that makes it no larger never is.

use std::collections::BTreeMap;

use postcard::ser_flavors::Flavor;
use seamline_core::access::{Principal, Securable};
use seamline_core::catalog::Relation;
use seamline_core::catalog::name::{is_temporary, split};
use seamline_core::{Catalog, Error, Result, SqlState};
use serde::Serialize;

/// The catalog's share of `--memory`, as a divisor. A node holds it several times over: encoded, decoded, and as flows.
const MEMORY_SHARE: u64 = 16;
/// The most bytes whatever the memory, as a commit may have to wait for the whole catalog to be stored.
pub(super) const MAX_BYTES: usize = 256 << 20;
const MIN_BYTES: usize = 4 << 20;
/// The share of the limit that one role's temporary tables and settings may take, as a divisor. Neither needs any grant.
const PERSONAL_SHARE: usize = 4;
/// One role's definitions may take this many times the room that is left, so that it can't take all from the others.
const OWN_PER_FREE: usize = 7;
/// The share by which an admin's changes of roles and grants may pass the limit, as a divisor.
const RESERVE_SHARE: usize = 16;
/// About what a field takes in memory beyond its encoding: its full width, or its pointer and its allocation.
const BYTES_PER_FIELD: usize = 16;
const WHOSE_MEMORY: &str = "the --memory of the smallest worker, even one that is down";

/// The most bytes that the catalog may take on a worker with this much memory.
pub fn limit(memory_bytes: u64) -> usize {
    ((memory_bytes / MEMORY_SHARE) as usize).clamp(MIN_BYTES, MAX_BYTES)
}

/// About how many bytes a catalog or a command takes in memory. It is the same on every node.
pub fn of(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, Counter(0)).expect("counting can't fail")
}

/// The same for a catalog. Physical plans don't count, as a leader has only those that were stored before its term.
pub(super) fn of_catalog(catalog: &Catalog) -> usize {
    of(catalog) - catalog.views().flat_map(|(_, view)| &view.physical).map(of).sum::<usize>()
}

/// Whether a catalog is within `limit` and the reserve beyond that.
pub(crate) fn fits(catalog: &Catalog, limit: usize) -> bool {
    of_catalog(catalog) <= with_reserve(limit)
}

/// Fails unless a command, or its definitions, of so many `bytes` are within `limit` by themselves.
pub fn check_change(bytes: usize, limit: usize) -> Result<()> {
    if bytes <= limit { Ok(()) } else { Err(too_large("this change", limit, "keep large constants in a table")) }
}

/// The limit for an admin's changes of roles and grants.
pub(super) fn with_reserve(limit: usize) -> usize {
    limit + limit / RESERVE_SHARE
}

/// Fails if a change, which leaves the catalog with so many `bytes`, takes some role further past its shares of `limit`.
pub(super) fn check_shares(before: &Catalog, after: &Catalog, bytes: usize, limit: usize) -> Result<()> {
    let growing_past = |share: usize, counts: fn(&str) -> bool| {
        let mut excessive = owned_bytes(after, counts).into_iter().filter(|(_, own)| *own > share);
        excessive.find(|(role, own)| owned_bytes(before, counts).get(role) < Some(own)).map(|(role, _)| role)
    };
    let (personal, whole) = (limit / PERSONAL_SHARE, limit.saturating_sub(bytes) * OWN_PER_FREE);
    let message = if let Some(role) = growing_past(personal, is_temporary) {
        let mib = personal >> 20;
        format!(
            "the definitions of the temporary tables and the settings of role \"{role}\" would take more than {mib} MiB; drop some"
        )
    } else if bytes > whole
        && let Some(role) = growing_past(whole, |_| true)
    {
        format!(
            "the definitions of role \"{role}\" would leave others too little of the catalog; drop some, or give the workers more --memory"
        )
    } else {
        return Ok(());
    };
    Err(SqlState::LIMIT_EXCEEDED.error(message))
}

/// The bytes of each role's settings, and of what it owns of the schemas that `count`, with the comments and grants of that.
fn owned_bytes(catalog: &Catalog, counts: fn(&str) -> bool) -> BTreeMap<Principal, usize> {
    let mut bytes = BTreeMap::from_iter(catalog.settings().iter().map(|(role, all)| (role.clone(), of(all))));
    let of_relation = |it: &Relation| of(it) - it.view().and_then(|view| view.physical.as_ref()).map_or(0, of);
    let relations = catalog.iter().filter(|(_, it)| counts(split(&it.name).0));
    let relations = relations.map(|(id, it)| (Securable::Relation(id), of_relation(it)));
    let schemas = catalog.schemas().filter(|it| counts(it)).map(|it| (Securable::Schema(it.into()), of(&it)));
    for (object, own) in relations.chain(schemas) {
        let (acl, comments) = (catalog.acl(&object), catalog.comments_on(&object).map(|it| of(&it)).sum::<usize>());
        *bytes.entry(acl.owner.clone()).or_default() += own + of(&(&object, &acl)) + comments;
    }
    bytes
}

pub(super) fn too_large(what: &str, limit: usize, advice: &str) -> Error {
    SqlState::LIMIT_EXCEEDED.error(format!(
        "{what} would take more than the {} MiB that all definitions may have with {WHOSE_MEMORY}; {advice}",
        limit >> 20
    ))
}

/// Whether [`too_large`] has made this error.
pub(crate) fn is_too_large(error: &Error) -> bool {
    error.state == SqlState::LIMIT_EXCEEDED && error.message.contains(WHOSE_MEMORY)
}

/// Adds up an encoding instead of writing it. It is given one field at a time.
struct Counter(usize);

impl Flavor for Counter {
    type Output = usize;

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0 += bytes.len() + BYTES_PER_FIELD;
        Ok(())
    }

    fn finalize(self) -> postcard::Result<usize> {
        Ok(self.0)
    }
}
