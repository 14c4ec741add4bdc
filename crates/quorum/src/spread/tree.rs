//! Who passes an entry on to whom.
//!
//! The live voters are the top row, since Raft brings them every entry. The other live brokers fill the rows
//! below, each row eight times as wide as the one above. A broker works out its place from the state *after*
//! the entry that it is passing on, so the entry that fences a rack never travels through that rack.
//! For the same reason slow brokers come last, and a slow voter passes nothing on.
//!
//! Each broker has a parent, which sends it the entries, and that parent's neighbour, which only tells it
//! that they exist. If the parent has stalled, it asks the neighbour.

use std::net::SocketAddr;

use shoal_base::{BrokerId, Threshold, threshold};

use crate::state::State;

const FANOUT: Threshold<usize> = threshold!("quorum: children in the tree", 8, 2);

#[derive(Default)]
pub struct Branches {
    pub children: Vec<SocketAddr>,
    pub neighbours_children: Vec<SocketAddr>,
}

pub fn branches(state: &State, me: BrokerId) -> Branches {
    let voters = state.voter_ids();
    let live = state.image.brokers().filter(|broker| broker.is_live());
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
