//! Where the copies are, counted: the one pass over all partitions that placing and repairing share.

use rustc_hash::FxHashMap;
use shoal_base::BrokerId;
use shoal_metadata::{Fitness, Image};
use smallvec::SmallVec;

use crate::by_broker::ByBroker;

/// An index into [`Layout::hosts`].
pub type HostIndex = usize;
/// A partition's hosts, the preferred leader first.
pub type HostIndexes = SmallVec<[HostIndex; 4]>;

/// A gap of one cannot be closed, and placement alone can leave one of two.
const LEAST_GAP: u32 = 3;
/// A host may be this fraction off the mean either way.
pub const SLACK: u32 = 32;

/// Whether two hosts differ by enough copies, or preferred leaders, to move one.
pub fn is_worth_evening(more: u32, fewer: u32) -> bool {
    more >= fewer + LEAST_GAP + 2 * (more / SLACK)
}

pub struct Host {
    pub id: BrokerId,
    pub rack: usize,
    pub fitness: Fitness,
    pub draining: bool,
    /// Moves under way count as done.
    pub copies: u32,
    /// The partitions that prefer it as their leader.
    pub firsts: u32,
    pub peers: Vec<HostIndex>,
}

pub struct Layout {
    pub hosts: Vec<Host>,
    /// The racks that have a broker which is not draining.
    pub racks: usize,
    /// Whether those racks have as many such brokers each.
    has_equal_racks: bool,
    /// The peers that a broker should share partitions with. Fewer make fuller replication batches and fewer
    /// fatal triples; more spread a dead broker's load wider.
    scatter_width: usize,
    seats: ByBroker<HostIndex>,
    /// For each pair of hosts, the partitions that both hold.
    shared: Vec<u32>,
    /// Of those, the ones that prefer the first of the pair as their leader.
    led: Vec<u32>,
    /// For each host and each partition number below the count of hosts, the topics in which it is the preferred leader of that.
    numbers_led: Vec<u32>,
}

impl Layout {
    /// Whether a topic of so many partitions is to have a preferred leader in each rack, so that a producer can keep to its
    /// own. Among unequal racks that would burden the brokers of the smallest.
    pub fn leads_in_every_rack(&self, partitions: usize) -> bool {
        self.has_equal_racks && partitions >= self.racks
    }

    /// So many hosts of each rack give each of them its peers. None unless there are several racks, all equal.
    pub fn rows_of_a_cell(&self) -> Option<usize> {
        (self.has_equal_racks && self.racks > 1).then(|| self.scatter_width.div_ceil(self.racks - 1))
    }

    pub fn of(image: &Image) -> Self {
        let mut names = FxHashMap::default();
        let mut hosts = Vec::new();
        for broker in image.brokers() {
            let unused = names.len();
            let (rack, open) = names.entry(broker.rack()).or_insert((unused, 0));
            *open += usize::from(!broker.draining);
            let (fitness, draining) = (broker.fitness(), broker.draining);
            let (id, rack, (copies, firsts, peers)) = (broker.id(), *rack, Default::default());
            hosts.push(Host { id, rack, fitness, draining, copies, firsts, peers });
        }
        let sizes = Vec::from_iter(names.values().map(|&(_, open)| open).filter(|&open| open > 0));
        let mut layout = Self {
            racks: sizes.len(),
            has_equal_racks: sizes.iter().all(|&size| size == sizes[0]),
            scatter_width: image.settings().scatter_width as usize,
            seats: hosts.iter().enumerate().map(|(seat, host)| (host.id, seat)).collect(),
            shared: vec![0; hosts.len() * hosts.len()],
            led: vec![0; hosts.len() * hosts.len()],
            numbers_led: vec![0; hosts.len() * hosts.len()],
            hosts,
        };
        for (id, partition) in image.partitions() {
            let seats = layout.seats(partition.destination());
            layout.add(&seats);
            if let Some(&leader) = seats.first() {
                layout.note_number(leader, id.index as usize);
            }
        }
        layout
    }

    pub fn note_number(&mut self, leader: HostIndex, number: usize) {
        if number < self.hosts.len() {
            self.numbers_led[number * self.hosts.len() + leader] += 1;
        }
    }

    /// In how many topics the host leads the partition of this number, which is below the count of hosts.
    pub fn leads_number(&self, seat: HostIndex, number: usize) -> u32 {
        self.numbers_led[number * self.hosts.len() + seat]
    }

    pub fn seats(&self, brokers: impl IntoIterator<Item = BrokerId>) -> HostIndexes {
        brokers.into_iter().filter_map(|broker| self.seats.get(broker)).collect()
    }

    pub fn brokers(&self, seats: &[HostIndex]) -> Vec<BrokerId> {
        seats.iter().map(|&seat| self.hosts[seat].id).collect()
    }

    pub fn add(&mut self, seats: &[HostIndex]) {
        let width = self.hosts.len();
        for (position, &seat) in seats.iter().enumerate() {
            let host = &mut self.hosts[seat];
            host.copies += 1;
            host.firsts += u32::from(position == 0);
            for &peer in seats.iter().filter(|&&peer| peer != seat) {
                let shared = &mut self.shared[seat * width + peer];
                if *shared == 0 {
                    host.peers.push(peer);
                }
                *shared += 1;
                self.led[seat * width + peer] += u32::from(position == 0);
            }
        }
    }

    pub fn remove(&mut self, seats: &[HostIndex]) {
        let width = self.hosts.len();
        for (position, &seat) in seats.iter().enumerate() {
            let host = &mut self.hosts[seat];
            host.copies -= 1;
            host.firsts -= u32::from(position == 0);
            for &peer in seats.iter().filter(|&&peer| peer != seat) {
                self.led[seat * width + peer] -= u32::from(position == 0);
                let shared = &mut self.shared[seat * width + peer];
                *shared -= 1;
                if *shared == 0 {
                    host.peers.retain(|&other| other != peer);
                }
            }
        }
    }

    /// How many of the `group` share nothing with the candidate yet.
    pub fn strangers(&self, candidate: HostIndex, group: &[HostIndex]) -> usize {
        group.iter().filter(|&&member| self.are_strangers(member, candidate)).count()
    }

    fn are_strangers(&self, a: HostIndex, b: HostIndex) -> bool {
        self.shared[a * self.hosts.len() + b] == 0
    }

    /// In how many partitions the candidate follows the leader.
    pub fn follows(&self, candidate: HostIndex, leader: HostIndex) -> u32 {
        self.led[leader * self.hosts.len() + candidate]
    }

    /// How many of the `group` are in the candidate's rack.
    pub fn rack_mates(&self, candidate: HostIndex, group: &[HostIndex]) -> usize {
        group.iter().filter(|&&member| self.hosts[member].rack == self.hosts[candidate].rack).count()
    }

    pub fn has_enough_peers(&self, seat: HostIndex) -> bool {
        self.hosts[seat].peers.len() >= self.scatter_width
    }

    /// How many new pairs the candidate would form in the `group` between hosts that both have enough peers.
    pub fn needless_pairs(&self, candidate: HostIndex, group: &[HostIndex]) -> usize {
        let is_needless = |member| self.has_enough_peers(member) && self.are_strangers(member, candidate);
        if self.has_enough_peers(candidate) { group.iter().filter(|&&it| is_needless(it)).count() } else { 0 }
    }
}
