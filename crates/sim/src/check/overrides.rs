//! What `force-leader` excuses. To ask for it excuses nothing, since a partition that has a leader must stay as it is.

use shoal_metadata::Image;

use crate::world::World;

impl World {
    /// Nothing more is promised of a partition that the operator named, once it has got a new epoch together with
    /// the alarm of an override. To be called with the image that the newest has just replaced.
    pub(super) fn waive_what_was_forced(&mut self, before: &Image) {
        let after = &self.checks.order.newest;
        let news = after.losses().raised.saturating_sub(before.losses().raised) as usize;
        if !after.losses().texts().rev().take(news).any(|text| text.contains("given a leader")) {
            return;
        }
        for partition in self.checks.forced.clone() {
            let Some(id) = self.id_of(&partition) else { continue };
            let epoch = |image: &Image| image.partition(id).map(|it| it.epoch);
            if epoch(before) != epoch(&self.checks.order.newest) {
                self.tally.add("operator: partitions that were given up to a forced leader", 1);
                self.checks.ledger.close_partition(&partition);
                self.checks.may_have_lost = true;
            }
        }
    }
}
