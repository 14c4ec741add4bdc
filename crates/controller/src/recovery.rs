//! Electing a leader when every live member of the in-sync set has restarted.
//!
//! Any one of them may have come back with an old disk, but of two at least one holds every acknowledged
//! write, and the higher (stamp, end) tells which. Only reports made in the leaderless epoch count, since
//! no log can grow once its owner has seen that epoch.
//!
//! A blank copy is no evidence, however many there are. With fewer than two others, the election waits until
//! every member has reported. If all are blank, even a single copy, it waits for a disk to return, or for an operator.
//!
//! Nor do two copies vouch for each other if both of their disks may be old, by the metadata or by the reports about any
//! partition. They wait for every member too. A disk that is known to have gone back is no better than a blank one when it comes to that.
//!
//! Replicas that are out of sync or have been removed cannot win, but they are heard: nobody wins who lacks what one of them
//! knows to be committed.
//!
//! A demoted broker may be unable to feed the others, so it wins only if they cannot do without it. The same goes for
//! one that has just had to give the partition up.

use std::cmp::Reverse;
use std::mem;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_base::{BrokerId, LeaderEpoch, Moment, Offset, PartitionId, Sender, mark};
use shoal_metadata::{Image, LogReport, Partition, Replica, Standing};
use smallvec::SmallVec;

use crate::draft::Draft;
use crate::resignation::Resignations;
use crate::{disks, floors, leadership, lineages, words};

/// How long two reports wait for that of a third member, even if it is down. If both came
/// from old disks, it saves a loss. Twice this is still within the time that is promised for a new leader.
///
/// If earlier controllers have already listened for half of it, their successor listens for the other half. That half is
/// never cut short, since the third member needs time to find the successor.
const WAIT_FOR_ALL: Duration = LogReport::HALF_WAIT.saturating_mul(2);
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
    /// Whether it had waited half by then.
    had_waited_half: bool,
}

impl Reports {
    pub fn hear(&mut self, draft: &Draft, from: Sender, reports: &[LogReport]) {
        for &report in reports.iter().filter(|report| counts(draft.image(), from, report)) {
            let heard = self.heard.entry(report.partition).or_default();
            let repeated = heard.iter().find(|it| it.from == from && it.report.epoch == report.epoch);
            let (since, had_waited_half) = repeated
                .map_or((draft.now(), report.has_waited_half), |earlier| {
                    (earlier.since, earlier.had_waited_half)
                });
            heard.retain(|earlier| earlier.from.id != from.id);
            heard.push(Heard { from, report, since, had_waited_half });
            self.stirred.push(report.partition);
        }
    }

    /// Forgets the partitions that have since found a leader some other way, or been deleted.
    pub fn prune(&mut self, image: &Image) {
        self.heard.retain(|&id, _| image.partition(id).is_some_and(|partition| partition.leader.is_none()));
    }

    pub fn hold_elections(&mut self, draft: &mut Draft, resignations: &Resignations) {
        let (stirred, mut recovered) = (mem::take(&mut self.stirred), Vec::new());
        stirred.iter().for_each(|&id| self.find_old_disks(draft, id));
        for id in stirred {
            let before = draft.image().partition(id).filter(|it| it.epoch < LeaderEpoch::LAST);
            let Some(before) = before.cloned() else { continue };
            let is_shunned =
                |broker| draft.is_demoted(broker) || resignations.has_given_up(draft.now(), id, broker);
            let Some((winner, report)) = self.winner(draft, id, &before, is_shunned) else { continue };
            let unheard = self.unheard(draft.image(), id, &before, &report);
            let reports = Vec::from_iter(self.current(draft.image(), id).map(|heard| heard.report));
            floors::even_out(draft, id, &report, &reports);
            let epoch = self.crown(draft, id, &before, before.clone(), winner);
            if !unheard.is_empty() {
                draft.edit_lineage(id, |lineage| lineage.add_election(epoch, report.end.max(0)));
            }
            lineages::recall_promise(draft, id, &report, &reports);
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
                && !image.lineage(id).is_some_and(|it| it.has_take_over_after(report.stamp))
        };
        let is_old = |member: &&Replica| {
            let report = self.of(image, id, member.broker).filter(is_telling);
            member.standing == Standing::Suspect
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

    /// Those that have reported in the present leaderless epoch.
    pub fn reporters(&self, image: &Image, id: PartitionId) -> impl Iterator<Item = BrokerId> {
        self.current(image, id).map(|heard| heard.from.id)
    }

    /// Makes `winner` the leader of `after`, and returns its epoch. The caller records in the lineage what it may lack, so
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
            replica.standing = Standing::Trusted;
        }
        after.leader = Some(winner);
        let newest = self.current(draft.image(), id).filter_map(|heard| heard.report.stamp).max();
        let ahead = newest.filter(|&stamp| stamp >= before.epoch);
        mark!("controller: logs are ahead of the metadata", if ahead.is_some());
        // Every broker may have been restored from a backup, which nothing but the date would show.
        let by_date = LeaderEpoch::at_date(draft.unix_ms());
        draft.note_used(by_date);
        let next = ahead.map_or(before.epoch.next(), |stamp| leap_past(draft, stamp));
        after.epoch = after.epoch.max(next).max(by_date);
        let epoch = after.epoch;
        leadership::settle(draft, id.topic, &mut after);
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
        replicas.map(|replica| replica.broker).chain(image.leftovers(id).map(|(broker, _)| broker)).collect()
    }

    /// Whether the replica has reported a copy that is not blank, and that reaches no further than the winner's.
    fn is_witness(&self, image: &Image, id: PartitionId, replica: &Replica, winner: &LogReport) -> bool {
        let report = self.of(image, id, replica.broker).filter(|report| reach(report) <= reach(winner));
        report.is_some_and(|report| replica.missing_disk.is_none() && !report.is_blank())
    }

    /// Whether some copy, in sync or not, knows of committed records beyond this log's end. Those that an earlier election
    /// gave up do not count, and a high watermark that is no more than its log's start shows nothing.
    fn is_contradicted(&self, image: &Image, id: PartitionId, winner: &LogReport) -> bool {
        self.current(image, id).map(|heard| heard.report).any(|other| {
            let given_up = image.lineage(id).and_then(|lineage| lineage.given_up_from(other.stamp));
            let committed = given_up.map_or(other.committed, |from| from.min(other.committed));
            committed > other.start && committed > winner.end.max(winner.committed)
        })
    }

    fn has_waited(&self, draft: &Draft, id: PartitionId, partition: &Partition) -> bool {
        let heard = || self.current(draft.image(), id);
        let of_replicas = || heard().filter(|it| partition.replica(it.from.id).is_some());
        let has_lasted = |it: &Heard, wait| draft.now() - it.since >= wait;
        heard().any(|it| has_lasted(it, WAIT_FOR_ALL))
            || of_replicas().all(|it| it.had_waited_half)
                && of_replicas().any(|it| has_lasted(it, LogReport::HALF_WAIT))
    }

    fn current(&self, image: &Image, id: PartitionId) -> impl Iterator<Item = &Heard> {
        self.heard.get(&id).into_iter().flatten().filter(|heard| counts(image, heard.from, &heard.report))
    }

    fn winner(
        &self,
        draft: &Draft,
        id: PartitionId,
        partition: &Partition,
        is_shunned: impl Fn(BrokerId) -> bool,
    ) -> Option<(BrokerId, LogReport)> {
        let (best, report) = self.furthest(draft, id, partition, |_| true)?;
        if !is_shunned(best) {
            return Some((best, report));
        }
        let mut serving = partition.in_sync().filter(|&broker| draft.is_serving(broker));
        let have_reported = serving.all(|broker| self.of(draft.image(), id, broker).is_some());
        self.furthest(draft, id, partition, |broker| !is_shunned(broker))
            .or(have_reported.then_some((best, report)))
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
        let (winner, furthest) = candidates.min_by_key(|(_, it)| Reverse((reach(it), it.promised)))?;

        // A log yields to one that held all it had committed, which a blank one has since lost. But if two members
        // have kept their disks and have never caught up with a leader, nothing has ever been acknowledged.
        let yields = |member: &Replica| report(member).is_some_and(|it| it.end == LogReport::YIELDS);
        let is_new = |it: &&Replica| {
            it.missing_disk.is_none() && !image.may_be_old(it.broker) && report(it).is_some() && !yields(it)
        };
        if furthest.is_blank()
            && members().any(yields)
            && members().filter(is_new).count() < Partition::WITNESSES
        {
            return None;
        }

        let covered = |member: &Replica| report(member).filter(|its| reach(its) <= reach(&furthest));
        let is_witness = |member: &&Replica| self.is_witness(image, id, member, &furthest);
        let has_waited = self.has_waited(draft, id, partition);
        let mut outsiders = image.outsiders(id).filter(|&broker| draft.is_serving(broker));
        if !has_waited && outsiders.any(|broker| self.of(image, id, broker).is_none())
            || self.is_contradicted(image, id, &furthest)
        {
            return None;
        }
        let wins = if members().all(|member| covered(member).is_some()) {
            !image.has_only_forgetful_disks(partition)
        } else {
            // No controller can know that one which is down did not lose its power with the others, and is not starting.
            let may_report = |member: &Replica| !image.is_live(member.broker) || allowed(member.broker);
            let has_sound_disk = members().filter(is_witness).any(|member| !image.may_be_old(member.broker));
            mark!("controller: an election waits because two disks may be old", if !has_sound_disk && members().filter(is_witness).count() > 1);
            members().filter(is_witness).count() >= Partition::WITNESSES
                && has_sound_disk
                && (has_waited || members().all(|member| report(member).is_some() || !may_report(member)))
        };
        mark!("controller: an election waits because copies are blank", if !wins && partition.blank().count() > 1);
        wins.then_some((winner, furthest))
    }
}

/// Metadata that was rolled back would give out epochs that logs already hold. This is later than any of them.
pub fn leap_past(draft: &Draft, epoch: LeaderEpoch) -> LeaderEpoch {
    epoch.leap(EPOCH_LEAP, draft.unix_ms())
}

/// What ranks logs.
pub fn reach(report: &LogReport) -> (Option<LeaderEpoch>, Offset) {
    (report.stamp, report.end)
}

fn counts(image: &Image, from: Sender, report: &LogReport) -> bool {
    image.is_current(from.id, from.incarnation)
        && image
            .partition(report.partition)
            .is_some_and(|partition| partition.leader.is_none() && partition.epoch == report.epoch)
}
