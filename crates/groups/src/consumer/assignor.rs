//! Sharing partitions among members, as pure functions.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shoal_base::{PartitionId, TopicId};

use crate::Partitions;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Assignor {
    /// Even shares, and few moves.
    #[default]
    Uniform,
    /// A run of each topic, so that topics of one size are split alike and can be joined.
    Range,
}

/// A topic, and who wants it. Members are numbered by their place in a list.
pub struct Demand {
    pub partitions: u32,
    pub subscribers: Vec<usize>,
}

pub type Demands = BTreeMap<TopicId, Demand>;

impl Assignor {
    pub fn named(name: &str) -> Option<Self> {
        [Self::Uniform, Self::Range].into_iter().find(|assignor| assignor.name() == name)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Uniform => "uniform",
            Self::Range => "range",
        }
    }

    /// Each member's share, given what it had.
    pub(crate) fn assign(self, demands: &Demands, before: &[&Partitions]) -> Vec<Partitions> {
        let owners = match self {
            Self::Uniform => uniform(demands, before),
            Self::Range => demands.values().map(range).collect(),
        };
        let mut shares = vec![Partitions::new(); before.len()];
        for (&topic, owners) in demands.keys().zip(owners) {
            for (index, owner) in (0..).zip(owners) {
                shares[owner].insert(PartitionId { topic, index });
            }
        }
        shares
    }
}

/// The owner of each partition.
fn range(demand: &Demand) -> Vec<usize> {
    let (partitions, members) = (demand.partitions as usize, demand.subscribers.len());
    let runs = demand.subscribers.iter().enumerate().flat_map(|(rank, &member)| {
        std::iter::repeat_n(member, partitions / members + usize::from(rank < partitions % members))
    });
    runs.collect()
}

/// The owner of each partition of each topic.
fn uniform(demands: &Demands, before: &[&Partitions]) -> Vec<Vec<usize>> {
    let mut topics: BTreeMap<_, _> =
        demands.iter().map(|(&id, demand)| (id, (demand, vec![None; demand.partitions as usize]))).collect();
    let mut loads = vec![0; before.len()];
    for (member, id) in
        before.iter().enumerate().flat_map(|(member, had)| had.iter().map(move |id| (member, id)))
    {
        if let Some((demand, owners)) = topics.get_mut(&id.topic)
            && demand.subscribers.binary_search(&member).is_ok()
            && let Some(owner @ None) = owners.get_mut(id.index as usize)
        {
            *owner = Some(member);
            loads[member] += 1;
        }
    }
    // First the orphans, then what members have beyond a fair share, and only then whatever else evens
    // things out. In another order, a partition could be taken from a member that must then be given one.
    let total: usize = demands.values().map(|demand| demand.partitions as usize).sum();
    for spared in [usize::MAX, total.div_ceil(before.len().max(1)), 0] {
        let mut moved = true;
        while std::mem::take(&mut moved) {
            for (demand, owners) in topics.values_mut() {
                moved |= level(demand, owners, &mut loads, spared);
            }
        }
    }
    topics.into_values().map(|(_, owners)| owners.into_iter().flatten().collect()).collect()
}

/// Gives the least loaded subscribers this topic's orphans, and what those with a load above `spared` can
/// spare. Returns whether it took anything from anybody.
fn level(demand: &Demand, owners: &mut [Option<usize>], loads: &mut [usize], spared: usize) -> bool {
    let mut by_load: BTreeSet<_> = demand.subscribers.iter().map(|&member| (loads[member], member)).collect();
    let mut took = false;
    for owner in owners {
        let &(least, lightest) = by_load.first().expect("a topic is in demand because of a subscriber");
        if owner.is_some_and(|owner| loads[owner] <= spared.max(least + 1)) {
            continue;
        }
        let former = owner.replace(lightest);
        took |= former.is_some();
        for (member, change) in former.map(|former| (former, -1)).into_iter().chain([(lightest, 1)]) {
            by_load.remove(&(loads[member], member));
            loads[member] = loads[member].strict_add_signed(change);
            by_load.insert((loads[member], member));
        }
    }
    took
}
