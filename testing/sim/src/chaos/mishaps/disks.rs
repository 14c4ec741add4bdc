//! Disks that are slow, hung, full or failing, and disks that forget.

use std::rc::Rc;
use std::time::Duration;

use shoal_base::BrokerId;

use super::Blow;
use crate::{Drive, HANG, JobKind, NewTopic, Sim, ms, secs};

impl Blow {
    pub(super) async fn slow_disk(&mut self) {
        let slowness = self.dice.span(ms(20), secs(2));
        self.trouble_disks(|sim, broker, drive| sim.slow_disk(broker, drive, slowness)).await;
    }

    pub(super) async fn delay_jobs(&mut self) {
        let delay = if self.dice.chance(0.5) { HANG } else { self.dice.span(ms(300), secs(5)) };
        self.delay_jobs_of(&[self.victim], delay).await;
    }

    pub(super) async fn delay_everyones_jobs(&mut self) {
        let delay = self.dice.span(ms(300), secs(5));
        self.delay_jobs_of(&self.sim.brokers(), delay).await;
    }

    pub(super) async fn slow_wal(&mut self) {
        let delay = self.dice.span(ms(100), ms(400));
        self.delay_kind_of(&[self.victim], JobKind::Wal, delay).await;
    }

    pub(super) async fn delay_every_wal(&mut self) {
        let delay = self.dice.span(ms(700), secs(5));
        self.delay_kind_of(&self.sim.brokers(), JobKind::Wal, delay).await;
    }

    pub(super) async fn hang_segments(&mut self) {
        self.hang_jobs(JobKind::Segments).await;
    }

    pub(super) async fn hang_reads(&mut self) {
        self.hang_jobs(JobKind::Reads).await;
    }

    /// A voter's metadata disk is idle until something is decided.
    pub(super) async fn hang_metadata(&mut self) {
        self.victim = self.dice.pick_any(self.sim.voters()).unwrap_or(self.victim);
        self.sim.delay_jobs(self.victim, JobKind::Metadata, HANG);
        self.configure_topic().await;
        self.hang_jobs(JobKind::Metadata).await;
    }

    async fn hang_jobs(&mut self, kind: JobKind) {
        self.delay_kind_of(&[self.victim], kind, HANG).await;
    }

    async fn delay_jobs_of(&mut self, brokers: &[BrokerId], delay: Duration) {
        let kind = self.dice.pick(JobKind::ALL);
        self.delay_kind_of(brokers, kind, delay).await;
    }

    async fn delay_kind_of(&mut self, brokers: &[BrokerId], kind: JobKind, delay: Duration) {
        brokers.iter().for_each(|&broker| self.sim.delay_jobs(broker, kind, delay));
        self.hold().await;
        brokers.iter().for_each(|&broker| self.sim.delay_jobs(broker, kind, Duration::ZERO));
    }

    pub(super) async fn hang_disk(&mut self) {
        self.trouble_disks(Sim::hang_disk).await;
        self.sim.start(self.victim);
    }

    pub(super) async fn fill_disk(&mut self) {
        let left = self.dice.scale(1, 1 << 17) - 1;
        self.trouble_disks(|sim, broker, drive| sim.fill_disk_despite_reserve(broker, drive, left)).await;
    }

    /// As below, but it begins with the loss of a leader whose followers know different high watermarks.
    pub(super) async fn fill_every_disk_amid_a_commit(&mut self) {
        let sim = &self.sim.clone();
        let Some(partition) = self.dice.pick_any(sim.partitions()) else { return };
        let leader_amid_a_commit = || {
            let state = sim.state_of(&partition)?;
            let followers = state.in_sync().filter(|&it| Some(it) != state.leader);
            let known =
                Vec::from_iter(followers.filter_map(|it| Some(sim.log_of(it, &partition)?.committed)));
            state.leader.filter(|_| known.iter().min() < known.iter().max())
        };
        for _ in 0..5000 {
            if let Some(leader) = leader_amid_a_commit() {
                sim.cut_power(leader);
                self.fill_every_disk().await;
                return sim.start(leader);
            }
            sim.sleep(ms(1) / 5).await;
        }
    }

    /// Every disk loses its last byte, some brokers restart, and an operator deletes records to make room.
    pub(super) async fn fill_every_disk(&mut self) {
        let everyone = self.sim.brokers();
        let disks = || everyone.iter().flat_map(|&broker| Drive::BOTH.iter().map(move |&it| (broker, it)));
        disks().for_each(|(broker, drive)| self.sim.fill_disk(broker, drive, 0));
        for &broker in &everyone {
            if self.dice.chance(0.5) {
                self.sim.crash(broker);
                self.sim.start(broker);
            }
        }
        self.sim.sleep(self.dice.up_to(self.lasts)).await;
        self.delete_records().await;
        self.hold().await;
        disks().for_each(|(broker, drive)| self.sim.repair_disk(broker, drive));
    }

    /// Without a reboot, what the failed sync dropped is still there to be read.
    pub(super) async fn fail_syncs(&mut self) {
        self.trouble_disks(Sim::fail_syncs).await;
        if self.dice.chance(0.5) {
            self.sim.cut_power(self.victim)
        } else {
            self.sim.crash(self.victim)
        }
        self.sim.start(self.victim);
    }

    /// If they failed everywhere for much longer, there would rightly be an alarm.
    pub(super) async fn fail_reads(&mut self) {
        const EIO_AND_EUCLEAN: [i32; 2] = [5, 117];
        let error = self.dice.pick(&EIO_AND_EUCLEAN);
        let victims = if self.dice.chance(0.5) { vec![self.victim] } else { self.sim.brokers() };
        victims.iter().for_each(|&broker| self.sim.fail_reads(broker, error));
        self.lasts = self.lasts.min(secs(4));
        self.hold().await;
        victims.iter().for_each(|&broker| self.sim.stop_failing_reads(broker));
    }

    /// A broker stays away until it is far behind, and is slow to write the segments that it is then sent.
    pub(super) async fn strike_amid_a_transfer(&mut self) {
        let (sim, victim) = (&self.sim.clone(), self.victim);
        sim.crash(victim);
        sim.sleep(self.dice.span(secs(1), secs(3))).await;
        let jobs = || sim.tally_of("storage: jobs of transfers");
        let (before, began) = (jobs(), sim.now());
        let delay_reads =
            |by| sim.brokers().into_iter().for_each(|it| sim.delay_jobs(it, JobKind::Reads, by));
        delay_reads(ms(20));
        sim.start(victim);
        while jobs() == before && sim.now() - began < secs(5) {
            sim.sleep(ms(1)).await;
        }
        delay_reads(Duration::ZERO);
        if jobs() == before {
            return;
        }
        sim.delay_jobs(victim, JobKind::Segments, self.dice.up_to(ms(100)));
        match self.dice.between(0, 8) {
            0 => self.power_cut().await,
            1 => self.blackout().await,
            2 | 3 => self.reset_connections().await,
            4 | 5 => self.fill_disk().await,
            _ => self.fail_reads().await,
        }
        sim.delay_jobs(victim, JobKind::Segments, Duration::ZERO);
    }

    async fn trouble_disks(&mut self, begin: impl Fn(&Sim, BrokerId, Drive)) {
        let drives = self.drives();
        drives.iter().for_each(|&drive| begin(&self.sim, self.victim, drive));
        self.hold().await;
        drives.iter().for_each(|&drive| self.sim.repair_disk(self.victim, drive));
    }

    pub(super) async fn flip_bit(&mut self) {
        self.damage(|sim, broker, drive, file, byte| sim.flip_bit(broker, drive, file, 8 * byte + byte % 8))
            .await;
    }

    pub(super) async fn truncate_file(&mut self) {
        self.damage(Sim::truncate_file).await;
    }

    /// Often a restart follows, since some files are read only then.
    async fn damage(&mut self, harm: impl Fn(&Sim, BrokerId, Drive, &str, u64)) {
        self.choose_forgetful_victim();
        let drive = self.dice.pick(&[Drive::Logs, Drive::Logs, Drive::Metadata]);
        let file =
            self.dice.pick_any(self.sim.files(self.victim, drive).into_iter().filter(|(_, size)| *size > 0));
        let Some((name, size)) = file.filter(|_| self.sim.may_forget(self.victim)) else { return };
        let byte = if self.dice.chance(0.5) { self.dice.between(1, size) } else { self.dice.scale(1, size) };
        harm(&self.sim, self.victim, drive, &name, byte - 1);
        self.hold().await;
        if self.dice.chance(0.6) {
            self.sim.crash(self.victim);
            self.sim.start(self.victim);
        }
    }

    /// While one broker is forgetful, no other may be. It can forget more, though.
    fn choose_forgetful_victim(&mut self) {
        if !self.sim.may_forget(self.victim) {
            self.victim = self.sim.world().checks.forgetful.unwrap_or(self.victim);
        }
    }

    pub(super) async fn wipe(&mut self) {
        self.choose_forgetful_victim();
        if self.sim.may_forget(self.victim) {
            let drives = self.drives();
            self.sim.wipe(self.victim, drives);
            self.hold().await;
            self.sim.start(self.victim);
        }
    }

    /// To a copy taken now, or at any earlier time.
    pub(super) async fn roll_back(&mut self) {
        self.backups.borrow_mut().push(self.sim.copy_disks(self.victim));
        self.sim.sleep(self.dice.span(ms(20), secs(4))).await;
        self.choose_forgetful_victim();
        let (backups, drives) = (Rc::clone(&self.backups), self.drives());
        match self.dice.pick_any(backups.borrow().iter().filter(|backup| backup.broker == self.victim)) {
            Some(backup) if self.sim.may_forget(self.victim) => self.sim.restore(backup, drives),
            _ => return,
        }
        self.hold().await;
        self.sim.start(self.victim);
    }

    /// It then hears from some of the others, or from none.
    pub(super) async fn roll_back_to_lone_voter(&mut self) {
        let (sim, voter) = (self.sim.clone(), self.backups.borrow()[0].broker);
        if !sim.may_forget(voter) {
            return;
        }
        sim.restore(&self.backups.borrow()[0], self.dice.pick(&[Drive::BOTH, &[Drive::Metadata]]));
        let share = self.dice.pick(&[0.5, 1.0]);
        let unheard = Vec::from_iter(sim.all_but(&[voter]).into_iter().filter(|_| self.dice.chance(share)));
        sim.cut(&[voter], &unheard);
        sim.start(voter);
        self.lasts += secs(1);
        self.hold().await;
        sim.repair(&[voter], &unheard);
    }

    /// Nothing more is written to the partition, so its leader lacks only the deletion, and may be elected again.
    pub(super) async fn forget_a_deletion(&mut self) {
        let (sim, name) = (self.sim.clone(), format!("idle{}", self.dice.seed() % 1_000_000_000));
        let config = vec![("retention.ms", "300".to_owned())];
        let topic = NewTopic { name, partitions: 1, copies: self.min_copies, config };
        let partition = &sim.create_topic(&topic).await[0];
        sim.producer(partition).await.write().await;
        let Some(leader) = sim.leader_of(partition) else { return };
        let backup = sim.copy_disks(leader);
        while sim.log_of(leader, partition).is_some_and(|log| log.start == 0) {
            sim.sleep(ms(50)).await;
        }
        if sim.may_forget(leader) {
            sim.restore(&backup, &[Drive::Logs]);
            self.blackout().await;
        }
    }

    /// Then nobody is left who could vouch for anybody.
    pub(super) async fn forget_in_the_dark(&mut self) {
        self.choose_forgetful_victim();
        let backups = Rc::clone(&self.backups);
        if self.sim.may_forget(self.victim) {
            match self.dice.pick_any(backups.borrow().iter().filter(|it| it.broker == self.victim)) {
                Some(backup) if self.dice.chance(0.8) => self.sim.restore(backup, Drive::BOTH),
                _ => self.sim.wipe(self.victim, Drive::BOTH),
            }
            self.blackout().await;
        }
    }
}
