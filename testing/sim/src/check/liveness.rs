//! The promise of a new leader within 15 s.
//!
//! It has conditions, which are judged here from the faults themselves and never from what the
//! brokers believe. `progress` asks for more, of a cluster that is left in peace.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shoal_base::failover::SLOW_NETWORK;
use shoal_base::{BrokerId, LeaderEpoch, PartitionId};
use shoal_metadata::{BrokerState, Image, LogDisk, Partition, Replica, ReplicaState};
use shoal_node::quorum::Situation;
use shoal_storage::Identity;

use super::answers::Progress;
use super::cuts::Cuts;
use super::excuses::name_of;
use super::order::describe;
use crate::promise::broken;
use crate::world::{Drive, JobKind, World};
use crate::{ms, secs};

pub(super) const NEW_LEADER_WITHIN: Duration = secs(15);
/// A controller looks for fenced voters once a second, and we ten times.
const KNOCKS_APART: Duration = ms(1200);

/// With a longer `auto.gone.after.ms`, the voters' wait and the replicas' may add up to more than is promised.
const LONGEST_TIMELY_WAIT: Duration = secs(3);

/// After so long a broker raises an alarm for records that nobody can read. It tries them twice a second.
const UNREADABLE_FOR: Duration = secs(10);
const TIME_TO_READ_AGAIN: Duration = secs(1);

pub struct Liveness {
    /// By broker: when its reads began to fail, and when its disk was last seen unwell since.
    unreadable: BTreeMap<BrokerId, (Duration, Duration)>,
    /// By broker: since when an operator has allowed elections to do without it, by the command or by the setting.
    excused_since: Vec<Option<Duration>>,
    /// By broker: since when it has been well, and in touch with all others that have this.
    steady_since: Vec<Option<Duration>>,
    /// By broker: when it last lacked its floating address for a fault, or room. It could vote meanwhile, but not lead.
    kept_out_at: Vec<Option<Duration>>,
    /// By broker: whether a run of it has ended since all were last on record, and none knew of anchors.
    has_exited: Vec<bool>,
    /// By broker: whether it has, in that same time, been a fenced voter once `silent.voter.wait.ms` had passed.
    was_given_up: Vec<bool>,
    /// By broker: whether it has been steady beside a majority of the voters, which has lasted since.
    had_its_say: Vec<bool>,
    /// By broker: when the metadata last listed it as unheard since a blackout.
    unheard_at: Vec<Option<Duration>>,
    /// The first and the last sight of a fenced voter, with no gap that a controller is sure to have noticed.
    voters_fenced: Option<(Duration, Duration)>,
    /// Since when enough of the voters of the day have been among those.
    majority_since: Option<Duration>,
    /// Since when each has lacked a working leader, and the epoch of the last leader that it had.
    leaderless: BTreeMap<PartitionId, (Duration, LeaderEpoch)>,
    /// When each replica of those was last seen without a stamp. A leader that gives it one may come and go unseen.
    unstamped_at: BTreeMap<(PartitionId, BrokerId), Duration>,
    pub(super) progress: Progress,
    pub(super) cuts: Cuts,
}

impl Liveness {
    pub fn new(brokers: usize) -> Self {
        let never = vec![None; brokers];
        Self {
            excused_since: never.clone(),
            steady_since: never.clone(),
            unheard_at: never.clone(),
            kept_out_at: never,
            has_exited: vec![false; brokers],
            was_given_up: vec![false; brokers],
            had_its_say: vec![false; brokers],
            voters_fenced: None,
            unreadable: BTreeMap::new(),
            majority_since: None,
            leaderless: BTreeMap::new(),
            unstamped_at: BTreeMap::new(),
            progress: Progress::default(),
            cuts: Cuts::default(),
        }
    }

    pub fn handle_start(&mut self, broker: BrokerId) {
        self.steady_since[broker.0 as usize] = None;
        self.has_exited[broker.0 as usize] = true;
    }
}

impl World {
    pub fn check_liveness(&mut self) {
        self.check_answers();
        let (core, now) = (self.core(), self.now);
        for (broker, since) in self.brokers().zip(&mut self.checks.liveness.steady_since) {
            *since = core.contains(&broker).then(|| since.unwrap_or(now));
        }
        for broker in self.brokers() {
            let is_excused = self.goes_on_in_time() || self.checks.order.newest.is_gone(broker);
            let since = &mut self.checks.liveness.excused_since[broker.0 as usize];
            *since = is_excused.then(|| since.unwrap_or(now));
            if self.checks.order.newest.unheard().contains(&broker) {
                self.checks.liveness.unheard_at[broker.0 as usize] = Some(now);
            }
            if self.is_kept_from_its_address(broker) || self.has_used_up_its_disk(broker) {
                self.checks.liveness.kept_out_at[broker.0 as usize] = Some(now);
            }
        }
        self.note_exits();
        self.note_failing_reads();
        let since = self.checks.liveness.majority_since.unwrap_or(now);
        self.checks.liveness.majority_since =
            self.has_majority(|voter| core.contains(&voter)).then_some(since);
        let has_majority = self.has_steady_majority();
        for broker in self.brokers() {
            let is_steady = self.is_steady(broker);
            let had_its_say = &mut self.checks.liveness.had_its_say[broker.0 as usize];
            *had_its_say = has_majority && (*had_its_say || is_steady);
        }
        self.check_leaders();
        self.check_cuts();
    }

    fn goes_on_in_time(&self) -> bool {
        self.checks.order.newest.settings().gone_after.is_some_and(|wait| wait <= LONGEST_TIMELY_WAIT)
    }

    fn is_excused(&self, broker: BrokerId) -> bool {
        self.checks.liveness.excused_since[broker.0 as usize]
            .is_some_and(|since| self.now - since > NEW_LEADER_WITHIN)
    }

    fn note_failing_reads(&mut self) {
        for broker in self.brokers() {
            let (device, now) = (self.machine(broker).device(Drive::Logs), self.now);
            let is_slow = device.hung
                || !device.slowness.is_zero()
                || !device.delays[JobKind::Reads as usize].is_zero();
            let (fails, spells) = (device.unreadable, &mut self.checks.liveness.unreadable);
            let ongoing = spells.get(&broker).filter(|it| now - it.1 <= TIME_TO_READ_AGAIN).map(|it| it.0);
            if let Some(since) = ongoing.or(fails.then_some(now)).filter(|_| fails || is_slow) {
                spells.insert(broker, (since, now));
                if now - since + TIME_TO_READ_AGAIN >= UNREADABLE_FOR {
                    let logs = self.process(broker).into_iter().flat_map(|it| it.data.replicas().logs());
                    let damaged = logs.filter(|(_, log)| log.is_damaged());
                    let damaged =
                        Vec::from_iter(damaged.filter_map(|(id, _)| name_of(&self.checks.order.newest, id)));
                    self.checks.excuses.long_unreadable.extend(damaged.into_iter().map(|it| (broker, it)));
                }
            }
        }
    }

    fn note_exits(&mut self) {
        let stays = |it| self.is_registered(it) && self.process(it).is_some_and(|it| !it.terminating);
        let are_staying = Vec::from_iter(self.brokers().map(stays));
        let is_whole = self.brokers().all(|it| stays(it) && self.anchors_of(it).is_empty());
        for (has_exited, stays) in self.checks.liveness.has_exited.iter_mut().zip(are_staying) {
            *has_exited = !is_whole && (*has_exited || !stays);
        }
        if is_whole {
            self.checks.liveness.was_given_up.fill(false);
        }
        self.note_silent_voters();
    }

    fn note_silent_voters(&mut self) {
        let (image, now) = (&self.checks.order.newest, self.now);
        let fenced = Vec::from_iter(
            self.voters().into_iter().filter(|&it| image.broker_state(it) == Some(BrokerState::Fenced)),
        );
        let wait =
            image.settings().given.get("silent.voter.wait.ms").and_then(|text| text.parse().ok()).map(ms);
        let liveness = &mut self.checks.liveness;
        for voter in fenced {
            let ongoing = liveness.voters_fenced.filter(|(_, last)| now - *last <= KNOCKS_APART);
            let since = ongoing.map_or(now, |(since, _)| since);
            liveness.voters_fenced = Some((since, now));
            // We look only now and then, and a controller's clock may run a little fast.
            let lasted = (now - since + ms(300)).mul_f64(1.1);
            liveness.was_given_up[voter.0 as usize] |= wait.is_some_and(|wait| lasted >= wait);
        }
    }

    fn anchors_of(&self, believer: BrokerId) -> &[BrokerId] {
        self.process(believer).map_or(&[], |process| &process.control.status().anchors)
    }

    /// The well brokers, less as few as must go for the rest to reach each other.
    fn core(&self) -> Vec<BrokerId> {
        let weather = self.network.weather;
        let is_fair = weather.loss <= 0.05
            && 2 * weather.latency <= SLOW_NETWORK
            && weather.straggle.mul_f64(weather.straggling) <= ms(50);
        let mut core: Vec<_> = self.brokers().filter(|&broker| is_fair && self.is_well(broker)).collect();
        loop {
            let cuts = |broker| core.iter().filter(|&&other| !self.network.joins(broker, other)).count();
            let Some(worst) = core.iter().copied().filter(|&it| cuts(it) > 0).max_by_key(|&it| cuts(it))
            else {
                return core;
            };
            core.retain(|&broker| broker != worst);
        }
    }

    fn is_well(&self, broker: BrokerId) -> bool {
        let machine = self.machine(broker);
        let runs = |process: &crate::world::Process| {
            !(process.control_thread.paused
                || process.data_thread.paused
                || process.terminating
                || process.saw_failing_disk
                || matches!(process.control.report().situation, Situation::Copied(_)))
        };
        self.process(broker).is_some_and(runs)
            && machine.metadata_lag.is_zero()
            && self.now >= self.hears_the_past_until(broker)
            // A round trip waits for a turn at each end.
            && machine.starvation.is_none_or(|it| 2 * it.wait <= SLOW_NETWORK)
            && machine.devices.iter().all(|device| device.is_well())
    }

    fn check_leaders(&mut self) {
        let image = self.checks.order.newest.clone();
        let before = std::mem::take(&mut self.checks.liveness.leaderless);
        for (id, partition) in image.partitions() {
            if partition.leader.is_some_and(|it| {
                !self.is_gone(it, id, partition)
                    || self.must_stay(it, partition)
                    || self.is_the_live_end(it, partition)
            }) {
                continue;
            }
            let same_outage = |&(_, epoch): &(_, _)| partition.leader.is_none() || partition.epoch == epoch;
            let outage = before.get(&id).copied().filter(same_outage).unwrap_or((self.now, partition.epoch));
            self.checks.liveness.leaderless.insert(id, outage);
            for broker in partition.brokers() {
                let log = self.process(broker).and_then(|it| it.data.replicas().log(id));
                if log.is_some_and(|it| it.stamp().is_none()) {
                    self.checks.liveness.unstamped_at.insert((id, broker), self.now);
                }
            }
            if self.now - outage.0 > NEW_LEADER_WITHIN
                && self.has_successor(id, partition)
                && !self.may_have_moved(&image, id, partition)
                && !self.awaits_the_unheard(partition)
                && self.has_steady_majority()
            {
                broken!(
                    NewLeader,
                    "partition {id} has had no working leader since {:?}: {}",
                    outage.0,
                    describe(partition)
                );
            }
        }
    }

    /// The brokers that have had no time to speak since a blackout, and are not given up, could hold a whole ISR.
    fn awaits_the_unheard(&self, partition: &Partition) -> bool {
        let is_silent = |&broker: &BrokerId| {
            let unheard_at = self.checks.liveness.unheard_at[broker.0 as usize];
            unheard_at.is_some_and(|at| self.now - at <= NEW_LEADER_WITHIN)
                && !self.is_steady(broker)
                && !self.is_excused(broker)
        };
        let silent = Vec::from_iter(self.brokers().filter(is_silent));
        let racks =
            |brokers: &[BrokerId]| BTreeSet::from_iter(brokers.iter().map(|&it| self.rack_of(it))).len();
        let image = &self.checks.order.newest;
        let present = Vec::from_iter(image.brokers().map(|it| it.id()).filter(|&it| !image.is_gone(it)));
        partition.leader.is_none()
            && match silent.len() {
                0 => false,
                1 => partition.smallest_isr() == 1,
                _ => partition.smallest_isr() == 1 || racks(&silent) > 1 || racks(&present) < 3,
            }
    }

    /// Decisions are known to be lost, and a broker without a replica on record may have the latest log. Either it has one
    /// that goes beyond every replica's, or it is down, has had no time to say so, and has not been given up.
    fn may_have_moved(&self, image: &Image, id: PartitionId, partition: &Partition) -> bool {
        let rank = |broker| {
            self.process(broker)?.data.replicas().of(id).store().log(id).map(|it| (it.stamp(), it.end()))
        };
        let may_hold = |broker| match self.process(broker) {
            Some(_) => partition.brokers().all(|it| rank(it) < rank(broker)),
            None => {
                !self.checks.liveness.had_its_say[broker.0 as usize]
                    && !image.is_gone(broker)
                    && image.possible_holders().any(|it| it == broker)
            }
        };
        self.checks.excuses.has_lost_decisions
            && image.losses().are_settings_in_doubt()
            && !self.checks.has_taken_over
            && self.brokers().any(|broker| partition.replica(broker).is_none() && may_hold(broker))
    }

    /// A broker whose disk hangs, or that its peers or its clients cannot reach, is not live.
    fn is_gone(&self, leader: BrokerId, id: PartitionId, partition: &Partition) -> bool {
        let mut peers = partition.brokers().filter(|&peer| peer != leader);
        self.process(leader).is_none_or(|process| process.data_thread.has_been_paused(self.now))
            || self.machine(leader).device(Drive::Logs).hung
            || self.is_useless(leader)
            || self.has_lost_its_address(leader)
            || peers.all(|peer| self.is_cut_off(id, leader, peer))
    }

    /// A useless leader whose only follower has restarted keeps its place while it runs. The 15 s begin when it ends.
    fn must_stay(&self, leader: BrokerId, partition: &Partition) -> bool {
        let followers =
            Vec::from_iter(partition.replicas.iter().filter(|it| it.broker != leader && it.is_in_sync()));
        matches!(followers[..], [only] if only.replica_state == ReplicaState::Suspect)
            && self.is_registered(leader)
            && self.is_useless(leader)
    }

    /// One end of a cut is not live. If only a well controller and the other of two copies are cut, it is that other.
    fn is_the_live_end(&self, leader: BrokerId, partition: &Partition) -> bool {
        let others = Vec::from_iter(partition.brokers().filter(|&it| it != leader));
        let cut = self.brokers().filter(|&it| !self.network.joins(leader, it));
        others.len() == 1
            && cut.eq(others.iter().copied())
            && self.process(leader).is_some_and(|it| it.control.status().controller == Some(leader))
            && self.is_well(leader)
            && !self.has_lost_its_address(leader)
    }

    /// Whether a broker is too slow to acknowledge a write within a second, sits on a job that will never end, or
    /// will not hear of the newest metadata for longer than a failover may take.
    fn is_useless(&self, broker: BrokerId) -> bool {
        let machine = self.machine(broker);
        let is_behind =
            |process: &crate::world::Process| process.control.image().index < self.checks.order.newest.index;
        machine.device(Drive::Logs).delays[JobKind::Wal as usize] >= secs(1)
            || JobKind::ALL.iter().any(|&kind| machine.has_hung_job(kind))
            || machine.metadata_lag > NEW_LEADER_WITHIN && self.process(broker).is_some_and(is_behind)
    }

    pub(crate) fn is_steady(&self, broker: BrokerId) -> bool {
        self.checks.liveness.steady_since[broker.0 as usize]
            .is_some_and(|since| self.now - since > NEW_LEADER_WITHIN)
    }

    pub(super) fn could_serve(&self, broker: BrokerId) -> bool {
        let kept_out_at = self.checks.liveness.kept_out_at[broker.0 as usize];
        self.is_steady(broker) && kept_out_at.is_none_or(|at| self.now - at > NEW_LEADER_WITHIN)
    }

    pub(crate) fn is_registered(&self, broker: BrokerId) -> bool {
        self.process(broker)
            .is_some_and(|process| self.checks.order.newest.is_current(broker, process.incarnation))
    }

    /// Replicas that have restarted wait for every other that is not excused. To do without one that is in sync, they need
    /// a copy that is neither blank nor restored. Nobody is due to lead who has forgotten what another copy knows to be committed.
    fn has_successor(&self, id: PartitionId, partition: &Partition) -> bool {
        let steady = || {
            partition
                .replicas
                .iter()
                .filter(|it| Some(it.broker) != partition.leader && self.could_serve(it.broker))
        };
        let members = || steady().filter(|replica| replica.is_in_sync());
        let is_stamped = |broker| {
            self.checks
                .liveness
                .unstamped_at
                .get(&(id, broker))
                .is_none_or(|&at| self.now - at > NEW_LEADER_WITHIN)
        };
        let has_its_disk = |it: &&Replica| !self.lacks_its_disk(it);
        let witnesses = || members().filter(has_its_disk).filter(|it| is_stamped(it.broker));
        let needs_no_override =
            members().filter(has_its_disk).any(|it| !self.is_restored(it.broker, LogDisk::needs_override));
        let logs = |it: &Replica| self.process(it.broker)?.data.replicas().log(id);
        let registered = self.brokers().filter(|&broker| self.is_registered(broker));
        let heard =
            registered.filter_map(|broker| self.process(broker)?.data.replicas().of(id).store().log(id));
        let committed = heard.filter(|log| log.committed() > log.start()).map(|log| log.committed()).max();
        let have_all_forgotten = members().all(|it| {
            self.checks.ever_forgetful.contains(&it.broker) && logs(it).map(|log| log.end()) < committed
        });
        steady().any(|replica| {
            replica.replica_state == ReplicaState::Trusted && self.is_registered(replica.broker)
        }) || !have_all_forgotten
            && partition
                .holders()
                .all(|it| self.could_serve(it) && Some(it) != partition.leader || self.is_excused(it))
            && (witnesses().any(|it| !self.is_restored(it.broker, LogDisk::may_be_old))
                    // A leader that is up makes way only for two.
                    && (witnesses().count() >= 2 || partition.leader.is_none())
                || (members().count() == partition.in_sync().count() && needs_no_override))
    }

    /// The metadata's word that a disk is missing excuses a wait only if a fault bears it out, and only while it is so.
    fn lacks_its_disk(&self, replica: &Replica) -> bool {
        let present =
            || Identity::read(&self.machine(replica.broker).device(Drive::Logs).disk.copy()).ok()?.disk;
        self.checks.ever_forgetful.contains(&replica.broker)
            && replica.missing_disk.is_some_and(|missing| present() != Some(missing))
    }

    /// Likewise its word that a disk is old.
    fn is_restored(&self, broker: BrokerId, is_old: fn(LogDisk) -> bool) -> bool {
        self.checks.ever_forgetful.contains(&broker)
            && self.checks.order.newest.disk_of(broker).is_some_and(is_old)
    }

    /// Brokers that have long been well are not enough: they may only just have become voters, or trusted.
    pub(super) fn has_steady_majority(&self) -> bool {
        self.checks.liveness.majority_since.is_some_and(|since| self.now - since > NEW_LEADER_WITHIN)
            && self.has_majority(|voter| self.is_steady(voter))
    }

    /// Voters that have restarted wait for all the others. With the setting, one more than a majority is enough.
    fn has_majority(&self, counts: impl Fn(BrokerId) -> bool) -> bool {
        let voters = self.voters();
        let majority = voters.len() / 2 + 1;
        let counted = || voters.iter().copied().filter(|&voter| counts(voter));
        let is_trusted = |voter| self.process(voter).is_some_and(|process| process.control.is_trusted());
        !voters.is_empty()
            && !counted().any(|voter| self.still_needs_anchors(voter, &counted().collect::<Vec<_>>()))
            && (counted().count() == voters.len()
                || self.goes_on_in_time() && counted().count() > majority
                || counted().filter(|&it| is_trusted(it)).count() >= majority)
    }

    /// Anchors are lifted two entries after a voter's return has committed. A majority that lacks them is
    /// excused if that was cut short, and if a voter that is no anchor has really exited. It is excused for the sake of a
    /// voter that was merely out of reach only if that voter was fenced for as long as the operator had set.
    fn still_needs_anchors(&self, believer: BrokerId, majority: &[BrokerId]) -> bool {
        let anchors = self.anchors_of(believer);
        let (held, others): (Vec<BrokerId>, Vec<_>) = majority.iter().partition(|it| anchors.contains(it));
        let required = if 2 * anchors.len() > self.voters().len() { 2 } else { anchors.len().min(1) };
        let has_exited =
            |it: &BrokerId| !anchors.contains(it) && self.checks.liveness.has_exited[it.0 as usize];
        let is_cut_short = others.iter().any(|&other| self.checks.order.newest.is_live(other))
            && self.voters().iter().any(has_exited);
        let was_given_up = others.iter().any(|other| self.checks.liveness.was_given_up[other.0 as usize]);
        held.len() < required && (is_cut_short || was_given_up)
    }

    /// By the word of the running broker that has applied the most.
    pub fn voters(&self) -> Vec<BrokerId> {
        let planes = self.brokers().filter_map(|broker| Some(&self.process(broker)?.control));
        let best = planes.max_by_key(|plane| plane.image().index);
        best.into_iter().flat_map(|plane| &plane.status().voters).map(|voter| voter.id).collect()
    }
}
