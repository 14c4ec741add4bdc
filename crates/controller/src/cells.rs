//! Cells: the groups of brokers within which a large cluster keeps each new partition.
//!
//! A cell has as many hosts in each rack, and just enough of them to give each its peers. So any of its hosts can share a
//! partition at no cost in links, and the followers of a topic can be chosen among its leaders. Cells are only a wish of
//! placement: they are worked out from the brokers of the moment, and nothing keeps a partition in one. See journal/cells.md.

use std::cmp::Reverse;
use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;

use crate::layout::{HostIndex, Layout};

/// Each host's cell. Unequal racks, and clusters that are too small for two, have only one.
pub struct Cells(Vec<u32>);

impl Cells {
    pub fn of(layout: &Layout) -> Self {
        let rows = layout.rows_of_a_cell();
        let open = layout.hosts.iter().filter(|host| !host.draining).count() / layout.racks.max(1);
        let count = rows.map_or(1, |rows| (open / rows).max(1)) as u32;
        let rows = rows.unwrap_or(1) as u32;
        // Brokers that are added later leave the earlier ones where they are.
        let cell = |turn: u32| if turn / rows < count { turn / rows } else { turn % count };
        Self(turns(layout).into_iter().map(cell).collect())
    }

    pub fn are_several(&self) -> bool {
        self.0.iter().any(|&cell| cell > 0)
    }

    pub fn are_apart(&self, a: HostIndex, b: HostIndex) -> bool {
        self.0[a] != self.0[b]
    }

    /// Each host's place in a round of dealing: one of each rack of a cell, and then the next cell. So even a small topic's
    /// leaders are in all racks, and a large one's in all cells.
    pub fn dealing_order(&self, layout: &Layout) -> Vec<(u32, u32)> {
        if !self.are_several() {
            return turns(layout).into_iter().map(|turn| (turn, 0)).collect();
        }
        // Those that have had their turn come first. The rest are shuffled in each round, or the same few would always lead
        // the same topics, and inherit each other's whole load.
        let column = |seat: HostIndex| (self.0[seat], layout.hosts[seat].rack);
        let mut seats = Vec::from_iter(0..layout.hosts.len());
        seats.sort_by_cached_key(|&seat| {
            let host = &layout.hosts[seat];
            let lot = FxBuildHasher.hash_one(FxBuildHasher.hash_one((host.id, host.firsts)));
            (column(seat), host.draining, Reverse(host.firsts), lot)
        });
        let mut order = vec![(0, 0); seats.len()];
        for column in seats.chunk_by(|&a, &b| column(a) == column(b)) {
            (0..).zip(column).for_each(|(row, &seat)| order[seat] = (row, self.0[seat]));
        }
        order
    }
}

/// Each host's number within its rack.
fn turns(layout: &Layout) -> Vec<u32> {
    let mut seen = vec![0; layout.hosts.len()];
    let turn = |rack: usize| {
        seen[rack] += 1;
        seen[rack] - 1
    };
    layout.hosts.iter().map(|host| host.rack).map(turn).collect()
}
