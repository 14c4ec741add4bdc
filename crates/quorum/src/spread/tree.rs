//! Who passes an entry on to whom.
//!
//! The live voters are the top row, since Raft brings them every entry. The other live brokers fill the rows
//! below, each row eight times as wide as the one above. A broker works out its place from the state *after*
//! the entry that it is passing on, so the entry that fences a rack never travels through that rack.
//! For the same reason slow brokers come last, and a slow voter passes nothing on.
//!
//! Each broker has a parent, which sends it the entries, and that parent's neighbour, which only tells it
//! that they exist. If the parent has stalled, it asks the neighbour.
//!
//! A rack's loss gives nearly every broker another parent. The first word to a stranger takes three round trips, in each
//! row, so brokers also keep in touch with the children that they would then have.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use shoal_base::{BrokerId, Threshold, threshold};

use crate::state::State;

const FANOUT: Threshold<usize> = threshold!("quorum: children in the tree", 8, 2);
/// So that a broker's connections do not grow with the number of racks.
const MOST_RACKS_FORESEEN: usize = 5;

#[derive(Default)]
pub struct Branches {
    pub children: Vec<SocketAddr>,
    pub neighbours_children: Vec<SocketAddr>,
}

pub fn branches(state: &State, me: BrokerId) -> Branches {
    branches_without(None, state, me)
}

/// The children that a broker and its neighbour would have if any one of the largest racks were lost.
pub fn children_after_a_loss(state: &State, me: BrokerId) -> BTreeSet<SocketAddr> {
    let mut sizes = BTreeMap::<&str, usize>::new();
    for broker in state.image.brokers().filter(|broker| broker.is_live()) {
        *sizes.entry(broker.rack()).or_default() += 1;
    }
    let mut racks = Vec::from_iter(sizes);
    racks.sort_by_key(|&(_, size)| Reverse(size));
    racks.truncate(MOST_RACKS_FORESEEN);
    let foreseen = racks.into_iter().map(|(rack, _)| branches_without(Some(rack), state, me));
    foreseen.flat_map(|it| [it.children, it.neighbours_children]).flatten().collect()
}

fn branches_without(rack: Option<&str>, state: &State, me: BrokerId) -> Branches {
    let voters = state.voter_ids();
    let live = state.image.brokers().filter(|broker| broker.is_live() && Some(broker.rack()) != rack);
    let (slow, prompt): (Vec<_>, Vec<_>) = live.partition(|broker| broker.health.broker_state.is_sidelined());
    let (mut top, mut rest): (Vec<_>, Vec<_>) =
        prompt.iter().map(|it| it.id()).partition(|id| voters.contains(id));
    rest.extend(slow.iter().map(|it| it.id()).filter(|id| !voters.contains(id)));
    if top.is_empty() {
        top = voters;
    }
    let (mut row, mut rest) = (top.as_slice(), rest.as_slice());
    while !row.is_empty() {
        let (below, further) = rest.split_at(rest.len().min(row.len() * FANOUT.get()));
        if let Some(place) = row.iter().position(|id| *id == me) {
            let under =
                |place| below.iter().skip(place).step_by(row.len()).filter_map(|id| state.address_of(*id));
            let neighbour = (place + 1) % row.len();
            let neighbours_children = under(neighbour).filter(|_| neighbour != place).collect();
            return Branches { children: under(place).collect(), neighbours_children };
        }
        (row, rest) = (below, further);
    }
    Branches::default()
}
