//! Each kind of fault, from its beginning to its end. They overlap freely.

use std::cell::RefCell;
use std::pin::Pin;
use std::rc::Rc;
use std::time::Duration;

use shoal_base::BrokerId;

use super::load::{Crowd, draw_topic};
use crate::{Backup, Dice, Drive, Sim, Weather, ms, secs};

pub struct Mishap {
    pub name: &'static str,
    pub weight: usize,
    /// It makes a disk lose what it had synced.
    pub forgets: bool,
    pub strike: fn(Blow) -> Pin<Box<dyn Future<Output = ()>>>,
}

macro_rules! mishaps {
    ($($weight:literal $name:literal $strike:ident $(forgets $forgets:literal)?,)*) => {
        &[$(Mishap {
            name: concat!("fault: ", $name),
            weight: $weight,
            forgets: false $(|| $forgets)?,
            strike: |mut blow| Box::pin(async move { blow.$strike().await }),
        }),*]
    };
}

pub const MISHAPS: &[Mishap] = mishaps![
    4 "crash" crash,
    2 "SIGTERM" terminate,
    4 "power cut, one machine" power_cut,
    2 "power cut, a rack" rack_power_cut,
    2 "power cut, every machine" blackout,
    1 "power cut during recovery" interrupt_start,
    3 "pause" pause,
    1 "pause of the data thread" pause_data,
    1 "freeze of a machine" freeze,
    3 "cut, one broker" isolate,
    2 "cut, one way" cut_one_way,
    2 "cut, two brokers" cut_pair,
    2 "cut, racks" cut_racks,
    2 "cut, any split" split,
    1 "cut, a leader from its followers" strand_leader,
    1 "connections reset" reset_connections,
    3 "loss, delay and duplication" bad_weather,
    2 "metadata delayed" delay_metadata,
    1 "clock rate" skew_clock,
    1 "wall clock jump" jump_clock,
    2 "slow disk" slow_disk,
    2 "hung disk" hang_disk,
    2 "failed syncs" fail_syncs,
    2 "full disk" fill_disk,
    2 "flipped bit" flip_bit forgets true,
    1 "truncated file" truncate_file forgets true,
    2 "wiped disk" wipe forgets true,
    5 "rolled-back disk" roll_back forgets true,
    3 "power cut of every machine, and one disk forgets" forget_in_the_dark forgets true,
    1 "topic created and deleted" pass_a_topic,
    2 "reassignment" reassign,
    2 "drain of a voter" drain,
    1 "election of preferred leaders" elect_preferred,
];

pub struct Blow {
    pub sim: Sim,
    pub dice: Dice,
    pub name: &'static str,
    pub victim: BrokerId,
    pub lasts: Duration,
    pub least_copies: i16,
    pub backups: Rc<RefCell<Vec<Backup>>>,
}

impl Blow {
    /// The fault is in place: counts it, and waits until it should end.
    async fn hold(&self) {
        self.count();
        self.sim.sleep(self.lasts).await;
    }

    fn count(&self) {
        self.sim.world().tally.add(self.name, 1);
    }

    fn drives(&mut self) -> &'static [Drive] {
        self.dice.pick(&[Drive::BOTH, Drive::BOTH, &[Drive::Logs], &[Drive::Metadata]])
    }

    async fn crash(&mut self) {
        self.sim.crash(self.victim);
        self.hold().await;
        self.sim.start(self.victim);
    }

    async fn terminate(&mut self) {
        self.sim.terminate(self.victim);
        self.hold().await;
        while self.sim.world().process(self.victim).is_some_and(|process| process.terminating) {
            self.sim.sleep(ms(50)).await;
        }
        self.sim.start(self.victim);
    }

    async fn power_cut(&mut self) {
        self.darken(vec![self.victim]).await;
    }

    async fn rack_power_cut(&mut self) {
        self.darken(self.sim.rack_of(self.victim)).await;
    }

    async fn blackout(&mut self) {
        self.lasts = self.lasts.min(secs(1));
        self.darken(self.sim.brokers()).await;
    }

    /// Machines come back in any order, and not together.
    async fn darken(&mut self, brokers: Vec<BrokerId>) {
        brokers.iter().for_each(|&broker| self.sim.cut_power(broker));
        self.hold().await;
        for broker in self.dice.several(brokers.len(), brokers) {
            self.sim.start(broker);
            self.sim.sleep(self.dice.span(ms(1), secs(1))).await;
        }
    }

    async fn interrupt_start(&mut self) {
        self.sim.crash(self.victim);
        self.sim.start_partly(self.victim, self.dice.scale(1, 128));
        self.power_cut().await;
    }

    async fn pause(&mut self) {
        self.sim.pause(self.victim);
        self.hold().await;
        self.sim.resume(self.victim);
    }

    async fn pause_data(&mut self) {
        self.sim.pause_data(self.victim);
        self.hold().await;
        self.sim.resume(self.victim);
    }

    async fn freeze(&mut self) {
        self.sim.pause(self.victim);
        self.isolate().await;
        self.sim.resume(self.victim);
    }

    async fn isolate(&mut self) {
        self.part(&[self.victim], &self.sim.all_but(&[self.victim])).await;
    }

    async fn cut_pair(&mut self) {
        self.part(&[self.victim], &[self.sim.any_broker()]).await;
    }

    async fn cut_racks(&mut self) {
        let rack = self.sim.rack_of(self.victim);
        let other = if self.dice.chance(0.5) {
            self.sim.all_but(&rack)
        } else {
            self.sim.rack_of(self.sim.any_broker())
        };
        self.part(&rack, &other).await;
    }

    async fn split(&mut self) {
        let side = self.some_brokers();
        self.part(&side, &self.sim.all_but(&side)).await;
    }

    async fn strand_leader(&mut self) {
        let image = self.sim.image();
        let led =
            image.partitions().filter_map(|(_, it)| Some((it.leader?, it.brokers().collect::<Vec<_>>())));
        if let Some((leader, replicas)) = self.dice.pick_any(led) {
            self.part(&[leader], &replicas).await;
        }
    }

    async fn cut_one_way(&mut self) {
        let others = if self.dice.chance(0.5) { self.sim.brokers() } else { self.some_brokers() };
        let sides = self.dice.several(2, vec![vec![self.victim], others]);
        self.sim.cut_one_way(&sides[0], &sides[1]);
        self.hold().await;
        self.sim.mend(&sides[0], &sides[1]);
    }

    fn some_brokers(&mut self) -> Vec<BrokerId> {
        let all = self.sim.brokers();
        let count = self.dice.between(1, all.len().div_ceil(2) as u64);
        self.dice.several(count as usize, all)
    }

    async fn part(&self, one: &[BrokerId], other: &[BrokerId]) {
        self.sim.cut(one, other);
        self.hold().await;
        self.sim.mend(one, other);
    }

    async fn reset_connections(&mut self) {
        self.sim.reset_connections(self.victim, self.dice.pick(&[0.3, 1.0]));
        self.count();
    }

    async fn bad_weather(&mut self) {
        let dice = &mut self.dice;
        self.sim.set_weather(Weather {
            loss: dice.pick(&[0.0, 0.01, 0.05, 0.2, 0.5]),
            duplication: dice.pick(&[0.0, 0.05, 0.5]),
            straggling: dice.pick(&[0.0, 0.01, 0.1, 0.5]),
            straggle: dice.span(ms(5), secs(5)),
            latency: dice.pick(&[ms(0), ms(0), ms(10), ms(40), ms(150)]),
        });
        self.hold().await;
        self.sim.set_weather(Weather::default());
    }

    async fn delay_metadata(&mut self) {
        self.sim.delay_metadata(self.victim, self.dice.span(ms(50), secs(6)));
        self.hold().await;
        self.sim.delay_metadata(self.victim, Duration::ZERO);
    }

    async fn skew_clock(&mut self) {
        self.sim.set_clock_rate(self.victim, self.dice.between(80, 125));
        self.count();
    }

    async fn jump_clock(&mut self) {
        let error_ms = self.dice.scale(100, 30 * 86_400_000) as i64 * self.dice.pick(&[-1, 1]);
        self.sim.set_wall_clock_error(self.victim, error_ms);
        self.count();
    }

    async fn slow_disk(&mut self) {
        let slowness = self.dice.span(ms(20), secs(2));
        self.trouble_disks(|sim, broker, drive| sim.slow_disk(broker, drive, slowness)).await;
    }

    async fn hang_disk(&mut self) {
        self.trouble_disks(Sim::hang_disk).await;
        self.sim.start(self.victim);
    }

    async fn fill_disk(&mut self) {
        let left = self.dice.scale(1, 1 << 17) - 1;
        self.trouble_disks(|sim, broker, drive| sim.fill_disk(broker, drive, left)).await;
    }

    /// Without a reboot, what the failed sync dropped is still there to be read.
    async fn fail_syncs(&mut self) {
        self.trouble_disks(Sim::fail_syncs).await;
        if self.dice.chance(0.5) {
            self.sim.cut_power(self.victim)
        } else {
            self.sim.crash(self.victim)
        }
        self.sim.start(self.victim);
    }

    async fn trouble_disks(&mut self, begin: impl Fn(&Sim, BrokerId, Drive)) {
        let drives = self.drives();
        drives.iter().for_each(|&drive| begin(&self.sim, self.victim, drive));
        self.hold().await;
        drives.iter().for_each(|&drive| self.sim.repair_disk(self.victim, drive));
    }

    async fn flip_bit(&mut self) {
        self.damage(|sim, broker, drive, file, byte| sim.flip_bit(broker, drive, file, 8 * byte + byte % 8))
            .await;
    }

    async fn truncate_file(&mut self) {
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

    async fn wipe(&mut self) {
        self.choose_forgetful_victim();
        if self.sim.may_forget(self.victim) {
            let drives = self.drives();
            self.sim.wipe(self.victim, drives);
            self.hold().await;
            self.sim.start(self.victim);
        }
    }

    /// To a copy taken now, or at any earlier time.
    async fn roll_back(&mut self) {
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

    /// Then nobody is left who could vouch for anybody.
    async fn forget_in_the_dark(&mut self) {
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

    async fn pass_a_topic(&mut self) {
        let name = format!("brief{}", self.dice.seed() % 1_000_000_000);
        let topic = draw_topic(&mut self.dice, name, self.least_copies);
        let guests = Rc::<Crowd>::default();
        for partition in self.sim.create_topic(&topic).await {
            guests.gather_at(&self.sim, &partition, ms(100));
        }
        self.hold().await;
        self.sim.delete_topic(&topic.name).await;
        self.sim.sleep(ms(200)).await;
        guests.disperse(&self.sim);
    }

    /// The quickest way to change the voters. Three brokers always stay.
    async fn drain(&mut self) {
        let staying = self.sim.brokers().into_iter().rev().take(3).collect::<Vec<_>>();
        let voter = self.dice.pick_any(self.sim.voters().into_iter().filter(|it| !staying.contains(it)));
        if let Some(voter) = voter
            && self.sim.drain(voter).await.is_ok()
        {
            self.count();
        }
    }

    async fn elect_preferred(&mut self) {
        if self.sim.elect_preferred_leaders().await.is_ok() {
            self.count();
        }
    }

    async fn reassign(&mut self) {
        let Some(partition) = self.dice.pick_any(self.sim.partitions()) else { return };
        let copies = self.dice.pick(&[self.least_copies, 2, 3, 3, 4]);
        let replicas = self.dice.several(copies as usize, self.sim.brokers());
        if self.sim.reassign(&partition, Some(&replicas)).await.is_ok() {
            self.count();
        }
        if self.dice.chance(0.2) {
            self.sim.sleep(self.dice.span(ms(1), ms(500))).await;
            _ = self.sim.reassign(&partition, None).await;
        }
    }
}
