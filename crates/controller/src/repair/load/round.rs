//! One round of moves: leaders, which cost nothing to move, and replicas, which have to be copied.

use shoal_base::{PartitionId, mark};
use shoal_metadata::{Image, Partition, ReplicaState, Topic};

use super::load_model::{LoadModel, Shift, TOLERANCE};
use super::samples::Samples;
use super::weight::{Measure, Weight};
use crate::draft::Draft;
use crate::layout::{HostIndex, HostIndexes};
use crate::repair::mover::{Mover, without};

/// Each move makes a partition's clients retry, so one broker gives or takes only this many leaders in a round.
const LEADERS_PER_BROKER: u32 = 16;
/// A round weighs at most this many moves, since it runs on the thread that fences.
const EFFORT: usize = 200_000;
/// Minor partitions are moved only for a broker that is this far from its share, since it takes so many of them.
const TOLERANCE_FOR_MINOR: f32 = 0.12;
/// A partition with less than this part of the average one's weight is never worth a move.
const TRIFLE: f32 = 0.1;
/// A pair of moves must shift this much of a share, and is sought among so many of a broker's heaviest partitions.
const LEAST_FOR_A_PAIR: f32 = 0.04;
const PAIRED_AMONG: usize = 16;
/// The emptiest brokers, of which one is chosen for a replica.
const TAKERS: usize = 8;
/// Even an empty replica takes some time to move: about as long as copying this much.
const BYTES_OF_ANY_MOVE: f32 = 16e6;

/// Which partitions a round may move.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    Major,
    MinorToo,
}

/// A partition that may be moved: it is whole, at rest, and on serving brokers only.
struct Candidate<'a> {
    id: PartitionId,
    partition: &'a Partition,
    weight: Weight,
    group: HostIndexes,
    leader: HostIndex,
    /// A person chose its replicas, so only its leadership may move.
    pinned: bool,
    /// Or it must stay as it is for another reason.
    moved: bool,
}

/// A candidate, by its index, and its new leader.
type Handover = (usize, HostIndex);

/// A candidate's replica goes from one seat to another, and its leadership ends up at `leader`.
#[derive(Clone, Copy)]
struct Relocation {
    index: usize,
    from: HostIndex,
    to: HostIndex,
    leader: HostIndex,
}

pub struct Round<'a> {
    load_model: &'a mut LoadModel,
    candidates: Vec<Candidate<'a>>,
    /// By seat: the candidates that it leads, the heaviest first, and those that it holds.
    led: Vec<Vec<usize>>,
    held: Vec<Vec<usize>>,
    /// By seat: the leaderships that it has given or taken.
    handovers: Vec<u32>,
    /// The least part of a share that is worth a move.
    least: f32,
    tolerance: f32,
    effort: usize,
}

impl<'a> Round<'a> {
    pub fn new(
        image: &'a Image,
        samples: &Samples,
        load_model: &'a mut LoadModel,
        mover: &Mover,
        reach: Reach,
    ) -> Self {
        let seats = load_model.broker_loads.len();
        let least = TRIFLE * seats as f32 / image.partition_count().max(seats) as f32;
        let tolerance = if reach == Reach::Major { TOLERANCE } else { TOLERANCE_FOR_MINOR };
        let mut candidates = Vec::new();
        // A group's new coordinator has to load it, and gives every member a whole session, even one that is dead.
        for topic in image.topics().filter(|topic| !Topic::is_internal(&topic.name)) {
            for ((id, partition), sample) in topic.partitions().zip(samples.of_topic(topic.id)) {
                let (weight, preferred) = (sample.average, partition.preferred().broker);
                let is_at_rest = partition.leader == Some(preferred)
                    && !partition.is_moving()
                    && partition
                        .replicas
                        .iter()
                        .all(|replica| replica.replica_state == ReplicaState::Trusted);
                if !is_at_rest
                    || load_model.size(weight) < least
                    || reach == Reach::Major && load_model.is_minor(weight)
                {
                    continue;
                }
                let (group, leader) =
                    (mover.layout.seats(partition.brokers()), mover.layout.seats([preferred]));
                if group.iter().all(|&seat| load_model.broker_loads[seat].serves) {
                    let (leader, pinned) = (leader[0], topic.pinned.contains(&id.index));
                    candidates.push(Candidate { id, partition, weight, group, leader, pinned, moved: false });
                }
            }
        }
        let (mut led, mut held) = (vec![Vec::new(); seats], vec![Vec::new(); seats]);
        for (index, candidate) in candidates.iter().enumerate() {
            led[candidate.leader].push(index);
            candidate.group.iter().for_each(|&seat| held[seat].push(index));
        }
        for indexes in &mut led {
            // The bits of positive floats are in the same order as their values.
            indexes.sort_by_cached_key(|&index| {
                !load_model.size(candidates[index].weight.of_leader()).to_bits()
            });
        }
        Self { load_model, candidates, led, held, handovers: vec![0; seats], least, tolerance, effort: 0 }
    }

    /// Returns how many were moved.
    pub fn move_leaders(&mut self, draft: &mut Draft) -> usize {
        self.effort = 0;
        for Candidate { id, partition, moved, .. } in &mut self.candidates {
            *moved |= partition.brokers().any(|broker| draft.owes_compaction(*id, broker));
        }
        let mut moved = 0;
        while self.effort < EFFORT {
            // A pair costs two moves, so it is the second choice.
            let singles = self.pass(Measure::OF_LEADERS, |round, from| round.hand_over_one(draft, from));
            let pairs = match singles {
                0 => self.pass(Measure::OF_LEADERS, |round, from| round.hand_over_two(draft, from)),
                _ => 0,
            };
            if singles + pairs == 0 {
                break;
            }
            moved += singles + 2 * pairs;
        }
        moved
    }

    /// Returns how many began to move. Only an imbalance in one of the `measures` is a reason to.
    pub fn move_replicas(&mut self, draft: &mut Draft, mover: &mut Mover, measures: &[Measure]) -> usize {
        self.effort = 0;
        let passes =
            || Some(self.pass(measures, |round, from| round.relocate_one(draft, mover, from, measures)));
        std::iter::from_fn(passes).take_while(|&moved| moved > 0).sum()
    }

    /// Offers a move to each broker that is above its share, the furthest first. Returns how many took it.
    fn pass(&mut self, measures: &[Measure], mut relieve: impl FnMut(&mut Self, HostIndex) -> bool) -> usize {
        let mut givers: Vec<_> =
            self.serving().map(|seat| (self.load_model.excess(seat, measures), seat)).collect();
        givers.retain(|&(excess, _)| excess > 0.0);
        givers.sort_by(|a, b| b.0.total_cmp(&a.0));
        givers.into_iter().filter(|&(_, seat)| self.effort < EFFORT && relieve(self, seat)).count()
    }

    fn calls_for_move(&self, from: HostIndex, to: HostIndex, measures: &[Measure]) -> bool {
        self.load_model.calls_for_move(from, to, measures, self.tolerance)
    }

    fn serving(&self) -> impl Iterator<Item = HostIndex> {
        (0..self.load_model.broker_loads.len()).filter(|&seat| self.load_model.broker_loads[seat].serves)
    }

    /// The leaderships that a broker could give away among its `heaviest`, and to whom.
    fn handovers_from(&self, from: HostIndex, heaviest: usize) -> impl Iterator<Item = Handover> {
        let has_turn = move |seat: HostIndex| self.handovers[seat] < LEADERS_PER_BROKER;
        let free =
            self.led[from].iter().filter(move |&&index| has_turn(from) && self.may_change_leader(index));
        free.take(heaviest).flat_map(move |&index| {
            let takers = self.candidates[index]
                .group
                .iter()
                .filter(move |&&to| to != from && has_turn(to) && self.load_model.broker_loads[to].can_take);
            takers.map(move |&to| (index, to))
        })
    }

    fn may_change_leader(&self, index: usize) -> bool {
        let Candidate { moved, leader, weight, .. } = self.candidates[index];
        !moved && !self.load_model.broker_loads[leader].is_stuck_with(weight.of_leader())
    }

    fn shift_of(&self, (index, to): Handover) -> Shift {
        (self.candidates[index].leader, to, self.candidates[index].weight.of_leader())
    }

    fn hand_over_one(&mut self, draft: &mut Draft, from: HostIndex) -> bool {
        self.effort += 2 * self.led[from].len();
        let best = best(self.handovers_from(from, usize::MAX), |handover @ (_, to)| {
            let shifts = [self.shift_of(handover), (from, to, Weight::default())];
            self.calls_for_move(from, to, Measure::OF_LEADERS)
                .then(|| self.load_model.gain(shifts, self.least))?
        });
        best.inspect(|&handover| self.hand_over(draft, handover)).is_some()
    }

    /// The taker of one leadership passes on another, to a third broker or back to the giver. This helps where
    /// partitions are too heavy to move singly, or where the giver shares none with the brokers that have room.
    fn hand_over_two(&mut self, draft: &mut Draft, from: HostIndex) -> bool {
        self.effort += (2 * PAIRED_AMONG).pow(2);
        let pairs = self.handovers_from(from, PAIRED_AMONG).flat_map(|first @ (_, middle)| {
            self.handovers_from(middle, PAIRED_AMONG).map(move |second| [first, second])
        });
        let best = best(pairs, |pair @ [(_, middle), (_, last)]| {
            let to = if last == from { middle } else { last };
            let gain =
                || self.load_model.gain(pair.map(|handover| self.shift_of(handover)), LEAST_FOR_A_PAIR);
            self.calls_for_move(from, to, Measure::OF_LEADERS).then(gain)?
        });
        best.into_iter().flatten().for_each(|handover| self.hand_over(draft, handover));
        best.is_some()
    }

    fn hand_over(&mut self, draft: &mut Draft, handover @ (index, to): Handover) {
        mark!("controller: a leader is moved for its load");
        self.load_model.apply(self.shift_of(handover));
        let candidate = &mut self.candidates[index];
        candidate.moved = true;
        self.handovers[candidate.leader] += 1;
        self.handovers[to] += 1;
        let leader = Some(self.load_model.broker_loads[to].id);
        let after = Partition { leader, load_leader: leader, ..candidate.partition.clone() };
        draft.change(candidate.id, candidate.partition, after);
    }

    /// Relieves the giver by the move that gains most for the bytes that it has to copy.
    fn relocate_one(
        &mut self,
        draft: &mut Draft,
        mover: &mut Mover,
        giver: HostIndex,
        measures: &[Measure],
    ) -> bool {
        if mover.is_saturated() {
            return false;
        }
        let takers = self.takers(mover);
        self.effort += self.load_model.broker_loads.len() + self.held[giver].len() * takers.len();
        let for_leaders = measures.iter().any(|measure| measure.is_of_leaders());
        let options = self.held[giver].iter().flat_map(|&index| self.relocations(index, giver, &takers));
        let best = best(options, |relocation @ Relocation { index, from, to, leader }| {
            let candidate = &self.candidates[index];
            let is_called_for = self.calls_for_move(from, to, Measure::OF_REPLICAS)
                || for_leaders && leader == to && self.calls_for_move(giver, to, Measure::OF_LEADERS);
            let is_possible =
                is_called_for && mover.has_room(candidate.id, to) && !mover.is_shunned(candidate.id, to);
            let gain =
                is_possible.then(|| self.load_model.gain(self.shifts_of(relocation), self.least))??;
            // A taker that already shares partitions with the others needs no new links.
            let strangers = mover.layout.strangers(to, &without(&candidate.group, from));
            Some(gain / (candidate.weight[Measure::StoredBytes] + BYTES_OF_ANY_MOVE) / (4 + strangers) as f32)
        });
        let Some(relocation @ Relocation { index, from, to, leader }) = best else { return false };

        mark!("controller: a replica is moved for its load");
        self.shifts_of(relocation).into_iter().for_each(|shift| self.load_model.apply(shift));
        let candidate = &mut self.candidates[index];
        candidate.moved = true;
        let planned = Partition {
            load_leader: Some(self.load_model.broker_loads[leader].id),
            ..candidate.partition.clone()
        };
        mover.replace(draft, candidate.id, &planned, from, to);
        true
    }

    /// The brokers that are furthest below their share as leaders, and those that are as holders of replicas.
    fn takers(&self, mover: &Mover) -> Vec<HostIndex> {
        let mut takers = Vec::new();
        for measures in [Measure::OF_LEADERS, Measure::OF_REPLICAS] {
            let free = self.serving().filter(|&seat| {
                self.load_model.broker_loads[seat].can_take && !mover.is_busy(seat) && !takers.contains(&seat)
            });
            let mut free: Vec<_> =
                free.map(|seat| (self.load_model.shortfall(seat, measures), seat)).collect();
            free.sort_by(|a, b| b.0.total_cmp(&a.0));
            takers.extend(free.into_iter().take(TAKERS).map(|(_, seat)| seat));
        }
        takers
    }

    /// The moves of one partition that would relieve the giver. A follower gives up its replica. A leader gives
    /// up its leadership to the new replica, which may take the place of any.
    fn relocations(
        &self,
        index: usize,
        giver: HostIndex,
        takers: &[HostIndex],
    ) -> impl Iterator<Item = Relocation> {
        let (candidate, broker_loads) = (&self.candidates[index], &self.load_model.broker_loads);
        let leads = candidate.leader == giver;
        let is_free = !candidate.pinned && !candidate.moved && (!leads || self.may_change_leader(index));
        let leavers = candidate.group.iter().copied().filter(move |&from| {
            is_free
                && (leads || from == giver)
                && !broker_loads[from].is_stuck_with(candidate.weight.of_replica())
        });
        leavers.flat_map(move |from| {
            let fits = move |&to: &HostIndex| {
                let is_rack_free =
                    candidate.group.iter().all(|&member| broker_loads[member].rack != broker_loads[to].rack);
                (is_rack_free || broker_loads[to].rack == broker_loads[from].rack)
                    && !candidate.group.contains(&to)
                    && !broker_loads[to].would_be_crowded(candidate.weight[Measure::StoredBytes])
            };
            let leader = move |to| if leads { to } else { candidate.leader };
            takers.iter().copied().filter(fits).map(move |to| Relocation {
                index,
                from,
                to,
                leader: leader(to),
            })
        })
    }

    fn shifts_of(&self, Relocation { index, from, to, leader }: Relocation) -> [Shift; 2] {
        [(from, to, self.candidates[index].weight.of_replica()), self.shift_of((index, leader))]
    }
}

/// The option with the highest score, if any has one.
fn best<T: Copy>(options: impl Iterator<Item = T>, score: impl Fn(T) -> Option<f32>) -> Option<T> {
    let scored = options.filter_map(|option| Some((score(option)?, option)));
    scored.max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, option)| option)
}
