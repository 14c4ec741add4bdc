//! Electing a leader when every live member of the in-sync set has restarted.
//!
//! Any number of them may have come back with old disks. So every member must report, however long that takes: if
//! one still holds every acknowledged write, so does the log with the highest (stamp, end). Only reports made in the
//! leaderless epoch count, since no log can grow once its owner has seen that epoch.
//!
//! A member that is [gone](crate::absentees) is not waited for, as long as another has a disk that nothing speaks
//! against. If all are blank or have gone back, even a single copy, the election waits for a disk or for an override.
//!
//! Replicas that are out of sync or have been removed cannot win, but they are heard: nobody wins who lacks what one of them
//! knows to be committed. The former are waited for like members, and the latter only while they serve.
//!
//! A demoted broker may be unable to feed the others, so it wins only if they cannot do without it. The same goes for
//! one that has just had to give the partition up.

use std::cmp::Reverse;
use std::mem;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_base::{BrokerId, LeaderEpoch, Moment, Offset, PartitionId, Sender, Work, mark};
use shoal_metadata::{BrokerState, Image, LogReport, Partition, Replica, ReplicaState};
use smallvec::SmallVec;

use crate::draft::Draft;
use crate::resignation::Resignations;
use crate::witnesses::Witnesses;
use crate::{absentees, disks, election_histories, floors, health, leadership, words};

const EPOCH_LEAP: u32 = 10_000;

#[derive(Default)]
pub struct Reports {
    /// At most one for each broker.
    heard: FxHashMap<PartitionId, SmallVec<[Heard; 3]>>,
    /// Reported on since the last elections. Reports are repeated, so a wait needs no timer.
    stirred: Vec<PartitionId>,
}

struct Heard {
    from: Sender,
    report: LogReport,
    /// When this run first reported in this epoch.
    since: Moment,
}

impl Reports {
    pub fn hear(&mut self, draft: &Draft, from: Sender, reports: &[LogReport]) {
        for &report in reports.iter().filter(|report| counts(draft.image(), from, report)) {
            let heard = self.heard.entry(report.partition).or_default();
            let repeated = heard.iter().find(|it| it.from == from && it.report.epoch == report.epoch);
            let since = repeated.map_or(draft.now(), |earlier| earlier.since);
            heard.retain(|earlier| earlier.from.id != from.id);
            heard.push(Heard { from, report, since });
            self.stirred.push(report.partition);
        }
    }

    /// Forgets the partitions that have since found a leader some other way, or been deleted.
    pub fn prune(&mut self, image: &Image) {
        self.heard.retain(|&id, _| image.partition(id).is_some_and(|partition| partition.leader.is_none()));
    }

    pub fn hold_elections(&mut self, draft: &mut Draft, resignations: &Resignations, witnesses: &Witnesses) {
        let shortest = witnesses.shortest_election(draft);
        let (stirred, mut recovered) = (mem::take(&mut self.stirred), Vec::new());
        stirred.iter().for_each(|&id| self.find_old_disks(draft, id));
        let held_by_unheard = witnesses.largest_unheard_isr(draft.image());
        for id in stirred {
            let before = draft.image().partition(id).filter(|it| it.epoch < LeaderEpoch::LAST);
            let Some(before) = before.cloned() else { continue };
            absentees::give_up_overdue(draft, &before, self.waited(draft, id));
            if shortest.is_none_or(|shortest| self.waited(draft, id) < shortest) {
                continue;
            }
            if before.smallest_isr() <= held_by_unheard
                && !absentees::excuses_silence(draft, self.waited(draft, id))
            {
                mark!("controller: an election waits for unheard brokers that could hold a later ISR");
                continue;
            }
            let Some((winner, report)) = self.winner(draft, resignations, id, &before) else { continue };
            let unheard = self.unheard(draft.image(), id, &before, &report);
            let reports = self.all_of(draft.image(), id);
            floors::even_out(draft, id, &report, &reports);
            let mut after = before.clone();
            for equal in
                after.replicas.iter_mut().filter(|it| self.is_equal(draft.image(), &before, it, &report))
            {
                equal.replica_state = ReplicaState::Trusted;
            }
            let epoch = self.crown(draft, id, &before, after, winner);
            if !unheard.is_empty() {
                draft.edit_election_history(id, |election_history| {
                    election_history.add_election(epoch, report.end.max(0))
                });
            }
            election_histories::recall_promise(draft, id, &report, &reports);
            self.heard.remove(&id);
            recovered.push(id);
        }
        if !recovered.is_empty() {
            let decided = words::partitions(draft.image(), &recovered);
            draft.note(format!(
                "no trusted replica was up for {decided}; the furthest reported log now leads"
            ));
        }
    }

    /// A member that is on its own disk holds every committed record, unless that disk has gone back. A log without a
    /// stamp may have been cut for damage or be starting over, and a take-over may have forgotten that a member was dropped.
    fn find_old_disks(&self, draft: &mut Draft, id: PartitionId) {
        let image = draft.image();
        let is_telling = |report: &LogReport| {
            report.stamp.is_some()
                && !image.election_history(id).is_some_and(|it| it.has_take_over_after(report.stamp))
        };
        let is_old = |member: &&Replica| {
            let report = self.of(image, id, member.broker).filter(is_telling);
            member.replica_state == ReplicaState::Suspect
                && member.missing_disk.is_none()
                && report.is_some_and(|report| self.is_contradicted(image, id, &report))
        };
        let members = image.partition(id).into_iter().flat_map(|partition| &partition.replicas);
        for broker in Vec::from_iter(members.filter(is_old).map(|member| member.broker)) {
            disks::contradict(draft, broker, id);
        }
    }

    /// The broker's report in the present leaderless epoch.
    pub fn of(&self, image: &Image, id: PartitionId, broker: BrokerId) -> Option<LogReport> {
        self.current(image, id).find(|heard| heard.from.id == broker).map(|heard| heard.report)
    }

    pub fn all_of(&self, image: &Image, id: PartitionId) -> Vec<LogReport> {
        self.current(image, id).map(|heard| heard.report).collect()
    }

    /// Those that have reported in the present leaderless epoch.
    pub fn reporters(&self, image: &Image, id: PartitionId) -> impl Iterator<Item = BrokerId> {
        self.current(image, id).map(|heard| heard.from.id)
    }

    /// Makes `winner` the leader of `after`, and returns its epoch. The caller records in the election history what it may lack, so
    /// that no other replica drops its own records without setting them aside.
    pub fn crown(
        &self,
        draft: &mut Draft,
        id: PartitionId,
        before: &Partition,
        mut after: Partition,
        winner: BrokerId,
    ) -> LeaderEpoch {
        for replica in after.replicas.iter_mut().filter(|replica| replica.broker == winner) {
            replica.replica_state = ReplicaState::Trusted;
        }
        after.leader = Some(winner);
        let newest = self.current(draft.image(), id).filter_map(|heard| heard.report.stamp).max();
        let ahead = newest.filter(|&stamp| stamp >= before.epoch);
        mark!("controller: logs are ahead of the metadata", if ahead.is_some());
        // Every broker may have been restored from a backup, which nothing but the date would show.
        let by_date = LeaderEpoch::at_date(draft.unix_ms());
        draft.note_used(by_date);
        let next = ahead.map_or(before.epoch.next(), |stamp| leap_past(draft, stamp));
        after.epoch = after.epoch.max(next).max(in_step_with(by_date, before.epoch.next()));
        let epoch = after.epoch;
        leadership::settle(draft, id, &mut after);
        draft.change(id, before, after);
        epoch
    }

    /// The brokers whose copies may hold more than the winner. A blank report says nothing of the disk that is missing,
    /// which may be mounted again later.
    fn unheard(
        &self,
        image: &Image,
        id: PartitionId,
        partition: &Partition,
        winner: &LogReport,
    ) -> Vec<BrokerId> {
        let replicas =
            partition.replicas.iter().filter(|replica| !self.is_witness(image, id, replica, winner));
        replicas.map(|replica| replica.broker).chain(image.strays(id).map(|(broker, _)| broker)).collect()
    }

    /// Whether the replica has reported a copy that is not blank, and that reaches no further than the winner's.
    fn is_witness(&self, image: &Image, id: PartitionId, replica: &Replica, winner: &LogReport) -> bool {
        let report = self.of(image, id, replica.broker).filter(|report| report.reach() <= winner.reach());
        report.is_some_and(|report| replica.missing_disk.is_none() && !report.is_blank())
    }

    /// Whether the replica has the winner's very log, so that it can succeed a winner that dies before it has vouched.
    fn is_equal(&self, image: &Image, partition: &Partition, replica: &Replica, winner: &LogReport) -> bool {
        let contents = |it: &LogReport| (it.end, it.last_epoch, it.start, it.promised, it.committed);
        let is_whole = |it: &LogReport| it.stamp.is_some() && it.last_epoch.is_some() && !it.was_trusted;
        // Lost decisions may have given an epoch out twice, and records that were given up leave holes.
        let may_differ = image.losses().are_settings_in_doubt() || !image.skips(winner.partition).is_empty();
        let alike = |broker| {
            self.of(image, winner.partition, broker)
                .filter(|it| is_whole(it) && contents(it) == contents(winner))
        };
        // A log with other records could outrank a trusted one that has an earlier stamp than the winner's.
        let are_all_alike = || partition.in_sync().all(|broker| alike(broker).is_some());
        replica.is_in_sync()
            && !may_differ
            && image.has_sound_disk(replica)
            && image.broker(replica.broker).is_some_and(|it| it.is_live() && it.unreadable.copies == 0)
            && alike(replica.broker).is_some_and(|it| it.stamp == winner.stamp || are_all_alike())
    }

    /// Whether some copy, in sync or not, knows of committed records beyond this log's end.
    fn is_contradicted(&self, image: &Image, id: PartitionId, winner: &LogReport) -> bool {
        self.current(image, id)
            .any(|other| still_committed(image, &other.report) > Some(winner.end.max(winner.committed)))
    }

    /// Of the logs that hold all that the broker's can have committed and more, the one that has committed most. Such a log is
    /// committed as far as the broker's reaches, or goes on into a later epoch. A copy that is catching up ranks low until it
    /// has a stamp, however much it has copied.
    pub fn overtaker(&self, image: &Image, id: PartitionId, broker: BrokerId) -> Option<BrokerId> {
        let overtaken = self.of(image, id, broker)?;
        let is_later = |it: &LogReport| {
            overtaken.last_epoch.is_some() && it.last_epoch > overtaken.last_epoch.max(overtaken.stamp)
        };
        self.current(image, id)
            .filter(|it| image.is_live(it.from.id))
            .filter_map(|it| Some((still_committed(image, &it.report)?.min(it.report.end), it)))
            .filter(|&(held, it)| {
                held >= overtaken.end && it.report.end > overtaken.end
                    || held > overtaken.committed && is_later(&it.report)
            })
            .max_by_key(|&(held, it)| (held, it.report.reach()))
            .map(|(_, it)| it.from.id)
    }

    /// For how long this controller has been holding the election.
    fn waited(&self, draft: &Draft, id: PartitionId) -> Duration {
        self.current(draft.image(), id).map(|it| draft.now() - it.since).max().unwrap_or_default()
    }

    /// Whether the election may do without the broker's log.
    fn is_excused(&self, draft: &Draft, id: PartitionId, broker: BrokerId) -> bool {
        draft.image().is_gone(broker)
            || self.of(draft.image(), id, broker).is_none()
                && absentees::excuses_silence(draft, self.waited(draft, id))
    }

    fn current(&self, image: &Image, id: PartitionId) -> impl Iterator<Item = &Heard> {
        self.heard.get(&id).into_iter().flatten().filter(|heard| counts(image, heard.from, &heard.report))
    }

    fn winner(
        &self,
        draft: &Draft,
        resignations: &Resignations,
        id: PartitionId,
        partition: &Partition,
    ) -> Option<(BrokerId, LogReport)> {
        let is_awaited = |it| self.of(draft.image(), id, it).is_none() && !self.is_excused(draft, id, it);
        let with_logs = partition.in_sync().chain(draft.image().outsiders(id));
        if with_logs.filter(|&broker| draft.is_serving(broker)).any(is_awaited) {
            return None;
        }
        let is_shunned =
            |broker| draft.is_demoted(broker) || resignations.has_given_up(draft.now(), id, broker);
        // It has made way, and could not send the others what they lack. As a leader it would only hide the wait.
        let is_of_no_use = |broker| {
            draft.image().broker_state(broker) == Some(BrokerState::Demoted(Work::Reads))
                && partition.replica(broker).is_some_and(|it| it.replica_state == ReplicaState::Trusted)
                && !draft.image().is_gone(broker)
                && health::can_elect_another(draft, partition)
        };
        self.furthest(draft, id, partition, |broker| !is_shunned(broker))
            .or_else(|| self.furthest(draft, id, partition, |broker| !is_of_no_use(broker)))
    }

    /// The furthest log among the live members that are `allowed`, if the reports show that it holds every
    /// acknowledged write.
    fn furthest(
        &self,
        draft: &Draft,
        id: PartitionId,
        partition: &Partition,
        allowed: impl Fn(BrokerId) -> bool,
    ) -> Option<(BrokerId, LogReport)> {
        let image = draft.image();
        let members = || partition.replicas.iter().filter(|replica| replica.is_in_sync());
        let report = |member: &Replica| self.of(image, id, member.broker);
        let live = || members().filter(|member| image.is_live(member.broker) && allowed(member.broker));
        let candidates = live().filter_map(|member| Some((member.broker, report(member)?)));
        // Of equal logs the one that has promised most, since any other would keep its readers waiting for a compaction.
        let (winner, furthest) = candidates.min_by_key(|(_, it)| Reverse((it.reach(), it.promised)))?;

        // A log yields to one that held all it had committed, which a blank one has since lost. But if two members
        // have kept their disks and have never caught up with a leader, nothing has ever been acknowledged.
        let yields = |member: &Replica| report(member).is_some_and(|it| it.end == LogReport::YIELDS);
        let is_new = |it: &&Replica| image.has_sound_disk(it) && report(it).is_some() && !yields(it);
        if furthest.is_blank() && members().any(yields) && members().filter(is_new).count() < 2 {
            return None;
        }

        if self.is_contradicted(image, id, &furthest) {
            return None;
        }
        let is_covered = |member: &Replica| report(member).is_some_and(|its| furthest.covers(&its));
        let holds_all = |it: &Replica| it.replica_state == ReplicaState::Trusted && !yields(it);
        let have_all_restarted = !members().filter_map(report).any(|it| it.was_trusted);
        let is_awaited = |it| self.of(image, id, it).is_none() && !self.is_excused(draft, id, it);
        let wins = if members().any(|member| holds_all(member) && is_covered(member)) {
            true
        } else if members().any(|it| holds_all(it) && draft.is_demoted(it.broker))
            && !health::can_elect_another(draft, partition)
        {
            // A leader makes way for a lone follower only to be compared with it, and so is never excused.
            false
        } else if have_all_restarted && partition.holders().any(is_awaited) {
            mark!("controller: restarted replicas wait for one that is down", if !image.awaited_by(partition).is_empty());
            false
        } else if members().all(is_covered) {
            !image.has_only_forgetful_disks(partition)
        } else {
            let is_evidence = |member: &Replica| {
                image.has_sound_disk(member) && report(member).is_some_and(|its| !its.is_blank())
            };
            members().all(|member| is_covered(member) || self.is_excused(draft, id, member.broker))
                && members().any(|member| is_covered(member) && is_evidence(member))
        };
        mark!("controller: an election does without a broker that is gone", if wins && partition.in_sync().any(|it| image.is_gone(it)));
        wins.then_some((winner, furthest))
    }
}

/// How far the log knows of committed records. Those that an earlier election gave up do not count. A high watermark that
/// is no more than its log's start shows nothing, unless the log was trimmed for uploads that the metadata has forgotten.
fn still_committed(image: &Image, report: &LogReport) -> Option<Offset> {
    let id = report.partition;
    let given_up = image.election_history(id).and_then(|it| it.given_up_from(report.stamp));
    let start = match image.is_tiered(id.topic) {
        true => report.start.min(image.tiers.get(id).unwrap_or_default().end),
        false => report.start,
    };
    Some(given_up.map_or(report.committed, |from| from.min(report.committed))).filter(|&it| it > start)
}

/// Metadata that was rolled back would give out epochs that logs already hold. This is later than any of them.
pub fn leap_past(draft: &Draft, epoch: LeaderEpoch) -> LeaderEpoch {
    epoch.leap(EPOCH_LEAP, draft.unix_ms())
}

/// At least the date. An epoch that has leapt far past that goes on to the next that is whole leaps from it, so that here too two
/// elections from one backup differ by the time between them.
fn in_step_with(date: LeaderEpoch, least: LeaderEpoch) -> LeaderEpoch {
    match least.0.checked_sub(date.0).and_then(|lead| u32::try_from(lead).ok()) {
        Some(lead) if date.0 > 0 && lead > EPOCH_LEAP / 10 => {
            date.0.checked_add_unsigned(lead.next_multiple_of(EPOCH_LEAP)).map_or(least, LeaderEpoch)
        }
        _ => least.max(date),
    }
}

fn counts(image: &Image, from: Sender, report: &LogReport) -> bool {
    image.is_current(from.id, from.incarnation)
        && image
            .partition(report.partition)
            .is_some_and(|partition| partition.leader.is_none() && partition.epoch == report.epoch)
}
