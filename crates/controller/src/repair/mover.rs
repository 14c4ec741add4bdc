//! Moving single copies: a bounded amount at a time, only to a disk with room, and never to a worse rack than the
//! cluster has.

use std::collections::{BTreeMap, BTreeSet};

use shoal_base::{BrokerId, PartitionId, Threshold, mark, threshold};
use shoal_metadata::{Broker, Image, Partition, ReassignmentRole, Task, Topic};

use super::recall::is_pinned;
use super::room::Room;
use crate::budget::{self, Reaction};
use crate::draft::Draft;
use crate::layout::{HostIndex, HostIndexes, Layout};
use crate::reassignment;

/// A few seconds' work for a fast disk, so that it has more to do until the next survey. The brokers set the speed themselves.
const BYTES_PER_BROKER: Threshold<u64> = threshold!("controller: bytes arriving at a broker", 4 << 30, 256);
/// So many may arrive whatever their sizes, since one leader alone may send too slowly.
const LEAST_ARRIVALS: Threshold<u64> = threshold!("controller: large replicas arriving at a broker", 8, 1);
/// Even an empty replica is work for the thread that writers wait for.
const ARRIVALS_PER_BROKER: Threshold<u32> = threshold!("controller: replicas arriving at a broker", 512, 1);
const MOVES_IN_FLIGHT: Threshold<usize> = threshold!("controller: moves in flight", 2000, 4);

#[derive(Clone, Default)]
pub struct Rack {
    /// Its brokers that are not draining. Those that are down count: their rack is expected back.
    size: usize,
    /// Those that may be given copies.
    pub steady: Vec<HostIndex>,
}

/// What is on its way to one broker.
#[derive(Clone, Copy, Default)]
struct Arrivals {
    count: u32,
    bytes: u64,
}

impl Arrivals {
    fn add(&mut self, size: u64) {
        self.count += 1;
        self.bytes += size.min(BYTES_PER_BROKER.get() / LEAST_ARRIVALS.get());
    }
}

pub struct Mover<'a> {
    pub layout: Layout,
    pub room: Room<'a>,
    /// The arrivals that it has begun in place of a replica that is out of service, unless they join an operator's move.
    pub forced: BTreeSet<(PartitionId, BrokerId)>,
    /// The hosts that lately failed to reach a partition's leader, and so are the last choice for its copies.
    pub shunned: BTreeSet<(PartitionId, BrokerId)>,
    pub racks: Vec<Rack>,
    /// By seat.
    arrivals: Vec<Arrivals>,
    in_flight: usize,
    begun: usize,
}

impl<'a> Mover<'a> {
    pub fn new(image: &Image, room: Room<'a>, mut is_steady: impl FnMut(&Broker) -> bool) -> Self {
        let layout = Layout::of(image);
        let mut racks =
            vec![Rack::default(); layout.hosts.iter().map(|host| host.rack + 1).max().unwrap_or(0)];
        for (seat, (host, broker)) in layout.hosts.iter().zip(image.brokers()).enumerate() {
            racks[host.rack].size += usize::from(!host.draining);
            racks[host.rack].steady.extend(is_steady(broker).then_some(seat));
        }
        let (mut arrivals, mut in_flight) = (vec![Arrivals::default(); layout.hosts.len()], 0);
        for (id, partition) in image.partitions().filter(|(_, partition)| partition.is_moving()) {
            let arriving = partition
                .replicas
                .iter()
                .filter(|replica| replica.reassignment_role == ReassignmentRole::Arriving);
            for seat in layout.seats(arriving.map(|replica| replica.broker)) {
                arrivals[seat].add(room.size(id));
            }
            in_flight += 1;
        }
        Self {
            layout,
            room,
            forced: BTreeSet::new(),
            shunned: BTreeSet::new(),
            racks,
            arrivals,
            in_flight,
            begun: 0,
        }
    }

    /// The moves that follow are not forced, so they go only to brokers that are fit for any work.
    pub fn leave_out_the_held_down(&mut self) {
        for rack in &mut self.racks {
            rack.steady.retain(|&seat| self.layout.hosts[seat].fitness.may(Task::TakeOnWork));
        }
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

    pub fn is_busy(&self, seat: HostIndex) -> bool {
        let Arrivals { count, bytes } = self.arrivals[seat];
        mark!("controller: a move waits for the bytes that are arriving", if bytes >= BYTES_PER_BROKER.get());
        count >= ARRIVALS_PER_BROKER.get() || bytes >= BYTES_PER_BROKER.get()
    }

    pub fn is_steady(&self, broker: BrokerId) -> bool {
        let is_steady = |&seat: &HostIndex| self.racks[self.layout.hosts[seat].rack].steady.contains(&seat);
        self.layout.seats([broker]).iter().any(is_steady)
    }

    pub fn has_room(&self, id: PartitionId, seat: HostIndex) -> bool {
        self.room.fits(id, self.layout.hosts[seat].id)
    }

    pub fn is_shunned(&self, id: PartitionId, seat: HostIndex) -> bool {
        self.shunned.contains(&(id, self.layout.hosts[seat].id))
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
                self.replace_one_of(
                    draft,
                    id,
                    partition,
                    group.iter().copied().filter(|&seat| must_go[seat]),
                );
            }
        }
    }

    /// Moves those replicas off the brokers in maintenance whose partitions could take no writes without them.
    pub fn make_way_for_maintenance(&mut self, draft: &mut Draft) {
        let image = draft.image().clone();
        let out = self.layout.seats(image.brokers().filter(|it| it.in_maintenance).map(Broker::id));
        for topic in image.topics().take_while(|_| !out.is_empty()) {
            for (id, partition) in topic.partitions().filter(|(_, it)| topic.has_no_spare(it)) {
                if partition.leader.is_some() && (partition.is_moving() || !self.is_saturated()) {
                    let group = self.layout.seats(partition.destination());
                    self.replace_one_of(
                        draft,
                        id,
                        partition,
                        group.into_iter().filter(|it| out.contains(it)),
                    );
                }
            }
        }
    }

    /// A partition with several demoted replicas may have to keep one in its ISR, and then every write waits for it.
    /// So one of them is replaced at once, unless a person placed the partition.
    pub fn relieve(&mut self, draft: &mut Draft) {
        let image = draft.image().clone();
        if image.brokers().filter(|broker| broker.health.broker_state.is_demoted()).count() < 2 {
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
                let takes_writes = partition.in_sync().all(|it| draft.fitness(it).may(Task::StoreWrites));
                let group = self.layout.seats(partition.destination());
                let has_refuge = demoted.iter().any(|&from| self.refuge(id, &group, from).is_some());
                if has_refuge && (!takes_writes || budget::spend(draft, Reaction::MovedReplica)) {
                    self.replace_one_of(draft, id, partition, demoted.into_iter());
                }
            }
        }
    }

    /// Replaces the first of these replicas for which there is a refuge.
    fn replace_one_of(
        &mut self,
        draft: &mut Draft,
        id: PartitionId,
        partition: &Partition,
        mut leavers: impl Iterator<Item = HostIndex>,
    ) {
        let refuge = |from| self.refuge(id, &self.layout.seats(partition.destination()), from);
        if let Some((from, to)) = leavers.find_map(|from| Some((from, refuge(from)?))) {
            let stand_ins = reassignment::stand_ins(draft.image(), id, partition);
            self.replace(draft, id, partition, from, to);
            let [from, to] = [from, to].map(|seat| self.layout.hosts[seat].id);
            if partition.is_moving() && is_pinned(draft.image(), id) {
                // One stand-in may take the place of another.
                reassignment::note_stand_in(draft, id, to, *stand_ins.get(&from).unwrap_or(&from));
            } else if reassignment::origin(partition).contains(&from) {
                self.forced.insert((id, to));
            }
        }
    }

    pub fn widen_narrow_topics(&mut self, draft: &mut Draft) {
        let image = draft.image().clone();
        let partitions = image.topics().filter(|topic| topic.widens()).flat_map(Topic::partitions);
        for (id, partition) in partitions.filter(|&(id, _)| !is_pinned(&image, id)) {
            let mut group = self.layout.seats(partition.destination());
            if image
                .topic(id.topic)
                .is_some_and(|it| group.len() < image.settings().default_copies_of(&it.name))
                && partition.leader.is_some()
                && !partition.is_moving()
                && !self.is_saturated()
                && let Some(to) = self.host_beside(id, &group, &group)
            {
                self.layout.remove(&group);
                group.push(to);
                self.layout.add(&group);
                reassignment::begin(draft, id, partition, &self.layout.brokers(&group));
                self.count_move(id, partition, to);
            }
        }
    }

    /// The best host with room that could take the place of `from` in the group.
    pub fn refuge(&self, id: PartitionId, group: &[HostIndex], from: HostIndex) -> Option<HostIndex> {
        self.host_beside(id, &without(group, from), group)
    }

    fn host_beside(&self, id: PartitionId, rest: &[HostIndex], group: &[HostIndex]) -> Option<HostIndex> {
        let hosts = self.best_racks(rest).flat_map(|rack| &self.racks[rack].steady).copied();
        let free =
            hosts.filter(|&seat| !self.is_busy(seat) && !group.contains(&seat) && self.has_room(id, seat));
        free.min_by_key(|&seat| {
            (
                self.is_shunned(id, seat),
                self.layout.needless_pairs(seat, rest),
                self.layout.hosts[seat].copies,
            )
        })
    }

    /// The racks where one more copy would have the fewest of the `rest` beside it.
    pub fn best_racks(&self, rest: &[HostIndex]) -> impl Iterator<Item = usize> {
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
        from: HostIndex,
        to: HostIndex,
    ) {
        self.redirect(draft, id, partition, |seat| if seat == from { to } else { seat });
        self.count_move(id, partition, to);
    }

    /// Sends a partition back to where its move began. Each old replica gets back its place in the order.
    pub fn call_off(&mut self, draft: &mut Draft, id: PartitionId, partition: &Partition) {
        let with = |reassignment_role| {
            partition
                .replicas
                .iter()
                .filter(move |it| it.reassignment_role == reassignment_role)
                .map(|it| it.broker)
        };
        let (mut origin, mut leavers) = (Vec::new(), with(ReassignmentRole::Leaving));
        for broker in partition.destination() {
            if with(ReassignmentRole::Arriving).any(|arrival| arrival == broker) {
                self.room.release(id, broker);
                origin.extend(leavers.next());
            } else {
                origin.push(broker);
            }
        }
        origin.extend(leavers);
        self.layout.remove(&self.layout.seats(partition.destination()));
        self.layout.add(&self.layout.seats(origin.iter().copied()));
        reassignment::begin(draft, id, partition, &origin);
    }

    /// Gives each of these old replicas its place back from an arrival, and lets the rest of the move go on.
    pub fn take_back(
        &mut self,
        draft: &mut Draft,
        id: PartitionId,
        partition: &Partition,
        old_by_arrival: &BTreeMap<BrokerId, BrokerId>,
    ) {
        old_by_arrival.keys().for_each(|&arrival| self.room.release(id, arrival));
        let destination =
            Vec::from_iter(partition.destination().map(|it| *old_by_arrival.get(&it).unwrap_or(&it)));
        self.layout.remove(&self.layout.seats(partition.destination()));
        self.layout.add(&self.layout.seats(destination.iter().copied()));
        reassignment::begin(draft, id, partition, &destination);
    }

    fn count_move(&mut self, id: PartitionId, partition: &Partition, to: HostIndex) {
        assert!(self.has_room(id, to), "a move has room before it begins");
        self.room.book(id, self.layout.hosts[to].id);
        self.arrivals[to].add(self.room.size(id));
        self.in_flight += usize::from(!partition.is_moving());
        self.begun += 1;
    }

    /// Puts `new(seat)` in each seat's place.
    pub fn redirect(
        &mut self,
        draft: &mut Draft,
        id: PartitionId,
        partition: &Partition,
        new: impl Fn(HostIndex) -> HostIndex,
    ) {
        let before = self.layout.seats(partition.destination());
        let after: HostIndexes = before.iter().map(|&seat| new(seat)).collect();
        self.layout.remove(&before);
        self.layout.add(&after);
        reassignment::begin(draft, id, partition, &self.layout.brokers(&after));
    }
}

pub fn without(group: &[HostIndex], leaver: HostIndex) -> HostIndexes {
    group.iter().copied().filter(|&seat| seat != leaver).collect()
}
