//! When faults strike, whom, and for how long.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use shoal_base::BrokerId;

use super::mishaps::{Blow, LINGERING, LONE_VOTER, MISHAPS, Mishap};
use crate::world::Cue;
use crate::{Backup, Dice, Sim, ms, secs};

pub struct Nemesis {
    sim: Sim,
    dice: Dice,
    /// A mishap is here as many times as it is likely.
    repertoire: Vec<&'static Mishap>,
    /// Strikes first, and lasts for most of the storm.
    lingering: Option<&'static Mishap>,
    lasts: Duration,
    longest_gap: Duration,
    longest_fault: Duration,
    min_copies: i16,
    last_victim: BrokerId,
    backups: Rc<RefCell<Vec<Backup>>>,
}

impl Nemesis {
    pub fn draw(sim: &Sim, min_copies: i16) -> Self {
        Self::draw_among(sim, min_copies, |_| true)
    }

    pub fn draw_among(sim: &Sim, min_copies: i16, is_allowed: impl Fn(&Mishap) -> bool) -> Self {
        let mut dice = sim.dice();
        let usable =
            MISHAPS.iter().filter(|mishap| is_allowed(mishap) && (min_copies > 1 || !mishap.forgets));
        let deck: Vec<_> = usable.flat_map(|mishap| std::iter::repeat_n(mishap, mishap.weight)).collect();
        let repertoire = (0..dice.scale(2, 16)).map(|_| dice.pick(&deck)).collect();
        let deck = LINGERING
            .iter()
            .filter(|mishap| is_allowed(mishap))
            .flat_map(|mishap| std::iter::repeat_n(mishap, mishap.weight));
        let lingering = dice.pick_any(deck).filter(|_| dice.chance(0.33));
        // Only a long storm can break the promise of 15 s, and only a slow one lets it come due.
        let (lasts, longest_gap, longest_fault) = match dice.chance(0.1) {
            _ if lingering.is_some() => (secs(22) + dice.up_to(secs(10)), secs(30), secs(8)),
            true => (secs(18) + dice.up_to(secs(12)), dice.span(secs(2), secs(16)), secs(40)),
            false => (dice.span(secs(2), secs(12)), dice.span(ms(200), secs(3)), dice.span(ms(400), secs(8))),
        };
        let last_victim = sim.any_broker();
        Self {
            sim: sim.clone(),
            dice,
            repertoire,
            lingering,
            lasts,
            longest_gap,
            longest_fault,
            min_copies,
            last_victim,
            backups: Rc::default(),
        }
    }

    pub fn makes_disks_forget(&self) -> bool {
        self.repertoire.iter().any(|mishap| mishap.forgets)
    }

    /// Makes this the oldest backup, and its return a fault of this storm.
    pub fn bring_back(&mut self, only_voter: Backup) {
        self.backups.borrow_mut().insert(0, only_voter);
        self.repertoire.extend(std::iter::repeat_n(&LONE_VOTER[0], self.repertoire.len().div_ceil(2)));
    }

    /// When it returns, no more faults begin or end.
    pub async fn rage(&mut self) {
        let (sim, blows) = (self.sim.clone(), RefCell::new(Vec::new()));
        let backups = Rc::clone(&self.backups);
        sim.timeout(self.lasts, async {
            loop {
                let (mishap, lasts) = match self.lingering.take() {
                    Some(mishap) => (mishap, self.lasts - self.dice.up_to(secs(8))),
                    None => {
                        self.bide().await;
                        (self.dice.pick(&self.repertoire), self.duration())
                    }
                };
                if self.makes_disks_forget() {
                    backups.borrow_mut().push(sim.copy_disks(self.aim()));
                }
                let blow = Blow {
                    sim: sim.clone(),
                    dice: Dice::new(self.dice.seed()),
                    name: mishap.name,
                    victim: self.aim(),
                    lasts,
                    min_copies: self.min_copies,
                    backups: Rc::clone(&backups),
                };
                blows.borrow_mut().push(sim.spawn(async |_| (mishap.strike)(blow).await));
            }
        })
        .await;
        blows.take().into_iter().for_each(|blow| sim.cancel(blow));
    }

    async fn bide(&mut self) {
        if self.dice.chance(0.7) {
            self.sim.sleep(self.dice.up_to(self.longest_gap)).await;
        }
        let cues = [Cue::WriteSent, Cue::WriteAcknowledged, Cue::Decision, Cue::Decision, Cue::BrokerStarted];
        if self.dice.chance(0.7) {
            self.sim.await_cue(self.dice.pick(&cues), self.longest_gap).await;
        }
        self.sim.sleep(self.dice.span(ms(1) / 50, ms(30))).await;
    }

    fn duration(&mut self) -> Duration {
        if self.dice.chance(0.6) {
            self.dice.up_to(self.longest_fault)
        } else {
            self.dice.span(ms(1), self.longest_fault)
        }
    }

    fn aim(&mut self) -> BrokerId {
        let image = self.sim.image();
        let partition = self.dice.pick_any(image.partitions().map(|(_, partition)| partition));
        let aimed = match self.dice.between(0, 9) {
            0..3 => partition.and_then(|partition| partition.leader),
            3..5 => self.sim.controller(),
            5..7 => partition.and_then(|partition| self.dice.pick_any(partition.in_sync())),
            7 => Some(self.last_victim),
            _ => None,
        };
        self.last_victim = aimed.unwrap_or_else(|| self.sim.any_broker());
        self.last_victim
    }
}
