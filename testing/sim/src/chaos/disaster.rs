//! A blackout after which any number of disks have forgotten. Writes may then be lost, but never silently,
//! and never by a broker's own hand: `check::survivors` says what is still demanded.

use std::rc::Rc;
use std::time::Duration;

use shoal_base::BrokerId;
use shoal_metadata::{Request, TierRequest};
use tracing::info;

use super::load::Crowd;
use super::settings::keeping_all;
use crate::check::{Demands, Survivors, TIME_TO_REPAIR};
use crate::{Backup, Dice, Drive, NewTopic, Sim, TopicPartition, ms, secs};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    BlankLogs,
    OldOrBlankLogs,
    OldMetadata,
    /// Logs are put back file by file.
    CopiedLogs,
    /// Logs are put back from snapshots of their devices, which the metadata has had time to leave behind.
    LongOutdatedLogs,
    /// The one sound copy stays away while a leader is forced and its replica is removed, so that nobody compares its log.
    /// The other logs are blank, or else old or blank.
    StrandedCopy {
        are_blank: bool,
    },
}

/// For brokers to report how far their disks have got, and for the controller to record that.
const TIME_TO_OUTDATE: Duration = secs(30);

struct Disaster<'a> {
    sim: &'a Sim,
    dice: Dice,
    kind: Kind,
    /// The old metadata is from before the topic was created, and another topic is likely to take its id.
    forgets_topic: bool,
    topic: NewTopic,
    partitions: Vec<TopicPartition>,
}

pub async fn strike(sim: &Sim) {
    // Damage that nobody has found yet would be one more forgetful disk than the demands reckon with.
    if !sim.is_sound() {
        return;
    }
    let mut dice = sim.dice();
    let forgets_topic = dice.chance(0.35);
    let kinds = [Kind::BlankLogs, Kind::OldOrBlankLogs, Kind::OldMetadata];
    let restored = [Kind::CopiedLogs, Kind::CopiedLogs, Kind::LongOutdatedLogs];
    let kind = match dice.chance(0.3) {
        _ if forgets_topic => Kind::OldMetadata,
        true => dice.pick(&restored),
        false => dice.pick(&kinds),
    };
    strike_with(sim, dice, kind, forgets_topic).await;
}

/// It needs an impatient operator, and so cannot demand that what survives is served. It therefore comes in seeds that
/// have no other disaster, and takes nothing from those that can.
pub async fn strand_a_copy(sim: &Sim) {
    if sim.is_sound() && sim.brokers().len() >= 4 {
        let mut dice = sim.dice();
        let kind = Kind::StrandedCopy { are_blank: dice.chance(0.5) };
        strike_with(sim, dice, kind, false).await;
    }
}

async fn strike_with(sim: &Sim, mut dice: Dice, kind: Kind, forgets_topic: bool) {
    let mut config = keeping_all(&[("segment.bytes", &dice.scale(1024, 8192).to_string())]);
    config.extend(super::tiers::config_of_new_topic(sim));
    let (partitions, copies) = (dice.scale(1, 4) as i32, dice.pick(&[1, 2, 3, 3, 3, 3]));
    let topic = NewTopic { name: "precious".to_owned(), partitions, copies, config };
    info!("* a disaster is coming: {kind:?} for {topic:?}");
    sim.world().tally.add("fault: more disks forget than are allowed for", 1);
    let disaster = Disaster { sim, dice, kind, forgets_topic, topic, partitions: Vec::new() };
    sim.within(4 * TIME_TO_REPAIR, "the cluster gets over a disaster", disaster.unfold()).await;
}

impl Sim {
    pub(super) async fn force_leaders_and_settle(&self) {
        self.sleep(secs(6)).await;
        // An operator sees which partitions lack a leader only once there is a controller, which a blackout can delay.
        let began = self.now();
        if self.controller().is_none() {
            self.expect(TIME_TO_REPAIR, "there is a controller", || self.controller().is_some()).await;
            self.sleep(secs(6)).await;
        }
        let waited = self.now() - began;
        while self.force_leaders().await {
            self.sleep(secs(1)).await;
        }
        match waited.is_zero() {
            true => self.settle().await,
            false => self.within(TIME_TO_REPAIR.saturating_sub(waited), "all is well", self.settle()).await,
        }
        // The logs of removed replicas are kept for a while, and files are reported with the next health check.
        self.sleep(secs(8)).await;
    }
}

impl Disaster<'_> {
    fn strands_a_copy(&self) -> bool {
        matches!(self.kind, Kind::StrandedCopy { .. })
    }

    async fn unfold(mut self) {
        let sim = self.sim;
        let (crowd, mut old_disks) = self.write_and_back_up().await;
        sim.brokers().into_iter().for_each(|broker| sim.cut_power(broker));
        sim.brokers().into_iter().for_each(|broker| sim.lose_requests(broker, |_| false));
        crowd.disperse(sim);
        let mut survivors = Survivors::of(sim, &self.partitions);
        let is_restored = matches!(self.kind, Kind::CopiedLogs | Kind::LongOutdatedLogs);
        let is_unattended = sim.world().checks.is_unattended;
        if is_restored && is_unattended {
            survivors.count_only_in_sync();
        }
        sim.waive_all();

        let mut late = sim.any_broker();
        if self.strands_a_copy()
            || (is_restored || self.kind == Kind::OldOrBlankLogs) && self.dice.chance(0.7)
        {
            // It is to be the one that knows better.
            let state = sim.state_of(&self.partitions[0]).expect("it was created");
            late = self.dice.pick(&Vec::from_iter(state.in_sync()));
            old_disks.retain(|old| old.broker != late);
        }
        let newest = old_disks.iter().filter_map(|it| it.image.as_ref()).max_by_key(|it| it.index);
        if let Some(old) = newest.filter(|_| self.kind == Kind::OldMetadata) {
            survivors.restore_metadata(old);
        }
        let unmounted = self.forget(&old_disks);
        sim.brokers().into_iter().for_each(|broker| survivors.look_at(sim, broker));
        // A broker that reports from a blank disk is not waited for, though its own may only be unmounted.
        let hears_every_disk = self.kind == Kind::OldOrBlankLogs && unmounted.is_empty() && !is_unattended;
        if hears_every_disk {
            survivors.count_outsiders_for_what_they_know();
        }
        let is_impatient = self.dice.chance(0.2) || self.strands_a_copy();
        self.return_in_turn(late, is_impatient).await;
        for disk in unmounted {
            survivors.lose_disk_of(sim, disk.broker);
            sim.restore(&disk, &[Drive::Logs]);
            survivors.look_at(sim, disk.broker);
        }
        sim.heal();
        sim.force_leaders_and_settle().await;
        if self.topic.config.iter().any(|(name, _)| *name == "remote.storage.enable") {
            for partition in &self.partitions {
                sim.scribble(partition, self.dice.scale(1, 200) as usize).await;
            }
            sim.sleep(secs(6)).await;
        }

        let knows_what_is_blank = matches!(
            self.kind,
            Kind::BlankLogs | Kind::OldMetadata | Kind::CopiedLogs | Kind::StrandedCopy { are_blank: true }
        );
        let serves_survivors =
            (self.kind == Kind::BlankLogs || is_restored || hears_every_disk) && !is_impatient;
        sim.world().tally.add("check: what survives a disaster must be served", u64::from(serves_survivors));
        survivors.check(sim, Demands { knows_what_is_blank, serves_survivors }).await;
    }

    /// Returns the clients, which may still be writing, and a copy of all disks from one earlier moment.
    async fn write_and_back_up(&mut self) -> (Rc<Crowd>, Vec<Backup>) {
        let (sim, crowd) = (self.sim, Rc::<Crowd>::default());
        let back_up = || sim.brokers().into_iter().map(|broker| sim.copy_disks(broker)).collect();
        let mut old_disks = back_up();
        self.partitions = sim.create_topic(&self.topic).await;
        self.partitions.iter().for_each(|partition| crowd.gather_at(sim, partition, ms(50)));
        // So that records have left the disks, before the backups and after them.
        let time_to_trim =
            || if sim.image().tiers.store.is_some() { sim.dice().up_to(secs(6)) } else { ms(0) };
        sim.sleep(self.dice.span(ms(100), secs(1)) + time_to_trim()).await;
        if !self.forgets_topic && self.dice.chance(0.6) {
            old_disks = back_up();
        }
        if self.kind == Kind::LongOutdatedLogs {
            sim.sleep(TIME_TO_OUTDATE).await;
        }
        // Uploads that are never recorded then hold records that are about to be lost.
        if sim.image().tiers.store.is_some() && self.dice.chance(0.6) {
            let is_proposal = |it: &Request| {
                matches!(it, Request::Tiering(TierRequest::Move(_) | TierRequest::MoveWithEpochs(_)))
            };
            sim.brokers().into_iter().for_each(|it| sim.lose_requests(it, is_proposal));
            sim.sleep(secs(3)).await;
        }
        // It may miss writes, or that its replica is removed.
        if self.dice.chance(0.5) {
            sim.crash(sim.leader_of(&self.partitions[0]).unwrap_or(sim.any_broker()));
        }
        if self.dice.chance(0.4) {
            let replicas = self.dice.several(self.topic.copies as usize, sim.brokers());
            _ = sim.reassign(&self.partitions[0], Some(&replicas)).await;
        }
        sim.sleep(self.dice.span(ms(100), secs(2)) + time_to_trim()).await;
        if self.dice.chance(0.5) {
            crowd.disperse(sim);
            sim.sleep(secs(2)).await;
        }
        (crowd, old_disks)
    }

    /// Returns the disks that were only left unmounted.
    fn forget(&mut self, old_disks: &[Backup]) -> Vec<Backup> {
        let (sim, mut unmounted) = (self.sim, Vec::new());
        if self.kind == Kind::OldMetadata {
            sim.restore_all_metadata(old_disks);
            return unmounted;
        }
        let share = self.dice.pick(&[0.5, 0.7, 1.0]);
        for old in old_disks {
            if !self.dice.chance(share) && !self.strands_a_copy() {
                continue;
            }
            match self.kind {
                Kind::CopiedLogs => sim.restore_files(old),
                Kind::LongOutdatedLogs => sim.restore(old, &[Drive::Logs]),
                Kind::OldOrBlankLogs | Kind::StrandedCopy { are_blank: false } if self.dice.chance(0.7) => {
                    sim.restore(old, &[Drive::Logs])
                }
                _ => {
                    unmounted.extend(self.dice.chance(0.3).then(|| sim.copy_disks(old.broker)));
                    sim.wipe(old.broker, &[Drive::Logs]);
                }
            }
        }
        unmounted
    }

    /// One broker stays away at first, and new records may take the offsets of those that it holds.
    async fn return_in_turn(&mut self, late: BrokerId, is_impatient: bool) {
        let sim = self.sim;
        sim.all_but(&[late]).into_iter().for_each(|broker| sim.start(broker));
        let least = match self.kind {
            Kind::StrandedCopy { .. } => secs(10),
            // Time to elect a controller, which can give the topic's id out again.
            _ if self.forgets_topic && self.dice.chance(0.6) => secs(2),
            _ => ms(10),
        };
        sim.sleep(self.dice.span(least, secs(12))).await;
        if is_impatient {
            sim.force_leaders().await;
        }
        if self.kind == Kind::OldMetadata && self.dice.chance(if self.forgets_topic { 0.8 } else { 0.5 }) {
            if self.forgets_topic && sim.controller().is_none() && self.dice.chance(0.5) {
                sim.timeout(secs(2), sim.excuse_absent_voters()).await;
                sim.sleep(secs(2)).await;
            }
            let successor = NewTopic { name: "heir".to_owned(), ..self.topic.clone() };
            sim.timeout(secs(2), sim.create_topic(&successor)).await;
            sim.waive(&successor.name);
        }
        for partition in &self.partitions {
            sim.scribble(partition, self.dice.scale(1, 200) as usize).await;
        }
        // Its log is then never compared with a leader's.
        if self.kind != Kind::OldMetadata && self.dice.chance(0.5) || self.strands_a_copy() {
            let others = sim.all_but(&[late]);
            for partition in self.partitions.iter().filter(|_| !others.is_empty()) {
                let replicas = self.dice.several(self.topic.copies as usize, others.clone());
                sim.timeout(secs(1), sim.reassign_at(replicas[0], partition, Some(&replicas))).await;
            }
        }
        sim.sleep(self.dice.up_to(secs(4))).await;
    }
}
