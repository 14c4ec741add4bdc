//! Choosing brokers for new partitions.
//!
//! Leaders are dealt round like cards. Each follower is then the best by a list of wishes, in order: a rack
//! that the partition does not use yet, a broker that serves, no peers beyond the scatter width, and the
//! least load. Copysets are not planned but grow out of the third wish, so they adapt as brokers come and go.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use shoal_base::BrokerId;
use shoal_metadata::Topic;
use smallvec::smallvec;

use crate::layout::{Layout, Seat, Seats};

/// What each host has of the topic that is being placed.
#[derive(Clone, Copy, Default)]
struct Share {
    copies: u32,
    firsts: u32,
}

/// Needs `copies` hosts that are not draining, and one of them serving. `growing` is the topic, if it exists.
pub fn place(layout: &mut Layout, growing: Option<&Topic>, count: u32, copies: usize) -> Vec<Vec<BrokerId>> {
    let mut shares = vec![Share::default(); layout.hosts.len()];
    for partition in growing.iter().flat_map(|topic| &topic.partitions) {
        deal(&mut shares, &layout.seats(partition.destination()));
    }
    let turns = turns(layout);
    let rank = |layout: &Layout, shares: &[Share], seat: Seat| {
        Reverse((shares[seat].firsts, layout.hosts[seat].firsts, turns[seat], seat))
    };
    let able =
        (0..layout.hosts.len()).filter(|&seat| layout.hosts[seat].serving && !layout.hosts[seat].draining);
    let mut leaders: BinaryHeap<_> = able.map(|seat| rank(layout, &shares, seat)).collect();

    let mut place_one = || {
        let Reverse((.., leader)) = leaders.pop().expect("a host serves");
        let mut group: Seats = smallvec![leader];
        while group.len() < copies {
            group.push(follower(layout, &shares, &group));
        }
        layout.add(&group);
        deal(&mut shares, &group);
        leaders.push(rank(layout, &shares, leader));
        layout.brokers(&group)
    };
    (0..count).map(|_| place_one()).collect()
}

fn deal(shares: &mut [Share], group: &[Seat]) {
    for (position, &seat) in group.iter().enumerate() {
        shares[seat].copies += 1;
        shares[seat].firsts += u32::from(position == 0);
    }
}

/// Each host's number within its rack. Dealing by it spreads even a small topic's leaders over the racks.
fn turns(layout: &Layout) -> Vec<u32> {
    let mut seen = vec![0; layout.hosts.len()];
    let turn = |rack: usize| {
        seen[rack] += 1;
        seen[rack]
    };
    layout.hosts.iter().map(|host| host.rack).map(turn).collect()
}

fn follower(layout: &Layout, shares: &[Share], group: &[Seat]) -> Seat {
    let is_free = |seat: &Seat| !layout.hosts[*seat].draining && !group.contains(seat);
    let rank = |&seat: &Seat| {
        let host = &layout.hosts[seat];
        // Copies that a host follows, since those that it leads are dealt apart and would only add noise.
        let load = (shares[seat].copies - shares[seat].firsts, host.copies - host.firsts);
        let fit = (layout.rack_mates(seat, group), !host.serving, layout.needless_pairs(seat, group));
        (fit, load, layout.shared_with(seat, group))
    };
    // Looking only among the leader's peers keeps the cost of a partition apart from the cluster's size.
    let leader = group[0];
    if layout.has_enough_peers(leader)
        && let Some(peer) = layout.hosts[leader].peers.iter().copied().filter(is_free).min_by_key(rank)
        && layout.hosts[peer].serving
        && layout.rack_mates(peer, group) <= group.len() / layout.racks
    {
        return peer;
    }
    (0..layout.hosts.len()).filter(is_free).min_by_key(rank).expect("there are as many hosts as copies")
}
