//! The one budget of a node's `--memory`.
//!
//! > **Invariant.** The shares that holders keep on a full node add up to the whole at most.
//!
//! Beyond its share, each only borrows what is free. Clients and views give that back by the [last resort](super::rule), the
//! cache shrinks, and the others take no more than their [allowance](Holder::allowance).

/// The most bytes of rows in one hash table of a broadcast join, on a worker with so much `memory`. A larger small side is searched
/// in its runs for each row, so the planner chooses none.
pub const fn max_broadcast_bytes(memory: usize) -> usize {
    memory / 16
}

/// What the memory is divided among.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Holder {
    /// All sessions and streams.
    Clients,
    /// All work on views.
    Views,
    /// What the allocator takes beyond the live blocks.
    Allocator,
    /// Runs that have yet to be flushed, or pile up behind a merge.
    Unflushed,
    /// The pages of very wide rows that merges and backfills are writing.
    Writers,
    /// The batches of Kafka's consumers.
    Kafka,
    /// The memory cache of stored rows.
    Cache,
}

impl Holder {
    /// The bytes of the `memory` that it keeps, whatever the rest of the node holds.
    pub const fn share(self, memory: usize) -> usize {
        let thirty_seconds = match self {
            Self::Clients => 12,
            Self::Views => 8,
            Self::Allocator => 4,
            Self::Unflushed => 3,
            Self::Writers | Self::Kafka => 2,
            Self::Cache => 1,
        };
        memory / 32 * thirty_seconds
    }

    /// The bytes of the `memory` that it may hold, if it can't be made to give any back: its share and what is `free`, up to a quarter.
    pub fn allowance(self, memory: usize, free: usize) -> usize {
        self.share(memory).saturating_add(free).min(memory / 4)
    }
}

#[cfg(test)]
mod tests {
    use super::Holder::*;

    #[test]
    fn what_all_may_hold_on_a_full_node_adds_up_to_the_whole_at_most() {
        let memory = 1 << 30;
        let kept = [Clients, Views, Allocator, Writers, Cache].map(|it| it.share(memory));
        let allowed = [Unflushed, Kafka].map(|it| it.allowance(memory, 0));
        assert!(kept.iter().chain(&allowed).sum::<usize>() <= memory);
        assert_eq!(Unflushed.allowance(memory, memory / 2), memory / 4, "what is free may be borrowed");
    }
}
