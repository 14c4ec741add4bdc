//! A leader that does not reach its followers is replaced, on its own word or on theirs, whatever the monitors say.
//!
//! Neither side can tell which is at fault, and after a common stall all may speak at once. So a word counts only when it
//! is repeated, and at first only a broker that is not giving way itself can succeed.
//!
//! No word makes a replica trusted. The successor is trusted already, or else the partition gets a leaderless epoch, and
//! the usual election among restarted replicas.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use shoal_base::failover::TIME_TO_DROP;
use shoal_base::{BrokerId, LeaderEpoch, Moment, PartitionId};
use shoal_metadata::{Partition, ReassignmentRole, Task};

use crate::draft::Draft;
use crate::health;
use crate::leadership::{self, Tally};

/// Time for the others to resign too, or for the trouble to pass.
const SECOND_THOUGHTS: Duration = Duration::from_millis(500);
/// A broker that has not repeated itself for this long has stopped resigning.
const SPELL_ENDS_AFTER: Duration = Duration::from_millis(1500);
/// A follower's word stands for longer, since it falls silent for a moment with each new link that then fails too.
const REPORT_STANDS_FOR: Duration = Duration::from_millis(2500);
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
    /// When the first broker last reported that it has no link to the second.
    lost_links: FxHashMap<(BrokerId, BrokerId), Moment>,
    /// The second brokers of those reports that are yet to be acted on.
    newly_lost: FxHashSet<BrokerId>,
    /// Since when a follower has been saying so of the leader of that epoch.
    lost_leaders: FxHashMap<(BrokerId, PartitionId, LeaderEpoch), Spell>,
    given_up: FxHashMap<(PartitionId, BrokerId), Moment>,
}

impl Resignations {
    pub fn hear(&mut self, draft: &mut Draft, leader: BrokerId, led: &[(PartitionId, LeaderEpoch)]) {
        self.replace(draft, leader, led, Word::Leaders);
    }

    pub fn hear_lost(&mut self, now: Moment, broker: BrokerId, peers: &[BrokerId]) {
        self.lost_links.extend(peers.iter().map(|&peer| ((broker, peer), now)));
        self.newly_lost.extend(peers);
    }

    /// Returns the copies that have failed to reach their leader for longer than a move waits.
    pub fn replace_lost_leaders(&mut self, draft: &mut Draft) -> Vec<(PartitionId, BrokerId)> {
        let (now, newly_lost) = (draft.now(), std::mem::take(&mut self.newly_lost));
        self.lost_links.retain(|_, at| now - *at < REPORT_STANDS_FOR);
        self.lost_leaders.retain(|_, spell| now - spell.last < REPORT_STANDS_FOR);
        if newly_lost.is_empty() {
            return Vec::new();
        }
        let (mut deserted, mut long_lost) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (id, partition) in draft.image().partitions() {
            let Some(leader) = partition.leader.filter(|leader| newly_lost.contains(leader)) else {
                continue;
            };
            for replica in partition
                .replicas
                .iter()
                .filter(|it| it.is_in_sync() || it.reassignment_role == ReassignmentRole::Arriving)
            {
                let Some(&at) = self.lost_links.get(&(replica.broker, leader)) else { continue };
                let spell =
                    self.lost_leaders.entry((replica.broker, id, partition.epoch)).or_insert(Spell::new(at));
                long_lost.extend((spell.repeat(at) >= MOVE_WAITS).then_some((id, replica.broker)));
            }
            if self.is_deserted(draft, id, partition) {
                deserted.entry(leader).or_default().push((id, partition.epoch));
            }
        }
        for (leader, led) in deserted {
            self.replace(draft, leader, &led, Word::Followers);
        }
        long_lost
    }

    /// Whether the broker has just had to give the partition up.
    pub fn has_given_up(&self, now: Moment, id: PartitionId, broker: BrokerId) -> bool {
        self.given_up.get(&(id, broker)).is_some_and(|&at| now - at < NOT_BACK_WITHIN)
    }

    /// For how long the follower has been saying that it has lost this leader.
    fn lost_for(&self, now: Moment, follower: BrokerId, led: (PartitionId, LeaderEpoch)) -> Option<Duration> {
        let spell = self.lost_leaders.get(&(follower, led.0, led.1))?;
        (now - spell.last < REPORT_STANDS_FOR).then(|| spell.last - spell.first)
    }

    /// Whether the broker reaches the leader, and is reached by the followers that do not. It can keep all in sync.
    fn is_go_between(&self, now: Moment, broker: BrokerId, id: PartitionId, partition: &Partition) -> bool {
        let mut cut_off =
            partition.in_sync().filter(|&it| self.lost_for(now, it, (id, partition.epoch)).is_some());
        cut_off.all(|it| it != broker && !self.lost_links.contains_key(&(it, broker)))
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
            // One that has made way and was elected again has records that the others may need.
            let is_worth_an_election =
                health::can_elect_another(draft, &before) && !self.has_given_up(now, id, leader);
            let is_replaceable = has_successor || word == Word::Followers && is_worth_an_election;
            if before.leader != Some(leader) || before.epoch != epoch || !is_replaceable {
                continue;
            }
            let insisted_for = self.spells.entry(leader).or_insert(Spell::new(now)).repeat(now);
            if insisted_for < SECOND_THOUGHTS {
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
