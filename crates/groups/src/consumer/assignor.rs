//! Sharing partitions among members, as pure functions.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shoal_base::{PartitionId, TopicId};

use crate::Partitions;

/// The pairs and partitions that one stage of evening out may walk. Members whose subscriptions overlap like the links of a chain
/// would take thousands of rounds. They are left uneven, and the next assignment goes on from there.
const MOST_STEPS: usize = 2_000_000;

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
    let pairs: usize = demands.values().map(|demand| demand.subscribers.len()).sum();
    for spared in [usize::MAX, total.div_ceil(before.len().max(1)), 0] {
        for _ in 0..MOST_STEPS.div_ceil(1 + total + pairs) {
            let mut moved = false;
            for (demand, owners) in topics.values_mut() {
                moved |= level(demand, owners, &mut loads, spared);
            }
            if !moved {
                break;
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

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Each topic's size, and a bit for each member that wants it.
    fn demands(topics: &[(u32, u8)], members: usize) -> Demands {
        let demands = (0..).map(TopicId).zip(topics).map(|(id, &(partitions, wanted))| {
            let subscribers = (0..members).filter(|member| wanted >> member & 1 == 1).collect();
            (id, Demand { partitions, subscribers })
        });
        demands.filter(|(_, demand)| !demand.subscribers.is_empty()).collect()
    }

    fn assign(
        assignor: Assignor,
        demands: &Demands,
        mut before: Vec<Partitions>,
        members: usize,
    ) -> Vec<Partitions> {
        before.resize(members, Partitions::new());
        assignor.assign(demands, &Vec::from_iter(&before))
    }

    fn topics(wanted: impl Strategy<Value = u8>) -> impl Strategy<Value = Vec<(u32, u8)>> {
        prop::collection::vec((1..20u32, wanted), 1..6)
    }

    proptest! {
        #[test]
        fn every_partition_goes_to_one_subscriber_and_stays_there(
            first in topics(any::<u8>()),
            second in topics(any::<u8>()),
            members in 1..8usize,
            assignor in prop::sample::select(&[Assignor::Uniform, Assignor::Range]),
        ) {
            let before = assign(assignor, &demands(&first, members), Vec::new(), members);
            let demands = demands(&second, members);
            let shares = assign(assignor, &demands, before, members);
            let given: usize = shares.iter().map(Partitions::len).sum();
            prop_assert_eq!(given as u32, demands.values().map(|demand| demand.partitions).sum::<u32>());
            for (&topic, Demand { partitions, subscribers }) in &demands {
                for id in (0..*partitions).map(|index| PartitionId { topic, index }) {
                    let owner = subscribers.iter().find(|&&member| shares[member].contains(&id));
                    let load = shares[*owner.expect("a subscriber has it")].len();
                    let is_fair = subscribers.iter().all(|&member| shares[member].len() + 1 >= load);
                    prop_assert!(is_fair || assignor == Assignor::Range);
                }
            }
            prop_assert_eq!(assign(assignor, &demands, shares.clone(), members), shares);
        }

        #[test]
        fn uniform_moves_only_what_a_newcomer_gets_or_a_leaver_had(topics in topics(Just(!0)), members in 1..8usize) {
            let uniform = |before, members| assign(Assignor::Uniform, &demands(&topics, members), before, members);
            let fewer = uniform(Vec::new(), members);
            let more = uniform(fewer.clone(), members + 1);
            prop_assert!(fewer.iter().zip(&more).all(|(before, after)| after.is_subset(before)));
            let fewer = uniform(more.clone(), members);
            prop_assert!(more.iter().zip(&fewer).all(|(before, after)| after.is_superset(before)));
        }
    }

    #[test]
    fn range_splits_topics_of_one_size_alike() {
        let shares = assign(Assignor::Range, &demands(&[(5, !0), (5, !0)], 2), Vec::new(), 2);
        let indexes =
            Vec::from_iter(shares.iter().map(|share| Vec::from_iter(share.iter().map(|id| id.index))));
        assert_eq!(indexes, [&[0, 1, 2, 0, 1, 2][..], &[3, 4, 3, 4]]);
    }

    #[test]
    fn a_chain_of_subscriptions_is_evened_out_over_several_assignments_that_each_give_out_everything() {
        let link =
            |at: usize| (TopicId(at as u32), Demand { partitions: 1000, subscribers: vec![at, at + 1] });
        let demands = Demands::from_iter((0..30).map(link));
        let whole = |&topic| (0..1000).map(|index| PartitionId { topic, index }).collect();
        let mut shares = Vec::from_iter(demands.keys().map(whole));
        let assignments = (1..50).find(|_| {
            shares = assign(Assignor::Uniform, &demands, std::mem::take(&mut shares), 31);
            assert_eq!(BTreeSet::from_iter(shares.iter().flatten()).len(), 30_000);
            shares.windows(2).all(|pair| pair[0].len().abs_diff(pair[1].len()) <= 1)
        });
        assert!(assignments.expect("it ends even") > 1, "one assignment took all the rounds");
    }
}
