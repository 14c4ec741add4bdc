//! Moves that nothing forces: spreading a partition over racks, and evening out copies and preferred leaders.
//!
//! Every move strictly narrows a gap, so balancing comes to an end. It touches only partitions that are
//! whole, and that no person placed.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use shoal_base::PartitionId;
use shoal_metadata::{Partition, ReplicaState};

use super::load::Veto;
use super::mover::{Mover, without};
use crate::draft::Draft;
use crate::layout::{HostIndex, HostIndexes, Layout, SLACK, is_worth_evening};

const REORDERS_PER_STEP: usize = 1000;

pub fn step(mover: &mut Mover, draft: &mut Draft, veto: &mut Veto) {
    let image = draft.image().clone();
    let steady = || mover.racks.iter().flat_map(|rack| &rack.steady).copied();
    let mut is_steady = vec![false; mover.layout.hosts.len()];
    steady().for_each(|seat| is_steady[seat] = true);
    let market = Market::new(mover);

    let mut whole = Vec::new();
    for topic in image.topics() {
        for (id, partition) in topic.partitions() {
            let group = mover.layout.seats(partition.brokers());
            let is_whole =
                partition.replicas.iter().all(|replica| replica.replica_state == ReplicaState::Trusted)
                    && group.iter().all(|&seat| is_steady[seat]);
            if is_whole && !partition.is_moving() && !topic.pinned.contains(&id.index) {
                whole.push((id, partition, group));
            }
        }
    }
    if market.is_open() {
        whole.sort_by_cached_key(|(id, _, group)| by_copyset(*id, group));
    }

    let mut reorders = 0;
    for (id, partition, group) in whole {
        let mut trade = || {
            let trade = market.trade(mover, id, &group);
            let trade = trade.filter(|&(from, to)| {
                from != group[0] || !leaves_a_rack_leaderless(&mover.layout, draft, id, from, to)
            });
            trade.filter(|&(from, to)| veto.lets_replica_move(mover, id, partition, from, to))
        };
        if !mover.is_saturated()
            && let Some((from, to)) = spread(mover, id, &group).or_else(&mut trade)
        {
            mover.replace(draft, id, partition, from, to);
        } else if reorders < REORDERS_PER_STEP && mover.is_idle() && image.settings().balance_leaders {
            reorders += usize::from(reorder(mover, draft, veto, id, partition, &group));
        }
    }
}

/// Keeps a copyset's partitions together, so a new broker gains few peers, but mixes the topics within it.
fn by_copyset(id: PartitionId, group: &HostIndexes) -> (u64, u64) {
    let mut members = group.clone();
    members.sort_unstable();
    (FxBuildHasher.hash_one(members), FxBuildHasher.hash_one(id))
}

/// Finds a better rack for a copy that shares one.
fn spread(mover: &Mover, id: PartitionId, group: &[HostIndex]) -> Option<(HostIndex, HostIndex)> {
    let layout = &mover.layout;
    let crowded = group.iter().copied().filter(|&seat| layout.rack_mates(seat, group) > 1);
    let from = crowded.max_by_key(|&seat| (layout.rack_mates(seat, group), layout.hosts[seat].copies))?;
    let is_best = mover.best_racks(&without(group, from)).any(|rack| rack == layout.hosts[from].rack);
    if is_best { None } else { Some((from, mover.refuge(id, group, from)?)) }
}

/// Makes a follower the preferred leader, if it is preferred much less often than the first.
fn reorder(
    mover: &mut Mover,
    draft: &mut Draft,
    veto: &mut Veto,
    id: PartitionId,
    partition: &Partition,
    group: &[HostIndex],
) -> bool {
    let firsts = |seat: HostIndex| mover.layout.hosts[seat].firsts;
    let Some(&first) = group.first() else { return false };
    let idlest = group.iter().copied().min_by_key(|&seat| firsts(seat)).unwrap_or(first);
    let is_uneven = is_worth_evening(firsts(first), firsts(idlest))
        && !leaves_a_rack_leaderless(&mover.layout, draft, id, first, idlest)
        && veto.lets_leader_move(id, partition, first, idlest);
    if is_uneven {
        let swap = |seat| match seat {
            _ if seat == first => idlest,
            _ if seat == idlest => first,
            _ => seat,
        };
        mover.redirect(draft, id, partition, swap);
    }
    is_uneven
}

/// See [`Layout::leads_in_every_rack`].
fn leaves_a_rack_leaderless(
    layout: &Layout,
    draft: &Draft,
    id: PartitionId,
    from: HostIndex,
    to: HostIndex,
) -> bool {
    let rack = layout.hosts[from].rack;
    let leads_there = |it: &Partition| {
        layout.seats(it.destination().take(1)).iter().any(|&seat| layout.hosts[seat].rack == rack)
    };
    let topic =
        draft.image().topic(id.topic).filter(|topic| layout.leads_in_every_rack(topic.partitions.len()));
    rack != layout.hosts[to].rack
        && topic.is_some_and(|topic| !topic.partitions().any(|(other, it)| other != id && leads_there(it)))
}

/// Who is short of copies, by rack.
struct Market {
    /// Hosts far below the cluster's fullest and near their rack's emptiest, in rising order. Were others
    /// to take too, a host that has just given would be filled again.
    takers: Vec<Vec<HostIndex>>,
    /// The copies on steady hosts.
    totals: Vec<u32>,
}

impl Market {
    fn new(mover: &Mover) -> Self {
        let copies = |seat: &HostIndex| mover.layout.hosts[*seat].copies;
        let most = mover.racks.iter().flat_map(|rack| &rack.steady).map(copies).max().unwrap_or(0);
        let takers = mover.racks.iter().map(|rack| {
            let mut takers = rack.steady.clone();
            let least = takers.iter().map(copies).min().unwrap_or(0);
            takers.retain(|seat| {
                is_worth_evening(most, copies(seat)) && !is_worth_evening(copies(seat), least)
            });
            takers.sort_by_key(copies);
            takers
        });
        let totals = mover.racks.iter().map(|rack| rack.steady.iter().map(copies).sum());
        Self { takers: takers.collect(), totals: totals.collect() }
    }

    fn is_open(&self) -> bool {
        self.takers.iter().any(|takers| !takers.is_empty())
    }

    /// A member of the group that can spare its copy, and a host that is short of one.
    fn trade(&self, mover: &Mover, id: PartitionId, group: &[HostIndex]) -> Option<(HostIndex, HostIndex)> {
        if self.takers.iter().flatten().all(|&taker| mover.is_busy(taker)) {
            return None;
        }
        let hosts = &mover.layout.hosts;
        let mut best = None;
        for &from in group {
            let (giver, rest) = (&hosts[from], without(group, from));
            for rack in mover.best_racks(&rest) {
                // Racks that must hold equal numbers with unequal hosts have no common mean to aim for.
                let size = (mover.racks[rack].steady.len() + mover.racks[giver.rack].steady.len()) as u32;
                let mean = (self.totals[rack] + self.totals[giver.rack]) / size;
                if giver.copies <= mean - mean / SLACK {
                    continue;
                }
                let is_short = |seat: &&HostIndex| is_worth_evening(giver.copies, hosts[**seat].copies);
                for &to in self.takers[rack].iter().take_while(is_short) {
                    let skews_leaders = from == group[0] && giver.firsts <= hosts[to].firsts + 1;
                    if hosts[to].copies <= mean
                        && !skews_leaders
                        && !group.contains(&to)
                        && mover.has_room(id, to)
                        && !mover.is_shunned(id, to)
                    {
                        let gap = i64::from(hosts[to].copies) - i64::from(giver.copies);
                        let offer = (mover.layout.strangers(to, &rest), mover.is_busy(to), gap, from, to);
                        best = Some(best.map_or(offer, |best| offer.min(best)));
                    }
                }
            }
        }
        // A taker that already knows the other members is worth waiting for.
        best.and_then(|(_, is_busy, _, from, to)| (!is_busy).then_some((from, to)))
    }
}
