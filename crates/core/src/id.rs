//! How plans, writes and commits refer to a table or a view.

use serde::{Deserialize, Serialize};

/// A table's or view's identity. Ids only rise, so a view's is above those of all that it reads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RelationId(pub u32);

impl RelationId {
    /// The built-in table behind [`Plan::Unit`](crate::plan::Plan::Unit).
    pub const UNIT: Self = Self(0);
    /// The built-in table `(table_id bigint, producer text, last_offset bigint)`, keyed by the first two. As it is
    /// written in the same epoch as each batch, offsets commit with their rows.
    pub const OFFSETS: Self = Self(1);
    /// The built-in table `(table_id bigint, producer text, slot bigint, digests bytea)`, keyed by the first three. It has
    /// the digests of the batches that Flight producers have had applied.
    pub const DIGESTS: Self = Self(u32::MAX - 1);
    /// The built-in tables whose rows are about producers, and are removed with the producers' tables.
    pub const OF_PRODUCERS: [Self; 2] = [Self::OFFSETS, Self::DIGESTS];
    /// The built-in table behind [`Plan::Now`](crate::plan::Plan::Now). It is written only while some view reads it.
    pub const CLOCK: Self = Self(u32::MAX);
    /// All built-in tables. No catalog lists them.
    pub const BUILT_IN: [Self; 4] = [Self::UNIT, Self::OFFSETS, Self::DIGESTS, Self::CLOCK];
    pub(crate) const FIRST_OF_USERS: Self = Self(2);
    /// The first of the provisional ids, which a block's new relations have until the leader gives them real ones.
    pub(crate) const FIRST_PROVISIONAL: Self = Self(1 << 28);

    /// How many relations its transaction has created before this one, if the id is provisional.
    pub fn provisional_place(self) -> Option<u32> {
        self.0.checked_sub(Self::FIRST_PROVISIONAL.0)
    }
}
