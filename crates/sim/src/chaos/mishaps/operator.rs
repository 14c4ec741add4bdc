//! An operator's changes, which are no faults but meet them.

use std::rc::Rc;

use super::Blow;
use crate::chaos::load::{Crowd, draw_topic};
use crate::ms;

impl Blow {
    pub(super) async fn pass_a_topic(&mut self) {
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

    /// Often all that clients know of, which leaves a log empty or starting inside a batch.
    pub(super) async fn delete_records(&mut self) {
        let Some(partition) = self.dice.pick_any(self.sim.partitions()) else { return };
        let end = self.sim.world().checks.ledger.end(&partition) as u64;
        let before = end - self.dice.pick(&[0, 0, 1, 3, end / 2]).min(end);
        let leader = self.sim.leader_of(&partition).unwrap_or(self.victim);
        if self.sim.world().checks.ledger.takes_deletions(&partition)
            && self.sim.delete_records(leader, &partition, before as i64).await.is_ok()
        {
            self.count();
        }
    }

    /// The quickest way to change the voters. Three brokers always stay. The one that goes may stop at once, or
    /// for long enough to be forgotten.
    pub(super) async fn drain(&mut self) {
        let staying = self.sim.brokers().into_iter().rev().take(3).collect::<Vec<_>>();
        let voter = self.dice.pick_any(self.sim.voters().into_iter().filter(|it| !staying.contains(it)));
        if let Some(voter) = voter
            && self.sim.drain(voter).await.is_ok()
        {
            self.count();
            if self.dice.chance(0.6) {
                self.sim.sleep(self.dice.span(ms(1), ms(2000))).await;
                self.sim.crash(voter);
                self.sim.sleep(self.lasts + ms(1000)).await;
                self.sim.start(voter);
            }
        }
    }

    pub(super) async fn elect_preferred(&mut self) {
        if self.sim.elect_preferred_leaders().await.is_ok() {
            self.count();
        }
    }

    pub(super) async fn reassign(&mut self) {
        let Some(partition) = self.dice.pick_any(self.sim.partitions()) else { return };
        // With fewer copies than its minimum, it would never take another write.
        let minimum = self.sim.image().topic_named(&partition.topic).map(|topic| topic.config.min_in_sync);
        let copies = self.dice.pick(&[self.least_copies, 2, 3, 3, 4]) as usize;
        let replicas = self.dice.several(copies.max(minimum.unwrap_or(1)), self.sim.brokers());
        if self.sim.reassign(&partition, Some(&replicas)).await.is_ok() {
            self.count();
        }
        if self.dice.chance(0.2) {
            self.sim.sleep(self.dice.span(ms(1), ms(500))).await;
            _ = self.sim.reassign(&partition, None).await;
        }
    }
}
