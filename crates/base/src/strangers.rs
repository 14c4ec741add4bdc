//! Those who have yet to prove who they are. Only their addresses tell them apart, so places go by address.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::IpAddr;

const MOST_FAMILIAR: usize = 1 << 16;

/// All the addresses that one machine may have for nothing: one in IPv4, and a whole /64 in IPv6.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Network(pub u64);

impl Network {
    pub fn of(address: IpAddr) -> Self {
        Self(match address.to_canonical() {
            IpAddr::V4(address) => address.to_bits().into(),
            IpAddr::V6(address) => (address.to_bits() >> 64) as u64,
        })
    }
}

/// The strangers at one port, and which of them loses its place when there are too many. Older ones have lower ids.
pub struct Strangers<Id> {
    networks: BTreeMap<Id, Network>,
    /// No set is empty.
    members: BTreeMap<Network, BTreeSet<Id>>,
    /// Of each network, how many it has, whether it is familiar, and the oldest of them.
    ranks: BTreeSet<(Reverse<usize>, bool, Id)>,
    /// The networks from which somebody has proved who it is, and the same in the order in which they first did.
    familiar: BTreeSet<Network>,
    familiar_since: VecDeque<Network>,
}

impl<Id> Default for Strangers<Id> {
    fn default() -> Self {
        let (networks, members, ranks, familiar, familiar_since) = Default::default();
        Self { networks, members, ranks, familiar, familiar_since }
    }
}

impl<Id: Copy + Ord> Strangers<Id> {
    pub fn count(&self) -> usize {
        self.networks.len()
    }

    pub fn insert(&mut self, id: Id, from: IpAddr) {
        let network = Network::of(from);
        assert!(self.networks.insert(id, network).is_none(), "a stranger has one place");
        self.change(network, |it| _ = it.members.entry(network).or_default().insert(id));
    }

    pub fn remove(&mut self, id: Id) {
        if let Some(network) = self.networks.remove(&id) {
            self.change(network, |it| _ = it.members.entry(network).or_default().remove(&id));
        }
    }

    /// Somebody at this address has proved who it is.
    pub fn note_proof(&mut self, from: IpAddr) {
        let network = Network::of(from);
        if !self.familiar.contains(&network) {
            self.familiar_since.push_back(network);
            self.change(network, |it| _ = it.familiar.insert(network));
        }
        if self.familiar.len() > MOST_FAMILIAR
            && let Some(oldest) = self.familiar_since.pop_front()
        {
            self.change(oldest, |it| _ = it.familiar.remove(&oldest));
        }
    }

    /// The oldest of the network that has most. So a crowd pushes out only its own, and squatters keep nobody out.
    /// Among those that have as many, familiar ones go last, so unfamiliar ones cannot take their last place.
    pub fn next_to_go(&self) -> Option<Id> {
        self.ranks.first().map(|&(.., id)| id)
    }

    fn rank(&self, network: Network) -> Option<(Reverse<usize>, bool, Id)> {
        let members = self.members.get(&network)?;
        Some((Reverse(members.len()), self.familiar.contains(&network), *members.first()?))
    }

    fn change(&mut self, network: Network, change: impl FnOnce(&mut Self)) {
        if let Some(before) = self.rank(network) {
            self.ranks.remove(&before);
        }
        change(self);
        match self.rank(network) {
            Some(after) => _ = self.ranks.insert(after),
            None => _ = self.members.remove(&network),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;

    use super::*;

    #[test]
    fn a_crowd_in_one_network_goes_before_an_older_stranger_of_another() {
        let mut strangers = Strangers::default();
        strangers.insert(0, [10, 0, 0, 1].into());
        (1..=4).for_each(|id| strangers.insert(id, [0xfd00, 0, 0, 7, 0, 0, 0, id].into()));
        let order = from_fn(|| strangers.next_to_go().inspect(|&id| strangers.remove(id)));
        assert_eq!(Vec::from_iter(order), [1, 2, 3, 0, 4]);
        assert!(strangers.count() == 0 && strangers.members.is_empty());
    }
}
