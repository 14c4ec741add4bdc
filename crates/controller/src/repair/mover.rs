//! Moving single copies, a bounded number at a time and never to a worse rack than the cluster has.

use std::collections::BTreeSet;

use shoal_base::{BrokerId, PartitionId, Threshold, threshold};
use shoal_metadata::{Broker, Image, Motion, Partition, Topic};

use crate::draft::Draft;
use crate::layout::{Layout, Seat, Seats};
use crate::reassignment;

const ARRIVALS_PER_BROKER: Threshold<u32> = threshold!("controller: replicas arriving at a broker", 8, 1);
const MOVES_IN_FLIGHT: Threshold<usize> = threshold!("controller: moves in flight", 2000, 4);

#[derive(Clone, Default)]
pub struct Rack {
    /// Its brokers that are not draining. Those that are down count: their rack is expected back.
    size: usize,
    /// Those that may be given copies.
    pub steady: Vec<Seat>,
}

pub struct Mover {
    pub layout: Layout,
    pub racks: Vec<Rack>,
    /// By seat.
    arrivals: Vec<u32>,
    in_flight: usize,
    begun: usize,
}

impl Mover {
    pub fn new(image: &Image, mut is_steady: impl FnMut(&Broker) -> bool) -> Self {
        let layout = Layout::of(image);
        let mut racks =
            vec![Rack::default(); layout.hosts.iter().map(|host| host.rack + 1).max().unwrap_or(0)];
        for (seat, (host, broker)) in layout.hosts.iter().zip(image.brokers()).enumerate() {
            racks[host.rack].size += usize::from(!host.draining);
            racks[host.rack].steady.extend(is_steady(broker).then_some(seat));
        }
        let (mut arrivals, mut in_flight) = (vec![0; layout.hosts.len()], 0);
        for (_, partition) in image.partitions().filter(|(_, partition)| partition.is_moving()) {
            let arriving = partition.replicas.iter().filter(|replica| replica.motion == Motion::Arriving);
            for seat in layout.seats(arriving.map(|replica| replica.broker)) {
                arrivals[seat] += 1;
            }
            in_flight += 1;
        }
        Self { layout, racks, arrivals, in_flight, begun: 0 }
    }

    pub fn begun(&self) -> usize {
        self.begun
    }

    pub fn is_idle(&self) -> bool {
        self.in_flight == 0
    }

    /// Whether a steady broker has less than half as many copies as another.
    pub fn has_newcomer(&self) -> bool {
        let copies =
            || self.racks.iter().flat_map(|rack| &rack.steady).map(|&seat| self.layout.hosts[seat].copies);
        copies().min().map(|least| 2 * least) < copies().max()
    }

    pub fn is_saturated(&self) -> bool {
        self.in_flight >= MOVES_IN_FLIGHT.get()
    }

    pub fn is_busy(&self, seat: Seat) -> bool {
        self.arrivals[seat] >= ARRIVALS_PER_BROKER.get()
    }

    /// Moves copies off the `lost` and the draining brokers.
    pub fn evacuate(&mut self, draft: &mut Draft, lost: &BTreeSet<BrokerId>) {
        let image = draft.image().clone();
        let must_go: Vec<_> =
            self.layout.hosts.iter().map(|host| host.draining || lost.contains(&host.id)).collect();
        if !must_go.contains(&true) {
            return;
        }
        for (id, partition) in image.partitions().filter(|(_, partition)| partition.leader.is_some()) {
            let group = self.layout.seats(partition.destination());
            // A move to a lost broker is redirected whatever the bound, since it would hold its place for ever.
            if partition.is_moving() || !self.is_saturated() {
                let mut leavers = group.iter().filter(|&&seat| must_go[seat]);
                if let Some((from, to)) = leavers.find_map(|&from| Some((from, self.refuge(&group, from)?))) {
                    self.replace(draft, id, partition, from, to);
                }
            }
        }
    }

    /// A partition with several demoted replicas may have to keep one in its ISR, and then every write waits for it.
    /// So one of them is replaced at once, unless a person placed the partition.
    pub fn relieve(&mut self, draft: &mut Draft) {
        let image = draft.image().clone();
        if image.brokers().filter(|broker| broker.duty.is_demoted()).count() < 2 {
            return;
        }
        for topic in image.topics() {
            for (id, partition) in topic.partitions().filter(|(id, _)| !topic.pinned.contains(&id.index)) {
                let demoted = self.layout.seats(partition.brokers().filter(|&it| draft.is_demoted(it)));
                let is_held_up = demoted.len() >= 2 && partition.in_sync().any(|it| draft.is_demoted(it));
                let is_led_well = partition.leader.is_some_and(|leader| draft.is_serving(leader));
                if !is_held_up || !is_led_well || partition.is_moving() || self.is_saturated() {
                    continue;
                }
                let group = self.layout.seats(partition.brokers());
                if let Some((from, to)) =
                    demoted.iter().find_map(|&from| Some((from, self.refuge(&group, from)?)))
                {
                    self.replace(draft, id, partition, from, to);
                }
            }
        }
    }

    /// Nobody chose how many copies the groups' topic has, so it gains them as a small cluster grows.
    pub fn widen_groups_topic(&mut self, draft: &mut Draft) {
        let image = draft.image().clone();
        let Some(topic) = image.topic_named(Topic::OF_GROUPS) else { return };
        for (id, partition) in topic.partitions().filter(|(id, _)| !topic.pinned.contains(&id.index)) {
            let mut group = self.layout.seats(partition.destination());
            if group.len() < Topic::DEFAULT_COPIES
                && partition.leader.is_some()
                && !partition.is_moving()
                && let Some(to) = self.host_beside(&group, &group)
            {
                self.layout.remove(&group);
                group.push(to);
                self.layout.add(&group);
                reassignment::begin(draft, id, partition, &self.layout.brokers(&group));
                self.count_move(partition, to);
            }
        }
    }

    /// The best host with room that could take the place of `from` in the group.
    pub fn refuge(&self, group: &[Seat], from: Seat) -> Option<Seat> {
        self.host_beside(&without(group, from), group)
    }

    fn host_beside(&self, rest: &[Seat], group: &[Seat]) -> Option<Seat> {
        let hosts = self.best_racks(rest).flat_map(|rack| &self.racks[rack].steady).copied();
        let free = hosts.filter(|&seat| !self.is_busy(seat) && !group.contains(&seat));
        free.min_by_key(|&seat| (self.layout.needless_pairs(seat, rest), self.layout.hosts[seat].copies))
    }

    /// The racks where one more copy would have the fewest of the `rest` beside it.
    pub fn best_racks(&self, rest: &[Seat]) -> impl Iterator<Item = usize> {
        let crowd = move |rack: usize| {
            let members =
                || rest.iter().map(|&seat| &self.layout.hosts[seat]).filter(|host| host.rack == rack);
            (members().filter(|host| !host.draining).count() < self.racks[rack].size)
                .then(|| members().count())
        };
        let least = (0..self.racks.len()).filter_map(crowd).min();
        (0..self.racks.len()).filter(move |&rack| least.is_some() && crowd(rack) == least)
    }

    pub fn replace(
        &mut self,
        draft: &mut Draft,
        id: PartitionId,
        partition: &Partition,
        from: Seat,
        to: Seat,
    ) {
        self.redirect(draft, id, partition, |seat| if seat == from { to } else { seat });
        self.count_move(partition, to);
    }

    fn count_move(&mut self, partition: &Partition, to: Seat) {
        self.arrivals[to] += 1;
        self.in_flight += usize::from(!partition.is_moving());
        self.begun += 1;
    }

    /// Puts `new(seat)` in each seat's place.
    pub fn redirect(
        &mut self,
        draft: &mut Draft,
        id: PartitionId,
        partition: &Partition,
        new: impl Fn(Seat) -> Seat,
    ) {
        let before = self.layout.seats(partition.destination());
        let after: Seats = before.iter().map(|&seat| new(seat)).collect();
        self.layout.remove(&before);
        self.layout.add(&after);
        reassignment::begin(draft, id, partition, &self.layout.brokers(&after));
    }
}

pub fn without(group: &[Seat], leaver: Seat) -> Seats {
    group.iter().copied().filter(|&seat| seat != leaver).collect()
}
