//! The last resort: who gives way when a node is short of memory. It only decides, from the numbers that it is given.

use super::Holder;

/// Whose work an account is for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// A session or a stream. It gives way by failing with `53200`.
    Client,
    /// Work on one view. It gives way by being discarded, and done later in smaller parts.
    View,
}

impl Kind {
    /// The bytes of the `memory` that accounts of this kind keep together, whatever the rest of the node holds. An excess that
    /// they haven't caused is not theirs to make up for.
    pub(super) fn share(self, memory: usize) -> usize {
        match self {
            Self::Client => Holder::Clients.share(memory),
            Self::View => Holder::Views.share(memory),
        }
    }
}

/// The accounts that must give way for the node to get `excess` bytes back, by their places in `accounts`.
/// They are the largest, and as few as will do. So small statements work on a node that is full.
pub fn largest(accounts: &[(Kind, usize)], mut excess: usize, memory: usize) -> Vec<usize> {
    let total = |kind| accounts.iter().filter(|it| it.0 == kind).map(|it| it.1).fold(0, usize::saturating_add);
    let mut beyond_share = [Kind::Client, Kind::View].map(|kind| total(kind).saturating_sub(kind.share(memory)));
    let mut places = Vec::from_iter((0..accounts.len()).filter(|&place| beyond_share[accounts[place].0 as usize] > 0));
    places.sort_by_key(|&place| std::cmp::Reverse(accounts[place].1));
    places.retain(|&place| {
        let (kind, bytes) = accounts[place];
        let beyond_share = &mut beyond_share[kind as usize];
        let gives_way = excess > 0 && *beyond_share > 0;
        if gives_way {
            (excess, *beyond_share) = (excess.saturating_sub(bytes), beyond_share.saturating_sub(bytes));
        }
        gives_way
    });
    places
}

#[cfg(test)]
mod tests {
    use super::Kind::{Client, View};
    use super::*;

    #[test]
    fn the_fewest_and_largest_give_way_unless_their_kind_is_within_its_share() {
        let among = |accounts: &[(Kind, usize)], excess: usize| {
            largest(&Vec::from_iter(accounts.iter().map(|&(kind, mib)| (kind, mib << 20))), excess << 20, 800 << 20)
        };
        let clients = [(Client, 150), (Client, 250), (Client, 200)];
        assert_eq!([0, 10, 260, 700].map(|excess| among(&clients, excess)), [vec![], vec![1], vec![1, 2], vec![1, 2]]);
        assert_eq!(among(&[(Client, 290), (View, 120), (View, 110)], 500), [1]);
    }
}
