//! More producers than the brokers may remember.

use super::Blow;
use crate::ms;

impl Blow {
    /// The budget holds a few producers at most, and stays so low for the rest of the run. So the steady
    /// producers are evicted too, and often just when another fault makes them retry.
    pub(super) async fn flood_of_producers(&mut self) {
        self.sim.limit_producer_state(self.dice.scale(1024, 4096)).await;
        self.count();
        for _ in 0..self.dice.scale(10, 150) {
            let Some(partition) = self.dice.pick_any(self.sim.partitions()) else { return };
            let (batches, patience) = (self.dice.pick(&[1, 1, 1, 2, 5]), self.dice.span(ms(1), ms(300)));
            let retry_after = self.dice.up_to(ms(1000));
            self.sim.spawn(async move |sim| {
                let mut producer = sim.producer(&partition).await;
                for _ in 0..batches {
                    producer.enqueue(1).await;
                }
                // Many give up on their first attempt too soon, though it succeeds.
                let usual = std::mem::replace(&mut producer.request_timeout, patience);
                _ = producer.try_write_at(sim.leader_of(&partition).unwrap_or(sim.any_broker())).await;
                producer.request_timeout = usual;
                sim.sleep(retry_after).await;
                producer.flush().await;
            });
            self.sim.sleep(self.dice.up_to(ms(20))).await;
        }
    }
}
