//! Each broker's load against its share, and what a move would gain.
//!
//! Load is counted where it is meant to be: at each partition's preferred leader, and at the replicas that remain
//! once moves are over. So the imbalance that a failure or a demotion causes is not seen here at all, and is left
//! to the repairs that undo it.

use rustc_hash::FxHashMap;
use shoal_base::{BrokerId, Moment};
use shoal_metadata::{Image, Task, Topic};

use super::samples::{Sample, Samples};
use super::weight::{Measure, Weight};
use crate::layout::HostIndex;

/// A broker is hot when it is this far above its share, and the excess is noticeable.
const HOT: f32 = 0.15;
/// The others are hot on account of a broker that is this far below its share.
const UNDERUSED: f32 = 0.5;
/// Once balancing has begun, it aims to bring every broker this close to its share.
pub const TOLERANCE: f32 = 0.08;
/// A move must leave its giver this much above where its taker was. Less could be noise, and be undone later.
const MARGIN: f32 = 0.05;
/// A cluster is lightly loaded if every share is below this part of what is noticeable.
const LIGHT: f32 = 0.1;
/// Shares are padded by this part of what is noticeable, so that a measure with next to nothing in it has no say.
const PADDING: f32 = 0.02;
/// A partition dominates a broker with this part of its load. Of two that are about equal, neither does.
const DOMINANT: f32 = 0.6;
/// A partition is minor if it has less than this part of the weight of the partitions that carry the load.
const MINOR: f32 = 0.25;
/// Whatever the others weigh, one with this part of a share is not minor.
const NEVER_MINOR: f32 = 0.1;

/// One broker on the load model.
pub struct BrokerLoad {
    pub id: BrokerId,
    pub rack: usize,
    /// Whether it is in service and not being drained. Only such a broker has a share.
    pub serves: bool,
    /// Whether it serves, and nothing suggests that it is slow.
    pub can_take: bool,
    pub load: Weight,
    pub share: Weight,
    /// Of its heaviest partition, in each measure.
    largest: Weight,
    /// The most that it could store: what it does store, and its free space.
    disk_bytes: f32,
}

impl BrokerLoad {
    /// Whether its disk would be more than two-thirds full with so many more bytes.
    pub fn would_be_crowded(&self, bytes: f32) -> bool {
        self.load[Measure::StoredBytes] + bytes > self.disk_bytes * 2.0 / 3.0
    }

    /// The least that it could be left with. A partition cannot be split, so that may be more than its share.
    fn target(&self, measure: Measure) -> f32 {
        self.share[measure].max(self.largest[measure])
    }

    pub fn excess(&self, measure: Measure) -> f32 {
        self.load[measure] - self.target(measure)
    }

    pub fn is_swamped(&self) -> bool {
        let mut traffic = Measure::ALL.into_iter().filter(|&it| it != Measure::StoredBytes);
        traffic.any(|it| self.load[it] - self.share[it] > self.share[it].max(it.noticeable()))
    }

    /// Whether this partition is most of its load, and more than a share. Moving that would only press another.
    pub fn is_stuck_with(&self, weight: Weight) -> bool {
        Measure::ALL.into_iter().any(|it| {
            weight[it] > self.share[it].max(LIGHT * it.noticeable()) && weight[it] > DOMINANT * self.load[it]
        })
    }

    /// The first measure in which it has too much, or so little that the others have too much. If an excess
    /// has been `accepted`, it must have changed since.
    pub fn pressure(&self, accepted: Option<Weight>) -> Option<Measure> {
        let is_uneven = |&measure: &Measure| {
            let beyond =
                |part: f32, amount: f32| amount > measure.noticeable().max(part * self.target(measure));
            let excess = self.excess(measure);
            let is_hot = beyond(HOT, excess);
            let is_uneven = match measure {
                Measure::StoredBytes => is_hot && self.would_be_crowded(0.0),
                _ => is_hot || self.can_take && beyond(UNDERUSED, -excess),
            };
            let has_changed =
                |then: Weight| (excess - then[measure]).abs() > TOLERANCE * self.target(measure);
            is_uneven && accepted.is_none_or(has_changed)
        };
        Measure::ALL.into_iter().find(is_uneven).filter(|_| self.serves)
    }

    fn carry(&mut self, weight: Weight) {
        self.load = self.load + weight;
        self.largest = Weight::from_fn(|measure| self.largest[measure].max(weight[measure]));
    }
}

/// Some weight goes from the first seat to the second.
pub type Shift = (HostIndex, HostIndex, Weight);

pub struct LoadModel {
    /// By seat.
    pub broker_loads: Vec<BrokerLoad>,
    /// Multiplying by this turns an amount into a part of the mean share. It is zero for a measure with no say.
    scale: Weight,
    /// A partition that is below this in every measure is minor.
    minor: Weight,
}

impl LoadModel {
    /// Passes once over the partitions that have been reported.
    pub fn new(now: Moment, image: &Image, samples: &Samples, weigh: impl Fn(&Sample) -> Weight) -> Self {
        let (mut racks, mut seats, mut broker_loads) =
            (FxHashMap::default(), FxHashMap::default(), Vec::new());
        for broker in image.brokers() {
            let (id, unused) = (broker.id(), racks.len());
            let serves = broker.may(Task::Lead) && !broker.draining && !broker.in_maintenance;
            let room = samples.room_if_well(now, broker);
            let can_take = broker.may(Task::TakeOnWork) && room.is_some();
            let rack = *racks.entry(broker.rack()).or_insert(unused);
            let disk_bytes = room.map_or(f32::INFINITY, |room| room as f32);
            let (load, share, largest) = Default::default();
            seats.insert(id, broker_loads.len());
            broker_loads.push(BrokerLoad { id, rack, can_take, serves, load, share, largest, disk_bytes });
        }
        let (mut total, mut squares) = (Weight::default(), Weight::default());
        for topic in image.topics() {
            for (sample, partition) in samples.of_topic(topic.id).iter().zip(topic.partitions.iter()) {
                let (weight, leader) = (weigh(sample), partition.preferred().broker);
                total = total + weight;
                squares = squares + Weight::from_fn(|measure| weight[measure].powi(2));
                for (broker, &seat) in partition.destination().filter_map(|id| Some((id, seats.get(&id)?))) {
                    broker_loads[seat].carry(if broker == leader { weight } else { weight.of_replica() });
                }
            }
        }
        broker_loads
            .iter_mut()
            .for_each(|broker_load| broker_load.disk_bytes += broker_load.load[Measure::StoredBytes]);

        let mut scale = Weight::default();
        for measure in Measure::ALL {
            // With no more racks than copies, every rack stores everything, however many brokers it has.
            let by_rack = !measure.is_of_leaders() && racks.len() <= Topic::DEFAULT_COPIES;
            for rack in 0..if by_rack { racks.len() } else { 1 } {
                let peers = broker_loads
                    .iter_mut()
                    .filter(|broker_load| broker_load.serves && (!by_rack || broker_load.rack == rack));
                divide(measure, peers.collect());
            }
            let shares = || {
                broker_loads
                    .iter()
                    .filter(|broker_load| broker_load.serves)
                    .map(|broker_load| broker_load.share[measure])
            };
            let mean = shares().sum::<f32>() / shares().count().max(1) as f32;
            scale[measure] = 1.0 / (mean + PADDING * measure.noticeable());
        }
        if !broker_loads.iter().any(|broker_load| broker_load.pressure(None) == Some(Measure::StoredBytes)) {
            scale[Measure::StoredBytes] = 0.0;
        }
        // The mean of the partitions' weights, each counted by its weight, is that of the ones that carry the load.
        let minor =
            Weight::from_fn(|it| (MINOR * squares[it] / total[it].max(1.0)).min(NEVER_MINOR / scale[it]));
        Self { broker_loads, scale, minor }
    }

    pub fn is_light(&self) -> bool {
        let is_light = |it: Measure| self.scale[it] == 0.0 || self.scale[it] * it.noticeable() * LIGHT > 1.0;
        Measure::ALL.into_iter().all(is_light)
    }

    /// A weight as one number, in shares.
    pub fn size(&self, weight: Weight) -> f32 {
        Measure::ALL.into_iter().map(|measure| (weight[measure] * self.scale[measure]).abs()).sum()
    }

    /// The broker's greatest excess in these measures, as a part of a share.
    pub fn excess(&self, seat: HostIndex, measures: &[Measure]) -> f32 {
        self.worst(measures, |measure| self.broker_loads[seat].excess(measure))
    }

    /// The broker's greatest shortfall in these measures, as a part of a share.
    pub fn shortfall(&self, seat: HostIndex, measures: &[Measure]) -> f32 {
        self.worst(measures, |measure| {
            self.broker_loads[seat].share[measure] - self.broker_loads[seat].load[measure]
        })
    }

    fn worst(&self, measures: &[Measure], amount: impl Fn(Measure) -> f32) -> f32 {
        let with_a_say = measures.iter().filter(|&&measure| self.scale[measure] > 0.0);
        with_a_say.map(|&measure| amount(measure) * self.scale[measure]).fold(f32::MIN, f32::max)
    }

    /// Whether one of the two is further from its share than the `tolerance`.
    pub fn calls_for_move(
        &self,
        from: HostIndex,
        to: HostIndex,
        measures: &[Measure],
        tolerance: f32,
    ) -> bool {
        self.excess(from, measures) > tolerance || self.shortfall(to, measures) > tolerance
    }

    /// Whether it would take many such partitions to make a difference.
    pub fn is_minor(&self, weight: Weight) -> bool {
        Measure::ALL
            .into_iter()
            .all(|measure| self.scale[measure] == 0.0 || weight[measure] <= self.minor[measure])
    }

    /// Whether both brokers would stay within the `tolerance` of their shares.
    pub fn has_room(&self, (from, to, weight): Shift, tolerance: f32) -> bool {
        let (giver, taker) = (&self.broker_loads[from], &self.broker_loads[to]);
        let (shortfall, excess) = (giver.share - giver.load + weight, taker.load + weight - taker.share);
        let is_within = |it: Measure| shortfall[it].max(excess[it]) * self.scale[it] <= tolerance;
        Measure::ALL.into_iter().all(|measure| weight[measure] == 0.0 || is_within(measure))
    }

    /// By how much two shifts together would lower the sum of the squares of all loads. `None` if they move less
    /// than `least` of a share, or gain less than the margin. That sum cannot fall for ever, so under a constant
    /// load balancing comes to an end, and never returns to a layout that it has left.
    pub fn gain(&self, shifts: [Shift; 2], least: f32) -> Option<f32> {
        let [(a, b, first), (c, d, second)] = shifts;
        let mut changes = [(a, -first), (b, first), (c, -second), (d, second)];
        let (mut gain, mut moved) = (0.0, 0.0);
        for index in 0..changes.len() {
            let (seat, change) = changes[index];
            if let Some((_, later)) = changes[index + 1..].iter_mut().find(|(other, _)| *other == seat) {
                *later = *later + change;
                continue;
            }
            for measure in Measure::ALL {
                let load = self.broker_loads[seat].load[measure] * self.scale[measure];
                let change = change[measure] * self.scale[measure];
                gain -= change * (2.0 * load + change);
                moved += change.abs();
            }
        }
        (moved > 2.0 * least && gain > MARGIN * moved).then_some(gain)
    }

    pub fn apply(&mut self, (from, to, weight): Shift) {
        self.broker_loads[from].load = self.broker_loads[from].load - weight;
        self.broker_loads[to].carry(weight);
    }
}

/// Gives the peers equal shares, after setting aside each partition that is more than a share, with its broker.
fn divide(measure: Measure, mut peers: Vec<&mut BrokerLoad>) {
    peers.sort_by(|a, b| b.largest[measure].total_cmp(&a.largest[measure]));
    let (mut total, mut count) =
        (peers.iter().map(|broker_load| broker_load.load[measure]).sum::<f32>(), peers.len() as f32);
    for broker_load in &peers {
        if count > 1.0 && broker_load.largest[measure] > total / count {
            (total, count) = (total - broker_load.largest[measure], count - 1.0);
        }
    }
    peers.into_iter().for_each(|broker_load| broker_load.share[measure] = total.max(0.0) / count);
}
