//! Choosing brokers for new partitions.
//!
//! Leaders are dealt round like cards, but first one to each rack. Each follower is then the best by a list of wishes, in order: a rack
//! that the partition does not use yet, the fittest broker, no peers beyond the scatter width, the leader's
//! [cell](crate::cells), a broker that leads the topic too, and the least load. Copysets are not planned but grow out of the third wish, so they adapt
//! as brokers come and go. The fifth spares clients new connections after a failover.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};

use shoal_base::BrokerId;
use shoal_metadata::{Task, Topic};
use smallvec::smallvec;

use crate::cells::Cells;
use crate::layout::{Host, HostIndex, HostIndexes, Layout, is_worth_evening};

/// What each host has of the topic that is being placed.
#[derive(Clone, Copy, Default)]
struct Share {
    copies: u32,
    firsts: u32,
}

/// Which gaps between the hosts' numbers of copies are closed.
#[derive(Clone, Copy)]
enum Zeal {
    /// Also those that the next topic may widen, by dealing a leader to the fuller host. But no other wish may suffer.
    Gentle,
    /// Those that balancing would close at once, or as soon as the fuller host has had its turn to be dealt a leader,
    /// whatever became of the topic's evenness and of the peers.
    AsBalancing { fewest_firsts: u32 },
}

impl Zeal {
    fn closes(self, fuller: &Host, fewer: u32) -> bool {
        let may_gain_a_leader = match self {
            Self::Gentle => true,
            Self::AsBalancing { fewest_firsts } => fuller.firsts <= fewest_firsts,
        };
        is_worth_evening(fuller.copies + u32::from(may_gain_a_leader), fewer)
    }
}

/// Needs `copies` hosts that are not draining. `growing` is the topic, if it exists.
pub fn place(layout: &mut Layout, growing: Option<&Topic>, count: u32, copies: usize) -> Vec<Vec<BrokerId>> {
    let mut shares = vec![Share::default(); layout.hosts.len()];
    for partition in growing.iter().flat_map(|topic| topic.partitions.iter()) {
        for (position, seat) in layout.seats(partition.destination()).into_iter().enumerate() {
            shares[seat].copies += 1;
            shares[seat].firsts += u32::from(position == 0);
        }
    }
    let whole = count as usize + growing.map_or(0, |topic| topic.partitions.len());
    let cells = Cells::of(layout);
    let prefers_leaders = cells.are_several() && can_bear_a_gap(layout, copies as u32);
    let mut leaders = deal_leaders(layout, &cells, &mut shares, count, layout.leads_in_every_rack(whole));
    if growing.is_none() {
        begin_elsewhere(layout, &cells, &mut leaders);
    }
    // The leaders count from the start, so that followers fill exactly the gaps that they leave.
    leaders.iter().for_each(|&leader| layout.add(&[leader]));
    let place_one = |leader| {
        let mut group: HostIndexes = smallvec![leader];
        while group.len() < copies {
            let next = follower(layout, &cells, &shares, &group, prefers_leaders);
            shares[next].copies += 1;
            group.push(next);
        }
        layout.remove(&[leader]);
        layout.add(&group);
        group
    };
    let mut groups = Vec::from_iter(leaders.into_iter().map(place_one));
    close_gaps(layout, &cells, &mut shares, &mut groups, Zeal::Gentle);
    let fewest_firsts =
        layout.hosts.iter().filter(|host| !host.draining).map(|host| host.firsts).min().unwrap_or(0);
    close_gaps(layout, &cells, &mut shares, &mut groups, Zeal::AsBalancing { fewest_firsts });
    groups.iter().map(|group| layout.brokers(group)).collect()
}

/// Whether every host has so many copies that one more topic's would not set off balancing. Until then a topic may well be
/// most of the cluster's load, and its copies are spread as widely as they can be.
fn can_bear_a_gap(layout: &Layout, gap: u32) -> bool {
    let open = layout.hosts.iter().filter(|host| !host.draining);
    open.map(|host| host.copies).min().is_some_and(|fewest| !is_worth_evening(fewest + gap, fewest))
}

/// The last partitions have little choice of followers, and can leave a gap that balancing would close by moving a
/// copy. Here that costs nothing, since no copy exists yet.
fn close_gaps(
    layout: &mut Layout,
    cells: &Cells,
    shares: &mut [Share],
    groups: &mut [HostIndexes],
    zeal: Zeal,
) {
    let open = layout.hosts.iter().filter(|host| !host.draining);
    let Some(fewest) = open.map(|host| host.copies).min() else { return };
    for group in groups.iter_mut().rev() {
        // A small topic may have given the fullest host no other place than a leader's.
        for position in (1..group.len()).chain(matches!(zeal, Zeal::AsBalancing { .. }).then_some(0)) {
            let from = group[position];
            if zeal.closes(&layout.hosts[from], fewest)
                && let Some(to) = emptier_host(layout, cells, shares, group, from, zeal)
            {
                layout.remove(group);
                group[position] = to;
                layout.add(group);
                shares[from].copies -= 1;
                shares[to].copies += 1;
                shares[from].firsts -= u32::from(position == 0);
                shares[to].firsts += u32::from(position == 0);
            }
        }
    }
}

/// One that is as fit as `from`, and in as good a rack. It takes a leader's place only if that leaves the leaders as even.
fn emptier_host(
    layout: &Layout,
    cells: &Cells,
    shares: &[Share],
    group: &[HostIndex],
    from: HostIndex,
    zeal: Zeal,
) -> Option<HostIndex> {
    let (giver, rest) =
        (&layout.hosts[from], HostIndexes::from_iter(group.iter().copied().filter(|&it| it != from)));
    let harm = |seat: HostIndex| {
        let is_apart = cells.are_apart(seat, from);
        (layout.needless_pairs(seat, &rest), is_apart, shares[seat].copies >= shares[from].copies)
    };
    let is_last_in_its_rack = || {
        let firsts = |in_rack: bool| {
            layout
                .hosts
                .iter()
                .zip(shares)
                .filter(move |(host, _)| !in_rack || host.rack == giver.rack)
                .map(|(_, it)| it.firsts as usize)
                .sum::<usize>()
        };
        firsts(true) == 1 && layout.leads_in_every_rack(firsts(false))
    };
    let is_better = |&seat: &HostIndex| {
        let host = &layout.hosts[seat];
        zeal.closes(giver, host.copies)
            && !host.draining
            && host.fitness >= giver.fitness
            && !group.contains(&seat)
            && (from != group[0]
                || host.firsts < giver.firsts
                    && shares[seat].firsts < shares[from].firsts
                    && (host.rack == giver.rack || !is_last_in_its_rack()))
            && layout.rack_mates(seat, &rest) <= layout.rack_mates(from, &rest)
            && (matches!(zeal, Zeal::AsBalancing { .. }) || harm(seat) == (0, false, false))
    };
    (0..layout.hosts.len()).filter(is_better).min_by_key(|&seat| (harm(seat), layout.hosts[seat].copies))
}

fn deal_leaders(
    layout: &Layout,
    cells: &Cells,
    shares: &mut [Share],
    count: u32,
    leads_in_every_rack: bool,
) -> Vec<HostIndex> {
    let fittest = layout.hosts.iter().filter(|host| !host.draining).map(|host| host.fitness).max();
    let hosts = layout.hosts.iter().zip(cells.dealing_order(layout)).enumerate();
    let mut queue: BinaryHeap<_> = hosts
        .filter(|(_, (host, _))| Some(host.fitness) == fittest && !host.draining)
        .map(|(seat, (host, turn))| Reverse((shares[seat].firsts, host.firsts, turn, seat)))
        .collect();
    let racks_of = |seats: &mut dyn Iterator<Item = HostIndex>| {
        BTreeSet::from_iter(seats.map(|seat| layout.hosts[seat].rack))
    };
    let led = racks_of(&mut (0..shares.len()).filter(|&seat| shares[seat].firsts > 0));
    let mut leaderless = &racks_of(&mut queue.iter().map(|it| it.0.3).filter(|_| leads_in_every_rack)) - &led;
    let deal_one = |_| {
        let mut passed_over = Vec::new();
        let Reverse((in_topic, firsts, turn, seat)) = loop {
            let next = queue.pop().expect("a host is not draining");
            if leaderless.is_empty() || leaderless.remove(&layout.hosts[next.0.3].rack) {
                break next;
            }
            passed_over.push(next);
        };
        queue.extend(passed_over);
        queue.push(Reverse((in_topic + 1, firsts + 1, turn, seat)));
        shares[seat].copies += 1;
        shares[seat].firsts += 1;
        seat
    };
    (0..count).map(deal_one).collect()
}

/// Topics that share their keys are busiest in the same partition. If their size and the cluster's have a common factor,
/// dealing alone would give that partition of every topic to the same few brokers.
///
/// While the order of dealing is fixed, it is enough to choose who begins. Cells shuffle it, so there each number is chosen for.
fn begin_elsewhere(layout: &mut Layout, cells: &Cells, leaders: &mut [HostIndex]) {
    let width = layout.hosts.len();
    let chosen = if cells.are_several() { width } else { 1 };
    for number in 0..leaders.len().min(chosen) {
        let rest = &mut leaders[number..];
        let start = (0..rest.len().min(width)).min_by_key(|&at| layout.leads_number(rest[at], number));
        let start = start.expect("a leader is left");
        if cells.are_several() {
            rest.swap(0, start)
        } else {
            rest.rotate_left(start)
        }
        layout.note_number(rest[0], number);
    }
}

fn follower(
    layout: &Layout,
    cells: &Cells,
    shares: &[Share],
    group: &[HostIndex],
    prefers_leaders: bool,
) -> HostIndex {
    let is_free = |seat: &HostIndex| !layout.hosts[*seat].draining && !group.contains(seat);
    let rank = |&seat: &HostIndex| {
        let host = &layout.hosts[seat];
        // The last term evens out a leader's followers, who inherit its partitions when it dies.
        let load = shares[seat].copies + host.copies + layout.follows(seat, group[0]);
        let fit = (layout.rack_mates(seat, group), Reverse(host.fitness), layout.needless_pairs(seat, group));
        (fit, cells.are_apart(seat, group[0]), prefers_leaders && shares[seat].firsts == 0, load)
    };
    // Looking only among the leader's peers keeps the cost of a partition apart from the cluster's size.
    let leader = group[0];
    if layout.has_enough_peers(leader)
        && let Some(peer) = layout.hosts[leader].peers.iter().copied().filter(is_free).min_by_key(rank)
        && layout.hosts[peer].fitness.may(Task::TakeOnWork)
        && layout.rack_mates(peer, group) <= group.len() / layout.racks
    {
        return peer;
    }
    (0..layout.hosts.len()).filter(is_free).min_by_key(rank).expect("there are as many hosts as copies")
}
