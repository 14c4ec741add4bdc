//! A leader that does not reach its followers is replaced, on its own word or on theirs, whatever the witnesses say.
//!
//! Neither side can tell which is at fault, and after a common stall all may speak at once. So a word counts only when it
//! is repeated, and at first only a broker that is not giving way itself can succeed.
//!
//! No word makes a replica trusted. The successor is trusted already, or else the partition gets a leaderless epoch, and
//! the usual election among restarted replicas.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_base::{BrokerId, Lag, LeaderEpoch, Moment, PartitionId};
use shoal_metadata::{Duty, Partition, Task};

use crate::draft::Draft;
use crate::health;
use crate::leadership::{self, Tally};

/// Time for the others to resign too, or for the trouble to pass.
const SECOND_THOUGHTS: Duration = Duration::from_millis(500);
/// A broker that has not repeated itself for this long has stopped resigning.
const SPELL_ENDS_AFTER: Duration = Duration::from_millis(1500);
/// A follower's word stands for longer, since it falls silent for a moment with each new link that then fails too.
const REPORT_STANDS_FOR: Duration = Duration::from_millis(2500);
/// Even an idle leader has dropped a follower that it can spare by then, unless its requests do not reach us.
const TIME_TO_DROP: Duration = Duration::from_secs(5);
/// No stall lasts this long, and a successor with troubles elsewhere is better than none.
const DESPERATE_AFTER: Duration = Duration::from_secs(5);
/// A broker that has resigned gets no leadership back for this long.
const HOLD_DOWN: Duration = Duration::from_secs(30);
const NOT_BACK_WITHIN: Duration = Duration::from_secs(10);
/// A move is called off once its new copy has not reached the leader for this long. What it has copied is then lost.
const MOVE_WAITS: Duration = Duration::from_secs(60);

/// Whose it is. Only that of restarted followers shows that they could hold an election.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Word {
    Leaders,
    Followers,
}

/// A run of repeats of one word.
#[derive(Clone, Copy)]
struct Spell {
    first: Moment,
    last: Moment,
}

impl Spell {
    fn new(now: Moment) -> Self {
        Self { first: now, last: now }
    }

    /// Returns for how long it has gone on.
    fn repeat(&mut self, now: Moment) -> Duration {
        self.last = now;
        now - self.first
    }
}

#[derive(Default)]
pub struct Resignations {
    /// By the leader that is to give way.
    spells: FxHashMap<BrokerId, Spell>,
    /// By the follower that says that it has lost the leader of that epoch.
    lost_leaders: FxHashMap<BrokerId, FxHashMap<(PartitionId, LeaderEpoch), Spell>>,
    /// The peers that each of those followers last said it had lost.
    lost_peers: FxHashMap<BrokerId, Vec<BrokerId>>,
    given_up: FxHashMap<(PartitionId, BrokerId), Moment>,
}

impl Resignations {
    pub fn hear(&mut self, draft: &mut Draft, leader: BrokerId, led: &[(PartitionId, LeaderEpoch)]) {
        self.replace(draft, leader, led, Word::Leaders);
    }

    pub fn hear_follower(
        &mut self,
        draft: &mut Draft,
        follower: BrokerId,
        lost: &[(PartitionId, LeaderEpoch)],
        peers: Vec<BrokerId>,
    ) {
        let now = draft.now();
        self.lost_peers.insert(follower, peers);
        let words = self.lost_leaders.entry(follower).or_default();
        words.retain(|_, spell| now - spell.last < REPORT_STANDS_FOR);
        for &led in lost {
            words.entry(led).or_insert(Spell::new(now)).repeat(now);
        }
        let mut deserted = BTreeMap::<_, Vec<_>>::new();
        for &(id, epoch) in lost {
            if let Some(partition) = draft.image().partition(id).filter(|it| it.epoch == epoch)
                && let Some(leader) = partition.leader
                && self.is_deserted(draft, id, partition)
            {
                deserted.entry(leader).or_default().push((id, epoch));
            }
        }
        for (leader, led) in deserted {
            self.replace(draft, leader, &led, Word::Followers);
        }
    }

    /// Those of the partitions whose leader the follower has failed to reach for longer than a move waits.
    pub fn long_lost(
        &self,
        now: Moment,
        follower: BrokerId,
        lost: &[(PartitionId, LeaderEpoch)],
    ) -> impl Iterator<Item = PartitionId> {
        lost.iter()
            .filter(move |&&led| self.lost_for(now, follower, led) >= Some(MOVE_WAITS))
            .map(|&(id, _)| id)
    }

    /// Whether the broker has just had to give the partition up.
    pub fn has_given_up(&self, now: Moment, id: PartitionId, broker: BrokerId) -> bool {
        self.given_up.get(&(id, broker)).is_some_and(|&at| now - at < NOT_BACK_WITHIN)
    }

    /// For how long the follower has been saying that it has lost this leader.
    fn lost_for(&self, now: Moment, follower: BrokerId, led: (PartitionId, LeaderEpoch)) -> Option<Duration> {
        let spell = self.lost_leaders.get(&follower)?.get(&led)?;
        (now - spell.last < REPORT_STANDS_FOR).then(|| spell.last - spell.first)
    }

    /// Whether the broker reaches the leader, and is reached by the followers that do not. It can keep all in sync.
    fn is_go_between(&self, now: Moment, broker: BrokerId, id: PartitionId, partition: &Partition) -> bool {
        let mut cut_off =
            partition.in_sync().filter(|&it| self.lost_for(now, it, (id, partition.epoch)).is_some());
        cut_off.all(|it| it != broker && !self.lost_peers[&it].contains(&broker))
    }

    /// Whether the leader is lost to every follower that could confirm a write. One is enough if the leader fails to
    /// drop it, or if the topic's minimum needs it and another leader would reach it.
    fn is_deserted(&self, draft: &Draft, id: PartitionId, partition: &Partition) -> bool {
        let followers = partition.in_sync().filter(|&broker| Some(broker) != partition.leader);
        let able = followers.filter(|&broker| draft.fitness(broker).may(Task::StoreWrites));
        let words =
            Vec::from_iter(able.map(|broker| self.lost_for(draft.now(), broker, (id, partition.epoch))));
        let content = words.iter().filter(|word| word.is_none()).count();
        let Some(longest) = words.into_iter().flatten().max() else { return false };
        let is_better = |broker| {
            Some(broker) != partition.leader && self.is_go_between(draft.now(), broker, id, partition)
        };
        let would_help = || {
            1 + content >= draft.min_in_sync(id.topic, partition)
                || leadership::successor(draft, id, partition, is_better).is_some()
        };
        content == 0 || longest >= TIME_TO_DROP && would_help()
    }

    /// Both kinds of word end here.
    fn replace(
        &mut self,
        draft: &mut Draft,
        leader: BrokerId,
        led: &[(PartitionId, LeaderEpoch)],
        word: Word,
    ) {
        let now = draft.now();
        self.spells.retain(|_, spell| now - spell.last < SPELL_ENDS_AFTER);
        let (mut moved, mut tally) = (Vec::new(), Tally::default());
        for &(id, epoch) in led {
            let Some(before) = draft.image().partition(id).cloned() else { continue };
            let is_eligible = |broker| broker != leader && draft.fitness(broker).may(Task::StoreWrites);
            let has_successor = leadership::successor(draft, id, &before, is_eligible).is_some();
            let is_replaceable =
                has_successor || word == Word::Followers && health::can_elect_another(draft, &before);
            if before.leader != Some(leader) || before.epoch != epoch || !is_replaceable {
                continue;
            }
            let insisted_for = self.spells.entry(leader).or_insert(Spell::new(now)).repeat(now);
            // Its peers have already agreed that the fault is its own, and its word may get through only now and then.
            let is_admission = word == Word::Leaders
                && draft.image().duty(leader).and_then(Duty::lag).is_some_and(Lag::is_alone);
            if insisted_for < SECOND_THOUGHTS && !is_admission {
                continue;
            }
            let may_succeed = |broker| {
                is_eligible(broker)
                    && !self.has_given_up(now, id, broker)
                    && (insisted_for >= DESPERATE_AFTER || !self.spells.contains_key(&broker))
            };
            let is_best = |broker| may_succeed(broker) && self.is_go_between(now, broker, id, &before);
            let successor = leadership::successor(draft, id, &before, is_best)
                .or_else(|| leadership::successor(draft, id, &before, may_succeed));
            if successor.is_some() || !has_successor && before.in_sync().any(may_succeed) {
                tally.add(draft.change(id, &before, Partition { leader: successor, ..before.clone() }));
                moved.push(id);
            }
        }
        if !moved.is_empty() {
            self.given_up.retain(|_, at| now - *at < NOT_BACK_WITHIN);
            self.given_up.extend(moved.iter().map(|&id| ((id, leader), now)));
            let mut health = draft.image().broker(leader).expect("a leader is registered").health.clone();
            health.hold_down = health.hold_down.max(HOLD_DOWN);
            let why = match word {
                Word::Leaders => "resigned, as it reached no second replica, or kept its writes waiting",
                Word::Followers => "gave way, as its followers did not reach it",
            };
            health.cause = format!("it {why}");
            draft.set_health(leader, health);
            draft.note_trouble(format!("broker {leader} {why}{tally}"));
        }
    }
}
