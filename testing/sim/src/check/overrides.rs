//! What `force-leader` excuses. To ask for it excuses nothing, since a partition that has a leader must stay as it is.
//! And what `--take-over` owes: it keeps all that a survivor knew, and gives out no number again that anybody has seen.

use shoal_base::BrokerId;
use shoal_metadata::{Event, Image};

use crate::promise::broken;
use crate::world::World;

/// `last` is the furthest that the cluster had got, and `best` the furthest that a survivor had. The successor has registered.
pub fn check_take_over(last: &Image, best: &Image, after: &Image, successor: BrokerId) {
    let is_replaced = |(number, event): &(u64, &Event)| {
        after.numbered_events().any(|it| it.0 == *number && it.1.text != event.text)
    };
    if let Some((_, event)) = best.numbered_events().find(is_replaced) {
        broken!(OneOrder, "the take-over has dropped a decision that a survivor held: {event:?}");
    }
    for (id, was) in last.partitions() {
        let is_same_topic = after.topic(id.topic).map(|it| it.uuid) == last.topic(id.topic).map(|it| it.uuid);
        if let Some(is) = after.partition(id).filter(|is| is_same_topic && is.epoch <= was.epoch) {
            broken!(
                OneLeader,
                "after the take-over, partition {id} is at epoch {}, which is not new",
                is.epoch
            );
        }
    }
    let ordinal = after.broker(successor).expect("it has registered").ordinal;
    if after.index <= last.index || last.brokers().any(|it| it.ordinal >= ordinal) {
        broken!(OneOrder, "the take-over gives out index {} or registration {ordinal} again", after.index);
    }
}

impl World {
    /// Nothing more is promised of a partition that the operator named, once it has got a new epoch together with
    /// the alarm of an override. To be called with the image that the newest has just replaced.
    pub(super) fn waive_what_was_forced(&mut self, before: &Image) {
        let after = &self.checks.order.newest;
        let news = after.losses().raised.saturating_sub(before.losses().raised) as usize;
        if !after.losses().texts().rev().take(news).any(|text| text.contains("given a leader")) {
            return;
        }
        self.tally.add("operator: decisions that force a leader", 1);
        for partition in self.checks.forced.clone() {
            let Some(id) = self.id_of(&partition) else { continue };
            let epoch = |image: &Image| image.partition(id).map(|it| it.epoch);
            if epoch(before) != epoch(&self.checks.order.newest) {
                self.tally.add("operator: partitions that were given up to a forced leader", 1);
                self.checks.ledger.close_partition(&partition);
                self.checks.excuses.waive_partition(&partition);
            }
        }
    }
}
