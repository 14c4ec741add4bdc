//! A cluster that had one voter for a while, and the return of that voter's disk in the storm.

use shoal_base::BrokerId;

use crate::check::TIME_TO_REPAIR;
use crate::{Backup, Sim, ms};

impl Sim {
    /// Drains every other broker of a cluster that has no topic, copies the disks of the voter that remains, and
    /// takes the others back.
    pub async fn copy_disks_as_only_voter(&self, voter: BrokerId) -> Backup {
        let is_draining = |broker| self.image().broker(broker).is_some_and(|it| it.draining);
        self.settle().await;
        let seats = self.voters().len();
        let shrink_and_grow = async {
            for broker in self.all_but(&[voter]) {
                while self.drain(broker).await.is_err() || !is_draining(broker) {
                    self.sleep(ms(100)).await;
                }
            }
            self.expect(TIME_TO_REPAIR, "one voter is left", || self.voters() == [voter]).await;
            // Its disk says that the change has committed only once it holds another entry.
            self.crash(voter);
            self.start(voter);
            self.settle().await;
            let backup = self.copy_disks(voter);
            for broker in self.all_but(&[voter]) {
                while self.cancel_drain(broker).await.is_err() {
                    self.sleep(ms(100)).await;
                }
            }
            self.expect(TIME_TO_REPAIR, "the voters are back", || self.voters().len() >= seats).await;
            backup
        };
        let backup =
            self.within(TIME_TO_REPAIR, "the voters shrink to one, and grow again", shrink_and_grow).await;
        self.settle().await;
        backup
    }
}
